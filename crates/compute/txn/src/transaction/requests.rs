//! The one place from which a transaction asks its engine.

use std::future::poll_fn;

use super::{Result, Shared, Source, Transaction, draws};
use crate::{EngineError, Reply, Request, TableLockMode};

/// Whether it may be made while premises about rows are unverified. Any other request waits for their locks.
fn may_go_ahead(request: &Request) -> bool {
    match request {
        // These carry them.
        Request::Acquire(_) | Request::Commit(_) => true,
        // Their answers are only hints.
        Request::Glance(_) | Request::Glimpse(_) => true,
        // `draws.rs` keeps these in order, and the premise about the schema covers the last.
        Request::Sequence(..) | Request::TableLock { mode: TableLockMode::Shared, .. } => true,
        // These tell it nothing.
        Request::Unlock(_) | Request::Weaken(_) | Request::Accompany(_) | Request::Attach(_) => {
            true
        }
        Request::DrawEarly(_) | Request::DiscardDraw => true,
        _ => false,
    }
}

impl Transaction {
    pub(super) async fn request(&self, mut request: Request) -> Result<Reply> {
        if self.state().attempt.puts_off(&mut request) {
            return Ok(Reply::Unlocked);
        }
        self.enter_to_delete(&request).await?;
        self.request_raw(request).await
    }

    pub(super) async fn request_raw(&self, request: Request) -> Result<Reply> {
        let Shared { engine, id, interrupt, slice, .. } = &*self.0;
        if self.state().attempt.guess.as_ref().is_some_and(|guess| !guess.admits(&request)) {
            self.settle_guess().await?;
        }
        if !self.usable_state()?.attempt.premises.slots.is_empty() && !may_go_ahead(&request) {
            Box::pin(self.observe(Source::Rows)).await?;
        }
        if self.is_rehearsing()
            && let Some(reply) = Box::pin(self.rehearse(&request)).await?
        {
            return Ok(reply);
        }
        self.keep_to_script(&request)?;
        let mut interruptible = !matches!(
            request,
            Request::Unlock(_) | Request::Weaken(_) | Request::Unfollow | Request::Accompany(_)
        );
        if interruptible {
            interrupt.check()?;
        }
        self.state().attempt.draws.note_request(&request);
        if draws::may_end_streak(&request) {
            self.give_back_spare_values();
        }
        let may_wait = matches!(
            request,
            Request::Lock { .. }
                | Request::Reserve { .. }
                | Request::Acquire(_)
                | Request::LeaveChains
                | Request::TableLock { .. }
                | Request::Commit(_)
        );
        if may_wait {
            interrupt.toggle_lock_wait();
        }
        engine.submit(*id, request);
        let mut has_slept = false;
        let reply = poll_fn(|context| {
            let mut reply = engine.poll_reply(*id, context);
            if reply.is_pending() {
                slice.restart();
                // What woke it may be the timer of a lock timeout.
                if std::mem::replace(&mut has_slept, true) && may_wait {
                    engine.lock_wait(*id).into_iter().for_each(|it| interrupt.note_row_wait(it));
                }
                if interruptible && interrupt.watch(context.waker()).is_err() {
                    interruptible = false;
                    engine.cancel(*id);
                    reply = engine.poll_reply(*id, context);
                }
            }
            reply
        })
        .await;
        if may_wait {
            interrupt.toggle_lock_wait();
            if !matches!(reply, Err(EngineError::Cancelled)) {
                interrupt.withdraw(EngineError::LockTimeout);
            }
        }
        let reply = reply.map(|reply| self.note_turned_away(reply));
        if reply.as_ref().is_ok_and(draws::ends_streak) {
            self.give_back_spare_values();
        }
        reply.map_err(|error| match error {
            EngineError::Cancelled => interrupt.check().err().unwrap_or(error),
            EngineError::Recovery | EngineError::NotServing(_) | EngineError::Cascade => {
                self.fail(error)
            }
            _ => error,
        })
    }
}
