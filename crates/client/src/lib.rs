//! The Rust client for Meridian.
//!
//! ```no_run
//! use meridian_client::{Client, Config, Error, update};
//!
//! # async fn example() -> Result<(), Error> {
//! let client = Client::connect(Config::new(["10.0.0.1:7400", "10.0.0.2:7400"])).await?;
//!
//! // A plain write sets attributes, whatever they held.
//! client.write(update("shipment/1").set("status", "loaded").set("pallets", 12)).await?;
//!
//! // A transaction commits only if nothing that it read has changed. Otherwise it runs again.
//! let claimed = client
//!     .transact(async |attempt| {
//!         let free = attempt.get("slot/8", "holder").await?.is_none();
//!         if free {
//!             attempt.write(update("slot/8").set("holder", "container/3"));
//!         }
//!         Ok(free)
//!     })
//!     .await?;
//! println!("claimed: {}, at position {}", claimed.value, claimed.position);
//! # Ok(())
//! # }
//! ```
//!
//! # Which call to use
//!
//! | to | call |
//! |---|---|
//! | set attributes unconditionally | [`Client::write`], or [`Client::write_many`] for a batch |
//! | write atomically, if some conditions hold | [`Client::write_if`] |
//! | read, decide and write atomically | [`Client::transact`] |
//! | read by key | [`Client::get`], [`Client::read`] |
//! | find entities by their values | [`Client::search`] |
//! | list an entity's past writes | [`Client::history`] |
//! | remove an entity with its history | [`Client::erase`] |
//! | follow changes as they commit | [`Client::watch`] |
//!
//! # Consistency
//!
//! Every write has a *position* in one global log, and every read is a snapshot at one position.
//! Transactions are strictly serializable, by optimistic concurrency control.
//!
//! Reads are served in the client's own region, so they may trail other clients' writes. They never
//! trail this client's: it sends a *bookmark* (a causal token) with each request, so it reads its
//! own writes and never goes back in time. To extend that to another client, pass it
//! [`Client::bookmark`]. To see everybody's writes, read [`At::Latest`](model::api::At::Latest).
//!
//! # Retries and errors
//!
//! Each write and transaction gets an idempotency key. The client retries, and fails over between
//! gateways and regions, until it has an answer or its [timeout](Config::timeout) is up. A request
//! takes effect at most once, so there is no need for a retry loop of your own.
//!
//! Every error means that the call had no effect, except [`Error::Unknown`], which shows how to
//! find out.
//!
//! # In a spawned task
//!
//! The compiler cannot yet prove that an `AsyncFnMut` is `Send` if it borrows what it captures. So
//! inside `tokio::spawn`, give such a closure to [`Client::transact_borrowing`]. The other methods
//! need an `async move` closure with values of its own:
//!
//! ```no_run
//! # fn example(client: meridian_client::Client, container: String) {
//! tokio::spawn(async move {
//!     client.transact_borrowing(async |attempt| attempt.get(&*container, "slot").await).await?;
//!     client.transact(async move |attempt| attempt.get(container.clone(), "slot").await).await
//! });
//! # }
//! ```
//!
//! # Cancellation
//!
//! Any future here may be dropped. A write or transaction that was already sent may still take
//! effect: if you must know, use [`Client::prepare`] and [`Client::send`].

#![warn(missing_docs)]

mod calls;
mod client;
mod config;
mod discovery;
mod doubt;
mod erasures;
mod error;
mod forgotten;
mod hedge;
mod hold;
mod ids;
mod link;
mod own_writes;
mod pages;
mod pending_values;
mod prepared;
mod resend;
mod routes;
mod saved_id;
mod transact;
mod updates;
mod watch;
mod writes;

pub use calls::{Snapshot, Verification};
pub use client::Client;
pub use config::Config;
pub use error::Error;
pub use meridian_api::watch::Start;
/// The types that calls take and return: values, positions, outcomes and so on.
pub use meridian_model as model;
pub use pages::{Page, Pages};
pub use pending_values::announcement;
pub use prepared::PreparedRequest;
pub use saved_id::SavedId;
pub use transact::{Attempt, PIPELINED_RUNS, Transacted};
pub use updates::{PlainUpdate, Update, When, all, any, erase, remove, update, update_from, when};
pub use watch::{Event, Watch};

/// Nothing that can panic runs under this crate's locks.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
