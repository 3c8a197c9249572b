//! Deals rows into partitions by key, and cuts each partition's writes into calls.
//!
//! All the rows of one key are in one partition, in the files' order, so the last wins. Given the
//! same rows and the same starting point, the calls are the same: a resumed import relies on that.

use std::num::NonZeroU32;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use foldhash::HashSet;
use itertools::Itertools;
use meridian_model::api::{Ack, PlainWrite};
use meridian_model::{Attributes, Bucket, Changes, Key, ValueRef, limits};
use tokio::sync::mpsc;

use super::source::{Row, RowResult};
use crate::Observer;

/// Each has one call in flight. Together they fill a round trip between regions, and no more than
/// a gateway's queue.
pub(super) const PARTITIONS: usize = 32;
/// Every hub certifies a transaction whole, and other transactions wait behind it.
const TRANSACTION_WRITES: usize = 100;
/// What an unsettled id takes of its holder's quota.
const ID_BYTES: usize = 32;

/// The ids in flight take at most a quarter of the quota, or they could push each other out.
pub(super) fn call_writes(ids_kib: Option<NonZeroU32>) -> usize {
    let quota = ids_kib.map_or(usize::MAX, |kib| (kib.get() as usize) << 10);
    (quota / 4 / ID_BYTES / PARTITIONS).clamp(TRANSACTION_WRITES, limits::ENTITIES)
}

#[derive(Clone, Copy, Default)]
pub(super) struct WriteSize {
    pub names: usize,
    bytes: usize,
    /// It sets a `transactional` attribute.
    pub needs_transaction: bool,
    /// It must lose to newer writes, which no transaction does.
    must_yield: bool,
}

impl WriteSize {
    fn plus(self, other: Self) -> Self {
        Self {
            names: self.names + other.names,
            bytes: self.bytes + other.bytes,
            needs_transaction: self.needs_transaction || other.needs_transaction,
            must_yield: self.must_yield || other.must_yield,
        }
    }
}

pub(super) struct SizedWrite {
    write: PlainWrite,
    pub size: WriteSize,
}

/// What one call carries.
#[derive(Default)]
pub(super) struct Batch {
    pub writes: Vec<PlainWrite>,
    /// The places of those that are not to be sent. They keep their places, since a later run may
    /// withhold others, and must cut the same batches.
    pub withheld: Vec<usize>,
    pub size: WriteSize,
    /// The rows whose last write it has.
    pub rows: u64,
    /// Of its first writes, as many as a transaction may have.
    entities: HashSet<Key>,
}

struct Partition {
    queue: mpsc::Sender<Batch>,
    open: Batch,
    /// How many of the writes to come an earlier run has made.
    to_skip: u64,
}

pub(super) struct Batcher {
    attributes: Attributes,
    partitions: Vec<Partition>,
    call_writes: usize,
    observer: Arc<dyn Observer>,
}

impl Batcher {
    pub(super) fn new(
        attributes: Attributes,
        queues: Vec<mpsc::Sender<Batch>>,
        acked: [u64; PARTITIONS],
        call_writes: usize,
        observer: Arc<dyn Observer>,
    ) -> Self {
        let partition = |(queue, to_skip)| Partition { queue, open: Batch::default(), to_skip };
        let partitions = queues.into_iter().zip(acked).map(partition).collect();
        Self { attributes, partitions, call_writes, observer }
    }

    /// A row's writes, all valid: one, unless it has several marks or is more than a write may carry.
    pub(super) fn writes_of(&self, parts: Vec<Row>) -> RowResult<Vec<SizedWrite>> {
        parts.into_iter().map(|part| self.writes_of_part(part)).flatten_ok().collect()
    }

    fn writes_of_part(&self, Row { entity, changes }: Row) -> RowResult<Vec<SizedWrite>> {
        let as_of = changes.as_of();
        let empty = WriteSize { bytes: entity.len(), ..WriteSize::default() };
        let fits =
            |it: WriteSize| it.names <= limits::ATTRIBUTES && it.bytes <= limits::REQUEST_BYTES;
        let mut sizes = Vec::<WriteSize>::new();
        for (name, value) in changes.iter() {
            let bytes = name.len() + value.map_or(0, ValueRef::size);
            let needs_transaction = self.attributes.is_transactional(name);
            let must_yield = as_of.is_some() && !needs_transaction;
            let one = WriteSize { names: 1, bytes, needs_transaction, must_yield };
            let open = sizes.pop_if(|last| fits(last.plus(one)));
            sizes.push(open.unwrap_or(empty).plus(one));
        }
        let (is_whole, mut rest) = (sizes.len() == 1, changes.iter());
        let write = |size: WriteSize| {
            let changes = match is_whole {
                true => changes.clone(),
                false => Changes::from_iter(rest.by_ref().take(size.names)).with_as_of(as_of),
            };
            let write = PlainWrite { idempotency_key: None, entity: entity.clone(), changes };
            // With no attribute listed as transactional, since those will go in a transaction.
            let checked = write.clone().into_call(Ack::Global).validate(&Attributes::default());
            checked.map(|()| SizedWrite { write, size }).map_err(|error| error.message)
        };
        sizes.into_iter().map(write).collect()
    }

    /// Takes one row's writes. It blocks while their partition's queue is full.
    pub(super) fn push(&mut self, writes: Vec<SizedWrite>, is_withheld: bool) -> Result<()> {
        let nth = Bucket::of(&writes[0].write.entity).part(PARTITIONS as u16);
        let partition = &mut self.partitions[usize::from(nth)];
        let skipped = partition.to_skip.min(writes.len() as u64);
        partition.to_skip -= skipped;
        if skipped == writes.len() as u64 {
            self.observer.advance(1);
            return Ok(());
        }
        for SizedWrite { write, size } in writes.into_iter().skip(skipped as usize) {
            if !partition.open.has_room_for(&write.entity, size, self.call_writes) {
                partition.flush()?;
            }
            partition.open.size = partition.open.size.plus(size);
            if partition.open.writes.len() < TRANSACTION_WRITES {
                partition.open.entities.insert(write.entity.clone());
            }
            partition.open.withheld.extend(is_withheld.then_some(partition.open.writes.len()));
            partition.open.writes.push(write);
        }
        partition.open.rows += 1;
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<()> {
        self.partitions.retain(|partition| !partition.open.writes.is_empty());
        self.partitions.iter_mut().try_for_each(Partition::flush)
    }
}

impl Batch {
    fn has_room_for(&self, entity: &Key, write: WriteSize, call_writes: usize) -> bool {
        let WriteSize { names, bytes, needs_transaction, must_yield } = self.size.plus(write);
        let most = if needs_transaction { TRANSACTION_WRITES } else { call_writes };
        // A transaction is one change to each entity, so of two rows its history would have one.
        let repeats = || self.entities.len() < self.writes.len() || self.entities.contains(entity);
        !(needs_transaction && (must_yield || repeats()))
            && self.writes.len() < most
            && names <= limits::PARTS
            && bytes <= limits::REQUEST_BYTES
    }
}

impl Partition {
    fn flush(&mut self) -> Result<()> {
        assert!(!self.open.writes.is_empty(), "any one write fits in a call");
        let sent = self.queue.blocking_send(std::mem::take(&mut self.open));
        sent.map_err(|_| anyhow!("the import has stopped"))
    }
}
