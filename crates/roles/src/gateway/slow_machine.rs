//! A gateway's part in [going round a slow machine](crate::slow_machines): it lets the hubs time it, and sends
//! its clients away if its own machine is named. If it is only crowded, it sends the libraries' connections away gradually, until
//! it no longer is. Each goes to a gateway of its own choice, so those that have room fill up.
//!
//! One refusal makes a client library go on to another gateway, and makes a balancer's connection end. But
//! a caller may know no other address. So each connection is refused only now and then, and is otherwise
//! served.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_flow::BusyShare;
use meridian_model::api::{Call, Error};
use meridian_model::{Cluster, Instant, Peer, Region};
use meridian_protocol::{Effect, GatewayPing, Message, SendTo};

use super::{CallerId, unavailable};
use crate::slow_machines::{SlowMachines, is_understood};

/// Before each refusal, a connection is served for this long, and for this many calls.
const SERVED_FOR: Duration = Duration::from_secs(2);
const SERVED_CALLS: u32 = 10;
/// A crowded gateway would take this long to send them all away. The hubs see the effect over two seconds late,
/// so if it were quicker, too many would go, and would crowd another.
const SPREAD_OVER: Duration = Duration::from_secs(20);
/// With fewer connections than this, to move one would only move the crowding.
const FEWEST_TO_SPREAD: usize = 16;
/// A gateway is not told when a connection closes. With more than this, it forgets them all.
const MOST_CONNECTIONS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct SlowMachineGuard {
    pub(super) machines: SlowMachines,
    pub(super) running: BusyShare,
    pub(super) busy: BusyShare,
    /// By connection. It is empty unless clients are being sent away.
    stays: BTreeMap<u64, Stay>,
}

/// How long a connection has been served since it was first seen, or last refused.
struct Stay {
    began: Instant,
    calls: u32,
    last_call: Instant,
    /// Whether the calls that came then were refused.
    is_refused: bool,
}

impl Stay {
    fn new(now: Instant) -> Self {
        Self { began: now, calls: 1, last_call: now, is_refused: false }
    }

    /// Its moment to leave a crowded gateway. Fibonacci hashing spreads those evenly, and differently each time.
    fn end_if_crowded(&self, connection: u64) -> Instant {
        let hash = (connection ^ self.began.as_micros()).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        self.began + SPREAD_OVER * u32::from((hash >> 48) as u16) / (1 << 16)
    }
}

impl SlowMachineGuard {
    pub(super) fn heartbeat(
        &mut self,
        now: Instant,
        (cluster, region): (&Cluster, Region),
        has_queue: bool,
        effects: &mut Vec<Effect>,
    ) {
        self.machines.review(now, cluster);
        let is_sending_away = self.machines.may_send_clients_away() || self.machines.is_crowded();
        if !is_sending_away || self.stays.len() > MOST_CONNECTIONS {
            self.stays.clear();
        }
        let [running, busy] = [self.running, self.busy].map(|it| (1e3 * it.get().min(1.0)) as u16);
        let busy = if has_queue { 1_000 } else { busy };
        for lane in cluster.lanes().filter(|_| is_understood(cluster)) {
            let ping = GatewayPing { echo: self.machines.echo(now, lane), running, busy };
            effects.send(Peer::Hub { region, lane }, Message::GatewayPing(ping));
        }
    }

    /// Refuses a call if its connection is due to be sent away. A call of many writes arrives in
    /// parts, and moves its client only if all are refused. So calls that arrive together count as one.
    pub(super) fn admit(
        &mut self,
        now: Instant,
        from: &CallerId,
        call: &Call,
    ) -> Result<(), Error> {
        let is_slow = self.machines.may_send_clients_away();
        // A caller with no library may well have no other address, or a balancer that sees the load.
        let may_move = is_slow || (self.machines.is_crowded() && from.is_library);
        let Some(connection) = from.connection.filter(|_| may_move) else { return Ok(()) };
        let are_many = self.stays.len() >= FEWEST_TO_SPREAD;
        let stay = self.stays.entry(connection).or_insert(Stay::new(now));
        if stay.last_call != now {
            let is_over = stay.calls >= SERVED_CALLS
                && match is_slow {
                    true => now - stay.began >= SERVED_FOR,
                    false => are_many && now >= stay.end_if_crowded(connection),
                };
            if stay.is_refused {
                *stay = Stay::new(now);
            } else {
                (stay.last_call, stay.calls) = (now, stay.calls.saturating_add(1));
                stay.is_refused = is_over && stands_alone(call);
            }
        }
        if stay.is_refused && stands_alone(call) {
            return Err(unavailable(
                "this gateway is slower than others; use one of those if you can",
            ));
        }
        Ok(())
    }
}

/// Watches, scans and the links of a chain are parts of something longer, and are never refused.
fn stands_alone(call: &Call) -> bool {
    matches!(
        call,
        Call::Write { .. }
            | Call::Writes { .. }
            | Call::Transact { .. }
            | Call::Read { .. }
            | Call::Search { .. }
            | Call::History { .. }
    )
}
