//! One request: all the sends of one id, and what their answers say became of it.

use meridian_model::{KeyScope, Position, Region, Transaction, codec};

use super::transactions::transaction_of;
use crate::findings::{BreachCollector, breach};
use crate::record::{Frame, FrameKind, FrameOffset, RequestIdRef, WriteRef};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestFate {
    /// Every send was refused.
    Refused,
    /// It may be in the log, and must be if it got a regional ack, but its position is not known.
    Open,
    At(Position),
}

#[derive(Clone, Copy)]
pub(crate) struct LogicalRequest {
    pub fate: RequestFate,
    /// The first send that may have had an effect; for a refused request, the first of all.
    pub first: FrameOffset,
    /// The first send to be acked, or given a verdict.
    pub answer: Option<FrameOffset>,
    /// Where it entered the log, unless it was sent to several regions.
    pub region: Option<Region>,
}

impl LogicalRequest {
    pub(crate) fn of(sends: &[Frame<'_>], findings: &BreachCollector) -> Self {
        // The refusal of a resend says nothing about the other sends.
        let live = same_request(sends.iter().filter(|send| may_have_run(send)), findings);
        let live = live.iter().copied();
        let Some(first) = live.clone().min_by_key(|send| send.head.sent) else {
            let (fate, first) = (RequestFate::Refused, sends[0].offset);
            return Self { fate, first, answer: None, region: None };
        };
        let answers = live.clone().filter(|send| send.head.answer.is_ok());
        let placed = answers.clone().filter_map(|send| Some((send, send.position()?)));
        let earliest = placed.clone().min_by_key(|(send, _)| send.head.answered);
        if let Some((send, position)) = earliest
            && let Some((resend, other)) = placed.clone().find(|(_, other)| *other != position)
        {
            let involved = [send.offset, resend.offset];
            breach!(findings, RepeatedRequest, involved, "one id got {position}, and then {other}");
        }
        let region = first.head.region;
        Self {
            fate: earliest.map_or(RequestFate::Open, |(_, position)| RequestFate::At(position)),
            first: first.offset,
            answer: answers.min_by_key(|send| send.head.answered).map(|send| send.offset),
            region: live.clone().all(|send| send.head.region == region).then_some(region),
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        self.fate == RequestFate::Open
    }

    pub(crate) fn placed(&self) -> Option<Placed> {
        let RequestFate::At(position) = self.fate else { return None };
        Some(Placed { position, first: self.first, region: self.region, is_repeated: false })
    }
}

/// A request that has a position.
pub(crate) struct Placed {
    pub position: Position,
    pub first: FrameOffset,
    pub region: Option<Region>,
    /// Other partitions may tell of it too.
    pub is_repeated: bool,
}

pub(crate) fn may_have_run(send: &Frame<'_>) -> bool {
    send.head.answer.is_ok() || send.head.is_unknown()
}

/// Of different requests under one id, only one may be answered. The sends of the others are left
/// out, so any effect that they had will be found to be invented.
fn same_request<'a, 'r>(
    sends: impl Iterator<Item = &'a Frame<'r>>,
    findings: &BreachCollector,
) -> Vec<&'a Frame<'r>> {
    let mut sends = Vec::from_iter(sends);
    let answers = sends.iter().filter(|send| send.head.answer.is_ok());
    let first = answers.min_by_key(|send| send.head.answered);
    let Some(&first) = first.filter(|_| sends.len() > 1) else { return sends };
    let asked = content(first);
    sends.retain(|send| {
        let is_same = content(send) == asked;
        if !is_same && send.head.answer.is_ok() {
            breach!(findings, ReusedId, [first.offset, send.offset], "both were answered");
        }
        is_same
    });
    sends
}

/// Equal for two sends of one request, however it is encoded.
pub(crate) fn content(send: &Frame<'_>) -> Vec<u8> {
    match send.head.kind {
        FrameKind::Transact => transaction_content(transaction_of(send)),
        _ => write_content({ send.body }.take::<(Option<RequestIdRef<'_>>, WriteRef<'_>)>().1),
    }
}

pub(crate) fn write_content(written: WriteRef<'_>) -> Vec<u8> {
    codec::encode(&(written.entity, written.content())).into()
}

pub(crate) fn transaction_content(mut transaction: Transaction) -> Vec<u8> {
    transaction.key_scope = KeyScope::Unrestricted;
    transaction.writes.iter_mut().for_each(|intent| intent.edits.sort_by(|a, b| a.0.cmp(&b.0)));
    codec::encode(&transaction).into()
}
