//! One region's share of one stripe: its plain writes, in the order that its leader took them.
//!
//! The leader leaves resends out before it proposes a batch, so every write on the tape counts,
//! and those who read the tape in other regions need no memory of request ids.

mod acks;
pub mod dedup_snapshot;
mod holdback;
mod locator;

use std::cmp::{max_by_key, min_by_key};
use std::time::Duration;

use bytes::Bytes;
use meridian_model::api::Ack;
use meridian_model::{
    Attributes, BlockId, Cluster, Epoch, Fingerprint, Index, Instant, KeyHash, LogTime, Peer,
    RequestId, StripeOffset, UnorderedMap, codec, cost, limits,
};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{
    self, Batch, BatchRecord, BatchRun, BatchedWrite, BatchedWriteRef, StripeLength,
};
use meridian_protocol::status::DedupStatus;
use meridian_protocol::timing::BEAT;
use meridian_protocol::{CorrelationId, DenialReason, Effect, SendIntervals, TimeCheck, WriteAck};
use meridian_replication::{
    DedupResult, DedupTable, DiskQueue, RaftGroup, Refusals, Reservation, Reservations,
};
use serde::{Deserialize, Serialize};

use self::acks::{AckWaiter, PendingAcks};
use self::holdback::HoldBack;
use self::locator::{WriteLocation, WriteLocator};
use crate::ClockQuorum;
use crate::pacer::{self, Pacer};

/// Gateways send their writes on the beat. A batch is made this long after it, when they have come.
const AFTER_BEAT: Duration = Duration::from_millis(3);
/// Fewer writes than this wait one more beat, unless one wants a regional ack.
/// However small, a batch costs two dozen messages and eighteen syncs, with its block.
const SPARSE_WRITES: usize = 4;
/// Sessions are forgotten by log time. So while they are crowded, it is kept going with no writes.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// How often a leader asks its witnesses for the time.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const UNCOMMITTED_BATCHES: u64 = 4;
const BATCH_BYTES: usize = 1 << 20;
/// Writes beyond this, waiting for a batch, are refused.
const WRITES_BYTES: usize = 16 << 20;
/// So are writes beyond this that wait for a block. A block takes all of them, and so does one fold.
const UNSEALED_BYTES: u64 = 32 << 20;
/// The most that a stripe can grow by in one block: that much, and what had been taken meanwhile.
pub const MAX_GROWTH_BYTES: usize = UNSEALED_BYTES as usize
    + WRITES_BYTES
    + (UNCOMMITTED_BATCHES as usize + 1) * (BATCH_BYTES + limits::REQUEST_BYTES);
/// The most that a leader holds of writes, of their ids, and of those who wait for acks.
pub const LEADER_BYTES: usize = 2 * WRITES_BYTES + pacer::BYTES + acks::BYTES;
/// Past this many, a region's stripes share the same rate of heavy writes. Three regions then take two
/// seconds to fill the certifier's window, which is long enough for a transaction to be judged.
const PACED_STRIPES: usize = 6;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StripeState {
    /// This much of the log is folded, and the sessions have its positions. It comes first, so
    /// that it can be read without the rest.
    settled: StripeLength,
    length: StripeLength,
    time: LogTime,
    /// See [`BatchRecord::measured`].
    measured: LogTime,
    sessions: DedupTable<WriteLocation>,
}

impl StripeState {
    /// Takes in the next batch, whose writes `remember` notes in the sessions.
    fn apply(
        &mut self,
        record: &[u8],
        mut remember: impl FnMut(
            &mut DedupTable<WriteLocation>,
            LogTime,
            &BatchedWriteRef<'_>,
            WriteLocation,
        ),
    ) {
        let data = Batch::unpack(record);
        let (time, updates) = Batch::open(&data);
        self.length.batches += 1;
        self.length.bytes += data.len() as u64;
        self.length.control_records += u64::from(data.is_empty());
        self.time = time.max(self.time);
        self.measured =
            BatchRecord::of(record).map_or(self.measured, |it| it.measured.max(self.measured));
        self.sessions.sweep(self.time);
        for update in updates {
            self.length.writes += 1;
            let place = WriteLocation::Regional(self.length.writes);
            remember(&mut self.sessions, self.time, &update, place);
        }
    }

