//! What PostgreSQL makes of a write's conditions for the written table alone, given the parameters.

use tidepool_types::{Comparison, Context, Type, Value};

use super::conditions::Conditions;
use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation};
use crate::node::TableSlots;
use crate::parse::with_room;
use crate::plan::negation::having;
use crate::plan::simplify;

const FALSE: Expr = Expr::Constant(Value::Bool(false));

/// `side test ANY (items)`, or ALL, with a constant list.
pub(super) struct List<'e> {
    pub side: &'e Expr,
    pub test: Comparison,
    pub all: bool,
    pub items: &'e [Value],
}

/// The conditions that read only the table. `None` if PostgreSQL knows it to be empty.
pub(super) fn restrictions(
    conditions: &Conditions,
    of: &TableSlots,
    parameters: &[Value],
    context: &Context,
) -> Option<Vec<Expr>> {
    let folded = |conditions: &[Expr]| {
        let mut all = Operation::And.of(conditions);
        all.replace(&mut |it| match it {
            Expr::Parameter(at) => parameters.get(*at).cloned().map(Expr::Constant),
            _ => None,
        });
        // PostgreSQL has read its literals while parsing.
        all.replace(&mut |it| match it {
            Expr::Apply(Operation::Cast(cast), _) if cast.from == Type::Unknown => {
                it.arguments()[0].as_constant()?;
                Inputs::new(&[], &[], context).value(it).ok().map(Expr::Constant)
            }
            _ => None,
        });
        Some(canonical(all, false)).filter(|it| *it != FALSE).map(Expr::into_conjuncts)
    };
    let is_consistent = |it: &Vec<Expr>| with_equivalences(it.clone()).is_some();
    let (linked, isolated) =
        (folded(&conditions.all).and_then(with_equivalences), folded(&conditions.isolated));
    if !conditions.is_joined && (linked.is_none() || isolated.is_none()) {
        return None;
    }
    let mut own =
        Vec::from_iter(linked.into_iter().chain(isolated.filter(is_consistent)).flatten());
    own.retain(|it| it.reads(|_| true) && !it.reads(|slot| !of.contains(slot)));
    Some(own)
}

/// With constants folded, NOTs moved inward, and what all arms of an OR share taken out. In a CHECK, NULL is true.
pub(super) fn canonical(mut condition: Expr, is_check: bool) -> Expr {
    // The run raises any error.
    _ = simplify(&mut condition);
    let mut condition = having(condition, true);
    _ = simplify(&mut condition);
    factored(condition, is_check)
}

fn factored(condition: Expr, is_check: bool) -> Expr {
    let (joint, parts) = match condition {
        Expr::Apply(joint @ (Operation::And | Operation::Or), parts) => (joint, parts),
        Expr::Constant(Value::Null) => return Expr::Constant(is_check.into()),
        other => return other,
    };
    let (neutral, decisive) = match joint {
        Operation::And => (Expr::TRUE, FALSE),
        _ => (FALSE, Expr::TRUE),
    };
    let mut flat = Vec::new();
    for part in parts {
        match with_room(|| factored(part, is_check)) {
            Expr::Apply(inner, parts) if inner == joint => flat.extend(parts),
            part if part == decisive => return part,
            part if part == neutral => {}
            part => flat.push(part),
        }
    }
    if flat.len() < 2 {
        return flat.pop().unwrap_or(neutral);
    }
    if joint == Operation::And {
        return joint.of(flat);
    }
    let mut arms = Vec::from_iter(flat.into_iter().map(Expr::into_conjuncts));
    let mut shared = arms[0].clone();
    shared.retain(|it| arms.iter().all(|arm| arm.contains(it)));
    arms.iter_mut().for_each(|arm| arm.retain(|it| !shared.contains(it)));
    let conjunction = |mut parts: Vec<Expr>| match parts.len() {
        1 => parts.remove(0),
        _ => Operation::And.of(parts),
    };
    if !arms.iter().any(Vec::is_empty) {
        shared.push(Operation::Or.of(Vec::from_iter(arms.into_iter().map(conjunction))));
    }
    conjunction(shared)
}

/// Has each of some equal expressions equal the value that one of them does. `None` if that is two constants.
fn with_equivalences(conditions: Vec<Expr>) -> Option<Vec<Expr>> {
    let (mut classes, mut rest) = (Vec::<Vec<Expr>>::new(), Vec::new());
    for condition in conditions {
        let is_truth = |it: &Expr| matches!(it, Expr::Constant(Value::Bool(_)));
        match condition {
            Expr::Apply(Operation::Compare(Comparison::Equal), mut members)
                if members.iter().any(|it| it.reads(|_| true))
                    && !members.iter().any(|it| it.is_volatile() || is_truth(it)) =>
            {
                if members[0] == members[1] {
                    rest.push(members.remove(0).null_test().negated());
                    continue;
                }
                let is_linked = |class: &mut Vec<Expr>| members.iter().any(|it| class.contains(it));
                let mut class = Vec::from_iter(classes.extract_if(.., is_linked).flatten());
                members.retain(|it| !class.contains(it));
                class.extend(members);
                classes.push(class);
            }
            other => rest.push(other),
        }
    }
    let equal = |left, right| Operation::Compare(Comparison::Equal).of([left, right]);
    // PostgreSQL has a date and its cast in one class, and so may go by the other's value.
    let casts =
        classes.iter().flatten().filter(|it| matches!(it, Expr::Apply(Operation::Cast(_), _)));
    let is_listed =
        |it: &Expr| it.reads(|_| true) && classes.iter().flatten().any(|other| other == it);
    let split = Vec::from_iter(
        casts
            .filter(|it| is_listed(&it.arguments()[0]))
            .flat_map(|it| [it.clone(), it.arguments()[0].clone()]),
    );
    classes.retain(|class| !class.iter().any(|it| split.contains(it)));
    for class in classes {
        let (members, values): (Vec<_>, Vec<_>) =
            class.into_iter().partition(|it| it.reads(|_| true));
        // Beside a stable value, there is no telling which PostgreSQL goes by.
        let constants: Vec<_> =
            values.iter().map(Expr::as_constant).collect::<Option<_>>().unwrap_or_default();
        let value = match (&constants[..], &values[..], &members[..]) {
            ([first, others @ ..], ..) if others.iter().any(|it| it != first) => return None,
            ([first, ..], ..) => Expr::Constant((*first).clone()),
            (_, [stable], _) => stable.clone(),
            (_, [], [left, right]) => {
                rest.push(equal(left.clone(), right.clone()));
                continue;
            }
            _ => continue,
        };
        rest.extend(members.into_iter().map(|it| equal(it, value.clone())));
    }
    Some(rest)
}

pub(super) fn list_in(condition: &Expr) -> Option<List<'_>> {
    let Expr::Apply(operation, arguments) = condition else { return None };
    let (test, all) = match operation {
        Operation::Not if let Expr::Apply(Operation::InSorted, _) = arguments[0] => {
            return Some(List { test: Comparison::NotEqual, all: true, ..list_in(&arguments[0])? });
        }
        Operation::InSorted => (Comparison::Equal, false),
        Operation::Quantified { test, all } if let Operation::Compare(test) = **test => {
            (test, *all)
        }
        _ => return None,
    };
    let items = &arguments[1].as_constant()?.as_array().ok()?.elements;
    Some(List { side: &arguments[0], test, all, items })
}
