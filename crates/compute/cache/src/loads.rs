//! Reading pages from the stores. Only a page's home does, and only when no one has the page.
//!
//! What is read may be a *ghost*, or may hide one (`README.md`). Such a page is written again
//! before anything may use it.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidepool_base::storage::{PageVersion, PageWrite, StorageCommand, StoredPage};
use tidepool_base::{PageId, planted};
use tidepool_btree::Page;

use crate::contents::{Contents, Stored, next_version};
use crate::hollow::Remnant;
use crate::message::Operation;
use crate::pending::{Asker, PendingWrites};
use crate::pool::Pool;
use crate::read_queue::{Rank, ReadQueue};
use crate::retire::sparse_bytes;
use crate::site::Site;

#[derive(Default)]
pub struct Loads {
    queue: ReadQueue,
    /// Pages that are being written before they are used, each as it will then be stored.
    repeating: FxHashMap<PageId, StoredPage>,
    /// Pages that turned out, before the directory was complete, to have been dropped.
    pub vanished: Vec<PageId>,
}

/// A page as the stores have it.
pub struct Loaded {
    id: PageId,
    contents: Contents,
    ends_in_cut: bool,
}

impl Pool {
    /// Ends a load, and returns the operations that may go on. A leaf that has asked for `pending` writes is not pruned yet.
    pub fn take_in(
        &mut self,
        site: &mut Site,
        Loaded { id, contents, ends_in_cut }: Loaded,
        pending: Option<&[PendingWrites]>,
    ) -> Vec<Operation> {
        let index = self.insert(id, contents);
        if !planted!(early_after_load) {
            site.floors.note_release(&mut self.owned[index].contents.traces);
        }
        if pending.is_some_and(|it| self.take_pending(site, index, it)) {
            // It may well be an index's, and the next blind write should not have to read it again.
            self.owned[index].remnant = self.owned[index].remnant.max(Remnant::Outline);
        } else if pending.is_some() || self.owned[index].memory_bytes() > site.config.max_page_bytes
        {
            self.prune(site, index);
        }
        self.note_if_deserted(site, index);
        if ends_in_cut && !planted!(cut_not_repeated) {
            self.note_change(site, index, None);
        }
        self.awaited.remove(&id).expect("the page was asked for")
    }
}

impl Loads {
    /// Reads a page that no one owns. Only its home does this, so two nodes never do at once.
    pub fn load(&mut self, site: &mut Site, pool: &mut Pool, mut operation: Operation) {
        operation.waited_for_store = true;
        self.queue.push(operation.page, Rank::of(&operation.action));
        self.start_loads(site);
        pool.awaited.insert(operation.page, vec![operation]);
    }

    pub fn read(&mut self, site: &mut Site, page: PageId) {
        self.queue.push(page, Rank::Foreground);
        self.start_loads(site);
    }

    /// For another operation on a page that is awaited.
    pub fn note_waiter(&mut self, site: &mut Site, operation: &Operation) {
        self.queue.promote(operation.page, Rank::of(&operation.action));
        self.start_loads(site);
    }

    pub fn pace_drain(&mut self, site: &mut Site, lags: f64) {
        self.queue.pace_drain(lags);
        self.start_loads(site);
    }

    pub fn review(&mut self, site: &mut Site) {
        self.queue.overlook_stuck_reads(site.now);
        self.start_loads(site);
    }

    fn start_loads(&mut self, site: &mut Site) {
        while let Some(page) = self.queue.start_next(site.now) {
            site.counters.store_reads += 1;
            site.outbox.storage.push_back(StorageCommand::ReadPage { page });
        }
    }

    /// Returns the operations that may go on.
    pub fn handle_page_read(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        id: PageId,
        found: StoredPage,
    ) -> Vec<Operation> {
        self.queue.finish(id, site.now);
        self.start_loads(site);
        match (pool.owned.get_index_of(&id), &found) {
            (Some(index), StoredPage::Dropped) => {
                let waiting = pool.discard_hollow(site, index);
                pool.awaited.insert(id, waiting);
            }
            (Some(index), _) => return pool.fill(site, index, found),
            (None, _) if self.repeat_if_in_doubt(site, pool, id, &found) => return Vec::new(),
            (None, _) => {}
        }
        self.finish_load(site, pool, id, found)
    }

