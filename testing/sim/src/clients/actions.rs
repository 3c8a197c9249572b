//! The things that a client does, one at a time.

use std::time::Duration;

use meridian_model::api::{Ack, At, Call, IdempotencyKey, Rehearsal, Reply};
use meridian_model::erasure::ledger_key;
use meridian_model::{
    Condition, Date, Erase, Field, Key, Name, Outcome, Position, Read, Selection, Test,
    Transaction, Value, ValueRef, WriteIntent, WriteTarget,
};
use meridian_protocol::status::Status;

use super::{SimClient, TrackedBookmark, data};
use crate::oracle::SERIAL;
use crate::phantoms;
use crate::rng::SimRng;

/// The most pages of one query that a client fetches.
const PAGES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Write(Ack),
    /// Many writes at once, with nobody waiting: enough to push the log past its windows.
    Burst,
    /// Several writes to one entity in one call.
    Run,
    /// Reads a container's slot and another slot's holder, and moves the container if it can.
    Reassign,
    /// The same, as a condition and a write `from` the old slot.
    ReassignIfFree,
    /// The same, with a pipelined read.
    ReassignInChain,
    /// Reads anything, and commits anything with that read, at once or seconds later.
    ReadThenCommit,
    SlowReader,
    /// The same after searches, and with a write that may change such a search's result.
    SearchThenCommit,
    SlowSearcher,
    /// Any conditions and edits, with no reads.
    Conditional,
    /// Erases an entity, by itself or among other writes.
    Erase,
    /// Writes a value that no other write has, so that disks can be searched for it.
    WriteSecret,
    Read,
    Search,
    /// One with filters, a sort, attributes or a count.
    FilteredSearch,
    History,
    Scan,
    Watch,
    Verify,
    /// Sends again something whose outcome it has long known.
    Resend,
    /// Sends a different request under an id that it has used.
    Reuse,
    SwapBookmark,
    ChangeRegion,
    InvalidCall,
}

impl Action {
    pub(crate) fn draw_mix(rng: &mut SimRng) -> Vec<Self> {
        use Action::*;
        let writes = [Write(Ack::Global), Write(Ack::Regional), Burst];
        let transactions = [Reassign, ReassignIfFree, ReadThenCommit, SlowReader, Conditional];
        let reads = [Read, Search, History, Scan, Watch];
        let others = [Verify, Resend, Reuse, SwapBookmark, ChangeRegion, InvalidCall];
        let mut mix = rng.some(&others, 0.5);
        for actions in [&writes[..], &transactions, &reads] {
            for action in rng.some(actions, 0.5) {
                mix.extend(vec![action; rng.within(1..=3) as usize]);
            }
        }
        mix
    }
}

