//! Well-formed messages that make no sense, from peers that are in the cluster file.
//!
//! Any role may be sent any message by any peer, at any moment of the recording, and must survive.
//! There is one exception. Nodes are trusted not to lie, so a replica that is given a forged log
//! record by another replica ([`is_trusted_record`]) may stop rather than build on it.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use bytes::Bytes;
use meridian_model::{FoldNumber, Index, Peer, Region, Shard, StoreKind, codec};
use meridian_protocol::disk::TapeId;
use meridian_protocol::{Message, RelayedSeed, SeedMessage, TapeMessage};
use protobuf::Message as _;

use crate::FuzzTarget;
use crate::recording::{Stimulus, recording};

/// The receiver and the sender by their places in the cluster, a moment, and the message.
type PeerCase = (u8, u8, u16, Message);

pub(crate) const MESSAGE: FuzzTarget = FuzzTarget { name: "message", seeds, run, rounds: 15_000 };

fn seeds() -> Vec<Vec<u8>> {
    let recording = recording();
    let mut seeds = Vec::new();
    for (to, at, from, message) in recording.samples() {
        let to = recording.histories.keys().position(|peer| *peer == to).expect("it has one");
        let sender = recording.cluster.peers().position(|peer| peer == from).expect("it is one");
        for message in [message.clone()].into_iter().chain(rare_variants(message)) {
            let case: PeerCase = (to as u8, sender as u8, at as u16, message);
            seeds.push(codec::encode(&case).into());
        }
    }
    seeds
}

/// What the sender of `message` might say in a cluster that had been through more.
fn rare_variants(message: &Message) -> Option<Message> {
    Some(match message {
        Message::Tape(tape, TapeMessage::Records { .. }) => {
            let checkpoint = Some((Index(90), Bytes::from_static(&[0, 0])));
            Message::Tape(*tape, TapeMessage::Rebase { base: Index(90), checkpoint })
        }
        Message::Queries(_) => {
            let (at_least, after) = (FoldNumber(1), meridian_model::Position(1));
            Message::Seeding(SeedMessage::Pull {
                transfer: 1,
                chunk: 0,
                at_least,
                after,
                replay: None,
            })
        }
        Message::Saved(_) => {
            let copy = |region| Peer::Store {
                region: Region(region),
                kind: StoreKind::Kv,
                shard: Shard(0),
                copy: 0,
            };
            let message = SeedMessage::Declined { transfer: 1 };
            Message::RelayedSeed(Box::new(RelayedSeed { from: copy(0), to: copy(1), message }))
        }
        _ => return None,
    })
}

fn run(input: &[u8]) -> bool {
    let Ok((to, from, at, message)) = codec::decode::<PeerCase>(input) else { return false };
    let recording = recording();
    let (to, history) = recording.histories.iter().cycle().nth(to.into()).expect("it cycles");
    let from = recording.cluster.peers().cycle().nth(from.into()).expect("it cycles");
    survives(*to, usize::from(at) % history.len(), from, message);
    true
}

/// Returns `false` if the role stops on a forged record, and panics if it fails in any other way.
fn survives(to: Peer, at: usize, from: Peer, message: Message) -> bool {
    thread_local!(static MAY_STOP: Cell<bool> = const { Cell::new(false) });
    // The usual hook would allocate for a backtrace, and libFuzzer's would abort.
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| _ = (!MAY_STOP.get()).then(|| usual(info))));
    });
    MAY_STOP.set(is_trusted_record(from, to, &message));
    let events = vec![Stimulus::Message(from, message)];
    let result = panic::catch_unwind(AssertUnwindSafe(|| recording().replay(to, at, events)));
    let may_stop = MAY_STOP.take();
    let Err(panic) = result else { return true };
    assert!(may_stop, "{to} stopped on a message from {from} that carries no log record");
    // A release build would not stop there: it would wrap around, and go on with a wrong number.
    let overflowed = panic.downcast_ref::<&str>().is_some_and(|it| it.ends_with("with overflow"));
    assert!(!overflowed, "a record from {from} overflows in {to}");
    false
}

/// Whether the message carries log records or checkpoints from one hub or stripe replica to another.
/// The receiver stores those unread, and stops if one later fails to decode or contradicts the log.
fn is_trusted_record(from: Peer, to: Peer, message: &Message) -> bool {
    let holds_tapes = |peer: Peer| peer.lane().is_some();
    let has_records = match message {
        Message::Raft(_, raft) => raft::eraftpb::Message::parse_from_bytes(&raft.body)
            .is_ok_and(|it| it.entries.iter().any(|it| !it.data.is_empty()) || it.has_snapshot()),
        Message::Tape(_, TapeMessage::Records { records, .. }) => !records.is_empty(),
        Message::Tape(TapeId::VerdictBatches, TapeMessage::Rebase { checkpoint, .. }) => {
            checkpoint.is_some()
        }
        _ => false,
    };
    has_records && holds_tapes(from) && holds_tapes(to)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tapes on which some replica stops for a record that does not decode.
    fn stopped_by_forgery() -> Vec<TapeId> {
        let mut stopped = Vec::new();
        for (to, at, from, message) in recording().samples() {
            if let Message::Tape(tape, TapeMessage::Records { first, parent, .. }) = *message {
                let records = vec![Bytes::from_static(&[0xff; 3])];
                let forged = Message::Tape(tape, TapeMessage::Records { first, parent, records });
                stopped.extend((!survives(to, at, from, forged)).then_some(tape));
            }
        }
        stopped
    }

    #[test]
    fn a_record_that_does_not_decode_stops_the_replica_that_needs_it() {
        let stopped = stopped_by_forgery();
        assert!(stopped.contains(&TapeId::VerdictBatches), "{stopped:?}");
        assert!(stopped.contains(&TapeId::CommitBatches), "{stopped:?}");
    }

    // Known issue: forged-record-stops-a-replica.
    #[test]
    #[should_panic(expected = "a forged record stopped a replica")]
    fn no_forged_record_stops_a_replica() {
        assert!(stopped_by_forgery().is_empty(), "a forged record stopped a replica");
    }
}
