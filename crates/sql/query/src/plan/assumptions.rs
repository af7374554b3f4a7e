//! What a plan takes for granted about the values of one run.
//!
//! The planner never reads a parameter. It asks a [`Question`], and the answer is kept with the plan.
//! **A plan is used only for a run in which each of its questions has the same answer**, or for a size, about
//! the same. So `$1 IS NULL OR account = $1` is planned twice, and not once for each account.

use std::cell::RefCell;
use std::sync::Arc;

use tidepool_catalog::Distribution;
use tidepool_types::{Category, Context, Value, Volatility};

use super::implication::implies;
use super::simplify::simplify;
use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation};
use crate::node::{Bound, Kind, Node};
use crate::parse::with_room;

/// Sizes that differ by less than this factor share a plan, and so do all that are small.
const SIZE_TOLERANCE: f64 = 4.0;
const SMALL_SIZE: f64 = 32.0;
/// Each run answers them all again. Any further ones get no answer.
const MAX_QUESTIONS: usize = 512;

#[derive(Clone, Copy)]
pub struct Values<'a> {
    pub parameters: &'a [Value],
    pub context: &'a Context,
}

#[derive(Debug)]
pub enum Question {
    /// Of an immutable condition.
    Truth(Expr),
    /// Whether an immutable expression is exactly this constant.
    Is(Expr, Expr),
    Implies {
        known: Vec<Expr>,
        wanted: Vec<Expr>,
    },
    /// A number, or the length of an array.
    Count(Expr),
    /// How many integers lie from one to the other.
    Span(Expr, Expr),
    /// How many of so many rows have such a value.
    Rows(Arc<Distribution>, f64, Selection),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Selection {
    Equal(Expr),
    Among(Expr),
    Between(Option<Bound>, Option<Bound>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Truth(Option<bool>),
    Size(f64),
}

#[derive(Debug, Default)]
pub struct Assumptions(Vec<(Question, Option<Answer>)>);

impl Assumptions {
    pub fn hold_for(&self, values: Values<'_>) -> bool {
        self.0.iter().all(|(question, assumed)| match (*assumed, question.answer(values)) {
            (Some(Answer::Size(assumed)), Some(Answer::Size(found))) => {
                assumed.max(found) <= greatest_alike(assumed.min(found))
            }
            (assumed, found) => assumed == found,
        })
    }
}

/// The greatest size that shares a plan with this one.
pub fn greatest_alike(size: f64) -> f64 {
    SMALL_SIZE.max(SIZE_TOLERANCE * size)
}

/// Answers the planner's questions, and remembers them.
pub struct Oracle<'a> {
    /// Without them, only constants are known.
    values: Option<Values<'a>>,
    asked: RefCell<Assumptions>,
}

impl<'a> Oracle<'a> {
    pub fn new(values: Option<Values<'a>>) -> Self {
        Oracle { values, asked: RefCell::default() }
    }

    pub fn assumptions(&self) -> Assumptions {
        self.asked.take()
    }

    fn ask(&self, question: Question) -> Option<Answer> {
        let exprs = question.exprs();
        if exprs.iter().all(|it| it.as_constant().is_some()) {
            return question.answer(Values { parameters: &[], context: &Context::default() });
        }
        if !matches!(question, Question::Implies { .. })
            && !exprs.iter().all(|it| self.can_compute(it))
        {
            return None;
        }
        let (answer, asked) = (question.answer(self.values?), &mut self.asked.borrow_mut().0);
        if !asked.iter().any(|it| it.0.is_same(&question)) {
            (asked.len() < MAX_QUESTIONS).then(|| asked.push((question, answer)))?;
        }
        answer
    }

    pub fn can_compute(&self, expr: &Expr) -> bool {
        expr.as_constant().is_some() || self.values.is_some() && is_cheap(expr)
    }

    pub fn size(&self, question: Question) -> Option<f64> {
        if let Answer::Size(size) = self.ask(question)? { Some(size) } else { None }
    }

    /// The inner `None` is NULL.
    fn truth(&self, condition: &Expr) -> Option<Option<bool>> {
        if self.values.is_none() || !is_of_parameters(condition) {
            return None;
        }
        if let Answer::Truth(truth) = self.ask(Question::Truth(condition.clone()))? {
            Some(truth)
        } else {
            None
        }
    }

