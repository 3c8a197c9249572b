//! What a sequencer's leader puts in its blocks, and in which order.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use meridian_log::{BlockHeader, Sequencer};
use meridian_model::api::IdempotencyKey;
use meridian_model::{Index, Instant, Lane, LogTime, Origin, Peer, Region, RequestId};
use meridian_protocol::disk::{RecoveredDisk, TapeId, TapeReader, TapeRecord};
use meridian_protocol::records::{self, Block, Command, Proposal, ReplyTo};
use meridian_protocol::{AdminCommand, BootId, CorrelationId, Effect, Submission};
use meridian_replication::{DiskQueue, RaftGroup, RaftGroupConfig};

/// Every record stays in memory.
struct NoTapeReader;

impl TapeReader for NoTapeReader {
    fn read(&self, _: TapeId, range: RangeInclusive<Index>, _: usize) -> Vec<TapeRecord> {
        panic!("{range:?} was read from the disk")
    }
}

/// The leader of a group of one.
struct SequencerHarness {
    sequencer: Sequencer,
    disk: DiskQueue,
    now: Instant,
    correlation_ids: u64,
    read: Index,
}

impl SequencerHarness {
    fn elected() -> Self {
        let me = Peer::Hub { region: Region(0), lane: Lane(0) };
        let config = RaftGroupConfig {
            tape: TapeId::Blocks(Origin::default()),
            members: vec![me],
            me,
            boot: BootId(1),
            tail_bytes: usize::MAX,
            message_bytes: 1 << 20,
            wide_area: false,
        };
        let empty = RecoveredDisk {
            tapes: Default::default(),
            tape_reader: Arc::new(NoTapeReader),
            identity: Default::default(),
        };
        let group = RaftGroup::open(config, &empty, Instant::ZERO);
        let sequencer = Sequencer::new(group, Region(0), 1, Default::default());
        let (disk, now, correlation_ids, read) = Default::default();
        let mut leader = Self { sequencer, disk, now, correlation_ids, read };
        leader.sequencer.group.on_admin(AdminCommand::Bootstrap(BootId(1)), &mut leader.disk);
        while leader.sequencer.group.leading().is_none() {
            leader.step();
        }
        leader.step();
        leader
    }

    /// It must not be refused.
    fn submit(&mut self, budget: u32) {
        self.correlation_ids += 1;
        let proposal = Proposal {
            caller: ReplyTo {
                gateway: 0,
                correlation_id: CorrelationId(self.correlation_ids),
                turn_claim: None,
            },
            idempotency_key: IdempotencyKey::new(
                RequestId { client: "c".into(), sequence: self.correlation_ids },
                0,
            ),
            deadline: LogTime::NEVER,
            budget,
            command: Command::Transact { transaction: Default::default(), pre_read: None },
        };
        let (gateway, mut effects) = (Peer::Gateway { region: Region(0), number: 0 }, Vec::new());
        self.sequencer.submit(
            gateway,
            vec![Submission::Proposal(proposal.into())],
            false,
            &mut effects,
        );
        assert!(effects.is_empty(), "{effects:?}");
    }

    /// Lets 5 ms pass, and gives the budgets in the blocks that were sealed.
    fn step(&mut self) -> Vec<u32> {
        self.now = self.now + Duration::from_millis(5);
        let mut effects = Vec::new();
        self.sequencer.tick(self.now, &mut self.disk, &mut effects);
        self.disk.flush(self.now, &mut effects);
        for effect in effects {
            if let Effect::Write { sync: Some(sync), .. } = effect {
                self.sequencer.group.on_synced(sync, &mut Vec::new());
            }
        }
        self.sequencer.tick(self.now, &mut self.disk, &mut Vec::new());
        let (blocks, mut budgets) = (self.sequencer.group.committed(), Vec::new());
        for block in blocks.between(std::mem::replace(&mut self.read, blocks.head()), blocks.head())
        {
            let proposals = records::read::<Block>(&block).proposals;
            let own = proposals.iter().map(|it| it.budget);
            assert_eq!(BlockHeader::of(&block).budget, own.clone().map(u64::from).sum());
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
