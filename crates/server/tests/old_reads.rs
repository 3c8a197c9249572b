//! A read that the certifier no longer covers is re-checked in the store, whatever its size.

use std::time::Duration;

use meridian_harness::{TestCluster, request};
use meridian_model::api::{Ack, Call, CallRequest, Reply};
use meridian_model::*;

#[tokio::test]
async fn old_reads_of_more_than_one_answer_holds_get_their_exact_verdict() {
    let cluster = TestCluster::start().await;
    let call = async |call| {
        cluster.call(CallRequest { timeout: limits::TIMEOUT, ..request(call) }).await.unwrap()
    };
    let write = async |entity: &str, name: &str, bytes: usize| {
        let changes = Changes::from_iter([(name, Some(ValueRef::Bytes(&vec![0; bytes])))]);
        let write =
            Call::Write { idempotency_key: None, entity: entity.into(), changes, ack: Ack::Global };
        call(write).await.bookmark.position
    };
    let start = write("whale", "first", 1).await;
    let mut end = start;
    for nth in 0..18 {
        end = write("whale", &format!("{nth:02}"), 1_000_000).await;
    }
    // Reads are re-checked once the log has gone on for 2 s.
    for _ in 0..2 {
        write("elsewhere", "a", 1).await;
        tokio::time::sleep(Duration::from_millis(1_300)).await;
    }
    write("elsewhere", "a", 1).await;

    let having_read_at = async |position| {
        let reads = vec![Read { entity: "whale".into(), attributes: Selection::All, position }];
        let conditions = vec![Condition::Test(Field::new("elsewhere", "a"), Test::Present)];
        let transaction = Transaction { reads, conditions, ..Transaction::default() };
        match call(Call::Transact { idempotency_key: None, transaction }).await.reply {
            Reply::Transact(outcome) => outcome,
            other => panic!("{other:?} is no verdict"),
        }
    };
    assert!(having_read_at(end).await.is_committed());
    let Outcome::Rejected { conflicts, truncated: true, .. } = having_read_at(start).await else {
        panic!("it was overtaken by more than a list holds")
    };
    assert!(conflicts.iter().map(|it| it.overtaken_at).eq([1, 2, 3].map(|nth| start + nth)));
}
