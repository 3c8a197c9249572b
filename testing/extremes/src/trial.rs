//! One cluster's life: subjects are grown, each kind is sent alone and then by a flood, and all the
//! nodes are killed and started again. It ends at the first breach of any of these.
//!
//! - A bystander is never refused, never given a wrong answer, and never waits more than a second.
//! - No node gains more than [`GAIN_BYTES`] from one request, or from the restart.
//! - No node passes the memory that it plans on, and none dies.
//! - After the restart the cluster is healthy, and its stores agree.
//!
//! A node keeps freed memory for a while, which would hide a later request's gain. So requests are
//! sent alone before any flood is, and `--apart` gives each kind a cluster to itself.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::FutureExt;
use meridian_admin::new_cluster_id;
use meridian_api::trust::Quota;
use meridian_client::{Client, Config};
use meridian_lab::local::{FaultKind, FaultSpec, LocalCluster, LocalOptions, REGIONS};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Credentials, Key, Position, Region};
use tokio::time::{sleep, timeout};

use crate::Security;
use crate::bystander::{self, Bystanders};
use crate::flood::{OutcomeCounts, RequestSender};
use crate::kinds::{self, Plan, RequestKind};
use crate::monitor::ProcessMonitor;
use crate::subjects::{AGE, Subject, attributes};
use crate::wire::GatewayEndpoint;

const GAIN_BYTES: u64 = 256 << 20;
/// A trial is stopped when its nodes together have this much of the memory, or of the disk.
const MACHINE_BYTES: u64 = 12_000_000_000;
/// From the restart until every store has been read through.
const RECOVERY: Duration = Duration::from_secs(60);
const CHECK_EVERY: Duration = Duration::from_millis(10);
/// The threads that make and send extreme requests.
const SENDING_THREADS: usize = 4;
/// After this long, the gateways take a read from the start of the log to be stale.
const STALE_AFTER: Duration = Duration::from_millis(1_500);

pub(crate) struct Trial {
    pub binary: PathBuf,
    pub seed: u64,
    pub security: Security,
    pub kinds: Vec<&'static RequestKind>,
    pub seconds: f64,
    pub cores: u16,
    pub bystander_bytes: usize,
}

pub(crate) struct TrialFailure {
    step: TrialStep,
    error: anyhow::Error,
    /// The arguments that run it again, but for the kinds.
    arguments: String,
    all_kinds: String,
}

/// What was being done.
#[derive(Default)]
struct TrialStep {
    name: String,
    kind: Option<&'static str>,
    requests: Vec<String>,
}

impl fmt::Display for TrialFailure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { step: TrialStep { name, kind, requests }, error, arguments, all_kinds } = self;
        writeln!(f, "FAILED in {name}: {error:#}")?;
        requests.iter().try_for_each(|request| writeln!(f, "  sent: {request}"))?;
        if let Some(kind) = kind.filter(|kind| kind != all_kinds) {
            writeln!(f, "  by itself: {arguments} --kind {kind}")?;
        }
        write!(f, "  again: {arguments} --kind {all_kinds}")
    }
}

impl Trial {
    pub(crate) fn run(&self) -> Result<(), Box<TrialFailure>> {
        let Self { seed, seconds, cores, bystander_bytes, .. } = self;
        let cluster = format!("{:?}", self.security).to_lowercase();
        let arguments = format!(
            "--seed {seed} --cluster {cluster} --seconds {seconds} --cores {cores} \
             --bystander-bytes {bystander_bytes}"
        );
        println!("== {arguments}");
        let mut step = TrialStep { name: "starting the cluster".into(), ..TrialStep::default() };
        let mut attempt = || {
            let dir = tempfile::Builder::new().prefix("meridian-extremes-").tempdir()?;
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            runtime.worker_threads(SENDING_THREADS).enable_all();
            runtime.build()?.block_on(self.execute(dir.path(), &mut step))
        };
        attempt().map_err(|error| {
            println!("{:<34} FAILED: {error:#}", step.name);
            let all_kinds = Vec::from_iter(self.kinds.iter().map(|kind| kind.name)).join(",");
            Box::new(TrialFailure { step, error, arguments, all_kinds })
        })
    }

