//! A commit: one record in this node's own log, whoever owns the pages.
//!
//! ```text
//! claim the rows -> take a timestamp -> validate reads -> append -> acknowledge, and install
//! ```
//!
//! Each arrow is one round trip, shared with every other commit of the batch. Only SERIALIZABLE
//! validates, and the first two usually overlap (`timestamps.rs`).

use tidepool_base::storage::LogIndex;
use tidepool_base::{
    Change, Epoch, Incarnation, KeyRange, Moment, Timestamp, TransactionId, TreeId,
};
use tidepool_cache::{Action, Location, Locks, Outcome, Probe, Sight, Ticket};
use tidepool_txn::{
    Claim, Commit, EngineError, MAX_TRANSACTION_BYTES, ReadSet, Reply, RowKey, WaitPolicy, Write,
};

use crate::Node;
use crate::transactions::acquire::{Item, Purpose};
use crate::transactions::claims::{Terms, claims, filling};
use crate::transactions::read::error_of;
use crate::transactions::{Transaction, Work, index_of, ticket_at};
use crate::transport::message::Message;
use crate::wal::Appended;

/// What a write adds to a log record besides its key and row, at most.
const WRITE_OVERHEAD_BYTES: usize = 20;
const EDIT_BYTES: usize = 24;
const MAX_PAGES_PER_VALIDATION: usize = 64;
/// Leaves room in a log entry for the rest of its batch.
const MAX_RECORD_BYTES: usize = MAX_TRANSACTION_BYTES * 7 / 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// It waits for its predecessors to be durable, since it is not for the sequencer.
    Following,
    Stamping,
    Validating,
    /// From here on it may commit, whatever happens to this node. It is either this or `Logging`.
    Forwarded,
    Logging,
    Installing,
    /// It closed table locks, and every node must hear of its end before its client does.
    Reopening,
    /// The same, but a recovery has come between and will see to it.
    Recovering,
}

/// Where the next so many writes are locked. More than one share a gap.
struct Place {
    location: Location,
    rows: usize,
}

pub struct Committing {
    pub stage: Stage,
    /// When it began to wait for its timestamp, and then for the log.
    since: Moment,
    /// While `Forwarded`, the least that it can be.
    pub timestamp: Timestamp,
    /// Where it was forwarded to.
    pub sequencer: Incarnation,
    pub writes: Vec<Write>,
    places: Vec<Place>,
    /// The locks on rows that only have to exist.
    required: Vec<Item>,
    reads: Option<ReadSet>,
    /// Questions from readers, which the timestamp will settle.
    pub probes: Vec<Probe>,
    first: Ticket,
    outstanding: usize,
    /// While `Reopening`, the nodes that have yet to answer.
    pub awaited: Vec<Incarnation>,
}

impl Committing {
    /// Only a commit that is being logged outlives its era.
    pub fn is_from_before(&self, era: Epoch) -> bool {
        self.stage == Stage::Logging && self.timestamp.epoch() < era
    }

    /// Its timestamp, for as long as that has to stay above the watermark.
    pub fn unfinished_timestamp(&self) -> Option<Timestamp> {
        (Stage::Validating..=Stage::Installing).contains(&self.stage).then_some(self.timestamp)
    }
}

impl Node {
    /// While the stores are full, only changes to the schema commit, so that tables can be dropped.
    pub fn note_space(&mut self, stores_have_space: bool) {
        self.stores_have_space = stores_have_space;
    }

    pub(crate) fn start_commit(&mut self, transaction: &mut Transaction, mut commit: Commit) {
        if commit.writes.iter().map(record_bytes).sum::<usize>() > MAX_RECORD_BYTES {
            self.turn_down(transaction, &commit);
            return self.reply(transaction, Err(EngineError::TooLarge));
        } else if !self.stores_have_space
            && !commit.writes.is_empty()
            && transaction.closed.is_empty()
        {
            self.turn_down(transaction, &commit);
            return self.reply(transaction, Err(EngineError::DiskFull));
        }
        if !transaction.in_demand.is_empty() {
            self.channels.hurry(self.now);
        }
        // A bulk record would hold up the sequencer, and a check of reads needs its timestamp first.
        commit.may_pass_on &= transaction.chains.is_in_demand()
            && !commit.writes.is_empty()
            && commit.reads.is_none()
            && transaction.closed.is_empty()
            && !crate::wal::is_bulk(&commit.writes);
        self.offer_writes(transaction, &commit);
        // A validation may wait for other transactions, and so may a follower.
        let is_brief = commit.reads.is_none() && !transaction.chains.is_following();
        let items = claims(
            &mut commit,
            Terms { is_brief, began: transaction.began },
            self.config.least_rows_per_gap,
        );
        // A deletion must follow those who required its row, and they leave no trace on the page.
        let claims_deletion = |write: &Write| {
            write.change == Change::Delete && !matches!(write.claim, Claim::Held | Claim::Mark)
        };
        let has_claims = !items.is_empty() && !commit.writes.is_empty();
        if has_claims
            && is_brief
            && !commit.may_pass_on
            && !commit.writes.iter().any(claims_deletion)
        {
            self.stamps.want_early(transaction);
        }
        self.acquire(transaction, Purpose::Commit(commit), items, WaitPolicy::Wait);
    }

