//! Pages changing hands.
//!
//! ```text
//! owner --MayMove--> home --Move--> owner --Page--> new owner --Arrived--> home
//! ```
//!
//! The home holds operations back between `MayMove` and `Arrived`. If the home is either end of
//! the move, which is the usual case, the order of messages on one channel does the same job, and
//! `Page` is all there is.

use std::collections::BTreeSet;
use std::time::Duration;

use tidepool_base::{Incarnation, PageId, Timestamp, planted};

use crate::contents::Contents;
use crate::departures::Departures;
use crate::message::Message;
use crate::pool::Pool;
use crate::sharers::Revoked;
use crate::site::Site;

/// Time on the wire isn't measured. Charging this for it keeps a page that never rests from
/// putting off its checkpoint for ever.
const TRANSIT_TIME: Duration = Duration::from_millis(1);
const MAX_EVACUATIONS_IN_FLIGHT: usize = 256;
/// Spreads a rejoined node's share of the pages over a few seconds.
const HOMEWARD_PAGES_PER_UPKEEP: u32 = 8;

#[derive(Default)]
pub struct Moves {
    /// Pages that have been asked or sent to move, and are not known to have arrived.
    pub in_flight: usize,
    /// How many more pages may go home for the sake of balance, until the next step of upkeep.
    pub homeward_allowance: u32,
    /// Those that wait for their home's consent.
    asking: BTreeSet<PageId>,
    /// Those that are here after a move which a change of epochs overtook, until they are listed.
    pub unsettled: Vec<PageId>,
    pub departures: Departures,
    pub appetites: crate::appetite::Appetites,
}

impl Moves {
    /// Moves the page at `index` if that can be done now. It may be gone when this returns.
    pub fn start_move(&mut self, site: &mut Site, pool: &mut Pool, index: usize, to: Incarnation) {
        if pool.want_rows(index) {
            return;
        }
        let (page, is_oversized) = (pool.id(index), pool.is_oversized(site, index));
        let owned = &mut pool.owned[index];
        if !owned.can_move() || to == site.me || is_oversized {
            return;
        }
        if owned.contents.unsaved.is_some_and(|unsaved| unsaved.due <= site.now) {
            return pool.write_if_there_is_room(site, index);
        }
        if !owned.sharers.is_empty() {
            return pool.revoke(site, index, Revoked::All);
        }
        owned.departing_to = Some(to);
        self.in_flight += 1;
        let home = site.homes.of(page);
        if home == site.me {
            site.directory.insert(page, to);
        }
        if home == site.me || home == to {
            self.ship(site, pool, page);
        } else {
            self.asking.insert(page);
            site.outbox.send(home, Message::MayMove { page });
        }
    }

    /// Its home has heard of such a page.
    pub fn is_asking(&self, page: &PageId) -> bool {
        self.asking.contains(page)
    }

    /// For a new epoch, in which no home's consent counts.
    pub fn call_off(&mut self, pool: &mut Pool) {
        for page in std::mem::take(&mut self.asking) {
            pool.owned[&page].departing_to = None;
            self.in_flight -= 1;
            self.unsettled.push(page);
        }
    }

    pub fn ship(&mut self, site: &mut Site, pool: &mut Pool, page: PageId) {
        let index = pool.owned.get_index_of(&page).expect("a departing page stays put");
        let to = pool.owned[index].departing_to.expect("the page asked to move");
        self.asking.remove(&page);
        // They follow the page.
        let deferred = std::mem::take(&mut pool.owned[index].deferred);
        deferred
            .into_iter()
            .filter(|_| !planted!(departing_page_drops_operations))
            .for_each(|it| site.outbox.requeue(it));
        let (_, mut contents) = pool.remove(index);
        // The page's mark stays held here until the new owner is sure to be counting it.
        if let Some(unsaved) = contents.unsaved {
            contents.due_in = (unsaved.due - site.now).saturating_sub(TRANSIT_TIME);
        }
        if contents.unsaved.is_some_and(|unsaved| unsaved.mark < Timestamp::MAX) {
            let range = contents.page.range.clone();
            self.departures.note(contents.traces.written_at, page.tree, range);
        }
        contents.usage.current.transfers += 1;
        contents.window_age = contents.usage.window_age(site.now);
        site.counters.page_transfers += 1;
        site.owner_hints.note(page, Some(to).filter(|&to| to != site.homes.of(page)));
        site.outbox.send(to, Message::Page { page, contents: Box::new(contents) });
    }

    pub fn handle_page(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        from: Incarnation,
        page: PageId,
        mut contents: Contents,
        is_current: bool,
    ) {
        contents.usage.resume_window(contents.window_age, site.now);
        if let Some(unsaved) = &mut contents.unsaved {
            unsaved.due = site.now + contents.due_in;
        }
        let mark = contents.unsaved.map(|unsaved| unsaved.mark);
        site.outbox.send(from, Message::PageReceived { mark });
        let index = pool.adopt(site, page, contents);
        pool.owned[index].note_use();

        // A page from an earlier epoch is here before this node lists its pages for the new one.
        if is_current {
            match site.homes.of(page) {
                home if home == site.me => {
                    site.enter_if_owed(page, from);
                    site.directory.remove(page, from)
                }
                home if home != from => site.outbox.send(home, Message::Arrived { page }),
                _ => {}
            }
        } else {
            site.forget_late(page, from);
            self.unsettled.extend((!planted!(late_page_not_listed)).then_some(page));
        }
    }

    pub fn handle_page_received(&mut self, pool: &mut Pool, mark: Option<Timestamp>) {
        self.in_flight -= 1;
        if planted!(page_in_transit_holds_nothing) {
            return mark.into_iter().for_each(|mark| pool.checkpoints.release(mark));
        }
        pool.checkpoints.handed_over.extend(mark);
    }

    pub fn send_some_home(&mut self, site: &mut Site, pool: &mut Pool) {
        for index in (0..pool.owned.len()).rev().take(4 * MAX_EVACUATIONS_IN_FLIGHT) {
            if self.in_flight < MAX_EVACUATIONS_IN_FLIGHT {
                self.start_move(site, pool, index, site.homes.of(pool.id(index)));
            }
        }
    }

    pub fn renew_allowance(&mut self) {
        self.homeward_allowance = HOMEWARD_PAGES_PER_UPKEEP;
    }
}