    async fn execute(&self, dir: &Path, step: &mut TrialStep) -> Result<()> {
        let drawn = self.kinds.iter().map(|kind| {
            (kind.name, kind.plans(self.seed).into_iter().map(Arc::new).collect::<Vec<_>>())
        });
        let drawn: Vec<(_, Vec<Arc<Plan>>)> = drawn.collect();
        let local = self.start(dir).await?;
        let monitored = Monitored::start(&local, dir, self, 0).await?;
        let mut sender = RequestSender {
            cluster: local.cluster().id(),
            gateways: gateways(&local, token(&local, "extreme", kinds::prefixes())?),
            as_admin: gateways(&local, local.cluster().credentials().cloned()),
            as_forger: gateways(&local, local.cluster().credentials().map(forged).transpose()?),
            bystanders: Arc::clone(&monitored.bystanders.record),
            monitor: Arc::clone(&monitored.monitor),
            grown: Position::ZERO,
        };

        let mut grown = BTreeSet::new();
        for (kind, plans) in &drawn {
            let subjects = plans.iter().flat_map(|plan| &plan.subjects);
            for subject in subjects.filter(|subject| grown.insert(**subject)) {
                *step = TrialStep::of(format!("growing {subject:?}"), kind, &[]);
                monitored.step(step, None, sender.grow(*subject)).await?;
            }
        }
        sender.grown = sender.bystanders.head();
        let rest = if grown.contains(&Subject::Aged) { AGE } else { STALE_AFTER };
        monitored.during(sleep(rest).map(Ok)).await?;

        for (kind, plans) in &drawn {
            for plan in plans {
                *step = TrialStep::of(format!("{kind}, alone"), kind, std::slice::from_ref(plan));
                monitored.step(step, Some(GAIN_BYTES), sender.send_one(plan)).await?;
            }
        }
        for ((name, plans), kind) in drawn.iter().zip(&self.kinds) {
            *step = TrialStep::of(format!("{name}, in a flood"), name, plans);
            monitored
                .step(step, None, sender.send_many(plans, self.seconds * kind.stretch))
                .await?;
        }
        *step = TrialStep { name: "the restart".into(), ..TrialStep::default() };
        drop(sender);
        self.restart(&local, dir, monitored).await
    }

    async fn start(&self, dir: &Path) -> Result<LocalCluster> {
        let mut layout = ClusterFile::example(new_cluster_id(), &REGIONS, 3, 2);
        layout.attributes = attributes();
        layout.secure = self.security == Security::Tokens;
        layout.nodes.iter_mut().for_each(|node| node.cores = Some(self.cores));
        let options = LocalOptions::new(&self.binary, dir);
        let options = LocalOptions { relay_within_regions: false, seed: self.seed, ..options };
        LocalCluster::start(layout, options).await
    }

    /// Whatever is in the log is met again by the nodes that replay it.
    async fn restart(
        &self,
        local: &LocalCluster,
        dir: &Path,
        monitored: Monitored<'_>,
    ) -> Result<()> {
        let (before, began) = (monitored.monitor.memory(), Instant::now());
        drop(monitored);
        let kill = FaultSpec { kind: FaultKind::Kill, target: "all".into(), ms: None };
        local.undo(&local.inject(&kill).await?).await?;
        let (monitor, budget) = (monitor(local, dir)?, budget(self.cores));
        let recovery = timeout(RECOVERY, recover(local));
        let recovered = recovery.map(|it| it.context("it was not healthy and verified in time")?);
        guarded(|| check_nodes(local, &monitor, budget), recovered).await?;
        let monitored = Monitored::start(local, dir, self, 1).await?;
        let (gain, node) = monitored.largest_gain(&before);
        let largest = monitored.monitor.peaks().into_iter().max().unwrap_or_default() >> 20;
        ensure!(gain <= GAIN_BYTES, "{node} came back {} MiB larger", gain >> 20);
        let (name, took) = ("the restart", began.elapsed());
        println!("{name:<34} healthy after {took:.1?}; largest node {largest} MiB");
        Ok(())
    }
}

impl TrialStep {
    fn of(name: String, kind: &'static str, plans: &[Arc<Plan>]) -> Self {
        Self { name, kind: Some(kind), requests: plans.iter().map(ToString::to_string).collect() }
    }
}

/// A running cluster, with its bystanders.
struct Monitored<'a> {
    local: &'a LocalCluster,
    monitor: Arc<ProcessMonitor>,
    budget: u64,
    bystanders: Bystanders,
}

impl<'a> Monitored<'a> {
    async fn start(
        local: &'a LocalCluster,
        dir: &Path,
        trial: &Trial,
        generation: usize,
    ) -> Result<Self> {
        let credentials = token(local, "bystander", vec![bystander::PREFIX.into()])?;
        let (monitor, budget) = (monitor(local, dir)?, budget(trial.cores));
        let bystanders =
            Bystanders::start(&gateways(local, credentials), generation, trial.bystander_bytes)?;
        let monitored = Self { local, monitor: monitor.into(), budget, bystanders };
        monitored.during(async { Ok(()) }).await?;
        Ok(monitored)
    }

