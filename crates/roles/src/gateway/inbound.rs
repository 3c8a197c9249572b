//! Takes the messages of hubs, stripes and stores to the tasks that wait for them.

use meridian_flow::Resource;
use meridian_model::query::QueryError;
use meridian_model::{Epoch, Generations, Instant, Lane, Peer, SealedBlock, codec};
use meridian_protocol::{
    AppendResult, CertifierProgress, CorrelationId, DenialReason, Message, RegionHealth, RelayHop,
    WriteAck,
};

use super::submitter::{LogResult, Logged};
use super::tail::TAIL;
use super::view::RegionState;
use super::watchdog::{PROBE, is_decision};
use super::{Freshness, Gateway, TaskId, TaskStage};

impl Gateway {
    pub(super) fn receive(&mut self, now: Instant, from: Peer, message: Message) {
        self.heard = now;
        let is_local = from.region() == self.me.region();
        match (from, message) {
            (Peer::Store { kind, shard, .. }, Message::Answers { applied, usage, mut answers }) => {
                if is_local {
                    self.scheduler.on_answers(Resource::Reads(kind, shard), answers.len(), usage);
                }
                let is_believed = self.view.believes(now, applied);
                let pings = answers.extract_if(.., |(id, answer)| {
                    let is_served = is_believed && !matches!(answer, Err(QueryError::Unavailable));
                    self.queries.take_ping(now, (from, applied.position), *id, is_served)
                });
                if pings.count() > 0 && answers.is_empty() {
                    return;
                }
                if is_believed {
                    let is_first = answers.iter().any(|(id, _)| self.queries.is_pending(*id));
                    self.queries.copies.heard(now, from, applied.position, is_first);
                }
                for (id, answer) in answers {
                    let answer = if is_believed { answer } else { Err(QueryError::Unavailable) };
                    let result = self.queries.answered(now, self.view.head(), from, id, answer);
                    if let Some((TAIL, answer)) = result {
                        self.on_tail(now, id, answer);
                    } else if let Some((task, answer)) = result {
                        self.resume(now, task, |it, task| it.on_answer(now, task, id, answer));
                    }
                }
            }
            _ if !is_local => {}
            (_, Message::RouteProbe(sent)) => self.on_probe(now, (from, None), sent),
            // Only a replica of the leader's own group carries its answers.
            (_, Message::Relay(RelayHop::From(leader), body))
                if self.cluster.has(leader)
                    && from.lane().is_some_and(|lane| leader.in_lane(lane) == from) =>
            {
                match codec::decode(&body) {
                    Ok(Message::RouteProbe(sent)) => {
                        self.on_probe(now, (leader, from.lane()), sent);
                    }
                    Ok(Message::Relay(..)) | Err(_) => {}
                    Ok(answer) => self.receive(now, leader, answer),
                }
            }
            (Peer::Hub { lane, .. }, Message::RegionMetadata(metadata)) => {
                if metadata.health != RegionHealth::Diverged {
                    self.enter(now, metadata.epoch);
                    if self.view.enter_generation(&metadata.generations) {
                        self.give_up_after_loss(now, &metadata.generations);
                    }
                }
                self.disk_pressure.on_metadata(now, lane, &metadata);
                if self.view.on_metadata(now, lane, metadata) {
                    self.next_sweep = now;
                    self.submitter.recheck_leaders(now);
                }
            }
            (Peer::Hub { .. }, Message::ProgressWithDoubts(mut progress, spans)) => {
                progress.doubtful_times = spans;
                self.receive(now, from, Message::Progress(*progress));
            }
            (Peer::Hub { lane, .. }, Message::Progress(mut progress)) => {
                if !self.follow_log(now, lane, &progress) {
                    return;
                }
                let own = progress.folded.get(self.me.region().index());
                self.enter(now, own.map_or(Epoch(0), |last| last.origin.epoch));
                if let Some(grant) = progress.grant.take_if(|_| self.view.is_among_healthiest(lane))
                {
                    self.scheduler.on_grant(now, &grant);
                    self.queue = grant.queue;
                    self.disk_pressure.has_full_shard = progress.has_full_shard;
                }
                let verdicts = std::mem::take(&mut progress.verdicts);
                self.has_update |= self.view.on_progress(now, progress);
                if verdicts.iter().any(|(_, verdict)| is_decision(verdict)) {
                    self.watchdog.on_decided(now, None);
                }
                for (id, verdict) in verdicts {
                    self.on_reply(now, id, verdict.map(Logged::Certified));
                }
            }
            (Peer::Hub { .. }, Message::HotFields(fields)) => self.turns.on_hot(now, fields),
            (Peer::Hub { .. }, Message::Pauses(pauses)) => self.on_pauses(now, pauses),
            (Peer::Hub { .. }, Message::TurnSignals(signals, end)) => {
                if !self.view.branch.reach(end) {
                    return;
                }
                signals.into_iter().for_each(|(id, signal)| self.on_turn_signal(now, id, signal));
            }
            (Peer::Hub { .. }, Message::BarrierPassed(ids, block)) => {
                for id in ids {
                    self.on_reply(now, id, Ok(Logged::Passed(block)));
                }
            }
            (Peer::Hub { .. }, Message::FormerLog(of, log)) => self.on_former_log(of, log),
            (Peer::Hub { .. }, Message::LastBlock(block)) => self.on_sealed(block),
            (Peer::Hub { .. }, Message::Refused(ids, denial)) => {
                ids.into_iter().for_each(|id| self.on_reply(now, id, Err(denial)));
            }
            (Peer::Stripe { stripe, .. }, Message::Appended(mut answers, end)) => {
                let position = |it: &AppendResult| match it.result {
                    Ok(WriteAck::Global(position)) => Some(position),
                    _ => None,
                };
                if answers.iter().any(|it| position(it).is_some()) {
                    // A replica that is catching up may know a resend's position, but not yet its branch.
                    let known =
                        self.view.branch.reach(end).then(|| self.view.branch.tip().position);
                    answers.retain(|it| position(it) <= known);
                }
                if answers.iter().any(|answer| answer.result.is_ok()) {
                    self.watchdog.on_decided(now, Some(stripe));
                }
                for AppendResult { correlation_id: id, result } in answers {
                    if let Ok(WriteAck::Regional(block)) = result {
                        self.on_sealed(block);
                    }
                    self.on_reply(now, id, result.map(Logged::Written));
                }
            }
            _ => {}
        }
    }

