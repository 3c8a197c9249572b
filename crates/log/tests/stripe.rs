//! What a stripe's leader acks, and when.

use std::mem;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use meridian_log::StripeLog;
use meridian_log::dedup_snapshot::{self, DedupSnapshotBuilder};
use meridian_model::api::{Ack, IdempotencyKey};
use meridian_model::{
    BatchNumber, BlockNumber, Epoch, Fingerprint, Instant, KeyHash, Lane, Origin, Peer, Position,
    Region, RequestId, SealedBlock, Stamp, Stripe, StripeOffset, ValueRef,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{BatchRun, BatchedWrite, StripeGrowth, StripeLength};
use meridian_protocol::{
    AdminCommand, CorrelationId, DenialReason, Effect, Message, Seal, WriteAck,
};
use meridian_replication::{CommittedTape, DiskQueue, IDS_KEPT_FOR, RecordSource};

use crate::support;

/// The leader of a group of one, which commits a write when its disk syncs.
struct StripeHarness {
    log: StripeLog,
    disk: DiskQueue,
    now: Instant,
    next: NextWrite,
}

/// What goes with the next write. Its sequence and correlation id are one more than these.
#[derive(Default)]
struct NextWrite {
    /// Goes before the client's number.
    scope: String,
    client: u32,
    sequence: u64,
    settled_below: u64,
    stamp: Option<Stamp>,
    quota_kib: Option<NonZeroU32>,
    correlation_id: u64,
    /// The term that writes are sent to.
    term: u64,
}

impl StripeHarness {
    fn elected() -> Self {
        Self::among(1)
    }

    fn among(stripes: u16) -> Self {
        let me = Peer::Stripe { region: Region(0), stripe: Stripe(0), lane: Lane(0) };
        let mut disk = DiskQueue::default();
        let group = support::group_of_one(TapeId::Batches(Origin::default()), me, &mut disk);
        let log = StripeLog::new(group, &support::cluster(stripes));
        let mut leader = Self { log, disk, now: Instant::ZERO, next: NextWrite::default() };
        leader.elect();
        leader
    }

    fn elect(&mut self) {
        while self.log.group.leading().is_none() {
            self.commit();
        }
        self.next.term = self.log.group.leading().unwrap();
    }

    /// Starts the next epoch from what another region has kept.
    fn rebuild(&mut self, end: StripeLength, snapshot: &[u8]) {
        self.log.enter_next_epoch(Epoch(1), self.now, &mut self.disk);
        self.log.install_initial_checkpoint(end, snapshot, self.now, &mut self.disk);
        assert_eq!(self.log.length(), end);
        let bootstrap = AdminCommand::Rebootstrap(self.log.group.boot(), Epoch(1));
        self.log.group.on_admin(bootstrap, &mut self.disk);
        self.elect();
    }

    fn write(&mut self, ack: Ack, bytes: usize) {
        let run = vec![self.next_write(bytes)];
        self.send(ack, run);
    }

    fn next_write(&mut self, bytes: usize) -> BatchedWrite {
        self.next.sequence += 1;
        self.next.correlation_id += 1;
        let client = format!("{}{}", self.next.scope, self.next.client).into();
        let id = RequestId { client, sequence: self.next.sequence };
        let entity = "shipment/1".into();
        let changes = [("scan", Some(ValueRef::Bytes(&vec![0; bytes])))].into_iter().collect();
        let fingerprint = Fingerprint::of_write(&id, &entity, &changes);
        let NextWrite { settled_below, stamp, quota_kib, .. } = self.next;
        let idempotency_key = IdempotencyKey {
            id,
            settled_below,
            stamp,
            quota_kib,
            address: None,
            fingerprint,
            keeps_gaps: true,
        };
        BatchedWrite { idempotency_key, entity, changes }
    }

    /// Sends the writes that were last made.
    fn send(&mut self, ack: Ack, run: Vec<BatchedWrite>) {
        let gateway = Peer::Gateway { region: Region(0), number: 0 };
        let first = CorrelationId(self.next.correlation_id + 1 - run.len() as u64);
        self.log.append(gateway, self.next.term, vec![(first, ack, run.into())], false);
    }

    /// Sends a write under the first id, and gives the answers.
    fn send_first(&mut self, ack: Ack, bytes: usize) -> Vec<Result<WriteAck, DenialReason>> {
        self.next.sequence = 0;
        self.write(ack, bytes);
        self.answers()
    }

    fn commit(&mut self) {
        self.now = self.now + Duration::from_millis(50);
        self.log.tick(self.now, &mut self.disk, &mut Vec::new());
        support::sync(&mut self.log.group, &mut self.disk, self.now);
        self.log.tick(self.now, &mut self.disk, &mut Vec::new());
    }

    /// Says that this block holds the writes after the first offset, through the second.
    fn seal(&mut self, block: SealedBlock, after: u64, through: u64) {
        let seal = Seal { block, after: StripeOffset(after), through: StripeOffset(through) };
        self.log.on_sealed(Epoch(0), self.log.length(), &[seal]);
    }

    fn seal_all(&mut self) {
        self.seal(SealedBlock::default(), 0, self.log.length().writes.0);
    }

    fn fold_through(&mut self, to: StripeLength) {
        let growth = StripeGrowth { stripe: Stripe(0), from: self.log.placed(), to };
        self.log.on_placed(&BatchRun { origin: Origin::default(), growth, first: Position(1) });
    }

    fn answers(&mut self) -> Vec<Result<WriteAck, DenialReason>> {
        let mut effects = Vec::new();
        self.log.send_acks(Default::default(), &mut effects);
        let answers = effects.into_iter().flat_map(|effect| match effect {
            Effect::Send { message: Message::Appended(answers, _), .. } => answers,
            other => panic!("{other:?} is not an answer"),
        });
        answers.map(|answer| answer.result).collect()
    }
}

/// A leader that has been deposed, and does not know it, hears of its successor's writes at the
/// offsets that it gave to its own.
#[test]
fn a_report_of_an_offset_acks_no_write_that_is_uncommitted() {
    let mut leader = StripeHarness::elected();
    leader.write(Ack::Regional, 8);
    leader.write(Ack::Global, 8);
    let (batches, writes) = (BatchNumber(2), StripeOffset(2));
    let to = StripeLength {
        batches,
        writes,
        bytes: 100,
        attributes: 2,
        control_records: 1,
        ..Default::default()
    };
    let growth = StripeGrowth { stripe: Stripe(0), from: StripeLength::default(), to };
    let run = BatchRun { origin: Origin::default(), growth, first: Position(7) };
    let report = |leader: &mut StripeHarness| {
        leader.seal(SealedBlock::default(), 0, 2);
        leader.log.on_placed(&run);
        leader.answers()
    };
    assert_eq!(report(&mut leader), []);

    leader.commit();
    let acks = [WriteAck::Regional(SealedBlock::default()), WriteAck::Global(Position(8))];
    assert_eq!(report(&mut leader), acks.map(Ok));
}

/// One block takes all that a stripe has grown by, and a store is fed that in one message.
#[test]
fn a_stripe_grows_only_so_far_while_nothing_is_sealed() {
    let mut leader = StripeHarness::elected();
    for _ in 0..40 {
        (0..512).for_each(|_| leader.write(Ack::Global, 2 << 10));
        leader.commit();
        leader.commit();
    }
    assert_eq!(leader.answers(), [Err(DenialReason::Overloaded); 8 * 512]);

    assert!(leader.log.awaits_seal(), "or it would never report that it may go on");
    leader.seal_all();
    leader.write(Ack::Global, 2 << 10);
    assert_eq!((leader.answers(), leader.log.awaits_seal()), (vec![], false));
}

/// Offers 400 heavy writes and 200 light ones in ten seconds, with the blocks keeping up or with none
/// at all. None may be refused. Returns how many of each are logged.
fn heavy_and_light_logged(stripes: u16, is_sealed: bool) -> (u64, u64) {
    let mut leader = StripeHarness::among(stripes);
    for _ in 0..200 {
        (0..2).for_each(|_| leader.write(Ack::Global, 1 << 20));
        leader.write(Ack::Global, 8);
        leader.commit();
        if is_sealed {
            leader.seal_all();
        }
    }
    leader.commit();
    assert_eq!(leader.answers(), []);
    let StripeLength { writes, bytes, .. } = leader.log.length();
    let heavy = bytes >> 20;
    (heavy, writes.0 - heavy)
}

/// Each step commits one batch, which holds one heavy write.
#[test]
fn heavy_writes_fill_every_batch_and_never_get_light_ones_refused() {
    for stripes in [1, 24] {
        let (heavy, light) = heavy_and_light_logged(stripes, true);
        assert!(heavy == 201 && light >= 193, "{heavy} heavy and {light} light");
    }
    assert_eq!(heavy_and_light_logged(1, false), (23, 200));
}

#[test]
fn light_writes_are_logged_at_once_in_a_flood_of_heavy_ones() {
    let light = [1, 24].map(|stripes| heavy_and_light_logged(stripes, true).1);
    assert_eq!(light, [200; 2], "light writes waited behind heavy ones");
}

#[test]
fn the_first_write_is_batched_at_once_and_the_rest_after_each_beat_or_if_sparse_every_other() {
    let batched_at = |ack, every_ms| {
        let mut leader = StripeHarness::elected();
        let start = leader.now.next_beat(Duration::from_secs(1));
        let is_batched = |millis: &u64| {
            let (taken, now) =
                (leader.log.group.last_index(), start + Duration::from_millis(*millis));
            if millis.is_multiple_of(every_ms) {
                leader.write(ack, 10);
            }
            leader.log.tick(now, &mut leader.disk, &mut Vec::new());
            leader.log.group.last_index() > taken
        };
        Vec::from_iter((8..30).filter(is_batched))
    };
    assert_eq!(batched_at(Ack::Global, 1), [8, 13, 23]);
    assert_eq!(batched_at(Ack::Global, 4), [8, 23]);
    assert_eq!(batched_at(Ack::Regional, 4), [8, 13, 23]);
}

#[test]
fn resends_cannot_fill_the_memory_with_callers() {
    let mut leader = StripeHarness::elected();
    for _ in 0..200_100 {
        leader.next.sequence = 0;
        leader.write(Ack::Regional, 8);
    }
    assert_eq!((leader.log.waiting(), leader.answers().len()), (200_000, 100));
}

/// Two replicas commit the same two writes. One never sees the commit batch that places the first.
#[test]
fn a_replica_that_missed_a_position_fetches_it_and_never_says_too_old() {
    let [mut present, mut absent] = [StripeHarness::elected(), StripeHarness::elected()];
    for (leader, first_seen) in [(&mut present, 0), (&mut absent, 1)] {
        for (at, first) in [7, 9].map(Position).into_iter().enumerate() {
            let from = leader.log.length();
            leader.write(Ack::Global, 8);
            leader.commit();
            let growth = StripeGrowth { stripe: Stripe(0), from, to: leader.log.length() };
            if at >= first_seen {
                leader.log.on_placed(&BatchRun { origin: Origin::default(), growth, first });
            }
        }
        leader.answers();
    }

    let with_gaps = absent.log.checkpoint(&mut absent.disk);
    assert!(absent.log.has_gaps());
    let reach = dedup_snapshot::reach(&with_gaps);
    assert_eq!(reach, Some(BatchNumber::ZERO), "or it would replace a complete snapshot");
    assert_eq!(absent.send_first(Ack::Global, 8), [Err(DenialReason::Deferred)]);

    let complete = present.log.checkpoint(&mut present.disk);
    let reaches = [&complete[..], &complete[..1]].map(dedup_snapshot::reach);
    assert_eq!(reaches, [Some(present.log.length().batches), None]);
    absent.log.fill_gaps(&complete);
    assert_eq!(absent.send_first(Ack::Global, 8), [Ok(WriteAck::Global(Position(7)))]);
    absent.log.checkpoint(&mut absent.disk);
    assert!(!absent.log.has_gaps());
}

/// Promise 5. The global position stands still, so only the region's blocks make stamps rise.
#[test]
fn a_cut_off_region_takes_more_clients_than_its_table_holds() {
    let mut leader = StripeHarness::elected();
    leader.next.scope = format!("depot{}", RequestId::SCOPE);
    leader.next.quota_kib = NonZeroU32::new(16 << 10);
    let stamp_at = |block| {
        let mut stamp = Stamp::default();
        stamp.extent.block = BlockNumber(block);
        Some(stamp)
    };
    for block in 0..100 {
        leader.next.stamp = stamp_at(block);
        for _ in 0..4_000 {
            leader.next.client += 1;
            leader.write(Ack::Regional, 0);
        }
        let count = leader.next.client;
        assert_eq!(leader.answers().first(), None, "a new client is refused, of the first {count}");
        leader.commit();
        leader.seal_all();
        leader.answers();
    }
    assert_eq!(leader.log.length().writes, StripeOffset(400_000));

    // Its caller will look in the stream, so it is told only once all that came before is folded.
    (leader.next.client, leader.next.stamp) = (1, stamp_at(0));
    assert_eq!(leader.send_first(Ack::Regional, 0), []);
    leader.commit();
    leader.fold_through(leader.log.length());
    assert_eq!(leader.answers(), [Err(DenialReason::TooOld)]);
    assert_eq!(leader.log.length().writes, StripeOffset(400_000), "a resend ran again");
}

/// A region that is rebuilt has only what was folded, and would take the id for new. What rules it
/// out is a later write; or, if it has a newer stamp, also the batch that logs that.
#[test]
fn a_write_is_too_old_only_once_what_rules_it_out_has_been_folded() {
    for has_newer_stamp in [false, true] {
        let mut leader = StripeHarness::elected();
        (leader.next.sequence, leader.next.settled_below) = (1, 2);
        leader.next.stamp = Some(Stamp::default());
        leader.write(Ack::Global, 8);
        leader.commit();
        if has_newer_stamp {
            leader.fold_through(leader.log.length());
            leader.answers();
            leader.next.stamp.as_mut().unwrap().extent.position = Position(1);
        }
        assert_eq!(leader.send_first(Ack::Regional, 8), []);
        leader.commit();
        leader.seal_all();
        assert_eq!(leader.answers(), [], "a rebuild could undo that answer");

        let ruled_out = leader.log.length();
        leader.next.sequence = 2;
        leader.write(Ack::Global, 8);
        leader.commit();
        leader.fold_through(ruled_out);
        assert_eq!(leader.answers().last(), Some(&Err(DenialReason::TooOld)));
        let again = leader.send_first(Ack::Regional, 8);
        assert_eq!(again, [Err(DenialReason::TooOld)], "a resend waits for no later write");
    }
}

/// After the cut, the same client sends another write, which settles this much.
fn assert_too_old_after_a_cut(settled_below: u64) {
    let mut leader = StripeHarness::elected();
    (leader.next.sequence, leader.next.settled_below) = (1, 2);
    leader.write(Ack::Global, 8);
    leader.commit();
    leader.fold_through(leader.log.length());
    leader.answers();
    leader.next.settled_below = settled_below;
    leader.write(Ack::Regional, 8);
    leader.commit();
    let answers = leader.send_first(Ack::Regional, 8);
    assert_eq!(answers, [Err(DenialReason::TooOld)], "it waits for another write's fold");
}

#[test]
fn a_cut_off_region_says_too_old_of_an_id_that_was_ruled_out_before_the_cut() {
    assert_too_old_after_a_cut(2);
}

// Known issue: cut-off-region-never-says-too-old.
#[test]
#[should_panic(expected = "it waits for another write's fold")]
fn so_it_does_though_the_same_client_has_settled_more_since() {
    assert_too_old_after_a_cut(3);
}

/// The leader took it before the write that settled it had committed.
#[test]
fn a_write_that_ran_after_its_id_was_ruled_out_is_too_old_only_once_it_is_folded() {
    let mut leader = StripeHarness::elected();
    (leader.next.sequence, leader.next.settled_below) = (1, 2);
    leader.write(Ack::Global, 8);
    leader.now = leader.now + Duration::from_millis(50);
    leader.log.tick(leader.now, &mut leader.disk, &mut Vec::new());
    assert_eq!(leader.send_first(Ack::Global, 8), []);
    support::sync(&mut leader.log.group, &mut leader.disk, leader.now);
    leader.log.tick(leader.now, &mut leader.disk, &mut Vec::new());
    assert_eq!(leader.log.length().writes, StripeOffset(1));
    leader.fold_through(leader.log.length());
    leader.commit();
    (leader.next.sequence, leader.next.settled_below) = (2, 2);
    leader.write(Ack::Global, 8);
    leader.commit();
    leader.answers();
    assert_eq!(leader.send_first(Ack::Regional, 8), [], "no stream has it yet");
}

#[test]
fn a_stale_stamp_waits_only_for_the_batch_that_forgot_a_name() {
    let mut leader = StripeHarness::elected();
    let write_as = |leader: &mut StripeHarness, client| {
        let mut stamp = Stamp::default();
        stamp.extent.position = Position(u64::from(client));
        (leader.next.client, leader.next.stamp) = (client, Some(stamp));
        leader.write(Ack::Global, 8);
        leader.commit();
    };
    write_as(&mut leader, 5);
    leader.fold_through(leader.log.length());
    leader.answers();
    let kept_for = std::mem::take(&mut leader.log.ids_kept_for);
    write_as(&mut leader, 6);
    let forgot = leader.log.length();
    leader.log.ids_kept_for = kept_for;
    write_as(&mut leader, 7);
    write_as(&mut leader, 4);
    assert_eq!(leader.answers(), [], "a rebuild could undo that answer");
    leader.fold_through(forgot);
    assert_eq!(leader.answers().last(), Some(&Err(DenialReason::TooOld)));
}

/// Its stamp is newer than any that its name has run with, so no horizon would cover it.
#[test]
fn a_write_that_was_turned_away_for_its_id_does_not_run_once_its_name_is_forgotten() {
    for (settled_below, denial) in [(2, DenialReason::TooOld), (0, DenialReason::IdReused)] {
        let mut leader = StripeHarness::elected();
        let send = |leader: &mut StripeHarness, id: (u32, u64, u64), stamp, bytes| {
            (leader.next.client, leader.next.sequence) = (id.0, id.1 - 1);
            (leader.next.settled_below, leader.next.stamp) = (id.2, stamp_at(stamp));
            leader.write(Ack::Regional, bytes);
            (0..2).for_each(|_| leader.commit());
            leader.fold_through(leader.log.length());
            leader.answers()
        };
        send(&mut leader, (1, 1, 0), 5, 0);
        send(&mut leader, (1, 2, settled_below), 5, 0);
        assert_eq!(send(&mut leader, (1, 1, 0), 6, 8), [Err(denial)]);

        leader.log.ids_kept_for = Duration::ZERO;
        send(&mut leader, (2, 1, 0), 7, 0);
        assert_eq!(leader.log.ids().clients, 1);
        assert_eq!(send(&mut leader, (1, 1, 0), 6, 8), [Err(DenialReason::TooOld)]);
    }
}

#[test]
fn a_forgotten_write_is_too_old_even_if_another_has_taken_its_id() {
    let mut leader = StripeHarness::elected();
    let send = |leader: &mut StripeHarness, client, stamp, bytes| {
        (leader.next.client, leader.next.sequence, leader.next.stamp) =
            (client, 0, stamp_at(stamp));
        leader.write(Ack::Regional, bytes);
        (0..2).for_each(|_| leader.commit());
        leader.fold_through(leader.log.length());
        leader.answers()
    };
    send(&mut leader, 1, 5, 0);
    let usual = mem::replace(&mut leader.log.ids_kept_for, Duration::ZERO);
    send(&mut leader, 2, 6, 0);
    leader.log.ids_kept_for = usual;
    let before = leader.log.length().writes;
    send(&mut leader, 1, 7, 8);
    assert_eq!(send(&mut leader, 1, 5, 0), [Err(DenialReason::TooOld)]);
    assert_eq!(send(&mut leader, 1, 7, 0), [Err(DenialReason::IdReused)]);
    assert_eq!(leader.log.length().writes, before + 1);
}

#[test]
fn a_burst_of_names_without_stamps_that_has_yet_to_commit_cannot_pass_a_quota() {
    let mut leader = StripeHarness::elected();
    leader.next.scope = format!("depot{}", RequestId::SCOPE);
    leader.next.quota_kib = NonZeroU32::new(32);
    let mut burst = || {
        for _ in 0..20_000 {
            leader.next.client += 1;
            leader.write(Ack::Regional, 0);
        }
        leader.commit();
        (leader.log.length().writes, leader.answers().pop().unwrap())
    };
    let room = StripeOffset((24 << 10) / 176);
    assert_eq!(burst(), (room, Err(DenialReason::Deferred)));
    assert_eq!(burst(), (room, Err(DenialReason::OverQuota { retry_after_s: 60 })));
}

/// Brings a snapshot up to date, as a holder in another region does.
fn extend<'a>(
    snapshot: Bytes,
    through: BatchNumber,
    batches: CommittedTape<'_>,
    runs: impl Iterator<Item = &'a BatchRun>,
) -> Option<Bytes> {
    DedupSnapshotBuilder::open(snapshot, through, IDS_KEPT_FOR)?.build(batches, runs)
}

