//! A stripe replica's part in rebuilding a region: it keeps the other regions' testaments, cuts a
//! closed log back, and in the rebuilt region claims the testament that its new log starts from.
//! A replica that has missed the positions of its own region's writes claims one too.
//!
//! **A copy's testament is never older than its first batch,** so it can always be brought up to a
//! closing. Usually its origin has sent a newer one by the time that the batches are trimmed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use meridian_log::testament::{self, Draft};
use meridian_model::{BatchNumber, Instant, Lane, Origin, Peer, Region};
use meridian_protocol::records::Closing;
use meridian_protocol::{Effect, Message, SendTo};
use meridian_replication::Tape;

use super::{StripeReplica, replicas};

/// A larger testament is not sent unasked: the other regions work it out from the batches.
const TESTAMENT_BYTES: usize = 8 << 20;
/// One tick takes this fraction of a tape's tail into a testament, which is about a millisecond's work.
const DRAFT_SHARE: u64 = 32;
/// How long one replica is given to answer a claim, before the next is asked.
const CLAIM_PATIENCE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Succession {
    /// All that it has heard of since it started, oldest first.
    closings: Vec<Closing>,
    claims: usize,
    next_claim: Instant,
    /// The testaments that are being brought up to date.
    drafts: BTreeMap<Region, Draft>,
}

impl Succession {
    fn closing(&self, log: Origin) -> Option<&Closing> {
        self.closings.iter().find(|closing| closing.last.origin == log)
    }
}

impl StripeReplica {
    pub(super) fn learn_closings(&mut self, now: Instant, closings: Vec<Closing>) {
        if closings.len() > self.succession.closings.len() {
            closings.iter().for_each(|closing| self.close(now, closing));
            self.succession.closings = closings;
            self.next_heartbeat = now;
        }
    }

    fn close(&mut self, now: Instant, closing: &Closing) {
        let (log, batches) = (closing.last.origin, &mut self.batches);
        if !self.cluster.regions().any(|region| batches.origin(region) == log) {
            return;
        }
        if let Some(mirror) = &mut batches.mirrors[log.region.index()] {
            let shared = closing.length(self.stripe).batches.into();
            mirror.succeed(log.next().epoch, shared, &mut self.disk);
        } else {
            batches.log.succeed(log.next().epoch, now, &mut self.disk);
            batches.publisher.retarget(batches.own_tape());
            self.restock.start_again();
            // The feed so far names batches that are now gone.
            self.shares.tape.trim(self.fed.fold.into(), &mut self.disk);
            let runs = self.milestones.runs_through(self.fed.fold, log.region);
            runs.for_each(|run| batches.log.on_placed(run));
        }
    }

    /// The leader leaves its checkpoint with every replica in the other regions.
    pub(super) fn bequeath(&self, testament: &Bytes, effects: &mut Vec<Effect>) {
        if self.batches.log.group.leading().is_some() && testament.len() <= TESTAMENT_BYTES {
            let log = self.batches.origin(self.me.region());
            for peer in self.abroad().filter(|peer| self.deals_with(*peer)) {
                effects.send(peer, Message::Testament(log, testament.clone()));
            }
        }
    }

    pub(super) fn on_testament(&mut self, now: Instant, log: Origin, testament: Bytes) {
        let reach = testament::reach(&testament);
        if let Some(Some(mirror)) = self.batches.mirrors.get_mut(log.region.index()) {
            if reach > testament::reach(testament_in(&mirror.tape)) {
                mirror.tape.set_checkpoint(reach.into(), testament, &mut self.disk);
            }
        } else if let Some(closing) = self.unclaimed() {
            self.batches.log.inherit(closing.length(self.stripe), &testament, now, &mut self.disk);
        } else if log.region == self.me.region() && self.batches.log.has_gaps() {
            self.batches.log.fill_gaps(&testament);
        }
    }

    /// The last batch that the testament of another region speaks for.
    pub(super) fn testament_reach(&self, region: Region) -> Option<BatchNumber> {
        let mirror = self.batches.mirrors[region.index()].as_ref()?;
        Some(testament::reach(testament_in(&mirror.tape)))
    }

    /// Brings another region's testament up to `through`, which this replica has fed.
    pub(super) fn extend_testament(&mut self, region: Region, through: BatchNumber) {
        let Some(mirror) = &mut self.batches.mirrors[region.index()] else { return };
        let (old, runs) =
            (testament_in(&mirror.tape), self.milestones.runs_through(self.fed.fold, region));
        if testament::reach(old) < through
            && let Some(new) = testament::extend(old, through, mirror.tape.decided(), runs)
        {
            mirror.tape.set_checkpoint(through.into(), new, &mut self.disk);
        }
    }

