//! Running an operation on its page.

use std::borrow::Cow;

use tidepool_base::{
    Change, KeyRange, PageId, Row, RowBatch, Timestamp, TransactionId, mark, planted,
};
use tidepool_btree::{Leaf, Page};
use tidepool_protocol::intent::WriterId;
use tidepool_protocol::{LockMode, Premise};

use crate::contents::Contents;
use crate::hollow::Remnant;
use crate::intents::{WriterState, intend};
use crate::leafwise::{finish_installing, install_many, lock_many, split_off_beyond};
use crate::locks::{LockTable, misses_row};
use crate::message::{Action, Locks, Message, OfferId, Operation, Outcome, Ticket, Want};
use crate::outbox::Caller;
use crate::page_cache::PageCache;
use crate::placement::Advice;
use crate::pool::Owned;
use crate::programs::Programs;
use crate::row_locks::{RowLocks, committed};
use crate::sample::continue_sample;
use crate::sharers::Revoked;
use crate::site::Site;
use crate::split::fills_many_leaves;
use crate::survey::survey;

/// The most that one operation reads from a page that has stretched.
const MAX_SCAN_BYTES: usize = 256 << 10;
/// A reader doesn't know how much it asks for. So many reads at once get no row beyond this size, or
/// their answers could take any amount of memory here.
const LARGE_ROW_BYTES: usize = 32 << 10;
/// Installs wait for the split of a page that has grown to this many times its size. Many bulk
/// loads at once would otherwise make a page so big that splitting it costs the node its lease.
const MAX_STRETCH: usize = 128;
/// Up to here, those go ahead that a reader is waiting for. A split of that size takes hundreds of writes.
const MAX_STRETCH_FOR_READERS: usize = 8 * MAX_STRETCH;

