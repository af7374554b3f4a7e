//! At which address a process calls each store.
//!
//! The map has each store's own address. But a process may have its own way to a store, by another name or a
//! proxy, so an address in its `--stores` comes first. And a cluster on copies of another's disks has that one's
//! map. So a store tells where it really has its peers, and whoever lists it goes there too.
//! If no one answers at such an address, the map's is taken once the store there has shown that it is not an original's.

use std::collections::BTreeMap;

use tidepool_base::StoreId;
use tidepool_store_client::{COPIES, StoreMap};

use crate::status::{Detours, StoreStatus};

#[derive(Debug)]
pub(crate) struct Routes {
    listed: Vec<String>,
    /// By the address that was called.
    found: BTreeMap<String, Found>,
    /// Members that are taken to be somewhere in the list.
    sought: Vec<StoreId>,
}

/// What a store of the cluster has said.
#[derive(Debug, PartialEq)]
struct Found {
    store: StoreId,
    own_address: String,
    detours: Detours,
}

impl Routes {
    pub fn new(listed: &[String]) -> Routes {
        Routes { listed: listed.to_vec(), found: BTreeMap::new(), sought: Vec::new() }
    }

    /// For a displaced store, whose map has no address that it may use. Who is where shows once they answer.
    pub fn seek_all_in_the_list(&mut self, map: &StoreMap) {
        self.sought = map.members().map(|(store, _)| store).collect();
    }

    pub fn listed(&self) -> &[String] {
        &self.listed
    }

    /// Says whether the answer is news.
    pub fn hear(&mut self, address: &str, status: &StoreStatus) -> bool {
        let Some(store) = status.id else { return false };
        let found =
            Found { store, own_address: status.address.clone(), detours: status.detours.clone() };
        let is_news = self.found.get(address) != Some(&found);
        if is_news {
            self.found.insert(address.to_owned(), found);
        }
        is_news
    }

    /// The map's addresses for the members that are called elsewhere on a guess, where the call `has_failed`.
    pub fn fallbacks(&self, map: &StoreMap, has_failed: impl Fn(&String) -> bool) -> Vec<String> {
        let fallback = |(store, called): (StoreId, String)| {
            let in_map = &map.store(store)?.address;
            let is_wrong =
                called != *in_map && has_failed(&called) && !self.is_proved(&called, map);
            (is_wrong && !in_map.is_empty() && self.listed_stores().next().is_some())
                .then(|| in_map.clone())
        };
        self.addresses(map).into_iter().filter_map(fallback).collect()
    }

    /// Says whether the store at a fallback has the listed stores for its peers. If so, it has left any other place.
    pub fn accept_fallback(&mut self, address: &str, status: &StoreStatus) -> bool {
        // One that has lost its disk gets a map only once it is called.
        let is_empty = status.data.cluster().is_none() && !status.is_starting();
        let is_its_peer = |it: &Found| match status.map.store(it.store) {
            Some(entry) => entry.address == it.own_address,
            None => is_empty && status.known_addresses.contains(&it.own_address),
        };
        let is_ours = self.listed_stores().any(is_its_peer);
        if is_ours {
            self.found
                .retain(|_, it| Some(it.store) != status.id || it.own_address == status.address);
            self.hear(address, status);
        }
        is_ours
    }

    /// Whether the store that has answered there is the one at the map's address.
    fn is_proved(&self, address: &String, map: &StoreMap) -> bool {
        let is_in_place =
            |it: &Found| map.store(it.store).is_none_or(|entry| entry.address == it.own_address);
        self.found.get(address).is_some_and(is_in_place)
    }

    /// Whether only the map has that address, while a listed store is not where the map has it.
    pub fn may_be_the_originals(&self, address: &String, map: &StoreMap) -> bool {
        let is_displaced = |it: &Found| {
            map.store(it.store)
                .is_some_and(|its| !its.address.is_empty() && its.address != it.own_address)
        };
        !self.listed.contains(address)
            && map.stores.iter().any(|it| it.address == *address)
            && self.listed_stores().any(is_displaced)
    }

    /// The addresses to call that are not in the map, nor known to lead to one that is.
    pub fn strangers(&self, map: &StoreMap) -> Vec<String> {
        let is_stranger = |address: &&String| {
            !self.is_proved(address, map) && map.stores.iter().all(|it| it.address != **address)
        };
        self.listed
            .iter()
            .chain(self.advised().into_values())
            .filter(is_stranger)
            .cloned()
            .collect()
    }

