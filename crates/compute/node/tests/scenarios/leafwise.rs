//! Many rows of one leaf are locked with one operation, and installed with another.

use tidepool_protocol::{LockMode, Premise, Reply, Request, WaitPolicy, Write};

use crate::cluster::{Cluster, commit, key, lock, put, value_of};
use crate::intents::{begin_large, spill};

const ROWS: u32 = 200;

fn start() -> Cluster {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit(1, (0..ROWS).map(|number| put(number, number.into())));
    cluster.rest();
    cluster
}

fn lock_all(wait: WaitPolicy) -> Request {
    Request::Lock { rows: (0..ROWS).map(key).collect(), mode: LockMode::NoKeyUpdate, wait }
}

#[test]
fn a_whole_leaf_is_updated_with_two_operations() {
    let mut cluster = start();
    let operations = |it: &Cluster| it.count(|it| it.local_operations + it.remote_operations);
    let (before, transaction) = (operations(&cluster), cluster.begin(1));
    cluster.ask(transaction, lock_all(WaitPolicy::Wait)).unwrap();
    let writes = (0..ROWS).map(|number| Write { claim: Premise::Held, ..put(number, -1) });
    assert_eq!(cluster.ask(transaction, commit(writes)), Ok(Reply::Committed));
    cluster.rest();
    assert_eq!(operations(&cluster) - before, 2);
    assert!(!cluster.has_locks());
    assert_eq!(cluster.scan(2), [-1; ROWS as usize]);
}

#[test]
fn locks_and_intents_among_the_rows_are_in_the_way_as_ever() {
    let mut cluster = start();
    let (holder, large) = (cluster.begin(2), begin_large(&mut cluster, 2));
    cluster.ask(holder, lock(7, LockMode::Share, WaitPolicy::Wait)).unwrap();
    cluster.ask(holder, lock(8, LockMode::KeyShare, WaitPolicy::Wait)).unwrap();
    spill(&mut cluster, large, 0, [put(100, 0)]);
    let transaction = cluster.begin(1);
    let Ok(Reply::Locked(rows)) = cluster.ask(transaction, lock_all(WaitPolicy::Skip)) else {
        panic!("no locks")
    };
    let found = rows.iter().flatten().map(|it| value_of(it.row.as_ref().unwrap()));
    assert!(found.eq((0..ROWS.into()).filter(|it| ![7, 100].contains(it))));
}
