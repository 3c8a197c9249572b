//! Whether a node takes up a configuration that it is sent.
//!
//! A higher version is not enough. When every hub has been put back to an earlier disk, a node that was
//! not still has the changes that the log has lost, and must not bring them back.

use std::collections::BTreeMap;

use meridian_model::cluster::{RoleName, Version};
use meridian_model::{Cluster, Peer};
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
        witnesses: &mut Witnesses,
    ) -> Self {
        let version = theirs.version();
        let is_from_a_hub = sender.is_none_or(|sender| witnesses.hear(own, (sender, &theirs)));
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

/// The last version that each hub's node has sent.
#[derive(Debug, Default)]
pub(crate) struct Witnesses(BTreeMap<usize, Version>);

impl Witnesses {
    /// Whether the sender's word will do. If only `theirs` gives it a hub, a lost change may have done so,
    /// and the operator had no cause to put it back. Most of its region's hubs must then say the same.
    fn hear(&mut self, own: &Cluster, (sender, theirs): (usize, &Cluster)) -> bool {
        let is_hub = |role: &Peer| matches!(role, Peer::Hub { .. });
        let hub_in =
            |it: &Cluster| it.peers().filter(is_hub).find(|hub| it.host(*hub) == Some(sender));
        let Some(hub) = hub_in(theirs) else { return false };
        self.0.insert(sender, theirs.version());
        let hosts = theirs.holders(hub.region(), RoleName::Hub).filter_map(|it| theirs.host(it));
        let agreeing = hosts.filter(|host| self.0.get(host) == Some(&theirs.version()));
        hub_in(own).is_some()
            || own.eventual_roles(sender).any(|role| is_hub(&role))
            || 2 * agreeing.count() > theirs.lanes().len()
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