    /// Gives the sessions their positions. Returns whether it had them all.
    fn settle(&mut self, places: &WriteLocator) -> bool {
        let mut is_whole = true;
        for place in self.sessions.outcomes_mut() {
            let refined = places.refine(*place);
            is_whole &= refined.is_some();
            *place = refined.unwrap_or(*place);
        }
        // A dedup snapshot with gaps must not take the place of one without.
        if is_whole {
            let placed = min_by_key(places.placed(), self.length, |length| length.batches);
            self.settled = max_by_key(placed, self.settled, |length| length.batches);
        }
        is_whole
    }
}

/// A write that has been taken, and is not yet committed.
struct Uncommitted {
    offset: StripeOffset,
    fingerprint: Fingerprint,
    reservation: Reservation,
}

#[derive(Default)]
struct StripeLeader {
    term: u64,
    /// The offset of the last write taken.
    taken: StripeOffset,
    uncommitted: UnorderedMap<RequestId, Uncommitted>,
    reservations: Reservations,
    refusals: Refusals,
    /// Heavy writes, until they may be taken.
    pacer: Pacer<(Ack, BatchedWrite)>,
    queue: Vec<BatchedWrite>,
    queue_bytes: usize,
    time: LogTime,
    measured: LogTime,
    batched_at: Instant,
    /// Its last batch was urgent, and so has released all before it.
    was_urgent: bool,
    /// A batch is wanted, even with no writes.
    is_probing: bool,
}

impl StripeLeader {
    /// Takes a new write, if there is room to remember it.
    fn enqueue(
        &mut self,
        sessions: &DedupTable<WriteLocation>,
        correlation_id: CorrelationId,
        update: BatchedWrite,
    ) -> Result<WriteLocation, DenialReason> {
        let (idempotency_key, offset) = (&update.idempotency_key, self.taken.next());
        if self.refusals.covers(idempotency_key, correlation_id) {
            return Err(DenialReason::OverQuota);
        }
        let reserved =
            self.reservations.reserve(sessions, idempotency_key, &WriteLocation::Regional(offset));
        if let Err(DenialReason::OverQuota) = reserved {
            self.refusals.add(self.time, idempotency_key, correlation_id);
        }
        let write = Uncommitted {
            offset,
            fingerprint: idempotency_key.fingerprint,
            reservation: reserved?,
        };
        self.uncommitted.insert(idempotency_key.id.clone(), write);
        self.taken = offset;
        self.queue_bytes += size(&update);
        self.queue.push(update);
        Ok(WriteLocation::Regional(offset))
    }
}

pub struct StripeLog {
    pub group: RaftGroup,
    pub clock_quorum: ClockQuorum,
    /// A batch that is held back has several beats in hand, since the other regions are that far.
    pub has_slack: bool,
    state: StripeState,
    locator: WriteLocator,
    acks: PendingAcks,
    holdback: HoldBack,
    /// How many of its bytes this replica has heard to be in blocks.
    sealed_bytes: u64,
    has_gaps: bool,
    lead: Option<StripeLeader>,
    intervals: SendIntervals,
    attributes: Attributes,
    heavy_cost_per_s: usize,
}

impl StripeLog {
    pub fn new(group: RaftGroup, clock_quorum: ClockQuorum, intervals: SendIntervals) -> Self {
        let (state, locator, acks) = Default::default();
        let mut log = Self {
            group,
            clock_quorum,
            has_slack: false,
            state,
            locator,
            acks,
            holdback: HoldBack::default(),
            sealed_bytes: 0,
            has_gaps: false,
            lead: None,
            intervals,
            attributes: Attributes::default(),
            heavy_cost_per_s: pacer::COST_PER_S,
        };
        log.apply();
        log
    }

    /// For a stripe of this cluster, which decides what a write costs and how many may be heavy.
    #[must_use]
    pub fn in_cluster(self, cluster: &Cluster) -> Self {
        let stripes = cluster.stripes().len().max(PACED_STRIPES);
        let heavy_cost_per_s = pacer::COST_PER_S * PACED_STRIPES / stripes;
        Self { attributes: cluster.attributes().clone(), heavy_cost_per_s, ..self }
    }

    /// What is committed.
    pub fn length(&self) -> StripeLength {
        self.state.length
    }

    /// What the sequencer may seal. See [`holdback`].
    pub fn released(&self) -> StripeLength {
        self.holdback.released()
    }

    /// Of the last writes released. Only a leader has them, and gives each once.
    pub fn take_keys(&mut self) -> Vec<KeyHash> {
        self.holdback.take_keys()
    }

