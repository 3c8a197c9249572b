//! A store holds writes that its log has lost, and must not answer from them.

use super::*;

/// Puts all but the `newer` roles back to before a write, and makes another at its position. Those
/// roles restart too, unless they `run_on`.
fn outlive_the_log(plan: SimPlan, newer: fn(Peer) -> bool, run_on: bool) {
    run(plan, async move |sim| {
        let mut disks = back_up(sim, |peer| !newer(peer));
        let first = claim(sim, "first").await.position;
        sim.sleep(SAVING).await;
        disks.extend(back_up(sim, |peer| newer(peer) && !run_on));
        put_back(sim, disks).await;

        // Until well after the log has passed them.
        let (end, mut acked) = (sim.now() + 2 * SAVING, None);
        while sim.now() < end {
            if acked.is_none() {
                let ack = call(sim, EAST, write("second", Ack::Regional), None).await;
                acked = ack.ok().map(|it| it.bookmark);
            }
            let answer = read(sim, EAST, acked.as_ref()).await;
            let expected = if acked.is_some() { owner("second") } else { Ok(None) };
            assert!(answer.is_err() || answer == expected, "a store was believed: {answer:?}");
            sim.sleep(Duration::from_millis(200)).await;
        }
        // A stripe replica that has stopped tells its stores nothing.
        let stripes_are_newer = sim.plan.cluster.peers().any(|peer| newer(peer) && !is_store(peer));
        let stopped = |peer| newer(peer) && is_store(peer) != stripes_are_newer;
        assert!(all_say(&sim.world(), sim, stopped, Trouble::Diverged));
        for store in sim.plan.cluster.peers().filter(|peer| is_store(*peer)) {
            let world = sim.world();
            let Some(Status::Store(status)) = world.status(store) else { unreachable!() };
            assert_eq!(
                (status.saved.position, status.seedings),
                (first, 0),
                "it keeps what it has"
            );
        }
    });
}

#[test]
fn stores_that_are_newer_than_their_log_are_never_believed() {
    outlive_the_log(single_node(), is_store, false);
    outlive_the_log(SimPlan::demo(), is_store, false);
}

#[test]
fn stores_that_run_on_while_their_log_is_put_back_are_never_believed() {
    outlive_the_log(SimPlan::demo(), is_store, true);
}

#[test]
fn a_stripe_that_is_newer_than_its_hub_vouches_for_no_store() {
    outlive_the_log(
        single_node(),
        |peer| is_store(peer) || matches!(peer, Peer::Stripe { .. }),
        false,
    );
}

fn is_store_in_east(peer: Peer) -> bool {
    is_store(peer) && peer.region() == EAST
}

/// East's stores alone have a write, and the log is trimmed past them before they restart.
fn outlive_a_trimmed_log(were_compared: bool, marks_lost_for: Duration) {
    run(demo(true), async move |sim| {
        let mut disks = back_up(sim, |peer| !is_store_in_east(peer));
        claim(sim, "first").await;
        sim.sleep(SAVING).await;
        disks.extend(back_up(sim, is_store_in_east));
        put_back(sim, disks).await;
        let stores = || sim.plan.cluster.peers().filter(|it| is_store_in_east(*it));
        stores().filter(|_| !were_compared).for_each(|store| sim.world().crash(store));
        sim.sleep(2 * SAVING).await;
        keep_writing(sim, EAST, 20 * NOTICING).await;
        stores().filter(|_| !were_compared).for_each(|store| sim.world().restart(store));
        put_back(sim, back_up(sim, |peer| peer.region() == EAST)).await;
        lose_marks(sim, is_store_in_east, marks_lost_for).await;
        sim.sleep(10 * NOTICING).await;
        let are_kept = all_say(&sim.world(), sim, is_store_in_east, Trouble::Diverged);
        assert!(are_kept, "the last copy was overwritten");

        put_back(sim, empty_disks(sim, is_store_in_east)).await;
        sim.sleep(10 * NOTICING).await;
        assert_nothing_is_doubted(sim);
    });
}

