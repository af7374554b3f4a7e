//! Every row that a client reads is exactly right, and was durable by then.

use tidepool_base::{Edit, Field, KeyRange, Row, RowBatch, Timestamp, TreeId};
use tidepool_txn::{
    LockMode, LockedRow, Premise, ReadSet, Reply, Request, RowKey, Scan, WaitPolicy,
};

use super::oracle::{Version, Window};
use super::{Oracle, Verdict, require};
use crate::client::schema::{self, TALLY};
use crate::history::{Attempt, Brief, Call, History};

/// Also notes in `oracle` when each commit was first seen, since later reads must see it too.
pub fn check(history: &History, oracle: &mut Oracle) -> Verdict {
    let mut calls: Vec<_> = history.calls().filter(|(_, call)| call.reply().is_some()).collect();
    calls.sort_by_key(|(_, call)| call.answered);
    for (attempt, call) in calls {
        let mut read = Read { oracle, attempt, call, seen: Vec::new() };
        read.check()?;
        for commit in read.seen {
            let commit = &mut oracle.commits[commit];
            require!(
                commit.durable < call.answered,
                "durable",
                call.answered,
                "{} read what {} wrote before it was durable",
                attempt.id,
                commit.attempt.id
            );
            commit.known = commit.known.min(call.answered);
        }
    }
    Ok(())
}

struct Read<'a, 'run> {
    oracle: &'a Oracle<'run>,
    attempt: &'a Attempt,
    call: &'a Call,
    /// The commits whose writes the reply shows.
    seen: Vec<usize>,
}

impl Read<'_, '_> {
    fn check(&mut self) -> Verdict {
        let Call { request, answered, .. } = self.call;
        match (request, self.call.reply().expect("only answered calls are checked")) {
            (Request::Read { rows, snapshot, is_guess }, Reply::Rows(found))
                if rows.len() == found.len() =>
            {
                for row in rows.iter().filter(|_| *is_guess) {
                    self.misses_nothing(row.tree, &KeyRange::only(row.key.clone()), *snapshot)?;
                }
                let mut pairs = rows.iter().zip(found);
                pairs.try_for_each(|(row, found)| self.as_of(row, *snapshot, found))
            }
            (Request::ReadLatest(row), Reply::Rows(found)) if found.len() == 1 => {
                self.latest(row, &found[0])
            }
            (Request::Rewind { snapshot, reads }, Reply::Snapshot(rewound)) => {
                self.rewind(*snapshot, reads, *rewound)
            }
            (Request::Scan(scan), Reply::Scanned { rows, rest }) => self.scan(scan, rows, rest),
            (Request::Lock { rows, mode, wait }, Reply::Locked(found))
                if rows.len() == found.len()
                    && (*wait == WaitPolicy::Skip || found.iter().all(Option::is_some)) =>
            {
                rows.iter().zip(found).try_for_each(|(row, found)| match found {
                    Some(locked) if *mode == LockMode::KeyShare => self.latest(row, &locked.row),
                    Some(locked) => self.locked(row, locked),
                    None => Ok(()),
                })
            }
            (Request::Acquire(needs), Reply::Locked(found)) => match (&needs[..], &found[..]) {
                ([(row, _, Premise::Successor { .. })], [Some(found)])
                    if !found.is_provisional() =>
                {
                    self.locked(row, found)
                }
                // `chains.rs` checks these.
                ([(_, _, Premise::Successor { .. })], [Some(_)]) => Ok(()),
                ([(row, _, Premise::Present)], [None]) => {
                    let is_there =
                        self.oracle.windows(row, self.call).iter().any(|it| it.row.is_some());
                    require!(is_there, "required", *answered, "{} found {row:?}", self.attempt.id);
                    Ok(())
                }
                _ => unreachable!("a granted Acquire is split"),
            },
            (request, reply) => {
                let fits = matches!(
                    (request, reply),
                    (Request::Snapshot, Reply::Snapshot(_))
                        | (Request::Guess, Reply::Guess(_))
                        | (Request::Sample { .. }, Reply::Sampled(_))
                        | (Request::Unlock(_) | Request::LeaveChains, Reply::Unlocked)
                        | (Request::Acquire(_), Reply::Refused)
                        | (
                            Request::Acquire(_) | Request::Reserve { .. } | Request::Commit(_),
                            Reply::RefusedInPlace | Reply::TurnedAway(_)
                        )
                        | (Request::Reserve { .. }, Reply::Reserved | Reply::Refused)
                        | (Request::TableLock { .. }, Reply::Entered(_))
                        | (Request::Commit(_), Reply::Committed | Reply::Refused)
                );
                require!(fits, "reply", *answered, "{} got {}", Brief(request), Brief(reply));
                Ok(())
            }
        }
    }

