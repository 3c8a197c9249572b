//! Several writes to one entity in one call, light and heavy, resent as the libraries resend them.

use std::time::Duration;

use meridian_model::api::{Ack, Call, CallResponse, Code, PlainWrite, Reply};
use meridian_model::{ValueRef, cost};

use super::{DUPLICATES, LOST_ANSWERS, MAX_RESENDS, SimClient, data};

const HEAVY: f64 = 0.25;

impl SimClient {
    pub(super) async fn write_run(&mut self) {
        let (entity, has_ids) = (data::entity(&mut self.rng), self.rng.chance(0.85));
        let (ack, first) = (self.rng.pick(&[Ack::Global, Ack::Regional]), self.next_sequence());
        let mut writes = Vec::new();
        for _ in 0..self.rng.within(2..=8) {
            let (key, serial) = match has_ids {
                true => (Some(self.idempotency_key()), None),
                false => (None, Some(self.serial())),
            };
            let scan = vec![0; cost::HEAVY_CHANGE * self.rng.pick(&[1, 1, 5])];
            let scan = self.rng.chance(HEAVY).then_some(("scan", Some(ValueRef::Bytes(&scan))));
            let changes = data::changes(&mut self.rng, serial).iter().chain(scan).collect();
            let changes = self.mostly_with_as_of(changes);
            let write = PlainWrite { idempotency_key: key, entity: entity.clone(), changes };
            if let Some(Call::Write { idempotency_key, entity, changes, .. }) =
                self.admit(write.into_call(ack))
            {
                writes.push(PlainWrite { idempotency_key, entity, changes });
            }
        }
        let sequences = first..self.next_sequence();
        for _ in 0..if has_ids { MAX_RESENDS } else { 1 } {
            if !writes.is_empty() {
                writes = self.send_run(writes, ack).await;
                self.pause(Duration::from_millis(100)).await;
            }
        }
        self.identity.borrow_mut().unsettled.retain(|it| !sequences.contains(it));
    }

    fn next_sequence(&self) -> u64 {
        self.identity.borrow().last + 1
    }

    /// Returns the writes that were refused, or left unknown.
    async fn send_run(&mut self, writes: Vec<PlainWrite>, ack: Ack) -> Vec<PlainWrite> {
        let call = match &writes[..] {
            [write] => write.clone().into_call(ack),
            _ => Call::Writes { writes: writes.clone(), ack },
        };
        let (request, context) = self.request(call, &self.session.clone());
        if writes[0].idempotency_key.is_some() && self.rng.chance(DUPLICATES) {
            let gateway = self.gateway(self.region);
            self.sim.world().call(gateway, request.clone(), context.clone(), None);
        }
        let gateway = self.gateway(self.region);
        let results = match self.sim.call(gateway, request, context).await.1 {
            _ if self.rng.chance(LOST_ANSWERS) => return writes,
            Ok(CallResponse { reply: Reply::Writes(results), .. }) => results,
            answer => vec![answer.map(|_| None); writes.len()],
        };
        let is_open = |code: Code| code.is_refusal() || code == Code::Unknown;
        let rest = writes.into_iter().zip(results);
        rest.filter_map(|(write, result)| is_open(result.err()?.code).then_some(write)).collect()
    }
}