#[test]
fn a_store_that_has_diverged_is_not_re_seeded_once_the_log_is_trimmed_past_it() {
    outlive_a_trimmed_log(true, Duration::ZERO);
}

#[test]
fn nor_is_one_that_was_down_until_then() {
    outlive_a_trimmed_log(false, Duration::ZERO);
}

#[test]
fn nor_is_one_that_has_yet_to_be_compared() {
    outlive_a_trimmed_log(false, 10 * NOTICING);
}

/// A store of a lost branch is emptied, follows the log, and is outrun by it while it is down. Its
/// stripe's replicas may then get a question from before it was emptied.
fn fall_behind_after_being_emptied(is_asked_late: bool) {
    run(demo(true), async move |sim| {
        let is_kv = |peer: &Peer| matches!(peer, Peer::Store { kind: StoreKind::Kv, .. });
        let store = sim.plan.cluster.peers().find(is_kv).unwrap();
        let disks = back_up(sim, |_| true);
        claim(sim, "first").await;
        sim.sleep(SAVING).await;
        let Some(Status::Store(lost)) = sim.world().status(store).cloned() else { panic!() };
        put_back(sim, disks).await;
        put_back(sim, empty_disks(sim, |peer| peer == store)).await;
        claim(sim, "second").await;
        sim.sleep(SAVING).await;
        assert_nothing_is_doubted(sim);

        sim.world().crash(store);
        sim.sleep(2 * SAVING).await;
        keep_writing(sim, EAST, 20 * NOTICING).await;
        let is_asked = |it: &Peer| matches!(it, Peer::Stripe { region: EAST, .. }) && is_asked_late;
        for replica in sim.plan.cluster.peers().filter(is_asked) {
            let question = Message::LogMark { mark: lost.applied, wants_answer: true };
            sim.world().deliver_late(store, replica, question);
        }
        sim.world().restart(store);
        sim.sleep(10 * NOTICING).await;
        assert_nothing_is_doubted(sim);
    });
}

#[test]
fn a_store_that_was_emptied_is_seeded_when_it_falls_behind() {
    fall_behind_after_being_emptied(false);
}

#[test]
fn even_if_a_question_from_its_last_life_comes_late() {
    fall_behind_after_being_emptied(true);
}

/// A store is down while its stripe's replicas get a question from before it was emptied, which is about
/// a position that the log has, with another hash. The log then outruns it.
// Known issue: late-dispute-stops-seeding.
#[test]
#[should_panic(expected = "the emptied store has stopped")]
fn a_late_question_about_another_hash_stops_no_emptied_store() {
    run(demo(true), async move |sim| {
        let is_kv = |peer: &Peer| matches!(peer, Peer::Store { kind: StoreKind::Kv, .. });
        let store = sim.plan.cluster.peers().find(is_kv).unwrap();
        put_back(sim, empty_disks(sim, |peer| peer == store)).await;
        claim(sim, "first").await;
        sim.sleep(SAVING).await;
        assert_nothing_is_doubted(sim);

        let Some(Status::Store(status)) = sim.world().status(store).cloned() else { panic!() };
        let mut mark = status.applied;
        mark.hash.value ^= 1;
        sim.world().crash(store);
        let is_asked = |it: &Peer| matches!(it, Peer::Stripe { region: EAST, .. });
        for replica in sim.plan.cluster.peers().filter(is_asked) {
            sim.world().deliver_late(store, replica, Message::LogMark { mark, wants_answer: true });
        }
        sim.sleep(2 * SAVING).await;
        keep_writing(sim, EAST, 20 * NOTICING).await;
        sim.world().restart(store);
        sim.sleep(10 * NOTICING).await;
        let has_stopped = all_say(&sim.world(), sim, |peer| peer == store, Trouble::Diverged);
        assert!(!has_stopped, "the emptied store has stopped");
        assert_nothing_is_doubted(sim);
    });
}

