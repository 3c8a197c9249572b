//! The steps of a run, from the import to the last read. Every machine takes them all, in order.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use meridian_admin::Survey;
use meridian_checker::{Sample, Spool};
use meridian_freight::Freight;
use meridian_model::api::{Call, Code, Reply};
use meridian_model::{Cluster, Position, codec};
use meridian_server::Usage;
use serde::{Deserialize, Serialize};

use super::caller::{Caller, Desk, Nearest};
use super::load::{Generator, Notes, Roster};
use super::monitor::{self, Glimpse, Monitor};
use super::progress::Stage;
use super::report::Measured;
use super::subscribers::Subscribers;
use super::tally::Tally;
use super::team::Team;
use super::workload::Plan;
use super::{closing, faults, onlookers};
use crate::local::{FaultKind, LocalCluster, Target};

/// How long a healthy cluster gets to settle the outcomes that are still unknown.
const SETTLING: Duration = Duration::from_secs(30);
const IMPORT_ATTEMPTS: u32 = 10;

pub(crate) struct Trial<'a> {
    pub plan: &'a Arc<Plan>,
    pub cluster: &'a Arc<Cluster>,
    pub local: Option<&'a LocalCluster>,
    pub team: &'a Team,
    pub spool: &'a Spool,
    pub nearest: Option<&'a Nearest>,
    pub sample: Sample,
    pub watched: bool,
    pub epoch: Instant,
    pub notes: Arc<Notes>,
}

/// What one machine measured.
#[derive(Serialize, Deserialize)]
struct Part {
    tally: Tally,
    acks: Vec<(Duration, Position)>,
    glimpses: Vec<Glimpse>,
    generator_cores: f64,
    errors: Vec<String>,
}

