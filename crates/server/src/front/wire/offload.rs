//! Keeps the encoding and decoding of large messages from blocking the thread that they share with
//! small ones, with the gateway, and on a single core with every role.
//!
//! Each [size class](cost::change_class) has its own semaphore. So a call waits only for others of
//! about its size, and few buffers are half built at once.

use std::sync::Arc;

use meridian_model::cost;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// The permits of the smallest class, whose work takes a few milliseconds in all. Each heavier
/// class has one.
const MEDIUM_PERMITS: usize = 8;

#[derive(Clone)]
pub(crate) struct Offload([Arc<Semaphore>; cost::CHANGE_CLASSES]);

impl Default for Offload {
    fn default() -> Self {
        let permits = |class| if class == 0 { MEDIUM_PERMITS } else { 1 };
        Self(std::array::from_fn(|class| Semaphore::new(permits(class)).into()))
    }
}

impl Offload {
    /// Does `work` on this many `bytes`: at once if they are few, and on another thread if they are
    /// many.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.in_order(bytes, bytes >= cost::HEAVY, work).await
    }

    /// Call this just before work that cannot move to another thread. Every other task that is
    /// ready then runs between one such piece of work and the next of its class.
    pub(crate) async fn yield_to_others(self, bytes: usize) {
        self.in_order(bytes, false, || ()).await;
    }

    /// The permit is awaited and held by a task of its own. The caller may be a stream that is not
    /// polled while its client does not read, or while it waits for the same permit.
    async fn in_order<T: Send + 'static>(
        &self,
        bytes: usize,
        is_blocking: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(class) = cost::change_class(bytes) else { return work() };
        // The set aborts its task if the caller is dropped.
        let (permits, mut task) = (Arc::clone(&self.0[class]), JoinSet::new());
        task.spawn(async move {
            let permit = permits.acquire_owned().await;
            if is_blocking {
                return tokio::task::spawn_blocking(move || (work(), permit).0).await;
            }
            tokio::task::yield_now().await;
            Ok(work())
        });
        match task.join_next().await.expect("it has a task").flatten() {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task.
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_is_no_longer_polled_holds_nobody_up() {
        let offload = Offload::default();
        let mut yielding = Box::pin(offload.clone().yield_to_others(cost::HEAVY));
        let mut queued = Box::pin(offload.run(cost::HEAVY, || ()));
        let _ = futures_util::FutureExt::now_or_never(&mut yielding);
        let _ = futures_util::FutureExt::now_or_never(&mut queued);
        let other = offload.run(cost::HEAVY, || ());
        tokio::time::timeout(std::time::Duration::from_secs(60), other).await.unwrap();
    }

    #[tokio::test]
    async fn a_small_call_overtakes_a_flood_of_medium_ones() {
        let (offload, done) = (Offload::default(), Arc::new(AtomicUsize::new(0)));
        let call = |bytes| {
            let (offload, done) = (offload.clone(), Arc::clone(&done));
            let work = move || done.fetch_add(1, Relaxed);
            tokio::spawn(async move { offload.run(bytes, work).await })
        };
        let flood = Vec::from_iter((0..2_000).map(|_| call(cost::HEAVY - 1)));
        let ahead = call(100).await.unwrap();
        assert!(ahead < flood.len() / 10, "{ahead} went first");
        futures_util::future::try_join_all(flood).await.unwrap();
    }
}
