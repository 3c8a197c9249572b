//! How one gateway is shared among its tenants, who are the holders of tokens.

mod turns;

pub use turns::Turns;
