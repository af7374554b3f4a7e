//! Asking the coordinator for timestamps: one request for all the transactions of a batch.

use std::collections::VecDeque;

use tidepool_base::Timestamp;
use tidepool_cache::Ticket;

/// The transactions that share one request, by number.
#[derive(Default)]
pub struct Batch {
    /// Each with the ticket of its early timestamp, or none.
    pub commits: Vec<(u64, Ticket)>,
    pub snapshots: Vec<(u64, Ticket)>,
}

#[derive(Default)]
pub struct Stamps {
    /// The newest timestamp when the last round began.
    pub last_issued: Timestamp,
    newest: Timestamp,
    unsent: Batch,
    in_flight: VecDeque<Batch>,
    pub early_luck: EarlyLuck,
    /// For the early timestamps of commits that have a rank (`transactions/ranking.rs`).
    pub ranked_credit: DrawingCredit,
}

/// How early timestamps have fared lately. Where clients read what they are about to write, nearly
/// all are refused, and each has then cost two frames for nothing.
#[derive(Default)]
pub struct EarlyLuck {
    commits_since_one_was_kept: u32,
}

impl EarlyLuck {
    /// More than are ever under way at once.
    const TRIES_TO_GIVE_UP: u32 = 256;
    const COMMITS_PER_RETRY: u32 = 16;

    /// For a commit that could ask early.
    pub fn is_worth_asking(&mut self) -> bool {
        let count = &mut self.commits_since_one_was_kept;
        *count = count.wrapping_add(1);
        *count < Self::TRIES_TO_GIVE_UP || count.is_multiple_of(Self::COMMITS_PER_RETRY)
    }

    pub fn note_kept(&mut self) {
        self.commits_since_one_was_kept = 0;
    }
}

impl Stamps {
    pub fn want_commit(&mut self, transaction: u64, ticket: Ticket) {
        self.unsent.commits.push((transaction, ticket));
    }

    pub fn want_snapshot(&mut self, transaction: u64, ticket: Ticket) {
        self.unsent.snapshots.push((transaction, ticket));
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.commits.is_empty() || !self.unsent.snapshots.is_empty()
    }

    /// Ends a batch, and returns how many commits it has.
    pub fn take_request(&mut self) -> u32 {
        let commits = self.unsent.commits.len() as u32;
        self.in_flight.push_back(std::mem::take(&mut self.unsent));
        commits
    }

    /// The batch whose timestamps end at `last`.
    pub fn take_answered(&mut self, last: Timestamp) -> Batch {
        self.note_issued(last);
        self.in_flight.pop_front().expect("they were asked for")
    }

    /// For every timestamp that the shard hears of. A guess below a client's own commit would be refused.
    pub fn note_issued(&mut self, timestamp: Timestamp) {
        self.newest = self.newest.max(timestamp);
    }

    /// The newest timestamp that this shard has heard of.
    pub fn guess(&self) -> Timestamp {
        self.newest.max(self.last_issued)
    }

    /// For a new epoch, in which the old coordinator's answers no longer count.
    pub fn ask_again(&mut self) {
        for batch in self.in_flight.drain(..) {
            self.unsent.commits.extend(batch.commits);
            self.unsent.snapshots.extend(batch.snapshots);
        }
    }

    /// For a new era, which ends the transactions that were waiting.
    pub fn forget_requests(&mut self) {
        *self = Stamps { last_issued: self.last_issued, ..Stamps::default() };
    }
}

/// How well the shard's early draws have gone (`transactions/drawing.rs`).
#[derive(Default)]
pub struct DrawingCredit(i32);

impl DrawingCredit {
    /// A wasted draw leaves a gap in its sequence, so no more than one in this many may be.
    const COST_OF_WASTE: i32 = 16;
    const MAX: i32 = 512;

    pub fn allows_another(&mut self) -> bool {
        self.0 = Self::MAX.min(self.0 + 1);
        self.0 > 0
    }

    pub fn note_waste(&mut self) {
        self.0 -= Self::COST_OF_WASTE;
    }
}
