//! How far a rolling upgrade has come, and the next change that finishing it takes.
//!
//! [`Editions`] says why there are two changes. Each needs an answer from every node, in every region.

use meridian_model::cluster::Change;
use meridian_model::{Cluster, Edition, Editions};
use serde::{Deserialize, Serialize};

/// What a running node says of its formats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEditions {
    /// That its build knows.
    pub newest: Edition,
    /// It has saved these, and goes by them.
    #[serde(flatten)]
    pub in_force: Editions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum UpgradePhase {
    /// No node knows newer formats than those that all write.
    Finished,
    /// Some do, and others do not, or do not answer. Any node can go back.
    Rolling,
    /// All do. Any node can still go back.
    ReadyToFinish,
    /// No node can go back, and not all write the new formats yet.
    Finishing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UpgradeStep {
    Done,
    Make(Change),
    /// These nodes run a build that lacks the new edition.
    Outdated(Vec<usize>),
    /// These do not answer.
    Silent(Vec<usize>),
    /// These have yet to save the last change.
    Lagging(Vec<usize>),
}

pub struct Upgrade<'a> {
    cluster: &'a Cluster,
    /// For each node that has not been removed.
    answers: Vec<(usize, Option<NodeEditions>)>,
}

impl<'a> Upgrade<'a> {
    pub fn of(cluster: &'a Cluster, answer: impl Fn(usize) -> Option<NodeEditions>) -> Self {
        Self { cluster, answers: cluster.present_nodes().map(|it| (it, answer(it))).collect() }
    }

    /// The edition that finishing would switch to.
    pub fn target(&self) -> Edition {
        let Editions { required, written } = self.cluster.editions();
        let offered = self.answers.iter().filter_map(|(_, it)| Some(it.as_ref()?.newest));
        if required > written { required } else { offered.fold(written, Edition::max) }
    }

    pub fn phase(&self) -> UpgradePhase {
        let Editions { required, written } = self.cluster.editions();
        match self.next_step() {
            _ if required > written => UpgradePhase::Finishing,
            UpgradeStep::Lagging(_) => UpgradePhase::Finishing,
            UpgradeStep::Done => UpgradePhase::Finished,
            UpgradeStep::Make(_) => UpgradePhase::ReadyToFinish,
            UpgradeStep::Outdated(_) | UpgradeStep::Silent(_) => UpgradePhase::Rolling,
        }
    }

    pub fn next_step(&self) -> UpgradeStep {
        let (editions, target) = (self.cluster.editions(), self.target());
        let outdated = self.nodes(|it| it.is_some_and(|it| it.newest < target));
        let silent = self.nodes(|it| it.is_none() && editions.written < target);
        let lagging = self.nodes(|it| it.is_some_and(|it| it.in_force != editions));
        if !outdated.is_empty() {
            UpgradeStep::Outdated(outdated)
        } else if !silent.is_empty() {
            UpgradeStep::Silent(silent)
        } else if !lagging.is_empty() {
            UpgradeStep::Lagging(lagging)
        } else if editions.required < target {
            UpgradeStep::Make(Change::RequireEdition(target))
        } else if editions.written < target {
            UpgradeStep::Make(Change::WriteEdition(target))
        } else {
            UpgradeStep::Done
        }
    }

    /// The same, for a command whose own build knows this edition. A silent node may know it too.
    pub fn next_step_towards(&self, known: Edition) -> UpgradeStep {
        let silent = self.nodes(|it| it.is_none() && self.cluster.editions().written < known);
        match self.next_step() {
            UpgradeStep::Done if !silent.is_empty() => UpgradeStep::Silent(silent),
            step => step,
        }
    }

