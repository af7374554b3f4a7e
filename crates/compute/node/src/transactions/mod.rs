//! A transaction's life on its own node: its requests, their replies, and its end.

pub(crate) mod acquire;
pub(crate) mod claims;
pub(crate) mod commit;
pub(crate) mod following;
pub(crate) mod forwarding;
pub(crate) mod queue;
pub(crate) mod read;
pub(crate) mod sample;
pub(crate) mod table_locks;

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Incarnation, Moment, Timestamp, TransactionId};
use tidepool_cache::{Action, Answer, Location, Locks, Ticket};
use tidepool_txn::{Cost, EngineError, Reply, Request, RowKey, TableLock};

use crate::Node;
use crate::coordinator::timestamps::Early;
use crate::transactions::acquire::Acquisition;
use crate::transactions::commit::{Committing, Stage};
use crate::transactions::read::{Reading, Scanning};
use crate::transactions::table_locks::Closing;

/// Number 0 is the cache's, for its errands.
pub const REPLAY_NUMBER: u64 = 1;
pub const LAST_RESERVED_NUMBER: u64 = 1;

const REVIEW_INTERVAL: Duration = Duration::from_millis(20);
/// A lease that is renewed this late costs its node only the replies that were due meanwhile.
const LEASE_GRACE: Duration = Duration::from_millis(500);
const READ_PATIENCE_FACTOR: u32 = 3;

/// The request that is running.
#[derive(Default)]
pub enum Work {
    #[default]
    Idle,
    Parked(Request),
    /// Until its predecessors in all chains are durable.
    Following(Request),
    /// For a snapshot, and then perhaps to read one row with it.
    Stamping {
        ticket: Ticket,
        then_read: Option<RowKey>,
    },
    Drawing(crate::coordinator::sequences::Call),
    Reading(Reading),
    Scanning(Scanning),
    Sampling(sample::Sampling),
    Acquiring(Acquisition),
    Taking(queue::Taking),
    Unlocking {
        first: Ticket,
        outstanding: usize,
    },
    Entering {
        table_lock: TableLock,
        ticket: Ticket,
    },
    Closing(Closing),
    Committing(Committing),
}

pub struct Transaction {
    pub id: TransactionId,
    /// A timestamp that was issued before it began.
    pub began: Timestamp,
    last_ticket: u64,
    pub work: Work,
    /// When the client asked for the reply that it is waiting for.
    pub asked_at: Option<Moment>,
    reply: Option<Result<Reply, EngineError>>,
    /// What all further requests fail with.
    pub failure: Option<EngineError>,
    is_ended: bool,
    /// Whether it has done anything that a new era undoes.
    pub is_bound_to_era: bool,
    pub held: FxHashMap<RowKey, Location>,
    /// Its reservations that others are likely to be waiting for.
    pub in_demand: Vec<(RowKey, Location)>,
    pub chains: following::Chains,
    pub early: Option<Early>,
    /// The most leaves that its next scan reads at once.
    pub scan_width: usize,
    pub snapshots: SmallVec<[(Timestamp, Moment); 1]>,
    pub entered: SmallVec<[TableLock; 4]>,
    pub closed: Vec<TableLock>,
    /// Another transaction of the same client.
    pub companion: Option<TransactionId>,
    /// See [`Request::LockFor`].
    pub writes_intents: bool,
    pub cost: Cost,
}

impl Transaction {
    pub fn new(id: TransactionId, began: Timestamp) -> Transaction {
        Transaction {
            id,
            began,
            last_ticket: Ticket::NONE.0,
            work: Work::Idle,
            asked_at: None,
            reply: None,
            failure: None,
            is_ended: false,
            is_bound_to_era: false,
            held: FxHashMap::default(),
            in_demand: Vec::new(),
            chains: Default::default(),
            early: None,
            scan_width: usize::MAX,
            snapshots: SmallVec::new(),
            entered: SmallVec::new(),
            closed: Vec::new(),
            companion: None,
            writes_intents: false,
            cost: Cost::default(),
        }
    }

    /// The first of `count` new tickets. Answers to an abandoned request then match no later one.
    pub fn take_tickets(&mut self, count: usize) -> Ticket {
        let first = Ticket(self.last_ticket + 1);
        self.last_ticket += count as u64;
        first
    }
}

