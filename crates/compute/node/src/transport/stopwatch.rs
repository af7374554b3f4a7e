//! Times a peer's answers, by stamps on a channel's heartbeats, as NTP does.
//!
//! ```text
//! stamps = sent:u32 echo:u32      microseconds, which wrap
//! ```
//!
//! The echo is the stamp that took longest, of those since the last heartbeat, plus the time since it was read.
//! So a round trip is the time on the wire and in the two sockets, where frames lie while a node is
//! stopped. Heartbeats never go by way of the relay, whose own pace would otherwise be everyone's.

use std::time::Duration;

use tidepool_base::Moment;

pub const STAMPS_BYTES: usize = 8;
/// Heartbeats come at odd intervals, so that they can't keep time with a node that stops and starts.
const LEAST_INTERVAL: Duration = Duration::from_millis(50);
const MOST_JITTER_MICROS: u64 = 30_000;
const SAMPLES: usize = 6;
/// The mean is over fewer samples if those are older, so that a stall shows for about this long.
const MEMORY: Duration = Duration::from_millis(400);
/// So much in such frames fills a link, and then a round trip says nothing about the peer.
const BULK_FRAME_BYTES: usize = 32 << 10;
const BULK_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Stopwatch {
    next_beat: Moment,
    /// The stamp to echo, less this node's time when it was read.
    offset: Option<u32>,
    /// The newest first.
    samples: [Option<Sample>; SAMPLES],
    /// Either way, since the last sample.
    bulk_bytes: usize,
    /// What the samples come to. Each tick asks for it.
    round_trip: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Sample {
    taken: Moment,
    round_trip: Duration,
    bulk_bytes: usize,
}

fn micros(moment: Moment) -> u32 {
    (moment.as_nanos() / 1000) as u32
}

impl Stopwatch {
    pub fn is_due(&self, now: Moment) -> bool {
        now >= self.next_beat
    }

    pub fn count_frame(&mut self, bytes: usize) {
        if bytes >= BULK_FRAME_BYTES {
            self.bulk_bytes += bytes;
        }
    }

    /// For a heartbeat that goes now.
    pub fn stamps(&mut self, now: Moment) -> [u8; STAMPS_BYTES] {
        let jitter =
            (now.as_nanos().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % MOST_JITTER_MICROS;
        self.next_beat = now + LEAST_INTERVAL + Duration::from_micros(jitter);
        let echo = self.offset.take().map_or(0, |offset| micros(now).wrapping_add(offset));
        (u64::from(echo) << 32 | u64::from(micros(now))).to_le_bytes()
    }

    pub fn handle_stamps(&mut self, stamps: [u8; STAMPS_BYTES], now: Moment) {
        let stamps = u64::from_le_bytes(stamps);
        let (sent, echo) = (stamps as u32, (stamps >> 32) as u32);
        let offset = sent.wrapping_sub(micros(now));
        if self.offset.is_none_or(|known| (offset.wrapping_sub(known) as i32) < 0) {
            self.offset = Some(offset);
        }
        if echo != 0 {
            // The peer's clock may run a little faster.
            let round_trip = (micros(now).wrapping_sub(echo) as i32).max(0);
            let round_trip = Duration::from_micros(round_trip as u64);
            let bulk_bytes = std::mem::take(&mut self.bulk_bytes);
            self.samples.rotate_right(1);
            self.samples[0] = Some(Sample { taken: now, round_trip, bulk_bytes });
            self.round_trip = self.mean();
        }
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    fn mean(&self) -> Option<Duration> {
        let newest = self.samples[0]?.taken;
        let recent = || self.samples.iter().flatten().filter(|it| newest - it.taken < MEMORY);
        let total: Duration = recent().map(|it| it.round_trip).sum();
        let is_clear = recent().map(|it| it.bulk_bytes).sum::<usize>() < BULK_BYTES;
        is_clear.then(|| total / recent().count() as u32)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The least and the most, in milliseconds, that a node makes of a peer which runs only at times.
    fn readings(one_way_ms: u64, runs_at: fn(u64) -> bool) -> (u128, u128) {
        let mut ends: [(Stopwatch, VecDeque<(u64, _)>); 2] = Default::default();
        let mut readings = Vec::new();
        for ms in 0..10_000 {
            for end in (0..2).filter(|&end| end == 0 || runs_at(ms)) {
                // The clocks differ, and the first wraps.
                let now = Moment::ZERO + Duration::from_millis(ms + [4_290_000, 77][end]);
                while let Some((_, stamps)) = ends[end].1.pop_front_if(|(due, _)| *due <= ms) {
                    ends[end].0.handle_stamps(stamps, now);
                }
                if ends[end].0.is_due(now) {
                    let stamps = ends[end].0.stamps(now);
                    ends[1 - end].1.push_back((ms + one_way_ms, stamps));
                }
            }
            readings.extend((ms > 2000).then(|| ends[0].0.round_trip().unwrap().as_millis()));
        }
        readings.sort_unstable();
        (readings[0], readings[readings.len() - 1])
    }

    #[test]
    fn it_measures_the_wire_and_a_peer_that_stops() {
        assert_eq!(readings(1, |_| true), (2, 2));
        assert_eq!(readings(28, |_| true), (56, 56));
        assert!(matches!(readings(1, |ms| ms % 100 < 10), (10.., ..93)));
        assert!(matches!(readings(1, |ms| ms % 800 < 100), (200.., ..703)));
    }

    #[test]
    fn a_link_full_of_bulk_says_nothing() {
        let mut stopwatch = Stopwatch::default();
        (0..2000).for_each(|_| stopwatch.count_frame(4 << 10));
        stopwatch.handle_stamps([1; STAMPS_BYTES], Moment::ZERO);
        assert!(stopwatch.round_trip().is_some());
        (0..4).for_each(|_| stopwatch.count_frame(256 << 10));
        stopwatch.handle_stamps([1; STAMPS_BYTES], Moment::ZERO);
        assert_eq!(stopwatch.round_trip(), None);
    }
}
