//! One voter of the control plane, from boot to shutdown.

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
use tidepool_base::StoreId;
use tidepool_membership::{
    Command, Keeper, LeaseReport, ProbationReport, ProcessId, Proposal, State, Term, voters,
};
use tidepool_net::{Dialer, Greeting, Link, Party, Secret, Service, now};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::disk::{Disk, Record};
use crate::leases::{Leases, caller};
use crate::peers::{Call, FromVoter, Network, Peer, Peers, ToVoter};
use crate::recovery::{Recovery, recover, reinstate};
use crate::storage::{Log, Machine};
use crate::voters::{follow_attendance, settled_voters};
use crate::{ControlError, Decree, Raft};

const RETRY: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Config {
    /// One of [`tidepool_membership::voters`].
    pub me: StoreId,
    /// The addresses of all stores.
    pub stores: Vec<String>,
    pub secret: Secret,
    pub directory: PathBuf,
    /// A node that is silent for less is not evicted.
    pub tolerated_silence: Duration,
}

#[derive(Clone)]
pub struct ControlPlane(Arc<Plane>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlStatus {
    /// Why this store doesn't vote yet, if it doesn't.
    pub waiting_for: Option<String>,
    /// A dead store that the other can now boot without.
    pub does_without: Option<StoreId>,
    /// The other voters to which it has no link.
    pub unreached: Vec<StoreId>,
    /// Nothing has ever been written to its log.
    pub is_blank: bool,
    pub term: Term,
    pub leader: Option<StoreId>,
    /// As far as this store has applied it.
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
        let others = voters(config.stores.len()).filter(|&store| store != config.me);
        Ok(ControlPlane(Arc::new(Plane {
            process: ProcessId(RandomState::new().hash_one(config.me)),
            log: Log::new(disk, record),
            peers: Peers(others.map(|store| (store, Peer::default())).collect()),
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
        let mut tasks = self.0.connect_to_peers();
        match self.0.start_raft().await {
            Ok(raft) => {
                let (me, peers) = (self.0.config.me.0, self.0.peers.clone());
                tasks.spawn(follow_attendance(raft.clone(), me, peers));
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
        let (me, settled) = (self.0.config.me, raft.and_then(settled_voters));
        let is_out = |store: &StoreId| settled.as_ref().is_some_and(|it| !it.contains(&store.0));
        let leases = self.0.leases.lock().keeper.leases(now());
        let on_probation = self.0.leases.lock().keeper.on_probation(now());
        ControlStatus {
            waiting_for: match raft {
                None => Some(self.0.waiting_for.lock().clone()),
                Some(raft) => (self.0.is_being_readmitted(raft))
                    .then(|| "both other stores to make it a voter again".to_owned()),
            },
            does_without: voters(self.0.config.stores.len()).filter(|it| *it != me).find(is_out),
            unreached: (self.0.peers.0.iter())
                .filter_map(|(store, peer)| (!peer.is_connected()).then_some(*store))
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

    /// The state, as it changes.
    pub fn states(&self) -> watch::Receiver<State> {
        self.0.state.subscribe()
    }

    /// Lets the voters elect their first leader. Harmless if they already have.
    pub async fn bootstrap(&self) {
        if let Some(raft) = self.0.raft.get()
            && let Err(error) = raft.initialize(self.0.all_voters()).await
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
        *self.0.given_up.lock() = Some(without.to_vec());
    }

    /// Before a planned stop: passes on the leadership, so that no election has to time out.
    pub async fn step_down(&self) {
        let out = self.status().does_without;
        let successor =
            self.0.peers.0.iter().find(|(store, peer)| Some(**store) != out && peer.is_connected());
        let leads = || self.0.leader() == Some(self.0.config.me);
        if let (Some(raft), Some((successor, _)), true) = (self.0.raft.get(), successor, leads()) {
            let handing_over = async {
                while raft.trigger().transfer_leader(successor.0).await.is_ok() && leads() {
                    sleep(RETRY).await;
                }
            };
            timeout(PATIENCE / 4, handing_over).await.ok();
        }
    }
}

impl Plane {
    pub fn identity(&self) -> (StoreId, ProcessId) {
        (self.config.me, self.process)
    }

    fn all_voters(&self) -> BTreeSet<u16> {
        voters(self.config.stores.len()).map(|store| store.0).collect()
    }

    fn is_being_readmitted(&self, raft: &Raft) -> bool {
        let metrics = raft.metrics();
        let membership = metrics.borrow_watched().membership_config.clone();
        let lists = membership.membership().get_joint_config();
        lists.iter().any(|voters| !voters.contains(&self.config.me.0))
    }

    fn connect_to_peers(self: &Arc<Self>) -> JoinSet<()> {
        let Config { me, stores, secret, .. } = &self.config;
        let connect = |(&store, peer): (&StoreId, &Peer)| {
            let (caller_party, callee) = (Party::Store(*me), Party::Store(store));
            let greeting = Greeting {
                caller: caller_party,
                callee,
                ..Greeting::anonymous(Service::Consensus)
            };
            let dialer = Dialer::new(&stores[usize::from(store.0)], secret.clone(), greeting);
            let plane = self.clone();
            peer.clone().stay_connected(self.process, dialer, move |link, frame| {
                plane.leases.lock().send(caller(link, None), frame);
            })
        };
        self.peers.0.iter().map(connect).collect()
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
        loop {
            let given_up = self.given_up.lock().clone();
            let mut others = BTreeMap::new();
            for (store, peer) in &self.peers.0 {
                let record = peer.call(Call::Recover).await.ok();
                if record.is_some() || !given_up.as_ref().is_some_and(|all| all.contains(store)) {
                    others.insert(*store, record);
                }
            }
            match recover(self.config.me, &self.log.record(), &others, given_up.is_some())? {
                Recovery::Done(mut record) => {
                    if others.len() < self.peers.0.len() {
                        reinstate(&mut record, self.config.me, self.all_voters());
                    }
                    return Ok(*record);
                }
                Recovery::Waiting(reason) => {
                    if std::mem::replace(&mut *self.waiting_for.lock(), reason.clone()) != reason {
                        tracing::info!("the control plane waits for {reason}");
                    }
                }
            }
            sleep(RETRY).await;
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
        let is_that_store = || self.peers.0.get(&store).is_some_and(|peer| peer.is(process));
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
        let link_id = self.leases.lock().add_link(link.sender.clone());
        while let Ok(message) = link.receiver.message().await {
            match message {
                _ if !is_that_store() => break,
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
            Call::Recover => encode::<()>(Ok(self.log.record())),
            Call::Reaches(store) => {
                encode::<()>(Ok(self.peers.0.get(&store).is_some_and(Peer::is_connected)))
            }
            Call::Append(request) => {
                let answer = raft?.append_entries(request).await;
                self.outlast_grants().await;
                encode(answer.map(|appended| appended.map_err(StreamAppendError::from)))
            }
            Call::PreVote(request) => encode(raft?.pre_vote(request).await),
            Call::Vote(request) => encode(raft?.vote(request).await),
            Call::Transfer(request) => encode(raft?.handle_transfer_leader(request).await),
            Call::Snapshot(vote, meta, snapshot) => encode(
                raft?.install_full_snapshot(vote, openraft::Snapshot { meta, snapshot }).await,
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
