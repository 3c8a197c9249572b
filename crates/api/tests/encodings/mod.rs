//! Each encoding says what the model says, and bad input is refused as invalid.

mod json;
mod protobuf;

use bytes::Bytes;
use meridian_model::api::{Call, CallRequest, Code, Error, IdempotencyKey};
use meridian_model::cluster::ClusterFile;
use meridian_model::*;
use proptest::prelude::*;

/// A transaction with every kind of read, condition and write.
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
            Condition::AfterWrites(
                2,
                tests(&[Test::Present, Test::Pending(None), Test::Pending(Some(0.into()))]),
            ),
        ],
        writes: vec![
            WriteIntent {
                target: WriteTarget::From(field()),
                remove: true,
                edits: Vec::new(),
                set_as_of: None,
                erase: None,
            },
            WriteIntent {
                target: WriteTarget::Key("b".into()),
                remove: false,
                edits,
                set_as_of: None,
                erase: None,
            },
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

fn damaged(good: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec((0..good.len(), any::<u8>()), 1..4).prop_map(move |damage| {
        let mut bytes = good.clone();
        damage.into_iter().for_each(|(at, byte)| bytes[at] = byte);
        bytes
    })
}

/// Whether a request is either valid, or refused as invalid.
fn is_valid_or_invalid(request: Result<CallRequest, Error>) -> bool {
    let checked = request.and_then(|request| request.call.validate(&Attributes::freight()));
    checked.err().is_none_or(|error| error.code == Code::Invalid)
}
