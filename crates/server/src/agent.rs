//! Hosts the node's [`Agent`]: gives it the roles' statuses, and performs its effects.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use meridian_model::cluster::Membership;
use meridian_protocol::{BootId, Input};
use meridian_steward::{Agent, AgentEffect, Impasse, NodeMessage, NodeReport, RoleReport};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout_at};

use crate::admin::{Admin, probes};
use crate::folder::NodeFolder;
use crate::inbox::InboxItem;
use crate::lock;
use crate::old_copies::OldCopies;
use crate::supervisor::Supervisor;

/// How often the roles' folders are measured.
const MEASURE_EVERY: Duration = Duration::from_secs(10);

/// Returns when the node has been removed from its cluster.
pub(crate) async fn run(supervisor: &mut Supervisor, repair_after: Duration) -> Result<()> {
    let (admin, clock) = (Arc::clone(&supervisor.admin), supervisor.clock);
    tokio::spawn(measure_disk(Arc::clone(&admin), Arc::clone(&supervisor.folder)));
    let mut agent = Agent::new(admin.index, BootId(rand::random()), repair_after, clock.now());
    let (inbox, mut items) = (&admin.transport.local.agent, Vec::new());
    let keyring = admin.transport.local.keyring.as_ref();
    let (mut roles, mut effects) = (Vec::new(), Vec::new());
    let mut old_copies = OldCopies::new(Arc::clone(&supervisor.folder), admin.index);
    while admin.cluster().membership(admin.index) != Membership::Removed {
        let _ = timeout_at(clock.deadline(agent.wake_at()), inbox.arrival()).await;
        inbox.take(&mut items);
        let messages = Vec::from_iter(items.drain(..).filter_map(|item| match item {
            InboxItem::Node(from, message) => Some((from, *message)),
            _ => None,
        }));
        let now = clock.now();
        if now >= agent.wake_at() {
            probes::ping_stores(&admin);
        }
        // A hub's node hears from every other, which must not cost its roles a turn each time.
        let is_polled = messages.iter().any(|(_, it)| matches!(it, NodeMessage::Poll { .. }));
        if is_polled || now >= agent.wake_at() {
            let answers = admin.roles().await.into_iter();
            roles = answers.filter_map(|it| Some(RoleReport::of(it.peer, &it.status?))).collect();
            supervisor.spent_replicas.note(&admin.cluster(), &roles);
        }
        let mut own = NodeReport {
            roles: roles.clone(),
            leftovers: supervisor.leftovers().await?,
            leftover_points: supervisor.leftover_points(),
            disk: admin.disk_use(),
            balancer_names: keyring.and_then(|it| it.status().balancer_names),
            ..NodeReport::default()
        };
        if supervisor.is_saved {
            old_copies.report(&admin.cluster(), &mut own);
        }
        let retries_saving = !supervisor.is_saved && now >= agent.wake_at();
        let step = if supervisor.is_saved { Agent::step } else { Agent::step_unsaved };
        step(&mut agent, now, (&admin.cluster(), own), messages, &mut effects);
        admin.is_confirmed.store(agent.is_confirmed(), Ordering::Release);
        let mut impasses = [agent.impasses(), &supervisor.impasses()].concat();
        impasses.extend(old_copies.impasse(&admin.cluster()));
        publish_impasses(&admin, impasses);
        for effect in effects.drain(..) {
            match effect {
                AgentEffect::Send(to, message) => admin.transport.tell(to, message),
                AgentEffect::Adopt(cluster) => supervisor.adopt(cluster).await?,
                AgentEffect::Confirm(role, time) => {
                    _ = admin.offer(role, Input::ConfirmedThrough(time))
                }
                AgentEffect::Command(role, command) => _ = admin.command(role, command),
                AgentEffect::Amend(hub, amendment) => _ = admin.offer(hub, Input::Amend(amendment)),
                AgentEffect::Discard(role) => {
                    old_copies.discard(&admin.cluster(), role);
                    supervisor.discard(role).await?;
                }
            }
        }
        if retries_saving {
            supervisor.save().await?;
        }
    }
    tracing::warn!("this node has been removed from its cluster, so it stops");
    Ok(())
}

fn publish_impasses(admin: &Admin, impasses: Vec<Impasse>) {
    let known = std::mem::replace(&mut *lock(&admin.impasses), impasses.clone());
    for impasse in impasses.iter().filter(|it| !known.contains(it)) {
        tracing::warn!("{impasse}");
    }
}

async fn measure_disk(admin: Arc<Admin>, folder: Arc<NodeFolder>) {
    loop {
        let folder = Arc::clone(&folder);
        let measure = move || (folder.folder_sizes(), folder.kept_folders());
        let (sizes, kept) = spawn_blocking(measure).await.ok().unzip();
        *lock(&admin.folder_sizes) = sizes;
        *lock(&admin.kept_folders) = kept.unwrap_or_default();
        sleep(MEASURE_EVERY).await;
    }
}