impl SimClient {
    pub(super) async fn act(&mut self, action: Action) {
        match action {
            Action::Write(ack) => {
                let write = self.write(ack);
                self.submit(write).await;
            }
            Action::Burst => self.burst(),
            Action::Run => self.write_run().await,
            Action::Reassign => drop(self.reassign(false).await),
            Action::ReassignInChain => drop(self.reassign(true).await),
            Action::ReassignIfFree => self.reassign_if_free().await,
            Action::ReadThenCommit => drop(self.read_then_commit(Duration::from_millis(50)).await),
            Action::SlowReader => drop(self.read_then_commit(Duration::from_secs(8)).await),
            Action::SearchThenCommit => {
                drop(self.search_then_commit(Duration::from_millis(50)).await)
            }
            Action::SlowSearcher => drop(self.search_then_commit(Duration::from_secs(12)).await),
            Action::Conditional => {
                let transaction = self.any_transaction(Vec::new(), true);
                self.transact(transaction).await;
            }
            Action::Erase => self.erase().await,
            Action::WriteSecret => {
                let secret = crate::purges::secret(&mut self.rng);
                let changes =
                    [("description", Some(ValueRef::String(&secret)))].into_iter().collect();
                let (idempotency_key, ack) = (Some(self.idempotency_key()), Ack::Regional);
                let entity = data::entity(&mut self.rng);
                self.submit(Call::Write { idempotency_key, entity, changes, ack }).await;
            }
            Action::Read => {
                let (entities, at) = (self.any_entities(), self.any_snapshot());
                self.ask(Call::Read { entities, at }, None).await;
            }
            Action::Search | Action::FilteredSearch => {
                let draw = if matches!(action, Action::Search) {
                    data::search
                } else {
                    data::filtered_search
                };
                let (search, at) = (draw(&mut self.rng), self.any_snapshot());
                let limit = self.rng.pick(&[1, 1, 2, 100]);
                self.page_through(Call::Search { search, limit, page: None, at }, PAGES).await;
            }
            Action::History => {
                let (entity, at) = (data::entity(&mut self.rng), self.any_snapshot());
                let limit = self.rng.pick(&[1, 3, 10, 1_000]);
                self.page_through(Call::History { entity, limit, page: None, at }, PAGES).await;
            }
            Action::Scan => {
                let (filter, at) = (data::filter(&mut self.rng), self.any_snapshot());
                let limit = self.rng.pick(&[1, 3, 100]);
                let (after, after_attribute, marks) = (None, None, self.chance_with_marks(0.5));
                let scan = Call::Scan {
                    filter,
                    after,
                    after_attribute,
                    limit,
                    at,
                    for_watch: false,
                    marks,
                };
                self.page_through(scan, PAGES).await;
            }
            Action::Watch => self.watch().await,
            Action::Verify => drop(self.page_through(Call::Verify { resume: None }, 8).await),
            Action::Resend | Action::Reuse if self.finished.is_empty() => {}
            Action::Resend => {
                let operation = self.rng.pick(&self.finished);
                let operation = self.reordered(operation);
                let region = self.resend_region(&operation);
                self.duplicate(&operation, region, Duration::ZERO);
            }
            Action::Reuse => {
                let operation = self.rng.pick(&self.finished);
                self.reuse_id(&operation, Duration::ZERO);
            }
            Action::SwapBookmark => {
                self.session = self.shared_bookmarks.replace(self.session.clone())
            }
            Action::ChangeRegion => self.region = self.any_region(),
            Action::InvalidCall => self.invalid_call().await,
        }
    }

    /// What identifies a request to the oracle: an id, or else a serial number to write.
    fn id_or_serial(&mut self) -> (Option<IdempotencyKey>, Option<(Name, Value)>) {
        if self.rng.chance(0.85) {
            return (Some(self.idempotency_key()), None);
        }
        (None, Some(self.serial()))
    }

    pub(super) fn serial(&mut self) -> (Name, Value) {
        (SERIAL.into(), Value::Integer(self.rng.any() as i64))
    }

    fn write(&mut self, ack: Ack) -> Call {
        let (idempotency_key, serial) = self.id_or_serial();
        let entity = data::entity(&mut self.rng);
        let changes = data::changes(&mut self.rng, serial);
        Call::Write { idempotency_key, entity, changes: self.mostly_with_as_of(changes), ack }
    }

    fn burst(&mut self) {
        let span = self.rng.millis(0..=30);
        for _ in 0..self.rng.within(2..=12) {
            self.fire_write(span);
        }
    }

    /// Sends a plain write within `delay`, and does not wait.
    pub(crate) fn fire_write(&mut self, delay: Duration) {
        let (serial, ack) = (self.serial(), self.rng.pick(&[Ack::Global, Ack::Regional]));
        let entity = data::entity(&mut self.rng);
        let changes = data::changes(&mut self.rng, Some(serial));
        let changes = self.mostly_with_as_of(changes);
        self.fire(Call::Write { idempotency_key: None, entity, changes, ack }, delay);
    }

    /// Claims to have read whatever its gateway knows of, and does not wait for the verdict.
    pub(crate) fn fire_transaction(&mut self) {
        let gateway = self.gateway(self.region);
        let Some(known) = self.sim.world().status(gateway).map(Status::position) else { return };
        let ((name, value), entities) = (self.serial(), self.any_entities());
        let writes = vec![data::set(WriteTarget::Key("coup".into()), &name, Some(value))];
        self.fire(data::transact(None, reads_at(&entities, known), writes), Duration::ZERO);
    }

