//! Two bad disks, when those who can tell are not the first to speak.

use tidepool_base::StoreId;
use tidepool_base::switches::Planted;
use tidepool_store::{Condition, Party};

use crate::catching_up::save_without_c;
use crate::cluster::{A, B, C, Cluster, append, image, node};
use crate::handovers::{D, hand_over, try_to_read, with_a_successor};

fn store(id: usize) -> Party {
    Party::Store(StoreId(id as u16))
}

fn is_bereft(cluster: &mut Cluster, store: Party) -> bool {
    matches!(cluster.status(store).pages.condition, Condition::Bereft { .. })
}

/// Returns the stores of the third zone too, which have just died.
fn with_a_zone_down(stores: usize) -> (Cluster, Vec<Party>) {
    let zones = Vec::from_iter(["a", "b", "c"].map(Some).into_iter().cycle().take(stores));
    let mut cluster = Cluster::in_zones(&zones, 0);
    cluster.run(600);
    let away = Vec::from_iter((2..stores).step_by(3).map(store));
    for &store in &away {
        cluster.crash(store);
        cluster.refuse_calls(store, true);
    }
    cluster.run(1500);
    (cluster, away)
}

#[test]
fn an_old_disk_is_no_source_until_the_last_witness_has_started() {
    for (stores, slice) in [(4, 0), (5, 1), (6, 0), (6, 1), (6, 2), (6, 3), (9, 4), (15, 5)] {
        let (mut cluster, away) = with_a_zone_down(stores);
        let holders = cluster.map.slices[1][slice].holders().map(Party::Store);
        let bad = Vec::from_iter(holders.filter(|it| !away.contains(it)));
        let old = cluster.snapshot(bad[1]);
        (0..200).for_each(|number| cluster.save(1, image(8 * number, 1, "on two")));
        cluster.nodes.clear();
        cluster.stores().into_iter().for_each(|store| cluster.crash(store));
        cluster.boot_empty(bad[0]);
        cluster.boot_from(bad[1], old);
        away.iter().for_each(|store| cluster.boot(*store));
        cluster.run(2000);
        let rest =
            cluster.stores().into_iter().filter(|it| !away.contains(it) && !bad.contains(it));
        rest.for_each(|store| cluster.boot(store));
        for _ in 0..300 {
            cluster.run(10);
            let serves = bad.iter().any(|it| !cluster.status(*it).pages.serving.is_empty());
            assert!(!serves, "slice {slice} of {stores} stores");
        }
        assert!(bad.iter().all(|it| is_bereft(&mut cluster, *it)), "{}", cluster.describe());
    }
}

#[test]
fn a_cold_start_waits_for_no_witness_that_had_been_written_off() {
    for stores in [6, 15] {
        let (mut cluster, away) = with_a_zone_down(stores);
        let rest = Vec::from_iter(cluster.stores().into_iter().filter(|it| !away.contains(it)));
        rest.iter().for_each(|store| cluster.boot(*store));
        cluster.run_until(|it| rest.iter().all(|store| it.status(*store).is_ready()));
    }
}

#[derive(Clone, Copy, Debug)]
enum Disk {
    Whole,
    Old,
    Empty,
}

