//! Optimistic transactions, as a closure that is run until it commits.
//!
//! A rejection at position C lists every attribute that was read and has since been written, with
//! its value at C. So what the closure read, corrected by that list, is exactly the snapshot at C.
//! The next attempt starts from that without asking a store, which on a busy entity leaves less
//! time for another conflict.
//!
//! The next attempt reads afresh if the list is truncated or has no values, or if the cluster held
//! the rejection until the caller's turn and others have committed meanwhile.

use meridian_model::api::{At, Call, Code, Reply};
use meridian_model::query::{Cell, EntityState};
use meridian_model::{
    Condition, Conflict, Key, Name, Outcome, Position, Read, Selection, Transaction, Value,
};
use tokio::time::Instant;

use crate::calls::wrong_reply;
use crate::{Client, Error, Snapshot, Update};

/// The result of [`Client::transact`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transacted<T> {
    /// What the closure returned on its last run.
    pub value: T,
    /// Where the transaction committed; or its snapshot, if it only read; or 0, if it did nothing.
    pub position: Position,
    /// How many times the closure ran.
    pub attempts: u32,
}

/// One run of a transaction's closure.
///
/// Its reads are all from one snapshot, and are checked for conflicts when it commits. Its writes
/// are buffered until then, so its own reads do not see them.
#[derive(Debug)]
pub struct Attempt {
    client: Client,
    deadline: Instant,
    snapshot: Option<Position>,
    /// What has been read of the snapshot, or learnt from a rejection.
    known: Vec<CachedRead>,
    transaction: Transaction,
}

#[derive(Debug)]
struct CachedRead {
    entity: Key,
    selection: Selection,
    state: EntityState,
}

