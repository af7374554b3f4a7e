//! Stores that return with the disk that they had, an older one, or none.

use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_base::{ClusterId, Moment, StoreId};
use tidepool_store::{Condition, Config, Store, StoreError};
use tidepool_store_client::Lane;

use crate::cluster::{A, B, C, Cluster, Weather, append, delta, first_map, image, node, page};

/// An entry and a page that only stores A and B have.
pub fn save_without_c(cluster: &mut Cluster) {
    cluster.cut(C, &[A, B, node(1)]);
    cluster.save(1, append(0, "saved"));
    cluster.save(1, image(0, 1, "saved"));
}

#[test]
fn only_init_creates_a_cluster_and_one_store_is_enough_to_pass_it_on() {
    let mut cluster = Cluster::unfounded(3, 0);
    cluster.run(1000);
    assert_eq!(
        cluster.status(A).to_string(),
        "waits for `tidepool init`, or for a store of its cluster"
    );

    let now = cluster.now;
    let store = cluster.machine(B).store.as_mut().unwrap();
    store.found(now, &first_map(5, &[None; 3])).unwrap();
    assert!(matches!(
        store.found(now, &first_map(6, &[None; 3])),
        Err(StoreError::AlreadyFounded(ClusterId(5)))
    ));
    cluster.await_ready();
    assert_eq!(cluster.status(C).cluster(), Some(ClusterId(5)));
}

#[test]
fn an_empty_or_old_disk_says_unknown_until_both_peers_have_been_copied() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::new();
        let old = if is_wiped { Default::default() } else { cluster.snapshot(A) };
        save_without_c(&mut cluster);
        cluster.heal();
        cluster.cut(B, &[A, C, node(2)]);
        cluster.boot_from(A, old);

        cluster.start(2, StorageCommand::ReadPage { page: page(0) });
        assert_eq!(cluster.event_within(2, 3000), None);
        let now = cluster.now;
        assert_eq!(
            cluster.node(2).client.waiting_for(now).unwrap(),
            "no quorum of stores for logs: store 0 waits for store 1, which may hold acknowledged \
             writes that it lacks; store 1 does not answer"
        );

        cluster.heal();
        assert_eq!(cluster.page_read(2), "saved");
        cluster.await_ready();
        cluster.keep_only(A);
        assert_eq!(cluster.recover(2, 1), ["saved"]);
    }
}

#[test]
fn a_boot_voids_acknowledgments_that_have_not_made_a_quorum() {
    for write in [append(0, "forgotten by A"), image(0, 1, "forgotten by A")] {
        let mut cluster = Cluster::new();
        cluster.part_stores();
        cluster.cut(node(1), &[C]);
        cluster.set(node(1), B, Weather::Held);
        cluster.start(1, write);
        cluster.run(10);

        // A has acknowledged. It comes back empty, copies from B, and only then does B get the
        // write.
        cluster.heal();
        cluster.cut(node(1), &[A, C]);
        cluster.set(node(1), B, Weather::Held);
        cluster.boot_empty(A);
        cluster.await_ready();
        cluster.set(node(1), B, Weather::Clear);
        assert_eq!(cluster.event_within(1, 1000), None);

        cluster.heal();
        cluster.event(1);
    }
}

#[test]
fn a_cold_start_takes_the_union_of_all_three() {
    let mut cluster = Cluster::new();
    save_without_c(&mut cluster);
    [A, B, C].into_iter().for_each(|store| cluster.crash(store));
    cluster.heal();
    cluster.boot_empty(A);
    cluster.boot(C);
    cluster.run(3000);
    assert_eq!(cluster.status(C).logs.condition, Condition::WaitingFor(StoreId(1)));

    cluster.boot(B);
    cluster.await_ready();
    cluster.crash(B);
    assert_eq!(cluster.recover(2, 1), ["saved"]);
    assert_eq!(cluster.read(2, 0), "saved");
}

#[test]
fn two_lost_disks_wait_for_an_operator() {
    let mut cluster = Cluster::new();
    cluster.save(2, image(1, 1, "on all three"));
    save_without_c(&mut cluster);
    cluster.boot_empty(A);
    cluster.boot_empty(B);
    cluster.heal();
    cluster.run(3000);
    // Another boot does not make them forget that they have forgotten.
    cluster.boot(A);
    cluster.run(3000);
    assert_eq!(cluster.status(A).logs.condition, Condition::Bereft { with: Some(StoreId(1)) });
    assert_eq!(cluster.status(B).pages.condition, Condition::Bereft { with: Some(StoreId(0)) });

    cluster.accept_loss(A, &[]);
    cluster.await_ready();
    assert_eq!(cluster.read(2, 1), "on all three");
    assert_eq!(cluster.read(2, 0), "Absent");
}

#[test]
fn intact_disks_that_return_after_a_start_on_empty_ones_need_no_operator() {
    let mut cluster = Cluster::new();
    save_without_c(&mut cluster);
    let intact = [A, B].map(|store| (store, cluster.snapshot(store)));
    [A, B].into_iter().for_each(|store| cluster.boot_empty(store));
    cluster.heal();
    cluster.run(1000);
    assert!(!cluster.status(A).is_ready());

    intact.into_iter().for_each(|(store, disks)| cluster.boot_from(store, disks));
    cluster.await_ready();
    assert_eq!(cluster.read(2, 0), "saved");
}

