//! The one pace of a rejoin: how many times faster than they were written backlogs are shipped and folded.
//!
//! Each hub measures its region's [`Slowdown`]: how many times longer live calls take than they did before
//! the merge, wherever that time is spent. The merger's leader steers the [`Pace`] by the region that suffers
//! most, which may be the one that is rejoining. The pace moves a little in each round, in proportion to the
//! excess, so noise that makes calls now quicker and now slower cancels out.
//! See `journal/one-pace-for-a-rejoin.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, Peer, Region};

/// A cut of ten minutes is made up in five, even if calls are slow for some other reason.
const SLOWEST: f64 = 3.0;
const FIRST: f64 = 4.0;
/// The slowdown that is aimed for. The tail grows faster than the mean, and must stay under 1.5 times its usual.
const ALLOWED: f64 = 1.3;
/// The part of the room, or of the excess, by which the pace changes in a round. It finds its level quickly, and
/// then moves gently, since a change shows in calls' times up to a second later.
const FIRST_GAIN: f64 = 0.1;
const LAST_GAIN: f64 = 0.03;
const GAIN_KEPT: f64 = 0.99;
/// This part of any change in the room counts at once. Without that, the pace would swing about a hard limit.
const DAMPING: f64 = 0.4;
/// A region whose calls are quick allows no more than this many times the present pace.
const MOST_UNTRIED: f64 = 2.0;
/// A stall says no more of the load than a call that takes this many times as long as it should.
const MOST_COUNTED: f64 = 2.0;
/// Calls that are usually quicker than this may be slowed as much as those that take this long.
const LEAST_USUAL: Duration = Duration::from_millis(25);
/// The usual time and the recent one are averaged over about so many rounds.
const USUAL_ROUNDS: u32 = 200;
const RECENT_ROUNDS: f64 = 3.0;
/// A hub's report is used for this long. A merge that is too fast delays reports too.
const REPORT_LIFE: Duration = Duration::from_secs(1);

/// How long one kind of live call takes, against what is usual for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slowdown {
    /// In seconds.
    usual: f64,
    recent: f64,
    rounds: u32,
}

impl Slowdown {
    /// Call it in every round that had such calls. Only rounds with no merge count towards the usual time.
    pub fn observe(&mut self, took: Duration, is_merging: bool) {
        let most =
            if self.rounds == 0 { f64::INFINITY } else { MOST_COUNTED * ALLOWED * self.base() };
        let took = took.as_secs_f64().min(most);
        self.recent += (took - self.recent) / RECENT_ROUNDS;
        if !is_merging {
            self.rounds = USUAL_ROUNDS.min(self.rounds + 1);
            self.usual += (took - self.usual) / f64::from(self.rounds);
        }
    }

    /// `None` if it has seen no calls without a merge.
    pub fn ratio(&self) -> Option<f64> {
        (self.rounds > 0).then(|| self.recent / self.base())
    }

    fn base(&self) -> f64 {
        self.usual.max(LEAST_USUAL.as_secs_f64())
    }
}

/// The pace that one region's calls allow. Each region has its own, since on noisy machines some region is
/// slow in almost every round.
#[derive(Debug)]
struct Allowance {
    speed: f64,
    /// By what part of the allowed slowdown its own fell short of that in the last round.
    room: f64,
}

#[derive(Debug)]
pub struct Pace {
    speed: f64,
    gain: f64,
    allowances: BTreeMap<Region, Allowance>,
    /// Each hub's last [`Slowdown::ratio`], and when it came.
    reports: BTreeMap<Peer, (Instant, f64)>,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            speed: FIRST,
            gain: FIRST_GAIN,
            allowances: BTreeMap::new(),
            reports: BTreeMap::new(),
        }
    }
}

impl Pace {
    /// A cut of ten minutes takes at least 67 s to make up.
    pub const FASTEST: f64 = 10.0;

    /// A multiple of the rate at which the backlog was written.
    pub fn speed(&self) -> f64 {
        self.speed
    }

    pub fn on_slowdown(&mut self, now: Instant, hub: Peer, ratio: f64) {
        self.reports.insert(hub, (now, ratio));
    }

    /// Takes the leader's pace, from which this hub would go on if it were elected.
    pub fn follow(&mut self, speed: f64) {
        self.speed = speed.clamp(SLOWEST, Self::FASTEST);
    }

    /// The leader calls it in every round of a merge.
    pub fn steer(&mut self, now: Instant) {
        let (slowdowns, mut allowances) = (self.slowdowns(now), BTreeMap::new());
        for (region, slowdown) in slowdowns {
            let room = 1.0 - (slowdown / ALLOWED).min(MOST_COUNTED);
            let last =
                self.allowances.remove(&region).unwrap_or(Allowance { speed: self.speed, room });
            let speed = last.speed * (self.gain * room + DAMPING * (room - last.room)).exp();
            let speed = speed.clamp(SLOWEST, Self::FASTEST.min(MOST_UNTRIED * self.speed));
            allowances.insert(region, Allowance { speed, room });
        }
        let least = allowances.values().map(|it| it.speed).reduce(f64::min);
        self.follow(least.unwrap_or(self.speed * (1.0 + self.gain)));
        self.allowances = allowances;
        self.gain = LAST_GAIN.max(self.gain * GAIN_KEPT);
    }

    /// Each region's, by its median hub. Of two in the middle, it takes the better.
    pub fn slowdowns(&self, now: Instant) -> Vec<(Region, f64)> {
        let mut regions = BTreeMap::<Region, Vec<f64>>::new();
        for (hub, (_, ratio)) in self.reports.iter().filter(|(_, (at, _))| now - *at < REPORT_LIFE)
        {
            regions.entry(hub.region()).or_default().push(*ratio);
        }
        let median = |mut all: Vec<f64>| {
            all.sort_by(f64::total_cmp);
            all[(all.len() - 1) / 2]
        };
        regions.into_iter().map(|(region, all)| (region, median(all))).collect()
    }
}
