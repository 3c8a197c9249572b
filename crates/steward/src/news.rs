//! Whether a node takes up a configuration that it is sent.
//!
//! A higher version is not enough. When every hub has been put back to an earlier disk, a node that was
//! not still has the changes that the log has lost, and must not bring them back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::cluster::{Membership, RoleName, Version};
use meridian_model::{Cluster, Instant, Peer, Region};
use meridian_protocol::status::LoggedConfiguration;

use crate::{Agent, recall};

/// How long a node that is said to have been removed has, to show that it runs. It covers a dial and a
/// round trip at the greatest distance.
pub(crate) const TIME_TO_OBJECT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) enum News {
    Adopt(Box<Cluster>),
    /// It outranks the log's, which must be committed again in the present timeline.
    Lost,
    /// Only hubs that this node does not know of have sent this version, so it must ask the others.
    /// With why it goes on waiting, if that takes an operator.
    Doubtful(Version, Vec<String>),
    None,
}

impl News {
    /// `sender` is `None` for the node itself, and `log` unless it has a registered hub.
    pub(crate) fn judge(
        now: Instant,
        (me, own): (usize, &Cluster),
        (sender, theirs): (Option<usize>, Cluster),
        log: Option<LoggedConfiguration>,
        witnesses: &mut Witnesses,
    ) -> Self {
        let version = theirs.version();
        if theirs.config_hash() != own.config_hash() {
            return Self::None;
        }
        let is_from_a_hub =
            sender.is_none_or(|sender| witnesses.hear(now, (me, own), (sender, &theirs)));
        let adopted = if version <= own.version() {
            recall::redone(own.version(), &theirs).filter(|_| is_from_a_hub)
        } else if let Some(redone) = recall::redone(version, own) {
            Some(redone)
        } else if sender.is_none() || is_derived(version, own) {
            Some(theirs)
        } else if log.is_some_and(|log| is_lost(version, log)) {
            return Self::Lost;
        } else if let Some(sender) = sender.filter(|it| is_new_hub(own, (*it, &theirs)))
            && !is_from_a_hub
        {
            let known = hosts_of_hubs(own, theirs.region_of(sender));
            let why = |node| witnesses.why_awaited(now, (me, own), (node, &theirs));
            return Self::Doubtful(version, known.filter_map(why).collect());
        } else {
            is_from_a_hub.then_some(theirs)
        };
        adopted.map_or(Self::None, |it| Self::Adopt(it.into()))
    }
}

/// What the other nodes have shown this boot.
#[derive(Debug, Default)]
pub(crate) struct Witnesses {
    /// The last configuration that each has sent.
    versions: BTreeMap<usize, Version>,
    /// When each was first asked about a [doubtful](News::Doubtful) one, if it has been silent since.
    asked: BTreeMap<usize, Instant>,
    /// Those that have been heard after such a question.
    answered: BTreeSet<usize>,
}

impl Witnesses {
    pub(crate) fn note_question(&mut self, now: Instant, node: usize) {
        self.asked.entry(node).or_insert(now);
    }

    /// Call it for each message.
    pub(crate) fn note_sign_of_life(&mut self, node: usize) {
        self.answered.extend(self.asked.remove(&node).map(|_| node));
    }

    fn is_silent(&self, now: Instant, node: usize) -> bool {
        self.asked.get(&node).is_some_and(|asked| now - *asked >= TIME_TO_OBJECT)
    }

    /// What an operator must do about a node that `own` gives a hub, before `theirs` is believed.
    fn why_awaited(
        &self,
        now: Instant,
        (me, own): (usize, &Cluster),
        (node, theirs): (usize, &Cluster),
    ) -> Option<String> {
        let [me, name] = [me, node].map(|it| &own.nodes()[it].name);
        if self.is_silent(now, node) {
            let why = format!("{me} believes no new hub until {name} has answered or been removed");
            return (!is_removed(theirs, name)).then_some(why);
        }
        let objects =
            self.answered.contains(&node) && self.versions.get(&node) <= Some(&own.version());
        objects.then(|| {
            format!(
                "{me} believes no new hub while {name} runs with an older configuration. Stop {name}; \
                 or, if the cluster has been put back, stop the nodes that have got hubs since"
            )
        })
    }

    /// Whether the sender's word will do. If only `theirs` gives it a hub, a lost change may have done so,
    /// and the operator had no cause to put it back. Most of its region's hubs must then say the same.
    /// So must a node that would have been put back, unless all those of that region are gone.
    fn hear(
        &mut self,
        now: Instant,
        (me, own): (usize, &Cluster),
        (sender, theirs): (usize, &Cluster),
    ) -> bool {
        self.versions.insert(sender, theirs.version());
        let Some(hub) = hub_on(theirs, sender) else { return false };
        let agrees = |node: &usize| self.versions.get(node) == Some(&theirs.version());
        let is_gone =
            |node: usize| is_removed(theirs, &own.nodes()[node].name) && self.is_silent(now, node);
        let is_borne_out = Agent::deciders(own).any(|node| agrees(&node))
            || hosts_of_hubs(own, hub.region()).filter(|node| *node != me).all(is_gone);
        let agreeing = hosts_of_hubs(theirs, hub.region()).filter(agrees).count();
        !is_new_hub(own, (sender, theirs)) || (2 * agreeing > theirs.lanes().len() && is_borne_out)
    }
}

/// Whether `theirs` gives the node a hub, and `own` neither does nor is moving one there.
fn is_new_hub(own: &Cluster, (node, theirs): (usize, &Cluster)) -> bool {
    hub_on(theirs, node).is_some()
        && hub_on(own, node).is_none()
        && !own.eventual_roles(node).any(|role| matches!(role, Peer::Hub { .. }))
}

/// One that only a lost change added can never be removed, and another may have its number.
fn is_removed(cluster: &Cluster, name: &str) -> bool {
    cluster.node_named(name).is_none_or(|node| cluster.membership(node) == Membership::Removed)
}

fn hub_on(cluster: &Cluster, node: usize) -> Option<Peer> {
    cluster.peers().find(|it| matches!(it, Peer::Hub { .. }) && cluster.host(*it) == Some(node))
}

fn hosts_of_hubs(cluster: &Cluster, region: Region) -> impl Iterator<Item = usize> {
    cluster.holders(region, RoleName::Hub).filter_map(|hub| cluster.host(hub))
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
