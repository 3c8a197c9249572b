//! Clients of the reference system, and a record of them that a test can tamper with.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::{io, thread};

use meridian_checker::{
    BreachKind, CheckReport, CheckResources, EntitySample, Exchange, Mesh, Setup, Spool, check,
};
use meridian_model::api::{Ack, At, Call, CallResponse, Code, Error, IdempotencyKey, Reply};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::*;

use crate::reference::{CLUSTER, Reference};

#[derive(Clone)]
pub(crate) struct Op {
    pub client: u8,
    pub region: Region,
    pub sent: u64,
    pub call: Call,
    pub bookmark: Bookmark,
    pub result: Result<CallResponse, Error>,
    pub closing: bool,
}

impl Op {
    pub(crate) fn exchange(&self) -> Exchange<'_> {
        Exchange {
            client: self.client.into(),
            region: self.region,
            sent: Instant::from_micros(self.sent),
            answered: Instant::from_micros(self.sent + 5),
            call: &self.call,
            bookmark: Some(&self.bookmark),
            result: self.result.as_ref(),
            closing: self.closing,
        }
    }

    /// Every send of one id comes from one machine.
    fn machine(&self, machines: usize) -> usize {
        match &self.call {
            Call::Write { idempotency_key: Some(key), .. }
            | Call::Transact { idempotency_key: Some(key), .. } => {
                key.id.sequence as usize % machines
            }
            _ => usize::from(self.client) % machines,
        }
    }

    pub(crate) fn response(&mut self) -> &mut CallResponse {
        self.result.as_mut().expect("it was answered")
    }

    pub(crate) fn reply(&mut self) -> &mut Reply {
        &mut self.response().reply
    }
}

/// Shipments 0 to 5, containers 0 to 2 in the slots of their numbers, and free slots 3 to 5.
/// Client `n` of six lives in region `n % 3`.
pub(crate) struct CheckerWorld {
    pub system: Reference,
    pub ops: Vec<Op>,
    pub bookmarks: Vec<Bookmark>,
    pub exclusive: Vec<Name>,
    pub destroyed: Vec<Region>,
    pub sample: EntitySample,
    imported: Vec<(Key, Changes)>,
    sequence: u64,
}

impl CheckerWorld {
    pub(crate) fn new() -> Self {
        let mut imported = Vec::new();
        for n in 0..6 {
            let text = ["Frozen fish", "fresh FISH, café"][n % 2];
            let changes = strings(&[("description", text), ("status", "new")]);
            imported.push((format!("shipment/{n}").into(), changes));
        }
        for n in 0..3 {
            let (container, slot) = (format!("container/{n}"), format!("slot/{n}"));
            imported.push((container.as_str().into(), strings(&[("slot", &slot)])));
            imported.push((slot.into(), strings(&[("holder", &container)])));
        }
        imported.sort_by(|a: &(Key, _), b| a.0.cmp(&b.0));
        let mut world = Self {
            system: Reference::new(&imported),
            ops: Vec::new(),
            bookmarks: vec![blank(); 6],
            exclusive: vec!["slot".into(), "holder".into()],
            destroyed: Vec::new(),
            sample: EntitySample::ALL,
            imported,
            sequence: 0,
        };
        world.send(0, Call::Import { recipe: String::new() });
        world
    }

    pub(crate) fn idempotency_key(&mut self) -> Option<IdempotencyKey> {
        self.sequence += 1;
        let id = RequestId { client: "depot".into(), sequence: self.sequence };
        Some(IdempotencyKey::new(id, 0))
    }

    /// Records a send that the system never saw.
    pub(crate) fn fail(&mut self, client: u8, call: Call, code: Code) -> &mut Op {
        self.ops.push_mut(Op {
            client,
            region: Region(client % 3),
            sent: self.ops.len() as u64 * 10,
            call,
            bookmark: self.bookmarks[usize::from(client)].clone(),
            result: Err(Error::new(code, "")),
            closing: false,
        })
    }

    pub(crate) fn send(&mut self, client: u8, call: Call) -> &mut Op {
        let bookmark = &self.bookmarks[usize::from(client)];
        let response = self.system.call(Region(client % 3), &call, bookmark);
        self.fail(client, call, Code::Unknown);
        self.bookmarks[usize::from(client)] = response.bookmark.clone();
        self.last().result = Ok(response);
        self.last()
    }

