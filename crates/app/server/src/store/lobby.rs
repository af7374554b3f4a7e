//! Finding out which store this process is. Until it knows, it only says that it waits.
//!
//! A directory that has been used says so itself. A store with an empty one asks the listed stores. If they have a
//! cluster, it is the member at its address, or else a new one. If none has, it goes by its place in the list.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::IteratorRandom;
use tidepool_base::StoreId;
use tidepool_net::{Listener, Secret, Service};
use tidepool_store::planner::Refusal;
use tidepool_store::{Condition, DataDirectory, LaneStatus, Status, StoreError};
use tidepool_store_client::map::{FEW_STORES, StoreMap, StoreState};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use crate::admin::{self, Amendment, ForStore, Question, ask_store};
use crate::{ServerError, StoreOptions, StoreStatus, process};

const RETRY: Duration = Duration::from_millis(20);
/// Stores that are added together wait this long for those before them in the list, to be numbered in its order.
const COURTESY: Duration = Duration::from_secs(3);
/// How long a store looks for itself among the addresses of `--stores`.
const SEARCH_LIMIT: Duration = Duration::from_secs(10);
/// How long it waits for listed stores that it can do without.
const GLANCE: Duration = Duration::from_secs(1);

/// What a store knows of itself from its start.
#[derive(Clone)]
pub(super) struct Arrival {
    pub options: StoreOptions,
    pub secret: Secret,
    mark: u64,
    started: Instant,
    /// Where others reach it, and its place in `--stores`.
    pub address: String,
    position: Option<StoreId>,
}

impl Arrival {
    pub fn new(options: StoreOptions, secret: Secret) -> Arrival {
        let address = options.advertise.clone().unwrap_or(options.listen.clone());
        let position = options.cluster.stores.iter().position(|listed| *listed == address);
        let position = position.map(|position| StoreId(position as u16));
        Arrival {
            options,
            secret,
            mark: rand::random(),
            started: Instant::now(),
            address,
            position,
        }
    }

    pub fn is_listed(&self) -> bool {
        self.position.is_some()
    }

    pub fn is_listed_as(&self, id: StoreId) -> bool {
        self.position == Some(id)
    }

    pub fn status(&self) -> StoreStatus {
        let lane = LaneStatus { condition: Condition::Unfounded, ..LaneStatus::default() };
        let disk =
            rustix::fs::statvfs(self.options.dir.join(tidepool_store::Lane::Page.to_string())).ok();
        StoreStatus {
            id: None,
            mark: self.mark,
            address: self.address.clone(),
            zone: self.options.zone.clone(),
            build: crate::this_build(),
            newest_format: tidepool_base::Format::NEWEST,
            stores: self.options.cluster.stores.len(),
            known_addresses: self.options.cluster.stores.clone(),
            uptime: self.started.elapsed(),
            processor_time: process::processor_time(),
            data: Status { logs: lane.clone(), pages: lane },
            map: Default::default(),
            detours: Default::default(),
            free_bytes: disk.map_or(0, |disk| disk.f_bavail * disk.f_frsize),
            copy_bytes_per_second: self.options.copy_bytes_per_second(),
            milestones: Default::default(),
            control: None,
            http_address: process::reachable(&self.options.http, &self.address),
        }
    }

    pub async fn find_id(
        &mut self,
        listener: &mut Listener,
        directory: &DataDirectory,
    ) -> Result<StoreId, ServerError> {
        let (waiting, known) = (self.clone(), directory.id()?);
        let answering = async {
            loop {
                let (mut link, mut status) = (listener.accept().await, waiting.status());
                // It has a cluster, though it can't yet say which.
                if known.is_some() {
                    status.data.logs.condition = Condition::Starting;
                }
                tokio::spawn(async move {
                    if link.greeting.service == Service::Admin
                        && let Ok(Question::Store(ForStore::Status)) = link.receiver.message().await
                    {
                        admin::answer(link, &status).await;
                    }
                });
            }
        };
        let searching = async {
            self.find_self(known.is_some()).await?;
            match known {
                Some(id) if self.is_listed_as(id) => Ok(id),
                Some(id) => timeout(GLANCE, self.confirm(id)).await.unwrap_or(Ok(id)),
                // The journals of an earlier release will tell if the position is wrong.
                None if directory.has_segments()? && self.position.is_some() => {
                    Ok(self.position.expect("it was just seen"))
                }
                None => self.join().await,
            }
        };
        tokio::select! {
            () = answering => unreachable!(),
            id = searching => id,
        }
    }

    /// Another process that answers as `id` at the address that the map has for it.
    pub async fn twin(&self, id: StoreId, map: &StoreMap) -> Option<StoreStatus> {
        let address =
            map.store(id).map(|it| it.address.clone()).filter(|it| *it != self.address)?;
        let other: StoreStatus = ask_store(&address, &self.secret, ForStore::Status).await.ok()?;
        (other.id == Some(id) && other.map.cluster == map.cluster && other.mark != self.mark)
            .then_some(other)
    }

