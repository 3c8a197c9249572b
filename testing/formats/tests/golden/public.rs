//! The formats whose types are public: messages, records, bookmarks and the client's session.

use std::time::Duration;

use meridian_api::frames;
use meridian_model::api::{Call, CallRequest, Error, IdempotencyKey};
use meridian_model::cluster::RoleName;
use meridian_model::{
    Bookmark, Bucket, Changes, Cluster, ClusterId, Fingerprint, Format, FormatRegistry, LogTime,
    Peer, Position, RequestId, Stamp, StoreKind, Transaction, Value, ValueRef, codec,
};
use meridian_protocol::Message;
use meridian_protocol::records::{
    Batch, BatchRecord, BatchedWrite, Block, CommitBatch, FeedBatch, FoldRecord, Proposal,
    VerdictBatch,
};

pub(crate) fn describe(formats: &mut impl FormatRegistry) {
    formats.shape::<(Peer, Peer, Message)>(Format::Peer, "envelope");
    formats.shape::<FeedBatch>(Format::Peer, "feed batch");
    records(formats);
    session(formats);
    folder(formats);

    formats.shape::<Bookmark>(Format::Bookmark, "bookmark");
    let text = Bookmark::at(ClusterId(7), Position(812)).to_string();
    formats.sample(Format::Bookmark, "text", text.as_bytes());

    formats.shape::<Stamp>(Format::Stamp, "stamp");
    formats.sample(Format::Stamp, "text", Stamp::default().to_string().as_bytes());

    // These are encoded inside plain bytes, where a tracer cannot follow.
    let stores = StoreKind::ALL.map(Format::Store);
    for format in [Format::Peer, Format::Records].into_iter().chain(stores) {
        formats.shape::<(&str, Option<ValueRef<'_>>)>(format, "change");
        formats.sample(format, "changes", changes().as_bytes());
    }
}

pub(crate) fn cluster() -> Cluster {
    Cluster::parse(include_str!("cluster.toml")).unwrap()
}

/// Every kind of value, and a removal.
pub(crate) fn changes() -> Changes {
    let values: [Value; 5] = [
        "loaded".into(),
        (-7).into(),
        Value::Float(0.5),
        true.into(),
        Value::Bytes(vec![0, 255].into()),
    ];
    let values = values.iter().map(|value| Some(value.as_ref())).chain([None]);
    ["status", "eta", "weight", "sealed", "photo", "notes"].into_iter().zip(values).collect()
}

fn records(formats: &mut impl FormatRegistry) {
    formats.shape::<Batch>(Format::Records, "batch");
    formats.shape::<BatchRecord<'static>>(Format::Records, "batch record");
    formats.shape::<Block>(Format::Records, "block");
    formats.shape::<Proposal>(Format::Records, "proposal");
    formats.shape::<FoldRecord>(Format::Records, "fold");
    formats.shape::<VerdictBatch>(Format::Records, "verdict_batch");
    formats.shape::<CommitBatch>(Format::Records, "commit_batch");

    let id = RequestId { client: "depot-17".into(), sequence: 42 };
    let (entity, changes) = ("shipment/1".into(), changes());
    // A resend is known by these, however long ago and by whichever build the first was logged.
    let fingerprint = Fingerprint::of_write(&id, &entity, &changes);
    let of_transaction = Fingerprint::of_transaction(&id, &Transaction::default());
    formats.sample(Format::Records, "fingerprints", &codec::encode(&(fingerprint, of_transaction)));
    let idempotency_key = IdempotencyKey { fingerprint, ..IdempotencyKey::new(id, 40) };
    let updates = vec![BatchedWrite { idempotency_key, entity, changes }];
    let batch = Batch { time: LogTime::from_micros(5), updates };
    let packed = batch.pack(LogTime::from_micros(6), true, 7, Vec::new(), Vec::new());
    assert_eq!(Batch::unpack(&packed), codec::encode(&batch));
    formats.sample(Format::Records, "packed batch", &packed);

    // They say which stripe's log and which shard a key is in.
    formats.shape::<Bucket>(Format::Records, "bucket");
    let buckets = ["", "shipment/1", "é"].map(Bucket::of);
    formats.sample(Format::Records, "buckets", &codec::encode(&buckets));
}

/// Only the framing has a version. The bodies are protobuf, which evolves by adding fields.
fn session(formats: &mut impl FormatRegistry) {
    assert_eq!(frames::PROTOCOL, format!("meridian-session/{}", Format::Session.version()));
    let (timeout, mut sent) = (Duration::from_secs(1), Vec::new());
    let request = CallRequest { call: Call::Verify { resume: None }, bookmark: None, timeout };
    frames::put_ping(&mut sent);
    frames::put_request(9, &request, timeout, &mut sent).unwrap();
    frames::put_answer(9, &Err(Error::invalid("no")), None, &cluster(), &mut sent);
    formats.sample(Format::Session, "ping, request and answer", &sent);
}

/// A stamp and a hello hold a hash of the cluster file, and a role's folder has its name.
fn folder(formats: &mut impl FormatRegistry) {
    let cluster = cluster();
    for format in [Format::Folder, Format::Peer] {
        formats.sample(format, "config_hash", &cluster.config_hash().to_le_bytes());
    }
    let roles = Vec::from_iter(cluster.peers().map(|peer| RoleName::from(peer).to_string()));
    formats.sample(Format::Folder, "roles", roles.join(" ").as_bytes());
}
