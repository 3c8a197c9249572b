//! What the stream promises beyond the contract of every store: its bounds.

use std::fs;
use std::time::Duration;

use meridian_model::cluster::ClusterFile;
use meridian_model::query::{KeyFilter, QueryBudget};
use meridian_model::{
    Cluster, ClusterId, Instant, Peer, Region, Shard, StoreKind, ValueRef, limits,
};
use meridian_protocol::{BootId, CorrelationId, Input, Message, QueryRequest, Role};
use rand::{Rng, SeedableRng};

use super::*;
use crate::{Medium, MemoryDisk, QueryMeter, Recipes, Spool, Store, StoreReplica, common};

fn open(medium: Medium<'_>, save_bytes: usize, stream_bytes: u64) -> Arc<dyn Store> {
    let stream_retention = Duration::from_secs(3_600);
    let tuning = Tuning { save_bytes, stream_bytes, stream_retention, ..Tuning::tiny() };
    crate::open(&common::spec(StoreKind::Stream, tuning), medium).unwrap()
}

/// Applies this many folds of one write each, whose values do not compress.
fn fill(store: &dyn Store, folds: u64, value_bytes: usize) {
    let mut value = vec![0; value_bytes];
    for _ in 0..folds {
        let position = store.applied().position.next();
        rand_pcg::Pcg64Mcg::seed_from_u64(position.0).fill_bytes(&mut value);
        let write = common::set(&format!("shipment/{position}"), "photo", ValueRef::Bytes(&value));
        common::apply(store, meridian_model::LogTime::ZERO, [vec![write]]).unwrap();
        common::save_if_due(store);
    }
}

fn events(store: &dyn Store, prefix: &str, after: u64) -> Result<(Vec<u64>, u64), AnswerError> {
    let filter = KeyFilter { prefix: prefix.into(), ..KeyFilter::default() };
    let query = Query::Events { filter, after: Position(after), limit: limits::PAGE };
    match store.answer(store.applied().position, &query)? {
        QueryAnswer::Events { entries, through } => {
            Ok((entries.iter().map(|entry| entry.position.0).collect(), through.0))
        }
        other => panic!("{other:?}"),
    }
}

/// Follows the stream from its oldest position, and returns how many entries it has.
fn kept(store: &dyn Store) -> u64 {
    let Err(AnswerError::Query(QueryError::TooOld { oldest, newest })) = events(store, "", 0)
    else {
        panic!("nothing was dropped")
    };
    assert!(events(store, "", oldest.0 - 1).is_err());
    let mut after = oldest.0;
    while after < newest.0 {
        let (positions, through) = events(store, "", after).unwrap();
        assert!(positions.into_iter().eq(after + 1..=through));
        after = through;
    }
    newest.distance_from(oldest)
}

#[test]
fn the_budget_of_bytes_holds_across_restarts() {
    let disk = MemoryDisk::default();
    for _ in 0..5 {
        let store = open(Medium::Memory(&disk), 8 << 10, 100_000);
        fill(&*store, 150, 1_000);
        assert!((90..100).contains(&kept(&*store)));
        assert!(disk.used_bytes() < 110_000);
    }
}

#[test]
fn a_real_disk_gets_its_space_back() {
    const BUDGET: u64 = 4_000_000;
    let folder = tempfile::tempdir().unwrap();
    let store = open(Medium::Folder(folder.path()), 128 << 10, BUDGET);
    fill(&*store, 3_000, 10_000);
    assert!((380..400).contains(&kept(&*store)));
    drop(store);
    let tables = fs::read_dir(folder.path().join("tables")).unwrap();
    let bytes: u64 = tables.map(|table| table.unwrap().metadata().unwrap().len()).sum();
    assert!(bytes < 2 * BUDGET, "{bytes} bytes are left of 30 million");
    assert!(kept(&*open(Medium::Folder(folder.path()), 128 << 10, BUDGET)) >= 380);
}

