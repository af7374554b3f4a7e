//! A commit: one record in this node's own log, whoever owns the pages.
//!
//! ```text
//! claim the rows -> take a timestamp -> validate reads -> append -> acknowledge, and install
//! ```
//!
//! Each arrow is one round trip, shared with every other commit of the batch. Only SERIALIZABLE
//! validates, and the first two usually overlap (`stamping.rs`).

use smallvec::SmallVec;
use tidepool_base::{
    Change, Epoch, Incarnation, KeyRange, Moment, Shortcut, Timestamp, TransactionId, TreeId, mark,
    planted,
};
use tidepool_cache::{Action, Location, Locks, Outcome, Probe, Sight, Ticket};
use tidepool_protocol::{
    Commit, EngineError, MAX_TRANSACTION_BYTES, Premise, ReadSet, Redefinition, Reply, Request,
    RowKey, SchemaPremise, WaitPolicy, Write,
};

use crate::fresh_rows::FreshRow;
use crate::services::Services;
use crate::transactions::acquire::{Acquisition, Item, Purpose};
use crate::transactions::claims::{Terms, claims, filling};
use crate::transactions::held::Held;
use crate::transactions::leafwise::{least_per_leaf, neighbours};
use crate::transactions::parting::Parting;
use crate::transactions::read::error_of;
use crate::transactions::two_phase::Phase;
use crate::transactions::waiving::{note_blind_grants, rely_on_waivers};
use crate::transactions::{Transaction, Work, index_of, ticket_at};
use crate::transport::message::Message;
use crate::wal::record_bytes;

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
    /// It closed table locks. Whoever waits for one of its rows must find its definitions too, so the schema's
    /// version rises on every node before the rows are let go.
    Announcing,
    Installing,
    /// It closed table locks, and every node must hear of its end before its client does.
    Reopening,
    /// The same, but a recovery has come between and will see to it.
    Recovering,
}

/// Where the next so many writes are locked. More than one share a gap.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub location: Location,
    pub rows: usize,
}

pub struct Committing {
    pub stage: Stage,
    /// When it began to wait for its timestamp, and then for the log.
    pub since: Moment,
    /// While `Forwarded`, the least that it can be.
    pub timestamp: Timestamp,
    /// Where it was forwarded to.
    pub sequencer: Incarnation,
    pub writes: Vec<Write>,
    pub(super) places: Vec<Place>,
    /// While its intents are on their way: where each leaf's were sent (`spilling.rs`).
    pub(super) landing: Vec<Incarnation>,
    /// The last `required` of these are on rows that only have to exist, or to be missing.
    claims: Vec<Item>,
    required: usize,
    /// Of the claims that it has waived.
    pub waived_trees: SmallVec<[TreeId; 2]>,
    reads: Option<ReadSet>,
    is_tentative: bool,
    /// It held when the last claim came.
    schema: Option<SchemaPremise>,
    pub redefinition: Redefinition,
    /// Questions from readers, which the timestamp will settle.
    pub probes: Vec<Probe>,
    pub(super) first: Ticket,
    pub(super) outstanding: usize,
    /// While `Announcing` or `Reopening`, the nodes that have yet to answer.
    pub awaited: Vec<Incarnation>,
}

impl Committing {
    /// The commit as it was before it made its claims.
    pub fn into_acquisition(self) -> Acquisition {
        let (commit, claims) = self.into_parts();
        Acquisition::new(Purpose::Commit(commit), claims, WaitPolicy::Wait)
    }

    pub fn into_parts(self) -> (Commit, Vec<Item>) {
        let Committing { writes, reads, is_tentative, claims, .. } = self;
        (Commit { writes, reads, is_tentative, ..Commit::default() }, claims)
    }

    fn release_required(&mut self, shard: &mut Services, id: TransactionId, parting: &mut Parting) {
        let (mut claims, required) = (std::mem::take(&mut self.claims), self.required);
        for item in claims.drain(claims.len() - required..) {
            let (grant, location) = item.grant().expect("it was claimed");
            parting.release(shard, id, item.row, location, Locks::One(grant));
        }
    }

