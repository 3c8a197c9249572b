//! Works out what the screens must be asked about a fold, and collects their answers.

use std::collections::BTreeMap;
use std::convert::Infallible;

use meridian_log::{Case, Docket};
use meridian_model::{
    Cluster, FieldRef, Key, Position, Read, Selection, Stripe, Transaction, Value, cost,
};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{Evidence, Layout, Mark, Motion};
use meridian_protocol::{Findings, Probe, Touch};

use crate::WriteFilter;
use crate::allowance::Allowance;

/// Which of a transaction's dependencies a probe is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    Read(usize),
    /// The inputs of one entity, by the first of them.
    Inputs(usize),
}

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
        for_each_plain_read(&docket, horizon, cluster, |_, _, entity, _, after| {
            let stripe = cluster.stripe_of(entity);
            must_ask[stripe.index()] |= filter.may_be_written(stripe, entity, after);
        });
        let unanswered = Vec::from_iter(cluster.stripes().filter(|it| must_ask[it.index()]));
        // A stripe is asked everything or nothing. Findings name probes by their place in the list,
        // and may be a late answer to this judge's earlier self, whose filter knew something else.
        let mut inquiries = vec![Inquiry::default(); must_ask.len()];
        if !unanswered.is_empty() {
            for_each_plain_read(
                &docket,
                horizon,
                cluster,
                |case, owner, entity, attributes, after| {
                    let stripe = cluster.stripe_of(entity).index();
                    if must_ask[stripe] {
                        let (entity, attributes) = (entity.clone(), attributes.clone());
                        let (before, budget) = (case.position, case.proposal.budget);
                        inquiries[stripe].probes.push(Probe {
                            entity,
                            attributes,
                            after,
                            before,
                            budget,
                        });
                        inquiries[stripe].owners.push(owner);
                    }
                },
            );
        }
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

/// Visits whatever a fold's transactions depend on that a plain write could have touched: its case,
/// the case's index and its need, its entity and attributes, and the position after which a write would matter.
fn for_each_plain_read(
    docket: &Docket,
    horizon: Mark,
    cluster: &Cluster,
    mut visit: impl FnMut(&Case, (usize, Need), &Key, &Selection, Position),
) {
    for (at, case) in docket.cases().enumerate() {
        let Motion::Transact { transaction, evidence } = &case.proposal.motion else { continue };
        let needs = Needs::of(transaction, evidence.as_ref());
        if needs.base().is_some_and(|base| base < horizon.position) {
            continue;
        }
        let Ok(()) = needs.try_each::<Infallible>(|need, entity, attributes, after| {
            if !cluster.attributes().are_transactional(attributes) {
                visit(&case, (at, need), entity, attributes, after);
            }
            Ok(())
        });
    }
}

/// What a transaction depends on, and from which position the log must be searched for each.
pub(crate) struct Needs<'a> {
    pub transaction: &'a Transaction,
    pub evidence: Option<&'a Evidence>,
    pub inputs: Vec<FieldRef<'a>>,
}

impl<'a> Needs<'a> {
    pub(crate) fn of(transaction: &'a Transaction, evidence: Option<&'a Evidence>) -> Self {
        Self { transaction, evidence, inputs: transaction.inputs() }
    }

    /// A read that the gateway re-checked is good up to its evidence.
    fn checked_through(&self, read: &Read) -> Position {
        let rechecked = self.evidence.filter(|evidence| evidence.overtaken.is_some());
        rechecked.map_or(read.position, |evidence| evidence.position.max(read.position))
    }

    fn inputs_at(&self) -> Option<Position> {
        self.evidence.filter(|_| !self.inputs.is_empty()).map(|evidence| evidence.position)
    }

    /// The furthest back that it reaches; `None` if it depends on nothing.
    pub(crate) fn base(&self) -> Option<Position> {
        let reads = self.transaction.reads.iter().map(|read| self.checked_through(read));
        reads.chain(self.inputs_at()).min()
    }

    pub(crate) fn try_each<E>(
        &self,
        mut visit: impl FnMut(Need, &Key, &Selection, Position) -> Result<(), E>,
    ) -> Result<(), E> {
        for (at, read) in self.transaction.reads.iter().enumerate() {
            if at == 1 && Bug::IgnoreRead.is_planted() {
                continue;
            }
            visit(Need::Read(at), &read.entity, &read.attributes, self.checked_through(read))?;
        }
        let Some(after) = self.inputs_at() else { return Ok(()) };
        let mut first = 0;
        for fields in self.inputs.chunk_by(|a, b| a.entity == b.entity) {
            let names = Selection::only(fields.iter().map(|field| field.attribute.clone()));
            visit(Need::Inputs(first), fields[0].entity, &names, after)?;
            first += fields.len();
        }
        Ok(())
    }
}
