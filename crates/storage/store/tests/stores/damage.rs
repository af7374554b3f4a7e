//! Disks that flip bits, fill up or fail.

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{Incarnation, PageId, TreeId};
use tidepool_store::Condition;
use tidepool_store_client::Lane;

use crate::cluster::{A, B, C, Cluster, Weather, append, delta, image, node, page};

#[test]
fn a_damaged_page_is_unknown_rather_than_old_or_absent() {
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "old"));
    cluster.part_stores();
    cluster.cut(node(1), &[C]);
    cluster.save(1, delta(0, 2, ", then new"));
    assert_eq!(cluster.disk(A, Lane::Page).platter().spoil(b"then new"), 1);

    cluster.cut(node(2), &[B]);
    cluster.start(2, StorageCommand::ReadPage { page: page(0) });
    assert_eq!(cluster.event_within(2, 3000), None);
    cluster.heal();
    assert_eq!(cluster.page_read(2), "old, then new");
}

/// Page 0 gets a delta and page 1 its first image. Both reach only A, whose disk spoils them.
fn with_writes_that_only_a_took(others: Weather) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "old"));
    cluster.run(10);
    cluster.part_stores();
    [B, C].into_iter().for_each(|store| cluster.set(node(1), store, others));
    cluster.start(1, delta(0, 2, ", then spoilt"));
    cluster.start(1, image(1, 1, "at once spoilt"));
    cluster.run(50);
    assert_eq!(cluster.disk(A, Lane::Page).platter().spoil(b"spoilt"), 2);
    cluster.run(4000);
    assert_eq!(cluster.status(A).pages.lost_items, 2);
    cluster
}

fn join_stores(cluster: &mut Cluster) {
    for (from, to) in [(A, B), (B, A), (A, C), (C, A), (B, C), (C, B)] {
        cluster.set(from, to, Weather::Clear);
    }
}

#[test]
fn a_lost_write_that_no_peer_has_is_forgotten() {
    let mut cluster = with_writes_that_only_a_took(Weather::Cut);
    cluster.nodes.clear();
    cluster.heal();
    cluster.run(2000);
    assert_eq!(cluster.status(A).pages.lost_items, 0);

    cluster.boot(A);
    cluster.await_ready();
    assert_eq!(cluster.status(A).pages.lost_items, 0);
    cluster.crash(C);
    assert_eq!(cluster.read(2, 0), "old");
    assert_eq!(cluster.read(2, 1), "Absent");
}

#[test]
fn a_forgotten_write_makes_no_quorum_with_a_copy_that_arrives_late() {
    let mut cluster = with_writes_that_only_a_took(Weather::Held);
    cluster.cut(node(1), &[A, C]);
    join_stores(&mut cluster);
    cluster.run(2000);
    assert_eq!(cluster.status(A).pages.lost_items, 0);

    cluster.part_stores();
    cluster.set(node(1), B, Weather::Clear);
    assert_eq!(cluster.event_within(1, 1000), None);
}

#[test]
fn a_lost_write_is_not_forgotten_on_the_word_of_an_empty_store() {
    let mut cluster = Cluster::new();
    cluster.part_stores();
    cluster.cut(node(1), &[C]);
    cluster.save(1, image(0, 1, "acknowledged"));
    cluster.nodes.clear();
    cluster.disk(A, Lane::Page).platter().spoil(b"acknowledged");
    cluster.run(4000);
    cluster.boot_empty(B);
    cluster.heal();
    cluster.run(4000);

    assert_eq!(cluster.status(A).pages.lost_items, 1);
    cluster.start(2, StorageCommand::ReadPage { page: page(0) });
    assert_eq!(cluster.event_within(2, 1000), None);
}

#[test]
fn a_damaged_entry_does_not_end_the_log() {
    let mut cluster = Cluster::new();
    cluster.part_stores();
    cluster.cut(node(1), &[C]);
    cluster.save(1, append(0, "acknowledged"));
    assert_eq!(cluster.disk(A, Lane::Log).platter().spoil(b"acknowledged"), 1);

    cluster.cut(node(2), &[B]);
    cluster.start(2, StorageCommand::Seal { log: Incarnation(1) });
    assert_eq!(cluster.event_within(2, 1000), None);
    cluster.heal();
    assert_eq!(cluster.recover(3, 1), ["acknowledged"]);
}

