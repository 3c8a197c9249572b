//! West is restored while the only machine that has its newest records is down. It cannot wait for
//! that one, or a dead machine would keep it down after a power cut. So it uses their numbers again.

use super::*;

fn machine(sim: &Sim, region: Region, nth: usize) -> Vec<Peer> {
    Nemesis::new(sim).peers(Scope::Node, first_node(sim, region) + nth)
}

/// Only these `holders` are sent west's records from now on.
fn starve_all_but(sim: &Sim, holders: &[Peer]) {
    for peer in sim.plan.cluster.peers().filter(|it| it.region() != WEST) {
        sim.world().starve(peer, (!holders.contains(&peer)).then_some(WEST));
    }
}

fn feed_all(sim: &Sim) {
    sim.plan.cluster.peers().for_each(|peer| sim.world().starve(peer, None));
}

async fn write(sim: &Sim, first: i64, count: i64) {
    for serial in first..first + count {
        call(sim, WEST, regional(serial), None).await.unwrap();
    }
}

/// West loses this many writes. Returns the machine that has them, which is down.
async fn lose_a_tail(sim: &Sim, writes: i64) -> Vec<Peer> {
    let (west, holder) = (peers(sim, WEST), machine(sim, EAST, 2));
    starve_all_but(sim, &holder);
    sim.sleep(MOMENT).await;
    let snapshots = back_up(sim, &west);
    write(sim, 100, writes).await;
    sim.sleep(MOMENT).await;
    holder.iter().chain(&west).for_each(|peer| sim.world().crash(*peer));
    sim.sleep(MOMENT).await;
    snapshots.into_iter().for_each(|(peer, disk)| sim.world().swap_disk(peer, disk));
    sim.world().restored_without(WEST, &holder);
    west.iter().for_each(|peer| sim.world().restart(*peer));
    holder
}

/// The lost tail is about as long as what replaces it, far longer, or far shorter.
fn each_tail(then: impl AsyncFnOnce(&Sim, &[Peer]) + Copy + 'static) {
    for (lost, kept) in [(1, 0), (60, 0), (60, 5), (1, 60)] {
        story(SimPlan::demo, async move |sim| {
            let holder = lose_a_tail(sim, lost).await;
            feed_all(sim);
            sim.sleep(LONG).await;
            write(sim, 200, kept).await;
            sim.sleep(MOMENT).await;
            then(sim, &holder).await;
            sim.world().assert_no_lost_tails(WEST);
        });
    }
}

#[test]
fn a_holder_that_missed_the_comparison_drops_its_tail_and_counts_again() {
    each_tail(async |sim, holder| {
        holder.iter().for_each(|peer| sim.world().restart(*peer));
        assert_serves(sim, &[EAST, CENTRAL, WEST], ALL).await;
        sim.sleep(3 * MOMENT).await;
        // Nothing commits now without it.
        let (neighbour, links) = (machine(sim, EAST, 1), cut_off(sim, CENTRAL));
        neighbour.iter().for_each(|peer| sim.world().crash(*peer));
        sim.sleep(3 * MOMENT).await;
        let write = serial_write(shipment(2), 2, None, Ack::Global);
        call(sim, WEST, write, None).await.unwrap();
        commit(sim, EAST).await;
        neighbour.iter().for_each(|peer| sim.world().restart(*peer));
        sim.world().network.heal(&links);
    });
}

#[test]
fn it_does_so_while_the_restored_region_is_away() {
    each_tail(async |sim, holder| {
        let links = cut_off(sim, WEST);
        holder.iter().for_each(|peer| sim.world().restart(*peer));
        assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        sim.sleep(3 * MOMENT).await;
        sim.world().assert_no_lost_tails(WEST);
        sim.world().network.heal(&links);
    });
}

#[test]
fn its_tail_is_not_taken_for_a_fork_at_the_regions_next_restart() {
    each_tail(async |sim, holder| {
        restart(sim, &peers(sim, WEST), Vec::new()).await;
        holder.iter().for_each(|peer| sim.world().restart(*peer));
        sim.sleep(3 * MOMENT).await;
        assert_serves(sim, &[EAST, CENTRAL, WEST], ALL).await;
    });
}

/// No other holder has any record of the new branch, by which it would refuse the old.
// Known issue: restored-region-misses-a-copy.
#[test]
#[should_panic(expected = "one order")]
fn nor_does_a_tail_spread_that_returns_before_any_new_record_has_left_the_region() {
    story(SimPlan::demo, async |sim| {
        let holder = lose_a_tail(sim, 1).await;
        sim.sleep(LONG).await;
        write(sim, 200, 1).await;
        let links = cut_off(sim, WEST);
        sim.sleep(MOMENT).await;
        feed_all(sim);
        holder.iter().for_each(|peer| sim.world().restart(*peer));
        sim.sleep(LONG).await;
        sim.world().network.heal(&links);
    });
}
