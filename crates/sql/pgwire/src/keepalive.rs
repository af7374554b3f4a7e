//! Ending the session of a client whose machine has vanished, so that its locks are freed.
//!
//! A client counts as gone when its kernel has answered nothing for a while, though it was asked
//! several times, or has restarted and answers a probe with a reset. The kernel of a live client answers even if the program reads nothing.
//! One whose program has exited has not vanished: as in PostgreSQL, what it has asked for runs to its end.
//!
//! TCP's keepalive alone is not enough. It sends no probe while an answer is on its way, and a
//! session that waits for a lock does not look at its socket. `TCP_USER_TIMEOUT` would also cut off
//! a live client that has let its window fill. So a task for each connection asks the kernel.

use std::io;
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tidepool_net::tcp::{self, Timer};
use tidepool_session::Keepalive;
use tidepool_txn::{EngineError, Interrupt};
use tokio::net::TcpStream;
use tokio::task::{AbortHandle, spawn_local};

use crate::backend::Output;

/// Linux's numbers, which the C library does not have.
const TCP_CLOSE: u8 = 7;
const TCP_CLOSE_WAIT: u8 = 8;

/// Has the kernel ask a silent client whether it is there.
pub(crate) fn configure(stream: &TcpStream, keepalive: Keepalive) -> io::Result<()> {
    // A full window is probed ever more rarely, up to two minutes apart. Linux 6.15 can cap that.
    let longest_pause = keepalive.interval.as_millis().min(120_000) as i32;
    tcp::set_timer(stream, Timer::LongestTimeoutMillis, longest_pause);
    let probes = TcpKeepalive::new()
        .with_time(keepalive.idle)
        .with_interval(keepalive.interval)
        .with_retries(keepalive.count);
    SockRef::from(stream).set_tcp_keepalive(&probes)
}

/// Watches a connection until it is dropped.
pub(crate) struct Watch(AbortHandle);

impl Watch {
    /// `None` for a client within this process.
    pub fn start(output: &Rc<Output>, interrupt: &Arc<Interrupt>) -> Option<Watch> {
        let client = output.socket.tcp()?.peer_addr().ok();
        let watching = watch(Rc::downgrade(output), interrupt.clone(), client);
        Some(Watch(spawn_local(watching).abort_handle()))
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.0.abort();
    }
}

async fn watch(
    output: Weak<Output>,
    interrupt: Arc<Interrupt>,
    client: Option<SocketAddr>,
) -> Option<()> {
    let mut has_exited = false;
    loop {
        let keepalive = output.upgrade()?.keepalive();
        let state = tcp::info(&*output.upgrade()?.socket.tcp()?)?;
        has_exited |= state.tcpi_state == TCP_CLOSE_WAIT;
        // The kernel of a program that has exited forgets the connection too, after a minute.
        if has_vanished(&state, keepalive) || is_forgotten(&state) && !has_exited {
            tracing::warn!(?client, "ending the session of a client that has vanished");
            interrupt.raise(EngineError::Terminated);
            return None;
        }
        // A long interval must not hide a later, shorter one.
        tokio::time::sleep(keepalive.interval.min(Keepalive::default().interval)).await;
    }
}

fn has_vanished(state: &tcp::Info, Keepalive { idle, interval, count }: Keepalive) -> bool {
    let silence = state.tcpi_last_ack_recv.min(state.tcpi_last_data_recv);
    // The last of those may have been sent just now, so one alone says nothing.
    unanswered(state) >= count.max(2)
        && Duration::from_millis(silence.into()) >= idle + interval * count
}

/// Whether the connection has ended while the client's kernel owed an answer: by a reset, or because ours has given up.
fn is_forgotten(state: &tcp::Info) -> bool {
    state.tcpi_state == TCP_CLOSE && unanswered(state) > 0
}

fn unanswered(state: &tcp::Info) -> u32 {
    state.tcpi_retransmits.max(state.tcpi_probes).into()
}
