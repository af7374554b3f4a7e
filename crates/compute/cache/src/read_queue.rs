//! Which page a shard reads from the stores next.
//!
//! The stores' client sends reads in order, as fast as its window allows. A long scan, or the retirement of many leaves,
//! could put seconds of them before a transaction's. So such *background* reads wait here, and their depth follows
//! how long reads take, as TCP's window does.
//!
//! No one waits for the reads of a drain (`pending/keeper.rs`) either. One at a time is quick while cores and disks are idle,
//! and takes little from the clients while they are not. But the logs must be trimmed, so that depth grows with time.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidepool_base::{Moment, PageId};

use crate::message::Action;

const MAX_IN_FLIGHT: usize = 512;
const FIRST_DEPTH: usize = 64;
const LEAST_DEPTH: usize = 2;
/// A read that takes longer has probably stood in a queue.
const SLOW: Duration = Duration::from_millis(50);
/// One that takes this long may never end, and must hold up no others.
const STUCK: Duration = Duration::from_secs(1);

const DOUBLINGS_OF_A_DRAIN_PER_LAG: f64 = 2.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    Foreground,
    Background,
    Drain,
}

impl Rank {
    pub fn of(action: &Action) -> Rank {
        match action {
            Action::Drain { .. } => Rank::Drain,
            _ if action.is_background() => Rank::Background,
            _ => Rank::Foreground,
        }
    }
}

/// Reads that may wait.
struct Lane {
    waiting: VecDeque<PageId>,
    /// Each with when it began. There are at most `depth`.
    in_flight: FxHashMap<PageId, Moment>,
    depth: usize,
}

impl Lane {
    fn new(depth: usize) -> Lane {
        Lane { waiting: VecDeque::new(), in_flight: FxHashMap::default(), depth }
    }

    fn remove(&mut self, page: PageId) -> Option<PageId> {
        self.waiting.remove(self.waiting.iter().position(|&it| it == page)?)
    }

    fn start_next(&mut self, now: Moment) -> Option<PageId> {
        let page = self.waiting.pop_front_if(|_| self.in_flight.len() < self.depth)?;
        self.in_flight.insert(page, now);
        Some(page)
    }
}

pub struct ReadQueue {
    in_flight: usize,
    foreground: VecDeque<PageId>,
    background: Lane,
    drain: Lane,
    /// One read at a time is timed.
    timed: Option<(PageId, Moment)>,
}

impl Default for ReadQueue {
    fn default() -> ReadQueue {
        ReadQueue {
            in_flight: 0,
            foreground: VecDeque::new(),
            background: Lane::new(FIRST_DEPTH),
            drain: Lane::new(1),
            timed: None,
        }
    }
}

impl ReadQueue {
    pub fn push(&mut self, page: PageId, rank: Rank) {
        match rank {
            Rank::Foreground => self.foreground.push_back(page),
            Rank::Background => self.background.waiting.push_back(page),
            Rank::Drain => self.drain.waiting.push_back(page),
        }
    }

    /// For a page that one more operation has come to wait for.
    pub fn promote(&mut self, page: PageId, rank: Rank) {
        let found = match rank {
            Rank::Foreground => self.background.remove(page).or_else(|| self.drain.remove(page)),
            Rank::Background => self.drain.remove(page),
            Rank::Drain => None,
        };
        found.into_iter().for_each(|page| self.push(page, rank));
    }

    /// Writes have been pending for so many times the checkpoints' lag.
    pub fn pace_drain(&mut self, lags: f64) {
        let doublings = (DOUBLINGS_OF_A_DRAIN_PER_LAG * lags) as u32;
        self.drain.depth = 2_usize.saturating_pow(doublings).min(FIRST_DEPTH);
    }

    pub fn start_next(&mut self, now: Moment) -> Option<PageId> {
        if self.in_flight >= MAX_IN_FLIGHT {
            return None;
        }
        let page = self.foreground.pop_front().or_else(|| self.drain.start_next(now));
        let page = page.or_else(|| self.background.start_next(now))?;
        self.in_flight += 1;
        self.timed.get_or_insert((page, now));
        Some(page)
    }

    pub fn finish(&mut self, page: PageId, now: Moment) {
        match self.timed.take_if(|(timed, _)| *timed == page) {
            Some((_, since)) if now - since > SLOW => {
                self.background.depth = (self.background.in_flight.len() / 2).max(LEAST_DEPTH)
            }
            Some(_)
                if self.background.depth < FIRST_DEPTH || !self.background.waiting.is_empty() =>
            {
                self.background.depth = MAX_IN_FLIGHT.min(2 * self.background.depth)
            }
            _ => {}
        }
        self.background.in_flight.remove(&page);
        self.drain.in_flight.remove(&page);
        self.in_flight -= 1;
    }

    /// A step of upkeep.
    pub fn overlook_stuck_reads(&mut self, now: Moment) {
        for lane in [&mut self.background, &mut self.drain] {
            lane.in_flight.retain(|_, since| now - *since < STUCK);
        }
        self.timed.take_if(|(_, since)| now - *since >= STUCK);
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::TreeId;

    use super::*;

    fn page(number: u64) -> PageId {
        PageId { tree: TreeId(1), number }
    }

    fn start_all(queue: &mut ReadQueue, now: Moment) -> Vec<u64> {
        std::iter::from_fn(|| queue.start_next(now)).map(|page| page.number).collect()
    }

    #[test]
    fn background_reads_follow_the_pace_of_the_stores_and_let_others_pass() {
        let (mut queue, mut now) = (ReadQueue::default(), Moment::ZERO);
        (0..10_000).for_each(|number| queue.push(page(number), Rank::Background));
        let depths = [1, 1, 1, 1, 90, 90, 90, 90, 90, 90, 90, 90].map(|millis| {
            let started = start_all(&mut queue, now);
            now += Duration::from_millis(millis);
            started.iter().for_each(|&number| queue.finish(page(number), now));
            started.len()
        });
        assert_eq!(depths, [64, 128, 256, 512, 512, 256, 128, 64, 32, 16, 8, 4]);

        assert_eq!(start_all(&mut queue, now).len(), LEAST_DEPTH);
        queue.push(page(10_000), Rank::Foreground);
        queue.promote(page(9_999), Rank::Foreground);
        assert_eq!(start_all(&mut queue, now), [10_000, 9_999]);
        queue.overlook_stuck_reads(now + STUCK);
        assert_eq!(start_all(&mut queue, now + STUCK).len(), LEAST_DEPTH);
    }

    #[test]
    fn a_drain_begins_gently_and_holds_up_no_reader() {
        let (mut queue, now) = (ReadQueue::default(), Moment::ZERO);
        (0..100).for_each(|number| queue.push(page(number), Rank::Drain));
        queue.promote(page(50), Rank::Foreground);
        queue.promote(page(60), Rank::Background);
        assert_eq!(start_all(&mut queue, now), [50, 0, 60]);
        queue.pace_drain(1.0);
        assert_eq!(start_all(&mut queue, now), [1, 2, 3]);
        queue.pace_drain(f64::MAX);
        assert_eq!(start_all(&mut queue, now).len(), FIRST_DEPTH - 4);
    }
}
