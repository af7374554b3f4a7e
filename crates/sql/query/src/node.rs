//! The tree of operators that a statement becomes.
//!
//! The binder builds a tree that is correct as it stands: whole tables, nested loops. The planner
//! rewrites it into a cheaper tree of the same type. Rows don't flow between operators: each
//! leaves its current row in its [`Slot`]s, where any later expression can read it. So a
//! correlated subquery, a LATERAL item and the inner side of an index join all work alike.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_catalog::{Index, ObjectId, Sequence, Table, VirtualTable};
use tidepool_txn::{Doubt, LockMode, WaitPolicy};
use tidepool_types::{Comparison, Function, KeyOrder, Text, Type};

use crate::expr::{Expr, Operation, Slot, Slots};
use crate::parse::with_room;
use crate::partitions::{KeyTest, Partitions};
use crate::redo::Redo;
use crate::write::{IndexShape, TableLayout};

/// A whole statement, ready to run.
#[derive(Clone, Debug, Default)]
pub struct Program {
    pub root: Node,
    pub outputs: Vec<Slot>,
    pub subqueries: Vec<Subquery>,
    pub ctes: Vec<Cte>,
    /// Whether it calls any function of the catalog, which may read and write anything.
    pub calls_functions: bool,
    /// Whether it takes its snapshot as it starts, and not at its first read: see `plan/moment.rs`.
    pub takes_snapshot_first: bool,
    /// Whether it may go on to read at its snapshot after a wait, and so must have that by then.
    pub needs_snapshot_to_wait: bool,
    /// Whether it scans for any row other than those that it locks by their keys.
    pub reads_without_locking: bool,
    /// Whether it may want fewer rows of a lock than that lock's own LIMIT allows.
    pub may_abandon_locking: bool,
    /// The tables of which it may read any row at its snapshot.
    pub scanned_trees: Vec<tidepool_base::TreeId>,
    /// The partitioned tables that it reads, at every level, as they were when it was bound.
    pub partitioned: Vec<Arc<Table>>,
    /// A name for each slot.
    pub labels: Vec<Text>,
}

#[derive(Clone, Debug, Default)]
pub struct Subquery {
    pub form: SubqueryForm,
    pub node: Node,
    pub outputs: Vec<Slot>,
    /// If not, it runs at most once.
    pub correlated: bool,
}

#[derive(Clone, Debug, Default)]
pub enum SubqueryForm {
    #[default]
    Exists,
    Scalar,
    Array,
    /// `value IN (...)`, where `=` is the values' own equality.
    In,
    /// ANY or ALL. The test reads the subquery's outputs, and the other side from `operands`.
    Quantified {
        operands: Vec<Slot>,
        test: Expr,
        all: bool,
    },
}

