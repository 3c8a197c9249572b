//! A gateway's calls: how each ended, and how long it took.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::Outcome;
use meridian_model::api::{Call, CallResponse, Code, Error, Reply};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use super::Labels;
use crate::timings::{DurationHistogram, HistogramFamily};

/// Declares the values of a label.
macro_rules! label {
    ($name:ident { $($variant:ident = $text:literal),* $(,)? }) => {
        #[derive(Clone, Copy, PartialEq, Eq)]
        pub(crate) enum $name { $($variant),* }

        impl $name {
            const ALL: [(Self, &str); [$($text),*].len()] = [$((Self::$variant, $text)),*];
        }
    };
}

label!(Kind {
    Write = "write",
    Transact = "transact",
    Read = "read",
    Search = "search",
    History = "history",
    Watch = "watch",
    Admin = "admin",
});

label!(Ending {
    Ok = "ok",
    Rejected = "rejected",
    Declined = "declined",
    Expired = "expired",
    Invalid = "invalid",
    Denied = "denied",
    TooOld = "too_old",
    Overloaded = "overloaded",
    Unavailable = "unavailable",
    Unknown = "unknown",
});

impl Kind {
    pub(crate) fn of(call: &Call) -> Self {
        match call {
            Call::Write { .. } | Call::Writes { .. } => Self::Write,
            Call::Transact { .. } => Self::Transact,
            Call::Read { .. } => Self::Read,
            Call::Search { .. } => Self::Search,
            Call::History { .. } => Self::History,
            Call::Scan { .. } | Call::Events { .. } => Self::Watch,
            Call::Verify { .. } | Call::Import { .. } => Self::Admin,
        }
    }
}

impl Ending {
    fn of(answer: Result<&Reply, Code>) -> Self {
        match answer {
            Ok(Reply::Transact(Outcome::Rejected { .. })) => Self::Rejected,
            Ok(Reply::Transact(Outcome::Declined { .. })) => Self::Declined,
            Ok(Reply::Transact(Outcome::Expired { .. })) => Self::Expired,
            Ok(_) => Self::Ok,
            Err(Code::Invalid) => Self::Invalid,
            Err(Code::Unauthenticated | Code::Forbidden) => Self::Denied,
            Err(Code::TooOld) => Self::TooOld,
            Err(Code::Overloaded) => Self::Overloaded,
            Err(Code::Unavailable) => Self::Unavailable,
            Err(Code::Unknown) => Self::Unknown,
        }
    }

    fn is_refusal(self) -> bool {
        matches!(self, Self::Overloaded | Self::Unavailable)
    }
}

#[derive(Clone, Default)]
pub(crate) struct CallMetrics(Arc<[CallKindMetrics; Kind::ALL.len()]>);

#[derive(Default)]
struct CallKindMetrics {
    endings: [Counter; Ending::ALL.len()],
    timings: DurationHistogram,
}

impl CallMetrics {
    /// A refusal is not timed: it is quick, and would flatter a gateway that is in trouble.
    pub(crate) fn finished(
        &self,
        kind: Kind,
        answer: &Result<CallResponse, Error>,
        time: Duration,
    ) {
        let ending = Ending::of(answer.as_ref().map(|it| &it.reply).map_err(|it| it.code));
        let of_kind = &self.0[kind as usize];
        of_kind.endings[ending as usize].inc();
        if !ending.is_refusal() {
            of_kind.timings.observe(time);
        }
    }

    pub(crate) fn turned_away(&self, call: &Call, code: Code) {
        self.0[Kind::of(call) as usize].endings[Ending::of(Err(code)) as usize].inc();
    }

    /// For each kind of call, how many were refused, or how many were not.
    pub(super) fn counts(&self, refused: bool) -> impl Iterator<Item = (&str, u64)> {
        Kind::ALL.into_iter().zip(&*self.0).map(move |((_, name), of_kind)| {
            let endings = Ending::ALL.into_iter().zip(&of_kind.endings);
            let chosen = endings.filter(|((ending, _), _)| ending.is_refusal() == refused);
            (name, chosen.map(|(_, counter)| counter.get()).sum())
        })
    }

    /// Counters that are still zero are shown too, or `rate` would miss their first rise.
    pub(super) fn register(&self, registry: &mut Registry) {
        let (calls, mut timings) = (Family::<Labels, Counter>::default(), Vec::new());
        for ((kind, name), of_kind) in Kind::ALL.into_iter().zip(&*self.0) {
            let call = ("call", name.to_owned());
            for ((_, outcome), counter) in Ending::ALL.into_iter().zip(&of_kind.endings) {
                let labels = vec![call.clone(), ("outcome", outcome.to_owned())];
                calls.get_or_create(&labels).inc_by(counter.get());
            }
            // A step of a watch takes as long as nothing happens.
            if kind != Kind::Watch {
                timings.push((vec![call], of_kind.timings.clone()));
            }
        }
        registry.register("calls", "Calls that a gateway has answered", calls);
        let help = "Time that a gateway took over a call that it did not refuse";
        registry.register("call_seconds", help, HistogramFamily(timings));
    }
}
