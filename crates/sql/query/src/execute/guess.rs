//! Running a short query without a snapshot. `txn/src/transaction/guess.rs` says why that is right.
//!
//! Any read may find the guess wrong, so the query runs to its end before it shows a row.

use std::cell::Cell;
use std::collections::VecDeque;

use tidepool_types::{Result, Value};

use super::Operators;
use super::run::Run;
use crate::node::{Kind, Program};
use crate::{Host, Plan};

/// A longer query has more to lose by starting again than a round trip can save it.
const MAX_COST: f64 = 10_000.0;
const MAX_BYTES: usize = 256 << 10;
/// A query stops guessing for as long as more than one run in this many would be in vain.
const RUNS_PER_FAILURE: u8 = 8;

/// How a plan's guesses have fared lately.
#[derive(Debug, Default)]
pub struct Guesses {
    doubt: Cell<u8>,
}

impl Guesses {
    /// `None` unless the program reads tables, is short, and does nothing but read.
    pub fn of(program: &Program) -> Option<Guesses> {
        let (mut needs_snapshot, mut has_effect) =
            (false, program.calls_functions || program.takes_snapshot_first);
        program.for_each(&mut |node| {
            needs_snapshot |= matches!(&node.kind, Kind::Scan(scan) if !scan.alone);
            has_effect |=
                matches!(node.kind, Kind::Lock(_) | Kind::Modify(_) | Kind::Computed { .. });
            node.kind.each_expr(&mut |expr| has_effect |= expr.is_volatile());
        });
        (needs_snapshot && !has_effect && program.cost() <= MAX_COST).then(Guesses::default)
    }
}

/// All the rows of a query. `None` if it must run in the ordinary way.
pub async fn run(
    plan: &Plan,
    parameters: &[Value],
    host: &mut dyn Host,
) -> Result<Option<VecDeque<Vec<Value>>>> {
    let Some(Guesses { doubt }) = &plan.guesses else { return Ok(None) };
    if doubt.replace(doubt.get().saturating_sub(1)) > 2 * RUNS_PER_FAILURE {
        return Ok(None);
    }
    let run = Run::new(&plan.program, parameters.to_vec(), None, host);
    if !run.view.guess() {
        return Ok(None);
    }
    let is_right = run.program.fix_moment(&run.view, host).await.is_ok();
    let (mut operators, mut rows, mut bytes) = (Operators::open(run), VecDeque::new(), 0);
    while is_right && bytes <= MAX_BYTES {
        let mut row = Vec::new();
        match operators.next_into(host, &mut row).await {
            Ok(true) => {
                bytes += size_of_val(&row) + row.iter().map(Value::size_bytes).sum::<usize>();
                rows.push_back(row);
            }
            Ok(false) => return Ok(Some(rows)),
            // A real failure comes again, and then only if the caller reads as far as its row.
            Err(_) => break,
        }
    }
    let failure = if bytes > MAX_BYTES { u8::MAX } else { RUNS_PER_FAILURE };
    doubt.set(doubt.get().saturating_add(failure));
    Ok(None)
}
