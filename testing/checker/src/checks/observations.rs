//! What one partition knows that bears on a verdict. The slice combines all partitions' and checks
//! it.

use meridian_model::{Conflict, Field, Outcome, Position, Selection, Transaction, Value};

use crate::facts::{Fact, FactWriter, Observations, VerdictCase};
use crate::findings::BreachCollector;
use crate::rebuild::log::RebuiltLog;
use crate::rebuild::timeline::WHOLE;
use crate::rebuild::transactions::{RebuiltTransactions, id_of, outcome_of, transaction_of};
use crate::record::RequestIdRef;
use crate::rules;

pub(crate) fn give(
    log: &RebuiltLog<'_>,
    transactions: &RebuiltTransactions,
    findings: &BreachCollector,
    facts: &mut FactWriter<'_>,
) {
    let partition = log.timelines.partition;
    for (position, attempt) in &transactions.decided {
        let first = log.record.frame(attempt.request.first);
        let outcome = attempt.request.answer.and_then(|it| outcome_of(&log.record.frame(it)));
        let transaction = transaction_of(&first);
        let entities = rules::entities(&transaction);

        let observer =
            ObservationSource { log, last: position.previous(), transaction: &transaction };
        let mut observations = observer.observe(outcome.as_ref());
        observations.entities = entities.iter().filter(|key| partition.holds(key)).count();
        facts.emit(*position, &first.head, &Fact::Observations(observations));

        // Its home partition may not have seen the event that placed it, so every partition that
        // did reports.
        if partition.holds(&entities[0]) || outcome.is_none() {
            let mut placed = attempt.request.placed().expect("it was decided");
            placed.is_repeated = outcome.is_none();
            placed.check(&log.record, findings, facts);
            let id = id_of(&log.record, first.offset).map(RequestIdRef::to_owned);
            let case = Box::new(VerdictCase { id, transaction, outcome });
            facts.emit(*position, &first.head, &Fact::Case(case));
        }
    }
}

struct ObservationSource<'a> {
    log: &'a RebuiltLog<'a>,
    /// The position before the verdict's.
    last: Position,
    transaction: &'a Transaction,
}

impl ObservationSource<'_> {
    fn observe(&self, outcome: Option<&Outcome>) -> Observations {
        let (partition, mut observations) = (self.log.timelines.partition, Observations::default());
        for read in self.transaction.reads.iter().filter(|read| partition.holds(&read.entity)) {
            let entity = self.log.entity(&read.entity);
            let names = match &read.attributes {
                Selection::All => [entity.names(), vec![WHOLE]].concat(),
                Selection::Only(names) => names.iter().map(|name| name.as_str()).collect(),
            };
            for name in names {
                let version = entity.version(name, self.last);
                if version > read.position {
                    let value = entity.cell(name, self.last).1.map(|value| value.to_owned());
                    observations.overtaken.insert(Field::new(entity.key, name), (version, value));
                    observations.may_have_lost |= entity.matters_after(name, self.last) < version;
                }
                let mut unplaced = entity.unplaced_in(name, version.max(read.position), self.last);
                observations.is_in_doubt |= unplaced.next().is_some();
            }
        }
        for field in
            rules::needs(self.transaction).into_iter().filter(|it| partition.holds(&it.entity))
        {
            observations.needed.insert(field.clone(), self.log.look(&field, self.last));
        }
        if let Some(Outcome::Rejected { conflicts, values_omitted, .. }) = outcome {
            let excused =
                |index: &usize| self.could_be_in_doubt(&conflicts[*index], *values_omitted);
            observations.excused = (0..conflicts.len()).filter(excused).collect();
        }
        observations
    }

    /// Whether a write with no known position could be the one that `conflict` describes.
    fn could_be_in_doubt(&self, conflict: &Conflict, omitted: bool) -> bool {
        let (entity, at) = (self.log.entity(&conflict.entity), conflict.overtaken_at);
        let name = conflict.attribute.as_deref().unwrap_or(WHOLE);
        let mut reads = self.transaction.reads.iter().filter(|read| read.entity == entity.key);
        let value = conflict.value.as_ref().map(Value::as_ref);
        self.log.timelines.partition.holds(entity.key)
            && reads.any(|read| read.position < at && read.attributes.contains(name))
            && (entity.version(name, self.last).next()..=self.last).contains(&at)
            && entity
                .unplaced_in(name, at.previous(), at)
                .any(|unplaced| omitted || unplaced.admits(value))
    }
}
