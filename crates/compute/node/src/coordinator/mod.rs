//! What one member, the coordinator, does for all: timestamps, sequences, chained commits, the watermark, and deadlocks.

pub(crate) mod deadlock;
pub(crate) mod horizon;
pub(crate) mod rounds;
pub(crate) mod sequencer;
pub(crate) mod sequences;
pub(crate) mod timestamps;
