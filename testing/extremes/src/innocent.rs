//! The clients that must not notice. There are three at every gateway, each on keys of its own.
//!
//! They send every call once. Any error, any wrong answer and any long wait is a breach.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use meridian_client::{update, when};
use meridian_model::api::{Ack, At, Call, Reply, Request, Stamp};
use meridian_model::query::{Filter, Search};
use meridian_model::{
    Bookmark, Key, Outcome, Position, Read, RequestId, Selection, Transaction, Value, limits,
};
use tokio::time::{sleep, timeout};

use crate::subjects::plain_write;
use crate::wire::{ANSWERED, Endpoint, Manner, Session, Spelling};

/// Promise 23.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// All that their token may read and write.
pub(crate) const PREFIX: &str = "innocent/";
const PAUSE: Duration = Duration::from_millis(20);

/// What the clients have seen.
#[derive(Default)]
pub(crate) struct Record {
    head: AtomicU64,
    /// For each client, when the last round that it finished began.
    rounds: Mutex<Vec<Option<Instant>>>,
    longest_wait: Mutex<Duration>,
    breach: Mutex<Option<Breach>>,
    is_stopping: AtomicBool,
}

pub(crate) struct Breach {
    pub error: anyhow::Error,
    /// When the call was sent.
    pub since: Instant,
}

impl Record {
    pub(crate) fn head(&self) -> Position {
        Position(self.head.load(Relaxed))
    }

    pub(crate) fn take_breach(&self) -> Option<Breach> {
        self.breach.lock().unwrap().take()
    }

