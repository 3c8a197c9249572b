//! `meridian erase` and `meridian erasure`.

mod list;
mod purge;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use meridian_client::Error;
use meridian_model::api::At;
use meridian_model::{Key, limits};
use serde_json::json;

pub(crate) use self::list::ErasureList;
use self::list::{Line, require_erasable};
pub(crate) use self::purge::{PurgeArgs, purge};
use crate::calls::{ConnectionArgs, syntax};
use crate::context::{Exit, GlobalArgs};
use crate::output;

/// Long enough to outlast a failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(after_help = "An erasure cannot be undone. See docs/guide/erasure.md.

Examples:
  meridian erase person/7 person/8
  meridian erase --from erased.jsonl")]
pub(crate) struct EraseArgs {
    /// The keys of the entities
    #[arg(value_name = "KEY", value_parser = syntax::key, required_unless_present = "from")]
    entities: Vec<Key>,
    /// Erase what this file of `erasure list` has and the cluster lacks, and each line like
    /// {"entity": "person/7"}; - is standard input
    #[arg(long, value_name = "FILE", conflicts_with = "entities")]
    from: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
pub(crate) enum ErasureCommand {
    /// Print each erased key with its date, as JSON Lines. Keep that outside the cluster, for restores.
    List {
        /// Only the keys that start with this
        #[arg(long, value_name = "TEXT", value_parser = syntax::key)]
        prefix: Option<Key>,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
    /// Count the erasures that have yet to be purged, and list the erased entities that exist again.
    Status(purge::StatusArgs),
}

pub(crate) async fn erase(context: &GlobalArgs, args: EraseArgs) -> Result<Exit> {
    args.entities.iter().try_for_each(require_erasable)?;
    let ErasureList { made, mut wanted } = match &args.from {
        Some(path) => ErasureList::read(path)?,
        None => ErasureList { made: Vec::new(), wanted: args.entities },
    };
    wanted.sort_unstable();
    wanted.dedup();
    let (client, _) = args.connection.client(&context.load_cluster()?, CALL_TIMEOUT, false)?;
    let erase_all = async {
        let repeated = client.erase_again(&made).await?;
        client.erase_many(&wanted).await.map(|_| repeated)
    };
    let repeated = match erase_all.await {
        Ok(repeated) => repeated,
        Err(error) => {
            let exit = if let Error::Unknown { .. } = error { Exit::Unknown } else { Exit::Error };
            let advice = "not every entity is known to be erased; it is safe to run this again";
            context.fail(&anyhow::Error::from(error).context(advice));
            return Ok(exit);
        }
    };
    let (erased, skipped) = (repeated + wanted.len(), made.len() - repeated);
    let bookmark = client.bookmark();
    let position = bookmark.as_ref().map(|it| it.position);
    let mut text = format!("erased {erased} {}", if erased == 1 { "entity" } else { "entities" });
    text.extend(position.map(|position| format!(", through position {position}")));
    if skipped > 0 {
        text += &format!("; the cluster already had {skipped} of the list's erasures");
    }
    let json = json!({
        "erased": erased,
        "already_erased": skipped,
        "position": position,
        "bookmark": bookmark.map(|it| it.to_string()),
    });
    context.print(&json, &text);
    Ok(Exit::Success)
}

pub(crate) async fn run(context: &GlobalArgs, command: ErasureCommand) -> Result<Exit> {
    match command {
        ErasureCommand::List { prefix, connection } => list(context, prefix, connection).await,
        ErasureCommand::Status(args) => purge::status(context, args).await,
    }
}

async fn list(
    context: &GlobalArgs,
    prefix: Option<Key>,
    connection: ConnectionArgs,
) -> Result<Exit> {
    let (client, _) = connection.client(&context.load_cluster()?, CALL_TIMEOUT, false)?;
    let mut pages = client.erasures(prefix.unwrap_or_default()).at(At::Latest).limit(limits::PAGE);
    while let Some(page) = pages.next().await? {
        if page.items.into_iter().try_for_each(|it| output::json_line(&Line::from(it))).is_break() {
            break;
        }
    }
    Ok(Exit::Success)
}
