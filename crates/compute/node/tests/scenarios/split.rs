//! A split has no log record. Its pieces are written first, and then the old page, cut short.

use tidepool_base::KeyRange;
use tidepool_btree::FIRST_LEAF;
use tidepool_protocol::{EngineError, LockMode, Reply, Request, WaitPolicy};

use crate::cluster::{Cluster, commit, key, lock, put, scan};

/// Thirty rows are about three pages.
fn small_pages(nodes: u32) -> Cluster {
    Cluster::start(nodes, |config| config.cache.page_bytes = 256)
}

#[test]
fn the_pieces_are_stored_before_the_page_that_links_to_them() {
    let mut cluster = small_pages(2);
    cluster.commit(1, (0..30).map(|number| put(number, 1)));
    cluster.step_until(|cluster| cluster.count(|it| it.cache.splits) == 1);

    let written = Vec::from_iter(cluster.page_writes.iter().map(|(page, _)| page.number));
    let cut = written.iter().position(|&number| number == FIRST_LEAF).unwrap();
    assert!(cut > 0 && written[cut..].iter().all(|number| !written[..cut].contains(number)));
}

#[test]
fn those_who_used_a_page_hear_of_its_new_neighbour() {
    let mut cluster = Cluster::start(4, |config| {
        config.cache.page_bytes = 256;
        config.cache.placement = tidepool_cache::Placement::Operations;
    });
    cluster.commit(1, [put(0, 1)]);
    cluster.read_latest(2, 0);
    let mut last = 0;
    while cluster.count(|it| it.cache.splits) == 0 {
        last += 1;
        cluster.commit(1, [put(last, 1)]);
    }
    cluster.rest();
    let row = key(last);
    let (_, location) = cluster.node(2).cache().locate(row.tree, &row.key).unwrap();
    assert_ne!(location.page, FIRST_LEAF);
}

#[test]
fn a_lock_goes_to_the_piece_that_has_its_key() {
    let mut cluster = small_pages(2);
    let holder = cluster.begin(2);
    assert!(cluster.ask(holder, lock(99, LockMode::Update, WaitPolicy::Wait)).is_ok());

    cluster.commit(1, (0..30).map(|number| put(number, 1)));
    cluster.step_until(|cluster| cluster.count(|it| it.cache.splits) == 1);

    let rival = cluster.begin(1);
    let answer = cluster.ask(rival, lock(99, LockMode::Update, WaitPolicy::Fail));
    assert_eq!(answer, Err(EngineError::WouldWait));
}

#[test]
fn a_reader_does_not_come_to_wait_for_later_writers() {
    let mut cluster = small_pages(3);
    cluster.stalled_logs = vec![2, 3];
    let (earlier, reader, later) = (cluster.begin(2), cluster.begin(1), cluster.begin(3));
    cluster.submit(earlier, commit([put(98, 7)]));
    cluster.rest();
    let snapshot = cluster.snapshot(reader);
    cluster
        .submit(reader, Request::Scan(scan(KeyRange { start: key(98).key, end: None }, snapshot)));
    cluster.rest();
    cluster.submit(later, commit([put(99, 8)]));
    cluster.commit(1, (0..30).map(|number| put(number, 1)));
    cluster.step_until(|cluster| cluster.count(|it| it.cache.splits) == 1);

    cluster.stalled_logs = vec![3];
    let Ok(Reply::Scanned { rows, .. }) = cluster.answer(reader) else { panic!("the scan failed") };
    assert_eq!(rows.iter().count(), 1);
}

/// The stores have either the wide page or the cut one with all its pieces, and the log is replayed
/// onto either by key.
#[test]
fn a_crash_at_any_step_of_a_split_loses_no_row() {
    for steps in 0..40 {
        let mut cluster = small_pages(2);
        cluster.commit(1, (0..30).map(|number| put(number, 1)));
        (0..steps).for_each(|_| cluster.step());
        cluster.replace(&[1, 2], [3]);
        assert_eq!(cluster.scan(3), [1; 30], "after {steps} steps");
    }
}

#[test]
fn most_leaves_of_a_large_tree_that_was_filled_in_order_lie_with_their_neighbours() {
    use tidepool_protocol::{Reply, Request};
    let mut cluster = Cluster::start(3, |config| config.cache.page_bytes = 256);
    cluster.spreads_homes = true;
    cluster.replace(&[], []);
    cluster.rest();
    for batch in 0..20 {
        cluster.commit(1, (0..300).map(|number| put(300 * batch + number, 1)));
        cluster.rest();
    }
    let (reader, tree) = (cluster.begin(2), crate::cluster::key(0).tree);
    let mut leaves = Vec::new();
    let snapshot = cluster.snapshot(reader);
    let mut rest = Some(tidepool_base::KeyRange::default());
    while let Some(range) = rest {
        let before = cluster.count(|it| it.remote_operations);
        let scan = tidepool_protocol::Scan::plain(tree, range, snapshot, 1);
        let Ok(Reply::Scanned { rest: next, .. }) = cluster.ask(reader, Request::Scan(scan)) else {
            panic!("a scan")
        };
        leaves.push(cluster.count(|it| it.remote_operations) > before);
        rest = next;
    }
    // With a home by lot for each leaf, four in nine would differ from the last in being the reader's own.
    let changes = leaves.windows(2).filter(|pair| pair[0] != pair[1]).count();
    let remote = leaves.iter().filter(|&&is_remote| is_remote).count();
    assert!(changes * 6 < leaves.len(), "{changes} of {}", leaves.len());
    assert!(
        (leaves.len() / 2..leaves.len() * 4 / 5).contains(&remote),
        "{remote} of {}",
        leaves.len()
    );
}
