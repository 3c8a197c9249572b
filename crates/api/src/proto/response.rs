//! Conversions for the responses and errors of `service.proto`.

use std::time::Duration;

use meridian_model::api::{CallResponse, Code, CopyDigest, Error, PageToken, Reply, WriteResult};
use meridian_model::query::Digest;
use meridian_model::{Cluster, Position, StoreKind, Write};
use prost::Message;
use tonic::Status;
use tonic::metadata::MetadataValue;

use super::data::{decode_region, encode_region};
use super::transaction::decode_outcome;
use super::v1::response::Reply as Wire;
use super::{each, entries, narrow, required, v1};

/// The trailer in which a failed call carries its typed error.
pub const ERROR_TRAILER: &str = "meridian-error-bin";

pub fn encode_response(response: CallResponse, cluster: &Cluster) -> Wire {
    let (read_again, bookmark) = (response.says_read_again(), response.bookmark.to_string());
    match response.reply {
        Reply::Write { position } => {
            Wire::Write(v1::WriteResponse { position: position.map(|at| at.0), bookmark })
        }
        Reply::Writes(results) => Wire::Writes(v1::WritesResponse {
            results: results.into_iter().map(Into::into).collect(),
            bookmark,
        }),
        Reply::Transact(outcome) => Wire::Transact(v1::TransactResponse {
            position: outcome.position().0,
            outcome: Some(outcome.into()),
            read_again,
            bookmark,
        }),
        Reply::Read { position, entities } => Wire::Read(v1::ReadResponse {
            position: position.0,
            entities: entities.into_iter().map(Into::into).collect(),
            bookmark,
        }),
        Reply::Search { position, entities, next_page } => Wire::Search(v1::SearchResponse {
            position: position.0,
            entities: entities.into_iter().map(Into::into).collect(),
            next_page: next_page.map(|page| page.0),
            bookmark,
        }),
        Reply::History { position, changes, next_page } => Wire::History(v1::HistoryResponse {
            position: position.0,
            changes: (changes.into_iter())
                .map(|(at, write)| v1::Change { position: at.0, write: Some(write.into()) })
                .collect(),
            next_page: next_page.map(|page| page.0),
            bookmark,
        }),
        Reply::Scan { position, entities, more, partial } => Wire::Scan(v1::ScanResponse {
            position: position.0,
            entities: entities.into_iter().map(Into::into).collect(),
            more,
            partial,
            bookmark,
        }),
        Reply::Events { entries, through, more } => Wire::Events(v1::EventsResponse {
            entries: entries::encode(&entries, cluster),
            through: through.0,
            more,
            bookmark,
        }),
        Reply::Verify { position, copies } => Wire::Verify(v1::VerifyResponse {
            position: position.0,
            copies: copies.iter().map(|copy| encode_copy(copy, cluster)).collect(),
            unfinished: None,
            bookmark,
        }),
        Reply::Verifying { position, percent, resume } => Wire::Verify(v1::VerifyResponse {
            position: position.0,
            copies: Vec::new(),
            unfinished: Some(v1::Unfinished { percent: percent.into(), resume: resume.0 }),
            bookmark,
        }),
        Reply::Import { position } => {
            Wire::Import(v1::ImportResponse { position: position.0, bookmark })
        }
    }
}

/// A response that cannot be understood says nothing of what happened, so it is `Unknown`.
pub fn decode_response(wire: Option<Wire>) -> Result<CallResponse, Error> {
    match wire {
        Some(Wire::Error(error)) => Err(error.into()),
        wire => decode_reply(wire).map_err(|error| {
            let message = format!("the gateway's answer is malformed: {}", error.message);
            Error::new(Code::Unknown, message)
        }),
    }
}

fn decode_reply(wire: Option<Wire>) -> Result<CallResponse, Error> {
    let (reply, bookmark) = match required(wire, "the reply")? {
        Wire::Write(v1::WriteResponse { position, bookmark }) => {
            (Reply::Write { position: position.map(Position) }, bookmark)
        }
        Wire::Writes(v1::WritesResponse { results, bookmark }) => {
            (Reply::Writes(results.into_iter().map(Into::into).collect()), bookmark)
        }
        Wire::Transact(v1::TransactResponse { position, outcome, bookmark, .. }) => {
            (Reply::Transact(decode_outcome(position, outcome)?), bookmark)
        }
        Wire::Read(v1::ReadResponse { position, entities, bookmark }) => {
            (Reply::Read { position: Position(position), entities: each(entities)? }, bookmark)
        }
        Wire::Search(v1::SearchResponse { position, entities, next_page, bookmark }) => {
            let entities = entities.into_iter().map(Into::into).collect();
            let next_page = next_page.map(PageToken);
            (Reply::Search { position: Position(position), entities, next_page }, bookmark)
        }
        Wire::History(v1::HistoryResponse { position, changes, next_page, bookmark }) => {
            let (changes, next_page) = (each(changes)?, next_page.map(PageToken));
            (Reply::History { position: Position(position), changes, next_page }, bookmark)
        }
        Wire::Scan(v1::ScanResponse { position, entities, more, partial, bookmark }) => {
            let entities = each(entities)?;
            (Reply::Scan { position: Position(position), entities, more, partial }, bookmark)
        }
        Wire::Events(v1::EventsResponse { entries, through, more, bookmark }) => (
            Reply::Events { entries: entries::decode(entries)?, through: Position(through), more },
            bookmark,
        ),
        Wire::Verify(v1::VerifyResponse { position, unfinished: Some(it), bookmark, .. }) => {
            let (percent, resume) = (it.percent.min(100) as u8, PageToken(it.resume));
            (Reply::Verifying { position: Position(position), percent, resume }, bookmark)
        }
        Wire::Verify(v1::VerifyResponse { position, copies, unfinished: None, bookmark }) => {
            (Reply::Verify { position: Position(position), copies: each(copies)? }, bookmark)
        }
        Wire::Import(v1::ImportResponse { position, bookmark }) => {
            (Reply::Import { position: Position(position) }, bookmark)
        }
        Wire::Error(error) => return Err(error.into()),
    };
    Ok(CallResponse { reply, bookmark: bookmark.parse()? })
}

