//! Prints what comes of each kind of storm on hot containers: the table in `journal/hot-entities.md`.

#![allow(clippy::disallowed_methods, reason = "each storm has a thread of its own")]

use std::time::Duration;

use meridian_sim::{Figures, Manner, Mishap, Rush, rush};

fn main() {
    let usual = Rush::default();
    // The patience of `peak.toml`, and the 20 ms that a loaded cluster adds to each turn.
    let (deadline, think) = (Duration::from_secs(5), Duration::from_millis(20));
    let peak = Rush { deadline, think, length: 3 * usual.length, ..usual };
    let storms = [
        ("the library", usual),
        ("jittered backoff", Rush { manner: Manner::Backoff, ..usual }),
        ("plain callers", Rush { manner: Manner::Plain, ..usual }),
        ("renamed callers", Rush { manner: Manner::Renamed, ..usual }),
        ("stubborn callers", Rush { manner: Manner::Stubborn, ..usual }),
        ("fickle callers", Rush { manner: Manner::Fickle, ..usual }),
        ("thinking for 50 ms", Rush { think: Duration::from_millis(50), ..usual }),
        ("thinking for 300 ms", Rush { think: Duration::from_millis(300), ..usual }),
        ("5 s of patience", Rush { deadline: Duration::from_secs(5), ..usual }),
        ("as at the peak", peak),
        ("spread evenly", Rush { zipf: 0.0, ..usual }),
        ("five times the rate", Rush { per_s: 10_000.0, length: usual.length / 2, ..usual }),
        ("moving every 5 s", Rush { moves_every: Duration::from_secs(5), ..usual }),
        ("GPS reports", Rush { reports: 3, ..usual }),
        ("a tenth write blindly", Rush { blind: 0.1, ..usual }),
        ("half write blindly", Rush { blind: 0.5, ..usual }),
        ("nine tenths write blindly", Rush { blind: 0.9, ..usual }),
        ("40 gateways a region", Rush { gateways_per_region: 40, ..usual }),
        ("a leader crashes", Rush { mishap: Some(Mishap::LeaderCrashes), ..usual }),
        ("west is cut off", Rush { mishap: Some(Mishap::Cut), ..usual }),
    ];
    let wanted = std::env::args().nth(1).unwrap_or_default();
    let storms = storms.into_iter().filter(|(name, _)| name.contains(&wanted));
    let run = |(name, storm)| (name, storm, std::thread::spawn(move || rush(1, storm)));
    print!("| | within 1 s | commits/s | attempts | refusals/s | shares ");
    println!("| on the ten busiest | their commits/s | their blind writes' p50 / p99, ms |");
    for (name, storm, running) in storms.map(run).collect::<Vec<_>>() {
        match running.join().expect("a run catches its panics") {
            Ok(figures) => println!("| {name} | {} |", row(&figures, storm.length.as_secs())),
            Err(failure) => println!("| {name} | {} |", failure.message),
        }
    }
}

fn row(figures: &Figures, seconds: u64) -> String {
    let shares =
        |commits| Figures::shares(commits).map(|it| format!("{:.0}", 100.0 * it)).join(" / ");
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
