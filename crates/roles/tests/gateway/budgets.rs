//! Queries that cost more than most: where they wait, whom they are sent to, and when they end.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{At, Call, CallRequest, Code};
use meridian_model::cluster::ClusterFile;
use meridian_model::query::{EntityState, Query, QueryAnswer, QueryBudget, QueryError};
use meridian_model::{
    BlockId, Bookmark, Cluster, ClusterId, Epoch, Instant, Key, Lane, Peer, Position, Region,
    Selection, limits,
};
use meridian_protocol::{
    BootId, CertifierProgress, CorrelationId, DiskPressure, Effect, Input, Message, QueryRequest,
    RegionHealth, RegionMetadata, Role,
};
use meridian_roles::gateway::{CallId, Gateway};

const REGION: Region = Region(0);

/// A gateway of three regions with two shards each, whose stores the test plays.
struct BudgetHarness {
    gateway: Gateway,
    now: Instant,
    calls: u64,
    bookmark: Option<Bookmark>,
    cancelled: Vec<(Peer, CorrelationId)>,
}

impl BudgetHarness {
    fn new() -> Self {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 2);
        let (cluster, me) =
            (Cluster::new(file).unwrap(), Peer::Gateway { region: REGION, number: 0 });
        let gateway = Gateway::new(Arc::new(cluster), me, BootId(1), Instant::ZERO);
        let mut rig =
            Self { gateway, now: Instant::ZERO, calls: 0, bookmark: None, cancelled: Vec::new() };
        let mut progress =
            CertifierProgress { folded: vec![BlockId::default()], ..CertifierProgress::default() };
        progress.head.fold.0 = 1;
        rig.hear(Peer::Hub { region: REGION, lane: Lane(0) }, Message::Progress(progress));
        rig.pass(0);
        rig
    }

    fn hear(&mut self, from: Peer, message: Message) {
        self.gateway.step(self.now, Input::Message { from, message }, &mut Vec::new());
    }

    /// Gives what the gateway then asks, and of whom.
    fn pass(&mut self, millis: u64) -> Vec<(Peer, QueryRequest)> {
        self.now = self.now + Duration::from_millis(millis);
        let region_metadata = RegionMetadata {
            revision: (BootId(0), 0),
            round_trip: Duration::ZERO,
            epoch: Epoch(0),
            health: RegionHealth::Open,
            sequencer: None,
            stripes: vec![None; 2],
            disk_pressure: DiskPressure::Normal,
            stripe_disk_pressure: Vec::new(),
        };
        self.hear(
            Peer::Hub { region: REGION, lane: Lane(0) },
            Message::RegionMetadata(region_metadata),
        );
        let (mut effects, mut all) = (Vec::new(), Vec::new());
        self.gateway.step(self.now, Input::Tick, &mut effects);
        for effect in effects {
            match effect {
                Effect::Send { to, message: Message::Queries(asked) } => {
                    all.extend(asked.into_iter().map(|asked| (to, asked)));
                }
                Effect::Send { to, message: Message::Cancel(correlation_ids) } => {
                    self.cancelled.extend(
                        correlation_ids.into_iter().map(|correlation_id| (to, correlation_id)),
                    );
                }
                _ => {}
            }
        }
        all
    }

    fn read(&mut self, entities: impl IntoIterator<Item = Key>) -> CallId {
        let entities = entities.into_iter().map(|key| (key, Selection::All)).collect();
        let (call, timeout) = (Call::Read { entities, at: At::Recent }, Duration::from_secs(60));
        let bookmark = self.bookmark.clone();
        self.calls += 1;
        self.gateway.call(self.now, CallId(self.calls), CallRequest { call, bookmark, timeout });
        CallId(self.calls)
    }

    fn answer(
        &mut self,
        (from, asked): &(Peer, QueryRequest),
        answer: Result<QueryAnswer, QueryError>,
    ) {
        let answers = vec![(asked.correlation_id, answer)];
        self.hear(*from, Message::Answers { applied: Position::ZERO, answers });
    }

    /// Makes so many reads, each of which needs `budget`, and gives those that are asked with it.
    fn costly(&mut self, reads: usize, budget: QueryBudget) -> Vec<(Peer, QueryRequest)> {
        (0..reads).for_each(|_| _ = self.read(["whale".into()]));
        let mut reached = Vec::new();
        while let round = self.pass(0)
            && !round.is_empty()
        {
            for query in round {
                match query.1.budget {
                    spent if spent < budget => {
                        self.answer(&query, Err(QueryError::OverBudget(spent)))
                    }
                    _ => reached.push(query),
                }
            }
        }
        reached
    }

    fn endings(&mut self) -> Vec<(u64, Result<(), Code>)> {
        let ending = |(CallId(id), it): (_, Result<_, meridian_model::api::Error>)| {
            (id, it.map(drop).map_err(|error| error.code))
        };
        self.gateway.finished().map(ending).collect()
    }
}

