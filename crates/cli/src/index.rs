//! `meridian index`: changes which attributes can be searched, by building a new index beside the old.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use meridian_admin::{ClusterStatus, wait_for};
use meridian_client::{Client, Config};
use meridian_model::api::Call;
use meridian_model::cluster::ShardSet;
use meridian_model::{
    Attributes, Cluster, Condition, Field, IndexKind, LogTime, Name, Region, StoreKind, Test,
    Transaction,
};
use meridian_protocol::timing::INDEX_LEASE;
use serde_json::json;

use crate::changes::is_open;
use crate::context::{Exit, GlobalArgs};
use crate::reshard::replace_sets;

const FENCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub(crate) enum IndexCommand {
    /// Make attributes searchable, in the data that is already there too.
    Add {
        #[arg(value_name = "ATTRIBUTE", required = true, value_parser = added_name)]
        attributes: Vec<Name>,
        /// How they are searched
        #[arg(long, value_parser = index_kind(), default_value = "exact")]
        kind: IndexKind,
    },
    /// Make attributes unsearchable, and free their indexes' space. Their values stay.
    Drop {
        #[arg(value_name = "ATTRIBUTE", required = true, value_parser = one_name)]
        attributes: Vec<Name>,
        /// Drop only this kind [default: every kind]
        #[arg(long, value_parser = index_kind())]
        kind: Option<IndexKind>,
    },
    /// Show which attributes are searchable.
    List,
}

/// `init` reads `a,b` as two names, though one may have a comma. So that needs JSON's quotes.
fn one_name(text: &str) -> Result<Name, &'static str> {
    match serde_json::from_str::<String>(text) {
        Ok(quoted) => Ok(quoted.into()),
        Err(_) if text.contains(',') => {
            Err(r#"put spaces between names, or write one that has a comma as '"a,b"'"#)
        }
        Err(_) => Ok(text.into()),
    }
}

fn added_name(text: &str) -> Result<Name, &'static str> {
    one_name(text.trim())
}

fn index_kind() -> impl TypedValueParser<Value = IndexKind> {
    PossibleValuesParser::new(IndexKind::ALL.map(IndexKind::name)).map(|name| {
        IndexKind::ALL.into_iter().find(|kind| kind.name() == name).expect("it is one of those")
    })
}

pub(crate) async fn run(context: &GlobalArgs, command: IndexCommand) -> Result<Exit> {
    let cluster = meridian_admin::confirm(&context.load_cluster()?).await?;
    if let IndexCommand::Drop { attributes, kind } = &command {
        let sets = [cluster.serving(StoreKind::Index), cluster.eventual_set(StoreKind::Index)];
        for name in attributes {
            let has_it = |kind| sets.iter().any(|set| set.attributes.with(kind).contains(name));
            ensure!(
                chosen(*kind).any(has_it),
                "{name:?} has no such index; see `meridian index list`"
            );
        }
    }
    let attributes = if matches!(command, IndexCommand::List) {
        cluster.attributes().clone()
    } else {
        let wanted = |set: &ShardSet| {
            (set.kind == StoreKind::Index).then(|| (set.count, command.applied_to(&set.attributes)))
        };
        let cluster = replace_sets(cluster, &wanted).await?;
        context.remember(&cluster);
        fence_stale_gateways(&cluster).await.context(
            "the index serves, but a gateway that is out of reach may not know; run this again",
        )?;
        cluster.attributes().clone()
    };
    let lists = IndexKind::ALL.map(|kind| (kind.name(), attributes.with(kind)));
    let lines = lists.map(|(kind, names)| {
        let names = Vec::from_iter(names.iter().map(|name| name.escape_debug().to_string()));
        format!("{kind}: {}\n", if names.is_empty() { "-".into() } else { names.join(", ") })
    });
    context.print(&json!({"indexes": BTreeMap::from(lists)}), &lines.concat());
    Ok(Exit::Success)
}

/// A gateway that has missed the switch would search the old index. So once its lease has run out, the
/// log is taken to a new position, which that gateway cannot reach without learning so.
async fn fence_stale_gateways(cluster: &Arc<Cluster>) -> Result<()> {
    let status = ClusterStatus::take(cluster).await;
    let has_switched = |host: usize| {
        status.nodes[host].as_ref().is_ok_and(|node| node.configuration >= cluster.version())
    };
    let gateways = cluster.regions().flat_map(|region| cluster.gateways(region));
    if gateways.filter_map(|gateway| cluster.host(gateway)).all(has_switched) {
        return Ok(());
    }
    let switched = log_time(&status).context("no upgraded hub answers")?;
    let has_lapsed = |now: &ClusterStatus| log_time(now) > Some(switched + INDEX_LEASE);
    // An empty log has nothing to find, and its first entry may yet be a restore.
    let status = wait_for(cluster, FENCE_TIMEOUT, has_lapsed).await?;
    if status.head().0 > 0 {
        let region = cluster.regions().find(|it| is_open(&status, *it)).unwrap_or(Region(0));
        // Whatever its verdict, it takes a position, and writes nothing.
        let any = Field { entity: "index".into(), attribute: "switched".into() };
        let conditions = vec![Condition::Test(any, Test::Absent)];
        let transaction = Transaction { conditions, ..Transaction::default() };
        let client = Client::new(Config::for_cluster(cluster, region).timeout(FENCE_TIMEOUT));
        client.call(Call::Transact { idempotency_key: None, transaction }).await?;
    }
    Ok(())
}

fn log_time(status: &ClusterStatus) -> Option<LogTime> {
    let hubs = status.cluster.regions().flat_map(|region| status.hubs(region));
    hubs.map(|hub| hub.logged.time).max()
}

impl IndexCommand {
    fn applied_to(&self, before: &Attributes) -> Attributes {
        let mut after = before.clone();
        match self {
            Self::Add { attributes, kind } => after.with_mut(*kind).extend(attributes.clone()),
            Self::Drop { attributes, kind } => {
                chosen(*kind)
                    .for_each(|kind| after.with_mut(kind).retain(|it| !attributes.contains(it)));
            }
            Self::List => {}
        }
        after
    }
}

fn chosen(only: Option<IndexKind>) -> impl Iterator<Item = IndexKind> {
    IndexKind::ALL.into_iter().filter(move |kind| only.is_none_or(|only| only == *kind))
}
