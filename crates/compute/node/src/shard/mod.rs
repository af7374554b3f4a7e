//! All of one thread of a node that is not I/O. The real server and the simulator both drive it.
//!
//! A [`Shard`] runs a [`LiveShard`] and its [`QuorumClient`] for as long as its node is a member, throws
//! both away when the [`Supervisor`](crate::Supervisor) says that it no longer is, and makes new ones
//! when it has joined again.
//!
//! Hand it all the input there is, call [`Shard::flush`] if it [`Shard::wants_flush`], and carry out
//! what the `poll_` methods return. [`Shard::poll_ready`] may have news after any call.

mod post;
mod transactions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidepool_base::control::{ControlEvent, View};
use tidepool_base::storage::{Reach, StorageCommand, StorageEvent};
use tidepool_base::{Incarnation, Moment, StoreId, TransactionId, planted};
use tidepool_membership::timing::LEASE;
use tidepool_protocol::{EngineError, Pushdown, Reply, SchemaVersion};
use tidepool_store_client::{Heard, Lane, QuorumClient, RangeSet, Sounding, StoreMap};

use crate::config::Config;
use crate::confirmation::Waiters;
use crate::live::LiveShard;
use crate::metrics::Metrics;
use crate::supervisor::{Notice, Report};
use crate::transport::channel::TIME_TO_CONNECT;
use crate::transport::mailbox::Posted;
use crate::transport::switch::Switch;

#[derive(Clone)]
pub struct ShardConfig {
    pub node: Config,
    pub storage: tidepool_store_client::Config,
}

/// One shard's calls to one lane of one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StorageRoute {
    pub caller: Incarnation,
    pub store: StoreId,
    pub lane: Lane,
}

/// What passes between a shard and its quorum client.
#[derive(Debug)]
pub enum Traffic {
    Command(Incarnation, StorageCommand),
    Event(Incarnation, StorageEvent),
}

pub type MakePushdown = Box<dyn FnMut() -> Box<dyn Pushdown> + Send>;

pub struct Shard {
    config: ShardConfig,
    /// Among the shards of its node.
    index: u16,
    switch: Arc<Switch>,
    make_pushdown: MakePushdown,
    life: Option<Life>,
    /// Between two lives, if the first ended out of reach of the stores.
    sounding: Option<Sounding>,
    /// What the next life starts out with.
    heard: Heard,
    is_leaving: bool,
    /// A lease that ends by then was asked for before the clock last stood still.
    void_leases_until: Moment,
    /// As last reported.
    reach: Reach,
    reports: VecDeque<Report>,
    last_view: View,
    /// What earlier incarnations counted, so that the version rises across them.
    earlier_schema_versions: SchemaVersion,
    /// Replies for transactions of earlier incarnations, and who has not been told of theirs.
    last_replies: BTreeMap<TransactionId, Result<Reply, EngineError>>,
    ready: VecDeque<TransactionId>,
    addressee: post::Addressee,
    unconfirmed: Waiters,
    final_metrics: Option<Metrics>,
    traffic: Option<VecDeque<Traffic>>,
}

/// One incarnation.
struct Life {
    /// The number of the whole node, which is that of its first shard.
    member: Incarnation,
    began: Moment,
    live: LiveShard,
    storage: QuorumClient,
    /// As of the last [`Notice::LogsInUse`].
    logs: Option<BTreeSet<Incarnation>>,
}

impl Shard {
    pub fn new(
        config: ShardConfig,
        index: u16,
        switch: Arc<Switch>,
        make_pushdown: MakePushdown,
    ) -> Shard {
        Shard {
            config,
            index,
            switch,
            make_pushdown,
            life: None,
            sounding: None,
            heard: Heard::default(),
            is_leaving: false,
            void_leases_until: Moment::ZERO,
            reach: Reach::Prompt,
            reports: VecDeque::new(),
            last_view: View::default(),
            earlier_schema_versions: 0,
            last_replies: BTreeMap::new(),
            ready: VecDeque::new(),
            addressee: post::Addressee::default(),
            unconfirmed: Waiters::default(),
            final_metrics: None,
            traffic: None,
        }
    }

