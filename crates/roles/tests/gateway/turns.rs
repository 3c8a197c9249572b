//! A wait for a turn ends with the right answer, whatever the sequencer's leader does.

use std::time::Duration;

use meridian_model::api::{At, Call, CallResponse, Code, Error, PendingValue, Rehearsal, Reply};
use meridian_model::*;
use meridian_protocol::records::{Command, ReplyTo};
use meridian_protocol::turns::{TurnClaim, TurnRequest, TurnSignal, TurnUse};
use meridian_protocol::{CertifierProgress, CorrelationId, DenialReason, Message, RelayHop};

use super::harness::*;

const HOT: &str = "container/1";
const REJECTION: Outcome = Outcome::Rejected {
    position: Position(7),
    conflicts: Vec::new(),
    truncated: false,
    values_omitted: false,
};

/// A gateway, and a hub that says nothing of turns unless it is told to.
struct TurnHarness {
    gateway: TestGateway,
    term: u64,
    requests: Vec<TurnRequest>,
    announced: Vec<PendingValue>,
    logged: Vec<ReplyTo>,
}

impl TurnHarness {
    fn idle() -> Self {
        let gateway = TestGateway::new(cluster(1, 3, 1));
        let mut rig = Self {
            gateway,
            term: 1,
            requests: Vec::new(),
            announced: Vec::new(),
            logged: Vec::new(),
        };
        rig.hear(Message::Progress(progress(1, 0)));
        rig.hear(Message::HotFields(vec![Field::new(HOT, "slot")]));
        rig.hear(rig.metadata());
        rig.gateway.timeout = Duration::from_secs(1);
        rig
    }

    /// With a pipelined read that has its snapshot.
    fn reading(selection: Selection) -> Self {
        Self::idle().read(selection, Rehearsal::None)
    }

    fn read(self, selection: Selection, rehearsal: Rehearsal) -> Self {
        let mut rig = self;
        rig.gateway.call(Call::read(vec![(HOT.into(), selection)], At::Recent, Some(rehearsal)));
        let asked = rig.gateway.tick().queries.remove(0);
        rig.gateway.answer(&asked, 0, found(&asked, &Default::default(), 0));
        rig.hear(rig.metadata());
        rig
    }

    /// With a transaction in progress that has a second to live.
    fn new(reads: &str, writes: &str) -> Self {
        let mut rig = Self::idle();
        let attributes = Selection::only([reads]);
        let reads = vec![Read { entity: HOT.into(), attributes, position: Position::ZERO }];
        let writes = vec![edit(HOT, [(writes.into(), Edit::Remove)])];
        rig.gateway.call(transact(Transaction { reads, writes, ..Default::default() }));
        rig.hear(rig.metadata());
        rig
    }

    /// The transaction has been logged with a turn claim. Gives its correlation id.
    fn claiming(timeout_ms: u16) -> (Self, CorrelationId) {
        let mut rig = Self::new("slot", "slot");
        let TurnRequest { correlation_id: id, wait_queue, .. } = rig.requests[0];
        rig.signal(
            id,
            TurnSignal::Enter(Some(TurnClaim { wait_queue, turn: TurnUse::None, timeout_ms })),
        );
        let id = rig.logged[0].correlation_id;
        (rig, id)
    }

    fn metadata(&self) -> Message {
        Message::RegionMetadata(metadata(Some(self.term)))
    }

    fn hear(&mut self, message: Message) {
        self.hear_from(HUB, message);
    }

    fn hear_from(&mut self, from: Peer, message: Message) {
        self.gateway.hear(from, message);
        let sent = self.gateway.tick();
        self.logged.extend(sent.proposals.iter().map(|proposal| proposal.caller));
        for (_, message) in sent.all {
            match message {
                Message::TurnRequests(requests) => self.requests.extend(requests),
                Message::AnnouncedReads(reads) => {
                    reads.into_iter().for_each(|(request, values)| {
                        self.requests.push(request);
                        self.announced.extend(values);
                    })
                }
                Message::Submit(_, all) => assert!(all.len() == 1 && sent.proposals.len() == 1),
                _ => {}
            }
        }
    }

