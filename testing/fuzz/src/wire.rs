//! What nodes send each other, as far as decoding it; [`crate::peers`] takes it from there.

use meridian_model::{Format, LogId, codec};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{
    Batch, Block, CommitBatch, FeedBatch, FoldRecord, Proposal, VerdictBatch,
};
use meridian_server::{Hello, open_frame};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::recording::recording;
use crate::{FuzzTarget, seal};

pub(crate) const HELLO: FuzzTarget = FuzzTarget {
    name: "hello",
    seeds: || {
        let hello = Hello {
            config_hash: 7,
            from: "east-1".into(),
            to: "west-2".into(),
            ..Hello::default()
        };
        vec![codec::encode(&hello).into(), hello.to_bytes()]
    },
    run: |input| {
        let body = seal(Format::Peer, input);
        let sealed = [b"meridian", &(body.len() as u16).to_le_bytes()[..], &body].concat();
        Hello::peek(input).is_some() | Hello::peek(&sealed).is_some()
    },
    rounds: 50_000,
};

pub(crate) const FRAME: FuzzTarget = FuzzTarget {
    name: "frame",
    seeds: || {
        let samples = recording().samples();
        let log = Some(LogId(7));
        samples.map(|(to, _, from, it)| codec::encode(&(from, to, log, it)).into()).collect()
    },
    run: |input| {
        let length = |bytes: &[u8]| (bytes.len() as u32).to_le_bytes();
        let opens = |envelopes: &[u8]| {
            let date = 7u64.to_le_bytes();
            let body = [&[Format::Peer.version()][..], &date, envelopes].concat();
            let frame = [&length(&body)[..], &crc32c::crc32c(&body).to_le_bytes(), &body].concat();
            open_frame(&frame, &mut Vec::new()).is_ok()
        };
        let _ = open_frame(input, &mut Vec::new());
        opens(input) | opens(&[&length(input), input].concat())
    },
    rounds: 100_000,
};

pub(crate) const RECORD: FuzzTarget = FuzzTarget {
    name: "record",
    seeds: || recording().records.iter().map(|(_, record)| record.to_vec()).collect(),
    run: |input| {
        let kinds: [fn(&[u8]) -> bool; _] = [
            survives::<Batch>,
            survives::<Block>,
            survives::<Proposal>,
            survives::<FoldRecord>,
            survives::<VerdictBatch>,
            survives::<CommitBatch>,
            survives::<FeedBatch>,
            survives::<TapeId>,
        ];
        kinds.iter().filter(|decodes| decodes(input)).count() > 0
    },
    rounds: 100_000,
};

/// Whatever decodes can be sent on, and means the same when it arrives.
fn survives<T: Serialize + DeserializeOwned>(input: &[u8]) -> bool {
    let Ok(value) = codec::decode::<T>(input) else { return false };
    let sent = codec::encode(&value);
    assert_eq!(codec::encode(&codec::decode::<T>(&sent).expect("it was encoded")), sent);
    true
}
