//! Drives the [`Keeper`]: gives it time, requests and Raft's news, and carries out what it asks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tidepool_base::StoreId;
use tidepool_membership::timing::REQUEST_LIFE;
use tidepool_membership::{Caller, Electorate, Keeper, KeeperOutput, ProcessId, wants_relay};
use tidepool_net::{Link, Sender, now};
use tokio::time::{MissedTickBehavior, sleep, timeout};

use crate::peers::FromVoter;
use crate::plane::Plane;
use crate::{Decree, Raft};

const TICK: Duration = Duration::from_millis(10);
const ACKNOWLEDGMENT_POLL: Duration = Duration::from_millis(1);

pub(crate) struct Leases {
    pub keeper: Keeper,
    /// The log's count of changes, and the voters, as the keeper was last told.
    told: Option<(u64, Electorate)>,
    /// From nodes and from other voters, numbered from 1.
    links: BTreeMap<u32, Sender>,
    last_link: u32,
}

/// A node that calls us on `link`, or calls the follower at `link` on that one's `far_link`.
pub(crate) fn caller(link: u32, far_link: Option<u32>) -> Caller {
    Caller(u64::from(link) << 32 | u64::from(far_link.unwrap_or(0)))
}

impl Leases {
    pub fn new(keeper: Keeper) -> Leases {
        Leases { keeper, told: None, links: BTreeMap::new(), last_link: 0 }
    }

    pub fn add_link(&mut self, sender: Sender) -> u32 {
        self.last_link = self.last_link.checked_add(1).unwrap_or(1);
        self.links.insert(self.last_link, sender);
        self.last_link
    }

    pub fn remove_link(&mut self, link: u32) {
        self.links.remove(&link);
    }

    pub fn send(&self, Caller(caller): Caller, frame: &[u8]) {
        match (self.links.get(&((caller >> 32) as u32)), caller as u32) {
            (Some(sender), 0) => sender.send(frame),
            (Some(sender), link) => {
                sender.send_message(&FromVoter::Relay { link, frame: frame.to_vec().into() });
            }
            (None, _) => {}
        }
    }
}

impl Plane {
    /// Lets `input` act on the keeper, and then does all that the keeper asks for.
    pub fn with_keeper(self: &Arc<Self>, input: impl FnOnce(&mut Keeper)) {
        let mut leases = self.leases.lock();
        self.tell_log(&mut leases);
        input(&mut leases.keeper);
        while let Some(output) = leases.keeper.poll_output() {
            match (output, self.raft.get().cloned()) {
                (KeeperOutput::Send(caller, frame), _) => leases.send(caller, &frame),
                (KeeperOutput::Consult(store, frame), _) => {
                    self.peers.get(store).consult(&frame);
                }
                (KeeperOutput::Propose(proposal), Some(raft)) => {
                    let write = async move { raft.client_write(Decree(proposal)).await };
                    tokio::spawn(timeout(REQUEST_LIFE, write));
                }
                (_, None) => unreachable!("a keeper leads only once Raft runs"),
            }
        }
    }

    /// Until Raft runs, the log may be an old one, and the keeper grants nothing.
    fn tell_log(&self, leases: &mut Leases) {
        if self.raft.get().is_none() {
            return;
        }
        let changes = self.log.changes();
        let is_current = |(told, electorate): &(u64, Electorate)| {
            *told == changes && electorate.processes == self.processes_of(&electorate.sets)
        };
        if !leases.told.as_ref().is_some_and(is_current) {
            let record = self.log.record();
            let sets = record.lists_of_voters().iter();
            let sets = Vec::from_iter(sets.map(|set| set.iter().copied().map(StoreId).collect()));
            let electorate = Electorate { processes: self.processes_of(&sets), sets };
            leases.keeper.handle_log(now(), &record.tentative_state(), electorate.clone());
            leases.told = Some((changes, electorate));
        }
    }

    fn processes_of(&self, voters: &[BTreeSet<StoreId>]) -> BTreeMap<StoreId, ProcessId> {
        let known = |&store: &StoreId| Some((store, self.peers.get(store).process()?));
        voters.iter().flatten().filter_map(known).chain([self.identity()]).collect()
    }

    /// Every answer to an append waits for this, at the follower and again at the leader. So nothing is committed
    /// with the help of a voter whose grants it would void.
    pub async fn outlast_grants(&self) {
        let may_acknowledge = || {
            let mut leases = self.leases.lock();
            self.tell_log(&mut leases);
            leases.keeper.may_acknowledge(now())
        };
        while !may_acknowledge() {
            sleep(ACKNOWLEDGMENT_POLL).await;
        }
    }

    pub async fn keep_leases(self: &Arc<Self>, raft: &Raft) -> String {
        let (mut state, metrics) = (self.state.subscribe(), raft.metrics());
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut leader = None;
        loop {
            tokio::select! {
                _ = ticks.tick() => {}
                _ = state.changed() => {}
            }
            let metrics = metrics.borrow_watched();
            if let Err(error) = &metrics.running_state {
                return error.to_string();
            }
            if std::mem::replace(&mut leader, metrics.current_leader) != leader {
                tracing::info!(leader, term = metrics.current_term, "the leadership changed");
            }
            self.with_keeper(|keeper| {
                let (now, state) = (now(), state.borrow_and_update());
                if state.view.epoch > keeper.state().view.epoch {
                    let (view, members) = (&state.view, state.view.members.len());
                    tracing::info!(epoch = %view.epoch, era = %view.era, members, "new epoch");
                }
                keeper.handle_state(now, &state);
                let leads = metrics.state == ServerState::Leader;
                let leader = leader.filter(|&leader| leads || leader != metrics.id);
                keeper.handle_leadership(now, leader.map(|it| (StoreId(it), metrics.current_term)));
                keeper.handle_tick(now);
            });
        }
    }

    pub async fn serve_node(self: Arc<Self>, mut link: Link) {
        let id = self.leases.lock().add_link(link.sender);
        while link.receiver.receive().await.is_ok() {
            while let Some(frame) = link.receiver.next_frame() {
                self.with_keeper(|keeper| keeper.handle_frame(now(), caller(id, None), frame));
                if wants_relay(frame)
                    && let Some(leader) = self.leader().map(|store| self.peers.get(store))
                {
                    leader.relay(id, frame);
                }
            }
        }
        self.leases.lock().remove_link(id);
    }

    pub fn leader(&self) -> Option<StoreId> {
        self.raft.get()?.metrics().borrow_watched().current_leader.map(StoreId)
    }
}
