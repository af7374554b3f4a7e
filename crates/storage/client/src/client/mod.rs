//! The node's side of shared storage.
//!
//! The client keeps each unfinished command as an [`Operation`], which can always say what it
//! still wants from each store. Recovering from anything (a lost frame, a broken connection, a
//! store that booted or abstained) is then one move: ask every operation again.

mod channel;
mod log_reading;
mod operation;
mod own_log;
mod page_reading;
mod page_writing;
mod reach;
mod routing;
mod sealing;
mod space;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_base::{ClusterId, Incarnation, Moment};

use self::channel::Channel;
use self::operation::{Context, Operation, Seats, Step};
use self::own_log::OwnLog;
pub use self::reach::Sounding;
use self::routing::Seal;
use crate::protocol::{self, Boots, Call, Outcome, Progress, Reply, Request, Response, Ticket};
use crate::{COPIES, Group, Lane, Layout, RangeSet, Seat, Spread, StoreId};

/// Appends and trims, which are acknowledged cumulatively, all share this ticket.
const OWN_LOG: Ticket = Ticket(0);
const KEPT_TASKS: usize = 1024;
/// A store that owes a reply for this long is reported as missing.
const MISSING_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// May list more stores than are in use, so that they can be added.
    pub layout: Layout,
    /// How much may be unanswered on one lane of one store.
    pub window_bytes: usize,
    /// How much may queue beyond the window only so that a slow store gets its copy too.
    pub backlog_bytes: usize,
}

impl Config {
    /// Panics unless [`Layout::new`] accepts the number of stores.
    pub fn new(stores: usize) -> Config {
        let layout = Layout::new(stores).expect("one store, or a multiple of three");
        Config { layout, window_bytes: 2 << 20, backlog_bytes: 4 << 20 }
    }
}

/// One incarnation's access to the stores.
///
/// Hand it commands, frames and a tick every few milliseconds. When input is drained, call
/// [`flush`](Self::flush) if it [`wants_flush`](Self::wants_flush), and send what
/// [`poll_frame`](Self::poll_frame) yields. Events are ready without a flush.
pub struct QuorumClient {
    config: Config,
    me: Incarnation,
    cluster: Option<ClusterId>,
    /// `None` until a store has answered.
    spread: Option<Spread>,
    /// How many stores the cluster has, if its groups are not of the size that this client was told.
    other_layout: Option<usize>,
    /// While pages move: how many of their groups may not know that yet.
    open_sources: usize,
    /// What can't be routed until one of those two changes.
    waiting: Vec<StorageCommand>,
    waiting_deletions: RangeSet,
    is_fenced: bool,
    /// By lane, then by store.
    channels: [Vec<Channel>; 2],
    /// By lane, then by group.
    boots: [Vec<Boots>; 2],
    progress: [Vec<[Progress; COPIES]>; 2],
    own_log: OwnLog,
    tasks: FxHashMap<Ticket, Task>,
    last_ticket: Ticket,
    seals: BTreeMap<Incarnation, Seal>,
    /// Whom this node has sealed or fenced. Every call for pages carries them.
    fenced: RangeSet,
    frames: VecDeque<(StoreId, Lane, Bytes)>,
    events: VecDeque<StorageEvent>,
}

/// The counts that an incarnation has heard from the stores, which may show that a disk is old.
#[derive(Clone)]
pub struct Heard {
    cluster: Option<ClusterId>,
    progress: [Vec<[Progress; COPIES]>; 2],
}

struct Task {
    lane: Lane,
    group: Group,
    operation: Operation,
    /// It is a step on the way to reading a page that is moving.
    is_moving: bool,
}

impl QuorumClient {
    pub fn new(config: Config, me: Incarnation, now: Moment) -> QuorumClient {
        let layout = config.layout;
        let mut client = QuorumClient {
            config,
            me,
            cluster: None,
            spread: None,
            other_layout: None,
            open_sources: 0,
            waiting: Vec::new(),
            waiting_deletions: RangeSet::default(),
            is_fenced: false,
            channels: Lane::ALL.map(|_| layout.stores().map(|_| Channel::default()).collect()),
            boots: Lane::ALL.map(|_| layout.groups().map(|_| Boots::default()).collect()),
            progress: Lane::ALL.map(|_| layout.groups().map(|_| Default::default()).collect()),
            own_log: OwnLog::default(),
            tasks: FxHashMap::default(),
            last_ticket: OWN_LOG,
            seals: BTreeMap::new(),
            fenced: RangeSet::default(),
            frames: VecDeque::new(),
            events: VecDeque::new(),
        };
        client.handle_tick(now);
        client
    }

