//! Dates folds by what a quorum of hubs agrees on.
//!
//! Each heartbeat has its sender's date, and echoes one of the receiver's pings. So the date was read
//! after that ping was sent, and its *age* is at most the time since then. A hub *agrees* with any date
//! from its own to its own plus that age, give or take [`CLOCK_TOLERANCE`].
//!
//! A fold is *dated* if a quorum agrees with its date, and that is not before the last fold's time.
//! Any other is [undated](Date::is_undated). **With right clocks, a dated fold has the moment at which
//! it was proposed. A quorum spans two regions, so the wrong clocks of one cannot date a fold.**

use std::time::Duration;

use meridian_model::{Date, Instant, Peer, Region};
use meridian_protocol::records::FoldDates;
use meridian_protocol::timing::{CLOCK_TOLERANCE, HEARTBEAT};
use meridian_replication::VoterSet;

/// An older date counts for nothing. This allows for a round trip of 2 s.
pub(crate) const OLDEST_DATE: Duration = Duration::from_millis(2_500);

#[derive(Clone, Copy)]
struct HeardDate {
    date: Date,
    /// By this hub's monotonic clock, the date was read no earlier than this.
    read_after: Option<Instant>,
}

pub struct Calendar {
    heard: Vec<(Peer, Option<HeardDate>)>,
    /// Indexed as `heard`, with this hub last.
    voter_set: VoterSet,
    /// This machine's date, and when its host gave it.
    own: (Date, Instant),
    /// When that date last parted from the monotonic clock. The machine may have been suspended
    /// until then, so no age that began earlier is known.
    stepped_at: Instant,
}

impl Calendar {
    pub fn among(hubs: impl Iterator<Item = Peer>, me: Peer) -> Self {
        let heard: Vec<_> = hubs.filter(|hub| *hub != me).map(|hub| (hub, None)).collect();
        let voter_set = VoterSet::of(heard.iter().map(|(hub, _)| *hub).chain([me]).enumerate());
        Self { heard, voter_set, own: (Date::ZERO, Instant::ZERO), stepped_at: Instant::ZERO }
    }

    pub fn own(&self) -> Date {
        self.own.0
    }

    pub fn set_own(&mut self, now: Instant, date: Date) {
        let expected = self.own.0 + (now - self.own.1);
        if (date - expected).max(expected - date) > CLOCK_TOLERANCE {
            self.stepped_at = now;
        }
        self.own = (date, now);
    }

    /// `echo` is that of the heartbeat's [ping](meridian_protocol::PeerPing::echo).
    pub fn hear(&mut self, now: Instant, from: Peer, date: Date, echo: Option<Instant>) {
        let Some((_, last)) = self.heard.iter_mut().find(|(hub, _)| *hub == from) else { return };
        let last = last.get_or_insert(HeardDate { date, read_after: None });
        // An echo from far in the future was meant for an earlier process.
        let read_after = echo.filter(|echo| *echo < now + 2 * HEARTBEAT).map(|echo| echo.min(now));
        if read_after > last.read_after {
            *last = HeardDate { date, read_after };
        } else {
            last.date = last.date.max(date);
        }
    }

    /// Whether a quorum's dates are young enough to count, whatever they are.
    pub(crate) fn hears_quorum(&self, now: Instant) -> bool {
        self.voter_set.includes_quorum(|member| self.date_and_age(now, member).is_some())
    }

    /// This hub's own date, if a quorum agrees with it. Otherwise its clock may be the wrong one,
    /// and it tries the date of the hubs that are near enough to be read within the tolerance.
    pub(crate) fn agreed(&self, now: Instant) -> Option<Date> {
        let is_agreed = |date: &Date| self.is_near_quorum(now, *date, CLOCK_TOLERANCE);
        let borrowed = || self.reached_lately(now, 2 * CLOCK_TOLERANCE).filter(is_agreed);
        Some(self.own()).filter(is_agreed).or_else(borrowed)
    }

    /// The latest date that a quorum has reached, whether or not they agree. It is `None` only until
    /// a quorum has been heard.
    pub(crate) fn reached(&self, now: Instant) -> Option<Date> {
        let last_date = |member: usize| match self.heard.get(member) {
            Some((_, heard)) => heard.map(|heard| heard.date),
            None => Some(self.own()),
        };
        self.reached_lately(now, OLDEST_DATE).or_else(|| self.reached_by_quorum(last_date))
    }

