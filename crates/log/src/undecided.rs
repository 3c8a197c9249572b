//! The proposals that a sequencer's leader has queued or sealed, and that have no verdict yet.
//!
//! A gateway sends a new leader all that it awaits, and sends again whatever is slow. Logging those
//! copies would have every hub certify them, just when the cluster is short of time. So a leader
//! drops them: the first copy's verdict goes to the same caller.
//!
//! To forget a proposal early is safe, since certifiers give a copy the first one's outcome. To keep
//! one after its verdict would leave a gateway that has missed the verdict without an answer.

use std::collections::VecDeque;

use meridian_model::{Index, UnorderedMap};
use meridian_protocol::CorrelationId;
use meridian_protocol::flat::{FlatTransaction, PackedProposal};
use meridian_protocol::records::{self, Block, ReplyTo};
use meridian_replication::CommittedTape;

/// Past this many sealed proposals, the oldest are forgotten. It is seconds' worth at the peak.
const MOST_SEALED: usize = 1 << 16;
/// A new leader decodes the last blocks only up to these limits, so that taking office is quick
/// however far the verdicts are behind.
const INHERITED_BYTES: usize = 2 << 20;
const INHERITED_BLOCKS: usize = 1_024;

/// The gateway, its correlation id, and the budget. With a larger budget, it is a new attempt.
type Attempt = (u16, CorrelationId, u32);

fn attempt(caller: ReplyTo, budget: u32) -> Attempt {
    (caller.gateway, caller.correlation_id, budget)
}

#[derive(Default)]
pub(crate) struct Undecided {
    all: UnorderedMap<Attempt, ()>,
    /// Those that are in blocks, in order, each with its block.
    sealed: VecDeque<(Index, Attempt)>,
}

impl Undecided {
    /// Those that earlier leaders sealed after the block `decided`.
    pub(crate) fn inherit(blocks: CommittedTape<'_>, decided: Index) -> Self {
        let (mut inherited, mut bytes) = (Self::default(), 0);
        let latest = (decided.0..blocks.head().0).rev().map(|before| Index(before).next());
        for index in latest.take(INHERITED_BLOCKS) {
            let Some(block) = blocks.get(index).filter(|_| bytes < INHERITED_BYTES) else { break };
            bytes += block.len();
            let Block { proposals, .. } = records::read(&block);
            let (mut reader, mut rows) = (proposals.reader(), FlatTransaction::default());
            while let Some(proposal) = reader.next(&mut rows) {
                let attempt = attempt(proposal.caller, proposal.budget);
                inherited.all.insert(attempt, ());
                inherited.sealed.push_front((index, attempt));
            }
        }
        inherited
    }

    pub(crate) fn has_copy_of(&self, proposal: &PackedProposal) -> bool {
        self.all.get(&attempt(proposal.caller, proposal.budget)).is_some()
    }

    pub(crate) fn on_queued(&mut self, proposal: &PackedProposal) {
        self.all.insert(attempt(proposal.caller, proposal.budget), ());
    }

    pub(crate) fn on_sealed(&mut self, block: Index, proposal: &PackedProposal) {
        self.sealed.push_back((block, attempt(proposal.caller, proposal.budget)));
    }

    pub(crate) fn forget_through(&mut self, decided: Index) {
        while let Some(&(block, attempt)) = self.sealed.front()
            && (block <= decided || self.sealed.len() > MOST_SEALED)
        {
            self.sealed.pop_front();
            self.all.remove(&attempt);
        }
    }
}
