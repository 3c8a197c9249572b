//! Ways to take a gateway's time or room that do not depend on what is asked.

use meridian_model::api::{At, Call};
use meridian_model::{Selection, limits};

use super::queries::{histories, watches, whole_entities};
use super::{Behaviour, Caller, Plan, writes};
use crate::rng::{EdgeRng, key};
use crate::wire::Wire;

/// Three times what a token may have. A node of one core takes 3,072, and with no tokens it
/// cannot tell whose they are.
const CONNECTIONS: usize = 3_000;

pub(super) fn slow_readers(rng: &mut EdgeRng) -> Plan {
    let mut plan = rng.pick(&[whole_entities, whole_entities, histories, watches])(rng);
    plan.about += ", never read";
    Plan { behaviour: Behaviour::NeverReads, ..plan }
}

/// The largest requests, all but their last byte.
pub(super) fn slow_senders(rng: &mut EdgeRng) -> Plan {
    let mut plan = writes::large(rng).alike();
    plan.about += ", never finished";
    Plan { behaviour: Behaviour::NeverFinishes, ..plan }
}

/// Each makes the smallest call, and stays.
pub(super) fn idle(rng: &mut EdgeRng) -> Plan {
    let behaviour = rng.pick(&[Behaviour::NeverReads, Behaviour::NeverFinishes]);
    let plan = small_read(format!("a connection for each small read, which {behaviour:?}"));
    Plan { behaviour, protocols: &[Wire::Json], in_flight: CONNECTIONS, ..plan }
}

/// What a node serves besides calls. Anybody may ask whether it is ready.
pub(super) fn probes(rng: &mut EdgeRng) -> Plan {
    let page = rng.pick(&["/readyz", "/metrics", "/admin/status?tallies", "/v1/openapi.yaml"]);
    let plan = small_read(format!("GET {page}, on many streams of HTTP/2"));
    let (protocols, in_flight) = (&[Wire::Grpc], 16_384);
    Plan { page: Some(page), caller: Caller::Admin, protocols, in_flight, ..plan }
}

/// An error that quoted its request would be several times as large.
pub(super) fn huge_errors(rng: &mut EdgeRng) -> Plan {
    let behaviour = rng.pick(&[Behaviour::Prompt, Behaviour::NeverReads]);
    let about =
        format!("a read of a key of {{}} control characters, by a caller that is {behaviour:?}");
    let plan = Plan::new(about, limits::VALUE_BYTES, |bytes, _| Call::Read {
        entities: vec![("\u{1}".repeat(bytes).into(), Selection::All)],
        at: At::Recent,
    });
    Plan { behaviour, is_invalid: true, ..plan.alike() }
}

/// HTTP/2 repeats a header for one byte.
pub(super) fn repeated_headers(rng: &mut EdgeRng) -> Plan {
    let repeated_headers = rng.pick(&[90, 400, 1_900]);
    let plan = small_read(format!("small reads with {repeated_headers} headers"));
    let (behaviour, protocols) = (Behaviour::NeverFinishes, &[Wire::Grpc]);
    Plan { repeated_headers, behaviour, protocols, in_flight: 16_384, ..plan }
}

pub(super) fn forged_tokens(_: &mut EdgeRng) -> Plan {
    let plan = small_read("small reads with a token whose signature is false".into());
    Plan { caller: Caller::Forger, protocols: &[Wire::Grpc], in_flight: 32_768, ..plan }
}

fn small_read(about: String) -> Plan {
    let (entities, at) = (vec![(key('n', 0, 1), Selection::All)], At::Recent);
    Plan::new(about, 1, move |_, _| Call::Read { entities: entities.clone(), at }).alike()
}
