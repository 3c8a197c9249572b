//! One run, from an empty cluster to the report.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use meridian_checker::{Imported, Record, Setup, Spool};
use meridian_freight::{Freight, Kind};
use meridian_local::{FaultKind, LocalCluster, Survey, Target};
use meridian_model::api::{Call, Code, Reply};
use meridian_model::{Attributes, Changes, Cluster, Key, Position, Region};
use meridian_node::Usage;

use crate::caller::{Caller, Desk};
use crate::load::{Generator, Notes};
use crate::monitor::Monitor;
use crate::progress::Stage;
use crate::report::{Measured, Report};
use crate::subscribers::Subscribers;
use crate::workload::Plan;
use crate::{closing, faults, site};

/// How long a healthy cluster gets to settle the outcomes that are still unknown.
const SETTLING: Duration = Duration::from_secs(30);
const IMPORT_ATTEMPTS: u32 = 10;
/// Open files that a run needs beside one for each client.
const OTHER_FILES: u64 = 256;
const IN_MEMORY: &str = "the nodes' disks were in memory, where a sync costs nothing: every wait \
    is shorter than it would be on a real disk";

pub struct Options {
    /// A founded, empty cluster to use. Without one, the run starts its own.
    pub cluster: Option<Cluster>,
    /// The `meridian` binary, for that cluster's nodes.
    pub binary: PathBuf,
    /// Where to make the run's folder.
    pub dir: Option<PathBuf>,
    /// Leave that folder, with the record and the nodes' disks and logs.
    pub keep: bool,
}

/// Dropping this future stops the nodes that it started, and deletes its folder.
pub async fn run(plan: Plan, options: Options) -> Result<Report> {
    check_open_files(&plan)?;
    let mut dir = site::scratch(options.dir.as_deref())?;
    if options.keep {
        dir.disable_cleanup(true);
        eprintln!("keeping {}", dir.path().display());
    }
    let (cluster, local) = match options.cluster {
        Some(cluster) => (Arc::new(cluster), None),
        None => {
            Stage::announce("starting a local cluster");
            let local = site::start(&plan, &options.binary, dir.path()).await?;
            (Arc::clone(local.cluster()), Some(local))
        }
    };
    let plan = Arc::new(fit(plan, &cluster)?);
    let path = dir.path().join("record");
    let trial = Trial::new(&plan, &cluster, local.as_ref(), &path)?;
    let measured = trial.measure().await.map_err(|error| {
        let crashes = local.iter().flat_map(LocalCluster::crashes);
        crashes.fold(error, anyhow::Error::context)
    })?;
    trial.spool.finish().context("cannot write the record")?;
    let flattered = local.is_some() && site::is_memory(dir.path());
    drop(local);

    Stage::announce("checking every answer");
    let checking = tokio::task::spawn_blocking(move || {
        let wipes = measured.episodes.iter().filter(|episode| episode.kind == FaultKind::Wipe);
        let destroyed: Vec<Region> = wipes.flat_map(|wipe| wipe.regions.clone()).collect();
        let setup = Setup {
            imported: &Import(&plan.freight),
            attributes: cluster.attributes(),
            exclusive: &["slot".into(), "holder".into()],
            destroyed: &destroyed,
        };
        let checked = meridian_checker::check(Record::load(&[path])?, &setup);
        let mut report = Report::new(&plan, &cluster, measured, checked);
        report.notes.extend(flattered.then(|| IN_MEMORY.into()));
        Ok(report)
    });
    checking.await?
}

fn check_open_files(plan: &Plan) -> Result<()> {
    meridian_node::raise_open_file_limit();
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let (needed, limit) = (plan.clients() + OTHER_FILES, limit.unwrap_or(u64::MAX));
    ensure!(
        needed <= limit,
        "every client has its own connection, so this run needs {needed} open files, and the \
         limit is {limit}; raise it, or lower --scale"
    );
    Ok(())
}

