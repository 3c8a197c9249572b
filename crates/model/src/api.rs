//! The calls that clients make, and their replies, independent of encoding. The `api` crate maps
//! them to JSON and protobuf.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::query::{Change, ChangeEvent, Digest, EntityState, KeyFilter, Search};
use crate::{
    AsOf, Bookmark, Changes, Date, Field, Fingerprint, Key, Name, Outcome, Position, Region,
    RequestId, Selection, Stamp, StoreKind, Transaction, Value,
};

#[derive(Clone, Debug, PartialEq)]
pub struct CallRequest {
    pub call: Call,
    pub bookmark: Option<Bookmark>,
    pub timeout: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallResponse {
    pub reply: Reply,
    /// Covers the request's bookmark and this reply.
    pub bookmark: Bookmark,
    /// For the ids of the caller's next requests. Only a [`Reply::Writes`] in which no write
    /// succeeded has none.
    pub stamp: Option<Stamp>,
    /// It is a get, a scan or a history from before a purge, so it may lack entities that have been
    /// erased since.
    pub redacted: bool,
}

impl CallResponse {
    /// Whether this is a rejection that was held until its caller's turn, and whose values have
    /// been overwritten since. A read with this bookmark gets the current ones.
    pub fn says_read_again(&self) -> bool {
        matches!(self.reply, Reply::Transact(Outcome::Rejected { position, .. })
            if position < self.bookmark.position)
    }
}

/// Each call is answered by the [`Reply`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Call {
    Write {
        idempotency_key: Option<IdempotencyKey>,
        entity: Key,
        changes: Changes,
        ack: Ack,
    },
    Transact {
        idempotency_key: Option<IdempotencyKey>,
        transaction: Transaction,
    },
    Read {
        entities: Vec<(Key, Selection)>,
        at: At,
    },
    Search {
        search: Search,
        limit: u32,
        page: Option<PageToken>,
        at: At,
    },
    History {
        entity: Key,
        limit: u32,
        page: Option<PageToken>,
        at: At,
    },
    /// One page of a snapshot, in key order. With `Events`, this makes snapshot-then-follow.
    Scan {
        filter: KeyFilter,
        after: Option<Key>,
        /// After a `partial` page, its last attribute. This page then starts inside `after`.
        after_attribute: Option<Name>,
        limit: u32,
        at: At,
        /// The caller will follow the stream from the snapshot's position, so that is kept for it.
        for_watch: bool,
        /// It also lists the removed attributes that have marks, and entities that have only those.
        marks: bool,
    },
    /// One step of a watch. It may wait, up to its timeout, for a matching entry after `after`;
    /// without one it says only how far it has looked. `None` starts from the present.
    Events {
        filter: KeyFilter,
        after: Option<Position>,
        limit: u32,
        options: WatchOptions,
    },
    /// The digest of every copy of every store, in every region, at one position. While it is
    /// answered with [`Reply::Verifying`], send it again with that reply's `resume`.
    Verify {
        resume: Option<PageToken>,
    },
    /// Makes `S(1)` the data that `recipe` describes. Only an empty log accepts it.
    Import {
        recipe: String,
    },
    /// Many plain writes, which succeed or fail one by one. Those to one entity keep their order.
    /// The front end splits it by entity, so a gateway sees this call only as a *run*: two or more
    /// writes to one entity.
    Writes {
        writes: Vec<PlainWrite>,
        ack: Ack,
    },
    /// Asks for nothing but the answer's [stamp](CallResponse::stamp). Any caller may.
    Stamp,
    /// A `Read` for a transaction that is likely to write what it reads. On a hot attribute it waits for
    /// its turn, and may then be answered with [`Reply::PendingRead`].
    PipelinedRead {
        entities: Vec<(Key, Selection)>,
        at: At,
        rehearsal: Rehearsal,
    },
}

/// A caller that has run its transaction once on a snapshot can say what it will write. Its successor in a
/// chain then need not wait for it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Rehearsal {
    #[default]
    None,
    /// If the read names a hot attribute, it may be answered at once with a request to rehearse.
    Offered,
    /// The caller announces these values, which others may be shown as pending.
    Done(Vec<PendingValue>),
}

