//! `meridian status`: what is wrong and what to do, who leads, and how far each part has come.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use meridian_admin::{ClusterStatus, Finding, MoveSummary, SetSummary, UpgradeSummary, diagnose};
use meridian_model::{Lane, Peer, Position, Region, StoreKind};
use meridian_protocol::RegionHealth;
use meridian_protocol::status::{Hotspot, Status};
use serde::Serialize;
use serde_json::json;

use crate::context::{Exit, GlobalArgs};
use crate::reshard::shard_counts;

const LISTED_DETAILS: usize = 3;

#[derive(Serialize)]
struct RegionSummary<'a> {
    name: &'a str,
    /// A gateway that answers, if any does.
    http: String,
    /// `None`, here and below, if no role that knows the figure has answered.
    health: Option<RegionHealth>,
    position: Option<Position>,
    backlog: Option<u64>,
    sequencer_leader: Option<&'a str>,
    stripe_leaders: Vec<Option<&'a str>>,
    /// For each kind of store, how many positions its slowest copy is behind.
    lag: std::collections::BTreeMap<StoreKind, Option<u64>>,
}

pub(crate) async fn run(context: &GlobalArgs) -> Result<Exit> {
    let status = ClusterStatus::take_settled(&Arc::new(context.load_cluster()?)).await;
    let cluster = &status.cluster;
    let regions: Vec<_> = cluster.regions().map(|region| summarize(&status, region)).collect();
    let merger = status.merger_leader().map(|leader| status.host_name(leader));
    let (symptoms, hottest) = (status.symptoms(), status.hottest());
    let problems = Vec::from_iter(symptoms.iter().map(|symptom| symptom.text.clone()));
    let ids = status.fullest_ids().map(|(_, used)| used);
    let mut findings = diagnose(cluster, symptoms);
    findings.extend(status.finding_on_times());
    findings.extend(meridian_admin::finding_on_zones(cluster));
    findings.extend(status.finding_on_kept_folders());
    let nodes = status.answers().map(|(node, answer)| {
        json!({"name": node.name, "region": node.region, "http": cluster.url(node),
               "zone": node.zone, "roles": node.roles,
               "up": answer.is_ok(), "status": answer.as_ref().ok()})
    });
    let (moves, rebuilds) = (MoveSummary::all(cluster), SetSummary::all(&status));
    let (upgrade, slow) = (UpgradeSummary::of(&status), slow_nodes(&status));
    let json = json!({
        "healthy": problems.is_empty(), "problems": problems, "position": status.head(),
        "merger_leader": merger, "regions": regions, "nodes": nodes.collect::<Vec<_>>(),
        "findings": findings, "hottest": hottest, "fullest_ids": ids, "upgrade": upgrade,
        "configuration": cluster.version().number, "moves": moves,
        "shards": shard_counts(cluster), "rebuilds": rebuilds, "slow_nodes": slow,
    });
    let headline = match findings.len() {
        0 => "Healthy".to_owned(),
        1 => "1 problem".to_owned(),
        count => format!("{count} problems"),
    };
    let (head, merger) = (status.head(), merger.unwrap_or("nobody"));
    let or_later = if status.knows_head() { "" } else { " or later" };
    let mut text = format!(
        "{headline}. The log is at position {head}{or_later}; {merger} leads the merger.\n"
    );
    text.extend(upgrade.advice.map(|advice| format!("{advice}\n")));
    text.extend(findings.iter().map(paragraph));
    text += &format!("\n{}\n{}", region_table(&regions), node_table(&status));
    if !slow.is_empty() {
        let names = Vec::from_iter(slow).join(", ");
        text += &format!(
            "\nWork goes round these nodes, which are far slower than their neighbours: {names}.\n"
        );
    }
    if !moves.is_empty() {
        text += "\nMoving:\n";
        text.extend(moves.iter().map(|it| format!("  {it}\n")));
    }
    if !rebuilds.is_empty() {
        text += "\nChanging shards:\n";
        text.extend(rebuilds.iter().map(|it| format!("  {it}\n")));
    }
    text.extend(ids.map(|used| format!("\nRequest ids take at most {used}.\n")));
    if !hottest.is_empty() {
        text += &format!("\n{}", hot_table(&hottest));
    }
    context.print(&json, &text);
    Ok(if status.nodes.iter().any(Result::is_ok) { Exit::Success } else { Exit::Error })
}

/// These are no problem for the cluster's health, since a large fleet always has some.
fn slow_nodes(status: &ClusterStatus) -> BTreeSet<&str> {
    let named = status.roles().flat_map(|(_, role)| match role {
        Status::Gateway(gateway) => &gateway.slow_nodes[..],
        _ => &[],
    });
    named.map(String::as_str).collect()
}

