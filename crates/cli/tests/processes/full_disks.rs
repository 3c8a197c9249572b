//! A full disk gives refusals, loses no ack, and needs nobody once there is room again.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use meridian_admin::{ClusterStatus, wait_for};
use meridian_client::{Client, Config};
use meridian_model::api::{Call, Reply};
use meridian_model::{Cluster, Position, Shard, StoreKind};
use meridian_protocol::timing::HEARTBEAT;
use serde_json::{Value, json};

use super::faults::{BackgroundLoad, others_commit};
use super::harness::{DemoProcess, HttpGateway, REGIONS, TIMEOUT, eventually, noise};

const WEST: [&str; 3] = ["west-1", "west-2", "west-3"];

/// A node's folder on a file system of its own, or failing that under a `disk_gb` of 1.
struct SmallDisk {
    dir: PathBuf,
    is_real: bool,
}

impl SmallDisk {
    /// The node must be down.
    fn give(demo: &DemoProcess, node: &str) -> Self {
        let (dir, before) = (demo.path(node), demo.path("moving"));
        fs::rename(&dir, &before).unwrap();
        fs::create_dir(&dir).unwrap();
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", "size=256m", "tmpfs"]).arg(&dir);
        let is_real = mount.output().is_ok_and(|output| output.status.success());
        if !is_real {
            // Past the test harness, which would hide it.
            let warning = "WARNING: cannot mount a tmpfs, so no write will really fail for want \
                           of space; only the limit that `disk_gb` sets is being tested\n";
            std::io::stderr().write_all(warning.as_bytes()).unwrap();
            limit_to_a_gigabyte(demo, node);
        }
        let copied = Command::new("cp").arg("-R").arg(before.join(".")).arg(&dir).status();
        assert!(copied.unwrap().success());
        fs::remove_dir_all(before).unwrap();
        Self { dir, is_real }
    }

    /// Takes whatever is free, to the last byte.
    fn fill(&self) {
        let path = self.dir.join("filler");
        let mut filler = File::options().create(true).append(true).open(path).unwrap();
        if !self.is_real {
            return filler.set_len(1 << 30).unwrap();
        }
        let piece = vec![0; 1 << 20];
        let error = std::iter::repeat_with(|| filler.write_all(&piece)).find_map(Result::err);
        assert_eq!(error.unwrap().kind(), ErrorKind::StorageFull);
    }

