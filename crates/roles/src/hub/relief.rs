//! Notices a hub that is missing its own region's blocks while another hub has them.
//!
//! A hub that cannot reach the sequencer's leader may still reach a quorum of the voters. If it
//! leads the merger it then keeps the lead, and never folds its region's log.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::{Index, Instant, Peer};

const PATIENCE: Duration = Duration::from_millis(600);

#[derive(Debug)]
struct Lack {
    block: Index,
    since: Instant,
    /// The hubs that have offered more than this one has. Not all of them may hear it.
    holders: BTreeSet<Peer>,
}

#[derive(Debug, Default)]
pub(super) struct Relief(Option<Lack>);

impl Relief {
    pub(super) fn offered(&mut self, now: Instant, holder: Peer, theirs: Index, mine: Index) {
        self.0.take_if(|lack| lack.block <= mine);
        if theirs > mine {
            let lack = Lack { block: theirs, since: now, holders: BTreeSet::new() };
            self.0.get_or_insert(lack).holders.insert(holder);
        }
    }

    /// The hubs that would lead better, if this one is starved.
    pub(super) fn heirs(&self, now: Instant, mine: Index) -> Option<BTreeSet<Peer>> {
        let lack = self.0.as_ref()?;
        (lack.block > mine && now - lack.since >= PATIENCE).then(|| lack.holders.clone())
    }
}
