//! A caller with no client library. It sends JSON over HTTP/1.1 to one gateway, and heeds nothing but a
//! refusal's `retry_after_ms`: it ignores the shedding level, and does not mark its transactions' reads.

mod json;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use meridian_admin::http::{AdminConnection, HttpEndpoint};
use meridian_model::api::{CallRequest, CallResponse, Code, Error};
use meridian_model::{Cluster, Credentials, Stamp};
use tokio::sync::Semaphore;

pub(super) use self::json::{JsonCall, widen_selections};
use crate::lock;

/// The size of its pool, as in Python's `requests`. Further calls wait for a connection.
const CONNECTIONS: usize = 10;
/// An answer is awaited this long after its deadline, so that its connection can be used again.
const GRACE: Duration = Duration::from_secs(1);
/// A connection is closed once it has been idle for between one and two of these. After a burst, the callers' full
/// pools would otherwise keep all of their token's connections, and a caller that has none could never connect.
const IDLE_FOR: Duration = Duration::from_secs(2);

/// Each connection, and since when it has been idle. The newest is last.
type IdleConnections = Mutex<Vec<(Instant, AdminConnection)>>;

pub(super) struct HttpCaller {
    address: String,
    credentials: Option<Credentials>,
    places: Semaphore,
    idle: Arc<IdleConnections>,
    /// That of the latest answer.
    stamp: Mutex<Stamp>,
    /// The stamps of the requests that may have taken effect, by sequence. A later refusal does not settle one.
    in_doubt: Mutex<BTreeMap<u64, Stamp>>,
}

impl HttpCaller {
    /// Callers take the gateways of their first stamp's region in turn, by their `number`.
    pub(super) fn new(cluster: &Cluster, stamp: Stamp, is_dispatcher: bool, number: u32) -> Self {
        let gateways = cluster.gateways_for(stamp.region, is_dispatcher);
        let host = cluster.host(gateways[number as usize % gateways.len()]);
        let idle = Arc::default();
        tokio::spawn(close_idle(Arc::downgrade(&idle)));
        Self {
            address: cluster.nodes()[host.expect("a gateway has a node")].api.clone(),
            credentials: cluster.credentials().cloned(),
            places: Semaphore::new(CONNECTIONS),
            idle,
            stamp: stamp.into(),
            in_doubt: Mutex::default(),
        }
    }

    /// Tries again after each refusal, for as long as the request's timeout allows.
    pub(super) async fn send(
        &self,
        request: &CallRequest,
        mut call: JsonCall,
    ) -> Result<CallResponse, Error> {
        let deadline = Instant::now() + request.timeout;
        let sequence = request.call.idempotency_key().map(|key| key.id.sequence);
        let first_stamp = sequence.and_then(|it| lock(&self.in_doubt).remove(&it));
        let stamp = first_stamp.unwrap_or(*lock(&self.stamp));
        call.set_stamp(stamp);
        let answer = loop {
            let answer = self.send_once(&mut call, deadline).await;
            let refusal = answer.as_ref().err().filter(|error| error.code.is_refusal());
            match refusal.and_then(|error| error.retry_after) {
                Some(wait) if Instant::now() + wait < deadline => tokio::time::sleep(wait).await,
                _ => break answer,
            }
        };
        if let Ok(CallResponse { stamp: Some(newer), .. }) = answer {
            *lock(&self.stamp) = newer;
        }
        let may_have_run =
            |code: Code| code == Code::Unknown || (first_stamp.is_some() && code.is_refusal());
        match (answer, sequence) {
            (Err(error), Some(sequence)) if may_have_run(error.code) => {
                lock(&self.in_doubt).insert(sequence, stamp);
                Err(Error::new(Code::Unknown, error.message))
            }
            (answer, _) => answer,
        }
    }

    async fn send_once(
        &self,
        call: &mut JsonCall,
        deadline: Instant,
    ) -> Result<CallResponse, Error> {
        let place = tokio::time::timeout_at(deadline.into(), self.places.acquire()).await;
        let timeout = deadline.saturating_duration_since(Instant::now());
        if place.is_err() || timeout.as_millis() == 0 {
            return Err(Error::new(Code::Overloaded, "no connection was free in time"));
        }
        let mut connection = lock(&self.idle).pop().map(|(_, it)| it).unwrap_or_default();
        let server =
            HttpEndpoint { address: &self.address, credentials: self.credentials.as_ref() };
        let body = Some(call.body(timeout));
        let answer = connection.request(server, call.path, body, timeout + GRACE).await;
        lock(&self.idle).push((Instant::now(), connection));
        let no_answer = |why: String| Error::new(call.code_if_unanswered(), why);
        let (status, body) = answer.map_err(|error| no_answer(format!("{error:#}")))?;
        let answer = call.answer(status, &body);
        match answer.map_err(|it| Error::invalid(format!("an unreadable answer: {it:#}")))? {
            Ok(_) if Instant::now() > deadline => Err(no_answer("the answer came too late".into())),
            answer => answer,
        }
    }
}

/// Runs until the caller has been dropped.
async fn close_idle(connections: Weak<IdleConnections>) {
    loop {
        tokio::time::sleep(IDLE_FOR).await;
        let Some(connections) = connections.upgrade() else { return };
        lock(&connections).retain(|(since, _)| since.elapsed() < IDLE_FOR);
    }
}
