//! Only a wait for a lock has no bound, and a request that is told to stop always does.
//!
//! A request for a lock may be in the row's queue, or may not have got to its page, which the stores
//! may be unable to give. To tell which, one that has heard nothing for a while *sounds* the page: it
//! sends a read after the lock that waits for no one.

use std::time::Duration;

use tidepool_base::Moment;
use tidepool_cache::{Action, Ticket};
use tidepool_protocol::{EngineError, Request, STOP_PATIENCE};

use crate::services::Services;
use crate::standing::NO_LOG;
use crate::transactions::commit::Stage;
use crate::transactions::{Transaction, Work};

/// A page may take this many times as long as a recovery.
pub const PAGE_PATIENCE_FACTOR: u32 = 3;
/// Soundings are this many to a page's patience.
const SOUNDINGS: u32 = 10;
/// A commit that is stopped ends its transaction anyway. It waits only so that its locks are seen to be gone.
const COMMIT_STOP_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Watch {
    /// When the last operation was answered.
    last_answer: Moment,
    /// The one that is under way.
    sounding: Option<Ticket>,
    /// Why the running request was told to stop, and when.
    stop: Option<(EngineError, Moment)>,
    last_cancellation: Moment,
}

impl Watch {
    /// Returns whether the answer is only that of a sounding.
    pub fn note_answer(&mut self, now: Moment, ticket: Ticket) -> bool {
        self.last_answer = now;
        self.sounding.take_if(|sounding| *sounding == ticket).is_some()
    }

    pub fn note_stop(&mut self, now: Moment, reason: EngineError) {
        self.stop.get_or_insert((reason, now));
    }

    pub fn note_reply(&mut self) {
        self.stop = None;
    }

    /// For a new request, or one that starts again.
    pub fn start(now: Moment) -> Watch {
        Watch { last_answer: now, ..Watch::default() }
    }
}

pub enum Due {
    Sounding,
    Cancellation,
    Failure(EngineError),
}

impl Transaction {
    pub fn due(&self, shard: &Services) -> Option<Due> {
        let (now, patience) = (shard.now, shard.config.patience * PAGE_PATIENCE_FACTOR);
        // A commit counts as over once it lets go of its rows, which may be before its client hears.
        let awaits_outcome = self.may_have_committed() && !self.parting.has_begun();
        let asked_at = self.asked_at.filter(|_| self.failure.is_none() || awaits_outcome);
        let has_waited = |limit| asked_at.is_some_and(|asked_at| now - asked_at > limit);
        let is_silent = |limit| asked_at.is_some() && now - self.watch.last_answer > limit;
        let stop = self.watch.stop.filter(|_| asked_at.is_some());
        let stop_patience = match &self.work {
            Work::Acquiring(it) if it.ends_transaction() => COMMIT_STOP_PATIENCE,
            _ => STOP_PATIENCE,
        };
        if let Some((reason, _)) = stop.filter(|(_, since)| now - *since > stop_patience) {
            return Some(Due::Failure(reason));
        }
        // Nothing has been appended, so `stall` knows nothing of this wait for the log.
        let for_space = asked_at.and(shard.log.space.waiting_since(self.id.number));
        if for_space.is_some_and(|since| now - since > shard.config.patience) {
            return Some(Due::Failure(EngineError::NotServing(NO_LOG)));
        }
        // There is no `_`, so that a new kind of wait must be given its bound here.
        let is_overdue = match &self.work {
            // It may have waited long for a lock, and `stall` bounds the wait for the shard to open.
            Work::Parked(_) | Work::Suspended(_) if !shard.standing.is_open() => false,
            Work::Acquiring(it) if it.is_stopping() && !is_silent(patience) => {
                // They queue up behind a lock that waits for its page, so they get rarer.
                let pause =
                    (now - self.watch.last_answer).saturating_sub(patience / SOUNDINGS) / 32;
                return (now - self.watch.last_cancellation >= pause).then_some(Due::Cancellation);
            }
            Work::Acquiring(it) if it.awaited_row().is_some() && self.watch.sounding.is_none() => {
                return is_silent(patience / SOUNDINGS).then_some(Due::Sounding);
            }
            Work::Acquiring(_) => is_silent(patience),
            Work::Committing(it) => match it.stage {
                // It waits for another shard's log, of which `stall` knows nothing.
                Stage::Forwarded => asked_at.is_some() && now - it.since > shard.config.patience,
                Stage::Following
                | Stage::Stamping
                | Stage::Validating
                | Stage::Logging
                | Stage::Announcing
                | Stage::Installing
                | Stage::Reopening
                | Stage::Recovering => is_silent(patience),
            },
            Work::Idle | Work::Entering { .. } => false,
            // It waits for earlier ranks, as for their locks.
            Work::Drawing(call) if call.ranked.rank.is_some() => false,
            // It waits for those inside, but also for a word from every node.
            Work::Closing(_) => {
                asked_at.is_some()
                    && shard.outbox.messages.switch.has_missed_a_peer_for(now, patience)
            }
            // It may be waiting for the hold of a backup that has died to lapse.
            Work::Parked(Request::Commit(commit)) if crate::wal::is_bulk(&commit.writes) => {
                has_waited(patience * 4)
            }
            Work::Parked(_)
            | Work::Following(_)
            | Work::Stamping { .. }
            | Work::Drawing(_)
            | Work::Reading(_)
            | Work::Scanning(_)
            | Work::Rewinding(_)
            | Work::Sampling(_)
            | Work::Cutting(_)
            | Work::Suspended(_)
            | Work::Taking(_)
            | Work::Unlocking { .. } => has_waited(patience),
        };
        is_overdue.then_some(Due::Failure(EngineError::NO_ANSWER))
    }

    pub fn do_what_is_due(&mut self, shard: &mut Services) {
        let may_have_committed = self.may_have_committed();
        match (self.due(shard), &mut self.work) {
            // Its client hears that the outcome is unknown, whatever has ended the wait.
            (Some(Due::Failure(_)), _) if may_have_committed => {
                self.fail(shard, EngineError::NO_ANSWER)
            }
            (Some(Due::Failure(reason)), _) => {
                self.reply(shard, Err(reason));
                self.fail(shard, EngineError::NO_ANSWER);
            }
            (Some(Due::Cancellation), Work::Acquiring(acquisition)) => {
                self.watch.last_cancellation = shard.now;
                acquisition.cancel_waits(shard, self.id);
                // Its wave may never end.
                if self.failure.is_some() {
                    acquisition.give_back_grants(shard, self.id);
                }
            }
            (Some(Due::Sounding), Work::Acquiring(acquisition)) => {
                let row = acquisition.awaited_row().expect("it waits").clone();
                let ticket = self.tickets.take(1);
                self.watch.sounding = Some(ticket);
                shard.cache.submit(
                    self.id,
                    ticket,
                    row.tree,
                    None,
                    Action::Glimpse { key: row.key, is_batched: true },
                );
            }
            _ => {}
        }
    }
}
