//! What an open transaction keeps when another node dies.

use tidepool_base::TransactionId;
use tidepool_protocol::{
    EngineError, LockMode, Premise, Reply, Request, RowKey, TableLock, TableLockMode, WaitPolicy,
    Write,
};

use crate::cluster::{Cluster, commit, delete, key, lock, put};

/// Three nodes and some rows. The first node that it names owns them, and the others will survive it.
fn start() -> (Cluster, [u32; 3]) {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit(1, (0..4).map(|row| put(row, 10)));
    cluster.rest();
    let owner = cluster.owner_of_first_leaf();
    (cluster, [owner, owner % 3 + 1, (owner + 1) % 3 + 1])
}

fn is_free(cluster: &mut Cluster, node: u32, row: u32, mode: LockMode) -> bool {
    let other = cluster.begin(node);
    let answer = cluster.ask(other, lock(row, mode, WaitPolicy::Fail));
    cluster.end(other);
    cluster.rest();
    answer != Err(EngineError::WouldWait)
}

fn take(cluster: &mut Cluster, transaction: TransactionId, row: u32, mode: LockMode) {
    let answer = cluster.ask(transaction, lock(row, mode, WaitPolicy::Wait));
    assert!(matches!(answer, Ok(Reply::Locked(_))), "{answer:?}");
}

#[test]
fn it_keeps_its_locks_and_its_snapshot_though_their_page_is_lost() {
    let (mut cluster, [owner, own, other]) = start();
    let (survivor, doomed) = (cluster.begin(own), cluster.begin(owner));
    let snapshot = cluster.snapshot(survivor);
    take(&mut cluster, survivor, 0, LockMode::NoKeyUpdate);
    take(&mut cluster, doomed, 1, LockMode::NoKeyUpdate);
    cluster.commit(owner, [put(2, 20)]);

    cluster.replace(&[owner], []);
    assert!(!is_free(&mut cluster, other, 0, LockMode::Share));
    assert!(is_free(&mut cluster, other, 1, LockMode::Share));
    assert_eq!(cluster.read(survivor, 2, snapshot), Ok(Some(10)));
    let write = Write { claim: Premise::Held, ..put(0, 11) };
    assert_eq!(cluster.ask(survivor, commit([write])), Ok(Reply::Committed));
    assert_eq!(cluster.scan(other), [11, 10, 20, 10]);
}

#[test]
fn a_savepoint_can_still_go_back_to_a_weaker_lock() {
    let (mut cluster, [owner, own, other]) = start();
    let survivor = cluster.begin(own);
    take(&mut cluster, survivor, 0, LockMode::Share);
    take(&mut cluster, survivor, 0, LockMode::Update);
    cluster.replace(&[owner], []);
    cluster.ask(survivor, Request::Weaken(vec![(key(0), LockMode::Share)])).unwrap();
    for _ in 0..2 {
        assert!(is_free(&mut cluster, other, 0, LockMode::Share));
        assert!(!is_free(&mut cluster, other, 0, LockMode::NoKeyUpdate));
        cluster.replace(&[], []);
    }
}

#[test]
fn a_commit_goes_on_wherever_the_death_finds_it() {
    for steps in 0..10 {
        let (mut cluster, [owner, own, other]) = start();
        let survivor = cluster.begin(own);
        take(&mut cluster, survivor, 0, LockMode::NoKeyUpdate);
        let writes = [
            Write { claim: Premise::Held, ..put(0, 11) },
            Write { claim: Premise::Absent, ..put(4, 4) },
        ];
        cluster.submit(survivor, commit(writes));
        (0..steps).for_each(|_| cluster.step());
        cluster.replace(&[owner], []);
        assert_eq!(cluster.answer(survivor), Ok(Reply::Committed), "after {steps} steps");
        assert_eq!(cluster.scan(other), [11, 10, 10, 10, 4]);
    }
}

