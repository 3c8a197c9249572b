//! `meridian bench`, run as people run it.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests do IO")]

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use meridian_client::{Client, Config, update};
use meridian_lab::bench::schedule::{Operation, Schedule};
use meridian_lab::bench::workload::{RunPlan, Scale, Workload};
use meridian_lab::local::{LocalCluster, LocalLayout, LocalOptions, REGIONS};
use meridian_model::{Position, Region};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_meridian");
const WORKLOAD: &str = include_str!("../../../testing/workloads/ci.toml");
const POLL: Duration = Duration::from_millis(20);

/// Beside the build, which is on a real disk even where the temporary folder is not.
fn folder() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// The first three seconds of the short workload come before any of its faults.
fn bench(dir: &Path, workload: &str, more: &[&str]) -> Child {
    fs::write(dir.join("workload.toml"), workload).unwrap();
    fs::create_dir(dir.join("scratch")).unwrap();
    let arguments = "bench workload.toml --duration 3 --report report.json --dir scratch";
    let mut command = Command::new(BINARY);
    command.current_dir(dir).args(arguments.split(' ')).args(more).env_remove("MERIDIAN_CLUSTER");
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Its exit code and report, once it has ended and left nothing behind.
fn finish(dir: &Path, bench: Child) -> (Option<i32>, Value) {
    let output = bench.wait_with_output().unwrap();
    println!("{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    assert_eq!(fs::read_dir(dir.join("scratch")).unwrap().count(), 0);
    let report = fs::read(dir.join("report.json")).unwrap();
    (output.status.code(), serde_json::from_slice(&report).unwrap_or_default())
}

/// The report of a run on a local cluster, which must succeed.
fn pass(workload: &str, more: &[&str]) -> Value {
    let dir = folder();
    let (code, report) = finish(dir.path(), bench(dir.path(), workload, more));
    assert_eq!(code, Some(0));
    report
}

fn assert_fully_checked(report: &Value) {
    for (kind, count) in report["checker"]["checked"].as_object().unwrap() {
        assert!(count.as_u64() > Some(0), "no {kind} were checked");
        assert_eq!(report["checker"]["unchecked"][kind], 0, "{kind}");
    }
}

#[test]
fn regional_acks_in_other_regions_are_checked_even_with_no_subscribers() {
    let changes = [
        ("east", "eu-north"),
        ("0.34, 0.33, 0.33", "0.0, 0.2, 0.8"),
        ("\"global\"", "\"regional\""),
        ("subscribers = 3", "subscribers = 0"),
    ];
    let workload = changes.iter().fold(WORKLOAD.to_owned(), |text, (a, b)| text.replace(a, b));
    let report = pass(&workload, &[]);
    assert!(report["transactions"]["cold"]["p99_ms"]["eu-north"].is_number());
    assert_fully_checked(&report);
}

#[test]
fn late_scans_and_the_backlog_of_a_cut_off_region_replace_nothing_newer() {
    let workload = include_str!("../../../testing/workloads/late-scans.toml");
    let workload = workload.replace("at_s = 10", "at_s = 1").replace("for_s = 25", "for_s = 2");
    assert_fully_checked(&pass(&workload, &["--scale", "0.1"]));
}

#[test]
fn callers_over_http_are_checked_like_the_others() {
    let report = pass(&format!("http_share = 0.5\n{WORKLOAD}"), &[]);
    assert_eq!(report["failures"].get("invalid"), None);
    assert_fully_checked(&report);
}

/// The report of a run whose dispatchers fail over, while west has this fault for all three seconds.
fn failing_over(fault: &str) -> Value {
    let keys = "[transactions]\nfail_over = true\ndeadline_ms = 20_000";
    let workload = WORKLOAD.split("[[bursts]]").next().unwrap().replace("[transactions]", keys);
    let fault = format!("[[faults]]\nat_s = 0\nfor_s = 3\nkind = {fault:?}\ntarget = \"west\"");
    pass(&(workload + &fault), &[])
}

#[test]
fn dispatchers_of_a_dead_region_are_served_abroad_a_round_trip_away() {
    let abroad = &failing_over("kill")["transactions"]["abroad"];
    assert!(abroad["answered"]["west"].as_f64() > Some(0.0), "{abroad}");
    assert!(abroad["cold_p50_ms"]["west"].as_f64() >= Some(80.0), "{abroad}");
}

#[test]
fn dispatchers_of_a_cut_off_region_reach_no_other_until_the_heal() {
    let report = failing_over("cut");
    let waited = report["series"][1]["abroad_p99_ms"]["west"].as_f64();
    assert!(!waited.is_some_and(|ms| 0.0 < ms && ms < 1_000.0), "{waited:?}");
    assert!(report["faults"][0]["verdicts_again_s"].is_number());
}

#[test]
fn a_secured_and_watched_local_cluster_passes_every_check() {
    assert_fully_checked(&pass(WORKLOAD, &["--secure", "--watched"]));
}

#[test]
fn a_local_cluster_with_hubs_on_nodes_of_their_own_and_many_writes_a_call_passes_every_check() {
    let workload = WORKLOAD.replace("[updates]", "[updates]\nwrites_per_call = 5");
    let report = pass(&workload, &["--nodes", "6"]);
    assert!(report["checker"]["checked"]["writes"].as_u64() > Some(300), "{}", report["checker"]);
    assert_eq!(report["nodes"].as_array().unwrap().len(), 18);
}

#[tokio::test]
async fn calls_whose_writes_go_to_several_stripes_pass_every_check() {
    let (dir, light) = (folder(), LocalLayout::light(&REGIONS, 6));
    let layout = LocalLayout { fewest_stripes: 3, ..light }.plan().unwrap();
    let _local =
        LocalCluster::start(layout, crate::support::own_cluster(dir.path())).await.unwrap();
    let workload = WORKLOAD.replace("[updates]", "[updates]\nwrites_per_call = 5");
    let file = dir.path().join("cluster.toml");
    let report = pass(&workload, &["--cluster", file.to_str().unwrap()]);
    assert!(report["checker"]["checked"]["writes"].as_u64() > Some(300), "{}", report["checker"]);
}

async fn cluster(dir: &Path) -> LocalCluster {
    let layout = LocalLayout::light(&["west", "east", "central"], 3).plan().unwrap();
    let options = LocalOptions {
        round_trips: vec![Duration::from_millis(10); 3],
        relay_within_regions: false,
        ..crate::support::own_cluster(&dir.join("cluster"))
    };
    LocalCluster::start(layout, options).await.unwrap()
}

/// Runs one benchmark for each of these lists of arguments, all sharing one run.
fn share(workload: &str, machines: &[&[&str]]) -> Vec<(Option<i32>, Value)> {
    start_shared(workload, machines).map(|(dir, bench)| finish(dir.path(), bench)).collect()
}

fn start_shared(
    workload: &str,
    machines: &[&[&str]],
) -> impl Iterator<Item = (TempDir, Child)> + use<> {
    let dirs: Vec<TempDir> = machines.iter().map(|_| folder()).collect();
    let count = machines.len().to_string();
    let lead = [machines[0], &["--machines", &count, "--listen", "127.0.0.1:0"]].concat();
    let mut running = vec![bench(dirs[0].path(), workload, &lead)];
    let said = BufReader::with_capacity(1, running[0].stderr.as_mut().unwrap()).lines().next();
    let said = said.unwrap().unwrap();
    let join = ["--join", said.rsplit(' ').next().unwrap()];
    for (dir, more) in dirs.iter().zip(machines).skip(1) {
        running.push(bench(dir.path(), workload, &[more, &join[..]].concat()));
    }
    dirs.into_iter().zip(running)
}

#[tokio::test]
async fn a_machine_that_loses_the_others_fails_but_reports_its_own_share() {
    let dir = folder();
    let _local = cluster(dir.path()).await;
    let file = dir.path().join("cluster/cluster.toml");
    let arguments = ["--cluster", file.to_str().unwrap()];
    let mut running = start_shared(WORKLOAD, &[&arguments, &arguments]);
    let ((dir, survivor), (_dir, mut lost)) = (running.next().unwrap(), running.next().unwrap());
    let mut said = BufReader::new(lost.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("offering the load")));
    lost.kill().unwrap();
    lost.wait().unwrap();

    let (code, report) = finish(dir.path(), survivor);
    assert_eq!((code, &report["answers_checked"]), (Some(1), &0.into()));
    assert!(report["errors"].to_string().contains("only this machine's share"));
    assert!(report["updates"]["offered_per_s"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn machines_share_one_schedule_and_make_one_report() {
    let dir = folder();
    let _local = cluster(dir.path()).await;
    let file = dir.path().join("cluster/cluster.toml");
    let from =
        |region| ["--cluster", file.to_str().unwrap(), "--check-share", "0.5", "--region", region];
    let workload = WORKLOAD.replace("\"global\"", "\"regional\"");
    let ends = share(&workload, &[&from("east"), &from("west"), &from("central"), &from("west")]);

    let (_, report) = &ends[0];
    for (code, theirs) in &ends {
        assert_eq!((*code, &theirs["updates"]), (Some(0), &report["updates"]));
    }
    assert_eq!(report["run"]["load_machines"], 4);
    let scale = Scale { load: 1.0, data: None, duration_s: Some(3.0) };
    let regions = ["west", "east", "central"].map(String::from);
    let plan = RunPlan::new(Workload::parse(&workload).unwrap(), scale).unwrap();
    let plan = plan.in_order(&regions).unwrap();
    let writes = Schedule::new(&plan).filter(|it| it.operation == Operation::Write).count();
    assert_eq!(report["checker"]["checked"]["writes"], writes);
    assert_eq!(report["checker"]["sampled_share"], 0.5);
    assert_fully_checked(report);
    for node in report["nodes"].as_array().unwrap() {
        assert!(node["cores"].as_f64() > Some(0.0), "nobody watched {node}");
    }
}

/// Stands in for a gateway, and passes on all that it says but for one word.
fn liar(gateway: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let pass = |mut from: TcpStream, mut to: TcpStream, edit: fn(&mut [u8])| {
        let mut piece = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut piece) {
            edit(&mut piece[..length]);
            let _ = to.write_all(&piece[..length]);
        }
        let _ = to.shutdown(Shutdown::Write);
    };
    let lie = |piece: &mut [u8]| {
        if let Some(at) = piece.windows(8).position(|word| word == b"departed") {
            piece[at..at + 8].copy_from_slice(b"deported");
        }
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(gateway) = TcpStream::connect(&gateway) else { continue };
            let back = (gateway.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || pass(client, gateway, |_| {}));
            std::thread::spawn(move || pass(back.0, back.1, lie));
        }
    });
    address
}

#[tokio::test]
async fn a_wrong_answer_to_one_machine_fails_them_all() {
    let dir = folder();
    let local = cluster(dir.path()).await;
    let [honest, lying] = ["cluster/cluster.toml", "lying.toml"].map(|it| dir.path().join(it));
    let mut text = fs::read_to_string(&honest).unwrap();
    for api in local.cluster().nodes().iter().map(|node| &node.api) {
        text = text.replace(&format!("{api:?}"), &format!("{:?}", liar(api.clone())));
    }
    fs::write(&lying, text).unwrap();

    let [honest, lying] = [&honest, &lying].map(|file| ["--cluster", file.to_str().unwrap()]);
    for (code, report) in share(WORKLOAD, &[&honest, &lying]) {
        assert_eq!(code, Some(1));
        let breaches = report["breaches"].as_array().unwrap().iter();
        let reads: Vec<_> = breaches.filter(|breach| breach["kind"] == "wrong_read").collect();
        assert!(!reads.is_empty());
        for breach in reads {
            assert!(breach["detail"].as_str().unwrap().contains("deported"), "{breach}");
            assert!(breach["operations"][0].as_str().unwrap().contains("of machine 1"), "{breach}");
        }
    }
}

#[tokio::test]
async fn a_run_that_missed_its_start_can_be_made_again_on_its_import() {
    let dir = folder();
    let _local = cluster(dir.path()).await;
    let file = dir.path().join("cluster/cluster.toml");
    let exit_code = |more: &[&str]| {
        let (dir, more) = (folder(), [&["--cluster", file.to_str().unwrap()], more].concat());
        bench(dir.path(), WORKLOAD, &more).wait_with_output().unwrap().status.code()
    };
    assert_ne!(exit_code(&["--start-at", "1"]), Some(0));
    assert_eq!(exit_code(&[]), Some(0));
    assert_ne!(exit_code(&[]), Some(0), "a cluster that has taken a load is not empty");
}

/// To the benchmark, a write that it did not make is one that the cluster invented.
#[tokio::test]
async fn a_breach_fails_the_command() {
    let dir = folder();
    let local = cluster(dir.path()).await;
    let mut bench = bench(dir.path(), WORKLOAD, &["--cluster", "cluster/cluster.toml"]);
    while local.status().await.head() < Position(1) {
        assert!(bench.try_wait().unwrap().is_none(), "it ended before its import");
        tokio::time::sleep(POLL).await;
    }
    let meddler = Client::new(Config::for_cluster(local.cluster(), Region(0)));
    meddler.write(update("container/1").set("seal", "broken")).await.unwrap();

    let (code, report) = finish(dir.path(), bench);
    assert_eq!(code, Some(1));
    assert!(report["checker"]["breach_counts"]["invented_write"].as_u64() > Some(0));
    assert_ne!(report["breaches"].as_array().unwrap().len(), 0);
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    let dir = folder();
    let mut bench = bench(dir.path(), WORKLOAD, &[]);
    let runs = || fs::read_dir(dir.path().join("scratch")).unwrap().flatten();
    while !runs().any(|run| run.path().join("record").exists()) {
        assert!(bench.try_wait().unwrap().is_none(), "it ended before its load");
        std::thread::sleep(POLL);
    }
    kill_process(Pid::from_child(&bench), Signal::INT).unwrap();
    assert_eq!(finish(dir.path(), bench), (Some(1), Value::Null));
}
