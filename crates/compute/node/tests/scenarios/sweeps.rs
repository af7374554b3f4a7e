//! A sweep's locks keep no row from a client who won't wait.

use tidepool_base::KeyRange;
use tidepool_txn::{LockMode, Reply, Request, WaitPolicy};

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
