//! What one shard, the coordinator, does for all: timestamps, sequences, chained commits, the watermark, and deadlocks.

pub(crate) mod deadlock;
mod draws_in_rank;
mod numbers;
mod passed;
mod ranks;
mod rounds;
mod sequencer;

use tidepool_base::{Epoch, Incarnation, TransactionId};
use tidepool_protocol::Legacy;

use crate::coordinator::numbers::Numbers;
pub use crate::coordinator::numbers::decline_ranked;
use crate::coordinator::rounds::Rounds;
use crate::coordinator::sequencer::Sequencer;
use crate::services::Services;
use crate::transport::message::{Message, Submission};

/// The part of the oldest member that is staying, for one epoch.
pub struct Coordinator {
    numbers: Numbers,
    sequencer: Sequencer,
    rounds: Rounds,
}

impl Coordinator {
    /// A shard that stays the coordinator within an era keeps the ranks of its `last` epoch.
    pub fn new(epoch: Epoch, last: Option<Coordinator>) -> Coordinator {
        Coordinator {
            numbers: Numbers::new(epoch, last.map(|it| it.numbers)),
            sequencer: Sequencer::default(),
            rounds: Rounds::default(),
        }
    }

    pub fn handle_message(&mut self, shard: &mut Services, from: Incarnation, message: Message) {
        let Coordinator { numbers, sequencer, rounds } = self;
        match message {
            Message::WantStamps { commits } => {
                shard.send(from, Message::Stamps { last: numbers.issue(commits) })
            }
            Message::Sequence(call) => _ = numbers.serve_sequence(shard, from, call),
            Message::Legacies(legacies) => numbers.inherit(legacies, shard.now),
            Message::RankedCommit(commit) => numbers.serve_commit(shard, from, commit),
            Message::StepAside { rank } => numbers.step_aside(shard, rank),
            Message::DrawsNoMore { rank } => numbers.end_draws(shard, rank, true),
            Message::Submission(submission) => {
                sequencer.handle_submission(shard, numbers, from, submission)
            }
            Message::PassedVerdict(verdict) => {
                sequencer.handle_passed_verdict(shard, numbers, from, verdict)
            }
            Message::PassedProbe(probe) => sequencer.handle_passed_probe(shard, probe),
            Message::Report(report) => rounds.handle_report(shard, from, *report),
            other => unreachable!("{other:?} is not for the coordinator"),
        }
    }

    pub fn handle_tick(&mut self, shard: &mut Services) {
        self.sequencer.review(shard);
        self.numbers.review_ranks(shard);
        self.numbers.ask_for_next_epoch_in_time(shard);
        if self.rounds.start_if_due(shard, self.numbers.issued()) {
            self.numbers.review_draws(shard);
        }
    }

    /// For the end of its epoch. Returns what is for the next one's coordinator.
    pub fn resign(&mut self, shard: &mut Services) -> Vec<Legacy> {
        self.sequencer.decline_all_held(shard);
        self.numbers.decline_all_held(shard);
        self.numbers.take_legacies(shard.now)
    }
}

/// For what was submitted to the coordinator of an earlier epoch. It goes on at its own shard.
pub fn decline_late(shard: &mut Services, from: Incarnation, submission: &Submission) {
    let transaction = TransactionId { node: from, number: submission.transaction };
    sequencer::decline(shard, transaction, &submission.item, false);
}
