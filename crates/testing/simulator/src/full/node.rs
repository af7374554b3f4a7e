//! A node's process on the full stack: the shipped supervisor and shards, with packets in place of
//! sockets. Now and then a shard falls behind the others, and what they have handed to the switch gathers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use tidepool_base::{Incarnation, Moment, StoreId, Timestamp, TransactionId, TreeId};
use tidepool_membership::Death;
use tidepool_node::{
    Frame, Identity, LiveShard, Notice, Observations, Posted, Shard, ShardConfig, StorageRoute,
    Supervisor, Switch, Traffic, ends_of,
};
use tidepool_txn::{Arrivals, Cost, EngineError, Reply, Request, SchemaVersion, TableLock};

use crate::network::{Packet, Place};
use crate::program::{ANY_THREAD, Output, Program};
use crate::random::Random;
use crate::shape::Shape;
use crate::world::Input;

pub struct FullNode {
    supervisor: Supervisor,
    switch: Arc<Switch>,
    threads: Vec<Thread>,
    /// Every number that this node has had, oldest first.
    incarnations: Vec<Incarnation>,
    relays: bool,
    relay: Option<Incarnation>,
    random: Random,
    outputs: VecDeque<Output>,
    /// They follow what the shards have for the checkers.
    frames: VecDeque<Output>,
}

struct Thread {
    shard: Shard,
    notices: VecDeque<Notice>,
    /// For so many more ticks it answers its clients, but takes no mail and makes no round.
    ticks_behind: usize,
}

impl Thread {
    fn has_work(&self) -> bool {
        self.ticks_behind == 0 && (!self.notices.is_empty() || self.shard.wants_flush())
    }

    fn take_notices(&mut self, now: Moment) {
        self.notices.drain(..).for_each(|notice| self.shard.handle_notice(now, notice));
    }
}

impl FullNode {
    pub fn new(shape: &Shape, process: usize, seed: u64) -> FullNode {
        let mut random = Random::new(seed);
        let shards = random.between(1..=shape.most_threads) as u16;
        let name = Place::Node(process).to_string();
        let config = ShardConfig { node: shape.node.clone(), storage: shape.quorum };
        let switch = Arc::new(Switch::new(shards.into()));
        let thread = |index| {
            let mut shard =
                Shard::new(config.clone(), index, switch.clone(), Box::new(shape.pushdown()));
            shard.record_traffic();
            Thread { shard, notices: VecDeque::new(), ticks_behind: 0 }
        };
        let identity = Identity { name, shards, ..Identity::default() };
        FullNode {
            supervisor: Supervisor::new(identity, super::consensus::FIRST_VOTERS, seed),
            threads: (0..shards).map(thread).collect(),
            switch,
            incarnations: Vec::new(),
            relays: shape.relays,
            relay: None,
            random,
            outputs: VecDeque::new(),
            frames: VecDeque::new(),
        }
    }

    /// The thread whose shard has, or once had, this number.
    fn thread_of(&mut self, shard: Incarnation) -> Option<&mut Thread> {
        let node = self.incarnations.iter().rfind(|&&node| node <= shard)?;
        self.threads.get_mut((shard.0 - node.0) as usize)
    }

    fn shard_of(&mut self, transaction: TransactionId) -> &mut Shard {
        &mut self.thread_of(transaction.node).expect("it began here").shard
    }

    fn shard_on(&mut self, thread: usize) -> &mut Shard {
        let index =
            if thread == ANY_THREAD { self.random.below(self.threads.len()) } else { thread };
        &mut self.threads[index].shard
    }

    fn handle_packet(&mut self, now: Moment, from: Place, packet: Packet) {
        let (Place::Node(number) | Place::Store(number)) = from;
        let store = StoreId(number as u16);
        let me = self.supervisor.incarnation();
        match packet {
            Packet::Peer { from, to, frame } if Some(to) == me => {
                self.distribute(now, from, to, frame)
            }
            Packet::Storage { node: caller, lane, frame } => {
                if let Some(Thread { shard, .. }) = self.thread_of(caller) {
                    shard.handle_storage_frame(now, StorageRoute { caller, store, lane }, &frame);
                }
            }
            Packet::Lease(frame) => self.supervisor.handle_frame(now, store, &frame),
            Packet::Probe(probe) if probe.member.is_none() || probe.member == me => {
                self.outputs.push_back(Output::Send(from, Packet::Reached(probe)));
            }
            Packet::Reached(probe) => self.supervisor.handle_reached(now, probe),
            _ => {}
        }
    }

