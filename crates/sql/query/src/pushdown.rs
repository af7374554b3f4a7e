//! Filters and partial aggregates that run at the owners of a table's pages.
//!
//! A [`Fragment`] is the part of a scan that needs nothing but the row. Parameters and outer
//! columns have been replaced by their values, and slot `i` is column `i`.
//!
//! An owner runs it between other transactions' operations, where nothing can cancel it. So each
//! page has a budget of time and bytes. If the fragment exceeds it, fails or panics, the owner
//! *declines*: it returns the page's rows as they are. The reader then does the work in its own
//! session, where an error, a panic or a timeout ends only that statement. A call can't be stopped
//! once it has begun, so only the operations that [`is_quick`] lists are sent at all.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidepool_base::{Field, Fields, Row, RowBatch, planted};
use tidepool_catalog::Column;
use tidepool_txn::{Pushdown, panics};
use tidepool_types::{
    Accumulator, Allowance, Category, Context, Result, SqlError, TimeZone, Type, Value,
};

use crate::bloom::BloomFilter;
use crate::evaluate::Inputs;
use crate::execute::KeyTable;
use crate::expr::{Expr, Operation, Slot};
use crate::node::{Aggregate, AggregateCall, Scan};
use crate::parse::with_room;

const TIME_PER_PAGE: Duration = Duration::from_millis(1);
const ROWS_PER_CLOCK_READING: usize = 16;
/// For a longer row it is always read, since comparisons take time and don't look at it.
const SHORT_ROW_BYTES: usize = 512;
const MAX_PROGRAM_PARTS: usize = 1024;
const MAX_PROGRAM_BYTES: usize = 64 << 10;
const MAX_ROW_BYTES: usize = 64 << 10;
const MAX_SUMMARY_BYTES: usize = 256 << 10;
/// After so many pages in a row were declined, a program is tried on only one page in so many.
const DECLINES_TO_GIVE_UP: usize = 3;
const PAGES_PER_RETRY: usize = 64;
const MAX_FILTERS: usize = 256;
const MAX_FILTER_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
struct Fragment {
    /// Those that the conditions read, in order of position, and then those that only the groups do.
    columns: [Vec<(usize, Column)>; 2],
    /// The position of a column, and the id of a [`BloomFilter`] for it.
    join_filters: Vec<(usize, u64)>,
    filter: Vec<Expr>,
    output: Output,
    time_zone: String,
    styles: tidepool_types::Styles,
    transaction_time: i64,
    statement_time: i64,
}

#[derive(Serialize, Deserialize)]
enum Output {
    /// The rows that may pass, with NULL in all but these columns. The reader filters them again.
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
    /// `None` if it is too large to be worth sending.
    fn into_batch(self) -> Option<RowBatch> {
        let mut batch = RowBatch::default();
        let keys = self.keys.iter().map(Value::size_bytes);
        let states = self.states.iter().map(Accumulator::size_bytes);
        if keys.chain(states).sum::<usize>() > MAX_SUMMARY_BYTES
            && !planted!(pushdown_has_no_budget)
        {
            return None;
        } else if self.groups > 0 {
            batch.push(SUMMARY_KEY, &postcard::to_stdvec(&self).ok()?);
        }
        Some(batch)
    }

    pub fn decode(bytes: &[u8]) -> Result<Summary> {
        postcard::from_bytes(bytes).map_err(SqlError::internal)
    }
}

/// A program that drops the rows and columns that the scan would. `None` if it would drop nothing.
pub fn for_rows(
    scan: &Scan,
    join_filters: &[(Slot, Rc<BloomFilter>)],
    inputs: &Inputs<'_>,
    context: &Context,
) -> Option<Arc<[u8]>> {
    let filter: Vec<_> = scan.filter.iter().filter_map(|it| detach(it, scan, inputs)).collect();
    let join_filters: Vec<_> =
        join_filters.iter().map(|(slot, filter)| (slot.0 - scan.of.first.0, filter.id)).collect();
    let is_useful =
        filter.len() + join_filters.len() > 0 || scan.columns.len() < scan.of.table.columns.len();
    let output = Output::Rows(scan.columns.clone());
    is_useful.then(|| encode(scan, filter, join_filters, output, context)).flatten()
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
    encode(
        scan,
        detach_all(&mut scan.filter.iter())?,
        Vec::new(),
        Output::Groups { keys, calls },
        context,
    )
}

