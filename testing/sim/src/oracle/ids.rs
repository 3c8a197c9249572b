//! What a request may be answered when it is resent, or when another request has used its id.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::api::{Call, IdempotencyKey};
use meridian_model::{Decline, Key, LogExtent, Outcome, Peer, Region, RequestId, Value};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{self, StripeLength};
use meridian_protocol::{Message, TapeMessage};

use super::{OperationId, Oracle, idempotency_key_of};

/// The most that a resend must get of the values in its first outcome.
const VALUES_BYTES: usize = 1_024;
/// A client may be taken to have moved on from a request after this many later ones.
const LATER_REQUESTS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct UsedIds {
    /// The highest `settled_below` that each client has sent.
    settled: BTreeMap<Key, u64>,
    /// For each client and sequence, the requests that have been sent under it.
    requests: BTreeMap<Key, BTreeMap<u64, BTreeSet<OperationId>>>,
    /// When each id was sent, with its stamp. Only clients' ids are listed.
    sent: Vec<(Duration, RequestId, Option<LogExtent>)>,
    now: Duration,
}

impl UsedIds {
    pub(super) fn note(&mut self, idempotency_key: &IdempotencyKey, op: &OperationId) {
        let RequestId { client, sequence } = &idempotency_key.id;
        let settled = self.settled.entry(client.clone()).or_default();
        *settled = idempotency_key.settled_below.max(*settled);
        let sequences = self.requests.entry(client.clone()).or_default();
        sequences.entry(*sequence).or_default().insert(op.clone());
        let stamp = idempotency_key.stamp.map(|stamp| stamp.extent);
        let is_forged = client.ends_with(".forged");
        self.sent.extend(
            idempotency_key.id.public().filter(|_| !is_forged).map(|id| (self.now, id, stamp)),
        );
    }
}

impl Oracle {
    pub(crate) fn set_time(&mut self, now: Duration) {
        self.ids.now = now;
    }

    /// A table that forgot such a request would take newer ones for forgotten.
    pub(super) fn check_stamp(&self, key: &IdempotencyKey) {
        let is_past = key.stamp.is_none_or(|stamp| stamp.extent.position <= self.head());
        assert!(is_past, "a stamp from the future was logged: {key:?}");
    }

    /// A rebuilt region may start from any dedup table that has left it. One with writes that were
    /// then lost would have forgotten other names than the rest.
    pub(crate) fn check_table(&self, from: Peer, to: Peer, message: &Message) {
        let (
            Peer::Stripe { stripe, .. },
            Message::DedupSnapshot(log, table)
            | Message::Tape(
                TapeId::Batches(log),
                TapeMessage::Rebase { checkpoint: Some((_, table)), .. },
            ),
        ) = (from, message)
        else {
            return;
        };
        let (_, length): (StripeLength, StripeLength) = records::read_prefix(table);
        let is_folded = length.batches <= self.log.length(log.region, stripe).batches;
        assert!(
            is_folded || from.region() == to.region() || self.is_off,
            "{from} sends {to} a dedup table of {log:?} with batches that are not folded"
        );
    }

    /// Whether a table that forgets within seconds may have forgotten something that covers this id.
    fn may_be_past_horizon(&self, op: &OperationId, key: &IdempotencyKey) -> bool {
        let Some(kept_for) = self.plan.forgets_after else { return false };
        // The leaders' clocks drift, and a small quota forgets at once.
        let least =
            if self.operations[op].may_pass_its_quota() { Duration::ZERO } else { kept_for / 2 };
        let mut old = self.ids.sent.iter().filter(|(at, ..)| *at + least <= self.ids.now);
        key.id.public().is_none()
            || old.any(|(_, id, stamp)| {
                key.stamp.is_some_and(|own| Some(own.extent) <= *stamp)
                    || (id.client == key.id.client && id.sequence >= key.id.sequence)
            })
    }

    /// Whether its client has moved on from this id, so that a resend may get `too_old`. Only a small
    /// quota is ever short enough of room to forget what has not been settled.
    pub(super) fn may_be_forgotten(&self, op: &OperationId, key: &IdempotencyKey) -> bool {
        let id = &key.id;
        let mut later = self.ids.requests[&id.client].range(id.sequence + 1..);
        id.sequence < self.ids.settled[&id.client]
            || (self.operations[op].may_pass_its_quota() && later.nth(LATER_REQUESTS - 1).is_some())
            || self.may_be_past_horizon(op, key)
    }

    /// The other requests that have been sent under this one's id.
    fn id_reuses<'a>(&'a self, op: &'a OperationId) -> impl Iterator<Item = &'a OperationId> {
        let id = idempotency_key_of(&self.operations[op].call).map(|key| &key.id);
        let all = id.into_iter().flat_map(|id| &self.ids.requests[&id.client][&id.sequence]);
        all.filter(move |other| *other != op)
    }

    /// Whether another transaction has been given a verdict under this one's id.
    pub(super) fn certifiers_saw_reuse(&self, op: &OperationId) -> bool {
        let mut others = self.id_reuses(op).map(|other| &self.operations[other]);
        others.any(|it| matches!(it.call, Call::Transact { .. }) && it.outcome.is_some())
    }

    /// Whether another write under this one's id is final, where this one would go in `region`.
    pub(super) fn stripe_saw_reuse(&self, op: &OperationId, region: Region) -> bool {
        let Call::Write { entity, .. } = &self.operations[op].call else { return false };
        let mut batches = self.id_reuses(op).filter_map(|other| self.operations[other].batch);
        batches
            .any(|(home, stripe, _)| (home, stripe) == (region, self.cluster().stripe_of(entity)))
    }

    /// The same, for one that was committed there past the point at which the region's log was closed.
    pub(super) fn stripe_lost_a_reuse(&self, op: &OperationId, region: Region) -> bool {
        let Call::Write { entity, .. } = &self.operations[op].call else { return false };
        let stripe = self.cluster().stripe_of(entity);
        self.id_reuses(op).any(|other| self.lost_writes.contains(&(region, stripe, other.clone())))
    }

    /// Whether a transaction may be told that its id is another's. The scan checks the verdict
    /// itself, but may not have reached it.
    pub(super) fn may_be_reused(&self, op: &OperationId) -> bool {
        self.id_reuses(op).next().is_some()
    }
}

/// What a resend gets. No outcome here names enough fields to be cut short.
pub(super) fn as_remembered(first: &Outcome, is_before_erasure: bool) -> Outcome {
    let mut outcome = first.clone();
    let (values, omitted): (Vec<&mut Option<Value>>, _) = match &mut outcome {
        Outcome::Rejected { conflicts, values_omitted, .. } => {
            (conflicts.iter_mut().map(|conflict| &mut conflict.value).collect(), values_omitted)
        }
        Outcome::Declined { reason: Decline::Condition { found, .. }, values_omitted, .. } => {
            (found.iter_mut().map(|(_, value)| value).collect(), values_omitted)
        }
        Outcome::Declined { reason: Decline::WrongType { found, .. }, values_omitted, .. } => {
            (vec![found], values_omitted)
        }
        Outcome::Declined { reason: Decline::Overflow { found, .. }, values_omitted, .. }
            if is_before_erasure =>
        {
            (*found, *values_omitted) = (0.into(), true);
            return outcome;
        }
        _ => return outcome,
    };
    let sizes = values.iter().filter_map(|value| value.as_ref().map(Value::size));
    if (is_before_erasure && sizes.clone().count() > 0) || sizes.sum::<usize>() > VALUES_BYTES {
        *omitted = true;
        values.into_iter().for_each(|value| *value = None);
    }
    outcome
}
