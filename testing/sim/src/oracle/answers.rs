//! Checks each reply against the model.
//!
//! Durability is checked at the moment of the reply. The rest waits for the scan to reach the
//! reply's position, because a certifier may send a verdict before it has written the
//! verdict batch.

use meridian_model::api::{
    Ack, At, Call, CallResponse, Code, CopyDigest, Error, Reply, WatchOptions,
};
use meridian_model::query::{Cell, Change, ChangeEvent, Digest, EntityState, KeyFilter};
use meridian_model::{
    Date, Edition, Key, Origin, Outcome, Position, Selection, StoreKind, WriteTarget,
};
use meridian_roles::gateway::CallId;

use super::ids::as_remembered;
use super::{OpenCall, OperationId, Oracle, PagedQuery, idempotency_key_of};
use crate::clients::{is_about_quota, is_about_reuse};

impl Oracle {
    pub(crate) fn answered(&mut self, id: CallId, answer: &Result<CallResponse, Error>) {
        if self.is_off {
            return;
        }
        let Some(mut open) = self.open_calls.remove(&id.0) else {
            return self.run_answered(id, answer);
        };
        if let Ok(CallResponse { reply, redacted, .. }) = answer {
            // Either may be due to an erasure that comes after its position.
            let omits_values = matches!(reply, Reply::Transact(it) if it.omits_values());
            open.checked_at = if *redacted || omits_values { self.head() } else { Position::ZERO };
            open.is_redacted = *redacted;
        }
        let (call, is_operation) = (&open.call, OperationId::of_call(&open.call).is_some());
        assert!(answer.is_err() || !open.context.invalid, "bad input was accepted: {call:?}");
        let is_lost = self.covers_a_loss(answer.as_ref().ok().map(|response| &response.bookmark));
        answer.iter().for_each(|response| self.check_points(response));
        if let Some(date) = time_of(call).filter(|_| answer.is_ok()) {
            let newest = self.log.date();
            assert!(newest > Some(date), "{call:?} was answered before the log passed its time");
        }
        let answer = answer.clone().map(|response| response.reply);
        self.check_gaps(&open, &answer);
        match (call, &answer) {
            (Call::Write { ack: Ack::Regional, .. }, Ok(Reply::Write { position: None })) => {
                // Unless its log is doomed, or it was on its way while that was being closed.
                let log = Origin { region: open.region, epoch: open.epoch };
                if !self.forks.logs.contains(&log)
                    && (!is_lost || open.epoch == self.log.origin(open.region).epoch)
                {
                    self.check_regional_ack(&open);
                }
                return;
            }
            (_, Err(error)) if is_operation => return self.check_error(&open, error),
            (_, Err(_)) => {}
            (_, Ok(reply)) => {
                // The log has already checked that whatever has a position is synced in two regions.
                let (position, head) = (position_in(reply), self.head());
                assert!(position <= head, "not durable: the log ends at {head}, before {reply:?}");
                if is_operation {
                    self.acked = self.acked.max(position);
                }
            }
        }
        self.held.push_back((id, open, answer));
    }

    /// A point that is not in the log would have a good bookmark refused. With none as late as the
    /// answer, the bookmark would be honoured even if the log lost that.
    fn check_points(&self, CallResponse { reply, bookmark, .. }: &CallResponse) {
        let is_true = bookmark.points.iter().all(|point| self.log.has(*point));
        assert!(is_true, "not durable: {bookmark:?} names a point that is not in the log");
        let named = bookmark.points.iter().map(|point| point.position).max().unwrap_or_default();
        assert!(named >= position_in(reply), "{bookmark:?} names no branch for {reply:?}");
    }

