//! Self-clocked fair queueing, which nests: each key gets an equal share of the work that is served,
//! so a small call passes another key's large one.
//!
//! A large call may so be passed for longer than it can wait. Its key then keeps its place for the retry,
//! or each would start again from the back, and none be served.

use std::collections::BTreeMap;

/// The most places that one queue keeps for keys that have no call in it.
const KEPT_PLACES: usize = 1_024;

pub(crate) trait QueueKey: Ord + Clone {
    /// Whether its place is kept when its last call is withdrawn.
    fn keeps_its_place(&self) -> bool;
}

/// A call's id, and its weight. Ids rise with the time of arrival.
pub(crate) type Entry = (u64, u64);

pub(crate) trait Queue: Default {
    /// The keys that lead to a call.
    type Path;

    fn head(&self) -> Option<Entry>;
    fn len(&self) -> usize;
    fn insert(&mut self, path: &Self::Path, entry: Entry);
    /// A call that `is_served` uses up its keys' turns. One that is withdrawn does not.
    fn remove(&mut self, path: &Self::Path, id: u64, is_served: bool);
}

/// First come, first served.
impl Queue for BTreeMap<u64, u64> {
    type Path = ();

    fn head(&self) -> Option<Entry> {
        self.first_key_value().map(|(id, weight)| (*id, *weight))
    }

    fn len(&self) -> usize {
        Self::len(self)
    }

    fn insert(&mut self, (): &(), (id, weight): Entry) {
        Self::insert(self, id, weight);
    }

    fn remove(&mut self, (): &(), id: u64, _: bool) {
        Self::remove(self, &id).expect("it was queued");
    }
}

/// The virtual time at which a key's next call would finish, and a serial number for ties.
type Turn = (u64, u64);

pub(crate) struct FairQueue<K, Q> {
    /// None of these is empty. Each has the virtual time at which it began to wait for its turn.
    queues: BTreeMap<K, (u64, Turn, Q)>,
    /// The same times, for keys whose last call was withdrawn.
    kept: BTreeMap<K, u64>,
    order: BTreeMap<Turn, K>,
    virtual_time: u64,
    turns: u64,
    len: usize,
}

impl<K, Q> Default for FairQueue<K, Q> {
    fn default() -> Self {
        let (queues, kept, order) = Default::default();
        Self { queues, kept, order, virtual_time: 0, turns: 0, len: 0 }
    }
}

impl<K: Ord + Clone, Q> FairQueue<K, Q> {
    pub(crate) fn get(&self, key: &K) -> Option<&Q> {
        self.queues.get(key).map(|(.., queue)| queue)
    }

    /// How many keys have a call queued.
    pub(crate) fn keys(&self) -> usize {
        self.queues.len()
    }

    fn give_turn(&mut self, key: &K, queue: Q, weight: u64) {
        self.turns += 1;
        let start = self.kept.remove(key).unwrap_or(self.virtual_time);
        let turn = (start + weight, self.turns);
        self.order.insert(turn, key.clone());
        self.queues.insert(key.clone(), (start, turn, queue));
    }
}

impl<K: QueueKey, Q: Queue> Queue for FairQueue<K, Q> {
    type Path = (K, Q::Path);

    fn head(&self) -> Option<Entry> {
        self.get(self.order.first_key_value()?.1)?.head()
    }

    fn len(&self) -> usize {
        self.len
    }

    fn insert(&mut self, (key, rest): &Self::Path, entry: Entry) {
        if !self.queues.contains_key(key) {
            self.give_turn(key, Q::default(), entry.1);
        }
        self.queues.get_mut(key).expect("it has a turn").2.insert(rest, entry);
        self.len += 1;
    }

    fn remove(&mut self, (key, rest): &Self::Path, id: u64, is_served: bool) {
        let (.., queue) = self.queues.get_mut(key).expect("it was queued");
        queue.remove(rest, id, is_served);
        self.len -= 1;
        if is_served || queue.len() == 0 {
            let (start, turn, queue) = self.queues.remove(key).expect("it was queued");
            self.order.remove(&turn);
            if is_served {
                self.virtual_time = self.virtual_time.max(turn.0);
            } else if key.keeps_its_place() {
                if self.kept.len() >= KEPT_PLACES {
                    self.kept.pop_first();
                }
                self.kept.insert(key.clone(), start);
            }
            if let Some((_, weight)) = queue.head() {
                self.give_turn(key, queue, weight);
            }
        }
    }
}
