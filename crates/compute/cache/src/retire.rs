//! Retiring a leaf whose rows are all gone, so that scans no longer visit it.
//!
//! One write replaces the leaf with a *retired* page, for good. It is marked and repeated like a
//! cut, and nothing runs on the page until it is on a quorum. From then on its keys belong to the
//! nearest leaf on its left. All the rest (`detour.rs`) can be lost and done again.

use tidepool_base::{PageId, Timestamp};
use tidepool_btree::Link;

use crate::contents::next_version;
use crate::loads::Loads;
use crate::message::{Action, Operation};
use crate::pool::Pool;
use crate::site::Site;

impl Pool {
    /// Starts a round. Returns the timestamp through which no one needs deleted rows any more.
    pub fn begin_retiring(&mut self, saved_through: Timestamp) -> Option<Timestamp> {
        debug_assert!(self.checkpoints.allows_trim_through(saved_through), "a mark was missed");
        self.checkpoints.saved_through = self.checkpoints.saved_through.max(saved_through);
        Some(
            self.checkpoints
                .horizon
                .as_ref()?
                .oldest_snapshot()
                .min(self.checkpoints.saved_through),
        )
    }

    /// For a leaf that was noted as deserted `since`. It is retired by an operation, so that this has
    /// its turn when the copies have been revoked.
    pub fn visit_deserted(
        &mut self,
        site: &Site,
        since: Timestamp,
        id: PageId,
        limit: Timestamp,
    ) -> Option<Operation> {
        self.chores.forget_deserted(since, id);
        let page = &self.owned.get(&id)?.contents.page;
        match page.deserted_since()? {
            since if since <= limit => {
                Some(site.errand(id, Action::Retire { start: page.range.start.clone() }))
            }
            since => {
                self.chores.note_deserted(since, id);
                None
            }
        }
    }

    /// Runs an [`Action::Retire`] on the page at `index`, which has no copies.
    /// Returns the link to it, if it has been retired.
    pub fn retire(
        &mut self,
        site: &mut Site,
        loads: &mut Loads,
        index: usize,
        operation: Operation,
    ) -> Option<Link> {
        self.owned[index].contents.usage.roll(site.now);
        let (id, owned) = (operation.page, &self.owned[index]);
        let Action::Retire { start } = &operation.action else { unreachable!() };
        let contents = &owned.contents;
        if contents.page.range.start != *start || contents.page.deserted_since().is_none() {
            self.rewrite_if_shrunk(site, index);
            return None;
        }
        let holds_no_log = contents.unsaved.is_none_or(|unsaved| unsaved.mark == Timestamp::MAX);
        let saved_through = self.checkpoints.saved_through;
        if !(owned.can_move() && contents.locks.is_empty() && holds_no_log)
            || contents.usage.expects_rows
        {
            self.chores.note_deserted(saved_through, id);
            return None;
        }
        self.prune(site, index);
        // The heir will decline all changes through the last deletion, also those to its own keys.
        // So none of them may depend on a replay any more.
        let page = &self.owned[index].contents.page;
        let is_saved = page.deserted_since().is_some_and(|since| since <= saved_through);
        let mut retired = page.to_retired().filter(|_| is_saved)?;

        assert!(self.owned[index].deferred.is_empty());
        // Whichever leaf absorbs it will answer for its vacancies.
        self.owned[index].sharers = Default::default();
        let (_, contents) = self.remove(index);
        contents.unsaved.into_iter().for_each(|unsaved| self.checkpoints.release(unsaved.mark));
        site.counters.leaves_retired += 1;
        let link = Link { start: start.clone(), page: id.number };
        // The operation is then the first to make the detour.
        self.awaited.insert(id, vec![operation]);
        let version = next_version(contents.stored.version, site.epoch);
        loads.write_and_load(site, self, id, version, retired.take_cut_image().into());
        Some(link)
    }
}
