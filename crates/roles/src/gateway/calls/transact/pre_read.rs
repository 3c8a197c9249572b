//! The pre-read: what a gateway looks up in the key-value store before it submits a transaction.
//!
//! The certifier remembers only seconds of the log. The store supplies the rest: the values that
//! conditions start from, and whatever has overtaken an old read since it was made. The gateway
//! only reports what it found. Even a doomed transaction goes to the certifier, because it may be
//! the resend of one that committed.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::api::Error;
use meridian_model::query::{CellRef, EntityState, Query, QueryAnswer};
use meridian_model::{
    Cluster, Conflict, FieldRef, Marked, Position, Read, Selection, Shard, StoreKind, Transaction,
    Value, ValueRef, limits,
};
use meridian_protocol::records::PreRead;
use smallvec::SmallVec;

use crate::gateway::log::Offer;
use crate::gateway::stores::plans::{self, GetLayout};
use crate::gateway::stores::{QueryTarget, ShardParts};

/// Gets the inputs, an entity at a time. If any read is from before `fresh_from`, it also asks what
/// has overtaken each. A transaction that needs neither has no parts.
pub(super) fn plan(
    cluster: &Cluster,
    transaction: &Transaction,
    fresh_from: Position,
) -> (GetLayout, ShardParts) {
    let fields = transaction.inputs();
    let inputs = by_entity(&fields).map(|fields| {
        (fields[0].entity.clone(), Selection::only(fields.iter().map(|it| it.attribute.clone())))
    });
    let (layout, mut parts) = plans::plan_get(cluster, StoreKind::Kv, &Vec::from_iter(inputs));
    if transaction.reads.iter().any(|read| read.position < fresh_from) {
        parts.extend(plan_conflicts(cluster, without_repeats(&transaction.reads)));
    }
    (layout, parts)
}

/// The pre-read of a chain's link, if its reader's snapshot has all that it needs. The whole chain
/// waits for each link, and asking a store again would double that wait.
pub(super) fn from_offer(
    transaction: &Transaction,
    Offer { entity, position, cells, .. }: &Offer,
    fresh_from: Position,
) -> Option<PreRead> {
    let is_recent = |seen| (fresh_from..=*position).contains(&seen);
    let needs_no_recheck = transaction.searches.is_empty()
        && transaction.positions().chain([*position]).all(is_recent);
    let input = |field: &FieldRef<'_>| {
        let cell =
            cells.iter().find(|it| field.entity == entity && *field.attribute == it.attribute)?;
        Some(Marked { value: cell.value.clone(), mark: cell.mark })
    };
    let inputs = transaction.inputs().iter().map(input).collect::<Option<_>>()?;
    needs_no_recheck.then_some(PreRead { position: *position, inputs, overtaken: None })
}

/// Asks what has overtaken these reads.
pub(super) fn plan_conflicts(
    cluster: &Cluster,
    reads: Vec<Read>,
) -> impl Iterator<Item = (QueryTarget, Query)> {
    let mut shards = BTreeMap::<Shard, Vec<Read>>::new();
    for read in reads {
        shards.entry(cluster.shard_of(StoreKind::Kv, &read.entity)).or_default().push(read);
    }
    shards
        .into_iter()
        .map(|(shard, reads)| (QueryTarget::AnyCopy(StoreKind::Kv, shard), Query::Conflicts(reads)))
}

/// Whatever overtakes a read also overtakes an older one of the same thing. Without the repeats, a
/// store's work is bounded by the size of what was read.
fn without_repeats(reads: &[Read]) -> Vec<Read> {
    let mut oldest_first = Vec::from_iter(reads);
    oldest_first.sort_by_key(|read| read.position);
    let mut seen = BTreeSet::new();
    let distinct = oldest_first.into_iter().filter_map(|Read { entity, attributes, position }| {
        let attributes = match attributes {
            Selection::All => seen.insert((entity, None)).then_some(Selection::All)?,
            Selection::Only(names) => {
                let new = names.iter().filter(|name| seen.insert((entity, Some(*name))));
                Selection::only(new.cloned())
            }
        };
        Some(Read { entity: entity.clone(), attributes, position: *position })
    });
    distinct.collect()
}

/// From the answers to [`plan`], whose get had these `parts`. `None` if the inputs are too large to
/// attach.
pub(super) fn gather(
    transaction: &Transaction,
    position: Position,
    parts: &[u16],
    mut answers: Vec<QueryAnswer>,
) -> Result<Option<PreRead>, Error> {
    let gets = parts.iter().max().map_or(0, |last| usize::from(*last) + 1);
    let overtaken = overtaken(answers.split_off(gets))?;
    let inputs = inputs(transaction, &plans::entities(parts, answers)?);
    Ok(inputs.map(|inputs| PreRead { position, inputs, overtaken }))
}

fn inputs(transaction: &Transaction, found: &[EntityState]) -> Option<Vec<Marked<Value>>> {
    let fields = transaction.inputs();
    let (mut inputs, mut room) = (Vec::with_capacity(fields.len()), limits::REQUEST_BYTES);
    for (fields, state) in by_entity(&fields).zip(found) {
        let cells = NamedCells::of(state);
        for field in fields {
            let (.., value, mark) = cells.get(field.attribute).unwrap_or_default();
            room = room.checked_sub(value.map_or(0, ValueRef::size))?;
            inputs.push(Marked { value: value.map(ValueRef::to_owned), mark });
        }
    }
    Some(inputs)
}

/// Where a re-check cannot be completed the reads keep their age, and will probably expire.
pub(super) fn overtaken(answers: Vec<QueryAnswer>) -> Result<Option<Vec<Conflict>>, Error> {
    let mut all = (!answers.is_empty()).then(Vec::new);
    for answer in answers {
        let QueryAnswer::Conflicts(found) = answer else { return Err(plans::mismatch()) };
        all = all.zip(found).map(|(mut all, found)| {
            all.extend(found);
            all
        });
    }
    Ok(all.map(Conflict::latest))
}

fn by_entity<'a, 'b>(fields: &'a [FieldRef<'b>]) -> impl Iterator<Item = &'a [FieldRef<'b>]> {
    fields.chunk_by(|a, b| a.entity == b.entity)
}

/// The cells of an entity that were asked for by name, in that order.
struct NamedCells<'a>(SmallVec<[CellRef<'a>; 4]>);

impl<'a> NamedCells<'a> {
    fn of(state: &'a EntityState) -> Self {
        let mut cells: SmallVec<[_; 4]> = state.cell_refs().collect();
        cells.sort_unstable_by_key(|(name, ..)| *name);
        Self(cells)
    }

    fn get(&self, attribute: &str) -> Option<CellRef<'a>> {
        Some(self.0[self.0.binary_search_by_key(&attribute, |(name, ..)| name).ok()?])
    }
}
