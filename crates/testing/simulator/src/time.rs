//! True time, the events that wait for it, and the imperfect clocks that processes read.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use tidepool_base::Moment;

/// True time since the run began. No simulated process can read it.
pub type Time = Duration;

pub const NEVER: Time = Duration::MAX;

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Events in order of time, and then of scheduling.
pub struct Timeline<Event> {
    now: Time,
    scheduled: u64,
    /// Nanoseconds, order of scheduling, and position in `events`.
    due: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: slab::Slab<Event>,
}

impl<Event> Timeline<Event> {
    pub fn new() -> Self {
        Timeline {
            now: Time::ZERO,
            scheduled: 0,
            due: BinaryHeap::new(),
            events: slab::Slab::new(),
        }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// A time that nothing else has, so that the history is totally ordered.
    pub fn stamp(&mut self) -> Time {
        self.now += Duration::from_nanos(1);
        self.now
    }

    pub fn at(&mut self, time: Time, event: Event) {
        self.scheduled += 1;
        let position = self.events.insert(event);
        self.due.push(Reverse((time.as_nanos() as u64, self.scheduled, position)));
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    pub fn next(&mut self) -> Option<Event> {
        let Reverse((nanos, _, position)) = self.due.pop()?;
        self.now = self.stamp().max(Duration::from_nanos(nanos));
        Some(self.events.remove(position))
    }
}

/// One process's monotonic clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    since: Time,
    reading: Moment,
    /// How many of its nanoseconds pass in a thousand true ones.
    rate: u64,
}

impl Clock {
    pub const EXACT: u64 = 1000;

    pub fn new(now: Time, reading: Moment, rate: u64) -> Clock {
        Clock { since: now, reading, rate }
    }

    pub fn read(&self, now: Time) -> Moment {
        let elapsed = (now - self.since).as_nanos() as u64;
        self.reading + Duration::from_nanos(elapsed * self.rate / Self::EXACT)
    }

    pub fn set_rate(&mut self, now: Time, rate: u64) {
        *self = Clock::new(now, self.read(now), rate);
    }

    pub fn jump(&mut self, ahead: Duration) {
        self.reading += ahead;
    }
}
