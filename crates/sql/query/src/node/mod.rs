//! The tree of operators that a statement becomes.
//!
//! The binder builds a tree that is correct as it stands: whole tables, nested loops. The planner
//! rewrites it into a cheaper tree of the same type. Rows don't flow between operators: each
//! leaves its current row in its [`Slot`]s, where any later expression can read it. So a
//! correlated subquery, a LATERAL item and the inner side of an index join all work alike.

mod grouping;
mod parallel;
mod scan;
mod visit;
mod write;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_catalog::{Sequence, Table, VirtualTable};
use tidepool_types::{Comparison, Text, Type};

pub use self::grouping::*;
pub use self::parallel::*;
pub use self::scan::*;
pub use self::write::*;
use crate::expr::{Expr, Operation, Slot, Slots};
use crate::parse::with_room;

/// A whole statement, ready to run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Program {
    pub root: Node,
    pub outputs: Vec<Slot>,
    pub subqueries: Vec<Subquery>,
    pub ctes: Vec<Cte>,
    /// Whether it calls any function of the catalog, which may read and write anything.
    pub calls_functions: bool,
    /// See [`crate::Plan::hides_rows`].
    pub hides_rows: bool,
    /// Whether it takes its snapshot as it starts, and not at its first read: see `plan/moment.rs`.
    pub takes_snapshot_first: bool,
    /// Whether it may go on to read at its snapshot after a wait, and so must have that by then.
    pub needs_snapshot_to_wait: bool,
    /// If it has several parts, how many of them may lock rows with no snapshot.
    pub locking_parts: usize,
    /// Whether it scans for any row other than those that it locks by their keys.
    pub reads_without_locking: bool,
    /// Whether it may read a table after it has given a row.
    pub reads_between_rows: bool,
    /// Whether it may want fewer rows of a lock than that lock's own LIMIT allows.
    pub may_abandon_locking: bool,
    /// Whether a foreign key that holds in its midst may not at its end: see `plan/early_checks.rs`.
    pub may_outdate_checks: bool,
    /// The tables of which it may read any row at its snapshot.
    pub scanned_trees: Vec<tidepool_base::TreeId>,
    /// Those whose rows it locks with NOWAIT or SKIP LOCKED.
    pub tried_trees: Vec<(tidepool_base::TreeId, tidepool_txn::WaitPolicy)>,
    /// The partitioned tables that it reads, at every level, as they were when it was bound.
    pub partitioned: Vec<Arc<Table>>,
    /// The scans whose partitions are chosen by its parameters, and so are not among the plan's table locks.
    pub parameterized_scans: Vec<PartitionScan>,
    /// Checked before any worker starts.
    #[serde(skip)]
    pub unfit_partitions: Vec<crate::plan::UnfitPartitions>,
    /// If it looks only for keys that it may be about to insert.
    #[serde(skip)]
    pub guarded: Option<crate::plan::Guarded>,
    /// Those of them that may be increments.
    #[serde(skip)]
    pub increment_parts: Vec<crate::plan::IncrementPart>,
    /// A name for each slot.
    pub labels: Vec<Text>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Subquery {
    pub form: SubqueryForm,
    pub node: Node,
    pub outputs: Vec<Slot>,
    /// If not, it runs at most once.
    pub correlated: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cte {
    pub name: Text,
    pub node: Node,
    pub outputs: Vec<Slot>,
    pub readers: usize,
    pub may_inline: bool,
    /// If not, it runs at most once.
    pub correlated: bool,
    pub writes: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    /// Whether it takes an advisory lock for each row, and may ask for many at once.
    pub locks_ahead: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Estimate {
    pub rows: f64,
    pub cost: f64,
    /// Whether the rows come in the order that the planner asked for.
    pub ordered: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    /// Starts afresh those of these CTEs that read an outer row.
    With {
        ids: Vec<usize>,
        is_volatile: bool,
    },
    Exchange(Box<Exchange>),
    /// Its input's rows in the first worker, and none in the others.
    Solo,
    /// Its input comes in this order by itself, but would not from workers. The planner removes it.
    Presorted(Vec<SortKey>),
    Lock(Box<Lock>),
    Modify(Box<Modify>),
    /// The first `count` rows of the first input that makes them within its allowance of page operations. The last has no limit.
    /// This and the next two are never sent to a worker, and so come last.
    #[serde(skip)]
    Fallback {
        count: Expr,
        allowances: Vec<u64>,
    },
    #[serde(skip)]
    Computed {
        source: Computed,
        outputs: Vec<Slot>,
    },
    #[serde(skip)]
    Gather(Arc<Gather>),
}

#[derive(Clone, Debug)]
pub enum Computed {
    /// With the author of the confined code that reads it.
    Virtual(Arc<VirtualTable>, Option<tidepool_catalog::ObjectId>),
    Sequence(Arc<Sequence>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    pub method: JoinMethod,
    pub conditions: Vec<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have none.
    Anti,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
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

    pub fn trees(&self) -> impl Iterator<Item = &Node> {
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

    /// Whether it is of IN, ANY or ALL, and must lock no row after the one that decides. PostgreSQL reads on only if it can hash the rows.
    pub fn stops_early(&self) -> bool {
        let mut locks = false;
        self.node.for_each(&mut |node| locks |= matches!(node.kind, Kind::Lock(_)));
        locks
            && matches!(self.form, SubqueryForm::In | SubqueryForm::Quantified { .. })
            && (self.correlated || !self.is_membership())
    }
}

impl Node {
    /// The node that reads the first rows when this one is run.
    pub fn first_source(&self) -> &Node {
        let first = self.inputs.first().filter(|_| {
            !matches!(self.kind, Kind::Repeated(_) | Kind::Partitions(_) | Kind::Exchange(_))
        });
        first.map_or(self, Node::first_source)
    }

    /// The scan that `slot` has its values from, and its own slot for them. Only if leaving out that
    /// scan's rows with some value does no more than leave out this node's rows with it.
    pub fn scan_behind(&self, slot: Slot) -> Option<(&Node, Slot)> {
        match &self.kind {
            Kind::Scan(scan) => scan.of.columns().contains(&slot.0).then_some((self, slot)),
            Kind::Partitions(scan) => scan.of.columns().contains(&slot.0).then_some((self, slot)),
            Kind::Filter(_) | Kind::Exchange(_) | Kind::Solo => self.inputs[0].scan_behind(slot),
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
            volatile |= matches!(
                node.kind,
                Kind::Lock(_) | Kind::Modify(_) | Kind::With { is_volatile: true, .. }
            );
            node.kind.each_expr(&mut |expr| volatile |= expr.is_volatile());
        });
        volatile
    }

    /// See [`Expr::must_run`].
    pub fn must_run(&self) -> bool {
        let mut must = false;
        self.for_each(&mut |node| {
            must |= matches!(node.kind, Kind::With { is_volatile: true, .. });
            node.kind.each_expr(&mut |expr| must |= expr.must_run());
        });
        must
    }
}
