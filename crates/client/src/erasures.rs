//! Erasing entities, and repeating the erasures that a restore has undone.

use std::cmp::Reverse;

use meridian_model::api::At;
use meridian_model::erasure::ledger_key;
use meridian_model::{
    Erase, Erasure, Key, Outcome, Position, Read, Selection, Transaction, WriteIntent,
};

use crate::{Client, Error, Snapshot};

/// Every hub certifies a transaction whole, and other transactions wait behind it.
const ERASURES_AT_ONCE: usize = 100;
/// These transactions fail only by reaching the log late, or by meeting another erasure of their keys.
const ATTEMPTS: u32 = 3;

impl Client {
    /// Erases an entity, and returns the erasure's position. From there on the entity is absent, and
    /// its history begins with the erasure. A purge later removes its values from the cluster's files.
    ///
    /// A token needs the right to erase the key. To erase in a transaction, use [`erase`](crate::erase).
    pub async fn erase(&self, entity: impl Into<Key>) -> Result<Position, Error> {
        self.commit_erasures(vec![WriteIntent::erasure(entity, Erase::Now)]).await
    }

    /// Erases many entities, a hundred in each transaction. After an error, some may have been erased.
    /// Returns the last position, or `None` if there were no keys.
    pub async fn erase_many(&self, entities: &[Key]) -> Result<Option<Position>, Error> {
        let mut position = None;
        for keys in entities.chunks(ERASURES_AT_ONCE) {
            let writes = keys.iter().map(|key| WriteIntent::erasure(key.clone(), Erase::Now));
            position = Some(self.commit_erasures(writes.collect()).await?);
        }
        Ok(position)
    }

    /// What the [ledger](Client::erasures) has for each of these entities, in their order.
    pub async fn last_erasures(&self, entities: &[Key]) -> Result<Vec<Option<Erasure>>, Error> {
        let mut found = Vec::new();
        for keys in entities.chunks(ERASURES_AT_ONCE) {
            let records = self.read_ledger(keys.iter()).await?.entities;
            found.extend(records.iter().map(|(key, state)| Erasure::from_ledger(key, state)));
        }
        Ok(found)
    }

    /// Repeats those of these erasures that the cluster's [ledger](Client::erasures) lacks, with their
    /// dates, and returns how many entities that erased. It is safe to call again after an error. Only an
    /// administrator may give an erasure a date.
    ///
    /// An entity that was erased at the same position or a later one is left alone, since it may have been
    /// written since. For the erasures of a cluster that was restored from this one, ask
    /// [`Repeats`](meridian_model::Repeats) first.
    pub async fn erase_again(&self, erasures: &[Erasure]) -> Result<usize, Error> {
        let mut last = Vec::from_iter(erasures);
        last.sort_by_key(|it| (&it.entity, Reverse(it.position)));
        last.dedup_by_key(|it| &it.entity);
        let mut erased = 0;
        for part in last.chunks(ERASURES_AT_ONCE) {
            erased += self.repeat(part).await?;
        }
        Ok(erased)
    }

    /// It commits only if the ledger is as it was read, so an earlier try that arrives late erases nothing.
    async fn repeat(&self, erasures: &[&Erasure]) -> Result<usize, Error> {
        for attempts in 1.. {
            let Snapshot { position, entities, .. } =
                self.read_ledger(erasures.iter().map(|it| &it.entity)).await?;
            let mut transaction = Transaction::default();
            for (listed, (entity, state)) in erasures.iter().zip(entities) {
                if Erasure::from_ledger(&entity, &state)
                    .is_none_or(|own| own.position < listed.position)
                {
                    let again = Erase::Again(listed.erased_at);
                    transaction.reads.push(Read { entity, attributes: Selection::All, position });
                    transaction.writes.push(WriteIntent::erasure(listed.entity.clone(), again));
                }
            }
            let erased = transaction.writes.len();
            if erased == 0 {
                return Ok(0);
            }
            match self.commit(transaction).await? {
                Outcome::Committed { .. } => return Ok(erased),
                last if attempts == ATTEMPTS => return Err(Error::Contended { attempts, last }),
                _ => {}
            }
        }
        unreachable!("the last attempt returns")
    }

    async fn read_ledger(&self, entities: impl Iterator<Item = &Key>) -> Result<Snapshot, Error> {
        let records = Vec::from_iter(entities.map(|entity| (ledger_key(entity), Selection::All)));
        self.read(records, At::Latest).await
    }

    async fn commit_erasures(&self, writes: Vec<WriteIntent>) -> Result<Position, Error> {
        let transaction = Transaction { writes, ..Transaction::default() };
        for attempts in 1.. {
            match self.commit(transaction.clone()).await? {
                Outcome::Committed { position } => return Ok(position),
                last if attempts == ATTEMPTS => return Err(Error::Contended { attempts, last }),
                _ => {}
            }
        }
        unreachable!("the last attempt returns")
    }
}
