//! One operation, from its scheduled start until its outcome is known.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use meridian_client::PreparedRequest;
use meridian_freight::{EntityKind, FreightEntity, Zipfian};
use meridian_model::api::{Ack, At, Call, Code, PlainWrite, Reply};
use meridian_model::shedding::Stage;
use meridian_model::{AsOf, Position, Selection, durations, limits};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use tokio::time::{sleep, sleep_until};

use super::resend_window::ResendWindow;
use super::{SHED, SharedStats};
use crate::bench::caller::RecordingClient;
use crate::bench::schedule::{Operation, ScheduledOperation};
use crate::bench::tally::{LatencyClass, LoadTally, OperationSample, WorkCounts};
use crate::bench::workload::{RunPlan, UpdatesSpec, Workload};
use crate::lock;

const OWN_WRITE_SHARE: f64 = 0.1;
/// The hot containers whose commits are also counted apart.
const BUSIEST: u64 = 10;
const PAGE: u32 = 100;
/// Operations that are tallied together. That takes far less than a round.
const FLUSH_EVERY: usize = 32;
/// The pause before each resend of a request whose outcome is unknown.
const RESEND_PAUSE: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);

/// Why an operation got no final answer.
pub(super) type OperationFailure = &'static str;
/// The checker reports this as a breach.
pub(super) const WRONG_REPLY: OperationFailure = "wrong kind of reply";

/// What one worker's operations share.
pub(super) struct WorkerContext {
    pub(super) plan: Arc<RunPlan>,
    pub(super) stats: Arc<SharedStats>,
    shipments: Zipfian,
    hot_containers: Zipfian,
    pending: Mutex<PendingStats>,
}

/// Recording one sample stalls on cache misses. Recording a batch lets those misses overlap.
#[derive(Default)]
struct PendingStats {
    samples: Vec<OperationSample>,
    touched: Vec<u64>,
    tally: LoadTally,
}

impl PendingStats {
    fn flush(&mut self, stats: &SharedStats) {
        self.samples.drain(..).for_each(|sample| self.tally.record(&sample));
        stats.touch(&mut self.touched);
    }
}

impl WorkerContext {
    pub(super) fn new(plan: &Arc<RunPlan>, stats: &Arc<SharedStats>) -> Self {
        let popularity = |count, zipf| Zipfian::new(count, zipf).expect("the plan was checked");
        let shipments = plan.freight.count(EntityKind::Shipment);
        Self {
            plan: Arc::clone(plan),
            stats: Arc::clone(stats),
            shipments: popularity(shipments, plan.workload.updates.zipf),
            hot_containers: popularity(plan.hot_containers, plan.workload.transactions.hot_zipf),
            pending: Mutex::default(),
        }
    }

    pub(super) fn touch(&self, shipment: u64) {
        lock(&self.pending).touched.push(shipment);
    }

    fn record(&self, sample: OperationSample) {
        let mut pending = lock(&self.pending);
        pending.samples.push(sample);
        if pending.samples.len() >= FLUSH_EVERY {
            pending.flush(&self.stats);
        }
    }

    pub(super) fn flush_tally(&self) {
        let mut pending = lock(&self.pending);
        pending.flush(&self.stats);
        self.stats.add(&pending.tally);
    }
}

/// One of the workload's clients.
pub(super) struct WorkloadClient {
    caller: RecordingClient,
    last_written: Mutex<Option<FreightEntity>>,
    resends: ResendWindow,
}

impl WorkloadClient {
    pub(super) fn new(caller: RecordingClient) -> Self {
        Self { caller, last_written: Mutex::default(), resends: ResendWindow::new() }
    }
}

pub(super) struct RunningOperation {
    pub(super) context: Arc<WorkerContext>,
    client: Arc<WorkloadClient>,
    pub(super) arrival: ScheduledOperation,
    pub(super) rng: Pcg64Mcg,
    pub(super) due: Instant,
    pub(super) deadline: Instant,
    is_shed: bool,
    class: LatencyClass,
    pub(super) work: WorkCounts,
    /// What the last response said.
    pub(super) must_read_again: bool,
    /// A request that may yet take effect.
    unknown: Option<Box<PreparedRequest>>,
}

