//! The kinds of extreme request. Each draws its shape from the limits, and says how it is sent.
//!
//! A shape has one count that is left open, such as how many reads a transaction has.
//! [`Plan::fit`] lowers it until the gateway's own decoder and checks accept the request. So
//! every request is valid, unless it is meant not to be, and near a limit, whatever the limits become.

mod connections;
mod queries;
mod searches;
#[cfg(test)]
mod tests;
mod transactions;
mod writes;

use std::time::Duration;

use meridian_model::api::{Call, CallRequest, IdempotencyKey};
use meridian_model::{
    BlockNumber, Bookmark, ClusterId, Date, Epoch, Key, KeyScope, Origin, Position, Region,
    RequestId, SealedBlock, Stamp, cost, limits,
};

use crate::rng::{EdgeRng, PREFIX, name};
use crate::subjects::{Subject, attributes};
use crate::wire::{ANSWERED, HUNG_UP, RequestOutcome, Wire};

/// How many are in progress at once in a flood: of requests that cost much, and that cost little.
const HEAVY: usize = 64;
const LIGHT: usize = 2_048;
/// The shapes that a kind with several has.
const MIXED: usize = 4;

pub(crate) struct RequestKind {
    pub name: &'static str,
    draw: fn(&mut EdgeRng) -> Plan,
    /// How many are drawn, to be sent together.
    shapes: usize,
    /// It takes minutes, and is run only when it is named.
    pub is_slow: bool,
    /// Its harm builds up, so its flood lasts this many times as long as others.
    pub stretch: f64,
    pub needs_tokens: bool,
}

const fn kind(name: &'static str, draw: fn(&mut EdgeRng) -> Plan) -> RequestKind {
    RequestKind { name, draw, shapes: 1, is_slow: false, stretch: 1.0, needs_tokens: false }
}

/// One that has stopped a cluster in the past.
const fn attack(name: &'static str, draw: fn(&mut EdgeRng) -> Plan) -> RequestKind {
    RequestKind { shapes: 2, stretch: 4.0, ..kind(name, draw) }
}

pub(crate) const KINDS: &[RequestKind] = &[
    kind("large-writes", writes::large),
    kind("wide-writes", writes::wide),
    kind("words", writes::words),
    kind("client-ids", writes::client_ids),
    kind("stale-reads", transactions::stale_reads),
    kind("fresh-reads", transactions::fresh_reads),
    kind("adds", transactions::adds),
    kind("copies", transactions::copies),
    kind("pointers", transactions::pointers),
    kind("conditions", transactions::conditions),
    kind("contention", transactions::contention),
    RequestKind { shapes: MIXED, ..kind("any-transaction", transactions::any) },
    kind("many-names", queries::many_names),
    kind("whole-entities", queries::whole_entities),
    kind("searches", queries::searches),
    kind("histories", queries::histories),
    kind("watches", queries::watches),
    kind("waiters", queries::waiters),
    kind("verify", queries::verify),
    kind("slow-readers", connections::slow_readers),
    kind("slow-senders", connections::slow_senders),
    kind("idle-connections", connections::idle),
    kind("probes", connections::probes),
    kind("middling-writes", |rng| medium(rng, &[writes::large, writes::wide, writes::words])),
    kind("middling-transactions", |rng| medium(rng, &[transactions::any])),
    kind("middling-queries", |rng| {
        use queries::{histories, many_names, searches, watches, whole_entities};
        medium(rng, &[many_names, whole_entities, searches, histories, watches])
    }),
    kind("light-writes", |rng| barely_light(rng, &[writes::large, writes::wide, writes::words])),
    kind("light-transactions", |rng| barely_light(rng, &[transactions::any])),
    RequestKind { shapes: MIXED, ..kind("mixture", mixture) },
    kind("many-writes", writes::many),
    RequestKind { is_slow: true, shapes: MIXED, ..kind("archived-reads", queries::archived_reads) },
    attack("beside-large-writes", transactions::beside_large_writes),
    attack("forged-bookmarks", transactions::forged_bookmarks),
    attack("light-words", |rng| barely_light(rng, &[writes::words])),
    attack("huge-errors", connections::huge_errors),
    attack("repeated-headers", connections::repeated_headers),
    RequestKind { needs_tokens: true, ..attack("forged-tokens", connections::forged_tokens) },
    RequestKind { shapes: 2, ..kind("filtered-searches", searches::filtered) },
    RequestKind { shapes: 2, ..kind("pipelined-reads", transactions::pipelined) },
    RequestKind { shapes: 2, ..kind("program-order", transactions::program_order) },
    RequestKind { shapes: 2, ..kind("stamps", queries::stamps) },
    attack("searches-with-values", searches::with_values),
    attack("searching-transactions", searches::in_transactions),
    attack("timed-reads", queries::timed),
];

