//! Notices bulk that queues up in the network. Heartbeats and replies wait behind it, which is no fault of either end.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::net::TcpStream;

use crate::tcp;

/// Less than this on its way makes no queue.
pub const BULK_BYTES: usize = 16 << 10;
const LEAST_QUEUE_MICROS: u32 = 4000;
/// A link that moves [`BULK_BYTES`] in this time carries more than heartbeats.
const SAMPLE: Duration = Duration::from_millis(200);

static CONGESTED_BYTES: AtomicU64 = AtomicU64::new(0);

/// All that this process has sent or received behind such a queue.
pub fn congested_bytes() -> u64 {
    CONGESTED_BYTES.load(Relaxed)
}

/// For a large write, before it is made.
pub fn note_sending(stream: &TcpStream, bytes: usize) {
    note_if(stream, bytes, |it| it.tcpi_unacked as usize * it.tcpi_snd_mss as usize >= BULK_BYTES);
}

/// For a large frame either way, or a large part of a stream that has arrived.
pub fn note_bulk(stream: &TcpStream, bytes: usize) {
    note_if(stream, bytes, |_| true);
}

fn note_if(stream: &TcpStream, bytes: usize, is_full: impl Fn(&tcp::Info) -> bool) {
    let is_queued = |it: &tcp::Info| it.tcpi_rtt.max(it.tcpi_rcv_rtt) >= LEAST_QUEUE_MICROS;
    if tcp::info(stream).is_some_and(|it| is_queued(&it) && is_full(&it)) {
        CONGESTED_BYTES.fetch_add(bytes as u64, Relaxed);
    }
}

/// Whether bulk is getting through a link, though no whole frame may have for a while.
#[derive(Default)]
pub(crate) struct Flow {
    last_sample: Option<(Instant, u64)>,
    is_moving: bool,
}

impl Flow {
    /// It must be asked again and again, and says no at first.
    pub fn is_moving(&mut self, stream: &TcpStream) -> bool {
        if self.last_sample.is_none_or(|(at, _)| at.elapsed() >= SAMPLE) {
            let moved =
                tcp::info(stream).map_or(0, |it| it.tcpi_bytes_acked + it.tcpi_bytes_received);
            let last = self.last_sample.replace((Instant::now(), moved));
            self.is_moving = last.is_some_and(|(at, before)| {
                at.elapsed() < 3 * SAMPLE && moved.saturating_sub(before) >= BULK_BYTES as u64
            });
        }
        self.is_moving
    }
}
