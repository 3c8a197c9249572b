//! How one gateway is shared among its tenants, who are the holders of tokens: its thread's time, its
//! memory, and the calls that each may make in a second.

mod memory;
mod rate;
mod turns;

pub use memory::{CALL_BYTES, Charge, Ledger, Purpose, Shortage, Tenant};
pub use rate::RateLimit;
pub use turns::Turns;
