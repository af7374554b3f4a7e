//! All of A's seats go to D, and something fails at the worst moment.

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::switches::Planted;
use tidepool_base::{Incarnation, StoreId};
use tidepool_store::{Condition, Party};
use tidepool_store_client::map::Handover;
use tidepool_store_client::{Config, Heard, Lane, QuorumClient};

use crate::cluster::{A, B, C, Cluster, append, delta, image, node, page};

pub const D: Party = Party::Store(StoreId(3));

/// D has copied ahead, and the control plane rests.
pub fn with_a_successor() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "old"));
    cluster.add_store(None);
    let (now, map) = (cluster.now, cluster.map.clone());
    cluster.elect().handle_map(now, &map);
    cluster.run(600);
    cluster.remove_store(A).unwrap();
    cluster.run_until(|it| it.map.all_placements().all(|(.., it)| it.handover.is_some()));
    cluster.leader = None;
    cluster.run(1000);
    cluster
}

/// Only A and B get these writes, and no other store hears even of their counts.
pub fn save_on_a_and_b(cluster: &mut Cluster) {
    cluster.part_stores();
    cluster.cut(D, &[A, B, C]);
    cluster.cut(node(1), &[C, D]);
    cluster.save(1, image(0, 2, "saved"));
    cluster.save(1, append(0, "saved"));
    cluster.nodes.clear();
}

/// Every store that runs has the new map on its disk afterwards, cut off or not.
pub fn hand_over(cluster: &mut Cluster) {
    cluster.leader = Some(D);
    cluster.plan();
    cluster.leader = None;
    let mut handovers = cluster.map.all_placements().map(|(.., it)| it.handover);
    assert!(handovers.all(|it| matches!(it, Some(Handover::Seated { .. }))));
    drop(handovers);
    for store in cluster.machines.iter_mut().flat_map(|machine| &mut machine.store) {
        store.handle_map(cluster.now, &cluster.map);
    }
    cluster.run(5);
}

/// `None` if the stores wait.
pub fn try_to_read(cluster: &mut Cluster) -> Option<String> {
    cluster.start(2, StorageCommand::ReadPage { page: page(0) });
    let event = cluster.event_within(2, 3000);
    cluster.nodes.clear();
    match event? {
        StorageEvent::PageRead { stored: StoredPage::Present { bytes, .. }, .. } => {
            String::from_utf8(bytes.into()).ok()
        }
        event => Some(format!("{event:?}")),
    }
}

#[track_caller]
pub fn expect_all(cluster: &mut Cluster) {
    assert_eq!(try_to_read(cluster).as_deref(), Some("saved"), "{}", cluster.describe());
    assert_eq!(cluster.recover(3, 1), ["saved"]);
}

fn with_one_dead(dead: Party) -> Cluster {
    let mut cluster = with_a_successor();
    save_on_a_and_b(&mut cluster);
    hand_over(&mut cluster);
    cluster.crash(dead);
    cluster.heal();
    cluster
}

#[test]
fn any_one_of_the_four_stores_may_die_for_good() {
    [A, B, C, D].into_iter().for_each(|dead| expect_all(&mut with_one_dead(dead)));
    for (bug, outcome) in [("seat_never_inherited", None), ("copy_ahead_counts", Some("old"))] {
        let _bug = Planted::new(bug);
        assert_eq!(try_to_read(&mut with_one_dead(B)).as_deref(), outcome);
    }
}

#[test]
fn any_one_disk_may_be_lost_or_put_back_in_a_power_cut() {
    for (bad, is_lost) in [A, B, C, D].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = with_a_successor();
        let disk = if is_lost { Default::default() } else { cluster.snapshot(bad) };
        save_on_a_and_b(&mut cluster);
        hand_over(&mut cluster);
        [A, B, C, D].into_iter().for_each(|store| cluster.boot(store));
        cluster.boot_from(bad, disk);
        cluster.heal();
        expect_all(&mut cluster);
        cluster.await_balance();
        assert_eq!(cluster.status(A).pages.condition, Condition::Removed);
    }
}

