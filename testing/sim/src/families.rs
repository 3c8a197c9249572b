//! The seeds that every change must pass, and the paths that they must reach.
//!
//! A sweep proves something only about the paths that it reaches. So a family of seeds fails if its
//! first seeds no longer reach one of its paths, even though every run keeps the promises.

use std::num::NonZeroUsize;
use std::ops::Range;

use crate::sweep::sweep_ranges;
use crate::*;

/// Consecutive seeds that draw the same kind of scenario.
pub struct SeedFamily {
    pub name: &'static str,
    first: u64,
    /// How many seeds a short sweep runs. Some run among these must reach each of the `paths`.
    short: u64,
    /// How many seeds a full sweep runs, counting those of the short one.
    full: u64,
    paths: &'static [&'static str],
    /// Seeds that show open bugs. Each runs, and must fail with these words.
    open_bugs: &'static [(u64, &'static str)],
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum SweepLength {
    Short,
    Full,
}

pub struct FamilyResult {
    pub family: &'static SeedFamily,
    pub seeds: Range<u64>,
    pub passed: u64,
    pub failures: Vec<SimFailure>,
    /// Those that open bugs explain.
    pub expected_failures: Vec<SimFailure>,
    /// Those of the family's paths that no run of the short sweep reached.
    pub missed_paths: Vec<&'static str>,
}

/// The rarest of these is reached by one seed in thirty, and any change to a role redraws the seeds.
const MIXED_FAULT_PATHS: &[&str] = &[
    "answer: import",
    "answer: resend, without its values",
    "answer: search, with more",
    "client: unknown outcome settled",
    "client: write resent after it was logged",
    "election: merger",
    "election: sequencer",
    "election: stripe",
    "error: id reused",
    "error: too old",
    "fault: call lost with its gateway",
    "fault: store died while saving",
    "fault: unsynced writes lost",
    "query: costly one cancelled",
    "recovery: Raft snapshot",
    "recovery: empty replica registered",
    "recovery: follower rebased",
    "recovery: restart registered",
    "recovery: store re-seeded",
    "verdict: declined",
    "verdict: expired",
    "verdict: id forgotten",
    "verdict: id reused",
    "verdict: over budget",
    "verdict: rejected",
    "verdict: repeated for a resend",
];

const fn family(name: &'static str, first: u64, short: u64, full: u64) -> SeedFamily {
    SeedFamily { name, first, short, full, paths: &[], open_bugs: &[] }
}

/// The families with the slowest runs come first, so that the sweep does not end with one core busy.
const FAMILIES: &[SeedFamily] = &[
    family("racing clocks in every region", SCATTERED_FAST_CLOCKS, 0, 4),
    family("racing clocks", FAST_CLOCKS, 1, 16),
    // Known issue: restarted-stripe-never-registers.
    family("recovery under load", BUSY_RECOVERIES, 4, 100)
        .failing_at(&[(650_000_012, "no progress: still waiting for the clients to finish")]),
    family("widened intervals", WIDE, 6, 6),
    family("purges", PURGES, 6, 40).reaching(&[
        "answer: redacted",
        "purge: a secret was in a log",
        "purge: a secret was in a store",
        "purge: ended",
    ]),
    family("reshards", RESHARDS, 2, 30),
    family("retention", RETENTION, 24, 100).reaching(&["answer: history, partly forgotten"]),
    family("broken links", GREY, 24, 400).reaching(&["grey: progress required of a gateway"]),
    family("unannounced rollbacks", SNAPSHOTS, 40, 300).reaching(&[
        "rebuild: bookmark refused",
        "snapshots: rebuilt",
        "snapshots: rejoined without some acks",
    ]),
    family("writes with as_of", MARKS, 32, 200).reaching(&[
        "answer: events, with values",
        "error: a watch knows no marks",
        "verdict: rejected, without values",
    ]),
    family("erasures", ERASURES, 32, 200).reaching(&[
        "answer: history, from an erasure",
        "verdict: declined, for a pointer to the ledger",
    ]),
    family("runs of writes", RUNS, 8, 200),
    family("deposed leaders", DEPOSED_LEADERS, 96, 96),
    family("hubs older than their stripes", SKEWED_SNAPSHOTS, 20, 50)
        .reaching(&["snapshots: a write followed a lost block"]),
    family("disasters", DISASTERS, 16, 400),
    family("changes of machines", CHANGES, 4, 60),
    family("chains", CHAINS, 16, 100).reaching(&[
        "answer: read, for a rehearsal",
        "answer: read, with pending values",
        "turn: kept for a chain",
    ]),
    family("replaced machines", REPLACEMENTS, 32, 100)
        .reaching(&["fault: a replaced machine ran on"]),
    family("narrow links", NARROW_LINKS, 8, 200),
    family("crowds", CROWDS, 24, 200).reaching(&[
        "turn: claimed",
        "turn: taken",
        "turn: caller told to read again",
        "turn: refused",
    ]),
    family("filtered searches", SEARCHES, 16, 100)
        .reaching(&["answer: search, counted, with values"]),
    family("announced rollbacks", ROLLBACKS, 16, 16)
        .reaching(&["rollback: rejoined by itself", "rollback: rebuilt"]),
    family("mixed faults", 0, 320, 2_000).reaching(MIXED_FAULT_PATHS),
    // Known issue: suspended-leader-misdates-a-fold.
    family("tables that forget", FORGETFUL, 160, 200)
        .failing_at(&[(2_500_000_109, "a fold is misdated")])
        .reaching(&[
            "answer: stamp",
            "client: too old for a table that forgets",
            "error: over quota",
            "verdict: id forgotten",
            "verdict: over quota",
        ]),
    family("transactions that search", PHANTOMS, 16, 50)
        .reaching(&["verdict: rejected", "turn: taken"]),
];