    pub fn may_wait_for_others(&self) -> bool {
        matches!(self.stage, Stage::Following | Stage::Validating)
    }

    /// Whether its transaction stays open if it is stopped now.
    pub fn may_be_turned_down(&self) -> bool {
        self.is_tentative && self.stage == Stage::Following
    }

    /// Where each write is locked. Events are not.
    pub fn owners(&self) -> impl Iterator<Item = Incarnation> {
        let of_place = |place: &Place| std::iter::repeat_n(place.location.node, place.rows);
        let nowhere = std::iter::repeat(Incarnation::default());
        self.places.iter().flat_map(of_place).chain(nowhere).take(self.writes.len())
    }

    /// Only a commit that is being logged outlives its era.
    pub fn is_from_before(&self, era: Epoch) -> bool {
        self.stage == Stage::Logging && self.timestamp.epoch() < era
    }

    /// Its timestamp, for as long as that has to stay above the watermark.
    pub fn unfinished_timestamp(&self) -> Option<Timestamp> {
        let last =
            if planted!(watermark_ignores_installs) { Stage::Logging } else { Stage::Installing };
        (Stage::Validating..=last).contains(&self.stage).then_some(self.timestamp)
    }

    /// The commit may go ahead if what it read is still so at its own timestamp. Readers of its
    /// rows wait meanwhile, so the range's pages are checked many at a time.
    fn validate(
        &mut self,
        shard: &mut Services,
        id: TransactionId,
        index: usize,
        tree: TreeId,
        range: KeyRange,
    ) {
        let after = self.reads.as_ref().expect("it has ranges").snapshot;
        let (ticket, between) = (ticket_at(self.first, index), (after, self.timestamp.previous()));
        self.outstanding += super::rewind::validate(shard, (id, ticket), (tree, range), between);
    }
}

impl Transaction {
    pub fn start_commit(&mut self, shard: &mut Services, mut commit: Commit) {
        self.phase = Phase::take_from(&mut commit);
        let bytes = commit.writes.iter().map(record_bytes).sum::<usize>();
        // Full stores take that too: a backup needs one more, to cover the last commits.
        let is_backup_note = commit.is_history && commit.writes.len() == 1;
        let of_record = commit.writes.iter().take_while(|it| it.row.tree == TreeId::PREPARED);
        let beside_record = &commit.writes[of_record.count()..];
        if bytes > MAX_RECORD_BYTES && !commit.is_history && self.phase.redeemed().is_none() {
            self.turn_down(shard, &commit);
            return self.reply(shard, Err(EngineError::TooLarge));
        }
        let may_spend_reserve = commit.writes.is_empty()
            || self.frees_space(&commit)
            || is_backup_note
            || self.changes_role(&commit)
            // Its locks may be what keeps a table from being dropped.
            || (self.phase.redeemed().is_some() && !crate::wal::is_bulk(beside_record));
        let has_space = match shard.log.stores_are_full {
            _ if may_spend_reserve => Some(true),
            true => Some(false),
            false => shard.log.space.book(self.id.number, bytes as u64),
        };
        match has_space {
            Some(true) => {}
            Some(false) => {
                self.turn_down(shard, &commit);
                return self.reply(shard, Err(EngineError::DiskFull));
            }
            None => {
                self.phase.put_back(&mut commit);
                return self.work = Work::Parked(Request::Commit(commit));
            }
        }

        // A bulk record would hold up the sequencer, and a check of reads needs its timestamp first.
        commit.may_pass_on &= self.chains.is_in_demand()
            && !self.ranking.is_active()
            && !commit.writes.is_empty()
            && commit.reads.is_none()
            && !self.tables.has_closed_any()
            && !crate::wal::is_bulk(&commit.writes);
        self.chains.offer_writes(shard, &mut self.tickets, &commit);
        // A tentative commit may go back to being an open transaction, which must have its rows to itself.
        let is_final = !commit.is_tentative && self.may_pass_rows_on();
        let is_chained = commit.may_pass_on || self.chains.is_following();
        self.handover.begin(shard, self.id, &self.held, &commit, is_final && !is_chained);
        self.abridge(&mut commit);
        if self.handover.is_in_demand() {
            shard.hurry();
        }
        // A validation may wait for other transactions, and so may a follower.
        let is_brief = commit.reads.is_none() && !self.chains.is_following();
        let terms = Terms { is_brief, is_chained: commit.may_pass_on, began: self.began };
        let mut items = claims(&mut commit, terms, shard.config.least_rows_per_gap);
        self.waive_claims(shard, &commit, &mut items);
        if !commit.may_pass_on && !self.is_rank_heard && !self.phase.is_due() {
            self.ranking.let_claims_mix(&mut items);
        }
        // A deletion must follow those who required its row, and they leave no trace on the page.
        let claims_deletion = |write: &Write| {
            write.change == Change::Delete && !matches!(write.claim, Premise::Held | Premise::Mark)
        };
        let has_claims = !items.iter().all(Item::is_waived) && !commit.writes.is_empty();
        // One that has waited for its client saves little by a round trip less, and much by sharing an append.
        let shares_log = !self.held.is_empty()
            && !self.ranking.is_active()
            && self.may_share_log(shard, &commit.writes);
        if has_claims
            && !shares_log
            && !self.is_rank_heard
            && !self.phase.is_due()
            && is_brief
            && !commit.may_pass_on
            && (!commit.writes.iter().any(claims_deletion) || planted!(early_deletion))
        {
            self.early_stamp.ask(shard, &mut self.tickets, &mut self.ranking);
        }
        let policy = if commit.never_waits { WaitPolicy::Fail } else { WaitPolicy::Wait };
        self.acquire(shard, Purpose::Commit(commit), items, policy);
    }