    /// Call it after every tick, with how far the log is known to have `crossed` to another region.
    /// A regional ack cannot wait for that, since the region may be cut off.
    pub fn release(&mut self, crossed: Index) {
        let all = self.state.length.batches;
        let is_urgent = self.awaits_seal() || Bug::NeverHoldBack.is_planted();
        self.holdback.release_through(if is_urgent { all } else { crossed.into() });
    }

    /// What is known to have its place in the global log.
    pub fn placed(&self) -> StripeLength {
        self.locator.placed()
    }

    pub fn awaits_seal(&self) -> bool {
        self.acks.awaits_seal() || self.unsealed_bytes() >= UNSEALED_BYTES / 2
    }

    pub fn waiting(&self) -> usize {
        self.acks.len()
    }

    pub fn ids(&self) -> DedupStatus {
        self.state.sessions.status()
    }

    /// For writes that were sent to the leader of `term`. With `full`, the disk has no room, and
    /// only resends are answered.
    pub fn append(
        &mut self,
        gateway: Peer,
        term: u64,
        writes: Vec<(CorrelationId, Ack, BatchedWrite)>,
        full: bool,
    ) {
        for (correlation_id, ack, update) in writes {
            let mut cost = cost::write(&self.attributes, &update.entity, &update.changes);
            // One index may follow the stripes of every region, so its work counts twice here.
            if cost >= cost::HEAVY_CHANGE {
                cost += cost.saturating_sub(update.entity.len() + update.changes.cost());
            }
            let write = (ack, update);
            let write = match &mut self.lead {
                Some(lead) if lead.term == term && !full => {
                    lead.pacer.hold((gateway, correlation_id), cost, write)
                }
                _ => Some(write),
            };
            if let Some(write) = write {
                self.append_one(term, AckWaiter { gateway, correlation_id }, write, full);
            }
        }
    }

    fn append_one(
        &mut self,
        term: u64,
        waiter: AckWaiter,
        (ack, update): (Ack, BatchedWrite),
        full: bool,
    ) {
        if self.acks.is_full(ack) {
            return self.acks.answer(waiter, Err(DenialReason::Overloaded));
        }
        match self.take(
            term,
            waiter.correlation_id,
            update,
            full || self.unsealed_bytes() >= UNSEALED_BYTES,
        ) {
            Ok(WriteLocation::Global(position)) => {
                self.acks.answer(waiter, Ok(WriteAck::Global(position)))
            }
            Ok(WriteLocation::Regional(offset)) => self.acks.wait(waiter, ack, offset),
            Err(denial) => self.acks.answer(waiter, Err(denial)),
        }
    }

    /// When a heavy write may next be taken. They stop well short of the limits that refuse light ones.
    fn next_release(&self) -> Instant {
        let has_room = |lead: &&StripeLeader| {
            lead.queue_bytes < BATCH_BYTES && self.unsealed_bytes() < UNSEALED_BYTES / 2
        };
        self.lead.as_ref().filter(has_room).map_or(Instant::NEVER, |lead| lead.pacer.wake_at())
    }

    /// An offset names a write only once it is committed. This leader may have been deposed without
    /// knowing it, and then the writes that were sealed at its later offsets are its successor's.
    pub fn on_sealed(&mut self, block: BlockId, length: StripeLength) {
        if block.origin.epoch == self.group.epoch() {
            self.sealed_bytes = self.sealed_bytes.max(length.bytes);
            self.acks.sealed(block, length.writes.min(self.state.length.writes));
        }
    }

    /// Learns where a run of this log's own writes lies in the global log.
    pub fn on_placed(&mut self, run: &BatchRun) {
        // A later epoch has other writes at the same offsets.
        if run.origin.epoch > self.group.epoch() {
            return;
        }
        self.sealed_bytes = self.sealed_bytes.max(run.growth.to.bytes);
        self.locator.learn(run);
        if run.growth.to.writes <= self.state.length.writes {
            self.acks.placed(run);
        }
    }

