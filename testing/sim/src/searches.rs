//! Clients filter, sort and count among writes and faults, and sometimes while indexes are rebuilt.

use meridian_model::api::Ack;
use meridian_model::{Cluster, Name};

use crate::clients::Action;
use crate::plan::SimPlan;
use crate::reshards;
use crate::rng::SimRng;

pub(crate) const ORDERED: [&str; 3] = ["weight", "status", "next"];

pub(crate) fn draw(rng: &mut SimRng) -> SimPlan {
    let mut plan = match rng.chance(0.25) {
        true => reshards::draw(rng),
        false => SimPlan::draw(rng),
    };
    plan.actions.extend([Action::FilteredSearch; 12]);
    plan.actions.extend([Action::Write(Ack::Regional); 4]);
    let mut file = plan.cluster.file().clone();
    file.attributes.ordered = ORDERED.map(Name::from).into();
    plan.cluster = Cluster::new(file).expect("any attribute may be ordered").into();
    plan
}
