//! Bad input gets a clear error, and changes nothing.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;

use meridian_admin::http;
use meridian_client::{Client, Config};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, limits};
use meridian_server::Hello;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde_json::json;

use super::harness::{
    DemoProcess, FREIGHT, HttpGateway, RunningCommand, TIMEOUT, contents, eventually, meridian,
    paths_in, run, swap,
};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test]
async fn bad_requests_are_invalid_and_large_ones_within_the_limits_commit() {
    let demo = DemoProcess::start();
    let [east, ..] = demo.gateways();
    let write = |value: String| json!({"entity": "victim", "set": {"note": value}});
    let many = |count| (0..count).map(|n| json!({"entity": format!("many/{n}"), "set": {"n": n}}));
    let too_many = json!({"writes": many(limits::ENTITIES + 1).collect::<Vec<_>>()});
    let bad = [
        ("write", b"{\"entity\": ".to_vec()),
        ("write", vec![0xff; 100]),
        ("write", vec![b'['; 100_000]),
        ("read", json!({"entities": "victim"}).to_string().into()),
        ("read", json!({"entities": ["victim"], "bookmark": "nonsense"}).to_string().into()),
        ("write", json!({"entity": "victim", "set": {"holder": "x"}}).to_string().into()),
        ("write", write("x".repeat(limits::VALUE_BYTES + 1)).to_string().into()),
        ("transact", too_many.to_string().into()),
        ("transact", swap("victim", "note", &json!(1u64 << 40), "future").to_string().into()),
    ];
    for (call, body) in bad {
        let shown = String::from_utf8_lossy(&body[..body.len().min(80)]).into_owned();
        let (code, answer) = east.send(call, body).await;
        assert_eq!((code, &answer["error"]["code"]), (400, &json!("invalid")), "{shown}: {answer}");
        assert!(answer["error"]["message"].as_str().is_some_and(|message| message.len() > 10));
    }
    // A gateway may hang up on this before it has all been sent.
    let (code, answer) = east.call("write", &write("x".repeat(100 << 20))).await;
    assert!([0, 400].contains(&code), "{answer}");
    let future = json!({"entities": ["victim"], "at": 1u64 << 40, "timeout_ms": 300});
    assert!(east.call("read", &future).await.1["error"]["message"].is_string());

    let read = east.ok("read", json!({"entities": ["victim", "many/0"], "latest": true})).await;
    assert_eq!(read["entities"], json!({"victim": {}, "many/0": {}}));
    east.ok("write", write("x".repeat(1 << 20))).await;
    east.ok("transact", json!({"writes": many(100).collect::<Vec<_>>()})).await;
}

#[tokio::test]
async fn garbage_on_every_port_harms_nothing() {
    let demo = DemoProcess::start();
    let seed = std::env::var("MERIDIAN_TEST_SEED").map_or(1, |it| it.parse().unwrap());
    let (mut noise, mut rng) = (vec![0; 1 << 16], StdRng::seed_from_u64(seed));
    for node in demo.cluster.nodes() {
        let (config_hash, to) = (demo.cluster.config_hash(), node.name.clone());
        let hello = Hello { config_hash, from: "east-1".into(), to, ..Hello::default() }.to_bytes();
        let openings: [&[u8]; 4] = [b"", b"meridian", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &hello];
        for address in [&node.api, &node.peer, &node.via["east"]] {
            for opening in openings {
                rng.fill(&mut noise[..]);
                let _hung_up =
                    TcpStream::connect(address).unwrap().write_all(&[opening, &noise].concat());
            }
        }
    }
    for gateway in demo.gateways() {
        gateway.commit_something().await;
    }
    demo.is_unharmed().await;
}

#[tokio::test]
async fn idle_connections_cannot_take_the_files_that_a_node_needs_for_its_disk() {
    const FILES: usize = 1_024;
    meridian_server::raise_open_file_limit();
    let root = tempfile::tempdir().unwrap();
    let mut command = Command::new("sh");
    let script =
        format!("ulimit -n {FILES} && exec \"$0\" start --listen 127.0.0.1:0 {FREIGHT} --json");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_meridian")]).current_dir(&root);
    let (mut node, said) = RunningCommand::when_ready(command);
    let gateway = HttpGateway::of(&said);
    let client = Client::new(Config::new([&gateway.0]).timeout(TIMEOUT));
    client.get("a").await.unwrap();

    let _idle: Vec<_> = (0..2 * FILES).map(|_| TcpStream::connect(&gateway.0).unwrap()).collect();
    // Every store saves an import at once, and so needs new files.
    let recipe = "freight:seed=1,shipments=100,containers=5,attributes=6,value_bytes=8-40";
    client.import(recipe).await.unwrap();
    let is_saved = async || {
        assert_eq!(node.0.try_wait().unwrap(), None, "the node has stopped");
        let (_, metrics) = http::request(&gateway.0, "/metrics", None, SECOND).await.ok()?;
        let lines = str::from_utf8(&metrics).unwrap().lines();
        let saved =
            lines.filter(|it| it.starts_with("meridian_saved_position") && it.ends_with(" 1.0"));
        (saved.count() == 4).then_some(())
    };
    eventually("every store has saved", is_saved).await;
}

