//! Three regions take turns on one container's slot, told only what a real judge rules.

use std::time::Duration;

use meridian_certifier::{Judge, Trial, Turns, WriteFilter};
use meridian_log::Docket;
use meridian_model::api::Stamp;
use meridian_model::cluster::ClusterFile;
use meridian_model::{
    Cluster, ClusterId, Conflict, Edit, Field, Instant, Intent, LogTime, Position, Read, Region,
    RequestId, Selection, Target, Transaction,
};
use meridian_protocol::Ticket;
use meridian_protocol::records::{Caller, Evidence, Layout, Mark, Motion, Proposal, Proposals};
use meridian_protocol::turns::{Bid, Cue, Knock, LineId};

const HOT: &str = "container/1";
const LONG: Duration = Duration::from_secs(4);

/// A caller's number is its ticket and its name, and gives its region.
struct Regions {
    cluster: Cluster,
    judge: Judge,
    turns: Vec<Turns>,
    head: Position,
    elapsed: Duration,
    /// By caller, and not yet looked at.
    cues: Vec<(u64, Cue)>,
}

impl Regions {
    fn cold() -> Self {
        Self {
            cluster: Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap(),
            judge: Judge::default(),
            turns: (0..3).map(|region| Turns::new(Region(region))).collect(),
            head: Position::ZERO,
            elapsed: Duration::ZERO,
            cues: Vec::new(),
        }
    }

    fn hot() -> Self {
        let mut regions = Self::cold();
        regions.fight_over(HOT, 4);
        assert_eq!(regions.hot_fields(), [slot(HOT)]);
        regions
    }

    /// Caller 0 wins, and these wait, in this order.
    fn with_line(callers: &[u64]) -> Self {
        let mut regions = Self::hot();
        let read = regions.head;
        let bids: Vec<_> = [0].iter().chain(callers).map(|it| (*it, regions.enter(*it))).collect();
        bids.into_iter().for_each(|(caller, bid)| regions.log(caller, HOT, read, bid, None));
        regions
    }

    fn fight_over(&mut self, entity: &str, losers: u64) {
        let read = self.head;
        (0..=losers).for_each(|caller| self.log(100 + caller, entity, read, None, None));
    }

    fn log(
        &mut self,
        who: u64,
        entity: &str,
        read: Position,
        bid: Option<Bid>,
        seen: Option<Evidence>,
    ) {
        let reads = vec![Read {
            entity: entity.into(),
            attributes: Selection::only(["slot"]),
            position: read,
        }];
        let edits = vec![("slot".into(), Edit::Set("slot/1".into()))];
        let writes = vec![Intent { target: Target::Key(entity.into()), remove: false, edits }];
        let transaction =
            Transaction { reads, conditions: Vec::new(), writes, ..Default::default() };
        let proposal = Proposal {
            caller: Caller { gateway: 0, ticket: Ticket(who), bid },
            stamp: stamp(who, self.head.0),
            deadline: LogTime::NEVER,
            budget: transaction.cost() as u32,
            motion: Motion::Transact { transaction, evidence: seen },
        };
        self.head += 1;
        let proposals = Proposals::pack([proposal], self.cluster.attributes());
        self.rule(vec![(Region((who % 3) as u8), self.head, proposals)]);
    }

    fn wait(&mut self, ms: u64) {
        self.elapsed += Duration::from_millis(ms);
        self.rule(Vec::new());
    }

    fn rule(&mut self, proposals: Vec<(Region, Position, Proposals)>) {
        let time = LogTime::ZERO + self.elapsed;
        let docket = Docket {
            layout: Layout { through: self.head, time, ..Layout::default() },
            proposals,
            ..Docket::default()
        };
        let filter = WriteFilter::new(self.cluster.stripes().len());
        let ruling = self.judge.rule(Trial::new(docket, Mark::default(), &self.cluster, &filter));
        let now = Instant::ZERO + self.elapsed;
        self.turns.iter_mut().for_each(|turns| turns.learn(now, &ruling, &self.judge));
        self.listen();
    }

    fn listen(&mut self) {
        for (region, turns) in (0..).zip(&mut self.turns) {
            for (_, Ticket(caller), cue) in turns.tick(Instant::ZERO + self.elapsed) {
                assert_eq!(caller % 3, region, "a region speaks only to its own callers");
                self.cues.push((caller, cue));
            }
        }
    }

    fn knock_as(&mut self, caller: u64, stamp: Stamp, patience: Duration) -> Option<Cue> {
        let (ticket, line) = (Ticket(caller), LineId::of(&slot(HOT)));
        let knock = Knock { ticket, line, read: self.head, stamp: Some(stamp), patience };
        self.turns[caller as usize % 3].knock(Instant::ZERO + self.elapsed, 0, knock, &self.judge);
        self.listen();
        self.cues.pop_if(|(to, _)| *to == caller).map(|(_, cue)| cue)
    }

    fn knock(&mut self, caller: u64, patience: Duration) -> Option<Cue> {
        self.knock_as(caller, stamp(caller, u64::MAX), patience)
    }

    #[track_caller]
    fn enter(&mut self, caller: u64) -> Option<Bid> {
        match self.knock(caller, LONG) {
            Some(Cue::Enter(bid)) => bid,
            other => panic!("{caller} got {other:?}"),
        }
    }

    #[track_caller]
    fn take_turn(&mut self, caller: u64) {
        let bid = self.enter(caller);
        assert!(bid.is_some_and(|bid| bid.turn.is_some()), "it is not the turn of {caller}");
        self.log(caller, HOT, self.head, bid, None);
    }

