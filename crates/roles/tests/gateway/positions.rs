//! Which position a read is answered at.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{At, Call, CallRequest, Code, PageToken, Reply};
use meridian_model::cluster::{ClusterFile, NodeConfig};
use meridian_model::query::{KeyFilter, Ordinal, Query, QueryAnswer, QueryError, Search};
use meridian_model::{
    BlockId, Bookmark, Changes, Cluster, ClusterId, Epoch, FoldNumber, Instant, Lane, Peer,
    Position, Region, Selection, Shard, StoreKind, Write,
};
use meridian_protocol::records::Watermark;
use meridian_protocol::{
    BootId, CertifierProgress, DiskPressure, Effect, Input, Message, QueryRequest, RegionHealth,
    RegionMetadata, Role,
};
use meridian_roles::gateway::{CallId, Gateway};

const REGION: Region = Region(0);
const STORE: Peer = Peer::Store { region: REGION, kind: StoreKind::Kv, shard: Shard(0), copy: 0 };

/// A gateway that heard of positions 10, 20 and 30 at 0, 100 and 101 ms.
fn gateway(health: RegionHealth, applied: u64) -> Gateway {
    let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 1, 1);
    gateway_of(file, health, applied)
}

fn gateway_of(file: ClusterFile, health: RegionHealth, applied: u64) -> Gateway {
    let cluster = Cluster::new(file).unwrap();
    let me = Peer::Gateway { region: REGION, number: 0 };
    let mut gateway = Gateway::new(Arc::new(cluster), me, BootId(1), at(0));
    let mut hear = |millis, from, message| {
        gateway.step(at(millis), Input::Message { from, message }, &mut Vec::new());
    };
    let hub = Peer::Hub { region: REGION, lane: Lane(0) };
    for (millis, fold) in [(0, 1), (100, 2), (101, 3)] {
        let head = Watermark { fold: FoldNumber(fold), position: Position(10 * fold) };
        let progress = CertifierProgress {
            head,
            folded: vec![BlockId::default()],
            ..CertifierProgress::default()
        };
        hear(millis, hub, Message::Progress(progress));
    }
    let region_metadata = RegionMetadata {
        revision: (BootId(0), 0),
        round_trip: Duration::ZERO,
        epoch: Epoch(0),
        health,
        sequencer: None,
        stripes: vec![None],
        disk_pressure: DiskPressure::Normal,
        stripe_disk_pressure: Vec::new(),
    };
    hear(101, hub, Message::RegionMetadata(region_metadata));
    hear(101, STORE, Message::Answers { applied: Position(applied), answers: Vec::new() });
    gateway
}

fn at(millis: u64) -> Instant {
    Instant::from_micros(1_000 * millis)
}

fn read(mut gateway: Gateway, millis: u64, bookmark: Option<u64>) -> Result<u64, Code> {
    let asked = start_read(&mut gateway, millis, bookmark).map(|asked| asked.at.0);
    asked.ok_or_else(|| gateway.finished().next().unwrap().1.unwrap_err().code)
}

fn start_read(gateway: &mut Gateway, millis: u64, bookmark: Option<u64>) -> Option<QueryRequest> {
    let call = Call::Read { entities: vec![("slot/7".into(), Selection::All)], at: At::Recent };
    let bookmark = bookmark.map(|position| Bookmark::at(ClusterId(1), Position(position)));
    gateway.call(
        at(millis),
        CallId(1),
        CallRequest { call, bookmark, timeout: Duration::from_secs(5) },
    );
    next_query(gateway, millis)
}

fn next_query(gateway: &mut Gateway, millis: u64) -> Option<QueryRequest> {
    let mut effects = Vec::new();
    gateway.step(at(millis), Input::Tick, &mut effects);
    effects.into_iter().find_map(|effect| match effect {
        Effect::Send { message: Message::Queries(mut asked), .. } => asked.pop(),
        _ => None,
    })
}

#[test]
fn a_search_with_a_bookmark_does_not_wait_for_the_index_to_reach_the_head() {
    let position = |bookmark: Option<u64>| {
        let mut gateway = gateway(RegionHealth::Open, 0);
        let from = Peer::Store { region: REGION, kind: StoreKind::Index, shard: Shard(0), copy: 0 };
        let message = Message::Answers { applied: Position(15), answers: Vec::new() };
        gateway.step(at(101), Input::Message { from, message }, &mut Vec::new());
        let search = Search { text: "fish".into(), ..Search::default() };
        let call = Call::Search { search, limit: 1, page: None, at: At::Recent };
        let bookmark = bookmark.map(|position| Bookmark::at(ClusterId(1), Position(position)));
        let timeout = Duration::from_secs(5);
        gateway.call(at(102), CallId(1), CallRequest { call, bookmark, timeout });
        next_query(&mut gateway, 102).unwrap().at.0
    };
    assert_eq!([Some(5), Some(20), None].map(position), [15, 20, 30]);
}

