//! West is restored while the only machine that has its newest records is down. It cannot wait for
//! that one, or a dead machine would keep it down after a power cut. So it uses their numbers again.

use meridian_protocol::Message;
use meridian_protocol::disk::TapeId;
use meridian_protocol::status::LogCheck;

use super::*;
use crate::world::World;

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

/// West loses this many writes. Returns the machine that has them, which is down. `tell` says
/// to the oracle which branch is to win.
async fn lose_a_tail(sim: &Sim, writes: i64, tell: fn(&mut World, &[Peer])) -> Vec<Peer> {
    lose_a_tail_to(sim, machine(sim, EAST, 2), writes, tell).await
}

async fn lose_a_tail_to(
    sim: &Sim,
    holder: Vec<Peer>,
    writes: i64,
    tell: fn(&mut World, &[Peer]),
) -> Vec<Peer> {
    let west = peers(sim, WEST);
    starve_all_but(sim, &holder);
    sim.sleep(MOMENT).await;
    let snapshots = back_up(sim, &west);
    write(sim, 100, writes).await;
    sim.sleep(MOMENT).await;
    holder.iter().chain(&west).for_each(|peer| sim.world().crash(*peer));
    sim.sleep(MOMENT).await;
    snapshots.into_iter().for_each(|(peer, disk)| sim.world().swap_disk(peer, disk));
    tell(&mut sim.world(), &holder);
    west.iter().for_each(|peer| sim.world().restart(*peer));
    holder
}

