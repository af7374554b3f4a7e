//! The one place that hands out the values of ordered sequences.
//!
//! PostgreSQL's `nextval` gives a later caller a later value, and ledgers lean on that. So all nodes
//! draw from one [`Dispenser`], as they take timestamps from one counter. It has no disk. It is
//! *stocked* with values that a commit has already taken out of the sequence's row, so that losing
//! it leaves a gap and repeats nothing.
//!
//! Values that were taken out for one dispenser must never reach its successor, which may have
//! handed out higher ones by then. Nor may they survive a `setval`. So a stock names the
//! [`Generation`] that asked for it, and any other refuses it. Its sender may also have been interrupted, so
//! that a later stock overtakes it. So it says how many had come before it was taken out, and is refused if more have since.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Epoch, Moment, TreeId};

/// As many as PostgreSQL logs ahead, and so may skip in a crash.
const LEAST_STOCK: u64 = 32;
const MOST_STOCK: u64 = 1 << 17;
/// A stock that is used up sooner is followed by a larger one, and otherwise by a smaller one.
const STOCK_LIFE: Duration = Duration::from_secs(1);
const STOCK_GROWTH: u64 = 4;

/// `count` values, from `next` on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Values {
    pub next: i64,
    pub step: i64,
    pub count: u64,
}

impl Values {
    /// The value that would come after these.
    pub fn end(self) -> i64 {
        self.next.wrapping_add(self.step.wrapping_mul(self.count as i64))
    }

    /// Takes up to `most` from the front.
    pub fn take(&mut self, most: u64) -> Values {
        let taken = Values { count: self.count.min(most), ..*self };
        (self.next, self.count) = (taken.end(), self.count - taken.count);
        taken
    }
}

/// One unbroken run of a sequence's supply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation(Epoch, u64);

impl Generation {
    /// That of values which no dispenser has handed out.
    pub const NONE: Generation = Generation(Epoch(0), 0);
}

