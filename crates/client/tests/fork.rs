//! A forked child never uses its parent's request ids.
//!
//! This program has one test, so that no other thread holds a lock when it forks.

#![cfg(unix)]
#![allow(unsafe_code, reason = "there is no safe way to fork")]

use std::io::{Read, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::{Context, Waker};

use meridian_client::{Client, Config};

unsafe extern "C" {
    fn fork() -> i32;
    fn _exit(status: i32) -> !;
}

#[test]
fn a_child_cannot_use_its_parents_client_and_its_own_has_another_name() {
    let client = || Client::new(Config::new(["127.0.0.1:1"]));
    let (inherited, (mut from_child, mut to_parent)) = (client(), std::io::pipe().unwrap());
    // SAFETY: the harness's other thread only waits for this one.
    if unsafe { fork() } == 0 {
        let call =
            || Box::pin(inherited.get("e")).as_mut().poll(&mut Context::from_waker(Waker::noop()));
        let panic = catch_unwind(AssertUnwindSafe(call)).err();
        let why = panic.as_ref().and_then(|it| it.downcast_ref::<&str>());
        let _ = write!(to_parent, "{} {why:?}", client().name());
        // SAFETY: it ends the child without running the parent's exit handlers.
        unsafe { _exit(0) }
    }
    drop(to_parent);
    let mut said = String::new();
    from_child.read_to_string(&mut said).unwrap();
    assert!(!said.starts_with(client().name()), "both have the name in {said}");
    assert!(said.contains("made before a fork"), "{said}");
}