/// A query of a WITH clause. Its rows are made on demand, once, and kept for all its readers.
#[derive(Clone, Debug, Default)]
pub struct Cte {
    pub name: Text,
    pub node: Node,
    pub outputs: Vec<Slot>,
    pub readers: usize,
    pub may_inline: bool,
    pub writes: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Node {
    pub kind: Kind,
    pub inputs: Vec<Node>,
    /// The slots that it fills and that are read above it: what a sort or a hash table must keep.
    pub carried: Vec<Slot>,
    pub estimate: Estimate,
    /// What it runs anew for each row of its first input, and starts for many rows at once: a
    /// subquery, or else its second input. Each with about how many rows its first scan will read.
    pub read_ahead: Vec<(Option<usize>, usize)>,
    /// The subqueries that it runs for each such row, and that start with a [`Kind::Repeated`] scan of
    /// a large table.
    pub keys_ahead: Vec<usize>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    pub rows: f64,
    pub cost: f64,
    /// Whether the rows come in the order that the planner asked for.
    pub ordered: bool,
}

#[derive(Clone, Debug, Default)]
pub enum Kind {
    /// One row of no columns.
    #[default]
    Unit,
    Values {
        rows: Vec<Vec<Expr>>,
        outputs: Vec<Slot>,
    },
    Scan(Box<Scan>),
    /// What the planner makes of the scan of a partitioned table. Each input reads one partition.
    Partitions(Box<PartitionScan>),
    /// Its first input is a scan, and its second the same without the conditions on the outer row.
    Repeated(Repeated),
    Computed {
        source: Computed,
        outputs: Vec<Slot>,
    },
    /// Functions that return sets, side by side, the shorter ones padded with NULL.
    Functions {
        calls: Vec<SetCall>,
        ordinality: Option<Slot>,
    },
    /// `outer` is what the CTE's rows depend on.
    ReadCte {
        id: usize,
        outputs: Vec<Slot>,
        outer: Vec<Slot>,
    },
    Filter(Vec<Expr>),
    /// Keeps conditions that might give a value away from going below. The planner removes it.
    Barrier,
    /// Fills more slots. The input's stay readable.
    Project(Vec<(Slot, Expr)>),
    Join(Join),
    Aggregate(Aggregate),
    /// Its input is sorted by the partition, then the order.
    Window(Box<Window>),
    /// `keep` is an upper bound on how many rows will be read, as LIMIT and OFFSET.
    Sort {
        keys: Vec<SortKey>,
        keep: Vec<Expr>,
    },
    /// Passes on the first row that has each key. Its input is sorted by them.
    Distinct(Vec<Expr>),
    /// Rows that equal the last in all of `ties` pass too.
    Limit {
        count: Expr,
        offset: Expr,
        ties: Vec<Expr>,
    },
    /// Passes on the rows that have the first `count` values of the keys. Its input is sorted by them.
    FirstGroups {
        count: Expr,
        keys: Vec<Expr>,
    },
    /// The inputs of this and the next two all fill the same slots.
    Append,
    /// INTERSECT, or else EXCEPT.
    SetOperation {
        intersect: bool,
        all: bool,
        columns: Vec<Slot>,
    },
    /// Runs its second input again and again, on the last round's rows in the CTE `working`.
    /// `round` stands for those rows among the slots that a subquery depends on.
    Recursive {
        working: usize,
        round: Slot,
        all: bool,
        columns: Vec<Slot>,
    },
    /// Starts these CTEs afresh.
    With(Vec<usize>),
    Lock(Box<Lock>),
    Modify(Box<Modify>),
}

/// A table in a statement: a slot for each column, in order, then one for the row's key.
#[derive(Clone, Debug)]
pub struct TableSlots {
    pub table: Arc<Table>,
    pub first: Slot,
    /// If it has these, one more slot says which of them the row is in.
    pub partitions: Option<Arc<Partitions>>,
}

#[derive(Clone, Debug)]
pub struct PartitionScan {
    pub of: TableSlots,
    /// The partition that each input reads, in ascending order.
    pub leaves: Vec<ObjectId>,
    pub is_target: bool,
    pub tests: Vec<KeyTest>,
    /// What every input is sorted by, if they are to be merged.
    pub order: Vec<SortKey>,
    /// The place of each partition whose rows all come, in that order, after those of lower places.
    pub places: std::collections::BTreeMap<ObjectId, usize>,
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub of: TableSlots,
    /// Policies hide some of its rows, which the planner must then not look at either.
    pub is_guarded: bool,
    /// The statement changes the rows that this finds.
    pub is_target: bool,
    pub alias: Text,
    /// One for each of the table's indexes.
    pub indexes: Arc<[IndexShape]>,
    pub access: Access,
    /// The conditions, even most of those that `access` has used.
    pub filter: Vec<Expr>,
    /// The columns to decode, in order.
    pub columns: Vec<usize>,
    /// The statement reads one key and nothing else, so it needs no snapshot.
    pub alone: bool,
    /// The rows are the head of a queue: it locks them like this as it goes, and skips locked ones.
    pub takes: Option<LockMode>,
    /// Its rows will be locked without waiting. Reading each first waits for a writer that has been
    /// acknowledged, so an index's entry won't do.
    pub must_read_rows: bool,
}

/// The conditions of a scan that depend on the outer row.
#[derive(Clone, Debug, Default)]
pub struct Repeated {
    /// Equalities, as the table's side and the outer row's.
    pub keys: Vec<(Expr, Expr)>,
    pub conditions: Vec<Expr>,
}

/// Which keys to visit. The default is the whole table.
#[derive(Clone, Debug, Default)]
pub struct Access {
    /// `None` for the table's own tree.
    pub index: Option<usize>,
    /// For the first parts of the key.
    pub equal: Vec<KeyTerm>,
    /// For the next part.
    pub lower: Option<Bound>,
    pub upper: Option<Bound>,
    /// In place of bounds: a LIKE pattern, whose first letters the next part starts with.
    pub like: Option<Expr>,
    /// The next part is not NULL, as any bound implies too.
    pub not_null: bool,
    /// In place of all those: the keys of any of these, which have no index or direction of their own.
    pub choices: Vec<Access>,
    /// The choices have values from a sample of the rows, which the role may have no right to see.
    pub skips: bool,
    pub reverse: bool,
    /// For a scan of the whole table: what an inverted index may narrow it down to.
    pub searches: Vec<TermSearch>,
}

/// The condition `part operator value`, over a part of an inverted index.
#[derive(Clone, Debug)]
pub struct TermSearch {
    pub index: usize,
    pub part: usize,
    pub operator: &'static str,
    pub value: Expr,
}

/// A value, and whether the range includes it.
pub type Bound = (Expr, bool);

#[derive(Clone, Debug)]
pub enum KeyTerm {
    Value(Expr),
    Null,
    /// Each element of an array.
    AnyOf(Expr),
    /// A column of each row of an uncorrelated subquery that [is a set](Subquery::is_membership).
    AnyOfSubquery {
        id: usize,
        column: usize,
    },
}

#[derive(Clone, Debug)]
pub enum Computed {
    Virtual(Arc<VirtualTable>),
    Sequence(Arc<Sequence>),
}

#[derive(Clone, Debug)]
pub struct SetCall {
    pub call: Expr,
    pub returns_set: bool,
    /// PostgreSQL runs one in FROM to its end first, and asks one in a select list for each row.
    pub is_in_select_list: bool,
    /// Whether each result is a record, to be spread over the outputs.
    pub spreads: bool,
    /// The types of a column definition list, which nothing has promised that the records have.
    pub declared: Option<Vec<Type>>,
    pub outputs: Vec<Slot>,
}

#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinKind,
    pub method: JoinMethod,
    pub conditions: Vec<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
}

