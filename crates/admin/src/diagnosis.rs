//! What is wrong with a cluster, and what to do about it.
//!
//! A **symptom** is one sentence about one node or role, and one cause can make hundreds. A
//! **finding** gathers a region's symptoms that have the same remedy.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{Cluster, Region};
use meridian_protocol::Trouble;
use serde::Serialize;

const LISTED_DETAILS: usize = 8;
const UNDECIDED: &str = "If nothing else here explains it, look at the links between these nodes and \
    the leaders below, and restart any leader that they cannot reach.";

/// Ordered so that a root cause is listed before its consequences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    NotBootstrapped,
    SkippedRelease,
    Diverged,
    NoCopyLeft,
    Destroyed,
    Damaged,
    Forked,
    Stranded,
    OldCopies,
    MostlyEmpty,
    ShortOfQuorum,
    Superseded,
    Restored,
    Uncompared,
    SlowSyncs,
    CutOff,
    Isolated,
    Silent,
    RepairWaits,
    NoDonor,
    OtherRoles,
    FullDisk,
    OverBudget,
    AllHeld,
    Leaderless,
    UndecidedTransactions,
    UndecidedWrites,
    Stuck,
    SlowDisks,
    Unconfirmed,
    Relayed,
    LaggingHub,
    Backlog,
    Held,
    Recovering,
    Lagging,
    UnreadableFile,
    IdsFull,
    Certificate,
}

#[derive(Clone, Debug)]
pub struct Symptom {
    pub(crate) cause: Cause,
    pub(crate) region: Option<Region>,
    pub node: Option<usize>,
    pub text: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub headline: String,
    pub advice: String,
    /// A path in the repository, with an anchor.
    pub runbook: String,
    /// Some calls are failing, or would with one more fault.
    pub is_severe: bool,
    /// The first few of `count` symptoms.
    pub details: Vec<String>,
    pub count: usize,
}

pub fn diagnose(cluster: &Cluster, symptoms: Vec<Symptom>) -> Vec<Finding> {
    let mut groups = BTreeMap::<_, Vec<Symptom>>::new();
    for symptom in symptoms {
        groups.entry((symptom.cause, symptom.region)).or_default().push(symptom);
    }
    let is_explained = |cause: Cause, region| {
        let has = |root: &Cause| groups.contains_key(&(*root, region));
        cause.root_causes().iter().any(has)
            || cause.root_causes().contains(&Cause::CutOff) && has(&Cause::Isolated)
            || cause.follows_from_a_fork() && has(&Cause::Diverged)
            || cause.follows_from_a_stranded_replica() && has(&Cause::Stranded)
            || cause == Cause::NoDonor && groups.contains_key(&(Cause::NoCopyLeft, None))
    };
    let roots = groups.iter().filter(|((cause, region), _)| !is_explained(*cause, *region));
    roots.map(|(&(cause, region), group)| finding(cluster, cause, region, group)).collect()
}

fn finding(
    cluster: &Cluster,
    cause: Cause,
    region: Option<Region>,
    symptoms: &[Symptom],
) -> Finding {
    let in_region = region.map_or(0, |region| cluster.nodes_in(region).count());
    // The only region's own `vouch` recalls the replica.
    let others = cluster.regions().filter(|it| Some(*it) != region || cluster.regions().len() == 1);
    let vouches =
        Vec::from_iter(others.map(|it| format!("`meridian vouch {}`", cluster.region_name(it))));
    let region = region.map_or("", |region| cluster.region_name(region));
    let nodes: BTreeSet<usize> = symptoms.iter().filter_map(|symptom| symptom.node).collect();
    let who = match nodes.first() {
        Some(node) if nodes.len() == 1 => cluster.nodes()[*node].name.clone(),
        _ if nodes.len() == in_region => format!("every node of {region}"),
        _ => format!("{} nodes of {region}", nodes.len()),
    };
    let Remedy { headline, advice, anchor } = cause.remedy();
    let fill = |text: &str| {
        text.replace("{who}", &who)
            .replace("{region}", region)
            .replace("{vouch_for_the_others}", &vouches.join(" and "))
    };
    Finding {
        headline: fill(headline),
        advice: fill(advice),
        runbook: format!("docs/operations/runbook.md#{anchor}"),
        is_severe: cause <= Cause::UndecidedWrites,
        details: symptoms.iter().take(LISTED_DETAILS).map(|it| it.text.clone()).collect(),
        count: symptoms.len(),
    }
}

