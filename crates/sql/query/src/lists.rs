//! The long lists of `= ANY` and `<> ALL` that one execution searches again and again, kept in order.
//!
//! The planner sorts a list of constants. These are the others: parameters, what is computed from them, a subquery's
//! array, or an outer row's.

use std::sync::Arc;

use tidepool_types::{Array, Comparison, Value};

use crate::expr::{Expr, Operation};

/// A longer list is searched by bisection.
pub const SHORT_LIST: usize = 8;
/// To sort a list costs about as much as so many searches from its start.
const SEARCHES_BEFORE_SORTING: usize = 8;
/// Each search goes through them all.
const MAX_LISTS: usize = 16;

/// They are known by the addresses of their expressions, which must outlive it.
#[derive(Default)]
pub struct Lists(Vec<List>);

struct List {
    address: usize,
    /// Whether its expression has one value for the whole execution.
    is_fixed: bool,
    /// The last that it had. Holding it keeps another from having its address.
    array: Arc<Array>,
    searches: usize,
    sorted: Option<Arc<Array>>,
}

/// Whether the test is that of `= ANY`, or of `<> ALL`, which is its negation.
pub fn is_membership(test: &Operation, all: bool) -> bool {
    let wanted = if all { Comparison::NotEqual } else { Comparison::Equal };
    matches!(test, Operation::Compare(it) if *it == wanted)
}

/// The same test by bisection, if it is of a long list of constants.
pub fn bisected(expr: &Expr) -> Option<Expr> {
    match (expr, expr.arguments()) {
        (
            Expr::Apply(Operation::Quantified { test, all }, _),
            [value, Expr::Constant(Value::Array(array))],
        ) if array.elements.len() > SHORT_LIST && is_membership(test, *all) => {
            let found = Operation::InSorted.of([value.clone(), Expr::Constant(sorted(array))]);
            Some(if *all { found.negated() } else { found })
        }
        _ => None,
    }
}

fn sorted(array: &Array) -> Value {
    let mut elements = array.elements.clone();
    elements.sort();
    Value::array(elements)
}

impl Lists {
    /// The value that a list had, if it is sure to have that again.
    pub fn fixed(&self, list: &Expr) -> Option<Arc<Array>> {
        let known = self.0.iter().find(|it| it.address == std::ptr::from_ref(list).addr());
        known.filter(|it| it.is_fixed).map(|it| it.array.clone())
    }

    /// Counts a search of a list, which has this value now. Returns that in order, once sorting pays.
    pub fn search(&mut self, list: &Expr, array: &Arc<Array>) -> Option<Arc<Array>> {
        let address = std::ptr::from_ref(list).addr();
        let new =
            |is_fixed| List { address, is_fixed, array: array.clone(), searches: 0, sorted: None };
        let Some(known) = self.0.iter_mut().find(|it| it.address == address) else {
            let varies = &mut |it: &Expr| matches!(it, Expr::Slot(_) | Expr::Operand);
            if self.0.len() < MAX_LISTS {
                self.0.push(new(list.is_plain() && !list.any(varies)));
            }
            return None;
        };
        if !Arc::ptr_eq(&known.array, array) {
            *known = new(known.is_fixed);
        }
        known.searches += 1;
        if known.searches == SEARCHES_BEFORE_SORTING
            && let Value::Array(sorted) = sorted(array)
        {
            known.sorted = Some(sorted);
        }
        known.sorted.clone()
    }

    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }
}