impl PageCache {
    /// Runs an operation on the owned page at `index`, whose fences cover it.
    pub(crate) fn execute(&mut self, index: usize, mut operation: Operation) {
        let owned = &mut self.pool.owned[index];
        if let Action::Drain { .. } = operation.action {
            return self.site.answer_walk(&operation, owned.contents.page.range.clone());
        }
        owned.remnant = owned.remnant.max(match self.site.waivers.covers_install(&operation) {
            true => Remnant::Outline,
            false => Remnant::for_operation(&operation),
        });
        if owned.hollow.is_some()
            && !owned.runs_hollow(&self.site.config, operation.page, &operation.action)
        {
            operation.waited_for_store = true;
            owned.deferred.push(operation);
            self.pool.want_rows(index);
            return;
        }
        if owned.contents.page.has_intents() {
            let Some(admitted) = self.admit_past_intents(index, operation) else { return };
            operation = admitted;
        }
        if let Action::Cut { range } = &operation.action {
            let page = &self.pool.owned[index].contents.page;
            let spans = crate::cut::spans_of(page, operation.page.tree, range, &self.site.homes);
            return self.site.outbox.answer(operation.caller(), Outcome::Cut(spans));
        }
        if let Action::Sample { .. } = operation.action {
            let onward = continue_sample(
                &mut self.site.outbox,
                &self.pool.owned[index].contents.page,
                operation,
            );
            return self.dispatch_all(onward);
        }
        let id = operation.page;
        let owned = &mut self.pool.owned[index];
        if !owned.sharers.is_empty()
            && let Some(revoked) = rights_in_the_way(&operation.action, &mut owned.contents)
            && owned.sharers.hold(revoked)
        {
            owned.deferred.push(operation);
            return self.pool.revoke(&mut self.site, index, revoked);
        }
        if needs_own_page(owned, &operation, &self.site) {
            mark!(gap_waits_for_its_own_page);
            owned.deferred.push(operation);
            return self.pool.want_split(index);
        }
        if operation.action.installs() && must_not_grow(owned, operation.transaction, &self.site)
            || is_behind_an_install(owned, &operation)
        {
            return owned.deferred.push(operation);
        }
        let advice =
            self.moves.advise(&self.site, &mut self.pool, &self.splits.tails, index, &operation);
        let moves_page = matches!(advice, Advice::MoveTo(_));
        let transaction = operation.transaction;
        let Owned {
            contents: Contents { page, locks, traces, stored, .. }, writing, deferred, ..
        } = &mut *self.pool.owned[index];
        let floor = self.site.floors.note(&operation.action, traces);
        let caller = Caller { moves_page, floor, ..operation.caller() };
        let outbox = &mut self.site.outbox;
        let (mut admitted, mut unblocked) = (None, Vec::new());
        let (mut changed_at, mut has_waiter) = (None, false);

        match operation.action {
            Action::ReadNewest { ref key } if !locks.has_writer(key) => admitted = Some(operation),
            Action::Glimpse { .. } => admitted = Some(operation),
            // By the time that these are done, there will be others.
            Action::ReadNewest { ref key } if locks.has_several_writers(key) => {
                outbox.answer(caller, Outcome::NeedsSnapshot);
            }
            Action::Inquire { .. }
            | Action::ReadNewest { .. }
            | Action::Read { .. }
            | Action::Scan { .. }
            | Action::Validate { .. } => {
                admitted = locks.admit_read(operation, outbox);
                if admitted.is_none() {
                    let is_awaited = |it: &mut Operation| {
                        (it.action.installs() || asks_after_installs(&it.action))
                            && locks.keeps_a_reader_waiting(it.transaction)
                    };
                    deferred.extract_if(.., is_awaited).for_each(|it| outbox.requeue(it));
                }
            }
            Action::Lock { ref key, ref want, .. }
                if want.incumbent_at.is_some() && want.is_outdated_by(leaf(page).newest(key).1) =>
            {
                outbox.answer(caller, Outcome::Refused);
            }
            Action::Lock { ref key, want: Want { incumbent_at: Some(since), .. }, .. }
                if locks.may_have_left(key, since, page) =>
            {
                outbox.answer(caller, Outcome::TooLate(since));
            }
            Action::Lock { ref key, ref want, .. }
                if let Some(bytes) = want.excess(key, leaf(page)) =>
            {
                outbox.answer(caller, Outcome::Large(bytes));
            }
            Action::Lock { want: Want { outwaits_ended: true, .. }, .. } => {
                admitted = locks.admit_probe(operation, outbox);
            }
            Action::Lock { ref key, ref want, .. }
                if reads_beside_writers(key, want, page, locks) =>
            {
                admitted = locks.admit_read(operation, outbox);
            }
            Action::Lock {
                key,
                want: Want { premise: Premise::Vacant { last, since }, .. },
                ..
            } => {
                let gap = KeyRange { start: key, end: Some(last.successor()) };
                let outcome = match writing.as_ref().and_then(|writing| writing.split.as_ref()) {
                    Some(split) if split.cuts(&gap) => Outcome::Busy,
                    _ if leaf(page).changed_between(&gap, since, Timestamp::MAX) => Outcome::Busy,
                    _ => locks.lock_gap(caller, gap, page),
                };
                outbox.answer(caller, outcome);
            }
            Action::Lock { ref key, ref want, wait }
                if locks.sends_to_chain(key, want, self.site.floors.round()) && !wait =>
            {
                outbox.answer(caller, Outcome::JoinChain);
            }
            Action::Lock { ref key, ref want, wait } => {
                // If it must ask again after an eviction, it dates its row by the newest timestamp that it knows.
                if wait
                    && want.lacks_snapshot()
                    && !locks.is_free(key)
                    && locks.may_have_left(key, self.site.floors.well_known(), page)
                {
                    outbox.answer(caller, Outcome::Dated(leaf(page).newest(key).1));
                }
                let admitted = locks.admit_follower(operation);
                if admitted
                    .is_none_or(|it| self.writers.lock(locks, it, caller, leaf(page), outbox))
                {
                    has_waiter = true;
                }
            }
            Action::LockFirst { .. } => admitted = locks.admit_taker(operation, page, outbox),
            Action::Cancel { key, waiting } => {
                locks.cancel(&key, (transaction, waiting), leaf(page), outbox);
            }
            Action::Reorder { key, waiting, blocker } => {
                let reorder = |row: &mut RowLocks| _ = row.reorder((transaction, waiting), blocker);
                locks.change_bookings(&key, leaf(page), outbox, reorder);
            }
            Action::RankBooking { key, rank } => {
                let note = |row: &mut RowLocks| row.bookings.note_rank(transaction, rank);
                locks.change_bookings(&key, leaf(page), outbox, note);
            }
            Action::OpenBooking { key, is_open } => {
                locks.change_bookings(&key, leaf(page), outbox, |row| {
                    _ = row.bookings.set_open(transaction, is_open)
                });
            }
            Action::Advance { key, state, answered } => {
                locks.advance(&key, (transaction, state), answered, leaf(page), outbox)
            }
            Action::Offer { key, version, draft } => {
                locks.offer(&key, OfferId { transaction, version }, draft, leaf(page), outbox);
            }
            Action::Release { key, locks: released } => {
                unblocked = locks.release(key, (transaction, released), leaf(page), outbox);
                outbox.answer(caller, Outcome::Released);
            }
            Action::Install { key, timestamp, change, .. } => {
                let rows = page.leaf_mut().expect("rows are on leaves");
                locks.note_install(&key, (transaction, timestamp), &change, rows, outbox);
                crate::repeats::note_install(id.tree, rows, &key, timestamp);
                // Even if the page has the change: a dead owner may have left a higher version
                // without it on one store, and that must be outranked before the log is trimmed.
                let is_new = rows.install(&key, timestamp, change);
                let may_have_ghost = !stored.outranks_ghosts && !planted!(replay_leaves_page_clean);
                changed_at = (is_new || may_have_ghost).then_some(Some(timestamp));
                unblocked = locks.release(key, (transaction, Locks::All), rows, outbox);
                outbox.answer(caller, Outcome::Installed);
            }
            Action::Fill { key, timestamp, rows } => {
                let fences = page.range.clone();
                let leaf = page.leaf_mut().expect("rows are on leaves");
                let is_whole = rows.iter().all(|(key, _)| fences.ends_after(key));
                assert!(is_whole, "page {id} was cut inside a gap");
                // Loose versions take several times the memory. But only they can go into a delta,
                // which is how the pieces of a split that is under way will get them.
                let is_splitting = writing.as_ref().is_some_and(|writing| writing.split.is_some());
                let is_large = rows.size_bytes() > self.site.config.page_bytes / 2;
                if is_large && !is_splitting && self.pool.checkpoints.horizon.is_some() {
                    leaf.fill(&rows, timestamp);
                    stored.takes_deltas = false;
                } else {
                    for (key, row) in rows.iter() {
                        leaf.install(&key.into(), timestamp, Change::Put(row.into()));
                    }
                }
                changed_at = Some(Some(timestamp));
                unblocked = locks.release(key, (transaction, Locks::All), leaf, outbox);
                outbox.answer(caller, Outcome::Installed);
            }
            Action::Intend { mut intents, timestamp, principal, leader, has_strayed } => {
                let rest = split_off_beyond(&mut intents, &page.range);
                let rows = page.leaf_mut().expect("rows are on leaves");
                unblocked = intend(
                    intents,
                    timestamp,
                    (transaction, principal, leader),
                    rows,
                    locks,
                    outbox,
                );
                has_waiter = self.pool.contended.contains(&id);
                changed_at = Some(Some(timestamp));
                mark!(intents_go_on_to_next_page, !rest.is_empty());
                let rest = (!rest.is_empty()).then_some(Action::Intend {
                    intents: rest,
                    timestamp,
                    principal,
                    leader,
                    has_strayed: true,
                });
                finish_installing(rest, has_strayed, caller, outbox);
            }
            Action::InstallMany { mut changes, timestamp, has_strayed } => {
                let rest = split_off_beyond(&mut changes, &page.range);
                unblocked = install_many((changes, timestamp), caller, page, locks, outbox);
                changed_at = Some(Some(timestamp));
                let rest = (!rest.is_empty()).then_some(Action::InstallMany {
                    changes: rest,
                    timestamp,
                    has_strayed: true,
                });
                finish_installing(rest, has_strayed, caller, outbox);
            }
            Action::Withdraw { key, writer, steps } => {
                let rows = page.leaf_mut().expect("rows are on leaves");
                changed_at = rows.withdraw(&key, writer, &steps).then_some(None);
                if rows.intents().at(&key).iter().all(|it| it.writer != writer) {
                    locks.release_stand_in(&key, writer, rows, outbox);
                }
                outbox.answer(caller, Outcome::Released);
            }
            Action::LockMany { keys, want } => lock_many((keys, want), caller, page, locks, outbox),
            Action::Pledge { key, prepared, holds } => {
                locks.change_holders(prepared, &key, leaf(page), outbox, |row| {
                    row.pledge(transaction, (prepared, &holds), &key, leaf(page))
                });
                outbox.answer(caller, Outcome::Granted(None));
            }
            Action::Redeem { key, prepared } => {
                let grant = (transaction, caller.ticket);
                locks.change_holders(transaction, &key, leaf(page), outbox, |row| {
                    row.redeem(prepared, grant)
                });
                outbox.answer(caller, Outcome::Granted(None));
            }
            Action::Clear { sight } => unblocked = locks.clear(transaction, sight, outbox),
            Action::Sample { .. } | Action::Cut { .. } | Action::Drain { .. } => {
                unreachable!("it leaves no trace, and so has gone ahead")
            }
            Action::Survey { .. } => return survey(outbox, page, operation),
            Action::FetchRoute => {
                let copy = Some(Box::new(page.clone()));
                outbox.send(transaction.node, Message::Route { page: id, copy });
            }
            Action::AddLink { link, .. } => {
                let inner = page.inner_mut().expect("links are on inner pages");
                changed_at = inner.insert(&link).then_some(None);
            }
            // A piece may start at this link.
            Action::RemoveLink { .. }
                if writing.as_ref().is_some_and(|it| it.split.is_some())
                    && !planted!(link_removed_in_split) =>
            {
                return self.pool.owned[index].deferred.push(operation);
            }
            Action::RemoveLink { link } => {
                let inner = page.inner_mut().expect("links are on inner pages");
                changed_at = inner.remove(&link).then_some(None);
            }
            Action::Retire { .. } => {
                if self.router.routes.ahead.expects_rows(id.tree, &page.range.start) {
                    self.pool.owned[index].contents.usage.await_rows(self.site.now);
                }
                if let Some(link) =
                    self.pool.retire(&mut self.site, &mut self.loads, index, operation)
                {
                    self.steer(|router, site| router.remove_link(site, id.tree, link));
                }
                return;
            }
            Action::Detour(_) => return self.pool.inherit(&mut self.site, index, operation),
            Action::NameHeir { heir, is_absorbed_for_good } => {
                page.name_heir(heir, is_absorbed_for_good);
                self.pool.chores.heirless.remove(&id);
                changed_at = Some(None);
            }
        }

        if changed_at.flatten().is_some() {
            self.router.routes.ahead.note_rows(id.tree, &page.range.start, self.site.now);
        }
        traces.written_at = traces.written_at.max(changed_at.flatten().unwrap_or_default());

        for operation in unblocked.extract_if(.., |it| locks.must_ask_again(it, page)) {
            outbox.requeue(operation);
        }
        let mut takers = Vec::new();
        for operation in admitted.into_iter().chain(unblocked) {
            if !planted!(early_after_read) {
                self.site.floors.note_look(traces);
            }
            let caller = Caller { moves_page, ..operation.caller() };
            if matches!(&operation.action, Action::ReadNewest { key } if locks.is_in_flux(key)) {
                outbox.answer(caller, Outcome::NeedsSnapshot);
            } else if let Action::Inquire { key } = &operation.action {
                let holder = locks.holder_in(key, WriterId::AT_WORK);
                outbox.answer(
                    caller,
                    Outcome::Writer(WriterState::of(committed(key, leaf(page)), holder)),
                );
            } else if page.has_intents()
                && !operation.action.only_reads()
                && !self.writers.still_admit(leaf(page), &operation)
            {
                outbox.requeue(operation);
            } else if matches!(operation.action, Action::LockFirst { .. }) {
                takers.push(operation);
            } else if operation.action.only_reads() {
                outbox.answer(caller, read(page, &operation.action, &mut self.programs));
            } else if self.writers.lock(locks, operation, caller, leaf(page), outbox) {
                has_waiter = true;
            }
        }
        locks.resume_overtakers(outbox);
        if has_waiter {
            self.pool.contended.insert(id);
            if page.has_intents() {
                self.watch_writers(id);
            }
        }
        if let Some(timestamp) = changed_at {
            self.pool.note_change(&self.site, index, timestamp);
        }
        if !takers.is_empty() {
            return takers.into_iter().for_each(|operation| self.resume_taker(id, operation));
        }
        match advice {
            Advice::Stay => {}
            Advice::MoveTo(node) => {
                self.moves.start_move(&mut self.site, &mut self.pool, index, node)
            }
            Advice::CopyTo(node) => self.pool.grant_copy(&mut self.site, index, node),
            Advice::Split => self.pool.want_split(index),
        }
    }

