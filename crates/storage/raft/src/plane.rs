//! One store's part of the control plane, from boot to shutdown.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::StreamAppendError;
use openraft::{ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidepool_base::{ClusterId, StoreId};
use tidepool_membership::{
    Command, Keeper, LeaseReport, ProbationReport, ProcessId, Proposal, State, Term, voters,
};
use tidepool_net::{Addresses, Dialer, Greeting, Link, Party, Secret, Service, now};
use tidepool_store_client::StoreMap;
use tidepool_store_client::map::{COPIES, FEW_STORES};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::disk::{Disk, Record};
use crate::leases::{Leases, caller};
use crate::peers::{Call, FromVoter, Network, Peers, ToVoter};
use crate::recovery::{Answers, Recovery, recover};
use crate::storage::{Log, Machine};
use crate::voters::settled_voters;
use crate::{ControlError, Decree, Raft};

const RETRY: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Config {
    pub me: StoreId,
    pub addresses: Addresses,
    /// The newest that the process knows, from wherever.
    pub maps: watch::Receiver<Arc<StoreMap>>,
    pub secret: Secret,
    pub directory: PathBuf,
    /// A node that is silent for less is not evicted.
    pub tolerated_silence: Duration,
}

#[derive(Clone)]
pub struct ControlPlane(Arc<Plane>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlStatus {
    /// Why this store doesn't vote yet, if it is meant to.
    pub waiting_for: Option<String>,
    /// Raft's, unless they are changing. The dead are not among them.
    pub voters: Option<BTreeSet<StoreId>>,
    /// The stores that it calls in vain.
    pub unreached: Vec<StoreId>,
    /// Nothing has ever been written to its log.
    pub is_blank: bool,
    pub term: Term,
    pub leader: Option<StoreId>,
    /// As far as this store has applied it. After a boot it is empty until the store has caught up.
    pub state: State,
    /// Only the leader has these.
    pub leases: Option<Vec<LeaseReport>>,
    pub on_probation: Vec<ProbationReport>,
}

pub(crate) struct Plane {
    config: Config,
    process: ProcessId,
    pub log: Log,
    pub peers: Peers,
    /// Unset until the record has been recovered.
    pub raft: OnceLock<Raft>,
    pub state: watch::Sender<State>,
    pub leases: Mutex<Leases>,
    waiting_for: Mutex<String>,
    given_up: Mutex<Option<Vec<StoreId>>>,
}

impl ControlPlane {
    pub fn open(config: Config) -> Result<ControlPlane, ControlError> {
        let (disk, record) = Disk::open(&config.directory)?;
        Ok(ControlPlane(Arc::new(Plane {
            process: ProcessId(RandomState::new().hash_one(config.me)),
            log: Log::new(disk, record),
            peers: Peers::default(),
            raft: OnceLock::new(),
            state: watch::Sender::default(),
            leases: Mutex::new(Leases::new(Keeper::new(config.me, config.tolerated_silence))),
            waiting_for: Mutex::new("the other stores to answer".to_owned()),
            given_up: Mutex::new(None),
            config,
        })))
    }

    /// Returns only if the control plane can't go on, and then the process must end.
    pub async fn run(&self) -> ControlError {
        while !self.0.takes_part() {
            sleep(5 * RETRY).await;
        }
        let mut tasks = JoinSet::new();
        tasks.spawn(self.0.clone().connect_to_peers());
        match self.0.start_raft().await {
            Ok(raft) => {
                tasks.spawn(self.0.clone().follow_attendance(raft.clone()));
                ControlError::Stopped(self.0.keep_leases(raft).await)
            }
            Err(error) => error,
        }
    }

    /// Takes a link for [`Service::Lease`] or [`Service::Consensus`].
    pub fn accept(&self, link: Link) {
        match link.greeting.service {
            Service::Lease => drop(tokio::spawn(self.0.clone().serve_node(link))),
            Service::Consensus => drop(tokio::spawn(self.0.clone().serve_voter(link))),
            service => panic!("{service:?} is not a service of the control plane"),
        }
    }

    pub fn status(&self) -> ControlStatus {
        let raft = self.0.raft.get();
        let settled = |_| match self.0.log.record().lists_of_voters() {
            [voters] => Some(voters.iter().copied().map(StoreId).collect()),
            _ => None,
        };
        let leases = self.0.leases.lock().keeper.leases(now());
        let on_probation = self.0.leases.lock().keeper.on_probation(now());
        ControlStatus {
            waiting_for: match raft {
                _ if !self.0.named_voters().contains(&self.0.me().0) => None,
                None => Some(self.0.waiting_for.lock().clone()),
                Some(raft) => (self.0.is_being_readmitted(raft))
                    .then(|| "the other stores to make it a voter again".to_owned()),
            },
            voters: raft.and_then(settled),
            unreached: self
                .0
                .contacts()
                .filter(|it| !(self.0.peers.has(*it) && self.0.peers.get(*it).is_connected()))
                .collect(),
            is_blank: self.0.log.record().last_log_id().is_none(),
            term: raft.map_or(0, |raft| raft.metrics().borrow_watched().current_term),
            leader: self.0.leader(),
            state: self.0.state.borrow().clone(),
            leases,
            on_probation,
        }
    }

    /// How long after its last renewal a node is evicted, as things stand.
    pub fn patience(&self) -> Duration {
        self.0.leases.lock().keeper.patience()
    }

    pub fn leads(&self) -> bool {
        self.0.leader() == Some(self.0.me())
    }

    /// What the state would be if all that its disk has were committed.
    pub fn stored_state(&self) -> State {
        self.0.log.record().tentative_state()
    }

    /// The state, as it changes.
    pub fn states(&self) -> watch::Receiver<State> {
        self.0.state.subscribe()
    }

    /// Lets the voters elect their first leader. Harmless if they already have.
    pub async fn bootstrap(&self) {
        if let Some(raft) = self.0.raft.get()
            && let Err(error) = raft.initialize(self.0.named_voters()).await
        {
            tracing::debug!(%error, "did not bootstrap the control plane");
        }
    }

    /// If this store leads: commits `command`, if any, and returns the state after it.
    pub async fn commit(&self, command: Option<Command>) -> Option<State> {
        let raft = self.0.raft.get()?;
        let committing = async {
            let read = raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
            if let Some(command) = command {
                let proposal = Proposal { term: read.committed_leader_id().term, command };
                raft.client_write(Decree(proposal)).await.ok()?;
            }
            Some(self.0.state.borrow().clone())
        };
        timeout(PATIENCE, committing).await.ok()?
    }

    /// An operator's decision to go on without the promises of the stores in `without`. It must
    /// reach all the others with the same `id`. It does nothing to a store that already votes,
    /// unless `leap` says that one of the others was still waiting.
    pub fn accept_loss(&self, without: &[StoreId], leap: Option<u64>) {
        if let Some(id) = leap {
            self.0.with_keeper(|keeper| keeper.handle_accepted_loss(id));
        }
        self.0.given_up.lock().get_or_insert_default().extend(without);
    }

    /// Before a planned stop: passes on the leadership, so that no election has to time out.
    pub async fn step_down(&self) {
        self.0.step_down().await;
    }

    /// The same, but only in favour of one of these stores.
    pub async fn make_way_for(&self, stores: &[StoreId]) {
        self.0.make_way(|store| stores.contains(&store)).await;
    }
}

impl Plane {
    pub fn me(&self) -> StoreId {
        self.config.me
    }

    pub fn map(&self) -> Arc<StoreMap> {
        self.config.maps.borrow().clone()
    }

    pub fn named_voters(&self) -> BTreeSet<u16> {
        match self.map() {
            map if map.cluster.is_some() => map.voters().map(|store| store.0).collect(),
            _ => voters(self.config.addresses.stores().len()).map(|store| store.0).collect(),
        }
    }

    pub async fn step_down(&self) {
        self.make_way(|_| true).await;
    }

    async fn make_way(&self, is_fit: impl Fn(StoreId) -> bool) {
        let leads = || self.leader() == Some(self.me());
        let Some(raft) = self.raft.get().filter(|_| leads()) else { return };
        let staying = &self.named_voters() & &settled_voters(raft).unwrap_or_default();
        if let Some(successor) = staying
            .into_iter()
            .find(|it| *it != self.me().0 && self.is_there(*it) && is_fit(StoreId(*it)))
        {
            let handing_over = async {
                while raft.trigger().transfer_leader(successor).await.is_ok() && leads() {
                    sleep(RETRY).await;
                }
            };
            timeout(PATIENCE / 4, handing_over).await.ok();
        }
    }

    pub fn identity(&self) -> (StoreId, ProcessId) {
        (self.config.me, self.process)
    }

    fn others(&self) -> impl Iterator<Item = StoreId> {
        self.config.addresses.stores().into_iter().filter(|store| *store != self.me())
    }

    /// Whom it keeps links to. Among many stores, those are the voters and whomever it has had business with.
    pub fn contacts(&self) -> impl Iterator<Item = StoreId> {
        let (are_few, voters) = (self.are_few(), self.named_voters());
        self.others().filter(move |it| are_few || voters.contains(&it.0) || self.peers.has(*it))
    }

    /// Whom a boot asks for their records. Among many stores, only those that anyone takes for voters.
    fn informants(
        &self,
        records: &BTreeMap<StoreId, Record>,
    ) -> impl Iterator<Item = StoreId> + use<'_> {
        let asks_all = self.are_few() || self.given_up.lock().is_some();
        let mut voters = self.named_voters();
        for record in records.values().chain([&self.log.record()]) {
            voters.extend(record.lists_of_voters().iter().flatten());
        }
        self.others().filter(move |store| asks_all || voters.contains(&store.0))
    }

    /// Among many stores, one has no part until the map names it, or a voter calls it.
    fn takes_part(&self) -> bool {
        self.are_few() || self.named_voters().contains(&self.me().0) || !self.peers.is_empty()
    }

    pub fn are_few(&self) -> bool {
        self.others().count() < FEW_STORES
    }

    fn is_being_readmitted(&self, raft: &Raft) -> bool {
        let metrics = raft.metrics();
        let membership = metrics.borrow_watched().membership_config.clone();
        // Raft's metrics are empty until it has taken its first step.
        let (lists, record) = (membership.membership().get_joint_config(), self.log.record());
        lists
            .iter()
            .chain(record.lists_of_voters())
            .any(|voters| !voters.contains(&self.config.me.0))
    }

    fn cluster(&self) -> Option<ClusterId> {
        self.log.record().cluster().or(self.config.secret.cluster())
    }

    fn is_foreign(&self, theirs: Option<ClusterId>) -> bool {
        theirs.zip(self.cluster()).is_some_and(|(theirs, own)| theirs != own)
    }

    async fn connect_to_peers(self: Arc<Self>) {
        let (mut called, mut links) = (BTreeSet::new(), JoinSet::new());
        let Config { me, addresses, secret, .. } = &self.config;
        let (caller_id, cluster) = (Party::Store(*me), self.cluster());
        let greeting =
            Greeting { caller: caller_id, cluster, ..Greeting::anonymous(Service::Consensus) };
        loop {
            for store in self.contacts().filter(|store| called.insert(*store)) {
                let (dialer, plane) =
                    (Dialer::to_store(addresses, store, secret.clone(), greeting), self.clone());
                links.spawn(self.peers.get(store).stay_connected(
                    self.process,
                    dialer,
                    move |link, frame| {
                        plane.leases.lock().send(caller(link, None), frame);
                    },
                ));
            }
            sleep(5 * RETRY).await;
        }
    }

    async fn start_raft(self: &Arc<Self>) -> Result<&Raft, ControlError> {
        let stopped = |error: &dyn std::error::Error| ControlError::Stopped(error.to_string());
        let recovered = self.recover().await?;
        self.log.change(|record| *record = recovered).await.map_err(|error| stopped(&error))?;

        let (id, config) = (self.config.me.0, Arc::new(raft_config()));
        let machine = Machine::new(self.log.clone(), self.state.clone());
        let network = Network(self.peers.clone(), Arc::downgrade(self));
        let raft = Raft::new(id, config, network, self.log.clone(), machine).await;
        let raft = raft.map_err(|error| stopped(&error))?;
        tracing::info!("the control plane has recovered, and this store votes");
        Ok(self.raft.get_or_init(|| raft))
    }

    async fn recover(&self) -> Result<Record, ControlError> {
        // A store that is silent, and need not be heard, must not hold up the others.
        let (mut records, mut asked, mut asking) =
            (BTreeMap::new(), BTreeSet::new(), JoinSet::new());
        let mut running = BTreeSet::new();
        loop {
            for store in self.informants(&records).filter(|store| asked.insert(*store)) {
                // A record grows with the stores.
                let is_repeat = records.contains_key(&store) && !self.are_few();
                let peer = self.peers.get(store);
                asking.spawn(async move {
                    if is_repeat {
                        sleep(PATIENCE / 2).await;
                    }
                    (store, peer.call::<(Record, bool)>(Call::Recover).await)
                });
            }
            sleep(RETRY).await;
            while let Some(Ok((store, record))) = asking.try_join_next() {
                // A record of its own shows the difference. An empty one would be filled from the other's.
                let is_empty = self.log.record().cluster().is_none();
                let record = record.ok().filter(|it| !is_empty || !self.is_foreign(it.0.cluster()));
                asked.remove(&store);
                records.remove(&store);
                running.remove(&store);
                running.extend(matches!(record, Some((_, true))).then_some(store));
                records.extend(record.map(|(record, _)| (store, record)));
            }
            let (map, has_heard) =
                (self.map(), |store| store == self.me() || records.contains_key(&store));
            let has_witnesses = self.are_few() && map.members().count() > COPIES;
            let answers = Answers {
                witnesses: map
                    .members()
                    .filter(|_| has_witnesses)
                    .map(|(store, _)| store)
                    .collect(),
                running: running.clone(),
                are_all: map.cluster.is_some() && map.members().all(|(store, _)| has_heard(store)),
                records: records.clone(),
                named_voters: self.named_voters(),
                given_up: self.given_up.lock().clone(),
            };
            match recover(self.me(), &self.log.record(), &answers)? {
                Recovery::Done(record) => return Ok(*record),
                Recovery::Waiting(reason) => {
                    if std::mem::replace(&mut *self.waiting_for.lock(), reason.clone()) != reason {
                        tracing::info!("the control plane waits for {reason}");
                    }
                }
            }
        }
    }

    async fn serve_voter(self: Arc<Self>, mut link: Link) {
        link.sender.send_message(&self.process);
        let (Party::Store(store), Ok(process)) =
            (link.greeting.caller, link.receiver.message().await)
        else {
            return;
        };
        // Only whoever answers at a store's address speaks for it. Our own call there may still be on its way.
        let is_that_store = || self.peers.get(store).is(process);
        let identifying = async {
            while !is_that_store() {
                sleep(RETRY / 4).await;
            }
        };
        if timeout(3 * PATIENCE, identifying).await.is_err() {
            return tracing::error!(
                %store,
                "refused a caller that is not the process at that store's address; compare --stores"
            );
        }
        let is_foreign = self.is_foreign(link.greeting.cluster);
        let link_id = self.leases.lock().add_link(link.sender.clone());
        while let Ok(message) = link.receiver.message().await {
            // The record is how a store finds out that it was given another cluster's directory.
            let asks_for_record =
                matches!(&message, ToVoter::Call { call, .. } if matches!(**call, Call::Recover));
            match message {
                _ if !is_that_store() || (is_foreign && !asks_for_record) => break,
                ToVoter::Call { id, call } => {
                    let (plane, sender) = (self.clone(), link.sender.clone());
                    tokio::spawn(async move {
                        let encoded = plane.answer(*call).await.unwrap_or_default();
                        sender.send_message(&FromVoter::Answer { id, encoded });
                    });
                }
                ToVoter::Consultation(frame) => {
                    self.with_keeper(|keeper| keeper.handle_consultation(now(), store, &frame));
                }
                ToVoter::Relay { link, frame } => self.with_keeper(|keeper| {
                    keeper.handle_frame(now(), caller(link_id, Some(link)), &frame);
                }),
            }
        }
        self.leases.lock().remove_link(link_id);
    }

    async fn answer(&self, call: Call) -> Option<Bytes> {
        fn encode<E>(answer: Result<impl Serialize, E>) -> Option<Bytes> {
            Some(postcard::to_stdvec(&answer.ok()?).expect("an answer can be encoded").into())
        }
        let raft = self.raft.get();
        match call {
            Call::Recover => encode::<()>(Ok((self.log.record(), raft.is_some()))),
            Call::Reaches(store) => encode::<()>(Ok(self.peers.get(store).is_connected())),
            Call::Append(request) => {
                let answer = raft?.append_entries(request).await;
                self.outlast_grants().await;
                encode(answer.map(|appended| appended.map_err(StreamAppendError::from)))
            }
            Call::PreVote(request) => encode(raft?.pre_vote(request).await),
            Call::Vote(request) => encode(raft?.vote(request).await),
            Call::Transfer(request) => encode(raft?.handle_transfer_leader(request).await),
            Call::Snapshot(vote, meta, snapshot) => encode(
                raft?
                    .install_full_snapshot(vote, openraft::Snapshot { meta, snapshot: *snapshot })
                    .await,
            ),
        }
    }
}

/// A follower stands for election after `election_timeout_max` plus a timeout between the two
/// bounds: 390 to 480 ms of silence. No lease depends on that, but the eviction of nodes that die with the leader does.
fn raft_config() -> openraft::Config {
    let config = openraft::Config {
        heartbeat_interval: 50,
        election_timeout_min: 150,
        election_timeout_max: 240,
        enable_pre_vote: Some(true),
        // A leader that is heard but can't hear must fall silent, or no other is ever elected.
        quorum_loss_probe_interval: Some(1000),
        backoff: Some("30ms 30ms 30ms".to_owned()),
        install_snapshot_timeout: 2000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(32),
        max_in_snapshot_log_to_keep: 8,
        // A recovered log may lack uncommitted entries that the leader had seen on this voter.
        allow_log_reversion: Some(true),
        ..openraft::Config::default()
    };
    config.validate().expect("the timeouts fit together")
}
