//! An [`Engine`] in one thread's memory, for testing the layers above without a cluster.
//!
//! It is as plain as the contract allows. A request is tried when it is polled, and if it must
//! wait it is tried again whenever anyone releases anything. It also checks its callers: a write
//! that claims a lock it doesn't hold, or a read at a released snapshot, is a panic.

mod commit;
mod confirmations;
mod locks;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use tidepool_base::{
    Incarnation, Increment, Key, KeyRange, Row, RowBatch, Timestamp, TransactionId, TreeId,
};

use crate::intent::{Intent, Uncommitted};
use crate::{
    Cost, Dispenser, Engine, EngineError, LockMode, LockedRow, Pushdown, Reply, Request, RowKey,
    Scan, SchemaVersion, SequenceCall, TableLock, TableLockMode, WaitPolicy,
};

/// A scan returns at most this many rows at a time, as if they were a page.
const PAGE_ROWS: usize = 200;

#[derive(Default)]
pub struct MemoryEngine(RefCell<Database>);

#[derive(Default)]
struct Database {
    trees: BTreeMap<TreeId, BTreeMap<Key, Versions>>,
    dropped: BTreeSet<TreeId>,
    /// Each key's intents, one for each transaction. They end with it, as its locks do.
    intents: BTreeMap<(TransactionId, RowKey), Row>,
    locks: BTreeMap<RowKey, Vec<(TransactionId, Hold)>>,
    transactions: BTreeMap<TransactionId, Open>,
    /// Those that wait, longest first.
    waiting: Vec<(TransactionId, Waker)>,
    clock: u64,
    ids: u64,
    requests: u64,
    schema_version: SchemaVersion,
    pushdown: Option<Box<dyn Pushdown>>,
    dispenser: Option<Dispenser>,
    has_lost_sequencer: bool,
    fails_next_predecessor: bool,
    is_crowded: bool,
    are_disks_full: bool,
    confirmations: confirmations::Confirmations,
    recovers_after_commit: bool,
}

/// Oldest first.
type Versions = Vec<(Timestamp, Option<Row>)>;

enum Hold {
    Lock(LockMode),
    Reservation(Increment),
    /// It is kept until the end.
    Intent(LockMode),
}

#[derive(Default)]
struct Open {
    guess: Option<Timestamp>,
    request: Option<Request>,
    /// How many requests the engine had had with this one.
    turn: u64,
    /// One that it waited for, and that has let go of something since it last tried.
    freed_by: Option<TransactionId>,
    /// What an `Acquire` has got so far, each with the number of holds that it added.
    acquired: Vec<(Option<LockedRow>, usize)>,
    blockers: Vec<TransactionId>,
    companion: Option<TransactionId>,
    is_worker: bool,
    /// The companion, if this writes its intents.
    principal: Option<TransactionId>,
    cancelled: bool,
    /// It has a provisional row that will never be committed.
    follows_in_vain: bool,
    /// A recovery took its locks.
    doomed: bool,
    locked: BTreeSet<RowKey>,
    table_locks: Vec<(TableLock, TableLockMode)>,
    snapshots: Vec<Timestamp>,
    cost: Cost,
}

/// Why a request has no ordinary reply.
enum Stop {
    Blocked(Vec<TransactionId>),
    Refused,
    Failed(EngineError),
}

impl MemoryEngine {
    /// An engine for scans without programs.
    pub fn new() -> Rc<MemoryEngine> {
        Rc::default()
    }

    pub fn with_pushdown(pushdown: Box<dyn Pushdown>) -> Rc<MemoryEngine> {
        Rc::new(MemoryEngine(RefCell::new(Database {
            pushdown: Some(pushdown),
            ..Database::default()
        })))
    }

    /// Does to open transactions what a recovery from a node's failure does.
    pub fn recover(&self) {
        self.0.borrow_mut().recover();
    }

    /// Has the next commit succeed, and a recovery come before its client can be told.
    pub fn recover_after_next_commit(&self) {
        self.0.borrow_mut().recovers_after_commit = true;
    }

