//! One store is dead, and another restarts.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidepool_base::StoreId;
use tidepool_base::storage::StorageEvent;
use tidepool_base::switches::Planted;
use tidepool_store::Condition;

use crate::catching_up::save_without_c;
use crate::cluster::{A, B, C, Cluster, Weather, append, node};

fn write_off_a(cluster: &mut Cluster) {
    cluster.crash(A);
    cluster.refuse_calls(A, true);
    cluster.heal();
    cluster.run(300);
    assert_eq!(cluster.stood_in_for(C), [A]);
}

#[test]
fn the_survivor_vouches_for_any_disk_that_the_other_returns_with() {
    for disk in ["intact", "old", "empty"] {
        for is_cold_start in [false, true] {
            let mut cluster = Cluster::new();
            let old = cluster.snapshot(B);
            save_without_c(&mut cluster);
            write_off_a(&mut cluster);
            match disk {
                "intact" => cluster.boot(B),
                "old" => cluster.boot_from(B, old),
                _ => cluster.boot_empty(B),
            }
            if is_cold_start {
                cluster.boot(C);
            }
            assert_eq!(cluster.read(2, 0), "saved");
            assert_eq!(cluster.recover(2, 1), ["saved"]);
            cluster.boot(A);
            cluster.await_ready();
        }
    }
}

#[test]
fn two_stores_start_beside_a_dead_third_whichever_is_quicker() {
    let all_start = || {
        (0..60).all(|seed| {
            let mut cluster = Cluster::with(3, seed);
            write_off_a(&mut cluster);
            cluster.run(300);
            [(B, C), (C, B)]
                .into_iter()
                .for_each(|(from, to)| cluster.set(from, to, Weather::Rough(50)));
            cluster.boot_empty(B);
            cluster.run(seed);
            cluster.boot(C);
            cluster.run(3000);
            cluster.status(B).is_ready() && cluster.status(C).is_ready()
        })
    };
    assert!(all_start());
    let _bug = Planted::new("recovered_store_vouches_for_nothing");
    assert!(!all_start());
}

#[test]
fn they_also_start_if_one_learns_late_that_its_disk_is_old() {
    let start = || {
        let mut cluster = Cluster::new();
        cluster.crash(A);
        cluster.refuse_calls(A, true);
        // The second of the two to stand in goes back to just before that.
        let stands_in = |it: &mut Cluster, store| !it.status(store).logs.stands_in_for.is_empty();
        cluster.set(B, C, Weather::Rough(5));
        cluster.run_until(|it| stands_in(it, B) != stands_in(it, C));
        let (first, second) = if stands_in(&mut cluster, B) { (B, C) } else { (C, B) };
        cluster.cut(B, &[C]);
        cluster.run(300);
        let old = cluster.snapshot(second);
        cluster.save(1, append(0, "saved"));
        cluster.heal();
        cluster.cut(node(1), &[B, C]);
        cluster.boot(first);
        cluster.boot_from(second, old);
        cluster.run(50);
        cluster.heal();
        cluster.start(1, append(1, "tells that it is old"));
        cluster.event_within(1, 3000).is_some()
    };
    assert!(start());
    let _bug = Planted::new("peer_asked_only_once");
    assert!(!start());
}

#[test]
fn a_silent_store_is_written_off_in_the_end_and_catches_up_by_itself() {
    let mut cluster = Cluster::new();
    cluster.cut(A, &[B, C]);
    cluster.run(4000);
    assert_eq!(cluster.stood_in_for(C), []);
    cluster.run(2500);
    assert_eq!(cluster.stood_in_for(C), [A]);
    cluster.heal();
    cluster.run(1500);
    assert_eq!(cluster.stood_in_for(C), []);
    cluster.crash(C);
    cluster.save(1, append(0, "on A and B"));
}

