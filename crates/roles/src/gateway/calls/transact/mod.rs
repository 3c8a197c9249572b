//! A transaction, from its arrival to its verdict.
//!
//! It waits for the region, for its [turn](turn) if it contends for a hot field, and for admission.
//! It then looks up what the certifier will need: [repeats of old searches](old_searches), and the
//! [pre-read](pre_read). After any wait it begins again from the region, so nothing that it
//! attaches is stale. Once it has been submitted, it can no longer be refused.
//!
//! A transaction that turns out to be of a larger size than it seemed is admitted afresh, as what
//! it is. A few bytes can name megabytes, and a debt would not keep a burst of those out of the
//! log.

mod old_searches;
mod pre_read;
mod turn;

use meridian_flow::Claim;
use meridian_model::api::{At, Error, IdempotencyKey, Reply};
use meridian_model::query::{QueryAnswer, QueryError};
use meridian_model::{Cluster, Outcome, Position, Stripe, Transaction, cost};
use meridian_protocol::CorrelationId;
use meridian_protocol::records::{Command, PreRead, Proposal};
use meridian_protocol::turns::TurnSignal;

use self::old_searches::{Repeat, Repeated, Repeats};
use self::turn::{Turn, TurnWait};
use super::context::Gathered;
use super::held::HeldAnswer;
use super::{Context, Event, Machine, Phase, Step};
use crate::gateway::admission::ChangeWork;
use crate::gateway::log::{Logged, too_large};
use crate::gateway::region::{Intent, Needs};
use crate::gateway::stores::plans::GetLayout;
use crate::gateway::stores::{Gather, ShardParts, kept_range};
use crate::gateway::{gone, unavailable};

pub(super) struct Transact {
    /// These two are moved into the proposal when that is submitted.
    key: Option<IdempotencyKey>,
    transaction: Transaction,
    work: ChangeWork,
    turn: Turn,
    repeats: Repeats,
    /// A pre-read that has grown old is repeated, but only once.
    has_read_again: bool,
    /// Its pre-read was too large, and is repeated at the latest position.
    needs_latest: bool,
    /// Why it may not run, if it only [asks what became of its id](Self::lookup).
    fault: Option<Box<Error>>,
    state: State,
}

enum State {
    CatchingUp,
    AwaitingTurn(TurnWait),
    /// With what it has fetched, if it made way meanwhile and needs only its place in flight.
    Queued(Option<Box<PreRead>>),
    LookingUp(Gather, Lookup),
    /// If it proves to be over its budget, it may queue for admission again in this state.
    Submitted(CorrelationId),
    /// A rejection waits for its caller's turn, or a refusal is delayed.
    Holding(Box<HeldAnswer>),
}

enum Lookup {
    Repeat(Repeat),
    PreRead(GetLayout),
}

impl Transact {
    pub(super) fn new(
        key: Option<IdempotencyKey>,
        transaction: Transaction,
        cluster: &Cluster,
    ) -> Self {
        Self {
            key,
            work: ChangeWork::of_transaction(&transaction, cluster.attributes()),
            transaction,
            turn: Turn::NotRequested,
            repeats: Repeats::default(),
            has_read_again: false,
            needs_latest: false,
            fault: None,
            state: State::CatchingUp,
        }
    }

    /// Gets the first outcome of a transaction that this build would not run, or else its `fault`.
    /// It proposes an empty one under the same id and fingerprint, which is overdue already.
    pub(super) fn lookup(key: Option<IdempotencyKey>, fault: Error, cluster: &Cluster) -> Self {
        Self { fault: Some(fault.into()), ..Self::new(key, Transaction::default(), cluster) }
    }

    /// Goes as far towards the log as it can without waiting.
    fn advance(&mut self, cx: &mut Context) -> Step {
        self.enter(State::CatchingUp, cx);
        let at = self.transaction.positions().max().map_or(At::Recent, At::AtLeast);
        let key = self.key.as_ref();
        let needs = Needs {
            at: if self.needs_latest { At::Latest } else { at },
            intent: Intent::Propose,
            keys: key.as_slice(),
            transaction: Some(&self.transaction),
            ..Needs::default()
        };
        let Some(at) = cx.catch_up(&needs)? else { return Ok(None) };
        let wants_latest =
            self.needs_latest || old_searches::have_too_large_hits(&self.transaction.searches);
        self.look_up(at, wants_latest, cx)
    }

