//! A wait for a turn ends with the right answer, whatever the sequencer's leader does.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Call, Code, Error, Reply, Request, Response};
use meridian_model::cluster::ClusterFile;
use meridian_model::{
    BlockId, Cluster, ClusterId, Edit, Epoch, Field, Instant, Intent, Lane, Outcome, Peer,
    Position, Read, Region, Selection, Target, Transaction, codec,
};
use meridian_protocol::records::Caller;
use meridian_protocol::turns::{Bid, Cue, Knock};
use meridian_protocol::{
    Boot, Bulletin, Denial, Effect, Health, Input, Leader, Message, Progress, Relay, Role, Room,
    Submission, Ticket,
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
    knocks: Vec<Knock>,
    logged: Vec<Caller>,
}

impl Pair {
    /// With a transaction in progress that has a second to live.
    fn new(reads: &str, writes: &str) -> Self {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 3, 1)).unwrap();
        let me = Peer::Gateway { region: REGION, number: 0 };
        let gateway = Gateway::new(Arc::new(cluster), me, Boot(1), Instant::ZERO);
        let mut pair = Self { gateway, ms: 0, term: 1, knocks: Vec::new(), logged: Vec::new() };
        pair.hear(Message::Progress(progress()));
        pair.hear(Message::Hot(vec![Field::new(HOT, "slot")]));
        pair.hear(pair.bulletin());
        let attributes = Selection::only([reads]);
        let reads = vec![Read { entity: HOT.into(), attributes, position: Position::ZERO }];
        let edits = vec![(writes.into(), Edit::Remove)];
        let writes = vec![Intent { target: Target::Key(HOT.into()), remove: false, edits }];
        let transaction =
            Transaction { reads, conditions: Vec::new(), writes, ..Default::default() };
        let (call, timeout) = (Call::Transact { stamp: None, transaction }, Duration::from_secs(1));
        pair.gateway.call(Instant::ZERO, CallId(1), Request { call, bookmark: None, timeout });
        pair.hear(pair.bulletin());
        pair
    }

    /// The transaction has been logged with a bid. Gives its ticket.
    fn bidding(patience_ms: u16) -> (Self, Ticket) {
        let mut pair = Self::new("slot", "slot");
        let Knock { ticket, line, .. } = pair.knocks[0];
        pair.cue(ticket, Cue::Enter(Some(Bid { line, turn: None, patience_ms })));
        let ticket = pair.logged[0].ticket;
        (pair, ticket)
    }

    fn bulletin(&self) -> Message {
        let leader = Some(Leader { term: self.term, lane: Lane(0) });
        Message::Bulletin(Bulletin {
            edition: (Boot(0), 0),
            epoch: Epoch(0),
            health: Health::Open,
            round_trip: Duration::ZERO,
            sequencer: leader,
            stripes: vec![leader],
            room: Room::Ample,
            stripe_room: Vec::new(),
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
                Effect::Send { message: Message::Knocks(knocks), .. } => self.knocks.extend(knocks),
                Effect::Send { message: Message::Submit(_, sent), .. } => {
                    let [Submission::Proposal(proposal)] = &sent[..] else { panic!("{sent:?}") };
                    self.logged.push(proposal.caller);
                }
                _ => {}
            }
        }
    }

    fn cue(&mut self, ticket: Ticket, cue: Cue) {
        self.hear(Message::Cues(vec![(ticket, cue)]));
    }

    fn reject(&mut self, ticket: Ticket) {
        self.hear(Message::Progress(Progress {
            verdicts: vec![(ticket, Ok(REJECTION))],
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
            self.hear(self.bulletin());
        }
    }

    fn answer(&mut self) -> Result<Response, Error> {
        self.until(|pair| pair.gateway.finished().next()).1
    }

    /// When the rejection is given, and whether it says to read again.
    fn rejected(&mut self) -> (u64, bool) {
        let response = self.answer().unwrap();
        assert_eq!(response.reply, Reply::Transact(REJECTION));
        (self.ms, response.says_read_again())
    }
}

fn progress() -> Progress {
    let mut progress = Progress { folded: vec![BlockId::default()], ..Progress::default() };
    progress.head.fold.0 = 1;
    progress
}

#[test]
fn only_a_transaction_that_reads_and_writes_a_hot_field_knocks() {
    for (reads, writes, knocks) in [("slot", "slot", 1), ("slot", "truck", 0), ("truck", "slot", 0)]
    {
        let pair = Pair::new(reads, writes);
        assert_eq!((pair.knocks.len(), pair.logged.len()), (knocks, 1 - knocks));
    }
}

#[test]
fn an_unanswered_knock_only_delays_the_transaction() {
    for (term, ms) in [(1, 400), (2, 20)] {
        let mut pair = Pair { term, ..Pair::new("slot", "slot") };
        let bid = pair.until(|pair| pair.logged.pop()).bid;
        assert_eq!((bid, pair.ms), (None, ms));
    }
}

#[test]
fn a_refusal_has_a_hint_and_is_given_only_if_nothing_was_sent() {
    let (full, mut pair) = (Cue::Full(Duration::from_millis(350)), Pair::new("slot", "slot"));
    pair.cue(pair.knocks[0].ticket, full);
    pair.cue(pair.knocks[0].ticket, Cue::Enter(None));
    let Error { code, retry_after, .. } = pair.answer().unwrap_err();
    assert_eq!((code, retry_after), (Code::Overloaded, Some(Duration::from_millis(250))));
    assert_eq!((pair.ms, pair.logged.len()), (100, 0));

    let (mut pair, ticket) = Pair::bidding(500);
    [pair.knocks[0].ticket, ticket].into_iter().for_each(|ticket| pair.cue(ticket, full));
    assert_eq!(pair.answer().unwrap_err().code, Code::Unknown);
}

#[test]
fn a_rejection_is_held_until_its_release_in_whichever_order_they_come() {
    let (mut pair, ticket) = Pair::bidding(500);
    pair.reject(ticket);
    assert!(pair.gateway.finished().next().is_none());
    pair.cue(ticket, Cue::Release(Position(9)));
    assert_eq!(pair.rejected(), (0, true));

    let (mut pair, ticket) = Pair::bidding(500);
    pair.cue(ticket, Cue::Release(Position(6)));
    pair.reject(ticket);
    assert_eq!(pair.rejected(), (0, false));
}

#[test]
fn a_rejection_that_is_never_released_still_reaches_its_caller_in_time() {
    for (patience_ms, term, ms) in [(500, 1, 500), (4_000, 1, 960), (4_000, 2, 20)] {
        let (mut pair, ticket) = Pair::bidding(patience_ms);
        pair.reject(ticket);
        pair.term = term;
        assert_eq!(pair.rejected(), (ms, false));
    }
}

#[test]
fn only_a_replica_of_its_own_group_may_speak_for_the_leader() {
    let neighbour = Peer::Gateway { region: REGION, number: 1 };
    for (via, is_believed) in [(HUB.in_lane(Lane(1)), true), (neighbour, false)] {
        let mut pair = Pair::new("slot", "truck");
        let refusal = Message::Refused(vec![pair.logged[0].ticket], Denial::TooLarge);
        pair.hear_from(via, Message::Relay(Relay::From(HUB), codec::encode(&refusal)));
        assert_eq!(pair.gateway.finished().next().is_some(), is_believed, "through {via}");
    }
}
