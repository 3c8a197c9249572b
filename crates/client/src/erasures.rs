//! Erasing entities, and repeating the erasures that a restore has undone.

use std::collections::BTreeMap;

use meridian_model::api::At;
use meridian_model::erasure::ledger_key;
use meridian_model::{Erase, Erasure, Key, Outcome, Position, Selection, Transaction, WriteIntent};

use crate::{Client, Error};

/// Every hub certifies a transaction whole, and other transactions wait behind it.
const ERASURES_AT_ONCE: usize = 100;
/// A transaction that reads nothing fails only by reaching the log late.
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

    /// Repeats those of these erasures that the cluster's [ledger](Client::erasures) lacks, with their
    /// dates, and returns how many entities that erased. It is safe to call again after an error.
    ///
    /// An entity whose erasure the cluster has is left alone, since it may have been written since.
    pub async fn erase_again(&self, erasures: &[Erasure]) -> Result<usize, Error> {
        let mut by_entity = BTreeMap::<&Key, Vec<&Erasure>>::new();
        erasures.iter().for_each(|it| by_entity.entry(&it.entity).or_default().push(it));
        let (by_entity, mut erased) = (Vec::from_iter(by_entity), 0);
        for part in by_entity.chunks(ERASURES_AT_ONCE) {
            let keys = part.iter().map(|(entity, _)| (ledger_key(entity), Selection::All));
            let ledger = self.read(keys, At::Latest).await?.entities;
            let writes = part.iter().zip(ledger).filter_map(|((entity, listed), (_, state))| {
                let recorded = Erasure::from_ledger(&state);
                let is_lacked = |it: &&Erasure| recorded.as_ref().is_none_or(|own| !own.covers(it));
                let dates = listed.iter().copied().chain(&recorded).map(|it| it.erased_at);
                let date = dates.max().filter(|_| listed.iter().any(is_lacked))?;
                Some(WriteIntent::erasure((*entity).clone(), Erase::Again(date)))
            });
            let writes = Vec::from_iter(writes);
            erased += writes.len();
            if !writes.is_empty() {
                self.commit_erasures(writes).await?;
            }
        }
        Ok(erased)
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
