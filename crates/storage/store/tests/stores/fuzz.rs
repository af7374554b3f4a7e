//! Garbled frames and files must never crash a store or a client, or make either spin.
//!
//! Inputs are real ones with a few bytes changed, so that most get past the decoder and reach the
//! logic behind it. `STORE_FUZZ_ROUNDS` runs more of them.

use crc32c::crc32c;
use rand::RngExt;
use rand::rngs::StdRng;
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_base::{Incarnation, StoreId, TreeId};
use tidepool_store::{Config, Store};
use tidepool_store_client::Lane;

use crate::cluster::{A, B, C, Cluster, Weather, append, delta, image, node, page};

fn rounds() -> u64 {
    std::env::var("STORE_FUZZ_ROUNDS").map_or(1500, |rounds| rounds.parse().unwrap())
}

pub fn garble(bytes: &mut Vec<u8>, random: &mut StdRng) {
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(0..bytes.len().max(1));
        let huge = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
        match random.random_range(0..8) {
            _ if bytes.is_empty() => bytes.push(random.random()),
            0 => bytes.truncate(at),
            1 => drop(bytes.remove(at)),
            2 => drop(bytes.splice(at..=at, huge)),
            3 => drop(bytes.splice(at..=at, [0xff, 0xff, 0xff, 0xff, 0x0f])),
            4 => bytes[at] = random.random(),
            _ => bytes[at] = random.random_range(0..12),
        }
    }
}

/// Every kind of request, and a boot. Nothing is expected of the answers.
fn exercise(cluster: &mut Cluster, writer: u32) {
    let (sealer, log) = (writer + 1, Incarnation(writer));
    for index in 0..6 {
        cluster.start(writer, append(index, "entry"));
        cluster.start(writer, image(index, 1, "image"));
        cluster.run(2);
        cluster.start(writer, delta(index, 2, "delta"));
        cluster.start(sealer, StorageCommand::ReadPage { page: page(index) });
    }
    cluster.boot(B);
    cluster.start(sealer, StorageCommand::Seal { log });
    cluster.start(sealer, StorageCommand::DropTree { tree: TreeId(9) });
    cluster.run(60);
    let sealed = StorageEvent::Sealed { log };
    if cluster.node(sealer).events.contains(&sealed) {
        cluster.start(sealer, StorageCommand::ReadLog { log, from: 0 });
    }
    cluster.start(sealer, StorageCommand::DeleteLog { log: Incarnation(99) });
    cluster.run(400);
}

#[test]
fn garbled_frames() {
    for seed in 0..rounds() {
        let mut cluster = Cluster::with(3, seed);
        for store in [A, B, C] {
            for other in [A, B, C, node(1), node(2)] {
                cluster.set(store, other, Weather::Garbled);
                cluster.set(other, store, Weather::Garbled);
            }
        }
        exercise(&mut cluster, 1);
    }
}

/// Garbles the header or the directory of one batch, and makes its checksums fit again.
fn forge(segment: &mut [u8], random: &mut StdRng) {
    let word = |bytes: &[u8], at: usize| {
        u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap()) as usize
    };
    let directory = |bytes: &[u8], at| {
        let start = at + 36 + word(bytes, at + 8);
        start..start + word(bytes, at + 12)
    };
    let next = |at: &usize| {
        Some(directory(segment, *at).end.next_multiple_of(8)).filter(|next| *next < segment.len())
    };
    let batches: Vec<usize> = std::iter::successors(Some(0), next).collect();
    let at = batches[random.random_range(0..batches.len())];
    let target = if random.random_ratio(1, 5) { at + 8..at + 16 } else { directory(segment, at) };
    let mut bytes = segment[target.clone()].to_vec();
    garble(&mut bytes, random);
    bytes.resize(target.len(), 0);
    segment[target].copy_from_slice(&bytes);
    let checksum = segment.get(directory(segment, at)).map_or(0, crc32c);
    segment[at + 20..at + 24].copy_from_slice(&checksum.to_le_bytes());
    let checksum = crc32c(&segment[at..at + 32]);
    segment[at + 32..at + 36].copy_from_slice(&checksum.to_le_bytes());
}

#[test]
fn garbled_files() {
    for seed in 0..rounds() {
        let mut cluster = Cluster::with(3, seed);
        exercise(&mut cluster, 1);
        let mut platters = cluster.snapshot(A);
        for segment in platters.iter_mut().flat_map(|platter| platter.files.values_mut()) {
            match seed % 3 {
                0 => garble(segment, &mut cluster.random),
                _ => forge(segment, &mut cluster.random),
            }
        }
        cluster.crash(A);
        let [logs, pages] = Lane::ALL.map(|lane| cluster.disk(A, lane));
        [*logs.platter(), *pages.platter()] = platters;
        cluster.machine(A).store =
            Store::open(Config::small(StoreId(0), !seed), logs, pages, cluster.now).ok();
        exercise(&mut cluster, 3);
    }
}
