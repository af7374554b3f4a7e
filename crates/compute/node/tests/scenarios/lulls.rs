//! A page that was written a moment ago is copied, unless such pages are soon written again.

use crate::cluster::{Cluster, put};

/// Rounds of one write, a pause of 150 ms, and so many reads by each of two nodes.
fn copies_with(reads: usize) -> u64 {
    let mut cluster = Cluster::start(3, |_| {});
    for value in 0..4 {
        cluster.commit(1, [put(0, value)]);
        (0..150).for_each(|_| cluster.step());
        for node in [1, 2].repeat(reads) {
            assert_eq!(cluster.read_latest(node, 0), Some(value));
        }
    }
    cluster.count(|it| it.cache.copies_granted)
}

#[test]
fn a_page_is_copied_in_a_lull_only_if_lulls_have_many_reads() {
    assert_eq!([4, 20].map(copies_with), [0, 8]);
}
