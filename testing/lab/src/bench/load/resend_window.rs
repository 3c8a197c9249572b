//! Limits how many requests of unknown outcome one client resends at a time.
//!
//! A program that resent them all at once would flood a region just as that came back. So the window
//! starts small, as TCP's does. It grows with each resend that is answered, and shrinks with each other.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{Semaphore, SemaphorePermit};

const NARROWEST: usize = 2;
const WIDEST: usize = 256;

pub(super) struct ResendWindow {
    places: Semaphore,
    width: AtomicUsize,
}

/// The right to one resend.
pub(super) struct Place<'a> {
    window: &'a ResendWindow,
    permit: SemaphorePermit<'a>,
}

impl ResendWindow {
    pub(super) fn new() -> Self {
        Self { places: Semaphore::new(NARROWEST), width: NARROWEST.into() }
    }

    pub(super) async fn enter(&self) -> Place<'_> {
        Place { window: self, permit: self.places.acquire().await.expect("it is never closed") }
    }

    /// Returns whether the new width is allowed, and has been taken.
    fn resize(&self, to: impl Fn(usize) -> usize) -> bool {
        let allowed = |width| Some(to(width)).filter(|it| (NARROWEST..=WIDEST).contains(it));
        self.width.fetch_update(Ordering::Relaxed, Ordering::Relaxed, allowed).is_ok()
    }
}

impl Place<'_> {
    pub(super) fn widen(self) {
        if self.window.resize(|width| width + 1) {
            self.window.places.add_permits(1);
        }
    }

    pub(super) fn narrow(self) {
        if self.window.resize(|width| width - 1) {
            self.permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_window_grows_with_answers_and_shrinks_without_them_but_never_closes() {
        let window = ResendWindow::new();
        for _ in 0..2 * WIDEST {
            window.enter().await.widen();
        }
        assert_eq!(window.places.available_permits(), WIDEST);
        for _ in 0..2 * WIDEST {
            window.enter().await.narrow();
        }
        assert_eq!(window.places.available_permits(), NARROWEST);
    }
}
