//! A region's steward: carries its moves and new shards through, and plans the moves that
//! empty a leaving or dead node.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use meridian_model::cluster::{Change, Membership, Move, RoleName, SetStage, Version};
use meridian_model::{Instant, Peer, Position, Region, StoreKind};
use serde::{Deserialize, Serialize};

use crate::moves::{Decision, Situation, StageWatch};
use crate::placement::has_data;
use crate::sets::{SetWatch, lacks_a_shard};
use crate::{NodeMessage, NodeReport, Placement, REPAIR_AFTER};

/// If more than one in so many of a region's nodes are silent, and more than one, the cause is
/// probably one that will pass, such as a rack's power. Copying all their data would only add load.
const MANY_IS_ONE_IN: usize = 5;
/// If the log has not given a draining replica back within this long, it may be waiting for it.
const LOG_IS_STUCK_AFTER: Duration = Duration::from_secs(3);

/// Why a steward leaves some roles where they are, until an operator acts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Impasse {
    ManySilent(Vec<String>),
    NoRoom(String),
    /// From edition 4 on: a new set does not have the state of the old at this position.
    Differs(StoreKind, Position),
}

impl fmt::Display for Impasse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ManySilent(nodes) => {
                write!(
                    f,
                    "repair waits, since many nodes are silent together: {}",
                    nodes.join(", ")
                )
            }
            Self::NoRoom(why) => write!(f, "repair waits, since {why}"),
            Self::Differs(kind, at) => write!(
                f,
                "the new {kind} shards differ from the old at position {at}, so they do not take over; \
                 see `meridian verify`, and give them up with `meridian reshard --abandon`"
            ),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Steward {
    stages: Vec<StageWatch>,
    /// By the first shard of each.
    sets: BTreeMap<(RoleName, SetStage), SetWatch>,
    version: Version,
    /// Since when it has been proposing to give a draining replica back.
    recalling_since: Option<Instant>,
    /// When each replica's drain last stalled its group. The next try may stall it again, so it is put off.
    stalls: BTreeMap<Peer, Instant>,
    pub(crate) impasses: Vec<Impasse>,
}

impl Steward {
    /// The changes to propose now. `orders` gets what to tell particular nodes.
    pub(crate) fn next(
        &mut self,
        at: Situation<'_>,
        region: Region,
        orders: &mut Vec<(usize, NodeMessage)>,
    ) -> Vec<Change> {
        self.watch_stages(at, region);
        order_discards(at, region, orders);
        let disks =
            at.census.last_reports().filter_map(|(node, it)| Some((node, it.disk.as_ref()?)));
        let mut plan = Placement::new(at.cluster, at.census.silences().into_keys(), disks);
        // Certificates may have been renewed just before this change.
        let are_current = at.census.all_report(|_, it| it.version == at.cluster.version());
        let names = at.census.last_reports().filter_map(|(node, it)| {
            Some((node, are_current.then_some(it.balancer_names.clone()?)))
        });
        plan.balancer_names = names.collect();
        let recalling_since = self.recalling_since.take().unwrap_or(at.now);
        self.stalls.retain(|_, since| at.now - *since < at.repair_after.min(REPAIR_AFTER));
        for stage in &mut self.stages {
            let Move { role, to, .. } = stage.subject;
            let is_repair = stage.subject.is_repair || at.gives_up(stage.subject);
            let changes = match stage.decide(at, &plan.cluster) {
                Decision::Wait => continue,
                Decision::AwaitSave(store, fold) => {
                    orders.push((to, NodeMessage::Save(store, fold)));
                    continue;
                }
                Decision::Advance
                    if !stage.subject.has_begun() && self.stalls.contains_key(&role) =>
                {
                    continue;
                }
                Decision::Advance => vec![Change::Advance(role)],
                Decision::Retry => {
                    if stage.subject.has_stopped_a_replica() {
                        self.recalling_since = Some(recalling_since);
                    }
                    if stage.has_stalled_its_group(at.now) {
                        self.stalls.insert(role, at.now);
                    }
                    vec![Change::Abandon(role), Change::Queue { role, to, is_repair }]
                }
                Decision::Abandon => vec![Change::Abandon(role)],
            };
            // A move that the rules do not yet allow waits for its turn.
            let _ = changes.into_iter().try_for_each(|change| plan.apply(change));
        }
        self.impasses = empty_nodes(at, region, &mut plan);
        self.impasses.extend(kept_folders(at));
        plan.changes.extend(self.pass_sets(at, region, orders));
        plan.changes
    }