    /// Returns whether a hub's progress is in the gateway's log. If the cluster has been founded
    /// again or put back under the gateway, it fails every call, and forgets all that it knew of the old log.
    fn follow_log(&mut self, now: Instant, lane: Lane, progress: &CertifierProgress) -> bool {
        if !self.view.note_log(lane, progress) {
            if !self.view.is_outvoted() {
                return false;
            }
            self.submitter.drop_unsent();
            self.time_out_if(now, |_| true);
            self.drop_tail();
            self.view = RegionState::new(&self.cluster, self.me.region());
            self.queries.copies.forget();
        }
        self.view.branch.extend(now, lane, progress)
    }

    /// Fails every call if the region has been rebuilt under this gateway. A write may have skipped
    /// waiting because the old log ordered it after its bookmark, which the new log does not.
    fn enter(&mut self, now: Instant, epoch: Epoch) {
        if self.view.enter(epoch) {
            self.submitter.drop_unsent();
            self.time_out_if(now, |_| true);
        }
    }

    /// The same for a region that has been restored under this gateway, and has lost some blocks.
    fn give_up_after_loss(&mut self, now: Instant, log: &Generations) {
        let is_lost = |block: &SealedBlock| log.ends_before(*block);
        self.time_out_if(now, |task| {
            matches!(&task.stage, TaskStage::Waiting(Freshness::Passed(block)) if is_lost(block))
                || task.bookmark.unmerged.iter().any(is_lost)
        });
    }

    fn on_sealed(&mut self, block: SealedBlock) {
        self.has_update |= self.sealed.learn(block) && self.has_early_bookmark;
    }

    fn on_probe(&mut self, now: Instant, route: (Peer, Option<Lane>), sent: Instant) {
        if self.submitter.on_probe(now, route, sent) {
            self.next_sweep = now;
        }
    }

    fn on_reply(&mut self, now: Instant, id: CorrelationId, answer: Result<Logged, DenialReason>) {
        if let Some((task, result)) = self.submitter.answered(now, id, answer) {
            self.on_logged(now, task, result);
        }
    }

    pub(super) fn on_logged(&mut self, now: Instant, task: TaskId, result: LogResult) {
        match (task, result) {
            (PROBE, Ok(Logged::Passed(block))) => self.on_probe_sealed(block),
            (_, result) => self.resume(now, task, |it, task| it.conclude(now, task, result)),
        }
    }
}
