//! A routine as it is run: a flat list of instructions over a frame of variables.
//!
//! Branches and loops are jumps, so running one needs no recursion and no allocation. The SQL in
//! an instruction is parsed when the routine is compiled and bound when it is first reached, as in
//! PostgreSQL, since an earlier statement may create the table that it names.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::ObjectId;
use tidepool_query::ast::FetchDirection;
use tidepool_query::{Expression, NodeEnum};
use tidepool_types::{Result, SqlState, Type, bail};

use crate::rows::Scroll;
use crate::statement::{Basis, Parsed};
use crate::{Prepared, Severity};

/// A variable's place in the frame. Parameters come first, so that `$1` is slot 0.
pub(super) type Slot = usize;
/// An instruction's place in the list.
pub(super) type Address = usize;
/// The innermost of the [`Name`]s that are in scope.
pub(super) type Namespace = Option<usize>;

/// A routine's [`Routine::identity`], and a number within it.
pub(super) type FragmentId = (u64, usize);

pub(crate) struct Routine {
    /// Of one in PL/pgSQL. It stays the same if the same body is compiled again.
    pub(super) identity: Option<u64>,
    /// What the context of an error calls it.
    pub(super) title: String,
    pub(super) is_sql: bool,
    /// Of the catalog that its types are from. See `Frame::follow_ddl`.
    pub(super) stamp: u64,
    /// Whether its caller may have been bound to other columns than it has, for a row that it takes or returns.
    pub(super) passes_rows: bool,
    /// See [`tidepool_catalog::Function::body_uses`].
    pub(super) stored_uses: Option<Vec<ObjectId>>,
    /// That of its arguments, if any is text. It goes before that of a variable's domain.
    pub(super) collation: Option<tidepool_catalog::Collation>,
    pub(super) instructions: Vec<Instruction>,
    pub(super) variables: Vec<Variable>,
    pub(super) names: Vec<Name>,
    pub(super) precedence: tidepool_query::Precedence,
    /// Where the arguments go, and where the result comes from if there are output parameters.
    pub(super) inputs: Vec<Slot>,
    pub(super) outputs: Vec<Slot>,
    /// Those of the output parameters, if they make a row and any has one.
    pub(super) output_domains: Vec<Option<ObjectId>>,
    pub(super) transition_tables: Vec<Slot>,
    /// NEW and OLD, if it is a trigger's.
    pub(super) trigger_rows: Vec<Slot>,
    /// It is a statement's trigger, which may return any row.
    pub(super) ignores_result: bool,
    pub(super) found: Slot,
    /// Of one row, if it returns a set.
    pub(super) result: Type,
    /// With its check, which only a value that the body returns has to pass.
    pub(super) result_domain: Option<(ObjectId, Expression)>,
    /// Of a polymorphic function.
    pub(super) is_instance: bool,
    pub(super) returns_set: bool,
    /// STABLE or IMMUTABLE.
    pub(super) only_reads: bool,
    /// For the calls that are no part of a query.
    pub(super) guess_habit: Arc<tidepool_txn::GuessHabit>,
}

impl Routine {
    /// For a command that writes, or locks rows.
    pub(super) fn require_volatile(&self, command: &str) -> Result<()> {
        if self.only_reads {
            bail!(FEATURE_NOT_SUPPORTED, "{command} is not allowed in a non-volatile function");
        }
        Ok(())
    }
}

pub(super) struct Variable {
    pub name: String,
    /// A variable of [`Type::RECORD`] takes on the fields of whatever is assigned to it.
    pub data_type: Type,
    /// The schema and the name by which it was declared as a table's row. Another table may take that name.
    pub relation: Option<(ObjectId, String)>,
    pub is_constant: bool,
    pub is_not_null: bool,
    pub domain: Option<ObjectId>,
    /// Checks a value against that.
    pub check: Option<Expression>,
    /// From COLLATE, or the column of `%TYPE`.
    pub collation: Option<tidepool_catalog::Collation>,
    /// The query of a bound cursor, with the variables that are its parameters.
    pub cursor: Option<(Rc<Sql>, Vec<Slot>, Scroll)>,
}

pub(super) struct Name {
    pub name: String,
    /// Of the block that declares it.
    pub label: Option<String>,
    pub slot: Slot,
    pub outer: Namespace,
}

/// Some SQL, and what it was last bound to.
pub(super) struct Fragment<Syntax, Value> {
    pub syntax: Syntax,
    pub namespace: Namespace,
    pub bound: RefCell<Option<Bound<Value>>>,
    /// If a session keeps the first reading of its literals.
    pub identity: Option<FragmentId>,
}

pub(super) struct Bound<Value> {
    pub value: Rc<Value>,
    pub basis: Basis,
    /// The record variables that it reads, and the fields that they had.
    pub shapes: Vec<(Slot, Type)>,
    /// Whether the variables of tables' row types are among those, as for a frame that has followed DDL.
    pub has_all_shapes: bool,
    /// If it reads any field of those.
    pub fields: Option<Rc<super::field_types::FieldsRead>>,
    /// If it has a date or time that another session might read otherwise.
    pub reading: Option<Rc<tidepool_query::Reading>>,
}