fn found(asked: &QueryRequest, bytes: usize) -> Result<QueryAnswer, QueryError> {
    let Query::Get(wanted) = &asked.query else { panic!("it was asked {asked:?}") };
    let entities = vec![EntityState::default(); wanted.len()];
    Ok(QueryAnswer::Entities { entities, bytes, removals_after: Position::ZERO })
}

#[test]
fn a_flood_of_costly_reads_goes_one_at_a_time_and_lighter_ones_pass_it() {
    let mut rig = BudgetHarness::new();
    let mut heavy = rig.costly(200, QueryBudget::Heavy);
    assert_eq!(heavy.len(), 1);
    // They come back so late that light ones would be taken for overload.
    for _ in 0..20 {
        for _ in 0..5 {
            rig.answer(&heavy[0], found(&heavy[0].1, 0));
            heavy = rig.pass(20);
            assert_eq!(heavy.len(), 1);
        }
    }
    assert_eq!(rig.endings().len(), 100);
    for budget in [QueryBudget::Light, QueryBudget::Medium] {
        let query = &rig.costly(1, budget)[0];
        rig.answer(query, found(&query.1, 0));
        assert_eq!(rig.endings(), [(rig.calls, Ok(()))]);
    }

    // Nor does a new one of the same cost wait for all of them.
    assert!(rig.costly(1, QueryBudget::Heavy).is_empty());
    rig.answer(&heavy[0], found(&heavy[0].1, 0));
    let next = &rig.pass(0)[0];
    rig.answer(next, found(&next.1, 0));
    assert_eq!(rig.endings().pop(), Some((rig.calls, Ok(()))));
}

#[test]
fn a_costly_read_stays_with_one_copy_for_as_long_as_that_makes_progress() {
    let mut rig = BudgetHarness::new();
    let query = &rig.costly(1, QueryBudget::Unlimited)[0];
    for _ in 0..300 {
        rig.answer(query, Err(QueryError::InProgress));
        assert!(rig.pass(100).is_empty());
    }
    let again = &rig.pass(1_000)[0];
    assert!(again.0 != query.0 && again.1.budget == QueryBudget::Unlimited);
    rig.answer(query, Err(QueryError::InProgress));
    rig.pass(0);
    assert_eq!(rig.cancelled, [(query.0, query.1.correlation_id)]);
}

#[test]
fn the_store_is_told_to_stop_when_the_caller_has_gone_or_timed_out() {
    let mut rig = BudgetHarness::new();
    let first = &rig.costly(3, QueryBudget::Heavy)[0];
    rig.gateway.drop_unwanted(rig.now, |CallId(id)| id < 3);
    let last = &rig.pass(0)[0];
    assert_eq!(rig.endings().len(), 2);
    assert!(rig.pass(60_000).is_empty());
    assert_eq!(rig.endings(), [(3, Err(Code::Unavailable))]);
    assert_eq!(rig.cancelled, [first, last].map(|(copy, asked)| (*copy, asked.correlation_id)));
}

#[test]
fn the_limit_on_an_answer_is_for_all_the_shards_together() {
    let half = limits::ANSWER_BYTES / 2;
    for (bytes, ending) in [(half, Ok(())), (half + 1, Err(Code::Invalid))] {
        let mut rig = BudgetHarness::new();
        rig.read((0..20).map(|nth| format!("e{nth}").into()));
        rig.pass(0).iter().for_each(|query| rig.answer(query, found(&query.1, bytes)));
        assert_eq!(rig.endings(), [(1, ending)]);
        assert!(rig.pass(5_000).is_empty(), "no other copy is asked");
    }
}

#[test]
fn calls_that_wait_for_their_bookmarks_keep_out_no_other() {
    let mut rig = BudgetHarness::new();
    let mut bookmark = Bookmark::at(ClusterId(1), Position::ZERO);
    let mut never = BlockId::default();
    never.number.0 = u64::MAX;
    bookmark.cover(never);
    rig.bookmark = Some(bookmark);
    (0..2 * limits::CALLS).for_each(|_| _ = rig.read(["a".into()]));
    rig.bookmark = None;
    assert_eq!((rig.costly(1, QueryBudget::Light).len(), rig.endings()), (1, vec![]));
}
