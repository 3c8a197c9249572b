//! Clients erase entities, and go on writing to them, in the runs of the other families.

use crate::clients::Action;
use crate::plan::SimPlan;
use crate::rng::SimRng;
use crate::*;

/// The first seed of each family that is drawn from. That of marks has the faults of most others.
const FAMILIES: [u64; 10] =
    [MARKS, MARKS, MARKS, MARKS, MARKS, 0, RETENTION, CHAINS, FORGETFUL, SNAPSHOTS];

pub(crate) fn draw(rng: &mut SimRng) -> SimPlan {
    let mut plan = crate::draw(rng.pick(&FAMILIES), rng);
    plan.actions.extend([Action::Erase, Action::History, Action::History, Action::Resend]);
    plan
}