    /// For a commit that has failed, and holds none of its claims.
    pub(crate) fn turn_down(&mut self, transaction: &mut Transaction, commit: &Commit) {
        transaction.early = None;
        match commit.is_tentative {
            true => self.withdraw_offers(transaction, |_| true),
            false => self.conclude(transaction),
        }
    }

    pub(crate) fn handle_claimed(
        &mut self,
        transaction: &mut Transaction,
        commit: Commit,
        items: Vec<Item>,
    ) {
        let Commit { writes, reads, may_pass_on, .. } = commit;
        let mut items = items.into_iter();
        // An install releases all of the transaction's locks on its key. Nothing else may, or the
        // row could be seen unlocked and unchanged.
        let (mut places, mut rest) = (Vec::with_capacity(items.len()), &writes[..]);
        while let Some(write) = rest.first() {
            let held = transaction.held.remove(&write.row);
            let item = if matches!(write.claim, Claim::Held) { None } else { items.next() };
            let granted = item.as_ref().and_then(Item::grant).map(|(_, location)| location);
            let location = granted.or(held).expect("every write is locked or claimed");
            let rows = item.and_then(|item| item.gap).map_or(1, |gap| gap.len());
            places.push(Place { location, rows });
            rest = &rest[rows..];
        }
        let committing = Committing {
            stage: Stage::Following,
            sequencer: self.me,
            since: self.now,
            timestamp: Timestamp::ZERO,
            places,
            writes,
            required: items.collect(),
            reads,
            probes: Vec::new(),
            first: Ticket::NONE,
            outstanding: 0,
            awaited: Vec::new(),
        };
        transaction.work = Work::Committing(committing);
        let is_serving = self.barrier.is_open() && self.now < self.lease_until;
        if may_pass_on && is_serving && !transaction.chains.is_doomed() {
            return self.forward(transaction);
        }
        self.continue_following(transaction);
    }

    /// For a commit that holds all its locks, and follows no one.
    pub(crate) fn commit_alone(&mut self, transaction: &mut Transaction) {
        committing(transaction).stage = Stage::Stamping;
        let only_reads = committing(transaction).writes.is_empty();
        if only_reads && self.now >= self.lease_until {
            // With no record for the stores to refuse, only the lease says that its locks held.
            self.abort_commit(transaction, EngineError::NotServing(crate::status::NO_LEASE));
        } else if only_reads {
            // Its snapshot is a place in the order of commits, so there is nothing to validate.
            self.install(transaction);
        } else {
            self.stamp(transaction);
        }
    }

    pub(crate) fn handle_commit_stamp(
        &mut self,
        transaction: &mut Transaction,
        timestamp: Timestamp,
    ) {
        let count = match &transaction.work {
            Work::Committing(committing) => {
                committing.reads.as_ref().map_or(0, |it| it.ranges.len())
            }
            _ => return,
        };
        let (id, first) = (transaction.id, transaction.take_tickets(count));
        let committing = committing(transaction);
        assert_eq!(committing.stage, Stage::Stamping);
        (committing.stage, committing.timestamp) = (Stage::Validating, timestamp);
        committing.first = first;
        let is_unseen =
            |probe: &Probe| matches!(probe.sight, Sight::Through(last) if last < timestamp);
        for probe in committing.probes.drain(..).filter(is_unseen) {
            self.cache.clear(probe);
        }
        for index in 0..count {
            let (tree, range) =
                committing.reads.as_ref().expect("it has ranges").ranges[index].clone();
            self.validate(id, committing, index, tree, range);
        }
        if count == 0 {
            self.append(transaction);
        }
    }

    /// The commit may go ahead if what it read is still so at its own timestamp. Readers of its
    /// rows wait meanwhile, so the range's pages are checked many at a time.
    fn validate(
        &mut self,
        id: TransactionId,
        committing: &mut Committing,
        index: usize,
        tree: TreeId,
        range: KeyRange,
    ) {
        let after = committing.reads.as_ref().expect("it has ranges").snapshot;
        let mut parts = self.cache.leaves(tree, &range, false, MAX_PAGES_PER_VALIDATION);
        match parts.last_mut() {
            Some(last) => last.end = range.end,
            None => parts.push(range),
        }
        committing.outstanding += parts.len();
        for range in parts {
            let action =
                Action::Validate { range, after, through: committing.timestamp.previous() };
            self.cache.submit(id, ticket_at(committing.first, index), tree, None, action);
        }
    }

