//! Finding all the stores, given any of them.
//!
//! The map has each store's own address. But a process may have its own way to a store, by another name or a
//! proxy, so an address in its `--stores` comes first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;
use tidepool_base::StoreId;
use tidepool_membership::State;
use tidepool_net::{Addresses, Secret};
use tidepool_store_client::map::FEW_STORES;
use tidepool_store_client::{COPIES, StoreMap};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::admin::{ForStore, ask_store};
use crate::{Reached, ServerError, StoreStatus};

const QUICK_RETRY: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_secs(1);

/// By address.
type Answers = BTreeMap<String, Result<StoreStatus, ServerError>>;

pub type StoreStatuses = BTreeMap<StoreId, Reached<StoreStatus>>;

#[derive(Debug)]
pub struct StoreBook {
    listed: Vec<String>,
    /// Who has answered at each of those.
    found: Mutex<Vec<Option<StoreId>>>,
    map: watch::Sender<Arc<StoreMap>>,
    addresses: Addresses,
}

impl StoreBook {
    pub(crate) fn new(listed: &[String]) -> StoreBook {
        StoreBook {
            listed: listed.to_vec(),
            found: Mutex::new(vec![None; listed.len()]),
            map: watch::Sender::default(),
            addresses: Addresses::in_order(listed),
        }
    }

    /// The newest that this process has heard of.
    pub fn map(&self) -> Arc<StoreMap> {
        self.map.borrow().clone()
    }

    pub(crate) fn maps(&self) -> watch::Receiver<Arc<StoreMap>> {
        self.map.subscribe()
    }

    /// Of the map's members. Without a map, each listed address goes by its position.
    pub fn addresses(&self) -> &Addresses {
        &self.addresses
    }

    pub fn learn(&self, map: &Arc<StoreMap>) {
        if map.version > self.map.borrow().version {
            let found = self.found.lock();
            if map.succeeds(&self.map()) {
                self.addresses.replace(choose_addresses(map, &self.listed, &found));
                self.map.send_replace(map.clone());
            }
        }
    }

    /// Asks every member, and whoever else is listed. Fails only if the options are wrong.
    pub(crate) async fn ask_all(&self, secret: &Secret) -> Result<StoreStatuses, ServerError> {
        self.ask_some(secret, usize::MAX).await
    }

    /// The same, for at `most` so many.
    pub(crate) async fn ask_some(
        &self,
        secret: &Secret,
        most: usize,
    ) -> Result<StoreStatuses, ServerError> {
        self.by_store(self.ask_until(secret, most, |_| false).await)
    }

    /// The newest state of the control plane that any store knows.
    pub(crate) async fn state(&self, secret: &Secret) -> Result<State, ServerError> {
        self.newest_state(self.ask_all(secret).await?)
    }

    /// The same without waiting for a minority of silent stores, so it may be a moment old.
    pub(crate) async fn recent_state(&self, secret: &Secret) -> Result<State, ServerError> {
        let is_enough = |answers: &Answers| {
            let cluster = self.map().cluster;
            let telling = answers.values().flatten().filter(|status| {
                cluster.is_some()
                    && status.control.as_ref().is_some_and(|it| it.state.cluster == cluster)
            });
            2 * telling.count() > self.addresses.all().len().min(FEW_STORES)
        };
        self.newest_state(self.by_store(self.ask_around(secret, is_enough).await)?)
    }

    fn newest_state(&self, stores: StoreStatuses) -> Result<State, ServerError> {
        let states = stores.into_values().filter_map(|it| Some(it.status.ok()?.control?.state));
        // A tool may wait for so long that another cluster has come to these addresses.
        let own = self.map().cluster;
        let states = states.filter(|it| own.zip(it.cluster).is_none_or(|(own, its)| own == its));
        states.max_by_key(|it| it.revision).ok_or(ServerError::Refused("no store answers".into()))
    }

    fn by_store(&self, mut answers: Answers) -> Result<StoreStatuses, ServerError> {
        let is_our_fault =
            |it: &Result<_, _>| it.as_ref().is_err_and(ServerError::is_misconfiguration);
        if !answers.values().any(Result::is_ok)
            && let Some((_, Err(error))) = answers.extract_if(.., |_, it| is_our_fault(it)).next()
        {
            return Err(error);
        }
        let reach = |(store, address): (StoreId, String)| {
            let answer = answers.remove(&address)?.and_then(|status| match status.id {
                Some(other) if other != store => Err(ServerError::OtherStores(address.clone())),
                _ => Ok(status),
            });
            Some((store, Reached::new((&address, answer))))
        };
        Ok(self.addresses.all().into_iter().filter_map(reach).collect())
    }

    /// Asks a few at random, for what any store can tell. All stores may be doing so at once.
    pub(crate) async fn ask_around(
        &self,
        secret: &Secret,
        is_enough: impl Fn(&Answers) -> bool,
    ) -> Answers {
        self.ask_until(secret, FEW_STORES, is_enough).await
    }

    /// Asks at `most` so many, until the answers so far are enough or there are no more to wait for.
    async fn ask_until(
        &self,
        secret: &Secret,
        most: usize,
        is_enough: impl Fn(&Answers) -> bool,
    ) -> Answers {
        let ask = async |address: String| {
            let answer = ask_store(&address, secret, ForStore::Status).await;
            (address, answer)
        };
        let (mut answers, mut asked, mut asking) =
            (Answers::new(), BTreeSet::new(), FuturesUnordered::new());
        loop {
            let mut wanted =
                Vec::from_iter(self.addresses.all().into_values().chain(self.strangers()));
            if is_enough(&answers)
                || answers.len() == most
                || wanted.iter().all(|it| answers.contains_key(it))
            {
                return answers;
            }
            wanted.shuffle(&mut rand::rng());
            for address in wanted {
                if asked.len() < most && asked.insert(address.clone()) {
                    asking.push(ask(address));
                }
            }
            answers.extend(asking.next().await);
            self.hear(&answers, most);
        }
    }

