//! A sweep's locks keep no row from a client who won't wait.

use tidepool_base::KeyRange;
use tidepool_protocol::{LockMode, Reply, Request, WaitPolicy};

use crate::cluster::{Answer, Cluster, TREE, commit, lock, put, value_of};

/// Rows 1 and 2 hold their numbers. The first is being swept when the request comes.
fn during_a_sweep(request: Request) -> Answer {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.commit(1, [put(1, 1), put(2, 2)]);
    cluster.rest();
    let (sweeper, client) = (cluster.begin(1), cluster.begin(2));
    cluster.ask(sweeper, lock(1, LockMode::NoKeyUpdate, WaitPolicy::Sweep)).unwrap();
    cluster.submit(client, request);
    (0..20).for_each(|_| cluster.step());
    assert_eq!(cluster.ask(sweeper, commit([put(1, 1)])), Ok(Reply::Committed));
    cluster.answer(client)
}

#[test]
fn a_lock_that_does_not_wait_gets_a_row_that_is_being_swept() {
    for wait in [WaitPolicy::Skip, WaitPolicy::Fail, WaitPolicy::Peek] {
        let answer = during_a_sweep(lock(1, LockMode::ForUpdate, wait));
        assert!(matches!(&answer, Ok(Reply::Locked(rows)) if rows[0].is_some()), "{answer:?}");
    }
}

#[test]
fn a_taker_does_not_pass_over_a_row_that_is_being_swept() {
    let (range, mode) = (KeyRange::default(), LockMode::ForUpdate);
    let answer = during_a_sweep(Request::LockFirst { tree: TREE, range, mode, count: 1 });
    let Ok(Reply::Scanned { rows, .. }) = answer else { panic!("{answer:?} to a taker") };
    assert_eq!(Vec::from_iter(rows.iter().map(|(_, row)| value_of(row))), [1]);
}

/// A sweep that held its rows while it waited for room would keep NOWAIT waiting for as long.
#[test]
fn a_sweep_waits_for_room_in_its_log_before_it_locks() {
    let mut cluster = Cluster::start(2, |config| config.max_log_bytes = 16 << 10);
    let bulk = |first| (first..first + 3000).map(|number| put(number, 0));
    cluster.commit(1, [put(1, 1), put(2, 2)]);
    cluster.rest();
    let (early, late, client) = (cluster.begin(1), cluster.begin(1), cluster.begin(2));
    cluster.ask(early, lock(2, LockMode::NoKeyUpdate, WaitPolicy::Sweep)).unwrap();
    // A backup keeps the log, which a load fills.
    let (saved, now) = (cluster.snapshot(client), cluster.now);
    cluster.node(1).hold_logs(now, 7, saved);
    cluster.commit(1, bulk(1000));

    cluster.submit(late, lock(1, LockMode::NoKeyUpdate, WaitPolicy::Sweep));
    cluster.submit(early, commit(bulk(5000)));
    cluster.rest();
    for number in [1, 2] {
        let answer = cluster.ask(client, lock(number, LockMode::ForUpdate, WaitPolicy::Fail));
        assert!(answer.is_ok(), "{answer:?}");
    }
    cluster.end(client);
    cluster.node(1).release_logs(7, saved);
    assert!(matches!(cluster.answer(late), Ok(Reply::Locked(_))));
}

/// Its locks pass those of the errands that write its intents, but must not pass their commits.
#[test]
fn a_large_transaction_locks_its_own_row_only_after_the_install() {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.commit(1, [put(1, 1)]);
    cluster.rest();
    let (large, locker) = (cluster.begin(1), cluster.begin(1));
    cluster.ask(locker, Request::LockFor(large)).unwrap();
    cluster.ask(locker, lock(1, LockMode::NoKeyUpdate, WaitPolicy::Wait)).unwrap();
    cluster.stalled_logs = vec![1];
    cluster.submit(locker, commit([put(1, 2)]));
    (0..20).for_each(|_| cluster.step());
    cluster.submit(large, lock(1, LockMode::Share, WaitPolicy::Wait));
    (0..20).for_each(|_| cluster.step());
    cluster.stalled_logs.clear();
    let Ok(Reply::Locked(rows)) = cluster.answer(large) else { panic!("it was not granted") };
    assert_eq!(rows[0].as_ref().and_then(|it| it.row.as_deref()).map(value_of), Some(2));
}
