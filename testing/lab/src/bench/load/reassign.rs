//! The transaction: move a container to a slot, if that slot is free.

use std::time::Duration;

use meridian_client::{PIPELINED_RUNS, Update, announcement, update, update_from, when};
use meridian_freight::EntityKind;
use meridian_model::api::{At, Call, Rehearsal, Reply};
use meridian_model::durations::{self, Scaled};
use meridian_model::{
    Condition, Conflict, Field, Key, Outcome, Position, Read, Selection, Test, Transaction, Value,
    WriteIntent,
};
use rand::RngExt;

use super::operation::{OperationFailure, RunningOperation, WRONG_REPLY};
use crate::bench::schedule::Operation;

const TRUCKS: u32 = 100_000;

struct Move {
    container: Key,
    /// From 0, if it is among the busiest.
    rank: Option<usize>,
    slot: Key,
    /// Their `status` is read, and their `truck` set.
    shipments: Vec<Key>,
    truck: Value,
}

/// What a move depends on, at one position.
struct MoveInputs {
    position: Position,
    old_slot: Option<Value>,
    holder: Option<Value>,
    /// Those that had yet to commit.
    pending: Vec<(Field, Option<Value>)>,
    /// The move is to be worked out from these, and announced with another read.
    are_for_rehearsal: bool,
}

impl Move {
    fn selections(&self) -> impl Iterator<Item = (Key, Selection)> {
        let shipments = self.shipments.iter().map(|shipment| (shipment, "status"));
        let fields =
            [(&self.container, "slot"), (&self.slot, "holder")].into_iter().chain(shipments);
        fields.map(|(entity, attribute)| (entity.clone(), Selection::only([attribute])))
    }

    fn writes(&self, old_slot: Option<Update>) -> Vec<WriteIntent> {
        let moves = [
            update(self.slot.clone()).set("holder", self.container.clone()),
            update(self.container.clone()).set("slot", self.slot.clone()),
        ];
        let load = |shipment: &Key| update(shipment.clone()).set("truck", self.truck.clone());
        let freed = old_slot.map(|slot| slot.unset("holder")).into_iter();
        freed.chain(moves).chain(self.shipments.iter().map(load)).map(Into::into).collect()
    }

    /// If the slot was taken, it only confirms that.
    fn as_seen_in(&self, view: &MoveInputs) -> Transaction {
        let read = |(entity, attributes)| Read { entity, attributes, position: view.position };
        let is_stored = |(key, _): &(Key, _)| view.pending.iter().all(|it| it.0.entity != *key);
        let assume = |(field, value)| Condition::Test(field, Test::Pending(value));
        let old_slot = view.old_slot.as_ref().and_then(Value::as_str).map(update);
        Transaction {
            reads: self.selections().filter(is_stored).map(read).collect(),
            conditions: view.pending.iter().cloned().map(assume).collect(),
            writes: if view.holder.is_none() { self.writes(old_slot) } else { Vec::new() },
            ..Default::default()
        }
    }

    fn as_conditions(&self) -> Transaction {
        let has_status = |shipment: &Key| when(shipment.clone(), "status").is_present();
        let free = when(self.slot.clone(), "holder").is_absent();
        Transaction {
            reads: Vec::new(),
            conditions: [free].into_iter().chain(self.shipments.iter().map(has_status)).collect(),
            writes: self.writes(Some(update_from(self.container.clone(), "slot"))),
            ..Default::default()
        }
    }
}

impl MoveInputs {
    /// A rejection lists all that was overtaken, so the retry needs no new read unless it
    /// says so. The client's transaction closure does the same.
    fn move_to(&mut self, position: Position, conflicts: Vec<Conflict>) {
        self.position = position;
        for Conflict { attribute, value, .. } in conflicts {
            match attribute.as_deref() {
                Some("slot") => self.old_slot = value,
                Some("holder") => self.holder = value,
                _ => {}
            }
        }
    }
}

impl RunningOperation {
    pub(super) async fn reassign(&mut self) -> Result<(), OperationFailure> {
        let wanted = self.draw_move();
        // One that fails before it learns of its slot counts against the share that committed.
        self.work.slot_free = 1;
        if self.rng.random_bool(self.context.plan.workload.transactions.conditional_share) {
            self.by_conditions(&wanted).await?;
        } else {
            self.by_reading(&wanted).await?;
        }
        self.work.busiest_commits = if wanted.rank.is_some() { self.work.commits } else { 0 };
        self.work.hottest_commits = if wanted.rank == Some(0) { self.work.commits } else { 0 };
        Ok(())
    }

    fn draw_move(&mut self) -> Move {
        let container = if self.arrival.operation == Operation::Hot {
            self.hot_container()
        } else {
            let plan = &self.context.plan;
            let cold = plan.hot_containers..plan.freight.count(EntityKind::Container);
            EntityKind::Container
                .numbered(plan.container(self.arrival.due, self.rng.random_range(cold)))
        };
        let (least, most) = self.context.plan.workload.transactions.entities;
        let count = self.rng.random_range(least..=most) - 2;
        let mut shipments: Vec<u64> =
            (0..count).map(|_| self.any(EntityKind::Shipment).number).collect();
        shipments.sort_unstable();
        shipments.dedup();
        shipments.iter().for_each(|shipment| self.context.touch(*shipment));
        let keys = shipments.into_iter().map(|n| EntityKind::Shipment.numbered(n).key());
        Move {
            container: container.key(),
            rank: self.rank_among_busiest(container),
            slot: self.any(EntityKind::Slot).key(),
            shipments: keys.collect(),
            truck: format!("truck/{}", self.rng.random_range(0..TRUCKS)).into(),
        }
    }

