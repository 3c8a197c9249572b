//! Page tokens. A token fixes the snapshot of the later pages, and says where the next one starts.
//!
//! It is valid only with the query that it came from, and with a choice of snapshot that its
//! position meets. Anything else is refused, since ignoring either half of the request would give a
//! wrong answer.

use meridian_model::api::{At, Call, Error, PageToken};
use meridian_model::codec::{DecodeError, Trailing};
use meridian_model::query::{Hit, Search, VerifyId};
use meridian_model::{ClusterId, Format, Key, LogId, LogPoint, Position, Shard, codec, limits};
use serde::{Deserialize, Serialize};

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
    /// The page that `call` asks for, unless that is the first.
    pub(crate) fn asked_for(call: &Call, cluster: ClusterId) -> Result<Option<Self>, Error> {
        let Some(token) = token_of(call) else { return Ok(None) };
        let page = match codec::from_text(Format::PageToken, &token.0) {
            Err(DecodeError::Version(why)) => {
                let message = format!("the page token is from another release: {why}");
                return Err(Error::invalid(message));
            }
            page => page.ok(),
        };
        let is_ours = |it: &Self| {
            (it.cluster, it.question) == (cluster, query_hash(call)) && !it.after.is_oversized()
        };
        let page = page.filter(is_ours).ok_or_else(PageToken::misfit)?;
        snapshot_of(call).require_page_at(page.at, page.was_latest)?;
        Ok(Some(page))
    }

    /// For the pages that follow the answer to `call`, which is at `at`. They start at `after`.
    pub(crate) fn next(
        call: &Call,
        (cluster, log, point): (ClusterId, Option<LogId>, Option<LogPoint>),
        at: Position,
        after: ResumePoint,
    ) -> Self {
        let was_latest = match Self::asked_for(call, cluster) {
            Ok(Some(page)) => page.was_latest,
            _ => snapshot_of(call) == At::Latest,
        };
        Self { cluster, log, point, question: query_hash(call), was_latest, at, after }
    }

    pub(crate) fn token(self) -> PageToken {
        PageToken(codec::to_text(Format::PageToken, &self))
    }
}

fn token_of(call: &Call) -> Option<&PageToken> {
    match call {
        Call::Search { page, .. } | Call::History { page, .. } => page.as_ref(),
        Call::Verify { resume } => resume.as_ref(),
        _ => None,
    }
}

fn snapshot_of(call: &Call) -> At {
    match call {
        Call::Search { at, .. } | Call::History { at, .. } => *at,
        _ => At::Recent,
    }
}

/// Hashes a query, leaving out the page size, the order of a search's conditions, and what it asks
/// for besides its hits.
fn query_hash(call: &Call) -> u64 {
    match call {
        Call::Search { search: Search { equals, text, key_scope, filters, sort, .. }, .. } => {
            let mut parts: Vec<u64> = equals.iter().map(codec::fingerprint).collect();
            parts.extend(filters.iter().map(|filter| codec::fingerprint(&("filter", filter))));
            parts.extend(sort.iter().map(|sort| codec::fingerprint(&("sort", sort))));
            parts.sort_unstable();
            codec::fingerprint(&("search", parts, text, key_scope))
        }
        Call::History { entity, .. } => codec::fingerprint(&("history", entity)),
        _ => codec::fingerprint("verify"),
    }
}
