//! Finds which entities have values, however large they are.

use meridian_client::{Client, Error};
use meridian_model::api::{At, Code};
use meridian_model::query::EntityState;
use meridian_model::{Key, Position, Selection};

const KEYS_AT_ONCE: usize = 100;

/// For each entity, the version of its newest value.
pub(super) async fn newest_values(
    client: &Client,
    keys: &[Key],
    at: At,
) -> Result<Vec<Option<Position>>, Error> {
    let mut found = Vec::new();
    for some in keys.chunks(KEYS_AT_ONCE) {
        match client.read(some.iter().map(|key| (key.clone(), Selection::All)), at).await {
            // They are too large for one answer.
            Err(error) if error.code() == Some(Code::Invalid) => {
                for key in some {
                    found.push(newest_by_pages(client, key, at).await?);
                }
            }
            read => found.extend(read?.entities.iter().map(|(_, state)| newest(state))),
        }
    }
    Ok(found)
}

/// A scan gives a large entity in parts, and before any other whose key begins with its own.
async fn newest_by_pages(client: &Client, key: &Key, at: At) -> Result<Option<Position>, Error> {
    let (mut pages, mut found) = (client.scan(key.clone()).at(at).limit(1), None);
    while let Some(page) = pages.next().await? {
        for (listed, part) in &page.items {
            if listed != key {
                return Ok(found);
            }
            found = found.max(newest(part));
        }
    }
    Ok(found)
}

fn newest(state: &EntityState) -> Option<Position> {
    state.cells.iter().filter(|cell| cell.value.is_some()).map(|cell| cell.version).max()
}
