//! Starts a process for each node of a layout, and stops them all when dropped.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use meridian_admin::{ClusterStatus, POLL, bootstrap};
use meridian_api::trust::{Authority, Quota, Rights, Secrets};
use meridian_model::cluster::{ClusterFile, NodeConfig};
use meridian_model::{Cluster, Credentials, Key, Peer};
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;

use super::port::Port;
use super::process::NodeProcess;
use super::relay::{Direction, RelayRoute, WanRelay};
use super::{FaultKind, InjectedFault, folder_copy};
use crate::lock;

/// The demo's regions. [`LocalOptions::new`] has their round trips.
pub const REGIONS: [&str; 3] = ["east", "central", "west"];
pub(crate) const START_TIMEOUT: Duration = Duration::from_secs(120);
const TOKEN_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3_600);

#[derive(Clone, Debug)]
pub struct LocalOptions {
    /// The `meridian` binary.
    pub binary: PathBuf,
    /// It gets `cluster.toml`, and a folder and a log for each node.
    pub dir: PathBuf,
    /// One for each pair of regions: first-second, first-third, ..., second-third, ...
    pub round_trips: Vec<Duration>,
    /// Relay the traffic inside a region too. Only then can a fault come between two of its nodes,
    /// but every local hop costs a little more.
    pub relay_within_regions: bool,
    /// For the target `any`.
    pub seed: u64,
}

impl LocalOptions {
    /// With the demo's network.
    pub fn new(binary: impl Into<PathBuf>, dir: &Path) -> Self {
        let (binary, dir) = (binary.into(), dir.into());
        let round_trips = [40, 120, 80].map(Duration::from_millis).into();
        Self { binary, dir, round_trips, relay_within_regions: true, seed: 0 }
    }
}

pub struct LocalCluster {
    cluster: Arc<Cluster>,
    file: PathBuf,
    processes: Vec<Arc<Mutex<NodeProcess>>>,
    relays: Vec<WanRelay>,
    state: Mutex<FaultState>,
    /// Held while a fault starts or ends, so that they do so one at a time.
    pub(crate) fault_lock: tokio::sync::Mutex<()>,
    _ports: Vec<Port>,
    _lock: File,
}

pub(crate) struct FaultState {
    pub(crate) faults: Vec<InjectedFault>,
    pub(crate) injected: u64,
    /// The stores that were last told to hold.
    pub(crate) held: BTreeSet<Peer>,
    pub(crate) rng: Pcg64Mcg,
}

impl LocalCluster {
    /// Returns once the cluster is bootstrapped and nothing is wrong with it. It fills in the layout's
    /// addresses, keeping any that are free. Given the layout that a folder holds, it resumes.
    /// A secured layout is given its secrets, and [`LocalCluster::cluster`] the operator's token.
    pub async fn start(layout: ClusterFile, options: LocalOptions) -> Result<Self> {
        meridian_server::raise_open_file_limit();
        let local = Self::prepare(layout, &options)?;
        // Nobody has used a cluster whose bootstrap was interrupted, so it is begun again.
        let unfinished = options.dir.join("founding");
        let all: Vec<usize> = (0..local.processes.len()).collect();
        if unfinished.exists() {
            local.each(&all, |_, process| Ok(folder_copy::remove(&process.dir)?)).await?;
        }
        if all.iter().all(|node| !local.process(*node).dir.exists()) {
            meridian_server::write_durably(&unfinished, b"")?;
        }
        local.each(&all, |_, process| process.start()).await?;
        if unfinished.exists() {
            bootstrap(&local.wait_for(ClusterStatus::is_complete).await?).await?;
        }
        local.wait_until_ready().await?;
        if unfinished.exists() {
            fs::remove_file(unfinished)?;
            File::open(&options.dir)?.sync_all()?;
        }
        Ok(local)
    }

    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    /// The cluster as an application has it: if it is secured, with a token for only these keys.
    /// Its holder is the operator, so that both see the same request ids.
    pub fn confined_to(&self, prefixes: &[Key]) -> Result<Arc<Cluster>> {
        let cluster = (*self.cluster).clone();
        let credentials = self.token(Authority::OPERATOR, prefixes, Quota::default())?;
        Ok(Arc::new(credentials.into_iter().fold(cluster, Cluster::with_credentials)))
    }

