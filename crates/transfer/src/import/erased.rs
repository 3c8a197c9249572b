//! Finds the rows of entities that have been erased. An old file would bring back what somebody asked
//! to have forgotten, so they are left out unless the user says that the keys are in use again.

use std::path::Path;

use anyhow::{Context, Result};
use foldhash::HashSet;
use meridian_client::{Client, Error};
use meridian_model::api::At;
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
    pub(super) async fn fetch(client: &Client, prefixes: &[Key]) -> Result<Self> {
        let mut erased = Self::default();
        let fetched: Result<(), Error> = async {
            for prefix in prefixes {
                let mut pages = client.erasures(prefix.clone()).at(At::Latest).limit(limits::PAGE);
                while let Some(page) = pages.next().await? {
                    erased.keys.extend(page.items.into_iter().map(|erasure| erasure.entity));
                }
            }
            Ok(())
        }
        .await;
        fetched.map(|()| erased).context(
            "cannot tell which of these keys have been erased, so nothing was written; a token must \
             be able to read or erase the keys, unless you pass --write-erased",
        )
    }

    /// Whether this row is to be left out. If so, the user is told.
    pub(super) fn withholds(
        &mut self,
        key: &Key,
        (file, line): (&Path, u64),
        observer: &dyn Observer,
    ) -> bool {
        let is_erased = self.keys.contains(key);
        if is_erased && self.named.len() < NAMED_KEYS && self.named.insert(key.clone()) {
            let file = file.display();
            observer.note(&format!("{key:?} has been erased, so {file}:{line} is left out"));
        }
        is_erased
    }
}
