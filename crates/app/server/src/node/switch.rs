//! What a node's threads share in order to reach each other and other nodes.
//!
//! Two nodes have one link, however many threads they have. Any thread writes to it. One thread
//! reads it, and posts each frame to the shard that it is for.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tidepool_base::Incarnation;
use tidepool_net::Sender;
use tidepool_node::{Report, StorageRoute, ends_of, is_routine};
use tokio::sync::mpsc;

use super::mailbox::Mailbox;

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
    Storage(StorageRoute),
}

pub(super) struct Switch {
    pub mailboxes: Box<[Mailbox]>,
    /// To the supervisor, with the index of the shard. Shards report only changes.
    pub reports: mpsc::UnboundedSender<(usize, Report)>,
    /// A port lasts while some thread has a use for it.
    ports: Mutex<BTreeMap<Route, Weak<Port>>>,
}

/// The shards that have been given frames, and are yet to be told. Each comes with whether all
/// those frames are routine.
#[must_use]
#[derive(Default)]
pub(super) struct Posted(pub SmallVec<[(usize, bool); 8]>);

/// Where a route's frames go: into its link, if it has one.
#[derive(Default)]
pub(super) struct Port(Mutex<PortState>);

#[derive(Default)]
struct PortState {
    /// The newest link, which may have closed since.
    sender: Option<Sender>,
    /// Frames that wait for the first link, or for the thread that is writing.
    waiting: Vec<Bytes>,
    held_bytes: usize,
    is_writing: bool,
}

impl Switch {
    pub fn new(shards: usize, reports: mpsc::UnboundedSender<(usize, Report)>) -> Switch {
        let mailboxes = std::iter::repeat_with(Mailbox::default).take(shards).collect();
        Switch { mailboxes, reports, ports: Mutex::default() }
    }

    pub fn port(&self, route: Route) -> Arc<Port> {
        let mut ports = self.ports.lock();
        ports.get(&route).and_then(Weak::upgrade).unwrap_or_else(|| {
            let port = Arc::default();
            ports.retain(|_, port| port.strong_count() > 0);
            ports.insert(route, Arc::downgrade(&port));
            port
        })
    }

    /// The thread that reads the links with another node. Nodes like this one are numbered a
    /// node's shards apart, so their links go to one thread after another.
    pub fn reader_of(&self, node: Incarnation) -> usize {
        let threads = self.mailboxes.len();
        node.0 as usize / threads % threads
    }

    /// The index of a shard, if it belongs to this node while that is `local`.
    pub fn index_of(&self, local: Incarnation, shard: Incarnation) -> Option<usize> {
        let index = shard.0.checked_sub(local.0)? as usize;
        (index < self.mailboxes.len()).then_some(index)
    }

    pub fn post(&self, index: usize, frame: &[u8], posted: &mut Posted) {
        let mailbox = &self.mailboxes[index];
        mailbox.post(frame);
        if !mailbox.is_round_due() {
            match posted.0.iter_mut().find(|(known, _)| *known == index) {
                Some((_, are_routine)) => *are_routine &= is_routine(frame),
                None => posted.0.push((index, is_routine(frame))),
            }
        }
    }

    pub fn wake(&self, posted: Posted) {
        posted.0.into_iter().for_each(|(index, _)| self.mailboxes[index].request_round());
    }

    /// Posts frames that have come by a link. One that a relay has sent back goes to its sender.
    pub fn distribute<'a>(
        &self,
        local: Incarnation,
        frames: impl Iterator<Item = &'a [u8]>,
    ) -> Posted {
        let mut posted = Posted::default();
        for frame in frames {
            let Some((from, to)) = ends_of(frame) else { continue };
            if let Some(index) = self.index_of(local, to).or(self.index_of(local, from)) {
                self.post(index, frame, &mut posted);
            }
        }
        posted
    }
}

impl Port {
    pub fn attach(&self, sender: Sender) {
        let mut port = self.0.lock();
        std::mem::take(&mut port.waiting).iter().for_each(|frame| sender.queue(frame));
        sender.flush();
        if let Some(old) = port.sender.replace(sender) {
            old.close();
        }
    }

    pub fn is_open(&self) -> bool {
        self.0.lock().sender.as_ref().is_some_and(|sender| !sender.is_closed())
    }

    /// Sends the frames with one write. If another thread is in the middle of one, it leaves them
    /// for that thread's next. So no thread waits for another's system call, and the busier the link,
    /// the more threads share a write. Returns how many writes it made.
    pub fn send(&self, frames: &mut Vec<Bytes>) -> u64 {
        let mut port = self.0.lock();
        let Some(sender) = port.sender.clone() else {
            port.held_bytes += frames.iter().map(Bytes::len).sum::<usize>();
            if port.held_bytes <= MAX_HELD_BYTES {
                port.waiting.append(frames);
            }
            frames.clear();
            return 0;
        };
        if std::mem::replace(&mut port.is_writing, true) {
            port.waiting.append(frames);
            return 0;
        }
        for writes in 1..MAX_WRITES_IN_A_ROW {
            MutexGuard::unlocked(&mut port, || {
                sender.send_all_within(MAX_UNSENT_BYTES, frames.drain(..))
            });
            frames.append(&mut port.waiting);
            if frames.is_empty() {
                port.is_writing = false;
                return writes;
            }
        }
        // This one keeps the port locked, so that the next thread to come takes over.
        sender.send_all_within(MAX_UNSENT_BYTES, frames.drain(..));
        port.is_writing = false;
        MAX_WRITES_IN_A_ROW
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.0.get_mut().sender.iter().for_each(Sender::close);
    }
}