#[test]
fn a_dedup_snapshot_is_brought_up_to_date_a_little_at_a_time() {
    let mut leader = StripeHarness::elected();
    for _ in 0..20 {
        leader.write(Ack::Regional, 1_000);
        leader.commit();
    }
    let (batches, through) = (leader.log.group.committed(), leader.log.length().batches);
    let mut builder = DedupSnapshotBuilder::open(Bytes::new(), through, IDS_KEPT_FOR).unwrap();
    let steps = (1..).find(|_| builder.advance(batches, 2_000).unwrap());
    assert_eq!(steps, Some(10));
    let at_once = extend(Bytes::new(), through, batches, [].iter());
    assert_eq!(builder.finish([].iter(), usize::MAX), at_once);
}

fn stamp_at(position: u64) -> Option<Stamp> {
    let mut stamp = Stamp::default();
    stamp.extent.position = Position(position);
    Some(stamp)
}

impl StripeHarness {
    /// Each of these clients writes once, with its number for a stamp. Their quota holds about 80.
    fn crowd(&mut self, clients: RangeInclusive<u32>) -> Vec<BatchRun> {
        self.next.scope = format!("depot{}", RequestId::SCOPE);
        self.next.quota_kib = NonZeroU32::new(32);
        let mut from = self.log.length();
        from = if from.writes == StripeOffset(0) { StripeLength::default() } else { from };
        Vec::from_iter(clients.map(|client| {
            (self.next.client, self.next.stamp) = (client, stamp_at(client.into()));
            self.write(Ack::Global, 8);
            self.commit();
            let to = self.log.length();
            let growth = StripeGrowth { stripe: Stripe(0), from: mem::replace(&mut from, to), to };
            BatchRun { origin: Origin::default(), growth, first: Position(client.into()) }
        }))
    }