    /// Returns once there is a map.
    pub(crate) async fn find(&self, secret: &Secret) {
        let has_map = || self.map().cluster.is_some();
        self.ask_around(secret, |_| has_map()).await;
        while !has_map() {
            sleep(QUICK_RETRY).await;
            self.ask_around(secret, |_| has_map()).await;
        }
    }

    /// Keeps asking for as long as the process `is_lost`, or has a listed address that it can't place.
    pub(crate) async fn keep_up(&self, secret: &Secret, is_lost: impl Fn() -> bool) {
        loop {
            if is_lost() || !self.strangers().is_empty() {
                self.ask_around(secret, |_| false).await;
            }
            sleep(RETRY).await;
        }
    }

    /// For a question that only the control plane's leader answers.
    pub(crate) async fn ask_leader<Answer: DeserializeOwned>(
        &self,
        secret: &Secret,
        question: impl Fn() -> ForStore,
    ) -> Option<Answer> {
        let addresses = self.addresses.all();
        let mut asking = FuturesUnordered::new();
        for address in addresses.values() {
            asking.push(ask_store::<Option<Answer>>(address, secret, question()));
        }
        loop {
            if let Ok(Some(answer)) = asking.next().await? {
                return Some(answer);
            }
        }
    }

    /// The listed addresses that are not in the map, and where no store has answered yet.
    fn strangers(&self) -> Vec<String> {
        let (map, found) = (self.map(), self.found.lock());
        let is_stranger = |(address, found): &(&String, &Option<StoreId>)| {
            found.is_none() && map.stores.iter().all(|entry| entry.address != **address)
        };
        self.listed.iter().zip(&*found).filter(is_stranger).map(|it| it.0.clone()).collect()
    }

    fn hear(&self, answers: &Answers, most: usize) {
        let statuses = || answers.values().flatten();
        // One store with another cluster's directory must not lead the process there.
        let votes_for = |cluster| statuses().filter(|it| it.map.cluster == Some(cluster)).count();
        let voices = match self.listed.iter().all(|address| answers.contains_key(address)) {
            true => statuses().filter(|status| status.map.cluster.is_some()).count(),
            false => self.listed.len().min(most),
        };
        let mut clusters = statuses().filter_map(|status| status.map.cluster);
        let cluster =
            self.map().cluster.or_else(|| clusters.find(|it| 2 * votes_for(*it) > voices));
        let is_kin = |status: &&StoreStatus| cluster.is_some() && status.map.cluster == cluster;
        let mut has_news = self.map().cluster.is_none();
        for (address, found) in self.listed.iter().zip(&mut *self.found.lock()) {
            let status = answers.get(address).and_then(|answer| answer.as_ref().ok());
            let store = status.filter(is_kin).and_then(|status| status.id).or(*found);
            has_news |= std::mem::replace(found, store) != store;
        }
        statuses().filter(is_kin).for_each(|status| self.learn(&status.map));
        if cluster.is_some() && has_news {
            let found = self.found.lock();
            self.addresses.replace(choose_addresses(&self.map(), &self.listed, &found));
        }
    }
}

/// A listed address where no one has answered yet goes by its position, if the whole list seems to.
fn choose_addresses(
    map: &StoreMap,
    listed: &[String],
    found: &[Option<StoreId>],
) -> BTreeMap<StoreId, String> {
    let in_map =
        BTreeMap::from_iter(map.stores.iter().map(|it| &it.address).zip((0..).map(StoreId)));
    let known =
        listed.iter().zip(found).map(|(address, found)| found.or(in_map.get(address).copied()));
    let known = Vec::from_iter(known);
    let is_in_order = listed.len() >= COPIES.min(map.stores.len())
        && (0..).zip(&known).all(|(position, store)| store.is_none_or(|it| it.0 == position));
    let address_of = |(store, own): (StoreId, &String)| {
        let position = known.iter().position(|it| *it == Some(store));
        let position = position.or(is_in_order.then_some(store.0.into()));
        let address = position.and_then(|position| listed.get(position)).unwrap_or(own);
        (!address.is_empty()).then(|| (store, address.clone()))
    };
    map.members().map(|(store, entry)| (store, &entry.address)).filter_map(address_of).collect()
}

#[cfg(test)]
mod tests {
    use tidepool_store_client::map::StoreEntry;

    use super::*;

    fn chosen(listed: &[(&str, Option<u16>)]) -> Vec<String> {
        let entry = |address: &str| StoreEntry { address: address.into(), ..StoreEntry::default() };
        let map =
            StoreMap { stores: ["a", "b", "c", "d"].map(entry).into(), ..StoreMap::default() };
        let (listed, found): (Vec<_>, Vec<_>) =
            listed.iter().map(|(address, found)| (address.to_string(), found.map(StoreId))).unzip();
        choose_addresses(&map, &listed, &found).into_values().collect()
    }

    #[test]
    fn a_listed_address_is_preferred_once_it_is_known_whose_it_is() {
        assert_eq!(chosen(&[("c", None)]), ["a", "b", "c", "d"]);
        assert_eq!(chosen(&[("x", None), ("y", Some(0))]), ["y", "b", "c", "d"]);
        assert_eq!(chosen(&[("x", None), ("y", Some(1)), ("c", None)]), ["x", "y", "c", "d"]);
        assert_eq!(chosen(&[("x", None), ("b", None), ("d", None)]), ["a", "b", "c", "d"]);
    }
}
