//! One cluster's life: subjects are grown, each kind is sent alone and then by a crowd, and all the
//! nodes are killed and started again. It ends at the first breach of any of these.
//!
//! - An innocent client is never refused, never wronged, and never waits more than a second.
//! - No node gains more than [`GAIN_BYTES`] from one request, or from the restart.
//! - No node passes the memory that it plans on, and none dies.
//! - After the restart the cluster is healthy, and its stores agree.
//!
//! A node keeps freed memory for a while, which would hide a later request's gain. So requests are
//! sent alone before any crowd is, and `--apart` gives each kind a cluster to itself.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::FutureExt;
use meridian_admin::new_cluster_id;
use meridian_api::trust::{Authority, Quota, Rights, Secrets};
use meridian_client::{Client, Config};
use meridian_lab::local::{FaultKind, FaultSpec, LocalCluster, LocalOptions};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Credentials, Key, Position, Region};
use tokio::time::{sleep, timeout};

use crate::Security;
use crate::bystander::{self, Bystanders};
use crate::flood::{OutcomeCounts, RequestSender};
use crate::kinds::{self, RequestKind, RequestPlan};
use crate::monitor::ProcessMonitor;
use crate::subjects::{AGE, TargetEntity};
use crate::wire::GatewayEndpoint;

const GAIN_BYTES: u64 = 256 << 20;
/// A trial is stopped when its nodes together have this much of the memory, or of the disk.
const MACHINE_BYTES: u64 = 12_000_000_000;
/// From the restart until every store has been read through.
const RECOVERY: Duration = Duration::from_secs(60);
const CHECK_EVERY: Duration = Duration::from_millis(10);
/// As in the demo.
const REGIONS: [&str; 3] = ["east", "central", "west"];
const ROUND_TRIPS_MS: [u64; 3] = [40, 120, 80];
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
    pub innocent_bytes: usize,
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
        let Self { seed, seconds, cores, innocent_bytes, .. } = self;
        let cluster = format!("{:?}", self.security).to_lowercase();
        let arguments = format!(
            "--seed {seed} --cluster {cluster} --seconds {seconds} --cores {cores} \
             --innocent-bytes {innocent_bytes}"
        );
        println!("== {arguments}");
        let mut step = TrialStep { name: "starting the cluster".into(), ..TrialStep::default() };
        let mut attempt = || {
            let dir = tempfile::Builder::new().prefix("meridian-extremes-").tempdir()?;
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            runtime.worker_threads(SENDING_THREADS).enable_all();
            runtime.build()?.block_on(self.conduct(dir.path(), &mut step))
        };
        attempt().map_err(|error| {
            println!("{:<34} FAILED: {error:#}", step.name);
            let all_kinds = Vec::from_iter(self.kinds.iter().map(|kind| kind.name)).join(",");
            Box::new(TrialFailure { step, error, arguments, all_kinds })
        })
    }

    async fn conduct(&self, dir: &Path, step: &mut TrialStep) -> Result<()> {
        let drawn = self.kinds.iter().map(|kind| {
            (kind.name, kind.plans(self.seed).into_iter().map(Arc::new).collect::<Vec<_>>())
        });
        let drawn: Vec<(_, Vec<Arc<RequestPlan>>)> = drawn.collect();
        let local = self.start(dir).await?;
        let watched = MonitoredCluster::start(&local, dir, self, 0).await?;
        let mut sender = RequestSender {
            cluster: local.cluster().id(),
            gateways: gateways(&local, token(&local, "extreme", kinds::prefixes())?),
            as_admin: gateways(&local, local.cluster().credentials().cloned()),
            bystanders: Arc::clone(&watched.bystanders.record),
            monitor: Arc::clone(&watched.monitor),
            grown: Position::ZERO,
        };

        let mut grown = BTreeSet::new();
        for (kind, plans) in &drawn {
            let subjects = plans.iter().flat_map(|plan| &plan.subjects);
            for subject in subjects.filter(|subject| grown.insert(**subject)) {
                *step = TrialStep {
                    name: format!("growing {subject:?}"),
                    kind: Some(kind),
                    requests: Vec::new(),
                };
                watched.step(step, None, sender.grow(*subject)).await?;
            }
        }
        sender.grown = sender.bystanders.head();
        let rest = if grown.contains(&TargetEntity::Aged) { AGE } else { STALE_AFTER };
        watched.during(sleep(rest).map(Ok)).await?;

        for (kind, plans) in &drawn {
            for plan in plans {
                *step = TrialStep::of(kind, "alone", std::slice::from_ref(plan));
                watched.step(step, Some(GAIN_BYTES), sender.send_one(plan)).await?;
            }
        }
        for (kind, plans) in &drawn {
            *step = TrialStep::of(kind, "in a crowd", plans);
            watched.step(step, None, sender.send_many(plans, self.seconds)).await?;
        }
        *step = TrialStep { name: "the restart".into(), ..TrialStep::default() };
        drop(sender);
        self.restart(&local, dir, watched).await
    }

    async fn start(&self, dir: &Path) -> Result<LocalCluster> {
        let mut layout = ClusterFile::example(new_cluster_id(), &REGIONS, 3, 2);
        layout.secure = self.security == Security::Tokens;
        layout.nodes.iter_mut().for_each(|node| node.cores = Some(self.cores));
        let options = LocalOptions {
            binary: self.binary.clone(),
            dir: dir.into(),
            round_trips: ROUND_TRIPS_MS.map(Duration::from_millis).into(),
            relay_within_regions: false,
            seed: self.seed,
        };
        LocalCluster::start(layout, options).await
    }

    /// Whatever is in the log is met again by the nodes that replay it.
    async fn restart(
        &self,
        local: &LocalCluster,
        dir: &Path,
        watched: MonitoredCluster<'_>,
    ) -> Result<()> {
        let (before, began) = (watched.monitor.memory(), Instant::now());
        drop(watched);
        let kill = FaultSpec { kind: FaultKind::Kill, target: "all".into(), ms: None };
        local.undo(&local.inject(&kill).await?).await?;
        let (monitor, budget) = (monitor(local, dir)?, budget(self.cores));
        let recovery = timeout(RECOVERY, recover(local));
        let recovered = recovery.map(|it| it.context("it was not healthy and verified in time")?);
        guarded(|| check_nodes(local, &monitor, budget), recovered).await?;
        let watched = MonitoredCluster::start(local, dir, self, 1).await?;
        let (gain, node) = watched.largest_gain(&before);
        let largest = watched.monitor.peaks().into_iter().max().unwrap_or_default() >> 20;
        ensure!(gain <= GAIN_BYTES, "{node} came back {} MiB larger", gain >> 20);
        println!(
            "{:<34} healthy after {:.1?}; largest node {largest} MiB",
            "the restart",
            began.elapsed()
        );
        Ok(())
    }
}

