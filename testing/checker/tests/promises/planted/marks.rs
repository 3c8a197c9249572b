//! Breaches of the rule for writes with an `as_of`.

use meridian_model::api::Ack;

use super::*;

fn scan_at(world: &mut CheckerWorld, status: &str, as_of: u64, ack: Ack) -> Call {
    let mut call = world.set_status(2, status, ack);
    let Call::Write { changes, .. } = &mut call else { unreachable!() };
    *changes = changes.clone().with_as_of(AsOf::number(as_of).ok());
    call
}

/// Writes each status with its `as_of`, where 0 is none.
fn write_all(world: &mut CheckerWorld, scans: &[(&str, u64)], ack: Ack) {
    for (status, as_of) in scans {
        let call = scan_at(world, status, *as_of, ack);
        world.send(1, call);
    }
}

const LATE: &[(&str, u64)] = &[("delivered", 200), ("in transit", 100)];

#[test]
fn a_store_follows_another_rule() {
    type Rule = fn(Precedence, Option<Mark>) -> bool;
    let rules: [(Rule, &[_]); 4] = [
        (|_, _| true, LATE),
        (|_, stored| stored.is_none(), &[("in transit", 100), ("delivered", 200)]),
        (|write, stored| write.mark() > stored, &[("in transit", 100), ("delivered", 100)]),
        (|write, stored| write.mark() >= stored, &[("delivered", 200), ("returned", 0)]),
    ];
    for (rule, scans) in rules {
        let wrongly = |world: &mut CheckerWorld, ack| {
            world.system.wins = Some(rule);
            write_all(world, scans, ack);
        };
        let read = |world: &mut CheckerWorld| _ = world.read(1, "shipment/2", At::Latest);
        planted(WrongRead, |world| wrongly(world, Global), read);
        let search = |world: &mut CheckerWorld| _ = world.search(rule_breaker(scans), "", 9);
        planted(StaleHit, |world| wrongly(world, Global), search);
        // With no subscriber no position is known, and only the audit of acks can tell.
        planted(LostAck, |world| wrongly(world, Regional), CheckerWorld::close);
    }
}

/// The status that should not stand.
fn rule_breaker<'a>(scans: &[(&'a str, u64)]) -> &'a str {
    scans[usize::from(scans == LATE)].0
}

#[test]
fn a_read_has_the_wrong_mark_or_lacks_the_losers_version() {
    let plants: [fn(&mut query::Cell); 3] = [
        |cell| cell.mark = None,
        |cell| cell.mark = Mark::new(100),
        |cell| cell.version = cell.version.previous(),
    ];
    for plant in plants {
        let read = |world: &mut CheckerWorld| {
            write_all(world, LATE, Global);
            world.read(1, "shipment/2", At::Latest);
        };
        planted(WrongRead, read, |world| {
            plant(part!(world.last(), Reply::Read { entities, .. } => &mut entities[0].1.cells[1]));
        });
    }
}

#[test]
fn the_stream_drops_an_as_of_or_a_loser() {
    let late = |world: &mut CheckerWorld| write_all(world, LATE, Global);
    planted(AlteredWrite, late, |world| {
        world.watch()[5].writes[0].changes = strings(&[("status", "in transit")]);
    });
    planted(MissingEvent, late, |world| _ = world.watch().pop());
}

#[test]
fn a_write_in_doubt_may_hide_later_ones_but_cannot_let_a_loser_win() {
    let hidden = |world: &mut CheckerWorld| {
        let call = scan_at(world, "returned", 300, Global);
        world.send_lost(0, call, Code::Unknown);
        write_all(world, LATE, Global);
        world.read(1, "shipment/2", At::Latest);
    };
    planted(WrongRead, hidden, |world| {
        let cell = part!(world.last(), Reply::Read { entities, .. } => &mut entities[0].1.cells[1]);
        (cell.value, cell.mark) = (Some("in transit".into()), Mark::new(100));
    });
}
