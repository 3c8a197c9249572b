//! A closure that has seen a pending value ends only once that value is known to be true.

use meridian_client::{Attempt, Transacted};
use meridian_harness::EAST;
use meridian_model::Decline;

use super::*;

/// `e.n` is 1, with the version given, and the next read is told that 2 is pending.
async fn start_with_pending() -> (TestCluster, Client, Client, Position) {
    let (cluster, own, rival) = start().await;
    let version = own.write(update("e").set("n", 1)).await.unwrap();
    let Snapshot { position, entities, .. } =
        own.read([("e", Selection::only(["n"]))], At::Recent).await.unwrap();
    let pending =
        vec![(Field::new("e", "n"), Some(2.into())), (Field::new("e", "unread"), Some(9.into()))];
    let reply = Reply::PendingRead { position, entities, pending, rehearse: false };
    cluster.set(EAST, GatewayBehaviour::RepliesOnce(reply.into()));
    (cluster, own, rival, version)
}

/// The first run's predecessor leaves `left` in `e.n`. Gives the result, and what each run saw.
async fn run_after<T>(
    left: impl Into<Value>,
    end: impl Fn(&mut Attempt, &Value) -> Result<T, Error>,
) -> (Result<T, Error>, Vec<Value>) {
    let (cluster, own, rival, _) = start_with_pending().await;
    let (mut left, mut seen) = (Some(left.into()), Vec::new());
    let result = own.transact_pipelined(async |attempt| {
        let n = seen.push_mut(attempt.get("e", "n").await?.unwrap());
        if let Some(left) = left.take() {
            cluster.set(EAST, GatewayBehaviour::Healthy);
            rival.write(update("e").set("n", left)).await?;
        }
        end(attempt, n)
    });
    (result.await.map(|Transacted { value, .. }| value), seen)
}

fn copy(attempt: &mut Attempt, n: &Value) -> Result<Value, Error> {
    attempt.write(update("copy").set("n", n.clone()));
    Ok(n.clone())
}

#[tokio::test]
async fn a_run_commits_on_a_pending_value_that_came_true() {
    let (result, seen) = run_after(2, copy).await;
    assert_eq!((result.unwrap(), seen), (2.into(), vec![2.into()]));
}

#[tokio::test]
async fn a_run_is_repeated_if_its_predecessor_failed_or_left_another_type() {
    for left in [Value::Integer(1), Value::Float(2.0)] {
        let (result, seen) = run_after(left.clone(), copy).await;
        assert_eq!((result.unwrap(), seen), (left.clone(), vec![2.into(), left]));
    }
}

#[tokio::test]
async fn no_result_or_error_rests_on_a_pending_value_that_never_committed() {
    for left in [1, 2] {
        let (result, seen) = run_after(left, |_, n| Ok(n.clone())).await;
        assert_eq!((result.unwrap(), seen.len()), (left.into(), 3 - left as usize));

        let invalid = |why| Error::from(meridian_model::api::Error::invalid(why));
        for fail in [Error::abort, invalid] {
            let (result, _) = run_after::<()>(left, |_, n| Err(fail(format!("{n:?}")))).await;
            assert!(result.unwrap_err().to_string().contains(&format!("Integer({left})")));
        }
    }
}

#[tokio::test]
async fn a_false_condition_has_its_own_index_beside_a_pending_value() {
    let (result, seen) = run_after(2, |attempt, _| {
        attempt.require(when("e", "n").is_absent());
        Ok(())
    })
    .await;
    let Err(Error::Declined { reason: Decline::Condition { index, .. }, .. }) = result else {
        panic!("{result:?}")
    };
    assert_eq!((index, seen.len()), (0, 1));
}

#[tokio::test]
async fn a_transaction_is_invalid_only_if_the_pending_value_that_made_it_so_came_true() {
    for (left, is_valid) in [(1, true), (2, false)] {
        let (result, _) = run_after(left, |attempt, n| {
            attempt.write(update(if *n == 2.into() { "" } else { "copy" }).set("n", 0));
            Ok(())
        })
        .await;
        assert_eq!(result.is_ok(), is_valid, "{result:?}");
    }
}

#[tokio::test]
async fn a_pending_value_never_has_the_version_of_the_one_that_it_replaces() {
    let (cluster, own, rival, version) = start_with_pending().await;
    let is_unchanged = own.transact_pipelined(async |attempt| {
        let found = attempt.read([("e", Selection::only(["n"]))]).await?;
        cluster.set(EAST, GatewayBehaviour::Healthy);
        rival.write(update("e").set("n", 2)).await?;
        Ok(found.entities[0].1.cells[0].version <= version)
    });
    assert!(!is_unchanged.await.unwrap().value);
}

#[tokio::test]
async fn a_run_that_is_settled_later_is_declined_only_for_its_own_conditions() {
    for left in [1, 2] {
        let (cluster, own, rival, _) = start_with_pending().await;
        let result = own.transact_pipelined(async |attempt| {
            attempt.get("e", "n").await?;
            attempt.require(when("e", "n").is_present());
            attempt.require(when("e", "n").equals(1));
            rival.write(update("e").set("n", left)).await?;
            let refusal = meridian_model::api::Error::new(Code::Forbidden, "");
            cluster.set(0..9, GatewayBehaviour::Refusing(refusal));
            cluster.set(EAST, GatewayBehaviour::PausesAfterRunning);
            Ok(())
        });
        let result = result.await;
        let Err(Error::Unknown { prepared, .. }) = result else { panic!("{result:?}") };
        cluster.set(0..9, GatewayBehaviour::Healthy);
        let settled = own.send(&mut prepared.with_timeout(Duration::from_secs(30))).await;
        let Reply::Transact(outcome) = settled.unwrap().reply else { panic!("no verdict") };
        match (left, outcome) {
            (1, Outcome::Expired { .. })
            | (2, Outcome::Declined { reason: Decline::Condition { index: 1, .. }, .. }) => {}
            wrong => panic!("{wrong:?}"),
        }
    }
}
