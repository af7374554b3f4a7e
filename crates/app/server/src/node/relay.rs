//! A thread that passes on small frames for all nodes.
//!
//! A system call costs many times what the few messages in a frame do, and among 24 nodes a round
//! is 552 writes and as many reads. By way of a relay it is 48 of each. The oldest node runs it.
//! `compute/node/src/transport/channel.rs` says why it needs no trust.
//!
//! It costs a hop, so a thread uses it only while that saves it several writes a round, and only on
//! one machine, where a hop is cheap. And only while its transactions would not notice: either most
//! requests are commits, which wait for the log anyway, or so many short transactions are under way
//! that they wait for a core. One that reads or locks row after row waits for nothing but hops.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::thread;

use tidepool_base::Incarnation;
use tidepool_net::{Link, Party, Sender};
use tidepool_node::{Shard, ends_of};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_local;

use super::switch::Route;
use crate::Relaying;

/// What it takes for a thread to start using the relay, and to go on.
const TO_START: Limits = Limits { nodes: 5.0, commits: 0.6, crowd: 20.0, commits_in_a_crowd: 0.28 };
const TO_GO_ON: Limits = Limits { nodes: 2.5, commits: 0.4, crowd: 12.0, commits_in_a_crowd: 0.22 };
/// How much of its average each flush or request makes up.
const WEIGHT: f64 = 1.0 / 256.0;
/// Beyond this, frames for a node that has stopped reading are dropped.
const MAX_UNSENT_BYTES: usize = 1 << 20;

/// Takes the links of those who call the relay to its thread.
pub(super) type Callers = mpsc::Sender<Link>;

struct Limits {
    /// How many other nodes an average round has frames for.
    nodes: f64,
    /// The share of requests that are commits.
    commits: f64,
    /// With this many requests in flight, a lower share will do.
    crowd: f64,
    commits_in_a_crowd: f64,
}

/// A thread's own choice between the relay and its direct links.
pub(super) struct Choice {
    mode: Relaying,
    nodes_per_round: f64,
    share_of_commits: f64,
    requests_in_flight: f64,
    /// Whether its transactions are so many, and so short, that they wait for cores and not for hops.
    is_crowded: bool,
    pays: bool,
}

impl Choice {
    pub fn new(mode: Relaying) -> Choice {
        Choice {
            mode,
            nodes_per_round: 0.0,
            share_of_commits: 1.0,
            requests_in_flight: 0.0,
            is_crowded: false,
            pays: false,
        }
    }

    pub fn note_request(&mut self, is_commit: bool, in_flight: usize) {
        self.requests_in_flight += (in_flight as f64 - self.requests_in_flight) * WEIGHT;
        self.share_of_commits += (f64::from(u8::from(is_commit)) - self.share_of_commits) * WEIGHT;
        let limits = if self.is_crowded { TO_GO_ON } else { TO_START };
        self.is_crowded = self.requests_in_flight > limits.crowd
            && self.share_of_commits > limits.commits_in_a_crowd;
    }

    pub fn note_round(&mut self, addressees: usize) {
        if addressees > 0 {
            self.nodes_per_round += (addressees as f64 - self.nodes_per_round) * WEIGHT;
            let limits = if self.pays { TO_GO_ON } else { TO_START };
            self.pays = self.nodes_per_round > limits.nodes
                && (self.is_crowded || self.share_of_commits > limits.commits);
        }
    }

    /// Whether sending twice in a round would cost few writes, and save anyone any time.
    pub fn favours_answering_first(&self) -> bool {
        self.nodes_per_round < TO_GO_ON.nodes && !self.is_crowded
    }

    /// Whether the thread shares its machine with others who need the cores more than it needs haste.
    pub fn favours_long_rounds(&self) -> bool {
        self.is_relay() || self.mode == Relaying::Auto && self.is_crowded
    }

    pub fn is_relay(&self) -> bool {
        self.mode == Relaying::Always || self.mode == Relaying::Auto && self.pays
    }
}

#[derive(Default)]
struct Relay {
    outlets: RefCell<BTreeMap<Incarnation, Outlet>>,
    has_input: Notify,
}

struct Outlet {
    shards: u32,
    sender: Sender,
    /// As of the last flush.
    is_full: bool,
}

/// The shard's route to the relay that all are to use, if they use one.
pub(super) fn route(shard: &Shard) -> Option<Route> {
    Some(Route::Relay { local: shard.member()?, via: shard.view().staying_shards().next()? })
}

/// A caller's first frame says how many shards it has, so the relay needs no view.
pub(super) fn introduce(link: &Link, shards: usize) {
    link.sender.send_message(&(shards as u32));
}

pub(super) fn start() -> std::io::Result<Callers> {
    let (callers, mut links) = mpsc::channel(128);
    thread::Builder::new().name("relay".to_owned()).spawn(move || {
        super::cores::leave_share();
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
        let Ok(shards) = receiver.message().await else { return };
        let outlet = Outlet { shards, sender: sender.clone(), is_full: false };
        if let Some(old) = self.outlets.borrow_mut().insert(caller, outlet) {
            old.sender.close();
        }
        while receiver.receive().await.is_ok() {
            let outlets = self.outlets.borrow();
            let outlet_to = |(_, shard): (_, Incarnation)| {
                let (node, outlet) = outlets.range(..=shard).next_back()?;
                (shard.0 - node.0 < outlet.shards).then_some(outlet)
            };
            while let Some(frame) = receiver.next_frame() {
                match ends_of(frame).and_then(outlet_to) {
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
    fn the_relay_is_used_while_flushes_reach_many_peers() {
        let mut choice = Choice::new(Relaying::Auto);
        let mut after = |frames| {
            (0..1000).for_each(|_| choice.note_round(frames));
            choice.is_relay()
        };
        assert_eq!([3, 12, 3, 0, 1].map(&mut after), [false, true, true, true, false]);
    }

    #[test]
    fn the_relay_is_not_used_while_transactions_wait_for_hops() {
        let mut choice = Choice::new(Relaying::Auto);
        let mut after = |requests_per_commit: u32, in_flight| {
            for request in 0..1000 {
                choice.note_request(request % requests_per_commit == 0, in_flight);
                choice.note_round(12);
            }
            choice.is_relay()
        };
        assert_eq!([1, 2, 3, 2, 1].map(|it| after(it, 6)), [true, true, false, false, true]);
        assert_eq!([8, 3, 8].map(|it| after(it, 60)), [false, true, false]);
    }
}
