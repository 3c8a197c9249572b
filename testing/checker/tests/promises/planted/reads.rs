//! Breaches in what reads, searches, histories and the stream answer, and in their bookmarks.

use super::*;

#[test]
fn a_read_is_wrong() {
    let plants: [fn(&mut query::EntityState); 5] = [
        |state| state.cells[1].value = Some("loaded".into()),
        |state| state.cells[1].version = Position(2),
        |state| state.cells[1].attribute = "colour".into(),
        |state| _ = state.cells.remove(0),
        |state| state.removed_at = Some(Position(3)),
    ];
    for plant in plants {
        caught(WrongRead, |world| {
            let op = world.read(0, "shipment/0", At::Recent);
            plant(part!(op, Reply::Read { entities, .. } => &mut entities[0].1));
        });
    }
}

#[test]
fn a_scan_omits_an_entity() {
    caught(WrongScan, |world| {
        let op = world.send(0, scan(None, 99, At::Latest));
        part!(op, Reply::Scan { entities, .. } => _ = entities.remove(7));
    });
}

#[test]
fn a_scan_is_short_though_it_is_only_a_tenth_full() {
    let large = |world: &mut CheckerWorld| {
        world.write(0, 0, &"x".repeat(100_000), Global);
        world.send(0, scan(None, 99, At::Latest));
    };
    planted(WrongPage, large, |world| {
        part!(world.last(), Reply::Scan { entities, more, .. } => _ = (entities.pop(), *more = true));
    });
}

fn last_hits(world: &mut CheckerWorld) -> &mut Vec<Key> {
    part!(world.last(), Reply::Search { entities, .. } => entities)
}

#[test]
fn a_search_is_wrong() {
    // Shipments 2 to 5 are still new, and the last page has one of them.
    let search = |world: &mut CheckerWorld| _ = world.search("new", "fish", 3);
    planted(StaleHit, search, |world| last_hits(world).push("shipment/0".into()));
    planted(RepeatedHit, search, |world| last_hits(world).push("shipment/5".into()));
    planted(MissingHit, search, |world| last_hits(world).clear());
    // This one matches only since it was written.
    let search = |world: &mut CheckerWorld| _ = world.search("loaded", "CAFÉ", 3);
    planted(MissingHit, search, |world| last_hits(world).clear());
}

#[test]
fn a_page_is_short_or_moves() {
    let search = |world: &mut CheckerWorld| _ = world.search("new", "fish", 3);
    planted(WrongPage, search, |world| {
        let first = world.ops.len() - 2;
        let hit = part!(world.ops[first], Reply::Search { entities, .. } => entities.remove(0));
        last_hits(world).push(hit);
    });
    planted(WrongPage, search, |world| {
        part!(world.last(), Reply::Search { position, .. } => *position = Position(4));
    });
}

/// Plants nothing but a higher limit, in each call from `first` on. Their pages are then short.
fn raise_limits(world: &mut CheckerWorld, first: usize) {
    for op in &mut world.ops[first..] {
        if let Call::Search { limit, .. } | Call::History { limit, .. } | Call::Scan { limit, .. } =
            &mut op.call
        {
            *limit = limits::PAGE;
        }
    }
}

/// A page may be short with `enough` items, but not with one fewer.
#[track_caller]
fn is_full_at(enough: u32, writes: &[(String, Changes)], ask: impl Fn(&mut CheckerWorld, u32)) {
    for (limit, breaches) in [(enough, &[][..]), (enough - 1, &[WrongPage])] {
        let mut world = busy();
        for (entity, changes) in writes.iter().cloned() {
            let (idempotency_key, entity) = (world.idempotency_key(), entity.into());
            world.send(0, Call::Write { idempotency_key, entity, changes, ack: Global });
        }
        let first = world.ops.len();
        ask(&mut world, limit);
        raise_limits(&mut world, first);
        world.shows(breaches);
    }
}

#[test]
fn a_page_is_short_although_it_has_room_for_one_more() {
    let note = strings(&[("note", &"x".repeat(100_000))]);
    let changes = vec![("diary".to_owned(), note.clone()); 12];
    is_full_at(10, &changes, |world, limit| _ = world.history("diary", limit));

    let entities = Vec::from_iter((10..22).map(|nth| (format!("a/{nth}"), note.clone())));
    is_full_at(10, &entities, |world, limit| _ = world.send(0, scan(None, limit, At::Latest)));

    // Each counts for 512 bytes.
    let lost = strings(&[("status", "lost"), ("description", "fish")]);
    let hits = Vec::from_iter((0..2_100).map(|nth| (format!("{nth:0480}"), lost.clone())));
    is_full_at(2_048, &hits, |world, limit| _ = world.search("lost", "fish", limit));
}

