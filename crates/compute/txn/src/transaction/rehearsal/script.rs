//! What a rehearsal has found out, and what its statement has learned from earlier performances.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use tidepool_base::{Amount, Change, Edit, Field, Fields, Increment, Row, TreeId};

use crate::{LockMode, RowKey};

/// A transaction with more rows than this is not worth running twice.
const MAX_ROWS: usize = 64;
/// Nor is one that computes for longer than this many time slices, some 10 ms.
const MAX_SLICES: u8 = 32;
/// A rehearsal that was in vain adds this much doubt, and each transaction takes one away.
const DOUBT_PER_FAILURE: u8 = 32;
/// After this many useful rehearsals in a row, they start before the first lock.
const USUAL_AFTER: u8 = 4;

/// Of the transactions that begin with one statement.
#[derive(Debug, Default)]
pub struct RehearsalHabit {
    doubt: Cell<u8>,
    streak: Cell<u8>,
    manners: RefCell<Vec<((TreeId, u16), Manner)>>,
}

/// How a column's new value depends on the old. One run can't tell: `version + 1` and `now()` both leave a
/// greater number. But a performance starts from another row than its rehearsal did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Manner {
    Adds,
    Sets,
    /// As with `clock_timestamp()`, or interest. There is no forecast.
    Varies,
}

impl RehearsalHabit {
    pub(super) fn may_rehearse(&self) -> bool {
        self.doubt.replace(self.doubt.get().saturating_sub(1)) <= 2 * DOUBT_PER_FAILURE
    }

    pub(super) fn is_usual(&self) -> bool {
        self.streak.get() >= USUAL_AFTER
    }

    pub(super) fn note_needless(&self) {
        self.streak.set(0);
    }

    pub(super) fn note_failure(&self) {
        self.doubt.update(|doubt| doubt.saturating_add(DOUBT_PER_FAILURE));
        self.streak.set(0);
    }

    fn varies(&self, tree: TreeId) -> bool {
        self.manners.borrow().iter().any(|it| it.0.0 == tree && it.1 == Manner::Varies)
    }

    fn forecast(&self, tree: TreeId, before: &Row, after: &Row) -> Option<Increment> {
        let (manners, mut forecast) = (self.manners.borrow(), Increment::default());
        for (column, (old, new)) in (0..).zip(changes(before, after)).filter(|it| it.1.0 != it.1.1)
        {
            forecast.edits.push(match manners.iter().find(|it| it.0 == (tree, column))?.1 {
                Manner::Adds => Edit::Add { column, amount: difference(old, new)? },
                Manner::Sets => Edit::Set { column, value: Row::from_iter([new]) },
                Manner::Varies => return None,
            });
        }
        (forecast.apply(before).as_ref() == Some(after)).then_some(forecast)
    }

    /// Compares what two runs have made of one row.
    fn learn(&self, tree: TreeId, rehearsed: (&Row, &Row), performed: (&Row, &Row)) {
        let both = changes(rehearsed.0, rehearsed.1).zip(changes(performed.0, performed.1));
        for (column, (first, second)) in (0..).zip(both) {
            let added = [first, second].map(|(old, new)| difference(old, new).map(Amount::units));
            let manner = match () {
                _ if first == second || first.0 == first.1 => continue,
                _ if first.1 == second.1 => Manner::Sets,
                _ if added[0].is_some() && added[0] == added[1] => Manner::Adds,
                _ => Manner::Varies,
            };
            let mut manners = self.manners.borrow_mut();
            match manners.iter_mut().find(|it| it.0 == (tree, column)) {
                Some(known) => known.1 = manner,
                None => manners.push(((tree, column), manner)),
            }
        }
    }
}

fn changes<'a>(before: &'a Row, after: &'a Row) -> impl Iterator<Item = (Field<'a>, Field<'a>)> {
    Fields::of(before).zip(Fields::of(after))
}

fn difference(old: Field<'_>, new: Field<'_>) -> Option<Amount> {
    Amount::of(new)?.checked_sub(Amount::of(old)?)
}