    async fn by_conditions(&mut self, wanted: &Move) -> Result<(), OperationFailure> {
        loop {
            match self.attempt(wanted.as_conditions()).await? {
                Outcome::Committed { .. } => return Ok(()),
                Outcome::Declined { .. } => return self.find_taken(true),
                Outcome::Rejected { .. } | Outcome::Expired { .. } => {}
            }
        }
    }

    async fn by_reading(&mut self, wanted: &Move) -> Result<(), OperationFailure> {
        let think = durations::seconds(self.context.plan.workload.transactions.think_ms / 1e3);
        let vanishing = self.context.plan.workload.transactions.vanishing_share;
        let (mut rehearsal, mut runs) = (Rehearsal::Offered, 0);
        let is_pipelined = self.context.plan.workload.transactions.pipelined;
        // Each read is pipelined just when that of the client's transaction closure would be.
        let pipelined = |rehearsal: &Rehearsal, runs: u32| {
            (is_pipelined && runs < PIPELINED_RUNS).then(|| rehearsal.clone())
        };
        let mut view = self.look(wanted, pipelined(&rehearsal, runs)).await?;
        while view.holder.is_none() || !view.pending.is_empty() {
            if !view.pending.is_empty() && self.rng.random_bool(vanishing) {
                return self.find_taken(true);
            }
            if !think.is_zero() {
                let thought = tokio::time::Instant::now() + think;
                tokio::time::sleep_until(thought.min(self.deadline.into())).await;
            }
            runs += 1;
            if view.are_for_rehearsal {
                rehearsal = announcement(&wanted.as_seen_in(&view));
                view = self.look(wanted, pipelined(&rehearsal, runs)).await?;
                continue;
            }
            match self.attempt(wanted.as_seen_in(&view)).await? {
                Outcome::Committed { .. } if view.holder.is_some() => break,
                Outcome::Committed { .. } => return Ok(()),
                Outcome::Rejected { .. } if self.back_off().await || self.must_read_again => {
                    view = self.look(wanted, None).await?
                }
                Outcome::Rejected { .. }
                    if view.pending.is_empty()
                        && let offer @ Some(Rehearsal::Offered) = pipelined(&rehearsal, runs) =>
                {
                    view = self.look(wanted, offer).await?
                }
                Outcome::Rejected {
                    position,
                    conflicts,
                    truncated: false,
                    values_omitted: false,
                } if view.pending.is_empty() => view.move_to(position, conflicts),
                Outcome::Declined { .. } if view.pending.is_empty() => return Err(WRONG_REPLY),
                Outcome::Rejected { .. } => view = self.look(wanted, None).await?,
                _ => view = self.look(wanted, pipelined(&rehearsal, runs)).await?,
            }
        }
        self.find_taken(self.work.attempts == 0)
    }

    /// Returns whether the workload has callers back off.
    async fn back_off(&mut self) -> bool {
        let first = durations::seconds(self.context.plan.workload.transactions.backoff_ms / 1e3);
        if !first.is_zero() {
            let most = first * (1 << (self.work.rejections - 1).min(10));
            let rested = tokio::time::Instant::now() + most.scaled(self.rng.random());
            tokio::time::sleep_until(rested.min(self.deadline.into())).await;
        }
        !first.is_zero()
    }

    /// That the slot is taken is a final answer too.
    fn find_taken(&mut self, at_first_look: bool) -> Result<(), OperationFailure> {
        (self.work.slot_taken, self.work.slot_free) = (1, u64::from(!at_first_look));
        Ok(())
    }

    async fn look(
        &mut self,
        wanted: &Move,
        pipelined: Option<Rehearsal>,
    ) -> Result<MoveInputs, OperationFailure> {
        let call = Call::read(wanted.selections().collect(), At::Recent, pipelined);
        let reply = self.begin(call).await?;
        let are_for_rehearsal = reply.asks_to_rehearse();
        let (position, entities, mut pending) = reply.into_read().ok_or(WRONG_REPLY)?;
        pending.retain(|(it, _)| {
            wanted
                .selections()
                .any(|(key, names)| key == it.entity && names.contains(&it.attribute))
        });
        let [(_, container), (_, slot), ..] = &entities[..] else { return Err(WRONG_REPLY) };
        let [old_slot, holder] = [(container, "slot"), (slot, "holder")].map(|(state, name)| {
            let pending = pending.iter().find(|(field, _)| field.attribute == name);
            pending.map_or(state.value(name), |(_, value)| value.as_ref()).cloned()
        });
        Ok(MoveInputs { position, old_slot, holder, pending, are_for_rehearsal })
    }

    async fn attempt(&mut self, transaction: Transaction) -> Result<Outcome, OperationFailure> {
        // One that confirms that the slot is taken is no attempt to move, any more than a read is.
        let moves = !transaction.writes.is_empty();
        let reply = self.call(Call::Transact { idempotency_key: None, transaction }).await;
        self.work.attempts += u64::from(moves && (reply.is_ok() || self.outcome_is_unknown()));
        let Reply::Transact(outcome) = reply? else { return Err(WRONG_REPLY) };
        self.work.rejections += u64::from(matches!(outcome, Outcome::Rejected { .. }));
        if moves && let Outcome::Committed { position } = outcome {
            self.context.stats.acked(position);
            self.work.commits = 1;
            self.work.commits_within_1s = u64::from(self.due.elapsed() <= Duration::from_secs(1));
        }
        Ok(outcome)
    }
}
