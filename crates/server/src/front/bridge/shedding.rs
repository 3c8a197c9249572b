//! What a gateway and the threads of its front end tell each other for the sake of shedding.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use meridian_flow::{Account, Levels};
use meridian_model::Key;
use meridian_model::shedding::Level;
use meridian_roles::gateway::Gateway;

#[derive(Default)]
pub(crate) struct SheddingBoard {
    levels: ArcSwapOption<Levels>,
    /// Since the gateway last looked: the longest that a connection has waited for its turn, in microseconds.
    unread: AtomicU64,
    /// The calls that have been shed since then.
    shed: AtomicU64,
}

impl SheddingBoard {
    pub(crate) fn level(&self, holder: Option<&Key>, session: Option<u64>) -> Option<Level> {
        Some(self.levels.load().as_ref()?.of(&Account::of(holder, session)))
    }

    pub(crate) fn note_unread(&self, wait: Duration) {
        self.unread.fetch_max(wait.as_micros() as u64, Relaxed);
    }

    pub(crate) fn note_shed(&self) {
        self.shed.fetch_add(1, Relaxed);
    }

    /// Call it after each of the gateway's turns.
    pub(crate) fn exchange(&self, gateway: &mut Gateway) {
        let unread = Duration::from_micros(self.unread.swap(0, Relaxed));
        gateway.note_front_end(unread, self.shed.swap(0, Relaxed));
        if self.levels.load().as_ref().map(Arc::as_ptr) != gateway.levels().map(Arc::as_ptr) {
            self.levels.store(gateway.levels().cloned());
        }
    }
}