struct Remedy {
    headline: &'static str,
    advice: &'static str,
    anchor: &'static str,
}

impl From<Trouble> for Cause {
    fn from(trouble: Trouble) -> Self {
        match trouble {
            Trouble::Stuck => Self::Stuck,
            Trouble::Damaged => Self::Damaged,
            Trouble::Diverged => Self::Diverged,
            Trouble::Unconfirmed => Self::Unconfirmed,
            Trouble::Forked => Self::Forked,
            Trouble::OldCopies | Trouble::Orphaned => Self::OldCopies,
            Trouble::Superseded => Self::Superseded,
            Trouble::Restored => Self::Restored,
            Trouble::Uncompared => Self::Uncompared,
            Trouble::OverBudget => Self::OverBudget,
            Trouble::LowOnDisk | Trouble::Halted | Trouble::FullShard => Self::FullDisk,
            Trouble::CutOff => Self::CutOff,
            Trouble::Leaderless => Self::Leaderless,
            Trouble::Behind => Self::Backlog,
            Trouble::Held => Self::Held,
            Trouble::NoDonor => Self::NoDonor,
            Trouble::Lagging => Self::Lagging,
            Trouble::Empty
            | Trouble::Unregistered
            | Trouble::Backfilling
            | Trouble::Starting
            | Trouble::Seeding
            | Trouble::Refilling
            | Trouble::Importing => Self::Recovering,
        }
    }
}

