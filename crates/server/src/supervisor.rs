//! Starts and stops a node's roles, as its configuration changes. The others run on undisturbed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use meridian_api::trust::Keyring;
use meridian_model::cluster::{Membership, RoleName, Version};
use meridian_model::{Cluster, LogPoint, Peer};
use meridian_protocol::Input;
use meridian_steward::{Impasse, SpentReplicas};
use meridian_storage::space::{SpaceLevel, is_full};
use meridian_storage::volume::open_file_limit;
use meridian_stores::Recipes;
use meridian_stores::postgres::PgShard;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::{JoinError, JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout_at};

use crate::admin::Admin;
use crate::client_port::ClientPort;
use crate::folder::NodeFolder;
use crate::folder::configuration::Leftovers;
use crate::host::{NodeClock, RoleHost, Throttle};
use crate::inbox::InboxItem;
use crate::metrics::Metrics;
use crate::resources::log_pool::LogPool;
use crate::resources::{NodeResources, memory_share};
use crate::transport::{NodeLayout, Transport};

/// After this the node goes on hearing of changes, while a role closes.
const CLOSING_PATIENCE: Duration = Duration::from_secs(1);
/// After this `status` names the role.
const SLOW_CLOSING: Duration = Duration::from_secs(10);

/// What a node is started with.
pub(crate) struct NodeParts {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) index: usize,
    pub(crate) cores: usize,
    pub(crate) keyring: Option<Arc<Keyring>>,
    pub(crate) folder: Arc<NodeFolder>,
    pub(crate) clients: TcpListener,
    pub(crate) version: &'static str,
}

/// The node's number is its place in the list of nodes, and the cluster's list is in another order than
/// the file's. It has saved the cluster's, and takes its number from that when it is next started.
#[derive(Debug, thiserror::Error)]
#[error("this node was started from a list of nodes in another order than its cluster's")]
pub struct Renumbered;

pub(crate) struct Supervisor {
    pub(crate) admin: Arc<Admin>,
    pub(crate) clock: NodeClock,
    pub(crate) folder: Arc<NodeFolder>,
    /// False while there is no room to save the configuration that the node has adopted, or a role that it
    /// has lost is still closing.
    pub(crate) is_saved: bool,
    pub(crate) spent_replicas: SpentReplicas,
    leftovers: Leftovers,
    deletions: BTreeMap<RoleName, JoinHandle<()>>,
    /// The leftovers that have been logged as impossible to rename.
    immovable: BTreeSet<RoleName>,
    cores: usize,
    recipes: Recipes,
    background: Handle,
    digests: Arc<Throttle>,
    log_pool: Arc<LogPool>,
    running: BTreeMap<Peer, JoinHandle<()>>,
    /// Roles that have been retired, and still have their folders open. With when they were retired.
    closing: Vec<(Peer, JoinHandle<()>, Instant)>,
    /// Replicas that are not started, since the node began without its configuration and with another
    /// lane's folder.
    held_back: BTreeSet<Peer>,
    clients: ClientPort,
}

impl Supervisor {
    /// Call it on the main executor's runtime.
    pub(crate) fn start(
        NodeParts { cluster, index, cores, keyring, folder, clients, version }: NodeParts,
        console: Router,
        recipes: &Recipes,
        background: &Handle,
    ) -> Result<Self> {
        let (metrics, resources) = (Metrics::default(), resources(&cluster, index, cores, &folder));
        let clock = NodeClock::start(&cluster, cluster.region_of(index));
        let leftovers = folder.leftovers(&cluster, index, &[]);
        let is_misplaced = |role: &Peer| folder.has_another_lane_of(&cluster, *role);
        let held_back = cluster.hosted_by(index).filter(is_misplaced).collect();
        let transport = Transport::new(cluster, index, keyring, resources.queues(), &metrics);
        let mut supervisor = Self {
            admin: Admin::new(index, version, transport, metrics, &folder),
            clock,
            folder,
            is_saved: true,
            spent_replicas: SpentReplicas::default(),
            leftovers,
            deletions: BTreeMap::new(),
            immovable: BTreeSet::new(),
            cores,
            recipes: recipes.clone(),
            background: background.clone(),
            digests: Throttle::new(cores.div_ceil(2)),
            log_pool: Arc::new(resources.log_pool()),
            running: BTreeMap::new(),
            closing: Vec::new(),
            held_back,
            clients: ClientPort::new(clients, console)?,
        };
        supervisor.start_roles(&resources)?;
        Ok(supervisor)
    }

