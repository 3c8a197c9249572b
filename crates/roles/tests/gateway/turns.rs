//! A wait for a turn ends with the right answer, whatever the sequencer's leader does.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Call, CallRequest, CallResponse, Code, Error, Reply};
use meridian_model::cluster::ClusterFile;
use meridian_model::{
    BlockId, Cluster, ClusterId, Edit, Epoch, Field, Instant, Lane, Outcome, Peer, Position, Read,
    Region, Selection, Transaction, WriteIntent, WriteTarget, codec,
};
use meridian_protocol::records::ReplyTo;
use meridian_protocol::turns::{TurnClaim, TurnRequest, TurnSignal};
use meridian_protocol::{
    BootId, CertifierProgress, CorrelationId, DenialReason, DiskPressure, Effect, Input,
    LeaderHint, Message, RegionHealth, RegionMetadata, RelayHop, Role, Submission,
};
use meridian_roles::gateway::{CallId, Gateway};

const REGION: Region = Region(0);
const HUB: Peer = Peer::Hub { region: REGION, lane: Lane(0) };
const HOT: &str = "container/1";
const REJECTION: Outcome = Outcome::Rejected {
    position: Position(7),
    conflicts: Vec::new(),
    truncated: false,
    values_omitted: false,
};

/// A gateway, and a hub that says nothing of turns unless it is told to.
struct Pair {
    gateway: Gateway,
    ms: u64,
    term: u64,
    turn_requests: Vec<TurnRequest>,
    logged: Vec<ReplyTo>,
}

impl Pair {
    /// With a transaction in progress that has a second to live.
    fn new(reads: &str, writes: &str) -> Self {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 3, 1)).unwrap();
        let me = Peer::Gateway { region: REGION, number: 0 };
        let gateway = Gateway::new(Arc::new(cluster), me, BootId(1), Instant::ZERO);
        let mut pair =
            Self { gateway, ms: 0, term: 1, turn_requests: Vec::new(), logged: Vec::new() };
        pair.hear(Message::Progress(progress()));
        pair.hear(Message::HotFields(vec![Field::new(HOT, "slot")]));
        pair.hear(pair.region_metadata());
        let attributes = Selection::only([reads]);
        let reads = vec![Read { entity: HOT.into(), attributes, position: Position::ZERO }];
        let edits = vec![(writes.into(), Edit::Remove)];
        let writes =
            vec![WriteIntent { target: WriteTarget::Key(HOT.into()), remove: false, edits }];
        let transaction =
            Transaction { reads, conditions: Vec::new(), writes, ..Default::default() };
        let (call, timeout) =
            (Call::Transact { idempotency_key: None, transaction }, Duration::from_secs(1));
        pair.gateway.call(Instant::ZERO, CallId(1), CallRequest { call, bookmark: None, timeout });
        pair.hear(pair.region_metadata());
        pair
    }

    /// The transaction has been logged with a bid. Gives its correlation id.
    fn bidding(timeout_ms: u16) -> (Self, CorrelationId) {
        let mut pair = Self::new("slot", "slot");
        let TurnRequest { correlation_id, wait_queue, .. } = pair.turn_requests[0];
        pair.turn_signal(
            correlation_id,
            TurnSignal::Enter(Some(TurnClaim { wait_queue, turn: None, timeout_ms })),
        );
        let correlation_id = pair.logged[0].correlation_id;
        (pair, correlation_id)
    }

    fn region_metadata(&self) -> Message {
        let leader = Some(LeaderHint { term: self.term, lane: Lane(0) });
        Message::RegionMetadata(RegionMetadata {
            revision: (BootId(0), 0),
            epoch: Epoch(0),
            health: RegionHealth::Open,
            round_trip: Duration::ZERO,
            sequencer: leader,
            stripes: vec![leader],
            disk_pressure: DiskPressure::Normal,
            stripe_disk_pressure: Vec::new(),
        })
    }

    fn hear(&mut self, message: Message) {
        self.hear_from(HUB, message);
    }

    fn hear_from(&mut self, from: Peer, message: Message) {
        let (now, mut effects) = (Instant::ZERO + Duration::from_millis(self.ms), Vec::new());
        self.gateway.step(now, Input::Message { from, message }, &mut effects);
        self.gateway.step(now, Input::Tick, &mut effects);
        for effect in effects {
            match effect {
                Effect::Send { message: Message::TurnRequests(turn_requests), .. } => {
                    self.turn_requests.extend(turn_requests)
                }
                Effect::Send { message: Message::Submit(_, sent), .. } => {
                    let [Submission::Proposal(proposal)] = &sent[..] else { panic!("{sent:?}") };
                    self.logged.push(proposal.caller);
                }
                _ => {}
            }
        }
    }

    fn turn_signal(&mut self, correlation_id: CorrelationId, turn_signal: TurnSignal) {
        self.hear(Message::TurnSignals(vec![(correlation_id, turn_signal)]));
    }

    fn reject(&mut self, correlation_id: CorrelationId) {
        self.hear(Message::Progress(CertifierProgress {
            verdicts: vec![(correlation_id, Ok(REJECTION))],
            ..progress()
        }));
    }

    fn until<T>(&mut self, mut found: impl FnMut(&mut Self) -> Option<T>) -> T {
        loop {
            if let Some(found) = found(self) {
                return found;
            }
            assert!(self.ms < 1_000, "the call outlived its timeout");
            self.ms += 20;
            self.hear(self.region_metadata());
        }
    }

    fn answer(&mut self) -> Result<CallResponse, Error> {
        self.until(|pair| pair.gateway.finished().next()).1
    }

    /// When the rejection is given, and whether it says to read again.
    fn rejected(&mut self) -> (u64, bool) {
        let response = self.answer().unwrap();
        assert_eq!(response.reply, Reply::Transact(REJECTION));
        (self.ms, response.says_read_again())
    }
}

