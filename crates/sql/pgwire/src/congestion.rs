//! Counts the large results that queue up in the network. The node's heartbeats wait behind those, which is no fault of its own.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidepool_net::tcp;

use crate::socket::Socket;

/// A smaller write is not worth a look, and less than this on its way makes no queue.
const BULK_BYTES: usize = 16 << 10;
const LEAST_QUEUE_MICROS: u32 = 4000;

static CONGESTED_BYTES: AtomicU64 = AtomicU64::new(0);

/// All that this process has written to clients behind such a queue.
pub fn congested_bytes() -> u64 {
    CONGESTED_BYTES.load(Relaxed)
}

#[inline]
pub(crate) fn note_write(socket: &Socket, bytes: usize) {
    if bytes >= BULK_BYTES
        && let Some(state) = socket.tcp().and_then(|stream| tcp::info(&stream))
        && state.tcpi_unacked as usize * state.tcpi_snd_mss as usize >= BULK_BYTES
        && state.tcpi_rtt >= LEAST_QUEUE_MICROS
    {
        CONGESTED_BYTES.fetch_add(bytes as u64, Relaxed);
    }
}
