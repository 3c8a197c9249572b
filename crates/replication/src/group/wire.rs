//! Parses a peer's Raft message.
//!
//! The library's own parser, `protobuf` 2, has an unfixed advisory for deeply nested unknown fields
//! (RUSTSEC-2024-0437). These are the fields of its `eraftpb.proto` that our groups send.

use bytes::Bytes;
use prost::Message as _;
use protobuf::ProtobufEnum;
use raft::eraftpb;

#[derive(prost::Message)]
struct Message {
    #[prost(int32, tag = "1")]
    msg_type: i32,
    #[prost(uint64, tag = "2")]
    to: u64,
    #[prost(uint64, tag = "3")]
    from: u64,
    #[prost(uint64, tag = "4")]
    term: u64,
    #[prost(uint64, tag = "5")]
    log_term: u64,
    #[prost(uint64, tag = "6")]
    index: u64,
    #[prost(message, repeated, tag = "7")]
    entries: Vec<Entry>,
    #[prost(uint64, tag = "8")]
    commit: u64,
    #[prost(message, optional, tag = "9")]
    snapshot: Option<Snapshot>,
    #[prost(bool, tag = "10")]
    reject: bool,
    #[prost(uint64, tag = "11")]
    reject_hint: u64,
    #[prost(bytes = "bytes", tag = "12")]
    context: Bytes,
    #[prost(uint64, tag = "13")]
    request_snapshot: u64,
    #[prost(uint64, tag = "15")]
    commit_term: u64,
}

#[derive(prost::Message)]
struct Entry {
    #[prost(int32, tag = "1")]
    entry_type: i32,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes = "bytes", tag = "4")]
    data: Bytes,
    #[prost(bytes = "bytes", tag = "6")]
    context: Bytes,
}

#[derive(prost::Message)]
struct Snapshot {
    #[prost(bytes = "bytes", tag = "1")]
    data: Bytes,
    #[prost(message, required, tag = "2")]
    start: SnapshotStart,
}

#[derive(prost::Message)]
struct Members {
    #[prost(uint64, repeated, tag = "1")]
    voters: Vec<u64>,
}

#[derive(prost::Message)]
struct SnapshotStart {
    #[prost(message, required, tag = "1")]
    members: Members,
    #[prost(uint64, tag = "2")]
    index: u64,
    #[prost(uint64, tag = "3")]
    term: u64,
}

/// The records in the result share `body`'s memory.
pub(super) fn parse(body: &Bytes) -> Option<eraftpb::Message> {
    let sent = Message::decode(body.clone()).ok()?;
    Some(eraftpb::Message {
        msg_type: ProtobufEnum::from_i32(sent.msg_type)?,
        to: sent.to,
        from: sent.from,
        term: sent.term,
        log_term: sent.log_term,
        index: sent.index,
        entries: sent.entries.into_iter().map(entry).collect::<Option<_>>()?,
        commit: sent.commit,
        snapshot: sent.snapshot.map(snapshot).into(),
        reject: sent.reject,
        reject_hint: sent.reject_hint,
        context: sent.context,
        request_snapshot: sent.request_snapshot,
        commit_term: sent.commit_term,
        ..Default::default()
    })
}

fn entry(Entry { entry_type, term, index, data, context }: Entry) -> Option<eraftpb::Entry> {
    let entry_type = ProtobufEnum::from_i32(entry_type)?;
    Some(eraftpb::Entry { entry_type, term, index, data, context, ..Default::default() })
}

fn snapshot(Snapshot { data, start }: Snapshot) -> eraftpb::Snapshot {
    let SnapshotStart { members, index, term } = start;
    let mut metadata = eraftpb::SnapshotMetadata { index, term, ..Default::default() };
    metadata.mut_conf_state().voters = members.voters;
    eraftpb::Snapshot { data, metadata: Some(metadata).into(), ..Default::default() }
}

#[cfg(test)]
mod tests {
    use protobuf::Message as _;

    use super::*;

    #[test]
    fn every_field_is_read_as_the_library_writes_it() {
        let mut sent = eraftpb::Message {
            msg_type: eraftpb::MessageType::MsgAppend,
            to: 1,
            from: 2,
            term: 3,
            log_term: 4,
            index: 5,
            commit: 6,
            reject: true,
            reject_hint: 7,
            context: "message".into(),
            request_snapshot: 8,
            commit_term: 9,
            ..Default::default()
        };
        let record = sent.entries.push_default();
        (record.entry_type, record.term, record.index) =
            (eraftpb::EntryType::EntryConfChange, 10, 11);
        (record.data, record.context) = ("data".into(), "record".into());
        sent.mut_snapshot().data = "snapshot".into();
        let start = sent.mut_snapshot().mut_metadata();
        (start.index, start.term) = (12, 13);
        start.mut_conf_state().voters = vec![1, 2, 3];
        assert_eq!(parse(&sent.write_to_bytes().unwrap().into()), Some(sent));
    }

    #[test]
    fn a_million_nested_unknown_fields_are_refused() {
        let start_of_group_17 = [0x8b, 0x01];
        assert_eq!(parse(&start_of_group_17.repeat(1_000_000).into()), None);
    }
}