#[test]
fn disks_whose_empty_successors_have_served_are_known_to_be_old() {
    let mut cluster = Cluster::new();
    let old = [A, B].map(|store| (store, cluster.snapshot(store)));
    for store in [A, B] {
        cluster.boot_empty(store);
        cluster.await_ready();
    }
    cluster.run(2);
    save_without_c(&mut cluster);
    old.into_iter().for_each(|(store, disks)| cluster.boot_from(store, disks));
    cluster.heal();
    cluster.run(1000);
    assert_eq!(cluster.status(A).logs.condition, Condition::Bereft { with: Some(StoreId(1)) });
}

#[test]
fn a_copied_directory_is_no_witness_for_an_empty_one() {
    for is_second_disk_lost in [true, false] {
        let mut cluster = Cluster::new();
        let mut copy = cluster.snapshot(A);
        copy.iter_mut().for_each(|platter| platter.birth += 1);
        save_without_c(&mut cluster);
        [A, B, C].into_iter().for_each(|store| cluster.crash(store));
        cluster.heal();
        cluster.boot_from(A, copy);
        if is_second_disk_lost {
            cluster.boot_empty(B)
        } else {
            cluster.boot(B)
        }
        cluster.boot(C);
        cluster.run(2000);
        match is_second_disk_lost {
            true => assert!(!cluster.status(A).is_ready() && !cluster.status(B).is_ready()),
            false => assert_eq!(cluster.read(2, 0), "saved"),
        }
    }
}

#[test]
fn an_operator_can_do_without_a_store_that_will_never_return() {
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "before"));
    cluster.crash(A);
    cluster.boot(B);
    cluster.start(1, append(1, "after"));
    assert_eq!(cluster.event_within(1, 3000), None);

    cluster.accept_loss(B, &[A]);
    assert_eq!(cluster.event(1), StorageEvent::Durable { end: 2 });
    assert_eq!(cluster.recover(2, 1), ["before", "after"]);
}

#[test]
fn a_store_that_was_cut_off_fetches_only_the_deltas_that_it_missed() {
    let mut cluster = Cluster::new();
    let text = "x".repeat(4000);
    (0..50).for_each(|number| cluster.save(1, image(number, 1, &text)));
    cluster.run(100);
    let copied = cluster.status(C).pages.counters.copied_bytes;
    cluster.cut(C, &[A, B, node(1)]);
    for number in 0..50 {
        cluster.save(1, delta(number, 2, "+2"));
        cluster.save(1, delta(number, 3, "+3"));
        cluster.save(1, append(number, "missed"));
    }
    cluster.heal();
    cluster.run(2000);
    assert!(cluster.status(C).pages.counters.copied_bytes - copied < 50 * 100);

    cluster.keep_only(C);
    (0..50).for_each(|number| assert_eq!(cluster.read(2, number), text.clone() + "+2+3"));
    assert_eq!(cluster.recover(2, 1).len(), 50);
}

#[test]
fn an_empty_disk_takes_only_the_map_of_the_cluster_that_it_is_tied_to() {
    let mut cluster = Cluster::new();
    for (tie, taken) in [(ClusterId(1), None), (ClusterId(0), Some(ClusterId(0)))] {
        cluster.machine(A).tied_to = Some(tie);
        cluster.boot_empty(A);
        cluster.run(2000);
        assert_eq!(cluster.status(A).cluster(), taken);
    }
}

#[test]
fn a_disk_from_elsewhere_is_never_served() {
    let mut other = Cluster::with(3, 1);
    other.save(1, image(0, 9, "another bank's"));
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "ours"));

    cluster.boot_from(A, other.snapshot(A));
    cluster.run(2000);
    let foreign = Condition::Foreign { peer: StoreId(1), theirs: ClusterId(0), ours: ClusterId(1) };
    assert_eq!(cluster.status(A).pages.condition, foreign);
    assert_eq!(cluster.read(2, 0), "ours");

    let (logs, pages) = (cluster.disk(B, Lane::Log), cluster.disk(B, Lane::Page));
    let misplaced = Store::open(Config::small(StoreId(2), 0), logs, pages, Moment::ZERO);
    assert!(matches!(misplaced, Err(StoreError::WrongPlace { found: StoreId(1), .. })));
}

/// More sections differ than one question names, and more pages than one answer holds.
#[test]
fn a_store_that_missed_writes_all_over_its_index_finds_each_of_them() {
    let numbers = || (0..2500_u64).map(|section| 8 * section);
    let write_all = |cluster: &mut Cluster, write: &dyn Fn(u64) -> StorageCommand| {
        numbers().for_each(|number| cluster.start(1, write(number)));
        numbers().for_each(|_| drop(cluster.event(1)));
    };
    let mut cluster = Cluster::new();
    write_all(&mut cluster, &|number| image(number, 1, "old"));
    cluster.run(100);
    cluster.crash(A);
    write_all(&mut cluster, &|number| delta(number, 2, ", new"));
    cluster.nodes.clear();
    cluster.boot(A);
    cluster.await_ready();

    cluster.keep_only(A);
    numbers().for_each(|number| assert_eq!(cluster.read(2, number), "old, new"));
}

#[test]
fn a_slow_link_does_not_make_a_peer_send_everything_many_times() {
    // An answer takes a fifth of the time after which a question is repeated, or twice that time.
    for bytes_per_step in [100, 10] {
        let mut cluster = Cluster::new();
        (0..300).for_each(|number| cluster.save(1, image(number, 1, &"x".repeat(1000))));
        cluster.nodes.clear();
        cluster.set(B, A, Weather::Slow(bytes_per_step));
        cluster.boot_empty(A);
        cluster.run(2 * 300_000 / bytes_per_step as u64);
        assert!(cluster.status(A).is_ready(), "at {bytes_per_step} bytes a step");
    }
}