    pub fn finish_load(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        id: PageId,
        found: StoredPage,
    ) -> Vec<Operation> {
        let ends_in_cut = matches!(&found, StoredPage::Present { bytes, deltas: 0, .. } if Page::is_cut_image(bytes));
        let may_lack_writes = site.pending.may_have(id.tree);
        let horizon = pool.checkpoints.horizon_of(site, id.tree);
        let horizon =
            horizon.filter(|_| !may_lack_writes || planted!(pruned_before_pending_writes));
        let contents = match found {
            StoredPage::Present { version, bytes, deltas } => {
                // The stores have checked the bytes, so this is a bug or a newer release's page.
                let page = site
                    .waivers
                    .load(id.tree, &bytes, horizon)
                    .unwrap_or_else(|why| panic!("page {id}: {why}"));
                let is_recent = |last| site.now - last < site.config.checkpoint_lag;
                let comes_and_goes = pool.last_eviction.is_some_and(is_recent);
                let stored = Stored { deltas, comes_and_goes, ..Stored::after_image(version) };
                Contents::new(page, stored)
            }
            StoredPage::Absent => {
                let page = Page::initial(id.number)
                    .unwrap_or_else(|| panic!("page {id} is linked, yet the stores never had it"));
                Contents::new(page, Stored::default())
            }
            StoredPage::Dropped => {
                if site.quarantines.has(id.tree) {
                    pool.give_up_tree(site, id.tree);
                }
                pool.outlines.forget(id);
                let waiting = pool.awaited.remove(&id).expect("the page was asked for");
                waiting.into_iter().for_each(|operation| site.refuse(operation));
                if site.is_open {
                    site.tell_home_of_eviction(id);
                } else {
                    self.vanished.push(id);
                }
                return Vec::new();
            }
        };
        if self.may_have_been_retired(site, id, &contents) {
            self.write_before_use(site, pool, id, contents);
            return Vec::new();
        }
        let loaded = Loaded { id, contents, ends_in_cut };
        if may_lack_writes && loaded.contents.page.leaf().is_some() {
            let range = loaded.contents.page.range.clone();
            site.ask_for_pending_writes(id.tree, range, Asker::Load(Box::new(loaded)));
            return Vec::new();
        }
        pool.take_in(site, loaded, None)
    }

    /// If what was loaded is a cut that a dead owner may have overruled, starts to write it again.
    pub fn repeat_if_in_doubt(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        id: PageId,
        found: &StoredPage,
    ) -> bool {
        let StoredPage::Present { version, bytes, deltas: 0 } = found else { return false };
        let is_in_doubt =
            version.epoch < site.era && Page::is_cut_image(bytes) && !planted!(cut_not_repeated);
        if is_in_doubt {
            self.write_and_load(site, pool, id, next_version(*version, site.epoch), bytes.clone());
        }
        is_in_doubt
    }

    /// Whether a dead owner may have left this loaded page's retirement on one store.
    pub fn may_have_been_retired(&self, site: &Site, id: PageId, contents: &Contents) -> bool {
        let bytes =
            || if planted!(merge_not_outranked) { 0 } else { sparse_bytes(&site.config, id) };

        let is_sparse = || contents.page.sparse_since(bytes()).is_some();
        contents.stored.version.epoch < site.era
            && is_sparse()
            && !planted!(retirement_not_outranked)
    }

    /// Outranks such a ghost. If the leaf took a row first and the ghost then won, the row would be
    /// replayed at an heir that may have forgotten later deletions of its own, and be declined.
    pub fn write_before_use(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        id: PageId,
        mut contents: Contents,
    ) {
        let version = next_version(contents.stored.version, site.epoch);
        self.write_and_load(site, pool, id, version, contents.page.take_image().into());
    }

    /// For an awaited page, which enters the cache once this image is on a quorum.
    pub fn write_and_load(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        id: PageId,
        version: PageVersion,
        bytes: Bytes,
    ) {
        let stored = StoredPage::Present { version, bytes: bytes.clone(), deltas: 0 };
        self.repeating.insert(id, stored);
        pool.send_write(site, id, version, PageWrite::Image(bytes));
    }

    /// For a page that is not in the pool. If it was written before its use, returns the operations that may go on.
    pub fn handle_written(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        id: PageId,
    ) -> Option<Vec<Operation>> {
        let stored = self.repeating.remove(&id)?;
        Some(self.finish_load(site, pool, id, stored))
    }
}
