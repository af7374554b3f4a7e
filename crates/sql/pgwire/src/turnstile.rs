//! Where a connection waits before each transaction, while its thread has more work than it can do.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use tidepool_txn::Interrupt;

use crate::Holder;

/// One connection's way past admission control.
pub trait Turnstile {
    /// Asks to begin a transaction. Unless this says yes, the connection is now in the queue.
    fn try_enter(&self) -> bool;

    /// Ready once its turn has come.
    fn poll_turn(&self, context: &mut Context<'_>) -> Poll<()>;

    /// The connection is ready for its client's next request, which `interrupt` may stop.
    fn expect_request(&self, _interrupt: &Arc<Interrupt>) {}

    /// Comes once, before the session's first statement.
    fn note_login(&self, _holder: Holder) {}

    /// The connection is between transactions, and in no queue.
    fn leave(&self);
}

/// An interrupt ends the wait, and is left for the statement. To fail a BEGIN here instead would let the
/// statements that were sent behind it run outside any transaction.
pub(crate) async fn wait_for_turn(turnstile: &dyn Turnstile, interrupt: &Interrupt) {
    poll_fn(|context| {
        if interrupt.watch(context.waker()).is_ok() {
            return turnstile.poll_turn(context);
        }
        turnstile.leave();
        Poll::Ready(())
    })
    .await;
}
