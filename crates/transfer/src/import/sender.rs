//! Writes one partition's batches, each only after the last is acked. No write is made twice.
//!
//! A batch's ids and stamp are saved before it is sent. So what a killed run had in flight is a
//! resend to the run that goes on from it. If the cluster has forgotten those ids they can no longer
//! run, and the stream says which of them did. Only the others are sent again, under new ids.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use itertools::Itertools;
use meridian_client::{Client, Error};
use meridian_model::api::{self, Ack, Call, Code, IdempotencyKey, PlainWrite, Reply};
use meridian_model::{Edit, Key, Outcome, RequestId, Stamp, Transaction, WriteIntent, WriteTarget};
use rand::distr::{Alphanumeric, SampleString};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::batches::Batch;
use super::checkpoint::{Attempt, Checkpoint, RESTART_ADVICE};
use crate::Observer;

/// The pause before another try, if no refusal suggests one.
const RETRY_WAIT: Duration = Duration::from_millis(250);
/// With the rest of a client's name, it is short enough to be stored without an allocation.
const NAME_CHARS: usize = 16;

pub(super) struct Sender {
    pub client: Client,
    /// What an earlier run had in flight, and a client of the region that it went to.
    pub unsettled: Option<(Attempt, Client)>,
    pub partition: usize,
    pub checkpoint: Arc<Checkpoint>,
    pub observer: Arc<dyn Observer>,
}

impl Sender {
    pub(super) async fn run(mut self, mut batches: mpsc::Receiver<Batch>) -> Result<()> {
        let (mut name, mut acked) = (new_name(), self.checkpoint.progress().acked[self.partition]);
        while let Some(batch) = batches.recv().await {
            let (first, mut made) = (acked + 1, Vec::new());
            if let Some((attempt, there)) = self.unsettled.take() {
                // Every region remembers a transaction's id.
                let client = if batch.size.needs_transaction { &self.client } else { &there };
                made = self.settle(client, &batch, first, attempt, true).await.with_context(|| format!(
                    "the rows that an earlier run had in flight must be settled first, in its region \
                     ({RESTART_ADVICE})"))?;
                client.bookmark().iter().try_for_each(|it| self.client.join_bookmark(it))?;
            }
            made = made.into_iter().merge(batch.withheld.iter().copied()).dedup().collect();
            let mut recent = self.client.last_stamp();
            while made.len() < batch.writes.len() {
                let stamp = match recent.take() {
                    Some(stamp) => stamp,
                    None => self.new_stamp().await?,
                };
                let attempt = Attempt { name: name.clone(), stamp, made };
                self.checkpoint.note_attempt(self.partition, Some(attempt.clone()));
                self.checkpoint.save().await?;
                made = self.settle(&self.client, &batch, first, attempt, false).await?;
                if made.len() < batch.writes.len() {
                    name = new_name();
                    sleep(RETRY_WAIT).await;
                }
            }
            acked += batch.writes.len() as u64;
            let bookmark = self.client.bookmark().expect("it has had an answer");
            self.checkpoint.note_ack(self.partition, acked, &bookmark);
            self.observer.advance(batch.rows);
            if batches.is_empty() {
                self.checkpoint.save().await?;
            }
        }
        Ok(())
    }

