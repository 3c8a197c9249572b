//! Followers and publishers, over links that lose, repeat and reorder messages.

use std::time::Duration;

use bytes::Bytes;
use meridian_model::{Index, Instant, Lane, Origin, Peer, Region, codec};
use meridian_protocol::disk::TapeId;
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Effect, Message, SendTo, TapeMessage, TapeOffer};
use meridian_replication::{Follower, Mirror, Publisher, Tape, TapeSource};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg32;

use super::disk::{TAPE, TestDisk, TestImage};

const STEP: Duration = Duration::from_millis(10);
const HOLDERS: usize = 3;

/// Holder 0 makes the records, and each of the others prefers to copy them from it.
struct FollowerChain {
    holders: Vec<(Mirror, TestDisk)>,
    /// Each with when it arrives, its sender and its receiver.
    in_flight: Vec<(Instant, usize, usize, Message)>,
    /// The chance that a message is lost, by its sender and its receiver.
    loss: fn(usize, usize) -> f64,
    random: Pcg32,
    now: Instant,
}

fn peer(holder: usize) -> Peer {
    Peer::Hub { region: Region(holder as u8), lane: Lane(0) }
}

fn record(index: u64) -> Bytes {
    index.to_le_bytes().repeat(index as usize % 7 * 1_000).into()
}

fn holder(me: usize, image: TestImage) -> (Mirror, TestDisk) {
    let disk = TestDisk::with_image(image);
    let others = (0..HOLDERS).filter(|other| me != 0 && *other != me);
    let sources = others.map(|other| TapeSource::ranked(peer(other), other as u8));
    (Mirror::new(Tape::open(TAPE, &disk.recover(), 64 << 10), Publisher::new(TAPE), sources), disk)
}

impl FollowerChain {
    fn new(seed: u64, loss: fn(usize, usize) -> f64) -> Self {
        let holders = (0..HOLDERS).map(|me| holder(me, TestImage::default())).collect();
        let random = Pcg32::seed_from_u64(seed);
        Self { holders, in_flight: Vec::new(), loss, random, now: Instant::ZERO }
    }

    fn make(&mut self, count: u64) {
        let (Mirror { tape, .. }, disk) = &mut self.holders[0];
        let head = tape.head().0;
        tape.extend((head + 1..=head + count).map(record), &mut disk.queue);
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        let now = self.now;
        for (_, from, to, message) in self.in_flight.extract_if(.., |(due, ..)| *due <= now) {
            let (mirror, disk) = &mut self.holders[to];
            match message {
                Message::Tape(_, it) => mirror.receive(now, peer(from), it, &mut disk.queue),
                Message::Offers { leads, tapes, .. } => {
                    mirror.follower.offered(now, peer(from), leads, &tapes)
                }
                other => panic!("{other:?} has nothing to do with a tape"),
            }
        }
        for from in 0..HOLDERS {
            let (mirror, disk) = &mut self.holders[from];
            let mut effects = Vec::new();
            disk.sync().into_iter().for_each(|sync| mirror.tape.on_synced(sync));
            mirror.tick(now, &mut effects);
            if now.as_micros().is_multiple_of(HEARTBEAT.as_micros() as u64) {
                let tapes = vec![mirror.tape.committed().offer()];
                let offers = Message::Offers { leads: false, backfilled: true, tapes };
                (0..HOLDERS).for_each(|to| effects.send(peer(to), offers.clone()));
            }
            effects.into_iter().for_each(|effect| self.send(from, effect));
        }
    }

    fn send(&mut self, from: usize, effect: Effect) {
        let Effect::Send { to, message } = effect else { return };
        let to = to.region().index();
        let loss = (self.loss)(from, to);
        let copies =
            if self.random.random_bool(loss) { 0 } else { self.random.random_range(1..=2) };
        for _ in 0..copies {
            let jitter = if loss > 0.0 { self.random.random_range(0..8) } else { 0 };
            self.in_flight.push((self.now + STEP * jitter, from, to, message.clone()));
        }
    }

    /// Runs until every holder has the last record, and checks all that each has.
    fn settle(&mut self) {
        let head = self.holders[0].0.tape.head();
        let is_caught_up = (0..6_000).any(|_| {
            self.step();
            self.holders.iter().all(|(mirror, _)| mirror.tape.head() == head)
        });
        assert!(is_caught_up, "a follower is stuck");
        for (Mirror { tape, .. }, _) in &self.holders {
            let expected = (tape.base().0 + 1..=head.0).map(record);
            assert!(tape.committed().between(tape.base(), head).eq(expected));
        }
    }
}

#[test]
fn every_record_arrives_once_and_in_order_through_loss_and_restarts() {
    for seed in 0..20 {
        let mut chain = FollowerChain::new(seed, |_, _| 0.25);
        for step in 0..300 {
            chain.make(step % 3);
            chain.step();
            match step {
                100 => chain.holders[1] = holder(1, chain.holders[1].1.image()),
                200 => chain.holders[2] = holder(2, TestImage::default()),
                _ => {}
            }
        }
        chain.settle();
    }
}

#[test]
fn the_loss_of_the_last_message_is_noticed() {
    let mut chain = FollowerChain::new(0, |_, _| 0.0);
    chain.make(1);
    chain.settle();
    chain.make(1);
    chain.step();
    chain.in_flight.clear();
    // Sooner than a follower would give up on its source.
    (0..35).for_each(|_| chain.step());
    assert!(chain.holders.iter().all(|(mirror, _)| mirror.tape.head() == Index(2)));
}

