//! A watch, as a series of `Scan` and `Events` calls.
//!
//! All of a watch's state is in its [`WatchCursor`], and each call says exactly where to
//! resume. So any gateway can answer the next one, and a subscriber that stops asking costs nothing.

use std::time::Duration;

use meridian_model::api::{At, Call, Error, PageToken, Reply, WatchOptions};
use meridian_model::query::KeyFilter;
use meridian_model::{Bookmark, Bucket, Buckets, Key, Name, Position, ScanCursor, ScanQuestion};

/// The entities asked for in one call.
pub const SCAN_PAGE: u32 = 1_000;
/// The entries asked for in one call. A subscriber must be able to outrun a backlog that is being merged.
const EVENTS_PAGE: u32 = 4 * SCAN_PAGE;
/// A subscriber that is keeping up asks this often, so that one call carries many entries.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often an idle subscriber is told how far the log has come.
pub const PROGRESS: Duration = Duration::from_secs(1);
/// A client that pulls waits longer, since each of its calls costs a request as well as an answer.
pub const PULL_WAIT: Duration = Duration::from_millis(1_750);

/// How long an idle subscriber's call waits: `least`, and up to a quarter of [`PROGRESS`] more.
/// Otherwise watches that began together would be answered together for ever, and delay other calls.
pub fn jittered(least: Duration, random: u8) -> Duration {
    least + PROGRESS / 4 * u32::from(random) / u32::from(u8::MAX)
}

/// Where a watch starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Start {
    /// From the present, which includes everything that the subscriber's bookmark covers.
    #[default]
    Now,
    /// With the first matching entry after this position.
    After(Position),
    /// With the matching entities at one position, and then the entries after it.
    Snapshot,
}

/// How far a watch has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WatchCursor {
    filter: KeyFilter,
    options: WatchOptions,
    phase: WatchPhase,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum WatchPhase {
    Scanning { at: At, after: Option<Key>, after_attribute: Option<Name> },
    Following { after: Option<Position> },
}

impl WatchCursor {
    pub fn new(filter: KeyFilter, start: Start) -> Self {
        let phase = match start {
            Start::Now => WatchPhase::Following { after: None },
            Start::After(position) => WatchPhase::Following { after: Some(position) },
            Start::Snapshot => {
                WatchPhase::Scanning { at: At::Recent, after: None, after_attribute: None }
            }
        };
        Self { filter, options: WatchOptions::default(), phase }
    }

    #[must_use]
    pub fn with_options(self, options: WatchOptions) -> Self {
        Self { options, ..self }
    }

    pub fn options(&self) -> WatchOptions {
        self.options
    }

    /// Goes on with a snapshot, from a page's token. Its calls need `bookmark` as this leaves it.
    pub fn at_page(
        filter: KeyFilter,
        options: WatchOptions,
        page: PageToken,
        bookmark: &mut Option<Bookmark>,
    ) -> Result<Self, Error> {
        let (call, _) = ScanCursor::filtered_call(
            filter,
            options.marks,
            SCAN_PAGE,
            Some(page),
            At::Recent,
            bookmark,
        )?;
        match call {
            Call::Scan { filter, at, after: Some(key), after_attribute, .. } => {
                let phase = WatchPhase::Scanning { at, after: Some(key), after_attribute };
                Ok(Self { filter, options, phase })
            }
            _ => Err(PageToken::misfit()),
        }
    }

    /// Chooses the position of a snapshot that has not begun. Panics if there is none.
    pub fn set_snapshot_position(&mut self, position: Position) {
        let WatchPhase::Scanning { at, after: None, .. } = &mut self.phase else {
            panic!("the watch is not at the start of a snapshot")
        };
        *at = At::Exactly(position);
    }

    pub fn next_call(&self) -> Call {
        let (filter, options) = (self.filter.clone(), self.options);
        match self.phase.clone() {
            WatchPhase::Scanning { at, after, after_attribute } => Call::Scan {
                filter,
                after,
                after_attribute,
                limit: SCAN_PAGE,
                at,
                for_watch: true,
                marks: options.marks,
            },
            WatchPhase::Following { after } => {
                Call::Events { filter, after, limit: EVENTS_PAGE, options }
            }
        }
    }

    /// For the tokens of its snapshot's pages.
    pub fn question(&self) -> ScanQuestion {
        ScanQuestion::of(&self.filter, self.options.marks)
    }

    pub fn is_scanning(&self) -> bool {
        matches!(self.phase, WatchPhase::Scanning { .. })
    }

    /// Moves past the reply to [`WatchCursor::next_call`], and returns how long after that call the
    /// next should be made.
    pub fn advance(&mut self, reply: &Reply) -> Result<Duration, Error> {
        match (&mut self.phase, reply) {
            (
                WatchPhase::Scanning { at, after, after_attribute },
                Reply::Scan { position, entities, more: true, partial },
            ) => {
                *at = At::Exactly(*position);
                if let Some((key, state)) = entities.last() {
                    let last = state.cell_refs().last().filter(|_| *partial);
                    if *partial && last.is_none() {
                        return Err(Error::invalid(format!(
                            "the gateway gave a part of {key:?} that has no attribute, so the \
                             snapshot cannot go on; upgrade the cluster"
                        )));
                    }
                    (*after, *after_attribute) = (Some(key.clone()), last.map(|it| it.0.into()));
                }
                Ok(Duration::ZERO)
            }
            (WatchPhase::Scanning { .. }, Reply::Scan { position, more: false, .. }) => {
                self.phase = WatchPhase::Following { after: Some(*position) };
                Ok(Duration::ZERO)
            }
            (WatchPhase::Following { after }, Reply::Events { through, more, .. }) => {
                // A gateway that is behind the subscriber must not move it backwards.
                *after = (*after).max(Some(*through));
                Ok(if *more { Duration::ZERO } else { POLL_INTERVAL })
            }
            _ => Err(Error::invalid("the gateway answered a watch with the wrong kind of reply")),
        }
    }

    /// Every matching entry through this position has been seen. `None` during a snapshot.
    pub fn through(&self) -> Option<Position> {
        match self.phase {
            WatchPhase::Scanning { .. } => None,
            WatchPhase::Following { after } => after,
        }
    }
}

/// Parses a watch's `share` of the buckets. `0/8` to `7/8` cover every entity between them.
pub fn share(text: &str) -> Result<Buckets, Error> {
    let numbers = text.split_once('/').and_then(|(a, b)| Some((a.parse().ok()?, b.parse().ok()?)));
    match numbers {
        Some((part, parts)) if part < parts && parts <= Bucket::COUNT => {
            Ok(Buckets::part(part, parts))
        }
        _ => Err(Error::invalid(format!(
            "a share is I/N, with I from 0 to N-1 and N at most {}: 0/8 to 7/8 are the eighths",
            Bucket::COUNT
        ))),
    }
}
