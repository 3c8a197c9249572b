//! A bookmark is honoured on the branches that have its write, and refused on all others.

use super::*;

#[test]
fn a_bookmark_of_a_branch_that_was_given_up_is_refused() {
    run(single_node(), async |sim| {
        claim(sim, "before").await;
        let before = back_up(sim, |_| true);
        let lost = claim(sim, "first").await;
        put_back(sim, before).await;
        claim(sim, "second").await;
        let answer = read(sim, EAST, Some(&lost)).await;
        assert!(answer.is_err(), "a lost bookmark was honoured: {answer:?}");
    });
}

#[test]
fn a_regional_acks_bookmark_is_judged_rightly_after_any_number_of_restarts() {
    for writes_meanwhile in [false, true] {
        run(single_node(), async move |sim| {
            let ack = async |holder| {
                claim(sim, "before").await;
                call(sim, EAST, write(holder, Ack::Regional), None).await.unwrap().bookmark
            };
            let kept = ack("kept").await;
            sim.sleep(NOTICING).await;
            let before = back_up(sim, |_| true);
            let lost = Bookmark { unmerged: ack("lost").await.unmerged, ..kept.clone() };
            assert_eq!((kept.unmerged.len(), lost.unmerged.len()), (1, 1));
            put_back(sim, before).await;
            for _ in 0..40 {
                assert_eq!(fate(sim, EAST, read_at(At::Recent), Some(&kept)).await, Ok(()));
                let answer = fate(sim, EAST, read_at(At::Recent), Some(&lost)).await;
                assert_eq!(answer, Err(Code::Invalid));
                if writes_meanwhile {
                    claim(sim, "second").await;
                }
                put_back(sim, back_up(sim, |_| true)).await;
            }
        });
    }
}

/// The hubs lose the block that acked the write, but its stripe still has it, and it is sealed again.
#[test]
fn a_write_whose_bookmark_is_refused_may_yet_be_merged_and_its_id_settles_that() {
    run(SimPlan::demo(), async |sim| {
        claim(sim, "before").await;
        let links = isolate(sim, EAST);
        sim.sleep(NOTICING).await;
        let mut disks = back_up(sim, |peer| peer.region() == EAST && is_hub(peer));
        let mut send = write("doubted", Ack::Regional);
        let Call::Write { idempotency_key, .. } = &mut send else { unreachable!() };
        let id = RequestId { client: "depot".into(), sequence: 1 };
        *idempotency_key = Some(IdempotencyKey::new(id, 0));
        let doubted = call(sim, EAST, send.clone(), None).await.unwrap().bookmark;
        disks.extend(back_up(sim, |peer| peer.region() == EAST && !is_hub(peer)));
        put_back(sim, disks).await;
        sim.world().network.heal(&links);
        sim.sleep(10 * NOTICING).await;

        assert_eq!(read(sim, EAST, None).await, owner("doubted"));
        let refusal = read(sim, EAST, Some(&doubted)).await.unwrap_err();
        assert_eq!(refusal.code, Code::Invalid);
        assert!(refusal.message.contains("may have been lost"), "{refusal:?}");
        let later = claim(sim, "later").await;
        let settled = call(sim, EAST, send, Some(&later)).await.unwrap().bookmark;
        assert_eq!(read(sim, EAST, Some(&settled)).await, owner("later"), "it ran twice");
    });
}

#[test]
fn so_is_every_call_that_goes_on_from_that_branch_however_long_the_log_is() {
    for (gateways_run_on, writes_since) in [(false, 0), (false, 1), (false, 4), (true, 4)] {
        run(SimPlan::demo(), async move |sim| {
            let kept = claim(sim, "before").await;
            sim.sleep(NOTICING).await;
            let runs_on = |peer| gateways_run_on && matches!(peer, Peer::Gateway { .. });
            let before = back_up(sim, |peer| !runs_on(peer));
            claim(sim, "first").await;
            let lost = claim(sim, "first again").await;
            let first_page = call(sim, EAST, history(None), Some(&lost)).await.unwrap().reply;
            let Reply::History { next_page, .. } = first_page else { unreachable!() };
            put_back(sim, before).await;
            let mut both = lost.clone();
            for _ in 0..writes_since {
                both.join(&claim(sim, "second").await);
            }

            let (filter, after) = (KeyFilter::default(), Some(lost.position));
            let calls = [
                read_at(At::Recent),
                read_at(At::Latest),
                read_at(At::Exactly(lost.position)),
                take_as_read_at(lost.position),
                Call::Events { filter, after, limit: 1, options: Default::default() },
                write("third", Ack::Global),
            ];
            for region in sim.plan.cluster.regions() {
                assert_eq!(fate(sim, region, read_at(At::Latest), Some(&kept)).await, Ok(()));
                for call in calls.iter().chain([&write("third", Ack::Regional)]) {
                    for bookmark in [&lost, &both] {
                        let fate = fate(sim, region, call.clone(), Some(bookmark)).await;
                        assert_eq!(fate, Err(Code::Invalid), "{call:?} with {bookmark:?}");
                    }
                }
                let later_page = fate(sim, region, history(next_page.clone()), None).await;
                assert_eq!(later_page, Err(Code::Invalid));
            }
        });
    }
}

