//! Tells a resend from a different request that was given the same id.
//!
//! A gateway computes the fingerprint once, and it is logged with the id. It covers what the
//! request asks for, and nothing that may change between sends: not the bookmark, the timeout, the
//! kind of ack, `settled_below`, the token, or the order in which attributes are set or hits are listed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

use crate::api::{Call, IdempotencyKey};
use crate::codec::Trailing;
use crate::transaction::Removal;
use crate::{AsOf, Changes, Edition, Editions, Key, RequestId, Transaction, WriteIntent, codec};

/// The first eight bytes of a SHA-256. Matching another client's request takes 2⁶⁴ tries. A client
/// could find two of its own that collide in 2³², and would deceive only itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

impl Fingerprint {
    pub fn of_write(id: &RequestId, entity: &Key, changes: &Changes) -> Self {
        let mut sorted: SmallVec<[_; 16]> = changes.iter().collect();
        sorted.sort_unstable_by_key(|(name, _)| *name);
        Self::of(&(unscoped(id), entity, &sorted[..], Trailing(changes.precedence().mark())))
    }

    pub fn of_transaction(id: &RequestId, transaction: &Transaction) -> Self {
        let Transaction { reads, searches, conditions, writes, key_scope: _ } = transaction;
        let writes =
            writes.iter().map(|WriteIntent { target, remove, edits, set_as_of, erase }| {
                let mut sorted = Vec::from_iter(edits);
                sorted.sort_unstable_by_key(|(name, _)| name);
                (
                    target,
                    Removal::of(*remove, set_as_of.map(|it| AsOf { is_time: false, ..it }), *erase),
                    sorted,
                )
            });
        let request = (unscoped(id), reads, conditions, Vec::from_iter(writes));
        if searches.is_empty() {
            return Self::of(&request);
        }
        let searches = searches.iter().map(|search| {
            (&search.attribute, &search.equals, search.position, BTreeSet::from_iter(&search.hits))
        });
        Self::of(&(request, Vec::from_iter(searches)))
    }

    fn of(request: &impl Serialize) -> Self {
        codec::with_scratch(|encoding| {
            codec::encode_into(request, encoding);
            Self(*Sha256::digest(encoding).first_chunk().expect("a digest has 32 bytes"))
        })
    }
}

/// The same whether or not a holder's name has been put in front.
fn unscoped(id: &RequestId) -> (&str, u64) {
    (id.client.rsplit(RequestId::SCOPE).next().unwrap_or_default(), id.sequence)
}

impl Call {
    /// Fills in what a gateway adds to each of the request's idempotency keys: the fingerprint, and
    /// whether it [keeps gaps](IdempotencyKey::keeps_gaps).
    pub fn take_fingerprint(&mut self) {
        let keeps_gaps = Editions::in_force().written >= Edition::THIRD;
        let fill = |key: &mut IdempotencyKey, fingerprint: Fingerprint| {
            (key.fingerprint, key.keeps_gaps) = (fingerprint, keeps_gaps);
        };
        match self {
            Self::Write { idempotency_key: Some(key), entity, changes, ack: _ } => {
                fill(key, Fingerprint::of_write(&key.id, entity, changes));
            }
            Self::Writes { writes, .. } => {
                for write in writes {
                    if let Some(key) = &mut write.idempotency_key {
                        fill(key, Fingerprint::of_write(&key.id, &write.entity, &write.changes));
                    }
                }
            }
            Self::Transact { idempotency_key: Some(key), transaction } => {
                fill(key, Fingerprint::of_transaction(&key.id, transaction));
            }
            _ => {}
        }
    }
}
