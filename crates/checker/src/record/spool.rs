//! Keeps a record in a file, at little cost to the threads that make it.
//!
//! A [`Recorder`] only appends to its own buffer. Compression and the disk are left to one thread
//! for each [`Spool`]. The file is a magic number with a version, then blocks (a length, a
//! checksum, and LZ4), then a zero length, without which the record is refused as unfinished.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "a spool is a file")]

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use rayon::prelude::*;

use super::{BLOCK_BYTES, Block, Delivery, Exchange, Record, frame};

const MAGIC: &[u8; 8] = b"mrdnrec1";
/// Blocks that may wait for the disk. Past this, recording waits too: it never drops anything.
const QUEUED_BLOCKS: usize = 1_024;
const SPARE_BLOCKS: usize = 16;
/// Blocks read from a file before they are unpacked, in parallel.
const LOADED_BLOCKS: usize = 1_024;
/// Blocks that are joined in memory, where the allocator would round each one up.
const JOINED_BLOCKS: usize = 16;

/// Buffers that have been written out. A fresh one would cost its recorder a page fault every
/// few calls.
type Spares = Arc<Mutex<Receiver<Vec<u8>>>>;

/// The record of one machine. All the times in it must be readings of one monotonic clock.
pub struct Spool {
    queue: Arc<SyncSender<Vec<u8>>>,
    spares: Spares,
    writer: JoinHandle<io::Result<()>>,
}

impl Spool {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = File::create(path)?;
        let (queue, blocks) = mpsc::sync_channel(QUEUED_BLOCKS);
        let (used, spares) = mpsc::sync_channel(SPARE_BLOCKS);
        let writer = thread::Builder::new().name("spool".into());
        let writer = writer.spawn(move || write(file, blocks, &used))?;
        Ok(Self { queue: Arc::new(queue), spares: Arc::new(spares.into()), writer })
    }

    /// Each holds a buffer of about 256 KiB, so make one for each thread, not for each client.
    pub fn recorder(&self) -> Recorder {
        Recorder {
            block: Vec::new(),
            queue: Arc::clone(&self.queue),
            spares: Arc::clone(&self.spares),
        }
    }

    /// Completes the file. Every recorder must have been dropped.
    pub fn finish(self) -> io::Result<()> {
        let queue = Arc::into_inner(self.queue)
            .ok_or_else(|| io::Error::other("a recorder is still in use; drop it first"))?;
        // If this fails the writer has stopped, and will say why.
        let _ = queue.send(Vec::new());
        self.writer.join().map_err(|_| io::Error::other("the spool's thread panicked"))?
    }
}

/// One thread's way into a [`Spool`]. Dropping it hands over what it still holds.
pub struct Recorder {
    block: Vec<u8>,
    queue: Arc<SyncSender<Vec<u8>>>,
    spares: Spares,
}

impl Recorder {
    pub fn exchange(&mut self, exchange: &Exchange<'_>) {
        frame::put_exchange(exchange, &mut self.block);
        self.spill_past(BLOCK_BYTES);
    }

    pub fn delivery(&mut self, delivery: &Delivery<'_>) {
        frame::put_delivery(delivery, &mut self.block);
        self.spill_past(BLOCK_BYTES);
    }

    fn spill_past(&mut self, bytes: usize) {
        if self.block.len() > bytes {
            let spare = self.spares.lock().ok().and_then(|spares| spares.try_recv().ok());
            let fresh = spare.unwrap_or_else(|| Vec::with_capacity(bytes + bytes / 8));
            // If this fails the writer has stopped, and `Spool::finish` will say why.
            let _ = self.queue.send(std::mem::replace(&mut self.block, fresh));
        }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.spill_past(0);
    }
}

/// An empty block ends the file.
fn write(mut file: File, blocks: Receiver<Vec<u8>>, used: &SyncSender<Vec<u8>>) -> io::Result<()> {
    file.write_all(MAGIC)?;
    for mut block in blocks {
        if block.is_empty() {
            return file.write_all(&[0; 8]);
        }
        let packed = lz4_flex::block::compress_prepend_size(&block);
        let header = [packed.len() as u32, crc32c::crc32c(&packed)].map(u32::to_le_bytes);
        file.write_all(header.as_flattened())?;
        file.write_all(&packed)?;
        block.clear();
        let _ = used.try_send(block);
    }
    Ok(())
}

impl Record {
    /// Merges finished spools. Times are compared only within each, so their clocks may differ.
    pub fn load(paths: &[impl AsRef<Path>]) -> io::Result<Self> {
        let mut record = Self::default();
        for (clock, path) in paths.iter().map(AsRef::as_ref).enumerate() {
            record.append(path, clock).map_err(|error| {
                let problem = format!("{} is not a whole record: {error}", path.display());
                io::Error::new(error.kind(), problem)
            })?;
        }
        Ok(record)
    }

    fn append(&mut self, path: &Path, clock: usize) -> io::Result<()> {
        let mut file = BufReader::new(File::open(path)?);
        if read_array(&mut file)? != *MAGIC {
            return Err(io::Error::other("it is some other kind of file, or another version"));
        }
        loop {
            let blocks = std::iter::from_fn(|| read_block(&mut file).transpose());
            let blocks: Vec<_> = blocks.take(LOADED_BLOCKS).collect::<io::Result<_>>()?;
            let joined = blocks.par_chunks(JOINED_BLOCKS);
            let unpacked = joined.map(|some| Ok(Block { clock, bytes: unpack(some)? }));
            self.blocks.extend(unpacked.collect::<io::Result<Vec<_>>>()?);
            if blocks.len() < LOADED_BLOCKS {
                return Ok(());
            }
        }
    }
}

fn unpack(blocks: &[(u32, Vec<u8>)]) -> io::Result<Vec<u8>> {
    let unpacked = blocks.iter().map(|(checksum, packed)| {
        if crc32c::crc32c(packed) != *checksum {
            return Err(io::Error::other("a checksum does not match"));
        }
        lz4_flex::block::decompress_size_prepended(packed).map_err(io::Error::other)
    });
    Ok(unpacked.collect::<io::Result<Vec<_>>>()?.concat())
}

fn read_array<const N: usize>(file: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact(&mut bytes).map(|()| bytes)
}

fn read_block(file: &mut impl Read) -> io::Result<Option<(u32, Vec<u8>)>> {
    let length = u32::from_le_bytes(read_array(file)?);
    let checksum = u32::from_le_bytes(read_array(file)?);
    let mut packed = Vec::new();
    file.take(length.into()).read_to_end(&mut packed)?;
    Ok((length > 0 || checksum > 0).then_some((checksum, packed)))
}
