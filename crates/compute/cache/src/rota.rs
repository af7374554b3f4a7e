//! When each dirty page gets its turn to be written.
//!
//! A write costs a node and three stores about the same, however few changes it takes. Where changes are
//! spread over very many pages, each would have a write nearly to itself. So a long queue is worked off at a steady *ration*, and its pages
//! wait past their time and gather more. A recovery then replays more, but reads hardly more pages (`journal/payday-bytes-and-misses.md`).

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use tidepool_base::{Moment, PageId};

use crate::batch::{BATCH, Batch};
use crate::config::Config;

/// In multiples of [`Config::checkpoint_lag`]: the ration goes through the whole queue in this time,
const USUAL_WAIT: f64 = 2.5;
/// and no page waits longer than this.
const LONGEST_WAIT: u32 = 3;
/// While some log is long, whatever the lag. Commits may be waiting for room in it.
const LONGEST_HURRIED_WAIT: Duration = Duration::from_millis(500);

/// Entries are stale if the page is gone, or due at another time.
#[derive(Default)]
pub struct Rota {
    /// In the order in which they fall due.
    routine: VecDeque<(Moment, PageId)>,
    punctual: BinaryHeap<Reverse<(Moment, PageId)>>,
    ration: f64,
    last_step: Moment,
    /// For the present step of upkeep.
    due_by: Moment,
    grace: Duration,
}

impl Rota {
    /// For a page that is due after the full lag, and may wait longer.
    pub fn add_routine(&mut self, due: Moment, page: PageId) {
        self.routine.push_back((due, page));
    }

    pub fn add_punctual(&mut self, due: Moment, page: PageId) {
        self.punctual.push(Reverse((due, page)));
    }

    pub fn begin_step(&mut self, now: Moment, config: &Config, is_hurried: bool) {
        let (lag, queued) = (config.checkpoint_lag, self.routine.len());
        let elapsed = now - std::mem::replace(&mut self.last_step, now);
        let is_rationed = queued > config.most_punctual_pages && !is_hurried;
        let pages_per_lag = (queued as f64 / USUAL_WAIT).max(config.most_punctual_pages as f64);
        let earned = (pages_per_lag * elapsed.div_duration_f64(lag)).min(queued as f64);
        self.ration = self.ration.clamp(0.0, 1.0) + earned;
        let hurried_wait = (lag / 8).min(LONGEST_HURRIED_WAIT);
        self.due_by = now + if is_hurried { lag - hurried_wait } else { Duration::ZERO };
        self.grace = if is_rationed { lag * (LONGEST_WAIT - 1) } else { Duration::ZERO };
    }

    pub fn take_due(&mut self) -> Batch<(Moment, PageId)> {
        std::iter::from_fn(|| self.take_next()).take(BATCH).collect()
    }

    fn take_next(&mut self) -> Option<(Moment, PageId)> {
        if let Some(next) = self.punctual.peek_mut().filter(|next| next.0.0 <= self.due_by) {
            return Some(PeekMut::pop(next).0);
        }
        let grace = if self.ration >= 1.0 { Duration::ZERO } else { self.grace };
        let next = self.routine.pop_front_if(|(due, _)| *due + grace <= self.due_by)?;
        self.ration -= 1.0;
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::TreeId;

    use super::*;

    /// Dirties so many pages in each step for 40 s, and a hot one. Returns the waits of both kinds, in seconds and in order.
    fn waits(pages_per_step: u64, is_hurried: bool) -> [Vec<u64>; 2] {
        let (config, mut rota) = (Config::default(), Rota::default());
        let mut waits = [Vec::new(), Vec::new()];
        for step in 0..3000 {
            let now = Moment::ZERO + Duration::from_millis(20 * step);
            let (due, page) = (now + config.checkpoint_lag, |tree| PageId { tree, number: step });
            if step < 2000 {
                (0..pages_per_step).for_each(|_| rota.add_routine(due, page(TreeId(0))));
                rota.add_punctual(due, page(TreeId(1)));
            }
            rota.begin_step(now, &config, is_hurried);
            while let Some((_, page)) = rota.take_next() {
                waits[page.tree.0 as usize].push((step - page.number + 25) / 50);
            }
        }
        assert_eq!(waits.each_ref().map(Vec::len), [2000 * pages_per_step as usize, 2000]);
        waits
    }

    #[test]
    fn only_a_long_queue_keeps_its_pages_waiting_and_never_for_long() {
        let longest = |waits: [Vec<u64>; 2]| waits.map(|it| it.into_iter().max().unwrap());
        assert_eq!(longest(waits(30, false)), [4, 4]);
        assert_eq!(longest(waits(500, false)), [12, 4]);
        assert_eq!(longest(waits(500, true)), [1, 1]);
        assert_eq!(waits(500, false)[0][700_000], 10);
    }

    #[test]
    fn a_long_log_does_not_wait_for_a_long_lag() {
        let config = Config { checkpoint_lag: Duration::from_secs(600), ..Config::default() };
        let mut rota = Rota::default();
        rota.add_routine(
            Moment::ZERO + config.checkpoint_lag,
            PageId { tree: TreeId(0), number: 0 },
        );
        let written = [false, true].map(|is_hurried| {
            rota.begin_step(Moment::ZERO + Duration::from_secs(1), &config, is_hurried);
            rota.take_due().len()
        });
        assert_eq!(written, [0, 1]);
    }
}
