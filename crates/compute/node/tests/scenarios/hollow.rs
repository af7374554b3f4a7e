//! A write that asks nothing of its leaf does not make the node read it.

use tidepool_base::switches::Marks;
use tidepool_protocol::{Premise, Reply, Write};

use crate::cluster::{Cluster, commit, put};

const ROWS: u32 = 4000;

/// The even rows, on several times the leaves that fit into the cache.
fn large_index() -> Cluster {
    large_index_with(|_| {})
}

fn large_index_with(configure: impl FnOnce(&mut tidepool_cache::Config)) -> Cluster {
    let mut cluster = Cluster::start(2, |config| {
        (config.cache.page_bytes, config.cache.cache_bytes) = (4096, 16 << 10);
        configure(&mut config.cache);
    });
    for first in (0..ROWS).step_by(50) {
        cluster.commit(1, (first..first + 50).map(|half| put(2 * half, 0)));
    }
    cluster.rest();
    cluster
}

fn insert_all_over(cluster: &mut Cluster, offset: u32) {
    for half in (offset..ROWS).step_by(100) {
        cluster.commit(1 + half % 2, [put(2 * half + 1, 1)]);
    }
}

fn sum(cluster: &mut Cluster, node: u32) -> i64 {
    cluster.scan(node).into_iter().sum()
}

#[test]
fn inserts_into_evicted_leaves_read_nothing_and_are_seen() {
    let mut cluster = large_index();
    insert_all_over(&mut cluster, 0);
    let reads = cluster.count(|it| it.cache.store_reads);
    (1..4).for_each(|offset| insert_all_over(&mut cluster, offset));
    assert!(cluster.count(|it| it.cache.store_reads) - reads < 12);
    assert!(cluster.count(|it| it.cache.reads_spared) > 40);
    assert_eq!(sum(&mut cluster, 2), 160);
}

#[test]
fn a_leaf_that_is_never_read_still_splits() {
    let mut cluster = large_index();
    let (leaves, _) = cluster.stored_leaves_and_bequests();
    (0..50).for_each(|offset| insert_all_over(&mut cluster, offset));
    cluster.rest();
    assert!(cluster.stored_leaves_and_bequests().0 > leaves * 5 / 4);
    assert_eq!(sum(&mut cluster, 2), 2000);
}

#[test]
fn a_stale_route_leads_past_an_outline() {
    let marks = Marks::start();
    let mut cluster = large_index();
    for offset in 0..50 {
        // Node 1 learns of no split while node 2 writes.
        let node = if offset % 25 == 0 || offset == 49 { 1 } else { 2 };
        (offset..ROWS).step_by(100).for_each(|half| cluster.commit(node, [put(2 * half + 1, 1)]));
    }
    assert!(marks.count("operation_steps_past_outline") > 0);
    assert_eq!(sum(&mut cluster, 1), 2000);
}

/// A third of these caches holds about half of the outlines.
#[test]
fn outlines_take_the_room_of_pages_that_are_used_once() {
    let mut cluster = large_index_with(|it| (it.page_bytes, it.cache_bytes) = (512, 128 << 10));
    let reads_of_a_round = [0, 1, 2, 3].map(|offset| {
        let reads = cluster.count(|it| it.cache.store_reads);
        (offset..ROWS).step_by(8).for_each(|half| cluster.commit(1, [put(2 * half + 1, 1)]));
        cluster.count(|it| it.cache.store_reads) - reads
    });
    assert!(reads_of_a_round[0] > 100 && reads_of_a_round[3] < 20, "{reads_of_a_round:?}");
}

#[test]
fn hollow_pages_outlive_a_change_of_members_and_outlines_do_not_outlive_their_home() {
    for dead in [&[][..], &[1], &[2], &[1, 2]] {
        let mut cluster = large_index();
        (0..2).for_each(|offset| insert_all_over(&mut cluster, offset));
        cluster.replace(dead, [3]);
        for half in (2..ROWS).step_by(100) {
            cluster.commit(3, [put(2 * half + 1, 1)]);
        }
        assert_eq!(sum(&mut cluster, 3), 120, "without {dead:?}");
    }
}

#[test]
fn inserts_of_unique_keys_read_a_leaf_only_once_and_no_duplicate_gets_past() {
    let insert_all_over = |cluster: &mut Cluster, offset: u32| {
        let is_inserted = |number: &u32| {
            let transaction = cluster.begin(1 + number / 200 % 2);
            let write = Write { claim: Premise::Absent, ..put(*number, 1) };
            let answer = cluster.ask(transaction, commit([write]));
            cluster.end(transaction);
            matches!(answer, Ok(Reply::Committed))
        };
        (offset..2 * ROWS).step_by(200).filter(is_inserted).count()
    };
    let mut cluster = large_index_with(|cache| cache.cache_bytes = 40 << 10);
    [1, 3].into_iter().for_each(|offset| assert_eq!(insert_all_over(&mut cluster, offset), 40));
    let reads = cluster.count(|it| it.cache.store_reads);
    [5, 7, 9].into_iter().for_each(|offset| assert_eq!(insert_all_over(&mut cluster, offset), 40));
    assert!(cluster.count(|it| it.cache.store_reads) - reads < 20);
    // Keys that only hollow pages have had, and keys from before.
    [5, 9, 1, 2]
        .into_iter()
        .for_each(|offset| assert_eq!(insert_all_over(&mut cluster, offset), 0));
    assert_eq!(sum(&mut cluster, 2), 200);
}
