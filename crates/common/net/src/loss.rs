//! Makes a lost packet cost milliseconds, where TCP's own timer would take 200.
//!
//! TCP resends a packet at once if later ones arrive without it. But a link mostly has one packet on its way, and
//! nothing behind that. So while a process sees losses, its links acknowledge each read at once, and
//! follow a write that is not acknowledged in time with a few heartbeats, which show the gap. That costs system
//! calls, so it stops when the losses do.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use tokio::net::TcpStream;

use crate::tcp::{self, Timer};

/// Each loss raises the process's score by this much, and each packet lowers it by one.
const PACKETS_PER_LOSS: i64 = 1000;
const LOSSY_SCORE: i64 = 3 * PACKETS_PER_LOSS;
const MAX_SCORE: i64 = 20 * PACKETS_PER_LOSS;
/// A kernel takes none that is shorter than two of its ticks.
const SHORT_TIMEOUTS_MICROS: [i32; 3] = [5_000, 8_000, 20_000];
const PACKETS_REMEMBERED: i32 = 200;

/// As many as TCP takes for proof of a loss.
pub(crate) const NUDGES: usize = 3;
pub(crate) const FIRST_PATIENCE: Duration = Duration::from_millis(1);
/// From here on, the other end is more likely gone.
pub(crate) const LAST_PATIENCE: Duration = Duration::from_millis(64);

static SCORE: AtomicI64 = AtomicI64::new(0);

#[inline]
pub(crate) fn is_network_lossy() -> bool {
    SCORE.load(Relaxed) >= LOSSY_SCORE
}

/// The kernel's timer is left with rare losses, and with those that leave the window no room for heartbeats.
pub(crate) fn shorten_timeout(socket: &TcpStream) {
    SHORT_TIMEOUTS_MICROS
        .into_iter()
        .find(|&it| tcp::set_timer(socket, Timer::ShortestTimeoutMicros, it));
}

/// Of one link.
#[derive(Default)]
pub(crate) struct LossCount {
    packets: u32,
    losses: u32,
    share: f64,
}

impl LossCount {
    /// Adds to the process's score, and returns how many in a thousand of the link's last packets were lost.
    pub fn update(&mut self, info: &tcp::Info) -> u16 {
        let rise = |last: &mut u32, new: u32| new.wrapping_sub(std::mem::replace(last, new)) as i32;
        let packets = rise(&mut self.packets, info.tcpi_data_segs_out);
        // A packet that arrived twice was only late.
        let losses =
            rise(&mut self.losses, info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups));
        let change = PACKETS_PER_LOSS * i64::from(losses) - i64::from(packets);
        SCORE.update(Relaxed, Relaxed, |score| (score + change).clamp(0, MAX_SCORE));
        let surprise = f64::from(losses) - self.share * f64::from(packets);
        self.share += surprise / f64::from(packets.max(PACKETS_REMEMBERED));
        // So that a link which is nearly idle is not blamed for minutes.
        self.share *= if losses == 0 { 0.95 } else { 1.0 };
        (1000.0 * self.share) as u16
    }
}