    /// No lock that writes has been granted on the page since the copy was made, or it would have
    /// been revoked. So the copy has every commit that any snapshot can see.
    pub(crate) fn execute_on_copy(&mut self, page: &Page, operation: Operation) {
        let outcome = read(page, &operation.action, &mut self.programs);
        self.site.outbox.answer(operation.caller(), outcome);
    }

    /// For an [`Action::LockFirst`] that need wait for no more commits on its page.
    pub(crate) fn resume_taker(&mut self, id: PageId, operation: Operation) {
        match self.pool.owned.get_index_of(&id) {
            Some(index) => {
                if let Some((operation, right)) =
                    self.pool.lock_first(&mut self.site, index, operation)
                {
                    self.steer(|router, site| router.seek_head(site, operation, right));
                }
            }
            // One that was resumed before it has gone on, and set off the page's move.
            None => self.dispatch(operation),
        }
    }
}

/// The read rights that must end before an action runs.
fn rights_in_the_way(action: &Action, contents: &mut Contents) -> Option<Revoked> {
    let writes = match action {
        Action::Retire { .. } => return Some(Revoked::Copies),
        Action::LockFirst { range, mode, .. } => {
            contents.locks.first_free_row(range, *mode, &contents.page).is_some()
        }
        Action::Lock { want, .. } | Action::LockMany { want, .. } => {
            want.mode.writes() && !planted!(copies_not_revoked)
        }
        Action::Pledge { holds, .. } => holds.iter().any(|hold| hold.mode().writes()),
        other => other.installs(),
    };
    writes.then_some(Revoked::All)
}