/// Checks that the workload can run on this cluster, and lists its regions in the cluster's order.
fn fit(plan: Plan, cluster: &Cluster) -> Result<Plan> {
    let (has, needs) = (cluster.attributes(), Attributes::freight());
    ensure!(
        has.indexed.is_superset(&needs.indexed) && has.text.is_superset(&needs.text),
        "the cluster must index {:?}, and the words of {:?}",
        needs.indexed,
        needs.text
    );
    plan.faults().try_for_each(|fault| faults::aim(fault, cluster).map(drop))?;
    plan.in_order(&cluster.file().regions)
}

struct Trial<'a> {
    plan: &'a Arc<Plan>,
    cluster: &'a Arc<Cluster>,
    local: Option<&'a LocalCluster>,
    spool: Spool,
    epoch: Instant,
    notes: Arc<Notes>,
}

impl<'a> Trial<'a> {
    fn new(
        plan: &'a Arc<Plan>,
        cluster: &'a Arc<Cluster>,
        local: Option<&'a LocalCluster>,
        record: &Path,
    ) -> Result<Self> {
        let notes = Arc::new(Notes::new(plan.freight.count(Kind::Shipment)));
        let spool = Spool::create(record).context("cannot create the record")?;
        Ok(Self { plan, cluster, local, spool, epoch: Instant::now(), notes })
    }

    fn desk(&self) -> Desk {
        let wipes = self.plan.faults().filter(|fault| fault.kind == FaultKind::Wipe);
        let doomed = wipes.filter_map(|fault| match faults::aim(fault, self.cluster) {
            Ok(Target::Region(region)) => Some(region),
            _ => None,
        });
        Desk::new(self.cluster, &self.spool, self.epoch, doomed.collect())
    }

    /// Once the load has run, trouble no longer ends the run: it is listed in the report, and the
    /// record is still checked.
    async fn measure(&self) -> Result<Measured> {
        let Self { plan, cluster, notes, .. } = self;
        let imported = self.import().await?;
        let import_s = self.epoch.elapsed().as_secs_f64();

        Stage::announce(format_args!("connecting {} clients", plan.clients()));
        let generator = Generator::connect(plan, notes, || self.desk()).await?;
        let subscribers = self.subscribe(plan.subscribers, imported).await?;

        let stage = Stage::announce(format_args!("offering the load for {:?}", plan.duration));
        let (began, used) = (notes.began(), own_cpu_seconds());
        let monitor = Monitor::start(cluster, began);
        let offered = async {
            generator.start(began);
            stage.count_down(began, plan.duration).await;
            Ok((own_cpu_seconds() - used) / began.elapsed().as_secs_f64())
        };
        let (generator_cores, episodes) =
            tokio::try_join!(offered, faults::run(plan, cluster, self.local, began))?;

        let stage = Stage::announce("waiting for the cluster to catch up");
        let mut outcome = self.catch_up(&stage).await;
        notes.give_up_after(if outcome.is_ok() { SETTLING } else { Duration::ZERO });
        generator.finish().await?;
        if outcome.is_ok() {
            outcome = self.catch_up(&stage).await;
        }
        let sweeps = monitor.stop().await;
        let mut subscribers = Some(subscribers);
        if outcome.is_ok() {
            outcome = self.close(imported, &mut subscribers).await;
        }
        if let Some(subscribers) = subscribers {
            subscribers.abandon().await;
        }
        let (tally, acks) = notes.take();
        let errors = self.errors(outcome);
        Ok(Measured { tally, acks, sweeps, episodes, generator_cores, import_s, errors })
    }

    /// A caller in each region, for the calls that are not part of the load.
    async fn inspectors(&self) -> Result<Vec<Caller>> {
        let desk = self.desk();
        let regions = 0..self.plan.regions().len();
        try_join_all(regions.map(|region| desk.connect("bench", u32::MAX, region))).await
    }

