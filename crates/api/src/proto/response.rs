//! The responses and errors of `service.proto`.

use std::time::Duration;

use meridian_model::api::{CallResponse, Code, CopyDigest, Error, Reply, WriteResult};
use meridian_model::query::{Change, Digest};
use meridian_model::shedding::Level;
use meridian_model::{Cluster, Outcome, Position, StoreKind};
use tonic::Status;
use tonic::metadata::MetadataValue;

use super::BOOKMARK;
use super::codec::{
    Decoded, FieldBudget, Fixed64, ProtoField, ProtoMessage, ProtoReader, ProtoWriter, encoded_as,
    invalid, message,
};
use super::request::calls::*;

/// The gRPC trailer in which a failed call carries its typed error.
pub const ERROR_TRAILER: &str = "meridian-error-bin";
/// The number of `error` in `Response`.
const ERROR: usize = 15;
/// The number of `level` in `Response`.
const LEVEL: usize = 13;
/// The number of `stamp`, in every reply.
const STAMP_FIELD: usize = 13;
/// The number of `redacted`, in the replies that have it.
const REDACTED: usize = 12;

/// The error codes in the order of their numbers, each with the gRPC status that carries it.
const CODES: [(Code, tonic::Code); 7] = [
    (Code::Unknown, tonic::Code::Unknown),
    (Code::Invalid, tonic::Code::InvalidArgument),
    (Code::Unauthenticated, tonic::Code::Unauthenticated),
    (Code::Forbidden, tonic::Code::PermissionDenied),
    (Code::TooOld, tonic::Code::OutOfRange),
    (Code::Overloaded, tonic::Code::ResourceExhausted),
    (Code::Unavailable, tonic::Code::Unavailable),
];

/// Appends a `Response` with no tag.
pub fn encode_response(
    answer: &Result<CallResponse, Error>,
    cluster: &Cluster,
    bytes: &mut Vec<u8>,
) {
    write_answer(answer, &mut ProtoWriter { bytes, cluster: Some(cluster) });
}

/// Appends the field of a `Response` that holds the gateway's level, if it has one.
pub fn encode_level(level: Option<Level>, bytes: &mut Vec<u8>) {
    ProtoWriter { bytes, cluster: None }.put(LEVEL, &level.map(|level| level.to_string()));
}

/// The level in a `Response`, if it has one that can be understood.
pub fn decode_level(bytes: &[u8]) -> Option<Level> {
    let budget = FieldBudget::unlimited();
    ProtoReader::read(bytes, &budget, |it| it.get::<&str>(LEVEL)).ok()?.parse().ok()
}

/// Appends the response of a unary gRPC method: a `WriteResponse`, a `ReadResponse`, and so on.
pub fn encode_unary(response: &CallResponse, cluster: &Cluster, bytes: &mut Vec<u8>) {
    write_response(response, &mut ProtoWriter { bytes, cluster: Some(cluster) });
}

/// Appends a `WatchResponse`, for the response to a `Scan` or to an `Events` call.
pub fn encode_watch(response: &CallResponse, cluster: &Cluster, bytes: &mut Vec<u8>) {
    let number = if matches!(response.reply, Reply::Scan { .. }) { 1 } else { 2 };
    ProtoWriter { bytes, cluster: Some(cluster) }
        .embed(number, |out| write_response(response, out));
}

/// Appends a `SessionResponse`. Each answer comes with its request's tag.
pub fn encode_session(
    answers: &[(u64, Result<CallResponse, Error>)],
    pong: bool,
    level: Option<Level>,
    cluster: &Cluster,
    bytes: &mut Vec<u8>,
) {
    let mut out = ProtoWriter { bytes, cluster: Some(cluster) };
    for (tag, answer) in answers {
        out.embed(1, |out| {
            write_answer(answer, out.put(1, tag));
            encode_level(level, out.bytes);
        });
    }
    out.put(2, &pong);
}

/// Decodes a `Response`. One that cannot be understood says nothing of what happened to the
/// request, so it becomes [`Code::Unknown`].
pub fn decode_response(bytes: &[u8]) -> Result<CallResponse, Error> {
    let budget = FieldBudget::unlimited();
    let answer = ProtoReader::read(bytes, &budget, |it| match it.which(WRITE..=STAMP)? {
        0 if it.has(ERROR) => it.get(ERROR).map(Err),
        _ if it.has(ERROR) => invalid("it has both a reply and an error"),
        number => it.embedded(number, |reply| read_response(number, reply)).map(Ok),
    });
    answer.unwrap_or_else(|error| {
        let message = format!("the gateway's answer is malformed: {}", error.message);
        Err(Error::new(Code::Unknown, message))
    })
}

