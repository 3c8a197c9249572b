//! Starts a process for each node of a layout, and stops them all when dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use meridian_admin::{ClusterStatus, POLL, bootstrap};
use meridian_api::trust::{Authority, Quota, Rights, Secrets};
use meridian_model::cluster::{ClusterFile, Membership, NodeConfig};
use meridian_model::{Cluster, Credentials, Key, Peer, Region};
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;

use super::machine::Machine;
use super::process::NodeProcess;
use super::relay::{Direction, RelayRoute, WanRelay};
use super::{FaultKind, InjectedFault, folder_copy, nodes_of};
use crate::lock;

/// The demo's regions. [`LocalOptions::new`] has their round trips.
pub const REGIONS: [&str; 3] = ["east", "central", "west"];
pub(crate) const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How many nodes one run may add.
const MOST_NEWCOMERS: usize = 256;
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
    /// Nodes that have no address yet take three ports each, counting from this loopback address.
    /// Without it, they take any ports of 127.0.0.1.
    pub first_address: Option<SocketAddrV4>,
}

impl LocalOptions {
    /// With the demo's network.
    pub fn new(binary: impl Into<PathBuf>, dir: &Path) -> Self {
        let (binary, dir) = (binary.into(), dir.into());
        let round_trips = [40, 120, 80].map(Duration::from_millis).into();
        Self { binary, dir, round_trips, relay_within_regions: true, seed: 0, first_address: None }
    }

    pub(super) fn cluster_file(&self) -> PathBuf {
        self.dir.join("cluster.toml")
    }
}

pub struct LocalCluster {
    cluster: Arc<Cluster>,
    file: PathBuf,
    options: LocalOptions,
    latest: Mutex<Arc<Cluster>>,
    /// By node. Those past the latest configuration's are empty, as are those removed in an earlier run.
    machines: Box<[OnceLock<Machine>]>,
    /// By name, for nodes that are about to be added.
    provided: Mutex<BTreeMap<String, Machine>>,
    state: Mutex<FaultState>,
    /// Held while a fault starts or ends, so that they do so one at a time.
    pub(crate) fault_lock: tokio::sync::Mutex<()>,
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
        let all: Vec<usize> = local.cluster.present_nodes().collect();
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

    /// As it was when this run began.
    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    /// As of the last [`LocalCluster::status`].
    pub fn latest(&self) -> Arc<Cluster> {
        Arc::clone(&lock(&self.latest))
    }

    /// Gives a node that is about to be added a machine, as far from the others as its region is.
    pub fn provide(&self, wanted: &NodeConfig) -> Result<NodeConfig> {
        let (regions, mut node) = (&self.cluster.file().regions, wanted.clone());
        node.cores = node.cores.or(self.cluster.nodes()[0].cores);
        let number = self.latest().nodes().len() + lock(&self.provided).len();
        let machine = Machine::reserve(&mut node, number, regions, &self.options)?;
        ensure!(
            wanted.api.is_empty() || (&node.api, &node.peer) == (&wanted.api, &wanted.peer),
            "a demo's new node needs a loopback address, and two free ports in a row"
        );
        let seed = self.own_nodes().into_iter().find(|node| self.is_running(*node));
        let (latest, mut provided) = (self.latest(), lock(&self.provided));
        let count = latest.nodes().len() + provided.len();
        ensure!(count < self.machines.len(), "this demo can add no more nodes; run it again");
        for other in self.machines.iter().filter_map(OnceLock::get).chain(provided.values()) {
            other.admit(&machine, regions, &self.options)?;
            machine.admit(other, regions, &self.options)?;
        }
        // Healing a fault may start it before `start_newcomer` does.
        lock(&machine.process).join = seed.map(|seed| latest.nodes()[seed].api.clone());
        provided.insert(node.name.clone(), machine);
        Ok(node)
    }

    /// Starts a node that has been [provided](Self::provide) and added, unless somebody else has.
    pub async fn start_newcomer(&self, node: usize) -> Result<()> {
        let status = self.status().await;
        let seed = status.answers().find(|(_, answer)| answer.is_ok());
        let seed = seed.context("no node answers")?.0.api.clone();
        if status.nodes[node].is_ok() || self.machines[node].get().is_none() {
            return Ok(());
        }
        self.process(node).join = Some(seed);
        self.each(&[node], |_, process| process.start()).await
    }

    pub(super) fn take_up(&self, cluster: &Arc<Cluster>) {
        let mut latest = lock(&self.latest);
        if cluster.version() > latest.version() {
            for (node, slot) in cluster.nodes().iter().zip(&self.machines) {
                let provided = lock(&self.provided).remove(&node.name);
                provided.into_iter().for_each(|machine| drop(slot.set(machine)));
            }
            *latest = Arc::clone(cluster);
        }
    }

    /// The nodes that it has a machine for, and that have not been removed.
    pub(crate) fn own_nodes(&self) -> Vec<usize> {
        self.latest().present_nodes().filter(|node| self.machines[*node].get().is_some()).collect()
    }

    fn machine(&self, node: usize) -> &Machine {
        self.machines[node].get().expect("it is one of this cluster's own nodes")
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
        Ok(Arc::new(secure((*self.latest()).clone(), &Secrets::beside(&self.file))?))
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
        let status = ClusterStatus::take_of(&self.latest(), |node| self.is_running(node)).await;
        self.take_up(&status.cluster);
        status
    }

