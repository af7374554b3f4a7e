//! The one place that hands out the values of ordered sequences.
//!
//! PostgreSQL's `nextval` gives a later caller a later value, and ledgers lean on that. So all nodes
//! draw from one [`Dispenser`], as they take timestamps from one counter. It has no disk. It is
//! *stocked* with values that a commit has already taken out of the sequence's row, so that losing
//! it leaves a gap and repeats nothing.
//!
//! Values that were taken out for one supply must never reach another, which may have
//! handed out higher ones by then. Nor may they survive a `setval`. So a stock names the
//! [`Generation`] that asked for it, and any other refuses it. Its sender may also have been interrupted, so
//! that a later stock overtakes it. So it says how many had come before it was taken out, and is refused if more have since.
//!
//! A dispenser lasts for one epoch. It leaves its busy supplies to the next as a [`Legacy`], or all their clients
//! would find it empty at once, and then insert far beyond the leaves that were made for them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Epoch, Moment, TreeId};

/// As many as PostgreSQL logs ahead, and so may skip in a crash.
const LEAST_STOCK: u64 = 32;
const MOST_STOCK: u64 = 1 << 22;
/// A sequence that takes longer to use the least stock is quiet.
const QUIET_AFTER: Duration = Duration::from_secs(1);
/// A busy one's stock should last so long, or for so many times as long as it takes to come. The next is asked for halfway.
const STOCK_LIFE: Duration = Duration::from_secs(2);
const STOCKINGS_PER_LIFE: u32 = 8;
const LONGEST_STOCK_LIFE: Duration = Duration::from_secs(16);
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

impl Draw {
    /// It only brings a rank.
    pub const NOTHING: Draw = Draw { sequence: TreeId(0), most: 0 };
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SequenceCall {
    /// Up to this many values, and none if the stock is used up.
    Draw(u64),
    /// The same, with a promise to make no other request before the commit, so that the transaction's
    /// followers may draw next. Breaking it may fail with [`crate::EngineError::Cascade`].
    DrawLast(u64),
    /// Values that no one has seen. They are handed out again if no later ones have been, so this call must never be repeated.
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

impl Dispensed {
    /// For a draw that has not come to the dispenser.
    pub const NOTHING: Dispensed = Dispensed {
        generation: Generation::NONE,
        values: Values { next: 0, step: 1, count: 0 },
        wanted: 0,
        stocks: 0,
    };
}

pub struct Dispenser {
    newest: Generation,
    supplies: BTreeMap<TreeId, Supply>,
}

/// What is left of a busy sequence's supply at the end of an epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Legacy {
    sequence: TreeId,
    generation: Generation,
    stock: Values,
    stocks: u64,
    /// The size of the last stock, and how long ago it came.
    last_stock: (u64, Duration),
    used: u64,
    life: Duration,
}

struct Supply {
    generation: Generation,
    stock: Values,
    stocks: u64,
    /// The size of the last stock, and when it came.
    last_stock: Option<(u64, Moment)>,
    /// How many values have been drawn since.
    used: u64,
    /// When the next was first asked for, and how long one should last.
    asked_at: Option<Moment>,
    life: Duration,
    /// The value whose taker was asked to stock ahead.
    asked_with: Option<i64>,
    /// The draws that got nothing before the last stock came, and since.
    turned_away: [u64; 2],
}

impl Dispenser {
    pub fn new(epoch: Epoch) -> Dispenser {
        Dispenser { newest: Generation(epoch, 0), supplies: BTreeMap::new() }
    }

    pub fn bequeath(self, now: Moment) -> Vec<Legacy> {
        let legacy = |(sequence, supply): (TreeId, Supply)| {
            let Supply { generation, stock, stocks, used, life, .. } = supply;
            let (size, age) = supply.last_stock.map(|(size, came)| (size, now - came))?;
            let last_stock = (size, age);
            (size > LEAST_STOCK && age < LONGEST_STOCK_LIFE).then_some(Legacy {
                sequence,
                generation,
                stock,
                stocks,
                last_stock,
                used,
                life,
            })
        };
        self.supplies.into_iter().filter_map(legacy).collect()
    }

