//! The ids of dropped trees are kept for good, and there may be millions.

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{Incarnation, PageId, TreeId};

use crate::cluster::{A, Cluster, image};

/// Drops every `stride`-th tree that a node makes, and returns what a store then writes while idle.
fn idle_bytes_after_drops(stride: u64) -> u64 {
    let tree = |count: u64| TreeId(Incarnation(1).unique_number(stride * count));
    let mut cluster = Cluster::new();
    for count in 1..=12_000 {
        cluster.start(1, StorageCommand::DropTree { tree: tree(count) });
        cluster.run(u64::from(count % 20 == 0));
    }
    (1..100).for_each(|counter| cluster.save(1, image(0, counter, &"x".repeat(1000))));
    cluster.run(3000);
    let before = cluster.status(A).pages.counters.written_bytes;
    cluster.run(2000);
    let written = cluster.status(A).pages.counters.written_bytes - before;

    cluster.keep_only(A);
    cluster.boot(A);
    cluster.await_ready();
    let page = PageId { tree: tree(77), number: 0 };
    let read = cluster.ask(2, StorageCommand::ReadPage { page });
    assert_eq!(read, StorageEvent::PageRead { page, stored: StoredPage::Dropped });
    written
}

#[test]
fn an_idle_store_writes_nothing_however_many_trees_were_dropped() {
    assert_eq!([1, 2].map(idle_bytes_after_drops), [0, 0]);
}
