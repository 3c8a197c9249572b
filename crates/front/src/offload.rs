//! Keeps large requests and answers from holding up the thread that they share with small ones, with
//! the gateway, and on a node of one core with every role.
//!
//! One of each [size class](cost::size_class) is parsed or written at a time. So a call waits only for
//! others of about its size, and few buffers are half built at once.

use std::sync::Arc;

use meridian_model::cost;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone)]
pub(crate) struct Offload([Arc<Semaphore>; cost::SIZE_CLASSES]);

impl Default for Offload {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Semaphore::new(1).into()))
    }
}

impl Offload {
    /// Does `work` on so many `bytes`: at once if they are few, and otherwise on another thread.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(turn) = self.turn(bytes).await else { return work() };
        match tokio::task::spawn_blocking(move || (work(), turn).0).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task.
            Err(_) => std::future::pending().await,
        }
    }

    /// For work that cannot be moved to another thread, and is to be done as soon as this returns.
    /// Everything else that is ready runs between one such piece and the next of its class.
    pub(crate) async fn give_way(self, bytes: usize) {
        if let Some(_turn) = self.turn(bytes).await {
            tokio::task::yield_now().await;
        }
    }

    async fn turn(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.0[cost::size_class(bytes)?]).acquire_owned().await.ok()
    }
}
