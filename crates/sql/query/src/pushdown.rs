//! Filters and partial aggregates that run at the owners of a table's pages.
//!
//! A [`Fragment`] is the part of a scan that needs nothing but the row. Parameters and outer
//! columns have been replaced by their values, and slot `i` is column `i`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{Field, Fields, Row, RowBatch};
use tidepool_catalog::Column;
use tidepool_txn::Pushdown;
use tidepool_types::{Accumulator, Context, Result, SqlError, TimeZone, Type, Value};

use crate::evaluate::Inputs;
use crate::execute::KeyTable;
use crate::expr::{Expr, Operation, Slot};
use crate::node::{Aggregate, AggregateCall, Scan};
use crate::parse::with_room;

#[derive(Serialize, Deserialize)]
struct Fragment {
    /// In order of position.
    columns: Vec<(usize, Column)>,
    filter: Vec<Expr>,
    output: Output,
    time_zone: String,
    transaction_time: i64,
    statement_time: i64,
}

#[derive(Serialize, Deserialize)]
enum Output {
    /// The rows that may pass, with NULL in all but these columns. The reader filters them again,
    /// so a row whose filter fails is passed too, and the error is raised if it is ever reached.
    Rows(Vec<usize>),
    /// One [`Summary`] for each call of [`Pushdown::run`].
    Groups { keys: Vec<Expr>, calls: Vec<AggregateCall> },
}

/// The groups of some rows: all their keys, and then all their states, group by group.
#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    pub groups: usize,
    pub keys: Vec<Value>,
    pub states: Vec<Accumulator>,
}

impl Summary {
    pub fn decode(bytes: &[u8]) -> Result<Summary> {
        postcard::from_bytes(bytes).map_err(SqlError::internal)?
    }
}

/// A program that drops the rows and columns that the scan would. `None` if it would drop nothing.
pub fn for_rows(scan: &Scan, inputs: &Inputs<'_>, context: &Context) -> Option<Arc<[u8]>> {
    let filter: Vec<_> = scan.filter.iter().filter_map(|it| detach(it, scan, inputs)).collect();
    let is_useful = !filter.is_empty() || scan.columns.len() < scan.of.table.columns.len();
    is_useful.then(|| encode(scan, filter, Output::Rows(scan.columns.clone()), context)).flatten()
}

/// A program that aggregates the scan's rows, if all of that can be done elsewhere.
pub fn for_groups(
    scan: &Scan,
    aggregate: &Aggregate,
    inputs: &Inputs<'_>,
    context: &Context,
) -> Option<Arc<[u8]>> {
    let detach_all = |exprs: &mut dyn Iterator<Item = &Expr>| -> Option<Vec<Expr>> {
        exprs.map(|expr| detach(expr, scan, inputs)).collect()
    };
    let mut calls = Vec::new();
    for call in &aggregate.calls {
        if call.distinct || !call.order.is_empty() || !call.function.accumulator()?.is_mergeable() {
            return None;
        }
        let arguments = detach_all(&mut call.arguments.iter())?;
        let filter = detach_all(&mut call.filter.iter())?.pop();
        calls.push(AggregateCall { arguments, filter, ..call.clone() });
    }
    let keys = detach_all(&mut aggregate.keys.iter().map(|key| &key.1))?;
    encode(scan, detach_all(&mut scan.filter.iter())?, Output::Groups { keys, calls }, context)
}

fn encode(scan: &Scan, filter: Vec<Expr>, output: Output, context: &Context) -> Option<Arc<[u8]>> {
    let is_read = |position: &&usize| match output {
        Output::Rows(_) => {
            filter.iter().any(|condition| condition.reads(|slot| slot.0 == **position))
        }
        Output::Groups { .. } => true,
    };
    let read = scan.columns.iter().filter(is_read);
    let fragment = Fragment {
        columns: read
            .map(|&position| (position, scan.of.table.columns[position].clone()))
            .collect(),
        filter,
        output,
        time_zone: context.time_zone.name().to_owned(),
        transaction_time: context.transaction_time,
        statement_time: context.statement_time,
    };
    postcard::to_stdvec(&fragment).ok().map(Into::into)
}

