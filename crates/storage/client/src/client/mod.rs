//! The node's side of shared storage.
//!
//! The client keeps each unfinished command as an [`Operation`], which can always say what it
//! still wants from each seat of its slice. Recovering from anything (a lost frame, a broken connection, a
//! store that booted or abstained, a seat that changed hands) is then one move: ask every operation again.

mod broadcast;
mod channel;
mod heard;
mod log_reading;
mod operation;
mod own_log;
mod page_reading;
mod page_writing;
mod reach;
mod routing;
mod sealing;
mod slices;
mod space;
mod spacing;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::storage::{StorageCommand, StorageEvent, Urgency};
use tidepool_base::{Incarnation, Moment, PageId};

use self::broadcast::Broadcast;
use self::channel::Channel;
pub use self::heard::Heard;
use self::operation::{Conclusion, Operation, Seats, Step};
use self::own_log::OwnLog;
pub use self::reach::Sounding;
use self::routing::Seal;
use self::slices::SliceState;
use self::spacing::RoundTrip;
use crate::map::{FEW_STORES, Lot, quietness};
use crate::protocol::{self, Call, MapNews, Outcome, Reply, Request, Response, Ticket};
use crate::{COPIES, Lane, RangeSet, Slice, StoreId};

/// Appends and trims, which are acknowledged cumulatively, all share this ticket.
const OWN_LOG: Ticket = Ticket(0);
const KEPT_TASKS: usize = 1024;
/// Deltas that scatter over many stores would each be a packet and a sync. So they gather for this long for each
/// group of three. No commit waits for them.
const GATHERING_PER_GROUP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// How much may be unanswered on one lane of one store.
    pub window_bytes: usize,
    /// How much may queue beyond the window only so that a slow store gets its copy too.
    pub backlog_bytes: usize,
}

impl Default for Config {
    fn default() -> Config {
        Config { window_bytes: 2 << 20, backlog_bytes: 4 << 20 }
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
    heard: Heard,
    /// What can't be routed until there is a map.
    waiting: Vec<StorageCommand>,
    waiting_deletions: RangeSet,
    is_fenced: bool,
    /// See [`Self::keep_lookout`].
    is_lookout: bool,
    last_tick: Moment,
    /// By lane, then by store.
    channels: [Vec<Channel>; 2],
    /// The channels that may have requests to send.
    due: Vec<(Lane, StoreId)>,
    gathering_ends: Moment,
    round_trip: RoundTrip,
    /// How long the last read of a log took, if that log has more.
    last_log_read: Duration,
    /// By lane, then by slice.
    slices: [Vec<SliceState>; 2],
    own_log: OwnLog,
    /// Those that the last confirmation did without. They are spared the next ones until a tick, which saves a third of the cost.
    slow_to_confirm: Seats,
    tasks: FxHashMap<Ticket, Task>,
    broadcasts: BTreeMap<Ticket, Broadcast>,
    last_ticket: Ticket,
    seals: BTreeMap<Incarnation, Seal>,
    /// Whom this node has sealed or fenced. Every call for pages carries them.
    fenced: RangeSet,
    frames: VecDeque<(StoreId, Lane, Bytes)>,
    events: VecDeque<StorageEvent>,
}

struct Task {
    lane: Lane,
    lot: Lot,
    slice: Slice,
    operation: Operation,
}

impl QuorumClient {
    /// With what the process has `heard` so far, it carries on as a witness for its last incarnation.
    pub fn new(config: Config, me: Incarnation, heard: Heard, now: Moment) -> QuorumClient {
        let mut client = QuorumClient {
            config,
            me,
            heard: Heard { progress: heard.progress, ..Heard::default() },
            waiting: Vec::new(),
            waiting_deletions: RangeSet::default(),
            is_fenced: false,
            is_lookout: false,
            last_tick: now,
            channels: Lane::ALL.map(|_| (0..COPIES).map(|_| Channel::default()).collect()),
            due: Vec::new(),
            gathering_ends: now,
            round_trip: RoundTrip::default(),
            last_log_read: Duration::ZERO,
            slices: Default::default(),
            own_log: OwnLog::default(),
            slow_to_confirm: Seats::default(),
            tasks: FxHashMap::default(),
            broadcasts: BTreeMap::new(),
            last_ticket: OWN_LOG,
            seals: BTreeMap::new(),
            fenced: RangeSet::default(),
            frames: VecDeque::new(),
            events: VecDeque::new(),
        };
        client.handle_map(now, &heard.map);
        client.handle_tick(now);
        client
    }

