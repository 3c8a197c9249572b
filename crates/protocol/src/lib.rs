//! What roles say to each other, what they record, and the one shape that they all have.
//!
//! A [`Role`] is a state machine with no IO of its own. A node hosts it with sockets, disks and
//! timers; the simulator hosts the same code with fakes.

pub mod credit;
pub mod disk;
mod fitness;
pub mod hop;
mod message;
pub mod needs;
mod paces;
pub mod planted;
pub mod rebuild;
pub mod records;
mod role;
pub mod status;
pub mod timing;
mod trouble;
pub mod turns;

pub use fitness::{Advantage, Fitness, Obstacles};
pub use message::{
    Appended, Ask, Asked, Bulletin, Denial, Findings, Flow, Health, Holding, Leader, Likeness,
    Lineage, Message, Offer, Ping, Probe, Progress, Raft, Readiness, Receipt, Relay, Report, Room,
    Screened, Seeding, Standing, Submission, Ticket, TimeCheck, Touch,
};
pub use paces::{Crowd, Paces};
pub use role::{Boot, Effect, Input, Order, Role, SendTo};
pub use trouble::Trouble;