/// A write in flight may yet take an image of the page: the last step of a split does, and so does a
/// delta that the stores refuse. That image must fit into a frame.
///
/// Full stores take no split, and a replay must end all the same.
fn must_not_grow(owned: &Owned, writer: TransactionId, site: &Site) -> bool {
    let (Contents { page, locks, .. }, config) = (&owned.contents, &site.config);
    let is_past = |stretch| page.size_bytes() > stretch * config.page_bytes;
    is_past(MAX_STRETCH)
        && owned.will_split()
        && !site.stores_are_full
        && (is_past(MAX_STRETCH_FOR_READERS) || !locks.keeps_a_reader_waiting(writer))
        || owned.writing.is_some() && page.memory_bytes() > config.max_page_bytes
}

/// Many loaders lock their gaps on one leaf. If they all filled them there, one shard would make all their pages.
fn needs_own_page(owned: &Owned, operation: &Operation, site: &Site) -> bool {
    let Contents { page, locks, .. } = &owned.contents;
    fills_many_leaves(&operation.action, &site.config)
        && locks.gap_starts().nth(1).is_some()
        && !site.stores_are_full
        && page.memory_bytes() <= site.config.max_page_bytes
        && !locks.keeps_a_reader_waiting(operation.transaction)
}

/// A release of no lock only asks whether its transaction's installs have been made.
fn asks_after_installs(action: &Action) -> bool {
    matches!(action, Action::Release { locks: Locks::One(Ticket::NONE), .. })
}

