//! Writing one row of a table: its constraints, its index entries and its triggers.

mod agenda;
mod broods;
mod checks;
mod collisions;
mod confinement;
mod deferrable_keys;
mod duties;
mod exclusion;
mod foreign_keys;
mod foresight;
mod layout;
mod proof;
mod recomputer;
mod reverse;
mod routing;
mod splice;
mod triggers;
mod turns;
mod writer;

pub(crate) use self::turns::Turns;
pub(crate) use agenda::Agenda;
pub(crate) use confinement::evaluate_for;
pub use duties::Duty;
pub use layout::TableLayout;
pub(crate) use layout::{DomainCheck, IndexShape};
pub use recomputer::Recomputer;
pub use triggers::work_off_deferred;
pub use writer::TableWriter;

pub(crate) use layout::{NoPolicy, RowPolicy};
