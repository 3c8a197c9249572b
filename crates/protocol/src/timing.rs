//! The intervals that roles share. All but [`VOUCH_TIMEOUT`] and [`INDEX_LEASE`] affect only latency
//! and liveness.

use std::time::Duration;

/// The group-commit interval of plain writes, and of every message that no transaction waits for.
///
/// An idle stage acts at once. A busy one acts at the next beat, on all that has gathered. Every
/// machine aligns the beat by its wall clock. So a node's messages share one wake-up, and packets
/// and syncs, and a write that has waited at one stage need not wait again at the next. In a larger
/// cluster, plain writes wait [several beats](crate::SendIntervals::beat).
pub const BEAT: Duration = Duration::from_millis(10);

/// How often a role tells its peers that it is alive, and how far it has come.
pub const HEARTBEAT: Duration = Duration::from_millis(100);
/// Two hubs agree on the date if their clocks may be this close.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(250);

/// After this long a silent peer is avoided, and a silent leader is replaced. It outlasts one lost
/// heartbeat, or a pause as long, and is most of what a failure costs.
pub const FAILURE_TIMEOUT: Duration = Duration::from_millis(230);

/// A role that has seen work decided this recently ignores a [probe](crate::AdminCommand::Probe).
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A stripe replica's word for a store lapses once it has been silent for this long, since it may have
/// been put back to an older disk.
pub const VOUCH_TIMEOUT: Duration = Duration::from_secs(5);

/// A gateway goes by its configuration's indexes until the log's time is this far past the last that they
/// were [confirmed](crate::Input::ConfirmedThrough) for. A change of indexes that cannot reach some
/// gateway waits this out.
pub const INDEX_LEASE: Duration = Duration::from_secs(5);
