//! Counts of what runs reached. A sweep that never reaches a path says nothing about it.

use std::collections::BTreeMap;

use meridian_model::api::{CallResponse, Code, Error, Reply};
use meridian_model::{Decline, Outcome, Peer, erasure};
use meridian_protocol::disk::DiskChange;
use meridian_protocol::records::Verdict;
use meridian_protocol::status::{GroupStatus, Status};
use meridian_protocol::turns::TurnUse;
use meridian_protocol::{DenialReason, ReplicaState};

use crate::clients::{is_about_quota, is_about_reuse};

use crate::oracle::decides;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PathCoverage(BTreeMap<&'static str, u64>);

impl PathCoverage {
    pub fn get(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(what, count)| (*what, *count))
    }

    pub(crate) fn add(&mut self, what: &'static str, count: u64) {
        *self.0.entry(what).or_default() += count;
    }

    pub(crate) fn note(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub(crate) fn verdict(&mut self, verdict: &Verdict) {
        if let Some(turn_claim) = verdict.caller.turn_claim {
            self.note(match turn_claim.turn {
                TurnUse::None => "turn: claimed",
                TurnUse::Ends(_) => "turn: taken",
                TurnUse::Continues(_) => "turn: kept for a chain",
            });
        }
        self.note(match &verdict.result {
            Ok(outcome) if outcome.position() < verdict.position => {
                "verdict: repeated for a resend"
            }
            Ok(Outcome::Committed { .. }) => "verdict: committed",
            Ok(Outcome::Rejected { values_omitted: true, .. }) => {
                "verdict: rejected, without values"
            }
            Ok(Outcome::Rejected { .. }) => "verdict: rejected",
            Ok(Outcome::Declined {
                reason: Decline::WrongType { found: Some(key), .. }, ..
            }) if key.as_str().is_some_and(erasure::is_reserved) => {
                "verdict: declined, for a pointer to the ledger"
            }
            Ok(Outcome::Declined { .. }) => "verdict: declined",
            Ok(Outcome::Expired { .. }) => "verdict: expired",
            Err(DenialReason::TooOld) => "verdict: id forgotten",
            Err(DenialReason::IdReused) => "verdict: id reused",
            Err(DenialReason::OverQuota { .. }) => "verdict: over quota",
            Err(DenialReason::OverBudget(_)) => "verdict: over budget",
            Err(_) => "verdict: malformed",
        });
    }

    pub(crate) fn answer(&mut self, answer: &Result<CallResponse, Error>) {
        match answer {
            Ok(response) if response.says_read_again() => {
                self.note("turn: caller told to read again");
            }
            Ok(CallResponse { redacted: true, .. }) => self.note("answer: redacted"),
            Ok(CallResponse { reply: Reply::Transact(outcome), .. }) if outcome.omits_values() => {
                self.note("answer: resend, without its values");
            }
            Ok(CallResponse { reply: Reply::History { changes, .. }, .. })
                if changes.iter().any(|change| change.forgotten) =>
            {
                self.note("answer: history, partly forgotten");
            }
            Ok(CallResponse { reply: Reply::History { changes, .. }, .. })
                if changes.iter().any(|change| change.write.is_erasure()) =>
            {
                self.note("answer: history, from an erasure");
            }
            Ok(CallResponse { reply: Reply::Events { entries, .. }, .. })
                if entries.iter().any(|entry| !entry.values.is_empty()) =>
            {
                self.note("answer: events, with values");
            }
            Err(error) if error.message.contains("may have lost") => {
                self.note("error: a watch knows no marks")
            }
            Err(error) if is_about_reuse(error) => self.note("error: id reused"),
            Err(error) if is_about_quota(error) => self.note("error: over quota"),
            Err(error) if error.message.contains("waiting to write") => self.note("turn: refused"),
            _ => {}
        }
        self.note(match answer.as_ref().map(|response| &response.reply).map_err(|e| e.code) {
            Ok(Reply::Write { position: None }) => "answer: regional ack",
            Ok(Reply::Write { .. } | Reply::Writes(_)) => "answer: global ack",
            Ok(Reply::Transact(_)) => "answer: verdict",
            Ok(Reply::Read { .. }) => "answer: read",
            Ok(reply) if reply.asks_to_rehearse() => "answer: read, for a rehearsal",
            Ok(Reply::PendingRead { .. }) => "answer: read, with pending values",
            Ok(Reply::Search { next_page: None, count: Some(1..), values: Some(_), .. }) => {
                "answer: search, counted, with values"
            }
            Ok(Reply::Search { next_page: Some(_), .. }) => "answer: search, with more",
            Ok(Reply::Search { .. }) => "answer: search",
            Ok(Reply::History { .. }) => "answer: history",
            Ok(Reply::Scan { .. }) => "answer: scan",
            Ok(Reply::Events { .. }) => "answer: events",
            Ok(Reply::Verify { .. }) => "answer: verify",
            Ok(Reply::Verifying { .. }) => "answer: verify, unfinished",
            Ok(Reply::Stamp) => "answer: stamp",
            Ok(Reply::Import { .. }) => "answer: import",
            Err(Code::TooOld) => "error: too old",
            Err(Code::Overloaded) => "error: overloaded",
            Err(Code::Unavailable) => "error: unavailable",
            Err(Code::Unknown) => "error: unknown",
            Err(_) => "error: invalid",
        });
    }

    pub(crate) fn change(&mut self, holder: Peer, change: &DiskChange) {
        match change {
            DiskChange::Clear { tape } if decides(holder, *tape) => {
                self.note("recovery: Raft snapshot")
            }
            DiskChange::Clear { .. } => self.note("recovery: follower rebased"),
            DiskChange::Purge(_) => {}
            DiskChange::Trim { .. } => self.note("log: trimmed"),
            DiskChange::Append { .. } | DiskChange::Put { .. } => {}
        }
    }

    pub(crate) fn transition(&mut self, peer: Peer, before: &Status, after: &Status) {
        match (before, after) {
            (Status::Hub(before), Status::Hub(after)) => {
                self.group(peer, &before.sequencer, &after.sequencer, "election: sequencer");
                self.group(peer, &before.merger, &after.merger, "election: merger");
            }
            (Status::Stripe(before), Status::Stripe(after)) => {
                self.group(peer, &before.group, &after.group, "election: stripe");
            }
            (Status::Store(before), Status::Store(after)) if after.seedings > before.seedings => {
                self.note("recovery: store re-seeded");
            }
            _ => {}
        }
    }

    fn group(&mut self, peer: Peer, before: &GroupStatus, after: &GroupStatus, won: &'static str) {
        if after.leader == Some(peer) && before.leader != after.leader && before.last.0 > 0 {
            self.note(won);
        }
        match (before.replica_state, after.replica_state) {
            (ReplicaState::Empty, ReplicaState::Registered)
                if after.term > 0 && after.last.0 > 0 =>
            {
                self.note("recovery: empty replica registered");
            }
            (ReplicaState::Restored, ReplicaState::Registered) => {
                self.note("recovery: restored disk registered")
            }
            (ReplicaState::Unregistered, ReplicaState::Registered) => {
                self.note("recovery: restart registered")
            }
            _ => {}
        }
    }
}
