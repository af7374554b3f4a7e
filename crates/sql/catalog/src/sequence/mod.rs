//! A sequence's counter: one row, which says how far values may have been handed out.
//!
//! Values are taken out of it in an [`Errand`], so they are durable before any is used, and none is
//! handed out twice. With PostgreSQL's default of `CACHE 1` they go to the cluster's one dispenser
//! (`ordered.rs`). With a larger CACHE each node takes blocks of its own (`blocks.rs`).

mod blocks;
pub(crate) mod ordered;

use std::rc::Rc;

pub(crate) use blocks::{Supplies, Taken};
use tidepool_base::{Change, Field, Key, Row};
use tidepool_txn::{
    Engine, LockMode, Premise, RowKey, SequenceCall, Transaction, Values, WaitPolicy, Write,
};
use tidepool_types::{Result, SqlError, SqlState};

use crate::{Errand, Sequence, SequencePosition, table_locks};

/// A node that waits while others draw this many values has met a queue.
const QUEUE_VALUES: u64 = 2;

/// Keeps what a crash can waste to a small part of a narrow sequence's range.
fn largest_block(sequence: &Sequence) -> u64 {
    (sequence.maximum.abs_diff(sequence.minimum) / sequence.increment.unsigned_abs()) >> 16
}

/// Some values, at the price of a commit.
pub(crate) async fn take(
    engine: &Rc<dyn Engine>,
    sequence: &Sequence,
    wanted: u64,
) -> Result<Values> {
    let errand = Errand::begin(engine)?;
    Counter::lock(&errand, sequence).await?.draw(errand, sequence, wanted).await
}

pub(crate) struct Counter {
    pub position: SequencePosition,
    resets: i64,
}

pub(crate) fn row_key(sequence: &Sequence) -> RowKey {
    RowKey { tree: sequence.tree, key: Key::from(&[0][..]) }
}

impl Counter {
    pub fn decode(sequence: &Sequence, row: Option<Row>) -> Result<Counter> {
        let Some(row) = row else { return Ok(Counter { position: sequence.origin, resets: 0 }) };
        match row.fields().collect::<Vec<_>>()[..] {
            [Field::Integer(last_value), Field::Integer(called), Field::Integer(resets)] => {
                Ok(Counter {
                    position: SequencePosition { last_value, is_called: called != 0 },
                    resets,
                })
            }
            _ => Err(SqlError::new(
                SqlState::DATA_CORRUPTED,
                format!("the counter of sequence \"{}\" is unreadable", sequence.name),
            )),
        }
    }

    async fn lock(errand: &Errand, sequence: &Sequence) -> Result<Counter> {
        Counter::decode(sequence, errand.lock(row_key(sequence)).await?)
    }

    /// Also says whether it had to queue. A busy lock alone doesn't tell: it may be that of the
    /// client's last draw, on another node, which is acknowledged before it is installed.
    async fn lock_noting_queue(errand: &Errand, sequence: &Sequence) -> Result<(Counter, bool)> {
        let attempt = errand.lock_all(vec![row_key(sequence)], LockMode::Update, WaitPolicy::Skip);
        if let Some(locked) = attempt.await?.pop().flatten() {
            return Ok((Counter::decode(sequence, locked.row)?, false));
        }
        let before = Counter::decode(sequence, errand.read(row_key(sequence), None).await?)?;
        let counter = Counter::lock(errand, sequence).await?;
        let moved = counter.position.last_value.abs_diff(before.position.last_value);
        Ok((counter, moved / sequence.increment.unsigned_abs() >= QUEUE_VALUES))
    }

    /// Advances the locked counter past up to `wanted` values, and returns them.
    async fn draw(mut self, errand: Errand, sequence: &Sequence, wanted: u64) -> Result<Values> {
        let block = block_after(sequence, self.position, wanted)?;
        let span = i128::from(block.count - 1) * i128::from(sequence.increment);
        let last_value = (i128::from(block.next) + span) as i64;
        self.position = SequencePosition { last_value, is_called: true };
        self.store(errand, sequence).await.map(|()| block)
    }

    pub fn change(&self) -> Change {
        let fields = [self.position.last_value, self.position.is_called.into(), self.resets];
        Change::Put(fields.into_iter().map(Field::Integer).collect())
    }

