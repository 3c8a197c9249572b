//! The kinds of extreme request. Each draws its shape from the limits, and says how it is sent.
//!
//! A shape has one count that is left open, such as how many reads a transaction has. [`Plan::fit`]
//! lowers it until the gateway's own decoder and checks accept the request. So every request is
//! valid, and near a limit, whatever the limits become.

mod connections;
mod queries;
#[cfg(test)]
mod tests;
mod transactions;
mod writes;

use std::time::Duration;

use meridian_model::api::{Call, Request, Stamp};
use meridian_model::{
    Attributes, BlockId, BlockNumber, Bookmark, ClusterId, Epoch, Fence, Key, Origin, Position,
    Region, RequestId, cost, limits,
};

use crate::dice::{Dice, PREFIX, name};
use crate::subjects::Subject;
use crate::wire::Spelling;

/// How many are in progress at once in a crowd: of requests that cost much, and that cost little.
const HEAVY: usize = 64;
const LIGHT: usize = 2_048;
/// The shapes that a kind with several has.
const MIXED: usize = 4;

pub(crate) struct Kind {
    pub name: &'static str,
    draw: fn(&mut Dice) -> Plan,
    /// How many are drawn, to be sent together.
    shapes: usize,
    /// It takes minutes, and is run only when it is named.
    pub is_slow: bool,
}

const fn kind(name: &'static str, draw: fn(&mut Dice) -> Plan) -> Kind {
    Kind { name, draw, shapes: 1, is_slow: false }
}

pub(crate) const KINDS: &[Kind] = &[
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
    Kind { shapes: MIXED, ..kind("any-transaction", transactions::any) },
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
    kind("middling-writes", |dice| middling(dice, &[writes::large, writes::wide, writes::words])),
    kind("middling-transactions", |dice| middling(dice, &[transactions::any])),
    kind("middling-queries", |dice| {
        use queries::{histories, many_names, searches, watches, whole_entities};
        middling(dice, &[many_names, whole_entities, searches, histories, watches])
    }),
    kind("light-writes", |dice| barely_light(dice, &[writes::large, writes::wide, writes::words])),
    kind("light-transactions", |dice| barely_light(dice, &[transactions::any])),
    Kind { shapes: MIXED, ..kind("mixture", mixture) },
    kind("many-writes", writes::many),
    Kind { is_slow: true, shapes: MIXED, ..kind("archived-reads", queries::archived_reads) },
];

impl Kind {
    pub(crate) fn plans(&self, seed: u64) -> Vec<Plan> {
        let mut dice = Dice::new(seed, self.name);
        let draw = |_| {
            let mut plan = (self.draw)(&mut dice);
            plan.spelling = dice.pick(plan.spellings);
            plan.in_flight = plan.in_flight.div_ceil(self.shapes);
            plan.gateways = dice.pick(&[1, 1, 3, 9]);
            plan.first_gateway = dice.below(9);
            plan.fit()
        };
        (0..self.shapes).map(draw).collect()
    }
}

fn mixture(dice: &mut Dice) -> Plan {
    let simple = KINDS.iter().filter(|kind| kind.shapes == 1);
    (dice.pick(&Vec::from_iter(simple)).draw)(dice)
}

/// Far smaller requests, and as many more of them. Wherever a cluster draws the line between large
/// and small, some of these are just under it.
fn middling(dice: &mut Dice, kinds: &[fn(&mut Dice) -> Plan]) -> Plan {
    let (plan, divisor) = (dice.pick(kinds)(dice), 4 << dice.below(7));
    Plan { divisor, in_flight: (plan.in_flight * divisor).min(LIGHT), ..plan }
}

