//! A block as it lies in a file or crosses the network: a length, a checksum, and LZ4.

use std::io::{self, Read, Write};

const HEADER_BYTES: usize = 8;

/// With its header, so that it takes one write.
pub(crate) struct CompressedBlock(Vec<u8>);

impl CompressedBlock {
    /// Ends a file, which is otherwise refused as unfinished.
    pub(crate) const END: Self = Self(Vec::new());

    pub(crate) fn of(block: &[u8]) -> Self {
        let body = lz4_flex::block::compress_prepend_size(block);
        let header = [body.len() as u32, crc32c::crc32c(&body)].map(u32::to_le_bytes);
        Self([header.as_flattened(), &body].concat())
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn unpack(&self) -> io::Result<Vec<u8>> {
        let (header, body) = self.0.split_at(HEADER_BYTES);
        if header[4..] != crc32c::crc32c(body).to_le_bytes() {
            return Err(io::Error::other("a checksum does not match"));
        }
        lz4_flex::block::decompress_size_prepended(body).map_err(io::Error::other)
    }

    pub(crate) fn write(&self, to: &mut impl Write) -> io::Result<()> {
        to.write_all(if self.0.is_empty() { &[0; HEADER_BYTES] } else { &self.0 })
    }

    /// `None` at the [end](Self::END).
    pub(crate) fn read(from: &mut impl Read) -> io::Result<Option<Self>> {
        let mut header = [0; HEADER_BYTES];
        from.read_exact(&mut header)?;
        let length = u32::from_le_bytes(*header.first_chunk().expect("it starts with a length"));
        let mut bytes =
            Vec::with_capacity(HEADER_BYTES + (length as usize).min(super::BLOCK_BYTES));
        bytes.extend_from_slice(&header);
        if from.take(length.into()).read_to_end(&mut bytes)? < length as usize {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok((header != [0; HEADER_BYTES]).then_some(Self(bytes)))
    }
}
