//! Which hubs the rebuild command trusts to say which epoch is open.

use meridian_model::cluster::ClusterFile;
use meridian_model::{
    BlockId, BlockNumber, Cluster, ClusterId, Epoch, Index, Lane, Origin, Peer, Region,
};
use meridian_protocol::rebuild::{Rebuild, RebuildStep, RebuildWait};
use meridian_protocol::records::Watermark;
use meridian_protocol::status::{GroupStatus, HubStatus, LogCheck, Status, StripeStatus};
use meridian_protocol::{
    AdminCommand, BootId, DiskPressure, ForkCheck, RegionHealth, ReplicaState,
};

const WEST: Region = Region(2);

fn hub(region: u8, lane: u8) -> Peer {
    Peer::Hub { region: Region(region), lane: Lane(lane) }
}

/// A role that holds the west's log in `epoch`, and takes `leader` for the merger's.
fn status(peer: Peer, epoch: Epoch, leader: Peer) -> Option<(Peer, Status)> {
    let replica_state =
        if peer.region() == WEST { ReplicaState::Empty } else { ReplicaState::Registered };
    let (base, committed, last) = (Index::ZERO, Index::ZERO, Index::ZERO);
    let group = |leader| GroupStatus {
        suspended: None,
        sponsored: None,
        stands_in: false,
        boot: BootId(1),
        epoch,
        replica_state,
        abandoned: true,
        outrun: false,
        fork_check: ForkCheck::Checked,
        term: 0,
        leader,
        base,
        committed,
        last,
    };
    let block = |region| BlockId { origin: Origin { region, epoch }, number: BlockNumber::ZERO };
    let (mark, disk_pressure) = (Watermark::default(), DiskPressure::Normal);
    let status = match peer {
        Peer::Hub { .. } => Status::Hub(HubStatus {
            time_ahead: None,
            clock_skew: None,
            logged: Default::default(),
            history: Default::default(),
            ids: Default::default(),
            entries: Default::default(),
            resources: Vec::new(),
            hottest: Vec::new(),
            health: RegionHealth::Open,
            sequencer: group(None),
            merger: group(Some(leader)),
            blocks: (0..3).map(Region).map(block).collect(),
            certified: mark,
            backlog: 0,
            merges: Vec::new(),
            round_trips: Vec::new(),
            relayed: Vec::new(),
            disk_pressure,
        }),
        Peer::Stripe { .. } => Status::Stripe(StripeStatus {
            is_orphaned: false,
            relayed: Vec::new(),
            log_check: LogCheck::Confirmed,
            ids: Default::default(),
            group: group(None),
            fed: mark,
            backfilled: false,
            waiting: 0,
            undecided: None,
            disk_pressure,
        }),
        Peer::Store { .. } | Peer::Gateway { .. } => return None,
    };
    Some((peer, status))
}

/// The west was destroyed, rebuilt and destroyed again, while one old leader slept. If the command
/// set out to close epoch 0, it would take epoch 1 for its own work, and bootstrap that a second time.
#[test]
fn a_leader_that_nobody_follows_cannot_say_which_epoch_is_open() {
    let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
    let cluster = Cluster::new(file).unwrap();
    let mut rebuild = Rebuild::of(WEST);
    let mut next = |answers: &dyn Fn(Peer) -> bool, epoch, leader| {
        let peers = cluster.peers().filter(|peer| answers(*peer));
        let all: Vec<_> = peers.filter_map(|peer| status(peer, epoch, leader)).collect();
        rebuild.next(&cluster, &all.iter().map(|(peer, status)| (*peer, status)).collect())
    };

    let (sleeper, leader) = (hub(0, 0), hub(1, 0));
    let step = next(&|peer| peer.region() == WEST || peer == sleeper, Epoch(0), sleeper);
    assert_eq!(step, RebuildStep::Wait(RebuildWait::Merger, Vec::new()));

    let close = AdminCommand::Close(Origin { region: WEST, epoch: Epoch(1) });
    let step = next(&|peer| peer != sleeper, Epoch(1), leader);
    assert_eq!(step, RebuildStep::Wait(RebuildWait::EpochEnd, vec![(leader, close)]));
}

