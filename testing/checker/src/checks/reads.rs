//! A read equals the state at its position, in values and versions.

use meridian_model::query::EntityState;
use meridian_model::{Mark, Position, Selection, Value, ValueRef};

use crate::findings::{BreachCollector, breach};
use crate::rebuild::log::{EntityHistory, RebuiltLog};
use crate::rebuild::timeline::{UnplacedWrites, WHOLE};
use crate::record::FrameOffset;

pub(crate) fn check(log: &RebuiltLog<'_>, reads: &[FrameOffset], findings: &BreachCollector) {
    for &offset in reads {
        let frame = log.record.frame(offset);
        let (mut body, at) = (frame.body, frame.position().expect("it was answered"));
        let asked: Vec<(&str, Selection)> = body.take();
        let (read, mut sure) = (ReadCheck { offset, at, findings }, true);
        for ((key, selection), (_, given)) in asked.iter().zip(body.items::<(&str, EntityState)>())
        {
            sure &= read.check(&log.entity(key), selection, &given.1);
        }
        findings.note_certainty(sure, |tally| &mut tally.reads);
    }
}

pub(crate) struct ReadCheck<'a> {
    pub offset: FrameOffset,
    pub at: Position,
    pub findings: &'a BreachCollector,
}

impl ReadCheck<'_> {
    /// Returns whether nothing in it was in doubt.
    pub(crate) fn check(
        &self,
        entity: &EntityHistory<'_>,
        asked: &Selection,
        got: &EntityState,
    ) -> bool {
        let (key, findings) = (entity.key, self.findings);
        let names = match asked {
            Selection::All => entity.names(),
            Selection::Only(names) => names.iter().map(|name| name.as_str()).collect(),
        };
        for (index, cell) in got.cells.iter().enumerate() {
            let repeated = got.cells[..index].iter().any(|it| it.attribute == cell.attribute);
            if repeated || !names.contains(&cell.attribute.as_str()) {
                breach!(findings, WrongRead, [self.offset], "{key} should not have {cell:?}");
            }
        }
        if let Some(removed_at) = got.removed_at {
            self.check_cell(entity, WHOLE, Some((removed_at, None, None)));
        }
        names.iter().fold(true, |sure, name| {
            let cell = got.cells.iter().find(|cell| cell.attribute == name);
            self.check_cell(entity, name, cell.map(|it| (it.version, it.value.as_ref(), it.mark)))
                && sure
        })
    }

    /// A store may forget a removal, so an absent attribute need not come with a version.
    fn check_cell(
        &self,
        entity: &EntityHistory<'_>,
        name: &str,
        got: Option<(Position, Option<&Value>, Option<Mark>)>,
    ) -> bool {
        let (version, value) = entity.cell(name, self.at);
        let got_version = got.map(|(version, ..)| version);
        let got_value = got.and_then(|(_, value, _)| value).map(Value::as_ref);
        let mark = entity.standing(name, version).mark;
        if got_value == value && got.is_none_or(|(at, _, its)| (at, its) == (version, mark)) {
            return entity.is_sure(name, self.at);
        }
        // Only a write in doubt can excuse it: one with that value, that could be at that version.
        let (after, through) = got_version.map_or((version, self.at), |it| (it.previous(), it));
        let could_be_last = |is_fit: &dyn Fn(&UnplacedWrites) -> bool| {
            version <= after
                && through <= self.at
                && entity.unplaced_in(name, after, through).any(is_fit)
        };
        // If that write or the last placed one may have lost, the value may be an earlier write's.
        let may_have_lost = could_be_last(&|unplaced| unplaced.may_lose)
            || (got_version.is_none_or(|got| got == version)
                && entity.matters_after(name, self.at) < version);
        let excused = could_be_last(&|unplaced| unplaced.admits(got_value))
            || (may_have_lost && self.could_stand(entity, name, got_value));
        if !excused {
            breach!(
                self.findings,
                WrongRead,
                entity.involving(self.offset, version),
                "{}.{name} is {value:?} since {version}, with mark {mark:?}, but read as {got:?}",
                entity.key
            );
        }
        !excused
    }

    /// Whether the writes in doubt could lie so that this value has beaten the others.
    fn could_stand(
        &self,
        entity: &EntityHistory<'_>,
        name: &str,
        value: Option<ValueRef<'_>>,
    ) -> bool {
        let since = entity.matters_after(name, self.at);
        let versions = entity.versions(name).iter().filter(|it| (since..=self.at).contains(it));
        let is_placed = || versions.clone().any(|it| entity.left_by(name, *it, self.at) == value);
        entity.unplaced_in(name, since, self.at).any(|unplaced| {
            // A placed write that lost could have won only if something cleared the mark first.
            unplaced.admits(value)
                || entity.cell(name, self.at).1 == value
                || (unplaced.may_override && is_placed())
        })
    }
}