    fn free(&self) {
        fs::remove_file(self.dir.join("filler")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        if self.is_real {
            let _ = Command::new("umount").arg("--lazy").arg(&self.dir).status();
        }
    }
}

/// The node must be down.
fn limit_to_a_gigabyte(demo: &DemoProcess, node: &str) {
    let text = fs::read_to_string(demo.path("cluster.toml")).unwrap();
    let mut file = Cluster::parse(&text).unwrap().file().clone();
    file.nodes[demo.cluster.node_named(node).unwrap()].disk_gb = NonZeroU32::new(1);
    fs::write(demo.path("cluster.toml"), Cluster::new(file).unwrap().to_toml()).unwrap();
}

async fn small_disks_in_the_west(demo: &DemoProcess) -> [SmallDisk; 3] {
    let disks = WEST.map(|node| {
        demo.fault(&format!("kill {node}"));
        SmallDisk::give(demo, node)
    });
    demo.heal().await;
    disks
}

async fn status_says(demo: &DemoProcess, words: &str) {
    let says =
        |polled: &ClusterStatus| polled.problems().iter().any(|problem| problem.contains(words));
    wait_for(&demo.cluster, TIMEOUT, says).await.unwrap();
}

/// Once the gateway knows, it refuses long before the call's timeout.
async fn is_refused(gateway: &HttpGateway, call: &str, mut body: Value) {
    body["timeout_ms"] = 200.into();
    let refused = async || {
        let (_, answer) = gateway.call(call, &body).await;
        let is_full = answer["error"]["message"].as_str()?.contains("no room");
        (is_full && answer["error"]["region_wide"] == true).then_some(())
    };
    eventually("the gateway knows that there is no room", refused).await;
    let (started, timeout) = (Instant::now(), Duration::from_secs(30));
    body["timeout_ms"] = (timeout.as_millis() as u64).into();
    let (_, answer) = gateway.call(call, &body).await;
    assert_eq!(answer["error"]["code"], "refused", "{answer}");
    assert!(started.elapsed() < timeout / 10);
}

fn bulky(entity: &str, ack: &str) -> Value {
    json!({"entity": entity, "set": {"cargo": noise(256 << 10)}, "ack": ack})
}

/// More than the log has set aside in advance, so that its writes really fail.
async fn write_a_lot(gateway: &HttpGateway) {
    for n in 0..32 {
        gateway.ok("write", bulky(&format!("bulk/{n}"), "regional")).await;
    }
}

#[tokio::test]
async fn one_full_disk_stops_nobody_and_two_give_refusals_until_there_is_room() {
    let demo = DemoProcess::start();
    let disks = small_disks_in_the_west(&demo).await;
    let (load, [east, _, west]) = (BackgroundLoad::new(&demo), demo.gateways());
    let scenario = async {
        // Each in turn, so that every group's leader is among them.
        for (disk, node) in disks.iter().zip(WEST) {
            disk.fill();
            status_says(&demo, &format!("{node} has a full disk")).await;
            write_a_lot(&west).await;
            disk.fill();
            others_commit(&demo, &[]).await;
            disk.free();
            demo.heal().await;
        }
        disks[1..].iter().for_each(SmallDisk::fill);
        let write = json!({"entity": "probe", "set": {"n": 1}});
        is_refused(&west, "transact", json!({"writes": [write]})).await;
        write_a_lot(&east).await;
        is_refused(&west, "write", json!({"entity": "probe", "set": {"n": 1}, "ack": "regional"}))
            .await;
        others_commit(&demo, &WEST.map(String::from)).await;
        disks[1..].iter().for_each(SmallDisk::free);
        others_commit(&demo, &[]).await;
        demo.heal().await;
    };
    load.during(scenario).await;
    load.check(&demo).await;
    assert_eq!(demo.logged("starts empty"), [] as [String; 0]);
    demo.command("verify");
}

/// Each group keeps two replicas with room, so the logs go on. Either fix would pass: refusing the
/// write, or searching at the position that the indexes have.
#[tokio::test]
async fn searches_go_on_when_every_copy_of_an_index_has_a_full_disk() {
    let demo = DemoProcess::with("--idle");
    let hosts = REGIONS.map(|region| {
        let region = demo.cluster.region_named(region).unwrap();
        let copy = demo.cluster.copies(region, StoreKind::Index, Shard(0))[0];
        demo.cluster.nodes()[demo.cluster.host(copy).unwrap()].name.clone()
    });
    let disks = hosts.each_ref().map(|node| {
        demo.fault(&format!("kill {node}"));
        SmallDisk::give(&demo, node)
    });
    demo.heal().await;
    let [east, ..] = demo.gateways();
    let mut search = json!({"where": {"status": "lost"}});
    east.ok("search", search.clone()).await;

    disks.iter().for_each(SmallDisk::fill);
    for node in &hosts {
        status_says(&demo, &format!("index/0 on {node} has stopped applying")).await;
    }
    status_says(&demo, "on east-1 refuses writes, since every copy of a shard").await;
    east.ok("search", search.clone()).await;
    let write = json!({"entity": "probe", "set": {"status": "lost"}, "ack": "global"});
    let is_taken = eventually("the write is taken, or refused for lack of room", async || {
        let (code, answer) = east.call("write", &write).await;
        let is_full = answer["error"]["message"].as_str().is_some_and(|it| it.contains("no room"));
        (code == 200 || is_full).then_some(code == 200)
    });
    if is_taken.await {
        assert_eq!(east.get("probe", "status").await.0, "lost");
    }
    search["timeout_ms"] = 10_000.into();
    let (code, answer) = east.call("search", &search).await;

    disks.iter().for_each(SmallDisk::free);
    demo.heal().await;
    east.ok("search", search).await;
    demo.command("verify");
    assert_eq!(code, 200, "a write that no index had room for has stopped every search: {answer}");
}

#[tokio::test]
async fn a_disk_has_nothing_to_spare_as_soon_as_it_is_full_and_something_once_it_is_freed() {
    let demo = DemoProcess::with("--idle");
    demo.fault("kill west-1");
    let disk = SmallDisk::give(&demo, "west-1");
    demo.heal().await;
    let spare_bytes = async || {
        let node = demo.cluster.node_named("west-1").unwrap();
        let is_measured = |it: &ClusterStatus| it.disks().any(|(at, _)| at == node);
        let status = wait_for(&demo.cluster, TIMEOUT, is_measured).await.unwrap();
        status.disks().find(|(at, _)| *at == node).unwrap().1.spare_bytes
    };
    spare_bytes().await;
    disk.fill();
    status_says(&demo, "west-1 has a full disk").await;
    assert_eq!(spare_bytes().await, 0);
    disk.free();
    demo.heal().await;
    assert!(spare_bytes().await > 0);
}

#[tokio::test]
async fn a_node_whose_logs_wait_for_room_stops_once_it_is_replaced() {
    let (demo, machine) = (DemoProcess::with("--idle"), crate::support::own_address());
    demo.fault("kill west-1");
    let disk = SmallDisk::give(&demo, "west-1");
    demo.heal().await;
    for _ in 0..2 {
        disk.fill();
        write_a_lot(&demo.gateway("west-2")).await;
    }
    crate::support::complete(demo.root.path(), &format!("node replace west-1 {machine}")).await;
    let address = demo.gateway("west-1").0;
    eventually("it stops", async || tokio::net::TcpStream::connect(&address).await.err()).await;
}

#[tokio::test]
async fn nodes_that_start_on_full_disks_wait_for_room() {
    let demo = DemoProcess::start();
    let disks = small_disks_in_the_west(&demo).await;
    let load = BackgroundLoad::new(&demo);
    let scenario = async {
        load.more_acks(200).await;
        WEST.iter().for_each(|node| drop(demo.fault(&format!("kill {node}"))));
        disks.iter().for_each(SmallDisk::fill);
        let mut healing = super::harness::meridian(demo.root.path(), "heal").spawn().unwrap();
        for node in WEST {
            status_says(&demo, &format!("{node} has a full disk")).await;
        }
        disks.iter().for_each(SmallDisk::fill);
        let write = json!({"entity": "probe", "set": {"n": 1}, "ack": "regional"});
        is_refused(&demo.gateway("west-1"), "write", write).await;
        write_a_lot(&demo.gateway("east-1")).await;
        disks.iter().for_each(SmallDisk::free);
        others_commit(&demo, &[]).await;
        assert!(healing.wait().unwrap().success());
        demo.heal().await;
    };
    load.during(scenario).await;
    load.check(&demo).await;
    assert_eq!(demo.logged("starts empty"), [] as [String; 0]);
    demo.command("verify");
}

#[tokio::test]
async fn a_backlog_that_reaches_its_budget_is_refused_and_then_merged_and_trimmed() {
    let demo = DemoProcess::start();
    let disks = small_disks_in_the_west(&demo).await;
    let fills_a_disk = if disks[0].is_real { 1_024 } else { 4_096 };
    let [east, _, west] = demo.gateways();
    demo.fault("cut west");
    let mut write = bulky("backlog", "regional");
    let (mut n, mut last_acked, mut refused_since) = (0, 0, None);
    // A log's share of the disk follows its size a heartbeat later, so the first refusal may not last.
    while refused_since.is_none_or(|it: Instant| it.elapsed() < 10 * HEARTBEAT) {
        n += u64::from(refused_since.is_none());
        write["set"]["n"] = n.into();
        let (code, answer) = west.call("write", &write).await;
        if code == 200 {
            (last_acked, refused_since) = (n, None);
        } else if answer["error"]["message"].as_str().is_some_and(|why| why.contains("no room")) {
            // They all went to one stripe, whose even share holds under an eighth of the disk.
            assert!(last_acked > fills_a_disk / 5, "only {last_acked} writes fitted");
            refused_since.get_or_insert_with(Instant::now);
        }
        assert!(last_acked < fills_a_disk, "more was acked than the disks can hold");
    }
    is_refused(&west, "write", write.clone()).await;
    status_says(&demo, "as large as its budget").await;
    write_a_lot(&east).await;

    demo.heal().await;
    assert!(east.get("backlog", "n").await.0.as_u64() >= Some(last_acked));
    west.ok("write", write).await;
    assert_eq!(demo.logged("disk space"), [] as [String; 0], "the budget fits the disk");
    demo.command("verify");
}

#[tokio::test]
async fn a_subscriber_keeps_its_place_further_back_than_its_streams_budget() {
    dawdle_through_writes(None).await;
}

#[tokio::test]
async fn so_does_one_that_waited_at_the_head_until_a_backlog_was_merged() {
    dawdle_through_writes(Some("cut west")).await;
}

/// The fault lasts while the writes are made.
async fn dawdle_through_writes(fault: Option<&str>) {
    // The budget is 64 MiB at most, and all of these go to one shard.
    const WRITES: usize = 240;
    let demo = DemoProcess::with("--idle");
    for node in WEST {
        demo.fault(&format!("kill {node}"));
        limit_to_a_gigabyte(&demo, node);
    }
    demo.heal().await;
    let west = demo.gateway("west-1");
    let (_, start) = west.get("backlog", "cargo").await;
    let start = Position(start.as_u64().unwrap());
    let subscriber = Client::new(Config::new([&west.0]).timeout(TIMEOUT));
    let page_after = async |after| {
        let ask = async || {
            let call = Call::Events {
                filter: Default::default(),
                after: Some(after),
                limit: 1,
                options: Default::default(),
            };
            match subscriber.send(&mut subscriber.prepare(call)).await.map(|it| it.reply) {
                Ok(Reply::Events { entries, through, .. }) => Some((entries.len(), through)),
                Err(error) if error.code.is_refusal() => None,
                other => panic!("the subscriber fell out: {other:?}"),
            }
        };
        eventually("the subscriber gets a page", ask).await
    };

    // As slow as can be: it asks for the first page until all are written.
    let dawdle = async {
        loop {
            page_after(start).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let write_all = async {
        let write = bulky("backlog", "regional");
        let fault = fault.map(|fault| demo.fault(fault));
        for _ in 1..WRITES {
            west.ok("write", write.clone()).await;
        }
        if fault.is_some() {
            demo.heal().await;
        }
        west.ok("write", bulky("backlog", "global")).await;
        west.get("backlog", "n").await.1.as_u64().unwrap()
    };
    let end = tokio::select! { end = write_all => end, () = dawdle => unreachable!() };
    let (mut after, mut seen) = (start, 0);
    while after.0 < end {
        let (entries, through) = page_after(after).await;
        (after, seen) = (through, seen + entries);
    }
    assert_eq!(seen, WRITES);
    demo.command("verify");
}