#[test]
fn a_tape_is_routed_around_a_link_that_is_broken_either_way() {
    let broken: [fn(usize, usize) -> f64; 2] =
        [|from, to| f64::from((from, to) == (0, 2)), |from, to| f64::from((from, to) == (2, 0))];
    for loss in broken {
        let mut chain = FollowerChain::new(0, loss);
        chain.make(50);
        chain.settle();
    }
}

#[test]
fn records_are_skipped_only_when_nobody_has_them() {
    let mut chain = FollowerChain::new(0, |_, _| 0.0);
    chain.make(50);
    chain.settle();
    for (trimmer, through, base) in [(0, 30, 0), (1, 20, 20)] {
        let (mirror, disk) = &mut chain.holders[trimmer];
        mirror.tape.trim(Index(through), &mut disk.queue);
        chain.holders[2] = holder(2, TestImage::default());
        chain.settle();
        assert_eq!(chain.holders[2].0.tape.base(), Index(base));
    }
}

#[test]
fn a_follower_that_finishes_nothing_is_sent_one_window() {
    let mut chain = FollowerChain::new(0, |_, _| 0.0);
    chain.make(1_000);
    let (source, disk) = &mut chain.holders[0];
    let mut effects = Vec::new();
    for _ in 0..200 {
        let (after, done) = (Index::ZERO, Index::ZERO);
        let follow = TapeMessage::Follow { after, done, rewind: false };
        source.receive(chain.now, peer(1), follow, &mut disk.queue);
        source.tick(chain.now, &mut effects);
    }
    let bytes = |effect: &Effect| match effect {
        Effect::Send {
            message: Message::Tape(_, TapeMessage::Records { records, .. }), ..
        } => records.iter().map(Bytes::len).sum(),
        _ => 0,
    };
    assert_eq!(effects.iter().map(bytes).sum::<usize>().div_ceil(1 << 19) / 2, 4, "MiB of 23");
}

#[test]
fn a_follower_that_only_its_last_choice_hears_is_mostly_served() {
    let hub = |nth: u8| Peer::Hub { region: Region(nth / 3), lane: Lane(nth % 3) };
    let sources: Vec<Peer> = (0..8).map(hub).collect();
    let mut follower = Follower::new(TAPE, (0..8).map(|nth| TapeSource::ranked(hub(nth), nth)));
    let offers = [TapeOffer { tape: TAPE, base: Index::ZERO, head: Index(1 << 20) }];
    let (mut head, mut is_served) = (Index::ZERO, false);
    for step in 0..6_000 {
        let (now, mut effects) = (Instant::ZERO + step * STEP, Vec::new());
        sources.iter().for_each(|from| follower.offered(now, *from, false, &offers));
        follower.tick(now, head, head, &mut effects);
        if let Some(Effect::Send { to, .. }) = effects.last() {
            is_served = *to == hub(7);
        }
        head += u64::from(is_served);
    }
    assert!(head > Index(4_000), "it was served for {head} steps of 6,000");
}

#[test]
fn records_that_came_early_follow_those_that_fill_the_gap() {
    let mut follower = Follower::new(TAPE, [TapeSource::ranked(peer(0), 0)]);
    let mut tape: Vec<u8> = Vec::new();
    for message in [8..=9, 5..=6, 3..=5, 1..=2, 7..=7] {
        let (head, first) = (Index(tape.len() as u64), Index(u64::from(*message.start())));
        let records = message.map(|number: u8| Bytes::from(vec![number])).collect();
        tape.extend(follower.received(Instant::ZERO, peer(0), head, first, records).concat());
    }
    assert_eq!(tape, [1, 2, 3, 4, 5, 6, 7, 8, 9]);
}

/// Record 1 is lost on the way, and record 2 arrives. The source may then be put back, and write another 1.
#[test]
fn records_that_came_early_are_dropped_if_another_branch_fills_the_gap() {
    let after_old = Some(meridian_model::codec::extend_hash(1, b"old"));
    for (filler, expected) in [("old", "old,next"), ("new", "new"), ("", "")] {
        let mut follower = Follower::new(TAPE, [TapeSource::ranked(peer(0), 0)]);
        let mut receive = |first, parent, record: &'static str| {
            let (own, theirs) = ((Index(0), || Some(0)), (Index(first), parent));
            follower.received_on_branch(Instant::ZERO, peer(0), own, theirs, vec![record.into()])
        };
        assert!(receive(2, after_old, "next").is_empty());
        assert_eq!(receive(1, Some(0), filler).join(&b","[..]), expected.as_bytes());
    }
}

/// A fold has made the mirror skip to record 2, while a holder of a lost branch was sending it 2 and 3.
#[test]
fn records_that_begin_before_a_mirrors_base_must_still_continue_its_branch() {
    let id = TapeId::Blocks(Origin::first(Region(0)));
    for (second, expected) in [("kept", Index(3)), ("lost", Index(2))] {
        let mut disk = TestDisk::with_image(TestImage::default());
        let (tape, sources) = (Tape::open(id, &disk.recover(), 64 << 10), [peer(0)]);
        let sources = sources.map(|peer| TapeSource::ranked(peer, 0));
        let mut mirror = Mirror::new(tape, Publisher::new(id), sources);
        mirror.skip_to(Index(2), Some(codec::extend_hash(2, b"kept")), &mut disk.queue);
        let (parent, records) = (Some(1), vec![second.into(), "third".into()]);
        let sent = TapeMessage::Records { first: Index(2), parent, records };
        mirror.receive(Instant::ZERO, peer(0), sent, &mut disk.queue);
        assert_eq!(mirror.tape.head(), expected);
    }
}
