//! What the commands that call a gateway print, and how they exit.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::process::Stdio;
use std::time::Duration;

use meridian_api::json::Endpoint;
use meridian_harness::{GatewayBehaviour, TestCluster, region};
use meridian_model::api::{Code, CopyDigest, Error, Reply};
use meridian_model::query::Digest;
use meridian_model::{Position, Region, StoreKind};
use serde_json::{Value as Json, json};
use tempfile::TempDir;
use tokio::process::Command;

/// A folder in which a demo seems to be running.
struct Shell {
    cluster: TestCluster,
    folder: TempDir,
}

impl Shell {
    async fn open() -> Self {
        let (cluster, folder) = (TestCluster::start().await, TempDir::new().unwrap());
        let demo = folder.path().join("meridian-demo");
        std::fs::create_dir(&demo).unwrap();
        std::fs::write(demo.join("cluster.toml"), cluster.file.to_toml()).unwrap();
        Self { cluster, folder }
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
        command.env_clear().current_dir(&self.folder).args(line.split(' '));
        command
    }

    async fn run(&self, line: &str, exit: i32) -> String {
        let output = self.command(line).output().await.unwrap();
        assert_eq!(output.status.code(), Some(exit), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    async fn json(&self, line: &str, exit: i32) -> Json {
        serde_json::from_str(&self.run(&format!("{line} --json"), exit).await).unwrap()
    }
}

#[tokio::test]
async fn a_write_is_read_found_listed_and_watched() {
    let shell = Shell::open().await;
    let write = "write shipment/1 status=loaded pallets=12 description=fish --region west";
    let written = shell.run(write, 0).await;
    let [first, second] = [1, 2].map(|nth| shell.cluster.nth(nth));
    assert_eq!(written, format!("written at {first}\n"));
    assert_eq!(region(shell.cluster.state().calls[0].0), Region(2));
    assert_eq!(
        shell.json("write shipment/1 pallets=null --ack regional", 0).await["position"],
        Json::Null
    );

    let read = shell.run(&format!("read shipment/1 slot/7 -a pallets --at {first}"), 0).await;
    assert_eq!(
        read,
        format!(
            "shipment/1\n  pallets  12  (version {first})\nslot/7  (absent)\nat position {first}\n"
        )
    );
    assert_eq!(shell.json("search status=loaded fish", 0).await["entities"], json!(["shipment/1"]));
    let history = shell.json("history shipment/1 --limit 1 --all", 0).await;
    let time = history["changes"][1]["time"].as_str().unwrap();
    let change =
        json!({"position": second, "time": time, "origin": "east", "set": {"pallets": null}});
    assert_eq!(history["changes"][1], change);
    assert_eq!(
        shell.json(&format!("read shipment/1 --at-time {time}"), 0).await["position"],
        second.0
    );
    let watched =
        shell.run(&format!("watch --after {first} --prefix shipment/ --count 1"), 0).await;
    assert_eq!(watched, format!("{second}  {time}  east     shipment/1  pallets=null\n"));
    assert_eq!(shell.json("watch --after 0 --count 1", 0).await["origin"], "east");
}

#[tokio::test]
async fn the_exit_code_says_what_happened() {
    let shell = Shell::open().await;
    let claim = "transact --if slot/8.holder=null --set slot/8.holder=container/3";
    let committed = shell.run(claim, 0).await;
    let [first, third] = [1, 3].map(|nth| shell.cluster.nth(nth));
    assert_eq!(committed, format!("committed at {first}\n"));
    assert_eq!(shell.json(claim, 3).await["outcome"], "declined");
    let stale = shell.run("transact --read slot/8.holder@0 --remove slot/8", 3).await;
    assert_eq!(
        stale,
        format!(
            "rejected at {third}\n  slot/8.holder was written at {first}, and is \"container/3\"\n"
        )
    );
    shell.run(r#"transact {"writes":[{"entity":"slot/8","remove":true}]}"#, 0).await;

    assert_eq!(shell.json("write slot/8 holder=x", 1).await["error"]["code"], "invalid");
    shell.run("read slot/8 --region north", 1).await;
    for usage in ["write slot/8", "write slot/8 holder", "read e --at 1 --latest", "transact"] {
        shell.run(usage, 2).await;
    }

    shell.cluster.set(0..3, GatewayBehaviour::Slow);
    let id = shell.json("write e n=1 --timeout-ms 1500", 4).await["id"].take();
    shell.cluster.set(0..3, GatewayBehaviour::Healthy);
    shell.cluster.release();
    let again = format!("write e n=1 --id {}:{}", id["client"].as_str().unwrap(), id["sequence"]);
    shell.run(&again, 4).await;
    let again = format!("{again} --stamp {}", id["stamp"].as_str().unwrap());
    assert_eq!(shell.run(&again, 0).await, format!("written at {}\n", shell.cluster.nth(5)));
}

#[tokio::test]
async fn a_write_leaves_a_first_region_that_is_down_and_its_repeat_follows_it() {
    let shell = Shell::open().await;
    shell.cluster.set(0..3, GatewayBehaviour::Paused);
    shell.cluster.set(3..9, GatewayBehaviour::Slow);
    let id = shell.json("write e n=1", 4).await["id"].take();
    shell.cluster.set(0..9, GatewayBehaviour::Healthy);
    shell.cluster.release();
    let [client, stamp] = ["client", "stamp"].map(|name| id[name].as_str().unwrap());
    shell.run(&format!("write e n=1 --id {client}:1"), 4).await;
    shell.run(&format!("write e n=1 --id {client}:1 --stamp {stamp}"), 0).await;
    assert_eq!(shell.cluster.log().await.len(), 1);
    assert!(shell.cluster.state().calls.iter().all(|(gateway, _)| region(*gateway) != Region(0)));
}

#[tokio::test]
async fn a_mark_beside_a_removal_is_refused_unless_the_entity_is_set_again() {
    let shell = Shell::open().await;
    for removal in ["--remove e", "--erase e", "--remove e --set f.n=1"] {
        shell.run(&format!("transact {removal} --set-as-of 200"), 2).await;
    }
    assert_eq!(shell.cluster.log().await, []);
    shell.run("transact --remove e --set e.n=null --set-as-of 200", 0).await;
}

#[tokio::test]
async fn a_repeat_that_settles_nothing_is_unknown_and_a_late_one_is_not_sent() {
    let shell = Shell::open().await;
    shell.cluster.set(0..9, GatewayBehaviour::Slow);
    let id = shell.json("transact --add e.n=1 --timeout-ms 1500", 4).await["id"].take();
    let refusal = Error::new(Code::Overloaded, "no").retry_after(Duration::from_secs(60));
    shell.cluster.set(0..9, GatewayBehaviour::Refusing(refusal));
    shell.run(&format!("transact --add e.n=1 --id {}:1", id["client"].as_str().unwrap()), 4).await;

    shell.cluster.set(0..9, GatewayBehaviour::Healthy);
    let late = shell.json("transact --add e.n=1 --id cli-1700000000-a:1", 4).await;
    assert_eq!(late["error"]["code"], "too_old");
    assert_eq!(shell.cluster.log().await, []);
}

#[tokio::test]
async fn a_repeat_that_is_invalid_in_every_send_is_settled() {
    let shell = Shell::open().await;
    shell.cluster.set(0..9, GatewayBehaviour::Slow);
    let id = shell.json("transact --add e.n=1 --timeout-ms 1500", 4).await["id"].take();
    let again = format!("transact --add e.n=1 --id {}:1", id["client"].as_str().unwrap());
    for (in_every_send, exit) in [(false, 4), (true, 1)] {
        let invalid = Error { in_every_send, ..Error::invalid("no") };
        shell.cluster.set(0..9, GatewayBehaviour::Refusing(invalid));
        shell.run(&again, exit).await;
    }
}

#[tokio::test]
async fn a_forgotten_outcome_is_found_in_the_stream() {
    for (has_run, exit) in [(true, 0), (false, 1)] {
        let shell = Shell::open().await;
        shell.cluster.set(0..9, GatewayBehaviour::Slow);
        let id = shell.json("transact --add e.n=1 --timeout-ms 1500", 4).await["id"].take();
        let [client, stamp] = ["client", "stamp"].map(|name| id[name].as_str().unwrap());
        shell.cluster.set(0..9, GatewayBehaviour::Healthy);
        if has_run {
            shell.cluster.release();
        }
        let first = shell.cluster.log().await.first().map(|entry| entry.position);

        // This makes the cluster forget it.
        let id = json!({"client": client, "sequence": 9, "settled_below": 9, "stamp": stamp});
        let settling = json!({"id": id, "writes": [{"entity": "e", "add": {"n": 1}}]});
        let settling = Endpoint::Transact.parse(settling.to_string().as_bytes()).unwrap();
        shell.cluster.call(settling).await.unwrap();
        let again = format!("transact --add e.n=1 --id {client}:1 --stamp {stamp}");
        assert_eq!(shell.json(&again, exit).await["position"], json!(first));
    }
}

#[tokio::test]
async fn verify_fails_and_names_the_copy_that_differs() {
    let shell = Shell::open().await;
    let copy = |region, kind, state, terms| {
        let digest = Digest { state, terms, ..Digest::default() };
        CopyDigest { region: Region(region), kind, copy: 0, digest, unpurged: None }
    };
    assert!(shell.run("verify", 0).await.ends_with("copies agree at position 0\n"));
    let mut copies = vec![
        copy(0, StoreKind::Kv, Some(1), Some(2)),
        copy(0, StoreKind::Archive, Some(1), None),
        copy(1, StoreKind::Index, None, Some(2)),
    ];
    let script = |copies: &[CopyDigest]| {
        let reply = Reply::Verify { position: Position::ZERO, copies: copies.into() };
        shell.cluster.set(0..9, GatewayBehaviour::RepliesOnce(reply.into()));
    };
    script(&copies);
    assert!(shell.run("verify", 0).await.ends_with("all 3 copies agree at position 0\n"));
    copies.push(copy(2, StoreKind::Index, None, Some(3)));
    script(&copies);
    assert!(shell.run("verify", 1).await.ends_with("0000000000000003  west/index.0\n"));
    script(&copies);
    assert_eq!(shell.json("verify", 1).await["differing"], json!(["terms"]));

    for (nth, name) in Digest::NAMES.into_iter().enumerate() {
        for (copy, sum) in copies.iter_mut().zip([1, 1, 1, 2]) {
            copy.digest = Digest::from_sums(std::array::from_fn(|it| (it == nth).then_some(sum)));
        }
        script(&copies);
        assert_eq!(shell.json("verify", 1).await["differing"], json!([name]));
    }
}

#[tokio::test]
async fn a_write_that_is_repeated_in_another_region_is_not_sent() {
    let shell = Shell::open().await;
    shell.cluster.set(6..9, GatewayBehaviour::Slow);
    let id = shell.json("write e n=1 --region west --timeout-ms 1500", 4).await["id"].take();
    shell.cluster.set(6..9, GatewayBehaviour::Healthy);
    shell.cluster.release();
    let again = format!("write e n=1 --id {}:1", id["client"].as_str().unwrap());
    shell.run(&again, 4).await;
    assert_eq!(
        shell.run(&format!("{again} --region west"), 0).await,
        format!("written at {}\n", shell.cluster.nth(1))
    );
}

#[tokio::test]
async fn output_that_is_lost_is_an_error_and_a_closed_pipe_is_not() {
    let shell = Shell::open().await;
    let ending = async |line, stdout: Stdio| {
        let child = shell.command(line).stdout(stdout).stderr(Stdio::piped()).spawn().unwrap();
        let output = child.wait_with_output().await.unwrap();
        (output.status.code(), output.stderr.is_empty())
    };
    for line in ["write e n=1", "read e --json", "watch --snapshot", "completions bash", "--help"] {
        let full = std::fs::OpenOptions::new().write(true).open("/dev/full").unwrap();
        assert_eq!(ending(line, full.into()).await, (Some(1), false), "{line}");
        let (_, unread) = std::io::pipe().unwrap();
        assert_eq!(ending(line, unread.into()).await, (Some(0), true), "{line}");
    }
}

#[tokio::test]
async fn no_cluster_is_founded_with_spaces_around_a_listed_attribute() {
    let shell = Shell::open().await;
    let mut init = shell.command("init east=127.0.0.1 --replicas 1 --insecure --transactional");
    assert!(init.arg("holder, slot,").output().await.unwrap().status.success());
    let path = shell.folder.path().join("cluster.toml");
    let written = std::fs::read_to_string(&path).unwrap();
    assert!(written.contains(r#"transactional = ["holder", "slot"]"#), "{written}");
    std::fs::write(&path, written.replace(r#""slot""#, r#"" slot""#)).unwrap();
    let refusal = shell.json("init --found", 1).await;
    assert!(refusal["error"]["message"].as_str().unwrap().contains(r#"" slot""#), "{refusal}");
}

#[tokio::test]
async fn changes_to_one_attribute_apply_in_the_order_of_their_flags() {
    let shell = Shell::open().await;
    shell.run("transact --add e.n=1 --set e.n=10 --add e.n=2 --add e.n=3", 0).await;
    shell.run("transact --copy e.m=e.n --add e.m=1", 0).await;
    let read = shell.json("read e", 0).await;
    assert_eq!(["n", "m"].map(|it| read["entities"]["e"][it]["value"].clone()), [15, 16]);
}

#[tokio::test]
async fn quotes_around_a_key_mean_the_same_in_every_command() {
    let shell = Shell::open().await;
    shell.run(r#"write "k/1" n=1"#, 0).await;
    shell.run(r#"transact --if "k/1.n"=1 --set "k/1.n"=2"#, 0).await;
    for command in ["read", "history", "scan"] {
        let bare = shell.run(&format!("{command} k/1"), 0).await;
        assert_eq!(shell.run(&format!(r#"{command} "k/1""#), 0).await, bare);
    }
}

#[tokio::test]
async fn a_late_write_loses_and_only_a_watch_that_asks_goes_past_it() {
    let shell = Shell::open().await;
    shell.run("write s/1 status=delivered note=null --as-of 200", 0).await;
    shell.run("write s/1 status=late --as-of 1970-01-01T00:00:00.0001Z", 0).await;
    shell.run("transact --set s/1.kg=3 --set-as-of 7", 0).await;
    shell.run("write s/1 status=x --as-of 0", 2).await;
    let held = format!("\"delivered\"  (version {}, as of 200)", shell.cluster.nth(2));
    let read = shell.run("read s/1", 0).await;
    assert!(read.contains(&held) && !read.contains("note"), "{read}");
    assert!(!shell.run("scan s/", 0).await.contains("note"));
    let scanned = shell.json("scan s/ --marks", 0).await;
    assert_eq!(scanned["entities"]["s/1"]["note"]["as_of"], 200);
    let history = shell.run("history s/1", 0).await;
    assert!(history.contains("\"late\" (as of 100)") && history.contains("kg=3 (set as of 7)"));

    let watch = format!("watch --after {} --count 1", shell.cluster.nth(1));
    shell.run(&watch, 1).await;
    assert_eq!(shell.json(&format!("{watch} --marks"), 0).await["writes"][0]["as_of"], 100);
    assert!(shell.run(&format!("{watch} --values"), 0).await.contains(&held));
}
