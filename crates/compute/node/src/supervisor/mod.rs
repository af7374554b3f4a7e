//! All of a node process that is not I/O: the real server and the simulator both drive a [`Supervisor`].
//!
//! A supervisor joins the cluster, runs a [`Node`] and its [`QuorumClient`] for as long as that
//! incarnation lasts, throws both away when it is evicted or fenced, and joins again.
//!
//! Hand it all the input there is, call [`Supervisor::flush`] if it [`Supervisor::wants_flush`], and carry out
//! what the `poll_` methods return. [`Supervisor::poll_ready`] may have news after any call.

mod transactions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{Frame, Metrics, Node};
use bytes::Bytes;
use rustc_hash::FxHashSet;
use tidepool_base::control::{ControlEvent, Member, View};
use tidepool_base::storage::{Reach, StorageCommand, StorageEvent};
use tidepool_base::{ClusterId, Incarnation, Moment, StoreId, TransactionId};
pub use tidepool_membership::Identity;
use tidepool_membership::{LeaseClient, LeaseEvent, State};
use tidepool_store_client::{Lane, QuorumClient, RangeSet, Sounding};
use tidepool_txn::{EngineError, Pushdown, Reply, SchemaVersion};

pub struct SupervisorConfig {
    pub identity: Identity,
    pub node: crate::Config,
    pub storage: tidepool_store_client::Config,
}

/// The two ends of a frame. `local` is the incarnation of this supervisor that it is from, or for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Route {
    Peer {
        local: Incarnation,
        remote: Incarnation,
    },
    /// For frames to and from any peer, which the member `via` passes on.
    Relay {
        local: Incarnation,
        via: Incarnation,
    },
    Storage {
        local: Incarnation,
        store: StoreId,
        lane: Lane,
    },
    Control(StoreId),
}

/// What passes between a node and its quorum client.
#[derive(Debug)]
pub enum Traffic {
    Command(Incarnation, StorageCommand),
    Event(Incarnation, StorageEvent),
}

/// Enough to keep an incarnation from being evicted while its supervisor is in the middle of a step.
#[derive(Clone, Copy, Debug)]
pub struct Vitals {
    cluster: ClusterId,
    incarnation: Incarnation,
}

impl Vitals {
    /// A frame that may be sent on `route` at any time, between any others.
    pub fn frame(self, now: Moment, route: Route) -> Option<Bytes> {
        match route {
            Route::Peer { .. } => Some(Bytes::from_static(Node::SIGN_OF_LIFE)),
            Route::Relay { .. } | Route::Storage { .. } => None,
            Route::Control(_) => {
                Some(tidepool_membership::bare_renewal(now, self.cluster, self.incarnation))
            }
        }
    }
}

pub type MakePushdown = Box<dyn FnMut() -> Box<dyn Pushdown> + Send>;

pub struct Supervisor {
    config: SupervisorConfig,
    make_pushdown: MakePushdown,
    lease: LeaseClient,
    life: Option<Life>,
    /// Between two lives, if the first ended out of reach of the stores.
    sounding: Option<Sounding>,
    is_leaving: bool,
    relay: Option<Incarnation>,
    /// What earlier incarnations counted, so that the version rises across them.
    earlier_schema_versions: SchemaVersion,
    /// Replies for transactions of earlier incarnations, and who has not been told of theirs.
    last_replies: BTreeMap<TransactionId, Result<Reply, EngineError>>,
    ready: VecDeque<TransactionId>,
    /// The logs that the control plane had not retired when we last looked.
    logs: BTreeSet<Incarnation>,
    final_metrics: Option<Metrics>,
    traffic: Option<VecDeque<Traffic>>,
}

/// One incarnation.
struct Life {
    node: Node,
    storage: QuorumClient,
    /// The transactions that have submitted a request and not taken its reply.
    asking: FxHashSet<TransactionId>,
}

