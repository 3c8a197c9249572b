//! A gateway in fake time, and the calls and messages that tests give it.

use std::sync::Arc;
use std::time::Duration;

use meridian_flow::{Allocator, Grant, Rates, Shared, StandingQueue, Usage};
use meridian_model::api::{Ack, At, Call, CallRequest, CallResponse, Code, Error};
use meridian_model::cluster::ClusterFile;
use meridian_model::query::{EntityState, Query, QueryAnswer, QueryError};
use meridian_model::*;
use meridian_protocol::records::{Proposal, Watermark};
use meridian_protocol::*;
use meridian_roles::gateway::{CallId, CallerId, Gateway};

pub(crate) const REGION: Region = Region(0);
pub(crate) const ME: Peer = Peer::Gateway { region: REGION, number: 0 };
pub(crate) const HUB: Peer = Peer::Hub { region: REGION, lane: Lane(0) };

pub(crate) type Verdicts = Vec<(CorrelationId, Result<Outcome, DenialReason>)>;
pub(crate) type Answer = Result<QueryAnswer, QueryError>;

pub(crate) struct TestGateway {
    pub role: Gateway,
    pub now: Instant,
    /// The id of the last call.
    pub calls: u64,
    // These go with the next calls.
    pub caller: CallerId,
    pub bookmark: Option<Bookmark>,
    pub timeout: Duration,
    /// This goes with the next answers.
    pub store_usage: Usage,
    allocator: Allocator,
    /// As a hub keeps them, in the order of [`Shared::ALL`].
    queues: [StandingQueue; Shared::ALL.len()],
}

impl TestGateway {
    pub(crate) fn new(file: ClusterFile) -> Self {
        let (now, calls, caller, bookmark, store_usage, queues) = Default::default();
        let (cluster, timeout) = (Arc::new(Cluster::new(file).unwrap()), Duration::from_secs(5));
        let allocator = Allocator::new(&cluster, REGION);
        let role = Gateway::new(cluster, ME, BootId(1), now);
        Self { role, now, calls, caller, bookmark, timeout, store_usage, allocator, queues }
    }

    /// Moves the clock on, without ticking.
    pub(crate) fn wait(&mut self, ms: u64) {
        self.now = self.now + Duration::from_millis(ms);
    }

    pub(crate) fn ms(&self) -> u64 {
        self.now.as_micros() / 1_000
    }

    pub(crate) fn call(&mut self, call: Call) {
        self.calls += 1;
        let request = CallRequest { call, bookmark: self.bookmark.clone(), timeout: self.timeout };
        self.role.call(self.now, CallId(self.calls), self.caller.clone(), request);
    }

    pub(crate) fn hear(&mut self, from: Peer, message: Message) {
        self.role.step(self.now, Input::Message { from, message }, &mut Vec::new());
    }

    pub(crate) fn hear_hub(&mut self, progress: CertifierProgress, metadata: RegionMetadata) {
        self.hear(HUB, Message::Progress(progress));
        self.hear(HUB, Message::RegionMetadata(metadata));
    }

    /// The store says that it has applied the log through `applied`.
    pub(crate) fn answer(&mut self, (store, query): &Asked, applied: u64, answer: Answer) {
        let answers = vec![(query.correlation_id, answer)];
        self.hear(
            *store,
            Message::Answers { applied: point(applied), usage: self.store_usage, answers },
        );
    }

    pub(crate) fn tick(&mut self) -> Sent {
        let (mut effects, mut sent) = (Vec::new(), Sent::default());
        self.role.step(self.now, Input::Tick, &mut effects);
        for effect in effects {
            let Effect::Send { to, message } = effect else { continue };
            match message.clone() {
                Message::Queries(all) => sent.queries.extend(all.into_iter().map(|it| (to, it))),
                Message::Submit(_, all) => {
                    sent.proposals.extend(all.into_iter().filter_map(|it| match it {
                        Submission::Proposal(proposal) => Some(proposal.unpack().unwrap()),
                        Submission::Barrier(_) => None,
                    }));
                }
                _ => {}
            }
            sent.all.push((to, message));
        }
        sent
    }

    /// A hub says that the barriers that were `sent` are folded, and that the log is at `head`.
    pub(crate) fn pass_barriers(&mut self, sent: &Sent, mut head: CertifierProgress) {
        let submitted = sent.all.iter().flat_map(|(_, message)| match message {
            Message::Submit(_, all) => &all[..],
            _ => &[],
        });
        let barriers = submitted.filter_map(|it| match it {
            Submission::Barrier(id) => Some(*id),
            Submission::Proposal(_) => None,
        });
        let block = SealedBlock { number: BlockNumber(1), ..SealedBlock::default() };
        head.generations.push(block);
        self.hear(HUB, Message::Progress(head));
        self.hear(HUB, Message::BarrierPassed(barriers.collect(), block));
    }

