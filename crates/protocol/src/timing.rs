//! The intervals that roles must agree on. A wrong one costs time, never a right answer.

use std::time::Duration;

/// Plain writes move on this beat, and so does all news that no transaction waits for. A stage that
/// has been idle acts at once; a busy one acts at the next beat, on all that has gathered. Every
/// machine takes the beat from its wall clock. So what a node has to say leaves in one wake-up and
/// shares packets and syncs, and a write that has waited at one stage need not wait again at the next.
/// In a larger cluster, plain writes take [several](crate::SendIntervals::beat) at a time.
pub const BEAT: Duration = Duration::from_millis(10);

/// How often a role tells its peers that it is alive, and how far it has come.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// A peer not heard from for this long is passed over, and a leader is replaced. It outlasts one lost
/// heartbeat, or a machine's freezing for as long, and is most of what a failure costs.
pub const FAILURE_TIMEOUT: Duration = Duration::from_millis(230);

/// A role that has seen work decided this lately ignores a [probe](crate::AdminCommand::Probe).
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);