    /// Does `work` and prints how it went. No node may gain more than `most_gain` meanwhile.
    async fn step(
        &self,
        step: &TrialStep,
        most_gain: Option<u64>,
        work: impl Future<Output = Result<OutcomeCounts>>,
    ) -> Result<()> {
        self.monitor.forget_peaks()?;
        let before = self.monitor.memory();
        let check_gain = || {
            let (gain, node) = self.largest_gain(&before);
            ensure!(most_gain.is_none_or(|most| gain <= most), "{node} gained {} MiB", gain >> 20);
            Ok(())
        };
        let counts = self.during(work).await.and_then(|counts| check_gain().map(|()| counts))?;
        let wait = self.bystanders.record.take_max_latency().as_millis();
        let gain = self.largest_gain(&before).0 >> 20;
        let largest = self.monitor.peaks().into_iter().max().unwrap_or_default() >> 20;
        println!(
            "{:<34} max latency {wait:>4} ms; gain {gain:>4} MiB, to {largest:>4}; {counts}",
            step.name
        );
        Ok(())
    }

    /// Watches while `work` runs, and until the stores have applied all that it wrote.
    async fn during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let check = || {
            check_nodes(self.local, &self.monitor, self.budget)?;
            let Some(breach) = self.bystanders.record.take_breach() else { return Ok(()) };
            Err(anyhow!("{:#}. {}", breach.error, self.monitor.explain(breach.since)))
        };
        guarded(check, async {
            let done = work.await?;
            self.bystanders.record.next_round().await;
            Ok(done)
        })
        .await
    }

    fn largest_gain(&self, before: &[u64]) -> (u64, &str) {
        let peaks = self.monitor.peaks().into_iter().zip(before).enumerate();
        let gains =
            peaks.map(|(node, (peak, was))| (peak.saturating_sub(*was), self.monitor.name(node)));
        gains.max().expect("there are nodes")
    }
}

/// `verify` is answered only once every store has caught up.
async fn recover(local: &LocalCluster) -> Result<()> {
    local.wait_until_ready().await?;
    let config = Config::for_cluster(local.cluster(), Region(0)).timeout(RECOVERY);
    let verified = Client::new(config).verify().await?;
    ensure!(verified.disagreements().is_empty(), "the stores disagree");
    Ok(())
}

/// Runs `work`, unless `check` fails first.
async fn guarded<T>(
    check: impl Fn() -> Result<()>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut work = std::pin::pin!(work);
    loop {
        tokio::select! {
            done = &mut work => return check().and(done),
            () = sleep(CHECK_EVERY) => check()?,
        }
    }
}

fn check_nodes(local: &LocalCluster, monitor: &ProcessMonitor, budget: u64) -> Result<()> {
    if let Some(crash) = local.crashes().first() {
        bail!("{crash}");
    }
    for (node, peak) in monitor.peaks().into_iter().enumerate() {
        let name = monitor.name(node);
        ensure!(peak <= budget, "{name} has {} MiB, and plans on {}", peak >> 20, budget >> 20);
    }
    let (memory, disk) = (monitor.memory().iter().sum::<u64>(), monitor.disk_bytes());
    let (memory_mib, disk_mib) = (memory >> 20, disk >> 20);
    ensure!(
        memory.max(disk) <= MACHINE_BYTES,
        "stopped, to spare the machine: the nodes have {memory_mib} MiB of memory and {disk_mib} of disk"
    );
    Ok(())
}

fn budget(cores: u16) -> u64 {
    meridian_server::memory_share(cores.into())
}

fn monitor(local: &LocalCluster, dir: &Path) -> Result<ProcessMonitor> {
    let nodes = local.cluster().nodes().iter().enumerate().map(|(index, node)| {
        Ok((node.name.clone(), local.process_id(index).context("a node is not running")?))
    });
    Ok(ProcessMonitor::start(nodes.collect::<Result<_>>()?, dir)?)
}

fn gateways(local: &LocalCluster, credentials: Option<Credentials>) -> Vec<GatewayEndpoint> {
    let endpoint = |node: &meridian_model::cluster::NodeConfig| GatewayEndpoint {
        name: node.name.clone(),
        address: node.api.clone(),
        credentials: credentials.clone(),
    };
    local.cluster().nodes().iter().map(endpoint).collect()
}

/// Well formed, so that its signature has to be checked.
fn forged(real: &Credentials) -> Result<Credentials> {
    Ok(Credentials { token: format!("A{}", real.token.reveal()).parse()?, ..real.clone() })
}

/// With the quota that `meridian token` gives by default. `None` if the cluster has no tokens.
fn token(local: &LocalCluster, holder: &str, prefixes: Vec<Key>) -> Result<Option<Credentials>> {
    let quota = Quota { connections: NonZeroU32::new(1_000), ..Quota::default() };
    local.token(holder, &prefixes, quota)
}
