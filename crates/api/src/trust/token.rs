//! A token is a JSON Web Token signed with Ed25519. Its header is never read, so it cannot choose
//! how it is checked; and nothing in it is parsed until its signature has been.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use meridian_model::api::{Code, Error};
use meridian_model::{ClusterId, Key, RequestId, Token};
use ring::signature::{ED25519, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use super::Rights;

/// What a token says. A claim that this build does not know may be a restriction, and is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claims {
    /// Tokens with one holder share their request ids and their quota.
    #[serde(rename = "sub")]
    pub holder: Key,
    /// In seconds since 1970.
    #[serde(rename = "exp")]
    pub expires: u64,
    pub rights: Rights,
    pub quota: Quota,
    #[serde(rename = "aud")]
    pub(crate) cluster: String,
    /// How many times its holder had been revoked when it was made.
    pub generation: u32,
}

/// The limits on a token's holder, at each node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    /// `None`, here and for calls, means as many as the node can take.
    pub connections: Option<NonZeroU32>,
    pub calls_per_s: Option<NonZeroU32>,
    /// The holder's part of each dedup table. `None` is [`Quota::ids_kib_by_default`].
    pub ids_kib: Option<NonZeroU32>,
}

impl Quota {
    /// 16 MiB holds 43,000 clients that settle their ids. An administrator has four times that.
    pub fn ids_kib_by_default(rights: &Rights) -> NonZeroU32 {
        NonZeroU32::new(if rights.admin { 64 << 10 } else { 16 << 10 }).expect("neither is zero")
    }
}

/// What decides whether a token is valid: the contents of `tokens.toml`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TokenRules {
    /// Public keys in base64, newest first.
    pub keys: Vec<String>,
    /// How many times each holder has been revoked.
    pub revoked: BTreeMap<Key, u32>,
}

impl TokenRules {
    /// Checks that a token whose signature was once good has not been withdrawn. It costs next to nothing.
    pub(crate) fn confirm(&self, claims: &Claims, signer: &str) -> Result<(), Error> {
        if !self.keys.iter().any(|key| key == signer) {
            return Err(foreign());
        } else if claims.generation < self.generation(&claims.holder) {
            return Err(refusal("the token has been revoked"));
        }
        Ok(())
    }

    pub(crate) fn generation(&self, holder: &str) -> u32 {
        self.revoked.get(holder).copied().unwrap_or_default()
    }

    /// The claims of a token that one of the keys has signed for `cluster`, and that key.
    pub(crate) fn verify(&self, token: &Token, cluster: ClusterId) -> Option<(Claims, String)> {
        let (signed, signature) = token.reveal().rsplit_once('.')?;
        let signature = BASE64.decode(signature).ok()?;
        let has_signed = |key| {
            UnparsedPublicKey::new(&ED25519, key).verify(signed.as_bytes(), &signature).is_ok()
        };
        let signer = self.keys.iter().find(|key| BASE64.decode(key).is_ok_and(has_signed))?;
        let claims: Claims =
            serde_json::from_slice(&BASE64.decode(signed.split_once('.')?.1).ok()?).ok()?;
        let is_ours = claims.cluster == cluster.0.to_string();
        (is_ours && !claims.holder.contains(RequestId::SCOPE)).then(|| (claims, signer.clone()))
    }
}

impl Claims {
    /// If this node and most others disagree, either may be wrong. So the caller is told to try
    /// elsewhere. `cluster_date` is 0 until it is known.
    pub(crate) fn check_expiry(&self, cluster_date: u64) -> Result<(), Error> {
        /// The cluster's date is a few seconds behind, even if all clocks agree.
        const SLACK: u64 = 60;
        let why = match unix_seconds(SystemTime::now()) >= self.expires {
            false if cluster_date < self.expires => return Ok(()),
            false => "the token has expired by most nodes' date, though not by this one's",
            true if (1..self.expires.saturating_sub(SLACK)).contains(&cluster_date) => {
                "the token has expired by this node's date, though not by most nodes'"
            }
            true => return Err(refusal("the token has expired")),
        };
        Err(Error::new(Code::Unavailable, why).retry_after(Duration::from_secs(1)))
    }
}

/// Whose a token says that it is. Nothing is checked, so this is only for the client that has it.
pub fn claimed_holder(token: &Token) -> Option<Key> {
    Some(unchecked_claim(token, "sub")?.as_str()?.into())
}

/// The quota that a token says it has. Nothing is checked here either.
pub fn claimed_quota(token: &Token) -> Option<Quota> {
    serde_json::from_value(unchecked_claim(token, "quota")?).ok()
}

/// The rights that a token says it has. Nor is anything checked here.
pub fn claimed_rights(token: &Token) -> Option<Rights> {
    serde_json::from_value(unchecked_claim(token, "rights")?).ok()
}

fn unchecked_claim(token: &Token, name: &str) -> Option<serde_json::Value> {
    let claims = BASE64.decode(token.reveal().split('.').nth(1)?).ok()?;
    Some(serde_json::from_slice::<serde_json::Value>(&claims).ok()?.get_mut(name)?.take())
}

pub fn unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

pub(crate) fn foreign() -> Error {
    refusal("the token is not one of this cluster's")
}

fn refusal(why: &str) -> Error {
    Error::new(Code::Unauthenticated, why)
}
