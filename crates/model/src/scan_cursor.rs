//! Page tokens for scans. A [`Call::Scan`] says itself where it starts, so its token is only those
//! fields as text, which anybody can make from the page before.

use serde::{Deserialize, Serialize};

use crate::api::{At, Call, Error, PageToken, Reply};
use crate::query::KeyFilter;
use crate::{Format, Key, Name, Position, codec};

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanCursor {
    at: Position,
    after: Key,
    after_attribute: Option<Name>,
}

impl ScanCursor {
    /// The token for the page after this one, if it is a scan's and is not the last.
    pub fn token_after(reply: &Reply) -> Option<PageToken> {
        let Reply::Scan { position, entities, more: true, partial } = reply else { return None };
        let (key, state) = entities.last()?;
        let after_attribute =
            state.cells.last().filter(|_| *partial).map(|it| it.attribute.clone());
        let cursor = Self { at: *position, after: key.clone(), after_attribute };
        Some(PageToken(codec::to_text(Format::PageToken, &cursor)))
    }

    /// The call for one page of the entities whose keys start with `prefix`.
    pub fn call(prefix: Key, limit: u32, page: Option<PageToken>, at: At) -> Result<Call, Error> {
        let filter = KeyFilter { prefix, ..KeyFilter::default() };
        let Some(PageToken(token)) = page else {
            return Ok(Call::Scan { filter, after: None, after_attribute: None, limit, at });
        };
        let cursor = codec::from_text::<Self>(Format::PageToken, &token).ok();
        let cursor = cursor.filter(|it| filter.matches(&it.after));
        let Self { at: position, after, after_attribute } = cursor.ok_or_else(PageToken::misfit)?;
        at.require_page_at(position, true)?;
        let (after, at) = (Some(after), At::Exactly(position));
        Ok(Call::Scan { filter, after, after_attribute, limit, at })
    }
}