    async fn import(&self) -> Result<Position> {
        let freight = &self.plan.freight;
        let stage = Stage::announce(format_args!("importing {} entities", freight.total()));
        let empty = Survey::take(self.cluster).await.head() == Position::ZERO;
        ensure!(empty, "the benchmark needs an empty cluster, and this one has been written to");
        let position = send_import(&self.inspectors().await?[0], freight).await?;
        self.unless_crashed(stage.wait_for(self.cluster, position)).await?;
        Ok(position)
    }

    async fn subscribe(&self, count: u64, after: Position) -> Result<Subscribers> {
        Subscribers::start(count, after, self.plan, &self.notes, || self.desk()).await
    }

    async fn catch_up(&self, stage: &Stage) -> Result<()> {
        let head = Survey::take(self.cluster).await.head();
        self.unless_crashed(stage.wait_for(self.cluster, head)).await
    }

    /// A node that has crashed is not coming back, so it is not waited for.
    async fn unless_crashed(&self, waiting: impl Future<Output = Result<()>>) -> Result<()> {
        let crashed = async {
            while self.local.is_none_or(|local| local.crashes().is_empty()) {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            waited = waiting => waited,
            () = crashed => bail!("a node has crashed"),
        }
    }

    async fn close(&self, imported: Position, subscribers: &mut Option<Subscribers>) -> Result<()> {
        Stage::announce("reading back the final state, and comparing the stores");
        let inspectors = self.inspectors().await?;
        let position = closing::position(&inspectors[0]).await.context("finding the log's end")?;
        closing::read_back(self.plan, &self.notes, &inspectors, position).await?;
        if let Some(subscribers) = subscribers.take() {
            subscribers.finish(position).await?;
        }
        if self.plan.subscribers == 0 {
            // The checker still wants the log: nothing else shows where a regional ack went.
            self.subscribe(inspectors.len() as u64, imported).await?.finish(position).await?;
        }
        closing::verify(&inspectors[0]).await
    }

    fn errors(&self, outcome: Result<()>) -> Vec<String> {
        let mut errors = self.local.map(LocalCluster::crashes).unwrap_or_default();
        errors.extend(outcome.err().map(|error| format!("{error:#}")));
        match self.notes.unsettled() {
            0 => {}
            count => errors.push(format!("resending never settled {count} unknown outcomes")),
        }
        errors
    }
}

/// A busy gateway may be slow to answer, and sending the same recipe again is harmless.
async fn send_import(caller: &Caller, freight: &Freight) -> Result<Position> {
    for _ in 0..IMPORT_ATTEMPTS {
        match caller.ask(Call::Import { recipe: freight.recipe().to_string() }).await {
            Ok(Reply::Import { position }) => return Ok(position),
            Ok(reply) => bail!("an import was given {reply:?}"),
            Err(error) if error.code == Code::Unknown => {}
            Err(error) => return Err(error).context("the import failed"),
        }
    }
    bail!("the outcome of the import is unknown after {IMPORT_ATTEMPTS} attempts")
}

fn own_cpu_seconds() -> f64 {
    Usage::of(std::process::id()).unwrap_or_default().cpu_seconds
}

/// The freight, as the checker asks for it.
struct Import<'a>(&'a Freight);

impl Imported for Import<'_> {
    fn get(&self, key: &str) -> Option<Changes> {
        self.0.get(key)
    }

    fn count(&self) -> u64 {
        self.0.total()
    }

    fn key(&self, number: u64) -> Key {
        let recipe = self.0.recipe();
        let entity = match number.checked_sub(recipe.shipments) {
            None => Kind::Shipment.numbered(number),
            Some(rest) if rest % 2 == 0 => Kind::Container.numbered(rest / 2),
            Some(rest) => Kind::Slot.numbered(self.0.first_slot(rest / 2)),
        };
        entity.key()
    }
}
