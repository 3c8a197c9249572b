//! The steps of a run, from the import to the last read. Every machine takes them all, in order.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use meridian_admin::ClusterStatus;
use meridian_checker::{EntitySample, Spool};
use meridian_freight::Freight;
use meridian_model::api::{Call, Code, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{Cluster, Position, codec};
use meridian_server::Usage;
use serde::{Deserialize, Serialize};

use super::abroad::WaysAbroad;
use super::caller::{CallerFactory, PreferredGateway, RecordingClient};
use super::load::{ClientAssignment, LoadGenerator, SharedStats};
use super::noise::{self, CoreThieves};
use super::progress::RunStage;
use super::report::Measured;
use super::sampler::{self, PartialSample, Sampler};
use super::subscribers::{Subscribers, slices, watched_shipments};
use super::tally::LoadTally;
use super::team::Team;
use super::workload::RunPlan;
use super::{faults, final_reads, observers};
use crate::local::{FaultKind, FaultTarget, LocalCluster};

/// How long a healthy cluster gets to settle the outcomes that are still unknown.
const SETTLING: Duration = Duration::from_secs(30);
const IMPORT_ATTEMPTS: u32 = 10;

pub(crate) struct BenchRun<'a> {
    pub plan: &'a Arc<RunPlan>,
    pub cluster: &'a Arc<Cluster>,
    pub local: Option<&'a Arc<LocalCluster>>,
    pub team: &'a Team,
    pub spool: &'a Spool,
    pub nearest: Option<&'a PreferredGateway>,
    pub abroad: &'a WaysAbroad,
    pub sample: EntitySample,
    pub watched: bool,
    pub epoch: Instant,
    pub stats: Arc<SharedStats>,
}

/// What one machine measured.
#[derive(Serialize, Deserialize)]
struct MachineResults {
    tally: LoadTally,
    acks: Vec<(Duration, Position)>,
    samples: Vec<PartialSample>,
    generator_cores: f64,
    outcomes_never_learned: u64,
    errors: Vec<String>,
}

