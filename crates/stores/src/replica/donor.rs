//! The sending side of seeding: serves checkpoints to siblings, as fast as they pull.
//!
//! A checkpoint can be read only once, so the last window of its chunks is kept for repeated pulls.
//! A delayed first pull can start a second checkpoint under an expired transfer's number, so each
//! chunk carries its [`CheckpointId`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{Buckets, FoldNumber, Instant, Peer, Position, codec};
use meridian_protocol::records::Watermark;
use meridian_protocol::{BootId, Effect, Message, SeedMessage, SendTo};

use super::job::{JobKind, StoreJob};
use super::recipient::{WINDOW, grace};
use crate::{Checkpoint, Chunk, ReplayTarget, Result, Store, StoreError};

/// Each transfer holds a window of chunks, and keeps old files from being deleted.
pub(super) const MAX_TRANSFERS: usize = 3;

/// A transfer that is neither pulled nor probed for this long, and its [`grace`], expires.
const LEASE: Duration = Duration::from_secs(30);

/// Unique among all checkpoints.
pub(crate) type CheckpointId = (BootId, u64);

/// The data of a chunk, as it is sent.
pub(crate) type SentChunk = (CheckpointId, Watermark, Bytes);

/// The checkpoint that a recipient can use. See [`SeedMessage::Pull`].
#[derive(Clone, Copy)]
pub(super) struct SeedRequest {
    pub(super) at_least: FoldNumber,
    pub(super) after: Position,
    pub(super) replay: Option<(Buckets, ReplayTarget)>,
    /// Whether damage only ends the transfer. An archive's sibling keeps what it is sent, gets the bad
    /// object from another copy, and may then need the rest of this one. Scrubbing finds the damage again.
    pub(super) outlasts_damage: bool,
}

/// The recipient, and the transfer number that it chose.
type TransferKey = (Peer, u64);

struct SeedTransfer {
    id: CheckpointId,
    request: SeedRequest,
    /// `None` before the first job, during any, and after the last.
    checkpoint: Option<Box<dyn Checkpoint>>,
    /// How many chunks have been read, and how many asked for.
    read: u64,
    wanted: u64,
    recent: VecDeque<Chunk>,
    began: Instant,
    pulled: Instant,
}

impl SeedTransfer {
    fn is_all_read(&self) -> bool {
        self.recent.back().is_some_and(|chunk| chunk.last)
    }
}

pub(super) struct Donor {
    last_id: CheckpointId,
    transfers: BTreeMap<TransferKey, SeedTransfer>,
    /// The checkpoints that a job has. Their transfers may have been dropped since.
    reading: Vec<CheckpointId>,
    /// The last file that a replay could not read, and when.
    unreadable: Option<(String, Instant)>,
}

/// The job of reading one more chunk.
pub(super) struct ChunkJob {
    id: CheckpointId,
    request: SeedRequest,
    checkpoint: Option<Box<dyn Checkpoint>>,
}

pub(super) struct ChunkResult {
    id: CheckpointId,
    /// `None` if the store has no checkpoint that is recent enough, or cannot read it.
    chunk: Option<Chunk>,
    checkpoint: Option<Box<dyn Checkpoint>>,
    /// Why a replay could not read it.
    unreadable: Option<String>,
}

impl ChunkResult {
    fn declined(id: CheckpointId) -> Self {
        Self { id, chunk: None, checkpoint: None, unreadable: None }
    }
}

impl ChunkJob {
    pub(super) fn run(self, store: &dyn Store) -> Result<ChunkResult> {
        let declined = ChunkResult::declined(self.id);
        let SeedRequest { outlasts_damage, replay, .. } = self.request;
        match self.read(store) {
            Err(StoreError::Unreadable(why)) => {
                Ok(ChunkResult { unreadable: replay.map(|_| why), ..declined })
            }
            Err(StoreError::Damaged(_)) if outlasts_damage => Ok(declined),
            result => result,
        }
    }

    fn read(self, store: &dyn Store) -> Result<ChunkResult> {
        let Self { id, request: SeedRequest { at_least, after, replay, .. }, checkpoint } = self;
        let checkpoint = match (checkpoint, replay) {
            (None, None) => store.checkpoint_after(after)?,
            (None, Some((buckets, into))) => store.replay_after(after, buckets, into)?,
            (begun, _) => begun,
        };
        let Some(mut checkpoint) = checkpoint.filter(|it| it.mark().fold >= at_least) else {
            return Ok(ChunkResult::declined(id));
        };
        let mut chunk = checkpoint.next_chunk()?;
        chunk.data = codec::encode(&(id, checkpoint.mark(), chunk.data));
        let checkpoint = (!chunk.last).then_some(checkpoint);
        Ok(ChunkResult { id, chunk: Some(chunk), checkpoint, unreadable: None })
    }
}

