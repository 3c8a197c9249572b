//! `meridian fault` and `meridian heal`.

use anyhow::Result;
use meridian_lab::local::control::DemoControl;
use meridian_lab::local::{FaultKind, FaultSpec, FaultTarget, InjectedFault};
use serde_json::json;

use crate::context::{Exit, GlobalArgs};

#[derive(clap::Args)]
pub(crate) struct FaultArgs {
    /// cut, cut_link, mute, deafen, bar_out, bar_in, kill, stop, pause, power_loss, wipe, old_disk or
    /// lag; or, with --ms, slow_link, round_trip or slow_disk
    kind: FaultKind,
    /// A region, a node, all; or one of any, log, stripe, merger, certifier, kv, index, archive,
    /// stream and gateway, optionally in one region (west/kv). Or a link: east-west, or any two
    /// targets as east-1:merger
    target: String,
    /// What slow_link adds each way, or slow_disk to each sync; or the new round trip
    #[arg(long)]
    ms: Option<u32>,
}

/// Injects `fault`, or heals everything.
pub(crate) async fn run(context: &GlobalArgs, fault: Option<FaultArgs>) -> Result<Exit> {
    let cluster = context.load_cluster()?;
    let spec = fault.map(|FaultArgs { kind, target, ms }| FaultSpec { kind, target, ms });
    if let Some(Err(error)) = spec.as_ref().map(|spec| FaultTarget::parse(&cluster, &spec.target)) {
        return Ok(context.usage_error(&error.to_string()));
    }
    let is_heal = spec.is_none();
    let demo = DemoControl::beside(&context.cluster_path()?, cluster.id());
    let faults = demo.inject(spec, cluster.credentials()).await?;

    let (mut listed, mut text) = (Vec::new(), String::new());
    for InjectedFault { kind, target, nodes, .. } in &faults {
        // The demo may know of a later configuration.
        let name = |node: &usize| cluster.nodes().get(*node).map_or("a new node", |it| &it.name);
        let nodes = Vec::from_iter(nodes.iter().map(name));
        let verb = if is_heal { "Healed" } else { "Started" };
        text += &format!("{verb} {kind} {target}, on {}.\n", nodes.join(", "));
        listed.push(json!({"kind": kind, "target": target, "nodes": nodes}));
    }
    match faults.first() {
        None => text += "There was no fault to heal.",
        Some(_) if is_heal => {}
        Some(fault) if fault.kind == FaultKind::PowerLoss => {
            text += "On one machine that is only a kill. `meridian heal` ends it.";
        }
        Some(_) => text += "`meridian heal` ends it.",
    }
    context.print(&json!({ "faults": listed }), &text);
    Ok(Exit::Success)
}
