//! The attributes that a new cluster treats specially, for `init` and a bare `start`.

use std::collections::BTreeSet;
use std::convert::Infallible;

use anyhow::{Result, bail};
use meridian_model::{Attributes, Name};

#[derive(clap::Args)]
#[group(id = "attributes")]
#[command(next_help_heading = "The attributes of a new cluster")]
pub(crate) struct AttributeArgs {
    /// Searchable by exact value
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = listed_name)]
    indexed: Vec<Name>,
    /// Searchable by word
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = listed_name)]
    text: Vec<Name>,
    /// Searchable by range, and sortable
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = listed_name)]
    ordered: Vec<Name>,
    /// Written only by transactions. Unlike the indexes, this list cannot be changed later
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = listed_name)]
    transactional: Vec<Name>,
}

impl AttributeArgs {
    pub(crate) fn added_to(&self, mut attributes: Attributes) -> Attributes {
        attributes.indexed.extend(named(&self.indexed).cloned());
        attributes.text.extend(named(&self.text).cloned());
        attributes.ordered.extend(named(&self.ordered).cloned());
        attributes.transactional.extend(named(&self.transactional).cloned());
        attributes
    }

    /// Whether a cluster with these attributes was made with them all. Its names may have spaces
    /// around them, which [`require_well_spelled`] reports.
    pub(crate) fn are_among(&self, made: &Attributes) -> bool {
        let has_all = |made: &BTreeSet<Name>, asked| {
            named(asked).all(|asked| made.iter().any(|name| name.trim() == asked))
        };
        has_all(&made.indexed, &self.indexed)
            && has_all(&made.text, &self.text)
            && has_all(&made.ordered, &self.ordered)
            && has_all(&made.transactional, &self.transactional)
    }
}

/// One name in a list such as `holder, slot`.
pub(crate) fn listed_name(text: &str) -> Result<Name, Infallible> {
    Ok(text.trim().into())
}

fn named(list: &[Name]) -> impl Iterator<Item = &Name> {
    list.iter().filter(|name| !name.is_empty())
}

/// A name with spaces around it is another attribute than the one that was meant. No cluster is
/// founded with one, but one that exists must still start.
pub(crate) fn require_well_spelled(attributes: &Attributes) -> Result<()> {
    for (list, names) in attributes.lists() {
        if let Some(name) = names.iter().find(|name| name.trim() != name.as_str()) {
            let meant = name.trim();
            bail!(
                "the cluster file lists {name:?} as {list}, with spaces, so {meant:?} is not {list}; \
                 to correct that takes a new cluster, with empty folders"
            );
        }
    }
    Ok(())
}
