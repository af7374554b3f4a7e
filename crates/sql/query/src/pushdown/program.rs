//! [`Program`]: a fragment that is ready to run on page after page.
//!
//! Each test narrows down all of a page's rows before the next begins, and reads only its own columns. An error
//! may so come from another row than the reader would meet first, which is one reason why it is never passed on.

use std::cell::Cell;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidepool_base::{Field, Row, RowBatch, planted};
use tidepool_catalog::Column;
use tidepool_types::{Accumulator, Context, Result, SqlError, Type, Value};

use super::batch::{Batch, Buffers, Rows};
use super::kernels::{Number, Numbers, Test};
use super::{Fragment, MAX_SUMMARY_BYTES, Output, SIFTED_KEY, Summary};
use crate::bloom::BloomFilter;
use crate::evaluate::Inputs;
use crate::execute::KeyTable;
use crate::expr::{Expr, Slot};

/// The clock is read whenever about so many bytes have been through so many parts of expressions.
const WORK_PER_CLOCK_READING: usize = 256 << 10;
/// A kernel runs to its end.
const MAX_KERNEL_PARTS: usize = 64;
const MAX_ROW_BYTES: usize = 64 << 10;
/// A summary of more groups than this, and than half of the rows, costs more than the rows.
const FEW_GROUPS: usize = 8;
/// The group of a row that a call's FILTER leaves out.
const NO_GROUP: u32 = u32::MAX;

pub struct Program {
    /// By position.
    columns: Vec<Option<Column>>,
    /// Those that have kernels come first.
    filter: Vec<Compiled>,
    /// The columns of the join filters.
    keys: Vec<Compiled>,
    /// For each column up to the last that the reader wants, whether it does.
    kept: Vec<bool>,
    is_final: bool,
    groups: Option<(Vec<Compiled>, Vec<Call>)>,
}

struct Compiled {
    expr: Expr,
    parts: usize,
    columns: Vec<usize>,
    test: Option<Test>,
    number: Option<Number>,
}

struct Call {
    empty: Accumulator,
    filter: Option<Compiled>,
    /// None for `count(*)`.
    argument: Option<Compiled>,
}

enum Values {
    Numbers(Numbers),
    Any(Vec<Value>),
}

/// One page's turn.
struct Pass<'a> {
    program: &'a Program,
    batch: Batch<'a>,
    context: &'a Context,
    slots: Vec<Value>,
    work: Cell<usize>,
}

impl Program {
    /// `None` if the fragment is malformed.
    pub fn new(fragment: &Fragment) -> Option<Program> {
        let mut columns = Vec::new();
        for (position, column) in &fragment.columns {
            columns.resize(columns.len().max(usize::from(*position) + 1), None);
            columns[usize::from(*position)] = Some(column.clone());
        }
        let types = |position: usize| Some(&columns.get(position)?.as_ref()?.data_type);
        let compile = |expr: &Expr| {
            let read = expr.slots().into_iter().map(|slot| types(slot.0).and(Some(slot.0)));
            let small = Some(expr).filter(|expr| expr.size() <= MAX_KERNEL_PARTS);
            let (test, number) = (
                small.and_then(|it| Test::of(it, &types)),
                small.and_then(|it| Number::of(it, &types)),
            );
            let columns = read.collect::<Option<_>>()?;
            Some(Compiled { expr: expr.clone(), parts: expr.size(), columns, test, number })
        };
        let all = |exprs: &[Expr]| exprs.iter().map(compile).collect::<Option<Vec<_>>>();
        let mut filter = all(&fragment.filter)?;
        filter.sort_by_key(|condition| condition.test.is_none());
        let keys =
            Vec::from_iter(fragment.join_filters.iter().map(|it| Expr::Slot(Slot(it.0.into()))));
        let groups = match &fragment.output {
            Output::Candidates | Output::Rows => None,
            Output::Groups { keys, calls } => {
                let calls = calls.iter().map(|call| {
                    let (filter, argument) =
                        (all(call.filter.as_slice())?.pop(), all(&call.arguments)?.pop());
                    Some(Call { empty: call.function.accumulator()?, filter, argument })
                });
                Some((all(keys)?, calls.collect::<Option<_>>()?))
            }
        };
        let width = fragment.kept.iter().max().map_or(0, |last| usize::from(*last) + 1);
        let kept = (0..width).map(|position| fragment.kept.contains(&(position as u16))).collect();
        let (keys, is_final) = (all(&keys)?, !matches!(fragment.output, Output::Candidates));
        Some(Program { columns, filter, keys, kept, is_final, groups })
    }

