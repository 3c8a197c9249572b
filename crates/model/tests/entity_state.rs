//! Applying writes to an entity's state.

use meridian_model::query::EntityState;
use meridian_model::{Changes, Position, ValueRef, Write};

fn write<'a>(names: impl Iterator<Item = &'a String>) -> Write {
    let changes = Changes::from_iter(names.map(|it| (it.as_str(), Some(ValueRef::String(it)))));
    Write { entity: "e".into(), removed: false, changes }
}

/// To insert them one by one would move half a million cells half a million times, which takes hours.
#[test]
fn a_wide_write_is_merged_into_a_wide_entity_in_one_pass() {
    let names = Vec::from_iter((0..1_000_000).map(|nth| format!("{nth:06}")));
    let is_late = |nth: &usize| *nth < 500_000 || nth.is_multiple_of(1_000);
    let mut state = EntityState::default();
    state.apply(Position(1), &write(names[500_000..].iter().filter(|it| !it.ends_with("5000"))));
    state.apply(Position(2), &write((0..names.len()).filter(is_late).map(|nth| &names[nth])));
    let expected = names.iter().enumerate().map(|(nth, name)| {
        let version = Position(1 + u64::from(is_late(&nth)));
        (name.as_str(), version, Some(ValueRef::String(name)), None)
    });
    assert!(state.cell_refs().eq(expected));
}
