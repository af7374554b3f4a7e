//! The one evaluator of expressions. It never waits.
//!
//! When it meets an operation that may have to wait, such as a subquery, it stops and says which.
//! The caller finds the answer, records it in [`Answers`], and evaluates again from the top. So
//! plain expressions pay nothing for asynchrony, and CASE still evaluates only the arm it takes.
//! Volatile results are recorded too, so that each pass follows the path of the one before.

use std::borrow::Cow;
use std::cell::RefCell;

use smallvec::SmallVec;
use tidepool_types::{Context, Result, SqlError, Value, Volatility};

use crate::expr::{Arithmetic, Deferred, Expr, Operation};
use crate::lists::{Lists, SHORT_LIST, is_membership};

/// What an expression can read.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    slots: &'a [Value],
    parameters: &'a [Value],
    context: &'a Context,
    operand: &'a Value,
    answers: Option<&'a RefCell<Answers>>,
    lists: Option<&'a RefCell<Lists>>,
}

/// What one evaluation has learned so far, by the address of each operation.
#[derive(Default)]
pub struct Answers {
    known: SmallVec<[(usize, Value); 1]>,
    /// Of the operation at which the last pass stopped.
    arguments: SmallVec<[Value; 2]>,
}

pub enum Stop<'e> {
    Failed(SqlError),
    Needs(&'e Deferred),
}

type Outcome<'e, T = Value> = Result<T, Stop<'e>>;

impl From<SqlError> for Stop<'_> {
    fn from(error: SqlError) -> Self {
        Stop::Failed(error)
    }
}

impl Stop<'_> {
    /// Where nothing can wait.
    #[cold]
    fn into_error(self) -> SqlError {
        match self {
            Stop::Failed(error) => error,
            Stop::Needs(_) => SqlError::unsupported("a user-defined function in this place"),
        }
    }
}

impl Answers {
    pub fn take_arguments(&mut self) -> Vec<Value> {
        std::mem::take(&mut self.arguments).into_vec()
    }

    pub fn arguments(&self) -> &[Value] {
        &self.arguments
    }

    #[inline]
    pub fn clear(&mut self) {
        if !self.known.is_empty() {
            self.known.clear();
        }
    }

    pub fn record<T>(&mut self, operation: &T, answer: Value) {
        self.known.push((std::ptr::from_ref(operation).addr(), answer));
    }

    fn find<T>(&self, operation: &T) -> Option<Value> {
        let address = std::ptr::from_ref(operation).addr();
        self.known.iter().find(|known| known.0 == address).map(|known| known.1.clone())
    }
}

