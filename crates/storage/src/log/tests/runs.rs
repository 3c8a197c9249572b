//! The index stays small however many records there are, and still finds each of them.

use super::super::index::{LogIndex, MOST_RUNS};
use super::super::item::{ItemHeader, ItemLocation};
use super::*;
use crate::volume::sim_volume::SimVolume;

/// A region that is cut off for days, with each batch in a write of its own.
#[test]
fn the_index_of_a_long_trickle_stays_within_its_memory() {
    const RECORDS: u64 = 3 << 20;
    const IN_A_FILE: u64 = 1 << 11;
    let mut index = LogIndex::default();
    let location = |at: u64| {
        let offset = WRITES_AT + (at % IN_A_FILE) as u32 * 8_000;
        ItemLocation { file: 1 + at / IN_A_FILE, offset, length: 100 }
    };
    for at in 1..=RECORDS {
        let (tape, context) = (TAPES[2], Bytes::new());
        index
            .insert(&ItemHeader::Record { tape, index: Index(at), term: 1, context }, location(at));
    }
    assert!(index.runs() < MOST_RUNS / 3, "it has {} runs", index.runs());
    for at in (1..=RECORDS).step_by(101) {
        assert!(index.span_of(TAPES[2], Index(at)).unwrap().contains(location(at)));
    }
    index.insert(&ItemHeader::Trim { tape: TAPES[2], through: Index(RECORDS) }, location(0));
    assert_eq!((index.runs(), index.oldest_record()), (0, None));
}

/// Tapes are cut short, trimmed and cleared inside runs, and between the steps that move those. A
/// replaced record is still in the file, among the live ones, and must never be read or moved.
#[test]
fn any_range_is_read_back_while_runs_are_cut_and_moved() {
    let space = SpaceMonitor::fixed(256 << 10, 0);
    for seed in 0..20 {
        let (rng, mut model) = (&mut Pcg64Mcg::seed_from_u64(seed), ReferenceLog::default());
        let volume = Arc::new(SimVolume::new(Default::default(), None));
        for _restart in 0..10 {
            let dir = LogDirectory { volume: volume.clone(), path: "/log".into() };
            let (reader, mut writer) = LogReader::open(dir, &space).unwrap();
            assert_eq!(model.read_back(&reader).unwrap(), model);
            for _write in 0..40 {
                for _ in 0..rng.random_range(1..8) {
                    let change = any_change(&model, rng);
                    model.apply(change.clone());
                    writer.stage(change);
                }
                writer.commit().unwrap();
                finish_write(&mut writer, true, &DiskMetrics::default()).unwrap();
                if writer.carry_records_forward().unwrap() > 0 {
                    writer.commit().unwrap();
                }
                TAPES.iter().for_each(|tape| read_any_range(&model, &reader, *tape, rng));
            }
        }
    }
}

/// The last tape is seldom trimmed, and so is moved.
fn any_change(model: &ReferenceLog, rng: &mut Pcg64Mcg) -> DiskChange {
    let tape = TAPES[rng.random_range(0..TAPES.len())];
    let anywhere = rng.random_range(1..50);
    let (first, last) = model.span(tape).unwrap_or((anywhere, anywhere));
    let near_the_end = rng.random_range(first.max(last.saturating_sub(3))..=last);
    let (count, fill, bytes) = (rng.random_range(1..5), rng.random(), rng.random_range(0..200));
    match rng.random_range(0..100) {
        0 => DiskChange::Clear { tape },
        1..30 if tape != TAPES[2] => DiskChange::Trim { tape, through: Index(near_the_end) },
        1..10 => DiskChange::Trim { tape, through: Index(first) },
        30..50 => append(tape, near_the_end, count, fill, bytes),
        _ => append(tape, last + 1, count, fill, bytes),
    }
}

fn read_any_range(model: &ReferenceLog, reader: &LogReader, tape: TapeId, rng: &mut Pcg64Mcg) {
    let Some((base, head)) = model.span(tape) else { return };
    assert!(reader.read(tape, Index(base - 1)..=Index(head), 0).is_err(), "it was trimmed");
    let first = rng.random_range(base..=head);
    let (last, max_bytes) = (rng.random_range(first..=head), rng.random_range(0..6_000));
    let read = reader.read(tape, Index(first)..=Index(last), max_bytes).unwrap();
    let held = model.records.range((tape, Index(first))..=(tape, Index(last)));
    assert!(!read.is_empty() && read.iter().eq(held.map(|(_, it)| it).take(read.len())));
    assert!(read.len() == 1 || read.iter().map(|it| it.data.len()).sum::<usize>() <= max_bytes);
}
