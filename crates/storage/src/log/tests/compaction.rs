//! Records that stay at the front of the log must not keep the dead files behind them.

use super::*;
use crate::space::size_of_folder;

const DISK_BYTES: u64 = 64 << 20;
const RECORD_BYTES: usize = 64 << 10;
const PINNED: TapeId = TAPES[2];

/// Appends `pinned` records that stay, and then the disk's size of others that do not.
/// Returns the most that the log's folder has held, and what was written in all.
fn turn_over(pinned: u64, free: u64) -> (u64, u64) {
    let (dir, space) = (tempfile::tempdir().unwrap(), SpaceMonitor::fixed(DISK_BYTES, free));
    let (reader, writer) = LogReader::open(real(dir.path()), &space).unwrap();
    let (tape, mut model) = (TapeId::Folds, ReferenceLog::default());
    let backlog = (1..=pinned).map(|at| vec![append(PINNED, at, 1, at as u8, RECORD_BYTES)]);
    let passing = (1..=DISK_BYTES / RECORD_BYTES as u64).map(|at| {
        let trim = DiskChange::Trim { tape, through: Index(at.saturating_sub(8)) };
        vec![append(tape, at, 1, 0, RECORD_BYTES), trim]
    });
    let writes = Vec::from_iter(backlog.chain(passing));
    writes.iter().flatten().for_each(|change| model.apply(change.clone()));

    // Each write is sent as the last is reported, so the writer is never idle.
    let (sender, queue) = tokio::sync::mpsc::channel(1);
    sender.try_send((Vec::new(), Some(SyncId(0)))).unwrap();
    let (sender, most) = (RefCell::new(Some(sender)), Cell::new(0));
    let report = |synced: Result<SyncId, RoleFailure>| {
        let SyncId(done) = synced.unwrap();
        most.set(size_of_folder(dir.path()).max(most.get()));
        if let Some((open, changes)) = sender.take().zip(writes.get(done as usize)) {
            open.try_send((changes.clone(), Some(SyncId(done + 1)))).unwrap();
            sender.replace(Some(open));
        }
    };
    let metrics = DiskMetrics::default();
    write(writer, queue, &metrics, report).unwrap();
    assert_eq!(model.read_back(&reader).unwrap(), model);
    assert_eq!(model.read_back(&open(dir.path()).0).unwrap(), model);
    (most.get(), metrics.written_bytes.get())
}

/// A cut-off region's own backlog, while the other regions' are merged and trimmed.
#[test]
fn a_backlog_at_the_front_does_not_fill_the_disk() {
    let (most, _) = turn_over(DISK_BYTES / 3 / RECORD_BYTES as u64, DISK_BYTES / 8);
    assert!(most < DISK_BYTES * 2 / 3, "the log took {most} bytes");
}

/// The last batch of a region that has gone is neither folded nor trimmed until it returns.
#[test]
fn one_record_at_the_front_keeps_few_files_and_costs_little() {
    let (most, written) = turn_over(1, DISK_BYTES);
    assert!(most < DISK_BYTES / 8, "the log took {most} bytes");
    assert!(written < DISK_BYTES * 11 / 10, "{written} bytes were written");
}

/// The stores fill most of a disk, and what is left is still several times the log's size.
#[test]
fn a_small_log_is_not_copied_again_and_again_on_a_disk_that_is_mostly_full() {
    let (_, written) = turn_over(DISK_BYTES / 32 / RECORD_BYTES as u64, DISK_BYTES / 4 - 1);
    assert!(written < DISK_BYTES * 3 / 2, "{written} bytes were written");
}

#[test]
fn records_are_not_moved_without_room_for_them() {
    for (free, is_moved) in [(8 * RECORD_BYTES, true), (RECORD_BYTES, false)] {
        let (dir, space) =
            (tempfile::tempdir().unwrap(), SpaceMonitor::fixed(4 << 20, free as u64));
        let (_, mut writer) = LogReader::open(real(dir.path()), &space).unwrap();
        writer.stage(append(PINNED, 1, 2, 7, RECORD_BYTES));
        fill_six_files(&mut writer, RECORD_BYTES);
        writer.commit().unwrap();
        assert_eq!(writer.carry_records_forward().unwrap() > 0, is_moved);
    }
}

#[test]
fn a_record_can_be_read_while_it_is_moved() {
    let (dir, space) = (tempfile::tempdir().unwrap(), SpaceMonitor::fixed(1 << 20, 0));
    let (reader, mut writer) = LogReader::open(real(dir.path()), &space).unwrap();
    writer.stage(append(PINNED, 1, 1, 7, 100));
    writer.commit().unwrap();
    let (sender, queue) = tokio::sync::mpsc::channel(1);
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| write(writer, queue, &DiskMetrics::default(), |_| ()));
        scope.spawn(move || {
            for at in 1..=200 {
                let trim = DiskChange::Trim { tape: TapeId::Folds, through: Index(at) };
                let changes = vec![append(TapeId::Folds, at, 1, 0, RECORD_BYTES), trim];
                sender.blocking_send((changes, None)).unwrap();
            }
        });
        while !writing.is_finished() {
            assert_eq!(reader.read(PINNED, Index(1)..=Index(1), 0).unwrap()[0].term, 7);
        }
    });
}

/// A copy gets a new checksum, which would hide the damage for ever.
#[test]
fn a_damaged_record_is_not_moved_and_its_file_is_kept() {
    for at in (0..3 * RECORD_BYTES).step_by(RECORD_BYTES / 4) {
        let (dir, space) = (tempfile::tempdir().unwrap(), SpaceMonitor::fixed(4 << 20, 1 << 19));
        let (reader, mut writer) = LogReader::open(real(dir.path()), &space).unwrap();
        writer.stage(append(PINNED, 1, 3, 7, RECORD_BYTES));
        fill_six_files(&mut writer, RECORD_BYTES);
        writer.commit().unwrap();
        let path = reader.dir.path_of(reader.index().oldest_record().unwrap());
        let damaged = flip(&std::fs::read(&path).unwrap(), WRITES_AT as usize + at);
        std::fs::write(&path, &damaged).unwrap();

        let (sender, queue) = tokio::sync::mpsc::channel(1);
        sender.try_send((Vec::new(), None)).unwrap();
        drop(sender);
        let is_reported = Cell::new(false);
        let report = |it| is_reported.set(matches!(it, Err(RoleFailure::Damaged(_))));
        write(writer, queue, &DiskMetrics::default(), report).unwrap();
        assert!(is_reported.get() && std::fs::read(&path).unwrap() == damaged);
        let reopened = LogReader::open(real(dir.path()), &space);
        assert!(matches!(reopened, Err(RoleFailure::Damaged(_))));
    }
}
