//! A [`Tape`], which is partly in memory and partly on a disk, against a plain list.

use bytes::Bytes;
use meridian_model::{FoldNumber, Index, Lane, LogHistory, Peer, Position, Region, Timeline};
use meridian_protocol::Agreement;
use meridian_protocol::disk::RecoveredDisk;
use meridian_protocol::records::{LogHash, Watermark};
use meridian_replication::{RecordSource, Tape};
use proptest::prelude::*;

use super::disk::{TAPE, TestDisk, TestImage};

#[derive(Clone, Debug)]
enum TapeAction {
    /// Records of these sizes.
    Extend(Vec<usize>),
    /// This many records, or all of them.
    Trim(u64),
    /// To this far after the base, which may be before or after the head.
    Rebase(u64),
    Checkpoint,
    Sync,
    /// The tape hears of the last sync, and may have changed since.
    Notice,
    Crash,
}

#[derive(Clone, Default)]
struct ReferenceTape {
    base: Index,
    records: Vec<Bytes>,
    checkpoint: Option<(Index, Bytes)>,
}

impl ReferenceTape {
    fn head(&self) -> Index {
        self.base + self.records.len() as u64
    }

    fn assert_matches(&self, tape: &Tape) {
        assert_eq!((tape.base(), tape.head()), (self.base, self.head()));
        assert_eq!(tape.checkpoint(), self.checkpoint.as_ref());
        let mut committed = tape.committed();
        assert_eq!((committed.get(self.base), committed.get(self.head().next())), (None, None));
        let reader = Peer::Hub { region: Region(0), lane: Lane(0) };
        for skipped in 0..self.records.len() {
            let (after, rest) = (self.base + skipped as u64, &self.records[skipped..]);
            assert_eq!(committed.get(after.next()).as_ref(), rest.first());
            assert_eq!(committed.between(after, self.head()).collect::<Vec<_>>(), rest);
            let chunk = committed.read_for(reader, after.next(), 400);
            assert!(!chunk.is_empty() && rest.starts_with(&chunk));
            assert!(chunk.len() == 1 || chunk.iter().map(Bytes::len).sum::<usize>() <= 400);
        }
    }
}

fn action() -> impl Strategy<Value = TapeAction> {
    prop_oneof![
        6 => prop::collection::vec(0..500usize, 0..5).prop_map(TapeAction::Extend),
        2 => (0..8u64).prop_map(TapeAction::Trim),
        1 => (0..12u64).prop_map(TapeAction::Rebase),
        1 => Just(TapeAction::Checkpoint),
        3 => Just(TapeAction::Sync),
        3 => Just(TapeAction::Notice),
        1 => Just(TapeAction::Crash),
    ]
}

proptest! {
    #[test]
    fn a_tape_reads_as_a_list_does(
        actions in prop::collection::vec(action(), 0..60),
        tail_limit in 0..2_000usize,
    ) {
        let mut disk = TestDisk::with_image(TestImage::default());
        let mut tape = Tape::open(TAPE, &disk.recover(), tail_limit);
        let (mut reference, mut durable) = (ReferenceTape::default(), ReferenceTape::default());
        let (mut unnoticed, mut is_clean) = (None, true);
        for (mark, action) in (0u8..).zip(actions) {
            is_clean = match action {
                TapeAction::Sync | TapeAction::Crash => true,
                TapeAction::Notice => is_clean,
                _ => false,
            };
            match action {
                TapeAction::Extend(sizes) => {
                    let records = sizes.iter().map(|size| Bytes::from(vec![mark; *size]));
                    tape.extend(records.clone(), &mut disk.queue);
                    reference.records.extend(records);
                }
                TapeAction::Trim(count) => {
                    tape.trim(reference.base + count, &mut disk.queue);
                    let count = reference.records.len().min(count as usize);
                    reference.base += reference.records.drain(..count).count() as u64;
                }
                TapeAction::Rebase(skip) => {
                    reference = ReferenceTape { base: reference.base + skip, records: Vec::new(), ..reference };
                    tape.rebase(reference.base, 0, None, &mut disk.queue);
                }
                TapeAction::Checkpoint => {
                    reference.checkpoint = Some((reference.head(), vec![mark].into()));
                    tape.set_checkpoint(reference.head(), vec![mark].into(), &mut disk.queue);
                }
                TapeAction::Sync => {
                    unnoticed = disk.sync().or(unnoticed);
                    durable = reference.clone();
                }
                TapeAction::Notice => {
                    unnoticed.take().into_iter().for_each(|sync| tape.on_synced(sync));
                    prop_assert!(!is_clean || tape.synced() == reference.head());
                }
                TapeAction::Crash => {
                    disk = TestDisk::with_image(disk.image());
                    tape = Tape::open(TAPE, &disk.recover(), tail_limit);
                    (reference, unnoticed) = (durable.clone(), None);
                }
            }
            reference.assert_matches(&tape);
            prop_assert!(tape.synced() <= durable.head(), "it claims what a crash would lose");
        }
    }
}

#[test]
fn a_store_that_is_midway_is_compared_by_the_point_that_it_is_replaying_towards() {
    let end = |position, timeline| {
        let hash = LogHash { timeline: Timeline(timeline), value: 99, log: None };
        Watermark { fold: FoldNumber(5), position: Position(position), hash }
    };
    let mut history = LogHistory::default();
    [end(10, 7), end(20, 8)].into_iter().for_each(|it| history.push(it.point()));
    let tape = Tape::open(TAPE, &RecoveredDisk::empty(), usize::MAX);
    let compare =
        |end| tape.committed().compare_with(&history, Watermark::midway(Position(3), end));
    assert_eq!(
        [end(15, 8), end(15, 7), end(21, 8)].map(compare),
        [Agreement::Trimmed, Agreement::Different, Agreement::Ahead]
    );
}