    /// Whether others may have its rows before their installs. Not if they must find its definitions too ([`Stage::Announcing`]).
    fn may_pass_rows_on(&self) -> bool {
        !self.tables.has_closed_any() && !self.phase.pledges()
    }

    /// Whether it was let through by definitions that have changed since, and has yet to get its timestamp.
    pub fn commits_by_old_definitions(&self, shard: &Services) -> bool {
        let Work::Committing(Committing { stage, schema: Some(premise), .. }) = &self.work else {
            return false;
        };
        matches!(stage, Stage::Following | Stage::Stamping | Stage::Forwarded)
            && !shard.table_locks.schema_holds(premise)
    }

    pub fn has_unlogged_commit(&self) -> bool {
        match &self.work {
            Work::Parked(request) => matches!(request, Request::Commit(_)),
            Work::Acquiring(it) | Work::Suspended(it) => it.is_for_commit(),
            Work::Committing(it) => it.stage <= Stage::Logging,
            _ => false,
        }
    }

    /// Replaces whole rows by their edits, which are a fraction of their size in logs, frames and deltas.
    ///
    /// An edit leaves the same row, since the lock has kept other writers out. But a row that is passed on along a chain
    /// stays whole: its installs come in any order, and its offer names those very bytes.
    fn abridge(&self, commit: &mut Commit) {
        for (index, edits) in std::mem::take(&mut commit.edits) {
            let write = &mut commit.writes[index];
            let is_passed_on =
                self.chains.passes_on(&write.row) && !planted!(sql_chain_is_abridged);
            if matches!(write.claim, Premise::Held) && !is_passed_on {
                mark!(locked_row_is_logged_as_edits);
                write.change = Change::Edit(edits);
            }
        }
    }

    /// Whether the commit drops a tree, and changes nothing but the catalog. Only that is worth
    /// the reserve of a full store.
    fn frees_space(&self, commit: &Commit) -> bool {
        let drops = |write: &Write| {
            write.row.tree == TreeId::GARBAGE
                && matches!(&write.change, Change::Put(keeper) if keeper.is_empty())
        };
        self.tables.has_closed_any()
            && commit.writes.iter().any(drops)
            && commit.writes.iter().all(|write| write.row.tree < TreeId::FIRST_UNRESERVED)
    }