fn encode(
    scan: &Scan,
    filter: Vec<Expr>,
    join_filters: Vec<(usize, u64)>,
    output: Output,
    context: &Context,
) -> Option<Arc<[u8]>> {
    let mut parts: usize = filter.iter().map(Expr::size).sum();
    if let Output::Groups { keys, calls } = &output {
        let of_calls = calls.iter().flat_map(|call| call.arguments.iter().chain(&call.filter));
        parts += keys.iter().chain(of_calls).map(Expr::size).sum::<usize>();
    }
    if parts > MAX_PROGRAM_PARTS {
        return None;
    }
    let is_tested = |(position, _): &(usize, Column)| {
        filter.iter().any(|condition| condition.reads(|slot| slot.0 == *position))
            || join_filters.iter().any(|it| it.0 == *position)
    };
    let columns = scan.columns.iter().map(|&at| (at, scan.of.table.columns[at].clone()));
    let (tested, mut others): (_, Vec<_>) = columns.partition(is_tested);
    others.retain(|_| matches!(output, Output::Groups { .. }));
    let fragment = Fragment {
        columns: [tested, others],
        join_filters,
        filter,
        output,
        time_zone: context.time_zone.name().to_owned(),
        styles: context.styles,
        transaction_time: context.transaction_time,
        statement_time: context.statement_time,
    };
    let program = postcard::to_stdvec(&fragment).ok();
    program
        .filter(|program| program.len() <= MAX_PROGRAM_BYTES || planted!(pushdown_has_no_budget))
        .map(Into::into)
}

/// The expression as one of the row alone, if any node can evaluate it.
fn detach(expr: &Expr, scan: &Scan, inputs: &Inputs<'_>) -> Option<Expr> {
    const MAX_SIZE: usize = 256;
    const MAX_NUMBER_BYTES: usize = 256;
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
    let is_too_slow = detached.any(&mut |part| match part {
        Expr::Constant(number @ Value::Numeric(_)) => number.size_bytes() > MAX_NUMBER_BYTES,
        Expr::Apply(operation, _) => !is_quick(operation),
        _ => false,
    });
    ((!is_too_slow || planted!(pushdown_has_no_budget)) && detached.size() <= MAX_SIZE)
        .then_some(detached)
}

/// Whether it needs no catalog, and the sizes of its arguments bound its time, as [`Allowance`] assumes.
fn is_quick(operation: &Operation) -> bool {
    const ON_PLAIN_VALUES: &[&str] = &[
        "+",
        "-",
        "*",
        "/",
        "%",
        "&",
        "|",
        "#",
        "<<",
        ">>",
        "=",
        "<>",
        "<",
        "<=",
        ">",
        ">=",
        "||",
        "~~",
        "!~~",
        "~~*",
        "!~~*",
        "abs",
        "btrim",
        "ceil",
        "char_length",
        "date_part",
        "date_trunc",
        "extract",
        "floor",
        "left",
        "length",
        "lower",
        "ltrim",
        "mod",
        "octet_length",
        "right",
        "round",
        "rtrim",
        "sign",
        "starts_with",
        "strpos",
        "substr",
        "timezone",
        "trunc",
        "upper",
    ];
    const ON_DOCUMENTS: &[&str] = &["->", "->>", "#>", "#>>", "@>", "<@", "&&", "?"];
    let is_plain = |of: &Type| {
        use Category::{Boolean, DateTime, Numeric, String, Timespan};
        matches!(of.category(), Boolean | DateTime | Numeric | String | Timespan)
            && !of.is_object_name()
            || matches!(of, Type::Uuid | Type::Bytea)
    };
    let is_document = |of: &Type| *of == Type::Jsonb || is_plain(of.element().unwrap_or(of));
    match operation {
        Operation::Function(function) if ON_DOCUMENTS.contains(&function.name) => {
            function.arguments.iter().all(is_document)
        }
        Operation::Function(function) if function.name == "substring" => {
            // With a second string, that is a regular expression.
            function.arguments[1..].iter().all(Type::is_integer)
        }
        Operation::Function(function) => {
            ON_PLAIN_VALUES.contains(&function.name) && function.arguments.iter().all(is_plain)
        }
        // A few letters can spell a huge number, and `character(n)` pads.
        Operation::Cast(cast) => match (cast.from.category(), &cast.to) {
            (Category::String, Type::Numeric(_)) => false,
            (_, Type::Bpchar(length)) if length.length().is_some() => false,
            _ => (is_plain(&cast.from) || cast.from == Type::Jsonb) && is_plain(&cast.to),
        },
        Operation::Same(test) | Operation::Quantified { test, .. } => is_quick(test),
        Operation::Compare(_) | Operation::Integer(..) | Operation::InSorted => true,
        Operation::And | Operation::Or | Operation::Not | Operation::Is(_) => true,
        Operation::IsNull | Operation::FieldsAreNull(_) | Operation::Field(_) => true,
        Operation::Case | Operation::Coalesce | Operation::Let | Operation::Fail(_) => true,
        Operation::Greatest | Operation::Least | Operation::Subscript => true,
        Operation::Array | Operation::Row(_) => true,
        Operation::Statistic(_) | Operation::Narrow(..) | Operation::Deferred(_) => false,
    }
}

