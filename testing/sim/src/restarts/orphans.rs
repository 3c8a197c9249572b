//! West's hubs come back from older snapshots than its stripes, which hold a write whose bookmark
//! covered a block that is gone. That write must never take effect without the ones in the block.

use meridian_model::{BlockNumber, Key};

use super::*;
use crate::oracle::ExpectedBookmark;

fn plan() -> SimPlan {
    let file = ClusterFile::compact(ClusterId(1), &["east", "central", "west"], 3, 2);
    SimPlan::quiet(Cluster::new(file).unwrap())
}

/// A block's writes are laid out stripe by stripe, so one block would put these the wrong way round.
const FIRST: Stripe = Stripe(1);
const SECOND: Stripe = Stripe(0);

fn entity_on(sim: &Sim, stripe: Stripe) -> Key {
    (0..).map(shipment).find(|key| sim.plan.cluster.stripe_of(key) == stripe).unwrap()
}

fn replicas(sim: &Sim, of: Stripe) -> Vec<Peer> {
    sim.plan.cluster.lanes().map(|lane| Peer::Stripe { region: WEST, stripe: of, lane }).collect()
}

fn troubles(sim: &Sim, peers: &[Peer]) -> Vec<Option<Trouble>> {
    peers.iter().map(|peer| sim.world().status(*peer).and_then(Status::trouble)).collect()
}

/// Makes write 1, and then write 2 with its bookmark, through that one of west's gateways.
async fn write_in_turn(sim: &Sim, gateway: usize) {
    let first = serial_write(entity_on(sim, FIRST), 1, None, Ack::Regional);
    let bookmark = Some(call(sim, WEST, first, None).await.unwrap());
    let call = serial_write(entity_on(sim, SECOND), 2, None, Ack::Regional);
    let cover = ExpectedBookmark { writes: vec![OperationId::Serial(1)], ..Default::default() };
    let context = CallContext { cover, ..CallContext::default() };
    let (request, sent) = (CallRequest { call, bookmark, timeout: TIMEOUT }, sim.now());
    sim.call(sim.plan.cluster.gateways(WEST)[gateway], request, context).await.1.unwrap();
    assert!(sim.now() - sent < Duration::from_millis(50), "it waited for a heartbeat");
}

/// The `old` disks lose both writes, which west takes while it is cut off. Only `stopped` restart.
async fn lose_the_block(sim: &Sim, old: &[Peer], stopped: &[Peer], gateway: usize) -> Vec<Link> {
    let links = cut_off(sim, WEST);
    call(sim, WEST, regional(100), None).await.unwrap();
    sim.sleep(MOMENT).await;
    let snapshots = back_up(sim, old);
    write_in_turn(sim, gateway).await;
    restart(sim, stopped, snapshots).await;
    links
}

/// What was acked before the snapshots is merged, and `status` says to rebuild the region.
async fn assert_orphaned(sim: &Sim, links: &[Link]) {
    sim.world().network.heal(links);
    sim.sleep(LONG).await;
    assert_eq!(troubles(sim, &replicas(sim, SECOND)), [Some(Trouble::Orphaned); 3]);
    assert_eq!(sim.world().oracle.unmerged(), None);
    assert_serves(sim, &[EAST, CENTRAL], ALL).await;
    disaster::start_over(sim, first_node(sim, WEST)).await;
    assert_serves(sim, &[WEST], ALL).await;
}

#[test]
fn a_write_does_not_take_effect_without_one_that_its_bookmark_covered() {
    for gateway in [0, 1] {
        story(plan, async move |sim| {
            let old = [hubs(sim, WEST), replicas(sim, FIRST)].concat();
            let links = lose_the_block(sim, &old, &peers(sim, WEST), gateway).await;
            assert_orphaned(sim, &links).await;
        });
    }
}

#[test]
fn two_writes_that_outlive_their_blocks_are_not_sealed_again_in_the_wrong_order() {
    story(plan, async |sim| {
        let links = lose_the_block(sim, &hubs(sim, WEST), &peers(sim, WEST), 0).await;
        assert_orphaned(sim, &links).await;
    });
}