    fn signal(&mut self, id: CorrelationId, signal: TurnSignal) {
        self.hear(Message::TurnSignals(vec![(id, signal)], point(0)));
    }

    fn reject(&mut self, id: CorrelationId) {
        let verdicts = vec![(id, Ok(REJECTION))];
        self.hear(Message::Progress(CertifierProgress { verdicts, ..progress(1, 0) }));
    }

    fn until<T>(&mut self, mut found: impl FnMut(&mut Self) -> Option<T>) -> T {
        loop {
            if let Some(found) = found(self) {
                return found;
            }
            assert!(self.gateway.ms() < 1_000, "the call outlived its timeout");
            self.gateway.wait(20);
            self.hear(self.metadata());
        }
    }

    fn answer(&mut self) -> Result<CallResponse, Error> {
        self.until(|rig| rig.gateway.result())
    }

    /// When the rejection is given, and whether it says to read again.
    fn rejected(&mut self) -> (u64, bool) {
        let response = self.answer().unwrap();
        assert_eq!(response.reply, Reply::Transact(REJECTION));
        (self.gateway.ms(), response.says_read_again())
    }
}

#[test]
fn only_a_transaction_that_reads_and_writes_a_hot_field_requests_a_turn() {
    for (reads, writes, requests) in
        [("slot", "slot", 1), ("slot", "truck", 0), ("truck", "slot", 0)]
    {
        let rig = TurnHarness::new(reads, writes);
        assert_eq!((rig.requests.len(), rig.logged.len()), (requests, 1 - requests));
    }
}

#[test]
fn an_unanswered_turn_request_only_delays_the_transaction() {
    for (term, ms) in [(1, 400), (2, 20)] {
        let mut rig = TurnHarness { term, ..TurnHarness::new("slot", "slot") };
        let turn_claim = rig.until(|rig| rig.logged.pop()).turn_claim;
        assert_eq!((turn_claim, rig.gateway.ms()), (None, ms));
    }
}

#[test]
fn a_refusal_has_a_hint_and_is_given_only_if_nothing_was_sent() {
    let (full, mut rig) =
        (TurnSignal::Full(Duration::from_millis(350)), TurnHarness::new("slot", "slot"));
    rig.signal(rig.requests[0].correlation_id, full.clone());
    rig.signal(rig.requests[0].correlation_id, TurnSignal::Enter(None));
    let Error { code, retry_after, .. } = rig.answer().unwrap_err();
    assert_eq!((code, retry_after), (Code::Overloaded, Some(Duration::from_millis(250))));
    assert_eq!((rig.gateway.ms(), rig.logged.len()), (100, 0));

    let (mut rig, id) = TurnHarness::claiming(500);
    [rig.requests[0].correlation_id, id].into_iter().for_each(|id| rig.signal(id, full.clone()));
    assert_eq!(rig.answer().unwrap_err().code, Code::Unknown);
}

#[test]
fn a_rejection_is_held_until_its_release_in_whichever_order_they_come() {
    let (mut rig, id) = TurnHarness::claiming(500);
    rig.reject(id);
    assert!(rig.gateway.result().is_none());
    rig.signal(id, TurnSignal::Release(Position(9)));
    assert_eq!(rig.rejected(), (0, true));

    let (mut rig, id) = TurnHarness::claiming(500);
    rig.signal(id, TurnSignal::Release(Position(6)));
    rig.reject(id);
    assert_eq!(rig.rejected(), (0, false));
}

#[test]
fn a_rejection_that_is_never_released_still_reaches_its_caller_in_time() {
    for (timeout_ms, term, ms) in [(500, 1, 500), (4_000, 1, 960), (4_000, 2, 20)] {
        let (mut rig, id) = TurnHarness::claiming(timeout_ms);
        rig.reject(id);
        rig.term = term;
        assert_eq!(rig.rejected(), (ms, false));
    }
}

