//! A node's part in changing the cluster. Any of its messages may be lost, delayed or duplicated.
//!
//! Hubs learn each configuration from the folds, and their nodes pass it on to those that they poll.
//! A node that nobody polls, or whose hub is cut off, asks every other node in turn: all the hubs
//! that it knows of may have moved. [`News`] says which configurations it takes up.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::{
    Amendment, Configuration, Membership, RoleName, SetStage, Stage, Version,
};
use meridian_model::{Cluster, FoldNumber, Instant, LogTime, Peer, Position};
use meridian_protocol::{AdminCommand, BootId};
use serde::{Deserialize, Serialize};

use crate::abandoned::WholeArchives;
use crate::census::Census;
use crate::confirmation::{Attestation, Confirmation};
use crate::moves::Situation;
use crate::news::{News, Witnesses};
use crate::steward::Steward;
use crate::{Impasse, LINGER, NodeReport};

const POLL: Duration = Duration::from_secs(1);
/// While a role of the region is moving or being built, or a node waits to be confirmed.
const QUICK_POLL: Duration = Duration::from_millis(200);
/// A node that has not been polled for this long looks for a newer configuration.
const NEGLECT: Duration = Duration::from_secs(3);

/// Between two nodes' agents. It is encoded as JSON, as a configuration is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeMessage {
    /// The sender has this version, and wants any later one.
    Has(Version),
    Configuration(Box<Configuration>),
    /// For the receiver's hub, in case that leads the merger.
    Amend(Amendment),
    Poll {
        boot: BootId,
        asked: Instant,
        version: Version,
        attestation: Attestation,
    },
    Report {
        boot: BootId,
        asked: Instant,
        report: Box<NodeReport>,
    },
    Save(Peer, FoldNumber),
    /// Delete this leftover folder, if the configuration is still this one.
    Discard(Version, RoleName),
    /// From a node that has no room to save this version.
    AskArchives {
        version: Version,
        asked: Instant,
    },
    WholeArchives {
        asked: Instant,
        shards: Vec<RoleName>,
    },
    /// From edition 4 on. See [`AdminCommand::DigestState`].
    DigestState(Peer, Position),
}

impl NodeMessage {
    pub fn of(cluster: &Cluster) -> Self {
        Self::Configuration(Box::new(cluster.configuration().clone()))
    }
}

#[derive(Debug)]
pub enum AgentEffect {
    /// The receiver may be the sender.
    Send(usize, NodeMessage),
    /// Save this configuration, start and stop roles by it, and give it to the others.
    Adopt(Arc<Cluster>),
    /// See [`Input::ConfirmedThrough`](meridian_protocol::Input::ConfirmedThrough).
    Confirm(Peer, LogTime),
    Command(Peer, AdminCommand),
    Amend(Peer, Amendment),
    Discard(RoleName),
}

#[derive(Debug)]
pub struct Agent {
    me: usize,
    boot: BootId,
    repair_after: Duration,
    linger: Duration,
    /// Empty unless the node has a hub.
    census: Census,
    /// Idle unless that is the [steward's](Census::steward).
    steward: Steward,
    /// At the last step.
    version: Version,
    witnesses: Witnesses,
    /// When the last [doubtful](News::Doubtful) configuration came, and why that waited.
    awaited: (Instant, Vec<String>),
    /// Whether one has come since the node last adopted any.
    doubts_new_hubs: bool,
    impasses: Vec<Impasse>,
    confirmation: Confirmation,
    is_confirmed: bool,
    whole_archives: WholeArchives,
    last_polled: Instant,
    next_round: Instant,
}

impl Agent {
    pub fn new(me: usize, boot: BootId, repair_after: Duration, now: Instant) -> Self {
        let (census, steward) = Default::default();
        Self {
            me,
            boot,
            repair_after,
            linger: LINGER,
            census,
            steward,
            version: Version::default(),
            witnesses: Witnesses::default(),
            awaited: (now, Vec::new()),
            doubts_new_hubs: false,
            impasses: Vec::new(),
            confirmation: Confirmation::default(),
            is_confirmed: false,
            whole_archives: WholeArchives::default(),
            last_polled: now,
            next_round: now,
        }
    }