    /// From now on whoever may follow in a chain does, and no commit's outcome is known.
    pub fn lose_sequencer(&self) {
        self.0.borrow_mut().has_lost_sequencer = true;
    }

    /// Whether the next that may follow in a chain does, and its predecessor then fails.
    pub fn fail_next_predecessor(&self, fails: bool) {
        self.0.borrow_mut().fails_next_predecessor = fails;
    }

    /// Whether every row is said to have a queue, which calls for a rehearsal.
    pub fn set_crowded(&self, is_crowded: bool) {
        self.0.borrow_mut().is_crowded = is_crowded;
    }

    /// From now on no commit can write.
    pub fn fill_disks(&self) {
        self.0.borrow_mut().are_disks_full = true;
    }

    /// How many requests have been submitted: a watchdog for round trips.
    pub fn requests(&self) -> u64 {
        self.0.borrow().requests
    }

    /// How many transactions wait for another.
    pub fn waiting(&self) -> usize {
        self.0.borrow().waiting.len()
    }
}

impl Engine for MemoryEngine {
    fn begin(&self) -> Result<TransactionId, EngineError> {
        let database = &mut *self.0.borrow_mut();
        database.ids += 1;
        let id = TransactionId { node: Incarnation(1), number: database.ids };
        database.transactions.insert(id, Open::default());
        Ok(id)
    }

    fn vouch(&self, transaction: Option<TransactionId>) -> Result<(), EngineError> {
        match transaction.is_some_and(|id| self.0.borrow_mut().open(id).doomed) {
            true => Err(EngineError::Recovery),
            false => Ok(()),
        }
    }

    fn now(&self) -> tidepool_base::Moment {
        self.0.borrow_mut().confirmations.read_clock()
    }

    fn poll_confirmation(
        &self,
        arrivals: crate::Arrivals,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), EngineError>> {
        self.0.borrow_mut().confirmations.poll(arrivals, context.waker())
    }

    fn submit(&self, transaction: TransactionId, request: Request) {
        // It has neither time nor queues, so no wait ends early.
        let request = match request {
            Request::AcquireWith(needs, _) => Request::Acquire(needs),
            other => other,
        };
        let database = &mut *self.0.borrow_mut();
        database.requests += u64::from(!matches!(request, Request::Guess | Request::Sample { .. }));
        if let Request::Sequence(_, SequenceCall::GiveBack(..)) = request {
            _ = database.attempt(transaction, &request);
            return;
        }
        let turn = database.requests;
        let open = database.open(transaction);
        open.turn = turn;
        assert!(open.request.replace(request).is_none(), "one request at a time");
        open.cancelled = false;
        open.acquired.clear();
        open.cost.local_hits += 1;
    }

