//! Reads a block's proposals a few at a time, and fetches what certifying them will touch.
//!
//! Much of a verdict's time would go on cache misses. In a tight loop they overlap.

use meridian_model::Key;
use meridian_model::api::IdempotencyKey;
use meridian_protocol::flat::{FlatProposal, FlatTarget, FlatTransaction, Rows};
use meridian_protocol::records::ProposalReader;

use crate::outcomes::Outcomes;
use crate::recent::{PrefetchPlan, RecentWrites};

/// So many fit in a core's L1 cache, and in [`Rows`].
const PROPOSALS: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct Upcoming<'a, 'b> {
    pub proposal: &'b FlatProposal<'a>,
    pub key: &'b IdempotencyKey,
    pub transaction: &'b FlatTransaction<'a>,
}

/// The buffers that outlast a fold.
#[derive(Debug, Default)]
pub(crate) struct LookaheadMemory {
    keys: Vec<IdempotencyKey>,
    spare_names: Vec<Key>,
    plan: PrefetchPlan,
}

pub(crate) struct Lookahead<'a, 'm> {
    proposals: Rows<FlatProposal<'a>>,
    transactions: [FlatTransaction<'a>; PROPOSALS],
    memory: &'m mut LookaheadMemory,
}

impl<'a, 'm> Lookahead<'a, 'm> {
    pub(crate) fn new(memory: &'m mut LookaheadMemory) -> Self {
        Self { proposals: Rows::new(), transactions: Default::default(), memory }
    }

    /// Moves on to the next few proposals, and returns whether there were any.
    pub(crate) fn refill(
        &mut self,
        reader: &mut ProposalReader<'a>,
        recent: &RecentWrites,
        outcomes: &Outcomes,
    ) -> bool {
        let LookaheadMemory { keys, spare_names, plan } = self.memory;
        spare_names.extend(keys.drain(..).map(|key| key.id.client));
        self.proposals.clear();
        for transaction in &mut self.transactions {
            let Some(proposal) = reader.next(transaction) else { break };
            keys.push(proposal.key.to_key(spare_names.pop().unwrap_or_default()));
            self.proposals.push(proposal);
            transaction.dependencies().for_each(|it| recent.plan_search(it, plan));
            for intent in &transaction.intents {
                if let FlatTarget::Key(entity) = intent.target {
                    recent.plan_write(
                        entity,
                        transaction.edits(intent).iter().map(|it| it.0),
                        plan,
                    );
                }
            }
        }
        recent.prefetch(plan);
        outcomes.table.prefetch(keys);
        !keys.is_empty()
    }

    pub(crate) fn upcoming(&self) -> impl Iterator<Item = Upcoming<'a, '_>> {
        let all = self.proposals.iter().zip(&self.memory.keys).zip(&self.transactions);
        all.map(|((proposal, key), transaction)| Upcoming { proposal, key, transaction })
    }
}
