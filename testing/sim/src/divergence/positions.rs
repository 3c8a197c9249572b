//! Positions that come with no bookmark, around the gaps that timelines leave.

use meridian_model::Date;
use meridian_model::query::Search;

use super::cut_off::lose_and_cut_off;
use super::*;
use crate::world::FIRST_DATE;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3_600);

/// Each way in which a call can name a position.
fn calls_naming(position: Position) -> Vec<Call> {
    let filter = KeyFilter::default;
    let mut calls = vec![Call::Events {
        filter: filter(),
        after: Some(position),
        limit: 1,
        options: Default::default(),
    }];
    for at in [At::Exactly(position), At::AtLeast(position)] {
        let search = Search { equals: vec![("status".into(), "new".into())], ..Search::default() };
        calls.extend([
            read_at(at),
            Call::History { entity: "slot/7".into(), limit: 1, page: None, at },
            Call::Search { search, limit: 1, page: None, at },
            Call::scan(filter(), 1, at),
        ]);
    }
    calls.push(take_as_read_at(position));
    calls
}

async fn assert_fate(sim: &Sim, position: Position, expected: Result<(), Code>) {
    for region in sim.plan.cluster.regions() {
        for call in calls_naming(position) {
            assert_eq!(fate(sim, region, call.clone(), None).await, expected, "{call:?}");
        }
    }
}

/// Restarts the cluster a few times, with writes in between, and returns their positions.
async fn write_on_new_timelines(sim: &Sim) -> Vec<Position> {
    let mut positions = Vec::new();
    for _ in 0..3 {
        positions.extend([claim(sim, "one").await.position, claim(sim, "two").await.position]);
        put_back(sim, back_up(sim, |_| true)).await;
    }
    positions
}

/// Every position of a lost branch is refused, both before and after the new one has passed it.
async fn assert_a_restore_is_noticed(sim: &Sim) {
    let backup = back_up(sim, |_| true);
    let lost = write_on_new_timelines(sim).await;
    put_back(sim, backup).await;
    assert_fate(sim, lost[0], Err(Code::Invalid)).await;
    let new = write_on_new_timelines(sim).await;
    assert!(new[0] > lost[5], "{new:?} do not follow {lost:?}");
    // The one before the first may have been kept.
    for position in lost.into_iter().flat_map(|it| [it.previous(), it]).skip(1) {
        assert_fate(sim, position, Err(Code::Invalid)).await;
    }
}

#[test]
fn a_lost_position_is_invalid_in_every_call_and_a_kept_one_is_not() {
    for plan in [single_node, SimPlan::demo] {
        run(plan(), async |sim| {
            let kept = claim(sim, "before").await.position;
            sim.sleep(NOTICING).await;
            assert_a_restore_is_noticed(sim).await;
            assert_fate(sim, kept, Ok(())).await;
        });
    }
}

#[test]
fn a_position_is_lost_even_with_the_backup_of_an_empty_log() {
    run(SimPlan::demo(), async |sim| assert_a_restore_is_noticed(sim).await);
}

#[test]
fn a_position_of_an_earlier_founding_is_invalid() {
    run(SimPlan::demo(), async |sim| {
        let old = found_again(sim, |_| true).await.position;
        assert_fate(sim, old, Err(Code::Invalid)).await;
    });
}

#[test]
fn one_lost_read_spoils_a_transaction_whose_other_reads_are_good() {
    run(single_node(), async |sim| {
        let backup = back_up(sim, |_| true);
        let lost = claim(sim, "first").await.position;
        put_back(sim, backup).await;
        let good = claim(sim, "second").await;
        let mut take = take_as_read_at(good.position);
        let Call::Transact { transaction, .. } = &mut take else { unreachable!() };
        let entity = "slot/8".into();
        transaction.reads.push(Read { entity, attributes: Selection::All, position: lost });
        assert_eq!(fate(sim, EAST, take, Some(&good)).await, Err(Code::Invalid));
    });
}

#[test]
fn the_position_just_before_any_entry_is_the_state_without_it() {
    run(SimPlan::demo(), async |sim| {
        let positions = write_on_new_timelines(sim).await;
        let (last, next) = (positions[1], positions[2]);
        assert!(next > last + 2, "the restart left no gap");
        for skipped in [Position(1), last.next(), next.previous().previous()] {
            assert_fate(sim, skipped, Err(Code::Invalid)).await;
        }
        let state = call(sim, WEST, read_at(At::Exactly(next.previous())), None).await.unwrap();
        let Reply::Read { entities, .. } = state.reply else { unreachable!() };
        assert_eq!(entities[0].1.cell("owner").map(|cell| cell.version), Some(last));
        for after in [last, next.previous()] {
            let watch = Call::Events {
                filter: KeyFilter::default(),
                after: Some(after),
                limit: 1,
                options: Default::default(),
            };
            let page = call(sim, EAST, watch, Some(&state.bookmark)).await.unwrap().reply;
            let Reply::Events { entries, .. } = page else { unreachable!() };
            assert_eq!(entries[0].position, next);
        }
        for position in positions.into_iter().flat_map(|it| [it.previous(), it]) {
            assert_fate(sim, position, Ok(())).await;
        }
    });
}

#[test]
fn a_cut_off_region_tells_its_old_positions_from_lost_ones() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 1, 0).await.position;
        let kept = lost.previous().previous();
        assert_eq!(fate(sim, EAST, read_at(At::Exactly(kept)), None).await, Ok(()));
        assert_eq!(fate(sim, EAST, read_at(At::Exactly(lost)), None).await, Err(Code::Invalid));
    });
}

fn misdate(sim: &Sim, which: impl Fn(Peer) -> bool, first_date: Date) {
    let hubs = sim.plan.cluster.peers().filter(|peer| is_hub(*peer) && which(*peer));
    hubs.for_each(|hub| sim.world().set_first_date(hub, first_date));
}

#[test]
fn one_regions_wrong_dates_neither_use_up_positions_nor_hide_a_restore() {
    for (region, wrong) in [EAST, CENTRAL, WEST]
        .into_iter()
        .flat_map(|region| [(region, Date::ZERO), (region, FIRST_DATE + 20 * YEAR)])
    {
        run(SimPlan::demo(), async move |sim| {
            let first = claim(sim, "before").await.position;
            misdate(sim, |hub| hub.region() == region, wrong);
            sim.sleep(NOTICING).await;
            assert_a_restore_is_noticed(sim).await;
            let used = claim(sim, "last").await.position.distance_from(first);
            assert!(used < 5_000_000 * sim.now().as_secs(), "{used} positions have been used");
        });
    }
}

#[test]
fn a_lone_clock_that_was_once_wrong_hides_no_later_restore() {
    for wrong in [Date::ZERO, FIRST_DATE + 20 * YEAR, FIRST_DATE + 900 * YEAR] {
        run(single_node(), async move |sim| {
            for date in [wrong, FIRST_DATE] {
                misdate(sim, |_| true, date);
                step_dates(sim, 1).await;
                assert!(claim(sim, "before").await.position < Position(1 << 52));
            }
            sim.sleep(NOTICING).await;
            assert_a_restore_is_noticed(sim).await;
        });
    }
}
