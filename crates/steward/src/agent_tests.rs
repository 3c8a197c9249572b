//! Which configurations an agent takes up, and when it holds its own to be the log's.

use std::time::Duration;

use meridian_model::cluster::{Amendment, Change, ClusterFile, NodeConfig};
use meridian_model::{Cluster, ClusterId, Date, Instant, Lane, LogTime, Peer, Region, Timeline};
use meridian_protocol::BootId;
use meridian_protocol::status::LoggedConfiguration;

use crate::news::TIME_TO_OBJECT;
use crate::tests::running;
use crate::{
    Agent, AgentEffect, Attestation, NodeMessage, NodeReport, REPAIR_AFTER, RoleReport, recall,
};

const SPARE: usize = 3;
const HUB: Peer = Peer::Hub { region: Region(0), lane: Lane(0) };
const SHORTEN: Change = Change::SetRetention(Some(REPAIR_AFTER));

/// Three nodes with hubs, and a spare.
fn founded() -> Cluster {
    let mut file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
    file.nodes.push(NodeConfig {
        name: "spare".into(),
        region: "east".into(),
        ..Default::default()
    });
    Cluster::new(file).unwrap()
}

fn timeline(nth: u64) -> Timeline {
    (0..nth).fold(Timeline::default(), |last, _| last.next(Date::ZERO, Date::ZERO, 7).0)
}

fn changed(cluster: &Cluster, changes: &[Change]) -> Cluster {
    let amendment = Amendment { expects: cluster.version(), changes: changes.into() };
    cluster.amend(&amendment, timeline(1)).unwrap()
}

struct TestNode {
    agent: Agent,
    cluster: Cluster,
    roles: Vec<RoleReport>,
    now: Instant,
}

impl TestNode {
    fn new(me: usize, cluster: &Cluster) -> Self {
        let agent = Agent::new(me, BootId(1), REPAIR_AFTER, Instant::ZERO);
        Self { agent, cluster: cluster.clone(), roles: Vec::new(), now: Instant::ZERO }
    }

    fn hear(&mut self, from: usize, message: NodeMessage) -> Vec<AgentEffect> {
        let own = NodeReport { roles: self.roles.clone(), ..NodeReport::default() };
        let mut effects = Vec::new();
        self.agent.step(self.now, (&self.cluster, own), vec![(from, message)], &mut effects);
        for effect in &effects {
            if let AgentEffect::Adopt(cluster) = effect {
                self.cluster = Cluster::clone(cluster);
            }
        }
        effects
    }

    fn poll(&mut self, from: usize, of: &Cluster, attestation: Attestation) -> Vec<AgentEffect> {
        let (boot, asked, version) = (BootId(2), Instant::ZERO, of.version());
        self.hear(from, NodeMessage::Poll { boot, asked, version, attestation })
    }
}

#[test]
fn only_most_of_the_registered_hubs_confirm_a_node_and_only_for_their_own_version() {
    let (first, second) = (founded(), changed(&founded(), &[SHORTEN]));
    let through = |is_registered| Attestation::Through { time: LogTime::ZERO, is_registered };
    let mut node = TestNode::new(SPARE, &first);
    for (hub, of, it) in [
        (0, &first, through(true)),
        (1, &first, Attestation::Unknown),
        (1, &first, through(false)),
        (1, &second, through(true)),
        (2, &second, through(true)),
    ] {
        node.poll(hub, of, it);
        assert!(!node.agent.is_confirmed(), "{hub}: {it:?}");
    }
    (1..3).for_each(|hub| _ = node.hear(hub, NodeMessage::of(&second)));
    assert!(node.agent.is_confirmed());
}

#[test]
fn a_configuration_is_taken_only_from_a_node_with_a_hub() {
    let (mut node, later) = (TestNode::new(0, &founded()), changed(&founded(), &[SHORTEN]));
    node.hear(SPARE, NodeMessage::of(&later));
    assert_eq!(node.cluster.retention(), None);
    node.hear(1, NodeMessage::of(&later));
    assert_eq!(node.cluster.version(), later.version());
}

#[test]
fn a_hub_has_the_log_outrank_a_configuration_of_a_timeline_that_ended_without_it() {
    let (mut node, lost) = (TestNode::new(0, &founded()), changed(&founded(), &[SHORTEN]));
    let logged = Some(LoggedConfiguration { timeline: timeline(2), ..Default::default() });
    node.roles.push(RoleReport { is_registered: true, logged, ..running(HUB, true) });
    let effects = node.hear(1, NodeMessage::of(&lost));
    assert_eq!(node.cluster.retention(), None);
    assert!(effects.iter().any(|it| matches!(it, AgentEffect::Send(_, NodeMessage::Amend(_)))));
}

