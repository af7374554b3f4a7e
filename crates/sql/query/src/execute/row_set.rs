//! [`RowSet`]: the distinct rows of a subquery that IN, ANY or ALL asks about.
//!
//! They are kept in a hash table. If that outgrows its memory, they are sorted onto a [`Shelf`],
//! where finding one takes the read of a block.

use tidepool_types::{Result, Value};

use super::budget::Reservation;
use super::operator::Cursor;
use super::rows::{KeyTable, Rows};
use super::run::Run;
use super::shelf::{Shelf, partition_point};
use super::sorter::{Order, Sorter};
use crate::Host;
use crate::node::Subquery;

pub struct RowSet {
    /// The rows without a NULL, which alone can equal another.
    whole: Whole,
    with_nulls: KeyTable,
    _memory: [Reservation; 2],
}

enum Whole {
    Hashed(KeyTable),
    /// With the first row of each block, and its number.
    Sorted {
        rows: Box<Shelf>,
        firsts: Rows,
        starts: Vec<usize>,
    },
}

impl RowSet {
    pub async fn of<'p>(
        subquery: &'p Subquery,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<RowSet> {
        let (width, mut cursor) = (subquery.outputs.len(), Cursor::open(&subquery.node, run));
        let (mut table, mut with_nulls) = (KeyTable::new(width), KeyTable::new(width));
        let [mut memory, mut null_memory] = [run.reservation(), run.reservation()];
        let (mut row, mut sorter) = (Vec::new(), None::<Sorter>);
        while cursor.next(run, host).await? {
            row.clear();
            row.extend(run.read(&subquery.outputs));
            if row.iter().any(Value::is_null) {
                with_nulls.intern_within(&row, &mut null_memory)?;
            } else if let Some(sorter) = &mut sorter {
                sorter.push(row.drain(..), run).await?;
            } else if table.intern_within(&row, &mut memory)?.1 && memory.is_crowded() {
                let order = Order { keys: &[], is_total: true };
                let (full, sorter) = (table, sorter.insert(Sorter::new(order, width, run)));
                table = KeyTable::new(width);
                memory.release();
                for number in 0..full.len() {
                    run.breathe().await?;
                    sorter.push(full.key(number).iter().cloned(), run).await?;
                }
            }
        }
        let whole = match sorter {
            Some(sorter) => Box::pin(shelve(sorter, width, run)).await?,
            None => Whole::Hashed(table),
        };
        Ok(RowSet { whole, with_nulls, _memory: [memory, null_memory] })
    }

    /// The rows without a NULL have the numbers below this.
    pub fn whole_count(&self) -> usize {
        match &self.whole {
            Whole::Hashed(table) => table.len(),
            Whole::Sorted { rows, .. } => rows.len(),
        }
    }

    /// Whether those are numbered in the order of their values.
    pub fn is_sorted(&self) -> bool {
        matches!(self.whole, Whole::Sorted { .. })
    }

    pub fn len(&self) -> usize {
        self.whole_count() + self.with_nulls.len()
    }

    pub async fn with_row<T>(&self, number: usize, f: impl FnOnce(&[Value]) -> T) -> Result<T> {
        Ok(match (&self.whole, number.checked_sub(self.whole_count())) {
            (_, Some(number)) => f(self.with_nulls.key(number)),
            (Whole::Hashed(table), None) => f(table.key(number)),
            (Whole::Sorted { rows, .. }, None) => f(&rows.row(number).await?),
        })
    }

    /// Whether it has a row that equals this one.
    pub async fn has(&self, row: &[Value]) -> Result<bool> {
        match &self.whole {
            Whole::Hashed(table) => Ok(table.find(row).is_some()),
            Whole::Sorted { rows, firsts, starts } => {
                let is_at_most = async |block| Ok(firsts.row(block) <= row);
                let next = partition_point(0..starts.len(), is_at_most).await?;
                let Some(block) = next.checked_sub(1) else { return Ok(false) };
                let block = starts[block]..starts.get(next).copied().unwrap_or(rows.len());
                let is_at_most = async |number| Ok(*rows.row(number).await? <= *row);
                Ok(*rows.row(partition_point(block, is_at_most).await? - 1).await? == *row)
            }
        }
    }

    /// `value IN (...)`.
    pub async fn contains(&self, value: &Value) -> Result<Value> {
        Ok(self.verdict(value, self.has(std::slice::from_ref(value)).await?))
    }

    /// The same, if that takes no read.
    pub fn contains_now(&self, value: &Value) -> Option<Value> {
        let Whole::Hashed(table) = &self.whole else { return None };
        Some(self.verdict(value, table.find(std::slice::from_ref(value)).is_some()))
    }

    fn verdict(&self, value: &Value, is_found: bool) -> Value {
        let is_unknown = self.with_nulls.len() > 0 || value.is_null() && self.len() > 0;
        if !is_found && is_unknown { Value::Null } else { Value::Bool(is_found) }
    }
}

async fn shelve(sorter: Sorter<'_>, width: usize, run: &Run<'_>) -> Result<Whole> {
    let (mut sorted, mut last) = (sorter.finish(run).await?, Vec::new());
    let mut rows = Box::new(Shelf::new(width, run.reservation()));
    while let Some(row) = sorted.next().await? {
        run.breathe().await?;
        if rows.len() == 0 || row != last {
            row.clone_into(&mut last);
            rows.push(row.iter().cloned()).await?;
        }
    }
    let starts: Vec<usize> = rows.block_starts().collect();
    let mut firsts = Rows::new(width, run.reservation());
    for &start in &starts {
        run.breathe().await?;
        firsts.push(rows.row(start).await?.iter().cloned())?;
    }
    Ok(Whole::Sorted { rows, firsts, starts })
}
