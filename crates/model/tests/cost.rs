//! Verdicts and pages depend on these numbers, so every build must agree on them. They are written
//! out in full: to change one is to change the log's format.

use meridian_model::api::{At, Call, Code};
use meridian_model::{
    Attributes, Changes, Condition, Conflict, Edit, Field, KeyScope, Position, Read, Selection,
    Test, Transaction, ValueRef, Write, WriteIntent, WriteTarget, cost,
};

fn changes() -> Changes {
    [("status", Some(ValueRef::String("held"))), ("n", Some(ValueRef::Integer(1))), ("eta", None)]
        .into_iter()
        .collect()
}

#[test]
fn a_write_costs_the_same_in_every_build() {
    assert_eq!(changes().cost(), 310);
    assert_eq!(
        Write { entity: "shipment/1".into(), removed: false, changes: changes() }.weight(),
        98
    );
    let (entity, attribute) = ("slot/7".into(), Some("holder".into()));
    let conflict =
        Conflict { entity, attribute, overtaken_at: Position(9), value: Some("me".into()) };
    assert_eq!(conflict.cost(), 110);
}

#[test]
fn long_text_costs_what_the_index_will_spend_on_it() {
    let cost = |name, bytes: usize| {
        let changes =
            [(name, Some(ValueRef::String(&"a ".repeat(bytes / 2))))].into_iter().collect();
        cost::write(&Attributes::freight(), &"e".into(), &changes)
    };
    assert_eq!([1_024, 2_024].map(|bytes| cost("description", bytes)), [1_132, 17_132]);
    assert_eq!(cost("annotations", 5_096), 5_204);
}

#[test]
fn each_part_of_a_transaction_costs_the_same_in_every_build() {
    let (field, empty) = (Field::new("slot/7", "holder"), Transaction::default);
    let read = |attributes| {
        let reads = vec![Read { entity: "slot/7".into(), attributes, position: Position(1) }];
        Transaction { reads, ..empty() }.cost()
    };
    assert_eq!([Selection::All, Selection::only(["a", "a"])].map(read), [102, 200]);

    let test = Condition::Test(field.clone(), Test::Equals("me".into()));
    let require = |condition| Transaction { conditions: vec![condition], ..empty() }.cost();
    assert_eq!([test.clone(), Condition::Any(vec![test; 2])].map(require), [110, 316]);

    let write = |target, remove, edits| {
        Transaction {
            writes: vec![WriteIntent { target, remove, edits, set_as_of: None, erase: None }],
            ..empty()
        }
        .cost()
    };
    let edit = |edit| write(WriteTarget::Key("slot/8".into()), false, vec![("a".into(), edit)]);
    let edits =
        [Edit::Remove, Edit::Set("me".into()), Edit::Add(1.into()), Edit::Copy(field.clone())];
    assert_eq!(edits.map(edit), [103, 105, 117, 211]);
    assert_eq!(write(WriteTarget::From(field), true, Vec::new()), 204);
    assert_eq!(
        Transaction { key_scope: KeyScope::Prefixes(["slot/".into()].into()), ..empty() }.cost(),
        5
    );
}

#[test]
fn heavy_requests_are_classed_by_size_and_leave_room_for_smaller_ones() {
    let classes = [16_383, 16_384, 65_535, 65_536, 1 << 20, 4 << 20, 1 << 30].map(cost::size_class);
    assert_eq!(classes, [None, Some(0), Some(0), Some(1), Some(3), Some(4), Some(4)]);
    assert_eq!([4_095, 4_096, 16_384].map(cost::change_class), [None, Some(0), Some(1)]);
    let left = [1, 64, 2_048, 60 << 10].map(|kib| cost::headroom(kib << 10, 64 << 20) >> 10);
    assert_eq!(left, [0, 16_896, 32_768, 4_096]);
}

/// A million names of one byte are within the limit on bytes, and take a hundred times that.
#[test]
fn a_request_names_only_so_many_attributes_in_all() {
    let names = Selection::only(["a"; 1_024]);
    let read = Read { entity: "e".into(), attributes: names.clone(), position: Position(1) };
    for (entities, verdict) in [(32, Ok(())), (33, Err(Code::Invalid))] {
        let transaction = Transaction { reads: vec![read.clone(); entities], ..Default::default() };
        let get =
            Call::Read { entities: vec![("e".into(), names.clone()); entities], at: At::Recent };
        for call in [Call::Transact { idempotency_key: None, transaction }, get] {
            assert_eq!(call.validate(&Attributes::default()).map_err(|error| error.code), verdict);
        }
    }
}