#[test]
fn a_table_lock_stays_closed_and_its_waiter_waits_on() {
    let (mut cluster, [owner, own, other]) = start();
    let (closer, waiter) = (cluster.begin(own), cluster.begin(other));
    let table_lock = TableLock { space: 1, id: 1 };
    let hold = |mode| Request::TableLock { table_lock, mode, wait: true };
    cluster.ask(closer, hold(TableLockMode::Exclusive)).unwrap();
    cluster.submit(waiter, hold(TableLockMode::Shared));
    cluster.replace(&[owner], []);
    cluster.rest();
    let now = cluster.now;
    assert_eq!(cluster.node(other).take_reply(now, waiter), None);
    cluster.end(closer);
    assert!(matches!(cluster.answer(waiter), Ok(Reply::Entered(_))));
}

#[test]
fn a_waiter_that_asks_again_keeps_a_row_that_came_just_before_its_wait() {
    let (mut cluster, [owner, own, other]) = start();
    cluster.rest();
    cluster.commit(own, [put(0, 11), Write { row: key(0).marked(RowKey::DELETED), ..delete(0) }]);
    let (holder, waiter) = (cluster.begin(own), cluster.begin(other));
    take(&mut cluster, holder, 0, LockMode::Update);
    let need = (key(0), LockMode::NoKeyUpdate, Premise::Incumbent);
    cluster.submit(waiter, Request::Acquire(vec![need]));
    (0..5).for_each(|_| cluster.step());
    cluster.replace(&[owner], []);
    cluster.end(holder);
    assert!(matches!(cluster.answer(waiter), Ok(Reply::Locked(_))));
}

/// Whatever the owner had told it is lost with the era.
#[test]
fn a_waiter_that_asks_again_is_given_only_the_row_that_it_waited_for() {
    for mark in [Some(RowKey::DELETED), Some(RowKey::RENAMED), None] {
        let is_replaced = mark.is_some();
        let (mut cluster, [owner, own, other]) = start();
        let (holder, waiter) = (cluster.begin(own), cluster.begin(other));
        take(&mut cluster, holder, 0, LockMode::Update);
        let need = (key(0), LockMode::NoKeyUpdate, Premise::Incumbent);
        cluster.submit(waiter, Request::Acquire(vec![need]));
        // Long enough for a prune to forget this deletion, but for the waiter.
        cluster.commit(own, [delete(1)]);
        cluster.rest();
        cluster.deaf.push(other);
        let mark = mark.map(|mark| Write { row: key(0).marked(mark), ..delete(0) });
        let write = Write { claim: Premise::Held, ..put(0, 11) };
        let writes = [write].into_iter().chain(mark);
        assert_eq!(cluster.ask(holder, commit(writes)), Ok(Reply::Committed));
        cluster.start_replacing(&[owner], []);
        cluster.deaf.clear();
        match cluster.answer(waiter).unwrap() {
            Reply::TurnedAway(awaited) => assert!(is_replaced && awaited[0].row == key(0)),
            reply => assert!(!is_replaced && matches!(reply, Reply::Locked(_)), "{reply:?}"),
        }
    }
}

#[test]
fn a_transaction_that_ends_in_the_middle_of_a_recovery_leaves_no_lock() {
    for steps in 0..16 {
        let (mut cluster, [owner, own, other]) = start();
        let survivor = cluster.begin(own);
        take(&mut cluster, survivor, 0, LockMode::Update);
        cluster.start_replacing(&[owner], []);
        (0..steps).for_each(|_| cluster.step());
        cluster.end(survivor);
        cluster.rest();
        assert!(is_free(&mut cluster, other, 0, LockMode::Update), "after {steps} steps");
    }
}

/// All the commits in flight would otherwise run again with ordinary locks, one after another on each hot row.
#[test]
fn a_commit_that_has_waited_only_for_a_recovery_keeps_no_locks_for_its_next_run() {
    let (mut cluster, [owner, writer, other]) = start();
    let transaction = cluster.begin(writer);
    let Request::Commit(mut guessed) = commit([Write { claim: Premise::Present, ..put(0, 11) }])
    else {
        unreachable!()
    };
    let version = cluster.node(writer).schema_version();
    guessed.schema = Some(tidepool_protocol::SchemaPremise { version, ..Default::default() });
    guessed.is_tentative = true;
    cluster.kill_unnoticed(owner);
    cluster.submit(transaction, Request::Commit(guessed));
    cluster.rest();
    cluster.replace(&[owner], []);
    assert_eq!(cluster.answer(transaction), Ok(Reply::Refused));
    assert!(is_free(&mut cluster, other, 0, LockMode::Update));
}