/// The lost tail is about as long as what replaces it, far longer, or far shorter.
fn each_tail(then: impl AsyncFnOnce(&Sim, &[Peer]) + Copy + 'static) {
    for (lost, kept) in [(1, 0), (60, 0), (60, 5), (1, 60)] {
        story(SimPlan::demo, async move |sim| {
            let holder = lose_a_tail(sim, lost, |world, it| world.restored_without(WEST, it)).await;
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
#[test]
fn a_region_acks_nothing_while_an_absent_holders_tail_could_yet_be_folded_instead() {
    for lost in [1, 60] {
        story(SimPlan::demo, async move |sim| {
            let holder = lose_a_tail(sim, lost, |world, _| world.allow_fork(WEST)).await;
            let ack = sim.ask(sim.plan.cluster.gateways(WEST)[0], regional(200), LONG).await;
            assert_eq!(ack, None, "an ack on a branch that may lose");
            let links = cut_off(sim, WEST);
            sim.sleep(MOMENT).await;
            feed_all(sim);
            holder.iter().for_each(|peer| sim.world().restart(*peer));
            sim.sleep(LONG).await;
            sim.world().network.heal(&links);
            assert_serves(sim, &[EAST, CENTRAL], ALL).await;
            sim.sleep(3 * MOMENT).await;
            for hub in hubs(sim, WEST) {
                let trouble = sim.world().status(hub).and_then(Status::trouble);
                assert!(
                    matches!(trouble, Some(Trouble::Forked | Trouble::OldCopies)),
                    "{trouble:?}"
                );
            }
            disaster::start_over(sim, first_node(sim, WEST)).await;
        });
    }
}

/// Every holder answers the comparison. A batch of the lost branch is still on its way to them.
#[test]
fn nor_while_a_lost_batch_could_yet_arrive() {
    lose_a_batch_in_flight(|_| false);
}

/// The sequencer does not hear of the batch, so the lost branch has no block.
#[test]
fn a_region_acks_nothing_while_an_unsealed_lost_batch_could_yet_arrive() {
    lose_a_batch_in_flight(|it| matches!(it, Message::StripeReport(_)));
}

fn lose_a_batch_in_flight(is_dropped: fn(&Message) -> bool) {
    for is_declared in [false, true] {
        story(SimPlan::demo, async move |sim| {
            let west = peers(sim, WEST);
            starve_all_but(sim, &[]);
            sim.sleep(MOMENT).await;
            let declare = |(peer, disk): (Peer, Backup)| {
                (peer, if is_declared { disk.declared(&mut sim.rng()) } else { disk })
            };
            let snapshots = back_up(sim, &west).into_iter().map(declare);
            west.iter().for_each(|peer| sim.world().drop_messages(*peer, is_dropped));
            let held_back = serial_write(shipment(100), 100, None, Ack::Global);
            assert_eq!(call(sim, WEST, held_back, None).await, Err(Code::Unknown));
            let lost =
                stripes(west.clone()).into_iter().map(|it| (it, sim.world().own_batches(it)));
            let lost = Vec::from_iter(lost);
            west.iter().for_each(|peer| sim.world().crash(*peer));
            sim.sleep(MOMENT).await;
            west.iter().for_each(|peer| sim.world().drop_messages(*peer, |_| false));
            for (peer, disk) in snapshots {
                sim.world().swap_disk(peer, disk);
            }
            sim.world().restored_with_batches_in_flight(WEST);
            sim.world().allow_fork(WEST);
            west.iter().for_each(|peer| sim.world().restart(*peer));
            let ack = sim.ask(sim.plan.cluster.gateways(WEST)[0], regional(200), LONG).await;
            assert_eq!(ack, None, "an ack that may never be merged");

            let links = cut_off(sim, WEST);
            sim.sleep(MOMENT).await;
            feed_all(sim);
            for (from, messages) in lost {
                let Peer::Stripe { stripe, lane, .. } = from else { unreachable!() };
                for to in [EAST, CENTRAL].map(|region| Peer::Stripe { region, stripe, lane }) {
                    messages.iter().for_each(|it| sim.world().deliver_late(from, to, it.clone()));
                }
            }
            sim.sleep(MOMENT).await;
            sim.world().network.heal(&links);
            assert_serves(sim, &[EAST, CENTRAL], ALL).await;
            sim.sleep(3 * MOMENT).await;
            let trouble = |peer| sim.world().status(peer).and_then(Status::trouble);
            assert!(west.into_iter().any(|it| trouble(it) == Some(Trouble::OldCopies)));
            disaster::start_over(sim, first_node(sim, WEST)).await;
        });
    }
}

#[test]
fn nor_while_a_stripe_replicas_tail_could_keep_out_its_new_batches() {
    story(SimPlan::demo, async |sim| {
        let is_stripe = |peer: &Peer| matches!(peer, Peer::Stripe { .. });
        let holder = machine(sim, EAST, 2).into_iter().filter(is_stripe).collect();
        let holder = lose_a_tail_to(sim, holder, 1, |world, _| {
            world.restored(WEST);
            world.allow_fork(WEST);
        })
        .await;
        starve_all_but(sim, &[hubs(sim, EAST), hubs(sim, CENTRAL)].concat());
        let ack = sim.ask(sim.plan.cluster.gateways(WEST)[0], regional(200), LONG).await;
        assert_eq!(ack, None, "an ack that may never be merged");
        let links = cut_off(sim, WEST);
        sim.sleep(MOMENT).await;
        feed_all(sim);
        holder.iter().for_each(|peer| sim.world().restart(*peer));
        sim.sleep(LONG).await;
        sim.world().network.heal(&links);
        assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        sim.sleep(3 * MOMENT).await;
        let trouble = |peer| sim.world().status(peer).and_then(Status::trouble);
        assert!(peers(sim, WEST).into_iter().any(|it| trouble(it) == Some(Trouble::OldCopies)));
        disaster::start_over(sim, first_node(sim, WEST)).await;
    });
}

/// The other three are a majority, and could all take the lost tail.
#[test]
fn nor_while_only_one_other_region_of_five_has_its_new_batches() {
    let body = async |sim: &Sim| {
        let holder = stripes(machine(sim, EAST, 2));
        let holder = lose_a_tail_to(sim, holder, 1, |it, all| it.restored_without(WEST, all)).await;
        let all_hubs = sim.plan.cluster.regions().flat_map(|region| hubs(sim, region));
        starve_all_but(sim, &Vec::from_iter(all_hubs.chain(peers(sim, CENTRAL))));
        let ack = sim.ask(sim.plan.cluster.gateways(WEST)[0], regional(200), LONG).await;
        assert_eq!(ack, None, "an ack that may never be merged");
        feed_all(sim);
        assert_serves(sim, &[WEST], REGIONAL).await;
        sim.sleep(3 * MOMENT).await;
        holder.iter().for_each(|peer| sim.world().restart(*peer));
    };
    tell(0, SimPlan::five_regions(), body).unwrap();
}

#[test]
fn if_it_has_only_lost_power_it_says_that_it_waits_and_goes_on_at_the_operators_word() {
    story(SimPlan::demo, async |sim| {
        let down = machine(sim, EAST, 2);
        down.iter().for_each(|peer| sim.world().crash(*peer));
        starve_all_but(sim, &[]);
        restart(sim, &peers(sim, WEST), Vec::new()).await;
        sim.sleep(3 * MOMENT).await;
        let links = cut_off(sim, WEST);
        sim.sleep(MOMENT).await;
        for hub in hubs(sim, WEST) {
            let trouble = sim.world().status(hub).and_then(Status::trouble);
            assert_eq!(trouble, Some(Trouble::Uncompared), "{hub}");
        }
        vouch(sim, WEST);
        assert_serves(sim, &[WEST], REGIONAL).await;
        feed_all(sim);
        down.iter().for_each(|peer| sim.world().restart(*peer));
        sim.world().network.heal(&links);
    });
}

fn stripes(mut peers: Vec<Peer>) -> Vec<Peer> {
    peers.retain(|peer| matches!(peer, Peer::Stripe { .. }));
    peers
}

/// The holder hears of no fold, and so keeps its tail. One of its neighbours gets no new batch.
#[test]
fn a_lost_tail_is_not_counted_as_a_copy_of_the_batches_that_have_its_numbers() {
    story(SimPlan::demo, async |sim| {
        let holder = stripes(machine(sim, EAST, 2));
        let holder =
            lose_a_tail_to(sim, holder, 60, |it, all| it.restored_without(WEST, all)).await;
        feed_all(sim);
        sim.sleep(LONG).await;
        let links = cut_off(sim, CENTRAL);
        for neighbour in stripes(machine(sim, EAST, 1)) {
            sim.world().starve(neighbour, Some(WEST));
        }
        for peer in &holder {
            let is_fold = |it: &Message| matches!(it, Message::Tape(TapeId::CommitBatches, _));
            sim.world().drop_messages(*peer, is_fold);
            sim.world().restart(*peer);
        }
        sim.sleep(3 * MOMENT).await;
        let write = serial_write(shipment(100), 200, None, Ack::Global);
        let ack = sim.ask(sim.plan.cluster.gateways(WEST)[0], write, LONG).await;
        assert_eq!(ack, None, "a global ack that rests on one disk abroad");
        holder.iter().for_each(|peer| sim.world().drop_messages(*peer, |_| false));
        assert_serves(sim, &[EAST, WEST], ALL).await;
        feed_all(sim);
        sim.world().network.heal(&links);
    });
}

/// Only a hub has the tail, so the batches that it names are gone. The other regions hold newer ones.
#[test]
fn nor_are_new_batches_counted_as_copies_of_those_that_a_lost_block_names() {
    story(SimPlan::demo, async |sim| {
        let holder = lose_a_tail_to(sim, vec![hubs(sim, EAST)[2]], 1, |world, _| {
            world.restored(WEST);
            world.allow_fork(WEST);
        })
        .await;
        starve_all_but(sim, &stripes(sim.plan.cluster.peers().collect()));
        sim.sleep(LONG).await;
        let links = cut_off(sim, WEST);
        sim.sleep(MOMENT).await;
        feed_all(sim);
        sim.world().restart(holder[0]);
        sim.sleep(LONG).await;
        assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        sim.world().network.heal(&links);
        sim.sleep(3 * MOMENT).await;
        disaster::start_over(sim, first_node(sim, WEST)).await;
    });
}

/// Both branches then begin with the same records, which Raft adds at any start.
#[test]
fn snapshots_of_a_stopped_region_lose_no_ack_that_it_gives_afterwards() {
    story(SimPlan::demo, async |sim| {
        let (west, holder) = (peers(sim, WEST), stripes(machine(sim, EAST, 2)));
        sim.sleep(MOMENT).await;
        starve_all_but(sim, &holder);
        let snapshots = back_up(sim, &west);
        restart(sim, &west, Vec::new()).await;
        vouch(sim, WEST);
        sim.sleep(3 * MOMENT).await;
        write(sim, 100, 20).await;
        sim.sleep(MOMENT).await;
        holder.iter().chain(&west).for_each(|peer| sim.world().crash(*peer));
        sim.sleep(MOMENT).await;
        snapshots.into_iter().for_each(|(peer, disk)| sim.world().swap_disk(peer, disk));
        sim.world().restored_without(WEST, &holder);
        feed_all(sim);
        west.iter().for_each(|peer| sim.world().restart(*peer));
        sim.sleep(LONG).await;

        let links = cut_off(sim, WEST);
        write(sim, 200, 20).await;
        holder.iter().for_each(|peer| sim.world().restart(*peer));
        sim.sleep(LONG).await;
        sim.world().network.heal(&links);
        assert_serves(sim, &[EAST, CENTRAL, WEST], ALL).await;
    });
}

#[test]
fn a_replica_that_has_stopped_over_its_own_batches_and_is_not_emptied_holds_up_no_rebuild() {
    story(SimPlan::demo, async |sim| {
        let holder = lose_a_tail(sim, 1, |world, _| world.allow_fork(WEST)).await;
        sim.sleep(LONG).await;
        let links = cut_off(sim, WEST);
        sim.sleep(MOMENT).await;
        feed_all(sim);
        holder.iter().for_each(|peer| sim.world().restart(*peer));
        sim.sleep(LONG).await;
        sim.world().network.heal(&links);
        sim.sleep(3 * MOMENT).await;
        let mut emptied = peers(sim, WEST);
        let has_stopped = |peer: &Peer| {
            let world = sim.world();
            let Some(Status::Stripe(it)) = world.status(*peer) else { return false };
            it.log_check == LogCheck::Diverged
        };
        let stopped = emptied.iter().position(has_stopped).expect("a replica has stopped");
        emptied.remove(stopped);
        rebuild_west(sim, &emptied, Duration::ZERO).await;
    });
}

async fn rebuild_west(sim: &Sim, emptied: &[Peer], lag: Duration) {
    for peer in emptied {
        sim.world().crash(*peer);
        sim.world().swap_disk(*peer, Backup::default());
    }
    sim.world().destroyed(WEST);
    emptied.iter().for_each(|peer| sim.world().restart(*peer));
    disaster::rebuild(sim, WEST, lag).await;
    sim.sleep(3 * MOMENT).await;
    assert_serves(sim, &[WEST], ALL).await;
}

/// Its replicas have time to compare their empty logs before they are told to begin.
#[test]
fn a_rebuilt_region_waits_for_no_absent_holder() {
    story(SimPlan::demo, async |sim| {
        let down = machine(sim, EAST, 2);
        down.iter().for_each(|peer| sim.world().crash(*peer));
        rebuild_west(sim, &peers(sim, WEST), 2 * MOMENT).await;
        down.iter().for_each(|peer| sim.world().restart(*peer));
    });
}

/// The last folds rest on west and two of east's hubs. West's own log has not grown, so its comparison
/// passes. One of the two is down, and the other is out of reach for a while.
#[test]
fn an_undeclared_restore_beside_a_dead_node_that_has_the_last_folds_forks_nothing() {
    story(SimPlan::demo, async |sim| {
        let (west, centrals_links) = (peers(sim, WEST), cut_off(sim, CENTRAL));
        let isolate = |nth| {
            let (fault, node) = (Fault::Isolate(Scope::Node), first_node(sim, EAST) + nth);
            let links = Nemesis::new(sim).links(fault, node, &mut sim.rng());
            sim.world().network.cut(&links);
            links
        };
        let laggards_links = isolate(2);
        sim.sleep(LONG).await;
        let snapshots = back_up(sim, &west);
        commit(sim, EAST).await;
        let (dead, witnesss_links) = (machine(sim, EAST, 1), isolate(0));
        dead.iter().for_each(|peer| sim.world().crash(*peer));
        restart(sim, &west, snapshots).await;
        sim.world().network.heal(&[centrals_links, laggards_links].concat());
        sim.sleep(LONG).await;
        let call = transact(None, Vec::new(), vec![set_serial(shipment(3), 3)]);
        let verdict = sim.ask(sim.plan.cluster.gateways(CENTRAL)[0], call, LONG).await;
        assert_eq!(verdict, None, "a verdict without any hub that has the last folds");
        sim.world().network.heal(&witnesss_links);
        sim.sleep(LONG).await;
        assert_serves(sim, &[CENTRAL], ALL).await;
        dead.iter().for_each(|peer| sim.world().restart(*peer));
        assert_serves(sim, &[EAST, WEST], ALL).await;
    });
}
