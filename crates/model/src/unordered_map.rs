//! A hash map for deterministic code.

use std::borrow::Borrow;
use std::collections::hash_map;
use std::hash::Hash;

/// A hash map that cannot be iterated. Its seed is random, so callers cannot flood one bucket, and
/// yet no result can depend on that seed.
#[derive(Clone, Debug)]
#[expect(clippy::disallowed_types, reason = "this is the wrapper that the lint points to")]
pub struct UnorderedMap<K, V>(hash_map::HashMap<K, V, foldhash::fast::RandomState>);

impl<K, V> Default for UnorderedMap<K, V> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<K: Hash + Eq, V> UnorderedMap<K, V> {
    pub fn get<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.0.get(key)
    }

    pub fn get_mut<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.0.get_mut(key)
    }

    pub fn remove<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.0.remove(key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.0.insert(key, value)
    }

    pub fn entry(&mut self, key: K) -> hash_map::Entry<'_, K, V> {
        self.0.entry(key)
    }

    pub fn into_sorted_keys(self) -> Vec<K>
    where
        K: Ord,
    {
        let mut keys = Vec::from_iter(self.0.into_keys());
        keys.sort_unstable();
        keys
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
