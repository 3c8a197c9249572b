//! Has those who ask for the same thing at the same time share one answer.

use std::time::Instant;

use tokio::sync::Mutex;

/// The last answer, and when it was finished.
#[derive(Default)]
pub(crate) struct SingleFlight<T>(Mutex<Option<(T, Instant)>>);

impl<T: Clone> SingleFlight<T> {
    /// Takes an answer that is being made, or else makes one. None that was finished before the
    /// call is given, so a caller who has nobody to share with sees nothing stale.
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
    async fn a_crowd_shares_one_answer_and_a_later_caller_gets_a_new_one() {
        let (flight, made) = (SingleFlight::default(), Cell::new(0));
        let make = async || {
            tokio::task::yield_now().await;
            made.replace(made.get() + 1)
        };
        let crowd = join_all((0..20).map(|_| flight.get(make()))).await;
        assert_eq!(crowd, [0; 20]);
        assert_eq!(flight.get(make()).await, 1);
    }
}