    pub fn heard(&self) -> Heard {
        self.heard.clone()
    }

    pub fn handle_frame(&mut self, now: Moment, store: StoreId, lane: Lane, frame: &[u8]) {
        let Reply { number, oldest_owed, map, progress, outcome } = match protocol::decode(frame) {
            Ok(reply) => reply,
            Err(error) => return tracing::warn!(%store, %error, "dropped a frame"),
        };
        if lane == Lane::Log {
            self.round_trip.note_reply(now, store, number);
        }
        // A reply that has been given up for lost is dropped whole.
        let channel = self.channels[lane as usize].get_mut(usize::from(store.0));
        let Some(channel) = channel.filter(|it| !self.is_fenced && it.expects(number)) else {
            return;
        };
        let mut has_missed = channel.finish_call(now, number, oldest_owed);
        channel.map_version = Some(map.version);
        let (slice_count, seats, is_full, room, responses) = match outcome {
            Outcome::Fenced => return self.give_up(),
            Outcome::Abstained { reason } => return channel.abstention = Some(reason),
            Outcome::Served { slice_count, seats, is_full, room, responses } => {
                (slice_count, seats, is_full, room, responses)
            }
        };
        if let Some(map) = map.whole.filter(|map| map.store(store).is_some()) {
            self.handle_map(now, &map);
        }
        // Its boot numbers mean something only beside a map that is as new, and has the same slices.
        let ours = self.map();
        let is_kin = map.cluster.is_some() && map.cluster == ours.cluster;
        if !is_kin || map.version > ours.version || slice_count != ours.placements(lane).len() {
            let reason = "answers for another cluster, or by another map";
            self.channel(lane, store).abstention = Some(reason.to_owned());
            if is_kin {
                self.ask_again(lane, store);
            }
            return;
        }
        let known = &mut self.heard.progress[lane as usize][usize::from(store.0)];
        *known = progress.max(*known);
        has_missed |= self.hear_seats(lane, store, map.version, &seats);

        let channel = self.channel(lane, store);
        let was_full = std::mem::replace(&mut channel.is_full, is_full);
        has_missed |= channel.abstention.take().is_some() || (was_full && !is_full);
        channel.room = room;
        if is_full != was_full {
            self.review_space(now, lane);
        }
        self.handle_responses(now, lane, store, responses);
        if has_missed {
            self.ask_again(lane, store);
        }
    }

    pub fn handle_tick(&mut self, now: Moment) {
        if self.is_fenced {
            return;
        }
        self.excuse_own_delay(now);
        // A burst, such as the reads of a recovery, must not leave every later tick a large table.
        if self.tasks.capacity() > 8 * self.tasks.len().max(KEPT_TASKS) {
            self.tasks.shrink_to(2 * self.tasks.len());
        }
        self.slices.iter_mut().flatten().for_each(|state| state.tick(now));
        self.slow_to_confirm = Seats::default();
        let mut tasks = std::mem::take(&mut self.tasks);
        let steps: Vec<(Ticket, Step)> = (tasks.iter_mut())
            .map(|(ticket, it)| (*ticket, it.operation.tick(&self.context(now, it.lane, it.slice))))
            .filter(|(_, step)| !matches!(step, Step::Wait))
            .collect();
        self.tasks = tasks;
        steps.into_iter().for_each(|(ticket, step)| self.take_step(ticket, step));

        let stores = self.heard.stores();
        let own_log = self.map().placements(Lane::Log).get(self.own_slice());
        let own_log = Vec::from_iter(own_log.into_iter().flat_map(|it| it.holders()));
        let (quietness, is_lookout) = (quietness(stores.len()), self.is_lookout);
        if now >= self.gathering_ends {
            self.gathering_ends = now + GATHERING_PER_GROUP * (stores.len() / COPIES) as u32;
            for &store in &stores {
                if self.channel(Lane::Page, store).stop_gathering() {
                    self.note_due(Lane::Page, store);
                }
            }
        }
        for lane in Lane::ALL {
            self.review_space(now, lane);
            for &store in &stores {
                let has_own_log = lane == Lane::Log && own_log.contains(&store);
                if self.channel(lane, store).is_probe_due(
                    now,
                    if has_own_log { 1 } else { quietness },
                    is_lookout,
                ) {
                    // A store that has answered everything, but not as was hoped (it had a damaged
                    // entry, say), may do better by now.
                    if self.channel(lane, store).stop_gathering() {
                        self.note_due(lane, store);
                    } else if self.channel(lane, store).is_time_to_ask_again(now) {
                        self.ask_again(lane, store);
                    }
                    self.call(now, lane, store);
                }
            }
        }
    }

