//! The first step in certifying a fold: lists the probes that each stripe's screen must answer, and
//! collects the results.
//!
//! This needs no earlier verdict, so it runs for several folds at once, and while they are still
//! being voted on.

use std::collections::BTreeMap;

use meridian_log::ProposalBatch;
use meridian_model::{Cluster, Position, Selection, Stripe, Value, cost};
use meridian_protocol::dependencies::{Dependency, DependencyKind};
use meridian_protocol::flat::FlatTransaction;
use meridian_protocol::records::{FoldLayout, Watermark};
use meridian_protocol::{ConflictProbe, LastWrite, ProbeResults};

use crate::WriteFilter;
use crate::budget::TransactionBudget;

#[derive(Clone, Debug, Default)]
struct StripeProbes {
    probes: Vec<ConflictProbe>,
    /// For each probe: the index of its proposal in the fold, and the dependency that it checks.
    owners: Vec<(usize, DependencyKind)>,
}

/// A fold that is waiting to be certified, with its requests to the screens.
#[derive(Debug)]
pub struct Certification {
    pub(crate) batch: ProposalBatch,
    pub horizon: Watermark,
    /// One for each stripe.
    stripe_probes: Vec<StripeProbes>,
    unanswered: Vec<Stripe>,
    pub(crate) last_writes: Vec<(usize, DependencyKind, LastWrite)>,
    /// Roughly the memory that the screens' answers take.
    pub found_bytes: usize,
    /// By proposal index: what all the screens together have charged to its budget.
    pub(crate) charged: BTreeMap<usize, usize>,
}

impl Certification {
    /// `filter` must already include this fold.
    pub fn new(
        batch: ProposalBatch,
        horizon: Watermark,
        cluster: &Cluster,
        filter: &WriteFilter,
    ) -> Self {
        let mut must_ask = vec![false; cluster.stripes().len()];
        for read in batch.proposals.iter().flat_map(|(.., it)| &it.plain_reads) {
            let stripe = cluster.stripe_of_bucket(read.bucket);
            must_ask[stripe.index()] |= filter.may_be_written(stripe, read.key, read.after);
        }
        // A stripe is sent all of its probes or none. Results name probes by index, and may be a
        // late response to a request from before a restart, when the filter held something else.
        let mut stripe_probes = vec![StripeProbes::default(); must_ask.len()];
        if must_ask.contains(&true) {
            list_probes(
                &batch,
                horizon.position,
                cluster,
                |stripe| must_ask[stripe.index()],
                &mut stripe_probes,
            );
        }
        let is_asked = |stripe: &Stripe| !stripe_probes[stripe.index()].probes.is_empty();
        let unanswered = cluster.stripes().filter(is_asked).collect();
        let (last_writes, found_bytes, charged) = Default::default();
        Self { batch, horizon, stripe_probes, unanswered, last_writes, found_bytes, charged }
    }

    pub fn layout(&self) -> &FoldLayout {
        &self.batch.layout
    }

    /// Whether it has a verdict to make, by rules that its fold does not state.
    pub fn assumes_rules(&self) -> bool {
        self.batch.rules.is_none() && self.batch.proposals.iter().any(|(.., it)| it.count > 0)
    }

    /// The stripes whose screens have yet to answer.
    pub fn unanswered(&self) -> &[Stripe] {
        &self.unanswered
    }

    /// The sum of the transactions' budgets.
    pub fn budget(&self) -> u32 {
        self.batch.budget.try_into().unwrap_or(u32::MAX)
    }

    /// Empty for a stripe that need not be asked.
    pub fn probes(&self, stripe: Stripe) -> &[ConflictProbe] {
        &self.stripe_probes[stripe.index()].probes
    }

    /// Records the first response from any of a stripe's screens, and ignores later ones.
    pub fn answer(&mut self, stripe: Stripe, ProbeResults { last_writes, withheld }: ProbeResults) {
        let Some(at) = self.unanswered.iter().position(|asked| *asked == stripe) else { return };
        self.unanswered.remove(at);
        let StripeProbes { probes, owners } = &self.stripe_probes[stripe.index()];
        let mut charge = |probe: u32, bytes: usize| {
            let (owner, kind) = *owners.get(probe as usize)?;
            let charged = self.charged.entry(owner).or_default();
            *charged = charged.saturating_add(bytes);
            let fits = TransactionBudget::new(probes[probe as usize].budget).copy(*charged).is_ok();
            fits.then_some((owner, kind))
        };
        for (probe, asked) in withheld {
            charge(probe, asked as usize);
        }
        // Each screen allows a transaction its whole budget. Once their sum exceeds it, the rest is
        // dropped: the transaction will be denied as over budget.
        for (probe, write) in last_writes {
            let key = probes.get(probe as usize).map_or(0, |probe| probe.entity.len());
            let value = write.value.value.as_ref().map(Value::as_ref);
            let bytes = key + cost::attribute(&write.attribute, value);
            if let Some((owner, kind)) = charge(probe, bytes) {
                self.found_bytes += bytes;
                self.last_writes.push((owner, kind, write));
            }
        }
    }
}

fn list_probes(
    batch: &ProposalBatch,
    horizon: Position,
    cluster: &Cluster,
    must_ask: impl Fn(Stripe) -> bool,
    stripe_probes: &mut [StripeProbes],
) {
    let (mut transaction, mut indices) = (FlatTransaction::default(), 0..);
    for (_, positions, mut reader) in batch.blocks() {
        for (before, at) in positions.zip(&mut indices) {
            let budget = reader.next(&mut transaction).expect("it has a position").budget;
            if transaction.base().is_some_and(|base| base < horizon) {
                continue;
            }
            let plain = transaction.dependencies().filter(|it| it.is_plain(cluster.attributes()));
            for Dependency { kind, entity, names, after } in plain {
                let stripe = cluster.stripe_of(entity);
                if must_ask(stripe) {
                    let is_for_inputs = matches!(kind, DependencyKind::Inputs(_));
                    let flag = is_for_inputs.then_some(ConflictProbe::FOR_INPUTS);
                    let only = |names: &[&str]| Selection::only(names.iter().copied().chain(flag));
                    let (entity, attributes) = (entity.into(), names.map_or(Selection::All, only));
                    let StripeProbes { probes, owners } = &mut stripe_probes[stripe.index()];
                    probes.push(ConflictProbe { entity, attributes, after, before, budget });
                    owners.push((at, kind));
                }
            }
        }
    }
}
