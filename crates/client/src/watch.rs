//! Follows the log. It pulls, so it fails over as any call does, and goes on exactly where it was.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_api::watch::{PROGRESS, Start, WatchCursor};
use meridian_model::api::Reply;
use meridian_model::query::{EntityState, KeyFilter};
use meridian_model::{Entry, Key, Position};
use tokio::time::{Instant, sleep_until};

use crate::{Client, Error};

/// After a call that was refused to the end, and gave no hint.
const RETRY_WAIT: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// One page of the starting snapshot. Entries after `position` follow the last page. If it is
    /// `partial`, its last entity is larger than a page, and the next has more of its attributes.
    Snapshot { position: Position, entities: Vec<(Key, EntityState)>, more: bool, partial: bool },
    /// A committed write or transaction, with all of its writes that pass the filter.
    Entry(Entry),
    /// Nothing else matched through this position. An idle watch has one every second or two.
    Progress(Position),
}

impl Event {
    /// What to save once the event has been handled, and to give [`Start::After`] next time.
    pub fn resume_after(&self) -> Option<Position> {
        match self {
            Self::Snapshot { position, more, .. } => (!more).then_some(*position),
            Self::Entry(Entry { position, .. }) | Self::Progress(position) => Some(*position),
        }
    }
}

/// It holds one page of events at most, however slowly they are taken.
#[derive(Debug)]
#[must_use]
pub struct Watch {
    client: Client,
    cursor: WatchCursor,
    ready: VecDeque<Event>,
    next_call: Instant,
    next_mark: Instant,
}

impl Client {
    /// For [`Start::Now`], the present is when the first event is asked for.
    pub fn watch(&self, filter: KeyFilter, start: Start) -> Watch {
        let (client, cursor, now) = (self.clone(), WatchCursor::new(filter, start), Instant::now());
        Watch { client, cursor, ready: VecDeque::new(), next_call: now, next_mark: now }
    }
}

impl Watch {
    /// Waits out refusals and failures for as long as they last. An error means that the watch
    /// cannot go on without a gap, or is invalid. Dropping this future loses nothing.
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            if let Some(event) = self.ready.pop_front() {
                return Ok(event);
            }
            if Instant::now() < self.next_call {
                sleep_until(self.next_call).await;
            }
            self.fetch().await?;
        }
    }

    async fn fetch(&mut self) -> Result<(), Error> {
        let asked = Instant::now();
        let timeout = if self.cursor.is_scanning() { self.client.timeout } else { 2 * PROGRESS };
        let mut ticket = self.client.prepare(self.cursor.next_call()).with_timeout(timeout);
        let reply = match self.client.send(&mut ticket).await {
            Ok(response) => response.reply,
            Err(error) if error.code.is_refusal() => {
                self.next_call = Instant::now() + error.retry_after.unwrap_or(RETRY_WAIT);
                return Ok(());
            }
            Err(error) => return Err(error.into()),
        };
        self.next_call = asked + self.cursor.advance(&reply)?;
        match reply {
            Reply::Scan { position, entities, more, partial } => {
                self.ready.push_back(Event::Snapshot { position, entities, more, partial });
            }
            Reply::Events { entries, .. } if !entries.is_empty() => {
                self.ready.extend(entries.into_iter().map(Event::Entry));
            }
            _ if Instant::now() < self.next_mark => return Ok(()),
            _ => self.ready.extend(self.cursor.through().map(Event::Progress)),
        }
        self.next_mark = asked + PROGRESS;
        Ok(())
    }
}