impl BenchRun<'_> {
    /// Once the load has run, trouble with the cluster no longer ends the run: it is listed in the
    /// report, and the record is still checked. Nor does the loss of a load machine, after which
    /// each of the others has only its own figures.
    pub(crate) async fn measure(
        &self,
        assignment: ClientAssignment,
        at: Option<SystemTime>,
    ) -> Result<Measured> {
        let Self { plan, cluster, stats, team, .. } = self;
        let (imported, import_s) = team.once(self.import()).await??;

        RunStage::announce(format_args!("connecting {} clients", assignment.own.len()));
        // A token with prefixes costs more to enforce than the operator's, and is the usual kind.
        let kinds = ["shipment/", "container/", "slot/"].map(Into::into);
        let confined = self.local.map(|local| local.confined_to(&kinds)).transpose()?;
        let of_load = confined.as_ref().unwrap_or(cluster);
        let factory = || self.callers(of_load).with_http(of_load, plan.workload.http_share);
        let generator = LoadGenerator::connect(plan, assignment, stats, factory).await?;
        let filters = slices(plan.subscribers).chain(watched_shipments(plan));
        let mut subscribers = Some(self.subscribe(filters.collect(), imported).await?);

        let mut thieves = None;
        if let Some(local) = self.local {
            noise::delay_links(&plan.workload.noise, local).await?;
            thieves = CoreThieves::start(&plan.workload, local)?;
        }
        let began = team.start(at).await?;
        let began_unix_s = unix_seconds(began);
        stats.begin(began);
        generator.start(began);
        let (duration, sampler) = (plan.duration, Sampler::start(cluster, team, began));
        let stage = format!("offering the load for {duration:?}, from Unix time {began_unix_s:.3}");
        let watching = async {
            if self.watched {
                observers::watch(cluster, began, began + duration).await?;
            }
            Ok(())
        };
        let (generator_cores, episodes, ()) = tokio::try_join!(
            watch_load(RunStage::announce(stage), began, duration),
            faults::run(plan, cluster, self.local.map(Arc::as_ref), began),
            watching
        )?;
        drop(thieves);

        team.mesh.keep_alive()?;
        let mut outcome = self.settle(generator).await?;
        let settled = team.once(async { Ok(began.elapsed()) }).await.flatten();
        let samples = sampler.stop(settled.unwrap_or_else(|_| began.elapsed())).await;
        if outcome.is_ok() {
            outcome = self.close(imported, &mut subscribers).await;
        }
        if let Some(subscribers) = subscribers {
            subscribers.abandon().await;
        }
        let (tally, acks) = stats.take();
        let outcomes_never_learned = stats.unsettled() + stats.forgotten();
        let part = MachineResults {
            tally,
            acks,
            samples,
            generator_cores,
            outcomes_never_learned,
            errors: self.errors(outcome),
        };
        let machines = team.mesh.machines();
        Ok(Measured { episodes, import_s, began_unix_s, machines, ..self.add_up(&part).await? })
    }

    fn callers(&self, cluster: &Arc<Cluster>) -> CallerFactory {
        let wipes = self.plan.faults().filter(|fault| fault.kind == FaultKind::Wipe);
        let doomed = wipes.filter_map(|fault| match fault.fault_spec().aim(self.cluster) {
            Ok(FaultTarget::Region(region)) => Some(region),
            _ => None,
        });
        let Self { nearest, abroad, spool, epoch, .. } = *self;
        CallerFactory::new(cluster, nearest, abroad, spool, epoch, doomed.collect())
    }

    /// A caller in each of this machine's regions, for the calls that are not part of the load.
    async fn inspectors(&self) -> Result<Vec<RecordingClient>> {
        let factory = self.callers(self.cluster);
        try_join_all(self.team.regions().map(|it| factory.connect("bench", u32::MAX, it))).await
    }

    /// Gives its position, and the seconds that it took.
    async fn import(&self) -> Result<(Position, f64)> {
        let (freight, began) = (&self.plan.freight, Instant::now());
        let stage = RunStage::announce(format_args!("importing {} entities", freight.total()));
        // A run that missed its start leaves only the import, which is slow to make again.
        // The cluster refuses this import if its one entry is anything else.
        let empty = ClusterStatus::take(self.cluster).await.head() <= Position(1);
        ensure!(empty, "the benchmark needs an empty cluster, and this one has been written to");
        let position = send_import(&self.inspectors().await?[0], freight).await?;
        self.unless_crashed(stage.wait_for(self.cluster, position)).await?;
        Ok((position, began.elapsed().as_secs_f64()))
    }

    async fn subscribe(&self, filters: Vec<KeyFilter>, after: Position) -> Result<Subscribers> {
        let factory = || self.callers(self.cluster);
        Subscribers::start(filters, after, self.plan, self.team, &self.stats, factory).await
    }

    /// Lets the cluster catch up, and the unknown outcomes be settled. The outer error is this
    /// machine's own, and ends its run.
    async fn settle(&self, generator: LoadGenerator) -> Result<Result<()>> {
        let stage = RunStage::announce("waiting for the cluster to catch up");
        let catch_up = async || self.team.once(self.catch_up(&stage)).await.flatten();
        let outcome = catch_up().await;
        self.stats.give_up_after(if outcome.is_ok() { SETTLING } else { Duration::ZERO });
        generator.finish().await?;
        Ok(if outcome.is_ok() { catch_up().await } else { outcome })
    }

    async fn catch_up(&self, stage: &RunStage) -> Result<()> {
        let head = ClusterStatus::take(self.cluster).await.head();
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
        RunStage::announce("reading back the final state, and comparing the stores");
        let end = self.team.once(async {
            let callers = self.inspectors().await?;
            final_reads::position(&callers[0]).await.context("finding the log's end")
        });
        let read = self.read_back(imported, end.await??, subscribers).await;
        let verified =
            self.team.once(async { final_reads::verify(&self.inspectors().await?[0]).await });
        read.and(verified.await?)
    }

    async fn read_back(
        &self,
        imported: Position,
        end: Position,
        subscribers: &mut Option<Subscribers>,
    ) -> Result<()> {
        let Self { plan, stats, team, sample, .. } = self;
        final_reads::read_back(plan, stats, team, *sample, &self.inspectors().await?, end).await?;
        if let Some(subscribers) = subscribers.take() {
            subscribers.finish(end).await?;
        }
        if plan.subscribers == 0 {
            // The checker still wants the log: nothing else shows where a regional ack went.
            let count = plan.regions().len() * team.mesh.machines();
            self.subscribe(slices(count as u64).collect(), imported).await?.finish(end).await?;
        }
        Ok(())
    }

    fn errors(&self, outcome: Result<()>) -> Vec<String> {
        let mut errors = self.local.map(|it| it.crashes()).unwrap_or_default();
        errors.extend(outcome.err().map(|error| format!("{error:#}")));
        match self.stats.unsettled() {
            0 => {}
            count => errors.push(format!("resending never settled {count} unknown outcomes")),
        }
        errors
    }

    /// The parts are decoded one at a time, since a histogram is far larger than its encoding.
    async fn add_up(&self, own: &MachineResults) -> Result<Measured> {
        let (mut sum, mut partial_samples) = (Measured::default(), Vec::new());
        let own = codec::encode(own);
        let parts = self.team.gather(own.clone()).await.unwrap_or_else(|error| {
            sum.errors.push(format!("these figures are only this machine's share: {error}"));
            vec![own]
        });
        for part in parts {
            let mut part: MachineResults = codec::decode(&part)?;
            sum.tally.add(&part.tally);
            sum.acks.extend(part.acks);
            sum.generator_cores += part.generator_cores;
            sum.outcomes_never_learned += part.outcomes_never_learned;
            part.errors.retain(|error| !sum.errors.contains(error));
            sum.errors.extend(part.errors);
            partial_samples.push(part.samples);
        }
        Ok(Measured { samples: sampler::join(partial_samples, self.cluster.nodes().len()), ..sum })
    }
}

/// Returns at the end of the load, with the cores that this process used during it.
async fn watch_load(stage: RunStage, began: Instant, duration: Duration) -> Result<f64> {
    let cpu_seconds = || Usage::of(std::process::id()).unwrap_or_default().cpu_seconds;
    tokio::time::sleep_until(began.into()).await;
    let used = cpu_seconds();
    stage.count_down(began, duration).await;
    Ok((cpu_seconds() - used) / began.elapsed().as_secs_f64())
}

fn unix_seconds(moment: Instant) -> f64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (now + moment.saturating_duration_since(Instant::now())).as_secs_f64()
}

/// Retries if a busy gateway times out. Importing the same recipe again is idempotent.
async fn send_import(caller: &RecordingClient, freight: &Freight) -> Result<Position> {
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
