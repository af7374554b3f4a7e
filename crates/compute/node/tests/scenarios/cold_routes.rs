//! A node's copies of inner pages may be missing or stale. That must cost hops in proportion to the
//! depth of the tree, and not to its width.

use tidepool_base::{KeyRange, TreeId};
use tidepool_btree::ROOT;
use tidepool_node::Placement;
use tidepool_protocol::{Commit, ReadSet, Reply, Request, RowKey, Scan, Write};

use crate::cluster::{Cluster, TREE, delete, key, put, scan};

const ROWS: u32 = 6000;

/// A deep tree of over a thousand leaves, which node 4 has never seen.
fn with_a_newcomer() -> (Cluster, u64) {
    let mut cluster = Cluster::start(3, |config| config.cache.page_bytes = 128);
    for batch in 0..ROWS / 200 {
        cluster.commit(1, (batch * 200..).take(200).map(|number| put(number, 1)));
    }
    cluster.rest();
    let leaves = cluster.count(|it| it.cache.owned_pages);
    assert!(leaves > 1000);
    cluster.replace(&[], [4]);
    (cluster, leaves)
}

#[test]
fn a_cold_scan_fetches_its_routes_ahead() {
    let (mut cluster, leaves) = with_a_newcomer();
    let start = cluster.steps;
    assert_eq!(cluster.scan(4).len(), ROWS as usize);
    let hops = cluster.steps - start;
    assert!(hops < leaves / 6, "{hops} hops in a row for {leaves} pages");
}

#[test]
fn a_scan_soon_notices_that_the_last_leaf_has_become_a_thousand() {
    let mut cluster = Cluster::start(3, |config| config.cache.page_bytes = 128);
    cluster.commit(1, (0..30).map(|number| put(number, 1)));
    cluster.rest();
    assert_eq!(cluster.scan(2).len(), 30);
    cluster.commit(1, (30..ROWS).map(|number| put(number, 1)));
    cluster.rest();

    let (leaves, start) = (cluster.count(|it| it.cache.owned_pages), cluster.steps);
    assert_eq!(cluster.scan(2).len(), ROWS as usize);
    let hops = cluster.steps - start;
    assert!(hops < leaves / 6, "{hops} hops in a row for {leaves} pages");
}

#[test]
fn a_reverse_scan_soon_notices_that_the_last_inner_page_has_become_a_hundred() {
    for rows_at_first in [60, 120, 200, 400, 800] {
        let mut cluster = Cluster::start(3, |config| config.cache.page_bytes = 128);
        cluster.spreads_homes = true;
        cluster.replace(&[], []);
        cluster.commit(1, (0..rows_at_first).map(|number| put(number, 1)));
        cluster.rest();
        cluster.replace(&[], [4]);
        let hops_to_the_first_row = |cluster: &mut Cluster, range, reverse| {
            let (start, transaction) = (cluster.steps, cluster.begin(4));
            let scan =
                Scan { reverse, wanted_rows: 1, ..scan(range, cluster.snapshot(transaction)) };
            cluster.ask(transaction, Request::Scan(scan)).unwrap();
            cluster.end(transaction);
            cluster.steps - start
        };
        let first = KeyRange { end: Some(key(1).key), ..KeyRange::default() };
        hops_to_the_first_row(&mut cluster, first, false);
        cluster.commit(1, (rows_at_first..ROWS).map(|number| put(number, 1)));
        cluster.rest();

        let hops = hops_to_the_first_row(&mut cluster, KeyRange::default(), true);
        assert!(hops < 30, "{hops} hops in a row, from {rows_at_first} rows");
    }
}

