//! Three regions take turns on one container's slot, driven only by a real certifier's verdicts.

use std::time::Duration;

use meridian_certifier::{Certification, Certifier, Submitted, TurnScheduler, WriteFilter};
use meridian_log::ProposalBatch;
use meridian_model::api::IdempotencyKey;
use meridian_model::cluster::ClusterFile;
use meridian_model::*;
use meridian_protocol::records::*;
use meridian_protocol::turns::TurnSignal::{self, Enter, Full, Release};
use meridian_protocol::turns::{TurnClaim, TurnRequest, TurnUse, WaitQueueId};
use meridian_protocol::{CorrelationId, Premise};

mod chains;
mod early_links;

const HOT: &str = "container/1";
const LONG: Duration = Duration::from_secs(4);

/// A caller's number is its correlation id and its name, and gives its region.
struct TurnsHarness {
    cluster: Cluster,
    certifier: Certifier,
    turns: Vec<TurnScheduler>,
    head: Position,
    elapsed: Duration,
    /// By caller, and not yet looked at.
    signals: Vec<(u64, TurnSignal)>,
    /// The callers whose transactions have entered the log, in order.
    logged: Vec<u64>,
    /// Those of them that have committed.
    commits: Vec<u64>,
}

impl TurnsHarness {
    fn cold() -> Self {
        Self {
            cluster: Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap(),
            certifier: Certifier::default(),
            turns: (0..3).map(|region| TurnScheduler::new(Region(region))).collect(),
            head: Position::ZERO,
            elapsed: Duration::ZERO,
            signals: Vec::new(),
            logged: Vec::new(),
            commits: Vec::new(),
        }
    }

    fn hot() -> Self {
        let mut regions = Self::cold();
        regions.contend_for(HOT, 4);
        assert_eq!(regions.hot_fields(), [slot(HOT)]);
        regions
    }

    /// Caller 0 wins, and these wait, in this order.
    fn with_queue(callers: &[u64]) -> Self {
        let mut regions = Self::hot();
        let read = regions.head;
        let claims: Vec<_> =
            [0].iter().chain(callers).map(|it| (*it, regions.enter(*it))).collect();
        claims.into_iter().for_each(|(caller, claim)| regions.log(caller, HOT, read, claim, None));
        regions
    }

    fn contend_for(&mut self, entity: &str, losers: u64) {
        let read = self.head;
        (0..=losers).for_each(|caller| self.log(100 + caller, entity, read, None, None));
    }

    fn log(
        &mut self,
        who: u64,
        entity: &str,
        read: Position,
        claim: Option<TurnClaim>,
        seen: Option<PreRead>,
    ) {
        let attributes = Selection::only(["slot"]);
        let reads = vec![Read { entity: entity.into(), attributes, position: read }];
        self.propose(who, Transaction { reads, ..set_slot(entity) }, claim, seen);
    }

    fn propose(
        &mut self,
        who: u64,
        transaction: Transaction,
        claim: Option<TurnClaim>,
        seen: Option<PreRead>,
    ) {
        let proposal = Proposal {
            caller: ReplyTo { gateway: 0, correlation_id: CorrelationId(who), turn_claim: claim },
            idempotency_key: idempotency_key(who, self.head.0),
            deadline: LogTime::NEVER,
            budget: transaction.cost() as u32,
            command: Command::Transact { transaction, pre_read: seen },
        };
        let from = Peer::Gateway { region: Region((who % 3) as u8), number: 0 };
        let premise = Premise { epoch: Epoch::default(), generation: None };
        let submitted = Submitted { from, premise, proposal: Box::new(proposal.into()) };
        self.turns[who as usize % 3].on_proposal(Instant::ZERO + self.elapsed, submitted);
        self.log_what_has_passed();
    }

    fn log_what_has_passed(&mut self) {
        let passed = Vec::from_iter(self.turns.iter_mut().flat_map(TurnScheduler::take_proposals));
        for Submitted { from, proposal, .. } in passed {
            self.head += 1;
            self.logged.push(proposal.caller.correlation_id.0);
            let proposals = Proposals::pack([*proposal], self.cluster.attributes());
            self.certify(vec![(from.region(), self.head, proposals)]);
        }
    }

    fn wait(&mut self, ms: u64) {
        self.elapsed += Duration::from_millis(ms);
        self.certify(Vec::new());
    }