pub(super) type Sql = Fragment<Rc<Parsed>, Prepared>;
/// With the type that it is cast to, if any.
pub(super) type Expr = Box<Fragment<(NodeEnum, Option<Type>), Expression>>;

/// What can be assigned to: `variable`, `variable.field`, and either with a `[subscript]`.
pub(super) struct Target {
    pub slot: Slot,
    pub field: Option<String>,
    pub subscript: Option<Expr>,
}

impl From<Slot> for Target {
    fn from(slot: Slot) -> Target {
        Target { slot, field: None, subscript: None }
    }
}

pub(super) enum Query {
    Static(Rc<Sql>),
    /// EXECUTE.
    Dynamic {
        text: Expr,
        using: Vec<Expr>,
    },
}

pub(super) struct Instruction {
    pub operation: Operation,
    /// For the context of an error: "line 3 at RAISE".
    pub line: usize,
    pub kind: &'static str,
}

/// Loops, blocks with handlers and running handlers each keep an entry on a stack of *controls*.
pub(super) enum Operation {
    /// With no value, sets null.
    Assign {
        target: Target,
        value: Option<Expr>,
    },
    /// Gives a cursor's parameters their values, which are worked out as one statement.
    AssignArguments(Vec<(Slot, Expr)>),
    /// A statement, with the targets of its INTO, if it has one.
    Run {
        query: Query,
        into: Vec<Target>,
        is_strict: bool,
    },
    /// PERFORM, or a statement of an SQL function whose rows don't matter.
    Perform(Rc<Sql>),
    /// With the variables among its arguments, by name or position, which receive its outputs.
    Call {
        call: Rc<Sql>,
        arguments: Vec<(Option<String>, Option<Target>)>,
    },

    /// Drops the controls beyond the first `depth`, and goes on at `to`.
    Jump {
        to: Address,
        depth: usize,
    },
    JumpUnless {
        condition: Expr,
        to: Address,
    },
    StartRange {
        from: Expr,
        through: Expr,
        step: Option<Expr>,
        is_reverse: bool,
    },
    StartRows(Query),
    StartElements(Expr),
    /// Of a cursor that has just been opened, and that the loop closes.
    StartCursor(Slot),
    /// Assigns the innermost loop's next value, or else drops its control and goes on at `done`.
    Next {
        targets: Vec<Target>,
        done: Address,
    },
    /// `sqlstate` and the slot after it get the code and message of an error that is caught.
    Try {
        handlers: Vec<Handler>,
        sqlstate: Slot,
    },

    /// With no value, returns the output parameters or the rows gathered so far.
    Return(Option<Expr>),
    ReturnNext(Option<Expr>),
    /// Gathers the rows, or if the routine returns no set, returns the first.
    ReturnQuery(Query),
    /// An error of the language itself, such as reaching the end without RETURN.
    Fail(SqlState, &'static str),

    Raise(Box<Raise>),
    Reraise,
    Assert {
        condition: Expr,
        message: Option<Expr>,
    },
    Diagnose {
        target: Target,
        item: String,
        is_stacked: bool,
    },
    EndTransaction {
        commits: bool,
        chains: bool,
    },

    Open {
        cursor: Slot,
        query: Query,
        scroll: Scroll,
    },
    /// MOVE if there are no targets.
    Fetch {
        cursor: Slot,
        direction: FetchDirection,
        count: Count,
        into: Vec<Target>,
    },
    Close {
        cursor: Slot,
    },
}

pub(super) enum Count {
    Fixed(i64),
    Computed(Expr),
}

pub(super) struct Handler {
    /// `None` is OTHERS.
    pub conditions: Vec<Option<SqlState>>,
    pub address: Address,
}

pub(super) struct Raise {
    /// `None` is EXCEPTION.
    pub severity: Option<Severity>,
    /// With its name as written.
    pub condition: Option<(SqlState, String)>,
    pub format: Option<String>,
    pub arguments: Vec<Expr>,
    pub options: Vec<(String, Expr)>,
}

impl Routine {
    /// The variable called `name`, in the block `label` if one is given. In PL/pgSQL, a record
    /// in that block or within it hides a label of its name.
    pub(super) fn look_up(
        &self,
        namespace: Namespace,
        label: Option<&str>,
        name: &str,
    ) -> Option<Slot> {
        let innermost = namespace.map(|position| &self.names[position]);
        let mut entries = std::iter::successors(innermost, |entry| {
            entry.outer.map(|position| &self.names[position])
        });
        let Some(label) = label else {
            return entries.find(|entry| entry.name == name).map(|entry| entry.slot);
        };
        let mut found = None;
        for entry in entries {
            let is_in_block = entry.label.as_deref() == Some(label);
            if found.is_some() && !is_in_block {
                break;
            }
            let is_record = matches!(self.variables[entry.slot].data_type, Type::Record(_));
            if entry.name == label && is_record && !self.is_sql {
                return None;
            }
            found = found.or((is_in_block && entry.name == name).then_some(entry.slot));
        }
        found
    }
}

impl<Syntax, Value> Fragment<Syntax, Value> {
    pub fn new(syntax: Syntax, namespace: Namespace) -> Self {
        Fragment { syntax, namespace, bound: RefCell::new(None), identity: None }
    }
}