    pub fn heard(&self) -> Heard {
        Heard { cluster: self.cluster, progress: self.progress.clone() }
    }

    /// Carries on as a witness for the last incarnation of the same process. To be called at once.
    pub fn inherit(&mut self, heard: Heard) {
        Heard { cluster: self.cluster, progress: self.progress } = heard;
    }

    pub fn handle_frame(&mut self, now: Moment, store: StoreId, lane: Lane, frame: &[u8]) {
        let Reply { number, oldest_owed, progress, outcome } = match protocol::decode(frame) {
            Ok(reply) => reply,
            Err(error) => return tracing::warn!(%store, %error, "dropped a frame"),
        };
        // A reply that has been given up for lost is dropped whole.
        if self.is_fenced || !self.channel(lane, store).expects(number) {
            return;
        }
        let (group, seat) = self.config.layout.place_of(store);
        let mut has_missed = self.channel(lane, store).finish_call(now, number, oldest_owed);
        match outcome {
            Outcome::Fenced => return self.give_up(),
            Outcome::Abstained { reason } => {
                self.channel(lane, store).abstention = Some(reason);
                return;
            }
            Outcome::Served { is_alone, spread, .. }
                if is_alone != (self.config.layout.quorum() == 1) =>
            {
                self.other_layout = Some(if is_alone { 1 } else { spread.store_count() });
                let reason = "has another number of peers than --stores lists";
                self.channel(lane, store).abstention = Some(reason.to_owned());
                return;
            }
            Outcome::Served { cluster, spread, boots, is_full, room, responses, .. } => {
                let is_foreign = *self.cluster.get_or_insert(cluster) != cluster;
                if is_foreign || !self.learn_boots(lane, group, seat, boots) {
                    let reason = "answers for another cluster or an earlier boot";
                    self.channel(lane, store).abstention = Some(reason.to_owned());
                    return;
                }
                let known = &mut self.progress[lane as usize][usize::from(group.0)];
                *known = std::array::from_fn(|seat| known[seat].max(progress[seat]));
                has_missed |= self.channel(lane, store).abstention.take().is_some();
                let was_full = std::mem::replace(&mut self.channel(lane, store).is_full, is_full);
                has_missed |= was_full && !is_full;
                self.channel(lane, store).room = room;
                if Some(spread) > self.spread {
                    self.respread(now, spread);
                }
                if is_full != was_full {
                    self.review_space(now, lane, group);
                }
                self.handle_responses(now, lane, store, responses);
            }
        }
        if has_missed {
            self.ask_again(lane, group, seat);
        }
    }

    pub fn handle_tick(&mut self, now: Moment) {
        if self.is_fenced {
            return;
        }
        let layout = self.config.layout;
        // A burst, such as the reads of a recovery, must not leave every later tick a large table.
        if self.tasks.capacity() > 8 * self.tasks.len().max(KEPT_TASKS) {
            self.tasks.shrink_to(2 * self.tasks.len());
        }
        for (lane, group) in self.places() {
            let context = self.context(now, lane, group);
            let steps: Vec<(Ticket, Step)> = (self.tasks.iter_mut())
                .filter(|(_, task)| (task.lane, task.group) == (lane, group))
                .map(|(ticket, task)| (*ticket, task.operation.tick(&context)))
                .filter(|(_, step)| !matches!(step, Step::Wait))
                .collect();
            steps.into_iter().for_each(|(ticket, step)| self.take_step(now, ticket, step));
            self.review_space(now, lane, group);
            for seat in layout.seats() {
                let store = layout.store_at(group, seat);
                if self.channel(lane, store).is_probe_due(now) {
                    // A store that has answered everything, but not as was hoped (it had a damaged
                    // entry, say), may do better by now.
                    if self.channel(lane, store).is_time_to_ask_again(now) {
                        self.ask_again(lane, group, seat);
                    }
                    self.call(now, lane, store);
                }
            }
        }
    }

    pub fn wants_flush(&self) -> bool {
        self.channels.iter().flatten().any(|channel| channel.has_call(self.config.window_bytes))
    }

