//! The commits that write and delete the record of a prepared transaction.
//!
//! The first *pledges* its locks: it has them granted again, in the prepared transaction's name. The second *redeems*
//! them: it makes them its own, and so ends them as any commit does.
//!
//! **Invariant.** Both happen after the commit is durable, and before it installs or releases anything. So a failure
//! has nothing to undo, and whoever can read the record finds all its locks in place.

use tidepool_base::{TransactionId, planted};
use tidepool_cache::{Action, Location, Ticket};
use tidepool_protocol::Premise;
use tidepool_protocol::prepared::{Hold, Holdings, Pledge, TwoPhase};

use super::commit::Stage;
use super::held::Held;
use super::{Transaction, index_of, ticket_at};
use crate::services::Services;
use crate::transport::message::{Message, TableLockMessage};

/// Has the owners grant a prepared transaction's row locks, each with the next ticket.
pub fn pledge_rows(
    shard: &mut Services,
    sender: TransactionId,
    &Pledge { prepared, ref holdings }: &Pledge,
    mut next_ticket: impl FnMut() -> Ticket,
) {
    for (row, holds) in &holdings.rows {
        let pledge = Action::Pledge { key: row.key.clone(), prepared, holds: holds[..].into() };
        shard.cache.submit(sender, next_ticket(), row.tree, None, pledge);
    }
}

pub fn pledge_closures(shard: &mut Services, pledge: &Pledge) {
    let closures = Vec::from_iter(pledge.holdings.closed.iter().map(|&it| (pledge.prepared, it)));
    if !closures.is_empty() {
        shard.broadcast(Message::TableLock(TableLockMessage::Pledge(closures)));
    }
}

impl Transaction {
    pub fn holdings(&self) -> Holdings {
        let hold = |(mode, premise)| match premise {
            Premise::Allows { increment, is_exclusive } => {
                Hold::Reservation { increment: (*increment).clone(), is_exclusive }
            }
            _ => Hold::Lock(mode),
        };
        let rows = self.held.iter().map(|(row, it)| (row.clone(), it.grants().map(hold).collect()));
        let mut rows = Vec::from_iter(rows);
        rows.sort_by(|one, other| one.0.cmp(&other.0));
        Holdings { rows, closed: self.closed.clone() }
    }

    /// Whether its locks outlast its commit, which therefore passes none on.
    pub fn pledges(&self) -> bool {
        matches!(self.two_phase.as_deref(), Some(TwoPhase::Pledge(_)))
            && !planted!(prepare_passes_rows_on)
    }

    /// The prepared transaction that its commit ends.
    #[inline]
    pub fn redeemed(&self) -> Option<TransactionId> {
        match self.two_phase.as_deref()? {
            TwoPhase::Redeem(pledge) => Some(pledge.prepared),
            TwoPhase::Pledge(_) => None,
        }
    }

    /// For a commit that has just become durable. Every shard hears of this ahead of [`Stage::Announcing`], which it answers.
    #[inline]
    pub fn move_closures(&mut self, shard: &mut Services) {
        match self.two_phase.as_deref() {
            Some(TwoPhase::Pledge(all)) => all.iter().for_each(|it| pledge_closures(shard, it)),
            Some(TwoPhase::Redeem(Pledge { prepared, holdings }))
                if !holdings.closed.is_empty() =>
            {
                self.closed.extend(&holdings.closed);
                let redeem =
                    TableLockMessage::Redeem { prepared: *prepared, closer: self.id.number };
                shard.broadcast(Message::TableLock(redeem));
            }
            _ => {}
        }
    }

    /// Comes before the installs.
    pub fn move_pledges(&mut self, shard: &mut Services) {
        let (id, first) = (self.id, self.take_tickets(0));
        match &*self.two_phase.clone().expect("its commit has two phases") {
            TwoPhase::Pledge(all) => {
                all.iter().for_each(|it| pledge_rows(shard, id, it, || self.take_tickets(1)))
            }
            &TwoPhase::Redeem(Pledge { prepared, ref holdings }) => {
                self.take_tickets(holdings.rows.len());
                for (index, (row, _)) in holdings.rows.iter().enumerate() {
                    let redeem = Action::Redeem { key: row.key.clone(), prepared };
                    shard.cache.submit(id, ticket_at(first, index), row.tree, None, redeem);
                }
            }
        }
        let (count, committing) = ((self.take_tickets(0).0 - first.0) as usize, self.committing());
        assert!(count > 0, "a prepared transaction holds its presence key");
        (committing.stage, committing.first, committing.outstanding) =
            (Stage::Installing, first, count);
    }

    pub fn handle_pledge_moved(&mut self, shard: &mut Services, ticket: Ticket, at: Location) {
        let committing = self.committing();
        let index = index_of(committing.first, ticket);
        let Some(index) = index.filter(|_| committing.stage == Stage::Installing) else { return };
        committing.outstanding -= 1;
        let is_last = committing.outstanding == 0;
        if let Some(TwoPhase::Redeem(pledge)) = self.two_phase.as_deref() {
            let (row, holds) = &pledge.holdings.rows[index];
            let held = self.held.entry(row.clone()).or_insert(Held::at(at));
            holds.iter().for_each(|hold| held.add(hold.mode(), Premise::Any, at));
        }
        if is_last {
            self.two_phase = None;
            self.install(shard);
        }
    }
}
