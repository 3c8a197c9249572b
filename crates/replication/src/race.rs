//! Notices a source that is often a few milliseconds later than another.
//!
//! A machine on a busy host stalls for tens of milliseconds, many times a minute. That is far too
//! short to be taken for a failure, and it is what the slowest hundredth of all waits are made of.
//! But every holder says each heartbeat how far it goes, and so is now and then seen to be ahead
//! of what the current source has sent.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{Instant, Peer};

/// A rival wins a heat if it is this many records further ahead than the current source's own
/// offers have been. Any more than the most is a backlog, which nobody can send faster.
const LEAST_LEAD: u64 = 3;
const MOST_LEAD: u64 = 100;
const OWN_OFFERS: usize = 5;
/// It must win again within this time, and by then it must be another stall.
const BETWEEN_WINS: std::ops::Range<Duration> = Duration::from_millis(150)..Duration::from_secs(4);
/// The sources' ranks spread their load, so a favourite has to earn its place again.
const FAVOURED_FOR: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct Race {
    own_leads: VecDeque<u64>,
    lost_at: Option<Instant>,
    favourite: Option<(Peer, Instant)>,
}

impl Race {
    pub(crate) fn favourite(&self, now: Instant) -> Option<Peer> {
        self.favourite.filter(|(_, since)| now - *since < FAVOURED_FOR).map(|(peer, _)| peer)
    }

    /// Another source is now the current one.
    pub(crate) fn restart(&mut self) {
        self.own_leads.clear();
        self.lost_at = None;
    }

    /// The current source has offered `lead` records that it has yet to send.
    pub(crate) fn on_own_offer(&mut self, lead: u64) {
        self.own_leads.truncate(OWN_OFFERS - 1);
        self.own_leads.push_front(lead);
    }

    pub(crate) fn on_rival_offer(&mut self, now: Instant, rival: Peer, lead: u64) {
        let usual = self.own_leads.iter().max().filter(|_| self.own_leads.len() == OWN_OFFERS);
        if !usual.is_some_and(|usual| (usual + LEAST_LEAD..=MOST_LEAD).contains(&lead)) {
            return;
        }
        match self.lost_at.map(|at| now - at) {
            Some(since) if since < BETWEEN_WINS.start => {}
            Some(since) if since < BETWEEN_WINS.end => self.favourite = Some((rival, now)),
            _ => self.lost_at = Some(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Lane, Region};

    use super::*;

    const RIVAL: Peer = Peer::Hub { region: Region(0), lane: Lane(1) };

    /// Whether the rival is the favourite at the end, given both leads at each heartbeat.
    fn wins(beats: u64, leads: impl Fn(u64) -> (u64, u64)) -> bool {
        let (mut race, at) = (Race::default(), |beat| Instant::from_micros(beat * 100_000));
        for beat in 0..beats {
            race.on_own_offer(leads(beat).0);
            race.on_rival_offer(at(beat), RIVAL, leads(beat).1);
        }
        race.favourite(at(beats)) == Some(RIVAL)
    }

    #[test]
    fn only_repeated_stalls_lose_the_race_and_not_for_ever() {
        let stalls_at =
            |beats: &'static [u64]| move |beat| (0, 8 * u64::from(beats.contains(&beat)));
        assert!(wins(50, stalls_at(&[10, 30])));
        assert!(!wins(400, stalls_at(&[10, 30])));
        assert!(!wins(50, stalls_at(&[10, 11])), "that is one stall");
        assert!(!wins(100, stalls_at(&[10, 80])));
        assert!(!wins(50, |beat| (beat % 3 * 3, 7)), "a paced feed is always a little behind");
        assert!(!wins(50, |_| (0, 5_000)));
    }
}