/// Larger budgets have one slot in a gateway, and one thread in a store, for all subscribers.
#[test]
fn a_subscriber_that_is_far_behind_needs_no_more_than_a_medium_budget() {
    let store = open(Medium::Memory(&MemoryDisk::default()), 8 << 10, u64::MAX);
    fill(&*store, 1_000, 2_000);
    fill(&*store, 20, 400_000);
    for (prefix, matches) in [("slot/", 0), ("shipment/", 1_020)] {
        let (mut after, mut found, mut pages) = (Position::ZERO, Vec::new(), 0);
        while after < store.applied().position {
            let filter = KeyFilter { prefix: prefix.into(), ..KeyFilter::default() };
            let query = Query::Events { filter, after, limit: limits::PAGE };
            let answer = store.answer_under(&QueryMeter::new(QueryBudget::Medium), after, &query);
            let Ok(QueryAnswer::Events { entries, through }) = answer else { panic!("{answer:?}") };
            found.extend(entries.iter().map(|entry| entry.position.0));
            assert!(through > after && found.last() <= Some(&through.0));
            (after, pages) = (through, pages + 1);
        }
        assert!(found.into_iter().eq(1..=matches));
        assert!((2..30).contains(&pages), "{pages} pages");
    }
}

#[test]
fn subscribers_that_share_the_buckets_share_the_cost_of_catching_up() {
    let store = open(Medium::Memory(&MemoryDisk::default()), 2 << 20, u64::MAX);
    fill(&*store, 4_000, 1_000);
    let work = |buckets| {
        let (meter, filter) =
            (QueryMeter::default(), KeyFilter { buckets, ..KeyFilter::default() });
        let (mut after, mut found) = (Position::ZERO, 0);
        while after < store.applied().position {
            let query = Query::Events { filter: filter.clone(), after, limit: limits::PAGE };
            let answer = store.answer_under(&meter, after, &query);
            let Ok(QueryAnswer::Events { entries, through }) = answer else { panic!("{answer:?}") };
            (after, found) = (through, found + entries.len());
        }
        (found, meter.spent())
    };
    let (_, alone) = work(Buckets::ALL);
    let (found, together): (Vec<_>, Vec<_>) = (0..64).map(|it| work(Buckets::part(it, 64))).unzip();
    assert_eq!(found.iter().sum::<usize>(), 4_000);
    assert!(together.iter().sum::<u64>() < 8 * alone);
}

#[test]
fn an_answer_is_bounded_in_bytes_and_never_empty_for_it() {
    let store = open(Medium::Memory(&MemoryDisk::default()), 8 << 10, u64::MAX);
    fill(&*store, 3, limits::VALUE_BYTES);
    assert_eq!(events(&*store, "", 0), Ok((vec![1], 1)));
}

#[test]
fn a_subscriber_that_is_ahead_is_not_sent_back() {
    let store = open(Medium::Memory(&MemoryDisk::default()), 8 << 10, u64::MAX);
    fill(&*store, 3, 10);
    assert_eq!(events(&*store, "", u64::MAX), Ok((vec![], u64::MAX)));
}

/// A stream with a budget of about 100 writes, and the replica that tells it what to keep.
struct WatchedStream {
    disk: MemoryDisk,
    store: Arc<dyn Store>,
    replica: StoreReplica,
    now: Instant,
    has_room: bool,
}

impl WatchedStream {
    fn open(disk: MemoryDisk) -> Self {
        let store = open(Medium::Memory(&disk), 8 << 10, 100_000);
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["a"], 1, 1)).unwrap();
        let me =
            Peer::Store { region: Region(0), kind: StoreKind::Stream, shard: Shard(0), copy: 0 };
        let spool = Spool::open(Medium::Memory(&MemoryDisk::default()), || 0).unwrap();
        let (now, recipes) = (Instant::ZERO, Recipes::default());
        let replica = StoreReplica::new(&cluster, me, BootId(1), &*store, spool, recipes, now);
        Self { disk, store, replica, now, has_room: true }
    }

    /// The replica hears of a subscriber's query, and need not answer it.
    fn ask(&mut self, after: u64) {
        let request = QueryRequest {
            correlation_id: CorrelationId(after),
            at: Position(u64::MAX),
            once: Position(u64::MAX),
            timeout: Duration::ZERO,
            budget: QueryBudget::Light,
            holder: 0,
            query: Query::Events { filter: KeyFilter::default(), after: Position(after), limit: 1 },
        };
        let from = Peer::Gateway { region: Region(0), number: 0 };
        let message = Message::Queries(vec![request]);
        self.replica.step(self.now, Input::Message { from, message }, &mut Vec::new());
    }

    /// Ten seconds pass, in which this many writes are applied.
    fn pass(&mut self, writes: u64) {
        self.now = self.now + Duration::from_secs(10);
        self.replica.retain_for_subscribers(self.now, &*self.store, self.has_room);
        self.replica.step(self.now, Input::Tick, &mut Vec::new());
        for job in Vec::from_iter(self.replica.jobs()) {
            self.replica.done(self.now, job.run(&*self.store).unwrap());
        }
        fill(&*self.store, writes, 1_000);
    }

    /// A subscriber takes this many writes after `after`, and returns where that leaves it.
    fn follow(&mut self, after: u64, most: u64) -> u64 {
        self.ask(after);
        let (page, _) = events(&*self.store, "", after).expect("the subscriber fell out");
        let taken = most.min(page.len() as u64);
        assert!(page.into_iter().take(most as usize).eq(after + 1..=after + taken));
        after + taken
    }
}

