//! Writes one partition's batches, each only after the last is acked.
//!
//! A write's id is its number in its partition. So what a killed run had in flight is a resend to
//! the run that goes on from it, and takes effect once while the cluster remembers the id. If it has
//! been forgotten, the write is made again, which leaves the same state.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use meridian_client::{Client, Error};
use meridian_model::api::{self, Ack, Call, Code, IdempotencyKey, PlainWrite, Reply};
use meridian_model::{Edit, Key, Outcome, RequestId, Transaction, WriteIntent, WriteTarget};
use tokio::sync::mpsc;

use super::batches::Batch;
use super::checkpoint::Checkpoint;
use crate::Observer;

/// The pause after the client has given up on an overload, if the refusal suggests none.
const RETRY_WAIT: Duration = Duration::from_millis(250);

pub(super) struct Sender {
    pub client: Client,
    pub partition: usize,
    pub checkpoint: Arc<Checkpoint>,
    pub observer: Arc<dyn Observer>,
}

impl Sender {
    pub(super) async fn run(self, mut batches: mpsc::Receiver<Batch>) -> Result<()> {
        let start = self.checkpoint.progress();
        let name = Key::from(format!("import-{}-{}", start.name, self.partition));
        let mut acked = start.acked[self.partition];
        while let Some(Batch { mut writes, size, rows }) = batches.recv().await {
            if self.client.last_stamp().is_none() {
                self.call(Call::Stamp).await?;
            }
            let (first, stamp) = (acked + 1, self.client.last_stamp());
            let mut keys = (first..).map(|sequence| {
                let id = RequestId { client: name.clone(), sequence };
                IdempotencyKey { stamp, ..IdempotencyKey::new(id, first) }
            });
            acked += writes.len() as u64;
            if size.needs_transaction {
                self.commit(keys.next(), &writes).await?;
            } else {
                writes.iter_mut().for_each(|write| write.idempotency_key = keys.next());
                self.write(writes).await?;
            }
            let bookmark = self.client.bookmark().expect("it has had an answer");
            self.checkpoint.record(self.partition, acked, &bookmark)?;
            self.observer.advance(rows);
        }
        Ok(())
    }

    async fn write(&self, mut writes: Vec<PlainWrite>) -> Result<()> {
        while !writes.is_empty() {
            let call = Call::Writes { writes: writes.clone(), ack: Ack::Global };
            let Reply::Writes(results) = self.call(call).await? else {
                bail!("the gateway gave the wrong kind of reply")
            };
            let (mut forgotten, mut overload) = (BTreeSet::new(), None);
            for (write, result) in std::mem::take(&mut writes).into_iter().zip(results) {
                if result.as_ref().is_err_and(|error| error.code == Code::TooOld) {
                    forgotten.insert(write.entity.clone());
                }
                match result {
                    // An entity's later writes are made again too, so that the last still wins.
                    _ if forgotten.contains(&write.entity) => {
                        writes.push(PlainWrite { idempotency_key: None, ..write });
                    }
                    Ok(_) => {}
                    Err(error) if error.code == Code::Overloaded => {
                        writes.push(write);
                        overload = Some(error);
                    }
                    Err(error) => bail!("{:?}: {error}", write.entity),
                }
            }
            if let Some(refusal) = overload {
                wait_out(&refusal).await;
            }
        }
        Ok(())
    }

    /// The transaction reads nothing, so it cannot be rejected.
    async fn commit(&self, mut key: Option<IdempotencyKey>, writes: &[PlainWrite]) -> Result<()> {
        let intents = writes.iter().map(|PlainWrite { entity, changes, .. }| {
            let edits = changes.iter().map(|(name, value)| {
                (name.into(), value.map_or(Edit::Remove, |value| Edit::Set(value.to_owned())))
            });
            WriteIntent {
                target: WriteTarget::Key(entity.clone()),
                remove: false,
                edits: edits.collect(),
            }
        });
        let transaction = Transaction { writes: intents.collect(), ..Transaction::default() };
        loop {
            let may_be_forgotten = key.is_some();
            let call =
                Call::Transact { idempotency_key: key.take(), transaction: transaction.clone() };
            match self.call(call).await {
                Ok(Reply::Transact(Outcome::Committed { .. })) => return Ok(()),
                Ok(Reply::Transact(Outcome::Expired { .. })) => {}
                Ok(other) => bail!("a transaction did not commit: {other:?}"),
                Err(error) if may_be_forgotten && error.code() == Some(Code::TooOld) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// An import takes only spare capacity, so it waits for that however long it takes.
    async fn call(&self, call: Call) -> Result<Reply, Error> {
        loop {
            match self.client.call(call.clone()).await {
                Err(Error::Failed(error)) if error.code == Code::Overloaded => {
                    wait_out(&error).await
                }
                answer => return answer.map(|response| response.reply),
            }
        }
    }
}

async fn wait_out(refusal: &api::Error) {
    tokio::time::sleep(refusal.retry_after.unwrap_or(RETRY_WAIT)).await;
}