    /// A token that may read and write these keys. `None` if the cluster is not secured.
    pub fn token(
        &self,
        holder: &str,
        prefixes: &[Key],
        quota: Quota,
    ) -> Result<Option<Credentials>> {
        let Some(operator) = self.cluster.credentials() else { return Ok(None) };
        let rights = Rights { read: prefixes.into(), write: prefixes.into(), ..Rights::default() };
        let (secrets, expires) = (Secrets::beside(&self.file), SystemTime::now() + TOKEN_LIFETIME);
        let token =
            Authority::open(&self.cluster, &secrets)?.token(holder, rights, quota, expires)?;
        Ok(Some(Credentials { token, ..operator.clone() }))
    }

    /// With the secrets as they are now, since they may have been replaced while it ran.
    pub(crate) fn as_operator(&self) -> Result<Arc<Cluster>> {
        Ok(Arc::new(secure((*self.cluster).clone(), &Secrets::beside(&self.file))?))
    }

    pub fn cluster_file(&self) -> &Path {
        &self.file
    }

    /// `None` while a fault has the node killed.
    pub fn process_id(&self, node: usize) -> Option<u32> {
        self.process(node).id()
    }

    /// Leaves out the nodes that a fault has killed or paused.
    pub async fn status(&self) -> ClusterStatus {
        ClusterStatus::take_of(&self.cluster, |node| self.is_running(node)).await
    }

    /// Waits until nothing is wrong.
    pub async fn wait_until_ready(&self) -> Result<ClusterStatus> {
        self.wait_for(ClusterStatus::is_healthy).await
    }

    /// A sentence for each node that has ended though no fault killed it. That is always a bug.
    pub fn crashes(&self) -> Vec<String> {
        let nodes = self.cluster.nodes().iter().enumerate();
        let crashes = nodes.filter(|(at, _)| self.is_running(*at)).filter_map(|(at, node)| {
            Some(format!("{} stopped by itself:\n{}", node.name, self.process(at).log_tail()?))
        });
        // A node that is being restarted from an old disk is dead for a moment, on purpose.
        self.fault_lock.try_lock().map(|_guard| crashes.collect()).unwrap_or_default()
    }

    fn prepare(mut layout: ClusterFile, options: &LocalOptions) -> Result<Self> {
        let dir = &options.dir;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let lock = File::create(dir.join("lock"))?;
        ensure!(lock.try_lock().is_ok(), "a cluster is already running in {}", dir.display());
        let file = dir.join("cluster.toml");
        let config_hash = Cluster::new(layout.clone())?.config_hash();
        if let Ok(text) = fs::read_to_string(&file) {
            let same =
                Cluster::parse(&text).is_ok_and(|before| before.config_hash() == config_hash);
            ensure!(same, "{} holds another cluster; use an empty folder", dir.display());
        }

        let (mut ports, mut relays) = (Vec::new(), Vec::new());
        for index in 0..layout.nodes.len() {
            let (api, peer) = (Port::reserve(&layout.nodes[index].api)?, Port::reserve("")?);
            let mut routes = crate::local::relay::RelayRoutes::new();
            let mut relayed = BTreeSet::new();
            for dialler in &layout.nodes {
                if let Some(trip) = round_trip(&layout, options, dialler, &layout.nodes[index])? {
                    routes.insert(dialler.name.clone(), RelayRoute::new(trip));
                    relayed.insert(dialler.region.clone());
                }
            }
            let relay = WanRelay::start(peer.address, routes)?;
            let node = &mut layout.nodes[index];
            (node.api, node.peer) = (api.address.to_string(), peer.address.to_string());
            node.via = relayed.into_iter().map(|from| (from, relay.address.to_string())).collect();
            ports.extend([api, peer]);
            relays.push(relay);
        }

        let cluster = Arc::new(secure(Cluster::new(layout)?, &Secrets::beside(&file))?);
        meridian_server::write_durably(&file, cluster.to_toml().as_bytes())?;
        let process = |node: &NodeConfig| NodeProcess::new(&options.binary, &file, &node.name);
        let processes = cluster.nodes().iter().map(|node| Arc::new(process(node).into())).collect();
        let rng = Pcg64Mcg::seed_from_u64(options.seed);
        let state =
            FaultState { faults: Vec::new(), injected: 0, held: BTreeSet::new(), rng }.into();
        let fault_lock = tokio::sync::Mutex::new(());
        Ok(Self { cluster, file, processes, relays, state, fault_lock, _ports: ports, _lock: lock })
    }