impl Donor {
    pub(super) fn new(boot: BootId) -> Self {
        Self {
            last_id: (boot, 0),
            transfers: BTreeMap::new(),
            reading: Vec::new(),
            unreadable: None,
        }
    }

    /// `request` is `None` if this copy cannot start a transfer now.
    pub(super) fn pulled(
        &mut self,
        now: Instant,
        name: TransferKey,
        number: u64,
        request: Option<SeedRequest>,
        effects: &mut Vec<Effect>,
    ) {
        if let Some(request) = request.filter(|_| number == 0) {
            self.start(now, name, request);
        }
        let Some(transfer) = self.transfers.get_mut(&name) else { return decline(name, effects) };
        transfer.pulled = now;
        transfer.wanted = transfer.wanted.max(number.saturating_add(1).min(transfer.read + WINDOW));
        if let Some(chunk) = transfer.recent.iter().find(|chunk| chunk.number == number) {
            send(name, chunk, effects);
        }
    }

    pub(super) fn probed(
        &mut self,
        now: Instant,
        name @ (to, transfer): TransferKey,
        sent: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let mut unread = 0..0;
        if let Some(known) = self.transfers.get_mut(&name) {
            (known.pulled, unread) = (now, known.read..known.wanted);
        }
        effects.send(to, Message::Seeding(SeedMessage::Probed { transfer, sent, unread }));
    }

    fn start(&mut self, now: Instant, name: TransferKey, request: SeedRequest) {
        if self.transfers.contains_key(&name) {
            return;
        }
        if self.transfers.len() == MAX_TRANSFERS {
            let spent =
                self.transfers.iter().filter(|(old, it)| old.0 == name.0 || it.is_all_read());
            let Some((&old, _)) = spent.min_by_key(|(_, transfer)| transfer.pulled) else { return };
            self.transfers.remove(&old);
        }
        self.last_id.1 += 1;
        let transfer = SeedTransfer {
            id: self.last_id,
            request,
            checkpoint: None,
            read: 0,
            wanted: 0,
            recent: VecDeque::new(),
            began: now,
            pulled: now,
        };
        self.transfers.insert(name, transfer);
    }

    pub(super) fn job(&mut self) -> Option<StoreJob> {
        if self.reading.len() == MAX_TRANSFERS {
            return None;
        }
        let unfinished =
            self.transfers.values_mut().filter(|it| it.read < it.wanted && !it.is_all_read());
        let unfinished = unfinished.filter(|it| !self.reading.contains(&it.id));
        let SeedTransfer { id, request, checkpoint, .. } = unfinished.min_by_key(|it| it.pulled)?;
        self.reading.push(*id);
        let (id, request, checkpoint) = (*id, *request, checkpoint.take());
        Some(StoreJob(JobKind::ReadChunk(ChunkJob { id, request, checkpoint })))
    }

    /// See [`StoreStatus::replay_blocked`](meridian_protocol::status::StoreStatus::replay_blocked).
    pub(super) fn replay_blocked(&self, now: Instant) -> Option<String> {
        self.unreadable.as_ref().filter(|(_, at)| now - *at < LEASE).map(|(why, _)| why.clone())
    }

    pub(super) fn chunk_read(
        &mut self,
        now: Instant,
        read: ChunkResult,
        effects: &mut Vec<Effect>,
    ) {
        self.unreadable = read.unreadable.map(|why| (why, now)).or(self.unreadable.take());
        self.reading.retain(|id| *id != read.id);
        let mut transfers = self.transfers.iter_mut();
        let found = transfers.find(|(_, it)| it.id == read.id);
        let Some((&name, transfer)) = found else { return };
        let Some(chunk) = read.chunk else {
            self.transfers.remove(&name);
            return decline(name, effects);
        };
        send(name, &chunk, effects);
        transfer.checkpoint = read.checkpoint;
        transfer.read += 1;
        transfer.recent.push_back(chunk);
        if transfer.recent.len() as u64 > WINDOW {
            transfer.recent.pop_front();
        }
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.transfers.retain(|_, it| now - it.pulled < LEASE + grace(it.pulled - it.began));
    }
}

fn send((to, transfer): TransferKey, chunk: &Chunk, effects: &mut Vec<Effect>) {
    let Chunk { number: chunk, data, last } = chunk.clone();
    effects.send(to, Message::Seeding(SeedMessage::Chunk { transfer, chunk, data, last }));
}

fn decline((to, transfer): TransferKey, effects: &mut Vec<Effect>) {
    effects.send(to, Message::Seeding(SeedMessage::Declined { transfer }));
}
