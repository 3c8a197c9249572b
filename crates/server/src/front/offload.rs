//! Keeps large requests and answers from holding up the thread that they share with small ones, with
//! the gateway, and on a node of one core with every role.
//!
//! They take turns within their [size classes](cost::change_class). So a call waits only for others
//! of about its size, and few buffers are half built at once.

use std::sync::Arc;

use meridian_model::cost;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many of the smallest class have a turn together, for a few milliseconds in all. The heavy
/// classes have one each.
const MEDIUM_TURNS: usize = 8;

#[derive(Clone)]
pub(crate) struct Offload([Arc<Semaphore>; cost::CHANGE_CLASSES]);

impl Default for Offload {
    fn default() -> Self {
        let turns = |class| if class == 0 { MEDIUM_TURNS } else { 1 };
        Self(std::array::from_fn(|class| Semaphore::new(turns(class)).into()))
    }
}

impl Offload {
    /// Does `work` on so many `bytes`: at once if they are few, and on another thread if they are heavy.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(turn) = self.turn(bytes).await else { return work() };
        if bytes < cost::HEAVY {
            tokio::task::yield_now().await;
            return work();
        }
        match tokio::task::spawn_blocking(move || (work(), turn).0).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task.
            Err(_) => std::future::pending().await,
        }
    }

    /// For work that cannot be moved to another thread, and is to be done as soon as this returns.
    /// Everything else that is ready runs between one such piece and the next of its class.
    pub(crate) async fn yield_to_others(self, bytes: usize) {
        if let Some(_turn) = self.turn(bytes).await {
            tokio::task::yield_now().await;
        }
    }

    async fn turn(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.0[cost::change_class(bytes)?]).acquire_owned().await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn a_small_call_passes_a_crowd_of_middling_ones() {
        let (offload, done) = (Offload::default(), Arc::new(AtomicUsize::new(0)));
        let call = |bytes| {
            let (offload, done) = (offload.clone(), Arc::clone(&done));
            tokio::spawn(
                async move { offload.run(bytes, move || done.fetch_add(1, Relaxed)).await },
            )
        };
        let crowd = Vec::from_iter((0..2_000).map(|_| call(cost::HEAVY - 1)));
        let ahead = call(100).await.unwrap();
        assert!(ahead < crowd.len() / 10, "{ahead} went first");
        futures_util::future::try_join_all(crowd).await.unwrap();
    }
}
