//! A follower makes use of records that overtake each other, without asking for them again.

use bytes::Bytes;
use meridian_model::{Index, Instant, Lane, Peer, Region};
use meridian_protocol::disk::TapeId;
use meridian_replication::{Follower, TapeSource};

const SOURCE: Peer = Peer::Hub { region: Region(0), lane: Lane(0) };

#[test]
fn records_that_came_early_follow_those_that_fill_the_gap() {
    let mut follower = Follower::new(TapeId::VerdictBatches, [TapeSource::ranked(SOURCE, 0)]);
    let mut tape: Vec<u8> = Vec::new();
    for message in [8..=9, 5..=6, 3..=5, 1..=2, 7..=7] {
        let (head, first) = (Index(tape.len() as u64), Index(u64::from(*message.start())));
        let records = message.map(|number: u8| Bytes::from(vec![number])).collect();
        tape.extend(follower.received(Instant::ZERO, SOURCE, head, first, records).concat());
    }
    assert_eq!(tape, [1, 2, 3, 4, 5, 6, 7, 8, 9]);
}
