//! A task's last step: it submits a write or a transaction, and takes the log's answer.

use meridian_flow::Resource;
use meridian_model::api::{Ack, Call, Reply, WriteResult};
use meridian_model::{Instant, Outcome};
use meridian_protocol::records::{BatchedWrite, Command, PreRead, Proposal};
use meridian_protocol::{WriteAck, WriteRun};

use super::reading::ShardParts;
use super::submitter::Logged::{Certified, OverBudget, Passed, Run, Written};
use super::submitter::{self, LogResult, Payload};
use super::{Freshness, Gateway, Task, TaskResult, TaskStage};

impl Gateway {
    pub(super) fn propose(
        &mut self,
        now: Instant,
        task: &mut Task,
        pre_read: Option<PreRead>,
    ) -> TaskResult {
        if let (Call::Transact { transaction, .. }, Some(pre_read)) = (&task.call, &pre_read) {
            let budget =
                Proposal::budget_for(self.cluster.attributes(), transaction, Some(pre_read));
            self.revise_cost(task, budget as usize);
        }
        if self.await_admission(now, task, &ShardParts::new())? {
            return Ok(None);
        }
        self.charge(task, &pre_read)?;
        match pre_read {
            Some(pre_read) if task.has_made_way => self.retake_place(now, task, pre_read),
            _ => self.send_proposal(now, task, pre_read),
        }
    }

    pub(super) fn send_proposal(
        &mut self,
        now: Instant,
        task: &mut Task,
        pre_read: Option<PreRead>,
    ) -> TaskResult {
        let (idempotency_key, command) = match &mut task.call {
            // One with an id may be the resend of one that committed, which only a certifier knows.
            Call::Transact { idempotency_key: None, transaction }
                if pre_read.is_none() && !transaction.inputs_as_named().is_empty() =>
            {
                return Err(submitter::too_large());
            }
            Call::Transact { idempotency_key, transaction } => {
                let mut transaction = std::mem::take(transaction);
                transaction.chain_adds();
                (idempotency_key.take(), Command::Transact { transaction, pre_read })
            }
            Call::Import { recipe } => (None, Command::Import { recipe: std::mem::take(recipe) }),
            _ => unreachable!("no other call is proposed"),
        };
        let proposal = Proposal {
            caller: self.submitter.caller(task.turn_state.turn_claim()),
            idempotency_key: idempotency_key
                .unwrap_or_else(|| self.submitter.idempotency_key(0, self.view.stamp())),
            deadline: self.view.log_time(task.deadline),
            budget: task.work.cost as u32,
            command,
        };
        self.log(now, task, Payload::Proposal(Box::new(proposal.into())))
    }

    pub(super) fn append(&mut self, now: Instant, task: &mut Task) -> TaskResult {
        if self.await_admission(now, task, &ShardParts::new())? {
            return Ok(None);
        }
        let (ack, run) = (task.call.ack().expect("it is a write"), self.run_of(&task.call));
        self.log(now, task, Payload::Write(self.cluster.stripe_of(&run[0].entity), ack, run))
    }

    fn run_of(&self, call: &Call) -> WriteRun {
        let run = (0..).zip(call.plain_writes()).map(|(nth, (key, entity, changes))| {
            let made_up = || self.submitter.idempotency_key(nth, self.view.stamp());
            let idempotency_key = key.cloned().unwrap_or_else(made_up);
            BatchedWrite { idempotency_key, entity: entity.clone(), changes: changes.clone() }
        });
        run.collect()
    }

    pub(super) fn log(&mut self, now: Instant, task: &mut Task, payload: Payload) -> TaskResult {
        if !self.disk_pressure.have_room(payload.stripe()) {
            return Err(self.scheduler.refuse_for(Resource::Disk).into());
        } else if self.disk_pressure.has_full_shard && task.work.has_writes() {
            return Err(self.scheduler.refuse_for(Resource::StoreDisk).into());
        } else if self.submitter.is_backing_off(now, &payload) {
            return Err(self.scheduler.refuse_for(payload.resource()).into());
        }
        self.abandon(task);
        let after = task.bookmark.unmerged.iter().copied().max_by_key(|block| block.number);
        let id = self.submitter.start(now, task.id, payload, after, &self.view);
        if task.turn_state.turn_claim().is_some() {
            self.turns.expect(id, task.id);
        }
        task.stage = TaskStage::Logging(id);
        Ok(None)
    }

    /// Takes the log's answer.
    pub(super) fn conclude(
        &mut self,
        now: Instant,
        task: &mut Task,
        result: LogResult,
    ) -> TaskResult {
        let logged = result.map_err(|error| self.make_watchable(error))?;
        let (position, reply) = match (logged, &task.call) {
            (Passed(block), _) if matches!(task.stage, TaskStage::Waiting(_)) => {
                self.abandon(task);
                task.stage = TaskStage::Waiting(Freshness::Passed(block));
                return self.start(now, task);
            }
            (written @ Written(_), Call::Write { .. }) => {
                let position = self.acknowledge(task, Ok(written)).transpose()?;
                return Ok(position.map(|position| Reply::Write { position }));
            }
            (Run(results), Call::Writes { .. }) => {
                let results = results.into_iter().map(|it| self.acknowledge(task, it));
                return Ok(results.collect::<Option<_>>().map(Reply::Writes));
            }
            (Certified(Outcome::Committed { position }), Call::Import { .. }) => {
                (position, Reply::Import { position })
            }
            (Certified(outcome), Call::Transact { .. }) => {
                (outcome.position(), Reply::Transact(outcome))
            }
            (OverBudget(budget), _) => {
                task.is_slow = true;
                self.revise_cost(task, budget as usize);
                self.resend_when_admitted(now, task);
                return Ok(None);
            }
            _ => return Ok(None),
        };
        self.view.on_acked(position);
        task.bookmark.position = task.bookmark.position.max(position);
        Ok(self.hold(now, task, reply))
    }

    /// Adds a write's ack to its task's bookmark. `None` if that is not the kind that it wants.
    fn acknowledge(&mut self, task: &mut Task, it: LogResult) -> Option<WriteResult> {
        let is_global = task.call.ack() == Some(Ack::Global);
        match it {
            Ok(Written(WriteAck::Regional(block))) if !is_global => {
                task.bookmark.cover(block);
                Some(Ok(None))
            }
            Ok(Written(WriteAck::Global(position))) => {
                self.view.on_acked(position);
                task.bookmark.position = task.bookmark.position.max(position);
                Some(Ok(is_global.then_some(position)))
            }
            Ok(_) => None,
            Err(error) => Some(Err(self.make_watchable(error))),
        }
    }
}
