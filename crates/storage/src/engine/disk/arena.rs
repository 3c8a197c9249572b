//! The memtable's arena: 64-bit words that one thread appends and any number read, without locks.
//!
//! The words are stored in chunks, so growth never moves them. The caller publishes what it has
//! written, with a release store.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const CHUNK_WORDS: usize = 8 << 10;
const FAN: usize = 256;

type ArenaChunk = Box<[AtomicU64; CHUNK_WORDS]>;
type ChunkTable<T> = Box<[OnceLock<T>; FAN]>;

fn boxed<T: Default, const N: usize>() -> Box<[T; N]> {
    let items: Box<[T]> = std::iter::repeat_with(T::default).take(N).collect();
    items.try_into().unwrap_or_else(|_| unreachable!("there are that many"))
}

pub(super) struct Arena(ChunkTable<ChunkTable<ArenaChunk>>);

impl Default for Arena {
    fn default() -> Self {
        Self(boxed())
    }
}

pub(super) fn words(bytes: usize) -> usize {
    bytes.div_ceil(8)
}

/// The first eight of `bytes`, padded with zeros.
#[inline]
fn word_of(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte)),
    }
}

impl Arena {
    /// The words from `at` to the end of its chunk.
    #[inline]
    fn from(&self, at: usize) -> &[AtomicU64] {
        let chunk = at / CHUNK_WORDS;
        let fan =
            self.0.get(chunk / FAN).expect("a memtable is flushed long before it holds 4 GiB");
        &fan.get_or_init(boxed)[chunk % FAN].get_or_init(boxed)[at % CHUNK_WORDS..]
    }

    #[inline]
    pub(super) fn word(&self, at: usize) -> u64 {
        self.from(at)[0].load(Relaxed)
    }

    /// Returns the index of the word after the last one written.
    #[inline]
    pub(super) fn write(&self, mut at: usize, mut bytes: &[u8]) -> usize {
        while !bytes.is_empty() {
            let room = self.from(at);
            let slice = bytes.split_off(..bytes.len().min(8 * room.len())).expect("it has them");
            let (whole, tail) = slice.as_chunks();
            for (slot, word) in room.iter().zip(whole) {
                slot.store(u64::from_le_bytes(*word), Relaxed);
            }
            if !tail.is_empty() {
                room[whole.len()].store(word_of(tail), Relaxed);
            }
            at += words(slice.len());
        }
        at
    }

    /// Copies `length` bytes, starting at word `at`, into `buffer`.
    #[inline]
    pub(super) fn read<'a>(&self, at: usize, length: usize, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        let count = words(length);
        if buffer.len() < 8 * count {
            buffer.resize((8 * count).max(512), 0);
        }
        let (wanted, mut done) = (&mut buffer.as_chunks_mut().0[..count], 0);
        while done < count {
            let held = self.from(at + done);
            for (word, slot) in wanted[done..].iter_mut().zip(held) {
                *word = slot.load(Relaxed).to_le_bytes();
            }
            done += held.len();
        }
        &buffer[..length]
    }
}
