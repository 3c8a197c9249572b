use std::cell::Cell;
use std::collections::BTreeMap;

use meridian_model::{SearchRead, Transaction, Value, Write};
use meridian_protocol::dependencies::DependencyKind;
use meridian_protocol::flat::{FlatTransaction, PackedCommand};
use meridian_protocol::records::Command;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::*;

thread_local!(static STEPS: Cell<usize> = const { Cell::new(0) });

/// Each link that is loaded is a step, and each step decodes at most one name.
pub(super) fn count_step() {
    STEPS.set(STEPS.get() + 1);
}

fn steps(work: impl FnOnce()) -> usize {
    STEPS.set(0);
    work();
    STEPS.get()
}

impl RecentWrites {
    fn add(&mut self, position: Position, write: &Write) {
        self.remember(position, FlatWrite::first(&codec::encode(write)));
    }

    /// In order of attribute.
    fn find<'a>(
        &'a self,
        (entity, names, after): (&'a str, Option<&'a [&'a str]>, Position),
        budget: &mut TransactionBudget,
    ) -> Result<Vec<FoundWrite<'a>>, BudgetExceeded> {
        let (kind, mut found) = (DependencyKind::Read(0), Vec::new());
        self.search(Dependency { kind, entity, names, after }, budget, &mut |it| found.push(it))?;
        found.sort_by_key(|it| it.attribute);
        Ok(found)
    }
}

/// The slow twin of [`RecentWrites::search`]: it replays the span.
fn replayed<'a>(
    list: &'a [(Position, Write)],
    (entity, names, after): (&str, Option<&[&'a str]>, Position),
) -> Vec<FoundWrite<'a>> {
    let mut last = BTreeMap::new();
    for (position, write) in list.iter().filter(|(at, it)| after < *at && it.entity == entity) {
        match names {
            _ if !write.removed => {}
            None => last = BTreeMap::from([(None, (*position, None))]),
            Some(names) => last.extend(names.iter().map(|name| (Some(*name), (*position, None)))),
        }
        for (name, value) in write.changes.iter() {
            if names.is_none_or(|names| names.contains(&name)) {
                last.insert(Some(name), (*position, value));
            }
        }
    }
    let last = last.into_iter();
    let precedence = Precedence::Unmarked;
    last.map(|(attribute, (position, value))| FoundWrite { attribute, position, value, precedence })
        .collect()
}

/// Some are prefixes of others, and some are not ASCII.
fn random_names(rng: &mut Pcg64Mcg) -> Vec<String> {
    let (odds, stems) = (rng.random_range(2..20), ["a", "é"]);
    let all = (1..=64).step_by(7).flat_map(|length| stems.map(|stem| stem.repeat(length)));
    all.filter(|_| rng.random_ratio(1, odds)).collect()
}

fn random_write(rng: &mut Pcg64Mcg, entity: &str) -> Write {
    let names = random_names(rng);
    let values = Vec::from_iter(names.iter().map(|_| match rng.random_range(0..400) {
        0 => Some(Value::from(&*"x".repeat(70_000))),
        1..100 => None,
        100..200 => Some(Value::Integer(rng.random())),
        length => Some(Value::from(&*"v".repeat(length - 200))),
    }));
    let changes = names.iter().zip(values.iter().map(|it| it.as_ref().map(Value::as_ref)));
    Write { entity: entity.into(), removed: rng.random_ratio(1, 8), changes: changes.collect() }
}

