//! Optimistic transactions, as a closure that is run until it commits.
//!
//! A rejection at position C lists every attribute that was read and has since been written, with
//! its value at C. So what the closure read, corrected by that list, is exactly the snapshot at C.
//! The next attempt starts from that without asking a store, which on a busy entity leaves less
//! time for another conflict.
//!
//! The next attempt reads afresh if the list is truncated or has no values, or if the cluster held
//! the rejection until the caller's turn and others have committed meanwhile.
//!
//! A run that has nothing to commit is checked by reading the same again, at the latest position. If
//! anything differs, the next attempt starts from there, and needs no check. So a reader needs no
//! right to write, adds nothing to the log, and cannot be starved by writers.
//!
//! A run that has seen [pending values](PendingValues) is checked by a transaction instead, however it
//! has ended. That follows their writers into the log, and lets their chain go on.
//!
//! The first pipelined run on a hot attribute is a *rehearsal*. What it writes is not sent, but is announced
//! with the next run's reads, so that other callers need not wait for that run.

mod body;
mod searches;

use std::collections::VecDeque;

use meridian_model::api::{self, At, Call, CallResponse, Code, Rehearsal, Reply};
use meridian_model::query::{Cell, EntityState};
use meridian_model::shedding::Stage;
use meridian_model::{
    Condition, Conflict, Decline, FieldRef, Key, Name, Outcome, Position, Read, Selection,
    Transaction, Value, WriteIntent,
};
use tokio::time::Instant;

use self::body::{Body, Cloned, Reused};
use crate::calls::wrong_reply;
use crate::own_writes::OwnWrites;
use crate::pending_values::{PendingValues, announcement, put_cell};
use crate::resend::no_answer;
use crate::updates::in_turn;
use crate::{Client, Error, Snapshot, Update};

/// Only this many runs of [`Client::transact_pipelined`] take pending values, so that others' failures
/// cannot use up its attempts.
pub const PIPELINED_RUNS: u32 = 6;

tokio::task_local! {
    /// Set while a transaction's closure runs.
    static IN_TRANSACTION: ();
}

/// A search's hits are not checked at the commit, so a closure must not rely on them unawares.
pub(crate) fn require_outside_transaction() -> Result<(), Error> {
    let why = "a transaction does not protect this search, so its hits may have changed by the commit; \
               use `Attempt::search`, or call `Pages::unchecked`";
    IN_TRANSACTION.try_with(|()| Err(api::Error::invalid(why).into())).unwrap_or(Ok(()))
}

/// The result of [`Client::transact`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transacted<T> {
    /// What the closure returned on its last run.
    pub value: T,
    /// Where the transaction committed; or, if it only read, where that held; or 0, if it did nothing.
    pub position: Position,
    /// How many times the closure ran.
    pub attempts: u32,
}

/// One run of a transaction's closure.
///
/// Its reads are all from one snapshot, and are checked for conflicts when it commits. Its writes
/// are buffered until then. Each read, condition and write sees the writes before it. A read that
/// fails also fails the run, even if the closure passes over the error.
#[derive(Debug)]
pub struct Attempt {
    client: Client,
    deadline: Instant,
    snapshot: Option<Position>,
    /// What has been read of the snapshot, or learnt from a rejection.
    known: Vec<CachedRead>,
    /// The calls that read it, if the snapshot may be from before the transaction began.
    unchecked: Option<Vec<Vec<(Key, Selection)>>>,
    transaction: Transaction,
    /// What has yet to join `transaction`, since that may take a read.
    pending: VecDeque<Step>,
    /// Set while its next read may bring pending values.
    pipelined: Option<Rehearsal>,
    is_rehearsal: bool,
    may_search: bool,
    assumed: PendingValues,
    /// A closure that passes over a failed read would commit what rests on no read at all.
    failure: Option<api::Error>,
}