/// Whether the command sets out, when only these hubs vote in the merger and follow the first.
fn finds_a_merger(followers: &[(u8, u8)]) -> bool {
    let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
    let cluster = Cluster::new(file).unwrap();
    let hubs: Vec<Peer> = followers.iter().map(|(region, lane)| hub(*region, *lane)).collect();
    let peers = cluster.peers().filter(|peer| peer.region() == WEST || hubs.contains(peer));
    let mut all: Vec<_> = peers.filter_map(|peer| status(peer, Epoch(0), hubs[0])).collect();
    for (_, status) in all.iter_mut().filter(|(peer, _)| hubs.contains(peer)) {
        let Status::Hub(follower) = status else { unreachable!() };
        follower.merger.replica_state = ReplicaState::Registered;
    }
    let statuses = all.iter().map(|(peer, status)| (*peer, status)).collect();
    Rebuild::of(WEST).next(&cluster, &statuses)
        != RebuildStep::Wait(RebuildWait::Merger, Vec::new())
}

#[test]
fn two_hubs_in_each_of_two_regions_are_a_merger() {
    assert!(finds_a_merger(&[(0, 0), (0, 1), (1, 0), (1, 1)]));
}

/// The other four may have closed an epoch without them.
#[test]
fn five_hubs_are_no_merger_unless_two_regions_have_two_each() {
    assert!(!finds_a_merger(&[(0, 0), (1, 0), (2, 0), (2, 1), (2, 2)]));
}

/// The west's hubs are in these states, just after the command has told them to bootstrap epoch 1.
/// Those that are not registered have restarted since.
fn step_after_a_restart(hubs: [ReplicaState; 3]) -> RebuildStep {
    let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
    let (cluster, mut rebuild) = (Cluster::new(file).unwrap(), Rebuild::of(WEST));
    let mut next = |epoch: Epoch, hubs: Option<[ReplicaState; 3]>| {
        let mut all = Vec::from_iter(cluster.peers().filter_map(|it| status(it, epoch, hub(0, 0))));
        for (peer, status) in all.iter_mut().filter(|(peer, _)| peer.region() == WEST) {
            let (group, state) = match (status, hubs) {
                (Status::Stripe(stripe), _) => (&mut stripe.group, ReplicaState::Registered),
                (Status::Hub(hub), None) => (&mut hub.sequencer, ReplicaState::Empty),
                (Status::Hub(hub), Some(hubs)) => {
                    let state = hubs[peer.lane().unwrap().index()];
                    hub.sequencer.boot = BootId(1 + u64::from(state != ReplicaState::Registered));
                    (&mut hub.sequencer, state)
                }
                _ => unreachable!(),
            };
            (group.replica_state, group.term, group.abandoned) = (state, epoch.first_term(), false);
        }
        rebuild.next(&cluster, &all.iter().map(|(peer, status)| (*peer, status)).collect())
    };
    next(Epoch(0), None);
    let RebuildStep::Wait(RebuildWait::Opening, commands) = next(Epoch(1), None) else { panic!() };
    assert_eq!(commands.len(), 3);
    next(Epoch(1), Some(hubs))
}

#[test]
fn a_rebuild_starts_again_if_hubs_restart_as_it_opens_and_leave_no_quorum() {
    use ReplicaState::{Empty, Registered, Unregistered};
    for hubs in [[Empty; 3], [Registered, Empty, Empty], [Registered, Unregistered, Empty]] {
        let empty = (0..3).filter(|lane| hubs[usize::from(*lane)] == Empty);
        let commands = empty.map(|lane| (hub(2, lane), AdminCommand::Abandon(Epoch(1)))).collect();
        assert_eq!(
            step_after_a_restart(hubs),
            RebuildStep::Wait(RebuildWait::Abandonment, commands)
        );
    }
    for hubs in [[Registered, Registered, Empty], [Unregistered; 3]] {
        assert_eq!(step_after_a_restart(hubs), RebuildStep::Wait(RebuildWait::Opening, Vec::new()));
    }
}
