//! `meridian node`: adds, removes and replaces the machines of a running cluster.
//!
//! A command only queues the moves, and then watches them. So the change goes on if the command is
//! interrupted, and running it again takes up the watch.

mod left_rows;
mod progress;
mod request;

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use meridian_admin::{ClusterStatus, amend, confirm};
use meridian_api::trust::{Authority, Secrets};
use meridian_model::Cluster;
use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_steward::DiskUse;
use serde_json::json;

pub(crate) use self::left_rows::rows_left_by;
use self::request::NodeRequest;
use crate::changes::{await_open_regions, name_obstacles};
use crate::context::{Exit, GlobalArgs};
use crate::init::machines::{self, ListedMachine};
use crate::output::note;

#[derive(clap::Subcommand)]
pub(crate) enum NodeCommand {
    /// Add machines, and move a share of their regions' roles to them.
    Add {
        /// Each machine is `HOST[:PORT][/CORES[/DISK_GB]][@ZONE]`, as for init
        #[arg(value_name = "REGION=MACHINE,...", value_parser = machines::region, required = true)]
        regions: Vec<(String, Vec<ListedMachine>)>,
        /// The new nodes' names [default: REGION-NUMBER]
        #[arg(long, value_delimiter = ',')]
        name: Vec<String>,
        /// Give them no roles, and keep them for repairs
        #[arg(long)]
        spare: bool,
        /// Give them only a copy of the key-value store, in this PostgreSQL database. They divide its shards
        #[arg(long, value_name = "URL", conflicts_with = "spare")]
        postgres: Option<String>,
    },
    /// Move a node's roles to the others of its region, and then remove it. It may be dead.
    Remove { name: String },
    /// Move all of a node's roles to a new machine, and then remove it. It may be dead.
    Replace {
        #[arg(value_name = "NAME")]
        old: String,
        /// `HOST[:PORT][/CORES[/DISK_GB]][@ZONE]` [default zone: the old node's]
        #[arg(value_parser = machines::listed_machine)]
        machine: ListedMachine,
        /// The new node's name [default: REGION-NUMBER]
        #[arg(long)]
        name: Option<String>,
    },
    /// Give up removing or replacing a node. Roles that have begun to move do not come back.
    Keep { name: String },
    /// Move stores to the nodes of the stripes that feed them, so that less crosses the network.
    Gather,
}

pub(crate) async fn run(context: &GlobalArgs, command: NodeCommand) -> Result<Exit> {
    let mut status = ClusterStatus::take(&Arc::new(context.load_cluster()?)).await;
    let mut request = command.into_request(&status.cluster)?;
    let regions = request.regions(&status.cluster);
    name_obstacles(&status.cluster);
    status = await_open_regions(status, &regions).await?;
    let rehearsal = request.plan(&status.cluster, &status)?;
    request.check_schema_is_free(&rehearsal.cluster)?;
    if !request.newcomers.is_empty() {
        let admitted = admit(context, &status.cluster, &rehearsal.cluster, &mut request).await?;
        status = progress::await_newcomers(admitted, &request.newcomers).await?;
    }
    let cluster = amend(&status.cluster, |now| Ok(request.plan(now, &status)?.changes)).await?;
    let (cluster, moves) = progress::watch(cluster, &request).await?;
    context.remember(&cluster);
    if let Err(error) = certify_gateways(context, &cluster) {
        note(format_args!(
            "warning: a gateway may lack the balancers' names, so run `meridian secrets renew`: {error:#}"
        ));
    }
    if let Some(leaver) = request.leaver.as_ref().and_then(|name| cluster.node_named(name))
        && let Some(warning) = rows_left_by(&cluster, leaver)?
    {
        note(format_args!("warning: {warning}"));
    }
    let added = Vec::from_iter(request.newcomers.iter().map(|node| node.name.as_str()));
    let outcomes = added.iter().map(|name| format!("{name} has been added.\n"));
    let mut text: String = outcomes.collect();
    text.extend(request.leaver.iter().map(|name| format!("{name} has been removed.\n")));
    text.extend(request.kept.iter().map(|name| format!("{name} stays.\n")));
    text.extend(request.gathers.then(|| format!("Stores moved: {}.\n", moves.len())));
    context.print(&json!({"added": added, "removed": request.leaver, "moves": moves}), &text);
    Ok(Exit::Success)
}

impl NodeCommand {
    fn into_request(self, cluster: &Cluster) -> Result<NodeRequest> {
        let mut request = NodeRequest::default();
        match self {
            Self::Add { regions, name, spare, postgres } => {
                ensure!(
                    postgres.is_none() || regions.len() == 1,
                    "each region needs a database of its own; add one region's nodes at a time"
                );
                let (mut names, fills) = (name.into_iter(), !spare && postgres.is_none());
                for (region, machines) in &regions {
                    for machine in machines {
                        let node = enlist(&mut request, cluster, (region, machine), names.next())?;
                        node.roles.extend(fills.then_some(RoleName::Gateway));
                        node.postgres.clone_from(&postgres);
                    }
                }
                ensure!(names.next().is_none(), "there are more names than machines");
                (request.fills, request.adds_sql_copy) = (fills, postgres.is_some());
            }
            Self::Remove { name } => request.leaver = Some(name),
            Self::Replace { old, machine, name } => {
                let old = &cluster.nodes()[request::number_of(cluster, &old)?];
                let heir = enlist(&mut request, cluster, (&old.region, &machine), name)?;
                ensure!(
                    heir.api != old.api,
                    "{0} already has that address; start {0} there with an empty folder instead",
                    old.name
                );
                heir.zone = heir.zone.take().or(old.zone.clone());
                (heir.express, heir.postgres) = (old.express, old.postgres.clone());
                request.leaver = Some(old.name.clone());
            }
            Self::Keep { name } => request.kept = Some(name),
            Self::Gather => request.gathers = true,
        }
        Ok(request)
    }
}

