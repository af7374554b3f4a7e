//! Holds a history against each promise. `tests/doctored.rs` shows that every check can fail.

mod journal;
mod races;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::history::{
    ACCOUNTS, Answer, Books, COUNTERS, Episode, History, Operation, Outcome, Request, SECOND,
    TOKENS, Time, Totals, Transfer, opening_balance,
};

/// Twice the lease, since on a busy host a store's threads can run on for a moment after SIGSTOP.
const LONGEST_LEASE: Time = SECOND / 2;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
pub enum Promise {
    /// An acknowledged commit survives.
    Durable,
    /// A transaction happens whole and once, and no update is lost.
    Atomic,
    /// What a client was told has failed, or has rolled back, never happens.
    RetryIsSafe,
    /// A read sees every commit that was acknowledged, or seen, before it began.
    Fresh,
    /// A read sees nothing that has not committed.
    NoDirtyRead,
    /// A snapshot is one moment, in tables and indexes alike.
    Consistent,
    /// CHECK and PRIMARY KEY hold, and a sequence gives no value twice.
    Constraints,
    /// A later `nextval` gives a later value.
    Ordered,
    Serializable,
    /// SKIP LOCKED gives each job to one worker.
    Queue,
    /// No commit appears below a snapshot's xmin.
    Outbox,
    /// A listener hears each commit once and in order, or is disconnected.
    Notified,
    /// A node that can't renew its lease stops serving.
    Lease,
    /// Clients get only the documented errors.
    KnownErrors,
    /// Joining and leaving give other nodes' clients no error.
    Graceful,
    /// No request hangs, no process crashes, and the cluster resumes by itself.
    Live,
    /// A restore gives the state of the moment that it names.
    Backup,
    /// A standby shows only states that the first site had, and a promoted one has what `promote` says.
    Standby,
    /// A slot gives every commit once, whole and in order.
    Feed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

pub fn check(history: &History) -> Vec<Violation> {
    let mut checker =
        Checker { operations: &history.operations, violations: history.events.clone() };
    checker.violations.extend(crate::bank::check(history));
    for breakdown in &history.breakdowns {
        checker.demand(false, Promise::Live, || breakdown.clone());
    }
    for damage in &history.damage {
        checker.demand(false, Promise::Consistent, || damage.clone());
    }
    let is_only_bank = !history.bank_books.is_empty()
        && history.operations.iter().all(|it| it.request.of_bank().is_some());
    checker.demand(is_only_bank || !history.books.is_empty(), Promise::Live, || {
        "the books were not read".into()
    });
    for books in &history.books {
        checker.check_transfers(books);
        checker.check_sums(books);
        checker.check_claims(books);
        checker.check_batches(books);
        checker.check_deeds(books);
        books.journal.iter().for_each(|books| checker.check_journal(books));
        let (archived, intact) = books.archive;
        checker.demand(intact == archived, Promise::Durable, || {
            format!("{intact} of {archived} archived rows are intact")
        });
    }
    for pair in history.books.windows(2) {
        let lost: Vec<_> = ids(&pair[0]).difference(&ids(&pair[1])).copied().collect();
        checker.demand(lost.is_empty(), Promise::Durable, || format!("{lost:?} left the books"));
    }
    checker.check_reads(history.books.last().map(ids));
    for operation in &history.operations {
        checker.check_answer(history, operation);
        checker.check_view(operation);
    }
    history.episodes.iter().for_each(|episode| checker.check_episode(history, episode));
    checker.violations
}

fn ids(books: &Books) -> BTreeSet<i64> {
    books.transfers.iter().map(|&(id, ..)| id).chain(books.deeds.iter().copied()).collect()
}

/// A number that only rises, by one with each commit that concerns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Tally {
    Counter(i64),
    Existence(i64),
    AllTransfers,
    Pair(i64),
    Turns(usize),
}

