//! Bookmarks, closures, pages and watches.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::time::Duration;

use meridian_client::{
    Client, Config, Error, Event, Snapshot, Start, Update, remove, update, update_from, when,
};
use meridian_harness::{GatewayBehaviour, HeldCall, TestCluster, too_old};
use meridian_model::api::{At, Call, Code, Reply};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::{
    Bookmark, ClusterId, Field, LogPoint, Outcome, Position, Region, Selection, Value,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;

mod marks;
mod pipelined;

fn client(cluster: &TestCluster, region: u8) -> Client {
    Client::new(Config::for_cluster(&cluster.file, Region(region)).timeout(Duration::from_secs(30)))
}

/// A client in east, and a competing one in west.
async fn start() -> (TestCluster, Client, Client) {
    let cluster = TestCluster::start().await;
    let (own, rival) = (client(&cluster, 0), client(&cluster, 2));
    (cluster, own, rival)
}

/// The first client has done `first`, and then made a regional write that was acked before its merge.
/// If the merge wins that race, the gateway rightly gives a bookmark with no unmerged block.
async fn start_with_unmerged_write<T>(first: fn(&Client) -> T) -> (TestCluster, Client, Client, T) {
    for _ in 0..10 {
        let (cluster, writer, rival) = start().await;
        let done = first(&writer);
        writer.write_regional(update("e").set("n", 1)).await.unwrap();
        let bookmark = writer.bookmark().unwrap();
        if !bookmark.unmerged.is_empty() {
            return (cluster, writer, rival, done);
        }
        let merged = cluster.log().await[0].position;
        assert!(bookmark.position >= merged, "{bookmark:?} does not cover the write at {merged}");
    }
    panic!("no regional ack came before its merge");
}

fn reads(cluster: &TestCluster) -> usize {
    cluster.state().calls.iter().filter(|(_, sent)| matches!(sent.call, Call::Read { .. })).count()
}

#[tokio::test]
async fn bookmarks_are_carried_handed_over_and_pruned() {
    let (cluster, writer, reader, ()) = start_with_unmerged_write(|_| ()).await;
    let handed = writer.bookmark().unwrap();
    assert_eq!(handed.unmerged.len(), 1);
    reader.join_bookmark(&handed).unwrap();
    assert_eq!(reader.get("e").await.unwrap().value("n"), Some(&1.into()));
    assert_eq!(cluster.state().calls[1].1.bookmark, Some(handed));
    let bookmark = reader.bookmark().unwrap();
    let log = Some(bookmark.log.expect("it names its founding"));
    let points = [LogPoint { position: cluster.nth(1), ..bookmark.points[0] }].into();
    assert_eq!(
        bookmark,
        Bookmark { log, points, ..Bookmark::at(cluster.file.id(), cluster.nth(1)) }
    );
    assert!(reader.join_bookmark(&Bookmark::at(ClusterId(8), Position(1))).is_err());
}

/// Another task may forget the bookmark, on finding that the log has lost what it covers.
#[tokio::test]
async fn a_transaction_and_a_watch_name_their_branch_even_once_the_bookmark_is_forgotten() {
    let (cluster, client, _) = start().await;
    client.write(update("e").set("n", 1)).await.unwrap();
    let is_last_named = || {
        let sent = cluster.state().calls.last().unwrap().1.bookmark.clone();
        sent.is_some_and(|bookmark| !bookmark.points.is_empty())
    };
    let mut watch = client.watch(KeyFilter::default(), Start::After(Position::ZERO));
    watch.next().await.unwrap();
    let committed = client.transact(async |attempt| {
        attempt.get("e", "n").await?;
        client.forget_bookmark();
        attempt.write(update("e").set("n", 2));
        Ok(())
    });
    committed.await.unwrap();
    assert!(is_last_named(), "the commit named no branch");
    client.forget_bookmark();
    watch.next().await.unwrap();
    assert!(is_last_named(), "the watch named no branch");
}

#[tokio::test]
async fn an_answer_to_an_earlier_request_does_not_uncover_a_regional_write() {
    let prepare = |client: &Client| {
        client.prepare(Call::Verify { resume: None }).with_bookmark(client.bookmark())
    };
    let (_cluster, client, _, mut earlier) = start_with_unmerged_write(prepare).await;
    client.send(&mut earlier).await.unwrap();
    assert_eq!(client.bookmark().unwrap().unmerged.len(), 1);
}

#[tokio::test]
async fn what_cannot_be_sent_is_invalid_and_leaves_the_session_open() {
    let (cluster, client, _) = start().await;
    let large = "x".repeat(1 << 20);
    let too_large = (0..5).fold(update("e"), |it, n| it.set(n.to_string(), large.as_str()));
    for bad in [too_large, update("e").add("n", 1), remove("e")] {
        assert_eq!(client.write(bad).await.unwrap_err().code(), Some(Code::Invalid));
    }
    assert_eq!(cluster.state().calls.len(), 0);
    let nothing = client.read([("e", Selection::Only(Vec::new()))], At::Recent).await;
    assert_eq!(nothing.unwrap_err().code(), Some(Code::Invalid));
    client.write(update("e").set("n", large.as_str())).await.unwrap();
    assert!(client.get("e").await.unwrap().value("n") == Some(&large.into()));
}

#[tokio::test]
async fn a_rerun_sees_exactly_the_snapshot_at_its_rejection_without_reading_again() {
    for interference in [
        update("e").set("a", 9).unset("b").set("new", 9),
        remove("e"),
        remove("e").set("b", 9),
        update("f").set("a", 9).set("unread", 9),
    ] {
        let (cluster, client, rival) = start().await;
        client.write(update("e").set("a", 1).set("b", 1).set("c", 1)).await.unwrap();
        let wanted = [("e", Selection::All), ("f", Selection::only(["a"]))];
        let mut interference = Some(interference);
        let done = client.transact(async |attempt| {
            let seen = attempt.read(wanted.clone()).await?;
            if let Some(interference) = interference.take() {
                rival.write_if([], [interference]).await?;
            }
            attempt.write(update("g").set("n", 1));
            Ok(seen)
        });
        let done = done.await.unwrap();
        assert_eq!((done.attempts, done.position, reads(&cluster)), (2, cluster.nth(4), 1));
        assert_eq!(done.value, client.read(wanted, At::Exactly(cluster.nth(3))).await.unwrap());
    }
}

#[tokio::test]
async fn a_closure_that_borrows_is_run_again_in_a_spawned_task() {
    let (_cluster, client, rival) = start().await;
    let task = tokio::spawn(async move {
        let entity = String::from("e");
        let done = client.transact_borrowing(async |attempt| {
            let seen = attempt.get(&*entity, "n").await?;
            if seen.is_none() {
                rival.write(update(&*entity).set("n", 1)).await?;
            }
            attempt.write(update("g").set("n", 1));
            Ok(seen)
        });
        done.await.unwrap()
    });
    let done = task.await.unwrap();
    assert_eq!((done.attempts, done.value), (2, Some(1.into())));
}

#[tokio::test]
async fn a_rerun_rereads_what_its_rejection_does_not_cover() {
    let (cluster, client, rival) = start().await;
    let mut run = 0;
    let done = client.transact(async |attempt| {
        run += 1;
        attempt.get("e", "a").await?;
        // The second run does not read `b`, so its rejection does not say that `b` has changed.
        let b = if run == 2 { None } else { attempt.get("e", "b").await? };
        if run < 3 {
            rival.write(update("e").set("a", run).set("b", run)).await?;
        }
        attempt.write(update("g").set("n", 1));
        Ok(b)
    });
    assert_eq!(done.await.unwrap().value, Some(Value::Integer(2)));
    assert_eq!(reads(&cluster), 3);
}

#[tokio::test]
async fn a_rerun_rereads_after_an_expiry_or_a_list_that_may_be_cut_short() {
    let (cluster, client, rival) = start().await;
    let mut run = 0;
    let done = client.transact(async |attempt| {
        run += 1;
        attempt.read([("e", Selection::All)]).await?;
        if run == 1 {
            let expired = Reply::Transact(Outcome::Expired { position: Position::ZERO });
            let gateway = cluster.state().calls[0].0;
            cluster.set([gateway], GatewayBehaviour::RepliesOnce(expired.into()));
        } else if run == 2 {
            rival.write((0..300).fold(update("e"), |it, n| it.set(n.to_string(), n))).await?;
        }
        attempt.write(update("g").set("n", 1));
        Ok(())
    });
    assert_eq!((done.await.unwrap().attempts, reads(&cluster)), (3, 3));
}

#[tokio::test]
async fn a_rerun_rereads_when_its_rejection_was_held_while_others_committed() {
    let (cluster, client, rival) = start().await;
    let transact = client.transact(async |attempt| {
        let seen = attempt.get("e", "a").await?;
        if seen.is_none() {
            rival.write(update("e").set("a", 1)).await?;
            cluster.set(0..3, GatewayBehaviour::Slow);
        }
        attempt.write(update("e").set("a", 0));
        Ok(seen)
    });
    let hold = async {
        cluster.until(|state| !state.held.is_empty()).await;
        cluster.set(0..3, GatewayBehaviour::Healthy);
        let HeldCall { request, responder, .. } = cluster.state().held.remove(0);
        let mut rejection = cluster.call(request).await.unwrap();
        rejection.bookmark.position = rival.write(update("e").set("a", 2)).await.unwrap();
        responder.send(Ok(rejection));
    };
    let done = tokio::join!(transact, hold).0.unwrap();
    assert_eq!((done.value, done.attempts), (Some(Value::Integer(2)), 2));
}

#[tokio::test]
async fn a_closure_ends_without_effect_when_it_must() {
    let (cluster, _, rival) = start().await;
    let client = Client::new(Config::new([cluster.address(0)]).attempts(3));
    let contended = client.transact(async |attempt| {
        attempt.get("e", "a").await?;
        rival.write(update("e").set("a", 1)).await?;
        attempt.write(update("g").set("n", 1));
        Ok(())
    });
    assert!(matches!(contended.await, Err(Error::Contended { attempts: 3, .. })));
    let declined = client.transact(async |attempt| {
        attempt.require(when("e", "a").is_absent());
        attempt.write(update("g").set("n", 1));
        Ok(())
    });
    assert!(matches!(declined.await, Err(Error::Declined { .. })));
    let aborted = client.transact::<()>(async |attempt| {
        attempt.write(update("g").set("n", 1));
        Err(Error::abort("second thoughts"))
    });
    assert!(matches!(aborted.await, Err(Error::Aborted(_))));
    let logged = cluster.position().await;
    let looked = client.transact(async |attempt| attempt.get("g", "n").await).await.unwrap();
    assert_eq!((looked.value, cluster.position().await), (None, logged));
}

#[tokio::test]
async fn a_closure_reads_its_own_writes() {
    let (_cluster, client, _) = start().await;
    let stored = [
        update("box").set("slot", "slot/1").set("n", 10),
        update("slot/1").set("holder", "box"),
        update("old").set("a", 1).set("b", 1),
    ];
    assert!(client.write_if([], stored).await.unwrap().is_committed());
    let values = |snapshot: Snapshot| {
        let cells = snapshot.entities.into_iter().flat_map(|(key, state)| {
            state
                .cells
                .into_iter()
                .filter_map(move |it| Some((key.clone(), it.attribute, it.value?)))
        });
        Vec::from_iter(cells)
    };
    let everything = ["box", "slot/1", "slot/2", "old"].map(|key| (key, Selection::All));
    let done = client.transact(async |attempt| {
        attempt.write(update("box").add("n", 1).add("n", 0.5));
        attempt.require(when("box", "n").equals(11.5));
        attempt.write(update_from("box", "slot").unset("holder"));
        assert_eq!(attempt.get("slot/1", "holder").await?, None);
        attempt.write(update("box").set("slot", "slot/2"));
        attempt.write(update_from("box", "slot").copy("load", Field::new("box", "n")));
        assert_eq!(attempt.get("slot/2", "load").await?, Some(11.5.into()));
        attempt.write(remove("old").add("a", 5));
        assert_eq!(attempt.get("old", "a").await?, Some(5.into()));
        assert_eq!(attempt.get("old", "b").await?, None);
        attempt.read(everything.clone()).await
    });
    let seen = values(done.await.unwrap().value);
    assert_eq!(seen.len(), 4);
    assert_eq!(seen, values(client.read(everything, At::Recent).await.unwrap()));
}

/// Some update of the two entities under `prefix`, which point to each other and hold numbers.
fn any_update(rng: &mut StdRng, prefix: &str) -> Update {
    let key = |rng: &mut StdRng| format!("{prefix}{}", rng.random_range(0..2));
    let start = rng.random_range(0..5);
    let mut update = match start {
        0 => remove(key(rng)),
        1 | 2 => update_from(key(rng), "next"),
        _ => update(key(rng)),
    };
    for _ in 0..rng.random_range(1..=3) {
        let name = ["n", "m"][rng.random_range(0..2)];
        let number = [Value::from(1), 0.1.into(), 1e16.into()][rng.random_range(0..3)].clone();
        // Only a named entity can be added to.
        update = match rng.random_range(0..if matches!(start, 1 | 2) { 5 } else { 8 }) {
            0 => update.set(name, number),
            1 => update.unset(["n", "next"][rng.random_range(0..2)]),
            2 => update.set("next", key(rng).as_str()),
            3 => update.copy("next", Field::new(key(rng), "next")),
            4 => update.copy(name, Field::new(key(rng), "n")),
            _ => update.add(name, number),
        };
    }
    update
}

/// The reference is the cluster itself, running each update as a transaction of its own.
#[tokio::test(flavor = "multi_thread")]
async fn a_closure_does_what_its_steps_would_do_one_by_one() {
    let (_cluster, client, _) = start().await;
    let mut programs = JoinSet::new();
    for seed in 0..200 {
        let client = client.clone();
        programs.spawn(async move {
            let (alone, together) = (format!("{seed}/alone/"), format!("{seed}/together/"));
            let draw = |prefix: &str| {
                let rng = &mut StdRng::seed_from_u64(seed);
                let selections = [Selection::All, Selection::only(["n"]), Selection::only(["m"])];
                Vec::from_iter((0..8).map(|_| {
                    let what = selections.get(rng.random_range(0..6));
                    let key = format!("{prefix}{}", rng.random_range(0..2));
                    (any_update(rng, prefix), what.map(|what| [(key, what.clone())]))
                }))
            };
            let show = |snapshot: Snapshot| {
                let cells = snapshot.entities.into_iter().flat_map(|(_, state)| state.cells);
                let values = Vec::from_iter(cells.filter_map(|it| Some((it.attribute, it.value?))));
                format!("{values:?}").replace("together", "alone")
            };
            let both = |prefix: &str| [0, 1].map(|n| (format!("{prefix}{n}"), Selection::All));
            let first = |prefix: &str| {
                let next = format!("{prefix}0");
                both(prefix).map(|(key, _)| update(key).set("n", 7).set("next", next.as_str()))
            };
            let stored = first(&alone).into_iter().chain(first(&together));
            assert!(client.write_if([], stored).await.unwrap().is_committed());
            let mut expected = Vec::new();
            for (update, read) in draw(&alone) {
                assert!(client.write_if([], [update]).await.unwrap().is_committed());
                if let Some(read) = read {
                    expected.push(show(client.read(read, At::Recent).await.unwrap()));
                }
            }
            let steps = draw(&together);
            let done = client.transact(async move |attempt| {
                let mut seen = Vec::new();
                for (update, read) in steps.clone() {
                    attempt.write(update);
                    if let Some(read) = read {
                        seen.push(attempt.read(read).await?);
                    }
                }
                Ok(seen)
            });
            let seen = Vec::from_iter(done.await.unwrap().value.into_iter().map(show));
            assert_eq!(seen, expected, "seed {seed}");
            let left = show(client.read(both(&together), At::Recent).await.unwrap());
            assert_eq!(left, show(client.read(both(&alone), At::Recent).await.unwrap()), "{seed}");
        });
    }
    programs.join_all().await;
}

#[tokio::test]
async fn a_closure_depends_on_what_its_own_values_came_from_and_on_nothing_that_it_overwrote() {
    let (_cluster, client, rival) = start().await;
    for (attribute, attempts) in [("overwritten", 1), ("added", 2)] {
        let mut rivalry = Some(update("e").set(attribute, 7));
        let done = client.transact(async |attempt| {
            attempt.write(update("e").set("overwritten", 1).add("added", 1));
            let seen = attempt.get("e", attribute).await?;
            if let Some(update) = rivalry.take() {
                rival.write(update).await?;
            }
            Ok(seen)
        });
        let done = done.await.unwrap();
        assert_eq!(done.attempts, attempts);
        assert_eq!(done.value.as_ref(), client.get("e").await.unwrap().value(attribute));
    }
}

#[tokio::test]
async fn a_closure_that_writes_nothing_or_aborts_is_checked_unless_recent_will_do() {
    let (_cluster, client, rival) = start().await;
    for (n, is_recent, aborts) in [(1, false, false), (2, false, true), (3, true, false)] {
        let mut runs = 0;
        let body = async |attempt: &mut meridian_client::Attempt| {
            let seen = attempt.get("e", "n").await?;
            runs += 1;
            rival.write(update("e").set("n", n)).await?;
            if aborts && runs == 1 { Err(Error::abort("stale")) } else { Ok(seen) }
        };
        let done = if is_recent {
            client.transact_recent(body).await
        } else {
            client.transact(body).await
        };
        let expected = if is_recent { (n - 1, 1) } else { (n, 2) };
        assert_eq!((done.unwrap().value, runs), (Some(expected.0.into()), expected.1));
    }
}

#[tokio::test]
async fn a_search_in_a_closure_must_say_that_it_is_unchecked() {
    let (_cluster, client, _) = start().await;
    let search = || client.search(Search { text: "fish".into(), ..Search::default() });
    let unaware = client.transact(async |_| search().all().await).await;
    assert_eq!(unaware.unwrap_err().code(), Some(Code::Invalid));
    let aware = client.transact(async |_| search().unchecked().all().await).await;
    assert_eq!(aware.unwrap().value, search().all().await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_increments_are_all_counted() {
    let cluster = TestCluster::start().await;
    let mut racers = JoinSet::new();
    for n in 0..12 {
        let client = client(&cluster, n % 3);
        racers.spawn(async move {
            let increment = client.transact(async |attempt| {
                let count = match attempt.get("counter", "n").await? {
                    Some(Value::Integer(count)) => count,
                    _ => 0,
                };
                attempt.write(update("counter").set("n", count + 1));
                Ok(())
            });
            increment.await.unwrap();
        });
    }
    racers.join_all().await;
    assert_eq!(client(&cluster, 0).get("counter").await.unwrap().value("n"), Some(&12.into()));
}

#[tokio::test]
async fn pages_are_all_from_one_position() {
    let (cluster, client, other) = start().await;
    for key in ["a", "b", "c", "b", "b"] {
        client.write(update(key).set("status", "loaded")).await.unwrap();
    }
    let search = Search { equals: vec![("status".into(), "loaded".into())], ..Default::default() };
    let first = client.search(search.clone()).limit(1).next().await.unwrap().unwrap();
    client.write(update("c").unset("status")).await.unwrap();
    let rest = other.search(search).limit(1).resume(first.next.unwrap()).all().await.unwrap();
    assert_eq!([first.items, rest].concat(), ["a", "b", "c"]);
    let history = client.history("b").at(At::Exactly(cluster.nth(4))).limit(1).all().await.unwrap();
    assert_eq!(
        Vec::from_iter(history.iter().map(|it| it.position.0)),
        [2, 4].map(|nth| cluster.nth(nth).0)
    );
}

#[tokio::test]
async fn a_watch_outlives_its_region_with_no_gap_and_no_repeat() {
    let (cluster, client, writer) = start().await;
    writer.write(update("shipment/0").set("n", 0)).await.unwrap();
    let filter = KeyFilter { prefix: "shipment/".into(), ..KeyFilter::default() };
    let mut watch = client.watch(filter.clone(), Start::Snapshot);
    let snapshot = watch.next().await.unwrap();
    assert!(matches!(&snapshot, Event::Snapshot { entities, .. } if entities.len() == 1));
    for n in 1..=6 {
        match n {
            2 => cluster.kill(0),
            4 => cluster.set(1..3, GatewayBehaviour::Paused),
            _ => {}
        }
        writer.write(update("other").set("n", n)).await.unwrap();
        let position = writer.write(update("shipment/1").set("n", n)).await.unwrap();
        let event = watch.next().await.unwrap();
        assert!(matches!(event, Event::Entry(entry) if entry.position == position));
    }
    let last = writer.write(update("other").set("n", 0)).await.unwrap();
    assert_eq!(watch.next().await.unwrap(), Event::Progress(last));

    cluster.set(3..9, GatewayBehaviour::Refusing(too_old(last)));
    let mut stale = client.watch(filter, Start::After(snapshot.resume_after().unwrap()));
    assert_eq!(stale.next().await.unwrap_err().code(), Some(Code::TooOld));
}
