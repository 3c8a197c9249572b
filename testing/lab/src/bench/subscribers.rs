//! Subscribers that together follow every entity, and so put the whole log into the record; and
//! watchers, which each follow one.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meridian_api::watch::{PULL_WAIT, Start, WatchCursor, jittered};
use meridian_freight::EntityKind;
use meridian_model::api::{Code, Error, Reply, WatchOptions};
use meridian_model::query::KeyFilter;
use meridian_model::{Bucket, Buckets, Position};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use super::caller::{CallerFactory, RecordingClient, TIMEOUT};
use super::load::SharedStats;
use super::team::Team;
use super::workload::RunPlan;

/// After a call that was refused to the end.
const RETRY_WAIT: Duration = Duration::from_millis(250);
/// Each holds a buffer of the record, so any more subscribers than this share them.
const MOST_RECORDERS: usize = 128;

/// Each takes its own share of the buckets.
pub(crate) fn slices(count: u64) -> impl Iterator<Item = KeyFilter> {
    let parts = count.min(Bucket::COUNT.into());
    let buckets = (0..count).map(move |nth| Buckets::part((nth % parts) as u16, parts as u16));
    buckets.map(|buckets| KeyFilter { buckets, ..KeyFilter::default() })
}

/// One shipment for each watcher. They are evenly spaced, so few of them are busy.
pub(crate) fn watched_shipments(plan: &RunPlan) -> impl Iterator<Item = KeyFilter> {
    let shipments = plan.freight.count(EntityKind::Shipment);
    (0..plan.watchers).map(move |nth| {
        let number =
            u128::from(2 * nth + 1) * u128::from(shipments) / u128::from(2 * plan.watchers);
        let entity = Some(EntityKind::Shipment.numbered(number as u64).key());
        KeyFilter { entity, ..KeyFilter::default() }
    })
}

pub(crate) struct Subscribers {
    /// The position to stop at, and when it became known.
    end: Arc<OnceLock<(Position, Instant)>>,
    tasks: JoinSet<Result<()>>,
}

impl Subscribers {
    /// One for each filter. They take the regions in turn, and only this machine's are started.
    pub(crate) async fn start(
        filters: Vec<KeyFilter>,
        after: Position,
        plan: &RunPlan,
        team: &Team,
        stats: &Arc<SharedStats>,
        new_factory: impl Fn() -> CallerFactory,
    ) -> Result<Self> {
        let (end, mut tasks) = (Arc::new(OnceLock::new()), JoinSet::new());
        let regions = plan.regions().len();
        let factories = Vec::from_iter(filters.iter().take(MOST_RECORDERS).map(|_| new_factory()));
        let all = filters.into_iter().zip(factories.iter().cycle()).enumerate();
        for (nth, (filter, factory)) in
            all.filter(|(nth, _)| team.has(nth % regions, nth / regions))
        {
            let number = plan.clients() as usize + nth;
            let subscriber = Subscriber {
                caller: factory.connect("subscriber", number as u32, nth % regions).await?,
                filter,
                options: WatchOptions { marks: plan.workload.updates.as_of, values: false },
                stats: Arc::clone(stats),
                end: Arc::clone(&end),
            };
            tasks.spawn(subscriber.follow(after));
        }
        Ok(Self { end, tasks })
    }

    /// Waits until all have seen the log through `position`.
    pub(crate) async fn finish(self, position: Position) -> Result<()> {
        self.end.get_or_init(|| (position, Instant::now()));
        self.tasks.join_all().await.into_iter().collect()
    }

    pub(crate) async fn abandon(mut self) {
        self.tasks.shutdown().await;
    }
}

struct Subscriber {
    caller: RecordingClient,
    filter: KeyFilter,
    /// The checker applies the rule for marks to what it is given.
    options: WatchOptions,
    stats: Arc<SharedStats>,
    end: Arc<OnceLock<(Position, Instant)>>,
}

impl Subscriber {
    fn cursor_after(&self, position: Position) -> WatchCursor {
        WatchCursor::new(self.filter.clone(), Start::After(position)).with_options(self.options)
    }

    /// Makes the calls that the client's watch makes, so that each can go into the record.
    async fn follow(self, after: Position) -> Result<()> {
        let mut cursor = self.cursor_after(after);
        let mut advanced = Instant::now();
        loop {
            let (asked, before) = (Instant::now(), cursor.through());
            if let Some((end, since)) = self.end.get() {
                if before >= Some(*end) {
                    return Ok(());
                }
                let stuck = asked.saturating_duration_since(advanced.max(*since)) > TIMEOUT;
                anyhow::ensure!(!stuck, "a subscriber is stuck at {before:?}, short of {end}");
            }
            let deadline = asked + jittered(PULL_WAIT, rand::random());
            let mut request = self.caller.prepare(cursor.next_call(), deadline);
            match self.caller.send(&mut request).await.map(|response| response.reply) {
                Ok(reply) => {
                    let pause = cursor.advance(&reply)?;
                    if let Reply::Events { entries, .. } = reply {
                        self.stats.delivered(&entries);
                    }
                    sleep_until((asked + pause).into()).await;
                }
                Err(error) if error.code.is_refusal() => sleep(RETRY_WAIT).await,
                Err(Error { code: Code::TooOld, kept: Some((oldest, _)), .. }) => {
                    self.stats.note_error("subscriber fell out of the stream");
                    cursor = self.cursor_after(oldest);
                }
                Err(error) => return Err(error).context("a subscriber could not go on"),
            }
            if cursor.through() > before {
                advanced = Instant::now();
            }
        }
    }
}
