//! A stripe replica's part in rebuilding a region. It keeps the other regions' dedup snapshots,
//! truncates a log whose epoch has ended, and in the rebuilt region fetches the snapshot that the
//! new epoch starts from. A replica that has missed the positions of its own region's writes
//! fetches one too.
//!
//! **A mirror's dedup snapshot is never older than its first batch,** so it can always be brought
//! up to the end of an epoch. Usually the origin has sent a newer one before the batches are
//! trimmed. The checkpoint of the replica's own tape is a dedup snapshot too, and is made likewise.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use meridian_log::dedup_snapshot::{self, DedupSnapshotBuilder};
use meridian_model::{BatchNumber, Index, Instant, Lane, Origin, Peer, Region};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::EpochEnd;
use meridian_protocol::{Effect, Message, SendTo};
use meridian_replication::Tape;

use super::{StripeReplica, replicas};

/// A larger dedup snapshot is not sent unasked: the other regions work it out from the batches.
const DEDUP_SNAPSHOT_BYTES: usize = 8 << 20;
/// One tick takes this fraction of a tape's tail into a dedup snapshot, which is about a
/// millisecond's work.
const BUILD_FRACTION: u64 = 32;
/// How long one replica is given to answer a fetch, before the next is asked.
const FETCH_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct EpochTransition {
    /// All that it has heard of since it started, oldest first.
    epoch_ends: Vec<EpochEnd>,
    fetches: usize,
    next_fetch: Instant,
    /// The dedup snapshots that are being brought up to date.
    builders: BTreeMap<Region, DedupSnapshotBuilder>,
}

impl EpochTransition {
    fn epoch_end(&self, log: Origin) -> Option<&EpochEnd> {
        self.epoch_ends.iter().find(|epoch_end| epoch_end.last.origin == log)
    }

    fn end_before(&self, log: Origin) -> Option<&EpochEnd> {
        self.epoch_ends.iter().find(|epoch_end| epoch_end.last.origin.next() == log)
    }
}

impl StripeReplica {
    pub(super) fn learn_epoch_ends(&mut self, now: Instant, epoch_ends: Vec<EpochEnd>) {
        if epoch_ends.len() > self.transition.epoch_ends.len() {
            epoch_ends.iter().for_each(|epoch_end| self.close(now, epoch_end));
            self.transition.epoch_ends = epoch_ends;
            self.next_heartbeat = now;
        }
    }

    fn close(&mut self, now: Instant, epoch_end: &EpochEnd) {
        let (log, batches) = (epoch_end.last.origin, &mut self.batches);
        if !self.cluster.regions().any(|region| batches.origin(region) == log) {
            return;
        }
        if let Some(mirror) = &mut batches.mirrors[log.region.index()] {
            let shared = epoch_end.length(self.stripe).batches.into();
            mirror.enter_next_epoch(log.next().epoch, shared, &mut self.disk);
            batches.outlines[log.region.index()].rewind(mirror.tape.head().into());
        } else {
            batches.log.enter_next_epoch(log.next().epoch, now, &mut self.disk);
            batches.publisher.retarget(batches.own_tape());
            self.transition.builders.remove(&log.region);
            self.backfill.start_again();
            self.comparison.has_other_batches = false;
            // The feed so far names batches that are now gone.
            self.trim_points.skip(self.fed.fold, &mut self.commit_batches.tape, &mut self.disk);
            let runs = self.trim_points.runs(self.fed.fold, log.region);
            runs.for_each(|run| batches.log.on_placed(run));
        }
    }

    /// Whether `source` has dropped some of a mirror's next batches only because its region was
    /// rebuilt. Nothing then says that they are stored, so they must be fetched from elsewhere.
    pub(super) fn has_lost(&self, source: Peer, tape: TapeId, base: Index) -> bool {
        let Some(Some(mirror)) = self.batches.mirrors.get(source.region().index()) else {
            return false;
        };
        let log = self.batches.origin(source.region());
        let starts_epoch = |end: &EpochEnd| base <= end.length(self.stripe).batches.into();
        let is_rebuilt = log != Origin::first(log.region);
        tape == mirror.tape.id()
            && base > mirror.tape.head()
            && self.transition.end_before(log).map_or(is_rebuilt, starts_epoch)
    }

