//! Each request has a position of its own, after every regional ack that its region had given.
//!
//! This is what shows that a backlog was merged in order. Every ack is checked against every
//! request: inside a slice by a prefix maximum, and between slices by their edges.

use std::collections::BTreeMap;

use meridian_model::{Instant, Position, Region};
use serde::{Deserialize, Serialize};

use crate::CheckReport;
use crate::facts::SendId;
use crate::findings::{BreachCollector, breach};
use crate::prefix_max::PrefixMax;

/// Times can be compared on one clock, and regional acks order only their own region.
type OrderKey = (u16, Region);

#[derive(Default)]
pub(super) struct OrderCheck {
    placed: Vec<(Position, SendId, Option<Region>, bool)>,
    acks: BTreeMap<OrderKey, PrefixMax>,
    edges: Edges,
}

/// All that one slice need know of another. Each comes with its time and position.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Edges {
    last_sent: BTreeMap<OrderKey, (Instant, Position, SendId)>,
    first_acked: BTreeMap<OrderKey, (Instant, Position, SendId)>,
}

impl OrderCheck {
    pub(super) fn place(&mut self, at: Position, who: SendId, from: Option<Region>, repeat: bool) {
        self.placed.push((at, who, from, repeat));
        if let Some(region) = from {
            let sent = (who.sent, at, who);
            let last = self.edges.last_sent.entry((who.clock, region)).or_insert(sent);
            *last = sent.max(*last);
        }
    }

    pub(super) fn ack(&mut self, least: Position, who: SendId, region: Region, answered: Instant) {
        let (line, acked) = ((who.clock, region), (answered, least, who));
        self.acks.entry(line).or_default().raise(answered.as_micros(), least);
        let first = self.edges.first_acked.entry(line).or_insert(acked);
        *first = acked.min(*first);
    }

    pub(super) fn check(mut self, findings: &BreachCollector<SendId>) -> Edges {
        self.acks.values_mut().for_each(PrefixMax::settle);
        self.placed.sort_unstable();
        self.placed.dedup_by(|later, kept| later == kept && later.3);
        for [(at, one, ..), (next, other, ..)] in self.placed.array_windows() {
            if at == next {
                breach!(findings, SharedPosition, [*one, *other], "both are at {at}");
            }
        }
        for &(at, who, region, _) in &self.placed {
            let acks = region.and_then(|region| self.acks.get(&(who.clock, region)));
            if let Some(acked) =
                acks.map(|it| it.before(who.sent.as_micros())).filter(|it| at <= *it)
            {
                breach!(findings, RealTime, [who], "it is at {at}, not after the ack at {acked}");
            }
        }
        self.edges
    }
}

/// Takes the slices in the order of the log. Each that has a write which was acked before some
/// request of an earlier slice was sent counts as one breach, however many it has.
pub(crate) fn check_edges(slices: impl Iterator<Item = Edges>) -> CheckReport {
    let (findings, mut earlier) = (BreachCollector::new(), BTreeMap::new());
    for Edges { last_sent, first_acked } in slices {
        for (line, (answered, acked, ack)) in first_acked {
            if let Some(&(_, at, who)) = earlier.get(&line).filter(|(sent, _, _)| answered < *sent)
            {
                breach!(findings, RealTime, [who, ack], "it is at {at}, before the ack at {acked}");
            }
        }
        for (line, sent) in last_sent {
            let last = earlier.entry(line).or_insert(sent);
            *last = sent.max(*last);
        }
    }
    findings.into_report(|who: SendId| who.to_string())
}
