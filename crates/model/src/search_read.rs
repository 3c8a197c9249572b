//! A search in a transaction's read set, which protects it from phantoms.

use serde::{Deserialize, Serialize};

use crate::query::Search;
use crate::{Conflict, Key, KeyScope, Name, Position, Value};

/// At `position`, the entities whose `attribute` equalled this value were exactly `hits`. The
/// transaction is rejected if they are any others just before its own position.
///
/// The attribute must be `transactional`, so that the certifier sees every write to it. It sees no old
/// values, and tells from `hits` whether a write has changed the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRead {
    pub attribute: Name,
    pub equals: Value,
    pub position: Position,
    /// Of all pages, in any order.
    pub hits: Vec<Key>,
    /// No other entity counts. Only the records of release 0.2.0 have prefixes here.
    pub key_scope: KeyScope,
    /// Only a gateway sets this.
    #[doc(hidden)]
    pub recheck: Option<SearchRecheck>,
}

/// What a gateway found on repeating an old search, so that the certifier needs only the log after
/// `position`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRecheck {
    pub position: Position,
    /// The entities that had entered or left the result by then, as [`Conflict::latest`] lists them.
    pub changed: Vec<Conflict>,
}

impl SearchRead {
    pub fn new(attribute: Name, equals: Value, position: Position, hits: Vec<Key>) -> Self {
        Self { attribute, equals, position, hits, key_scope: KeyScope::Unrestricted, recheck: None }
    }

    /// The search that found the hits.
    pub fn search(&self) -> Search {
        let equals = vec![(self.attribute.clone(), self.equals.clone())];
        let key_scope = self.key_scope.clone();
        Search { equals, key_scope, for_transaction: true, ..Search::default() }
    }

    /// The certifier looks at the writes after this position.
    pub fn checked_through(&self) -> Position {
        self.recheck.as_ref().map_or(self.position, |recheck| recheck.position)
    }
}
