//! Read rights: an owner grants copies of a page, and revokes them before anyone may write it.

use tidepool_base::{Incarnation, PageId, planted};

use crate::message::{Message, Operation};
use crate::pool::Pool;
use crate::sharers::Revoked;
use crate::site::Site;

impl Pool {
    pub fn grant_copy(&mut self, site: &mut Site, index: usize, to: Incarnation) {
        let (page, is_oversized) = (self.id(index), self.is_oversized(site, index));
        let owned = &mut self.owned[index];
        let is_settled = owned.may_share();
        let siblings = site.homes.siblings(to);
        // A node that asks again has evicted its copy, or has several reads in one batch.
        let is_repeat = owned.sharers.latest().is_some_and(|it| siblings.contains(&it))
            && owned.last_copied == site.now;
        if !is_settled || is_repeat || is_oversized || !site.homes.is_staying(site.me) {
            return;
        }
        let to = if siblings.contains(&site.me) { site.me } else { to };
        owned.sharers.add(to);
        owned.last_copied = site.now;
        site.counters.copies_granted += 1;
        site.outbox.send(to, Message::Copy { page, copy: Box::new(owned.contents.page.clone()) });
    }

    pub fn revoke(&mut self, site: &mut Site, index: usize, revoked: Revoked) {
        let (page, owned) = (self.id(index), &mut self.owned[index]);
        for &to in owned.sharers.start_revoking(site, revoked) {
            let vacancies = (revoked == Revoked::All).then(|| owned.contents.page.range.clone());
            site.outbox.send(to, Message::Revoke { page, vacancies });
        }
    }

    /// Returns the operations that may go on.
    pub fn handle_revoked(
        &mut self,
        site: &Site,
        from: Incarnation,
        page: PageId,
    ) -> Vec<Operation> {
        let owned = self.owned.get_mut(&page).expect("a page with sharers stays put");

        if !planted!(early_after_copy) {
            site.floors.note_release(&mut owned.contents.traces);
        }
        match owned.sharers.note_revoked(from, site.homes.staying()) {
            true => std::mem::take(&mut owned.deferred),
            false => Vec::new(),
        }
    }
}
