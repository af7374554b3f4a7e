//! Keeping the cluster's [`Dispenser`](tidepool_txn::Dispenser) stocked.
//!
//! Whoever finds it empty, or is told that it runs low, takes values out of the sequence's row and
//! sends them there. One lock lets only one do so at a time, or stocks could arrive out of order and be refused.
//!
//! When a rush begins, hundreds find it empty at once. If all queued for that lock, it would take
//! seconds to pass among them. So the first becomes the *stocker*, and the others only wait for it
//! to finish, all together, and then draw again. Only one connection of each node comes here at a time.

use std::rc::Rc;

use tidepool_base::Key;
use tidepool_txn::{Dispensed, Engine, LockMode, RowKey, SequenceCall, Values, WaitPolicy};
use tidepool_types::Result;

use super::{Counter, largest_block};
use crate::{Errand, Sequence, SequencePosition};

/// However narrow the range: PostgreSQL may skip as many in a crash.
const LEAST_STOCK: u64 = 32;
/// Keys of the sequence's tree that are only ever locked.
const STOCKING: u8 = 1;
const BEING_THE_STOCKER: u8 = 2;

/// Answers a dispenser that has asked for more. Does nothing if another has done so meanwhile.
pub(crate) async fn stock(
    engine: &Rc<dyn Engine>,
    sequence: &Sequence,
    Dispensed { generation, wanted, values, .. }: Dispensed,
) -> Result<()> {
    let stocker = Errand::begin(engine)?;
    let lock = async |key: u8, mode, wait| {
        let row = RowKey { tree: sequence.tree, key: Key::from(&[key][..]) };
        stocker.lock_all(vec![row], mode, wait).await.map(|locked| locked[0].is_some())
    };
    let is_ahead = values.count > 0;
    let wait = if is_ahead { WaitPolicy::Wait } else { WaitPolicy::Skip };
    if !lock(BEING_THE_STOCKER, LockMode::Update, wait).await? {
        // The stocker may not have the second lock yet, and may need this very thread to get it.
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        return Ok(lock(STOCKING, LockMode::Share, WaitPolicy::Wait).await.map(drop)?);
    }
    lock(STOCKING, LockMode::Update, WaitPolicy::Wait).await?;
    let (errand, wanted) =
        (Errand::begin(engine)?, wanted.min(largest_block(sequence).max(LEAST_STOCK)));
    let counter = Counter::lock(&errand, sequence).await?;
    // `setval` ends the generation under this lock. Values taken out after that would be refused, and so skipped.
    let before = stocker.call_dispenser(sequence.tree, SequenceCall::Peek).await?;
    if before.generation != generation || !is_ahead && before.values.count > 0 {
        return Ok(());
    }
    // A stock from the start of a cycle would replace what is left of the last.
    let end = if sequence.increment > 0 { sequence.maximum } else { sequence.minimum };
    if is_ahead && end.abs_diff(counter.position.last_value) < sequence.increment.unsigned_abs() {
        return Ok(());
    }
    let values = counter.draw(errand, sequence, wanted).await?;
    stocker
        .call_dispenser(sequence.tree, SequenceCall::Stock(generation, before.stocks, values))
        .await?;
    Ok(())
}

/// `None` if the dispenser has nothing in stock, so that the row tells.
pub(super) async fn position(
    errand: &Errand,
    sequence: &Sequence,
) -> Result<Option<SequencePosition>> {
    let Values { next, step, count } =
        errand.call_dispenser(sequence.tree, SequenceCall::Peek).await?.values;
    let last =
        next.checked_sub(step).filter(|it| (sequence.minimum..=sequence.maximum).contains(it));
    let position = SequencePosition { last_value: last.unwrap_or(next), is_called: last.is_some() };
    Ok((count > 0).then_some(position))
}
