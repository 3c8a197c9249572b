//! `meridian index`: changes which attributes can be searched, by building a new index beside the old.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use meridian_model::cluster::ShardSet;
use meridian_model::{Attributes, IndexKind, Name, StoreKind};
use serde_json::json;

use crate::attributes::listed_name;
use crate::context::{Exit, GlobalArgs};
use crate::reshard::replace_sets;

#[derive(clap::Subcommand)]
pub(crate) enum IndexCommand {
    /// Make attributes searchable, in the data that is already there too.
    Add {
        #[arg(value_name = "ATTRIBUTE", required = true, value_parser = listed_name)]
        attributes: Vec<Name>,
        /// How they are searched
        #[arg(long, value_parser = index_kind(), default_value = "exact")]
        kind: IndexKind,
    },
    /// Make attributes unsearchable, and free their indexes' space. Their values stay.
    Drop {
        #[arg(value_name = "ATTRIBUTE", required = true)]
        attributes: Vec<Name>,
        /// Drop only this kind [default: every kind]
        #[arg(long, value_parser = index_kind())]
        kind: Option<IndexKind>,
    },
    /// Show which attributes are searchable.
    List,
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
