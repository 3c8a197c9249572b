//! Reads a replica's old records away from the thread that votes.
//!
//! All the replicas of one executor share one loader thread, which does their reads in order, one at a
//! time. So however many readers are behind, on however many tapes, the executor is given no more to
//! send than that one thread can read. It has the roles' priority, since a quorum may wait for it.

use std::ops::RangeInclusive;
use std::sync::{Arc, mpsc};

use meridian_model::Index;
use meridian_protocol::disk::{TapeId, TapeLoad, TapeReader, TapeRecord};
use meridian_storage::failure::{catch, spawn_thread};

use crate::inbox::{Inbox, InboxItem};

thread_local! {
    /// Started by an executor's first load. Each tape bounds how many of its loads are queued.
    static LOADER: mpsc::Sender<(HostedReader, TapeLoad)> = start_loader();
}

fn start_loader() -> mpsc::Sender<(HostedReader, TapeLoad)> {
    let (sender, loads) = mpsc::channel::<(HostedReader, TapeLoad)>();
    spawn_thread("loader", move || {
        loads.iter().for_each(|(reader, load)| reader.perform(load));
    });
    sender
}

#[derive(Clone)]
pub(super) struct HostedReader {
    pub(super) disk: Arc<dyn TapeReader>,
    pub(super) inbox: Arc<Inbox>,
}

impl HostedReader {
    /// It wakes the role even for a load that was given up, since another may wait for its place.
    fn perform(&self, load: TapeLoad) {
        let read = || load.finish(self.read(load.tape, load.range.clone(), load.max_bytes));
        let failure = if load.is_wanted() { catch(read).err() } else { None };
        self.inbox.put(InboxItem::Loaded(failure.map(|failure| Box::new((load, failure)))));
    }
}

impl TapeReader for HostedReader {
    fn read(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        max_bytes: usize,
    ) -> Vec<TapeRecord> {
        self.disk.read(tape, range, max_bytes)
    }

    fn load(&self, load: TapeLoad) {
        let is_queued = LOADER.with(|loader| loader.send((self.clone(), load)).is_ok());
        assert!(is_queued, "a loader lasts as long as its executor");
    }
}

#[cfg(test)]
mod tests {
    use meridian_storage::failure::RoleFailure;

    use super::*;

    /// Its first record is the name of the thread that reads it. The others are damaged.
    struct Disk;

    impl TapeReader for Disk {
        fn read(&self, _: TapeId, range: RangeInclusive<Index>, _: usize) -> Vec<TapeRecord> {
            if *range.start() > Index(1) {
                RoleFailure::Damaged("a record".to_owned()).unwind();
            }
            let data = std::thread::current().name().unwrap().to_owned().into();
            vec![TapeRecord { data, ..TapeRecord::default() }]
        }
    }

    async fn load(index: u64) -> (TapeLoad, InboxItem) {
        let reader = HostedReader { disk: Arc::new(Disk), inbox: Arc::new(Inbox::new(0)) };
        let load = TapeLoad::new(TapeId::Folds, Index(index)..=Index(index), 0);
        reader.load(load.clone());
        reader.inbox.arrival().await;
        let mut items = Vec::new();
        reader.inbox.take(&mut items);
        (load, items.remove(0))
    }

    #[tokio::test]
    async fn a_load_is_read_on_another_thread_and_wakes_the_role() {
        let (load, item) = load(1).await;
        assert!(matches!(item, InboxItem::Loaded(None)));
        assert_eq!(load.records().unwrap()[0].data, "loader");
    }

    #[tokio::test]
    async fn a_failed_load_counts_only_while_the_role_wants_it() {
        let (load, item) = load(2).await;
        let InboxItem::Loaded(Some(failed)) = item else { panic!("the failure was lost") };
        assert!(failed.0.is_wanted() && matches!(failed.1, RoleFailure::Damaged(_)));
        drop(load);
        assert!(!failed.0.is_wanted());
    }
}