    /// `filters` has one for each of the fragment's, if it has come. Nothing is put out if it fails.
    pub fn run(
        &self,
        (rows, buffers): (&Rows<'_>, &mut Buffers),
        filters: &[Option<Arc<BloomFilter>>],
        context: &Context,
        output: &mut RowBatch,
    ) -> Result<()> {
        if rows.iter().any(|(_, row)| row.len() > MAX_ROW_BYTES) {
            return Err(left_to_the_reader());
        }
        let (batch, work) = (Batch::new(rows, buffers), Cell::new(0));
        let mut pass = Pass { program: self, batch, context, slots: Vec::new(), work };
        let (quick, slow) =
            self.filter.split_at(self.filter.partition_point(|it| it.test.is_some()));
        quick.iter().try_for_each(|condition| pass.keep_if(condition))?;
        for (key, filter) in self.keys.iter().zip(filters) {
            let Some(filter) = filter else { continue };
            let (values, count) = (pass.values(key)?, pass.batch.len());
            pass.batch.narrow((0..count).map(|place| filter.may_have(&values.get(place))));
            values.recycle(&mut pass.batch);
        }
        slow.iter().try_for_each(|condition| pass.keep_if(condition))?;
        if pass.batch.len() == 0 {
            return Ok(());
        }
        match self
            .groups
            .as_ref()
            .map(|(keys, calls)| pass.summarize(keys, calls))
            .transpose()?
            .flatten()
        {
            Some(summary) => summary.encode(output),
            None => pass.put_rows(output),
        }
    }
}

pub fn left_to_the_reader() -> SqlError {
    SqlError::internal("the page is left to the reader")
}

impl Values {
    fn recycle(self, batch: &mut Batch<'_>) {
        if let Values::Numbers(numbers) = self {
            numbers.recycle(batch);
        }
    }

    #[inline(always)]
    fn get(&self, place: usize) -> Value {
        match self {
            Values::Numbers(numbers) => numbers.value(place),
            Values::Any(values) => values[place].copied(),
        }
    }
}

impl Pass<'_> {
    /// Fails once the page's time is up.
    fn note_work(&self, work: usize) -> Result<()> {
        self.work.update(|done| done + work);
        if self.work.get() < WORK_PER_CLOCK_READING {
            return Ok(());
        }
        self.work.set(0);
        self.context.admit_call(&[])
    }

    fn keep_if(&mut self, condition: &Compiled) -> Result<()> {
        if self.batch.len() > 0 {
            let verdicts = self.verdicts(condition)?;
            self.batch.narrow(verdicts.into_iter());
        }
        Ok(())
    }

    fn verdicts(&mut self, condition: &Compiled) -> Result<Vec<bool>> {
        self.note_work(64 * condition.parts * self.batch.len())?;
        match condition.test.as_ref().and_then(|test| test.verdicts(&mut self.batch)) {
            Some(verdicts) => Ok(verdicts),
            None => self.row_by_row(condition, |inputs| {
                inputs.all_hold(std::slice::from_ref(&condition.expr))
            }),
        }
    }

    fn values(&mut self, compiled: &Compiled) -> Result<Values> {
        self.note_work(64 * compiled.parts * self.batch.len())?;
        if let Some(numbers) = compiled.number.as_ref().and_then(|it| it.evaluate(&mut self.batch))
        {
            return Ok(Values::Numbers(numbers));
        }
        let mut bytes = 0;
        let values = self.row_by_row(compiled, |inputs| {
            let value = inputs.value(&compiled.expr)?;
            bytes += value.size_bytes();
            let is_too_much = bytes > 4 * MAX_SUMMARY_BYTES && !planted!(pushdown_has_no_budget);
            if is_too_much { Err(left_to_the_reader()) } else { Ok(value) }
        });
        values.map(Values::Any)
    }

