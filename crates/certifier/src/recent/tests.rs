use std::cell::Cell;

use meridian_model::Value;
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

/// The slow twin of [`RecentSearch::last_writes`]: it replays the span.
fn replayed(
    list: &[(Position, Write)],
    entity: &str,
    selection: &Selection,
    (after, before): (Position, Position),
) -> LastWrites {
    let (mut last, mut removed_at) = (BTreeMap::new(), None);
    let span = list.iter().filter(|(at, it)| after < *at && *at < before && it.entity == entity);
    for (position, write) in span {
        match selection {
            _ if !write.removed => {}
            Selection::All => (last, removed_at) = (BTreeMap::new(), Some(*position)),
            Selection::Only(names) => {
                last.extend(names.iter().map(|name| (name.clone(), (*position, None))));
            }
        }
        for (name, value) in write.changes.iter() {
            if !matches!(selection, Selection::Only(names) if !names.contains(&name.into())) {
                last.insert(name.into(), (*position, value.map(ValueRef::to_owned)));
            }
        }
    }
    let last = last.into_iter();
    let last = last.map(|(attribute, (position, value))| LastWrite { attribute, position, value });
    LastWrites { attributes: last.collect(), removed_at }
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

/// With one chain, all entities collide, and the tags of some fields do too.
#[test]
fn it_agrees_with_a_list_through_forgetting() {
    for (chains, entities) in [(1, 40), (16, 3), (CHAINS, 30), (CHAINS, 3_000)] {
        let (mut rng, mut recent) =
            (Pcg64Mcg::seed_from_u64(entities), RecentWrites::with_chains(chains));
        let (mut list, mut last) = (Vec::<(Position, Write)>::new(), Position::ZERO);
        for _ in 0..60_000 {
            let entity = format!("e{}", rng.random_range(0..entities));
            let reach = [10, 300, 6_000][rng.random_range(0..3)];
            let mut back = |most| Position(last.0.saturating_sub(rng.random_range(0..most)));
            let (near, far) = (back(reach / 5), back(reach * 3 / 2));
            let (after, before) = (back(reach), back(reach / 3).next());
            match rng.random_range(0..2_000) {
                3 => {
                    recent.forget_through(far);
                    list.retain(|(position, _)| *position > far);
                }
                4..200 => {
                    let mut search = recent.search();
                    for before in [before, before, near.next().min(before)] {
                        let mut names = random_names(&mut rng);
                        names.extend(random_names(&mut rng));
                        let selection =
                            if rng.random() { Selection::All } else { Selection::only(names) };
                        let (span, mut budget) = ((after, before), TransactionBudget::new(!0));
                        let mut found =
                            search.last_writes(&entity, &selection, span, &mut budget).unwrap();
                        found.attributes.sort_by(|a, b| a.attribute.cmp(&b.attribute));
                        assert_eq!(found, replayed(&list, &entity, &selection, span));
                    }
                    let since =
                        replayed(&list, &entity, &Selection::only(["a"]), (after, last + 1));
                    let is_written = recent.is_written_from(&Field::new(entity, "a"), after.next());
                    assert_eq!(is_written, !since.attributes.is_empty());
                }
                _ => {
                    // A transaction writes several entities at one position.
                    let mut there = list.iter().rev().take_while(|(position, _)| *position == last);
                    if there.any(|(_, it)| it.entity == entity) || rng.random_ratio(3, 4) {
                        last += rng.random_range(1..3);
                    }
                    let write = random_write(&mut rng, &entity);
                    recent.remember(last, write.clone());
                    list.push((last, write));
                }
            }
        }
    }
}

/// One index has been rebuilt from the horizon. The other reaches further back and further on, and
/// has another hash.
#[test]
fn a_search_is_charged_alike_whatever_else_its_index_holds() {
    let mut rng = Pcg64Mcg::seed_from_u64(1);
    let (mut rebuilt, mut long) = (RecentWrites::default(), RecentWrites::with_chains(2));
    for position in (1..1_000).map(Position) {
        let write = random_write(&mut rng, ["e", "other"][position.0 as usize % 2]);
        if write.entity == "e" && (401..600).contains(&position.0) {
            rebuilt.remember(position, write.clone());
        }
        long.remember(position, write);
    }
    for _ in 0..2_000 {
        let names = random_names(&mut rng);
        let selection = if rng.random() { Selection::All } else { Selection::only(names) };
        let [after, before] = [400..600, 500..601].map(|range| Position(rng.random_range(range)));
        let [a, b] = [&rebuilt, &long].map(|recent| {
            let mut budget = TransactionBudget::new(500);
            let found = recent.search().last_writes("e", &selection, (after, before), &mut budget);
            format!("{found:?} {budget:?}")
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
    recent.remember(Position(1), write(0..26_000));
    (2..700).for_each(|at| recent.remember(Position(at), write(at as usize..at as usize + 1)));
    for (name, is_written) in [("25999", true), ("idle", false)] {
        let field = Field::new("e", name);
        let hint = steps(|| assert_eq!(recent.is_written_from(&field, Position(1)), is_written));
        let search = steps(|| {
            let (span, mut budget) = ((Position::ZERO, Position(700)), TransactionBudget::new(0));
            let found =
                recent.search().last_writes("e", &Selection::only([name]), span, &mut budget);
            assert_eq!(found.unwrap().attributes.len(), usize::from(is_written));
        });
        assert!(hint < 100 && search < 100, "{hint} and {search} steps");
    }
}
