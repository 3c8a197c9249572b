//! The report for people. It ends with lines of one figure each, for scripts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use meridian_protocol::hop::Hop;

use super::series::NodeUse;
use super::{BenchReport, ByRegion, HotFigures, OverheadFigures};

const THREADS_SHOWN: usize = 6;

/// A figure to one decimal place, or `never` if it is infinite.
struct Figure(f64);

impl Display for Figure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.pad(&if self.0.is_finite() { format!("{:.1}", self.0) } else { "never".into() })
    }
}

impl Display for BenchReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_rates(f)?;
        self.write_latencies(f)?;
        self.write_faults(f)?;
        self.write_checks(f)?;
        self.write_figures(f)
    }
}

impl BenchReport {
    fn write_rates(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { run, updates, transactions, generator, .. } = self;
        let (seconds, nodes) = (run.duration_s, self.nodes.len());
        write!(f, "{seconds} s at scale {}, data scale {}: ", run.scale, run.data_scale)?;
        let machines = if run.load_machines > 1 {
            format!(" on {} machines", run.load_machines)
        } else {
            String::new()
        };
        writeln!(f, "{} clients{machines}, {nodes} nodes\n", run.clients)?;
        let (offered, acked) = (updates.offered_per_s, updates.acked_per_s);
        writeln!(f, "updates       {offered:.0} attributes/s offered, {acked:.0} acked")?;
        writeln!(
            f,
            "transactions  {:.0}/s offered, {:.0} committed, {:.0} found their slot taken",
            transactions.offered_per_s, transactions.commits_per_s, transactions.slot_taken_per_s
        )?;
        writeln!(
            f,
            "hot keys      {:.1}% committed within 1 s, {:.2} attempts for each commit",
            100.0 * transactions.hot.committed_within_1s,
            transactions.hot.attempts_per_commit
        )?;
        let percent = |shares: &ByRegion| {
            list(run.regions.iter().map(|name| format!("{name} {:.1}%", 100.0 * shares[name])))
        };
        let HotFigures { commits_per_s, commit_share, busiest_commit_share, .. } =
            &transactions.hot;
        writeln!(f, "hot commits   {commits_per_s:.0}/s: {}", percent(commit_share))?;
        let hottest = transactions.hot.hottest_commits_per_s;
        writeln!(
            f,
            "ten busiest   {}; {hottest:.0}/s on the first",
            percent(busiest_commit_share)
        )?;
        writeln!(f, "reads         {:.0}/s answered", self.reads.answered_per_s)?;
        let kinds = self.unanswered.iter().map(|(kind, count)| format!("{count} {kind}"));
        let causes = self.failures.iter().map(|(cause, count)| format!("{count} {cause}"));
        writeln!(f, "no answer     {} (by cause: {})", list(kinds), list(causes))?;
        writeln!(f, "in doubt      {} outcomes were never learned", self.outcomes_never_learned)?;
        let (p50, p99) = (generator.late_p50_ms, generator.late_p99_ms);
        writeln!(
            f,
            "started late  by {p50:.2} ms at p50 and {p99:.2} at p99, which the latencies include"
        )?;
        let (servers, generator) = (self.server_cores, generator.cores);
        writeln!(f, "cores         {servers:.2} for the nodes, {generator:.2} for the generator")?;
        let OverheadFigures { idle_cores, stolen_cores, megabytes_per_s, .. } = self.overhead;
        writeln!(f, "machines      {idle_cores:.2} cores idle, {stolen_cores:.2} stolen")?;
        let OverheadFigures { frames_per_s, sleeps_per_s, syncs_per_s, .. } = self.overhead;
        writeln!(
            f,
            "each second   {frames_per_s:.0} frames and {megabytes_per_s:.1} MB between nodes, \
             {sleeps_per_s:.0} sleeps, {syncs_per_s:.0} syncs"
        )?;
        writeln!(f, "busiest       {}", self.top_threads(|node| &node.thread_cores))?;
        writeln!(f, "in run queue  {}\n", self.top_threads(|node| &node.thread_waits))
    }

    /// The threads that have the largest shares on any node, each name once.
    fn top_threads(&self, shares: fn(&NodeUse) -> &BTreeMap<String, f64>) -> String {
        let mut threads = Vec::from_iter(self.nodes.iter().flat_map(shares));
        threads.sort_by(|a, b| b.1.total_cmp(a.1));
        let mut seen = BTreeSet::new();
        let busiest =
            threads.into_iter().filter(|(name, _)| seen.insert(*name)).take(THREADS_SHOWN);
        list(busiest.map(|(name, cores)| format!("{name} {:.0}%", 100.0 * cores)))
    }

