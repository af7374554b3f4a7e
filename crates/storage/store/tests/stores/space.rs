//! Disks that run out of space while the stores have garbage, or have none.

use std::time::Duration;

use tidepool_base::storage::{PageWrite, StorageCommand, StorageEvent, Urgency};
use tidepool_base::switches::Planted;
use tidepool_base::{Moment, PageId, TreeId};
use tidepool_store::Party;
use tidepool_store_client::Lane;

use crate::cluster::{A, B, C, Cluster, Weather, append, delta, image, node, page, version};

const SCRATCH: TreeId = TreeId(99);

fn limit_disks(cluster: &mut Cluster, bytes: usize) {
    for store in cluster.stores() {
        cluster.disk(store, Lane::Page).platter().capacity = Some(bytes);
    }
}

#[test]
fn full_stores_clean_their_way_out() {
    // Less than twice the data, so that the cleaner would never start by itself.
    (540_000..700_000).step_by(40_000).for_each(keep_writing_within);
}

/// A delta may be turned down, by a store that passed over its base while it was full.
fn is_written(cluster: &mut Cluster, command: StorageCommand) -> bool {
    cluster.start(1, command);
    matches!(cluster.event_within(1, 5000).expect("an answer"), StorageEvent::PageWritten { .. })
}

fn keep_writing_within(capacity: usize) {
    const PAGES: u64 = 300;
    let mut cluster = Cluster::new();
    limit_disks(&mut cluster, capacity);
    let text = "x".repeat(1000);
    (0..PAGES).for_each(|number| cluster.save(1, image(number, 1, &text)));
    // Every segment keeps some deltas, of pages whose images lie elsewhere.
    for counter in 1..=2000 {
        let (number, deltas) = (counter % PAGES, counter.div_ceil(PAGES));
        assert!(is_written(&mut cluster, image(PAGES, counter, &text)));
        if !is_written(&mut cluster, delta(number, 1 + deltas, "!")) {
            let whole = text.clone() + &"!".repeat(deltas as usize);
            assert!(is_written(&mut cluster, image(number, 1 + deltas, &whole)));
        }
    }
    assert!(cluster.status(A).pages.counters.cleaned_bytes > 0);

    cluster.stores().into_iter().for_each(|store| cluster.boot(store));
    cluster.await_ready();
    for number in 0..PAGES {
        let deltas = (1..=2000).filter(|counter| counter % PAGES == number).count();
        assert_eq!(cluster.read(2, number), text.clone() + &"!".repeat(deltas));
    }
}

#[test]
fn a_full_log_warns_the_nodes_while_it_can_still_take_a_few_entries() {
    let mut cluster = Cluster::new();
    for store in cluster.stores() {
        cluster.disk(store, Lane::Log).platter().capacity = Some(100_000);
    }
    let mut next = 0;
    while !cluster.node(1).client.is_out_of_space() {
        cluster.save(1, append(next, &"x".repeat(500)));
        next += 1;
    }
    cluster.save(1, append(next, "drop a table"));

    cluster.start(1, StorageCommand::Trim { before: next });
    cluster.run(1000);
    assert!(!cluster.node(1).client.is_out_of_space());
    assert_eq!(cluster.recover(2, 1), ["drop a table"]);
}

#[test]
fn stores_that_are_full_of_data_go_on_reading_and_recover_when_a_tree_is_dropped() {
    let mut cluster = Cluster::new();
    limit_disks(&mut cluster, 500_000);
    let (text, scratch) = ("x".repeat(1000), TreeId(99));
    cluster.save(1, image(0, 1, "precious"));
    let is_refused = |number| {
        let (page, write) =
            (PageId { tree: scratch, number }, PageWrite::Image(text.clone().into()));
        cluster.start(1, StorageCommand::WritePage { page, version: version(1), write });
        cluster.event_within(1, 3000).is_none()
    };
    assert!((0..500).any(is_refused));
    assert!(cluster.node(1).client.is_out_of_space());
    assert_eq!(cluster.status(A).to_string(), "has a full disk, and takes no more data");

    cluster.stores().into_iter().for_each(|store| cluster.boot(store));
    cluster.await_ready();
    assert_eq!(cluster.read(2, 0), "precious");
    cluster.start(2, delta(0, 2, ", and more"));
    assert_eq!(cluster.event_within(2, 1000), None);

    cluster.start(3, StorageCommand::DropTree { tree: scratch });
    assert_eq!(cluster.event_within(2, 1000), Some(StorageEvent::PageWritten { page: page(0) }));
    assert_eq!(cluster.read(3, 0), "precious, and more");
    assert!(!cluster.node(2).client.is_out_of_space());
}

