//! Holds the bank's part of a history against each promise, with the checks that workloads share.

use std::collections::{BTreeMap, BTreeSet};

use super::{Books, Request, Tables, WORKLOADS, payday, standby};
use crate::history::{self, History, Operation, Outcome, Time};
use crate::{Promise, Violation};

pub struct Judge<'a> {
    pub history: &'a History,
    kinds: BTreeMap<String, Vec<(&'a Operation, Request)>>,
    /// What is being checked. Reads are held against the final books.
    pub books: &'a Books,
    tables: &'a Tables,
    pub violations: Vec<Violation>,
}

/// Notes a violation unless a condition holds: `demand!(judge, holds, Promise, "evidence {with} values")`.
macro_rules! demand {
    ($judge:expr, $holds:expr, $promise:ident, $($evidence:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            let (promise, evidence) = ($crate::Promise::$promise, format!($($evidence)+));
            $judge.violations.push($crate::Violation { promise, evidence });
        }
    };
}
pub(super) use demand;

pub fn check(history: &History) -> Vec<Violation> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for operation in &history.operations {
        if let history::Request::Bank(request) = operation.request {
            kinds.entry(request.kind()).or_default().push((operation, request));
        }
    }
    let last = history.bank_books.iter().find(|books| books.is_final());
    let Some((books, last)) = last.and_then(|books| Some((books, books.tables.as_ref()?))) else {
        let evidence = "the bank's books were not read, so most promises are unchecked".into();
        return Vec::from_iter(
            (!kinds.is_empty()).then_some(Violation { promise: Promise::Live, evidence }),
        );
    };
    let mut judge = Judge { history, kinds, books, tables: last, violations: Vec::new() };
    for workload in &WORKLOADS {
        judge.check_successes(workload.kinds);
        (workload.check_reads)(&mut judge);
    }
    standby::check_reads(&mut judge);
    payday::check_reads(&mut judge);
    let mut violations = std::mem::take(&mut judge.violations);

    let found = judge.check_books(books, last);
    // A copy is not to blame for what the first site did wrong.
    let inherited: BTreeSet<_> = found.iter().map(|it| it.evidence.clone()).collect();
    violations.extend(found);
    for copy @ Books { name, promise, tables, .. } in &history.bank_books {
        let (&Some(promise), Some(tables)) = (promise, tables) else { continue };
        let mut found: Vec<_> =
            judge.check_books(copy, tables).into_iter().map(|it| it.evidence).collect();
        found.retain(|evidence| !inherited.contains(evidence));
        let differing: Vec<_> = last.keys().filter(|&it| tables.get(it) != last.get(it)).collect();
        if copy.lacks_nothing && !differing.is_empty() {
            found.push(format!("{differing:?} differ from the final books"));
        }
        violations.extend(
            found.iter().map(|it| Violation { promise, evidence: format!("in {name}: {it}") }),
        );
    }
    violations
}

/// The first values of a row or an answer. One that is missing, or is no integer, is -1.
pub fn columns<const COUNT: usize>(values: &[i64]) -> [i64; COUNT] {
    std::array::from_fn(|index| values.get(index).copied().unwrap_or(-1))
}

