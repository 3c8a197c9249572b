//! What watches with values may take of a gateway and of its stores.

use meridian_model::api::{Call, Code, Error, Reply, WatchOptions};
use meridian_model::query::{ChangeEvent, EntityState, KeyFilter, Query, QueryAnswer, QueryError};
use meridian_model::*;

use super::harness::*;

const HEAD: u64 = 200;

/// Every entity has one large attribute, and the stream has these entries from position 2.
struct Watched {
    gateway: TestGateway,
    entries: Vec<ChangeEvent>,
    state: EntityState,
}

fn set(entity: impl Into<Key>, name: &str, bytes: usize) -> Write {
    let changes = Changes::from_iter([(name, Some(ValueRef::String(&"x".repeat(bytes))))]);
    Write { entity: entity.into(), removed: false, changes }
}

impl Watched {
    fn new(entity_bytes: usize, entries: impl IntoIterator<Item = Vec<Write>>) -> Self {
        let mut gateway = TestGateway::new(cluster(1, 1, 1));
        gateway.role = gateway.role.within(64 << 20);
        gateway.hear_hub(progress(7, HEAD), metadata(Some(1)));
        gateway.caller.holder = Some("watcher".into());
        let entries = entries.into_iter().zip(2..).map(|(writes, at)| ChangeEvent {
            position: Position(at),
            time: None,
            origin: REGION,
            id: None,
            writes,
            values: Vec::new(),
        });
        let mut state = EntityState::default();
        state.apply(Position(1), &set("any", "manifest", entity_bytes));
        Self { gateway, entries: entries.collect(), state }
    }

    fn watch(&mut self, count: usize) {
        let (filter, options) = (KeyFilter::default(), WatchOptions { marks: false, values: true });
        let call = Call::Events { filter, after: Some(Position(1)), limit: 1_000, options };
        (0..count).for_each(|_| self.gateway.call(call.clone()));
    }

    /// Plays the stream, and returns the gets that the gateway sends meanwhile.
    fn gets(&mut self) -> Vec<Asked> {
        let mut gets = Vec::new();
        for _ in 0..3 {
            self.gateway.wait(1);
            for asked in self.gateway.tick().queries.into_iter().filter(|it| it.1.at.0 > 0) {
                if let Query::Events { .. } = asked.1.query {
                    let (entries, through) = (self.entries.clone(), Position(HEAD));
                    self.gateway.answer(&asked, HEAD, Ok(QueryAnswer::Events { entries, through }));
                } else if let Query::Get(_) = asked.1.query {
                    gets.push(asked);
                }
            }
        }
        gets
    }

    fn answer(&mut self, gets: &[Asked]) {
        for asked in gets {
            let Query::Get(wanted) = &asked.1.query else { unreachable!() };
            let answer = match wanted.len() * self.state.weight() {
                bytes if bytes > limits::ANSWER_BYTES => Err(QueryError::TooLarge),
                bytes => found(asked, &self.state, bytes),
            };
            self.gateway.answer(asked, HEAD, answer);
        }
    }

    /// Answers until nothing more is asked, all in one turn of the gateway's host.
    fn pages(&mut self) -> Vec<Result<Vec<ChangeEvent>, Error>> {
        while let gets @ [_, ..] = &self.gets()[..] {
            self.answer(gets);
        }
        let entries = |reply| match reply {
            Reply::Events { entries, .. } => entries,
            other => panic!("{other:?}"),
        };
        self.gateway.role.finished().map(|(_, page)| page.map(|it| entries(it.reply))).collect()
    }
}

#[test]
fn the_pages_of_one_turn_stay_within_their_tokens_memory_and_are_whole_again_afterwards() {
    let mut rig = Watched::new(50_000, (0..100).map(|_| vec![set("e", "n", 1)]));
    rig.watch(200);
    let lengths = Vec::from_iter(rig.pages().into_iter().map(|page| page.unwrap().len()));
    assert!(lengths.len() == 200 && !lengths.contains(&0));
    let copies = lengths.iter().sum::<usize>() - 200;
    assert!(copies * 50_000 <= 32 << 20, "{copies} copies of the entity");
    rig.watch(1);
    assert_eq!(rig.pages()[0].as_ref().unwrap().len(), 84);
}

#[test]
fn another_tokens_read_goes_ahead_of_the_gets_of_watches_that_woke_together() {
    let mut rig = Watched::new(10, [vec![set("e", "n", 1)]]);
    rig.watch(2_000);
    let sent = rig.gets();
    assert_eq!(sent.len(), 256);
    rig.gateway.caller.holder = Some("bystander".into());
    rig.gateway.call(read(["other"]));
    rig.answer(&sent[..2]);
    let next = rig.gets();
    assert!(next.iter().any(|it| matches!(&it.1.query, Query::Get(keys) if keys[0].0 == "other")));
    rig.answer(&[&sent[2..], &next].concat());
    while let gets @ [_, ..] = &rig.gets()[..] {
        rig.answer(gets);
    }
    assert_eq!(rig.gateway.ended().iter().filter(|(_, error)| error.is_none()).count(), 2_001);
}

fn page_of_one_transaction(entities: usize, bytes: usize) -> Result<Vec<ChangeEvent>, Error> {
    let writes = (0..entities).map(|nth| set(format!("e{nth:04}"), "n", 1));
    let mut rig = Watched::new(bytes, [writes.collect()]);
    rig.watch(1);
    rig.pages().remove(0)
}

#[test]
fn an_entry_has_its_values_though_they_are_more_than_one_read_may_find() {
    for (entities, bytes) in [(1_000, 17_000), (7, 5 << 20)] {
        let values = page_of_one_transaction(entities, bytes).unwrap().remove(0).values;
        assert_eq!(values.iter().filter(|it| it.weight() > bytes).count(), entities);
    }
}

#[test]
fn an_entity_or_an_entry_that_is_past_its_limit_ends_the_watch() {
    for (entities, bytes, limit) in [(2, 17 << 20, "16 MiB"), (1_000, 70_000, "64 MiB")] {
        let Error { code, message, .. } = page_of_one_transaction(entities, bytes).unwrap_err();
        assert!(code == Code::Invalid && message.contains(limit), "{message}");
    }
}
