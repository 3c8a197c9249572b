//! The memory that a gateway has for calls in progress, and for answers that wait to be sent.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone)]
pub(crate) struct Allowance {
    pub bytes: usize,
    whole: Arc<Semaphore>,
    /// What is left of the part that one token's holder may take.
    share: Option<Arc<Semaphore>>,
}

/// Given back when it is dropped.
pub(crate) struct Charge(OwnedSemaphorePermit, Option<OwnedSemaphorePermit>);

impl Allowance {
    pub(crate) fn new(bytes: usize) -> Self {
        Self { bytes, whole: Arc::new(Semaphore::new(bytes)), share: None }
    }

    pub(crate) fn within(&self, share: Option<Arc<Semaphore>>) -> Self {
        Self { share, ..self.clone() }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Option<Charge> {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        let take = |from: &Arc<Semaphore>| Arc::clone(from).try_acquire_many_owned(bytes);
        let share = self.share.as_ref().map(take).transpose().ok()?;
        Some(Charge(take(&self.whole).ok()?, share))
    }
}

impl Charge {
    pub(crate) fn merge(&mut self, Self(whole, share): Self) {
        self.0.merge(whole);
        if let (Some(own), Some(share)) = (&mut self.1, share) {
            own.merge(share);
        }
    }
}
