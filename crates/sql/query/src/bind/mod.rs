//! The binder: resolves names and types, checks privileges, and builds a [`Node`] tree.
//!
//! It works in PostgreSQL's order, since that decides which of two errors a statement gets and
//! what type a parameter has.

mod authors;
mod call;
mod coerce;
mod collation;
mod derived;
mod domain;
mod doubtful;
mod from;
mod group;
mod inline;
mod instead;
pub mod meaning;
mod merge;
mod modify;
mod once;
mod operator;
mod overloads;
mod partitions;
mod readers;
mod repeats;
mod replica_identity;
mod returning;
mod sample;
mod scalar;
mod scope;
mod security;
mod select;
mod sets;
mod spelling;
mod subquery;
mod subscript;
pub mod syntax;
mod table;
mod target;
mod uses;
mod window;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use pg_query::NodeEnum;
use tidepool_base::planted;
pub use tidepool_catalog::row_type;
use tidepool_catalog::{Catalog, ObjectId, Privileges, SearchPath};
use tidepool_txn::TableLock;
use tidepool_types::{Result, Text, Type, Value, bail};

pub use self::authors::{Confinement, confined_role, sealed};
pub use self::call::is_built_in;
pub use self::coerce::{resolve_declared_type, resolve_type, row_type_of};
pub use self::collation::Derivation;
pub(crate) use self::modify::{all_arbiters, refuse_deferrable};
pub use self::scope::Clause;
use self::scope::{Column, Level};
pub use self::uses::{Reach, RelationUse};
use crate::expr::{Expr, Slot, Slots};
use crate::node::{Cte, Node, Program, Subquery};
use crate::parse::{too_deep, with_room};
use crate::{Command, Environment, Variables};

/// Views and defaults can nest more deeply than the text of any one statement.
const MAX_DEPTH: usize = 1500;
/// Bounds what views that each name the last one twice can expand to.
const MAX_SLOTS: usize = 100_000;
/// The same for domains and defaults, which make no slots. In parts of expressions and queries.
const MAX_PARTS: usize = 1_000_000;

pub struct Binder<'a> {
    environment: &'a Environment,
    catalog: &'a Catalog,
    /// Inside a view, its owner.
    role: ObjectId,
    /// Inside code that is confined. See `authors.rs`.
    author: Option<ObjectId>,
    /// The query is a materialized view's.
    is_filling: bool,
    /// It binds an expression of a table's definition.
    is_stored: bool,
    /// Inside a view that is a `security_barrier`.
    guards_scans: bool,
    parameters: Vec<Type>,
    /// Whether `$n` beyond those given is an error, and not one more parameter.
    has_fixed_parameters: bool,
    /// The parameters that have been given the type of their first use.
    inferred: Vec<usize>,
    /// Those whose first use was for a domain, with its base type.
    inferred_bases: BTreeMap<usize, Type>,
    variables: Option<&'a dyn Variables>,
    /// The queries around what is being bound, outermost first.
    levels: Vec<Level>,
    /// Text from the catalog, such as a view's, can't see the levels below this one.
    barrier: Option<usize>,
    /// Inside stored SQL, the only objects that its calls may resolve to.
    stored_uses: Option<Vec<ObjectId>>,
    stored_path: SearchPath,
    /// Inside a view, how many columns it sees of each relation.
    widths: Vec<(ObjectId, u16)>,
    depth: usize,
    /// How many parts have been bound, also by the binders that work for this one.
    parts: Rc<Cell<usize>>,
    labels: Vec<Text>,
    /// For each slot, the level whose FROM shows it.
    slot_levels: Vec<usize>,
    subqueries: Vec<Subquery>,
    ctes: Vec<Cte>,
    partitioned: Vec<std::sync::Arc<tidepool_catalog::Table>>,
    unfit_partitions: Vec<crate::plan::UnfitPartitions>,
    /// See [`crate::plan::disguise`].
    disguised: Vec<Expr>,
    /// Counts the columns and casts of domains so far.
    domain_uses: usize,
    /// That of the cast, call, column or subquery that has just been bound.
    last_domain: Option<ObjectId>,
    /// The expressions that are of a domain, by the addresses of their syntax.
    domains_by_node: BTreeMap<*const NodeEnum, ObjectId>,
    /// The next SELECT is that of an EXISTS.
    is_for_exists: bool,
    /// That of the parts bound so far of the expression that is being bound.
    collation: Derivation,
    /// The places of the calls of `min` and `max` being bound that were given sort keys.
    extremes_of_keys: Vec<i32>,
    /// Likewise for aggregates with DISTINCT, each with what its values are sorted by.
    distinct_keys: Vec<(i32, Vec<Expr>)>,
    /// The slots of columns that the role may not read, with their tables.
    unreadable: Vec<(Slot, ObjectId)>,
    /// The slots of the columns that the text names for their values.
    named: Slots,
    tables_read: Vec<crate::node::TableSlots>,
    /// Those of the columns of which it sets only an element or a field.
    partly_set: Vec<Slot>,
    /// The tables whose policies are being bound.
    guarding: Vec<ObjectId>,
    /// The operator that is being bound, if the text has one there.
    written: Option<operator::Written>,
    /// Whether a call has been made into its answer, which PostgreSQL calls only stable.
    has_folded_call: bool,
    /// How many more calls within each other may be replaced by their bodies.
    inlining: usize,
    inlined: Option<Rc<inline::Inlined>>,
    bodies: inline::Bodies,
    needs: Needs,
    /// What has been found so far, if that is what this binding is for.
    meaning: Option<Box<meaning::Meaning>>,
}

