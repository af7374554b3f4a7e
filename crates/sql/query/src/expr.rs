//! Expressions with their names resolved and their casts made explicit.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_catalog as catalog;
use tidepool_types::{Cast, Comparison, Function, RecordType, SqlError, Value, Volatility};

use crate::HostFunction;
use crate::statistic::Statistic;

/// A place in the one array of values that all of a statement's operators share. Every column of
/// every table, subquery and aggregate has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub usize);

pub type Slots = BTreeSet<Slot>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Expr {
    Constant(Value),
    Slot(Slot),
    Parameter(usize),
    /// The value that the innermost [`Operation::Let`] around it has computed.
    Operand,
    Apply(Operation, Vec<Expr>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Function(Box<Function>),
    /// An operator that indexes, sorts and hash tables can stand in for.
    Compare(Comparison),
    /// An operator on integers. The function is called only for its errors.
    Integer(Arithmetic, Box<Function>),
    Cast(Box<Cast>),
    And,
    Or,
    Not,
    IsNull,
    /// `row IS NULL` if true, `row IS NOT NULL` if false: one is not the other's negation.
    FieldsAreNull(bool),
    /// `IS TRUE` or `IS FALSE`.
    Is(bool),
    /// `IS NOT DISTINCT FROM`, given the type's `=`.
    Same(Box<Operation>),
    /// Conditions and results in turn, then the ELSE.
    Case,
    Coalesce,
    Greatest,
    Least,
    /// Evaluates its first argument once, as the [`Expr::Operand`] of its second.
    Let,
    /// `value test ANY (array)`, or `ALL`.
    Quantified {
        test: Box<Operation>,
        all: bool,
    },
    /// `value = ANY (array)` for an array that is known to be sorted.
    InSorted,
    Array,
    Row(Arc<RecordType>),
    Field(usize),
    Subscript,
    /// A group's values in order, and any fraction.
    Statistic(Statistic),
    Fail(SqlError),
    /// A bound in a narrower type: see `plan/widening.rs`.
    Narrow(Box<tidepool_types::Type>, Comparison),
    Deferred(Deferred),
    /// See [`Value::reshape`].
    Reshape(Box<tidepool_types::Type>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

/// An operation that may have to wait, and that the evaluator therefore leaves to its caller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deferred {
    /// Its arguments are the operands of its test, and then the outer slots that it reads.
    Subquery {
        id: usize,
        volatile: bool,
        /// It would be volatile if it ran more than once. Only planning asks.
        #[serde(skip)]
        runs_once: bool,
    },
    Function(Arc<catalog::Function>),
    Host(Box<HostFunction>),
    /// `nextval` of a sequence that the binder knew.
    NextValue(Arc<catalog::Sequence>),

    /// An aggregate of the catalog, given an array with a record of arguments for each row.
    Fold(Box<Fold>),
    /// One of the sequence functions, given a `regclass`, with the author of the confined code that calls it.
    /// It is never sent to a worker, and so comes last.
    #[serde(skip)]
    Sequence(#[serde(skip)] &'static str, Option<catalog::ObjectId>),
}

/// Its expressions read the state, and then a row's arguments, as their parameters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fold {
    pub name: String,
    pub initial: Expr,
    pub transition: Expr,
    /// Rows with a NULL are skipped, and with no initial state the first row's value is the state.
    pub is_strict: bool,
    pub finish: Expr,
}

/// Equal expressions are interchangeable, so constants are compared exactly: 1.0 is not 1.00.
impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        match (self, other) {
            (Expr::Constant(left), Expr::Constant(right)) => {
                left == right && format!("{left:?}") == format!("{right:?}")
            }
            (Expr::Slot(left), Expr::Slot(right)) => left == right,
            (Expr::Parameter(left), Expr::Parameter(right)) => left == right,
            (Expr::Operand, Expr::Operand) => true,
            (Expr::Apply(left, these), Expr::Apply(right, those)) => {
                left == right && these == those
            }
            _ => false,
        }
    }
}

impl Default for Expr {
    fn default() -> Expr {
        Expr::NULL
    }
}

impl Operation {
    pub fn of(self, arguments: impl Into<Vec<Expr>>) -> Expr {
        Expr::Apply(self, arguments.into())
    }