    fn fire(&mut self, call: Call, delay: Duration) {
        if let Some(operation) = self.operation(call) {
            self.duplicate(&operation, self.region, delay);
        }
    }

    async fn transact(&mut self, mut transaction: Transaction) -> Option<Outcome> {
        let (idempotency_key, serial) = self.id_or_serial();
        if let Some((name, value)) = serial {
            let target = WriteTarget::Key(data::entity(&mut self.rng));
            transaction.writes.push(data::set(target, &name, Some(value)));
        }
        match self.submit(Call::Transact { idempotency_key, transaction }).await? {
            Reply::Transact(outcome) => Some(outcome),
            _ => None,
        }
    }

    async fn erase(&mut self) {
        let entity = data::entity(&mut self.rng);
        let again = Erase::Again(Date::from_micros(self.rng.within(1..=9)));
        // Only an administrator may give a date.
        let again = if self.identity.borrow().token.is_some() { Erase::Now } else { again };
        let erasure =
            WriteIntent::erasure(&*entity, self.rng.pick(&[Erase::Now, Erase::Now, again]));
        let mut transaction = Transaction::default();
        if self.rng.chance(0.5) {
            let inputs = self.rng.chance(0.5);
            transaction = self.any_transaction(Vec::new(), inputs);
        }
        let place = self.rng.below(transaction.writes.len() + 1);
        transaction.writes.insert(place, erasure);
        // A later write through this pointer must not reach the ledger.
        let pointer = self.rng.chance(0.3).then(|| Field::new(data::entity(&mut self.rng), "next"));
        transaction.writes.extend(pointer.iter().map(|it| {
            let holder = WriteTarget::Key(it.entity.clone());
            data::set(holder, &it.attribute, Some(ledger_key(&entity).into()))
        }));
        self.transact(transaction).await;
        if let Some(pointer) = pointer {
            let writes = vec![data::set(WriteTarget::From(pointer), "status", Some("lost".into()))];
            self.transact(Transaction { writes, ..Transaction::default() }).await;
        }
    }

    /// Retries once on a rejection, from the position and the fresh values that it brought.
    async fn reassign(&mut self, is_pipelined: bool) -> Option<()> {
        let (container, slot) = (data::container(&mut self.rng), data::slot(&mut self.rng));
        let wanted = [(container.clone(), "slot"), (slot.clone(), "holder")];
        let entities = wanted.clone().map(|(key, name)| (key, Selection::only([name]))).to_vec();
        let offer = is_pipelined.then(|| self.rng.pick(&[false, true, true, true]));
        let offer = offer.map(|it| if it { Rehearsal::Offered } else { Rehearsal::None });
        let mut reply = self.ask(Call::read(entities.clone(), At::Recent, offer), None).await?.1;
        if reply.asks_to_rehearse() {
            // Now and then it does not keep its word.
            let announced =
                if self.rng.chance(0.05) { data::slot(&mut self.rng) } else { slot.clone() };
            let announced = vec![(Field::new(container.clone(), "slot"), Some(announced.into()))];
            let read = Call::read(entities.clone(), At::Recent, Some(Rehearsal::Done(announced)));
            reply = self.ask(read, None).await?.1;
        }
        let (position, seen, pending) = reply.into_read()?;
        let assumed = |key: &Key, name: &str| {
            pending.iter().find(|(it, _)| it.entity == *key && it.attribute == name)
        };
        let old = assumed(&container, "slot").map_or(seen[0].1.value("slot"), |it| it.1.as_ref());
        let old = old.and_then(Value::as_str).filter(|old| !old.is_empty());
        let moved = move_to(&container, &slot, old.map(|old| WriteTarget::Key(old.into())));
        let mut first = Transaction { reads: reads_at(&entities, position), ..moved.clone() };
        for (field, value) in wanted.iter().filter_map(|(key, name)| assumed(key, name)).cloned() {
            first.reads.retain(|read| read.entity != field.entity);
            first.conditions.push(Condition::Test(field, Test::Pending(value)));
        }
        if let Outcome::Rejected { position, .. } = self.transact(first).await? {
            self.transact(Transaction { reads: reads_at(&entities, position), ..moved }).await;
        }
        Some(())
    }