    /// A new role starts only once the configuration is saved, so that a restart finds its folder owned.
    pub(crate) async fn adopt(&mut self, cluster: Arc<Cluster>) -> Result<()> {
        let (admin, folder) = (Arc::clone(&self.admin), Arc::clone(&self.folder));
        if cluster.version() <= admin.cluster().version() {
            return Ok(());
        }
        cluster.editions().check_build()?;
        let name = admin.cluster().nodes()[admin.index].name.clone();
        let is_from_file = admin.cluster().version() == Version::default();
        let index = cluster.node_named(&name).filter(|it| *it == admin.index || is_from_file);
        let index = index.with_context(|| {
            format!(
                "the cluster has been restored to a time before {name} was added; add it again, \
                 with an empty folder"
            )
        })?;
        let cluster = Arc::new(admin.cluster().updated_to(Arc::unwrap_or_clone(cluster)));
        if index != admin.index {
            self.leave_folder_to(cluster, index).await?;
            return Err(Renumbered.into());
        }
        let resources = resources(&cluster, admin.index, self.cores, &folder);
        let before = admin.transport.configure(Arc::clone(&cluster), resources.queues().inbox);
        let after = admin.layout();
        let goes_on = |role: &Peer| {
            let inboxes = before.inboxes.get(role).zip(after.inboxes.get(role));
            inboxes.is_some_and(|(old, new)| Arc::ptr_eq(old, new))
        };
        for (role, inbox) in &before.inboxes {
            if goes_on(role) {
                inbox.put(InboxItem::Input(Input::Configured(Arc::clone(&cluster))));
            } else {
                inbox.retire();
            }
        }
        let retired = self.running.extract_if(.., |role, _| !goes_on(role));
        let now = Instant::now();
        for (role, mut task) in Vec::from_iter(retired) {
            match timeout_at(now + CLOSING_PATIENCE, &mut task).await {
                Ok(ended) => note_stopped(role, ended)?,
                Err(_) => self.closing.push((role, task, now)),
            }
        }
        self.save().await
    }

    /// Stops every role, and makes the folder fit for a start by `cluster`, as the node at `index`.
    async fn leave_folder_to(&mut self, cluster: Arc<Cluster>, index: usize) -> Result<()> {
        self.admin.layout().inboxes.values().for_each(|inbox| inbox.retire());
        for task in std::mem::take(&mut self.running).into_values() {
            task.await?;
        }
        let folder = Arc::clone(&self.folder);
        let prepare = move || {
            for role in cluster.hosted_by(index) {
                if folder.has_another_lane_of(&cluster, role) {
                    folder.discard(role.into())?;
                }
            }
            folder.space.retry_until_space(|| folder.save_configuration(&cluster, index))
        };
        spawn_blocking(prepare).await?.context("cannot take the cluster's list of nodes")
    }

    /// Tries once to save the adopted configuration. If there is room, it starts the new roles.
    pub(crate) async fn save(&mut self) -> Result<()> {
        for (role, task, _) in Vec::from_iter(self.closing.extract_if(.., |it| it.1.is_finished()))
        {
            note_stopped(role, task.await)?;
        }
        if !self.closing.is_empty() {
            self.is_saved = false;
            return self.make_room_to_close().await;
        }
        self.delete_other_lanes().await?;
        self.delete_spools().await?;
        let (cluster, folder) = (self.admin.cluster(), Arc::clone(&self.folder));
        let (editions, index) = (cluster.editions(), self.admin.index);
        let resources = resources(&cluster, index, self.cores, &folder);
        let save = move || {
            (folder.save_configuration(&cluster, index), folder.leftovers(&cluster, index, &[]))
        };
        let (saved, folders) = spawn_blocking(save).await?;
        self.note_leftovers(folders);
        self.is_saved = !saved.as_ref().is_err_and(is_full);
        if !self.is_saved {
            return Ok(());
        }
        saved.context("cannot save the configuration")?;
        editions.enforce()?;
        self.log_pool.replace(resources.log_pool());
        self.start_roles(&resources)
    }

