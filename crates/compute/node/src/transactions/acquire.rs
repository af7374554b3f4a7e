//! Taking many locks in one round trip, without adding a deadlock that taking them one by one
//! would avoid.
//!
//! Locks are asked for in *waves*. The first wave asks for all of them and waits for none. If one
//! is busy, the transaction first gives back what it must not hold while it waits, and then waits
//! for that one lock alone.
//!
//! - **In order:** it gives back the locks after the busy one. This is statement order.
//! - **All or nothing**, for a commit's claims: it gives back all of them, so that a reservation
//!   never stands in anyone's way for longer than a commit takes. This could go on for ever, so
//!   after a few tries the claims become ordinary locks, taken in order.

use std::time::Duration;

use std::mem::discriminant;
use std::ops::Range;

use tidepool_base::{Increment, Moment, Shortcut, Timestamp, TransactionId, TreeId, mark, planted};
use tidepool_cache::State as Standing;
use tidepool_cache::{
    Action, Awaits, Interest, Location, Locks, Outcome, Place, Probe, Ticket, Turn, Want,
};
use tidepool_protocol::{
    Awaited, Booking, Commit, EngineError, KeyLock, LONG_WAIT, LockMode, LockedRow, Premise, Reply,
    RowKey, TableLock, WaitPolicy,
};

use crate::services::Services;
use crate::transactions::claims::{Terms, claim};
use crate::transactions::following::Link;
use crate::transactions::leafwise::{ascends, last_leaf};
use crate::transactions::overdue::Watch;
use crate::transactions::ranking::{ChainedRows, is_shared};
use crate::transactions::read::error_of;
use crate::transactions::{Transaction, Work, index_of, ticket_at};

/// See [`Want::is_bulk`].
const LEAST_BULK_LOCKS: usize = 256;
/// What the rows of one request's locks may come to. Each has an equal share.
const MOST_FETCHED_BYTES: usize = 32 << 20;
/// A larger request is a batch, of which a second run would only find more to be wrong.
const MOST_ITEMS_TO_NAME_REFUSALS: usize = 64;
const MAX_WITHDRAWALS: u32 = 6;
/// Each withdrawal costs a commit its place in a queue. One that has queued for this long takes its rows in order, and keeps them.
const LONGEST_WITHDRAWING: Duration = Duration::from_millis(500);
/// After a wait, waves start small again: a wave may be mostly given back.
const WAVE_AFTER_WAIT: usize = 16;

pub enum Purpose {
    Lock,
    Reserve,
    Commit(Commit),
    Close {
        table_lock: TableLock,
        wait: bool,
    },
    /// A commit has come to nothing, and takes ordinary locks in place of its so many claims: see [`Commit::schema`].
    Keep {
        claims: usize,
    },
    /// See [`Reply::RefusedInPlace`].
    Disappointed,
}

pub struct Item {
    pub row: RowKey,
    want: Want,
    /// For a gap, which of the commit's writes it stands for.
    pub gap: Option<Range<usize>>,
    /// No one can have looked at it, so it has no bearing on an early timestamp.
    pub is_mark: bool,
    /// See [`Awaited::since`].
    since: Option<Timestamp>,
    /// The last earlier item that was waited for: see [`Awaited::behind`].
    behind: Option<u32>,
    /// Whether its owner has answered [`Outcome::TurnedAway`].
    is_turned_away: bool,
    /// Whether its owner's answer was not what its premise expects.
    is_disproved: bool,
    /// If its last grant was [`Outcome::Booked`]: its place, [`Booking::since`] and [`Booking::is_among_drawers`].
    booked: Option<(Place, Timestamp, bool)>,
    /// Of its last grant: see [`Outcome::Shared`].
    pub is_mixed: bool,
    state: State,
}

enum State {
    Unasked,
    Asked { waits: bool },
    Busy,
    Granted { grant: Ticket, location: Location, fetched: Option<LockedRow> },
    GivingBack,
}

impl Item {
    pub fn new(row: RowKey, mode: LockMode, premise: Premise, is_brief: bool) -> Item {
        Item {
            row,
            want: Want { is_brief, ..Want::new(mode, premise) },
            since: None,
            behind: None,
            is_turned_away: false,
            is_disproved: false,
            booked: None,
            gap: None,
            is_mark: false,
            is_mixed: false,
            state: State::Unasked,
        }
    }

    pub fn in_turn(mut self, turn: Turn, is_ranked: bool) -> Item {
        (self.want.turn, self.want.is_ranked) = (turn, is_ranked);
        self
    }

    /// Lets it overlap with ranked reservations if it is a brief and shared one, and says so.
    pub fn let_mix(&mut self) -> bool {
        self.want.may_mix = self.want.is_brief && is_shared(&self.want.premise);
        self.want.may_mix
    }

    /// See [`Want::incumbent_at`].
    pub fn only_for_row_of(mut self, moment: Option<Timestamp>) -> Item {
        self.want.incumbent_at = moment;
        self
    }

    fn is_insert(&self) -> bool {
        self.want.mode == LockMode::NoKeyUpdate
            && matches!(
                self.want.premise,
                Premise::FetchUnlessTaken | Premise::Absent | Premise::AbsentSince(_)
            )
    }

    fn fetches_a_tables_row(&self) -> bool {
        let premise = &self.want.premise;
        self.row.tree >= TreeId::FIRST_UNRESERVED
            && (premise.is_for_reading()
                || matches!(premise, Premise::FetchUnlessTaken | Premise::Peek))
    }

    pub fn is_blind(&self) -> bool {
        self.want.is_blind() && !self.is_mark
    }

    /// Counts the claim as granted without asking. `location` is where its key is likely to be.
    pub fn waive(&mut self, location: Location) {
        self.state = State::Granted { grant: Ticket::NONE, location, fetched: None };
    }

    pub fn is_waived(&self) -> bool {
        matches!(self.state, State::Granted { grant: Ticket::NONE, .. })
    }

