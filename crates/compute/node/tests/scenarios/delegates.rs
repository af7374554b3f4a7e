//! Transactions that write intents in the name of a leader on another node.

use tidepool_base::TransactionId;
use tidepool_protocol::intent::{Step, Undone};
use tidepool_protocol::{EngineError, LockMode, Premise, Reply, Request, WaitPolicy, Write};

use crate::cluster::{Cluster, key, lock, put};
use crate::intents::{WRITER, begin_large, finish, locked_value, spill, start};

fn delegate(cluster: &mut Cluster, leader: TransactionId, node: u32) -> TransactionId {
    let delegate = cluster.begin(node);
    cluster.ask(delegate, Request::Represent { leader, writer: WRITER }).unwrap();
    delegate
}

fn for_update(number: u32) -> Request {
    lock(number, LockMode::NoKeyUpdate, WaitPolicy::Wait)
}

fn write(cluster: &mut Cluster, delegate: TransactionId, step: Step, number: u32, value: i64) {
    cluster.ask(delegate, for_update(number)).unwrap();
    spill(cluster, delegate, step, [Write { claim: Premise::Held, ..put(number, value) }]);
}

/// A transfer that holds row 1, and waits for row 2.
fn transfer_in_order(cluster: &mut Cluster) -> TransactionId {
    let transfer = cluster.begin(4);
    cluster.ask(transfer, for_update(1)).unwrap();
    cluster.submit(transfer, for_update(2));
    transfer
}

#[test]
fn delegates_that_have_taken_rows_out_of_order_give_way() {
    let mut cluster = start();
    let leader = begin_large(&mut cluster, 1);
    let (early, late) = (delegate(&mut cluster, leader, 2), delegate(&mut cluster, leader, 3));
    write(&mut cluster, late, 200, 2, 20);
    let transfer = cluster.begin(4);
    cluster.ask(transfer, for_update(1)).unwrap();
    cluster.submit(early, for_update(1));
    cluster.rest();
    // This wait closes the cycle, and would be its victim.
    cluster.submit(transfer, for_update(2));
    assert_eq!(cluster.answer(early), Err(EngineError::Deadlock));

    let withdraw = Request::Withdraw { rows: vec![key(2)], steps: 100..300 };
    assert_eq!(cluster.ask(late, withdraw), Ok(Reply::Unlocked));
    assert_eq!(locked_value(cluster.answer(transfer)), Some(2));
}

#[test]
fn a_withdrawal_leaves_the_writes_that_count() {
    let mut cluster = start();
    let leader = begin_large(&mut cluster, 1);
    let worker = delegate(&mut cluster, leader, 2);
    write(&mut cluster, worker, 100, 2, 20);
    write(&mut cluster, worker, 200, 2, 21);
    let transfer = transfer_in_order(&mut cluster);
    cluster.rest();
    cluster.ask(worker, Request::Withdraw { rows: vec![key(2)], steps: 200..300 }).unwrap();
    cluster.end(worker);
    let mut undone = Undone::default();
    undone.add(200..300);
    finish(&mut cluster, leader, &undone);
    assert_eq!(locked_value(cluster.answer(transfer)), Some(20));
}

#[test]
fn a_wait_for_a_delegate_that_has_gone_is_a_wait_for_its_leader() {
    let mut cluster = start();
    let leader = begin_large(&mut cluster, 1);
    let worker = delegate(&mut cluster, leader, 2);
    cluster.ask(worker, for_update(2)).unwrap();
    transfer_in_order(&mut cluster);
    cluster.rest();
    write(&mut cluster, worker, 100, 2, 20);
    cluster.end(worker);
    cluster.ask(leader, for_update(2)).unwrap();
    cluster.ask(leader, Request::Unlock(vec![key(2)])).unwrap();
    assert_eq!(cluster.ask(leader, for_update(1)), Err(EngineError::Deadlock));
}

#[test]
fn a_leader_outlives_an_eviction_beside_its_delegates_locks() {
    let mut cluster = start();
    let leader = begin_large(&mut cluster, 1);
    cluster.ask(leader, lock(2, LockMode::KeyShare, WaitPolicy::Wait)).unwrap();
    let worker = delegate(&mut cluster, leader, 2);
    write(&mut cluster, worker, 100, 1, 10);
    cluster.ask(worker, lock(2, LockMode::Delete, WaitPolicy::Wait)).unwrap();
    cluster.replace(&[4], []);
    assert_eq!(cluster.ask(worker, for_update(3)), Err(EngineError::Recovery));
    finish(&mut cluster, leader, &Undone::default());
    assert_eq!(cluster.scan(3), [10, 2]);
}
