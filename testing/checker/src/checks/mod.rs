//! The promises that one partition can check, against its rebuilt log.

pub(crate) mod events;
pub(crate) mod final_state;
pub(crate) mod histories;
pub(crate) mod observations;
pub(crate) mod order;
pub(crate) mod reads;
pub(crate) mod scans;
pub(crate) mod searches;
