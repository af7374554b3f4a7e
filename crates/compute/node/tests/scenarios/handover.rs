//! A page changes hands with its locks and its unsaved changes, and waits for no disk.

use std::time::Duration;

use tidepool_node::Placement;
use tidepool_protocol::{EngineError, LockMode, Reply, WaitPolicy};

use crate::cluster::{Cluster, lock, put};

/// A page follows whoever writes it, and is not written out for an hour.
pub fn pages_travel() -> Cluster {
    Cluster::start(3, |config| {
        config.cache.placement = Placement::Pages;
        config.cache.checkpoint_lag = Duration::from_secs(3600);
    })
}

#[test]
fn a_dirty_page_moves_without_being_written() {
    let mut cluster = pages_travel();
    for node in [1, 2, 3] {
        cluster.commit(node, [put(node, 10)]);
        cluster.rest();
        assert_eq!(cluster.owner_of_first_leaf(), node);
    }
    assert!(cluster.page_writes.is_empty());
    assert_eq!(cluster.scan(1), [10, 10, 10]);
}

#[test]
fn a_lock_moves_with_its_page() {
    let mut cluster = pages_travel();
    let holder = cluster.begin(1);
    assert!(cluster.ask(holder, lock(7, LockMode::Update, WaitPolicy::Wait)).is_ok());

    cluster.commit(2, [put(8, 0)]);
    cluster.rest();
    assert_eq!(cluster.owner_of_first_leaf(), 2);

    let rival = cluster.begin(2);
    let answer = cluster.ask(rival, lock(7, LockMode::Update, WaitPolicy::Fail));
    assert_eq!(answer, Err(EngineError::WouldWait));
    cluster.end(holder);
    let answer = cluster.ask(rival, lock(7, LockMode::Update, WaitPolicy::Wait));
    assert!(matches!(answer, Ok(Reply::Locked(_))));
}

#[test]
fn the_logs_of_all_its_writers_rebuild_a_page_that_dies_dirty() {
    let mut cluster = pages_travel();
    for node in [1, 2, 3] {
        cluster.commit(node, [put(node, node.into())]);
        cluster.rest();
    }
    cluster.replace(&[3], []);
    assert_eq!(cluster.scan(1), [1, 2, 3]);
}

#[test]
fn a_copy_is_revoked_before_its_page_is_written() {
    let mut cluster = pages_travel();
    cluster.commit(1, [put(0, 1)]);
    assert_eq!(cluster.read_latest(2, 0), Some(1));
    cluster.rest();
    assert_eq!(cluster.node(2).metrics().cache.copied_pages, 1);

    cluster.commit(1, [put(0, 2)]);
    assert_eq!(cluster.node(2).metrics().cache.copied_pages, 0);
    assert_eq!(cluster.read_latest(2, 0), Some(2));
}
