//! Whether an `invalid` was deserved, written from `docs/guide/api.md` and `limits.md`.
//!
//! It must be explained by something in the request. Otherwise a cluster could refuse whatever
//! it found hard, and pass.

use std::collections::BTreeSet;

use meridian_model::api::{At, Call, IdempotencyKey};
use meridian_model::query::KeyFilter;
use meridian_model::{
    Bookmark, Bucket, Condition, Edit, Position, Selection, Test, Transaction, Value, ValueRef,
    WriteIntent, WriteTarget, codec, limits,
};

use crate::checks::searches::for_each_word;
use crate::record::Frame;
use crate::{Setup, rules};

/// `frame` is of [`FrameKind::Invalid`](crate::record::FrameKind::Invalid).
pub(super) fn is_deserved(frame: &Frame<'_>, setup: &Setup<'_>) -> bool {
    // What cannot be read back nests too deeply.
    let Ok((call, bookmark)) = codec::decode::<(Call, Option<Bookmark>)>(frame.body.bytes()) else {
        return true;
    };
    let is_spoiled = bookmark.is_some_and(|bookmark| {
        let mut blocks = bookmark.unmerged.iter();
        bookmark.cluster != setup.cluster
            || blocks.any(|block| setup.destroyed.contains(&block.origin.region))
    });
    let request = Validity { setup, known: frame.head.sent_after() };
    // An encoding is longer than the keys, names and values in it, except for numbers.
    let is_large =
        codec::encoded_len(&call) > limits::REQUEST_BYTES / 2 || names(&call) > limits::PARTS;
    is_spoiled || is_large || !request.is_fit(&call)
}

/// How many attributes it names, with repeats. A plain write cannot come near the limit on those.
fn names(call: &Call) -> usize {
    let selected = |selection: &Selection| match selection {
        Selection::All => 0,
        Selection::Only(names) => names.len(),
    };
    match call {
        Call::Read { entities, .. } | Call::PipelinedRead { entities, .. } => {
            entities.iter().map(|(_, it)| selected(it)).sum()
        }
        Call::Transact { transaction: Transaction { reads, conditions, writes, .. }, .. } => {
            let edits = writes.iter().flat_map(|intent| &intent.edits);
            let copies = edits.clone().filter(|(_, edit)| matches!(edit, Edit::Copy(_))).count();
            let pointers =
                writes.iter().filter(|it| matches!(it.target, WriteTarget::From(_))).count();
            let tests = conditions.iter().flat_map(rules::tests).count();
            let read: usize = reads.iter().map(|read| selected(&read.attributes)).sum();
            read + tests + edits.count() + copies + pointers
        }
        _ => 0,
    }
}

struct Validity<'a> {
    setup: &'a Setup<'a>,
    /// Any position past this may have been in the future.
    known: Position,
}

impl Validity<'_> {
    fn is_fit(&self, call: &Call) -> bool {
        match call {
            Call::Write { idempotency_key, entity, changes, .. } => {
                let guarded = &self.setup.attributes.transactional;
                let values = changes.iter().filter_map(|(_, value)| value);
                // The record has no dates, so any time may have been too far ahead.
                id(idempotency_key.as_ref())
                    && changes.as_of().is_none_or(|as_of| !as_of.is_time)
                    && key(entity)
                    && edited(changes.iter().map(|(name, _)| name), 1)
                    && changes.iter().all(|(name, _)| !guarded.contains(name))
                    && values.into_iter().all(value)
            }
            Call::Transact { idempotency_key, transaction } => {
                id(idempotency_key.as_ref()) && self.can_run(transaction)
            }
            Call::Read { entities, at } | Call::PipelinedRead { entities, at, .. } => {
                (1..=limits::ENTITIES).contains(&entities.len())
                    && entities.iter().all(|(entity, names)| key(entity) && selected(names))
                    && entities.len().saturating_mul(self.setup.entity_bytes) < limits::ANSWER_BYTES
                    && self.is_past(*at)
            }
            Call::Search { search, limit, page: None, at } => {
                let (mut terms, indexed) = (search.equals.len(), &self.setup.attributes.indexed);
                for_each_word(&search.text, |_| terms += 1);
                let is_indexed = |it: &(_, Value)| indexed.contains(&it.0) && value(it.1.as_ref());
                (1..=limits::SEARCH_TERMS).contains(&terms)
                    && (search.text.is_empty() || terms > search.equals.len())
                    && search.equals.iter().all(is_indexed)
                    && page(*limit)
                    && self.is_past(*at)
            }
            Call::History { entity, limit, page: None, at } => {
                key(entity) && page(*limit) && self.is_past(*at)
            }
            Call::Scan { filter: only, after, limit, at, .. } => {
                filter(only)
                    && after.as_deref().is_none_or(key)
                    && page(*limit)
                    && self.is_past(*at)
            }
            Call::Events { filter: only, after, limit, .. } => {
                filter(only) && page(*limit) && *after <= Some(self.known)
            }
            Call::Stamp | Call::Verify { resume: None } => true,
            Call::Writes { .. } => unreachable!("they are recorded one by one"),
            // Tokens and recipes are opaque.
            Call::Search { .. } | Call::History { .. } => false,
            Call::Verify { .. } | Call::Import { .. } => false,
        }
    }

    fn is_past(&self, at: At) -> bool {
        !matches!(at, At::Exactly(position) | At::AtLeast(position) if position > self.known)
    }

    fn can_run(&self, transaction: &Transaction) -> bool {
        let Transaction { reads, conditions, writes, .. } = transaction;
        let tests: Vec<_> = conditions.iter().flat_map(rules::tests).collect();
        let counts = [reads.len(), tests.len(), writes.len()];
        let fetched = tests.len() + writes.iter().flat_map(rules::sources).count();
        counts != [0; 3]
            && counts.iter().all(|count| *count <= limits::ENTITIES)
            && fetched.saturating_mul(self.setup.entity_bytes) < limits::REQUEST_BYTES / 2
            && reads.iter().all(|read| {
                key(&read.entity) && selected(&read.attributes) && read.position <= self.known
            })
            && rules::needs(transaction).iter().all(|it| key(&it.entity) && name(&it.attribute))
            && conditions.iter().all(has_no_empty_group)
            && counts_its_writes_in_order(transaction)
            && tests.iter().all(|(_, test)| can_be_tested(test))
            && writes.iter().all(can_be_written)
            && writes
                .iter()
                .all(|it| it.set_as_of.is_none_or(|as_of| !as_of.is_time && !it.edits.is_empty()))
    }
}

