//! The Rust client's session: the model's own encoding, with neither HTTP/2 nor protobuf under it.
//!
//! The client upgrades an HTTP/1.1 connection. Then each side sends frames: the length of a body,
//! a tag, and the body. An answer has its request's tag. A write's changes cross as the packed
//! bytes that they are, and nothing is built on the way, so a call costs few allocations.

use std::time::Duration;

use meridian_model::api::{Call, CallRequest, CallResponse, Code, Error, Reply};
use meridian_model::{Bookmark, codec};
use postcard::de_flavors::{Flavor, Slice};
use serde::{Deserialize, Serialize};

use crate::proto::MESSAGE_BYTES;

pub const PATH: &str = "/v1/session";
/// The value of the `Upgrade` header. Its number is the version of [`Format::Session`](meridian_model::Format).
pub const PROTOCOL: &str = "meridian-session/5";
/// The tag of a ping and of its answer. They have no body.
pub const PING: u64 = 0;

const HEADER_BYTES: usize = 12;
/// What decoding one request may take: a step for each text, and for each byte of anything else.
/// Two bytes can spell a part that takes a hundred in memory, so a limit on bytes is not enough.
const STEPS: usize = 1 << 19;

/// The last is the timeout, in milliseconds.
pub type RequestBody = (Call, Option<Bookmark>, u32);

pub fn put_ping(frames: &mut Vec<u8>) {
    put(PING, &(), frames);
}

/// Takes the timeout apart from the request, since each send has less of it left. Adds nothing if
/// the request is too large, as the gateway would end the whole session over it.
pub fn put_request(
    tag: u64,
    request: &CallRequest,
    timeout: Duration,
    frames: &mut Vec<u8>,
) -> Result<(), Error> {
    let start = frames.len();
    put(tag, &(&request.call, &request.bookmark, crate::millis(timeout).max(1)), frames);
    if frames.len() - start > HEADER_BYTES + MESSAGE_BYTES {
        frames.truncate(start);
        return Err(Error::invalid(format!("the request is larger than {MESSAGE_BYTES} bytes")));
    }
    Ok(())
}

pub fn read_request(body: &[u8]) -> Result<CallRequest, Error> {
    let mut reader = postcard::Deserializer::from_flavor(StepLimited(Slice::new(body), STEPS));
    match (RequestBody::deserialize(&mut reader), reader.finalize()) {
        (Ok((call, bookmark, millis)), Ok([])) if bookmark.iter().all(Bookmark::is_plausible) => {
            Ok(CallRequest { call, bookmark, timeout: crate::timeout(Some(millis.into())) })
        }
        _ => {
            Err(Error::invalid("the request is malformed, nests too deeply or has too many parts"))
        }
    }
}

pub fn put_answer(tag: u64, mut answer: Result<CallResponse, Error>, frames: &mut Vec<u8>) {
    if let Ok(CallResponse { reply: Reply::Events { entries, .. }, .. }) = &mut answer {
        entries.iter_mut().for_each(|entry| entry.id = entry.id.take().and_then(|id| id.public()));
    }
    put(tag, &answer, frames);
}

/// An answer that cannot be understood says nothing of what happened, so it is `Unknown`.
pub fn read_answer(body: &[u8]) -> Result<CallResponse, Error> {
    codec::decode(body)
        .unwrap_or_else(|_| Err(Error::new(Code::Unknown, "the gateway's answer is malformed")))
}

fn put(tag: u64, body: &impl Serialize, frames: &mut Vec<u8>) {
    let start = frames.len();
    frames.extend_from_slice(&[0; 4]);
    frames.extend_from_slice(&tag.to_le_bytes());
    codec::encode_into(body, frames);
    let length = u32::try_from(frames.len() - start - HEADER_BYTES).unwrap_or(u32::MAX);
    frames[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Bytes that end early, once so many steps have been taken through them.
struct StepLimited<'a>(Slice<'a>, usize);

impl StepLimited<'_> {
    fn step(&mut self) -> postcard::Result<()> {
        self.1 = self.1.checked_sub(1).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        Ok(())
    }
}

impl<'a> Flavor<'a> for StepLimited<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.step().and_then(|()| self.0.pop())
    }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.step().and_then(|()| self.0.try_take_n(count))
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.0.finalize()
    }
}

/// Finds the frames in a stream that arrives in arbitrary pieces. It copies only what it cannot
/// hand on at once, so as a rule a connection has no buffer.
#[derive(Default)]
pub struct Deframer(Vec<u8>);

impl Deframer {
    /// The bytes that have been fed and not yet taken.
    pub fn held(&self) -> usize {
        self.0.len()
    }

    /// Offers `take` the tag and body of each whole frame. One that it turns down is kept for the
    /// next call, with all that follow, and the result is false. Fails as soon as a body is known
    /// to pass `most_bytes`.
    pub fn feed(
        &mut self,
        piece: &[u8],
        most_bytes: usize,
        mut take: impl FnMut(u64, &[u8]) -> bool,
    ) -> Result<bool, Error> {
        let is_fresh = self.0.is_empty();
        if !is_fresh {
            self.0.extend_from_slice(piece);
        }
        let (mut rest, mut all_taken) = (if is_fresh { piece } else { &self.0 }, true);
        while let Some((length, after)) = rest.split_first_chunk()
            && let Some((tag, after)) = after.split_first_chunk()
        {
            let length = u32::from_le_bytes(*length) as usize;
            if length > most_bytes {
                return Err(Error::invalid("a frame is too large"));
            }
            let Some((body, after)) = after.split_at_checked(length) else { break };
            all_taken = take(u64::from_le_bytes(*tag), body);
            if !all_taken {
                break;
            }
            rest = after;
        }
        if rest.len() != self.0.len() || is_fresh {
            self.0 = rest.to_vec();
        }
        Ok(all_taken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_any_cutting_and_being_turned_down() {
        let sent: Vec<(u64, Vec<u8>)> = (1..).zip([3, 40, 0, 120, 1].map(|n| vec![7; n])).collect();
        let mut stream = Vec::new();
        sent.iter().for_each(|(tag, body)| put(*tag, body, &mut stream));
        for piece in [1, 4, 12, 13, 100, usize::MAX] {
            let (mut deframer, mut found, mut willing) = (Deframer::default(), Vec::new(), true);
            let mut take = |tag, body: &[u8]| {
                willing = !willing;
                found.extend(willing.then(|| (tag, codec::decode::<Vec<u8>>(body).unwrap())));
                willing
            };
            for mut piece in stream.chunks(piece) {
                while !deframer.feed(std::mem::take(&mut piece), 121, &mut take).unwrap() {}
            }
            assert_eq!((&found, deframer.held()), (&sent, 0));
        }
        assert!(Deframer::default().feed(&stream, 120, |_, _| true).is_err());
    }
}