/// The expression as one of the row alone, if any node can evaluate it.
fn detach(expr: &Expr, scan: &Scan, inputs: &Inputs<'_>) -> Option<Expr> {
    const MAX_SIZE: usize = 256;
    const MAX_CONSTANT_BYTES: usize = 64 << 10;
    const MAX_NUMBER_BYTES: usize = 256;
    /// These can make much of little.
    const UNBOUNDED: &[&str] = &[
        "^",
        "array_fill",
        "exp",
        "factorial",
        "format",
        "ln",
        "log",
        "lpad",
        "pow",
        "power",
        "repeat",
        "replace",
        "rpad",
    ];
    if !expr.is_plain() || expr.reads(|slot| slot == scan.of.key()) {
        return None;
    }
    let mut detached = expr.clone();
    detached.replace(&mut |part| match part {
        Expr::Slot(slot) if scan.of.contains(*slot) => {
            Some(Expr::Slot(Slot(slot.0 - scan.of.first.0)))
        }
        _ if part.reads(|slot| scan.of.contains(slot)) => None,
        _ if part.any(&mut |inner| matches!(inner, Expr::Operand)) => None,
        _ => inputs.value(part).ok().map(Expr::Constant),
    });
    let names_objects = |of: &Type| of.element().unwrap_or(of).is_object_name();
    let needs_catalog = detached.any(&mut |part| match part {
        Expr::Apply(Operation::Cast(cast), _) => names_objects(&cast.to),
        Expr::Apply(Operation::Function(function), _) => names_objects(&function.result),
        _ => false,
    });
    // It runs in the owner's engine, where nothing can interrupt it and all other work waits.
    let may_take_long = detached.any(&mut |part| match part {
        Expr::Constant(number @ Value::Numeric(_)) => number.size_bytes() > MAX_NUMBER_BYTES,
        Expr::Apply(Operation::Cast(cast), _) => {
            matches!((&cast.from, &cast.to), (Type::Text, Type::Numeric(_)))
        }
        Expr::Constant(value) => value.size_bytes() > MAX_CONSTANT_BYTES,
        Expr::Apply(Operation::Function(function), _) => {
            function.name.starts_with("regexp_") || UNBOUNDED.contains(&function.name)
        }
        _ => false,
    });
    (!needs_catalog && !may_take_long && detached.size() <= MAX_SIZE).then_some(detached)
}

/// What a node gives its engine, to run the programs of scans from every node.
#[derive(Default)]
pub struct SqlPushdown {
    /// A scan sends the same program for page after page. The most recently used comes first.
    recent: Vec<Decoded>,
}

struct Decoded {
    program: Box<[u8]>,
    fragment: Fragment,
    time_zone: TimeZone,
}

impl SqlPushdown {
    const REMEMBERED: usize = 16;

    fn decode(&mut self, program: &[u8]) -> Result<&Decoded> {
        let position = self.recent.iter().position(|known| *known.program == *program);
        match position {
            Some(position) => self.recent[..=position].rotate_right(1),
            None => {
                let fragment: Fragment =
                    postcard::from_bytes(program).map_err(SqlError::internal)?;
                let time_zone = TimeZone::parse(&fragment.time_zone)?;
                self.recent.truncate(Self::REMEMBERED - 1);
                self.recent.insert(0, Decoded { program: program.into(), fragment, time_zone });
            }
        }
        Ok(&self.recent[0])
    }
}

/// The key of an entry that holds a [`Summary`] or an error. No row has it.
pub const SUMMARY_KEY: &[u8] = &[];

