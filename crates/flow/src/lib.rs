//! Flow control: admission by reported capacity.
//!
//! 1. Whatever can be a bottleneck is a [`Resource`]. Its owner reports its [`Usage`] every round,
//!    and [`Capacity`] turns that into the rate that may be used.
//! 2. The [`Allocator`] shares that rate: by [`Class`], and then evenly among regions and gateways.
//!    Every hub runs one, so there is no leader.
//! 3. Each gateway's [`Scheduler`] starts a call once it has been granted all of its [`Claim`].
//!    Until then the call waits for the resource that it lacks. It holds no place, and so holds up no
//!    call that does not need that one. A [`Refusal`] names the resource.
//! 4. Waiting and refusing take a gateway's cores too. So where those are short, or a queue has begun to refuse,
//!    its [`Shedder`] tells the clients what share of their calls to keep back.
//!
//! **A new bottleneck may add a resource, and never a queue or a controller.** The nearest relatives
//! are FoundationDB's Ratekeeper and the Rate Control Protocol. See `journal/reported-capacity.md`.

mod admit;
mod capacity;
mod share;
mod shed;
pub mod tenant;

use std::time::Duration;

pub use admit::bucket::Bucket;
pub use admit::wait_queue::{Caller, Connection, Refusal};
pub use admit::{Claim, Scheduler};
pub use capacity::resource::{Class, Resource, Shared};
pub use capacity::usage::{BusyShare, Meter, Usage};
pub use capacity::{Capacity, Profile, StandingQueue, work};
pub use share::{Allocator, ByClass, Grant, Rates, ResourceStatus};
pub use shed::{Account, Levels, PermitQueue, Round, Shedder};

/// How often usage, demand and grants are exchanged.
pub const ROUND: Duration = Duration::from_millis(100);

/// Moves an average towards one round's sample.
fn smooth(average: &mut f64, sample: f64) {
    const WEIGHT: f64 = 0.3;
    *average += (sample - *average) * WEIGHT;
}