    fn checkpoint_after(&mut self, runs: &[BatchRun]) -> Bytes {
        runs.iter().for_each(|run| self.log.on_placed(run));
        self.answers();
        self.log.checkpoint(&mut self.disk)
    }

    /// Brings the tape's checkpoint up to the last of these runs. Returns whether to send it abroad.
    fn snapshot_through(&mut self, runs: &[BatchRun]) -> bool {
        self.snapshot_with(runs.last().unwrap().growth.to.batches, runs)
    }

    /// The same, up to any batch, and with the positions of only these runs.
    fn snapshot_with(&mut self, through: BatchNumber, runs: &[BatchRun]) -> bool {
        let mut builder = self.log.start_dedup_snapshot(through).unwrap();
        builder.advance(self.log.group.committed(), u64::MAX).unwrap();
        let snapshot = builder.finish(runs.iter(), usize::MAX).unwrap();
        self.log.set_dedup_snapshot(&builder, snapshot, &mut self.disk)
    }

    /// What a holder that has fallen behind the trimmed log is sent.
    fn sent_with_a_rebase(&self) -> Bytes {
        self.log.group.committed().checkpoint().unwrap().1
    }

    /// Whether a new client's write with this stamp runs.
    fn runs_with_stamp(&mut self, stamp: u64) -> bool {
        let before = self.log.length().writes;
        (self.next.client, self.next.stamp) = (0, stamp_at(stamp));
        self.send_first(Ack::Global, 8);
        self.commit();
        self.log.length().writes > before
    }
}

