//! What a token's holder may touch: its own ids, and the entities under its prefixes.

use meridian_model::api::Call;
use meridian_model::{Key, KeyScope, Write};

use super::erasures::LEDGER;
use super::{OperationId, Oracle, idempotency_key_of};
use crate::clients::SimToken;

impl Oracle {
    /// The call as the model is to run it. Its key scope comes from the token, and not from the call.
    pub(super) fn as_allowed(&mut self, mut call: Call, token: Option<&SimToken>) -> Call {
        let holder = token.map(|token| token.holder().clone());
        if let Some(client) = idempotency_key_of(&call).map(|key| &key.id.client) {
            let owner = self.owners.entry(client.clone()).or_insert(holder.clone());
            assert_eq!(*owner, holder, "two holders share the ids of {client}");
        }
        match (&mut call, token.map(SimToken::rights)) {
            (Call::Transact { transaction, .. }, Some(rights)) => {
                transaction.key_scope = KeyScope::Prefixes(rights.write[..].into());
            }
            (Call::Search { search, .. }, Some(rights)) => {
                search.key_scope = KeyScope::Prefixes(rights.read[..].into());
            }
            _ => {}
        }
        call
    }

    pub(super) fn check_right_to(&self, op: &OperationId, writes: &[Write]) {
        let Some(rights) = self.operations[op].token.as_ref().map(SimToken::rights) else {
            return;
        };
        let is_allowed = |write: &Write| match write.entity.strip_prefix(LEDGER) {
            Some(erased) => is_under(&rights.erase, erased),
            None if write.is_erasure() && !is_under(&rights.erase, &write.entity) => false,
            None if write.is_erasure() && write.shown_changes().next().is_none() => true,
            None => is_under(&rights.write, &write.entity),
        };
        let stray = writes.iter().find(|write| !is_allowed(write));
        assert_eq!(stray, None, "{op:?} wrote outside {rights:?}");
    }
}

pub(super) fn is_inside(key_scope: &KeyScope, key: &str) -> bool {
    match key_scope {
        KeyScope::Unrestricted => true,
        KeyScope::Prefixes(prefixes) => is_under(prefixes, key),
    }
}

fn is_under(prefixes: &[Key], key: &str) -> bool {
    prefixes.iter().any(|prefix| key.get(..prefix.len()) == Some(prefix))
}