    pub fn grant(&self) -> Option<(Ticket, Location)> {
        match self.state {
            State::Granted { grant, location, .. } => Some((grant, location)),
            _ => None,
        }
    }
}

pub struct Acquisition {
    purpose: Purpose,
    items: Vec<Item>,
    policy: WaitPolicy,
    /// How often it has given back everything, for as long as it is all or nothing.
    withdrawals: Option<u32>,
    /// All items before this are granted.
    done: usize,
    wave_size: usize,
    /// This wave's ticket for the first item, whether or not that is in the wave.
    first: Ticket,
    outstanding: usize,
    /// When this wave began, if it waits for a lock.
    waiting_since: Option<Moment>,
    /// The same of the first such wave. Time that went on a recovery or on other delays earns no place in a queue.
    queued_since: Option<Moment>,
    /// The newest timestamp that the shard had heard of when it first asked.
    began: Option<Timestamp>,
    /// See `turns.rs`.
    has_closed_bookings: bool,
    /// How the request ends, once the wave has.
    stop: Option<Result<Reply, EngineError>>,
}

impl Acquisition {
    /// None of the items is asked for yet, whatever became of them before.
    pub fn new(purpose: Purpose, mut items: Vec<Item>, policy: WaitPolicy) -> Acquisition {
        let rows = items.iter().map(|it| it.gap.as_ref().map_or(1, Range::len));
        let is_bulk = rows.sum::<usize>() >= LEAST_BULK_LOCKS;
        let fetches = items.iter().filter(|it| it.fetches_a_tables_row()).count();
        for item in &mut items {
            if fetches > 1 && item.fetches_a_tables_row() {
                item.want.most_bytes = Some((MOST_FETCHED_BYTES / fetches) as u32);
            }
            item.want.is_bulk = is_bulk;
            if !item.is_waived() {
                item.state = State::Unasked;
            }
        }
        Acquisition {
            withdrawals: matches!(purpose, Purpose::Commit(_)).then_some(0),
            purpose,
            policy,
            done: 0,
            wave_size: items.len(),
            has_closed_bookings: items.first().is_some_and(|it| it.want.turn.is_taken()),
            items,
            first: Ticket::NONE,
            outstanding: 0,
            waiting_since: None,
            queued_since: None,
            began: None,
            stop: None,
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.is_some()
    }

    pub fn waiting_since(&self) -> Option<Moment> {
        self.waiting_since
    }

    /// If it stands for a statement that has no snapshot: the marks after this time must be kept.
    pub fn keeps_marks_after(&self) -> Option<Timestamp> {
        self.began.filter(|_| self.items.iter().any(|item| item.want.lacks_snapshot()))
    }

    /// The item has found its row, which was written at `changed`.
    fn note_incumbent(&mut self, index: usize, changed: Timestamp) -> Timestamp {
        *self.items[index].since.get_or_insert(self.began.expect("it has asked").max(changed))
    }

    /// For an item that will be in no queue for a while, so that no owner would turn it away.
    fn keep_to_incumbent(&mut self, index: usize, changed: Timestamp) {
        self.items[index].want.incumbent_at = Some(self.note_incumbent(index, changed));
    }

    /// Comes before the wait for one item. The rows after it may be the same statement's, which then means
    /// those that are there now.
    fn prepare_to_wait(&mut self, busy: usize) {
        for index in busy + 1..self.items.len() {
            let item = &mut self.items[index];
            item.behind = Some(busy as u32);
            let changed = match item.state {
                State::Granted { fetched: Some(LockedRow { row: Some(_), changed }), .. } => {
                    Some(changed)
                }
                _ => item.since,
            };
            if let (Some(changed), Premise::Incumbent | Premise::Successor { .. }) =
                (changed, &item.want.premise)
            {
                self.keep_to_incumbent(index, changed);
            }
        }
    }

    fn awaited(&self) -> Vec<Awaited> {
        let awaited = |item: &Item| {
            let behind = item.behind.map(|earlier| self.items[earlier as usize].row.clone());
            Some(Awaited { row: item.row.clone(), since: item.since?, behind })
        };
        self.items
            .iter()
            .filter(|it| it.is_turned_away || it.behind.is_some())
            .filter_map(awaited)
            .collect()
    }

    /// Whether it waits for a key that it should have locked before others ([`Premise::Late`]).
    pub fn waits_out_of_order(&self) -> bool {
        self.items.iter().any(|item| {
            matches!(
                (&item.state, &item.want.premise),
                (State::Asked { waits: true }, Premise::AbsentSince(_))
            )
        })
    }

    /// The row for whose lock it may wait without bound.
    pub fn awaited_row(&self) -> Option<&RowKey> {
        self.waiting_since?;
        let awaited = self.items.iter().find(|it| matches!(it.state, State::Asked { waits: true }));
        awaited.map(|item| &item.row).filter(|_| !self.is_stopping())
    }

    /// For a transaction that has failed in the middle of a wave.
    pub fn give_back_grants(&mut self, shard: &mut Services, id: TransactionId) {
        for item in &mut self.items {
            let Some((grant, location)) = item.grant() else { continue };
            item.state = State::Unasked;
            let release = Action::Release { key: item.row.key.clone(), locks: Locks::One(grant) };
            shard.cache.submit(id, Ticket::NONE, item.row.tree, Some(location), release);
        }
        self.done = 0;
    }

    pub fn ends_transaction(&self) -> bool {
        matches!(&self.purpose, Purpose::Commit(commit) if !commit.is_tentative)
    }

    pub fn is_for_commit(&self) -> bool {
        matches!(self.purpose, Purpose::Commit(_))
    }

    pub fn refuse(&mut self) {
        self.stop.get_or_insert(Ok(Reply::Refused));
    }

    /// Whether it holds a key that has no row, though it wanted one. PostgreSQL would have locked nothing
    /// there. To wait with it could keep the holder of a later row from inserting it. And to ask for it again after a wait
    /// could bring a row that is newer than the statement.
    fn has_absent_row(&self) -> bool {
        self.items.iter().any(|item| {
            matches!(item.want.premise, Premise::Incumbent | Premise::Successor { .. })
                && matches!(
                    item.state,
                    State::Granted { fetched: Some(LockedRow { row: None, .. }), .. }
                )
        })
    }

    /// Whether an insert has come to a key that has a row. A wait for a later key would be in vain, and hold that row.
    fn has_taken_key(&self) -> bool {
        self.items[..self.done].iter().any(|item| {
            matches!(item.want.premise, Premise::FetchUnlessTaken)
                && matches!(
                    item.state,
                    State::Granted { fetched: Some(LockedRow { row: Some(_), .. }), .. }
                )
        })
    }

    /// The one whose key it is for.
    pub fn table_lock(&self) -> Option<TableLock> {
        match self.purpose {
            Purpose::Close { table_lock, .. } => Some(table_lock),
            _ => None,
        }
    }

    pub fn is_giving_back(&self) -> bool {
        self.items.iter().any(|item| matches!(item.state, State::GivingBack))
            && !planted!(deadlock_through_slow_release)
    }

    /// Whether it may hold a lock that it will give back, since an earlier one is busy.
    fn is_guessing(&self) -> bool {
        let is_unsettled =
            |it: &Item| matches!(it.state, State::Asked { waits: false } | State::GivingBack);
        self.items.len() > 1 && self.items.iter().any(is_unsettled)
    }

    /// Takes up the claims whose waiver has been recalled.
    fn review_waivers(&mut self, shard: &Services) {
        if !matches!(self.purpose, Purpose::Commit(_)) {
            return;
        }
        let reviewed = if planted!(recall_misses_late_claims) { 128 } else { usize::MAX };
        for (index, item) in self.items.iter_mut().enumerate().take(reviewed) {
            if item.is_waived() && !shard.cache.may_waive(item.row.tree) {
                mark!(waived_claim_is_made_after_all);
                (item.state, self.done) = (State::Unasked, self.done.min(index));
            }
        }
    }

    /// Replaces gaps by claims on their rows, one by one.
    fn break_up_gaps(&mut self, is_broken: impl Fn(&Item) -> bool) {
        let Purpose::Commit(commit) = &mut self.purpose else { return };
        if !self.items.iter().any(|item| item.gap.is_some() && is_broken(item)) {
            return;
        }
        for item in std::mem::take(&mut self.items) {
            match (item.gap.clone().filter(|_| is_broken(&item)), &item.want.premise) {
                // If any of its claims is late, `since` is no later than the transaction's beginning.
                (Some(gap), &Premise::Vacant { since: began, .. }) => {
                    let terms = Terms { is_brief: item.want.is_brief, is_chained: false, began };
                    let writes = commit.writes[gap].iter();
                    for mut single in writes.filter_map(|write| claim(write, terms)) {
                        single.want.is_bulk = item.want.is_bulk;
                        self.items.push(single);
                    }
                }
                _ => self.items.push(item),
            }
        }
        self.wave_size = self.items.len();
    }

    pub fn is_waiting_with(&self, ticket: Ticket) -> bool {
        self.row_asked_with(ticket).is_some()
    }

    pub fn row_asked_with(&self, ticket: Ticket) -> Option<&RowKey> {
        let item = self.items.get(index_of(self.first, ticket)?)?;
        matches!(item.state, State::Asked { .. }).then_some(&item.row)
    }

    pub fn is_insert_asked_with(&self, ticket: Ticket) -> bool {
        let item = index_of(self.first, ticket).and_then(|index| self.items.get(index));
        item.is_some_and(Item::is_insert)
    }

    fn ask(&mut self, shard: &mut Services, asker: &Transaction, index: usize, waits: bool) {
        let (is_last, is_alone) = (index + 1 == self.items.len(), self.items.len() == 1);
        let item = &mut self.items[index];
        if matches!(item.state, State::Unasked) {
            // Its owner lets it wait for bookings, though not for holders.
            let may_wait = waits || item.want.turn.is_taken() && is_shared(&item.want.premise);
            item.state = State::Asked { waits: may_wait };
            self.began.get_or_insert(shard.stamps.guess());
            self.outstanding += 1;
            if may_wait {
                self.waiting_since = Some(shard.now);
                self.queued_since.get_or_insert(shard.now);
            }
            let is_claim = matches!(self.purpose, Purpose::Commit(_));
            let principal = asker.role.principal().or_else(|| asker.phase.redeemed());
            let mut want = Want { is_claim, principal, ..item.want.clone() };
            // A refusal for width would cost it its turn, and what it has learnt by waiting.
            want.most_bytes.take_if(|_| self.queued_since.is_some());
            match &mut want.turn {
                _ if !waits || !asker.has_added() => {}
                Turn::Lazy { is_holding, .. } => *is_holding = true,
                Turn::Ordinary if !is_shared(&want.premise) => want.turn = Turn::Holding,
                _ => {}
            }
            want.keeps_place = waits
                && is_alone
                && matches!(want.premise, Premise::Allows { .. })
                && asker.may_keep_place();
            // A chain is a crowd too.
            want.is_guess = asker.proviso.is_guess;
            want.is_ahead =
                asker.proviso.is_ahead && (want.is_guess || !asker.chains.is_involved());
            if asker.role.is_batch() && !want.is_blind() {
                want.writer = asker.role.writer();
            }
            if let Premise::Allows { is_exclusive, .. } = want.premise {
                let takes_part = is_claim && want.is_brief && Shortcut::EarlyEntry.is_on();
                let may_succeed = match is_exclusive {
                    true => is_last && !is_claim,
                    // A claim that waits is the only one, so the others can yet be made on other terms.
                    false => takes_part && waits && !asker.chains.is_involved(),
                };
                want.state = if takes_part { Standing::InHand } else { Standing::Open };
                want.awaits =
                    Awaits::All(if may_succeed { Standing::InHand } else { Standing::Stamped });
            }
            if is_last && asker.proviso.is_conditional && want.lacks_snapshot() {
                want.interest = Interest::Conditional;
            }
            if let Premise::Successor { may_follow, after, .. } = &mut want.premise {
                // All who came after it in a chain would go at a demoted node's pace.
                *may_follow = waits && !shard.standing.is_demoted;
                *after = if waits { asker.chains.forecasters() } else { Box::default() };
            }
            let ticket = ticket_at(self.first, index);
            if want.may_be_local()
                && Shortcut::LocalLocks.is_on()
                && !asker.held.has(&item.row)
                && shard.cache.lock_locally(asker.id, ticket, &item.row, &want).is_some()
            {
                return;
            }
            let lock = Action::Lock { key: item.row.key.clone(), want, wait: waits };
            shard.cache.submit(asker.id, ticket, item.row.tree, None, lock);
        }
    }

    /// Asks for those of these items that can share an operation with their neighbours on a leaf.
    fn ask_by_leaves(&mut self, shard: &mut Services, asker: &Transaction, mut rest: Range<usize>) {
        let is_plain = |it: &Item| {
            matches!(
                (&it.state, &it.want.premise),
                (State::Unasked, Premise::Fetch | Premise::FetchUnlessTaken)
            )
        };
        let are_alike = |one: &Item, next: &Item| {
            is_plain(one)
                && is_plain(next)
                && one.want.mode == next.want.mode
                && discriminant(&one.want.premise) == discriminant(&next.want.premise)
                && ascends(&one.row, &next.row)
        };
        while let Some(count) = self.items[rest.clone()].chunk_by(are_alike).next().map(<[_]>::len)
        {
            let (start, mut end) = (rest.start, rest.start + count);
            rest.start = end;
            while end > start + 1 {
                let run = &mut self.items[start..end];
                let Some((places, location)) = last_leaf(shard, run, |it| &it.row) else {
                    end -= 1;
                    continue;
                };
                end = start + places.start;
                let items = &mut run[places];
                items.iter_mut().for_each(|it| it.state = State::Asked { waits: false });
                self.began.get_or_insert(shard.stamps.guess());
                self.outstanding += items.len();
                let keys = items.iter().map(|it| it.row.key.clone()).collect();
                let lock = Action::LockMany {
                    keys,
                    want: Want { principal: asker.role.principal(), ..items[0].want.clone() },
                };
                shard.cache.submit(
                    asker.id,
                    ticket_at(self.first, end),
                    items[0].row.tree,
                    Some(location),
                    lock,
                );
            }
        }
    }

    /// A cancellation may overtake its lock, so this is repeated until the wave is over.
    pub fn cancel_waits(&self, shard: &mut Services, id: TransactionId) {
        for (index, item) in self.items.iter().enumerate() {
            if matches!(item.state, State::Asked { waits: true }) {
                let waiting = ticket_at(self.first, index);
                let cancel = Action::Cancel { key: item.row.key.clone(), waiting };
                shard.cache.submit(id, Ticket::NONE, item.row.tree, None, cancel);
            }
        }
    }
}

impl Transaction {
    /// When it began to wait for the row that it is waiting for.
    pub fn waiting_since(&self) -> Option<Moment> {
        match &self.work {
            Work::Acquiring(acquisition) => acquisition.waiting_since,
            _ => None,
        }
    }

