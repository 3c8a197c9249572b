//! What a call gives the indexes to do, and the credit for that.
//!
//! An index takes new words far more slowly than the log takes their bytes, and a search waits for
//! all that came before it. So a call that changes searchable attributes first pays for its terms,
//! with credit that follows the indexes' queue. Other calls never wait for an index.
//!
//! Unlike other credit this is never unlimited: in the time that news of a queue takes, a gateway
//! could let in many seconds of work. It starts at a rate that any index can take, and grows.

use std::time::Duration;

use meridian_model::api::Call;
use meridian_model::{
    Attributes, Cluster, Edit, Instant, Peer, Shard, StoreKind, ValueRef, WriteTarget, words,
};
use meridian_protocol::credit::{self, Credit};

/// Calls of one kind and size, which share a queue and a credit.
struct IndexClass {
    window: Duration,
    /// In terms, for the whole cluster and each index shard. It is granted whatever the queue.
    least_per_s: f64,
    /// An index can go faster, but not while it flushes or compacts, and what had been let in
    /// would then hold searches for seconds. It is shared as [`START_PER_S`] is.
    most_per_s: f64,
}

/// Light transactions, light writes, and calls of at least [`BULK_TERMS`] and [`HUGE_TERMS`].
///
/// The light ones are always granted about what a shard is planned for. So an index that lags for
/// some other reason, as when it catches up, hardly slows them.
const CLASSES: [IndexClass; 4] = [
    IndexClass { window: Duration::from_millis(400), least_per_s: 100e3, most_per_s: 500e3 },
    IndexClass { window: credit::INDEXES, least_per_s: 100e3, most_per_s: 500e3 },
    IndexClass { window: Duration::from_millis(120), least_per_s: 5e3, most_per_s: 300e3 },
    IndexClass { window: credit::HUGE_TEXTS, least_per_s: 5e3, most_per_s: 300e3 },
];
const BULK_TERMS: usize = 32;
const HUGE_TERMS: usize = 2_048;
/// About a megabyte of text, beyond which a call's cost stops growing, and the log's leaders pace it
/// no further. It then needs a permit from a hub too.
const PERMIT_TERMS: usize = 150_000;

/// Credit starts from this rate for each shard, and again after the queue has been short for `CALM`.
/// It is divided by the root of the number of gateways, since one may have all the load.
const START_PER_S: f64 = 60e3;
const CALM: Duration = Duration::from_secs(5);
/// Each shard's recent terms fade by this factor at each heartbeat.
const FADING: f64 = 0.8;
/// A long value or word counts as one more term for each this many bytes.
const TERM_BYTES: usize = 64;
/// Text that is copied is not seen, so its words are estimated from the transaction's cost.
const COPIED_TERMS: usize = 128;
const COST_PER_WORD: usize = 96;

/// The terms that a call adds to the indexes. Removing an attribute counts as one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct IndexWork {
    terms: usize,
    copies_text: bool,
    is_transaction: bool,
    /// Where most of them go, as far as that is known.
    shard: Shard,
    /// The largest class that it has been admitted to.
    paid: Option<usize>,
    pub(super) has_permit: bool,
}

impl IndexWork {
    pub(super) fn of(call: &Call, cluster: &Cluster) -> Self {
        let (mut work, attributes) = (Self::default(), cluster.attributes());
        match call {
            Call::Write { .. } | Call::Writes { .. } => {
                let changes = call.plain_writes().flat_map(|(.., changes)| changes.iter());
                changes.for_each(|(name, value)| work.add(attributes, name, value));
                if let Some((_, entity, _)) = call.plain_writes().next().filter(|_| work.terms > 0)
                {
                    work.shard = cluster.shard_of(StoreKind::Index, entity);
                }
            }
            Call::Transact { transaction, .. } => {
                work.is_transaction = true;
                let mut most = 0;
                for write in &transaction.writes {
                    let before = work.terms;
                    let columns = attributes.indexed.len() + attributes.text.len();
                    work.terms += if write.remove { columns } else { 0 };
                    for (name, edit) in &write.edits {
                        let value = if let Edit::Set(it) = edit { Some(it.as_ref()) } else { None };
                        work.add(attributes, name, value);
                        work.copies_text |=
                            matches!(edit, Edit::Copy(_)) && attributes.is_text(name);
                    }
                    if let (WriteTarget::Key(key), true) =
                        (&write.target, work.terms - before > most)
                    {
                        (work.shard, most) =
                            (cluster.shard_of(StoreKind::Index, key), work.terms - before);
                    }
                }
            }
            _ => {}
        }
        work
    }