    /// Those whose reads can't end unless some disk comes back, or their tree is dropped.
    pub fn lost_pages(&self) -> impl Iterator<Item = PageId> {
        self.tasks.values().filter_map(|task| match &task.operation {
            Operation::ReadPage(reading) if reading.is_lost() => Some(reading.page),
            _ => None,
        })
    }

    pub fn wants_flush(&self) -> bool {
        let mut due =
            self.due.iter().map(|(lane, it)| &self.channels[*lane as usize][usize::from(it.0)]);
        due.any(|channel| channel.has_call(self.config.window_bytes))
    }

    /// Makes one frame for each lane of each store that has requests waiting, or a few if they
    /// are large.
    pub fn flush(&mut self, now: Moment) {
        let (window_bytes, mut due) = (self.config.window_bytes, std::mem::take(&mut self.due));
        due.sort_unstable();
        due.retain(|&(lane, store)| {
            while self.channel(lane, store).has_call(window_bytes) {
                self.call(now, lane, store);
            }
            let channel = self.channel(lane, store);
            channel.is_due = channel.has_queue();
            channel.is_due
        });
        self.due = due;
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

    fn next_ticket(&mut self) -> Ticket {
        self.last_ticket.0 += 1;
        self.last_ticket
    }

    fn start(&mut self, lane: Lane, lot: Lot, operation: Operation) {
        let ticket = self.add_task(lane, lot, operation);
        self.ask_all(ticket);
    }

    fn add_task(&mut self, lane: Lane, lot: Lot, operation: Operation) -> Ticket {
        let (ticket, slice) = (self.next_ticket(), self.map().slice_of(lane, lot));
        self.tasks.insert(ticket, Task { lane, lot, slice, operation });
        ticket
    }

    fn ask_all(&mut self, ticket: Ticket) {
        self.ask(ticket, Seats([true; COPIES]));
    }

    fn take_step(&mut self, ticket: Ticket, step: Step) {
        match step {
            Step::Wait => {}
            Step::Ask(seats) => self.ask(ticket, seats),
            Step::Finish(conclusion) => {
                self.tasks.remove(&ticket);
                self.conclude(conclusion);
            }
        }
    }

    fn ask(&mut self, ticket: Ticket, seats: Seats) {
        let Task { lane, slice, ref operation, .. } = self.tasks[&ticket];
        let holders = &self.map().placements(lane)[slice].seats;
        let requests: [_; COPIES] = std::array::from_fn(|seat| {
            let holder = holders.get(seat).filter(|_| seats.has(seat))?;
            Some((holder.store, operation.request(seat)?))
        });
        for (store, request) in requests.into_iter().flatten() {
            self.push(lane, store, ticket, request);
        }
    }

    fn push(&mut self, lane: Lane, store: StoreId, ticket: Ticket, request: Request) {
        // A split waits for its empty delta.
        let may_wait = self.map().stores.len() > FEW_STORES
            && matches!(&request, Request::WritePage { piece, urgency: Urgency::Routine, .. }
                if piece.base.is_some() && !piece.bytes.is_empty());
        if self.channel(lane, store).push(ticket, request, may_wait) {
            self.note_due(lane, store);
        }
        let channel = &mut self.channels[lane as usize][usize::from(store.0)];
        channel.purge(self.config.backlog_bytes, |ticket, request| {
            self.own_log.is_needed(request)
                || self.tasks.contains_key(&ticket)
                || self.broadcasts.contains_key(&ticket)
        });
    }

    fn note_due(&mut self, lane: Lane, store: StoreId) {
        if !std::mem::replace(&mut self.channel(lane, store).is_due, true) {
            self.due.push((lane, store));
        }
    }

    fn handle_responses(
        &mut self,
        now: Moment,
        lane: Lane,
        store: StoreId,
        responses: Vec<(Ticket, Response)>,
    ) {
        let (mut is_more_durable, mut last) = (false, None);
        for (ticket, response) in responses {
            self.channel(lane, store).note_response(&response);
            let slice = match self.tasks.get(&ticket) {
                Some(task) if task.lane == lane => task.slice,
                None if ticket == OWN_LOG && lane == Lane::Log => self.own_slice(),
                _ => {
                    if response == Response::Done {
                        self.acknowledge_broadcast(ticket, lane, store);
                    }
                    continue;
                }
            };
            let (placement, state) =
                (&self.map().placements(lane)[slice], &self.slices[lane as usize][slice]);
            let Some(seat) = placement.seat_of(store).filter(|seat| !state.idle.has(*seat)) else {
                continue;
            };
            if ticket == OWN_LOG {
                is_more_durable |= self.own_log.handle(seat, response, placement.quorum());
                continue;
            }
            last.take_if(|(its, _)| *its != slice);
            let (_, context) = last.get_or_insert_with(|| (slice, self.context(now, lane, slice)));
            let task = self.tasks.get_mut(&ticket).expect("it was just found");
            let step = task.operation.handle(context, seat, response);
            if let Operation::ReadLog(reading) = &task.operation
                && let Step::Finish(Conclusion::Event(StorageEvent::LogRead {
                    next: Some(_), ..
                })) = step
            {
                self.last_log_read = now - reading.began;
            }
            self.take_step(ticket, step);
        }
        if is_more_durable {
            self.events.push_back(StorageEvent::Durable { end: self.own_log.durable });
        }
    }

    fn ask_again(&mut self, lane: Lane, store: StoreId) {
        let is_full = self.channel(lane, store).is_full;
        let map = self.map();
        let seat_in = |slice: Slice| map.placements(lane).get(slice)?.seat_of(store);
        let request = |task: &Task| {
            let seat = seat_in(task.slice).filter(|_| task.lane == lane)?;
            match &task.operation {
                Operation::WritePage(writing) if is_full => {
                    writing.reminder(seat).or_else(|| writing.request(seat))
                }
                operation => operation.request(seat),
            }
        };
        let tasks = self.tasks.iter().filter_map(|(ticket, task)| Some((*ticket, request(task)?)));
        let broadcasts = (self.broadcasts.iter())
            .filter_map(|(ticket, it)| Some((*ticket, it.request(map, lane, store)?)));
        let mut requests: Vec<(Ticket, Request)> = tasks.chain(broadcasts).collect();
        if let Some(seat) = seat_in(self.own_slice()).filter(|_| lane == Lane::Log) {
            requests.extend(self.own_log.requests(seat).map(|request| (OWN_LOG, request)));
        }
        requests.sort_by_key(|(ticket, _)| *ticket);
        let channel = self.channel(lane, store);
        channel.clear();
        requests.into_iter().for_each(|(ticket, request)| _ = channel.push(ticket, request, false));
        if channel.has_queue() {
            self.note_due(lane, store);
        }
    }

    fn call(&mut self, now: Moment, lane: Lane, store: StoreId) {
        let window_bytes = self.config.window_bytes;
        let (channel, ours) =
            (&mut self.channels[lane as usize][usize::from(store.0)], &self.heard.map);
        let (number, mut requests) = channel.start_call(now, window_bytes);
        let Channel { map_version, has_idle_seats, .. } = *channel;
        let mut map = MapNews::of(ours, map_version.unwrap_or(ours.version));
        map.ration(now, || &mut channel.next_whole_map);
        if lane == Lane::Log {
            self.round_trip.note_call(now, store, number);
        }
        requests.iter_mut().for_each(|(_, request)| self.own_log.refresh(request));
        self.withhold_writes(lane, store, &mut requests);
        let size = requests.iter().map(|(_, request)| request.size_bytes()).sum();
        let call = Call {
            number,
            map,
            boots: if has_idle_seats { self.boots_of_idle_seats(lane, store) } else { Vec::new() },
            progress: self.heard.counts_for(lane, store, number),
            fenced: if lane == Lane::Page { self.fenced.clone() } else { RangeSet::default() },
            requests,
        };
        self.frames.push_back((store, lane, protocol::encode(&call, size)));
    }

    fn give_up(&mut self) {
        self.is_fenced = true;
        self.tasks.clear();
        self.broadcasts.clear();
        self.waiting.clear();
        self.frames.clear();
        self.own_log = OwnLog::default();
        self.channels.iter_mut().flatten().for_each(Channel::clear);
        self.events.push_back(StorageEvent::Fenced);
    }

    fn channel(&mut self, lane: Lane, store: StoreId) -> &mut Channel {
        &mut self.channels[lane as usize][usize::from(store.0)]
    }
}
