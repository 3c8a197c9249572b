//! The thread on which a hub's [`VerdictStage`] runs, so that voting never waits for certifying.
//!
//! It sends the verdicts itself, and only then gives the stage back.

use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use meridian_protocol::Effect;
use meridian_roles::VerdictStage;
use meridian_storage::failure::{catch, spawn_thread};

use super::role::RoleHost;
use crate::inbox::InboxItem;

pub(super) struct CertifierThread {
    loans: mpsc::Sender<Box<VerdictStage>>,
    thread: JoinHandle<()>,
}

impl CertifierThread {
    pub(super) fn start(host: Arc<RoleHost>) -> Self {
        let (loans, lent) = mpsc::channel::<Box<VerdictStage>>();
        let thread = spawn_thread("certifier", move || {
            let mut effects = Vec::new();
            for mut stage in lent {
                let now = host.clock.now();
                if let Err(failure) = catch(|| stage.run(now, &mut effects)) {
                    effects.clear();
                    host.inbox.put(InboxItem::Failed(failure));
                    continue;
                }
                for effect in effects.drain(..) {
                    let Effect::Send { to, message } = effect else {
                        unreachable!("it only sends")
                    };
                    host.transport.send(host.me, to, message);
                }
                host.inbox.put(InboxItem::Returned(stage));
            }
        });
        Self { loans, thread }
    }

    pub(super) fn run(&self, stage: Box<VerdictStage>) {
        assert!(self.loans.send(stage).is_ok(), "the thread lasts until it is stopped");
    }

    /// Blocks until the stage can no longer reach the inbox, where the next boot might find it.
    pub(super) fn stop(self) {
        drop(self.loans);
        self.thread.join().expect("a panic stops the process");
    }
}
