//! Finds the fields that transactions fight over, and has their callers take turns.
//!
//! Read-then-commit allows a field one commit for each round trip, however many try. So on a hot
//! field a caller loses once, in the log, and hears of it only when it can win: see [`line`]. Every
//! hub reads the same lines from the rulings, so regions share turns without a message between
//! them, and a new leader has nothing to recover.
//!
//! This is only scheduling. Every verdict is still the judge's, and nothing here is saved.

mod heat;
mod line;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use meridian_model::{Conflict, Field, Instant, LogTime, Outcome, Region};
use meridian_protocol::Ticket;
use meridian_protocol::records::{Ruling, Verdict};
use meridian_protocol::status::Hotspot;
use meridian_protocol::turns::{Cue, Knock, LineId};

use self::heat::Heat;
use self::line::{Line, Moment};
use crate::Judge;

/// The fields that are watched. Past half of this, each review forgets the coolest; past all of it,
/// a new field waits for the next review.
const WATCHED: usize = 2_048;
pub const TURNS_BYTES: usize = WATCHED * line::BYTES;
/// The fields that are named to gateways as hot.
const HOT_FIELDS: usize = 512;
/// The conflicts of one rejection that are counted.
const CONFLICTS: usize = 4;
const REPORTED: usize = 10;
/// In conflicts a second: a field becomes hot, stops being hot, and is forgotten.
const HOT_ABOVE: f64 = 1.0;
const COOL_BELOW: f64 = 0.4;
const FORGOTTEN_BELOW: f64 = 0.05;

/// What to tell which of the region's gateways, about which of its tickets.
pub type Cues = Vec<(u16, Ticket, Cue)>;

/// A field that has had a conflict lately.
#[derive(Debug)]
struct Spot {
    field: Field,
    conflicts: Heat,
    /// The conflicts that a transaction caused. Plain writes take no turns.
    contests: Heat,
    commits: Heat,
    refusals: Heat,
    is_hot: bool,
    line: Line,
}

impl Spot {
    fn new(field: Field, home: Region) -> Self {
        let [conflicts, contests, commits, refusals] = [Heat::default(); 4];
        Self { field, conflicts, contests, commits, refusals, is_hot: false, line: Line::new(home) }
    }

    /// Turns keep conflicts down, so those whom they refuse count too.
    fn pressure(&self) -> f64 {
        self.conflicts.per_s() + self.refusals.per_s()
    }

    fn hotspot(&self) -> Hotspot {
        Hotspot {
            entity: self.field.entity.clone(),
            attribute: self.field.attribute.clone(),
            conflicts_per_s: self.conflicts.per_s(),
            commits_per_s: self.commits.per_s(),
            refusals_per_s: self.refusals.per_s(),
            waiting: self.line.waiting() as u64,
        }
    }
}

#[derive(Debug)]
pub struct Turns {
    home: Region,
    spots: BTreeMap<LineId, Spot>,
    /// The time of the last ruling, and what it was at the last review.
    logged: LogTime,
    reviewed: LogTime,
    hottest: Vec<Hotspot>,
    cues: Cues,
    wake_at: Instant,
}

impl Turns {
    pub fn new(home: Region) -> Self {
        Self {
            home,
            spots: BTreeMap::new(),
            logged: LogTime::ZERO,
            reviewed: LogTime::ZERO,
            hottest: Vec::new(),
            cues: Vec::new(),
            wake_at: Instant::NEVER,
        }
    }

    /// Takes in the next ruling, after `judge` has.
    pub fn learn(&mut self, now: Instant, ruling: &Ruling, judge: &Judge) {
        self.logged = ruling.layout.time;
        let at = self.moment(now);
        for verdict in &ruling.verdicts {
            self.count_conflicts(verdict, judge);
            if let Some(bid) = verdict.caller.bid {
                let Some(spot) = self.spots.get_mut(&bid.line) else {
                    self.let_go(verdict);
                    continue;
                };
                if verdict.result == Ok(Outcome::Committed { position: verdict.position }) {
                    spot.commits.add();
                }
                spot.line.on_verdict(at, verdict, bid, &mut self.cues);
            }
        }
        // Only now, so that whoever is released hears of the whole fold's writes.
        for bid in ruling.verdicts.iter().filter_map(|verdict| verdict.caller.bid) {
            if let Some(Spot { line, .. }) = self.spots.get_mut(&bid.line) {
                line.advance(at, &mut self.cues);
                self.wake_at = self.wake_at.min(line.wake_at());
            }
        }
    }

