//! A group of real replicas. A test says which of them run; the others are paused and cut off.
//!
//! After every step, each replica's committed records must match those that any other ever
//! committed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{Index, Instant, Lane, Peer, Region};
use meridian_protocol::disk::SyncId;
use meridian_protocol::{
    AdminCommand, BootId, Effect, LeaderDeparture, Message, RaftEnvelope, ReplicaState, SyncNotice,
};
use meridian_replication::{FitnessInputs, LinkMonitor, RaftGroup, RaftGroupConfig};
use protobuf::Message as _;
use raft::eraftpb::Message as RaftMessage;
use raft::eraftpb::MessageType::{self, *};

use super::disk::{TAPE, TestDisk, TestImage};

const STEP: Duration = Duration::from_millis(10);
/// Time for several elections.
const LONG: Duration = Duration::from_secs(10);

/// A group of this size spans the regions.
pub(crate) const MERGER: usize = 9;

pub(crate) const ALL: &[usize] = &[0, 1, 2];

pub(crate) struct TestReplica {
    pub group: RaftGroup,
    pub disk: TestDisk,
    /// How long each sync takes. The replica goes on talking meanwhile.
    pub sync_time: Duration,
    /// Its machine stands still for the first 30 ms of every 200.
    pub stalls: bool,
    /// It does nothing in this step, though its clock goes on.
    pub is_frozen: bool,
    syncing: Option<(SyncId, Instant)>,
    pub now: Instant,
}

#[derive(Clone)]
pub(crate) struct InFlightMessage {
    pub from: usize,
    pub to: usize,
    pub kind: Option<MessageType>,
    pub raft: RaftEnvelope,
}

pub(crate) struct GroupHarness {
    pub replicas: Vec<TestReplica>,
    /// Only this replica's pre-vote requests arrive; or if it is no member, everybody's.
    pub only_candidate: usize,
    pub loses: fn(&InFlightMessage) -> bool,
    /// Everything ever sent, whether or not it arrived.
    pub sent: Vec<InFlightMessage>,
    /// Each with its sender. None arrives unless a test replays it.
    pub sync_notices: Vec<(usize, SyncNotice)>,
    pub departures: Vec<LeaderDeparture>,
    committed: BTreeMap<Index, Bytes>,
    boots: u64,
    is_mirrored: bool,
}

/// Nine are three regions of three, as the merger's voters are. Fewer are in one region.
pub(crate) fn peer(size: usize, member: usize) -> Peer {
    let lanes = if size == 9 { 3 } else { size };
    Peer::Hub { region: Region((member / lanes) as u8), lane: Lane((member % lanes) as u8) }
}

fn boot(
    size: usize,
    is_mirrored: bool,
    member: usize,
    boot: BootId,
    image: TestImage,
) -> TestReplica {
    let members = (0..size).map(|member| peer(size, member)).collect();
    let local = RaftGroupConfig::local(TAPE, members, peer(size, member), boot, 0);
    let config =
        RaftGroupConfig { message_bytes: 1 << 10, wide_area: size == MERGER, is_mirrored, ..local };
    let (disk, now) = (TestDisk::with_image(image), Instant::ZERO);
    let group = RaftGroup::open(config, &disk.recover(), now);
    let (sync_time, stalls, is_frozen, syncing) = Default::default();
    TestReplica { group, disk, sync_time, stalls, is_frozen, syncing, now }
}

impl GroupHarness {
    /// Every replica is registered, and there has been no election.
    pub(crate) fn bootstrapped(size: usize) -> Self {
        Self::new(size, false)
    }

    /// The same, for a tape that other regions copy. None of them ever answers.
    pub(crate) fn mirrored(size: usize) -> Self {
        Self::new(size, true)
    }

    fn new(size: usize, is_mirrored: bool) -> Self {
        let found = |member| {
            let name = BootId(member as u64);
            let mut replica = boot(size, is_mirrored, member, name, TestImage::default());
            replica.group.on_admin(AdminCommand::Bootstrap(name), &mut replica.disk.queue);
            replica.group.on_synced(replica.disk.sync().unwrap(), &mut Vec::new());
            replica
        };
        Self {
            replicas: (0..size).map(found).collect(),
            only_candidate: 0,
            loses: |_| false,
            sent: Vec::new(),
            sync_notices: Vec::new(),
            departures: Vec::new(),
            committed: BTreeMap::new(),
            boots: size as u64,
            is_mirrored,
        }
    }

    pub(crate) fn led_by_the_first(size: usize) -> Self {
        let mut rig = Self::bootstrapped(size);
        assert!(rig.elects(0, &Vec::from_iter(0..size)));
        rig
    }

    /// Replaces all of a replica's committed records with a checkpoint.
    pub(crate) fn trim(&mut self, member: usize) {
        let TestReplica { group, disk, .. } = &mut self.replicas[member];
        let head = group.committed().head();
        group.checkpoint(head, "state".into(), &mut disk.queue);
        group.trim(head, &mut disk.queue);
    }