    fn poll_reply(
        &self,
        transaction: TransactionId,
        context: &mut Context<'_>,
    ) -> Poll<Result<Reply, EngineError>> {
        let database = &mut *self.0.borrow_mut();
        database.waiting.retain(|(waiter, _)| *waiter != transaction);
        // The first to try again gets the lock, so it gives those who asked earlier a chance to.
        let open = database.open(transaction);
        let (freed_by, turn) = (open.freed_by.take(), open.turn);
        let is_ahead = |other: &Open| other.freed_by == freed_by && other.turn < turn;
        if freed_by.is_some() && database.transactions.values().any(is_ahead) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let is_read = matches!(
            database.open(transaction).request,
            Some(
                Request::Read { .. }
                    | Request::ReadSome { .. }
                    | Request::ReadLatest(_)
                    | Request::Scan(_)
            )
        );
        if let Some(readers) = database.confirmations.readers.as_mut().filter(|_| is_read) {
            readers.push(context.waker().clone());
            return Poll::Pending;
        }
        let open = database.open(transaction);
        let request = open.request.take().expect("a reply needs a request");
        open.blockers.clear();
        open.follows_in_vain &= !matches!(request, Request::Unfollow | Request::LetGo);
        let may_go_ahead =
            matches!(request, Request::Acquire(_) | Request::TryAcquire(_) | Request::Sequence(..));
        if open.doomed {
            return Poll::Ready(Err(EngineError::Recovery));
        } else if open.follows_in_vain && !may_go_ahead {
            return Poll::Ready(Err(EngineError::Cascade));
        } else if database.has_lost_sequencer && matches!(request, Request::Commit(_)) {
            return Poll::Ready(Err(EngineError::OutcomeUnknown("the sequencer is lost")));
        }
        Poll::Ready(match database.attempt(transaction, &request) {
            Ok(Reply::Committed) if std::mem::take(&mut database.recovers_after_commit) => {
                database.recover();
                Ok(Reply::Committed)
            }
            Ok(reply) => Ok(reply),
            Err(Stop::Refused) => Ok(Reply::Refused),
            Err(Stop::Failed(error)) => Err(error),
            Err(Stop::Blocked(_)) if database.open(transaction).cancelled => {
                Err(EngineError::Cancelled)
            }
            Err(Stop::Blocked(blockers)) if database.waits_for(&blockers, transaction) => {
                match request {
                    // One who only queues behind a closer goes ahead.
                    Request::TableLock {
                        table_lock, mode: mode @ TableLockMode::Shared, ..
                    } if !database.is_closed(table_lock) => {
                        database.open(transaction).table_locks.push((table_lock, mode));
                        Ok(Reply::Entered(database.schema_version))
                    }
                    _ => Err(EngineError::Deadlock),
                }
            }
            Err(Stop::Blocked(blockers)) => {
                database.open(transaction).cost.queued_locks +=
                    u64::from(!matches!(request, Request::TableLock { .. }));
                let open = database.open(transaction);
                (open.request, open.blockers) = (Some(request), blockers);
                database.waiting.push((transaction, context.waker().clone()));
                return Poll::Pending;
            }
        })
    }

    fn cancel(&self, transaction: TransactionId) {
        let database = &mut *self.0.borrow_mut();
        database.open(transaction).cancelled = true;
        database.wake_all(transaction);
    }

    fn end(&self, transaction: TransactionId) {
        let database = &mut *self.0.borrow_mut();
        database.release_all(transaction);
        database.transactions.remove(&transaction);
    }

    fn try_enter(
        &self,
        transaction: TransactionId,
        table_lock: TableLock,
    ) -> Option<SchemaVersion> {
        let database = &mut *self.0.borrow_mut();
        let is_doomed = database.open(transaction).doomed;
        (!is_doomed && database.enter(transaction, table_lock, TableLockMode::Shared).is_ok())
            .then_some(database.schema_version)
    }

    fn release_snapshot(&self, transaction: TransactionId, snapshot: Timestamp) {
        let database = &mut *self.0.borrow_mut();
        let open = database.open(transaction);
        if open.guess.take_if(|guess| *guess == snapshot).is_none() {
            open.snapshots.retain(|held| *held != snapshot);
        }
    }

    fn is_crowded(&self, _: &RowKey) -> bool {
        self.0.borrow().is_crowded
    }

    fn cost(&self, transaction: TransactionId) -> Cost {
        self.0.borrow_mut().open(transaction).cost
    }

    fn schema_version(&self) -> SchemaVersion {
        self.0.borrow().schema_version
    }

    fn has_left(&self, _: Incarnation) -> bool {
        false
    }

    fn new_tree(&self) -> Result<TreeId, EngineError> {
        let database = &mut *self.0.borrow_mut();
        database.ids += 1;
        Ok(TreeId(Incarnation(1).unique_number(database.ids)))
    }

    fn drop_tree(&self, tree: TreeId) {
        let database = &mut *self.0.borrow_mut();
        database.trees.remove(&tree);
        database.dropped.insert(tree);
    }
}

impl Database {
    fn recover(&mut self) {
        for id in Vec::from_iter(self.transactions.keys().copied().filter(|it| !it.is_prepared())) {
            self.release_all(id);
            self.open(id).doomed = true;
        }
        self.schema_version += 1;
    }

    fn open(&mut self, id: TransactionId) -> &mut Open {
        self.transactions.get_mut(&id).expect("the transaction has not ended")
    }

