//! A node's process on the full stack: the shipped host, with packets in place of sockets.

use std::collections::VecDeque;

use bytes::Bytes;
use tidepool_base::control::Member;
use tidepool_base::{Incarnation, Moment, StoreId, Timestamp, TransactionId, TreeId};
use tidepool_node::{Identity, Route, Supervisor, SupervisorConfig, Traffic};
use tidepool_node::{Node, ends_of};
use tidepool_txn::{EngineError, Reply, Request, SchemaVersion, TableLock};

use crate::client::schema::KeyFilter;
use crate::network::{Packet, Place};
use crate::program::{Output, Program};
use crate::random::Random;
use crate::shape::Shape;
use crate::world::Input;

pub struct FullHost {
    host: Supervisor,
    answered_probe: Option<(Place, Incarnation)>,
    relays: bool,
    random: Random,
    /// Frames that it has passed on for others.
    relayed: VecDeque<Output>,
}

impl FullHost {
    pub fn new(shape: &Shape, process: usize, seed: u64) -> FullHost {
        let config = SupervisorConfig {
            identity: Identity { name: Place::Node(process).to_string(), ..Identity::default() },
            node: shape.node.clone(),
            storage: shape.quorum,
        };
        let mut host = Supervisor::new(config, Box::new(|| Box::new(KeyFilter)), seed);
        host.record_traffic();
        let (relays, random) = (shape.relays, Random::new(seed));
        FullHost { host, answered_probe: None, relays, random, relayed: VecDeque::new() }
    }

    fn handle_packet(&mut self, now: Moment, from: Place, packet: Packet) {
        let (Place::Node(number) | Place::Store(number)) = from;
        let store = StoreId(number as u16);
        match packet {
            Packet::Peer { from, to, frame } => self.handle_peer_frame(now, from, to, frame),
            Packet::Storage { node, lane, frame } => {
                self.host.handle_frame(now, Route::Storage { local: node, store, lane }, &frame);
            }
            Packet::Lease(frame) => self.host.handle_frame(now, Route::Control(store), &frame),
            Packet::Probe(member) if self.host.incarnation() == Some(member) => {
                self.answered_probe = Some((from, member));
            }
            Packet::Reached(member) => self.host.handle_reached(now, member),
            Packet::Probe(_) | Packet::BetweenStores { .. } => {}
        }
    }

    /// Only the frame's own header tells whether it is to be relayed, or has been.
    fn handle_peer_frame(&mut self, now: Moment, from: Incarnation, to: Incarnation, frame: Bytes) {
        let (sender, addressee) = ends_of(&frame).expect("every frame has a header");
        if sender != from {
            self.host.handle_frame(now, Route::Relay { local: to, via: from }, &frame);
        } else if addressee == to {
            self.host.handle_frame(now, Route::Peer { local: to, remote: from }, &frame);
        } else if self.host.incarnation() == Some(to) {
            let is_member = |it: &Member| it.incarnation == addressee;
            let next =
                if self.host.view().members.iter().any(is_member) { addressee } else { from };
            self.relayed.push_back(Output::ToPeer { from: to, to: next, frame });
        }
    }

    /// Each node turns to the relay and away from it every few ticks.
    fn choose_relay(&mut self) {
        if self.relays && self.random.percent(10) {
            let via = self.host.relay_of_view().map(|member| member.incarnation);
            let is_used = self.random.percent(70) && via != self.host.incarnation();
            self.host.use_relay(via.filter(|_| is_used));
        }
    }

    fn poll_frame(&mut self) -> Option<Output> {
        let place = |store: StoreId| Place::Store(store.0.into());
        Some(match self.host.poll_frame()? {
            (Route::Peer { local, remote } | Route::Relay { local, via: remote }, frame) => {
                Output::ToPeer { from: local, to: remote, frame }
            }
            (Route::Storage { local, store, lane }, frame) => {
                Output::Send(place(store), Packet::Storage { node: local, lane, frame })
            }
            (Route::Control(store), frame) => Output::Send(place(store), Packet::Lease(frame)),
        })
    }

    fn poll_probe(&mut self) -> Option<Output> {
        if let Some((caller, member)) = self.answered_probe.take() {
            return Some(Output::Send(caller, Packet::Reached(member)));
        }
        let member = self.host.poll_probe()?;
        Some(Output::Send(
            Place::Node(crate::program::process_of(&member)),
            Packet::Probe(member.incarnation),
        ))
    }
}

impl Program for FullHost {
    fn handle(&mut self, now: Moment, input: Input) {
        match input {
            Input::Tick => {
                self.choose_relay();
                self.host.handle_tick(now);
            }
            Input::Flush => self.host.flush(now),
            Input::Leave => self.host.start_leaving(now),
            Input::Packet(from, packet) => self.handle_packet(now, from, packet),
            Input::Answer(..) => unreachable!("only the ideal stack answers so"),
        }
    }

    fn wants_flush(&self) -> bool {
        self.host.wants_flush()
    }

    fn poll_output(&mut self) -> Option<Output> {
        let traffic = self.host.poll_traffic().map(|traffic| match traffic {
            Traffic::Command(node, command) => Output::Command(node, command),
            Traffic::Event(node, event) => Output::Event(node, event),
        });
        traffic
            .or_else(|| self.relayed.pop_front())
            .or_else(|| self.poll_frame())
            .or_else(|| self.poll_probe())
            .or_else(|| self.host.poll_ready().map(Output::Ready))
    }

    fn has_left(&self) -> bool {
        self.host.has_left()
    }

    fn node(&self) -> Option<&Node> {
        self.host.node()
    }

    fn waiting_for(&mut self, now: Moment) -> Option<String> {
        let own = self.host.node_mut().map(|node| node.status(now).waiting_for);
        own.is_none_or(|reason| reason.is_some())
            .then(|| self.host.obstacle(now).unwrap_or_default())
    }

    fn begin(&mut self, now: Moment) -> Result<TransactionId, EngineError> {
        self.host.begin(now)
    }

    fn submit(&mut self, now: Moment, id: TransactionId, request: Request) {
        self.host.submit(now, id, request);
    }

    fn take_reply(&mut self, now: Moment, id: TransactionId) -> Option<Result<Reply, EngineError>> {
        self.host.take_reply(now, id)
    }

    fn cancel(&mut self, now: Moment, id: TransactionId) {
        self.host.cancel(now, id);
    }

    fn end(&mut self, now: Moment, id: TransactionId) {
        self.host.end(now, id);
    }

    fn try_enter(&mut self, id: TransactionId, table_lock: TableLock) -> Option<SchemaVersion> {
        self.host.try_enter(id, table_lock)
    }

    fn release_snapshot(&mut self, id: TransactionId, snapshot: Timestamp) {
        self.host.release_snapshot(id, snapshot);
    }

    fn new_tree(&mut self) -> Result<TreeId, EngineError> {
        self.host.new_tree()
    }

    fn drop_tree(&mut self, tree: TreeId) {
        self.host.drop_tree(tree);
    }
}
