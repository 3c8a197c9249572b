//! A transaction is too large only if its inputs are so at the latest position.

use meridian_model::query::{EntityState, QueryError};
use meridian_model::*;
use meridian_protocol::records::{Command, PreRead};

use super::harness::*;

/// The inputs are too large at 7, which the gateway takes for the head. The log is at 9.
fn proposed_pre_read(answer_at_latest: fn(&Asked) -> Answer) -> Option<PreRead> {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    gateway.hear_hub(progress(5, 7), metadata(Some(1)));
    let writes = vec![edit("e", [("a".into(), Edit::Add(1.into()))])];
    let mut call = transact(Transaction { writes, ..Transaction::default() });
    if let api::Call::Transact { idempotency_key, .. } = &mut call {
        let id = RequestId { client: "desk".into(), sequence: 1 };
        *idempotency_key = Some(api::IdempotencyKey::new(id, 1));
    }
    gateway.call(call);
    let asked = gateway.tick().queries.pop().unwrap();
    gateway.answer(&asked, 7, Err(QueryError::TooLarge));

    let sent = gateway.tick();
    assert!(sent.proposals.is_empty(), "it was judged by a stale pre-read");
    gateway.pass_barriers(&sent, progress(6, 9));
    let asked = gateway.tick().queries.pop().unwrap();
    gateway.answer(&asked, 9, answer_at_latest(&asked));
    match gateway.tick().proposals.pop().unwrap().command {
        Command::Transact { pre_read, .. } => pre_read,
        other => panic!("it proposed {other:?}"),
    }
}

#[test]
fn inputs_that_have_just_shrunk_are_read_again_at_the_latest_position() {
    let pre_read = proposed_pre_read(|asked| found(asked, &EntityState::default(), 0));
    assert_eq!(pre_read.unwrap().position, Position(9));
}

#[test]
fn inputs_that_are_still_too_large_are_left_to_the_certifier() {
    assert!(proposed_pre_read(|_| Err(QueryError::TooLarge)).is_none());
}
