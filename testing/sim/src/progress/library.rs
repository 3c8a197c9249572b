//! A caller that heeds its gateway's level, and tries again after a refusal, as the client libraries do.

use meridian_model::api::{Call, CallRequest, Error, Reply};
use meridian_model::durations::Scaled;
use meridian_model::shedding::{self, DRAWS, Priority, Stage, Ticket};

use super::*;
use crate::oracle::CallContext;

/// How long a level is kept without another answer.
const LEVEL_LIFE: Duration = Duration::from_secs(1);

pub(super) async fn call(
    sim: &Sim,
    gateway: Peer,
    call: Call,
    stage: Stage,
    deadline: Duration,
) -> Option<Reply> {
    let (halfway, mut backoff) = ((sim.now() + deadline) / 2, 1.0);
    loop {
        let timeout = deadline.checked_sub(sim.now())?;
        let request = CallRequest { call: call.clone(), bookmark: None, timeout };
        let error = match send(sim, gateway, request, stage).await {
            Ok(reply) => return Some(reply),
            Err(error) => error,
        };
        let hint = error.retry_after.filter(|_| error.code.is_refusal())?;
        let wait = hint.scaled(backoff * (1.0 + sim.world().rng.fraction() / 4.0));
        let is_shed = error.lacked_resource() == Some(shedding::RESOURCE);
        if sim.now() + wait >= if is_shed { halfway } else { deadline } {
            return None;
        }
        sim.sleep(wait).await;
        backoff *= 2.0;
    }
}

async fn send(
    sim: &Sim,
    gateway: Peer,
    request: CallRequest,
    stage: Stage,
) -> Result<Reply, Error> {
    let told = sim.world().levels_told.get(&gateway).copied();
    let level = told.filter(|(_, at)| sim.now() < *at + LEVEL_LIFE).and_then(|(level, _)| level);
    let draw = level.map(|_| sim.world().rng.below(DRAWS.into()) as u16);
    if let Some((level, draw)) = level.zip(draw) {
        level.admit(Priority::of_call(&request.call, stage), draw)?;
    }
    let context = CallContext { ticket: Ticket { stage, draw }, ..CallContext::default() };
    Ok(sim.call(gateway, request, context).await.1?.reply)
}
