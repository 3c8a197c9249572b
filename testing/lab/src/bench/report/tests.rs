//! Reports on made-up runs, whose true figures are known.

use meridian_model::cluster::ClusterFile;
use meridian_model::{ClusterId, EntryCounts, Peer, Region};
use meridian_server::{ConsoleCounters, Overhead, Usage};
use serde_json::{Value, json};

use super::*;
use crate::bench::sampler::NodeSample;
use crate::bench::tally::{OperationSample, WorkCounts};
use crate::bench::workload::{Scale, Workload};

const SECONDS: u64 = 40;
const WEST: Region = Region(2);

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A cold transaction. A latency of `None` is a failure.
fn cold(region: usize, due_ms: u64, latency_ms: Option<u64>, late_ms: u64) -> OperationSample {
    OperationSample {
        class: LatencyClass::Cold,
        region,
        due: ms(due_ms),
        late: ms(late_ms),
        ended: ms(due_ms + latency_ms.unwrap_or(5_000)),
        failure: latency_ms.is_none().then_some("refused"),
        work: WorkCounts::default(),
    }
}

/// A run in which position N is acked at N ms, and every node uses half a core.
struct MadeUpRun {
    cluster: Cluster,
    measured: Measured,
}

impl MadeUpRun {
    /// `applied` says where a role is at a time in ms.
    fn new(applied: impl Fn(Peer, u64) -> u64) -> Self {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
        let cluster = Cluster::new(file).unwrap();
        let node_sample = |node, now| NodeSample {
            at: ms(now),
            usage: Usage { cpu_seconds: now as f64 / 2e3, resident_bytes: 1 << 20 },
            is_healthy: true,
            backlog: 0,
            counters: None,
            entries: EntryCounts::unbroken(Position(
                cluster.hosted_by(node).map(|it| applied(it, now)).max().unwrap(),
            )),
            positions: cluster.hosted_by(node).map(|it| (it, Position(applied(it, now)))).collect(),
        };
        let sample = |now| ClusterSample {
            at: ms(now),
            nodes: (0..9).map(|n| Some(node_sample(n, now))).collect(),
        };
        let measured = Measured {
            acks: (1..=SECONDS * 1_000).map(|n| (ms(n), Position(n))).collect(),
            samples: (0..SECONDS * 1_000).step_by(97).map(sample).collect(),
            ..Measured::default()
        };
        Self { cluster, measured }
    }

    fn cold(&mut self, region: usize, due_ms: u64, latency_ms: Option<u64>, late_ms: u64) {
        self.measured.tally.record(&cold(region, due_ms, latency_ms, late_ms));
    }

    fn cut_west(&mut self, from_ms: u64, to_ms: u64) {
        self.measured.episodes.push(FaultEpisode {
            kind: FaultKind::Cut,
            target: "west".into(),
            span: ms(from_ms)..ms(to_ms),
            undone: ms(to_ms),
            nodes: vec![6, 7, 8],
            names: Vec::new(),
            regions: vec![WEST],
        });
    }

    fn report(self) -> Value {
        json!(self.report_of(Default::default()))
    }

    fn report_of(self, checked: meridian_checker::CheckReport) -> BenchReport {
        let workload = Workload::parse(include_str!("../../../../workloads/peak.toml")).unwrap();
        let scale = Scale { load: 0.01, data: None, duration_s: Some(SECONDS as f64) };
        let plan = RunPlan::new(workload, scale).unwrap();
        BenchReport::new(&plan, &self.cluster, self.measured, checked, EntitySample::ALL)
    }
}

#[track_caller]
fn assert_near(found: &Value, expected: f64, within: f64) {
    assert!(found.as_f64().is_some_and(|it| (it - expected).abs() <= within), "{found}");
}

#[test]
fn every_key_that_outside_tools_read_is_there() {
    let mut scenario = MadeUpRun::new(|_, now| now);
    scenario.cut_west(1_000, 2_000);
    let report = scenario.report();
    let keys = "answers_checked server_cores updates/offered_per_s updates/acked_per_s \
        updates/p99_ms/east transactions/offered_per_s transactions/commits_per_s \
        transactions/cold/p50_ms/central transactions/cold/p99_ms/west transactions/hot/p99_ms/east \
        transactions/hot/committed_within_1s transactions/hot/attempts_per_commit \
        transactions/hot/commit_share/west reads/get_p99_ms reads/search_p99_ms \
        reads/history_p99_ms visible_p99_ms/kv visible_p99_ms/stream visible_p99_ms/index \
        visible_p99_ms/archive faults/0/longest_stall_ms faults/0/backlog_entries \
        faults/0/caught_up_s series/39/cold_p99_ms/east";
    for key in keys.split(' ') {
        assert!(report.pointer(&format!("/{key}")).is_some_and(Value::is_number), "{key}");
    }
    assert_eq!((&report["breaches"], &report["faults"][0]["kind"]), (&json!([]), &json!("cut")));
    assert_near(&report["server_cores"], 4.5, 0.01);
}

