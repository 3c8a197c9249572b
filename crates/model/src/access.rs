//! The credentials that a caller presents to a secure cluster, and the keys that they give access
//! to.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Key;
use crate::api::{Code, Error};

/// A bearer token. It has no `Display`, and `Debug` leaves it out, so it is not logged by accident.
#[derive(Clone)]
pub struct Token(Arc<str>);

impl Token {
    /// Always a valid HTTP header value.
    pub fn reveal(&self) -> &str {
        &self.0
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.trim();
        let is_valid = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        let malformed = || Error::new(Code::Unauthenticated, "the token is malformed");
        is_valid.then(|| Self(text.into())).ok_or_else(malformed)
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

#[derive(Clone, Debug)]
pub struct Credentials {
    /// The text of the cluster's `ca.pem`, which authenticates its nodes.
    pub roots: Arc<str>,
    pub token: Token,
}

/// Limits the keys that a call reaches without naming them: a search's hits, and the targets of a
/// transaction's indirect writes. A gateway sets it from the token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyScope {
    #[default]
    Unrestricted,
    Prefixes(Box<[Key]>),
}

impl KeyScope {
    pub(crate) fn prefixes(&self) -> &[Key] {
        if let Self::Prefixes(prefixes) = self { prefixes } else { &[] }
    }

    pub fn admits(&self, key: &str) -> bool {
        match self {
            Self::Unrestricted => true,
            Self::Prefixes(prefixes) => prefixes.iter().any(|it| key.starts_with(it.as_str())),
        }
    }
}