    /// A skipped position is neither given to a client nor taken from one.
    fn check_gaps(&self, open: &OpenCall, answer: &Result<Reply, Error>) {
        let used = match answer {
            Ok(reply) if open.context.continues.is_some() => vec![position_in(reply)],
            Ok(reply) => {
                [position_in(reply)].into_iter().chain(self.named_position(open)).collect()
            }
            Err(error) => error.kept.map_or(Vec::new(), |(oldest, newest)| vec![oldest, newest]),
        };
        let skipped = used.into_iter().find(|position| self.log.has_skipped(*position));
        assert_eq!(skipped, None, "a skipped position is in {:?} or {answer:?}", open.call);
    }

    pub(super) fn check_held_answers(&mut self) {
        let scanned = self.scan.head;
        let is_due = |(_, open, answer): &mut (_, OpenCall, Result<Reply, Error>)| {
            open.checked_at <= scanned
                && !answer.as_ref().is_ok_and(|reply| position_in(reply) > scanned)
        };
        while let Some((id, open, answer)) = self.held.pop_front_if(is_due) {
            match answer {
                Ok(reply) => self.check_reply(id, &open, &reply),
                Err(error) => self.check_error(&open, &error),
            }
        }
    }

    fn check_reply(&mut self, id: CallId, open: &OpenCall, reply: &Reply) {
        match (&open.call, reply) {
            (Call::Read { at, .. } | Call::PipelinedRead { at, .. } | Call::Scan { at, .. }, _)
                if open.is_redacted =>
            {
                self.check_snapshot(open, *at, position_in(reply));
                self.check_redacted_snapshot(&open.call, reply);
            }
            (Call::Write { .. }, &Reply::Write { position: Some(position) }) => {
                self.check_global_ack(open, &Outcome::Committed { position });
            }
            (Call::Transact { .. }, Reply::Transact(outcome)) => {
                self.check_global_ack(open, outcome);
            }
            (
                Call::Read { entities: wanted, at }
                | Call::PipelinedRead { entities: wanted, at, .. },
                Reply::Read { position, entities },
            )
            | (
                Call::PipelinedRead { entities: wanted, at, .. },
                Reply::PendingRead { position, entities, .. },
            ) => {
                if let Reply::PendingRead { pending, .. } = reply {
                    let is_wanted = |key| wanted.iter().any(|(entity, _)| entity == key);
                    let is_own = pending.iter().all(|(field, _)| is_wanted(&field.entity));
                    assert!(is_own, "{pending:?} were shown to a reader of {wanted:?}");
                }
                self.check_snapshot(open, *at, *position);
                self.check_read(wanted, *position, entities);
            }
            (
                Call::Search { search, limit, at, .. },
                Reply::Search { position, entities, next_page, values, count },
            ) => {
                let mut pages = self.earlier_pages(open, *at, *position);
                check_page(entities.len(), *limit, next_page.is_some());
                pages.hits.extend_from_slice(entities);
                assert!(
                    self.may_be_indexed(&open.call, pages.index, true),
                    "no index has {search:?}"
                );
                self.check_hits(search, &pages, next_page.is_none(), *count);
                let shown = entities.iter().filter(|_| !search.attributes.is_empty());
                let wanted =
                    shown.map(|key| (key.clone(), Selection::Only(search.attributes.clone())));
                self.check_read(
                    &Vec::from_iter(wanted),
                    *position,
                    values.as_deref().unwrap_or(&[]),
                );
                self.pages.insert(id.0, pages);
            }
            (
                Call::History { entity, limit, at, .. },
                Reply::History { position, changes, next_page },
            ) => {
                let mut pages = self.earlier_pages(open, *at, *position);
                check_page(changes.len(), *limit, next_page.is_some());
                if open.context.continues.is_none() {
                    let writes = self.state.history(entity, *position);
                    pages.changes = writes.iter().rposition(|it| it.1.is_erasure()).unwrap_or(0);
                }
                let changes = self.pass_forgotten(entity, &mut pages, changes);
                pages.changes += if open.is_redacted {
                    self.check_redacted_history(entity, &pages, changes, next_page.is_none())
                } else {
                    self.check_history(entity, &pages, changes, next_page.is_none());
                    changes.len()
                };
                self.pages.insert(id.0, pages);
            }
            // No entity here is larger than a page.
            (
                Call::Scan { filter, after, limit, at, marks, .. },
                Reply::Scan { position, entities, more, partial: false },
            ) => {
                self.check_snapshot(open, *at, *position);
                check_page(entities.len(), *limit, *more);
                self.check_scan((filter, after.as_ref(), *marks), *position, entities, *more);
            }
            (
                Call::Events { filter, after, limit, options },
                Reply::Events { entries, through, .. },
            ) => {
                check_page(entries.len(), *limit, false);
                self.check_events((filter, *options), after.unwrap_or(*through), *through, entries);
            }
            (Call::Stamp, Reply::Stamp) => {}
            (Call::Verify { .. }, Reply::Verifying { percent, .. }) => assert!(*percent < 100),
            (Call::Verify { .. }, Reply::Verify { copies, .. }) => self.check_digests(copies),
            (Call::Import { .. }, Reply::Import { position }) => {
                assert!(self.scan.imported && *position == Position(1), "an import was lost");
            }
            (call, reply) => panic!("{call:?} was answered with {reply:?}"),
        }
    }

