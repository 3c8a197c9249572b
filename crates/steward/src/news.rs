//! Whether a node takes up a configuration that it is sent.
//!
//! A higher version is not enough. When every hub has been put back to an earlier disk, a node that was
//! not still has the changes that the log has lost, and must not bring them back.

use meridian_model::Cluster;
use meridian_model::cluster::{RoleName, Version};
use meridian_protocol::status::LoggedConfiguration;

use crate::recall;

#[derive(Debug)]
pub(crate) enum News {
    Adopt(Box<Cluster>),
    /// It outranks the log's, which must be committed again in the present timeline.
    Lost,
    None,
}

impl News {
    /// `sender` is `None` for the node itself, and `log` unless it has a registered hub.
    pub(crate) fn judge(
        own: &Cluster,
        (sender, theirs): (Option<usize>, Cluster),
        log: Option<LoggedConfiguration>,
    ) -> Self {
        let has_hub = |node: usize| {
            theirs.nodes().get(node).is_some_and(|it| it.roles.contains(&RoleName::Hub))
        };
        let (version, is_from_a_hub) = (theirs.version(), sender.is_none_or(has_hub));
        let adopted = if theirs.config_hash() != own.config_hash() {
            None
        } else if version <= own.version() {
            recall::redone(own.version(), &theirs).filter(|_| is_from_a_hub)
        } else if let Some(redone) = recall::redone(version, own) {
            Some(redone)
        } else if sender.is_none() || is_derived(version, own) {
            Some(theirs)
        } else if log.is_some_and(|log| is_lost(version, log)) {
            return Self::Lost;
        } else {
            is_from_a_hub.then_some(theirs)
        };
        adopted.map_or(Self::None, |it| Self::Adopt(it.into()))
    }
}

/// Whether it is one of the two that can follow `own` without a fold.
fn is_derived(version: Version, own: &Cluster) -> bool {
    own.without_drains().is_some_and(|it| it.version() == version)
        || recall::could_have_made(version, own)
}

/// A timeline's changes all come before the first fold of a later one.
fn is_lost(version: Version, log: LoggedConfiguration) -> bool {
    version > log.version
        && !version.timeline.supersedes(log.timeline)
        && version.timeline != log.timeline
}
