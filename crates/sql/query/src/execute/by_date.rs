//! [`ByDate`]: what a worker's expressions of one date have come to.
//!
//! `to_char`, `date_trunc` and their like take far longer than a lookup, and a report meets few different days.

use rustc_hash::FxHashMap;
use tidepool_types::Value;

use crate::expr::{Expr, Slot};

/// Of all expressions together.
const MAX_RESULTS: usize = 1 << 15;
const MAX_RESULT_BYTES: usize = 96;

#[derive(Default)]
pub struct ByDate {
    /// The only slot that each reads, if the expression gives the same each time.
    slots: FxHashMap<*const Expr, Option<Slot>>,
    results: FxHashMap<Question, Value>,
}

pub type Question = (*const Expr, i32);

impl ByDate {
    #[inline]
    pub fn question(&mut self, expr: &Expr, values: &[Value]) -> Option<Question> {
        let only_slot = || {
            let read = expr.slots();
            read.first().copied().filter(|_| read.len() == 1 && expr.is_plain())
        };
        match values[self.slots.entry(expr).or_insert_with(only_slot).as_ref()?.0] {
            Value::Date(day) => Some((expr, day)),
            _ => None,
        }
    }

    pub fn answer(&self, question: &Question) -> Option<Value> {
        self.results.get(question).cloned()
    }

    pub fn keep(&mut self, question: Question, result: &Value) {
        if self.results.len() < MAX_RESULTS && result.size_bytes() <= MAX_RESULT_BYTES {
            self.results.insert(question, result.clone());
        }
    }
}
