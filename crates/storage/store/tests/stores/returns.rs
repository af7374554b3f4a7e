//! A store was written off, and a second goes missing before it has caught up.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidepool_base::StoreId;
use tidepool_base::storage::StorageEvent;
use tidepool_base::switches::{Marks, Planted};
use tidepool_store::{Condition, Party};
use tidepool_store_client::Lane;
use tidepool_store_client::map::Handover;

use crate::cluster::{A, B, C, Cluster, Weather, append, image, node, page, store_id};
use crate::handovers::{D, try_to_read};
use crate::random::failing_seeds;

impl Cluster {
    fn kill(&mut self, store: Party) {
        self.crash(store);
        // Its last frames would take the refusal back.
        self.run(5);
        self.refuse_calls(store, true);
    }

    fn revive(&mut self, store: Party) {
        self.boot(store);
        self.refuse_calls(store, false);
    }

    fn holders_of_page_0(&self) -> [Party; 3] {
        let placement = &self.map.placements(Lane::Page)[self.map.slice_of_page(page(0))];
        Vec::from_iter(placement.holders().map(Party::Store)).try_into().unwrap()
    }

    fn serves_page_0(&mut self, store: Party) -> bool {
        let slice = self.map.slice_of_page(page(0));
        self.status(store).pages.serves(slice)
    }

    fn isolate(&mut self, store: Party) {
        self.cut(store, &[self.stores(), vec![node(1), node(2)]].concat());
    }
}

fn in_three_zones(stores: usize) -> Cluster {
    let zones = ["a", "b", "c"].map(Some).into_iter().cycle();
    Cluster::in_zones(&Vec::from_iter(zones.take(stores)), 0)
}

/// The last of the three holders of page 0 is written off. The page was saved without the first.
fn with_one_written_off(mut cluster: Cluster) -> (Cluster, [Party; 3]) {
    let holders @ [a, _, c] = cluster.holders_of_page_0();
    cluster.run(600);
    cluster.cut(node(1), &[a]);
    cluster.save(1, image(0, 1, "before"));
    cluster.heal();
    cluster.kill(c);
    cluster.run_until(|it| it.status(a).pages.stands_in_for == [store_id(c)]);
    cluster.run(1000);
    (cluster, holders)
}

#[test]
fn with_a_fourth_store_it_returns_beside_a_dead_peer_on_any_disk() {
    let plain = [4, 5, 6, 7, 15].map(|stores| (stores, false));
    for (stores, has_zones) in plain.into_iter().chain([5, 6, 9, 16].map(|it| (it, true))) {
        for disk in ["intact", "old", "empty"] {
            let mut cluster =
                if has_zones { in_three_zones(stores) } else { Cluster::with(stores, 0) };
            let old = cluster.snapshot(cluster.holders_of_page_0()[2]);
            let (mut cluster, [a, b, c]) = with_one_written_off(cluster);
            cluster.kill(b);
            match disk {
                "intact" => cluster.boot(c),
                "old" => cluster.boot_from(c, old),
                _ => cluster.boot_empty(c),
            }
            cluster.refuse_calls(c, false);
            cluster.refuse_calls(b, true);
            cluster.run(1000);
            assert!(cluster.status(c).is_ready(), "{stores}, {disk}: {}", cluster.describe());
            assert_eq!(cluster.read(2, 0), "before");
            cluster.save(2, image(0, 2, "after"));

            // It is a full member: the dead one is written off, and the other may restart.
            cluster.run(1000);
            cluster.revive(a);
            cluster.run(1000);
            assert_eq!(cluster.read(2, 0), "after");
            cluster.revive(b);
            cluster.await_ready();
        }
    }
}

#[test]
fn so_does_one_that_was_only_cut_off_beside_a_peer_that_falls_silent() {
    let mut cluster = Cluster::with(4, 0);
    let [_, b, c] = cluster.holders_of_page_0();
    cluster.isolate(c);
    cluster.run(7000);
    cluster.save(1, image(0, 1, "without it"));
    cluster.crash(b);
    cluster.heal();
    cluster.run(2000);
    assert_eq!(cluster.read(2, 0), "without it");
}

#[test]
fn so_does_one_that_wakes_and_misses_the_dead_peer_before_it_hears_of_its_own_write_off() {
    for bytes_per_step in [1, 3, 10] {
        let mut cluster = Cluster::with(4, 0);
        let [a, b, c] = cluster.holders_of_page_0();
        cluster.run(600);
        cluster.isolate(c);
        cluster.set(a, c, Weather::Held);
        cluster.run(7000);
        cluster.save(1, image(0, 1, "without it"));
        cluster.kill(b);
        // It reads the old heartbeats that have waited for it.
        cluster.set(a, c, Weather::Slow(bytes_per_step));
        cluster.set(c, a, Weather::Clear);
        cluster.run(2000);
        cluster.heal();
        cluster.run(2000);
        assert!(cluster.status(c).is_ready(), "{}", cluster.describe());
        assert_eq!(cluster.read(2, 0), "without it");
    }
}

