//! Thousands of short, seeded races around a single append and a single page write.
//!
//! The long runs of `random` rarely hit the few milliseconds in which two sealers, or a write and
//! a wipe, can disagree, and their stores soon copy any doubt away. Here nothing else goes on.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidepool_base::Incarnation;
use tidepool_base::storage::{StorageCommand, StorageEvent};

use crate::cluster::{A, B, C, Cluster, Weather, append, image, node};

const STORES: [tidepool_store::Party; 3] = [A, B, C];

/// Holds back or releases what one of `nodes` sends to one store.
fn stir(cluster: &mut Cluster, nodes: &[u32]) {
    let from = node(*nodes.choose(&mut cluster.random).unwrap());
    let to = *STORES.choose(&mut cluster.random).unwrap();
    let weather = if cluster.random.random_ratio(2, 5) { Weather::Clear } else { Weather::Held };
    cluster.set(from, to, weather);
}

fn wipe_if_allowed(cluster: &mut Cluster) {
    if STORES.into_iter().all(|store| cluster.status(store).is_ready()) {
        let store = *STORES.choose(&mut cluster.random).unwrap();
        cluster.boot_empty(store);
    }
}

#[test]
fn racing_sealers_agree() {
    const SEALERS: [u32; 3] = [2, 3, 4];
    for seed in 0..3000 {
        let mut cluster = Cluster::without_comparisons(seed);
        cluster.cut(node(1), &[B, C]);
        cluster.start(1, append(0, "doubtful"));
        cluster.run(3);
        for sealer in SEALERS {
            STORES.into_iter().for_each(|store| cluster.set(node(sealer), store, Weather::Held));
            cluster.start(sealer, StorageCommand::Seal { log: Incarnation(1) });
        }
        for _ in 0..80 {
            stir(&mut cluster, &SEALERS);
            stir(&mut cluster, &SEALERS);
            if seed % 4 == 0 && cluster.random.random_ratio(1, 20) {
                wipe_if_allowed(&mut cluster);
            }
            cluster.step();
        }
        for (sealer, store) in
            SEALERS.into_iter().flat_map(|sealer| STORES.map(|store| (sealer, store)))
        {
            cluster.set(node(sealer), store, Weather::Clear);
        }
        let logs = SEALERS.map(|sealer| {
            assert!(cluster.event_within(sealer, 2000).is_some(), "seed {seed}");
            cluster.recover(sealer, 1)
        });
        assert!(logs.iter().all(|log| *log == logs[0]), "seed {seed}: {logs:?}");
    }
}

#[test]
fn what_is_acknowledged_while_stores_are_wiped_is_kept() {
    for seed in 0..1500 {
        let mut cluster = Cluster::without_comparisons(seed);
        STORES.into_iter().for_each(|store| cluster.set(node(1), store, Weather::Held));
        cluster.start(1, append(0, "entry"));
        cluster.start(1, image(0, 1, "page"));
        for _ in 0..100 {
            if cluster.random.random_ratio(1, 10) {
                stir(&mut cluster, &[1]);
            }
            if cluster.random.random_ratio(1, 15) {
                wipe_if_allowed(&mut cluster);
            }
            cluster.step();
        }
        let told = cluster.nodes.remove(&Incarnation(1)).unwrap().events;
        cluster.await_ready();
        let gone = *STORES.choose(&mut cluster.random).unwrap();
        cluster.crash(gone);
        for event in told {
            match event {
                StorageEvent::Durable { .. } => {
                    assert_eq!(cluster.recover(2, 1), ["entry"], "seed {seed}")
                }
                _ => assert_eq!(cluster.read(2, 0), "page", "seed {seed}"),
            }
        }
    }
}
