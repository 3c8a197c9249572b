//! A cluster is resumed from a snapshot of its memory, so only its date shows that it branched.

use super::*;

/// Two runs of one seed are the same until their stories part, as if from a snapshot of memory.
fn resume_from_a_snapshot(plan: fn() -> SimPlan, is_date_set: bool) {
    let (keep, kept) = std::sync::mpsc::channel();
    run(plan(), async move |sim| {
        let before = claim(sim, "before").await;
        keep.send((before, claim(sim, "first").await)).unwrap();
    });
    run(plan(), async move |sim| {
        claim(sim, "before").await;
        if is_date_set {
            step_dates(sim, 3_600).await;
        }
        claim(sim, "second").await;
        let (before, lost) = kept.recv().unwrap();
        assert_eq!(fate(sim, EAST, read_at(At::Recent), Some(&before)).await, Ok(()));
        let answer = fate(sim, EAST, read_at(At::Recent), Some(&lost)).await;
        assert_eq!(answer, Err(Code::Invalid), "a lost bookmark was honoured");
    });
}

#[test]
fn a_cluster_that_is_resumed_from_a_snapshot_of_its_memory_branches_once_its_date_is_set() {
    resume_from_a_snapshot(single_node, true);
    resume_from_a_snapshot(SimPlan::demo, true);
}

#[test]
fn and_then_refuses_the_bookmark_of_a_lost_regional_ack_too() {
    for plan in [single_node, SimPlan::demo] {
        let ack = async |sim: &Sim, holder| {
            call(sim, EAST, write(holder, Ack::Regional), None).await.unwrap().bookmark
        };
        let until_the_snapshot = async move |sim: &Sim| {
            claim(sim, "before").await;
            let kept = ack(sim, "kept").await;
            sim.sleep(NOTICING).await;
            kept
        };
        let (keep, lost) = std::sync::mpsc::channel();
        run(plan(), async move |sim| {
            until_the_snapshot(sim).await;
            keep.send(ack(sim, "first").await).unwrap();
        });
        run(plan(), async move |sim| {
            let (kept, lost) = (until_the_snapshot(sim).await, lost.recv().unwrap());
            step_dates(sim, 3_600).await;
            claim(sim, "second").await;
            assert_eq!(fate(sim, EAST, read_at(At::Recent), Some(&kept)).await, Ok(()));
            let answer = fate(sim, EAST, read_at(At::Recent), Some(&lost)).await;
            assert_eq!(answer, Err(Code::Invalid), "a lost bookmark was honoured");
        });
    }
}

#[test]
fn a_date_that_keeps_jumping_refuses_no_good_regional_bookmark_even_in_a_cut_off_region() {
    for is_cut_off in [false, true] {
        run(SimPlan::demo(), async move |sim| {
            claim(sim, "before").await;
            if is_cut_off {
                isolate(sim, EAST);
            }
            sim.sleep(5 * NOTICING).await;
            let mut bookmarks = Vec::new();
            for date in 0..40 {
                step_dates(sim, date).await;
                sim.sleep(NOTICING / 4).await;
                let ack = call(sim, EAST, write("first", Ack::Regional), bookmarks.last()).await;
                bookmarks.push(ack.unwrap().bookmark);
            }
            for bookmark in &bookmarks {
                call(sim, EAST, write("second", Ack::Regional), Some(bookmark)).await.unwrap();
            }
        });
    }
}

#[test]
#[should_panic(expected = "a lost bookmark was honoured")]
fn a_cluster_that_is_resumed_from_a_snapshot_of_its_memory_refuses_a_lost_bookmark() {
    resume_from_a_snapshot(single_node, false);
}
