//! An index is fed at a slow pace, except while a search waits for it.

use std::time::Duration;

use bytes::Bytes;
use meridian_model::cluster::ClusterFile;
use meridian_model::query::{Query, QueryBudget};
use meridian_model::{
    Cluster, ClusterId, Index, Instant, Peer, Position, Region, Shard, StoreKind, codec,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::FeedBatch;
use meridian_protocol::{
    BootId, CorrelationId, Effect, Input, Message, QueryRequest, Role, TapeOffer,
};
use meridian_replication::{Publisher, RecordSource};
use meridian_stores::{Medium, MemoryDisk, Recipes, Spool, StoreReplica, StoreSpec, Tuning};

use super::world::{GATEWAY, stripe};
use crate::common::by_text;

const ME: Peer =
    Peer::Store { region: Region(0), kind: StoreKind::Index, shard: Shard(0), copy: 0 };

/// It has had this many folds, each of one position.
struct DelayedFeed(u64);

impl RecordSource for DelayedFeed {
    fn extent(&self) -> (Index, Index) {
        (Index::ZERO, Index(self.0))
    }

    fn interval(&self, _: Peer) -> Duration {
        Duration::from_millis(20)
    }

    fn read_for(&mut self, _: Peer, first: Index, _: usize) -> Vec<Bytes> {
        let batch =
            |at| FeedBatch { after: Position(at - 1), through: Position(at), ..Default::default() };
        (first.0..=self.0).map(|fold| codec::encode(&batch(fold))).collect()
    }
}

/// A second of one fold each millisecond, with a search at the newest position every so often. Each
/// message and job takes a millisecond. Gives the longest wait, and how many messages the feed took.
fn run(search_every: u64) -> (u64, usize) {
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
    let spec = StoreSpec::new(&cluster, StoreKind::Index, Shard(0), Tuning::default());
    let store = meridian_stores::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
    let recipes = Recipes::default();
    let spool = Spool::open(Medium::Memory(&MemoryDisk::default()), || 0).unwrap();
    let mut replica =
        StoreReplica::new(&cluster, ME, BootId(1), &*store, spool, recipes, Instant::ZERO);
    let (source, mut publisher) = (stripe(Region(0), 0), Publisher::new(TapeId::Feed));
    let (mut sent, mut longest, mut feeds) = (Vec::new(), 0, 0);
    for tick in 1..=1_000 {
        let (now, mut effects) = (Instant::from_micros(1_000 * tick), Vec::new());
        let tapes =
            vec![TapeOffer { tape: TapeId::Feed, base: Index::ZERO, head: Index(tick - 1) }];
        let mut inbox = Vec::from_iter(
            (tick % 100 == 1)
                .then_some((source, Message::Offers { leads: true, backfilled: true, tapes })),
        );
        if tick % search_every == 0 {
            let (at, timeout, budget) =
                (Position(tick), Duration::from_secs(1), QueryBudget::Light);
            let query = Query::Search { search: by_text("fish"), after: None, limit: 1 };
            let correlation_id = CorrelationId(tick);
            let asked =
                QueryRequest { correlation_id, at, once: at, timeout, budget, holder: 0, query };
            inbox.push((GATEWAY, Message::Queries(vec![asked])));
        }
        for effect in sent {
            match effect {
                Effect::Send { to: ME, message } => {
                    feeds += 1;
                    inbox.push((source, message));
                }
                Effect::Send { message: Message::Tape(_, message), .. } => {
                    publisher.requested(now, ME, &message)
                }
                Effect::Send { message: Message::Expedite, .. } => publisher.expedite(ME),
                Effect::Send { message: Message::Answers { answers, .. }, .. } => {
                    longest =
                        answers.iter().map(|(asked, _)| tick - asked.0).fold(longest, u64::max);
                }
                _ => {}
            }
        }
        publisher.tick(now, &mut DelayedFeed(tick), &mut effects);
        for job in Vec::from_iter(replica.jobs()) {
            replica.done(now, job.run(&*store).unwrap());
        }
        for (from, message) in inbox {
            replica.step(now, Input::Message { from, message }, &mut effects);
        }
        replica.step(now, Input::Tick, &mut effects);
        sent = effects;
    }
    (longest, feeds)
}

#[test]
fn a_waiting_search_gets_the_feed_at_once_and_otherwise_it_stays_paced() {
    let [(_, idle_feeds), (longest, feeds)] = [u64::MAX, 47].map(run);
    println!("{longest} ms at most; {feeds} messages, or {idle_feeds} with no searches");
    assert!((1..=5).contains(&longest));
    assert!(idle_feeds <= 51 && feeds <= idle_feeds + 1_000 / 47);
}
