//! The nodes that lock and write rows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_txn::{Doubt, LockMode, WaitPolicy};

use super::TableSlots;
use crate::expr::{Expr, Slot};
use crate::redo::Redo;
use crate::write::TableLayout;

/// Locks the rows of some tables, and leaves their newest versions in the slots.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lock {
    pub targets: Vec<LockTarget>,
    /// What must still be true if a row has changed since the snapshot.
    pub recheck: Vec<Expr>,
    /// What must be worked out again after that, with the conditions that read its results.
    pub redo: Vec<Redo>,
    /// Whether all rows will be asked for, so that many may be locked at once.
    pub batched: bool,
    /// The same, but for a LIMIT just above, which says how many it wants.
    pub may_take_runs: bool,
    /// If so, no row is read from the input before the last one has been dealt with.
    pub input_has_effects: bool,
    /// Whether a statement with a list of keys has no other part that reads.
    pub is_alone: bool,
    /// If the input is a list of primary keys, or is joined to one: how often locking them before reading has failed lately.
    #[serde(skip)]
    pub listed: Option<Doubt>,
    /// Whether the rows are for an UPDATE or a DELETE.
    pub is_for_writing: bool,
    /// The only row that the input can give, which need not be read first.
    #[serde(skip)]
    pub only_row: Option<OnlyRow>,
    /// What the UPDATE above will do to that row, if that can be said without seeing it.
    #[serde(skip)]
    pub forecast: Option<Arc<crate::plan::IncrementPlan>>,
}

/// A row that is named by a unique key.
#[derive(Clone, Debug)]
pub struct OnlyRow {
    /// `None` for the primary key.
    pub index: Option<usize>,
    pub key: Vec<Expr>,
    /// The conditions that read no row. If one fails, there is nothing to lock.
    pub preconditions: Vec<Expr>,
    /// The same, but with subqueries. They are in `recheck` too.
    pub one_time_filters: Vec<Expr>,
    /// Whether the statement reads no other.
    pub is_alone: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockTarget {
    pub of: TableSlots,
    pub mode: LockMode,
    pub wait: WaitPolicy,
}

/// Writes a row for each of its input, and leaves it in the table's slots for RETURNING.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Modify {
    pub of: TableSlots,
    pub layout: Arc<TableLayout>,
    pub action: Action,
    /// Whether nothing can tell if an INSERT makes many rows before it writes the first.
    pub may_read_ahead: bool,
    /// An INSERT's row may have to wait for a key, and the later rows must draw from sequences only after that.
    pub draws_in_turn: bool,
    pub policies: NewRowPolicies,
    pub aftermath: Option<Aftermath>,
}

impl Modify {
    /// Of its table's partitions, and of the table.
    pub fn layouts(&self) -> impl Iterator<Item = &TableLayout> {
        self.layout.leaves.values().chain([&self.layout]).map(|it| &**it)
    }

    /// The columns that it names when it updates.
    pub fn assigned(&self) -> Vec<u16> {
        self.action.parts().flat_map(Action::assignments).map(|it| it.0).collect()
    }
}

/// What RETURNING may ask of a write, beside the row that it leaves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Aftermath {
    /// The row as it was, as a record of this `shape`, unless it was inserted.
    pub old: Slot,
    pub shape: Arc<tidepool_types::RecordType>,
    pub old_partition: Slot,
    /// NULL if it was deleted.
    pub is_kept: Slot,
    pub action: Slot,
}

/// What row-level security asks of a new row before it is written. Each test reads the row in the
/// table's slots, and is true or fails.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NewRowPolicies {
    pub inserted: Option<Expr>,
    pub updated: Option<Expr>,
}

impl NewRowPolicies {
    pub fn is_empty(&self) -> bool {
        self.inserted.is_none() && self.updated.is_none()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// A value for every column.
    Insert {
        values: Vec<Expr>,
        conflict: Option<Conflict>,
    },
    Update(Vec<(u16, Expr)>),
    Delete,
    /// Its input is the source, outer-joined to the table's rows, which are not yet locked.
    Merge(Merge),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merge {
    pub on: Vec<Expr>,
    pub clauses: Vec<MergeClause>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeClause {
    pub matched: bool,
    pub conditions: Vec<Expr>,
    /// As in [`ConflictUpdate`].
    pub shared: Vec<(Slot, Expr)>,
    /// `None` for DO NOTHING.
    pub action: Option<Action>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conflict {
    /// The indexes whose collisions count. `None` is the primary key.
    pub arbiters: Vec<Option<usize>>,
    /// Whether the statement named them. If not, a partition's own indexes count too.
    pub is_inferred: bool,
    pub update: Option<ConflictUpdate>,
    #[serde(skip)]
    pub doubt: ConflictDoubt,
}

/// How many more runs must pass without each outcome, before one may count on the other.
#[derive(Clone, Debug, Default)]
pub struct ConflictDoubt {
    pub conflicts: Doubt,
    pub inserts: Doubt,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConflictUpdate {
    pub excluded: TableSlots,
    /// The subqueries that set several columns, which are computed once, before the assignments.
    pub shared: Vec<(Slot, Expr)>,
    pub assignments: Vec<(u16, Expr)>,
    pub condition: Vec<Expr>,
}

impl Action {
    /// Itself, or those of a MERGE's clauses.
    pub fn parts(&self) -> impl Iterator<Item = &Action> {
        let (own, clauses) = match self {
            Action::Merge(merge) => (None, &merge.clauses[..]),
            only => (Some(only), &[][..]),
        };
        own.into_iter().chain(clauses.iter().flat_map(|clause| &clause.action))
    }

    pub fn assignments(&self) -> &[(u16, Expr)] {
        match self {
            Action::Insert { conflict: Some(Conflict { update: Some(update), .. }), .. } => {
                &update.assignments
            }
            Action::Update(assignments) => assignments,
            _ => &[],
        }
    }
}
