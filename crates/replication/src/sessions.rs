//! Remembers how each client's requests ended, so that a resend takes effect once.
//!
//! A request is forgotten in only two ways. Either its client settles it or moves on from it, after
//! which it is [`Memory::TooOld`] and is never run; or its client has been silent for longer than
//! the promise lasts. **A table with no room refuses new requests, and forgets no more than that.**
//! What happens depends on nothing but the calls made, so replicas agree.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use meridian_model::api::Stamp;
use meridian_model::{Key, LogTime, limits};
use meridian_protocol::planted::Bug;
use serde::{Deserialize, Serialize};

/// A client has moved on from a request once it has made this many later ones.
const LATEST: usize = 64;
/// With more than this, a client keeps only its latest, and is refused if even those are more.
const CLIENT_BYTES: usize = 8 << 20;
/// Once the table is this large, clients that never say what is settled keep only their latest.
const CROWDED_BYTES: usize = 16 << 20;
/// Once it is this large, they may not add to it.
const TIGHT_BYTES: usize = 96 << 20;
/// A request has this much more room for saying what is settled, and as much again for taking the
/// place of an older one. So careless clients cannot lock out the others.
const FAVOUR_BYTES: usize = 16 << 20;
/// The table stays within this, and one ending.
pub const SESSIONS_BYTES: usize = TIGHT_BYTES + 2 * FAVOUR_BYTES;
const SESSION_BYTES: usize = 192;
const SWEEP_EVERY: Duration = Duration::from_secs(60);

pub trait Weighed {
    /// Roughly the memory it takes. It must be the same on every machine, and never change.
    fn weight(&self) -> usize;
}

#[derive(Debug, PartialEq, Eq)]
pub enum Memory<'a, T> {
    New,
    Seen(&'a T),
    TooOld,
    /// It is new, and there is no room to remember it.
    Full,
}

#[derive(Debug, Serialize, Deserialize)]
struct Session<T> {
    floor: u64,
    active: LogTime,
    bytes: usize,
    /// Sorted by sequence.
    endings: VecDeque<(u64, T)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Sessions<T> {
    /// In the order that they came, which is the same for every replica whatever the seed.
    clients: IndexMap<Key, Session<T>, RandomState>,
    bytes: usize,
    swept: LogTime,
}

impl<T> Default for Sessions<T> {
    fn default() -> Self {
        Self { clients: IndexMap::default(), bytes: 0, swept: LogTime::ZERO }
    }
}

impl<T: Weighed> Sessions<T> {
    pub fn recall(&self, stamp: &Stamp) -> Memory<'_, T> {
        let Some(session) = self.clients.get(&stamp.id.client) else {
            return if self.has_room(stamp, 0) { Memory::New } else { Memory::Full };
        };
        match session.find(stamp.id.sequence) {
            Ok(_) if Bug::ForgetIds.is_planted() => Memory::New,
            Ok(at) => Memory::Seen(&session.endings[at].1),
            Err(_) if stamp.id.sequence < session.floor => Memory::TooOld,
            Err(_) if !self.is_tight() && session.bytes < CLIENT_BYTES => Memory::New,
            Err(_) => {
                let (_, freed) = session.surplus(stamp, self.bytes >= CROWDED_BYTES);
                let fits = session.bytes - freed < CLIENT_BYTES && self.has_room(stamp, freed);
                if fits { Memory::New } else { Memory::Full }
            }
        }
    }

    /// Notes how a request that was [`Memory::New`] ended.
    pub fn remember(&mut self, time: LogTime, stamp: &Stamp, ending: T) {
        let is_crowded = self.bytes >= CROWDED_BYTES;
        let session = self.clients.entry(stamp.id.client.clone()).or_insert_with(|| {
            self.bytes += SESSION_BYTES;
            Session { floor: 0, active: time, bytes: 0, endings: VecDeque::new() }
        });
        self.bytes -= session.bytes;
        session.active = time;
        session.make_way(stamp, is_crowded);
        session.bytes += ending.weight();
        let (Ok(at) | Err(at)) = session.find(stamp.id.sequence);
        session.endings.insert(at, (stamp.id.sequence, ending));
        self.bytes += session.bytes;
    }

    /// Drops the clients that have long been silent. Call it at every step of the log.
    pub fn sweep(&mut self, time: LogTime) {
        if time - self.swept < SWEEP_EVERY {
            return;
        }
        self.swept = time;
        self.clients.retain(|_, session| time - session.active <= limits::RESEND_HORIZON);
        self.bytes = self.clients.values().map(|session| SESSION_BYTES + session.bytes).sum();
    }

    /// Whether some requests are being refused for want of room.
    pub fn is_tight(&self) -> bool {
        self.bytes >= TIGHT_BYTES
    }

    pub fn ending(&self, client: &Key, sequence: u64) -> Option<&T> {
        let session = self.clients.get(client)?;
        Some(&session.endings[session.find(sequence).ok()?].1)
    }

    /// Each with its client and sequence.
    pub fn endings_mut(&mut self) -> impl Iterator<Item = (&Key, u64, &mut T)> {
        self.clients.iter_mut().flat_map(|(client, session)| {
            session.endings.iter_mut().map(move |(sequence, ending)| (client, *sequence, ending))
        })
    }

    /// Forgets these requests as if they had never been made, so that a resend runs.
    pub fn undo(&mut self, is_undone: impl Fn(&T) -> bool) {
        for session in self.clients.values_mut() {
            session.endings.retain(|(_, ending)| !is_undone(ending));
            self.bytes -= session.bytes;
            session.bytes = session.endings.iter().map(|(_, ending)| ending.weight()).sum();
            self.bytes += session.bytes;
        }
    }

    fn has_room(&self, stamp: &Stamp, freed: usize) -> bool {
        let favours = usize::from(stamp.settled_below > 0) + usize::from(freed > 0);
        self.bytes - freed < TIGHT_BYTES + favours * FAVOUR_BYTES
    }
}

impl<T: Weighed> Session<T> {
    fn find(&self, sequence: u64) -> Result<usize, usize> {
        match self.endings.back() {
            Some((last, _)) if sequence > *last => Err(self.endings.len()),
            _ => self.endings.binary_search_by_key(&sequence, |(sequence, _)| *sequence),
        }
    }

    /// How many of the oldest endings this request lets go, and their weight.
    fn surplus(&self, stamp: &Stamp, is_crowded: bool) -> (usize, usize) {
        let room = if is_crowded && stamp.settled_below == 0 { 0 } else { CLIENT_BYTES };
        let (mut count, mut bytes) = (0, 0);
        for (sequence, ending) in &self.endings {
            let is_settled = *sequence < self.floor.max(stamp.settled_below);
            let has_moved_on = self.endings.len() - count > LATEST;
            if !(is_settled || (has_moved_on && self.bytes - bytes >= room)) {
                break;
            }
            (count, bytes) = (count + 1, bytes + ending.weight());
        }
        (count, bytes)
    }

    fn make_way(&mut self, stamp: &Stamp, is_crowded: bool) {
        let (count, bytes) = self.surplus(stamp, is_crowded);
        let past = self.endings.drain(..count).next_back().map(|(last, _)| last.saturating_add(1));
        self.floor = self.floor.max(stamp.settled_below).max(past.unwrap_or(0));
        self.bytes -= bytes;
        #[expect(clippy::disallowed_methods, reason = "it only frees memory")]
        if self.endings.capacity() > 4 * self.endings.len().max(4) {
            self.endings.shrink_to(2 * self.endings.len());
        }
    }
}
