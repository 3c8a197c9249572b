//! Page tokens for scans. A [`Call::Scan`] says itself where it starts, so whoever has a call and its
//! answer can make the next token. It fits only that question, on that branch of that log.

use serde::{Deserialize, Serialize};

use crate::api::{At, Call, CallResponse, Error, PageToken, Reply};
use crate::codec::Trailing;
use crate::query::KeyFilter;
use crate::{Bookmark, Date, Edition, Editions, Format, Key, Name, Position, codec};

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanCursor {
    at: Position,
    after: Key,
    after_attribute: Option<Name>,
    /// Absent in edition 1.
    origin: Trailing<ScanOrigin>,
}

/// What the first page was asked for, and where.
#[derive(Debug, Serialize, Deserialize)]
struct ScanOrigin {
    /// The prefix is so much of the cursor's key.
    prefix_bytes: u32,
    time: Option<Date>,
    /// It names the cluster, the log and its branch, so a gateway of any other refuses it.
    log: Bookmark,
}

impl ScanOrigin {
    fn of(call: &Call, answered: &Bookmark, position: Position) -> Option<Self> {
        let Call::Scan { filter, at, .. } = call else { return None };
        let time = if let At::Time(time) = at { Some(*time) } else { None };
        let point = answered.points.iter().find(|point| point.position >= position);
        let (log, points) = (answered.log, point.into_iter().copied().collect());
        let log = Bookmark { log, points, ..Bookmark::at(answered.cluster, Position::ZERO) };
        Some(Self { prefix_bytes: filter.prefix.len() as u32, time, log })
    }

    fn fits(&self, prefix: &str, at: At, bookmark: Option<&Bookmark>) -> bool {
        prefix.len() == self.prefix_bytes as usize
            && !matches!(at, At::Time(time) if Some(time) != self.time)
            && bookmark.is_none_or(|it| it.can_join(&self.log))
    }
}

impl ScanCursor {
    /// The token for the page after this answer, if it is a scan's and is not the last.
    pub fn token_after(call: Option<&Call>, response: &CallResponse) -> Option<PageToken> {
        let Reply::Scan { position, entities, more: true, partial } = &response.reply else {
            return None;
        };
        let (key, state) = entities.last()?;
        let after_attribute =
            state.cells.last().filter(|_| *partial).map(|it| it.attribute.clone());
        let call = call.filter(|_| Editions::in_force().written >= Edition::SECOND);
        let origin =
            Trailing(call.and_then(|it| ScanOrigin::of(it, &response.bookmark, *position)));
        let cursor = Self { at: *position, after: key.clone(), after_attribute, origin };
        Some(PageToken(codec::to_text(Format::PageToken, &cursor)))
    }

    /// The call for one page of the entities whose keys start with `prefix`. It must be sent with
    /// `bookmark` as this leaves it.
    pub fn call(
        prefix: Key,
        limit: u32,
        page: Option<PageToken>,
        at: At,
        bookmark: &mut Option<Bookmark>,
    ) -> Result<Call, Error> {
        let filter = KeyFilter { prefix, ..KeyFilter::default() };
        let Some(PageToken(token)) = page else {
            return Ok(Call::Scan { filter, after: None, after_attribute: None, limit, at });
        };
        let cursor = codec::from_text::<Self>(Format::PageToken, &token).ok().filter(|it| {
            let fits = |origin: &ScanOrigin| origin.fits(&filter.prefix, at, bookmark.as_ref());
            filter.matches(&it.after) && it.origin.0.as_ref().is_none_or(fits)
        });
        let Self { at: position, after, after_attribute, origin } =
            cursor.ok_or_else(PageToken::misfit)?;
        at.require_page_at(position, true)?;
        // A time always gives the same position. Asking by it passes it on to the next token.
        let at = match (&origin.0, at) {
            (Some(ScanOrigin { time: Some(time), .. }), _) => At::Time(*time),
            (None, At::Time(time)) => At::Time(time),
            _ => At::Exactly(position),
        };
        if let Some(ScanOrigin { log, .. }) = origin.0 {
            bookmark.get_or_insert_with(|| Bookmark::at(log.cluster, Position::ZERO)).join(&log);
        }
        Ok(Call::Scan { filter, after: Some(after), after_attribute, limit, at })
    }
}
