//! `meridian start`: one node of a cluster, or a whole cluster of one node.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use meridian_admin::console::{self, ConsoleNode};
use meridian_admin::{ClusterStatus, bootstrap, new_cluster_id, wait_for};
#[cfg(feature = "lab")]
use meridian_lab::local::{control::DemoControl, follow_parent};
use meridian_model::cluster::{self, ClusterFile};
use meridian_model::{Attributes, Cluster, Region};
use meridian_server::{
    ListenAddresses, Node, Protection, Provenance, Renumbered, cluster_of_folder,
    joined_configuration, keep_joined_configuration, memory_share, saved_configuration,
    write_durably,
};
use meridian_steward::REPAIR_AFTER;
use meridian_stores::Recipes;
use serde_json::json;

use crate::attributes::{AttributeArgs, require_well_spelled};
use crate::context::{Exit, GlobalArgs, START_DIR, read_cluster, updated};
use crate::{VERSION, heap, join};

/// Where a bare `start` listens by default.
const START_ADDRESS: &str = "127.0.0.1:7400";
/// How long a bare `start` waits before it first says why it is not ready. Each wait is twice the last.
const FIRST_WARNING: Duration = Duration::from_secs(3);
/// In a bare `start`'s folder, from when that is new until its cluster has been bootstrapped.
const FOUNDING_FILE: &str = "founding";

// The parser waives `requires` beside an option that conflicts with the required one. So whatever
// requires `--node` must repeat its conflict.
#[derive(clap::Args)]
pub(crate) struct StartArgs {
    /// Fetch the configuration from the node that serves clients here, and not from a cluster file
    #[arg(long, value_name = "HOST:PORT", requires = "node", conflicts_with = "attributes")]
    join: Option<String>,
    /// Rebuild elsewhere the roles of a node that has been silent for this long. Give every node the same
    #[arg(long, env = "MERIDIAN_REPAIR_AFTER", value_name = "SECONDS")]
    #[arg(default_value_t = REPAIR_AFTER.as_secs(), value_parser = clap::value_parser!(u64).range(5..))]
    repair_after: u64,
    /// Which node of the cluster to run [default: a cluster of one, with every role]
    #[arg(long, value_name = "NAME", requires = "dir", conflicts_with = "attributes")]
    node: Option<String>,
    /// The node's folder [default without --node: meridian-data]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Its folder has just been restored from a backup, or from a snapshot of its disk. A file named
    /// `restored` in the folder says the same, once
    #[arg(long, requires = "node", conflicts_with = "attributes")]
    restored: bool,
    /// Keep this node's archives on the S3 server that the AWS_* variables describe
    #[arg(long, env = "MERIDIAN_ARCHIVE", value_name = "s3://BUCKET/PREFIX")]
    archive: Option<String>,
    /// Where to serve HTTP and gRPC [default: 127.0.0.1:7400; with --node, its address in the
    /// cluster file, which others dial in any case]
    #[arg(long, value_name = "HOST[:PORT]", value_parser = ListenAddresses::check)]
    listen: Option<String>,
    /// Where to listen for other nodes [default: the host of --listen, and the cluster file's port]
    #[arg(long, value_name = "HOST[:PORT]", value_parser = ListenAddresses::check)]
    #[arg(requires = "node", conflicts_with = "attributes")]
    listen_peers: Option<String>,
    /// Listen beyond this machine with no TLS and no tokens: whoever can connect may do anything
    #[arg(long)]
    insecure: bool,
    /// After SIGTERM, fail the probes but go on serving for this long, so that a balancer notices
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    stop_delay: Duration,
    /// For a parent process that must not leave this one behind
    #[cfg(feature = "lab")]
    #[arg(long, hide = true, requires = "node", conflicts_with = "attributes")]
    until_stdin_closes: bool,
    #[command(flatten)]
    attributes: AttributeArgs,
}

impl StartArgs {
    pub(crate) fn is_bare(&self) -> bool {
        self.node.is_none()
    }
}