/// Its caller was told `too_old`, and has found in the stream that it never ran. Release 0.3.0 took the last
/// snapshot while some writes had yet to be folded, and a mirror may have extended it before it had those.
#[test]
fn a_write_that_was_too_old_does_not_run_in_a_rebuilt_region() {
    for (folded, has_two_steps) in (90..110).flat_map(|it| [(it, false), (it, true)]) {
        let [mut leader, mut mirror] = [(); 2].map(|()| StripeHarness::elected());
        let mut runs = leader.crowd(1..=200);
        let mut snapshot = leader.checkpoint_after(&runs[..folded as usize]);
        runs.extend(leader.crowd(201..=300));
        mirror.crowd(1..=folded + 1);
        for holder in has_two_steps.then_some(&mirror).into_iter().chain([&leader]) {
            let (batches, through) = (holder.log.group.committed(), holder.log.length().batches);
            snapshot = extend(snapshot, through, batches, runs.iter()).unwrap();
            assert_eq!(dedup_snapshot::reach(&snapshot), Some(through));
        }
        let horizon = 300 - leader.log.ids().clients;
        assert!(!leader.runs_with_stamp(horizon));
        leader.rebuild(leader.log.length(), &snapshot);
        assert!(!leader.runs_with_stamp(horizon), "it ran, with {folded} folded");
        assert!(leader.runs_with_stamp(horizon + 1));
    }
}

