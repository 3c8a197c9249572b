//! `meridian postgres`: keeps a table in step with the global log, until it is stopped.

use anyhow::{Context as _, Result};
use meridian_client::{Client, Config};
use meridian_model::{Key, Region};
use meridian_postgres::Replica;

use crate::context::{Context, Exit};

#[derive(clap::Args)]
#[command(after_help = "Example:
  meridian postgres postgres://replica@db/freight --prefix shipment/
  psql -c \"SELECT key FROM meridian.entities WHERE attributes->>'status' = 'loaded'\"")]
pub(crate) struct Args {
    /// The database. A password is better given in PGPASSWORD
    #[arg(env = "MERIDIAN_POSTGRES", hide_env_values = true, value_name = "URL")]
    database: String,
    /// The SQL schema for its tables
    #[arg(long, default_value = "meridian")]
    schema: String,
    /// Only keys that start like this
    #[arg(long)]
    prefix: Option<Key>,
    /// Follow this region for as long as it answers [default: the first]
    #[arg(long, env = "MERIDIAN_REGION")]
    region: Option<String>,
}

pub(crate) async fn run(context: &Context, args: Args) -> Result<Exit> {
    context.start_logging();
    let (cluster, Args { database, schema, prefix, region }) = (context.load_cluster()?, args);
    let home = region.map_or(Ok(Region(0)), |name| {
        cluster.region_named(&name).with_context(|| format!("no region is called {name:?}"))
    })?;
    let client = Client::new(Config::for_cluster(&cluster, home));
    let (cluster, prefix) = (cluster.id(), prefix.unwrap_or_default());
    let replica = Replica { client, cluster, prefix, database, schema };
    match replica.run().await? {}
}