    async fn store(&self, errand: Errand, sequence: &Sequence) -> Result<()> {
        let change = self.change();
        errand.commit(vec![Write { row: row_key(sequence), change, claim: Premise::Held }]).await?;
        Ok(())
    }
}

fn block_after(sequence: &Sequence, position: SequencePosition, wanted: u64) -> Result<Values> {
    let (first, end, limit) = match sequence.increment > 0 {
        true => (sequence.minimum, sequence.maximum, "maximum"),
        false => (sequence.maximum, sequence.minimum, "minimum"),
    };
    let step = if position.is_called { sequence.increment } else { 0 };
    let range = sequence.minimum..=sequence.maximum;
    let next = match position.last_value.checked_add(step).filter(|next| range.contains(next)) {
        Some(next) => next,
        None if sequence.cycles => first,
        None => {
            let name = &sequence.name;
            let message = format!("nextval: reached {limit} value of sequence \"{name}\" ({end})");
            return Err(SqlError::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message));
        }
    };
    let further = next.abs_diff(end) / sequence.increment.unsigned_abs();
    Ok(Values { next, step: sequence.increment, count: wanted.min(further.saturating_add(1)) })
}

impl Sequence {
    pub fn counter_key(&self) -> RowKey {
        row_key(self)
    }

    /// Passes over `wanted` values, or a sixteenth of those that are left if that is less. Returns how many.
    /// It also ends at each of the `limits`, on either side of zero, that it has kept to so far.
    pub fn skip(&self, counter: Option<Row>, wanted: u64, limits: &[i64]) -> Result<(u64, Change)> {
        let mut counter = Counter::decode(self, counter)?;
        let from = counter.position.last_value;
        let limits = limits.iter().filter(|&&it| (-it - 1..=it).contains(&from));
        let end = match self.increment > 0 {
            true => limits.fold(self.maximum, |end, &it| end.min(it)),
            false => limits.fold(self.minimum, |end, &it| end.max(-it)),
        };
        let count = wanted.min(from.abs_diff(end) / self.increment.unsigned_abs() / 16);
        let last_value = (i128::from(from) + i128::from(count) * i128::from(self.increment)) as i64;
        counter.position = SequencePosition { last_value, is_called: true };
        Ok((count, counter.change()))
    }
}

/// Where the sequence stands. With a CACHE, that is the end of the last block that any node drew.
pub async fn sequence_position(
    engine: &Rc<dyn Engine>,
    sequence: &Sequence,
) -> Result<SequencePosition> {
    let errand = Errand::begin(engine)?;
    if sequence.is_ordered()
        && let Some(position) = ordered::position(&errand, sequence).await?
    {
        return Ok(position);
    }
    stored_position(engine, sequence).await
}

pub(crate) async fn stored_position(
    engine: &Rc<dyn Engine>,
    sequence: &Sequence,
) -> Result<SequencePosition> {
    let row = Errand::begin(engine)?.read(row_key(sequence), None).await?;
    Ok(Counter::decode(sequence, row)?.position)
}

/// Makes a new sequence's counter part of the commit that publishes it. A backup that began after
/// the first values were drawn knew nothing of its tree, and finds the counter in the log instead.
pub(crate) async fn write_again(transaction: &Transaction, sequence: &Sequence) -> Result<()> {
    let key = row_key(sequence);
    match transaction.lock_newest(&key, LockMode::Update).await?.row {
        Some(counter) => Ok(transaction.put(&key, counter)?),
        None => Ok(()),
    }
}

/// Moves the counter, and voids what was taken out of it. The caller must hold the sequence's table lock.
pub(crate) async fn reset(
    engine: &Rc<dyn Engine>,
    sequence: &Sequence,
    position: SequencePosition,
) -> Result<()> {
    let Sequence { name, minimum, maximum, .. } = sequence;
    let value = position.last_value;
    if !(minimum..=maximum).contains(&&value) {
        let message = format!(
            "setval: value {value} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})"
        );
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    let errand = Errand::begin(engine)?;
    if !sequence.is_ordered() {
        errand.close(table_locks::for_reset(sequence.id), true).await?;
    }
    let resets = Counter::lock(&errand, sequence).await?.resets + 1;
    errand.call_dispenser(sequence.tree, SequenceCall::Void).await?;
    Counter { position, resets }.store(errand, sequence).await
}