    async fn reassign_if_free(&mut self) {
        let (container, slot) = (data::container(&mut self.rng), data::slot(&mut self.rng));
        let old = WriteTarget::From(Field::new(container.clone(), "slot"));
        let conditions = vec![Condition::Test(Field::new(slot.clone(), "holder"), Test::Absent)];
        self.transact(Transaction { conditions, ..move_to(&container, &slot, Some(old)) }).await;
    }

    async fn read_then_commit(&mut self, think: Duration) -> Option<Outcome> {
        let mut reads = Vec::new();
        for _ in 0..self.rng.pick(&[1, 1, 1, 2]) {
            let (entities, at) = (self.any_entities(), self.any_snapshot());
            let read = Call::Read { entities: entities.clone(), at };
            if let (_, Reply::Read { position, .. }) = self.ask(read, None).await? {
                reads.extend(reads_at(&entities, position));
            }
            self.pause(think).await;
        }
        let inputs = self.rng.chance(0.3);
        let transaction = self.any_transaction(reads, inputs);
        self.transact(transaction).await
    }

    async fn search_then_commit(&mut self, think: Duration) -> Option<Outcome> {
        let mut searches = Vec::new();
        for _ in 0..self.rng.pick(&[0, 1, 1, 2]) {
            let (wanted, at) = (data::search_read(&mut self.rng), self.any_snapshot());
            let (_, reply) = self.ask(phantoms::search_call(&wanted, at), None).await?;
            searches.push(phantoms::with_result(wanted, reply));
        }
        self.pause(think).await;
        let inputs = self.rng.chance(0.3);
        let read_at = searches.first().filter(|_| self.rng.chance(0.2)).map(|it| it.position);
        let reads = read_at.map(|position| reads_at(&self.any_entities(), position));
        let mut transaction = self.any_transaction(reads.unwrap_or_default(), inputs);
        transaction.writes.push(data::join_or_leave(&mut self.rng));
        self.transact(Transaction { searches, ..transaction }).await
    }

    fn any_transaction(&mut self, reads: Vec<Read>, inputs: bool) -> Transaction {
        let rng = &mut self.rng;
        let tests = if inputs { rng.pick(&[0, 1, 1, 2]) } else { 0 };
        let mut conditions = Vec::from_iter((0..tests).map(|_| data::condition(rng, 2)));
        let intents = rng.within(u64::from(reads.is_empty())..=3);
        let mut writes = Vec::from_iter((0..intents).map(|_| data::intent(rng, inputs)));
        writes
            .iter_mut()
            .filter(|it| !it.edits.is_empty())
            .for_each(|intent| intent.set_as_of = self.draw_as_of(0.5));
        if let [_, second] = &mut conditions[..] {
            *second = Condition::AfterWrites(intents.min(2) as u32, vec![second.clone()]);
        }
        Transaction { reads, conditions, writes, ..Default::default() }
    }

    fn any_entities(&mut self) -> Vec<(Key, Selection)> {
        let rng = &mut self.rng;
        (0..rng.pick(&[1, 1, 2, 4])).map(|_| (data::entity(rng), data::selection(rng))).collect()
    }

    fn any_snapshot(&mut self) -> At {
        let head = self.sim.world().oracle.head();
        let entries = self.sim.world().oracle.entries();
        let back = self.rng.pick(&[0, 0, 3, 20, entries]).min(entries);
        let past = self.sim.world().oracle.position_after(entries - self.rng.within(0..=back));
        let soon = head + self.rng.within(0..=2);
        let time_of = |position| self.sim.world().oracle.time_near(position).as_micros();
        // An entry's own time, the moment before it, and one that the log may have yet to reach.
        let times = [time_of(past), time_of(past).saturating_sub(1), time_of(head) + 200_000];
        let time = At::Time(Date::from_micros(self.rng.pick(&times)));
        let (exactly, at_least) = (At::Exactly(past), At::AtLeast(soon));
        self.rng.pick(&[At::Recent, At::Recent, At::Latest, exactly, at_least, time])
    }

