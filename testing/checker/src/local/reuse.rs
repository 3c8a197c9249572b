//! An `invalid` is also deserved if a different request was sent under the same id.
//!
//! No one exchange shows that. So the sketch keeps the few that were called invalid,
//! the partitioners note what else was sent under those ids, and they are checked last.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use meridian_model::api::Call;
use meridian_model::{RequestId, codec};

use crate::lock;
use crate::rebuild::request::{content, may_have_run, transaction_content, write_content};
use crate::record::{Frame, RecordedHistory, RequestIdRef, WriteRef};

#[derive(Default)]
pub(crate) struct ReuseCandidates {
    /// Frames of [`FrameKind::Invalid`](crate::record::FrameKind::Invalid).
    pub invalid: RecordedHistory,
    /// Under each of their ids, the requests that may have run.
    sent: BTreeMap<RequestId, Mutex<BTreeSet<Vec<u8>>>>,
}

impl ReuseCandidates {
    pub(super) fn add(&mut self, frame: &Frame<'_>) {
        self.invalid.copy(frame);
        self.sent.extend(asked(frame).map(|(id, _)| (id, Mutex::default())));
    }

    /// For any write or transaction.
    pub(super) fn note(&self, send: &Frame<'_>) {
        let id = || { send.body }.take::<Option<RequestIdRef<'_>>>().map(RequestIdRef::to_owned);
        if !self.sent.is_empty()
            && may_have_run(send)
            && let Some(contents) = id().and_then(|id| self.sent.get(&id))
        {
            lock(contents).insert(content(send));
        }
    }

    pub(super) fn is_reused(&self, invalid: &Frame<'_>) -> bool {
        asked(invalid).is_some_and(|(id, own)| lock(&self.sent[&id]).iter().any(|it| *it != own))
    }
}

fn asked(invalid: &Frame<'_>) -> Option<(RequestId, Vec<u8>)> {
    match codec::decode_prefix(invalid.body.bytes()).ok()? {
        Call::Write { idempotency_key, entity, changes, .. } => {
            let written = WriteRef { entity: &entity, removed: false, changes: changes.as_bytes() };
            Some((idempotency_key?.id, write_content(written)))
        }
        Call::Transact { idempotency_key, transaction } => {
            Some((idempotency_key?.id, transaction_content(transaction)))
        }
        _ => None,
    }
}
