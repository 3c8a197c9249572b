//! Most plain writes have an `as_of`, and some transactions a `set_as_of`, in the runs of the other
//! families. Where machines change, the cluster starts in edition 2, and is upgraded on the way.

use meridian_model::api::Ack;
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, Edition};

use crate::clients::Action;
use crate::plan::{Scenario, SimPlan};
use crate::rng::SimRng;
use crate::*;

/// The first seed of each family that is drawn from. A repeat is a weight.
const FAMILIES: [u64; 20] = [
    0,
    0,
    0,
    0,
    0,
    RETENTION,
    RETENTION,
    SEARCHES,
    PHANTOMS,
    RUNS,
    CHAINS,
    CHANGES,
    RESHARDS,
    LAGS,
    REPLACEMENTS,
    ROLLBACKS,
    DEPOSED_LEADERS,
    NARROW_LINKS,
    GREY,
    DISASTERS,
];

pub(crate) fn draw(rng: &mut SimRng) -> SimPlan {
    let mut plan = crate::draw(rng.pick(&FAMILIES), rng);
    plan.marks = true;
    let readers = [Action::Conditional, Action::ReadThenCommit, Action::Watch, Action::Scan];
    plan.actions.extend([Action::Write(Ack::Regional), Action::Burst].into_iter().chain(readers));
    if plan.scenario == Scenario::Changes {
        let file = ClusterFile { edition: Edition::SECOND, ..plan.cluster.file().clone() };
        plan.cluster = Cluster::new(file).expect("this build writes that edition").into();
    }
    plan
}
