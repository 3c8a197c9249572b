//! The handshake: the first message from each end of a connection between nodes.

use std::io;

use meridian_model::codec::{self, DecodeError};
use meridian_model::{Format, FormatRegistry};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::executors::Executor;

const MAGIC: &[u8; 8] = b"meridian";
const HEADER_BYTES: usize = MAGIC.len() + 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub config_hash: u64,
    /// The names of the sender, and of the node that it means to be talking to.
    pub from: String,
    pub to: String,
    /// Chosen at random when the sender started, to tell apart two processes with one name.
    pub process: u64,
    pub channel: Channel,
}

/// Which of the messages between two nodes a connection is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Channel {
    pub(crate) from: Executor,
    pub(crate) to: Executor,
    pub(crate) is_bulk: bool,
}

impl Channel {
    pub(crate) fn reversed(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum HelloError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it does not speak Meridian's protocol between nodes")]
    NotMeridian,
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Hello {
    pub fn to_bytes(&self) -> Vec<u8> {
        let body = codec::seal(Format::Peer, self);
        let length = u16::try_from(body.len()).expect("names are short");
        [MAGIC.as_slice(), &length.to_le_bytes(), &body].concat()
    }

    /// The same, but with this version of the `peer` format.
    pub fn to_bytes_of(&self, version: u8) -> Vec<u8> {
        let mut bytes = self.to_bytes();
        let (body, checksum) = bytes[HEADER_BYTES..].split_last_chunk_mut().expect("it is sealed");
        body[0] = version;
        *checksum = crc32c::crc32c(body).to_le_bytes();
        bytes
    }

    /// The hello at the start of `bytes`, if it has all arrived. Neither its versions nor its checksum
    /// are checked, so that a relay serves nodes that are newer than it.
    pub fn peek(bytes: &[u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk()?;
        codec::decode_prefix(rest.get(Format::Peer.header().count()..body_length(header).ok()?)?)
            .ok()
    }

    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Result<Self, HelloError> {
        Ok(Self::read_with_version(stream).await?.0)
    }

    pub async fn read_with_version(
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Result<(Self, u8), HelloError> {
        let mut header = [0; HEADER_BYTES];
        stream.read_exact(&mut header).await?;
        let mut body = vec![0; body_length(&header)?];
        stream.read_exact(&mut body).await?;
        Ok((codec::unseal(Format::Peer, &body)?, body[0]))
    }
}

/// Why the node that sent `theirs` is not the one that `ours` was meant for.
pub(super) fn mismatch(ours: &Hello, theirs: &Hello) -> Option<String> {
    let Hello { from, to, .. } = theirs;
    if theirs.config_hash != ours.config_hash {
        Some(format!(
            "{from:?} runs from a cluster file with another id, regions, counts or attributes"
        ))
    } else if *from != ours.to {
        Some(format!("the node there is {from:?}"))
    } else {
        (*to != ours.from).then(|| format!("{from:?} wants the node {to:?}"))
    }
}

fn body_length(header: &[u8; HEADER_BYTES]) -> Result<usize, HelloError> {
    match header {
        [magic @ .., low, high] if magic == MAGIC => Ok(u16::from_le_bytes([*low, *high]).into()),
        _ => Err(HelloError::NotMeridian),
    }
}

pub(crate) fn describe_format(formats: &mut impl FormatRegistry) {
    formats.shape::<Hello>(Format::Peer, "hello");
    // Only up to its own version: the bytes after that hold other formats' versions.
    formats.sample(Format::Peer, "start of a hello", &Hello::default().to_bytes()[..=HEADER_BYTES]);
}
