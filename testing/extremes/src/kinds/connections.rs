//! Ways to take a gateway's time or room that do not depend on what is asked.

use meridian_model::Selection;
use meridian_model::api::{At, Call};

use super::queries::{histories, watches, whole_entities};
use super::{Behaviour, Plan, writes};
use crate::rng::{EdgeRng, key};
use crate::wire::Wire;

/// Three times what a token may have. A node of one core takes about 4,000, and with no tokens it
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
    Plan { page: Some(page), is_for_admin: true, protocols, in_flight, ..plan }
}

fn small_read(about: String) -> Plan {
    let (entities, at) = (vec![(key('n', 0, 1), Selection::All)], At::Recent);
    Plan::new(about, 1, move |_, _| Call::Read { entities: entities.clone(), at }).alike()
}
