//! Shared row locks that a shard grants its own transactions, under its copy of the page.
//!
//! Every transfer checks a foreign key against the same few currencies, or reads the business date FOR SHARE. At the
//! owner each such lock costs two round trips, one to take it and one to let go. But it conflicts only with locks that
//! write, and none of those is granted while a copy is out. So the copy's holder keeps the lock to itself, as a backend of
//! PostgreSQL does with its fast-path locks.
//!
//! **Invariant.** A shard surrenders its locks on a page to the owner before it answers a revocation, and before it
//! enters an epoch in which it may hold no copies. Their releases follow by the same channel, so none overtakes its lock.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Incarnation, Key, PageId, TransactionId, TreeId, mark, planted};
use tidepool_btree::Position;
use tidepool_protocol::{LockMode, LockedRow, Premise, RowKey};

use crate::message::{Action, Location, Locks, Message, Operation, Outcome, Ticket, Want};
use crate::outbox::{Caller, Outbox};
use crate::page_cache::PageCache;

/// A revocation looks through them all.
const MOST_FOR_A_TRANSACTION: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedLock {
    pub(crate) transaction: TransactionId,
    pub(crate) grant: Ticket,
    pub(crate) page: PageId,
    pub(crate) key: Key,
    pub(crate) mode: LockMode,
}

struct LocalLock {
    lock: SharedLock,
    owner: Incarnation,
    is_surrendered: bool,
}

/// By the number of the transaction. It has at most one on a row.
#[derive(Default)]
pub struct LocalLocks(FxHashMap<u64, SmallVec<[LocalLock; 2]>>);

impl LocalLocks {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of(&self, transaction: TransactionId) -> &[LocalLock] {
        self.0.get(&transaction.number).map_or(&[], |locks| locks)
    }

    fn place(&self, transaction: TransactionId, tree: TreeId, key: &Key) -> Option<usize> {
        self.of(transaction).iter().position(|it| it.lock.page.tree == tree && it.lock.key == *key)
    }

    pub fn surrender(&mut self, is_revoked: impl Fn(PageId) -> bool, outbox: &mut Outbox) {
        let all = self.0.values_mut().flatten();
        let mut due =
            Vec::from_iter(all.filter(|it| !it.is_surrendered && is_revoked(it.lock.page)));
        due.sort_unstable_by_key(|it| (it.lock.transaction, it.lock.grant));
        for local in due {
            mark!(local_lock_is_surrendered);
            local.is_surrendered = true;
            if !planted!(local_lock_not_surrendered) {
                outbox.send(local.owner, Message::Surrendered(local.lock.clone()));
            }
        }
    }
}

impl Want {
    /// Whether the holder of a copy can grant it, if the row is there.
    #[inline]
    pub fn may_be_local(&self) -> bool {
        !self.mode.writes()
            && matches!(self.premise, Premise::Present | Premise::Fetch | Premise::Incumbent)
    }
}

impl PageCache {
    /// Grants a lock that [`Want::may_be_local`], if a copy has the row. The transaction must hold no lock on it.
    pub fn lock_locally(
        &mut self,
        transaction: TransactionId,
        ticket: Ticket,
        RowKey { tree, key }: &RowKey,
        want: &Want,
    ) -> Option<()> {
        let is_plain = self.site.is_open
            && !self.site.refuses(*tree)
            && !self.site.waivers.covers(*tree)
            && want.incumbent_at.is_none()
            && want.writer.is_none();
        let has_room = self.local_locks.of(transaction).len() < MOST_FOR_A_TRANSACTION
            && self.local_locks.place(transaction, *tree, key).is_none();
        if !is_plain || !has_room || self.pool.copies.is_empty() {
            return None;
        }
        let (_, number) = self.router.routes.find(*tree, 0, Position::At(key)).ok()?;
        let page = PageId { tree: *tree, number };
        // A sibling's copy won't do, since this shard would not hear of its revocation.
        let copy = self.pool.copies.get(&page).filter(|_| !self.pool.owned.contains_key(&page))?;
        let leaf = copy.page.leaf().filter(|leaf| want.excess(key, leaf).is_none())?;
        let (Some(row), changed) = leaf.newest(key) else { return None };
        copy.note_use();
        let fetched = want
            .premise
            .is_for_reading()
            .then(|| LockedRow { row: Some(row.into_owned().into()), changed });
        let floor = self.site.floors.of_copy(copy.came_at);
        let caller = Caller {
            transaction,
            ticket,
            page,
            waited_for_store: false,
            has_queued: false,
            moves_page: false,
            floor,
        };
        self.site.outbox.answer(caller, Outcome::Granted(fetched));
        let lock =
            SharedLock { transaction, grant: ticket, page, key: key.clone(), mode: want.mode };
        self.local_locks.0.entry(transaction.number).or_default().push(LocalLock {
            lock,
            owner: copy.owner,
            is_surrendered: false,
        });
        self.site.counters.local_locks += 1;
        self.note_use(transaction, *tree);
        self.deliver_own_messages();
        Some(())
    }

