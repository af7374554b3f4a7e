//! [`RowSet`]: the distinct rows of a subquery that IN, ANY or ALL asks about.

use tidepool_types::{Result, Value};

use super::distinct::DistinctRows;
use super::run::Run;
use super::shelf::ShelfRow;
use super::wait::Step;

pub struct RowSet {
    /// The rows without a NULL, which alone can equal another. They have the first numbers.
    pub whole: DistinctRows,
    with_nulls: DistinctRows,
}

impl RowSet {
    pub fn new(width: usize, run: &Run<'_>) -> RowSet {
        let [whole, with_nulls] = [(); 2].map(|()| DistinctRows::new(width, run.reservation()));
        RowSet { whole, with_nulls }
    }

    /// This and the next two are as for [`DistinctRows`].
    pub fn insert(&mut self, row: &[Value]) -> Result<()> {
        if row.iter().any(Value::is_null) { &mut self.with_nulls } else { &mut self.whole }
            .insert(row)
    }

    pub fn make_room(&mut self, run: &Run<'_>) -> Step<()> {
        self.whole.make_room(run)?;
        self.with_nulls.make_room(run)
    }

    pub fn finish(&mut self, run: &Run<'_>) -> Step<()> {
        self.whole.finish(run)?;
        self.with_nulls.finish(run)
    }

    pub fn len(&self) -> usize {
        self.whole.len() + self.with_nulls.len()
    }

    pub fn row(&self, number: usize) -> Step<ShelfRow<'_>> {
        match number.checked_sub(self.whole.len()) {
            Some(number) => self.with_nulls.row(number),
            None => self.whole.row(number),
        }
    }

    /// `value IN (...)`.
    pub fn contains(&self, value: &Value) -> Step<Value> {
        let is_found = self.whole.has(std::slice::from_ref(value))?;
        let is_unknown = self.with_nulls.len() > 0 || value.is_null() && self.len() > 0;
        Ok(if !is_found && is_unknown { Value::Null } else { Value::Bool(is_found) })
    }
}
