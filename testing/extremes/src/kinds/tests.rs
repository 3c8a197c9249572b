use meridian_model::Selection;
use meridian_model::api::At;

use super::*;

const TURN: RequestContext = RequestContext { nth: 0, ..RequestContext::LAST };

/// A request that its wire protocol had changed, or that was too large, would test nothing.
#[test]
fn every_kind_arrives_valid_and_as_it_was_drawn() {
    for kind in KINDS {
        for plan in kind.plans(1).into_iter().filter(|plan| !plan.is_invalid) {
            let mut request = plan.request(TURN, limits::DEFAULT_TIMEOUT);
            let arrived = plan.protocol.round_trip(&request).unwrap();
            // A read in JSON has each entity once, however often it is named.
            if let (Call::Read { entities, .. }, Wire::Json) = (&mut request.call, plan.protocol) {
                let mut seen = std::collections::BTreeSet::new();
                entities.retain(|(key, _)| seen.insert(key.clone()));
            }
            assert!(arrived == request, "{}: {plan}", kind.name);
            assert_eq!(arrived.call.validate(&attributes()), Ok(()));
        }
    }
}

#[test]
fn a_count_is_lowered_only_to_near_its_limit() {
    let entities = |count, _| Call::Read {
        entities: vec![("x".into(), meridian_model::Selection::All); count],
        at: Default::default(),
    };
    let plan = Plan::new(String::new(), 100 * limits::ENTITIES, entities).fit();
    assert!((limits::ENTITIES * 4 / 5..=limits::ENTITIES).contains(&plan.count));
}

#[test]
fn only_a_key_outside_the_tokens_prefixes_may_be_forbidden() {
    let outside = || connections::huge_errors(&mut EdgeRng::new(1, "huge-errors"));
    assert!(outside().allows("forbidden", true) && outside().allows("invalid", true));
    assert!(!outside().allows(ANSWERED, true));
    assert!(!outside().allows("forbidden", false));
    assert!(!Plan { caller: Caller::Admin, ..outside() }.allows("forbidden", true));

    let shape = Box::new(|bytes, _| Call::Read {
        entities: vec![(format!("{PREFIX}{}", "k".repeat(bytes)).into(), Selection::All)],
        at: At::Recent,
    });
    let inside = Plan { shape, ..outside() };
    assert!(inside.allows("invalid", true) && !inside.allows("forbidden", true));
}
