//! A checkpoint of an engine: its rows in order, in sealed chunks, with the header in the last.

use bytes::Bytes;
use meridian_model::{Format, Position, codec};
use meridian_protocol::records::Mark;
use meridian_storage::engine::{KEY_BYTES, RESERVED, Row, Rows};
use serde::{Deserialize, Serialize, Serializer};

use super::Header;
use crate::{Checkpoint, Chunk, StoreError};

#[derive(Serialize, Deserialize)]
pub(crate) struct Body<'a> {
    number: u64,
    #[serde(borrow)]
    rows: Vec<(Raw<'a>, Position, Raw<'a>)>,
    header: Option<Header>,
}

/// Bytes that are copied whole, and not one at a time.
#[derive(Deserialize)]
struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub(crate) struct Outgoing {
    format: Format,
    header: Header,
    rows: Rows,
    chunk_bytes: usize,
    sent: u64,
}

impl Outgoing {
    pub(crate) fn new(format: Format, header: Header, rows: Rows, chunk_bytes: usize) -> Self {
        Self { format, header: Header { whole: true, ..header }, rows, chunk_bytes, sent: 0 }
    }
}

impl Checkpoint for Outgoing {
    fn mark(&self) -> Mark {
        self.header.mark
    }

    fn next_chunk(&mut self) -> Result<Chunk, StoreError> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while bytes < self.chunk_bytes
            && let Some(row) = self.rows.next().transpose()?
        {
            bytes += row.key.len() + size_of::<Position>() + row.value.len();
            rows.push(row);
        }
        let (number, last) = (self.sent, bytes < self.chunk_bytes);
        self.sent += 1;
        let rows = rows.iter().map(|row| (Raw(&row.key), row.version, Raw(&row.value))).collect();
        let body = Body { number, rows, header: last.then(|| self.header.clone()) };
        Ok(Chunk { number, data: Bytes::from(codec::seal(self.format, &body)), last })
    }
}

/// Checks chunks, and gathers their rows until they are worth a table.
#[derive(Default)]
pub(super) struct Incoming {
    taken: u64,
    last_key: Vec<u8>,
    last_version: Position,
    rows: Vec<Row>,
    bytes: usize,
}

impl Incoming {
    /// Returns the header if this was the last chunk.
    pub(super) fn take(
        &mut self,
        format: Format,
        chunk: &Chunk,
    ) -> Result<Option<Header>, StoreError> {
        let body: Body =
            codec::unseal(format, &chunk.data).map_err(|_| StoreError::BadCheckpoint)?;
        if (body.number, chunk.number, chunk.last)
            != (self.taken, self.taken, body.header.is_some())
        {
            return Err(StoreError::BadCheckpoint);
        }
        self.taken += 1;
        for (Raw(key), version, Raw(value)) in body.rows {
            let follows = (key, self.last_version) > (&self.last_key[..], version);
            if !follows || key[0] == RESERVED || key.len() > KEY_BYTES {
                return Err(StoreError::BadCheckpoint);
            }
            key.clone_into(&mut self.last_key);
            self.last_version = version;
            self.bytes += key.len() + value.len();
            self.rows.push(Row { version, ..Row::new(key, value) });
        }
        Ok(body.header)
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn drain(&mut self) -> impl Iterator<Item = Row> {
        self.bytes = 0;
        self.rows.drain(..)
    }
}
