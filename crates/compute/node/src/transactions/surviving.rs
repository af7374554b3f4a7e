//! How an open transaction outlives another node. `README.md` has the argument.
//!
//! An era begins with no locks and no operations anywhere, since some were in the dead node's memory.
//! But a transaction's own shard knows what it holds and what it has asked for. So its request is put
//! aside, its locks are taken again (`recovery/relock.rs`), and then the request starts again.

use tidepool_base::planted;
use tidepool_protocol::{EngineError, Reply, Request, TableLockMode};

use crate::services::Services;
use crate::transactions::commit::Stage;
use crate::transactions::{Transaction, Work};

impl Transaction {
    pub fn enter_era(&mut self, shard: &mut Services) {
        // Its predecessors may be dead, and the owners may have taken those rows back unheard.
        for row in self.chains.enter_era() {
            self.held.remove(&row);
        }
        if !planted!(survivor_keeps_early_timestamp) {
            self.early_stamp.give_up();
        }
        self.early_probes.clear();
        self.handover.enter_era(shard, self.id.number);
        if planted!(survivor_forgets_snapshots) {
            self.snapshots.release_taken();
        }
        match std::mem::take(&mut self.work) {
            Work::Committing(committing) if committing.stage >= Stage::Forwarded => {
                return self.hand_commit_to_replay(shard, committing);
            }
            // Its locks may lie beside its leader's, and so could not be taken again.
            _ if self.role.leader().is_some() => {
                self.held.clear();
                return self.fail(shard, EngineError::Recovery);
            }
            _ if self.is_ended => return self.lose(shard),
            Work::Committing(_) if self.chains.is_doomed() => return self.lose(shard),
            work => self.put_aside(shard, work),
        }
        if !planted!(survivor_forgets_table_locks) {
            self.tables.tell_of_closed(
                shard,
                self.id.number,
                &Vec::from_iter(shard.standing.view.shards()),
            );
        }
    }

    /// Turns what was running into something that starts when the shard opens.
    fn put_aside(&mut self, shard: &mut Services, work: Work) {
        let request = match work {
            Work::Idle | Work::Parked(_) | Work::Suspended(_) => return self.work = work,
            Work::Unlocking { .. } => return self.reply(shard, Ok(Reply::Unlocked)),
            Work::Acquiring(acquisition) => return self.suspend_locking(shard, acquisition),
            Work::Committing(it) => return self.suspend_locking(shard, it.into_acquisition()),
            Work::Taking(_) if self.failure.is_some() => return,
            Work::Taking(taking) => taking.into_request(),
            Work::Following(request) => request,
            Work::Stamping { then_read, .. } => {
                then_read.map_or(Request::Snapshot, Request::ReadLatest)
            }
            Work::Drawing(call) => call.into_request(),
            Work::Reading(reading) => reading.into_request(&mut self.snapshots),
            Work::Scanning(scanning) => Request::Scan(scanning.scan),
            Work::Rewinding(rewinding) => rewinding.into_request(),
            Work::Sampling(sampling) => sampling.into_request(),
            Work::Cutting(cutting) => cutting.into_request(),
            Work::Entering { table_lock, .. } => {
                Request::TableLock { table_lock, mode: TableLockMode::Shared, wait: true }
            }
            Work::Closing(closing) => closing.into_request(&mut self.tables, &mut self.held),
        };
        self.work = Work::Parked(request);
    }

    /// For a forwarded commit whose record no replay has found. No log has it, or ever will.
    pub fn take_back_commit(&mut self, shard: &mut Services) {
        let Work::Committing(committing) = std::mem::take(&mut self.work) else { unreachable!() };
        match self.asked_at.is_some() && !self.chains.is_doomed() {
            true => self.suspend_locking(shard, committing.into_acquisition()),
            false => self.lose(shard),
        }
    }

    /// For a commit that followed another, or that no one waits for. No owner has any of its locks,
    /// so there is nothing to release.
    fn lose(&mut self, shard: &mut Services) {
        self.held.clear();
        self.fail(shard, EngineError::Cascade);
    }
}
