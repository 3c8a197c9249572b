//! What a token's holder may come to: its own ids, and the entities under its prefixes.

use meridian_model::api::Call;
use meridian_model::{Fence, Key, Write};

use super::{Oracle, Tag, stamp_of};
use crate::clients::Token;

impl Oracle {
    /// The call as the model is to run it. Its fence comes from the token, whatever the door gave it.
    pub(super) fn as_allowed(&mut self, mut call: Call, token: Option<&Token>) -> Call {
        let holder = token.map(|token| token.holder().clone());
        if let Some(stamp) = stamp_of(&call) {
            let owner = self.owners.entry(stamp.id.client.clone()).or_insert(holder.clone());
            assert_eq!(*owner, holder, "two holders share the ids of {}", stamp.id.client);
        }
        match (&mut call, token.map(Token::rights)) {
            (Call::Transact { transaction, .. }, Some(rights)) => {
                transaction.fence = Fence::Around(rights.write[..].into());
            }
            (Call::Search { search, .. }, Some(rights)) => {
                search.fence = Fence::Around(rights.read[..].into());
            }
            _ => {}
        }
        call
    }

    pub(super) fn check_right_to(&self, tag: &Tag, writes: &[Write]) {
        let Some(rights) = self.errands[tag].token.as_ref().map(Token::rights) else { return };
        let stray = writes.iter().find(|write| !is_under(&rights.write, &write.entity));
        assert_eq!(stray, None, "{tag:?} wrote outside {rights:?}");
    }
}

pub(super) fn is_inside(fence: &Fence, key: &str) -> bool {
    match fence {
        Fence::Open => true,
        Fence::Around(prefixes) => is_under(prefixes, key),
    }
}

fn is_under(prefixes: &[Key], key: &str) -> bool {
    prefixes.iter().any(|prefix| key.get(..prefix.len()) == Some(prefix))
}
