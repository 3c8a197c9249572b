//! The load machines of one run, and which of them does what.
//!
//! Each offers the part of the one schedule that falls to its clients, watches some of the nodes,
//! and checks a part of the answers. The first also does whatever must be done once. A run on one
//! machine is a team of one.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use meridian_checker::{EntitySample, Mesh};
use meridian_model::{Cluster, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;

use super::progress::RunStage;
use super::workload::RunPlan;

/// Between agreeing on the start and starting, for the message to reach the furthest machine.
const NOTICE: Duration = Duration::from_secs(1);

/// How this machine finds the others.
#[derive(Clone, Debug, Default)]
pub enum Rendezvous {
    #[default]
    Alone,
    /// It is the first of so many, and the others join it at this address.
    Lead {
        address: String,
        machines: usize,
    },
    Join {
        address: String,
    },
}

pub(crate) struct Team {
    pub mesh: Arc<Mesh>,
    /// For each region, the machines that load it.
    members: Vec<Vec<usize>>,
}

impl Team {
    /// Given a `region`, this machine loads and watches no other.
    pub(crate) async fn form(
        rendezvous: Rendezvous,
        region: Option<&str>,
        plan: &RunPlan,
        cluster: &Cluster,
        sample: EntitySample,
    ) -> Result<Self> {
        let place = |name| cluster.region_named(name).with_context(|| format!("no region {name}"));
        let region = region.map(place).transpose()?.map(|region| region.index());
        let mesh = Arc::new(spawn_blocking(move || assemble(rendezvous)).await??);
        let team = Self { mesh, members: Vec::new() };

        let RunPlan { workload, scale, data_scale, duration, .. } = plan;
        let run = format!("{:?}", (workload, scale, data_scale, duration, cluster.id(), sample));
        let run = codec::fingerprint(&(run, cluster.nodes().len()));
        let all = team.gather((run, region)).await?;
        ensure!(
            all.iter().all(|(theirs, _)| *theirs == run),
            "every machine must be given the same cluster, workload, scales, duration and share"
        );
        let members = cluster.regions().map(|region| {
            let loads = |machine: &usize| all[*machine].1.is_none_or(|it| it == region.index());
            let machines: Vec<usize> = (0..all.len()).filter(loads).collect();
            ensure!(!machines.is_empty(), "no machine loads {}", cluster.region_name(region));
            Ok(machines)
        });
        Ok(Self { members: members.collect::<Result<_>>()?, ..team })
    }

    pub(crate) fn is_first(&self) -> bool {
        self.mesh.number() == 0
    }

    /// Those that this machine loads.
    pub(crate) fn regions(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|region| self.members[*region].contains(&self.mesh.number()))
    }

    /// Whether a region's `nth` client, subscriber or node falls to this machine.
    pub(crate) fn has(&self, region: usize, nth: usize) -> bool {
        let machines = &self.members[region];
        // The round robin starts at a different machine in each region, in case there are few
        // items.
        machines[(nth + region) % machines.len()] == self.mesh.number()
    }

    /// A barrier: waits for all the machines, and returns the value that each gave.
    pub(crate) async fn gather<T>(&self, own: T) -> Result<Vec<T>>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        let mesh = Arc::clone(&self.mesh);
        Ok(spawn_blocking(move || mesh.gather(&own)).await??)
    }

    /// Only the first machine does `step`, and all learn what came of it. The outer error is the
    /// team's own, after which it can take no more steps.
    pub(crate) async fn once<T>(&self, step: impl Future<Output = Result<T>>) -> Result<Result<T>>
    where
        T: Serialize + DeserializeOwned + Send + 'static,
    {
        self.gather(()).await?;
        let done = if self.is_first() { Some(step.await) } else { None };
        let done = done.map(|done| done.map_err(|error| format!("{error:#}")));
        let first = self.gather(done).await?.swap_remove(0);
        Ok(first.context("the first machine missed a step")?.map_err(|error| anyhow!(error)))
    }

    /// Once all are ready, the same moment on every machine: soon, or else `at` by the first
    /// machine's calendar.
    pub(crate) async fn start(&self, at: Option<SystemTime>) -> Result<Instant> {
        let mesh = Arc::clone(&self.mesh);
        let zero = spawn_blocking(move || mesh.common_moment()).await??;
        let notice = if self.mesh.machines() > 1 { NOTICE } else { NOTICE / 10 };
        let after = self.once(async {
            let wait = at.map_or(Ok(notice), |at| at.duration_since(SystemTime::now()));
            let wait = wait.ok().filter(|wait| *wait >= notice);
            Ok(zero.elapsed() + wait.context("the run was not ready by its --start-at")?)
        });
        Ok(zero + after.await??)
    }
}

fn assemble(rendezvous: Rendezvous) -> Result<Mesh> {
    Ok(match rendezvous {
        Rendezvous::Alone => Mesh::alone(),
        Rendezvous::Lead { address, machines } => {
            let listener = TcpListener::bind(&address);
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            let (others, address) = (machines.saturating_sub(1), listener.local_addr()?);
            RunStage::announce(format_args!(
                "waiting for {others} more machines to join {address}"
            ));
            Mesh::lead(&listener, machines)?
        }
        Rendezvous::Join { address } => {
            RunStage::announce(format_args!("joining {address}"));
            Mesh::join(&address).with_context(|| format!("cannot join {address}"))?
        }
    })
}
