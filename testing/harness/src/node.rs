//! A cluster of one node, on threads of the test's own process and in a temporary folder.

use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meridian_admin::{ClusterStatus, bootstrap, wait_for};
use meridian_model::api::{Call, CallRequest, CallResponse, Error};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Bookmark, Cluster, ClusterId, Position};
use meridian_server::{ListenAddresses, Node, Protection, Provenance, RunningNode};
use meridian_stores::Recipes;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::TestCluster;

/// Long enough that only a broken node runs into it, however busy the machine is.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// The node stops when this is dropped.
pub(crate) struct TestNode {
    node: RunningNode,
    runtime: Handle,
    /// Covers every answer so far.
    seen: Arc<Mutex<Option<Bookmark>>>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl TestNode {
    /// Blocks until the cluster is bootstrapped and healthy.
    pub(crate) fn start(id: ClusterId, region: &str, recipes: Recipes) -> Self {
        let mut file = ClusterFile::example(id, &[region], 1, 1);
        let config = &mut file.nodes[0];
        (config.api, config.peer) = ("127.0.0.1:0".into(), "127.0.0.1:0".into());
        // With one core, every role runs on the thread below, and stops with it.
        config.cores = Some(1);
        // In memory where there is such a file system, so that no test waits for a sync.
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let ((ready, is_ready), (stop, stopped)) = (std::sync::mpsc::channel(), oneshot::channel());
        let thread = thread::spawn(move || {
            let (cluster, name) = (Cluster::new(file.clone()).unwrap(), &file.nodes[0].name);
            let (provenance, protection) = (Provenance::Unknown, Protection::Loopback);
            let node = Node::bind(
                cluster.into(),
                name,
                folder.path(),
                provenance,
                None,
                protection,
                &ListenAddresses::default(),
            );
            let node = node.unwrap();
            file.nodes[0].api = node.api_address().unwrap().to_string();
            let cluster = Arc::new(Cluster::new(file).unwrap());
            let served = node.serve(axum::Router::new(), &recipes, async |node| {
                bootstrap(&wait_for(&cluster, TIMEOUT, ClusterStatus::is_complete).await?).await?;
                wait_for(&cluster, TIMEOUT, ClusterStatus::is_healthy).await?;
                let _ = ready.send((node, Handle::current()));
                Ok(stopped.await?)
            });
            served.unwrap();
        });
        let (node, runtime) = is_ready.recv().expect("the node starts");
        Self { node, runtime, seen: Arc::default(), running: Some((stop, thread)) }
    }

    /// Starts a call, after every earlier one, and gives `done` its answer on the node's thread.
    ///
    /// The answer does not depend on how busy the machine is: the call has a long timeout, is
    /// retried if the node refuses it, and reads everything that has been answered before.
    pub(crate) fn call(
        &self,
        mut request: CallRequest,
        done: impl FnOnce(Result<CallResponse, Error>) + Send + 'static,
    ) {
        // The timeout of `Events` is how long it waits for new entries.
        if !matches!(request.call, Call::Events { .. }) {
            request.timeout = TIMEOUT;
        }
        let (node, seen) = (self.node.clone(), Arc::clone(&self.seen));
        seen.lock().unwrap().iter().for_each(|seen| join(&mut request.bookmark, seen));
        self.runtime.spawn(async move {
            let began = Instant::now();
            let answer = loop {
                match node.call(request.clone()).await {
                    Err(error) if error.code.is_refusal() && began.elapsed() < TIMEOUT => {}
                    answer => break answer,
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            };
            answer.iter().for_each(|response| join(&mut seen.lock().unwrap(), &response.bookmark));
            done(answer);
        });
    }
}

impl TestCluster {
    /// The position of the log's `nth` entry, from 1 and after any import. Some answer must have had a position by now.
    pub fn nth(&self, mut nth: u64) -> Position {
        let seen = self.state().node.seen.lock().unwrap().clone().expect("a call was answered");
        // It has the furthest point of each timeline.
        let (last, earlier) = seen.points.split_last().expect("an answer had a position");
        for end in earlier {
            match nth.checked_sub(end.entries_since(Position::ZERO)) {
                Some(later @ 1..) => nth = later,
                _ => return end.timeline.floor() + nth,
            }
        }
        last.timeline.floor() + nth
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            let _ = (stop.send(()), thread.join());
        }
    }
}

fn join(bookmark: &mut Option<Bookmark>, other: &Bookmark) {
    bookmark.get_or_insert_with(|| other.clone()).join(other);
}
