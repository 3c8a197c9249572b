//! Measures what a transaction costs a hub's thread: `hub_load [PER_SECOND] [SECONDS] [CLIENTS]`.
//!
//! Three regions each have a real hub and real stripe replicas. They run on one thread, by a pretend
//! clock, and a hub is charged the CPU time of its steps and of encoding and decoding its messages.
//! There are no sockets or disks. Every run with the same arguments gives the same digest of the
//! verdict batches.

mod traffic;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, Index, Instant, Peer, codec};
use meridian_protocol::disk::{
    DiskChange, DiskIdentity, RecoveredDisk, TapeId, TapeReader, TapeRecord,
};
use meridian_protocol::{AdminCommand, BootId, Effect, Input, Message, Role};
use meridian_roles::{Hub, RoleBudget, StripeReplica};
use rustix::time::{ClockId, clock_gettime};

use self::traffic::Traffic;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STRIPES: u16 = 8;
/// The clock's step, and so the least time that a message or a sync takes.
const STEP: Duration = Duration::from_millis(1);
const BOOTSTRAPPING: Duration = Duration::from_secs(5);
/// For the certifier's window to fill, so that memory is reused as it is in a long run.
const WARM_UP: Duration = Duration::from_secs(5);
/// So that a hub never reads its disk.
const HUB_TAIL_BYTES: usize = 1 << 40;
/// Each region's distance from the first, in steps.
const DISTANCES: [u32; 3] = [0, 20, 60];

/// An encoded message, or else something from the role's own host.
enum Mail {
    Message(Peer, Bytes),
    Input(Input),
}

#[derive(Default)]
struct Network(BTreeMap<(Instant, Peer), Vec<Mail>>);

impl Network {
    fn send(&mut self, now: Instant, from: Peer, to: Peer, message: &Message) {
        let [here, there] = [from, to].map(|peer| DISTANCES[peer.region().index()]);
        let mut bytes = Vec::new();
        codec::encode_into(message, &mut bytes);
        self.post(now + STEP * here.abs_diff(there).max(1), to, Mail::Message(from, bytes.into()));
    }

    fn post(&mut self, at: Instant, to: Peer, mail: Mail) {
        self.0.entry((at, to)).or_default().push(mail);
    }

    fn take(&mut self, now: Instant, to: Peer) -> impl Iterator<Item = Input> + use<> {
        self.0.remove(&(now, to)).into_iter().flatten().map(|mail| match mail {
            Mail::Message(from, bytes) => {
                Input::Message { from, message: codec::decode(&bytes).expect("it was encoded") }
            }
            Mail::Input(input) => input,
        })
    }
}

struct NoTapeReader;

impl TapeReader for NoTapeReader {
    fn read(&self, _: TapeId, _: RangeInclusive<Index>, _: usize) -> Vec<TapeRecord> {
        unreachable!("every record is kept in memory")
    }
}

struct Replica {
    peer: Peer,
    role: Box<dyn Role>,
    busy: Duration,
    longest_turn: Duration,
    verdict_batches_digest: u64,
    checkpoint_bytes: usize,
}

impl Replica {
    fn found(cluster: &Arc<Cluster>, peer: Peer) -> Option<Self> {
        let (cluster, boot, now) = (cluster.clone(), BootId(1), Instant::ZERO);
        let (tape_reader, identity) = (Arc::new(NoTapeReader), DiskIdentity::default());
        let disk = RecoveredDisk { tapes: BTreeMap::new(), tape_reader, identity };
        let budget =
            RoleBudget { checkpoint_every: Duration::from_secs(1), ..RoleBudget::default() };
        let mut role: Box<dyn Role> = match peer {
            Peer::Hub { .. } => {
                let budget = RoleBudget { tail_bytes: HUB_TAIL_BYTES, ..budget };
                Box::new(Hub::new(cluster, peer, boot, disk, budget, now))
            }
            Peer::Stripe { .. } => {
                Box::new(StripeReplica::new(cluster, peer, boot, disk, budget, now))
            }
            _ => return None,
        };
        role.step(now, Input::Admin(AdminCommand::Bootstrap(boot)), &mut Vec::new());
        let (busy, longest_turn, verdict_batches_digest, checkpoint_bytes) = Default::default();
        Some(Self { peer, role, busy, longest_turn, verdict_batches_digest, checkpoint_bytes })
    }