impl Rehearsal {
    /// From the fields of a read. `None` if that is not pipelined.
    pub fn of_request(
        is_pipelined: bool,
        may_rehearse: bool,
        announced: Vec<PendingValue>,
    ) -> Result<Option<Self>, Error> {
        match (is_pipelined, may_rehearse, announced.is_empty()) {
            (_, false, true) => Ok(is_pipelined.then_some(Self::None)),
            (true, true, true) => Ok(Some(Self::Offered)),
            (true, false, false) => Ok(Some(Self::Done(announced))),
            _ => Err(Error::invalid(
                "a read may have `may_rehearse` or `announced`, but only one, and only if it is \
                 `pipelined`",
            )),
        }
    }

    pub fn announced(&self) -> &[PendingValue] {
        if let Self::Done(values) = self { values } else { &[] }
    }
}

/// How a watch copes with writes that may have lost. With neither option it ends at the first write
/// that has an `as_of`, since its follower would take that write's values for the entity's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchOptions {
    /// The follower [applies the rule](EntityState::apply) itself, so its snapshot has all the marks.
    pub marks: bool,
    /// Each entry comes with the [state](ChangeEvent::values) that it leaves.
    pub values: bool,
}

/// One of [`Call::Writes`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlainWrite {
    pub idempotency_key: Option<IdempotencyKey>,
    pub entity: Key,
    pub changes: Changes,
}

impl PlainWrite {
    pub fn into_call(self, ack: Ack) -> Call {
        let Self { idempotency_key, entity, changes } = self;
        Call::Write { idempotency_key, entity, changes, ack }
    }
}

/// How one of [`Call::Writes`] ended. No position for a regional ack.
pub type WriteResult = Result<Option<Position>, Error>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// No position for a regional ack.
    Write {
        position: Option<Position>,
    },
    Transact(Outcome),
    /// In the order asked.
    Read {
        position: Position,
        entities: Vec<(Key, EntityState)>,
    },
    Search {
        position: Position,
        entities: Vec<Key>,
        next_page: Option<PageToken>,
        /// The [attributes](Search::attributes) that were asked for, in the order of `entities`.
        values: Option<Vec<(Key, EntityState)>>,
        /// The hits of all pages, if that was [asked for](Search::count).
        count: Option<u64>,
    },
    History {
        position: Position,
        changes: Vec<Change>,
        next_page: Option<PageToken>,
    },
    Scan {
        position: Position,
        entities: Vec<(Key, EntityState)>,
        more: bool,
        /// The last entity is larger than a page. The next page has more of its attributes.
        partial: bool,
    },
    /// Every matching entry after the call's `after`, through `through`.
    Events {
        entries: Vec<ChangeEvent>,
        through: Position,
        /// The log goes on past `through`, so the next call need not wait.
        more: bool,
    },
    Verify {
        position: Position,
        copies: Vec<CopyDigest>,
    },
    /// The stores are still reading. If one of them restarts, they may all begin again.
    Verifying {
        position: Position,
        /// The progress of the slowest copy.
        percent: u8,
        resume: PageToken,
    },
    /// The import is in the log. Stores answer at `position` once they have built their shards.
    Import {
        position: Position,
    },
    /// In the order asked.
    Writes(Vec<WriteResult>),
    Stamp,
    /// A snapshot, as in a `Read`, with what transactions that may yet fail are to leave in some
    /// attributes of one of its entities.
    PendingRead {
        position: Position,
        entities: Vec<(Key, EntityState)>,
        pending: Vec<PendingValue>,
        /// There are none yet. The caller is to run its transaction on the snapshot, and then read again
        /// and [announce](Rehearsal::Done) what it will write.
        rehearse: bool,
    },
}

/// With `None`, the attribute is to be absent.
pub type PendingValue = (Field, Option<Value>);
/// A position, the entities there, and any pending values.
pub type ReadParts = (Position, Vec<(Key, EntityState)>, Vec<PendingValue>);

impl Reply {
    pub fn asks_to_rehearse(&self) -> bool {
        matches!(self, Self::PendingRead { rehearse: true, .. })
    }

    /// `None` unless it answers a read, pipelined or not.
    pub fn into_read(self) -> Option<ReadParts> {
        match self {
            Self::Read { position, entities } => Some((position, entities, Vec::new())),
            Self::PendingRead { position, entities, pending, .. } => {
                Some((position, entities, pending))
            }
            _ => None,
        }
    }
}

/// The sum over one copy of each of a store's shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyDigest {
    pub region: Region,
    pub kind: StoreKind,
    pub copy: u8,
    pub digest: Digest,
    /// For an archive that has been purged: its rows that have values, and come before an erasure that
    /// the purge covers. It must be 0.
    pub unpurged: Option<u64>,
}

