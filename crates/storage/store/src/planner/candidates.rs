//! The stores that could take a seat, in the order in which they are offered it.

use std::collections::{BTreeMap, BTreeSet};

use tidepool_base::StoreId;
use tidepool_store_client::StoreMap;

/// Numbers the zones of one map. Stores without one have 0.
type Zone = usize;
const NO_ZONE: Zone = 0;

pub(super) struct Candidates {
    /// Both by store. The seats are those that it has once the handovers are done.
    zones: Vec<Zone>,
    seats: Vec<usize>,
    /// By zone, those with the fewest seats first.
    queues: Vec<BTreeSet<(usize, StoreId)>>,
    all: BTreeSet<(usize, StoreId)>,
}

impl Candidates {
    /// No store has a seat yet.
    pub fn new(map: &StoreMap, is_fit: impl Fn(StoreId) -> bool) -> Candidates {
        let mut numbers = BTreeMap::from([(None, NO_ZONE)]);
        let zones = Vec::from_iter(map.stores.iter().map(|entry| {
            let next = numbers.len();
            *numbers.entry(entry.zone.as_deref()).or_insert(next)
        }));
        let all = BTreeSet::from_iter(map.members().filter(|it| is_fit(it.0)).map(|it| (0, it.0)));
        let mut queues = vec![BTreeSet::new(); numbers.len()];
        all.iter().for_each(|&it| _ = queues[zones[usize::from(it.1.0)]].insert(it));
        Candidates { seats: vec![0; zones.len()], zones, queues, all }
    }

    pub fn seats(&self, store: StoreId) -> usize {
        self.seats[usize::from(store.0)]
    }

    pub fn fewest_seats(&self) -> Option<usize> {
        self.all.first().map(|it| it.0)
    }

    pub fn add_seats(&mut self, store: StoreId, count: isize) {
        let (zone, before) = (self.zone(store), self.seats(store));
        let after = before.saturating_add_signed(count);
        self.seats[usize::from(store.0)] = after;
        for queue in [&mut self.all, &mut self.queues[zone]] {
            if queue.remove(&(before, store)) {
                queue.insert((after, store));
            }
        }
    }

    /// How many of `others` are in the zone of `store`. One without a zone shares none.
    pub fn crowding(&self, store: StoreId, others: impl Iterator<Item = StoreId>) -> usize {
        let zone = self.zone(store);
        others.filter(|other| zone != NO_ZONE && self.zone(*other) == zone).count()
    }

    /// Of those that `can_take` a seat beside `others`, the least crowded, and then the one with the fewest seats.
    /// The stores of a zone are equally crowded, so it looks at about one of each.
    pub fn best(
        &self,
        others: impl Iterator<Item = StoreId> + Clone,
        can_take: impl Fn(StoreId) -> bool,
    ) -> Option<StoreId> {
        let firsts = self.queues.iter().filter_map(|queue| queue.iter().find(|it| can_take(it.1)));
        firsts.min_by_key(|&&it| (self.crowding(it.1, others.clone()), it)).map(|it| it.1)
    }

    fn zone(&self, store: StoreId) -> Zone {
        self.zones[usize::from(store.0)]
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidepool_store_client::map::StoreEntry;

    use super::*;
    use crate::planner::neighbours;

    #[test]
    fn the_best_of_300_is_found_by_a_look_at_each_zone() {
        let mut random = StdRng::seed_from_u64(0);
        for zones in [&[Some("a"), Some("b"), Some("c")][..], &[Some("a"), None], &[None]] {
            let entry = |zone: &Option<&str>| StoreEntry {
                zone: zone.map(Into::into),
                ..StoreEntry::default()
            };
            let stores = zones.iter().cycle().take(300).map(entry).collect();
            let map = StoreMap { stores, ..StoreMap::default() };
            let is_fit = |store: StoreId| !store.0.is_multiple_of(7);
            let mut candidates = Candidates::new(&map, is_fit);
            for _ in 0..3000 {
                let [giver, one, other] = [(); 3].map(|()| StoreId(random.random_range(0..300)));
                let (others, looks) = ([one, other], Cell::new(0));
                let best = candidates.best(others.into_iter(), |store| {
                    looks.set(looks.get() + 1);
                    !others.contains(&store)
                });
                assert!(looks.get() <= zones.len() + others.len());
                let able =
                    map.members().map(|it| it.0).filter(|it| is_fit(*it) && !others.contains(it));
                let burden = |it: &StoreId| (neighbours(&map, *it, others), candidates.seats(*it));
                assert_eq!(best, able.min_by_key(burden));
                candidates.add_seats(best.unwrap(), 2);
                candidates.add_seats(giver, -1);
            }
        }
    }
}