#[derive(Default)]
pub(crate) struct Timeline<'a> {
    pub acknowledged: Vec<Time>,
    /// When each request began that did commit, whatever its client heard.
    pub begun: Vec<Time>,
    pub reads: Vec<(&'a Operation, i64)>,
}

impl Timeline<'_> {
    pub fn check(mut self) -> Vec<Violation> {
        let mut checker = Checker { operations: &[], violations: Vec::new() };
        self.acknowledged.sort_unstable();
        self.begun.sort_unstable();
        self.reads.sort_by_key(|(read, _)| read.end);
        let mut highest_seen = vec![0];
        for (position, &(read, value)) in self.reads.iter().enumerate() {
            let acknowledged = self.acknowledged.partition_point(|&at| at < read.start) as i64;
            let begun = self.begun.partition_point(|&at| at <= read.end) as i64;
            let seen = highest_seen[self.reads.partition_point(|it| it.0.end < read.start)];
            checker.demand(value >= acknowledged.max(seen), Promise::Fresh, || {
                format!("{acknowledged} were acknowledged and {seen} seen before {read:?}")
            });
            checker.demand(value <= begun, Promise::NoDirtyRead, || {
                format!("only {begun} could have committed by the end of {read:?}")
            });
            highest_seen.push(highest_seen[position].max(value));
        }
        checker.violations
    }
}

struct Checker<'a> {
    operations: &'a [Operation],
    violations: Vec<Violation>,
}

impl<'a> Checker<'a> {
    fn demand(&mut self, holds: bool, promise: Promise, evidence: impl FnOnce() -> String) {
        if !holds {
            self.violations.push(Violation { promise, evidence: evidence() });
        }
    }

