//! The JSON encoding.

use meridian_api::json::{self, Endpoint};
use meridian_model::api::{CallResponse, Reply};

use super::*;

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
             {"entity": "a", "attribute": "x", "at_least": 4e0}]},
    {"all": [{"entity": "a", "attribute": "x", "present": true},
             {"entity": "a", "attribute": "x", "pending": null},
             {"entity": "a", "attribute": "x", "pending": 0}], "after_writes": 2}],
  "writes": [
    {"entity": {"from": {"entity": "a", "attribute": "x"}}, "remove": true},
    {"entity": "b", "set": {"p": {"base64": "AP8="}, "q": null}, "add": {"r": 1},
     "copy": {"s": {"entity": "a", "attribute": "x"}}}]
}"#;

#[test]
fn json_can_express_every_part_of_a_transaction() {
    assert_eq!(Endpoint::Transact.parse(TRANSACTION.as_bytes()).unwrap().call, transaction());
}

#[test]
fn an_integer_may_be_spelt_as_a_float_unless_that_rounds_it() {
    let history = |numbers: &str| {
        let body = format!(r#"{{"entity": "e", {numbers}}}"#);
        Endpoint::History.parse(body.as_bytes()).map(|request| (request.call, request.timeout))
    };
    let plain = history(r#""limit": 10, "at": 9007199254740991, "timeout_ms": 500"#).unwrap();
    let floats = r#""limit": 10.0, "at": 9007199254740991.0, "timeout_ms": 5e2, "at_least": null"#;
    assert_eq!(history(floats).unwrap(), plain);
    for bad in ["10.5", "-1", "-1.0", r#""10""#, "9007199254740993.0", "1e999"] {
        assert!(history(&format!(r#""at": {bad}"#)).is_err(), "{bad}");
    }
    let floats = TRANSACTION.replace(": 42", ": 42.0").replace(": 40", ": 4e1");
    let floats = floats.replace(": 3}", ": 3.0}").replace(": 2}", ": 2.0}");
    assert_eq!(Endpoint::Transact.parse(floats.as_bytes()).unwrap().call, transaction());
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
        read     | {"entities": ["a"], "may_rehearse": true}              | only if it is `pipelined`
        read     | {"entities": [], "at": 1, "latest": true}              | at most one
        read     | {"entities": [], "at": 1, "at_time": "2027-01-05"}    | at most one
        read     | {"entities": [], "at_time": "2027-01-05 14:30"}       | is not a time like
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
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4_000))]

    #[test]
    fn damaged_requests_never_panic(json in damaged(TRANSACTION.into())) {
        prop_assert!(is_valid_or_invalid(Endpoint::Transact.parse(&json)));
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
    let reworded = r#"{"set": {"b": "\u0078", "a": 1}, ID, "settled_below": 2}, "entity": "e",
                        "ack": "regional", "timeout_ms": 5}"#;
    assert_eq!(write(reworded), first);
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
    let mut reworded =
        Transaction { key_scope: KeyScope::Prefixes(Box::default()), ..first.clone() };
    reworded.writes.iter_mut().for_each(|intent| intent.edits.reverse());
    assert!(reworded.writes != first.writes && of(&reworded) == of(&first));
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
fn a_truncated_conflict_list_says_so_even_when_its_values_are_omitted() {
    let (position, value) = (Position(9), Some("x".repeat(limits::VALUE_BYTES).into()));
    let conflict = Conflict { entity: "a".into(), attribute: None, overtaken_at: position, value };
    for (listed, is_cut) in [(1, false), (2, true)] {
        let reply =
            Reply::Transact(Outcome::rejected(position, vec![conflict.clone(); listed]).abridged());
        let response = CallResponse {
            reply,
            bookmark: Bookmark::at(ClusterId(7), position),
            stamp: None,
            redacted: false,
        };
        assert_eq!(json::response(&response, &cluster())["truncated"] == true, is_cut);
    }
}

#[test]
fn a_value_that_is_omitted_cannot_be_taken_for_an_absent_one() {
    let (position, value) = (Position(9), Some("x".repeat(2_000).into()));
    let conflict = Conflict { entity: "a".into(), attribute: None, overtaken_at: position, value };
    let reply = Reply::Transact(Outcome::rejected(position, vec![conflict; 300]).abridged());
    let response = CallResponse {
        reply,
        bookmark: Bookmark::at(ClusterId(7), position),
        stamp: None,
        redacted: false,
    };
    let json = json::response(&response, &cluster());
    assert_eq!((&json["values_omitted"], &json["truncated"]), (&true.into(), &true.into()));
    assert_eq!(
        json["conflicts"][0].to_string(),
        r#"{"entity":"a","attribute":null,"overtaken_at":9}"#
    );
}
