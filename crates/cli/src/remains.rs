//! What `verify`, `purge` and `erasure status` check besides the stores that serve: whether purged values are left elsewhere.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use meridian_admin::{lasting_remains, remains};
use meridian_model::cluster::Membership;
use meridian_model::{Cluster, Position};

use crate::changes::show_new;
use crate::node::rows_left_by;
use crate::output::note;

/// A log that is new, or was rolled back, is cleaned well within this.
const PATIENCE: Duration = Duration::from_secs(3 * 60);

/// Whether every node has said that nothing is left from the last purge. It names whatever is.
pub(crate) async fn are_nodes_clean(cluster: &Cluster) -> bool {
    let (cluster, mut shown) = (Arc::new(cluster.clone()), BTreeSet::new());
    let left = lasting_remains(&cluster, PATIENCE, |waits| show_new(waits, &mut shown)).await;
    let left = [left.obstacles, left.passing].concat();
    left.iter().for_each(|it| note(format_args!("error: purged values may be left: {it}")));
    left.is_empty()
}

/// How far the least clean copy is purged, if the cluster should be `through` here. It names what is less so.
pub(crate) async fn least_clean(cluster: &Cluster, through: Position) -> Position {
    let left = remains(cluster).await;
    let phrases = [left.obstacles, left.passing].concat();
    phrases.iter().for_each(|it| note(format_args!("warning: purged values may be left: {it}")));
    if phrases.is_empty() { through } else { through.min(left.clean_through) }
}

/// Fails if a removed node's database still has its rows, and names each that cannot be asked.
pub(crate) fn check_removed_nodes(cluster: &Cluster) -> Result<()> {
    let is_removed = |node: &usize| cluster.membership(*node) == Membership::Removed;
    for node in (0..cluster.nodes().len()).filter(is_removed) {
        let Some(rows) = rows_left_by(cluster, node)? else { continue };
        ensure!(!rows.were_seen, "erased values may be left: {rows} Then run this again");
        note(format_args!("warning: {rows}"));
    }
    Ok(())
}