impl Trial<'_> {
    /// Once the load has run, trouble with the cluster no longer ends the run: it is listed in the
    /// report, and the record is still checked.
    pub(crate) async fn measure(&self, roster: Roster, at: Option<SystemTime>) -> Result<Measured> {
        let Self { plan, cluster, notes, team, .. } = self;
        let (imported, import_s) = team.once(self.import()).await??;

        Stage::announce(format_args!("connecting {} clients", roster.own.len()));
        // A token with prefixes costs more to enforce than the operator's, and is the usual kind.
        let kinds = ["shipment/", "container/", "slot/"].map(Into::into);
        let confined = self.local.map(|local| local.confined_to(&kinds)).transpose()?;
        let desk = || self.desk_at(confined.as_ref().unwrap_or(self.cluster));
        let generator = Generator::connect(plan, roster, notes, desk).await?;
        let mut subscribers = Some(self.subscribe(plan.subscribers, imported).await?);

        let began = team.start(at).await?;
        let began_unix_s = unix_seconds(began);
        notes.begin(began);
        generator.start(began);
        let (duration, monitor) = (plan.duration, Monitor::start(cluster, team, began));
        let stage = format!("offering the load for {duration:?}, from Unix time {began_unix_s:.3}");
        let watching = async {
            if self.watched {
                onlookers::watch(cluster, began, began + duration).await
            } else {
                Ok(())
            }
        };
        let (generator_cores, episodes, ()) = tokio::try_join!(
            watch_load(Stage::announce(stage), began, duration),
            faults::run(plan, cluster, self.local, began),
            watching
        )?;

        let mut outcome = self.settle(generator).await?;
        let glimpses = monitor.stop(team.once(async { Ok(began.elapsed()) }).await??).await;
        if outcome.is_ok() {
            outcome = self.close(imported, &mut subscribers).await?;
        }
        if let Some(subscribers) = subscribers {
            subscribers.abandon().await;
        }
        let (tally, acks) = notes.take();
        let part = Part { tally, acks, glimpses, generator_cores, errors: self.errors(outcome) };
        let machines = team.crew.machines();
        Ok(Measured { episodes, import_s, began_unix_s, machines, ..self.add_up(&part).await? })
    }

    fn desk(&self) -> Desk {
        self.desk_at(self.cluster)
    }

    fn desk_at(&self, cluster: &Arc<Cluster>) -> Desk {
        let wipes = self.plan.faults().filter(|fault| fault.kind == FaultKind::Wipe);
        let doomed = wipes.filter_map(|fault| match fault.lever().aim(self.cluster) {
            Ok(Target::Region(region)) => Some(region),
            _ => None,
        });
        Desk::new(cluster, self.nearest, self.spool, self.epoch, doomed.collect())
    }

    /// A caller in each of this machine's regions, for the calls that are not part of the load.
    async fn inspectors(&self) -> Result<Vec<Caller>> {
        let desk = self.desk();
        try_join_all(self.team.regions().map(|it| desk.connect("bench", u32::MAX, it))).await
    }

    /// Gives its position, and the seconds that it took.
    async fn import(&self) -> Result<(Position, f64)> {
        let (freight, began) = (&self.plan.freight, Instant::now());
        let stage = Stage::announce(format_args!("importing {} entities", freight.total()));
        let empty = Survey::take(self.cluster).await.head() == Position::ZERO;
        ensure!(empty, "the benchmark needs an empty cluster, and this one has been written to");
        let position = send_import(&self.inspectors().await?[0], freight).await?;
        self.unless_crashed(stage.wait_for(self.cluster, position)).await?;
        Ok((position, began.elapsed().as_secs_f64()))
    }

    async fn subscribe(&self, count: u64, after: Position) -> Result<Subscribers> {
        Subscribers::start(count, after, self.plan, self.team, &self.notes, || self.desk()).await
    }

    /// Lets the cluster catch up, and the unknown outcomes be settled. Here and in
    /// [`close`](Self::close), the outer error is the team's and the inner one the cluster's.
    async fn settle(&self, generator: Generator) -> Result<Result<()>> {
        let stage = Stage::announce("waiting for the cluster to catch up");
        let outcome = self.team.once(self.catch_up(&stage)).await?;
        self.notes.give_up_after(if outcome.is_ok() { SETTLING } else { Duration::ZERO });
        generator.finish().await?;
        if outcome.is_ok() { self.team.once(self.catch_up(&stage)).await } else { Ok(outcome) }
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

    async fn close(
        &self,
        imported: Position,
        subscribers: &mut Option<Subscribers>,
    ) -> Result<Result<()>> {
        Stage::announce("reading back the final state, and comparing the stores");
        let end = self.team.once(async {
            closing::position(&self.inspectors().await?[0]).await.context("finding the log's end")
        });
        let read = match end.await? {
            Ok(end) => self.read_back(imported, end, subscribers).await,
            Err(error) => return Ok(Err(error)),
        };
        let verified =
            self.team.once(async { closing::verify(&self.inspectors().await?[0]).await });
        Ok(read.and(verified.await?))
    }

    async fn read_back(
        &self,
        imported: Position,
        end: Position,
        subscribers: &mut Option<Subscribers>,
    ) -> Result<()> {
        let Self { plan, notes, team, sample, .. } = self;
        closing::read_back(plan, notes, team, *sample, &self.inspectors().await?, end).await?;
        if let Some(subscribers) = subscribers.take() {
            subscribers.finish(end).await?;
        }
        if plan.subscribers == 0 {
            // The checker still wants the log: nothing else shows where a regional ack went.
            let count = plan.regions().len() * team.crew.machines();
            self.subscribe(count as u64, imported).await?.finish(end).await?;
        }
        Ok(())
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

    /// The parts are decoded one at a time, since a histogram is far larger than its encoding.
    async fn add_up(&self, own: &Part) -> Result<Measured> {
        let (mut sum, mut glimpses) = (Measured::default(), Vec::new());
        for part in self.team.gather(codec::encode(own)).await? {
            let mut part: Part = codec::decode(&part)?;
            sum.tally.add(&part.tally);
            sum.acks.extend(part.acks);
            sum.generator_cores += part.generator_cores;
            part.errors.retain(|error| !sum.errors.contains(error));
            sum.errors.extend(part.errors);
            glimpses.push(part.glimpses);
        }
        Ok(Measured { sweeps: monitor::join(glimpses, self.cluster.nodes().len()), ..sum })
    }
}

/// Returns at the end of the load, with the cores that this process used during it.
async fn watch_load(stage: Stage, began: Instant, duration: Duration) -> Result<f64> {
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