    fn affirms(&self, question: Question) -> bool {
        self.ask(question) == Some(Answer::Truth(Some(true)))
    }

    /// Whether the conditions imply a partial index's, given the parameters.
    pub fn implies(&self, conditions: &[Expr], wanted: &[Expr]) -> bool {
        if implies(conditions, wanted) {
            return true;
        }
        let read = wanted.iter().flat_map(Expr::slots).collect();
        let known = Vec::from_iter(conditions.iter().filter(|it| it.reads_any(&read)).cloned());
        known.iter().any(has_parameter)
            && self.affirms(Question::Implies { known, wanted: wanted.to_vec() })
    }

    /// Spells as `part` whatever is the same but for parameters in place of its constants.
    pub fn respell(&self, expr: &mut Expr, part: &Expr) {
        if self.values.is_some() && !part.arguments().is_empty() && has_parameter(expr) {
            expr.replace(&mut |own| {
                let mut pairs = Vec::new();
                let is_same = !own.arguments().is_empty()
                    && is_alike(own, part, &mut pairs)
                    && pairs.into_iter().all(|(own, constant)| {
                        self.affirms(Question::Is(own.clone(), constant.clone()))
                    });
                is_same.then(|| part.clone())
            });
        }
    }

    /// Drops the parts of conditions and sort keys that the parameters rule out.
    pub fn decide_tree(&self, node: &mut Node) {
        if self.values.is_none_or(|it| it.parameters.is_empty()) {
            return;
        }
        node.for_each_mut(&mut |node| {
            let is_filter = matches!(node.kind, Kind::Filter(_));
            if is_filter || matches!(node.kind, Kind::Join(_) | Kind::Sort { .. }) {
                node.kind.each_expr_mut(&mut |expr| {
                    if is_filter && self.settle(expr) || expr.reads(|_| true) && self.decide(expr) {
                        // What can't be folded is left for a row to fail on.
                        _ = simplify(expr);
                    }
                });
            }
        });
    }

    fn settle(&self, condition: &mut Expr) -> bool {
        self.truth(condition).map(|truth| *condition = Expr::Constant(truth.into())).is_some()
    }

    /// Returns whether it has changed anything.
    fn decide(&self, expr: &mut Expr) -> bool {
        let Expr::Apply(operation, arguments) = expr else { return false };
        let (mut has_changed, last) = (false, arguments.len().saturating_sub(1));
        match operation {
            Operation::And | Operation::Or => {
                arguments.iter_mut().for_each(|it| has_changed |= self.settle(it))
            }
            Operation::Case => arguments[..last]
                .iter_mut()
                .step_by(2)
                .for_each(|it| has_changed |= self.settle(it)),
            Operation::Coalesce if arguments.iter().any(|it| it.reads(|_| true)) => {
                while arguments.len() > 1
                    && let Some(is_null) = self.truth(&arguments[0].clone().null_test())
                {
                    has_changed = true;
                    if is_null == Some(true) {
                        drop(arguments.remove(0))
                    } else {
                        arguments.truncate(1)
                    }
                }
            }
            _ => {}
        }
        arguments.iter_mut().for_each(|it| has_changed |= with_room(|| self.decide(it)));
        has_changed
    }
}

impl Question {
    fn exprs(&self) -> Vec<&Expr> {
        match self {
            Question::Truth(expr) | Question::Count(expr) => vec![expr],
            Question::Rows(.., Selection::Equal(expr) | Selection::Among(expr)) => vec![expr],
            Question::Is(first, second) | Question::Span(first, second) => vec![first, second],
            Question::Implies { known, wanted } => known.iter().chain(wanted).collect(),
            Question::Rows(.., Selection::Between(lower, upper)) => {
                lower.iter().chain(upper).map(|it| &it.0).collect()
            }
        }
    }

    fn is_same(&self, other: &Question) -> bool {
        match (self, other) {
            (Question::Rows(these, _, left), Question::Rows(those, _, right)) => {
                Arc::ptr_eq(these, those) && left == right
            }
            (Question::Implies { known: left, .. }, Question::Implies { known: right, .. })
                if left.len() != right.len() =>
            {
                false
            }
            _ => {
                std::mem::discriminant(self) == std::mem::discriminant(other)
                    && self.exprs() == other.exprs()
            }
        }
    }

