//! Handing a hot row to its next increment as soon as the holder's commit begins.
//!
//! An open transaction holds a row that it has added to, and a second writer waits, as in PostgreSQL.
//! But that writer learns nothing from its grant except that its increment fits, which escrow knows
//! however the holder ends. So the holder lets it in when COMMIT arrives, and gets its own timestamp
//! while the grant travels and the *successor's* client thinks.
//!
//! **The rule.** A successor starts no further request until its *predecessor* has a timestamp and is on
//! its way to the log, or has failed. So its snapshots, reads, locks and commit all come after that one's
//! commit, as if it had waited for the row. A program that uses a counter as a mutex can't tell.
//!
//! For example, A and B each run `UPDATE fees SET total = total + 1; COMMIT`. In hops from A's COMMIT:
//!
//! | Hop | A | B |
//! |---|---|---|
//! | 1 | tells the row's owner, and asks for a timestamp | |
//! | 2 | has it | has the row, answers its client, and asks A |
//! | 4 | | has A's answer, and its own COMMIT |
//!
//! Only the last lock of a request is handed over, since a later one might be granted before the
//! predecessor has written its row.

use smallvec::SmallVec;
use tidepool_base::{Change, TransactionId, mark, planted};
use tidepool_cache::{Action, Ticket};
use tidepool_protocol::{Commit, Premise, Write};

use crate::services::Services;
use crate::transactions::Transaction;
use crate::transport::message::Message;

#[derive(Default)]
pub struct Handover {
    /// Whose row it has been handed, until that one is stamped.
    pub predecessor: Option<TransactionId>,
    /// From when it hands over its own rows until it is stamped: those who have asked to hear of that.
    successors: Option<SmallVec<[TransactionId; 1]>>,
}

impl Handover {
    /// Whether another transaction may be holding its rows too.
    pub fn is_under_way(&self) -> bool {
        self.successors.is_some()
    }
}

/// Whether the commit waits for no client, so that its successors don't either. What it has yet to claim
/// are index entries, which the locks of their rows protect.
fn is_unhindered(commit: &Commit) -> bool {
    let is_free = |write: &Write| {
        matches!(
            (&write.claim, &write.change),
            (Premise::Held, _) | (Premise::Any | Premise::Mark, Change::Put(_))
        )
    };
    commit.required.is_empty() && commit.reads.is_none() && commit.writes.iter().all(is_free)
}

impl Transaction {
    /// For a commit that is about to make its claims.
    pub fn hand_over(&mut self, shard: &mut Services, commit: &Commit) {
        // A tentative commit may go back to being an open transaction, which must have its rows to itself.
        let is_final = !commit.is_tentative && self.closed.is_empty();
        let is_chained = commit.may_pass_on || self.chains.is_following();
        if crate::knob!("K_HAND", 1) == 0 || self.in_demand.is_empty() || !is_final || is_chained || !is_unhindered(commit) {
            return;
        }
        self.handover.successors = Some(SmallVec::new());
        for (row, location) in &self.in_demand {
            let committing = Action::Committing { key: row.key.clone() };
            shard.cache.submit(self.id, Ticket::NONE, row.tree, Some(*location), committing);
        }
    }

    /// For a transaction that is being logged, or has failed.
    pub fn release_successors(&mut self, shard: &mut Services) {
        for successor in self.handover.successors.take().into_iter().flatten() {
            tell_successor(shard, successor, self.id.number);
        }
    }

    /// For a grant from a holder that had no timestamp yet.
    pub fn succeed(&mut self, shard: &mut Services, predecessor: TransactionId) {
        shard.metrics.handovers += 1;
        if !planted!(successor_does_not_wait) {
            self.handover.predecessor = Some(predecessor);
            self.ask_predecessor(shard);
        }
    }

    /// Also in each new epoch, since an eviction loses messages. A node that has left had no
    /// transactions, and the replay settles those of one that was evicted before any request starts.
    pub fn ask_predecessor(&mut self, shard: &mut Services) {
        let view = &shard.standing.view;
        self.handover.predecessor.take_if(|it| view.member_with(it.node).is_none());
        if let Some(TransactionId { node, number }) = self.handover.predecessor {
            shard
                .send(node, Message::AwaitStamp { transaction: number, successor: self.id.number });
        }
    }

    pub fn carry_handover_into_era(&mut self, shard: &mut Services) {
        mark!(handover_meets_eviction, self.handover.predecessor.is_some());
        if planted!(successor_forgets_predecessor) {
            self.handover.predecessor = None;
        }
        self.ask_predecessor(shard);
    }
}

/// `predecessor` is the transaction with that `number`, unless it is over.
pub fn handle_await_stamp(
    shard: &mut Services,
    predecessor: Option<&mut Transaction>,
    number: u64,
    successor: TransactionId,
) {
    match predecessor.and_then(|it| it.handover.successors.as_mut()) {
        Some(successors) => successors.push(successor),
        None => tell_successor(shard, successor, number),
    }
}

fn tell_successor(shard: &mut Services, successor: TransactionId, predecessor: u64) {
    shard.send(successor.node, Message::StampTaken { transaction: successor.number, predecessor });
}
