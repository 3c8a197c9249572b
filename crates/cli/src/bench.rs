//! `meridian bench`.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result, bail};
use meridian_lab::bench::workload::{RunPlan, Scale, Workload};
use meridian_lab::bench::{BenchOptions, LocalSize, Rendezvous};
use meridian_model::Name;
use tokio::signal::unix::{SignalKind, signal};

use crate::attributes::listed_name;
use crate::context::{Exit, GlobalArgs};
use crate::demo::nodes_in_a_region;
use crate::heap;

/// For the subscribers and the monitor. The load has threads of its own.
const THREADS: usize = 3;
/// With this many clients, page faults on about this much heap would delay the first operations.
const MANY_CLIENTS: u64 = 2_000;
const HEAP_BYTES: usize = 512 << 20;

#[derive(Debug, clap::Args)]
pub(crate) struct BenchArgs {
    /// A workload file, such as testing/workloads/peak.toml
    workload: PathBuf,
    /// Multiplies the workload's counts and rates
    #[arg(long, default_value_t = 1.0, value_name = "S")]
    scale: f64,
    /// Overrides --scale for the counts of shipments and containers
    #[arg(long, value_name = "D")]
    data_scale: Option<f64>,
    /// Overrides the workload's duration_s
    #[arg(long, value_name = "SECONDS")]
    duration: Option<f64>,
    /// Have transactions accept pending values, so that those on a hot container form chains
    #[arg(long)]
    pipelined: bool,
    /// Write the JSON report here
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Where to put the local cluster and the record [default: a temporary folder on a real disk]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Do not delete the nodes' disks and logs, or the record
    #[arg(long)]
    keep: bool,
    /// Give the local cluster this many nodes in each region; some may be spares. Of six or more,
    /// three are only hubs [default: 3, and more for the roles that faults are aimed at]
    #[arg(long, value_name = "N", value_parser = nodes_in_a_region())]
    nodes: Option<u16>,
    /// Lay the local cluster out for this scale on machines of four cores, whatever the load is
    #[arg(long, value_name = "S")]
    layout_scale: Option<f64>,
    /// Give the local cluster TLS and tokens
    #[arg(long)]
    secure: bool,
    /// Give the local cluster an ordered index of these attributes, such as eta
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = listed_name)]
    ordered: Vec<Name>,
    /// Scrape every node's metrics each second, and keep a console open
    #[arg(long)]
    watched: bool,
    /// Check the reads of only this share of the entities; every ack and verdict is still checked
    #[arg(long, default_value_t = 1.0, value_name = "SHARE")]
    check_share: f64,
    /// Begin the load at this time, so that faults can be applied from outside
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u32>,
    /// Be the first of this many machines that share the run
    #[arg(long, value_name = "N", requires = "listen", value_parser = 1..=1_024)]
    machines: Option<i64>,
    /// Where the first machine waits for the others
    #[arg(long, value_name = "HOST:PORT", requires = "machines", conflicts_with = "join")]
    listen: Option<String>,
    /// Share the run of the first machine, which listens here
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["machines", "start_at"])]
    join: Option<String>,
    /// Load only this region from this machine
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// Have this machine's clients try this gateway first, and its region's others when it fails
    #[arg(long, value_name = "HOST:PORT")]
    gateway: Option<String>,
}

pub(crate) fn run(context: &GlobalArgs, args: BenchArgs) -> Result<Exit> {
    let BenchArgs { workload, scale, data_scale, duration, report, dir, keep, region, .. } = args;
    let rendezvous = match (args.machines.zip(args.listen), args.join) {
        (Some((machines, address)), _) => Rendezvous::Lead { address, machines: machines as usize },
        (None, Some(address)) => Rendezvous::Join { address },
        (None, None) => Rendezvous::Alone,
    };
    if context.cluster.is_none() && (region.is_some() || !matches!(rendezvous, Rendezvous::Alone)) {
        return Ok(context.usage_error("machines can share a run only on a --cluster"));
    }
    if context.cluster.is_some() && !args.ordered.is_empty() {
        return Ok(context.usage_error("a --cluster has its own indexes; see `meridian index add`"));
    }
    if context.cluster.is_some() && args.secure {
        return Ok(context.usage_error("a --cluster's own file says whether it is secured"));
    }
    if context.cluster.is_some() && (args.nodes.is_some() || args.layout_scale.is_some()) {
        return Ok(context.usage_error("a --cluster's own file says what nodes it has"));
    }
    if context.cluster.is_none() && args.gateway.is_some() {
        return Ok(context.usage_error("only a --cluster has gateways whose addresses are known"));
    }
    let named = || format!("the workload {}", workload.display());
    let text = fs::read_to_string(&workload).with_context(named)?;
    let scale = Scale { load: scale, data: data_scale, duration_s: duration };
    let mut parsed = Workload::parse(&text).with_context(named)?;
    parsed.transactions.pipelined |= args.pipelined;
    let plan = RunPlan::new(parsed, scale).with_context(named)?;
    // Only an explicit --cluster is used, never a demo that happens to be in this folder.
    let cluster = context.cluster.is_some().then(|| context.load_cluster()).transpose()?;
    let start_at = args.start_at.map(|at| SystemTime::UNIX_EPOCH + Duration::from_secs(at.into()));

    let options = BenchOptions {
        cluster,
        binary: std::env::current_exe()?,
        size: LocalSize { nodes: args.nodes, layout_scale: args.layout_scale },
        secure: args.secure,
        ordered: args.ordered,
        watched: args.watched,
        dir,
        keep,
        rendezvous,
        region,
        gateway: args.gateway,
        check_share: args.check_share,
        start_at,
    };
    // Created now, so that a bad path does not cost a whole run.
    let create = |path| File::create(&path).with_context(|| format!("cannot write {path:?}"));
    let file = report.map(create).transpose()?;

    if plan.clients() >= MANY_CLIENTS {
        heap::prefault(HEAP_BYTES);
    }
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    let report = runtime.block_on(unless_stopped(meridian_lab::bench::run(plan, options)));
    runtime.shutdown_background();
    let report = report?;

    let json = serde_json::to_value(&report)?;
    context.print(&json, &format!("\n{report}"));
    if let Some(mut file) = file {
        file.write_all(format!("{json:#}\n").as_bytes()).context("cannot write the report")?;
    }
    Ok(if report.passed() { Exit::Success } else { Exit::Error })
}

/// A signal drops the run, which stops its nodes and deletes its folder.
async fn unless_stopped<T>(run: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = run => result,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}