/// Its pages are short of space once the next write has drawn on their reserve.
fn fill_up(cluster: &mut Cluster, store: Party) {
    let disk = cluster.disk(store, Lane::Page);
    let used = disk.platter().used_bytes();
    disk.platter().capacity = Some(used);
}

#[test]
fn a_page_that_one_full_store_lacks_can_be_read_from_any_two() {
    for absent in [None, Some(B)] {
        let mut cluster = Cluster::new();
        (10..60).for_each(|number| cluster.save(1, image(number, 1, &"x".repeat(1000))));
        cluster.run(500);
        cluster.part_stores();
        cluster.cut(node(1), &[C]);
        cluster.save(1, image(0, 1, "not on C"));
        [A, B, C].into_iter().for_each(|store| fill_up(&mut cluster, store));
        cluster.save(2, image(1, 1, "takes the last space"));
        cluster.run(600);
        assert!([A, B, C].into_iter().all(|store| cluster.status(store).is_full()));

        cluster.set(B, node(3), Weather::Held);
        cluster.start(3, StorageCommand::ReadPage { page: page(0) });
        cluster.run(20);
        cluster.set(B, node(3), if absent == Some(B) { Weather::Cut } else { Weather::Clear });
        assert_eq!(cluster.page_read(3), "not on C");
    }
}

#[test]
fn full_stores_finish_the_writes_that_are_urgent_or_to_a_dropped_tree() {
    let mut cluster = Cluster::new();
    (10..60).for_each(|number| cluster.save(1, image(number, 1, &"x".repeat(1000))));
    cluster.run(500);
    [A, B, C].into_iter().for_each(|store| fill_up(&mut cluster, store));
    cluster.save(1, image(1, 1, "takes the last space"));
    let doomed = PageId { tree: TreeId(99), number: 0 };
    let write = PageWrite::Image("in vain".into());
    cluster.start(1, StorageCommand::WritePage { page: doomed, version: version(1), write });
    cluster.start(1, image(2, 1, "awaited"));
    assert_eq!(cluster.event_within(1, 1000), None);

    let hasten = StorageCommand::Hasten { pages: [(page(2), Urgency::Awaited)].into() };
    assert_eq!(cluster.ask(1, hasten), StorageEvent::PageWritten { page: page(2) });
    cluster.start(2, StorageCommand::DropTree { tree: doomed.tree });
    assert_eq!(cluster.event_within(1, 1000), Some(StorageEvent::PageWritten { page: doomed }));
    assert!(cluster.node(1).client.is_out_of_space());
}

#[test]
fn an_entry_that_is_larger_than_the_reserve_leaves_the_stores_answering() {
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "fits"));
    for store in cluster.stores() {
        cluster.disk(store, Lane::Log).platter().capacity = Some(50_000);
    }
    cluster.start(1, append(1, &"x".repeat(100_000)));
    assert_eq!(cluster.event_within(1, 1000), None);
    assert_eq!(cluster.recover(2, 1), ["fits"]);
}

#[test]
fn a_trim_frees_the_space_of_the_segment_that_is_being_written() {
    let mut cluster = Cluster::new();
    (0..20).for_each(|index| cluster.save(1, append(index, &"x".repeat(500))));
    cluster.run(500);
    for store in cluster.stores() {
        let disk = cluster.disk(store, Lane::Log);
        let used = disk.platter().used_bytes();
        disk.platter().capacity = Some(used);
    }
    cluster.save(1, append(20, "drop a table"));
    cluster.run(1000);
    assert!(cluster.node(1).client.is_out_of_space());
    cluster.start(1, StorageCommand::Trim { before: 21 });
    cluster.run(1000);
    assert!(!cluster.node(1).client.is_out_of_space());
}