#[test]
fn once_a_position_is_gone_it_is_the_newest_that_the_store_has() {
    let mut gateway = gateway(RegionHealth::Open, 20);
    let QueryRequest { correlation_id, at: first, .. } =
        start_read(&mut gateway, 102, Some(5)).unwrap();
    assert_eq!(first, Position(20));
    let gone = QueryError::TooOld { oldest: Position(25), newest: Position(30) };
    // What the gateway has heard of one copy or shard may be behind what another keeps.
    let message =
        Message::Answers { applied: Position(20), answers: vec![(correlation_id, Err(gone))] };
    gateway.step(at(103), Input::Message { from: STORE, message }, &mut Vec::new());
    assert_eq!(next_query(&mut gateway, 105).unwrap().at, Position(30));
}

#[test]
fn it_is_what_the_store_has_if_that_is_recent_and_covers_the_bookmark() {
    let open = |applied| gateway(RegionHealth::Open, applied);
    assert_eq!(read(open(20), 102, Some(5)), Ok(20));
    assert_eq!(read(open(20), 102, Some(25)), Ok(25));
    assert_eq!(read(open(20), 102, None), Ok(30));
    assert_eq!(read(open(7), 102, Some(5)), Ok(10));
    assert_eq!(read(open(7), 130, Some(5)), Ok(30));
    assert_eq!(read(open(40), 102, Some(5)), Ok(30));
}

#[test]
fn a_copy_in_postgresql_holds_no_read_back_and_is_asked_last() {
    let mut file = ClusterFile::example(ClusterId(1), &["east"], 1, 1);
    let (name, region, postgres) = ("sql".into(), "east".into(), Some(String::new()));
    file.nodes.push(NodeConfig {
        name,
        region,
        roles: vec![STORE.into()],
        postgres,
        ..NodeConfig::default()
    });
    let mut gateway = gateway_of(file, RegionHealth::Open, 20);
    let mut asked = |millis, call: Option<u64>| {
        if let Some(id) = call {
            let call = Call::Read { entities: vec![("a".into(), Selection::All)], at: At::Recent };
            let bookmark = Some(Bookmark::at(ClusterId(1), Position(5)));
            let request = CallRequest { call, bookmark, timeout: Duration::from_secs(5) };
            gateway.call(at(millis), CallId(id), request);
        }
        let mut effects = Vec::new();
        gateway.step(at(millis), Input::Tick, &mut effects);
        effects.into_iter().find_map(|effect| match effect {
            Effect::Send { to: Peer::Store { copy, .. }, message: Message::Queries(asked) } => {
                Some((copy, asked[0].at.0))
            }
            _ => None,
        })
    };
    assert_eq!([asked(102, Some(1)), asked(103, Some(2))], [Some((0, 20)); 2]);
    assert_eq!(asked(170, None), Some((1, 20)));
}

#[test]
fn a_cut_off_region_refuses_at_once_a_bookmark_from_after_the_cut() {
    assert_eq!(read(gateway(RegionHealth::CutOff, 30), 102, Some(30)), Ok(30));
    assert_eq!(read(gateway(RegionHealth::CutOff, 30), 102, Some(31)), Err(Code::Unavailable));
    assert_eq!(read(gateway(RegionHealth::Open, 30), 102, Some(31)), Ok(31));
}

#[test]
fn a_bookmark_from_the_future_sends_nobody_elses_read_remote() {
    for (bookmark, refuses) in [(30, false), (30, true), (1 << 40, false), (1 << 40, true)] {
        let mut gateway = gateway(RegionHealth::Open, 30);
        let QueryRequest { correlation_id, .. } =
            start_read(&mut gateway, 102, Some(bookmark)).unwrap();
        if refuses {
            let answers = vec![(correlation_id, Err(QueryError::Unavailable))];
            let message = Message::Answers { applied: Position(30), answers };
            gateway.step(at(103), Input::Message { from: STORE, message }, &mut Vec::new());
        }
        assert!(next_query(&mut gateway, 200).is_some(), "another copy is asked");

        let call = Call::Read { entities: vec![("slot/8".into(), Selection::All)], at: At::Recent };
        let (timeout, mut effects) = (Duration::from_secs(5), Vec::new());
        gateway.call(at(201), CallId(2), CallRequest { call, bookmark: None, timeout });
        gateway.step(at(201), Input::Tick, &mut effects);
        let goes_remote = effects.iter().any(|effect| {
            matches!(effect, Effect::Send { to, message: Message::Queries(_) } if *to != STORE)
        });
        assert_eq!(goes_remote, bookmark == 30, "after a read at {bookmark}");
    }
}

