//! Holds a restored cluster to the log that it was restored from.
//!
//! **No position that was skipped or lost there is answered, and no id that took effect there runs again.**
//! A gateway fetches the [`FormerLog`] from a hub when it hears of the restore, and calls wait for that.

use std::time::Duration;

use meridian_model::api::{Code, Error, Reply};
use meridian_model::{Caveats, FormerLog, Instant, Position, Restore, StoreKind};
use meridian_protocol::{Effect, Message, SendTo};

use super::{HomeRegion, Needs};
use crate::gateway::gone;

/// The answer may be as large as a request.
const ASK_AGAIN: Duration = Duration::from_secs(1);

pub(super) enum FormerLogFetch {
    /// No hub has told of a restore.
    Idle,
    Due {
        ask_at: Instant,
    },
    Done(FormerLog),
}

impl FormerLogFetch {
    pub(super) fn get(&self) -> Option<&FormerLog> {
        match self {
            Self::Idle | Self::Due { .. } => None,
            Self::Done(log) => Some(log),
        }
    }
}

impl HomeRegion {
    fn lacks_former_log(&self) -> bool {
        self.view.restore().is_some() && self.view.former_log.get().is_none()
    }

    pub(crate) fn caveats(&self) -> Option<Caveats> {
        let mut caveats = self.view.former_log.get().map(FormerLog::caveats).unwrap_or_default();
        caveats.restores.extend(self.view.restore().map(|restore| restore.at));
        caveats.doubtful_times = self.view.doubtful_times().collect();
        (self.view.date().is_some() && !self.lacks_former_log()).then_some(caveats)
    }

    /// The archive has been purged that far, here or before its history came here.
    fn history_purged_through(&self) -> Position {
        self.cluster().serving(StoreKind::Archive).purged_through.max(self.inherited_purge())
    }

    fn inherited_purge(&self) -> Position {
        self.view.former_log.get().and_then(|log| log.purged_through.0).unwrap_or_default()
    }

    /// For a search or a watch, which cannot say `redacted`. Stores refuse those before their own set's
    /// purge, but they do not know that a restored history lacks values.
    pub(crate) fn require_unredacted(&self, position: Position) -> Result<(), Error> {
        match self.view.restore().filter(|_| position < self.inherited_purge()) {
            Some(Restore { at, .. }) => Err(gone(at, self.view.head())),
            None => Ok(()),
        }
    }

    /// See [`CallResponse::redacted`](meridian_model::api::CallResponse::redacted). The archive that was
    /// asked is purged no further than the one that now serves.
    pub(crate) fn may_be_redacted(&self, reply: &Reply) -> bool {
        let (Reply::Read { position, .. }
        | Reply::PendingRead { position, .. }
        | Reply::Scan { position, .. }
        | Reply::History { position, .. }) = *reply
        else {
            return false;
        };
        position < self.history_purged_through()
    }

    pub(crate) fn fetch_former_log(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if matches!(self.view.former_log, FormerLogFetch::Idle) && self.view.restore().is_some() {
            self.view.former_log = FormerLogFetch::Due { ask_at: now };
        }
        if let FormerLogFetch::Due { ask_at } = &mut self.view.former_log
            && *ask_at <= now
        {
            *ask_at = now + ASK_AGAIN;
            self.hubs().for_each(|hub| effects.send(hub, Message::AskFormerLog));
        }
    }

    pub(crate) fn on_former_log(&mut self, restore: Restore, log: FormerLog) {
        if self.view.restore() == Some(restore) {
            (self.view.former_log, self.has_news) = (FormerLogFetch::Done(log), true);
        }
    }

    /// Refuses an id that may have run there. Returns whether the call must wait to know.
    pub(super) fn await_former_log(&mut self, needs: &Needs) -> Result<bool, Error> {
        // Any other id's stamp says which log it is for.
        let keys =
            needs.keys.iter().filter(|key| key.stamp.is_none_or(|stamp| stamp.log.is_none()));
        let mut ids = keys.map(|key| &key.id);
        match self.view.former_log.get() {
            Some(log) if ids.any(|id| log.may_have_run(id)) => Err(may_have_run()),
            Some(_) => Ok(false),
            // A write with a regional ack comes this far before any hub has said how the log began,
            // or while those that it hears have yet to reach the restore.
            None => {
                let may_be_behind =
                    self.view.is_imported().is_none() && !self.view.has_seen_empty_log;
                let must_wait = may_be_behind && ids.next().is_some();
                self.wakes_at_heartbeat |= must_wait;
                Ok(self.lacks_former_log() || must_wait)
            }
        }
    }
}

/// No watch can start at position 0 here, so no client concludes from the stream that it had no effect.
fn may_have_run() -> Error {
    let why = "this id's client may have reached that sequence before the cluster was restored from \
               a backup; settle the request by its entity's history, and give a new one a stamp";
    Error { look_after: Some(Position::ZERO), ..Error::new(Code::TooOld, why) }
}