/// The writes that a rebuild would lose have crowded names out of the table.
#[test]
fn a_checkpoint_leaves_its_region_only_once_all_its_writes_are_folded() {
    let mut leader = StripeHarness::elected();
    let runs = leader.crowd(1..=120);
    leader.checkpoint_after(&runs[..100]);
    let last = leader.log.length().batches;
    assert_eq!(leader.log.unfolded_checkpoint(), Some(last));
    assert!(!leader.snapshot_through(&runs[..119]));
    assert!(leader.snapshot_through(&runs));
    assert_eq!(dedup_snapshot::reach(&leader.sent_with_a_rebase()), Some(last));
    assert_eq!(leader.log.unfolded_checkpoint(), None);
    assert!(leader.log.start_dedup_snapshot(last).is_none());
}

/// A replica takes a checkpoint in a cut, and then skips ahead, and so misses some runs. Other regions
/// would take its snapshot for a better one than their own.
#[test]
fn a_snapshot_that_lacks_positions_is_not_sent_abroad() {
    for missed in [0..0, 118..119, 119..120, 0..120] {
        let mut leader = StripeHarness::elected();
        let mut runs = leader.crowd(1..=120);
        leader.checkpoint_after(&[]);
        assert!(!leader.log.has_gaps(), "none of its writes had a position to miss");
        runs.drain(missed.clone());
        let is_sent = leader.snapshot_with(leader.log.length().batches, &runs);
        assert_eq!(is_sent, missed.is_empty(), "without the runs {missed:?}");
    }
}

