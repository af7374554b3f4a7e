//! Finding all the stores, given any of them.
//!
//! A process's cluster is the one that `--cluster` names, or else that of most of the listed stores that answer, if it is
//! [known to be meant](crate::adoption). It never changes, and no answer of another's gets past here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use serde::de::DeserializeOwned;
use tidepool_base::{ClusterId, StoreId};
use tidepool_membership::State;
use tidepool_net::{Addresses, Secret};
use tidepool_store_client::StoreMap;
use tidepool_store_client::map::FEW_STORES;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::ServerError;
use crate::admin::{ForStore, ask_store};
use crate::adoption::is_list_of;
use crate::routes::Routes;
use crate::status::{Answers, Detours, Reached, StoreStatus, StoreStatuses};

const QUICK_RETRY: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct StoreBook {
    routes: Mutex<Routes>,
    cluster: Arc<OnceLock<ClusterId>>,
    is_named: bool,
    /// From the unlisted members of a cluster that the listed ones could not prove. It leads to no store.
    hearsay: Mutex<Answers>,
    warning: Once,
    map: watch::Sender<Arc<StoreMap>>,
    addresses: Addresses,
}

impl StoreBook {
    pub(crate) fn new(listed: &[String], named: Option<ClusterId>) -> StoreBook {
        StoreBook {
            routes: Mutex::new(Routes::new(listed)),
            cluster: Arc::new(named.map(OnceLock::from).unwrap_or_default()),
            is_named: named.is_some(),
            hearsay: Mutex::default(),
            warning: Once::new(),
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

    /// What they would be with that map.
    pub(crate) fn addresses_by(&self, map: &StoreMap) -> BTreeMap<StoreId, String> {
        self.routes.lock().addresses(map)
    }

    pub(crate) fn seek_all_in_the_list(&self, map: &StoreMap) {
        self.routes.lock().seek_all_in_the_list(map);
    }

    pub(crate) fn detours(&self, map: &StoreMap, is_displaced: bool) -> Detours {
        self.routes.lock().detours(map, is_displaced)
    }

    /// Set with the first map, unless it was named.
    pub(crate) fn cluster(&self) -> Arc<OnceLock<ClusterId>> {
        self.cluster.clone()
    }

    pub fn learn(&self, map: &Arc<StoreMap>) {
        if map.version > self.map.borrow().version {
            let routes = self.routes.lock();
            if let Some(cluster) = map.cluster.filter(|_| map.succeeds(&self.map()))
                && *self.cluster.get_or_init(|| cluster) == cluster
            {
                self.addresses.replace(routes.addresses(map));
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
        self.newest_state(self.ask_until(secret, usize::MAX, |_| false).await)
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
        let are_few = || self.map().stores.len() <= FEW_STORES;
        if are_few() {
            let answers = self.ask_around(secret, is_enough).await;
            // They may have brought the first map.
            if are_few() {
                return self.newest_state(answers);
            }
        }
        self.state_of_voters(secret).await
    }

    /// Among many stores, only the voters follow the control plane. The others have an old state, or none.
    async fn state_of_voters(&self, secret: &Secret) -> Result<State, ServerError> {
        let (map, addresses) = (self.map(), self.addresses.all());
        let voters = Vec::from_iter(map.voters().filter_map(|it| addresses.get(&it).cloned()));
        let mut asking = FuturesUnordered::new();
        for address in &voters {
            asking.push(async move {
                (address.clone(), ask_store(address, secret, ForStore::Status).await)
            });
        }
        let still_votes = |status: &&StoreStatus| {
            status.control.as_ref().is_some_and(|it| it.state.cluster == map.cluster)
                && status.map.voters().any(|it| Some(it) == status.id)
        };
        let mut answers = Answers::new();
        while let Some((address, answer)) = asking.next().await {
            answers.insert(address, answer);
            if 2 * answers.values().flatten().filter(still_votes).count() > voters.len() {
                self.hear(&answers, FEW_STORES);
                return self.newest_state(answers);
            }
        }
        self.state(secret).await
    }

    fn newest_state(&self, answers: Answers) -> Result<State, ServerError> {
        let foreign = answers.iter().find_map(|(address, answer)| {
            Some((address.clone(), self.foreign_cluster_of(answer.as_ref().ok()?)?))
        });
        if let Some(cluster) = self.replacement_in(&answers) {
            return Err(ServerError::Replaced(cluster));
        }
        let stores = self.by_store(answers)?.into_values();
        let states = stores.filter_map(|it| Some(it.status.ok()?.control?.state));
        match (states.max_by_key(|it| it.revision), foreign) {
            (Some(state), _) if state.cluster.is_some() => Ok(state),
            // A store that has just started tells no state, which must not pass for one in which nothing has happened.
            (Some(_), _) => Err(ServerError::Refused(
                "there is no cluster yet, or its stores are starting".into(),
            )),
            (None, Some((address, cluster))) => Err(ServerError::ForeignStore { address, cluster }),
            (None, None) => Err(ServerError::Refused("no store answers".into())),
        }
    }

    /// Another cluster that most of the stores have, if it was not told which is its own.
    fn replacement_in(&self, answers: &Answers) -> Option<ClusterId> {
        self.cluster.get().filter(|_| !self.is_named)?;
        let statuses = answers.values().flatten();
        let foreign = Vec::from_iter(statuses.filter_map(|it| self.foreign_cluster_of(it)));
        foreign.first().copied().filter(|_| 2 * foreign.len() > answers.len())
    }

    fn foreign_cluster_of(&self, status: &StoreStatus) -> Option<ClusterId> {
        status.clusters().find(|its| self.cluster.get() != Some(its))
    }

    /// Why the process has no cluster yet, if only one has answered, and that will not do.
    fn refusal_of(&self, answers: &Answers) -> Option<ServerError> {
        let mut all = answers.iter().filter_map(|(address, answer)| {
            Some((address.clone(), answer.as_ref().ok()?.clusters().next()?))
        });
        let (address, cluster) = all.next().filter(|_| self.map().cluster.is_none())?;
        match self.cluster.get() {
            _ if all.any(|(_, other)| other != cluster) => None,
            Some(&named) => {
                (named != cluster).then_some(ServerError::ForeignStore { address, cluster })
            }
            None if is_list_of(
                cluster,
                self.routes.lock().listed(),
                answers,
                &self.hearsay.lock(),
            ) =>
            {
                None
            }
            None => Some(ServerError::UnprovedCluster { address, cluster }),
        }
    }

    fn by_store(&self, mut answers: Answers) -> Result<StoreStatuses, ServerError> {
        let is_our_fault =
            |it: &Result<_, _>| it.as_ref().is_err_and(ServerError::is_misconfiguration);
        if !answers.values().any(Result::is_ok)
            && let Some((_, Err(error))) = answers.extract_if(.., |_, it| is_our_fault(it)).next()
        {
            return Err(error);
        } else if let Some(error) = self.refusal_of(&answers) {
            return Err(error);
        }
        let clusters =
            BTreeSet::from_iter(answers.values().flatten().flat_map(StoreStatus::clusters));
        let is_unanimous = self.cluster.get().is_none() && clusters.len() == 1;
        let reach = |(store, address): (StoreId, String)| {
            let answer = answers.remove(&address)?.and_then(|status| {
                match (self.foreign_cluster_of(&status), status.id) {
                    (Some(cluster), _) if !is_unanimous => {
                        Err(ServerError::ForeignStore { address: address.clone(), cluster })
                    }
                    (_, Some(other)) if other != store => {
                        Err(ServerError::OtherStores(address.clone()))
                    }
                    _ => Ok(status),
                }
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
        let answers = self.ask_until(secret, FEW_STORES, is_enough).await;
        if let Some(refusal) = self.refusal_of(&answers) {
            self.warning.call_once(|| tracing::warn!("waiting for its cluster: {refusal}"));
        } else if let Some(other) = self.replacement_in(&answers) {
            let advice = "to work with that, start this process again";
            self.warning
                .call_once(|| tracing::warn!("the stores now hold cluster {other}; {advice}"));
        }
        answers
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
        let (mut fallbacks, mut has_inquired) = (BTreeSet::new(), false);
        loop {
            let is_failure = |answer: &Result<StoreStatus, _>| match answer {
                Ok(status) => self.is_named && self.foreign_cluster_of(status).is_some(),
                Err(_) => true,
            };
            if answers.values().any(is_failure) {
                let has_failed = |address: &String| answers.get(address).is_some_and(is_failure);
                fallbacks.extend(self.routes.lock().fallbacks(&self.map(), has_failed));
            }
            let mut wanted =
                Vec::from_iter(self.addresses.all().into_values().chain(self.strangers()));
            wanted.extend(fallbacks.iter().cloned());
            if is_enough(&answers) {
                return answers;
            } else if answers.len() == most || wanted.iter().all(|it| answers.contains_key(it)) {
                if std::mem::replace(&mut has_inquired, true)
                    || !self.inquire(secret, &answers).await
                {
                    return answers;
                }
                self.hear(&answers, most);
                continue;
            }
            wanted.shuffle(&mut rand::rng());
            for address in wanted {
                if asked.len() < most && asked.insert(address.clone()) {
                    asking.push(ask(address));
                }
            }
            answers.extend(asking.next().await.map(|(address, answer)| match answer {
                Ok(it) if fallbacks.contains(&address) && !self.accept_fallback(&address, &it) => (
                    address.clone(),
                    Err(ServerError::Refused(format!("{address} has other peers"))),
                ),
                answer => (address, answer),
            }));
            self.hear(&answers, most);
        }
    }

    fn accept_fallback(&self, address: &str, status: &StoreStatus) -> bool {
        let mut routes = self.routes.lock();
        let is_ours = routes.accept_fallback(address, status);
        if is_ours {
            self.addresses.replace(routes.addresses(&self.map()));
        }
        is_ours
    }

    /// Only a store that has moved knows where it was. So if the `answers` leave their cluster unproved, this asks
    /// its other members. Says whether it did.
    async fn inquire(&self, secret: &Secret, answers: &Answers) -> bool {
        if !matches!(self.refusal_of(answers), Some(ServerError::UnprovedCluster { .. })) {
            return false;
        }
        let mut unlisted = BTreeSet::new();
        for StoreStatus { map, detours, .. } in answers.values().flatten() {
            let members =
                map.members().map(|(_, it)| detours.get(&it.address).unwrap_or(&it.address));
            unlisted.extend(members.filter(|it| !answers.contains_key(*it)).cloned());
        }
        let chosen = unlisted.into_iter().sample(&mut rand::rng(), FEW_STORES);
        let ask = async |address: String| {
            let answer = ask_store(&address, secret, ForStore::Status).await;
            (address, answer)
        };
        let heard = join_all(chosen.into_iter().map(ask)).await;
        self.hearsay.lock().extend(heard.into_iter().filter(|it| it.1.is_ok()));
        true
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
        self.ask_leader_among(self.addresses.all(), secret, question).await
    }

    /// The same, for a store without a disk, which has nothing else to tell a copy from its original by.
    pub(crate) async fn ask_own_leader<Answer: DeserializeOwned>(
        &self,
        secret: &Secret,
        question: impl Fn() -> ForStore,
    ) -> Option<Answer> {
        let (mut addresses, map) = (self.addresses.all(), self.map());
        addresses.retain(|_, it| !self.routes.lock().may_be_the_originals(it, &map));
        self.ask_leader_among(addresses, secret, question).await
    }

    async fn ask_leader_among<Answer: DeserializeOwned>(
        &self,
        addresses: BTreeMap<StoreId, String>,
        secret: &Secret,
        question: impl Fn() -> ForStore,
    ) -> Option<Answer> {
        // Until then, a question names no cluster, and any leader would take it.
        self.cluster.get()?;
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

    fn strangers(&self) -> Vec<String> {
        self.routes.lock().strangers(&self.map())
    }

    fn hear(&self, answers: &Answers, most: usize) {
        let statuses = || answers.values().flatten();
        let mut routes = self.routes.lock();
        // One store with another cluster's directory must not lead the process there.
        let votes_for = |cluster| statuses().filter(|it| it.map.cluster == Some(cluster)).count();
        let voices = match routes.listed().iter().all(|address| answers.contains_key(address)) {
            true => statuses().filter(|status| status.map.cluster.is_some()).count(),
            false => routes.listed().len().min(most),
        };
        let mut clusters = statuses().filter_map(|status| status.map.cluster);
        let is_meant = |it: &ClusterId| {
            2 * votes_for(*it) > voices
                && is_list_of(*it, routes.listed(), answers, &self.hearsay.lock())
        };
        let cluster = self.cluster.get().copied().or_else(|| clusters.find(is_meant));
        let is_kin = |status: &&StoreStatus| cluster.is_some() && status.map.cluster == cluster;
        let mut has_news = false;
        for (address, answer) in answers {
            has_news |= answer.iter().filter(is_kin).any(|status| routes.hear(address, status));
        }
        drop(routes);
        statuses().filter(is_kin).for_each(|status| self.learn(&status.map));
        if has_news {
            let routes = self.routes.lock();
            self.addresses.replace(routes.addresses(&self.map()));
        }
    }
}
