//! Everything in one run, and the loop that drives it.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use tidepool_base::{Incarnation, TransactionId, TreeId};

use crate::check::{Verdict, Violation, require};
use crate::client::Job;
use crate::full::{Consensus, StoreEvent, StoreProcess};
use crate::history::History;
use crate::ideal::{self, Answer, IdealEvent};
use crate::invariants::{Membership, StoredPages};
use crate::network::{Network, Packet, Place, Route};
use crate::nodes::NodeProcess;
use crate::random::Random;
use crate::shape::{MOST_NODES, Shape, Stack, Weather};
use crate::sql::Sql;
use crate::tasks::{TaskId, Tasks};
use crate::time::{Time, Timeline, millis};

/// Far more than any healthy run has. A run that gets here is spinning.
const MOST_EVENTS: u64 = 30_000_000;
/// How often the invariants that span nodes are checked.
const EVENTS_PER_INSPECTION: u64 = 512;

/// Prints a line of the trace.
macro_rules! note {
    ($world:expr, $($text:tt)+) => {
        if $world.is_traced {
            println!("{:>10.6} {}", $world.now().as_secs_f64(), format_args!($($text)+));
        }
    };
}
pub(crate) use note;

pub enum Event {
    Wake(TaskId),
    /// Something may have arrived on this route.
    Arrival(Route),
    /// For one boot of a node's process.
    Node {
        process: usize,
        boot: u32,
        input: Input,
    },
    Store(StoreEvent),
    Ideal(IdealEvent),
}

#[derive(Debug)]
pub enum Input {
    Tick,
    Flush,
    Leave,
    /// As for a restore. Only the full stack has a supervisor to tell.
    Surrender,
    /// What its quorum client would find, if it were reading the page.
    PageLost(tidepool_base::PageId),
    Packet(Place, Packet),
    Answer(Incarnation, Answer),
}

#[derive(Default)]
pub struct Clients {
    pub bank_is_open: bool,
    /// Every node must show that it can commit, whatever the workload.
    pub must_commit: bool,
    /// For whichever client is next.
    pub ordered_job: Option<Job>,
    pub stopping: bool,
    pub waiting: FxHashMap<TransactionId, TaskId>,
    pub dawdling: BTreeSet<TaskId>,
    /// When a client of each process last heard "committed".
    pub last_commit: BTreeMap<usize, Time>,
    pub scratch_trees: Vec<TreeId>,
    rush_tickets: usize,
    next_opening: Time,
}

pub struct World {
    pub shape: Shape,
    pub is_traced: bool,
    pub random: Random,
    pub timeline: Timeline<Event>,
    pub tasks: Tasks,
    pub network: Network,
    pub nodes: Vec<NodeProcess>,
    pub clients: Clients,
    pub sql: Sql,

    pub ideal_storage: ideal::Storage,
    pub ideal_control: ideal::Control,
    pub stores: Vec<StoreProcess>,
    pub consensus: Consensus,

    pub history: History,
    pub membership: Membership,
    pub stored_pages: StoredPages,
    /// See `invariants/feed.rs`.
    pub feed_through: tidepool_base::Timestamp,
    pub spool_through: tidepool_base::Timestamp,
    pub events: u64,
    pub counts: BTreeMap<&'static str, u64>,
    violation: Option<Violation>,
}

impl World {
    pub fn new(shape: Shape, is_traced: bool) -> World {
        let mut random = Random::new(!shape.seed);
        let stores = if shape.stack == Stack::Full { shape.stores } else { 0 };
        let mut world = World {
            timeline: Timeline::new(),
            tasks: Tasks::default(),
            network: Network::new(shape.network, random.fork()),
            nodes: (0..MOST_NODES.min(shape.nodes + 2)).map(|_| NodeProcess::default()).collect(),
            clients: Clients::default(),
            sql: Sql::default(),
            ideal_storage: ideal::Storage::default(),
            ideal_control: ideal::Control::default(),
            stores: (0..stores).map(|_| StoreProcess::new(&mut random)).collect(),
            consensus: Consensus::new(),
            history: History::default(),
            membership: Membership::default(),
            stored_pages: StoredPages::default(),
            feed_through: Default::default(),
            spool_through: Default::default(),
            events: 0,
            counts: BTreeMap::new(),
            violation: None,
            shape,
            is_traced,
            random,
        };
        let first = match world.shape.stack {
            Stack::Ideal => Event::Ideal(IdealEvent::Patrol),
            Stack::Full => Event::Store(StoreEvent::Heartbeat),
        };
        world.timeline.after(millis(1), first);
        world
    }

    pub fn now(&self) -> Time {
        self.timeline.now()
    }

    pub fn count(&mut self, what: &'static str, count: u64) {
        *self.counts.entry(what).or_default() += count;
    }

    /// A violation ends the run before the next event.
    pub fn judge(&mut self, verdict: Verdict) {
        self.violation = self.violation.take().or(verdict.err());
    }

