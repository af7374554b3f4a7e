//! Running a query that has no snapshot yet. `txn/src/transaction/guess.rs` says why that is right.
//!
//! It must have one before it shows a row and reads on. So it runs ahead of its caller, and usually ends with none.

use std::collections::VecDeque;
use std::rc::Rc;

use tidepool_txn::GuessHabit;
use tidepool_types::{Result, Value};

use super::rows::weigh;
use super::{Operators, Running, Stage};
use crate::node::{Kind, Program};
use crate::{Host, Pending};

/// A longer query would have to settle anyway.
const MAX_COST: f64 = 10_000.0;
const MAX_BYTES: usize = 256 << 10;

/// `None` unless the program is short, needs a moment to read at, and does nothing but read.
pub fn guess_habit(program: &Program) -> Option<Rc<GuessHabit>> {
    let mut has_effect = false;
    program.for_each(&mut |node| {
        has_effect |= matches!(node.kind, Kind::Lock(_) | Kind::Modify(_));
        node.kind.each_expr(&mut |expr| has_effect |= expr.is_volatile() || expr.calls_volatile());
    });
    (program.needs_snapshot_to_wait && !has_effect && program.cost() <= MAX_COST).then(Rc::default)
}

/// Makes rows until the query has ended or has a snapshot.
pub(super) async fn run_ahead(mut running: Running, host: &mut dyn Host) -> Stage {
    let mut rows = VecDeque::new();
    let has_ended = running.with_dependent_mut(|_, operators| -> Pending<'_, bool> {
        Box::pin(fill(operators, &mut rows, host))
    });
    let rest = has_ended.await.map(|has_ended| (!has_ended).then_some(running));
    Stage::Ahead { rows, rest }
}

async fn fill(
    operators: &mut Operators<'_>,
    rows: &mut VecDeque<Vec<Value>>,
    host: &mut dyn Host,
) -> Result<bool> {
    let mut bytes = 0;
    while operators.run.view.is_guessing() && bytes <= MAX_BYTES {
        let mut row = Vec::new();
        if !operators.next_into(host, &mut row).await? {
            return Ok(true);
        }
        bytes += size_of_val(&row) + weigh(&row);
        rows.push_back(row);
    }
    operators.run.view.snapshot().await?;
    Ok(false)
}