pub fn status_from_error(error: Error) -> Status {
    let mut typed = Vec::new();
    error.write(&mut ProtoWriter { bytes: &mut typed, cluster: None });
    let mut status = Status::new(CODES[code_number(&error.code) as usize].1, error.message);
    status.metadata_mut().insert_bin(ERROR_TRAILER, MetadataValue::from_bytes(&typed));
    status
}

/// A status without the trailer came from the transport, which cannot know what happened.
pub fn error_from_status(status: &Status) -> Error {
    let trailer = status.metadata().get_bin(ERROR_TRAILER).and_then(|value| value.to_bytes().ok());
    let budget = FieldBudget::unlimited();
    let typed = trailer.and_then(|it| ProtoReader::read(&it, &budget, Error::read).ok());
    typed.unwrap_or_else(|| Error::new(Code::Unknown, status.message()))
}

fn write_answer(answer: &Result<CallResponse, Error>, out: &mut ProtoWriter<'_>) {
    let response = match answer {
        Ok(response) => response,
        Err(error) => return error.put(ERROR, out),
    };
    let number = match response.reply {
        Reply::Write { .. } => WRITE,
        Reply::Transact(_) => TRANSACT,
        Reply::Read { .. } | Reply::PendingRead { .. } => READ,
        Reply::Search { .. } => SEARCH,
        Reply::History { .. } => HISTORY,
        Reply::Scan { .. } => SCAN,
        Reply::Events { .. } => EVENTS,
        Reply::Verify { .. } | Reply::Verifying { .. } => VERIFY,
        Reply::Import { .. } => IMPORT,
        Reply::Writes(_) => WRITES,
        Reply::Stamp => STAMP,
    };
    out.embed(number, |out| write_response(response, out));
}

fn write_response(response: &CallResponse, out: &mut ProtoWriter<'_>) {
    match &response.reply {
        Reply::Write { position } => out.put(1, position),
        Reply::Writes(results) => out.put(1, results),
        Reply::Transact(outcome) => {
            outcome.write(out);
            out.put(6, &response.says_read_again())
        }
        Reply::Read { position, entities } => out.put(1, position).put(2, entities),
        Reply::PendingRead { position, entities, pending, rehearse } => {
            out.put(1, position).put(2, entities).put(3, pending).put(4, &rehearse.then_some(true))
        }
        Reply::Search { position, entities, next_page, values, count } => {
            out.put(1, position).put(2, entities).put(3, next_page).put(4, values).put(5, count)
        }
        Reply::History { position, changes, next_page } => {
            out.put(1, position).put(2, changes).put(3, next_page)
        }
        Reply::Scan { position, entities, more, partial } => {
            out.put(1, position).put(2, entities).put(3, more).put(4, partial)
        }
        Reply::Events { entries, through, more } => {
            out.put(1, entries).put(2, through).put(3, more)
        }
        Reply::Verify { position, copies } => out.put(1, position).put(2, copies),
        Reply::Verifying { position, percent, resume } => {
            out.embed(3, |out| _ = out.put(1, percent).put(2, resume));
            out.put(1, position)
        }
        Reply::Import { position } => out.put(1, position),
        Reply::Stamp => out,
    };
    out.put(REDACTED, &response.redacted.then_some(true));
    out.put(STAMP_FIELD, &response.stamp).put(BOOKMARK, &response.bookmark);
}

