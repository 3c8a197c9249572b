//! A rate-limited writer, which stores use for every large file.
//!
//! The log shares the disk, and each of its syncs waits behind the IO already in flight. So a file
//! is written in small pieces, each synced before the next, with a pause between them.

use std::io::{Result, Write};
use std::time::{Duration, Instant};

use super::FileHandle;

const PIECE_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WritePriority {
    /// About 20 MB a second. Many stores often write at once, and must not saturate the disk.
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

    /// The interval between the starts of two pieces.
    fn piece_every(self) -> Duration {
        match self {
            Self::Low => Duration::from_millis(25),
            Self::Normal => Duration::from_millis(5),
            Self::High => Duration::ZERO,
        }
    }
}

/// Written bytes are durable only after a `flush`.
pub struct ThrottledWriter<H> {
    file: Box<dyn FileHandle>,
    /// Called before each pause.
    priority: H,
    is_seldom_read: bool,
    piece: Vec<u8>,
    last_piece_at: Option<Instant>,
}

impl<H: Fn() -> WritePriority> ThrottledWriter<H> {
    pub fn new(file: Box<dyn FileHandle>, priority: H) -> Self {
        Self { file, priority, is_seldom_read: false, piece: Vec::new(), last_piece_at: None }
    }

    /// Evicts each piece from the page cache once it is synced, so that writing a cold file does
    /// not evict the blocks that gets need.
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
            std::thread::sleep((self.priority)().piece_every().saturating_sub(last.elapsed()));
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