/// With no bits of the hash, all entities and fields collide, tags included.
#[test]
fn it_agrees_with_a_list_through_forgetting() {
    for (hash_bits, entities) in [(0, 40), (15, 3), (u64::MAX, 30), (u64::MAX, 3_000)] {
        let mut rng = Pcg64Mcg::seed_from_u64(entities);
        let mut recent = RecentWrites { hash_bits, ..RecentWrites::default() };
        let (mut list, mut last) = (Vec::<(Position, Write)>::new(), Position::ZERO);
        for _ in 0..60_000 {
            let entity = format!("e{}", rng.random_range(0..entities));
            let reach = [10, 300, 6_000][rng.random_range(0..3)];
            let mut back = |most| Position(last.0.saturating_sub(rng.random_range(0..most)));
            let (after, far) = (back(reach), back(reach * 3 / 2));
            match rng.random_range(0..4_000) {
                roll @ 0..4 => {
                    let through = if roll == 0 { last } else { far };
                    recent.forget_through(through);
                    list.retain(|(position, _)| *position > through);
                }
                4..1_000 => {
                    let names = [random_names(&mut rng), random_names(&mut rng)].concat();
                    let names = Vec::from_iter(names.iter().map(String::as_str));
                    let read = (&*entity, rng.random::<bool>().then_some(&names[..]), after);
                    let found = recent.find(read, &mut TransactionBudget::new(!0));
                    assert_eq!(found.unwrap(), replayed(&list, read));
                    let since = replayed(&list, (&entity, Some(&["a"]), after));
                    let is_written = recent.is_written_from(&Field::new(entity, "a"), after.next());
                    assert_eq!(is_written, !since.is_empty());
                }
                _ => {
                    // A transaction writes several entities at one position.
                    let mut there = list.iter().rev().take_while(|(position, _)| *position == last);
                    if there.any(|(_, it)| it.entity == entity) || rng.random_ratio(3, 4) {
                        last += rng.random_range(1..3);
                    }
                    let write = random_write(&mut rng, &entity);
                    recent.add(last, &write);
                    list.push((last, write));
                }
            }
        }
    }
}

/// One index has been rebuilt from the horizon. The other reaches further back, and has another hash.
#[test]
fn a_search_is_charged_alike_whatever_else_its_index_holds() {
    let (mut rng, mut rebuilt) = (Pcg64Mcg::seed_from_u64(1), RecentWrites::default());
    let mut long = RecentWrites { hash_bits: 1, ..RecentWrites::default() };
    for position in (1..600).map(Position) {
        let write = random_write(&mut rng, ["e", "other"][position.0 as usize % 2]);
        if write.entity == "e" && position.0 > 400 {
            rebuilt.add(position, &write);
        }
        long.add(position, &write);
    }
    for _ in 0..2_000 {
        let (names, after) = (random_names(&mut rng), Position(rng.random_range(400..600)));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let read = ("e", rng.random::<bool>().then_some(&names[..]), after);
        let [a, b] = [&rebuilt, &long].map(|recent| {
            let mut budget = TransactionBudget::new(500);
            format!("{:?} {budget:?}", recent.find(read, &mut budget))
        });
        assert_eq!(a, b);
    }
}

/// Every hub does the first for each rejection, and no budget pays for it.
#[test]
fn finding_a_field_takes_few_steps_however_much_else_its_entity_has_taken() {
    let write = |names: std::ops::Range<usize>| {
        let changes = names.map(|name| (name.to_string(), Some(ValueRef::Integer(1)))).collect();
        Write { entity: "e".into(), removed: false, changes }
    };
    let mut recent = RecentWrites::default();
    recent.add(Position(1), &write(0..26_000));
    (2..700).for_each(|at| recent.add(Position(at), &write(at as usize..at as usize + 1)));
    for (name, is_written) in [("25999", true), ("idle", false)] {
        let field = Field::new("e", name);
        let hint = steps(|| assert_eq!(recent.is_written_from(&field, Position(1)), is_written));
        let search = steps(|| {
            let (names, mut budget) = ([name], TransactionBudget::new(0));
            let found = recent.find(("e", Some(&names), Position::ZERO), &mut budget);
            assert_eq!(found.unwrap().len(), usize::from(is_written));
        });
        assert!(hint < 100 && search < 100, "{hint} and {search} steps");
    }
}

/// A search is charged for the key and the value of each write that it finds, and for nothing else.
#[test]
fn finding_a_value_takes_few_steps_however_much_else_its_write_has_set() {
    let names = (0..26_000).map(|name| name.to_string()).chain(["vessel".into()]);
    let changes = names.map(|name| (name, Some(ValueRef::Integer(1)))).collect();
    let mut recent = RecentWrites::default();
    recent.add(Position(1), &Write { entity: "e".into(), removed: false, changes });
    let search = SearchRead::new("vessel".into(), Value::Integer(1), Position::ZERO, Vec::new());
    let transaction = Transaction { searches: vec![search], ..Transaction::default() };
    let command = PackedCommand(codec::encode(&Command::Transact { transaction, pre_read: None }));
    let mut rows = FlatTransaction::default();
    command.read(&mut rows).unwrap();
    let search = rows.searches.remove(0);
    recent.index_values(&search);
    let taken = steps(|| {
        recent.index_values(&search);
        let found = recent.given_value(&search, &mut TransactionBudget::new(0));
        assert_eq!(found.unwrap(), ["e"].into());
    });
    assert!(taken < 100, "{taken} steps");
}
