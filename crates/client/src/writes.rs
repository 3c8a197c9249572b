//! Many plain writes in one call. Those that are refused or left unknown are sent again, without
//! the others, by the rules for a single write.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{
    self, Ack, Call, CallRequest, CallResponse, Code, PlainWrite, Reply, WriteResult,
};
use meridian_model::durations::Scaled;
use meridian_model::{Bookmark, Stamp, limits};
use tokio::time::{Instant, sleep};

use crate::calls::wrong_reply;
use crate::doubt::in_doubt;
use crate::hedge::Hedger;
use crate::resend::{self, DEFAULT_RETRY_AFTER, RESTAMPS, no_answer};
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

/// Stands for one client until it forgets its bookmark, as it must once regional acks are lost.
#[derive(Clone, Debug, Default)]
pub(crate) struct Memory(Arc<()>);

/// What many writes have been answered so far. Each delivery goes on from this, or one that is admitted
/// only in part would spend its allowance on the same first writes for ever.
#[derive(Clone, Debug)]
pub(crate) struct Progress {
    /// That of the client which has had these acks.
    memory: Memory,
    results: Vec<WriteResult>,
    bookmark: Bookmark,
    stamp: Option<Stamp>,
}

/// One call of [`Client::send`].
struct Delivery<'a> {
    routes: &'a RegionRoutes,
    hedger: &'a Hedger,
    prepared: &'a mut PreparedRequest,
    deadline: Instant,
    /// The caller has already been told `Unknown`, and is asking again.
    is_settling: bool,
    /// The writes that are to be sent again.
    pending: Vec<usize>,
    retry_after: Duration,
    /// Whether the client's own ids may have new stamps, for as long as they have never run.
    may_restamp: bool,
}

pub(crate) async fn deliver(
    routes: &RegionRoutes,
    hedger: &Hedger,
    memory: Memory,
    prepared: &mut PreparedRequest,
) -> Result<CallResponse, api::Error> {
    let can_go_on = prepared.is_idempotent();
    prepared.progress.take_if(|it| !(can_go_on && Arc::ptr_eq(&it.memory.0, &memory.0)));
    let mut delivery = Delivery {
        routes,
        hedger,
        deadline: Instant::now() + prepared.request.timeout.min(limits::TIMEOUT),
        is_settling: prepared.may_have_run,
        prepared,
        pending: Vec::new(),
        retry_after: Duration::ZERO,
        may_restamp: false,
    };
    match delivery.prepared.progress {
        Some(_) => delivery.resume(),
        None => delivery.send_all(memory).await?,
    }
    for round in 0.. {
        let pause = delivery.retry_after.saturating_mul(1 << round.min(4));
        let pause = pause.scaled(rand::random_range(1.0..1.25));
        delivery.hold_back_followers();
        if delivery.pending.is_empty() || Instant::now() + pause >= delivery.deadline {
            break;
        }
        sleep(pause).await;
        delivery.may_restamp &= round < RESTAMPS;
        delivery.send_pending().await;
    }
    let Progress { results, bookmark, stamp, .. } = match &prepared.progress {
        Some(open) if open.results.iter().any(is_unknown) => Progress::clone(open),
        _ => *prepared.progress.take().expect("it has been answered"),
    };
    Ok(CallResponse { reply: Reply::Writes(results), bookmark, stamp, redacted: false })
}