    pub fn awaited_row(&self) -> Option<&RowKey> {
        match &self.work {
            Work::Acquiring(acquisition) => acquisition.awaited_row(),
            _ => None,
        }
    }

    /// Whether it has asked for locks that it is ahead of, too lately to have been sent back from a wait.
    pub fn may_be_sent_back(&self, shard: &Services) -> bool {
        let interval = shard.config.round_interval;
        let limit = interval * 2 * shard.patience.for_stall(interval);
        let is_locking = self.work.acquisition().is_some_and(|it| !it.is_for_commit());
        is_locking
            && self.proviso.is_ahead
            && self.asked_at.is_some_and(|since| shard.now - since < limit)
    }

    /// See [`tidepool_protocol::Proviso::longest_wait`].
    pub fn has_queued_for_too_long(&self, now: Moment) -> bool {
        let (Some(limit), Work::Acquiring(acquisition)) = (self.proviso.longest_wait, &self.work)
        else {
            return false;
        };
        acquisition.awaited_row().is_some()
            && acquisition.queued_since.is_some_and(|it| now - it > limit)
    }

    pub fn date_awaited_row(&mut self, ticket: Ticket, changed: Timestamp) {
        if let Work::Acquiring(acquisition) = &mut self.work
            && acquisition.is_waiting_with(ticket)
            && let Some(index) = index_of(acquisition.first, ticket)
        {
            acquisition.note_incumbent(index, changed);
        }
    }

