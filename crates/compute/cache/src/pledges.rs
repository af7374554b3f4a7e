//! The row locks of prepared transactions.
//!
//! They are ordinary holders in the name of a transaction that runs nowhere, so they move with their pages and need
//! no node to keep them.
//!
//! **Invariant.** A prepared transaction never installs. Whoever commits its writes first claims their keys in its own
//! name. So a read need not wait for a pledged lock, and no message is ever sent to its holder.

use tidepool_base::{Key, TransactionId, mark, planted};
use tidepool_btree::Leaf;
use tidepool_protocol::LockMode;
use tidepool_protocol::prepared::Hold;

use crate::escrow::Terms;
use crate::message::Ticket;
use crate::row_locks::{Holder, RowLocks};

impl RowLocks {
    /// Nothing is checked: `sender` has the same locks, or they stood when the last era ended. A repeat changes nothing.
    pub fn pledge(
        &mut self,
        sender: TransactionId,
        (prepared, holds): (TransactionId, &[Hold]),
        key: &Key,
        leaf: &Leaf,
    ) {
        mark!(pledge_meets_queue, !self.waiters.is_empty() || self.nominee.is_some());
        self.make_way_for(sender);
        self.holders.remove_own(prepared, is_pledged);
        for hold in holds {
            let mut holder = Holder::of(prepared, Ticket::NONE, hold.mode());
            self.has_had_deleter |= holder.mode == LockMode::Delete;
            // A reservation whose terms can't be told is a plain lock, beside which nothing is reserved.
            if let Hold::Reservation { increment, is_exclusive } = hold
                && let Some(terms) =
                    leaf.newest(key).0.and_then(|row| Terms::of_admitted(increment, &row))
            {
                let terms =
                    if planted!(pledge_reserves_nothing) { Terms::default() } else { terms };
                holder.reservation = Some(terms);
                holder.is_shared = !is_exclusive;
            }
            self.holders.push(holder);
        }
    }

    pub fn redeem(&mut self, prepared: TransactionId, (redeemer, grant): (TransactionId, Ticket)) {
        self.holders.change_own(prepared, is_pledged, |holder| {
            (holder.transaction, holder.grant, holder.is_hastened) = (redeemer, grant, false);
        });
    }
}

/// The stand-ins for its intents have its name too, but they end when its outcome is learnt.
fn is_pledged(holder: &Holder) -> bool {
    holder.intent_of.is_none()
}