    /// If it listens on a wildcard, or behind a name or a proxy, it calls each listed address and sees where it
    /// answers itself. It need not be listed, but looks longer if it knows no address of its own.
    async fn find_self(&mut self, is_member: bool) -> Result<(), ServerError> {
        let wildcard = self.address.parse().ok().filter(|it: &SocketAddr| it.ip().is_unspecified());
        let patience = if wildcard.is_some() { SEARCH_LIMIT } else { GLANCE };
        while self.position.is_none() {
            let (listed, secret) = (self.options.cluster.stores.clone(), self.secret.clone());
            let ask = async |(position, address): (u16, String)| {
                let asking = ask_store::<StoreStatus>(&address, &secret, ForStore::Status);
                let answer = timeout(patience, asking).await;
                Some((answer.ok()?.ok()?, position, address))
            };
            let (mut asking, mut have_all_answered) =
                ((0..).zip(listed).map(ask).collect::<FuturesUnordered<_>>(), true);
            let mut has_cluster = is_member;
            while let Some(answer) = asking.next().await {
                has_cluster |= answer.as_ref().is_some_and(|it| it.0.map.cluster.is_some());
                have_all_answered &= answer.is_some();
                if let Some((_, position, address)) = answer.filter(|it| it.0.mark == self.mark) {
                    self.position = Some(StoreId(position));
                    self.address = self.options.advertise.clone().unwrap_or(address);
                    return Ok(());
                }
            }
            let is_over = have_all_answered || self.started.elapsed() >= patience;
            match wildcard {
                None if is_over || is_member => break,
                Some(wildcard) if is_over => {
                    let own = route_to(&self.options.cluster.stores, wildcard).await;
                    // A founder goes by its place in the list, which may be one that is silent so far.
                    let own = own.filter(|_| have_all_answered || has_cluster);
                    self.address = own.ok_or(ServerError::NotListed(self.address.clone()))?;
                    break;
                }
                _ => sleep(SEARCH_LIMIT / 50).await,
            }
        }
        Ok(())
    }

    /// Refuses a directory that is another store's, as far as those who answer can tell.
    async fn confirm(&self, id: StoreId) -> Result<StoreId, ServerError> {
        let book = self.options.cluster.book();
        let answers = book.ask_around(&self.secret, |_| book.map().cluster.is_some()).await;
        let map = book.map();
        // A copy's map leads to the original, which has other peers.
        let has_same_peers = |twin: &StoreStatus| {
            let is_peer =
                |it: &StoreStatus| twin.map.members().any(|(_, its)| its.address == it.address);
            answers.values().flatten().any(is_peer)
        };
        let here = map.members().find(|(_, entry)| entry.address == self.address).map(|it| it.0);
        if map.store(id).is_some_and(|entry| entry.state == StoreState::Removed) {
            Err(ServerError::Refused(Refusal::Removed(id).to_string()))
        } else if let Some(expected) = here.filter(|here| *here != id) {
            Err(ServerError::Store(StoreError::WrongPlace { found: id, expected }.into()))
        } else if let Some(StoreStatus { address, .. }) =
            self.twin(id, &map).await.filter(has_same_peers)
        {
            Err(ServerError::Twin { id, address })
        } else {
            Ok(id)
        }
    }

    async fn join(&self) -> Result<StoreId, ServerError> {
        let (book, listed) = (self.options.cluster.book(), &self.options.cluster.stores);
        // Those of the list that were last seen without a cluster.
        let mut unfounded = BTreeSet::new();
        loop {
            let had_map = book.map().cluster.is_some();
            let mut answers =
                book.ask_around(&self.secret, |_| !had_map && book.map().cluster.is_some()).await;
            let map = book.map();
            if map.cluster.is_some() {
                unfounded.clear();
            } else {
                // Chance alone would take long to come to the last few of a long list.
                let unseen = listed
                    .iter()
                    .filter(|it| !unfounded.contains(*it) && !answers.contains_key(*it));
                let ask = async |it: &String| {
                    (it.clone(), ask_store(it, &self.secret, ForStore::Status).await)
                };
                let chosen = unseen.sample(&mut rand::rng(), FEW_STORES);
                answers.extend(join_all(chosen.into_iter().map(ask)).await);
            }
            for (address, answer) in answers {
                match answer.is_ok_and(|it| it.data.cluster().is_none() && !it.is_starting()) {
                    true => unfounded.insert(address),
                    false => unfounded.remove(&address),
                };
            }
            let is_unfounded = |address| unfounded.contains(address);
            // After an upgrade, the map lacks the address of a store that has not run since.
            let is_unnamed = |it: &StoreId| {
                map.members().any(|(id, entry)| id == *it && entry.address.is_empty())
            };
            let here =
                map.members().find(|(_, entry)| entry.address == self.address).map(|it| it.0);
            let is_early = self.position.is_some_and(|it| usize::from(it.0) > map.stores.len())
                && self.started.elapsed() < COURTESY;
            if let Some(id) = here
                .or(self.position.filter(|it| is_unnamed(it) || listed.iter().all(is_unfounded)))
            {
                return Ok(id);
            } else if map.cluster.is_some()
                && !is_early
                && let Some(outcome) =
                    book.ask_own_leader(&self.secret, || self.enlistment(None)).await
            {
                let (id, map) = Amendment::outcome(outcome)?;
                book.learn(&map);
                return Ok(id);
            }
            sleep(RETRY * listed.len().div_ceil(FEW_STORES) as u32).await;
        }
    }

    pub fn enlistment(&self, store: Option<StoreId>) -> ForStore {
        let (address, zone) = (self.address.clone(), self.options.zone.clone());
        ForStore::Amend(Amendment::Enlist { store, address, zone })
    }
}

/// `wildcard`, with the host that this machine has for the first of `stores` that it has a route to. Nothing is sent.
async fn route_to(stores: &[String], wildcard: SocketAddr) -> Option<String> {
    let socket = UdpSocket::bind((wildcard.ip(), 0)).await.ok()?;
    for store in stores {
        if socket.connect(store).await.is_ok() {
            return Some(
                SocketAddr::new(socket.local_addr().ok()?.ip(), wildcard.port()).to_string(),
            );
        }
    }
    None
}
