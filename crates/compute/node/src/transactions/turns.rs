//! Taking the turns of lazy increments (`compute/cache/src/bookings.rs`).
//!
//! A turn is an ordinary lock or reservation that passes its row's bookings. The transaction's SQL side says when it is needed,
//! and in which form (`compute/txn/src/transaction/turns.rs`).
//!
//! A transaction with bookings tries any other lock before it waits, and closes them for that wait. Under locks it would have been the only
//! one past those rows, so the holder in its way may well be waiting for them. The search for deadlocks would take long to find that.

use std::time::Duration;

use tidepool_base::{Moment, Timestamp, TransactionId, TreeId, mark};
use tidepool_cache::{Action, Location, Ticket, Turn};
use tidepool_protocol::{Draw, KeyLock, RowKey, WaitPolicy};

use crate::services::Services;
use crate::transactions::Transaction;
use crate::transactions::acquire::{Item, Purpose};
use crate::transactions::ranking::{RankedDraw, Ranking, RowTag, is_shared, shared_rows};
use crate::transport::message::Message;

/// The trees whose rows have just been needed as a mutex from the start, and since when. Their writers went on to insert one key, and deadlocked.
#[derive(Default)]
pub struct MutexTrees(Vec<(TreeId, Moment)>);

impl MutexTrees {
    /// A few times as long as it takes to find such a deadlock.
    const MEMORY: Duration = Duration::from_secs(1);

    fn has(&mut self, tree: TreeId, now: Moment) -> bool {
        self.0.retain(|it| now - it.1 < Self::MEMORY);
        self.0.iter().any(|it| it.0 == tree)
    }
}

impl Transaction {
    pub fn turn_of_increment(
        &mut self,
        shard: &mut Services,
        row: &RowKey,
        is_first: bool,
    ) -> Turn {
        self.mutex_tree.get_or_insert(row.tree);
        match is_first && shard.mutex_trees.has(row.tree, shard.now) {
            true => Turn::Ordinary,
            false => Turn::Lazy { may_have_turn: is_first, is_holding: false },
        }
    }

    pub fn note_deadlock(&self, shard: &mut Services, waiting: Ticket) {
        if self.work.acquisition().is_some_and(|it| it.is_insert_asked_with(waiting)) {
            shard.mutex_trees.0.extend(self.mutex_tree.map(|tree| (tree, shard.now)));
        }
    }

    fn heard_rank(&self) -> Option<u64> {
        match &self.ranking {
            Ranking::Ranked { rank, .. } if self.is_rank_heard => Some(rank.number),
            _ => None,
        }
    }

    pub fn rank_for_draw(&self) -> RankedDraw {
        match self.heard_rank() {
            rank @ Some(_) => RankedDraw { is_heard: true, rank, ..RankedDraw::default() },
            None => self.ranking.for_next_draw(),
        }
    }

    pub fn start_turns(
        &mut self,
        shard: &mut Services,
        locks: Vec<KeyLock>,
        since: Option<Timestamp>,
        draw: Option<Draw>,
    ) {
        if let Some(draw) = draw {
            let rows = shared_rows(&locks);
            let ranked = RankedDraw { rows, is_heard: true, ..RankedDraw::default() };
            (self.ranking, self.is_rank_heard) = (Ranking::Sharing(ranked.clone()), true);
            if !self.chains.is_involved() {
                self.early_draw.ask(shard, &mut self.tickets, draw, ranked);
            }
        } else if let Some((rank, coordinator)) =
            self.heard_rank().zip(shard.standing.coordinator())
            && locks.iter().all(|(.., premise)| is_shared(premise))
        {
            shard.send(coordinator, Message::DrawsNoMore { rank });
        }
        let heard_rank = self.heard_rank();
        let item = |(row, mode, premise): KeyLock| {
            // It has added to the row since its draw, and others have drawn under it. Those may be held for its rank.
            let joins = heard_rank.is_some()
                && is_shared(&premise)
                && !self.held.is_drawn_under(&row)
                && self.held.is_among_drawers(&row);
            if let (true, Ranking::Ranked { rank, .. }) = (joins, &mut self.ranking) {
                mark!(rank_joins_a_later_row);
                rank.claimed.push(RowTag::of(&row));
            }
            let turn = match heard_rank.filter(|_| joins || self.held.is_drawn_under(&row)) {
                _ if let Some(draw) = draw => Turn::Draw { is_empty: draw == Draw::NOTHING },
                Some(rank) => Turn::in_rank(rank),
                None => Turn::Take,
            };
            Item::new(row, mode, premise, false)
                .in_turn(turn, draw.is_some() || joins)
                .only_for_row_of(since)
        };
        let items = locks.into_iter().map(item).collect();
        self.acquire(shard, Purpose::Lock, items, WaitPolicy::Wait);
    }

    pub fn tell_owners_of_rank(&self, shard: &mut Services) {
        let Some(rank) = self.heard_rank() else { return };
        for (row, location) in self.sorted_bookings() {
            let action = Action::RankBooking { key: row.key.clone(), rank };
            shard.cache.submit(self.id, Ticket::NONE, row.tree, Some(location), action);
        }
    }

    /// So that a simulation repeats exactly.
    fn sorted_bookings(&self) -> Vec<(&RowKey, Location)> {
        let mut rows = Vec::from_iter(self.held.bookings());
        rows.sort_by_key(|(row, _)| *row);
        rows
    }

    /// For a draw that has not followed its turns at once, or has brought no rank. The next must ask for its turns again.
    pub fn forget_draw_in_turn(&mut self, shard: &mut Services) {
        if self.is_rank_heard && matches!(self.ranking, Ranking::Sharing(_)) {
            (self.ranking, self.is_rank_heard) = (Ranking::None, false);
            self.early_draw.waste(shard);
        }
    }

    pub fn has_added(&self) -> bool {
        self.handover.has_reserved() || self.held.has_booked()
    }

    pub fn open_bookings(&self, shard: &mut Services, is_open: bool) {
        for (row, location) in self.sorted_bookings() {
            mark!(waiter_closes_its_bookings, !is_open);
            let action = Action::OpenBooking { key: row.key.clone(), is_open };
            shard.cache.submit(self.id, Ticket::NONE, row.tree, Some(location), action);
        }
    }

    /// For a wait that is part of a deadlock. Only its own shard knows which row it is for.
    pub fn pass_booking(&mut self, shard: &mut Services, waiting: Ticket, blocker: TransactionId) {
        if let Some(row) = self.work.acquisition().and_then(|it| it.row_asked_with(waiting)) {
            let reorder = Action::Reorder { key: row.key.clone(), waiting, blocker };
            shard.cache.submit(self.id, Ticket::NONE, row.tree, None, reorder);
        }
    }
}
