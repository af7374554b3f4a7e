//! The checks of the ledger with versions, its outbox and its big transaction.

use std::collections::{BTreeMap, BTreeSet};

use super::{Checker, Promise, Timeline};
use crate::history::{self, Answer, Operation, Outcome};
use crate::journal::{Books, Entry, Request, Sighting, Style, WALLETS, opening_balance};

/// A wallet's entry, and the operation that made it.
type Line<'a> = (Entry, &'a Operation);

impl<'a> Checker<'a> {
    fn journal(&self) -> impl Iterator<Item = (&'a Operation, Request)> + use<'a> {
        self.operations.iter().filter_map(|operation| match operation.request {
            history::Request::Journal(request) => Some((operation, request)),
            _ => None,
        })
    }

    pub(super) fn check_journal(&mut self, books: &Books) {
        let mut unclaimed: BTreeSet<_> = books.operations.iter().copied().collect();
        let is_unique = unclaimed.len() == books.operations.len();
        self.demand(is_unique, Promise::Constraints, || "a posting is there twice".into());
        let mut done = Vec::new();
        for (operation, request) in self.journal() {
            if matches!(request, Request::Post(..) | Request::Touch(_) | Request::Sweep { .. }) {
                let is_present = unclaimed.remove(&operation.id);
                self.check_fate(operation, is_present);
                done.extend(is_present.then_some((operation, request)));
            }
        }
        self.demand(unclaimed.is_empty(), Promise::Atomic, || format!("no one sent {unclaimed:?}"));
        let statements = self.check_entries(books, &done);
        self.check_ids(&statements);
        self.check_sightings(&statements, &done);
        self.check_refusals(&statements);
        self.check_jobs(books, &done);
    }

    /// Each wallet's entries are those of the postings, without a gap, and add up to its row.
    fn check_entries(
        &mut self,
        books: &Books,
        done: &[(&'a Operation, Request)],
    ) -> Vec<Vec<Line<'a>>> {
        let mut rows: Vec<_> =
            (0..WALLETS).map(|id| vec![id, 0, opening_balance(id), 0, 0]).collect();
        let mut gains = BTreeMap::new();
        for &(operation, request) in done {
            match request {
                Request::Post(posting, _) => gains.extend(
                    posting.map(|(wallet, gain)| ((operation.id, wallet), (operation, gain))),
                ),
                Request::Touch(wallets) => wallets.iter().for_each(|&it| rows[it as usize][4] += 1),
                _ => rows.iter_mut().for_each(|row| row[3] += 1),
            }
        }
        let mut statements = vec![Vec::new(); WALLETS as usize];
        for &entry in &books.entries {
            let Some((operation, gain)) = gains.remove(&(entry.operation, entry.wallet)) else {
                self.demand(false, Promise::Atomic, || format!("no posting for {entry:?}"));
                continue;
            };
            let row = &mut rows[entry.wallet as usize];
            let follows = [entry.version, entry.balance] == [row[1] + 1, row[2] + gain];
            self.demand(follows, Promise::Atomic, || format!("{entry:?} follows {row:?}"));
            self.demand(entry.balance >= 0, Promise::Constraints, || format!("{entry:?}"));
            (row[1], row[2]) = (entry.version, entry.balance);
            statements[entry.wallet as usize].push((entry, operation));
        }
        self.demand(gains.is_empty(), Promise::Atomic, || format!("no entries for {gains:?}"));
        for (position, row) in rows.iter().enumerate() {
            let found = books.wallets.get(position);
            self.demand(found == Some(row), Promise::Atomic, || format!("{found:?} for {row:?}"));
        }
        statements
    }

    /// An id is drawn under its wallet's lock, so ids rise with versions, and also with time.
    fn check_ids(&mut self, statements: &[Vec<Line>]) {
        for pair in statements.iter().flat_map(|lines| lines.windows(2)) {
            self.demand(pair[0].0.id < pair[1].0.id, Promise::Ordered, || format!("{pair:?}"));
        }
        let mut lines = statements.concat();
        lines.sort_unstable_by_key(|(entry, _)| entry.id);
        let mut latest: Option<Line> = None;
        for line @ (_, operation) in lines.iter().copied() {
            let began = latest.map_or(0, |it| it.1.start);
            let had_ended = operation.outcome() == Outcome::Committed && operation.end < began;
            self.demand(!had_ended, Promise::Ordered, || format!("{line:?} after {latest:?}"));
            if began < operation.start {
                latest = Some(line);
            }
        }
        for pair in lines.windows(2) {
            self.demand(pair[0].0.id != pair[1].0.id, Promise::Constraints, || format!("{pair:?}"));
        }
    }

    /// Whatever a client was shown, even before an error, is in the books and was not stale.
    fn check_sightings(&mut self, statements: &[Vec<Line>], done: &[(&'a Operation, Request)]) {
        let mut versions: Vec<_> =
            statements.iter().map(|lines| Timeline::of(lines.iter().map(|it| it.1))).collect();
        let is_sweep = |it: &&(_, Request)| matches!(it.1, Request::Sweep { .. });
        let mut sweeps = Timeline::of(done.iter().filter(is_sweep).map(|it| it.0));
        for (operation, request) in self.journal() {
            let expected = match request {
                Request::Post(
                    _,
                    Style::Function | Style::Outbox | Style::Computed | Style::Listed,
                )
                | Request::Statement(_) => 1,
                Request::Post(..) => 3,
                Request::Look(_) => 2,
                _ => continue,
            };
            let evidence = || format!("{operation:?}");
            let rows = operation.rows_shown().chunks(4).filter_map(Sighting::of);
            let seen: Vec<_> = rows.filter(|it| (0..WALLETS).contains(&it.wallet)).collect();
            let is_done = operation.outcome() == Outcome::Committed;
            self.demand(!is_done || seen.len() == expected, Promise::Consistent, evidence);
            let is_posted = is_done && matches!(request, Request::Post(..));
            for sighting in &seen {
                let lines = &statements[sighting.wallet as usize];
                let balance = balance_at(lines, sighting.wallet, sighting.version);
                self.demand(balance == Some(sighting.balance), Promise::NoDirtyRead, || {
                    format!("the books have {balance:?} for {sighting:?} of {operation:?}")
                });
                let next = lines.get(sighting.version as usize).map(|it| it.1.id);
                self.demand(!is_posted || next == Some(operation.id), Promise::Atomic, evidence);
                let version = sighting.version + i64::from(is_posted);
                versions[sighting.wallet as usize].reads.push((operation, version));
                sweeps.reads.push((operation, sighting.sweeps));
                // A sweep can't pass a posting that holds a lock, nor a snapshot.
                self.demand(sighting.sweeps == seen[0].sweeps, Promise::Consistent, evidence);
            }
        }
        versions.into_iter().chain([sweeps]).for_each(|timeline| self.check_timeline(timeline));
    }

    /// A posting is refused for want of funds only if they were wanting at some time while it ran.
    fn check_refusals(&mut self, statements: &[Vec<Line>]) {
        for (operation, request) in self.journal() {
            let Request::Post(posting, _) = request else { continue };
            if !matches!(&operation.answer, Answer::Error { code, .. } if code == "23514") {
                continue;
            }
            let was_short = posting.iter().filter(|it| it.1 < 0).any(|&(wallet, gain)| {
                let lines = &statements[wallet as usize];
                let last = |holds: &dyn Fn(&Operation) -> bool| {
                    lines.iter().rfind(|it| holds(it.1)).map_or(0, |it| it.0.version)
                };
                let oldest =
                    last(&|it| it.outcome() == Outcome::Committed && it.end < operation.start);
                (oldest..=last(&|it| it.start <= operation.end))
                    .filter_map(|version| balance_at(lines, wallet, version))
                    .any(|balance| balance + gain < 0)
            });
            self.demand(was_short, Promise::NoDirtyRead, || format!("had funds: {operation:?}"));
        }
    }

    /// Each job is in the outbox or was taken, once, by the client that was told so.
    fn check_jobs(&mut self, books: &Books, done: &[(&Operation, Request)]) {
        let has_job = |it: &&(_, Request)| matches!(it.1, Request::Post(_, Style::Outbox));
        let jobs: BTreeSet<_> = done.iter().filter(has_job).map(|it| it.0.id).collect();
        let mut missing = jobs.clone();
        for job in books.outbox.iter().chain(books.sent.iter().map(|it| &it.0)) {
            self.demand(missing.remove(job), Promise::Atomic, || format!("job {job} is extra"));
        }
        self.demand(missing.is_empty(), Promise::Atomic, || format!("lost jobs: {missing:?}"));
        let mut taken: BTreeMap<_, _> = books.sent.iter().map(|&(job, by)| (by, job)).collect();
        for (operation, _) in self.journal().filter(|it| matches!(it.1, Request::Take)) {
            let (job, evidence) = (taken.remove(&operation.id), || format!("{operation:?}"));
            if operation.answer != Answer::Done(Vec::new()) {
                self.check_fate(operation, job.is_some());
            }
            if let Answer::Done(told) = &operation.answer {
                self.demand(told[..] == *job.as_slice(), Promise::Atomic, evidence);
            }
            let were_jobs = operation.rows_shown().iter().all(|it| jobs.contains(it));
            self.demand(were_jobs, Promise::NoDirtyRead, evidence);
        }
        self.demand(taken.is_empty(), Promise::Atomic, || format!("no one took {taken:?}"));
    }
}

fn balance_at(lines: &[Line], wallet: i64, version: i64) -> Option<i64> {
    match version {
        0 => Some(opening_balance(wallet)),
        _ => lines.get(usize::try_from(version - 1).ok()?).map(|it| it.0.balance),
    }
}

impl Timeline<'_> {
    /// For commits that are in the books.
    fn of<'a>(commits: impl Iterator<Item = &'a Operation>) -> Self {
        let mut timeline = Timeline::default();
        for commit in commits {
            timeline.begun.push(commit.start);
            if commit.outcome() == Outcome::Committed {
                timeline.acknowledged.push(commit.end);
            }
        }
        timeline
    }
}
