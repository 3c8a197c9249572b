//! Ways to take a gateway's time or room that do not depend on what is asked.

use meridian_model::Selection;
use meridian_model::api::{At, Call};

use super::queries::{histories, watches, whole_entities};
use super::{ClientBehaviour, RequestPlan, writes};
use crate::rng::{EdgeRng, key};
use crate::wire::WireProtocol;

/// Three times what a token may have. A node of one core takes about 4,000, and with no tokens it
/// cannot tell whose they are.
const CONNECTIONS: usize = 3_000;

pub(super) fn slow_readers(rng: &mut EdgeRng) -> RequestPlan {
    let mut plan = rng.pick(&[whole_entities, whole_entities, histories, watches])(rng);
    plan.about += ", never read";
    RequestPlan { behaviour: ClientBehaviour::NeverReads, ..plan }
}

/// The largest requests, all but their last byte.
pub(super) fn slow_senders(rng: &mut EdgeRng) -> RequestPlan {
    let mut plan = writes::large(rng).alike();
    plan.about += ", never finished";
    RequestPlan { behaviour: ClientBehaviour::NeverFinishes, ..plan }
}

/// Each makes the smallest call, and stays.
pub(super) fn idle(rng: &mut EdgeRng) -> RequestPlan {
    let behaviour = rng.pick(&[ClientBehaviour::NeverReads, ClientBehaviour::NeverFinishes]);
    let plan = small_read(format!("a connection for each small read, which {behaviour:?}"));
    RequestPlan { behaviour, protocols: &[WireProtocol::Json], in_flight: CONNECTIONS, ..plan }
}

/// What a node serves besides calls. Anybody may ask whether it is ready.
pub(super) fn probes(rng: &mut EdgeRng) -> RequestPlan {
    let page = rng.pick(&["/readyz", "/metrics", "/admin/status?tallies", "/v1/openapi.yaml"]);
    let plan = small_read(format!("GET {page}, on many streams of HTTP/2"));
    let (protocols, in_flight) = (&[WireProtocol::Grpc], 16_384);
    RequestPlan { page: Some(page), is_for_admin: true, protocols, in_flight, ..plan }
}

fn small_read(about: String) -> RequestPlan {
    let entities = vec![(key('n', 0, 1), Selection::All)];
    RequestPlan::new(about, 1, move |_, _| Call::Read {
        entities: entities.clone(),
        at: At::Recent,
    })
    .alike()
}
