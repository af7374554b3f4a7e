//! The one place from which a transaction asks its engine.

use std::pin::Pin;
use std::task::{Context, Poll};

use super::{Result, Shared, Source, Transaction, draws};
use tidepool_protocol::Proviso;

use crate::{EngineError, Reply, Request, TableLockMode};

/// Whether it may be made while premises about rows are unverified. Any other request waits for their locks.
fn may_go_ahead(request: &Request) -> bool {
    match request {
        // These carry them.
        Request::Acquire(_) | Request::TryAcquire(_) | Request::Commit(_) => true,
        // Those statements came before them.
        Request::TakeTurns { .. } => true,
        // Their answers are only hints.
        Request::Glance(_) | Request::Glimpse(_) => true,
        // `draws.rs` keeps these in order, and the premise about the schema covers the last.
        Request::Sequence(..) | Request::TableLock { mode: TableLockMode::Shared, .. } => true,
        // These tell it nothing.
        Request::Unlock(_) | Request::Weaken(_) | Request::Accompany(_) | Request::Attach(_) => {
            true
        }
        Request::DrawEarly(_)
        | Request::DiscardDraw
        | Request::Rank { .. }
        | Request::ForgoRank
        | Request::LeaveChains => true,
        _ => false,
    }
}

/// A request under way. Nearly every future of a statement holds one, so it is kept small.
#[must_use = "a transaction must collect each reply"]
pub(super) enum Asking<'a> {
    Submitted {
        transaction: &'a Transaction,
        is_interruptible: bool,
        may_wait: bool,
        has_slept: bool,
    },
    /// Something else must be waited for first.
    Delayed(Pin<Box<dyn Future<Output = Result<Reply>> + 'a>>),
    Failed(EngineError),
}

