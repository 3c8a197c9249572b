//! A hub takes back what it said it was ready for, once the disk behind that may be gone.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::ClusterFile;
use meridian_model::{
    BatchNumber, BlockNumber, Cluster, ClusterId, Epoch, Index, Instant, Lane, Origin, Peer,
    Region, Stripe, codec,
};
use meridian_protocol::disk::{Identity, Record, Recovered, Shelf, TapeId};
use meridian_protocol::records::{Block, Growth, Length};
use meridian_protocol::{
    Boot, Effect, Flow, Input, Likeness, Message, Offer, Order, Report, Role, Room,
};
use meridian_roles::{Budget, Hub};

const BOOT: Boot = Boot(1);
const HOME: Region = Region(0);
const ABROAD: Region = Region(1);

struct NoShelf;

impl Shelf for NoShelf {
    fn read(&self, _: TapeId, _: RangeInclusive<Index>, _: usize) -> Vec<Record> {
        unreachable!("its few records are all in memory")
    }
}

fn hub(region: Region) -> Peer {
    Peer::Hub { region, lane: Lane(0) }
}

/// The only hub of its region, and so its sequencer's leader.
struct Lone {
    hub: Hub,
    now: Instant,
}

impl Lone {
    fn founded() -> Self {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 1, 1);
        let (cluster, now) = (Arc::new(Cluster::new(file).unwrap()), Instant::ZERO);
        let (shelf, identity) = (Arc::new(NoShelf), Identity::default());
        let disk = Recovered { tapes: Default::default(), shelf, identity };
        let mut lone =
            Self { hub: Hub::new(cluster, hub(HOME), BOOT, disk, Budget::default(), now), now };
        lone.hub.step(now, Input::Order(Order::Found(BOOT)), &mut Vec::new());
        let tape = TapeId::Blocks(Origin::first(HOME));
        let same = Likeness { tape, boot: BOOT, head: Index::ZERO, fingerprint: Some(0) };
        for region in [Region(1), Region(2)] {
            lone.hear(hub(region), Message::Likeness(same));
        }
        lone
    }

    fn hear(&mut self, from: Peer, message: Message) {
        self.hub.step(self.now, Input::Message { from, message }, &mut Vec::new());
    }

    /// From its stripe replica, which has been vouched for this often, and has this much from abroad.
    fn hear_report(&mut self, turnovers: u64, held: u64) {
        let report = Report {
            epoch: Epoch(0),
            leads: Some(1),
            length: Length { batches: BatchNumber(turnovers), turnovers, ..Length::default() },
            released: Length { batches: BatchNumber(turnovers), turnovers, ..Length::default() },
            keys: Vec::new(),
            awaits_seal: false,
            held: vec![(Epoch(0), BatchNumber(held)); 3],
            is_checked: true,
            reaches_abroad: true,
            store_queue: None,
            room: Room::Ample,
        };
        let replica = Peer::Stripe { region: HOME, stripe: Stripe(0), lane: Lane(0) };
        self.hear(replica, Message::Report(report));
    }

    /// Runs it for a second. Returns how much of the log abroad it last said that it was ready for.
    fn ready(&mut self) -> BlockNumber {
        let mut ready = None;
        for _ in 0..100 {
            self.now = self.now + Duration::from_millis(10);
            let mut effects = Vec::new();
            self.hub.step(self.now, Input::Tick, &mut effects);
            while let Some(effect) = effects.pop() {
                match effect {
                    Effect::Write { sync: Some(sync), .. } => {
                        self.hub.step(self.now, Input::Synced(sync), &mut effects);
                    }
                    Effect::Send { message: Message::Readiness(said), .. } => {
                        ready = Some(said.ready[ABROAD.index()]);
                    }
                    _ => {}
                }
            }
        }
        ready.expect("it says so every heartbeat")
    }
}

#[test]
fn a_hub_is_no_longer_ready_for_batches_that_a_wiped_replica_had() {
    let mut lone = Lone::founded();
    lone.hear_report(1, 7);
    assert_eq!(lone.ready(), BlockNumber(0));

    let tape = TapeId::Blocks(Origin::first(ABROAD));
    let to = Length { batches: BatchNumber(7), ..Length::default() };
    let growth = vec![Growth { stripe: Stripe(0), from: Length::default(), to }];
    let records = vec![codec::encode(&Block { growth, ..Block::default() })];
    let tapes = vec![Offer { tape, base: Index::ZERO, head: Index(1) }];
    lone.hear(hub(ABROAD), Message::Offers { leads: true, tapes });
    lone.hear(hub(ABROAD), Message::Flow(tape, Flow::Records { first: Index(1), records }));
    assert_eq!(lone.ready(), BlockNumber(1));

    lone.hear_report(2, 0);
    assert_eq!(lone.ready(), BlockNumber(0));
    lone.hear_report(2, 7);
    assert_eq!(lone.ready(), BlockNumber(1));
}