    /// `None` if it can't be told, as when computing a value fails.
    fn answer(&self, values: Values<'_>) -> Option<Answer> {
        let inputs = Inputs::new(&[], values.parameters, values.context);
        let value = |expr: &Expr| inputs.value(expr).ok();
        let given = |expr: &Expr| value(expr).filter(|it| !it.is_null());
        Some(match self {
            Question::Truth(expr) => {
                Answer::Truth(value(expr).map(|it| (!it.is_null()).then(|| it.is_true()))?)
            }
            Question::Is(expr, constant) => {
                Answer::Truth(Some(Expr::Constant(value(expr)?) == *constant))
            }
            Question::Implies { known, wanted } => {
                let mut known = known.clone();
                for condition in &mut known {
                    condition.replace(&mut |part| {
                        is_of_parameters(part).then(|| value(part).map(Expr::Constant))?
                    });
                }
                Answer::Truth(Some(implies(&known, wanted)))
            }
            Question::Count(expr) => Answer::Size(match given(expr)? {
                Value::Array(array) => array.elements.len() as f64,
                number => number.as_int().ok()? as f64,
            }),
            Question::Span(from, to) => Answer::Size(
                1.0 + given(to)?.as_int().ok()? as f64 - given(from)?.as_int().ok()? as f64,
            ),
            Question::Rows(spread, rows, selection) => Answer::Size(
                rows * match selection {
                    Selection::Equal(expr) => spread.share_equal(&given(expr)?),
                    Selection::Among(list) => {
                        let Value::Array(list) = given(list)? else { return None };
                        // A long list is of like values.
                        let first = &list.elements[..list.elements.len().min(64)];
                        let sum: f64 = first.iter().map(|it| spread.share_equal(it)).sum();
                        (sum * list.elements.len() as f64 / first.len().max(1) as f64).min(1.0)
                    }
                    Selection::Between(lower, upper) => {
                        let computed = |bound: &Option<Bound>| match bound {
                            Some((expr, is_included)) => {
                                given(expr).map(|it| Some((it, *is_included)))
                            }
                            None => Some(None),
                        };
                        let bounds = [computed(lower)?, computed(upper)?];
                        let [lower, upper] =
                            bounds.each_ref().map(|it| it.as_ref().map(|it| (&it.0, it.1)));
                        spread.share_between(lower, upper)
                    }
                },
            ),
        })
    }
}

fn has_parameter(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part, Expr::Parameter(_)))
}

/// Whether parameters alone decide its value.
fn is_of_parameters(expr: &Expr) -> bool {
    is_cheap(expr) && has_parameter(expr) && expr.volatility() == Volatility::Immutable
}

/// Whether it reads no row, and costs so little that each run can compute it once more, without a break.
fn is_cheap(expr: &Expr) -> bool {
    const FUNCTIONS: [&str; 9] =
        ["+", "-", "*", "||", "lower", "upper", "length", "cardinality", "array_length"];
    !expr.any(&mut |part| match part {
        Expr::Slot(_) | Expr::Operand => true,
        Expr::Apply(Operation::Function(function), _) => {
            let is_time =
                matches!(function.result.category(), Category::DateTime | Category::Timespan);
            function.returns_set() || !is_time && !FUNCTIONS.contains(&function.name)
        }
        Expr::Apply(Operation::Quantified { test, .. }, _) => {
            !matches!(**test, Operation::Compare(_))
        }
        _ => false,
    }) && expr.is_plain()
}

/// Whether the two differ only where `own` has parameters and `part` a constant. It lists those places.
fn is_alike<'e>(own: &'e Expr, part: &'e Expr, pairs: &mut Vec<(&'e Expr, &'e Expr)>) -> bool {
    match (own, part) {
        (_, Expr::Constant(_)) if is_of_parameters(own) => {
            pairs.push((own, part));
            true
        }
        (Expr::Apply(left, these), Expr::Apply(right, those)) => {
            left == right
                && these.len() == those.len()
                && these.iter().zip(those).all(|it| is_alike(it.0, it.1, pairs))
        }
        _ => own == part,
    }
}
