//! Escrow: admitting an increment only if every guard on the row holds however the increments
//! in progress end, and in whatever order.
//!
//! Let `value` be a column's committed value, and `down` and `up` the sums of all reserved
//! decreases and increases. The lowest value that a reservation of `delta` can see after itself is
//! `value + down + max(delta, 0)`. So it needs `value + down` to stay at or above a *floor*, and
//! likewise `value + up` at or below a *ceiling*. Installing or withdrawing another reservation
//! can only raise the first sum and lower the second, so admission is the only time to check.
//!
//! An increment may also set columns, such as `updated_at`. Whichever has the later timestamp then
//! wins, as it would have after a wait. But it overlaps with none that adds to or guards them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Amount, Edit, Field, Fields, Guard, Increment, planted};

/// What one reservation, or all on a row together, may do to a column and need of it. In units.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Term {
    column: u16,
    down: i128,
    up: i128,
    floor: i128,
    ceiling: i128,
}

impl Term {
    fn and(self, other: Term) -> Term {
        Term {
            column: self.column,
            down: self.down + other.down,
            up: self.up + other.up,
            floor: self.floor.max(other.floor),
            ceiling: self.ceiling.min(other.ceiling),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// One for each number that is added to or guarded.
    numbers: SmallVec<[Term; 1]>,
    /// The columns that are set, and those that are added to or guarded, as [`bit`]s.
    set: u64,
    relied_on: u64,
}

/// Columns that share a bit only make for a wait.
fn bit(column: u16) -> u64 {
    1 << (column % 64)
}

impl Terms {
    /// The terms of an increment, unless it could not be made to `row` whatever is added to it.
    pub fn of(increment: &Increment, row: &[u8]) -> Option<Terms> {
        let is_too_wide = |it: &Guard| matches!(it, Guard::NoWiderThan { .. }) && !it.holds(row);
        Terms::of_admitted(increment, row).filter(|_| !increment.guards.iter().any(is_too_wide))
    }

    /// For an increment that has its reservation. It asks only what no overlapping increment can have changed.
    pub fn of_admitted(increment: &Increment, row: &[u8]) -> Option<Terms> {
        let mut terms = Terms::default();
        let mut add = |column: u16, least: i128, most: i128| {
            let field = field(row, column)?;
            let mut delta = Amount::from(0);
            for edit in increment.edits.iter().filter(|each| each.column() == column) {
                delta = delta.checked_add(edit.amount()?)?;
            }
            let (lowest, highest) = match field {
                Field::Integer(_) if delta.scale() > 0 => return None,
                Field::Integer(_) => {
                    (Amount::from(i64::MIN).units(), Amount::from(i64::MAX).units())
                }
                _ => (-Amount::MAX_UNITS, Amount::MAX_UNITS),
            };
            let (down, up) = (delta.units().min(0), delta.units().max(0));
            let floor = least.max(lowest).saturating_sub(up);
            let ceiling = most.min(highest).saturating_sub(down);
            match terms.numbers.iter_mut().find(|term| term.column == column) {
                Some(term) => *term = term.and(Term { column, down: 0, up: 0, floor, ceiling }),
                None => terms.numbers.push(Term { column, down, up, floor, ceiling }),
            }
            Some(())
        };
        for guard in &increment.guards {
            match *guard {
                Guard::AtLeast { column, units } => add(column, units, i128::MAX)?,
                Guard::AtMost { column, units } => add(column, i128::MIN, units)?,
                Guard::NoWiderThan { .. } => {}
                // Nothing can be added to such a field, so it holds while the reservation does.
                Guard::Equals { column, ref value } => {
                    let found = field(row, column).filter(|&found| Amount::of(found).is_none());
                    found.filter(|&found| Some(found) == value.fields().next())?;
                }
            }
        }
        let (mut set, mut relied_on) = (0, 0);
        for edit in &increment.edits {
            let column = edit.column();
            match edit {
                Edit::Add { .. } => {
                    add(column, i128::MIN, i128::MAX).map(|()| relied_on |= bit(column))?
                }
                Edit::Set { .. } => field(row, column).map(|_| set |= bit(column))?,
            }
        }
        increment.guards.iter().filter_map(Guard::column).for_each(|it| relied_on |= bit(it));
        (terms.set, terms.relied_on) = (set, relied_on);
        Some(terms)
    }

    /// Whether `row` can bear `other` on top of these.
    pub fn admits(&self, other: &Terms, row: &[u8]) -> bool {
        let clashes = self.set & other.relied_on | self.relied_on & other.set;
        clashes == 0
            && other.numbers.iter().all(|&term| {
                let all =
                    self.find(term.column).map_or(term, |index| self.numbers[index].and(term));
                field(row, term.column).and_then(Amount::of).is_some_and(|value| {
                    let low = if planted!(escrow_ignores_others) { term } else { all };
                    value.units() + low.down >= low.floor && value.units() + all.up <= all.ceiling
                })
            })
    }

    /// Whether `row` could not bear `other` however these end.
    pub fn rule_out(&self, other: &Terms, row: &[u8]) -> bool {
        self.set & other.relied_on == 0
            && other.numbers.iter().any(|term| {
                let reserved = self.find(term.column).map(|index| self.numbers[index]);
                let (down, up) = reserved.map_or((0, 0), |it| (it.down, it.up));
                field(row, term.column).and_then(Amount::of).is_some_and(|value| {
                    value.units() + up + term.down < term.floor
                        || value.units() + down + term.up > term.ceiling
                })
            })
    }

    pub fn add(&mut self, other: &Terms) {
        (self.set, self.relied_on) = (self.set | other.set, self.relied_on | other.relied_on);
        for &term in &other.numbers {
            match self.find(term.column) {
                Some(index) => self.numbers[index] = self.numbers[index].and(term),
                None => self.numbers.push(term),
            }
        }
    }

    fn find(&self, column: u16) -> Option<usize> {
        self.numbers.iter().position(|term| term.column == column)
    }
}

/// The sum of many terms, any of which can be taken out again.
#[derive(Debug, Default)]
pub struct Tally {
    columns: BTreeMap<u16, ColumnTally>,
    /// Of [`Terms::set`] and [`Terms::relied_on`].
    uses: Counts<(u64, u64)>,
}

#[derive(Debug, Default)]
struct ColumnTally {
    down: i128,
    up: i128,
    floors: Counts<i128>,
    ceilings: Counts<i128>,
}

/// How often each value occurs.
type Counts<T> = BTreeMap<T, i32>;

impl Tally {
    pub fn add(&mut self, terms: &Terms) {
        self.count(terms, 1);
    }

    pub fn subtract(&mut self, terms: &Terms) {
        self.count(terms, -1);
    }

    fn count(&mut self, terms: &Terms, sign: i32) {
        fn count<T: Copy + Ord>(counts: &mut Counts<T>, value: T, sign: i32) {
            let count = counts.entry(value).or_default();
            *count += sign;
            if *count == 0 {
                counts.remove(&value);
            }
        }
        count(&mut self.uses, (terms.set, terms.relied_on), sign);
        for term in &terms.numbers {
            let column = self.columns.entry(term.column).or_default();
            column.down += term.down * i128::from(sign);
            column.up += term.up * i128::from(sign);
            count(&mut column.floors, term.floor, sign);
            count(&mut column.ceilings, term.ceiling, sign);
        }
    }

    pub fn sum(&self) -> Terms {
        let numbers = self.columns.iter().filter_map(|(&column, tally)| {
            let (floor, ceiling) =
                (*tally.floors.keys().next_back()?, *tally.ceilings.keys().next()?);
            Some(Term { column, down: tally.down, up: tally.up, floor, ceiling })
        });
        let (set, relied_on) =
            self.uses.keys().fold((0, 0), |all, it| (all.0 | it.0, all.1 | it.1));
        Terms { numbers: numbers.collect(), set, relied_on }
    }
}

fn field(row: &[u8], column: u16) -> Option<Field<'_>> {
    Fields::of(row).nth(column.into())
}

#[cfg(test)]
mod tests {
    use tidepool_base::Row;

