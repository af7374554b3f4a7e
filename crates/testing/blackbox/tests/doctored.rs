//! The checker accepts a small true history, and names the right promise for each lie put into it.

use tidepool_blackbox::history::*;
use tidepool_blackbox::{Promise, check};

const TRANSFER: Transfer = Transfer { from: 0, to: 1, amount: 3, counter: 0 };

// Positions in `honest`, which are also the operations' ids.
const ACKNOWLEDGED: usize = 0;
const REFUSED: usize = 1;
const FIRST_READ: usize = 2;
const FIND: usize = 3;
const SNAPSHOT: usize = 4;
const UNKNOWN: usize = 5;
const LAST_READ: usize = 7;
const CLAIM: usize = 8;
const GUARD: usize = 9;
const BATCH: usize = 10;
const BUMP: usize = 11;
const SIDE: usize = 12;
const PAIR: usize = 13;
const FIRST_USE: usize = 14;
const SECOND_USE: usize = 15;
const TURN: usize = 16;
const SCAN: usize = 17;

const BACKWARD: Scan = Scan { is_by_index: true, is_backward: true };

fn queue_after(turns: i64) -> Vec<i64> {
    std::iter::once(turns).chain(jobs_after(turns).rev()).collect()
}

fn error(code: &str) -> Answer {
    Answer::Error { code: code.into(), message: String::new() }
}

fn done(values: &[i64]) -> Answer {
    Answer::Done(values.to_vec())
}

/// Each operation has a second to itself.
fn honest() -> History {
    let transfer = Request::Transfer(TRANSFER, Style::Function, Increments::Committing);
    let money = (0..ACCOUNTS).map(opening_balance).sum();
    let snapshot = Request::Snapshot { account: 0, is_one_statement: true };
    let steps = [
        (transfer, done(&[])),
        (transfer, error("40001")),
        (Request::ReadCounter(0), done(&[1])),
        (Request::Find(0), done(&[1])),
        (snapshot, done(&[money, 7, 1, 1, 7, 3, 3, 0, TOKENS, TOKENS])),
        (transfer, error("08007")),
        (Request::ReadCounter(0), done(&[2])),
        (Request::ReadCounter(0), done(&[2])),
        (Request::Claim(77), done(&[])),
        (Request::SwapGuard(0), done(&[2])),
        (Request::Batch { rows: 50, is_copy: true }, done(&[])),
        (Request::Bump { pair: 0, is_pipeline: true }, done(&[])),
        (Request::ReadSide { pair: 0, side: 1 }, done(&[1])),
        (Request::ReadPair { pair: 0, is_one_statement: true }, done(&[1, 1, 1])),
        (Request::UseKey { key: 5, is_upsert: true }, done(&[1])),
        (Request::UseKey { key: 5, is_upsert: false }, done(&[0])),
        (Request::Turn(0), Answer::Done(std::iter::once(1).chain(0..JOBS_PER_TURN).collect())),
        (Request::ScanQueue(0, BACKWARD), Answer::Done(queue_after(1))),
    ];
    let operations = steps.into_iter().zip(0..).map(|((request, answer), id)| {
        let start = id as Time * SECOND;
        Operation {
            id,
            node: 0,
            connected: 0,
            start,
            end: start + SECOND / 2,
            is_hasty: false,
            setting: None,
            request,
            answer,
            shown: Vec::new(),
        }
    });
    let books = vec![books_with(&[ACKNOWLEDGED, UNKNOWN])];
    History { operations: operations.collect(), books, ..History::default() }
}