#[test]
fn a_recall_and_a_change_that_cross_both_hold_whichever_comes_first() {
    let queue = Change::Queue { role: HUB, to: SPARE, is_repair: false };
    let joining = changed(&changed(&founded(), &[SHORTEN, queue]), &[HUB; 3].map(Change::Advance));
    let recalled = recall(&joining, joining.version(), HUB).unwrap();
    let lifted = changed(&joining, &[Change::SetRetention(None)]);
    let dismissed = changed(&lifted, &[Change::Dismiss(2)]);
    let both = recall(&dismissed, dismissed.version(), HUB).unwrap();
    for nth in 0..3 {
        let (mut node, mut order) =
            (TestNode::new(1, &joining), vec![(2, &lifted), (2, &dismissed)]);
        order.insert(nth, (0, &recalled));
        order.into_iter().for_each(|(from, it)| _ = node.hear(from, NodeMessage::of(it)));
        assert_eq!(node.cluster.configuration(), both.configuration(), "{nth}");
    }
}

#[test]
fn a_hub_that_a_lost_change_placed_does_not_spread_that_before_the_log_goes_on() {
    let queue = Change::Queue { role: HUB, to: SPARE, is_repair: false };
    let lost = changed(&changed(&founded(), &[SHORTEN, queue]), &[HUB; 4].map(Change::Advance));
    let mut put_back = TestNode::new(1, &founded());
    put_back.hear(SPARE, NodeMessage::of(&lost));
    assert_eq!(put_back.cluster.retention(), None, "it took the lost configuration");
}

fn with_two_hubs_moved() -> Cluster {
    let (name, api, peer) = ("later".into(), "api".into(), "peer".into());
    let later = NodeConfig { name, api, peer, region: "east".into(), ..Default::default() };
    let mut moved = changed(&founded(), &[Change::Admit(later.into())]);
    for (role, to) in [(HUB, SPARE), (HUB.in_lane(Lane(1)), SPARE + 1)] {
        moved = changed(&moved, &[Change::Queue { role, to, is_repair: false }]);
        moved = changed(&moved, &[role; 4].map(Change::Advance));
    }
    moved
}

#[test]
fn hubs_that_have_moved_are_believed_together_once_a_former_one_agrees() {
    let (moved, mut stale) = (with_two_hubs_moved(), TestNode::new(2, &founded()));
    let question = NodeMessage::Has(founded().version());
    let is_question = |it: &AgentEffect| matches!(it, AgentEffect::Send(0, it) if *it == question);
    assert!(stale.hear(SPARE, NodeMessage::of(&moved)).iter().any(is_question));
    for (from, is_believed) in [(0, false), (SPARE, false), (SPARE + 1, true)] {
        stale.hear(from, NodeMessage::of(&moved));
        assert_eq!(stale.cluster.version() == moved.version(), is_believed);
    }
}

#[test]
fn two_new_hubs_are_not_believed_against_all_those_that_were_put_back() {
    let lost = changed(&with_two_hubs_moved(), &[SHORTEN]);
    let mut put_back = TestNode::new(2, &founded());
    for (from, theirs) in [(0, &founded()), (1, &founded()), (SPARE, &lost), (SPARE + 1, &lost)] {
        put_back.hear(from, NodeMessage::of(theirs));
    }
    assert_eq!(put_back.cluster.retention(), None, "it took the lost configuration");
}

/// Its old version would hold up every move, and so the removal that it may be waiting for.
#[test]
fn a_node_that_doubts_the_new_hubs_gives_them_no_report() {
    let (moved, mut stale) = (with_two_hubs_moved(), TestNode::new(2, &founded()));
    let mut reports_to = |from, theirs: &Cluster| {
        stale.hear(from, NodeMessage::of(theirs));
        let sent = stale.poll(from, theirs, Attestation::Unknown);
        sent.iter().any(|it| matches!(it, AgentEffect::Send(_, NodeMessage::Report { .. })))
    };
    assert!(!reports_to(SPARE, &moved));
    assert!(reports_to(0, &founded()));
    reports_to(0, &moved);
    assert!(reports_to(SPARE + 1, &moved));
}

/// A second later, both new hubs send it again.
fn hear_the_new_hubs(node: &mut TestNode, theirs: &Cluster) {
    node.now = node.now + Duration::from_secs(1);
    [SPARE, SPARE + 1].into_iter().for_each(|from| _ = node.hear(from, NodeMessage::of(theirs)));
}

#[test]
fn two_new_hubs_are_not_believed_while_the_former_ones_have_yet_to_start() {
    let lost = changed(&with_two_hubs_moved(), &[SHORTEN]);
    let mut put_back = TestNode::new(2, &founded());
    (0..3600).for_each(|_| hear_the_new_hubs(&mut put_back, &lost));
    assert_eq!(put_back.cluster.retention(), None, "it took the lost configuration");
    let said = Vec::from_iter(put_back.agent.impasses().iter().map(ToString::to_string));
    assert!(said.len() == 2 && said[0].contains("east-3 believes no new hub until east-1"));
}

