//! Only a region's hubs, or only its stripes, restart or are restored. The rest runs on.

use super::*;

#[test]
fn stripes_that_restart_under_running_hubs_need_only_one_other_region() {
    story(SimPlan::demo, async |sim| {
        let (links, mut others) = (cut_off(sim, WEST), peers(sim, CENTRAL));
        others.retain(|it| !matches!(it, Peer::Hub { .. }));
        sim.sleep(2 * MOMENT).await;
        restart(sim, &others, Vec::new()).await;
        assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        sim.world().network.heal(&links);
    });
}

#[test]
fn hubs_that_have_all_restarted_say_that_they_wait_and_go_on_at_the_operators_word() {
    story(SimPlan::demo, async |sim| {
        let (links, hubs) = (cut_off(sim, WEST), hubs(sim, CENTRAL));
        sim.sleep(2 * MOMENT).await;
        restart(sim, &hubs, Vec::new()).await;
        let write = sim.ask(sim.plan.cluster.gateways(CENTRAL)[0], regional(2), LONG).await;
        assert_eq!(write, None, "an ack before it had been compared");
        for hub in hubs {
            let trouble = sim.world().status(hub).and_then(Status::trouble);
            assert_eq!(trouble, Some(Trouble::Uncompared), "{hub}");
        }
        vouch(sim, CENTRAL);
        assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        sim.world().network.heal(&links);
    });
}

/// With `misses_offers`, one of central's machines is cut off from before the snapshots.
async fn centrals_hubs_are_restored(sim: &Sim, misses_offers: bool) {
    let (hubs, mut links) = (hubs(sim, CENTRAL), cut_off(sim, WEST));
    if misses_offers {
        let (fault, node) = (Fault::Isolate(Scope::Node), first_node(sim, CENTRAL));
        let own_links = Nemesis::new(sim).links(fault, node, &mut sim.rng());
        sim.world().network.cut(&own_links);
        links.extend(own_links);
    }
    sim.sleep(2 * MOMENT).await;
    let snapshots = back_up(sim, &hubs);
    commit(sim, EAST).await;
    sim.sleep(MOMENT).await;
    let easts_links = cut_off(sim, EAST);
    restart(sim, &hubs, snapshots).await;
    sim.world().network.heal(&links);
    sim.sleep(LONG).await;
    sim.world().network.heal(&easts_links);
    if misses_offers {
        rebuild_if_old(sim, CENTRAL).await;
    }
}

#[test]
fn stripes_do_not_vouch_for_hubs_that_have_less_than_they_had() {
    story(SimPlan::demo, async |sim| centrals_hubs_are_restored(sim, false).await);
}

#[test]
fn a_stripe_replica_that_was_out_of_touch_does_not_vouch_for_hubs() {
    story(SimPlan::demo, async |sim| centrals_hubs_are_restored(sim, true).await);
}

/// Only east's last machine may copy what west logs after its snapshots, and that machine is down
/// when west is restored. The others are cut off from both.
async fn a_holder_misses_the_comparison(sim: &Sim) {
    let (nemesis, west) = (Nemesis::new(sim), peers(sim, WEST));
    let holder = first_node(sim, EAST) + 2;
    let mut inside = nemesis.nodes(Scope::Region, first_node(sim, WEST));
    inside.push(holder);
    let mut outside = nemesis.nodes(Scope::Everything, holder);
    outside.retain(|node| !inside.contains(node));
    let links = both_ways(&inside, &outside);
    sim.world().network.cut(&links);
    sim.sleep(MOMENT).await;
    let snapshots = back_up(sim, &west);
    call(sim, WEST, regional(1), None).await.unwrap();
    sim.sleep(MOMENT).await;

    let holder = nemesis.peers(Scope::Node, holder);
    holder.iter().for_each(|peer| sim.world().crash(*peer));
    restart(sim, &west, snapshots).await;
    sim.world().network.heal(&links);
    sim.sleep(LONG).await;
    holder.iter().for_each(|peer| sim.world().restart(*peer));
}

#[test]
fn a_holder_that_is_cut_off_with_a_region_keeps_no_tail_that_the_comparison_could_miss() {
    story(SimPlan::demo, a_holder_misses_the_comparison);
}

#[test]
fn stripes_that_are_restored_under_running_hubs_stall_no_other_region() {
    for plan in [SimPlan::demo, lone_replicas] {
        story(plan, async |sim| {
            let (mut stripes, links) = (peers(sim, WEST), cut_off(sim, WEST));
            stripes.retain(|peer| matches!(peer, Peer::Stripe { .. }));
            let snapshots = back_up(sim, &stripes);
            call(sim, WEST, regional(1), None).await.unwrap();
            restart(sim, &stripes, snapshots).await;
            sim.world().network.heal(&links);
            sim.sleep(LONG).await;
            assert_serves(sim, &[EAST, CENTRAL], ALL).await;
            disaster::start_over(sim, first_node(sim, WEST)).await;
        });
    }
}

