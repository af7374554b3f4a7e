//! Where each route's frames go: into its link, if it has one.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::Incarnation;
use tidepool_host::Route;
use tidepool_net::Sender;

/// How many frames wait for a route's first link. Their senders would notice the loss and send
/// them again, but a joining node would then keep the whole cluster waiting.
const MAX_HELD_FRAMES: usize = 16;
/// Beyond this, frames are dropped. Senders have windows far below it, so it takes resends to a
/// peer that has stopped reading.
const MAX_UNSENT_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Ports {
    ports: FxHashMap<Route, Port>,
    unflushed: Vec<Sender>,
    last_queued: Option<Route>,
    pub writes: u64,
}

#[derive(Default)]
struct Port {
    /// The newest link, which may have closed since.
    sender: Option<Sender>,
    held: Vec<Bytes>,
    sent_bytes: u64,
}

impl Ports {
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
    }

    pub fn queue(&mut self, route: Route, frame: Bytes) {
        let port = self.ports.entry(route).or_default();
        port.sent_bytes += frame.len() as u64;
        match &port.sender {
            Some(sender) if sender.unsent_bytes() < MAX_UNSENT_BYTES => {
                sender.queue(&frame);
                if self.last_queued.replace(route) != Some(route) {
                    self.unflushed.push(sender.clone());
                }
            }
            None if port.held.len() < MAX_HELD_FRAMES => port.held.push(frame),
            _ => {}
        }
    }

    pub fn take_unflushed(&mut self) -> Vec<Sender> {
        self.last_queued = None;
        self.writes += self.unflushed.len() as u64;
        let next = Vec::with_capacity(self.unflushed.len());
        std::mem::replace(&mut self.unflushed, next)
    }

    pub fn sent_bytes(&self) -> Vec<(Incarnation, u64)> {
        let to_peer = |(route, port): (&Route, &Port)| match route {
            Route::Peer { remote, .. } => Some((*remote, port.sent_bytes)),
            _ => None,
        };
        let mut sent: Vec<_> = self.ports.iter().filter_map(to_peer).collect();
        sent.sort();
        sent
    }
}
