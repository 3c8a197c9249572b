//! `meridian erasure status`.

use std::sync::Arc;

use anyhow::Result;
use meridian_admin::confirm;
use serde_json::json;

use super::ledger::{Cutoff, Ledger, VouchArgs};
use super::{REVIVED_ADVICE, listing};
use crate::calls::ConnectionArgs;
use crate::context::{Exit, GlobalArgs};
use crate::retention::Age;

#[derive(clap::Args)]
#[command(
    after_help = "It exits with 1 if an erased entity has come back, and is not vouched for. \
A token needs --monitor and --read ''."
)]
pub(crate) struct StatusArgs {
    /// Exit with 1 if any erasure that is older than this, such as 30d, has yet to be purged
    #[arg(long, value_name = "AGE")]
    within: Option<Age>,
    #[command(flatten)]
    vouch: VouchArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub(crate) async fn status(context: &GlobalArgs, args: StatusArgs) -> Result<Exit> {
    let vouched = args.vouch.read()?;
    let cluster = Arc::new(confirm(&context.load_cluster()?).await?);
    let mut ledger = Ledger::read(&cluster, &args.connection).await?;
    ledger.purged_through = crate::remains::least_clean(&cluster, ledger.purged_through).await;
    let overdue = match args.within {
        Some(age) => ledger.due(Cutoff::ago(age)).await?,
        None => Vec::new(),
    };
    let overdue = Vec::from_iter(overdue.into_iter().map(|it| it.entity));
    let (all, unpurged) = (ledger.erasures.len(), ledger.unpurged().count());
    let oldest = ledger.unpurged().map(|it| it.erased_at).min();
    // If this fails, the overdue erasures are still shown.
    let found = ledger.written_again().await;
    let again = found.as_deref().ok();
    let revived = again.map(|again| vouched.others(again));
    let again = again.map(|again| Vec::from_iter(again.iter().map(|it| it.entity.clone())));

    let mut lines = vec![format!("erased entities: {all}, of which not yet purged: {unpurged}")];
    lines.extend(oldest.map(|date| format!("the oldest of those was last erased at {date}")));
    let unvouched = format!("NOT VOUCHED FOR ({REVIVED_ADVICE})");
    for (what, keys) in [
        ("OVERDUE", Some(&overdue)),
        ("written again since", again.as_ref()),
        (&unvouched, revived.as_ref()),
    ] {
        let keys = keys.filter(|keys| !keys.is_empty());
        lines.extend(keys.map(|keys| format!("{what}: {}", listing(keys))));
    }
    let json = json!({
        "erased": all,
        "unpurged": unpurged,
        "purged_through": ledger.purged_through,
        "oldest_unpurged": oldest.map(|date| date.to_string()),
        "overdue": overdue,
        "written_again": again,
        "not_vouched_for": revived,
    });
    context.print(&json, &lines.join("\n"));
    let is_well = overdue.is_empty() && vouched.others(&found?).is_empty();
    Ok(if is_well { Exit::Success } else { Exit::Error })
}
