//! A value of a sequence that has been making keys comes with the lock on its key.

use tidepool_base::{Key, TransactionId, TreeId};
use tidepool_protocol::{
    Dispensed, LockMode, Premise, Reply, Request, RowKey, SequenceCall, Values, Write,
};

use crate::cluster::{Cluster, TREE, commit, put};

const SEQUENCE: TreeId = TreeId(77);
const DRAW: Request = Request::Sequence(SEQUENCE, SequenceCall::Draw(1));
const COORDINATOR: u32 = 1;
const INSERTER: u32 = 2;
const OWNER: u32 = 4;

/// The inserter has made rows of the values 1 to 3.
fn with_habit() -> Cluster {
    let mut cluster =
        Cluster::start(4, |config| config.cache.placement = tidepool_cache::Placement::Operations);
    for value in 1..=3 {
        let transaction = cluster.begin(INSERTER);
        cluster.submit(transaction, DRAW);
        assert_eq!(drawn(&mut cluster, transaction, 1), value);
        insert(&mut cluster, transaction, value);
    }
    cluster.rest();
    assert_eq!(cluster.owner_of_first_leaf(), OWNER);
    cluster
}

/// The answer to a draw. An empty dispenser is stocked from `next` on.
fn drawn(cluster: &mut Cluster, transaction: TransactionId, next: i64) -> i64 {
    let answer = cluster.answer(transaction);
    let Ok(Reply::Dispensed(Dispensed { generation, values, .. })) = answer else {
        panic!("{answer:?}")
    };
    if values.count > 0 {
        return values.next;
    }
    let stock = SequenceCall::Stock(generation, 0, Values { next, step: 1, count: 32 });
    cluster.ask(transaction, Request::Sequence(SEQUENCE, stock)).unwrap();
    cluster.submit(transaction, DRAW);
    drawn(cluster, transaction, next)
}

fn row_of(value: i64) -> Write {
    Write { row: RowKey { tree: TREE, key: Key::of_integer(value) }, ..put(0, value) }
}

fn is_free(cluster: &mut Cluster, transaction: TransactionId, value: i64) -> bool {
    let lock = (row_of(value).row, LockMode::NoKeyUpdate, Premise::FetchUnlessTaken);
    match cluster.ask(transaction, Request::Acquire(vec![lock])) {
        Ok(Reply::Locked(rows)) => rows[0].as_ref().unwrap().row.is_none(),
        other => panic!("{other:?}"),
    }
}

fn insert(cluster: &mut Cluster, transaction: TransactionId, value: i64) {
    assert!(is_free(cluster, transaction, value));
    let write = Write { claim: Premise::Held, ..row_of(value) };
    assert_eq!(cluster.ask(transaction, commit([write])), Ok(Reply::Committed));
    cluster.end(transaction);
}

fn begin_drawing(cluster: &mut Cluster) -> TransactionId {
    let transaction = cluster.begin(INSERTER);
    cluster.submit(transaction, DRAW);
    transaction
}

#[test]
fn a_value_and_its_key_take_three_hops() {
    let mut cluster = with_habit();
    let (before, transaction) = (cluster.steps, begin_drawing(&mut cluster));
    assert_eq!(drawn(&mut cluster, transaction, 0), 4);
    assert!(is_free(&mut cluster, transaction, 4));
    assert_eq!(cluster.steps - before, 3);
}

#[test]
fn a_key_that_is_taken_is_found_to_be() {
    let mut cluster = with_habit();
    cluster.commit(3, [row_of(4)]);
    cluster.rest();
    let transaction = begin_drawing(&mut cluster);
    assert_eq!(drawn(&mut cluster, transaction, 0), 4);
    assert!(!is_free(&mut cluster, transaction, 4));
}

#[test]
fn another_session_may_insert_a_value_that_an_open_transaction_has_only_drawn() {
    let mut cluster = with_habit();
    let (idle, other) = (begin_drawing(&mut cluster), cluster.begin(3));
    assert_eq!(drawn(&mut cluster, idle, 0), 4);
    insert(&mut cluster, other, 4);
    assert!(!is_free(&mut cluster, idle, 4));
}

#[test]
fn a_transaction_that_ends_at_any_hop_leaves_no_lock() {
    for steps in 0..5 {
        let mut cluster = with_habit();
        let transaction = begin_drawing(&mut cluster);
        (0..steps).for_each(|_| cluster.step());
        cluster.end(transaction);
        cluster.rest();
        assert!(!cluster.has_locks(), "after {steps} steps");
        assert_eq!(cluster.count(|it| it.open_transactions), 0);
    }
}

#[test]
fn no_value_outlasts_its_epoch() {
    for (dead, steps) in [None, Some(COORDINATOR), Some(OWNER)]
        .into_iter()
        .flat_map(|dead| (0..3).map(move |it| (dead, it)))
    {
        let mut cluster = with_habit();
        let transaction = begin_drawing(&mut cluster);
        (0..steps).for_each(|_| cluster.step());
        match dead {
            Some(dead) => cluster.replace(&[dead], []),
            None => cluster.start_epoch(),
        }
        assert_eq!(drawn(&mut cluster, transaction, 100), 100, "{dead:?}, {steps} steps");
        insert(&mut cluster, transaction, 100);
        cluster.rest();
        assert!(!cluster.has_locks());
        assert_eq!(cluster.scan(3), [1, 2, 3, 100]);
    }
}
