//! A purge leaves no byte of what was trimmed before it, in a file of any kind.

use super::*;

const SECRET: u8 = 0xa7;
const THROUGH: Position = Position(5);

fn files_with_the_secret(dir: &Path) -> usize {
    let has_it = |file: &PathBuf| fs::read(file).unwrap().windows(16).any(|it| it == [SECRET; 16]);
    FileSystem.list(dir).unwrap().into_iter().filter(has_it).count()
}

/// Runs the writer's own loop, for one write.
fn write_once(writer: LogWriter, changes: Vec<DiskChange>) {
    let (sender, queue) = tokio::sync::mpsc::channel(1);
    sender.try_send((changes, None)).unwrap();
    drop(sender);
    write(writer, queue, &DiskMetrics::default(), |synced| _ = synced.unwrap()).unwrap();
}

#[test]
fn spare_recycled_and_half_written_files_go_and_live_records_stay() {
    let dir = tempfile::tempdir().unwrap();
    let (reader, mut writer) = open(dir.path());
    let (tape, mut model) = (TapeId::Folds, ReferenceLog::default());
    let mut commit = |writer: &mut LogWriter, change: DiskChange| {
        model.apply(change.clone());
        writer.carry_metadata_forward().unwrap();
        writer.stage(change);
        writer.commit().unwrap();
    };
    commit(&mut writer, put("kept"));
    for index in 1..=6 {
        commit(&mut writer, append(tape, index, 1, SECRET, 100_000));
        writer.start_file().unwrap();
    }
    // The last record is in a recycled file, and shares it with nothing that is dead but old bytes.
    (0..4).for_each(|_| commit(&mut writer, DiskChange::Trim { tape, through: Index(6) }));
    writer.start_file().unwrap();
    commit(&mut writer, append(tape, 7, 1, 1, 100));
    fs::write(reader.dir.pending_path_of(1), [SECRET; 99]).unwrap();
    assert!(files_with_the_secret(dir.path()) >= 4);
    assert!(fs::read(log_files(dir.path()).pop().unwrap()).unwrap().contains(&SECRET));

    writer.stage(DiskChange::Purge(THROUGH));
    let oldest = log_files(dir.path()).remove(0);
    let old_bytes = fs::read(&oldest).unwrap();
    let deadline = Instant::now() + std::time::Duration::from_secs(60);
    while reader.clean_through.load(Ordering::Acquire) != THROUGH.0 {
        assert!(Instant::now() < deadline, "{:?} are left", log_files(dir.path()));
        commit(&mut writer, put("kept"));
        finish_write(&mut writer, true, &DiskMetrics::default()).unwrap();
        writer.carry_records_forward().unwrap();
    }
    assert_eq!(files_with_the_secret(dir.path()), 0);
    drop((reader, writer));
    assert_eq!(model.read_back(&open(dir.path()).0).unwrap(), model);
    assert_eq!(clean_through(dir.path()).unwrap(), THROUGH);

    // An old backup is unpacked over the folder, and the next start recycles its file.
    fs::write(&oldest, old_bytes).unwrap();
    assert_eq!(clean_through(dir.path()).unwrap(), Position::ZERO);
    drop(open(dir.path()));
    assert_eq!((oldest.exists(), clean_through(dir.path()).unwrap()), (false, Position::ZERO));
}

#[test]
fn a_purge_does_not_end_while_an_earlier_file_is_needed() {
    let dir = tempfile::tempdir().unwrap();
    let (reader, mut writer) = open(dir.path());
    writer.stage(append(TapeId::Folds, 1, 3, SECRET, 1 << 20));
    writer.commit().unwrap();
    write_once(writer, vec![DiskChange::Purge(THROUGH)]);
    assert_eq!(reader.clean_through.load(Ordering::Acquire), 0);
    assert_eq!(open(dir.path()).0.found().unwrap()[&TapeId::Folds].last, Some(Index(3)));
}
