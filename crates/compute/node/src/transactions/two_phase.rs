//! The commits that write and delete the record of a prepared transaction.
//!
//! The first *pledges* its locks: it has them granted again, in the prepared transaction's name. The second *redeems*
//! them: it makes them its own, and so ends them as any commit does.
//!
//! **Invariant.** Both happen after the commit is durable, and before it installs or releases anything. So a failure
//! has nothing to undo, and whoever can read the record finds all its locks in place.

use std::sync::Arc;

use tidepool_base::{TransactionId, planted};
use tidepool_cache::{Action, Location, Ticket};
use tidepool_protocol::prepared::{Hold, Holdings, Pledge, TwoPhase};
use tidepool_protocol::{Commit, Premise};

use super::commit::Stage;
use super::table_locks::HeldTables;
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

/// What a transaction's commit does to a prepared one, until that has been seen to.
#[derive(Default)]
pub struct Phase(Option<Arc<TwoPhase>>);

impl Phase {
    pub fn take_from(commit: &mut Commit) -> Phase {
        Phase(commit.two_phase.take())
    }

    /// For a commit that will start again.
    pub fn put_back(&mut self, commit: &mut Commit) {
        commit.two_phase = self.0.take();
    }

    pub fn is_due(&self) -> bool {
        self.0.is_some()
    }

    /// Whether its locks outlast its commit, which therefore passes none on.
    pub fn pledges(&self) -> bool {
        matches!(self.0.as_deref(), Some(TwoPhase::Pledge(_))) && !planted!(prepare_passes_rows_on)
    }

    /// The prepared transaction that its commit ends.
    #[inline]
    pub fn redeemed(&self) -> Option<TransactionId> {
        match self.0.as_deref()? {
            TwoPhase::Redeem(pledge) => Some(pledge.prepared),
            TwoPhase::Pledge(_) => None,
        }
    }

    /// For a commit that has just become durable. Every shard hears of this ahead of [`Stage::Announcing`], which it answers.
    #[inline]
    pub fn move_closures(&self, shard: &mut Services, closer: u64, tables: &mut HeldTables) {
        match self.0.as_deref() {
            Some(TwoPhase::Pledge(all)) => all.iter().for_each(|it| pledge_closures(shard, it)),
            Some(TwoPhase::Redeem(Pledge { prepared, holdings }))
                if !holdings.closed.is_empty() =>
            {
                tables.adopt_closed(&holdings.closed);
                let redeem = TableLockMessage::Redeem { prepared: *prepared, closer };
                shard.broadcast(Message::TableLock(redeem));
            }
            _ => {}
        }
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
        Holdings { rows, closed: self.tables.closed().to_vec() }
    }

    /// Comes before the installs.
    pub fn move_pledges(&mut self, shard: &mut Services) {
        let (id, first) = (self.id, self.tickets.take(0));
        match &*self.phase.0.clone().expect("its commit has two phases") {
            TwoPhase::Pledge(all) => {
                all.iter().for_each(|it| pledge_rows(shard, id, it, || self.tickets.take(1)))
            }
            &TwoPhase::Redeem(Pledge { prepared, ref holdings }) => {
                self.tickets.take(holdings.rows.len());
                for (index, (row, _)) in holdings.rows.iter().enumerate() {
                    let redeem = Action::Redeem { key: row.key.clone(), prepared };
                    shard.cache.submit(id, ticket_at(first, index), row.tree, None, redeem);
                }
            }
        }
        let (count, committing) = ((self.tickets.take(0).0 - first.0) as usize, self.committing());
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
        if let Some(TwoPhase::Redeem(pledge)) = self.phase.0.as_deref() {
            let (row, holds) = &pledge.holdings.rows[index];
            holds
                .iter()
                .for_each(|hold| _ = self.held.add(row.clone(), hold.mode(), Premise::Any, at));
        }
        if is_last {
            self.phase.0 = None;
            self.install(shard);
        }
    }
}