    pub fn live(&self) -> Option<&LiveShard> {
        self.life.as_ref().map(|life| &life.live)
    }

    /// For its reports about itself. Input must go through the shard.
    pub fn live_mut(&mut self) -> Option<&mut LiveShard> {
        self.life.as_mut().map(|life| &mut life.live)
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.live().map(LiveShard::incarnation)
    }

    /// The incarnation of the whole node.
    pub fn member(&self) -> Option<Incarnation> {
        self.life.as_ref().map(|life| life.member)
    }

    /// The incarnation that the routes to storage name, which may have ended.
    pub fn storage_caller(&self) -> Option<Incarnation> {
        self.incarnation().or(self.sounding.as_ref().map(|sounding| sounding.incarnation))
    }

    /// The newest view, whether it came from the supervisor or from a peer.
    pub fn view(&self) -> &View {
        self.live().map_or(&self.last_view, LiveShard::view)
    }

    /// See [`QuorumClient::handle_map`].
    pub fn handle_map(&mut self, now: Moment, map: &Arc<StoreMap>) {
        if self.heard.learn(map) {
            self.sounding.iter_mut().for_each(|sounding| sounding.handle_map(map));
            self.life.iter_mut().for_each(|life| life.storage.handle_map(now, map));
        }
    }

    /// For operators: why the shard doesn't serve, if it doesn't.
    pub fn obstacle(&mut self, now: Moment) -> Option<String> {
        let Some(life) = &mut self.life else { return Some("it is joining".to_owned()) };
        let storage = life.storage.waiting_for(now);
        storage.or(life.live.status(now).waiting_for.map(str::to_owned))
    }

    /// See [`QuorumClient::excuse_busy_stores`].
    pub fn excuse_busy_stores(&mut self, now: Moment, is_moving: impl Fn(StoreId, Lane) -> bool) {
        self.life.iter_mut().for_each(|life| life.storage.excuse_busy_stores(now, &is_moving));
    }

    /// See [`QuorumClient::missed_stores`].
    pub fn missed_stores(&self, now: Moment) -> Vec<(StoreId, Lane)> {
        self.life.iter().flat_map(|life| life.storage.missed_stores(now)).collect()
    }

    pub fn handle_notice(&mut self, now: Moment, notice: Notice) {
        match (notice, &mut self.life) {
            (Notice::Joined(member), _) => self.begin_life(now, member),
            (Notice::Control(ControlEvent::Removed), _) => {
                self.end_life(now);
                self.reports.push_back(Report::Ended);
            }
            (Notice::Control(ControlEvent::Lease { until }), _)
                if until <= self.void_leases_until => {}
            (Notice::Control(event @ ControlEvent::Lease { until }), Some(life)) => {
                let sent = until.as_nanos().saturating_sub(LEASE.as_nanos() as u64);
                life.live.handle_renewal(Moment::from_nanos(sent));
                life.live.handle_control(now, event);
            }
            (Notice::Control(event), Some(life)) => life.live.handle_control(now, event),
            (Notice::LogsInUse(logs), Some(life)) if self.index == 0 => {
                life.delete_retired_logs(now, logs);
            }
            (Notice::StartLeaving, life) => {
                self.is_leaving = true;
                life.iter_mut().for_each(|life| life.live.start_leaving(now));
            }
            (Notice::Control(_) | Notice::LogsInUse(_), _) => {}
        }
    }

    /// The clock may have stood still at some time up to `now`, so only a later renewal makes a lease.
    pub fn handle_lost_time(&mut self, now: Moment) {
        self.void_leases_until = now + LEASE;
        self.life.iter_mut().for_each(|life| life.live.end_lease(now));
    }

