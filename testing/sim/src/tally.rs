//! Counts of what runs reached. A sweep that never reaches a path says nothing about it.

use std::collections::BTreeMap;

use meridian_model::api::{Code, Error, Reply, Response};
use meridian_model::{Outcome, Peer};
use meridian_protocol::disk::Change;
use meridian_protocol::records::Verdict;
use meridian_protocol::status::{GroupStatus, Status};
use meridian_protocol::{Denial, Standing};

use crate::clients::{is_about_quota, is_about_reuse};

use crate::oracle::decides;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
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
        if let Some(bid) = verdict.caller.bid {
            self.note(if bid.turn.is_some() { "turn: taken" } else { "turn: bid" });
        }
        self.note(match &verdict.result {
            Ok(outcome) if outcome.position() < verdict.position => {
                "verdict: repeated for a resend"
            }
            Ok(Outcome::Committed { .. }) => "verdict: committed",
            Ok(Outcome::Rejected { .. }) => "verdict: rejected",
            Ok(Outcome::Declined { .. }) => "verdict: declined",
            Ok(Outcome::Expired { .. }) => "verdict: expired",
            Err(Denial::TooOld) => "verdict: id forgotten",
            Err(Denial::IdReused) => "verdict: id reused",
            Err(Denial::OverQuota) => "verdict: over quota",
            Err(Denial::OverBudget(_)) => "verdict: over budget",
            Err(_) => "verdict: malformed",
        });
    }

    pub(crate) fn answer(&mut self, answer: &Result<Response, Error>) {
        match answer {
            Ok(response) if response.says_read_again() => {
                self.note("turn: caller told to read again");
            }
            Ok(Response { reply: Reply::Transact(outcome), .. }) if outcome.omits_values() => {
                self.note("answer: resend, without its values");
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
            Ok(Reply::Search { next_page: Some(_), .. }) => "answer: search, with more",
            Ok(Reply::Search { .. }) => "answer: search",
            Ok(Reply::History { .. }) => "answer: history",
            Ok(Reply::Scan { .. }) => "answer: scan",
            Ok(Reply::Events { .. }) => "answer: events",
            Ok(Reply::Verify { .. }) => "answer: verify",
            Ok(Reply::Verifying { .. }) => "answer: verify, unfinished",
            Ok(Reply::Import { .. }) => "answer: import",
            Err(Code::TooOld) => "error: too old",
            Err(Code::Overloaded) => "error: overloaded",
            Err(Code::Unavailable) => "error: unavailable",
            Err(Code::Unknown) => "error: unknown",
            Err(_) => "error: invalid",
        });
    }

    pub(crate) fn change(&mut self, holder: Peer, change: &Change) {
        match change {
            Change::Clear { tape } if decides(holder, *tape) => {
                self.note("recovery: Raft snapshot")
            }
            Change::Clear { .. } => self.note("recovery: follower rebased"),
            Change::Trim { .. } => self.note("log: trimmed"),
            Change::Append { .. } | Change::Put { .. } => {}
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
        match (before.standing, after.standing) {
            (Standing::Blank, Standing::Vouched) if after.term > 0 && after.last.0 > 0 => {
                self.note("recovery: blank replica vouched");
            }
            (Standing::Restored, Standing::Vouched) => self.note("recovery: restored disk vouched"),
            (Standing::Unvouched, Standing::Vouched) => self.note("recovery: restart vouched"),
            _ => {}
        }
    }
}