fn progress() -> CertifierProgress {
    let mut progress =
        CertifierProgress { folded: vec![BlockId::default()], ..CertifierProgress::default() };
    progress.head.fold.0 = 1;
    progress
}

#[test]
fn only_a_transaction_that_reads_and_writes_a_hot_field_turn_requests() {
    for (reads, writes, turn_requests) in
        [("slot", "slot", 1), ("slot", "truck", 0), ("truck", "slot", 0)]
    {
        let pair = Pair::new(reads, writes);
        assert_eq!(
            (pair.turn_requests.len(), pair.logged.len()),
            (turn_requests, 1 - turn_requests)
        );
    }
}

#[test]
fn an_unanswered_turn_request_only_delays_the_transaction() {
    for (term, ms) in [(1, 400), (2, 20)] {
        let mut pair = Pair { term, ..Pair::new("slot", "slot") };
        let turn_claim = pair.until(|pair| pair.logged.pop()).turn_claim;
        assert_eq!((turn_claim, pair.ms), (None, ms));
    }
}

#[test]
fn a_refusal_has_a_hint_and_is_given_only_if_nothing_was_sent() {
    let (full, mut pair) =
        (TurnSignal::Full(Duration::from_millis(350)), Pair::new("slot", "slot"));
    pair.turn_signal(pair.turn_requests[0].correlation_id, full);
    pair.turn_signal(pair.turn_requests[0].correlation_id, TurnSignal::Enter(None));
    let Error { code, retry_after, .. } = pair.answer().unwrap_err();
    assert_eq!((code, retry_after), (Code::Overloaded, Some(Duration::from_millis(250))));
    assert_eq!((pair.ms, pair.logged.len()), (100, 0));

    let (mut pair, correlation_id) = Pair::bidding(500);
    [pair.turn_requests[0].correlation_id, correlation_id]
        .into_iter()
        .for_each(|correlation_id| pair.turn_signal(correlation_id, full));
    assert_eq!(pair.answer().unwrap_err().code, Code::Unknown);
}

#[test]
fn a_rejection_is_held_until_its_release_in_whichever_order_they_come() {
    let (mut pair, correlation_id) = Pair::bidding(500);
    pair.reject(correlation_id);
    assert!(pair.gateway.finished().next().is_none());
    pair.turn_signal(correlation_id, TurnSignal::Release(Position(9)));
    assert_eq!(pair.rejected(), (0, true));

    let (mut pair, correlation_id) = Pair::bidding(500);
    pair.turn_signal(correlation_id, TurnSignal::Release(Position(6)));
    pair.reject(correlation_id);
    assert_eq!(pair.rejected(), (0, false));
}

#[test]
fn a_rejection_that_is_never_released_still_reaches_its_caller_in_time() {
    for (timeout_ms, term, ms) in [(500, 1, 500), (4_000, 1, 960), (4_000, 2, 20)] {
        let (mut pair, correlation_id) = Pair::bidding(timeout_ms);
        pair.reject(correlation_id);
        pair.term = term;
        assert_eq!(pair.rejected(), (ms, false));
    }
}

#[test]
fn only_a_replica_of_its_own_group_may_speak_for_the_leader() {
    let neighbour = Peer::Gateway { region: REGION, number: 1 };
    for (via, is_believed) in [(HUB.in_lane(Lane(1)), true), (neighbour, false)] {
        let mut pair = Pair::new("slot", "truck");
        let refusal = Message::Refused(vec![pair.logged[0].correlation_id], DenialReason::TooLarge);
        pair.hear_from(via, Message::Relay(RelayHop::From(HUB), codec::encode(&refusal)));
        assert_eq!(pair.gateway.finished().next().is_some(), is_believed, "through {via}");
    }
}