#[test]
fn a_store_that_is_taken_for_dead_makes_no_quorum() {
    let mut cluster = Cluster::new();
    cluster.cut(A, &[B, C]);
    cluster.refuse_calls(A, true);
    cluster.run(300);
    cluster.cut(node(1), &[C]);
    cluster.start(1, append(0, "C could not vouch for this"));
    assert_eq!(cluster.event_within(1, 1000), None);
}

/// Why that takes an operator, who promises that B will not return with its disk. A and B can't tell this from a power cut while C was away.
#[test]
fn a_written_off_store_that_returned_by_one_peer_would_lose_commits_to_one_bad_disk() {
    for returns_by_one_peer in [false, true] {
        let mut cluster = Cluster::new();
        cluster.cut(C, &[A, B]);
        cluster.run(7000);
        cluster.crash(B);
        cluster.heal();
        cluster.run(1000);
        if returns_by_one_peer {
            cluster.accept_loss(C, &[B]);
        }
        cluster.start(1, append(0, "on A and C"));
        assert_eq!(cluster.event_within(1, 3000).is_some(), returns_by_one_peer);

        cluster.nodes.clear();
        [A, C].into_iter().for_each(|store| cluster.crash(store));
        cluster.run(10);
        cluster.boot_empty(A);
        cluster.boot(B);
        cluster.run(1000);
        assert!(cluster.recover(2, 1).is_empty());
    }
}

#[test]
fn no_one_vouches_once_the_dead_store_has_been_back() {
    let mut cluster = Cluster::new();
    write_off_a(&mut cluster);
    let standing_in = cluster.snapshot(B);
    cluster.boot(A);
    cluster.await_ready();
    save_without_c(&mut cluster);
    cluster.crash(A);
    cluster.heal();
    cluster.boot_from(B, standing_in);
    cluster.run(2000);
    assert_eq!(cluster.status(B).logs.condition, Condition::WaitingFor(StoreId(0)));
}

/// Stores are cut off, taken for dead and wiped in quick succession, under a stream of appends.
#[test]
fn no_race_of_write_offs_and_wipes_loses_an_entry() {
    let mut boots_without_a_peer = 0;
    for seed in 0..400 {
        let mut cluster = Cluster::with(3, seed);
        let (mut scapegoat, mut snapshots) = (A, [A, B, C].map(|it| (it, cluster.snapshot(it))));
        for index in 0..600 {
            cluster.start(1, append(index, "entry"));
            let store = *[A, B, C].choose(&mut cluster.random).unwrap();
            let (_, snapshot) = snapshots.iter_mut().find(|(it, _)| *it == store).unwrap();
            match cluster.random.random_range(0..120) {
                0 | 1 => {
                    cluster.heal();
                    cluster.cut(store, &[A, B, C]);
                    cluster.refuse_calls(store, true);
                }
                2 => cluster.heal(),
                3 => [A, B, C].into_iter().for_each(|it| cluster.refuse_calls(it, false)),
                4..8 => cluster.set(node(1), store, Weather::Cut),
                8..16 => cluster.set(node(1), store, Weather::Clear),
                16 => *snapshot = cluster.snapshot(store),
                17 => cluster.boot(store),
                choice @ (18 | 19) if cluster.status(scapegoat).is_ready() => {
                    let mut stores = [A, B, C].into_iter();
                    boots_without_a_peer +=
                        u32::from(stores.any(|it| !cluster.stood_in_for(it).is_empty()));
                    scapegoat = store;
                    let disks = if choice == 18 { snapshot.clone() } else { Default::default() };
                    cluster.boot_from(store, disks);
                }
                _ => {}
            }
            cluster.run(2);
        }
        let told = cluster.nodes.pop_first().unwrap().1.events;
        cluster.heal();
        cluster.await_ready();
        let durable = match told.back() {
            Some(StorageEvent::Durable { end }) => *end as usize,
            _ => 0,
        };
        cluster.run(100);
        assert!(cluster.recover(2, 1).len() >= durable, "seed {seed}");
    }
    assert!(boots_without_a_peer > 100, "{boots_without_a_peer}");
}
