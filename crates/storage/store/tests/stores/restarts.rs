//! What a restart costs, and whom it waits for.

use tidepool_base::storage::StorageEvent;
use tidepool_base::switches::Planted;

use crate::catching_up::save_without_c;
use crate::cluster::{A, B, C, Cluster, delta, image, node};

const PAGES: u64 = 4000;

/// Nothing spreads in the background, and the last seconds have had writes to page 0 alone.
fn with_history() -> Cluster {
    let mut cluster = Cluster::without_comparisons(0);
    cluster.index_bytes = Some(64 << 20);
    cluster.stores().into_iter().for_each(|store| cluster.boot(store));
    cluster.await_ready();
    (0..PAGES).for_each(|number| cluster.save(1, image(number, 1, "old")));
    cluster
}

fn keep_writing(cluster: &mut Cluster) {
    for counter in 2..30 {
        cluster.save(1, image(0, counter, "busy"));
        cluster.run(100);
    }
}

/// C misses a write in every section of the index. Returns how many pages its peers then list.
fn pages_listed_for_a_restart() -> u64 {
    let listed = |cluster: &mut Cluster| -> u64 {
        [A, B].into_iter().map(|it| cluster.status(it).pages.counters.listed_pages).sum()
    };
    let mut cluster = with_history();
    keep_writing(&mut cluster);
    cluster.crash(C);
    (1..PAGES).step_by(8).for_each(|number| cluster.save(1, delta(number, 2, " and new")));
    cluster.nodes.clear();
    let before = listed(&mut cluster);
    cluster.boot(C);
    cluster.await_ready();
    let count = listed(&mut cluster) - before;
    cluster.keep_only(C);
    (1..PAGES).step_by(8).for_each(|number| assert_eq!(cluster.read(2, number), "old and new"));
    count
}

#[test]
fn a_restart_compares_what_it_missed_and_not_all_that_lies_beside_that() {
    let listed = pages_listed_for_a_restart();
    assert!(listed < PAGES / 4, "{listed}");
    let _bug = Planted::new("recent_pages_not_first");
    assert!(pages_listed_for_a_restart() >= PAGES);
}

#[test]
fn a_restart_also_fetches_what_it_missed_long_before_it_stopped() {
    let read = || {
        let mut cluster = with_history();
        cluster.cut(node(2), &[C]);
        cluster.save(2, delta(77, 2, " and new"));
        cluster.nodes.pop_last();
        keep_writing(&mut cluster);
        cluster.boot(C);
        cluster.await_ready();
        cluster.keep_only(C);
        cluster.read(3, 77)
    };
    assert_eq!(read(), "old and new");
    let _bug = Planted::new("recent_pages_trusted");
    assert_eq!(read(), "old");
}

#[test]
fn a_store_can_restart_ten_seconds_after_another_fell_silent() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::new();
        save_without_c(&mut cluster);
        cluster.heal();
        cluster.crash(A);
        cluster.run(10_000);
        if is_wiped {
            cluster.boot_empty(B)
        } else {
            cluster.boot(B)
        }
        assert_eq!(cluster.read(2, 0), "saved");
        assert_eq!(cluster.recover(2, 1), ["saved"]);
    }
}

#[test]
fn stores_that_seldom_compare_know_who_is_alive() {
    let stands_in = || {
        let mut cluster = Cluster::without_comparisons(0);
        cluster.run(20_000);
        let event = cluster.ask(1, image(0, 1, "all are here"));
        assert!(matches!(event, StorageEvent::PageWritten { .. }));
        cluster.crash(A);
        cluster.run(200_000);
        cluster.stood_in_for(C) == [A]
    };
    assert!(stands_in());
    let _bug = Planted::new("no_store_heartbeats");
    assert!(!stands_in());
}