    /// A listed address where no one has answered yet goes by its position, if the whole list seems to.
    pub fn addresses(&self, map: &StoreMap) -> BTreeMap<StoreId, String> {
        let (listed, advised) = (&self.listed, self.advised());
        let in_map =
            BTreeMap::from_iter(map.stores.iter().map(|it| &it.address).zip((0..).map(StoreId)));
        let store_at = |address: &String| {
            self.found.get(address).map(|it| it.store).or(in_map.get(address).copied())
        };
        let known = Vec::from_iter(listed.iter().map(store_at));
        let is_in_order = listed.len() >= COPIES.min(map.stores.len())
            && (0..).zip(&known).all(|(position, store)| store.is_none_or(|it| it.0 == position));
        let unfound = self.sought.iter().filter(|it| !known.contains(&Some(**it)));
        let unclaimed = (0..listed.len()).filter(|it| known[*it].is_none());
        let guesses = BTreeMap::from_iter(unfound.zip(unclaimed));
        let address_of = |(store, own): (StoreId, &String)| {
            let position = known.iter().position(|it| *it == Some(store));
            if position.is_none() && self.found.get(own).is_some_and(|it| it.store == store) {
                return Some((store, own.clone()));
            }
            let guess = match self.sought.is_empty() {
                true => is_in_order.then_some(store.0.into()),
                false => guesses.get(&store).copied(),
            };
            let position = position.or(guess);
            let address = position.and_then(|position| listed.get(position));
            let advice = advised.get(own).filter(|it| store_at(it).is_none_or(|it| it == store));
            let address = address.or(advice.copied()).unwrap_or(own);
            (!address.is_empty()).then(|| (store, address.clone()))
        };
        map.members().map(|(store, entry)| (store, &entry.address)).filter_map(address_of).collect()
    }

    /// Its own departures from the map, but for those that are known to be just another way to the map's address.
    pub fn detours(&self, map: &StoreMap, is_displaced: bool) -> Detours {
        let detour = |(store, called): (StoreId, String)| {
            let in_map = &map.store(store)?.address;
            // Advice is passed on only once it has proved true, or it could go round for ever.
            // But a displaced store's map is worse than any advice.
            let leads_elsewhere = || match self.found.get(&called) {
                Some(found) => found.own_address != *in_map,
                None => is_displaced || self.listed.contains(&called),
            };
            (!in_map.is_empty() && called != *in_map && leads_elsewhere())
                .then(|| (in_map.clone(), called.clone()))
        };
        self.addresses(map).into_iter().filter_map(detour).collect()
    }

    /// The detours of the listed stores.
    fn advised(&self) -> BTreeMap<&String, &String> {
        self.listed_stores().flat_map(|it| &it.detours).collect()
    }

    fn listed_stores(&self) -> impl Iterator<Item = &Found> {
        self.listed.iter().filter_map(|it| self.found.get(it))
    }
}

#[cfg(test)]
mod tests {
    use tidepool_store_client::map::StoreEntry;

    use super::*;

    const IN_MAP: [&str; 4] = ["a", "b", "c", "d"];

    fn map() -> StoreMap {
        let entry = |address: &str| StoreEntry { address: address.into(), ..StoreEntry::default() };
        StoreMap { stores: IN_MAP.map(entry).into(), ..StoreMap::default() }
    }

    fn routes(listed: &[(&str, Option<u16>)]) -> Routes {
        let found = |&(address, store): &(&str, Option<u16>)| {
            let own_address = IN_MAP[usize::from(store?)].into();
            Some((
                address.into(),
                Found { store: StoreId(store?), own_address, detours: Detours::new() },
            ))
        };
        Routes {
            listed: listed.iter().map(|it| it.0.into()).collect(),
            found: listed.iter().filter_map(found).collect(),
            sought: Vec::new(),
        }
    }

    fn chosen(listed: &[(&str, Option<u16>)]) -> Vec<String> {
        routes(listed).addresses(&map()).into_values().collect()
    }

    #[test]
    fn a_listed_address_is_preferred_once_it_is_known_whose_it_is() {
        assert_eq!(chosen(&[("c", None)]), ["a", "b", "c", "d"]);
        assert_eq!(chosen(&[("x", None), ("y", Some(0))]), ["y", "b", "c", "d"]);
        assert_eq!(chosen(&[("x", None), ("y", Some(1)), ("c", None)]), ["x", "y", "c", "d"]);
        assert_eq!(chosen(&[("x", None), ("b", None), ("d", None)]), ["a", "b", "c", "d"]);
    }

    #[test]
    fn an_unlisted_address_of_the_map_is_in_doubt_beside_a_displaced_store() {
        let mut store = routes(&[("x", Some(0)), ("b", None)]);
        let doubts = |store: &Routes| {
            ["b", "c", "y"].map(|it| store.may_be_the_originals(&it.into(), &map()))
        };
        assert_eq!(doubts(&store), [false; 3]);
        store.found.get_mut("x").unwrap().own_address = "x".into();
        assert_eq!(doubts(&store), [false, true, false]);
    }

    #[test]
    fn a_store_passes_on_where_its_peers_are_but_not_its_proxies() {
        let mut store = routes(&[("proxy", Some(0)), ("copy", Some(1)), ("silent", None)]);
        store.found.get_mut("copy").unwrap().own_address = "copy".into();
        let mut node = routes(&[("d", Some(3))]);
        node.found.get_mut("d").unwrap().detours = store.detours(&map(), false);
        assert!(node.addresses(&map()).into_values().eq(["a", "copy", "silent", "d"]));
        assert_eq!(node.detours(&map(), false), Detours::new());
    }
}