    /// A paired site must be able to step down, to send its slots away, to close, and to open again.
    fn changes_role(&self, commit: &Commit) -> bool {
        let mut trees = commit.writes.iter().map(|write| write.row.tree);
        let bookkeeping = [TreeId::RESTORE_STATE, TreeId::FEED, TreeId::GARBAGE];
        commit.is_history
            && trees.clone().all(|tree| bookkeeping.contains(&tree))
            && (self.tables.has_closed_any() || trees.any(|tree| tree == TreeId::RESTORE_STATE))
            && !crate::wal::is_bulk(&commit.writes)
    }

    /// For a commit that has failed, and holds none of its claims.
    pub fn turn_down(&mut self, shard: &mut Services, commit: &Commit) {
        self.early_stamp.give_up();
        self.ranking.step_aside(shard);
        match commit.is_tentative {
            true => self.chains.withdraw_all(shard, &mut self.tickets),
            false => self.conclude(shard),
        }
    }

    pub fn handle_claimed(&mut self, shard: &mut Services, commit: Commit, claims: Vec<Item>) {
        let Commit { writes, reads, may_pass_on, is_tentative, schema, redefinition, .. } = commit;
        note_blind_grants(shard, &claims);
        let is_behind_ranks = self.ranking.note_mixed_claims(&claims);
        if is_behind_ranks {
            self.early_stamp.give_up();
        }
        let mut items = claims.iter();
        let (mut places, mut rest) = (Vec::with_capacity(items.len()), &writes[..]);
        while let Some(write) = rest.first().filter(|it| it.row.tree != TreeId::EVENTS) {
            let item = if matches!(write.claim, Premise::Held) { None } else { items.next() };
            let granted = item.and_then(Item::grant).map(|(_, location)| location);
            let location = granted.or_else(|| self.held.location_of(&write.row));
            let location = location.expect("every write is locked or claimed");
            let rows = item.and_then(|item| item.gap.as_ref()).map_or(1, |gap| gap.len());
            places.push(Place { location, rows });
            rest = &rest[rows..];
        }
        let shares_log = !self.early_stamp.is_asked_for()
            && !is_behind_ranks
            && reads.is_none()
            && self.handover.predecessor().is_none()
            && self.may_share_log(shard, &writes);
        let committing = Committing {
            stage: Stage::Following,
            sequencer: shard.me,
            since: shard.now,
            timestamp: Timestamp::ZERO,
            places,
            writes,
            required: items.len(),
            waived_trees: rely_on_waivers(shard, &claims),
            claims,
            reads,
            is_tentative,
            schema,
            redefinition,
            probes: Vec::new(),
            landing: Vec::new(),
            first: Ticket::NONE,
            outstanding: 0,
            awaited: Vec::new(),
        };
        self.work = Work::Committing(committing);
        let is_serving = shard.standing.is_open() && shard.now < shard.standing.lease_until;
        let is_doomed = self.chains.is_doomed() || self.ranking.is_lost();
        if (may_pass_on || shares_log) && is_serving && !is_doomed {
            mark!(thin_commit_shares_log, shares_log);
            return self.forward(shard);
        }
        self.continue_following(shard);
    }

    /// For a commit that holds all its locks, and follows no one.
    pub fn commit_alone(&mut self, shard: &mut Services) {
        self.committing().stage = Stage::Stamping;
        let only_reads = self.committing().writes.is_empty();
        if only_reads {
            self.has_committed_unvouched =
                shard.now >= shard.standing.lease_until && !planted!(empty_commit_without_lease);
            // Its snapshot is a place in the order of commits, so there is nothing to validate.
            self.install(shard);
        } else {
            self.stamp(shard);
        }
    }