    /// See [`LiveShard::take_mail`].
    pub fn take_mail(&mut self, now: Moment) {
        if let Some(live) = self.live_mut() {
            live.take_mail(now);
        }
    }

    /// See [`LiveShard::take_posted`].
    pub fn take_posted(&mut self) -> Posted {
        self.live_mut().map(LiveShard::take_posted).unwrap_or_default()
    }

    pub fn handle_storage_frame(&mut self, now: Moment, route: StorageRoute, frame: &[u8]) {
        let StorageRoute { caller, store, lane } = route;
        match (&mut self.life, &mut self.sounding) {
            (Some(life), _) if caller == life.live.incarnation() => {
                life.storage.handle_frame(now, store, lane, frame);
                self.pass_storage_events(now);
            }
            (None, Some(sounding)) => sounding.handle_frame(now, store, lane, frame),
            _ => {}
        }
    }

    /// To be called every 5 ms or so. It includes a flush.
    pub fn handle_tick(&mut self, now: Moment) {
        self.sounding.take_if(|sounding| sounding.has_found_stores(now));
        if let Some(sounding) = &mut self.sounding {
            sounding.handle_tick(now);
        }
        self.life.iter_mut().for_each(|life| life.storage.handle_tick(now));
        self.report_reach(now);
        if let Some(life) = &mut self.life {
            life.live.note_space(!life.storage.is_out_of_space());
            life.live.note_room(life.storage.room_in_log());
            life.live.note_lost_pages(life.storage.lost_pages());
            life.live.handle_tick(now);
            // Its log would take no DROP either. The recovery leaves that entry out, and starts a new log.
            if life.live.is_log_stuck_for_space() && life.storage.reach(now) == Reach::Prompt {
                tracing::warn!("the stores have no space for a commit; giving up this incarnation");
                self.give_up(now, Report::OutOfSpace);
            } else if life.live.cache().wants_new_era() {
                tracing::warn!(
                    "a lost page is back; giving up this incarnation, for a replay onto it"
                );
                self.give_up(now, Report::PageIsBack);
            }
        }
        self.pass_commands(now);
    }

    pub fn wants_flush(&self) -> bool {
        let busy = |life: &Life| life.live.wants_flush() || life.storage.wants_flush();
        !self.reports.is_empty() || self.life.as_ref().is_some_and(busy)
    }

    /// See [`QuorumClient::spacing`].
    pub fn page_spacing(&self) -> std::time::Duration {
        self.life.as_ref().map(|life| life.storage.spacing()).unwrap_or_default()
    }

    pub fn is_hurried(&self) -> bool {
        self.live().is_some_and(LiveShard::is_hurried)
    }

    /// Ends a batch of input.
    pub fn flush(&mut self, now: Moment) {
        if let Some(life) = &mut self.life {
            life.live.flush(now);
        }
        self.pass_commands(now);
    }

    /// Frames may be dropped. Those that arrive must be whole, and in order on each route.
    pub fn poll_storage_frame(&mut self) -> Option<(StorageRoute, Bytes)> {
        let caller = self.storage_caller()?;
        let (store, lane, frame) = match &mut self.life {
            Some(life) => life.storage.poll_frame()?,
            None => self.sounding.as_mut()?.poll_frame()?,
        };
        Some((StorageRoute { caller, store, lane }, frame))
    }

