//! Calls that are under way, or come back for more, while other shards take over.

use std::collections::BTreeSet;

use meridian_model::api::{At, Call, Code, PageToken, Reply};
use meridian_model::cluster::{Change, RoleName, SetPlan};
use meridian_model::query::{EntityState, KeyFilter, Ordinal, QueryAnswer, QueryError, Search};
use meridian_model::{Attributes, Cluster, LogTime, Position, StoreKind};
use meridian_protocol::timing::INDEX_LEASE;
use meridian_protocol::{Input, Role};

use super::harness::*;

/// A gateway of one region, in which one kind of store's only shard, 0, is being replaced by shard 1.
struct Switch {
    gateway: TestGateway,
    cluster: Cluster,
}

impl Switch {
    fn of(kind: StoreKind) -> Self {
        Self::to(kind, Cluster::new(cluster(1, 1, 1)).unwrap().serving(kind).attributes.clone())
    }

    fn to(kind: StoreKind, attributes: Attributes) -> Self {
        let (mut gateway, mut cluster) =
            (TestGateway::new(cluster(1, 1, 1)), Cluster::new(cluster(1, 1, 1)).unwrap());
        gateway.hear_hub(progress(1, 30), metadata(None));
        let hosts = vec![BTreeSet::from([0])];
        cluster.apply(&Change::Build(SetPlan { kind, attributes, hosts }.into())).unwrap();
        Self { gateway, cluster }
    }

    /// The first time, the new shard takes over. The second time, the old one goes.
    fn advance(&mut self) {
        let shard = self.cluster.changing_sets().flat_map(|set| set.roles()).next().unwrap();
        self.cluster.apply(&Change::Pass(shard, REGION)).unwrap();
        let configured = Input::Configured(self.cluster.clone().into());
        self.gateway.role.step(self.gateway.now, configured, &mut Vec::new());
    }

    fn asked_of(&mut self, shard: &str) -> Asked {
        let mut asked = self.gateway.tick().queries;
        asked.retain(|(_, request)| !request.timeout.is_zero());
        assert_eq!(
            Vec::from_iter(asked.iter().map(|it| RoleName::from(it.0).to_string())),
            [shard]
        );
        asked.remove(0)
    }
}

#[test]
fn a_read_whose_shard_goes_is_asked_of_the_new_one() {
    let mut switch = Switch::of(StoreKind::Kv);
    switch.gateway.call(read(["a"]));
    switch.asked_of("kv/0");
    (0..2).for_each(|_| switch.advance());
    let asked = switch.asked_of("kv/1");
    switch.gateway.answer(&asked, 30, found(&asked, &EntityState::default(), 0));
    assert_eq!(switch.gateway.ended(), [(1, None)]);
}

fn search_page(page: Option<PageToken>) -> Call {
    let search = Search { text: "fish".into(), ..Search::default() };
    Call::Search { search, limit: 1, page, at: At::Recent }
}

/// Two pages have come from the old index, and a third has been asked for since that went.
fn listing_that_outlasts_its_index() -> Switch {
    let mut switch = Switch::of(StoreKind::Index);
    let mut page = None;
    for _ in 0..2 {
        switch.gateway.call(search_page(page));
        let hits = QueryAnswer::Hits { hits: vec![(Ordinal(0), "a".into())], more: true };
        let asked = switch.asked_of("index/0");
        switch.gateway.answer(&asked, 30, Ok(hits));
        let reply = switch.gateway.result().unwrap().unwrap().reply;
        let Reply::Search { next_page, .. } = reply else { panic!("it was given {reply:?}") };
        page = next_page;
        switch.advance();
    }
    switch.gateway.call(search_page(page));
    switch
}

#[test]
fn a_later_page_comes_from_the_first_pages_index_or_is_too_old() {
    let mut switch = listing_that_outlasts_its_index();
    assert_eq!(switch.gateway.ended(), [(3, Some(Code::TooOld))]);
    switch.gateway.call(search_page(None));
    switch.asked_of("index/1");
}

// Known issue: replaced-index-names-no-range.
#[test]
#[should_panic(expected = "it names no range")]
fn a_page_of_a_replaced_index_is_told_what_is_kept() {
    let error = listing_that_outlasts_its_index().gateway.result().unwrap().unwrap_err();
    assert!(error.kept.is_some(), "it names no range");
}

#[test]
fn a_search_that_outlasts_the_index_of_its_attribute_is_refused_and_not_given_no_hits() {
    let unindexed = Attributes { indexed: BTreeSet::new(), ..Attributes::freight() };
    let mut switch = Switch::to(StoreKind::Index, unindexed);
    let search = Search { equals: vec![("status".into(), "late".into())], ..Search::default() };
    switch.gateway.call(Call::Search { search, limit: 1, page: None, at: At::Recent });
    switch.asked_of("index/0");
    (0..2).for_each(|_| switch.advance());
    assert_eq!(switch.gateway.ended(), [(1, Some(Code::Invalid))]);
}

#[test]
fn events_that_the_new_stream_lacks_come_from_the_old_one() {
    let mut switch = Switch::of(StoreKind::Stream);
    switch.advance();
    let gone = QueryError::TooOld { oldest: Position(20), newest: Position(30) };
    let kept = QueryAnswer::Events { entries: Vec::new(), through: Position(7) };
    for (old_answer, ending) in
        [(Ok(kept), (1, None)), (Err(gone.clone()), (2, Some(Code::TooOld)))]
    {
        let (filter, after) = (KeyFilter::default(), Some(Position(5)));
        switch.gateway.call(Call::Events { filter, after, limit: 10, options: Default::default() });
        for (shard, answer) in [("stream/1", Err(gone.clone())), ("stream/0", old_answer)] {
            let asked = switch.asked_of(shard);
            switch.gateway.answer(&asked, 30, answer);
        }
        assert_eq!(switch.gateway.ended(), [ending]);
    }
}

#[test]
fn only_a_search_that_a_later_index_could_answer_otherwise_waits_for_the_hubs_word() {
    let equals =
        |name: &str| Search { equals: vec![(name.into(), "x".into())], ..Search::default() };
    let words = Search { text: "fish".into(), ..Search::default() };
    for (search, waits) in [(words, true), (equals("colour"), true), (equals("status"), false)] {
        let (mut gateway, mut progress) = (TestGateway::new(cluster(1, 1, 1)), progress(1, 30));
        progress.time = LogTime::ZERO + 2 * INDEX_LEASE;
        gateway.hear_hub(progress, metadata(None));
        let confirm = |gateway: &mut TestGateway, time| {
            gateway.role.step(gateway.now, Input::ConfirmedThrough(time), &mut Vec::new());
        };
        let goes_on = |it: &mut TestGateway| it.tick().queries.len() + it.ended().len() > 0;
        confirm(&mut gateway, LogTime::ZERO);
        gateway.call(Call::Search { search, limit: 1, page: None, at: At::Recent });
        assert_eq!(goes_on(&mut gateway), !waits);
        confirm(&mut gateway, LogTime::ZERO + INDEX_LEASE);
        assert_eq!(goes_on(&mut gateway), waits);
    }
}
