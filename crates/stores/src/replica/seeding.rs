//! When a copy is filled from a sibling or the archive instead of its feed, and when it fills others.

use std::collections::BTreeMap;

use meridian_model::{Cluster, FoldNumber, Instant, Peer, Position, StoreKind};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::Watermark;
use meridian_protocol::timing::FAILURE_TIMEOUT;
use meridian_protocol::{Effect, SeedMessage};

use super::donor::SeedRequest;
use super::recipient::{Destination, Recipient};
use super::replayer::Replayer;
use super::{ApplyQueue, StoreReplica};
use crate::{ReplayTarget, SaveUrgency};

pub(super) fn living_siblings(cluster: &Cluster, me: Peer) -> Vec<Peer> {
    let is_dead = |copy: &Peer| cluster.moves().iter().any(|it| it.role == *copy && it.is_repair);
    cluster.siblings(me).into_iter().filter(|it| !is_dead(it)).collect()
}

/// How far the replays into a store are purged.
pub(super) fn purge_of_replays(cluster: &Cluster, store: Peer) -> Position {
    let early = cluster.sets().filter(|_| Bug::PurgeArchiveFirst.is_planted());
    early.map(|set| set.purged_through).fold(cluster.purge_of(store), Position::max)
}

pub(super) fn partners(cluster: &Cluster, me: Peer) -> BTreeMap<Peer, Position> {
    cluster.seeding_partners(me).into_iter().map(|it| (it, purge_of_replays(cluster, it))).collect()
}

impl StoreReplica {
    /// A step of a restore or a replay has ended.
    pub(super) fn note_seeded(&mut self, applied: Watermark, saved: Watermark) {
        if applied != self.applied {
            self.backlog = ApplyQueue::after(applied);
            self.confirmation.restart(applied);
            self.unrestored.take_if(|(fold, _)| applied.fold >= *fold);
        }
        (self.applying, self.applied, self.saved) = (false, applied, saved);
    }

    pub(super) fn finish_seeding(&mut self, now: Instant) {
        self.stop_seeding();
        self.confirmation.ask(now, self.applied, &mut self.outbox);
        self.seedings += u64::from(!self.differs_from_sibling);
        self.urgency = SaveUrgency::NotNeeded;
    }

    pub(super) fn on_seeding(
        &mut self,
        now: Instant,
        (from, via): (Peer, Option<Peer>),
        it: &SeedMessage,
    ) {
        let Some(&purged_through) = self.partners.get(&from) else { return };
        self.routes.heard(from, via, it);
        match *it {
            SeedMessage::Pull { transfer, chunk, at_least, after, replay } => {
                let is_sound = self.recipient.is_none() && self.is_confirmed();
                let fit = is_sound && !self.must_be_seeded() && self.applied.fold >= at_least;
                // An archive gives only what it has saved.
                let is_short =
                    self.saved.position < purged_through && !Bug::DonateShortOfPurge.is_planted();
                let is_unsaved =
                    self.saved.fold < at_least || self.saved.position < after || is_short;
                if fit && chunk == 0 && self.kind == StoreKind::Archive && is_unsaved {
                    self.want_saved(self.applied.fold);
                }
                let Peer::Store { kind, .. } = from else { unreachable!("it is a partner") };
                let replay = replay.map(|buckets| (buckets, ReplayTarget { kind, purged_through }));
                let outlasts_damage = self.kind == StoreKind::Archive && replay.is_none();
                let request =
                    fit.then_some(SeedRequest { at_least, after, replay, outlasts_damage });
                self.donor.pulled(now, (from, transfer), chunk, request, &mut self.outbox);
            }
            SeedMessage::Probe { transfer, sent } => {
                self.donor.probed(now, (from, transfer), sent, &mut self.outbox);
            }
            _ if self.siblings.contains(&from) => {
                self.recipient.iter_mut().for_each(|recipient| recipient.receive(now, from, it));
            }
            _ => self.replayer.iter_mut().for_each(|replayer| replayer.receive(now, from, it)),
        }
    }

    /// An index refuses a checkpoint that may be spoiled, and every sibling's may be.
    fn distrusts_siblings(&self) -> bool {
        self.kind == StoreKind::Index && self.recipient.as_ref().is_some_and(|it| it.was_refused)
    }

    /// Whether a replay is under way that no sibling is to take over from.
    pub(super) fn prefers_replay(&self) -> bool {
        self.replayer.as_ref().is_some_and(|it| {
            (self.is_being_built && it.has_donors())
                || (self.distrusts_siblings() && !it.lacks_donor())
        })
    }