    fn released(&mut self) -> Vec<u64> {
        let released = self.cues.extract_if(.., |(_, cue)| matches!(cue, Cue::Release(_)));
        released.map(|(caller, _)| caller).collect()
    }

    fn hot_fields(&mut self) -> Vec<Field> {
        self.turns[0].review(Instant::ZERO + self.elapsed)
    }
}

fn slot(entity: &str) -> Field {
    Field::new(entity, "slot")
}

fn stamp(caller: u64, sequence: u64) -> Stamp {
    Stamp::new(RequestId { client: caller.to_string().into(), sequence }, 0)
}

#[test]
fn losers_hear_one_at_a_time_in_log_order_whatever_their_regions() {
    let mut regions = Regions::with_line(&[2, 1, 5, 3]);
    for caller in [2, 1, 5, 3] {
        assert_eq!(regions.released(), [caller]);
        regions.take_turn(caller);
    }
    assert_eq!(regions.cues, []);
}

#[test]
fn a_newcomer_waits_at_the_door_until_it_cannot_beat_the_turn() {
    let mut regions = Regions::with_line(&[2, 1]);
    assert_eq!((regions.released(), regions.knock(3, LONG)), (vec![2], None));
    regions.take_turn(2);
    assert_eq!(regions.released(), [1]);
    assert!(matches!(regions.cues[..], [(3, Cue::Enter(Some(Bid { turn: None, .. })))]));
}

#[test]
fn a_caller_who_is_beaten_in_its_turn_keeps_it_but_not_for_ever() {
    let mut regions = Regions::with_line(&[2, 1]);
    for _ in 0..3 {
        assert_eq!(regions.released(), [2]);
        let (read, bid) = (regions.head, regions.enter(2));
        regions.log(100, HOT, read, None, None);
        regions.log(2, HOT, read, bid, None);
    }
    assert_eq!(regions.released(), [1]);
}

#[test]
fn an_unused_turn_lapses_and_a_second_lets_everyone_go() {
    let mut regions = Regions::with_line(&[2, 1, 3, 6]);
    regions.wait(200);
    assert_eq!(regions.released(), [2]);
    regions.wait(50);
    assert_eq!(regions.released(), [1]);
    regions.wait(250);
    assert_eq!(regions.released(), [3, 6]);
}

#[test]
fn a_neighbour_may_have_a_turn_that_is_not_taken_up() {
    let mut regions = Regions::with_line(&[2, 1]);
    assert_eq!((regions.released(), regions.knock(5, LONG)), (vec![2], None));
    regions.wait(30);
    assert!(matches!(regions.cues[..], [(5, Cue::Enter(Some(Bid { turn: Some(_), .. })))]));
}

#[test]
fn only_those_who_cannot_wait_are_refused_and_never_a_resend() {
    let mut regions = Regions::with_line(&Vec::from_iter(1..=30));
    assert_eq!((regions.released(), regions.knock(33, LONG)), (vec![1], None));
    assert!(matches!(regions.knock(36, Duration::from_secs(1)), Some(Cue::Full(_))));
    // It has overflowed, and is to be kept short.
    assert!(matches!(regions.knock(39, LONG), Some(Cue::Full(_))));
    assert_eq!(regions.knock_as(0, stamp(0, 5), Duration::ZERO), Some(Cue::Enter(None)));
}

#[test]
fn those_who_find_the_line_overflowing_are_told_to_come_back_one_after_another() {
    let mut regions = Regions::with_line(&Vec::from_iter(1..=30));
    assert_eq!(regions.released(), [1]);
    let hints =
        Vec::from_iter((11..111).map(|nth| match regions.knock(3 * nth, Duration::from_secs(1)) {
            Some(Cue::Full(hint)) => hint,
            other => panic!("{other:?}"),
        }));
    assert!(hints[..20].is_sorted_by(|a, b| a < b), "{hints:?}");
    assert_eq!(hints[99], Duration::from_secs(10));
}

#[test]
fn conflicts_with_plain_writes_are_reported_but_make_nobody_wait() {
    let mut regions = Regions::cold();
    regions.fight_over("container/2", 0);
    let (entity, attribute, overtaken_at) = (HOT.into(), Some("slot".into()), regions.head);
    let overtaken = Some(vec![Conflict { entity, attribute, overtaken_at, value: None }]);
    let seen = Evidence { position: overtaken_at, inputs: Vec::new(), overtaken };
    (0..10).for_each(|who| regions.log(who, HOT, Position::ZERO, None, Some(seen.clone())));
    assert_eq!(regions.hot_fields(), []);
    let [spot] = regions.turns[0].hottest() else { panic!("one field has had conflicts") };
    assert_eq!((&*spot.entity, spot.conflicts_per_s), (HOT, 5.0));
}

#[test]
fn a_hot_field_is_found_among_any_number_of_others_and_then_forgotten() {
    let mut regions = Regions::cold();
    (0..5_000).for_each(|number| regions.fight_over(&format!("shipment/{number}"), 1));
    regions.fight_over(HOT, 4);
    assert_eq!(regions.hot_fields(), [], "the table is full until it is reviewed");
    regions.fight_over(HOT, 4);
    assert_eq!(regions.hot_fields(), [slot(HOT)]);
    for _ in 0..50 {
        regions.wait(100);
        regions.hot_fields();
    }
    assert_eq!((regions.hot_fields(), regions.turns[0].hottest()), (vec![], &[][..]));
}