/// B's disk is old, and only a node can tell, which is cut off until all stores serve.
fn stops_for_a_late_node(disk_of_a: Disk, restarts: bool) -> bool {
    let mut cluster = Cluster::new();
    cluster.run(1000);
    cluster.cut(C, &[A, B]);
    cluster.run(8000);
    let [old_a, old_b] = [A, B].map(|store| cluster.snapshot(store));
    if restarts {
        [A, B].into_iter().for_each(|store| cluster.boot(store));
        cluster.run(1000);
    }
    save_without_c(&mut cluster);
    [A, B].into_iter().for_each(|store| cluster.crash(store));
    cluster.run(10);
    cluster.heal();
    cluster.cut(node(1), &[A, B, C]);
    cluster.boot_from(B, old_b);
    match disk_of_a {
        Disk::Whole => cluster.boot(A),
        Disk::Old => cluster.boot_from(A, old_a),
        Disk::Empty => cluster.boot_empty(A),
    }
    cluster.run(1000);
    cluster.await_ready();
    for index in 0..50 {
        cluster.save(2, append(index, "meanwhile"));
        cluster.save(2, image(2, index + 1, "meanwhile"));
    }
    cluster.heal();
    cluster.start(1, append(1, "later"));
    cluster.start(1, image(1, 1, "later"));
    cluster.run(3000);
    let stops = [A, B].into_iter().all(|store| is_bereft(&mut cluster, store));
    if stops {
        [A, B].into_iter().for_each(|store| cluster.accept_loss(store, &[]));
    }
    cluster.run(3000);
    cluster.await_ready();
    stops
}

#[test]
fn a_node_that_knows_better_stops_two_bad_disks_that_serve_already() {
    for restarts in [false, true] {
        let stops =
            [Disk::Whole, Disk::Old, Disk::Empty].map(|it| stops_for_a_late_node(it, restarts));
        assert_eq!(stops, [false, true, true]);
    }
    let _bug = Planted::new("late_count_ignored");
    assert!(!stops_for_a_late_node(Disk::Empty, false));
}

/// A has handed its seat to D, and starts on an old disk. B's is empty, and only a node knows better.
fn with_a_former_holders_old_disk(node_is_away_ms: u64) -> Cluster {
    let mut cluster = with_a_successor();
    let old = cluster.snapshot(A);
    cluster.part_stores();
    cluster.cut(D, &[A, B, C]);
    cluster.cut(node(1), &[C, D]);
    cluster.save(1, image(0, 2, "saved"));
    cluster.cut(node(1), &[A, B]);
    hand_over(&mut cluster);
    cluster.crash(A);
    cluster.boot_empty(B);
    cluster.heal();
    cluster.cut(node(1), &[A, B, C, D]);
    cluster.run(1000);
    cluster.boot_from(A, old);
    cluster.run(node_is_away_ms);
    cluster.heal();
    cluster.start(1, image(1, 1, "later"));
    cluster
}

#[test]
fn a_former_holder_with_an_old_disk_is_no_source_until_the_nodes_have_spoken() {
    let mut cluster = with_a_former_holders_old_disk(70);
    assert_eq!(try_to_read(&mut cluster), None);
    assert!(is_bereft(&mut cluster, D), "{}", cluster.describe());
}

#[test]
fn a_late_node_stops_a_successor_that_has_copied_an_old_disk() {
    let mut cluster = with_a_former_holders_old_disk(3000);
    cluster.run(3000);
    assert_ne!(try_to_read(&mut cluster).as_deref(), Some("old"), "it serves the old page");
}

/// When A hands its seat over: after it has started on `disk` beside B's empty one, or before.
#[derive(Clone, Copy, Debug, PartialEq)]
enum HandedOver {
    Before,
    After,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    Nothing,
    FormerHolderIsGone,
    AllRestart,
}

