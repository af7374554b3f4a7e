//! Taking CASE, GREATEST and LEAST out of an assignment, so that what is left may be an increment.

use tidepool_types::Comparison;

use super::increment::is_fixed;
use crate::expr::{Expr, Operation};

/// Each branch repeats the conditions before it, so larger expressions are left whole.
const MAX_SIZE: usize = 128;

/// The expression is `value` wherever all of `conditions` are true.
#[derive(Clone)]
pub struct Branch {
    pub conditions: Vec<Expr>,
    pub value: Expr,
}

/// Whether the row decides which of its arguments some part of it gives.
pub fn chooses(expr: &Expr) -> bool {
    use Operation::{Case, Coalesce, Greatest, Least};
    expr.any(&mut |part| {
        matches!(part, Expr::Apply(Case | Coalesce | Greatest | Least, _)) && !is_fixed(part)
    })
}

/// They need not cover every row.
pub fn branches(expr: &Expr) -> Vec<Branch> {
    let whole = || vec![Branch { conditions: Vec::new(), value: expr.clone() }];
    let Expr::Apply(operation, arguments) = expr else { return whole() };
    if expr.size() > MAX_SIZE || !expr.is_plain() || !chooses(expr) {
        return whole();
    } else if *operation == Operation::Case {
        return of_case(arguments);
    }
    let varying = Vec::from_iter((0..arguments.len()).filter(|&at| !is_fixed(&arguments[at])));
    let [place] = varying[..] else { return whole() };
    let mut found = branches(&arguments[place]);
    for Branch { conditions, value } in &mut found {
        // At a tie the bound could win, and a numeric would then have its scale.
        let test = match operation {
            Operation::Greatest => Comparison::Greater,
            Operation::Least => Comparison::Less,
            _ => {
                let mut arguments = arguments.clone();
                arguments[place] = std::mem::take(value);
                *value = operation.clone().of(arguments);
                continue;
            }
        };
        let bounds = arguments.iter().filter(|it| is_fixed(it));
        conditions
            .extend(bounds.map(|it| Operation::Compare(test).of([value.clone(), it.clone()])));
    }
    found
}

fn of_case(arguments: &[Expr]) -> Vec<Branch> {
    let (mut found, mut passed) = (Vec::new(), Vec::new());
    for arm in arguments.chunks(2) {
        let (result, when) = arm.split_last().expect("no chunk is empty");
        for mut branch in branches(result) {
            let own = when.iter().cloned().flat_map(Expr::into_conjuncts);
            branch.conditions.splice(..0, passed.iter().cloned().chain(own));
            found.push(branch);
        }
        passed.extend(when.iter().map(is_passed));
    }
    found
}

/// A condition under which CASE goes on past `when`.
fn is_passed(when: &Expr) -> Expr {
    match when {
        _ if is_fixed(when) => Operation::Is(true).of([when.clone()]).negated(),
        Expr::Apply(Operation::Compare(test), sides) => {
            Operation::Compare(test.negated()).of(sides.clone())
        }
        Expr::Apply(Operation::Not, inner) => inner[0].clone(),
        _ => when.clone().negated(),
    }
}