    /// Lets each replica measure its links, given the milliseconds that a ping takes from one to
    /// another, if it arrives. No other message is delayed or lost for that.
    pub(crate) fn measure_links(&mut self, delay: impl Fn(usize, usize) -> Option<u64>) {
        self.measure_links_of(&Vec::from_iter(0..self.replicas.len()), delay);
    }

    /// The same, but the other replicas keep what they last measured.
    pub(crate) fn measure_links_of(
        &mut self,
        members: &[usize],
        delay: impl Fn(usize, usize) -> Option<u64>,
    ) {
        let size = self.replicas.len();
        let peers = Vec::from_iter((0..size).map(|member| peer(size, member)));
        let mut links =
            Vec::from_iter(peers.iter().map(|me| LinkMonitor::new(*me, peers.iter().copied())));
        let mut pings = Vec::<(u64, usize, usize, _)>::new();
        for millis in 1..3_000 {
            let now = Instant::ZERO + Duration::from_millis(millis);
            for (_, from, to, ping) in pings.extract_if(.., |(due, ..)| *due <= millis) {
                links[to].on_ping(now, peers[from], &ping);
            }
            for from in (0..size).filter(|_| millis % 100 == 0) {
                for (to, ping) in links[from].heartbeat(now) {
                    let to = peers.iter().position(|peer| *peer == to).unwrap();
                    pings.extend(delay(from, to).map(|delay| (millis + delay, from, to, ping)));
                }
            }
        }
        for &member in members {
            self.replicas[member].group.update_fitness(&links[member], FitnessInputs::default());
        }
    }

    /// Tells every replica that its connection to this member has ended.
    pub(crate) fn disconnect(&mut self, member: usize) {
        let peer = peer(self.replicas.len(), member);
        self.replicas.iter_mut().for_each(|it| it.group.on_disconnected(it.now, peer));
    }

    /// Whether a member gets registered, with only these replicas running.
    pub(crate) fn registers(&mut self, member: usize, among: &[usize]) -> bool {
        self.reaches(among, |rig| rig.replica_state(member) == ReplicaState::Registered)
    }

    pub(crate) fn admin(&mut self, member: usize, admin: impl Fn(BootId) -> AdminCommand) {
        let TestReplica { group, disk, .. } = &mut self.replicas[member];
        group.on_admin(admin(group.status().boot), &mut disk.queue);
    }

    /// What `meridian vouch` does.
    pub(crate) fn vouch(&mut self, members: &[usize]) {
        members.iter().for_each(|member| self.admin(*member, AdminCommand::Vouch));
    }

    /// What `meridian vouch --stopped` does besides.
    pub(crate) fn waive(&mut self, members: &[usize], missing: u8) {
        let last = members.iter().map(|at| self.replicas[*at].group.last_index()).max();
        let term = members.iter().map(|at| self.replicas[*at].group.term()).max().unwrap();
        let (missing, through) = (Lane(missing), last.unwrap());
        for member in members {
            self.admin(*member, |boot| AdminCommand::Waive {
                boot,
                missing,
                through,
                term,
                in_merger: false,
            });
        }
    }

    pub(crate) fn replica_state(&self, member: usize) -> ReplicaState {
        self.replicas[member].group.replica_state()
    }

    pub(crate) fn leads(&self, member: usize) -> bool {
        self.replicas[member].group.leader() == Some(peer(self.replicas.len(), member))
    }

    /// The committed records that a replica still keeps, without Raft's own.
    pub(crate) fn records(&self, member: usize) -> Vec<Bytes> {
        let committed = self.replicas[member].group.committed();
        committed.between(committed.base(), committed.head()).filter(|it| !it.is_empty()).collect()
    }

    /// For a story in which every disk is put back, so that other records may be committed.
    pub(crate) fn forget_commits(&mut self) {
        self.committed.clear();
    }

    pub(crate) fn backup(&self, member: usize) -> TestImage {
        self.replicas[member].disk.image()
    }

    pub(crate) fn restore(&mut self, member: usize, image: TestImage) {
        self.replace(member, image);
    }

    /// Starts another machine under a member's name. Returns the old one, which is still running.
    pub(crate) fn replace(&mut self, member: usize, image: TestImage) -> TestReplica {
        self.boots += 1;
        let new = boot(self.replicas.len(), self.is_mirrored, member, BootId(self.boots), image);
        self.reroute(member, new)
    }

    /// From now on a member's address leads to this machine. Returns the one that it led to.
    pub(crate) fn reroute(&mut self, member: usize, machine: TestReplica) -> TestReplica {
        std::mem::replace(&mut self.replicas[member], machine)
    }

    pub(crate) fn restart(&mut self, member: usize) {
        self.restore(member, self.backup(member));
    }

    pub(crate) fn wipe(&mut self, member: usize) {
        self.restore(member, TestImage::default());
    }

    /// Whether `candidate` can be elected, and commit, with only these replicas running.
    pub(crate) fn elects(&mut self, candidate: usize, among: &[usize]) -> bool {
        self.only_candidate = candidate;
        self.reaches(among, |rig| rig.replicas[candidate].group.leading().is_some())
    }

