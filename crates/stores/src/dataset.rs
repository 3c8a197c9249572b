//! The initial state, `S(0)`. The log carries only a *recipe*, from which each shard builds its
//! part.
//!
//! Whoever starts a node supplies the [`Recipes`] that interpret a recipe.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use meridian_model::{Buckets, Changes, FormerLog, Key, Restore};

/// Must be deterministic: the same recipe gives the same data on every machine, for ever.
pub trait Dataset: Send + Sync {
    /// The entities in `buckets`, in strictly ascending order of key bytes. Each has at least one
    /// attribute, and no removal.
    fn entities(&self, buckets: Buckets) -> Box<dyn Iterator<Item = (Key, Changes)> + '_>;

    /// Roughly how many entities that is, for progress reports.
    fn estimate(&self, buckets: Buckets) -> u64;
}

impl Dataset for BTreeMap<Key, Changes> {
    fn entities(&self, buckets: Buckets) -> Box<dyn Iterator<Item = (Key, Changes)> + '_> {
        let held = self.iter().filter(move |(key, _)| buckets.holds(key));
        Box::new(held.map(|(key, changes)| (key.clone(), changes.clone())))
    }

    fn estimate(&self, buckets: Buckets) -> u64 {
        self.keys().filter(|key| buckets.holds(key)).count() as u64
    }
}

type Opener = dyn Fn(&str) -> Result<Box<dyn Dataset>, String> + Send + Sync;

/// Turns recipes into datasets. The default accepts none.
#[derive(Clone, Default)]
pub struct Recipes(Option<Arc<Opener>>);

impl Recipes {
    /// `open` must be quick: a gateway calls it, to refuse a bad recipe before it is in the log.
    pub fn new<D: Dataset + 'static, E: Display>(
        open: impl Fn(&str) -> Result<D, E> + Send + Sync + 'static,
    ) -> Self {
        Self(Some(Arc::new(move |recipe| match open(recipe) {
            Ok(dataset) => Ok(Box::new(dataset)),
            Err(why) => Err(why.to_string()),
        })))
    }

    /// Whether the recipe may enter the log.
    pub fn check(&self, recipe: &str) -> Result<(), String> {
        match Restore::of_recipe(recipe).map(|_| FormerLog::of_recipe(recipe)) {
            None => self.open(recipe).map(drop),
            Some(None) => Ok(()),
            Some(Some(former)) => former.map(drop).map_err(|why| why.to_string()),
        }
    }

    /// An error must never be treated as an empty dataset. Another node may succeed with the same
    /// recipe, and the copies of a shard would then diverge.
    pub fn open(&self, recipe: &str) -> Result<Box<dyn Dataset>, String> {
        self.0.as_ref().ok_or("this node has no source of data to import")?(recipe)
    }
}