/// Makes a request idempotent: a resend gets the first outcome. The client gives the first three
/// fields, and the server fills in the others.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredKey<RequestId>")]
pub struct IdempotencyKey {
    pub id: RequestId,
    /// The client will never resend a sequence below this. 0 promises nothing.
    pub settled_below: u64,
    /// From any recent answer. Every send of the request must have the same.
    pub stamp: Option<Stamp>,
    /// The quota of its token's holder in each dedup table, if the request had a token.
    pub quota_kib: Option<NonZeroU32>,
    /// Where it came from, if it had no token. Each address then has a quota of its own.
    pub address: Option<CallerAddress>,
    /// Left as the default for an id that a gateway made up, which is never used twice.
    pub fingerprint: Fingerprint,
    /// If this request makes a dedup table drop outcomes, the table records which ids those had, so
    /// that the ids between them can still run. Gateways set it from edition 3 on.
    pub keeps_gaps: bool,
}

impl IdempotencyKey {
    pub fn new(id: RequestId, settled_below: u64) -> Self {
        let (stamp, quota_kib, address, fingerprint, keeps_gaps) = Default::default();
        Self { id, settled_below, stamp, quota_kib, address, fingerprint, keeps_gaps }
    }
}

/// An [`IdempotencyKey`] as it is encoded, with its id in any type that has the same encoding.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename = "IdempotencyKey")]
pub struct StoredKey<Id> {
    pub id: Id,
    settled_below: u64,
    quota_kib: Option<NonZeroU32>,
    source: KeySource,
    fingerprint: Fingerprint,
}

/// The first two are also how records from before stamps have an `Option` of the address.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum KeySource {
    Unknown,
    Address(CallerAddress),
    Stamped(Option<CallerAddress>, Stamp),
    KeepingGaps(Option<CallerAddress>),
    StampedAndKeepingGaps(Option<CallerAddress>, Stamp),
}

impl<Id> StoredKey<Id> {
    pub fn with_id(&self, id: RequestId) -> IdempotencyKey {
        let Self { settled_below, quota_kib, fingerprint, .. } = *self;
        let (address, stamp, keeps_gaps) = match self.source {
            KeySource::Unknown => (None, None, false),
            KeySource::Address(address) => (Some(address), None, false),
            KeySource::Stamped(address, stamp) => (address, Some(stamp), false),
            KeySource::KeepingGaps(address) => (address, None, true),
            KeySource::StampedAndKeepingGaps(address, stamp) => (address, Some(stamp), true),
        };
        IdempotencyKey { id, settled_below, stamp, quota_kib, address, fingerprint, keeps_gaps }
    }
}

impl StoredKey<(&str, u64)> {
    /// Copies the client's name into `spare`, which allocates only if that is too small.
    pub fn to_key(&self, mut spare: Key) -> IdempotencyKey {
        spare.clear();
        spare.push_str(self.id.0);
        self.with_id(RequestId { client: spare, sequence: self.id.1 })
    }
}

impl From<StoredKey<RequestId>> for IdempotencyKey {
    fn from(
        StoredKey { id, settled_below, quota_kib, source, fingerprint }: StoredKey<RequestId>,
    ) -> Self {
        StoredKey { id: (), settled_below, quota_kib, source, fingerprint }.with_id(id)
    }
}

impl Serialize for IdempotencyKey {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { ref id, settled_below, stamp, quota_kib, address, fingerprint, keeps_gaps } =
            *self;
        let source = match (address, stamp) {
            (address, None) if keeps_gaps => KeySource::KeepingGaps(address),
            (address, Some(stamp)) if keeps_gaps => {
                KeySource::StampedAndKeepingGaps(address, stamp)
            }
            (None, None) => KeySource::Unknown,
            (Some(address), None) => KeySource::Address(address),
            (address, Some(stamp)) => KeySource::Stamped(address, stamp),
        };
        StoredKey { id, settled_below, quota_kib, source, fingerprint }.serialize(serializer)
    }
}

/// An IPv4 address, or the first 64 bits of an IPv6 one, since one host may choose the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CallerAddress {
    V4([u8; 4]),
    V6([u8; 8]),
}

impl From<IpAddr> for CallerAddress {
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V4(address) => Self::V4(address.octets()),
            IpAddr::V6(address) => Self::V6(((address.to_bits() >> 64) as u64).to_be_bytes()),
        }
    }
}