    /// Asks the stores for the next thing that it lacks, at `at`. Unless that `is_exact`, an
    /// earlier position will do if it saves waiting for them.
    fn look_up(&mut self, at: Position, is_exact: bool, cx: &mut Context) -> Step {
        cx.call.proceeded = cx.now;
        let mut offer = None;
        if let Some(wait) = self.turn.request(self.key.as_ref(), &self.transaction, &mut offer, cx)
        {
            self.enter(State::AwaitingTurn(wait), cx);
            return Ok(None);
        }
        let (cluster, fresh_from) = (cx.region.cluster(), cx.region.view().fresh_from());
        let known = offer.and_then(|it| pre_read::from_offer(&self.transaction, &it, fresh_from));
        if known.is_some() {
            return self.propose(known, cx);
        }
        let (lookup, queries) =
            match self.repeats.plan(cluster, &self.transaction.searches, fresh_from) {
                Some((repeat, queries)) => (Lookup::Repeat(repeat), queries),
                None => match pre_read::plan(cluster, &self.transaction, fresh_from) {
                    (_, queries) if queries.is_empty() => {
                        return self.propose(None, cx);
                    }
                    (layout, queries) => (Lookup::PreRead(layout), queries),
                },
            };
        if let Some(claim) = cx.admit(&queries, |it| self.work.claim(it)) {
            return self.enqueue(claim, None, cx);
        }
        let earliest = || {
            let recent = cx.stores.recent_position(cx.now, &queries, cx.region.view());
            // If the head has just leapt, a pre-read from a moment ago could already have expired.
            let least = self.transaction.positions().fold(fresh_from, Position::max);
            recent.max(least).max(cx.call.bookmark.position)
        };
        let at = if is_exact { at } else { at.min(earliest()) };
        let gather = cx.ask(at, false, queries)?;
        self.enter(State::LookingUp(gather, lookup), cx);
        Ok(None)
    }

    fn on_answers(&mut self, answers: Vec<QueryAnswer>, cx: &mut Context) -> Step {
        let State::LookingUp(Gather { at, .. }, lookup) =
            std::mem::replace(&mut self.state, State::CatchingUp)
        else {
            return Ok(None);
        };
        let is_stale = at < cx.region.view().fresh_from();
        let repeat = match lookup {
            Lookup::Repeat(repeat) => repeat,
            Lookup::PreRead(_) if is_stale && !self.has_read_again => {
                self.has_read_again = true;
                return self.advance(cx);
            }
            Lookup::PreRead(layout) => {
                return match pre_read::gather(&self.transaction, at, &layout, answers)? {
                    None => self.on_large_inputs(cx),
                    pre_read => self.propose(pre_read, cx),
                };
            }
        };
        match repeat.merge(cx.region.cluster(), &self.transaction.searches, answers)? {
            Repeated::More(repeat, queries) => {
                let gather = cx.ask(at, false, queries)?;
                self.state = State::LookingUp(gather, Lookup::Repeat(repeat));
                return Ok(None);
            }
            Repeated::Changed(nth, changed) => {
                cx.charge(&changed)?;
                self.repeats.record(&mut self.transaction.searches[nth], (at, is_stale), changed);
                let work =
                    ChangeWork::of_transaction(&self.transaction, cx.region.cluster().attributes());
                self.revise_cost(work.cost, cx);
            }
            Repeated::Incomplete => self.repeats.give_up(),
        }
        self.end_repeat(cx)
    }

    fn on_failure(&mut self, at: Position, error: QueryError, cx: &mut Context) -> Step {
        match (error, &self.state) {
            (QueryError::TooOld { newest, .. }, _) if newest > at => self.look_up(newest, true, cx),
            (_, State::LookingUp(_, Lookup::Repeat(_))) => {
                self.repeats.give_up();
                self.end_repeat(cx)
            }
            (QueryError::TooLarge, _) => self.on_large_inputs(cx),
            (error, _) => {
                kept_range(error, at).and_then(|(oldest, newest)| Err(gone(oldest, newest)))
            }
        }
    }