#[test]
fn the_scrub_finds_and_repairs_what_no_one_reads() {
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "an entry"));
    cluster.save(1, image(0, 1, "a page"));
    cluster.run(10);
    assert_eq!(cluster.disk(A, Lane::Log).platter().spoil(b"an entry"), 1);
    assert_eq!(cluster.disk(A, Lane::Page).platter().spoil(b"a page"), 1);
    cluster.run(4000);
    assert!(cluster.status(A).pages.counters.checksum_failures > 0);

    cluster.keep_only(A);
    assert_eq!(cluster.recover(2, 1), ["an entry"]);
    assert_eq!(cluster.read(2, 0), "a page");
}

#[test]
fn damage_that_surfaces_while_another_store_is_rebuilt_costs_nothing() {
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "an entry"));
    cluster.save(1, image(0, 1, "a page"));
    cluster.run(10);
    cluster.disk(B, Lane::Log).platter().spoil(b"an entry");
    cluster.disk(B, Lane::Page).platter().spoil(b"a page");
    cluster.boot_empty(A);
    cluster.await_ready();

    cluster.crash(C);
    assert_eq!(cluster.recover(2, 1), ["an entry"]);
    assert_eq!(cluster.read(2, 0), "a page");
}

#[test]
fn every_single_byte_of_a_store_can_be_damaged() {
    for lane in Lane::ALL {
        for position in 0.. {
            let mut cluster = Cluster::new();
            cluster.cut(C, &[A, B, node(1)]);
            cluster.save(1, append(0, "first"));
            cluster.save(1, append(1, "second"));
            cluster.save(1, image(0, 1, "image"));
            cluster.save(1, delta(0, 2, "+2"));
            cluster.crash(A);
            match cluster.disk(A, lane).platter().files.values_mut().flatten().nth(position) {
                Some(byte) => *byte ^= 0x10,
                None => break,
            }
            cluster.boot(A);
            cluster.heal();
            assert_eq!(cluster.recover(2, 1), ["first", "second"], "byte {position} of {lane}");
            assert_eq!(cluster.read(2, 0), "image+2", "byte {position} of {lane}");
        }
    }
}

#[test]
fn a_lone_store_that_is_damaged_waits_for_an_operator() {
    let mut cluster = Cluster::with(1, 0);
    cluster.save(1, append(0, "entry"));
    cluster.disk(A, Lane::Log).platter().files.values_mut().for_each(|bytes| bytes[0] ^= 1);
    cluster.boot(A);
    cluster.run(1000);
    assert_eq!(cluster.status(A).logs.condition, Condition::Bereft { with: None });
}

#[test]
fn a_full_store_abstains_until_there_is_space() {
    let mut cluster = Cluster::new();
    cluster.disk(A, Lane::Log).platter().is_full = true;
    cluster.save(1, append(0, "without A"));
    cluster.crash(B);
    cluster.start(1, append(1, "needs A"));
    assert_eq!(cluster.event_within(1, 2000), None);
    assert_eq!(cluster.status(A).to_string(), "waits for space on its disk");

    cluster.disk(A, Lane::Log).platter().is_full = false;
    assert_eq!(cluster.event(1), StorageEvent::Durable { end: 2 });
}

#[test]
fn a_failed_sync_is_neither_acknowledged_nor_retried() {
    let mut cluster = Cluster::new();
    cluster.crash(B);
    let disk = cluster.disk(A, Lane::Log);
    let failed_before = disk.platter().failed_syncs;
    disk.platter().fails_sync = true;
    cluster.start(1, append(0, "entry"));
    cluster.run(500);
    assert_eq!(disk.platter().failed_syncs, failed_before + 1);

    disk.platter().fails_sync = false;
    assert_eq!(cluster.event_within(1, 2000), None);
}

#[test]
fn what_has_no_payload_outlives_the_segment_that_recorded_it() {
    let mut cluster = Cluster::new();
    let dropped = PageId { tree: TreeId(99), number: 0 };
    cluster.save(1, append(0, "retired"));
    cluster.start(2, StorageCommand::DeleteLog { log: Incarnation(1) });
    cluster.start(2, StorageCommand::DropTree { tree: dropped.tree });
    let filler = "x".repeat(2000);
    for index in 0..500 {
        cluster.save(2, append(index, &filler));
        cluster.start(2, StorageCommand::Trim { before: index });
        cluster.save(2, image(0, index, &filler));
    }
    cluster.stores().into_iter().for_each(|store| cluster.boot(store));

    assert_eq!(cluster.ask(1, append(1, "late")), StorageEvent::Fenced);
    let read = cluster.ask(3, StorageCommand::ReadPage { page: dropped });
    assert_eq!(read, StorageEvent::PageRead { page: dropped, stored: StoredPage::Dropped });
    assert_eq!(cluster.recover(3, 2), [filler]);
}