    /// [`super::records`] has already shown that whatever is final is synced on a majority.
    fn check_regional_ack(&mut self, open: &OpenCall) {
        let (op, operation) = self.operation(OperationId::of_call(&open.call));
        let sealed = operation.batch.is_some_and(|(region, stripe, batch)| {
            self.sealed.get(&(region, stripe)).is_some_and(|sealed| batch <= *sealed)
        });
        assert!(sealed, "not durable: {op:?} was acked before a final block covered it");
        self.regional_acks[open.region.index()].push(Some(op));
    }

    fn check_global_ack(&mut self, open: &OpenCall, told: &Outcome) {
        let (op, operation) = self.operation(OperationId::of_call(&open.call));
        // Even a first send may be answered for a copy of it.
        let first = operation.outcome.clone();
        let is_erased = first.as_ref().is_some_and(|it| self.drops_values(it, &open.call, true));
        let remembered = |is_erased| first.as_ref().map(|first| as_remembered(first, is_erased));
        let logged = match told.omits_values() {
            true => [false, is_erased].map(remembered),
            false => [first.clone(), None],
        };
        let is_logged = logged.iter().flatten().any(|it| as_shown(it.clone()) == *told);
        assert!(is_logged, "the answer to {op:?} is not in the log: {told:?}, not {logged:?}");
    }

    fn check_error(&mut self, open: &OpenCall, error: &Error) {
        let op = OperationId::of_call(&open.call);
        let fitting = match (error.code, &op) {
            (Code::Invalid, Some(op)) if is_about_reuse(error) => {
                let log = Origin { region: open.region, epoch: open.epoch };
                // What a doomed log holds is not followed.
                let is_exact = matches!(open.call, Call::Write { .. })
                    && !self.forks.logs.contains(&log)
                    && self.is_open(log);
                if is_exact {
                    self.stripe_saw_reuse(op, open.region)
                        || self.stripe_lost_a_reuse(op, open.region)
                } else {
                    self.may_be_reused(op)
                }
            }
            (Code::Overloaded, Some(op)) if is_about_quota(error) => {
                let key = idempotency_key_of(&open.call);
                self.operations[op].may_pass_its_quota() && key.is_some_and(|it| it.stamp.is_none())
            }
            (Code::Invalid, _) => {
                open.context.invalid
                    || self.is_stopped_by_a_mark(&open.call)
                    || has_falling_marks(&open.call)
                    || self.may_be_indexed(&open.call, open.context.index, false)
                    || self.covers_a_loss(open.bookmark.as_ref())
                    || self.is_lost_on_a_fork(open)
                    || (time_of(&open.call).is_none()
                        && self.named_position(open) > Some(open.head))
                    || self.named_position(open).is_some_and(|it| self.log.has_skipped(it))
            }
            (Code::Unauthenticated | Code::Forbidden, _) => false,
            (Code::TooOld, Some(op)) => {
                idempotency_key_of(&open.call).is_some_and(|it| self.may_be_forgotten(op, it))
            }
            (Code::TooOld, None) if error.kept.is_none() => {
                time_of(&open.call).is_some_and(|date| self.log.position_at(date).is_none())
                    || self.may_have_lost_its_index(open)
            }
            (Code::TooOld, None) => error.kept.is_some_and(|(oldest, _)| {
                match self.named_position(open) {
                    Some(position) => {
                        position < oldest && (may_be_too_old(open) || self.has_expired(oldest))
                    }
                    // The time is before the log's first entry.
                    None => time_of(&open.call).is_some() && self.has_expired(oldest),
                }
            }),
            (Code::Overloaded | Code::Unavailable | Code::Unknown, _) => true,
        };
        assert!(fitting, "{error:?} does not fit {:?}", open.call);
        // A gateway knows of its own copies, but not of those that the network makes.
        let may_be_a_duplicate =
            error.code == Code::TooOld && self.plan.conditions.duplication > 0.0;
        if op.is_some() && error.code != Code::Unknown && !may_be_a_duplicate {
            let (op, operation) = self.operation(op);
            operation.sends[open.send].refused = true;
            if let Some(region) = operation.batch.map(|(region, ..)| region).or(operation.origin) {
                operation.cause(&op, region);
            }
        }
    }