    fn certify(&mut self, proposals: Vec<(Region, Position, Proposals)>) {
        let time = LogTime::ZERO + self.elapsed;
        let layout = FoldLayout { through: self.head, time, ..FoldLayout::default() };
        let batch = ProposalBatch { layout, proposals, ..ProposalBatch::default() };
        let filter = WriteFilter::new(self.cluster.stripes().len());
        let certification = Certification::new(batch, Watermark::default(), &self.cluster, &filter);
        let verdict_batch = self.certifier.certify_fold(certification);
        let verdicts = verdict_batch.verdicts.iter();
        let commits = verdicts.filter(|it| it.result.as_ref().is_ok_and(Outcome::is_committed));
        self.commits.extend(commits.map(|it| it.caller.correlation_id.0));
        let now = Instant::ZERO + self.elapsed;
        self.turns.iter_mut().for_each(|turns| turns.learn(now, &verdict_batch, &self.certifier));
        self.collect_signals();
        self.log_what_has_passed();
    }

    fn collect_signals(&mut self) {
        for (region, turns) in (0..).zip(&mut self.turns) {
            for (_, CorrelationId(caller), signal) in turns.tick(Instant::ZERO + self.elapsed) {
                assert_eq!(caller % 3, region, "a region signals only its own callers");
                self.signals.push((caller, signal));
            }
        }
    }

    /// For the request that has this `sequence` among the caller's.
    fn request(&mut self, caller: u64, sequence: u64, timeout: Duration) -> Option<TurnSignal> {
        self.send(caller, Some(idempotency_key(caller, sequence)), timeout)
    }

