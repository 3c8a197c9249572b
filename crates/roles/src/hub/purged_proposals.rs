//! Keeps a transaction that was made before a purge from writing its values into the log again.
//!
//! It may be a late resend, or have been held up on a link, and its writes, conditions or pre-read may have
//! values that were erased since. So only its id is logged, with a deadline that has passed. A certifier looks
//! at the id first, so the answer is still its first outcome, if it has one. Otherwise it has no effect.

use meridian_model::{Cluster, LogTime, Position, StoreKind, Transaction, codec};
use meridian_protocol::Submission;
use meridian_protocol::flat::{FlatTransaction, PackedCommand, PackedProposal};
use meridian_protocol::records::Command;

pub(super) fn empty_purged(cluster: &Cluster, submissions: &mut [Submission]) {
    // The archive is purged last, and every node has learned of that before the logs are cut.
    let purged_through = cluster.serving(StoreKind::Archive).purged_through;
    for submission in submissions.iter_mut().filter(|_| !purged_through.is_zero()) {
        if let Submission::Proposal(proposal) = submission
            && predates(proposal, purged_through)
        {
            let nothing = Command::Transact { transaction: Transaction::default(), pre_read: None };
            proposal.command = PackedCommand(codec::encode(&nothing));
            proposal.deadline = LogTime::ZERO;
        }
    }
}

fn predates(proposal: &PackedProposal, position: Position) -> bool {
    let mut rows = FlatTransaction::default();
    proposal.command.is_transaction()
        && proposal.command.read(&mut rows).is_ok()
        && (proposal.idempotency_key.stamp.is_some_and(|it| it.extent.position < position)
            || rows.pre_read.is_some_and(|it| it.position < position))
}