/// What a node gives its engine, to run the programs of scans from every node.
#[derive(Default)]
pub struct SqlPushdown {
    /// A scan sends the same program for page after page. The most recently used comes first.
    recent: Vec<Decoded>,
    /// Oldest first.
    filters: VecDeque<Arc<BloomFilter>>,
}

struct Decoded {
    program: Box<[u8]>,
    fragment: Fragment,
    /// Those of its join filters that have come. Without one, the reader just gets more rows.
    filters: Vec<(usize, Arc<BloomFilter>)>,
    time_zone: TimeZone,
    declined_in_a_row: usize,
}

impl SqlPushdown {
    const REMEMBERED: usize = 16;

    fn decode(&mut self, program: &[u8]) -> Result<&mut Decoded> {
        let position = self.recent.iter().position(|known| *known.program == *program);
        match position {
            Some(position) => self.recent[..=position].rotate_right(1),
            None => {
                let fragment: Fragment =
                    postcard::from_bytes(program).map_err(SqlError::internal)?;
                let time_zone = TimeZone::parse(&fragment.time_zone)?;
                self.recent.truncate(Self::REMEMBERED - 1);
                let program = program.into();
                self.recent.insert(
                    0,
                    Decoded {
                        program,
                        fragment,
                        filters: Vec::new(),
                        time_zone,
                        declined_in_a_row: 0,
                    },
                );
            }
        }
        let Decoded { fragment, filters, .. } = &mut self.recent[0];
        if filters.len() < fragment.join_filters.len() {
            let find = |&(position, id): &(usize, u64)| {
                Some((position, self.filters.iter().rfind(|filter| filter.id == id)?.clone()))
            };
            *filters = fragment.join_filters.iter().filter_map(find).collect();
        }
        Ok(&mut self.recent[0])
    }
}

/// The key of an entry that holds a [`Summary`]. No row has it.
pub const SUMMARY_KEY: &[u8] = &[];

type Rows<'page> = [(&'page [u8], &'page [u8])];

impl Pushdown for SqlPushdown {
    fn run(
        &mut self,
        program: &[u8],
        rows: &mut dyn Iterator<Item = (&[u8], &[u8])>,
        output: &mut RowBatch,
    ) -> Duration {
        let (started, rows) = (Instant::now(), Vec::from_iter(rows));
        let attempt = || with_room(|| self.decode(program).ok()?.attempt(&rows));
        match panics::contain(attempt) {
            Ok(Some(result)) => output.append(result),
            Ok(None) | Err(_) => rows.iter().for_each(|(key, row)| output.push(key, row)),
        }
        started.elapsed()
    }

    fn attach(&mut self, attachment: &[u8]) {
        self.filters.extend(postcard::from_bytes(attachment).map(Arc::new));
        while self.filters.len() > MAX_FILTERS
            || self.filters.iter().map(|it| it.size_bytes()).sum::<usize>() > MAX_FILTER_BYTES
        {
            self.filters.pop_front();
        }
    }
}