    fn end_repeat(&mut self, cx: &mut Context) -> Step {
        cx.admission.release_reads(&mut cx.call.permit);
        if cx.call.permit.has_made_way() {
            cx.admission.release(&mut cx.call.permit);
        }
        self.advance(cx)
    }

    /// A transaction with no pre-read is invalid for good. But a write that has been acked may have
    /// shrunk its inputs, so that needs a pre-read that has every such write.
    fn on_large_inputs(&mut self, cx: &mut Context) -> Step {
        if std::mem::replace(&mut self.needs_latest, true) {
            return self.propose(None, cx);
        }
        cx.admission.release(&mut cx.call.permit);
        self.advance(cx)
    }

    /// The transaction has been found to cost this much.
    fn revise_cost(&mut self, cost: usize, cx: &mut Context) {
        if cost::change_class(cost) > cost::change_class(self.work.cost) {
            cx.admission.release(&mut cx.call.permit);
        }
        self.work.cost = cost;
    }

    /// Submits the transaction once it is admitted at its true size.
    fn propose(&mut self, pre_read: Option<PreRead>, cx: &mut Context) -> Step {
        if pre_read.is_some() {
            let attributes = cx.region.cluster().attributes();
            let budget = Proposal::budget_for(attributes, &self.transaction, pre_read.as_ref());
            self.revise_cost(budget as usize, cx);
        }
        if let Some(claim) = cx.admit(&ShardParts::new(), |it| self.work.claim(it)) {
            return self.enqueue(claim, None, cx);
        }
        cx.charge(&pre_read)?;
        if pre_read.is_some() && cx.call.permit.has_made_way() {
            cx.admission.release(&mut cx.call.permit);
            let place = self.work.claim_place_in_flight();
            if let Some(claim) = cx.admission.admit(cx.now, &mut cx.call.permit, place) {
                return self.enqueue(claim, pre_read, cx);
            }
        }
        self.submit(pre_read, cx)
    }

    fn enqueue(&mut self, claim: Claim, pre_read: Option<PreRead>, cx: &mut Context) -> Step {
        self.enter(State::Queued(pre_read.map(Box::new)), cx);
        cx.enqueue(claim, self.key.as_ref().map(|key| &key.id.client))
    }

    fn submit(&mut self, pre_read: Option<PreRead>, cx: &mut Context) -> Step {
        // One with an id may be the resend of one that committed, which only a certifier knows.
        if self.key.is_none()
            && pre_read.is_none()
            && !self.transaction.inputs_as_named().is_empty()
        {
            return Err(too_large());
        }
        let mut transaction = std::mem::take(&mut self.transaction);
        transaction.chain_adds();
        if transaction.erases() {
            // The log's date is one that a quorum of hubs agreed on, and this machine's may be wrong.
            let date = cx.region.view().running_date(cx.now).or(cx.region.latest_date(cx.now));
            let undated = || unavailable("this gateway does not know the date yet");
            transaction.record_erasures(date.ok_or_else(undated)?);
        }
        let command = (self.key.take(), Command::Transact { transaction, pre_read });
        let limits = (self.work.cost, self.fault.is_none().then_some(cx.call.deadline));
        let payload = cx.log.proposal(command, self.turn.claim(), limits, cx.region.view());
        let id = cx.submit(payload, &self.work)?;
        self.enter(State::Submitted(id), cx);
        Ok(None)
    }

    /// Sends the proposal again with a larger budget, once it is admitted at that size.
    fn on_over_budget(&mut self, id: CorrelationId, budget: u32, cx: &mut Context) {
        cx.call.is_slow = true;
        self.revise_cost(budget as usize, cx);
        if cx.call.permit.queued().is_some() {
            cx.admission.release(&mut cx.call.permit);
        }
        match cx.admit(&ShardParts::new(), |it| self.work.claim(it)) {
            Some(claim) => {
                cx.admission.enqueue_sent(cx.now, &mut cx.call.permit, claim, cx.call.deadline)
            }
            None => cx.log.resubmit(cx.now, id, cx.region.view()),
        }
    }

