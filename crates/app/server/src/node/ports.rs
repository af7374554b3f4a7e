//! Where each route's frames go: into its link, if it has one.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::Incarnation;
use tidepool_net::Sender;
use tidepool_node::Route;
use tidepool_node::{Node, ends_of};

use super::relay::Choice;
use crate::Relaying;

/// How many frames wait for a route's first link. Their senders would notice the loss and send
/// them again, but a joining node would then keep the whole cluster waiting.
const MAX_HELD_FRAMES: usize = 16;
/// Beyond this, frames are dropped. Senders have windows far below it, so it takes resends to a
/// peer that has stopped reading.
const MAX_UNSENT_BYTES: usize = 16 << 20;

pub(super) struct Ports {
    ports: FxHashMap<Route, Port>,
    unflushed: Vec<Route>,
    unflushed_peer_frames: usize,
    pub choice: Choice,
    sent_bytes: FxHashMap<Incarnation, u64>,
    pub writes: u64,
    pub relayed_frames: u64,
}

#[derive(Default)]
struct Port {
    /// The newest link, which may have closed since.
    sender: Option<Sender>,
    held: Vec<Bytes>,
    is_unflushed: bool,
}

impl Ports {
    pub fn new(relaying: Relaying) -> Ports {
        Ports {
            ports: FxHashMap::default(),
            unflushed: Vec::new(),
            unflushed_peer_frames: 0,
            choice: Choice::new(relaying),
            sent_bytes: FxHashMap::default(),
            writes: 0,
            relayed_frames: 0,
        }
    }

    pub fn attach(&mut self, route: Route, sender: Sender) {
        let port = self.ports.entry(route).or_default();
        std::mem::take(&mut port.held).iter().for_each(|frame| sender.queue(frame));
        sender.flush();
        if let Some(old) = port.sender.replace(sender) {
            old.close();
        }
    }

    /// Closes the links of all other routes.
    pub fn retain(&mut self, is_wanted: impl Fn(Route) -> bool) {
        for (_, port) in self.ports.extract_if(|&route, _| !is_wanted(route)) {
            port.sender.iter().for_each(Sender::close);
        }
        let remote_of = |route: &Route| match *route {
            Route::Peer { remote, .. } => Some(remote),
            _ => None,
        };
        let peers: Vec<_> = self.ports.keys().filter_map(remote_of).collect();
        self.sent_bytes.retain(|peer, _| peers.contains(peer));
    }

    /// Whether the route to a relay is open, and worth taking.
    pub fn prefers(&self, relay: Route) -> bool {
        let sender = self.ports.get(&relay).and_then(|port| port.sender.as_ref());
        self.choice.is_relay() && sender.is_some_and(|sender| !sender.is_closed())
    }

    pub fn queue(&mut self, route: Route, frame: Bytes) {
        if matches!(route, Route::Peer { .. } | Route::Relay { .. })
            && let Some((_, peer)) = ends_of(&frame)
        {
            *self.sent_bytes.entry(peer).or_default() += frame.len() as u64;
            self.relayed_frames += u64::from(matches!(route, Route::Relay { .. }));
            self.unflushed_peer_frames += usize::from(frame.len() > Node::SIGN_OF_LIFE.len());
        }
        let port = self.ports.entry(route).or_default();
        match &port.sender {
            Some(sender) if sender.unsent_bytes() < MAX_UNSENT_BYTES => {
                sender.queue(&frame);
                if !std::mem::replace(&mut port.is_unflushed, true) {
                    self.unflushed.push(route);
                }
            }
            None if port.held.len() < MAX_HELD_FRAMES => port.held.push(frame),
            _ => {}
        }
    }

    pub fn take_unflushed(&mut self) -> Vec<Sender> {
        self.writes += self.unflushed.len() as u64;
        self.choice.note_flush(std::mem::take(&mut self.unflushed_peer_frames));
        let take = |route| {
            let port = self.ports.get_mut(&route)?;
            port.is_unflushed = false;
            port.sender.clone()
        };
        self.unflushed.drain(..).filter_map(take).collect()
    }

    pub fn sent_bytes(&self) -> Vec<(Incarnation, u64)> {
        let mut sent: Vec<_> =
            self.sent_bytes.iter().map(|(&peer, &bytes)| (peer, bytes)).collect();
        sent.sort();
        sent
    }
}
