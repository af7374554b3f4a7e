//! How hard a backup may read.
//!
//! It always gets `--percent` of the nodes' time. Beyond that it takes what they have to spare: it
//! speeds up while every node has idle time, and backs off as soon as one has none.

use std::cell::Cell;
use std::time::Duration;

use tidepool_base::Epoch;
use tidepool_server::{NodeStatus, Operator, Reached};
use tokio::time::{Instant, sleep, sleep_until};

/// More shards than this don't dilute the cost: most transactions then wait for the busy one.
const MAX_SHARERS: usize = 4;
/// Of a node's threads' time. Above it, transactions begin to queue.
const BUSY: f64 = 0.7;
const MAX_GROWTH: f64 = 8.0;
const INTERVAL: Duration = Duration::from_millis(250);
/// A piece that took longer was waiting for a recovery, which is no work to rest from.
const LONGEST_WORK: Duration = Duration::from_secs(1);
/// Nor is a small piece's wait for the network or a core. Its work is at most this, and that for each byte.
const WORK_PER_PIECE: Duration = Duration::from_millis(2);
const WORK_PER_BYTE: Duration = Duration::from_micros(1);

pub(crate) struct Pace {
    jobs: f64,
    /// How many pieces may be being read, on average, and the least that this falls to.
    streams: Cell<f64>,
    least_streams: f64,
    bytes_per_second: Option<f64>,
    /// When the bytes so far are paid for.
    paid_until: Cell<Instant>,
}

impl Pace {
    pub fn new(jobs: usize, shards: usize, percent: u32, mib_per_second: Option<u32>) -> Pace {
        let least_streams = match percent {
            100.. => jobs as f64,
            _ => f64::from(percent) / 100.0 * shards.clamp(1, MAX_SHARERS) as f64,
        };
        Pace {
            jobs: jobs as f64,
            streams: Cell::new(least_streams),
            least_streams,
            bytes_per_second: mib_per_second.map(|mib| f64::from(mib) * f64::from(1 << 20)),
            paid_until: Cell::new(Instant::now()),
        }
    }

    /// For a job that has just read a piece.
    pub async fn rest(&self, began: Instant, bytes: usize) {
        let cost = self.bytes_per_second.map_or(0.0, |rate| bytes as f64 / rate);
        self.paid_until.set(self.paid_until.get().max(began) + Duration::from_secs_f64(cost));
        let most_work = LONGEST_WORK.min(WORK_PER_PIECE + WORK_PER_BYTE.mul_f64(bytes as f64));
        let (took, paid_until) = (began.elapsed().min(most_work), self.paid_until.get());
        // The pace may rise meanwhile.
        let due = || paid_until.max(began + took.mul_f64(self.jobs / self.streams.get()));
        while Instant::now() < due() {
            sleep_until(due().min(Instant::now() + INTERVAL)).await;
        }
    }

    /// Runs for ever.
    pub async fn adapt(&self, operator: &Operator) {
        let mut before = operator.node_statuses().await.ok();
        loop {
            sleep(INTERVAL).await;
            let after = operator.node_statuses().await.ok();
            // If our reading were all that the nodes did, this would take the busiest just to the limit.
            let factor = match before.as_ref().zip(after.as_ref()).and_then(highest_use) {
                Some(used) if used < BUSY => (BUSY / used).min(MAX_GROWTH),
                _ => 0.5,
            };
            let wanted = self.streams.get() * factor;
            self.streams.set(wanted.min(self.jobs).max(self.least_streams));
            before = after;
        }
    }
}

type Statuses = (Epoch, Vec<Reached<NodeStatus>>);

/// What share of its threads' time the busiest node has wanted, if all have answered both times.
fn highest_use(((earlier, before), (later, after)): (&Statuses, &Statuses)) -> Option<f64> {
    let wanted = |node: &NodeStatus| node.processor_time + node.time_without_a_core;
    let highest = |so_far: f64, (before, after): (&Reached<NodeStatus>, &Reached<NodeStatus>)| {
        let (before, after) = (before.status.as_ref().ok()?, after.status.as_ref().ok()?);
        let available = after.uptime.checked_sub(before.uptime)? * after.threads as u32;
        Some(so_far.max(wanted(after).saturating_sub(wanted(before)).div_duration_f64(available)))
    };
    let highest = before.iter().zip(after).try_fold(0.0, highest);
    highest.filter(|_| earlier == later)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_job_rests_for_a_pieces_work_and_not_for_its_round_trip() {
        let pace = Pace::new(4, 4, 10, None);
        for (bytes, millis) in [(100, 200), (1 << 20, 2000)] {
            let began = Instant::now();
            sleep(Duration::from_millis(200)).await;
            pace.rest(began, bytes).await;
            assert!(began.elapsed().as_millis().abs_diff(millis) <= 1, "{bytes} bytes");
        }
    }
}
