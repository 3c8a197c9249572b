//! Finds out when a sound copy exists of what a role has [set aside](meridian_storage::damaged).
//!
//! The usual proof is that the role has been refilled. But the disk may not hold both copies. A
//! store then has a sibling read all of its own data, as `verify` does; and a replica is content
//! that its group has a leader, since a quorum of others has then recovered the whole log.

use std::time::Duration;

use meridian_model::query::{DigestFloors, Query, QueryAnswer, QueryBudget, QueryError, VerifyId};
use meridian_model::{Instant, LogPoint, Peer, Position, limits};
use meridian_protocol::status::{GroupStatus, Status};
use meridian_protocol::{
    CorrelationId, Effect, Message, QueryRequest, RegionHealth, ReplicaState, Role, SendTo,
};

use crate::inbox::InboxItem;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A sibling that has not answered so many checks with progress makes way for the next.
const PATIENCE: u32 = 10;

pub(super) struct Repair {
    /// The size of what has been set aside.
    pub(super) bytes: u64,
    check_at: Instant,
    /// The first is being asked.
    siblings: Vec<Peer>,
    read: Option<SiblingRead>,
    fruitless_checks: u32,
    is_sibling_sound: bool,
}

#[derive(Clone, Copy)]
struct SiblingRead {
    id: u64,
    at: LogPoint,
    changes_after: Position,
}

impl Repair {
    pub(super) fn new(siblings: Vec<Peer>, bytes: u64) -> Self {
        let (check_at, read, fruitless_checks, is_sibling_sound) = Default::default();
        Self { bytes, check_at, siblings, read, fruitless_checks, is_sibling_sound }
    }

    /// Sees every item of the role's inbox.
    pub(super) fn observe(&mut self, item: &InboxItem) {
        let InboxItem::Message { from, message, .. } = item else { return };
        let Message::Answers { applied, answers, .. } = message else { return };
        if self.siblings.first() != Some(from) {
            return;
        }
        let (id, changes_after) = (rand::random(), Position::ZERO);
        let read = *self.read.get_or_insert(SiblingRead { id, at: *applied, changes_after });
        let has_moved = applied.position > read.at.position;
        for (_, answer) in answers.iter().filter(|(id, _)| id.0 == read.id) {
            // A stream has dropped its oldest events, and will drop more while it reads the rest.
            if let Err(QueryError::TooOld { oldest, .. }) = *answer
                && oldest <= read.at.position
            {
                let changes_after =
                    read.changes_after.max(oldest + read.at.entries_since(oldest) / 8);
                self.read = Some(SiblingRead { changes_after, ..read });
            }
            // A copy that moves on is following the log, so it is not stale.
            let is_whole =
                matches!(answer, Ok(QueryAnswer::Digest(_) | QueryAnswer::PurgedDigest { .. }));
            self.is_sibling_sound |= is_whole && has_moved;
            if has_moved && answer.is_ok() {
                self.fruitless_checks = 0;
            }
        }
    }

    /// Whether a sound copy is now known to exist.
    pub(super) fn is_done(
        &mut self,
        now: Instant,
        role: &dyn Role,
        needs_space: bool,
        effects: &mut Vec<Effect>,
    ) -> bool {
        if now < self.check_at {
            return false;
        }
        self.check_at = now + CHECK_EVERY;
        let status = role.status(now);
        let is_led = |group: &GroupStatus| group.leader.is_some();
        let is_registered = |group: &GroupStatus| group.replica_state == ReplicaState::Registered;
        let has_caught_up = match &status {
            Status::Hub(hub) => hub.health == RegionHealth::Open,
            Status::Stripe(stripe) => stripe.backfilled,
            Status::Store(store) => {
                if needs_space {
                    self.ask_sibling(effects);
                }
                let is_refilled = status.is_refilled() && store.saved.position > Position::ZERO;
                return is_refilled || self.is_sibling_sound;
            }
            Status::Gateway(_) => false,
        };
        let is_refilled = has_caught_up && status.groups().all(is_registered);
        status.groups().all(is_led) && (is_refilled || needs_space)
    }

