//! Plain writes, and floods of request ids.

use meridian_model::api::{Ack, Call, PlainWrite};
use meridian_model::{Edit, Intent, Target, Transaction, Value, limits};

use super::{Ids, LIGHT, Plan, Turn};
use crate::dice::{Dice, Filling, key, name};
use crate::subjects::plain_write;

/// The longest values: over each other, side by side in one entity, or in many.
pub(super) fn large(dice: &mut Dice) -> Plan {
    let (filling, entities) = (dice.pick(&Filling::OTHERS), dice.pick(&[1, usize::MAX]));
    let (grows, ack) = (dice.flip(), dice.pick(&[Ack::Global, Ack::Regional]));
    let place = if entities == 1 { "one entity" } else { "new entities" };
    let about =
        format!("2 values of {{}} bytes of {filling:?} to {place}, new names: {grows}, {ack:?}");
    Plan::new(about, limits::VALUE_BYTES, move |bytes, turn| {
        let first = if grows { 2 * turn.nth } else { 0 };
        let change = |at| (name(first + at, 1), Some(filling.value(bytes, 2 * turn.nth + at)));
        let mut call = plain_write(key('l', turn.nth % entities, 1), &[change(0), change(1)]);
        if let Call::Write { ack: wanted, .. } = &mut call {
            *wanted = ack;
        }
        call
    })
}

/// Attributes that no write has named before.
pub(super) fn wide(dice: &mut Dice) -> Plan {
    let (entities, key_bytes, name_bytes) =
        (dice.pick(&[1, 64]), dice.key_bytes(), dice.name_bytes());
    let value = dice.pick(&[None, Some(Value::Boolean(true))]);
    let about =
        format!("{{}} new names of {name_bytes}+ bytes, set to {value:?}, in {entities} entities");
    let plan = Plan::new(about, limits::ATTRIBUTES, move |count, turn| {
        let change = |at| (name(turn.nth * count + at, name_bytes), value.clone());
        plain_write(
            key('w', turn.nth % entities, key_bytes),
            &Vec::from_iter((0..count).map(change)),
        )
    });
    Plan { in_flight: 512, ..plan }
}

/// The most that the index can be given to do.
pub(super) fn words(dice: &mut Dice) -> Plan {
    let (filling, entities) = (dice.pick(&Filling::WORDS), dice.up_to(1_000));
    let (bytes, is_exact_too) =
        (dice.pick(&[1 << 14, limits::VALUE_BYTES, limits::VALUE_BYTES]), dice.flip());
    let about = format!(
        "text of {{}} bytes of {filling:?}, in {entities} entities, as a status too: {is_exact_too}"
    );
    Plan::new(about, bytes, move |bytes, turn| {
        let attributes = ["description", "status"].into_iter().take(1 + usize::from(is_exact_too));
        let change = |attribute: &str| (attribute.into(), Some(filling.value(bytes, turn.nth)));
        plain_write(key('t', turn.nth % entities, 1), &Vec::from_iter(attributes.map(change)))
    })
}

/// The most writes in one call, each with its share of the bytes or of the attributes.
pub(super) fn many(dice: &mut Dice) -> Plan {
    let (ids, family) = (dice.pick(&Ids::ALL), dice.below(1 << 32));
    let (entities, ack) = (dice.pick(&[1, usize::MAX]), dice.pick(&[Ack::Global, Ack::Regional]));
    let filling = dice.pick(&Filling::OTHERS);
    let (most_names, most_bytes) = (limits::PARTS, limits::REQUEST_BYTES);
    let (names, bytes) = dice.pick(&[
        (1, 1),
        (most_names / limits::ENTITIES, 1),
        (1, most_bytes / limits::ENTITIES),
    ]);
    let about = format!(
        "{{}} writes of {names} values of {bytes} bytes, to one entity: {}, with ids of {ids:?}, {ack:?}",
        entities == 1
    );
    Plan::new(about, limits::ENTITIES, move |count, turn| {
        let write = |nth: usize| {
            let value = filling.value(bytes, nth);
            let changes = (0..names).map(|at| (name(at, 1), Some(value.as_ref()))).collect();
            let stamp = ids.stamp(family, Turn { nth, ..turn });
            PlainWrite { stamp, entity: key('m', nth % entities, 1), changes }
        };
        Call::Writes { writes: (turn.nth * count..).take(count).map(write).collect(), ack }
    })
}

/// The smallest writes or transactions, each of which must be remembered.
pub(super) fn client_ids(dice: &mut Dice) -> Plan {
    let (ids, family, transacts) = (dice.pick(&Ids::NEW), dice.below(1 << 32), dice.flip());
    let calls = if transacts { "transactions" } else { "writes" };
    let plan = Plan::new(format!("small {calls}, with ids of {ids:?}"), 1, move |_, turn| {
        let (stamp, entity) = (ids.stamp(family, turn), key('i', 0, 1));
        if !transacts {
            let changes = [("a", None)].into_iter().collect();
            return Call::Write { stamp, entity, changes, ack: Ack::Global };
        }
        let edits = vec![("a".into(), Edit::Remove)];
        let writes = vec![Intent { target: Target::Key(entity), remove: false, edits }];
        Call::Transact { stamp, transaction: Transaction { writes, ..Transaction::default() } }
    });
    Plan { in_flight: LIGHT, ..plan }
}