    fn add(&mut self, attributes: &Attributes, name: &str, value: Option<ValueRef<'_>>) {
        let is_text = attributes.is_text(name);
        if is_text || attributes.is_indexed(name) {
            self.terms += 1 + value.map_or(0, ValueRef::size) / TERM_BYTES;
        }
        if let (Some(ValueRef::String(text)), true) = (value, is_text) {
            self.terms += words::estimate(text).saturating_sub(1);
        }
    }

    pub(super) fn needs_permit(self) -> bool {
        self.terms >= PERMIT_TERMS && !self.has_permit
    }

    /// Its class and its price, unless it has nothing to pay. `cost` is the call's, so far.
    pub(super) fn unpaid(self, cost: usize) -> Option<(usize, usize)> {
        let copied = if self.copies_text { COPIED_TERMS + cost / COST_PER_WORD } else { 0 };
        let terms = self.terms + copied;
        let class = match terms {
            0 => return None,
            1..BULK_TERMS => usize::from(!self.is_transaction),
            BULK_TERMS..HUGE_TERMS => 2,
            HUGE_TERMS.. => 3,
        };
        (self.paid < Some(class)).then_some((class, terms))
    }
}

/// Sets the rates of one gateway's classes.
pub(super) struct IndexPacer {
    /// By class and shard, the terms admitted lately. Load that favours one shard gets one shard's rates.
    recent: [Vec<f64>; CLASSES.len()],
    gateways: f64,
    /// When the queue was last too long for any class.
    congested: Option<Instant>,
}

impl IndexPacer {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let gateways = cluster.peers().filter(|peer| matches!(peer, Peer::Gateway { .. })).count();
        let shards = cluster.shards(StoreKind::Index).len();
        Self {
            recent: CLASSES.map(|_| vec![0.0; shards]),
            gateways: gateways as f64,
            congested: None,
        }
    }

    pub(super) fn configure(&mut self, cluster: &Cluster) {
        let shards = cluster.shards(StoreKind::Index).len();
        self.recent.iter_mut().for_each(|recent| recent.resize(shards, 0.0));
    }

    pub(super) fn windows() -> [Duration; CLASSES.len()] {
        CLASSES.map(|class| class.window)
    }

    pub(super) fn admit(&mut self, work: &mut IndexWork, class: usize, price: usize) {
        work.paid = Some(class);
        // A set's shards are numbered consecutively.
        let shards = self.recent[class].len();
        self.recent[class][work.shard.index() % shards] += price as f64;
    }

    /// With no `queue`, as in a region that is cut off, credit does not grow: the indexes will be
    /// given those writes later, all together.
    pub(super) fn renew<'a>(
        &mut self,
        now: Instant,
        queue: Option<Duration>,
        credits: impl Iterator<Item = &'a mut Credit>,
    ) {
        if queue.is_some_and(|queue| CLASSES.iter().any(|class| queue > class.window)) {
            self.congested = Some(now);
        }
        let is_calm = self.congested.is_none_or(|at| now - at >= CALM);
        for ((credit, class), recent) in credits.zip(&CLASSES).zip(&mut self.recent) {
            recent.iter_mut().for_each(|terms| *terms = *terms * FADING + 1.0);
            let shards = recent.iter().sum::<f64>() / recent.iter().copied().fold(1.0, f64::max);
            let share = shards / self.gateways.sqrt();
            let start = if is_calm { START_PER_S * share } else { 0.0 };
            let least = class.least_per_s * shards / self.gateways;
            credit.renew(now, queue.unwrap_or(CALM), least);
            credit.raise_to(least.max(start));
            credit.lower_to(class.most_per_s * share);
        }
    }
}