#[test]
fn it_says_when_cold_transactions_conflict_enough_to_move_their_p99() {
    for (rejected, is_noted) in [(2, false), (12, true)] {
        let mut scenario = MadeUpRun::new(|_, now| now);
        for nth in 0..1_000 {
            let work = WorkCounts { rejections: (nth < rejected).into(), ..WorkCounts::default() };
            scenario.measured.tally.record(&OperationSample { work, ..cold(2, nth, Some(90), 0) });
        }
        let notes = scenario.report_of(Default::default()).notes;
        assert_eq!(notes.iter().any(|it| it.contains("1.2% of the cold")), is_noted, "{notes:?}");
        assert_eq!(notes.len(), usize::from(is_noted));
    }
}

#[test]
fn a_run_whose_answers_could_not_be_checked_does_not_pass() {
    for (unchecked, passes) in [(0, true), (100, true), (101, false)] {
        let mut checked = meridian_checker::CheckReport::default();
        (checked.checked.writes, checked.unchecked.writes) = (1_000 - unchecked, unchecked);
        assert_eq!(MadeUpRun::new(|_, now| now).report_of(checked).passed(), passes);
    }
}

#[test]
fn visibility_is_that_of_the_slowest_region_however_the_store_applies() {
    let report = MadeUpRun::new(|peer, now| match peer {
        Peer::Store { kind: StoreKind::Kv, region: WEST, .. } => now.saturating_sub(30),
        // Wiped for a second. What it had already shown does not count as unseen.
        Peer::Store { kind: StoreKind::Stream, .. } if now / 1_000 == 30 => 0,
        // Once every two seconds, so that latencies are spread evenly up to that.
        Peer::Store { kind: StoreKind::Archive, .. } => now - now % 2_000,
        _ => now,
    })
    .report();
    assert_near(&report["visible_p99_ms"]["kv"], 30.0, 1.1);
    assert_near(&report["visible_p99_ms"]["archive"], 1_980.0, 15.0);
    assert_near(&report["visible_p99_ms"]["stream"], 600.0, 100.0);
    assert_near(&report["visible_p99_ms"]["index"], 0.0, 0.0);
}

#[test]
fn a_cut_is_charged_with_the_other_regions_stalls_until_it_has_caught_up() {
    let mut scenario = MadeUpRun::new(|peer, now| match now {
        10_000..23_000 if peer.region() == WEST => 10_000,
        _ => now,
    });
    scenario.cut_west(10_000, 20_000);
    let west = scenario.measured.samples.iter_mut().filter_map(|sample| sample.nodes[6].as_mut());
    west.filter(|node| node.at > ms(15_000)).for_each(|node| node.backlog = 123);
    scenario.cold(2, 15_000, None, 0);
    scenario.cold(2, 22_000, Some(4_000), 0);
    scenario.cold(0, 22_500, Some(700), 0);
    scenario.cold(0, 2_000, Some(3_000), 0);
    scenario.cold(0, 35_000, Some(3_000), 0);
    let report = scenario.report();
    let fault = &report["faults"][0];
    assert_near(&fault["longest_stall_ms"], 700.0, 7.0);
    assert_near(&fault["caught_up_s"], 3.0, 0.1);
    assert_near(&fault["entries_behind"], 10_000.0, 100.0);
    assert_eq!(fault["backlog_entries"], 123);
    assert_eq!(report["transactions"]["cold"]["p99_ms"]["west"], Value::Null);
}

#[test]
fn a_run_of_lost_races_is_told_apart_from_a_stall() {
    let mut scenario = MadeUpRun::new(|_, now| now);
    scenario.cut_west(10_000, 20_000);
    scenario.cold(0, 15_000, Some(300), 0);
    let work = WorkCounts { rejections: 40, ..WorkCounts::default() };
    scenario.measured.tally.record(&OperationSample { work, ..cold(0, 15_000, Some(4_000), 0) });
    let fault = &scenario.report()["faults"][0];
    assert_near(&fault["longest_stall_ms"], 4_000.0, 40.0);
    assert_near(&fault["longest_unrejected_ms"], 300.0, 0.0);
}

