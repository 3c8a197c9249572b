//! Works out what the screens must be asked about a fold, and collects their answers.

use std::collections::BTreeMap;

use meridian_log::{PositionedProposal, ProposalBatch};
use meridian_model::{Cluster, Stripe, Value, cost};
use meridian_protocol::dependencies::{Dependencies, DependencyKind};
use meridian_protocol::records::{Command, FoldLayout, Watermark};
use meridian_protocol::{ConflictProbe, LastWrite, ProbeResults};

use crate::WriteFilter;
use crate::budget::TransactionBudget;

#[derive(Clone, Debug, Default)]
struct StripeProbes {
    probes: Vec<ConflictProbe>,
    /// The case and the need behind each probe.
    owners: Vec<(usize, DependencyKind)>,
}

/// One fold, with the questions that its transactions raise for the screens.
#[derive(Debug)]
pub struct Certification {
    pub(crate) proposal_batch: ProposalBatch,
    pub(crate) horizon: Watermark,
    /// One for each stripe.
    stripe_probes: Vec<StripeProbes>,
    unanswered: Vec<Stripe>,
    pub(crate) last_writes: Vec<(usize, DependencyKind, LastWrite)>,
    found_bytes: usize,
    /// What the screens together have charged each case, if anything.
    pub(crate) charged: BTreeMap<usize, usize>,
}

impl Certification {
    /// The filter must have taken in this fold.
    pub fn new(
        proposal_batch: ProposalBatch,
        horizon: Watermark,
        cluster: &Cluster,
        filter: &WriteFilter,
    ) -> Self {
        let mut must_ask = vec![false; cluster.stripes().len()];
        for read in proposal_batch.proposals.iter().flat_map(|(.., it)| &it.plain_reads) {
            let stripe = cluster.stripe_of_bucket(read.bucket);
            must_ask[stripe.index()] |= filter.may_be_written(stripe, read.key, read.after);
        }
        // A stripe is asked everything or nothing. Findings name probes by their place in the list,
        // and may be a late answer to this certifier's earlier self, whose filter knew something
        // else.
        let mut stripe_probes = vec![StripeProbes::default(); must_ask.len()];
        let cases =
            must_ask.contains(&true).then(|| proposal_batch.positioned()).into_iter().flatten();
        for (at, PositionedProposal { position: before, proposal, .. }) in cases.enumerate() {
            let Command::Transact { transaction, pre_read } = &proposal.command else { continue };
            let needs = Dependencies::of(transaction, pre_read.as_ref());
            if needs.base().is_some_and(|base| base < horizon.position) {
                continue;
            }
            needs.for_each_plain(cluster.attributes(), |need, entity, attributes, after| {
                let (stripe, budget) = (cluster.stripe_of(entity).index(), proposal.budget);
                if must_ask[stripe] {
                    let (entity, attributes) = (entity.clone(), attributes.clone());
                    let StripeProbes { probes, owners } = &mut stripe_probes[stripe];
                    probes.push(ConflictProbe { entity, attributes, after, before, budget });
                    owners.push((at, need));
                }
            });
        }
        let is_asked = |stripe: &Stripe| !stripe_probes[stripe.index()].probes.is_empty();
        let unanswered = cluster.stripes().filter(is_asked).collect();
        Self {
            proposal_batch,
            horizon,
            stripe_probes,
            unanswered,
            last_writes: Vec::new(),
            found_bytes: 0,
            charged: BTreeMap::new(),
        }
    }

    pub fn layout(&self) -> &FoldLayout {
        &self.proposal_batch.layout
    }

    pub fn horizon(&self) -> Watermark {
        self.horizon
    }

    /// The stripes whose screens have yet to answer.
    pub fn unanswered(&self) -> &[Stripe] {
        &self.unanswered
    }

    /// Roughly the memory that the screens' answers take.
    pub fn found_bytes(&self) -> usize {
        self.found_bytes
    }

    /// Of all its transactions.
    pub fn budget(&self) -> u32 {
        self.proposal_batch.budget.try_into().unwrap_or(u32::MAX)
    }

    /// Empty for a stripe that need not be asked.
    pub fn probes(&self, stripe: Stripe) -> &[ConflictProbe] {
        &self.stripe_probes[stripe.index()].probes
    }

    /// Takes the first answer from any of a stripe's screens.
    pub fn answer(&mut self, stripe: Stripe, ProbeResults { last_writes, withheld }: ProbeResults) {
        let Some(at) = self.unanswered.iter().position(|asked| *asked == stripe) else { return };
        self.unanswered.remove(at);
        let StripeProbes { probes, owners } = &self.stripe_probes[stripe.index()];
        let mut charge = |probe: u32, bytes: usize| {
            let (case, need) = *owners.get(probe as usize)?;
            let charged = self.charged.entry(case).or_default();
            *charged = charged.saturating_add(bytes);
            let fits = TransactionBudget::new(probes[probe as usize].budget).copy(*charged).is_ok();
            fits.then_some((case, need))
        };
        for (probe, asked) in withheld {
            charge(probe, asked as usize);
        }
        // Each screen allows a case its whole budget. What they find beyond that together is not kept.
        for (probe, touch) in last_writes {
            let key = probes.get(probe as usize).map_or(0, |probe| probe.entity.len());
            let bytes =
                key + cost::attribute(&touch.attribute, touch.value.as_ref().map(Value::as_ref));
            if let Some((case, need)) = charge(probe, bytes) {
                self.found_bytes += bytes;
                self.last_writes.push((case, need, touch));
            }
        }
    }
}
