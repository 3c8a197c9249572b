//! A model checker for the commit rules: it tries every history of a small group.
//!
//! With every safeguard there must be no violation. Without any one of them there must be one,
//! which shows both that the safeguard is needed and that the search can see what it prevents.

mod state;
mod suspension;
mod vocabulary;
mod world;

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use meridian_model::UnorderedMap;
use state::ModelState;
use vocabulary::Safeguard::*;
use vocabulary::SafetyViolation::{Exposed, Forked, Lost};
use vocabulary::{Bounds, ModelStep, Safeguard, SafetyViolation};
use world::Rules;

/// Who did what.
type ModelTrace = Vec<(usize, ModelStep)>;

struct ModelSearch<'a> {
    rules: Rules,
    sought: &'a [SafetyViolation],
    /// Only a 64-bit hash of each state is kept.
    seen: UnorderedMap<u64, ()>,
    history: ModelTrace,
}

impl ModelSearch<'_> {
    fn visit(&mut self, state: ModelState) -> Result<(), SafetyViolation> {
        let hash = FixedState::default().hash_one({ state }.canonical(self.rules.bounds));
        if self.seen.insert(hash, ()).is_some() {
            return Ok(());
        }
        if let Some(violation) = self.sought.iter().find(|it| self.rules.breaks(&state, **it)) {
            return Err(*violation);
        }
        for (who, step) in self.rules.steps(&state) {
            let Some(next) = self.rules.after(state, who, step) else { continue };
            self.history.push((who, step));
            self.visit(next)?;
            self.history.pop();
        }
        Ok(())
    }
}

fn search(
    bounds: Bounds,
    without: Option<Safeguard>,
    sought: &[SafetyViolation],
) -> Option<(SafetyViolation, ModelTrace)> {
    let rules = Rules::new(bounds, without);
    let mut search =
        ModelSearch { rules, sought, seen: UnorderedMap::default(), history: Vec::new() };
    let start = bounds.opening.iter().fold(ModelState::bootstrapped(), |state, (who, step)| {
        search.rules.after(state, *who, *step).expect("each step changes something")
    });
    let found = search.visit(start).err();
    let states = search.seen.len();
    println!("{bounds:?} without {without:?}: {states} states, {found:?} {:?}", search.history);
    found.map(|violation| (violation, search.history))
}

/// Within `bounds` there is no violation; and without each safeguard, there is the one given.
fn check(bounds: Bounds, needed: &[(Safeguard, SafetyViolation)]) {
    let found = search(bounds, None, &[Forked, Lost, Exposed]);
    assert!(found.is_none(), "{found:?}");
    for (safeguard, violation) in needed {
        let found = search(bounds, Some(*safeguard), &[*violation]);
        assert!(found.is_some(), "nothing is {violation:?} without {safeguard:?}");
    }
}

const THREE: Bounds = Bounds {
    regions: 1,
    lanes: 3,
    elections: 2,
    terms: 3,
    records: 2,
    restarts: 0,
    bad_disks: 1,
    disasters: 0,
    restoration: false,
    is_declared: false,
    replacement: false,
    revival: false,
    vouching: false,
    suspension: false,
    opening: &[],
};
/// Among three, a registration needs everybody else. Among five, a stale leader can go unaware of
/// one.
const FIVE: Bounds = Bounds { lanes: 5, ..THREE };
/// With fewer regions, any two quorums would meet even if one were a simple majority.
const NINE: Bounds = Bounds { regions: 3, elections: 1, terms: 2, records: 1, ..THREE };

#[test]
fn three_through_three_elections() {
    let bounds = Bounds { elections: 3, terms: 4, bad_disks: 0, ..THREE };
    check(bounds, &[(Gate, Exposed), (SyncFirst, Forked), (OwnTerm, Forked)]);
}

#[test]
fn three_with_a_bad_disk() {
    let needed = [OneMore, EmptyNotCounted, NoRepeatVote, VoteNamesBoot];
    check(THREE, &needed.map(|safeguard| (safeguard, Forked)));
}

#[test]
fn three_with_one_bad_disk_after_another() {
    check(
        Bounds { elections: 1, terms: 2, restarts: 1, bad_disks: 2, ..THREE },
        &[(FreshRegistration, Lost), (CommittedRegistration, Lost)],
    );
}

#[test]
fn three_with_a_replaced_machine_that_runs_on() {
    check(Bounds { replacement: true, ..THREE }, &[(Supersede, Lost)]);
}

#[test]
fn three_with_a_replaced_machine_and_then_a_bad_disk() {
    let bounds = Bounds { elections: 1, terms: 2, bad_disks: 2, replacement: true, ..THREE };
    check(bounds, &[(Supersede, Lost)]);
}

