//! A tree is dropped while the installs of its last commit are on their way.

use tidepool_base::{Timestamp, TransactionId};
use tidepool_btree::FIRST_LEAF;
use tidepool_protocol::{EngineError, LockMode, Premise, Reply, WaitPolicy, Write};

use crate::cluster::{Cluster, TREE, commit, lock, put};

/// With a reader, and a snapshot of its own that lies after the commit.
fn after_a_lost_install(cache_bytes: usize) -> (Cluster, TransactionId, Timestamp) {
    let mut cluster = Cluster::start(3, |config| {
        (config.cache.page_bytes, config.cache.cache_bytes) = (128, cache_bytes);
    });
    // The writer locks its row on the first leaf. That splits, and what is left of it is evicted.
    let writer = cluster.begin(2);
    cluster.ask(writer, lock(99, LockMode::Update, WaitPolicy::Wait)).unwrap();
    cluster.commit(1, (0..50).map(|number| put(number, 1)));
    cluster.rest();
    assert_eq!(cluster.owner_of(FIRST_LEAF), None);

    let reader = cluster.begin(3);
    let before = cluster.snapshot(reader);
    assert_eq!(cluster.read(reader, 99, before), Ok(None));

    cluster.node(1).drop_tree(TREE);
    let write = Write { claim: Premise::Held, ..put(99, 7) };
    assert_eq!(cluster.ask(writer, commit([write])), Ok(Reply::Committed));
    cluster.end(writer);

    // The reader knows the way to the row's page, which will never have the commit.
    let after = cluster.snapshot(reader);
    (cluster, reader, after)
}

#[test]
fn an_install_that_cannot_reach_its_lock_makes_all_nodes_give_up_the_tree() {
    let (mut cluster, reader, after) = after_a_lost_install(1);
    assert_eq!(cluster.read(reader, 99, after), Err(EngineError::TreeDropped));
    cluster.rest();
    assert!(!cluster.has_locks());
}

#[test]
fn a_tree_stays_given_up_in_the_next_era() {
    // The cache is large enough to keep the row's page, but not the first leaf.
    let (mut cluster, reader, after) = after_a_lost_install(4000);
    assert_eq!(cluster.read(reader, 99, after), Err(EngineError::TreeDropped));
    cluster.start_replacing(&[2], []);
    assert_eq!(cluster.read(reader, 99, after), Err(EngineError::TreeDropped));
}