impl From<WriteResult> for v1::WriteResult {
    fn from(result: WriteResult) -> Self {
        match result {
            Ok(position) => Self { position: position.map(|at| at.0), error: None },
            Err(error) => Self { position: None, error: Some(error.into()) },
        }
    }
}

impl From<v1::WriteResult> for WriteResult {
    fn from(v1::WriteResult { position, error }: v1::WriteResult) -> Self {
        error.map_or(Ok(position.map(Position)), |error| Err(error.into()))
    }
}

impl TryFrom<v1::Change> for (Position, Write) {
    type Error = Error;

    fn try_from(change: v1::Change) -> Result<Self, Error> {
        Ok((Position(change.position), required(change.write, "a change's write")?.try_into()?))
    }
}

fn encode_copy(copy: &CopyDigest, cluster: &Cluster) -> v1::CopyDigest {
    let Digest { state, terms, changes } = copy.digest;
    let region = Some(encode_region(copy.region, cluster));
    let store = copy.kind.name().into();
    v1::CopyDigest { region, store, copy: copy.copy.into(), state, terms, changes }
}

impl TryFrom<v1::CopyDigest> for CopyDigest {
    type Error = Error;

    fn try_from(copy: v1::CopyDigest) -> Result<Self, Error> {
        Ok(Self {
            region: decode_region(copy.region)?,
            kind: required(StoreKind::named(&copy.store), "a known kind of store")?,
            copy: narrow(copy.copy, "a copy")?,
            digest: Digest { state: copy.state, terms: copy.terms, changes: copy.changes },
        })
    }
}

fn spellings(code: Code) -> (v1::Code, tonic::Code) {
    match code {
        Code::Unknown => (v1::Code::Unknown, tonic::Code::Unknown),
        Code::Invalid => (v1::Code::Invalid, tonic::Code::InvalidArgument),
        Code::Unauthenticated => (v1::Code::Unauthenticated, tonic::Code::Unauthenticated),
        Code::Forbidden => (v1::Code::Forbidden, tonic::Code::PermissionDenied),
        Code::TooOld => (v1::Code::TooOld, tonic::Code::OutOfRange),
        Code::Overloaded => (v1::Code::Overloaded, tonic::Code::ResourceExhausted),
        Code::Unavailable => (v1::Code::Unavailable, tonic::Code::Unavailable),
    }
}

impl From<Error> for v1::Error {
    fn from(error: Error) -> Self {
        Self {
            code: spellings(error.code).0.into(),
            message: error.message,
            retry_after_ms: error.retry_after.map(crate::millis),
            kept: error
                .kept
                .map(|(oldest, newest)| v1::Kept { oldest: oldest.0, newest: newest.0 }),
        }
    }
}

impl From<v1::Error> for Error {
    fn from(error: v1::Error) -> Self {
        // A code from a later version reads as `Unknown`, which assumes the least.
        let code = match error.code() {
            v1::Code::Unknown => Code::Unknown,
            v1::Code::Invalid => Code::Invalid,
            v1::Code::Unauthenticated => Code::Unauthenticated,
            v1::Code::Forbidden => Code::Forbidden,
            v1::Code::TooOld => Code::TooOld,
            v1::Code::Overloaded => Code::Overloaded,
            v1::Code::Unavailable => Code::Unavailable,
        };
        Self {
            code,
            message: error.message,
            retry_after: error.retry_after_ms.map(|millis| Duration::from_millis(millis.into())),
            kept: error.kept.map(|kept| (Position(kept.oldest), Position(kept.newest))),
        }
    }
}

pub fn status_from_error(error: Error) -> Status {
    let mut status = Status::new(spellings(error.code).1, error.message.clone());
    let typed = v1::Error::from(error).encode_to_vec();
    status.metadata_mut().insert_bin(ERROR_TRAILER, MetadataValue::from_bytes(&typed));
    status
}

/// A status without the trailer came from the transport, which cannot know what happened.
pub fn error_from_status(status: &Status) -> Error {
    let trailer = status.metadata().get_bin(ERROR_TRAILER).and_then(|value| value.to_bytes().ok());
    match trailer.and_then(|bytes| v1::Error::decode(bytes).ok()) {
        Some(error) => error.into(),
        None => Error::new(Code::Unknown, status.message()),
    }
}
