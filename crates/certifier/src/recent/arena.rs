//! A queue of byte strings, packed into chunks so that adding one seldom allocates.

use std::collections::VecDeque;

const CHUNK_BYTES: usize = 32 << 10;

/// Where a string starts. Chunks' numbers wrap around, since far fewer than that are ever held.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    chunk: u32,
    offset: u32,
}

#[derive(Debug, Default)]
pub(super) struct Arena {
    /// They have no spare room, whatever the sizes of the strings.
    closed: VecDeque<Box<[u8]>>,
    open: Vec<u8>,
    /// The number of the first chunk.
    first: u32,
}

impl Arena {
    #[inline]
    pub(super) fn push(&mut self, bytes: &[u8]) -> Place {
        let chunk = self.first.wrapping_add(self.closed.len() as u32);
        let place = Place { chunk, offset: self.open.len() as u32 };
        if self.open.len() + bytes.len() <= CHUNK_BYTES {
            self.open.extend_from_slice(bytes);
        } else if self.open.is_empty() {
            self.closed.push_back(bytes.into());
        } else {
            self.closed.push_back(self.open[..].into());
            self.open.clear();
            return self.push(bytes);
        }
        place
    }

    /// A string that is held, and perhaps some that follow it.
    pub(super) fn starting_at(&self, Place { chunk, offset }: Place) -> &[u8] {
        let closed = self.closed.get(chunk.wrapping_sub(self.first) as usize);
        &closed.map_or(&self.open[..], |chunk| chunk)[offset as usize..]
    }

    /// Frees the chunks before a string that is held; with `None`, all of them.
    pub(super) fn keep_from(&mut self, place: Option<Place>) {
        let count = place.map_or(self.closed.len() as u32, |it| it.chunk.wrapping_sub(self.first));
        self.closed.drain(..count as usize);
        self.first = self.first.wrapping_add(count);
    }
}
