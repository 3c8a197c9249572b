//! One run, from an empty cluster to the report.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use meridian_checker::{CheckResources, EntitySample, Imported, Mesh, Setup, Spool};
use meridian_freight::{EntityKind, Freight};
use meridian_model::{Attributes, Changes, Cluster, Key, Name, Region, limits};

use super::abroad::WaysAbroad;
use super::caller::{DISPATCHER, PreferredGateway};
use super::load::{ClientAssignment, SharedStats};
use super::own_cluster::LocalSize;
use super::progress::RunStage;
use super::report::{BenchReport, Measured};
use super::steps::BenchRun;
use super::team::{Rendezvous, Team};
use super::workload::RunPlan;
use super::{cores, own_cluster};
use crate::local::control::DemoControl;
use crate::local::{FaultKind, LocalCluster};

/// Open files that a run needs beside one for each client.
const OTHER_FILES: u64 = 256;
/// Those of a dispatcher that fails over: a link to two more regions, and a relay's two ends of each.
const FILES_ABROAD: u64 = 6;
/// That is about 4 GB, however many cores there are.
const MOST_CHECKERS: usize = 16;
const RECORD: &str = "record";
const IN_MEMORY: &str = "the nodes' disks were in memory, where a sync costs nothing: every latency \
    is lower than it would be on a real disk";
const CROWDED: &str = "the noise kept one core crowded, which counts among the generator's cores";
const CHANGED: &str = "the cluster was changed during the run: the figures for cores and for the \
    stores' lag cover only the nodes and copies that it began with";

pub struct BenchOptions {
    /// A bootstrapped, empty cluster to use. Without one, the run starts its own.
    pub cluster: Option<Cluster>,
    /// The `meridian` binary, for that cluster's nodes.
    pub binary: PathBuf,
    pub size: LocalSize,
    /// Give that cluster TLS and tokens.
    pub secure: bool,
    /// The attributes that a local cluster keeps ordered.
    pub ordered: Vec<Name>,
    /// Scrape every node's metrics, and keep a console open.
    pub watched: bool,
    /// Where to make the run's folder.
    pub dir: Option<PathBuf>,
    /// Leave that folder, with the record and the nodes' disks and logs.
    pub keep: bool,
    pub rendezvous: Rendezvous,
    /// The only region that this machine loads.
    pub region: Option<String>,
    /// The `host:port` of the gateway that this machine's clients try first.
    pub gateway: Option<String>,
    /// The share of the entities whose reads are checked.
    pub check_share: f64,
    /// When the load begins, if not as soon as it can.
    pub start_at: Option<SystemTime>,
}

/// Every machine of the run gets the same report. Dropping this future stops the nodes that it
/// started, and deletes its folder.
pub async fn run(plan: RunPlan, options: BenchOptions) -> Result<BenchReport> {
    let BenchOptions { binary, size, secure, rendezvous, region, keep, start_at, .. } = options;
    ensure!(options.check_share > 0.0, "the share of entities to check must be above 0");
    let is_positive = |scale: f64| scale > 0.0 && scale.is_finite();
    ensure!(size.layout_scale.is_none_or(is_positive), "the layout's scale must be above 0");
    let is_quiet = plan.workload.noise.is_quiet();
    ensure!(is_quiet || options.cluster.is_none(), "[noise] cannot be applied to a --cluster");
    let sample = EntitySample::of(options.check_share);
    meridian_server::raise_open_file_limit();
    let mut dir = own_cluster::scratch(options.dir.as_deref())?;
    if keep {
        dir.disable_cleanup(true);
        eprintln!("keeping {}", dir.path().display());
    }
    let (cluster, local) = match options.cluster {
        Some(cluster) => (Arc::new(cluster), None),
        None => {
            RunStage::announce("starting a local cluster");
            let local =
                own_cluster::start(&plan, &binary, dir.path(), size, secure, options.ordered)
                    .await?;
            (Arc::clone(local.cluster()), Some(Arc::new(local)))
        }
    };
    let plan = Arc::new(fit(plan, &cluster)?);
    let near = |address| PreferredGateway::find(address, region.as_deref(), &cluster);
    let nearest = options.gateway.map(near).transpose()?;
    let team = Team::form(rendezvous, region.as_deref(), &plan, &cluster, sample).await?;
    let most_workers = if local.is_some() { cores().div_ceil(2) } else { cores() };
    let assignment = ClientAssignment::new(&plan, &team, most_workers);
    let (abroad, files_abroad) = if plan.workload.transactions.fail_over {
        let dispatchers = assignment.own.iter().filter(|(label, ..)| *label == DISPATCHER).count();
        (WaysAbroad::open(&cluster, local.as_deref())?, FILES_ABROAD * dispatchers as u64)
    } else {
        Default::default()
    };
    check_open_files(
        assignment.own.len() as u64 + files_abroad + plan.subscribers + plan.watchers,
    )?;

    let spool = Spool::create(&dir.path().join(RECORD), sample);
    let spool = spool.context("cannot create the record")?;
    let run = BenchRun {
        plan: &plan,
        cluster: &cluster,
        local: local.as_ref(),
        team: &team,
        spool: &spool,
        nearest: nearest.as_ref(),
        abroad: &abroad,
        sample,
        watched: options.watched,
        epoch: Instant::now(),
        stats: Arc::new(SharedStats::new(plan.freight.count(EntityKind::Shipment))),
    };
    let measured = tokio::select! {
        measured = run.measure(assignment, start_at) => measured,
        Err(error) = take_commands(local.clone()) => Err(error),
    };
    let mut measured = measured.map_err(|error| {
        let crashes = local.iter().flat_map(|local| local.crashes());
        crashes.fold(error, anyhow::Error::context)
    })?;
    spool.finish().context("cannot write the record")?;
    let is_in_memory = local.is_some() && own_cluster::is_memory(dir.path());
    let has_changed = local.as_ref().is_some_and(|it| it.latest().version() != cluster.version());
    drop(local);

    RunStage::announce("checking every answer");
    let folder = dir.path().to_owned();
    let checking = tokio::task::spawn_blocking(move || {
        let checked = check(&plan, &cluster, &measured, sample, &team.mesh, &folder, keep);
        let checked = checked.unwrap_or_else(|error| {
            measured.errors.push(format!("{error:#}"));
            meridian_checker::CheckReport::default()
        });
        let mut report = BenchReport::new(&plan, &cluster, measured, checked, sample);
        report.notes.extend(is_in_memory.then(|| IN_MEMORY.into()));
        report.notes.extend((plan.workload.noise.lost_share.1 > 0.0).then(|| CROWDED.into()));
        report.notes.extend(has_changed.then(|| CHANGED.into()));
        Ok(report)
    });
    checking.await?
}