pub(crate) fn run(context: &GlobalArgs, args: StartArgs) -> Result<Exit> {
    context.start_logging();
    let dir = args.dir.unwrap_or_else(|| START_DIR.into());
    let archive = args.archive.as_deref();
    let plain = if args.insecure { Protection::Nothing } else { Protection::Loopback };
    let listen = ListenAddresses { api: args.listen, peer: args.listen_peers };
    match (args.node, &context.cluster) {
        (None, None) => {
            let api = listen.api_instead_of(START_ADDRESS);
            let attributes = (&args.attributes, Attributes::default());
            run_single_node(&dir, api, attributes, archive, plain, args.stop_delay, |it| {
                announce(context, &dir, it)
            })?
        }
        (Some(name), file) if file.is_some() || args.join.is_some() => {
            #[cfg(feature = "lab")]
            if args.until_stdin_closes {
                std::thread::spawn(follow_parent);
            }
            let file = file.as_deref().unwrap_or(Path::new("cluster.toml"));
            let joined = || args.join.as_ref().and_then(|_| joined_configuration(&dir));
            let cluster =
                Arc::new(match (saved_configuration(&dir)?.or_else(joined), &args.join) {
                    (Some(saved), Some(_)) => {
                        // It has no cluster file to say that the cluster has been secured since.
                        let mut config = saved.configuration().clone();
                        config.file.secure |= context.has_secrets(file);
                        Cluster::configured(config)?
                    }
                    (None, Some(address)) => {
                        join::configuration(context.any_credentials(file)?, address, &name)?
                    }
                    (saved, None) => updated(read_cluster(file)?, saved),
                });
            require_well_spelled(cluster.attributes())
                .unwrap_or_else(|error| tracing::warn!("{error}"));
            let secrets = cluster.is_secure().then(|| context.secrets_for(file));
            let protection = secrets.clone().map_or(plain, Protection::Secrets);
            let provenance = if args.restored { Provenance::Restored } else { Provenance::Unknown };
            cluster.nodes().iter().filter(|node| node.name == name).for_each(prefault);
            let node = Node::bind(
                Arc::clone(&cluster),
                &name,
                &dir,
                provenance,
                archive,
                protection,
                &listen,
            )?;
            if args.join.is_some()
                && let Err(error) = keep_joined_configuration(&dir, &cluster)
            {
                tracing::warn!("cannot keep the configuration that this node joined with: {error}");
            }
            let node =
                node.repairing_after(Duration::from_secs(args.repair_after)).with_version(&VERSION);
            #[cfg(feature = "lab")]
            let demo = args
                .until_stdin_closes
                .then(|| Box::new(DemoControl::beside(file, cluster.id())) as _);
            #[cfg(not(feature = "lab"))]
            let demo = None;
            let console_node = ConsoleNode { cluster, node: node.index(), secrets, demo };
            let console = console::routes(console_node);
            let ran = node.run(console, recipes(), args.stop_delay, std::future::pending());
            ran.map_err(|it| if it.is::<Renumbered>() { start_again(it) } else { it })?;
        }
        _ => {
            return Ok(context.usage_error(
                "--cluster FILE and --node NAME go together, unless --join is given",
            ));
        }
    }
    Ok(Exit::Success)
}

/// Replaces this process with a new run of its command, which whoever started it takes for the same.
/// It returns only if that fails.
fn start_again(why: anyhow::Error) -> anyhow::Error {
    tracing::warn!("{why}, so it begins afresh from the cluster's");
    meridian_server::stdio::flush();
    let (mut words, program) = (std::env::args_os(), std::env::current_exe());
    let name = words.next().unwrap_or_default();
    let error = program.map_or_else(|it| it, |it| Command::new(it).arg0(name).args(words).exec());
    why.context(format!("cannot run this command again ({error}); do so yourself"))
}

/// The plan takes a machine to have 4 GiB for each core, and this one may have less.
fn prefault(node: &cluster::NodeConfig) {
    let memory = memory_share(std::thread::available_parallelism().map_or(1, usize::from));
    let planned = node.prefault_mib.map_or(0, |mib| u64::from(mib.get()) << 20);
    heap::prefault(planned.min(memory / 8) as usize);
}

/// What a node can import.
fn recipes() -> Recipes {
    #[cfg(feature = "lab")]
    return meridian_lab::recipes();
    #[cfg(not(feature = "lab"))]
    Recipes::default()
}

async fn announce(context: &GlobalArgs, dir: &Path, cluster: Arc<Cluster>) -> Result<()> {
    wait_for_ever(&cluster, ClusterStatus::is_healthy).await;
    let (http, path) = (format!("http://{}", cluster.nodes()[0].api), dir.join("cluster.toml"));
    let text = format!("Meridian is ready at {http}, with its data in {}", dir.display());
    context.print(&json!({"status": "ready", "http": http, "cluster": path}), &text);
    std::future::pending().await
}