impl std::fmt::Display for CallerAddress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::V4(octets) => write!(f, "{}", IpAddr::from(octets)),
            Self::V6(prefix) => {
                let first = u128::from(u64::from_be_bytes(prefix)) << 64;
                write!(f, "{}/64", IpAddr::from(first.to_be_bytes()))
            }
        }
    }
}

impl Call {
    /// It is pipelined unless that is `None`.
    pub fn read(entities: Vec<(Key, Selection)>, at: At, pipelined: Option<Rehearsal>) -> Self {
        match pipelined {
            Some(rehearsal) => Self::PipelinedRead { entities, at, rehearsal },
            None => Self::Read { entities, at },
        }
    }

    /// The first page of a scan that no watch follows.
    pub fn scan(filter: KeyFilter, limit: u32, at: At) -> Self {
        Self::Scan {
            filter,
            after: None,
            after_attribute: None,
            limit,
            at,
            for_watch: false,
            marks: false,
        }
    }

    /// One step of a watch that has no options.
    pub fn events(filter: KeyFilter, after: Option<Position>, limit: u32) -> Self {
        Self::Events { filter, after, limit, options: WatchOptions::default() }
    }

    /// The `as_of` of each of its plain writes, and the `set_as_of` of each of its transaction's.
    pub fn marks(&self) -> impl Iterator<Item = AsOf> {
        let intents = match self {
            Self::Transact { transaction, .. } => &transaction.writes[..],
            _ => &[],
        };
        let plain = self.plain_writes().filter_map(|(.., changes)| changes.as_of());
        plain.chain(intents.iter().filter_map(|intent| intent.set_as_of))
    }

    /// Makes a pipelined read a plain one, and returns whether it was.
    pub fn unpipeline(&mut self) -> bool {
        let Self::PipelinedRead { entities, at, .. } = self else { return false };
        *self = Self::Read { entities: std::mem::take(entities), at: *at };
        true
    }

    /// The choice of snapshot, if this kind of call has one.
    pub fn at_mut(&mut self) -> Option<&mut At> {
        match self {
            Self::Read { at, .. }
            | Self::PipelinedRead { at, .. }
            | Self::Search { at, .. }
            | Self::History { at, .. }
            | Self::Scan { at, .. } => Some(at),
            _ => None,
        }
    }

    /// The key, entity and changes of each plain write that it makes, in order.
    pub fn plain_writes(&self) -> impl Iterator<Item = (Option<&IdempotencyKey>, &Key, &Changes)> {
        let (one, many) = match self {
            Self::Write { idempotency_key, entity, changes, .. } => {
                (Some((idempotency_key.as_ref(), entity, changes)), &[][..])
            }
            Self::Writes { writes, .. } => (None, &writes[..]),
            _ => (None, &[][..]),
        };
        let many = many.iter().map(|it| (it.idempotency_key.as_ref(), &it.entity, &it.changes));
        one.into_iter().chain(many)
    }

    /// `None` unless it makes plain writes.
    pub fn ack(&self) -> Option<Ack> {
        match self {
            Self::Write { ack, .. } | Self::Writes { ack, .. } => Some(*ack),
            _ => None,
        }
    }

    pub fn idempotency_key(&self) -> Option<&IdempotencyKey> {
        match self {
            Self::Write { idempotency_key, .. } | Self::Transact { idempotency_key, .. } => {
                idempotency_key.as_ref()
            }
            _ => None,
        }
    }