    /// A log cannot close while its last write waits for room.
    async fn make_room_to_close(&mut self) -> Result<()> {
        let (cluster, folder) = (self.admin.cluster(), Arc::clone(&self.folder));
        let are_logs = self.closing.iter().all(|(role, ..)| role.lane().is_some());
        let closing = Vec::from_iter(self.closing.iter().map(|(role, ..)| RoleName::from(*role)));
        let index = self.admin.index;
        let make_room = move || {
            if are_logs && folder.space.level() == SpaceLevel::Full {
                folder.delete_abandoned(&cluster, index);
            }
            folder.leftovers(&cluster, index, &closing)
        };
        self.note_leftovers(spawn_blocking(make_room).await?);
        Ok(())
    }

    /// No steward is asked, and nothing waits for the deletion.
    async fn delete_spools(&self) -> Result<()> {
        let (cluster, index) = (self.admin.cluster(), self.admin.index);
        let [folder, same] = [&self.folder; 2].map(Arc::clone);
        let roles = spawn_blocking(move || folder.discard_spools(&cluster.nodes()[index])).await?;
        if !roles.is_empty() {
            spawn_blocking(move || same.delete_discarded(|it| roles.contains(&it)));
        }
        Ok(())
    }

    /// A new role must not start on another lane's votes.
    async fn delete_other_lanes(&mut self) -> Result<()> {
        let layout = self.admin.layout();
        for &role in layout.inboxes.keys() {
            let (folder, cluster) = (Arc::clone(&self.folder), Arc::clone(&layout.cluster));
            if !self.running.contains_key(&role)
                && !self.held_back.contains(&role)
                && spawn_blocking(move || folder.has_another_lane_of(&cluster, role)).await?
            {
                self.begin_deleting(role.into()).await??;
            }
        }
        Ok(())
    }