/// Runs a bare `start`'s node on a port that no client knows, until `work` ends.
pub(crate) fn run_briefly<F: Future<Output = Result<()>> + Send>(
    dir: &Path,
    attributes: (&AttributeArgs, Attributes),
    work: impl FnOnce(Arc<Cluster>) -> F + Send,
) -> Result<()> {
    run_single_node(
        dir,
        "127.0.0.1:0".into(),
        attributes,
        None,
        Protection::Loopback,
        Duration::ZERO,
        work,
    )
}

/// Serves until the future that `once_founded` gives has ended. A new cluster has the `inherited`
/// attributes, and those that are `requested`.
fn run_single_node<F: Future<Output = Result<()>> + Send>(
    dir: &Path,
    listen: String,
    (requested, inherited): (&AttributeArgs, Attributes),
    archive: Option<&str>,
    protection: Protection,
    stop_delay: Duration,
    once_founded: impl FnOnce(Arc<Cluster>) -> F + Send,
) -> Result<()> {
    let (path, founding) = (dir.join("cluster.toml"), dir.join(FOUNDING_FILE));
    // The owner file and the cluster file are written, in that order, before any role starts.
    let is_new = !has_role_folders(dir) && (cluster_of_folder(dir).is_none() || !path.exists());
    let mut file = if path.exists() {
        read_cluster(&path)?.file().clone()
    } else {
        // The folder's owner file is written first, and a crash may have come between the two.
        let id = cluster_of_folder(dir).unwrap_or_else(new_cluster_id);
        let attributes = requested.added_to(inherited);
        ClusterFile { attributes, ..ClusterFile::compact(id, &["local"], 1, 1) }
    };
    ensure!(file.nodes.len() == 1, "{} belongs to a cluster of several nodes", dir.display());
    let saved = saved_configuration(dir)?;
    ensure!(
        saved
            .iter()
            .map(Cluster::attributes)
            .chain([&file.attributes])
            .any(|it| requested.are_among(it)),
        "{} has other attributes, and they cannot be changed by `start`; see `meridian index`",
        dir.display()
    );
    match require_well_spelled(&file.attributes) {
        Err(error) if is_new => return Err(error),
        spelling => spelling.unwrap_or_else(|error| tracing::warn!("{error}")),
    }
    (file.nodes[0].api, file.nodes[0].peer) = (listen, "127.0.0.1:0".into());
    let cluster = Arc::new(updated(Cluster::new(file.clone())?, saved));
    let (name, listen) = (&file.nodes[0].name, ListenAddresses::default());
    let node = Node::bind(cluster, name, dir, Provenance::Unknown, archive, protection, &listen)?;
    file.nodes[0].api = node.api_address()?.to_string();
    let cluster = Arc::new(Cluster::new(file)?);
    if is_new {
        write_durably(&founding, b"")?;
    }
    // The disk may be full, and the node can start without writing.
    if std::fs::read_to_string(&path).ok() != Some(cluster.to_toml()) {
        write_durably(&path, cluster.to_toml().as_bytes())?;
    }

    let console_node =
        ConsoleNode { cluster: Arc::clone(&cluster), node: 0, secrets: None, demo: None };
    node.with_version(&VERSION).run(console::routes(console_node), recipes(), stop_delay, async {
        let status = wait_for_ever(&cluster, ClusterStatus::is_complete).await;
        // The stores may have outlived the log, and nothing can refill the only hub.
        let has_log = status.hubs(Region(0)).any(|hub| hub.merger.has_history());
        ensure!(
            has_log || founding.exists(),
            "{} has held a cluster, but its log is gone. Restore the folder from a backup, or \
             empty it to start a new cluster",
            dir.display()
        );
        if !status.has_history() {
            bootstrap(&status).await.context("cannot bootstrap the cluster")?;
        }
        if founding.exists() {
            std::fs::remove_file(&founding)?;
            std::fs::File::open(dir)?.sync_all()?;
        }
        once_founded(Arc::clone(&cluster)).await
    })
}

fn has_role_folders(dir: &Path) -> bool {
    let mut entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    entries.any(|entry| entry.path().is_dir() && entry.file_name() != "lost+found")
}

/// The node serves what it can meanwhile, and what it waits for may be mended at any time.
async fn wait_for_ever(cluster: &Arc<Cluster>, done: fn(&ClusterStatus) -> bool) -> ClusterStatus {
    let mut timeout = FIRST_WARNING;
    loop {
        match wait_for(cluster, timeout, done).await {
            Ok(status) => return status,
            Err(problems) => tracing::warn!("{problems}"),
        }
        timeout *= 2;
    }
}