/// What a statement relies on.
#[derive(Clone, Debug, Default)]
pub struct Needs {
    pub table_locks: Vec<TableLock>,
    pub resolution: Resolution,
    pub columns: Vec<(ObjectId, u16)>,
    pub uses: Vec<RelationUse>,
    pub writes: bool,
    /// Whether a policy or a barrier keeps some of the rows that it reads from its role.
    pub hides_rows: bool,
    /// Whether it writes to, or locks rows of, a table that is not temporary.
    pub writes_lasting: bool,
    /// Whether a parameter has the type of its first use in another place too. A literal that stood
    /// for it would be read anew there.
    pub reuses_inferred_type: bool,
    /// Of an aggregate or a window. It is one with what is spelled alike, which two parameters are not.
    pub has_volatile_key: bool,
}

/// What a statement's own names and literals came to, for a definition that will keep its text.
#[derive(Clone, Debug, Default)]
pub struct Resolution {
    /// The relations, functions and types that it names.
    pub dependencies: Vec<ObjectId>,
    pub calls: Vec<ResolvedCall>,
    /// The primary keys that let it show columns which it does not group by, and the keys that ON CONFLICT names.
    pub keys: Vec<ObjectId>,
    /// The literals whose meaning depends on the connection or the moment, such as `'now'` or
    /// the name of a table, with their types.
    pub unsettled: Vec<(Value, Type)>,
}

/// A call of something that is not built in.
#[derive(Clone, Debug)]
pub struct ResolvedCall {
    /// Where its name starts in the text.
    pub location: i32,
    /// A function, an extension, or a type whose name serves as a cast.
    pub object: ObjectId,
    pub casts: Vec<ArgumentCasts>,
}

/// What a call has done to an argument.
#[derive(Clone, Debug)]
pub struct ArgumentCasts {
    pub to_type: Option<Type>,
    /// The parameter's type, if that is no domain and is the base of the argument's.
    pub to_base: Option<Type>,
    pub to_domain: Option<ObjectId>,
    /// A written cast for the sake of a domain could do more than the call does.
    pub may_differ: bool,
    /// It is one of those that the call gathers into a VARIADIC array.
    pub is_gathered: bool,
}

#[derive(Clone, Debug)]
pub struct Typed {
    pub expr: Expr,
    pub data_type: Type,
    pub collation: Derivation,
}

/// Each column is a slot, except that a literal or a parameter whose type is still unknown is
/// left as it is, for the consumer to give it one.
pub struct Query {
    pub node: Node,
    pub columns: Vec<Column>,
}

impl Expr {
    fn typed(self, data_type: Type) -> Typed {
        Typed { expr: self, data_type, collation: Derivation::Default }
    }
}

