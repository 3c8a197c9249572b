//! Works out what the screens must be asked about a fold, and collects their answers.

use std::collections::BTreeMap;

use meridian_log::{Case, Docket};
use meridian_model::{Cluster, Stripe, Value, cost};
use meridian_protocol::needs::{Need, Needs};
use meridian_protocol::records::{Layout, Mark, Motion};
use meridian_protocol::{Findings, Probe, Touch};

use crate::WriteFilter;
use crate::allowance::Allowance;

#[derive(Clone, Debug, Default)]
struct Inquiry {
    probes: Vec<Probe>,
    /// The case and the need behind each probe.
    owners: Vec<(usize, Need)>,
}

/// One fold, with the questions that its transactions raise for the screens.
#[derive(Debug)]
pub struct Trial {
    pub(crate) docket: Docket,
    pub(crate) horizon: Mark,
    /// One for each stripe.
    inquiries: Vec<Inquiry>,
    unanswered: Vec<Stripe>,
    pub(crate) touches: Vec<(usize, Need, Touch)>,
    found_bytes: usize,
    /// What the screens together have charged each case, if anything.
    pub(crate) charged: BTreeMap<usize, usize>,
}

impl Trial {
    /// The filter must have taken in this fold.
    pub fn new(docket: Docket, horizon: Mark, cluster: &Cluster, filter: &WriteFilter) -> Self {
        let mut must_ask = vec![false; cluster.stripes().len()];
        for read in docket.proposals.iter().flat_map(|(.., it)| &it.plain_reads) {
            let stripe = cluster.stripe_of_bucket(read.bucket);
            must_ask[stripe.index()] |= filter.may_be_written(stripe, read.key, read.after);
        }
        // A stripe is asked everything or nothing. Findings name probes by their place in the list,
        // and may be a late answer to this judge's earlier self, whose filter knew something else.
        let mut inquiries = vec![Inquiry::default(); must_ask.len()];
        let cases = must_ask.contains(&true).then(|| docket.cases()).into_iter().flatten();
        for (at, Case { position: before, proposal, .. }) in cases.enumerate() {
            let Motion::Transact { transaction, evidence } = &proposal.motion else { continue };
            let needs = Needs::of(transaction, evidence.as_ref());
            if needs.base().is_some_and(|base| base < horizon.position) {
                continue;
            }
            needs.for_each_plain(cluster.attributes(), |need, entity, attributes, after| {
                let (stripe, budget) = (cluster.stripe_of(entity).index(), proposal.budget);
                if must_ask[stripe] {
                    let (entity, attributes) = (entity.clone(), attributes.clone());
                    let Inquiry { probes, owners } = &mut inquiries[stripe];
                    probes.push(Probe { entity, attributes, after, before, budget });
                    owners.push((at, need));
                }
            });
        }
        let is_asked = |stripe: &Stripe| !inquiries[stripe.index()].probes.is_empty();
        let unanswered = cluster.stripes().filter(is_asked).collect();
        Self {
            docket,
            horizon,
            inquiries,
            unanswered,
            touches: Vec::new(),
            found_bytes: 0,
            charged: BTreeMap::new(),
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.docket.layout
    }

    pub fn horizon(&self) -> Mark {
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
        self.docket.budget.try_into().unwrap_or(u32::MAX)
    }

    /// Empty for a stripe that need not be asked.
    pub fn probes(&self, stripe: Stripe) -> &[Probe] {
        &self.inquiries[stripe.index()].probes
    }

    /// Takes the first answer from any of a stripe's screens.
    pub fn answer(&mut self, stripe: Stripe, Findings { touches, withheld }: Findings) {
        let Some(at) = self.unanswered.iter().position(|asked| *asked == stripe) else { return };
        self.unanswered.remove(at);
        let Inquiry { probes, owners } = &self.inquiries[stripe.index()];
        let mut charge = |probe: u32, bytes: usize| {
            let (case, need) = *owners.get(probe as usize)?;
            let charged = self.charged.entry(case).or_default();
            *charged = charged.saturating_add(bytes);
            let fits = Allowance::new(probes[probe as usize].budget).copy(*charged).is_ok();
            fits.then_some((case, need))
        };
        for (probe, asked) in withheld {
            charge(probe, asked as usize);
        }
        // Each screen allows a case its whole budget. What they find beyond that together is not kept.
        for (probe, touch) in touches {
            let key = probes.get(probe as usize).map_or(0, |probe| probe.entity.len());
            let bytes =
                key + cost::attribute(&touch.attribute, touch.value.as_ref().map(Value::as_ref));
            if let Some((case, need)) = charge(probe, bytes) {
                self.found_bytes += bytes;
                self.touches.push((case, need, touch));
            }
        }
    }
}