/// Books that add up.
fn books_with(transfers: &[usize]) -> Books {
    let count = transfers.len() as i64;
    let mut books = Books {
        balances: (0..ACCOUNTS).map(|id| (id, opening_balance(id))).collect(),
        counters: (0..COUNTERS).map(|id| (id, if id == 0 { count } else { 0 })).collect(),
        transfers: transfers.iter().map(|&id| (id as i64, id as i64, TRANSFER)).collect(),
        transfers_by_index: transfers.iter().map(|&id| id as i64).collect(),
        claims: vec![(77, CLAIM as i64)],
        batches: vec![(BATCH as i64, 50)],
        archive: (9, 9),
        deeds: [BUMP, FIRST_USE, SECOND_USE, TURN].map(|id| id as i64).to_vec(),
        pairs: (0..PAIRS).map(|pair| vec![i64::from(pair == 0); 2]).collect(),
        keys: vec![(5, FIRST_USE as i64, 2)],
        queues: vec![(0, BACKWARD, queue_after(1))],
        journal: None,
    };
    books.balances[0].1 -= count * TRANSFER.amount;
    books.balances[1].1 += count * TRANSFER.amount;
    books
}

#[track_caller]
fn breaks(promise: Promise, doctor: impl FnOnce(&mut History)) {
    let mut history = honest();
    doctor(&mut history);
    let violations = check(&history);
    assert!(violations.iter().any(|it| it.promise == promise), "only {violations:?}");
}