impl RunningOperation {
    pub(super) fn new(
        context: &Arc<WorkerContext>,
        client: &Arc<WorkloadClient>,
        arrival: ScheduledOperation,
    ) -> Self {
        let due = context.stats.began() + arrival.due;
        let Workload { updates, transactions, reads, .. } = &context.plan.workload;
        let (class, timeout_ms) = match arrival.operation {
            Operation::Write => (LatencyClass::Update, updates.deadline_ms),
            Operation::Cold => (LatencyClass::Cold, transactions.deadline_ms),
            Operation::Hot => (LatencyClass::Hot, transactions.deadline_ms),
            Operation::Get => (LatencyClass::Get, reads.deadline_ms),
            Operation::Search => (LatencyClass::Search, reads.deadline_ms),
            Operation::History => (LatencyClass::History, reads.deadline_ms),
        };
        Self {
            context: Arc::clone(context),
            client: Arc::clone(client),
            arrival,
            rng: Pcg64Mcg::seed_from_u64(arrival.seed),
            due,
            deadline: due + durations::seconds(timeout_ms / 1e3),
            is_shed: false,
            class,
            work: WorkCounts::default(),
            must_read_again: false,
            unknown: None,
        }
    }

    /// It is counted as offered, and fails without being sent.
    pub(super) fn shed(&mut self) {
        (self.is_shed, self.deadline) = (true, self.due);
    }

    pub(super) async fn perform(&mut self) {
        let late = self.due.elapsed();
        let result = match self.arrival.operation {
            Operation::Write => self.write().await,
            Operation::Cold | Operation::Hot => self.reassign().await,
            Operation::Get | Operation::Search | Operation::History => self.query().await,
        };
        self.context.record(OperationSample {
            class: self.class,
            region: self.arrival.region,
            due: self.arrival.due,
            late,
            ended: self.arrival.due + self.due.elapsed(),
            failure: if self.is_shed { Some(SHED) } else { result.err() },
            work: self.work,
        });
    }

    /// If its outcome is unknown, the work of settling that.
    pub(super) fn into_settling(mut self) -> Option<impl Future<Output = ()>> {
        let request = self.unknown.take()?;
        Some(async move { self.settle(*request).await })
    }

    pub(super) fn hot_container(&mut self) -> FreightEntity {
        let nth = self.context.hot_containers.draw(&mut self.rng);
        EntityKind::Container.numbered(self.context.plan.container(self.arrival.due, nth))
    }

    pub(super) fn rank_among_busiest(&self, container: FreightEntity) -> Option<usize> {
        let mut busiest = (1..=BUSIEST).map(|rank| self.context.hot_containers.ranked(rank));
        busiest
            .position(|nth| self.context.plan.container(self.arrival.due, nth) == container.number)
    }

    pub(super) fn any(&mut self, kind: EntityKind) -> FreightEntity {
        kind.numbered(self.rng.random_range(0..self.context.plan.freight.count(kind)))
    }

    fn popular_shipment(&mut self) -> FreightEntity {
        EntityKind::Shipment.numbered(self.context.shipments.draw(&mut self.rng))
    }

    /// Sends a call with the client's bookmark.
    pub(super) async fn call(&mut self, call: Call) -> Result<Reply, OperationFailure> {
        self.send(self.client.caller.prepare(call, self.deadline)).await
    }

    /// Makes the read with which a transaction begins.
    pub(super) async fn begin(&mut self, read: Call) -> Result<Reply, OperationFailure> {
        self.send(self.client.caller.prepare(read, self.deadline).in_transaction(Stage::First))
            .await
    }

