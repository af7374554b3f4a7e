//! As `doctored.rs`, for the ledger with versions.

use tidepool_blackbox::history::{self, Answer, History, Operation, SECOND, Time};
use tidepool_blackbox::journal::*;
use tidepool_blackbox::{Promise, check};

const POSTING: Posting = [(0, -6), (1, 6), (2, 0)];

// Positions in `honest`, which are also the operations' ids.
const FIRST: usize = 0;
const OVERDRAWN: usize = 1;
const SECOND_POSTING: usize = 2;
const SWEEP: usize = 3;
const LOOK: usize = 4;
const TAKE: usize = 5;

fn error(code: &str) -> Answer {
    Answer::Error { code: code.into(), message: String::new() }
}

fn honest() -> History {
    let back = POSTING.map(|(wallet, gain)| (wallet, -gain));
    let steps = [
        (Request::Post(POSTING, Style::Outbox), Answer::Done(vec![2, 0, 10, 0])),
        (Request::Post(POSTING, Style::Pipeline), error("23514")),
        (Request::Post(back, Style::Function), Answer::Done(vec![2, 1, 10, 0])),
        (Request::Sweep { commits: true }, Answer::Done(vec![])),
        (Request::Look([0, 1]), Answer::Done(vec![0, 2, 10, 1, 1, 2, 10, 1])),
        (Request::Take, Answer::Done(vec![FIRST as i64])),
    ];
    let operations = steps.into_iter().zip(0..).map(|((request, answer), id)| Operation {
        id,
        node: 0,
        connected: 0,
        start: id as Time * SECOND,
        end: id as Time * SECOND + SECOND / 2,
        is_hasty: false,
        setting: None,
        request: history::Request::Journal(request),
        answer,
        shown: Vec::new(),
    });
    let entries = POSTING.into_iter().flat_map(|(wallet, gain)| {
        let first = Entry { wallet, version: 1, operation: 0, balance: 10 + gain, id: wallet };
        [first, Entry { wallet, version: 2, operation: 2, balance: 10, id: 3 + wallet }]
    });
    let row = |id| vec![id, if id < 3 { 2 } else { 0 }, opening_balance(id), 1, 0];
    let journal = Books {
        wallets: (0..WALLETS).map(row).collect(),
        operations: [FIRST, SECOND_POSTING, SWEEP].map(|id| id as i64).to_vec(),
        entries: entries.collect(),
        outbox: Vec::new(),
        sent: vec![(FIRST as i64, TAKE as i64)],
    };
    let books = history::Books {
        balances: (0..history::ACCOUNTS).map(|id| (id, history::opening_balance(id))).collect(),
        counters: (0..history::COUNTERS).map(|id| (id, 0)).collect(),
        pairs: vec![vec![0; 2]; history::PAIRS as usize],
        journal: Some(journal),
        ..Default::default()
    };
    History { operations: operations.collect(), books: vec![books], ..History::default() }
}

#[track_caller]
fn breaks(promise: Promise, doctor: impl FnOnce(&mut [Operation], &mut Books)) {
    let mut history = honest();
    doctor(&mut history.operations, history.books[0].journal.as_mut().unwrap());
    let violations = check(&history);
    assert!(violations.iter().any(|it| it.promise == promise), "only {violations:?}");
}

#[test]
fn the_honest_history_passes() {
    let violations = check(&honest());
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn a_posting_with_the_wrong_fate() {
    breaks(Promise::Durable, |_, books| _ = books.operations.remove(0));
    breaks(Promise::RetryIsSafe, |it, _| it[SECOND_POSTING].answer = error("40001"));
}

#[test]
fn a_gap_a_lost_update_or_half_a_sweep() {
    breaks(Promise::Atomic, |_, books| books.entries[1].version = 3);
    breaks(Promise::Atomic, |_, books| books.entries[1].balance = 16);
    breaks(Promise::Atomic, |_, books| books.wallets[2000][3] = 0);
    breaks(Promise::Atomic, |_, books| books.wallets[1][4] = 1);
    breaks(Promise::Consistent, |it, _| {
        it[LOOK].answer = Answer::Done(vec![0, 2, 10, 1, 1, 2, 10, 0])
    });
}

#[test]
fn ids_out_of_order() {
    breaks(Promise::Ordered, |_, books| books.entries[0].id = 99);
    breaks(Promise::Ordered, |_, books| (books.entries[4].id, books.entries[1].id) = (3, 2));
}

#[test]
fn a_row_that_never_was() {
    breaks(Promise::NoDirtyRead, |it, _| it[OVERDRAWN].shown = vec![0, 1, 5, 0]);
    breaks(Promise::NoDirtyRead, |it, _| it[OVERDRAWN].shown = vec![0, 2, 10, 0]);
    breaks(Promise::NoDirtyRead, |it, _| it[OVERDRAWN].shown = vec![0, 1, 4, 1]);
    breaks(Promise::NoDirtyRead, |it, _| {
        (it[OVERDRAWN].start, it[OVERDRAWN].end) = (9 * SECOND, 10 * SECOND)
    });
}

#[test]
fn a_stale_row() {
    breaks(Promise::Fresh, |it, _| it[LOOK].answer = Answer::Done(vec![0, 1, 4, 1, 1, 1, 16, 1]));
    breaks(Promise::Fresh, |it, _| it[LOOK].answer = Answer::Done(vec![0, 2, 10, 0, 1, 2, 10, 0]));
}

#[test]
fn a_job_that_is_lost_or_done_twice() {
    breaks(Promise::Atomic, |_, books| books.outbox.push(FIRST as i64));
    breaks(Promise::Durable, |_, books| books.sent.clear());
    breaks(Promise::Atomic, |it, _| it[TAKE].answer = Answer::Done(Vec::new()));
}