    /// The latest date that most hubs of this one's region have reached, as far as it has heard.
    pub fn reached_in(&self, region: Region) -> Date {
        let peers = self.heard.iter().filter(|(hub, _)| hub.region() == region);
        let dates = peers.map(|(_, heard)| heard.map_or(Date::ZERO, |it| it.date));
        let mut dates = Vec::from_iter(dates.chain([self.own()]));
        dates.sort();
        dates[(dates.len() - 1) / 2]
    }

    /// How far this hub's date is, at the least, from those of any quorum that it hears.
    pub fn skew(&self, now: Instant) -> Option<Duration> {
        let distances = self.members().filter_map(|member| self.distance(now, member, self.own()));
        distances.filter(|distance| self.is_near_quorum(now, self.own(), *distance)).min()
    }

    fn members(&self) -> impl Iterator<Item = usize> {
        0..=self.heard.len()
    }

    fn date_and_age(&self, now: Instant, member: usize) -> Option<(Date, Duration)> {
        let Some((_, heard)) = self.heard.get(member) else {
            return Some((self.own(), Duration::ZERO));
        };
        let HeardDate { date, read_after } = (*heard)?;
        let age = now - read_after.filter(|it| *it >= self.stepped_at)?;
        (age <= OLDEST_DATE).then_some((date, age))
    }

    /// From `date` to the nearest that this member's clock can be showing.
    fn distance(&self, now: Instant, member: usize, date: Date) -> Option<Duration> {
        let (heard, age) = self.date_and_age(now, member)?;
        Some((heard - date).max(date - (heard + age)))
    }

    fn is_near_quorum(&self, now: Instant, date: Date, within: Duration) -> bool {
        let is_near = |member| self.distance(now, member, date).is_some_and(|it| it <= within);
        self.voter_set.includes_quorum(is_near)
    }

    /// It goes by dates that are no older than this, so it is out by at most half as much.
    fn reached_lately(&self, now: Instant, oldest: Duration) -> Option<Date> {
        self.reached_by_quorum(|member| {
            let (date, age) = self.date_and_age(now, member)?;
            (age <= oldest).then(|| date + age / 2)
        })
    }

    fn reached_by_quorum(&self, date_of: impl Fn(usize) -> Option<Date>) -> Option<Date> {
        let is_reached =
            |it: &Date| self.voter_set.includes_quorum(|member| date_of(member) >= Some(*it));
        self.members().filter_map(&date_of).filter(is_reached).max()
    }
}

