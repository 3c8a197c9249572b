//! Serves a watch by pulling. A step is fetched only when the subscriber has taken the previous
//! one, so a slow subscriber holds a page or two, and delays nobody else.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use meridian_api::watch::{PROGRESS, WatchCursor, jittered};
use meridian_model::Bookmark;
use meridian_model::api::{CallRequest, Error, Reply};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until};

use crate::front::auth::ConnectionAuth;
use crate::front::bridge::FrontEnd;
use crate::front::bridge::responder::ChargedResult;

/// The first call waits only this long for entries, since the subscriber has no headers yet.
const OPENING_WAIT: Duration = Duration::from_millis(200);
/// The wait after a refusal that has no `retry_after`.
const RETRY_WAIT: Duration = Duration::from_millis(100);

/// Takes the first step, so that a watch that cannot start fails as a plain call does. Each item
/// is a `Scan` or `Events` reply, or an error that ends the stream. Refusals are waited out for
/// `timeout`; after that the subscriber does better to resume at another gateway.
pub(crate) async fn open(
    front: Arc<FrontEnd>,
    connection: &ConnectionAuth,
    (cursor, bookmark): (WatchCursor, Option<Bookmark>),
    timeout: Duration,
) -> Result<impl Stream<Item = ChargedResult> + Send + use<>, Error> {
    // The filter is kept uncharged while refusals are waited out, so its size is checked first.
    cursor.next_call().validate(front.cluster.attributes())?;
    let (now, _place) = (Instant::now(), connection.place_for_watch()?);
    let mut watch =
        WatchStream { front, cursor, bookmark, timeout, next_call: now, next_mark: now, _place };
    let first = watch.step(OPENING_WAIT).await?;
    let rest = stream::unfold(Some(watch), async |watch| {
        let mut watch = watch?;
        let step = watch.step(jittered(PROGRESS, rand::random())).await;
        let watch = step.is_ok().then_some(watch);
        Some((step, watch))
    });
    Ok(stream::iter([Ok(first)]).chain(rest))
}

struct WatchStream {
    front: Arc<FrontEnd>,
    cursor: WatchCursor,
    bookmark: Option<Bookmark>,
    timeout: Duration,
    next_call: Instant,
    /// A step with no entries is shown, as a progress mark, no earlier than this.
    next_mark: Instant,
    _place: OwnedSemaphorePermit,
}

impl WatchStream {
    async fn step(&mut self, wait: Duration) -> ChargedResult {
        loop {
            if Instant::now() < self.next_call {
                sleep_until(self.next_call).await;
            }
            let asked = Instant::now();
            let (mut response, charge) = self.fetch(wait).await?;
            self.next_call = asked + self.cursor.advance(&response.reply)?;
            self.bookmark = Some(response.bookmark.clone());
            if let Reply::Events { entries, through, .. } = &mut response.reply {
                *through = self.cursor.through().unwrap_or(*through);
                if entries.is_empty() && Instant::now() < self.next_mark {
                    continue;
                }
            }
            self.next_mark = asked + PROGRESS;
            return Ok((response, charge));
        }
    }

    async fn fetch(&self, wait: Duration) -> ChargedResult {
        let give_up = Instant::now() + self.timeout;
        let mut timeout = if self.cursor.is_scanning() { self.timeout } else { wait };
        loop {
            let (call, bookmark) = (self.cursor.next_call(), self.bookmark.clone());
            let refusal = match self.front.call(CallRequest { call, bookmark, timeout }, 0).await {
                Err(error) if error.code.is_refusal() => error,
                answer => return answer,
            };
            let pause = refusal.retry_after.unwrap_or(RETRY_WAIT);
            if Instant::now() + pause >= give_up {
                return Err(refusal);
            }
            sleep(pause).await;
            // Values that have to come from the archive may take longer than a step usually has.
            let has_values = self.cursor.options().values;
            timeout =
                if has_values { (2 * timeout).min(self.timeout) } else { timeout }.max(PROGRESS);
        }
    }
}
