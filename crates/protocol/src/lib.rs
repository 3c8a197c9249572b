//! The messages between roles, the records that they log, and the interface that they all
//! implement.
//!
//! A [`Role`] is a state machine with no IO of its own. A node hosts it with sockets, disks and
//! timers, and the simulator hosts the same code with simulated ones. Start with [`records`].

mod departure;
pub mod dependencies;
pub mod disk;
mod fitness;
pub mod flat;
mod flow;
pub mod hop;
mod intervals;
mod log_cut;
mod message;
mod outline;
pub mod planted;
mod preemption;
pub mod rebuild;
pub mod records;
mod role;
mod slow_machines;
pub mod status;
pub mod timing;
mod trouble;
pub mod turns;
mod unpacked;
mod unreadable;
pub mod work;

pub use departure::{DepartureReason, LeaderDeparture};
pub use fitness::{Advantage, Fitness, Obstacles};
pub use flow::{CoresUsage, Demand, FlowMessage, RegionFlow, RejoinPace, Subscription};
pub use intervals::{PeerCounts, SendIntervals};
pub use log_cut::LogCut;
pub use message::{
    Agreement, AppendResult, CertifierProgress, ConflictProbe, CorrelationId, DenialReason, Detour,
    DiskClaim, DiskPressure, Distance, ForkCheck, Heartbeat, LastWrite, LeaderHint, Message,
    PeerPing, Premise, ProbeResults, QueryRequest, RaftEnvelope, Readiness, RegionHealth,
    RegionMetadata, RelayHop, RelayedSeed, ReplicaState, ScreenRequest, ScreenResponse, Seal,
    SeedMessage, StripeReport, Submission, SyncNotice, TailDigest, TapeDemand, TapeMessage,
    TapeOffer, TimeCheck, WriteAck, WriteRun,
};
pub use outline::BatchOutline;
pub use preemption::Preemption;
pub use role::{AdminCommand, BootId, DateStep, Effect, Input, Role, SendTo};
pub use slow_machines::{GatewayPing, SlowMachineReport};
pub use trouble::Trouble;
pub use unpacked::{UnpackedBatch, WriteSlice};
pub use unreadable::{OrUnreadable, UnreadableRecord};
