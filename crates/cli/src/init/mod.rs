//! `meridian init`: plans a cluster and writes its file. With `--found`, bootstraps that cluster.

mod load;
pub(crate) mod machines;
mod summary;
#[cfg(feature = "lab")]
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use meridian_admin::{ClusterStatus, finish_upgrade, found, new_cluster_id, until_ready};
use meridian_api::trust::{Authority, Secrets};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, Position};
use meridian_planner::{ClusterPlan, plan, plan_for_size};
use meridian_server::write_durably;
use serde_json::json;

use self::summary::PlanSummary;
use crate::attributes::{AttributeArgs, require_well_spelled};
use crate::context::{Exit, GlobalArgs};
use crate::secrets::BalancerArgs;

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  meridian init --size --workload testing/workloads/peak.toml --cores 8 --disk-gb 200   # what to order
  meridian init east=e1,e2,e3 central=c1,c2,c3 west=w1,w2,w3/8 --attributes-per-s 100000 --indexed status,owner
  meridian start --cluster cluster.toml --node east-1 --dir /var/lib/meridian   # on each machine
  meridian init --found --cluster cluster.toml")]
pub(crate) struct InitArgs {
    /// Bootstrap the Raft groups of a new cluster whose nodes have all been started
    #[arg(long, conflicts_with_all = ["regions", "attributes", "balancers"])]
    #[arg(conflicts_with_all = ["cores", "disk_gb", "name_by_host"])]
    found: bool,
    /// Say how many machines of --cores and --disk-gb the load needs, and write nothing
    #[arg(long, conflicts_with_all = ["regions", "found", "balancers", "attributes", "name_by_host"])]
    size: bool,
    /// Make no certificates: the cluster will speak plain HTTP, and take calls with no token
    #[arg(long, conflicts_with_all = ["size", "found", "balancers"])]
    insecure: bool,
    #[command(flatten)]
    certificates: BalancerArgs,
    #[command(flatten)]
    machines: machines::MachineArgs,
    #[command(flatten)]
    load: load::LoadArgs,
    #[command(flatten)]
    attributes: AttributeArgs,
}

pub(crate) async fn run(context: &GlobalArgs, args: InitArgs) -> Result<Exit> {
    if args.found {
        let cluster = Arc::new(context.load_cluster()?);
        require_well_spelled(cluster.attributes())?;
        let takes_newest = !names_an_edition(context)?;
        let left = match takes_newest && is_half_founded(&cluster).await? {
            true => until_ready(&cluster, TIMEOUT).await?,
            false => found(&cluster, TIMEOUT).await?,
        };
        if takes_newest {
            take_newest_edition(&cluster).await?;
        }
        let text = warned("The cluster is bootstrapped, and ready.".into(), &left);
        context.print(&json!({"founded": true}), &text);
    } else if args.size {
        let (input, regions) = args.load.plan_input()?;
        let plan = plan_for_size(new_cluster_id(), &input, &regions, args.machines.usual_size())?;
        let summary = PlanSummary::of(&plan);
        let warnings = shortages(&plan);
        let json = json!({"shape": plan.shape, "machines": summary, "warnings": warnings});
        context.print(&json, &warned(format!("{summary}"), &warnings));
    } else {
        write(context, &args)?;
    }
    Ok(Exit::Success)
}

fn names_an_edition(context: &GlobalArgs) -> Result<bool> {
    let file: toml::Table = std::fs::read_to_string(context.cluster_path()?)?.parse()?;
    Ok(file.contains_key("edition"))
}

/// Whether a run has bootstrapped it, and ended before [`take_newest_edition`]. Once it has been
/// written to, it may as well be one of an earlier release, whose operator must keep the way back.
async fn is_half_founded(cluster: &Arc<Cluster>) -> Result<bool> {
    let status = ClusterStatus::take(cluster).await;
    if !status.has_history() || !has_newer_edition(&status) {
        return Ok(false);
    }
    ensure!(
        status.is_complete() && status.roles().all(|(_, it)| it.position() == Position::ZERO),
        "this cluster is already bootstrapped, but writes old formats; nothing was changed. If it \
         need not go back to an older release, run `meridian upgrade finish`"
    );
    Ok(true)
}

