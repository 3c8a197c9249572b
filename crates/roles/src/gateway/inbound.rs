//! Gives each message of a hub, a stripe or a store to the part that it is for, and passes what
//! that part makes of it to the calls that wait for it.

use std::time::Duration;

use meridian_flow::Resource;
use meridian_model::{Epoch, Field, Instant, Lane, LogPoint, Peer, Stripe, codec};
use meridian_protocol::turns::TurnSignal;
use meridian_protocol::{
    AppendResult, CertifierProgress, CorrelationId, DenialReason, Message, RegionHealth,
    RegionMetadata, RelayHop, WriteAck,
};

use super::calls::Event;
use super::log::{Logged, is_decision};
use super::region::WhichLog;
use super::stores::{Answer, TAIL};
use super::{Gateway, Parts};

impl Gateway {
    pub(super) fn receive(&mut self, now: Instant, from: Peer, message: Message) {
        let Parts { region, admission, .. } = &mut self.parts;
        region.on_heard(now);
        let is_local = from.region() == self.me.region();
        match (from, message) {
            (Peer::Store { kind, shard, .. }, Message::Answers { applied, usage, answers }) => {
                if is_local {
                    admission.on_answers(Resource::Reads(kind, shard), answers.len(), usage);
                }
                self.on_answers(now, from, applied, answers);
            }
            _ if !is_local => {}
            (_, Message::RouteProbe(sent)) => self.on_echo(now, (from, None), sent),
            // Only a replica of the leader's own group carries its answers.
            (_, Message::Relay(RelayHop::From(leader), body))
                if region.cluster().has(leader)
                    && from.lane().is_some_and(|lane| leader.in_lane(lane) == from) =>
            {
                match codec::decode(&body) {
                    Ok(Message::RouteProbe(sent)) => self.on_echo(now, (leader, from.lane()), sent),
                    Ok(Message::Relay(..)) | Err(_) => {}
                    Ok(answer) => self.receive(now, leader, answer),
                }
            }
            (Peer::Hub { lane, .. }, message) => self.receive_from_hub(now, lane, message),
            (Peer::Stripe { stripe, .. }, Message::Appended(answers, end)) => {
                self.on_appended(now, stripe, answers, end);
            }
            _ => {}
        }
    }

    fn receive_from_hub(&mut self, now: Instant, lane: Lane, message: Message) {
        let Parts { region, log, .. } = &mut self.parts;
        match message {
            Message::RegionMetadata(metadata) => self.on_metadata(now, lane, metadata),
            Message::ProgressWithDoubts(mut progress, spans) => {
                progress.doubtful_times = spans;
                self.on_progress(now, lane, *progress);
            }
            Message::Progress(progress) => self.on_progress(now, lane, progress),
            Message::RegionDate(date) => region.set_hubs_date(now, date),
            Message::SlowMachines(report) => self.slow.machines.hear(now, lane, report),
            Message::HotFields(fields) => log.on_hot_fields(now, fields),
            Message::Pauses(pauses) => self.on_pauses(now, pauses),
            Message::TurnSignals(signals, end) if region.reach(end).is_some() => {
                for (id, signal) in signals {
                    if let Some(id) = self.parts.log.expecting(id) {
                        let event = match signal {
                            TurnSignal::Pending(values) => Event::Pending(values, end.position),
                            signal => Event::Signal(signal),
                        };
                        self.calls.deliver(now, id, event, &mut self.parts);
                    }
                }
            }
            Message::BarrierPassed(ids, block) => {
                ids.into_iter().for_each(|id| self.on_reply(now, id, Ok(Logged::Passed(block))));
            }
            Message::FormerLog(of, log) => region.on_former_log(of, log),
            Message::LastBlock(block) => region.on_sealed(block),
            Message::Refused(ids, denial) => {
                ids.into_iter().for_each(|id| self.on_reply(now, id, Err(denial)));
            }
            _ => {}
        }
    }

    fn on_answers(
        &mut self,
        now: Instant,
        from: Peer,
        applied: LogPoint,
        mut answers: Vec<(CorrelationId, Answer)>,
    ) {
        let Self { calls, parts, .. } = self;
        let is_believed = parts.region.believes(now, applied);
        parts.stores.on_heard(now, from, (applied.position, is_believed), &mut answers);
        for (id, answer) in answers {
            let view = parts.region.view();
            match parts.stores.on_answer(now, from, (id, answer), view) {
                Some((TAIL, answer)) => {
                    calls.on_changes(now, parts.stores.on_tail(now, id, answer, view), parts)
                }
                Some((call, answer)) => calls.deliver(now, call, Event::Answer(id, answer), parts),
                None => {}
            }
        }
    }

