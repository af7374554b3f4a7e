//! Only a wait for a lock has no bound, and an interruption ends any wait.

use std::time::Duration;

use tidepool_base::{TransactionId, TreeId};
use tidepool_protocol::{EngineError, LockMode, Reply, Request, RowKey, WaitPolicy};

use crate::cluster::{Cluster, TREE, commit, key, lock, put};

const UNREADABLE: TreeId = TreeId(2);

fn start() -> Cluster {
    let mut cluster = Cluster::start(2, |config| config.patience = Duration::from_secs(1));
    cluster.commit(1, [put(1, 1), put(2, 1)]);
    cluster.unreadable = Some(UNREADABLE);
    cluster
}

fn unreadable_row() -> RowKey {
    RowKey { tree: UNREADABLE, ..key(1) }
}

fn locks(rows: Vec<RowKey>, wait: WaitPolicy) -> Request {
    Request::Lock { rows, mode: LockMode::Update, wait }
}

fn holder_of_row_1(cluster: &mut Cluster) -> TransactionId {
    let holder = cluster.begin(2);
    cluster.ask(holder, lock(1, LockMode::Update, WaitPolicy::Wait)).unwrap();
    holder
}

#[test]
fn a_lock_on_a_page_that_cannot_be_read_fails_and_keeps_no_other() {
    let write = tidepool_protocol::Write { row: unreadable_row(), ..put(1, 1) };
    for request in [
        locks(vec![unreadable_row()], WaitPolicy::Wait),
        locks(vec![unreadable_row()], WaitPolicy::Fail),
        locks(vec![key(1), unreadable_row()], WaitPolicy::Wait),
        commit([put(1, 2), write]),
    ] {
        let mut cluster = start();
        let transaction = cluster.begin(1);
        cluster.ask(transaction, lock(2, LockMode::Update, WaitPolicy::Wait)).unwrap();
        assert!(matches!(cluster.ask(transaction, request), Err(EngineError::NotServing(_))));
        cluster.rest();
        assert!(!cluster.has_locks());

        cluster.end(transaction);
        cluster.unreadable = None;
        cluster.rest();
        assert!(!cluster.has_locks());
        assert_eq!(cluster.count(|it| it.open_transactions), 0);
    }
}

#[test]
fn an_interruption_ends_the_wait_for_a_page() {
    let mut cluster = start();
    let transaction = cluster.begin(1);
    cluster.submit(transaction, locks(vec![unreadable_row()], WaitPolicy::Wait));
    cluster.step();
    let now = cluster.now;
    cluster.node(1).cancel(now, transaction);
    assert_eq!(cluster.answer(transaction), Err(EngineError::Cancelled));
}

#[test]
fn a_cancelled_commit_does_not_wait_long_for_a_page() {
    let mut cluster = start();
    let transaction = cluster.begin(1);
    let write = tidepool_protocol::Write { row: unreadable_row(), ..put(1, 1) };
    cluster.submit(transaction, commit([put(1, 2), write]));
    cluster.step();
    let now = cluster.now;
    cluster.node(1).cancel(now, transaction);
    assert_eq!(cluster.answer(transaction), Err(EngineError::Cancelled));
    assert!(cluster.now - now < Duration::from_secs(1));
    cluster.rest();
    assert!(!cluster.has_locks());
}

#[test]
fn a_wait_for_a_lock_still_has_no_bound() {
    let mut cluster = start();
    let (holder, waiter) = (holder_of_row_1(&mut cluster), cluster.begin(1));
    cluster.submit(waiter, lock(1, LockMode::Update, WaitPolicy::Wait));
    (0..20).for_each(|_| cluster.rest());
    cluster.end(holder);
    assert!(matches!(cluster.answer(waiter), Ok(Reply::Locked(_))));
}

#[test]
fn a_lock_on_a_page_that_cannot_be_read_does_not_keep_the_cluster_closed() {
    let mut cluster = Cluster::start(4, |_| {});
    cluster.commit(1, [put(50, 0)]);
    cluster.rest();
    let holder = cluster.begin(2);
    assert!(cluster.ask(holder, lock(50, LockMode::Update, WaitPolicy::Wait)).is_ok());
    cluster.unreadable = Some(TREE);
    cluster.start_replacing(&[4], []);
    (0..25).for_each(|_| cluster.rest());
    cluster.commit(3, [tidepool_protocol::Write { row: unreadable_row(), ..put(0, 0) }]);
    assert!(cluster.ask(holder, commit([put(50, 7)])).is_err());
    cluster.end(holder);

    cluster.unreadable = None;
    cluster.commit(1, [put(50, 2)]);
    cluster.rest();
    assert!(!cluster.has_locks());
}