    /// Polls the cluster until it is `done`, and gives up at once if a node crashes.
    pub async fn wait_for(&self, done: impl Fn(&ClusterStatus) -> bool) -> Result<ClusterStatus> {
        let started = Instant::now();
        loop {
            let status = self.status().await;
            if done(&status) {
                return Ok(status);
            }
            if let Some(crash) = self.crashes().first() {
                bail!("{crash}");
            }
            status.give_up_after(started, START_TIMEOUT)?;
            tokio::time::sleep(POLL).await;
        }
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, FaultState> {
        lock(&self.state)
    }

    pub(crate) fn process(&self, node: usize) -> MutexGuard<'_, NodeProcess> {
        lock(&self.processes[node])
    }

    /// Does blocking work on the processes of these nodes, all at once.
    pub(crate) async fn each(
        &self,
        nodes: &[usize],
        work: impl Fn(usize, &mut NodeProcess) -> Result<()> + Clone + Send + 'static,
    ) -> Result<()> {
        let start = |&node: &usize| {
            let (process, work) = (Arc::clone(&self.processes[node]), work.clone());
            tokio::task::spawn_blocking(move || work(node, &mut lock(&process)))
        };
        let jobs: Vec<_> = nodes.iter().map(start).collect();
        join_all(jobs).await.into_iter().try_for_each(|job| job?)
    }

    /// The relay routes that carry traffic from the first node of each pair to the second: one for
    /// each node that may dial. For `bar_in` and `bar_out`, both directions of the first node's
    /// connections.
    pub(crate) fn routes(
        &self,
        kind: FaultKind,
        pairs: &[(usize, usize)],
    ) -> impl Iterator<Item = (&RelayRoute, Direction)> {
        let directions = pairs.iter().flat_map(move |&(from, to)| {
            let (dialler, host) = if kind.bars() { (from, to) } else { (to, from) };
            [(from, to, Direction::FromDialler), (dialler, host, Direction::ToDialler)]
        });
        directions.filter_map(|(dialler, host, direction)| {
            Some((&**self.relays[host].routes.get(&self.cluster.nodes()[dialler].name)?, direction))
        })
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // All at once; each is then waited for as it drops.
        (0..self.processes.len()).for_each(|node| self.process(node).kill());
    }
}

fn secure(cluster: Cluster, secrets: &Secrets) -> Result<Cluster> {
    if !cluster.is_secure() {
        return Ok(cluster);
    } else if !secrets.roots().exists() {
        Authority::create(&cluster, secrets)?;
    }
    Ok(cluster.with_credentials(secrets.credentials(None)?))
}

/// `None` if the two nodes talk with no relay.
fn round_trip(
    layout: &ClusterFile,
    options: &LocalOptions,
    a: &NodeConfig,
    b: &NodeConfig,
) -> Result<Option<Duration>> {
    if a.region == b.region {
        return Ok(options.relay_within_regions.then_some(Duration::ZERO));
    }
    let regions = &layout.regions;
    let pairs = (regions.iter().enumerate())
        .flat_map(|(at, first)| regions[at + 1..].iter().map(move |second| [first, second]));
    let trip = pairs
        .zip(&options.round_trips)
        .find(|(pair, _)| pair.contains(&&a.region) && pair.contains(&&b.region))
        .with_context(|| format!("no round trip is given for {}-{}", a.region, b.region))?;
    Ok(Some(*trip.1))
}