#[test]
fn a_full_queue_does_not_refuse_an_old_transaction_which_may_be_a_resend_that_needs_its_verdict() {
    let mut rig = TurnHarness::new("slot", "slot");
    rig.hear(Message::Progress(CertifierProgress { fresh_from: Position(3), ..progress(2, 5) }));
    let full = (rig.requests[0].correlation_id, TurnSignal::Full(Duration::from_secs(1)));
    rig.gateway.hear(HUB, Message::TurnSignals(vec![full], point(5)));
    let asked = rig.gateway.tick().queries.remove(0);
    rig.gateway.answer(&asked, 5, Ok(query::QueryAnswer::Conflicts(Some(Vec::new()))));
    rig.hear(rig.metadata());
    assert!(matches!(rig.logged[..], [ReplyTo { turn_claim: None, .. }]));
}

#[test]
fn only_a_replica_of_its_own_group_may_speak_for_the_leader() {
    let neighbour = Peer::Gateway { region: REGION, number: 1 };
    for (via, is_believed) in [(HUB.in_lane(Lane(1)), true), (neighbour, false)] {
        let mut rig = TurnHarness::new("slot", "truck");
        let refusal = Message::Refused(vec![rig.logged[0].correlation_id], DenialReason::TooLarge);
        rig.hear_from(via, Message::Relay(RelayHop::From(HUB), codec::encode(&refusal)));
        assert_eq!(rig.gateway.result().is_some(), is_believed, "through {via}");
    }
}

#[test]
fn a_pipelined_read_is_shown_pending_values_only_of_an_entity_that_it_read() {
    for (entity, shown) in [(HOT, 1), ("secret/1", 0)] {
        let mut rig = TurnHarness::reading(Selection::only(["slot"]));
        assert_eq!(rig.gateway.result(), None);
        let pending = vec![(Field::new(entity, "slot"), Some(7.into()))];
        rig.signal(rig.requests[0].correlation_id, TurnSignal::Pending(pending));
        let CallResponse { reply, bookmark, .. } = rig.gateway.result().unwrap().unwrap();
        let (position, _, pending) = reply.into_read().unwrap();
        assert_eq!((pending.len(), bookmark.position), (shown, position));
    }
}

#[test]
fn a_pipelined_read_is_shown_no_values_from_a_hub_that_has_missed_the_entitys_removal() {
    for (certified, shown) in [(4, 0), (5, 1)] {
        let mut rig = TurnHarness::idle();
        rig.hear(Message::Progress(progress(2, 5)));
        let wanted = vec![(HOT.into(), Selection::only(["slot"]))];
        rig.gateway.call(Call::read(wanted, At::AtLeast(Position(5)), Some(Rehearsal::None)));
        let asked = rig.gateway.tick().queries.remove(0);
        let erased = query::EntityState { removed_at: Some(Position(5)), cells: Vec::new() };
        rig.gateway.answer(&asked, 5, found(&asked, &erased, 0));
        rig.hear(rig.metadata());
        let pending = TurnSignal::Pending(vec![(Field::new(HOT, "slot"), Some(7.into()))]);
        let signals = vec![(rig.requests[0].correlation_id, pending)];
        rig.hear(Message::TurnSignals(signals, point(certified)));
        let reply = rig.gateway.result().unwrap().unwrap().reply;
        assert_eq!(reply.into_read().unwrap().2.len(), shown);
    }
}

#[test]
fn a_pipelined_read_that_the_leader_never_answers_leaves_its_caller_time_to_commit() {
    let mut rig = TurnHarness::reading(Selection::only(["slot"]));
    assert!(matches!(rig.answer().unwrap().reply, Reply::Read { .. }));
    assert!((700..800).contains(&rig.gateway.ms()));
}