/// The dates of the fold after one that had `last`, when a quorum agrees on `agreed` or on nothing.
pub(crate) fn next_dates(last: FoldDates, agreed: Option<Date>, flags: bool) -> FoldDates {
    // The last leader's clock may have been a little ahead of this one's.
    let is_dated = |date: &Date| match last.merged.is_undated() {
        true => *date > last.merged,
        false => *date + CLOCK_TOLERANCE >= last.merged,
    };
    match agreed.filter(is_dated).map(|date| date.max(last.merged)) {
        Some(date) => {
            let date = date + Duration::from_micros(date.is_undated().into());
            FoldDates { proposed: date, merged: date, ..last }
        }
        None => {
            let earliest = agreed.map_or(last.agreed(), |date| date.min(last.agreed()));
            FoldDates { merged: last.merged.next_undated(), ..last }.undated_since(earliest, flags)
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::Lane;

    use super::*;

    const RIGHT: Option<u64> = Some(1_000);
    const AHEAD: Option<u64> = Some(9_000);
    const BEHIND: Option<u64> = Some(5);
    const START: Instant = Instant::ZERO;

    fn seconds(count: u64) -> Date {
        Date::ZERO + Duration::from_secs(count)
    }

    fn hub(nth: usize) -> Peer {
        Peer::Hub { region: Region(nth as u8 / 3), lane: Lane(nth as u8 % 3) }
    }

    /// The first hub's, when it has just heard these dates from each region's three.
    fn calendar(regions: &[[Option<u64>; 3]]) -> Calendar {
        let mut calendar = Calendar::among((0..3 * regions.len()).map(hub), hub(0));
        hear_all(&mut calendar, START, regions);
        calendar
    }

    fn hear_all(calendar: &mut Calendar, now: Instant, regions: &[[Option<u64>; 3]]) {
        calendar.set_own(now, seconds(regions[0][0].unwrap()));
        for (nth, date) in regions.concat().into_iter().enumerate() {
            date.into_iter().for_each(|it| calendar.hear(now, hub(nth), seconds(it), Some(now)));
        }
    }

    #[test]
    fn one_regions_wrong_clocks_are_outvoted_even_if_it_leads() {
        for wrong in [[AHEAD; 3], [BEHIND; 3]] {
            for regions in [[wrong, [RIGHT; 3], [RIGHT; 3]], [[RIGHT; 3], wrong, [RIGHT; 3]]] {
                assert_eq!(calendar(&regions).agreed(START), RIGHT.map(seconds));
            }
        }
    }

    #[test]
    fn no_date_is_agreed_while_a_quorum_needs_a_wrong_clock() {
        let without_a_region = calendar(&[[AHEAD; 3], [RIGHT; 3], [None; 3]]);
        let in_one_region =
            [[AHEAD, RIGHT, BEHIND], [AHEAD, RIGHT, None]].map(|it| calendar(&[it]));
        for calendar in in_one_region.into_iter().chain([without_a_region]) {
            assert_eq!(
                (calendar.agreed(START), calendar.reached(START)),
                (None, RIGHT.map(seconds))
            );
        }
    }

    #[test]
    fn a_regions_own_date_is_one_that_two_of_its_hubs_have_reached() {
        for own in [[AHEAD, RIGHT, RIGHT], [BEHIND, RIGHT, RIGHT], [AHEAD, RIGHT, None]] {
            assert_eq!(
                Some(calendar(&[own, [AHEAD; 3]]).reached_in(Region(0))),
                RIGHT.map(seconds)
            );
        }
    }

    #[test]
    fn no_date_is_known_until_a_quorum_has_been_heard() {
        let calendar = calendar(&[[RIGHT; 3], [RIGHT, None, None], [None; 3]]);
        assert_eq!((calendar.agreed(START), calendar.reached(START)), (None, None));
    }

    #[test]
    fn a_region_that_went_down_with_its_date_ahead_does_not_second_a_later_error() {
        let mut calendar = calendar(&[[AHEAD; 3], [AHEAD; 3], [None; 3]]);
        let later = START + Duration::from_secs(60);
        hear_all(&mut calendar, later, &[[AHEAD; 3], [None; 3], [RIGHT; 3]]);
        assert_eq!((calendar.agreed(later), calendar.reached(later)), (None, RIGHT.map(seconds)));
    }

    #[test]
    fn a_leader_is_believed_within_the_tolerance_and_outvoted_beyond_it() {
        let (right, micro) = (seconds(1_000), Duration::from_micros(1));
        for (lead, believed) in
            [(CLOCK_TOLERANCE, CLOCK_TOLERANCE), (CLOCK_TOLERANCE + micro, Duration::ZERO)]
        {
            let mut calendar = calendar(&[[RIGHT; 3]; 3]);
            calendar.set_own(START, right + lead);
            assert_eq!(calendar.agreed(START), Some(right + believed));
            assert_eq!(calendar.skew(START), Some(lead));
        }
    }

    #[test]
    fn a_date_that_arrives_late_is_as_old_as_the_ping_that_it_echoes() {
        for (delay, is_heard) in [(2, true), (8, false)] {
            let mut calendar = calendar(&[[RIGHT, None, None]]);
            let (now, date) = (START + Duration::from_secs(delay), seconds(1_000 + delay));
            calendar.set_own(now, date);
            (1..3).for_each(|nth| calendar.hear(now, hub(nth), seconds(1_000), Some(START)));
            assert_eq!(calendar.hears_quorum(now), is_heard);
            assert_eq!(calendar.agreed(now), is_heard.then_some(date));
        }
    }

    #[test]
    fn dates_from_before_a_suspension_count_for_nothing() {
        let (mut calendar, now) = (calendar(&[[RIGHT; 3]]), START + HEARTBEAT);
        calendar.set_own(now, seconds(1_003));
        assert_eq!(calendar.agreed(now), None);
    }

    #[test]
    fn a_racing_clock_does_not_run_the_other_hubs_dates_on() {
        let (calendar, later) =
            (calendar(&[[AHEAD, RIGHT, RIGHT]]), START + Duration::from_secs(8_000));
        assert_eq!((calendar.agreed(later), calendar.reached(later)), (None, RIGHT.map(seconds)));
    }

    #[test]
    fn times_never_fall_and_only_undated_ones_are_marked() {
        let mut dates = FoldDates::default();
        for (agreed, time) in [
            (Some(5_099_999), 5_100_000),
            (Some(5_000_000), 5_100_000),
            (None, 5_199_999),
            (Some(5_150_000), 5_199_999),
            (Some(5_200_000), 5_200_000),
            (Some(1_000_000), 5_299_999),
            (Some(2_000_000), 5_299_999),
        ] {
            dates = next_dates(dates, agreed.map(Date::from_micros), false);
            assert_eq!(dates.merged, Date::from_micros(time), "after {agreed:?}");
        }
        assert_eq!(dates.standing_since(), Some(seconds(1)));
    }
}
