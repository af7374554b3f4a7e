//! Telling expressions apart as they were written, in a query with grouping sets.
//!
//! There a key is NULL in the sets that lack it, so it matters which key an expression is, and whether it is one. But the
//! binder drops casts that change nothing, and builds some operators from others. So until the keys have been found,
//! each expression of the text is under a mark, which is a cast from its type to the same type.

use tidepool_types::{Cast, CastContext};

use super::{Binder, Clause, Typed};
use crate::expr::{Expr, Operation};
use crate::parse::with_room;

impl Binder<'_> {
    pub(super) fn marked_as_written(&self, value: Typed) -> Typed {
        let may_be_key = self.levels.last().is_some_and(|level| {
            use Clause::*;
            level.has_grouping_sets
                && matches!(level.clause, Select | Having | WindowDefinition | Plain("GROUP BY"))
        });
        // A row's fields may yet be cast one by one.
        if !may_be_key
            || matches!(value.expr, Expr::Apply(Operation::Row(_), _))
            || !value.expr.reads(|slot| self.is_local(slot))
        {
            return value;
        }
        let (from, to) = (value.data_type.clone(), value.data_type.clone());
        let mark = Cast { from, to, context: CastContext::Explicit, is_compared: false };
        Typed { expr: Operation::Cast(Box::new(mark)).of([value.expr]), ..value }
    }
}

pub(super) fn remove_marks(expr: &mut Expr) {
    with_room(|| expr.arguments_mut().iter_mut().for_each(remove_marks));
    if let Expr::Apply(Operation::Cast(cast), marked) = expr
        && cast.from == cast.to
    {
        *expr = marked.remove(0);
    }
}
