//! Keeps a backlog from holding up the folds that it shares with other regions' traffic.
//!
//! Voters fetch a backlog separately and at one pace, so one that starts a second late stays a
//! second late. Were the leader to fold all that it has, every fold would wait that second at the
//! gate. So a region that is not level is folded only as far as the healthy voters say that they
//! are ready, and nobody waits for it but itself.
//!
//! They say so once a heartbeat. Folded at once, that much would bury the key-value store that
//! transactions read, so the limit glides to each new value over the next heartbeat.

use std::collections::BTreeMap;

use meridian_model::{BlockNumber, Instant, Peer, Region};
use meridian_protocol::timing::{HEARTBEAT, SILENCE};
use meridian_protocol::{Health, Readiness};

#[derive(Debug)]
pub struct Backlogs {
    voters: usize,
    reports: BTreeMap<Peer, (Readiness, Instant)>,
    /// For each region.
    limits: Vec<Option<Glide>>,
}

#[derive(Clone, Copy, Debug)]
struct Glide {
    from: BlockNumber,
    to: BlockNumber,
    since: Instant,
}

impl Glide {
    fn at(self, now: Instant) -> BlockNumber {
        let share = (now - self.since).div_duration_f64(HEARTBEAT).min(1.0);
        self.to.min(self.from + ((self.to - self.from) as f64 * share) as u64)
    }
}

impl Backlogs {
    pub fn new(regions: usize, voters: usize) -> Self {
        Self { voters, reports: BTreeMap::new(), limits: vec![None; regions] }
    }

    /// Takes in any voter's report, this one's too.
    pub fn on_readiness(&mut self, now: Instant, from: Peer, readiness: Readiness) {
        self.reports.insert(from, (readiness, now));
        let healthy = self.reports.iter().filter_map(|(voter, (report, heard))| {
            (report.health == Health::Open && now - *heard < SILENCE).then_some((voter, report))
        });
        for (region, limit) in (0..).map(Region).zip(&mut self.limits) {
            if healthy.clone().any(|(voter, _)| voter.region() == region) {
                *limit = None;
                continue;
            }
            let ready = healthy.clone().filter_map(|(_, report)| report.ready.get(region.index()));
            let mut ready: Vec<BlockNumber> = ready.copied().collect();
            ready.sort_unstable();
            // One stuck voter must not starve the region, if there is a majority without it.
            let to = ready.get(usize::from(ready.len() > self.voters / 2 + 1)).copied();
            if to != limit.map(|glide| glide.to) {
                let from = limit.map(|glide| glide.at(now));
                *limit = to.map(|to| Glide { from: from.unwrap_or(to), to, since: now });
            }
        }
    }

    /// How far the leader may fold this region, if not as far as it can.
    pub fn limit(&self, now: Instant, region: Region) -> Option<BlockNumber> {
        self.limits[region.index()].map(|glide| glide.at(now))
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::Lane;

    use super::*;

    #[test]
    fn a_rejoining_region_is_folded_as_far_as_a_healthy_majority_is_ready() {
        let mut backlogs = Backlogs::new(3, 9);
        let mut report = |voter: u8, health, west| {
            let from = Peer::Hub { region: Region(voter / 3), lane: Lane(voter % 3) };
            let ready = [7, 7, west].map(BlockNumber).into();
            backlogs.on_readiness(Instant::ZERO, from, Readiness { health, ready });
            [0, 1, 2].map(|region| {
                backlogs.limit(Instant::ZERO + HEARTBEAT, Region(region)).map(|limit| limit.0)
            })
        };
        report(6, Health::Behind, 9_000);
        for (voter, west) in (0..).zip([500, 90, 400, 300]) {
            report(voter, Health::Open, west);
        }
        assert_eq!(report(4, Health::Open, 200), [None, None, Some(90)]);
        assert_eq!(report(5, Health::Open, 600), [None, None, Some(200)]);
        assert_eq!(report(6, Health::Open, 9_000), [None; 3]);
    }

    #[test]
    fn a_limit_rises_gradually_and_falls_at_once() {
        let glide =
            |from, to| Glide { from: BlockNumber(from), to: BlockNumber(to), since: Instant::ZERO };
        let times = [0, 1, 4, 9].map(|quarters| Instant::ZERO + HEARTBEAT / 4 * quarters);
        assert_eq!(times.map(|now| glide(100, 200).at(now).0), [100, 125, 200, 200]);
        assert_eq!(times.map(|now| glide(200, 100).at(now).0), [100; 4]);
    }
}