/// A backlog of ten times the stream's budget is merged, at 40 writes for each turn of a subscriber
/// that takes up to `per_turn` of them. Returns how far it has come.
fn follow_a_merge(per_turn: u64, has_room: bool) -> (WatchedStream, u64) {
    let mut stream = WatchedStream { has_room, ..WatchedStream::open(MemoryDisk::default()) };
    let mut after = 0;
    for _ in 0..25 {
        stream.pass(40);
        after = stream.follow(after, per_turn);
    }
    (stream, after)
}

#[test]
fn a_subscriber_that_is_as_fast_as_a_merge_follows_it_to_its_end() {
    assert_eq!(follow_a_merge(40, false).1, 1_000);
}

#[test]
fn so_does_one_that_is_half_as_fast() {
    let (mut stream, mut after) = follow_a_merge(20, true);
    for _ in 0..40 {
        stream.pass(0);
        after = stream.follow(after, 20);
    }
    assert_eq!(after, 1_000);
    assert!(stream.disk.used_bytes() < 150_000, "the room is given back");
}

/// Its gateway has nothing to ask for while the region is cut off, and it comes back a moment late.
#[test]
fn and_one_that_has_waited_at_the_head_throughout_a_long_cut() {
    for turns in [3, 9, 10, 11, 60] {
        let (mut stream, after) = follow_a_merge(40, true);
        (0..turns).for_each(|_| stream.pass(0));
        (0..3).for_each(|_| stream.pass(200));
        assert_eq!(stream.follow(after, 20), after + 20);
    }
}

// Known issue: subscriber-falls-out-in-a-merge.
#[test]
#[should_panic(expected = "the subscriber fell out")]
fn a_subscriber_follows_a_merge_on_a_disk_with_no_room_to_spare() {
    follow_a_merge(20, false);
}

/// As in a region that has been cut off, whose logs are growing.
#[test]
fn an_idle_stream_gives_back_its_room_as_soon_as_the_disk_is_short() {
    let (mut stream, after) = follow_a_merge(20, true);
    stream.store.save().unwrap();
    assert!(stream.disk.used_bytes() > 500_000);
    stream.has_room = false;
    stream.ask(after);
    stream.pass(0);
    assert!(stream.disk.used_bytes() < 150_000);
    assert!((90..100).contains(&kept(&*stream.store)));
    assert!((90..100).contains(&kept(&*WatchedStream::open(stream.disk).store)));
}

#[test]
fn nothing_is_kept_for_a_subscriber_that_has_gone_or_fallen_out() {
    let (mut stream, _) = follow_a_merge(20, true);
    for _ in 0..13 {
        stream.ask(0);
        stream.pass(40);
    }
    assert!((90..100).contains(&kept(&*stream.store)));
}

#[test]
fn a_subscriber_that_asks_and_never_moves_on_is_kept_only_so_much() {
    let mut stream = WatchedStream::open(MemoryDisk::default());
    for _ in 0..7 {
        stream.ask(0);
        stream.pass(1_000);
    }
    assert!((5_500..6_400).contains(&kept(&*stream.store)));
}

#[test]
fn a_subscriber_keeps_its_place_while_its_copy_restarts() {
    let (stream, after) = follow_a_merge(20, true);
    stream.store.save().unwrap();
    let mut stream = WatchedStream::open(stream.disk);
    (0..5).for_each(|_| stream.pass(40));
    assert_eq!(stream.follow(after, 20), after + 20);
}

#[test]
fn a_copy_that_is_catching_up_keeps_what_it_has_only_been_probed_for() {
    let mut stream = WatchedStream::open(MemoryDisk::default());
    stream.ask(300);
    stream.pass(1_000);
    assert!((700..710).contains(&kept(&*stream.store)));
}

