//! Well-formed messages that make no sense, from peers that are in the cluster file.
//!
//! Any role may be sent any message by any peer, at any moment of the recording. The exception is
//! [`is_trusted_record`], which marks the trust boundary.

use bytes::Bytes;
use meridian_model::{FoldNumber, Index, Peer, codec};
use meridian_protocol::disk::TapeId;
use meridian_protocol::{Message, SeedMessage, TapeMessage};
use protobuf::Message as _;

use crate::FuzzTarget;
use crate::recording::{RecordedEvent, recording};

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
            seeds.push(
                codec::encode::<PeerCase>(&(to as u8, sender as u8, at as u16, message)).into(),
            );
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
            Message::Seeding(SeedMessage::Pull { transfer: 1, chunk: 0, at_least: FoldNumber(1) })
        }
        _ => return None,
    })
}

fn run(input: &[u8]) -> bool {
    let Ok((to, from, at, message)) = codec::decode::<PeerCase>(input) else { return false };
    let recording = recording();
    let (to, history) = recording.histories.iter().cycle().nth(to.into()).expect("it cycles");
    let from = recording.cluster.peers().cycle().nth(from.into()).expect("it cycles");
    if is_trusted_record(from, *to, &message) {
        return false;
    }
    recording.replay(
        *to,
        usize::from(at) % history.len(),
        vec![RecordedEvent::Message(from, message)],
    );
    true
}

/// Whether it carries the log's own records or checkpoints, from a peer whose job is to hold them.
/// A role stores those as they come, and panics when it finds that they contradict what it knows.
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
