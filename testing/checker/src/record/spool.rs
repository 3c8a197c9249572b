//! Keeps a record in a file, at little cost to the threads that make it.
//!
//! A [`Recorder`] only appends to its own buffer. Compression and the disk are left to one thread
//! for each [`Spool`]. The file is a magic number with a version, and then [`CompressedBlock`]
//! blocks.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "a spool is a file")]

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use meridian_model::api::{Ack, Call, CallResponse, PlainWrite, Reply};

use super::{BLOCK_BYTES, CompressedBlock, Exchange, frame};
use crate::{EntitySample, lock};

const MAGIC: &[u8; 8] = b"mrdnrec3";
/// Blocks that may wait for the disk. Past this, recording waits too: it never drops anything.
const QUEUED_BLOCKS: usize = 1_024;
const SPARE_BLOCKS: usize = 16;
/// Left to itself the kernel writes a record out in bursts, which hold up every sync on that disk.
const SYNC_BYTES: usize = 512 << 10;
/// A spool that is being consumed is shortened by about this much at a time.
const TRIM_BYTES: u64 = 64 << 20;

/// The record of one machine. All the times in it must be readings of one monotonic clock.
pub struct Spool {
    queue: Arc<SpoolQueue>,
    writer: JoinHandle<io::Result<()>>,
}

struct SpoolQueue {
    sender: SyncSender<Vec<u8>>,
    /// Buffers that have been written out. A fresh one would cost a page fault every few calls.
    spares: Mutex<Receiver<Vec<u8>>>,
    sample: EntitySample,
}

impl Spool {
    /// Of a read that names no entity in the `sample`, it keeps only the
    /// position and the bookmarks.
    pub fn create(path: &Path, sample: EntitySample) -> io::Result<Self> {
        let file = File::create(path)?;
        let (sender, blocks) = mpsc::sync_channel(QUEUED_BLOCKS);
        let (used, spares) = mpsc::sync_channel(SPARE_BLOCKS);
        let writer = thread::Builder::new().name("spool".into());
        let writer = writer.spawn(move || write(file, &blocks, &used))?;
        Ok(Self { queue: Arc::new(SpoolQueue { sender, spares: spares.into(), sample }), writer })
    }

    /// Each holds a buffer of about 256 KiB, so make one for each thread, not for each client.
    pub fn recorder(&self) -> Recorder {
        Recorder { block: Vec::new(), queue: Arc::clone(&self.queue) }
    }

    /// Completes the file. Every recorder must have been dropped.
    pub fn finish(self) -> io::Result<()> {
        let queue = Arc::into_inner(self.queue)
            .ok_or_else(|| io::Error::other("a recorder is still in use; drop it first"))?;
        // If this fails the writer has stopped, and will say why.
        let _ = queue.sender.send(Vec::new());
        self.writer.join().map_err(|_| io::Error::other("the spool's thread panicked"))?
    }
}

/// One thread's writer to a [`Spool`]. Dropping it hands over what it still holds.
pub struct Recorder {
    block: Vec<u8>,
    queue: Arc<SpoolQueue>,
}

impl Recorder {
    pub fn exchange(&mut self, exchange: &Exchange<'_>) {
        if let Call::Writes { writes, ack } = exchange.call {
            return self.each_write(exchange, writes, *ack);
        }
        frame::put_exchange(exchange, self.queue.sample, &mut self.block);
        self.spill_past(BLOCK_BYTES);
    }

    /// Each is held to all that is promised of a single write. An answer that does not have one
    /// result for each is recorded as the wrong kind of reply.
    fn each_write(&mut self, exchange: &Exchange<'_>, writes: &[PlainWrite], ack: Ack) {
        for (index, write) in writes.iter().enumerate() {
            let result = exchange.result.and_then(|CallResponse { reply, bookmark, .. }| {
                let reply = match reply {
                    Reply::Writes(results) if results.len() == writes.len() => {
                        Reply::Write { position: *results[index].as_ref()? }
                    }
                    _ => Reply::Writes(Vec::new()),
                };
                Ok(CallResponse { reply, bookmark: bookmark.clone(), stamp: None, redacted: false })
            });
            let (call, result) = (&write.clone().into_call(ack), result.as_ref().map_err(|it| *it));
            self.exchange(&Exchange { call, result, ..*exchange });
        }
    }

    fn spill_past(&mut self, bytes: usize) {
        if self.block.len() > bytes {
            let spare = lock(&self.queue.spares).try_recv();
            let fresh = spare.unwrap_or_else(|_| Vec::with_capacity(bytes + bytes / 8));
            // If this fails the writer has stopped, and `Spool::finish` will say why.
            let _ = self.queue.sender.send(std::mem::replace(&mut self.block, fresh));
        }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.spill_past(0);
    }
}

/// An empty block ends the file.
fn write(mut file: File, blocks: &Receiver<Vec<u8>>, used: &SyncSender<Vec<u8>>) -> io::Result<()> {
    file.write_all(MAGIC)?;
    let mut unsynced = 0;
    loop {
        let (mut block, is_idle) = match blocks.try_recv() {
            Ok(block) => (block, false),
            Err(_) => (blocks.recv().map_err(io::Error::other)?, true),
        };
        if block.is_empty() {
            return CompressedBlock::END.write(&mut file);
        }
        let compressed = CompressedBlock::of(&block);
        block.clear();
        let _ = used.try_send(block);
        compressed.write(&mut file)?;
        unsynced += compressed.len();
        // A writer that is behind syncs less often, so that a slow disk does not hold up the load.
        if unsynced >= SYNC_BYTES && is_idle {
            file.sync_data()?;
            unsynced = 0;
        }
    }
}

/// A finished spool, which is read once forwards and once backwards.
pub(crate) struct SpoolReader {
    file: File,
    /// Where each block that has been read begins.
    starts: Vec<u64>,
    /// What has been read backwards is cut off, to make room for what is made of it.
    is_consumed: bool,
}

impl SpoolReader {
    pub(crate) fn open(path: &Path, is_consumed: bool) -> io::Result<Self> {
        let mut file = File::options().read(true).write(is_consumed).open(path)?;
        let mut magic = [0; MAGIC.len()];
        file.read_exact(&mut magic)?;
        if magic != *MAGIC {
            return Err(io::Error::other("it is some other kind of file, or another version"));
        }
        Ok(Self { file, starts: Vec::new(), is_consumed })
    }

    pub(crate) fn forwards(&mut self) -> impl Iterator<Item = io::Result<CompressedBlock>> {
        let mut start = MAGIC.len() as u64;
        let blocks = std::iter::from_fn(move || {
            let block = CompressedBlock::read(&mut self.file).transpose()?;
            self.starts.push(start);
            start += block.as_ref().map_or(0, CompressedBlock::len) as u64;
            Some(block)
        });
        blocks.fuse()
    }

    pub(crate) fn backwards(self) -> impl Iterator<Item = io::Result<CompressedBlock>> {
        let Self { mut file, starts, is_consumed } = self;
        let (first, mut end) = (MAGIC.len() as u64, u64::MAX);
        starts.into_iter().rev().map(move |start| {
            file.seek(SeekFrom::Start(start))?;
            let block = CompressedBlock::read(&mut file)?.ok_or(io::ErrorKind::UnexpectedEof)?;
            if is_consumed && (end - start >= TRIM_BYTES || start == first) {
                file.set_len(start)?;
                end = start;
            }
            Ok(block)
        })
    }
}
