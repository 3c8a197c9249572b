//! What a client draws only in runs that have marks, so that every other run stays as it is.

use meridian_model::api::WatchOptions;
use meridian_model::{AsOf, Changes, Date};

use super::SimClient;

impl SimClient {
    pub(super) fn chance_with_marks(&mut self, chance: f64) -> bool {
        self.sim.plan.marks && self.rng.chance(chance)
    }

    /// Marks rise slowly and often tie. Some are far behind, and a few are given as times.
    pub(super) fn draw_as_of(&mut self, chance: f64) -> Option<AsOf> {
        if !self.chance_with_marks(chance) {
            return None;
        }
        let recent = if self.rng.chance(0.9) { self.sim.now().as_secs() } else { 0 };
        let number = recent + self.rng.within(1..=6);
        let is_time = self.rng.chance(0.1);
        if is_time { AsOf::time(Date::from_micros(number)) } else { AsOf::number(number) }.ok()
    }

    pub(super) fn mostly_with_as_of(&mut self, changes: Changes) -> Changes {
        changes.with_as_of(self.draw_as_of(0.85))
    }

    pub(super) fn watch_options(&mut self) -> WatchOptions {
        WatchOptions { marks: self.chance_with_marks(0.6), values: self.chance_with_marks(0.5) }
    }
}
