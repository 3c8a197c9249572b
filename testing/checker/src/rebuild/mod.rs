//! Rebuilds one partition of the log, and reports whatever cannot be part of any one log.

pub(crate) mod coverage;
pub(crate) mod frame_index;
pub(crate) mod log;
pub(crate) mod marks;
pub(crate) mod pages;
pub(crate) mod placing;
pub(crate) mod request;
pub(crate) mod timeline;
pub(crate) mod transactions;