    fn ask_sibling(&mut self, effects: &mut Vec<Effect>) {
        self.fruitless_checks += 1;
        if self.fruitless_checks > PATIENCE && !self.siblings.is_empty() {
            self.siblings.rotate_left(1);
            (self.read, self.fruitless_checks) = (None, 0);
        }
        let Some(sibling) = self.siblings.first() else { return };
        let (id, at, query) = match self.read {
            Some(SiblingRead { id, at, changes_after }) => {
                // Every row is read, whether or not its tombstones count.
                let floors = DigestFloors { changes_after, removals_after: at.position };
                (id, at.position, Query::digest_after(VerifyId(id), floors))
            }
            // Any answer tells where the sibling is.
            None => (0, Position::ZERO, Query::Get(Vec::new())),
        };
        let (correlation_id, timeout) = (CorrelationId(id), limits::TIMEOUT);
        let budget = QueryBudget::Light;
        let request =
            QueryRequest { correlation_id, at, once: at, timeout, budget, holder: 0, query };
        effects.send(*sibling, Message::Queries(vec![request]));
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::query::Digest;
    use meridian_model::{Region, Shard, StoreKind};
    use meridian_protocol::Input;
    use meridian_protocol::records::Watermark;
    use meridian_protocol::status::{LogCheck, StoreActivity, StoreStatus};

    use super::*;

    /// Whether a stream that has dropped its first 1,000 events is found sound, if its position
    /// moves on by `step` with each check, and it reads the rest with this `outcome`.
    fn is_found_sound(step: u64, outcome: &Result<QueryAnswer, QueryError>) -> bool {
        let from =
            Peer::Store { region: Region(1), kind: StoreKind::Stream, shard: Shard(0), copy: 0 };
        let (mut repair, oldest) = (Repair::new(vec![from], 0), Position(1_000));
        for applied in (0..3 * u64::from(PATIENCE)).map(|check| Position(2_000 + step * check)) {
            let mut effects = Vec::new();
            repair.ask_sibling(&mut effects);
            let [Effect::Send { message: Message::Queries(asked), .. }] = &effects[..] else {
                panic!("it asks once");
            };
            let answer = match asked[0].query {
                Query::Digest { floors, .. } if floors.changes_after >= oldest => outcome.clone(),
                Query::Digest { .. } => Err(QueryError::TooOld { oldest, newest: applied }),
                _ => Err(QueryError::Unsupported),
            };
            let applied = LogPoint { position: applied, ..Default::default() };
            let message = Message::Answers {
                applied,
                usage: Default::default(),
                answers: vec![(asked[0].correlation_id, answer)],
            };
            repair.observe(&InboxItem::Message { from, log: None, message });
        }
        repair.is_sibling_sound
    }

    struct Reporting(StoreStatus);

    impl Role for Reporting {
        fn step(&mut self, _: Instant, _: Input, _: &mut Vec<Effect>) {}

        fn wake_at(&self) -> Instant {
            Instant::ZERO
        }

        fn status(&self, _: Instant) -> Status {
            Status::Store(self.0.clone())
        }
    }

    /// Whether a store gives up its old folder, if it has saved these positions at successive checks.
    fn is_released(positions: [u64; 3], refilled: bool) -> bool {
        let (mut repair, mut now) = (Repair::new(Vec::new(), 0), Instant::ZERO);
        positions.into_iter().any(|position| {
            let mark = Watermark { position: Position(position), ..Watermark::default() };
            let store = Reporting(StoreStatus {
                unread_for: None,
                state_digest: None,
                compaction_blocked: None,
                replay_blocked: None,
                applied: mark,
                saved: mark,
                activity: StoreActivity::Following,
                waiting: 0,
                seedings: 0,
                log_check: LogCheck::Confirmed,
                lacks_donor: false,
                refilled,
                continues_in_log: refilled,
            });
            now = now + CHECK_EVERY;
            repair.is_done(now, &store, false, &mut Vec::new())
        })
    }

    #[test]
    fn a_store_that_is_still_catching_up_keeps_its_old_folder() {
        assert!(!is_released([10, 20, 30], false));
    }

    #[test]
    fn a_refilled_store_gives_up_its_old_folder_in_an_idle_cluster_unless_the_log_is_empty() {
        assert!(is_released([30, 30, 30], true));
        assert!(!is_released([0, 0, 0], true));
    }

    #[test]
    fn a_stream_that_has_dropped_old_events_is_sound_unless_it_is_stale_or_cannot_be_read() {
        let read = Ok(QueryAnswer::Digest(Digest::default()));
        assert!(is_found_sound(1, &read));
        assert!(!is_found_sound(0, &read));
        assert!(!is_found_sound(1, &Err(QueryError::Unavailable)));
    }
}
