//! `statement_timeout`, `lock_timeout` and `transaction_timeout`, at no cost to a session that sets none.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use tidepool_txn::{EngineError, Interrupt};
use tokio::time::{Instant, Sleep, sleep_until};

#[derive(Default)]
pub(crate) struct Alarm {
    pub interrupt: Arc<Interrupt>,
    pub lock_timeout: Cell<Option<Duration>>,
    /// The transaction runs again because a lock timed out, so it has done its waiting.
    pub has_waited: Cell<bool>,
    /// A lock's timeout counts as the statement's, which no WHEN OTHERS catches.
    lock_ends_statement: bool,
    /// How long the next statement has already waited to begin.
    pub queued_for: Cell<Duration>,
    deadline: Cell<Option<Instant>>,
    /// It stops a statement as the other does. The session then finds that no time is left.
    transaction_deadline: Cell<Option<Instant>>,
    /// The lock request that was last seen waiting, and since when.
    lock_wait: Cell<Option<(u64, Instant)>>,
    timer: RefCell<Option<Pin<Box<Sleep>>>>,
}

impl Alarm {
    pub fn raising(interrupt: Arc<Interrupt>) -> Alarm {
        Alarm { interrupt, ..Alarm::default() }
    }

    /// For work that must end once it has waited so long for a lock, whatever its functions set or catch.
    pub fn for_locks(interrupt: Arc<Interrupt>, patience: Duration) -> Alarm {
        Alarm {
            lock_timeout: Cell::new(Some(patience)),
            lock_ends_statement: true,
            ..Alarm::raising(interrupt)
        }
    }

    /// Forgets a timeout that came too late for the last statement. A cancel request stays, since
    /// it is meant for all that the client has sent.
    pub fn restart(&self, statement_timeout: Option<Duration>) {
        let left = statement_timeout.map(|timeout| timeout.saturating_sub(self.queued_for.get()));
        self.set_deadline(left.map(|left| Instant::now() + left));
        match left {
            Some(Duration::ZERO) => self.interrupt.raise(EngineError::StatementTimeout),
            _ => self.interrupt.withdraw(EngineError::StatementTimeout),
        }
    }

    fn set_deadline(&self, of_statement: Option<Instant>) {
        let deadline = of_statement.into_iter().chain(self.transaction_deadline.get()).min();
        if self.deadline.replace(deadline) != deadline {
            self.interrupt.set_deadline(deadline);
        }
    }

    /// For an open transaction. As in PostgreSQL, a new limit leaves a time that is running as it is.
    pub fn time_transaction(&self, timeout: Option<Duration>) {
        let running = self.transaction_deadline.get();
        let deadline = timeout.map(|it| running.unwrap_or_else(|| Instant::now() + it));
        self.transaction_deadline.set(deadline);
        if deadline != running {
            self.set_deadline(self.deadline.get().filter(|&it| Some(it) != running));
        }
    }

    /// A transaction that was stopped for its time stays overdue, so that its session ends.
    pub fn end_transaction(&self) {
        if self.transaction_time_left() != Some(Duration::ZERO) || self.interrupt.check().is_ok() {
            self.time_transaction(None);
        }
    }

    pub fn transaction_time_left(&self) -> Option<Duration> {
        Some(self.transaction_deadline.get()?.saturating_duration_since(Instant::now()))
    }

    /// Runs `work`, and raises the interrupt if it takes too long.
    pub fn watch<T>(&self, mut work: Pin<&mut impl Future<Output = T>>) -> impl Future<Output = T> {
        poll_fn(move |context| {
            let progress = work.as_mut().poll(context);
            if progress.is_pending()
                && let Some((deadline, reason)) = self.next_deadline()
                && self.has_passed(deadline, context)
            {
                self.interrupt.raise(reason);
            }
            progress
        })
    }

    fn next_deadline(&self) -> Option<(Instant, EngineError)> {
        let for_statement = self.deadline.get().map(|at| (at, EngineError::StatementTimeout));
        let for_lock = self.lock_timeout.get().and_then(|timeout| {
            let request = self.interrupt.lock_wait()?;
            let known = self.lock_wait.get().filter(|(waiting, _)| *waiting == request);
            let (_, since) = known.unwrap_or_else(|| (request, Instant::now()));
            self.lock_wait.set(Some((request, since)));
            // As in PostgreSQL, each row has the whole time.
            let since = self.interrupt.row_wait_start().map_or(since, |start| start.max(since));
            let patience = if self.has_waited.get() { timeout / 8 } else { timeout };
            let reason = if self.lock_ends_statement {
                EngineError::StatementTimeout
            } else {
                EngineError::LockTimeout
            };
            Some((since + patience, reason))
        });
        let is_raised = || self.interrupt.check().is_err();
        for_statement.into_iter().chain(for_lock).min_by_key(|(at, _)| *at).filter(|_| !is_raised())
    }

    fn has_passed(&self, deadline: Instant, context: &mut Context<'_>) -> bool {
        let mut timer = self.timer.borrow_mut();
        let timer = timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if timer.deadline() != deadline {
            timer.as_mut().reset(deadline);
        }
        timer.as_mut().poll(context).is_ready()
    }
}
