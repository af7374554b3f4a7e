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

mod batch;
mod kernels;
mod owner;
mod program;

use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{RowBatch, planted};
use tidepool_catalog::Column;
use tidepool_types::{Accumulator, Category, Context, Result, SqlError, Type, Value};

pub use self::owner::SqlPushdown;
use crate::bloom::BloomFilter;
use crate::evaluate::Inputs;
use crate::expr::{Expr, Operation, Slot};
use crate::node::{Aggregate, AggregateCall, Scan};

const MAX_PROGRAM_PARTS: usize = 1024;
const MAX_PROGRAM_BYTES: usize = 64 << 10;
const MAX_SUMMARY_BYTES: usize = 256 << 10;

/// The key of an entry that has passed all of the scan's conditions: a row, or a [`Summary`]. No stored row has it.
pub const SIFTED_KEY: &[u8] = &[];
/// No row starts with this.
const SUMMARY_TAG: u8 = 0xfe;

#[derive(Serialize, Deserialize)]
struct Fragment {
    /// Those that its expressions read, with their positions.
    columns: Vec<(u16, Column)>,
    /// The position of a column, and the id of a [`BloomFilter`] for it.
    join_filters: Vec<(u16, u64)>,
    filter: Vec<Expr>,
    /// Rows are given with NULL in all other columns.
    kept: Vec<u16>,
    output: Output,
    time_zone: String,
    styles: tidepool_types::Styles,
    transaction_time: i64,
    statement_time: i64,
    /// The reader counts what it gets, and the owner the rest.
    path: tidepool_catalog::usage::Path,
}

#[derive(Serialize, Deserialize)]
enum Output {
    /// Rows with their keys. The reader filters them again.
    Candidates,
    /// Rows under the [`SIFTED_KEY`].
    Rows,
    /// One [`Summary`] for each page, or such rows if that would save nothing.
    Groups { keys: Vec<Expr>, calls: Vec<AggregateCall> },
}

/// The groups of some rows: all their keys, and then all their states, group by group.
#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    pub rows: usize,
    pub groups: usize,
    pub keys: Vec<Value>,
    pub states: Vec<Accumulator>,
}

impl Summary {
    /// Fails if it is too large to be worth sending.
    fn encode(&self, output: &mut RowBatch) -> Result<()> {
        let keys = self.keys.iter().map(Value::size_bytes);
        let bytes: usize = keys.chain(self.states.iter().map(Accumulator::size_bytes)).sum();
        if bytes > MAX_SUMMARY_BYTES && !planted!(pushdown_has_no_budget) {
            return Err(program::left_to_the_reader());
        }
        let mut entry = Vec::with_capacity(16 + bytes / 4);
        entry.push(SUMMARY_TAG);
        output.push(SIFTED_KEY, &postcard::to_extend(self, entry).map_err(SqlError::internal)?);
        Ok(())
    }

    /// `None` if this entry under the [`SIFTED_KEY`] is a row.
    #[inline]
    pub fn decode(entry: &[u8]) -> Option<Result<Summary>> {
        Some(postcard::from_bytes(entry.strip_prefix(&[SUMMARY_TAG])?).map_err(SqlError::internal))
    }
}

/// What the operators above a scan want of it.
pub struct Wishes<'a> {
    /// The slots that they read.
    pub carried: &'a [Slot],
    pub join_filters: &'a [(Slot, Rc<BloomFilter>)],
    /// A condition without which a row is of no use to them.
    pub bound: Option<&'a Expr>,
    pub aggregate: Option<&'a Aggregate>,
}

pub struct Encoded {
    pub program: Arc<[u8]>,
    pub summarizes: bool,
}

/// A program that does as much of that as can be done elsewhere. `None` if that would drop nothing.
pub fn encode(
    scan: &Scan,
    wishes: &Wishes<'_>,
    inputs: &Inputs<'_>,
    context: &Context,
) -> Option<Encoded> {
    let position = |slot: Slot| (slot.0 - scan.of.first.0) as u16;
    let mut filter: Vec<_> = scan.filter.iter().filter_map(|it| detach(it, scan, inputs)).collect();
    let is_final = filter.len() == scan.filter.len() && !wishes.carried.contains(&scan.of.key());
    filter.extend(wishes.bound.and_then(|bound| detach(bound, scan, inputs)));
    let room = MAX_PROGRAM_PARTS.checked_sub(filter.iter().map(Expr::size).sum())?;
    let output = match is_final {
        true => wishes
            .aggregate
            .and_then(|it| groups_of(it, scan, inputs, room))
            .unwrap_or(Output::Rows),
        false => Output::Candidates,
    };
    let read = scan.columns.iter().map(|&at| scan.of.column(at));
    let kept = Vec::from_iter(
        read.filter(|slot| !is_final || wishes.carried.contains(slot)).map(position),
    );
    let join_filters =
        Vec::from_iter(wishes.join_filters.iter().map(|(slot, it)| (position(*slot), it.id)));
    let summarizes = matches!(output, Output::Groups { .. });
    if !summarizes
        && filter.len() + join_filters.len() == 0
        && kept.len() == scan.of.table.columns.len()
    {
        return None;
    }
    let is_read = |at: &&usize| {
        summarizes
            || filter.iter().any(|condition| condition.reads(|slot| slot.0 == **at))
            || join_filters.iter().any(|it| usize::from(it.0) == **at)
    };
    let columns = scan
        .columns
        .iter()
        .filter(is_read)
        .map(|&at| (at as u16, scan.of.table.columns[at].clone()));
    let fragment = Fragment {
        columns: columns.collect(),
        join_filters,
        filter,
        kept,
        output,
        time_zone: context.time_zone.name().to_owned(),
        styles: context.styles,
        transaction_time: context.transaction_time,
        statement_time: context.statement_time,
        path: scan.path(),
    };
    let program = postcard::to_stdvec(&fragment).ok()?;
    (program.len() <= MAX_PROGRAM_BYTES || planted!(pushdown_has_no_budget))
        .then(|| Encoded { program: program.into(), summarizes })
}

/// If the aggregate can be made in parts, and has no more than `room` parts of expressions.
fn groups_of(
    aggregate: &Aggregate,
    scan: &Scan,
    inputs: &Inputs<'_>,
    mut room: usize,
) -> Option<Output> {
    let mut detach_all = |exprs: &mut dyn Iterator<Item = &Expr>| {
        let all: Vec<Expr> = exprs.map(|expr| detach(expr, scan, inputs)).collect::<Option<_>>()?;
        room = room.checked_sub(all.iter().map(Expr::size).sum())?;
        Some(all)
    };
    let mut calls = Vec::new();
    for call in &aggregate.calls {
        let is_simple = !call.distinct && call.order.is_empty() && call.arguments.len() <= 1;
        if !is_simple || !call.function.accumulator()?.is_mergeable() {
            return None;
        }
        let arguments = detach_all(&mut call.arguments.iter())?;
        let filter = detach_all(&mut call.filter.iter())?.pop();
        calls.push(AggregateCall { arguments, filter, ..call.clone() });
    }
    Some(Output::Groups { keys: detach_all(&mut aggregate.keys.iter().map(|key| &key.1))?, calls })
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
    detached.replace(&mut crate::lists::bisected);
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
        Operation::Reshape(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_programs_and_their_results() {
        tidepool_fuzz::decoder::<Fragment>(|fragment| _ = program::Program::new(&fragment));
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
