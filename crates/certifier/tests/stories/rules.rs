//! Each fold is decided by its own rules, and its hash tells certifiers that differ apart.

use super::*;

/// Its folds have dates, and state no rules.
fn before_edition_4(rules: Rules) -> StoryHarness {
    let mut harness = StoryHarness { rules: None, ..StoryHarness::new() };
    harness.layout.gained = FoldLayout::IDS_NEVER_EXPIRE;
    set_unstated_rules(&mut harness, rules);
    harness
}

fn set_unstated_rules(harness: &mut StoryHarness, rules: Rules) {
    harness.certifier.set_unstated_rules(rules);
    harness.adopter.set_unstated_rules(rules);
}

#[test]
fn a_pointer_reaches_a_reserved_key_only_under_the_rules_of_release_0_3_0() {
    let verdict = |mut harness: StoryHarness| {
        harness.run("write box/1.next:_meridian/erased/person/7");
        harness.run("transact a free=box/1.next").unwrap()
    };
    let committed = "a committed at 2 _meridian/erased/person/7.holder:null";
    assert_eq!(verdict(before_edition_4(Rules::SECOND)), committed);
    let declined = "a declined at 2: box/1.next has the wrong type";
    assert_eq!(verdict(before_edition_4(Rules::THIRD)), declined);
    let upgraded = StoryHarness { rules: Some(Rules::FOURTH), ..before_edition_4(Rules::SECOND) };
    assert_eq!(verdict(upgraded), declined);
}

#[test]
fn the_marker_drops_no_values_until_the_rules_are_known_to_reserve_it() {
    let mut harness = before_edition_4(Rules::SECOND);
    let shows_value = |harness: &mut StoryHarness| {
        let result = harness.send_until_final(proposal("a", &["if=ada.name:null"])).0.result;
        format!("{result:?}").contains("ada-value")
    };
    harness.run("write ada.name:ada-value");
    assert!(shows_value(&mut harness));
    harness.run("transact remover erase=ada");
    assert!(shows_value(&mut harness) && shows_value(&mut harness));
    // As a hub does that had started from the cluster file, in a cluster that 0.4.0 has upgraded.
    set_unstated_rules(&mut harness, Rules::THIRD);
    assert!(!shows_value(&mut harness));
}

#[test]
fn a_decline_from_before_edition_4_loses_its_values_to_any_erasure() {
    let mut harness = before_edition_4(Rules::THIRD);
    let omits = |harness: &mut StoryHarness, name| {
        let result = harness.send_until_final(proposal(name, &["if=bob.name:null"])).0.result;
        result.unwrap().omits_values()
    };
    harness.run("write bob.name:bob-value");
    assert!(!omits(&mut harness, "old"));
    harness.rules = Some(Rules::FOURTH);
    assert!(!omits(&mut harness, "new"));
    harness.run("transact eraser erase=ada");
    assert_eq!([omits(&mut harness, "old"), omits(&mut harness, "new")], [true, false]);
}

#[test]
fn a_false_pending_value_declines_a_transaction_whose_read_was_overtaken_too() {
    let verdict = |mut harness: StoryHarness, assumed: &str| {
        harness.run("transact other set=box.slot:9 set=box.truck:2");
        harness.run(&format!("transact link read=box.truck@0 if={assumed} set=box.slot:1")).unwrap()
    };
    let declined = verdict(StoryHarness::new(), "box.slot~8");
    assert!(declined.starts_with("link declined at 2"), "{declined}");
    let rejected = "link rejected at 2: box.truck became 2 at 1";
    for assumed in ["box.slot~9", "box.slot:8", "box.slot~8|box.slot:9"] {
        assert_eq!(verdict(StoryHarness::new(), assumed), rejected);
    }
    assert_eq!(verdict(before_edition_4(Rules::THIRD), "box.slot~8"), rejected);
}

#[test]
fn a_forgotten_transaction_is_too_old_even_if_another_has_taken_its_id() {
    let cases = [(None, DenialReason::IdReused), (Some(Rules::FOURTH), DenialReason::TooOld)];
    for (rules, denial) in cases {
        let mut harness = StoryHarness { rules, ..before_edition_4(Rules::THIRD) };
        let send = |harness: &mut StoryHarness, stamped, clause| {
            let mut proposal = proposal("desk", &[clause]);
            let Command::Transact { transaction, pre_read } = &mut proposal.command else {
                panic!()
            };
            let (key, mut stamp) = (&mut proposal.idempotency_key, Stamp::default());
            (*pre_read, stamp.extent.position) = (None, Position(stamped));
            (key.stamp, key.fingerprint) =
                (Some(stamp), Fingerprint::of_transaction(&key.id, transaction));
            harness.fold(None, vec![proposal]).remove(0).result
        };
        assert!(send(&mut harness, 1, "set=a.x:1").is_ok());
        harness.run(&format!("wait {}", 24 * 3600));
        assert!(send(&mut harness, 2, "set=a.x:2").is_ok(), "the name has been forgotten");
        assert_eq!(send(&mut harness, 1, "set=a.x:1"), Err(denial));
        assert_eq!(send(&mut harness, 2, "set=a.x:1"), Err(DenialReason::IdReused));
    }
}

#[test]
fn the_logs_hash_takes_in_the_verdicts_of_folds_that_state_their_rules() {
    // The folds' records are all alike here, so only a verdict can tell two logs apart.
    let last_hash = |rules, holder: &str| {
        let mut harness = StoryHarness { rules, ..StoryHarness::new() };
        harness.run(&format!("write slot.state:{holder}"));
        harness.run("transact a if=slot.state:free set=slot.state:a");
        harness.run("write other.x:1");
        harness.layout.hash.value
    };
    let fourth = Some(Rules::FOURTH);
    assert_eq!(last_hash(fourth, "free"), last_hash(fourth, "free"));
    assert_ne!(last_hash(fourth, "free"), last_hash(fourth, "taken"));
    assert_eq!(last_hash(None, "free"), last_hash(None, "taken"));
}