fn counts_its_writes_in_order(Transaction { conditions, writes, .. }: &Transaction) -> bool {
    let counts = conditions.iter().filter_map(|condition| match condition {
        Condition::AfterWrites(count, _) => Some(*count as usize),
        _ => None,
    });
    counts.chain([writes.len()]).is_sorted()
}

fn has_no_empty_group(condition: &Condition) -> bool {
    match condition {
        Condition::Test(..) => true,
        Condition::All(parts) | Condition::Any(parts) | Condition::AfterWrites(_, parts) => {
            !parts.is_empty()
                && parts
                    .iter()
                    .all(|it| !matches!(it, Condition::AfterWrites(..)) && has_no_empty_group(it))
        }
    }
}

fn can_be_tested(test: &Test) -> bool {
    match test {
        Test::Absent | Test::Present | Test::Pending(None) => true,
        Test::Equals(other) | Test::NotEquals(other) | Test::Pending(Some(other)) => {
            value(other.as_ref())
        }
        Test::LessThan(bound)
        | Test::AtMost(bound)
        | Test::GreaterThan(bound)
        | Test::AtLeast(bound) => number(bound),
    }
}

fn can_be_written(WriteIntent { target, remove, edits, .. }: &WriteIntent) -> bool {
    let named = if let WriteTarget::Key(named) = target { Some(named) } else { None };
    named.is_none_or(|named| key(named))
        && edited(edits.iter().map(|(name, _)| name.as_str()), usize::from(!remove))
        && edits.iter().all(|(_, edit)| match edit {
            Edit::Set(set) => value(set.as_ref()),
            Edit::Add(amount) | Edit::ChainedAdd(amount) => named.is_some() && number(amount),
            Edit::Remove | Edit::Copy(_) => true,
        })
}

fn id(key: Option<&IdempotencyKey>) -> bool {
    key.is_none_or(|IdempotencyKey { id, settled_below, .. }| {
        (1..=limits::CLIENT_BYTES).contains(&id.client.len())
            && !id.client.starts_with('\0')
            && (*settled_below..u64::MAX).contains(&id.sequence)
    })
}

fn key(text: &str) -> bool {
    (1..=limits::KEY_BYTES).contains(&text.len())
}

fn name(text: &str) -> bool {
    (1..=limits::NAME_BYTES).contains(&text.len())
}

fn value(value: ValueRef<'_>) -> bool {
    value.size() <= limits::VALUE_BYTES && !matches!(value, ValueRef::Float(it) if !it.is_finite())
}

fn number(found: &Value) -> bool {
    matches!(found, Value::Integer(_) | Value::Float(_)) && value(found.as_ref())
}

fn page(limit: u32) -> bool {
    (1..=limits::PAGE).contains(&limit)
}

fn selected(selection: &Selection) -> bool {
    let Selection::Only(names) = selection else { return true };
    (1..=limits::ATTRIBUTES).contains(&names.len()) && names.iter().all(|it| name(it))
}

fn edited<'a>(mut names: impl Iterator<Item = &'a str>, least: usize) -> bool {
    let mut seen = BTreeSet::new();
    names.all(|it| name(it) && seen.insert(it))
        && (least..=limits::ATTRIBUTES).contains(&seen.len())
}

fn filter(KeyFilter { entity, prefix, buckets }: &KeyFilter) -> bool {
    entity.as_deref().is_none_or(key)
        && prefix.len() <= limits::KEY_BYTES
        && buckets.start < buckets.end
        && buckets.end <= Bucket::COUNT
}