    pub fn handle_commit_stamp(&mut self, shard: &mut Services, timestamp: Timestamp) {
        let count = match &self.work {
            Work::Committing(committing) => {
                committing.reads.as_ref().map_or(0, |it| it.ranges.len())
            }
            _ => return,
        };
        let (id, first) = (self.id, self.tickets.take(count));
        let committing = self.committing();
        assert_eq!(committing.stage, Stage::Stamping);
        (committing.stage, committing.timestamp) = (Stage::Validating, timestamp);
        committing.first = first;
        let is_unseen =
            |probe: &Probe| matches!(probe.sight, Sight::Through(last) if last < timestamp);
        for probe in committing.probes.drain(..).filter(is_unseen) {
            shard.cache.clear(probe);
        }
        for index in 0..count {
            let (tree, range) =
                committing.reads.as_ref().expect("it has ranges").ranges[index].clone();
            committing.validate(shard, id, index, tree, range);
        }
        if count == 0 {
            self.append(shard);
        }
    }

    pub fn handle_commit_answer(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        from: Incarnation,
        outcome: Outcome,
    ) {
        let id = self.id;
        let committing = self.committing();
        let Some(index) = index_of(committing.first, ticket) else { return };
        match (committing.stage, outcome) {
            (Stage::Validating, Outcome::Unchanged { rest: Some(rest) }) => {
                let tree = committing.reads.as_ref().expect("it has ranges").ranges[index].0;
                committing.outstanding -= 1;
                committing.validate(shard, id, index, tree, rest);
            }
            (Stage::Validating, Outcome::Unchanged { rest: None }) => {
                committing.outstanding -= 1;
                if committing.outstanding == 0 {
                    self.append(shard);
                }
            }
            (Stage::Validating, other) => self.abort_commit(shard, error_of(&other)),
            (Stage::Installing, outcome) => {
                let owner = committing.landing.get(index).copied();
                let owner = owner.unwrap_or_else(|| committing.places[index].location.node);
                if (owner != from || matches!(outcome, Outcome::Strayed))
                    && !planted!(stray_install_trusted)
                {
                    shard.log.strays.insert(committing.timestamp);
                }
                committing.outstanding -= 1;
                if committing.outstanding == 0 {
                    match std::mem::take(&mut committing.landing).is_empty() {
                        true => self.handle_installed(shard),
                        false => self.install(shard),
                    }
                }
            }
            // It answers a request that was given up before the commit.
            _ => {}
        }
    }

    pub fn abort_commit(&mut self, shard: &mut Services, error: EngineError) {
        let Work::Committing(mut committing) = std::mem::take(&mut self.work) else {
            unreachable!()
        };
        assert!(committing.stage < Stage::Forwarded, "a logged transaction may commit");
        let mut rest = &committing.writes[..];
        for &Place { location, rows } in &committing.places {
            self.held.add_claim(rest[0].row.clone(), location);
            rest = &rest[rows..];
        }
        committing.release_required(shard, self.id, &mut self.parting);
        self.conclude(shard);
        self.reply(shard, Err(error));
    }

    fn append(&mut self, shard: &mut Services) {
        let id = self.id;
        let committing = self.committing();
        committing.stage = Stage::Logging;
        shard.metrics.stamping += shard.now - std::mem::replace(&mut committing.since, shard.now);
        shard.log.add(committing.timestamp, id, &committing.writes, committing.owners());
        // It can now fail only with its node, which escrow allows for. Nothing that it wrote can
        // be read before the install.
        self.handover.finish(shard, id, self.may_pass_rows_on());
        shard.append_if_full();
    }

    pub fn finish_logging(&mut self, shard: &mut Services) {
        shard.metrics.commits += 1;
        self.ranking.end(shard);
        let took = shard.now - self.committing().since;
        shard.metrics.logging += took;
        shard.patience.note_logged(shard.now, took);
        if !self.committing().is_from_before(shard.standing.view.era) {
            self.phase.move_closures(shard, self.id.number, &mut self.tables);
            return match !self.tables.has_closed_any()
                || planted!(sql_rows_go_before_definitions)
                || planted!(schema_version_stays)
            {
                true => self.install(shard),
                false => self.announce_definitions(shard),
            };
        }
        self.committing().stage = Stage::Installing;
        let Work::Committing(committing) = std::mem::take(&mut self.work) else { unreachable!() };
        self.hand_commit_to_replay(shard, committing);
    }

