//! Page tokens. A token fixes the snapshot of the later pages, and says where the next one starts.
//!
//! It is valid only with the query that it came from, and with a choice of snapshot that its
//! position meets. Anything else is refused, since ignoring either half of the request would give a
//! wrong answer.

use meridian_model::api::{At, Error, PageToken};
use meridian_model::codec::{DecodeError, Trailing};
use meridian_model::query::{Hit, Search, VerifyId};
use meridian_model::{ClusterId, Format, Key, LogId, LogPoint, Position, Shard, codec, limits};
use serde::{Deserialize, Serialize};

use crate::gateway::region::HomeRegion;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PageCursor {
    cluster: ClusterId,
    pub log: Option<LogId>,
    /// Which branch of that log `at` is on.
    pub point: Option<LogPoint>,
    /// A hash of the query, so that a token cannot continue another.
    question: u64,
    /// The first page was asked for with `latest`, so later ones may repeat that.
    was_latest: bool,
    pub at: Position,
    pub after: ResumePoint,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ResumePoint {
    Hit(Shard, Key),
    Change(Position),
    /// Not a page, but a `verify` that is under way; with the positions that changes and tombstones
    /// count from.
    Verify(VerifyId, Position, Trailing<Position>),
    /// A sorted search's hit, with the first shard of the index that found it.
    Sorted(Shard, Hit),
}

impl ResumePoint {
    fn is_oversized(&self) -> bool {
        match self {
            Self::Hit(_, key) => key.len() > limits::KEY_BYTES,
            Self::Sorted(_, Hit { key, value }) => {
                key.len() > limits::KEY_BYTES
                    || value.as_ref().is_some_and(|it| it.0.len() > limits::VALUE_BYTES + 1)
            }
            Self::Change(_) | Self::Verify(..) => false,
        }
    }
}

impl PageCursor {
    /// The page that a token asks for. `question` is the hash of the query that it came with.
    pub(crate) fn read(
        token: &PageToken,
        cluster: ClusterId,
        question: u64,
    ) -> Result<Self, Error> {
        let page = match codec::from_text(Format::PageToken, &token.0) {
            Err(DecodeError::Version(why)) => {
                let message = format!("the page token is from another release: {why}");
                return Err(Error::invalid(message));
            }
            page => page.ok(),
        };
        let is_ours = |it: &Self| {
            (it.cluster, it.question) == (cluster, question) && !it.after.is_oversized()
        };
        page.filter(is_ours).ok_or_else(PageToken::misfit)
    }

    /// Refuses a choice of snapshot that this page does not meet.
    pub(crate) fn require_fit(&self, wanted: At) -> Result<(), Error> {
        wanted.require_page_at(self.at, self.was_latest)
    }
}

/// The snapshot that a query has been answered from, and how its caller asked for that.
pub(crate) struct Snapshot<'a> {
    pub at: Position,
    pub wanted: At,
    /// `None` for a first page.
    pub page: Option<&'a PageCursor>,
}

impl Snapshot<'_> {
    /// The token of the page that starts `after` this point.
    pub(crate) fn token(
        &self,
        question: u64,
        after: ResumePoint,
        region: &HomeRegion,
    ) -> PageToken {
        let (cluster, view, at) = (region.cluster().id(), region.view(), self.at);
        let was_latest = self.page.map_or(self.wanted == At::Latest, |page| page.was_latest);
        let (log, point) = (view.log(), view.branch().covering(at));
        let page = PageCursor { cluster, log, point, question, was_latest, at, after };
        PageToken(codec::to_text(Format::PageToken, &page))
    }
}

/// Leaves out the page size, the order of the conditions, and what the search asks for besides its
/// hits.
pub(crate) fn search_hash(Search { equals, text, key_scope, filters, sort, .. }: &Search) -> u64 {
    let mut parts: Vec<u64> = equals.iter().map(codec::fingerprint).collect();
    parts.extend(filters.iter().map(|filter| codec::fingerprint(&("filter", filter))));
    parts.extend(sort.iter().map(|sort| codec::fingerprint(&("sort", sort))));
    parts.sort_unstable();
    codec::fingerprint(&("search", parts, text, key_scope))
}

pub(crate) fn history_hash(entity: &Key) -> u64 {
    codec::fingerprint(&("history", entity))
}

pub(crate) fn verify_hash() -> u64 {
    codec::fingerprint("verify")
}