impl Transaction {
    /// Await it at once.
    pub(super) fn request(&self, mut request: Request) -> Asking<'_> {
        if self.state().attempt.inheritance.puts_off(&mut request) {
            return Asking::Delayed(Box::pin(async { Ok(Reply::Unlocked) }));
        }
        match self.closed_to_deletion(&request) {
            Ok(None) => self.request_raw(request),
            Ok(Some(closed)) => Asking::Delayed(Box::pin(async move {
                self.enter(closed).await?;
                self.request(request).await
            })),
            Err(error) => Asking::Failed(error),
        }
    }

    pub(super) fn request_raw(&self, request: Request) -> Asking<'_> {
        if self.outruns_turns(&request)
            || self.outruns_guess(&request)
            || self.outruns_snapshot(&request)
            || self.outruns_premises(&request)
            || self.is_rehearsing()
        {
            return Asking::Delayed(Box::pin(self.prepare_and_submit(request)));
        }
        self.submit(request).unwrap_or_else(Asking::Failed)
    }

    fn outruns_turns(&self, request: &Request) -> bool {
        self.state().needs_turns_for(request)
    }

    fn outruns_guess(&self, request: &Request) -> bool {
        self.state().attempt.guess.as_ref().is_some_and(|guess| !guess.admits(request))
    }

    fn outruns_premises(&self, request: &Request) -> bool {
        let state = self.state();
        state.attempt.premises.has_rows() && !may_go_ahead(request) && !state.is_early_read(request)
    }

    async fn prepare_and_submit(&self, request: Request) -> Result<Reply> {
        if self.outruns_turns(&request) {
            Box::pin(self.take_turns(&[])).await?;
        }
        if self.outruns_guess(&request) {
            self.settle_guess().await?;
        }
        if self.outruns_snapshot(&request) {
            self.settle_wary_views().await?;
        }
        drop(self.usable_state()?);
        if self.outruns_premises(&request) {
            self.observe(Source::Rows).await?;
        }
        if self.is_rehearsing()
            && let Some(reply) = self.rehearse(&request).await?
        {
            return Ok(reply);
        }
        self.submit(request)?.await
    }

    pub(super) fn submit(&self, request: Request) -> Result<Asking<'_>> {
        let Shared { engine, id, interrupt, .. } = &*self.0;
        drop(self.usable_state()?);
        self.keep_to_script(&request)?;
        if !self.state().is_early_read(&request) {
            self.keep_to_rank(&request)?;
        }
        if self.state().would_outwait_findings(&request) {
            return Err(self.state().give_up_run());
        }
        let is_interruptible = !matches!(
            request,
            Request::Unlock(_)
                | Request::Weaken(_)
                | Request::Reopen(_)
                | Request::Leave(_)
                | Request::Intend(_)
                | Request::Unfollow
                | Request::Accompany(_)
        );
        if is_interruptible {
            interrupt.check()?;
        }
        {
            let attempt = &mut self.state().attempt;
            (attempt.sightings.latest, attempt.requests) =
                (None, attempt.requests.saturating_add(1));
        }
        self.state().attempt.draws.note_request(&request);
        let proviso = match &request {
            Request::Acquire(needs) => self.proviso_for(needs),
            _ => Proviso::default(),
        };
        self.state().attempt.waits.note_request(&request);
        if let Some(foreseeing) = &mut self.state().foreseeing {
            foreseeing.note_request(&request);
        }
        // The guess of one that has a rank is older than its draws.
        if draws::may_end_streak(&request)
            && !(self.has_made_all_draws() && matches!(request, Request::Guess))
        {
            self.give_back_spare_values();
        }
        let may_wait = matches!(
            request,
            Request::Lock { .. }
                | Request::Reserve { .. }
                | Request::Acquire(_)
                | Request::TryAcquire(_)
                | Request::TakeTurns { .. }
                | Request::LeaveChains
                | Request::TableLock { .. }
                | Request::Commit(_)
        ) || matches!(request, Request::Sequence(..))
            && self.state().turns.is_in_line();
        if may_wait {
            interrupt.toggle_lock_wait();
            self.before_possible_wait(&request);
        }
        let request = match request {
            Request::Acquire(needs) if proviso != Proviso::default() => {
                Request::AcquireWith(needs, proviso)
            }
            other => other,
        };
        interrupt.grounds.note_request(&request);
        self.state().has_asked_to_log =
            matches!(&request, Request::Commit(commit) if !commit.writes.is_empty());
        engine.submit(*id, request);
        Ok(Asking::Submitted { transaction: self, is_interruptible, may_wait, has_slept: false })
    }

    fn take_in(&self, reply: Result<Reply>, may_wait: bool) -> Result<Reply> {
        let interrupt = &self.0.interrupt;
        let is_logged = matches!(reply, Ok(Reply::Committed)) && self.state().has_asked_to_log;
        self.state().has_asked_to_log = is_logged;
        if is_logged {
            interrupt.grounds.note_logged_commit();
        }
        let reply = reply.map(|reply| self.state().note_turns_in(reply));
        if may_wait {
            interrupt.toggle_lock_wait();
            self.after_possible_wait(reply.as_ref().ok());
            if !matches!(reply, Err(EngineError::Cancelled)) {
                interrupt.withdraw(EngineError::LockTimeout);
            }
        }
        let reply = reply.map(|reply| self.state().awaited.note_reply(reply));
        if reply.as_ref().is_ok_and(draws::ends_streak) {
            self.give_back_spare_values();
        }
        reply.map_err(|error| match error {
            EngineError::Cancelled => interrupt.check().err().unwrap_or(error),
            // Locks in the order of its statements might have made no cycle.
            EngineError::Deadlock if self.may_be_in_lazy_cycle() => EngineError::ConcurrentUpdate,
            EngineError::Recovery
            | EngineError::NotServing(_)
            | EngineError::Cascade
            | EngineError::LostTurn
            | EngineError::Misfit(_) => self.fail(error),
            _ => error,
        })
    }
}

impl Future for Asking<'_> {
    type Output = Result<Reply>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<Reply>> {
        let (transaction, is_interruptible, may_wait, has_slept) = match self.get_mut() {
            Asking::Submitted { transaction, is_interruptible, may_wait, has_slept } => {
                (*transaction, is_interruptible, *may_wait, has_slept)
            }
            Asking::Delayed(work) => return work.as_mut().poll(context),
            Asking::Failed(error) => return Poll::Ready(Err(*error)),
        };
        let Shared { engine, id, interrupt, slice, .. } = &*transaction.0;
        let mut reply = engine.poll_reply(*id, context);
        if reply.is_pending() {
            slice.restart();
            interrupt.grounds.note_wait(&**engine);
            // What woke it may be the timer of a lock timeout.
            if std::mem::replace(has_slept, true) && may_wait {
                engine.lock_wait(*id).into_iter().for_each(|it| interrupt.note_row_wait(it));
            }
            if *is_interruptible && let Err(reason) = interrupt.watch(context.waker()) {
                if reason == EngineError::LockTimeout && engine.is_past_locks(*id) {
                    // It is no reason to leave an outcome unknown. Its timer starts again.
                    interrupt.note_row_wait(std::time::Duration::ZERO);
                    interrupt.withdraw(reason);
                } else {
                    *is_interruptible = false;
                    engine.cancel(*id);
                    reply = engine.poll_reply(*id, context);
                }
            }
        }
        reply.map(|reply| transaction.take_in(reply, may_wait))
    }
}
