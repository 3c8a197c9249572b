//! A closure that has seen a pending value ends only once that value is known to be true.

use meridian_client::{Attempt, Transacted};
use meridian_harness::EAST;
use meridian_model::Decline;

use super::*;

/// `e.n` is 1, and the first run is told that 2 is pending. Its predecessor then leaves `left` there.
/// Gives the result, and what each run saw.
async fn run_after<T>(
    left: impl Into<Value>,
    end: impl Fn(&mut Attempt, &Value) -> Result<T, Error>,
) -> (Result<T, Error>, Vec<Value>) {
    let (cluster, own, rival) = start().await;
    own.write(update("e").set("n", 1)).await.unwrap();
    let Snapshot { position, entities } =
        own.read([("e", Selection::only(["n"]))], At::Recent).await.unwrap();
    let pending =
        vec![(Field::new("e", "n"), Some(2.into())), (Field::new("e", "unread"), Some(9.into()))];
    let reply = Reply::PendingRead { position, entities, pending };
    cluster.set(EAST, GatewayBehaviour::RepliesOnce(reply.into()));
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