fn paragraph(Finding { headline, advice, runbook, details, count, .. }: &Finding) -> String {
    let mut text = format!("\n! {headline}.\n");
    text.extend(details.iter().take(LISTED_DETAILS).map(|detail| format!("    {detail}\n")));
    if *count > LISTED_DETAILS {
        text += &format!("    and {} more, which --json lists\n", count - LISTED_DETAILS);
    }
    text + &format!("  {advice}\n  See {runbook}\n")
}

fn summarize(status: &ClusterStatus, region: Region) -> RegionSummary<'_> {
    let cluster = &status.cluster;
    let here = || status.roles().filter(move |(peer, _)| peer.region() == region);
    let hub = status.foremost_hub(region);
    let leader = |replica| status.leader_beside(replica).map(|leader| status.host_name(leader));
    let lag = |wanted| {
        let copies = here().filter(|(peer, _)| cluster.serving(wanted).has(*peer));
        let lags = copies.map(|(_, store)| status.entries_after(store.position()));
        (wanted, lags.max().filter(|_| status.knows_head()))
    };
    let gateways =
        cluster.listed_gateways(region).into_iter().filter_map(|peer| cluster.host(peer));
    let gateway = gateways.min_by_key(|host| status.nodes[*host].is_err());
    let lane = Lane(0);
    let stripe_leader = |stripe| leader(Peer::Stripe { region, stripe, lane });
    RegionSummary {
        name: cluster.region_name(region),
        http: cluster.url(&cluster.nodes()[gateway.expect("every region has one")]),
        health: hub.map(|hub| hub.health),
        position: hub.map(|hub| hub.certified.position),
        backlog: hub.map(|hub| hub.backlog),
        sequencer_leader: leader(Peer::Hub { region, lane }),
        stripe_leaders: cluster.stripes().map(stripe_leader).collect(),
        lag: StoreKind::ALL.map(lag).into(),
    }
}

fn hot_table(fields: &[Hotspot]) -> String {
    let row = |field: &Hotspot| {
        let names = [&field.entity, &field.attribute].map(|name| name.escape_debug().to_string());
        let rates = [field.conflicts_per_s, field.commits_per_s, field.refusals_per_s];
        [&names[..], &rates.map(|rate| format!("{rate:.1}")), &[field.waiting.to_string()]].concat()
    };
    table("HOT ENTITY,ATTRIBUTE,CONFLICTS/S,COMMITS/S,REFUSED/S,QUEUED", fields.iter().map(row))
}

fn region_table(regions: &[RegionSummary<'_>]) -> String {
    let row = |region: &RegionSummary<'_>| {
        let health = match region.health {
            Some(RegionHealth::Open) => "open",
            Some(RegionHealth::Behind) => "catching up",
            Some(RegionHealth::CutOff) => "cut off",
            Some(RegionHealth::Starting) => "starting",
            Some(RegionHealth::Diverged) => "diverged",
            None => "down",
        };
        let led = region.stripe_leaders.iter().flatten().count();
        let lags: Vec<String> = region.lag.values().map(|lag| or_dash(*lag)).collect();
        vec![
            region.name.to_owned(),
            health.to_owned(),
            or_dash(region.position),
            or_dash(region.backlog),
            or_dash(region.sequencer_leader),
            format!("{led} of {}", region.stripe_leaders.len()),
            lags.join("/"),
            region.http.clone(),
        ]
    };
    let heads =
        "REGION,HEALTH,POSITION,BACKLOG,SEQUENCER,STRIPES LED,LAG KV/INDEX/ARCHIVE/STREAM,HTTP";
    table(heads, regions.iter().map(row))
}

fn node_table(status: &ClusterStatus) -> String {
    let rows = status.answers().map(|(node, answer)| {
        let usage = answer.as_ref().ok().map(|status| status.usage);
        let roles: Vec<String> = node.roles.iter().map(ToString::to_string).collect();
        vec![
            node.name.clone(),
            if answer.is_ok() { "up" } else { "DOWN" }.to_owned(),
            or_dash(answer.as_ref().ok().map(|it| &it.version)),
            or_dash(usage.map(|usage| format!("{:.0} s", usage.cpu_seconds))),
            or_dash(usage.map(|usage| format!("{} MiB", usage.resident_bytes >> 20))),
            or_dash(answer.as_ref().ok().map(|it| format!("{} MiB", it.disk.free_bytes >> 20))),
            roles.join(" "),
        ]
    });
    table("NODE,STATE,VERSION,CPU,MEMORY,DISK FREE,ROLES", rows)
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

fn table(heads: &str, rows: impl Iterator<Item = Vec<String>>) -> String {
    let heads = heads.split(',').map(str::to_owned).collect();
    let rows: Vec<Vec<String>> = std::iter::once(heads).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<usize> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:<width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(line).collect()
}
