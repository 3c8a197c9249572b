//! A hub takes back what it said it was ready for, once the disk behind that may be gone.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::ClusterFile;
use meridian_model::*;
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::records::{Block, StripeGrowth, StripeLength};
use meridian_protocol::*;
use meridian_roles::{Hub, RoleBudget};

const BOOT: BootId = BootId(1);
const HOME: Region = Region(0);
const REMOTE: Region = Region(1);

fn hub(region: Region) -> Peer {
    Peer::Hub { region, lane: Lane(0) }
}

/// The only hub of its region, and so its sequencer's leader.
struct LoneHub {
    hub: Hub,
    now: Instant,
}

impl LoneHub {
    fn bootstrapped() -> Self {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 1, 1);
        let (cluster, now) = (Arc::new(Cluster::new(file).unwrap()), Instant::ZERO);
        let disk = RecoveredDisk::empty();
        let mut lone =
            Self { hub: Hub::new(cluster, hub(HOME), BOOT, disk, RoleBudget::default(), now), now };
        lone.hub.step(now, Input::Admin(AdminCommand::Bootstrap(BOOT)), &mut Vec::new());
        let tape = TapeId::Blocks(Origin::first(HOME));
        let same = TailDigest { tape, boot: BOOT, head: Index::ZERO, fingerprint: Some(0) };
        for region in [Region(1), Region(2)] {
            lone.hear(hub(region), Message::TailDigest(same));
        }
        lone
    }

    fn hear(&mut self, from: Peer, message: Message) {
        self.hub.step(self.now, Input::Message { from, message }, &mut Vec::new());
    }

    /// From its stripe replica, which has been registered this often, and holds so many remote
    /// batches.
    fn hear_report(&mut self, control_records: u64, held: u64) {
        let batches = BatchNumber(control_records);
        let length = StripeLength { batches, control_records, ..StripeLength::default() };
        let report = StripeReport {
            to_boot: BOOT,
            leads: Some(1),
            length,
            released: length,
            held: vec![(Epoch(0), BatchNumber(held)); 3],
            outlines: vec![BatchOutline::folded_through(BatchNumber(held)); 3],
            is_checked: true,
            reaches_remote_region: true,
            ..StripeReport::default()
        };
        let replica = Peer::Stripe { region: HOME, stripe: Stripe(0), lane: Lane(0) };
        self.hear(replica, Message::StripeReport(Box::new(report)));
    }

    /// Runs it for a second. Returns how much of the remote log it last said that it was ready for.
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
                    Effect::Send { message: Message::Heartbeat(said), .. } => {
                        ready = said.readiness.map(|it| it.ready[REMOTE.index()]).or(ready);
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
    let mut lone = LoneHub::bootstrapped();
    lone.hear_report(1, 7);
    assert_eq!(lone.ready(), BlockNumber(0));

    let tape = TapeId::Blocks(Origin::first(REMOTE));
    let to = StripeLength { batches: BatchNumber(7), ..StripeLength::default() };
    let growth = vec![StripeGrowth { stripe: Stripe(0), from: StripeLength::default(), to }];
    let records = vec![codec::encode(&Block { growth, ..Block::default() })];
    let tapes = vec![TapeOffer { tape, base: Index::ZERO, head: Index(1) }];
    let ping = PeerPing::default();
    lone.hear(
        hub(REMOTE),
        Heartbeat {
            generation: None,
            lacks_prerequisite: false,
            ping,
            to_boot: None,
            leads: true,
            tapes,
            readiness: None,
            expired: Default::default(),
            saves: Vec::new(),
        }
        .into(),
    );
    lone.hear(
        hub(REMOTE),
        Message::Tape(tape, TapeMessage::Records { first: Index(1), parent: None, records }),
    );
    assert_eq!(lone.ready(), BlockNumber(1));

    lone.hear_report(2, 0);
    assert_eq!(lone.ready(), BlockNumber(0));
    lone.hear_report(2, 7);
    assert_eq!(lone.ready(), BlockNumber(1));
}
