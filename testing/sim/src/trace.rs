//! What happened in a run: always as a hash, and on request as lines to read.

use std::fmt;
use std::io::Write as _;
use std::time::Duration;

use meridian_protocol::status::{GroupStatus, Status};
use xxhash_rust::xxh3::Xxh3Default;

/// How much of a run to print. Printing changes nothing that happens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    #[default]
    Quiet,
    /// Faults, leaders and health.
    Scenario,
    /// And every call and answer.
    Calls,
    /// And every message and disk write.
    Wire,
}

pub(crate) struct Trace {
    detail: Detail,
    hasher: Xxh3Default,
}

impl Trace {
    pub(crate) fn new(detail: Detail) -> Self {
        Self { detail, hasher: Xxh3Default::new() }
    }

    pub(crate) fn shows(&self, detail: Detail) -> bool {
        self.detail >= detail
    }

    pub(crate) fn print(&self, detail: Detail, now: Duration, line: fmt::Arguments<'_>) {
        if self.shows(detail) {
            // A reader that has seen enough may close the pipe.
            let _ = writeln!(std::io::stdout(), "{:10.6} {line}", now.as_secs_f64());
        }
    }

    pub(crate) fn absorb(&mut self, now: Duration, bytes: &[u8]) {
        self.hasher.update(&(now.as_micros() as u64).to_le_bytes());
        self.hasher.update(bytes);
    }

    pub(crate) fn hash(&self) -> u64 {
        self.hasher.digest()
    }
}

/// The part of a status that seldom changes, and so is worth a line when it does.
pub(crate) fn headline(status: &Status) -> String {
    let group = |group: &GroupStatus| {
        let leader = group.leader.map_or("nobody".to_owned(), |leader| leader.to_string());
        format!("{:?} in term {} under {leader}", group.replica_state, group.term)
    };
    match status {
        Status::Hub(hub) => {
            let (sequencer, merger) = (group(&hub.sequencer), group(&hub.merger));
            format!("{:?}; sequencer {sequencer}; merger {merger}", hub.health)
        }
        Status::Stripe(stripe) => group(&stripe.group),
        Status::Store(store) => format!("{:?}, seeded {} times", store.activity, store.seedings),
        Status::Gateway(gateway) => format!("{:?}", gateway.health),
    }
}
