//! A depot and a few dispatchers in each region, so that the demo has something to watch.
//!
//! They keep to the upper half of each kind of entity, and leave the rest for people to play with.
//! Their errors are ignored, since somebody may be injecting faults.

use std::sync::Arc;
use std::time::Duration;

use meridian_client::{Client, Config, Error, update};
use meridian_freight::{EntityKind, Freight};
use meridian_model::api::{Ack, Call, Code};
use meridian_model::durations::Scaled;
use meridian_model::{Cluster, Key};
use tokio::time::sleep;

const WRITE_PAUSE: Duration = Duration::from_millis(300);
const REPORT_PAUSE: Duration = Duration::from_millis(100);
const DISPATCH_PAUSE: Duration = Duration::from_secs(1);
const CONTENDER_PAUSE: Duration = Duration::from_millis(150);
/// Trackers follow this many shipments, so that those have a history to show.
const TRACKED: u64 = 30;
/// All regions want this many containers at once, so that some transactions collide.
const CONTESTED: u64 = 3;

pub fn start(cluster: &Cluster, freight: &Arc<Freight>) {
    for region in cluster.regions() {
        let client =
            |label| Client::new(Config::for_cluster(cluster, region).home_only().label(label));
        tokio::spawn(depot(client("depot"), Arc::clone(freight)));
        tokio::spawn(tracker(client("tracker"), Arc::clone(freight)));
        tokio::spawn(dispatcher(client("dispatcher"), Arc::clone(freight)));
        tokio::spawn(contender(client("contender"), Arc::clone(freight)));
    }
}

async fn depot(client: Client, freight: Arc<Freight>) {
    loop {
        let _ = write(&client, &freight, pick(&freight, EntityKind::Shipment), Ack::Global).await;
        sleep(WRITE_PAUSE).await;
    }
}

/// It asks only for regional acks, so it goes on in a region that is cut off, and builds a backlog.
async fn tracker(client: Client, freight: Arc<Freight>) {
    loop {
        let shipment = pick_among(&freight, EntityKind::Shipment, TRACKED);
        let written = write(&client, &freight, shipment, Ack::Regional).await;
        // Its last acks were lost with its region.
        if written.is_err_and(|error| error.code() == Some(Code::Invalid)) {
            client.forget_bookmark();
        }
        sleep(REPORT_PAUSE).await;
    }
}

async fn dispatcher(client: Client, freight: Arc<Freight>) {
    loop {
        let container = pick(&freight, EntityKind::Container);
        let _ = reassign(&client, container, pick(&freight, EntityKind::Slot)).await;
        sleep(DISPATCH_PAUSE).await;
    }
}

async fn contender(client: Client, freight: Arc<Freight>) {
    loop {
        let container = pick_among(&freight, EntityKind::Container, CONTESTED);
        let _ = reassign(&client, container, pick(&freight, EntityKind::Slot)).await;
        sleep(CONTENDER_PAUSE.scaled(rand::random())).await;
    }
}

async fn write(client: &Client, freight: &Freight, entity: Key, ack: Ack) -> Result<(), Error> {
    let changes = freight.update(EntityKind::Shipment, 2, &mut rand::rng());
    client.call(Call::Write { idempotency_key: None, entity, changes, ack }).await.map(drop)
}

/// Moves a container to a slot, if that is free.
async fn reassign(client: &Client, container: Key, slot: Key) -> Result<(), Error> {
    let moved = client.transact(async move |attempt| {
        if attempt.get(slot.clone(), "holder").await?.is_none() {
            let old = attempt.get(container.clone(), "slot").await?;
            if let Some(old) = old.as_ref().and_then(|old| old.as_str()) {
                attempt.write(update(old).unset("holder"));
            }
            attempt.write(update(slot.clone()).set("holder", container.as_str()));
            attempt.write(update(container.clone()).set("slot", slot.as_str()));
        }
        Ok(())
    });
    moved.await.map(drop)
}

fn pick(freight: &Freight, kind: EntityKind) -> Key {
    pick_among(freight, kind, freight.count(kind) / 2)
}

/// One of the first `few` in the upper half.
fn pick_among(freight: &Freight, kind: EntityKind, few: u64) -> Key {
    kind.numbered(freight.count(kind) / 2 + rand::random_range(0..few)).key()
}