    pub fn volatility(&self) -> Volatility {
        match self {
            Operation::Function(function) => function.volatility,
            Operation::Cast(cast) => cast.volatility(),
            // It must not be folded.
            Operation::Fail(_) => Volatility::Stable,
            Operation::Narrow(..) => Volatility::Stable,
            Operation::Same(test) | Operation::Quantified { test, .. } => test.volatility(),
            Operation::Deferred(deferred) => match deferred {
                Deferred::Subquery { volatile: false, .. } => Volatility::Stable,
                Deferred::Host(function) => function.volatility,
                Deferred::Fold(fold) => fold
                    .transition
                    .volatility()
                    .max(fold.finish.volatility())
                    .max(Volatility::Stable),
                Deferred::Function(function) => function.volatility,
                _ => Volatility::Volatile,
            },
            _ => Volatility::Immutable,
        }
    }

    /// Whether it matters what else has run before it. That is not so of `random()`.
    pub fn has_effects(&self) -> bool {
        matches!(self, Operation::Deferred(_)) && self.volatility() == Volatility::Volatile
    }

    /// Whether any NULL argument makes the result NULL.
    pub fn is_strict(&self) -> bool {
        match self {
            Operation::Function(function) => function.strict,
            Operation::Compare(_) | Operation::Integer(..) | Operation::Cast(_) => true,
            Operation::Not | Operation::Field(_) | Operation::Subscript => true,
            _ => false,
        }
    }
}

impl Expr {
    pub const NULL: Expr = Expr::Constant(Value::Null);
    pub const TRUE: Expr = Expr::Constant(Value::Bool(true));

    pub fn negated(self) -> Expr {
        Operation::Not.of([self])
    }

    pub fn null_test(self) -> Expr {
        Operation::IsNull.of([self])
    }

    pub fn as_slot(&self) -> Option<Slot> {
        if let Expr::Slot(slot) = self { Some(*slot) } else { None }
    }

    pub fn as_constant(&self) -> Option<&Value> {
        if let Expr::Constant(value) = self { Some(value) } else { None }
    }

    pub fn arguments(&self) -> &[Expr] {
        if let Expr::Apply(_, arguments) = self { arguments } else { &[] }
    }

    pub fn arguments_mut(&mut self) -> &mut [Expr] {
        if let Expr::Apply(_, arguments) = self { arguments } else { &mut [] }
    }

    /// A comparison both ways round: `a < b`, then `b > a`.
    pub fn comparisons(&self) -> impl Iterator<Item = (&Expr, Comparison, &Expr)> {
        let both = match self {
            Expr::Apply(Operation::Compare(test), sides) => {
                Some([(&sides[0], *test, &sides[1]), (&sides[1], test.commuted(), &sides[0])])
            }
            _ => None,
        };
        both.into_iter().flatten()
    }

    /// Whether `test` holds of this expression or any part of it.
    pub fn any(&self, test: &mut impl FnMut(&Expr) -> bool) -> bool {
        test(self) || self.arguments().iter().any(|argument| argument.any(test))
    }

    pub fn for_each(&self, visit: &mut impl FnMut(&Expr)) {
        visit(self);
        self.arguments().iter().for_each(|argument| argument.for_each(visit));
    }

    /// Replaces the outermost parts for which `replacement` has something.
    pub fn replace(&mut self, replacement: &mut impl FnMut(&Expr) -> Option<Expr>) {
        match replacement(self) {
            Some(replaced) => *self = replaced,
            None => self.arguments_mut().iter_mut().for_each(|part| part.replace(replacement)),
        }
    }

    pub fn add_slots_to(&self, slots: &mut Slots) {
        self.for_each(&mut |part| slots.extend(part.as_slot()));
    }

    pub fn slots(&self) -> Slots {
        let mut slots = Slots::new();
        self.add_slots_to(&mut slots);
        slots
    }

    pub fn reads(&self, test: impl Fn(Slot) -> bool) -> bool {
        self.any(&mut |part| part.as_slot().is_some_and(&test))
    }

    pub fn reads_any(&self, slots: &Slots) -> bool {
        self.reads(|slot| slots.contains(&slot))
    }

    pub fn volatility(&self) -> Volatility {
        let Expr::Apply(operation, arguments) = self else { return Volatility::Immutable };
        arguments.iter().map(Expr::volatility).fold(operation.volatility(), Volatility::max)
    }

    pub fn is_volatile(&self) -> bool {
        self.volatility() == Volatility::Volatile
    }

    /// Whether it matters that it is neither dropped nor bound twice.
    pub fn must_run(&self) -> bool {
        self.is_volatile()
            || self.any(&mut |part| {
                matches!(
                    part,
                    Expr::Apply(Operation::Deferred(Deferred::Subquery { runs_once: true, .. }), _)
                )
            })
    }

    pub fn has_effects(&self) -> bool {
        self.any(&mut |part| matches!(part, Expr::Apply(it, _) if it.has_effects()))
    }