    /// The system runs it, but the client is told `code`.
    pub(crate) fn send_lost(&mut self, client: u8, call: Call, code: Code) {
        self.system.call(Region(client % 3), &call, &self.bookmarks[usize::from(client)]);
        self.fail(client, call, code);
    }

    pub(crate) fn last(&mut self) -> &mut Op {
        self.ops.last_mut().unwrap()
    }

    pub(crate) fn set_status(&mut self, shipment: u8, status: &str, ack: Ack) -> Call {
        let (entity, changes) =
            (format!("shipment/{shipment}").into(), strings(&[("status", status)]));
        Call::Write { idempotency_key: self.idempotency_key(), entity, changes, ack }
    }

    pub(crate) fn write(&mut self, client: u8, shipment: u8, status: &str, ack: Ack) -> &mut Op {
        let call = self.set_status(shipment, status, ack);
        self.send(client, call)
    }

    /// Moves a container to a slot that it saw free at `seen`, or else that is free at the commit.
    pub(crate) fn reassign(&mut self, container: u8, slot: u8, seen: Option<Position>) -> Call {
        let (container, slot) = (format!("container/{container}"), format!("slot/{slot}"));
        let intent = |target, name: &str, edit| WriteIntent {
            target,
            remove: false,
            edits: vec![(name.into(), edit)],
            set_as_of: None,
            erase: None,
        };
        let attributes = Selection::only(["holder"]);
        let read = seen.map(|position| Read { entity: (&slot).into(), attributes, position });
        let free = Condition::Test(Field::new(&slot, "holder"), Test::Absent);
        let transaction = Transaction {
            reads: read.into_iter().collect(),
            conditions: seen.is_none().then_some(free).into_iter().collect(),
            writes: vec![
                intent(WriteTarget::From(Field::new(&container, "slot")), "holder", Edit::Remove),
                intent(WriteTarget::Key((&slot).into()), "holder", Edit::Set((&*container).into())),
                intent(WriteTarget::Key(container.into()), "slot", Edit::Set(slot.into())),
            ],
            ..Default::default()
        };
        Call::Transact { idempotency_key: self.idempotency_key(), transaction }
    }

    pub(crate) fn transact(&mut self, container: u8, slot: u8, seen: Option<Position>) -> &mut Op {
        let call = self.reassign(container, slot, seen);
        self.send(0, call)
    }

    pub(crate) fn read(&mut self, client: u8, key: &str, at: At) -> &mut Op {
        self.send(client, Call::Read { entities: vec![(key.into(), Selection::All)], at })
    }

    /// Follows the pages of a search or a history to the end, or for `pages`.
    pub(crate) fn follow(&mut self, client: u8, mut call: Call, pages: usize) -> &mut Op {
        for _ in 0..pages {
            let next = match self.send(client, call.clone()).reply() {
                Reply::Search { next_page, .. } | Reply::History { next_page, .. } => next_page,
                _ => break,
            };
            match &mut call {
                Call::Search { page, .. } | Call::History { page, .. } if next.is_some() => {
                    page.clone_from(next)
                }
                _ => break,
            }
        }
        self.last()
    }

    pub(crate) fn search(&mut self, status: &str, text: &str, limit: u32) -> &mut Op {
        let search = query(("status", status), text);
        self.follow(1, Call::Search { search, limit, page: None, at: At::Latest }, 99)
    }

    pub(crate) fn history(&mut self, key: &str, limit: u32) -> &mut Op {
        self.follow(1, Call::History { entity: key.into(), limit, page: None, at: At::Latest }, 99)
    }

    /// The whole log so far, as one delivery.
    pub(crate) fn watch(&mut self) -> &mut Vec<meridian_model::query::ChangeEvent> {
        let call = Call::Events {
            filter: KeyFilter::default(),
            after: Some(Position(0)),
            limit: 999,
            options: Default::default(),
        };
        let Reply::Events { entries, .. } = self.send(2, call).reply() else { unreachable!() };
        entries
    }

    pub(crate) fn merge(&mut self) {
        (0..3).for_each(|region| self.system.merge(Region(region), BlockNumber(u64::MAX)));
    }