    /// Returns the reply, unless it is a rejection that must wait for its caller's turn.
    fn on_verdict(
        &mut self,
        id: CorrelationId,
        outcome: Outcome,
        cx: &mut Context,
    ) -> Option<Reply> {
        cx.cover(outcome.position());
        match (self.turn.claim(), &outcome) {
            (Some(claim), Outcome::Rejected { .. }) if cx.charge(&outcome).is_ok() => {
                cx.log.cancel(id);
                let held = HeldAnswer { id, answer: Ok(Reply::Transact(outcome)) };
                self.state = State::Holding(held.hold(claim.timeout(), cx));
                None
            }
            _ => Some(Reply::Transact(outcome)),
        }
    }

    fn enter(&mut self, state: State, cx: &mut Context) {
        self.stop(cx);
        self.state = state;
    }
}

impl Machine for Transact {
    fn step(&mut self, event: Event, cx: &mut Context) -> Step {
        match (&mut self.state, event) {
            (State::CatchingUp | State::LookingUp(..), Event::Start)
            | (State::Queued(None), Event::Admitted) => {
                return self.advance(cx);
            }
            (
                &mut State::AwaitingTurn(TurnWait::Entry(id)),
                Event::Signal(TurnSignal::Full(hint)),
            ) if !turn::is_old(&self.transaction, cx) => {
                self.state = State::Holding(HeldAnswer::refusal(id, hint, cx));
            }
            (State::AwaitingTurn(wait), event) => {
                if let Some(turn) = wait.step(event, &self.transaction, cx) {
                    self.turn = turn;
                    return self.advance(cx);
                }
            }
            (State::Queued(pre_read), Event::Admitted) => {
                let pre_read = pre_read.take().map(|it| *it);
                self.state = State::CatchingUp;
                cx.region.view().require_open()?;
                return self.submit(pre_read, cx);
            }
            (State::LookingUp(gather, _), Event::Answer(id, answer)) => {
                let at = gather.at;
                return match cx.gather(gather, id, answer)? {
                    Gathered::Partly => Ok(None),
                    Gathered::Whole(answers) => self.on_answers(answers, cx),
                    Gathered::Failed(error) => self.on_failure(at, error, cx),
                };
            }
            (&mut State::Submitted(id), event) => match event {
                Event::Logged(Logged::Certified(Outcome::Expired { .. }))
                    if let Some(fault) = self.fault.take() =>
                {
                    return Err(*fault);
                }
                Event::Logged(Logged::Certified(outcome)) => {
                    return Ok(self.on_verdict(id, outcome, cx));
                }
                Event::Logged(Logged::OverBudget(budget)) => self.on_over_budget(id, budget, cx),
                Event::Admitted => cx.log.resubmit(cx.now, id, cx.region.view()),
                // The release may arrive before the rejection, which is then not held at all.
                Event::Signal(TurnSignal::Release(written)) => {
                    self.turn = Turn::Free;
                    cx.cover(written);
                }
                _ => {}
            },
            (State::Holding(held), event) => return held.step(&event, cx),
            _ => {}
        }
        Ok(None)
    }

    fn phase(&self) -> Phase {
        match self.state {
            State::CatchingUp => Phase::Region,
            State::AwaitingTurn(_) | State::Holding(_) => Phase::Turn,
            State::Queued(_) => Phase::Admission,
            State::LookingUp(..) => Phase::Stores,
            State::Submitted(id) => Phase::Log(id),
        }
    }

    fn stop(&self, cx: &mut Context) {
        match &self.state {
            State::CatchingUp | State::Queued(_) => {}
            State::LookingUp(gather, _) => cx.stores.cancel(gather),
            State::AwaitingTurn(TurnWait::Entry(id) | TurnWait::Pause(id))
            | State::Submitted(id) => cx.log.cancel(*id),
            State::Holding(held) => cx.log.cancel(held.id),
        }
    }

    fn is_change(&self) -> bool {
        true
    }

    fn log_group(&self) -> Option<Option<Stripe>> {
        Some(None)
    }
}
