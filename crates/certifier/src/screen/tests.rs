use std::cell::Cell;
use std::sync::Arc;

use meridian_model::api::IdempotencyKey;
use meridian_model::{RequestId, Value};
use meridian_protocol::UnpackedBatch;
use meridian_protocol::records::{Batch, BatchedWrite};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::*;

thread_local!(static STEPS: Cell<usize> = const { Cell::new(0) });

/// Each link that is followed is a step, and so is each field that is indexed or passed over.
pub(super) fn count_step() {
    STEPS.set(STEPS.get() + 1);
}

fn placed(first: Position, writes: &[(Key, Changes)]) -> PlacedBatch {
    let idempotency_key = IdempotencyKey::new(RequestId { client: "c".into(), sequence: 1 }, 0);
    let updates = writes.iter().cloned().map(|(entity, changes)| BatchedWrite {
        idempotency_key: idempotency_key.clone(),
        entity,
        changes,
    });
    let batch = Batch { updates: updates.collect(), ..Batch::default() };
    PlacedBatch { first, writes: writes.len(), batch: Arc::new(UnpackedBatch::from(&batch)) }
}

/// The slow twin of [`Screen::answer`] for one probe. It spells out the charges too, since logged
/// verdicts depend on them.
fn replayed(list: &[(Position, Key, Changes)], probe: &ConflictProbe) -> ProbeResults {
    let is_within = |at| probe.after < at && at < probe.before;
    let own = list.iter().rev().filter(|(at, key, _)| is_within(*at) && *key == probe.entity);
    let (mut found, mut charges) = (Vec::<LastWrite>::new(), Vec::new());
    let mut add = |name: &str, position, value: Option<ValueRef<'_>>| {
        let is_new = found.iter().all(|it| it.attribute != name);
        let bytes = probe.entity.len() + 96 + name.len() + value.map_or(0, ValueRef::size);
        let (attribute, value) = (name.into(), value.map(ValueRef::to_owned));
        found.extend(is_new.then_some(LastWrite { attribute, position, value: value.into() }));
        [0, if is_new { bytes } else { 0 }]
    };
    if let Selection::Only(names) = &probe.attributes {
        for name in BTreeSet::from_iter(names) {
            if let Some((at, value)) = own.clone().find_map(|it| Some((it.0, it.2.get(name)?))) {
                charges.extend([[16 + codec::encoded_len(&value) / 16, 0], add(name, at, value)]);
            }
        }
    } else {
        for (at, _, changes) in own {
            charges.push([16 + changes.as_bytes().len() / 16, 0]);
            changes
                .iter()
                .for_each(|(name, value)| charges.extend([[16, 0], add(name, *at, value)]));
        }
    }
    let (mut work, mut copied) = (0, 0);
    for charge in charges {
        (work, copied) = (work + charge[0], copied + charge[1]);
        if work.max(copied) > probe.budget as usize + 2_048 {
            return ProbeResults {
                withheld: vec![(0, work.max(copied) as u32)],
                last_writes: vec![],
            };
        }
    }
    ProbeResults { last_writes: found.into_iter().map(|it| (0, it)).collect(), withheld: vec![] }
}

fn some_names(rng: &mut Pcg64Mcg) -> BTreeSet<String> {
    let (count, among) = (rng.random_range(0..8), [4, 30, 2_000][rng.random_range(0..3)]);
    (0..count).map(|_| format!("é{}", rng.random_range(0..among))).collect()
}

fn some_changes(rng: &mut Pcg64Mcg) -> Changes {
    let names = some_names(rng);
    let values = [1.5.into(), true.into(), Value::Integer(rng.random()), "v".repeat(900).into()];
    let value = |name| (name, values.get(rng.random_range(0..5)).map(Value::as_ref));
    names.into_iter().map(value).collect()
}