    /// Only the frame's own header tells whether it is for this node, or is to be relayed.
    fn distribute(&mut self, now: Moment, from: Incarnation, me: Incarnation, frame: Bytes) {
        let (sender, addressee) = ends_of(&frame).expect("every frame has a header");
        if [addressee, sender].contains(&me) {
            return self.switch.receive(now, &frame, &mut Posted::default());
        }
        let view = &self.supervisor.cluster().view;
        let to = view.member_with(addressee).map_or(from, |member| member.incarnation);
        self.outputs.push_back(Output::ToPeer { from: me, to, frame });
    }

    fn tick(&mut self, now: Moment) {
        // Each node turns to the relay and away from it every few ticks.
        if self.relays && self.random.percent(10) {
            let via = self.supervisor.cluster().view.staying_shards().next();
            let is_used = self.random.percent(70) && via != self.supervisor.incarnation();
            self.relay = via.filter(|_| is_used);
        }
        let peers = self.switch.peer_reports();
        self.supervisor.handle_observations(Observations { peers, ..Observations::default() });
        self.supervisor.handle_tick(now);
        let has_siblings = self.threads.len() > 1;
        for thread in &mut self.threads {
            if thread.ticks_behind > 0 {
                thread.ticks_behind -= 1;
            } else if has_siblings && self.random.percent(1) {
                thread.ticks_behind = self.random.between(1..=6);
            } else {
                thread.take_notices(now);
                thread.shard.handle_tick(now);
            }
        }
        self.transmit(now);
    }

    /// One thread makes a round, so the order among them varies.
    fn flush(&mut self, now: Moment) {
        let mut ready: Vec<_> = self.threads.iter_mut().filter(|it| it.has_work()).collect();
        if !ready.is_empty() {
            let thread = ready.swap_remove(self.random.below(ready.len()));
            thread.take_notices(now);
            thread.shard.flush(now);
        }
        if !self.threads.iter().any(Thread::has_work) || self.random.percent(60) {
            self.transmit(now);
        }
    }

    fn transmit(&mut self, now: Moment) {
        self.switch.transmit(now, |Frame { from, to, bytes: frame, may_relay, .. }| {
            let to = self.relay.filter(|_| may_relay).unwrap_or(to);
            self.frames.push_back(Output::ToPeer { from, to, frame });
        });
    }

    fn pass_reports_and_notices(&mut self, now: Moment) {
        let threads = self.threads.iter_mut().enumerate();
        for (index, thread) in threads.filter(|(_, thread)| thread.ticks_behind == 0) {
            while let Some(report) = thread.shard.poll_report() {
                self.supervisor.handle_report(now, index, report);
            }
        }
        while let Some(notice) = self.supervisor.poll_notice() {
            if let Notice::Joined(incarnation) = notice {
                self.incarnations.push(incarnation);
            }
            self.threads.iter_mut().for_each(|thread| thread.notices.push_back(notice.clone()));
        }
    }

    fn poll_shard(&mut self, index: usize) -> Option<Output> {
        let shard = &mut self.threads[index].shard;
        if let Some(traffic) = shard.poll_traffic() {
            return Some(match traffic {
                Traffic::Command(node, command) => Output::Command(node, command),
                Traffic::Event(node, event) => Output::Event(node, event),
            });
        }
        let Some((StorageRoute { caller: node, store, lane }, frame)) = shard.poll_storage_frame()
        else {
            let ready = shard.poll_ready().map(Output::Ready);
            return ready.or_else(|| shard.poll_confirmed().map(Output::Wake));
        };
        Some(Output::Send(Place::Store(store.0.into()), Packet::Storage { node, lane, frame }))
    }

    fn poll_supervisor(&mut self) -> Option<Output> {
        if let Some((store, frame)) = self.supervisor.poll_frame() {
            return Some(Output::Send(Place::Store(store.0.into()), Packet::Lease(frame)));
        }
        let probe = self.supervisor.poll_probe()?;
        let place = Place::Node(crate::program::process_named(&probe.name));
        Some(Output::Send(place, Packet::Probe(probe)))
    }
}

impl Program for FullNode {
    fn handle(&mut self, now: Moment, input: Input) {
        match input {
            Input::Tick => self.tick(now),
            Input::Flush => self.flush(now),
            Input::Leave => self.supervisor.start_leaving(),
            Input::Surrender => {
                self.threads.iter_mut().for_each(|it| it.ticks_behind = self.random.between(0..=6));
                self.supervisor.surrender(now);
            }
            Input::PageLost(page) => {
                let shards = self.threads.iter_mut().filter_map(|it| it.shard.live_mut());
                shards.for_each(|shard| shard.note_lost_pages([page].into_iter()));
            }
            Input::Packet(from, packet) => self.handle_packet(now, from, packet),
            Input::Answer(..) => unreachable!("only the ideal stack answers so"),
        }
        self.pass_reports_and_notices(now);
    }

