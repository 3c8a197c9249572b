//! Nodes and commands go by the log's configuration, and not by a stale or a lost one.

use serde_json::Value;

use crate::harness::{DemoProcess, run};

#[tokio::test]
async fn commands_do_not_take_the_word_of_a_cut_off_region() {
    let demo = DemoProcess::with("--idle");
    demo.fault("cut west");
    demo.command("retention set 30d");
    demo.fault("kill east");
    demo.fault("kill central");
    std::thread::scope(|scope| {
        for command in ["retention set forever", "retention show", "index list"] {
            let root = demo.root.path();
            scope.spawn(move || {
                let (code, printed) = run(root, command);
                assert!(code == 1 && printed.contains("cannot confirm"), "{command}: {printed}");
            });
        }
    });
    demo.heal().await;
    assert_eq!(demo.command("retention show")["retention_s"], 30 * 86_400);
    assert_eq!(demo.command("retention set forever")["retention_s"], Value::Null);
}