    /// For stores that keep a position readable for this long, and not for the usual five minutes.
    #[must_use]
    pub fn with_pages_lasting(self, linger: Duration) -> Self {
        Self { linger, ..self }
    }

    /// `cluster` is the configuration that the node has adopted. `own` must have been gathered after
    /// that, and after the messages arrived.
    pub fn step(
        &mut self,
        now: Instant,
        (cluster, own): (&Cluster, NodeReport),
        messages: Vec<(usize, NodeMessage)>,
        effects: &mut Vec<AgentEffect>,
    ) {
        // The last polls may have been of the version that it has adopted since.
        if std::mem::replace(&mut self.version, cluster.version()) != cluster.version() {
            self.awaited.1.clear();
            self.doubts_new_hubs = false;
            self.confirm(cluster, effects);
        }
        let own = NodeReport {
            version: cluster.version(),
            is_unconfirmed: !self.is_confirmed,
            silences: self.census.silences(),
            ..own
        };
        for (from, message) in messages {
            self.receive(now, (cluster, &own), (from, message), effects);
        }
        if now >= self.next_round {
            let region = cluster.region_of(self.me);
            let is_busy = cluster.moves().iter().any(|it| it.role.region() == region)
                || cluster.changing_sets().any(|set| set.stage == SetStage::Building)
                || !self.is_confirmed
                || self.census.reports().any(|(_, report)| report.is_unconfirmed);
            self.next_round = now.next_beat(if is_busy { QUICK_POLL } else { POLL });
            self.prompt_roles(cluster, effects);
            self.look_for_news(now, cluster, &own, effects);
            self.supervise(now, (cluster, &own), effects);
            self.list_impasses(now);
        }
    }

    /// In place of [`Agent::step`], while the node has no room to save `cluster`. A report promises that
    /// its version is saved, so it gives none. It still hears of whatever may make room.
    pub fn step_unsaved(
        &mut self,
        now: Instant,
        (cluster, own): (&Cluster, NodeReport),
        messages: Vec<(usize, NodeMessage)>,
        effects: &mut Vec<AgentEffect>,
    ) {
        if now >= self.next_round {
            self.whole_archives.make_room(now, (self.me, cluster, &own), effects);
        }
        self.next_round = now.next_beat(QUICK_POLL);
        for (from, message) in messages {
            let message = match message {
                NodeMessage::Poll { version, .. } => NodeMessage::Has(version),
                other => other,
            };
            self.receive(now, (cluster, &own), (from, message), effects);
        }
    }

    pub fn wake_at(&self) -> Instant {
        self.next_round
    }