    pub fn tick(&mut self, now: Instant, disk: &mut DiskQueue, effects: &mut Vec<Effect>) {
        self.group.tick(now, |_| true, disk, effects);
        self.apply();
        let term = self.group.leading();
        if term != self.lead.as_ref().map(|lead| lead.term) {
            // Offsets that were never committed may now go to other writes. Nobody is told:
            // gateways resend when the leader changes.
            self.acks.forget_waiters();
            let StripeState { length, time, measured, .. } = self.state;
            let taken = length.writes;
            self.lead = term.map(|term| StripeLeader {
                term,
                taken,
                time,
                measured,
                batched_at: now,
                pacer: Pacer::new(self.heavy_cost_per_s),
                ..StripeLeader::default()
            });
        }
        if let Some(StripeLeader { term, time, .. }) = self.lead {
            self.clock_quorum.check(now, TimeCheck { term, time }, CHECK_INTERVAL, effects);
        }
        while now >= self.next_release()
            && let Some(StripeLeader { term, pacer, .. }) = &mut self.lead
            && let (term, Some(((gateway, correlation_id), write))) = (*term, pacer.release(now))
        {
            self.append_one(term, AckWaiter { gateway, correlation_id }, write, false);
        }
        if now >= self.next_batch() {
            self.batch(now);
            self.group.flush(disk, effects);
        }
    }

    /// Has a leader propose a batch, if only an empty one.
    pub fn probe(&mut self) {
        self.lead.iter_mut().for_each(|lead| lead.is_probing = true);
    }

    pub fn send_acks(&mut self, effects: &mut Vec<Effect>) {
        self.acks.send(effects);
    }

    pub fn wake_at(&self) -> Instant {
        self.group.wake_at().min(self.next_batch()).min(self.next_release())
    }

    /// Writes down the sessions, with every position learned so far. The runs that gave those
    /// positions are then not needed again. Returns what it wrote, which is a [`dedup_snapshot`].
    pub fn checkpoint(&mut self, disk: &mut DiskQueue) -> Bytes {
        self.has_gaps = !self.state.settle(&self.locator);
        self.locator.forget_through(self.state.length.writes);
        let state = codec::encode(&self.state);
        self.group.checkpoint(self.state.length.batches.into(), state.clone(), disk);
        state
    }

    /// Whether, as of its last checkpoint, it remembers requests and not their positions. It then
    /// skipped their shares, having been away for longer than the log is kept.
    pub fn has_gaps(&self) -> bool {
        self.has_gaps
    }

    /// Takes the positions that it lacks from anybody's [`dedup_snapshot`] of this log.
    pub fn fill_gaps(&mut self, dedup_snapshot: &[u8]) {
        let Ok(theirs) = codec::decode::<StripeState>(dedup_snapshot) else { return };
        self.state.sessions.merge(&theirs.sessions, |place, known| {
            if matches!(*place, WriteLocation::Regional(offset) if offset <= theirs.length.writes)
                && let WriteLocation::Global(_) = known
            {
                *place = *known;
            }
        });
    }

    /// Gives up a log that has been closed, and is a blank replica of the next.
    pub fn enter_next_epoch(&mut self, epoch: Epoch, now: Instant, disk: &mut DiskQueue) {
        self.group.enter_next_epoch(epoch, now, disk);
        (self.state, self.locator, self.acks, self.lead, self.sealed_bytes) = Default::default();
        self.holdback = HoldBack::default();
        self.clock_quorum.start(0);
    }

    /// Takes up where the last epoch's log ended, if `dedup_snapshot` goes exactly that far.
    pub fn install_initial_checkpoint(
        &mut self,
        end: StripeLength,
        dedup_snapshot: &[u8],
        now: Instant,
        disk: &mut DiskQueue,
    ) {
        if let Some(mut state) =
            dedup_snapshot::open(dedup_snapshot).filter(|state| state.length == end)
        {
            if Bug::ForgetDedupSnapshot.is_planted() {
                state.sessions = DedupTable::default();
            }
            self.group.install_initial_checkpoint(
                end.batches.into(),
                codec::encode(&state),
                now,
                disk,
            );
            (self.state, self.sealed_bytes) = (state, end.bytes);
        }
    }

    fn unsealed_bytes(&self) -> u64 {
        self.state.length.bytes.saturating_sub(self.sealed_bytes)
    }

