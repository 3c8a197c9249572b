//! Turns away the attempts on one field that are doomed, before they cross regions.
//!
//! An attempt is doomed if the field has been written since it read it, or if this region already
//! has one on its way. Its caller is refused, and reads again. Nobody is kept waiting.

use std::time::Duration;

use meridian_model::{Instant, Outcome, Position, Region};
use meridian_protocol::records::Verdict;
use meridian_protocol::turns::{Bid, Cue, Knock};

use super::Cues;

/// The longest that an attempt is taken to be on its way.
const FLIGHT: Duration = Duration::from_millis(250);
const HINT: Duration = Duration::from_millis(40);

#[derive(Debug)]
pub(super) struct Line {
    home: Region,
    /// The last write to the field that a verdict has told of.
    written: Position,
    busy_until: Instant,
}

impl Line {
    pub(super) fn new(home: Region) -> Self {
        Self { home, written: Position::ZERO, busy_until: Instant::ZERO }
    }

    pub(super) fn on_written(&mut self, position: Position) {
        self.written = self.written.max(position);
    }

    pub(super) fn on_verdict(&mut self, verdict: &Verdict) {
        if let Ok(Outcome::Committed { position }) = verdict.result {
            self.on_written(position);
        }
        if verdict.origin == self.home {
            self.busy_until = Instant::ZERO;
        }
    }

    /// Returns whether it was let in.
    pub(super) fn knock(
        &mut self,
        now: Instant,
        gateway: u16,
        knock: Knock,
        cues: &mut Cues,
    ) -> bool {
        let is_doomed = knock.read < self.written || now < self.busy_until;
        if is_doomed {
            cues.push((gateway, knock.ticket, Cue::Full(HINT)));
        } else {
            self.busy_until = now + FLIGHT;
            let bid = Bid { line: knock.line, turn: None, patience_ms: 0 };
            cues.push((gateway, knock.ticket, Cue::Enter(Some(bid))));
        }
        !is_doomed
    }
}