/// What a rehearsal has done so far.
#[derive(Default)]
pub(in crate::transaction) struct Notes {
    seen: Vec<(RowKey, Option<Row>)>,
    steps: Vec<Step>,
    draws: i64,
    slices: u8,
    /// It took a lock in a way that follows no one. A script mends that, even without forecasts.
    has_plain_lock: bool,
}

enum Step {
    /// Of the row at this place in `seen`. It counts for nothing if the row is locked later.
    Read(usize),
    Lock(usize, LockMode),
    /// Something that a follower would have to wait with, until its predecessors are durable.
    Interruption,
}

impl Notes {
    fn place_of(&self, row: &RowKey) -> Option<usize> {
        self.seen.iter().position(|(seen, _)| seen == row)
    }

    /// `None` if they are too many.
    pub fn unseen(&self, rows: &[RowKey]) -> Option<Vec<RowKey>> {
        (self.seen.len() + rows.len() <= MAX_ROWS && self.steps.len() <= 4 * MAX_ROWS)
            .then(|| rows.iter().filter(|row| self.place_of(row).is_none()).cloned().collect())
    }

    pub fn note_seen(&mut self, keys: Vec<RowKey>, rows: Vec<Option<Row>>) {
        self.steps.extend((self.seen.len()..).take(keys.len()).map(Step::Read));
        self.seen.extend(keys.into_iter().zip(rows));
    }

    pub fn seen(&self, row: &RowKey) -> Option<Row> {
        self.seen[self.place_of(row).expect("it was glimpsed")].1.clone()
    }

    pub fn note_lock(&mut self, row: &RowKey, mode: LockMode) {
        self.steps.push(Step::Lock(self.place_of(row).expect("it was glimpsed"), mode));
    }

    /// Says whether it may go on.
    pub fn note_slice(&mut self) -> bool {
        self.slices = self.slices.saturating_add(1);
        self.slices <= MAX_SLICES
    }

    pub fn note_plain_lock(&mut self) {
        self.has_plain_lock = true;
    }

    pub fn note_unlock(&mut self, row: &RowKey) {
        let place = self.place_of(row);
        self.steps.retain(|step| !matches!(step, Step::Lock(locked, _) if Some(*locked) == place));
    }

    pub fn note_interruption(&mut self) {
        if !matches!(self.steps.last(), Some(Step::Interruption)) {
            self.steps.push(Step::Interruption);
        }
    }

    pub fn note_draw(&mut self) -> i64 {
        self.note_interruption();
        self.draws += 1;
        self.draws
    }

    /// The strongest lock on a row, if it is one that a chain can give.
    fn cue_mode(&self, place: usize) -> Option<LockMode> {
        let modes = self.steps.iter().filter_map(|step| match *step {
            Step::Lock(locked, mode) if locked == place => Some(mode),
            _ => None,
        });
        let mode = modes.max().filter(|&mode| mode.writes() && mode != LockMode::Delete);
        mode.filter(|_| self.seen[place].1.is_some())
    }

    pub fn to_script<'a>(
        &self,
        habit: &RehearsalHabit,
        written: impl Fn(&RowKey) -> Option<&'a Change>,
        is_crowded: impl Fn(&RowKey) -> bool,
    ) -> Script {
        let (mut cues, mut is_interrupted) = (Vec::<Cue>::new(), false);
        for step in &self.steps {
            let (place, mode) = match *step {
                Step::Read(place) if self.cue_mode(place).is_some() => continue,
                Step::Lock(place, _) if let Some(mode) = self.cue_mode(place) => (place, mode),
                _ => {
                    is_interrupted = true;
                    continue;
                }
            };
            let (row, Some(before)) = self.seen[place].clone() else { unreachable!() };
            if cues.iter().any(|cue| cue.row == row) {
                continue;
            }
            let after = match written(&row) {
                Some(Change::Put(after)) => Some(after.clone()),
                _ => None,
            };
            let forecast = after.as_ref().and_then(|it| habit.forecast(row.tree, &before, it));
            cues.push(Cue {
                is_crowded: is_crowded(&row),
                row,
                mode,
                forecast: forecast.map(Arc::new),
                follows_interruption: std::mem::take(&mut is_interrupted),
                rehearsed: after.map(|after| (before, after)),
                found: None,
                is_needed: false,
            });
        }
        let is_useful = cues.iter().any(|cue| {
            let may_forecast = cue.forecast.is_some() || !habit.varies(cue.row.tree);
            cue.is_crowded && cue.rehearsed.is_some() && (may_forecast || self.has_plain_lock)
        });
        match is_useful {
            true => habit.streak.update(|streak| streak.saturating_add(1)),
            false if habit.is_usual() => habit.note_needless(),
            false => habit.note_failure(),
        }
        let expected = self.seen.iter().map(|(row, _)| row.clone()).collect();
        Script { cues, expected, ..Script::default() }
    }
}