#[test]
fn so_does_a_successor_that_was_seated_as_the_peer_died() {
    let (mut cluster, [a, b, _]) = with_one_written_off(Cluster::with(4, 0));
    let slice = cluster.map.slice_of_page(page(0));
    cluster.leader = Some(a);
    cluster.run_until(|it| {
        matches!(it.map.placements(Lane::Page)[slice].handover, Some(Handover::Seated { .. }))
    });
    cluster.crash(b);
    cluster.run(2000);
    assert_eq!(cluster.read(2, 0), "before");
}

#[test]
fn with_three_it_goes_on_if_the_peer_dies_while_it_copies() {
    let (mut cluster, [a, b, c]) = with_one_written_off(Cluster::new());
    (1..200).for_each(|number| cluster.save(1, image(number, 1, &"missed".repeat(100))));
    [a, b].into_iter().for_each(|from| cluster.set(from, c, Weather::Slow(300)));
    cluster.revive(c);
    cluster.run_until(|it| matches!(it.status(c).pages.condition, Condition::Copying { .. }));
    cluster.kill(b);
    cluster.heal();
    cluster.run(1000);
    assert!(cluster.status(c).is_ready(), "{}", cluster.describe());
    cluster.run(1000);
    cluster.boot_empty(a);
    cluster.run(1000);
    assert_eq!(cluster.read(2, 0), "before");
    assert_eq!(cluster.read(2, 199), "missed".repeat(100));
}

/// The first and the fourth share no slice, so both of their disks may be bad at once.
#[test]
fn it_waits_if_no_arbiters_disk_can_be_counted_on() {
    let waits = |cluster| {
        let (mut cluster, [a, _, c]) = with_one_written_off(cluster);
        cluster.kill(a);
        cluster.revive(c);
        cluster.run(3000);
        !cluster.serves_page_0(c)
    };
    assert!(waits(Cluster::new()) && waits(in_three_zones(4)));
    let _bug = Planted::new("any_store_is_an_arbiter");
    assert!(!waits(in_three_zones(4)));
}

/// C returns beside A while B is cut off. Then C dies, A's disk goes back, and only A and B hear each other.
fn after_the_other_disk_has_gone_back(is_far_back: bool, is_arbiter_deaf: bool) -> Option<String> {
    // A disk that is known to be old needs all of its slices' peers, which must then be these two.
    let mut cluster = Cluster::with(if is_far_back { 6 } else { 4 }, 0);
    let first = cluster.snapshot(cluster.holders_of_page_0()[0]);
    let (mut cluster, holders @ [a, b, c]) = with_one_written_off(cluster);
    let old = if is_far_back { first } else { cluster.snapshot(a) };
    let outside = Vec::from_iter(cluster.stores().into_iter().filter(|it| !holders.contains(it)));
    cluster.isolate(b);
    if is_arbiter_deaf {
        [a, c].into_iter().for_each(|store| cluster.set(store, outside[0], Weather::Cut));
    }
    cluster.revive(c);
    cluster.run(2000);
    cluster.start(1, image(0, 2, "after"));
    cluster.event_within(1, 500)?;
    cluster.nodes.clear();
    [a, c].into_iter().for_each(|store| cluster.crash(store));
    cluster.run(10);
    cluster.heal();
    [a, b].into_iter().for_each(|store| cluster.cut(store, &outside));
    cluster.boot_from(a, old);
    let early = try_to_read(&mut cluster);
    cluster.heal();
    let late = early.or_else(|| try_to_read(&mut cluster));
    cluster.boot(c);
    late.or_else(|| try_to_read(&mut cluster))
}

#[test]
fn the_missing_peers_word_is_void_from_then_on() {
    for (is_far_back, bug) in
        [(false, "word_needs_no_arbiter"), (true, "booting_store_replaces_its_panel")]
    {
        assert_eq!(
            after_the_other_disk_has_gone_back(is_far_back, false).as_deref(),
            Some("after")
        );
        let _bug = Planted::new(bug);
        assert_eq!(
            after_the_other_disk_has_gone_back(is_far_back, false).as_deref(),
            Some("before")
        );
    }
}

#[test]
fn it_does_not_return_before_the_arbiter_knows() {
    assert_eq!(after_the_other_disk_has_gone_back(false, true), None);
    let _bug = Planted::new("return_not_registered");
    assert_eq!(after_the_other_disk_has_gone_back(false, true).as_deref(), Some("before"));
}

