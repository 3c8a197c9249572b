//! Many plain writes in one call. Those that are refused or left unknown are sent again, without
//! the others, by the rules for a single write.

use std::time::Duration;

use meridian_model::api::{
    self, Ack, Call, CallRequest, CallResponse, Code, PlainWrite, Reply, WriteResult,
};
use meridian_model::durations::Scaled;
use meridian_model::limits;
use tokio::time::{Instant, sleep};

use crate::calls::wrong_reply;
use crate::hedge::Hedger;
use crate::resend::{self, DEFAULT_RETRY_AFTER, RESTAMPS, in_doubt};
use crate::routes::RegionRoutes;
use crate::{Client, Error, PlainUpdate, PreparedRequest};

impl Client {
    /// Sends up to 1,000 plain writes in one call, and returns each one's result in order.
    ///
    /// They are not atomic: each succeeds or fails by itself. Those to one entity keep their order.
    /// If the outcome of any is still unknown at the timeout, the error is [`Error::Unknown`], and
    /// sending its request again gives all the results.
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, model::api::Ack, update};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let loaded = (1..=40).map(|n| update(format!("shipment/{n}")).set("status", "loaded"));
    /// for result in client.write_many(loaded, Ack::Global).await? {
    ///     println!("at {:?}", result?);
    /// }
    /// # Ok(())
    /// # }
    /// ```
    pub async fn write_many(
        &self,
        updates: impl IntoIterator<Item = impl Into<PlainUpdate>>,
        ack: Ack,
    ) -> Result<Vec<WriteResult>, Error> {
        let (response, prepared) = self.call_keeping_request(many_writes(updates, ack)?).await?;
        let Reply::Writes(results) = response.reply else { return Err(wrong_reply()) };
        match results.iter().find(|result| is_unknown(result)) {
            Some(Err(cause)) => {
                Err(Error::Unknown { cause: cause.clone(), prepared: prepared.into() })
            }
            _ => Ok(results),
        }
    }

    /// Prepares a [`Client::write_many`] for [`Client::send`], or for [`PreparedRequest::with_id`].
    /// Send it again for as long as any of its results is [`Code::Unknown`].
    pub fn prepare_write_many(
        &self,
        updates: impl IntoIterator<Item = impl Into<PlainUpdate>>,
        ack: Ack,
    ) -> Result<PreparedRequest, Error> {
        Ok(self.prepare(many_writes(updates, ack)?))
    }
}

fn many_writes(
    updates: impl IntoIterator<Item = impl Into<PlainUpdate>>,
    ack: Ack,
) -> Result<Call, Error> {
    let writes =
        updates.into_iter().map(|it| it.into().into_plain_write()).collect::<Result<_, _>>()?;
    Ok(Call::Writes { writes, ack })
}

