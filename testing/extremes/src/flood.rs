//! Sends a plan's requests: one alone, or from many connections at once and without a pause.
//!
//! A flood starts as a burst, and goes on in a closed loop. It stops at its time, or once it has
//! used its share of the disk, where each byte of the log is held some twenty times.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use meridian_model::api::CallRequest;
use meridian_model::{ClusterId, Date, Position, durations, limits};
use tokio::sync::Barrier;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::bystander::BystanderRecord;
use crate::kinds::{Behaviour, Caller, Plan, RequestContext};
use crate::monitor::ProcessMonitor;
use crate::subjects::Subject;
use crate::wire::{ANSWERED, GatewayEndpoint, HUNG_UP, Pace, RequestOutcome, Wire, WireRequests};

const DISK_BYTES_PER_S: f64 = 500e6;
/// With more in progress than this, a connection carries several if its wire protocol can.
const CONNECTIONS: usize = 64;
/// Far less than a refusal asks for.
const PAUSE_IF_REFUSED: Duration = Duration::from_millis(10);
/// How long past its timeout the answer to a call may take to arrive.
const GRACE: Duration = Duration::from_secs(15);
/// A subject is grown by about this many bytes at a time.
const GROWTH_BYTES: usize = 4 << 20;
const GROWTH_ATTEMPTS: usize = 200;
/// A caller by itself that only waits, or makes the gateway wait, gives up after this long.
const LONE_DELAY: Duration = Duration::from_millis(300);

/// How many requests came to each outcome.
#[derive(Default)]
pub(crate) struct OutcomeCounts(BTreeMap<RequestOutcome, usize>);

impl Extend<RequestOutcome> for OutcomeCounts {
    fn extend<I: IntoIterator<Item = RequestOutcome>>(&mut self, outcomes: I) {
        outcomes.into_iter().for_each(|outcome| *self.0.entry(outcome).or_default() += 1);
    }
}

impl fmt::Display for OutcomeCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = self.0.iter().map(|(outcome, count)| format!("{count} {outcome}"));
        f.write_str(&Vec::from_iter(parts).join(", "))
    }
}

#[derive(Clone)]
pub(crate) struct RequestSender {
    pub cluster: ClusterId,
    /// Every gateway: with the token for extreme requests, with the operator's, and with a forged one.
    pub gateways: Vec<GatewayEndpoint>,
    pub as_admin: Vec<GatewayEndpoint>,
    pub as_forger: Vec<GatewayEndpoint>,
    pub bystanders: Arc<BystanderRecord>,
    pub monitor: Arc<ProcessMonitor>,
    /// See [`RequestContext::grown`].
    pub grown: Position,
}

/// What the connections of one plan share.
struct RequestFlood {
    sender: RequestSender,
    plan: Arc<Plan>,
    /// How long it goes on. That is also its calls' timeout, so that none long outlasts it.
    lasts: Duration,
    most_disk_bytes: u64,
    /// Made once for each of the plan's gateways, if its requests are alike.
    alike: Vec<WireRequests>,
    made: AtomicUsize,
}

impl RequestSender {
    /// A write that is `invalid` has met a limit on the size of an entity, which is no failure.
    pub(crate) async fn grow(&self, subject: Subject) -> Result<OutcomeCounts> {
        let timeout = limits::DEFAULT_TIMEOUT;
        let request = |nth| CallRequest { call: subject.write(nth), bookmark: None, timeout };
        let (mut counts, session) = (OutcomeCounts::default(), Wire::Session);
        let writes = Vec::from_iter((0..subject.writes()).map(request));
        let bytes = session.encode(&[request(0)])?.bytes();
        for writes in writes.chunks((GROWTH_BYTES / bytes).clamp(1, session.depth())) {
            let mut left = writes.to_vec();
            for attempt in 1.. {
                let encoded = session.encode(&left)?;
                let outcomes = send(&encoded, &self.gateways[0], Pace::Prompt, timeout).await?;
                let mut is_over = outcomes.iter().map(|it| [ANSWERED, "invalid"].contains(it));
                left.retain(|_| is_over.next() == Some(false));
                counts.extend(outcomes);
                if left.is_empty() {
                    break;
                }
                ensure!(attempt < GROWTH_ATTEMPTS, "some writes were never taken: {counts}");
                sleep(10 * PAUSE_IF_REFUSED).await;
            }
        }
        Ok(counts)
    }

    /// A request by itself may be refused, but must not be left in doubt.
    pub(crate) async fn send_one(&self, plan: &Plan) -> Result<OutcomeCounts> {
        let is_prompt = plan.behaviour == Behaviour::Prompt;
        let timeout = if is_prompt { limits::DEFAULT_TIMEOUT } else { LONE_DELAY };
        let (encoded, mut counts) =
            (self.encode(plan, 0, 0..1, timeout)?, OutcomeCounts::default());
        let pace = pace(plan, Instant::now() + timeout);
        let outcomes = send(&encoded, self.gateway(plan, 0), pace, timeout).await?;
        let has_token = self.gateway(plan, 0).credentials.is_some();
        if !plan.allows(outcomes[0], has_token) {
            bail!("the request was {}", outcomes[0]);
        }
        counts.extend(outcomes);
        Ok(counts)
    }