    pub fn start_lock(
        &mut self,
        shard: &mut Services,
        rows: Vec<RowKey>,
        mode: LockMode,
        policy: WaitPolicy,
    ) {
        let outwaits_ended = policy == WaitPolicy::Probe;
        let (interest, incumbent_at) = match policy {
            WaitPolicy::UnlessWrittenAfter(snapshot) => (Interest::WhileUnchanged, Some(snapshot)),
            _ => (Interest::Lasting, None),
        };
        let (premise, policy) = match policy {
            WaitPolicy::UnlessWrittenAfter(_) => (Premise::Fetch, WaitPolicy::Wait),
            WaitPolicy::UnlessTaken => (Premise::FetchUnlessTaken, WaitPolicy::Wait),
            WaitPolicy::Peek | WaitPolicy::Probe => (Premise::Peek, WaitPolicy::Skip),

            _ => (Premise::Fetch, policy),
        };
        let writer = self.role.writer();
        self.role.note_lock(&rows, mode);
        let items = rows.into_iter().map(|row| {
            let mut item = Item::new(row, mode, premise.clone(), false);

            (item.want.writer, item.want.outwaits_ended) = (writer, outwaits_ended);
            (item.want.interest, item.want.incumbent_at) = (interest, incumbent_at);
            item
        });
        self.acquire(shard, Purpose::Lock, items.collect(), policy);
    }

