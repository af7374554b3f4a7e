//! Who may begin a transaction now, and whose turn is next. `README.md` has the reasoning.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use tidepool_base::Moment;

use super::leavers::Leavers;
use super::window::{Place, Window};
use crate::node::line::{Line, Ticket};

/// A saturated thread lets in as many transactions as it ends in this much of its own running. Fewer would make thinner batches.
const RESIDENCE: Duration = Duration::from_millis(30);
/// Time without a core stretches that, since to hold transactions back would not shorten it. But only so many times.
const MOST_STRETCH: f64 = 4.0;
/// The same in a *flood*, when a few modest connections run among greedy ones. It costs up to a tenth of the throughput.
const RESIDENCE_IN_A_FLOOD: Duration = Duration::from_millis(12);
/// The same for so many reviews after a jam, since more transactions would only make the next.
const RESIDENCE_AFTER_A_JAM: (Duration, u32) = (Duration::from_millis(15), 400);
/// Each step that waits behind others stands for so many transactions that the thread holds up: it has also waited
/// for its round, and its work waits at the shards.
const HELD_UP_FOR_A_STEP: f64 = 8.0;
/// The most of the transactions that those few begin, and how long one of theirs is remembered.
const FEW: (f64, Duration) = (0.2, Duration::from_secs(2));
const LEAST_LIMIT: f64 = 8.0;
/// How many may arrive at once on a calm thread.
const BURST: f64 = 64.0;
/// No jam holds a connection back for longer.
pub(super) const LONGEST_HOLD: Duration = Duration::from_secs(2);
const LEAST_SUSPECTS: f64 = 3.0;
/// How many more than the greedy ones may run during a jam.
const MODEST_HEADROOM: f64 = 4.0;
/// A connection is taken not to use a jammed row after this many times the usual run without a long wait.
const RUNS_TO_CLEAR: f64 = 4.0;
/// An application is *small* while another has so many times its waiters.
const LARGER: usize = 8;
/// A transaction begins only with so many times the usual stay left of a timeout, and at least this share of it.
const TIME_NEEDED: (f64, f64) = (3.0, 0.2);

/// Seconds of credit. A connection spends them while it waits or works, and earns them twice as fast while idle.
const MOST_CREDIT: f64 = 2.0;
const MODEST_CREDIT: f64 = 1.0;
const FIRST_CREDIT: f64 = 0.05;
/// One long pause says little about what follows it.
const MOST_CREDIT_FOR_A_PAUSE: f64 = 0.5;
/// Nor does one long transaction, which may only have met a lock or a recovery.
const MOST_COST_OF_A_TRANSACTION: f64 = 0.015;