impl Cause {
    /// If the same region also has one of these, that explains this cause, which is then not
    /// reported.
    fn root_causes(self) -> &'static [Self] {
        match self {
            Self::Lagging => {
                &[Self::Destroyed, Self::Forked, Self::CutOff, Self::Backlog, Self::Recovering]
            }
            Self::Leaderless
            | Self::UndecidedTransactions
            | Self::UndecidedWrites
            | Self::Backlog => &[
                Self::Destroyed,
                Self::Forked,
                Self::OldCopies,
                Self::MostlyEmpty,
                Self::ShortOfQuorum,
                Self::CutOff,
            ],
            Self::Recovering => &[
                Self::Destroyed,
                Self::Forked,
                Self::OldCopies,
                Self::MostlyEmpty,
                Self::ShortOfQuorum,
                Self::Uncompared,
            ],
            Self::ShortOfQuorum => {
                &[Self::Destroyed, Self::Forked, Self::OldCopies, Self::Uncompared]
            }
            Self::OldCopies => &[Self::Forked],
            Self::NoDonor => &[Self::CutOff],
            Self::Restored => &[Self::Forked, Self::OldCopies],
            Self::Uncompared => &[Self::Destroyed, Self::Forked, Self::OldCopies, Self::Restored],
            Self::CutOff | Self::MostlyEmpty => &[Self::Destroyed],
            _ => &[],
        }
    }

    /// The advice for these would have an operator empty folders before having chosen a branch, or
    /// look for a fault in the network.
    fn follows_from_a_fork(self) -> bool {
        matches!(
            self,
            Self::Destroyed
                | Self::Forked
                | Self::Stranded
                | Self::OldCopies
                | Self::MostlyEmpty
                | Self::ShortOfQuorum
                | Self::Unconfirmed
                | Self::UndecidedTransactions
                | Self::UndecidedWrites
        )
    }

    /// The advice for these would have an operator rebuild the region, vouch for it too soon, or wait.
    fn follows_from_a_stranded_replica(self) -> bool {
        [Self::OldCopies, Self::ShortOfQuorum, Self::Uncompared, Self::CutOff].contains(&self)
            || self.root_causes().contains(&Self::MostlyEmpty)
    }

    fn remedy(self) -> Remedy {
        let remedy = |headline, advice, anchor| Remedy { headline, advice, anchor };
        match self {
            Self::NotBootstrapped => remedy(
                "The cluster has not been bootstrapped",
                "If it is new, run `meridian init --found`, again if that was interrupted.",
                "bringing-up-a-secured-cluster",
            ),
            Self::SkippedRelease => remedy(
                "A release was skipped on {who}",
                "The network is not at fault. Put the earlier binary back there, and upgrade one \
                 release at a time, with `meridian upgrade finish` after each. Or stop every node, \
                 and start them all with the new binary.",
                "upgrading",
            ),
            Self::Diverged => remedy(
                "The global log on {who} differs from other copies, in its entries or its verdicts, \
                 and is not being served",
                "Either side may hold the only copy of acked writes, so copy folders before you \
                 empty any. If the wrong disks are mounted, mount the right ones. Otherwise choose \
                 which side to keep, as the runbook describes.",
                "the-global-log-has-forked",
            ),
            Self::Unconfirmed => remedy(
                "Data on {who} has not been confirmed by its log, and is not being served",
                "After a start that takes a moment. If it lasts while the region's hubs and stripes \
                 are up and in its reach, their disks are older than this one: put back the newer \
                 ones.",
                "the-global-log-has-forked",
            ),
            Self::NoCopyLeft => remedy(
                "A shard has no copy left",
                "Waiting will not mend that, and calls that need the shard are refused. Replace no \
                 more machines. Put back the newest folder that held the shard, from an old disk or \
                 a backup.",
                "a-shard-has-no-copy-left",
            ),
            Self::NoDonor => remedy(
                "A store finds no copy to be seeded from, on {who}",
                "Bring back a node that holds its shard, or the network to one. Empty no disk \
                 meanwhile, since it may have the last copy.",
                "a-shard-has-no-copy-left",
            ),
            Self::Destroyed => remedy(
                "{region} looks destroyed",
                "Make sure that its disks are really gone, then run `meridian rebuild {region}`.",
                "a-region-is-destroyed",
            ),
            Self::Forked => remedy(
                "{region}'s log forked after a restart from old disks, and has been stopped",
                "Nothing from it has reached the other regions. Stop {region}, empty its folders, \
                 start it, and run `meridian rebuild {region}`. The regional acks that it gave \
                 meanwhile are lost.",
                "a-disk-is-damaged-lost-or-restored-from-a-backup",
            ),
            Self::Stranded => remedy(
                "A group in {region} has lost a disk while one of its replicas was moving",
                "Keep that replica's old node running: it gets the role back once the log goes on. \
                 If the log has stopped, as after a blackout, and no disk has been put back to an \
                 earlier state, run {vouch_for_the_others}. Once the replica is back, run `meridian \
                 vouch {region}`.",
                "a-group-has-no-leader",
            ),
            Self::OldCopies => remedy(
                "Old disks on {who}",
                "If a whole group stays so, its disks are old copies: stop {region}, empty its \
                 folders, start it, and run `meridian rebuild {region}`.",
                "a-disk-is-damaged-lost-or-restored-from-a-backup",
            ),
            Self::MostlyEmpty => remedy(
                "Most of a group's disks are empty, on {who}",
                "The group can elect no leader, and waiting will not mend that. If the disks still \
                 exist, put them back. Otherwise stop {region}, copy and then empty its folders, \
                 start it, and run `meridian rebuild {region}`, which needs another region and \
                 gives up the regional acks that were not merged.",
                "a-group-has-no-leader",
            ),
            Self::ShortOfQuorum => remedy(
                "Waiting for a missing replica or for your word, on {who}",
                "A disk that has restarted may be an old copy, so it counts only beside both other \
                 replicas of its group. Start the missing one from its newest disk. Or stop any \
                 node of {region} that may have been put back to an earlier state, and any machine \
                 that has been replaced or cloned, and run `meridian vouch {region}`.",
                "a-group-is-short-of-a-quorum",
            ),
            Self::Superseded => remedy(
                "A later process has run as {who}",
                "If the disk of that process exists, run the node from it, and from no other. An \
                 older disk has no vote until both other replicas have taken it in, which they do \
                 by themselves. If the node has not restarted since it lost its vote, restart it.",
                "a-machine-is-replaced",
            ),
            Self::Restored => remedy(
                "Copied or restored disks on {who}",
                "They are checked against their peers, or if all are copies, against every hub and \
                 stripe replica of the other regions. Start those, with empty folders if need be. \
                 If the folders were only moved, the runbook says how to go on without them.",
                "a-disk-is-damaged-lost-or-restored-from-a-backup",
            ),
            Self::Uncompared => remedy(
                "Waiting for the other regions after a restart, on {who}",
                "A region that restarts whole may have come back from snapshots, so it gives no \
                 acks and casts no votes until every other region has answered. Bring those back. \
                 Or, if you are sure that no disk of {region} was put back to an earlier state, run \
                 `meridian vouch {region}`.",
                "a-region-has-restarted-while-another-is-away",
            ),
            Self::CutOff => remedy(
                "{region} is cut off from the other regions",
                "Unless another problem here stops it, it still takes regional writes and serves \
                 its last snapshot. Repair the network, and its backlog merges by itself.",
                "a-region-is-cut-off",
            ),
            Self::Isolated => remedy(
                "{who} is cut off from the other nodes",
                "The rest of {region} goes on. Repair that machine's network, and it catches up by \
                 itself.",
                "a-node-is-down",
            ),
            Self::RepairWaits => remedy(
                "{region} is not being repaired",
                "Start the silent nodes if they can come back. Otherwise run `meridian node \
                 replace` or `meridian node remove` for each.",
                "repair",
            ),
            Self::Silent => remedy(
                "No answer from {who}",
                "Start whatever has stopped, or repair the network to it. It catches up by itself.",
                "a-node-is-down",
            ),
            Self::OtherRoles => remedy(
                "Other roles than this cluster file gives are running on {who}",
                "Give every node the same cluster file, and restart those that had another.",
                "nodes-have-different-cluster-files",
            ),
            Self::FullDisk => remedy(
                "Too little disk space on {who}",
                "Free some. Nothing needs restarting.",
                "a-disk-is-full",
            ),
            Self::OverBudget => remedy(
                "The log has used up its disk budget on {who}",
                "Bring back the region or the store that it is being kept for.",
                "a-disk-is-full",
            ),
            Self::AllHeld => remedy(
                "Every copy of a shard is being held back",
                "Calls that need its newer positions fail in every region. Run `meridian heal`.",
                "a-store-is-behind",
            ),
            Self::SlowSyncs => remedy(
                "The disk is slow or hangs on {who}",
                "Calls wait while two replicas of a group have such disks. Stop whatever else writes \
                 there, or replace the machine.",
                "a-node-is-slow-or-stuck",
            ),
            Self::SlowDisks => remedy(
                "{region}'s disks are slow, or the links between its hubs",
                "Its transactions wait for them. `meridian_log_sync_seconds` shows which disks.",
                "a-node-is-slow-or-stuck",
            ),
            Self::Leaderless => remedy(
                "No leader is known on {who}",
                "An election takes a moment. If this lasts, start any of the group's other replicas \
                 that are down, or repair the network to them.",
                "a-group-has-no-leader",
            ),
            Self::UndecidedTransactions => remedy(
                "Transactions are not being decided in {region}",
                UNDECIDED,
                "nothing-is-being-decided",
            ),
            Self::UndecidedWrites => remedy(
                "Writes are not being decided in {region}",
                UNDECIDED,
                "nothing-is-being-decided",
            ),
            Self::Damaged => remedy(
                "The only copy of a store is damaged on {who}",
                "Its files have been left as they are, and the node's log names the bad one. Repair \
                 or restore that, and restart the node.",
                "the-only-copy-is-damaged",
            ),
            Self::Stuck => remedy(
                "A role is starting or stuck on {who}",
                "Opening a large disk takes a while. If this lasts, read the node's log.",
                "a-node-is-slow-or-stuck",
            ),
            Self::Relayed => remedy(
                "Links to other regions are broken or slow on {who}",
                "Other machines relay its messages, so calls are answered. Repair the network.",
                "a-link-between-regions-is-broken",
            ),
            Self::LaggingHub => remedy(
                "A hub is behind the others of {region}, on {who}",
                "The region goes on without it. Take no other hub down meanwhile. If the gap grows, \
                 look at that node's CPU and disk.",
                "a-node-is-slow-or-stuck",
            ),
            Self::Backlog => remedy(
                "{region} is catching up",
                "Wait: it takes transactions again once its backlog has been merged.",
                "a-region-is-cut-off",
            ),
            Self::Held => remedy(
                "A store is being held back on {who}",
                "Its calls fail unless another copy is running. `meridian heal` resumes it from its exact position.",
                "a-store-is-behind",
            ),
            Self::Recovering => remedy(
                "Catching up on {who}",
                "Wait, and take nothing else down meanwhile.",
                "a-node-is-catching-up",
            ),
            Self::Lagging => remedy(
                "Behind the log on {who}",
                "Reads are routed around it. If the gap grows, look at the node's CPU and disk.",
                "a-store-is-behind",
            ),
            Self::UnreadableFile => remedy(
                "An archive on {who} cannot read one of its files",
                "Bring the file back from cold storage, or let the node read it. The copy then \
                 goes on by itself.",
                "an-archive-cannot-read-a-file",
            ),
            Self::IdsFull => remedy(
                "Request ids without stamps have nearly used up a quota, past which new names are refused",
                "Have its clients put a `stamp` in each id, as the libraries do, or give their \
                 token a larger `--ids-mib`.",
                "a-quota-of-request-ids-is-used-up",
            ),
            Self::Certificate => remedy(
                "The certificate expires soon on {who}",
                "Run `meridian secrets renew`, and copy the new files to the nodes. If this stays, \
                 it is the authority that expires: replace it with `meridian secrets rotate`.",
                "replacing-secrets",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::ClusterFile;

    use super::Cause::*;
    use super::*;

    fn findings(symptoms: &[(Cause, usize)]) -> Vec<Finding> {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
        let symptom = |&(cause, node): &(Cause, usize)| {
            let region = Some(Region(node as u8 / 3));
            Symptom { cause, region, node: Some(node), text: String::new() }
        };
        diagnose(&Cluster::new(file).unwrap(), symptoms.iter().map(symptom).collect())
    }

    #[test]
    fn a_root_cause_is_reported_first_and_once_and_explains_only_its_own_region() {
        let found =
            findings(&[(Lagging, 0), (Lagging, 6), (Leaderless, 7), (CutOff, 6), (CutOff, 7)]);
        let headlines: Vec<_> = found.iter().map(|it| (it.headline.as_str(), it.count)).collect();
        let cut = "west is cut off from the other regions";
        assert_eq!(headlines, [(cut, 2), ("Behind the log on east-1", 1)]);
    }

    #[test]
    fn vouch_is_not_advised_for_a_region_that_has_a_copied_disk() {
        let advises_vouch = |copied: &[usize]| {
            let copies = copied.iter().map(|node| (Restored, *node));
            let waits = [(Uncompared, 6), (Uncompared, 7), (CutOff, 6)];
            let found = findings(&Vec::from_iter(copies.chain(waits)));
            found.iter().any(|it| it.advice.contains("`meridian vouch west`"))
        };
        assert!(advises_vouch(&[]));
        assert!(!advises_vouch(&[7, 7]) && !advises_vouch(&[7, 8]));
    }

    #[test]
    fn replicas_that_run_and_know_of_no_leader_may_be_cut_off() {
        assert!(findings(&[(Leaderless, 0)])[0].advice.contains("repair the network"));
    }

    #[test]
    fn every_remedy_has_its_entry_in_the_runbook() {
        let headings = include_str!("../../../docs/operations/runbook.md").lines();
        let headings = headings.filter_map(|line| line.strip_prefix("## "));
        let anchor = |it: &str| it.to_lowercase().replace(',', "").replace(' ', "-");
        let anchors: Vec<String> = headings.map(anchor).collect();
        let severe = [NotBootstrapped, Destroyed, Forked, OldCopies, Superseded, Restored, CutOff];
        let stalls =
            [Silent, FullDisk, OverBudget, Leaderless, UndecidedTransactions, UndecidedWrites];
        let mild = [OtherRoles, Stuck, Backlog, Held, Recovering, Lagging, IdsFull, Certificate];
        for cause in severe.into_iter().chain(stalls).chain(mild).chain([
            SkippedRelease,
            Damaged,
            Isolated,
            NoCopyLeft,
            NoDonor,
            MostlyEmpty,
            ShortOfQuorum,
            Diverged,
            Unconfirmed,
            Uncompared,
            AllHeld,
            SlowDisks,
            Stranded,
            SlowSyncs,
            LaggingHub,
            UnreadableFile,
        ]) {
            assert!(anchors.iter().any(|it| it == cause.remedy().anchor), "{cause:?}");
        }
    }
}
