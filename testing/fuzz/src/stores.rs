//! What a store reads: its feed, a sibling's checkpoint, and its own files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use meridian_model::query::{KeyFilter, Query, QueryAnswer, Search};
use meridian_model::{
    FoldNumber, Format, Index, Peer, Position, Read, Selection, Shard, StoreKind, codec,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::FeedBatch;
use meridian_protocol::{Message, TapeMessage};
use meridian_stores::{
    AnswerError, Chunk, Medium, MemoryDisk, Store, StoreError, StoreSpec, Tuning,
};

use crate::recording::{Stimulus, recording};
use crate::{FuzzTarget, seal, unseal};

/// The input takes the place of the first record with entries, in each kind of store's feed.
pub(crate) const FEED: FuzzTarget = FuzzTarget {
    name: "feed",
    seeds: || {
        let first = feed().into_iter().find(|batch| !batch.entries.is_empty());
        let mut all = first.expect("something was written");
        let mut seeds = vec![codec::encode(&all).into()];
        for batch in feed().into_iter().filter(|batch| batch.after > Position::ZERO) {
            all.entries.extend(batch.entries);
            all.through = batch.through;
            seeds.push(codec::encode(&all).into());
        }
        seeds
    },
    run: |input| {
        let recording = recording();
        let stores = recording.histories.iter().filter(|(me, _)| matches!(me, Peer::Store { .. }));
        for (me, history) in stores {
            let mut messages = history.iter().enumerate();
            let (at, from) = (messages.find_map(|(at, (_, event))| match event {
                Stimulus::Message(from, Message::Tape(_, TapeMessage::Records { .. })) => {
                    Some((at, *from))
                }
                _ => None,
            }))
            .expect("it was fed");
            let records = TapeMessage::Records {
                first: Index(1),
                parent: None,
                records: vec![input.to_vec().into()],
            };
            let message = Message::Tape(TapeId::Feed, records);
            recording.replay(*me, at, vec![Stimulus::Message(from, message)]);
        }
        codec::decode::<FeedBatch>(input).is_ok()
    },
    rounds: 3_000,
};

/// The input is a kind of store, a chunk's number, and what to send in its place. A checkpoint is
/// a store's rows, so this reaches every row's decoder.
pub(crate) const CHECKPOINT: FuzzTarget = FuzzTarget {
    name: "checkpoint",
    seeds: || {
        let seeds = |(kind, original): (u8, &Original)| {
            let seed = |it: &Chunk| [&[kind, it.number as u8], unseal(&it.data)].concat();
            original.chunks.iter().map(seed).collect::<Vec<_>>()
        };
        (0..).zip(&*ORIGINALS).flat_map(seeds).collect()
    },
    run: |input| {
        let [kind, number, body @ ..] = input else { return false };
        let original = &ORIGINALS[usize::from(*kind) % ORIGINALS.len()];
        let mut chunks = original.chunks.clone();
        chunks[usize::from(*number) % original.chunks.len()].data =
            seal(Format::Store(original.kind), body).into();
        let store = open(original.kind, Medium::Memory(&MemoryDisk::default())).expect("it is new");
        let restored = chunks.iter().try_for_each(|chunk| store.restore(chunk));
        restored.inspect(|()| drop(exercise(&*store))).is_ok()
    },
    rounds: 30_000,
};

/// The input is a kind of store, a file's number, and what is found in that file. The store must
/// say that it is damaged, or give only right answers.
pub(crate) const FILE: FuzzTarget = FuzzTarget {
    name: "file",
    seeds: || {
        let seeds = |(kind, original): (u8, &Original)| {
            let files = (0..).zip(&original.files);
            files.map(|(nth, (_, bytes))| [&[kind, nth], &bytes[..]].concat()).collect::<Vec<_>>()
        };
        (0..).zip(&*ORIGINALS).flat_map(seeds).collect()
    },
    run: |input| {
        let [kind, nth, found @ ..] = input else { return false };
        let original = &ORIGINALS[usize::from(*kind) % ORIGINALS.len()];
        let dir = tempfile::tempdir().expect("there is a temporary folder");
        for (at, (name, bytes)) in original.files.iter().enumerate() {
            let (path, is_hit) =
                (dir.path().join(name), at == *nth as usize % original.files.len());
            fs::create_dir_all(path.with_file_name("")).expect("it can be written");
            fs::write(path, if is_hit { found } else { bytes }).expect("it can be written");
        }
        let checked = open(original.kind, Medium::Folder(dir.path())).and_then(|store| {
            for (answer, right) in answers(&*store).into_iter().zip(&original.answers) {
                match answer {
                    Err(AnswerError::Store(failure)) => return Err(failure),
                    answer => assert_eq!(answer, *right, "damage is never seen in an answer"),
                }
            }
            store.scrub(&mut |_| true)
        });
        assert!(matches!(checked, Ok(()) | Err(StoreError::Damaged(_))), "{checked:?}");
        true
    },
    rounds: 3_000,
};

/// One kind of store, after the recording's feed.
struct Original {
    kind: StoreKind,
    chunks: Vec<Chunk>,
    files: Vec<(PathBuf, Vec<u8>)>,
    answers: Vec<Result<QueryAnswer, AnswerError>>,
}

static ORIGINALS: LazyLock<[Original; 4]> =
    LazyLock::new(|| StoreKind::ALL.map(|kind| original(kind).expect("the store is undamaged")));

fn original(kind: StoreKind) -> Result<Original, StoreError> {
    let dir = tempfile::tempdir()?;
    let store = open(kind, Medium::Folder(dir.path()))?;
    store.apply(FoldNumber(1), &feed())?;
    store.save()?;
    let mut checkpoint = store.checkpoint()?.expect("it is not importing");
    let mut chunks = vec![checkpoint.next_chunk()?];
    while !chunks[chunks.len() - 1].last {
        chunks.push(checkpoint.next_chunk()?);
    }
    let answers = answers(&*store);
    drop((checkpoint, store));
    let mut files = Vec::new();
    read_files(dir.path(), Path::new(""), &mut files)?;
    files.sort();
    Ok(Original { kind, chunks, files, answers })
}

fn read_files(root: &Path, dir: &Path, files: &mut Vec<(PathBuf, Vec<u8>)>) -> std::io::Result<()> {
    for entry in fs::read_dir(root.join(dir))? {
        let name = dir.join(entry?.file_name());
        if root.join(&name).is_dir() {
            read_files(root, &name, files)?;
        } else {
            files.push((name.clone(), fs::read(root.join(name))?));
        }
    }
    Ok(())
}

fn open(kind: StoreKind, medium: Medium<'_>) -> Result<Arc<dyn Store>, StoreError> {
    let spec = StoreSpec::new(&recording().cluster, kind, Shard(0), Tuning::tiny());
    meridian_stores::open(&spec, medium)
}

/// The batches that had entries.
fn feed() -> Vec<FeedBatch> {
    let records = recording().records.iter().filter(|(tape, _)| *tape == TapeId::Feed);
    let batches = records.map(|(_, record)| codec::decode(record).expect("it was sent"));
    let mut batches: Vec<FeedBatch> =
        batches.filter(|it: &FeedBatch| it.after < it.through).collect();
    batches.sort_by_key(|batch| batch.after);
    batches
}

fn answers(store: &dyn Store) -> Vec<Result<QueryAnswer, AnswerError>> {
    let (filter, limit) = (KeyFilter::default, 10);
    let equals = vec![("status".into(), "new".into())];
    let search = Search { equals, text: "tin".into(), ..Default::default() };
    let queries = [
        Query::Get(vec![("a".into(), Selection::All), ("b".into(), Selection::only(["n"]))]),
        Query::Scan { filter: filter(), after: None, after_attribute: None, limit },
        Query::Search { search, after: None, limit },
        Query::History { entity: "a".into(), after: None, limit },
        Query::Events { filter: filter(), after: Position::ZERO, limit },
        Query::digest(Position::ZERO),
        Query::Conflicts(vec![Read {
            entity: "a".into(),
            attributes: Selection::All,
            position: Position(1),
        }]),
    ];
    let positions = [Position(2), store.applied().position];
    positions.iter().flat_map(|at| queries.iter().map(|query| store.answer(*at, query))).collect()
}

/// Reads everything, writes it all again further on, and saves that.
fn exercise(store: &dyn Store) -> Result<(), StoreError> {
    answers(store);
    for mut batch in feed() {
        let (applied, after) = (store.applied(), batch.after);
        let shifted = |position: Position| applied.position + position.distance_from(after);
        batch.entries.iter_mut().for_each(|it| it.position = shifted(it.position));
        (batch.after, batch.through) = (applied.position, shifted(batch.through));
        store.apply(applied.fold.next(), &[batch])?;
    }
    store.save()?;
    answers(store);
    Ok(())
}