impl Client {
    /// Runs `body`, and atomically commits what it wrote if nothing that it read has changed since.
    ///
    /// After a conflict, `body` is run again on fresh values, so it should have no other side
    /// effects. If it returns an error, nothing is written. If it only reads, nothing is sent to
    /// commit, and it has seen one consistent snapshot. The client's timeout covers all the runs.
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, update};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let moved = client.transact(async |attempt| {
    ///     let Some(container) = attempt.get("slot/7", "holder").await? else {
    ///         return Err(Error::abort("slot 7 is empty"));
    ///     };
    ///     attempt.write(update("slot/7").unset("holder"));
    ///     attempt.write(update("truck/2").set("load", container));
    ///     Ok(())
    /// });
    /// println!("committed at {}", moved.await?.position);
    /// # Ok(())
    /// # }
    /// ```
    ///
    /// # Errors
    ///
    /// [`Error::Contended`] if it runs out of attempts or of time, and [`Error::Declined`] if a
    /// [required](Attempt::require) condition is false; as well as the errors of any call.
    pub async fn transact<T>(
        &self,
        mut body: impl AsyncFnMut(&mut Attempt) -> Result<T, Error>,
    ) -> Result<Transacted<T>, Error> {
        let mut attempt = Attempt::new(self);
        let mut attempts = 0;
        loop {
            attempts += 1;
            let is_exhausted = |deadline| attempts >= self.attempts || Instant::now() >= deadline;
            let value = match body(&mut attempt).await {
                Ok(value) => value,
                // Its snapshot was dropped before it had finished reading.
                Err(error)
                    if attempt.lost_its_snapshot(&error) && !is_exhausted(attempt.deadline) =>
                {
                    attempt.start_afresh();
                    continue;
                }
                Err(error) => return Err(error),
            };
            let transaction = std::mem::take(&mut attempt.transaction);
            if transaction.writes.is_empty() && transaction.conditions.is_empty() {
                let position = attempt.snapshot.unwrap_or_default();
                return Ok(Transacted { value, position, attempts });
            }
            attempt.keep_only(&transaction.reads);
            let response = attempt
                .client()
                .call(Call::Transact { idempotency_key: None, transaction })
                .await?;
            let read_again = response.says_read_again();
            let Reply::Transact(outcome) = response.reply else { return Err(wrong_reply()) };
            match outcome {
                Outcome::Committed { position } => {
                    return Ok(Transacted { value, position, attempts });
                }
                Outcome::Declined { position, reason, values_omitted } => {
                    return Err(Error::Declined { position, reason, values_omitted });
                }
                last if is_exhausted(attempt.deadline) => {
                    return Err(Error::Contended { attempts, last });
                }
                Outcome::Rejected {
                    position,
                    conflicts,
                    truncated: false,
                    values_omitted: false,
                } if !read_again => {
                    attempt.move_to(position, conflicts);
                }
                Outcome::Rejected { .. } | Outcome::Expired { .. } => attempt.start_afresh(),
            }
        }
    }
}

impl Attempt {
    /// Reads one attribute, or `None` if it is absent. Reading an absence counts too: a later write
    /// to the attribute is a conflict.
    pub async fn get(
        &mut self,
        entity: impl Into<Key>,
        attribute: impl Into<Name>,
    ) -> Result<Option<Value>, Error> {
        let snapshot = self.read([(entity, Selection::only([attribute]))]).await?;
        let mut cells = snapshot.entities.into_iter().flat_map(|(_, state)| state.cells);
        Ok(cells.next().and_then(|cell| cell.value))
    }

    /// Reads many entities in one round trip. A write to any selected attribute is a conflict, so
    /// select only what the decision depends on.
    pub async fn read<K: Into<Key>>(
        &mut self,
        entities: impl IntoIterator<Item = (K, Selection)>,
    ) -> Result<Snapshot, Error> {
        let wanted = Vec::from_iter(entities.into_iter().map(|(key, what)| (key.into(), what)));
        let position = self.fetch(&wanted).await?;
        let mut entities = Vec::with_capacity(wanted.len());
        for (entity, attributes) in wanted {
            let state = self.cached(&entity, &attributes).ok_or_else(wrong_reply)?;
            entities.push((entity.clone(), select(state, &attributes)));
            let read = Read { entity, attributes, position };
            if !self.transaction.reads.contains(&read) {
                self.transaction.reads.push(read);
            }
        }
        Ok(Snapshot { position, entities })
    }

    /// Adds a condition, which is evaluated at the commit and so cannot conflict. If it is false,
    /// the transaction ends with [`Error::Declined`] and is not run again.
    pub fn require(&mut self, condition: Condition) {
        self.transaction.conditions.push(condition);
    }

    /// Adds a write. Where two touch the same attribute, the later one wins.
    pub fn write(&mut self, update: Update) {
        self.transaction.writes.push(update.into());
    }

    fn new(client: &Client) -> Self {
        Self {
            client: client.anchored(),
            deadline: Instant::now() + client.timeout,
            snapshot: None,
            known: Vec::new(),
            transaction: Transaction::default(),
        }
    }

    fn client(&self) -> Client {
        self.client.with_timeout(self.deadline.saturating_duration_since(Instant::now()))
    }

    /// Reads whatever is wanted and not yet known. The first read chooses the snapshot.
    async fn fetch(&mut self, wanted: &[(Key, Selection)]) -> Result<Position, Error> {
        let unknown = wanted.iter().filter(|(key, what)| self.cached(key, what).is_none());
        let unknown: Vec<(Key, Selection)> = unknown.cloned().collect();
        if let (Some(position), []) = (self.snapshot, &unknown[..]) {
            return Ok(position);
        }
        let at = self.snapshot.map_or(At::Recent, At::Exactly);
        let Snapshot { position, entities } = self.client().read(unknown.clone(), at).await?;
        for ((entity, selection), (_, state)) in unknown.into_iter().zip(entities) {
            self.known.push(CachedRead { entity, selection, state });
        }
        Ok(*self.snapshot.insert(position))
    }

    fn cached(&self, entity: &str, wanted: &Selection) -> Option<&EntityState> {
        let covers =
            |known: &&CachedRead| known.entity == entity && covers(&known.selection, wanted);
        self.known.iter().find(covers).map(|known| &known.state)
    }

    fn lost_its_snapshot(&self, error: &Error) -> bool {
        self.snapshot.is_some() && matches!(error, Error::Failed(why) if why.code == Code::TooOld)
    }

    fn start_afresh(&mut self) {
        (self.snapshot, self.known, self.transaction) = Default::default();
    }

    /// Forgets what this run did not read, since its rejection will say nothing of that.
    fn keep_only(&mut self, reads: &[Read]) {
        let narrowed = reads.iter().filter_map(|Read { entity, attributes, .. }| {
            let state = select(self.cached(entity, attributes)?, attributes);
            Some(CachedRead { entity: entity.clone(), selection: attributes.clone(), state })
        });
        self.known = narrowed.collect();
    }

    /// Turns what is known into the snapshot at a rejection's position.
    fn move_to(&mut self, position: Position, conflicts: Vec<Conflict>) {
        self.snapshot = Some(position);
        // They are sorted, so an entity's removal comes before what was written since.
        for conflict in &conflicts {
            let known = self.known.iter_mut().filter(|known| known.entity == conflict.entity);
            known.for_each(|known| known.correct(conflict));
        }
    }
}

impl CachedRead {
    fn correct(&mut self, conflict: &Conflict) {
        let Conflict { attribute, overtaken_at: version, value, .. } = conflict.clone();
        match attribute {
            None => self.state = EntityState::removed(version),
            Some(attribute) if self.selection.contains(&attribute) => {
                let cells = &mut self.state.cells;
                match cells.binary_search_by(|cell| cell.attribute.cmp(&attribute)) {
                    Ok(at) => cells[at] = Cell { attribute, version, value },
                    Err(at) => cells.insert(at, Cell { attribute, version, value }),
                }
            }
            Some(_) => {}
        }
    }
}

fn covers(held: &Selection, wanted: &Selection) -> bool {
    match wanted {
        Selection::All => *held == Selection::All,
        Selection::Only(names) => names.iter().all(|name| held.contains(name)),
    }
}

fn select(state: &EntityState, selection: &Selection) -> EntityState {
    let cells = state.cells.iter().filter(|cell| selection.contains(&cell.attribute));
    EntityState { cells: cells.cloned().collect(), removed_at: state.removed_at }
}
