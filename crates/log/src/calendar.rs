//! The date that most hubs agree on, which each fold carries.
//!
//! Hubs tell each other their dates in their heartbeats, so a new leader knows them at once. The
//! agreed date is the latest that a quorum has reached. A quorum spans two regions, so **the wrong
//! clocks of one region put it no more than [`TRANSIT`] ahead;** and they hold it back only while
//! no quorum can be had without them. It may go back, when clocks are set or the leader changes.

use std::time::Duration;

use meridian_model::{Date, Instant, Peer};
use meridian_protocol::timing::HEARTBEAT;
use meridian_replication::VoterSet;

/// A date is stale by the time that it arrives. So a hub's own is used if it is at most this far ahead.
const TRANSIT: Duration = Duration::from_millis(250);
/// A date that was heard runs on for at most this long, since the clock that times it may be fast.
const RUNS_ON: Duration = HEARTBEAT.saturating_mul(2);
/// A hub's date stops counting once a quorum has been heard this much later. It may have been wrong.
const OUTDATED_AFTER: Duration = Duration::from_secs(10);

pub struct Calendar {
    /// Each other hub's last date, and when it came.
    heard: Vec<(Peer, Option<(Date, Instant)>)>,
    /// Indexed as `heard`, with this hub last.
    voter_set: VoterSet,
    /// This machine's date, as its host last gave it.
    pub own: Date,
}

impl Calendar {
    pub fn among(hubs: impl Iterator<Item = Peer>, me: Peer) -> Self {
        let heard: Vec<_> = hubs.filter(|hub| *hub != me).map(|hub| (hub, None)).collect();
        let voter_set = VoterSet::of(heard.iter().map(|(hub, _)| *hub).chain([me]).enumerate());
        Self { heard, voter_set, own: Date::ZERO }
    }

    pub fn hear(&mut self, now: Instant, from: Peer, date: Date) {
        if let Some((_, last)) = self.heard.iter_mut().find(|(hub, _)| *hub == from) {
            *last = Some((date, now));
        }
    }

    /// `None` until a quorum has been heard.
    pub(crate) fn agreed(&self, now: Instant) -> Option<Date> {
        let last = |member: usize| self.heard.get(member).map_or(Some((self.own, now)), |it| it.1);
        let quorum_heard = self.most_of_a_quorum(|member| Some(last(member)?.1))?;
        let reached = self.most_of_a_quorum(|member| {
            let (date, heard) = last(member)?;
            (heard + OUTDATED_AFTER > quorum_heard).then(|| date + (now - heard).min(RUNS_ON))
        })?;
        Some(if (reached..=reached + TRANSIT).contains(&self.own) { self.own } else { reached })
    }

    /// The greatest value that a quorum has reached.
    fn most_of_a_quorum<T: Ord + Copy>(&self, of: impl Fn(usize) -> Option<T>) -> Option<T> {
        let is_reached = |it: &T| self.voter_set.includes_quorum(|member| of(member) >= Some(*it));
        (0..=self.heard.len()).filter_map(&of).filter(is_reached).max()
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Lane, Region};

    use super::*;

    const RIGHT: Option<u64> = Some(1_000);
    const AHEAD: Option<u64> = Some(9_000);
    const BEHIND: Option<u64> = Some(5);

    fn seconds(count: u64) -> Date {
        Date::ZERO + Duration::from_secs(count)
    }

    /// The first hub's, given the dates of each region's three.
    fn calendar(regions: &[[Option<u64>; 3]]) -> Calendar {
        let hub = |nth| Peer::Hub { region: Region(nth as u8 / 3), lane: Lane(nth as u8 % 3) };
        let mut calendar = Calendar::among((0..3 * regions.len()).map(hub), hub(0));
        calendar.own = seconds(regions[0][0].unwrap());
        for (nth, date) in regions.concat().into_iter().enumerate() {
            date.into_iter().for_each(|it| calendar.hear(Instant::ZERO, hub(nth), seconds(it)));
        }
        calendar
    }

    #[test]
    fn one_regions_wrong_clocks_are_outvoted_even_if_it_leads() {
        for wrong in [[AHEAD; 3], [BEHIND; 3]] {
            for regions in [[wrong, [RIGHT; 3], [RIGHT; 3]], [[RIGHT; 3], wrong, [RIGHT; 3]]] {
                assert_eq!(calendar(&regions).agreed(Instant::ZERO), RIGHT.map(seconds));
            }
        }
        let without_a_region = calendar(&[[AHEAD; 3], [RIGHT; 3], [None; 3]]);
        assert_eq!(without_a_region.agreed(Instant::ZERO), RIGHT.map(seconds));
    }

    #[test]
    fn a_cluster_of_one_region_takes_the_middle_date() {
        for dates in [[AHEAD, RIGHT, BEHIND], [BEHIND, RIGHT, RIGHT], [AHEAD, RIGHT, None]] {
            assert_eq!(calendar(&[dates]).agreed(Instant::ZERO), RIGHT.map(seconds));
        }
    }

    #[test]
    fn no_date_is_agreed_until_a_quorum_has_been_heard() {
        let calendar = calendar(&[[RIGHT; 3], [RIGHT, None, None], [None; 3]]);
        assert_eq!(calendar.agreed(Instant::ZERO), None);
    }

    #[test]
    fn a_region_that_went_down_with_its_date_ahead_does_not_second_a_later_error() {
        let mut calendar = calendar(&[[AHEAD; 3], [AHEAD; 3], [None; 3]]);
        let later = Instant::ZERO + Duration::from_secs(60);
        for (region, date) in [(0, AHEAD), (2, RIGHT)] {
            for lane in (0..3).map(Lane) {
                calendar.hear(
                    later,
                    Peer::Hub { region: Region(region), lane },
                    seconds(date.unwrap()),
                );
            }
        }
        assert_eq!(calendar.agreed(later), RIGHT.map(seconds));
    }

    // Known issue: leaders-clock-leads-a-little.
    #[test]
    #[should_panic(expected = "the time is ahead")]
    fn a_leader_whose_date_is_a_little_ahead_is_outvoted() {
        let mut calendar = calendar(&[[RIGHT; 3]; 3]);
        calendar.own = calendar.own + TRANSIT;
        assert_eq!(calendar.agreed(Instant::ZERO), RIGHT.map(seconds), "the time is ahead");
    }

    #[test]
    fn a_racing_clock_does_not_run_the_other_hubs_dates_on() {
        let later = Instant::ZERO + Duration::from_secs(8_000);
        let agreed = calendar(&[[AHEAD, RIGHT, RIGHT]]).agreed(later);
        assert_eq!(agreed, RIGHT.map(|it| seconds(it) + RUNS_ON));
    }
}
