//! Pages changing hands, and read rights.
//!
//! ```text
//! owner --MayMove--> home --Move--> owner --Page--> new owner --Arrived--> home
//! ```
//!
//! The home holds operations back between `MayMove` and `Arrived`. If the home is either end of
//! the move, which is the usual case, the order of messages on one channel does the same job, and
//! `Page` is all there is.

use std::time::Duration;

use tidepool_base::{Incarnation, PageId, Timestamp};

use crate::cache::Contents;
use crate::{Message, PageCache};

/// Time on the wire isn't measured. Charging this for it keeps a page that never rests from
/// putting off its checkpoint for ever.
const TRANSIT_TIME: Duration = Duration::from_millis(1);
const MAX_EVACUATIONS_IN_FLIGHT: usize = 256;

impl PageCache {
    /// Moves the page at `index` if that can be done now. It may be gone when this returns.
    pub(crate) fn start_move(&mut self, index: usize, to: Incarnation) {
        let (page, is_oversized) = (self.cache.id(index), self.is_oversized(index));
        let owned = &mut self.cache.owned[index];
        if !owned.can_move() || to == self.me || is_oversized {
            return;
        }
        if owned.contents.unsaved.is_some_and(|unsaved| unsaved.due <= self.now) {
            return self.write_if_there_is_room(index);
        }
        if !owned.sharers.is_empty() {
            return self.revoke_copies(index);
        }
        owned.departing_to = Some(to);
        self.moves_in_flight += 1;
        let home = self.homes.of(page);
        if home == self.me {
            self.directory.insert(page, to);
        }
        if home == self.me || home == to {
            self.ship(page);
        } else {
            self.outbox.send(home, Message::MayMove { page });
        }
    }

    pub(crate) fn ship(&mut self, page: PageId) {
        let index = self.cache.owned.get_index_of(&page).expect("a departing page stays put");
        let to = self.cache.owned[index].departing_to.expect("the page asked to move");
        let (_, mut contents) = self.cache.remove(index);
        // The page's mark stays held here until the new owner is sure to be counting it.
        if let Some(unsaved) = contents.unsaved {
            contents.due_in = (unsaved.due - self.now).saturating_sub(TRANSIT_TIME);
        }
        if contents.unsaved.is_some_and(|unsaved| unsaved.mark < Timestamp::MAX) {
            let range = contents.page.range.clone();
            self.departures.note(contents.traces.written_at, page.tree, range);
        }
        contents.usage.current.transfers += 1;
        contents.window_age = contents.usage.window_age(self.now);
        self.counters.page_transfers += 1;
        self.routes.note_owner(page, Some(to).filter(|&to| to != self.homes.of(page)));
        self.outbox.send(to, Message::Page { page, contents: Box::new(contents) });
    }

    pub(crate) fn handle_page(
        &mut self,
        from: Incarnation,
        page: PageId,
        mut contents: Contents,
        is_current: bool,
    ) {
        contents.usage.resume_window(contents.window_age, self.now);
        if let Some(unsaved) = &mut contents.unsaved {
            unsaved.due = self.now + contents.due_in;
        }
        let mark = contents.unsaved.map(|unsaved| unsaved.mark);
        self.outbox.send(from, Message::PageReceived { mark });
        self.remember_if_new(page, &mut contents);
        let index = self.adopt(page, contents);
        self.cache.owned[index].note_use();

        // A page from an earlier epoch is here before this node lists its pages for the new one.
        if is_current {
            match self.homes.of(page) {
                home if home == self.me => self.directory.remove(page, from),
                home if home != from => self.outbox.send(home, Message::Arrived { page }),
                _ => {}
            }
        }
    }

    /// Takes charge of a page that comes with locks and unsaved changes.
    pub(crate) fn adopt(&mut self, page: PageId, contents: Contents) -> usize {
        if !contents.locks.is_empty() {
            self.contended.insert(page);
        }
        if let Some(unsaved) = contents.unsaved {
            self.checkpoints.track(page, unsaved);
        }
        let index = self.cache.insert(page, contents);
        if self.dropped.has(page.tree) {
            self.turn_waiters_away(index);
        }
        self.note_if_deserted(index);
        index
    }

    pub(crate) fn handle_page_received(&mut self, mark: Option<Timestamp>) {
        self.moves_in_flight -= 1;
        self.checkpoints.handed_over.extend(mark);
    }

    /// For a node that is leaving: sends some more pages home. Returns whether it holds nothing.
    pub fn evacuate(&mut self) -> bool {
        assert!(self.is_open && !self.homes.is_staying(self.me));
        for index in (0..self.cache.owned.len()).rev().take(4 * MAX_EVACUATIONS_IN_FLIGHT) {
            if self.moves_in_flight < MAX_EVACUATIONS_IN_FLIGHT {
                self.start_move(index, self.homes.of(self.cache.id(index)));
            }
        }
        self.deliver_own_messages();
        self.cache.owned.is_empty()
            && self.cache.awaited.is_empty()
            && self.routes.fetching.is_empty()
            && self.routes.surveying.is_empty()
            && !self.has_backlog()
            && self.moves_in_flight == 0
            && self.checkpoints.handed_over.is_empty()
    }

    pub(crate) fn grant_copy(&mut self, index: usize, to: Incarnation) {
        let (page, is_oversized) = (self.cache.id(index), self.is_oversized(index));
        let owned = &mut self.cache.owned[index];
        let is_settled = owned.may_share();
        // A sharer that asks again has evicted its copy, or has several reads in one batch.
        let is_repeat = owned.sharers.last() == Some(&to) && owned.last_copied == self.now;
        if !is_settled || is_repeat || is_oversized || !self.homes.is_staying(self.me) {
            return;
        }
        owned.sharers.retain(|&sharer| sharer != to);
        owned.sharers.push(to);
        owned.last_copied = self.now;
        self.counters.copies_granted += 1;
        self.outbox.send(to, Message::Copy { page, copy: Box::new(owned.contents.page.clone()) });
    }

    pub(crate) fn revoke_copies(&mut self, index: usize) {
        let page = self.cache.id(index);
        let owned = &mut self.cache.owned[index];
        if !std::mem::replace(&mut owned.is_revoking, true) {
            owned.sharers.iter().for_each(|&to| self.outbox.send(to, Message::Revoke { page }));
        }
    }

    pub(crate) fn handle_revoked(&mut self, from: Incarnation, page: PageId) {
        let owned = self.cache.owned.get_mut(&page).expect("a page with sharers stays put");
        owned.sharers.retain(|&sharer| sharer != from);
        self.floors.note_look(&mut owned.contents.traces);
        if owned.sharers.is_empty() {
            owned.is_revoking = false;
            for operation in std::mem::take(&mut owned.deferred) {
                self.dispatch(operation);
            }
        }
    }
}