    pub fn start_reserve(
        &mut self,
        shard: &mut Services,
        row: RowKey,
        increment: Increment,
        is_exclusive: bool,
    ) {
        let allows = Premise::Allows { increment: increment.into(), is_exclusive };
        let item = Item::new(row, LockMode::NoKeyUpdate, allows, false);
        self.acquire(shard, Purpose::Reserve, vec![item], WaitPolicy::Wait);
    }

    pub fn start_acquire(&mut self, shard: &mut Services, locks: Vec<KeyLock>, policy: WaitPolicy) {
        let item = |(row, mode, mut premise): KeyLock| {
            let mut turn = Turn::Ordinary;
            match &mut premise {
                Premise::Lazy { increment, may_have_turn } => {
                    turn = self.turn_of_increment(shard, &row, *may_have_turn);
                    premise = Premise::Allows { increment: increment.clone(), is_exclusive: true };
                }
                Premise::Late => premise = Premise::AbsentSince(self.began),
                _ => {}
            }
            let is_ranked = self.ranking.covers(&premise) && !self.is_rank_heard;
            let mut item = Item::new(row, mode, premise, false).in_turn(turn, is_ranked);
            (item.want.could_rank, item.want.may_mix) = (self.proviso.could_rank, is_ranked);
            item
        };
        let items = locks.into_iter().map(item).collect();
        self.acquire(shard, Purpose::Lock, items, policy);
    }

    pub fn acquire(
        &mut self,
        shard: &mut Services,
        purpose: Purpose,
        items: Vec<Item>,
        policy: WaitPolicy,
    ) {
        // A stronger lock on a row would wait for its own followers there.
        let strengthens =
            |row: &RowKey| items.iter().any(|it| it.row == *row && it.want.mode.writes());
        self.chains.withdraw(shard, &mut self.tickets, strengthens);
        self.handover.review_nominations(&self.tickets, &self.held, &items);
        shard.fresh_rows.send_if(&mut shard.cache, |fresh| {
            items.len() >= LEAST_BULK_LOCKS || items.iter().any(|it| it.row == fresh.key)
        });
        self.next_wave(shard, Acquisition::new(purpose, items, policy));
    }

    /// For a new era, in which nothing that the request was granted or has asked for stands.
    pub fn suspend_locking(&mut self, shard: &mut Services, mut undone: Acquisition) {
        // The answer that would have told is lost.
        self.cost.queued_locks += u64::from(undone.waiting_since.is_some());
        for index in 0..undone.items.len() {
            let item = &undone.items[index];
            // It has lost its place in the queue, and perhaps the answer that turned it away.
            if matches!(item.state, State::Asked { waits: true }) && item.want.lacks_snapshot() {
                undone.keep_to_incumbent(index, Timestamp::ZERO);
                undone.items[index].behind = None;
            }
        }
        let Acquisition { purpose, items, policy, stop, began, .. } = undone;
        let stop = stop.or(self.chains.is_doomed().then_some(Err(EngineError::Cascade)));
        let acquisition = Acquisition { stop, began, ..Acquisition::new(purpose, items, policy) };
        match acquisition.is_stopping() {
            true => self.abandon_locks(shard, acquisition),
            false => self.work = Work::Suspended(acquisition),
        }
    }

    pub fn resume_locking(&mut self, shard: &mut Services, acquisition: Acquisition) {
        match shard.standing.is_open() {
            true => {
                self.watch = Watch::start(shard.now);
                self.next_wave(shard, acquisition);
            }
            false => self.work = Work::Suspended(acquisition),
        }
    }

    pub fn handle_many_granted(
        &mut self,
        shard: &mut Services,
        first: Ticket,
        location: Location,
        rows: Vec<Option<LockedRow>>,
    ) {
        for (index, row) in rows.into_iter().enumerate().filter(|(_, row)| row.is_some()) {
            if matches!(self.work, Work::Acquiring(_)) {
                self.handle_lock_answer(
                    shard,
                    ticket_at(first, index),
                    location,
                    Outcome::Granted(row),
                    None,
                );
            }
        }
    }