/// With only the hash's high bits, all entities share a chain. With none, all keys and names collide.
#[test]
fn a_screen_finds_and_charges_what_a_list_does_through_forgetting_and_rolling_back() {
    let high = u32::MAX << 15;
    for (hash_bits, entities) in [(0, 20), (high, 40), (high | 15, 3), (!0, 1), (high | 1_023, 500)]
    {
        let rng = &mut Pcg64Mcg::seed_from_u64(entities);
        let mut screen = Screen::default();
        screen.writes.hash_bits = hash_bits;
        let (mut list, mut firsts, mut last) =
            (Vec::<(Position, _, _)>::new(), Vec::new(), Position::ZERO);
        let (mut hits, mut refusals) = (0, 0);
        let entity = |rng: &mut Pcg64Mcg| Key::from(rng.random_range(0..entities).to_string());
        for _ in 0..6_000 {
            let reach = [10, 300, 3_000][rng.random_range(0..3)];
            let mut back = |most| Position(last.0.saturating_sub(rng.random_range(0..most)));
            let (after, before, far) = (back(reach), back(reach / 3).next(), back(4_000));
            match rng.random_range(0..100) {
                0..8 if let Some(first) = firsts.pop_if(|it| *it > screen.knows_after) => {
                    screen.roll_back(Some(first));
                    list.retain(|(at, ..)| *at < first);
                    last = first.previous();
                }
                8 => screen.forget_through(far),
                9..50 => {
                    let only = Selection::only(some_names(rng).into_iter().chain(some_names(rng)));
                    let attributes = if rng.random_ratio(1, 4) { Selection::All } else { only };
                    let (entity, budget) = (entity(rng), [0, 1 << 15][rng.random_range(0..2)]);
                    let probe = ConflictProbe { entity, attributes, after, before, budget };
                    let expected = (after >= screen.knows_after).then(|| replayed(&list, &probe));
                    assert_eq!(screen.answer(&[probe]), expected);
                    hits += expected.iter().flat_map(|it| &it.last_writes).count();
                    refusals += expected.iter().flat_map(|it| &it.withheld).count();
                }
                _ => {
                    let (first, count) = (last + rng.random_range(1..4), rng.random_range(1..9));
                    let writes =
                        Vec::from_iter((0..count).map(|_| (entity(rng), some_changes(rng))));
                    screen.advance([placed(first, &writes)]);
                    list.extend(writes.into_iter().zip(0..).map(|(it, n)| (first + n, it.0, it.1)));
                    firsts.push(first);
                    last = first + (count - 1);
                }
            }
        }
        assert!(hits > 100 && refusals > 0, "{hits} hits and {refusals} refusals");
    }
}

#[test]
fn the_probes_of_one_transaction_share_a_budget_and_those_of_two_do_not() {
    let value = "v".repeat(1_500);
    let changes = Changes::from_iter([("a", Some(ValueRef::String(&value)))]);
    let mut screen = Screen::default();
    screen.advance([placed(Position(1), &["e", "f"].map(|key| (key.into(), changes.clone())))]);
    let probes = [("e", 3), ("e", 4), ("f", 4), ("f", 5)].map(|(key, before)| {
        let (entity, after, before) = (key.into(), Position::ZERO, Position(before));
        ConflictProbe { entity, attributes: Selection::All, after, before, budget: 0 }
    });
    let ProbeResults { last_writes, withheld } = screen.answer(&probes).unwrap();
    assert_eq!(BTreeSet::from_iter(last_writes.iter().map(|(probe, _)| *probe)), [0, 3].into());
    assert_eq!(withheld, [(1, 2 * (1 + 96 + 1 + 1_500))]);
}

/// Adds a fold of one write to `busy`, of one attribute that every write has and nine new ones.
fn write_busy(screen: &mut Screen) -> Position {
    let at = Position(screen.fold().next().0);
    let names = (0..9).map(|nth| format!("{at}.{nth}")).chain(["every".into()]);
    screen.advance([placed(at, &[("busy".into(), names.map(|it| (it, None)).collect())])]);
    at
}

fn probe_busy(screen: &mut Screen, after: u64, before: Position) {
    let (entity, attributes) = ("busy".into(), Selection::only([format!("idle {after} {before}")]));
    let probe = ConflictProbe { entity, attributes, after: Position(after), before, budget: 0 };
    assert_eq!(screen.answer(&[probe]), Some(ProbeResults::default()));
}

/// Scanning for each of these probes would take 500 million steps.
#[test]
fn probes_of_a_busy_entity_take_few_steps_each_and_nothing_is_indexed_before_them() {
    let mut screen = Screen::default();
    STEPS.set(0);
    (0..5_000).for_each(|_| _ = write_busy(&mut screen));
    assert_eq!(STEPS.get(), 0);
    for after in (0..5_000).rev() {
        let last = write_busy(&mut screen);
        probe_busy(&mut screen, after, last);
        probe_busy(&mut screen, after, Position(after + 10));
    }
    assert!(STEPS.get() < 200 * 10_000, "{} steps", STEPS.get());
}

#[test]
fn an_index_by_field_is_dropped_with_the_writes_that_it_covers() {
    let mut screen = Screen::default();
    let last = (0..100).map(|_| write_busy(&mut screen)).max().unwrap();
    probe_busy(&mut screen, 0, last);
    assert_eq!(screen.indexes.len(), 1);
    (1..=100).for_each(|at| screen.forget_through(Position(at)));
    assert!(screen.indexes.is_empty());
}
