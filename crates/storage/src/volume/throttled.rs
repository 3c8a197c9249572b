//! The one way in which a store writes a large file.
//!
//! The log shares the disk, and each of its syncs waits behind whatever is already on its way
//! there. So a file goes in small pieces, each synced before the next, with a pause between them.

use std::io::{Result, Write};
use std::time::{Duration, Instant};

use super::FileHandle;

const PIECE_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WritePriority {
    /// About 20 MB a second. Stores write at once often, and faster ones would fill the disk then.
    Low,
    /// About 100 MB a second, for a writer that is falling behind or is waited for.
    Normal,
    /// No pauses, for an import or a seeding.
    High,
}

impl WritePriority {
    pub fn normal_if(is_behind: bool) -> Self {
        if is_behind { Self::Normal } else { Self::Low }
    }

    /// From the start of one piece to the start of the next.
    fn piece_every(self) -> Duration {
        match self {
            Self::Low => Duration::from_millis(25),
            Self::Normal => Duration::from_millis(5),
            Self::High => Duration::ZERO,
        }
    }
}

/// What it is given is durable after a `flush`, and may be lost without one.
pub struct ThrottledWriter<H> {
    file: Box<dyn FileHandle>,
    /// It is asked before each pause.
    write_priority: H,
    is_seldom_read: bool,
    piece: Vec<u8>,
    last_piece_at: Option<Instant>,
}

impl<H: Fn() -> WritePriority> ThrottledWriter<H> {
    pub fn new(file: Box<dyn FileHandle>, write_priority: H) -> Self {
        Self { file, write_priority, is_seldom_read: false, piece: Vec::new(), last_piece_at: None }
    }

    /// Each piece of such a file leaves the page cache once it is synced. The next then goes through
    /// the same memory, and pushes out nothing that gets need.
    #[must_use]
    pub fn seldom_read(self, is_seldom_read: bool) -> Self {
        Self { is_seldom_read, ..self }
    }
}

impl<H: Fn() -> WritePriority> Write for ThrottledWriter<H> {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        if self.piece.len() == PIECE_BYTES {
            self.flush()?;
        }
        let taken = bytes.len().min(PIECE_BYTES - self.piece.len());
        self.piece.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> Result<()> {
        if let Some(last) = self.last_piece_at {
            std::thread::sleep(
                (self.write_priority)().piece_every().saturating_sub(last.elapsed()),
            );
        }
        self.last_piece_at = Some(Instant::now());
        self.file.append(&self.piece)?;
        self.piece.clear();
        self.file.sync()?;
        if self.is_seldom_read {
            self.file.evict();
        }
        Ok(())
    }
}
