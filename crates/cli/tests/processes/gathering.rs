//! `node gather`, on a cluster whose stores are fed from other machines.

use meridian_lab::local::LocalCluster;
use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{Shard, StoreKind, Stripe};
use serde_json::json;

use super::harness::HttpGateway;
use crate::support::{complete, own_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_is_fed_from_another_machine_moves_to_its_stripe_with_its_data() {
    // The first node gives its replica of stripe 1 to a fourth, and takes that stripe's key-value shard.
    let mut file = ClusterFile::compact(meridian_admin::new_cluster_id(), &["east"], 3, 2);
    let (replica, stray) = (RoleName::Stripe(Stripe(1)), RoleName::Store(StoreKind::Kv, Shard(1)));
    let is_fed_by_it = |role: &RoleName| matches!(role, RoleName::Store(_, Shard(1)));
    let moved = file.nodes[0].roles.extract_if(.., |role| *role == replica || is_fed_by_it(role));
    let roles = moved.collect();
    file.nodes.push(NodeConfig { name: "east-4".into(), roles, ..file.nodes[0].clone() });
    file.nodes.iter_mut().for_each(|node| node.roles.retain(|role| *role != stray));
    file.nodes[0].roles.push(stray);
    let dir = tempfile::tempdir().unwrap();
    let local = LocalCluster::start(file, own_cluster(dir.path())).await.unwrap();
    let gateway = HttpGateway(local.cluster().nodes()[1].api.clone());
    for n in 0..20 {
        gateway.ok("write", json!({"entity": format!("crate/{n}"), "set": {"n": n}})).await;
    }

    let gathered = complete(dir.path(), "node gather --cluster cluster.toml").await;
    assert_eq!(gathered["moves"].as_array().unwrap().len(), 1, "{gathered}");
    let again = complete(dir.path(), "node gather --cluster cluster.toml").await;
    assert_eq!(again["moves"], json!([]));
    for n in 0..20 {
        assert_eq!(gateway.get(&format!("crate/{n}"), "n").await.0, n);
    }
}
