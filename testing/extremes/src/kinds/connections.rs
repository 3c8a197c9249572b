//! Ways to take a gateway's time or room that do not depend on what is asked.

use meridian_model::Selection;
use meridian_model::api::{At, Call};

use super::queries::{histories, watches, whole_entities};
use super::{Conduct, Plan, writes};
use crate::dice::{Dice, key};
use crate::wire::Spelling;

/// Three times what a token may have. A node of one core takes about 4,000, and with no tokens it
/// cannot tell whose they are.
const CONNECTIONS: usize = 3_000;

pub(super) fn slow_readers(dice: &mut Dice) -> Plan {
    let mut plan = dice.pick(&[whole_entities, whole_entities, histories, watches])(dice);
    plan.about += ", never read";
    Plan { conduct: Conduct::NeverReads, ..plan }
}

/// The largest requests, all but their last byte.
pub(super) fn slow_senders(dice: &mut Dice) -> Plan {
    let mut plan = writes::large(dice).alike();
    plan.about += ", never finished";
    Plan { conduct: Conduct::NeverFinishes, ..plan }
}

/// Each makes the smallest call, and stays.
pub(super) fn idle(dice: &mut Dice) -> Plan {
    let conduct = dice.pick(&[Conduct::NeverReads, Conduct::NeverFinishes]);
    let plan = small_read(format!("a connection for each small read, which {conduct:?}"));
    Plan { conduct, spellings: &[Spelling::Json], in_flight: CONNECTIONS, ..plan }
}

/// What a node serves besides calls. Anybody may ask whether it is ready.
pub(super) fn probes(dice: &mut Dice) -> Plan {
    let page = dice.pick(&["/readyz", "/metrics", "/admin/status?tallies", "/v1/openapi.yaml"]);
    let plan = small_read(format!("GET {page}, on many streams of HTTP/2"));
    let (spellings, in_flight) = (&[Spelling::Grpc], 16_384);
    Plan { page: Some(page), is_for_admin: true, spellings, in_flight, ..plan }
}

fn small_read(about: String) -> Plan {
    let entities = vec![(key('n', 0, 1), Selection::All)];
    Plan::new(about, 1, move |_, _| Call::Read { entities: entities.clone(), at: At::Recent })
        .alike()
}