    /// Whether the node has had the log's configuration at some time since it started. Until then it may
    /// lack roles that the cluster counts on, or take their folders for leftovers.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    pub fn impasses(&self) -> &[Impasse] {
        &self.impasses
    }

    fn list_impasses(&mut self, now: Instant) {
        let (heard, reasons) = &self.awaited;
        // Release 0.3.0 decodes no other kind that has a reason of its own.
        let own = reasons.iter().filter(|_| now - *heard < NEGLECT).cloned().map(Impasse::NoRoom);
        self.impasses = self.steward.impasses.iter().cloned().chain(own).collect();
    }

    /// The nodes to send an amendment to. One of them has the merger's leader.
    pub fn deciders(cluster: &Cluster) -> impl Iterator<Item = usize> {
        let hubs = cluster.regions().flat_map(|region| cluster.holders(region, RoleName::Hub));
        hubs.filter_map(|hub| cluster.host(hub))
    }

    fn receive(
        &mut self,
        now: Instant,
        (cluster, own): (&Cluster, &NodeReport),
        (from, message): (usize, NodeMessage),
        effects: &mut Vec<AgentEffect>,
    ) {
        let theirs = match &message {
            NodeMessage::Has(version) | NodeMessage::Poll { version, .. } => Some(*version),
            NodeMessage::Report { report, .. } => Some(report.version),
            _ => None,
        };
        if theirs.is_some_and(|theirs| theirs < cluster.version()) {
            effects.push(AgentEffect::Send(from, NodeMessage::of(cluster)));
        }
        self.witnesses.note_sign_of_life(from);
        match message {
            _ if cluster.membership(from) == Membership::Removed => {}
            NodeMessage::Has(theirs) if theirs > cluster.version() => {
                effects.push(AgentEffect::Send(from, NodeMessage::Has(cluster.version())));
            }
            NodeMessage::Has(_) => {}
            NodeMessage::Configuration(theirs) => {
                let Ok(theirs) = Cluster::configured(*theirs) else { return };
                let log = own.roles.iter().find_map(|hub| hub.logged.filter(|_| hub.is_registered));
                let sender = (from != self.me).then_some(from);
                let (me, witnesses) = (self.me, &mut self.witnesses);
                match News::judge(now, (me, cluster), (sender, theirs), log, witnesses) {
                    News::Adopt(it) => effects.push(AgentEffect::Adopt(it.into())),
                    News::Lost => {
                        let again = Amendment { expects: cluster.version(), changes: Vec::new() };
                        let send = |to| AgentEffect::Send(to, NodeMessage::Amend(again.clone()));
                        effects.extend(Self::deciders(cluster).map(send));
                    }
                    News::Doubtful(version, awaited) => {
                        self.ask_known_hubs(now, cluster, version, effects);
                        (self.awaited, self.doubts_new_hubs) = ((now, awaited), true);
                    }
                    News::None => {}
                }
            }
            NodeMessage::Amend(amendment) => {
                effects.extend(self.hub(cluster).map(|hub| AgentEffect::Amend(hub, amendment)));
            }
            // A move waits for every node that reports to have its version. This one may be waiting for
            // that very move, to remove a dead node, so it lets itself be taken for absent.
            NodeMessage::Poll { version, .. }
                if self.doubts_new_hubs && version > cluster.version() =>
            {
                effects.push(AgentEffect::Send(from, NodeMessage::Has(cluster.version())));
            }
            NodeMessage::Poll { boot, asked, version, attestation } => {
                self.last_polled = now;
                self.confirmation.hear(from, version, attestation);
                self.confirm(cluster, effects);
                let report = Box::new(own.clone());
                effects.push(AgentEffect::Send(from, NodeMessage::Report { boot, asked, report }));
            }
            NodeMessage::Report { boot, asked, report } if boot == self.boot => {
                self.census.hear(from, asked, *report);
            }
            NodeMessage::Save(store, fold) if own.role(store).is_some() => {
                effects.push(AgentEffect::Command(store, AdminCommand::Save(fold)));
            }
            NodeMessage::DigestState(store, at) if own.role(store).is_some() => {
                effects.push(AgentEffect::Command(store, AdminCommand::DigestState(at)));
            }
            NodeMessage::Discard(version, role)
                if self.is_confirmed
                    && version == cluster.version()
                    && own.leftovers.contains(&role) =>
            {
                // Before any newer configuration is adopted, which may give the role back.
                effects.insert(0, AgentEffect::Discard(role));
            }
            NodeMessage::AskArchives { version, asked } if version == cluster.version() => {
                let shards = WholeArchives::of(own);
                effects.push(AgentEffect::Send(from, NodeMessage::WholeArchives { asked, shards }));
            }
            NodeMessage::WholeArchives { asked, shards } if asked <= now => {
                self.whole_archives.hear(asked, shards);
            }
            NodeMessage::Report { .. }
            | NodeMessage::Save(..)
            | NodeMessage::DigestState(..)
            | NodeMessage::Discard(..)
            | NodeMessage::AskArchives { .. }
            | NodeMessage::WholeArchives { .. } => {}
        }
    }

    /// A node answers only a version that differs from its own, so each is sent both.
    fn ask_known_hubs(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        doubtful: Version,
        effects: &mut Vec<AgentEffect>,
    ) {
        for node in Self::deciders(cluster).filter(|node| *node != self.me) {
            self.witnesses.note_question(now, node);
            let ask = |version| AgentEffect::Send(node, NodeMessage::Has(version));
            effects.extend([cluster.version(), doubtful].map(ask));
        }
    }

    fn confirm(&mut self, cluster: &Cluster, effects: &mut Vec<AgentEffect>) {
        let tell =
            |role| Some(AgentEffect::Confirm(role, self.confirmation.through(cluster, role)?));
        // Before any newer configuration is adopted, of which this says nothing.
        let at = effects.iter().take_while(|it| !matches!(it, AgentEffect::Adopt(_))).count();
        effects.splice(at..at, cluster.hosted_by(self.me).filter_map(tell));
        self.is_confirmed |= self.confirmation.confirms(cluster, cluster.region_of(self.me));
    }

    fn hub(&self, cluster: &Cluster) -> Option<Peer> {
        cluster.hosted_by(self.me).find(|role| matches!(role, Peer::Hub { .. }))
    }

    /// A replica that is about to stop gives up its leadership. While one drains, probes make sure
    /// that its group commits something, however idle it is.
    fn prompt_roles(&self, cluster: &Cluster, effects: &mut Vec<AgentEffect>) {
        let is_near = |role: Peer| role.region() == cluster.region_of(self.me);
        for it in cluster.moves().iter().filter(|it| it.role.lane().is_some() && is_near(it.role)) {
            let prober = match it.role {
                Peer::Hub { .. } => RoleName::Gateway,
                stripe => stripe.into(),
            };
            for own in cluster.hosted_by(self.me) {
                if let Some(lane) = it.role.lane().filter(|_| it.stage == Stage::Draining)
                    && own.in_lane(lane) == it.role
                {
                    effects.push(AgentEffect::Command(own, AdminCommand::HasStopped(lane)));
                }
                let command = match it.stage {
                    Stage::HandingOver if own == it.role => AdminCommand::StepDown,
                    Stage::Draining if RoleName::from(own) == prober => AdminCommand::Probe,
                    _ => continue,
                };
                effects.push(AgentEffect::Command(own, command));
            }
        }
    }

    fn look_for_news(
        &self,
        now: Instant,
        cluster: &Cluster,
        own: &NodeReport,
        effects: &mut Vec<AgentEffect>,
    ) {
        if now - self.last_polled >= NEGLECT || own.roles.iter().any(|role| role.is_isolated) {
            let others = Vec::from_iter(cluster.present_nodes().filter(|node| *node != self.me));
            let turn = self.me + (now - Instant::ZERO).as_secs() as usize;
            let next = turn.checked_rem(others.len()).map(|nth| others[nth]);
            effects.extend(next.map(|it| AgentEffect::Send(it, NodeMessage::Has(own.version))));
        }
    }

    fn supervise(
        &mut self,
        now: Instant,
        (cluster, own): (&Cluster, &NodeReport),
        effects: &mut Vec<AgentEffect>,
    ) {
        let Some(hub) = self.hub(cluster) else {
            (self.census, self.steward) = Default::default();
            return;
        };
        let (version, mut orders) = (cluster.version(), Vec::new());
        if self.census.steward(cluster, hub.region()) == Some(hub) {
            let Self { ref census, repair_after, linger, .. } = *self;
            let at = Situation { now, cluster, census, hub: own.role(hub), repair_after, linger };
            let changes = self.steward.next(at, hub.region(), &mut orders);
            if !changes.is_empty() {
                let amend = NodeMessage::Amend(Amendment { expects: version, changes });
                orders.extend(Self::deciders(cluster).map(|node| (node, amend.clone())));
            }
            if self.steward.must_lift_drains(now)
                && let Some(lifted) = cluster.without_drains()
            {
                orders.push((self.me, NodeMessage::of(&lifted)));
            }
            // No fold tells the other regions of a version whose drains have been lifted.
            if cluster.moves().iter().any(|it| it.role.region() == hub.region()) {
                orders.extend(Self::deciders(cluster).map(|it| (it, NodeMessage::Has(version))));
            }
        } else {
            self.steward = Steward::default();
        }
        let nodes = Vec::from_iter(cluster.nodes_in(hub.region()));
        let removed = self.census.poll(now, &nodes);
        orders.extend(removed.into_iter().map(|node| (node, NodeMessage::of(cluster))));
        let attestation = Attestation::of(cluster, own);
        let poll = NodeMessage::Poll { boot: self.boot, asked: now, version, attestation };
        orders.extend(nodes.into_iter().map(|node| (node, poll.clone())));
        effects.extend(orders.into_iter().map(|(node, order)| AgentEffect::Send(node, order)));
    }
}