/// A machine that is already a node keeps its name, so that an interrupted command can be run again.
fn enlist<'a>(
    request: &'a mut NodeRequest,
    cluster: &Cluster,
    (region, machine): (&str, &ListedMachine),
    name: Option<String>,
) -> Result<&'a mut NodeConfig> {
    let mut node = machine.node(String::new(), region);
    let mut present = cluster.present_nodes().map(|at| &cluster.nodes()[at]);
    let same = present.find(|other| (&other.api, &other.region) == (&node.api, &node.region));
    if let Some(NodeConfig { name, zone, .. }) = same {
        ensure!(
            node.zone.is_none() || node.zone == *zone,
            "{name} already has that address, and a node's zone cannot change; remove it, and add it again"
        );
    }
    let is_free = |name: &String| {
        cluster.nodes().iter().chain(&request.newcomers).all(|other| other.name != *name)
    };
    let count = cluster.nodes().iter().filter(|other| other.region == region).count();
    let unused = (count + 1..).map(|number| format!("{region}-{number}")).find(is_free);
    node.name = name.or(same.map(|it| it.name.clone())).or(unused).expect("some number is free");
    if let Some(gb) = machine.disk_gb {
        let disk = DiskUse { spare_bytes: u64::from(gb) << 30, folders: BTreeMap::new() };
        request.stated_disks.insert(node.name.clone(), disk);
    }
    request.newcomers.push(node);
    Ok(request.newcomers.last_mut().expect("it was just added"))
}

/// `planned` is the cluster as it will be.
async fn admit(
    context: &GlobalArgs,
    cluster: &Cluster,
    planned: &Cluster,
    request: &mut NodeRequest,
) -> Result<Cluster> {
    let needs_certificates = cluster.is_secure() && !request.admissions(cluster).is_empty();
    // Another command that shares these secrets may be adding a node of the same name.
    let _lock = needs_certificates.then(|| lock_certificates(&context.secrets()?)).transpose()?;
    let cluster = &confirm(cluster).await?;
    for node in request.newcomers.iter_mut().filter(|it| cluster.node_named(&it.name).is_none()) {
        if cluster.is_secure() {
            let secrets = context.secrets()?;
            let issued = Authority::open(planned, &secrets).and_then(|it| it.enrol(node));
            issued.with_context(|| format!("cannot make a certificate for {}", node.name))?;
            note(format_args!("Wrote {}", secrets.node(&node.name).display()));
        }
        #[cfg(feature = "lab")]
        {
            use meridian_admin::console::Demo;
            use meridian_lab::local::control::DemoControl;
            let demo = DemoControl::beside(&context.cluster_path()?, cluster.id());
            if demo.is_running() {
                *node = demo.provide(node, cluster.credentials()).await?;
            }
        }
    }
    let admitted = amend(cluster, |now| Ok(request.admissions(now))).await?;
    context.remember(&admitted);
    Ok(admitted)
}

/// A node that had no gateway when its certificate was made lacks the balancers' names. Only the holder
/// of the authority's key can mend that.
fn certify_gateways(context: &GlobalArgs, cluster: &Cluster) -> Result<()> {
    let secrets = context.secrets()?;
    if !cluster.is_secure() || !secrets.authority().exists() {
        return Ok(());
    }
    let _lock = lock_certificates(&secrets)?;
    let authority = Authority::open(cluster, &secrets)?;
    for node in cluster.present_nodes().map(|node| &cluster.nodes()[node]) {
        if node.roles.contains(&RoleName::Gateway) && authority.certify_as_gateway(node)? {
            note(format_args!(
                "Wrote {}, with the balancers' names. Give it to {} before a balancer uses it.",
                secrets.node(&node.name).display(),
                node.name
            ));
        }
    }
    Ok(())
}

fn lock_certificates(secrets: &Secrets) -> Result<File> {
    let path = secrets.authority().with_extension("lock");
    let locked = File::create(&path).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot lock {}, to make certificates", path.display()))
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::ClusterFile;

    use super::*;

    #[test]
    fn a_machine_that_is_a_node_is_not_taken_to_be_in_another_zone() {
        let mut file = ClusterFile::compact(ClusterId(1), &["east"], 1, 1);
        (file.nodes[0].api, file.nodes[0].zone) = ("e1:7400".into(), Some("a".into()));
        let cluster = Cluster::new(file).unwrap();
        for (machine, is_taken) in [("e1:7400", true), ("e1:7400@a", true), ("e1:7400@b", false)] {
            let machine = ("east", &machines::listed_machine(machine).unwrap());
            assert_eq!(
                enlist(&mut NodeRequest::default(), &cluster, machine, None).is_ok(),
                is_taken
            );
        }
    }
}
