//! What the client's operations have in common. Each talks to the holders of one slice.

use std::ops::Range;

use tidepool_base::storage::{LogIndex, StorageEvent};
use tidepool_base::{Incarnation, Moment};

use super::log_reading::LogReading;
use super::page_reading::PageReading;
use super::page_writing::PageWriting;
use super::sealing::Sealing;
use super::space::SettingAside;
use crate::protocol::{Request, Response};
use crate::{COPIES, Seat};

/// What an operation may know about the world.
pub(super) struct Context {
    pub now: Moment,
    /// How much longer than usual an answer may rightly take.
    pub slack: std::time::Duration,
    pub seats: Range<Seat>,
    pub quorum: usize,
    /// Those that are not [away](super::space).
    pub present: Seats,
    pub responsive: Seats,
    pub prompt: Seats,
}

impl Context {
    pub fn all(&self) -> Seats {
        self.seats_where(|_| true)
    }

    pub fn seats_where(&self, condition: impl Fn(Seat) -> bool) -> Seats {
        Seats(std::array::from_fn(|seat| self.seats.contains(&seat) && condition(seat)))
    }

    /// One seat, responsive if possible. Different `spread`s share the load.
    pub fn choose(&self, spread: u64) -> Seat {
        let count = self.responsive.count() as u64;
        self.responsive.iter().nth(spread.checked_rem(count).unwrap_or(0) as usize).unwrap_or(0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Seats(pub [bool; COPIES]);

impl Seats {
    pub fn only(seat: Seat) -> Seats {
        Seats(std::array::from_fn(|each| each == seat))
    }

    pub fn others(self) -> Seats {
        Seats(self.0.map(|has| !has))
    }

    pub fn has(self, seat: Seat) -> bool {
        self.0[seat]
    }

    pub fn set(&mut self, seat: Seat, present: bool) {
        self.0[seat] = present;
    }

    pub fn iter(self) -> impl Iterator<Item = Seat> {
        (0..COPIES).filter(move |seat| self.has(*seat))
    }

    pub fn count(self) -> usize {
        self.iter().count()
    }
}

pub(super) enum Step {
    Wait,
    /// Send these seats whatever [`Operation::request`] now has for them.
    Ask(Seats),
    Finish(Conclusion),
}

pub(super) enum Conclusion {
    Silent,
    Event(StorageEvent),
    Confirmed { by: Seats },
    Settled { log: Incarnation, end: LogIndex },
}

pub(super) enum Operation {
    WritePage(PageWriting),
    ReadPage(Box<PageReading>),
    ReadLog(LogReading),
    Seal(Box<Sealing>),
    Notify(Box<Notice>),
    SetAside(SettingAside),
}

impl Operation {
    /// What is wanted from `seat` at present. After a loss, this is what is sent again.
    pub fn request(&self, seat: Seat) -> Option<Request> {
        match self {
            Operation::WritePage(writing) => writing.request(seat),
            Operation::ReadPage(reading) => reading.request(seat),
            Operation::ReadLog(reading) => reading.request(seat),
            Operation::Seal(sealing) => sealing.request(seat),
            Operation::SetAside(setting) => setting.request(seat),
            Operation::Notify(notice) => (!notice.done.has(seat)).then(|| notice.request.clone()),
        }
    }

    pub fn handle(&mut self, context: &Context, seat: Seat, response: Response) -> Step {
        match self {
            Operation::WritePage(writing) => writing.handle(context, seat, response),
            Operation::ReadPage(reading) => reading.handle(context, seat, response),
            Operation::ReadLog(reading) => reading.handle(context, seat, response),
            Operation::Seal(sealing) => sealing.handle(context, seat, response),
            Operation::SetAside(setting) => setting.handle(context, seat, response),
            Operation::Notify(notice) => notice.handle(context, seat, response),
        }
    }

    pub fn tick(&mut self, context: &Context) -> Step {
        match self {
            Operation::WritePage(writing) => writing.decide(context),
            Operation::ReadPage(reading) => reading.tick(context),
            Operation::ReadLog(reading) => reading.tick(context),
            Operation::Seal(sealing) => sealing.tick(context),
            Operation::SetAside(setting) => setting.decide(context),
            Operation::Notify(notice) => notice.ask_the_rest(),
        }
    }

    /// Forgets what `seat` has said: its store has booted since, and may have forgotten too.
    pub fn void(&mut self, seat: Seat) {
        match self {
            Operation::WritePage(writing) => writing.void(seat),
            Operation::ReadPage(reading) => reading.void(seat),
            Operation::ReadLog(_) | Operation::SetAside(_) => {}
            Operation::Seal(sealing) => sealing.void(seat),
            Operation::Notify(notice) => notice.done.set(seat, false),
        }
    }
}

/// A request that a quorum has only to acknowledge.
pub(super) struct Notice {
    request: Request,
    unasked: Seats,
    done: Seats,
}

impl Notice {
    pub fn operation(request: Request) -> Operation {
        Notice::sparing(request, Seats::default())
    }

    /// The `unasked` get it only if it is not done by the next tick.
    pub fn sparing(request: Request, unasked: Seats) -> Operation {
        Operation::Notify(Box::new(Notice { request, unasked, done: Seats::default() }))
    }

    fn ask_the_rest(&mut self) -> Step {
        let rest = std::mem::take(&mut self.unasked);
        if rest.count() > 0 { Step::Ask(rest) } else { Step::Wait }
    }

    fn handle(&mut self, context: &Context, seat: Seat, response: Response) -> Step {
        if matches!(response, Response::Done | Response::Log(_)) {
            self.done.set(seat, true);
        }
        match self.done.count() >= context.quorum {
            true if self.request == Request::Confirm => {
                Step::Finish(Conclusion::Confirmed { by: self.done })
            }
            true => Step::Finish(Conclusion::Silent),
            false => Step::Wait,
        }
    }
}
