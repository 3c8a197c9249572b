//! The one way in which a store writes a large file.
//!
//! The log shares the disk, and each of its syncs waits behind whatever is already on its way
//! there. So a file goes in small pieces, each synced before the next, with a pause between them.

use std::io::{Result, Write};
use std::time::{Duration, Instant};

use super::Handle;

const PIECE_BYTES: usize = 512 << 10;

/// From the start of one piece to the start of the next, which makes about 100 MB a second.
const PIECE_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    Leisurely,
    /// No pauses, for an import or a seeding.
    Hurried,
}

/// What it is given is durable after a `flush`, and may be lost without one.
pub struct GentleWriter {
    file: Box<dyn Handle>,
    haste: Haste,
    piece: Vec<u8>,
    last_piece_at: Option<Instant>,
}

impl GentleWriter {
    pub fn new(file: Box<dyn Handle>, haste: Haste) -> Self {
        Self { file, haste, piece: Vec::new(), last_piece_at: None }
    }
}

impl Write for GentleWriter {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        if self.piece.len() == PIECE_BYTES {
            self.flush()?;
        }
        let taken = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> Result<()> {
        if let (Haste::Leisurely, Some(last)) = (self.haste, self.last_piece_at) {
            std::thread::sleep(PIECE_EVERY.saturating_sub(last.elapsed()));
        }
        self.last_piece_at = Some(Instant::now());
        self.file.append(&self.piece)?;
        self.piece.clear();
        self.file.sync()
    }
}
