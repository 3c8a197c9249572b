//! The runbook's procedures for adding, removing and replacing machines, and for repair.

use std::collections::BTreeSet;
use std::sync::Arc;

use meridian_admin::http;
use meridian_client::{Client, Config, update};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use super::harness::{DemoProcess, HttpGateway, read_cluster};
use crate::support::{
    RunningCommand, TIMEOUT, complete, eventually, meridian, own_address, own_demo, run,
};

/// Makes writes with regional acks, and transactions, until it is checked.
pub(crate) struct Load {
    wanted: Arc<()>,
    writes: JoinHandle<u64>,
}

impl Load {
    pub(crate) fn on(gateway: HttpGateway) -> Self {
        let wanted = Arc::new(());
        let is_wanted = Arc::downgrade(&wanted);
        let write = async move || {
            let mut count = 0;
            while is_wanted.strong_count() > 0 {
                let write = json!({"entity": format!("load/{count}"), "set": {"n": count}, "ack": "regional"});
                gateway.ok("write", write).await;
                gateway.commit_something().await;
                count += 1;
            }
            count
        };
        let runtime = tokio::runtime::Handle::current();
        let writes = tokio::task::spawn_blocking(move || runtime.block_on(write()));
        Self { wanted, writes }
    }

    pub(crate) async fn assert_all_kept(self, demo: &DemoProcess, reader: &HttpGateway) {
        drop(self.wanted);
        let numbers = Vec::from_iter(0..self.writes.await.unwrap());
        assert!(!numbers.is_empty());
        for some in numbers.chunks(50) {
            let keys = Vec::from_iter(some.iter().map(|n| format!("load/{n}")));
            let read = reader.ok("read", json!({"entities": keys, "latest": true})).await;
            keys.iter()
                .zip(some)
                .for_each(|(key, n)| assert_eq!(read["entities"][key]["n"]["value"], *n));
        }
        demo.heal().await;
        demo.command("verify");
    }
}

fn repairing_soon(arguments: &str) -> DemoProcess {
    let root = tempfile::tempdir().unwrap();
    let mut command = meridian(root.path(), &own_demo(&format!("--json {arguments}")));
    command.env("MERIDIAN_REPAIR_AFTER", "8");
    let (process, _) = RunningCommand::when_ready(command);
    DemoProcess {
        process,
        cluster: read_cluster(&root.path().join("meridian-demo/cluster.toml")),
        root,
    }
}

/// Sorted. `None` if the cluster has no such node.
fn roles_of(demo: &DemoProcess, name: &str) -> Option<Vec<String>> {
    let status = demo.command("status");
    let node = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name)?;
    let mut roles: Vec<String> = serde_json::from_value(node["roles"].clone()).unwrap();
    roles.sort();
    Some(roles)
}