    /// A folder that cannot be renamed stays a leftover, so the steward orders this again.
    pub(crate) async fn discard(&mut self, role: RoleName) -> Result<()> {
        if self.leftovers.contains_key(&role)
            && let Err(error) = self.begin_deleting(role).await?
            && self.immovable.insert(role)
        {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }

    /// The folders of roles that are no longer placed here, until each is wholly deleted. A node that is
    /// leaving is given no role, so it need not wait for one that it has been told to delete, and cannot.
    pub(crate) async fn leftovers(&mut self) -> Result<BTreeSet<RoleName>> {
        for (_, deletion) in Vec::from_iter(self.deletions.extract_if(.., |_, it| it.is_finished()))
        {
            deletion.await?;
        }
        let is_leaving = self.admin.cluster().membership(self.admin.index) == Membership::Leaving;
        let awaited =
            self.leftovers.keys().filter(|it| !(is_leaving && self.immovable.contains(it)));
        Ok(awaited.chain(self.deletions.keys()).copied().collect())
    }

    pub(crate) fn leftover_points(&self) -> BTreeMap<RoleName, LogPoint> {
        self.leftovers.iter().filter_map(|(role, point)| Some((*role, (*point)?))).collect()
    }

    /// The replicas that cannot move here, since an old folder of theirs will not go; and the roles that
    /// will not close.
    pub(crate) fn impasses(&self) -> Vec<Impasse> {
        let (cluster, index) = (self.admin.cluster(), self.admin.index);
        let coming = cluster.moves().iter().filter(|it| it.to == index && it.role.lane().is_some());
        let blocked = coming.map(|it| it.role.into()).filter(|it| self.immovable.contains(it));
        let name = &cluster.nodes()[index].name;
        let blocked = blocked.map(|role: RoleName| {
            format!("{name} cannot rename its old folder of {role}; delete it")
        });
        let stuck = self.closing.iter().filter(|(.., since)| since.elapsed() >= SLOW_CLOSING);
        let stuck = stuck.map(|(role, ..)| {
            format!(
                "{name} starts no role until its old {} has closed, which waits for its disk or \
                 server; mend that, or restart {name}",
                RoleName::from(*role)
            )
        });
        blocked.chain(stuck).map(Impasse::NoRoom).collect()
    }

    /// Deleting may take minutes, and a node that answered no poll meanwhile would be taken for dead.
    /// The inner error says that the folder could not even be renamed. A replica's folder that may have
    /// the last copy of acked writes is only set aside.
    async fn begin_deleting(&mut self, role: RoleName) -> Result<Result<()>> {
        if let Some(earlier) = self.deletions.remove(&role) {
            earlier.await?;
        }
        let folder = Arc::clone(&self.folder);
        let must_keep = self.spent_replicas.must_keep(role);
        let rename = if must_keep { NodeFolder::set_aside } else { NodeFolder::discard };
        let renamed = spawn_blocking(move || rename(&folder, role)).await?;
        if renamed.is_ok() {
            let folder = Arc::clone(&self.folder);
            let delete = move || folder.delete_discarded(|it| it == role);
            self.deletions.insert(role, spawn_blocking(delete));
            self.leftovers.remove(&role);
            self.immovable.remove(&role);
        }
        Ok(renamed.with_context(|| format!("cannot rename the old folder of {role}, to delete it")))
    }

    fn note_leftovers(&mut self, folders: Leftovers) {
        self.immovable.retain(|role| folders.contains_key(role));
        self.leftovers = folders;
    }

    fn start_roles(&mut self, resources: &NodeResources) -> Result<()> {
        let Admin { transport, metrics, .. } = &*self.admin;
        let (layout, folder) = (self.admin.layout(), &self.folder);
        if self.running.len() < layout.inboxes.len() && resources.most_memory() > resources.memory {
            let (worst, has) = (resources.most_memory() >> 20, resources.memory >> 20);
            tracing::warn!(
                "in the worst case these roles need {worst} MiB, and this node has {has}"
            );
        }
        self.held_back.retain(|role| layout.inboxes.contains_key(role));
        for (&me, inbox) in &layout.inboxes {
            if self.running.contains_key(&me) || self.held_back.contains(&me) {
                continue;
            }
            let host = RoleHost {
                me,
                dir: folder.of(me),
                identity: folder.identity,
                archive: folder.on_s3(me),
                postgres: PgShard::of(&layout.cluster, me)?,
                recipes: self.recipes.clone(),
                resources: resources.clone(),
                space: Arc::clone(&folder.space),
                log_pool: Arc::clone(&self.log_pool),
                clock: self.clock,
                inbox: Arc::clone(inbox),
                transport: Arc::clone(transport),
                background: self.background.clone(),
                digests: Arc::clone(&self.digests),
                loop_metrics: metrics.for_loop(me),
                disk: metrics.disk(me),
            };
            self.running.insert(me, host.spawn());
        }
        transport.dial_ahead();
        self.clients.serve(&self.admin, resources.queues())
    }
}

fn note_stopped(role: Peer, ended: Result<(), JoinError>) -> Result<()> {
    ended?;
    tracing::info!(role = %RoleName::from(role), "a role has stopped, to run elsewhere");
    Ok(())
}

/// Roles that are on their way here have a share too, since a running store cannot give any back.
fn resources(
    cluster: &Arc<Cluster>,
    index: usize,
    cores: usize,
    folder: &NodeFolder,
) -> NodeResources {
    let layout = NodeLayout::new(Arc::clone(cluster), index, 0, None);
    let others = cluster.present_nodes().filter(|host| *host != index);
    let roles = cluster.eventual_roles(index).chain(cluster.hosted_by(index));
    let roles = BTreeMap::from_iter(roles.map(|role| (RoleName::from(role), role)));
    NodeResources {
        disk: folder.space.bytes(),
        memory: memory_share(cores),
        files: open_file_limit(),
        stripes: cluster.stripes().len() as u64,
        regions: cluster.regions().len(),
        connections: others.map(|host| layout.most_connections(index, host)).sum(),
        roles: roles.into_values().collect(),
    }
}