#[test]
fn peers_that_boot_wait_for_the_former_holder() {
    let without_a = || {
        let mut cluster = with_a_successor();
        let old = cluster.snapshot(B);
        save_on_a_and_b(&mut cluster);
        hand_over(&mut cluster);
        cluster.crash(A);
        cluster.boot_from(B, old);
        cluster.heal();
        cluster
    };
    let mut cluster = without_a();
    assert_eq!(try_to_read(&mut cluster), None);
    assert_eq!(cluster.status(D).pages.condition, Condition::WaitingFor(StoreId(0)));
    cluster.boot(A);
    expect_all(&mut cluster);
    for bug in ["successor_trusts_booting_peers", "unsound_successor_is_a_source"] {
        let _bug = Planted::new(bug);
        assert_eq!(try_to_read(&mut without_a()).as_deref(), Some("old"), "{bug}");
    }
}

#[test]
fn they_do_so_too_if_it_forgot_the_handover_and_served_on() {
    let without_a = || {
        let mut cluster = with_a_successor();
        [A, D].into_iter().for_each(|store| cluster.cut(store, &[B, C, node(1)]));
        let old_map = cluster.map.clone();
        cluster.leader = Some(D);
        cluster.plan();
        (cluster.leader, cluster.map) = (None, old_map);
        cluster.run(200);
        cluster.heal();
        cluster.cut(D, &[A, B, C, node(1)]);
        cluster.boot_empty(A);
        cluster.run_until(|cluster| cluster.status(A).is_ready());
        save_on_a_and_b(&mut cluster);
        cluster.crash(A);
        cluster.boot_empty(B);
        cluster.heal();
        cluster
    };
    let mut cluster = without_a();
    assert_eq!(try_to_read(&mut cluster), None);
    cluster.boot(A);
    expect_all(&mut cluster);
    let _bug = Planted::new("heir_serves_unknown");
    assert_eq!(try_to_read(&mut without_a()).as_deref(), Some("old"));
}

#[test]
fn they_do_not_if_it_had_been_written_off() {
    let mut cluster = with_a_successor();
    save_on_a_and_b(&mut cluster);
    cluster.crash(A);
    cluster.refuse_calls(A, true);
    cluster.heal();
    cluster.run(1000);
    cluster.cut(D, &[B, C]);
    hand_over(&mut cluster);
    cluster.heal();
    for steps in 0..40 {
        cluster.run(steps);
        [B, C, D].into_iter().for_each(|store| cluster.boot(store));
    }
    cluster.run_until(|cluster| [B, C, D].into_iter().all(|it| cluster.status(it).is_ready()));
    cluster.crash(B);
    expect_all(&mut cluster);
}

#[test]
fn the_loss_of_both_copies_is_noticed() {
    let mut cluster = with_a_successor();
    save_on_a_and_b(&mut cluster);
    hand_over(&mut cluster);
    [A, B].into_iter().for_each(|store| cluster.boot_empty(store));
    cluster.heal();
    assert_eq!(try_to_read(&mut cluster), None);
    assert_eq!(cluster.status(D).pages.condition, Condition::Bereft { with: Some(StoreId(0)) });
}

#[test]
fn a_holder_that_was_booting_leaves_nothing_to_inherit() {
    let read_without_b = || {
        let mut cluster = with_a_successor();
        let old = cluster.snapshot(A);
        save_on_a_and_b(&mut cluster);
        cluster.boot_from(A, old);
        hand_over(&mut cluster);
        cluster.crash(B);
        cluster.heal();
        try_to_read(&mut cluster)
    };
    assert_eq!(read_without_b(), None);
    let _bug = Planted::new("booting_holder_bequeaths");
    assert_eq!(read_without_b().as_deref(), Some("old"));
}