    fn nodes(&self, is_wanted: impl Fn(Option<NodeEditions>) -> bool) -> Vec<usize> {
        self.answers.iter().filter(|(_, it)| is_wanted(*it)).map(|(node, _)| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::ClusterFile;

    use super::UpgradePhase::{Finished, Finishing, ReadyToFinish, Rolling};
    use super::UpgradeStep::{Done, Lagging, Make, Outdated, Silent};
    use super::*;

    /// Each node is given as three digits: its newest edition, the required and the written.
    fn judge(cluster: &Cluster, nodes: [&str; 3]) -> (UpgradePhase, UpgradeStep) {
        let upgrade = Upgrade::of(cluster, |node| {
            let digits: [u8; 3] = nodes[node].as_bytes().try_into().ok()?;
            let [newest, required, written] = digits.map(|digit| Edition(digit - b'0'));
            Some(NodeEditions { newest, in_force: Editions { required, written } })
        });
        (upgrade.phase(), upgrade.next_step())
    }

    #[test]
    fn a_command_does_not_take_silent_nodes_to_run_the_old_release() {
        let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
        let cluster = Cluster::new(ClusterFile { edition: Edition(2), ..file }).unwrap();
        let old = NodeEditions { newest: Edition(2), in_force: cluster.editions() };
        let upgrade = Upgrade::of(&cluster, |node| (node == 2).then_some(old));
        assert_eq!(upgrade.next_step_towards(Edition(3)), Silent(vec![0, 1]));
        assert_eq!(upgrade.next_step_towards(Edition(2)), Done);
    }

    #[test]
    fn an_upgrade_goes_straight_to_the_newest_edition() {
        let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
        let mut cluster = Cluster::new(ClusterFile { edition: Edition(2), ..file }).unwrap();
        let [require, write] =
            [Change::RequireEdition, Change::WriteEdition].map(|it| it(Edition(4)));
        assert_eq!(judge(&cluster, ["422", "322", "222"]), (Rolling, Outdated(vec![1, 2])));
        assert_eq!(judge(&cluster, ["422"; 3]), (ReadyToFinish, Make(require.clone())));
        cluster.apply(&require).unwrap();
        assert_eq!(judge(&cluster, ["442"; 3]), (Finishing, Make(write.clone())));
        cluster.apply(&write).unwrap();
        assert_eq!(judge(&cluster, ["444"; 3]), (Finished, Done));
    }

    #[test]
    fn new_formats_are_written_only_once_every_node_has_saved_that_they_are_required() {
        let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
        let mut cluster = Cluster::new(ClusterFile { edition: Edition(2), ..file }).unwrap();
        let [require, write] =
            [Change::RequireEdition, Change::WriteEdition].map(|it| it(Edition(3)));
        assert_eq!(judge(&cluster, ["222", "222", "down"]), (Finished, Done));
        assert_eq!(judge(&cluster, ["322", "222", "322"]), (Rolling, Outdated(vec![1])));
        assert_eq!(judge(&cluster, ["322", "322", "down"]), (Rolling, Silent(vec![2])));
        assert_eq!(judge(&cluster, ["322"; 3]), (ReadyToFinish, Make(require.clone())));
        assert!(cluster.apply(&write).is_err());
        assert!(cluster.apply(&Change::RequireEdition(Edition(2))).is_err());

        cluster.apply(&require).unwrap();
        assert!(cluster.apply(&Change::RequireEdition(Edition(4))).is_err());
        assert_eq!(judge(&cluster, ["332", "322", "332"]), (Finishing, Lagging(vec![1])));
        assert_eq!(judge(&cluster, ["332", "222", "332"]), (Finishing, Outdated(vec![1])));
        assert_eq!(judge(&cluster, ["332", "down", "332"]), (Finishing, Silent(vec![1])));
        assert_eq!(judge(&cluster, ["332"; 3]), (Finishing, Make(write.clone())));

        cluster.apply(&write).unwrap();
        assert_eq!(judge(&cluster, ["333", "332", "333"]), (Finishing, Lagging(vec![1])));
        assert_eq!(judge(&cluster, ["333", "down", "333"]), (Finished, Done));
    }
}
