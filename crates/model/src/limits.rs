//! The limits that clients can meet. `docs/guide/limits.md` lists the main ones.

use std::time::Duration;

pub const KEY_BYTES: usize = 512;
pub const NAME_BYTES: usize = 128;
/// Keys and attribute names that begin with this are kept for Meridian's own use.
pub const RESERVED_PREFIX: &str = "_meridian/";
pub const CLIENT_BYTES: usize = 128;
pub const VALUE_BYTES: usize = 1 << 20;
/// The keys, names and values of one request, and also of what one transaction writes or returns.
pub const REQUEST_BYTES: usize = 2 << 20;
/// The names and values that one read finds, with
/// [`cost::ATTRIBUTE_OVERHEAD`](crate::cost::ATTRIBUTE_OVERHEAD) for each attribute.
pub const ANSWER_BYTES: usize = 16 << 20;
/// One shard's page of a scan, search, history or watch, unless its first item alone is larger.
pub const PAGE_BYTES: usize = 1 << 20;
/// Entities in a read; plain writes in one call; and reads, tests or writes in a transaction, each
/// counted separately.
pub const ENTITIES: usize = 1_000;
/// Attributes named for one entity in one request.
pub const ATTRIBUTES: usize = 1_024;
/// Attributes named in one request, for all its entities together. Repeats count.
pub const PARTS: usize = 32_768;
/// How deeply `all` and `any` may nest.
pub const CONDITION_DEPTH: usize = 8;
/// Searches in one transaction, and the hits of all of them together.
pub const TRANSACTION_SEARCHES: usize = 16;
pub const TRANSACTION_HITS: usize = 1_000;
/// Conditions and words in one search.
pub const SEARCH_TERMS: usize = 32;
/// The values of all the `any_of` conditions in one search.
pub const SEARCH_CHOICES: usize = 1_000;
/// What a search's words may be cut into: in scripts without spaces, each pair of characters is a part.
pub const SEARCH_PARTS: usize = 256;
/// A search's text, unless it is all ASCII.
pub const UNICODE_SEARCH_BYTES: usize = 4 << 10;
/// Key prefixes that one token may read; and, separately, write.
pub const PREFIXES: usize = 32;
/// Calls that one token's holder may have in progress at one gateway.
pub const CALLS: usize = 25_000;
/// Calls of one kind that may wait for a resource at one gateway, besides one from each session.
pub const QUEUED_CALLS: usize = 16_000;
/// A rejection's list of conflicts stops once their keys and names pass this, so that all of it can
/// be remembered for a resend. Each conflict counts for [`CONFLICT_BYTES`] more.
pub const CONFLICTS_BYTES: usize = 4 << 10;
pub const CONFLICT_BYTES: usize = 16;
/// A resend gets the values in its first outcome only if they come to no more than this.
pub const REMEMBERED_VALUES_BYTES: usize = 1 << 10;
pub const DEFAULT_PAGE: u32 = 100;
pub const PAGE: u32 = 10_000;

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer timeouts are shortened to this.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// For this long, a resend gets its first outcome, while its token is within its quota.
pub const RESEND_WINDOW: Duration = Duration::from_secs(30 * 60);