    /// All the plans at once.
    pub(crate) async fn send_many(
        &self,
        plans: &[Arc<Plan>],
        seconds: f64,
    ) -> Result<OutcomeCounts> {
        let connections = |plan: &Plan| plan.in_flight / depth(plan);
        let start = Arc::new(Barrier::new(plans.iter().map(|plan| connections(plan)).sum()));
        let (mut callers, lasts) = (JoinSet::new(), durations::seconds(seconds));
        let most_disk_bytes = self.monitor.disk_bytes() + (DISK_BYTES_PER_S * seconds) as u64;
        for plan in plans {
            let alike = (0..plan.gateways)
                .filter(|_| plan.is_alike)
                .map(|nth| self.encode(plan, nth, 0..depth(plan), lasts));
            let flood = Arc::new(RequestFlood {
                sender: self.clone(),
                plan: Arc::clone(plan),
                lasts,
                most_disk_bytes,
                alike: alike.collect::<Result<_>>()?,
                made: AtomicUsize::new(1),
            });
            for nth in 0..connections(plan) {
                let (flood, start) = (Arc::clone(&flood), Arc::clone(&start));
                callers.spawn(async move { flood.call(nth, &start).await });
            }
        }
        let mut counts = OutcomeCounts::default();
        while let Some(outcomes) = callers.join_next().await {
            counts.extend(outcomes??);
        }
        Ok(counts)
    }

    fn gateway(&self, plan: &Plan, nth: usize) -> &GatewayEndpoint {
        let all = match plan.caller {
            Caller::Holder => &self.gateways,
            Caller::Admin => &self.as_admin,
            Caller::Forger => &self.as_forger,
        };
        &all[(plan.first_gateway + nth % plan.gateways) % all.len()]
    }

    fn encode(
        &self,
        plan: &Plan,
        connection: usize,
        numbers: Range<usize>,
        timeout: Duration,
    ) -> Result<WireRequests> {
        if let Some(page) = plan.page {
            return Ok(plan.protocol.get(page, numbers.len()));
        }
        let (head, grown, cluster) = (self.bystanders.head(), self.grown, self.cluster);
        let stamp = self.bystanders.stamp(self.gateway(plan, connection));
        let date = Date::ZERO + UNIX_EPOCH.elapsed()?;
        let context = |nth| RequestContext {
            nth: if plan.is_alike { 0 } else { nth },
            head,
            stamp,
            grown,
            cluster,
            date,
        };
        let requests = Vec::from_iter(numbers.map(|nth| plan.request(context(nth), timeout)));
        Ok(plan.protocol.encode(&requests)?.with_repeated_headers(plan.repeated_headers))
    }
}

impl RequestFlood {
    /// The work of its `nth` connection.
    async fn call(&self, nth: usize, start: &Barrier) -> Result<Vec<RequestOutcome>> {
        let first = self.next_requests(nth);
        start.wait().await;
        let (mut requests, mut all, end) = (first?, Vec::new(), Instant::now() + self.lasts);
        let (to, pace) = (self.sender.gateway(&self.plan, nth), pace(&self.plan, end));
        loop {
            let outcomes = send(&requests, to, pace, self.lasts).await?;
            let is_refused = outcomes.iter().all(|outcome| ["refused", HUNG_UP].contains(outcome));
            all.extend(outcomes);
            if Instant::now() >= end || self.sender.monitor.disk_bytes() > self.most_disk_bytes {
                return Ok(all);
            } else if is_refused {
                sleep(PAUSE_IF_REFUSED).await;
            } else {
                requests = self.next_requests(nth)?;
            }
        }
    }

    fn next_requests(&self, connection: usize) -> Result<WireRequests> {
        let depth = depth(&self.plan);
        let first = self.made.fetch_add(depth, Relaxed);
        let make = || self.sender.encode(&self.plan, connection, first..first + depth, self.lasts);
        self.alike.get(connection % self.plan.gateways).cloned().map_or_else(make, Ok)
    }
}

/// How many requests each connection has in progress.
fn depth(plan: &Plan) -> usize {
    plan.in_flight.div_ceil(CONNECTIONS).min(plan.protocol.depth())
}

fn pace(plan: &Plan, until: Instant) -> Pace {
    match plan.behaviour {
        Behaviour::NeverReads => Pace::NeverReads(until),
        Behaviour::NeverFinishes => Pace::NeverFinishes(until),
        _ => Pace::Prompt,
    }
}

/// A gateway may hang up on a caller, but may not leave one waiting long past its `timeout`.
async fn send(
    requests: &WireRequests,
    to: &GatewayEndpoint,
    pace: Pace,
    limit: Duration,
) -> Result<Vec<RequestOutcome>> {
    let Ok(outcomes) = timeout(limit + GRACE, requests.send(to, pace)).await else {
        bail!("{} had given no answer {GRACE:?} after a call's timeout", to.name);
    };
    Ok(outcomes.unwrap_or_else(|_| vec![HUNG_UP; requests.requests]))
}
