//! Retiring a leaf whose rows are all gone, so that scans no longer visit it.
//!
//! One write replaces the leaf with a *retired* page, for good. It is marked and repeated like a
//! cut, and nothing runs on the page until it is on a quorum. From then on its keys belong to the
//! nearest leaf on its left. All the rest (`detour.rs`) can be lost and done again.

use std::collections::BTreeSet;

use tidepool_base::{PageId, Timestamp};
use tidepool_btree::Link;

use crate::cache::Contents;
use crate::checkpoint::next_version;
use crate::{Action, Operation, PageCache};

const MAX_RETIREMENTS_PER_ROUND: usize = 128;
/// A leaf that finds no room here is noticed when it is next loaded.
const MAX_DESERTED: usize = 1 << 20;

#[derive(Default)]
pub struct Retirements {
    /// Leaves that had no rows, by their last deletions. They may have changed or gone since.
    deserted: BTreeSet<(Timestamp, PageId)>,
    /// Every version of a page that the stores can still return has all commits through here.
    saved_through: Timestamp,
}

impl Retirements {
    fn note(&mut self, since: Timestamp, page: PageId) {
        if self.deserted.len() < MAX_DESERTED {
            self.deserted.insert((since, page));
        }
    }
}

impl PageCache {
    pub(crate) fn note_if_deserted(&mut self, index: usize) {
        if let Some(since) = self.cache.owned[index].contents.page.deserted_since() {
            self.retirements.note(since, self.cache.id(index));
        }
        self.note_if_shrunk(index);
    }

    /// Whether a dead owner may have left this loaded page's retirement on one store.
    pub(crate) fn may_have_been_retired(&self, contents: &Contents) -> bool {
        contents.stored.version.epoch < self.era && contents.page.deserted_since().is_some()
    }

    /// Outranks such a ghost. If the leaf took a row first and the ghost then won, the row would be
    /// replayed at an heir that may have forgotten later deletions of its own, and be declined.
    pub(crate) fn write_before_use(
        &mut self,
        id: PageId,
        mut contents: Contents,
        waiting: Vec<Operation>,
    ) {
        self.cache.awaited.insert(id, waiting);
        let version = next_version(contents.stored.version, self.epoch);
        self.write_and_load(id, version, contents.page.take_image().into());
    }

    /// To be called for each round, with how far logs may be trimmed.
    pub fn retire_deserted_leaves(&mut self, saved_through: Timestamp) {
        debug_assert!(self.checkpoints.allows_trim_through(saved_through), "a mark was missed");
        self.retirements.saved_through = self.retirements.saved_through.max(saved_through);
        let Some(horizon) = &self.checkpoints.horizon else { return };
        let limit = horizon.oldest_snapshot().min(self.retirements.saved_through);
        let deserted = self.retirements.deserted.iter();
        let due = deserted.take_while(|(since, _)| *since <= limit).take(MAX_RETIREMENTS_PER_ROUND);
        for (since, id) in due.copied().collect::<Vec<_>>() {
            self.retirements.deserted.remove(&(since, id));
            let Some(owned) = self.cache.owned.get(&id) else { continue };
            let start = owned.contents.page.range.start.clone();
            match owned.contents.page.deserted_since() {
                // As an operation, so that it has its turn when the copies have been revoked.
                Some(since) if since <= limit => {
                    self.dispatch(self.errand(id, Action::Retire { start }));
                }
                Some(since) => self.retirements.note(since, id),
                None => {}
            }
        }
        self.visit_shrunk_leaves(limit);
        self.deliver_own_messages();
    }

    /// Runs an [`Action::Retire`] on the page at `index`, which has no copies.
    pub(crate) fn retire(&mut self, index: usize, operation: Operation) {
        self.cache.owned[index].contents.usage.roll(self.now);
        let (id, owned) = (operation.page, &self.cache.owned[index]);
        let Action::Retire { start } = &operation.action else { unreachable!() };
        let contents = &owned.contents;
        if contents.page.range.start != *start || contents.page.deserted_since().is_none() {
            return self.rewrite_if_shrunk(index);
        }
        let holds_no_log = contents.unsaved.is_none_or(|unsaved| unsaved.mark == Timestamp::MAX);
        let saved_through = self.retirements.saved_through;
        if !(owned.can_move() && contents.locks.is_empty() && holds_no_log)
            || contents.usage.expects_rows
        {
            return self.retirements.note(saved_through, id);
        }
        self.prune(index);
        // The heir will decline all changes through the last deletion, also those to its own keys.
        // So none of them may depend on a replay any more.
        let page = &self.cache.owned[index].contents.page;
        let is_saved = page.deserted_since().is_some_and(|since| since <= saved_through);
        let Some(mut retired) = page.to_retired().filter(|_| is_saved) else { return };

        assert!(self.cache.owned[index].deferred.is_empty());
        let (_, contents) = self.cache.remove(index);
        contents.unsaved.into_iter().for_each(|unsaved| self.checkpoints.release(unsaved.mark));
        self.counters.leaves_retired += 1;
        let link = Link { start: start.clone(), page: id.number };
        // The operation is then the first to make the detour.
        self.cache.awaited.insert(id, vec![operation]);
        let version = next_version(contents.stored.version, self.epoch);
        self.write_and_load(id, version, retired.take_cut_image().into());
        self.remove_link(id.tree, link);
    }
}
