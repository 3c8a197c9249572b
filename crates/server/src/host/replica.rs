//! Hosts a hub or a stripe replica, with its write-ahead log.

use std::sync::Arc;

use meridian_model::{Instant, Peer, Position};
use meridian_protocol::disk::RecoveredDisk;
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{AdminCommand, BootId, Input, LogCut, Role};
use meridian_roles::{Hub, LogRole, RoleBudget, StripeReplica};
use meridian_storage::failure::{RoleFailure, catch};
use meridian_storage::log::LogStore;

use super::certifier::CertifierThread;
use super::loader::HostedReader;
use super::role::{HostedRole, RoleHost};
use super::scrub::Scrubber;
use crate::executors::has_certifier_thread;
use crate::executors::usage::BusyTime;
use crate::folder::has_peers;
use crate::inbox::InboxItem;

pub(super) struct HostedReplica {
    role: Box<dyn LogRole + Send>,
    disk: LogStore,
    scrubber: Scrubber,
    certifier: Option<CertifierThread>,
    host: Arc<RoleHost>,
    next_budget: Instant,
    busy: BusyTime,
    /// The purge that the log is making up for, and where its tapes ended when it began to.
    missed_purge: Option<(Position, LogCut)>,
}

impl HostedReplica {
    /// Cleans a log that missed the cluster's last purge, as one does that is new or was rolled back.
    fn make_up_for_purge(&mut self, now: Instant) {
        let through = self.host.cluster().purged_through();
        if self.disk.clean_through() >= through {
            return;
        }
        self.missed_purge.take_if(|(begun, _)| *begun != through);
        // Until it is refilled, it may yet be sent old records by another replica that was rolled back.
        if self.missed_purge.is_none() && self.role.status(now).is_refilled() {
            self.missed_purge = Some((through, self.role.ends()));
        }
        let Some((_, cut)) = &self.missed_purge else { return };
        self.role.purge(through, cut);
        // An idle log is trimmed no further.
        for inbox in self.host.transport.local.layout.load().inboxes.values() {
            inbox.offer(InboxItem::Input(Input::Admin(AdminCommand::Probe)), 0);
        }
    }
}

impl HostedRole for HostedReplica {
    const VOTES: bool = true;

    fn open(host: &Arc<RoleHost>, boot: BootId) -> Result<Self, RoleFailure> {
        let inbox = Arc::clone(&host.inbox);
        let report = move |synced: Result<_, _>| {
            inbox.put(synced.map(Input::Synced).map_or_else(InboxItem::Failed, InboxItem::Input))
        };
        let is_only_copy = !has_peers(&host.cluster(), host.me);
        let (disk, found) =
            LogStore::open(&host.dir, &host.space, is_only_copy, host.disk.clone(), report)?;
        let inbox = Arc::clone(&host.inbox);
        let tape_reader = Arc::new(HostedReader { disk: found.tape_reader, inbox });
        let found = RecoveredDisk { identity: host.identity, tape_reader, ..found };
        let (cluster, budget, now) =
            (host.cluster(), host.resources.budget(host.me), host.clock.now());
        let has_certifier_thread = has_certifier_thread(&cluster, host.me);
        let budget = RoleBudget { has_certifier_thread, ..budget };
        let role = catch(|| -> Box<dyn LogRole + Send> {
            match host.me {
                Peer::Hub { .. } => Box::new(Hub::new(cluster, host.me, boot, found, budget, now)),
                _ => Box::new(StripeReplica::new(cluster, host.me, boot, found, budget, now)),
            }
        });
        match role {
            Ok(role) => {
                let scrubber = Scrubber::start(&host.inbox, disk.scrub());
                let certifier =
                    has_certifier_thread.then(|| CertifierThread::start(Arc::clone(host)));
                Ok(Self {
                    role,
                    disk,
                    scrubber,
                    certifier,
                    host: Arc::clone(host),
                    next_budget: now,
                    busy: BusyTime::default(),
                    missed_purge: None,
                })
            }
            // The log's threads must have closed the folder before it is set aside.
            Err(failure) => {
                disk.close();
                Err(failure)
            }
        }
    }

    fn role(&mut self) -> &mut dyn Role {
        &mut *self.role
    }

    fn take(&mut self, now: Instant, item: InboxItem) {
        match item {
            InboxItem::Returned(stage) => self.role.take_back(now, stage),
            InboxItem::Purge(through, cut) if self.disk.clean_through() < through => {
                self.role.purge(through, &cut);
            }
            _ => {}
        }
    }

    fn dispatch(&mut self) {
        if let Some(stage) = self.role.lend() {
            self.certifier.as_ref().expect("a hub lends only if it has the thread").run(stage);
        }
    }

    fn catch_up(&mut self, now: Instant) {
        if now >= self.next_budget {
            self.next_budget = now + HEARTBEAT;
            self.role.note_busy(now, self.busy.total());
            self.role.set_budget(self.host.log_pool.budget(self.host.me, self.role.log_bytes()));
            self.make_up_for_purge(now);
        }
    }

    fn disk(&mut self) -> Option<&LogStore> {
        Some(&self.disk)
    }

    fn close(self) {
        drop(self.role);
        self.certifier.into_iter().for_each(CertifierThread::stop);
        self.scrubber.stop();
        self.disk.close();
    }
}
