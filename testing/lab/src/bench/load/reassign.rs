//! The transaction: move a container to a slot, if that slot is free.

use std::time::Duration;

use meridian_client::{Update, update, update_from, when};
use meridian_freight::EntityKind;
use meridian_model::api::{At, Call, Reply};
use meridian_model::durations::{self, Scaled};
use meridian_model::{
    Conflict, Key, Outcome, Position, Read, Selection, Transaction, Value, WriteIntent,
};
use rand::RngExt;

use super::operation::{OperationFailure, RunningOperation, WRONG_REPLY};
use crate::bench::schedule::Operation;

const TRUCKS: u32 = 100_000;

struct Move {
    container: Key,
    is_busiest: bool,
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

    fn as_seen_in(&self, view: &MoveInputs) -> Transaction {
        let read = |(entity, attributes)| Read { entity, attributes, position: view.position };
        Transaction {
            reads: self.selections().map(read).collect(),
            conditions: Vec::new(),
            writes: self.writes(view.old_slot.as_ref().and_then(Value::as_str).map(update)),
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
        self.work.busiest_commits = if wanted.is_busiest { self.work.commits } else { 0 };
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
            is_busiest: self.is_busiest(container),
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
        let mut view = self.look(wanted).await?;
        while view.holder.is_none() {
            if !think.is_zero() {
                let thought = tokio::time::Instant::now() + think;
                tokio::time::sleep_until(thought.min(self.deadline.into())).await;
            }
            match self.attempt(wanted.as_seen_in(&view)).await? {
                Outcome::Committed { .. } => return Ok(()),
                Outcome::Rejected { .. } if self.back_off().await || self.must_read_again => {
                    view = self.look(wanted).await?
                }
                Outcome::Rejected {
                    position,
                    conflicts,
                    truncated: false,
                    values_omitted: false,
                } => view.move_to(position, conflicts),
                Outcome::Rejected { .. } | Outcome::Expired { .. } => {
                    view = self.look(wanted).await?
                }
                Outcome::Declined { .. } => return Err(WRONG_REPLY),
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

    async fn look(&mut self, wanted: &Move) -> Result<MoveInputs, OperationFailure> {
        let call = Call::Read { entities: wanted.selections().collect(), at: At::Recent };
        let Reply::Read { position, entities } = self.call(call).await? else {
            return Err(WRONG_REPLY);
        };
        let [(_, container), (_, slot), ..] = &entities[..] else { return Err(WRONG_REPLY) };
        let (old_slot, holder) = (container.value("slot").cloned(), slot.value("holder").cloned());
        Ok(MoveInputs { position, old_slot, holder })
    }

    async fn attempt(&mut self, transaction: Transaction) -> Result<Outcome, OperationFailure> {
        let reply = self.call(Call::Transact { idempotency_key: None, transaction }).await;
        self.work.attempts += u64::from(reply.is_ok() || self.outcome_is_unknown());
        let Reply::Transact(outcome) = reply? else { return Err(WRONG_REPLY) };
        self.work.rejections += u64::from(matches!(outcome, Outcome::Rejected { .. }));
        if let Outcome::Committed { position } = outcome {
            self.context.stats.acked(position);
            self.work.commits = 1;
            self.work.commits_within_1s = u64::from(self.due.elapsed() <= Duration::from_secs(1));
        }
        Ok(outcome)
    }
}