#[test]
fn a_boot_is_inherited_only_once() {
    let mut cluster = with_a_successor();
    hand_over(&mut cluster);
    let old = cluster.snapshot(D);
    cluster.run(500);
    cluster.cut(C, &[A, B, D, node(1)]);
    cluster.cut(A, &[B, D, node(1)]);
    cluster.save(1, image(0, 2, "on B and D"));
    cluster.nodes.clear();
    cluster.crash(B);
    cluster.boot_from(D, old);
    cluster.heal();
    assert_eq!(try_to_read(&mut cluster), None);
}

#[test]
fn the_former_holder_keeps_its_copy_until_the_successor_serves() {
    let read_after_a_slow_handover = || {
        let mut cluster = with_a_successor();
        let old = cluster.snapshot(B);
        save_on_a_and_b(&mut cluster);
        hand_over(&mut cluster);
        cluster.leader = Some(A);
        cluster.run(200);
        cluster.boot_from(B, old);
        cluster.heal();
        try_to_read(&mut cluster)
    };
    assert_eq!(read_after_a_slow_handover().as_deref(), Some("saved"));
    let _bug = Planted::new("former_holder_freed_early");
    assert_eq!(read_after_a_slow_handover().as_deref(), Some("old"));
}

#[test]
fn a_former_holder_that_has_heard_nothing_makes_no_quorum() {
    let mut cluster = with_a_successor();
    let old_map = Heard::of(&cluster.map);
    cluster.nodes.clear();
    cluster.cut(A, &[B, C, D]);
    cluster.leader = Some(D);
    cluster.run_until(|it| it.map.all_placements().all(|(.., it)| it.handover.is_none()));
    cluster.node(2).client =
        QuorumClient::new(Config::default(), Incarnation(2), old_map, cluster.now);
    cluster.cut(node(2), &[C, D]);
    cluster.start(2, append(0, "on A and B"));
    assert_eq!(cluster.event_within(2, 1000), None);
    cluster.heal();
    assert_eq!(cluster.event(2), StorageEvent::Durable { end: 1 });
}

/// A delta reaches only `holders`, whose disks then spoil it.
fn read_after_damage(holders: &[Party]) -> Option<String> {
    let mut cluster = with_a_successor();
    cluster.part_stores();
    cluster.cut(D, &[A, B, C]);
    let others = Vec::from_iter([A, B, C, D].into_iter().filter(|it| !holders.contains(it)));
    cluster.cut(node(1), &others);
    cluster.start(1, delta(0, 2, ", then spoilt"));
    cluster.run(50);
    cluster.nodes.clear();
    for &store in holders {
        assert!(cluster.disk(store, Lane::Page).platter().spoil(b"then spoilt") > 0);
    }
    hand_over(&mut cluster);
    cluster.heal();
    cluster.leader = Some(D);
    cluster.run_until(|it| it.map.all_placements().all(|(.., it)| it.handover.is_none()));
    try_to_read(&mut cluster)
}

#[test]
fn a_damaged_write_that_reached_one_store_does_not_spoil_the_page_that_moves() {
    for holder in [A, B] {
        assert_eq!(read_after_damage(&[holder]).as_deref(), Some("old"), "{holder:?}");
    }
}

#[test]
fn a_page_that_two_stores_have_lost_does_not_move_in_its_older_version() {
    for holders in [[A, B], [B, C]] {
        assert_eq!(read_after_damage(&holders), None, "{holders:?}");
    }
}

#[test]
fn no_seat_goes_to_a_store_that_is_cut_off_from_its_sources() {
    let read = || {
        let mut cluster = Cluster::new();
        cluster.save(1, image(0, 1, "old"));
        cluster.add_store(None);
        cluster.cut(D, &[A, B]);
        cluster.leader = Some(C);
        cluster.run(6000);
        cluster.crash(C);
        try_to_read(&mut cluster)
            .filter(|_| cluster.status(D).pages.condition == Condition::Serving)
    };
    assert_eq!(read().as_deref(), Some("old"));
    let _bug = Planted::new("successor_seated_across_a_cut");
    assert_eq!(read(), None);
}
