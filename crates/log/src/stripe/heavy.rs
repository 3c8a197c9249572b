//! Runs with a heavy write that the next batch has no room for.
//!
//! A write's place in the log is fixed once it has an offset. These have none yet, so light writes
//! pass them.

use std::collections::VecDeque;

use meridian_model::api::Ack;
use meridian_protocol::WriteRun;

use super::{Requester, size};

#[derive(Default)]
pub(super) struct HeavyRuns {
    runs: VecDeque<(Requester, (Ack, WriteRun))>,
    bytes: usize,
}

impl HeavyRuns {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// A resend of a run that is waiting is dropped.
    pub(super) fn push(&mut self, requester: Requester, ack: Ack, run: WriteRun) {
        if self.runs.iter().all(|(waiting, _)| *waiting != requester) {
            self.bytes += run.iter().map(size).sum::<usize>();
            self.runs.push_back((requester, (ack, run)));
        }
    }

    pub(super) fn pop(&mut self) -> Option<(Requester, (Ack, WriteRun))> {
        let (requester, (ack, run)) = self.runs.pop_front()?;
        self.bytes -= run.iter().map(size).sum::<usize>();
        Some((requester, (ack, run)))
    }
}