#[test]
fn the_honest_history_passes() {
    let violations = check(&honest());
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn a_lost_commit() {
    breaks(Promise::Durable, |it| it.books = vec![books_with(&[UNKNOWN])]);
    breaks(Promise::Durable, |it| it.books.push(books_with(&[ACKNOWLEDGED])));
    breaks(Promise::Durable, |it| it.books[0].claims.clear());
    breaks(Promise::Durable, |it| it.books[0].batches.clear());
    breaks(Promise::Durable, |it| it.books[0].archive.1 -= 1);
}

#[test]
fn a_lost_doubled_or_invented_update() {
    breaks(Promise::Atomic, |it| it.books[0].counters[0].1 -= 1);
    breaks(Promise::Atomic, |it| it.books[0].batches[0].1 -= 1);
    breaks(Promise::Atomic, |it| it.books[0].balances[1].1 += TRANSFER.amount);
    breaks(Promise::Atomic, |it| _ = it.books[0].balances.pop());
    breaks(Promise::Atomic, |it| it.books = vec![books_with(&[ACKNOWLEDGED, UNKNOWN, 99])]);
}

#[test]
fn a_commit_after_its_client_was_told_to_retry() {
    for answer in [error("40001"), error("40P01"), error("57P03")] {
        breaks(Promise::RetryIsSafe, |it| it.operations[UNKNOWN].answer = answer);
    }
    let lost_early = Answer::Lost { was_committing: false };
    breaks(Promise::RetryIsSafe, |it| it.operations[UNKNOWN].answer = lost_early);
}

#[test]
fn a_stale_read() {
    breaks(Promise::Fresh, |it| it.operations[FIRST_READ].answer = done(&[0]));
    breaks(Promise::Fresh, |it| it.operations[FIND].answer = done(&[0]));
    breaks(Promise::Fresh, |it| it.operations[LAST_READ].answer = done(&[1]));
}

#[test]
fn a_read_of_what_had_not_committed() {
    breaks(Promise::NoDirtyRead, |it| it.operations[FIRST_READ].answer = done(&[2]));
    breaks(Promise::NoDirtyRead, |it| it.operations[FIND].request = Request::Find(REFUSED as i64));
    breaks(Promise::NoDirtyRead, |it| it.books = vec![books_with(&[ACKNOWLEDGED])]);
}

#[test]
fn a_torn_snapshot_or_index() {
    for total in [0, 2, 3, 4, 5, 6, 7, 8, 9] {
        breaks(Promise::Consistent, |it| {
            let Answer::Done(totals) = &mut it.operations[SNAPSHOT].answer else { return };
            totals[total] += 1;
        });
    }
    breaks(Promise::Consistent, |it| _ = it.books[0].transfers_by_index.pop());
    breaks(Promise::Consistent, |it| it.operations[FIRST_READ].answer = done(&[]));
}

#[test]
fn a_broken_constraint() {
    breaks(Promise::Constraints, |it| it.books[0].balances[0].1 = -1);
    breaks(Promise::Constraints, |it| it.books[0].claims.push((77, 0)));
    breaks(Promise::Constraints, |it| it.books[0].transfers[1].1 = 0);
}

#[test]
fn a_pair_that_is_torn_or_stale() {
    breaks(Promise::Consistent, |it| it.operations[PAIR].answer = done(&[1, 0, 1]));
    breaks(Promise::Fresh, |it| it.operations[SIDE].answer = done(&[0]));
    breaks(Promise::NoDirtyRead, |it| it.operations[PAIR].answer = done(&[2, 2, 2]));
    breaks(Promise::Atomic, |it| it.books[0].pairs[0][1] = 0);
    breaks(Promise::Durable, |it| _ = it.books[0].deeds.remove(0));
    breaks(Promise::RetryIsSafe, |it| it.operations[BUMP].answer = error("40001"));
}

#[test]
fn an_idempotency_key_that_fails() {
    breaks(Promise::Constraints, |it| it.operations[SECOND_USE].answer = done(&[1]));
    breaks(Promise::Fresh, |it| it.books[0].keys[0].1 = SECOND_USE as i64);
    breaks(Promise::Atomic, |it| it.books[0].keys[0].2 = 1);
    breaks(Promise::Atomic, |it| it.books[0].keys.clear());
}

#[test]
fn a_job_that_is_lost_or_comes_back() {
    let with_ghost = [queue_after(1), vec![0]].concat();
    breaks(Promise::Consistent, |it| it.operations[SCAN].answer = done(&with_ghost));
    breaks(Promise::Consistent, |it| it.operations[TURN].answer = done(&[1, 0]));
    breaks(Promise::Fresh, |it| it.operations[SCAN].answer = done(&queue_after(0)));
    breaks(Promise::Atomic, |it| _ = it.books[0].queues[0].2.pop());
    breaks(Promise::Consistent, |it| it.damage.push("a break in the chain".into()));
}

#[test]
fn write_skew() {
    breaks(Promise::Serializable, |it| it.operations[GUARD].answer = done(&[0]));
}

#[test]
fn a_node_that_serves_without_a_lease() {
    let cut =
        Episode { healed: 5 * SECOND, victims: vec![0], ends_leases: true, ..Episode::default() };
    breaks(Promise::Lease, |it| it.episodes.push(cut));
}

#[test]
fn a_wrong_error() {
    breaks(Promise::KnownErrors, |it| it.operations[REFUSED].answer = error("XX000"));
    breaks(Promise::KnownErrors, |it| it.operations[REFUSED].answer = error("23505"));
    breaks(Promise::KnownErrors, |it| it.operations[REFUSED].answer = error("53100"));
    let leave = Episode { end: 2 * SECOND, is_graceful: true, ..Episode::default() };
    breaks(Promise::Graceful, |it| it.episodes.push(leave));
}

#[test]
fn an_earlier_fault_excuses_a_connection_only_until_it_works_again() {
    // After a fault of the clients' own node, another node leaves while `UNKNOWN` fails.
    let fault_until = |end| Episode { healed: end, end, victims: vec![0], ..Episode::default() };
    let leave =
        Episode { start: 5 * SECOND, end: 6 * SECOND, is_graceful: true, ..Episode::default() };
    let episodes = vec![fault_until(5 * SECOND), leave.clone()];
    assert!(check(&History { episodes, ..honest() }).is_empty());
    breaks(Promise::Graceful, |it| it.episodes = vec![fault_until(2 * SECOND), leave]);
}

#[test]
fn a_hang_or_a_crash() {
    breaks(Promise::Live, |it| it.operations[UNKNOWN].answer = Answer::Hung);
    breaks(Promise::Live, |it| it.breakdowns.push("node0 panicked".into()));
    breaks(Promise::Live, |it| it.books.clear());
}