    /// The leader leaves its tape's checkpoint with every replica in the other regions.
    fn send_dedup_snapshot(&self, effects: &mut Vec<Effect>) {
        let (group, log) = (&self.batches.log.group, self.batches.origin(self.me.region()));
        let snapshot = group.saved_state();
        if group.leading().is_some() && snapshot.len() <= DEDUP_SNAPSHOT_BYTES {
            for peer in self.remote_replicas().filter(|peer| self.may_talk_to(*peer)) {
                effects.send(peer, Message::DedupSnapshot(log, snapshot.clone()));
            }
        }
    }

    pub(super) fn on_dedup_snapshot(&mut self, now: Instant, log: Origin, snapshot: Bytes) {
        let Some(reach) = dedup_snapshot::reach(&snapshot) else { return };
        if let Some(Some(mirror)) = self.batches.mirrors.get_mut(log.region.index()) {
            if Some(reach) > dedup_snapshot::reach(&snapshot_in(&mirror.tape)) {
                mirror.tape.set_checkpoint(reach.into(), snapshot, &mut self.disk);
            }
        } else if let Some(epoch_end) = self.unfetched() {
            let length = epoch_end.length(self.stripe);
            self.batches.log.install_initial_checkpoint(length, &snapshot, now, &mut self.disk);
        } else if log.region == self.me.region() && self.batches.log.has_gaps() {
            self.batches.log.fill_gaps(&snapshot);
        }
    }

    /// The last batch whose positions are in a region's dedup snapshot.
    pub(super) fn dedup_snapshot_reach(&self, region: Region) -> Option<BatchNumber> {
        match &self.batches.mirrors[region.index()] {
            Some(mirror) => dedup_snapshot::reach(&snapshot_in(&mirror.tape)),
            None => self.batches.log.checkpoints_reach(),
        }
    }

    /// `None` if the region's snapshot reaches `through`, which this replica has fed.
    fn builder(&self, region: Region, through: BatchNumber) -> Option<DedupSnapshotBuilder> {
        let Some(mirror) = &self.batches.mirrors[region.index()] else {
            return self.batches.log.start_dedup_snapshot(through);
        };
        let old = Some(snapshot_in(&mirror.tape));
        let old = old.filter(|old| dedup_snapshot::reach(old) < Some(through))?;
        DedupSnapshotBuilder::open(old, through, self.budget.ids_kept_for)
    }

    /// Brings another region's dedup snapshot up to `through`, which this replica has fed.
    pub(super) fn extend_dedup_snapshot(&mut self, region: Region, through: BatchNumber) {
        let runs = self.trim_points.runs(self.fed.fold, region);
        if let Some(builder) = self.builder(region, through)
            && let Some(mirror) = &mut self.batches.mirrors[region.index()]
            && let Some(new) = builder.build(mirror.tape.committed(), runs)
        {
            mirror.tape.set_checkpoint(through.into(), new, &mut self.disk);
        }
    }

    /// The same for any region, over the ticks to come. A rejoining region has no recent snapshot to
    /// send, and a backlog's worth at once would stop the screens of all three lanes together.
    pub(super) fn start_dedup_snapshot(&mut self, region: Region, through: BatchNumber) {
        if !self.is_building(region) {
            let builder = self.builder(region, through);
            self.transition.builders.extend(builder.map(|it| (region, it)));
        }
    }

    pub(super) fn is_building(&self, region: Region) -> bool {
        self.transition.builders.contains_key(&region)
    }

