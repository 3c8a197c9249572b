//! The promises that one share can judge, each held against its rebuilt log.

pub(crate) mod closing;
pub(crate) mod events;
pub(crate) mod histories;
pub(crate) mod order;
pub(crate) mod reads;
pub(crate) mod scans;
pub(crate) mod searches;
pub(crate) mod testimony;