    pub fn handle_lock_answer(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        location: Location,
        outcome: Outcome,
        floor: Option<Timestamp>,
    ) {
        let Work::Acquiring(acquisition) = &self.work else { unreachable!() };
        let Some(index) = index_of(acquisition.first, ticket) else { return };
        // A nominee may hear from both its patron and the owner.
        if !matches!(acquisition.items[index].state, State::Asked { .. } | State::GivingBack) {
            return;
        }
        let Item { is_mark, want: Want { is_brief, .. }, .. } = acquisition.items[index];
        if !is_mark {
            self.early_stamp.raise_floor(floor.filter(|_| is_brief));
        }
        let is_plain =
            matches!(outcome, Outcome::Granted(_) | Outcome::Shared { is_mixed: false, .. });
        self.early_draw.raise_floor(shard, floor.filter(|_| is_plain));
        let Work::Acquiring(acquisition) = &mut self.work else { unreachable!() };
        self.cost.contended_locks +=
            u64::from(matches!(outcome, Outcome::Chained { .. } | Outcome::Entered(_)));
        let item = &mut acquisition.items[index];
        if matches!(item.state, State::Asked { waits: true })
            && !matches!(outcome, Outcome::TooLate(_))
        {
            item.behind = None;
        }
        item.is_disproved = match (&outcome, &item.want.premise) {
            (Outcome::Granted(Some(it)), Premise::FetchUnlessTaken) => it.row.is_some(),
            (Outcome::Granted(Some(it)), _) => it.row.is_none(),
            (Outcome::Released, _) => item.is_disproved,
            (outcome, _) => matches!(outcome, Outcome::Refused),
        };
        (item.booked, item.is_mixed) =
            (None, matches!(outcome, Outcome::Shared { is_mixed: true, .. }));
        let Item { row, want, .. } = &acquisition.items[index];
        let forecast = match &want.premise {
            Premise::Successor { forecast, .. } => forecast.as_deref(),
            _ => None,
        };
        // One that makes no forecast is most likely open to its client, which may hear nothing until then.
        let will_wait_for_predecessor =
            forecast.is_none() && matches!(outcome, Outcome::Chained { predecessor: Some(_), .. });
        acquisition.items[index].state = match outcome {
            Outcome::Granted(fetched) => {
                if fetched.is_some() && want.mode.writes() {
                    shard.crowds.note(row, 0);
                }
                if forecast.is_some() {
                    self.chains.lead(row, ticket, location, shard.now);
                }
                State::Granted { grant: ticket, location, fetched }
            }
            Outcome::Chained { row: found, predecessor, is_forecast, crowd } => {
                shard.crowds.note(row, crowd);
                let offered = forecast.zip(found.row.as_ref()).and_then(|(it, row)| it.apply(row));
                // The next writer waits only for one that has made no forecast.
                if offered.is_none() {
                    shard.hurry();
                }
                let link = Link { predecessor, took_forecast: is_forecast, offered };
                self.chains.follow(row, ticket, location, link, shard.now);
                shard.metrics.followed_rows += u64::from(predecessor.is_some());
                State::Granted { grant: ticket, location, fetched: Some(found) }
            }
            Outcome::Entered(unstamped) => {
                shard.hurry();
                self.handover.enter(shard, self.id.number, (row.clone(), location), unstamped);
                State::Granted { grant: ticket, location, fetched: None }
            }
            Outcome::Shared { crowd, .. } => {
                shard.crowds.note(row, crowd);
                State::Granted { grant: ticket, location, fetched: None }
            }
            Outcome::Booked { place, changed, is_among_drawers } => {
                let since = acquisition.began.expect("it has asked").max(changed);
                acquisition.items[index].booked = Some((place, since, is_among_drawers));
                State::Granted { grant: ticket, location, fetched: None }
            }
            Outcome::RefusedInPlace => {
                let want = &mut acquisition.items[index].want;
                *want = Want::new(want.mode, Premise::Any);
                acquisition.purpose = Purpose::Disappointed;
                self.early_stamp.give_up();
                State::Granted { grant: ticket, location, fetched: None }
            }
            Outcome::Busy => State::Busy,
            Outcome::Occupied(changed) => {
                acquisition.note_incumbent(index, changed);
                State::Busy
            }
            Outcome::TurnedAway(since) | Outcome::TooLate(since) => {
                acquisition.note_incumbent(index, since);
                acquisition.items[index].is_turned_away = true;
                acquisition.refuse();
                State::Unasked
            }
            Outcome::JoinChain => {
                shard.chained_rows.add(row, shard.now + shard.patience.trips(ChainedRows::TRIPS));
                acquisition.stop.get_or_insert(Ok(Reply::Unranked));
                State::Unasked
            }
            Outcome::AmongDrawers => {
                self.held.note_among_drawers(row);
                acquisition.stop.get_or_insert(Ok(Reply::Unranked));
                State::Unasked
            }
            Outcome::Released => State::Unasked,
            Outcome::Refused | Outcome::Large(_) => {
                acquisition.stop.get_or_insert(Ok(Reply::Refused));
                State::Unasked
            }
            other => {
                acquisition.stop.get_or_insert(Err(error_of(&other)));
                State::Unasked
            }
        };
        acquisition.outstanding -= 1;
        let is_last = acquisition.outstanding == 0;
        if will_wait_for_predecessor {
            self.chains.watch_predecessors(shard, self.id.number);
        }
        if is_last {
            let Work::Acquiring(acquisition) = std::mem::take(&mut self.work) else {
                unreachable!()
            };
            self.next_wave(shard, acquisition);
        }
        if !self.early_probes.is_empty() && (is_last || !self.is_guessing()) {
            for probe in std::mem::take(&mut self.early_probes) {
                self.handle_probe_of_end(shard, probe);
            }
        }
    }

    /// Whether it could go on with an ordinary lock in place of an increment, or run again with it.
    fn may_keep_place(&self) -> bool {
        !self.held.has_booked()
            && !self.held.has_deferred()
            && !self.handover.is_under_way()
            && !self.chains.is_involved()
            && !self.ranking.is_active()
            && !self.phase.is_due()
            && self.phase.redeemed().is_none()
            && self.role.writer().is_none()
    }

    fn is_guessing(&self) -> bool {
        matches!(&self.work, Work::Acquiring(it) if it.is_guessing())
    }

    /// For a client that is about to hear that a row is busy. A lock that is only a guess must not show.
    pub fn handle_probe_of_end(&mut self, shard: &mut Services, probe: Probe) {
        if self.is_guessing() {
            mark!(probe_meets_a_guessed_lock);
            self.early_probes.push(probe);
        } else if !self.has_let_go() {
            // Otherwise its releases are on their way, and an answer could overtake them.
            self.handle_probe(shard, probe);
        }
    }