#[tokio::test]
async fn a_node_refuses_a_wrong_file_folder_or_port_and_changes_nothing() {
    let demo = DemoProcess::start();
    demo.fault("kill east-1");
    let root = demo.root.path();
    let variant = |name: &str, change: &dyn Fn(&mut ClusterFile)| {
        let mut file = demo.cluster.file().clone();
        change(&mut file);
        std::fs::write(root.join(name), Cluster::new(file).unwrap().to_toml()).unwrap();
    };
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    variant("same.toml", &|_| {});
    variant("other.toml", &|file| file.id = ClusterId(7));
    variant("changed.toml", &|file| file.attributes.transactional.clear());
    variant("reordered.toml", &|file| file.nodes.swap(0, 1));
    variant("taken.toml", &|file| file.nodes[0].api = taken.local_addr().unwrap().to_string());
    variant("moved.toml", &|file| {
        (file.nodes[1].api, file.nodes[1].peer) = ("127.0.0.1:0".into(), "127.0.0.1:0".into());
    });
    std::fs::write(root.join("broken.toml"), "id = 1\nregions = 3").unwrap();

    let before = contents(&demo.path("east-1"));
    for (file, node, dir, message) in [
        ("absent", "east-1", "new", "cannot read the cluster file"),
        ("broken", "east-1", "new", "bad cluster file"),
        ("same", "north-1", "new", "no node named \"north-1\""),
        ("taken", "east-1", "new", "Address already in use"),
        ("same", "east-1", "meridian-demo", "not a node's folder"),
        ("same", "east-2", "meridian-demo/east-1", "belongs to the node east-1"),
        ("other", "east-1", "meridian-demo/east-1", "of another cluster"),
        ("changed", "east-1", "meridian-demo/east-1", "cannot be changed"),
        ("reordered", "east-1", "meridian-demo/east-1", "reordered"),
        ("moved", "east-2", "meridian-demo/east-2", "in use by another running node"),
    ] {
        let (code, printed) =
            run(root, &format!("start --cluster {file}.toml --node {node} --dir {dir}"));
        assert!(code == 1 && printed.contains(message), "{message}: {code}, {printed}");
    }
    assert!(before == contents(&demo.path("east-1")) && !root.join("new").exists());

    // A node from another cluster's file can start on a new folder, but nobody will talk to it.
    let outsider = meridian(root, "start --cluster other.toml --node east-1 --dir new").spawn();
    let outsider = RunningCommand(outsider.unwrap());
    let told = async || demo.logged("cluster file with another id").pop();
    eventually("its peers say why they refuse it", told).await;
    drop(outsider);
    demo.heal().await;
}

#[tokio::test]
async fn commands_say_what_is_wrong_with_their_arguments() {
    let demo = DemoProcess::start();
    for (arguments, exit, message) in [
        ("fault melt west", 2, "old_disk"),
        ("fault kill north", 2, "east, central, west"),
        ("fault kill east-west", 1, "a link can only be cut"),
        ("fault lag merger", 1, "only a store can lag"),
        ("start --node east-1 --dir x", 2, "go together"),
        ("init east", 2, "REGION=HOST"),
        ("init east=a,b", 1, "needs 3 machines"),
        ("init --found", 1, "already bootstrapped"),
        ("demo", 1, "already running"),
    ] {
        let (code, printed) = run(demo.root.path(), arguments);
        assert!(code == exit && printed.contains(message), "{arguments}: {code}, {printed}");
    }
    assert_eq!(demo.command("status")["healthy"], true);
    demo.is_unharmed().await;
}

#[test]
fn an_option_that_would_be_ignored_is_refused() {
    let root = tempfile::tempdir().unwrap();
    // Each command would otherwise end with another error, such as that its folder is a file.
    std::fs::write(root.path().join("file"), "").unwrap();
    for (command, option) in [
        ("start --dir file --indexed a", "--listen-peers 127.0.0.1:0"),
        ("start --dir file --indexed a", "--join 127.0.0.1:0"),
        ("start --dir file --indexed a", "--restored"),
        ("start --dir file", "--secrets keys"),
        ("demo --dir file", "--secrets keys"),
        ("init --found", "--replicas 1"),
        ("init --found", "--cores 4"),
        ("init --found", "--workload peak.toml"),
        ("init --size", "--transactional holder"),
        ("bench absent.toml --cluster absent --join 127.0.0.1:0", "--listen 127.0.0.1:0"),
    ] {
        let (code, printed) = run(root.path(), &format!("{command} {option}"));
        let name = option.split(' ').next().unwrap();
        assert!(code == 2 && printed.contains(name), "{command} {option}: {code}, {printed}");
    }
}

#[tokio::test]
async fn a_node_leaves_alone_the_folders_that_another_program_has_put_among_its_own() {
    let (root, start) = (tempfile::tempdir().unwrap(), "start --dir data --listen 127.0.0.1:0");
    let (mut node, said) = RunningCommand::until_ready(root.path(), start);
    HttpGateway::of(&said).ok("write", json!({"entity": "pallet/1", "set": {"kg": 7}})).await;
    assert!(node.stop(Signal::TERM));
    let folders = paths_in(&root.path().join("data")).into_iter().filter(|it| it.is_dir());
    let strays = Vec::from_iter(folders.map(|folder| folder.join("@eaDir/index")));
    assert!(strays.iter().any(|it| it.ends_with("tables/@eaDir/index")));
    for stray in &strays {
        std::fs::create_dir(stray.parent().unwrap()).unwrap();
        std::fs::write(stray, "somebody else's").unwrap();
    }

    let (_node, said) = RunningCommand::until_ready(root.path(), start);
    assert_eq!(HttpGateway::of(&said).get("pallet/1", "kg").await.0, 7);
    assert!(strays.iter().all(|it| it.exists()));
}
