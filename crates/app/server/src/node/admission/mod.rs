//! Admission control: which of a thread's clients get its time, when they want more than it has.
//!
//! New transactions wait in a [`Queue`], where they hold nothing. Logins and long statements are *background*
//! work, and share one slice in each round. `README.md` has the reasoning.

mod background;
mod jams;
mod leavers;
mod queue;
#[cfg(test)]
mod tests;
mod window;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidepool_base::{Moment, TransactionId, keep_warm};
use tidepool_net::now;
use tidepool_pgwire::{Holder, Turnstile};
use tidepool_txn::Interrupt;

use self::background::{Background, Sharer, Turn};
use self::jams::Jams;
use self::queue::{Client, Queue, Strain};
use super::hub::Hub;
use super::logins::Cost;
use super::vitals::Demand;

/// Once clients have had this much of a round, new transactions wait for the next.
const LONG_ROUND: Duration = Duration::from_millis(2);
/// A transaction that has computed for this long goes on in the background.
const LONG_WORK: Duration = Duration::from_millis(10);
/// No further background step begins in a round that has had this much.
const BACKGROUND_SLICE: Duration = Duration::from_micros(200);
/// While several wait for it, the slice is at least this part of the last round, up to a [`LONG_ROUND`]. Or else long rounds
/// would leave them next to nothing, and with them all who wait for their locks.
const BACKGROUND_SHARE: u32 = 5;
const SHORTEST_REVIEW: Duration = Duration::from_millis(2);
/// The shares of its time for which a thread must be awake to count as busy, and as saturated.
const BUSY: f64 = 0.4;
const SATURATED: f64 = 0.75;
/// On a saturated thread, an average step comes after so many others in its round, which took this long.
const STEPS_AHEAD: (f64, Duration) = (3.0, Duration::from_micros(200));
/// A connection that has lasted this long is a *regular*.
const REGULAR: Duration = Duration::from_secs(1);

pub(super) struct Admission {
    hub: Arc<Hub>,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    queue: Queue,
    jams: Jams,
    /// When the step that is running began.
    now: Moment,
    /// Whether that step has got a row for which it had waited long.
    ended_long_wait: bool,
    /// Whether it has answered a request in full.
    ended_request: bool,
    round: Round,
    lately: Lately,
    last_review: Clocks,
    background: Background,
    login_cost: Cost,
}

/// The time, and for how long the thread has slept and run.
#[derive(Clone, Copy, Default)]
struct Clocks {
    now: Moment,
    asleep: Duration,
    ran: Duration,
}

/// What clients have had since the thread last slept, or did its shard's work. A *step* is one poll of a client.
#[derive(Default)]
struct Round {
    turn: u64,
    began: Moment,
    /// The background's share of the last round.
    share: Duration,
    steps: u32,
    foreground: Duration,
    background: Duration,
}

/// Sums that decay with each review.
#[derive(Default)]
struct Lately {
    steps: f64,
    steps_ahead: f64,
    time_ahead: Duration,
    in_steps: Duration,
    elapsed: Duration,
    asleep: Duration,
    ran: Duration,
    for_regulars: Duration,
}

/// One connection's standing with its thread.
pub(super) struct Seat {
    admission: Rc<Admission>,
    client: Rc<Client>,
    since: Moment,
    /// How long its transaction has computed.
    worked: Cell<Duration>,
    sharer: Rc<Sharer>,
    holder: Cell<Option<Arc<Holder>>>,
}

impl Admission {
    pub fn new(hub: Arc<Hub>) -> Rc<Admission> {
        let last_review = Clocks { now: now(), ..Clocks::default() };
        let state = State { last_review, ..State::default() };
        Rc::new(Admission { hub, state: RefCell::new(state) })
    }

    /// For a new connection, which is in the background until it has logged in.
    pub fn seat(self: &Rc<Self>, application: u64, goes_ahead: bool) -> Seat {
        self.state.borrow_mut().login_cost.count();
        let (client, holder) = (Rc::new(Client::of(application)), Cell::default());
        let sharer = Rc::new(Sharer { goes_ahead, ..Sharer::default() });
        Seat {
            admission: self.clone(),
            client,
            since: now(),
            worked: Cell::new(LONG_WORK),
            holder,
            sharer,
        }
    }