#[test]
fn an_old_disk_finds_out_that_it_has_returned_before_beside_the_other_peer() {
    let read = || {
        let (mut cluster, [a, b, c]) = with_one_written_off(Cluster::with(4, 0));
        let old = cluster.snapshot(c);
        cluster.isolate(a);
        cluster.revive(c);
        cluster.run(2000);
        cluster.save(1, image(0, 2, "after"));
        cluster.nodes.clear();
        [b, c].into_iter().for_each(|store| cluster.crash(store));
        cluster.run(10);
        cluster.heal();
        let arbiter = cluster.stores().into_iter().find(|it| ![a, b, c].contains(it)).unwrap();
        cluster.cut(arbiter, &[a, c]);
        cluster.boot_from(c, old);
        cluster.run(3000);
        let has_a_word = cluster.stood_in_for(a) == [c];
        cluster.heal();
        (has_a_word, try_to_read(&mut cluster))
    };
    assert_eq!(read(), (true, None));
    let _bug = Planted::new("warrant_never_proved");
    assert!(!read().0);
}

#[test]
fn a_dead_arbiter_holds_up_no_restart() {
    for stores in [4, 6] {
        let (mut cluster, holders @ [a, ..]) = with_one_written_off(Cluster::with(stores, 0));
        let outside = cluster.stores().into_iter().filter(|it| !holders.contains(it));
        outside.for_each(|store| cluster.kill(store));
        cluster.run(100);
        cluster.revive(a);
        assert_eq!(try_to_read(&mut cluster).as_deref(), Some("before"));
    }
}

#[test]
fn one_that_dies_during_the_restart_is_named_and_can_be_given_up() {
    let mut cluster = Cluster::with(6, 0);
    cluster.run(600);
    cluster.kill(C);
    cluster.run(1000);
    cluster.crash(A);
    cluster.kill(D);
    cluster.boot(A);
    cluster.run(2000);
    assert_eq!(cluster.status(A).logs.condition, Condition::WaitingFor(StoreId(3)));
    cluster.accept_loss(A, &[D]);
    cluster.run_until(|it| it.status(A).is_ready() && it.status(B).is_ready());
}

/// Stores go missing in turns, mostly two at a time, and one disk after another goes back.
fn race(seed: u64) {
    let mut cluster = Cluster::with([4, 4, 5, 6, 3][seed as usize % 5], seed);
    let (stores, slice) =
        (cluster.stores(), cluster.map.slice_of_log(tidepool_base::Incarnation(1)));
    let holders =
        Vec::from_iter(cluster.map.placements(Lane::Log)[slice].holders().map(Party::Store));
    let mut snapshots = BTreeMap::from_iter(stores.iter().map(|it| (*it, cluster.snapshot(*it))));
    let (mut scapegoat, mut away) = (A, Vec::new());
    for index in 0..1500 {
        cluster.start(1, append(index, "entry"));
        let among = if cluster.random.random_ratio(3, 4) { &holders } else { &stores };
        let store = *among.choose(&mut cluster.random).unwrap();
        match cluster.random.random_range(0..200) {
            0..8 => {
                away.retain(|it| *it != store);
                away.push(store);
                away.drain(..away.len().saturating_sub(cluster.random.random_range(1..=2)));
            }
            8..10 => away.clear(),
            10..16 => drop(snapshots.insert(store, cluster.snapshot(store))),
            16 => cluster.boot(store),
            choice @ 17..21 if cluster.status(scapegoat).is_ready() => {
                scapegoat = store;
                let disks =
                    if choice > 17 { snapshots[&store].clone() } else { Default::default() };
                cluster.boot_from(store, disks);
            }
            _ => {}
        }
        cluster.heal();
        for &store in &away {
            cluster.isolate(store);
            cluster.refuse_calls(store, true);
        }
        cluster.run(3);
    }
    let told = cluster.nodes.pop_first().unwrap().1.events;
    let durable = match told.back() {
        Some(StorageEvent::Durable { end }) => *end as usize,
        _ => 0,
    };
    cluster.heal();
    cluster.await_ready();
    cluster.run(100);
    assert!(cluster.recover(2, 1).len() >= durable);
}

#[test]
fn no_race_of_returns_and_bad_disks_loses_an_entry() {
    let marks = Marks::start();
    assert_eq!(Vec::from_iter(failing_seeds(race)), []);
    for mark in
        ["return_recorded_by_arbiters", "word_checked_with_arbiters", "peer_lost_amid_a_return"]
    {
        assert!(marks.count(mark) > 0, "{mark}");
    }
}
