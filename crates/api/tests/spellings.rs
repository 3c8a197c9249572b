//! All spellings say what the model says, and nothing else is taken for them.

use std::time::Duration;

use bytes::Bytes;
use meridian_api::frames::{self, Deframer};
use meridian_api::json::{self, Endpoint};
use meridian_api::proto::{
    check_size, decode_request, decode_response, encode_request, encode_response, v1,
};
use meridian_model::api::{
    Ack, At, Call, CallRequest, CallResponse, Code, CopyDigest, Error, IdempotencyKey, PageToken,
    Reply,
};
use meridian_model::cluster::ClusterFile;
use meridian_model::query::{Cell, Digest, EntityState, KeyFilter, Search};
use meridian_model::*;
use proptest::prelude::*;
use prost::Message;

const TRANSACTION: &str = r#"{
  "id": {"client": "depot-17", "sequence": 42, "settled_below": 40},
  "reads": [{"entity": "a", "position": 3}, {"entity": "b", "attributes": ["x"], "position": 4}],
  "conditions": [
    {"all": [{"entity": "a", "attribute": "x", "equals": null},
             {"entity": "a", "attribute": "x", "not_equals": null},
             {"entity": "a", "attribute": "x", "present": false},
             {"entity": "a", "attribute": "x", "equals": "s"},
             {"entity": "a", "attribute": "x", "not_equals": true}]},
    {"any": [{"entity": "a", "attribute": "x", "less_than": 1},
             {"entity": "a", "attribute": "x", "at_most": 2.0},
             {"entity": "a", "attribute": "x", "greater_than": -3},
             {"entity": "a", "attribute": "x", "at_least": 4e0}]}],
  "writes": [
    {"entity": {"from": {"entity": "a", "attribute": "x"}}, "remove": true},
    {"entity": "b", "set": {"p": {"base64": "AP8="}, "q": null}, "add": {"r": 1},
     "copy": {"s": {"entity": "a", "attribute": "x"}}}]
}"#;

fn transaction() -> Call {
    let field = || Field::new("a", "x");
    let tests =
        |tests: &[Test]| tests.iter().map(|it| Condition::Test(field(), it.clone())).collect();
    let (equals, differs) = (Test::Equals("s".into()), Test::NotEquals(true.into()));
    let below = [Test::LessThan(1.into()), Test::AtMost(2.0.into())];
    let above = [Test::GreaterThan((-3).into()), Test::AtLeast(4.0.into())];
    let edits = vec![
        ("p".into(), Edit::Set(Bytes::from_static(&[0, 255]).into())),
        ("q".into(), Edit::Remove),
        ("r".into(), Edit::Add(1.into())),
        ("s".into(), Edit::Copy(field())),
    ];
    let transaction = Transaction {
        reads: vec![
            Read { entity: "a".into(), attributes: Selection::All, position: Position(3) },
            Read { entity: "b".into(), attributes: Selection::only(["x"]), position: Position(4) },
        ],
        conditions: vec![
            Condition::All(tests(&[Test::Absent, Test::Present, Test::Absent, equals, differs])),
            Condition::Any(tests(&[below, above].concat())),
        ],
        writes: vec![
            WriteIntent { target: WriteTarget::From(field()), remove: true, edits: Vec::new() },
            WriteIntent { target: WriteTarget::Key("b".into()), remove: false, edits },
        ],
        ..Default::default()
    };
    Call::Transact { idempotency_key: Some(IdempotencyKey::new(id(), 40)), transaction }
}

fn id() -> RequestId {
    RequestId { client: "depot-17".into(), sequence: 42 }
}

fn changes() -> Changes {
    [("z", Some(ValueRef::Float(0.5))), ("a", None)].into_iter().collect()
}

fn cluster() -> Cluster {
    Cluster::new(ClusterFile::example(ClusterId(7), &["east", "central", "west"], 1, 1)).unwrap()
}

fn encoded(call: &Call, bookmark: Option<&Bookmark>) -> Vec<u8> {
    let call = Some(encode_request(call, bookmark, Duration::from_millis(70)));
    v1::Request { tag: 1, call }.encode_to_vec()
}

fn body(frame: &[u8]) -> Vec<u8> {
    let mut found = Vec::new();
    let take = |_, body: &[u8]| {
        found.extend_from_slice(body);
        true
    };
    Deframer::default().feed(frame, usize::MAX, take).unwrap();
    found
}

