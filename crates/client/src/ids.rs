//! Gives a client's requests their ids, and tells the cluster which outcomes it may forget.
//!
//! An id says only that every sequence of its name below some number is settled. So one request that
//! stays open makes the cluster keep all of that name's later outcomes, and a table that runs short
//! drops the oldest, which is the very one that is awaited. A name that is *held up* in that way
//! therefore gets no more requests: they go under the first of the client's names that is not.
//!
//! A request never changes its id, and a sequence is used once among all the names. So the choice of a
//! name, and the clock that it goes by, cannot make a request run twice.

use std::sync::{Arc, Mutex};

use meridian_model::api::IdempotencyKey;
use meridian_model::{Key, RequestId, limits};
use tokio::time::Instant;

use crate::lock;

/// Each name that is used takes room in its token's quota. The last is used even while it is held up.
const NAMES: usize = 16;
/// A table keeps a name's latest 64 outcomes, so a client that has gone less far needs no other name.
const HELD_UP_AFTER_SEQUENCES: u64 = 32;

/// Hands out one client's ids, and knows which of them may still be resent.
#[derive(Debug)]
pub(crate) struct IdAllocator {
    /// The usual one comes first.
    names: [Key; NAMES],
    sequences: Mutex<Sequences>,
}

#[derive(Debug, Default)]
struct Sequences {
    last: u64,
    /// For each name, the requests that may still be sent, in order.
    open: [Vec<OpenRequest>; NAMES],
}

#[derive(Debug)]
struct OpenRequest {
    first_sequence: u64,
    since: Instant,
}

/// While it lives, its name's `settled_below` stays at or below its sequence, so the cluster
/// remembers it.
#[derive(Debug)]
pub(crate) struct SequenceGuard {
    ids: Arc<IdAllocator>,
    /// An index into the allocator's names.
    name: usize,
    sequence: u64,
}

impl IdAllocator {
    /// The name must end in random ASCII. Spare names are no longer, so they fit wherever it does.
    pub(crate) fn new(usual_name: &str) -> Arc<Self> {
        let stem = &usual_name[..usual_name.len() - 2];
        let names = std::array::from_fn(|nth| match nth {
            0 => usual_name.into(),
            _ => format!("{stem}.{nth:x}").into(),
        });
        Arc::new(Self { names, sequences: Mutex::default() })
    }

    pub(crate) fn usual_name(&self) -> &str {
        &self.names[0]
    }

    /// Fills in the keys that are missing. Returns `None` if none was.
    pub(crate) fn assign<'a>(
        self: &Arc<Self>,
        keys: impl IntoIterator<Item = &'a mut Option<IdempotencyKey>>,
    ) -> Option<SequenceGuard> {
        let now = Instant::now();
        let Sequences { last, open } = &mut *lock(&self.sequences);
        let first = *last + 1;
        let is_held_up = |name: &usize| {
            open[*name].first().is_some_and(|oldest| {
                first - oldest.first_sequence >= HELD_UP_AFTER_SEQUENCES
                    && now - oldest.since >= limits::DEFAULT_TIMEOUT
            })
        };
        let name = (0..NAMES - 1).take_while(is_held_up).count();
        let settled_below = open[name].first().map_or(first, |oldest| oldest.first_sequence);
        for key in keys.into_iter().filter(|key| key.is_none()) {
            *last += 1;
            let id = RequestId { client: self.names[name].clone(), sequence: *last };
            *key = Some(IdempotencyKey::new(id, settled_below));
        }
        (*last >= first).then(|| {
            open[name].push(OpenRequest { first_sequence: first, since: now });
            SequenceGuard { ids: self.clone(), name, sequence: first }
        })
    }
}

impl SequenceGuard {
    pub(crate) fn covers(&self, id: &RequestId) -> bool {
        self.ids.names[self.name] == id.client && id.sequence >= self.sequence
    }
}

impl Drop for SequenceGuard {
    fn drop(&mut self) {
        let open = &mut lock(&self.ids.sequences).open[self.name];
        let at = open.binary_search_by_key(&self.sequence, |it| it.first_sequence);
        open.remove(at.expect("only its guard removes it"));
    }
}