    /// Whether it has effects other than drawing from a sequence.
    pub fn observes_effects(&self) -> bool {
        self.any(&mut |part| match part {
            Expr::Apply(
                Operation::Deferred(Deferred::NextValue(_) | Deferred::Sequence("nextval", _)),
                _,
            ) => false,
            Expr::Apply(operation, _) => operation.has_effects(),
            _ => false,
        })
    }

    /// Whether it takes the time of day. An attempt that does so ahead of a lock must run again, unless it has
    /// [observed](tidepool_txn::Source::Clock) first. So this is only for speed.
    pub fn reads_clock(&self) -> bool {
        self.any(&mut |part| {
            matches!(part, Expr::Apply(Operation::Function(function), _) if function.reads_clock())
        })
    }

    pub fn reads_statement_time(&self) -> bool {
        self.any(&mut |part| {
            matches!(part, Expr::Apply(Operation::Function(it), _) if it.name == "statement_timestamp")
        })
    }

    /// Whether it quotes a date or an interval, which an earlier release took for immutable.
    pub fn follows_styles(&self) -> bool {
        self.any(&mut |part| {
            matches!(part, Expr::Apply(Operation::Function(it), _)
                if it.name.starts_with("quote_") && it.volatility != Volatility::Immutable)
        })
    }

    /// Whether it calls a function that a user has defined.
    pub fn calls_functions(&self) -> bool {
        self.any(&mut |part| {
            matches!(part, Expr::Apply(Operation::Deferred(Deferred::Function(_)), _))
        })
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        let mut bytes = 0;
        self.for_each(&mut |part| {
            bytes += size_of_val(part) + part.as_constant().map_or(0, Value::size_bytes)
        });
        bytes
    }

    pub fn may_wait(&self) -> bool {
        self.any(&mut |part| matches!(part, Expr::Apply(Operation::Deferred(_), _)))
    }

    /// Whether any part of it may read at its statement's snapshot.
    pub fn reads_tables(&self) -> bool {
        self.has_subquery() || self.calls_nonvolatile(Volatility::Immutable)
    }

    /// Whether any part of it calls a function that may read at its statement's snapshot: see `bind/readers.rs`.
    pub fn calls_reader(&self) -> bool {
        self.calls_nonvolatile(Volatility::Stable)
    }

    fn calls_nonvolatile(&self, least: Volatility) -> bool {
        self.any(&mut |part| match part {
            Expr::Apply(Operation::Deferred(deferred), _) => match deferred {
                Deferred::Fold(_) => true,
                Deferred::Function(function) => {
                    function.may_read
                        || (least..Volatility::Volatile).contains(&function.volatility)
                }
                Deferred::Host(function) => function.name.ends_with("_current_snapshot"),
                Deferred::Subquery { .. } | Deferred::NextValue(_) | Deferred::Sequence(..) => {
                    false
                }
            },
            _ => false,
        })
    }

    /// Whether any part of it calls what may wait for others, or read at a snapshot of its own.
    pub fn calls_volatile(&self) -> bool {
        self.any(&mut |part| match part {
            Expr::Apply(
                call @ Operation::Deferred(
                    Deferred::Function(_) | Deferred::Host(_) | Deferred::Fold(_),
                ),
                _,
            ) => call.volatility() == Volatility::Volatile,
            _ => false,
        })
    }

    /// Whether evaluating it once more, or once less, costs little and changes nothing.
    pub fn is_plain(&self) -> bool {
        !self.may_wait() && !self.is_volatile()
    }

    pub fn is_cheap_to_repeat(&self) -> bool {
        self.size() <= 12 && self.is_plain()
    }

    pub fn subquery(&self) -> Option<usize> {
        match self {
            Expr::Apply(Operation::Deferred(Deferred::Subquery { id, .. }), _) => Some(*id),
            _ => None,
        }
    }

    pub fn has_subquery(&self) -> bool {
        self.any(&mut |part| part.subquery().is_some())
    }

    /// One more than the highest position of a parameter in it.
    pub fn parameters_used(&self) -> usize {
        match self {
            Expr::Parameter(position) => position + 1,
            _ => self.arguments().iter().map(Expr::parameters_used).max().unwrap_or(0),
        }
    }

    pub fn size(&self) -> usize {
        1 + self.arguments().iter().map(Expr::size).sum::<usize>()
    }

    /// The conditions that must all be true for this one to be.
    pub fn into_conjuncts(self) -> Vec<Expr> {
        match self {
            Expr::Apply(Operation::And, parts) => {
                parts.into_iter().flat_map(Expr::into_conjuncts).collect()
            }
            Expr::Constant(Value::Bool(true)) => Vec::new(),
            other => vec![other],
        }
    }
}
