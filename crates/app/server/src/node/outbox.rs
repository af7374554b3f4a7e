//! A round's frames, sorted by link so that each link gets one write.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::Incarnation;
use tidepool_node::{Destination, Shard};

use super::relay::Choice;
use super::switch::{Port, Posted, Route, Switch};
use crate::Relaying;

pub(super) struct Outbox {
    switch: Arc<Switch>,
    outlets: FxHashMap<Route, Outlet>,
    unsent: Vec<Route>,
    pub choice: Choice,
    /// The route to the relay, while this thread uses it.
    relay: Option<Route>,
    /// The nodes that this round has frames for.
    addressees: Vec<Incarnation>,
    /// To each node that is still a member.
    pub sent_bytes: FxHashMap<Incarnation, u64>,
    pub counters: Counters,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Counters {
    pub writes: u64,
    pub peer_bytes: u64,
    pub peer_frames: u64,
    pub relayed_frames: u64,
    pub sibling_frames: u64,
    pub borrowed_rounds: u64,
}

struct Outlet {
    port: Arc<Port>,
    frames: Vec<Bytes>,
}

impl Outbox {
    pub fn new(switch: Arc<Switch>, relaying: Relaying) -> Outbox {
        Outbox {
            switch,
            outlets: FxHashMap::default(),
            unsent: Vec::new(),
            choice: Choice::new(relaying),
            relay: None,
            addressees: Vec::new(),
            sent_bytes: FxHashMap::default(),
            counters: Counters::default(),
        }
    }

    /// The route's port, which now lasts until [`Outbox::retain`] lets it go.
    pub fn port(&mut self, route: Route) -> &Arc<Port> {
        &self.outlet(route).port
    }

    /// A link is closed when the last thread has let its port go.
    pub fn retain(&mut self, is_wanted: impl Fn(Route) -> bool) {
        self.outlets.retain(|&route, _| is_wanted(route));
        self.relay.take_if(|route| !is_wanted(*route));
    }

    /// Takes the relay if it is open and worth taking, and otherwise leaves it.
    pub fn choose_relay(&mut self, relay: Option<Route>) {
        self.relay = relay.filter(|&route| self.choice.is_relay() && self.port(route).is_open());
    }

    /// Posts the frames for siblings, and keeps the others.
    pub fn sort_frames_of(&mut self, shard: &mut Shard) -> Posted {
        let mut posted = Posted::default();
        while let Some((destination, frame)) = shard.poll_frame() {
            let route = match (destination, shard.member()) {
                (Destination::Sibling(index), _) => {
                    self.counters.sibling_frames += 1;
                    self.switch.post(index, &frame, &mut posted);
                    continue;
                }
                (Destination::Storage(route), _) => Route::Storage(route),
                (Destination::Node { node, may_relay }, Some(local)) => {
                    let relay = self.relay.filter(|_| may_relay);
                    self.count(node, &frame, relay.is_some());
                    relay.unwrap_or(Route::Peer { local, remote: node })
                }
                (Destination::Node { .. }, None) => continue,
            };
            let frames = &mut self.outlet(route).frames;
            frames.push(frame);
            if frames.len() == 1 {
                self.unsent.push(route);
            }
        }
        posted
    }

    /// Sends what [`Outbox::sort_frames_of`] has kept for links.
    pub fn write(&mut self) {
        self.choice.note_round(self.addressees.drain(..).count());
        for route in self.unsent.drain(..) {
            let Outlet { port, frames } = self.outlets.get_mut(&route).expect("it has frames");
            self.counters.writes += port.send(frames);
        }
    }

    fn outlet(&mut self, route: Route) -> &mut Outlet {
        let open = || Outlet { port: self.switch.port(route), frames: Vec::new() };
        self.outlets.entry(route).or_insert_with(open)
    }

    fn count(&mut self, node: Incarnation, frame: &[u8], is_relayed: bool) {
        *self.sent_bytes.entry(node).or_default() += frame.len() as u64;
        self.counters.peer_bytes += frame.len() as u64;
        self.counters.peer_frames += 1;
        self.counters.relayed_frames += u64::from(is_relayed);
        // A shard's frames come in the order of their addressees.
        if tidepool_node::has_messages(frame) && self.addressees.last() != Some(&node) {
            self.addressees.push(node);
        }
    }
}
