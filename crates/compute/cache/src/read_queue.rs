//! Which page a shard reads from the stores next.
//!
//! The stores' client sends reads in order, as fast as its window allows. A long scan, or the retirement of many leaves,
//! could put seconds of them before a transaction's. So such *background* reads wait here, and their depth follows
//! how long reads take, as TCP's window does.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidepool_base::{Moment, PageId};

const MAX_IN_FLIGHT: usize = 512;
const FIRST_DEPTH: usize = 64;
const LEAST_DEPTH: usize = 2;
/// A read that takes longer has probably stood in a queue.
const SLOW: Duration = Duration::from_millis(50);
/// One that takes this long may never end, and must hold up no others.
const STUCK: Duration = Duration::from_secs(1);

pub struct ReadQueue {
    in_flight: usize,
    foreground: VecDeque<PageId>,
    background: VecDeque<PageId>,
    /// Each with when it began. There are at most `depth`.
    background_in_flight: FxHashMap<PageId, Moment>,
    depth: usize,
    /// One read at a time is timed.
    timed: Option<(PageId, Moment)>,
}

impl Default for ReadQueue {
    fn default() -> ReadQueue {
        ReadQueue {
            in_flight: 0,
            foreground: VecDeque::new(),
            background: VecDeque::new(),
            background_in_flight: FxHashMap::default(),
            depth: FIRST_DEPTH,
            timed: None,
        }
    }
}

impl ReadQueue {
    pub fn push(&mut self, page: PageId, is_background: bool) {
        if is_background { &mut self.background } else { &mut self.foreground }.push_back(page);
    }

    /// For a page that a transaction has come to wait for.
    pub fn promote(&mut self, page: PageId) {
        let place = self.background.iter().position(|&it| it == page);
        self.foreground.extend(place.and_then(|place| self.background.remove(place)));
    }

    pub fn start_next(&mut self, now: Moment) -> Option<PageId> {
        if self.in_flight >= MAX_IN_FLIGHT {
            return None;
        }
        let page = self.foreground.pop_front().or_else(|| {
            let page =
                self.background.pop_front_if(|_| self.background_in_flight.len() < self.depth)?;
            self.background_in_flight.insert(page, now);
            Some(page)
        })?;
        self.in_flight += 1;
        self.timed.get_or_insert((page, now));
        Some(page)
    }

    pub fn finish(&mut self, page: PageId, now: Moment) {
        match self.timed.take_if(|(timed, _)| *timed == page) {
            Some((_, since)) if now - since > SLOW => {
                self.depth = (self.background_in_flight.len() / 2).max(LEAST_DEPTH)
            }
            Some(_) if self.depth < FIRST_DEPTH || !self.background.is_empty() => {
                self.depth = MAX_IN_FLIGHT.min(2 * self.depth)
            }
            _ => {}
        }
        self.background_in_flight.remove(&page);
        self.in_flight -= 1;
    }

    /// A step of upkeep.
    pub fn overlook_stuck_reads(&mut self, now: Moment) {
        self.background_in_flight.retain(|_, since| now - *since < STUCK);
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
        (0..10_000).for_each(|number| queue.push(page(number), true));
        let depths = [1, 1, 1, 1, 90, 90, 90, 90, 90, 90, 90, 90].map(|millis| {
            let started = start_all(&mut queue, now);
            now += Duration::from_millis(millis);
            started.iter().for_each(|&number| queue.finish(page(number), now));
            started.len()
        });
        assert_eq!(depths, [64, 128, 256, 512, 512, 256, 128, 64, 32, 16, 8, 4]);

        assert_eq!(start_all(&mut queue, now).len(), LEAST_DEPTH);
        queue.push(page(10_000), false);
        queue.promote(page(9_999));
        assert_eq!(start_all(&mut queue, now), [10_000, 9_999]);
        queue.overlook_stuck_reads(now + STUCK);
        assert_eq!(start_all(&mut queue, now + STUCK).len(), LEAST_DEPTH);
    }
}
