//! What a sequencer's leader puts in its blocks, and in which order.

use std::time::Duration;

use meridian_log::{BlockHeader, Sequencer};
use meridian_model::api::IdempotencyKey;
use meridian_model::{
    BatchNumber, Index, Instant, Lane, LogTime, Origin, Peer, Region, RequestId, Stripe,
    StripeOffset,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::flat::PackedCommand;
use meridian_protocol::records::{self, Block, Command, Proposal, ReplyTo, StripeLength};
use meridian_protocol::{CorrelationId, Effect, Message, Seal, StripeReport, Submission};
use meridian_replication::DiskQueue;

use crate::support;

/// The leader of a group of one.
struct SequencerHarness {
    sequencer: Sequencer,
    disk: DiskQueue,
    now: Instant,
    sent: u64,
    read: Index,
}

impl SequencerHarness {
    fn elected() -> Self {
        let me = Peer::Hub { region: Region(0), lane: Lane(0) };
        let mut disk = DiskQueue::default();
        let group = support::group_of_one(TapeId::Blocks(Origin::default()), me, &mut disk);
        let sequencer = Sequencer::new(group, Region(0), &support::cluster(1));
        let (now, sent, read) = Default::default();
        let mut leader = Self { sequencer, disk, now, sent, read };
        while leader.sequencer.group.leading().is_none() {
            leader.step();
        }
        leader.step();
        leader
    }

    /// It must not be refused.
    fn submit(&mut self, budget: u32) {
        self.sent += 1;
        self.resend(budget);
    }

    /// The last proposal again, with this budget.
    fn resend(&mut self, budget: u32) {
        let command = Command::Transact { transaction: Default::default(), pre_read: None };
        self.send(budget, PackedCommand(meridian_model::codec::encode(&command)));
    }

    fn send(&mut self, budget: u32, command: PackedCommand) {
        let correlation_id = CorrelationId(self.sent);
        let id = RequestId { client: "c".into(), sequence: self.sent };
        let proposal = Proposal {
            caller: ReplyTo { gateway: 0, correlation_id, turn_claim: None },
            idempotency_key: IdempotencyKey::new(id, 0),
            deadline: LogTime::NEVER,
            budget,
            command,
        };
        let (gateway, mut effects) = (Peer::Gateway { region: Region(0), number: 0 }, Vec::new());
        let submissions = vec![Submission::Proposal(proposal.into())];
        self.sequencer.submit(gateway, submissions, false, &mut effects);
        assert!(effects.is_empty(), "{effects:?}");
    }

    /// The stripe has a batch for each of its writes, and the first to wait for an ack is `awaited`.
    fn report(&mut self, writes: u64, awaited: Option<u64>) {
        let (batches, bytes, writes) = (BatchNumber(writes), writes, StripeOffset(writes));
        let report = StripeReport {
            leads: Some(1),
            released: StripeLength { batches, writes, bytes, ..StripeLength::default() },
            awaits_seal: awaited.is_some(),
            first_awaited: awaited.map(StripeOffset),
            ..StripeReport::default()
        };
        let from = Peer::Stripe { region: Region(0), stripe: Stripe(0), lane: Lane(0) };
        self.sequencer.on_report(from, Stripe(0), &report);
    }

    /// Takes turns for as long as it has work. Gives their number, and the seals that it sent.
    fn announcements(&mut self) -> (usize, Vec<Seal>) {
        let (mut turns, mut effects) = (0, Vec::new());
        while turns == 0 || self.sequencer.wake_at() == Instant::ZERO {
            self.sequencer.tick(self.now, &mut self.disk, &mut effects);
            turns += 1;
        }
        let seals = effects.into_iter().flat_map(|effect| match effect {
            Effect::Send { message: Message::Sealed { seals, .. }, .. } => seals,
            _ => Vec::new(),
        });
        (turns, seals.collect())
    }

    /// Lets 5 ms pass, and gives the budgets in the blocks that were sealed.
    fn step(&mut self) -> Vec<u32> {
        self.now = self.now + Duration::from_millis(5);
        self.sequencer.tick(self.now, &mut self.disk, &mut Vec::new());
        support::sync(&mut self.sequencer.group, &mut self.disk, self.now);
        self.sequencer.tick(self.now, &mut self.disk, &mut Vec::new());
        let (blocks, mut budgets) = (self.sequencer.group.committed(), Vec::new());
        for block in blocks.between(std::mem::replace(&mut self.read, blocks.head()), blocks.head())
        {
            let Block { time, sealer, growth, budget, proposals, .. } = records::read(&block);
            // The header is decoded by hand from a block's leading fields.
            let header = BlockHeader { time, sealer, growth, budget, proposals: proposals.count };
            assert_eq!(BlockHeader::of(&block), header);
            let own = proposals.iter().map(|it| it.budget);
            assert_eq!(budget, own.clone().map(u64::from).sum::<u64>());
            budgets.extend(own);
        }
        budgets
    }
}

#[test]
fn a_flood_of_heavy_proposals_fills_every_block_and_delays_light_ones_by_only_a_few() {
    let (mut leader, mut logged) = (SequencerHarness::elected(), Vec::new());
    for _ in 0..2_000 {
        (0..10).for_each(|_| leader.submit(1 << 20));
        leader.submit(500);
        logged.extend(leader.step());
    }
    let light = logged.iter().filter(|budget| **budget == 500).count();
    // Each step seals two blocks, which hold two heavy ones each.
    assert!(light >= 1_996 && logged.len() - light >= 7_996, "{light} of {}", logged.len());
}

#[test]
fn a_light_proposal_is_logged_at_once_in_a_flood_of_heavy_ones() {
    let mut leader = SequencerHarness::elected();
    for step in 0..2_000 {
        (0..10).for_each(|_| leader.submit(1 << 20));
        // Its budget tells it from earlier ones.
        let light = 500 + step;
        leader.submit(light);
        assert!(leader.step().contains(&light), "a light proposal waited behind heavy ones");
    }
}

#[test]
fn a_resend_is_logged_only_with_a_larger_budget_or_after_its_verdict() {
    let mut leader = SequencerHarness::elected();
    leader.submit(500);
    leader.resend(500);
    assert_eq!(leader.step(), [500], "it was queued");
    leader.resend(500);
    leader.resend(600);
    assert_eq!(leader.step(), [600], "it was sealed");
    leader.sequencer.set_decided(leader.read.previous().into());
    leader.resend(500);
    leader.resend(600);
    assert_eq!(leader.step(), [500], "only the first has had its verdict");
}

/// Each may find 2 KiB more than its budget.
#[test]
fn a_block_is_full_when_its_proposals_could_cost_two_megabytes() {
    for (budget, in_a_block) in [(0, 1_024), (2 << 10, 512)] {
        let mut leader = SequencerHarness::elected();
        (0..2_000).for_each(|_| leader.submit(budget));
        assert_eq!(leader.step().len(), in_a_block);
    }
}

/// The stripe grows in some blocks, with short and long gaps between them.
#[test]
fn a_waiting_write_is_told_its_own_block_however_long_ago_that_was_sealed() {
    let (mut leader, mut holders) = (SequencerHarness::elected(), Vec::new());
    for write in 1..=300 {
        for _ in 0..if write % 100 == 0 { 150 } else { write % 3 } {
            leader.submit(0);
            leader.step();
        }
        leader.report(write, None);
        leader.submit(0);
        leader.step();
        holders.push(leader.read);
    }
    let holder_of = |leader: &mut SequencerHarness, write| {
        leader.report(300, Some(write));
        let (turns, seals) = leader.announcements();
        assert!(turns <= 40, "the search for write {write} took {turns} turns");
        let holds = |it: &&Seal| (it.after.0 + 1..=it.through.0).contains(&write);
        seals.iter().find(holds).map(|it| Index::from(it.block.number))
    };
    for (write, holder) in (1..).zip(&holders) {
        assert_eq!(holder_of(&mut leader, write), Some(*holder));
    }

    leader.sequencer.checkpoint(&mut leader.disk);
    leader.sequencer.group.trim(holders[99], &mut leader.disk);
    let found = [1, 100, 101].map(|write| holder_of(&mut leader, write));
    assert_eq!(found, [None, None, Some(holders[100])]);
}

#[test]
fn a_malformed_block_is_not_read_as_an_empty_one() {
    let read = std::panic::catch_unwind(|| BlockHeader::of(&[0xff]));
    assert!(read.is_err_and(|panic| panic.is::<meridian_protocol::UnreadableRecord>()));
}

#[test]
fn a_malformed_command_is_never_logged() {
    let mut leader = SequencerHarness::elected();
    let commands: [&[u8]; _] = [&[], &[0; 5], &[0; 6], &[0; 7], &[1, 1, 0xff], &[0x7f]];
    for (budget, command) in (0..).zip(commands) {
        leader.send(budget, PackedCommand(command.into()));
    }
    assert_eq!(leader.step(), [2], "only six zeros are a command: an empty transaction");
}

#[test]
fn full_blocks_wait_only_for_the_disk() {
    let mut leader = SequencerHarness::elected();
    (0..10_500).for_each(|_| leader.submit(0));
    for _ in 0..20 {
        leader.sequencer.tick(leader.now, &mut leader.disk, &mut Vec::new());
        support::sync(&mut leader.sequencer.group, &mut leader.disk, leader.now);
    }
    assert_eq!(leader.sequencer.proposals(), (10_500, 10 * 1_024));
}
