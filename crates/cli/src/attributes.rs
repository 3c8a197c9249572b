//! The attributes that a new cluster treats specially, for `init` and a bare `start`.

use meridian_model::{Attributes, Name};

#[derive(clap::Args)]
#[group(id = "attributes")]
#[command(next_help_heading = "The attributes of a new cluster, which cannot be changed later")]
pub(crate) struct AttributeArgs {
    /// Searchable by exact value
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    indexed: Vec<Name>,
    /// Searchable by word
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    text: Vec<Name>,
    /// Written only by transactions
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    transactional: Vec<Name>,
}

impl AttributeArgs {
    pub(crate) fn added_to(&self, mut attributes: Attributes) -> Attributes {
        attributes.indexed.extend(self.indexed.iter().cloned());
        attributes.text.extend(self.text.iter().cloned());
        attributes.transactional.extend(self.transactional.iter().cloned());
        attributes
    }
}