    /// With no key, it is for a pipelined read.
    fn send(
        &mut self,
        caller: u64,
        idempotency_key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Option<TurnSignal> {
        let (correlation_id, wait_queue) = (CorrelationId(caller), WaitQueueId::of(&slot(HOT)));
        let (read, is_for_read) = (self.head, idempotency_key.is_none());
        let request =
            TurnRequest { correlation_id, wait_queue, read, idempotency_key, timeout, is_for_read };
        let now = Instant::ZERO + self.elapsed;
        self.turns[caller as usize % 3].request_turn(now, 0, request, &self.certifier);
        self.collect_signals();
        self.signals.pop_if(|(to, _)| *to == caller).map(|(_, signal)| signal)
    }

    fn turn_request(&mut self, caller: u64, timeout: Duration) -> Option<TurnSignal> {
        self.request(caller, u64::MAX, timeout)
    }

    #[track_caller]
    fn enter(&mut self, caller: u64) -> Option<TurnClaim> {
        match self.turn_request(caller, LONG) {
            Some(Enter(claim)) => claim,
            other => panic!("{caller} got {other:?}"),
        }
    }

    #[track_caller]
    fn take_turn(&mut self, caller: u64) {
        let claim = self.enter(caller);
        assert!(
            claim.is_some_and(|claim| claim.turn.turn().is_some()),
            "it is not the turn of {caller}"
        );
        self.log(caller, HOT, self.head, claim, None);
    }

    fn released(&mut self) -> Vec<u64> {
        let released = self.signals.extract_if(.., |(_, signal)| matches!(signal, Release(_)));
        released.map(|(caller, _)| caller).collect()
    }

    fn hot_fields(&mut self) -> Vec<Field> {
        self.turns[0].review(Instant::ZERO + self.elapsed)
    }
}

fn slot(entity: &str) -> Field {
    Field::new(entity, "slot")
}

fn set_slot(entity: &str) -> Transaction {
    let edits = vec![("slot".into(), Edit::Set("slot/1".into()))];
    let writes = vec![WriteIntent {
        target: WriteTarget::Key(entity.into()),
        remove: false,
        edits,
        set_as_of: None,
        erase: None,
    }];
    Transaction { writes, ..Default::default() }
}

fn idempotency_key(caller: u64, sequence: u64) -> IdempotencyKey {
    IdempotencyKey::new(RequestId { client: caller.to_string().into(), sequence }, 0)
}

#[test]
fn losers_are_released_one_at_a_time_in_log_order_whatever_their_regions() {
    let mut regions = TurnsHarness::with_queue(&[2, 1, 5, 3]);
    for caller in [2, 1, 5, 3] {
        assert_eq!(regions.released(), [caller]);
        regions.take_turn(caller);
    }
    assert_eq!(regions.signals, []);
}

#[test]
fn a_newcomer_waits_in_the_entry_queue_until_it_cannot_beat_the_turn() {
    let mut regions = TurnsHarness::with_queue(&[2, 1]);
    assert_eq!((regions.released(), regions.turn_request(3, LONG)), (vec![2], None));
    regions.take_turn(2);
    assert_eq!(regions.released(), [1]);
    assert!(
        matches!(regions.signals[..], [(3, Enter(Some(claim)))] if claim.turn.turn().is_none())
    );
}

#[test]
fn a_caller_who_is_rejected_in_its_turn_keeps_it_but_not_for_ever() {
    let mut regions = TurnsHarness::with_queue(&[2, 1]);
    for _ in 0..3 {
        assert_eq!(regions.released(), [2]);
        let (read, claim) = (regions.head, regions.enter(2));
        regions.log(100, HOT, read, None, None);
        regions.log(2, HOT, read, claim, None);
    }
    assert_eq!(regions.released(), [1]);
}

#[test]
fn an_unused_turn_times_out_and_a_second_releases_everyone() {
    let mut regions = TurnsHarness::with_queue(&[2, 1, 3, 6]);
    regions.wait(200);
    assert_eq!(regions.released(), [2]);
    regions.wait(50);
    assert_eq!(regions.released(), [1]);
    regions.wait(250);
    assert_eq!(regions.released(), [3, 6]);
}

#[test]
fn a_neighbour_may_have_a_turn_that_is_not_taken_up() {
    let mut regions = TurnsHarness::with_queue(&[2, 1]);
    assert_eq!((regions.released(), regions.turn_request(5, LONG)), (vec![2], None));
    regions.wait(30);
    assert!(
        matches!(regions.signals[..], [(5, Enter(Some(claim)))] if claim.turn.turn().is_some())
    );
}

#[test]
fn only_those_who_cannot_wait_are_refused_and_never_a_resend() {
    let mut regions = TurnsHarness::with_queue(&Vec::from_iter(1..=30));
    assert_eq!((regions.released(), regions.turn_request(33, LONG)), (vec![1], None));
    assert!(matches!(regions.turn_request(36, Duration::from_secs(1)), Some(Full(_))));
    // It has overflowed, and is to be kept short.
    assert!(matches!(regions.turn_request(39, LONG), Some(Full(_))));
    assert_eq!(regions.request(0, 5, Duration::ZERO), Some(Enter(None)));
}

#[test]
fn those_who_find_the_queue_overflowing_are_told_to_come_back_one_after_another() {
    let mut regions = TurnsHarness::with_queue(&Vec::from_iter(1..=30));
    assert_eq!(regions.released(), [1]);
    let hints = Vec::from_iter((11..111).map(|nth| {
        match regions.turn_request(3 * nth, Duration::from_secs(1)) {
            Some(Full(hint)) => hint,
            other => panic!("{other:?}"),
        }
    }));
    assert!(hints[..20].is_sorted_by(|a, b| a < b), "{hints:?}");
    assert_eq!(hints[99], Duration::from_secs(10));
}

#[test]
fn conflicts_with_plain_writes_are_reported_but_make_nobody_wait() {
    let mut regions = TurnsHarness::cold();
    regions.contend_for("container/2", 0);
    let (entity, attribute, overtaken_at) = (HOT.into(), Some("slot".into()), regions.head);
    let overtaken = Some(vec![Conflict { entity, attribute, overtaken_at, value: None }]);
    let seen = PreRead { position: overtaken_at, inputs: Vec::new(), overtaken };
    (0..10).for_each(|who| regions.log(who, HOT, Position::ZERO, None, Some(seen.clone())));
    assert_eq!(regions.hot_fields(), []);
    let [hotspot] = regions.turns[0].hottest() else { panic!("one field has had conflicts") };
    assert_eq!((&*hotspot.entity, hotspot.conflicts_per_s), (HOT, 5.0));
}

#[test]
fn a_hot_field_is_found_among_any_number_of_others_and_then_forgotten() {
    let mut regions = TurnsHarness::cold();
    (0..5_000).for_each(|number| regions.contend_for(&format!("shipment/{number}"), 1));
    regions.contend_for(HOT, 4);
    assert_eq!(regions.hot_fields(), [], "the table is full until it is reviewed");
    regions.contend_for(HOT, 4);
    assert_eq!(regions.hot_fields(), [slot(HOT)]);
    for _ in 0..50 {
        regions.wait(100);
        regions.hot_fields();
    }
    assert_eq!((regions.hot_fields(), regions.turns[0].hottest()), (vec![], &[][..]));
}

/// Two callers take turns of 5 ms for 3 s. Each turn may also beat a reader that takes none.
fn commits_in_turn(has_reader: bool) -> usize {
    let (mut regions, mut commits) = (TurnsHarness::with_queue(&[2, 5]), 0);
    let wait_queue = WaitQueueId::of(&slot(HOT));
    let claim = TurnClaim { wait_queue, turn: TurnUse::None, timeout_ms: 4_000 };
    for _ in 0..600 {
        regions.wait(5);
        for caller in regions.released() {
            let read = regions.head;
            regions.take_turn(caller);
            commits += 1;
            regions.log(caller, HOT, read, Some(claim), None);
            if has_reader {
                regions.log(99, HOT, read, None, None);
            }
        }
    }
    commits
}

#[test]
fn gaps_for_readers_leave_quick_writers_about_half_of_their_commits() {
    let (alone, beside) = (commits_in_turn(false), commits_in_turn(true));
    assert_eq!(alone, 600);
    assert!(5 * beside >= 2 * alone, "the gaps took far more than half: {beside} of {alone}");
}
