//! When a search or a watch may last have had a page from an index or a stream, and so may want the next.
//!
//! A set that has been replaced is kept for such readers. **They can hold up a purge only for a while:** once
//! that has begun, only the pages from before the set was replaced count, and a restart does not.

use std::time::Duration;

use meridian_model::cluster::SetStage;
use meridian_model::query::Query;
use meridian_model::{Cluster, Instant, Peer, Position, StoreKind};
use meridian_protocol::QueryRequest;

#[derive(Default)]
pub(super) struct Readers {
    last_page: Option<Instant>,
    /// An earlier boot may have given a page until then.
    restarted: Option<Instant>,
    is_retiring: bool,
    is_being_purged: bool,
}

impl Readers {
    pub(super) fn new(cluster: &Cluster, me: Peer, restarted: Option<Instant>) -> Self {
        let has_pages =
            matches!(me, Peer::Store { kind: StoreKind::Index | StoreKind::Stream, .. });
        let mut readers = Self { restarted: restarted.filter(|_| has_pages), ..Self::default() };
        readers.configure(cluster, me);
        readers
    }

    pub(super) fn configure(&mut self, cluster: &Cluster, me: Peer) {
        let set = cluster.set_of(me);
        self.is_retiring = set.is_some_and(|set| set.stage == SetStage::Retiring);
        self.is_being_purged = set.is_some_and(|set| cluster.awaits_purge(set));
    }

    /// A stream has no events from before its `floor`.
    pub(super) fn note(&mut self, now: Instant, request: &QueryRequest, floor: Position) {
        let is_page = match request.query {
            Query::Search { .. } | Query::Select { .. } => true,
            Query::Events { after, .. } => after >= floor,
            _ => false,
        };
        // A gateway's word of where its readers are has no timeout.
        if is_page && !request.timeout.is_zero() && !(self.is_retiring && self.is_being_purged) {
            self.last_page = Some(now);
        }
    }

    /// See [`StoreStatus::unread_for`](meridian_protocol::status::StoreStatus::unread_for).
    pub(super) fn unread_for(&self, now: Instant) -> Option<Duration> {
        self.last_page.max(self.restarted.filter(|_| !self.is_being_purged)).map(|at| now - at)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::{Change, ClusterFile, RoleName, SetPlan};
    use meridian_model::query::{KeyFilter, QueryBudget};
    use meridian_protocol::CorrelationId;

    use super::*;

    const FLOOR: Position = Position(7);

    fn second(nth: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(nth)
    }

    fn watch(after: Position) -> QueryRequest {
        QueryRequest {
            correlation_id: CorrelationId(0),
            at: after,
            once: after,
            timeout: Duration::from_secs(1),
            budget: QueryBudget::Light,
            holder: 0,
            query: Query::Events { filter: KeyFilter::default(), after, limit: 1 },
        }
    }

    /// A stream, with the configurations before a change and after that has replaced it.
    fn replaced_by(change: impl Fn(SetPlan) -> Change) -> (Peer, Cluster, Cluster) {
        let before = Cluster::new(ClusterFile::compact(ClusterId(1), &["east"], 3, 1)).unwrap();
        let (kind, mut after) = (StoreKind::Stream, before.clone());
        let me = before.copies_in(before.serving(kind)).next().unwrap();
        let plan = SetPlan { kind, attributes: Default::default(), hosts: vec![[0].into()] };
        after.apply(&change(plan)).unwrap();
        let first = RoleName::Store(kind, after.eventual_set(kind).first);
        after.apply(&Change::Pass(first, me.region())).unwrap();
        (me, before, after)
    }

    #[test]
    fn a_watch_that_is_too_old_keeps_no_stream() {
        let (me, _, resharded) = replaced_by(|plan| Change::Build(plan.into()));
        let mut readers = Readers::new(&resharded, me, None);
        readers.note(second(1), &watch(FLOOR), FLOOR);
        readers.note(second(5), &watch(Position(6)), FLOOR);
        assert_eq!(readers.unread_for(second(9)), Some(Duration::from_secs(8)));
    }

    #[test]
    fn neither_a_later_page_nor_a_restart_puts_a_purge_off() {
        let (me, before, purged) = replaced_by(|plan| Change::BuildPurged(plan.into(), FLOOR));
        let mut readers = Readers::new(&before, me, Some(second(0)));
        readers.note(second(1), &watch(FLOOR), FLOOR);
        readers.configure(&purged, me);
        readers.note(second(5), &watch(FLOOR), FLOOR);
        assert_eq!(readers.unread_for(second(9)), Some(Duration::from_secs(8)));
        assert_eq!(Readers::new(&purged, me, Some(second(9))).unread_for(second(9)), None);
    }
}