/// The ticket `index` places after `first`.
pub fn ticket_at(first: Ticket, index: usize) -> Ticket {
    Ticket(first.0 + index as u64)
}

/// The inverse of [`ticket_at`]. A ticket from an earlier request has no index.
pub fn index_of(first: Ticket, ticket: Ticket) -> Option<usize> {
    ticket.0.checked_sub(first.0).map(|index| index as usize)
}

impl Node {
    pub fn begin(&mut self, now: Moment) -> Result<TransactionId, EngineError> {
        self.advance(now);
        if let Some(reason) = self.refusal() {
            return Err(EngineError::NotServing(reason));
        }
        self.last_transaction += 1;
        let id = TransactionId { node: self.me, number: self.last_transaction };
        self.transactions.insert(id.number, Box::new(Transaction::new(id, self.known_issued())));
        Ok(id)
    }

    pub fn submit(&mut self, now: Moment, id: TransactionId, request: Request) {
        self.advance(now);
        self.with(id.number, |node, transaction| {
            assert!(transaction.asked_at.is_none() && transaction.reply.is_none());
            transaction.asked_at = Some(now);
            match transaction.failure {
                Some(failure) => node.reply(transaction, Err(failure)),
                None => node.start(transaction, request),
            }
        });
        self.settle();
    }

    /// This is where the lease is checked: after the reading, and before the answering.
    pub fn take_reply(
        &mut self,
        now: Moment,
        id: TransactionId,
    ) -> Option<Result<Reply, EngineError>> {
        let transaction = self.transactions.get_mut(&id.number)?;
        let reply = transaction.reply.take()?;
        // The caller may have read its clock before the request came.
        let now = now.max(self.now);
        let failure = match (&reply, transaction.failure) {
            (Ok(Reply::Committed) | Err(_), _) => return Some(reply),
            (Ok(Reply::Refused), Some(COMMIT_IS_OVER)) | (_, None) if now < self.lease_until => {
                return Some(reply);
            }
            (_, Some(failure)) if failure != COMMIT_IS_OVER => failure,
            _ => EngineError::NotServing(crate::status::NO_LEASE),
        };
        self.advance(now);
        self.with(id.number, |node, transaction| node.fail(transaction, failure));
        self.settle();
        Some(Err(failure))
    }

    /// See [`tidepool_txn::Engine::vouch`].
    pub fn vouch(&self, now: Moment, id: Option<TransactionId>) -> Result<(), EngineError> {
        let transaction = id.and_then(|id| self.transactions.get(&id.number));
        match transaction.and_then(|transaction| transaction.failure) {
            Some(failure) if failure != COMMIT_IS_OVER => Err(failure),
            _ if self.is_abandoned => Err(EngineError::NotServing(crate::status::EVICTED)),
            _ if now.max(self.now) < self.lease_until => Ok(()),
            _ => Err(EngineError::NotServing(crate::status::NO_LEASE)),
        }
    }

    pub fn cancel(&mut self, now: Moment, id: TransactionId) {
        self.advance(now);
        self.with(id.number, |node, transaction| {
            node.interrupt(transaction, EngineError::Cancelled)
        });
        self.settle();
    }

    pub fn end(&mut self, now: Moment, id: TransactionId) {
        self.advance(now);
        self.with(id.number, |node, transaction| {
            (transaction.is_ended, transaction.asked_at) = (true, None);
            // A commit that is past its locks goes on, and so it lets go of them itself.
            if !matches!(transaction.work, Work::Committing(_)) {
                node.fail(transaction, EngineError::Cancelled);
            }
        });
        self.settle();
    }

    pub fn release_snapshot(&mut self, id: TransactionId, snapshot: Timestamp) {
        if let Some(transaction) = self.transactions.get_mut(&id.number) {
            transaction.release_snapshot(snapshot);
        }
    }

    pub fn cost(&self, id: TransactionId) -> Cost {
        self.transactions.get(&id.number).map_or(Cost::default(), |transaction| transaction.cost)
    }

    /// Fails all transactions, for good. Their replies can still be collected.
    pub fn abandon(&mut self) {
        self.is_abandoned = true;
        self.fail_all(crate::status::EVICTED);
    }

    /// Runs `action` on a transaction if it still exists, and forgets it if it is then over.
    pub(crate) fn with(&mut self, number: u64, action: impl FnOnce(&mut Node, &mut Transaction)) {
        let Some(mut transaction) = self.transactions.remove(&number) else { return };
        action(self, &mut transaction);
        if !(transaction.is_ended && matches!(transaction.work, Work::Idle)) {
            self.transactions.insert(number, transaction);
        }
    }

