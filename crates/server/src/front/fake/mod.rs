//! Real servers in front of a model in memory, with gateways that can be made to misbehave.

mod model;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use meridian_model::api::{CallRequest, Error};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, Region};
pub use model::FakeModel;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::{ClientPing, GatewayJob, Responder};

/// Gateways 0 to 2 are in `east`, 3 to 5 in `central`, and 6 to 8 in `west`.
pub const GATEWAYS: usize = 9;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum GatewayBehaviour {
    #[default]
    Healthy,
    /// Answers nothing, and runs nothing.
    Paused,
    /// Runs the next call, and pauses before it has answered.
    PausesAfterRunning,
    /// Answers pings, and keeps calls until [`Fake::release`].
    Slow,
    /// Keeps pings and calls until [`Fake::thaw`].
    Frozen,
    Refusing(Error),
}

pub struct Fake {
    pub cluster: Arc<Cluster>,
    state: Arc<Mutex<FakeState>>,
    servers: Vec<JoinHandle<std::convert::Infallible>>,
}

/// What a test can look at and change.
pub struct FakeState {
    pub model: FakeModel,
    pub behaviours: [GatewayBehaviour; GATEWAYS],
    /// Every call that reached a gateway, with that gateway's number.
    pub calls: Vec<(usize, CallRequest)>,
    /// The calls that have not been answered.
    pub held: Vec<(usize, CallRequest, Responder)>,
    /// How many pings have come. Every session opens with one.
    pub pings: usize,
    held_pings: Vec<(usize, ClientPing)>,
}

impl Fake {
    pub async fn start() -> Self {
        let mut file = ClusterFile::example(ClusterId(7), &["east", "central", "west"], 3, 1);
        let mut listeners = Vec::new();
        for node in &mut file.nodes {
            let listener =
                TcpListener::bind("127.0.0.1:0").await.expect("loopback has a free port");
            node.api = listener.local_addr().expect("it is bound").to_string();
            listeners.push(listener);
        }
        let cluster = Arc::new(Cluster::new(file).expect("the compact layout is valid"));
        let (model, behaviours) = (FakeModel::new(cluster.clone()), Default::default());
        let (calls, held, pings, held_pings) = Default::default();
        let state =
            Arc::new(Mutex::new(FakeState { model, behaviours, calls, held, pings, held_pings }));
        let servers = listeners.into_iter().enumerate().map(|(gateway, listener)| {
            let state = state.clone();
            let service = move |job| lock(&state).take(gateway, job);
            tokio::spawn(crate::front::serve(
                listener,
                crate::front::router(cluster.clone(), service, 256 << 20),
                crate::front::Authenticator::plain(""),
                usize::MAX,
            ))
        });
        Self { servers: servers.collect(), cluster, state }
    }

    pub fn address(&self, gateway: usize) -> &str {
        &self.cluster.nodes()[gateway].api
    }

    pub fn state(&self) -> MutexGuard<'_, FakeState> {
        lock(&self.state)
    }

    pub fn set(&self, gateways: impl IntoIterator<Item = usize>, mood: GatewayBehaviour) {
        gateways.into_iter().for_each(|gateway| self.state().behaviours[gateway] = mood.clone());
    }

    /// Closes a gateway's port and its connections.
    pub fn kill(&self, gateway: usize) {
        self.servers[gateway].abort();
    }

    /// Runs and answers the calls that are held, the last first.
    pub fn release(&self) {
        let mut state = self.state();
        while let Some((gateway, request, responder)) = state.held.pop() {
            responder.send(state.model.run(region(gateway), &request));
        }
    }

    /// Makes a gateway healthy, and answers all that it kept.
    pub fn thaw(&self, gateway: usize) {
        let FakeState { model, behaviours, held, held_pings, .. } = &mut *self.state();
        behaviours[gateway] = GatewayBehaviour::Healthy;
        held_pings.extract_if(.., |(at, _)| *at == gateway).for_each(|(_, ping)| ping.answer());
        for (_, request, responder) in held.extract_if(.., |(at, ..)| *at == gateway) {
            responder.send(model.run(region(gateway), &request));
        }
    }

    pub async fn until(&self, condition: impl Fn(&FakeState) -> bool) {
        for _ in 0..10_000 {
            if condition(&self.state()) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        panic!("the condition never came true");
    }
}

impl Drop for Fake {
    fn drop(&mut self) {
        (0..GATEWAYS).for_each(|gateway| self.kill(gateway));
    }
}

impl FakeState {
    fn take(&mut self, gateway: usize, job: GatewayJob) {
        self.pings += usize::from(matches!(job, GatewayJob::Ping(_)));
        let (request, responder) = match job {
            GatewayJob::Ping(ping) if self.behaviours[gateway] == GatewayBehaviour::Frozen => {
                return self.held_pings.push((gateway, ping));
            }
            GatewayJob::Ping(_) if self.behaviours[gateway] == GatewayBehaviour::Paused => return,
            GatewayJob::Ping(ping) => return ping.answer(),
            GatewayJob::Call(request, responder) => (request, responder),
        };
        self.calls.push((gateway, request.clone()));
        match &self.behaviours[gateway] {
            GatewayBehaviour::Healthy => responder.send(self.model.run(region(gateway), &request)),
            GatewayBehaviour::Refusing(error) => responder.send(Err(error.clone())),
            GatewayBehaviour::Paused | GatewayBehaviour::Slow | GatewayBehaviour::Frozen => {
                self.held.push((gateway, request, responder))
            }
            GatewayBehaviour::PausesAfterRunning => {
                drop(self.model.run(region(gateway), &request));
                self.behaviours[gateway] = GatewayBehaviour::Paused;
                self.held.push((gateway, request, responder));
            }
        }
    }
}

pub fn region(gateway: usize) -> Region {
    Region(gateway as u8 / 3)
}

fn lock(state: &Mutex<FakeState>) -> MutexGuard<'_, FakeState> {
    state.lock().expect("the model does not panic")
}