/// West's stripes ship batches that their hubs never hear of, and lose them while west is cut off.
async fn stripes_lose_what_no_block_names(sim: &Sim) -> Vec<Link> {
    let (hubs, mut stripes) = (hubs(sim, WEST), peers(sim, WEST));
    stripes.retain(|peer| matches!(peer, Peer::Stripe { .. }));
    let is_report = |it: &Message| matches!(it, Message::StripeReport(_));
    hubs.iter().for_each(|hub| sim.world().drop_messages(*hub, is_report));
    let snapshots = back_up(sim, &stripes);
    crate::fork::keep_writing(sim, WEST, MOMENT).await;
    sim.sleep(2 * MOMENT).await;
    let links = cut_off(sim, WEST);
    stripes.iter().for_each(|peer| sim.world().crash(*peer));
    sim.sleep(MOMENT).await;
    snapshots.into_iter().for_each(|(peer, disk)| sim.world().swap_disk(peer, disk));
    sim.world().allow_fork(WEST);
    stripes.iter().for_each(|peer| sim.world().restart(*peer));
    hubs.iter().for_each(|hub| sim.world().drop_messages(*hub, |_| false));
    links
}

#[test]
fn stripes_that_are_restored_under_running_hubs_give_no_ack_that_a_rebuild_would_lose() {
    story(SimPlan::demo, async |sim| {
        let links = stripes_lose_what_no_block_names(sim).await;
        let ack = sim.ask(sim.plan.cluster.gateways(WEST)[0], regional(2), LONG).await;
        assert_eq!(ack, None, "an ack on a fork");
        sim.world().network.heal(&links);
        assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        disaster::start_over(sim, first_node(sim, WEST)).await;
    });
}

#[test]
fn stripes_that_have_all_restarted_in_a_cut_say_that_they_wait_and_go_on_at_the_operators_word() {
    story(SimPlan::demo, async |sim| {
        let (links, mut stripes) = (cut_off(sim, WEST), peers(sim, WEST));
        stripes.retain(|peer| matches!(peer, Peer::Stripe { .. }));
        restart(sim, &stripes, Vec::new()).await;
        assert_eq!(sim.ask(sim.plan.cluster.gateways(WEST)[0], regional(2), LONG).await, None);
        for stripe in stripes {
            let trouble = sim.world().status(stripe).and_then(Status::trouble);
            assert_eq!(trouble, Some(Trouble::Uncompared), "{stripe}");
        }
        vouch(sim, WEST);
        assert_serves(sim, &[WEST], REGIONAL).await;
        sim.world().network.heal(&links);
    });
}

/// A wrong word lets the stripes use the same numbers again. That must stay in west.
#[test]
fn hubs_that_were_out_of_touch_with_restored_stripes_ship_no_block_of_their_fork() {
    story(SimPlan::demo, async |sim| {
        let links = stripes_lose_what_no_block_names(sim).await;
        vouch(sim, WEST);
        sim.sleep(3 * MOMENT).await;
        sim.world().network.heal(&links);
        sim.sleep(LONG).await;
        assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        disaster::start_over(sim, first_node(sim, WEST)).await;
    });
}

/// Central's hubs help to commit, and are then restored. Since before the snapshots, this many
/// replicas of its stripe have heard nothing, as when their own machines are cut off.
async fn hubs_are_restored_behind_deaf_replicas(sim: &Sim, lanes: u8) {
    let (hubs, links) = (hubs(sim, CENTRAL), cut_off(sim, WEST));
    let mut deaf = peers(sim, CENTRAL);
    deaf.retain(|it| matches!(it, Peer::Stripe { lane, .. } if lane.0 < lanes));
    deaf.iter().for_each(|it| sim.world().drop_messages(*it, |_| true));
    sim.sleep(5 * MOMENT).await;
    let snapshots = back_up(sim, &hubs);
    commit(sim, EAST).await;
    sim.sleep(MOMENT).await;
    let easts_links = cut_off(sim, EAST);
    restart(sim, &hubs, snapshots).await;
    sim.world().network.heal(&links);
    deaf.iter().for_each(|it| sim.world().drop_messages(*it, |_| false));
    sim.sleep(LONG).await;
    sim.world().network.heal(&easts_links);
    rebuild_if_old(sim, CENTRAL).await;
}

#[test]
fn most_of_a_stripe_that_was_out_of_touch_does_not_vouch_for_hubs() {
    story(SimPlan::demo, async |sim| hubs_are_restored_behind_deaf_replicas(sim, 2).await);
}

#[test]
fn nor_does_a_whole_stripe_that_was_out_of_touch() {
    story(SimPlan::demo, async |sim| hubs_are_restored_behind_deaf_replicas(sim, 3).await);
}
