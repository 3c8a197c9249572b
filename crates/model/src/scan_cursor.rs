//! Page tokens for scans. A [`Call::Scan`] says itself where it starts, so whoever has a call and its
//! answer can make the next token. It fits only that question, on that branch of that log.

use serde::{Deserialize, Serialize};

use crate::api::{At, Call, CallResponse, Error, PageToken, Reply};
use crate::codec::Trailing;
use crate::query::KeyFilter;
use crate::{Bookmark, Buckets, Date, Edition, Editions, Format, Key, Name, Position, codec};

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanCursor {
    at: Position,
    after: Key,
    after_attribute: Option<Name>,
    /// Absent in edition 1.
    origin: Trailing<ScanOrigin>,
}

/// What a scan's first page was asked for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ScanQuestion {
    /// The prefix is so much of the cursor's key.
    prefix_bytes: u32,
    /// A watch's snapshot may be of one entity, which is then that key, or of a share.
    has_entity: bool,
    buckets: Buckets,
    time: Option<Date>,
    /// A token has this in its [`ScanOrigin`].
    #[serde(skip)]
    marks: bool,
}

impl ScanQuestion {
    pub fn of(KeyFilter { entity, prefix, buckets }: &KeyFilter, marks: bool) -> Self {
        let (prefix_bytes, has_entity) = (prefix.len() as u32, entity.is_some());
        Self { prefix_bytes, has_entity, buckets: *buckets, time: None, marks }
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct ScanOrigin {
    question: ScanQuestion,
    /// It names the cluster, the log and its branch, so a gateway of any other refuses it.
    log: Bookmark,
    /// Absent before edition 3, when nothing had a mark.
    marks: Trailing<bool>,
}

impl ScanOrigin {
    fn of(question: ScanQuestion, answered: &Bookmark, position: Position) -> Self {
        let point = answered.points.iter().find(|point| point.position >= position);
        let (log, points) = (answered.log, point.into_iter().copied().collect());
        let log = Bookmark { log, points, ..Bookmark::at(answered.cluster, Position::ZERO) };
        let has_marks = Editions::in_force().written >= Edition::THIRD;
        Self { question, log, marks: Trailing(has_marks.then_some(question.marks)) }
    }

    fn fits(&self, asked: ScanQuestion, bookmark: Option<&Bookmark>) -> bool {
        let filter = |it: ScanQuestion| (it.prefix_bytes, it.has_entity, it.buckets);
        filter(asked) == filter(self.question)
            && self.marks.0.is_none_or(|marks| marks == asked.marks)
            && (asked.time.is_none() || asked.time == self.question.time)
            && bookmark.is_none_or(|it| it.can_join(&self.log))
    }
}

impl ScanCursor {
    /// The token for the page after this answer, if it is a scan's and is not the last.
    pub fn token_after(
        question: Option<ScanQuestion>,
        response: &CallResponse,
    ) -> Option<PageToken> {
        let Reply::Scan { position, entities, more: true, partial } = &response.reply else {
            return None;
        };
        let (key, state) = entities.last()?;
        let after_attribute =
            state.cells.last().filter(|_| *partial).map(|it| it.attribute.clone());
        let origin = Trailing(question.map(|it| ScanOrigin::of(it, &response.bookmark, *position)));
        let cursor = Self { at: *position, after: key.clone(), after_attribute, origin };
        Some(PageToken(codec::to_text(Format::PageToken, &cursor)))
    }

    /// The call for one page of the entities whose keys start with `prefix`. It must be sent with
    /// `bookmark` as this leaves it.
    pub fn call(
        prefix: Key,
        marks: bool,
        limit: u32,
        page: Option<PageToken>,
        at: At,
        bookmark: &mut Option<Bookmark>,
    ) -> Result<(Call, ScanQuestion), Error> {
        let filter = KeyFilter { prefix, ..KeyFilter::default() };
        Self::filtered_call(filter, marks, limit, page, at, bookmark)
    }

    pub fn filtered_call(
        filter: KeyFilter,
        marks: bool,
        limit: u32,
        page: Option<PageToken>,
        at: At,
        bookmark: &mut Option<Bookmark>,
    ) -> Result<(Call, ScanQuestion), Error> {
        let time = if let At::Time(time) = at { Some(time) } else { None };
        let mut question = ScanQuestion { time, ..ScanQuestion::of(&filter, marks) };
        let scan = |filter, after, after_attribute, at| Call::Scan {
            filter,
            after,
            after_attribute,
            limit,
            at,
            for_watch: false,
            marks,
        };
        let Some(PageToken(token)) = page else {
            return Ok((scan(filter, None, None, at), question));
        };
        let cursor = codec::from_text::<Self>(Format::PageToken, &token).ok().filter(|it| {
            let fits = |origin: &ScanOrigin| origin.fits(question, bookmark.as_ref());
            filter.matches(&it.after) && it.origin.0.as_ref().is_none_or(fits)
        });
        let Self { at: position, after, after_attribute, origin } =
            cursor.ok_or_else(PageToken::misfit)?;
        at.require_page_at(position, true)?;
        // A token of edition 1 does not say whether it is for this time.
        let at = match (&origin.0, at) {
            (None, At::Time(time)) => At::Time(time),
            _ => At::Exactly(position),
        };
        if let Some(ScanOrigin { question: first, log, .. }) = origin.0 {
            question.time = first.time;
            bookmark.get_or_insert_with(|| Bookmark::at(log.cluster, Position::ZERO)).join(&log);
        }
        Ok((scan(filter, Some(after), after_attribute, at), question))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterId;

    #[test]
    fn a_later_page_goes_by_its_position_since_its_time_may_be_forgotten() {
        let (at, position) = (At::Time(Date::default()), Position(7));
        let ask = |page| ScanCursor::call("a/".into(), false, 1, page, at, &mut None).unwrap();
        let entities = vec![("a/1".into(), Default::default())];
        let reply = Reply::Scan { position, entities, more: true, partial: false };
        let first = CallResponse {
            reply,
            bookmark: Bookmark::at(ClusterId(1), position),
            stamp: None,
            redacted: false,
        };
        let (mut second, _) = ask(ScanCursor::token_after(Some(ask(None).1), &first));
        assert_eq!(second.at_mut().copied(), Some(At::Exactly(position)));
    }
}
