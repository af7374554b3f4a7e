//! A node's frames for other nodes and for its logs, sorted by link so that each link gets one write.
//!
//! A write costs several times what a message does. So while cores are short, the threads of a node
//! *gather*: one that ends a round soon after the last write leaves its messages for the next.
//!
//! Among many stores the shards share their links for pages too, and the writes to each are spaced out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::control::View;
use tidepool_base::{Incarnation, Moment};
use tidepool_membership::PeerReport;
use tidepool_node::{Frame, Switch};

use super::ports::{Outlets, Port, Route};
use super::relay::{self, Choice};
use crate::Relaying;

/// A frame of this size is worth a write of its own. It may have an image that a split waits for.
const LARGE_FRAME_BYTES: usize = 2 << 10;

pub(super) struct Outbox {
    switch: Arc<Switch>,
    /// Held while frames are sorted, which keeps them in order, but not while they are written.
    state: Mutex<State>,
    has_store_frames: AtomicBool,
    /// Whether a queue for a hot row waits for one of those.
    is_log_hurried: AtomicBool,
    last_write_nanos: AtomicU64,
    /// Held by a thread that rests until the next write is due, so that the others may sleep.
    pub timekeeper: Mutex<()>,
    writes: AtomicU64,
    reaches_few_nodes: AtomicBool,
}

struct State {
    outlets: Outlets,
    choice: Choice,
    /// The route to the relay, while the node uses it.
    relay: Option<Route>,
    counters: Counters,
    spacing: Spacing,
}

#[derive(Default)]
struct Spacing {
    /// When each route was last written to, or next will be.
    turns: FxHashMap<Route, Moment>,
    awaited: BTreeSet<(Moment, Route)>,
}

#[derive(Clone, Default)]
pub(super) struct Counters {
    pub writes: u64,
    pub peer_bytes: u64,
    pub peer_frames: u64,
    pub relayed_frames: u64,
    /// To each node that is still a member.
    pub sent_bytes: FxHashMap<Incarnation, u64>,
}

impl Outbox {
    pub fn new(switch: Arc<Switch>, relaying: Relaying) -> Outbox {
        let state = State {
            outlets: Outlets::default(),
            choice: Choice::new(relaying),
            relay: None,
            counters: Counters::default(),
            spacing: Spacing::default(),
        };
        Outbox {
            switch,
            state: Mutex::new(state),
            has_store_frames: AtomicBool::new(false),
            is_log_hurried: AtomicBool::new(false),
            last_write_nanos: AtomicU64::new(0),
            timekeeper: Mutex::new(()),
            writes: AtomicU64::new(0),
            reaches_few_nodes: AtomicBool::new(true),
        }
    }

    pub fn counters(&self) -> Counters {
        Counters { writes: self.writes.load(Relaxed), ..self.state.lock().counters.clone() }
    }

    /// The route's port, which now lasts until [`Outbox::follow_membership`] lets it go.
    pub fn port(&self, route: Route) -> Arc<Port> {
        self.state.lock().outlets.port(route).clone()
    }

    pub fn existing_port(&self, route: Route) -> Option<Arc<Port>> {
        self.state.lock().outlets.existing_port(route)
    }

    /// What the switch knows of each peer, and what its link does.
    pub fn peer_reports(&self) -> Vec<PeerReport> {
        let mut reports = self.switch.peer_reports();
        let ports = self.state.lock().outlets.ports_for_peers_and_logs();
        let losses = Vec::from_iter(ports.iter().map(|(route, it)| (*route, it.loss_per_mille())));
        reports.iter_mut().for_each(|it| it.loss_per_mille = relay::loss_towards(it.peer, &losses));
        reports
    }

    /// Closes the links that the node no longer has a use for.
    pub fn follow_membership(&self) {
        let State { outlets, relay, counters, spacing, .. } = &mut *self.state.lock();
        let (me, view) = self.switch.membership().unzip();
        let view: Arc<View> = view.unwrap_or_default();
        let to_relay = me.and_then(|me| relay::route(me, &view));
        let latest = self.switch.latest_incarnation();
        outlets.retain(|route| match route {
            Route::Peer { local, remote } => Some(local) == me && !view.has_lost(remote),
            Route::Logs { local, .. } | Route::SharedPages { local, .. } => Some(local) == latest,
            _ => Some(route) == to_relay,
        });
        spacing.turns.retain(|&route, _| outlets.existing_port(route).is_some());
        relay.take_if(|route| Some(*route) != to_relay);
        counters.sent_bytes.retain(|&node, _| view.member_with(node).is_some());
    }

