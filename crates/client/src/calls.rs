//! The calls that are one request and one answer.

use meridian_api::verify::{Disagreement, disagreements};
use meridian_model::api::{self, Ack, At, Call, Code, CopyDigest, Reply};
use meridian_model::query::EntityState;
use meridian_model::{Condition, Key, Outcome, Position, Selection, Transaction, Value};

use crate::{Client, Error, Update};

/// Entities as they were at one position.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    pub position: Position,
    /// In the order asked.
    pub entities: Vec<(Key, EntityState)>,
}

impl Snapshot {
    /// `None` if the attribute is absent, or was not asked for.
    pub fn value(&self, entity: &str, attribute: &str) -> Option<&Value> {
        let states = self.entities.iter().filter(|(key, _)| key == entity);
        states.into_iter().find_map(|(_, state)| state.value(attribute))
    }
}

/// The digests of every copy of every store at one position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verification {
    pub position: Position,
    pub copies: Vec<CopyDigest>,
}

impl Verification {
    /// Empty if the stores agree.
    pub fn disagreements(&self) -> Vec<Disagreement<'_>> {
        disagreements(&self.copies)
    }
}

/// A gateway always answers with the reply of the call's name.
pub(crate) fn wrong_reply() -> Error {
    api::Error::new(Code::Unknown, "the gateway gave the wrong kind of reply").into()
}

impl Client {
    /// A plain write. It returns once the write is in the global log, and on disk in two regions.
    pub async fn write(&self, update: Update) -> Result<Position, Error> {
        match self.call(update.into_plain_write()?.into_call(Ack::Global)).await?.reply {
            Reply::Write { position: Some(position) } => Ok(position),
            _ => Err(wrong_reply()),
        }
    }

    /// A plain write that returns once it is in the regional log. That works in a cut-off region,
    /// but the write is lost if the region is destroyed before it is merged.
    pub async fn write_regional(&self, update: Update) -> Result<(), Error> {
        self.call(update.into_plain_write()?.into_call(Ack::Regional)).await.map(drop)
    }

    /// Makes the updates if all the conditions hold where they commit. This is never rejected,
    /// however busy the entities are: prefer it to [`Client::transact`] where it will do.
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, update, update_from, when};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let free = [when("slot/8", "holder").is_absent()];
    /// let reassign = [
    ///     update_from("container/3", "slot").unset("holder"),
    ///     update("slot/8").set("holder", "container/3"),
    ///     update("container/3").set("slot", "slot/8"),
    /// ];
    /// let moved = client.write_if(free, reassign).await?.is_committed();
    /// # Ok(())
    /// # }
    /// ```
    pub async fn write_if(
        &self,
        conditions: impl IntoIterator<Item = Condition>,
        updates: impl IntoIterator<Item = Update>,
    ) -> Result<Outcome, Error> {
        let conditions = conditions.into_iter().collect();
        let writes = updates.into_iter().map(Into::into).collect();
        self.commit(Transaction { reads: Vec::new(), conditions, writes, ..Default::default() })
            .await
    }

    /// Gets one transaction its verdict, whatever that is.
    pub async fn commit(&self, transaction: Transaction) -> Result<Outcome, Error> {
        match self.call(Call::Transact { idempotency_key: None, transaction }).await?.reply {
            Reply::Transact(outcome) => Ok(outcome),
            _ => Err(wrong_reply()),
        }
    }

    /// One whole entity, at a recent position that covers the bookmark.
    pub async fn get(&self, entity: impl Into<Key>) -> Result<EntityState, Error> {
        let mut snapshot = self.read([(entity, Selection::All)], At::Recent).await?;
        snapshot.entities.pop().map(|(_, state)| state).ok_or_else(wrong_reply)
    }

    pub async fn read<K: Into<Key>>(
        &self,
        entities: impl IntoIterator<Item = (K, Selection)>,
        at: At,
    ) -> Result<Snapshot, Error> {
        let entities = entities.into_iter().map(|(key, selection)| (key.into(), selection));
        match self.call(Call::Read { entities: entities.collect(), at }).await?.reply {
            Reply::Read { position, entities } => Ok(Snapshot { position, entities }),
            _ => Err(wrong_reply()),
        }
    }

    /// Every store reads all its data for this, however long that takes. The client's timeout
    /// applies to each wait for news of them.
    pub async fn verify(&self) -> Result<Verification, Error> {
        match self.verify_showing(drop).await?.reply {
            Reply::Verify { position, copies } => Ok(Verification { position, copies }),
            _ => Err(wrong_reply()),
        }
    }

    /// The last response of a `verify`. Until then, `progress` is given a percentage each second.
    pub async fn verify_showing(
        &self,
        mut progress: impl FnMut(u8),
    ) -> Result<api::CallResponse, Error> {
        let mut resume = None;
        loop {
            let response = self.call(Call::Verify { resume }).await?;
            let Reply::Verifying { percent, resume: next, .. } = response.reply else {
                return Ok(response);
            };
            progress(percent);
            resume = Some(next);
        }
    }

    /// Makes the data that `recipe` describes the starting state of an empty cluster. Stores
    /// answer at the returned position once they have built their shares.
    pub async fn import(&self, recipe: impl Into<String>) -> Result<Position, Error> {
        match self.call(Call::Import { recipe: recipe.into() }).await?.reply {
            Reply::Import { position } => Ok(position),
            _ => Err(wrong_reply()),
        }
    }
}