    pub fn idempotency_key_mut(&mut self) -> Option<&mut IdempotencyKey> {
        match self {
            Self::Write { idempotency_key, .. } | Self::Transact { idempotency_key, .. } => {
                idempotency_key.as_mut()
            }
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ack {
    /// In the global log, and on disks in two regions.
    #[default]
    Global,
    /// In the regional log. Lost if the region is destroyed before it is merged.
    Regional,
}

/// Which snapshot to answer from. All but `Exactly` and `Time` also cover the request's bookmark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum At {
    /// Whatever the region has, without waiting for any other.
    #[default]
    Recent,
    Exactly(Position),
    AtLeast(Position),
    /// Linearizable: includes everything globally acked anywhere before the call.
    Latest,
    /// Exactly the last position that was merged at or before this time.
    Time(Date),
}

impl At {
    /// Refuses a page token for `position`, unless that is a snapshot which this allows.
    pub fn require_page_at(self, position: Position, may_be_latest: bool) -> Result<(), Error> {
        let is_met = match self {
            // A time is checked once it has been turned into a position.
            Self::Recent | Self::Time(_) => true,
            Self::Exactly(wanted) => position == wanted,
            Self::AtLeast(least) => position >= least,
            Self::Latest => may_be_latest,
        };
        is_met.then_some(()).ok_or_else(|| {
            Error::invalid(format!(
                "the page token is for position {position}, and the request asks for another snapshot"
            ))
        })
    }
}

/// Where the next page starts, and at which position. Opaque to clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageToken(pub String);

impl PageToken {
    pub fn misfit() -> Error {
        Error::invalid("the page token is malformed, or is for another query")
    }
}

/// Named for what the caller should do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// Fix the request. It had no effect.
    Invalid,
    Unauthenticated,
    Forbidden,
    /// The position or the request id is no longer kept. A request with that id is not run again,
    /// and only the stream can tell whether it ever took effect.
    TooOld,
    /// Too busy: try again later. This send had no effect.
    Overloaded,
    /// Cut off, catching up or leaderless: try again later or elsewhere. This send had no effect.
    Unavailable,
    /// It may yet take effect. Resend it with the same id to find out.
    Unknown,
}

impl Code {
    /// The name in JSON, where both kinds of refusal are `refused`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Invalid => "invalid",
            Self::Unauthenticated => "unauthenticated",
            Self::Forbidden => "forbidden",
            Self::TooOld => "too_old",
            Self::Overloaded | Self::Unavailable => "refused",
            Self::Unknown => "unknown",
        }
    }

    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Overloaded | Self::Unavailable)
    }
}

/// The refusal of a request that is for another region than its gateway's.
pub fn in_another_region() -> Error {
    Error::new(Code::Unavailable, "this gateway is not in the region that the request is for")
        .retry_after(Duration::from_millis(200))
}

/// The start of a text of any length, to be quoted in a message. `{:.64?}` would quote it all.
pub fn excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(64)]
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}: {message}", code.name())]
pub struct Error {
    pub code: Code,
    pub message: String,
    /// With a refusal: when it is worth trying again.
    pub retry_after: Option<Duration>,
    /// With `TooOld` for a position: the oldest and the newest that are kept.
    pub kept: Option<(Position, Position)>,
    /// With `TooOld` for an id that has a stamp: if the request ever took effect, the stream has its
    /// id after this position.
    pub look_after: Option<Position>,
    /// With `Invalid`: the request itself is at fault, so no send of it has taken effect, or will.
    pub in_every_send: bool,
    /// With `Invalid`: no call with all of these writes takes effect. One with only some may have.
    pub as_a_whole: bool,
    /// With `Unavailable` or `Unknown`: the cause is the whole region, so changing to another of its
    /// gateways does not help. Without it, the cause may be this gateway alone.
    pub region_wide: bool,
}

impl Error {
    /// A longer message is cut short. It may quote a request, and nothing is charged for it.
    const MESSAGE_BYTES: usize = 512;

    pub fn new(code: Code, message: impl Into<String>) -> Self {
        let mut message = message.into();
        if message.len() > Self::MESSAGE_BYTES {
            message =
                format!("{}...", &message[..message.floor_char_boundary(Self::MESSAGE_BYTES)]);
        }
        Self {
            code,
            message,
            retry_after: None,
            kept: None,
            look_after: None,
            in_every_send: false,
            as_a_whole: false,
            region_wide: false,
        }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(Code::Invalid, message)
    }

    #[must_use]
    pub fn in_every_send(self) -> Self {
        Self { in_every_send: true, ..self }
    }

    /// For the error of a whole call of many writes. Each is a request, which may have run in another.
    #[must_use]
    pub fn of_many_writes(self) -> Self {
        Self { as_a_whole: self.in_every_send, in_every_send: false, ..self }
    }

    #[must_use]
    pub fn region_wide(self) -> Self {
        Self { region_wide: true, ..self }
    }

    #[must_use]
    pub fn retry_after(self, wait: Duration) -> Self {
        Self { retry_after: Some(wait), ..self }
    }

    /// Names the resource that a refused call lacked. That is documented as the end of the message.
    #[must_use]
    pub fn for_lack_of(self, resource: impl std::fmt::Display) -> Self {
        Self { message: format!("{} (resource: {resource})", self.message), ..self }
    }

    /// What [`Self::for_lack_of`] has named.
    pub fn lacked_resource(&self) -> Option<&str> {
        self.message.rsplit_once(" (resource: ")?.1.strip_suffix(')')
    }
}