    pub fn note_crowd(&self, is_crowded: bool) {
        self.state.lock().choice.note_crowd(is_crowded);
    }

    /// Takes the relay if it is open and worth taking, and otherwise leaves it.
    pub fn choose_relay(&self) {
        let State { outlets, relay, choice, .. } = &mut *self.state.lock();
        let membership = choice.is_relay().then(|| self.switch.membership()).flatten();
        let route = membership.and_then(|(me, view)| relay::route(me, &view));
        *relay = route.filter(|&route| outlets.port(route).is_open());
    }

    /// Whether sending twice in a round would cost few writes.
    pub fn reaches_few_nodes(&self) -> bool {
        self.reaches_few_nodes.load(Relaxed)
    }

    /// Keeps a shard's frames, so that they share a write, and a sync, with its siblings'.
    pub fn hold_for_logs(
        &self,
        frames: impl IntoIterator<Item = (Route, Incarnation, Bytes)>,
        is_hurried: bool,
    ) {
        let outlets = &mut self.state.lock().outlets;
        frames
            .into_iter()
            .for_each(|(route, shard, frame)| outlets.hold(route, (Some(shard), frame)));
        self.has_store_frames.store(true, SeqCst);
        self.is_log_hurried.fetch_or(is_hurried, SeqCst);
    }

    /// The same for pages, whose writes to one store are at least `gap` apart.
    pub fn hold_for_pages(
        &self,
        frames: impl IntoIterator<Item = (Route, Incarnation, Bytes)>,
        now: Moment,
        gap: Duration,
    ) {
        let State { outlets, spacing, .. } = &mut *self.state.lock();
        for (route, shard, frame) in frames {
            let turn = spacing.turns.entry(route).or_default();
            if frame.len() >= LARGE_FRAME_BYTES {
                spacing.awaited.insert((now, route));
            } else if !spacing.awaited.contains(&(*turn, route)) {
                *turn = now.max(*turn + gap);
                spacing.awaited.insert((*turn, route));
            }
            outlets.port(route).hold((Some(shard), frame));
        }
        while let Some(&(_, route)) = spacing.awaited.first().filter(|(turn, _)| *turn <= now) {
            spacing.awaited.pop_first();
            outlets.note_unsent(route);
            self.has_store_frames.store(true, SeqCst);
        }
    }

    /// Lets the frames for pages go whose turn has come.
    pub fn release_pages(&self, now: Moment) {
        self.hold_for_pages([], now, Duration::ZERO);
    }

    fn has_output(&self) -> bool {
        self.has_store_frames.load(SeqCst) || self.switch.wants_to_transmit()
    }

    /// When what is waiting must be written, if writes are to be `interval` apart.
    pub fn due(&self, interval: Duration) -> Option<Moment> {
        self.has_output().then(|| {
            match self.switch.is_hurried() || self.is_log_hurried.load(SeqCst) {
                true => Moment::ZERO,
                false => self.last_write() + interval,
            }
        })
    }

    fn last_write(&self) -> Moment {
        Moment::from_nanos(self.last_write_nanos.load(Relaxed))
    }

    /// Sends all that the shards have handed over.
    pub fn write(&self, now: Moment) {
        if !self.has_output() {
            return;
        }
        self.last_write_nanos.store(now.as_nanos(), Relaxed);
        let unsent = self.sort(now);
        self.writes.fetch_add(unsent.iter().map(|port| port.write()).sum(), Relaxed);
    }

    fn sort(&self, now: Moment) -> SmallVec<[Arc<Port>; 32]> {
        let State { outlets, choice, relay, counters, .. } = &mut *self.state.lock();
        self.has_store_frames.store(false, SeqCst);
        self.is_log_hurried.store(false, SeqCst);
        let (mut addressees, mut last) = (0, None);
        self.switch.transmit(now, |frame| {
            // The frames for one node come together.
            addressees += usize::from(frame.has_messages() && last.replace(frame.to) != last);
            let Frame { from: local, to: remote, bytes, may_relay, is_hurried } = frame;
            let relay = relay.filter(|_| may_relay);
            *counters.sent_bytes.entry(remote).or_default() += bytes.len() as u64;
            counters.peer_bytes += bytes.len() as u64;
            counters.peer_frames += 1;
            counters.relayed_frames += u64::from(relay.is_some());
            outlets.hold(relay.unwrap_or(Route::Peer { local, remote }), (None, bytes));
            if is_hurried {
                outlets.put_first(Route::Peer { local, remote });
            }
        });
        choice.note_write(addressees);
        self.reaches_few_nodes.store(choice.reaches_few_nodes(), Relaxed);
        outlets.take_unsent().collect()
    }
}
