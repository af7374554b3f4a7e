//! A transaction draws from an ordered sequence beside its locks, and keeps the value if no one has had
//! its rows meanwhile.

use tidepool_base::{TransactionId, TreeId};
use tidepool_protocol::{Dispensed, LockMode, Premise, Reply, Request, SequenceCall, Values};

use crate::cluster::{Cluster, commit, key, put};

pub const SEQUENCE: TreeId = TreeId(77);

/// Row 0 exists, the next value is 1, and node 3 is busy enough to draw early.
pub fn at_rest() -> Cluster {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit(1, [put(0, 1)]);
    let [stocker, ..] = [3; 3].map(|node| cluster.begin(node));
    let generation = call(&mut cluster, stocker, SequenceCall::Draw(1)).generation;
    let stock = Values { next: 1, step: 1, count: 32 };
    call(&mut cluster, stocker, SequenceCall::Stock(generation, 0, stock));
    cluster.rest();
    cluster
}

pub fn call(cluster: &mut Cluster, transaction: TransactionId, call: SequenceCall) -> Dispensed {
    match cluster.ask(transaction, Request::Sequence(SEQUENCE, call)) {
        Ok(Reply::Dispensed(dispensed)) => dispensed,
        other => panic!("{other:?}"),
    }
}

/// A transaction whose early draw has been served, and whose lock is still on its way.
fn begin_with_slow_lock(cluster: &mut Cluster) -> TransactionId {
    let transaction = cluster.begin(3);
    assert_eq!(cluster.ask(transaction, Request::DrawEarly(SEQUENCE)), Ok(Reply::Noted));
    (0..5).for_each(|_| cluster.step());
    transaction
}

fn lock_and_draw(cluster: &mut Cluster, transaction: TransactionId) -> i64 {
    let lock = Request::Acquire(vec![(key(0), LockMode::NoKeyUpdate, Premise::Fetch)]);
    assert!(matches!(cluster.ask(transaction, lock), Ok(Reply::Locked(_))));
    call(cluster, transaction, SequenceCall::Draw(1)).values.next
}

#[test]
fn the_value_is_kept_if_the_row_was_left_alone() {
    let mut cluster = at_rest();
    let slow = begin_with_slow_lock(&mut cluster);
    assert_eq!(lock_and_draw(&mut cluster, slow), 1);
    assert_eq!(cluster.count(|it| it.early_draws), 1);
}

#[test]
fn it_draws_again_if_another_has_had_the_row_meanwhile() {
    for the_other_writes in [true, false] {
        let mut cluster = at_rest();
        let (slow, other) = (begin_with_slow_lock(&mut cluster), cluster.begin(2));
        assert_eq!(lock_and_draw(&mut cluster, other), 2);
        if the_other_writes {
            assert_eq!(cluster.ask(other, commit([put(0, 2)])), Ok(Reply::Committed));
        }
        cluster.end(other);
        (0..50).for_each(|_| cluster.step());
        assert_eq!(lock_and_draw(&mut cluster, slow), 3);
    }
}

#[test]
fn a_transaction_that_never_asks_for_its_value_leaves_no_gap() {
    for steps in [0, 5] {
        let mut cluster = at_rest();
        let (quitter, next) = (cluster.begin(3), cluster.begin(2));
        assert!(cluster.ask(quitter, Request::DrawEarly(SEQUENCE)).is_ok());
        (0..steps).for_each(|_| cluster.step());
        cluster.end(quitter);
        (0..10).for_each(|_| cluster.step());
        assert_eq!(lock_and_draw(&mut cluster, next), 1);
    }
}

#[test]
fn a_value_that_is_wasted_before_it_has_come_leaves_no_gap() {
    let mut cluster = at_rest();
    let hasty = cluster.begin(3);
    for request in [Request::DrawEarly(SEQUENCE), Request::DiscardDraw] {
        assert_eq!(cluster.ask(hasty, request), Ok(Reply::Noted));
    }
    assert_eq!(call(&mut cluster, hasty, SequenceCall::Draw(1)).values.next, 1);
}