    pub fn note_reply(&self, transaction: TransactionId, is_success: bool) {
        let state = &mut *self.state.borrow_mut();
        state.ended_long_wait |= state.jams.note_reply(transaction, is_success);
    }

    pub fn end_round(&self) {
        let state = &mut *self.state.borrow_mut();
        state.background.give_turn();
        if state.queue.waiting() > 0 {
            state.queue.admit(now());
        }
    }

    /// To be called on each tick.
    pub fn review(&self) {
        let (state, vitals) = (&mut *self.state.borrow_mut(), &self.hub.vitals);
        let (now, asleep) = (now(), vitals.time_asleep());
        let elapsed = now - state.last_review.now;
        if elapsed < SHORTEST_REVIEW {
            return;
        }
        let ran = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        let before = std::mem::replace(&mut state.last_review, Clocks { now, asleep, ran });
        state.lately.ran += ran.saturating_sub(before.ran);
        let strain = state.lately.review(elapsed, asleep - before.asleep);
        state.queue.waiting_steps = state.lately.waiting_steps();
        state.queue.share_of_core = state.lately.share_of_core();
        state.background.review();
        let long_waits = self.hub.core.lock().long_waits(now);
        let is_jammed = state.jams.review(now, long_waits, state.queue.usually_running());
        state.queue.review(now, elapsed, strain, is_jammed);
        *vitals.demand.lock() = Demand {
            queued: state.queue.waiting(),
            waited: state.queue.waited,
            given_up: state.queue.given_up,
            running: state.queue.usually_running(),
            share_of_regulars: state.lately.for_regulars.div_duration_f64(state.lately.elapsed),
            login_cost: state.login_cost.each(),
            waiting_logins: state.background.waiting_logins(),
        };
    }
}

impl State {
    /// Without foreground work, the background has the whole thread.
    fn has_time_for_background(&self) -> bool {
        self.round.background < BACKGROUND_SLICE.max(self.round.share) || self.lately.steps < 0.01
    }

    fn begin_round(&mut self, turn: u64, began: Moment) {
        let last =
            if self.background.is_empty() { Duration::ZERO } else { began - self.round.began };
        let share = LONG_ROUND.min(last / BACKGROUND_SHARE);
        self.round = Round { turn, began, share, ..Round::default() };
    }
}

impl Lately {
    /// How many steps wait at an average moment. Little's law gives that for the time in which others run. As many wait
    /// through the rest of a round, while the thread works for its shard and for other nodes.
    fn waiting_steps(&self) -> f64 {
        let awake = 1.0 - self.asleep.div_duration_f64(self.elapsed);
        awake * self.time_ahead.div_duration_f64(self.in_steps.max(Duration::from_nanos(1)))
    }

    fn share_of_core(&self) -> f64 {
        let awake = self.elapsed.saturating_sub(self.asleep);
        self.ran.div_duration_f64(awake.max(Duration::from_nanos(1)))
    }

    fn review(&mut self, elapsed: Duration, asleep: Duration) -> Strain {
        let Lately { steps, steps_ahead, time_ahead, .. } = *self;
        let (elapsed, asleep) = (self.elapsed + elapsed, self.asleep + asleep);
        *self = Lately {
            steps: steps * 0.75,
            steps_ahead: steps_ahead * 0.75,
            time_ahead: time_ahead * 3 / 4,
            in_steps: self.in_steps * 3 / 4,
            elapsed: elapsed * 3 / 4,
            asleep: asleep * 3 / 4,
            ran: self.ran * 3 / 4,
            for_regulars: self.for_regulars * 3 / 4,
        };
        let is_queueing =
            steps_ahead > steps * STEPS_AHEAD.0 && time_ahead > STEPS_AHEAD.1.mul_f64(steps);
        match 1.0 - asleep.div_duration_f64(elapsed) {
            SATURATED.. if is_queueing => Strain::Saturated,
            BUSY.. => Strain::Busy,
            _ => Strain::Light,
        }
    }
}

