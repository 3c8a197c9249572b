//! Shows the warnings that storage code logs, in a command that is not a node.

use std::io;

use tracing::Level;

/// Sends them to standard error. Call it at most once.
pub(crate) fn show() {
    let logs = tracing_subscriber::fmt().with_max_level(Level::WARN).with_writer(io::stderr);
    // Reporting a failed write to stderr on stderr would panic.
    logs.log_internal_errors(false).with_ansi(false).with_target(false).without_time().init();
}