    /// Like [`Self::extend_testament`], over the ticks to come. A rejoining region cannot send its
    /// own, and a backlog's worth at once would stop the screens of all three lanes together.
    pub(super) fn draft_testament(&mut self, region: Region, through: BatchNumber) {
        let Some(mirror) = &self.batches.mirrors[region.index()] else { return };
        let (old, drafts) = (testament_in(&mirror.tape), &mut self.succession.drafts);
        if testament::reach(old) < through && !drafts.contains_key(&region) {
            drafts.extend(Draft::open(old, through).map(|draft| (region, draft)));
        }
    }

    /// Does one tick's work on the drafts. Returns whether there is more.
    pub(super) fn advance_drafts(&mut self) -> bool {
        let Some((region, mut draft)) = self.succession.drafts.pop_first() else { return false };
        let mirror = self.batches.mirrors[region.index()].as_mut().expect("it is another region");
        let (through, bytes) = (draft.through(), self.budget.tail_bytes as u64 / DRAFT_SHARE);
        let is_wanted = testament::reach(testament_in(&mirror.tape)) < through;
        match is_wanted.then(|| draft.advance(mirror.tape.decided(), bytes)).flatten() {
            Some(true) => {
                let new = draft.finish(self.milestones.runs_through(self.fed.fold, region));
                mirror.tape.set_checkpoint(through.into(), new, &mut self.disk);
            }
            Some(false) => drop(self.succession.drafts.insert(region, draft)),
            None => {}
        }
        !self.succession.drafts.is_empty()
    }

    pub(super) fn claim(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let Some(closing) = self.unclaimed().filter(|_| now >= self.succession.next_claim) else {
            return;
        };
        let holders: Vec<Peer> = self.abroad().collect();
        if let Some(turn) = self.succession.claims.checked_rem(holders.len()) {
            effects.send(holders[turn], Message::Claim(closing.last.origin));
        }
        self.succession.claims += 1;
        self.succession.next_claim = now + CLAIM_PATIENCE;
    }

    /// Asks another replica at each checkpoint, those abroad first, until it has no gaps.
    pub(super) fn claim_positions(&mut self, effects: &mut Vec<Effect>) {
        if !self.batches.log.has_gaps() {
            return;
        }
        let home = self.me.region();
        let all = replicas(&self.cluster, self.stripe, Lane(0));
        let neighbours = all.filter(|peer| peer.region() == home && *peer != self.me);
        let holders: Vec<Peer> = self.abroad().chain(neighbours).collect();
        if let Some(turn) = self.succession.claims.checked_rem(holders.len()) {
            effects.send(holders[turn], Message::Claim(self.batches.origin(home)));
        }
        self.succession.claims += 1;
    }

    pub(super) fn on_claim(&mut self, from: Peer, log: Origin, effects: &mut Vec<Effect>) {
        if log.region == from.region()
            && let Some(testament) = self.testament_for(log)
        {
            effects.send(from, Message::Testament(log, testament));
        }
    }

    /// Of a closed log, only once it has fed the whole, and so knows its positions.
    fn testament_for(&mut self, log: Origin) -> Option<Bytes> {
        let closing = self.succession.closing(log);
        if closing.is_none() && log.region == self.me.region() {
            return Some(self.batches.log.checkpoint(&mut self.disk));
        }
        let end = match closing {
            Some(closing) if closing.position > self.fed.position => return None,
            Some(closing) => closing.length(self.stripe).batches,
            None => {
                self.milestones.runs_through(self.fed.fold, log.region).last()?.growth.to.batches
            }
        };
        let is_open = closing.is_none();
        self.extend_testament(log.region, end);
        let testament = testament_in(&self.batches.mirrors[log.region.index()].as_ref()?.tape);
        (is_open || testament::reach(testament) == end).then(|| Bytes::copy_from_slice(testament))
    }

    /// The closing that this replica's own log starts from, while it lacks the testament.
    fn unclaimed(&self) -> Option<&Closing> {
        let own = self.batches.origin(self.me.region());
        let closing = self.succession.closings.iter().find(|it| it.last.origin.next() == own);
        closing.filter(|_| self.batches.log.group.awaits_inheritance())
    }

    pub(super) fn abroad(&self) -> impl Iterator<Item = Peer> + use<> {
        let (home, lane) = (self.me.region(), self.me.lane().unwrap_or(Lane(0)));
        replicas(&self.cluster, self.stripe, lane).filter(move |peer| peer.region() != home)
    }
}

fn testament_in(tape: &Tape) -> &[u8] {
    tape.checkpoint().map_or(&[], |(_, testament)| testament)
}