    pub fn run_until_a_task_wakes(&mut self) -> Result<TaskId, Violation> {
        loop {
            self.events += 1;
            if self.events.is_multiple_of(EVENTS_PER_INSPECTION) {
                self.inspect_nodes()?;
            }
            self.violation.take().map_or(Ok(()), Err)?;
            require!(
                self.events < MOST_EVENTS,
                "liveness",
                self.now(),
                "spinning{}",
                self.describe_nodes()
            );
            match self.timeline.next().expect("the director is always waiting for something") {
                Event::Wake(task) => match self.tasks.process_of(task) {
                    Some(process) if self.nodes[process].pauses > 0 => {
                        self.nodes[process].held.push(Event::Wake(task));
                    }
                    _ => return Ok(task),
                },
                Event::Arrival(route) => self.receive(route),
                Event::Node { process, boot, input } if self.nodes[process].boot == boot => {
                    self.deliver(process, input);
                }
                Event::Node { .. } => {}
                Event::Store(event) => self.handle_store_event(event),
                Event::Ideal(event) => self.handle_ideal(event),
            }
        }
    }

    pub fn send(&mut self, from: Place, to: Place, packet: Packet) {
        let route = Route { from, to };
        if let Some(due) = self.network.send(self.now(), route, packet) {
            self.timeline.at(due, Event::Arrival(route));
        }
    }

    fn receive(&mut self, route: Route) {
        while !self.is_paused(route.to)
            && let Some(packet) = self.network.receive(self.timeline.now(), route)
        {
            match route.to {
                Place::Node(process) => self.deliver(process, Input::Packet(route.from, packet)),
                Place::Store(store) => self.deliver_to_store(store, route.from, packet),
            }
        }
    }

    /// Ideal stores are all in the first store's place.
    pub fn places(&self) -> Vec<Place> {
        let stores = (0..self.stores.len().max(1)).map(Place::Store);
        (0..self.nodes.len()).map(Place::Node).chain(stores).collect()
    }

    pub fn mend(&mut self, route: Route, breaks: bool) {
        let most_lag = millis(if self.shape.weather == Weather::Stormy { 400 } else { 0 });
        for time in self.network.mend(self.now(), route, most_lag) {
            self.timeline.at(time, Event::Arrival(route));
        }
        if breaks {
            self.network.break_connections(route);
        }
    }

    /// What the process had sent may still arrive. What was on its way to it won't.
    pub fn disconnect(&mut self, place: Place) {
        for other in self.places() {
            self.network.close_connections(Route { from: other, to: place });
            if self.random.percent(50) {
                self.network.break_connections(Route { from: place, to: other });
            }
        }
    }

    fn is_paused(&self, place: Place) -> bool {
        match place {
            Place::Node(process) => self.nodes[process].pauses > 0,
            Place::Store(store) => self.stores.get(store).is_some_and(|store| store.pauses > 0),
        }
    }

    fn pauses(&mut self, place: Place) -> &mut u32 {
        match place {
            Place::Node(process) => &mut self.nodes[process].pauses,
            Place::Store(store) => &mut self.stores[store].pauses,
        }
    }

    pub fn pause(&mut self, place: Place) {
        *self.pauses(place) += 1;
    }

    /// Timers, clients and connections all wake in any order.
    pub fn resume(&mut self, place: Place) {
        note!(self, "{place} resumes");
        *self.pauses(place) -= 1;
        let held = match place {
            Place::Node(process) => {
                self.nodes[process].resumed_at = self.now();
                std::mem::take(&mut self.nodes[process].held)
            }
            Place::Store(store) => std::mem::take(&mut self.stores[store].held),
        };
        for event in held {
            self.timeline.after(self.random.up_to(self.shape.network.usual), event);
        }
        for from in self.places() {
            let route = Route { from, to: place };
            self.timeline.after(self.network.time_to_read(), Event::Arrival(route));
        }
    }

    pub fn cut_power(&mut self) {
        self.history.fair_until = self.history.fair_until.min(self.now());
        (0..self.nodes.len()).for_each(|process| self.crash_node(process));
        (0..self.stores.len()).for_each(|store| self.crash_store(store, true));
    }

    pub fn start_rush(&mut self) {
        self.clients.rush_tickets = self.shape.workload.transactions_per_rush;
        for task in std::mem::take(&mut self.clients.dawdling) {
            self.timeline.after(self.random.up_to(millis(1)), Event::Wake(task));
        }
    }

    pub fn take_rush_ticket(&mut self) -> bool {
        let tickets = self.clients.rush_tickets;
        self.clients.rush_tickets = tickets.saturating_sub(1);
        tickets > 0
    }

    pub fn take_opening_turn(&mut self) -> bool {
        let is_due = self.now() >= self.clients.next_opening;
        if is_due {
            self.clients.next_opening = self.now() + millis(50);
        }
        is_due
    }
}