    pub(crate) fn handle_commit_answer(
        &mut self,
        transaction: &mut Transaction,
        ticket: Ticket,
        from: Incarnation,
        outcome: Outcome,
    ) {
        let id = transaction.id;
        let committing = committing(transaction);
        let Some(index) = index_of(committing.first, ticket) else { return };
        match (committing.stage, outcome) {
            (Stage::Validating, Outcome::Unchanged { rest: Some(rest) }) => {
                let tree = committing.reads.as_ref().expect("it has ranges").ranges[index].0;
                committing.outstanding -= 1;
                self.validate(id, committing, index, tree, rest);
            }
            (Stage::Validating, Outcome::Unchanged { rest: None }) => {
                committing.outstanding -= 1;
                if committing.outstanding == 0 {
                    self.append(transaction);
                }
            }
            (Stage::Validating, other) => self.abort_commit(transaction, error_of(&other)),
            (Stage::Installing, _) => {
                if committing.places[index].location.node != from {
                    self.log.strays.insert(committing.timestamp);
                }
                committing.outstanding -= 1;
                if committing.outstanding == 0 {
                    self.handle_installed(transaction);
                }
            }
            // It answers a request that was given up before the commit.
            _ => {}
        }
    }

    pub(crate) fn abort_commit(&mut self, transaction: &mut Transaction, error: EngineError) {
        let Work::Committing(committing) = std::mem::take(&mut transaction.work) else {
            unreachable!()
        };
        assert!(committing.stage < Stage::Forwarded, "a logged transaction may commit");
        let mut rest = &committing.writes[..];
        for Place { location, rows } in committing.places {
            transaction.held.insert(rest[0].row.clone(), location);
            rest = &rest[rows..];
        }
        self.release_required(transaction.id, committing.required);
        self.conclude(transaction);
        self.reply(transaction, Err(error));
    }

    fn release_required(&mut self, id: TransactionId, required: Vec<Item>) {
        for item in required {
            let (grant, location) = item.grant().expect("it was claimed");
            let release = Action::Release { key: item.row.key, locks: Locks::One(grant) };
            self.cache.submit(id, Ticket::NONE, item.row.tree, Some(location), release);
        }
    }

    fn append(&mut self, transaction: &mut Transaction) {
        let id = transaction.id;
        let committing = committing(transaction);
        committing.stage = Stage::Logging;
        self.metrics.stamping += self.now - std::mem::replace(&mut committing.since, self.now);
        let owners = |place: &Place| std::iter::repeat_n(place.location.node, place.rows);
        let owners = committing.places.iter().flat_map(owners);
        self.log.add(committing.timestamp, id, &committing.writes, owners);
        // It can now fail only with its node, which escrow allows for. Nothing that it wrote can
        // be read before the install.
        for (RowKey { tree, key }, location) in transaction.in_demand.drain(..) {
            let stamped = Action::Stamped { key };
            self.cache.submit(transaction.id, Ticket::NONE, tree, Some(location), stamped);
        }
        self.append_if_full();
    }

    pub(crate) fn append_if_full(&mut self) {
        if self.log.is_batch_full() {
            self.storage.extend(self.log.take_append(self.now));
        }
    }

    pub(crate) fn handle_durable(&mut self, end: LogIndex) {
        while let Some(records) = self.log.take_durable(end) {
            for record in records {
                match record {
                    Appended::Own(number) => self.with(number, Node::finish_logging),
                    Appended::Awaited(node, verdict) => self.send(node, Message::Durable(verdict)),
                    Appended::Forwarded(TransactionId { node, number }, timestamp) => {
                        self.send(node, Message::Logged { transaction: number, timestamp });
                    }
                }
            }
        }
        self.continue_replay();
    }

    pub(crate) fn finish_logging(&mut self, transaction: &mut Transaction) {
        self.metrics.commits += 1;
        self.metrics.logging += self.now - committing(transaction).since;
        if !committing(transaction).is_from_before(self.view.era) {
            return self.install(transaction);
        }
        committing(transaction).stage = Stage::Installing;
        let Work::Committing(committing) = std::mem::take(&mut transaction.work) else {
            unreachable!()
        };
        self.hand_commit_to_replay(transaction, committing);
    }

