//! What a hub tells others of dates, besides what the folds say.

use meridian_model::{DateSpan, Edition};
use meridian_protocol::records::FoldDates;
use meridian_protocol::{Effect, Message, RegionHealth, SendTo};

use super::{Hub, hubs};

impl Hub {
    /// A gateway that starts while the log's date stands still cannot tell how long it has stood.
    pub(super) fn announce_region_date(&self, effects: &mut Vec<Effect>) {
        let dates = self.merger.last_committed().dates.0;
        let stands_still = self.health_monitor.health != RegionHealth::Open
            || dates.and_then(FoldDates::standing_since).is_some();
        if stands_still && self.cluster.editions().written >= Edition::FOURTH {
            let date = self.merger.calendar.reached_in(self.me.region());
            for gateway in self.cluster.gateways(self.me.region()) {
                effects.send(gateway, Message::RegionDate(date));
            }
        }
    }

    pub(super) fn announce_doubtful_times(&self, effects: &mut Vec<Effect>) {
        let spans = Vec::from_iter(self.merger.doubtful_times.given_up().iter().copied());
        if !spans.is_empty() && self.cluster.editions().written >= Edition::FOURTH {
            for hub in hubs(&self.cluster).filter(|hub| *hub != self.me) {
                effects.send(hub, Message::DoubtfulTimes(spans.clone()));
            }
        }
    }

    pub(super) fn learn_doubtful_times(&mut self, spans: Vec<DateSpan>) {
        spans.into_iter().for_each(|span| self.merger.doubtful_times.give_up(span));
    }
}
