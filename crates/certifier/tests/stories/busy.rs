//! What a transaction costs depends on what it asks for, and not on what else its entities take.

use super::*;

fn report(entity: &str, names: impl Iterator<Item = String>) -> Write {
    let changes = names.map(|name| (name, Some(ValueRef::Integer(1)))).collect();
    Write { entity: entity.into(), removed: false, changes }
}

fn sensors(entity: &str) -> Write {
    report(entity, (0..10).map(|n| format!("sensor{n}")))
}

fn is_committed(verdict: &Verdict) -> bool {
    verdict.result.as_ref().is_ok_and(Outcome::is_committed)
}

/// Each that went over budget would come again as a heavy transaction, to find yet more written.
#[test]
fn a_condition_on_an_idle_attribute_is_within_budget_however_busy_the_others_are() {
    let mut harness = StoryHarness::new();
    let counters = Vec::from_iter((0..10).map(|n| format!("add=depot.n{n}:1")));
    let clauses = Vec::from_iter(counters.iter().map(|it| &**it).chain(["if=depot.closed:null"]));
    let guarded = |n: usize| proposal(&n.to_string(), &clauses);
    let verdicts = harness.fold(None, (0..1_500).map(guarded).collect());
    assert_eq!(verdicts.iter().filter(|it| is_committed(it)).count(), 1_500);

    let mut harness = StoryHarness::new();
    (0..2_000).for_each(|_| drop(harness.fold(Some(sensors("depot")), Vec::new())));
    let verdict = harness.fold(None, vec![guarded(0)]).remove(0);
    assert!(is_committed(&verdict), "beside plain writes: {:?}", verdict.result);
}

/// Each send takes a round trip of 2 s, in which the entity takes 600 plain writes.
#[test]
fn a_condition_on_a_busy_entity_commits_between_distant_regions() {
    let mut harness = StoryHarness::new();
    let mut guarded = proposal("t", &["if=depot.closed:null", "set=depot.slot:1"]);
    let verdict = loop {
        (0..600).for_each(|_| drop(harness.fold(Some(sensors("depot")), Vec::new())));
        harness.run("wait 2");
        let verdict = harness.fold(None, vec![guarded.clone()]).remove(0);
        let Err(DenialReason::OverBudget(budget)) = verdict.result else { break verdict };
        guarded.budget = budget;
    };
    assert!(is_committed(&verdict), "{:?}", verdict.result);
}

#[test]
fn many_reads_of_one_entity_commit_past_a_large_write_to_its_other_attributes() {
    let mut harness = StoryHarness::new();
    harness.fold(Some(report("manifest", (0..1_000).map(|n| format!("scan{n}")))), Vec::new());
    let reads = Vec::from_iter((0..600).map(|n| format!("read=manifest.line{n}@0")));
    let (verdict, sends) =
        harness.send_until_final(proposal("t", &Vec::from_iter(reads.iter().map(|it| &**it))));
    assert!(is_committed(&verdict) && sends == 1, "{:?} after {sends} sends", verdict.result);
}

/// Only a read of a whole entity has to scan. A block's cost counts a transaction's budget and its
/// free bytes, and so bounds the work of its fold.
#[test]
fn a_transaction_scans_no_more_than_its_block_is_charged_for() {
    let mut harness = StoryHarness::new();
    let whole = proposal("t", &["read=depot@0"]);
    let attributes = (whole.budget as usize + Proposal::FREE_BYTES) / 16;
    (0..=attributes / 10).for_each(|_| drop(harness.fold(Some(sensors("depot")), Vec::new())));
    let (verdict, sends) = harness.send_until_final(whole);
    let Ok(Outcome::Rejected { conflicts, .. }) = verdict.result else { panic!("{verdict:?}") };
    assert_eq!((conflicts.len(), sends), (10, 2));
}