    /// Merges every backlog, and scans the final state.
    pub(crate) fn close(&mut self) {
        self.merge();
        let (mut after, at) = (None, At::Exactly(self.system.head()));
        loop {
            let op = self.send(5, scan(after, 5, at));
            op.closing = true;
            let Reply::Scan { entities, more: true, .. } = op.reply() else { return };
            after = entities.last().map(|(key, _)| key.clone());
        }
    }

    pub(crate) fn check(&self, spool: &Path, mesh: &Mesh, parts: u16) -> io::Result<CheckReport> {
        let Self { imported, exclusive, destroyed, sample, .. } = self;
        let setup = Setup {
            cluster: CLUSTER,
            imported,
            attributes: &Attributes::freight(),
            exclusive,
            destroyed,
            sample: *sample,
            entity_bytes: 1_000,
        };
        let (folder, partitions) = (spool.parent().unwrap(), Some(parts));
        let room = CheckResources { folder, threads: 2, consumes_spool: true, partitions };
        check(spool, &setup, mesh, &room)
    }

    /// In one partition, which has everything at hand.
    pub(crate) fn report(&self) -> CheckReport {
        self.report_on(1, 1)
    }

    pub(crate) fn report_on(&self, machines: usize, partitions: u16) -> CheckReport {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let work = |mesh: io::Result<Mesh>| {
            let (mesh, folder) = (mesh.unwrap(), tempfile::tempdir().unwrap());
            let own = self.ops.iter().filter(|op| op.machine(machines) == mesh.number());
            self.check(&spool(folder.path(), self.sample, own), &mesh, partitions).unwrap()
        };
        thread::scope(|scope| {
            let join = |_| scope.spawn(|| work(Mesh::join(&address)));
            let others: Vec<_> = (1..machines).map(join).collect();
            let report = work(Mesh::lead(&listener, machines));
            for other in others {
                assert_eq!(other.join().unwrap().to_string(), report.to_string());
            }
            report
        })
    }

    /// Requires exactly these kinds of breach from one partition. Several must believe a subscriber
    /// about `from`, so without one they may say that they could not check it. They must then, with
    /// one.
    #[track_caller]
    pub(crate) fn shows(&mut self, kinds: &[BreachKind]) -> CheckReport {
        let (report, mut split) = (self.report(), self.report_on(1, 5));
        assert_eq!(report.breach_counts.keys().copied().collect::<Vec<_>>(), kinds, "{report}");
        let is_watched = self.ops.iter().any(|op| matches!(op.call, Call::Events { .. }));
        let was_missed = split.breaches.is_empty() && !kinds.is_empty();
        if was_missed && !is_watched && split.unchecked.total() > 0 {
            let bookmarks = self.bookmarks.clone();
            self.watch();
            split = self.report_on(1, 5);
            self.ops.pop();
            self.bookmarks = bookmarks;
            assert!(kinds.iter().all(|it| split.breach_counts.contains_key(it)), "split: {split}");
        }
        assert_eq!(split.breaches.is_empty(), kinds.is_empty(), "split: {split}");
        report
    }
}

pub(crate) fn spool<'a>(
    folder: &Path,
    sample: EntitySample,
    ops: impl IntoIterator<Item = &'a Op>,
) -> PathBuf {
    let path = folder.join("record");
    let spool = Spool::create(&path, sample).unwrap();
    let mut recorders = [spool.recorder(), spool.recorder()];
    ops.into_iter().for_each(|op| recorders[usize::from(op.client % 2)].exchange(&op.exchange()));
    drop(recorders);
    spool.finish().unwrap();
    path
}

pub(crate) fn scan(after: Option<Key>, limit: u32, at: At) -> Call {
    Call::Scan {
        filter: KeyFilter::default(),
        after,
        after_attribute: None,
        limit,
        at,
        for_watch: false,
        marks: false,
    }
}

pub(crate) fn query((name, value): (&str, &str), text: &str) -> Search {
    Search { equals: vec![(name.into(), value.into())], text: text.into(), ..Search::default() }
}

pub(crate) fn blank() -> Bookmark {
    Bookmark::at(CLUSTER, Position::ZERO)
}

pub(crate) fn strings(pairs: &[(&str, &str)]) -> Changes {
    pairs.iter().map(|(name, text)| (name, Some(ValueRef::String(text)))).collect()
}