impl<'a> Binder<'a> {
    pub fn new(
        environment: &'a Environment,
        parameters: &[Type],
        variables: Option<&'a dyn Variables>,
    ) -> Binder<'a> {
        Binder {
            environment,
            catalog: &environment.viewer.catalog,
            role: environment.viewer.role,
            author: Some(environment.viewer.role).filter(|&role| {
                environment.confinement == Confinement::Everything
                    && !environment.viewer.catalog.is_superuser(role)
            }),
            is_filling: false,
            is_stored: false,
            guards_scans: false,
            parameters: parameters.to_vec(),
            has_fixed_parameters: false,
            variables,
            levels: Vec::new(),
            barrier: None,
            stored_uses: variables.and_then(|it| it.stored_uses()).map(<[_]>::to_vec),
            stored_path: SearchPath::stored(),
            widths: Vec::new(),
            depth: 0,
            parts: Rc::default(),
            labels: Vec::new(),
            slot_levels: Vec::new(),
            subqueries: Vec::new(),
            ctes: Vec::new(),
            partitioned: Vec::new(),
            unfit_partitions: Vec::new(),
            disguised: Vec::new(),
            inferred: Vec::new(),
            inferred_bases: BTreeMap::new(),
            domain_uses: 0,
            last_domain: None,
            domains_by_node: BTreeMap::new(),
            is_for_exists: false,
            collation: Derivation::Default,
            extremes_of_keys: Vec::new(),
            distinct_keys: Vec::new(),
            unreadable: Vec::new(),
            named: Slots::new(),
            tables_read: Vec::new(),
            partly_set: Vec::new(),
            guarding: Vec::new(),
            needs: Needs::default(),
            written: None,
            has_folded_call: false,
            inlining: 0,
            inlined: None,
            bodies: inline::Bodies::default(),
            meaning: None,
        }
    }

    pub fn with_fixed_parameters(self) -> Binder<'a> {
        Binder { has_fixed_parameters: !planted!(execute_takes_parameters), ..self }
    }

    /// For a statement that is bound to be run. See `inline.rs`.
    pub fn with_inlining(self) -> Binder<'a> {
        Binder { inlining: inline::MAX_INLINED_DEPTH, ..self }
    }

    /// What it binds from now on is stored SQL.
    pub fn bind_as_stored(&mut self, uses: &[ObjectId]) {
        self.stored_uses = Some(uses.to_vec());
    }

    pub fn statement(&mut self, statement: &NodeEnum) -> Result<(Command, Query)> {
        let by_triggers = self.write_by_triggers(statement)?;
        Ok(match statement {
            NodeEnum::SelectStmt(select) => (Command::Select, self.query(select, None)?),
            NodeEnum::InsertStmt(insert) => {
                (Command::Insert, by_triggers.map_or_else(|| self.insert(insert), Ok)?)
            }
            NodeEnum::UpdateStmt(update) => {
                (Command::Update, by_triggers.map_or_else(|| self.update(update), Ok)?)
            }
            NodeEnum::DeleteStmt(delete) => {
                (Command::Delete, by_triggers.map_or_else(|| self.delete(delete), Ok)?)
            }
            NodeEnum::MergeStmt(merge) => (Command::Merge, self.merge(merge)?),
            other => return Err(syntax::unsupported(other)),
        })
    }

    pub fn standalone(&mut self, node: &NodeEnum, clause: Clause) -> Result<Typed> {
        self.in_level(|binder| binder.in_clause(clause, |binder| binder.expression(node)))
    }

    /// Gives each column a type and a slot, and returns the slots.
    pub fn finish_columns(&mut self, query: &mut Query) -> Result<Vec<Slot>> {
        let mut computed = Vec::new();
        let mut slots = Vec::with_capacity(query.columns.len());
        for column in &mut query.columns {
            let slot = match column.value.expr.as_slot() {
                Some(slot) => slot,
                None => {
                    column.value = self.settle_type(column.value.clone())?;
                    self.compute(column, &mut computed)
                }
            };
            slots.push(slot);
        }
        query.node = std::mem::take(&mut query.node).projected(computed);
        Ok(slots)
    }

    pub fn finish(mut self, root: Node, outputs: Vec<Slot>) -> Result<(Program, Vec<Type>, Needs)> {
        let unknown = self.parameters.iter().position(|each| *each == Type::Unknown);
        if let (Some(index), None) = (unknown, self.variables) {
            let number = index + 1;
            bail!(INDETERMINATE_DATATYPE, "could not determine data type of parameter ${number}");
        }
        self.note_columns_read();
        self.needs.columns.sort_unstable();
        self.needs.columns.dedup();
        let Binder {
            subqueries,
            ctes,
            labels,
            partitioned,
            mut unfit_partitions,
            disguised,
            bodies,
            ..
        } = self;
        let mut program =
            Program { root, outputs, subqueries, ctes, labels, partitioned, ..Program::default() };
        unfit_partitions.iter_mut().for_each(|it| it.complete(&program, &disguised));
        program.unfit_partitions = unfit_partitions;
        program
            .for_each_mut(&mut |node| node.kind.each_expr_mut(&mut |it| bodies.replace_calls(it)));
        Ok((program, self.parameters, self.needs))
    }

    pub fn new_slot(&mut self, label: &str) -> Slot {
        self.labels.push(label.into());
        self.slot_levels.push(self.levels.len().saturating_sub(1));
        Slot(self.labels.len() - 1)
    }

    /// Moves a column's expression into a projection, and leaves its slot in its place.
    fn compute(&mut self, column: &mut Column, projection: &mut Vec<(Slot, Expr)>) -> Slot {
        let slot = self.new_slot(&column.name);
        projection.push((slot, std::mem::replace(&mut column.value.expr, Expr::Slot(slot))));
        slot
    }

    /// A binder whose slots start at zero, and which shares this one's limits.
    fn inner(&self) -> Binder<'a> {
        let fresh = Binder {
            author: self.author,
            is_filling: self.is_filling,
            ..Binder::new(self.environment, &[], None)
        };
        if planted!(stored_expression_starts_at_depth_zero) {
            return fresh;
        }
        Binder { depth: self.depth, parts: self.parts.clone(), ..fresh }
    }

    /// Every cycle of recursion passes through here.
    fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let parts = self.parts.replace(self.parts.get() + 1);
        if self.depth == MAX_DEPTH || self.labels.len() > MAX_SLOTS || parts > MAX_PARTS {
            return Err(too_deep());
        }
        if !planted!(stored_expression_starts_at_depth_zero) {
            tidepool_types::check_interrupt()?;
        }
        self.depth += 1;
        let bound = with_room(|| bind(self));
        self.depth -= 1;
        bound
    }

    /// Binds text from the catalog, which sees neither the statement's names nor its variables. It reads with
    /// `role`'s privileges. It needs no `owner` only if it is built in, or is confined in another way.
    fn behind_barrier<T>(
        &mut self,
        role: ObjectId,
        owner: Option<ObjectId>,
        uses: &[ObjectId],
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let barrier = self.barrier.replace(self.levels.len());
        let role = std::mem::replace(&mut self.role, role);
        let author = self.author;
        self.author = self.author_within(owner);
        let uses = self.stored_uses.replace(uses.to_vec());
        let bound = bind(self);
        (self.barrier, self.role, self.author, self.stored_uses) = (barrier, role, author, uses);
        // Its positions are not in the statement's text.
        bound.map_err(|mut error| {
            error.position = None;
            error
        })
    }

    fn require(&self, object: ObjectId, privileges: Privileges) -> Result<()> {
        self.catalog.require(self.role, object, privileges)
    }

    /// Stored SQL names all that is not built in with its schema, and so needs no reader's path.
    fn path(&self) -> &SearchPath {
        if self.stored_uses.is_some() { &self.stored_path } else { &self.environment.viewer.path }
    }

    fn depend_on(&mut self, object: ObjectId) {
        if self.barrier.is_none() && !self.needs.resolution.dependencies.contains(&object) {
            self.needs.resolution.dependencies.push(object);
        }
    }

    fn enter(&mut self, table_lock: TableLock) {
        if !self.needs.table_locks.contains(&table_lock) {
            self.needs.table_locks.push(table_lock);
        }
    }

    /// Enters a narrower lock of a table before its own. A statement that waits there then holds nothing
    /// of the table, and whoever it waits for can go on to close all of it.
    fn enter_first(&mut self, table: ObjectId, table_lock: TableLock) {
        let all = &mut self.needs.table_locks;
        if !all.contains(&table_lock) {
            all.insert(
                all.iter().position(|it| *it == table.table_lock()).unwrap_or(all.len()),
                table_lock,
            );
        }
    }
}
