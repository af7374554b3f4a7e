//! Reading a sealed log. An entry has only ever had one content, so any store that has it will do.

use std::time::Duration;

use tidepool_base::storage::{LogIndex, StorageEvent};
use tidepool_base::{Incarnation, Moment};

use super::operation::{Conclusion, Context, Seats, Step};
use crate::Seat;
use crate::protocol::{Request, Response};

/// How long to wait before asking every store that doesn't already owe an answer.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// At first it waits twice as long as the last read took, up to this. Three replies would share a slow link.
const LONGEST_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct LogReading {
    log: Incarnation,
    from: LogIndex,
    end: LogIndex,
    asked: Seats,
    lacking: Seats,
    pub began: Moment,
    retry_at: Moment,
}

impl LogReading {
    pub fn new(
        context: &Context,
        first_choice: Seat,
        log: Incarnation,
        std::ops::Range { start: from, end }: std::ops::Range<LogIndex>,
        last_took: Duration,
    ) -> LogReading {
        let (asked, began) = (Seats::only(first_choice), context.now);
        let retry_at = began + (2 * last_took).clamp(RETRY_INTERVAL, LONGEST_PATIENCE);
        LogReading { log, from, end, asked, lacking: Seats::default(), began, retry_at }
    }

    pub fn request(&self, seat: Seat) -> Option<Request> {
        let LogReading { log, from, end, .. } = *self;
        self.asked.has(seat).then_some(Request::ReadLog { log, from, end })
    }

    pub fn handle(&mut self, context: &Context, seat: Seat, response: Response) -> Step {
        let Response::Entries(run) = response else { return Step::Wait };
        let next = Some(run.end()).filter(|next| *next < self.end);
        if run.first >= self.from && (next.is_none() || !run.entries.is_empty()) {
            let event = StorageEvent::LogRead { log: self.log, entries: run.entries, next };
            return Step::Finish(Conclusion::Event(event));
        }
        self.from = self.from.max(run.first);
        self.asked.set(seat, false);
        self.lacking.set(seat, true);
        self.ask_the_rest(context)
    }

    pub fn tick(&mut self, context: &Context) -> Step {
        if context.now < self.retry_at {
            return Step::Wait;
        }
        self.retry_at = context.now + RETRY_INTERVAL;
        self.lacking = Seats::default();
        self.ask_the_rest(context)
    }

    fn ask_the_rest(&mut self, context: &Context) -> Step {
        let rest = context.seats_where(|seat| !self.asked.has(seat) && !self.lacking.has(seat));
        rest.iter().for_each(|seat| self.asked.set(seat, true));
        Step::Ask(rest)
    }
}
