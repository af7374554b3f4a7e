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
const USUAL_TIMEOUT_MICROS: i32 = 200_000;

/// As many as TCP takes for proof of a loss.
pub(crate) const NUDGES: usize = 3;
pub(crate) const FIRST_PATIENCE: Duration = Duration::from_millis(1);
/// From here on, the other end is more likely gone.
pub(crate) const LAST_PATIENCE: Duration = Duration::from_millis(64);

static SCORE: AtomicI64 = AtomicI64::new(0);

pub(crate) fn mode() -> u8 {
    static M: std::sync::LazyLock<u8> = std::sync::LazyLock::new(|| std::env::var("TP_LOSS").map_or(3, |it| it.parse().unwrap()));
    *M
}

#[inline]
pub(crate) fn is_network_lossy() -> bool {
    SCORE.load(Relaxed) >= LOSSY_SCORE
}

/// What one link has added to the score.
#[derive(Default)]
pub(crate) struct LossCount {
    packets: u32,
    losses: u32,
    has_short_timeout: bool,
}

impl LossCount {
    pub fn update(&mut self, socket: &TcpStream) {
        let Some(info) = tcp::info(socket) else { return };
        let packets = info.tcpi_data_segs_out.wrapping_add(info.tcpi_data_segs_in);
        // A packet that arrived twice was only late.
        let losses = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
        let rise = |last: &mut u32, new: u32| i64::from(new.wrapping_sub(std::mem::replace(last, new)) as i32);
        let change = PACKETS_PER_LOSS * rise(&mut self.losses, losses) - rise(&mut self.packets, packets);
        SCORE.update(Relaxed, Relaxed, |score| (score + change).clamp(0, MAX_SCORE));
        self.adjust_timeout(socket);
    }

    /// The kernel's timer is the last resort, when the window has no room for heartbeats.
    pub fn adjust_timeout(&mut self, socket: &TcpStream) {
        let is_lossy = is_network_lossy() && mode() & 1 != 0;
        if std::mem::replace(&mut self.has_short_timeout, is_lossy) != is_lossy {
            let choices = if is_lossy { &SHORT_TIMEOUTS_MICROS[..] } else { &[USUAL_TIMEOUT_MICROS] };
            choices.iter().find(|&&it| tcp::set_timer(socket, Timer::ShortestTimeoutMicros, it));
        }
    }
}