/// The recipient's disk may have no room to lend.
#[test]
fn a_copy_that_is_being_seeded_is_sent_no_more_than_its_budget() {
    let (mut donor, after) = follow_a_merge(20, true);
    let mut checkpoint = donor.store.checkpoint().unwrap().unwrap();
    let (recipient, mut sent) = (WatchedStream::open(MemoryDisk::default()), 0);
    loop {
        let chunk = checkpoint.next_chunk().unwrap();
        sent += chunk.data.len();
        recipient.store.restore(&chunk).unwrap();
        if chunk.last {
            break;
        }
    }
    assert!(sent < 120_000, "{sent} bytes were sent, for a budget of 100,000");
    assert!((90..100).contains(&kept(&*recipient.store)));
    assert_eq!(donor.follow(after, 20), after + 20);

    let mut recipient = WatchedStream::open(recipient.disk);
    assert!((90..100).contains(&kept(&*recipient.store)));
    (0..15).for_each(|_| recipient.pass(40));
    assert!((90..100).contains(&kept(&*recipient.store)));
}

/// The donor has rows in its memtable as well as its tables, and drops the oldest while it sends.
#[test]
fn such_a_copy_on_a_real_disk_agrees_with_its_donor() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_nth = |nth: usize| open(Medium::Folder(folders[nth].path()), 8 << 10, 100_000);
    let (donor, recipient) = (open_nth(0), open_nth(1));
    donor.retain_after(Some(Position::ZERO));
    fill(&*donor, 503, 1_000);
    let mut checkpoint = donor.checkpoint().unwrap().unwrap();
    donor.retain_after(None);
    fill(&*donor, 50, 1_000);
    while recipient.applied() != checkpoint.mark() {
        recipient.restore(&checkpoint.next_chunk().unwrap()).unwrap();
    }
    assert_eq!(recipient.applied().position, Position(503));
    assert!((90..100).contains(&kept(&*recipient)));

    fill(&*recipient, 50, 1_000);
    recipient.save().unwrap();
    drop(recipient);
    let recipient = open_nth(1);
    assert!((90..100).contains(&kept(&*recipient)));
    let [theirs, ours] = [donor, recipient]
        .map(|it| it.answer(Position(553), &Query::digest(Position(470))).unwrap());
    assert_eq!(theirs, ours);
}

#[test]
fn the_clusters_retention_shortens_its_own_down_to_five_minutes() {
    let known_throughout = [(None, 60), (Some(90), 60), (Some(20), 20), (Some(1), 5)];
    let known_in_part = [((Some(20), 30), 90), ((Some(20), 60), 0)];
    for ((retention, kept_minutes), known_minutes) in
        known_throughout.map(|it| (it, 100)).into_iter().chain(known_in_part)
    {
        let store = open(Medium::Memory(&MemoryDisk::default()), 8 << 10, 1 << 30);
        store.limit_ageing(meridian_model::LogTime::ZERO + Duration::from_mins(known_minutes));
        store.compact(retention.map(Duration::from_mins)).unwrap();
        for minute in 1..=100 {
            let time = meridian_model::LogTime::ZERO + Duration::from_mins(minute);
            let write = common::set("shipment/1", "weight", ValueRef::Integer(1));
            common::apply(&*store, time, [vec![write]]).unwrap();
        }
        let expected = kept_minutes..=kept_minutes + kept_minutes / 16 + 1;
        assert!(expected.contains(&kept(&*store)), "{retention:?}: {}", kept(&*store));
    }
}

#[test]
fn entries_are_dropped_only_once_they_are_old_by_both_the_date_and_log_time() {
    let [minute, second] = [60, 1].map(Duration::from_secs);
    for (timed, dated, is_kept) in
        [(minute, second, true), (second, minute, true), (minute, minute, false)]
    {
        let store = open(Medium::Memory(&MemoryDisk::default()), 8 << 10, 1 << 30);
        fill(&*store, 1, 1);
        for nth in 0..100 {
            let time = meridian_model::LogTime::ZERO + timed * nth;
            let date = Some(meridian_model::Date::ZERO + dated * nth);
            let (after, through) = (Position(1), Position(1));
            let idle = FeedBatch { after, through, time, date, ..FeedBatch::default() };
            store.apply(store.applied().fold.next(), &[idle]).unwrap();
        }
        assert_eq!(events(&*store, "", 0).is_ok(), is_kept, "{timed:?} and {dated:?}");
    }
}