    fn transfers(&self) -> impl Iterator<Item = (&'a Operation, Transfer)> + use<'a> {
        self.operations.iter().filter_map(|operation| match operation.request {
            Request::Transfer(transfer, ..) => Some((operation, transfer)),
            _ => None,
        })
    }

    fn check_fate(&mut self, operation: &Operation, is_present: bool) {
        match (operation.outcome(), is_present) {
            (Outcome::Committed, false) => {
                self.demand(false, Promise::Durable, || format!("missing: {operation:?}"))
            }
            (Outcome::Aborted, true) => {
                self.demand(false, Promise::RetryIsSafe, || format!("present: {operation:?}"))
            }
            _ => {}
        }
    }

    fn check_transfers(&mut self, books: &Books) {
        let mut rows: BTreeMap<_, _> = books.transfers.iter().map(|it| (it.0, it.2)).collect();
        let drawn: BTreeSet<_> = books.transfers.iter().map(|it| it.1).collect();
        for (what, distinct) in [("ids", rows.len()), ("sequence values", drawn.len())] {
            let repeats = books.transfers.len() - distinct;
            self.demand(repeats == 0, Promise::Constraints, || format!("{repeats} {what} repeat"));
        }
        let mut by_index = books.transfers_by_index.clone();
        by_index.sort_unstable();
        self.demand(by_index.iter().eq(rows.keys()), Promise::Consistent, || {
            format!("the index's {} transfers are not the table's {}", by_index.len(), rows.len())
        });
        for (operation, transfer) in self.transfers() {
            let row = rows.remove(&operation.id);
            self.check_fate(operation, row.is_some());
            self.demand(row.is_none_or(|row| row == transfer), Promise::Atomic, || {
                format!("{row:?} is not what was sent: {operation:?}")
            });
        }
        self.demand(rows.is_empty(), Promise::Atomic, || format!("no one sent {rows:?}"));
    }

    /// Every balance and counter must be exactly what the recorded transfers make it.
    fn check_sums(&mut self, books: &Books) {
        let mut balances: BTreeMap<_, _> =
            (0..ACCOUNTS).map(|id| (id, opening_balance(id))).collect();
        let mut counters: BTreeMap<_, _> = (0..COUNTERS).map(|id| (id, 0)).collect();
        for (_, _, transfer) in &books.transfers {
            *balances.entry(transfer.from).or_default() -= transfer.amount;
            *balances.entry(transfer.to).or_default() += transfer.amount;
            *counters.entry(transfer.counter).or_default() += 1;
        }
        let tables =
            [("account", &books.balances, balances), ("counter", &books.counters, counters)];
        for (kind, rows, expected) in tables {
            self.demand(rows.iter().map(|row| &row.0).eq(expected.keys()), Promise::Atomic, || {
                format!("there are {} {kind}s, not the {} made", rows.len(), expected.len())
            });
            for (id, value) in rows {
                self.demand(expected.get(id) == Some(value), Promise::Atomic, || {
                    format!(
                        "{kind} {id} has {value}, but its transfers make {:?}",
                        expected.get(id)
                    )
                });
                self.demand(*value >= 0, Promise::Constraints, || format!("{kind} {id}: {value}"));
            }
        }
    }

    fn check_claims(&mut self, books: &Books) {
        let holders: BTreeMap<_, _> = books.claims.iter().copied().collect();
        let is_unique = holders.len() == books.claims.len();
        self.demand(is_unique, Promise::Constraints, || "a key was claimed twice".into());
        for operation in self.operations {
            let Request::Claim(key) = operation.request else { continue };
            self.check_fate(operation, holders.get(&key) == Some(&operation.id));
            if matches!(&operation.answer, Answer::Error { code, .. } if code == "23505") {
                self.demand(holders.contains_key(&key), Promise::NoDirtyRead, || {
                    format!("collided with a key that no one has: {operation:?}")
                });
            }
        }
    }

    fn check_batches(&mut self, books: &Books) {
        let batches: BTreeMap<_, _> = books.batches.iter().copied().collect();
        for operation in self.operations {
            let Request::Batch { rows, .. } = operation.request else { continue };
            let found = batches.get(&operation.id);
            self.check_fate(operation, found.is_some());
            self.demand(found.is_none_or(|&found| found == rows), Promise::Atomic, || {
                format!("{found:?} rows are there of {operation:?}")
            });
        }
    }

    /// Each read of a tally lies between what had been acknowledged when it began and what had
    /// begun when it ended, and is no lower than any read that ended before it began.
    fn check_reads(&mut self, in_books: Option<BTreeSet<i64>>) {
        let mut timelines = BTreeMap::<Tally, Timeline>::new();
        for operation in self.operations {
            let Answer::Done(values) = &operation.answer else { continue };
            let (tally, value) = match (operation.request, &values[..], Totals::of(values)) {
                (Request::ReadCounter(id), &[value], _) => (Tally::Counter(id), value),
                (Request::Find(id), &[value], _) => (Tally::Existence(id), value),
                (Request::Snapshot { account, .. }, _, Some(totals)) => {
                    self.check_snapshot(operation, account, &totals);
                    (Tally::AllTransfers, totals.transfers)
                }
                (
                    Request::ReadSide { pair, .. } | Request::ReadPair { pair, .. },
                    &[value, ..],
                    _,
                ) => (Tally::Pair(pair), value),
                (Request::ScanQueue(queue, _) | Request::Turn(queue), &[value, ..], _) => {
                    (Tally::Turns(queue), value)
                }
                (Request::ReadCounter(_) | Request::Find(_) | Request::Snapshot { .. }, ..) => {
                    self.demand(false, Promise::Consistent, || format!("malformed: {operation:?}"));
                    continue;
                }
                _ => continue,
            };
            timelines.entry(tally).or_default().reads.push((operation, value));
        }
        for operation in self.operations {
            let id = operation.id;
            let tallies = match operation.request {
                Request::Transfer(transfer, ..) => {
                    vec![
                        Tally::Counter(transfer.counter),
                        Tally::Existence(id),
                        Tally::AllTransfers,
                    ]
                }
                Request::Bump { pair, .. } => vec![Tally::Pair(pair)],
                Request::Turn(queue) => vec![Tally::Turns(queue)],
                _ => continue,
            };
            for tally in tallies {
                let Some(timeline) = timelines.get_mut(&tally) else { continue };
                match operation.outcome() {
                    Outcome::Committed => timeline.acknowledged.push(operation.end),
                    Outcome::Unknown if in_books.as_ref().is_none_or(|it| it.contains(&id)) => {}
                    _ => continue,
                }
                timeline.begun.push(operation.start);
            }
        }
        timelines.into_values().for_each(|timeline| self.check_timeline(timeline));
    }

    fn check_timeline(&mut self, timeline: Timeline) {
        self.violations.extend(timeline.check());
    }

    fn check_snapshot(&mut self, operation: &Operation, account: i64, totals: &Totals) {
        let evidence = || format!("{totals:?} in {operation:?}");
        let is_consistent = totals.money == (0..ACCOUNTS).map(opening_balance).sum::<i64>()
            && totals.counted == totals.transfers
            && totals.paid_by_index == totals.paid_by_table
            && totals.balance == opening_balance(account) - totals.paid_by_table + totals.received
            && [totals.tokens_by_index, totals.tokens_by_table] == [TOKENS; 2];
        self.demand(is_consistent, Promise::Consistent, evidence);
        self.demand(totals.lowest_balance >= 0, Promise::Constraints, evidence);
    }

    fn check_answer(&mut self, history: &History, operation: &Operation) {
        let evidence = || format!("{operation:?}");
        match (&operation.answer, operation.request) {
            (Answer::Hung, _) => self.demand(false, Promise::Live, evidence),
            (Answer::Nonsense(_), _) => self.demand(false, Promise::Consistent, evidence),
            (Answer::Error { code, .. }, _) if code == "53100" => {
                // The bank's episodes end at the first commits, and its clients get another second.
                let bank = operation.request.of_bank();
                let grace = if bank.is_some() { SECOND } else { 0 };
                let overlaps =
                    |it: &Episode| it.start <= operation.end && operation.start <= it.end + grace;
                let is_full = history.episodes.iter().any(|it| it.fills_disks && overlaps(it));
                self.demand(
                    is_full && !bank.is_some_and(|it| it.only_reads()),
                    Promise::KnownErrors,
                    evidence,
                )
            }
            (Answer::Error { code, .. }, _) => {
                let is_listed = ["40001", "40P01", "57P03", "08007"].contains(&code.as_str());
                self.demand(is_listed || operation.is_undisturbed(), Promise::KnownErrors, evidence)
            }
            (Answer::Done(seen), Request::SwapGuard(_)) => {
                self.demand(matches!(seen[..], [1 | 2]), Promise::Serializable, evidence)
            }
            _ => {}
        }
    }

    fn check_episode(&mut self, history: &History, episode: &Episode) {
        self.demand(!episode.has_no_one_served, Promise::Live, || {
            format!("no node served during {episode:?}")
        });
        for operation in
            self.operations.iter().filter(|it| !matches!(it.request, Request::Standby(_)))
        {
            let evidence = || format!("during {}: {operation:?}", episode.name);
            let lies_within = |start, end| start <= operation.start && operation.end <= end;
            if !episode.victims.contains(&operation.node) {
                // The bank changes its schema all the time.
                if episode.is_graceful
                    && operation.request.of_bank().is_none()
                    && lies_within(episode.start, episode.end)
                    && !operation.is_undisturbed()
                {
                    let is_excused = !history.is_bystander(operation, episode)
                        || history.has_lost_its_token(operation);
                    self.demand(is_excused, Promise::Graceful, evidence);
                }
            } else if episode.ends_leases
                && lies_within(episode.start + LONGEST_LEASE, episode.healed)
            {
                self.demand(operation.outcome() != Outcome::Committed, Promise::Lease, evidence);
            }
        }
    }
}
