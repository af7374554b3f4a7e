//! A table lock opens again, however its closer ends.

use tidepool_protocol::{EngineError, Reply, Request, TableLock, TableLockMode};

use crate::cluster::{Cluster, commit, put};

fn hold(mode: TableLockMode) -> Request {
    Request::TableLock { table_lock: TableLock { space: 0, id: 1 }, mode, wait: true }
}

#[test]
fn a_closer_that_has_waited_long_for_its_turn_gives_the_turn_back() {
    let mut cluster = Cluster::start(3, |_| {});
    let [user, first, second, third] = [1, 2, 3, 1].map(|node| cluster.begin(node));
    cluster.ask(user, hold(TableLockMode::Shared)).unwrap();
    for closer in [first, second] {
        cluster.submit(closer, hold(TableLockMode::Exclusive));
        // Long enough for a waiter to sound the page of the table lock's key.
        (0..8).for_each(|_| cluster.rest());
    }
    for closer in [first, second] {
        let now = cluster.now;
        cluster.node(closer.node.0).cancel(now, closer);
        assert_eq!(cluster.answer(closer), Err(EngineError::Cancelled));
        cluster.end(closer);
        cluster.rest();
    }
    cluster.end(user);
    assert!(matches!(cluster.ask(third, hold(TableLockMode::Exclusive)), Ok(Reply::Entered(_))));
}

#[test]
fn a_commit_that_outlasts_its_client_comes_to_its_end() {
    let mut cluster = Cluster::start(3, |config| config.patience /= 10);
    let closer = cluster.begin(2);
    cluster.ask(closer, hold(TableLockMode::Exclusive)).unwrap();
    cluster.stalled_logs = vec![2];
    let answer = cluster.ask(closer, commit([put(0, 1)]));
    assert!(matches!(answer, Err(EngineError::OutcomeUnknown(_))), "{answer:?}");
    _ = cluster.ask(closer, Request::LetGo);
    cluster.end(closer);

    cluster.stalled_logs.clear();
    let user = cluster.begin(1);
    assert!(matches!(cluster.ask(user, hold(TableLockMode::Shared)), Ok(Reply::Entered(_))));
    assert_eq!(cluster.read_latest(1, 0), Some(1));
}

#[test]
fn a_closer_keeps_no_one_out_while_it_waits_for_a_demoted_node() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.demote(3);
    cluster.rest();
    let [closer, user] = [1, 2].map(|node| cluster.begin(node));
    cluster.deaf = vec![3];
    cluster.submit(closer, hold(TableLockMode::Exclusive));
    cluster.rest();
    let table_lock = TableLock { space: 0, id: 1 };
    let try_to_enter =
        || Request::TableLock { table_lock, mode: TableLockMode::Shared, wait: false };
    assert!(matches!(cluster.ask(user, try_to_enter()), Ok(Reply::Entered(_))));
    cluster.end(user);

    cluster.deaf.clear();
    assert!(matches!(cluster.answer(closer), Ok(Reply::Entered(_))));
    for latecomer in [1, 2, 3].map(|node| cluster.begin(node)) {
        assert_eq!(cluster.ask(latecomer, try_to_enter()), Err(EngineError::WouldWait));
    }
}