    fn install(&mut self, transaction: &mut Transaction) {
        let count = committing(transaction).places.len();
        let is_awaited = transaction.cost.contended_locks > 0 || !transaction.closed.is_empty();
        let (id, first) = (transaction.id, transaction.take_tickets(count));
        let committing = committing(transaction);
        (committing.stage, committing.first, committing.outstanding) =
            (Stage::Installing, first, count);
        let timestamp = committing.timestamp;
        let mut writes = std::mem::take(&mut committing.writes).into_iter();
        for (index, &Place { location, rows }) in committing.places.iter().enumerate() {
            let filling = (rows > 1).then(|| filling(&writes.as_slice()[..rows]));
            let Write { row: RowKey { tree, key }, change, claim } =
                writes.next().expect("it has a place");
            let install = match filling {
                Some(rows) => Action::Fill { key, timestamp, rows },
                None => Action::Install {
                    key,
                    timestamp,
                    change,
                    may_linger: !(is_awaited && matches!(claim, Claim::Held)),
                },
            };
            writes.by_ref().take(rows - 1).for_each(drop);
            self.cache.submit(id, ticket_at(first, index), tree, Some(location), install);
        }
        self.release_required(id, std::mem::take(&mut committing.required));
        self.release_rows(transaction);
        // Until an install arrives its lock stands, and any reader of the row waits for it.
        if transaction.closed.is_empty() {
            self.reply(transaction, Ok(Reply::Committed));
        }
        if count == 0 {
            self.handle_installed(transaction);
        }
    }

    fn handle_installed(&mut self, transaction: &mut Transaction) {
        if transaction.closed.is_empty() {
            transaction.work = Work::Idle;
            return;
        }
        let committing = committing(transaction);
        committing.stage = Stage::Reopening;
        committing.awaited = self.view.shards().collect();
        self.reopen_table_locks(transaction, true);
    }

    /// For a commit of an earlier era. The replay will install it, if it isn't installed yet.
    pub(crate) fn hand_commit_to_replay(
        &mut self,
        transaction: &mut Transaction,
        mut committing: Committing,
    ) {
        if committing.stage > Stage::Logging {
            self.release_rows(transaction);
            if committing.stage == Stage::Installing && transaction.closed.is_empty() {
                return self.reply(transaction, Ok(Reply::Committed));
            }
            transaction.closed.clear();
            committing.stage = Stage::Recovering;
        }
        transaction.work = Work::Committing(committing);
    }

    pub(crate) fn acknowledge_recovered_commits(&mut self) {
        let is_recovering = |transaction: &Transaction| matches!(&transaction.work, Work::Committing(it) if it.stage == Stage::Recovering);
        for number in self.numbers_where(is_recovering) {
            self.with(number, |node, transaction| {
                transaction.work = Work::Idle;
                node.reply(transaction, Ok(Reply::Committed));
            });
        }
    }

    /// The reader took its snapshot before it asked. So a transaction that has yet to ask for a
    /// timestamp will get a higher one, as will one that gives up its early one. One that is gone
    /// has nothing left to install.
    pub(crate) fn handle_probe(&mut self, probe: Probe) {
        let committing = match self.transactions.get_mut(&probe.transaction.number).map(Box::as_mut)
        {
            Some(Transaction { work: Work::Committing(committing), .. }) => committing,
            other => {
                other.into_iter().for_each(|transaction| transaction.raise_floor(None));
                return self.cache.clear(probe);
            }
        };
        match probe.sight {
            _ if committing.stage == Stage::Following => self.cache.clear(probe),
            _ if committing.stage == Stage::Forwarded => {
                committing.probes.push(probe);
                let sequencer = committing.sequencer;
                self.send(sequencer, Message::PassedProbe(probe));
            }
            Sight::Through(_) if committing.stage == Stage::Stamping => {
                committing.probes.push(probe)
            }
            Sight::Through(last) if committing.timestamp <= last => {}
            Sight::KnownBefore(..) if committing.stage >= Stage::Logging => {}
            Sight::StampedBefore(..) => {}
            _ => self.cache.clear(probe),
        }
    }
}

pub fn committing(transaction: &mut Transaction) -> &mut Committing {
    let Work::Committing(committing) = &mut transaction.work else {
        panic!("transaction {} is not committing", transaction.id)
    };
    committing
}

pub fn record_bytes(write: &Write) -> usize {
    let change = match &write.change {
        Change::Put(row) => row.len(),
        Change::Delete => 0,
        Change::Edit(edits) => edits.iter().map(|it| EDIT_BYTES + it.heap_bytes()).sum(),
    };
    WRITE_OVERHEAD_BYTES + write.row.key.len() + change
}