/// Fills the pages' disks with a tree that can be dropped, and spends over half of each reserve.
fn with_little_reserve() -> Cluster {
    let mut cluster = Cluster::new();
    let write = |number| StorageCommand::WritePage {
        page: PageId { tree: SCRATCH, number },
        version: version(1),
        write: PageWrite::Image("x".repeat(1000).into()),
    };
    (0..300).for_each(|number| cluster.save(1, write(number)));
    cluster.run(500);
    [A, B, C].into_iter().for_each(|store| fill_up(&mut cluster, store));
    cluster.save(1, image(0, 1, &"takes the last space".repeat(50)));
    (1..60).for_each(|number| save_urgently(&mut cluster, number));
    cluster
}

fn save_urgently(cluster: &mut Cluster, number: u64) {
    cluster.start(1, image(number, 1, &"y".repeat(1000)));
    let hasten = StorageCommand::Hasten { pages: [(page(number), Urgency::Awaited)].into() };
    assert_eq!(cluster.ask(1, hasten), StorageEvent::PageWritten { page: page(number) });
}

#[test]
fn stores_that_have_spent_most_of_their_reserves_can_boot() {
    let mut cluster = with_little_reserve();
    cluster.part_stores();
    for (number, absent) in (100..).zip([A, B, C]) {
        cluster.crash(absent);
        save_urgently(&mut cluster, number);
        cluster.boot(absent);
        cluster.nodes.clear();
        cluster.heal();
        cluster.await_ready();
    }
    assert_eq!(cluster.read(2, 100), "y".repeat(1000));
}

#[test]
fn a_full_store_that_has_missed_a_drop_hears_of_it() {
    for is_restarted in [true, false] {
        let mut cluster = with_little_reserve();
        cluster.part_stores();
        cluster.cut(node(1), &[C]);
        cluster.start(1, StorageCommand::DropTree { tree: SCRATCH });
        // More than its reserve would hold.
        (100..200).for_each(|number| cluster.save(1, image(number, 1, &"z".repeat(1000))));
        cluster.nodes.clear();
        if is_restarted {
            cluster.boot(C);
        }
        cluster.heal();
        cluster.run(5000);
        assert_eq!(cluster.status(C).to_string(), "is serving");
        assert_eq!(cluster.status(C).pages.items, cluster.status(A).pages.items);
    }
}

/// Appends until the node would refuse commits. Returns whether a DROP can then be logged.
fn keeps_its_reserve_beside_a_silent_store() -> bool {
    let mut cluster = Cluster::new();
    cluster.disk(A, Lane::Log).platter().capacity = Some(100_000);
    cluster.cut(node(1), &[C]);
    // The node has called for a second in vain.
    cluster.node(1);
    cluster.run(1100);
    for next in 0.. {
        let is_refused = cluster.node(1).client.is_out_of_space();
        cluster.start(1, append(next, &"x".repeat(500)));
        let is_logged = cluster.event_within(1, 3000).is_some();
        if is_refused || !is_logged {
            return is_logged;
        }
    }
    unreachable!()
}

#[test]
fn a_full_log_warns_a_node_that_does_not_reach_the_third_store() {
    assert!(keeps_its_reserve_beside_a_silent_store());
    let _bug = Planted::new("silent_store_counts_as_space");
    assert!(!keeps_its_reserve_beside_a_silent_store());
}

/// A and B are full, and a node has more for them than their reserves hold.
fn with_writes_that_only_c_has_space_for() -> Cluster {
    let mut cluster = Cluster::new();
    (0..300).for_each(|number| cluster.save(1, image(number, 1, &"x".repeat(1000))));
    cluster.run(500);
    [A, B].into_iter().for_each(|store| fill_up(&mut cluster, store));
    cluster.save(1, image(300, 1, &"takes the last space".repeat(50)));
    (301..600).for_each(|number| cluster.start(1, image(number, 1, &"x".repeat(1000))));
    cluster.run(500);
    cluster
}

