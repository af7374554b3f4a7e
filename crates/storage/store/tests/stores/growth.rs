//! Adding groups of stores to a running cluster.

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{Incarnation, PageId, TreeId};
use tidepool_store::Party;
use tidepool_store_client::{Config, Lane, QuorumClient};

use crate::cluster::{A, B, C, Cluster, append, delta, image, node, page};

const PAGES: u64 = 90;

fn filled(listed: usize) -> Cluster {
    let mut cluster = Cluster::with_spares(3, listed, 0);
    (0..PAGES).for_each(|number| cluster.save(1, image(number, 1, "old")));
    cluster.run(10);
    cluster
}

/// Until the first group knows that pages are moving.
fn open_next_group(cluster: &mut Cluster) {
    while cluster.status(A).spread().unwrap().newcomer().is_none() {
        cluster.grow();
        cluster.step();
    }
}

#[test]
fn pages_move_to_the_new_groups_and_leave_the_old() {
    let mut cluster = filled(9);
    cluster.save(1, append(0, "logs stay"));
    cluster.finish_growing();
    cluster.run(100);
    cluster.stores().into_iter().for_each(|store| cluster.boot(store));
    cluster.await_ready();
    cluster.run(100);

    let counts =
        Vec::from_iter(cluster.stores().into_iter().map(|store| cluster.status(store).pages.items));
    assert!(counts.iter().all(|count| (15..45).contains(count)), "{counts:?}");
    assert_eq!(counts.iter().sum::<u64>(), 3 * PAGES);
    (0..PAGES).for_each(|number| assert_eq!(cluster.read(2, number), "old"));
    assert_eq!(cluster.recover(2, 1), ["logs stay"]);
}

#[test]
fn pages_are_read_and_written_before_they_have_moved() {
    let mut cluster = filled(6);
    let newcomers = cluster.stores().split_off(3);
    newcomers.iter().for_each(|store| cluster.cut(*store, &[A, B, C]));
    open_next_group(&mut cluster);
    for number in 0..PAGES {
        assert_eq!(cluster.read(2, number), "old");
        cluster.save(2, delta(number, 2, ", new"));
    }
    cluster.heal();
    cluster.finish_growing();
    (0..PAGES).for_each(|number| assert_eq!(cluster.read(3, number), "old, new"));
}

#[test]
fn a_node_that_has_not_heard_of_the_move_reads_nothing_stale() {
    for number in 0..8 {
        let mut cluster = filled(6);
        cluster.read(3, number);
        let newcomers = cluster.stores().split_off(3);
        cluster.cut(node(3), &[A]);
        while !newcomers.iter().all(|store| cluster.status(*store).is_ready()) {
            cluster.grow();
            cluster.step();
        }
        newcomers.iter().for_each(|store| cluster.cut(*store, &[A, B, C]));
        cluster.part_stores();
        cluster.cut(node(1), &[A]);
        open_next_group(&mut cluster);

        // Node 2 hears of it from A, and only A knows.
        cluster.cut(node(2), &[B, C]);
        cluster.start(2, image(number, 2, "new"));
        if cluster.event_within(2, 100).is_some() {
            assert_eq!(cluster.read(3, number), "new");
        }
    }
}

/// Every page gets a delta that reaches only `holders`, whose disks then spoil it.
fn grown_after_damage(holders: &[Party]) -> Cluster {
    let mut cluster = filled(6);
    cluster.part_stores();
    let others = Vec::from_iter([A, B, C].into_iter().filter(|store| !holders.contains(store)));
    cluster.cut(node(1), &others);
    (0..PAGES).for_each(|number| cluster.start(1, delta(number, 2, ", then spoilt")));
    cluster.run(50);
    cluster.nodes.clear();
    for &store in holders {
        assert!(cluster.disk(store, Lane::Page).platter().spoil(b"then spoilt") > 0);
    }
    cluster.heal();
    cluster.finish_growing();
    cluster
}

#[test]
fn a_damaged_write_that_reached_one_store_does_not_spoil_the_page_that_moves() {
    let mut cluster = grown_after_damage(&[A]);
    (0..PAGES).for_each(|number| assert_eq!(cluster.read(2, number), "old"));
}

#[test]
fn a_page_that_two_stores_have_lost_does_not_move_in_its_older_version() {
    let mut cluster = grown_after_damage(&[A, B]);
    (0..PAGES).for_each(|number| cluster.start(2, StorageCommand::ReadPage { page: page(number) }));
    assert_eq!(cluster.event_within(2, 3000), None);
}

#[test]
fn fences_and_drops_move_too() {
    let mut cluster = filled(6);
    cluster.recover(2, 1);
    cluster.cut(node(1), &[A, B, C]);
    let dropped = PageId { tree: TreeId(99), number: 0 };
    cluster.start(2, StorageCommand::DropTree { tree: dropped.tree });
    cluster.run(10);
    cluster.nodes.clear();
    cluster.finish_growing();

    for number in 0..8 {
        let page = PageId { number, ..dropped };
        let stored = StoredPage::Dropped;
        assert_eq!(
            cluster.ask(3, StorageCommand::ReadPage { page }),
            StorageEvent::PageRead { page, stored }
        );
    }
    cluster.heal();
    assert_eq!(cluster.ask(1, image(0, 2, "late")), StorageEvent::Fenced);
}

#[test]
fn a_node_with_too_short_a_list_of_stores_does_nothing_and_says_why() {
    let mut cluster = Cluster::with(6, 0);
    let config = Config::new(3);
    cluster.node(1).client = QuorumClient::new(config, Incarnation(1), cluster.now);
    cluster.start(1, StorageCommand::ReadPage { page: page(0) });
    assert_eq!(cluster.event_within(1, 100), None);
    assert_eq!(cluster.node(1).client.unlisted_stores(), Some(6));
}

#[test]
fn what_any_one_old_store_missed_moves_all_the_same() {
    for behind in [A, B, C] {
        let mut cluster = filled(6);
        cluster.part_stores();
        cluster.cut(node(1), &[behind]);
        (0..PAGES).for_each(|number| cluster.save(1, delta(number, 2, ", new")));
        cluster.finish_growing();
        (0..PAGES).for_each(|number| assert_eq!(cluster.read(2, number), "old, new"));
    }
}