/// Reads at position 4, and records that `at` was asked for.
fn read_at_4(world: &mut CheckerWorld, client: u8, asked: At) {
    let op = world.read(client, "shipment/0", At::Exactly(Position(4)));
    let Call::Read { at, .. } = &mut op.call else { unreachable!() };
    *at = asked;
}

#[test]
fn a_read_is_at_the_wrong_position() {
    caught(WrongSnapshot, |world| read_at_4(world, 3, At::Exactly(Position(3))));
    caught(WrongSnapshot, |world| read_at_4(world, 3, At::AtLeast(Position(5))));
    planted(StaleLatest, |it| read_at_4(it, 3, At::Recent), |it| read_at_4(it, 3, At::Latest));
    planted(WentBack, |it| read_at_4(it, 3, At::Recent), |it| read_at_4(it, 0, At::Recent));
}

#[test]
fn too_old_names_a_range_that_has_the_position() {
    let refuse = |oldest| {
        move |world: &mut CheckerWorld| {
            let call = Call::Read { entities: Vec::new(), at: At::Exactly(Position(3)) };
            let error = world.fail(0, call, Code::TooOld).result.as_mut().unwrap_err();
            error.kept = Some((Position(oldest), Position(5)));
        }
    };
    planted(WrongSnapshot, refuse(4), refuse(3));
}

#[test]
fn a_bookmark_with_a_regional_ack_is_ignored() {
    let scenario = |call: fn(&mut CheckerWorld)| {
        move |world: &mut CheckerWorld| {
            world.write(1, 2, "held", Regional);
            call(world);
            world.merge();
            world.watch();
        }
    };
    // Client 3 is in another region, and was handed the bookmark.
    let hand_over = |world: &mut CheckerWorld| {
        let ack = world.ops.len() - 3;
        let bookmark = world.ops[ack].response().bookmark.clone();
        world.ops[ack + 1].response().bookmark.join(&bookmark);
        world.ops[ack + 1].bookmark = bookmark;
    };
    planted(MissedOwnWrite, scenario(|it| _ = it.read(3, "shipment/2", At::Recent)), hand_over);
    planted(BeforeBookmark, scenario(|it| _ = it.write(3, 3, "held", Global)), hand_over);
}

#[test]
fn a_bookmark_covers_too_little() {
    caught(WrongBookmark, |it| it.write(0, 2, "held", Global).response().bookmark = blank());
    caught(WrongBookmark, |it| {
        it.write(0, 2, "held", Regional).response().bookmark.unmerged.clear()
    });
    caught(WrongBookmark, |it| it.read(0, "slot/0", At::Recent).bookmark.cluster = ClusterId(8));
    caught(WrongBookmark, |world| {
        world.write(0, 2, "held", Regional);
        world.read(0, "shipment/3", At::Exactly(Position(5))).response().bookmark.position.0 = 5;
    });
}

#[test]
fn an_entry_beside_a_gap_is_left_out_of_the_stream() {
    let leap = |world: &mut CheckerWorld| {
        world.write(0, 2, "held", Global);
        world.system.gap = 1 << 47;
        world.write(0, 3, "held", Global);
        world.watch();
    };
    for nth in [4, 5] {
        planted(MissingEvent, leap, |world| _ = world.watch().remove(nth));
    }
}

#[test]
fn the_stream_is_wrong() {
    caught(MissingEvent, |world| _ = world.watch().remove(1));
    caught(SplitEvent, |world| _ = world.watch()[3].writes.pop());
    caught(WrongEvent, |world| world.watch().swap(0, 1));
    caught(WrongEvent, |world| world.watch().extend_from_within(3..));
    caught(WrongEvent, |world| world.watch()[0].origin = Region(2));
    caught(WrongEvent, |world| world.watch()[3].id = None);
    caught(WrongEvent, |world| {
        world.watch();
        let Call::Events { filter, .. } = &mut world.last().call else { unreachable!() };
        filter.prefix = "shipment/".into();
    });
}

#[test]
fn a_history_is_wrong() {
    let plants: [fn(&mut Vec<query::Change>); 5] = [
        |changes| changes[0].position = Position::ZERO,
        |changes| _ = changes.remove(0),
        |changes| _ = changes.remove(1),
        |changes| _ = changes.pop(),
        |changes| changes.extend_from_within(2..),
    ];
    for plant in plants {
        caught(WrongHistory, |world| {
            plant(part!(world.history("shipment/0", 9), Reply::History { changes, .. } => changes));
        });
    }
    // The entry that the second page should begin with.
    caught(WrongHistory, |world| {
        part!(world.history("shipment/0", 2), Reply::History { changes, .. } => changes.clear());
    });
}