    /// Whether a draining replica must be given back without the log.
    pub(crate) fn must_lift_drains(&self, now: Instant) -> bool {
        self.recalling_since.is_some_and(|since| now - since >= LOG_IS_STUCK_AFTER)
    }

    fn pass_sets(
        &mut self,
        at: Situation<'_>,
        region: Region,
        orders: &mut Vec<(usize, NodeMessage)>,
    ) -> Vec<Change> {
        let (mut known, mut changes) = (std::mem::take(&mut self.sets), Vec::new());
        for set in at.cluster.changing_sets() {
            let key @ (first, _) = (RoleName::Store(set.kind, set.first), set.stage);
            let mut watch = known.remove(&key).unwrap_or(SetWatch::new(at));
            let is_building = set.stage == SetStage::Building;
            if is_building && watch.has_run_out_of_room(at, set) {
                changes.push(Change::AbandonSet(set.kind));
            } else if !set.passed.contains(&region) {
                let is_over = watch.is_over(at, (set, region), orders);
                changes.extend(is_over.then_some(Change::Pass(first, region)));
                self.impasses.extend(watch.comparison.impasse(at, set.kind));
            } else if is_building && lacks_a_shard(at, (set, region)) {
                changes.push(Change::WithdrawPass(first, region));
            }
            self.sets.insert(key, watch);
        }
        changes
    }

    fn watch_stages(&mut self, at: Situation<'_>, region: Region) {
        let (moves, version) = (at.cluster.moves(), at.cluster.version());
        // In the versions that it has missed, a move may have been given up and begun again.
        let has_missed_some = version.number.abs_diff(self.version.number) > 2;
        self.version = version;
        self.stages.retain(|stage| !has_missed_some && moves.contains(&stage.subject));
        for it in moves.iter().filter(|it| it.role.region() == region) {
            if !self.stages.iter().any(|stage| stage.subject == *it) {
                self.stages.push(StageWatch::new(*it, at.now, version));
            }
        }
    }
}

/// Plans the moves away from each leaving or dead node, and removes a leaving one that is empty.
pub(crate) fn empty_nodes(at: Situation<'_>, region: Region, plan: &mut Placement) -> Vec<Impasse> {
    let Situation { cluster, census, .. } = at;
    let is_leaving = |node| cluster.membership(node) == Membership::Leaving;
    let is_missed = |node: &usize| {
        census.is_absent(*node) && !is_leaving(*node) && cluster.eventual_roles(*node).any(has_data)
    };
    let missed = Vec::from_iter(cluster.nodes_in(region).filter(is_missed));
    let are_many = missed.len() > (cluster.nodes_in(region).count() / MANY_IS_ONE_IN).max(1);
    let mut impasses = Vec::new();
    if are_many && missed.iter().any(|node| at.is_dead(*node)) {
        let names = missed.iter().map(|node| cluster.nodes()[*node].name.clone());
        impasses.push(Impasse::ManySilent(names.collect()));
    }
    for node in cluster.nodes_in(region) {
        if is_leaving(node) || (!are_many && at.is_dead(node)) {
            let mut outcome = plan.evacuate(node);
            if outcome.is_err() && at.is_dead(node) {
                plan.displace_moves_for(node);
                outcome = plan.evacuate(node);
            }
            if outcome.is_ok() && is_leaving(node) {
                drop_sql_copies(at, node, plan);
            }
            impasses.extend(outcome.err().map(|why| Impasse::NoRoom(why.to_string())));
        }
        let must_delete =
            |it: &NodeReport| it.leftovers.iter().any(|role| at.log_has(it, *role) != Some(false));
        let is_bare = census
            .report(node)
            .is_some_and(|it| !must_delete(it) && it.version == cluster.version());
        // Nobody tells a removed node to delete its old folders, so a short silence is waited out.
        let has_folders = census.last_reports().any(|it| it.0 == node && must_delete(it.1));
        let is_lost =
            census.is_absent(node) && (!has_folders || census.silence(node) >= at.repair_after);
        // A draining role has stopped, but its folder is no leftover until its move has ended.
        let had_no_data = cluster.nodes()[node].roles.iter().all(|it| *it == RoleName::Gateway);
        if is_leaving(node) && had_no_data && (is_bare || is_lost) {
            // This is refused until its last move has ended.
            let _ = plan.apply(Change::Remove(node));
        }
    }
    impasses
}

