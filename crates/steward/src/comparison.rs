//! Compares a new set of the archive, or of the key-value store, with the set that it is to replace.
//!
//! Every new copy is filled by the same code, so a fault there would leave them all agreeing. So **a new
//! archive takes over only once it has had the old one's state, at one position.** One copy of each shard of
//! both sets sums its state, and the totals must be equal.
//!
//! A key-value store can be rebuilt from the archive, so its new set also takes over if the old one is too
//! far gone to be compared. A copy that keeps failing gives way to another, and is named if there is none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::cluster::{RoleName, ShardSet};
use meridian_model::{Edition, Instant, Peer, Position, Region, StoreKind};
use meridian_protocol::status::StateDigest;

use crate::moves::Situation;
use crate::{Impasse, NodeMessage, RoleReport};

/// A round is given up if, for this long, a copy has been missing or has not begun its sum.
const PATIENCE: Duration = Duration::from_secs(10);
/// After so many rounds have been given up, a key-value store is taken to be beyond comparing.
const MOST_FAILURES: u32 = 3;
/// A copy gives way to another each time that so many of its sums have failed.
const TRIES: u32 = 3;
/// Sets that differ are compared again after this long, since a bad copy may have been replaced.
const REPEAT_AFTER: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Comparison {
    round: Option<Round>,
    /// Since when no round could begin, or a copy has held one up.
    stuck_since: Option<Instant>,
    failures: u32,
    /// How many sums have failed, for each copy.
    faults: BTreeMap<Peer, u32>,
    /// The last copy that failed when all of its shard's had had their tries, and when.
    unreadable: Option<(Peer, Instant)>,
    /// The position at which the last round that ended found the sets to differ.
    difference: Option<Position>,
}

#[derive(Debug)]
struct Round {
    at: Position,
    /// One copy of each shard of both sets, with its sum once that is known.
    sums: BTreeMap<Peer, Option<u64>>,
    /// The copies that were summing when they last reported.
    summing: BTreeSet<Peer>,
    ended: Option<Instant>,
}

enum Progress {
    Made,
    Stuck,
    Failed,
}

impl Comparison {
    /// Whether the new set may take over in this region.
    pub(crate) fn passes(
        &mut self,
        at: Situation<'_>,
        (new, region): (&ShardSet, Region),
        orders: &mut Vec<(usize, NodeMessage)>,
    ) -> bool {
        let has_state = matches!(new.kind, StoreKind::Kv | StoreKind::Archive);
        // A node of an earlier release gives no sum.
        if !has_state || at.cluster.editions().written < Edition::FOURTH {
            return true;
        }
        let is_old = |it: &mut Round| it.ended.is_some_and(|ended| at.now - ended >= REPEAT_AFTER);
        self.round.take_if(|it| self.difference.is_some() && is_old(it));
        self.round = self.round.take().or_else(|| Round::begin(at, (new, region), &self.faults));
        let stuck_since = self.stuck_since.take().unwrap_or(at.now);
        let (is_overdue, mut failed) = (at.now - stuck_since >= PATIENCE, Vec::new());
        let advance = |it: &mut Round| it.advance(at, is_overdue, (orders, &mut failed));
        let mut progress = self.round.as_mut().map_or(Progress::Stuck, advance);
        for copy in failed {
            let faults = self.faults.entry(copy).or_default();
            *faults = faults.saturating_add(1);
            if *faults > TRIES {
                self.unreadable = Some((copy, at.now));
            }
            if faults.is_multiple_of(TRIES) {
                progress = Progress::Failed;
            }
        }
        match progress {
            Progress::Made => {}
            Progress::Stuck if !is_overdue => {
                self.stuck_since = Some(stuck_since);
            }
            Progress::Stuck | Progress::Failed => {
                (self.round, self.failures) = (None, self.failures.saturating_add(1));
            }
        }
        if let Some(round) = &mut self.round
            && let Some(are_equal) = round.are_equal(new)
        {
            round.ended.get_or_insert(at.now);
            self.unreadable = None;
            self.difference = (!are_equal).then_some(round.at);
            return are_equal;
        }
        new.kind.is_replayable() && self.failures >= MOST_FAILURES && self.difference.is_none()
    }

