//! A client whose every call goes into the record. The benchmark has no other way to the cluster.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meridian_checker::{Exchange, Recorder, Spool};
use meridian_client::{Client, Config, PreparedRequest};
use meridian_model::api::{Call, CallResponse, Code, Error, Reply};
use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_model::{Cluster, Region};

use super::abroad::WaysAbroad;
use super::http::{HttpCaller, JsonCall, widen_selections};
use crate::lock;

/// For connecting, and for the calls that are not measured.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
/// The label of the clients that run transactions.
pub(crate) const DISPATCHER: &str = "desk";

/// The gateway that this machine's clients in one region try first.
pub(crate) struct PreferredGateway {
    region: Region,
    address: String,
}

impl PreferredGateway {
    /// An address that the cluster file does not list, such as a loopback one, is taken to be in
    /// the one region that this machine loads.
    pub(crate) fn find(address: String, loaded: Option<&str>, cluster: &Cluster) -> Result<Self> {
        let listed = cluster.nodes().iter().find(|node| node.api == address);
        if let Some(NodeConfig { name, region, roles, .. }) = listed {
            ensure!(roles.contains(&RoleName::Gateway), "{name}, at {address}, runs no gateway");
            ensure!(loaded.is_none_or(|it| it == region), "{name}, at {address}, is in {region}");
        }
        let region = listed.map(|node| node.region.as_str()).or(loaded);
        let region = region.and_then(|name| cluster.region_named(name)).with_context(|| {
            format!("the cluster file lists no node at {address}; give its region as --region")
        })?;
        Ok(Self { region, address })
    }
}

/// Makes callers that share one recorder, and so should share one thread.
#[derive(Clone)]
pub(crate) struct CallerFactory {
    /// For each region: one for dispatchers, and one for all others. Clones share the addresses.
    configs: Arc<[[Config; 2]]>,
    /// The zero of the record's clock.
    epoch: Instant,
    recorder: Arc<Mutex<Recorder>>,
    /// The regions that the workload destroys.
    doomed: Vec<Region>,
    /// The cluster, and the share of its clients that call it over HTTP.
    http: Option<(Arc<Cluster>, f64)>,
}

impl CallerFactory {
    pub(crate) fn new(
        cluster: &Cluster,
        nearest: Option<&PreferredGateway>,
        abroad: &WaysAbroad,
        spool: &Spool,
        epoch: Instant,
        doomed: Vec<Region>,
    ) -> Self {
        let configs = |region| {
            let [dispatchers, others] =
                [Config::for_transactions, Config::for_cluster].map(|among| {
                    let config = among(cluster, region).home_only().timeout(TIMEOUT);
                    match nearest {
                        Some(nearest) if nearest.region == region => {
                            config.prefer(&nearest.address)
                        }
                        _ => config,
                    }
                });
            [abroad.add_to(dispatchers, region), others]
        };
        Self {
            configs: cluster.regions().map(configs).collect(),
            epoch,
            recorder: Arc::new(spool.recorder().into()),
            doomed,
            http: None,
        }
    }

    /// This `share` of its callers use [no library](super::http) for their writes, gets and transactions.
    pub(crate) fn with_http(self, cluster: &Arc<Cluster>, share: f64) -> Self {
        Self { http: Some((Arc::clone(cluster), share)), ..self }
    }

    /// The caller stays in its region, unless it is a dispatcher that has [ways abroad](WaysAbroad).
    pub(crate) async fn connect(
        &self,
        label: &str,
        number: u32,
        region: usize,
    ) -> Result<RecordingClient> {
        let config = self.configs[region][usize::from(label != DISPATCHER)].clone();
        let (client, region) = (Client::connect(config.label(label)).await, Region(region as u8));
        let client = client.with_context(|| format!("client {number} could not connect"))?;
        let mut http = None;
        if let Some((cluster, share)) = &self.http
            && let [nth, next] = [number, number + 1].map(|it| (f64::from(it) * share) as u32)
            && next > nth
        {
            let stamp =
                client.call(Call::Stamp).await?.stamp.context("the gateway gave no stamp")?;
            http = Some(HttpCaller::new(cluster, stamp, label == DISPATCHER, nth));
        }
        Ok(RecordingClient { client, http, number, region, factory: self.clone() })
    }

    fn now(&self) -> meridian_model::Instant {
        meridian_model::Instant::default() + self.epoch.elapsed()
    }
}

pub(crate) struct RecordingClient {
    client: Client,
    http: Option<HttpCaller>,
    number: u32,
    region: Region,
    factory: CallerFactory,
}

impl RecordingClient {
    pub(crate) fn number(&self) -> u32 {
        self.number
    }

    pub(crate) fn went_abroad(&self, request: &PreparedRequest) -> bool {
        request.regions().any(|region| region != self.region)
    }

    /// Gives the call an id and the client's bookmark, and until `deadline` to be answered.
    pub(crate) fn prepare(&self, mut call: Call, deadline: Instant) -> PreparedRequest {
        if self.http.is_some() {
            widen_selections(&mut call);
        }
        self.client.prepare(call).with_timeout(deadline.saturating_duration_since(Instant::now()))
    }

    pub(crate) async fn send(&self, request: &mut PreparedRequest) -> Result<CallResponse, Error> {
        let answer = self.exchange(request, false).await;
        if answer.as_ref().is_err_and(|error| error.code == Code::Invalid)
            && self.may_have_lost(request)
        {
            self.client.forget_bookmark();
        }
        answer
    }

    /// Whether its bookmark covers a regional ack from a region that is to be destroyed. No other
    /// bookmark may be refused, so no other is ever given up.
    pub(crate) fn may_have_lost(&self, request: &PreparedRequest) -> bool {
        let mut blocks = request.request().bookmark.iter().flat_map(|bookmark| &bookmark.unmerged);
        blocks.any(|block| self.factory.doomed.contains(&block.origin.region))
    }

    /// A call that is not measured.
    pub(crate) async fn ask(&self, call: Call) -> Result<Reply, Error> {
        self.exchange(&mut self.client.prepare(call), false).await.map(|response| response.reply)
    }

    /// A read of the final state.
    pub(crate) async fn read_back(&self, call: Call) -> Result<Reply, Error> {
        self.exchange(&mut self.client.prepare(call), true).await.map(|response| response.reply)
    }

    async fn exchange(
        &self,
        request: &mut PreparedRequest,
        closing: bool,
    ) -> Result<CallResponse, Error> {
        let sent = self.factory.now();
        let over_http =
            self.http.as_ref().and_then(|it| Some((it, JsonCall::of(request.request())?)));
        let result = match over_http {
            Some((http, call)) => {
                Box::pin(http.send(request.request(), call)).await.inspect(|it| {
                    self.client.join_bookmark(&it.bookmark).expect("it calls one cluster");
                })
            }
            None => self.client.send(request).await,
        };
        let mut regions = request.regions();
        let exchange = Exchange {
            client: self.number,
            region: regions.next().unwrap_or(self.region),
            sent,
            answered: self.factory.now(),
            call: &request.request().call,
            bookmark: request.request().bookmark.as_ref(),
            result: result.as_ref(),
            closing,
        };
        let mut recorder = lock(&self.factory.recorder);
        recorder.exchange(&exchange);
        // It may have entered the log in any of these, so no region's order binds it.
        for region in regions.filter(|_| request.id().is_some()) {
            let unknown = Error::new(Code::Unknown, "it was sent to several regions");
            recorder.exchange(&Exchange { region, result: Err(&unknown), ..exchange });
        }
        drop(recorder);
        result
    }
}
