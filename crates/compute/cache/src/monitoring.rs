//! What the pool tells of its pages: which are hot, and who waits for whom.

use std::time::Duration;

use crate::pool::Pool;
use crate::report::{HeldPage, HotPage, QueuedRow, Wait};
use crate::site::Site;
use crate::usage::WINDOW;

const HOT_OPERATIONS: u32 = 20;

const MAX_HOT_PAGES: usize = 100;

impl Pool {
    pub fn held_pages(&self) -> impl Iterator<Item = HeldPage> {
        let owned = self.owned.iter().map(|(&page, owned)| {
            let locks = &owned.contents.locks;
            let has_locks = !locks.is_empty() || !owned.deferred.is_empty();
            HeldPage {
                page,
                is_copy: false,
                has_locks,
                has_writers: locks.has_writers() || owned.contents.page.has_intents(),
            }
        });
        let copy = |page| HeldPage { page, is_copy: true, has_locks: false, has_writers: false };
        owned.chain(self.copied_pages().map(copy))
    }

    /// The busiest first.
    pub fn hot_pages(&mut self, site: &Site) -> Vec<HotPage> {
        let mut pages = Vec::new();
        for (&page, owned) in &mut self.owned {
            owned.contents.usage.roll(site.now);
            let counts = owned.contents.usage.previous;
            if counts.operations >= HOT_OPERATIONS || counts.lock_wait_micros > 0 {
                pages.push(HotPage {
                    page,
                    range: owned.contents.page.range.clone(),
                    operations: counts.operations,
                    writes: counts.writes,
                    transfers: counts.transfers,
                    lock_wait: Duration::from_micros(counts.lock_wait_micros.into()),
                });
            }
        }
        pages.sort_by_key(|page| std::cmp::Reverse(page.operations));
        pages.truncate(MAX_HOT_PAGES);
        pages
    }

    pub fn queued_rows(&self) -> Vec<QueuedRow> {
        let pages = self.contended.iter().filter_map(|id| Some((*id, self.owned.get(id)?)));
        pages.flat_map(|(id, owned)| owned.contents.locks.queued_rows(id)).collect()
    }

    /// For this node's report: the lock waits on its pages that have lasted since the last one.
    pub fn report_waits(&mut self, site: &mut Site, patience: u32) -> Vec<Wait> {
        let elapsed = (site.now - std::mem::replace(&mut self.last_report, site.now)).min(WINDOW);
        let mut waits = Vec::new();
        self.contended.retain(|page| {
            let Some(owned) = self.owned.get_mut(page) else { return false };
            if let Some(leaf) = owned.contents.page.leaf() {
                owned.contents.locks.wake_overdue(leaf, &mut site.outbox);
            }
            let has_overtakers = owned.contents.locks.resume_overdue_overtakers(&mut site.outbox);
            let waiters = owned.contents.locks.report_waits(&mut waits, patience, &mut site.outbox);
            let usage = &mut owned.contents.usage;
            usage.roll(site.now);
            let waited = (waiters as u32).saturating_mul(elapsed.as_micros() as u32);
            usage.current.lock_wait_micros = usage.current.lock_wait_micros.saturating_add(waited);
            waiters > 0 || has_overtakers
        });
        waits
    }
}