impl Pushdown for SqlPushdown {
    fn run(
        &mut self,
        program: &[u8],
        rows: &mut dyn Iterator<Item = (&[u8], &[u8])>,
        output: &mut RowBatch,
    ) {
        let outcome = with_room(|| {
            let Decoded { fragment, time_zone, .. } = self.decode(program)?;
            let context = Context {
                time_zone: time_zone.clone(),
                transaction_time: fragment.transaction_time,
                statement_time: fragment.statement_time,
                ..Context::default()
            };
            match &fragment.output {
                Output::Groups { keys, calls } => fragment.summarize(keys, calls, &context, rows),
                Output::Rows(kept) => {
                    fragment.select(kept, &context, rows, output);
                    Ok(Summary::default())
                }
            }
        });
        if !matches!(outcome, Ok(Summary { groups: 0, .. })) {
            // Should this fail, the reader gets no bytes, which it reports as an error.
            output.push(SUMMARY_KEY, &postcard::to_stdvec(&outcome).unwrap_or_default());
        }
    }
}

impl Fragment {
    fn slots(&self) -> Vec<Value> {
        vec![Value::Null; self.columns.last().map_or(0, |last| last.0 + 1)]
    }

    /// Decodes the row into `slots`, and applies the filter.
    #[inline]
    fn admits(&self, row: &[u8], slots: &mut [Value], context: &Context) -> Result<bool> {
        let (mut fields, mut next) = (Fields::of(row), 0);
        for (position, column) in &self.columns {
            slots[*position] = match fields.nth(position - next) {
                Some(Field::Integer(number)) if column.data_type.is_integer() => Value::Int(number),
                field => column.decode(field)?,
            };
            next = position + 1;
        }
        Inputs::new(slots, &[], context).all_hold(&self.filter)
    }

    fn select(
        &self,
        kept: &[usize],
        context: &Context,
        rows: &mut dyn Iterator<Item = (&[u8], &[u8])>,
        output: &mut RowBatch,
    ) {
        let (mut slots, mut slim) = (self.slots(), Row::new());
        let width = kept.last().map_or(0, |last| last + 1);
        for (key, row) in rows {
            if self.admits(row, &mut slots, context).unwrap_or(true) {
                slim.clear();
                for (position, field) in Fields::of(row).take(width).enumerate() {
                    slim.push(if kept.contains(&position) { field } else { Field::Null });
                }
                output.push(key, &slim);
            }
        }
    }

    fn summarize(
        &self,
        keys: &[Expr],
        calls: &[AggregateCall],
        context: &Context,
        rows: &mut dyn Iterator<Item = (&[u8], &[u8])>,
    ) -> Result<Summary> {
        let (mut slots, mut values) = (self.slots(), Vec::new());
        let (mut table, mut summary) = (KeyTable::new(keys.len()), Summary::default());
        for (_, row) in rows {
            if !self.admits(row, &mut slots, context)? {
                continue;
            }
            let inputs = Inputs::new(&slots, &[], context);
            let mut group = 0;
            if !keys.is_empty() {
                inputs.values_into(keys, &mut values)?;
                group = table.intern(&values).0;
            }
            if group == summary.groups {
                summary.groups += 1;
                summary.states.extend(calls.iter().filter_map(|call| call.function.accumulator()));
            }
            for (call, state) in calls.iter().zip(&mut summary.states[group * calls.len()..]) {
                if inputs.all_hold(call.filter.as_slice())? {
                    match &call.arguments[..] {
                        [only] => state.add(&[inputs.value(only)?], context)?,
                        arguments => {
                            inputs.values_into(arguments, &mut values)?;
                            state.add(&values, context)?;
                        }
                    }
                }
            }
        }
        Ok(Summary { keys: table.into_keys(), ..summary })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_programs_and_their_results() {
        tidepool_fuzz::decoder::<Fragment>(drop);
        tidepool_fuzz::decoder::<Expr>(drop);
        tidepool_fuzz::decoder::<Result<Summary>>(drop);
        tidepool_fuzz::decoder::<Vec<Value>>(drop);
    }
}