/// Whether B and D stop, once a node is back that knows how far A had counted.
fn late_node_stops_b_and_d(disk: Disk, when: HandedOver, meanwhile: Meanwhile) -> [bool; 2] {
    let mut cluster = with_a_successor();
    let old = cluster.snapshot(A);
    cluster.part_stores();
    cluster.cut(D, &[A, B, C]);
    cluster.cut(node(1), &[C, D]);
    cluster.save(1, image(0, 2, "saved"));
    cluster.cut(node(1), &[A, B]);
    if when == HandedOver::Before {
        hand_over(&mut cluster);
    }
    cluster.crash(A);
    cluster.boot_empty(B);
    cluster.heal();
    cluster.cut(node(1), &[A, B, C, D]);
    cluster.run(1000);
    match disk {
        Disk::Old => cluster.boot_from(A, old),
        _ => cluster.boot(A),
    }
    cluster.run(3000);
    cluster.leader = Some(D);
    cluster.run_until(|it| it.status(A).pages.condition == Condition::Removed);
    cluster.leader = None;
    match meanwhile {
        Meanwhile::Nothing => {}
        Meanwhile::FormerHolderIsGone => cluster.crash(A),
        Meanwhile::AllRestart => [A, B, C, D].into_iter().for_each(|store| cluster.boot(store)),
    }
    let all_serve = |it: &mut Cluster| [B, C, D].iter().all(|store| it.status(*store).is_ready());
    cluster.run(2000);
    cluster.run_until(all_serve);

    cluster.heal();
    for number in 1..10 {
        cluster.start(1, image(number, 1, "later"));
        cluster.run(300);
    }
    let stops = [B, D].map(|store| is_bereft(&mut cluster, store));

    // A loss that was accepted is not held against them again.
    [B, C, D].into_iter().for_each(|store| cluster.accept_loss(store, &[]));
    cluster.run_until(all_serve);
    [B, C, D].into_iter().for_each(|store| cluster.boot(store));
    cluster.run(2000);
    cluster.run_until(all_serve);
    stops
}

#[test]
fn a_successor_keeps_the_count_of_a_source_that_was_not_proved() {
    use Meanwhile::{AllRestart, FormerHolderIsGone, Nothing};
    for when in [HandedOver::Before, HandedOver::After] {
        for meanwhile in [Nothing, FormerHolderIsGone, AllRestart] {
            let stops =
                [Disk::Whole, Disk::Old].map(|it| late_node_stops_b_and_d(it, when, meanwhile));
            assert_eq!(stops, [[false; 2], [true; 2]], "{when:?}, {meanwhile:?}");
        }
        let _bug = Planted::new("successor_forgets_its_sources");
        assert!(!late_node_stops_b_and_d(Disk::Old, when, FormerHolderIsGone)[1]);
    }
}

#[test]
fn an_empty_disk_that_first_hears_an_old_map_is_still_a_bad_one() {
    let read = || {
        let mut cluster = with_a_successor();
        let laggard = cluster.add_store(None);
        let (now, map) = (cluster.now, cluster.map.clone());
        cluster.elect().handle_map(now, &map);
        cluster.leader = None;
        cluster.run(1000);
        cluster.crash(laggard);
        hand_over(&mut cluster);
        cluster.leader = Some(D);
        cluster.run_until(|it| it.map.all_placements().all(|(.., it)| it.handover.is_none()));
        cluster.leader = None;
        cluster.run(200);
        cluster.crash(A);
        cluster.cut(C, &[B, D, node(1)]);
        cluster.save(1, image(0, 2, "on B and D"));
        cluster.nodes.clear();
        cluster.crash(B);
        cluster.heal();
        cluster.cut(C, &[D, laggard]);
        cluster.boot(laggard);
        cluster.boot_empty(D);
        cluster.run(1000);
        cluster.boot_empty(B);
        cluster.heal();
        try_to_read(&mut cluster)
    };
    assert_eq!(read(), None);
    let _bug = Planted::new("old_map_clears_doubts");
    assert_eq!(read().as_deref(), Some("old"));
}

/// D is healed away, C dies, B's disk is copied, and D is back while A and B write. Then all lose power, and B's
/// disk is put back. D has not started yet. Unless the copy `misses_c`, the disks are those of an earlier power cut.
fn with_a_witness_that_was_away(
    disk_of_a: Disk,
    restarts_first: bool,
    misses_c: bool,
    seed: u64,
) -> Cluster {
    let mut cluster = Cluster::with(4, seed);
    cluster.crash(D);
    cluster.await_balance();
    cluster.leader = None;
    cluster.crash(C);
    if misses_c {
        cluster.refuse_calls(C, true);
    }
    cluster.run(500);
    let [old_a, old_b] = [A, B].map(|store| cluster.snapshot(store));
    if restarts_first {
        [A, B].into_iter().for_each(|store| cluster.boot(store));
        [A, B].into_iter().for_each(|store| cluster.accept_loss(store, &[C]));
    }
    cluster.boot(D);
    cluster.run(1000);
    cluster.save(1, image(0, 1, "on two"));
    cluster.run(300);
    cluster.nodes.clear();
    cluster.stores().into_iter().for_each(|store| cluster.crash(store));
    cluster.run(10);
    match disk_of_a {
        Disk::Whole => cluster.boot(A),
        Disk::Old => cluster.boot_from(A, old_a),
        Disk::Empty => cluster.boot_empty(A),
    }
    cluster.boot_from(B, old_b);
    cluster.boot(C);
    cluster.run(2000);
    cluster
}

