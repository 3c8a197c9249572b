//! Standard output and standard error.
//!
//! A command whose output is lost, as on a full disk, says so and does not exit with 0. One whose
//! reader has gone, as after `| head`, is quiet. Neither stops a node that is running.

use std::fmt::Display;
use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};

use meridian_server::stdio;
use serde::Serialize;

static IS_LOST: AtomicBool = AtomicBool::new(false);

/// Writes a line of a result. It breaks if there is no use in writing more.
pub(crate) fn line(text: impl Display) -> ControlFlow<()> {
    written(stdio::stdout().write_all(format!("{text}\n").as_bytes()))
}

/// The same, for a result that may be large. No tree is built, and the line takes few writes.
pub(crate) fn json_line(json: &impl Serialize) -> ControlFlow<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    let result = serde_json::to_writer(&mut out, json).map_err(io::Error::from);
    written(result.and_then(|()| out.write_all(b"\n")).and_then(|()| out.flush()))
}

/// Takes the result of a write to standard output.
pub(crate) fn written(result: io::Result<()>) -> ControlFlow<()> {
    let Err(error) = result.and_then(|()| stdio::stdout().flush()) else {
        return ControlFlow::Continue(());
    };
    if error.kind() != io::ErrorKind::BrokenPipe && !IS_LOST.swap(true, Ordering::Relaxed) {
        note(format_args!("error: cannot write the output: {error}"));
    }
    ControlFlow::Break(())
}

pub(crate) fn is_lost() -> bool {
    IS_LOST.load(Ordering::Relaxed)
}

/// Writes a line to standard error. If that fails there is nowhere to say so.
pub(crate) fn note(text: impl Display) {
    let _ = stdio::stderr().write_all(format!("{text}\n").as_bytes());
}