    fn as_of(&mut self, row: &RowKey, snapshot: Timestamp, found: &Option<Row>) -> Verdict {
        let version = self.oracle.version_at(row, snapshot);
        require!(
            version.and_then(|version| version.row.as_ref()) == found.as_ref(),
            "snapshot",
            self.call.answered,
            "{} read {found:?} from {row:?} as of {snapshot}, but it held{}",
            self.attempt.id,
            self.oracle.describe(row, snapshot)
        );
        self.seen.extend(version.filter(|_| found.is_some()).map(|version| version.commit));
        Ok(())
    }

    /// A read at a guess must be refused if it would hide a commit that was known when it began.
    fn misses_nothing(&self, tree: TreeId, range: &KeyRange, guess: Timestamp) -> Verdict {
        for (row, versions) in self.oracle.range(tree, range) {
            let is_known = |it: &&Version| self.oracle.commits[it.commit].known < self.call.asked;
            let missed = versions.iter().filter(|it| it.timestamp > guess).find(is_known);
            require!(
                missed.is_none(),
                "guess",
                self.call.answered,
                "{} read {row:?} at the guess {guess}, but it held{}",
                self.attempt.id,
                self.oracle.describe(row, guess)
            );
        }
        Ok(())
    }

    /// What was read at a guess holds at the snapshot that it settles on, which has every commit known at the guess.
    fn rewind(&self, snapshot: Timestamp, reads: &ReadSet, rewound: Timestamp) -> Verdict {
        let (id, at) = (self.attempt.id, self.call.answered);
        let rows = reads.ranges.iter().flat_map(|(tree, range)| self.oracle.range(*tree, range));
        for (row, _) in rows {
            require!(
                self.oracle.row_at(row, rewound) == self.oracle.row_at(row, reads.snapshot),
                "rewind",
                at,
                "{id} read {row:?} at the guess {} and settled on {rewound}, but it held{}",
                reads.snapshot,
                self.oracle.describe(row, rewound)
            );
        }
        let guess = self
            .attempt
            .calls
            .iter()
            .rfind(|it| matches!(it.request, Request::Guess) && it.asked < at);
        let began = guess.expect("it has guessed").asked;
        let missed =
            self.oracle.commits.iter().find(|it| it.known < began && it.record.timestamp > rewound);
        require!(
            missed.is_none() && rewound <= snapshot,
            "rewind",
            at,
            "{id} went from {snapshot} to {rewound}, past {:?}",
            missed.map(|it| it.attempt.id)
        );
        Ok(())
    }

    fn scan(&mut self, scan: &Scan, found: &RowBatch, rest: &Option<KeyRange>) -> Verdict {
        let (id, at, Scan { tree, range, snapshot, .. }) =
            (self.attempt.id, self.call.answered, scan);
        let covered = match rest {
            None => Some(range.clone()),
            Some(rest) if rest.intersection(range) != *rest => None,
            Some(rest) if scan.reverse => (rest.end.clone())
                .map(|start| KeyRange { start, end: range.end.clone() })
                .filter(|_| rest.start == range.start),
            Some(rest) => (rest.end == range.end)
                .then(|| KeyRange { start: range.start.clone(), end: Some(rest.start.clone()) }),
        };
        require!(covered.is_some(), "scan", at, "{id}: {scan:?} left {rest:?}");
        let covered = covered.expect("just required");

        if scan.is_guess {
            self.misses_nothing(*tree, &covered, *snapshot)?;
        }
        let mut expected = Vec::new();
        for (row, versions) in self.oracle.range(*tree, &covered) {
            if let Some(Version { row: Some(value), commit, .. }) = Version::at(versions, *snapshot)
                && scan.program.as_ref().is_none_or(|program| schema::passes(program, &row.key))
            {
                expected.push((&row.key[..], &value[..]));
                self.seen.push(*commit);
            }
        }
        if scan.reverse {
            expected.reverse();
        }
        let found: Vec<_> = found.iter().collect();
        if found == expected {
            return Ok(());
        }
        for &(key, _) in expected.iter().chain(&found) {
            let value = found.iter().find(|each| each.0 == key).map(|each| Row::from(each.1));
            self.as_of(&RowKey { tree: *tree, key: key.into() }, *snapshot, &value)?;
        }
        require!(
            false,
            "scan",
            at,
            "{id}: {scan:?} gave rows out of order, twice, or from outside"
        );
        Ok(())
    }

