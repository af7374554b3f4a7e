//! Transactions as SQL uses them.
//!
//! A node does not see a transaction's writes until the commit. A [`Transaction`] keeps them, and shows them to its own
//! reads. SQL needs no other crate of this layer, so all of `tidepool-protocol` is offered here too.

mod lapse;
#[cfg(feature = "memory")]
mod memory;
pub mod panics;
mod transaction;

pub use lapse::despite_lapse;
#[cfg(feature = "memory")]
pub use memory::MemoryEngine;
pub use tidepool_protocol::*;
/// The clock for all that SQL times. Unlike the standard library's, the simulator can stop it.
pub use tokio::time::Instant;
pub use transaction::{
    Assignment, Courtesy, Decision, Definitions, DefinitionsMark, Delegation, Doubt, DrawingHabit,
    EarlierWaits, EventBlock, Foresight, Gate, Grounds, GuessHabit, IncrementHabit, Increments,
    Interrupt, Isolation, Landing, Loan, LockUse, Locked, Mandate, PieceId, Prepared, Reading,
    Receipt, RecordedEvent, RehearsalHabit, Savepoint, Scanner, Script, Source, Transaction,
    TreeUse, Turn, Verified, View, ViewAge, WriteMark, clean_up_after_writers, list_prepared,
    lock_at_any_width, note_key, noted_tree, noted_writer,
};
