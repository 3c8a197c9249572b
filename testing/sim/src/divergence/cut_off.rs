//! A region that is cut off judges bookmarks with no word from the others.

use super::*;

/// No new fold comes to settle a doubt there.
#[test]
fn a_cut_off_region_serves_its_snapshot_while_its_machines_restart_in_turn() {
    for tiny in [false, true] {
        run(demo(tiny), async move |sim| {
            claim(sim, "first").await;
            keep_writing(sim, CENTRAL, 3 * NOTICING).await;
            isolate(sim, EAST);
            for node in 0..3 {
                put_back(sim, back_up(sim, |peer| sim.plan.cluster.host(peer) == Some(node))).await;
                sim.sleep(3 * NOTICING).await;
                assert_nothing_is_doubted(sim);
                assert_eq!(read(sim, EAST, None).await, owner("first"));
            }
        });
    }
}

/// Its stripes fetch commit batches from abroad, so its stores get ahead of its hubs.
#[test]
fn a_cut_off_region_serves_its_snapshot_though_its_hubs_missed_an_election() {
    run(SimPlan::demo(), async |sim| {
        let hubs = || sim.plan.cluster.peers().filter(|peer| is_hub(*peer));
        let first = claim(sim, "first").await;
        sim.sleep(NOTICING).await;
        let in_central = |peer: &Peer| peer.region() == CENTRAL;
        hubs().filter(in_central).for_each(|hub| sim.world().drop_messages(hub, is_global_log));
        let mut last = first.clone();
        while last.points[0].timeline == first.points[0].timeline {
            for hub in hubs().filter(|hub| !in_central(hub)) {
                put_back(sim, back_up(sim, |peer| peer == hub)).await;
                sim.sleep(2 * NOTICING).await;
            }
            last = claim(sim, "second").await;
        }
        sim.sleep(5 * NOTICING).await;
        isolate(sim, CENTRAL);
        hubs().for_each(|hub| sim.world().drop_messages(hub, |_| false));
        sim.sleep(10 * NOTICING).await;
        for peer in sim.plan.cluster.peers().filter(in_central) {
            match sim.world().status(peer) {
                Some(Status::Hub(hub)) => assert_eq!(hub.certified.position, first.position),
                Some(Status::Store(store)) => assert_eq!(store.applied.position, last.position),
                _ => {}
            }
        }
        for bookmark in [None, Some(&first), None] {
            let answer = read(sim, CENTRAL, bookmark).await;
            assert!([owner("first"), owner("second")].contains(&answer), "{answer:?}");
        }
    });
}

/// The new branch has no fold yet, so east is just as it was when the lost one began.
#[test]
fn a_restored_region_that_has_heard_no_fold_takes_no_bookmark_that_is_ahead_of_it() {
    run(SimPlan::demo(), async |sim| {
        let kept = claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        let before = back_up(sim, |_| true);
        let lost = claim(sim, "first").await;
        isolate(sim, EAST);
        put_back(sim, before).await;
        sim.sleep(NOTICING).await;
        vouch(sim, EAST);
        assert_eq!(fate(sim, EAST, write("second", Ack::Regional), Some(&kept)).await, Ok(()));
        for call_made in [write("third", Ack::Regional), read_at(At::Exactly(kept.position))] {
            let answer = call(sim, EAST, call_made, Some(&lost)).await;
            assert_eq!(answer.err().map(|error| error.code), Some(Code::Unavailable));
        }
    });
}

#[test]
fn a_cut_off_region_whose_machines_restart_in_turn_still_takes_a_good_bookmark_from_abroad() {
    run(SimPlan::demo(), async |sim| {
        claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        isolate(sim, EAST);
        for node in 0..3 {
            put_back(sim, back_up(sim, |peer| sim.plan.cluster.host(peer) == Some(node))).await;
            sim.sleep(3 * NOTICING).await;
        }
        let good = call(sim, CENTRAL, write("first", Ack::Global), None).await.unwrap().bookmark;
        call(sim, EAST, write("second", Ack::Regional), Some(&good)).await.unwrap();
    });
}

/// Loses some timelines and two writes, makes `writes_since` others, and then cuts east off. Returns
/// the lost bookmark.
pub(super) async fn lose_and_cut_off(
    sim: &Sim,
    writes_since: usize,
    lost_timelines: usize,
) -> Bookmark {
    // Until the leader has settled, so that the kept write and the lost ones share a timeline.
    sim.sleep(SAVING).await;
    claim(sim, "before").await;
    sim.sleep(NOTICING).await;
    let before = back_up(sim, |_| true);
    for _ in 0..lost_timelines {
        step_dates(sim, 1).await;
    }
    claim(sim, "first").await;
    let lost = claim(sim, "first again").await;
    put_back(sim, before).await;
    for _ in 0..writes_since {
        claim(sim, "second").await;
    }
    sim.sleep(5 * NOTICING).await;
    isolate(sim, EAST);
    sim.sleep(5 * NOTICING).await;
    lost
}

#[test]
fn a_cut_off_region_refuses_a_bookmark_whose_timeline_has_ended_without_it() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 1, 0).await;
        for call in [read_at(At::Exactly(lost.position.previous())), write("third", Ack::Regional)]
        {
            assert_eq!(fate(sim, EAST, call, Some(&lost)).await, Err(Code::Invalid));
        }
    });
}

#[test]
fn and_one_that_looks_like_a_good_one_from_after_the_cut() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 0, 0).await;
        let answer = call(sim, EAST, write("third", Ack::Regional), Some(&lost)).await;
        let code = answer.err().map(|error| error.code);
        assert_eq!(code, Some(Code::Invalid), "a write went on from a lost bookmark");
    });
}

#[test]
fn and_one_on_a_timeline_that_it_has_never_heard_of() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 0, 1).await;
        let answer = call(sim, EAST, write("third", Ack::Regional), Some(&lost)).await;
        let code = answer.err().map(|error| error.code);
        assert_eq!(code, Some(Code::Invalid), "a write went on from a lost bookmark");
    });
}

#[test]
fn and_one_from_more_timelines_than_there_have_been_since() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 0, 5).await;
        let answer = call(sim, EAST, write("third", Ack::Regional), Some(&lost)).await;
        assert!(answer.is_err(), "a write went on from a lost bookmark");
    });
}

#[test]
fn but_not_a_good_one_from_after_the_cut_on_any_timeline() {
    for (steps_before, steps_after) in [(0, 0), (1, 0), (0, 1), (2, 2)] {
        run(SimPlan::demo(), async move |sim| {
            let step = async |times| {
                for _ in 0..times {
                    step_dates(sim, 1).await;
                    sim.sleep(NOTICING).await;
                }
            };
            claim(sim, "before").await;
            step(steps_before).await;
            isolate(sim, EAST);
            sim.sleep(5 * NOTICING).await;
            step(steps_after).await;
            let good = call(sim, CENTRAL, write("first", Ack::Global), None).await.unwrap();
            let second = write("second", Ack::Regional);
            assert_eq!(fate(sim, EAST, second, Some(&good.bookmark)).await, Ok(()));
        });
    }
}