    fn attempt(&mut self, id: TransactionId, request: &Request) -> Result<Reply, Stop> {
        let or_fail = |stop| match stop {
            Stop::Blocked(_) => Stop::Failed(EngineError::WouldWait),
            stop => stop,
        };
        Ok(match request {
            Request::Snapshot => {
                let snapshot = Timestamp(self.clock);
                self.open(id).snapshots.push(snapshot);
                Reply::Snapshot(snapshot)
            }
            Request::Guess => {
                let guess = Timestamp(self.clock);
                Reply::Guess(*self.open(id).guess.insert(guess))
            }
            Request::Rewind { snapshot, reads } => {
                let mut rewound = *snapshot;
                for (tree, range) in &reads.ranges {
                    let changes = entries_in(self.tree(*tree)?, range).flat_map(|it| it.1);
                    let changes = changes.filter(|it| it.0 > reads.snapshot);
                    rewound = changes.map(|it| it.0.previous()).fold(rewound, Ord::min);
                }
                let held = self.open(id).snapshots.iter_mut().rfind(|held| *held == snapshot);
                *held.expect("it has just been taken") = rewound;
                Reply::Snapshot(rewound)
            }
            Request::Cut(spans) => {
                Reply::Cut(spans.iter().map(|span| self.cut(span)).collect::<Result<_, _>>()?)
            }
            Request::Sample { tree, leaves } => Reply::Sampled(self.sample(*tree, *leaves)?),
            Request::Read { rows, snapshot, is_guess }
            | Request::ReadSome { rows, snapshot, is_guess } => {
                assert!(
                    *is_guess || self.may_read_at(id, rows.iter().map(|it| it.tree), *snapshot)
                );
                for row in rows.iter().filter(|_| *is_guess) {
                    self.confirm(row.tree, &KeyRange::only(row.key.clone()), *snapshot)?;
                }
                let rows = rows.iter().map(|row| Ok(self.read(row, *snapshot)?.row));
                Reply::Rows(rows.collect::<Result<_, _>>()?)
            }
            Request::ReadOwn { rows, snapshot, own } => {
                let rows = rows.iter().map(|row| {
                    let committed = self.read(row, *snapshot)?.row;
                    Ok(own_write(&self.intents, id, row.clone(), Some(own))
                        .map_or(committed, |it| it.map(Row::from)))
                });
                Reply::Rows(rows.collect::<Result<_, _>>()?)
            }
            Request::Spill { writer, writes } => self.spill(id, *writer, writes)?,
            Request::ReadLatest(row) | Request::Glance(row) => {
                Reply::Rows(vec![self.read(row, Timestamp::MAX)?.row])
            }
            Request::Glimpse(rows) => {
                let rows = rows.iter().map(|row| Ok(self.read(row, Timestamp::MAX)?.row));
                Reply::Rows(rows.collect::<Result<_, _>>()?)
            }
            Request::Scan(scan) if scan.program.as_ref().is_some_and(|it| it.is_empty()) => {
                let mut rows = RowBatch::default();
                for (key, versions) in entries_in(self.tree(scan.tree)?, &scan.range) {
                    let last = versions.iter().rfind(|it| it.0 <= scan.snapshot);
                    last.into_iter().for_each(|it| rows.push(key, &it.0.0.to_be_bytes()));
                }
                Reply::Scanned { rows, rest: None }
            }
            Request::Scan(scan) => {
                let holder = self.open(scan.lender.unwrap_or(id));
                if holder.doomed {
                    return Err(Stop::Failed(EngineError::Recovery));
                }
                let holder = scan.lender.unwrap_or(id);
                assert!(scan.is_guess || self.may_read_at(holder, [scan.tree], scan.snapshot));
                if scan.is_guess {
                    self.confirm(scan.tree, &scan.range, scan.snapshot)?;
                }
                self.scan(id, scan)?
            }
            Request::LockFirst { tree, range, mode, count, pick, snapshot } => {
                let entries = entries_in(self.tree(*tree)?, range);
                let keys = entries.map(|(key, _)| RowKey { tree: *tree, key: key.clone() });
                let is_free = |row: &RowKey| {
                    pick.admits(&row.key)
                        && self.read(row, *snapshot).is_ok_and(|it| it.row.is_some())
                        && !self.intents.contains_key(&(id, row.clone()))
                        && self.peek(id, row, *mode).is_some_and(|it| it.row.is_some())
                };
                let taken: Vec<_> = keys.filter(is_free).take(*count as usize).collect();
                let (mut rows, mut changed) = (RowBatch::default(), Vec::new());
                for row in &taken {
                    let found = match pick {
                        crate::Pick::Look => self.read(row, *snapshot)?,
                        _ => self.lock(id, row, *mode)?,
                    };
                    rows.push(&row.key, &found.row.expect("it was just seen"));
                    changed.push(found.changed);
                }
                let after = |row: &RowKey| KeyRange { start: row.key.successor(), ..range.clone() };
                Reply::Taken(tidepool_protocol::Taken {
                    rows,
                    changed,
                    rest: taken.last().map(after),
                })
            }
            Request::Lock { rows, mode, wait: WaitPolicy::Peek | WaitPolicy::Probe } => {
                Reply::Locked(rows.iter().map(|row| self.peek(id, row, *mode)).collect())
            }
            Request::Lock { rows, mode, wait } => {
                let answers = rows.iter().map(|row| match (self.lock(id, row, *mode), wait) {
                    (Err(Stop::Blocked(_)), WaitPolicy::Skip) => Ok(None),
                    (Err(_), WaitPolicy::UnlessTaken) if self.is_taken(row) => Err(Stop::Refused),
                    (answer, WaitPolicy::Fail) => answer.map(Some).map_err(or_fail),
                    (answer, _) => answer.map(Some),
                });
                Reply::Locked(answers.collect::<Result<_, _>>()?)
            }
            Request::Unlock(rows) => {
                rows.iter().for_each(|row| self.unlock(id, row));
                self.wake_all(id);
                Reply::Unlocked
            }
            Request::Weaken(rows) => {
                for (row, mode) in rows {
                    self.unlock(id, row);
                    self.hold(id, row, Hold::Lock(*mode));
                }
                self.wake_all(id);
                Reply::Unlocked
            }
            Request::Reserve { row, increment, is_exclusive } => {
                self.reserve(id, row, increment, *is_exclusive)?;
                Reply::Reserved
            }
            Request::LeaveChains | Request::Unfollow | Request::KeepMarks(_) => Reply::Unlocked,
            // There is no one to tell: its locks are gone as soon as it has ended.
            Request::LetGo => Reply::Released,
            Request::Acquire(needs) => self.acquire(id, needs, true)?,
            Request::AcquireWith(..) => unreachable!("it has become an `Acquire`"),
            Request::TakeTurns { .. } | Request::GiveUpRank => {
                unreachable!("nothing is only booked here")
            }
            Request::TryAcquire(needs) => self.acquire(id, needs, false).map_err(or_fail)?,
            Request::TableLock { table_lock, mode, wait } => {
                let entered = self.enter(id, *table_lock, *mode);
                entered.map_err(|stop| if *wait { stop } else { or_fail(stop) })?;
                Reply::Entered(self.schema_version)
            }
            Request::Intend(_) => Reply::Noted,
            Request::Reopen(table_lock) | Request::Leave(table_lock) => {
                let was_closed = matches!(request, Request::Reopen(_));
                let mode =
                    if was_closed { TableLockMode::Exclusive } else { TableLockMode::Shared };
                self.open(id).table_locks.retain(|held| *held != (*table_lock, mode));
                self.wake_all(id);
                Reply::Unlocked
            }
            // Nothing here loses a prepared transaction's locks, so its record need not list them.
            Request::Holdings => Reply::Holdings(Box::default()),
            Request::DrawEarly(_) | Request::DiscardDraw | Request::ForgoRank => Reply::Noted,
            Request::Rank { .. } => Reply::Refused,
            Request::Sequence(sequence, call) => {
                let dispenser = self.dispenser.get_or_insert(Dispenser::new(Default::default()));
                Reply::Dispensed(dispenser.serve(*sequence, *call, tidepool_base::Moment::ZERO))
            }
            Request::Attach(attachment) => {
                self.pushdown.iter_mut().for_each(|pushdown| pushdown.attach(attachment));
                Reply::Accompanied
            }
            Request::Assist(leader) => {
                let open = self.open(id);
                (open.companion, open.is_worker) = (Some(*leader), true);
                Reply::Accompanied
            }
            // The leader then does all the writing itself.
            Request::Represent { .. } | Request::Withdraw { .. } => Reply::Refused,
            Request::Accompany(other) => {
                self.open(id).companion = Some(*other);
                Reply::Accompanied
            }
            Request::Commit(commit) if commit.never_waits => {
                self.try_commit(id, commit).map_err(or_fail)?
            }
            Request::Commit(commit) if commit.is_tentative => self.try_commit(id, commit)?,
            Request::Commit(commit) => self.commit(id, commit)?,
        })
    }