impl<'a> Inputs<'a> {
    #[inline]
    pub fn new(slots: &'a [Value], parameters: &'a [Value], context: &'a Context) -> Inputs<'a> {
        Inputs { slots, parameters, context, operand: &Value::Null, answers: None, lists: None }
    }

    #[inline]
    pub fn with_answers(self, answers: &'a RefCell<Answers>) -> Inputs<'a> {
        Inputs { answers: Some(answers), ..self }
    }

    /// Only for expressions that last as long as what `lists` holds, and with the same parameters.
    #[inline]
    pub fn with_lists(self, lists: &'a RefCell<Lists>) -> Inputs<'a> {
        Inputs { lists: Some(lists), ..self }
    }

    /// For an expression that is known not to wait.
    #[inline]
    pub fn value(&self, expr: &Expr) -> Result<Value> {
        self.evaluate(expr).map_err(Stop::into_error)
    }

    #[inline]
    pub fn all_hold(&self, conditions: &[Expr]) -> Result<bool> {
        for condition in conditions {
            if self.truth(condition).map_err(Stop::into_error)? != Some(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline]
    pub fn evaluate<'e>(&self, expr: &'e Expr) -> Outcome<'e> {
        Ok(match self.borrow(expr)? {
            Cow::Borrowed(value) => value.copied(),
            Cow::Owned(value) => value,
        })
    }

    /// A condition, with no value made of it. `None` is NULL.
    pub fn truth<'e>(&self, expr: &'e Expr) -> Outcome<'e, Option<bool>> {
        match expr {
            Expr::Apply(
                operation @ (Operation::Compare(_) | Operation::And | Operation::Or),
                arguments,
            ) => self.decide(operation, arguments),
            _ => Ok(if let Value::Bool(truth) = *self.borrow(expr)? { Some(truth) } else { None }),
        }
    }

    /// A comparison, AND or OR.
    #[inline]
    fn decide<'e>(
        &self,
        operation: &Operation,
        arguments: &'e [Expr],
    ) -> Outcome<'e, Option<bool>> {
        if let (Operation::Compare(comparison), [left, right]) = (operation, arguments) {
            let ordering = match (self.leaf(left), self.leaf(right)) {
                (Some(left), Some(right)) => left.compare_unless_null(right),
                _ => self.borrow(left)?.compare_unless_null(&*self.borrow(right)?),
            };
            return Ok(ordering.map(|ordering| comparison.holds(ordering)));
        }
        let decisive = matches!(operation, Operation::Or);
        quantify(decisive, arguments.iter().map(|argument| self.truth(argument)))
    }

    /// The value, if it is at hand.
    #[inline(always)]
    fn leaf<'v>(&'v self, expr: &'v Expr) -> Option<&'v Value> {
        match expr {
            Expr::Slot(slot) => Some(&self.slots[slot.0]),
            Expr::Constant(value) => Some(value),
            Expr::Parameter(index) => Some(&self.parameters[*index]),
            Expr::Operand => Some(self.operand),
            Expr::Apply(..) => None,
        }
    }

    #[inline]
    fn borrow<'e: 'v, 'v>(&'v self, expr: &'e Expr) -> Outcome<'e, Cow<'v, Value>> {
        Ok(Cow::Borrowed(match expr {
            Expr::Slot(slot) => &self.slots[slot.0],
            Expr::Constant(value) => value,
            Expr::Parameter(index) => &self.parameters[*index],
            Expr::Operand => self.operand,
            Expr::Apply(operation, arguments) => {
                if let Operation::Integer(..) = operation
                    && let Some(number) = self.integer(expr)
                {
                    return Ok(Cow::Owned(Value::Int(number)));
                }
                return self.apply(operation, arguments).map(Cow::Owned);
            }
        }))
    }

    /// Whole trees of integer arithmetic, in registers. `None` on a NULL, an overflow or any other
    /// kind of operation, which the general path then sorts out.
    #[inline]
    fn integer(&self, expr: &Expr) -> Option<i64> {
        let value = match expr {
            Expr::Slot(slot) => &self.slots[slot.0],
            Expr::Constant(value) => value,
            Expr::Parameter(index) => &self.parameters[*index],
            Expr::Apply(Operation::Integer(arithmetic, function), sides) => {
                return self.arithmetic(*arithmetic, function.result.integer_range()?, sides);
            }
            _ => return None,
        };
        if let Value::Int(number) = value { Some(*number) } else { None }
    }

    fn arithmetic(&self, kind: Arithmetic, range: (i64, i64), sides: &[Expr]) -> Option<i64> {
        let [left, right] = sides else { return None };
        let (left, right) = (self.integer(left)?, self.integer(right)?);
        let result = match kind {
            Arithmetic::Add => left.checked_add(right),
            Arithmetic::Subtract => left.checked_sub(right),
            Arithmetic::Multiply => left.checked_mul(right),
            Arithmetic::Divide => left.checked_div(right),
            Arithmetic::Remainder => left.checked_rem(right),
        };
        result.filter(|result| (range.0..=range.1).contains(result))
    }

    /// The common operations. The others are kept apart so that this frame stays small.
    fn apply<'e>(&self, operation: &'e Operation, arguments: &'e [Expr]) -> Outcome<'e> {
        match (operation, arguments) {
            (Operation::Compare(_) | Operation::And | Operation::Or, _) => {
                Ok(self.decide(operation, arguments)?.into())
            }
            (Operation::Function(function) | Operation::Integer(_, function), _) => {
                let log = self.answers.filter(|_| function.volatility == Volatility::Volatile);
                if let Some(known) = log.and_then(|log| log.borrow().find(operation)) {
                    return Ok(known);
                }
                let result = match arguments {
                    [only] => {
                        function.call(std::slice::from_ref(&*self.borrow(only)?), self.context)
                    }
                    [left, right] => {
                        function.call(&[self.evaluate(left)?, self.evaluate(right)?], self.context)
                    }
                    [first, second, third] => {
                        let values =
                            [self.evaluate(first)?, self.evaluate(second)?, self.evaluate(third)?];
                        function.call(&values, self.context)
                    }
                    _ => function.call(&self.evaluate_all(arguments)?, self.context),
                }?;
                if let Some(log) = log {
                    log.borrow_mut().record(operation, result.clone());
                }
                Ok(result)
            }
            (Operation::Cast(cast), [argument]) => {
                let value = self.evaluate(argument)?;
                self.context.admit_call(std::slice::from_ref(&value))?;
                Ok(cast.apply(value, self.context)?.not_too_long()?)
            }
            _ => self.apply_other(operation, arguments),
        }
    }

    #[inline(never)]
    fn apply_other<'e>(&self, operation: &'e Operation, arguments: &'e [Expr]) -> Outcome<'e> {
        Ok(match (operation, arguments) {
            (Operation::Not, [argument]) => match *self.borrow(argument)? {
                Value::Bool(truth) => Value::Bool(!truth),
                _ => Value::Null,
            },
            (Operation::IsNull, [argument]) => self.borrow(argument)?.is_null().into(),
            (Operation::Is(wanted), [argument]) => {
                matches!(*self.borrow(argument)?, Value::Bool(truth) if truth == *wanted).into()
            }
            (Operation::Case, [arms @ .., otherwise]) => {
                for arm in arms.chunks_exact(2) {
                    if self.truth(&arm[0])? == Some(true) {
                        return self.evaluate(&arm[1]);
                    }
                }
                self.evaluate(otherwise)?
            }
            (Operation::Coalesce, _) => {
                let mut values = arguments.iter().map(|argument| self.evaluate(argument));
                return values.find(|it| !matches!(it, Ok(Value::Null))).unwrap_or(Ok(Value::Null));
            }
            (Operation::Quantified { test, all }, [value, list]) => {
                let value = self.borrow(value)?;
                let lists = self.lists.filter(|_| is_membership(test, *all));
                let array = match lists.and_then(|it| it.borrow().fixed(list)) {
                    Some(known) => Cow::Owned(Value::Array(known)),
                    None => self.borrow(list)?,
                };
                let Value::Array(array) = &*array else { return Ok(Value::Null) };
                if let Some(lists) = lists.filter(|_| array.elements.len() > SHORT_LIST)
                    && let Some(sorted) = lists.borrow_mut().search(list, array)
                {
                    return Ok(match is_in_sorted(&value, &sorted.elements) {
                        Value::Bool(is_found) => Value::Bool(is_found != *all),
                        unknown => unknown,
                    });
                }
                let truths = array.elements.iter().map(|element| {
                    self.context.admit_call(&[])?;
                    let truth = self.test(test, &value, element)?;
                    Ok::<_, SqlError>((!truth.is_null()).then(|| truth.is_true()))
                });
                quantify(!all, truths)?.into()
            }
            (Operation::InSorted, [value, array]) => {
                is_in_sorted(&*self.borrow(value)?, &self.borrow(array)?.as_array()?.elements)
            }
            (Operation::Let, [value, body]) => {
                Inputs { operand: &*self.borrow(value)?, ..*self }.evaluate(body)?
            }
            (Operation::Deferred(deferred), _) => {
                let Some(answers) = self.answers else { return Err(Stop::Needs(deferred)) };
                let known = answers.borrow().find(deferred);
                if let Some(known) = known {
                    return Ok(known);
                }
                let arguments =
                    arguments.iter().map(|it| self.evaluate(it)).collect::<Outcome<_>>()?;
                answers.borrow_mut().arguments = arguments;
                return Err(Stop::Needs(deferred));
            }
            _ => self.apply_to_values(operation, self.evaluate_all(arguments)?)?,
        })
    }

    /// The operations that need all of their arguments.
    #[inline(never)]
    fn apply_to_values(&self, operation: &Operation, mut values: Vec<Value>) -> Result<Value> {
        let present = |value: &&Value| !value.is_null();
        Ok(match (operation, &mut values[..]) {
            (Operation::Fail(error), _) => return Err(error.clone()),
            (Operation::Statistic(statistic), [sorted, fraction @ ..]) => {
                statistic.of(sorted, fraction.first())?
            }
            (Operation::Narrow(to, test), [value]) => {
                crate::plan::narrowed(value, to, *test, self.context)?
            }
            (Operation::Array, _) => Value::array(values).within_limits()?,
            (Operation::Row(of), _) => Value::record(of.clone(), values).within_limits()?,
            (Operation::Least, all) => all.iter().filter(present).min().cloned().into(),
            (Operation::Greatest, all) => all.iter().filter(present).rev().max().cloned().into(),
            (Operation::FieldsAreNull(wanted), [Value::Null]) => Value::Bool(*wanted),
            (Operation::FieldsAreNull(wanted), [row]) => {
                row.as_record()?.values.iter().all(|field| field.is_null() == *wanted).into()
            }
            (Operation::Same(_), [Value::Null, other] | [other, Value::Null]) => {
                other.is_null().into()
            }
            (Operation::Same(test), [left, right]) => self.test(test, left, right)?,
            (_, all) if all.iter().any(Value::is_null) => Value::Null,
            (Operation::Field(index), [row]) => {
                row.as_record()?.values.get(*index).cloned().unwrap_or_default()
            }
            (Operation::Reshape(to), [value]) => {
                let mut value = value.clone();
                value.reshape(to, self.context)?;
                value
            }
            (Operation::Subscript, [array, subscript]) => {
                array.as_array()?.get(subscript.as_int()?)
            }
            _ => return Err(SqlError::internal(format_args!("malformed {operation:?}"))),
        })
    }

    fn evaluate_all<'e>(&self, arguments: &'e [Expr]) -> Outcome<'e, Vec<Value>> {
        arguments.iter().map(|argument| self.evaluate(argument)).collect()
    }

    #[inline]
    fn test(&self, test: &Operation, left: &Value, right: &Value) -> Result<Value> {
        match test {
            Operation::Compare(_) if left.is_null() || right.is_null() => Ok(Value::Null),
            Operation::Compare(comparison) => Ok(comparison.holds(left.cmp(right)).into()),
            Operation::Function(function) => {
                function.call(&[left.clone(), right.clone()], self.context)
            }
            _ => Err(SqlError::internal(format_args!("{test:?} is not a test"))),
        }
    }
}

/// OR if `decisive` is true, and AND if it is false, in SQL's three-valued logic.
#[inline]
fn quantify<E>(
    decisive: bool,
    truths: impl Iterator<Item = Result<Option<bool>, E>>,
) -> Result<Option<bool>, E> {
    let mut undecided = Some(!decisive);
    for truth in truths {
        match truth? {
            Some(truth) if truth == decisive => return Ok(Some(decisive)),
            Some(_) => {}
            None => undecided = None,
        }
    }
    Ok(undecided)
}

/// `value = ANY (elements)`. NULLs sort last.
fn is_in_sorted(value: &Value, elements: &[Value]) -> Value {
    match elements.last() {
        None => Value::Bool(false),
        Some(_) if value.is_null() => Value::Null,
        Some(_) if elements.binary_search(value).is_ok() => Value::Bool(true),
        Some(Value::Null) => Value::Null,
        Some(_) => Value::Bool(false),
    }
}
