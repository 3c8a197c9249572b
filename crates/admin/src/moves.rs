//! A move, as the commands and the console show it.

use std::fmt;

use meridian_model::Cluster;
use meridian_model::cluster::{Move, RoleName, Stage};
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct MoveSummary {
    pub role: RoleName,
    pub from: String,
    pub to: String,
    pub is_repair: bool,
    /// `None` once it is done.
    pub stage: Option<Stage>,
}

impl MoveSummary {
    pub fn of(cluster: &Cluster, it: &Move) -> Self {
        let [from, to] = [it.from, it.to].map(|node| cluster.nodes()[node].name.clone());
        Self { role: it.role.into(), from, to, is_repair: it.is_repair, stage: Some(it.stage) }
    }

    pub fn all(cluster: &Cluster) -> Vec<Self> {
        cluster.moves().iter().map(|it| Self::of(cluster, it)).collect()
    }
}

impl fmt::Display for MoveSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { role, from, to, is_repair, stage } = self;
        let stage = stage.map_or("done".to_owned(), |stage| stage.to_string());
        write!(
            f,
            "{role} from {from} to {to}{}: {stage}",
            if *is_repair { " (repair)" } else { "" }
        )
    }
}