/// One of them starts from a holder that was rebased while the region had writes that are now lost.
/// Those had crowded more names out of the region's table.
#[test]
fn a_rebuilt_regions_replicas_agree_on_what_is_too_old() {
    for base in [60, 90, 100] {
        let [mut first, mut second] = [(); 2].map(|()| StripeHarness::elected());
        let (runs, _) = (first.crowd(1..=100), second.crowd(1..=100));
        let (end, horizon) = (first.log.length(), 100 - first.log.ids().clients);
        first.crowd(101..=120);
        first.checkpoint_after(&runs);
        first.snapshot_through(&runs[..base]);
        first.checkpoint_after(&[]);
        let batches = second.log.group.committed();
        let [rebased, replayed] = [first.sent_with_a_rebase(), Bytes::new()]
            .map(|old| extend(old, end.batches, batches, runs.iter()).unwrap());
        for (replica, snapshot) in [(&mut first, rebased), (&mut second, replayed)] {
            replica.rebuild(end, &snapshot);
            assert!(!replica.runs_with_stamp(horizon), "it ran, with a base of {base}");
            assert!(replica.runs_with_stamp(horizon + 1), "it was refused, with a base of {base}");
        }
    }
}

#[test]
fn a_restart_in_a_long_cut_begins_from_the_latest_checkpoint_and_keeps_the_folded_one() {
    let mut leader = StripeHarness::elected();
    let runs = leader.crowd(1..=120);
    leader.snapshot_through(&runs[..50]);
    let folded = leader.sent_with_a_rebase();
    leader.checkpoint_after(&runs[..50]);
    assert_eq!(leader.sent_with_a_rebase(), folded, "it is usually folded in a moment");
    leader.checkpoint_after(&[]);
    let (length, ids) = (leader.log.length(), leader.log.ids());

    leader.log = StripeLog::new(leader.log.group, &support::cluster(1));
    assert_eq!(leader.log.unfolded_checkpoint(), Some(length.batches));
    assert_eq!((leader.log.length(), leader.log.ids()), (length, ids));
    let saved = leader.sent_with_a_rebase();
    leader.checkpoint_after(&[]);
    assert!(saved.starts_with(&folded) && leader.sent_with_a_rebase() == saved);
    assert!(leader.snapshot_through(&runs));
    assert!(leader.sent_with_a_rebase().len() < saved.len());
}

/// Its leader sent it in a cut. The region was then put back, so its last batches never come.
#[test]
fn a_replica_does_not_go_on_from_a_checkpoint_of_batches_that_it_lacks() {
    let [mut leader, mut follower] = [(); 2].map(|()| StripeHarness::elected());
    let (runs, _) = (leader.crowd(1..=60), follower.crowd(1..=55));
    leader.snapshot_through(&runs[..50]);
    (0..2).for_each(|_| drop(leader.checkpoint_after(&[])));
    let (through, sent) = leader.log.group.committed().checkpoint().unwrap();
    follower.log.group.checkpoint(through, sent, &mut follower.disk);
    let own = (follower.log.length(), follower.log.ids());
    follower.commit();
    assert_eq!((follower.log.length(), follower.log.ids()), own);
    assert_eq!(follower.log.unfolded_checkpoint(), None);
}

/// The region was put back after its snapshot, and gave the same numbers to other batches.
#[test]
fn a_dedup_snapshot_keeps_no_id_of_a_batch_that_was_replaced() {
    let [mut lost, mut kept] = [(); 2].map(|()| StripeHarness::elected());
    lost.send_first(Ack::Global, 8);
    lost.commit();
    let snapshot = lost.log.checkpoint(&mut lost.disk);
    kept.next.client = 1;
    kept.send_first(Ack::Global, 8);
    kept.commit();
    let (batches, end) = (kept.log.group.committed(), kept.log.length());
    let snapshot = extend(snapshot, end.batches, batches, [].iter()).unwrap();
    kept.rebuild(end, &snapshot);
    for (client, writes) in [(1, 1), (0, 2)] {
        kept.next.client = client;
        kept.send_first(Ack::Global, 8);
        kept.commit();
        assert_eq!(kept.log.length().writes, StripeOffset(writes));
    }
}

/// Each of so many clients writes once. Returns the run that gives those writes positions.
fn write_from(leader: &mut StripeHarness, clients: u32) -> BatchRun {
    let from = leader.log.length();
    for client in 0..clients {
        leader.next.client = client;
        leader.write(Ack::Global, 8);
    }
    leader.commit();
    let growth = StripeGrowth { stripe: Stripe(0), from, to: leader.log.length() };
    BatchRun { origin: Origin::default(), growth, first: Position(1_000 + from.writes.0) }
}

