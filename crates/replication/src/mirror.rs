//! A stored copy of a tape that is committed elsewhere, and which others may copy in turn.
//!
//! A region that is restored while a holder of its log is away may use again the numbers of records
//! that only that holder has. So **a mirror takes only records that continue its own,** and that
//! tail neither spreads nor is built on. Two holders cannot tell which of them is right, so **only a
//! committed fold makes a mirror drop records:** see [`Mirror::cut_back`] and [`Mirror::skip_to`].

use bytes::Bytes;
use meridian_model::{Epoch, Index, Instant, Peer};
use meridian_protocol::disk::TapeId;
use meridian_protocol::planted::Bug;
use meridian_protocol::{BootId, Effect, Message, TailDigest, TapeMessage};

use crate::follower::fingerprint_after;
use crate::portions::Portions;
use crate::publisher::WINDOW_BYTES;
use crate::{DiskQueue, Follower, LinkMonitor, Publisher, Tape, TapeSource};

pub struct Mirror {
    pub tape: Tape,
    pub follower: Follower,
    publisher: Publisher,
    /// They continue the tape.
    portions: Portions,
    /// The records after this one are not passed on before that time.
    delayed: Option<(Index, Instant)>,
    /// See [`Mirror::update_sources`].
    is_secluded: bool,
    /// A source's records did not continue the tape when it ended here.
    disputed_head: Option<Index>,
    is_paused: bool,
}

impl Mirror {
    pub fn new(
        tape: Tape,
        mut publisher: Publisher,
        sources: impl IntoIterator<Item = TapeSource>,
    ) -> Self {
        // Only the tape knows which epoch it is in.
        publisher.retarget(tape.id());
        let follower = Follower::new(tape.id(), sources);
        let (portions, delayed, is_secluded, disputed_head, is_paused) = Default::default();
        Self { follower, tape, publisher, portions, delayed, is_secluded, disputed_head, is_paused }
    }

    /// Call it every heartbeat.
    ///
    /// A holder of a regional log that reaches its origin, but most of the holders in no other
    /// region, takes no more of it. Its copy could count for no quorum. And if the origin were
    /// restored, a comparison with most holders would miss what this one alone had.
    pub fn update_sources(&mut self, links: &LinkMonitor) {
        self.follower.update_sources(links);
        if let TapeId::Blocks(origin) | TapeId::Batches(origin) = self.tape.id() {
            self.is_secluded = links.reaches_only(origin.region, self.follower.sources());
        }
    }

