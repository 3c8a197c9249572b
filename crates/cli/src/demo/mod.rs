//! `meridian demo`: three regions on this machine, to be tried and to be broken.

pub(crate) mod control;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddrV4;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use clap::builder::RangedI64ValueParser;
use meridian_admin::ClusterStatus;
use meridian_client::{Client, Config, Error};
use meridian_freight::{Freight, Recipe};
use meridian_lab::local::control::DemoControl;
use meridian_lab::local::{FEWEST_NODES, LocalCluster, LocalLayout, LocalOptions, REGIONS};
use meridian_lab::traffic;
use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{Cluster, Peer, Position, Region, Shard, StoreKind};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::context::{DEMO_DIR, Exit, GlobalArgs, read_cluster};

/// More than one, so that its calls cross stripes and shards as a large cluster's do.
const STRIPES: u16 = 2;
const SHIPMENTS: u64 = 20_000;
const CONTAINERS: u64 = 1_000;
const IMPORT_TIMEOUT: Duration = Duration::from_secs(60);
const IMPORT_ATTEMPTS: u32 = 10;
/// The merger's leadership moves here soon after a start, since it is nearest to the other two.
const MIDDLE_REGION: Region = Region(1);
/// On a busy machine another region may rightly keep the leadership, so this wait is bounded.
const LEADER_PLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
const CRASH_POLL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct DemoArgs {
    /// Where the cluster keeps its data. Given the same again, it resumes
    #[arg(long, default_value = DEMO_DIR)]
    dir: PathBuf,
    /// Send no traffic
    #[arg(long)]
    idle: bool,
    /// Load no data and send no traffic, so that a backup can be restored into it
    #[arg(long)]
    empty: bool,
    /// Nodes in each region. Of six or more, the first three are only hubs [default: 3, or as before]
    #[arg(long, value_name = "N", value_parser = nodes_in_a_region())]
    nodes: Option<u16>,
    /// Add a node, east-sql, that keeps every entity in this PostgreSQL database
    #[arg(long, value_name = "URL")]
    postgres: Option<String>,
    /// Use TLS, and take no call without a token. The secrets go beside the cluster file
    #[arg(long)]
    secure: bool,
    /// Give each node three ports, counting from this loopback address. A port that is in use is
    /// replaced by another [default: any ports of 127.0.0.1, or as before]
    #[arg(long, value_name = "IP:PORT", env = "MERIDIAN_DEMO_LISTEN", value_parser = on_loopback)]
    listen: Option<SocketAddrV4>,
}

/// A demo stays out of other machines' reach.
fn on_loopback(text: &str) -> Result<SocketAddrV4> {
    let address: SocketAddrV4 = text.parse()?;
    let is_usable = address.ip().is_loopback() && address.port() != 0;
    ensure!(is_usable, "give a loopback address and a port, such as 127.0.0.1:7400");
    Ok(address)
}

/// Every node is a process, with a connection to most of the others.
pub(crate) fn nodes_in_a_region() -> RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(i64::from(FEWEST_NODES)..=64)
}

pub(crate) async fn run(context: &GlobalArgs, args: DemoArgs) -> Result<Exit> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    // The nodes are killed when the last task that holds the cluster is dropped.
    tokio::select! {
        Err(error) = serve(context, args) => return Err(error),
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    Ok(Exit::Success)
}

async fn serve(context: &GlobalArgs, args: DemoArgs) -> Result<Infallible> {
    let layout = layout(&args)?;
    check_database(&layout).await?;
    crate::output::note(format_args!(
        "Starting {} nodes in {}",
        layout.nodes.len(),
        args.dir.display()
    ));
    let options = LocalOptions::new(std::env::current_exe()?, &args.dir);
    let options = LocalOptions { seed: rand::random(), first_address: args.listen, ..options };
    let layout = ClusterFile { secure: args.secure, ..layout };
    let local = Arc::new(LocalCluster::start(layout, options).await?);
    let freight = Arc::new(Freight::new(Recipe::new(1, SHIPMENTS, CONTAINERS))?);
    load(&local, (!args.empty).then_some(&freight))
        .await
        .context("cannot load the freight data")?;
    tokio::spawn(DemoControl::listen(Arc::clone(&local)).await?);
    if !args.idle && !args.empty {
        traffic::start(local.cluster(), &freight);
    }
    announce(context, &local, &args);

    let mut reported = BTreeSet::new();
    loop {
        tokio::time::sleep(CRASH_POLL).await;
        let crashes: BTreeSet<String> = local.crashes().into_iter().collect();
        for crash in crashes.difference(&reported) {
            crate::output::note(format_args!("{crash}\n`meridian heal` starts it again."));
        }
        reported = crashes;
    }
}

fn layout(args: &DemoArgs) -> Result<ClusterFile> {
    let path = args.dir.join("cluster.toml");
    let before = path.exists().then(|| read_cluster(&path)).transpose()?;
    // Counted in the last region, which has no node for PostgreSQL.
    let had = |it: &Cluster| it.nodes().iter().filter(|node| node.region == REGIONS[2]).count();
    let had = before.as_ref().map(|before| had(before) as u16);
    let nodes = args.nodes.or(had).unwrap_or(FEWEST_NODES);
    ensure!(
        had.is_none_or(|had| had == nodes),
        "the demo in {} has another number of nodes; use an empty folder",
        args.dir.display()
    );
    // Six nodes are three hubs and three like workers, which is what the audit's faults are for.
    let fewest_stripes = if nodes == 2 * FEWEST_NODES { FEWEST_NODES } else { STRIPES };
    let mut layout =
        LocalLayout { fewest_stripes, ..LocalLayout::light(&REGIONS, nodes) }.plan()?;
    layout.nodes.extend(args.postgres.clone().map(|url| NodeConfig {
        name: "east-sql".into(),
        region: REGIONS[0].into(),
        roles: (0..layout.shards.kv).map(|it| RoleName::Store(StoreKind::Kv, Shard(it))).collect(),
        postgres: Some(url),
        cores: Some(1),
        ..NodeConfig::default()
    }));
    if let Some(before) = before {
        // Another release's planner may have laid it out, and only `upgrade finish` changes its edition.
        let ClusterFile { id, edition, stripes, shards, .. } = *before.file();
        layout = ClusterFile { id, edition, stripes, shards, ..layout };
        for (node, before) in layout.nodes.iter_mut().zip(before.nodes()) {
            node.api.clone_from(&before.api);
            node.peer.clone_from(&before.peer);
            node.via.clone_from(&before.via);
            node.roles.clone_from(&before.roles);
        }
    }
    Ok(layout)
}