impl Delivery<'_> {
    fn parts(&mut self) -> (&mut [PlainWrite], &mut Progress) {
        let Call::Writes { writes, .. } = &mut self.prepared.request.call else { unreachable!() };
        (writes, self.prepared.progress.as_mut().expect("it has been answered"))
    }

    fn resume(&mut self) {
        let sent = self.prepared.request.bookmark.clone();
        let (writes, Progress { results, bookmark, .. }) = self.parts();
        // An answer's bookmark covers the request's, even if no gateway answers this time.
        if let Some(sent) = sent.filter(|it| bookmark.can_join(it)) {
            bookmark.join(&sent);
        }
        let is_open = |at: &usize| is_retryable(&writes[*at], &results[*at]);
        self.pending = (0..writes.len()).filter(is_open).collect();
    }

    async fn send_all(&mut self, memory: Memory) -> Result<(), api::Error> {
        let CallResponse { reply, bookmark, stamp, .. } =
            resend::deliver(self.routes, self.hedger, self.prepared).await?;
        self.may_restamp = self.prepared.takes_new_stamp();
        let had_run = std::mem::replace(&mut self.prepared.may_have_run, true);
        let count = self.prepared.keys().count();
        let answered = results_of(reply, count)?;
        let results = answered.clone();
        self.prepared.progress = Some(Box::new(Progress { memory, results, bookmark, stamp }));
        self.take((0..count).map(|at| (at, had_run)), answered);
        Ok(())
    }

    /// A write with no key that is in doubt is not resent, so later ones must not pass it.
    fn hold_back_followers(&mut self) {
        let mut pending = std::mem::take(&mut self.pending);
        let (writes, Progress { results, .. }) = self.parts();
        let in_doubt =
            |at: &usize| writes[*at].idempotency_key.is_none() && is_unknown(&results[*at]);
        let stuck = Vec::from_iter((0..writes.len()).filter(in_doubt));
        pending.retain(|at| {
            !stuck.iter().any(|it| it < at && writes[*it].entity == writes[*at].entity)
        });
        self.pending = pending;
    }

    async fn send_pending(&mut self) {
        let pending = std::mem::take(&mut self.pending);
        let (writes, Progress { results, stamp, .. }) = self.parts();
        let mut were_in_doubt = Vec::with_capacity(pending.len());
        for at in &pending {
            if let Some(key) = &mut writes[*at].idempotency_key
                && is_too_old(&results[*at])
            {
                key.stamp = stamp.or(key.stamp);
            }
            // Recorded before waiting, since this future may be dropped at any moment.
            let earlier = std::mem::replace(&mut results[*at], Err(in_doubt(&no_answer())));
            were_in_doubt.push(is_unknown(&earlier));
        }
        let writes = pending.iter().map(|at| writes[*at].clone()).collect();
        let CallRequest { call: Call::Writes { ack, .. }, bookmark, .. } = &self.prepared.request
        else {
            unreachable!()
        };
        let mut rest = PreparedRequest::from(CallRequest {
            call: Call::Writes { writes, ack: *ack },
            bookmark: bookmark.clone(),
            timeout: self.deadline - Instant::now(),
        });
        rest.follow(self.prepared);
        // So is this: the rest may be sent with another token.
        self.prepared.scope.iter_mut().for_each(|scope| scope.token = None);
        let answer = resend::deliver(self.routes, self.hedger, &mut rest).await;
        self.prepared.sends += rest.sends;
        let answered = answer.and_then(|CallResponse { reply, bookmark, stamp, .. }| {
            let (_, progress) = self.parts();
            progress.bookmark.join(&bookmark);
            progress.stamp = stamp.or(progress.stamp);
            results_of(reply, pending.len())
        });
        let is_answered = answered.is_ok();
        let answered = answered.unwrap_or_else(|error| vec![Err(error); pending.len()]);
        let had_run = were_in_doubt.into_iter().map(|it| it || rest.may_have_run);
        // Only a write's own result is sure to answer a send that had the token in the scope.
        if is_answered {
            self.prepared.scope = rest.scope.clone();
        }
        self.take(pending.into_iter().zip(had_run), answered);
        self.prepared.scope = rest.scope;
    }

    /// Takes the results of some writes, each given with whether an earlier send may have run it.
    fn take(&mut self, sent: impl Iterator<Item = (usize, bool)>, answered: Vec<WriteResult>) {
        self.retry_after = longest_retry_after(&answered);
        for ((at, had_run), result) in sent.zip(answered) {
            let prepared = &*self.prepared;
            let Call::Writes { writes, .. } = &prepared.request.call else { unreachable!() };
            let write = &writes[at];
            let is_own = write.idempotency_key.as_ref().is_some_and(|key| prepared.owns(&key.id));
            let is_stale = self.may_restamp && is_own && !had_run && is_too_old(&result);
            self.pending.extend((is_stale || is_retryable(write, &result)).then_some(at));
            let result = result.map_err(|error| {
                let stands = !had_run
                    || error.code == Code::Unknown
                    || prepared.is_ruled_out_by(&error)
                    || (self.is_settling && prepared.is_forgotten(&error));
                if stands { error } else { in_doubt(&error) }
            });
            self.parts().1.results[at] = result;
        }
    }
}

fn results_of(reply: Reply, count: usize) -> Result<Vec<WriteResult>, api::Error> {
    match reply {
        Reply::Writes(results) if results.len() == count => Ok(results),
        _ => Err(api::Error::new(Code::Unknown, "the gateway's answer is malformed")),
    }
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

fn longest_retry_after(results: &[WriteResult]) -> Duration {
    let waits = results.iter().filter_map(|result| result.as_ref().err()?.retry_after);
    waits.fold(DEFAULT_RETRY_AFTER, Duration::max)
}