    pub fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }

    /// What the last incarnation had counted when it ended, once.
    pub fn poll_final_metrics(&mut self) -> Option<Metrics> {
        self.final_metrics.take()
    }

    /// For a simulator's checkers: keeps a copy of all [`Traffic`] for [`Shard::poll_traffic`].
    pub fn record_traffic(&mut self) {
        self.traffic.get_or_insert_default();
    }

    pub fn poll_traffic(&mut self) -> Option<Traffic> {
        self.traffic.as_mut()?.pop_front()
    }

    fn report_reach(&mut self, now: Moment) {
        let reach = match (&self.life, &self.sounding) {
            (Some(life), _) if now - life.began < TIME_TO_CONNECT => {
                life.storage.reach(now).min(Reach::Slow)
            }
            (Some(life), _) => life.storage.reach(now),
            (None, Some(_)) => Reach::Lost,
            (None, None) => Reach::Prompt,
        };
        if std::mem::replace(&mut self.reach, reach) != reach {
            self.reports.push_back(Report::Reach(reach));
        }
    }

    fn pass_commands(&mut self, now: Moment) {
        let Some(life) = &mut self.life else { return };
        while let Some(command) = life.live.poll_storage() {
            if let Some(traffic) = &mut self.traffic {
                traffic.push_back(Traffic::Command(life.live.incarnation(), command.clone()));
            }
            life.storage.handle_command(now, command);
        }
        self.reports.extend(std::iter::from_fn(|| life.live.poll_control()).map(Report::Command));
        if life.storage.wants_flush() {
            life.storage.flush(now);
        }
        self.pass_storage_events(now);
    }

    fn pass_storage_events(&mut self, now: Moment) {
        while let Some(life) = &mut self.life
            && let Some(event) = life.storage.poll_event()
        {
            if let Some(traffic) = &mut self.traffic {
                traffic.push_back(Traffic::Event(life.live.incarnation(), event.clone()));
            }
            if matches!(event, StorageEvent::Fenced) {
                tracing::warn!("the stores have fenced this incarnation");
                self.give_up(now, Report::Fenced);
            } else {
                life.live.handle_storage(now, event);
            }
        }
    }

    fn give_up(&mut self, now: Moment, why: Report) {
        self.end_life(now);
        self.reports.push_back(why);
    }

    fn begin_life(&mut self, now: Moment, member: Incarnation) {
        assert!(self.life.is_none());
        let (config, pushdown) = (self.config.node.clone(), (self.make_pushdown)());
        let mut live =
            LiveShard::of_node(config, self.switch.clone(), member, self.index, pushdown, now);
        if self.is_leaving {
            live.start_leaving(now);
        }
        let mut storage =
            QuorumClient::new(self.config.storage, live.incarnation(), self.heard.clone(), now);
        if self.index == 0 {
            storage.keep_lookout();
        }
        self.sounding = None;
        self.life = Some(Life { member, began: now, live, storage, logs: None });
    }

    fn end_life(&mut self, now: Moment) {
        let Some(Life { mut live, storage, .. }) = self.life.take() else { return };
        self.heard = storage.heard();
        self.sounding = (storage.reach(now) == Reach::Lost).then(|| storage.into_sounding());
        self.report_reach(now);
        live.abandon();
        self.unconfirmed.end_life(&live, now);
        for transaction in live.asking() {
            let reply = live.take_reply(now, transaction).expect("abandoning answers all requests");
            self.give_last_reply(transaction, reply);
        }
        self.last_view = live.view().clone();
        self.final_metrics = Some(live.metrics());
        self.earlier_schema_versions += live.schema_version() + 1;
    }
}

impl Life {
    /// Every node does this, because the one that retired a log may not live to.
    fn delete_retired_logs(&mut self, now: Moment, in_use: BTreeSet<Incarnation>) {
        if let Some(before) = &self.logs {
            for &log in before.difference(&in_use) {
                self.storage.handle_command(now, StorageCommand::DeleteLog { log });
            }
        } else {
            // All the nodes that saw a log retired may have died before they had deleted it.
            let mut retired = RangeSet::default();
            retired.insert_range(0..self.member.0.into());
            for log in in_use.iter().map(|log| u64::from(log.0)) {
                retired.remove_range(log..log + 1);
            }
            if !planted!(retired_log_leaks) {
                self.storage.delete_logs(&retired);
            }
        }
        self.logs = Some(in_use);
    }
}