#[test]
fn a_failure_outside_the_cut_is_an_infinite_stall() {
    let mut scenario = MadeUpRun::new(|peer, now| if peer.region() == WEST { 0 } else { now });
    scenario.cut_west(10_000, 20_000);
    scenario.cold(1, 15_000, None, 0);
    let fault = &scenario.report()["faults"][0];
    assert_eq!((&fault["longest_stall_ms"], &fault["caught_up_s"]), (&Value::Null, &Value::Null));
}

#[test]
fn it_says_so_when_the_generator_was_late() {
    for (late_ms, kept_up) in [(1, true), (50, false)] {
        let mut scenario = MadeUpRun::new(|_, now| now);
        scenario.cold(0, 0, Some(100), late_ms);
        let report = scenario.report();
        assert_eq!(report["generator"]["kept_up"], kept_up);
        assert_eq!(report["notes"].to_string().contains("could not keep up"), !kept_up);
    }
}

#[test]
fn hops_and_threads_count_only_the_run_and_go_on_through_a_restart() {
    let MadeUpRun { cluster, mut measured } = MadeUpRun::new(|_, now| now);
    // Buckets 54 and 104 end at 1 ms and 10 ms. The slow votes were all before the run.
    let readings = [(0, 1, 5_000, 0), (100, 1, 7_425, 50), (200, 2, 0, 0), (300, 2, 2_425, 50)];
    for (nth, started_ms, cpu_ms, votes) in readings {
        let hops = serde_json::from_value(json!({"vote": {"54": votes, "104": 1_000}})).unwrap();
        let thread_cpu_ms = [("hub".into(), cpu_ms)].into();
        let thread_wait_ms = [("hub".into(), 2 * cpu_ms)].into();
        let counted = ConsoleCounters {
            started_ms,
            hops,
            thread_cpu_ms,
            thread_wait_ms,
            ..Default::default()
        };
        measured.samples[nth].nodes[8].as_mut().unwrap().counters = Some(counted.into());
    }
    assert_eq!(counters::thread_cores(&measured.samples, 8), [("hub".into(), 0.25)].into());
    assert_eq!(counters::thread_waits(&measured.samples, 8), [("hub".into(), 0.5)].into());
    let vote = &counters::hops(&cluster, &measured.samples)["vote"];
    assert_eq!(Vec::from_iter(vote.p99_ms.keys()), ["west"]);
    assert!((0.96..=1.0).contains(&vote.p99_ms["west"]), "{vote:?}");
}

#[test]
fn frames_are_summed_over_nodes_and_idle_time_over_machines() {
    let MadeUpRun { cluster, mut measured } = MadeUpRun::new(|_, now| now);
    for (nth, total) in [(0, 500), (100, 500 + 9_700)] {
        let overhead = Overhead { frames: total, idle_ms: 2 * total, ..Overhead::default() };
        for node in [7, 8] {
            let counted = ConsoleCounters { overhead, ..Default::default() };
            measured.samples[nth].nodes[node].as_mut().unwrap().counters = Some(counted.into());
        }
    }
    let figures = counters::overhead(&cluster, &measured.samples);
    assert_eq!((figures.frames_per_s.round(), figures.idle_cores.round()), (2_000.0, 2.0));
}

#[test]
fn transactions_that_went_abroad_are_reported_apart_and_end_the_wait_for_verdicts() {
    let mut run = MadeUpRun::new(|_, now| now);
    run.cut_west(10_000, 20_000);
    run.cold(2, 5_000, Some(100), 0);
    run.cold(2, 20_500, None, 0);
    let abroad =
        OperationSample { class: LatencyClass::ColdAbroad, ..cold(2, 21_500, Some(300), 0) };
    run.measured.tally.record(&abroad);
    let report = run.report_of(Default::default());
    let TransactionFigures { abroad, cold, .. } = &report.transactions;
    assert_eq!((abroad.answered["west"], abroad.answered["east"]), (1.0, 0.0));
    assert_eq!((abroad.cold_p50_ms["west"].round(), cold.p50_ms["west"].round()), (300.0, 100.0));
    assert!((2.25..2.35).contains(&report.faults[0].verdicts_again_s.unwrap()));
}