    /// Follows a search, a history, a scan or a verify, and says whether it came to the end.
    pub(crate) async fn page_through(&mut self, mut call: Call, most_pages: usize) -> bool {
        let mut earlier = None;
        for _ in 0..most_pages {
            let Some((id, reply)) = self.ask(call.clone(), earlier).await else { return false };
            match (&mut call, reply) {
                (Call::Search { page, .. }, Reply::Search { next_page: Some(next), .. })
                | (Call::History { page, .. }, Reply::History { next_page: Some(next), .. }) => {
                    (*page, earlier) = (Some(next), Some(id));
                }
                (
                    Call::Scan { after, at, .. },
                    Reply::Scan { position, entities, more: true, .. },
                ) => {
                    *after = entities.last().map(|(key, _)| key.clone());
                    *at = At::Exactly(position);
                }
                (Call::Verify { resume }, Reply::Verifying { resume: next, .. }) => {
                    *resume = Some(next)
                }
                _ => return true,
            }
            self.pause(Duration::from_millis(200)).await;
        }
        false
    }

    /// Resumes where it left off, or now and then from somewhere else.
    async fn watch(&mut self) {
        if self.rng.chance(0.15) {
            let oracle = &self.sim.world().oracle;
            let seen = self.rng.chance(0.7).then(|| self.rng.within(0..=oracle.entries()));
            self.cursor = seen.map(|entries| oracle.position_after(entries));
        }
        let (filter, limit) = (data::filter(&mut self.rng), self.rng.pick(&[1, 3, 100, 100]));
        let call =
            Call::Events { filter, after: self.cursor, limit, options: self.watch_options() };
        if let Some((_, Reply::Events { through, .. })) = self.ask(call, None).await {
            self.cursor = Some(through);
        }
    }

    /// A plain write to a transactional attribute, or a read that it cannot have made.
    async fn invalid_call(&mut self) {
        let (idempotency_key, entity) = (Some(self.idempotency_key()), data::slot(&mut self.rng));
        let call = if self.rng.chance(0.5) {
            let changes = [("holder", Some(ValueRef::String("nobody")))].into_iter().collect();
            Call::Write { idempotency_key, entity, changes, ack: Ack::Global }
        } else {
            let is_skipped = self.identity.borrow().last.is_multiple_of(2);
            let position = Position(if is_skipped { 1 << 40 } else { 1 << 53 });
            let reads = reads_at(&[(entity, Selection::All)], position);
            Call::Transact { idempotency_key, transaction: self.any_transaction(reads, false) }
        };
        let sequence = self.identity.borrow().last;
        if let Some(call) = self.admit(call) {
            let (request, mut context) = self.request(call, &TrackedBookmark::default());
            context.invalid = true;
            let gateway = self.gateway(self.region);
            let _ = self.sim.call(gateway, request, context).await;
        }
        self.identity.borrow_mut().unsettled.remove(&sequence);
    }
}

fn reads_at(entities: &[(Key, Selection)], position: Position) -> Vec<Read> {
    let read = |(entity, attributes)| Read { entity, attributes, position };
    entities.iter().cloned().map(read).collect()
}

fn move_to(container: &Key, slot: &Key, old_slot: Option<WriteTarget>) -> Transaction {
    let link = |from: &Key, name, to: &Key| {
        data::set(WriteTarget::Key(from.clone()), name, Some(to.clone().into()))
    };
    let vacate = old_slot.map(|old| data::set(old, "holder", None));
    let links = [link(container, "slot", slot), link(slot, "holder", container)];
    Transaction { writes: vacate.into_iter().chain(links).collect(), ..Transaction::default() }
}
