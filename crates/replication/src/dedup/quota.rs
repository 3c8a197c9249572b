//! Who is charged for a request's id, and how much more they may have.
//!
//! | account | its quota |
//! |---|---|
//! | a token's holder | what the token says; it goes through the log with each request |
//! | every client of a cluster that has no tokens | [`MOST_BYTES`] for each caller's address |
//! | the gateways, for requests that came with no id | a part of their own, and they are never refused |
//!
//! Quotas may add up to more than the table. If holders fill what they share, those who have most
//! give way.
//!
//! Without tokens there is one account, since a resend may come from another address. Each client is
//! charged to the address from which it first came.

use meridian_model::RequestId;
use meridian_model::api::{CallerAddress, IdempotencyKey};

use super::Usage;

pub(super) const SHARED_BYTES: usize = 112 << 20;
/// The largest quota, which leaves the rest a token's worth. Each address has it, since one may be a
/// proxy for all the clients there are.
pub(super) const MOST_BYTES: usize = SHARED_BYTES - (16 << 20);
/// The size of the reserve, and also of the gateways' part.
const RESERVE_BYTES: usize = 8 << 20;
const GUARANTEED_BYTES: usize = 128 << 10;
/// The table stays within this, but for the latest few requests of each gateway.
pub const SESSIONS_BYTES: usize = SHARED_BYTES + 2 * RESERVE_BYTES;

/// The name of the gateways' account. No holder can have it.
pub(super) const GATEWAYS: &str = ":";

#[derive(Clone, Copy)]
pub(super) struct DedupQuota<'a> {
    pub account: &'a str,
    /// The part of the account that the quota is for, if not all of it.
    pub address: Option<CallerAddress>,
    pub bytes: usize,
}

/// How many more bytes one account may take.
#[derive(Clone, Copy)]
pub(super) struct Headroom {
    /// Until it is at its quota, or the table is full for it.
    pub free: usize,
    /// The most that one client may keep, if that is more than its latest entries.
    pub spare: usize,
}

/// How much of a quota may go to names that can never be forgotten. The rest is for recent outcomes.
pub(super) fn permanent_part(quota: usize) -> usize {
    quota / 4 * 3
}

impl<'a> DedupQuota<'a> {
    pub(super) fn of(key: &'a IdempotencyKey) -> Self {
        Self::at(key, key.address)
    }

    /// As if the request had come from this address.
    pub(super) fn at(key: &'a IdempotencyKey, address: Option<CallerAddress>) -> Self {
        match key.quota_kib {
            _ if key.id.client.starts_with(RequestId::GATEWAY_PREFIX) => {
                Self { account: GATEWAYS, address: None, bytes: RESERVE_BYTES }
            }
            Some(kib) => {
                let bytes = MOST_BYTES.min((kib.get() as usize) << 10);
                Self { account: key.id.holder(), address: None, bytes }
            }
            // Not `""`: that points at no memory, which makes `memcmp` a hundred times slower.
            None => {
                let bytes = address.map_or(SHARED_BYTES, |_| MOST_BYTES);
                Self { account: &key.id.client[..0], address, bytes }
            }
        }
    }

    /// Whether names without stamps may take so much of this quota, and of all. Nothing frees their
    /// room, so the last of it is kept for those who have little.
    pub(super) fn may_keep_for_ever(self, own: usize, all: usize) -> bool {
        let reserve = if own <= GUARANTEED_BYTES { RESERVE_BYTES } else { 0 };
        own <= permanent_part(self.bytes) && all <= permanent_part(SHARED_BYTES) + reserve
    }

    /// The forgettable bytes past an eighth of the quota. They are kept only while there is room.
    pub(super) fn borrowed(self, usage: &Usage) -> usize {
        usage.forgettable.min(usage.bytes.saturating_sub(self.bytes / 8))
    }

    /// For an account that has `used` bytes, when all holders together have `all`.
    pub(super) fn room(self, used: usize, all: usize) -> Headroom {
        let is_gateways = self.account == GATEWAYS;
        let shared = SHARED_BYTES.saturating_sub(all);
        let reserve = (SHARED_BYTES + RESERVE_BYTES).saturating_sub(all);
        let guaranteed = GUARANTEED_BYTES.saturating_sub(used).min(reserve);
        let own = self.bytes.saturating_sub(used);
        let free = if is_gateways { own } else { own.min(shared.max(guaranteed)) };
        // Nothing is forgotten below this. Past it, the more the account has, the less a client keeps.
        let mark = (used + free).max((6 * self.bytes).min(used + shared)).div_ceil(8);
        Headroom {
            free,
            spare: match is_gateways {
                true if 8 * used >= used + free => 0,
                false if used >= mark => (mark + mark / 8).saturating_sub(used),
                _ => usize::MAX,
            },
        }
    }
}