    fn on_appended(
        &mut self,
        now: Instant,
        stripe: Stripe,
        mut answers: Vec<AppendResult>,
        end: LogPoint,
    ) {
        let position = |it: &AppendResult| match it.result {
            Ok(WriteAck::Global(position)) => Some(position),
            _ => None,
        };
        if answers.iter().any(|it| position(it).is_some()) {
            // A replica that is catching up may know a resend's position, but not yet its branch.
            let known = self.parts.region.reach(end);
            answers.retain(|it| position(it) <= known);
        }
        if answers.iter().any(|answer| answer.result.is_ok()) {
            self.parts.log.on_decided(now, Some(stripe));
        }
        for AppendResult { correlation_id: id, result } in answers {
            if let Ok(WriteAck::Regional(block)) = result {
                self.parts.region.on_sealed(block);
            }
            self.on_reply(now, id, result.map(Logged::Written));
        }
    }

    fn on_metadata(&mut self, now: Instant, lane: Lane, metadata: RegionMetadata) {
        if metadata.health != RegionHealth::Diverged {
            self.enter_epoch(now, metadata.epoch);
            if self.parts.region.enter_generation(&metadata.generations) {
                self.calls.time_out_after_loss(now, &metadata.generations, &mut self.parts);
            }
        }
        self.parts.admission.on_metadata(now, lane, &metadata);
        if self.parts.region.on_metadata(now, lane, metadata) {
            self.next_sweep = now;
            self.parts.log.on_new_leader(now);
        }
    }

    fn on_progress(&mut self, now: Instant, lane: Lane, mut progress: CertifierProgress) {
        match self.parts.region.which_log(lane, &progress) {
            WhichLog::Same => {}
            WhichLog::Other => return,
            WhichLog::Replacement => self.forget_log(now),
        }
        if !self.parts.region.extend(now, lane, &progress) {
            return;
        }
        let own = progress.folded.get(self.me.region().index());
        self.enter_epoch(now, own.map_or(Epoch(0), |last| last.origin.epoch));
        let Parts { region, admission, log, .. } = &mut self.parts;
        if let Some(grant) = progress.grant.take_if(|_| region.view().is_among_healthiest(lane)) {
            admission.on_grant(now, &grant, progress.has_full_shard);
        }
        let verdicts = std::mem::take(&mut progress.verdicts);
        region.on_progress(now, progress);
        if verdicts.iter().any(|(_, verdict)| is_decision(verdict)) {
            log.on_decided(now, None);
        }
        for (id, verdict) in verdicts {
            self.on_reply(now, id, verdict.map(|it| Logged::Certified(it.without_markers())));
        }
    }

    /// Fails every call and forgets the log, because the cluster has been founded again or put back
    /// under the gateway.
    fn forget_log(&mut self, now: Instant) {
        let Self { calls, parts, .. } = self;
        parts.log.drop_unsent();
        parts.log.forget_offers();
        calls.time_out_all(now, parts);
        calls.on_changes(now, parts.stores.forget_log(parts.region.view()), parts);
        parts.region.forget_log();
    }

    /// Fails every call if the region has been rebuilt under this gateway. A write may have skipped
    /// waiting because the old log ordered it after its bookmark, which the new log does not.
    fn enter_epoch(&mut self, now: Instant, epoch: Epoch) {
        if self.parts.region.enter_epoch(epoch) {
            self.parts.log.drop_unsent();
            self.calls.time_out_all(now, &mut self.parts);
        }
    }

    fn on_pauses(&mut self, now: Instant, pauses: Vec<(Field, Duration)>) {
        if self.parts.log.on_pauses(now, pauses) {
            self.end_overdue_turns(now);
            for id in self.parts.log.awaiting_turns() {
                self.calls.deliver(now, id, Event::PauseEnded, &mut self.parts);
            }
        }
    }

    fn on_echo(&mut self, now: Instant, route: (Peer, Option<Lane>), sent: Instant) {
        if self.parts.log.on_echo(now, route, sent) {
            self.next_sweep = now;
        }
    }

    fn on_reply(&mut self, now: Instant, id: CorrelationId, answer: Result<Logged, DenialReason>) {
        if let Some((call, result)) = self.parts.log.on_answer(now, id, answer) {
            self.calls.on_logged(now, call, result, &mut self.parts);
        }
    }
}