#[test]
fn so_is_a_position_from_that_branch_that_comes_with_no_bookmark() {
    run(single_node(), async |sim| {
        let before = back_up(sim, |_| true);
        let lost = claim(sim, "first").await.position;
        put_back(sim, before).await;
        claim(sim, "second").await;
        let answer = call(sim, EAST, take_as_read_at(lost), None).await.map(|it| it.reply);
        let has_committed = matches!(answer, Ok(Reply::Transact(Outcome::Committed { .. })));
        assert!(!has_committed, "a read from the lost branch was trusted");
    });
}

/// The cluster is put back, or forward again, to any backup so far. Meanwhile its leaders change, its
/// log is trimmed, and its machines are emptied, so that they have their history at second hand.
#[test]
fn a_bookmark_is_honoured_on_just_those_branches_that_have_its_write() {
    run(demo(true), async |sim| {
        let (mut given, mut held) = (Vec::new(), Vec::new());
        let mut backups = vec![(back_up(sim, |_| true), Vec::new())];
        for round in 0..12 {
            for _ in 0..sim.rng().below(3) {
                held.push(given.len());
                given.push(claim(sim, "anyone").await);
            }
            if round % 4 == 1 {
                keep_writing(sim, CENTRAL, 15 * NOTICING).await;
                let node = sim.rng().below(9);
                let is_there = |peer| sim.plan.cluster.host(peer) == Some(node);
                put_back(sim, empty_disks(sim, is_there)).await;
                sim.sleep(10 * NOTICING).await;
            }
            sim.sleep(NOTICING).await;
            backups.extend([(); 2].map(|()| (back_up(sim, |_| true), held.clone())));
            let disks;
            (disks, held) = backups.swap_remove(sim.rng().below(backups.len()));
            put_back(sim, disks).await;
            for (nth, bookmark) in given.iter().enumerate() {
                let region = Region(sim.rng().below(3) as u8);
                let expected = if held.contains(&nth) { Ok(()) } else { Err(Code::Invalid) };
                assert_eq!(fate(sim, region, read_at(At::Recent), Some(bookmark)).await, expected);
            }
            assert_nothing_has_diverged(sim);
        }
    });
}

#[test]
fn a_bookmark_from_the_next_gateway_does_not_wait_for_a_beat() {
    run(SimPlan::demo(), async |sim| {
        let (gateway, mut waited) =
            (Peer::Gateway { region: EAST, number: 1 }, [Duration::ZERO; 2]);
        for nth in 0..400 {
            let pause = Duration::from_micros(sim.rng().below(10_000) as u64);
            sim.sleep(pause).await;
            for _ in 0..8 {
                call(sim, EAST, write("other", Ack::Regional), None).await.ok();
            }
            let mut bookmark = claim(sim, "first").await;
            // With no point it has nothing to be checked for, and waits only at the store.
            bookmark.points.truncate(nth % 2);
            let (start, call) = (sim.now(), read_at(At::Recent));
            let request = CallRequest { call, bookmark: Some(bookmark), timeout: NOTICING };
            sim.call(gateway, request, CallContext::default()).await.1.unwrap();
            waited[nth % 2] += (sim.now() - start) / 200;
        }
        assert!(waited[1] < waited[0] + Duration::from_millis(1), "{waited:?}");
    });
}

#[test]
fn a_gateway_that_ran_on_refuses_a_lost_bookmark_before_any_new_write() {
    run(SimPlan::demo(), async |sim| {
        claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        let before = back_up(sim, |peer| !matches!(peer, Peer::Gateway { .. }));
        let lost = claim(sim, "first").await;
        sim.sleep(SAVING).await;
        put_back(sim, before).await;
        sim.sleep(5 * NOTICING).await;
        assert_eq!(read(sim, EAST, None).await, owner("before"));
        let write = fate(sim, EAST, write("second", Ack::Regional), Some(&lost)).await;
        assert_eq!(write, Err(Code::Invalid));
    });
}

#[test]
fn even_if_it_had_only_a_stripes_word_for_the_lost_write() {
    for is_on_a_lost_timeline in [false, true] {
        run(SimPlan::demo(), async move |sim| {
            let gateway = Peer::Gateway { region: EAST, number: 0 };
            sim.sleep(SAVING).await;
            claim(sim, "before").await;
            sim.sleep(NOTICING).await;
            let before = back_up(sim, |peer| peer != gateway);
            sim.world().drop_messages(gateway, |message| matches!(message, Message::Progress(_)));
            if is_on_a_lost_timeline {
                step_dates(sim, 1).await;
            }
            let lost = claim(sim, "first").await;
            put_back(sim, before).await;
            sim.world().drop_messages(gateway, |_| false);
            sim.sleep(5 * NOTICING).await;
            let answer = call(sim, EAST, write("second", Ack::Regional), Some(&lost)).await;
            assert!(answer.is_err(), "a write went on from a lost bookmark");
            assert_eq!(read(sim, EAST, None).await, owner("before"));
        });
    }
}