    pub fn install(&mut self, shard: &mut Services) {
        if self.phase.is_due() {
            return self.move_pledges(shard);
        } else if self.committing().writes.iter().any(super::spilling::writes_intent) {
            return self.install_intents(shard);
        }
        let count = self.committing().places.len();
        let is_awaited = self.cost.contended_locks > 0 || self.tables.has_closed_any();
        let (id, first) = (self.id, self.tickets.take(count));
        let Work::Committing(committing) = &mut self.work else { unreachable!() };
        // An install releases all of the transaction's locks on its key. Nothing else may, or the
        // row could be seen unlocked and unchanged.
        let mut unseen = Vec::new();
        if !self.held.is_empty() {
            for (index, write) in committing.writes.iter().enumerate() {
                let is_passed = |held: Held| self.queue.is_some() || held.is_for_deleting();
                if self.held.remove(&write.row).is_some_and(is_passed)
                    && write.change != Change::Delete
                {
                    unseen.push(index);
                }
            }
        }
        (committing.stage, committing.first, committing.outstanding) =
            (Stage::Installing, first, count);
        let timestamp = committing.timestamp;
        let may_keep =
            shard.traffic.is_thin_and_busy() && !self.tables.has_closed_any() && unseen.is_empty();
        let written = committing.writes.len();
        let mut writes = std::mem::take(&mut committing.writes).into_iter();
        let may_gather = count >= shard.config.least_rows_per_gap && unseen.is_empty();
        let mut places = committing.places.iter().enumerate();
        while let Some((index, &Place { location, rows })) = places.next() {
            let suits = |write: &Write| !shard.cache.has_locked_locally(id, &write.row);
            if may_gather
                && let together = neighbours(&committing.places[index..], writes.as_slice(), suits)
                && together >= least_per_leaf(shard)
            {
                let tree = writes.as_slice()[0].row.tree;
                let changes =
                    writes.by_ref().take(together).map(|it| (it.row.key, it.change)).collect();
                let install = Action::InstallMany { changes, timestamp, has_strayed: false };
                shard.cache.submit(id, ticket_at(first, index), tree, Some(location), install);
                committing.outstanding -= together - 1;
                places.nth(together - 2);
                continue;
            }
            if unseen.binary_search(&(written - writes.len())).is_ok() {
                self.parting.note_install(&writes.as_slice()[0].row, location);
            }
            let filling = (rows > 1).then(|| filling(&writes.as_slice()[..rows]));
            let Write { row, change, claim } = writes.next().expect("it has a place");
            let ticket = ticket_at(first, index);
            let may_linger = !(is_awaited && matches!(claim, Premise::Held)
                || self.held.is_awaited_at(location.node));
            // Commits in a chain share the keys of index entries.
            let is_sole_writer = || {
                !matches!(claim, Premise::Any | Premise::Entry | Premise::Mark)
                    && !self.chains.has(&row)
            };
            let change = match change {
                Change::Put(new)
                    if may_keep
                        && may_linger
                        && rows == 1
                        && location.node != shard.me
                        && is_sole_writer()
                        && Shortcut::FreshRows.is_on()
                        && shard.fresh_rows.note_write(&row, shard.now) =>
                {
                    let (writer, key, since) = (id, row, shard.now);
                    shard.fresh_rows.keep(FreshRow {
                        writer,
                        ticket,
                        location,
                        key,
                        timestamp,
                        row: new,
                        since,
                    });
                    continue;
                }
                change => change,
            };
            let RowKey { tree, key } = row;
            let install = match filling {
                Some(rows) => Action::Fill { key, timestamp, rows },
                None => Action::Install { key, timestamp, change, may_linger },
            };
            writes.by_ref().take(rows - 1).for_each(drop);
            shard.cache.submit(id, ticket, tree, Some(location), install);
        }
        committing.release_required(shard, id, &mut self.parting);
        self.release_rows(shard);
        // Until an install arrives its lock stands, and any reader of the row waits for it.
        if !self.tables.has_closed_any() {
            self.reply(shard, Ok(Reply::Committed));
        }
        if count == 0 {
            self.handle_installed(shard);
        }
    }