impl Supervisor {
    /// No two processes may have the same `seed`.
    pub fn new(config: SupervisorConfig, make_pushdown: MakePushdown, seed: u64) -> Supervisor {
        let stores = config.storage.layout.store_count();
        Supervisor {
            lease: LeaseClient::new(config.identity.clone(), stores, seed),
            config,
            make_pushdown,
            life: None,
            sounding: None,
            is_leaving: false,
            relay: None,
            earlier_schema_versions: 0,
            last_replies: BTreeMap::new(),
            ready: VecDeque::new(),
            logs: BTreeSet::new(),
            final_metrics: None,
            traffic: None,
        }
    }

    pub fn node(&self) -> Option<&Node> {
        self.life.as_ref().map(|life| &life.node)
    }

    /// For the node's reports about itself. Input must go through the supervisor.
    pub fn node_mut(&mut self) -> Option<&mut Node> {
        self.life.as_mut().map(|life| &mut life.node)
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.node().map(Node::incarnation)
    }

    /// The incarnation that the routes to storage name, which may have ended.
    pub fn storage_caller(&self) -> Option<Incarnation> {
        self.incarnation().or(self.sounding.as_ref().map(|sounding| sounding.incarnation))
    }

    pub fn vitals(&self) -> Option<Vitals> {
        Some(Vitals { cluster: self.cluster().cluster?, incarnation: self.incarnation()? })
    }

    /// The control plane's state, as last heard.
    pub fn cluster(&self) -> &State {
        self.lease.state()
    }

    /// The newest view, whether it came from the control plane or from a peer.
    pub fn view(&self) -> &View {
        let heard = &self.cluster().view;
        self.node().map(Node::view).filter(|view| view.epoch > heard.epoch).unwrap_or(heard)
    }

    /// See [`QuorumClient::unlisted_stores`].
    pub fn unlisted_stores(&self) -> Option<usize> {
        self.life.as_ref()?.storage.unlisted_stores()
    }

    /// For operators: why the node doesn't serve, if it doesn't.
    pub fn obstacle(&mut self, now: Moment) -> Option<String> {
        let lease = self.lease.waiting_for(now).map(|what| format!("it is waiting for {what}"));
        lease.or_else(|| {
            let life = self.life.as_mut()?;
            let storage = life.storage.waiting_for(now);
            storage.or(life.node.status(now).waiting_for.map(str::to_owned))
        })
    }

