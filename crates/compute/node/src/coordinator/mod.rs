//! What one member, the coordinator, does for all: timestamps, the watermark, and deadlocks.

pub(crate) mod deadlock;
pub(crate) mod horizon;
pub(crate) mod rounds;
pub(crate) mod timestamps;
