//! Which conditions may run before a window, a GROUP BY or a DISTINCT ON.
//!
//! It is not enough that they read only keys. Equal keys can be spelled differently, as 1.0 and 1.00 are, or `'a'` and
//! `'A'` as `citext`, and a condition that sees the spelling would keep part of a group.

use tidepool_types::{Category, Type};

use super::rewrite::Planner;
use crate::expr::{Deferred, Expr, Operation};
use crate::parse::with_room;

impl Planner<'_> {
    /// Whether `condition` is the same for all spellings of its parts that are keys.
    pub(super) fn keeps_groups_whole(
        &self,
        condition: &Expr,
        is_key: &dyn Fn(&Expr) -> bool,
    ) -> bool {
        self.reads_keys_blindly(condition, is_key).is_some()
    }

    /// Whether it reads a key, or `None` if it might see how one is spelled.
    fn reads_keys_blindly(&self, expr: &Expr, is_key: &dyn Fn(&Expr) -> bool) -> Option<bool> {
        let (Expr::Apply(operation, arguments), false) = (expr, is_key(expr)) else {
            return Some(is_key(expr) || *expr == Expr::Operand);
        };
        let mut reads_key = false;
        for (at, argument) in arguments.iter().enumerate() {
            if with_room(|| self.reads_keys_blindly(argument, is_key))? {
                reads_key = self.ignores_spelling(operation, at).then_some(true)?;
            }
        }
        Some(reads_key)
    }

    /// Whether equal values of one argument give equal results.
    fn ignores_spelling(&self, operation: &Operation, at: usize) -> bool {
        use Operation::*;
        match operation {
            Function(function) => function.arguments.get(at).is_some_and(has_one_spelling),
            Cast(cast) => {
                has_one_spelling(&cast.from)
                    || matches!((&cast.from, &cast.to), (Type::Bpchar(_), Type::Text))
                    || [&cast.from, &cast.to].iter().all(|it| it.category() == Category::Numeric)
            }
            Deferred(self::Deferred::Function(function)) => {
                function.inputs().nth(at).is_some_and(|it| has_one_spelling(&it.data_type))
            }
            Deferred(self::Deferred::Subquery { id, .. }) => {
                let subquery = &self.subqueries[*id];
                subquery.is_membership() && at < subquery.outputs.len()
            }
            Same(test) | Quantified { test, .. } => self.ignores_spelling(test, at),
            Compare(_) | Integer(..) | InSorted | Narrow(..) => true,
            And | Or | Not | IsNull | FieldsAreNull(_) | Is(_) => true,
            Case | Coalesce | Greatest | Least | Let | Array | Row(_) | Field(_) | Subscript => {
                true
            }
            Deferred(_) | Statistic(_) | Fail(_) | Reshape(_) => false,
        }
    }
}

fn has_one_spelling(of: &Type) -> bool {
    use Type::*;
    of.is_integer()
        || matches!(
            of,
            Bool | Text | Varchar(_) | Name | Char | Bytea | Uuid | Oid | Enum(_) | Money
        )
        || matches!(of, Date | Time(_) | Timestamp(_) | TimestampTz(_))
}
