//! Seeds that failed in a large sweep. A change to a role may redraw them.

use meridian_sim::Detail;

fn replay(seed: u64) {
    if let Err(failure) = meridian_sim::run(seed, Detail::Quiet) {
        panic!("{failure}");
    }
}

#[test]
fn a_store_is_seeded_though_an_answer_from_its_last_life_came_late() {
    replay(1_000_021_514);
}

#[test]
fn a_rebuild_ends_though_one_disk_is_slow_and_the_leader_restarts() {
    replay(1_000_021_236);
}

#[test]
fn a_region_restarts_just_as_a_hub_gets_its_second_old_disk() {
    replay(1_020_497);
}

#[test]
fn a_region_with_a_dead_machine_a_slow_disk_and_slow_links_acks_in_time() {
    replay(750_021_013);
}

#[test]
fn so_does_one_with_a_slow_disk_and_many_broken_links() {
    replay(750_021_751);
}

/// Each once drew a pattern that shows an open bug. Those now have stories of their own.
#[test]
fn two_patterns_of_broken_links_stall_nobody() {
    [750_090_266, 750_090_436].into_iter().for_each(replay);
}

#[test]
fn a_transaction_comes_just_as_its_region_has_caught_up() {
    replay(750_081_567);
}

#[test]
fn a_region_is_rebuilt_three_times_while_the_others_crash() {
    replay(1_000_070_003);
}

#[test]
fn a_replica_that_restarts_beside_a_refill_is_registered() {
    replay(9_102_504);
}

#[test]
fn a_group_goes_on_when_two_members_restart_just_after_an_old_disk_is_registered() {
    replay(9_103_923);
}

#[test]
fn a_word_ends_the_wait_when_a_leader_restarts_after_a_replaced_machine_was_registered_last() {
    replay(9_201_923);
}

#[test]
fn a_pending_transaction_does_not_outlive_the_write_that_its_bookmark_covers() {
    replay(240_920_768);
}

#[test]
fn a_write_is_acked_in_time_when_many_links_break_between_distant_regions() {
    replay(750_900_599);
}

#[test]
fn the_regions_open_again_after_faults_among_moves_and_reshards() {
    replay(480_000_111);
}

#[test]
fn moves_and_reshards_end_once_the_faults_among_them_have() {
    replay(480_000_231);
}

#[test]
fn a_destroyed_machines_archive_shards_are_repaired_after_blackouts() {
    replay(400_020_199);
}

#[test]
fn a_stripes_successor_joins_after_a_bad_disk_and_a_blackout() {
    replay(480_020_598);
}

#[test]
fn status_asks_for_a_word_when_an_old_disk_only_seems_to_stand_in() {
    replay(480_030_192);
}

#[test]
fn a_successor_that_stands_in_gives_way_when_a_survivor_loses_its_disk() {
    replay(400_030_207);
}

#[test]
fn a_restored_region_keeps_no_write_without_the_one_that_its_bookmark_covered() {
    replay(240_940_075);
}

#[test]
fn a_restored_group_counts_no_sync_notice_from_its_lost_branch() {
    replay(245_300_436);
}
