//! The calls that take one request and get one response.

use meridian_api::verify::{Disagreement, disagreements};
use meridian_model::api::{self, Ack, At, Call, Code, CopyDigest, Reply};
use meridian_model::query::EntityState;
use meridian_model::{Condition, Key, Outcome, Position, Selection, Transaction, Value};

use crate::updates::in_turn;
use crate::{Client, Error, PlainUpdate, PreparedRequest, Update};

/// Some entities, as they were at one position.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    /// The position in the global log that the snapshot is at.
    pub position: Position,
    /// Each entity, in the order asked. One that does not exist has no values.
    pub entities: Vec<(Key, EntityState)>,
    /// The position is from before a purge, so entities that have been erased since may be missing.
    pub redacted: bool,
}

impl Snapshot {
    /// An attribute's value, or `None` if it is absent or was not read.
    pub fn value(&self, entity: &str, attribute: &str) -> Option<&Value> {
        let mut states = self.entities.iter().filter(|(key, _)| key == entity);
        states.find_map(|(_, state)| state.value(attribute))
    }
}

/// The result of [`Client::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verification {
    /// The position at which every copy was digested.
    pub position: Position,
    /// The digests of every copy of every store, in every region.
    pub copies: Vec<CopyDigest>,
}

impl Verification {
    /// The digests on which copies differ. Empty if the stores agree.
    pub fn disagreements(&self) -> Vec<Disagreement<'_>> {
        disagreements(&self.copies)
    }
}

/// For a reply that is not of its call's kind, which no gateway sends.
pub(crate) fn wrong_reply() -> Error {
    api::Error::new(Code::Unknown, "the gateway gave the wrong kind of reply").into()
}

fn conditional(
    conditions: impl IntoIterator<Item = Condition>,
    updates: impl IntoIterator<Item = Update>,
) -> Transaction {
    let writes = updates.into_iter().map(Into::into).flat_map(in_turn).collect();
    Transaction { conditions: conditions.into_iter().collect(), writes, ..Default::default() }
}

impl Client {
    /// Sets or unsets attributes of one entity, whatever they held, and returns the write's
    /// position.
    ///
    /// When this returns, the write is in the global log and on disk in two regions. An update that
    /// adds, copies or removes the entity, or that names a `transactional` attribute, is invalid
    /// here: use [`Client::write_if`].
    pub async fn write(&self, update: impl Into<PlainUpdate>) -> Result<Position, Error> {
        match self.call(update.into().into_plain_write()?.into_call(Ack::Global)).await?.reply {
            Reply::Write { position: Some(position) } => Ok(position),
            _ => Err(wrong_reply()),
        }
    }

    /// Like [`Client::write`], but returns as soon as the write is durable in this region.
    ///
    /// That is faster, and works while the region is cut off. But the write has no position yet,
    /// and is lost if the whole region is destroyed before the write is merged into the global log.
    pub async fn write_regional(&self, update: impl Into<PlainUpdate>) -> Result<(), Error> {
        self.call(update.into().into_plain_write()?.into_call(Ack::Regional)).await.map(drop)
    }

    /// Applies all of the updates atomically, if all of the conditions hold.
    ///
    /// The conditions are evaluated at the transaction's own position, so it cannot conflict with
    /// anything, however busy the entities are. Prefer it to [`Client::transact`] where it will do.
    /// A false condition is not an error: check that the outcome [is
    /// committed](Outcome::is_committed).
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
        self.commit(conditional(conditions, updates)).await
    }

    /// Prepares a [`Client::write`] for [`Client::send`], or for [`PreparedRequest::with_id`].
    pub fn prepare_write(
        &self,
        update: impl Into<PlainUpdate>,
        ack: Ack,
    ) -> Result<PreparedRequest, Error> {
        Ok(self.prepare(update.into().into_plain_write()?.into_call(ack)))
    }

    /// Prepares a [`Client::write_if`] for [`Client::send`], or for [`PreparedRequest::with_id`].
    pub fn prepare_write_if(
        &self,
        conditions: impl IntoIterator<Item = Condition>,
        updates: impl IntoIterator<Item = Update>,
    ) -> PreparedRequest {
        let transaction = conditional(conditions, updates);
        self.prepare(Call::Transact { idempotency_key: None, transaction })
    }

    /// Submits a transaction that was built by hand, and returns its verdict.
    ///
    /// Unlike [`Client::transact`], this does not retry after a rejection.
    pub async fn commit(&self, transaction: Transaction) -> Result<Outcome, Error> {
        match self.call(Call::Transact { idempotency_key: None, transaction }).await?.reply {
            Reply::Transact(outcome) => Ok(outcome),
            _ => Err(wrong_reply()),
        }
    }

    /// Reads one whole entity, at a recent position that includes this client's own writes.
    ///
    /// An entity that does not exist has no values.
    pub async fn get(&self, entity: impl Into<Key>) -> Result<EntityState, Error> {
        let mut snapshot = self.read([(entity, Selection::All)], At::Recent).await?;
        snapshot.entities.pop().map(|(_, state)| state).ok_or_else(wrong_reply)
    }

    /// Reads up to 1,000 entities from one snapshot, which `at` chooses.
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, model::{Selection, api::At}};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let wanted = [("slot/8", Selection::only(["holder"])), ("container/3", Selection::All)];
    /// let snapshot = client.read(wanted, At::Recent).await?;
    /// println!("{:?} at {}", snapshot.value("slot/8", "holder"), snapshot.position);
    /// # Ok(())
    /// # }
    /// ```
    pub async fn read<K: Into<Key>>(
        &self,
        entities: impl IntoIterator<Item = (K, Selection)>,
        at: At,
    ) -> Result<Snapshot, Error> {
        let entities = entities.into_iter().map(|(key, selection)| (key.into(), selection));
        let api::CallResponse { reply, redacted, .. } =
            self.call(Call::Read { entities: entities.collect(), at }).await?;
        match reply {
            Reply::Read { position, entities } => Ok(Snapshot { position, entities, redacted }),
            _ => Err(wrong_reply()),
        }
    }

    /// Has every copy of every store digest its data at one position. Needs an administrator's
    /// token.
    ///
    /// Each store reads all of its data, however long that takes. The client's timeout applies to
    /// each report of progress, and not to the whole.
    pub async fn verify(&self) -> Result<Verification, Error> {
        match self.verify_with_progress(drop).await?.reply {
            Reply::Verify { position, copies } => Ok(Verification { position, copies }),
            _ => Err(wrong_reply()),
        }
    }

    /// Like [`Client::verify`], but calls `progress` with a percentage about once a second, and
    /// returns the gateway's last response as it is.
    pub async fn verify_with_progress(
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

    /// Loads the data that `recipe` describes into an empty cluster. Needs an administrator's
    /// token.
    ///
    /// Reads at the returned position wait until the stores have built their shards.
    pub async fn import(&self, recipe: impl Into<String>) -> Result<Position, Error> {
        match self.call(Call::Import { recipe: recipe.into() }).await?.reply {
            Reply::Import { position } => Ok(position),
            _ => Err(wrong_reply()),
        }
    }
}
