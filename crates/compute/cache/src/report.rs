//! What the cache can tell about itself: counters, hot pages, and who waits for whom.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, KeyRange, PageId, TransactionId, TreeId};

use crate::placement::WINDOW;
use crate::{PageCache, Ticket};

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Pages whose ownership this node handed to a peer.
    pub page_transfers: u64,
    pub copies_granted: u64,
    pub store_reads: u64,
    pub evictions: u64,
    pub splits: u64,
    pub leaves_retired: u64,
    /// Times that an operation came to a retired page.
    pub detours: u64,
    pub images_written: u64,
    pub deltas_written: u64,
    pub page_bytes_written: u64,
    pub owned_pages: u64,
    pub copied_pages: u64,
    pub cache_bytes: u64,
}

/// A page that this node owns, and what happened on it in the last whole second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotPage {
    pub page: PageId,
    pub range: KeyRange,
    pub operations: u32,
    pub writes: u32,
    pub transfers: u32,
    /// Summed over the waiting transactions, and estimated from samples.
    pub lock_wait: Duration,
}

/// A row for which transactions are waiting at this moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueuedRow {
    pub tree: TreeId,
    pub key: Key,
    pub holders: u32,
    pub waiters: u32,
    pub obstacle: Obstacle,
}

/// Why the first in a row's queue can't have the row beside those who hold it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Obstacle {
    SharedLock,
    BoundInDoubt,
    OpenIncrement,
    HolderReads,
    WaiterReads,
    ForecastsFail,
    NoOffer,
    CannotFollow,
}

impl Obstacle {
    /// For an operator.
    pub fn describe(self) -> &'static str {
        match self {
            Self::SharedLock => "a holder has locked it FOR SHARE, or for a foreign key",
            Self::BoundInDoubt => {
                "a CHECK or WHERE could fail, depending on how the holders' increments end"
            }
            Self::OpenIncrement => "an increment is in a transaction that is open to its client",
            Self::HolderReads => "the waiter only increments it, but a holder has read it",
            Self::WaiterReads => "the holders only increment it, but the waiter reads it",
            Self::ForecastsFail => {
                "its writers often don't commit what their UPDATE first made of it"
            }
            Self::NoOffer => {
                "the holder has not begun its commit, and what it will write can't be foreseen"
            }
            Self::CannotFollow => {
                "the waiter needs the committed row: it is above READ COMMITTED, has searched for the row, \
                 inserts or deletes it, or is running again"
            }
        }
    }
}

/// A page in this node's cache, for checking invariants across nodes.
#[derive(Clone, Copy, Debug)]
pub struct HeldPage {
    pub page: PageId,
    pub is_copy: bool,
    /// Of any kind, or operations that wait for some.
    pub has_locks: bool,
    pub has_writers: bool,
}

/// An edge of the waits-for graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: TransactionId,
    pub ticket: Ticket,
    pub blocker: TransactionId,
    /// How many reports have found it waiting.
    pub age: u32,
}

const HOT_OPERATIONS: u32 = 20;
const MAX_HOT_PAGES: usize = 100;

impl PageCache {
    pub fn counters(&self) -> Counters {
        Counters {
            owned_pages: self.cache.owned.len() as u64,
            copied_pages: self.cache.copied_pages().len() as u64,
            cache_bytes: (self.cache.memory_bytes() + self.routes.memory_bytes()) as u64,
            ..self.counters
        }
    }

    pub fn held_pages(&self) -> impl Iterator<Item = HeldPage> {
        let owned = self.cache.owned.iter().map(|(&page, owned)| {
            let locks = &owned.contents.locks;
            let has_locks = !locks.is_empty() || !owned.deferred.is_empty();
            HeldPage { page, is_copy: false, has_locks, has_writers: locks.has_writers() }
        });
        let copy = |page| HeldPage { page, is_copy: true, has_locks: false, has_writers: false };
        owned.chain(self.cache.copied_pages().map(copy))
    }

    /// The busiest first.
    pub fn hot_pages(&mut self) -> Vec<HotPage> {
        let mut pages = Vec::new();
        for (&page, owned) in &mut self.cache.owned {
            owned.contents.usage.roll(self.now);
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
        let pages = self.contended.iter().filter_map(|id| Some((*id, self.cache.owned.get(id)?)));
        pages.flat_map(|(id, owned)| owned.contents.locks.queued_rows(id)).collect()
    }

    /// For this node's report: the lock waits on its pages that have lasted since the last one.
    pub fn report_waits(&mut self) -> Vec<Wait> {
        let elapsed = (self.now - std::mem::replace(&mut self.last_report, self.now)).min(WINDOW);
        let mut waits = Vec::new();
        self.contended.retain(|page| {
            let Some(owned) = self.cache.owned.get_mut(page) else { return false };
            if let Some(leaf) = owned.contents.page.leaf() {
                owned.contents.locks.give_up_on_absentees(leaf, &mut self.outbox);
            }
            let waiters = owned.contents.locks.report_waits(&mut waits);
            let usage = &mut owned.contents.usage;
            usage.roll(self.now);
            let waited = (waiters as u32).saturating_mul(elapsed.as_micros() as u32);
            usage.current.lock_wait_micros = usage.current.lock_wait_micros.saturating_add(waited);
            waiters > 0
        });
        waits
    }
}