#[test]
fn a_large_table_is_saved_a_little_at_a_time_while_writes_go_on() {
    let mut leader = StripeHarness::elected();
    let run = write_from(&mut leader, 500);
    leader.log.on_placed(&run);
    let (mut runs, mut steps) = (vec![run], 0);
    let saved = loop {
        steps += 1;
        if let Some(saved) = leader.log.continue_checkpoint(2_000, &mut leader.disk) {
            break saved;
        }
        runs.push(write_from(&mut leader, 3));
        leader.log.on_placed(&runs[steps]);
    };
    assert!(steps > saved.len() / 2_000, "{} bytes took {steps} steps", saved.len());
    assert_eq!(dedup_snapshot::reach(&saved), Some(run.growth.to.batches));

    let whole = leader.log.checkpoint(&mut leader.disk);
    assert!(!leader.log.has_gaps(), "the runs that came meanwhile were forgotten");
    leader.answers();
    leader.next.client = 0;
    assert_eq!(leader.send_first(Ack::Global, 8), [Ok(WriteAck::Global(Position(1_000)))]);

    // Another region gets the same table from either, once it has applied the later batches.
    let (batches, through) = (leader.log.group.committed(), leader.log.length().batches);
    let mut builder = DedupSnapshotBuilder::open(saved.clone(), through, IDS_KEPT_FOR).unwrap();
    let reading = (1..).find(|_| builder.advance(batches, 2_000).unwrap()).unwrap();
    let (writing, built) =
        (1..).find_map(|step| Some((step, builder.finish(runs.iter(), 2_000)?))).unwrap();
    assert!(reading.min(writing) > saved.len() / 4_000, "{reading} steps, and then {writing}");
    assert_eq!(Some(built), extend(whole, through, batches, [].iter()));
}

/// The first may be lost with its leader, and then a copy of the second could run elsewhere. So the
/// second is not told that it had no effect until the first has committed.
#[test]
fn a_different_write_under_a_used_id_waits_for_the_first_to_commit_and_is_then_denied() {
    let mut leader = StripeHarness::elected();
    assert_eq!(leader.send_first(Ack::Global, 8), []);
    assert_eq!(leader.send_first(Ack::Regional, 9), []);
    leader.commit();
    assert_eq!(leader.answers(), [Err(DenialReason::IdReused)], "it needs no second copy");
    assert_eq!(leader.send_first(Ack::Regional, 9), [Err(DenialReason::IdReused)]);
    assert_eq!(leader.send_first(Ack::Regional, 8), [], "another ack is no other request");
    assert_eq!((leader.log.waiting(), leader.log.length().writes), (2, StripeOffset(1)));
}

#[test]
fn one_copy_of_a_run_that_has_an_id_twice_settles_all_of_its_writes() {
    let mut leader = StripeHarness::elected();
    let run = [(0, 8), (0, 9), (1, 8), (1, 9)].map(|(sequence, bytes)| {
        leader.next.sequence = sequence;
        leader.next_write(bytes)
    });
    leader.send(Ack::Regional, run.into());
    assert_eq!(leader.answers(), []);
    for committed in [1, 2] {
        leader.commit();
        assert_eq!(leader.answers(), [Err(DenialReason::IdReused)]);
        assert_eq!(leader.log.length().writes, StripeOffset(committed));
    }
    leader.seal_all();
    assert_eq!(leader.answers(), [Ok(WriteAck::Regional(SealedBlock::default())); 2]);
}

#[test]
fn no_copy_of_a_write_that_was_refused_for_its_quota_is_taken_when_there_is_room() {
    let mut leader = StripeHarness::elected();
    leader.next.scope = format!("depot{}", RequestId::SCOPE);
    leader.next.quota_kib = NonZeroU32::new(1);
    while leader.answers().is_empty() {
        leader.next.client += 1;
        leader.write(Ack::Global, 8);
        leader.commit();
    }
    let (refused, correlation_id, taken) =
        (leader.next.sequence, leader.next.correlation_id, leader.log.length().writes);
    leader.next.quota_kib = NonZeroU32::new(2);
    leader.write(Ack::Global, 8);
    leader.commit();
    assert_eq!(leader.log.length().writes, taken.next(), "a larger quota has room");

    (leader.next.sequence, leader.next.correlation_id) = (refused - 1, correlation_id - 1);
    leader.write(Ack::Global, 8);
    assert_eq!(leader.answers(), [Err(DenialReason::OverQuota { retry_after_s: 1 })]);

    // The next leader knows nothing of that refusal, and takes nothing that was sent to this one.
    (leader.next.sequence, leader.next.correlation_id, leader.next.term) =
        (refused - 1, 99, leader.next.term - 1);
    leader.write(Ack::Global, 8);
    assert_eq!(leader.answers(), [Err(DenialReason::NotLeader)]);
}

#[test]
fn a_batch_is_released_once_another_region_has_it() {
    let mut leader = StripeHarness::elected();
    leader.write(Ack::Global, 10);
    (0..3).for_each(|_| leader.commit());
    let length = leader.log.length();
    leader.log.release(length.batches.previous().into());
    assert_eq!((length.writes, leader.log.released().writes), (StripeOffset(1), StripeOffset(0)));
    leader.log.release(length.batches.into());
    assert_eq!(leader.log.released(), length);
    assert_eq!(leader.log.take_keys(), [KeyHash::of(b"shipment/1")]);
}

