//! What old snapshots may cost others, and what they can count on.

use std::time::Duration;

use tidepool_base::{KeyRange, Timestamp, TransactionId};
use tidepool_protocol::{EngineError, Reply, Request, Scan};

use crate::cluster::{Cluster, put, scan};

/// Takes snapshots, between which all of `rows` get the snapshot's number as their value.
fn open_cursors(cluster: &mut Cluster, count: i64, rows: u32) -> (TransactionId, Vec<Timestamp>) {
    let session = cluster.begin(1);
    let open = |number| {
        cluster.commit(2, (0..rows).map(|row| put(row, number)));
        cluster.snapshot(session)
    };
    (session, (0..count).map(open).collect())
}

/// The size of the page after a thousand more updates of its first row.
fn page_bytes_after_a_rush(cluster: &mut Cluster) -> u64 {
    (0..1000).for_each(|_| cluster.commit(2, [put(0, -1)]));
    cluster.rest();
    cluster.count(|it| it.cache.cache_bytes)
}

#[test]
fn many_cursors_do_not_stop_pruning() {
    let mut cluster = Cluster::start(2, |_| {});
    let (session, cursors) = open_cursors(&mut cluster, 300, 1);
    let report = cluster.begin(1);
    cluster.commit(2, [put(0, 777)]);
    let of_report = cluster.snapshot(report);

    let size = page_bytes_after_a_rush(&mut cluster);
    assert_eq!(page_bytes_after_a_rush(&mut cluster), size);

    assert_eq!(cluster.read(report, 0, of_report), Ok(Some(777)));
    assert_eq!(cluster.read(session, 0, cursors[100]), Ok(Some(100)));
    assert_eq!(cluster.read(session, 0, cursors[0]), Err(EngineError::SnapshotTooOld));
}

#[test]
fn a_page_keeps_only_so_much_for_old_snapshots() {
    let mut cluster = Cluster::start(2, |_| {});
    let (session, cursors) = open_cursors(&mut cluster, 250, 300);
    cluster.rest();
    assert_eq!(cluster.read(session, 0, cursors[0]), Ok(Some(0)));
    assert_eq!(cluster.read(session, 0, cursors[125]), Err(EngineError::SnapshotTooOld));
    assert_eq!(cluster.read(session, 0, cursors[240]), Ok(Some(240)));
    let largest = cluster.page_writes.iter().map(|&(_, bytes)| bytes).max();
    // Half a MiB for old snapshots, and what the young ones hold back. Keeping all would take 1.3.
    assert!(largest < Some(768 << 10), "an image of {largest:?} bytes");
}

#[test]
fn a_clock_that_jumps_makes_no_snapshot_old() {
    let mut cluster = Cluster::start(2, |_| {});
    let (session, cursors) = open_cursors(&mut cluster, 1, 1);
    cluster.rest();
    cluster.now += Duration::from_secs(2 * 3600);
    page_bytes_after_a_rush(&mut cluster);
    assert_eq!(cluster.read(session, 0, cursors[0]), Ok(Some(0)));
}

#[test]
fn a_borrowed_snapshot_ends_with_its_lender() {
    let mut cluster = Cluster::start(3, |_| {});
    let (lender, cursors) = open_cursors(&mut cluster, 1, 1);
    let borrow = |cluster: &mut Cluster| {
        let (borrower, own) = (cluster.begin(1), scan(KeyRange::default(), cursors[0]));
        cluster.ask(borrower, Request::Scan(Scan { lender: Some(lender), ..own }))
    };
    assert!(matches!(borrow(&mut cluster), Ok(Reply::Scanned { .. })));
    cluster.replace(&[3], []);
    assert!(matches!(borrow(&mut cluster), Ok(Reply::Scanned { .. })));
    cluster.end(lender);
    assert_eq!(borrow(&mut cluster), Err(EngineError::Recovery));
}
