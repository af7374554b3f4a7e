//! Running a query that has no snapshot yet. `txn/src/transaction/guess.rs` says why that is right.
//!
//! It must have one before it shows a row and reads on. So it runs ahead of its caller, and usually ends with none.

use std::sync::Arc;

use tidepool_txn::GuessHabit;
use tidepool_types::{Result, Value};

use super::instance::Operators;
use super::run::Run;
use super::shelf::Shelf;
use crate::Host;
use crate::node::{Kind, Program};

/// A longer query would have to settle anyway.
const MAX_COST: f64 = 10_000.0;
const MAX_BYTES: usize = 256 << 10;

/// `None` unless the program is short, needs a moment to read at, and does nothing but read.
pub fn guess_habit(program: &Program) -> Option<Arc<GuessHabit>> {
    let (mut has_effect, mut goes_by_keys) = (false, true);
    program.for_each(&mut |node| {
        has_effect |= matches!(node.kind, Kind::Lock(_) | Kind::Modify(_));
        goes_by_keys &= !matches!(&node.kind, Kind::Scan(scan) if scan.access.equal.is_empty());
        node.kind.each_expr(&mut |expr| has_effect |= expr.is_volatile() || expr.calls_volatile());
    });
    // A table that was empty when it was sampled makes any search of it seem long.
    let is_short = goes_by_keys || program.cost() <= MAX_COST;
    (program.needs_snapshot_to_wait && !has_effect && is_short).then(Arc::default)
}

/// Makes rows, and holds them back, until the query has ended or has a snapshot.
pub(super) async fn run_ahead(operators: &mut Operators<'_>, host: &mut dyn Host) -> Result<()> {
    let (current, mut bytes) = (operators.run.view().make_current(), 0);
    let is_guessing = operators.run.view().is_guessing();
    let hold = |run: &Run<'_>, held: &mut Shelf| {
        let row = run.read(&run.program.outputs).inspect(|value| bytes += value.size_bytes());
        held.push(row)?;
        Ok(run.view().is_guessing() && bytes + held.len() * size_of::<Value>() <= MAX_BYTES)
    };
    let has_ended = is_guessing && !operators.drive(host, hold).await?;
    drop(current);
    match has_ended {
        true => operators.end(),
        false if operators.run.view().has_snapshot() => {}
        false => _ = Box::pin(operators.run.view().snapshot()).await?,
    }
    Ok(())
}
