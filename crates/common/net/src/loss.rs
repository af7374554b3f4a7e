//! Lost packets: how soon one is sent again, and how many a link has.

use tokio::net::TcpStream;

use crate::tcp::{self, Timer};

/// A kernel takes none that is shorter than two of its ticks.
const SHORT_TIMEOUTS_MICROS: [i32; 2] = [5_000, 20_000];
const PACKETS_REMEMBERED: i32 = 200;

/// TCP resends a packet at once if later ones arrive without it. But a link mostly has nothing behind the one
/// that is on its way, and is then left to a timer of at least 200 ms.
pub(crate) fn shorten_timeout(socket: &TcpStream) {
    let is_taken = |&micros: &i32| tcp::set_timer(socket, Timer::ShortestTimeoutMicros, micros);
    SHORT_TIMEOUTS_MICROS.into_iter().find(is_taken);
}

#[derive(Default)]
pub(crate) struct LossCount {
    packets: u32,
    losses: u32,
    share: f64,
}

impl LossCount {
    /// For each beat. Returns how many in a thousand of the link's last packets were lost.
    pub fn update(&mut self, info: &tcp::Info) -> u16 {
        // A packet that arrived twice was only late.
        self.count(
            info.tcpi_data_segs_out,
            info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups),
        )
    }

    fn count(&mut self, all_packets: u32, all_losses: u32) -> u16 {
        let rise = |last: &mut u32, new: u32| new.wrapping_sub(std::mem::replace(last, new)) as i32;
        let (packets, losses) =
            (rise(&mut self.packets, all_packets), rise(&mut self.losses, all_losses));
        let surprise = f64::from(losses) - self.share * f64::from(packets);
        self.share += surprise / f64::from(packets.max(PACKETS_REMEMBERED));
        // So that a link which is nearly idle is not blamed for minutes.
        self.share *= if losses == 0 { 0.95 } else { 1.0 };
        (1000.0 * self.share) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_link_is_judged_at_once_and_an_idle_one_not_by_one_loss() {
        assert_eq!(LossCount::default().count(5, 1), 5);
        let mut busy = LossCount::default();
        assert_eq!(busy.count(1000, 50), 50);
        assert_eq!((1..).find(|beat| busy.count(1000 + 6 * beat, 50) < 12), Some(18));
    }
}