impl RequestKind {
    pub(crate) fn plans(&self, seed: u64) -> Vec<Plan> {
        let mut rng = EdgeRng::new(seed, self.name);
        let draw = |_| {
            let mut plan = (self.draw)(&mut rng);
            plan.protocol = rng.pick(plan.protocols);
            plan.in_flight = plan.in_flight.div_ceil(self.shapes);
            plan.gateways = rng.pick(&[1, 1, 3, 9]);
            plan.first_gateway = rng.below(9);
            plan.fit()
        };
        (0..self.shapes).map(draw).collect()
    }
}

fn mixture(rng: &mut EdgeRng) -> Plan {
    let simple = KINDS.iter().filter(|kind| kind.shapes == 1);
    (rng.pick(&Vec::from_iter(simple)).draw)(rng)
}

/// Far smaller requests, and as many more of them. Wherever a cluster draws the line between large
/// and small, some of these are just under it.
fn medium(rng: &mut EdgeRng, kinds: &[fn(&mut EdgeRng) -> Plan]) -> Plan {
    let (plan, divisor) = (rng.pick(kinds)(rng), 4 << rng.below(7));
    Plan { divisor, in_flight: (plan.in_flight * divisor).min(LIGHT), ..plan }
}

/// The costliest that do not count as heavy, and so are not paced.
fn barely_light(rng: &mut EdgeRng, kinds: &[fn(&mut EdgeRng) -> Plan]) -> Plan {
    loop {
        let mut plan = rng.pick(kinds)(rng);
        let is_light = |count| match (plan.shape)(count, RequestContext::LAST) {
            Call::Write { entity, changes, .. } => {
                cost::write(&attributes(), &entity, &changes) < cost::HEAVY_CHANGE
            }
            // A token's prefixes are yet to be added.
            call => call.cost() + prefixes().concat().len() < cost::HEAVY_CHANGE,
        };
        let counts = Vec::from_iter(1..=plan.count.min(cost::HEAVY_CHANGE));
        plan.count = counts.partition_point(|count| is_light(*count));
        if plan.count > 0 {
            return Plan { in_flight: LIGHT, ..plan };
        }
    }
}

/// What a request may depend on, besides the seed.
#[derive(Clone, Copy)]
pub(crate) struct RequestContext {
    /// How many were made before it. It is 0 for all, if they are to be [`Plan::alike`].
    pub nth: usize,
    /// The latest position that is known.
    pub head: Position,
    pub stamp: Option<Stamp>,
    /// The position at which the last subject was complete.
    pub grown: Position,
    pub cluster: ClusterId,
    pub date: Date,
}

impl RequestContext {
    /// No real one has longer numbers.
    const LAST: Self = Self {
        nth: 1 << 24,
        head: Position(1 << 32),
        stamp: None,
        grown: Position(1 << 32),
        cluster: ClusterId(1),
        date: Date::ZERO,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Behaviour {
    Prompt,
    NeverReads,
    NeverFinishes,
    /// Its bookmark has a position that the log will never reach. A store waits for that.
    WaitsAtStore,
    /// Its bookmark has blocks that no region will ever seal. The gateway waits for those.
    WaitsAtGateway,
}

/// Whose token is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Caller {
    Holder,
    Admin,
    Forger,
}

type RequestShape = dyn Fn(usize, RequestContext) -> Call + Send + Sync;

pub(crate) struct Plan {
    /// What was drawn, for a report.
    about: String,
    shape: Box<RequestShape>,
    count: usize,
    /// What the count is divided by, once it fits.
    divisor: usize,
    pub subjects: Vec<Subject>,
    /// Those that it may have, and the one that it has.
    protocols: &'static [Wire],
    pub protocol: Wire,
    /// It is fetched, in place of any call.
    pub page: Option<&'static str>,
    pub behaviour: Behaviour,
    /// One request is made, and sent again and again.
    pub is_alike: bool,
    /// It passes a limit, and is sent as it was drawn.
    pub is_invalid: bool,
    /// How many times one header is repeated, over HTTP/2.
    pub repeated_headers: usize,
    pub caller: Caller,
    pub in_flight: usize,
    /// They are spread over this many gateways, from this one on.
    pub gateways: usize,
    pub first_gateway: usize,
}

impl Plan {
    /// `shape` is given a count, of at most `most`.
    fn new(
        about: String,
        most: usize,
        shape: impl Fn(usize, RequestContext) -> Call + Send + Sync + 'static,
    ) -> Self {
        Self {
            about,
            shape: Box::new(shape),
            count: most,
            divisor: 1,
            subjects: Vec::new(),
            protocols: &Wire::ALL,
            protocol: Wire::Session,
            page: None,
            behaviour: Behaviour::Prompt,
            is_alike: false,
            is_invalid: false,
            repeated_headers: 0,
            caller: Caller::Holder,
            in_flight: HEAVY,
            gateways: 1,
            first_gateway: 0,
        }
    }

    fn on(mut self, subject: Subject) -> Self {
        self.subjects.push(subject);
        self
    }

    fn alike(self) -> Self {
        Self { is_alike: true, ..self }
    }