    /// What a hub that hears this usage would grant, if the gateway has just `sent` its demand.
    pub(crate) fn grant(
        &mut self,
        sent: &Sent,
        usage: impl Fn(Shared) -> Option<Usage>,
    ) -> Option<Box<Grant>> {
        let demands = [(0, sent.demand()?)].into();
        let usages = Shared::ALL.map(|resource| {
            let now = usage(resource);
            let queue = self.queues[resource as usize].renew(now.unwrap_or_default().queue);
            now.map(|it| if resource.has_many_machines() { Usage { queue, ..it } } else { it })
        });
        self.allocator.allocate(|it| usages[it as usize], &demands, &[]).remove(&0).map(Box::new)
    }

    /// Of the first call that has ended since this was last asked.
    pub(crate) fn result(&mut self) -> Option<Result<CallResponse, Error>> {
        self.role.finished().next().map(|(_, result)| result)
    }

    /// The id of each call that has ended, and its error if it had one.
    pub(crate) fn ended(&mut self) -> Vec<(u64, Option<Code>)> {
        self.role.finished().map(|(id, result)| (id.0, result.err().map(|it| it.code))).collect()
    }
}

pub(crate) type Asked = (Peer, QueryRequest);

/// What one tick sent.
#[derive(Default)]
pub(crate) struct Sent {
    pub all: Vec<(Peer, Message)>,
    pub queries: Vec<Asked>,
    pub proposals: Vec<Proposal>,
}

pub(crate) fn cluster(regions: usize, lanes: u8, stripes: u16) -> ClusterFile {
    ClusterFile::example(ClusterId(1), &["east", "central", "west"][..regions], lanes, stripes)
}

pub(crate) fn point(position: u64) -> LogPoint {
    LogPoint { position: Position(position), ..LogPoint::default() }
}

pub(crate) fn progress(fold: u64, position: u64) -> CertifierProgress {
    let head =
        Watermark { fold: FoldNumber(fold), position: Position(position), ..Watermark::default() };
    let folded = vec![BlockId::default()];
    let mut progress = CertifierProgress { head, folded, ..Default::default() };
    progress.history.push(head.point());
    progress
}

pub(crate) fn commit(proposals: impl Iterator<Item = Proposal>, position: Position) -> Verdicts {
    proposals.map(|it| (it.caller.correlation_id, Ok(Outcome::Committed { position }))).collect()
}

/// An open region. Given a term, lane 0 leads the sequencer and the first stripe.
pub(crate) fn metadata(term: Option<u64>) -> RegionMetadata {
    let leader = term.map(|term| LeaderHint { term, lane: Lane(0) });
    RegionMetadata {
        revision: (BootId(0), term.unwrap_or(0)),
        epoch: Epoch(0),
        generations: Generations::default(),
        sealed: Default::default(),
        health: RegionHealth::Open,
        round_trip: Duration::ZERO,
        sequencer: leader,
        stripes: vec![leader],
        disk_pressure: DiskPressure::Normal,
        stripe_disk_pressure: Vec::new(),
    }
}

/// Answers a get with `state` for every entity.
pub(crate) fn found((_, asked): &Asked, state: &EntityState, bytes: usize) -> Answer {
    let Query::Get(wanted) = &asked.query else { panic!("it was asked {asked:?}") };
    let entities = vec![state.clone(); wanted.len()];
    Ok(QueryAnswer::Entities { entities, bytes, removals_after: Position::ZERO })
}

pub(crate) fn read<K: Into<Key>>(keys: impl IntoIterator<Item = K>) -> Call {
    let entities = keys.into_iter().map(|key| (key.into(), Selection::All)).collect();
    Call::Read { entities, at: At::Recent }
}

pub(crate) fn write(entity: &str, value: impl Into<Value>, ack: Ack) -> Call {
    let changes = [("a", Some(value.into().as_ref()))].into_iter().collect();
    Call::Write { idempotency_key: None, entity: entity.into(), changes, ack }
}

pub(crate) fn transact(transaction: Transaction) -> Call {
    Call::Transact { idempotency_key: None, transaction }
}

pub(crate) fn edit(key: &str, edits: impl IntoIterator<Item = (Name, Edit)>) -> WriteIntent {
    let (target, edits) = (WriteTarget::Key(key.into()), edits.into_iter().collect());
    WriteIntent { target, remove: false, edits, set_as_of: None, erase: None }
}

/// A transaction that reads nothing.
pub(crate) fn set(value: impl Into<Value>) -> Transaction {
    let writes = vec![edit("e", [("a".into(), Edit::Set(value.into()))])];
    Transaction { writes, ..Transaction::default() }
}

impl Sent {
    pub(crate) fn demand(&self) -> Option<Rates> {
        self.all.iter().find_map(|(_, message)| match message {
            Message::Subscribe(subscription) => Some(subscription.demand.as_ref()?.rates),
            _ => None,
        })
    }
}
