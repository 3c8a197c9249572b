//! Holds the types that a file's cells suggest against those that the cluster has.
//!
//! One day's postcodes may all look like numbers, where earlier days' were text. A search would then
//! find only some of the rows.

use anyhow::{Result, bail};
use meridian_client::{Client, Error};
use meridian_model::api::{At, Code};
use meridian_model::{Key, Value};

use crate::Observer;

/// How many entities are looked at under each prefix.
const SAMPLE: u32 = 1_000;

/// Fails if the sampled entities have only text in one of the `inferred` attributes.
pub(super) async fn check(
    client: &Client,
    prefixes: &[Key],
    inferred: &[String],
    observer: &dyn Observer,
) -> Result<()> {
    let mut sample = Vec::new();
    for prefix in prefixes.iter().filter(|_| !inferred.is_empty()) {
        let mut pages = client.scan(prefix.clone()).at(At::Latest).limit(SAMPLE);
        match pages.next().await {
            Ok(page) => sample.extend(page.into_iter().flat_map(|page| page.items)),
            Err(Error::Failed(error)) if error.code == Code::Forbidden => observer
                .note("this token cannot read which types the cluster has for these columns"),
            Err(error) => return Err(error.into()),
        }
    }
    let mut conflicts = Vec::new();
    for name in inferred {
        let stored = sample.iter().filter_map(|(key, state)| Some((key, state.value(name)?)));
        if stored.clone().all(|(_, value)| matches!(value, Value::String(_))) {
            conflicts.extend(stored.take(1).map(|(key, _)| format!("{name:?}, as in {key:?}")));
        }
    }
    if !conflicts.is_empty() {
        bail!(
            "these columns look like numbers or booleans, but the cluster has text in them: {}. To keep \
             one as text, pass it to --text; to change its type, pass it to --retype",
            conflicts.join("; ")
        );
    }
    Ok(())
}
