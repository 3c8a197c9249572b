//! Notices the rows of entities that have been erased. An old file may bring back what somebody asked
//! to have forgotten; but a key may also be used again, so such rows are still written.

use std::path::Path;

use foldhash::HashSet;
use meridian_client::{Client, Error};
use meridian_model::{Key, limits};

use crate::Observer;

/// How many such keys are named. Any others are only counted.
const NAMED_KEYS: usize = 20;

#[derive(Default)]
pub(super) struct ErasedKeys {
    keys: HashSet<Key>,
    named: HashSet<Key>,
}

impl ErasedKeys {
    /// A token that may only write can still import, so a failure is only a warning.
    pub(super) async fn fetch(client: &Client, prefix: &str, observer: &dyn Observer) -> Self {
        let mut erased = Self::default();
        let client = client.with_timeout(limits::DEFAULT_TIMEOUT);
        let mut pages = client.erasures(prefix).limit(limits::PAGE);
        let fetched: Result<(), Error> = async {
            while let Some(page) = pages.next().await? {
                erased.keys.extend(page.items.into_iter().map(|erasure| erasure.entity));
            }
            Ok(())
        }
        .await;
        if let Err(why) = fetched {
            observer.note(&format!("cannot tell whether these keys have been erased: {why}"));
        }
        erased
    }

    pub(super) fn find(&self, key: &str) -> Option<Key> {
        self.keys.get(key).cloned()
    }

    pub(super) fn warn(&mut self, key: &Key, (file, line): (&Path, u64), observer: &dyn Observer) {
        if self.named.len() < NAMED_KEYS && self.named.insert(key.clone()) {
            let file = file.display();
            observer.note(&format!("{key:?} has been erased, and {file}:{line} writes it again"));
        }
    }
}