    fn next_wave(&mut self, shard: &mut Services, mut acquisition: Acquisition) {
        acquisition.review_waivers(shard);
        // A commit that has a predecessor will wait for that one with all its claims.
        let succeeds = acquisition.is_for_commit() && self.handover.predecessor().is_some();
        if succeeds {
            mark!(sharer_has_a_predecessor);
            self.early_stamp.give_up();
            acquisition.items.iter_mut().for_each(|item| item.want.is_brief = false);
        }
        // A gap is never waited for, and only a brief lock may be one.
        let is_ordinary = acquisition.withdrawals.is_none() || succeeds;
        acquisition.break_up_gaps(|item| is_ordinary || matches!(item.state, State::Busy));
        let Acquisition { items, done, policy, .. } = &mut acquisition;
        *done += items[*done..].iter().take_while(|item| item.grant().is_some()).count();
        let (done, count) = (*done, items.len());
        // To lead on a later row meanwhile would put two chains in different orders, and to give it back would end one.
        let will_follow = |it: &Item| {
            matches!((&it.state, &it.want.premise), (State::Unasked, Premise::Successor { .. }))
                && shard.crowds.has(&it.row)
        };
        let is_in_order = *policy == WaitPolicy::Wait && done + 1 < count;
        let crowded = items[done..].iter().position(will_follow).filter(|_| is_in_order);
        if crowded == Some(0) {
            mark!(crowded_row_is_awaited_at_once);
            items[done].state = State::Busy;
        }
        let busy = items[done..].iter().position(|item| matches!(item.state, State::Busy));
        if done < count && acquisition.has_absent_row()
            || busy.is_some() && acquisition.has_taken_key()
        {
            acquisition.refuse();
        }
        if let Purpose::Commit(Commit { schema: Some(premise), two_phase, .. }) =
            &acquisition.purpose
            && done == count
            && !shard.table_locks.schema_holds(premise)
        {
            let is_insert = |it: &Item| it.is_insert() || matches!(it.want.premise, Premise::Any);
            // Its next run would make locks of its reservations, and wait for those who share the rows and wait for it.
            let shares_rows =
                self.handover.is_under_way() || self.held.has_deferred() || self.held.has_booked();
            if acquisition.stop.is_none()
                && !(self.held.is_empty() && acquisition.items.iter().all(is_insert))
                && (premise.has_place
                    || acquisition.queued_since.is_some_and(|it| shard.now - it >= LONG_WAIT))
                && !shares_rows
                && two_phase.is_none()
            {
                return self.keep_place(shard, acquisition);
            }
            acquisition.refuse();
        }
        match (busy, acquisition.policy) {
            _ if acquisition.stop.is_some() => return self.abandon_locks(shard, acquisition),
            (Some(_), WaitPolicy::Fail) => {
                acquisition.stop = Some(Err(EngineError::WouldWait));
                return self.abandon_locks(shard, acquisition);
            }
            (Some(_), WaitPolicy::Skip) => return self.finish_acquiring(shard, acquisition),
            _ if done == count => {
                return self.finish_acquiring(shard, acquisition);
            }
            _ => {}
        }

        if busy.is_some() && !self.is_rank_heard {
            self.ranking.step_aside(shard);
        }
        self.cost.round_trips += u64::from(acquisition.first != Ticket::NONE);
        (acquisition.first, acquisition.waiting_since) = (self.tickets.take(count), None);
        match (busy.map(|offset| done + offset), acquisition.withdrawals) {
            (None, _) => {
                let end = count.min(done + acquisition.wave_size.min(crowded.unwrap_or(count)));
                acquisition.wave_size = count.min(2 * acquisition.wave_size);
                let is_alone = end == done + 1 && (count == 1 || acquisition.withdrawals.is_none());
                let waits = is_alone
                    && acquisition.policy == WaitPolicy::Wait
                    && (acquisition.has_closed_bookings || self.held.bookings().next().is_none())
                    && (self.is_rank_heard || !self.ranking.may_be_awaited());
                if end - done >= shard.config.least_rows_per_gap
                    && matches!(acquisition.purpose, Purpose::Lock)
                {
                    acquisition.ask_by_leaves(shard, self, done..end);
                }
                (done..end).for_each(|index| acquisition.ask(shard, self, index, waits));
            }
            (Some(busy), None) => {
                acquisition.prepare_to_wait(busy);
                if !std::mem::replace(&mut acquisition.has_closed_bookings, true) {
                    self.open_bookings(shard, false);
                }
                self.give_back(shard, &mut acquisition, busy);
                acquisition.wave_size = WAVE_AFTER_WAIT;
                acquisition.ask(shard, self, busy, true);
            }
            (Some(busy), Some(withdrawals)) => {
                shard.metrics.withdrawals += 1;
                acquisition.prepare_to_wait(busy);
                self.give_back(shard, &mut acquisition, 0);
                acquisition.done = 0;
                let is_late = acquisition
                    .queued_since
                    .is_some_and(|it| shard.now - it >= LONGEST_WITHDRAWING);
                acquisition.withdrawals =
                    Some(withdrawals + 1).filter(|&it| it <= MAX_WITHDRAWALS && !is_late);
                if acquisition.withdrawals.is_some() {
                    acquisition.ask(shard, self, busy, true);
                } else {
                    acquisition.items.iter_mut().for_each(|item| item.want.is_brief = false);
                }
            }
        }
        if acquisition.outstanding == 0 {
            return self.next_wave(shard, acquisition);
        }
        self.work = Work::Acquiring(acquisition);
    }

    /// A claim is brief, so it can't be held while its transaction runs again. A lock beside it passes the queue.
    fn keep_place(&mut self, shard: &mut Services, mut claimed: Acquisition) {
        self.early_stamp.give_up();
        self.chains.withdraw_all(shard, &mut self.tickets);
        let rows = claimed.items.iter().take_while(|item| item.gap.is_none());
        let lock = |it: &Item| Item::new(it.row.clone(), it.want.mode, Premise::Any, false);
        let locks: Vec<_> = rows.map(lock).collect();
        claimed.purpose = Purpose::Keep { claims: claimed.items.len() };
        claimed.items.extend(locks);
        (claimed.policy, claimed.withdrawals) = (WaitPolicy::Skip, None);
        claimed.wave_size = claimed.items.len();
        self.next_wave(shard, claimed);
    }