/// A follower knows nothing of who waits, so the log itself must say it. Nothing here calls `release`.
#[test]
fn a_regional_ack_releases_its_batch_by_way_of_the_log_even_for_a_resend() {
    let mut leader = StripeHarness::elected();
    let mut released_after = |ack, sequence| {
        leader.next.sequence = sequence;
        leader.write(ack, 10);
        (0..3).for_each(|_| leader.commit());
        leader.log.released().writes.0
    };
    assert_eq!(released_after(Ack::Global, 0), 0);
    assert_eq!(released_after(Ack::Regional, 0), 1);
    assert_eq!(released_after(Ack::Regional, 1), 2);
}

fn block(number: u64) -> SealedBlock {
    SealedBlock { number: BlockNumber(number), ..SealedBlock::default() }
}

/// The later block may be lost with the region though the write is not.
#[test]
fn a_resend_is_acked_only_with_the_block_that_holds_its_write() {
    for first_ack in [Ack::Global, Ack::Regional] {
        let mut leader = StripeHarness::elected();
        leader.send_first(first_ack, 8);
        leader.commit();
        leader.seal(block(1), 0, 1);
        leader.write(Ack::Regional, 8);
        leader.commit();
        leader.send_first(Ack::Regional, 8);
        leader.seal(block(2), 1, 2);
        assert_eq!(leader.answers(), [Ok(WriteAck::Regional(block(2)))], "that is the new write's");
        assert_eq!(leader.log.first_awaited(), Some(StripeOffset(1)));

        leader.seal(block(1), 0, 1);
        assert_eq!(leader.answers(), [Ok(WriteAck::Regional(block(1)))]);
        assert_eq!(leader.log.first_awaited(), None);
    }
}

#[test]
fn a_resend_whose_block_is_folded_while_it_waits_gets_its_position() {
    let mut leader = StripeHarness::elected();
    leader.send_first(Ack::Regional, 8);
    leader.commit();
    leader.seal(block(1), 0, 1);
    assert_eq!(leader.answers(), [Ok(WriteAck::Regional(block(1)))]);

    leader.send_first(Ack::Regional, 8);
    let to = leader.log.length();
    let growth = StripeGrowth { stripe: Stripe(0), from: StripeLength::default(), to };
    leader.log.on_placed(&BatchRun { origin: Origin::default(), growth, first: Position(7) });
    assert_eq!(leader.answers(), [Ok(WriteAck::Global(Position(7)))]);
}

/// Seals come late, twice or never, from two generations.
#[test]
fn an_ack_names_the_block_that_holds_its_write_whatever_order_seals_come_in() {
    let mut leader = StripeHarness::elected();
    let mut acks = 0;
    for round in 1..1_500 {
        leader.next.sequence = round - 1;
        leader.write(Ack::Global, 8);
        leader.commit();

        // Write N is in block N of generation 0, or block 2N of generation 1.
        let generation = u32::from(round < 200 && round % 16 < 8);
        let holder_of = |write: u64| {
            let mut holder = block(write << generation);
            holder.sealer.generation = generation;
            holder
        };
        let resent = 1 + 1_000_003 % round;
        leader.next.sequence = resent - 1;
        leader.write(Ack::Regional, 8);
        for write in [round, round - round % 5 / 2, resent, resent] {
            leader.seal(holder_of(write), write - 1, write);
            for answer in leader.answers() {
                assert_eq!((write, answer), (resent, Ok(WriteAck::Regional(holder_of(resent)))));
                acks += 1;
            }
        }
    }
    assert_eq!(acks, 1_499);
}

#[test]
fn a_write_that_waits_while_its_position_is_skipped_is_not_told_too_old() {
    let mut leader = StripeHarness::elected();
    leader.write(Ack::Global, 8);
    leader.commit();
    let from = leader.log.length();
    leader.write(Ack::Global, 8);
    leader.commit();
    let growth = StripeGrowth { stripe: Stripe(0), from, to: leader.log.length() };
    leader.log.on_placed(&BatchRun { origin: Origin::default(), growth, first: Position(9) });
    assert_eq!(leader.answers(), [Err(DenialReason::Deferred), Ok(WriteAck::Global(Position(9)))]);
}

#[test]
fn a_checkpoint_keeps_the_blocks_that_unfolded_batches_follow() {
    let mut leader = StripeHarness::elected();
    let block = |generation, number| SealedBlock {
        number: meridian_model::BlockNumber(number),
        sealer: meridian_model::Sealer { generation, term: 1 },
        ..SealedBlock::default()
    };
    for follows in [block(7, 9), block(7, 4), block(3, 12)] {
        leader.write(Ack::Regional, 8);
        leader.log.follow(leader.next.term, &[follows]);
        leader.commit();
    }
    let last = leader.log.length().batches.0;
    // Only the second that is not folded is saved.
    (0..2).for_each(|_| drop(leader.log.checkpoint(&mut leader.disk)));
    let restarted = StripeLog::new(leader.log.group, &support::cluster(1));
    let kept = Vec::from_iter(restarted.prerequisites().iter().map(|it| (it.batch.0, it.block)));
    assert_eq!(kept, [(last - 1, block(7, 9)), (last, block(3, 12))]);
}
