//! [`Spool`]: any number of rows, kept outside an execution.

use std::rc::Rc;

use tidepool_types::{Result, Value};

use super::budget::{Budget, Reservation};
use super::rows::weigh;
use super::shelf::Shelf;
use crate::Host;

/// A [`Shelf`] with a budget and a temporary file of its own.
pub struct Spool {
    budget: Rc<Budget>,
    /// The first row tells its width.
    shelf: Option<Shelf>,
    last_read: Vec<Value>,
}

impl Spool {
    pub fn new(host: &dyn Host) -> Spool {
        let budget = Budget::new(host.work_space().clone(), host.memory_limit_bytes());
        Spool { budget, shelf: None, last_read: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.shelf.as_ref().map_or(0, Shelf::len)
    }

    pub fn held_bytes(&self) -> usize {
        self.budget.held_bytes() + weigh(&self.last_read)
    }

    pub async fn push(&mut self, row: &[Value]) -> Result<()> {
        let new_shelf = || Shelf::new(row.len(), Reservation::new(self.budget.clone()));
        self.shelf.get_or_insert_with(new_shelf).push(row.iter().cloned())?;
        self.budget.attend().await
    }

    /// By its number, from zero.
    pub async fn row(&mut self, number: usize) -> Result<Option<&[Value]>> {
        let Some(shelf) = self.shelf.as_ref().filter(|it| number < it.len()) else {
            return Ok(None);
        };
        self.last_read = self.budget.complete(|| Ok(shelf.row(number)?.to_vec())).await?;
        Ok(Some(&self.last_read))
    }
}