/// A store runs on while the log is put back, and `deafen` keeps it from hearing of that.
fn miss_the_restart(deafen: impl AsyncFnOnce(&Sim, Peer) + 'static) {
    run(SimPlan::demo(), async |sim| {
        let disks = back_up(sim, |peer| !is_store(peer));
        claim(sim, "first").await;
        sim.sleep(SAVING).await;
        let is_kv = |peer: &Peer| matches!(peer, Peer::Store { kind: StoreKind::Kv, .. });
        deafen(sim, sim.plan.cluster.peers().find(is_kv).unwrap()).await;
        put_back(sim, disks).await;
        let bookmark = claim(sim, "second").await;
        for _ in 0..10 {
            let answer = read(sim, EAST, Some(&bookmark)).await;
            assert!(answer.is_err() || answer == owner("second"), "it was believed: {answer:?}");
        }
    });
}

#[test]
fn a_store_does_not_rely_on_the_one_replica_that_it_no_longer_hears() {
    miss_the_restart(async |sim, store| {
        let host = sim.plan.cluster.host(store).unwrap();
        sim.world().network.cut(&[((host + 1) % 3, host)]);
    });
}

fn hear_only_queries_for(span: Duration) {
    miss_the_restart(async move |sim, store| {
        sim.world().drop_messages(store, |message| !matches!(message, Message::Queries(_)));
        sim.sleep(span).await;
    });
}

#[test]
fn nor_on_any_once_all_have_been_silent_for_five_seconds() {
    hear_only_queries_for(Duration::from_secs(5));
}

#[test]
fn nor_if_the_log_is_put_back_sooner_than_that() {
    hear_only_queries_for(Duration::ZERO);
}

/// The stores have dropped the position that the log goes back to, and offer their newest instead.
#[test]
fn a_deaf_store_answers_no_read_from_the_writes_that_the_log_has_lost() {
    run(demo(true), async |sim| {
        sim.sleep(SAVING).await;
        claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        let disks = back_up(sim, |peer| !is_store(peer));
        for _ in 0..12 {
            claim(sim, "first").await;
            sim.sleep(NOTICING).await;
        }
        for store in sim.plan.cluster.peers().filter(|peer| is_store(*peer)) {
            sim.world().drop_messages(store, |message| !matches!(message, Message::Queries(_)));
        }
        put_back(sim, disks).await;
        let end = sim.now() + 5 * NOTICING;
        while sim.now() < end {
            let answer = read(sim, EAST, None).await;
            assert!(answer.is_err() || answer == owner("before"), "it was believed: {answer:?}");
            sim.sleep(Duration::from_millis(20)).await;
        }
    });
}

#[test]
fn a_deaf_store_gives_no_watch_the_writes_that_the_log_has_lost() {
    run(SimPlan::demo(), async |sim| {
        sim.sleep(SAVING).await;
        let kept = claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        let disks = back_up(sim, |peer| !is_store(peer));
        claim(sim, "first").await;
        sim.sleep(NOTICING).await;
        for store in sim.plan.cluster.peers().filter(|peer| is_store(*peer)) {
            sim.world().drop_messages(store, |message| !matches!(message, Message::Queries(_)));
        }
        put_back(sim, disks).await;
        let (filter, after) = (KeyFilter::default(), Some(Position::ZERO));
        let (end, events) = (
            sim.now() + 5 * NOTICING,
            Call::Events { filter, after, limit: 9, options: Default::default() },
        );
        while sim.now() < end {
            if let Ok(answer) = call(sim, EAST, events.clone(), None).await {
                assert_eq!(answer.bookmark.position, kept.position, "{:?}", answer.reply);
            }
            sim.sleep(Duration::from_millis(50)).await;
        }
    });
}
