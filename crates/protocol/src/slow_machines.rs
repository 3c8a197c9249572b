//! The messages by which a region goes round a slow machine. They are sent from edition 3 on.

use meridian_model::Instant;
use serde::{Deserialize, Serialize};

/// One hub's opinion. It goes to each gateway at every heartbeat, and to each stripe replica while it
/// names any machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowMachineReport {
    /// By the hub's clock, for a gateway to echo.
    pub sent: Instant,
    /// The nodes that answer far later than the region's others, by their index in the configuration.
    pub nodes: Vec<u32>,
    /// The receiver is a gateway on one of those, and the other gateways have room for its clients.
    pub may_send_clients_away: bool,
    /// The receiver is a gateway that is busy, and the others have more room.
    pub is_crowded: bool,
}

/// What a gateway tells each hub at every heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayPing {
    /// The `sent` of that hub's last report, plus the time since it arrived.
    pub echo: Option<Instant>,
    /// The thousandths of the last heartbeat in which its thread ran.
    pub running: u16,
    /// And those in which it ran or waited for a core. It is all of them if calls were queueing.
    pub busy: u16,
}
