//! A gateway's calls: the outcome and the latency of each.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::Outcome;
use meridian_model::api::{Call, Code, Reply};
use meridian_model::shedding::CallFamily;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use crate::front::CallResult;
use crate::histogram::{DurationHistogram, HistogramFamily, Labels};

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

label!(CallKind {
    Write = "write",
    Transact = "transact",
    Read = "read",
    Search = "search",
    History = "history",
    Watch = "watch",
    Admin = "admin",
});

label!(OutcomeLabel {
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

impl CallKind {
    pub(crate) fn of(call: &Call) -> Self {
        match call {
            Call::Write { .. } | Call::Writes { .. } => Self::Write,
            Call::Transact { .. } => Self::Transact,
            Call::Read { .. } | Call::PipelinedRead { .. } | Call::Stamp => Self::Read,
            Call::Search { .. } => Self::Search,
            Call::History { .. } => Self::History,
            Call::Scan { .. } | Call::Events { .. } => Self::Watch,
            Call::Verify { .. } | Call::Import { .. } => Self::Admin,
        }
    }
}

impl OutcomeLabel {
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
pub(crate) struct CallMetrics(Arc<[CallKindMetrics; CallKind::ALL.len()]>);

#[derive(Default)]
struct CallKindMetrics {
    outcomes: [Counter; OutcomeLabel::ALL.len()],
    latency: DurationHistogram,
}

impl CallMetrics {
    /// Refusals are left out of the latency: they are fast, and would make an overloaded gateway
    /// look healthy.
    pub(crate) fn finished(
        &self,
        kind: CallKind,
        requests: usize,
        answer: &CallResult,
        time: Duration,
    ) {
        let of_kind = &self.0[kind as usize];
        let count = |answer| {
            let outcome = OutcomeLabel::of(answer);
            of_kind.outcomes[outcome as usize].inc();
            if !outcome.is_refusal() {
                of_kind.latency.observe(time);
            }
        };
        match answer.as_ref().map(|it| &it.reply).map_err(|it| it.code) {
            Ok(reply @ Reply::Writes(results)) => results
                .iter()
                .for_each(|it| count(it.as_ref().map(|_| reply).map_err(|it| it.code))),
            answer => (0..requests).for_each(|_| count(answer)),
        }
    }

    pub(crate) fn refused(&self, call: &Call, code: Code) {
        self.0[CallKind::of(call) as usize].outcomes[OutcomeLabel::of(Err(code)) as usize].inc();
    }

    /// A call that is shed is not decoded, so any query counts as a read.
    pub(crate) fn shed(&self, family: CallFamily) {
        let kind = match family {
            CallFamily::Write => CallKind::Write,
            CallFamily::Transact => CallKind::Transact,
            CallFamily::Query | CallFamily::Other => CallKind::Read,
        };
        self.0[kind as usize].outcomes[OutcomeLabel::Overloaded as usize].inc();
    }

    /// For each kind of call, how many were refused, or how many were not.
    pub(super) fn counts(&self, refused: bool) -> impl Iterator<Item = (&str, u64)> {
        CallKind::ALL.into_iter().zip(&*self.0).map(move |((_, name), of_kind)| {
            let outcomes = OutcomeLabel::ALL.into_iter().zip(&of_kind.outcomes);
            let chosen = outcomes.filter(|((outcome, _), _)| outcome.is_refusal() == refused);
            (name, chosen.map(|(_, counter)| counter.get()).sum())
        })
    }

    /// Counters at zero are exported too, or `rate` would miss their first increase.
    pub(super) fn register(&self, registry: &mut Registry) {
        let (calls, mut latency) = (Family::<Labels, Counter>::default(), Vec::new());
        for ((kind, name), of_kind) in CallKind::ALL.into_iter().zip(&*self.0) {
            let call = ("call", name.to_owned());
            for ((_, outcome), counter) in OutcomeLabel::ALL.into_iter().zip(&of_kind.outcomes) {
                let labels = vec![call.clone(), ("outcome", outcome.to_owned())];
                calls.get_or_create(&labels).inc_by(counter.get());
            }
            // A watch is a long poll, so its duration is not a latency.
            if kind != CallKind::Watch {
                latency.push((vec![call], of_kind.latency.clone()));
            }
        }
        registry.register("calls", "Calls that a gateway has answered", calls);
        let help = "Latency at the gateway of calls that were not refused";
        registry.register("call_seconds", help, HistogramFamily(latency));
    }
}
