//! A write whose bookmark covers an unmerged block is taken only by a log that holds that block.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::Ack;
use meridian_model::*;
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::*;
use meridian_roles::{RoleBudget, StripeReplica};

use super::harness::*;

const BOOT: BootId = BootId(1);
const OLD: u32 = 7;
const NEW: u32 = 3;

fn block(generation: u32, number: u64) -> SealedBlock {
    let sealer = Sealer { generation, term: 1 };
    SealedBlock { origin: Origin::first(REGION), number: BlockNumber(number), sealer }
}

/// A cut-off gateway, once each hub in turn has said how its generations end.
fn gateway_with(unmerged: Vec<SealedBlock>, hubs: &[&[SealedBlock]]) -> TestGateway {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    for (lane, blocks) in (0..).map(Lane).zip(hubs) {
        let mut generations = Generations::default();
        blocks.iter().for_each(|block| _ = generations.push(*block));
        let (generations, health) = (generations.open_ended(), RegionHealth::CutOff);
        let metadata = RegionMetadata { generations, health, ..metadata(Some(1)) };
        let hub = Peer::Hub { region: REGION, lane };
        gateway.wait(1);
        gateway.hear(hub, Message::Progress(progress(5, 7)));
        gateway.hear(hub, Message::RegionMetadata(metadata));
    }
    gateway.bookmark = Some(Bookmark { unmerged, ..Bookmark::at(ClusterId(1), Position::ZERO) });
    gateway
}

/// What it sends for a write.
fn append(after: Option<SealedBlock>, hubs: &[&[SealedBlock]]) -> Message {
    let mut gateway = gateway_with(after.into_iter().collect(), hubs);
    after.into_iter().for_each(|block| gateway.hear(HUB, Message::LastBlock(block)));
    gateway.call(write("e", 1, Ack::Regional));
    let mut sent = gateway.tick().all.into_iter().map(|(_, message)| message);
    sent.find(|it| matches!(it, Message::Append { .. })).expect("it need not wait")
}

/// The only replica of its stripe, and so its leader.
struct LoneStripe {
    role: StripeReplica,
    now: Instant,
}

impl LoneStripe {
    fn bootstrapped() -> Self {
        let replica = |region| Peer::Stripe { region, stripe: Stripe(0), lane: Lane(0) };
        let (cluster, now) = (Arc::new(Cluster::new(cluster(3, 1, 1)).unwrap()), Instant::ZERO);
        let (disk, budget) = (RecoveredDisk::empty(), RoleBudget::default());
        let role = StripeReplica::new(cluster, replica(REGION), BOOT, disk, budget, now);
        let mut lone = Self { role, now };
        lone.role.step(now, Input::Admin(AdminCommand::Bootstrap(BOOT)), &mut Vec::new());
        let tape = TapeId::Batches(Origin::first(REGION));
        let same = TailDigest { tape, boot: BOOT, head: Index::ZERO, fingerprint: Some(0) };
        for region in [Region(1), Region(2)] {
            lone.hear(replica(region), Message::TailDigest(same));
        }
        lone
    }

    fn hear_hub(&mut self, to_boot: BootId, generation: Option<u32>) {
        let (ping, lacks_prerequisite, tapes, readiness, expired, saves) = Default::default();
        let (to_boot, leads) = (Some(to_boot), true);
        let said = Heartbeat {
            ping,
            to_boot,
            generation,
            lacks_prerequisite,
            leads,
            tapes,
            readiness,
            expired,
            saves,
        };
        self.hear(HUB, said.into());
    }

