//! What a sequencer's leader puts in its blocks, and in which order.

mod support;

use std::time::Duration;

use meridian_log::{BlockHeader, Sequencer};
use meridian_model::api::IdempotencyKey;
use meridian_model::{Index, Instant, Lane, LogTime, Origin, Peer, Region, RequestId};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{self, Block, Command, Proposal, ReplyTo};
use meridian_protocol::{CorrelationId, Submission};
use meridian_replication::DiskQueue;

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
        let correlation_id = CorrelationId(self.sent);
        let id = RequestId { client: "c".into(), sequence: self.sent };
        let proposal = Proposal {
            caller: ReplyTo { gateway: 0, correlation_id, turn_claim: None },
            idempotency_key: IdempotencyKey::new(id, 0),
            deadline: LogTime::NEVER,
            budget,
            command: Command::Transact { transaction: Default::default(), pre_read: None },
        };
        let (gateway, mut effects) = (Peer::Gateway { region: Region(0), number: 0 }, Vec::new());
        let submissions = vec![Submission::Proposal(proposal.into())];
        self.sequencer.submit(gateway, submissions, false, &mut effects);
        assert!(effects.is_empty(), "{effects:?}");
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
            assert_eq!(budget, own.clone().map(u64::from).sum());
            budgets.extend(own);
        }
        budgets
    }
}

#[test]
fn heavy_proposals_are_logged_at_a_fixed_rate_and_light_ones_at_once() {
    let (mut leader, mut logged) = (SequencerHarness::elected(), 0);
    for _ in 0..2_000 {
        (0..10).for_each(|_| leader.submit(1 << 20));
        leader.submit(500);
        let budgets = leader.step();
        assert!(budgets.contains(&500));
        logged += budgets.iter().filter(|budget| **budget > 500).count();
    }
    assert_eq!(logged, 81, "the first at once, and then ten seconds' worth");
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

#[test]
#[should_panic(expected = "a tape holds records of one type")]
fn a_malformed_block_is_not_read_as_an_empty_one() {
    BlockHeader::of(&[0xff]);
}
