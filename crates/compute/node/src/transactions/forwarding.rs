//! A commit whose record goes into the sequencer's log (`coordinator/sequencer.rs`).
//!
//! ```text
//! claim the rows -> forward the record -> (stamp, append) -> acknowledge, and install
//! ```
//!
//! Sending the record is the line after which it may commit. If the sequencer declines it, the commit
//! goes on in this node's own log. If an eviction comes first, the answer may be lost, but the record
//! is then in a sealed or drained log or in none. Whoever replays that log says so before anyone opens.
//! It can't have been trimmed, since a forwarded commit holds the watermark back until it has heard.

use tidepool_base::{Incarnation, Timestamp};
use tidepool_cache::Ticket;
use tidepool_txn::EngineError;

use crate::Node;
use crate::coordinator::sequencer::Item;
use crate::transactions::commit::{Stage, committing};
use crate::transactions::{Transaction, Work};
use crate::transport::message::Message;
use crate::wal::EncodedWrites;

impl Transaction {
    fn is_forwarded(&self) -> bool {
        matches!(&self.work, Work::Committing(it) if it.stage == Stage::Forwarded)
    }
}

impl Node {
    /// For a commit that holds all its locks.
    pub(crate) fn forward(&mut self, transaction: &mut Transaction) {
        let sequencer = self.coordinator_of_view().expect("an open node has one");
        // Its timestamp will be no lower than this.
        let least = Timestamp(self.known_issued().0 + 1);
        let (offers, committing) = (transaction.chains.kept_offers(), committing(transaction));
        (committing.stage, committing.timestamp) = (Stage::Forwarded, least);
        committing.sequencer = sequencer;
        let writes = EncodedWrites::of(&committing.writes);
        self.send(
            sequencer,
            Message::Submission(transaction.submission(Item::Record { writes, offers })),
        );
    }

    /// The node that may be holding what the transaction has submitted.
    pub(crate) fn sequencer_of(&self, transaction: &Transaction) -> Option<Incarnation> {
        match &transaction.work {
            Work::Committing(it) if it.stage == Stage::Forwarded => Some(it.sequencer),
            Work::Drawing(_) => self.coordinator_of_view(),
            _ => None,
        }
    }

    pub(crate) fn handle_logged(&mut self, number: u64, timestamp: Timestamp) {
        self.with(number, |node, transaction| {
            if transaction.is_forwarded() {
                assert!(
                    !transaction.chains.is_doomed(),
                    "{} followed a failed offer",
                    transaction.id
                );
                node.metrics.forwarded_commits += 1;
                let committing = committing(transaction);
                (committing.stage, committing.timestamp) = (Stage::Logging, timestamp);
                node.finish_logging(transaction);
            }
        });
    }

    pub(crate) fn handle_declined(&mut self, number: u64, draw: Option<Ticket>, is_doomed: bool) {
        self.with(number, |node, transaction| {
            match &mut transaction.work {
                Work::Drawing(call) if Some(call.ticket) == draw => {
                    transaction.work = Work::Following(call.clone().into_request());
                }
                Work::Committing(committing)
                    if committing.stage == Stage::Forwarded && draw.is_none() =>
                {
                    committing.stage = Stage::Following;
                    committing.probes.drain(..).for_each(|probe| node.cache.clear(probe));
                }
                _ => return,
            }
            if is_doomed {
                transaction.chains.give_up();
            }
            match transaction.failure {
                Some(failure) => node.fail(transaction, failure),
                None => node.continue_following(transaction),
            }
        });
    }

    /// To be called once all logs have been replayed.
    pub(crate) fn fail_unlogged_commits(&mut self) {
        for number in self.numbers_where(Transaction::is_forwarded) {
            self.with(number, |node, transaction| {
                (transaction.work, transaction.failure) = (Work::Idle, Some(EngineError::Recovery));
                node.reply(transaction, Err(EngineError::Recovery));
            });
        }
    }
}