/// Drops those of a leaving node that are not moving. Each counts as a safe copy, so it is kept while
/// its region has no whole one in a folder.
fn drop_sql_copies(at: Situation<'_>, node: usize, plan: &mut Placement) {
    let Situation { cluster, census, .. } = at;
    let is_whole = |it: Peer| cluster.postgres(it).is_none() && census.is_refilled(cluster, it);
    for copy in cluster.hosted_by(node).filter(|it| cluster.postgres(*it).is_some()) {
        // The plan may have just handed it over.
        if plan.cluster.host(copy) == Some(node)
            && cluster.holders(copy.region(), copy.into()).any(is_whole)
        {
            let _ = plan.apply(Change::DropSqlCopy(copy));
        }
    }
}

/// The old folders that may have the only copy of acked writes, until an operator has deleted them.
fn kept_folders(at: Situation<'_>) -> impl Iterator<Item = Impasse> {
    at.census.reports().flat_map(move |(node, report)| {
        let exists = |role| report.disk.as_ref().is_none_or(|it| it.folders.contains_key(role));
        let kept = report.leftovers.iter();
        let kept = kept.filter(move |it| at.log_has(report, **it) == Some(false) && exists(*it));
        let name = &at.cluster.nodes()[node].name;
        kept.map(move |role| {
            Impasse::NoRoom(format!(
                "{name}'s old folder of {role} holds what the log has lost; copy it if you need \
                 that, and delete it"
            ))
        })
    })
}

/// An old folder goes last: when no move could give its role back, the holders are refilled, and the
/// log is known to have all that it does.
fn order_discards(at: Situation<'_>, region: Region, orders: &mut Vec<(usize, NodeMessage)>) {
    let Situation { cluster, census, .. } = at;
    for (node, report) in census.reports() {
        for &role in &report.leftovers {
            let is_alike =
                |it: &&Move| it.role.region() == region && RoleName::from(it.role) == role;
            let moves = || cluster.moves().iter().filter(is_alike);
            // A repair that waits for this folder's place would otherwise wait for ever.
            let is_excused = |peer| {
                moves().any(|it| it.role == peer && it.is_repair && it.to == node)
                    && peer.lane().is_some()
            };
            let gone = cluster.set_of(role).filter(|set| set.stage == SetStage::Gone);
            let is_whole = |peer| {
                census.is_refilled(cluster, peer) || (gone.is_some() && at.may_make_room_for(peer))
            };
            let heirs = match gone {
                Some(gone) => Vec::from_iter(cluster.serving(gone.kind).roles()),
                None => vec![role],
            };
            let mut holders = heirs.into_iter().flat_map(|heir| cluster.holders(region, heir));
            if !moves().any(|it| it.has_begun() && [it.from, it.to].contains(&node))
                && (is_abandoned_and_needless(at, region, (report, role))
                    || (at.log_has(report, role) == Some(true)
                        && holders.all(|peer| is_whole(peer) || is_excused(peer))))
            {
                orders.push((node, NodeMessage::Discard(cluster.version(), role)));
            }
        }
    }
    // A node with no room to save the configuration reports nothing, but hears orders.
    for (node, last) in census.last_reports().filter(|(node, _)| census.is_absent(*node)) {
        let folders = last.roles.iter().map(|it| it.peer.into()).chain(last.leftovers.clone());
        let needless = folders.filter(|role| is_abandoned_and_needless(at, region, (last, *role)));
        orders.extend(needless.map(|role| (node, NodeMessage::Discard(cluster.version(), role))));
    }
}

/// A set that never served goes at once, since it may be what has filled the disks. But an archive
/// cannot be rebuilt, so one is kept unless each serving shard has a copy that lacks at most room.
fn is_abandoned_and_needless(
    at: Situation<'_>,
    region: Region,
    (report, role): (&NodeReport, RoleName),
) -> bool {
    let Situation { cluster, census, .. } = at;
    let Some(set) = cluster.set_of(role) else { return false };
    let is_whole = |copy| census.is_refilled(cluster, copy) || at.lacks_only_room(copy);
    let serving = cluster.serving(set.kind);
    cluster.is_abandoned(role)
        && at.log_has(report, role) != Some(false)
        && (set.kind != StoreKind::Archive
            || serving.roles().all(|shard| cluster.holders(region, shard).any(is_whole)))
}
