//! Writing an image or a delta to a quorum.

use std::time::Duration;

use tidepool_base::storage::{StorageEvent, Urgency};
use tidepool_base::{Moment, PageId};

use super::operation::{Conclusion, Context, Seats, Step};
use crate::Seat;
use crate::protocol::{PageCopy, Piece, Request, Response};

/// How long a delta that one store refused waits for the other two. An image costs more, but any
/// two stores will do for it.
const PATIENCE: Duration = Duration::from_millis(200);

pub(super) struct PageWriting {
    pub page: PageId,
    pub piece: Piece,
    pub urgency: Urgency,
    started: Moment,
    done: Seats,
    lacking: Seats,
}

impl PageWriting {
    pub fn new(now: Moment, page: PageId, piece: Piece) -> PageWriting {
        let (urgency, done, lacking) = Default::default();
        PageWriting { page, piece, urgency, started: now, done, lacking }
    }

    pub fn request(&self, seat: Seat) -> Option<Request> {
        let answered = self.done.has(seat) || self.lacking.has(seat);
        let PageWriting { page, ref piece, urgency, .. } = *self;
        (!answered).then(|| Request::WritePage { page, piece: piece.clone(), urgency })
    }

    /// For a store that has passed the write over. It costs less than sending that again, and tells
    /// whether the tree has been dropped since.
    pub fn reminder(&self, seat: Seat) -> Option<Request> {
        let inquiry = Request::ReadPage { page: self.page, with_bytes: false };
        (!self.done.has(seat) && self.urgency == Urgency::Routine).then_some(inquiry)
    }

    /// Whether one more acknowledgment would finish it.
    pub fn is_nearly_done(&self, quorum: usize) -> bool {
        self.done.count() + 1 >= quorum
    }

    pub fn handle(&mut self, context: &Context, seat: Seat, response: Response) -> Step {
        match response {
            Response::Done | Response::Page(PageCopy::Dropped) => self.done.set(seat, true),
            Response::Lacking if self.piece.base.is_some() => self.lacking.set(seat, true),
            _ => {}
        }
        self.decide(context)
    }

    pub fn decide(&self, context: &Context) -> Step {
        let page = self.page;
        if self.done.count() >= context.quorum {
            return Step::Finish(Conclusion::Event(StorageEvent::PageWritten { page }));
        }
        if self.lacking == Seats::default() {
            return Step::Wait;
        }
        let is_patient = context.now - self.started < PATIENCE + context.slack;
        let hopeful = context.seats_where(|seat| {
            let may_answer = is_patient && context.responsive.has(seat) && !self.lacking.has(seat);
            self.done.has(seat) || may_answer
        });
        match hopeful.count() >= context.quorum {
            true => Step::Wait,
            false => Step::Finish(Conclusion::Event(StorageEvent::PageNeedsImage { page })),
        }
    }

    pub fn void(&mut self, seat: Seat) {
        self.done.set(seat, false);
        self.lacking.set(seat, false);
    }
}
