//! A refusal says when the caller's own bookmark is its cause.

use meridian_model::api::{Ack, Call, Code};
use meridian_model::*;
use meridian_protocol::{RegionHealth, RegionMetadata};

use super::harness::*;

/// What a gateway whose log ends at position 10 says of a call that it cannot serve in time.
fn refusal(health: RegionHealth, bookmark: Bookmark, call: Call) -> String {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    let metadata = RegionMetadata { health, ..metadata(Some(1)) };
    gateway.hear_hub(progress(1, 10), metadata.clone());
    gateway.bookmark = Some(bookmark);
    gateway.call(call);
    gateway.tick();
    gateway.wait(5_000);
    gateway.hear_hub(progress(1, 10), metadata);
    gateway.tick();
    let error = gateway.result().unwrap().unwrap_err();
    assert_eq!(error.code, Code::Unavailable);
    error.message
}

fn with_regional_write() -> Bookmark {
    let mut bookmark = Bookmark::at(ClusterId(1), Position(10));
    bookmark.cover(SealedBlock { number: BlockNumber(99), ..SealedBlock::default() });
    bookmark
}

#[test]
fn a_read_that_waits_for_a_regional_write_is_told_so_in_any_region() {
    for health in [RegionHealth::CutOff, RegionHealth::Open] {
        let message = refusal(health, with_regional_write(), read(["untouched"]));
        assert!(message.contains("bookmark covers regional writes"), "{message}");
    }
}

#[test]
fn a_read_whose_bookmark_is_ahead_of_a_cut_off_region_is_told_so() {
    let ahead = Bookmark::at(ClusterId(1), Position(11));
    let message = refusal(RegionHealth::CutOff, ahead, read(["untouched"]));
    assert!(message.contains("bookmark covers writes that this region lacks"), "{message}");
}

#[test]
fn a_call_that_a_cut_would_stop_anyway_does_not_blame_its_bookmark() {
    for call in [write("e", 1, Ack::Global), transact(set(1))] {
        let message = refusal(RegionHealth::CutOff, with_regional_write(), call);
        assert!(!message.contains("bookmark"), "{message}");
    }
}
