//! A shard's open transactions: handing each its input, and whatever concerns them all.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidepool_base::{Incarnation, Moment, Timestamp, TransactionId, TreeId, mark, planted};
use tidepool_btree::Horizon;
use tidepool_cache::{Probe, Sight, Ticket, Wait};
use tidepool_protocol::{
    Commit, Dispensed, EngineError, Proviso, Reply, Request, RowKey, SchemaVersion, TableLock,
};

use crate::services::{LAST_RESERVED_NUMBER, Services};
use crate::standing::{EVICTED, NO_LEASE};
use crate::transactions::acquire::Acquisition;
use crate::transactions::commit::Stage;
use crate::transactions::horizon::SnapshotClock;
use crate::transactions::ranking::{Turnover, step_aside};
use crate::transactions::{COMMIT_IS_OVER, Transaction, Work, drawing};
use crate::transport::message::{Drawn, Message, TableLockMessage};

const REVIEW_INTERVAL: Duration = Duration::from_millis(20);
/// An early draw may leave a gap in the sequence, which a client that is nearly alone would notice.
const LEAST_OPEN_TO_DRAW_EARLY: usize = 3;
const MOST_SPARE: usize = 64;

pub struct Transactions {
    open: FxHashMap<u64, Box<Transaction>>,
    /// Those that have just ended. Their memory is still in the processor's cache, which the allocator's is not.
    #[expect(clippy::vec_box, reason = "the boxes are what is kept")]
    spare: Vec<Box<Transaction>>,
    last_number: u64,
    /// Those in [`Work::Parked`] or [`Work::Suspended`], oldest first.
    parked: VecDeque<u64>,
    /// Those whose replies wait for the lease.
    unvouched: BTreeSet<u64>,
    /// The commits of DDL whose announcements are yet to be answered.
    announcers: Vec<TransactionId>,
    snapshot_clock: SnapshotClock,
    next_review: Moment,
}

impl Transactions {
    pub fn new(now: Moment) -> Transactions {
        Transactions {
            open: FxHashMap::default(),
            spare: Vec::new(),
            last_number: LAST_RESERVED_NUMBER,
            parked: VecDeque::new(),
            unvouched: BTreeSet::new(),
            announcers: Vec::new(),
            snapshot_clock: SnapshotClock::default(),
            next_review: now,
        }
    }