fn has_newer_edition(status: &ClusterStatus) -> bool {
    let written = status.cluster.editions().written;
    status.nodes.iter().flatten().all(|node| node.editions.newest > written)
}

/// Nodes take a file that names no edition for an old cluster's. Only now is it known to be a new cluster's.
async fn take_newest_edition(cluster: &Arc<Cluster>) -> Result<()> {
    if has_newer_edition(&ClusterStatus::take(cluster).await) {
        let advice =
            "the cluster is bootstrapped, but writes old formats; run `meridian upgrade finish`";
        finish_upgrade(cluster, true).await.context(advice)?;
    }
    Ok(())
}

fn write(context: &GlobalArgs, args: &InitArgs) -> Result<()> {
    let path = context.cluster.clone().unwrap_or_else(|| PathBuf::from("cluster.toml"));
    ensure!(!path.exists(), "{} exists; a new one would be a new cluster", path.display());
    let (input, _) = args.load.plan_input()?;
    let machines = args.machines.nodes()?;
    let attributes = args.attributes.added_to(args.load.attributes());
    let plan = plan(new_cluster_id(), &input, &machines)?.with_attributes(attributes);
    let mut warnings = shortages(&plan);
    let largest = machines.iter().map(|(_, size)| *size).max().expect("a plan has machines");
    if !warnings.is_empty()
        && let Ok(enough) =
            plan_for_size(new_cluster_id(), &input, &plan.cluster.file().regions, largest)
    {
        let needs = PlanSummary::of(&enough).machines_to_order();
        warnings.push(format!("for this load, each region should have {needs}"));
    }
    let spare = machines.len() - plan.assignments.len();
    if spare > 0 {
        warnings.push(format!(
            "the load fits without {spare} of the machines, which are left out; --spread keeps them"
        ));
    }
    if !plan.are_zones_apart {
        let advice = "give each zone as many machines of each size";
        warnings.push(format!(
            "some replicas of one log share a zone, and will fail together; {advice}"
        ));
    }
    if args.machines.share_a_host() {
        warnings.push("some nodes share a machine, and will fail together".to_owned());
    }
    let cluster =
        Cluster::new(ClusterFile { secure: !args.insecure, ..plan.cluster.file().clone() })?;
    let secrets = cluster.is_secure().then(|| context.secrets_for(&path));
    if let Some(secrets) = &secrets {
        Authority::create_with_balancers(&cluster, secrets, &args.certificates.balancers)?;
    }
    write_durably(&path, cluster.to_toml().as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))?;
    let summary = PlanSummary::of(&plan);
    let json = json!({
        "cluster": path, "nodes": plan.cluster.nodes(), "shape": plan.shape,
        "machines": summary, "warnings": warnings, "secrets": secrets.as_ref().map(Secrets::dir),
    });
    let (copy, flag) = match secrets.as_ref().map(|secrets| secrets.dir().display()) {
        Some(dir) => (format!(", and from {dir}: ca.pem, tokens.toml and nodes/NAME.pem"), ""),
        None => (String::new(), " --insecure"),
    };
    let path = path.display();
    let text = format!(
        "Wrote {path}. Check its transactional attributes: they cannot be changed later.\n\n{summary}\n\
         Copy to each:     {path}{copy}\n\
         On each machine:  meridian start --cluster {path} --node NAME --dir DIR{flag}\n\
         Then, once:       meridian init --found --cluster {path}\n"
    );
    context.print(&json, &warned(text, &warnings));
    Ok(())
}

fn shortages(plan: &ClusterPlan) -> Vec<String> {
    plan.shortages.iter().map(ToString::to_string).collect()
}

fn warned(text: String, warnings: &[String]) -> String {
    warnings.iter().fold(text, |text, warning| format!("{text}\nWarning: {warning}."))
}
