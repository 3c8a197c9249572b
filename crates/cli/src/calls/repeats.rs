//! Makes it safe to repeat a command with the `--id` and `--stamp` that it printed. The name in that
//! id says when, where and as whom the request was first sent.

use std::time::{Duration, UNIX_EPOCH};

use meridian_api::trust::claimed_holder;
use meridian_client::{Client, Error};
use meridian_model::api::{self, Call, CallResponse, Code, IdempotencyKey, Reply};
use meridian_model::{Cluster, Outcome, Region, Stamp, codec};

use super::{query, syntax};

const NO_EFFECT: &str = "its id has been forgotten, and the stream shows that it had no effect";

#[derive(clap::Args)]
pub(super) struct IdArgs {
    /// An idempotency key, which makes it safe to repeat the command; for a write, in the same region
    #[arg(long, value_name = "CLIENT:SEQUENCE", value_parser = syntax::idempotency_key)]
    id: Option<IdempotencyKey>,
    /// The id's stamp: that of a recent answer, and the same each time that the id is used
    #[arg(long, requires = "id")]
    stamp: Option<Stamp>,
}

impl IdArgs {
    pub(super) fn key(self) -> Option<IdempotencyKey> {
        self.id.map(|key| IdempotencyKey { stamp: self.stamp, ..key })
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Origin {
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
    /// failure to settle it says otherwise, unless it is invalid in every send.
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
        let answer = match answer {
            Err(forgotten) if forgotten.look_after.is_some() => {
                match client.find_in_stream(&prepared).await.as_deref() {
                    Ok(&[Some(position)]) if is_plain => {
                        Ok(Reply::Write { position: Some(position) })
                    }
                    Ok(&[Some(position)]) => Ok(Reply::Transact(Outcome::Committed { position })),
                    Ok(_) => return Err(api::Error::new(Code::TooOld, NO_EFFECT).into()),
                    Err(_) => Err(forgotten),
                }
                .map(|reply| query::response(client, reply))
            }
            Err(cause) if cause.in_every_send && cause.code == Code::Invalid => {
                return Err(cause.into());
            }
            answer => answer,
        };
        answer.map_err(|cause| Error::Unknown { cause, prepared: prepared.into() })
    }
}