    fn tree(&self, tree: TreeId) -> Result<Option<&BTreeMap<Key, Versions>>, Stop> {
        if self.dropped.contains(&tree) {
            return Err(Stop::Failed(EngineError::TreeDropped));
        }
        Ok(self.trees.get(&tree))
    }

    fn read(&self, row: &RowKey, snapshot: Timestamp) -> Result<LockedRow, Stop> {
        let versions = self.tree(row.tree)?.and_then(|tree| tree.get(&row.key));
        let version = versions.and_then(|versions| version_at(versions, snapshot));
        let (changed, row) = version.cloned().unwrap_or_default();
        Ok(LockedRow { row, changed })
    }

    fn confirm(&self, tree: TreeId, range: &KeyRange, guess: Timestamp) -> Result<(), Stop> {
        let is_newer = |versions: &Versions| versions.last().is_some_and(|last| last.0 > guess);
        match guess.0 < self.clock && entries_in(self.tree(tree)?, range).any(|it| is_newer(it.1)) {
            true => Err(Stop::Failed(EngineError::WrongGuess)),
            false => Ok(()),
        }
    }

    /// Very finely, so that even a test's few rows are shared among workers.
    fn cut(&self, span: &crate::Span) -> Result<Vec<crate::Span>, Stop> {
        let entries = entries_in(self.tree(span.tree)?, &span.range);
        let keys = Vec::from_iter(entries.map(|entry| entry.0));
        let mut pieces = vec![crate::Span { inner: None, leaves: 16, ..span.clone() }];
        for &key in keys.iter().step_by(2 + keys.len() / 64).skip(1) {
            let last = pieces.last_mut().expect("there is one from the start");
            let range = KeyRange { start: key.clone(), end: last.range.end.replace(key.clone()) };
            pieces.push(crate::Span { range, ..pieces[0].clone() });
        }
        Ok(pieces)
    }

