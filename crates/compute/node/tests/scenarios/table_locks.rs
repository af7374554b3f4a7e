//! A table lock opens again, however its closer ends, and those who wait keep their order.

use std::time::Duration;

use tidepool_base::TransactionId;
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

/// The waiter's shard hears of a second closer before it hears that the first has ended. Returns the waiter and the second.
fn queue_behind_a_closer_whose_end_is_late(cluster: &mut Cluster) -> [TransactionId; 2] {
    let [waiter, first, second] = [1, 2, 3].map(|node| cluster.begin(node));
    cluster.ask(first, hold(TableLockMode::Exclusive)).unwrap();
    cluster.submit(waiter, hold(TableLockMode::Shared));
    cluster.submit(second, hold(TableLockMode::Exclusive));
    cluster.slow_link = Some((2, 1));
    cluster.end(first);
    (0..40).for_each(|_| cluster.step());
    [waiter, second]
}

#[test]
fn a_waiter_goes_in_before_a_later_closer_and_a_latecomer_does_not() {
    let mut cluster = Cluster::start(3, |_| {});
    let [waiter, second] = queue_behind_a_closer_whose_end_is_late(&mut cluster);
    let latecomer = cluster.begin(1);
    cluster.submit(latecomer, hold(TableLockMode::Shared));
    cluster.slow_link = None;
    let queue = [waiter, second, latecomer];
    for (place, &next) in queue.iter().enumerate() {
        cluster.rest();
        for &later in &queue[place + 1..] {
            let now = cluster.now;
            assert_eq!(cluster.node(later.node.0).take_reply(now, later), None);
        }
        assert!(matches!(cluster.answer(next), Ok(Reply::Entered(_))));
        cluster.end(next);
    }
}

#[test]
fn a_closer_does_not_wait_for_a_waiter_that_has_given_up() {
    let mut cluster = Cluster::start(3, |_| {});
    let [waiter, second] = queue_behind_a_closer_whose_end_is_late(&mut cluster);
    let now = cluster.now;
    cluster.node(1).cancel(now, waiter);
    assert_eq!(cluster.answer(waiter), Err(EngineError::Cancelled));
    assert!(matches!(cluster.answer(second), Ok(Reply::Entered(_))));
}

#[test]
fn a_closer_waits_for_those_inside_but_not_for_ever_for_a_node_that_cannot_be_evicted() {
    let mut cluster = Cluster::start(3, |config| config.patience = Duration::from_millis(500));
    let (user, closer) = (cluster.begin(2), cluster.begin(1));
    cluster.ask(user, hold(TableLockMode::Shared)).unwrap();
    cluster.submit(closer, hold(TableLockMode::Exclusive));
    (0..3000).for_each(|_| cluster.step());
    let now = cluster.now;
    assert_eq!(cluster.node(1).take_reply(now, closer), None);

    cluster.kill_unnoticed(2);
    assert_eq!(cluster.answer(closer), Err(EngineError::NO_ANSWER));
    let reader = cluster.begin(3);
    assert!(matches!(cluster.ask(reader, hold(TableLockMode::Shared)), Ok(Reply::Entered(_))));
}
