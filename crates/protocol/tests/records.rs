//! Some readers decode only a record's leading fields, or borrow from it, and so repeat its layout.

use meridian_model::api::IdempotencyKey;
use meridian_model::{
    Fingerprint, FoldNumber, LogId, LogTime, Position, RequestId, Timeline, ValueRef, codec,
};
use meridian_protocol::UnpackedBatch;
use meridian_protocol::records::*;

const TIME: LogTime = LogTime::from_micros(300);

#[test]
fn a_borrowed_write_is_the_write_that_was_packed() {
    let (id, entity) = (RequestId { client: "c".into(), sequence: 9 }, "e".into());
    let changes = [("a", Some(ValueRef::Integer(1)))].into_iter().collect();
    let (fingerprint, quota_kib) =
        (Fingerprint::of_write(&id, &entity, &changes), 5.try_into().ok());
    let address = Some(std::net::IpAddr::from([10, 0, 0, 7]).into());
    let idempotency_key = IdempotencyKey {
        id,
        settled_below: 7,
        stamp: None,
        quota_kib,
        address,
        fingerprint,
        keeps_gaps: false,
    };
    let packed = BatchedWrite { idempotency_key, entity, changes };
    let record = Batch { time: LogTime::ZERO, updates: vec![packed.clone()] }.pack(
        TIME,
        true,
        1,
        Vec::new(),
        Vec::new(),
    );
    assert_eq!(read_prefix::<LogTime>(&record), TIME);

    let batch = UnpackedBatch::of(&record);
    let [write] = Vec::from_iter(batch.writes())[..] else { panic!("{batch:?}") };
    assert_eq!(write.idempotency_key(), packed.idempotency_key);
    assert_eq!(write.id(), (codec::RawBytes(b"c"), 9));
    assert_eq!(
        [write.entity, write.changes],
        [packed.entity.as_bytes(), packed.changes.as_bytes()]
    );
}

#[test]
fn leading_fields_are_read_as_they_were_written() {
    let (after, through, import) = (Position(1), Position(2), Some("recipe".to_owned()));
    let horizon = Watermark { fold: FoldNumber(3), position: Position(4), ..Watermark::default() };
    let header = CommitBatch { after, through, time: TIME, horizon, ..CommitBatch::default() };
    let whole = CommitBatch { import: import.clone(), ..header.clone() };
    assert_eq!(CommitBatch::read_header(&codec::encode(&whole)), header);

    let layout = FoldLayout { after, through, time: TIME, ..FoldLayout::default() };
    let whole =
        VerdictBatch { layout, horizon, verdicts: Vec::new(), import, ..VerdictBatch::default() };
    assert_eq!(read_prefix::<FoldLayout>(&codec::encode(&whole)), whole.layout);
}

#[test]
fn every_record_of_a_fold_starts_with_its_span() {
    let [parent, hash] =
        [5, 6].map(|value| LogHash { log: Some(LogId(7)), timeline: Timeline(8), value });
    let (after, through) = (Position(1), Position(2));
    let layout = FoldLayout { after, through, parent, hash, ..FoldLayout::default() };
    let records = [
        codec::encode(&VerdictBatch { layout, ..VerdictBatch::default() }),
        codec::encode(&CommitBatch { after, through, parent, hash, ..CommitBatch::default() }),
        codec::encode(&FeedBatch { after, through, parent, hash, ..FeedBatch::default() }),
    ];
    assert_eq!(records.map(|it| FoldSpan::of(&it)), [FoldSpan { after, through, parent, hash }; 3]);
}