    /// Whether no owner knows of the transaction's lock on a row, which was granted at `location`.
    pub fn is_lock_local(
        &self,
        transaction: TransactionId,
        row: &RowKey,
        location: Location,
    ) -> bool {
        let place = self.local_locks.place(transaction, row.tree, &row.key);
        location.node == self.site.me
            && place.is_some_and(|it| !self.local_locks.of(transaction)[it].is_surrendered)
    }

    /// For the end of a transaction that has made intents of its locks, and so has released none of those.
    pub fn forget_local_locks(&mut self, transaction: TransactionId) {
        let forgotten = self.local_locks.0.remove(&transaction.number).unwrap_or_default();
        // A batch that fails later releases them by way of the page's home, and so perhaps before they are there.
        for LocalLock { lock, owner, .. } in forgotten.into_iter().filter(|it| it.is_surrendered) {
            let release = Action::Release { key: lock.key, locks: Locks::One(lock.grant) };
            let release = Operation::new(transaction, Ticket::NONE, lock.page, release);
            self.site.outbox.send(owner, Message::Operation(release));
        }
    }

    /// Whether the transaction got a lock on the row under a copy, surrendered or not.
    pub fn has_locked_locally(&self, transaction: TransactionId, row: &RowKey) -> bool {
        self.local_locks.place(transaction, row.tree, &row.key).is_some()
    }

    pub fn has_local_locks(&self) -> bool {
        !self.local_locks.is_empty()
    }

    /// Ends the local lock that an operation releases, if there is one. Returns whether that is all there was to do.
    pub(crate) fn release_locally(&mut self, operation: &Operation, location: Location) -> bool {
        let (key, locks) = match &operation.action {
            Action::Release { key, locks } => (key, *locks),
            Action::Install { key, .. } => (key, Locks::All),
            _ => return false,
        };
        let transaction = operation.transaction;
        let Some(place) = self.local_locks.place(transaction, operation.page.tree, key) else {
            return false;
        };
        let all = self.local_locks.0.get_mut(&transaction.number).expect("it has a place");
        let LocalLock { lock: SharedLock { grant, mode, page, .. }, owner, is_surrendered } =
            all[place];
        if let Locks::Above(kept) = locks {
            all[place].lock.mode = mode.min(kept);
        } else if locks.include(grant, mode) {
            all.swap_remove(place);
            if all.is_empty() {
                self.local_locks.0.remove(&transaction.number);
            }
            // The operation itself may take another way, and come before the lock.
            if is_surrendered {
                let release = Action::Release { key: key.clone(), locks: Locks::One(grant) };
                let release = Operation::new(transaction, Ticket::NONE, page, release);
                self.site.outbox.send(owner, Message::Operation(release));
            }
        }
        // Otherwise the owner has granted it another lock on the row since.
        let is_done =
            !is_surrendered && location.node == self.site.me && !operation.action.installs();
        if is_done {
            self.site.outbox.answer(operation.caller(), Outcome::Released);
        }
        is_done
    }
}