    /// Then runs it for a second. Returns how many writes it has logged, and its denials.
    fn hear(&mut self, from: Peer, message: Message) -> (u64, Vec<DenialReason>) {
        let (mut effects, mut writes, mut denials) = (Vec::new(), 0, Vec::new());
        self.role.step(self.now, Input::Message { from, message }, &mut effects);
        for _ in 0..100 {
            self.now = self.now + Duration::from_millis(10);
            self.role.step(self.now, Input::Tick, &mut effects);
            while let Some(effect) = effects.pop() {
                match effect {
                    Effect::Write { sync: Some(sync), .. } => {
                        self.role.step(self.now, Input::Synced(sync), &mut effects);
                    }
                    Effect::Send { message: Message::StripeReport(report), .. } => {
                        writes = report.length.writes.0;
                    }
                    Effect::Send { message: Message::Appended(results, _), .. } => {
                        denials.extend(results.iter().filter_map(|it| it.result.err()));
                    }
                    _ => {}
                }
            }
        }
        (writes, denials)
    }
}

#[test]
fn a_stripe_takes_a_write_only_in_a_generation_that_holds_its_bookmarks_block() {
    let write = append(Some(block(OLD, 9)), &[&[block(OLD, 9)]]);
    let mut stripe = LoneStripe::bootstrapped();
    // The first word is a late one, meant for the boot from before the region was put back.
    for (to_boot, generation) in [(BootId(0), Some(OLD)), (BOOT, None), (BOOT, Some(NEW))] {
        stripe.hear_hub(to_boot, generation);
        assert_eq!(stripe.hear(ME, write.clone()), (0, vec![DenialReason::NotLeader]));
    }
    stripe.hear_hub(BOOT, Some(OLD));
    assert_eq!(stripe.hear(ME, write), (1, vec![]));
}

#[test]
fn a_write_with_no_unmerged_block_needs_no_generation() {
    let mut stripe = LoneStripe::bootstrapped();
    stripe.hear_hub(BOOT, None);
    assert_eq!(stripe.hear(ME, append(None, &[&[block(OLD, 9)]])), (1, vec![]));
}

#[test]
fn a_hub_that_lags_in_an_ended_generation_holds_up_no_write() {
    let current = [block(OLD, 9), block(NEW, 10)];
    for hubs in [[&current[..1], &current], [&current, &current[..1]]] {
        let mut stripe = LoneStripe::bootstrapped();
        stripe.hear_hub(BOOT, Some(NEW));
        assert_eq!(stripe.hear(ME, append(Some(block(OLD, 9)), &hubs)), (1, vec![]), "{hubs:?}");
    }
}

/// Runs it for a few beats. Returns how often it asked the first hub, and the blocks that it named.
fn asked_and_named(gateway: &mut TestGateway) -> (usize, Vec<SealedBlock>) {
    let (mut asked, mut named) = (0, Vec::new());
    for _ in 0..30 {
        gateway.wait(1);
        for sent in gateway.tick().all {
            match sent {
                (HUB, Message::AskLastBlock) => asked += 1,
                (_, Message::Append { follows, .. }) => named.extend(follows),
                _ => {}
            }
        }
    }
    (asked, named)
}

#[test]
fn a_write_names_its_bookmarks_block_only_once_that_is_known_to_be_sealed() {
    let mut gateway = gateway_with(vec![block(OLD, 9)], &[&[block(OLD, 1)]]);
    gateway.call(write("e", 1, Ack::Regional));
    assert_eq!(asked_and_named(&mut gateway), (1, vec![]));
    gateway.hear(HUB, Message::LastBlock(block(OLD, 8)));
    assert_eq!(asked_and_named(&mut gateway), (1, vec![]));
    gateway.hear(HUB, Message::LastBlock(block(OLD, 12)));
    assert_eq!(asked_and_named(&mut gateway), (0, vec![block(OLD, 9)]));
}

/// The first hub has been silent since the region was put back to before the generation that it names.
#[test]
fn a_write_is_not_sent_if_its_bookmarks_blocks_are_on_two_branches() {
    let (lost, kept) = (block(OLD, 9), block(NEW, 12));
    let mut gateway = gateway_with(vec![lost, kept], &[&[lost], &[kept]]);
    [lost, kept].into_iter().for_each(|block| gateway.hear(HUB, Message::LastBlock(block)));
    gateway.call(write("e", 1, Ack::Regional));
    assert_eq!(asked_and_named(&mut gateway), (0, vec![]));
}
