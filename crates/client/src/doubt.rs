//! What an error shows of a request's earlier sends. `docs/internals/may-it-have-run.md` has the rule
//! as a table, against which every library is tested.

use meridian_model::Token;
use meridian_model::api::{Code, Error};

use crate::PreparedRequest;
use crate::link::IdScope;

impl PreparedRequest {
    /// Puts it in doubt, before a send with this scope.
    pub(crate) fn note_sending(&mut self, mut scope: IdScope) {
        let is_only_token = |token: &Token| match &self.scope {
            Some(earlier) => earlier.token.as_ref().is_some_and(|it| it.reveal() == token.reveal()),
            None => !self.may_have_run,
        };
        scope.token = scope.token.filter(is_only_token);
        (self.may_have_run, self.scope) = (true, Some(scope));
    }

    /// Whether a gateway's error shows that no send has run.
    pub(crate) fn is_ruled_out_by(&self, error: &Error) -> bool {
        let had_one_token = self.scope.as_ref().is_some_and(|scope| scope.token.is_some());
        match error.code {
            // Every earlier send of many writes had all of these.
            Code::Invalid => error.in_every_send || error.as_a_whole,
            // Every release holds a plain write to the same prefixes.
            Code::Forbidden => had_one_token && (self.stays_in_region || error.in_every_send),
            _ => false,
        }
    }

    /// Whether the error is that the cluster has forgotten the id, and not that a position is gone.
    pub(crate) fn is_forgotten(&self, error: &Error) -> bool {
        let lacks_stamp = || self.keys().flatten().any(|key| key.stamp.is_none());
        error.code == Code::TooOld
            && (error.look_after.is_some() || self.has_lost_stamp() || lacks_stamp())
    }
}

/// Makes an error `Unknown`, because an earlier send of the request may have run.
pub(crate) fn in_doubt(error: &Error) -> Error {
    Error::new(Code::Unknown, format!("it may yet take effect: {}", error.message))
}