    /// Since this was last asked.
    pub(crate) fn take_longest_wait(&self) -> Duration {
        std::mem::take(&mut self.longest_wait.lock().unwrap())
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
pub(crate) struct Innocents {
    pub record: Arc<Record>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Clone, Copy)]
enum Habit {
    Writes { note_bytes: usize },
    Transacts,
    Arrives,
}

impl Innocents {
    /// Those of a later `generation` have other keys and names.
    pub(crate) fn start(
        gateways: &[Endpoint],
        generation: usize,
        note_bytes: usize,
    ) -> Result<Self> {
        let habits = [Habit::Writes { note_bytes }, Habit::Transacts, Habit::Arrives];
        let all: Vec<_> =
            gateways.iter().flat_map(|to| habits.map(|it| (to.clone(), it))).collect();
        let record = Arc::new(Record { rounds: vec![None; all.len()].into(), ..Record::default() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let shared = Arc::clone(&record);
        let thread = std::thread::spawn(move || {
            let clients = all.into_iter().enumerate().map(|(number, (to, habit))| {
                let name = format!("g{generation}c{number}");
                Client::new(name, to, &shared).work(number, habit)
            });
            *shared.breach.lock().unwrap() = runtime.block_on(try_join_all(clients)).err();
        });
        Ok(Self { record, thread: Some(thread) })
    }
}

impl Drop for Innocents {
    fn drop(&mut self) {
        self.record.is_stopping.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

struct Client<'a> {
    name: String,
    entity: Key,
    to: Endpoint,
    record: &'a Record,
    session: Option<Session>,
    bookmark: Option<Bookmark>,
    sequence: u64,
    sent_at: Instant,
}

impl<'a> Client<'a> {
    fn new(name: String, to: Endpoint, record: &'a Record) -> Self {
        let (entity, sent_at) = (format!("{PREFIX}{name}").into(), Instant::now());
        Self { name, entity, to, record, session: None, bookmark: None, sequence: 0, sent_at }
    }

    async fn work(mut self, number: usize, habit: Habit) -> Result<(), Breach> {
        for round in (0..).take_while(|_| !self.record.is_stopping.load(Relaxed)) {
            let began = Instant::now();
            let done = match habit {
                Habit::Writes { note_bytes } => self.write_and_find(round, note_bytes).await,
                Habit::Transacts => self.count(round).await,
                Habit::Arrives => self.arrive(round).await,
            };
            let who = || format!("an innocent client at {}", self.to.name);
            done.with_context(who).map_err(|error| Breach { error, since: self.sent_at })?;
            self.record.rounds.lock().unwrap()[number] = Some(began);
            sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Writes, and looks for that write in each of the four stores.
    async fn write_and_find(&mut self, round: i64, note_bytes: usize) -> Result<()> {
        let (entity, word) = (self.entity.clone(), format!("{}r{round}", self.name));
        let note = Value::from(word.repeat(note_bytes / word.len()));
        let changes =
            [("description".into(), Some((&*word).into())), ("note".into(), Some(note.clone()))];
        let position = self.write(plain_write(entity.clone(), &changes)).await?;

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

        let filter = Filter { entity: Some(entity), ..Filter::default() };
        let call = Call::Events { filter, after: Some(position.previous()), limit: 10 };
        let events = self.call("watch", call).await?;
        let is_seen = matches!(&events, Reply::Events { entries, .. }
            if entries.iter().map(|entry| entry.position).eq([position]));
        ensure!(is_seen, "its watch for its write at {position} gave {events:?}");
        Ok(())
    }

    /// Adds one to a counter, by reading and then committing. Now and then it first overtakes its
    /// own read, which only a screen can tell the judge.
    async fn count(&mut self, round: i64) -> Result<()> {
        let (position, found) = self.read("count").await?;
        let expected = (round > 0).then_some(Value::Integer(round));
        ensure!(found == expected, "its counter was {found:?} after {round} increments");
        let (entity, next) = (self.entity.clone(), Value::Integer(round + 1));
        let overtaken_at = match round % 4 {
            3 => Some(
                self.write(plain_write(entity.clone(), &[("count".into(), Some(next.clone()))]))
                    .await?,
            ),
            _ => None,
        };
        let transaction = Transaction {
            reads: vec![Read {
                entity: entity.clone(),
                attributes: Selection::only(["count"]),
                position,
            }],
            conditions: Vec::from_iter(
                (round % 2 == 1).then(|| when(&*entity, "lock").is_absent()),
            ),
            writes: vec![update(entity).set("count", next).into()],
            ..Transaction::default()
        };
        let stamp = self.stamp();
        match (self.call("transaction", Call::Transact { stamp, transaction }).await?, overtaken_at)
        {
            (Reply::Transact(Outcome::Committed { .. }), None) => Ok(()),
            (Reply::Transact(Outcome::Rejected { conflicts, .. }), Some(at))
                if conflicts.iter().map(|conflict| conflict.overtaken_at).eq([at]) =>
            {
                Ok(())
            }
            (reply, _) => bail!("its transaction, overtaken at {overtaken_at:?}, got {reply:?}"),
        }
    }

    /// A new connection for each call, in each spelling; with a name never seen before, or none.
    async fn arrive(&mut self, round: i64) -> Result<()> {
        let (round, entity) = (round as usize, self.entity.clone());
        let id = RequestId { client: format!("{}r{round}", self.name).into(), sequence: 1 };
        let stamp = (round % 3 != 0).then_some(Stamp::new(id, 0));
        let call = if (round / Spelling::ALL.len()).is_multiple_of(2) {
            Call::Write {
                stamp,
                entity,
                changes: [("a", None)].into_iter().collect(),
                ack: Ack::Global,
            }
        } else {
            let writes = vec![update(entity).set("a", 1).into()];
            Call::Transact { stamp, transaction: Transaction { writes, ..Transaction::default() } }
        };
        let (spelling, to) = (Spelling::ALL[round % Spelling::ALL.len()], self.to.clone());
        let encoded = spelling.encode(&[self.request(call)])?;
        let what = format!("first call, as {spelling:?},");
        self.sent_at = Instant::now();
        let endings = self.record.timed(&what, encoded.send(&to, Manner::Prompt)).await?;
        ensure!(endings == [ANSWERED], "its {what} was {}", endings[0]);
        Ok(())
    }

    async fn write(&mut self, mut call: Call) -> Result<Position> {
        if let Call::Write { stamp, .. } = &mut call {
            *stamp = self.stamp();
        }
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

    fn stamp(&mut self) -> Option<Stamp> {
        self.sequence += 1;
        let id = RequestId { client: (&*self.name).into(), sequence: self.sequence };
        Some(Stamp::new(id, self.sequence))
    }

    fn request(&self, call: Call) -> Request {
        Request { call, bookmark: self.bookmark.clone(), timeout: limits::DEFAULT_TIMEOUT }
    }

    async fn call(&mut self, what: &str, call: Call) -> Result<Reply> {
        self.sent_at = Instant::now();
        let request = self.request(call);
        let exchange = async {
            let session = match &mut self.session {
                Some(session) => session,
                none => none.insert(Session::open(&self.to).await?),
            };
            session.call(request).await
        };
        let answer = self.record.timed(what, exchange).await?;
        let response = answer.map_err(|error| anyhow!("its {what} was answered \"{error}\""))?;
        self.record.head.fetch_max(response.bookmark.position.0, Relaxed);
        self.bookmark = Some(response.bookmark);
        Ok(response.reply)
    }
}

impl Record {
    /// A wait that is too long is seen out, up to a point, since its length is a clue.
    async fn timed<T>(&self, what: &str, call: impl Future<Output = Result<T>>) -> Result<T> {
        let (sent_at, patience) = (Instant::now(), 3 * LONGEST_WAIT);
        let answer = timeout(patience, call).await;
        let answer = answer.map_err(|_| anyhow!("its {what} waited more than {patience:?}"))?;
        let wait = sent_at.elapsed();
        let mut longest = self.longest_wait.lock().unwrap();
        *longest = wait.max(*longest);
        ensure!(wait <= LONGEST_WAIT, "its {what} waited {wait:.2?}");
        answer.with_context(|| format!("its {what} failed"))
    }
}