pub(crate) async fn deliver(
    routes: &RegionRoutes,
    hedger: &Hedger,
    prepared: &mut PreparedRequest,
) -> Result<CallResponse, api::Error> {
    let deadline = Instant::now() + prepared.request.timeout.min(limits::TIMEOUT);
    let is_settling = prepared.may_have_run;
    let mut response = resend::deliver(routes, hedger, prepared).await?;
    let takes_new_stamps = prepared.takes_new_stamp();
    let had_run = std::mem::replace(&mut prepared.may_have_run, true);
    let (writes, ack, results) = match (&prepared.request.call, &mut response.reply) {
        (Call::Writes { writes, ack }, Reply::Writes(results)) if writes.len() == results.len() => {
            (writes, *ack, results)
        }
        _ => return Err(api::Error::new(Code::Unknown, "the gateway's answer is malformed")),
    };
    let is_own = |write: &PlainWrite| {
        write.idempotency_key.as_ref().is_some_and(|key| takes_new_stamps && prepared.owns(&key.id))
    };
    let may_restamp = Vec::from_iter(writes.iter().map(is_own));
    let is_pending = |at: &usize| {
        is_retryable(&writes[*at], &results[*at]) || (may_restamp[*at] && is_too_old(&results[*at]))
    };
    let mut pending = Vec::from_iter((0..writes.len()).filter(is_pending));
    let mut retry_after = longest_retry_after(results);
    let any_ok = results.iter().any(Result::is_ok);
    for (write, result) in writes.iter().zip(results.iter_mut()).filter(|_| had_run) {
        *result = allow_for_earlier_send(result.clone(), is_settling, any_ok && !has_mark(write));
    }
    for round in 0.. {
        let pause =
            retry_after.saturating_mul(1 << round.min(4)).scaled(rand::random_range(1.0..1.25));
        let Call::Writes { writes, .. } = &mut prepared.request.call else { unreachable!() };
        // A write with no key that is in doubt is not resent, so later ones must not pass it.
        let in_doubt =
            |at: &usize| writes[*at].idempotency_key.is_none() && is_unknown(&results[*at]);
        let stuck = Vec::from_iter((0..writes.len()).filter(in_doubt));
        pending.retain(|at| {
            !stuck.iter().any(|it| it < at && writes[*it].entity == writes[*at].entity)
        });
        if pending.is_empty() || Instant::now() + pause >= deadline {
            break;
        }
        sleep(pause).await;
        for at in pending.iter().filter(|at| is_too_old(&results[**at])) {
            let key = writes[*at].idempotency_key.as_mut().expect("the client gave it one");
            key.stamp = response.stamp.or(key.stamp);
        }
        let call =
            Call::Writes { writes: pending.iter().map(|at| writes[*at].clone()).collect(), ack };
        let (bookmark, timeout) = (prepared.request.bookmark.clone(), deadline - Instant::now());
        let mut rest = PreparedRequest::from(CallRequest { call, bookmark, timeout });
        rest.follow(prepared);
        let again = match resend::deliver(routes, hedger, &mut rest).await {
            Ok(CallResponse { reply: Reply::Writes(again), bookmark, stamp, redacted: false })
                if again.len() == pending.len() =>
            {
                response.bookmark.join(&bookmark);
                response.stamp = stamp.or(response.stamp);
                again
            }
            Ok(_) => vec![Err(api::Error::new(Code::Unknown, "a malformed answer")); pending.len()],
            Err(error) => vec![Err(error); pending.len()],
        };
        (prepared.sends, retry_after) = (prepared.sends + rest.sends, longest_retry_after(&again));
        let any_ok = again.iter().any(Result::is_ok);
        let Call::Writes { writes: sent, .. } = &rest.request.call else { unreachable!() };
        for (nth, (at, result)) in std::mem::take(&mut pending).into_iter().zip(again).enumerate() {
            let is_retryable = is_retryable(&sent[nth], &result);
            let had_run = rest.may_have_run || is_unknown(&results[at]);
            results[at] = if had_run {
                allow_for_earlier_send(result, is_settling, any_ok && !has_mark(&sent[nth]))
            } else {
                result
            };
            let is_stale = may_restamp[at] && is_too_old(&results[at]) && round < RESTAMPS;
            pending.extend((is_retryable || (is_stale && !had_run)).then_some(at));
        }
    }
    Ok(response)
}

/// Each gateway judges an `as_of` by its own clock and edition, so one may take what another finds
/// invalid.
fn has_mark(write: &PlainWrite) -> bool {
    write.changes.as_of().is_some()
}

/// Whether a newer stamp might let it run.
fn is_too_old(result: &WriteResult) -> bool {
    result.as_ref().is_err_and(|error| error.look_after.is_some())
}

pub(crate) fn is_unknown(result: &WriteResult) -> bool {
    result.as_ref().is_err_and(|error| error.code == Code::Unknown)
}

/// Whether the write is safe to send again, and might then end differently.
fn is_retryable(write: &PlainWrite, result: &WriteResult) -> bool {
    result.as_ref().is_err_and(|error| error.code.is_refusal())
        || (is_unknown(result) && write.idempotency_key.is_some())
}

/// The result to report for a write that an earlier send may have run. `is_settling` means that the
/// caller has already been told `Unknown`, and is asking again.
fn allow_for_earlier_send(result: WriteResult, is_settling: bool, any_ok: bool) -> WriteResult {
    result.map_err(|error| match error.code {
        Code::Unknown => error,
        Code::TooOld if is_settling => error,
        // Others succeeded, so the bookmark was not at fault: the write was invalid in every send.
        Code::Invalid if any_ok || error.in_every_send => error,
        _ => in_doubt(&error),
    })
}

fn longest_retry_after(results: &[WriteResult]) -> Duration {
    let waits = results.iter().filter_map(|result| result.as_ref().err()?.retry_after);
    waits.fold(DEFAULT_RETRY_AFTER, Duration::max)
}
