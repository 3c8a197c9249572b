//! The clients that must not notice. There are three at every gateway, each on keys of its own.
//!
//! They send every call once. Any error, any wrong answer and any long wait is a breach.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use meridian_client::{update, when};
use meridian_model::api::{Ack, At, Call, CallRequest, IdempotencyKey, Reply};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::{
    Bookmark, Key, Name, Outcome, Position, Read, RequestId, Selection, Stamp, Transaction, Value,
    limits,
};
use tokio::time::{sleep, timeout};

use crate::subjects::changes;
use crate::wire::{ANSWERED, GatewayEndpoint, Pace, RawSession, Wire};

/// Promise 23.
pub(crate) const MAX_LATENCY: Duration = Duration::from_secs(1);
/// All that their token may read and write.
pub(crate) const PREFIX: &str = "bystander/";
const PAUSE: Duration = Duration::from_millis(20);

/// What the clients have seen.
#[derive(Default)]
pub(crate) struct BystanderRecord {
    head: AtomicU64,
    /// Of the latest answer from each gateway. A plain write's stamp must be from its own region.
    stamps: Mutex<BTreeMap<String, Stamp>>,
    /// For each client, when the last round that it finished began.
    rounds: Mutex<Vec<Option<Instant>>>,
    max_latency: Mutex<Duration>,
    breach: Mutex<Option<BystanderError>>,
    is_stopping: AtomicBool,
}

pub(crate) struct BystanderError {
    pub error: anyhow::Error,
    /// When the call was sent.
    pub since: Instant,
}

impl BystanderRecord {
    pub(crate) fn stamp(&self, of: &GatewayEndpoint) -> Option<Stamp> {
        self.stamps.lock().expect("nothing panics while it is held").get(&of.name).copied()
    }

    pub(crate) fn head(&self) -> Position {
        Position(self.head.load(Relaxed))
    }

    pub(crate) fn take_breach(&self) -> Option<BystanderError> {
        self.breach.lock().unwrap().take()
    }

    /// Since this was last asked.
    pub(crate) fn take_max_latency(&self) -> Duration {
        std::mem::take(&mut self.max_latency.lock().unwrap())
    }

    /// Waits until every client has done a whole round from now. By then all the stores have
    /// applied whatever was in the log.
    pub(crate) async fn next_round(&self) {
        let now = Some(Instant::now());
        while self.rounds.lock().unwrap().iter().any(|began| *began < now) {
            sleep(PAUSE).await;
        }
    }
}

/// They have a thread of their own, so that making extreme requests never delays them.
pub(crate) struct Bystanders {
    pub record: Arc<BystanderRecord>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Clone, Copy)]
enum Errand {
    Writes { note_bytes: usize },
    Transacts,
    Arrives,
}