#[test]
fn a_sequencer_that_seals_orphans_breaks_the_order_whether_or_not_the_first_write_survives() {
    plant(Some(Bug::SealOrphans));
    for is_first_lost in [false, true] {
        let failure = tell(0, plan(), async move |sim| {
            let mut old = hubs(sim, WEST);
            old.extend(replicas(sim, FIRST).into_iter().filter(|_| is_first_lost));
            let links = lose_the_block(sim, &old, &peers(sim, WEST), 0).await;
            // A restarted stripe is sealed only once other regions follow it. They are late to follow
            // the first write's stripe, so the second write's is sealed first.
            let is_holder = |it: &Peer| matches!(it, Peer::Stripe { region, stripe: FIRST, .. } if *region != WEST);
            let holders = Vec::from_iter(sim.plan.cluster.peers().filter(is_holder));
            holders.iter().for_each(|holder| sim.world().starve(*holder, Some(WEST)));
            sim.world().network.heal(&links);
            sim.sleep(3 * MOMENT).await;
            holders.iter().for_each(|holder| sim.world().starve(*holder, None));
            assert_orphaned(sim, &[]).await;
        });
        let message = failure.unwrap_err().message;
        assert!(message.contains("real time"), "{message}");
    }
    plant(None);
}

#[test]
fn stripes_that_run_on_while_the_hubs_are_put_back_are_orphaned_too() {
    story(plan, async |sim| {
        let links = lose_the_block(sim, &hubs(sim, WEST), &hubs(sim, WEST), 0).await;
        assert_orphaned(sim, &links).await;
    });
}

#[test]
fn vouching_for_the_region_seals_no_orphaned_write() {
    story(plan, async |sim| {
        let old = [hubs(sim, WEST), replicas(sim, FIRST)].concat();
        let links = lose_the_block(sim, &old, &peers(sim, WEST), 0).await;
        sim.sleep(MOMENT).await;
        vouch(sim, WEST);
        sim.sleep(3 * MOMENT).await;
        assert_orphaned(sim, &links).await;
    });
}

/// By then only a checkpoint names the block, and the sequencer has forgotten its generation.
#[test]
fn a_write_stays_orphaned_through_any_number_of_restarts() {
    tell(0, plan(), async |sim| {
        let old = [hubs(sim, WEST), replicas(sim, FIRST)].concat();
        let links = lose_the_block(sim, &old, &peers(sim, WEST), 0).await;
        sim.world().network.heal(&links);
        for _ in 0..18 {
            sim.sleep(3 * MOMENT).await;
            sim.world().await_within("the story to end", 2 * CONVERGENCE);
            restart(sim, &peers(sim, WEST), Vec::new()).await;
        }
        assert_orphaned(sim, &[]).await;
    })
    .unwrap();
}

#[test]
fn one_old_machine_orphans_nothing() {
    for nth in 0..3 {
        story(plan, async move |sim| {
            let links = lose_the_block(sim, &machine(sim, WEST, nth), &peers(sim, WEST), 0).await;
            sim.world().network.heal(&links);
            assert_serves(sim, &[WEST], ALL).await;
            assert_eq!(sim.world().oracle.lost_acks(), 0);
        });
    }
}

/// Sends a write that its stripe commits just after the hubs have lost power, if the gateway lets it go.
/// The stripes then lose power too.
async fn cut_the_power_before_sealing(sim: &Sim, bookmark: Bookmark) {
    let hubs = hubs(sim, WEST);
    hubs.iter().for_each(|hub| sim.world().crash(*hub));
    let write = serial_write(entity_on(sim, SECOND), 2, None, Ack::Regional);
    assert!(call(sim, WEST, write, Some(&bookmark)).await.is_err());
    let others = Vec::from_iter(peers(sim, WEST).into_iter().filter(|it| !hubs.contains(it)));
    restart(sim, &others, Vec::new()).await;
    hubs.iter().for_each(|hub| sim.world().restart(*hub));
}

#[test]
fn a_power_cut_orphans_nothing_even_if_a_bookmark_is_made_up() {
    for (later_by, term) in [(0, 0), (1_000, 0), (0, 1_000)] {
        story(plan, async move |sim| {
            let links = cut_off(sim, WEST);
            sim.sleep(3 * MOMENT).await;
            let mut bookmark = call(sim, WEST, regional(1), None).await.unwrap();
            let block = &mut bookmark.unmerged[0];
            block.number = BlockNumber(block.number.0 + later_by);
            block.sealer.term += term;
            cut_the_power_before_sealing(sim, bookmark).await;
            sim.world().network.heal(&links);
            assert_serves(sim, &[WEST], ALL).await;
        });
    }
}
