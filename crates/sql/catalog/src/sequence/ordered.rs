//! Keeping the cluster's [`Dispenser`](tidepool_txn::Dispenser) stocked.
//!
//! Whoever finds it empty, or is told that it runs low, takes values out of the sequence's row and
//! sends them there. One lock lets only one do so at a time, or stocks could arrive out of order.

use std::rc::Rc;

use tidepool_base::Key;
use tidepool_txn::{Dispensed, Engine, RowKey, SequenceCall, Values};
use tidepool_types::Result;

use super::{Counter, largest_block};
use crate::{Errand, Sequence, SequencePosition};

/// However narrow the range: PostgreSQL may skip as many in a crash.
const LEAST_STOCK: u64 = 32;

/// Answers a dispenser that has asked for more. Does nothing if another has done so meanwhile.
pub(crate) async fn stock(
    engine: &Rc<dyn Engine>,
    sequence: &Sequence,
    Dispensed { generation, wanted, values }: Dispensed,
) -> Result<()> {
    let stocker = Errand::begin(engine)?;
    stocker.lock(RowKey { tree: sequence.tree, key: Key::from(&[1][..]) }).await?;
    let is_ahead = values.count > 0;
    if !is_ahead && stocker.call_dispenser(sequence.tree, SequenceCall::Peek).await?.count > 0 {
        return Ok(());
    }
    let (errand, wanted) =
        (Errand::begin(engine)?, wanted.min(largest_block(sequence).max(LEAST_STOCK)));
    let counter = Counter::lock(&errand, sequence).await?;
    // A stock from the start of a cycle would replace what is left of the last.
    let end = if sequence.increment > 0 { sequence.maximum } else { sequence.minimum };
    if is_ahead && end.abs_diff(counter.position.last_value) < sequence.increment.unsigned_abs() {
        return Ok(());
    }
    let values = counter.draw(errand, sequence, wanted).await?;
    stocker.call_dispenser(sequence.tree, SequenceCall::Stock(generation, values)).await?;
    Ok(())
}

/// `None` if the dispenser has nothing in stock, so that the row tells.
pub(super) async fn position(
    errand: &Errand,
    sequence: &Sequence,
) -> Result<Option<SequencePosition>> {
    let Values { next, step, count } =
        errand.call_dispenser(sequence.tree, SequenceCall::Peek).await?;
    let last =
        next.checked_sub(step).filter(|it| (sequence.minimum..=sequence.maximum).contains(it));
    let position = SequencePosition { last_value: last.unwrap_or(next), is_called: last.is_some() };
    Ok((count > 0).then_some(position))
}
