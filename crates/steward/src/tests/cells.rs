//! Stores stay beside their stripes when machines come and go.

use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName, Shards};
use meridian_model::{Cluster, ClusterId, Peer, Shard, StoreKind, Stripe};

use crate::Placement;

const CELLS: u16 = 3;
const FIRST_WORKER: usize = 3;
const FIRST_SPARE: usize = 12;

/// Three hubs, three cells and two spares. Each cell has the stores of the stripe `shift` further on.
fn cells(shift: u16) -> Cluster {
    let cell = |stripe: u16| {
        let store = |kind| RoleName::Store(kind, Shard((stripe + shift) % CELLS));
        let [kv, others @ ..] = StoreKind::ALL.map(store);
        let replica = [RoleName::Stripe(Stripe(stripe)), RoleName::Gateway];
        [&[kv][..], &[kv], &others].map(|stores| [&replica, stores].concat())
    };
    let hubs = [(); 3].map(|()| vec![RoleName::Hub]);
    let hosted = hubs.into_iter().chain((0..CELLS).flat_map(cell)).chain([vec![], vec![]]);
    let node = |(nth, roles)| NodeConfig {
        name: format!("n{nth}"),
        region: "east".into(),
        roles,
        ..Default::default()
    };
    let (nodes, shards) = (hosted.enumerate().map(node).collect(), Shards::each(CELLS));
    let compact = ClusterFile::compact(ClusterId(1), &["east"], 3, CELLS);
    Cluster::new(ClusterFile { nodes, shards, ..compact }).unwrap()
}

/// The stores whose node will have no replica of their stripe.
fn fed_from_afar(cluster: &Cluster) -> usize {
    let is_stray = |role: &Peer| {
        let Peer::Store { kind, shard, .. } = *role else { return false };
        let feed = RoleName::Stripe(cluster.shard_stripe(kind, shard));
        let mut beside = cluster.eventual_roles(cluster.eventual_host(*role).unwrap());
        beside.all(|it| RoleName::from(it) != feed)
    };
    cluster.peers().filter(is_stray).count()
}

#[test]
fn a_repair_leaves_every_store_beside_its_stripe_with_or_without_spares() {
    for dead in FIRST_WORKER..FIRST_SPARE {
        for unusable in [&[][..], &[FIRST_SPARE, FIRST_SPARE + 1]] {
            let mut plan = Placement::new(&cells(0), [&[dead], unusable].concat(), []);
            plan.evacuate(dead).unwrap();
            assert_eq!(fed_from_afar(&plan.cluster), 0, "n{dead}, and {unusable:?}");
        }
    }
}

#[test]
fn a_new_node_takes_no_replica_away_from_the_stores_that_it_feeds() {
    let mut plan = Placement::new(&cells(0), [], []);
    plan.fill(&[FIRST_SPARE]);
    let taken = plan.cluster.eventual_roles(FIRST_SPARE).count();
    assert!(taken > 0 && fed_from_afar(&plan.cluster) <= taken);
    let mut compact = Placement::new(&super::with_spares(1), [], []);
    compact.fill(&[super::SPARE]);
    assert!(compact.cluster.moves().iter().any(|it| it.role.lane().is_some()));
    assert_eq!(fed_from_afar(&compact.cluster), 0);
}

#[test]
fn gathering_brings_every_store_to_its_stripe_and_then_moves_nothing() {
    let mut plan = Placement::new(&cells(1), [], []);
    assert_eq!(fed_from_afar(&plan.cluster), 15);
    plan.gather();
    assert_eq!((fed_from_afar(&plan.cluster), plan.changes.len()), (0, 15));
    plan.gather();
    assert_eq!(plan.changes.len(), 15);
}

#[test]
fn gathering_and_filling_take_no_role_from_a_node_that_is_silent() {
    for silent in FIRST_WORKER..FIRST_SPARE {
        let [mut gathered, mut filled] = [1, 0].map(|it| Placement::new(&cells(it), [silent], []));
        gathered.gather();
        filled.fill(&[FIRST_SPARE, FIRST_SPARE + 1]);
        for moves in [gathered.cluster.moves(), filled.cluster.moves()] {
            assert!(!moves.is_empty());
            assert!(moves.iter().all(|it| it.from != silent && !it.is_repair), "{moves:?}");
        }
    }
}