#[test]
fn three_with_a_replaced_machine_and_records_enough_to_fork() {
    let bounds = Bounds { elections: 1, terms: 2, records: 3, replacement: true, ..THREE };
    check(bounds, &[(Supersede, Forked)]);
}

#[test]
fn three_with_a_replaced_machine_that_is_restarted_or_emptied_beside_a_bad_disk() {
    let bounds = Bounds { elections: 1, terms: 2, bad_disks: 2, revival: true, ..THREE };
    let needed = [(MissedBoot, Lost), (EmptyProvesNothing, Lost)];
    check(Bounds { replacement: true, ..bounds }, &needed);
}

#[test]
fn three_with_a_bad_disk_and_an_operators_word_for_the_others() {
    check(Bounds { restarts: 2, elections: 1, terms: 2, vouching: true, ..THREE }, &[]);
}

#[test]
fn three_with_a_suspended_member_a_restart_and_a_bad_disk() {
    let bounds = Bounds { elections: 1, terms: 2, restarts: 1, suspension: true, ..THREE };
    check(bounds, &[(Demotion, Lost)]);
}

#[test]
fn three_with_a_suspension_that_an_operator_waives() {
    use ModelStep::*;
    const TAKE: ModelStep = Take { campaign: 0, index: 1 };
    let opening = &[(0, ProposeSuspension { member: 2 }), (0, TAKE), (1, TAKE)];
    let bounds = Bounds { elections: 1, terms: 2, restarts: 1, suspension: true, ..THREE };
    check(
        Bounds { vouching: true, opening, ..bounds },
        &[(StoppedSponsor, Lost), (FreshWaiver, Lost)],
    );
}

#[test]
fn three_with_a_suspension_that_a_second_leader_may_never_see() {
    check(Bounds { suspension: true, ..THREE }, &[(CommittedSuspension, Lost)]);
}

#[test]
fn three_with_a_suspended_member_that_returns() {
    let bounds = Bounds { elections: 1, terms: 2, records: 3, suspension: true, ..THREE };
    check(bounds, &[CommittedReturn, ReturnEndsSponsorship].map(|safeguard| (safeguard, Lost)));
}

#[test]
fn three_with_a_suspension_and_a_replaced_machine_that_runs_on() {
    let bounds = Bounds { elections: 1, terms: 2, bad_disks: 2, replacement: true, ..THREE };
    check(Bounds { suspension: true, ..bounds }, &[(NoCloneBesideSuspension, Lost)]);
}

#[test]
fn three_with_a_replaced_machine_that_stands_in_beside_a_bad_disk() {
    use ModelStep::*;
    const TAKE: ModelStep = Take { campaign: 0, index: 1 };
    let opening = &[
        (2, Replace { is_clone: false }),
        (0, ProposeRegistration),
        (0, TAKE),
        (1, TAKE),
        (2, TAKE),
        (2, ClaimRegistration),
        (state::GHOST, Wipe),
    ];
    let bounds = Bounds { elections: 1, terms: 2, bad_disks: 2, records: 3, opening, ..THREE };
    let bounds = Bounds { replacement: true, revival: true, suspension: true, ..bounds };
    check(bounds, &[(CommittedStandIn, Forked)]);
}

#[test]
fn five_with_a_stale_leader() {
    let bounds = Bounds { elections: 1, terms: 2, bad_disks: 2, ..FIVE };
    check(bounds, &[(AckKeepsReplicaState, Forked), (FreshAck, Forked)]);
}

#[test]
fn five_with_a_stale_candidate() {
    let bounds = Bounds { terms: 2, bad_disks: 2, ..FIVE };
    check(bounds, &[(VoteKeepsReplicaState, Forked), (FreshVote, Forked)]);
}

#[test]
fn nine_with_a_bad_disk() {
    check(NINE, &[(VotesByRegion, Lost), (AcksByRegion, Exposed), (OneMore, Lost)]);
}

#[test]
fn nine_with_a_destroyed_region() {
    let needed = [VotesByRegion, AcksByRegion, EmptyNotCounted, CommittedRegistration];
    let bounds = Bounds { bad_disks: 0, disasters: 1, ..NINE };
    check(bounds, &needed.map(|safeguard| (safeguard, Lost)));
}

#[test]
fn nine_with_a_restored_region() {
    for is_declared in [true, false] {
        let bounds = Bounds { bad_disks: 0, disasters: 1, restoration: true, is_declared, ..NINE };
        check(bounds, &[(Witness, Lost)]);
    }
}
