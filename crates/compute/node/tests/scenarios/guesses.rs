//! A query reads at a guess, and goes on at a snapshot that fits what it has read.

use tidepool_base::{KeyRange, Timestamp, TransactionId};
use tidepool_protocol::{ReadSet, Reply, Request, Scan};

use crate::cluster::{Cluster, key, put, scan};

fn guessing() -> (Cluster, TransactionId, Timestamp) {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.commit(1, [put(0, 10), put(1, 10)]);
    cluster.rest();
    let query = cluster.begin(2);
    let Ok(Reply::Guess(guess)) = cluster.ask(query, Request::Guess) else {
        panic!("it costs nothing")
    };
    (cluster, query, guess)
}

#[test]
fn a_snapshot_goes_back_to_before_the_first_change_however_long_ago_that_was() {
    let (mut cluster, query, guess) = guessing();
    for writes in [vec![put(1, 11)], vec![put(0, 12), put(1, 12)], vec![put(0, 13), put(1, 13)]] {
        cluster.commit(1, writes);
        cluster.rest();
    }
    let reads =
        ReadSet { snapshot: guess, ranges: vec![(key(0).tree, KeyRange::only(key(0).key))] };
    let snapshot = cluster.snapshot(query);
    let Ok(Reply::Snapshot(rewound)) = cluster.ask(query, Request::Rewind { snapshot, reads })
    else {
        panic!("it never fails")
    };
    assert_eq!([0, 1].map(|row| cluster.read(query, row, rewound)), [Ok(Some(10)), Ok(Some(11))]);
}

#[test]
fn a_guess_can_be_lent_to_scans_that_run_side_by_side() {
    let (mut cluster, query, guess) = guessing();
    let carrier = cluster.begin(2);
    let scan = Scan { is_guess: true, lender: Some(query), ..scan(KeyRange::default(), guess) };
    let answer = cluster.ask(carrier, Request::Scan(scan));
    assert!(matches!(&answer, Ok(Reply::Scanned { rows, .. }) if rows.len() == 2), "{answer:?}");
}
