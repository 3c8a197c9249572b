//! Follows the log by long polling, so a watch fails over as any call does, and resumes exactly.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_api::watch::{PROGRESS, PULL_WAIT, Start, WatchCursor, jittered};
use meridian_model::api::{Reply, WatchOptions};
use meridian_model::query::{ChangeEvent, EntityState, KeyFilter};
use meridian_model::{Key, Position};
use tokio::time::{Instant, sleep_until};

use crate::{Client, Error};

/// The pause after a call that was refused until its timeout, if the refusal suggests none.
const RETRY_WAIT: Duration = Duration::from_millis(250);
/// The most that a page is given to arrive, while its gateway still shows signs of life.
const LONGEST_TRANSFER: Duration = Duration::from_secs(30 * 60);

/// What a [`Watch`] yields.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// One page of the starting state, for [`Start::Snapshot`].
    Snapshot {
        /// The same in every page. The entries after it follow the last page.
        position: Position,
        /// In key order.
        entities: Vec<(Key, EntityState)>,
        /// Another page follows.
        more: bool,
        /// The last entity is larger than a page, and the next page has more of its attributes.
        partial: bool,
    },
    /// A committed write or transaction, with all of its writes that pass the filter.
    Entry(ChangeEvent),
    /// Nothing else matched through this position. An idle watch has one every second or two.
    Progress(Position),
}

impl Event {
    /// The position to save once this event has been handled, and to give [`Start::After`] after a
    /// restart. `None` in the middle of a snapshot, which cannot be resumed.
    ///
    /// Save the client's [bookmark](Client::bookmark) with it, and [join](Client::join_bookmark) that
    /// first. The watch then fails, and skips nothing, if the cluster has since been put back.
    pub fn resume_after(&self) -> Option<Position> {
        match self {
            Self::Snapshot { position, more, .. } => (!more).then_some(*position),
            Self::Entry(ChangeEvent { position, .. }) | Self::Progress(position) => Some(*position),
        }
    }
}

/// A stream of committed changes, in log order, with none skipped or repeated.
///
/// It buffers at most one page of events, however slowly they are taken.
#[derive(Debug)]
#[must_use]
pub struct Watch {
    client: Client,
    cursor: WatchCursor,
    ready: VecDeque<Event>,
    next_call: Instant,
    next_progress: Instant,
    /// How long the last call took, whether or not its answer arrived.
    last_call: Duration,
    was_refused: bool,
    is_redacted: bool,
}

impl Client {
    /// Follows the changes to the entities that pass `filter`.
    ///
    /// Nothing is sent until [`Watch::next`] is first called. With [`Start::Now`], that gives an
    /// [`Event::Progress`] with the position where the watch starts, and nothing after it is skipped.
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, Event, Start, model::query::KeyFilter};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let shipments = KeyFilter { prefix: "shipment/".into(), ..KeyFilter::default() };
    /// let mut watch = client.watch(shipments, Start::Now);
    /// loop {
    ///     if let Event::Entry(entry) = watch.next().await? {
    ///         println!("{}: {:?}", entry.position, entry.writes);
    ///     }
    /// }
    /// # }
    /// ```
    pub fn watch(&self, filter: KeyFilter, start: Start) -> Watch {
        let (client, cursor, now) =
            (self.anchored(), WatchCursor::new(filter, start), Instant::now());
        let (ready, last_call) = Default::default();
        Watch {
            client,
            cursor,
            ready,
            next_call: now,
            next_progress: now,
            last_call,
            was_refused: false,
            is_redacted: false,
        }
    }
}

impl Watch {
    /// Has each entry come with the [state](ChangeEvent::values) in which it leaves its entities.
    ///
    /// Without this or [`Watch::with_marks`], a watch fails at the first write that has an `as_of`.
    pub fn with_values(self) -> Self {
        let options = WatchOptions { values: true, ..self.cursor.options() };
        Self { cursor: self.cursor.with_options(options), ..self }
    }

    /// Says that the follower knows that a write with an `as_of` may have lost, as
    /// [`EntityState::apply`] does. A snapshot then also has the removed attributes that have marks.
    pub fn with_marks(self) -> Self {
        let options = WatchOptions { marks: true, ..self.cursor.options() };
        Self { cursor: self.cursor.with_options(options), ..self }
    }

    /// Takes the snapshot at exactly this position, instead of a recent one.
    ///
    /// # Panics
    ///
    /// Unless the watch starts with [`Start::Snapshot`], and has yielded nothing yet.
    pub fn snapshot_at(mut self, position: Position) -> Self {
        self.cursor.set_snapshot_position(position);
        self
    }

    /// Whether any page of the snapshot so far was from before a purge, and so may lack erased entities.
    pub fn is_redacted(&self) -> bool {
        self.is_redacted
    }

    /// Waits for the next event, through failures and refusals however long they last.
    ///
    /// An error means that the watch is invalid or forbidden, or cannot go on without a gap.
    /// Dropping this future loses no event, so it is safe in `select!`.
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
        // Pages and values that have to come from the archive may take longer than a step usually has.
        let timeout = if self.cursor.is_scanning() {
            self.client.timeout.max(2 * self.last_call)
        } else if self.was_refused && self.cursor.options().values {
            self.client.timeout
        } else {
            jittered(PULL_WAIT, rand::random())
        };
        let mut prepared = self.client.prepare(self.cursor.next_call()).with_timeout(timeout);
        // A page that is given up is asked for again, so on a slow link each try must get longer.
        prepared.transfer_time = (2 * self.last_call).clamp(self.client.timeout, LONGEST_TRANSFER);
        let answer = self.client.send(&mut prepared).await;
        (self.last_call, self.was_refused) = (asked.elapsed(), answer.is_err());
        let reply = match answer {
            Ok(response) => {
                self.is_redacted |= response.redacted;
                response.reply
            }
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
            _ if Instant::now() < self.next_progress => return Ok(()),
            _ => self.ready.extend(self.cursor.through().map(Event::Progress)),
        }
        self.next_progress = asked + PROGRESS;
        Ok(())
    }
}
