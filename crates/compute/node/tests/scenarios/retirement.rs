//! A leaf whose rows are all deleted is retired, and the leaf to its left takes its keys.

use crate::cluster::{Cluster, delete, put};

/// Rows 0 to 99 on about ten leaves.
fn ten_leaves() -> Cluster {
    let mut cluster = Cluster::start(2, |config| config.cache.page_bytes = 256);
    cluster.commit(1, (0..100).map(|number| put(number, 1)));
    cluster.rest();
    cluster
}

fn leaves_retired(cluster: &Cluster) -> u64 {
    cluster.count(|it| it.cache.leaves_retired)
}

#[test]
fn a_key_of_a_retired_leaf_can_be_written_again() {
    let mut cluster = ten_leaves();
    cluster.commit(1, (1..99).map(delete));
    cluster.rest();
    assert!(leaves_retired(&cluster) > 0);

    cluster.commit(2, [put(50, 2)]);
    assert_eq!(cluster.scan(1), [1, 2, 1]);
}

#[test]
fn a_leaf_stays_while_a_snapshot_sees_its_rows() {
    let mut cluster = ten_leaves();
    let report = cluster.begin(2);
    let snapshot = cluster.snapshot(report);
    cluster.commit(1, (1..99).map(delete));
    cluster.rest();
    assert_eq!(leaves_retired(&cluster), 0);
    assert_eq!(cluster.read(report, 50, snapshot), Ok(Some(1)));

    cluster.end(report);
    cluster.rest();
    assert!(leaves_retired(&cluster) > 0);
}

/// The heir may be stored from before it absorbed anything. It then absorbs again.
#[test]
fn a_crash_at_any_step_brings_no_deleted_row_back_and_loses_no_new_one() {
    for steps in (0..400).step_by(10) {
        let mut cluster = ten_leaves();
        cluster.commit(1, (1..99).map(delete));
        (0..steps).for_each(|_| cluster.step());
        cluster.commit(2, [put(50, 2)]);
        cluster.replace(&[1, 2], [3]);
        assert_eq!(cluster.scan(3), [1, 2, 1], "after {steps} steps");
    }
}

/// Rows 0 to 999, of which every twentieth is left.
fn thinned_table() -> Cluster {
    let mut cluster = Cluster::start(2, |config| config.cache.page_bytes = 512);
    cluster.commit(1, (0..1000).map(|number| put(number, number.into())));
    cluster.rest();
    cluster.commit(1, (0..1000).filter(|number| number % 20 != 0).map(delete));
    cluster
}

#[test]
fn sparse_leaves_are_merged_and_keep_no_copy_of_their_rows() {
    let mut cluster = thinned_table();
    let (leaves, _) = cluster.stored_leaves_and_bequests();
    cluster.rest();
    let (left, bequests) = cluster.stored_leaves_and_bequests();
    assert!(left * 4 < leaves && bequests == 0, "{left} of {leaves}, and {bequests} bequests");
    assert_eq!(cluster.scan(2), Vec::from_iter((0..1000).step_by(20)));
}

#[test]
fn a_crash_at_any_step_of_a_merge_loses_no_row() {
    let mut expected = Vec::from_iter((0..1000).step_by(20));
    expected[25] = -1;
    for steps in (0..400).step_by(3) {
        let mut cluster = thinned_table();
        (0..steps).for_each(|_| cluster.step());
        cluster.commit(2, [put(500, -1)]);
        cluster.replace(&[1, 2], [3]);
        assert_eq!(cluster.scan(3), expected, "after {steps} steps");
    }
}

#[test]
fn the_detours_of_a_long_run_of_retirements_do_not_grow_with_its_square() {
    let mut cluster = Cluster::start(1, |config| config.cache.page_bytes = 256);
    cluster.spreads_homes = true;
    cluster.replace(&[], [2, 3, 4]);
    cluster.commit(1, (0..20_000).map(|number| put(number, 1)));
    (0..4).for_each(|_| cluster.rest());
    assert_eq!(cluster.scan(2).len(), 20_000);
    cluster.commit(1, (1..19_999).map(delete));
    (0..8).for_each(|_| cluster.rest());
    assert_eq!(cluster.scan(2), [1, 1]);
    let (retired, detours) = (leaves_retired(&cluster), cluster.count(|it| it.cache.detours));
    assert!(retired > 1600 && detours < 30 * retired, "{detours} detours for {retired} leaves");
}