    /// In order, so that a simulation repeats exactly whatever the map's history.
    pub(crate) fn numbers_where(&self, test: impl Fn(&Transaction) -> bool) -> Vec<u64> {
        let found = self.transactions.values().filter(|transaction| test(transaction));
        let mut numbers: Vec<_> = found.map(|transaction| transaction.id.number).collect();
        numbers.sort_unstable();
        numbers
    }

    pub(crate) fn reply(
        &mut self,
        transaction: &mut Transaction,
        reply: Result<Reply, EngineError>,
    ) {
        if let Some(asked_at) = transaction.asked_at.take() {
            transaction.cost.round_trips += u64::from(self.now > asked_at);
            transaction.cost.waited += self.now - asked_at;
            transaction.reply = Some(reply);
            self.ready.push_back(transaction.id);
        }
    }

    pub(crate) fn start(&mut self, transaction: &mut Transaction, request: Request) {
        // "Committed" is the one reply that is not checked against the lease, so its request is.
        let must_wait = matches!(&request, Request::Commit(it) if !it.writes.is_empty()
            && (self.now >= self.lease_until
                || !self.log.has_room_for(&it.writes, self.config.max_log_bytes)));
        if !self.barrier.is_open() || must_wait {
            transaction.work = Work::Parked(request);
            return self.parked.push_back(transaction.id.number);
        }
        transaction.is_bound_to_era = true;
        let Some(request) = self.admit_in_chain(transaction, request) else { return };
        match request {
            Request::Snapshot => self.start_snapshot(transaction, None),
            Request::Guess => {
                self.reply(transaction, Ok(Reply::Guess(self.stamps.newest.max(self.last_issued))))
            }
            Request::Read { rows, snapshot, is_guess } => {
                self.start_read(transaction, rows, snapshot, is_guess)
            }
            Request::Sample { tree, leaves } => {
                self.start_sample(transaction, tree, leaves as usize)
            }
            Request::ReadLatest(row) | Request::Glance(row) => {
                self.start_read_latest(transaction, row)
            }
            Request::Scan(scan) => self.start_scan(transaction, scan),
            Request::Lock { rows, mode, wait } => self.start_lock(transaction, rows, mode, wait),
            Request::LockFirst { tree, range, mode, count } => {
                self.start_lock_first(transaction, tree, range, mode, count)
            }
            Request::Unlock(rows) => {
                self.start_unlock(transaction, rows.into_iter().map(|row| (row, Locks::All)))
            }
            Request::Weaken(rows) => {
                let rows = rows.into_iter().map(|(row, kept)| (row, Locks::Above(kept)));
                self.start_unlock(transaction, rows)
            }
            Request::Reserve { row, increment, is_exclusive } => {
                self.start_reserve(transaction, row, increment, is_exclusive)
            }
            Request::LeaveChains => self.leave_chains(transaction),
            Request::Unfollow => {
                self.withdraw_offers(transaction, |_| true);
                let rows = transaction.chains.provisional_rows();
                self.start_unlock(transaction, rows.into_iter().map(|row| (row, Locks::All)))
            }
            Request::Acquire(needs) => self.start_acquire(transaction, needs),
            Request::TableLock { table_lock, mode, wait } => {
                self.start_table_lock(transaction, table_lock, mode, wait)
            }
            Request::Sequence(sequence, call) => self.call_dispenser(transaction, sequence, call),
            Request::Accompany(other) | Request::LockFor(other) => {
                transaction.writes_intents = matches!(request, Request::LockFor(_));
                transaction.companion = Some(other);
                self.reply(transaction, Ok(Reply::Accompanied));
            }
            Request::Commit(commit) => self.start_commit(transaction, commit),
        }
    }

    pub(crate) fn unpark(&mut self) {
        for number in std::mem::take(&mut self.parked) {
            self.with(number, |node, transaction| match std::mem::take(&mut transaction.work) {
                Work::Parked(request) => node.start(transaction, request),
                other => transaction.work = other,
            });
        }
    }