    /// Gives back the locks from `start` on, as part of the wave: asking for one again must not
    /// overtake its release.
    fn give_back(&mut self, shard: &mut Services, acquisition: &mut Acquisition, start: usize) {
        let id = self.id;
        for (index, item) in acquisition.items.iter_mut().enumerate().skip(start) {
            let Some((grant, location)) = item.grant().filter(|_| !item.is_waived()) else {
                item.state = State::Unasked;
                continue;
            };
            self.chains.give_back(grant);
            item.state = State::GivingBack;
            acquisition.outstanding += 1;
            let release = Action::Release { key: item.row.key.clone(), locks: Locks::One(grant) };
            let ticket = ticket_at(acquisition.first, index);
            shard.cache.submit(id, ticket, item.row.tree, Some(location), release);
        }
    }

    pub fn stop_acquiring(
        &mut self,
        shard: &mut Services,
        mut acquisition: Acquisition,
        error: EngineError,
    ) {
        acquisition.stop.get_or_insert(Err(error));
        acquisition.cancel_waits(shard, self.id);
        self.work = Work::Acquiring(acquisition);
    }

    /// For a commit that has got all its claims.
    pub fn abandon_claims(
        &mut self,
        shard: &mut Services,
        commit: Commit,
        claims: Vec<Item>,
        error: EngineError,
    ) {
        // A new acquisition would forget that they are granted.
        let empty = Acquisition::new(Purpose::Commit(commit), Vec::new(), WaitPolicy::Wait);
        let acquisition = Acquisition { items: claims, stop: Some(Err(error)), ..empty };
        self.watch.note_stop(shard.now, error);
        self.abandon_locks(shard, acquisition);
    }

    /// Gives back all that the request took, and then replies.
    fn abandon_locks(&mut self, shard: &mut Services, mut acquisition: Acquisition) {
        acquisition.first = self.tickets.take(acquisition.items.len());
        acquisition.done = 0;
        self.give_back(shard, &mut acquisition, 0);
        if acquisition.outstanding > 0 {
            self.work = Work::Acquiring(acquisition);
            return;
        }
        self.drop_acquisition(shard, &acquisition);
        if acquisition.has_closed_bookings {
            self.open_bookings(shard, true);
        }
        let is_few = acquisition.items.len() <= MOST_ITEMS_TO_NAME_REFUSALS;
        let disproved = acquisition.items.iter().filter(|it| it.is_disproved && is_few);
        self.refused_rows = disproved.map(|it| it.row.clone()).collect();
        let reply = match acquisition.stop.take().expect("it was told to stop") {
            Ok(Reply::Refused) if acquisition.items.iter().any(|item| item.is_turned_away) => {
                let awaited = acquisition.awaited();
                self.snapshots.keep_marks_after(awaited.iter().map(|it| it.since));
                Ok(Reply::TurnedAway(awaited))
            }
            reply => reply,
        };
        self.reply(shard, reply);
    }

    /// For one that has failed, and holds none of its locks.
    pub fn drop_acquisition(&mut self, shard: &mut Services, failed: &Acquisition) {
        match &failed.purpose {
            Purpose::Commit(commit) => self.turn_down(shard, commit),
            _ if self.is_rank_heard => self.forget_draw_in_turn(shard),
            _ => self.ranking.end(shard),
        }
    }

    fn finish_acquiring(&mut self, shard: &mut Services, mut acquisition: Acquisition) {
        if let Purpose::Keep { claims } = acquisition.purpose {
            // To keep a later lock without an earlier one could make a deadlock.
            let kept = acquisition.items.drain(claims..acquisition.done.max(claims)).collect();
            acquisition.give_back_grants(shard, self.id);
            acquisition.items = kept;
        }
        if acquisition.has_closed_bookings {
            let taken = acquisition.items.iter().filter(|it| it.want.turn.is_taken());
            taken.for_each(|it| self.held.forget_booking(&it.row));
            self.open_bookings(shard, true);
        }
        let Acquisition { purpose, items, .. } = acquisition;
        if let Purpose::Commit(commit) = purpose {
            return self.handle_claimed(shard, commit, items);
        }
        let first_grant = items.first().and_then(Item::grant);
        let mut bookings = Vec::new();
        let keep = |item: Item| match item.state {
            State::Granted { location, .. }
                if let Some((place, since, is_among_drawers)) = item.booked =>
            {
                let Premise::Allows { increment, .. } = item.want.premise else { unreachable!() };
                self.held.book(
                    item.row.clone(),
                    increment.clone(),
                    (place, is_among_drawers),
                    location,
                );
                self.snapshots.keep_marks_after([since]);
                bookings.push(Booking { row: item.row, increment, since, is_among_drawers });
                None
            }
            State::Granted { .. } if matches!(item.want.turn, Turn::Draw { .. }) => {
                self.held.note_drawing(&item.row);
                None
            }
            State::Granted { location, fetched, .. } => {
                if !matches!(item.want.premise, Premise::Peek) {
                    self.handover.note_grant(&item.want.premise);
                    self.held.add(item.row, item.want.mode, item.want.premise, location);
                }
                fetched
            }
            _ => None,
        };
        let rows = items.into_iter().map(keep).collect();
        self.handover.ask_about_sharers(shard, &mut self.tickets);
        match purpose {
            Purpose::Close { table_lock, wait } => {
                let (grant, _) = first_grant.expect("it has locked the key");
                self.close_table_lock(shard, table_lock, grant, wait)
            }
            Purpose::Keep { .. } => self.reply(shard, Err(EngineError::DefinitionsChanged)),
            Purpose::Disappointed => self.reply(shard, Ok(Reply::RefusedInPlace)),
            Purpose::Reserve => self.reply(shard, Ok(Reply::Reserved)),
            _ if !bookings.is_empty() => self.reply(shard, Ok(Reply::Booked(rows, bookings))),
            _ => self.reply(shard, Ok(Reply::Locked(rows))),
        }
    }
}