    fn sample(&self, tree: TreeId, count: u32) -> Result<Vec<crate::SampledLeaf>, Stop> {
        let entries = entries_in(self.tree(tree)?, &KeyRange::default());
        let rows: Vec<_> = entries.filter_map(|it| it.1.last()?.1.as_ref()).collect();
        let pages: Vec<_> = rows.chunks(PAGE_ROWS).collect();
        let leaf = |walk: usize| {
            let (page, mut rows) = (walk * pages.len() / count as usize, RowBatch::default());
            pages.get(page).into_iter().copied().flatten().for_each(|row| rows.push(&[], row));
            let (leaves, row_count) = (pages.len() as f64, rows.len() as u32);
            crate::SampledLeaf { page: page as u64, leaves, row_count, rows }
        };
        Ok((0..count as usize).map(leaf).collect())
    }

    fn scan(&mut self, id: TransactionId, scan: &Scan) -> Result<Reply, Stop> {
        self.tree(scan.tree)?;
        let mut keys = entries_in(self.trees.get(&scan.tree), &scan.range);
        let page: Vec<_> =
            std::iter::from_fn(|| if scan.reverse { keys.next_back() } else { keys.next() })
                .take(scan.wanted_rows.clamp(1, PAGE_ROWS))
                .collect();
        let KeyRange { start, end } = scan.range.clone();
        let rest = keys.next().and(page.last()).map(|&(last, _)| match scan.reverse {
            true => KeyRange { start, end: Some(last.clone()) },
            false => KeyRange { start: last.successor(), end },
        });
        let visible = page.iter().filter_map(|(key, versions)| {
            let row = RowKey { tree: scan.tree, key: Key::clone(key) };
            let own = own_write(&self.intents, id, row, scan.uncommitted.as_deref());
            Some((
                &key[..],
                own.or_else(|| Some(version_at(versions, scan.snapshot)?.1.as_deref()))??,
            ))
        });
        let mut rows = RowBatch::default();
        match &scan.program {
            Some(program) => {
                let pushdown = self.pushdown.as_mut().expect("an engine made with a pushdown");
                pushdown.run(program, &Vec::from_iter(visible), &mut rows);
            }
            None => visible.for_each(|(key, row)| rows.push(key, row)),
        }
        Ok(Reply::Scanned { rows, rest })
    }

