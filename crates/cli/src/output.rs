//! Standard output and standard error.
//!
//! A command whose output is lost, as on a full disk, says so and does not exit with 0. One whose
//! reader has gone, as after `| head`, is quiet. Neither stops a node that is running.

use std::fmt::Display;
use std::io::{self, Write};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};

static IS_LOST: AtomicBool = AtomicBool::new(false);

/// Writes a line of a result. It breaks if there is no use in writing more.
pub(crate) fn line(text: impl Display) -> ControlFlow<()> {
    written(writeln!(io::stdout(), "{text}"))
}

/// Takes the result of a write to standard output.
pub(crate) fn written(result: io::Result<()>) -> ControlFlow<()> {
    let Err(error) = result.and_then(|()| io::stdout().flush()) else {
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
    let _ = writeln!(io::stderr(), "{text}");
}
