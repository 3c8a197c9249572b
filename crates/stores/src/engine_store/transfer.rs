//! A checkpoint of an engine: its sorted rows in checksummed chunks, with the header in the last.

use bytes::Bytes;
use meridian_model::{Format, Position, codec};
use meridian_protocol::records::Watermark;
use meridian_storage::engine::{KEY_BYTES, RESERVED, Row, Rows, Slice};
use serde::{Deserialize, Serialize};

use super::StoreHeader;
use crate::{Checkpoint, Chunk, Result, StoreError, Tuning};
use meridian_model::codec::RawBytes;

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointChunk<'a> {
    number: u64,
    #[serde(borrow)]
    rows: Vec<(RawBytes<'a>, Position, RawBytes<'a>)>,
    header: Option<StoreHeader>,
}

pub(crate) struct EngineExport {
    format: Format,
    header: StoreHeader,
    rows: Rows,
    chunk_bytes: usize,
    sent: u64,
}

impl EngineExport {
    pub(crate) fn new(format: Format, header: StoreHeader, rows: Rows, tuning: &Tuning) -> Self {
        let header = StoreHeader { is_valid: true, ..header };
        Self { format, header, rows, chunk_bytes: tuning.chunk_bytes, sent: 0 }
    }
}

impl Checkpoint for EngineExport {
    fn mark(&self) -> Watermark {
        self.header.mark
    }

    fn next_chunk(&mut self) -> Result<Chunk> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while bytes < self.chunk_bytes
            && let Some(row) = self.rows.next().transpose()?
        {
            bytes += row.key.len() + size_of::<Position>() + row.value.len();
            rows.push(row);
        }
        let (number, last) = (self.sent, bytes < self.chunk_bytes);
        self.sent += 1;
        let rows = rows.iter().map(|row| (RawBytes(&row.key), row.version, RawBytes(&row.value)));
        let header = last.then(|| self.header.clone());
        let body = CheckpointChunk { number, rows: rows.collect(), header };
        Ok(Chunk { number, data: Bytes::from(codec::seal(self.format, &body)), last })
    }
}

/// Verifies chunks, and buffers their rows until there are enough for a bulk load.
#[derive(Default)]
pub(super) struct EngineRestore {
    taken: u64,
    last_key: Vec<u8>,
    last_version: Position,
    rows: Vec<Row>,
    bytes: usize,
}

impl EngineRestore {
    /// Returns the header if this was the last chunk.
    pub(super) fn take(&mut self, format: Format, chunk: &Chunk) -> Result<Option<StoreHeader>> {
        let body: CheckpointChunk =
            codec::unseal(format, &chunk.data).map_err(|_| StoreError::BadCheckpoint)?;
        if (body.number, chunk.number, chunk.last)
            != (self.taken, self.taken, body.header.is_some())
        {
            return Err(StoreError::BadCheckpoint);
        }
        self.taken += 1;
        for (RawBytes(key), version, RawBytes(value)) in body.rows {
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

    /// Among the rows that have not been drained.
    pub(super) fn get(&self, key: &[u8]) -> Option<Slice> {
        self.rows.iter().find(|row| *row.key == *key).map(|row| row.value.clone())
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn drain(&mut self) -> impl Iterator<Item = Row> {
        self.bytes = 0;
        self.rows.drain(..)
    }
}
