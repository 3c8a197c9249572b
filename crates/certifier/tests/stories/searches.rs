//! Transactions that have searched.

use super::*;

/// `truck:t1@4,c1,c2` found those two entities at position 4.
pub(super) fn parse(text: &str) -> SearchRead {
    let mut parts = text.split([':', '@', ',']);
    let [attribute, equals, position] = [(); 3].map(|()| parts.next().unwrap());
    let (position, hits) = (Position(position.parse().unwrap()), parts.map(Key::from).collect());
    SearchRead::new(attribute.into(), value(equals).unwrap(), position, hits)
}

fn send(harness: &mut StoryHarness, search: &SearchRead) -> (Verdict, usize) {
    let mut sent = proposal(&format!("after-{}", harness.fold), &[]);
    let Command::Transact { transaction, .. } = &mut sent.command else { unreachable!() };
    transaction.searches.push(search.clone());
    harness.send_until_final(sent)
}

#[test]
fn a_search_conflicts_only_with_the_entities_that_have_entered_or_left_its_result() {
    run_stories(include_str!("searches.txt"));
}

#[test]
fn an_entity_outside_a_searchs_key_scope_is_no_conflict() {
    let mut harness = StoryHarness::new();
    harness.run("transact a set=ours.truck:t1 set=theirs.truck:t1");
    let key_scope = KeyScope::Prefixes(["our".into()].into());
    let (verdict, _) = send(&mut harness, &SearchRead { key_scope, ..parse("truck:t1@0") });
    assert_eq!(describe(&verdict), "rejected at 2: ours.truck became t1 at 1");
}

#[test]
fn what_a_gateway_found_on_repeating_a_search_counts_until_it_is_undone() {
    let (mut harness, long) = (StoryHarness::new(), "c".repeat(limits::CONFLICTS_BYTES));
    harness.run(&format!("transact a set=c1.truck:t1 set={long}.truck:t2"));
    harness.run("wait 60");
    let [whole, cut_short] = [("c1", "t1"), (&long, "t2")].map(|(entity, truck)| {
        let (entity, attribute, position) = (entity.into(), Some("truck".into()), Position(1));
        let entrant = Conflict { entity, attribute, overtaken_at: position, value: value(truck) };
        let recheck = Some(SearchRecheck { position, changed: vec![entrant] });
        SearchRead { recheck, ..parse(&format!("truck:{truck}@0")) }
    });
    assert_eq!(describe(&send(&mut harness, &whole).0), "rejected at 2: c1.truck became t1 at 1");
    harness.run(&format!("transact b remove=c1 remove={long}"));
    assert_eq!(describe(&send(&mut harness, &whole).0), "committed at 4");
    assert!(matches!(send(&mut harness, &cut_short).0.result, Ok(Outcome::Expired { .. })));
}

/// The two certifiers take the folds in turn, so each has indexed other parts of its window.
#[test]
fn entrants_are_found_among_thousands_of_other_writes_which_cost_the_search_nothing() {
    let (mut harness, mut entered) = (StoryHarness::new(), Vec::new());
    let others = String::from_iter((0..700).map(|number| format!(" set=o{number}.truck:t2")));
    for round in 0..24 {
        harness.run("wait 1");
        harness.run(&format!("transact r{round} set=c{round:02}.truck:t1 {others}"));
        entered.push(harness.layout.through);
        let expected = &entered[round - [0, 0, 0, 3, 1][round % 5]..];
        let search = parse(&format!("truck:t1@{}", expected[0].previous()));
        let (verdict, sends) = send(&mut harness, &search);
        let Ok(Outcome::Rejected { conflicts, .. }) = verdict.result else { panic!("{verdict:?}") };
        assert_eq!(Vec::from_iter(conflicts.iter().map(|it| it.overtaken_at)), expected);
        assert_eq!(sends, 1);
    }
}

// Known issue: rewritten-hits-expire.
#[test]
#[should_panic(expected = "expired")]
fn large_hits_that_are_written_again_with_the_same_value_are_no_conflict() {
    let (mut harness, truck) = (StoryHarness::new(), "t".repeat(9_000));
    let hits = Vec::from_iter((0..limits::TRANSACTION_HITS).map(|nth| format!("c{nth}")));
    for (nth, some) in hits.chunks(100).enumerate() {
        let sets = String::from_iter(some.iter().map(|hit| format!(" set={hit}.truck:{truck}")));
        harness.run(&format!("transact r{nth} {sets}"));
    }
    let search = parse(&format!("truck:{truck}@0,{}", hits.join(",")));
    let verdict = describe(&send(&mut harness, &search).0);
    assert!(verdict.starts_with("committed"), "{verdict}");
}
