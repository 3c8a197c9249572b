//! Works out what a call needs of each [resource](meridian_flow::Resource). Operators' calls claim
//! nothing, and so are never held back. A watch claims only for the values that it reads.

use meridian_flow::{Claim, Class, Resource, Shared, work};
use meridian_model::api::{Ack, Call, PlainWrite};
use meridian_model::query::QueryBudget;
use meridian_model::shedding::Priority;
use meridian_model::{Attributes, Edit, Transaction, ValueRef, cost};
use meridian_protocol::records::Proposal;

use crate::gateway::stores::{QueryTarget, ShardParts, first_budget};

/// About what a write weighs in the conflict window, and in a batch, besides its own bytes.
const WINDOW_OVERHEAD: usize = 176;
const BATCH_OVERHEAD: usize = 32;
/// This much of a plain write does not count as in flight.
const USUAL_BYTES: usize = 256;
/// Nor does any of a write of up to this size. Ordinary ones go by rates and by the shedding level alone.
const ORDINARY_BYTES: usize = 1 << 10;

/// What a write or a transaction gives the log and the stores to do.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ChangeWork {
    /// Its [cost]. A transaction's rises with what it finds.
    pub cost: usize,
    /// The plain writes in it, their size, and whether they are acked before they leave the region.
    writes: usize,
    bytes: usize,
    is_regional: bool,
    kv: f64,
    terms: f64,
    /// It copies values, or text, whose size shows only in its cost.
    copies: bool,
    copies_text: bool,
}

impl ChangeWork {
    pub(crate) fn of_writes(writes: &[PlainWrite], ack: Ack, attributes: &Attributes) -> Self {
        let mut it = Self { is_regional: ack == Ack::Regional, ..Self::default() };
        for PlainWrite { entity, changes, .. } in writes {
            it.bytes += entity.len() + changes.as_bytes().len();
            it.cost = cost::MAX_COST.min(it.cost + cost::write(attributes, entity, changes));
            it.writes += 1;
            it.kv += work::kv_write(changes.as_bytes().len());
            it.terms += work::index_write(attributes, changes);
        }
        it
    }

    pub(crate) fn of_transaction(transaction: &Transaction, attributes: &Attributes) -> Self {
        let cost = Proposal::budget_for(attributes, transaction, None) as usize;
        let mut it = Self { cost, ..Self::default() };
        for write in &transaction.writes {
            let mut bytes = 0;
            for (name, edit) in &write.edits {
                let value = if let Edit::Set(value) = edit { Some(value.as_ref()) } else { None };
                bytes += name.len() + value.map_or(0, ValueRef::size);
                it.terms += work::terms(attributes, name, value);
                it.copies |= matches!(edit, Edit::Copy(_));
                it.copies_text |= matches!(edit, Edit::Copy(_)) && attributes.is_text(name);
            }
            it.kv += work::kv_write(bytes);
            it.terms += work::WRITE_AT_INDEX + work::index_removal(attributes, write.remove);
        }
        it
    }

    pub(super) fn has_writes(&self) -> bool {
        self.kv > 0.0
    }

    fn class(&self) -> Class {
        match self.writes {
            _ if self.cost >= cost::HEAVY_CHANGE => Class::Bulk,
            0 => Class::Transaction,
            _ => Class::Write,
        }
    }

    /// All that the change needs, if it is first to ask the stores for these `parts`.
    pub(crate) fn claim(&self, parts: &ShardParts) -> Claim {
        let (mut claim, reads) = claim_reads(self.class(), parts);
        let Self { cost, writes, mut kv, mut terms, copies, copies_text, .. } = *self;
        kv += if copies { work::kv_write(cost) } else { 0.0 };
        terms += if copies_text { (cost / cost::ATTRIBUTE_OVERHEAD) as f64 } else { 0.0 };
        let (at_hubs, at_cores, bytes) = match writes {
            0 => (1.0, work::TRANSACTION_AT_CORES, cost),
            _ => (writes as f64 * work::WRITE_AT_HUB, 0.0, self.bytes),
        };
        let logged = (bytes + writes * BATCH_OVERHEAD) as f64;
        let needs = [
            (Shared::Cores, at_cores + reads + kv),
            (Shared::IndexApply, terms),
            (Shared::KvApply, kv),
            (Shared::Hubs, at_hubs),
            (Shared::Stripes, writes.max(1) as f64),
            (Shared::ConflictWindow, (bytes + writes * WINDOW_OVERHEAD) as f64),
            (Shared::BulkLink, logged),
            (Shared::Link, if self.is_regional { logged } else { 0.0 }),
        ];
        needs
            .into_iter()
            .for_each(|(resource, amount)| claim.add(Resource::Shared(resource), amount));
        self.add_place_in_flight(&mut claim);
        claim
    }

    /// All that the change needs if it has been admitted before, and has made way.
    pub(crate) fn claim_place_in_flight(&self) -> Claim {
        let mut claim = Claim::new(self.class());
        self.add_place_in_flight(&mut claim);
        claim
    }

    /// A light transaction's cost is mostly overhead, and about four times its size.
    fn add_place_in_flight(&self, claim: &mut Claim) {
        let bytes = match claim.class() {
            Class::Transaction => USUAL_BYTES / 2 + self.cost / 4,
            Class::Write if self.bytes > ORDINARY_BYTES => self.bytes - USUAL_BYTES,
            Class::Read | Class::Write => 0,
            Class::Bulk => self.cost,
        };
        let size = cost::change_class(self.cost).map(|size| size as u8);
        claim.add(Resource::InFlight(size), bytes as f64);
    }
}

/// About what a call at this priority will take of the cores, with the rest of its transaction.
pub(super) fn work_at_cores(call: &Call, priority: Priority) -> f64 {
    match priority {
        Priority::Write => {
            call.plain_writes().map(|(.., it)| work::kv_write(it.as_bytes().len())).sum()
        }
        Priority::Get => work::READ_AT_CORES,
        Priority::Transaction => {
            work::READ_AT_CORES + work::TRANSACTION_AT_CORES + work::kv_write(0)
        }
    }
}

/// All that a read of these `parts` needs.
pub(crate) fn read_claim(parts: &ShardParts) -> Claim {
    let (mut claim, at_cores) = claim_reads(Class::Read, parts);
    claim.add(Resource::Shared(Shared::Cores), at_cores);
    claim
}

/// A claim on the shards of these `parts`, and the parts' work at the cores. A costly query waits
/// for one of the stores' slots instead.
fn claim_reads(class: Class, parts: &ShardParts) -> (Claim, f64) {
    let mut claim = Claim::new(class);
    for (target, query) in parts {
        if let (&QueryTarget::AnyCopy(kind, shard), QueryBudget::Light) =
            (target, first_budget(query))
        {
            claim.add(Resource::Reads(kind, shard), 1.0);
        }
    }
    (claim, parts.len() as f64 * work::READ_AT_CORES)
}
