//! `statement_timeout` and `lock_timeout`, at no cost to a session that sets neither.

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
    deadline: Cell<Option<Instant>>,
    /// The lock request that was last seen waiting, and since when.
    lock_wait: Cell<Option<(u64, Instant)>>,
    timer: RefCell<Option<Pin<Box<Sleep>>>>,
}

impl Alarm {
    /// Forgets a timeout that came too late for the last statement. A cancel request stays, since
    /// it is meant for all that the client has sent.
    pub fn restart(&self, statement_timeout: Option<Duration>) {
        let deadline = statement_timeout.map(|timeout| Instant::now() + timeout);
        if self.deadline.replace(deadline) != deadline {
            self.interrupt.set_deadline(deadline);
        }
        self.interrupt.withdraw(EngineError::StatementTimeout);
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
            Some((since + patience, EngineError::LockTimeout))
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
