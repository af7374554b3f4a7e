//! Where a connection waits before each transaction, while its thread has more work than it can do.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tidepool_net::tcp;
use tidepool_txn::{EngineError, Interrupt};
use tokio::time::Instant;

use crate::Holder;
use crate::socket::{Input, Socket};

/// A client that hangs up sooner after its request never meant to wait for the answer, and so has not given up on it.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(50);
/// More than a kernel takes from a client at once. One with a longer request is still sending when it gives up, so the rest never comes.
const MOST_READ_AHEAD_BYTES: usize = 8 << 20;
const TERMINATE: &[u8] = b"X\0\0\0\x04";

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

    /// Its statement is cancelled in the queue. Unless this says that it may fail now, [`Self::poll_turn`] tells when.
    fn give_up(&self) -> bool {
        self.leave();
        true
    }

    /// The connection is between transactions, and in no queue.
    fn leave(&self);
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EndOfWait {
    Turn,
    /// The interrupt is left for the statement. To fail a BEGIN instead would let the statements that were sent behind it run
    /// outside any transaction.
    Interrupt,
    /// The client has waited for an answer, and then hung up.
    HangUp,
}

/// Reads on meanwhile, since a hang-up comes behind all that the client has sent.
pub(crate) async fn wait_for_turn(
    turnstile: &dyn Turnstile,
    interrupt: &Interrupt,
    input: &mut Input,
    socket: &Socket,
) -> EndOfWait {
    let (mut last_request, mut is_open) = (Instant::now(), true);
    let end = poll_fn(|context| {
        while is_open && input.finds_room(MOST_READ_AHEAD_BYTES) {
            let known = input.unread().len();
            match input.poll_fill(socket, context) {
                Poll::Pending => break,
                Poll::Ready(Ok(())) if input.unread()[known..] == *TERMINATE => {}
                Poll::Ready(Ok(())) => last_request = Instant::now(),
                Poll::Ready(Err(end)) if waited(socket, &end, last_request) >= SHORTEST_TIMEOUT => {
                    return Poll::Ready(EndOfWait::HangUp);
                }
                Poll::Ready(Err(_)) => is_open = false,
            }
        }
        match interrupt.watch(context.waker()) {
            Ok(()) => turnstile.poll_turn(context).map(|()| EndOfWait::Turn),
            Err(_) => Poll::Ready(EndOfWait::Interrupt),
        }
    })
    .await;
    let is_terminated = interrupt.check() == Err(EngineError::Terminated);
    match end {
        EndOfWait::Turn => {}
        EndOfWait::Interrupt if !is_terminated => {
            if !turnstile.give_up() {
                poll_fn(|context| turnstile.poll_turn(context)).await;
            }
        }
        EndOfWait::Interrupt | EndOfWait::HangUp => turnstile.leave(),
    }
    end
}

/// The time from a client's last request to the `end` of its stream. This thread may have been late for either, so the kernel is asked.
fn waited(socket: &Socket, end: &io::Error, last_request: Instant) -> Duration {
    let Some(times) = socket.tcp().and_then(|it| tcp::info(&it)) else {
        return last_request.elapsed();
    };
    let [since_request, since_answer, since_end] =
        [times.tcpi_last_data_recv, times.tcpi_last_data_sent, times.tcpi_last_ack_recv]
            .map(|millis| Duration::from_millis(millis.into()));
    // It keeps no time for a reset. And what came last may only acknowledge the answer to an earlier request.
    let since_end =
        if end.kind() == io::ErrorKind::UnexpectedEof { since_end } else { Duration::ZERO };
    let since_request = if since_request <= since_answer { since_request } else { Duration::ZERO };
    last_request.elapsed().max(since_request).saturating_sub(since_end)
}
