//! A PostgreSQL table that is kept in step with the global log.
//!
//! `entities` always holds exactly `S(P)`, where `P` is in the table `progress`. The replica is a
//! client and not a store, since a store follows one stripe and a transaction spans several.
//!
//! - All of its state is in the database. Each *step* changes rows and progress in one SQL
//!   transaction, on condition that the progress is what the step began from. So after any failure
//!   it reads the progress and goes on, and a second replica of the same table does no harm.
//! - An import is in no entry, and old entries are dropped. So it starts with a *copy* into a
//!   staging table, and makes another if it ever falls out of the stream.
//! - A large copy outlasts any one snapshot. Each page is therefore read at a newer position, and
//!   the log is replayed up to that before the next. Entries hold values and never sums, so
//!   replaying one over a page that already shows it does no harm.

#![allow(clippy::disallowed_methods, reason = "this crate does IO")]

mod database;
mod patch;

use std::convert::Infallible;
use std::time::Duration;

use meridian_api::watch::PACE;
use meridian_client::Client;
use meridian_model::api::{At, Call, Code, Reply};
use meridian_model::query::Filter;
use meridian_model::{ClusterId, Key, Position, limits};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::database::{Change, Database, Table};
use crate::patch::Patches;

/// The most entries or entities in one step.
const PAGE: u32 = limits::PAGE;
/// After a failure, and between looks at an empty log.
const PAUSE: Duration = Duration::from_millis(250);

pub struct Replica {
    pub client: Client,
    pub cluster: ClusterId,
    /// Only the keys that start like this are kept.
    pub prefix: Key,
    /// A connection string or URL.
    pub database: String,
    /// The SQL schema that holds the tables. It is created if need be.
    pub schema: String,
}

#[derive(Clone, Debug)]
struct Progress {
    /// Of `entities`. `None` until the first copy has ended.
    position: Option<Position>,
    copy: Option<Copying>,
}

/// Whenever `replayed` has reached `scanned`, the staging table is `S(replayed)` up to `last`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Copying {
    last: Option<Key>,
    is_whole: bool,
    /// The position of the latest page; 0 before the first.
    scanned: Position,
    replayed: Position,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    /// Start again from the saved progress.
    #[error("{0:#}")]
    Passing(anyhow::Error),
    /// It needs a person.
    #[error("{0:#}")]
    Lasting(anyhow::Error),
}

impl Replica {
    /// Waits out failures of the cluster and of the database for as long as they last. It returns
    /// only if trying again would be of no use.
    pub async fn run(&self) -> anyhow::Result<Infallible> {
        let mut told = String::new();
        loop {
            match self.session().await {
                Err(Failure::Lasting(error)) => return Err(error),
                Err(failure) if failure.to_string() == told => {}
                Err(failure) => {
                    told = failure.to_string();
                    tracing::warn!("{told}; trying again");
                }
            }
            sleep(PAUSE).await;
        }
    }

    async fn session(&self) -> Result<Infallible, Failure> {
        let (mut database, mut progress) = Database::open(self).await?;
        loop {
            let started = Instant::now();
            let is_following = progress.position.is_some() && progress.copy.is_none();
            let Some((change, next)) = self.step(&progress).await? else { continue };
            database.commit(&change, &next).await?;
            if let (Change::Publish, Some(position)) = (change, next.position) {
                tracing::info!("the copy is whole at position {position}; following the log");
            }
            progress = next;
            if is_following {
                sleep_until(started + PACE).await;
            }
        }
    }

    /// What to do next, and the progress once it is done. `None` if there is nothing yet.
    async fn step(&self, progress: &Progress) -> Result<Option<(Change, Progress)>, Failure> {
        let position = progress.position;
        let copying = |copy| Progress { position, copy: Some(copy) };
        let (table, after) = match (&progress.copy, position) {
            (None, Some(position)) => (Table::Entities, position),
            (None, None) => return Ok(Some((Change::Clear, copying(Copying::default())))),
            (Some(copy), _) if copy.replayed < copy.scanned => (Table::Staging, copy.replayed),
            (Some(copy), _) if copy.is_whole => {
                let published = Progress { position: Some(copy.replayed), copy: None };
                return Ok(Some((Change::Publish, published)));
            }
            (Some(copy), _) => {
                let page = self.scan(copy, position.unwrap_or_default()).await?;
                return Ok(page.map(|(change, copy)| (change, copying(copy))));
            }
        };
        let call = Call::Events { filter: self.filter(), after: Some(after), limit: PAGE };
        let (entries, through) = match self.client.call(call).await.map(|answer| answer.reply) {
            Ok(Reply::Events { through, .. }) if through <= after => return Ok(None),
            Ok(Reply::Events { entries, through }) => (entries, through),
            Err(error) if error.code() == Some(Code::TooOld) => {
                tracing::warn!("the stream no longer has position {after}; copying afresh");
                return Ok(Some((Change::Clear, copying(Copying::default()))));
            }
            other => return Err(failure(other.err())),
        };
        let next = match progress.copy.clone() {
            Some(copy) => copying(Copying { replayed: through, ..copy }),
            None => Progress { position: Some(through), copy: None },
        };
        Ok(Some((Change::Patch(table, Patches::of_entries(&entries)), next)))
    }

    /// The next page of a copy, from no earlier than the table that it will replace.
    async fn scan(
        &self,
        copy: &Copying,
        published: Position,
    ) -> Result<Option<(Change, Copying)>, Failure> {
        let (after, at) = (copy.last.clone(), At::AtLeast(copy.replayed.max(published)));
        let call = Call::Scan { filter: self.filter(), after, limit: PAGE, at };
        match self.client.call(call).await.map(|answer| answer.reply) {
            // An empty log may yet be given an import, which changes `S(0)`.
            Ok(Reply::Scan { position: Position::ZERO, .. }) => {
                sleep(PAUSE).await;
                Ok(None)
            }
            Ok(Reply::Scan { position, entities, more }) => {
                let is_first = copy.scanned == Position::ZERO;
                let next = Copying {
                    last: entities.last().map(|(key, _)| key).or(copy.last.as_ref()).cloned(),
                    is_whole: !more,
                    scanned: position,
                    replayed: if is_first { position } else { copy.replayed },
                };
                Ok(Some((Change::Patch(Table::Staging, Patches::of_page(&entities)), next)))
            }
            other => Err(failure(other.err())),
        }
    }

    fn filter(&self) -> Filter {
        Filter { prefix: self.prefix.clone(), ..Filter::default() }
    }
}

/// `None` stands for a reply of the wrong kind.
fn failure(error: Option<meridian_client::Error>) -> Failure {
    let Some(error) = error else {
        return Failure::Lasting(anyhow::anyhow!("the gateway gave the wrong kind of reply"));
    };
    match error.code() {
        Some(Code::Invalid | Code::Unauthenticated | Code::Forbidden) => {
            Failure::Lasting(error.into())
        }
        _ => Failure::Passing(error.into()),
    }
}