fn is_behind_an_install(owned: &Owned, operation: &Operation) -> bool {
    let is_own = |it: &Operation| it.transaction == operation.transaction && it.action.installs();
    asks_after_installs(&operation.action) && owned.deferred.iter().rev().any(is_own)
}

/// `KeyShare` doesn't wait for a writer's lock, and nor does an increment that misses its row. Yet
/// a writer that has been acknowledged may not have installed. So where the answer depends on the
/// row, they first wait as a read would.
fn reads_beside_writers(key: &[u8], want: &Want, page: &Page, locks: &LockTable) -> bool {
    match (want.mode, &want.premise) {
        (LockMode::KeyShare, _) if planted!(key_share_ignores_writers) => false,
        (LockMode::KeyShare, Premise::Fetch) => true,

        (LockMode::KeyShare, _) => leaf(page).newest(key).0.is_none(),
        _ => locks.has_writer(key) && misses_row(key, want, leaf(page)),
    }
}

fn leaf(page: &Page) -> &Leaf {
    page.leaf().expect("rows are on leaves")
}

fn read(page: &Page, action: &Action, programs: &mut Programs) -> Outcome {
    let is_held_back = |row: &[u8]| row.len() > LARGE_ROW_BYTES && action.is_batched();
    let row = |row: Option<Cow<'_, [u8]>>| match row {
        Some(row) if is_held_back(&row) => Outcome::Large(row.len()),
        row => Outcome::Row(row.map(|row| Row::from(row.into_owned()))),
    };
    let to_the_right = |range: &KeyRange| {
        let start = page.range.end.clone()?;
        Some(KeyRange { start, end: range.end.clone() }).filter(|rest| !rest.is_empty())
    };
    match action {
        Action::ReadNewest { key } | Action::Glimpse { key, .. } => row(leaf(page).newest(key).0),
        Action::Read { key, snapshot, is_guess: true, .. }
            if leaf(page).newest(key).1 > *snapshot && !planted!(guess_misses_newer_row) =>
        {
            Outcome::WrongGuess
        }
        Action::Scan { range, snapshot, is_guess: true, .. }
            if leaf(page).changed_between(range, *snapshot, Timestamp::MAX)
                && !planted!(guess_misses_newer_range) =>
        {
            Outcome::WrongGuess
        }
        Action::Read { key, snapshot, uncommitted: Some(shown), .. } => {
            leaf(page).read_uncommitted(key, *snapshot, shown).map_or(Outcome::SnapshotTooOld, row)
        }
        Action::Read { key, snapshot, .. } => {
            leaf(page).read(key, *snapshot).map_or(Outcome::SnapshotTooOld, row)
        }
        Action::Validate { range, after, through } => {
            match leaf(page).changed_between(range, *after, *through) && !planted!(no_validation) {
                true => Outcome::Changed {
                    first: leaf(page).first_change(range, *after, *through),
                    rest: to_the_right(range),
                },
                false => Outcome::Unchanged { rest: to_the_right(range) },
            }
        }
        // See [`tidepool_protocol::Scan::of_writes`].
        Action::Scan { range, snapshot, program: Some(program), .. } if program.is_empty() => {
            let rows = leaf(page).last_writes(range, *snapshot);
            Outcome::Rows { rows, rest: to_the_right(range) }
        }
        Action::Scan { range, snapshot, reverse, program, uncommitted, .. } => {
            let mut rest = match reverse {
                false => to_the_right(range),
                true => Some(KeyRange {
                    start: range.start.clone(),
                    end: Some(page.range.start.clone()),
                }),
            };
            let size = |rows: &[(&[u8], &[u8])]| {
                rows.iter().map(|it| it.0.len() + it.1.len()).sum::<usize>()
            };
            let mut answer = |visible: &[(&[u8], &[u8])], rest: Option<KeyRange>| {
                let mut rows = RowBatch::default();
                if let Some(program) = program {
                    programs.run(program, visible, &mut rows);
                } else {
                    // Most keys and rows take a byte each for their lengths.
                    rows.reserve(size(visible) + 3 * visible.len());
                    visible.iter().for_each(|(key, row)| rows.push(key, row));
                }
                Outcome::Rows { rows, rest: rest.filter(|rest| !rest.is_empty()) }
            };
            if uncommitted.is_none()
                && let Some(mut settled) = leaf(page).settled_rows(range, *snapshot)
                && size(&settled) <= MAX_SCAN_BYTES
                && !settled.iter().any(|(_, row)| is_held_back(row))
            {
                if *reverse {
                    settled.reverse();
                }
                return answer(&settled, rest);
            }
            let (mut visible, mut bytes) = (Vec::with_capacity(128), 0);
            let mut with_intents = uncommitted
                .as_ref()
                .map(|it| Box::new(leaf(page).scan_uncommitted(range, *snapshot, *reverse, it)));
            let mut plain = leaf(page).scan(range, *snapshot, *reverse);
            while let Some(found) =
                with_intents.as_mut().map_or_else(|| plain.next(), Iterator::next)
            {
                let Ok((key, row)) = found else { return Outcome::SnapshotTooOld };
                if bytes > MAX_SCAN_BYTES || is_held_back(&row) {
                    rest = Some(from_key(range, key, *reverse));
                    break;
                }
                bytes += key.len() + row.len();
                visible.push((key, row));
            }
            answer(&Vec::from_iter(visible.iter().map(|(key, row)| (*key, &**row))), rest)
        }
        other => unreachable!("{other:?} is not a read"),
    }
}

/// What remains of a scan that has yet to return `key`.
fn from_key(range: &KeyRange, key: &[u8], reverse: bool) -> KeyRange {
    let KeyRange { start, end } = KeyRange::only(key.into());
    match reverse {
        false => KeyRange { start, end: range.end.clone() },
        true => KeyRange { start: range.start.clone(), end },
    }
}