    pub(crate) fn request(&self, context: RequestContext, timeout: Duration) -> CallRequest {
        let never = |region| SealedBlock {
            origin: Origin { region: Region(region), epoch: Epoch(0) },
            number: BlockNumber(u64::MAX / 2),
            ..SealedBlock::default()
        };
        let start = Bookmark::at(context.cluster, Position::ZERO);
        let bookmark = match self.behaviour {
            Behaviour::WaitsAtStore => Some(Bookmark { position: Position(u64::MAX / 2), ..start }),
            Behaviour::WaitsAtGateway => {
                Some(Bookmark { unmerged: vec![never(0), never(1)], ..start })
            }
            _ => None,
        };
        CallRequest { call: (self.shape)(self.count, context), bookmark, timeout }
    }

    /// Whether one of its requests may end so, when it is sent by itself.
    pub(crate) fn allows(&self, outcome: RequestOutcome, has_token: bool) -> bool {
        match outcome {
            _ if self.caller == Caller::Forger => outcome == "unauthenticated",
            ANSWERED => !self.is_invalid,
            "forbidden" => {
                self.is_invalid
                    && has_token
                    && self.caller == Caller::Holder
                    && self.reads_outside_prefixes()
            }
            _ => !["unknown", "unauthenticated", HUNG_UP].contains(&outcome),
        }
    }

    fn reads_outside_prefixes(&self) -> bool {
        let Call::Read { entities, .. } = (self.shape)(self.count, RequestContext::LAST) else {
            return false;
        };
        let is_inside =
            |key: &Key| prefixes().iter().any(|prefix| key.starts_with(prefix.as_str()));
        !entities.iter().all(|(key, _)| is_inside(key))
    }

    fn fit(mut self) -> Self {
        let nth = if self.is_alike { 0 } else { RequestContext::LAST.nth };
        let context = RequestContext { nth, ..RequestContext::LAST };
        while !self.is_invalid
            && let Err(error) =
                check(self.protocol, &self.request(context, limits::DEFAULT_TIMEOUT))
        {
            assert!(self.count > 1, "no request is valid with {}: {error}", self.about);
            self.count = self.count * 4 / 5;
        }
        Self { count: self.count.div_ceil(self.divisor), ..self }
    }
}

impl std::fmt::Display for Plan {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let about = self.about.replace("{}", &self.count.to_string());
        let Self { protocol, in_flight, gateways, .. } = self;
        write!(
            f,
            "{about}; as {protocol:?}, up to {in_flight} at once at {gateways} of the gateways"
        )
    }
}

/// What the token for extreme requests may read and write: as many prefixes as a token may have.
pub(crate) fn prefixes() -> Vec<Key> {
    let unused = (1..limits::PREFIXES).map(|nth| format!("unused/{nth}/").into());
    unused.chain([PREFIX.into()]).collect()
}

/// Whether a gateway would take the request, even with its token's prefixes added.
fn check(protocol: Wire, request: &CallRequest) -> anyhow::Result<()> {
    let validate = |mut call: Call| {
        match &mut call {
            Call::Transact { transaction, .. } if transaction.searches.is_empty() => {
                transaction.key_scope = KeyScope::Prefixes(prefixes().into())
            }
            Call::Search { search, .. } => search.key_scope = KeyScope::Prefixes(prefixes().into()),
            _ => {}
        }
        call.validate(&attributes())
    };
    // The first is far cheaper, and turns down most.
    validate(request.call.clone())?;
    Ok(validate(protocol.round_trip(request)?.call)?)
}

/// Ways to number requests, each of which makes the cluster remember as much as it can.
#[derive(Clone, Copy, Debug)]
enum IdPattern {
    /// The gateway gives its own, which all such callers share.
    None,
    NewClients,
    /// They say that their earlier requests are settled, as careful clients do.
    NewCarefulClients,
    OneClientBackwards,
    Resent,
}

impl IdPattern {
    const NEW: [Self; 3] = [Self::NewClients, Self::NewCarefulClients, Self::OneClientBackwards];
    const ALL: [Self; 5] = [
        Self::None,
        Self::NewClients,
        Self::NewCarefulClients,
        Self::OneClientBackwards,
        Self::Resent,
    ];

    /// `family` keeps one plan's ids apart from another's.
    fn id(self, family: usize, context: RequestContext) -> Option<IdempotencyKey> {
        let RequestContext { nth, head, stamp, .. } = context;
        let (client, sequence, settled_below) = match self {
            Self::None => return None,
            Self::NewClients => (nth, 1, 0),
            Self::NewCarefulClients => (nth, 2, 2),
            Self::OneClientBackwards => (0, u64::MAX - 1 - nth as u64, 0),
            // A request that was made at another time may differ, and needs an id of its own.
            Self::Resent => (0, head.0, 0),
        };
        // A token's holder is put before the name, and counts towards its length.
        let client = format!("{family:08x}{}", name(client, limits::CLIENT_BYTES - 32)).into();
        Some(IdempotencyKey {
            stamp,
            ..IdempotencyKey::new(RequestId { client, sequence }, settled_below)
        })
    }
}