impl Seat {
    /// Runs the connection's task.
    pub async fn follow(&self, mut task: Pin<&mut impl Future<Output = ()>>) {
        poll_fn(|context| {
            let is_background = self.worked.get() >= LONG_WORK;
            if !self.begin_step(is_background, context.waker()) {
                return Poll::Pending;
            }
            let is_login = is_background && self.sharer.interrupt.get().is_none();
            let has_given_up = self.client.has_given_up.get();
            let progress = task.as_mut().poll(context);
            self.end_step(is_background, is_login, has_given_up);
            keep_warm(&*self.client);
            keep_warm(&*self.sharer);
            progress
        })
        .await;
    }

    fn begin_step(&self, is_background: bool, waker: &Waker) -> bool {
        let Admission { hub, state } = &*self.admission;
        let (state, turn) = (&mut *state.borrow_mut(), hub.vitals.turns());
        if state.round.turn != turn {
            state.begin_round(turn, now());
        }
        match self.sharer.turn.get() {
            Turn::Awaited => return false,
            Turn::Given => self.sharer.turn.set(Turn::Unasked),
            Turn::Unasked if !is_background => {}
            Turn::Unasked if state.background.is_empty() && state.has_time_for_background() => {}
            Turn::Unasked => {
                state.background.join(self.sharer.clone(), waker.clone());
                hub.bell().request_round();
                return false;
            }
        }
        state.now = now();
        true
    }

    fn end_step(&self, is_background: bool, is_login: bool, has_given_up: bool) {
        let Admission { hub, state } = &*self.admission;
        let state = &mut *state.borrow_mut();
        let took = now() - state.now;
        if !self.client.is_outside() {
            self.worked.set(self.worked.get() + took);
        }
        let has_answered = std::mem::take(&mut state.ended_request);
        self.sharer
            .worked
            .update(|worked| if has_answered { Duration::ZERO } else { worked + took });
        if std::mem::take(&mut state.ended_long_wait) {
            state.queue.note_long_wait(&self.client);
        }
        // It has a share of its own, and is no reason to let fewer in.
        if has_given_up && !is_background {
            return state.queue.leavers.cost.add(took);
        }
        let State { round, lately, now, .. } = state;
        if !is_background {
            lately.for_regulars += took * u32::from(*now - self.since >= REGULAR);
            lately.steps += 1.0;
            lately.steps_ahead += f64::from(round.steps);
            lately.time_ahead += round.foreground;
            lately.in_steps += took;
            (round.steps, round.foreground) = (round.steps + 1, round.foreground + took);
            return;
        }
        round.background += took;
        if is_login {
            state.login_cost.add(took);
            self.sharer.login_steps.update(|steps| steps.saturating_add(1));
        }
        if state.has_time_for_background() {
            state.background.give_turn();
        } else if !state.background.is_empty() {
            hub.bell().request_round();
        }
    }
}

impl Turnstile for Seat {
    fn try_enter(&self) -> bool {
        let Admission { hub, state } = &*self.admission;
        let state = &mut *state.borrow_mut();
        let round_is_long = state.round.foreground >= LONG_ROUND;
        if round_is_long {
            hub.bell().request_round();
        }
        state.queue.arrive(state.now, &self.client, round_is_long);
        !self.client.is_queued()
    }

    fn poll_turn(&self, context: &mut Context<'_>) -> Poll<()> {
        if !self.client.is_queued() {
            return Poll::Ready(());
        }
        self.client.waker.set(Some(context.waker().clone()));
        Poll::Pending
    }

    fn expect_request(&self, interrupt: &Arc<Interrupt>) {
        self.sharer.interrupt.get_or_init(|| interrupt.clone());
        self.admission.state.borrow_mut().ended_request = true;
    }

    fn note_login(&self, holder: Holder) {
        self.holder.set(Some(self.admission.hub.vitals.holders.add(holder)));
    }

    fn give_up(&self) -> bool {
        let state = &mut *self.admission.state.borrow_mut();
        state.queue.give_up(state.now, &self.client);
        self.worked.set(Duration::ZERO);
        !self.client.is_queued()
    }

    fn leave(&self) {
        let state = &mut *self.admission.state.borrow_mut();
        state.queue.leave(state.now, &self.client);
        self.worked.set(Duration::ZERO);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave();
    }
}