/// Makes a paged call of a store that always has more. Gives the position and the next page's token.
fn turn_page(call: Call) -> Result<(u64, PageToken), Code> {
    let mut gateway = gateway(RegionHealth::Open, 30);
    let answer = match call {
        Call::Search { .. } => {
            QueryAnswer::Hits { hits: vec![(Ordinal(1), "a".into())], more: true }
        }
        _ => {
            let write = Write { entity: "a".into(), removed: true, changes: Changes::default() };
            QueryAnswer::History { changes: vec![(Position(1), write)], more: true }
        }
    };
    let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(5) };
    gateway.call(at(102), CallId(1), request);
    if let Some(QueryRequest { correlation_id, .. }) = next_query(&mut gateway, 102) {
        let message =
            Message::Answers { applied: Position(30), answers: vec![(correlation_id, Ok(answer))] };
        gateway.step(at(103), Input::Message { from: STORE, message }, &mut Vec::new());
    }
    match gateway.finished().next().unwrap().1.map_err(|error| error.code)?.reply {
        Reply::Search { position, next_page, .. } | Reply::History { position, next_page, .. } => {
            Ok((position.0, next_page.unwrap()))
        }
        other => panic!("{other:?} is not a page"),
    }
}

fn history(entity: &str, page: Option<PageToken>, at: At) -> Call {
    Call::History { entity: entity.into(), limit: 1, page, at }
}

fn search(equals: [(&str, &str); 2], page: Option<PageToken>, at: At) -> Call {
    let equals = equals.map(|(name, value)| (name.into(), value.into())).into();
    Call::Search { search: Search { equals, ..Search::default() }, limit: 1, page, at }
}

const HELD: [(&str, &str); 2] = [("status", "held"), ("carrier", "x")];

#[test]
fn a_later_page_is_refused_if_its_request_asks_for_another_snapshot() {
    let calls: [fn(_, _) -> _; 2] =
        [|page, at| history("a", page, at), |page, at| search(HELD, page, at)];
    for call in calls {
        let (_, token) = turn_page(call(None, At::Exactly(Position(20)))).unwrap();
        let next = |at| turn_page(call(Some(token.clone()), at)).map(|(position, _)| position);
        for fitting in [At::Recent, At::Exactly(Position(20)), At::AtLeast(Position(20))] {
            assert_eq!(next(fitting), Ok(20), "{fitting:?}");
        }
        let others = [At::Exactly(Position(19)), At::Exactly(Position(21))];
        for other in others.into_iter().chain([At::AtLeast(Position(21)), At::Latest]) {
            assert_eq!(next(other), Err(Code::Invalid), "{other:?}");
        }
    }
}

#[test]
fn a_page_token_continues_only_its_own_question_however_that_is_spelled() {
    let token = |call| Some(turn_page(call).unwrap().1);
    let (of_history, of_search) =
        (token(history("a", None, At::Recent)), token(search(HELD, None, At::Recent)));
    for other in [
        history("b", of_history.clone(), At::Recent),
        history("a", of_search.clone(), At::Recent),
        search(HELD, of_history.clone(), At::Recent),
        search([HELD[0], ("carrier", "y")], of_search.clone(), At::Recent),
        Call::Verify { resume: of_history },
    ] {
        assert_eq!(turn_page(other.clone()), Err(Code::Invalid), "{other:?}");
    }
    assert!(turn_page(search([HELD[1], HELD[0]], of_search, At::Recent)).is_ok());
}

#[test]
fn each_shard_gives_its_share_of_a_page_of_events_which_says_whether_there_are_more() {
    for (reached, more) in [(20, true), (30, false)] {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 1, 8);
        let (mut gateway, mut effects) = (gateway_of(file, RegionHealth::Open, 30), Vec::new());
        let call =
            Call::Events { filter: KeyFilter::default(), after: Some(Position(5)), limit: 800 };
        let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(1) };
        gateway.call(at(102), CallId(1), request);
        gateway.step(at(102), Input::Tick, &mut effects);
        let through = Position(reached);
        for effect in effects {
            let Effect::Send { to: from, message: Message::Queries(asked) } = effect else {
                continue;
            };
            assert!(matches!(asked[0].query, Query::Events { limit: 100, .. }));
            let answers = vec![(
                asked[0].correlation_id,
                Ok(QueryAnswer::Events { entries: vec![], through }),
            )];
            let message = Message::Answers { applied: Position(30), answers };
            gateway.step(at(103), Input::Message { from, message }, &mut Vec::new());
        }
        let reply = gateway.finished().next().unwrap().1.unwrap().reply;
        assert_eq!(reply, Reply::Events { entries: vec![], through, more });
    }
}