    /// The same as handling each, but cheaper.
    pub fn handle_frames<'a>(
        &mut self,
        now: Moment,
        route: Route,
        frames: impl Iterator<Item = &'a [u8]>,
    ) {
        match (route, &mut self.life) {
            (Route::Relay { local, .. }, Some(life)) if local == life.node.incarnation() => {
                life.node.handle_relayed_frames(now, frames);
            }
            _ => frames.for_each(|frame| self.handle_frame(now, route, frame)),
        }
    }

    pub fn handle_frame(&mut self, now: Moment, route: Route, frame: &[u8]) {
        match (route, &mut self.life) {
            (Route::Peer { local, remote }, Some(life)) if local == life.node.incarnation() => {
                life.node.handle_frame(now, remote, frame);
            }
            (Route::Relay { local, .. }, Some(life)) if local == life.node.incarnation() => {
                life.node.handle_relayed_frames(now, std::iter::once(frame));
            }
            (Route::Storage { local, store, lane }, Some(life))
                if local == life.node.incarnation() =>
            {
                life.storage.handle_frame(now, store, lane, frame);
                self.pass_storage_events(now);
            }
            (Route::Storage { store, lane, .. }, None) => {
                if let Some(sounding) = &mut self.sounding {
                    sounding.handle_frame(now, store, lane, frame);
                }
            }
            (Route::Control(store), _) => {
                self.lease.handle_frame(now, store, frame);
                self.pass_lease_events(now);
                self.delete_retired_logs(now);
            }
            _ => {}
        }
    }

    /// The answer to [`Supervisor::poll_probe`].
    pub fn handle_reached(&mut self, now: Moment, member: Incarnation) {
        self.lease.handle_reached(now, member);
    }

    /// To be called every 5 ms or so. It includes a flush.
    pub fn handle_tick(&mut self, now: Moment) {
        self.sounding.take_if(|sounding| sounding.has_found_stores(now));
        if let Some(sounding) = &mut self.sounding {
            sounding.handle_tick(now);
        }
        self.lease.handle_reach(match (&self.life, &self.sounding) {
            (Some(life), _) => life.storage.reach(now),
            (None, Some(_)) => Reach::Lost,
            (None, None) => Reach::Prompt,
        });
        self.lease.handle_tick(now);
        if let Some(life) = &mut self.life {
            life.storage.handle_tick(now);
            life.node.note_space(!life.storage.is_out_of_space());
            life.node.handle_tick(now);
        }
        self.pass_commands(now);
    }

    pub fn wants_flush(&self) -> bool {
        let busy = |life: &Life| life.node.wants_flush() || life.storage.wants_flush();
        self.lease.has_output() || self.life.as_ref().is_some_and(busy)
    }

    pub fn is_hurried(&self) -> bool {
        self.node().is_some_and(Node::is_hurried)
    }

    /// Ends a batch of input.
    pub fn flush(&mut self, now: Moment) {
        if let Some(life) = &mut self.life {
            life.node.flush(now);
        }
        self.pass_commands(now);
    }

    /// The member whose relay all are to use, if they use one.
    pub fn relay_of_view(&self) -> Option<&Member> {
        self.view().members.iter().find(|member| !member.leaving)
    }

    /// From now on, small frames for peers go on the route to this relay. It may change at any
    /// time.
    pub fn use_relay(&mut self, via: Option<Incarnation>) {
        self.relay = via;
    }

    /// Frames may be dropped. Those that arrive must be whole, and in order on each route.
    pub fn poll_frame(&mut self) -> Option<(Route, Bytes)> {
        if let Some(life) = &mut self.life {
            let local = life.node.incarnation();
            if let Some((store, lane, frame)) = life.storage.poll_frame() {
                return Some((Route::Storage { local, store, lane }, frame));
            } else if let Some(Frame { to, bytes, may_relay }) = life.node.poll_frame() {
                return Some(match self.relay.filter(|_| may_relay) {
                    Some(via) => (Route::Relay { local, via }, bytes),
                    None => (Route::Peer { local, remote: to }, bytes),
                });
            }
        } else if let Some(sounding) = &mut self.sounding
            && let Some((store, lane, frame)) = sounding.poll_frame()
        {
            return Some((Route::Storage { local: sounding.incarnation, store, lane }, frame));
        }
        self.lease.poll_frame().map(|(store, frame)| (Route::Control(store), frame))
    }

    /// A member that this supervisor, while it is none itself, wants to know that it can exchange frames
    /// with. If it can, call [`Supervisor::handle_reached`].
    pub fn poll_probe(&mut self) -> Option<Member> {
        self.lease.poll_probe()
    }

    /// What the last incarnation had counted when it ended, once.
    pub fn poll_final_metrics(&mut self) -> Option<Metrics> {
        self.final_metrics.take()
    }

    /// For a simulator's checkers: keeps a copy of all [`Traffic`] for [`Supervisor::poll_traffic`].
    pub fn record_traffic(&mut self) {
        self.traffic.get_or_insert_default();
    }

    pub fn poll_traffic(&mut self) -> Option<Traffic> {
        self.traffic.as_mut()?.pop_front()
    }

    /// Refuses new transactions and hands everything over to the other nodes.
    pub fn start_leaving(&mut self, now: Moment) {
        self.is_leaving = true;
        self.lease.stop_joining();
        if let Some(life) = &mut self.life {
            life.node.start_leaving(now);
        }
    }

    /// Leaves without handing over. The others recover as from a crash, only without the wait.
    pub fn quit(&mut self, now: Moment) {
        self.start_leaving(now);
        self.lease.surrender(now);
        self.pass_lease_events(now);
    }

    /// Ends this incarnation as a crash would, and joins again.
    pub fn start_over(&mut self, now: Moment) {
        self.lease.surrender(now);
        self.pass_lease_events(now);
    }

    /// Whether the supervisor is leaving and the control plane has let it go.
    pub fn has_left(&self) -> bool {
        self.is_leaving && self.lease.is_gone()
    }

    fn pass_commands(&mut self, now: Moment) {
        let Some(life) = &mut self.life else { return };
        while let Some(command) = life.node.poll_storage() {
            if let Some(traffic) = &mut self.traffic {
                traffic.push_back(Traffic::Command(life.node.incarnation(), command.clone()));
            }
            life.storage.handle_command(now, command);
        }
        while let Some(command) = life.node.poll_control() {
            self.lease.handle_command(now, command);
        }
        if life.storage.wants_flush() {
            life.storage.flush(now);
        }
        self.pass_storage_events(now);
        self.pass_lease_events(now);
    }

    fn pass_storage_events(&mut self, now: Moment) {
        while let Some(life) = &mut self.life
            && let Some(event) = life.storage.poll_event()
        {
            if let Some(traffic) = &mut self.traffic {
                traffic.push_back(Traffic::Event(life.node.incarnation(), event.clone()));
            }
            if matches!(event, StorageEvent::Fenced) {
                tracing::warn!("the stores have fenced this incarnation");
                self.lease.surrender(now);
                self.pass_lease_events(now);
            } else {
                life.node.handle_storage(now, event);
            }
        }
    }

    fn pass_lease_events(&mut self, now: Moment) {
        while let Some(event) = self.lease.poll_event() {
            match event {
                LeaseEvent::Joined(incarnation) => self.begin_life(now, incarnation),
                LeaseEvent::Control(ControlEvent::Removed) => self.end_life(now),
                LeaseEvent::Control(event) => {
                    let life = self.life.as_mut().expect("events are for an incarnation");
                    life.node.handle_control(now, event);
                }
            }
        }
    }

    fn begin_life(&mut self, now: Moment, incarnation: Incarnation) {
        assert!(self.life.is_none());
        tracing::info!(%incarnation, "joined the cluster");
        let pushdown = (self.make_pushdown)();
        let mut node = Node::new(self.config.node.clone(), incarnation, pushdown, now);
        if self.is_leaving {
            node.start_leaving(now);
        }
        let mut storage = QuorumClient::new(self.config.storage, incarnation, now);
        // All the nodes that saw a log retired may have died before they had deleted it.
        let mut retired = RangeSet::default();
        retired.insert_range(0..incarnation.0.into());
        for log in logs_in_use(&self.cluster().view).map(|log| u64::from(log.0)) {
            retired.remove_range(log..log + 1);
        }
        storage.delete_logs(&retired);
        self.sounding = None;
        self.life = Some(Life { node, storage, asking: FxHashSet::default() });
    }

    fn end_life(&mut self, now: Moment) {
        let Life { mut node, asking, storage } =
            self.life.take().expect("only a member is removed");
        self.sounding = (storage.reach(now) == Reach::Lost).then(|| storage.into_sounding());
        tracing::info!(incarnation = %node.incarnation(), "no longer a member of the cluster");
        node.abandon();
        for transaction in BTreeSet::from_iter(asking) {
            let reply = node.take_reply(now, transaction).expect("abandoning answers all requests");
            self.give_last_reply(transaction, reply);
        }
        self.final_metrics = Some(node.metrics());
        self.earlier_schema_versions += node.schema_version() + 1;
    }

    /// Every node does this, because the one that retired a log may not live to.
    fn delete_retired_logs(&mut self, now: Moment) {
        let (Some(life), view) = (&mut self.life, &self.lease.state().view) else { return };
        let logs = logs_in_use(view).collect();
        for &log in std::mem::replace(&mut self.logs, logs).difference(&self.logs) {
            life.storage.handle_command(now, StorageCommand::DeleteLog { log });
        }
    }
}

fn logs_in_use(view: &View) -> impl Iterator<Item = Incarnation> {
    view.members.iter().map(|member| member.incarnation).chain(view.former.iter().copied())
}
