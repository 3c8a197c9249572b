//! The last pass: reads back the final state, and has the stores compare their digests.
//!
//! It checks nothing itself. Its answers go into the record, for the checker.

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_checker::EntitySample;
use meridian_freight::EntityKind;
use meridian_model::api::{At, Call, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{Buckets, Position, Selection, limits};

use super::caller::RecordingClient;
use super::load::SharedStats;
use super::team::Team;
use super::workload::RunPlan;

/// Roughly the most that one read brings back.
const BATCH_BYTES: usize = 512 << 10;
const READS_AT_ONCE: usize = 12;

/// A position behind everything that has been acked and merged.
pub(crate) async fn position(caller: &RecordingClient) -> Result<Position> {
    let entities = vec![(EntityKind::Container.numbered(0).key(), Selection::All)];
    match caller.ask(Call::Read { entities, at: At::Latest }).await? {
        Reply::Read { position, .. } => Ok(position),
        reply => bail!("a read was answered with {reply:?}"),
    }
}

/// Of the sample: this machine's part of the containers and slots, and every shipment that it sent
/// a write. Its regions take turns.
pub(crate) async fn read_back(
    plan: &RunPlan,
    stats: &SharedStats,
    team: &Team,
    sample: EntitySample,
    callers: &[RecordingClient],
    position: Position,
) -> Result<()> {
    let data = &plan.workload.data;
    let entity_bytes = usize::from(data.attributes).max(4) * data.value_bytes.1 as usize;
    let batch = (BATCH_BYTES / entity_bytes).clamp(1, limits::ENTITIES);
    let at = At::Exactly(position);
    let keys = stats.touched().map(|n| (EntityKind::Shipment.numbered(n).key(), Selection::All));
    let keys = keys.filter(|(key, _)| sample.holds(key));
    let shipments = (stream::iter(keys).chunks(batch).zip(stream::iter(callers.iter().cycle())))
        .map(|(entities, caller)| caller.read_back(Call::Read { entities, at }))
        .buffer_unordered(READS_AT_ONCE)
        .err_into()
        .try_for_each(|_| async { Ok(()) });
    let (number, machines) = (team.mesh.number(), team.mesh.machines());
    let scan_own = async |kind| {
        for buckets in sample.ranges(machines as u16).into_iter().skip(number).step_by(machines) {
            scan(kind, buckets, callers, at).await?;
        }
        anyhow::Ok(())
    };
    let [containers, slots] = [EntityKind::Container, EntityKind::Slot].map(&scan_own);
    tokio::try_join!(shipments, containers, slots).context("reading back the final state")?;
    Ok(())
}

async fn scan(
    kind: EntityKind,
    buckets: Buckets,
    callers: &[RecordingClient],
    at: At,
) -> Result<()> {
    let filter = KeyFilter { prefix: kind.prefix().into(), buckets, entity: None };
    let mut after = None;
    for caller in callers.iter().cycle() {
        let (filter, limit) = (filter.clone(), limits::PAGE);
        let call = Call::Scan {
            filter,
            after,
            after_attribute: None,
            limit,
            at,
            for_watch: false,
            marks: false,
        };
        match caller.read_back(call).await? {
            Reply::Scan { mut entities, more: true, partial: false, .. }
                if !entities.is_empty() =>
            {
                after = entities.pop().map(|(key, _)| key);
            }
            Reply::Scan { more: false, .. } => break,
            reply => bail!("a scan was answered with {reply:?}"),
        }
    }
    Ok(())
}

pub(crate) async fn verify(caller: &RecordingClient) -> Result<()> {
    let mut resume = None;
    loop {
        let deadline = std::time::Instant::now() + limits::TIMEOUT;
        let mut request = caller.prepare(Call::Verify { resume }, deadline);
        match caller.send(&mut request).await.context("verify")?.reply {
            Reply::Verifying { resume: next, .. } => resume = Some(next),
            _ => return Ok(()),
        }
    }
}
