//! Connections between processes. Each direction of each is a queue that keeps its order, as TCP
//! does, and loses frames only by breaking or overflowing.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::Incarnation;
use tidepool_store_client::Lane;

use crate::random::Random;
use crate::shape::{MOST_NODES, MOST_STORES};
use crate::time::Time;

/// A machine. It keeps its place across crashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Node(usize),
    Store(usize),
}

const PLACES: usize = MOST_NODES + MOST_STORES;
const MOST_QUEUED: usize = 2000;

impl Place {
    pub fn index(self) -> usize {
        match self {
            Place::Node(number) => number,
            Place::Store(number) => MOST_NODES + number,
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Node(number) => write!(formatter, "node{number}"),
            Place::Store(number) => write!(formatter, "store{number}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub from: Place,
    pub to: Place,
}

impl Route {
    pub fn reversed(self) -> Route {
        Route { from: self.to, to: self.from }
    }

    fn index(self) -> usize {
        self.from.index() * PLACES + self.to.index()
    }
}

/// How long a message takes: about `usual`, and rarely up to `worst`.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    pub usual: Duration,
    pub worst: Duration,
    pub slow_per_mille: usize,
}

impl Latency {
    pub fn draw(&self, random: &mut Random) -> Duration {
        let slow = random.below(1000) < self.slow_per_mille;
        self.usual / 4 + random.up_to(if slow { self.worst } else { self.usual * 3 / 2 })
    }
}

#[derive(Debug)]
pub enum Packet {
    Peer {
        from: Incarnation,
        to: Incarnation,
        frame: Bytes,
    },
    /// Between a node and a store, either way.
    Storage {
        node: Incarnation,
        lane: Lane,
        frame: Bytes,
    },
    BetweenStores {
        lane: Lane,
        frame: Bytes,
    },
    Lease(Bytes),
    /// Between a follower and the leader, for a node's process.
    RelayedRequest(usize, Bytes),
    RelayedAnswer(usize, Bytes),
    /// Between two keepers.
    Consultation(Bytes),
    /// A node that wants to join calls a member, and the member answers.
    Probe(tidepool_node::Probe),
    Reached(tidepool_node::Probe),
}

/// Two places have up to this many connections, whose packets overtake each other.
const CONNECTIONS: usize = 3;

impl Packet {
    fn connection(&self) -> usize {
        match self {
            Packet::Peer { .. } => 0,
            Packet::Storage { lane, .. } | Packet::BetweenStores { lane, .. } => *lane as usize,
            _ => 2,
        }
    }
}

#[derive(Default)]
struct Link {
    /// With the time at which each packet is due.
    queues: [VecDeque<(Time, Packet)>; CONNECTIONS],
    /// How many faults are cutting it.
    cuts: u32,
    extra_delay: Duration,
}

pub struct Network {
    links: Vec<Link>,
    latency: Latency,
    /// What every message takes besides.
    pub distance: Duration,
    random: Random,
}

impl Network {
    pub fn new(latency: Latency, random: Random) -> Network {
        let links = std::iter::repeat_with(Link::default).take(PLACES * PLACES).collect();
        Network { links, latency, distance: Duration::ZERO, random }
    }

    fn link(&mut self, route: Route) -> &mut Link {
        &mut self.links[route.index()]
    }

    pub fn delay(&mut self, route: Route) -> Duration {
        self.latency.draw(&mut self.random) + self.distance + self.link(route).extra_delay
    }

    /// For packets that lie in a socket. However far they have come, they don't travel again.
    pub fn time_to_read(&mut self) -> Duration {
        self.latency.draw(&mut self.random)
    }

    /// Returns when to call [`Network::receive`], unless the packet was dropped.
    pub fn send(&mut self, now: Time, route: Route, packet: Packet) -> Option<Time> {
        let due = now + self.delay(route);
        let queue = &mut self.link(route).queues[packet.connection()];
        let due = queue.back().map_or(due, |last| last.0.max(due));
        (queue.len() < MOST_QUEUED).then(|| {
            queue.push_back((due, packet));
            due
        })
    }

    pub fn receive(&mut self, now: Time, route: Route) -> Option<Packet> {
        let link = self.link(route);
        let mut queues = link.queues.iter_mut().filter(|_| link.cuts == 0);
        queues
            .find_map(|queue| queue.pop_front_if(|(due, _)| *due <= now))
            .map(|(_, packet)| packet)
    }

    pub fn is_cut(&self, route: Route) -> bool {
        self.links[route.index()].cuts > 0
    }

    /// Packets pile up behind a cut, and arrive late if the connection outlives it.
    pub fn cut(&mut self, route: Route) {
        self.link(route).cuts += 1;
    }

    /// Each connection backs off by itself, so some stay stuck for up to `most_lag`. Returns when
    /// to call [`Network::receive`].
    pub fn mend(&mut self, now: Time, route: Route, most_lag: Duration) -> [Time; CONNECTIONS] {
        let link = &mut self.links[route.index()];
        link.cuts -= 1;
        link.queues.each_mut().map(|queue| {
            let resumes = now
                + if self.random.percent(50) {
                    self.random.up_to(most_lag)
                } else {
                    Duration::ZERO
                };
            queue.iter_mut().for_each(|(due, _)| *due = resumes.max(*due));
            resumes
        })
    }

    /// Loses the newest packets in flight: some, or all.
    pub fn break_connections(&mut self, route: Route) {
        for queue in &mut self.links[route.index()].queues {
            let loses_all = self.random.percent(50);
            queue.truncate(if loses_all { 0 } else { self.random.between(0..=queue.len()) });
        }
    }

    pub fn close_connections(&mut self, route: Route) {
        self.link(route).queues.iter_mut().for_each(VecDeque::clear);
    }

    pub fn set_extra_delay(&mut self, route: Route, delay: Duration) {
        self.link(route).extra_delay = delay;
    }
}
