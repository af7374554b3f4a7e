//! Writing one row of a table: its constraints, its index entries and its triggers.

mod foreign_keys;
mod layout;
mod triggers;
mod writer;

pub(crate) use layout::IndexShape;
pub use layout::TableLayout;
pub use writer::TableWriter;
pub(crate) use writer::already_modified;