/// How busy the thread has been since the last review.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Strain {
    Light,
    Busy,
    /// It has no time to spare, and its clients' work waits behind each other's.
    Saturated,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Appetite {
    Modest,
    Unproven,
    Greedy,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Lane {
    appetite: Appetite,
    /// Whether its transactions may well join the queue of a jammed row.
    is_suspect: bool,
    is_of_small_application: bool,
}

const LANES: usize = 12;

impl Lane {
    fn numbered(number: usize) -> Lane {
        Lane {
            appetite: [Appetite::Modest, Appetite::Unproven, Appetite::Greedy][number / 4],
            is_suspect: number & 2 != 0,
            is_of_small_application: number & 1 != 0,
        }
    }

    fn number(self) -> usize {
        4 * self.appetite as usize
            + 2 * usize::from(self.is_suspect)
            + usize::from(self.is_of_small_application)
    }
}

/// What the queue knows of a connection.
#[derive(Default)]
pub(super) struct Client {
    /// The same for all that logged in with one user, database and `application_name`.
    application: u64,
    state: Cell<State>,
    pub waker: Cell<Option<Waker>>,
    /// Its credit as of some moment, from its first transaction on.
    credit: Cell<Option<(f64, Moment)>>,
    /// Its transactions since one waited long for a row.
    run: Cell<u32>,
    /// On its last transaction.
    pub has_given_up: Cell<bool>,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Outside,
    Queued {
        lane: usize,
        ticket: Ticket,
    },
    /// It has given up, and waits to be told so.
    Leaving,
    Inside {
        place: Place,
        as_suspect: Option<(Appetite, Place)>,
    },
}

impl Client {
    pub fn of(application: u64) -> Client {
        Client { application, ..Client::default() }
    }

    pub fn is_queued(&self) -> bool {
        matches!(self.state.get(), State::Queued { .. } | State::Leaving)
    }

    pub fn is_outside(&self) -> bool {
        matches!(self.state.get(), State::Outside)
    }

    fn end_pause(&self, now: Moment) -> Appetite {
        let (credit, since) = self.credit.get().unwrap_or((FIRST_CREDIT, now));
        let earned = (2.0 * (now - since).as_secs_f64()).min(MOST_CREDIT_FOR_A_PAUSE);
        let credit = (credit + earned).min(MOST_CREDIT);
        self.credit.set(Some((credit, now)));
        match credit {
            MODEST_CREDIT.. => Appetite::Modest,
            0.0.. => Appetite::Unproven,
            _ => Appetite::Greedy,
        }
    }

    fn spend_credit(&self, now: Moment, most: f64) {
        let spend = |(credit, since): (f64, Moment)| {
            ((credit - (now - since).as_secs_f64().min(most)).max(-MOST_CREDIT_FOR_A_PAUSE), now)
        };
        self.credit.set(self.credit.get().map(spend));
    }
}

pub(super) struct Queue {
    lanes: [Line<Rc<Client>>; LANES],
    /// How many wait, of each application that has waiters. And the one that has most, as of its last arrival.
    applications: BTreeMap<u64, usize>,
    largest_application: u64,
    pub leavers: Leavers<Rc<Client>>,
    last_lane: usize,
    waiting: usize,
    all: Window,
    /// With those that the window has stopped counting.
    inside: u32,
    suspects: Window,
    /// They are counted apart, so that the others never fill their headroom.
    modest_suspects: Window,
    /// Zero during one.
    reviews_since_jam: u32,
    /// How many transactions a connection that meets long waits runs between two.
    usual_run: f64,
    usually_running: f64,
    begun_a_second: f64,
    begun_since_review: u32,
    /// Of the last hundred transactions or so.
    modest_share: f64,
    /// Until when a modest connection is taken to be there.
    has_modest_until: Moment,
    /// Of all waiters together.
    pub waited: Duration,
    pub given_up: u64,
    /// How many steps of the running transactions wait behind others, at an average moment.
    pub waiting_steps: f64,
    /// For how much of the time that it was awake the thread has had a core.
    pub share_of_core: f64,
}

impl Default for Queue {
    fn default() -> Queue {
        Queue {
            lanes: Default::default(),
            applications: BTreeMap::new(),
            largest_application: 0,
            leavers: Leavers::default(),
            last_lane: 0,
            waiting: 0,
            all: Window::new(BURST),
            inside: 0,
            suspects: Window::new(f64::INFINITY),
            modest_suspects: Window::new(f64::INFINITY),
            reviews_since_jam: u32::MAX,
            usual_run: 64.0,
            usually_running: 0.0,
            begun_a_second: 0.0,
            begun_since_review: 0,
            modest_share: 0.0,
            has_modest_until: Moment::ZERO,
            waited: Duration::ZERO,
            given_up: 0,
            waiting_steps: 0.0,
            share_of_core: 1.0,
        }
    }
}

impl Queue {
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn usually_running(&self) -> f64 {
        self.usually_running
    }

    /// Lets the client in, or queues it. If the `round_is_long`, it waits at least for the next [`Queue::admit`].
    pub fn arrive(&mut self, now: Moment, client: &Rc<Client>, round_is_long: bool) {
        client.has_given_up.set(false);
        let run = client.run.replace(client.run.get().saturating_add(1));
        let is_suspect = f64::from(run) <= RUNS_TO_CLEAR * self.usual_run;
        let appetite = client.end_pause(now);
        let lane = Lane { appetite, is_suspect, is_of_small_application: false };
        let is_modest = lane.appetite == Appetite::Modest;
        self.modest_share += (f64::from(is_modest) - self.modest_share) / 100.0;
        if is_modest {
            self.has_modest_until = now + FEW.1;
        }
        if self.waiting == 0 && !round_is_long && self.has_room() && !self.is_held(lane) {
            return self.let_in(client, lane);
        }
        let is_of_small_application = self.count_in(client);
        let lane = Lane { is_of_small_application, ..lane }.number();
        let ticket = self.lanes[lane].join(now, client.clone());
        client.state.set(State::Queued { lane, ticket });
        if !round_is_long {
            self.admit(now);
        }
    }

    /// Says whether the new waiter's application is small.
    fn count_in(&mut self, client: &Client) -> bool {
        let most = self.applications.get(&self.largest_application).copied().unwrap_or(0);
        let own = self.applications.entry(client.application).or_default();
        (*own, self.waiting) = (*own + 1, self.waiting + 1);
        if *own > most {
            self.largest_application = client.application;
        }
        *own * LARGER <= most
    }

    fn count_out(&mut self, now: Moment, client: &Client, ticket: Ticket) {
        let own = self.applications.get_mut(&client.application).expect("it was counted");
        (*own, self.waiting) = (*own - 1, self.waiting - 1);
        if *own == 0 {
            self.applications.remove(&client.application);
        }
        self.waited += now - ticket.arrival;
        client.spend_credit(now, f64::INFINITY);
    }

    pub fn leave(&mut self, now: Moment, client: &Rc<Client>) {
        match client.state.take() {
            State::Outside | State::Leaving => return,
            State::Queued { lane, ticket } => {
                self.lanes[lane].give_up(now, ticket);
                self.count_out(now, client, ticket);
                self.given_up += 1;
            }
            State::Inside { place, as_suspect } => {
                self.all.leave(place);
                self.inside -= 1;
                as_suspect
                    .into_iter()
                    .for_each(|(appetite, place)| self.suspects_with(appetite).leave(place));
                self.admit(now);
            }
        }
        client.spend_credit(now, MOST_COST_OF_A_TRANSACTION);
    }

    /// For a waiter that keeps its connection. It may stay queued until it can be told.
    pub fn give_up(&mut self, now: Moment, client: &Rc<Client>) {
        self.leave(now, client);
        client.has_given_up.set(true);
        client.state.set(State::Leaving);
        self.leavers.join(now, client.clone());
        self.release_leavers();
    }

    fn release_leavers(&mut self) {
        while let Some(client) = self.leavers.release() {
            client.state.set(State::Outside);
            client.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    pub fn note_long_wait(&mut self, client: &Client) {
        self.usual_run += (f64::from(client.run.take()) - self.usual_run) / 4.0;
    }

    /// Fills the room that there is. The lanes take turns, so a short one is quick and none starves.
    pub fn admit(&mut self, now: Moment) {
        while self.waiting > 0 && self.has_room() {
            let is_open = |&lane: &usize| {
                let first = self.lanes[lane].first_arrival();
                first.is_some_and(|it| {
                    !self.is_held(Lane::numbered(lane)) || now - it >= LONGEST_HOLD
                })
            };
            let mut in_turn = (1..=LANES).map(|step| (self.last_lane + step) % LANES);
            let Some(lane) = in_turn.find(is_open) else { return };
            let stay = self.usually_running / self.begun_a_second.max(1.0);
            let needs = |timeout: Duration| {
                Duration::from_secs_f64(TIME_NEEDED.0 * stay).max(timeout.mul_f64(TIME_NEEDED.1))
            };
            let (is_held, line) = (self.is_held(Lane::numbered(lane)), &mut self.lanes[lane]);
            // A lane that is held opens for its first alone.
            let next = if is_held { line.call_first() } else { line.call(now, needs) };
            let (ticket, client) = next.expect("it has a first");
            self.last_lane = lane;
            self.count_out(now, &client, ticket);
            self.let_in(&client, Lane::numbered(lane));
            client.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    fn has_room(&self) -> bool {
        self.all.running() < self.all.limit
    }

    fn is_held(&self, lane: Lane) -> bool {
        let limit = if self.reviews_since_jam == 0 { 0.0 } else { self.suspects.limit };
        let headroom = if lane.appetite == Appetite::Greedy { 0.0 } else { MODEST_HEADROOM };
        let peers =
            if lane.appetite == Appetite::Modest { &self.modest_suspects } else { &self.suspects };
        lane.is_suspect && peers.running() >= limit + headroom
    }

    fn suspects_with(&mut self, appetite: Appetite) -> &mut Window {
        if appetite == Appetite::Modest { &mut self.modest_suspects } else { &mut self.suspects }
    }

    fn let_in(&mut self, client: &Client, lane: Lane) {
        let as_suspect =
            lane.is_suspect.then(|| (lane.appetite, self.suspects_with(lane.appetite).enter()));
        client.state.set(State::Inside { place: self.all.enter(), as_suspect });
        self.inside += 1;
        self.begun_since_review += 1;
    }

    /// Adjusts the limits. To be called every few milliseconds, `elapsed` after the last time.
    pub fn review(&mut self, now: Moment, elapsed: Duration, strain: Strain, is_jammed: bool) {
        let (begun, seconds) =
            (std::mem::take(&mut self.begun_since_review), elapsed.as_secs_f64());
        let weight = (seconds / 0.1).min(1.0);
        self.begun_a_second += (f64::from(begun) / seconds - self.begun_a_second) * weight;
        self.usually_running += (self.all.running() - self.usually_running) * weight;
        self.follow_strain(now, strain);
        self.follow_jam(is_jammed);
        self.all.note_review();
        self.suspects.note_review();
        self.modest_suspects.note_review();
        self.admit(now);
        self.leavers.earn(now, elapsed, self.waiting > 0 && strain != Strain::Light);
        self.release_leavers();
    }

    fn follow_strain(&mut self, now: Moment, strain: Strain) {
        let (limit, running) = (self.all.limit, self.all.running());
        let is_flood = now < self.has_modest_until && self.modest_share < FEW.0;
        let residence = match is_flood {
            true => RESIDENCE_IN_A_FLOOD,
            false if self.reviews_since_jam < RESIDENCE_AFTER_A_JAM.1 => RESIDENCE_AFTER_A_JAM.0,
            false => RESIDENCE.div_f64(self.share_of_core.clamp(1.0 / MOST_STRETCH, 1.0)),
        };
        let enough = (self.begun_a_second * residence.as_secs_f64()).max(LEAST_LIMIT);
        // The limit moves by a share of the thread's own queue. Transactions that wait for others take none of its
        // time, so to hold those back would only cut its rate, and steps that grew with them would make it swing.
        let excess = running.min(HELD_UP_FOR_A_STEP * self.waiting_steps - enough);
        // While the cluster stands still, the window empties though no transaction ends. They will need their room again.
        let in_use = limit.min(self.inside.into());
        self.all.limit = enough.max(match strain {
            Strain::Saturated => in_use - 0.05 * excess,
            _ if self.has_room() => (limit + 1.0).min(BURST.max(2.0 * running)).max(in_use),
            Strain::Busy => limit + 0.03 * limit.min(enough) + 0.5,
            Strain::Light => limit * 1.5,
        });
    }

    /// As in TCP's CUBIC, the limit falls with each jam, and grows faster the longer there is none.
    fn follow_jam(&mut self, is_jammed: bool) {
        let (limit, calm) = (self.suspects.limit, self.reviews_since_jam);
        self.suspects.limit = match is_jammed {
            true if calm == 0 => (limit * 0.98).max(LEAST_SUSPECTS),
            true => (limit.min(self.suspects.running()) * 0.9).max(LEAST_SUSPECTS),
            false => limit * (1.0 + f64::from(calm) / 10_000.0) + 0.07,
        };
        self.reviews_since_jam = if is_jammed { 0 } else { calm.saturating_add(1) };
    }
}