    /// Under a lock that keeps writers out, nothing can be on its way to the row.
    fn locked(&mut self, row: &RowKey, found: &LockedRow) -> Verdict {
        let (id, at) = (self.attempt.id, self.call.answered);
        let version = self.oracle.last_appended(row, at);
        let changed = version.map_or(Timestamp::ZERO, |version| version.timestamp);
        require!(
            version.and_then(|version| version.row.as_ref()) == found.row.as_ref(),
            "newest",
            at,
            "{id} locked {row:?} and found {found:?}, but it held{}",
            self.oracle.describe(row, changed)
        );
        self.seen.extend(version.filter(|_| found.row.is_some()).map(|version| version.commit));

        for call in self.attempt.calls.iter().filter(|call| call.answered < at) {
            if let Some(&Reply::Snapshot(snapshot)) = call.reply()
                && !self.attempt.released_snapshots.contains(&snapshot)
            {
                // A key that was absent at the snapshot and is absent now has not changed.
                let moot = found.row.is_none() && self.oracle.row_at(row, snapshot).is_none();
                require!(
                    moot || (found.changed > snapshot) == (changed > snapshot),
                    "changed",
                    at,
                    "{id} has snapshot {snapshot}, and heard that {row:?} changed at {}:{}",
                    found.changed,
                    self.oracle.describe(row, changed)
                );
            }
        }
        Ok(())
    }

    fn latest(&mut self, row: &RowKey, found: &Option<Row>) -> Verdict {
        let windows = self.oracle.windows(row, self.call);
        let shown = windows.iter().find_map(|window| explain(window, found));
        require!(
            shown.is_some(),
            "newest",
            self.call.answered,
            "{} asked at {:.6?} and found {found:?} in {row:?}, but it held{}",
            self.attempt.id,
            self.call.asked,
            self.oracle.describe(
                row,
                (self.oracle.last_appended(row, self.call.answered))
                    .map_or(Timestamp::ZERO, |version| version.timestamp)
            )
        );
        self.seen.extend(shown.into_iter().flatten());
        Ok(())
    }
}

/// The commits that make `found` out of the window, if any do. Every increment adds a random
/// number to the tally, so the tally tells which of them a row includes.
fn explain(window: &Window, found: &Option<Row>) -> Option<Vec<usize>> {
    const MOST_SEARCHED: usize = 20;
    let (Some(start), Some(found)) = (&window.row, found) else {
        return (window.row == *found).then(Vec::new);
    };
    let mut commits = Vec::from_iter(window.base.filter(|_| !found.is_empty()));
    if start == found {
        return Some(commits);
    }
    let tally = |row: &Row| match row.fields().nth(TALLY.into()) {
        Some(Field::Integer(tally)) => Some(tally),
        _ => None,
    };
    let wanted = tally(found)? - tally(start)?;
    let tallies: Vec<i64> = window.optional.iter().map(|each| schema::tally_of(&each.1)).collect();
    if tallies.len() > MOST_SEARCHED {
        return (1..=tallies.iter().sum()).contains(&wanted).then(Vec::new);
    }
    let mut row = start.clone();
    for position in subset_with_sum(&tallies, wanted)? {
        let (commit, edits) = &window.optional[position];
        row = Edit::apply_all(edits, &row)?;
        commits.push(*commit);
    }
    (row == *found).then_some(commits)
}

/// The positions of some of the positive `numbers` that add up to `sum`.
fn subset_with_sum(numbers: &[i64], sum: i64) -> Option<Vec<usize>> {
    if sum <= 0 || sum > numbers.iter().sum() {
        return (sum == 0).then(Vec::new);
    }
    let (last, others) = numbers.split_last()?;
    subset_with_sum(others, sum).or_else(|| {
        let mut positions = subset_with_sum(others, sum - last)?;
        positions.push(others.len());
        Some(positions)
    })
}