#[derive(Clone, Debug)]
pub enum JoinMethod {
    /// Runs the right side again for each left row.
    Nested,
    /// The right side is a scan of one unique key. Many left rows' keys are read at once.
    Lookup,
    /// Keeps the right side in memory, by these pairs of left and right keys.
    Hash {
        keys: Vec<(Expr, Expr)>,
        keeps_order: bool,
        /// It reads the right side first, and has the left side's scans drop what has no match there.
        filters_left: bool,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Aggregate {
    pub keys: Vec<(Slot, Expr)>,
    pub calls: Vec<AggregateCall>,
    /// The grouping sets, as positions in `keys`. A plain GROUP BY has one, of all keys.
    pub sets: Vec<Vec<usize>>,
    /// Each GROUPING(...), with the positions of its arguments in `keys`.
    pub groupings: Vec<(Slot, Vec<usize>)>,
    /// An operator above it fills its input's slots too. So the input must end before a group is given.
    pub shares_input_slots: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregateCall {
    pub output: Slot,
    pub function: Function,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
    pub distinct: bool,
    pub order: Vec<SortKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    pub expr: Expr,
    pub order: KeyOrder,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    pub output: Slot,
    pub function: WindowFunction,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
    pub frame: Frame,
}

#[derive(Clone, Debug, PartialEq)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Function),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: FrameEdge,
    pub end: FrameEdge,
    pub excludes_current: bool,
    pub excludes_peers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameEdge {
    Unbounded,
    Current,
    /// So many rows or groups away.
    Offset {
        offset: Expr,
        preceding: bool,
    },
    /// Where `key`, which is the window's order, reaches the current row's `boundary`.
    /// `is_valid` says whether the offset is at least zero.
    Value {
        is_valid: Expr,
        key: Expr,
        boundary: Expr,
    },
}

/// Locks the rows of some tables, and leaves their newest versions in the slots.
#[derive(Clone, Debug)]
pub struct Lock {
    pub targets: Vec<LockTarget>,
    /// What must still be true if a row has changed since the snapshot.
    pub recheck: Vec<Expr>,
    /// What must be worked out again after that, with the conditions that read its results.
    pub redo: Vec<Redo>,
    /// Whether all rows will be asked for, so that many may be locked at once.
    pub batched: bool,
    /// If so, no row is read from the input before the last one has been dealt with.
    pub input_has_effects: bool,
    /// If the input is a list of primary keys and the statement reads nothing else: how often locking
    /// them before reading has failed lately.
    pub listed: Option<Doubt>,
    /// Whether the rows are for an UPDATE or a DELETE.
    pub is_for_writing: bool,
    /// The only row that the input can give, which need not be read first.
    pub only_row: Option<OnlyRow>,
    /// What the UPDATE above will do to that row, if that can be said without seeing it.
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
    /// Whether the statement reads no other.
    pub is_alone: bool,
}

#[derive(Clone, Debug)]
pub struct LockTarget {
    pub of: TableSlots,
    pub mode: LockMode,
    pub wait: WaitPolicy,
}

/// Writes a row for each of its input, and leaves it in the table's slots for RETURNING.
#[derive(Clone, Debug)]
pub struct Modify {
    pub of: TableSlots,
    pub layout: Arc<TableLayout>,
    pub action: Action,
    /// Whether nothing can tell if an INSERT makes many rows before it writes the first.
    pub may_read_ahead: bool,
    pub policies: NewRowPolicies,
    pub aftermath: Option<Aftermath>,
}

/// What RETURNING may ask of a write, beside the row that it leaves.
#[derive(Clone, Debug)]
pub struct Aftermath {
    /// The row as it was, as a record of this `shape`, unless it was inserted.
    pub old: Slot,
    pub shape: Arc<tidepool_types::RecordType>,
    /// NULL if it was deleted.
    pub is_kept: Slot,
    pub action: Slot,
}

/// What row-level security asks of a new row before it is written. Each test reads the row in the
/// table's slots, and is true or fails.
#[derive(Clone, Debug, Default)]
pub struct NewRowPolicies {
    pub inserted: Option<Expr>,
    pub updated: Option<Expr>,
}

impl NewRowPolicies {
    pub fn is_empty(&self) -> bool {
        self.inserted.is_none() && self.updated.is_none()
    }
}

#[derive(Clone, Debug)]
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

#[derive(Clone, Debug)]
pub struct Merge {
    pub on: Vec<Expr>,
    pub clauses: Vec<MergeClause>,
}

#[derive(Clone, Debug)]
pub struct MergeClause {
    pub matched: bool,
    pub conditions: Vec<Expr>,
    /// As in [`ConflictUpdate`].
    pub shared: Vec<(Slot, Expr)>,
    /// `None` for DO NOTHING.
    pub action: Option<Action>,
}

#[derive(Clone, Debug)]
pub struct Conflict {
    /// The indexes whose collisions count. `None` is the primary key.
    pub arbiters: Vec<Option<usize>>,
    /// Whether the statement named them. If not, a partition's own indexes count too.
    pub is_inferred: bool,
    pub update: Option<ConflictUpdate>,
    /// How many more runs must pass without a conflict, before one may assume that it has none.
    pub doubt: Doubt,
}

#[derive(Clone, Debug)]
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

impl TableSlots {
    pub fn column(&self, position: impl Into<usize>) -> Slot {
        Slot(self.first.0 + position.into())
    }

    pub fn key(&self) -> Slot {
        self.column(self.table.columns.len())
    }

    pub fn columns(&self) -> std::ops::Range<usize> {
        self.first.0..self.key().0
    }

    pub fn partition(&self) -> Option<Slot> {
        self.partitions.as_ref().map(|_| Slot(self.key().0 + 1))
    }

    /// The slots that together tell where the row is stored.
    pub fn address(&self) -> impl Iterator<Item = Slot> + use<> {
        std::iter::once(self.key()).chain(self.partition())
    }

    /// The columns and the address.
    pub fn all(&self) -> impl Iterator<Item = Slot> + use<> {
        self.columns().map(Slot).chain(self.address())
    }

    pub fn contains(&self, slot: Slot) -> bool {
        (self.first..=self.partition().unwrap_or(self.key())).contains(&slot)
    }
}

impl Access {
    /// Whether it leaves out any keys but those of NULL.
    pub fn is_keyed(&self) -> bool {
        !self.equal.is_empty()
            || self.is_bounded()
            || !self.choices.is_empty()
            || !self.searches.is_empty()
    }

    /// Whether it gives a value that is not NULL for each of so many parts.
    pub fn names_whole_keys(&self, parts: usize) -> bool {
        match &self.choices[..] {
            [] => {
                parts > 0
                    && self.equal.len() == parts
                    && !self.equal.iter().any(|it| matches!(it, KeyTerm::Null))
            }
            choices => choices.iter().all(|choice| choice.names_whole_keys(parts)),
        }
    }

    pub fn has_subquery(&self) -> bool {
        self.equal.iter().any(|term| matches!(term, KeyTerm::AnyOfSubquery { .. }))
            || self.choices.iter().any(Access::has_subquery)
    }

    pub fn is_bounded(&self) -> bool {
        self.lower.is_some() || self.upper.is_some() || self.like.is_some()
    }
}

impl Scan {
    pub fn index(&self) -> Option<&Index> {
        self.access.index.map(|position| &self.of.table.indexes[position])
    }

    /// Whether it reads whole primary keys, and so needs no range.
    pub fn is_by_key(&self) -> bool {
        self.access.index.is_none() && self.reads_whole_keys()
    }

    /// The same, or whole keys of a unique index.
    pub fn reads_whole_keys(&self) -> bool {
        match self.index() {
            Some(index) => index.unique && self.access.names_whole_keys(index.parts.len()),
            None => self.access.names_whole_keys(self.of.table.key_columns().len()),
        }
    }

    /// Whether all its columns can be had from the entries of an index, without the rows.
    pub fn is_covered_by(&self, index: usize) -> bool {
        let table = &self.of.table;
        !self.must_read_rows
            && self.columns.iter().all(|&at| {
                let is_part = self.indexes[index].parts.contains(&Expr::Slot(self.of.column(at)));
                (is_part || table.key_columns().contains(&(at as u16)))
                    && table.columns[at].data_type.survives_key()
            })
    }

    /// The parts of the primary key, if it reads just one.
    pub fn only_key(&self) -> Option<Vec<&Expr>> {
        self.only_entry().filter(|_| self.is_by_key())
    }

    /// The parts of the primary key or of a unique index's key, if it reads just one.
    pub fn only_entry(&self) -> Option<Vec<&Expr>> {
        let parts = self.access.equal.iter().map(|term| match term {
            KeyTerm::Value(value) if value.is_plain() => Some(value),
            _ => None,
        });
        (self.reads_whole_keys() && self.access.choices.is_empty())
            .then(|| parts.collect())
            .flatten()
    }
}

impl Kind {
    pub fn over(self, inputs: impl Into<Vec<Node>>) -> Node {
        Node { kind: self, inputs: inputs.into(), ..Node::default() }
    }

    /// The slots that the operator itself fills.
    pub fn add_filled_to(&self, slots: &mut Slots) {
        match self {
            Kind::Values { outputs, .. }
            | Kind::Computed { outputs, .. }
            | Kind::ReadCte { outputs, .. } => slots.extend(outputs),
            Kind::Scan(scan) => slots.extend(scan.of.all()),
            Kind::Partitions(scan) => slots.extend(scan.of.all()),
            Kind::Functions { calls, ordinality } => {
                slots.extend(calls.iter().flat_map(|call| &call.outputs).chain(ordinality));
            }
            Kind::Project(columns) => slots.extend(columns.iter().map(|column| column.0)),
            Kind::Aggregate(Aggregate { keys, calls, groupings, .. }) => {
                slots.extend(keys.iter().map(|key| key.0));
                slots.extend(calls.iter().map(|call| call.output));
                slots.extend(groupings.iter().map(|grouping| grouping.0));
            }
            Kind::Window(window) => slots.extend(window.calls.iter().map(|call| call.output)),
            Kind::Recursive { round, .. } => _ = slots.insert(*round),
            Kind::Modify(modify) => {
                slots.extend(modify.of.all());
                slots
                    .extend(modify.aftermath.iter().flat_map(|it| [it.old, it.is_kept, it.action]));
                match &modify.action {
                    Action::Insert {
                        conflict: Some(Conflict { update: Some(update), .. }),
                        ..
                    } => {
                        slots.extend(update.excluded.all());
                        slots.extend(update.shared.iter().map(|it| it.0));
                    }
                    Action::Merge(merge) => {
                        slots.extend(merge.clauses.iter().flat_map(|it| &it.shared).map(|it| it.0));
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    /// The slots that the operator itself reads.
    pub fn add_read_to(&self, slots: &mut Slots) {
        self.each_expr(&mut |expr| expr.add_slots_to(slots));
        match self {
            Kind::ReadCte { outer: columns, .. }
            | Kind::SetOperation { columns, .. }
            | Kind::Recursive { columns, .. } => slots.extend(columns),
            Kind::Lock(lock) => {
                slots.extend(lock.targets.iter().flat_map(|target| target.of.address()));
                lock.redo.iter().for_each(|step| step.add_kept_to(slots));
            }
            Kind::Modify(modify) if matches!(modify.action, Action::Merge(_)) => {
                slots.extend(modify.of.address())
            }
            _ => {}
        }
    }
}

/// Defines a visit of every expression of an operator, by shared or by mutable reference.
macro_rules! each_expr {
    ($name:ident, $iter:ident $(, $mutable:tt)?) => {
        impl Action {
            fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Expr)) {
                match self {
                    Action::Insert { values, conflict } => {
                        values.$iter().for_each(&mut *visit);
                        if let Some(Conflict { update: Some(update), .. }) = conflict {
                            let ConflictUpdate { shared, assignments, condition, .. } = update;
                            shared.$iter().for_each(|(_, expr)| visit(expr));
                            let assigned = assignments.$iter().map(|(_, expr)| expr);
                            assigned.chain(condition).for_each(visit);
                        }
                    }
                    Action::Update(assignments) => {
                        assignments.$iter().for_each(|(_, expr)| visit(expr));
                    }
                    Action::Delete => {}
                    Action::Merge(Merge { on, clauses }) => {
                        on.$iter().for_each(&mut *visit);
                        for MergeClause { conditions, shared, action, .. } in clauses {
                            shared.$iter().for_each(|(_, expr)| visit(expr));
                            conditions.$iter().for_each(&mut *visit);
                            action.$iter().for_each(|action| action.$name(visit));
                        }
                    }
                }
            }
        }

        impl Access {
            pub fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Expr)) {
                let Access { equal, lower, upper, like, searches, choices, .. } = self;
                searches.$iter().for_each(|TermSearch { value, .. }| visit(value));
                for term in equal {
                    if let KeyTerm::Value(expr) | KeyTerm::AnyOf(expr) = term {
                        visit(expr);
                    }
                }
                lower.$iter().chain(upper).map(|(bound, _)| bound).chain(like).for_each(&mut *visit);
                choices.$iter().for_each(|choice| choice.$name(visit));
            }
        }

        impl Kind {
            pub fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Expr)) {
                match self {
                    Kind::Values { rows, .. } => rows.$iter().flatten().for_each(visit),
                    Kind::Filter(exprs) | Kind::Distinct(exprs) => exprs.$iter().for_each(visit),
                    Kind::Scan(scan) => {
                        let Scan { filter, access: Access { equal, lower, upper, like, searches, .. }, .. } =
                            &$($mutable)? **scan;
                        searches.$iter().for_each(|TermSearch { value, .. }| visit(value));
                        filter.$iter().chain(like).for_each(&mut *visit);
                        for term in equal {
                            if let KeyTerm::Value(expr) | KeyTerm::AnyOf(expr) = term {
                                visit(expr);
                            }
                        }
                        lower.$iter().chain(upper).for_each(|(bound, _)| visit(bound));
                        let Scan { filter, access, .. } = &$($mutable)? **scan;
                        filter.$iter().for_each(&mut *visit);
                        access.$name(visit);
                    }
                    Kind::Repeated(Repeated { keys, conditions }) => {
                        keys.$iter().flat_map(|(own, outer)| [own, outer]).chain(conditions).for_each(visit);
                    }
                    Kind::Partitions(scan) => {
                        let PartitionScan { tests, order, .. } = &$($mutable)? **scan;
                        tests.$iter().for_each(|KeyTest { value, .. }| visit(value));
                        order.$iter().for_each(|SortKey { expr, .. }| visit(expr));
                    }
                    Kind::Functions { calls, .. } => {
                        calls.$iter().for_each(|SetCall { call, .. }| visit(call));
                    }
                    Kind::Project(columns) => columns.$iter().for_each(|(_, expr)| visit(expr)),
                    Kind::Join(Join { method, conditions, .. }) => {
                        conditions.$iter().for_each(&mut *visit);
                        if let JoinMethod::Hash { keys, .. } = method {
                            keys.$iter().flat_map(|(left, right)| [left, right]).for_each(visit);
                        }
                    }
                    Kind::Aggregate(Aggregate { keys, calls, .. }) => {
                        keys.$iter().for_each(|(_, expr)| visit(expr));
                        for AggregateCall { arguments, filter, order, .. } in calls {
                            arguments.$iter().chain(filter).for_each(&mut *visit);
                            order.$iter().for_each(|SortKey { expr, .. }| visit(expr));
                        }
                    }
                    Kind::Window(window) => {
                        let Window { partition, order, calls } = &$($mutable)? **window;
                        partition.$iter().for_each(&mut *visit);
                        order.$iter().for_each(|SortKey { expr, .. }| visit(expr));
                        for WindowCall { arguments, filter, frame, .. } in calls {
                            arguments.$iter().chain(filter).for_each(&mut *visit);
                            let Frame { start, end, .. } = frame;
                            for edge in [start, end] {
                                match edge {
                                    FrameEdge::Offset { offset, .. } => visit(offset),
                                    FrameEdge::Value { is_valid, key, boundary } => {
                                        [is_valid, key, boundary].into_iter().for_each(&mut *visit);
                                    }
                                    FrameEdge::Unbounded | FrameEdge::Current => {}
                                }
                            }
                        }
                    }
                    Kind::Sort { keys, keep } => {
                        keys.$iter().map(|SortKey { expr, .. }| expr).chain(keep).for_each(visit);
                    }
                    Kind::Limit { count, offset, ties } => {
                        [count, offset].into_iter().chain(ties).for_each(visit);
                    }
                    Kind::FirstGroups { count, keys } => [count].into_iter().chain(keys).for_each(visit),
                    Kind::Lock(lock) => {
                        lock.recheck.$iter().for_each(&mut *visit);
                        Redo::$name(&$($mutable)? lock.redo, visit);
                    }
                    Kind::Modify(modify) => {
                        modify.action.$name(visit);
                        let NewRowPolicies { inserted, updated } = &$($mutable)? modify.policies;
                        inserted.$iter().chain(updated).for_each(visit);
                    }
                    Kind::Unit | Kind::Computed { .. } | Kind::ReadCte { .. } | Kind::Append => {}
                    Kind::SetOperation { .. } | Kind::Recursive { .. } | Kind::With(_) => {}
                    Kind::Barrier => {}
                }
            }
        }
    };
}

each_expr!(each_expr, iter);
each_expr!(each_expr_mut, iter_mut, mut);

impl Program {
    /// Visits every node of the statement, its subqueries and its CTEs.
    pub fn for_each<'n>(&'n self, visit: &mut impl FnMut(&'n Node)) {
        self.trees().for_each(|tree| tree.for_each(visit));
    }

    pub fn for_each_mut(&mut self, visit: &mut impl FnMut(&mut Node)) {
        let subqueries = self.subqueries.iter_mut().map(|it| &mut it.node);
        let trees = subqueries.chain(self.ctes.iter_mut().map(|it| &mut it.node));
        trees.chain([&mut self.root]).for_each(|tree| tree.for_each_mut(visit));
    }

    /// As if each subquery ran once.
    pub fn cost(&self) -> f64 {
        self.trees().map(|tree| tree.estimate.cost).sum()
    }

    fn trees(&self) -> impl Iterator<Item = &Node> {
        let subqueries = self.subqueries.iter().map(|it| &it.node);
        subqueries.chain(self.ctes.iter().map(|it| &it.node)).chain([&self.root])
    }
}

impl Subquery {
    /// Whether it is true just if its first arguments are one of its rows, as with IN.
    pub fn is_membership(&self) -> bool {
        let SubqueryForm::Quantified { operands, test, all: false } = &self.form else {
            return matches!(self.form, SubqueryForm::In);
        };
        let equal = |(operand, output): (&Slot, &Slot)| {
            Operation::Compare(Comparison::Equal).of([Expr::Slot(*operand), Expr::Slot(*output)])
        };
        operands.len() == self.outputs.len()
            && test
                .clone()
                .into_conjuncts()
                .into_iter()
                .eq(operands.iter().zip(&self.outputs).map(equal))
    }
}

impl Node {
    /// The node that reads the first rows when this one is run.
    pub fn first_source(&self) -> &Node {
        let first = self
            .inputs
            .first()
            .filter(|_| !matches!(self.kind, Kind::Repeated(_) | Kind::Partitions(_)));
        first.map_or(self, Node::first_source)
    }

    /// The scan that `slot` has its values from, and its own slot for them. Only if leaving out that
    /// scan's rows with some value does no more than leave out this node's rows with it.
    pub fn scan_behind(&self, slot: Slot) -> Option<(&Node, Slot)> {
        match &self.kind {
            Kind::Scan(scan) => scan.of.columns().contains(&slot.0).then_some((self, slot)),
            Kind::Partitions(scan) => scan.of.columns().contains(&slot.0).then_some((self, slot)),
            Kind::Filter(_) => self.inputs[0].scan_behind(slot),
            Kind::Project(columns) => match columns.iter().find(|column| column.0 == slot) {
                Some((_, source)) => self.inputs[0].scan_behind(source.as_slot()?),
                None => self.inputs[0].scan_behind(slot),
            },
            Kind::Join(Join { kind: JoinKind::Inner, method: JoinMethod::Hash { .. }, .. }) => {
                self.inputs.iter().find_map(|input| with_room(|| input.scan_behind(slot)))
            }
            Kind::Join(join) if join.kind != JoinKind::Full => self.inputs[0].scan_behind(slot),
            _ => None,
        }
    }

    pub fn filtered(self, conditions: Vec<Expr>) -> Node {
        if conditions.is_empty() { self } else { Kind::Filter(conditions).over([self]) }
    }

    pub fn projected(self, columns: Vec<(Slot, Expr)>) -> Node {
        if columns.is_empty() { self } else { Kind::Project(columns).over([self]) }
    }

    pub fn sorted(self, keys: Vec<SortKey>) -> Node {
        if keys.is_empty() { self } else { Kind::Sort { keys, keep: Vec::new() }.over([self]) }
    }

    pub fn joined(self, kind: JoinKind, right: Node, conditions: Vec<Expr>) -> Node {
        Kind::Join(Join { kind, method: JoinMethod::Nested, conditions }).over([self, right])
    }

    /// Fails if its walks would take too long or too much stack. A flat list of CTEs or of windows
    /// makes a deep tree, so the bound on a statement's nesting is not enough.
    pub fn check_depth(&self) -> tidepool_types::Result<()> {
        const MAX_DEPTH: usize = 2000;
        let mut level = vec![self];
        for _ in 0..MAX_DEPTH {
            level = level.iter().flat_map(|node| &node.inputs).collect();
            if level.is_empty() {
                return Ok(());
            }
        }
        Err(crate::parse::too_deep())
    }

    /// Visits this node and all below it, but not their subqueries.
    pub fn for_each<'n>(&'n self, visit: &mut impl FnMut(&'n Node)) {
        visit(self);
        self.inputs.iter().for_each(|input| input.for_each(visit));
    }

    pub fn for_each_mut(&mut self, visit: &mut impl FnMut(&mut Node)) {
        self.inputs.iter_mut().for_each(|input| input.for_each_mut(visit));
        visit(self);
    }

    /// The slots that it or any node below it fills.
    pub fn filled(&self) -> Slots {
        let mut slots = Slots::new();
        self.for_each(&mut |node| node.kind.add_filled_to(&mut slots));
        slots
    }

    /// The slots that it reads and something outside it must fill.
    pub fn outer_slots(&self) -> Slots {
        let mut read = Slots::new();
        self.for_each(&mut |node| node.kind.add_read_to(&mut read));
        &read - &self.filled()
    }

    /// Whether running it again might give other rows, or have effects.
    pub fn is_volatile(&self) -> bool {
        let mut volatile = false;
        self.for_each(&mut |node| {
            volatile |= matches!(node.kind, Kind::Lock(_) | Kind::Modify(_));
            node.kind.each_expr(&mut |expr| volatile |= expr.is_volatile());
        });
        volatile
    }
}
