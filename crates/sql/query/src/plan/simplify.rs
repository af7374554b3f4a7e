//! Folding constants, with the errors that PostgreSQL raises when it does so.

use tidepool_types::{Context, Result, Value, Volatility};

use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation};
use crate::lists::bisected;
use crate::node::{Kind, Node, Program};

/// Plans are kept, and planning can't be stopped. So a larger result is left for the run to make.
const MAX_FOLDED_BYTES: usize = 256 << 10;

pub fn simplify_tree(node: &mut Node) -> Result<()> {
    let mut outcome = Ok(());
    node.for_each_mut(&mut |node| {
        if let Kind::Filter(conditions) = &mut node.kind {
            let is_false = |part: &mut Expr| {
                simplify(part).ok().map(|()| part.as_constant() == Some(&Value::Bool(false)))
            };
            if conditions.iter_mut().map_while(is_false).any(|is_false| is_false) {
                *conditions = vec![Expr::Constant(Value::Bool(false))];
            }
        }
        node.kind.each_expr_mut(&mut |expr| {
            if outcome.is_ok() {
                outcome = simplify(expr);
            }
        });
    });
    outcome
}

/// After an error the expression still means what it did.
pub fn simplify(expr: &mut Expr) -> Result<()> {
    let Expr::Apply(operation, arguments) = expr else { return Ok(()) };
    let simpler = match operation {
        Operation::And => connective(arguments, false)?,
        Operation::Or => connective(arguments, true)?,
        Operation::Case => case(arguments)?,
        Operation::Coalesce => coalesce(arguments)?,
        _ => {
            arguments.iter_mut().try_for_each(simplify)?;
            fold(expr)?
        }
    };
    if let Some(simpler) = simpler {
        *expr = simpler;
    }
    Ok(())
}

/// The expressions that would be folded if parameters were constants, and that a run may skip.
pub fn foldable_parts(program: &Program) -> Vec<Expr> {
    fn collect(expr: &Expr, parts: &mut Vec<Expr>) {
        let is_variable = &mut |part: &Expr| match part {
            Expr::Slot(_) | Expr::Operand => true,
            Expr::Apply(Operation::Function(function), _) => function.returns_set(),
            _ => false,
        };
        if !expr.is_plain() || expr.volatility() != Volatility::Immutable || expr.any(is_variable) {
            expr.arguments().iter().for_each(|argument| collect(argument, parts));
        } else if !expr.arguments().is_empty()
            && expr.any(&mut |part| matches!(part, Expr::Parameter(_)))
        {
            parts.push(expr.clone());
        }
    }
    let mut is_decisive = |part: &Expr| {
        matches!(
            part,
            Expr::Constant(Value::Null | Value::Bool(_))
                | Expr::Apply(
                    Operation::Case | Operation::Coalesce | Operation::And | Operation::Or,
                    _
                )
        )
    };
    let mut parts = Vec::new();
    let subqueries = program.subqueries.iter().map(|subquery| &subquery.node);
    let ctes = program.ctes.iter().map(|cte| &cte.node);
    for root in subqueries.chain(ctes).chain([&program.root]) {
        root.for_each(&mut |node| match &node.kind {
            // The rows of an INSERT are computed in any case, unless a constant cuts one short.
            Kind::Values { .. } => node.kind.each_expr(&mut |expr| {
                if expr.any(&mut is_decisive) {
                    collect(expr, &mut parts);
                }
            }),
            kind => kind.each_expr(&mut |expr| collect(expr, &mut parts)),
        });
    }
    parts
}

fn fold(expr: &Expr) -> Result<Option<Expr>> {
    let Expr::Apply(operation, arguments) = expr else { return Ok(None) };
    let is_null = |argument: &Expr| argument.as_constant().is_some_and(Value::is_null);
    Ok(match (operation, &arguments[..]) {
        (Operation::Deferred(_), _) => None,
        (Operation::Function(function), _) if function.returns_set() => None,
        _ if operation.is_strict() && arguments.iter().any(is_null) => Some(Expr::NULL),
        _ if operation.volatility() != Volatility::Immutable => None,
        _ if arguments.iter().all(|argument| argument.as_constant().is_some()) => {
            let value = Inputs::new(&[], &[], &Context::default()).value(expr)?;
            // No number is larger than a short literal such as 1e131071 is.
            let is_made =
                matches!(operation, Operation::Function(_)) && !matches!(value, Value::Numeric(_));
            (!is_made || value.size_bytes() <= MAX_FOLDED_BYTES).then_some(Expr::Constant(value))
        }
        _ => bisected(expr),
    })
}

/// What follows a decisive constant is not even folded.
fn connective(parts: &mut Vec<Expr>, decisive: bool) -> Result<Option<Expr>> {
    let is =
        |part: &Expr, truth: bool| matches!(part, Expr::Constant(Value::Bool(it)) if *it == truth);
    for part in parts.iter_mut() {
        simplify(part)?;
        if is(part, decisive) {
            return Ok(Some(part.clone()));
        }
    }
    parts.retain(|part| !is(part, !decisive));
    Ok(match parts.len() {
        0 => Some(Expr::Constant(Value::Bool(!decisive))),
        1 => parts.pop(),
        _ => None,
    })
}

fn case(arms: &mut Vec<Expr>) -> Result<Option<Expr>> {
    let mut position = 0;
    while position + 1 < arms.len() {
        simplify(&mut arms[position])?;
        match arms[position].as_constant().map(Value::is_true) {
            Some(true) => {
                arms.remove(position);
                arms.truncate(position + 1);
            }
            Some(false) => drop(arms.drain(position..position + 2)),
            None => {
                simplify(&mut arms[position + 1])?;
                position += 2;
            }
        }
    }
    simplify(&mut arms[position])?;
    Ok(if position == 0 { arms.pop() } else { None })
}

fn coalesce(values: &mut Vec<Expr>) -> Result<Option<Expr>> {
    for position in 0..values.len() {
        simplify(&mut values[position])?;
        if values[position].as_constant().is_some_and(|value| !value.is_null()) {
            values.truncate(position + 1);
            break;
        }
    }
    values.retain(|value| !value.as_constant().is_some_and(Value::is_null));
    Ok((values.len() <= 1).then(|| values.pop().unwrap_or_default()))
}
