//! The map of a new cluster.

use tidepool_base::{ClusterId, StoreId};
use tidepool_store_client::map::{Placement, StoreEntry};
use tidepool_store_client::{COPIES, Lane, StoreMap};

use super::{moves, neighbours, roster, trios};

/// There must be one store, or at least three.
pub fn first_map(cluster: ClusterId, stores: Vec<StoreEntry>, section_mask: u64) -> StoreMap {
    let (cluster, slices) = (Some(cluster), Default::default());
    let mut map = StoreMap { cluster, version: 1, stores, section_mask, page_groups: 1, slices };
    map.slices = Lane::ALL.map(|lane| place(&map, moves::least_slices(lane, map.stores.len())));
    roster::choose_voters(&mut map, &[]);
    map
}

fn place(map: &StoreMap, count: usize) -> Vec<Placement> {
    if let Some(trios) = trios(map) {
        return trios.into_iter().cycle().take(count).map(Placement::founded_on).collect();
    }
    let stores = map.stores.len();
    // How many slices each pair of stores holds together. The more partners, the more sources in a healing.
    let mut shared = vec![vec![0; stores]; stores];
    let place_one = |_| {
        let mut holders: Vec<StoreId> = Vec::new();
        while holders.len() < COPIES.min(stores) {
            let others = map.members().map(|(store, _)| store).filter(|it| !holders.contains(it));
            holders.extend(others.min_by_key(|&store| {
                let with = |other: &StoreId| shared[usize::from(store.0)][usize::from(other.0)];
                let together: usize = holders.iter().map(with).sum();
                (neighbours(map, store, holders.iter().copied()), with(&store), together)
            }));
        }
        for one in &holders {
            holders.iter().for_each(|other| shared[usize::from(one.0)][usize::from(other.0)] += 1);
        }
        Placement::founded_on(holders)
    };
    (0..count).map(place_one).collect()
}