#[test]
fn a_pipelined_read_that_names_no_hot_attribute_does_not_wait() {
    for selection in [Selection::All, Selection::only(["colour"])] {
        let mut rig = TurnHarness::reading(selection);
        assert!(rig.requests.is_empty() && rig.gateway.result().is_some_and(|it| it.is_ok()));
    }
}

#[test]
fn a_caller_who_offers_to_rehearse_is_asked_to_at_once_and_only_on_a_hot_attribute() {
    for (attribute, is_asked) in [("slot", true), ("colour", false)] {
        let mut rig = TurnHarness::idle().read(Selection::only([attribute]), Rehearsal::Offered);
        assert_eq!(rig.gateway.result().unwrap().unwrap().reply.asks_to_rehearse(), is_asked);
        assert!(rig.requests.is_empty());
    }
}

#[test]
fn the_leader_is_told_only_small_announcements_and_only_of_the_hot_entity() {
    for (bytes, passed_on) in [(10, 1), (5_000, 0)] {
        let value = |entity| (Field::new(entity, "slot"), Some("x".repeat(bytes).into()));
        let announced = Rehearsal::Done(vec![value("other/1"), value(HOT)]);
        let rig = TurnHarness::idle().read(Selection::only(["slot"]), announced);
        assert_eq!(rig.announced, vec![value(HOT); passed_on]);
        assert_eq!(rig.requests.len(), 1);
    }
}

#[test]
fn a_caller_who_has_announced_and_is_handed_nothing_assumes_the_snapshots_value_of_what_it_read() {
    let announced = ["slot", "unread"].map(|name| (Field::new(HOT, name), Some(7.into())));
    let mut rig =
        TurnHarness::idle().read(Selection::only(["slot"]), Rehearsal::Done(announced.to_vec()));
    rig.signal(rig.requests[0].correlation_id, TurnSignal::Pending(Vec::new()));
    let (.., pending) = rig.gateway.result().unwrap().unwrap().reply.into_read().unwrap();
    assert_eq!(pending, [(Field::new(HOT, "slot"), None)]);
}

#[test]
fn stored_values_are_listed_as_pending_only_while_they_are_as_small_as_announced_ones() {
    for (bytes, repeats, listed) in [(3_000, 1, 1), (3_000, 30, 0), (1 << 20, 1, 0)] {
        let mut rig = TurnHarness::idle();
        let announced = Rehearsal::Done(vec![(Field::new(HOT, "slot"), None); repeats]);
        let wanted = vec![(HOT.into(), Selection::only(["slot"]))];
        rig.hear(Message::Progress(progress(2, 5)));
        rig.gateway.call(Call::read(wanted, At::Recent, Some(announced)));
        let asked = rig.gateway.tick().queries.remove(0);
        let slot = query::Cell::unmarked("slot", Position::ZERO, Some("x".repeat(bytes).into()));
        let state = query::EntityState { cells: vec![slot], removed_at: None };
        rig.gateway.answer(&asked, 5, found(&asked, &state, 0));
        rig.hear(rig.metadata());
        rig.signal(rig.requests[0].correlation_id, TurnSignal::Pending(Vec::new()));
        let (.., pending) = rig.gateway.result().unwrap().unwrap().reply.into_read().unwrap();
        assert_eq!(pending.len(), listed);
    }
}

#[test]
fn only_a_caller_who_may_write_the_hot_entity_waits_in_its_chain() {
    for (prefix, places) in [("container/", 1), ("guest/", 0)] {
        let mut rig = TurnHarness::idle();
        rig.gateway.caller.writable = KeyScope::Prefixes([prefix.into()].into());
        let wanted = [HOT, "guest/1"].map(|key| (key.into(), Selection::only(["slot"])));
        let announced = Rehearsal::Done(vec![(Field::new(HOT, "slot"), Some(7.into()))]);
        rig.gateway.call(Call::read(wanted.to_vec(), At::Recent, Some(announced)));
        for asked in rig.gateway.tick().queries {
            rig.gateway.answer(&asked, 0, found(&asked, &Default::default(), 0));
        }
        rig.hear(rig.metadata());
        assert_eq!((rig.requests.len(), rig.announced.len()), (places, places));
        assert_eq!(rig.gateway.ended().len(), 1 - places);
    }
}

