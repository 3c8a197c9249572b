//! Authentication and authorization: who may connect to a secured cluster, and what they may do.
//!
//! An `Authority` fills a folder of [`Secrets`], and stays with the operator. A node's [`Keyring`]
//! holds its own certificate and the authority's public keys, so **a node can check a token or
//! another node, and can forge neither.** A token carries [`Claims`], whose [`Rights`] are checked
//! on every call. Nothing here prints a key or a token, in an error or through `Debug`.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this module does IO")]

#[cfg(feature = "authority")]
mod authority;
#[cfg(feature = "authority")]
mod balancers;
mod keyring;
mod nonblocking;
mod rights;
mod secrets;
mod stream;
mod tls;
mod token;

#[cfg(feature = "authority")]
pub use authority::Authority;
#[cfg(feature = "authority")]
pub use balancers::BalancerName;
pub use keyring::{CheckedToken, Keyring, KeyringStatus, LAST_DATE_FILE};
pub use nonblocking::NonblockingStream;
pub use rights::Rights;
pub use secrets::Secrets;
pub use stream::MaybeTlsStream;
pub use tls::{ClientTls, host_of};
pub use token::{Claims, Quota, claimed_holder, claimed_quota, claimed_rights, unix_seconds};