    /// Makes one frame for each lane of each store that has requests waiting, or a few if they
    /// are large.
    pub fn flush(&mut self, now: Moment) {
        let Config { layout, window_bytes, .. } = self.config;
        for lane in Lane::ALL {
            for store in layout.stores() {
                while self.channel(lane, store).has_call(window_bytes) {
                    self.call(now, lane, store);
                }
            }
        }
    }

    pub fn poll_frame(&mut self) -> Option<(StoreId, Lane, Bytes)> {
        self.frames.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<StorageEvent> {
        self.events.pop_front()
    }

    /// Whether some store that answers is still behind, though a quorum may have finished.
    pub fn is_any_store_at_work(&self, now: Moment) -> bool {
        self.channels.iter().flatten().any(|channel| channel.is_at_work(now))
    }

    /// If some group has no quorum, a sentence that says which stores are missed and why.
    pub fn waiting_for(&self, now: Moment) -> Option<String> {
        let layout = self.config.layout;
        let trouble = |lane: Lane, store: StoreId| {
            let channel = &self.channels[lane as usize][usize::from(store.0)];
            match channel.silent_for(now) >= MISSING_AFTER {
                true => Some(format!("store {store} does not answer")),
                false => Some(format!("store {store} {}", channel.abstention.as_ref()?)),
            }
        };
        self.places().find_map(|(lane, group)| {
            let stores = layout.seats().map(|seat| layout.store_at(group, seat));
            let troubles: Vec<String> = stores.filter_map(|store| trouble(lane, store)).collect();
            (layout.seats().len() - troubles.len() < layout.quorum())
                .then(|| format!("no quorum of stores for {lane}: {}", troubles.join("; ")))
        })
    }

    /// The lanes and groups that are in use. The first group always is.
    fn places(&self) -> impl Iterator<Item = (Lane, Group)> + use<> {
        let spread = self.usable_spread();
        let logs =
            (0..spread.map_or(1, |spread| spread.log_groups().count())).map(|n| (Lane::Log, n));
        let pages =
            (0..spread.map_or(1, |spread| spread.groups().count())).map(|n| (Lane::Page, n));
        logs.chain(pages).map(|(lane, group)| (lane, Group(group as u16)))
    }

    fn start(&mut self, task: Task) {
        self.last_ticket.0 += 1;
        self.tasks.insert(self.last_ticket, task);
        self.ask_all(self.last_ticket);
    }

    fn ask_all(&mut self, ticket: Ticket) {
        let seats = self.config.layout.seats();
        self.ask(ticket, Seats(std::array::from_fn(|seat| seats.contains(&seat))));
    }

    fn take_step(&mut self, now: Moment, ticket: Ticket, step: Step) {
        match step {
            Step::Wait => {}
            Step::Ask(seats) => self.ask(ticket, seats),
            Step::Finish(conclusion) => {
                let task = self.tasks.remove(&ticket).expect("only a task can finish");
                self.conclude(now, task, conclusion);
            }
        }
    }

    fn ask(&mut self, ticket: Ticket, seats: Seats) {
        let Task { lane, group, ref operation, .. } = self.tasks[&ticket];
        for seat in seats.iter() {
            if let Some(request) = operation.request(seat) {
                let store = self.config.layout.store_at(group, seat);
                let channel = &mut self.channels[lane as usize][usize::from(store.0)];
                channel.push(ticket, request);
                channel.purge(self.config.backlog_bytes, |ticket, request| {
                    self.tasks.contains_key(&ticket) || self.own_log.is_needed(request)
                });
            }
        }
    }

    fn send_to_own_log(&mut self, group: Group, request: Request) {
        let Config { layout, backlog_bytes, .. } = self.config;
        for seat in layout.seats() {
            let store = layout.store_at(group, seat);
            let channel = &mut self.channels[Lane::Log as usize][usize::from(store.0)];
            channel.push(OWN_LOG, request.clone());
            channel.purge(backlog_bytes, |ticket, request| {
                self.own_log.is_needed(request) || self.tasks.contains_key(&ticket)
            });
        }
    }

    fn handle_responses(
        &mut self,
        now: Moment,
        lane: Lane,
        store: StoreId,
        responses: Vec<(Ticket, Response)>,
    ) {
        let (group, seat) = self.config.layout.place_of(store);
        let context = self.context(now, lane, group);
        let mut is_more_durable = false;
        for (ticket, response) in responses {
            if ticket == OWN_LOG && self.holds_own_log(lane, group) {
                is_more_durable |= self.own_log.handle(seat, response, context.quorum);
            } else if let Some(task) = self.tasks.get_mut(&ticket) {
                let step = task.operation.handle(&context, seat, response);
                self.take_step(now, ticket, step);
            }
        }
        if is_more_durable {
            self.events.push_back(StorageEvent::Durable { end: self.own_log.durable });
        }
    }

    /// Voids the word of every store that has booted since it gave it. Returns whether the store
    /// in `sender` speaks for its own latest boot.
    fn learn_boots(&mut self, lane: Lane, group: Group, sender: Seat, heard: Boots) -> bool {
        for seat in self.config.layout.seats() {
            let known = &mut self.boots[lane as usize][usize::from(group.0)][seat];
            // Whoever has answered has been heard of, so the first number voids nothing.
            let previous = std::mem::replace(known, heard[seat].max(*known));
            if previous == 0 || previous >= heard[seat] {
                continue;
            }
            if self.holds_own_log(lane, group) {
                self.own_log.void(seat);
            }
            let tasks = self.tasks.values_mut();
            let tasks = tasks.filter(|task| (task.lane, task.group) == (lane, group));
            tasks.for_each(|task| task.operation.void(seat));
            self.ask_again(lane, group, seat);
        }
        heard[sender] == self.boots[lane as usize][usize::from(group.0)][sender]
    }

    fn ask_again(&mut self, lane: Lane, group: Group, seat: Seat) {
        let store = self.config.layout.store_at(group, seat);
        let is_full = self.channel(lane, store).is_full;
        let request = |operation: &Operation| match operation {
            Operation::WritePage(writing) if is_full => {
                writing.reminder(seat).or_else(|| writing.request(seat))
            }
            _ => operation.request(seat),
        };
        let mut requests: Vec<(Ticket, Request)> = (self.tasks.iter())
            .filter(|(_, task)| (task.lane, task.group) == (lane, group))
            .filter_map(|(ticket, task)| Some((*ticket, request(&task.operation)?)))
            .collect();
        if self.holds_own_log(lane, group) {
            requests.extend(self.own_log.requests(seat).map(|request| (OWN_LOG, request)));
        }
        requests.sort_by_key(|(ticket, _)| *ticket);
        let channel = self.channel(lane, store);
        channel.clear();
        requests.into_iter().for_each(|(ticket, request)| channel.push(ticket, request));
    }

    fn call(&mut self, now: Moment, lane: Lane, store: StoreId) {
        let Config { layout, window_bytes, .. } = self.config;
        let (number, mut requests) = self.channel(lane, store).start_call(now, window_bytes);
        requests.iter_mut().for_each(|(_, request)| self.own_log.refresh(request));
        self.withhold_writes(lane, store, &mut requests);
        let size = requests.iter().map(|(_, request)| request.size_bytes()).sum();
        let group = usize::from(layout.place_of(store).0.0);
        let call = Call {
            number,
            cluster: self.cluster,
            spread: self.spread,
            boots: self.boots[lane as usize][group],
            progress: self.progress[lane as usize][group],
            fenced: if lane == Lane::Page { self.fenced.clone() } else { RangeSet::default() },
            requests,
        };
        self.frames.push_back((store, lane, protocol::encode(&call, size)));
    }

    fn give_up(&mut self) {
        self.is_fenced = true;
        self.tasks.clear();
        self.waiting.clear();
        self.frames.clear();
        self.channels.iter_mut().flatten().for_each(Channel::clear);
        self.events.push_back(StorageEvent::Fenced);
    }

    fn context(&self, now: Moment, lane: Lane, group: Group) -> Context {
        let layout = self.config.layout;
        let seats_where = |holds: fn(&Channel, Moment) -> bool| {
            Seats(std::array::from_fn(|seat| {
                let store = layout.store_at(group, seat);
                let channel = self.channels[lane as usize].get(usize::from(store.0));
                channel.is_some_and(|channel| holds(channel, now))
            }))
        };
        let (responsive, prompt) =
            (seats_where(Channel::is_responsive), seats_where(Channel::is_prompt));
        Context { now, seats: layout.seats(), quorum: layout.quorum(), responsive, prompt }
    }

    fn holds_own_log(&self, lane: Lane, group: Group) -> bool {
        lane == Lane::Log && self.spread.is_some_and(|spread| spread.group_of_log(self.me) == group)
    }

    fn channel(&mut self, lane: Lane, store: StoreId) -> &mut Channel {
        &mut self.channels[lane as usize][usize::from(store.0)]
    }
}