    fn turn(&mut self, now: Instant, network: &mut Network) {
        let (start, mut effects, mut written) = (cpu_time(), Vec::new(), Vec::new());
        for input in network.take(now, self.peer).chain([Input::Tick]) {
            self.role.step(now, input, &mut effects);
        }
        for effect in effects {
            match effect {
                Effect::Send { to, message } => network.send(now, self.peer, to, &message),
                Effect::Write { changes, sync } => {
                    written.extend(changes);
                    let synced = sync.map(|sync| Mail::Input(Input::Synced(sync)));
                    synced.into_iter().for_each(|mail| network.post(now + STEP, self.peer, mail));
                }
                Effect::HopTime(..) => {}
            }
        }
        let took = cpu_time() - start;
        (self.busy, self.longest_turn) = (self.busy + took, self.longest_turn.max(took));
        written.into_iter().for_each(|change| self.note(change));
    }

    fn note(&mut self, change: DiskChange) {
        match change {
            DiskChange::Append { tape: TapeId::VerdictBatches, records, .. } => {
                let add = |digest, record: TapeRecord| codec::fingerprint(&(digest, record.data));
                self.verdict_batches_digest =
                    records.into_iter().fold(self.verdict_batches_digest, add);
            }
            DiskChange::Put { value, .. } => {
                self.checkpoint_bytes = self.checkpoint_bytes.max(value.len());
            }
            _ => {}
        }
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn main() {
    let argument = |nth, default| std::env::args().nth(nth).map_or(Ok(default), |it| it.parse());
    let [per_s, seconds, clients] = [argument(1, 120_000), argument(2, 3), argument(3, 9_000)]
        .map(|number: Result<u64, _>| number.expect("the arguments are whole numbers"));
    let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 1, STRIPES);
    let cluster = Arc::new(Cluster::new(file).expect("it is a valid layout"));
    let mut replicas =
        Vec::from_iter(cluster.peers().filter_map(|it| Replica::found(&cluster, it)));
    let gateway = |region| Traffic::new(cluster.clone(), region, per_s / 3, clients / 3);
    let mut gateways = Vec::from_iter(cluster.regions().map(gateway));
    let (mut network, mut now) = (Network::default(), Instant::ZERO);
    let start = now + BOOTSTRAPPING + WARM_UP;
    while now < start + Duration::from_secs(seconds) {
        now = now + STEP;
        let is_on = now > Instant::ZERO + BOOTSTRAPPING;
        gateways.iter_mut().for_each(|gateway| gateway.turn(now, is_on, &mut network));
        replicas.iter_mut().for_each(|replica| replica.turn(now, &mut network));
        if now == start {
            replicas.iter_mut().for_each(|it| (it.busy, it.longest_turn) = Default::default());
            gateways.iter_mut().for_each(|it| (it.verdicts, it.commits) = (0, 0));
        }
    }
    let verdicts: u64 = gateways.iter().map(|gateway| gateway.verdicts).sum();
    let commits: u64 = gateways.iter().map(|gateway| gateway.commits).sum();
    println!("{verdicts} verdicts, of which {commits} commits");
    for hub in replicas.iter().filter(|replica| matches!(replica.peer, Peer::Hub { .. })) {
        println!(
            "{}: {:.2} µs a verdict; longest turn {:.1?}; checkpoint {} KiB; verdict batches {:016x}",
            hub.peer,
            hub.busy.as_secs_f64() * 1e6 / verdicts as f64,
            hub.longest_turn,
            hub.checkpoint_bytes >> 10,
            hub.verdict_batches_digest,
        );
    }
}
