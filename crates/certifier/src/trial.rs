//! Works out what the screens must be asked about a fold, and collects their answers.

use std::collections::BTreeSet;

use meridian_log::Docket;
use meridian_model::{Cluster, Field, Key, Position, Read, Selection, Stripe, Transaction, Value};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{Evidence, Layout, Mark, Motion};
use meridian_protocol::{Findings, Probe, Touch};

/// Which of a transaction's dependencies a probe is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    Read(usize),
    Input(usize),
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
    /// The cases that a screen could not afford to answer for.
    pub(crate) withheld: BTreeSet<usize>,
}

impl Trial {
    pub fn new(docket: Docket, horizon: Mark, cluster: &Cluster) -> Self {
        let mut inquiries = vec![Inquiry::default(); cluster.stripes().len()];
        for (at, case) in docket.cases.iter().enumerate() {
            let Motion::Transact { transaction, evidence } = &case.proposal.motion else {
                continue;
            };
            let needs = Needs::of(transaction, evidence.as_ref());
            if needs.base().is_some_and(|base| base < horizon.position) {
                continue;
            }
            needs.each(|need, entity, attributes, after| {
                if !cluster.attributes().are_transactional(attributes) {
                    let (entity, attributes) = (entity.clone(), attributes.clone());
                    let Inquiry { probes, owners } =
                        &mut inquiries[cluster.stripe_of(&entity).index()];
                    probes.push(Probe { entity, attributes, after, before: case.position });
                    owners.push((at, need));
                }
            });
        }
        let unanswered =
            cluster.stripes().filter(|s| !inquiries[s.index()].probes.is_empty()).collect();
        Self {
            docket,
            horizon,
            inquiries,
            unanswered,
            touches: Vec::new(),
            found_bytes: 0,
            withheld: BTreeSet::new(),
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

    pub fn probes(&self, stripe: Stripe) -> &[Probe] {
        &self.inquiries[stripe.index()].probes
    }

    /// Takes the first answer from any of a stripe's screens.
    pub fn answer(&mut self, stripe: Stripe, Findings { touches, withheld }: Findings) {
        let Some(at) = self.unanswered.iter().position(|asked| *asked == stripe) else { return };
        self.unanswered.remove(at);
        let owners = &self.inquiries[stripe.index()].owners;
        let withheld = withheld.into_iter().filter_map(|probe| owners.get(probe as usize));
        self.withheld.extend(withheld.map(|(case, _)| *case));
        for (probe, touch) in touches {
            let value = touch.value.as_ref().map_or(0, Value::size);
            self.found_bytes += meridian_model::cost::PART + touch.attribute.len() + value;
            self.touches
                .extend(owners.get(probe as usize).map(|(case, need)| (*case, *need, touch)));
        }
    }
}

/// What a transaction depends on, and from which position the log must be searched for each.
pub(crate) struct Needs<'a> {
    pub transaction: &'a Transaction,
    pub evidence: Option<&'a Evidence>,
    pub inputs: Vec<Field>,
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

    pub(crate) fn each(&self, mut visit: impl FnMut(Need, &Key, &Selection, Position)) {
        for (at, read) in self.transaction.reads.iter().enumerate() {
            if at == 1 && Bug::IgnoreRead.is_planted() {
                continue;
            }
            visit(Need::Read(at), &read.entity, &read.attributes, self.checked_through(read));
        }
        let Some(after) = self.inputs_at() else { return };
        for (at, Field { entity, attribute }) in self.inputs.iter().enumerate() {
            visit(Need::Input(at), entity, &Selection::only([attribute.clone()]), after);
        }
    }
}
