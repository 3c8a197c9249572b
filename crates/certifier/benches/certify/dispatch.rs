//! Blocks of dispatchers' transactions, beside the key hashes of depots' plain writes.

use meridian_model::api::IdempotencyKey;
use meridian_model::*;
use meridian_protocol::CorrelationId;
use meridian_protocol::records::*;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

const CLIENTS: usize = 9_000;
const SHIPMENTS: u64 = 420_000_000;

pub(crate) struct Dispatchers {
    rng: Pcg64Mcg,
    sequences: Vec<u64>,
    /// They test that the slot is free, instead of reading it.
    use_conditions: bool,
}

impl Dispatchers {
    pub(crate) fn new(use_conditions: bool) -> Self {
        Self { rng: Pcg64Mcg::seed_from_u64(1), sequences: vec![1_000; CLIENTS], use_conditions }
    }

    /// Each transaction has read at one of the `snapshots`.
    pub(crate) fn block(
        &mut self,
        attributes: &Attributes,
        (transactions, writes): (usize, u64),
        snapshots: &[Position],
    ) -> Block {
        let proposals = Vec::from_iter((0..transactions).map(|_| {
            let snapshot = snapshots[self.rng.random_range(0..snapshots.len())];
            self.proposal(attributes, snapshot)
        }));
        let keys = (0..writes).map(|_| KeyHash::of(self.key("shipment", SHIPMENTS).as_bytes()));
        let from = StripeLength::default();
        let (bytes, each) = (260 * writes, 6 * writes);
        let to = StripeLength { writes: StripeOffset(writes), bytes, attributes: each, ..from };
        Block {
            growth: vec![StripeGrowth { stripe: Stripe(0), from, to }],
            keys: vec![keys.collect()],
            budget: proposals.iter().map(|it| u64::from(it.budget)).sum(),
            proposals: Proposals::pack(proposals, attributes),
            ..Block::default()
        }
    }

    fn key(&mut self, kind: &str, count: u64) -> Key {
        format!("{kind}/{}", self.rng.random_range(0..count)).into()
    }

    /// Moves a container to another slot, and puts up to two shipments on a truck. One in twenty
    /// wants a popular container, the most popular of which is wanted about as often as the next two.
    fn transaction(&mut self, position: Position) -> Transaction {
        let container = match self.rng.random_bool(0.05) {
            true => format!("container/{}", 1e4_f64.powf(self.rng.random()) as u64).into(),
            false => self.key("container", 20_000_000),
        };
        let [slot, old] = [(); 2].map(|()| self.key("slot", 320_000_000));
        let read = |entity: &Key, name: &str| Read {
            entity: entity.clone(),
            attributes: Selection::only([name]),
            position,
        };
        let write = |entity: &Key, name: &str, edit| WriteIntent {
            target: WriteTarget::Key(entity.clone()),
            remove: false,
            edits: vec![(name.into(), edit)],
            set_as_of: None,
            erase: None,
        };
        let writes = vec![
            write(&old, "holder", Edit::Remove),
            write(&slot, "holder", Edit::Set(container.clone().into())),
            write(&container, "slot", Edit::Set(slot.clone().into())),
        ];
        let reads = vec![read(&container, "slot")];
        let mut transaction = Transaction { reads, writes, ..Transaction::default() };
        if self.use_conditions {
            transaction.conditions.push(Condition::Test(Field::new(slot, "holder"), Test::Absent));
        } else {
            transaction.reads.push(read(&slot, "holder"));
        }
        for _ in 0..self.rng.random_range(0..3) {
            let shipment = self.key("shipment", SHIPMENTS);
            transaction.reads.push(read(&shipment, "status"));
            transaction.writes.push(write(&shipment, "truck", Edit::Set("truck/12345".into())));
        }
        transaction
    }

    fn proposal(&mut self, attributes: &Attributes, position: Position) -> Proposal {
        let (transaction, client) = (self.transaction(position), self.rng.random_range(0..CLIENTS));
        self.sequences[client] += 1;
        let sequence = self.sequences[client];
        let id =
            RequestId { client: format!("dispatch-{client}-5f0c9e27a1b2c3d4").into(), sequence };
        let extent = LogExtent { position, ..LogExtent::default() };
        let idempotency_key = IdempotencyKey {
            fingerprint: Fingerprint::of_transaction(&id, &transaction),
            stamp: Some(Stamp { extent, ..Stamp::default() }),
            ..IdempotencyKey::new(id, sequence - 4)
        };
        let pre_read = self.use_conditions.then(|| PreRead {
            position,
            inputs: vec![None.into()],
            overtaken: None,
        });
        let correlation_id = CorrelationId(self.rng.random());
        Proposal {
            caller: ReplyTo { gateway: 1, correlation_id, turn_claim: None },
            idempotency_key,
            deadline: LogTime::NEVER,
            budget: Proposal::budget_for(attributes, &transaction, pre_read.as_ref()),
            command: Command::Transact { transaction, pre_read },
        }
    }
}