    fn row_by_row<T: Clone>(
        &mut self,
        compiled: &Compiled,
        mut each: impl FnMut(Inputs<'_>) -> Result<T>,
    ) -> Result<Vec<T>> {
        compiled.columns.last().into_iter().for_each(|&last| self.batch.locate(last));
        self.slots.resize(self.program.columns.len(), Value::Null);
        let (mut results, mut last) = (Vec::<T>::with_capacity(self.batch.len()), None);
        // Neighbouring rows are often of one day.
        let is_date = |at: usize| {
            self.program.columns[at].as_ref().is_some_and(|it| it.data_type == Type::Date)
        };
        let only_date =
            compiled.columns.first().filter(|it| compiled.columns.len() == 1 && is_date(**it));
        for row in self.batch.selected() {
            if let Some(field) = only_date.map(|&position| self.batch.encoded(row, position))
                && last.replace(field) == Some(field)
            {
                results.extend(results.last().cloned());
                continue;
            }
            self.note_work(compiled.parts * self.batch.size_bytes(row).max(512))?;
            for &position in &compiled.columns {
                let column =
                    self.program.columns[position].as_ref().expect("it was there to compile");
                column.decode_into(self.batch.field(row, position), &mut self.slots[position])?;
            }
            results.push(each(Inputs::new(&self.slots, &[], self.context))?);
        }
        Ok(results)
    }

    fn put_rows(&mut self, output: &mut RowBatch) -> Result<()> {
        let (Program { kept, is_final, .. }, batch) = (self.program, &mut self.batch);
        let (null, mut slim) = (Row::from_iter([Field::Null]), Vec::with_capacity(256));
        batch.locate(kept.len().saturating_sub(1));
        for (place, row) in batch.selected().enumerate() {
            slim.clear();
            for (position, &is_kept) in kept.iter().enumerate() {
                match batch.encoded(row, position) {
                    [] => break,
                    field if is_kept => slim.extend_from_slice(field),
                    _ => slim.push(null[0]),
                }
            }
            let key = if *is_final { SIFTED_KEY } else { batch.key(row) };
            if place == 0 {
                output.reserve(batch.len() * (key.len() + slim.len() + 4).min(256));
            }
            output.push(key, &slim);
        }
        Ok(())
    }

    /// `None` if the groups are too many to be worth it.
    fn summarize(&mut self, keys: &[Compiled], calls: &[Call]) -> Result<Option<Summary>> {
        let Some((all, mut summary)) = self.group(keys)? else { return Ok(None) };
        summary.states.reserve_exact(summary.groups * calls.len());
        (0..summary.groups)
            .for_each(|_| summary.states.extend(calls.iter().map(|call| call.empty.clone())));
        for (number, Call { empty, filter, argument }) in calls.iter().enumerate() {
            let filtered =
                filter.as_ref().map(|filter| self.verdicts(filter)).transpose()?.map(|verdicts| {
                    Vec::from_iter(
                        all.iter()
                            .zip(verdicts)
                            .map(|(&group, is_in)| if is_in { group } else { NO_GROUP }),
                    )
                });
            let (groups, states) =
                (filtered.as_ref().unwrap_or(&all), &mut summary.states[number..]);
            let values = argument.as_ref().map(|argument| self.values(argument)).transpose()?;
            if let (Some(Values::Numbers(numbers)), true) = (&values, empty.takes_sums()) {
                let (sums, scale) = numbers.sums(groups, summary.groups);
                for (state, (sum, count)) in states.iter_mut().step_by(calls.len()).zip(sums) {
                    state.add_sum(sum, scale, count)?;
                }
                values.into_iter().for_each(|it| it.recycle(&mut self.batch));
                continue;
            }
            for (place, &group) in groups.iter().enumerate().filter(|it| *it.1 != NO_GROUP) {
                let value = values.as_ref().map(|values| values.get(place));
                states[group as usize * calls.len()].add(value.as_slice(), self.context)?;
            }
        }
        Ok(Some(summary))
    }

    /// The group of each row, and a summary with no states yet.
    fn group(&mut self, keys: &[Compiled]) -> Result<Option<(Vec<u32>, Summary)>> {
        let count = self.batch.len();
        let mut summary = Summary { rows: count, ..Summary::default() };
        let (most, mut groups) = (FEW_GROUPS.max(count / 2), vec![0; count]);
        let Some(columns) =
            keys.iter().map(|key| Some(key.expr.as_slot()?.0)).collect::<Option<Vec<_>>>()
        else {
            let values = keys.iter().map(|key| self.values(key)).collect::<Result<Vec<_>>>()?;
            let (mut table, mut key) = (KeyTable::new(keys.len()), Vec::new());
            for (place, group) in groups.iter_mut().enumerate() {
                key.clear();
                key.extend(values.iter().map(|values| values.get(place)));
                *group = table.intern(&key).0 as u32;
            }
            (summary.groups, summary.keys) = (table.len(), table.into_keys());
            return Ok((summary.groups <= most).then_some((groups, summary)));
        };
        // Columns are grouped by their bytes, one after another. If 1.0 and 1.00 so make two groups, the reader joins them.
        let mut numbers =
            FxHashMap::with_capacity_and_hasher(most.min(count * keys.len()), <_>::default());
        for &column in &columns {
            self.batch.locate(column);
            numbers.clear();
            for (row, group) in self.batch.selected().zip(&mut groups) {
                let next = numbers.len() as u32;
                *group = *numbers
                    .entry((*group, Bytes::of(self.batch.encoded(row, column))))
                    .or_insert(next);
                if numbers.len() > most {
                    return Ok(None);
                }
            }
        }
        for (row, &group) in self.batch.selected().zip(&groups) {
            for &position in columns.iter().filter(|_| group as usize == summary.groups) {
                let column =
                    self.program.columns[position].as_ref().expect("it was there to compile");
                summary.keys.push(column.decode(self.batch.field(row, position))?);
            }
            summary.groups = summary.groups.max(group as usize + 1);
        }
        Ok(Some((groups, summary)))
    }
}

/// A field as a key of a hash table. Most are short enough to be one number.
#[derive(PartialEq, Eq, Hash)]
enum Bytes<'a> {
    Short(u64),
    Long(&'a [u8]),
}

impl Bytes<'_> {
    #[inline]
    fn of(field: &[u8]) -> Bytes<'_> {
        match field.len() < size_of::<u64>() {
            true => {
                Bytes::Short(field.iter().fold(1, |number, byte| number << 8 | u64::from(*byte)))
            }
            false => Bytes::Long(field),
        }
    }
}