    /// Proposes a record, and gives it time to reach these replicas.
    pub(crate) fn propose(&mut self, leader: usize, record: &str, among: &[usize]) {
        self.replicas[leader].group.propose(record.into());
        (0..20).for_each(|_| self.step(among));
    }

    /// Runs these replicas until the goal is reached, or for long enough that it never will be.
    pub(crate) fn reaches(&mut self, among: &[usize], goal: impl Fn(&Self) -> bool) -> bool {
        (0..LONG.as_millis() / STEP.as_millis()).any(|_| {
            self.step(among);
            goal(self)
        })
    }

    /// Delivers, however late, what was sent of one kind between two replicas, and then the answers.
    pub(crate) fn replay(&mut self, from: usize, to: usize, kind: MessageType) {
        let matches =
            |sent: &&InFlightMessage| (sent.from, sent.to, sent.kind) == (from, to, Some(kind));
        let messages: Vec<InFlightMessage> = self.sent.iter().filter(matches).cloned().collect();
        assert!(!messages.is_empty(), "{from} never sent {to} a {kind:?}");
        messages.into_iter().for_each(|sent| self.deliver(sent));
        let answered = self.sent.len();
        (0..2).for_each(|_| self.step(&[to]));
        let answers = self.sent[answered..].iter().filter(|sent| sent.to == from).cloned();
        answers.collect::<Vec<_>>().into_iter().for_each(|sent| self.deliver(sent));
        self.step(&[from]);
    }

    /// One replica, which has written to the other before, asks it to campaign.
    pub(crate) fn invite(&mut self, from: usize, to: usize) {
        let last = self.sent.iter().rfind(|sent| (sent.from, sent.to) == (from, to));
        let mut sent = last.expect("it has written").clone();
        let RaftMessage { from, to: to_id, .. } =
            RaftMessage::parse_from_bytes(&sent.raft.body).unwrap();
        let (msg_type, term) = (MsgTimeoutNow, self.replicas[to].group.term());
        let body = RaftMessage { msg_type, from, to: to_id, term, ..RaftMessage::default() };
        sent.raft.body = body.write_to_bytes().unwrap().into();
        self.deliver(sent);
        self.step(&[to]);
    }

    /// Delivers all that one replica has said of what it holds, to whomever it said it.
    pub(crate) fn replay_sync_notices(&mut self, from: usize, to: usize) {
        let sender = peer(self.replicas.len(), from);
        for (_, sync_notice) in self.sync_notices.iter().filter(|(by, _)| *by == from) {
            self.replicas[to].group.on_sync_notice(sender, *sync_notice);
        }
        self.step(&[to]);
    }

    pub(crate) fn step(&mut self, among: &[usize]) {
        for &member in among {
            let TestReplica { group, disk, sync_time, stalls, is_frozen, syncing, now } =
                &mut self.replicas[member];
            let mut effects = Vec::new();
            *now = *now + STEP;
            if *is_frozen || (*stalls && (*now - Instant::ZERO).as_millis() % 200 < 30) {
                continue;
            }
            *syncing = syncing.or_else(|| Some((disk.sync()?, *now)));
            if let Some((sync, _)) = syncing.take_if(|(_, began)| *now - *began >= *sync_time) {
                group.on_synced(sync, &mut effects);
            }
            group.tick(*now, |_| true, &mut disk.queue, &mut effects);
            let committed = group.committed();
            for index in (committed.base().0 + 1..=committed.head().0).map(Index) {
                let record = committed.get(index).unwrap();
                let first = self.committed.entry(index).or_insert_with(|| record.clone());
                assert_eq!(*first, record, "replica {member} committed another record at {index}");
            }
            self.post(member, effects, among);
        }
    }

    fn post(&mut self, from: usize, effects: Vec<Effect>, among: &[usize]) {
        for effect in effects {
            if let Effect::LeaderLeft(departure) = effect {
                self.departures.push(departure);
            }
            if let Effect::Send { message: Message::SyncNotice(_, sync_notice), .. } = effect {
                self.sync_notices.push((from, sync_notice));
            }
            let Effect::Send { to, message: Message::Raft(_, raft) } = effect else { continue };
            let body = RaftMessage::parse_from_bytes(&raft.body).unwrap();
            let kind = Some(body.msg_type);
            let to = 3 * to.region().index() + to.lane().unwrap().index();
            let sent = InFlightMessage { from, to, kind, raft };
            self.sent.push(sent.clone());
            let is_shunned =
                from != self.only_candidate && self.only_candidate < self.replicas.len();
            let is_rival = kind == Some(MsgRequestPreVote) && is_shunned;
            if among.contains(&sent.to) && !is_rival && !(self.loses)(&sent) {
                self.deliver(sent);
            }
        }
    }

    pub(crate) fn deliver(&mut self, message: InFlightMessage) {
        let InFlightMessage { from, to, raft, .. } = message;
        let from = peer(self.replicas.len(), from);
        let TestReplica { group, now, .. } = &mut self.replicas[to];
        group.receive(*now, from, raft);
    }
}
