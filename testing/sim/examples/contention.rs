//! Prints what comes of each kind of storm on hot containers: the table in `journal/hot-entities.md`.

#![allow(clippy::disallowed_methods, reason = "each storm has a thread of its own")]

use std::time::Duration;

use meridian_sim::{Contention, ContentionFault, ContentionResult, RetryPolicy, contention};

fn main() {
    let usual = Contention::default();
    // The patience of `peak.toml`, and the 20 ms that a loaded cluster adds to each turn.
    let (deadline, think) = (Duration::from_secs(5), Duration::from_millis(20));
    let peak = Contention { deadline, think, length: 3 * usual.length, ..usual };
    let storms = [
        ("the library", usual),
        ("jittered backoff", Contention { retry_policy: RetryPolicy::Backoff, ..usual }),
        ("plain callers", Contention { retry_policy: RetryPolicy::Plain, ..usual }),
        ("renamed callers", Contention { retry_policy: RetryPolicy::Renamed, ..usual }),
        ("stubborn callers", Contention { retry_policy: RetryPolicy::Stubborn, ..usual }),
        ("fickle callers", Contention { retry_policy: RetryPolicy::Fickle, ..usual }),
        ("thinking for 50 ms", Contention { think: Duration::from_millis(50), ..usual }),
        ("thinking for 300 ms", Contention { think: Duration::from_millis(300), ..usual }),
        ("5 s of patience", Contention { deadline: Duration::from_secs(5), ..usual }),
        ("as at the peak", peak),
        ("spread evenly", Contention { zipf: 0.0, ..usual }),
        ("five times the rate", Contention { per_s: 10_000.0, length: usual.length / 2, ..usual }),
        ("moving every 5 s", Contention { moves_every: Duration::from_secs(5), ..usual }),
        ("GPS reports", Contention { reports: 3, ..usual }),
        ("a tenth write blindly", Contention { blind: 0.1, ..usual }),
        ("half write blindly", Contention { blind: 0.5, ..usual }),
        ("nine tenths write blindly", Contention { blind: 0.9, ..usual }),
        ("40 gateways a region", Contention { gateways_per_region: 40, ..usual }),
        ("a leader crashes", Contention { fault: Some(ContentionFault::LeaderCrashes), ..usual }),
        ("west is cut off", Contention { fault: Some(ContentionFault::Cut), ..usual }),
    ];
    let wanted = std::env::args().nth(1).unwrap_or_default();
    let storms = storms.into_iter().filter(|(name, _)| name.contains(&wanted));
    let run = |(name, storm)| (name, storm, std::thread::spawn(move || contention(1, storm)));
    print!("| | within 1 s | commits/s | attempts | refusals/s | shares ");
    println!("| on the ten busiest | their commits/s | their blind writes' p50 / p99, ms |");
    for (name, storm, running) in storms.map(run).collect::<Vec<_>>() {
        match running.join().expect("a run catches its panics") {
            Ok(figures) => println!("| {name} | {} |", row(&figures, storm.length.as_secs())),
            Err(failure) => println!("| {name} | {} |", failure.message),
        }
    }
}

fn row(figures: &ContentionResult, seconds: u64) -> String {
    let shares = |commits| {
        ContentionResult::shares(commits).map(|it| format!("{:.0}", 100.0 * it)).join(" / ")
    };
    let mut waits = figures.blind_waits.clone();
    waits.sort_unstable();
    let percentile = |nth: usize| waits.get(waits.len() * nth / 100).map_or(0, Duration::as_millis);
    let cells = [
        format!("{:.1}%", 100.0 * figures.committed_share()),
        (figures.committed() / seconds).to_string(),
        format!("{:.2}", figures.attempts_per_commit()),
        (figures.refusals / seconds).to_string(),
        shares(figures.commits),
        shares(figures.busiest_commits),
        (figures.busiest_commits.iter().sum::<u64>() / seconds).to_string(),
        format!("{} / {}", percentile(50), percentile(99)),
    ];
    cells.join(" | ")
}
