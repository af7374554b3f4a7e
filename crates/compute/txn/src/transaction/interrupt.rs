//! How a running statement is stopped, and how it shares its thread.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use tokio::time::Instant;

use crate::EngineError;

thread_local! {
    /// That of the connection whose code the thread is running.
    static CURRENT: RefCell<Option<Arc<Interrupt>>> = const { RefCell::new(None) };
    /// Whether that counts. Each call of the engine clears this, which is cheaper than taking the interrupt away.
    static IS_GOVERNED: Cell<bool> = const { Cell::new(false) };
}

/// Stops a connection's statement, from any thread. It stays raised until it is cleared.
///
/// Statements are stopped this way, and never by dropping their futures, because a transaction
/// must collect the reply to each of its requests.
#[derive(Debug, Default)]
pub struct Interrupt {
    raised: AtomicBool,
    detail: Mutex<Detail>,
    /// Counts the starts and the ends of requests that may wait for a lock, so it is odd in one.
    lock_waits: AtomicU64,
    /// It is here since all the transactions of a connection share this.
    pub grounds: super::Grounds,
}

#[derive(Debug, Default)]
struct Detail {
    reason: Option<EngineError>,
    waker: Option<Waker>,
    deadline: Option<Instant>,
    row_wait_start: Option<Instant>,
}

impl Interrupt {
    /// The first reason wins, except that termination overrides all others.
    pub fn raise(&self, reason: EngineError) {
        self.raise_in(&mut self.detail(), reason);
    }

    fn raise_in(&self, detail: &mut Detail, reason: EngineError) {
        if detail.reason.is_none() || reason == EngineError::Terminated {
            detail.reason = Some(reason);
        }
        self.raised.store(true, Relaxed);
        if let Some(waker) = detail.waker.take() {
            waker.wake();
        }
    }

    /// Sets the time at which the statement has run for too long, for [`Self::expire`].
    pub fn set_deadline(&self, deadline: Option<Instant>) {
        self.detail().deadline = deadline;
    }

    /// Raises a statement timeout if the deadline has passed. A statement that computes without
    /// yielding keeps its own thread's timers from firing, so another thread calls this.
    pub fn expire(&self, now: Instant) {
        let detail = &mut self.detail();
        if detail.deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.raise_in(detail, EngineError::StatementTimeout);
        }
    }

    /// Runs `work` with `interrupt` as the one that [`Self::check_current`] looks at.
    #[inline]
    pub fn govern<T>(interrupt: Option<Arc<Interrupt>>, work: impl FnOnce() -> T) -> T {
        let was_governed = IS_GOVERNED.replace(interrupt.is_some());
        let outer = interrupt.map(|interrupt| CURRENT.replace(Some(interrupt)));
        let result = work();
        if let Some(outer) = outer {
            CURRENT.replace(outer);
        }
        IS_GOVERNED.replace(was_governed);
        result
    }

    #[inline]
    fn ask_current(ask: impl FnOnce(&Self) -> Result<(), EngineError>) -> Result<(), EngineError> {
        CURRENT.with_borrow(|it| it.as_deref().filter(|_| IS_GOVERNED.get()).map_or(Ok(()), ask))
    }

    /// For code that knows of no connection and yet may take long, such as the planner or the
    /// arithmetic of huge numbers.
    #[inline]
    pub fn check_current() -> Result<(), EngineError> {
        Self::ask_current(Self::check)
    }

    /// [`Self::watch`], for the same code.
    pub fn watch_current(waker: &Waker) -> Result<(), EngineError> {
        Self::ask_current(|it| it.watch(waker))
    }

    /// Wakes whoever watches, without stopping anything.
    pub fn wake(&self) {
        if let Some(waker) = self.detail().waker.take() {
            waker.wake();
        }
    }

    #[inline]
    pub fn check(&self) -> Result<(), EngineError> {
        if self.raised.load(Relaxed) { self.detail().reason.map_or(Ok(()), Err) } else { Ok(()) }
    }

    /// Lowers the interrupt, unless it is for termination.
    pub fn clear(&self) {
        self.lower_if(|reason| reason != EngineError::Terminated);
    }

    /// Lowers the interrupt if this is its reason.
    pub fn withdraw(&self, withdrawn: EngineError) {
        self.lower_if(|reason| reason == withdrawn);
    }

    fn lower_if(&self, applies: impl FnOnce(EngineError) -> bool) {
        if self.raised.load(Relaxed) {
            let mut detail = self.detail();
            detail.reason.take_if(|reason| applies(*reason));
            self.raised.store(detail.reason.is_some(), Relaxed);
        }
    }

    /// Like [`Self::check`], but also wakes `waker` when the interrupt is next raised.
    pub fn watch(&self, waker: &Waker) -> Result<(), EngineError> {
        let mut detail = self.detail();
        if !detail.waker.as_ref().is_some_and(|known| known.will_wake(waker)) {
            detail.waker = Some(waker.clone());
        }
        detail.reason.map_or(Ok(()), Err)
    }

    /// Names the lock request now running, if any, so that whoever has a clock can time it out.
    pub fn lock_wait(&self) -> Option<u64> {
        Some(self.lock_waits.load(Relaxed)).filter(|count| count % 2 == 1)
    }

    /// The last time at which a request is known to have begun waiting for one of its rows.
    pub fn row_wait_start(&self) -> Option<Instant> {
        self.detail().row_wait_start
    }

    pub(super) fn note_row_wait(&self, so_far: Duration) {
        self.detail().row_wait_start = Instant::now().checked_sub(so_far);
    }

    pub(super) fn toggle_lock_wait(&self) {
        self.lock_waits.fetch_add(1, Relaxed);
    }

    fn detail(&self) -> MutexGuard<'_, Detail> {
        self.detail.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// How long a transaction has computed without letting the thread do anything else.
#[derive(Default)]
pub(super) struct TimeSlice {
    steps: Cell<u32>,
    start: Cell<Option<Instant>>,
}

impl TimeSlice {
    const LENGTH: Duration = Duration::from_micros(300);
    const STEPS_PER_CLOCK_READING: u32 = 32;
    /// So a statement on a single row never reads the clock.
    const UNTIMED_STEPS: u32 = 2;

    /// Counts one step of work, and says whether it is time to yield. A step is usually a cheap row,
    /// but may be a slow one, so the clock is read often at the start of a slice.
    #[inline]
    pub fn step(&self) -> bool {
        let steps = self.steps.get().wrapping_add(1);
        self.steps.set(steps);
        let is_reading = steps.is_multiple_of(Self::STEPS_PER_CLOCK_READING)
            || steps.is_power_of_two()
                && (steps >= Self::UNTIMED_STEPS || self.start.get().is_some());
        is_reading && self.is_over()
    }

    pub fn is_over(&self) -> bool {
        let now = Instant::now();
        let start = self.start.get().unwrap_or(now);
        self.start.set(Some(start));
        now - start >= Self::LENGTH
    }

    pub fn restart(&self) {
        self.steps.set(0);
        self.start.set(None);
    }

    /// After a yield, when the work is known to be long.
    pub fn start_next(&self) {
        self.steps.set(0);
        self.start.set(Some(Instant::now()));
    }
}