    pub(crate) fn impasse(&self, at: Situation<'_>, kind: StoreKind) -> Option<Impasse> {
        let unreadable = || {
            let (copy, _) = self.unreadable.filter(|(_, when)| at.now - *when < 3 * PATIENCE)?;
            let node = &at.cluster.nodes()[at.cluster.host(copy)?].name;
            Some(Impasse::NoRoom(format!(
                "the new {kind} shards cannot be compared with the old: {} on {node} cannot read \
                 all of its data, as when an object is in cold storage",
                RoleName::from(copy)
            )))
        };
        self.difference.map(|it| Impasse::Differs(kind, it)).or_else(unreadable)
    }
}

impl Round {
    /// `None` unless every shard has a whole copy, which has passed the new set's purge.
    fn begin(
        at: Situation<'_>,
        (new, region): (&ShardSet, Region),
        faults: &BTreeMap<Peer, u32>,
    ) -> Option<Self> {
        let Situation { cluster, census, .. } = at;
        let best = |shard| {
            let copies = cluster.holders(region, shard).filter_map(|it| census.role(cluster, it));
            let whole = copies.filter(|it| is_whole(it));
            let turns = |copy| Reverse(faults.get(&copy).map_or(0, |it| it / TRIES));
            whole
                .max_by_key(|it| (turns(it.peer), cluster.postgres(it.peer).is_none(), it.position))
        };
        let shards = cluster.serving(new.kind).roles().chain(new.roles());
        let copies: Vec<&RoleReport> = shards.map(best).collect::<Option<_>>()?;
        let position = copies.iter().map(|it| it.position).min()?;
        let is_log_empty = copies.iter().all(|it| it.position.is_zero());
        let sums = copies.iter().map(|it| (it.peer, is_log_empty.then_some(0))).collect();
        (position >= new.purged_through && (is_log_empty || !position.is_zero())).then_some(Self {
            at: position,
            sums,
            summing: BTreeSet::new(),
            ended: None,
        })
    }

    /// `failed` gets the whole copies whose sums have failed. A store just drops a sum whose read fails.
    fn advance(
        &mut self,
        at: Situation<'_>,
        is_overdue: bool,
        (orders, failed): (&mut Vec<(usize, NodeMessage)>, &mut Vec<Peer>),
    ) -> Progress {
        let mut progress = Progress::Made;
        for (&copy, sum) in self.sums.iter_mut().filter(|(_, sum)| sum.is_none()) {
            let order = NodeMessage::DigestState(copy, self.at);
            orders.extend(at.cluster.host(copy).map(|node| (node, order)));
            let report = at.census.role(at.cluster, copy).filter(|it| is_whole(it));
            let was_summing = self.summing.remove(&copy);
            match report.and_then(|it| it.state_digest).filter(|(of, _)| *of == self.at) {
                Some((_, StateDigest::Sum(found))) => *sum = Some(found),
                Some((_, StateDigest::Pending)) => _ = self.summing.insert(copy),
                Some((_, StateDigest::Failed)) => {
                    failed.push(copy);
                    return Progress::Failed;
                }
                None => {
                    failed.extend(report.filter(|_| was_summing || is_overdue).map(|_| copy));
                    progress = Progress::Stuck;
                }
            }
        }
        progress
    }

    /// `None` until every copy has given its sum.
    fn are_equal(&self, new: &ShardSet) -> Option<bool> {
        let balance = self.sums.iter().try_fold(0_u64, |balance, (copy, sum)| {
            let sum = (*sum)?;
            Some(if new.has(*copy) { balance.wrapping_add(sum) } else { balance.wrapping_sub(sum) })
        });
        balance.map(|it| it == 0)
    }
}

fn is_whole(copy: &RoleReport) -> bool {
    copy.is_refilled || copy.continues_in_log
}
