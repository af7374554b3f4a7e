//! Retiring a leaf whose rows are all gone, or nearly, so that scans no longer visit it.
//!
//! One write replaces the leaf with a *retired* page, for good. It is marked and repeated like a
//! cut, and nothing runs on the page until it is on a quorum. From then on its keys belong to the
//! nearest leaf on its left. All the rest (`detour.rs`) can be lost and done again.
//!
//! The rows that are left go into that write, and the heir takes them from there. That is a *merge*.

use tidepool_base::{PageId, Timestamp, planted};
use tidepool_btree::Link;

use crate::config::Config;
use crate::contents::next_version;
use crate::loads::Loads;
use crate::message::{Action, Operation};
use crate::pool::Pool;
use crate::site::Site;

/// A leaf with at most this much in rows may be retired. All nodes must agree on it.
///
/// If every leaf of a thinned table were retired at once, one heir would have to take all the rows,
/// split after split, while their readers wait. So a leaf stays by lot, with a chance in proportion
/// to its rows. The leaves between two that stay then fill about three fifths of a page.
pub fn sparse_bytes(config: &Config, id: PageId) -> usize {
    let lot = (id.stable_hash() >> 48) as usize;
    ((config.page_bytes * 3 / 5 * lot) >> 16).min(config.page_bytes / 4)
}

impl Pool {
    /// Starts a round. Returns the timestamp through which no one needs deleted rows any more.
    pub fn begin_retiring(&mut self, saved_through: Timestamp) -> Option<Timestamp> {
        debug_assert!(self.checkpoints.allows_trim_through(saved_through), "a mark was missed");
        let saved_through =
            if planted!(retired_before_saved) { Timestamp::MAX } else { saved_through };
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
        let since = contents.page.sparse_since(sparse_bytes(&site.config, id));
        let Some(since) = since.filter(|_| contents.page.range.start == *start) else {
            self.rewrite_if_shrunk(site, index);
            return None;
        };
        // A stored version with intents is not known for sparse, so a retirement that is missed would not be outranked.
        if contents.page.leaf().is_some_and(|leaf| leaf.intents().need_image()) {
            self.note_change(site, index, None);
            return None;
        }
        let holds_no_log = contents.unsaved.is_none_or(|unsaved| unsaved.mark == Timestamp::MAX);
        let saved_through = self.checkpoints.saved_through;
        // Its stored version must be sparse too, or a retirement that is missed would not be
        // outranked. It may not be, if it has yet to store the deletions of a page that it absorbed.
        let is_deserted = contents.page.deserted_since().is_some();
        let is_stored = holds_no_log && (is_deserted || contents.stored.takes_deltas);
        if !(owned.can_move() && (contents.locks.is_empty() || planted!(retired_with_locks)) && is_stored)
            || contents.usage.windows_to_await_rows > 0
            // The head of a queue will be empty soon enough, and takers know where it is.
            || !is_deserted && contents.locks.has_had_taker()
        {
            match is_deserted {
                true => self.chores.note_deserted(saved_through, id),
                false => self.rewrite_if_shrunk(site, index),
            }
            return None;
        }
        self.prune(site, index);
        // The heir will decline all changes through the last deletion, also those to its own keys.
        // So none of them may depend on a replay any more.
        let page = &self.owned[index].contents.page;
        let is_saved = since <= saved_through;
        let Some(mut retired) = page.to_retired().filter(|_| is_saved) else {
            if !is_deserted {
                self.rewrite_if_shrunk(site, index);
            }
            return None;
        };

        assert!(self.owned[index].deferred.is_empty());
        // Whichever leaf absorbs it will answer for its vacancies.
        self.owned[index].sharers = Default::default();
        let (_, contents) = self.remove(index);
        contents.unsaved.into_iter().for_each(|unsaved| self.checkpoints.release(unsaved.mark));
        self.chores.heirless.insert(id, site.now);
        site.counters.leaves_retired += 1;
        site.counters.leaves_merged += u64::from(retired.bequest().is_some());
        let link = Link { start: start.clone(), page: id.number };
        // The operation is then the first to make the detour.
        self.awaited.insert(id, vec![operation]);
        site.list_if_owed(id);
        let version = next_version(contents.stored.version, site.epoch);
        let image = if planted!(retirement_not_repeated) {
            retired.take_image()
        } else {
            retired.take_cut_image()
        };
        loads.write_and_load(site, self, id, version, image.into());
        Some(link)
    }
}
