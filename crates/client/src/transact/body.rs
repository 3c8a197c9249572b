//! The two ways to run a transaction's closure more than once.

use super::Attempt;
use crate::Error;

pub(super) trait Body<T> {
    async fn run(&mut self, attempt: &mut Attempt) -> Result<T, Error>;
}

/// Called by reference, so it may change its captures.
pub(super) struct Reused<F>(pub(super) F);

impl<T, F: AsyncFnMut(&mut Attempt) -> Result<T, Error>> Body<T> for Reused<F> {
    async fn run(&mut self, attempt: &mut Attempt) -> Result<T, Error> {
        self.0(attempt).await
    }
}

/// Each run consumes a clone. If a closure borrows, only such a call can be proved `Send`.
pub(super) struct Cloned<F>(pub(super) F);

impl<T, F: AsyncFnOnce(&mut Attempt) -> Result<T, Error> + Clone> Body<T> for Cloned<F> {
    async fn run(&mut self, attempt: &mut Attempt) -> Result<T, Error> {
        self.0.clone()(attempt).await
    }
}