    /// An install that no one waits for rides on a later frame. So a waiter that comes before the commit is
    /// durable loses nothing by that, and one that comes after loses a round trip at most.
    pub fn handle_awaited(&mut self, shard: &mut Services, owner: Incarnation) {
        if self.held.note_awaited_at(owner)
            && matches!(&self.work, Work::Committing(it) if it.stage == Stage::Installing)
        {
            mark!(lingering_install_is_awaited);
            shard.fresh_rows.send_if(&mut shard.cache, |it| it.writer == self.id);
            shard.send(owner, Message::Prompt);
        }
    }

    fn handle_installed(&mut self, shard: &mut Services) {
        if !self.tables.has_closed_any() {
            self.work = Work::Idle;
            return;
        }
        let committing = self.committing();
        committing.stage = Stage::Reopening;
        committing.awaited = shard.standing.view.shards().collect();
        self.tables.reopen_all(shard, self.id.number, true);
    }

    /// For a commit of an earlier era. The replay will install it, if it isn't installed yet.
    pub fn hand_commit_to_replay(&mut self, shard: &mut Services, mut committing: Committing) {
        if committing.stage >= Stage::Logging {
            if !planted!(uninstalled_write_trusted) {
                shard.log.strays.insert(committing.timestamp);
            }
            self.held.clear();
            self.tables.forget_entered();
        }
        if committing.stage > Stage::Logging {
            self.release_rows(shard);
            if committing.stage == Stage::Installing && !self.tables.has_closed_any() {
                return self.reply(shard, Ok(Reply::Committed));
            }
            self.tables.forget_closed();
            committing.stage = Stage::Recovering;
        }
        self.work = Work::Committing(committing);
    }

    /// The reader took its snapshot before it asked. So a transaction that has yet to ask for a
    /// timestamp will get a higher one, as will one that gives up its early one.
    pub fn handle_probe(&mut self, shard: &mut Services, probe: Probe) {
        let Work::Committing(committing) = &mut self.work else {
            if !planted!(early_after_probe) {
                self.early_stamp.raise_floor(None);
            }
            return shard.cache.clear(probe);
        };
        match probe.sight {
            _ if committing.stage == Stage::Following => shard.cache.clear(probe),
            _ if committing.stage == Stage::Forwarded => {
                committing.probes.push(probe);
                let sequencer = committing.sequencer;
                shard.send(sequencer, Message::PassedProbe(probe));
            }
            Sight::Through(_) | Sight::EndedBefore(.., Some(_))
                if committing.stage == Stage::Stamping =>
            {
                committing.probes.push(probe)
            }
            Sight::Through(last)
                if planted!(reader_ignores_committer) && committing.timestamp == last =>
            {
                shard.cache.clear(probe)
            }
            Sight::Through(last) | Sight::EndedBefore(.., Some(last))
                if committing.timestamp <= last => {}
            Sight::KnownBefore(..) | Sight::EndedBefore(..)
                if committing.stage >= Stage::Logging => {}
            Sight::StampedBefore(..) => {}
            _ => shard.cache.clear(probe),
        }
    }

    pub fn is_past_locks(&self) -> bool {
        match &self.work {
            Work::Committing(committing) => !committing.may_wait_for_others(),
            // It waits for its log or its lease.
            Work::Parked(tidepool_protocol::Request::Commit(_)) => !self.handover.holds_back(),
            _ => false,
        }
    }

    pub fn committing(&mut self) -> &mut Committing {
        let Work::Committing(committing) = &mut self.work else {
            panic!("transaction {} is not committing", self.id)
        };
        committing
    }
}
