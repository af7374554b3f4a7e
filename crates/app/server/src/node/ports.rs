//! Where frames go: each route has a port, which outlasts its links.
//!
//! Two nodes have one link, however many threads they have, and so has a node for its logs on a store.
//! Any thread writes to it, and one reads it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tidepool_base::{Incarnation, StoreId};
use tidepool_net::Sender;
use tidepool_node::StorageRoute;

/// How much may wait for a route's first link. The senders would notice a loss and send it again,
/// but a joining node would then keep the whole cluster waiting.
const MAX_HELD_BYTES: usize = 8 << 20;
/// Beyond this, frames are dropped. Senders have windows, so it takes resends to a peer that has
/// stopped reading.
const MAX_UNSENT_BYTES: usize = 64 << 20;

/// A thread has its own clients to get back to.
const MAX_WRITES_IN_A_ROW: u64 = 4;

/// The two ends of one link after another. `local` is the incarnation of this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Route {
    Peer {
        local: Incarnation,
        remote: Incarnation,
    },
    /// For frames to and from any node, which the node `via` passes on.
    Relay {
        local: Incarnation,
        via: Incarnation,
    },
    /// For the logs of all this node's shards.
    Logs {
        local: Incarnation,
        store: StoreId,
    },
    /// For all their pages, among many stores.
    SharedPages {
        local: Incarnation,
        store: StoreId,
    },
    /// For one shard's pages.
    Pages(StorageRoute),
}

/// The ports of a node, or of one of its shards.
#[derive(Default)]
pub(super) struct Outlets {
    /// Each with whether it is among `unsent`.
    known: FxHashMap<Route, (Arc<Port>, bool)>,
    unsent: Vec<Route>,
}

/// With its shard, on a route to a store that shards share.
type Frame = (Option<Incarnation>, Bytes);

/// Where a route's frames go: into its link, if it has one.
#[derive(Default)]
pub(super) struct Port(Mutex<PortState>);

#[derive(Default)]
struct PortState {
    /// The newest link, which may have closed since.
    sender: Option<Sender>,
    /// Frames that wait for the first link, or for the next write.
    waiting: Vec<Frame>,
    /// Kept for its memory.
    written: Vec<Frame>,
    held_bytes: usize,
    is_writing: bool,
}

impl Outlets {
    /// The route's port, which now lasts until [`Outlets::retain`] lets it go.
    pub fn port(&mut self, route: Route) -> &Arc<Port> {
        &self.entry(route).0
    }

    pub fn existing_port(&self, route: Route) -> Option<Arc<Port>> {
        self.known.get(&route).map(|(port, _)| port.clone())
    }

    pub fn ports_for_peers_and_logs(&self) -> Vec<(Route, Arc<Port>)> {
        let wanted = self.known.iter().filter(|it| !matches!(it.0, Route::SharedPages { .. }));
        wanted.map(|(route, (port, _))| (*route, port.clone())).collect()
    }

    /// A link is closed when its port has been let go.
    pub fn retain(&mut self, is_wanted: impl Fn(Route) -> bool) {
        self.known.retain(|&route, _| is_wanted(route));
    }

    /// Keeps the frame for its port's next write.
    pub fn hold(&mut self, route: Route, frame: Frame) {
        let (port, is_unsent) = self.entry(route);
        port.hold(frame);
        if !std::mem::replace(is_unsent, true) {
            self.unsent.push(route);
        }
    }

    /// For frames that were given to the port itself.
    pub fn note_unsent(&mut self, route: Route) {
        if self.known.get_mut(&route).is_some_and(|(_, it)| !std::mem::replace(it, true)) {
            self.unsent.push(route);
        }
    }

    /// Has the route's port written before all but those for logs. Each write that wakes its reader takes about 20 µs.
    pub fn put_first(&mut self, route: Route) {
        let logs = self.unsent.iter().take_while(|it| matches!(it, Route::Logs { .. })).count();
        if let Some(place) = self.unsent[logs..].iter().rposition(|it| *it == route) {
            self.unsent[logs..][..=place].rotate_right(1);
        }
    }

    /// The ports that have been given frames, for the caller to write to.
    pub fn take_unsent(&mut self) -> impl Iterator<Item = Arc<Port>> {
        self.unsent.drain(..).filter_map(|route| {
            let (port, is_unsent) = self.known.get_mut(&route)?;
            *is_unsent = false;
            Some(port.clone())
        })
    }

    fn entry(&mut self, route: Route) -> &mut (Arc<Port>, bool) {
        self.known.entry(route).or_default()
    }
}

impl Port {
    pub fn attach(&self, sender: Sender) {
        let mut port = self.0.lock();
        sender.send_all_within(MAX_UNSENT_BYTES, port.waiting.drain(..));
        if let Some(old) = port.sender.replace(sender) {
            old.close();
        }
    }

    pub fn loss_per_mille(&self) -> u16 {
        self.0.lock().sender.as_ref().map_or(0, Sender::loss_per_mille)
    }

    pub fn is_moving_bulk(&self) -> bool {
        let sender = self.0.lock().sender.clone();
        sender.is_some_and(|sender| sender.is_moving_bulk())
    }

    pub fn is_open(&self) -> bool {
        self.0.lock().sender.as_ref().is_some_and(|sender| !sender.is_closed())
    }

    pub fn hold(&self, frame: Frame) {
        let mut port = self.0.lock();
        if port.sender.is_none() {
            port.held_bytes += frame.1.len();
        }
        if port.sender.is_some() || port.held_bytes <= MAX_HELD_BYTES {
            port.waiting.push(frame);
        }
    }

    /// Sends its frames with one write. If another thread is in the middle of one, it leaves them
    /// for that thread's next. So no thread waits for another's system call, and the busier the link,
    /// the more threads share a write. Returns how many writes it made.
    pub fn write(&self) -> u64 {
        let mut port = self.0.lock();
        let Some(sender) = port.sender.clone().filter(|_| !port.is_writing) else { return 0 };
        let (mut frames, mut writes) = (std::mem::take(&mut port.written), 0);
        port.is_writing = true;
        while !port.waiting.is_empty() {
            std::mem::swap(&mut frames, &mut port.waiting);
            let mut write = || sender.send_all_within(MAX_UNSENT_BYTES, frames.drain(..));
            writes += 1;
            // The last keeps the port locked, so that the next thread to come takes over.
            match writes < MAX_WRITES_IN_A_ROW {
                true => MutexGuard::unlocked(&mut port, write),
                false => write(),
            }
        }
        (port.written, port.is_writing) = (frames, false);
        writes
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.0.get_mut().sender.iter().for_each(Sender::close);
    }
}
