//! Plain writes, and floods of request ids.

use meridian_model::api::{Ack, Call, PlainWrite};
use meridian_model::{Edit, Transaction, Value, WriteIntent, WriteTarget, limits};

use super::{IdPattern, LIGHT, Plan, RequestContext};
use crate::rng::{EdgeRng, Filling, key, name};
use crate::subjects::{changes, plain_write};

/// The longest values: over each other, side by side in one entity, or in many.
pub(super) fn large(rng: &mut EdgeRng) -> Plan {
    let (filling, entities) = (rng.pick(&Filling::OTHERS), rng.pick(&[1, usize::MAX]));
    let (grows, ack) = (rng.flip(), rng.pick(&[Ack::Global, Ack::Regional]));
    let place = if entities == 1 { "one entity" } else { "new entities" };
    let about =
        format!("2 values of {{}} bytes of {filling:?} to {place}, new names: {grows}, {ack:?}");
    Plan::new(about, limits::VALUE_BYTES, move |bytes, context| {
        let first = if grows { 2 * context.nth } else { 0 };
        let change = |at| (name(first + at, 1), Some(filling.value(bytes, 2 * context.nth + at)));
        let (entity, values) = (key('l', context.nth % entities, 1), [change(0), change(1)]);
        Call::Write { idempotency_key: None, entity, changes: changes(&values), ack }
    })
}

/// Attributes that no write has named before.
pub(super) fn wide(rng: &mut EdgeRng) -> Plan {
    let (entities, key_bytes, name_bytes) = (rng.pick(&[1, 64]), rng.key_bytes(), rng.name_bytes());
    let value = rng.pick(&[None, Some(Value::Boolean(true))]);
    let about =
        format!("{{}} new names of {name_bytes}+ bytes, set to {value:?}, in {entities} entities");
    let plan = Plan::new(about, limits::ATTRIBUTES, move |count, context| {
        let change = |at| (name(context.nth * count + at, name_bytes), value.clone());
        let changes = Vec::from_iter((0..count).map(change));
        plain_write(key('w', context.nth % entities, key_bytes), &changes)
    });
    Plan { in_flight: 512, ..plan }
}

/// The most that the index can be given to do.
pub(super) fn words(rng: &mut EdgeRng) -> Plan {
    let (filling, entities) = (rng.pick(&Filling::WORDS), rng.up_to(1_000));
    let (bytes, is_exact_too) =
        (rng.pick(&[1 << 14, limits::VALUE_BYTES, limits::VALUE_BYTES]), rng.flip());
    let about = format!(
        "text of {{}} bytes of {filling:?}, in {entities} entities, as a status too: {is_exact_too}"
    );
    Plan::new(about, bytes, move |bytes, context| {
        let attributes = ["description", "status"].into_iter().take(1 + usize::from(is_exact_too));
        let change = |attribute: &str| (attribute.into(), Some(filling.value(bytes, context.nth)));
        plain_write(key('t', context.nth % entities, 1), &Vec::from_iter(attributes.map(change)))
    })
}

/// The most writes in one call, each with its share of the bytes or of the attributes.
pub(super) fn many(rng: &mut EdgeRng) -> Plan {
    let (ids, family) = (rng.pick(&IdPattern::ALL), rng.below(1 << 32));
    let (entities, ack) = (rng.pick(&[1, usize::MAX]), rng.pick(&[Ack::Global, Ack::Regional]));
    let filling = rng.pick(&Filling::OTHERS);
    let (most_names, most_bytes) = (limits::PARTS, limits::REQUEST_BYTES);
    let (names, bytes) =
        rng.pick(&[(1, 1), (most_names / limits::ENTITIES, 1), (1, most_bytes / limits::ENTITIES)]);
    let about = format!(
        "{{}} writes of {names} values of {bytes} bytes, to one entity: {}, with ids of {ids:?}, {ack:?}",
        entities == 1
    );
    Plan::new(about, limits::ENTITIES, move |count, context| {
        let write = |nth: usize| {
            let value = filling.value(bytes, nth);
            let changes = (0..names).map(|at| (name(at, 1), Some(value.as_ref()))).collect();
            let idempotency_key = ids.id(family, RequestContext { nth, ..context });
            PlainWrite { idempotency_key, entity: key('m', nth % entities, 1), changes }
        };
        Call::Writes { writes: (context.nth * count..).take(count).map(write).collect(), ack }
    })
}

/// The smallest writes or transactions, each of which must be remembered.
pub(super) fn client_ids(rng: &mut EdgeRng) -> Plan {
    let (ids, family, transacts) = (rng.pick(&IdPattern::NEW), rng.below(1 << 32), rng.flip());
    let calls = if transacts { "transactions" } else { "writes" };
    let about = format!("small {calls}, with ids of {ids:?}");
    let plan = Plan::new(about, 1, move |_, context| {
        let (idempotency_key, entity) = (ids.id(family, context), key('i', 0, 1));
        if !transacts {
            let changes = [("a", None)].into_iter().collect();
            return Call::Write { idempotency_key, entity, changes, ack: Ack::Global };
        }
        let edits = vec![("a".into(), Edit::Remove)];
        let writes = vec![WriteIntent {
            target: WriteTarget::Key(entity),
            remove: false,
            edits,
            set_as_of: None,
            erase: None,
        }];
        let transaction = Transaction { writes, ..Transaction::default() };
        Call::Transact { idempotency_key, transaction }
    });
    Plan { in_flight: LIGHT, ..plan }
}