    pub fn get(&self, number: u64) -> Option<&Transaction> {
        self.open.get(&number).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut Transaction> {
        self.open.get_mut(&number).map(Box::as_mut)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Transaction> + Clone {
        self.open.values().map(Box::as_ref)
    }

    pub fn has_ended_ones(&self) -> bool {
        self.iter().any(|it| it.is_ended)
    }

    /// Runs `action` on a transaction if it still exists, and forgets it if it is then over.
    pub fn with(&mut self, number: u64, action: impl FnOnce(&mut Transaction)) {
        let Some(transaction) = self.open.get_mut(&number) else { return };
        action(transaction);
        if matches!(transaction.work, Work::Parked(_) | Work::Suspended(_))
            && !transaction.is_queued
        {
            transaction.is_queued = true;
            self.parked.push_back(number);
        }
        if transaction.is_ended
            && matches!(transaction.work, Work::Idle)
            && !transaction.parting.is_owning_up()
        {
            self.forget(number);
        }
    }

    fn forget(&mut self, number: u64) {
        let is_kept =
            |it: &Transaction| self.spare.len() < MOST_SPARE && !it.is_bulk() && it.reply.is_none();
        if let Some(over) = self.open.remove(&number).filter(|it| is_kept(it)) {
            self.spare.push(over);
        }
    }

    /// In order, so that a simulation repeats exactly whatever the map's history.
    fn numbers_where(&self, test: impl Fn(&Transaction) -> bool) -> Vec<u64> {
        let mut numbers: Vec<_> =
            self.iter().filter(|it| test(it)).map(|it| it.id.number).collect();
        numbers.sort_unstable();
        numbers
    }

    pub fn asking(&self) -> Vec<u64> {
        self.numbers_where(|it| !it.is_ended && (it.asked_at.is_some() || it.reply.is_some()))
    }

    pub fn with_each(
        &mut self,
        test: impl Fn(&Transaction) -> bool,
        mut action: impl FnMut(&mut Transaction),
    ) {
        for number in self.numbers_where(test) {
            self.with(number, &mut action);
        }
    }

    pub fn begin(&mut self, shard: &Services) -> Result<TransactionId, EngineError> {
        if let Some(reason) = shard.refusal() {
            return Err(EngineError::NotServing(reason));
        }
        self.last_number += 1;
        let id = TransactionId { node: shard.me, number: self.last_number };
        let transaction = match self.spare.pop() {
            Some(mut spare) => {
                let held = std::mem::take(&mut spare.held).recycle();
                *spare = Transaction::new(id, shard.known_issued());
                spare.held = held;
                spare
            }
            None => Box::new(Transaction::new(id, shard.known_issued())),
        };
        self.open.insert(id.number, transaction);
        Ok(id)
    }

    pub fn submit(&mut self, shard: &mut Services, now: Moment, number: u64, request: Request) {
        if matches!(request, Request::LetGo) {
            return self.with(number, |transaction| transaction.let_go(shard, now));
        }
        let is_forsaken = self.is_forsaken(shard, &request);
        let is_nearly_alone = self.open.len() < LEAST_OPEN_TO_DRAW_EARLY;
        let is_declined = matches!(request, Request::DrawEarly(_)) && is_nearly_alone;
        let lender = if let Request::Scan(scan) = &request { scan.lender } else { None };
        let inherited = lender.and_then(|id| self.get_mut(id.number)).map_or(0, |lender| {
            lender.role.add_lent_operations(1);
            lender.extent()
        });
        let proviso = match &request {
            &Request::Commit(Commit { is_ahead, longest_wait, .. }) => {
                Proviso { is_ahead, longest_wait, ..Proviso::default() }
            }
            Request::AcquireWith(_, proviso) => *proviso,
            _ => Proviso::default(),
        };
        let request = match request {
            Request::AcquireWith(needs, _) => Request::Acquire(needs),
            Request::Spill { writer, writes } => self.prepare_batch(number, writer, writes),
            Request::Rank { later, .. } if is_nearly_alone => Request::Rank { early: None, later },
            other => other,
        };
        self.with(number, |transaction| {
            transaction.role.add_lent_operations(inherited);
            assert!(transaction.asked_at.is_none() && transaction.reply.is_none());
            (transaction.asked_at, transaction.proviso) = (Some(now), proviso);
            match transaction.failure {
                Some(failure) => transaction.reply(shard, Err(failure)),
                None if is_forsaken => transaction.reply(shard, Err(EngineError::Recovery)),
                None if is_declined => transaction.reply(shard, Ok(Reply::Noted)),
                None => transaction.start(shard, request),
            }
        });
    }

    /// Whether the request is about to read at a borrowed snapshot that its lender no longer holds.
    fn is_forsaken(&self, shard: &Services, request: &Request) -> bool {
        let Request::Scan(scan) = request else { return false };
        let holds_snapshot = |lender: TransactionId| {
            let lender = self.get(lender.number).filter(|it| it.id == lender);
            lender.is_some_and(|it| it.role.is_worker() || it.snapshots.has(scan.snapshot))
        };
        shard.standing.is_open() && !scan.lender.is_none_or(holds_snapshot)
    }

    pub fn unpark(&mut self, shard: &mut Services) {
        for number in std::mem::take(&mut self.parked) {
            let is_forsaken = self.get(number).is_some_and(
                |it| matches!(&it.work, Work::Parked(request) if self.is_forsaken(shard, request)),
            );
            self.with(number, |transaction| {
                transaction.is_queued = false;
                match std::mem::take(&mut transaction.work) {
                    Work::Parked(_) if is_forsaken => {
                        transaction.reply(shard, Err(EngineError::Recovery))
                    }
                    Work::Parked(request) => transaction.start(shard, request),
                    Work::Suspended(acquisition) => transaction.resume_locking(shard, acquisition),
                    other => transaction.work = other,
                }
            });
        }
    }

    /// This is where the lease is checked: after the reading, and before the answering.
    pub fn take_reply(
        &mut self,
        shard: &mut Services,
        now: Moment,
        number: u64,
    ) -> Option<Result<Reply, EngineError>> {
        // The caller may have read its clock before the request came.
        let lease = check_lease(shard, now.max(shard.now));
        let transaction = self.open.get_mut(&number)?;
        let needs_lease = match transaction.reply.as_ref()? {
            Ok(Reply::Committed) => transaction.has_committed_unvouched,
            reply => reply.is_ok() && !planted!(no_lease_check),
        };
        if needs_lease && lease == Err(EngineError::LEASE_LAPSED) {
            mark!(reply_waits_for_lease);
            self.unvouched.insert(number);
            return None;
        }
        let reply = transaction.reply.take()?;
        if needs_lease && matches!(reply, Ok(Reply::Released | Reply::Committed)) {
            // The transaction is over, and only the lease is left to vouch for.
            return Some(lease.and(reply));
        }
        let failure = match (&reply, transaction.failure) {
            (Ok(Reply::Released | Reply::Committed) | Err(_), _) => return Some(reply),
            (Ok(Reply::Refused | Reply::TurnedAway(_)), Some(COMMIT_IS_OVER)) | (_, None)
                if lease.is_ok() || !needs_lease =>
            {
                return Some(reply);
            }
            (_, Some(failure)) if failure != COMMIT_IS_OVER => failure,
            _ => EngineError::NotServing(NO_LEASE),
        };
        shard.advance(now);
        self.with(number, |transaction| transaction.fail(shard, failure));
        Some(Err(failure))
    }

    pub fn vouch(
        &self,
        shard: &Services,
        now: Moment,
        number: Option<u64>,
    ) -> Result<(), EngineError> {
        match number.and_then(|number| self.get(number)?.failure) {
            Some(failure) if failure != COMMIT_IS_OVER => Err(failure),
            _ => check_lease(shard, now.max(shard.now)),
        }
    }

    /// For when the lease is back, or has been given up on.
    pub fn offer_unvouched_replies(&mut self, shard: &mut Services) {
        let numbers = std::mem::take(&mut self.unvouched).into_iter();
        let waiting = numbers.filter_map(|number| self.get(number)).filter(|it| it.reply.is_some());
        shard.outbox.ready.extend(waiting.map(|it| it.id));
    }

    pub fn end(&mut self, shard: &mut Services, number: u64) {
        self.with(number, |transaction| {
            (transaction.is_ended, transaction.asked_at) = (true, None);
            // A commit that is past its locks goes on, and so it lets go of them itself.
            if !matches!(transaction.work, Work::Committing(_)) {
                transaction.fail(shard, EngineError::Cancelled);
            }
        });
    }

    pub fn try_enter(
        &mut self,
        shard: &Services,
        number: u64,
        table_lock: TableLock,
    ) -> Option<SchemaVersion> {
        let transaction = self.get_mut(number)?;
        let may_enter = shard.standing.is_open() && transaction.failure.is_none();
        (may_enter && transaction.tables.enter(&shard.table_locks, transaction.id, table_lock))
            .then_some(shard.table_locks.schema_version)
    }

    pub fn handle_stamps(&mut self, shard: &mut Services, last: Timestamp) {
        let batch = shard.stamps.take_answered(last);
        let first = last.0 + 1 - batch.commits.len() as u64;
        for ((number, ticket), stamp) in batch.commits.into_iter().zip(first..) {
            self.with(number, |it| it.handle_stamp(shard, ticket, Timestamp(stamp)));
        }
        let taken = self.snapshot_clock.now();
        for (number, ticket) in batch.snapshots {
            self.with(number, |it| it.handle_snapshot(shard, ticket, last, taken));
        }
    }

    pub fn handle_dispensed(
        &mut self,
        shard: &mut Services,
        number: u64,
        ticket: Ticket,
        dispensed: Dispensed,
        mut drawn: Option<Drawn>,
    ) {
        self.with(number, |it| it.handle_dispensed(shard, ticket, dispensed, &mut drawn));
        if let Some(drawn) = drawn {
            drawing::take_back(shard, drawn, dispensed);
        }
    }

    pub fn handle_stamp_taken(
        &mut self,
        shard: &mut Services,
        number: u64,
        predecessor: TransactionId,
    ) {
        self.with(number, |successor| {
            if successor.handover.forget_predecessor(predecessor) {
                successor.take_turn(shard);
            }
        });
    }

    pub fn handle_probe(&mut self, shard: &mut Services, probe: Probe) {
        if matches!(probe.sight, Sight::EndedBefore(..)) {
            return self.with(probe.transaction.number, |it| it.handle_probe_of_end(shard, probe));
        }
        match self.get_mut(probe.transaction.number) {
            Some(transaction) => transaction.handle_probe(shard, probe),
            // One that is gone has nothing left to install.
            None => shard.cache.clear(probe),
        }
    }

    pub fn handle_table_lock_message(
        &mut self,
        shard: &mut Services,
        from: Incarnation,
        message: TableLockMessage,
    ) {
        match message {
            TableLockMessage::Close { table_lock, closer: number, ticket, wait, admitted } => {
                let closer = TransactionId { node: from, number };
                if let Some(admitted) = admitted.filter(|it| it.node == shard.me) {
                    self.with(admitted.number, |it| it.go_ahead(shard, table_lock));
                }
                // With no ticket, the closer only tells of what it has already.
                let is_ahead = |it: &Transaction| {
                    matches!(it.work, Work::Entering { table_lock: awaited, .. } if awaited == table_lock)
                        && ticket != Ticket::NONE
                        && !shard.table_locks.is_behind(table_lock, it.id, closer)
                };
                let mut inside = self.numbers_where(|it| {
                    it.id != closer && (it.tables.is_inside(table_lock) || is_ahead(it))
                });
                // The closer may have been given a row of theirs already.
                let are_ending = inside
                    .iter()
                    .all(|&it| self.get(it).is_some_and(Transaction::may_have_committed));
                if inside.is_empty() || !wait && !are_ending {
                    let is_empty = std::mem::take(&mut inside).is_empty();
                    let closed = TableLockMessage::Closed { closer: number, ticket, is_empty };
                    shard.send(from, Message::TableLock(closed));
                }
                shard.table_locks.close(table_lock, closer, ticket, inside);
            }
            TableLockMessage::Outwait { table_lock, closer: number, ticket } => {
                let closer = TransactionId { node: from, number };
                let inside =
                    self.numbers_where(|it| it.id != closer && it.tables.is_inside(table_lock));
                if inside.is_empty() {
                    let closed =
                        TableLockMessage::Closed { closer: number, ticket, is_empty: true };
                    shard.send(from, Message::TableLock(closed));
                }
                shard.table_locks.outwait(table_lock, closer, ticket, inside);
            }
            TableLockMessage::Admit { closer, ticket, waiter } => {
                self.with(closer, |it| it.admit(shard, ticket, waiter));
            }
            TableLockMessage::Closed { closer, ticket, is_empty } => {
                self.with(closer, |it| it.handle_closed(shard, from, ticket, is_empty));
            }
            TableLockMessage::Open { closer, table_lock, wants_answer } => {
                shard.table_locks.open(TransactionId { node: from, number: closer }, table_lock);
                if wants_answer {
                    shard.send(from, Message::TableLock(TableLockMessage::Opened { closer }));
                }
                self.with_each(
                    |it| matches!(it.work, Work::Entering { .. }),
                    |it| it.retry_entering(shard),
                );
            }
            TableLockMessage::Announce { closer, redefinition } => {
                shard.table_locks.redefine(redefinition);
                self.announcers.push(TransactionId { node: from, number: closer });
                self.answer_announcers(shard);
            }
            TableLockMessage::Pledge(closures) => shard.table_locks.pledge(closures),
            TableLockMessage::Pledged(closures) => shard.table_locks.catch_up(closures),
            TableLockMessage::Redeem { prepared, closer } => {
                shard.table_locks.redeem(prepared, TransactionId { node: from, number: closer })
            }
            TableLockMessage::Opened { closer } => {
                self.with(closer, |closer| match closer.work {
                    Work::Idle => closer.handle_parted(shard),
                    _ => closer.stop_awaiting(shard, |it| it == from),
                });
            }
        }
    }

    /// No one can use new definitions until every shard has answered. So a commit that went by the old ones comes before all that do, also
    /// on a row that they share. Those wait for no lock any more.
    fn answer_announcers(&mut self, shard: &mut Services) {
        if self.announcers.is_empty() || self.iter().any(|it| it.commits_by_old_definitions(shard))
        {
            return;
        }
        for TransactionId { node, number: closer } in self.announcers.drain(..) {
            shard.send(node, Message::TableLock(TableLockMessage::Opened { closer }));
        }
    }

    pub fn fail_all(&mut self, shard: &mut Services, reason: &'static str) {
        let is_live = |it: &Transaction| it.failure.is_none() || it.asked_at.is_some();
        let is_advisory = |row: &RowKey| row.tree == TreeId::ADVISORY_LOCKS;
        self.with_each(is_live, |it| {
            let holds_for_session = it.role.companion().is_some()
                && !it.held.is_empty()
                && it.held.iter().all(|(row, _)| is_advisory(row));
            // It lets go when its session ends. Until then the client takes the locks for its own.
            match holds_for_session
                && matches!(it.work, Work::Idle)
                && !planted!(sql_stall_frees_advisory_lock)
            {
                true => it.failure = Some(EngineError::NotServing(reason)),
                false => it.fail(shard, EngineError::NotServing(reason)),
            }
        });
        self.offer_unvouched_replies(shard);
    }

    pub fn enter_era(&mut self, shard: &mut Services) {
        shard.stamps.forget_requests();
        shard.fresh_rows.clear();
        self.forget_draws(shard, Turnover::Era);
        self.with_each(|it| it.parting.is_owning_up(), |it| it.held.clear());
        self.with_each(|_| true, |it| it.stop_parting(shard));
        shard.table_locks.open_all();
        self.announcers.clear();
        self.with_each(|_| true, |it| it.enter_era(shard));
    }

    /// For a new epoch of the same era. The old coordinator's answers no longer count.
    pub fn enter_epoch(
        &mut self,
        shard: &mut Services,
        turnover: Turnover,
        joined: &[Incarnation],
    ) {
        shard.stamps.ask_again();
        self.forget_draws(shard, turnover);
        self.with_each(|it| it.ranking.is_lost(), |it| it.stop_waiting_for_rank(shard));
        self.with_each(
            |it| matches!(it.work, Work::Drawing(_)),
            |transaction| {
                let Work::Drawing(call) = std::mem::take(&mut transaction.work) else {
                    unreachable!()
                };
                transaction.work = Work::Parked(call.into_request());
            },
        );
        self.with_each(
            |it| it.handover.predecessor().is_some(),
            |it| {
                it.handover.ask_predecessor(shard, it.id.number);
                it.take_turn(shard);
            },
        );
        let era = shard.standing.view.era;
        let joined = if planted!(joiner_ignores_gates) { &[] } else { joined };
        self.with_each(|it| it.is_closer(era), |it| it.update_table_locks(shard, joined));
    }

    fn forget_draws(&mut self, shard: &mut Services, turnover: Turnover) {
        let mut unused = Vec::new();
        for transaction in self.open.values_mut() {
            unused.extend(transaction.early_draw.forget());
            transaction.ranking.enter_epoch(turnover);
        }
        if turnover == Turnover::Members {
            // So that a simulation repeats exactly.
            unused.sort_unstable();
            unused.into_iter().for_each(|rank| step_aside(shard, rank));
        }
    }

    /// For an epoch that has just opened.
    pub fn ask_for_ranked_stamps(&mut self, shard: &mut Services) {
        self.with_each(
            |it| it.ranking.awaited_stamp().is_some(),
            |it| it.ranking.ask_again(shard, it.id.number),
        );
    }

    /// Acknowledges the commits that closed table locks, now that every shard will look at the catalog.
    pub fn finish_recovery(&mut self, shard: &mut Services) {
        // One that holds a row would write it without asking.
        self.with_each(
            |it| !it.held.is_empty() && !planted!(holder_outlives_quarantine),
            |it| {
                if it.held.iter().any(|(row, _)| shard.cache.is_quarantined(row.tree)) {
                    it.fail(shard, EngineError::PageLost);
                }
            },
        );
        let is_recovering = |it: &Transaction| matches!(&it.work, Work::Committing(it) if it.stage == Stage::Recovering);
        self.with_each(is_recovering, |transaction| {
            transaction.work = Work::Idle;
            transaction.reply(shard, Ok(Reply::Committed));
        });
    }

    /// Sees to it that no request waits without bound, except for a lock.
    pub fn review(&mut self, shard: &mut Services) {
        shard.fresh_rows.send_old(&mut shard.cache, shard.now);
        self.answer_announcers(shard);
        if shard.now < self.next_review {
            return;
        }
        self.next_review = shard.now + REVIEW_INTERVAL;
        if let Some(reason) = shard.stall() {
            self.fail_all(shard, reason);
        }
        let (now, lock_patience) = (shard.now, shard.patience.for_lock());
        let offer_patience = shard.patience.for_offer();
        let patience = shard.config.patience;
        self.with_each(|it| it.has_parted_for_too_long(now, patience), |it| it.stop_parting(shard));
        self.with_each(
            |it| it.has_stalled(now, offer_patience),
            |transaction| {
                shard.metrics.stalled_offers += 1;
                transaction.chains.withdraw_all(shard, &mut transaction.tickets);
            },
        );
        self.with_each(
            |it| it.has_queued_for_too_long(now),
            |it| it.interrupt(shard, EngineError::WouldWait),
        );
        self.with_each(
            |it| it.is_kept_waiting_out_of_order(now, lock_patience),
            |transaction| {
                let Work::Acquiring(acquisition) = &mut transaction.work else { unreachable!() };
                acquisition.refuse();
            },
        );
        for number in self.numbers_where(|it| it.due(shard).is_some()) {
            self.with(number, |it| it.do_what_is_due(shard));
        }
    }
}

fn check_lease(shard: &Services, now: Moment) -> Result<(), EngineError> {
    if shard.standing.is_abandoned {
        Err(EngineError::NotServing(EVICTED))
    } else if now < shard.standing.lease_until {
        Ok(())
    } else if shard.standing.has_given_up_on_lease(now) {
        Err(EngineError::NotServing(NO_LEASE))
    } else {
        Err(EngineError::LEASE_LAPSED)
    }
}

/// What a shard reports in each round.
impl Transactions {
    /// How far all of its commits are installed, up to `issued`. Early timestamps at or below `stale`
    /// are given up.
    pub fn installed_through(&mut self, issued: Timestamp, stale: Timestamp) -> Timestamp {
        let unfinished = self.open.values_mut().filter_map(|it| match &it.work {
            Work::Committing(committing) => committing.unfinished_timestamp(),
            _ if planted!(early_below_watermark) => None,
            _ => it.early_stamp.review(stale),
        });
        unfinished.map(Timestamp::previous).fold(issued, Ord::min)
    }

    /// Ages its snapshots by a round, and tells how far they let pages prune, up to `limit`.
    pub fn report_horizon(&mut self, shard: &Services, limit: Timestamp) -> Horizon {
        self.snapshot_clock.count_round(shard.now, &shard.config);
        for transaction in self.open.values_mut() {
            let since = transaction.work.acquisition().and_then(Acquisition::keeps_marks_after);
            transaction.snapshots.pin_marks(since, self.snapshot_clock.now());
        }
        let guesses = self
            .iter()
            .filter_map(|it| it.snapshots.guess().filter(|_| !planted!(guess_holds_no_versions)));
        let limit = guesses.fold(limit, Ord::min);
        let held = self.iter().flat_map(|it| it.snapshots.pins());
        self.snapshot_clock.horizon(&shard.config, limit, held)
    }

    /// Those that wait for a table lock to open.
    pub fn entering(&self) -> impl Iterator<Item = (TransactionId, TableLock, Ticket)> + Clone {
        self.iter().filter_map(|transaction| match transaction.work {
            Work::Entering { table_lock, ticket } => Some((transaction.id, table_lock, ticket)),
            _ => None,
        })
    }

    /// The successors that wait for a predecessor. In a cycle, that one waits for a lock, and is the better victim.
    pub fn successions(&self) -> impl Iterator<Item = Wait> {
        let waits =
            |it: &&Transaction| matches!(it.work, Work::Parked(_)) || it.awaits_turn_to_commit();
        self.iter().filter(waits).filter_map(|it| {
            let blocker = it.handover.predecessor()?;
            Some(Wait {
                waiter: it.id,
                ticket: Ticket::NONE,
                blocker,
                age: u32::MAX,
                behind: None,
                is_for_booking: false,
            })
        })
    }

    pub fn giving_back(&self) -> Vec<TransactionId> {
        let is_giving_back =
            |it: &&Transaction| matches!(&it.work, Work::Acquiring(it) if it.is_giving_back());
        self.iter().filter(is_giving_back).map(|it| it.id).collect()
    }

    pub fn companions(&self) -> Vec<(TransactionId, TransactionId)> {
        // One that is past its locks lets go of them whatever its client waits for.
        let waiting = self.iter().filter(|it| !matches!(it.work, Work::Committing(_)));
        waiting.filter_map(|it| Some((it.id, it.role.companion()?))).collect()
    }
}