    use super::*;

    fn balance(value: i64) -> Row {
        Row::from_iter([Field::Bytes(b"holder"), Field::Integer(value)])
    }

    fn adding(delta: i64, row: &Row) -> Terms {
        let edits = [Edit::Add { column: 1, amount: delta.into() }].into();
        let guards = vec![Guard::AtLeast { column: 1, units: 0 }];
        Terms::of(&Increment { edits, guards }, row).unwrap()
    }

    #[test]
    fn debits_are_admitted_until_the_money_could_run_out() {
        let row = balance(100);
        let mut reserved = Tally::default();
        reserved.add(&adding(-60, &row));
        assert!(reserved.sum().admits(&adding(-40, &row), &row));
        assert!(!reserved.sum().admits(&adding(-41, &row), &row));
        reserved.subtract(&adding(-60, &row));
        assert!(reserved.sum().admits(&adding(-100, &row), &row));
    }

    #[test]
    fn increments_may_set_the_same_column_but_not_one_that_another_guards() {
        let (row, value) = (balance(100), Row::from_iter([Field::Bytes(b"holder")]));
        let terms = |edit, guards| Terms::of(&Increment { edits: [edit].into(), guards }, &row);
        let setting = terms(Edit::Set { column: 0, value: value.clone() }, Vec::new()).unwrap();
        let guards = vec![Guard::Equals { column: 0, value }];
        let guarding = terms(Edit::Add { column: 1, amount: 1.into() }, guards).unwrap();
        assert!(setting.admits(&setting, &row) && setting.admits(&adding(-1, &row), &row));
        assert!(!setting.admits(&guarding, &row) && !guarding.admits(&setting, &row));
    }

    #[test]
    fn a_credit_that_may_yet_abort_funds_nothing() {
        let row = balance(10);
        assert!(!adding(1000, &row).admits(&adding(-11, &row), &row));
    }

    #[test]
    fn a_debit_is_ruled_out_only_if_no_credit_in_progress_could_fund_it() {
        let row = balance(10);
        let mut reserved = adding(1000, &row);
        reserved.add(&adding(-10, &row));
        assert!(!reserved.rule_out(&adding(-1010, &row), &row));
        assert!(reserved.rule_out(&adding(-1011, &row), &row));
    }

    #[test]
    fn credits_that_could_overflow_together_are_not_admitted() {
        let row = balance(i64::MAX - 10);
        assert!(adding(6, &row).admits(&adding(4, &row), &row));
        assert!(!adding(6, &row).admits(&adding(5, &row), &row));
    }

    #[test]
    fn an_unguarded_debit_may_not_break_the_guard_of_another() {
        let row = balance(100);
        let edits = [Edit::Add { column: 1, amount: (-50).into() }].into();
        let unguarded = Terms::of(&Increment { edits, guards: Vec::new() }, &row).unwrap();
        assert!(!adding(-60, &row).admits(&unguarded, &row));
    }
}