    /// Whether it has a mark or an erasure and the cluster began in edition 2, or is a watch that must stop at one.
    fn is_stopped_by_a_mark(&self, call: &Call) -> bool {
        match call {
            Call::Events { filter, after: Some(after), options, .. } => {
                // The scan of the log may not have come that far yet.
                let next = self.state.events(filter, *after, self.head()).into_iter().next();
                let is_marked = |it: ChangeEvent| it.writes[0].changes.as_of().is_some();
                self.plan.marks && *options == WatchOptions::default() && next.is_none_or(is_marked)
            }
            _ => {
                let erases =
                    matches!(call, Call::Transact { transaction, .. } if transaction.erases());
                (erases || call.marks().next().is_some())
                    && self.cluster().editions().required < Edition::THIRD
            }
        }
    }

    /// The position that the call names, if any.
    fn named_position(&self, open: &OpenCall) -> Option<Position> {
        match (&open.call, open.context.continues) {
            (_, Some(earlier)) => Some(self.pages[&earlier.0].position),
            (Call::Events { after, .. }, _) => *after,
            (
                Call::Read { at, .. }
                | Call::PipelinedRead { at, .. }
                | Call::Search { at, .. }
                | Call::History { at, .. }
                | Call::Scan { at, .. },
                _,
            ) => match at {
                At::Exactly(position) | At::AtLeast(position) => Some(*position),
                At::Time(date) => self.log.position_at(*date),
                At::Recent | At::Latest => None,
            },
            _ => None,
        }
    }

    /// Whether `position` is a valid snapshot to answer from.
    fn check_snapshot(&self, open: &OpenCall, at: At, position: Position) {
        let OpenCall { call, context, .. } = open;
        let floor = match at {
            At::Exactly(wanted) => return assert_eq!(position, wanted, "the position of {call:?}"),
            At::Time(date) => {
                self.times.check_read(date, position);
                let wanted = self.log.position_at(date);
                return assert_eq!(Some(position), wanted, "the wrong position for {call:?}");
            }
            At::Recent => Position::ZERO,
            At::AtLeast(floor) => floor,
            At::Latest => open.acked,
        };
        assert!(position >= floor, "a stale snapshot: {call:?} got {position}, before {floor}");
        let seen = context.cover.position;
        assert!(position >= seen, "a client went back from {seen} to {position} in {call:?}");
        for op in &context.cover.writes {
            let included = self.position_of(op).is_some_and(|written| written <= position);
            assert!(included, "read your writes: {call:?} at {position} lacks {op:?}");
        }
    }

