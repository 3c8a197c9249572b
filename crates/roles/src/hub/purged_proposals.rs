//! Keeps a transaction that was made before a purge from writing its values into the log again.
//!
//! It may be a late resend, or have been held up on a link, and its writes, conditions or pre-read may have
//! values that were erased since. So only its id is logged, with a deadline that has passed. A certifier looks
//! at the id first, so the answer is still its first outcome, if it has one. Otherwise it has no effect.
//!
//! An idle client's new transaction may have as old a stamp, so one that can still run is left whole.

use meridian_model::{LogTime, Peer, Position, StoreKind, Transaction, codec};
use meridian_protocol::flat::{FlatTransaction, PackedCommand, PackedProposal};
use meridian_protocol::records::Command;
use meridian_protocol::{Premise, Submission};

use super::{Hub, VerdictStage};

impl Hub {
    /// Returns the submissions that need not wait for the stage.
    pub(super) fn empty_purged(
        &mut self,
        (from, premise): (Peer, Premise),
        mut submissions: Vec<Submission>,
    ) -> Vec<Submission> {
        // The archive is purged last, and every node has learned of that before the logs are cut.
        let through = self.cluster.serving(StoreKind::Archive).purged_through;
        if through.is_zero() {
            return submissions;
        }
        let has_old_stamp = |it: &PackedProposal| {
            it.idempotency_key.stamp.is_some_and(|stamp| stamp.extent.position < through)
        };
        if self.stage.home.is_none() {
            submissions = self.stage.hold((from, premise), submissions, has_old_stamp);
        }
        let may_run = |it: &_| self.stage.home.as_ref().is_some_and(|at| at.may_run(it, through));
        for submission in &mut submissions {
            if let Submission::Proposal(proposal) = submission
                && proposal.command.is_transaction()
                && ((has_old_stamp(proposal) && !may_run(proposal))
                    || pre_read_of(&proposal.command).is_some_and(|at| at < through))
            {
                let (transaction, pre_read) = (Transaction::default(), None);
                let nothing = codec::encode(&Command::Transact { transaction, pre_read });
                (proposal.command, proposal.deadline) = (PackedCommand(nothing), LogTime::ZERO);
            }
        }
        submissions
    }
}

impl VerdictStage {
    /// Whether its id is new and its deadline has yet to pass, as of some position after `purged`.
    fn may_run(&self, proposal: &PackedProposal, purged: Position) -> bool {
        let last = &self.certified.layout;
        last.through >= purged
            && last.time <= proposal.deadline
            && self.core.first_outcome(&proposal.idempotency_key).is_none()
    }
}

fn pre_read_of(command: &PackedCommand) -> Option<Position> {
    let mut rows = FlatTransaction::default();
    command.read(&mut rows).ok()?;
    Some(rows.pre_read?.position)
}