fn framed(request: &CallRequest) -> Vec<u8> {
    let mut frame = Vec::new();
    frames::put_request(1, request, request.timeout, &mut frame).unwrap();
    body(&frame)
}

fn framed_answer(response: &CallResponse) -> Vec<u8> {
    let mut frame = Vec::new();
    frames::put_answer(1, Ok(response.clone()), &mut frame);
    body(&frame)
}

fn plainly(call: Call) -> CallRequest {
    CallRequest { call, bookmark: None, timeout: Duration::from_secs(1) }
}

#[test]
fn a_frame_cannot_unpack_into_a_huge_request() {
    let read = |entities| {
        let entities = vec![("e".into(), Selection::only([""; 1_000])); entities];
        frames::read_request(&framed(&plainly(Call::Read { entities, at: At::Recent })))
    };
    assert!(read(250).is_ok() && read(1_000).is_err());
}

#[test]
fn a_frame_takes_the_same_bookmarks_as_text_does() {
    for logs in [0, 64, 65, 100_000] {
        let unmerged = vec![BlockId::default(); logs];
        let bookmark = Bookmark { unmerged, ..Bookmark::at(ClusterId(7), Position(1)) };
        let is_taken = bookmark.to_string().parse::<Bookmark>().is_ok();
        let request = CallRequest { bookmark: Some(bookmark), ..plainly(transaction()) };
        assert_eq!(frames::read_request(&framed(&request)).is_ok(), is_taken, "{logs} logs");
    }
}

#[test]
fn a_frame_hides_the_ids_that_gateways_make_up() {
    let events = |id| {
        let entry = Entry { position: Position(1), origin: Region(0), id, writes: Vec::new() };
        let reply = Reply::Events { entries: vec![entry], through: Position(1), more: false };
        CallResponse { reply, bookmark: Bookmark::at(ClusterId(7), Position(1)) }
    };
    let made_up = RequestId { client: format!("{}g", RequestId::GATEWAY_PREFIX).into(), ..id() };
    assert_eq!(frames::read_answer(&framed_answer(&events(Some(made_up)))), Ok(events(None)));
}

#[test]
fn json_spells_every_part_of_a_transaction() {
    assert_eq!(Endpoint::Transact.parse(TRANSACTION.as_bytes()).unwrap().call, transaction());
}

#[test]
fn malformed_json_is_invalid_and_the_message_says_why() {
    let script = r#"
        write    |                                                        | not valid JSON
        write    | {"entity": "e", "set": {"n": 1}} x                     | trailing
        write    | ["e", {"n": 1}]                                        | expected an object
        write    | {"set": {"n": 1}}                                      | missing field `entity`
        write    | {"entity": "e"}                                        | missing field `set`
        write    | {"entity": 1, "set": {}}                               | entity: invalid type
        write    | {"entity": "e", "entity": "f"}                         | duplicate field
        write    | {"entity": "e", "sett": {}}                            | unknown field `sett`
        write    | {"entity": "e", "remove": true}                        | /v1/transact
        write    | {"entity": "e", "set": {"n": [1]}}                     | set.n: a value must be
        write    | {"entity": "e", "set": {"n": {"a": 1}}}                | set.n: a value must be
        write    | {"entity": "e", "set": {"n": {"base64": "!"}}}         | not valid base64
        write    | {"entity": "e", "set": {"n": 9223372036854775808}}     | out of range
        write    | {"entity": "e", "set": {"n": -99999999999999999999}}   | out of range
        write    | {"entity": "e", "set": {"n": 1e999}}                   | out of range
        write    | {"entity": "e", "set": {"n": "\ud800"}}                | Unicode
        write    | {"entity": "e", "set": {}, "ack": "local"}             | `ack` must be
        write    | {"entity": "e", "set": {}, "id": ["c", 1]}             | id: invalid type
        write    | {"entity": "e", "id": {"client": "c", "sequence": -1}} | id.sequence
        read     | {"entities": "e"}                                      | expected an array
        read     | {"entities": [], "at": 1, "latest": true}              | at most one
        read     | {"entities": [], "at": 1, "at_least": 1}               | at most one
        read     | {"entities": [], "at": 1.5}                            | at: invalid type
        read     | {"entities": [], "bookmark": "00ff"}                   | bookmark is malformed
        read     | {"entities": [], "timeout_ms": 0}                      | at least 1
        search   | {"where": {"status": null}}                            | where.status
        history  | {"entity": "e", "limit": 4294967296}                   | limit: invalid value
        transact | {"reads": [{"entity": "e"}]}                           | reads[0]: missing field `position`
        transact | {"conditions": [{"entity": "e", "attribute": "a"}]}    | exactly one of
        transact | {"conditions": [{"all": [], "any": []}]}               | exactly one of
        transact | {"conditions": [{"entity": "e", "attribute": "a", "equals": 1, "at_most": 1}]} | exactly one of
        transact | {"writes": [{"entity": {"from": "e"}}]}                | writes[0].entity: expected a key"#;
    for line in script.lines().skip(1) {
        let [call, body, why] = line.split('|').map(str::trim).collect::<Vec<_>>()[..] else {
            panic!("{line}");
        };
        let (_, endpoint) = Endpoint::PATHS.iter().find(|(path, _)| path.ends_with(call)).unwrap();
        let error = endpoint.parse(body.as_bytes()).expect_err(body);
        assert!(error.code == Code::Invalid && error.message.contains(why), "{body}: {error}");
    }
}

