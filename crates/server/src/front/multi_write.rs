//! Many plain writes in one call: starts each as a call of its own, and gathers their answers.
//!
//! **Writes to one entity take effect in the call's order.** Queues and resends may reorder whatever
//! is in progress, so each starts only when the one before it has ended. If that one may yet run, by
//! itself or in a resend, the rest are refused unstarted.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use meridian_model::api::{CallRequest, CallResponse, Code, Error, Reply, WriteResult};
use meridian_model::{Bookmark, Key, Stamp};

use super::errors::CallResult;
use super::responder::{Responder, ResponseTarget};
use super::service::{GatewayJob, Service};

/// Each write in progress holds a reference, and the call is answered when the last is dropped.
pub(crate) struct MultiWrite {
    responder: Option<Responder>,
    service: Arc<dyn Service>,
    /// The request's bookmark. It is given back if no write succeeds.
    sent: Bookmark,
    arrived: Instant,
    gathered: Mutex<Gathered>,
}

/// A write's entity, its request, and whether the caller may make it.
pub(super) type AdmittedWrite = (Key, CallRequest, Result<(), Error>);

#[derive(Default)]
struct Gathered {
    writes: Vec<WriteState>,
    /// Covers the writes that succeeded.
    bookmark: Option<Bookmark>,
    stamp: Option<Stamp>,
}

struct WriteState {
    unstarted: Option<(CallRequest, Result<(), Error>)>,
    /// How long after the call's arrival it started.
    started: Duration,
    /// The next write to the same entity.
    next: Option<usize>,
    result: Option<WriteResult>,
}

impl MultiWrite {
    pub(super) fn start(
        admitted: Vec<AdmittedWrite>,
        sent: Bookmark,
        service: Arc<dyn Service>,
        responder: Responder,
    ) {
        let (mut writes, mut firsts) = (Vec::<WriteState>::new(), Vec::new());
        let mut last_to = HashMap::default();
        for (index, (entity, request, admission)) in admitted.into_iter().enumerate() {
            match last_to.insert(entity, index) {
                Some(before) => writes[before].next = Some(index),
                None => firsts.push(index),
            }
            let unstarted = Some((request, admission));
            writes.push(WriteState {
                unstarted,
                started: Duration::ZERO,
                next: None,
                result: None,
            });
        }
        let gathered = Gathered { writes, ..Gathered::default() }.into();
        let (responder, arrived) = (Some(responder), Instant::now());
        let all = Arc::new(Self { responder, service, sent, arrived, gathered });
        firsts.into_iter().for_each(|first| all.start_from(Some(first), None, None));
    }

    pub(super) fn responder(&self) -> &Responder {
        self.responder.as_ref().expect("it is kept until the end")
    }

    pub(super) fn answer(self: Arc<Self>, index: usize, answer: CallResult) {
        let mut gathered = self.gathered();
        let result = match answer {
            Ok(CallResponse { reply: Reply::Write { position }, bookmark, stamp }) => {
                gathered.stamp = stamp;
                gathered.bookmark.get_or_insert_with(|| bookmark.clone()).join(&bookmark);
                Ok(position)
            }
            Ok(_) => Err(Error::new(Code::Unknown, "the gateway gave the wrong kind of reply")),
            Err(error) => Err(error),
        };
        let (obstacle, write) =
            (result.as_ref().err().and_then(obstacle), &mut gathered.writes[index]);
        write.result = Some(result);
        let (next, started) = (write.next, write.started);
        drop(gathered);
        if next.is_some() {
            self.start_from(next, obstacle, Some(started));
        }
    }

    /// Goes through an entity's writes until one starts. One that has less time left than the last
    /// took is refused, since it would probably end as `unknown`.
    fn start_from(
        self: &Arc<Self>,
        mut next: Option<usize>,
        mut blocked: Option<Error>,
        last_started: Option<Duration>,
    ) {
        let now = last_started.map_or(Duration::ZERO, |_| self.arrived.elapsed());
        let took = now.saturating_sub(last_started.unwrap_or_default());
        while let Some(index) = next {
            let mut gathered = self.gathered();
            let write = &mut gathered.writes[index];
            let (mut request, admission) = write.unstarted.take().expect("each write starts once");
            (write.started, request.timeout) = (now, request.timeout.saturating_sub(now));
            if request.timeout < took {
                blocked.get_or_insert_with(behind_another);
            }
            let Err(error) = admission.and(blocked.clone().map_or(Ok(()), Err)) else {
                drop(gathered);
                let caller = ResponseTarget::OneOfMany(Arc::clone(self), index);
                let responder = self.responder().for_part(&request.call, caller);
                return self.service.submit(GatewayJob::Call(request, responder));
            };
            self.service.refused(&request.call, error.code);
            blocked = blocked.or(obstacle(&error));
            (write.result, next) = (Some(Err(error)), write.next);
        }
    }

    fn gathered(&self) -> MutexGuard<'_, Gathered> {
        self.gathered.lock().expect("nothing panics while it gathers")
    }
}

/// The refusal for the writes after one that failed like this, unless that one will never run.
fn obstacle(error: &Error) -> Option<Error> {
    match error.code {
        Code::Overloaded | Code::Unavailable => Some(error.clone()),
        Code::Unknown => Some(behind_another()),
        Code::Invalid | Code::Unauthenticated | Code::Forbidden | Code::TooOld => None,
    }
}

fn behind_another() -> Error {
    let why = "the earlier writes to its entity did not end in time; resend it after them";
    Error::new(Code::Unavailable, why).retry_after(Duration::ZERO)
}

impl Drop for MultiWrite {
    fn drop(&mut self) {
        let (Some(responder), Ok(gathered)) = (self.responder.take(), self.gathered.get_mut())
        else {
            return;
        };
        let Gathered { writes, bookmark, stamp } = std::mem::take(gathered);
        let lost = || Err(Error::new(Code::Unknown, "the gateway stopped before it answered"));
        let results = Vec::from_iter(writes.into_iter().map(|it| it.result.unwrap_or_else(lost)));
        let is_refused = |it: &WriteResult| it.as_ref().is_err_and(|error| error.code.is_refusal());
        // If every write was refused, refuse the whole call, which clients and proxies know how to
        // retry.
        responder.send(match &results[..] {
            [Err(first), ..] if results.iter().all(is_refused) => Err(first.clone()),
            _ => {
                let bookmark = bookmark.unwrap_or_else(|| self.sent.clone());
                Ok(CallResponse { reply: Reply::Writes(results), bookmark, stamp })
            }
        });
    }
}