/// Up to so many values of a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    pub sequence: TreeId,
    pub most: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SequenceCall {
    /// Up to this many values, and none if the stock is used up.
    Draw(u64),
    /// The same, with a promise to make no other request before the commit, so that the transaction's
    /// followers may draw next. Breaking it may fail with [`crate::EngineError::Cascade`].
    DrawLast(u64),
    /// Values that no one has seen. They are handed out again if no later ones have been.
    GiveBack(Generation, Values),
    /// Values that were taken out of the row after this generation asked for them, and after it had got so many stocks.
    Stock(Generation, u64, Values),
    /// Ends the generation. The caller holds the lock of the sequence's row.
    Void,
    /// The stock, which is left as it is, and its generation.
    Peek,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispensed {
    pub generation: Generation,
    pub values: Values,
    /// If not zero, the caller is to stock this many.
    pub wanted: u64,
    /// In the answer to a [`SequenceCall::Peek`]: how many stocks have come.
    pub stocks: u64,
}

pub struct Dispenser {
    newest: Generation,
    supplies: BTreeMap<TreeId, Supply>,
}

struct Supply {
    generation: Generation,
    stock: Values,
    stocks: u64,
    /// The size of the last stock, and when it came.
    last_stock: Option<(u64, Moment)>,
    /// The value whose taker was asked to stock ahead.
    asked_with: Option<i64>,
    /// The draws that got nothing before the last stock came, and since.
    turned_away: [u64; 2],
}

impl Dispenser {
    pub fn new(epoch: Epoch) -> Dispenser {
        Dispenser { newest: Generation(epoch, 0), supplies: BTreeMap::new() }
    }

    pub fn serve(&mut self, sequence: TreeId, call: SequenceCall, now: Moment) -> Dispensed {
        let mut answer =
            Dispensed { generation: self.newest, values: Values::default(), wanted: 0, stocks: 0 };
        match (call, self.supplies.get_mut(&sequence)) {
            (SequenceCall::Draw(most) | SequenceCall::DrawLast(most), Some(supply)) => {
                return supply.draw(most, now);
            }
            (SequenceCall::Draw(most) | SequenceCall::DrawLast(most), None) => {
                self.newest.1 += 1;
                let supply = self.supplies.entry(sequence).or_insert(Supply::new(self.newest));
                return supply.draw(most, now);
            }
            (SequenceCall::GiveBack(generation, values), Some(supply))
                if generation == supply.generation =>
            {
                supply.asked_with.take_if(|value| *value == values.next);
                if values.end() == supply.stock.next {
                    supply.stock = Values { count: values.count + supply.stock.count, ..values };
                }
            }
            (SequenceCall::Stock(generation, earlier, values), Some(supply))
                if (generation, earlier) == (supply.generation, supply.stocks) =>
            {
                supply.add(values, now);
            }
            (SequenceCall::Void, _) => _ = self.supplies.remove(&sequence),
            (SequenceCall::Peek, Some(supply)) => {
                answer.generation = supply.generation;
                (answer.values, answer.stocks) = (supply.stock, supply.stocks)
            }
            (SequenceCall::Peek, None) => answer.generation = Generation::NONE,
            _ => {}
        }
        answer
    }
}

impl Supply {
    fn new(generation: Generation) -> Supply {
        Supply {
            generation,
            stock: Values::default(),
            stocks: 0,
            last_stock: None,
            asked_with: None,
            turned_away: [0; 2],
        }
    }

    fn draw(&mut self, most: u64, now: Moment) -> Dispensed {
        let values = self.stock.take(most);
        self.turned_away[1] += u64::from(values.count == 0);
        let (size, stocked_at) = self.last_stock.unwrap_or((0, now));
        // A busy sequence is stocked ahead, so that no one waits for the commit.
        let asks_ahead =
            size > LEAST_STOCK && self.stock.count < size / 2 && self.asked_with.is_none();
        self.asked_with = self.asked_with.or(asks_ahead.then_some(values.next));
        let next_size =
            if now - stocked_at < STOCK_LIFE { size * STOCK_GROWTH } else { size / STOCK_GROWTH };
        let wanted = match values.count == 0 || asks_ahead {
            // However slow the stocking is, it gets ahead of a crowd.
            true => next_size.max(most).max(self.turned_away[0]).clamp(LEAST_STOCK, MOST_STOCK),
            false => 0,
        };
        Dispensed { generation: self.generation, values, wanted, stocks: 0 }
    }

    fn add(&mut self, values: Values, now: Moment) {
        if self.stock.step == values.step && self.stock.end() == values.next {
            self.stock.count += values.count;
        } else {
            self.stock = values;
        }
        self.stocks += 1;
        self.turned_away = [self.turned_away[1], 0];
        (self.last_stock, self.asked_with) = (Some((values.count, now)), None);
    }
}

#[cfg(test)]
mod tests {
    use super::SequenceCall::*;
    use super::*;

    fn call(dispenser: &mut Dispenser, call: SequenceCall) -> Dispensed {
        dispenser.serve(TreeId(1), call, Moment::ZERO)
    }

    fn stocked() -> Dispenser {
        let mut dispenser = Dispenser::new(Epoch(1));
        let Dispensed { generation, wanted, .. } = call(&mut dispenser, Draw(1));
        call(&mut dispenser, Stock(generation, 0, Values { next: 1, step: 1, count: wanted }));
        dispenser
    }

    #[test]
    fn a_crowd_is_served_by_the_second_stock_however_long_each_takes() {
        let (mut dispenser, mut waiting, mut next) = (Dispenser::new(Epoch(1)), 30_000, 1);
        for round in 0..3 {
            let mut serve =
                |call| dispenser.serve(TreeId(1), call, Moment::ZERO + STOCK_LIFE * 3 * round);
            let answers = Vec::from_iter(
                (0..waiting).map(|_| serve(Draw(1))).filter(|it| it.values.count == 0),
            );
            waiting = answers.len();
            if let Some(&Dispensed { generation, wanted, .. }) = answers.first() {
                serve(Stock(generation, round.into(), Values { next, step: 1, count: wanted }));
                next += wanted as i64;
            }
        }
        assert_eq!(waiting, 0);
    }

    #[test]
    fn a_stock_that_another_has_overtaken_is_refused() {
        let mut dispenser = Dispenser::new(Epoch(1));
        let generation = call(&mut dispenser, Draw(1)).generation;
        let earlier = call(&mut dispenser, Peek).stocks;
        let stock = |next| Stock(generation, earlier, Values { next, step: 1, count: 32 });
        call(&mut dispenser, stock(33));
        assert_eq!(call(&mut dispenser, Draw(1)).values.next, 33);
        call(&mut dispenser, stock(1));
        assert_eq!(call(&mut dispenser, Draw(1)).values.next, 34);
    }

    #[test]
    fn only_the_last_values_can_be_given_back() {
        let mut dispenser = stocked();
        let [first, second] = [call(&mut dispenser, Draw(3)), call(&mut dispenser, Draw(3))];
        call(&mut dispenser, GiveBack(first.generation, first.values));
        assert_eq!(call(&mut dispenser, Peek).values.next, 7);
        call(&mut dispenser, GiveBack(second.generation, second.values));
        assert_eq!(call(&mut dispenser, Draw(1)).values.next, 4);
    }

    #[test]
    fn a_stock_from_before_a_setval_or_a_change_of_epoch_is_refused() {
        let mut voided = stocked();
        let asker = call(&mut voided, Draw(1)).generation;
        call(&mut voided, Void);
        for mut dispenser in [voided, Dispenser::new(Epoch(2))] {
            call(&mut dispenser, Draw(1));
            call(&mut dispenser, Stock(asker, 0, Values { next: 33, step: 1, count: 32 }));
            assert_eq!(call(&mut dispenser, Draw(1)).values.count, 0);
        }
    }
}