#[derive(Debug)]
enum Step {
    Require(Condition),
    Write(WriteIntent),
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
    /// effects. If it returns an error, nothing is written. The client's timeout covers all the runs.
    ///
    /// A run that only reads, or that [aborts](Error::abort), is checked too: it is run again if it
    /// has missed a write that was acked before this call. That takes a round trip between regions.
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
        body: impl AsyncFnMut(&mut Attempt) -> Result<T, Error>,
    ) -> Result<Transacted<T>, Error> {
        self.run_until_done(Reused(body), At::Latest, false).await
    }

    /// [`Client::transact`] for a task that must be `Send`, as in `tokio::spawn`, with a `body` that
    /// borrows what it captures. The compiler cannot prove that of `transact`, and says "implementation
    /// of `Send` is not general enough".
    pub async fn transact_borrowing<T>(
        &self,
        body: impl AsyncFn(&mut Attempt) -> Result<T, Error> + Clone,
    ) -> Result<Transacted<T>, Error> {
        self.run_until_done(Cloned(body), At::Latest, false).await
    }

    /// Like [`Client::transact`], but a run that only reads, or that aborts, is not checked. It has
    /// seen one recent snapshot, which may lack other clients' writes. That waits for no other
    /// region, and works in one that is cut off.
    pub async fn transact_recent<T>(
        &self,
        body: impl AsyncFnMut(&mut Attempt) -> Result<T, Error>,
    ) -> Result<Transacted<T>, Error> {
        self.run_until_done(Reused(body), At::Recent, false).await
    }

    /// Like [`Client::transact`], for a `body` that writes an attribute which many others write too. Such
    /// an attribute then takes many commits in each round trip between regions, and not one.
    ///
    /// If `body` reads it by name, it waits for its turn, and may be shown what the transaction before it
    /// has written but not yet committed. If that one fails, `body` is run again. Whatever it returns,
    /// even an error, is kept back until all that it saw is known to be true.
    ///
    /// On such an attribute `body` is first run once as a rehearsal, to learn what it will write. Others
    /// may be shown that as pending.
    ///
    /// A pending value has no version yet. It is shown with the position after the snapshot's, so that it
    /// counts as newer than all that was read before. Do not keep that as its version.
    ///
    /// This is not the default, because meanwhile `body` may see a state that never existed, such as one
    /// half of a transfer. It must not panic or loop on that. `journal/chains.md` has the measurements.
    pub async fn transact_pipelined<T>(
        &self,
        body: impl AsyncFnMut(&mut Attempt) -> Result<T, Error>,
    ) -> Result<Transacted<T>, Error> {
        self.run_until_done(Reused(body), At::Latest, true).await
    }

    async fn run_until_done<T>(
        &self,
        mut body: impl Body<T>,
        freshness: At,
        is_pipelined: bool,
    ) -> Result<Transacted<T>, Error> {
        let mut attempt = Attempt { may_search: !is_pipelined, ..Attempt::new(self) };
        let (mut attempts, mut was_rejected) = (0, false);
        let mut rehearsal = Rehearsal::Offered;
        loop {
            (attempts, attempt.failure) = (attempts + 1, None);
            // A rejection may have brought the turn, and then there is nobody to wait for.
            let may_wait = !std::mem::take(&mut was_rejected) && attempts <= PIPELINED_RUNS;
            attempt.pipelined = (is_pipelined && may_wait).then(|| rehearsal.clone());
            let is_exhausted = |deadline| attempts >= self.attempts || Instant::now() >= deadline;
            let mut result = match IN_TRANSACTION.scope((), body.run(&mut attempt)).await {
                Ok(_) if let Some(failure) = attempt.failure.take() => Err(failure.into()),
                Ok(value) => attempt.take_pending().await.map(|()| value),
                Err(error) => Err(error),
            };
            let mut transaction = std::mem::take(&mut attempt.transaction);
            attempt.pending.clear();
            let has_more = !transaction.writes.is_empty() || !transaction.conditions.is_empty();
            let assumption = attempt.assumed.assume(&mut transaction.reads);
            let is_rehearsal = std::mem::take(&mut attempt.is_rehearsal);
            let response = match &result {
                Ok(_) if has_more && is_rehearsal && !is_exhausted(attempt.deadline) => {
                    rehearsal = announcement(&transaction);
                    attempt.start_afresh();
                    continue;
                }
                Ok(_) if has_more => {
                    attempt.commit(&mut transaction, assumption, &mut result).await?
                }
                // Its snapshot was dropped before it had finished reading.
                Err(error)
                    if attempt.lost_its_snapshot(error) && !is_exhausted(attempt.deadline) =>
                {
                    attempt.start_afresh();
                    continue;
                }
                _ if assumption.is_some() => {
                    (transaction.conditions, transaction.writes) = Default::default();
                    attempt.commit(&mut transaction, assumption, &mut result).await?
                }
                Ok(_) | Err(Error::Aborted(_) | Error::Declined { .. }) => None,
                Err(error) if is_disallowed(error) => None,
                Err(_) => return Err(result.err().expect("it has failed")),
            };
            let Some(response) = response else {
                let holds = freshness == At::Recent || attempt.check(&transaction).await?;
                let position = attempt.snapshot.unwrap_or_default();
                if holds {
                    return result.map(|value| Transacted { value, position, attempts });
                } else if is_exhausted(attempt.deadline) {
                    return Err(Error::Contended { attempts, last: Outcome::Expired { position } });
                }
                continue;
            };
            let read_again = response.says_read_again() || !attempt.assumed.0.is_empty();
            let Reply::Transact(outcome) = response.reply else { return Err(wrong_reply()) };
            was_rejected = matches!(outcome, Outcome::Rejected { .. });
            match outcome {
                Outcome::Committed { position } => {
                    return result.map(|value| Transacted { value, position, attempts });
                }
                Outcome::Declined { position, reason, values_omitted } => {
                    return Err(Error::Declined { position, reason, values_omitted });
                }
                last if is_exhausted(attempt.deadline) => {
                    return Err(Error::Contended { attempts, last });
                }
                // What it read may be turning hot, and a retry with no read would miss its chain.
                Outcome::Rejected { .. }
                    if attempt.pipelined == Some(Rehearsal::Offered) && !read_again =>
                {
                    was_rejected = false;
                    attempt.start_afresh();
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
    ///
    /// An attribute that this run has written has the snapshot's position as its version. To know
    /// its value, this also reads whatever that depends on: the number added to, the source of a
    /// copy, or the pointer of an [`update_from`](crate::update_from) that may have changed it.
    ///
    /// No cell has a mark, since a later run may get its values from a rejection, which has none.
    pub async fn read<K: Into<Key>>(
        &mut self,
        entities: impl IntoIterator<Item = (K, Selection)>,
    ) -> Result<Snapshot, Error> {
        let wanted = Vec::from_iter(entities.into_iter().map(|(key, what)| (key.into(), what)));
        self.take_pending().await?;
        let position = self.fetch(&wanted).await?;
        let mut entities = Vec::with_capacity(wanted.len());
        for (entity, attributes) in &wanted {
            let state = self.cached(entity, attributes).ok_or_else(wrong_reply)?;
            let mut state = select(state, attributes);
            state.cells.iter_mut().for_each(|cell| cell.mark = None);
            entities.push((entity.clone(), state));
        }
        if self.transaction.writes.is_empty() {
            self.depend_on(wanted);
            return Ok(Snapshot { position, entities, redacted: false });
        }
        self.depend_on(wanted.iter().filter(|(_, what)| *what == Selection::All).cloned());
        let lay_over = |own: &mut OwnWrites<'_>| {
            let states = wanted.iter().zip(&entities).map(|(wanted, (entity, stored))| {
                Ok((entity.clone(), own.entity(wanted, stored, position)?))
            });
            states.collect()
        };
        Ok(Snapshot { position, entities: self.with_own_writes(lay_over).await?, redacted: false })
    }

    /// Adds a condition, which is evaluated at the commit, after the writes so far, and so cannot
    /// conflict. If it is false, the transaction ends with [`Error::Declined`] and is not run again.
    pub fn require(&mut self, condition: Condition) {
        self.pending.push_back(Step::Require(condition));
    }

    /// Adds a write, which applies after those so far.
    pub fn write(&mut self, update: Update) {
        self.pending.push_back(Step::Write(update.into()));
    }

    fn new(client: &Client) -> Self {
        Self {
            client: client.anchored(),
            deadline: Instant::now() + client.timeout,
            snapshot: None,
            known: Vec::new(),
            unchecked: Some(Vec::new()),
            transaction: Transaction::default(),
            pending: VecDeque::new(),
            pipelined: None,
            is_rehearsal: false,
            may_search: true,
            assumed: PendingValues::default(),
            failure: None,
        }
    }

    /// A step leaves the queue only once it is done, since this future may be dropped.
    async fn take_pending(&mut self) -> Result<(), Error> {
        while let Some(step) = self.pending.front() {
            match step {
                Step::Require(condition) => {
                    let condition = match self.transaction.writes.len() {
                        0 => condition.clone(),
                        writes => Condition::AfterWrites(writes as u32, vec![condition.clone()]),
                    };
                    self.transaction.conditions.push(condition);
                }
                Step::Write(intent) => {
                    let intent = intent.clone();
                    let resolved = self.with_own_writes(|own| own.resolve(&intent)).await?;
                    self.transaction.writes.extend(resolved.into_iter().flat_map(in_turn));
                }
            }
            self.pending.pop_front();
        }
        Ok(())
    }

    /// Asks a question of the writes so far, and reads what its answer depends on.
    async fn with_own_writes<T>(
        &mut self,
        ask: impl Fn(&mut OwnWrites<'_>) -> Result<T, Decline>,
    ) -> Result<T, Error> {
        loop {
            let (answer, used) = {
                let stored = |FieldRef { entity, attribute }: FieldRef<'_>| {
                    let state = self.cached(entity, &Selection::only([attribute.clone()]))?;
                    state.value(attribute).cloned()
                };
                let mut own = OwnWrites::new(&self.transaction.writes, &stored);
                (ask(&mut own), own.used())
            };
            if used.iter().all(|(entity, names)| self.cached(entity, names).is_some()) {
                self.depend_on(used);
                let position = self.snapshot.unwrap_or_default();
                return answer.map_err(|reason| Error::Declined {
                    position,
                    reason,
                    values_omitted: false,
                });
            }
            self.fetch(&used).await?;
        }
    }

    /// Adds attributes that have been fetched to the read set.
    fn depend_on(&mut self, read: impl IntoIterator<Item = (Key, Selection)>) {
        for (entity, attributes) in read {
            let position = self.snapshot.expect("a fetch has chosen the snapshot");
            let read = Read { entity, attributes, position };
            if !self.transaction.reads.contains(&read) {
                self.transaction.reads.push(read);
            }
        }
    }

    /// Moves to a snapshot that has everything acked before the transaction began, and returns
    /// whether the transaction's reads and searches find the same there.
    async fn check(&mut self, transaction: &Transaction) -> Result<bool, Error> {
        let Transaction { reads, searches, .. } = transaction;
        let Some(calls) = self.unchecked.take() else { return Ok(true) };
        let found = |attempt: &Self| {
            Vec::from_iter(reads.iter().map(|Read { entity, attributes, .. }| {
                attempt.cached(entity, attributes).map(|state| select(state, attributes))
            }))
        };
        let before = found(self);
        (self.snapshot, self.known, self.pipelined, self.assumed) = Default::default();
        for wanted in calls {
            self.fetch_at(wanted, At::Latest).await?;
        }
        for search in searches {
            if self.fetch_hits(search, At::Latest).await?.hits != search.hits {
                return Ok(false);
            }
        }
        Ok(before == found(self))
    }

    /// Sends the transaction of a run that gave `result`, and leaves only its reads and searches in `run`.
    ///
    /// If that is invalid or forbidden, a stale or a pending value may be why, so the error becomes the
    /// result. The answer is then to a check of the pending values, or `None` if the run had none.
    async fn commit<T>(
        &mut self,
        run: &mut Transaction,
        assumption: Option<Condition>,
        result: &mut Result<T, Error>,
    ) -> Result<Option<CallResponse>, Error> {
        self.keep_only(&run.reads);
        let (reads, searches) = (run.reads.clone(), run.searches.clone());
        let mut transaction =
            std::mem::replace(run, Transaction { reads, searches, ..Default::default() });
        let call = |transaction| Call::Transact { idempotency_key: None, transaction };
        if !transaction.writes.is_empty() || !transaction.conditions.is_empty() {
            let answer = match assumption.clone() {
                Some(assumption) => {
                    transaction.conditions.insert(0, assumption);
                    self.client().call_assuming(call(transaction)).await
                }
                None => self.client().call(call(transaction)).await,
            };
            match answer {
                Err(error) if is_disallowed(&error) => *result = Err(error),
                answer => return answer.map(Some),
            }
        }
        let Some(assumption) = assumption else { return Ok(None) };
        let (reads, conditions) = (std::mem::take(&mut run.reads), vec![assumption]);
        let check = Transaction { reads, conditions, ..Default::default() };
        match self.client().call_assuming(call(check)).await {
            // It writes nothing, so there is nothing to settle.
            Err(Error::Unknown { .. }) => Err(no_answer().into()),
            answer => answer.map(Some),
        }
    }

    fn client(&self) -> Client {
        self.client.with_timeout(self.deadline.saturating_duration_since(Instant::now()))
    }

    /// Makes a read or a search, and marks it as this transaction's.
    async fn query(&mut self, call: Call) -> Result<Reply, Error> {
        let stage = if self.snapshot.is_some() { Stage::Later } else { Stage::First };
        let client = self.client();
        let answer = client.send(&mut client.prepare(call).in_transaction(stage)).await;
        Ok(answer.map_err(|error| self.fail(error))?.reply)
    }

    fn fail(&mut self, error: api::Error) -> Error {
        self.failure.get_or_insert_with(|| error.clone());
        error.into()
    }

    /// Reads whatever is wanted and not yet known. The first read chooses the snapshot.
    async fn fetch(&mut self, wanted: &[(Key, Selection)]) -> Result<Position, Error> {
        let unknown = wanted.iter().filter(|(key, what)| self.cached(key, what).is_none());
        let unknown: Vec<(Key, Selection)> = unknown.cloned().collect();
        if let (Some(position), []) = (self.snapshot, &unknown[..]) {
            return Ok(position);
        }
        self.fetch_at(unknown, At::Recent).await
    }

    /// Reads from the snapshot, which `first` chooses if there is none yet.
    async fn fetch_at(
        &mut self,
        unknown: Vec<(Key, Selection)>,
        first: At,
    ) -> Result<Position, Error> {
        let at = self.snapshot.map_or(first, At::Exactly);
        let call = Call::read(unknown.clone(), at, self.pipelined.clone());
        let reply = self.query(call).await?;
        self.is_rehearsal |= self.pipelined.take_if(|_| reply.asks_to_rehearse()).is_some();
        let (position, entities, mut pending) = reply.into_read().ok_or_else(wrong_reply)?;
        if !pending.is_empty() && self.pipelined.take().is_some() {
            // What the run has read already must not change under it.
            pending.retain(|(it, _)| {
                self.cached(&it.entity, &Selection::only([&*it.attribute])).is_none()
            });
            self.assumed = PendingValues(pending);
        }
        self.unchecked.iter_mut().for_each(|calls| calls.push(unknown.clone()));
        for ((entity, selection), (_, mut state)) in unknown.into_iter().zip(entities) {
            self.assumed.lay_over((&entity, &selection), &mut state, position);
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
        (self.snapshot, self.known, self.unchecked) = (None, Vec::new(), Some(Vec::new()));
        self.assumed.0.clear();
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
        (self.snapshot, self.unchecked) = (Some(position), None);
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
                put_cell(&mut self.state, Cell { attribute, version, value, mark: None });
            }
            Some(_) => {}
        }
    }
}

/// Whether a call had no effect because of what it asked for.
fn is_disallowed(error: &Error) -> bool {
    matches!(error, Error::Failed(why) if matches!(why.code, Code::Invalid | Code::Forbidden))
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
