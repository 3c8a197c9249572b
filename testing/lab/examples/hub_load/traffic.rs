//! Stands in for one region's gateways, with the transactions and plain writes of `peak.toml`.

use std::sync::Arc;
use std::time::Duration;

use meridian_freight::{EntityKind, Zipfian};
use meridian_model::api::{Ack, IdempotencyKey};
use meridian_model::{
    Cluster, Edit, Epoch, Instant, Key, Lane, Outcome, Peer, Read, Region, RequestId, Selection,
    Transaction, ValueRef, WriteIntent, WriteTarget,
};
use meridian_protocol::records::{BatchedWrite, Command, Proposal, ReplyTo};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{CertifierProgress, CorrelationId, Input, LeaderHint, Message, Submission};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::{Network, STEP};

const SHIPMENTS: u64 = 420_000_000;
const CONTAINERS: u64 = 20_000_000;
const HOT_SHARE: f64 = 0.05;
/// A third of the peak's, whatever the rate of transactions.
const WRITES_PER_S: u64 = 83_000;

pub(crate) struct Traffic {
    cluster: Arc<Cluster>,
    region: Region,
    rng: Pcg64Mcg,
    hot_containers: Zipfian,
    written_shipments: Zipfian,
    per_s: u64,
    clients: u64,
    sent: u64,
    stripe_leaders: Vec<Option<LeaderHint>>,
    progress: CertifierProgress,
    next_heartbeat: Instant,
    pub verdicts: u64,
    pub commits: u64,
}

impl Traffic {
    pub(crate) fn new(cluster: Arc<Cluster>, region: Region, per_s: u64, clients: u64) -> Self {
        Self {
            cluster,
            region,
            rng: Pcg64Mcg::seed_from_u64(region.0.into()),
            hot_containers: Zipfian::new(10_000, 0.99).expect("it has some"),
            written_shipments: Zipfian::new(SHIPMENTS, 0.9).expect("it has some"),
            per_s,
            clients,
            sent: 0,
            stripe_leaders: Vec::new(),
            progress: CertifierProgress::default(),
            next_heartbeat: Instant::ZERO,
            verdicts: 0,
            commits: 0,
        }
    }

    pub(crate) fn turn(&mut self, now: Instant, is_on: bool, network: &mut Network) {
        let (region, lane) = (self.region, Lane(0));
        let (me, hub) = (Peer::Gateway { region, number: 0 }, Peer::Hub { region, lane });
        network.take(now, me).for_each(|input| self.receive(input));
        if now >= self.next_heartbeat {
            self.next_heartbeat = now + HEARTBEAT;
            network.send(now, me, hub, &Message::Subscribe);
        }
        if !is_on {
            return;
        }
        let due = |per_s: u64| 0..per_s * STEP.as_millis() as u64 / 1_000;
        let proposals = due(self.per_s).map(|_| Submission::Proposal(self.proposal().into()));
        network.send(now, me, hub, &Message::Submit(Epoch(0), proposals.collect()));
        let mut writes = vec![Vec::new(); self.stripe_leaders.len()];
        for _ in due(WRITES_PER_S) {
            let (correlation_id, update) = self.update();
            let stripe = self.cluster.stripe_of(&update.entity);
            writes[stripe.index()].push((correlation_id, Ack::Global, update));
        }
        for (stripe, writes) in self.cluster.stripes().zip(writes) {
            let term = self.stripe_leaders[stripe.index()].expect("it is founded").term;
            let append = Message::Append { epoch: Epoch(0), term, writes };
            network.send(now, me, Peer::Stripe { region, stripe, lane }, &append);
        }
    }

    fn receive(&mut self, input: Input) {
        match input {
            Input::Message { message: Message::RegionMetadata(region_metadata), .. } => {
                self.stripe_leaders = region_metadata.stripes;
            }
            Input::Message { message: Message::Progress(progress), .. } => {
                for (_, verdict) in &progress.verdicts {
                    self.verdicts += 1;
                    self.commits += u64::from(verdict.as_ref().is_ok_and(Outcome::is_committed));
                }
                self.progress = progress;
            }
            _ => {}
        }
    }

    /// A client has one request in flight, or few.
    fn idempotency_key(&mut self) -> (CorrelationId, IdempotencyKey) {
        self.sent += 1;
        let client = self.rng.random_range(0..self.clients);
        let client = format!("{}-{client:014}", self.region).into();
        (
            CorrelationId(self.sent),
            IdempotencyKey::new(RequestId { client, sequence: self.sent }, self.sent),
        )
    }

    fn update(&mut self) -> (CorrelationId, BatchedWrite) {
        let entity =
            EntityKind::Shipment.numbered(self.written_shipments.draw(&mut self.rng)).key();
        let changes = [("status", Some(ValueRef::String("loaded")))].into_iter().collect();
        let (correlation_id, idempotency_key) = self.idempotency_key();
        (correlation_id, BatchedWrite { idempotency_key, entity, changes })
    }

    fn proposal(&mut self) -> Proposal {
        let ((correlation_id, idempotency_key), transaction) =
            (self.idempotency_key(), self.reassign());
        Proposal {
            caller: ReplyTo { gateway: 0, correlation_id, turn_claim: None },
            idempotency_key,
            deadline: self.progress.time + Duration::from_secs(5),
            budget: Proposal::budget_for(self.cluster.attributes(), &transaction, None),
            command: Command::Transact { transaction, pre_read: None },
        }
    }

    /// Moves a container from one slot to another, and puts up to two shipments on a truck.
    fn reassign(&mut self) -> Transaction {
        let rng = &mut self.rng;
        let container = match rng.random_bool(HOT_SHARE) {
            true => self.hot_containers.draw(rng),
            false => rng.random_range(0..CONTAINERS),
        };
        let container = EntityKind::Container.numbered(container).key();
        let [old, new] =
            [(); 2].map(|()| EntityKind::Slot.numbered(rng.random_range(0..16 * CONTAINERS)));
        let position = self.progress.head.position;
        let read = |entity, name| Read { entity, attributes: Selection::only([name]), position };
        let write = |entity: Key, name: &str, edit| WriteIntent {
            target: WriteTarget::Key(entity),
            remove: false,
            edits: vec![(name.into(), edit)],
        };
        let mut reads = vec![read(container.clone(), "slot"), read(new.key(), "holder")];
        let mut writes = vec![
            write(old.key(), "holder", Edit::Remove),
            write(new.key(), "holder", Edit::Set(container.clone().into())),
            write(container, "slot", Edit::Set(new.key().into())),
        ];
        for _ in 0..rng.random_range(0..=2) {
            let shipment = EntityKind::Shipment.numbered(rng.random_range(0..SHIPMENTS)).key();
            reads.push(read(shipment.clone(), "status"));
            writes.push(write(shipment, "truck", Edit::Set("truck/12345".into())));
        }
        Transaction { reads, writes, ..Transaction::default() }
    }
}