    pub(crate) fn handle_answer(&mut self, from: Incarnation, answer: Answer) {
        if answer.transaction == REPLAY_NUMBER {
            return self.handle_replay_answer();
        }
        let Answer { ticket, outcome, .. } = answer;
        let location = Location { page: answer.page.number, node: from };
        self.with(answer.transaction, |node, transaction| {
            let cost = &mut transaction.cost;
            *if from == node.me { &mut cost.local_hits } else { &mut cost.remote_operations } += 1;
            cost.page_transfers += u64::from(answer.moves_page);
            cost.store_reads += u64::from(answer.waited_for_store);
            node.metrics.local_operations += u64::from(from == node.me);
            node.metrics.remote_operations += u64::from(from != node.me);
            match &mut transaction.work {
                Work::Reading(_) => node.handle_read(transaction, ticket, outcome),
                Work::Sampling(_) => node.handle_sampled(transaction, ticket, outcome),
                Work::Scanning(_) => node.handle_scanned(transaction, ticket, outcome),
                Work::Acquiring(_) => {
                    node.handle_lock_answer(transaction, ticket, location, outcome, answer.floor)
                }
                Work::Taking(_) => node.handle_taken(transaction, ticket, location, outcome),
                Work::Committing(_) => {
                    node.handle_commit_answer(transaction, ticket, from, outcome)
                }
                Work::Unlocking { first, outstanding } if ticket >= *first => {
                    *outstanding -= 1;
                    if *outstanding == 0 {
                        transaction.work = Work::Idle;
                        node.reply(transaction, Ok(Reply::Unlocked));
                    }
                }
                _ => {}
            }
        });
    }

    /// The reply waits for the owners, so that a later lock on the key can't be overtaken.
    fn start_unlock(
        &mut self,
        transaction: &mut Transaction,
        rows: impl ExactSizeIterator<Item = (RowKey, Locks)>,
    ) {
        let first = transaction.take_tickets(rows.len());
        let mut outstanding = 0;
        for (row, locks) in rows {
            self.withdraw_offers(transaction, |offered| *offered == row);
            transaction.chains.leave(&row);
            let location = match locks {
                Locks::All => transaction.held.remove(&row),
                _ => transaction.held.get(&row).copied(),
            };
            if let Some(location) = location {
                let (ticket, release) =
                    (ticket_at(first, outstanding), Action::Release { key: row.key, locks });
                self.cache.submit(transaction.id, ticket, row.tree, Some(location), release);
                outstanding += 1;
            }
        }
        match outstanding {
            0 => self.reply(transaction, Ok(Reply::Unlocked)),
            _ => transaction.work = Work::Unlocking { first, outstanding },
        }
    }

    /// Fails the running request, where that is still possible. The transaction goes on.
    pub(crate) fn interrupt(&mut self, transaction: &mut Transaction, error: EngineError) {
        match std::mem::take(&mut transaction.work) {
            Work::Idle => return,
            Work::Acquiring(acquisition) => {
                return self.stop_acquiring(transaction, acquisition, error);
            }
            Work::Committing(committing) if committing.stage == Stage::Validating => {
                transaction.work = Work::Committing(committing);
                return self.abort_commit(transaction, error);
            }
            work @ (Work::Committing(_) | Work::Taking(_) | Work::Unlocking { .. }) => {
                return transaction.work = work;
            }
            Work::Closing(closing) => self.give_up_closing(transaction, &closing),
            Work::Reading(reading) => reading.give_up(transaction),
            Work::Parked(Request::Commit(commit)) => self.turn_down(transaction, &commit),
            Work::Parked(_)
            | Work::Following(_)
            | Work::Stamping { .. }
            | Work::Drawing(_)
            | Work::Scanning(_)
            | Work::Sampling(_)
            | Work::Entering { .. } => {}
        }
        self.reply(transaction, Err(error));
    }

    /// Rolls the transaction back, unless its record is on its way to the log.
    pub(crate) fn fail(&mut self, transaction: &mut Transaction, error: EngineError) {
        transaction.failure = Some(error);
        match &transaction.work {
            Work::Committing(committing) if committing.stage >= Stage::Forwarded => {
                let reason = if let EngineError::NotServing(reason) = error { reason } else { "" };
                return self.reply(transaction, Err(EngineError::OutcomeUnknown(reason)));
            }
            Work::Committing(_) => return self.abort_commit(transaction, error),
            Work::Unlocking { .. } => transaction.work = Work::Idle,
            _ => self.interrupt(transaction, error),
        }
        self.reply(transaction, Err(error));
        self.conclude(transaction);
    }

