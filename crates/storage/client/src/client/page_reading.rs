//! Reading a page: a quorum of stores name their versions, and one sends the bytes. The third is asked if they can't settle it.
//!
//! A version may be returned once a quorum has said that it knows of none higher, and a quorum
//! holds it. The first makes it at least as new as every acknowledged write. The second keeps any
//! later read from returning an older one.

use std::time::Duration;

use tidepool_base::storage::{PageVersion, StorageEvent, StoredPage, Urgency};
use tidepool_base::{Moment, PageId, planted};

use super::operation::{Conclusion, Context, Seats, Step};
use crate::protocol::{PageCopy, Piece, Request, Response};
use crate::{COPIES, Seat};

/// How long the chosen store may lag behind a quorum before all are asked for the bytes.
const HEDGE_AFTER: Duration = Duration::from_millis(30);
/// How often stores that could not help are asked again. They may have been repaired.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct PageReading {
    pub page: PageId,
    copies: [Option<PageCopy>; COPIES],
    /// Who is asked for the bytes, and who owes an answer.
    senders: Seats,
    asked: Seats,
    /// Since when it has been up to fewer than all stores to settle the matter.
    stuck_since: Option<Moment>,
    write_back: Option<WriteBack>,
}

struct WriteBack {
    piece: Piece,
    holders: Seats,
}

fn version_of(copy: &PageCopy) -> Option<PageVersion> {
    match copy {
        PageCopy::Absent | PageCopy::Dropped => None,
        PageCopy::Held(version) | PageCopy::Lost(version) => Some(*version),
        PageCopy::Sent(piece) => Some(piece.version),
    }
}

impl PageReading {
    pub fn new(context: &Context, page: PageId) -> PageReading {
        let sender = context.choose(page.stable_hash());
        let second = (sender + 1) % COPIES;
        let are_all_prompt = context.prompt.count() == COPIES;
        PageReading {
            page,
            copies: Default::default(),
            senders: Seats::only(sender),
            asked: context.seats_where(|seat| seat == sender || seat == second || !are_all_prompt),
            stuck_since: are_all_prompt.then_some(context.now),
            write_back: None,
        }
    }

    pub fn request(&self, seat: Seat) -> Option<Request> {
        let page = self.page;
        self.asked.has(seat).then(|| match &self.write_back {
            Some(WriteBack { piece, .. }) => {
                Request::WritePage { page, piece: piece.clone(), urgency: Urgency::Awaited }
            }
            None => Request::ReadPage { page, with_bytes: self.senders.has(seat) },
        })
    }

    pub fn handle(&mut self, context: &Context, seat: Seat, response: Response) -> Step {
        match (&mut self.write_back, response) {
            (_, Response::Page(PageCopy::Dropped)) => return self.finish(StoredPage::Dropped),
            (None, Response::Page(copy)) => self.copies[seat] = Some(copy),
            (Some(write_back), Response::Done) => write_back.holders.set(seat, true),
            // The third answer may make the write needless.
            (Some(write_back), Response::Page(copy)) if copy.covers(write_back.piece.version) => {
                write_back.holders.set(seat, true);
            }
            (Some(_), Response::Lacking) => {}
            _ => return Step::Wait,
        }
        self.asked.set(seat, false);
        match &self.write_back {
            Some(WriteBack { piece, holders }) if holders.count() >= context.quorum => {
                self.finish_with(piece.clone())
            }
            // A store that has lost a higher version refuses this one. If the third store can't
            // make up for it, it may be because it has that higher version by now: start again.
            Some(_) if self.asked == Seats::default() => {
                *self =
                    PageReading { asked: context.all(), ..PageReading::new(context, self.page) };
                Step::Ask(self.asked)
            }
            Some(_) => Step::Wait,
            None => self.decide(context),
        }
    }

    pub fn tick(&mut self, context: &Context) -> Step {
        let is_hedged = self.senders == context.all();
        // If it is only busy then so are the others, and to ask them too would triple the load.
        let is_busy = |seat| self.asked.has(seat) && context.prompt.has(seat);
        let has_quorum = self.copies.iter().flatten().count() >= context.quorum;
        let awaited = if has_quorum { self.senders } else { self.asked };
        let is_patient = is_hedged || awaited.iter().all(is_busy);
        let delay = if is_patient { RETRY_INTERVAL } else { HEDGE_AFTER };
        if self.stuck_since.is_none_or(|since| context.now - since < delay + context.slack) {
            return Step::Wait;
        }
        self.stuck_since = Some(context.now);
        // A store that names the newest version and then dies must not hold up the other two.
        for copy in &mut self.copies {
            copy.take_if(|copy| matches!(copy, PageCopy::Held(_)));
        }
        let again = context.seats_where(|seat| !self.asked.has(seat) || !self.senders.has(seat));
        (self.senders, self.asked) = (context.all(), context.all());
        Step::Ask(again)
    }

    /// Whether all have answered, and a quorum has lost a version that no one can send.
    pub fn is_lost(&self) -> bool {
        let answers = || self.copies.iter().flatten();
        let readable = answers().filter(|copy| !matches!(copy, PageCopy::Lost(_)));
        let newest = readable.filter_map(version_of).max();
        answers().count() == COPIES
            && answers().filter(|copy| version_of(copy) > newest).count() > COPIES / 2
    }

    pub fn void(&mut self, seat: Seat) {
        self.copies[seat] = None;
        self.asked.set(seat, true);
        if let Some(write_back) = &mut self.write_back {
            write_back.holders.set(seat, false);
        }
    }

    fn decide(&mut self, context: &Context) -> Step {
        let answers = || self.copies.iter().flatten();
        let readable = answers().filter(|copy| !matches!(copy, PageCopy::Lost(_)));
        let newest =
            readable.max_by_key(|copy| (version_of(copy), matches!(copy, PageCopy::Sent(_))));
        if answers().count() < context.quorum {
            return Step::Wait;
        }
        self.stuck_since.get_or_insert(context.now);
        let Some(newest) = newest else { return Step::Wait };
        let version = version_of(newest);
        if answers().filter(|copy| version_of(copy) <= version).count() < context.quorum {
            return Step::Wait;
        }
        let holders = context.seats_where(|seat| match &self.copies[seat] {
            None | Some(PageCopy::Lost(_)) => false,
            Some(copy) => version_of(copy) == version,
        });
        match newest {
            PageCopy::Absent => self.finish(StoredPage::Absent),
            PageCopy::Sent(piece)
                if holders.count() >= context.quorum || planted!(no_write_back) =>
            {
                self.finish_with(piece.clone())
            }
            PageCopy::Sent(piece) => {
                self.write_back = Some(WriteBack { piece: piece.clone(), holders });
                self.asked = context.seats_where(|seat| !holders.has(seat));
                self.stuck_since = None;
                Step::Ask(self.asked)
            }
            _ if self.senders.iter().any(|seat| self.asked.has(seat)) => Step::Wait,
            // The chosen store is behind, or its reply had no room for the page.
            _ => {
                let holder = holders.iter().next().expect("the newest copy has a holder");
                self.senders.set(holder, true);
                self.asked.set(holder, true);
                Step::Ask(Seats::only(holder))
            }
        }
    }

    fn finish_with(&self, Piece { version, bytes, deltas, .. }: Piece) -> Step {
        self.finish(StoredPage::Present { version, bytes, deltas })
    }

    fn finish(&self, stored: StoredPage) -> Step {
        Step::Finish(Conclusion::Event(StorageEvent::PageRead { page: self.page, stored }))
    }
}