impl Bystanders {
    /// Those of a later `generation` have other keys and names.
    pub(crate) fn start(
        gateways: &[GatewayEndpoint],
        generation: usize,
        note_bytes: usize,
    ) -> Result<Self> {
        let actions = [Errand::Writes { note_bytes }, Errand::Transacts, Errand::Arrives];
        let all: Vec<_> =
            gateways.iter().flat_map(|to| actions.map(|it| (to.clone(), it))).collect();
        let rounds = vec![None; all.len()].into();
        let record = Arc::new(BystanderRecord { rounds, ..BystanderRecord::default() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let shared = Arc::clone(&record);
        let thread = std::thread::spawn(move || {
            let clients = all.into_iter().enumerate().map(|(number, (to, action))| {
                let name = format!("g{generation}c{number}");
                Bystander::new(name, to, &shared).work(number, action)
            });
            *shared.breach.lock().unwrap() = runtime.block_on(try_join_all(clients)).err();
        });
        Ok(Self { record, thread: Some(thread) })
    }
}

impl Drop for Bystanders {
    fn drop(&mut self) {
        self.record.is_stopping.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

struct Bystander<'a> {
    name: String,
    entity: Key,
    to: GatewayEndpoint,
    record: &'a BystanderRecord,
    session: Option<RawSession>,
    bookmark: Option<Bookmark>,
    sequence: u64,
    sent_at: Instant,
}

impl<'a> Bystander<'a> {
    fn new(name: String, to: GatewayEndpoint, record: &'a BystanderRecord) -> Self {
        let (entity, sent_at) = (format!("{PREFIX}{name}").into(), Instant::now());
        Self { name, entity, to, record, session: None, bookmark: None, sequence: 0, sent_at }
    }

    async fn work(mut self, number: usize, action: Errand) -> Result<(), BystanderError> {
        for round in (0..).take_while(|_| !self.record.is_stopping.load(Relaxed)) {
            let began = Instant::now();
            let done = match action {
                Errand::Writes { note_bytes } => self.write_and_find(round, note_bytes).await,
                Errand::Transacts => self.count(round).await,
                Errand::Arrives => self.arrive(round).await,
            };
            let who = || format!("a bystander at {}", self.to.name);
            done.with_context(who)
                .map_err(|error| BystanderError { error, since: self.sent_at })?;
            self.record.rounds.lock().unwrap()[number] = Some(began);
            sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Writes, and looks for that write in each of the four stores.
    async fn write_and_find(&mut self, round: i64, note_bytes: usize) -> Result<()> {
        let (entity, word) = (self.entity.clone(), format!("{}r{round}", self.name));
        let note = Value::from(word.repeat(note_bytes / word.len()));
        let values =
            [("description".into(), Some((&*word).into())), ("note".into(), Some(note.clone()))];
        let position = self.write(&values).await?;

        let (_, found) = self.read("note").await?;
        ensure!(found == Some(note), "its read missed its write at {position}");

        let (search, at) = (Search { text: word, ..Search::default() }, At::Recent);
        let hits = self.call("search", Call::Search { search, limit: 10, page: None, at }).await?;
        let is_found =
            matches!(&hits, Reply::Search { entities, .. } if *entities == [entity.clone()]);
        ensure!(is_found, "its search for its write at {position} gave {hits:?}");

        let call = Call::History { entity: entity.clone(), limit: 1, page: None, at };
        let history = self.call("history", call).await?;
        let is_whole = matches!(&history, Reply::History { changes, next_page, .. }
            if changes.len() == 1 && next_page.is_some() == (round > 0));
        ensure!(is_whole, "its history after {} writes was {history:?}", round + 1);

        let filter = KeyFilter { entity: Some(entity), ..KeyFilter::default() };
        let call = Call::Events {
            filter,
            after: Some(position.previous()),
            limit: 10,
            options: Default::default(),
        };
        let events = self.call("watch", call).await?;
        let is_seen = matches!(&events, Reply::Events { entries, .. }
            if entries.iter().map(|entry| entry.position).eq([position]));
        ensure!(is_seen, "its watch for its write at {position} gave {events:?}");
        Ok(())
    }

    /// Adds one to a counter, by reading and then committing. Now and then it first overtakes its
    /// own read, which only a screen can tell the certifier.
    async fn count(&mut self, round: i64) -> Result<()> {
        let (position, found) = self.read("count").await?;
        let expected = (round > 0).then_some(Value::Integer(round));
        ensure!(found == expected, "its counter was {found:?} after {round} increments");
        let (entity, next) = (self.entity.clone(), Value::Integer(round + 1));
        let overtaken_at = match round % 4 {
            3 => Some(self.write(&[("count".into(), Some(next.clone()))]).await?),
            _ => None,
        };
        let attributes = Selection::only(["count"]);
        let unlocked = (round % 2 == 1).then(|| when(&*entity, "lock").is_absent());
        let transaction = Transaction {
            reads: vec![Read { entity: entity.clone(), attributes, position }],
            conditions: Vec::from_iter(unlocked),
            writes: vec![update(entity).set("count", next).into()],
            ..Transaction::default()
        };
        let call = Call::Transact { idempotency_key: self.idempotency_key(), transaction };
        match (self.call("transaction", call).await?, overtaken_at) {
            (Reply::Transact(Outcome::Committed { .. }), None) => Ok(()),
            (Reply::Transact(Outcome::Rejected { conflicts, .. }), Some(at))
                if conflicts.iter().map(|conflict| conflict.overtaken_at).eq([at]) =>
            {
                Ok(())
            }
            (reply, _) => bail!("its transaction, overtaken at {overtaken_at:?}, got {reply:?}"),
        }
    }

    /// A new connection for each call, in each wire protocol; with a name never seen before, or none.
    async fn arrive(&mut self, round: i64) -> Result<()> {
        let (round, entity) = (round as usize, self.entity.clone());
        let id = RequestId { client: format!("{}r{round}", self.name).into(), sequence: 1 };
        let idempotency_key = (round % 3 != 0).then_some(IdempotencyKey {
            stamp: self.record.stamp(&self.to),
            ..IdempotencyKey::new(id, 0)
        });
        let call = if (round / Wire::ALL.len()).is_multiple_of(2) {
            let changes = changes(&[("a".into(), None)]);
            Call::Write { idempotency_key, entity, changes, ack: Ack::Global }
        } else {
            let writes = vec![update(entity).set("a", 1).into()];
            let transaction = Transaction { writes, ..Transaction::default() };
            Call::Transact { idempotency_key, transaction }
        };
        let (protocol, to) = (Wire::ALL[round % Wire::ALL.len()], self.to.clone());
        let encoded = protocol.encode(&[self.request(call)])?;
        let what = format!("first call, as {protocol:?},");
        self.sent_at = Instant::now();
        let outcomes = self.record.timed(&what, encoded.send(&to, Pace::Prompt)).await?;
        ensure!(outcomes == [ANSWERED], "its {what} was {}", outcomes[0]);
        Ok(())
    }

    async fn write(&mut self, values: &[(Name, Option<Value>)]) -> Result<Position> {
        let (idempotency_key, entity) = (self.idempotency_key(), self.entity.clone());
        let call =
            Call::Write { idempotency_key, entity, changes: changes(values), ack: Ack::Global };
        match self.call("write", call).await? {
            Reply::Write { position: Some(position) } => Ok(position),
            reply => bail!("its write got {reply:?}"),
        }
    }

    async fn read(&mut self, attribute: &str) -> Result<(Position, Option<Value>)> {
        let entities = vec![(self.entity.clone(), Selection::All)];
        match self.call("read", Call::Read { entities, at: At::Recent }).await? {
            Reply::Read { position, entities } if entities.len() == 1 => {
                Ok((position, entities[0].1.value(attribute).cloned()))
            }
            reply => bail!("its read got {reply:?}"),
        }
    }

    fn idempotency_key(&mut self) -> Option<IdempotencyKey> {
        self.sequence += 1;
        let id = RequestId { client: (&*self.name).into(), sequence: self.sequence };
        Some(IdempotencyKey {
            stamp: self.record.stamp(&self.to),
            ..IdempotencyKey::new(id, self.sequence)
        })
    }

    fn request(&self, call: Call) -> CallRequest {
        CallRequest { call, bookmark: self.bookmark.clone(), timeout: limits::DEFAULT_TIMEOUT }
    }

    async fn call(&mut self, what: &str, call: Call) -> Result<Reply> {
        self.sent_at = Instant::now();
        let request = self.request(call);
        let exchange = async {
            let session = match &mut self.session {
                Some(session) => session,
                none => none.insert(RawSession::open(&self.to).await?),
            };
            session.call(request).await
        };
        let answer = self.record.timed(what, exchange).await?;
        let response = answer.map_err(|error| anyhow!("its {what} was answered \"{error}\""))?;
        self.record.head.fetch_max(response.bookmark.position.0, Relaxed);
        let stamp = response.stamp.map(|stamp| (self.to.name.clone(), stamp));
        self.record.stamps.lock().expect("nothing panics while it is held").extend(stamp);
        self.bookmark = Some(response.bookmark);
        Ok(response.reply)
    }
}

impl BystanderRecord {
    /// A wait that is too long is seen out, up to a point, since its length is a clue.
    async fn timed<T>(&self, what: &str, call: impl Future<Output = Result<T>>) -> Result<T> {
        let (sent_at, limit) = (Instant::now(), 3 * MAX_LATENCY);
        let answer = timeout(limit, call).await;
        let answer = answer.map_err(|_| anyhow!("its {what} waited more than {limit:?}"))?;
        let wait = sent_at.elapsed();
        let mut longest = self.max_latency.lock().unwrap();
        *longest = wait.max(*longest);
        ensure!(wait <= MAX_LATENCY, "its {what} waited {wait:.2?}");
        answer.with_context(|| format!("its {what} failed"))
    }
}