#[test]
fn a_cold_start_beside_a_lost_disk_waits_for_a_witness_that_was_away() {
    for misses_c in [false, true] {
        let mut cluster = with_a_witness_that_was_away(Disk::Empty, false, misses_c, 0);
        assert_eq!(try_to_read(&mut cluster), None);
        assert_eq!(cluster.status(B).pages.condition, Condition::WaitingFor(StoreId(3)));
        cluster.boot(D);
        cluster.run_until(|it| is_bereft(it, A) && is_bereft(it, B));
    }
}

#[test]
fn beside_one_bad_disk_a_store_that_was_dead_before_is_given_up_without_loss() {
    for (stores, is_healed) in [4, 5, 7].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for disk in [Disk::Old, Disk::Empty] {
            let mut cluster = Cluster::with(stores, 0);
            let old = cluster.snapshot(A);
            cluster.crash(D);
            cluster.refuse_calls(D, true);
            cluster.run(2000);
            if is_healed {
                cluster.await_balance();
            }
            cluster.save(1, image(0, 1, "saved"));
            cluster.run(300);
            cluster.nodes.clear();
            let rest = Vec::from_iter(cluster.stores().into_iter().filter(|it| *it != D));
            rest.iter().for_each(|store| cluster.boot(*store));
            cluster.boot_from(A, if matches!(disk, Disk::Old) { old } else { Default::default() });
            cluster.run(2000);
            rest.iter().for_each(|store| cluster.accept_loss(*store, &[D]));
            cluster.run_until(|it| rest.iter().all(|store| it.status(*store).is_ready()));
            assert_eq!(try_to_read(&mut cluster).as_deref(), Some("saved"));
        }
    }
}

#[test]
fn a_late_witness_stops_two_bad_disks_whoever_has_restarted_and_whomever_it_hears_first() {
    let restarts: [&[Party]; 5] = [&[], &[A], &[B], &[B, A, B], &[A, B, C, A, B]];
    for (seed, restarted) in (0..30).zip(restarts.into_iter().cycle()) {
        for disk in [Disk::Whole, Disk::Old, Disk::Empty] {
            let mut cluster = with_a_witness_that_was_away(disk, seed % 2 == 1, seed >= 20, seed);
            [A, B, C].into_iter().for_each(|store| cluster.accept_loss(store, &[D]));
            cluster.run(1000);
            for &store in restarted {
                cluster.boot(store);
                cluster.run(1000);
            }
            cluster.save(2, image(2, 1, "meanwhile"));
            cluster.cut(D, &[A, B]);
            for _ in 0..2 {
                cluster.boot(D);
                cluster.run(1000);
            }
            cluster.heal();
            cluster.run(2000);
            let stops = [A, B].map(|store| is_bereft(&mut cluster, store));
            assert_eq!(stops, [!matches!(disk, Disk::Whole); 2], "seed {seed}, {disk:?}");

            // A loss that was accepted is not held against them again.
            [A, B].into_iter().for_each(|store| cluster.accept_loss(store, &[]));
            cluster.await_ready();
            cluster.stores().into_iter().for_each(|store| cluster.boot(store));
            cluster.run(1000);
            cluster.await_ready();
        }
    }
}