    async fn send(&mut self, mut request: PreparedRequest) -> Result<Reply, OperationFailure> {
        if request.request().timeout.is_zero() {
            return Err("gave up");
        }
        let answer = self.client.caller.send(&mut request).await;
        if self.client.caller.went_abroad(&request) {
            self.class = self.class.abroad();
        }
        match answer {
            Ok(response) => {
                self.must_read_again = response.says_read_again();
                self.follow_regional_ack(&request, &response.reply);
                self.unknown =
                    has_write_with(Code::Unknown, &response.reply).then(|| Box::new(request));
                Ok(response.reply)
            }
            Err(error) => {
                self.unknown = (error.code == Code::Unknown).then(|| Box::new(request));
                Err(error.code.name())
            }
        }
    }

    fn follow_regional_ack(&self, request: &PreparedRequest, reply: &Reply) {
        let key = match (&request.request().call, reply) {
            (Call::Write { idempotency_key: key, .. }, Reply::Write { position: None }) => key,
            (Call::Writes { writes, .. }, Reply::Writes(results)) if results[0] == Ok(None) => {
                &writes[0].idempotency_key
            }
            _ => &None,
        };
        key.iter().for_each(|key| self.context.stats.acked_regionally(&key.id));
    }

    pub(super) fn outcome_is_unknown(&self) -> bool {
        self.unknown.is_some()
    }

    /// Many writes count as one operation, which fails if any of them does.
    async fn write(&mut self) -> Result<(), OperationFailure> {
        let UpdatesSpec { ack, writes_per_call, .. } = self.context.plan.workload.updates;
        if writes_per_call == 1 {
            let (write, drawn) = self.draw_write();
            let reply = self.call(write.into_call(ack)).await?;
            let Reply::Write { position } = reply else { return Err(WRONG_REPLY) };
            self.note_ack(drawn, position);
            return Ok(());
        }
        let (writes, drawn): (_, Vec<_>) = (0..writes_per_call).map(|_| self.draw_write()).unzip();
        let reply = self.call(Call::Writes { writes, ack }).await?;
        let Reply::Writes(results) = reply else { return Err(WRONG_REPLY) };
        let mut outcome = Ok(());
        for (drawn, result) in drawn.into_iter().zip(results) {
            match result {
                Ok(position) => self.note_ack(drawn, position),
                Err(error) => outcome = Err(error.code.name()),
            }
        }
        outcome
    }

    /// With its entity, and how many attributes it sets.
    fn draw_write(&mut self) -> (PlainWrite, (FreightEntity, u64)) {
        let updates = self.context.plan.workload.updates;
        let on_container = self.rng.random_bool(updates.on_hot_containers);
        let entity = if on_container { self.hot_container() } else { self.popular_shipment() };
        if !on_container {
            self.context.touch(entity.number);
        }
        let freight = &self.context.plan.freight;
        let (least, most) = updates.attributes_per_write;
        let count = self.rng.random_range(least..=most).min(freight.plain_attributes(entity.kind));
        let changes = freight.update(entity.kind, count, &mut self.rng);
        let changes = changes.with_as_of(updates.as_of.then(|| self.draw_scan_time()));
        self.work.attributes_offered += count as u64;
        let write = PlainWrite { idempotency_key: None, entity: entity.key(), changes };
        (write, (entity, count as u64))
    }

    /// In microseconds since the earliest that a scan can have been made, so all machines agree.
    fn draw_scan_time(&mut self) -> AsOf {
        let UpdatesSpec { late_share, late_by_s, .. } = self.context.plan.workload.updates;
        let lateness = if self.rng.random_bool(late_share) { self.rng.random() } else { 0.0 };
        let time = self.arrival.due + durations::seconds(late_by_s * (1.0 - lateness));
        AsOf::number(time.as_micros() as u64 + 1).expect("no workload lasts for centuries")
    }

    fn note_ack(&mut self, (entity, attributes): (FreightEntity, u64), position: Option<Position>) {
        position.into_iter().for_each(|position| self.context.stats.acked(position));
        self.work.attributes_acked += attributes;
        *lock(&self.client.last_written) = Some(entity);
    }