/// The costliest that do not count as heavy, and so are not paced.
fn barely_light(dice: &mut Dice, kinds: &[fn(&mut Dice) -> Plan]) -> Plan {
    loop {
        let mut plan = dice.pick(kinds)(dice);
        let is_light = |count| match (plan.shape)(count, Turn::LAST) {
            Call::Write { entity, changes, .. } => {
                cost::write(&Attributes::freight(), &entity, &changes) < cost::HEAVY_CHANGE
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
pub(crate) struct Turn {
    /// How many were made before it. It is 0 for all, if they are to be [`Plan::alike`].
    pub nth: usize,
    /// The latest position that is known.
    pub head: Position,
    /// The position at which the last subject was complete.
    pub grown: Position,
    pub cluster: ClusterId,
}

impl Turn {
    /// No real one has longer numbers.
    const LAST: Self = Self {
        nth: 1 << 24,
        head: Position(1 << 32),
        grown: Position(1 << 32),
        cluster: ClusterId(1),
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Conduct {
    Prompt,
    NeverReads,
    NeverFinishes,
    /// Its bookmark has a position that the log will never reach. A store waits for that.
    WaitsAtStore,
    /// Its bookmark has blocks that no region will ever seal. The gateway waits for those.
    WaitsAtGateway,
}

type Shape = dyn Fn(usize, Turn) -> Call + Send + Sync;

pub(crate) struct Plan {
    /// What was drawn, for a report.
    about: String,
    shape: Box<Shape>,
    count: usize,
    /// What the count is divided by, once it fits.
    divisor: usize,
    pub subjects: Vec<Subject>,
    /// Those that it may have, and the one that it has.
    spellings: &'static [Spelling],
    pub spelling: Spelling,
    /// It is fetched, in place of any call.
    pub page: Option<&'static str>,
    pub conduct: Conduct,
    /// One request is made, and sent again and again.
    pub is_alike: bool,
    pub is_for_admin: bool,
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
        shape: impl Fn(usize, Turn) -> Call + Send + Sync + 'static,
    ) -> Self {
        Self {
            about,
            shape: Box::new(shape),
            count: most,
            divisor: 1,
            subjects: Vec::new(),
            spellings: &Spelling::ALL,
            spelling: Spelling::Session,
            page: None,
            conduct: Conduct::Prompt,
            is_alike: false,
            is_for_admin: false,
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

    pub(crate) fn request(&self, turn: Turn, timeout: Duration) -> Request {
        let never = |region| BlockId {
            origin: Origin { region: Region(region), epoch: Epoch(0) },
            number: BlockNumber(u64::MAX / 2),
        };
        let start = Bookmark::at(turn.cluster, Position::ZERO);
        let bookmark = match self.conduct {
            Conduct::WaitsAtStore => Some(Bookmark { position: Position(u64::MAX / 2), ..start }),
            Conduct::WaitsAtGateway => {
                Some(Bookmark { unmerged: vec![never(0), never(1)], ..start })
            }
            Conduct::Prompt | Conduct::NeverReads | Conduct::NeverFinishes => None,
        };
        Request { call: (self.shape)(self.count, turn), bookmark, timeout }
    }

    fn fit(mut self) -> Self {
        let turn = if self.is_alike { Turn { nth: 0, ..Turn::LAST } } else { Turn::LAST };
        while let Err(error) = check(self.spelling, &self.request(turn, limits::DEFAULT_TIMEOUT)) {
            assert!(self.count > 1, "no request is valid with {}: {error}", self.about);
            self.count = self.count * 4 / 5;
        }
        Self { count: self.count.div_ceil(self.divisor), ..self }
    }
}

impl std::fmt::Display for Plan {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let about = self.about.replace("{}", &self.count.to_string());
        let Self { spelling, in_flight, gateways, .. } = self;
        write!(
            f,
            "{about}; as {spelling:?}, up to {in_flight} at once at {gateways} of the gateways"
        )
    }
}

/// What the token for extreme requests may read and write: as many prefixes as a token may have.
pub(crate) fn prefixes() -> Vec<Key> {
    let unused = (1..limits::PREFIXES).map(|nth| format!("unused/{nth}/").into());
    unused.chain([PREFIX.into()]).collect()
}

/// Whether a gateway would take the request, even with its token's prefixes added.
fn check(spelling: Spelling, request: &Request) -> anyhow::Result<()> {
    let validate = |mut call: Call| {
        match &mut call {
            Call::Transact { transaction, .. } => {
                transaction.fence = Fence::Around(prefixes().into())
            }
            Call::Search { search, .. } => search.fence = Fence::Around(prefixes().into()),
            _ => {}
        }
        call.validate(&Attributes::freight())
    };
    // The first is far cheaper, and turns down most.
    validate(request.call.clone())?;
    Ok(validate(spelling.round_trip(request)?.call)?)
}

/// Ways to number requests, each of which makes the cluster remember as much as it can.
#[derive(Clone, Copy, Debug)]
enum Ids {
    /// The gateway gives its own, which all such callers share.
    None,
    NewClients,
    /// They say that their earlier requests are settled, as careful clients do.
    NewCarefulClients,
    OneClientBackwards,
    Resent,
}

impl Ids {
    const NEW: [Self; 3] = [Self::NewClients, Self::NewCarefulClients, Self::OneClientBackwards];
    const ALL: [Self; 5] = [
        Self::None,
        Self::NewClients,
        Self::NewCarefulClients,
        Self::OneClientBackwards,
        Self::Resent,
    ];

    /// `family` keeps one plan's ids apart from another's.
    fn stamp(self, family: usize, Turn { nth, head, .. }: Turn) -> Option<Stamp> {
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
        Some(Stamp::new(RequestId { client, sequence }, settled_below))
    }
}