impl TrialStep {
    fn of(kind: &'static str, how: &str, plans: &[Arc<RequestPlan>]) -> Self {
        let requests = plans.iter().map(ToString::to_string).collect();
        Self { name: format!("{kind}, {how}"), kind: Some(kind), requests }
    }
}

/// A running cluster, with its innocent clients.
struct MonitoredCluster<'a> {
    local: &'a LocalCluster,
    monitor: Arc<ProcessMonitor>,
    budget: u64,
    bystanders: Bystanders,
}

impl<'a> MonitoredCluster<'a> {
    async fn start(
        local: &'a LocalCluster,
        dir: &Path,
        trial: &Trial,
        generation: usize,
    ) -> Result<Self> {
        let credentials = token(local, "innocent", vec![bystander::PREFIX.into()])?;
        let (monitor, budget) = (monitor(local, dir)?, budget(trial.cores));
        let bystanders =
            Bystanders::start(&gateways(local, credentials), generation, trial.innocent_bytes)?;
        let watched = Self { local, monitor: monitor.into(), budget, bystanders };
        watched.during(async { Ok(()) }).await?;
        Ok(watched)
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
        let tally = self.during(work).await.and_then(|tally| check_gain().map(|()| tally))?;
        let wait = self.bystanders.record.take_longest_wait().as_millis();
        let gain = self.largest_gain(&before).0 >> 20;
        let largest = self.monitor.peaks().into_iter().max().unwrap_or_default() >> 20;
        println!(
            "{:<34} longest wait {wait:>4} ms; gain {gain:>4} MiB, to {largest:>4}; {tally}",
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

/// With the quota that `meridian token` gives by default. `None` if the cluster has no tokens.
fn token(local: &LocalCluster, holder: &str, prefixes: Vec<Key>) -> Result<Option<Credentials>> {
    let Some(operator) = local.cluster().credentials() else { return Ok(None) };
    let rights = Rights { read: prefixes.clone(), write: prefixes, ..Rights::default() };
    let quota = Quota { connections: NonZeroU32::new(1_000), ..Quota::default() };
    let secrets = Secrets::beside(local.cluster_file());
    let expires = SystemTime::now() + Duration::from_secs(24 * 3_600);
    let token =
        Authority::open(local.cluster(), &secrets)?.token(holder, rights, quota, expires)?;
    Ok(Some(Credentials { token, ..operator.clone() }))
}
