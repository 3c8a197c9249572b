//! A call whose token has ended is not submitted, wherever it waits.

use meridian_model::api::{Ack, Code, Error};
use meridian_model::{BlockNumber, Bookmark, ClusterId, Origin, Position, Region, SealedBlock};
use meridian_protocol::Message;

use super::harness::*;

fn revoke(gateway: &mut TestGateway) -> Vec<Option<Code>> {
    gateway.role.revoke(gateway.now, |_| Some(Error::new(Code::Unauthenticated, "revoked")));
    gateway.ended().into_iter().map(|(_, error)| error).collect()
}

/// Whether anything goes to the log in the next few seconds.
fn submits(gateway: &mut TestGateway, folded: SealedBlock) -> bool {
    (0..50).any(|_| {
        let mut progress = progress(2, 1);
        progress.generations.push(folded);
        gateway.hear_hub(progress, metadata(Some(1)));
        gateway.wait(100);
        let mut sent = gateway.tick().all.into_iter();
        sent.any(|(_, it)| matches!(it, Message::Append { .. } | Message::Submit(..)))
    })
}

#[test]
fn what_waits_for_a_bookmark_or_a_leader_is_refused_and_never_sent() {
    let block = SealedBlock {
        origin: Origin::first(Region(1)),
        number: BlockNumber(9),
        ..Default::default()
    };
    let mut ahead = Bookmark::at(ClusterId(1), Position::ZERO);
    ahead.cover(block);
    for (bookmark, term) in [(Some(ahead), Some(1)), (None, None)] {
        for is_revoked in [false, true] {
            let mut gateway = TestGateway::new(cluster(3, 3, 1));
            gateway.hear_hub(progress(1, 0), metadata(term));
            gateway.tick();
            gateway.bookmark = bookmark.clone();
            gateway.call(write("a", 1, Ack::Global));
            gateway.call(transact(set(1)));
            if is_revoked {
                assert_eq!(revoke(&mut gateway), [Some(Code::Unauthenticated); 2]);
            }
            assert_eq!(submits(&mut gateway, block), !is_revoked);
        }
    }
}

#[test]
fn what_has_been_sent_is_unknown_and_is_not_resent_for_long() {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    gateway.hear_hub(progress(1, 0), metadata(Some(1)));
    gateway.call(write("a", 1, Ack::Global));
    gateway.tick();
    assert_eq!(revoke(&mut gateway), []);
    gateway.wait(1_000);
    assert_eq!(revoke(&mut gateway), [Some(Code::Unknown)]);
    assert!(!submits(&mut gateway, SealedBlock::default()));
}
