//! What each store makes of one small log. Most of that is laid out by hand.
//!
//! Each sample is also read back by a new store, which must then hold what the first one does.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use meridian_model::query::{Query, QueryAnswer};
use meridian_model::{
    Changes, Date, Entry, FoldNumber, Format, FormatRegistry, Key, LogTime, Mark, Position,
    Precedence, Region, RequestId, Shard, StoreKind, ValueRef, Write,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{Medium, MemoryDisk, Store, StoreSpec, Tuning};

use crate::public::{changes, cluster};

const ENTITIES: u64 = 24;
const FOLDS: u64 = 6;
const WRITES_PER_FOLD: u64 = 8;

pub(crate) fn describe(formats: &mut impl FormatRegistry) {
    for kind in [StoreKind::Kv, StoreKind::Index, StoreKind::Stream] {
        rows(formats, kind);
    }
    live_view(formats);
    archive(formats);
    tables(formats);
}

/// A checkpoint is a store's rows as they are, without the engine's tables around them.
fn rows(formats: &mut impl FormatRegistry, kind: StoreKind) {
    let [store, sibling] = [(); 2].map(|()| open(kind, Medium::Memory(&MemoryDisk::default())));
    fill(&*store);
    let mut checkpoint = store.checkpoint().unwrap().unwrap();
    loop {
        let chunk = checkpoint.next_chunk().unwrap();
        formats.sample(Format::Store(kind), &format!("chunk {}", chunk.number), &chunk.data);
        sibling.restore(&chunk).unwrap();
        if chunk.last {
            break assert_eq!(digest(&*sibling), digest(&*store));
        }
    }
}

/// The rows of an entity that has been split, and has then lost all its attributes but one.
fn live_view(formats: &mut impl FormatRegistry) {
    let tuning = Tuning { live_view_bytes: 1, ..Tuning::tiny() };
    let spec = StoreSpec::new(&cluster(), StoreKind::Kv, Shard(0), tuning);
    let store = meridian_stores::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
    let write = |nth, names: &[&str], value| {
        let changes = names.iter().map(|name| (name, value)).collect();
        let writes = [Write { entity: key(0), removed: false, changes }].into();
        Entry { writes, ..entry(Position(nth)) }
    };
    let value = Some(ValueRef::Bytes(&[7; 100]));
    let entries = vec![write(1, &["a", "b", "c"], value), write(2, &["a", "b"], None)];
    let batch = FeedBatch { through: Position(2), entries, ..FeedBatch::default() };
    store.apply(FoldNumber(1), &[batch]).unwrap();
    let mut checkpoint = store.checkpoint().unwrap().unwrap();
    loop {
        let chunk = checkpoint.next_chunk().unwrap();
        let name = format!("live view, chunk {}", chunk.number);
        formats.sample(Format::Store(StoreKind::Kv), &name, &chunk.data);
        if chunk.last {
            break;
        }
    }
}

fn archive(formats: &mut impl FormatRegistry) {
    let dir = tempfile::tempdir().unwrap();
    let open = || open(StoreKind::Archive, Medium::Folder(dir.path()));
    let written = digest(fill(&*open()));
    files(formats, Format::Store(StoreKind::Archive), dir.path(), "");
    assert_eq!(digest(&*open()), written);
}

/// One save of plain rows, versions and a deletion; and of rising rows, which are compressed.
fn tables(formats: &mut impl FormatRegistry) {
    let (dir, tuning) =
        (tempfile::tempdir().unwrap(), Tuning { append_only_from: b'r', ..Tuning::tiny() });
    let open = || Medium::Folder(dir.path()).engine(&tuning).unwrap();
    let engine = open();
    for nth in 0..20 {
        engine.put_version(&[b'k', nth / 2], Position(nth.into()), &[nth; 9]);
        engine.put(&[b'r', nth], &[nth; 90]);
    }
    engine.delete(b"gone");
    engine.seal(b"note");
    engine.save().unwrap();
    let written = Vec::from_iter(engine.snapshot());
    drop(engine);
    files(formats, Format::Tables, dir.path(), "");
    assert_eq!(Vec::from_iter(open().snapshot()), written);
}

fn files(formats: &mut impl FormatRegistry, format: Format, dir: &Path, prefix: &str) {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.collect::<BTreeSet<_>>() {
        let name = format!("{prefix}{}", path.file_name().unwrap().display());
        match fs::read(&path) {
            Ok(bytes) => formats.sample(format, &name, &bytes),
            Err(_) => files(formats, format, &path, &format!("{name}/")),
        }
    }
}

fn open(kind: StoreKind, medium: Medium<'_>) -> Arc<dyn Store> {
    meridian_stores::open(&StoreSpec::new(&cluster(), kind, Shard(0), Tuning::tiny()), medium)
        .unwrap()
}

/// An import, and then writes, rewrites and removals, most of which have marks, with a save after each fold.
fn fill(store: &dyn Store) -> &dyn Store {
    let dataset: BTreeMap<Key, Changes> =
        (0..ENTITIES).map(|nth| (key(nth), shipment(nth))).collect();
    store.import(&dataset, &AtomicU64::new(0)).unwrap();
    for fold in 0..FOLDS {
        let after = Position(fold * WRITES_PER_FOLD);
        let entries = (1..=WRITES_PER_FOLD).map(|nth| entry(after + nth)).collect();
        let (through, time) = (after + WRITES_PER_FOLD, LogTime::from_micros(fold * 600_000));
        let date = (fold > 0).then(|| Date::from_micros(1_800_000_000_000_000 + fold));
        let batch = FeedBatch { after, through, time, date, entries, ..FeedBatch::default() };
        store.apply(FoldNumber(fold + 1), &[batch]).unwrap();
        store.save().unwrap();
    }
    store
}

fn entry(position: Position) -> Entry {
    let Position(nth) = position;
    let changes = if nth % 5 == 0 { changes() } else { shipment(nth) };
    let mark = Mark::new(1_800_000_000_000_000 - nth).filter(|_| nth % 4 > 0);
    let precedence = if nth % 7 < 2 {
        Precedence::overriding(mark)
    } else {
        Precedence::from_fields(mark, None)
    };
    let changes = changes.with_precedence(precedence);
    let writes = vec![Write { entity: key(nth * nth % 29), removed: nth % 7 == 0, changes }];
    let id = (nth % 2 == 0).then(|| RequestId { client: "depot-17".into(), sequence: nth });
    Entry { position, origin: Region((nth % 3) as u8), id, writes: writes.into() }
}

fn key(nth: u64) -> Key {
    format!("shipment/{nth}").into()
}

fn shipment(nth: u64) -> Changes {
    let (status, description) =
        (["loaded", "held"][nth as usize % 2], format!("Frozen fish, lot {}", nth % 9));
    let values = [("status", status), ("description", &description)];
    values.map(|(name, text)| (name, Some(ValueRef::String(text)))).into_iter().collect()
}

fn digest(store: &dyn Store) -> QueryAnswer {
    store.answer(store.applied().position, &Query::digest(Position::ZERO)).unwrap()
}
