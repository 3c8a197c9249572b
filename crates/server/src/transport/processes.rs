//! Tells which connections to another region may have outlived their process.
//!
//! The network can deliver what a process sent long after it has ended. If its region has since been
//! put back, and has compared its logs with the copies here, such a record would take the place of one
//! that the region has acked. So **once a node abroad has started again, nothing more is read from its
//! earlier connections,** nor from those of its neighbours that have fallen silent.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashMap;
use meridian_model::Cluster;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::connection::RECEIPT_INTERVAL;
use crate::lock;

/// A replaced machine may run on beside its successor, and they must not keep cutting each other off.
const REMEMBERED: usize = 8;

/// The connections to one node that have opened since it was last fenced off.
pub(super) struct Contact {
    heard_at: Mutex<Instant>,
    pub(super) fenced: SetOnce<()>,
}

impl Default for Contact {
    fn default() -> Self {
        Self { heard_at: Instant::now().into(), fenced: SetOnce::new() }
    }
}

impl Contact {
    /// Returns whether what has just been read may be delivered.
    pub(super) fn hear(&self) -> bool {
        *lock(&self.heard_at) = Instant::now();
        !self.fenced.initialized()
    }

    pub(super) fn silence(&self) -> Duration {
        lock(&self.heard_at).elapsed()
    }
}

#[derive(Default)]
struct RemoteNode {
    /// Newest first.
    processes: VecDeque<u64>,
    contact: Arc<Contact>,
}

/// By the number of each node.
#[derive(Default)]
pub(super) struct RemoteProcesses(Mutex<HashMap<usize, RemoteNode>>);

impl RemoteProcesses {
    /// For a connection that has opened to this process of a node abroad.
    pub(super) fn meet(&self, cluster: &Cluster, host: usize, process: u64) -> Arc<Contact> {
        let mut nodes = lock(&self.0);
        let known = &mut nodes.entry(host).or_default().processes;
        let is_new = !known.contains(&process);
        if is_new {
            known.truncate(REMEMBERED - 1);
            known.push_front(process);
        }
        if is_new && known.len() > 1 {
            for at in cluster.nodes_in(cluster.region_of(host)) {
                let Some(node) = nodes.get_mut(&at) else { continue };
                if at == host || node.contact.silence() >= RECEIPT_INTERVAL {
                    let _ = std::mem::take(&mut node.contact).fenced.set(());
                }
            }
        }
        Arc::clone(&nodes[&host].contact)
    }
}