fn has_role_folders(demo: &DemoProcess, name: &str) -> bool {
    std::fs::read_dir(demo.path(name)).unwrap().any(|entry| entry.unwrap().path().is_dir())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_joins_takes_a_share_and_lets_another_go() {
    let mut demo = DemoProcess::start();
    let (dir, load) = (demo.root.path().to_owned(), Load::on(demo.gateway("east-2")));
    let (machine, seed) = (own_address(), demo.gateway("west-1").0);
    let join = format!("start --join {seed} --node east-4 --dir meridian-demo/east-4");
    let joined = RunningCommand(meridian(&dir, &join).spawn().unwrap());
    let added = complete(&dir, &format!("node add east={machine}")).await;
    assert_eq!(added["added"], json!(["east-4"]));
    let moves = added["moves"].as_array().unwrap().len();
    assert!(moves >= 3 && roles_of(&demo, "east-4").unwrap().len() == moves + 1, "{added}");

    complete(&dir, "node remove east-1").await;
    assert_eq!(roles_of(&demo, "east-1"), None);
    assert!(!has_role_folders(&demo, "east-1"));
    let listed: Value = http::get(&machine, "/v1/gateways", TIMEOUT).await.unwrap();
    let has = |address: &str| listed["regions"][0].to_string().contains(address);
    assert!(has(&machine) && !has(&demo.gateway("east-1").0), "{listed}");
    load.assert_all_kept(&demo, &HttpGateway(machine.clone())).await;

    let again =
        "start --cluster meridian-demo/cluster.toml --node east-1 --dir meridian-demo/east-1";
    let is_refused = async || {
        let (code, printed) = run(&dir, again);
        (code == 1 && printed.contains("east-1 has been removed")).then_some(())
    };
    eventually("the removed node has stopped, and will not start again", is_refused).await;

    drop(joined);
    demo.process.stop(Signal::TERM);
    demo.resume();
    assert_eq!(HttpGateway(machine).get("load/0", "n").await.0, 0);
    demo.command("verify");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_machine_and_then_a_dead_one_are_replaced() {
    let demo = DemoProcess::start();
    let load = Load::on(demo.gateway("central-3"));
    for (old, new) in [("central-1", "central-4"), ("central-2", "central-5")] {
        let (had, machine) = (roles_of(&demo, old), own_address());
        if old == "central-2" {
            demo.fault("wipe central-2");
        }
        complete(demo.root.path(), &format!("node replace {old} {machine}")).await;
        assert_eq!((roles_of(&demo, old), roles_of(&demo, new)), (None, had));
    }
    load.assert_all_kept(&demo, &demo.gateway("central-3")).await;
}

#[tokio::test]
async fn what_cannot_be_done_is_refused_before_anything_moves() {
    let (demo, machine) = (DemoProcess::with("--idle"), own_address());
    let is_refused = |command: &str, why: &str| {
        let (code, printed) = run(demo.root.path(), command);
        assert!(code == 1 && printed.contains(why), "{command}: {printed}");
    };
    is_refused("node remove east-1", "no node can take hub from east-1");
    is_refused("node remove north-1", "no node named");
    is_refused(&format!("node add north={machine}"), "there is no region north");
    is_refused(&format!("node add east={machine} --name west-1"), "has been used");
    is_refused(&format!("node add east={machine} --name ../up"), "name a node in");
    is_refused(&format!("node add east={}", demo.gateway("west-1").0), "already has the address");
    demo.fault("kill west");
    is_refused(&format!("node add west={machine}"), "west is down or cut off");
    assert_eq!(demo.command("status")["configuration"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_worker_and_then_a_dead_hub_are_made_good_with_no_operator() {
    let demo = repairing_soon("--nodes 7");
    let load = Load::on(demo.gateway("east-7"));
    for dead in ["east-4", "east-1"] {
        demo.fault(&format!("kill {dead}"));
        let is_repaired = async || {
            let is_bare = roles_of(&demo, dead).unwrap().iter().all(|role| role == "gateway");
            (is_bare && demo.command("status")["moves"] == json!([])).then_some(())
        };
        eventually(&format!("{dead}'s roles run elsewhere"), is_repaired).await;
    }
    load.assert_all_kept(&demo, &demo.gateway("east-7")).await;
    let has_only_its_replicas = async || {
        let paths = std::fs::read_dir(demo.path("east-4")).unwrap().map(|it| it.unwrap().path());
        let folders = BTreeSet::from_iter(paths.filter(|it| it.is_dir()));
        let kept = ["stripe-0.lost", "stripe-1.lost"].map(|it| demo.path("east-4").join(it));
        (folders == kept.into()).then_some(())
    };
    eventually("the returned node deletes its stores' folders", has_only_its_replicas).await;
}

#[tokio::test]
async fn repair_waits_and_says_so_when_many_fall_silent_together() {
    let demo = repairing_soon("--idle --nodes 7");
    for dead in ["east-4", "east-6"] {
        demo.fault(&format!("pause {dead}"));
    }
    let says_so = async || {
        let status = demo.command("status");
        status["problems"].to_string().contains("silent together: east-4, east-6").then_some(status)
    };
    assert_eq!(eventually("status says that repair waits", says_so).await["configuration"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_outlives_the_only_gateway_that_it_was_given() {
    let (demo, machine) = (DemoProcess::with("--idle"), own_address());
    let given = demo.gateway("west-2").0;
    let client = Client::new(Config::new([&given]));
    let write = async || client.write(update("depot/1").set("open", true)).await.unwrap();
    let replace = async {
        complete(demo.root.path(), &format!("node replace west-2 {machine}")).await;
        let is_gone = async || http::request(&given, "/livez", None, TIMEOUT).await.err();
        eventually("the old node stops", is_gone).await
    };
    tokio::select! {
        _ = replace => {}
        () = async { loop { write().await; } } => {}
    }
    write().await;
}

#[tokio::test]
async fn a_spare_is_ready_and_sends_callers_elsewhere() {
    let (demo, machine) = (DemoProcess::with("--idle"), own_address());
    let added = complete(demo.root.path(), &format!("node add east={machine} --spare")).await;
    assert_eq!((&added["moves"], roles_of(&demo, "east-4")), (&json!([]), Some(Vec::new())));
    assert_eq!(http::request(&machine, "/readyz", None, TIMEOUT).await.unwrap().0, 200);
    let (code, answer) = HttpGateway(machine).call("read", &json!({"entities": ["depot/1"]})).await;
    assert_eq!((code, &answer["error"]["code"]), (503, &json!("refused")));
}

#[tokio::test]
async fn a_fault_hits_a_node_that_its_command_has_not_heard_of() {
    let (demo, machine) = (DemoProcess::with("--idle"), own_address());
    complete(demo.root.path(), &format!("node add east={machine} --spare")).await;
    std::fs::remove_file(demo.path("cluster.latest.json")).unwrap();
    demo.fault("pause all");
    assert_eq!(demo.fault("cut east"), ["east-1", "east-2", "east-3", "a new node"]);
}

#[tokio::test]
async fn a_spare_that_is_given_a_share_gets_a_gateway_too() {
    let (demo, machine) = (DemoProcess::with("--idle"), own_address());
    complete(demo.root.path(), &format!("node add east={machine} --spare")).await;
    complete(demo.root.path(), &format!("node add east={machine}")).await;
    let roles = roles_of(&demo, "east-4").unwrap();
    assert!(roles.iter().any(|it| it == "gateway"), "{roles:?}");
    HttpGateway(machine).commit_something().await;
}

#[tokio::test]
async fn a_region_that_was_away_learns_the_configuration_from_nodes_that_it_never_knew() {
    let (demo, machines) = (DemoProcess::with("--idle"), [(); 3].map(|()| own_address()));
    demo.fault("kill west");
    for (number, machine) in (1..).zip(&machines) {
        complete(demo.root.path(), &format!("node replace central-{number} {machine}")).await;
    }
    let is_gone = async || demo.logged("this node has stopped").get(2).cloned();
    eventually("the old nodes stop", is_gone).await;
    demo.fault("kill east");
    let _west = [1, 2, 3].map(|number| {
        let node = format!("--node west-{number} --dir meridian-demo/west-{number}");
        let start = format!("start --cluster meridian-demo/cluster.toml {node}");
        RunningCommand(meridian(demo.root.path(), &start).spawn().unwrap())
    });
    let west = demo.gateway("west-1").0;
    let has_learnt = async || {
        let listed: Value = http::get(&west, "/v1/gateways", TIMEOUT).await.ok()?;
        listed.to_string().contains(&machines[2]).then_some(())
    };
    eventually("west knows central's new nodes", has_learnt).await;
}

#[tokio::test]
async fn a_node_joins_through_one_that_is_cut_off_and_never_hears_of_it() {
    let (demo, machine) = (DemoProcess::with("--idle"), own_address());
    demo.fault("cut east");
    let (dir, seed) = (demo.root.path(), demo.gateway("east-1").0);
    let join = format!("start --join {seed} --node west-4 --dir meridian-demo/west-4");
    let _joined = RunningCommand(meridian(dir, &join).spawn().unwrap());
    let added = complete(dir, &format!("node add west={machine} --spare")).await;
    assert_eq!(added["added"], json!(["west-4"]));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_with_no_room_to_save_the_configuration_stops_once_it_is_replaced() {
    let demo =
        DemoProcess::under(include_str!("no_room.c"), |root| vec![("FULL", root.join("full"))]);
    let (address, machine) = (demo.gateway("east-1").0, own_address());
    std::fs::write(demo.root.path().join("full"), "").unwrap();
    complete(demo.root.path(), &format!("node replace east-1 {machine}")).await;
    eventually("it stops", async || tokio::net::TcpStream::connect(&address).await.err()).await;
}
