//! Makes it safe to repeat a command with the `--id` that it printed. The name in that id says when,
//! where and as whom the request was first sent, since only there and then is it remembered.

use std::time::{Duration, UNIX_EPOCH};

use meridian_api::trust::claimed_holder;
use meridian_client::{Client, Error};
use meridian_model::api::{self, Call, CallResponse, Code};
use meridian_model::{Cluster, Region, codec};

#[derive(Clone, Copy)]
pub(super) struct Origin {
    unix_seconds: u64,
    region: Region,
    /// A hash of the token's holder, or 0 without one.
    holder: u32,
}

impl Origin {
    pub(super) fn now(cluster: &Cluster, region: Region) -> Self {
        let holder = cluster.credentials().and_then(|it| claimed_holder(&it.token));
        let holder = holder.map_or(0, |name| codec::fingerprint(&name) as u32 | 1);
        Self { unix_seconds: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), region, holder }
    }

    /// Starts the client's name.
    pub(super) fn label(self) -> String {
        format!("cli-{}.{}.{:x}", self.unix_seconds, self.region.0, self.holder)
    }

    fn of_name(client: &str) -> Option<Self> {
        let mut parts = client.strip_prefix("cli-")?.split_once('-')?.0.split('.');
        Some(Self {
            unix_seconds: parts.next().filter(|it| it.len() == 10)?.parse().ok()?,
            region: Region(parts.next().unwrap_or("0").parse().ok()?),
            holder: u32::from_str_radix(parts.next().unwrap_or("0"), 16).ok()?,
        })
    }

    /// An id that an earlier command made is that of a request whose outcome is unknown, and no
    /// failure to settle it says otherwise.
    pub(super) async fn send(self, client: &Client, call: Call) -> Result<CallResponse, Error> {
        let (given, is_plain) = match &call {
            Call::Write { idempotency_key, .. } => (idempotency_key.as_ref(), true),
            Call::Transact { idempotency_key, .. } => (idempotency_key.as_ref(), false),
            _ => (None, false),
        };
        let Some(first) = given.and_then(|key| Self::of_name(&key.id.client)) else {
            return client.call(call).await;
        };
        let first_sent = UNIX_EPOCH + Duration::from_secs(first.unix_seconds);
        let mut prepared = client.prepare(call).first_sent_at(first_sent);
        let answer = if is_plain && first.region != self.region {
            Err(api::Error::new(Code::Unknown, "it was first sent with another --region"))
        } else if ![0, self.holder].contains(&first.holder) {
            Err(api::Error::new(Code::Unknown, "it was first sent with another holder's token"))
        } else {
            client.send(&mut prepared).await
        };
        answer.map_err(|cause| Error::Unknown { cause, prepared: prepared.into() })
    }
}
