//! The Rust client.
//!
//! ```no_run
//! use meridian_client::{Client, Config, Error, update};
//!
//! # async fn example() -> Result<(), Error> {
//! let client = Client::connect(Config::new(["10.0.0.1:7400", "10.0.0.2:7400"])).await?;
//! client.write(update("shipment/1").set("status", "loaded").set("pallets", 12)).await?;
//!
//! let claimed = client
//!     .transact(async |attempt| {
//!         let free = attempt.get("slot/8", "holder").await?.is_none();
//!         if free {
//!             attempt.write(update("slot/8").set("holder", "container/3"));
//!         }
//!         Ok(free)
//!     })
//!     .await?;
//! println!("claimed: {}, at {}", claimed.value, claimed.position);
//! # Ok(())
//! # }
//! ```
//!
//! A [`Client`] gives each write an id and each request its bookmark, and resends until it has an
//! answer or its timeout is up. A refusal therefore means that no send had any effect. Otherwise
//! the error is [`Error::Unknown`], which [`Client::send`] can settle later.

#![allow(clippy::disallowed_methods, reason = "this crate does IO")]

mod calls;
mod client;
mod config;
mod error;
mod hedge;
mod link;
mod pages;
mod prepared;
mod resend;
mod routes;
mod transact;
mod updates;
mod watch;
mod writes;

pub use calls::{Snapshot, Verification};
pub use client::Client;
pub use config::Config;
pub use error::Error;
pub use meridian_api::watch::Start;
pub use meridian_model as model;
pub use pages::{Page, Pages};
pub use prepared::PreparedRequest;
pub use transact::{Attempt, Transacted};
pub use updates::{Update, When, all, any, remove, update, update_from, when};
pub use watch::{Event, Watch};

/// Nothing that can panic runs under this crate's locks.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