/// Fails early on a bad database URL. A node would retry for ever, and say why only in its log.
async fn check_database(layout: &ClusterFile) -> Result<()> {
    let cluster = Cluster::new(layout.clone())?;
    for peer in cluster.peers() {
        if let Some(place) = meridian_stores::postgres::PgShard::of(&cluster, peer)? {
            let checked = tokio::task::spawn_blocking(move || place.check()).await?;
            checked.context("cannot use that database")?;
        }
    }
    Ok(())
}

/// Returns once every role has the data, and the first leadership transfer is over.
async fn load(local: &LocalCluster, freight: Option<&Freight>) -> Result<()> {
    let mut head = local.status().await.head();
    if let Some(freight) = freight.filter(|_| head == Position::ZERO) {
        let config = Config::for_cluster(local.cluster(), Region(0)).timeout(IMPORT_TIMEOUT);
        head = import(&Client::new(config), freight).await?;
    }
    let imported = Instant::now();
    let is_ready = |status: &ClusterStatus| {
        let is_placed = status.merger_leader().map(Peer::region) == Some(MIDDLE_REGION);
        (is_placed || imported.elapsed() > LEADER_PLACEMENT_TIMEOUT)
            && status.cluster.present_nodes().all(|node| status.is_current(node, head))
    };
    local.wait_for(is_ready).await.map(drop)
}

/// An import has no request id, so the client does not resend it. But repeating the same recipe is
/// idempotent, so it is safe to retry here when a busy gateway times out.
async fn import(client: &Client, freight: &Freight) -> Result<Position, Error> {
    let mut attempts = 0;
    loop {
        attempts += 1;
        match client.import(freight.recipe().to_string()).await {
            Err(Error::Unknown { .. }) if attempts < IMPORT_ATTEMPTS => {}
            outcome => return outcome,
        }
    }
}

fn announce(context: &GlobalArgs, local: &LocalCluster, args: &DemoArgs) {
    let (cluster, file) = (local.cluster(), local.cluster_file());
    let http = |region| {
        let host = cluster.host(cluster.gateways(region)[0]).expect("a gateway has a host");
        cluster.url(&cluster.nodes()[host])
    };
    let regions =
        cluster.regions().map(|at| json!({"name": cluster.region_name(at), "http": http(at)}));
    let json = json!({"status": "ready", "cluster": file, "regions": regions.collect::<Vec<_>>()});

    let [east, central, west] = [0, 1, 2].map(|region| http(Region(region)));
    let file = std::path::absolute(file).unwrap_or_else(|_| file.to_owned());
    let curl = if args.secure {
        let secrets = file.with_file_name("secrets");
        format!(
            r#"curl --cacert {0}/ca.pem --oauth2-bearer "$(cat {0}/admin.token)""#,
            secrets.display()
        )
    } else {
        "curl".to_owned()
    };
    let programs = std::env::current_exe().unwrap_or_default().with_file_name("");
    let (file, programs) = (file.display(), programs.display());
    let (shipments, containers) = if args.empty { (0, 0) } else { (SHIPMENTS, CONTAINERS) };
    let traffic = if args.idle || args.empty { "no traffic" } else { "light traffic" };
    let text = format!(
        r#"Meridian is ready: {shipments} shipments, {containers} containers, and {traffic}.

  east     {east}
  central  {central}    40 ms from east
  west     {west}    120 ms from east, 80 from central

Open any of them in a browser for the console. Or try these in another terminal:

  export EAST={east} WEST={west} MERIDIAN_CLUSTER='{file}' PATH='{programs}':"$PATH"
  meridian status
  {curl} $EAST/v1/write -d '{{"entity": "shipment/1", "set": {{"status": "loaded"}}}}'
  {curl} $WEST/v1/read -d '{{"entities": ["shipment/1"], "latest": true}}'
  meridian fault cut west     # or: kill merger, pause east/log, wipe any, lag west/archive
  meridian heal

Ctrl-C stops every node. The data stays, and the next demo in this folder resumes."#
    );
    context.print(&json, &text);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_demo_resumes_with_the_layout_that_it_had_whatever_the_planner_would_choose() {
        let folder = tempfile::tempdir().unwrap();
        let earlier = LocalLayout { fewest_stripes: 6, ..LocalLayout::light(&REGIONS, 6) };
        let before = Cluster::new(earlier.plan().unwrap()).unwrap();
        std::fs::write(folder.path().join("cluster.toml"), before.to_toml()).unwrap();
        let (idle, empty, nodes, postgres, secure) = Default::default();
        let args = DemoArgs {
            listen: None,
            dir: folder.path().into(),
            idle,
            empty,
            nodes,
            postgres,
            secure,
        };
        assert_eq!(layout(&args).unwrap(), *before.file());
    }
}