    fn wants_flush(&self) -> bool {
        self.threads.iter().any(Thread::has_work) || self.switch.wants_to_transmit()
    }

    fn poll_output(&mut self) -> Option<Output> {
        (self.outputs.pop_front())
            .or_else(|| (0..self.threads.len()).find_map(|index| self.poll_shard(index)))
            .or_else(|| self.frames.pop_front())
            .or_else(|| self.poll_supervisor())
    }

    fn death(&self) -> Option<Death> {
        self.supervisor.death()
    }

    fn has_left(&self) -> bool {
        self.supervisor.has_left()
    }

    fn first_shard(&mut self) -> Option<&mut LiveShard> {
        self.threads[0].shard.live_mut()
    }

    fn shards(&self) -> Vec<&LiveShard> {
        self.threads.iter().filter_map(|thread| thread.shard.live()).collect()
    }

    fn waiting_for(&mut self, now: Moment) -> Option<String> {
        let shards = self.threads.iter_mut().map(|thread| &mut thread.shard);
        let is_closed = |shard: &mut Shard| {
            shard.live_mut().is_none_or(|node| node.status(now).waiting_for.is_some())
        };
        let shard = shards.filter_map(|shard| is_closed(shard).then_some(shard)).next()?;
        Some(self.supervisor.obstacle(now).or_else(|| shard.obstacle(now)).unwrap_or_default())
    }

    fn thread_count(&self) -> usize {
        self.threads.len()
    }

    fn vouch(
        &mut self,
        thread: usize,
        now: Moment,
        id: Option<TransactionId>,
    ) -> Result<(), EngineError> {
        self.shard_on(thread).vouch(now, id)
    }

    fn poll_confirmation(
        &mut self,
        thread: usize,
        now: Moment,
        arrivals: Arrivals,
        waker: &Waker,
    ) -> Poll<Result<(), EngineError>> {
        self.shard_on(thread).poll_confirmation(now, arrivals, waker)
    }

    fn schema_holds(&mut self, thread: usize, premise: &tidepool_txn::SchemaPremise) -> bool {
        self.shard_on(thread).schema_holds(premise)
    }

    fn schema_version(&mut self, thread: usize) -> SchemaVersion {
        self.shard_on(thread).schema_version()
    }

    fn is_crowded(&mut self, thread: usize, row: &tidepool_txn::RowKey) -> bool {
        self.shard_on(thread).is_crowded(row)
    }

    fn cost(&mut self, thread: usize, id: TransactionId) -> Cost {
        self.shard_on(thread).cost(id)
    }

    fn refused_rows(&mut self, thread: usize, id: TransactionId) -> Vec<tidepool_txn::RowKey> {
        self.shard_on(thread).refused_rows(id)
    }

    fn whole_shard(&mut self, thread: usize) -> Option<&mut Shard> {
        Some(self.shard_on(thread))
    }

    fn has_lost(&mut self, thread: usize, other: Incarnation) -> bool {
        self.shard_on(thread).view().has_left(other)
    }

    fn begin(&mut self, thread: usize, now: Moment) -> Result<TransactionId, EngineError> {
        self.shard_on(thread).begin(now)
    }

    fn submit(&mut self, now: Moment, id: TransactionId, request: Request) {
        self.shard_of(id).submit(now, id, request);
    }

    fn take_reply(&mut self, now: Moment, id: TransactionId) -> Option<Result<Reply, EngineError>> {
        self.shard_of(id).take_reply(now, id)
    }

    fn cancel(&mut self, now: Moment, id: TransactionId) {
        self.shard_of(id).cancel(now, id);
    }

    fn end(&mut self, now: Moment, id: TransactionId) {
        self.shard_of(id).end(now, id);
    }

    fn try_enter(&mut self, id: TransactionId, table_lock: TableLock) -> Option<SchemaVersion> {
        self.shard_of(id).try_enter(id, table_lock)
    }

    fn release_snapshot(&mut self, id: TransactionId, snapshot: Timestamp) {
        self.shard_of(id).release_snapshot(id, snapshot);
    }

    fn new_tree(&mut self, thread: usize) -> Result<TreeId, EngineError> {
        self.shard_on(thread).new_tree()
    }

    fn drop_tree(&mut self, thread: usize, tree: TreeId) {
        self.shard_on(thread).drop_tree(tree);
    }
}