    /// A paused mirror drops the records that it is sent, so its source stops after a window of them.
    pub fn set_paused(&mut self, is_paused: bool) {
        if std::mem::replace(&mut self.is_paused, is_paused) && !is_paused {
            self.follower.request_rewind();
        }
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Whether a source had records a moment ago that this mirror still lacks.
    pub fn lacks_records(&self) -> bool {
        self.follower.recent_head() > self.tape.head()
    }

    pub fn receive(&mut self, now: Instant, from: Peer, sent: TapeMessage, disk: &mut DiskQueue) {
        self.receive_while(now, from, sent, disk, |_| true);
    }

    /// Takes the records that follow the tape's head only for as long as `accepts` does.
    pub fn receive_while(
        &mut self,
        now: Instant,
        from: Peer,
        sent: TapeMessage,
        disk: &mut DiskQueue,
        accepts: impl FnMut(&Bytes) -> bool,
    ) {
        let head = self.received();
        // Each new source sends a window of its own.
        let is_full = self.tape.is_backed_up() || self.portions.waiting_bytes() > 2 * WINDOW_BYTES;
        match sent {
            TapeMessage::Records { .. } if is_full || self.is_secluded => {}
            TapeMessage::Records { first, parent, ref records }
                if self.conflicts_with(first, parent, records) =>
            {
                self.disputed_head = Some(head);
            }
            TapeMessage::Records { .. } if self.is_paused => {}
            TapeMessage::Records { first, parent, records } => {
                let own = (head, || fingerprint(&self.tape, &self.portions, head));
                let theirs = (first, parent.filter(|_| !Bug::SkipComparison.is_planted()));
                let next = self.follower.received_on_branch(now, from, own, theirs, records);
                let is_backlog = self.is_regional() && self.follower.has_backlog(now);
                if is_backlog || head > self.tape.head() {
                    self.portions.extend(next);
                    self.write_portion(now, disk, accepts);
                } else {
                    self.tape.extend(next.into_iter().take_while(accepts), disk);
                }
                if self.follower.has_backlog(now) {
                    disk.expedite();
                }
            }
            TapeMessage::Rebase { base, checkpoint } => {
                if self.follower.must_rebase(now, from, head, base) {
                    self.tape.rebase(base, 0, checkpoint, disk);
                    self.portions = Portions::default();
                }
            }
            TapeMessage::RebaseSent { base } => self.follower.on_rebase_sent(from, head, base),
            TapeMessage::Follow { .. } | TapeMessage::Unfollow => {
                self.publisher.requested(now, from, &sent)
            }
        }
    }

    /// Writes the next portion of a backlog, if the last is synced. Call it on every tick.
    pub fn write_portion(
        &mut self,
        now: Instant,
        disk: &mut DiskQueue,
        accepts: impl FnMut(&Bytes) -> bool,
    ) {
        self.portions.on_synced(now, self.tape.synced());
        if now >= self.portion_due_at() {
            let portion = self.portions.take(now, self.tape.head());
            let last = self.tape.head() + portion.len() as u64;
            self.tape.extend(portion.into_iter().take_while(accepts), disk);
            disk.expedite();
            if self.tape.head() < last {
                self.portions = Portions::default();
            }
        }
    }

    /// Has a backlog written no more than this many times as fast as it was at its origin.
    pub fn set_speed(&mut self, speed: Option<f64>) {
        self.portions.speed = speed;
    }

    fn portion_due_at(&self) -> Instant {
        if self.is_paused || self.is_secluded { Instant::NEVER } else { self.portions.due_at() }
    }

    /// The last record that has arrived.
    fn received(&self) -> Index {
        self.tape.head() + self.portions.waiting().len() as u64
    }

    fn is_regional(&self) -> bool {
        matches!(self.tape.id(), TapeId::Batches(_) | TapeId::Blocks(_))
    }

    /// Whether the records are of another branch. They are compared at the last that has arrived
    /// before, since earlier ones may have been trimmed or skipped.
    fn conflicts_with(&self, first: Index, parent: Option<u64>, records: &[Bytes]) -> bool {
        if !self.is_regional() || Bug::SkipComparison.is_planted() {
            return false;
        }
        let repeated = &records[..records.len().min((self.received().next() - first) as usize)];
        let last = (first + repeated.len() as u64).previous();
        let mine = fingerprint(&self.tape, &self.portions, last);
        mine.zip(fingerprint_after(first, repeated).or(parent)).is_some_and(|(a, b)| a != b)
    }

    /// Whether it lacks the record at `index`, and has been sent another branch than its own.
    pub fn is_stuck_before(&self, index: Index) -> bool {
        self.disputed_head == Some(self.tape.head()) && self.tape.head() < index
    }

    /// Drops the records after `last`, to fetch them again. No fold may have relied on them.
    pub fn cut_back(&mut self, last: Index, disk: &mut DiskQueue) {
        self.tape.keep_through(last.max(self.tape.base()), disk);
        self.start_again();
    }

    /// Drops every record, and goes on after `base`. Those through there must no longer be needed,
    /// and no fold may have relied on the rest.
    pub fn skip_to(&mut self, base: Index, fingerprint: Option<u64>, disk: &mut DiskQueue) {
        self.tape.skip_to(base, fingerprint, disk);
        self.start_again();
    }

    /// Forgets what has been sent and received.
    fn start_again(&mut self) {
        self.follower.retarget(self.tape.id());
        self.publisher.retarget(self.tape.id());
        (self.portions, self.disputed_head) = (Portions::default(), None);
    }

    /// Passes on the records after `last` only at `time`, or with earlier ones that are due sooner.
    pub fn delay_after(&mut self, last: Index, time: Instant) {
        let (_, due) = self.delayed.get_or_insert((last, time));
        *due = time.min(*due);
    }

    /// The answer to a [`Message::RequestTailDigest`].
    pub fn tail_digest(&self, boot: BootId) -> Message {
        let (tape, head) = (self.tape.id(), self.tape.head());
        let fingerprint = self.tape.fingerprint(head);
        Message::TailDigest(TailDigest { tape, boot, head, fingerprint })
    }

    /// Moves to a later epoch, which has the same records through `shared`.
    pub fn enter_next_epoch(&mut self, epoch: Epoch, shared: Index, disk: &mut DiskQueue) {
        self.tape.enter_next_epoch(epoch, shared, disk);
        self.start_again();
    }

    pub fn tick(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.tick_after(now, self.tape.synced(), effects);
    }

    /// Fetches no more than a window ahead of `used`.
    pub fn tick_after(&mut self, now: Instant, used: Index, effects: &mut Vec<Effect>) {
        // A follower that had finished with everything would blame its source for the pause.
        let used = if self.is_paused { used.min(self.tape.head().previous()) } else { used };
        self.follower.tick(now, self.received(), used, effects);
        self.delayed.take_if(|(_, due)| now >= *due);
        let last = self.delayed.map_or(self.tape.head(), |(last, _)| last);
        self.publisher.tick(now, &mut self.tape.committed().through(last), effects);
    }

    pub fn wake_at(&self) -> Instant {
        let delayed = self.delayed.map_or(Instant::NEVER, |(_, due)| due);
        self.publisher.wake_at().min(delayed).min(self.portion_due_at())
    }
}

/// The fingerprint through `index` of the tape and the records that wait to be written to it.
fn fingerprint(tape: &Tape, portions: &Portions, index: Index) -> Option<u64> {
    let waiting = portions.waiting().get(..(index - tape.head()) as usize)?;
    fingerprint_after(tape.head().next(), waiting)
        .or_else(|| tape.fingerprint(index.min(tape.head())))
}
