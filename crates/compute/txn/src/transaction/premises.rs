//! What an attempt has taken for granted. A return to the rerun point drops the whole value.

use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;

use super::buffer::Buffer;
use super::following::Chaining;
use super::ranking::Ranking;
use super::second_guess::Findings;
use crate::{Premise, Reliance, SchemaPremise};

/// How long it may go on working before its premises are verified. A wrong one may lead it into a loop that never ends.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Premises {
    rows: SmallVec<[usize; 8]>,
    /// Whether an increment is among those, if there are any.
    has_increment: bool,
    pub chain: Chaining,
    pub ranking: Ranking,
    pub findings: Findings,
    schema: Option<(SchemaPremise, Instant)>,
    /// That one is only for those who take its forecasts. Its own statements have had their locks.
    pub is_schema_for_followers: bool,
    keeps_locks: bool,
    is_statement_early: bool,
    /// The first of the looks in a row that have found it unverified.
    since: Option<Instant>,
}

impl Premises {
    /// The slots that have one, in the order of their statements.
    pub fn rows(&self) -> &[usize] {
        &self.rows
    }

    pub fn has_rows(&self) -> bool {
        !self.rows.is_empty()
    }

    pub fn is_unverified(&self) -> bool {
        self.has_rows() || self.is_ahead_of_commits() || !self.findings.is_empty()
    }

    /// Whether it has a row whose earlier writers may have yet to commit.
    fn is_ahead_of_commits(&self) -> bool {
        self.chain.is_following() || self.ranking != Ranking::None
    }

    /// Whether it has gone ahead of a lock that can't be checked afterwards, as an insert's can.
    pub fn is_ahead_of_locks(&self) -> bool {
        self.has_increments() || self.is_ahead_of_commits()
    }

    pub fn has_increments(&self) -> bool {
        self.has_increment && self.has_rows()
    }

    pub fn add(&mut self, buffer: &mut Buffer, position: usize, premise: Premise) {
        self.has_increment &= self.has_rows();
        self.has_increment |= matches!(premise, Premise::Allows { .. });
        let slot = buffer.slot(position);
        slot.forget_vain_request();
        match slot.premise.replace(premise) {
            // The new one implies it, but a rollback of the new one must not release the row.
            Some(Premise::Present) => {
                slot.requested_at = slot.requested_at.or(Some(slot.required_at))
            }
            _ => self.rows.push(position),
        }
    }

    /// Comes after locks have been granted.
    pub fn forget_settled(&mut self, buffer: &Buffer) {
        self.rows.retain(|position| buffer.slots()[*position].premise.is_some());
    }

    /// Takes them out of their slots, unverified.
    pub fn withdraw(self, buffer: &mut Buffer) {
        self.rows.iter().for_each(|&position| buffer.slot(position).premise = None);
    }

    /// It has used definitions ahead of a lock, from then on. They must be the same when it has that lock.
    pub fn schema(&self) -> Option<&(SchemaPremise, Instant)> {
        self.schema.as_ref()
    }

    /// Returns all that it relies on by now. `first` is called unless it has such a premise.
    pub fn rely_on(
        &mut self,
        reliance: &Reliance,
        first: impl FnOnce() -> SchemaPremise,
    ) -> &mut Reliance {
        let (premise, _) = self.schema.get_or_insert_with(|| (first(), Instant::now()));
        premise.reliance.cover(reliance);
        &mut premise.reliance
    }

    pub fn forget_schema(&mut self) {
        (self.schema, self.is_schema_for_followers) = (None, false);
    }

    /// Whether one has failed after a wait, so that the next run inherits its locks.
    pub fn keeps_locks(&self) -> bool {
        self.keeps_locks
    }

    pub fn set_keeps_locks(&mut self, keeps_locks: bool) {
        self.keeps_locks = keeps_locks;
    }

    /// Whether the running statement has started ahead of the locks of earlier ones.
    pub fn is_statement_early(&self) -> bool {
        self.is_statement_early
    }

    pub fn set_statement_early(&mut self, is_early: bool) {
        self.is_statement_early = is_early;
    }

    /// Says whether it has been unverified at every look for too long.
    pub fn note_look(&mut self, is_unverified: bool) -> bool {
        self.since = is_unverified.then(|| self.since.unwrap_or_else(Instant::now));
        self.since.is_some_and(|since| since.elapsed() >= PATIENCE)
    }
}
