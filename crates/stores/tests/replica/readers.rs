//! What a copy keeps, past its age, for a subscriber or a listing.

use meridian_model::query::{KeyFilter, Query, QueryBudget};
use meridian_model::{Peer, Position, StoreKind};
use meridian_protocol::{CorrelationId, Input, Message, QueryRequest};

use super::world::{GATEWAY, ME, ReplicaWorld, of_kind};

const AT: Position = Position(1);

/// One copy, which keeps four seconds of the log.
struct AgeingCopy(ReplicaWorld, Peer);

impl AgeingCopy {
    fn new(kind: StoreKind) -> Self {
        let copy = of_kind(kind, ME);
        Self(ReplicaWorld::new(0, &[copy]), copy)
    }

    /// There is a write each second, and a gateway may say that it `has_a_reader` at [`AT`].
    fn pass(&mut self, seconds: u64, has_a_reader: bool) {
        let Self(world, me) = self;
        for _ in 0..seconds {
            let announcement = has_a_reader.then(|| QueryRequest {
                correlation_id: CorrelationId(0),
                at: Position::ZERO,
                once: Position::ZERO,
                timeout: Default::default(),
                budget: QueryBudget::Light,
                holder: 0,
                query: events(),
            });
            let message = Message::Queries(announcement.into_iter().collect());
            world.input(*me, Input::Message { from: GATEWAY, message });
            let copy = world.copies.get_mut(me).unwrap();
            copy.replica.retain_for_subscribers(world.now, &*copy.store, true);
            world.write(1);
            world.run_for(1_000);
        }
    }

    fn restart(&mut self) {
        self.0.copies[&self.1].store.save().unwrap();
        self.0.start(self.1);
    }

    fn serves_the_subscriber(&self) -> bool {
        self.0.copies[&self.1].store.answer(self.0.feed.position, &events()).is_ok()
    }

    fn floor(&self) -> Position {
        self.0.copies[&self.1].store.retention().floor
    }
}

fn events() -> Query {
    Query::Events { filter: KeyFilter::default(), after: AT, limit: 1 }
}

#[test]
fn a_stream_keeps_nothing_for_a_subscriber_that_is_too_old_and_keeps_asking() {
    let mut stream = AgeingCopy::new(StoreKind::Stream);
    stream.pass(10, false);
    assert!(!stream.serves_the_subscriber());
    stream.pass(20, true);
    let later = Query::Events { filter: KeyFilter::default(), after: Position(20), limit: 1 };
    assert!(stream.0.copies[&stream.1].store.answer(Position(30), &later).is_err());
}

#[test]
fn a_subscriber_that_is_behind_by_more_than_the_retention_outlasts_a_restart() {
    let mut stream = AgeingCopy::new(StoreKind::Stream);
    stream.pass(10, true);
    stream.restart();
    stream.pass(10, false);
    assert!(stream.serves_the_subscriber());
}

#[test]
fn a_listing_that_was_still_young_at_a_restart_is_waited_for_but_not_for_ever() {
    for kind in [StoreKind::Kv, StoreKind::Index] {
        let mut copy = AgeingCopy::new(kind);
        copy.pass(2, true);
        copy.restart();
        copy.pass(10, false);
        assert!(copy.floor() <= AT, "{kind}");
        copy.pass(120, false);
        assert!(copy.floor() > AT, "{kind}");
    }
}
