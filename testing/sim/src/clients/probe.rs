//! Clients that check the promises of progress, and read the final state.

use std::time::Duration;

use meridian_model::api::{Ack, At, Call, CallResponse, Code, Reply, WatchOptions};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::{
    Edit, Key, Outcome, Peer, Position, Read, Region, Selection, StoreKind, Value, WriteIntent,
    WriteTarget,
};

use super::{SimClient, TrackedBookmark, data};
use crate::tasks::Sim;

/// By this long after a cut, the region knows of it.
const NOTICE: Duration = Duration::from_secs(2);
pub(crate) const LONG_THINK_TIME: Duration = Duration::from_secs(60);
const TIMEOUT: Duration = Duration::from_secs(1);
const INTERVAL: Duration = Duration::from_millis(150);

/// Promise 19: until `end`, this region gives final answers.
pub(crate) async fn final_answers(sim: Sim, region: Region, end: Duration, needs_store: bool) {
    let mut client = SimClient::new(&sim, region, "probe");
    while sim.now() < end {
        for ack in [Ack::Global, Ack::Regional] {
            let write = client.plain_write(ack);
            client.retry_until_answered(write, sim.now()).await;
        }
        let start = sim.now();
        loop {
            let transaction = client.transaction(needs_store);
            match client.retry_until_answered(transaction, start).await {
                Reply::Transact(Outcome::Expired { .. }) => {}
                _ => break,
            }
        }
        sim.sleep(INTERVAL).await;
    }
}

/// What promise 19 may require of a gateway.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum RequiredService {
    /// To each stripe in turn.
    Writes(Ack),
    Transactions,
    /// A read of every key-value shard at a bookmark, and then a transaction that needs a store.
    ReadThenCommit,
}

/// Promise 19, to the letter: until `end`, no call to this gateway goes for longer than `stall`
/// without a final answer.
pub(crate) async fn held_to(
    sim: Sim,
    gateway: Peer,
    service: RequiredService,
    stall: Duration,
    end: Duration,
) {
    let mut client = SimClient::new(&sim, gateway.region(), &format!("{gateway}-{service:?}"));
    let cluster = &sim.plan.cluster;
    let key_in = |shard| {
        let mut keys = (0..).map(|nth| Key::from(format!("shipment/{nth}")));
        keys.find(|key| cluster.shard_of(StoreKind::Kv, key) == shard).expect("it is endless")
    };
    let keys: Vec<Key> = cluster.shards(StoreKind::Kv).map(key_in).collect();
    let (mut keys_in_order, mut session) = (keys.iter().cycle(), TrackedBookmark::default());
    while sim.now() < end {
        let due = sim.now() + stall;
        let entity = keys_in_order.next().expect("it is endless");
        loop {
            let call = match service {
                RequiredService::Writes(ack) => client.write_to(entity.clone(), ack),
                RequiredService::Transactions => client.transaction(false),
                RequiredService::ReadThenCommit => client.transaction(true),
            };
            let response = client.demand(gateway, call, &TrackedBookmark::default(), due).await;
            session.bookmark = Some(response.bookmark);
            if !matches!(response.reply, Reply::Transact(Outcome::Expired { .. })) {
                break;
            }
        }
        if matches!(service, RequiredService::ReadThenCommit) {
            let entities = keys.iter().map(|key| (key.clone(), Selection::All)).collect();
            let read = Call::Read { entities, at: At::Recent };
            client.demand(gateway, read, &session, sim.now() + stall).await;
        }
        sim.sleep(client.rng.up_to(stall / 4)).await;
    }
}

/// Promise 5: from now until `end`, this region is cut off, and does all that it still can.
pub(crate) async fn while_cut_off(sim: Sim, region: Region, end: Duration) {
    let mut client = SimClient::new(&sim, region, "castaway");
    let known = sim.now() + NOTICE;
    while sim.now() + TIMEOUT < end {
        let write = client.plain_write(Ack::Regional);
        client.retry_until_answered(write, sim.now()).await;
        let entities = vec![(data::entity(&mut client.rng), Selection::All)];
        client.retry_until_answered(Call::Read { entities, at: At::Recent }, sim.now()).await;
        for call in [client.transaction(false), client.plain_write(Ack::Global)] {
            if (known..end - TIMEOUT).contains(&sim.now()) {
                let start = sim.now();
                let answer = client.attempt(call).await;
                let prompt = answer == Err(Code::Unavailable) && sim.now() - start < TIMEOUT / 2;
                assert!(prompt, "cut-off r{region} did not refuse promptly: {answer:?}");
            }
        }
        sim.sleep(INTERVAL).await;
    }
}

