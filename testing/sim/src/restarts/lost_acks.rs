//! A regional ack's write is lost with its disks, and its bookmark outlives it.

use super::*;

/// West acks one write before its snapshots and one after, and no other region hears of either.
async fn west_loses_an_ack(sim: &Sim, is_declared: bool) {
    let (west, links) = (peers(sim, WEST), cut_off(sim, WEST));
    let kept = call(sim, WEST, regional(1), None).await.unwrap();
    sim.sleep(MOMENT).await;
    let mut snapshots = back_up(sim, &west);
    if is_declared {
        snapshots = snapshots.into_iter().map(|it| (it.0, it.1.declared(&mut sim.rng()))).collect();
    }
    let lost = call(sim, WEST, regional(2), None).await.unwrap();
    restart(sim, &west, snapshots).await;
    sim.world().network.heal(&links);
    assert_serves(sim, &[WEST], ALL).await;
    sim.sleep(MOMENT).await;

    let mut both = call(sim, WEST, regional(3), None).await.unwrap();
    both.join(&lost);
    for (region, serial) in [(EAST, 4), (WEST, 5)] {
        let read = Call::Read { entities: vec![(shipment(1), Selection::All)], at: At::Recent };
        for wanted in [read, regional(serial)] {
            for bookmark in [&lost, &both] {
                let answer = call(sim, region, wanted.clone(), Some(bookmark)).await;
                assert_eq!(answer, Err(Code::Invalid), "a lost bookmark was honoured in r{region}");
            }
            assert!(call(sim, region, wanted, Some(&kept)).await.is_ok());
        }
    }
}

#[test]
fn a_bookmark_for_an_ack_that_was_only_on_lost_disks_is_refused() {
    for plan in [SimPlan::demo, lone_replicas] {
        story(plan, async |sim| west_loses_an_ack(sim, false).await);
        story(plan, async |sim| west_loses_an_ack(sim, true).await);
    }
}

/// A client reads with the bookmark of a lost ack, once other blocks have taken its block's number.
async fn read_after_a_lost_block(sim: &Sim) {
    let (west, links) = (peers(sim, WEST), cut_off(sim, WEST));
    sim.sleep(MOMENT).await;
    let snapshots = back_up(sim, &west);
    let bookmark = call(sim, WEST, regional(1), None).await.ok();
    restart(sim, &west, snapshots).await;
    sim.world().network.heal(&links);
    assert_serves(sim, &[WEST], ALL).await;
    sim.sleep(MOMENT).await;

    let call = Call::Read { entities: vec![(shipment(1), Selection::All)], at: At::Recent };
    let mut context = CallContext::default();
    context.cover.writes.extend(OperationId::of_call(&regional(1)));
    let request = CallRequest { call, bookmark, timeout: TIMEOUT };
    let _ = sim.call(sim.plan.cluster.gateways(EAST)[0], request, context).await;
}

/// Too few drawn seeds reach this planted bug for a search to be sure of it.
#[test]
fn the_oracle_catches_a_lost_block_that_is_taken_for_another_with_its_number() {
    story(SimPlan::demo, read_after_a_lost_block);
    plant(Some(Bug::KeepGeneration));
    for seed in 0..4 {
        let failure = tell(seed, SimPlan::demo(), read_after_a_lost_block).unwrap_err();
        assert!(failure.message.contains("read your writes"), "{failure}");
    }
}

#[test]
fn a_bookmark_from_before_a_power_cut_holds_up_no_regional_write() {
    story(SimPlan::demo, async |sim| {
        let links = cut_off(sim, WEST);
        let before = call(sim, WEST, regional(1), None).await.unwrap();
        restart(sim, &peers(sim, WEST), Vec::new()).await;
        vouch(sim, WEST);
        sim.sleep(3 * MOMENT).await;
        call(sim, WEST, regional(2), Some(&before)).await.unwrap();
        sim.world().network.heal(&links);
    });
}