    /// Sends an attempt until each of its writes has been made, or never can be. Gives the places of
    /// all the batch's writes that are now made. `first` is the batch's lowest sequence.
    async fn settle(
        &self,
        client: &Client,
        batch: &Batch,
        first: u64,
        attempt: Attempt,
        mut may_have_run: bool,
    ) -> Result<Vec<usize>> {
        let (places, writes): (Vec<_>, Vec<_>) = writes_left(batch, first, &attempt).unzip();
        let call = match batch.size.needs_transaction {
            true => transaction(&writes),
            false => Call::Writes { writes, ack: Ack::Global },
        };
        // One for each write, or one for the whole transaction.
        let mut is_made = vec![false; if batch.size.needs_transaction { 1 } else { places.len() }];
        while is_made.contains(&false) {
            let mut request = client.prepare(call.clone());
            if may_have_run {
                // The time matters only to a request with no stamp.
                request = request.first_sent_at(UNIX_EPOCH);
            }
            let results = match client.send(&mut request).await.map(|it| it.reply) {
                Ok(Reply::Writes(results)) => results.into_iter().map(|it| it.map(drop)).collect(),
                Ok(Reply::Transact(Outcome::Committed { .. })) => vec![Ok(())],
                Ok(Reply::Transact(Outcome::Expired { .. })) => break,
                Ok(other) => bail!("the gateway gave an unexpected reply: {other:?}"),
                Err(error) => vec![Err(error); is_made.len()],
            };
            let mut errors = Vec::new();
            for (is_made, result) in is_made.iter_mut().zip(results) {
                *is_made |= result.is_ok();
                errors.extend(result.err());
            }
            let unknown = errors.iter().find(|error| error.code == Code::Unknown);
            match unknown.or(errors.iter().find(|error| error.code != Code::TooOld)) {
                // An import takes only spare capacity, so it waits for that however long it takes.
                Some(error) if error.code == Code::Overloaded => wait_out(error).await,
                Some(error) if error.code == Code::Unknown && !may_have_run => may_have_run = true,
                Some(error) => {
                    if !may_have_run && attempt.made.is_empty() && !is_made.contains(&true) {
                        // With nothing to settle, the next run may use any region or token.
                        self.checkpoint.note_attempt(self.partition, None);
                        self.checkpoint.save().await?;
                    }
                    bail!("{error}")
                }
                None if may_have_run && is_made.contains(&false) => {
                    let found = client.find_in_stream(&request).await.context(
                        "the cluster has forgotten the ids of some rows, and the stream, which says \
                         whether they were written, cannot be read",
                    )?;
                    is_made.iter_mut().zip(found).for_each(|(it, at)| *it |= at.is_some());
                    break;
                }
                None => break,
            }
        }
        let is_missing = |nth: usize| !is_made[if batch.size.needs_transaction { 0 } else { nth }];
        let all = 0..batch.writes.len();
        Ok(all.filter(|place| !places.binary_search(place).is_ok_and(is_missing)).collect())
    }

    async fn new_stamp(&self) -> Result<Stamp> {
        loop {
            match self.client.call(Call::Stamp).await {
                Err(Error::Failed(error)) if error.code == Code::Overloaded => {
                    wait_out(&error).await
                }
                answer => return answer?.stamp.context("the gateway gave no stamp"),
            }
        }
    }
}

/// An attempt's writes, with their places in the batch.
///
/// The cluster forgets a client's lowest sequences first. So one entity's writes get falling ones:
/// in a resend, none can then run while an earlier one is too old to.
fn writes_left(
    batch: &Batch,
    first: u64,
    Attempt { name, stamp, made }: &Attempt,
) -> impl Iterator<Item = (usize, PlainWrite)> {
    let left = batch.writes.iter().enumerate().filter(|it| made.binary_search(&it.0).is_err());
    let mut sequences = left.clone().map(|(_, write)| &write.entity).zip(first..).into_group_map();
    left.map(move |(place, write)| {
        let sequence = sequences.get_mut(&write.entity).and_then(Vec::pop).expect("each has one");
        let id = RequestId { client: name.clone(), sequence };
        let key = IdempotencyKey { stamp: Some(*stamp), ..IdempotencyKey::new(id, first) };
        (place, PlainWrite { idempotency_key: Some(key), ..write.clone() })
    })
}

fn new_name() -> Key {
    format!("import-{}", Alphanumeric.sample_string(&mut rand::rng(), NAME_CHARS)).into()
}

/// It has the id of its first write. It reads nothing, so it cannot be rejected.
fn transaction(writes: &[PlainWrite]) -> Call {
    let intents = writes.iter().map(|PlainWrite { entity, changes, .. }| {
        let edits = changes.iter().map(|(name, value)| {
            (name.into(), value.map_or(Edit::Remove, |value| Edit::Set(value.to_owned())))
        });
        WriteIntent {
            target: WriteTarget::Key(entity.clone()),
            remove: false,
            edits: edits.collect(),
            set_as_of: changes.as_of(),
            erase: None,
        }
    });
    let transaction = Transaction { writes: intents.collect(), ..Transaction::default() };
    Call::Transact { idempotency_key: writes[0].idempotency_key.clone(), transaction }
}

async fn wait_out(refusal: &api::Error) {
    sleep(refusal.retry_after.unwrap_or(RETRY_WAIT)).await;
}
