//! Writing and reading images and deltas.

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_store_client::Lane;

use crate::cluster::{A, B, C, Cluster, Weather, delta, image, node, page, version};

#[test]
fn a_page_is_its_image_and_its_deltas() {
    for stores in [1, 3, 12] {
        let mut cluster = Cluster::with(stores, 0);
        assert_eq!(cluster.read(1, 0), "Absent");
        cluster.save(1, image(0, 1, "image"));
        cluster.save(1, delta(0, 2, "+2"));
        cluster.save(1, delta(0, 3, "+3"));
        cluster.stores().into_iter().for_each(|store| cluster.boot(store));

        let stored =
            StoredPage::Present { version: version(3), bytes: "image+2+3".into(), deltas: 2 };
        let read = cluster.ask(2, StorageCommand::ReadPage { page: page(0) });
        assert_eq!(read, StorageEvent::PageRead { page: page(0), stored });
    }
}

#[test]
fn a_read_finds_the_newest_whichever_store_is_gone() {
    for gone in [A, B, C] {
        let mut cluster = Cluster::new();
        cluster.part_stores();
        (0..9).for_each(|number| cluster.save(1, image(number, 1, "old")));
        cluster.cut(node(1), &[C]);
        (0..9).for_each(|number| cluster.save(1, delta(number, 2, ", new")));
        cluster.crash(gone);
        (0..9).for_each(|number| assert_eq!(cluster.read(2, number), "old, new"));
    }
}

#[test]
fn a_version_on_one_store_is_written_back_before_it_is_read() {
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "saved"));
    cluster.part_stores();
    cluster.cut(node(1), &[B, C]);
    cluster.start(1, image(0, 2, "doubtful"));
    cluster.run(10);

    cluster.cut(node(2), &[C]);
    assert_eq!(cluster.read(2, 0), "doubtful");
    cluster.crash(A);
    assert_eq!(cluster.read(3, 0), "doubtful");
}

#[test]
fn a_read_fences_the_store_that_missed_the_seal() {
    [2, 3].into_iter().for_each(race_a_sealed_writer);
}

/// Node 2 seals the writer, node 1. The reader is that node, or another.
fn race_a_sealed_writer(reader: u32) {
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "saved"));
    cluster.part_stores();
    cluster.cut(node(1), &[B]);
    cluster.set(node(1), C, Weather::Held);
    cluster.start(1, image(0, 2, "on its way to a second store"));
    cluster.run(10);
    cluster.cut(node(1), &[A]);

    cluster.cut(node(2), &[C]);
    cluster.recover(2, 1);
    if reader != 2 {
        cluster.start(reader, StorageCommand::Fence { writer: tidepool_base::Incarnation(1) });
    }
    cluster.cut(node(reader), &[A]);
    cluster.set(node(reader), C, Weather::Clear);
    cluster.set(C, node(reader), Weather::Clear);
    assert_eq!(cluster.read(reader, 0), "saved");

    cluster.set(node(1), C, Weather::Clear);
    assert_eq!(cluster.event(1), StorageEvent::Fenced);
}

#[test]
fn a_delta_that_one_of_two_stores_cannot_take_asks_for_an_image() {
    let mut cluster = Cluster::new();
    cluster.part_stores();
    cluster.cut(node(1), &[C]);
    cluster.save(1, image(0, 1, "missed by C"));
    cluster.crash(A);
    assert_eq!(cluster.ask(2, delta(0, 2, "+2")), StorageEvent::PageNeedsImage { page: page(0) });
    cluster.save(2, image(0, 3, "whole"));
    assert_eq!(cluster.read(3, 0), "whole");
}

#[test]
fn a_dropped_tree_stays_dropped_and_its_space_is_freed() {
    let mut cluster = Cluster::new();
    (0..100).for_each(|number| cluster.save(1, image(number, 1, &"x".repeat(4000))));
    cluster.cut(node(1), &[C]);
    cluster.start(1, StorageCommand::DropTree { tree: page(0).tree });
    cluster.save(1, image(0, 2, "too late"));
    cluster.run(2000);
    assert!(cluster.disk(C, Lane::Page).platter().size_bytes() < 40_000);

    cluster.stores().into_iter().for_each(|store| cluster.boot(store));
    assert_eq!(cluster.read(2, 0), "Dropped");
}

#[test]
fn the_disk_stays_bounded_under_endless_writes() {
    const PAGES: u64 = 200;
    let mut cluster = Cluster::new();
    let text = "x".repeat(1000);
    // Each cold page keeps a segment of hot ones from dying by itself.
    for round in 0..PAGES {
        cluster.save(1, image(round, 1, &text));
        for counter in 30 * round + 1..=30 * round + 30 {
            cluster.save(1, image(PAGES, counter, &text));
        }
        cluster.save(1, delta(round, 2, "!"));
        assert!(cluster.disk(A, Lane::Page).platter().size_bytes() < 700_000);
    }
    cluster.stores().into_iter().for_each(|store| cluster.boot(store));
    (0..PAGES).for_each(|number| assert_eq!(cluster.read(2, number), text.clone() + "!"));
}

#[test]
fn deltas_for_many_stores_gather_and_images_do_not() {
    let mut cluster = Cluster::with(15, 0);
    let wants_to_send = |cluster: &mut Cluster, command| {
        let (now, client) = (cluster.now, &mut cluster.node(1).client);
        client.handle_command(now, command);
        client.wants_flush()
    };
    for (command, is_sent_at_once) in
        [(image(1, 1, "a"), true), (delta(1, 2, "b"), false), (delta(1, 3, ""), true)]
    {
        assert_eq!(wants_to_send(&mut cluster, command), is_sent_at_once);
        assert!(cluster.event_within(1, 40).is_some());
    }
    assert_eq!(cluster.read(2, 1), "ab");
}