/// A read that is a minute old, of something that nobody has written since, still commits.
pub(crate) async fn slow_reader(sim: Sim) {
    let mut client = SimClient::new(&sim, Region(0), "thinker");
    let (entity, attributes) = (data::entity(&mut client.rng), Selection::only(["unwritten"]));
    let reads = vec![Read { entity, attributes, position: sim.world().oracle.head() }];
    sim.sleep(LONG_THINK_TIME).await;
    let call = data::transact(Some(client.idempotency_key()), reads, Vec::new());
    // Only the entity's removal can conflict with it, and the oracle knows whether there was one.
    let reply = client.retry_until_answered(call, sim.now()).await;
    if matches!(reply, Reply::Transact(outcome) if outcome.is_committed()) {
        sim.world().coverage.note("client: a minute-old read committed");
    }
}

/// Asks every store of one region for all that it has, so that the oracle sees the end state.
pub(crate) async fn read_final_state(sim: Sim, region: Region) {
    let mut client = SimClient::new(&sim, region, "auditor");
    let (at, limit) = (At::AtLeast(sim.world().oracle.head()), 1_000);
    let search = Search { text: "fish".into(), ..Search::default() };
    let mut calls =
        vec![Call::Verify { resume: None }, Call::scan(KeyFilter::default(), limit, at)];
    let search = Call::Search { search, limit, page: None, at };
    if sim.world().cluster().attributes().text.is_empty() {
        // The oracle checks that it is refused.
        client.ask(search, None).await;
    } else {
        calls.push(search);
    }
    let entities = (0..4).map(|_| data::entity(&mut client.rng));
    calls.extend(entities.map(|entity| Call::History { entity, limit, page: None, at }));
    for call in calls {
        while !client.page_through(call.clone(), usize::MAX).await {}
    }
    // The stream may have dropped its oldest events, and then the error is checked instead.
    let after = Some(Position(sim.plan.import.into()));
    let options = WatchOptions { marks: true, values: false };
    let events = Call::Events { filter: KeyFilter::default(), after, limit, options };
    client.ask(events, None).await;
}

impl SimClient {
    fn plain_write(&mut self, ack: Ack) -> Call {
        let entity = data::entity(&mut self.rng);
        self.write_to(entity, ack)
    }

    fn write_to(&mut self, entity: Key, ack: Ack) -> Call {
        let changes = data::changes(&mut self.rng, None);
        Call::Write { idempotency_key: Some(self.idempotency_key()), entity, changes, ack }
    }

    /// An addition needs the key-value store and a screen; setting a value needs neither.
    fn transaction(&mut self, needs_store: bool) -> Call {
        let edit = if needs_store { Edit::Add } else { Edit::Set };
        let target = WriteTarget::Key(Key::from(format!("probe/{}", self.rng.below(8))));
        let edits = vec![("weight".into(), edit(Value::Integer(1)))];
        let writes =
            vec![WriteIntent { target, remove: false, edits, set_as_of: None, erase: None }];
        data::transact(Some(self.idempotency_key()), Vec::new(), writes)
    }

    /// Tries the region's gateways in turn until one answers, which must be soon after `start`.
    /// Where ids are forgotten sooner than it resends, it goes on under a new one, within that time.
    async fn retry_until_answered(&mut self, mut call: Call, start: Duration) -> Reply {
        loop {
            let answer = self.attempt(call.clone()).await;
            let (region, waited) = (self.region, self.sim.now() - start);
            assert!(
                waited <= self.sim.plan.longest_stall(),
                "r{region} stalled for {waited:?}: {call:?} got {answer:?}"
            );
            match answer {
                Ok(reply) => return reply,
                Err(Code::TooOld) if self.sim.plan.forgets_after.is_some() => {
                    if let Some(key) = call.idempotency_key_mut() {
                        *key = self.idempotency_key();
                    }
                }
                Err(_) => {}
            }
            self.sim.sleep(INTERVAL / 3).await;
        }
    }

    /// Asks one gateway until it answers, which must be by `due`.
    async fn demand(
        &mut self,
        gateway: Peer,
        call: Call,
        session: &TrackedBookmark,
        due: Duration,
    ) -> CallResponse {
        loop {
            let (mut request, context) = self.request(call.clone(), session);
            request.timeout = due.saturating_sub(self.sim.now()) + TIMEOUT;
            let (_, answer) = self.sim.call(gateway, request, context).await;
            assert!(
                self.sim.now() <= due,
                "{gateway} stalled past {due:.3?}: {call:?} got {answer:?}"
            );
            match answer {
                Ok(response) => return response,
                Err(_) => self.sim.sleep(INTERVAL / 3).await,
            }
        }
    }

    async fn attempt(&mut self, call: Call) -> Result<Reply, Code> {
        let (mut request, context) = self.request(call, &TrackedBookmark::default());
        request.timeout = TIMEOUT;
        let gateways = self.sim.world().cluster().listed_gateways(self.region);
        let (_, answer) =
            self.sim.call(gateways[self.gateway_index % gateways.len()], request, context).await;
        self.gateway_index += usize::from(answer.is_err());
        answer.map(|response| response.reply).map_err(|error| error.code)
    }
}