#[test]
fn full_stores_boot_beside_one_that_still_has_space() {
    let boots = || {
        let mut cluster = with_writes_that_only_c_has_space_for();
        cluster.nodes.clear();
        cluster.stores().into_iter().for_each(|store| cluster.boot(store));
        cluster.run(10_000);
        cluster.stores().into_iter().all(|store| cluster.status(store).is_ready())
    };
    assert!(boots());
    let _bug = Planted::new("last_store_runs_ahead");
    assert!(!boots());
}

#[test]
fn what_was_withheld_is_written_once_a_second_store_has_space() {
    let mut cluster = with_writes_that_only_c_has_space_for();
    cluster.disk(A, Lane::Page).platter().capacity = None;
    // Reads keep the link to C busy, so that no probe reminds it.
    let mut written = 0;
    while written < 299 {
        cluster.start(1, StorageCommand::ReadPage { page: page(0) });
        cluster.run(50);
        let events = cluster.node(1).events.drain(..);
        written += events.filter(|it| matches!(it, StorageEvent::PageWritten { .. })).count();
        assert!(cluster.now < Moment::ZERO + Duration::from_secs(6), "{written} are written");
    }
}

#[test]
fn a_node_knows_beforehand_how_large_an_entry_fits() {
    for capacities in [[50_000; 3], [20_000, 200_000, 9_000_000], [3000, 4000, 5000]] {
        let mut cluster = Cluster::new();
        cluster.save(1, append(0, "first"));
        assert_eq!(cluster.node(1).client.room_in_log(), usize::MAX);
        for (store, free) in cluster.stores().into_iter().zip(capacities) {
            let disk = cluster.disk(store, Lane::Log);
            let used = disk.platter().used_bytes();
            disk.platter().capacity = Some(used + free);
        }
        cluster.run(1000);
        let room = cluster.node(1).client.room_in_log();
        assert!((capacities[1] / 4..capacities[1] + 1000).contains(&room), "{room}");
        cluster.save(1, append(1, &"x".repeat(room)));
    }
}

#[test]
fn stores_stay_full_for_as_long_as_an_entry_does_not_fit() {
    let stays_full = || {
        let mut cluster = Cluster::new();
        cluster.save(1, append(0, "fits"));
        for store in cluster.stores() {
            cluster.disk(store, Lane::Log).platter().capacity = Some(50_000);
        }
        cluster.start(1, append(1, &"x".repeat(100_000)));
        cluster.run(100);
        let stays_full = (0..5000).all(|_| {
            cluster.step();
            cluster.status(A).is_full() && cluster.node(1).client.is_out_of_space()
        });
        cluster.nodes.clear();
        cluster.run(2000);
        assert!(!cluster.status(A).is_full());
        cluster.save(2, append(0, "fits too"));
        stays_full
    };
    assert!(stays_full());
    let _bug = Planted::new("refused_write_forgotten");
    assert!(!stays_full());
}

#[test]
fn every_entry_fits_that_had_its_space_set_aside() {
    let all_fit = || {
        let mut cluster = Cluster::new();
        for store in cluster.stores() {
            cluster.disk(store, Lane::Log).platter().capacity = Some(110_000);
        }
        let granted = StorageEvent::SetAside { is_granted: true };
        let ask = |cluster: &mut Cluster, node, bytes| {
            cluster.ask(node, StorageCommand::SetAside { bytes }) == granted
        };
        assert!(ask(&mut cluster, 9, 90_000));
        // That node has died.
        cluster.run(5200);
        let nodes = Vec::from_iter((1..7).filter(|node| ask(&mut cluster, *node, 30_100)));
        assert!(nodes.len() >= 3);
        cluster.start(7, append(0, &"x".repeat(30_000)));
        cluster.run(300);
        nodes.iter().for_each(|node| cluster.start(*node, append(0, &"x".repeat(30_000))));
        nodes.iter().all(|node| cluster.event_within(*node, 500).is_some())
    };
    assert!(all_fit());
    let _bug = Planted::new("space_promised_twice");
    assert!(!all_fit());
}