    pub fn knock(&mut self, now: Instant, gateway: u16, knock: Knock, judge: &Judge) {
        let at = self.moment(now);
        // The id comes first: a resend is owed its first outcome, however long the line is.
        let is_resend = knock.stamp.as_ref().is_some_and(|stamp| judge.remembered(stamp).is_some());
        let Some(spot) = self.spots.get_mut(&knock.line).filter(|_| !is_resend) else {
            return self.cues.push((gateway, knock.ticket, Cue::Enter(None)));
        };
        if !spot.line.knock(at, gateway, knock, &mut self.cues) {
            spot.refusals.add();
        }
        self.wake_at = self.wake_at.min(spot.line.wake_at());
    }

    /// Does whatever is due, and gives all that there is to tell.
    pub fn tick(&mut self, now: Instant) -> Cues {
        if now >= self.wake_at {
            let at = self.moment(now);
            self.wake_at = Instant::NEVER;
            for Spot { line, .. } in self.spots.values_mut().filter(|spot| !spot.line.is_idle()) {
                line.advance(at, &mut self.cues);
                self.wake_at = self.wake_at.min(line.wake_at());
            }
        }
        std::mem::take(&mut self.cues)
    }

    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    /// Call it every heartbeat. Returns the hot fields.
    pub fn review(&mut self, now: Instant) -> Vec<Field> {
        let elapsed = self.logged - std::mem::replace(&mut self.reviewed, self.logged);
        for spot in self.spots.values_mut() {
            let bar = if spot.is_hot { COOL_BELOW } else { HOT_ABOVE };
            spot.is_hot = spot.contests.per_s() > bar;
            let Spot { conflicts, contests, commits, refusals, .. } = spot;
            [conflicts, contests, commits, refusals].into_iter().for_each(|it| it.fade(elapsed));
        }
        let mut ranked: Vec<(&LineId, &Spot)> = self.spots.iter().collect();
        ranked.sort_by(|(_, a), (_, b)| b.pressure().total_cmp(&a.pressure()));
        let warm = ranked.partition_point(|(_, spot)| spot.pressure() >= FORGOTTEN_BELOW);
        let (kept, forgotten) = ranked.split_at(warm.min(WATCHED / 2));
        let kept = kept.iter().map(|(_, spot)| *spot);
        let notable = kept.clone().take_while(|spot| spot.pressure() > HOT_ABOVE);
        self.hottest = notable.take(REPORTED).map(Spot::hotspot).collect();
        let hot = kept.filter(|spot| spot.is_hot).take(HOT_FIELDS);
        let hot = hot.map(|spot| spot.field.clone()).collect();
        for id in forgotten.iter().map(|(id, _)| **id).collect::<Vec<_>>() {
            self.spots.remove(&id).expect("it was ranked").line.close(now, &mut self.cues);
        }
        hot
    }

    /// As of the last review, hottest first.
    pub fn hottest(&self) -> &[Hotspot] {
        &self.hottest
    }

    fn moment(&self, now: Instant) -> Moment {
        Moment { now, logged: self.logged }
    }

    fn count_conflicts(&mut self, verdict: &Verdict, judge: &Judge) {
        let conflicts = match &verdict.result {
            Ok(Outcome::Rejected { position, conflicts, .. }) if *position == verdict.position => {
                conflicts
            }
            _ => return,
        };
        for Conflict { entity, attribute, overtaken_at, .. } in conflicts.iter().take(CONFLICTS) {
            let Some(attribute) = attribute else { continue };
            let field = Field::new(entity.clone(), attribute.clone());
            let has_room = self.spots.len() < WATCHED;
            let spot = match self.spots.entry(LineId::of(&field)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) if has_room => new.insert(Spot::new(field, self.home)),
                Entry::Vacant(_) => continue,
            };
            spot.conflicts.add();
            spot.line.on_written(*overtaken_at);
            if judge.committed_to(&spot.field, *overtaken_at) {
                spot.contests.add();
            }
        }
    }

    /// For a bid whose line has been forgotten.
    fn let_go(&mut self, verdict: &Verdict) {
        if verdict.origin == self.home {
            let Verdict { caller, position, .. } = *verdict;
            self.cues.push((caller.gateway, caller.ticket, Cue::Release(position)));
        }
    }
}