    fn write_latencies(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { updates, transactions, reads, .. } = self;
        let regions = &self.run.regions;
        let width = regions.iter().map(String::len).fold(8, usize::max) + 2;
        let abroad = &transactions.abroad;
        let went_abroad = abroad.answered.values().any(|count| *count > 0.0);
        let rows_abroad =
            [("abroad p50", &abroad.cold_p50_ms), ("abroad p99", &abroad.cold_p99_ms)];
        let rows: [(&str, &ByRegion); 7] = [
            ("cold p50", &transactions.cold.p50_ms),
            ("cold p99", &transactions.cold.p99_ms),
            ("cold p99.9", &transactions.cold.p999_ms),
            ("hot p50", &transactions.hot.p50_ms),
            ("hot p99", &transactions.hot.p99_ms),
            ("update p50", &updates.p50_ms),
            ("update p99", &updates.p99_ms),
        ];
        write!(f, "{:14}", "latency, ms")?;
        regions.iter().try_for_each(|region| write!(f, "{region:>width$}"))?;
        for (title, figures) in
            rows.into_iter().chain(rows_abroad.into_iter().filter(|_| went_abroad))
        {
            write!(f, "\n{title:14}")?;
            regions.iter().try_for_each(|it| write!(f, "{:>width$}", Figure(figures[it])))?;
        }
        for name in Hop::ALL.map(Hop::name) {
            let Some(hop) = self.hops.get(&name) else { continue };
            write!(f, "\n{:14}", format!("{name} p99"))?;
            let figure = |region| Figure(hop.p99_ms.get(region).copied().unwrap_or(0.0));
            regions.iter().try_for_each(|it| write!(f, "{:>width$}", figure(it)))?;
        }
        let reads = [
            ("get", reads.get_p99_ms),
            ("get after own write", reads.own_write_get_p99_ms),
            ("search", reads.search_p99_ms),
            ("history", reads.history_p99_ms),
        ];
        let stores = self.visible_p99_ms.iter().map(|(kind, ms)| (kind.name(), *ms));
        let named = |(name, ms)| format!("{name} {}", Figure(ms));
        writeln!(f, "\n\nread p99      {}", list(reads.into_iter().map(named)))?;
        writeln!(f, "visible p99   {}\n", list(stores.map(named)))
    }

    fn write_faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.faults.is_empty() {
            return Ok(());
        }
        writeln!(
            f,
            "{:30}    at s  longest stall ms  if not rejected   backlog  caught up s",
            "fault"
        )?;
        for fault in &self.faults {
            let name = format!("{} {}", fault.kind, fault.target);
            let (stall, caught_up) = (Figure(fault.longest_stall_ms), Figure(fault.caught_up_s));
            let unrejected = Figure(fault.longest_unrejected_ms);
            let (at, backlog) = (fault.at_s, fault.backlog_entries);
            writeln!(f, "{name:30}{at:>8}{stall:>18}{unrejected:>17}{backlog:>10}{caught_up:>13}")?;
        }
        for fault in &self.faults {
            if let Some(after) = fault.verdicts_again_s.map(Figure) {
                let name = format!("{} {}", fault.kind, fault.target);
                writeln!(
                    f,
                    "seconds from the end of {name} until its dispatchers got verdicts: {after}"
                )?;
            }
        }
        writeln!(f)
    }

    fn write_checks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.notes.iter().try_for_each(|note| writeln!(f, "note: {note}"))?;
        self.errors.iter().try_for_each(|error| writeln!(f, "ERROR: {error}"))?;
        self.breaches.iter().try_for_each(|breach| writeln!(f, "BREACH of {breach}"))?;
        let (answers, entities) = (self.answers_checked, self.checker.closing_entities);
        writeln!(f, "{answers} answers were checked, and {entities} entities read back.\n")
    }

    fn write_figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let cold = &self.transactions.cold.p99_ms;
        for region in &self.run.regions {
            writeln!(f, "cold_p99_ms.{region} {}", Figure(cold[region]))?;
        }
        writeln!(f, "server_cores {:.2}", self.server_cores)?;
        let per_core = self.updates.acked_per_s / self.server_cores.max(f64::EPSILON);
        writeln!(f, "attributes_per_core {per_core:.0}")?;
        writeln!(f, "errors {}", self.errors.len())?;
        writeln!(f, "breaches {}", self.checker.breach_counts.values().sum::<u64>())
    }
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.reduce(|list, item| format!("{list}, {item}")).unwrap_or_else(|| "none".into())
}