    /// The pages before this one.
    fn earlier_pages(&self, open: &OpenCall, at: At, position: Position) -> PagedQuery {
        let Some(earlier) = open.context.continues else {
            self.check_snapshot(open, at, position);
            return PagedQuery { position, index: open.context.index, ..PagedQuery::default() };
        };
        let pages = self.pages[&earlier.0].clone();
        assert_eq!(position, pages.position, "a later page moved: {:?}", open.call);
        pages
    }

    fn check_read(&self, wanted: &[(Key, Selection)], at: Position, got: &[(Key, EntityState)]) {
        let same_keys = wanted.iter().map(|(key, _)| key).eq(got.iter().map(|(key, _)| key));
        assert!(same_keys, "a read of {wanted:?} got {got:?}");
        for ((key, selection), (_, state)) in wanted.iter().zip(got) {
            check_entity(key, at, state, &self.state.entity(key, selection, at));
        }
    }

    /// Whether the history through this position is older than the retention.
    fn has_expired(&self, position: Position) -> bool {
        let Some(age) = self.cluster().retention() else { return false };
        self.log.date() >= Some(self.time_near(position) + age)
    }

    /// Counts as given the changes that a page says are forgotten, and returns the rest of it.
    fn pass_forgotten<'a>(
        &self,
        key: &str,
        pages: &mut PagedQuery,
        got: &'a [Change],
    ) -> &'a [Change] {
        let [Change { forgotten: true, position, .. }, rest @ ..] = got else { return got };
        assert!(self.has_expired(*position), "{key} was forgotten early, through {position}");
        let forgotten = self.state.history(key, *position).len();
        let follows = pages.changes <= forgotten && *position <= pages.position;
        assert!(follows, "wrong history of {key}: {got:?} does not follow {pages:?}");
        pages.changes = forgotten;
        rest
    }

    fn check_history(&self, key: &str, pages: &PagedQuery, got: &[Change], complete: bool) {
        let at = pages.position;
        let rest = &self.state.changes(key, at)[pages.changes..];
        let right = if complete { rest == got } else { rest.starts_with(got) };
        assert!(right, "wrong history of {key} at {at}: {got:?}, not {rest:?}");
    }

    fn check_scan(
        &self,
        (filter, after, marks): (&KeyFilter, Option<&Key>, bool),
        at: Position,
        got: &[(Key, EntityState)],
        more: bool,
    ) {
        let entities = self.state.entities(at, marks);
        let mut rest = entities.filter(|(key, _)| filter.matches(key) && Some(*key) > after);
        for (key, state) in got {
            let (next, model) = rest.next().unzip();
            assert_eq!(Some(key), next, "the next key of a scan at {at}");
            let mut model = model.unwrap_or_default();
            model.cells.retain(|cell| marks || cell.value.is_some());
            check_entity(key, at, state, &model);
        }
        assert!(more || rest.next().is_none(), "a scan at {at} ended early, after {got:?}");
    }

    fn check_events(
        &self,
        (filter, options): (&KeyFilter, WatchOptions),
        after: Position,
        through: Position,
        got: &[ChangeEvent],
    ) {
        assert!(through >= after, "events after {after} went back to {through}");
        let mut entries = self.state.events(filter, after, through);
        for ChangeEvent { position, writes, values, .. } in &mut entries {
            for write in writes {
                let is_safe = options.marks || options.values || write.changes.as_of().is_none();
                assert!(is_safe, "a watch that knows no marks was given {write:?}");
                values.extend(options.values.then(|| {
                    let mut cells =
                        self.state.entity(&write.entity, &Selection::All, *position).cells;
                    cells.retain(|cell| cell.value.is_some());
                    EntityState { cells, removed_at: None }
                }));
            }
        }
        assert!(got == entries, "wrong events in {after}..={through}: {got:?}, not {entries:?}");
    }

    fn check_digests(&self, copies: &[CopyDigest]) {
        for region in self.cluster().regions() {
            for kind in StoreKind::ALL {
                let listed = copies.iter().any(|copy| (copy.region, copy.kind) == (region, kind));
                assert!(listed, "verify leaves out r{region}'s {kind}: {copies:?}");
            }
        }
        let is_purged = copies.iter().all(|copy| copy.unpurged.unwrap_or(0) == 0);
        assert!(is_purged, "erased values are left in an archive: {copies:?}");
        for (nth, name) in Digest::NAMES.into_iter().enumerate() {
            let sums: Vec<u64> = copies.iter().filter_map(|copy| copy.digest.sums()[nth]).collect();
            let kinds = if name == "order" { 1 } else { 2 };
            let agree = sums.len() >= kinds && sums.iter().all(|sum| *sum == sums[0]);
            assert!(agree, "the stores disagree: {copies:?}");
        }
    }
}

