//! Coalesces concurrent requests for the same value into one computation.

use std::time::Instant;

use tokio::sync::Mutex;

/// The last answer, and when it was finished.
#[derive(Default)]
pub(crate) struct SingleFlight<T>(Mutex<Option<(T, Instant)>>);

impl<T: Clone> SingleFlight<T> {
    /// Shares a computation that is in progress, or starts one. A value that was finished before
    /// the call is never returned, so nothing is stale.
    pub(crate) async fn get(&self, make: impl Future<Output = T>) -> T {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((answer, finished)) if *finished > asked => answer.clone(),
            _ => last.insert((make.await, Instant::now())).0.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn concurrent_callers_share_one_answer_and_a_later_one_gets_a_new_one() {
        let (flight, made) = (SingleFlight::default(), Cell::new(0));
        let make = async || {
            tokio::task::yield_now().await;
            made.replace(made.get() + 1)
        };
        let concurrent = join_all((0..20).map(|_| flight.get(make()))).await;
        assert_eq!(concurrent, [0; 20]);
        assert_eq!(flight.get(make()).await, 1);
    }
}