    /// A plain get carries no bookmark, so that it never waits for the client's own write. Nor
    /// does a search or a history when that would mean waiting for a regional ack to be merged.
    async fn query(&mut self) -> Result<(), OperationFailure> {
        let global = self.context.plan.workload.updates.ack == Ack::Global;
        let (limit, page, at) = (PAGE, None, At::Recent);
        let (call, with_bookmark) = match self.arrival.operation {
            Operation::Search => {
                let shipment = self.any(EntityKind::Shipment).number;
                let search = self.context.plan.freight.search_for(shipment, &mut self.rng);
                (Call::Search { search, limit, page, at }, global)
            }
            Operation::History => {
                (Call::History { entity: self.popular_shipment().key(), limit, page, at }, global)
            }
            _ => {
                let follows = self.rng.random_bool(OWN_WRITE_SHARE);
                let own = lock(&self.client.last_written).filter(|_| follows);
                self.class = if own.is_some() { LatencyClass::OwnGet } else { LatencyClass::Get };
                let entity = own.unwrap_or_else(|| self.popular_shipment());
                (Call::Read { entities: vec![(entity.key(), Selection::All)], at }, own.is_some())
            }
        };
        let request = self.client.caller.prepare(call, self.deadline);
        self.send(if with_bookmark { request } else { request.with_bookmark(None) }).await.map(drop)
    }

    /// Resends until the outcome is known, but never during a fault or a burst.
    async fn settle(&mut self, request: PreparedRequest) {
        let is_at_risk = self.client.caller.may_have_lost(&request);
        let request = if is_at_risk { request.with_bookmark(None) } else { request };
        let mut request = request.with_timeout(limits::DEFAULT_TIMEOUT);
        let WorkerContext { plan, stats, .. } = &*self.context;
        let until_calm =
            || sleep_until((stats.began() + plan.calm_from(stats.began().elapsed())).into());
        until_calm().await;
        sleep(self.rng.random_range(RESEND_PAUSE)).await;
        loop {
            let place = self.client.resends.enter().await;
            if stats.has_given_up() {
                return stats.left_unsettled();
            }
            until_calm().await;
            let answer = self.client.caller.send(&mut request).await;
            match Settlement::of(answer.as_ref().map(|it| &it.reply).map_err(|it| it.code)) {
                Settlement::Learned => return place.widen(),
                Settlement::Forgotten => {
                    place.widen();
                    return stats.was_forgotten();
                }
                Settlement::StillUnknown => {
                    // It keeps its place meanwhile, so that the client as a whole slows down.
                    sleep(self.rng.random_range(RESEND_PAUSE)).await;
                    place.narrow();
                }
            }
        }
    }
}

/// What the answer to a resend says of the request's outcome.
#[derive(Debug, PartialEq, Eq)]
enum Settlement {
    Learned,
    StillUnknown,
    /// No further resend can tell.
    Forgotten,
}

impl Settlement {
    fn of(answer: Result<&Reply, Code>) -> Self {
        let says = |code| answer.map_or_else(|it| it == code, |reply| has_write_with(code, reply));
        match (says(Code::Unknown), says(Code::TooOld)) {
            (true, _) => Self::StillUnknown,
            (false, true) => Self::Forgotten,
            (false, false) => Self::Learned,
        }
    }
}

fn has_write_with(code: Code, reply: &Reply) -> bool {
    let Reply::Writes(results) = reply else { return false };
    results.iter().any(|result| result.as_ref().is_err_and(|error| error.code == code))
}

#[cfg(test)]
mod tests {
    use meridian_model::api::Error;

    use super::*;

    #[test]
    fn a_resend_that_is_too_old_has_not_learned_its_outcome() {
        assert_eq!(Settlement::of(Err(Code::TooOld)), Settlement::Forgotten);
        let beside_an_ack =
            |code| Settlement::of(Ok(&Reply::Writes(vec![Ok(None), Err(Error::new(code, "why"))])));
        assert_eq!(beside_an_ack(Code::TooOld), Settlement::Forgotten);
        assert_eq!(beside_an_ack(Code::Unknown), Settlement::StillUnknown);
        assert_eq!(beside_an_ack(Code::Overloaded), Settlement::Learned);
    }
}