#[test]
fn a_small_body_cannot_unpack_into_a_huge_request() {
    let names = |count: usize| format!("{:?}", Vec::from_iter((0..count).map(|it| it.to_string())));
    let read = |entities, attributes| {
        let body =
            format!(r#"{{"entities": {}, "attributes": {}}}"#, names(entities), names(attributes));
        Endpoint::Read.parse(body.as_bytes())
    };
    assert!(read(1_000, 32).is_ok() && read(1_001, 1).is_err() && read(1_000, 33).is_err());
    let one = format!(r#"{{"entity": "a", "position": 1, "attributes": {}}}"#, names(1_000));
    let wide = format!(r#"{{"reads": [{}]}}"#, vec![one; 100].join(","));
    assert!(Endpoint::Transact.parse(wide.as_bytes()).is_err());
    let deep = format!(r#"{{"conditions": [{}]}}"#, r#"{"all": ["#.repeat(100_000));
    assert!(Endpoint::Transact.parse(deep.as_bytes()).is_err());

    // Each two bytes are one more empty request.
    let empty = [10, 0].repeat(1 << 20);
    assert!(check_size::<v1::SessionRequest>(&empty).is_err());
    let writes = |count| {
        vec![v1::Intent { edits: vec![Default::default(); 1_000], ..Default::default() }; count]
    };
    let wide =
        |count| v1::TransactRequest { writes: writes(count), ..Default::default() }.encode_to_vec();
    assert!(check_size::<v1::TransactRequest>(&wide(100)).is_ok());
    assert!(check_size::<v1::TransactRequest>(&wide(1_000)).is_err());
    let large = Value::Bytes(empty.into());
    let changes = [("n", Some(large.as_ref()))].into_iter().collect();
    let call = Call::Write { idempotency_key: None, entity: "e".into(), changes, ack: Ack::Global };
    assert!(check_size::<v1::Request>(&encoded(&call, None)).is_ok(), "a value is not looked into");
}

#[test]
fn every_request_survives_protobuf_and_frames() {
    let filter =
        KeyFilter { entity: Some("e".into()), prefix: "p".into(), buckets: Buckets::part(2, 8) };
    let search = Search {
        equals: vec![("status".into(), 0.into())],
        text: "fish".into(),
        ..Default::default()
    };
    let (limit, page) = (7, Some(PageToken("next".into())));
    let entities = vec![("a".into(), Selection::All), ("b".into(), Selection::only(["x"]))];
    let calls = [
        transaction(),
        Call::Write {
            idempotency_key: None,
            entity: "e".into(),
            changes: changes(),
            ack: Ack::Regional,
        },
        Call::Read { entities, at: At::Exactly(Position(0)) },
        Call::Search { search, limit, page: page.clone(), at: At::Latest },
        Call::History { entity: "e".into(), limit, page, at: At::AtLeast(Position(5)) },
        Call::Scan {
            filter: filter.clone(),
            after: Some("k".into()),
            after_attribute: Some("a".into()),
            limit,
            at: At::Recent,
        },
        Call::Events { filter, after: Some(Position(0)), limit },
        Call::Verify { resume: None },
        Call::Verify { resume: Some(PageToken("on".into())) },
        Call::Import { recipe: "recipe".into() },
    ];
    for call in calls {
        let bookmark = Some(Bookmark::at(ClusterId(7), Position(9)));
        let wire = v1::Request::decode(&encoded(&call, bookmark.as_ref())[..]).unwrap();
        let timeout = Duration::from_millis(70);
        let request = CallRequest { call, bookmark, timeout };
        assert_eq!(frames::read_request(&framed(&request)).as_ref(), Ok(&request));
        assert_eq!(decode_request(wire.call), Ok(request));
    }
}

#[test]
fn every_response_survives_protobuf_and_frames() {
    let (position, field, found) = (Position(9), Field::new("a", "x"), Value::from(1));
    let cell = |value| Cell { attribute: "x".into(), version: Position(2), value };
    let cells = vec![cell(None), cell(Some(false.into()))];
    let entities =
        vec![("a".into(), EntityState { cells: cells.into(), removed_at: Some(Position(1)) })];
    let write = Write { entity: "a".into(), removed: true, changes: changes() };
    let entry = Entry { position, origin: Region(2), id: Some(id()), writes: vec![write.clone()] };
    let conflict =
        Conflict { entity: "a".into(), attribute: None, overtaken_at: position, value: None };
    let named = Conflict { attribute: Some("x".into()), value: Some(1.into()), ..conflict.clone() };
    let digest = Digest { state: Some(0), terms: None, changes: Some(u64::MAX) };
    let copy = CopyDigest { region: Region(1), kind: StoreKind::Archive, copy: 2, digest };
    let declined = |reason| Reply::Transact(Outcome::declined(position, reason));
    let replies = [
        Reply::Write { position: None },
        Reply::Write { position: Some(position) },
        Reply::Transact(Outcome::Committed { position }),
        Reply::Transact(Outcome::Expired { position }),
        Reply::Transact(Outcome::rejected(position, vec![conflict, named])),
        declined(Decline::Condition { index: 1, found: vec![(field.clone(), None)] }),
        declined(Decline::WrongType { field: field.clone(), found: Some(found.clone()) }),
        Reply::Transact(Outcome::Rejected {
            position,
            conflicts: Vec::new(),
            truncated: true,
            values_omitted: true,
        }),
        Reply::Transact(Outcome::Declined {
            position,
            reason: Decline::WrongType { field: field.clone(), found: None },
            values_omitted: true,
        }),
        declined(Decline::Overflow { field, found }),
        Reply::Read { position, entities: entities.clone() },
        Reply::Scan { position, entities, more: true, partial: true },
        Reply::Search {
            position,
            entities: vec!["a".into()],
            next_page: Some(PageToken("n".into())),
        },
        Reply::History { position, changes: vec![(Position(0), write)], next_page: None },
        Reply::Events { entries: vec![entry], through: position, more: true },
        Reply::Verify { position, copies: vec![copy] },
        Reply::Verifying { position, percent: 40, resume: PageToken("on".into()) },
        Reply::Import { position },
    ];
    for reply in replies {
        let response = CallResponse { reply, bookmark: Bookmark::at(ClusterId(7), position) };
        assert_eq!(frames::read_answer(&framed_answer(&response)).as_ref(), Ok(&response));
        let reply = Some(encode_response(response.clone(), &cluster()));
        let bytes = v1::Response { tag: 1, reply }.encode_to_vec();
        assert_eq!(decode_response(v1::Response::decode(&bytes[..]).unwrap().reply), Ok(response));
    }
    let error = Error::new(Code::Overloaded, "busy").retry_after(Duration::from_millis(30));
    assert_eq!(Error::from(v1::Error::from(error.clone())), error);
    assert_eq!(decode_response(None).unwrap_err().code, Code::Unknown);
}

fn damaged(good: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec((0..good.len(), any::<u8>()), 1..4).prop_map(move |damage| {
        let mut bytes = good.clone();
        damage.into_iter().for_each(|(at, byte)| bytes[at] = byte);
        bytes
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4_000))]

    #[test]
    fn damaged_requests_never_panic(
        json in damaged(TRANSACTION.into()),
        wire in damaged(encoded(&transaction(), None)),
        frame in damaged(framed(&plainly(transaction()))),
    ) {
        let from_wire = v1::Request::decode(&wire[..]).map(|wire| decode_request(wire.call));
        for request in from_wire.into_iter().chain([Endpoint::Transact.parse(&json), frames::read_request(&frame)]) {
            let checked = request.and_then(|request| request.call.validate(&Attributes::freight()));
            prop_assert!(checked.err().is_none_or(|error| error.code == Code::Invalid));
        }
    }
}

#[test]
fn a_fingerprint_is_of_what_is_asked_for_and_not_of_how() {
    let fingerprint = |endpoint: Endpoint, body: &str| {
        let body = body.replace("ID", r#""id": {"client": "c", "sequence": 3"#);
        let mut call = endpoint.parse(body.as_bytes()).unwrap().call;
        call.take_fingerprint();
        call.idempotency_key_mut().unwrap().fingerprint
    };
    let write = |body| fingerprint(Endpoint::Write, body);
    let first = write(r#"{ID}, "entity": "e", "set": {"a": 1, "b": "x"}}"#);
    assert_eq!(
        format!("{first:?}"),
        "Fingerprint([195, 184, 252, 133, 172, 80, 207, 184])",
        "logs hold it, so it may never change"
    );
    let respelled = r#"{"set": {"b": "\u0078", "a": 1}, ID, "settled_below": 2}, "entity": "e",
                        "ack": "regional", "timeout_ms": 5}"#;
    assert_eq!(write(respelled), first);
    for other in [
        r#"{ID}, "entity": "f", "set": {"a": 1, "b": "x"}}"#,
        r#"{ID}, "entity": "e", "set": {"a": 1.0, "b": "x"}}"#,
        r#"{ID}, "entity": "e", "set": {"b": 1, "a": "x"}}"#,
        r#"{ID}, "entity": "e", "set": {"a": 1, "b": "x", "c": null}}"#,
    ] {
        assert_ne!(write(other), first, "{other}");
    }

    let of = |transaction: &Transaction| Fingerprint::of_transaction(&id(), transaction);
    let Call::Transact { transaction: first, .. } = transaction() else { unreachable!() };
    let mut respelled =
        Transaction { key_scope: KeyScope::Prefixes(Box::default()), ..first.clone() };
    respelled.writes.iter_mut().for_each(|intent| intent.edits.reverse());
    assert!(respelled.writes != first.writes && of(&respelled) == of(&first));
    let changes: [fn(&mut Transaction); 5] = [
        |it| it.reads[0].position += 1,
        |it| drop(it.conditions.pop()),
        |it| it.writes.reverse(),
        |it| it.writes[0].remove ^= true,
        |it| it.writes.iter_mut().for_each(|intent| drop(intent.edits.pop())),
    ];
    for change in changes {
        let mut other = first.clone();
        change(&mut other);
        assert_ne!(of(&other), of(&first), "{other:?}");
    }
}

#[test]
fn a_list_that_was_cut_for_its_values_says_so_without_them() {
    let (position, value) = (Position(9), Some("x".repeat(limits::VALUE_BYTES).into()));
    let conflict = Conflict { entity: "a".into(), attribute: None, overtaken_at: position, value };
    for (listed, is_cut) in [(1, false), (2, true)] {
        let reply =
            Reply::Transact(Outcome::rejected(position, vec![conflict.clone(); listed]).abridged());
        let response = CallResponse { reply, bookmark: Bookmark::at(ClusterId(7), position) };
        assert_eq!(json::response(&response, &cluster())["truncated"] == true, is_cut);
    }
}

#[test]
fn a_value_that_is_omitted_cannot_be_taken_for_an_absent_one() {
    let (position, value) = (Position(9), Some("x".repeat(2_000).into()));
    let conflict = Conflict { entity: "a".into(), attribute: None, overtaken_at: position, value };
    let reply = Reply::Transact(Outcome::rejected(position, vec![conflict; 300]).abridged());
    let response = CallResponse { reply, bookmark: Bookmark::at(ClusterId(7), position) };
    let json = json::response(&response, &cluster());
    assert_eq!((&json["values_omitted"], &json["truncated"]), (&true.into(), &true.into()));
    assert_eq!(
        json["conflicts"][0].to_string(),
        r#"{"entity":"a","attribute":null,"overtaken_at":9}"#
    );
}