    fn release_all(&mut self, id: TransactionId) {
        for row in std::mem::take(&mut self.open(id).locked) {
            self.locks.entry(row.clone()).or_default().retain(|(holder, _)| *holder != id);
            self.unlock(id, &row);
            self.intents.remove(&(id, row));
        }
        let table_locks = std::mem::take(&mut self.open(id).table_locks);
        if table_locks.iter().any(|(_, mode)| *mode == TableLockMode::Exclusive) {
            self.schema_version += 1;
        }
        self.wake_all(id);
    }

    /// After `changed` has let go of something, or is to stop waiting.
    fn wake_all(&mut self, changed: TransactionId) {
        // Those concerned find out whom they wait for when they try again. The others' waits stand,
        // so that a deadlock costs whoever closes it, whatever else goes on.
        for (&id, open) in &mut self.transactions {
            if id == changed || open.blockers.contains(&changed) {
                open.freed_by = Some(changed).filter(|_| id != changed);
                open.blockers.clear();
            }
        }
        self.waiting.drain(..).for_each(|(_, waker)| waker.wake());
    }

    fn is_closed(&self, table_lock: TableLock) -> bool {
        let closed = (table_lock, TableLockMode::Exclusive);
        self.transactions.values().any(|open| open.table_locks.contains(&closed))
    }

    /// Whether any of `starts` waits for `target`, directly or not.
    fn waits_for(&self, starts: &[TransactionId], target: TransactionId) -> bool {
        let (mut frontier, mut seen) = (starts.to_vec(), BTreeSet::new());
        while let Some(next) = frontier.pop() {
            if seen.insert(next) {
                let Open { blockers, companion, .. } = &self.transactions[&next];
                let companions = (self.transactions.iter())
                    .filter(|(id, open)| open.companion == Some(next) || *companion == Some(**id));
                frontier.extend(blockers.iter().chain(companions.map(|(id, _)| id)));
            }
        }
        seen.contains(&target)
    }
}

fn blocked_by(blockers: Vec<TransactionId>) -> Result<(), Stop> {
    if blockers.is_empty() { Ok(()) } else { Err(Stop::Blocked(blockers)) }
}

fn version_at(versions: &Versions, snapshot: Timestamp) -> Option<&(Timestamp, Option<Row>)> {
    versions.iter().rfind(|(written, _)| *written <= snapshot)
}

fn entries_in<'tree>(
    tree: Option<&'tree BTreeMap<Key, Versions>>,
    range: &KeyRange,
) -> impl DoubleEndedIterator<Item = (&'tree Key, &'tree Versions)> + use<'tree> {
    let end = range.end.clone().map_or(Bound::Unbounded, Bound::Excluded);
    let bounds = (Bound::Included(range.start.clone()), end);
    tree.filter(|_| !range.is_empty()).map(|tree| tree.range(bounds)).into_iter().flatten()
}

fn own_write<'a>(
    intents: &'a BTreeMap<(TransactionId, RowKey), Row>,
    id: TransactionId,
    row: RowKey,
    shown: Option<&Uncommitted>,
) -> Option<Option<&'a [u8]>> {
    let Uncommitted::Own { below, undone, .. } = shown? else { return None };
    Intent::decode(intents.get(&(id, row))?)?.last_write(*below, undone)
}
