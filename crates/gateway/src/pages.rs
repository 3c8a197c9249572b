//! Page tokens. One fixes the position of the later pages, and says where the next one starts.

use meridian_model::api::{Error, PageToken};
use meridian_model::query::{AuditId, Ordinal};
use meridian_model::{ClusterId, Position, Shard, codec};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub cluster: ClusterId,
    /// Of the question, so that a token cannot be used to continue another.
    pub fingerprint: u64,
    pub at: Position,
    pub after: After,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum After {
    Hit(Shard, Ordinal),
    Change(Position),
    /// Not a page, but a `verify` that is under way; with the position that changes count from.
    Audit(AuditId, Position),
}

impl Page {
    pub(crate) fn token(self) -> PageToken {
        PageToken(codec::to_text(&self))
    }

    pub(crate) fn parse(
        token: &PageToken,
        cluster: ClusterId,
        fingerprint: u64,
    ) -> Result<Self, Error> {
        let page = codec::from_text(&token.0).ok();
        page.filter(|page: &Self| (page.cluster, page.fingerprint) == (cluster, fingerprint))
            .ok_or_else(|| {
                Error::invalid("the page token is malformed, or is for another question")
            })
    }
}