/// The rows that a rehearsal locked in order to write them, in that order.
#[derive(Clone, Debug, Default)]
pub struct Script {
    cues: Vec<Cue>,
    /// How many have been asked for, and how many are to be before the statement goes on.
    taken: usize,
    due: usize,
    /// All the keys that the rehearsal used, cues or not.
    expected: Vec<RowKey>,
    /// The performance has locked another.
    has_strayed: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Cue {
    pub row: RowKey,
    pub mode: LockMode,
    pub forecast: Option<Arc<Increment>>,
    is_crowded: bool,
    /// Whether the performance has come to the row, and not just locked it ahead.
    is_needed: bool,
    /// So it is not to be locked along with those before it.
    follows_interruption: bool,
    /// The row before and after, in the rehearsal.
    rehearsed: Option<(Row, Row)>,
    /// What the performance's lock returned.
    found: Option<Row>,
}

impl Script {
    pub(super) fn is_empty(&self) -> bool {
        self.cues.is_empty()
    }

    pub(super) fn expecting(mut self, rows: impl Iterator<Item = RowKey>) -> Script {
        self.expected.extend(rows);
        self
    }

    pub(super) fn expects(&self, row: &RowKey) -> bool {
        self.expected.contains(row)
    }

    /// For a lock that the rehearsal did not take.
    pub(super) fn may_stray(&mut self) -> bool {
        self.has_strayed = true;
        self.cues[..self.taken].iter().all(|cue| cue.is_needed)
    }

    /// The locks for the next request, until the performance has `rows` and all that come straight after
    /// them. A crowded row is asked for alone, since only then may its lock follow another.
    pub(super) fn next_cues(&mut self, rows: &[RowKey]) -> Option<&[Cue]> {
        self.cues.iter_mut().for_each(|cue| cue.is_needed |= rows.contains(&cue.row));
        if self.has_strayed {
            let place =
                self.taken + self.cues[self.taken..].iter().position(|cue| cue.is_needed)?;
            self.cues.drain(self.taken..place);
            self.taken += 1;
            return Some(&self.cues[self.taken - 1..self.taken]);
        } else if let Some(last) = self.cues.iter().rposition(|cue| rows.contains(&cue.row)) {
            let rest = self.cues[last + 1..].iter().take_while(|cue| !cue.follows_interruption);
            self.due = self.due.max(last + 1 + rest.count());
        }
        let due = &self.cues[self.taken..self.due];
        let count = due.iter().take_while(|cue| !cue.is_crowded).count().max(1);
        let cues = due.get(..count)?;
        self.taken += count;
        Some(cues)
    }

    pub(super) fn note_found(&mut self, locked: impl Fn(&RowKey) -> Option<Row>) {
        for cue in self.cues[..self.taken].iter_mut().filter(|cue| cue.found.is_none()) {
            cue.found = locked(&cue.row);
        }
    }

    pub(super) fn teach<'a>(
        &self,
        habit: &RehearsalHabit,
        written: impl Fn(&RowKey) -> Option<&'a Change>,
    ) {
        for Cue { row, rehearsed, found, .. } in &self.cues {
            if let (Some((before, after)), Some(found), Some(Change::Put(performed))) =
                (rehearsed, found, written(row))
            {
                habit.learn(row.tree, (before, after), (found, performed));
            }
        }
    }
}