    /// Before it has served any call.
    pub fn inherit(&mut self, legacies: Vec<Legacy>, now: Moment) {
        for Legacy { sequence, generation, stock, stocks, last_stock, used, life } in legacies {
            let last_stock = Some((last_stock.0, now.before(last_stock.1)));
            let supply =
                Supply { stock, stocks, last_stock, used, life, ..Supply::new(generation) };
            let rival = self.supplies.insert(sequence, supply);
            assert!(rival.is_none(), "a sequence has two supplies");
        }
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
            used: 0,
            asked_at: None,
            life: STOCK_LIFE,
            asked_with: None,
            turned_away: [0; 2],
        }
    }

    fn draw(&mut self, most: u64, now: Moment) -> Dispensed {
        let values = self.stock.take(most);
        self.turned_away[1] += u64::from(values.count == 0);
        self.used += values.count;
        let size = self.last_stock.map_or(0, |(size, _)| size);
        // A busy sequence is stocked ahead, so that no one waits for the commit.
        let asks_ahead =
            size > LEAST_STOCK && self.stock.count < size / 2 && self.asked_with.is_none();
        self.asked_with = self.asked_with.or(asks_ahead.then_some(values.next));
        let mut wanted = 0;
        if values.count == 0 || asks_ahead {
            self.asked_at.get_or_insert(now);
            // However slow the stocking is, it gets ahead of a crowd.
            let least = most.max(self.turned_away[0]);
            wanted = self.next_size(now).max(least).clamp(LEAST_STOCK, MOST_STOCK);
        }
        Dispensed { generation: self.generation, values, wanted, stocks: 0 }
    }

    /// What a life takes at the pace since the last stock.
    fn next_size(&self, now: Moment) -> u64 {
        let Some((size, stocked_at)) = self.last_stock else { return 0 };
        if size <= LEAST_STOCK && now - stocked_at >= QUIET_AFTER {
            return 0;
        }
        let lives = self.life.div_duration_f64((now - stocked_at).max(Duration::from_micros(1)));
        ((self.used as f64 * lives) as u64).clamp(size / STOCK_GROWTH, size * STOCK_GROWTH)
    }

    fn add(&mut self, values: Values, now: Moment) {
        if self.stock.step == values.step && self.stock.end() == values.next {
            self.stock.count += values.count;
        } else {
            self.stock = values;
        }
        let took = self.asked_at.take().map_or(Duration::ZERO, |asked_at| now - asked_at);
        self.life =
            (took * STOCKINGS_PER_LIFE).max(self.life / 2).clamp(STOCK_LIFE, LONGEST_STOCK_LIFE);
        (self.stocks, self.used) = (self.stocks + 1, 0);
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
            let mut serve = |call| {
                dispenser.serve(TreeId(1), call, Moment::ZERO + Duration::from_secs(3) * round)
            };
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

    /// Returns the last step in which a draw found no value, and the largest stock.
    fn draw_steadily(step: Duration, values: u64, steps_to_stock: u32) -> (u32, u64) {
        let (mut dispenser, mut order) = (Dispenser::new(Epoch(1)), None);
        let (mut next, mut stocks, mut last_dry, mut largest) = (1, 0, 0, 0);
        for count in 0..6000 {
            let mut serve = |call| dispenser.serve(TreeId(1), call, Moment::ZERO + step * count);
            let drawn = serve(Draw(values));
            last_dry = if drawn.values.count < values { count } else { last_dry };
            order = order.or((drawn.wanted > 0).then_some((count + steps_to_stock, drawn.wanted)));
            if let Some((_, count)) = order.take_if(|(due, _)| *due == count) {
                serve(Stock(drawn.generation, stocks, Values { next, step: 1, count }));
                (next, stocks, largest) = (next + count as i64, stocks + 1, largest.max(count));
            }
        }
        (last_dry, largest)
    }

    #[test]
    fn a_busy_sequence_never_runs_dry_once_it_is_going_and_a_quiet_one_skips_little() {
        let step = Duration::from_millis(10);
        // From 300 values a second to 700,000, with stocks that take from 10 ms to 0.8 s.
        for (values, steps_to_stock) in [(3, 1), (25, 80), (100, 80), (7000, 1), (7000, 20)] {
            let (last_dry, largest) = draw_steadily(step, values, steps_to_stock);
            assert!(last_dry < 500, "{values} in a step ran dry in step {last_dry}");
            assert!(largest < values * 1600, "{values} in a step had a stock of {largest}");
        }
        assert_eq!(draw_steadily(step * 5, 1, 0).1, LEAST_STOCK);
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
