//! A jump of the date may be a resume from a snapshot of memory, and so is a restart. A pause is not.

use std::time::Duration;

use meridian_admin::ClusterStatus;
use meridian_protocol::BootId;

use super::harness::DemoProcess;

async fn boots(demo: &DemoProcess) -> Vec<BootId> {
    let polled = ClusterStatus::take(&demo.cluster).await;
    polled.roles().flat_map(|(_, status)| status.groups()).map(|group| group.boot).collect()
}

/// If it were, one dead machine and one stalled host would close a region.
#[tokio::test]
async fn a_long_pause_restarts_no_replica() {
    let demo = DemoProcess::start();
    let before = boots(&demo).await;
    demo.fault("pause west-1");
    tokio::time::sleep(Duration::from_secs(6)).await;
    demo.heal().await;
    demo.gateway("west-1").commit_something().await;
    assert_eq!(boots(&demo).await, before);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_jump_of_the_date_restarts_every_replica_and_small_steps_restart_none() {
    let source = include_str!("stepped_date.c");
    let demo = DemoProcess::under(source, |root| vec![("STEPS", root.join("steps"))]);
    let (before, steps) = (boots(&demo).await, demo.root.path().join("steps"));
    let steps = std::fs::File::create(steps).unwrap();
    for seconds in 1..=8 {
        steps.set_len(seconds).unwrap();
        demo.gateway("west-1").commit_something().await;
        assert_eq!(boots(&demo).await, before);
    }

    steps.set_len(60).unwrap();
    let are_new = async || {
        let after = boots(&demo).await;
        (after.len() == before.len() && after.iter().all(|boot| !before.contains(boot)))
            .then_some(())
    };
    super::harness::eventually("every replica is a new boot", are_new).await;
    demo.gateway("west-1").commit_something().await;
}

// Known issue: date-step-restarts.
#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "a wrong clock stopped the writes")]
async fn two_regions_go_on_after_a_jump_of_the_date() {
    let source = include_str!("stepped_date.c");
    let demo = DemoProcess::under(source, |root| vec![("STEPS", root.join("steps"))]);
    demo.fault("kill west");
    demo.gateway("east-1").commit_something().await;
    std::fs::write(demo.root.path().join("steps"), [0; 60]).unwrap();
    let write = serde_json::json!({"entity": "slot/7", "set": {"n": 1}});
    let (code, answer) = demo.gateway("east-1").send("write", write.to_string().into()).await;
    assert_eq!(code, 200, "a wrong clock stopped the writes: {answer}");
}
