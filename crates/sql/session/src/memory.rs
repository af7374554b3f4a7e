//! What a connection keeps between its statements, when its node is short of memory.
//!
//! Cursors, prepared statements, settings, locks and the like outlive the statement that made them,
//! so stopping long statements frees none of that. The process's real size decides *when* there is a
//! [`Shortage`], and estimates only decide *who* is to blame: a connection that keeps more than its
//! share may not keep more. Whatever it was about to add fails with 53200 and is rolled back, and all
//! else goes on. While there is no shortage, nothing is counted.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use tidepool_txn::Transaction;
use tidepool_types::{Result, sql_error};

use crate::block::Phase;
use crate::portals::Portal;
use crate::subtransaction::kept_settings;
use crate::{NodeSessions, Session};

/// However many connections there are, each may keep this much.
const LEAST_SHARE_BYTES: usize = 256 << 10;
/// Of a lock, a savepoint or a channel.
const SMALL_ITEM_BYTES: usize = 512;

#[derive(Clone, Copy, Debug)]
pub struct Shortage {
    /// What each connection may keep.
    pub share_bytes: usize,
    /// The node is over its limit, and not just near it. Then what a connection needs for the work in
    /// hand counts too: its open transaction's writes, and its unnamed statement and portal.
    pub is_severe: bool,
}

/// Where a node's threads see whether there is a shortage.
#[derive(Default)]
pub(crate) struct Gauge {
    /// Zero if there is none.
    share_bytes: AtomicUsize,
    is_severe: AtomicBool,
    /// Rises when the threads are to drop the plans that they have cached.
    purges: AtomicU64,
}

impl Gauge {
    #[inline]
    pub fn shortage(&self) -> Option<Shortage> {
        let share_bytes = self.share_bytes.load(Relaxed);
        (share_bytes > 0).then(|| Shortage { share_bytes, is_severe: self.is_severe.load(Relaxed) })
    }
}

impl NodeSessions {
    pub fn set_shortage(&self, shortage: Option<Shortage>) {
        let share_bytes = shortage.map_or(0, |it| it.share_bytes.max(LEAST_SHARE_BYTES));
        self.gauge.is_severe.store(shortage.is_some_and(|it| it.is_severe), Relaxed);
        self.gauge.share_bytes.store(share_bytes, Relaxed);
    }

    pub fn shortage(&self) -> Option<Shortage> {
        self.gauge.shortage()
    }

    /// The caches are bounded by their texts, but a short text can have a large plan.
    pub fn drop_cached_plans(&self) {
        self.gauge.purges.fetch_add(1, Relaxed);
    }
}

/// What a connection kept at some moment of a shortage.
pub(crate) struct Tally(Option<(Shortage, usize)>);

impl Session {
    /// Comes before work that a rollback undoes, for [`Self::check_growth`].
    #[inline]
    pub(crate) fn tally(&self) -> Tally {
        Tally(self.thread.node.gauge.shortage().map(|it| (it, self.kept_bytes(it))))
    }

    #[inline]
    pub(crate) fn check_growth(&self, Tally(before): Tally) -> Result<()> {
        match before.map(|(shortage, before)| (shortage, before, self.kept_bytes(shortage))) {
            Some((shortage, before, after)) if after > before => shortage.admit(after),
            _ => Ok(()),
        }
    }

    /// Comes before the connection keeps something that no rollback frees.
    pub(crate) fn check_room_for(&self, bytes: impl FnOnce() -> usize) -> Result<()> {
        let shortage = self.thread.node.gauge.shortage();
        shortage.map_or(Ok(()), |it| it.admit(self.kept_bytes(it) + bytes()))
    }

    /// Comes before a portal runs, for [`Self::check_portal_growth`].
    #[inline]
    pub(crate) fn weigh_portal(&self, name: &str, portal: &Portal) -> Option<usize> {
        self.thread.node.gauge.shortage().filter(|_| !name.is_empty()).map(|_| portal.size_bytes())
    }

    /// No rollback shrinks a portal that is older than the savepoint, so the portal itself must fail.
    /// It has left the session while it runs.
    #[inline]
    pub(crate) fn check_portal_growth(&self, portal: &Portal, before: Option<usize>) -> Result<()> {
        match before.map(|before| (before, portal.size_bytes())) {
            Some((before, after)) if after > before => self.check_room_for(|| after),
            _ => Ok(()),
        }
    }

    /// For a statement whose transaction no commit is known to follow. Even without BEGIN, its client
    /// can keep that open by sending no Sync.
    #[inline]
    pub fn check_unfinished_work(&self) -> Result<()> {
        match self.thread.node.gauge.shortage() {
            Some(shortage) if shortage.is_severe && self.block.phase == Phase::Implicit => {
                shortage.admit(self.transaction_bytes())
            }
            _ => Ok(()),
        }
    }

    /// Call this before waiting for the client. What only saves time is not kept in a shortage.
    #[inline]
    pub fn shed_caches(&mut self) {
        if self.thread.node.gauge.shortage().is_some() {
            self.context.patterns.clear();
            self.calls.constants.trim_to(LEAST_SHARE_BYTES);
            (self.spare_arguments, self.spare_row) = Default::default();
        }
    }

    fn transaction_bytes(&self) -> usize {
        self.transaction.as_ref().map_or(0, Transaction::memory_bytes)
            + self.catalog.deferred_bytes()
    }

    #[cold]
    fn kept_bytes(&self, shortage: Shortage) -> usize {
        let purges = self.thread.node.gauge.purges.load(Relaxed);
        if self.thread.purges.replace(purges) != purges {
            self.thread.drop_cached_plans();
        }
        let statements = self.statements.named().iter();
        let portals = self.portals.named().iter();
        let small = self.advisory.count_held()
            + self.subtransactions.len()
            + self.notifications.channels().count();
        let lasting =
            statements.map(|(name, it)| name.len() + it.prepared.size_bytes()).sum::<usize>()
                + portals.map(|(name, it)| name.len() + it.size_bytes()).sum::<usize>()
                + self.settings.size_bytes(kept_settings(&self.subtransactions))
                + self.catalog.own_bytes()
                + self.notifications.pending_bytes()
                + small * SMALL_ITEM_BYTES;
        if !shortage.is_severe {
            return lasting;
        }
        lasting
            + if self.block.phase == Phase::Explicit { self.transaction_bytes() } else { 0 }
            + self.statements.unnamed.as_ref().map_or(0, |it| it.size_bytes())
            + self.portals.unnamed.as_ref().map_or(0, Portal::size_bytes)
    }
}

impl Shortage {
    fn admit(self, bytes: usize) -> Result<()> {
        if bytes <= self.share_bytes {
            return Ok(());
        }
        let (kept, share) = (bytes >> 10, self.share_bytes >> 10);
        Err(sql_error!(OUT_OF_MEMORY, "out of memory")
            .with_detail(format!(
                "The node is short of memory. This connection would keep {kept} kB, and its share is {share} kB."
            ))
            .with_hint("Close cursors, deallocate prepared statements, or end the transaction."))
    }
}