impl SeedFamily {
    const fn reaching(self, paths: &'static [&'static str]) -> Self {
        Self { paths, ..self }
    }

    const fn failing_at(self, open_bugs: &'static [(u64, &'static str)]) -> Self {
        Self { open_bugs, ..self }
    }

    /// Parts the failures that are expected from the others. A seed that should have failed is one of those.
    fn sort_out(&self, seeds: &Range<u64>, failures: Vec<SimFailure>) -> [Vec<SimFailure>; 2] {
        let has_passed =
            |seed: &u64| seeds.contains(seed) && failures.iter().all(|it| it.seed != *seed);
        let passed = self.open_bugs.iter().map(|(seed, _)| *seed).filter(has_passed);
        let surprises = Vec::from_iter(passed.map(|seed| SimFailure {
            seed,
            at: std::time::Duration::ZERO,
            message: "it passed, but is listed as showing an open bug".into(),
        }));
        let (expected, others): (Vec<_>, Vec<_>) = failures.into_iter().partition(|it| {
            self.open_bugs.iter().any(|(seed, says)| it.seed == *seed && it.message.contains(says))
        });
        [expected, [others, surprises].concat()]
    }

    /// The seeds of the short sweep, and the further seeds of a sweep of this length.
    fn ranges(&self, length: SweepLength) -> [Range<u64>; 2] {
        let count = match length {
            SweepLength::Short => self.short,
            SweepLength::Full => self.full,
        };
        [self.first..self.first + self.short, self.first + self.short..self.first + count]
    }
}

/// Runs the seeds of every family from one queue.
pub fn sweep_families(length: SweepLength, threads: NonZeroUsize) -> Vec<FamilyResult> {
    sweep_these(FAMILIES, length, threads)
}

fn sweep_these(
    families: &'static [SeedFamily],
    length: SweepLength,
    threads: NonZeroUsize,
) -> Vec<FamilyResult> {
    let ranges = Vec::from_iter(families.iter().flat_map(|family| family.ranges(length)));
    let sweeps = sweep_ranges(&ranges, threads, Detail::Quiet);
    let result = |(family, [short, rest]): (&'static SeedFamily, &[SeedSweep; 2])| {
        let seeds = family.first..family.ranges(length)[1].end;
        let [expected_failures, failures] =
            family.sort_out(&seeds, [&short.failures[..], &rest.failures].concat());
        let is_missed = |path: &&str| short.reached.get(path) == 0;
        let missed_paths = family.paths.iter().copied().filter(is_missed).collect();
        let passed = short.passed + rest.passed;
        FamilyResult { family, seeds, passed, failures, expected_failures, missed_paths }
    };
    families.iter().zip(sweeps.as_chunks().0).map(result).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_runs_every_seed_and_reports_a_path_that_no_run_reached() {
        const ONE: &[SeedFamily] =
            &[family("mixed faults", 5_000, 1, 3).reaching(&["world: events", "no such path"])];
        let results = sweep_these(ONE, SweepLength::Full, NonZeroUsize::MIN);
        assert_eq!((results[0].seeds.clone(), results[0].passed), (5_000..5_003, 3));
        assert_eq!(results[0].missed_paths, ["no such path"]);
    }

    #[test]
    fn a_seed_of_an_open_bug_must_fail_and_for_its_own_reason() {
        let listed = &[(1, "stalls"), (2, "stalls"), (3, "stalls"), (9, "is not swept")];
        let failure = |(seed, message): (u64, &str)| SimFailure {
            seed,
            at: std::time::Duration::ZERO,
            message: message.into(),
        };
        let failures = [(1, "it stalls"), (2, "it loses a write"), (4, "it stalls")].map(failure);
        let sorted = family("any", 0, 1, 5).failing_at(listed).sort_out(&(0..5), failures.into());
        let seeds = sorted.map(|them| Vec::from_iter(them.iter().map(|it| it.seed)));
        assert_eq!(seeds, [vec![1], vec![2, 4, 3]]);
    }
}
