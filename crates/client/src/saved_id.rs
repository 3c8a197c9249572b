//! Request ids that a caller can save, so that another process can resend the request safely.

use std::fmt;
use std::str::FromStr;

use meridian_model::api::{self, Call, IdempotencyKey};
use meridian_model::{Key, RequestId, Stamp};
use serde_json::{Value as Json, json};

use crate::calls::wrong_reply;
use crate::link::IdScope;
use crate::{Client, Error, PreparedRequest};

/// All that a cluster needs to recognise a resend, from any process.
///
/// Make one with [`Client::new_id`], and save its text before the request is first sent. Every
/// client library reads and writes the same text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedId {
    /// The name and the sequence that subscribers see. Many writes take consecutive sequences.
    pub id: RequestId,
    /// A promise never to resend a lower sequence of this name, so that the cluster can forget those.
    pub settled_below: u64,
    stamp: Stamp,
    /// The holder of the token that it was made with. Another's would send a different id.
    holder: Option<Key>,
}

impl Client {
    /// Makes an id for [`PreparedRequest::with_id`]. No other request may have this name and
    /// sequence. It asks a gateway for a stamp, and a plain write can go only to that one's region.
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, SavedId, update};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let saved = client.new_id("scanner-9", 42).await?.to_string();
    /// // Now, and again in any later process that finds the saved text:
    /// let count = client.prepare_write_if([], [update("gate/1").add("scans", 1)]);
    /// let first_outcome = client.send(&mut count.with_id(&saved.parse()?)).await?.reply;
    /// # Ok(())
    /// # }
    /// ```
    pub async fn new_id(&self, name: impl Into<Key>, sequence: u64) -> Result<SavedId, Error> {
        let stamp = self.call(Call::Stamp).await?.stamp.ok_or_else(wrong_reply)?;
        let id = RequestId { client: name.into(), sequence };
        Ok(SavedId { id, settled_below: 0, stamp, holder: self.holder() })
    }
}

impl PreparedRequest {
    /// Gives a write, many writes or a transaction this id in place of the client's own.
    ///
    /// An earlier process may have sent the request, so [`Client::send`] treats it as one whose
    /// outcome is unknown: it gives the first outcome, and never says that nothing has run unless
    /// the request is invalid in every send.
    ///
    /// # Panics
    ///
    /// If the request has already been sent, since it could then take effect twice.
    #[must_use]
    pub fn with_id(mut self, saved: &SavedId) -> Self {
        assert_eq!(self.sends, 0, "a request that has been sent must keep its id");
        for (key, offset) in self.keys_mut().zip(0..) {
            let sequence = saved.id.sequence.wrapping_add(offset);
            let id = RequestId { client: saved.id.client.clone(), sequence };
            *key = IdempotencyKey::new(id, saved.settled_below);
            key.stamp = Some(saved.stamp);
        }
        let region = Some(saved.stamp.region.index().to_string().into());
        self.scope = Some(IdScope { region, holder: saved.holder.clone(), token: None });
        (self.may_have_run, self.gateway, self._guard) = (true, None, None);
        self
    }
}

impl fmt::Display for SavedId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        json!({
            "client": &*self.id.client,
            "sequence": self.id.sequence,
            "settled_below": self.settled_below,
            "stamp": self.stamp.to_string(),
            "region": self.stamp.region.index(),
            "holder": self.holder.as_deref(),
        })
        .fmt(f)
    }
}

impl FromStr for SavedId {
    type Err = api::Error;

    fn from_str(text: &str) -> Result<Self, api::Error> {
        let parse = |json: Json| {
            let client = json["client"].as_str()?.into();
            Some(Self {
                id: RequestId { client, sequence: json["sequence"].as_u64()? },
                settled_below: json["settled_below"].as_u64().unwrap_or(0),
                stamp: json["stamp"].as_str()?.parse().ok()?,
                holder: json["holder"].as_str().map(Key::from),
            })
        };
        let malformed = || api::Error::invalid("the saved id is malformed");
        text.parse().ok().and_then(parse).ok_or_else(malformed)
    }
}
