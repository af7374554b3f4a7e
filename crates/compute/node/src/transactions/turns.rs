//! Taking the turns of lazy increments (`compute/cache/src/bookings.rs`).
//!
//! A turn is an ordinary lock or reservation that passes its row's bookings. The transaction's SQL side says when it is needed,
//! and in which form (`compute/txn/src/transaction/turns.rs`).
//!
//! A transaction with bookings tries any other lock before it waits, and closes them for that wait. Under locks it would have been the only
//! one past those rows, so the holder in its way may well be waiting for them. The search for deadlocks would take long to find that.

use tidepool_base::{Timestamp, TransactionId, mark};
use tidepool_cache::{Action, Ticket, Turn};
use tidepool_protocol::{Draw, KeyLock, WaitPolicy};

use crate::services::Services;
use crate::transactions::Transaction;
use crate::transactions::acquire::{Item, Purpose};
use crate::transactions::ranking::{RankedDraw, Ranking, is_shared, shared_rows};

impl Transaction {
    pub fn start_turns(
        &mut self,
        shard: &mut Services,
        locks: Vec<KeyLock>,
        since: Option<Timestamp>,
        draw: Option<Draw>,
    ) {
        if let Some(draw) = draw {
            let ranked =
                RankedDraw { rows: shared_rows(&locks), later: Vec::new(), is_heard: true };
            (self.ranking, self.is_rank_heard) = (Ranking::Sharing(ranked.clone()), true);
            if !self.chains.is_involved() {
                self.early_draw.ask(shard, &mut self.tickets, draw, ranked);
            }
        } else if !locks.iter().all(|(.., premise)| is_shared(premise)) {
            // It may have to wait for later drawers to commit.
            self.ranking.step_aside(shard);
        }
        let turn = if draw.is_some() { Turn::Pass } else { Turn::Take };
        let item = |(row, mode, premise)| {
            Item::new(row, mode, premise, false)
                .in_turn(turn, draw.is_some())
                .only_for_row_of(since)
        };
        self.acquire(shard, Purpose::Lock, locks.into_iter().map(item).collect(), WaitPolicy::Wait);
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
        let mut rows = Vec::from_iter(self.held.bookings());
        // So that a simulation repeats exactly.
        rows.sort_by_key(|(row, _)| *row);
        for (row, location) in rows {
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