#[test]
fn the_links_to_new_leaves_outlive_both_their_maker_and_their_parent() {
    let with_two_owners = |nodes| {
        let mut cluster = Cluster::start(nodes, |config| config.cache.page_bytes = 128);
        cluster.spreads_homes = true;
        cluster.replace(&[], []);
        cluster.commit(1, [put(0, 1)]);
        let (maker, parent) = (cluster.owner_of_first_leaf(), cluster.owner_of(ROOT).unwrap());
        (maker != parent).then_some((cluster, maker, parent, nodes + 1))
    };
    let (mut cluster, maker, parent, newcomer) = (5..30).find_map(with_two_owners).unwrap();
    cluster.commit(maker, (1..ROWS).map(|number| put(number, 1)));
    cluster.step_until(|cluster| cluster.count(|it| it.cache.splits) > 0);
    let leaves = cluster.count(|it| it.cache.owned_pages + it.cache.page_transfers);
    cluster.kill_unnoticed(parent);
    cluster.step();

    let start = cluster.steps;
    cluster.replace(&[maker, parent], [newcomer]);
    assert_eq!(cluster.scan(newcomer).len(), ROWS as usize);
    let hops = cluster.steps - start;
    assert!(hops < leaves / 3, "{hops} hops in a row for {leaves} pages");
}

/// Whoever reads a row of the commit waits all this while.
#[test]
fn so_does_the_validation_of_a_serializable_commit() {
    let (mut cluster, leaves) = with_a_newcomer();
    let transaction = cluster.begin(4);
    let snapshot = cluster.snapshot(transaction);
    let elsewhere = Write { row: RowKey { tree: TreeId(2), key: [1][..].into() }, ..put(0, 0) };
    cluster.commit(1, [elsewhere.clone()]);

    let reads = Some(ReadSet { snapshot, ranges: vec![(TREE, KeyRange::default())] });
    let commit = Commit { writes: vec![elsewhere], reads, ..Commit::default() };
    let start = cluster.steps;
    assert_eq!(cluster.ask(transaction, Request::Commit(commit)), Ok(Reply::Committed));
    let hops = cluster.steps - start;
    assert!(hops < leaves / 6, "{hops} hops in a row for {leaves} pages");
}

#[test]
fn an_operation_that_a_retired_leaf_has_misled_does_not_walk_the_rest() {
    let mut cluster = Cluster::start(3, |config| {
        (config.cache.page_bytes, config.cache.placement) = (128, Placement::Pages);
    });
    cluster.commit(1, (0..30).map(|number| put(number, 1)));
    cluster.rest();
    cluster.replace(&[], [4]);
    assert_eq!(cluster.scan(4).len(), 30);

    // Behind node 4's back the tree grows, and what it takes for the last leaf is retired.
    for batch in 0..ROWS / 20 {
        cluster.commit(1 + batch % 3, (30 + batch * 20..).take(20).map(|number| put(number, 1)));
    }
    cluster.commit(1, (0..60).map(delete));
    cluster.rest();
    cluster.rest();
    assert!(cluster.count(|it| it.cache.leaves_retired) > 0);

    let (reader, start) = (cluster.begin(4), cluster.steps);
    let snapshot = cluster.snapshot(reader);
    assert_eq!(cluster.read(reader, ROWS, snapshot), Ok(Some(1)));
    assert!(cluster.steps - start < 100, "{} hops in a row", cluster.steps - start);
}

/// Each retired leaf remembers its heir, which may since have become a thousand leaves.
#[test]
fn a_detour_is_not_sent_back_by_an_old_heir() {
    const FAR: u32 = 1_000_000;
    let mut cluster = Cluster::start(3, |config| config.cache.page_bytes = 128);
    cluster.commit(1, (0..10).chain(FAR..FAR + 300).map(|number| put(number, 1)));
    cluster.rest();
    cluster.commit(1, (FAR..FAR + 290).map(delete));
    (0..3).for_each(|_| cluster.rest());
    cluster.commit(1, (10..ROWS).map(|number| put(number, 1)));
    cluster.rest();

    cluster.spreads_homes = true;
    cluster.replace(&[1, 2, 3], [4, 5]);
    let start = cluster.steps;
    assert_eq!(cluster.read_latest(4, FAR + 250), None);
    assert!(cluster.count(|it| it.cache.detours) > 0);
    assert!(cluster.steps - start < 200, "{} hops in a row", cluster.steps - start);
}