pub fn count<T: Ord>(items: impl IntoIterator<Item = T>) -> BTreeMap<T, i64> {
    let mut counts = BTreeMap::new();
    items.into_iter().for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

impl<'a> Judge<'a> {
    fn check_books(&mut self, books: &'a Books, tables: &'a Tables) -> Vec<Violation> {
        (self.books, self.tables) = (books, tables);
        WORKLOADS.iter().for_each(|workload| (workload.check_books)(self));
        payday::check_books(self);
        std::mem::take(&mut self.violations)
    }

    pub fn requests(&self, kind: &str) -> Vec<(&'a Operation, Request)> {
        self.kinds.get(kind).cloned().unwrap_or_default()
    }

    pub fn all_where(&self, kind: &str, holds: impl Fn(Request) -> bool) -> Vec<&'a Operation> {
        self.requests(kind).into_iter().filter(|it| holds(it.1)).map(|it| it.0).collect()
    }

    pub fn all(&self, kind: &str) -> Vec<&'a Operation> {
        self.all_where(kind, |_| true)
    }

    /// The successes, with the first values of their answers.
    pub fn answers<const COUNT: usize>(
        &self,
        kind: &str,
    ) -> Vec<(&'a Operation, Request, [i64; COUNT])> {
        let done = self.requests(kind).into_iter().filter(|it| it.0.is_done());
        done.map(|(operation, request)| (operation, request, columns(operation.rows_shown())))
            .collect()
    }

    pub fn table<const COUNT: usize>(&self, name: &str) -> Vec<[i64; COUNT]> {
        self.tables[name].iter().map(|row| columns(row)).collect()
    }

    pub fn column(&self, name: &str, column: usize) -> Vec<i64> {
        self.tables[name].iter().map(|row| columns::<2>(row)[column]).collect()
    }

    pub fn check_successes(&mut self, kinds: &[&str]) {
        for kind in kinds {
            demand!(self, !self.answers::<0>(kind).is_empty(), Live, "no {kind} ever succeeded");
        }
    }

    /// `ids` are those of the operations whose rows the books have.
    pub fn check_outcomes(
        &mut self,
        operations: Vec<&Operation>,
        ids: impl IntoIterator<Item = i64>,
    ) {
        let mut counts = count(ids);
        for operation in operations {
            let count = counts.remove(&operation.id).unwrap_or(0);
            let is_owed = operation.is_done() && self.books.must_have(operation.end);
            let has_failed = operation.outcome() == Outcome::Aborted;
            let is_late = self.books.nothing_after.is_some_and(|limit| operation.start > limit);
            demand!(self, count <= 1, Atomic, "{operation:?} happened {count} times");
            demand!(self, count > 0 || !is_owed, Durable, "{operation:?} is missing");
            demand!(self, count == 0 || !has_failed, RetryIsSafe, "{operation:?} happened");
            demand!(
                self,
                count == 0 || !is_late,
                NoDirtyRead,
                "{operation:?} began too late to be there"
            );
        }
        for stray in counts.keys() {
            demand!(self, false, Atomic, "no client sent {stray}");
        }
    }

    /// Each read saw a count of the writes, of which those in `committed` are in the books.
    pub fn check_count(
        &mut self,
        reads: Vec<(&Operation, i64)>,
        writes: Vec<&Operation>,
        committed: Vec<i64>,
    ) {
        let committed = BTreeSet::from_iter(committed);
        let acknowledged = writes.iter().filter(|it| it.is_done()).map(|it| it.end).collect();
        let begun =
            writes.iter().filter(|it| committed.contains(&it.id)).map(|it| it.start).collect();
        self.violations.extend(crate::checker::Timeline { acknowledged, begun, reads }.check());
    }

    /// Each draw is an operation, and the value that it drew.
    pub fn check_order(&mut self, draws: Vec<(&Operation, i64)>) {
        let earlier =
            Highest::of(draws.iter().filter(|it| it.0.is_done()).map(|it| (it.0.end, it.1)));
        for &(operation, value) in &draws {
            let before = earlier.before(operation.start);
            demand!(self, value > before, Ordered, "{operation:?} drew {value} after {before}");
        }
        for (value, count) in count(draws.iter().map(|it| it.1)) {
            demand!(self, count == 1, Ordered, "{value} was drawn {count} times");
        }
    }
}

/// Of some values with their times, the highest before a given time.
pub struct Highest(Vec<(Time, i64)>);

impl Highest {
    pub fn of(values: impl IntoIterator<Item = (Time, i64)>) -> Highest {
        let mut values = Vec::from_iter(values);
        values.sort_unstable();
        (1..values.len())
            .for_each(|index| values[index].1 = values[index].1.max(values[index - 1].1));
        Highest(values)
    }

    pub fn before(&self, time: Time) -> i64 {
        self.0[..self.0.partition_point(|it| it.0 < time)].last().map_or(0, |it| it.1)
    }
}
