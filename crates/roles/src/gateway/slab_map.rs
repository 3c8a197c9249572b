//! An ordered map for large values that come and go by the thousand.
//!
//! A tree that held them would shift its neighbours at every removal, all of them out of the cache
//! since their calls began. Here the tree has only their keys, and a value stays in its slot. The
//! slot that was emptied last is filled next.

use std::collections::BTreeMap;

/// A rack that is empty gives back the memory of any more slots than these.
const KEPT_SLOTS: usize = 4_096;

pub(super) struct SlabMap<K, V> {
    index: BTreeMap<K, u32>,
    slots: Vec<Option<V>>,
    empty: Vec<u32>,
}

impl<K: Ord + Copy, V> SlabMap<K, V> {
    pub(super) fn new() -> Self {
        Self { index: BTreeMap::new(), slots: Vec::new(), empty: Vec::new() }
    }

    pub(super) fn len(&self) -> usize {
        self.index.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// The key must be new.
    pub(super) fn insert(&mut self, key: K, value: V) {
        let slot = self.empty.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(value);
        assert!(self.index.insert(key, slot).is_none(), "a key is in a rack once");
    }

    pub(super) fn remove(&mut self, key: K) -> Option<V> {
        let slot = self.index.remove(&key)?;
        self.empty.push(slot);
        let value = self.slots[slot as usize].take();
        if self.index.is_empty() && self.slots.len() > KEPT_SLOTS {
            *self = Self::new();
        }
        value
    }

    pub(super) fn get(&self, key: K) -> Option<&V> {
        self.slots[*self.index.get(&key)? as usize].as_ref()
    }

    pub(super) fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.slots[*self.index.get(&key)? as usize].as_mut()
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = K> {
        self.index.keys().copied()
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &V> {
        self.index.values().flat_map(|slot| &self.slots[*slot as usize])
    }

    /// In order of key.
    pub(super) fn for_each_mut(&mut self, mut visit: impl FnMut(K, &mut V)) {
        for (key, slot) in &self.index {
            visit(*key, self.slots[*slot as usize].as_mut().expect("its key is listed"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "it checks that memory is given back")]
    fn it_agrees_with_a_tree_and_gives_back_what_a_flood_took() {
        let (mut rack, mut twin) = (SlabMap::new(), BTreeMap::new());
        for step in 0..60_000_u64 {
            let key = step * step % 19_997;
            assert_eq!(rack.get(key), twin.get(&key));
            let removed = twin.remove(&key);
            assert_eq!(rack.remove(key), removed);
            if removed.is_none() || step % 3 == 0 {
                rack.insert(key, step);
                twin.insert(key, step);
            }
        }
        assert!(rack.keys().eq(twin.keys().copied()) && rack.values().eq(twin.values()));
        assert!((KEPT_SLOTS + 1..10_000).contains(&rack.slots.len()));
        twin.into_keys().for_each(|key| _ = rack.remove(key));
        assert_eq!(rack.slots.capacity(), 0);
    }
}