fn read_response(number: usize, it: &ProtoReader<'_>) -> Decoded<CallResponse> {
    let reply = match number {
        WRITE => Reply::Write { position: it.get(1)? },
        WRITES => Reply::Writes(it.get(1)?),
        TRANSACT => Reply::Transact(Outcome::read(it)?),
        READ if it.has(3) || it.has(4) => Reply::PendingRead {
            position: it.get(1)?,
            entities: it.get(2)?,
            pending: it.get(3)?,
            rehearse: it.get(4)?,
        },
        READ => Reply::Read { position: it.get(1)?, entities: it.get(2)? },
        SEARCH => Reply::Search {
            position: it.get(1)?,
            entities: it.get(2)?,
            next_page: it.get(3)?,
            values: it.get(4)?,
            count: it.get(5)?,
        },
        HISTORY => {
            Reply::History { position: it.get(1)?, changes: it.get(2)?, next_page: it.get(3)? }
        }
        SCAN => {
            let (more, partial) = (it.get(3)?, it.get(4)?);
            Reply::Scan { position: it.get(1)?, entities: it.get(2)?, more, partial }
        }
        EVENTS => Reply::Events { entries: it.get(1)?, through: it.get(2)?, more: it.get(3)? },
        VERIFY if it.has(3) => {
            let (percent, resume) = it.embedded(3, |it| Ok((it.get(1)?, it.get(2)?)))?;
            Reply::Verifying { position: it.get(1)?, percent, resume }
        }
        VERIFY => Reply::Verify { position: it.get(1)?, copies: it.get(2)? },
        IMPORT => Reply::Import { position: it.get(1)? },
        STAMP => Reply::Stamp,
        _ => return invalid("the reply is missing"),
    };
    let redacted = matches!(number, READ | HISTORY | SCAN) && it.get(REDACTED)?;
    Ok(CallResponse { reply, bookmark: it.get(BOOKMARK)?, stamp: it.get(STAMP_FIELD)?, redacted })
}

impl<'a> ProtoMessage<'a> for Error {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        let Self {
            code,
            message,
            retry_after,
            kept,
            look_after,
            in_every_send,
            as_a_whole,
            region_wide,
        } = self;
        out.put(1, code).put(2, message).put(3, retry_after).put(4, kept).put(5, look_after);
        out.put(6, &in_every_send.then_some(true)).put(7, &as_a_whole.then_some(true));
        out.put(8, &region_wide.then_some(true));
    }

    fn read(it: &ProtoReader<'a>) -> Decoded<Self> {
        Ok(Self {
            code: it.get(1)?,
            message: it.get(2)?,
            retry_after: it.get(3)?,
            kept: it.get(4)?,
            look_after: it.get(5)?,
            in_every_send: it.get(6)?,
            as_a_whole: it.get(7)?,
            region_wide: it.get(8)?,
        })
    }
}

// `Kept`.
message!((oldest: Position = 1, newest: Position = 2));
message!(Change { position = 1, write = 2, time = 3, origin = 4, former_origin = 5, forgotten = 6 });

encoded_as! {
    // A code from a later release reads as `Unknown`, which assumes the least.
    Code as u64: code_number, |it| Ok(CODES.get(it as usize).map_or(Code::Unknown, |it| it.0));
    Duration as u64: |it| crate::millis(*it), |it| Ok(Duration::from_millis(it));
    StoreKind as &str: |it| it.name(), |it| StoreKind::named(it).map_or_else(|| invalid("unknown store"), Ok);
}

fn code_number(code: &Code) -> u64 {
    CODES.iter().position(|it| it.0 == *code).expect("every code is listed") as u64
}

impl ProtoMessage<'_> for WriteResult {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        match self {
            Ok(position) => out.put(1, position),
            Err(error) => out.put(2, error),
        };
    }

    fn read(result: &ProtoReader<'_>) -> Decoded<Self> {
        if result.has(2) { result.get(2).map(Err) } else { result.get(1).map(Ok) }
    }
}

impl ProtoMessage<'_> for CopyDigest {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        let Digest { state, terms, changes, tombstones, order } = self.digest;
        out.put(1, &self.region).put(2, &self.kind).put(3, &self.copy);
        out.put(4, &state.map(Fixed64)).put(5, &terms.map(Fixed64)).put(6, &changes.map(Fixed64));
        out.put(7, &tombstones.map(Fixed64)).put(8, &order.map(Fixed64)).put(9, &self.unpurged);
    }

    fn read(copy: &ProtoReader<'_>) -> Decoded<Self> {
        let sum = |number| copy.get::<Option<Fixed64>>(number).map(|sum| sum.map(|it| it.0));
        let digest = Digest::from_sums([sum(4)?, sum(5)?, sum(6)?, sum(7)?, sum(8)?]);
        let unpurged = copy.get(9)?;
        Ok(Self { region: copy.get(1)?, kind: copy.get(2)?, copy: copy.get(3)?, digest, unpurged })
    }
}