    /// Lets go of all that the transaction holds, and accepts no more requests from it.
    pub(crate) fn conclude(&mut self, transaction: &mut Transaction) {
        self.release_rows(transaction);
        self.reopen_table_locks(transaction, false);
    }

    /// [`Node::conclude`], except for the table locks that it has closed.
    pub(crate) fn release_rows(&mut self, transaction: &mut Transaction) {
        transaction.failure.get_or_insert(COMMIT_IS_OVER);
        transaction.snapshots.clear();
        (transaction.early, transaction.chains) = Default::default();
        for (RowKey { tree, key }, location) in transaction.held.drain() {
            let release = Action::Release { key, locks: Locks::All };
            self.cache.submit(transaction.id, Ticket::NONE, tree, Some(location), release);
        }
        self.leave_table_locks(transaction);
    }

    fn fail_all(&mut self, reason: &'static str) {
        let is_live = |it: &Transaction| it.failure.is_none() || it.asked_at.is_some();
        for number in self.numbers_where(is_live) {
            self.with(number, |node, it| node.fail(it, EngineError::NotServing(reason)));
        }
    }

    /// A new era has wiped every lock, so there is nothing to release. Only commits that are in
    /// the log live on: the replay installs them.
    pub(crate) fn void_transactions(&mut self) {
        for number in self.numbers_where(|transaction| transaction.is_bound_to_era) {
            self.with(number, |node, transaction| {
                transaction.held.clear();
                transaction.snapshots.clear();
                transaction.entered.clear();
                (transaction.early, transaction.chains) = Default::default();
                match std::mem::take(&mut transaction.work) {
                    Work::Committing(committing) if committing.stage >= Stage::Forwarded => {
                        node.hand_commit_to_replay(transaction, committing);
                    }
                    _ => {
                        transaction.closed.clear();
                        transaction.failure = Some(EngineError::Recovery);
                        node.reply(transaction, Err(EngineError::Recovery));
                    }
                }
            });
        }
    }

    /// Sees to it that no request waits without bound, except for a lock.
    pub(crate) fn review_transactions(&mut self) {
        if self.now < self.next_review {
            return;
        }
        self.next_review = self.now + REVIEW_INTERVAL;
        if let Some(reason) = self.stall(LEASE_GRACE) {
            self.fail_all(reason);
        }
        let (now, patience) = (self.now, self.config.patience * READ_PATIENCE_FACTOR);
        for number in self.numbers_where(|transaction| transaction.has_stalled(now)) {
            self.metrics.stalled_offers += 1;
            self.with(number, |node, transaction| node.withdraw_offers(transaction, |_| true));
        }
        for number in self.numbers_where(|it| it.is_kept_waiting_out_of_order(now)) {
            self.with(number, |_, transaction| {
                let Work::Acquiring(acquisition) = &mut transaction.work else { unreachable!() };
                acquisition.refuse();
            });
        }
        let needs_attention = |transaction: &Transaction| match &transaction.work {
            Work::Acquiring(acquisition) => acquisition.is_stopping(),
            Work::Idle | Work::Entering { .. } | Work::Closing(_) | Work::Committing(_) => false,
            // It may be waiting for the hold of a backup that has died to lapse.
            Work::Parked(Request::Commit(commit)) if crate::wal::is_bulk(&commit.writes) => {
                transaction.asked_at.is_some_and(|asked_at| now - asked_at > patience * 4)
            }
            _ => transaction.asked_at.is_some_and(|asked_at| now - asked_at > patience),
        };
        for number in self.numbers_where(needs_attention) {
            self.with(number, |node, transaction| match &transaction.work {
                Work::Acquiring(acquisition) => node.cancel_waits(transaction.id, acquisition),
                _ => node.fail(transaction, EngineError::NotServing(crate::status::NO_ANSWER)),
            });
        }
    }
}

/// The `failure` of a transaction that has simply had its commit.
const COMMIT_IS_OVER: EngineError = EngineError::NotServing("the transaction is over");

impl Transaction {
    pub fn release_snapshot(&mut self, snapshot: Timestamp) {
        if let Some(index) = self.snapshots.iter().position(|&(held, _)| held == snapshot) {
            self.snapshots.swap_remove(index);
        }
    }
}