/// The run's own cluster takes commands as a demo does, so that it can be changed under load.
async fn take_commands(local: Option<Arc<LocalCluster>>) -> Result<()> {
    let Some(local) = local else { return Ok(()) };
    match DemoControl::listen(local).await?.await {}
}

fn check(
    plan: &RunPlan,
    cluster: &Cluster,
    measured: &Measured,
    sample: EntitySample,
    mesh: &Mesh,
    folder: &Path,
    keep: bool,
) -> Result<meridian_checker::CheckReport> {
    let wipes = measured.episodes.iter().filter(|episode| episode.kind == FaultKind::Wipe);
    let destroyed: Vec<Region> = wipes.flat_map(|wipe| wipe.regions.clone()).collect();
    let data = &plan.workload.data;
    let attribute_bytes = limits::NAME_BYTES + data.value_bytes.1 as usize;
    let setup = Setup {
        cluster: cluster.id(),
        imported: &FreightImport(&plan.freight),
        attributes: cluster.attributes(),
        exclusive: &["slot".into(), "holder".into()],
        destroyed: &destroyed,
        sample,
        // A container has four attributes, and a shipment may gain a truck.
        entity_bytes: (usize::from(data.attributes) + 4) * attribute_bytes,
    };
    let threads = cores().min(MOST_CHECKERS);
    let resources = CheckResources { folder, threads, consumes_spool: !keep, partitions: None };
    meridian_checker::check(&folder.join(RECORD), &setup, mesh, &resources)
        .context("checking failed")
}

fn check_open_files(clients: u64) -> Result<()> {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let (needed, limit) = (clients + OTHER_FILES, limit.unwrap_or(u64::MAX));
    ensure!(
        needed <= limit,
        "every client has its own connection, so this machine needs {needed} open files, and the \
         limit is {limit}; raise it, lower --scale, or add --machines"
    );
    Ok(())
}

/// Checks that the workload can run on this cluster, and lists its regions in the cluster's order.
fn fit(plan: RunPlan, cluster: &Cluster) -> Result<RunPlan> {
    let (has, needs) = (cluster.attributes(), Attributes::freight());
    ensure!(
        has.indexed.is_superset(&needs.indexed) && has.text.is_superset(&needs.text),
        "the cluster must index {:?}, and the words of {:?}, as it does after `init --workload`",
        needs.indexed,
        needs.text
    );
    plan.faults().try_for_each(|fault| fault.fault_spec().aim(cluster).map(drop))?;
    plan.in_order(&cluster.file().regions)
}

/// The freight, as the checker asks for it.
struct FreightImport<'a>(&'a Freight);

impl Imported for FreightImport<'_> {
    fn get(&self, key: &str) -> Option<Changes> {
        self.0.get(key)
    }

    fn count(&self) -> u64 {
        self.0.total()
    }

    fn key(&self, number: u64) -> Key {
        let recipe = self.0.recipe();
        let entity = match number.checked_sub(recipe.shipments) {
            None => EntityKind::Shipment.numbered(number),
            Some(rest) if rest % 2 == 0 => EntityKind::Container.numbered(rest / 2),
            Some(rest) => EntityKind::Slot.numbered(self.0.first_slot(rest / 2)),
        };
        entity.key()
    }
}
