//! A thread that passes on small frames for all nodes.
//!
//! A system call costs many times what the few messages in a frame do, and among 24 nodes a round
//! is 552 writes and as many reads. By way of a relay it is 48 of each. The oldest node runs it.
//! `compute/node/src/transport/channel.rs` says why it needs no trust.
//!
//! It costs a hop, so a node uses it only while that saves it several writes a round, and only on
//! one machine, where a hop is cheap. And only while it is crowded (`pace.rs`): a few clients wait for
//! nothing but hops.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::thread;

use tidepool_base::control::View;
use tidepool_base::{Incarnation, Shortcut};
use tidepool_net::{Link, Party, Sender};
use tidepool_node::ends_of;
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_local;

use super::ports::Route;
use crate::Relaying;

/// How many other nodes an average write must reach for a node to take the relay, and to keep it.
const NODES_TO_START: f64 = 3.0;
const NODES_TO_GO_ON: f64 = 2.0;
/// Below this, a second write in a round costs little.
const FEW_NODES: f64 = 2.5;
/// How much of the average each write makes up.
const WEIGHT: f64 = 1.0 / 256.0;
/// Beyond this, frames for a node that has stopped reading are dropped.
const MAX_UNSENT_BYTES: usize = 1 << 20;

/// Takes the links of those who call the relay to its thread.
pub(super) type Callers = mpsc::Sender<Link>;

/// A node's choice between the relay and its direct links.
pub(super) struct Choice {
    mode: Relaying,
    nodes_per_write: f64,
    is_crowded: bool,
    pays: bool,
}

impl Choice {
    pub fn new(mode: Relaying) -> Choice {
        Choice { mode, nodes_per_write: 0.0, is_crowded: false, pays: false }
    }

    pub fn note_crowd(&mut self, has_crowd: bool) {
        self.is_crowded = has_crowd && self.mode != Relaying::Never && Shortcut::Relay.is_on();
    }

    pub fn note_write(&mut self, addressees: usize) {
        if addressees > 0 {
            self.nodes_per_write += (addressees as f64 - self.nodes_per_write) * WEIGHT;
            let least = if self.pays { NODES_TO_GO_ON } else { NODES_TO_START };
            self.pays = self.is_crowded && self.nodes_per_write > least;
        }
    }

    pub fn reaches_few_nodes(&self) -> bool {
        self.nodes_per_write < FEW_NODES
    }

    pub fn is_relay(&self) -> bool {
        self.mode == Relaying::Always || self.pays
    }
}

#[derive(Default)]
struct Relay {
    outlets: RefCell<BTreeMap<Incarnation, Outlet>>,
    has_input: Notify,
}

struct Outlet {
    sender: Sender,
    /// As of the last flush.
    is_full: bool,
}

/// A node's route to the relay that all are to use, if they use one.
pub(super) fn route(local: Incarnation, view: &View) -> Option<Route> {
    Some(Route::Relay { local, via: view.staying_shards().next()? })
}

/// How many in a thousand of a node's packets for `peer` are lost, given that of each of its links.
///
/// Beside the relay, direct links carry too little to be judged. Losses on the way to the relay concern only
/// the node that runs it, unless this node's logs have them too.
pub(super) fn loss_towards(peer: Incarnation, losses: &[(Route, u16)]) -> u16 {
    let (mut to_peer, mut to_relay, mut to_logs) = (0, 0, 0);
    for &(route, loss) in losses {
        match route {
            Route::Peer { remote, .. } | Route::Relay { via: remote, .. } if remote == peer => {
                to_peer = loss.max(to_peer)
            }
            Route::Relay { .. } => to_relay = loss,
            Route::Logs { .. } => to_logs = loss.max(to_logs),
            _ => {}
        }
    }
    to_peer.max(to_relay.min(to_logs))
}

pub(super) fn start() -> std::io::Result<Callers> {
    let (callers, mut links) = mpsc::channel(128);
    thread::Builder::new().name("relay".to_owned()).spawn(move || {
        crate::cores::leave_share();
        tidepool_store::prefer_short_slices();
        let event_loop =
            Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
        let Ok(event_loop) = event_loop else { return };
        event_loop.block_on(async {
            let relay = Rc::new(Relay::default());
            spawn_local(relay.clone().keep_flushing());
            while let Some(link) = links.recv().await {
                if let Ok(link) = Link::move_here(link) {
                    spawn_local(relay.clone().serve(link));
                }
            }
        });
    })?;
    Ok(callers)
}

impl Relay {
    async fn serve(self: Rc<Self>, Link { greeting, sender, mut receiver }: Link) {
        let Party::Node(caller) = greeting.caller else { return };
        let outlet = Outlet { sender: sender.clone(), is_full: false };
        if let Some(old) = self.outlets.borrow_mut().insert(caller, outlet) {
            old.sender.close();
        }
        while receiver.receive().await.is_ok() {
            let outlets = self.outlets.borrow();
            while let Some(frame) = receiver.next_frame() {
                match ends_of(frame).and_then(|(_, to)| outlets.get(&to)) {
                    Some(outlet) if outlet.is_full => {}
                    Some(outlet) => outlet.sender.queue(frame),
                    // Sending it back tells the sender at once to go direct.
                    None => sender.queue(frame),
                }
            }
            self.has_input.notify_one();
        }
        drop(receiver);
        self.outlets.borrow_mut().retain(|_, outlet| !outlet.sender.is_closed());
    }

    /// Each flush comes after all the links that were ready have been read.
    async fn keep_flushing(self: Rc<Self>) {
        loop {
            self.has_input.notified().await;
            for outlet in self.outlets.borrow_mut().values_mut() {
                outlet.sender.flush();
                outlet.is_full = outlet.sender.unsent_bytes() > MAX_UNSENT_BYTES;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn losses_on_the_way_to_the_relay_are_laid_at_the_right_end() {
        let (local, via) = (Incarnation(3), Incarnation(1));
        let reported = |(to_relay, to_logs)| {
            let logs = Route::Logs { local, store: tidepool_base::StoreId(0) };
            let losses = [(Route::Relay { local, via }, to_relay), (logs, to_logs)];
            [1, 2].map(|peer| loss_towards(Incarnation(peer), &losses))
        };
        assert_eq!([(50, 48), (50, 0), (0, 50)].map(reported), [[50, 48], [50, 0], [0, 0]]);
    }

    #[test]
    fn the_relay_is_used_while_a_crowded_node_writes_to_many_peers() {
        let mut choice = Choice::new(Relaying::Auto);
        let mut after = |(nodes, has_crowd)| {
            choice.note_crowd(has_crowd);
            (0..2000).for_each(|_| choice.note_write(nodes));
            choice.is_relay()
        };
        let loads = [(12, false), (12, true), (3, true), (1, true), (3, true)];
        assert_eq!(loads.map(&mut after), [false, true, true, false, false]);
    }
}
