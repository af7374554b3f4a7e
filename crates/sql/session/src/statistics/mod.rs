//! What each statement has cost, for `pg_stat_statements`.

pub(crate) mod setting_values;
mod table;
pub(crate) mod text;

use std::cell::RefCell;
use std::sync::Arc;

pub(crate) use table::Table;
pub use table::{StatementUsage, Usage};

/// Where a prepared statement keeps the entry that it was last counted in.
#[derive(Default)]
pub(crate) struct LastEntry(pub RefCell<Option<Arc<table::Entry>>>);