impl Decoded {
    /// `None` declines the page.
    fn attempt(&mut self, rows: &Rows<'_>) -> Option<RowBatch> {
        // Only the reader can tell which row an intent stands for.
        if rows.iter().any(|(_, row)| tidepool_base::is_intent(row)) {
            return None;
        }
        let declined = self.declined_in_a_row;
        self.declined_in_a_row += 1;
        let has_given_up =
            declined >= DECLINES_TO_GIVE_UP && !declined.is_multiple_of(PAGES_PER_RETRY);
        if has_given_up {
            return None;
        }
        let fragment = &self.fragment;
        let context = Context {
            time_zone: self.time_zone.clone(),
            styles: self.fragment.styles,
            transaction_time: fragment.transaction_time,
            statement_time: fragment.statement_time,
            allowance: (!planted!(pushdown_has_no_budget))
                .then(|| Allowance::starting_now(TIME_PER_PAGE)),
            ..Context::default()
        };
        let output = match &fragment.output {
            Output::Rows(kept) => fragment.select(kept, &self.filters, &context, rows).ok()?,
            Output::Groups { keys, calls } => {
                fragment.summarize(keys, calls, &context, rows).ok()?.into_batch()?
            }
        };
        self.declined_in_a_row = 0;
        Some(output)
    }
}

impl Fragment {
    fn slots(&self) -> Vec<Value> {
        vec![Value::Null; self.columns.iter().flatten().map(|it| it.0 + 1).max().unwrap_or(0)]
    }

    /// Decodes the page's row number `index` into `slots`, and applies the filter.
    #[inline]
    fn admits(
        &self,
        index: usize,
        row: &[u8],
        filters: &[(usize, Arc<BloomFilter>)],
        slots: &mut [Value],
        context: &Context,
    ) -> Result<bool> {
        if row.len() > MAX_ROW_BYTES {
            return Err(SqlError::internal("the row is left to the reader"));
        } else if index.is_multiple_of(ROWS_PER_CLOCK_READING) || row.len() > SHORT_ROW_BYTES {
            context.admit_call(&[])?;
        }
        decode(&self.columns[0], row, slots)?;
        Ok(filters.iter().all(|(position, filter)| filter.may_have(&slots[*position]))
            && Inputs::new(slots, &[], context).all_hold(&self.filter)?)
    }

    fn select(
        &self,
        kept: &[usize],
        filters: &[(usize, Arc<BloomFilter>)],
        context: &Context,
        rows: &Rows<'_>,
    ) -> Result<RowBatch> {
        let (mut slots, mut slim, mut output) = (self.slots(), Row::new(), RowBatch::default());
        let width = kept.last().map_or(0, |last| last + 1);
        for (index, (key, row)) in rows.iter().enumerate() {
            if self.filter.len() + filters.len() == 0
                || self.admits(index, row, filters, &mut slots, context)?
            {
                slim.clear();
                for (position, field) in Fields::of(row).take(width).enumerate() {
                    slim.push(if kept.contains(&position) { field } else { Field::Null });
                }
                output.push(key, &slim);
            }
        }
        Ok(output)
    }

    fn summarize(
        &self,
        keys: &[Expr],
        calls: &[AggregateCall],
        context: &Context,
        rows: &Rows<'_>,
    ) -> Result<Summary> {
        let (mut slots, mut values, mut key_bytes) = (self.slots(), Vec::new(), 0);
        let (mut table, mut summary) = (KeyTable::new(keys.len()), Summary::default());
        for (index, (_, row)) in rows.iter().enumerate() {
            if !self.admits(index, row, &[], &mut slots, context)? {
                continue;
            }
            decode(&self.columns[1], row, &mut slots)?;
            let inputs = Inputs::new(&slots, &[], context);
            let mut group = 0;
            if !keys.is_empty() {
                inputs.values_into(keys, &mut values)?;
                key_bytes += values.iter().map(Value::size_bytes).sum::<usize>();
                if key_bytes > 4 * MAX_SUMMARY_BYTES && !planted!(pushdown_has_no_budget) {
                    return Err(SqlError::internal("the groups are left to the reader"));
                }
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

#[inline]
fn decode(columns: &[(usize, Column)], row: &[u8], slots: &mut [Value]) -> Result<()> {
    let (mut fields, mut next) = (Fields::of(row), 0);
    for (position, column) in columns {
        slots[*position] = match fields.nth(position - next) {
            Some(Field::Integer(number)) if column.data_type.is_integer() => Value::Int(number),
            field => column.decode(field)?,
        };
        next = position + 1;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_programs_and_their_results() {
        tidepool_fuzz::decoder::<Fragment>(drop);
        tidepool_fuzz::decoder::<Expr>(drop);
        tidepool_fuzz::decoder::<Summary>(drop);
        tidepool_fuzz::decoder::<Vec<Value>>(drop);
    }

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded::<Expr>("expressions");
        tidepool_fuzz::recorded::<Value>("values");
    }
}
