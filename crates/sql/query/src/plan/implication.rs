//! Whether some conditions imply others, as a query's must imply those of a partial index.

use tidepool_types::{Comparison, Value};

use crate::expr::{Expr, Operation};
use crate::parse::with_room;

/// A longer list is taken as a whole.
const MAX_LISTED: usize = 256;
/// ORs within ANDs within ORs can take exponentially many steps.
const MAX_STEPS: usize = 100_000;

/// A statement that is true or false of a row, and never NULL.
enum Claim<'e> {
    All(Vec<Claim<'e>>),
    Any(Vec<Claim<'e>>),
    /// The value is not NULL.
    Bounded(&'e Expr, Comparison, &'e Value),
    Related(&'e Expr, Comparison, &'e Expr),
    IsNull(&'e Expr, bool),
    Equals(&'e Expr, bool),
}

/// Whether each row of which all of `known` are true has all of `wanted` true. It may miss that.
pub fn implies(known: &[Expr], wanted: &[Expr]) -> bool {
    let mut unmet = wanted.iter().filter(|it| !known.contains(it)).peekable();
    if unmet.peek().is_none() {
        return true;
    }
    let (known, mut steps) =
        (Claim::All(known.iter().map(|it| Claim::of(it, true)).collect()), MAX_STEPS);
    unmet.all(|wanted| known.implies(&Claim::of(wanted, true), &mut steps))
}

/// Whether `expr` is NULL whenever all of its parts that `is_null` picks are.
pub fn becomes_null(expr: &Expr, is_null: &impl Fn(&Expr) -> bool) -> bool {
    is_null(expr)
        || matches!(expr, Expr::Apply(operation, arguments)
            if operation.is_strict() && arguments.iter().any(|it| becomes_null(it, is_null)))
}

/// Whether a condition is never true while all of its parts that `is_null` picks are NULL.
pub fn rejects_nulls(condition: &Expr, is_null: &impl Fn(&Expr) -> bool) -> bool {
    Claim::of(condition, true).rejects_nulls(is_null)
}

impl<'e> Claim<'e> {
    /// That `expr` has the value `truth`.
    fn of(expr: &'e Expr, truth: bool) -> Claim<'e> {
        with_room(|| Claim::of_outermost(expr, truth))
    }

    fn of_outermost(expr: &'e Expr, truth: bool) -> Claim<'e> {
        let joined = |is_all, parts| if is_all { Claim::All(parts) } else { Claim::Any(parts) };
        let bounded = |side, test, value: &'e Value| match (
            if truth { test } else { Comparison::negated(test) },
            value,
        ) {
            (_, Value::Null) => Claim::Any(Vec::new()),
            (Comparison::Equal, Value::Bool(value)) => Claim::of(side, *value),
            (Comparison::NotEqual, Value::Bool(value)) => Claim::of(side, !value),
            (test, _) => Claim::Bounded(side, test, value),
        };
        let listed = |side, test, all: bool, list: &'e Expr| match list {
            Expr::Constant(Value::Array(list)) if list.elements.len() <= MAX_LISTED => joined(
                all == truth,
                list.elements.iter().map(|it| bounded(side, test, it)).collect(),
            ),
            // Only an empty list says anything of NULL.
            _ if all != truth => {
                Claim::All(vec![Claim::Equals(expr, truth), Claim::IsNull(side, false)])
            }
            _ => Claim::Equals(expr, truth),
        };
        let Expr::Apply(operation, arguments) = expr else {
            return match expr.as_constant() {
                Some(value) => joined(*value == Value::Bool(truth), Vec::new()),
                None => Claim::Equals(expr, truth),
            };
        };
        match (operation, &arguments[..]) {
            (Operation::And | Operation::Or, parts) => {
                let is_all = (*operation == Operation::And) == truth;
                joined(is_all, parts.iter().map(|it| Claim::of(it, truth)).collect())
            }
            (Operation::Not, [inner]) => Claim::of(inner, !truth),
            (Operation::Is(value), [inner]) if truth => Claim::of(inner, *value),
            (Operation::Is(value), [inner]) => {
                Claim::Any(vec![Claim::of(inner, !value), Claim::IsNull(inner, true)])
            }
            (Operation::IsNull, [inner]) => Claim::IsNull(inner, truth),
            (Operation::Compare(test), [side, Expr::Constant(value)]) => {
                bounded(side, *test, value)
            }
            (Operation::Compare(test), [Expr::Constant(value), side]) => {
                bounded(side, test.commuted(), value)
            }
            (Operation::Compare(test), [left, right]) => {
                Claim::Related(left, if truth { *test } else { test.negated() }, right)
            }
            (Operation::InSorted, [side, list]) => listed(side, Comparison::Equal, false, list),
            (Operation::Quantified { test, all }, [side, list])
                if let Operation::Compare(test) = **test =>
            {
                listed(side, test, *all, list)
            }
            _ => Claim::Equals(expr, truth),
        }
    }

    fn implies(&self, wanted: &Claim<'_>, steps: &mut usize) -> bool {
        use Claim::*;
        let Some(left) = steps.checked_sub(1) else { return false };
        *steps = left;
        with_room(|| match (self, wanted) {
            (_, All(parts)) => parts.iter().all(|part| self.implies(part, steps)),
            (Any(cases), _) => cases.iter().all(|case| case.implies(wanted, steps)),
            (_, Any(choices)) if choices.iter().any(|choice| self.implies(choice, steps)) => true,
            (All(parts), _) => parts.iter().any(|part| part.implies(wanted, steps)),
            (_, IsNull(value, false)) => self.rejects_nulls(&|part| part == *value),
            (IsNull(left, true), IsNull(right, true)) => left == right,
            (Equals(left, have), Equals(right, want)) => have == want && left == right,
            (Bounded(left, have, at), Bounded(right, want, limit)) => {
                left == right && follows(*have, *want, at.cmp(limit))
            }
            (Related(a, have, b), Related(c, want, d)) => {
                let follows = |want| follows(*have, want, std::cmp::Ordering::Equal);
                (a, b) == (c, d) && follows(*want) || (a, b) == (d, c) && follows(want.commuted())
            }
            _ => false,
        })
    }

    fn rejects_nulls(&self, is_null: &impl Fn(&Expr) -> bool) -> bool {
        match self {
            Claim::All(parts) => parts.iter().any(|it| it.rejects_nulls(is_null)),
            Claim::Any(cases) => cases.iter().all(|it| it.rejects_nulls(is_null)),
            Claim::Related(left, _, right) => {
                becomes_null(left, is_null) || becomes_null(right, is_null)
            }
            Claim::Bounded(value, ..) | Claim::Equals(value, _) | Claim::IsNull(value, false) => {
                becomes_null(value, is_null)
            }
            Claim::IsNull(_, true) => false,
        }
    }
}

/// Whether `x have a` implies `x want b`, given how `a` compares with `b`.
fn follows(have: Comparison, want: Comparison, order: std::cmp::Ordering) -> bool {
    use Comparison::*;
    match (have, want) {
        (Equal, _) => want.holds(order),
        (NotEqual, NotEqual) => order.is_eq(),
        (Greater, Greater | GreaterOrEqual | NotEqual) | (GreaterOrEqual, GreaterOrEqual) => {
            order.is_ge()
        }
        (GreaterOrEqual, Greater | NotEqual) => order.is_gt(),
        (Less, Less | LessOrEqual | NotEqual) | (LessOrEqual, LessOrEqual) => order.is_le(),
        (LessOrEqual, Less | NotEqual) => order.is_lt(),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use tidepool_types::Context;

    use super::*;
    use crate::evaluate::Inputs;
    use crate::expr::Slot;

    fn number(at: u32) -> Value {
        if at == 3 { Value::Null } else { Value::Int(at.into()) }
    }

    /// Over two numbers and a boolean.
    fn condition(random: &mut Rng, depth: u32) -> Expr {
        use Comparison::*;
        let test =
            [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual][random.usize(0..6)];
        let [column, other] = [(); 2].map(|()| Expr::Slot(Slot(random.usize(0..2))));
        let values = Vec::from_iter((0..random.u32(0..3)).map(|_| number(random.u32(0..4))));
        let (value, flag) = (Expr::Constant(number(random.u32(0..4))), random.bool());
        let kind = random.u32(0..if depth == 0 { 6 } else { 11 });
        let mut part = || condition(random, depth - 1);
        match kind {
            0 => Operation::Compare(test).of([column, value]),
            1 => Operation::Compare(test).of([value, column]),
            2 => Operation::Compare(test).of([column, other]),
            3 => column.null_test(),
            4 => Expr::Slot(Slot(2)),
            5 => Operation::Quantified { test: Box::new(Operation::Compare(test)), all: flag }
                .of([column, Expr::Constant(Value::array(values))]),
            6 => Operation::And.of([part(), part()]),
            7 => Operation::Or.of([part(), part()]),
            8 => part().negated(),
            9 => Operation::Is(flag).of([part()]),
            _ => Operation::Compare(test).of([part(), Expr::Constant(Value::Bool(flag))]),
        }
    }

    #[test]
    fn no_row_refutes_an_implication() {
        let (random, context, mut found) = (&mut Rng::with_seed(1), Context::default(), 0);
        for _ in 0..30_000 {
            let (known, wanted) = ([condition(random, 2)], [condition(random, 2)]);
            if !implies(&known, &wanted) {
                continue;
            }
            found += 1;
            for row in 0..48 {
                let flag =
                    [Value::Null, Value::Bool(true), Value::Bool(false)][row as usize / 16].clone();
                let slots = [number(row % 4), number(row / 4 % 4), flag];
                let holds =
                    |it: &Expr| Inputs::new(&slots, &[], &context).value(it).unwrap().is_true();
                assert!(!holds(&known[0]) || holds(&wanted[0]), "{known:?} {wanted:?} {slots:?}");
            }
        }
        assert!(found > 3000, "{found}");
    }
}