    /// Learns the latest configuration, at less cost to the nodes than a status.
    pub async fn follow(&self) -> Result<Arc<Cluster>> {
        self.take_up(&Arc::new(meridian_admin::follow(&*self.as_operator()?).await));
        Ok(self.latest())
    }

    /// Waits until nothing is wrong.
    pub async fn wait_until_ready(&self) -> Result<ClusterStatus> {
        self.wait_for(ClusterStatus::is_healthy).await
    }

    /// A sentence for each node that has ended though no fault killed it. That is always a bug.
    pub fn crashes(&self) -> Vec<String> {
        let cluster = self.latest();
        let members =
            self.own_nodes().into_iter().filter(|it| cluster.membership(*it) == Membership::Member);
        let nodes = members.map(|at| (at, &cluster.nodes()[at]));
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
        let file = options.cluster_file();
        let config_hash = Cluster::new(layout.clone())?.config_hash();
        if let Ok(text) = fs::read_to_string(&file) {
            let same =
                Cluster::parse(&text).is_ok_and(|before| before.config_hash() == config_hash);
            ensure!(same, "{} holds another cluster; use an empty folder", dir.display());
        }

        let changed = last_saved_configuration(dir)?;
        layout = changed.as_ref().map_or(layout, |changed| changed.file().clone());
        let slots = 0..layout.nodes.len() + MOST_NEWCOMERS;
        let mut machines: Box<[_]> = slots.map(|_| OnceLock::new()).collect();
        for (at, node) in layout.nodes.iter_mut().enumerate() {
            if changed.as_ref().is_none_or(|it| it.membership(at) != Membership::Removed) {
                machines[at] = Machine::reserve(node, at, &layout.regions, options)?.into();
            }
        }
        let all = || machines.iter().filter_map(OnceLock::get);
        for machine in all() {
            all().try_for_each(|dialler| machine.admit(dialler, &layout.regions, options))?;
        }
        let cluster = match changed {
            Some(changed) => {
                ensure!(layout == *changed.file(), "a port that this cluster needs is now in use");
                changed
            }
            None => {
                let first = Cluster::new(layout)?;
                meridian_server::write_durably(&file, first.to_toml().as_bytes())?;
                first
            }
        };
        let cluster = Arc::new(secure(cluster, &Secrets::beside(&file))?);
        let rng = Pcg64Mcg::seed_from_u64(options.seed);
        let state =
            FaultState { faults: Vec::new(), injected: 0, held: BTreeSet::new(), rng }.into();
        let fault_lock = tokio::sync::Mutex::new(());
        let (latest, provided, options) =
            (cluster.clone().into(), Mutex::default(), options.clone());
        Ok(Self {
            cluster,
            file,
            options,
            latest,
            machines,
            provided,
            state,
            fault_lock,
            _lock: lock,
        })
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
        lock(&self.machine(node).process)
    }

    /// Does blocking work on the processes of these nodes, all at once.
    pub(crate) async fn each(
        &self,
        nodes: &[usize],
        work: impl Fn(usize, &mut NodeProcess) -> Result<()> + Clone + Send + 'static,
    ) -> Result<()> {
        let start = |&node: &usize| {
            let (process, work) = (Arc::clone(&self.machine(node).process), work.clone());
            tokio::task::spawn_blocking(move || work(node, &mut lock(&process)))
        };
        let jobs: Vec<_> = nodes.iter().map(start).collect();
        join_all(jobs).await.into_iter().try_for_each(|job| job?)
    }

    /// A way from a client in one region to the gateway of a node in another. It is delayed and cut
    /// just as the way from the region's first node is.
    pub(crate) fn relay_for_clients(&self, from: Region, node: usize) -> Result<WanRelay> {
        let dialler = nodes_of(&self.cluster, from).into_iter().next().context("it has no node")?;
        let route =
            lock(&self.machine(node).relay.routes).get(&self.machine(dialler).name).cloned();
        let gateway = self.cluster.nodes()[node].api.parse()?;
        Ok(WanRelay::for_clients(gateway, route.context("no relay lies between those regions")?)?)
    }

    /// The relay routes that carry traffic from the first node of each pair to the second: one for
    /// each node that may dial. For `bar_in` and `bar_out`, both directions of the first node's
    /// connections.
    pub(crate) fn routes(
        &self,
        kind: FaultKind,
        pairs: &[(usize, usize)],
    ) -> impl Iterator<Item = (Arc<RelayRoute>, Direction)> {
        let directions = pairs.iter().flat_map(move |&(from, to)| {
            let (dialler, host) = if kind.bars() { (from, to) } else { (to, from) };
            [(from, to, Direction::FromDialler), (dialler, host, Direction::ToDialler)]
        });
        directions.filter_map(|(dialler, host, direction)| {
            let routes = lock(&self.machine(host).relay.routes);
            Some((Arc::clone(routes.get(&self.machine(dialler).name)?), direction))
        })
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // All at once; each is then waited for as it drops.
        self.machines.iter().filter_map(OnceLock::get).for_each(|it| lock(&it.process).kill());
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

/// `None` if the cluster in this folder has never changed.
fn last_saved_configuration(dir: &Path) -> Result<Option<Cluster>> {
    let folders = fs::read_dir(dir)?.flatten().map(|entry| entry.path()).filter(|it| it.is_dir());
    let saved = folders.filter_map(|folder| meridian_server::saved_configuration(&folder).ok()?);
    Ok(saved.max_by_key(Cluster::version))
}