/// A chain hands a link's conditions on, as the values that the link will leave.
#[test]
fn only_a_caller_who_may_write_the_hot_entity_sends_links() {
    for (prefix, is_link) in [("container/", true), ("guest/", false)] {
        let (mut rig, link) = given_pending_values();
        rig.gateway.caller.writable = KeyScope::Prefixes([prefix.into()].into());
        rig.gateway.call(transact(Transaction { conditions: vec![link], ..Default::default() }));
        let mut sent = rig.gateway.tick();
        if let Some(asked) = sent.queries.pop() {
            rig.gateway.answer(&asked, 5, found(&asked, &Default::default(), 0));
            sent = rig.gateway.tick();
        }
        assert_eq!(sent.proposals[0].caller.turn_claim.is_some(), is_link);
    }
}

/// A reader has seen the slot at position 5, and has been given a pending value. Gives its link's condition.
fn given_pending_values() -> (TurnHarness, Condition) {
    let mut rig = TurnHarness::idle();
    rig.hear(Message::Progress(progress(2, 5)));
    let wanted = vec![(HOT.into(), Selection::only(["slot"]))];
    rig.gateway.call(Call::read(wanted, At::Recent, Some(Default::default())));
    let asked = rig.gateway.tick().queries.remove(0);
    let cells = vec![query::Cell::unmarked("slot", Position(5), Some(6.into()))];
    let state = query::EntityState { cells, removed_at: None };
    rig.gateway.answer(&asked, 5, found(&asked, &state, 0));
    rig.hear(rig.metadata());
    let (slot, value) = (Field::new(HOT, "slot"), Some(7.into()));
    let pending = TurnSignal::Pending(vec![(slot.clone(), value.clone())]);
    rig.signal(rig.requests[0].correlation_id, pending);

    (rig, Condition::Test(slot, Test::Pending(value)))
}

#[test]
fn a_link_takes_no_input_from_a_log_that_has_been_replaced() {
    let (mut rig, link) = given_pending_values();
    // A later fold at an earlier position shows that the hubs have been put back.
    for lane in [0, 1].map(Lane) {
        rig.hear_from(HUB.in_lane(lane), Message::Progress(progress(3, 4)));
    }
    rig.hear(Message::Progress(progress(4, 5)));
    rig.hear(rig.metadata());
    rig.gateway.call(transact(Transaction { conditions: vec![link], ..Default::default() }));
    let sent = rig.gateway.tick();
    assert_eq!((sent.queries.len(), sent.proposals.len()), (1, 0));
}

#[test]
fn a_link_waits_for_no_store_if_its_readers_snapshot_has_all_of_its_inputs() {
    for (also_tested, pre_reads) in [("slot", 0), ("colour", 1)] {
        let (mut rig, link) = given_pending_values();
        let other = Condition::Test(Field::new(HOT, also_tested), Test::Present);
        let conditions = vec![link, other];
        rig.gateway.call(transact(Transaction { conditions, ..Default::default() }));
        let sent = rig.gateway.tick();
        assert_eq!((sent.queries.len(), sent.proposals.len()), (pre_reads, 1 - pre_reads));
        for proposal in sent.proposals {
            let Command::Transact { pre_read: Some(pre_read), .. } = proposal.command else {
                panic!("{proposal:?} has no pre-read")
            };
            assert_eq!(pre_read.position, Position(5));
            assert_eq!(pre_read.inputs, [Marked { value: Some(6.into()), mark: None }]);
        }
    }
}