/// The latest position that a reply refers to.
pub(crate) fn position_in(reply: &Reply) -> Position {
    match reply {
        Reply::Writes(_) => unreachable!("a run is checked write by write"),
        Reply::Stamp => Position::ZERO,
        Reply::Write { position } => position.unwrap_or_default(),
        Reply::Transact(outcome) => outcome.position(),
        Reply::Read { position, .. }
        | Reply::PendingRead { position, .. }
        | Reply::Search { position, .. }
        | Reply::History { position, .. }
        | Reply::Scan { position, .. }
        | Reply::Events { through: position, .. }
        | Reply::Verify { position, .. }
        | Reply::Verifying { position, .. }
        | Reply::Import { position } => *position,
    }
}

fn time_of(call: &Call) -> Option<Date> {
    match call {
        Call::Read { at: At::Time(date), .. }
        | Call::Search { at: At::Time(date), .. }
        | Call::History { at: At::Time(date), .. }
        | Call::Scan { at: At::Time(date), .. } => Some(*date),
        _ => None,
    }
}

fn check_page(length: usize, limit: u32, more: bool) {
    assert!(length <= limit as usize, "a page of {length} is over its limit of {limit}");
    assert!(length > 0 || !more, "an empty page says that there is more");
}

/// A store may forget removals that have no marks, but whatever it does say must be true.
fn check_entity(key: &str, at: Position, got: &EntityState, model: &EntityState) {
    let is_told = |cell: &&Cell| {
        cell.value.is_some() || cell.mark.is_some() || got.cell(&cell.attribute).is_some()
    };
    let right = got.cells.iter().eq(model.cells.iter().filter(is_told))
        && got.removed_at.is_none_or(|removal| Some(removal) == model.removed_at);
    assert!(right, "wrong state of {key} at {at}: {got:?}, not {model:?}");
}

/// Reads and histories last until they expire, and a call that fixes no position can be given a later one.
fn may_be_too_old(open: &OpenCall) -> bool {
    match open.call {
        Call::Search { at, .. } | Call::Scan { at, .. } => {
            matches!(at, At::Exactly(_) | At::Time(_)) || open.context.continues.is_some()
        }
        Call::Events { after, .. } => after.is_some(),
        _ => false,
    }
}

/// No caller reads the marker by name, so none is told of a conflict on it.
fn as_shown(mut outcome: Outcome) -> Outcome {
    if let Outcome::Rejected { conflicts, .. } = &mut outcome {
        conflicts.retain(|it| it.attribute.as_deref() != Some("_meridian/erased"));
    }
    outcome
}

fn has_falling_marks(call: &Call) -> bool {
    let Call::Transact { transaction, .. } = call else { return false };
    let named = transaction.writes.iter().filter(|it| matches!(it.target, WriteTarget::Key(_)));
    let marked = Vec::from_iter(named.filter_map(|it| Some((&it.target, it.set_as_of?.mark))));
    let falls = |(nth, (target, mark)): (usize, &(_, _))| {
        marked[nth..].iter().any(|later| later.0 == *target && later.1 < *mark)
    };
    marked.iter().enumerate().any(falls)
}
