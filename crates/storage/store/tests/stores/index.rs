//! The index of pages, most of which is on disk.

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_store_client::Lane;

use crate::cluster::{A, B, C, Cluster, delta, image, node, page, version};

fn with_history(pages: u64) -> Cluster {
    let mut cluster = Cluster::new();
    for first in (0..pages).step_by(10) {
        for number in first..first + 10 {
            cluster.start(1, image(number, 1, &format!("{number:4000}")));
        }
        (0..10).for_each(|_| drop(cluster.event(1)));
    }
    cluster
}

#[test]
fn a_boot_reads_only_the_end_of_the_journal() {
    let mut cluster = with_history(2000);
    cluster.run(100);
    let disk = cluster.disk(A, Lane::Page);
    disk.platter().files_read.clear();
    cluster.boot(A);
    let platter = disk.platter().clone();
    let (read, all) = (platter.files_read.len(), platter.files.len());
    assert!(10 * read < all, "{read} of {all}");

    cluster.await_ready();
    assert_eq!(cluster.status(A).pages.counters.copied_bytes, 0);
    cluster.keep_only(A);
    (0..2000).step_by(7).for_each(|number| {
        assert_eq!(cluster.read(2, number), format!("{number:4000}"));
    });
}

#[test]
fn a_damaged_table_makes_its_pages_unknown_rather_than_absent() {
    let mut cluster = Cluster::new();
    cluster.part_stores();
    cluster.cut(node(1), &[C]);
    // A table holds each page's version, which no other byte of the test resembles.
    const COUNTER: u64 = 0x0123_4567_89ab_cdef;
    cluster.save(1, image(0, COUNTER, "on A and B"));
    (8..400).for_each(|number| cluster.save(1, image(number, 1, &"x".repeat(1000))));
    cluster.run(500);
    let table = postcard::to_stdvec(&(1_u8, 0_u16, version(COUNTER))).unwrap();
    assert!(cluster.disk(A, Lane::Page).platter().spoil(&table) > 0);

    cluster.cut(node(2), &[B]);
    cluster.start(2, StorageCommand::ReadPage { page: page(0) });
    assert_eq!(cluster.event_within(2, 3000), None);
    assert!(!cluster.status(A).is_ready());
    cluster.heal();
    assert_eq!(cluster.page_read(2), "on A and B");
    cluster.await_ready();
    cluster.keep_only(A);
    assert_eq!(cluster.read(3, 0), "on A and B");
}

#[test]
fn a_page_that_is_read_again_and_again_stays_in_few_pieces() {
    let mut cluster = Cluster::with(1, 0);
    cluster.save(1, image(0, 1, "image"));
    for counter in 2..50 {
        cluster.save(1, delta(0, counter, "+"));
        let before = cluster.status(A).pages.counters.reads;
        assert_eq!(cluster.read(1, 0), format!("image{}", "+".repeat(counter as usize - 1)));
        assert!(cluster.status(A).pages.counters.reads - before <= 5);
    }
    cluster.boot(A);
    assert_eq!(cluster.read(2, 0), format!("image{}", "+".repeat(48)));
}

/// Its count comes from the same tallies as the digests that it compares with its peers.
#[test]
fn a_boot_knows_its_pages_without_reading_a_table() {
    let mut cluster = with_history(100);
    for number in 0..100 {
        cluster.save(1, delta(number, 2, "+"));
    }
    (50..150).for_each(|number| cluster.save(1, image(number, 3, "again")));
    cluster.run(20);
    cluster.boot(A);
    let status = cluster.status(A).pages;
    assert_eq!((status.items, status.counters.reads), (150, 0));
}

#[test]
fn the_files_stay_within_one_and_a_half_times_the_pages() {
    let mut cluster = with_history(500);
    for turn in 0..3000 {
        let number = turn * turn % 499;
        cluster.save(1, image(number, 2 + turn, &format!("{number:4000}")));
        let bytes = cluster.disk(A, Lane::Page).platter().size_bytes();
        assert!(bytes < 500 * 4000 * 3 / 2 + (256 << 10), "{bytes} in turn {turn}");
    }
}

/// With a real store's memory, and so with room for copies of deltas.
#[test]
fn a_page_takes_one_read_whatever_its_deltas() {
    let mut cluster = Cluster::with(1, 0);
    cluster.index_bytes = Some(1 << 20);
    cluster.boot(A);
    let reads_of = |cluster: &mut Cluster, expected: &str| {
        let before = cluster.status(A).pages.counters.reads;
        assert_eq!(cluster.read(1, 0), expected);
        cluster.status(A).pages.counters.reads - before
    };
    cluster.save(1, image(0, 1, "image"));
    cluster.save(1, delta(0, 2, ""));
    assert_eq!(reads_of(&mut cluster, "image"), 1);
    (3..13).for_each(|counter| cluster.save(1, delta(0, counter, "+")));
    assert_eq!(reads_of(&mut cluster, "image++++++++++"), 1);
}

/// A node must be able to tell a cut that nothing follows from one that an empty delta does.
#[test]
fn an_empty_delta_still_counts_on_a_store_that_copies_it() {
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "cut"));
    cluster.run(10);
    cluster.cut(node(1), &[A]);
    cluster.save(1, delta(0, 2, ""));
    cluster.run(2000);
    cluster.keep_only(A);
    let stored = StoredPage::Present { version: version(2), bytes: "cut".into(), deltas: 1 };
    let read = cluster.ask(2, StorageCommand::ReadPage { page: page(0) });
    assert_eq!(read, StorageEvent::PageRead { page: page(0), stored });
}