    /// Does one tick's work on the snapshots being built. Returns whether there is more.
    pub(super) fn advance_dedup_snapshots(&mut self, effects: &mut Vec<Effect>) -> bool {
        let Some((region, mut builder)) = self.transition.builders.pop_first() else {
            return false;
        };
        let (through, bytes) = (builder.through, self.budget.tail_bytes as u64 / BUILD_FRACTION);
        let is_wanted =
            region == self.me.region() || self.dedup_snapshot_reach(region) < Some(through);
        let is_read = is_wanted.then(|| builder.advance(self.batches.of(region), bytes)).flatten();
        let runs = self.trim_points.runs(self.fed.fold, region);
        match is_read.map(|it| it.then(|| builder.finish(runs, bytes as usize)).flatten()) {
            Some(Some(new)) => {
                if let Some(mirror) = &mut self.batches.mirrors[region.index()] {
                    mirror.tape.set_checkpoint(through.into(), new, &mut self.disk);
                } else if self.batches.log.set_dedup_snapshot(&builder, new, &mut self.disk) {
                    self.send_dedup_snapshot(effects);
                }
            }
            Some(None) => drop(self.transition.builders.insert(region, builder)),
            None => {}
        }
        !self.transition.builders.is_empty()
    }

    pub(super) fn fetch_dedup_snapshot(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let is_due = now >= self.transition.next_fetch;
        let Some(end) = self.unfetched().filter(|_| is_due) else { return };
        let log = end.last.origin;
        self.fetch_from_next(log, self.remote_replicas().collect(), effects);
        self.transition.next_fetch = now + FETCH_TIMEOUT;
    }

    /// Asks one replica at each checkpoint, remote ones first, until no write lacks its position.
    pub(super) fn fetch_positions(&mut self, effects: &mut Vec<Effect>) {
        if !self.batches.log.has_gaps() {
            return;
        }
        let home = self.me.region();
        let local = self.cluster.lanes().map(|lane| self.me.in_lane(lane));
        let holders = self.remote_replicas().chain(local.filter(|peer| *peer != self.me)).collect();
        self.fetch_from_next(self.batches.origin(home), holders, effects);
    }

    fn fetch_from_next(&mut self, log: Origin, holders: Vec<Peer>, effects: &mut Vec<Effect>) {
        if let Some(next) = self.transition.fetches.checked_rem(holders.len()) {
            effects.send(holders[next], Message::FetchDedupSnapshot(log));
        }
        self.transition.fetches += 1;
    }

    pub(super) fn on_fetch(&mut self, from: Peer, log: Origin, effects: &mut Vec<Effect>) {
        if log.region == from.region()
            && let Some(snapshot) = self.dedup_snapshot_for(log)
        {
            effects.send(from, Message::DedupSnapshot(log, snapshot));
        }
    }

    /// An ended epoch's snapshot is given only once all of it has been fed, and so has positions.
    fn dedup_snapshot_for(&mut self, log: Origin) -> Option<Bytes> {
        let epoch_end = self.transition.epoch_end(log);
        if epoch_end.is_none() && log.region == self.me.region() {
            return Some(self.batches.log.checkpoint(&mut self.disk));
        }
        let end = match epoch_end {
            Some(epoch_end) if epoch_end.position > self.fed.position => return None,
            Some(epoch_end) => epoch_end.length(self.stripe).batches,
            None => self.trim_points.runs(self.fed.fold, log.region).last()?.growth.to.batches,
        };
        let is_open = epoch_end.is_none();
        self.extend_dedup_snapshot(log.region, end);
        let snapshot = snapshot_in(&self.batches.mirrors[log.region.index()].as_ref()?.tape);
        (is_open || dedup_snapshot::reach(&snapshot) == Some(end)).then_some(snapshot)
    }

    /// The end of the previous epoch, while this replica lacks the dedup snapshot to start from.
    fn unfetched(&self) -> Option<&EpochEnd> {
        let own = self.batches.origin(self.me.region());
        let epoch_end = self.transition.end_before(own);
        epoch_end.filter(|_| self.batches.log.group.awaits_initial_checkpoint())
    }

    pub(super) fn remote_replicas(&self) -> impl Iterator<Item = Peer> + use<> {
        let (home, lane) = (self.me.region(), self.me.lane().unwrap_or(Lane(0)));
        replicas(&self.cluster, self.stripe, lane).filter(move |peer| peer.region() != home)
    }
}

fn snapshot_in(tape: &Tape) -> Bytes {
    tape.checkpoint().map(|(_, snapshot)| snapshot.clone()).unwrap_or_default()
}
