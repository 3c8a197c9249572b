//! Compares a new set of the archive, or of the key-value store, with the set that it is to replace.
//!
//! Every new copy is filled by the same code, so a fault there would leave them all agreeing. So **a new
//! archive takes over only once it has had the old one's state, at one position.** One copy of each shard of
//! both sets sums its state, and the totals must be equal.
//!
//! A key-value store can be rebuilt from the archive, so its new set also takes over if the old one is too
//! far gone to be compared.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::cluster::ShardSet;
use meridian_model::{Edition, Instant, Peer, Position, Region, StoreKind};
use meridian_protocol::status::StateDigest;

use crate::moves::Situation;
use crate::{NodeMessage, RoleReport};

/// A round is given up if, for this long, a copy has been missing or has not begun its sum.
const PATIENCE: Duration = Duration::from_secs(10);
/// After so many rounds have been given up, a key-value store is taken to be beyond comparing.
const MOST_FAILURES: u32 = 3;
/// Sets that differ are compared again after this long, since a bad copy may have been replaced.
const REPEAT_AFTER: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Comparison {
    round: Option<Round>,
    /// Since when no round could begin, or a copy has held one up.
    stuck_since: Option<Instant>,
    failures: u32,
    /// The position at which the last round that ended found the sets to differ.
    pub(crate) difference: Option<Position>,
}

#[derive(Debug)]
struct Round {
    at: Position,
    /// One copy of each shard of both sets, with its sum once that is known.
    sums: BTreeMap<Peer, Option<u64>>,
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
        self.round = self.round.take().or_else(|| Round::begin(at, (new, region)));
        let progress = self.round.as_mut().map_or(Progress::Stuck, |it| it.advance(at, orders));
        let stuck_since = self.stuck_since.take().unwrap_or(at.now);
        match progress {
            Progress::Made => {}
            Progress::Stuck if at.now - stuck_since < PATIENCE => {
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
            self.difference = (!are_equal).then_some(round.at);
            return are_equal;
        }
        new.kind.is_replayable() && self.failures >= MOST_FAILURES && self.difference.is_none()
    }
}

impl Round {
    /// `None` unless every shard has a whole copy, which has passed the new set's purge.
    fn begin(at: Situation<'_>, (new, region): (&ShardSet, Region)) -> Option<Self> {
        let Situation { cluster, census, .. } = at;
        let best = |shard| {
            let copies = cluster.holders(region, shard).filter_map(|it| census.role(cluster, it));
            let whole = copies.filter(|it| is_whole(it));
            whole.max_by_key(|it| (cluster.postgres(it.peer).is_none(), it.position))
        };
        let shards = cluster.serving(new.kind).roles().chain(new.roles());
        let copies: Vec<&RoleReport> = shards.map(best).collect::<Option<_>>()?;
        let position = copies.iter().map(|it| it.position).min()?;
        let is_log_empty = copies.iter().all(|it| it.position.is_zero());
        let sums = copies.iter().map(|it| (it.peer, is_log_empty.then_some(0))).collect();
        (position >= new.purged_through && (is_log_empty || !position.is_zero())).then_some(Self {
            at: position,
            sums,
            ended: None,
        })
    }

    fn advance(&mut self, at: Situation<'_>, orders: &mut Vec<(usize, NodeMessage)>) -> Progress {
        let mut progress = Progress::Made;
        for (&copy, sum) in self.sums.iter_mut().filter(|(_, sum)| sum.is_none()) {
            let order = NodeMessage::DigestState(copy, self.at);
            orders.extend(at.cluster.host(copy).map(|node| (node, order)));
            let report = at.census.role(at.cluster, copy).filter(|it| is_whole(it));
            match report.and_then(|it| it.state_digest).filter(|(of, _)| *of == self.at) {
                Some((_, StateDigest::Sum(found))) => *sum = Some(found),
                Some((_, StateDigest::Pending)) => {}
                Some((_, StateDigest::Failed)) => return Progress::Failed,
                None => progress = Progress::Stuck,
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
