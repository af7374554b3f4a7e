//! Which snapshots pages must keep old versions for.
//!
//! A young snapshot simply holds back all pruning, which costs nothing to say and little to do. If
//! an old one did, a row with 30,000 increments a second would keep every one of them. So an old
//! snapshot is *pinned*: it is named to every node, and pages keep just the versions that it sees.
//!
//! Every round carries the names, so their number is bounded, and the places are shared out by
//! transaction: each has its newest snapshot pinned before any has a second. A session with a
//! thousand cursors thus loses its own oldest, and takes nothing from a report beside it. A
//! snapshot without a place still reads what has not changed, and otherwise gets 40001.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tidepool_base::{Moment, Timestamp};
use tidepool_btree::Horizon;

use crate::config::Config;

const PIN_AFTER_ROUNDS: u32 = 4;
const MAX_PINNED_PER_NODE: usize = 256;
/// Under overload there may be more slow statements than places. They may hold back all pruning
/// for this long, rather than fail.
const GRACE: Duration = Duration::from_secs(5);

/// The time by which snapshots age. It runs only from round to round, so a clock that jumps, or a
/// stall in which nothing was written anyway, makes no snapshot old.
#[derive(Default)]
pub struct SnapshotClock {
    reading: Moment,
    last_round: Moment,
}

impl SnapshotClock {
    pub fn now(&self) -> Moment {
        self.reading
    }

    pub fn count_round(&mut self, now: Moment, config: &Config) {
        let elapsed = now - std::mem::replace(&mut self.last_round, now);
        self.reading += elapsed.min(config.round_interval);
    }

    /// How far pages may prune, given each transaction's snapshots and when they were taken. Any
    /// that this node gets later is at or above `limit`.
    pub fn horizon<'a>(
        &self,
        config: &Config,
        limit: Timestamp,
        transactions: impl Iterator<Item = &'a [(Timestamp, Moment)]>,
    ) -> Horizon {
        let (mut through, mut claims, mut own) = (limit, Vec::new(), Vec::new());
        for snapshots in transactions {
            for &(snapshot, taken) in snapshots {
                match self.reading - taken {
                    age if age < config.round_interval * PIN_AFTER_ROUNDS => {
                        through = through.min(snapshot);
                    }
                    age if age < config.max_snapshot_age => own.push((snapshot, age)),
                    _ => {}
                }
            }
            own.sort_unstable();
            own.dedup_by_key(|&mut (snapshot, _)| snapshot);
            claims.extend(own.drain(..).rev().take(MAX_PINNED_PER_NODE).enumerate());
        }
        claims.sort_unstable();
        let mut pinned = FxHashSet::default();
        for (rank, (snapshot, age)) in claims {
            if pinned.len() < MAX_PINNED_PER_NODE {
                pinned.insert(snapshot);
            } else if rank == 0 && age < GRACE {
                through = through.min(snapshot);
            }
        }
        let mut pinned = Vec::from_iter(pinned);
        pinned.sort_unstable();
        Horizon { through, pinned }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Timestamp = Timestamp(1_000_000);

    /// Each transaction took its snapshots at the start, and `age` has passed since.
    fn horizon_after(age: Duration, transactions: &[Vec<u64>]) -> Horizon {
        let taken = |own: &Vec<u64>| own.iter().map(|&it| (Timestamp(it), Moment::ZERO)).collect();
        let transactions: Vec<Vec<_>> = transactions.iter().map(taken).collect();
        let clock = SnapshotClock { reading: Moment::ZERO + age, ..SnapshotClock::default() };
        clock.horizon(&Config::default(), LIMIT, transactions.iter().map(Vec::as_slice))
    }

    #[test]
    fn a_thousand_cursors_neither_stop_pruning_nor_crowd_out_a_report() {
        let (cursors, report) = (Vec::from_iter(1..=1000), vec![500_000]);
        let horizon = horizon_after(Duration::from_secs(1), &[cursors, report]);
        assert_eq!((horizon.through, horizon.pinned.len()), (LIMIT, MAX_PINNED_PER_NODE));
        assert!(horizon.pinned.ends_with(&[Timestamp(1000), Timestamp(500_000)]));
    }

    #[test]
    fn a_crowd_of_slow_statements_holds_back_pruning_only_for_a_while() {
        let crowd = Vec::from_iter((1..=1000).map(|snapshot| vec![snapshot]));
        assert_eq!(horizon_after(GRACE / 2, &crowd).through, Timestamp(257));
        assert_eq!(horizon_after(GRACE, &crowd).through, LIMIT);
    }

    #[test]
    fn a_clock_that_jumps_ages_snapshots_by_one_round() {
        let (config, mut clock) = (Config::default(), SnapshotClock::default());
        clock.count_round(Moment::ZERO + 2 * config.max_snapshot_age, &config);
        assert_eq!(clock.now(), Moment::ZERO + config.round_interval);
    }
}