    /// Finds the place of a resend, or gives a new write the next one.
    fn take(
        &mut self,
        term: u64,
        correlation_id: CorrelationId,
        update: BatchedWrite,
        full: bool,
    ) -> Result<WriteLocation, DenialReason> {
        // A leader's refusals end with its term, so it takes nothing that was sent to another.
        let lead =
            self.lead.as_mut().filter(|lead| lead.term == term).ok_or(DenialReason::NotLeader)?;
        let (sessions, idempotency_key) = (&self.state.sessions, &update.idempotency_key);
        match (lead.uncommitted.get(&idempotency_key.id), sessions.lookup(idempotency_key)) {
            (Some(first), _) if first.fingerprint == idempotency_key.fingerprint => {
                Ok(WriteLocation::Regional(first.offset))
            }
            // The first may yet be lost with this leader, and then a copy of this one could run.
            (Some(_), _) => Err(DenialReason::Deferred),
            (None, DedupResult::Seen(place)) => {
                self.locator.refine(*place).ok_or(DenialReason::Deferred)
            }
            (None, DedupResult::Reused) => Err(DenialReason::IdReused),
            (None, DedupResult::TooOld) => Err(DenialReason::TooOld),
            (None, DedupResult::New) if full || lead.queue_bytes >= WRITES_BYTES => {
                Err(DenialReason::Overloaded)
            }
            (None, DedupResult::New) => lead.enqueue(sessions, correlation_id, update),
        }
    }

    fn apply(&mut self) {
        let batches = self.group.committed();
        let mut applied = Index::from(self.state.length.batches);
        if let Some(state) = batches.restore(&mut applied) {
            self.state = records::read(state);
            self.holdback.hold(self.state.length, Vec::new());
            self.holdback.release_through(self.state.length.batches);
        }
        for batch in batches.between(applied, batches.head()) {
            let mut keys = Vec::new();
            self.state.apply(&batch, |sessions, time, update, place| {
                let idempotency_key = &update.idempotency_key();
                keys.extend(self.lead.is_some().then(|| KeyHash::of(update.entity.0)));
                sessions.insert(time, idempotency_key, place);
                if let Some(lead) = &mut self.lead
                    && let Some(write) = lead.uncommitted.remove(&idempotency_key.id)
                {
                    lead.reservations.release(idempotency_key, write.reservation);
                }
            });
            self.holdback.hold(self.state.length, keys);
            // Every replica releases it, since any may be the only one to reach the sequencer.
            if Batch::is_urgent(&batch) {
                self.holdback.release_through(self.state.length.batches);
            }
        }
    }

    fn next_batch(&self) -> Instant {
        match &self.lead {
            _ if !self.group.has_room(UNCOMMITTED_BATCHES) => Instant::NEVER,
            Some(lead) if !lead.queue.is_empty() => {
                let is_sparse = lead.queue.len() < SPARSE_WRITES && !self.acks.awaits_seal();
                self.beat_after(lead.batched_at + BEAT * u32::from(is_sparse))
            }
            Some(lead) if lead.is_probing => lead.batched_at,
            // A resend may want a regional ack for a write that is being held back.
            Some(lead) if self.acks.awaits_seal() && !lead.was_urgent => {
                self.beat_after(lead.batched_at)
            }
            Some(lead) if self.state.sessions.is_nearly_full() => lead.batched_at + IDLE_INTERVAL,
            _ => Instant::NEVER,
        }
    }

    /// When batches are next made.
    pub fn beat_after(&self, time: Instant) -> Instant {
        time.next_beat_at(self.intervals.beat, AFTER_BEAT)
    }

    fn batch(&mut self, now: Instant) {
        let lead = self.lead.as_mut().expect("only a leader batches");
        let mut bytes = 0;
        let fits = |update: &&BatchedWrite| {
            let fits = bytes < BATCH_BYTES;
            bytes += if fits { size(update) } else { 0 };
            fits
        };
        let count = lead.queue.iter().take_while(fits).count();
        lead.queue_bytes -= bytes;
        lead.time = self.clock_quorum.advance(lead.time, now - lead.batched_at);
        lead.measured = lead.measured.advanced(now - lead.batched_at);
        (lead.batched_at, lead.is_probing) = (now, false);
        let updates = lead.queue.drain(..count).collect();
        lead.was_urgent = self.acks.awaits_seal();
        self.group.propose(Batch { time: lead.time, updates }.pack(lead.measured, lead.was_urgent));
        // The followers have no use for it until it is folded, and the next batch will tell them.
        let can_wait = self.has_slack && !lead.was_urgent;
        self.group.defer_announcement(if can_wait { self.beat_after(now) + BEAT } else { now });
    }
}

fn size(update: &BatchedWrite) -> usize {
    cost::ATTRIBUTE_OVERHEAD + update.entity.len() + update.changes.as_bytes().len()
}