    /// Whether it may not follow the log from where it is. The log may still have history that the old
    /// shards of the archive have forgotten, and values that a purged set must not get.
    pub(super) fn must_be_seeded(&self) -> bool {
        let is_new_archive = self.kind == StoreKind::Archive
            && self.is_being_built
            && self.applied == Watermark::default();
        let may_follow =
            self.applied.position >= self.purged_through || Bug::FollowIntoPurgedSet.is_planted();
        is_new_archive || !may_follow
    }

    /// A silent copy of a stream may have events that no replay gives, kept for a late subscriber.
    pub(super) fn awaits_silent_siblings(&self) -> bool {
        self.kind == StoreKind::Stream
            && !self.is_being_built
            && self.applied.destination().is_none()
    }

    /// Replays the archive for as long as the store needs seeding and no sibling will do it. A
    /// checkpoint is preferred, since its size does not grow with the history.
    pub(super) fn replay(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let siblings = self.siblings.len();
        let waiting = self.recipient.as_ref().filter(|it| {
            siblings == 0
                || (it.lacks_donor(siblings)
                    && (!self.awaits_silent_siblings()
                        || it.is_declined_by_all(&self.living_siblings)))
                || (self.distrusts_siblings() && !it.has_donor())
        });
        let can_go_on = !self.archives.is_empty()
            && self.replayer.as_ref().is_none_or(|it| it.has_parts(&self.archives));
        let Some(base) = waiting.map(Recipient::base).filter(|_| can_go_on) else {
            if let Some(replayer) = self.replayer.take_if(|_| !self.applying) {
                self.applying = true;
                self.jobs.push(replayer.abandon());
            }
            return;
        };
        let may_apply = !self.applying && !self.is_stopped();
        if self.replayer.is_none() && may_apply {
            // Far from the numbers of every earlier transfer.
            self.replays += 1;
            let transfer = self.transfer.wrapping_add(self.replays << 32);
            self.replayer = Some(Replayer::new(
                now,
                (
                    ReplayTarget { kind: self.kind, purged_through: self.purged_through },
                    self.regions.clone(),
                ),
                &self.archives,
                transfer,
                self.spooler.staging(),
            ));
        }
        let Some(replayer) = &mut self.replayer else { return };
        if may_apply && self.urgency < SaveUrgency::Full {
            self.jobs.extend(replayer.job().inspect(|_| self.applying = true));
        }
        replayer.tick(now, &mut self.routes, (self.applied.position, base), effects);
        self.save_if(self.urgency >= SaveUrgency::Due);
    }

    /// The fold that the feed starts after, if the store cannot follow it.
    fn stranded_below(&self, now: Instant) -> Option<FoldNumber> {
        let base = self.follower.stranded_below(now, self.backlog.head).map(FoldNumber::from);
        let base = base.max(self.unrestored.map(|(fold, _)| fold));
        let base = base.max(self.must_be_seeded().then_some(FoldNumber(1)));
        base.or(self.applied.destination().map(|_| FoldNumber::ZERO))
    }

    /// Starts re-seeding if the feed has been trimmed past this copy, and stops if the feed is back
    /// before the store has been changed.
    pub(super) fn check_stranded(&mut self, now: Instant) {
        let base = self.stranded_below(now);
        self.stranded_since = base.map(|_| self.stranded_since.unwrap_or(now));
        // A replica of the stripe that has not been heard from yet may still have the records.
        let is_sure = self.stranded_since.is_some_and(|since| now - since >= 2 * FAILURE_TIMEOUT);
        let is_idle =
            !self.applying && !self.saving && !self.is_stopped() && self.backlog.bytes == 0;
        let is_offered = || self.follower.offered_head(now).is_some();
        match (&mut self.recipient, base) {
            (None, Some(_)) if self.spooler.head().is_some() => {}
            (None, Some(base))
                if is_sure && is_idle && self.confirmation.may_replace(self.applied) =>
            {
                let to = match self.kind {
                    StoreKind::Archive => Destination::Archive { is_outrun: self.seedings > 0 },
                    _ => Destination::Spool,
                };
                self.recipient = Some(Recipient::new(now, base, self.transfer, to, &self.spooler));
            }
            (Some(recipient), Some(base)) => recipient.need(base),
            (Some(it), None) if !self.applying && it.may_stop() && is_offered() => {
                self.stop_seeding();
                self.spooler.clear();
            }
            _ => {}
        }
    }

    fn stop_seeding(&mut self) {
        self.transfer = self.recipient.take().map_or(self.transfer, |it| it.next_transfer());
        self.stranded_since = None;
    }
}
