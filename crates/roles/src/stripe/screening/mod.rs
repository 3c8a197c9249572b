//! Keeps a stripe's screen up to date, and answers the certifiers' requests from it.
//!
//! A commit batch needs the verdicts, and the verdicts need the screen. So the screen first learns
//! a fold's runs from a certifier's request. That is a **speculation**, because the fold may never
//! commit, and it is rolled back if a commit batch or another request disagrees. **A request is
//! answered only from commit batches and from the runs that it names itself.**

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_certifier::{PlacedBatch, Screen};
use meridian_model::{FoldNumber, Instant, Peer, cost};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{BatchRun, CommitBatch, Watermark};
use meridian_protocol::{Effect, Message, ScreenRequest, ScreenResponse, SendTo};

use super::{Availability, RegionBatches};

/// Requests that may wait for batches. A certifier asks again, so any more can be dropped.
const PARKED: usize = 192;
pub(crate) const PARKED_BYTES: usize = 8 << 20;
const PARKED_FOR: Duration = Duration::from_millis(500);

pub(super) struct ScreenDriver {
    /// `None` until a commit batch says at which position the screen starts.
    screen: Option<Screen>,
    /// The runs of the screen's last folds, whose commit batches have yet to come.
    speculations: VecDeque<Vec<BatchRun>>,
    /// The horizon of each fold in the window.
    horizons: VecDeque<(FoldNumber, Watermark)>,
    /// The last fold that it has seen leave the second window. The commit batches after it must be
    /// kept, to rebuild the screen.
    pub(super) expired: FoldNumber,
    /// The fold after which it was started.
    start: FoldNumber,
    parked: BTreeMap<(FoldNumber, Peer), ParkedRequest>,
}

struct ParkedRequest {
    request: ScreenRequest,
    since: Instant,
    bytes: usize,
}

impl ScreenDriver {
    pub(super) fn after(fold: FoldNumber) -> Self {
        let screen = (fold == FoldNumber::ZERO).then(Screen::default);
        let (speculations, horizons, parked) = Default::default();
        Self { screen, speculations, horizons, expired: FoldNumber::ZERO, start: fold, parked }
    }

    pub(super) fn keeps_after(&self) -> FoldNumber {
        self.expired.max(self.start)
    }

    pub(super) fn skip_to(&mut self, fold: FoldNumber) {
        let speculated = self.speculations.len() as u64;
        if self.screen.take_if(|screen| screen.fold() < fold + speculated).is_some() {
            self.speculations.clear();
        }
    }

    pub(super) fn on_request(&mut self, now: Instant, from: Peer, request: ScreenRequest) {
        let bytes = request.probes.iter().map(|it| cost::read(&it.entity, &it.attributes)).sum();
        self.parked.insert((request.fold, from), ParkedRequest { request, since: now, bytes });
        let mut bytes: usize = self.parked.values().map(|parked| parked.bytes).sum();
        // The earliest is kept whatever its size, or its fold would never be certified.
        while self.parked.len() > PARKED || (bytes > PARKED_BYTES && self.parked.len() > 1) {
            bytes -= self.parked.pop_last().map_or(0, |(_, latest)| latest.bytes);
        }
    }

    pub(super) fn on_commit_batch(
        &mut self,
        fold: FoldNumber,
        commits: &CommitBatch,
        batches: &RegionBatches,
    ) {
        let screen =
            self.screen.get_or_insert_with(|| Screen::after(fold.previous(), commits.after));
        if self.speculations.pop_front_if(|it| is_right(it, &commits.runs)).is_none() {
            roll_back(screen, &mut self.speculations, 0);
            if !apply_runs(screen, &commits.runs, batches) {
                *screen = Screen::after(fold, commits.through);
            }
        }
        // It keeps a second window, for certifiers that have come back from a crash a little
        // behind.
        self.horizons.push_back((fold, commits.horizon));
        while let Some((_, horizon)) =
            self.horizons.pop_front_if(|(at, _)| *at <= commits.horizon.fold)
        {
            screen.forget_through(horizon.position);
            self.expired = self.expired.max(horizon.fold);
        }
    }

    pub(super) fn answer(&mut self, now: Instant, batches: &RegionBatches, out: &mut Vec<Effect>) {
        let Some(screen) = &mut self.screen else { return };
        self.parked.retain(|(fold, hub), ParkedRequest { request, since, .. }| {
            if !speculate_through(screen, &mut self.speculations, request, batches) {
                return now - *since < PARKED_FOR;
            }
            let (fold, term, results) = (*fold, request.term, screen.answer(&request.probes));
            out.send(*hub, Message::ScreenResponse(ScreenResponse { fold, term, results }));
            false
        });
    }
}

/// Brings the screen through the request's fold, as the request has it. Returns whether it could.
fn speculate_through(
    screen: &mut Screen,
    speculations: &mut VecDeque<Vec<BatchRun>>,
    request: &ScreenRequest,
    batches: &RegionBatches,
) -> bool {
    let uncertified = (request.fold + speculations.len() as u64 - screen.fold()) as usize;
    let Some(certified) = request.runs.len().checked_sub(uncertified) else { return false };
    let is_through = request.runs[certified..].iter().enumerate().all(|(at, runs)| {
        if speculations.get(at).is_some_and(|speculation| is_right(speculation, runs)) {
            return true;
        }
        roll_back(screen, speculations, at);
        // A fold that has lost to a committed one may put its writes at any position.
        let fits = runs.first().is_none_or(|run| screen.is_before(run.first));
        let is_taken = fits && apply_runs(screen, runs, batches);
        speculations.extend(is_taken.then(|| runs.clone()));
        is_taken
    });
    // A later speculation may follow a shorter rival of this fold, and so overlap its positions.
    let reach = request.probes.iter().map(|probe| probe.before).max().unwrap_or_default();
    let intrudes = |runs: &Vec<BatchRun>| runs.first().is_some_and(|run| run.first < reach);
    if let Some(at) = speculations.iter().skip(uncertified).position(intrudes)
        && !Bug::KeepLaterGuess.is_planted()
    {
        roll_back(screen, speculations, uncertified + at);
    }
    is_through
}

fn is_right(speculation: &[BatchRun], runs: &[BatchRun]) -> bool {
    speculation == runs || Bug::KeepWrongGuess.is_planted()
}

/// Rolls back all the speculations but the first `kept`.
fn roll_back(screen: &mut Screen, speculations: &mut VecDeque<Vec<BatchRun>>, kept: usize) {
    for runs in speculations.drain(kept..).rev() {
        screen.roll_back(runs.first().map(|run| run.first));
    }
}

/// Moves the screen over its next fold, if that fold's batches are held.
fn apply_runs(screen: &mut Screen, runs: &[BatchRun], batches: &RegionBatches) -> bool {
    let is_held = batches.availability(runs) == Availability::Held;
    if is_held {
        // A fold that lost to an epoch's end may name batches that are longer in the next epoch.
        let placed = |run: &BatchRun| {
            let (mut next, mut left) = (run.first, run.growth.writes() as usize);
            batches.in_run(run).map(move |batch| {
                let (first, writes) = (next, batch.writes().len().min(left));
                (next, left) = (first + writes as u64, left - writes);
                PlacedBatch { first, writes, batch }
            })
        };
        screen.advance(runs.iter().flat_map(placed));
    }
    is_held
}

#[cfg(test)]
mod tests;
