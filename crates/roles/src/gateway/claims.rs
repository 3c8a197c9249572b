//! What a call needs of each [resource](meridian_flow::Resource).

use meridian_flow::{Claim, Class, Resource, Shared, work};
use meridian_model::api::{Ack, Call};
use meridian_model::query::QueryBudget;
use meridian_model::{Attributes, Edit, ValueRef, cost};
use meridian_protocol::records::Proposal;

use super::Task;
use super::queries::{QueryTarget, first_budget};
use super::reading::ShardParts;

/// About what a write weighs in the conflict window, and in a batch, besides its own bytes.
const WINDOW_OVERHEAD: usize = 176;
const BATCH_OVERHEAD: usize = 32;
/// This much of a plain write does not count as in flight, so ordinary ones go by rates alone.
const USUAL_BYTES: usize = 256;

/// What a write or a transaction gives the log and the stores to do.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ChangeWork {
    /// Its [cost]. A transaction's rises with what it finds.
    pub(super) cost: usize,
    /// The plain writes in it.
    writes: usize,
    kv: f64,
    terms: f64,
    /// It copies values, or text, whose size shows only in its cost.
    copies: bool,
    copies_text: bool,
}

impl ChangeWork {
    pub(super) fn of(call: &Call, attributes: &Attributes) -> Self {
        let mut it = Self::default();
        for (_, entity, changes) in call.plain_writes() {
            it.cost = cost::MAX_COST.min(it.cost + cost::write(attributes, entity, changes));
            it.writes += 1;
            it.kv += work::kv_write(changes.as_bytes().len());
            it.terms += work::index_write(attributes, changes);
        }
        let Call::Transact { transaction, .. } = call else { return it };
        it.cost = Proposal::budget_for(attributes, transaction, None) as usize;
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
}

impl Task {
    /// `None` for watches and operators' calls, which are never held back.
    pub(super) fn class(&self) -> Option<Class> {
        match self.call {
            Call::Events { .. } | Call::Verify { .. } | Call::Import { .. } | Call::Stamp => None,
            _ if self.work.cost >= cost::HEAVY_CHANGE => Some(Class::Bulk),
            Call::Transact { .. } => Some(Class::Transaction),
            Call::Write { .. } | Call::Writes { .. } => Some(Class::Write),
            _ => Some(Class::Read),
        }
    }

    /// All that it needs, if it is to ask the stores for these `parts`. A costly query waits for
    /// [a slot](super::slots) instead.
    pub(super) fn claim(&self, class: Class, parts: &ShardParts) -> Claim {
        let mut claim = Claim::new(class);
        for (target, query) in parts {
            if let (&QueryTarget::AnyCopy(kind, shard), QueryBudget::Light) =
                (target, first_budget(query))
            {
                claim.add(Resource::Reads(kind, shard), 1.0);
            }
        }
        let reads = parts.len() as f64 * work::READ_AT_CORES;
        if class == Class::Read {
            claim.add(Resource::Shared(Shared::Cores), reads);
            return claim;
        }
        let ChangeWork { cost, writes, mut kv, mut terms, copies, copies_text } = self.work;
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
            (Shared::Link, if self.call.ack() == Some(Ack::Regional) { logged } else { 0.0 }),
        ];
        needs
            .into_iter()
            .for_each(|(resource, amount)| claim.add(Resource::Shared(resource), amount));
        self.claim_place_in_flight(class, &mut claim);
        claim
    }

    /// A light transaction's cost is mostly overhead, and about four times its size.
    pub(super) fn claim_place_in_flight(&self, class: Class, claim: &mut Claim) {
        let bytes = match class {
            Class::Transaction => USUAL_BYTES / 2 + self.work.cost / 4,
            Class::Read => 0,
            Class::Write => self.bytes.saturating_sub(USUAL_BYTES),
            Class::Bulk => self.work.cost,
        };
        let size = cost::change_class(self.work.cost).map(|size| size as u8);
        claim.add(Resource::InFlight(size), bytes as f64);
    }
}
