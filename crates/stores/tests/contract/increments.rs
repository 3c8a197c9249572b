//! An archive that is seeded with only what it lacks.

use meridian_model::{Position, StoreKind};
use meridian_stores::{Store, StoreError};
use rand::RngExt;

use super::disk::StoreDisk;
use super::harness::StoreHarness;

/// Sends at most this many chunks, and returns whether that was all.
fn send(donor: &dyn Store, store: &dyn Store, most: usize) -> Result<bool, StoreError> {
    let Some(mut checkpoint) = donor.checkpoint_after(store.saved().position).unwrap() else {
        return Ok(true);
    };
    for _ in 0..most {
        let chunk = checkpoint.next_chunk().unwrap();
        store.restore(&chunk)?;
        if chunk.last {
            return Ok(true);
        }
    }
    Ok(false)
}

#[test]
fn it_is_a_sound_copy_wherever_a_transfer_stops_and_whoever_sends_the_next() {
    for seed in 0..4 {
        let mut harness = StoreHarness::new(StoreKind::Archive, seed);
        let disks = [(); 3].map(|()| StoreDisk::fallible());
        let mut copies = disks.each_ref().map(|disk| harness.open(disk));
        for turn in 0..30 {
            let rng = &mut harness.traffic.rng;
            let (me, donor) = (rng.random_range(0..3), turn % 3);
            let [folds, chunks, steps] = [20, 30, 60].map(|most| rng.random_range(1..most));
            let ahead = copies[donor].applied().fold.0 + folds;
            harness.follow(&*copies[donor], ahead).unwrap();
            copies[donor].save().unwrap();
            let had = copies[me].saved();
            if had.fold >= copies[donor].saved().fold {
                continue;
            }
            disks[me].fail_after(steps);
            let sent = send(&*copies[donor], &*copies[me], chunks as usize);
            assert!(!matches!(sent, Err(StoreError::Diverged | StoreError::BadCheckpoint)));
            disks[me].repair();
            if sent.is_err() || copies[me].applied().position == Position::ZERO {
                copies[me] = harness.open(&disks[me]);
            }
            assert!(copies[me].saved().position >= had.position);
            harness.check(&*copies[me], 211);
        }
    }
}
