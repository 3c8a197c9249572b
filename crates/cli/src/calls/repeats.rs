//! Makes it safe to repeat a command with the `--id` and `--stamp` that it printed. The name in that
//! id says when, where and as whom the request was first sent.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use meridian_api::trust::claimed_holder;
use meridian_client::{Client, Error};
use meridian_model::api::{self, Call, CallResponse, Code, IdempotencyKey, Reply};
use meridian_model::{Cluster, Outcome, Region, Stamp, codec};

use super::{query, syntax};

const ANY_REGION: &str = "x";
const NO_EFFECT: &str = "its id has been forgotten, and the stream shows that it had no effect";

#[derive(clap::Args)]
pub(super) struct IdArgs {
    /// An idempotency key, which makes it safe to repeat the command; for a write, with its --stamp or in the same region
    #[arg(long, value_name = "CLIENT:SEQUENCE", value_parser = syntax::idempotency_key)]
    id: Option<IdempotencyKey>,
    /// The id's stamp: that of a recent answer, and the same each time that the id is used
    #[arg(long, requires = "id")]
    stamp: Option<Stamp>,
}

impl IdArgs {
    pub(super) fn is_given(&self) -> bool {
        self.id.is_some()
    }

    pub(super) fn region(&self) -> Option<Region> {
        self.stamp.map(|stamp| stamp.region)
    }

    pub(super) fn key(self) -> Option<IdempotencyKey> {
        self.id.map(|key| IdempotencyKey { stamp: self.stamp, ..key })
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Origin {
    unix_seconds: u64,
    /// `None` if the command was free to choose, and only the stamp says where it went.
    region: Option<Region>,
    /// A hash of the token's holder, or 0 without one.
    holder: u32,
}

impl Origin {
    pub(super) fn now(cluster: &Cluster, region: Option<Region>) -> Self {
        let holder = cluster.credentials().and_then(|it| claimed_holder(&it.token));
        let holder = holder.map_or(0, |name| codec::fingerprint(&name) as u32 | 1);
        Self { unix_seconds: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), region, holder }
    }

    /// Starts the client's name.
    pub(super) fn label(self) -> String {
        let region = self.region.map_or(ANY_REGION.into(), |it| it.0.to_string());
        format!("cli-{}.{region}.{:x}", self.unix_seconds, self.holder)
    }

    fn of_name(client: &str) -> Option<Self> {
        let mut parts = client.strip_prefix("cli-")?.split_once('-')?.0.split('.');
        Some(Self {
            unix_seconds: parts.next().filter(|it| it.len() == 10)?.parse().ok()?,
            region: match parts.next().unwrap_or("0") {
                ANY_REGION => None,
                index => Some(Region(index.parse().ok()?)),
            },
            holder: u32::from_str_radix(parts.next().unwrap_or("0"), 16).ok()?,
        })
    }

    /// An earlier command may have sent a request whose id is given, so no failure to settle it
    /// says that it had no effect, unless it is invalid in every send.
    pub(super) async fn send(self, client: &Client, call: Call) -> Result<CallResponse, Error> {
        let is_plain = matches!(call, Call::Write { .. });
        let Some(key) = call.idempotency_key() else { return client.call(call).await };
        let (first, has_stamp) = (Self::of_name(&key.id.client), key.stamp.is_some());
        let mut prepared = client.prepare(call);
        // An id of the user's own may go without a stamp, and has not lost one.
        let first_sent = first.map(|it| UNIX_EPOCH + Duration::from_secs(it.unix_seconds));
        if let Some(time) = first_sent.or_else(|| has_stamp.then(SystemTime::now)) {
            prepared = prepared.first_sent_at(time);
        }
        let answer = match first.and_then(|first| self.obstacle(first, is_plain, has_stamp)) {
            Some(why) => Err(api::Error::new(Code::Unknown, why)),
            None => client.send(&mut prepared).await,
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
            Err(cause) if !matches!(cause.code, Code::TooOld | Code::Unknown) => {
                let why = format!("an earlier send may have taken effect: {}", cause.message);
                Err(api::Error::new(Code::Unknown, why))
            }
            answer => answer,
        };
        answer.map_err(|cause| Error::Unknown { cause, prepared: prepared.into() })
    }

    /// Why this command's send would not be recognised as a repeat of the first.
    fn obstacle(self, first: Self, is_plain: bool, has_stamp: bool) -> Option<&'static str> {
        match first.region {
            None if is_plain && !has_stamp => {
                Some("only its --stamp says to which region it was first sent")
            }
            Some(_) if is_plain && first.region != self.region => {
                Some("it was first sent with another --region")
            }
            _ if ![0, self.holder].contains(&first.holder) => {
                Some("it was first sent with another holder's token")
            }
            _ => None,
        }
    }
}