fn with_two_machines_replaced() -> Cluster {
    let mut replaced = changed(&with_two_hubs_moved(), &[SHORTEN]);
    for (old, to) in [(0, SPARE), (1, SPARE + 1)] {
        for role in Vec::from_iter(replaced.hosted_by(old)) {
            replaced = changed(&replaced, &[Change::Queue { role, to, is_repair: false }]);
            while replaced.move_of(role).is_some() {
                replaced = changed(&replaced, &[Change::Advance(role)]);
            }
        }
        replaced = changed(&replaced, &[Change::Dismiss(old), Change::Remove(old)]);
    }
    replaced
}

#[test]
fn new_hubs_are_believed_alone_only_once_the_removed_ones_have_left_a_question_unanswered() {
    let (replaced, mut stale) = (with_two_machines_replaced(), TestNode::new(2, &founded()));
    for _ in 0..60 {
        hear_the_new_hubs(&mut stale, &replaced);
        stale.hear(0, NodeMessage::Has(founded().version()));
    }
    let said = Vec::from_iter(stale.agent.impasses().iter().map(ToString::to_string));
    assert!(said.len() == 1 && said[0].contains("Stop east-1"), "{said:?}");
    (0..TIME_TO_OBJECT.as_secs()).for_each(|_| hear_the_new_hubs(&mut stale, &replaced));
    assert_eq!(stale.cluster.retention(), None, "it took the lost configuration");
    hear_the_new_hubs(&mut stale, &replaced);
    assert_eq!(stale.cluster.version(), replaced.version());
}

/// It was not put back. The others were, and have their hubs again.
#[test]
fn a_node_does_not_wait_for_hubs_that_only_lost_changes_added() {
    let mut lost = founded();
    for (lane, to) in (0..3).zip(SPARE + 1..) {
        let (role, named) = (HUB.in_lane(Lane(lane)), |it| format!("{it}{lane}"));
        let (name, api, peer) = (named("lost"), named("api"), named("peer"));
        let added = NodeConfig { name, api, peer, region: "east".into(), ..Default::default() };
        let queue = Change::Queue { role, to, is_repair: false };
        lost = changed(&lost, &[Change::Admit(added.into()), queue]);
        lost = changed(&lost, &[role; 4].map(Change::Advance));
    }
    let again = Amendment { expects: founded().version(), changes: Vec::new() };
    let (live, mut node) =
        (founded().amend(&again, timeline(2)).unwrap(), TestNode::new(SPARE, &lost));
    for _ in 0..=TIME_TO_OBJECT.as_secs() {
        node.now = node.now + Duration::from_secs(1);
        (0..2).for_each(|hub| _ = node.hear(hub, NodeMessage::of(&live)));
    }
    assert_eq!(node.cluster.version(), live.version());
}

/// It hears just what the stale node above ends by hearing, so it must take up the lost configuration.
#[test]
fn a_hub_that_was_put_back_attests_no_retention_that_its_log_lacks() {
    let (lost, mut put_back) = (with_two_machines_replaced(), TestNode::new(2, &founded()));
    (0..60).for_each(|_| hear_the_new_hubs(&mut put_back, &lost));
    assert_eq!(put_back.cluster.version(), lost.version());
    for (retention, is_attested) in [(None, false), (lost.retention(), true)] {
        let logged = Some(LoggedConfiguration { retention, ..Default::default() });
        put_back.roles = vec![RoleReport { logged, ..running(HUB.in_lane(Lane(2)), true) }];
        put_back.now = put_back.now + Duration::from_secs(1);
        let sent = put_back.hear(SPARE, NodeMessage::Has(lost.version()));
        let attestation = sent.iter().find_map(|it| match it {
            AgentEffect::Send(_, NodeMessage::Poll { attestation, .. }) => Some(*attestation),
            _ => None,
        });
        assert_eq!(attestation.unwrap() != Attestation::Unknown, is_attested);
    }
}

// Known issue: stale-node-waits-for-a-removal.
#[test]
#[should_panic(expected = "it waits for the removal")]
fn a_stale_node_believes_the_new_hubs_while_the_last_one_that_it_knew_is_being_removed() {
    let [name, api, peer, region] = ["stale", "stale:1", "stale:2", "east"].map(String::from);
    let admit = Change::Admit(NodeConfig { name, api, peer, region, ..Default::default() }.into());
    let latest = changed(&with_two_machines_replaced(), &[admit, Change::Dismiss(2)]);
    let mut file = founded().file().clone();
    let bare = |it: &NodeConfig| NodeConfig { roles: Vec::new(), ..it.clone() };
    file.nodes.extend(latest.nodes()[SPARE + 1..].iter().map(bare));
    let mut stale = TestNode::new(file.nodes.len() - 1, &Cluster::new(file).unwrap());
    (0..60).for_each(|_| hear_the_new_hubs(&mut stale, &latest));
    let said = Vec::from_iter(stale.agent.impasses().iter().map(ToString::to_string));
    assert!(said.iter().all(|it| it.contains("until east-3 has answered")), "{said:?}");
    assert_eq!(stale.cluster.version(), latest.version(), "it waits for the removal");
}
