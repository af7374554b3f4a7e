//! A replica does not wait for its disk. It hands out [`Job`]s, and goes on when they are done.
//!
//! Work that needs payloads is put off while a job fetches them, and is then done from the start,
//! as if it had only just arrived. So fetching decides nothing: to a caller it is a slow network.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidepool_base::{Incarnation, Moment, StoreId};
use tidepool_store_client::Lane;
use tidepool_store_client::protocol::Call;

use super::Replica;
use crate::journal::{Done, Fetched, Job, Location, Outcome, Written};
use crate::peer::{Body, PeerMessage};
use crate::record::Record;
use crate::{FileId, StoreError};

const FULL_DISK_RETRY: Duration = Duration::from_millis(100);
const FULL_BATCH_BYTES: usize = 4 << 20;
/// No commit waits for a page write, yet each sync of one is work for the disk that commits do wait
/// for. So these syncs keep their distance, until this much has gathered.
const PAGE_SYNC_INTERVAL: Duration = Duration::from_millis(8);
const PAGE_SYNC_BYTES: usize = 256 << 10;
/// With less than this between confirmations, one is likely to come during a sync.
const FREQUENT_CONFIRMATIONS: Duration = Duration::from_millis(5);
/// Beyond this the replica reads for itself, which slows its callers down.
const MAX_FETCHES: usize = 4096;

/// Work that waits for payloads.
pub(super) enum Errand {
    /// A call that waits for the index, to learn which pieces it must then wait for.
    Lookup(Incarnation, Call),
    Call(Incarnation, Call),
    /// The same two steps for a peer's message.
    PeerLookup(StoreId, Box<PeerMessage>),
    Question(StoreId, Box<PeerMessage>),
    Cleaning,
    Review,
}

#[derive(Default)]
pub(super) struct DiskWork {
    pub jobs: VecDeque<Job>,
    errands: BTreeMap<u64, Errand>,
    last_fetch: u64,
    is_reviewing: bool,
    is_writing: bool,
    last_write: Moment,
    /// When a node last asked whether it is still a member.
    pub last_confirmation: Option<Moment>,
    /// Whether the open batch holds up anything but the acknowledgments of page writes.
    pub is_urgent: bool,
    /// When the sealed batch last found no space, if it still waits for some.
    pub disk_full_at: Option<Moment>,
    /// To be removed once the sealed batch, which repeats their records, is synced.
    dead_segments: Vec<FileId>,
}

impl DiskWork {
    pub fn has_errand_for(&self, peer: StoreId, message: &PeerMessage) -> bool {
        let name = |it: &PeerMessage| match it.body {
            Body::Question { number, .. } => Some((number, true)),
            Body::Answer { number, .. } => Some((number, false)),
            Body::Heartbeat(_) | Body::Count | Body::Registered { .. } => None,
        };
        self.errands.values().any(|errand| match errand {
            Errand::PeerLookup(from, it) | Errand::Question(from, it) => {
                *from == peer && name(it) == name(message)
            }
            _ => false,
        })
    }
}

impl Replica {
    /// Whether it is time for [`start_flush`](Self::start_flush).
    pub fn wants_flush(&self) -> bool {
        let DiskWork { is_writing, last_write, is_urgent, disk_full_at, .. } = self.disk_work;
        let is_due = match disk_full_at {
            _ if is_writing || self.has_failed => return false,
            Some(at) => return self.now - at >= FULL_DISK_RETRY,
            None if self.lane == Lane::Log || is_urgent => true,
            None => {
                self.now - last_write >= PAGE_SYNC_INTERVAL
                    || self.journal.open_bytes() >= PAGE_SYNC_BYTES
            }
        };
        is_due && self.wants_seal()
    }

    /// Whether calls are likely to come that it can answer during a sync. Its thread should then leave that to another.
    pub fn expects_calls_without_sync(&self) -> bool {
        let is_recent = |at| self.now - at < FREQUENT_CONFIRMATIONS;
        self.lane == Lane::Page || self.disk_work.last_confirmation.is_some_and(is_recent)
    }

    /// Whether some work waits for payloads.
    pub fn is_reading(&self) -> bool {
        !self.disk_work.errands.is_empty()
    }

    /// Whether so much waits for the next sync that more input should wait too.
    pub fn is_batch_full(&self) -> bool {
        !self.is_disk_full() && self.journal.open_bytes() >= FULL_BATCH_BYTES
    }

    /// Makes a job of all that has gathered, unless one is being written. After an error the
    /// replica is silent for good: only a new boot can tell what its disk now holds.
    pub fn start_flush(&mut self, now: Moment) -> Result<(), StoreError> {
        self.unless_failed(now, |replica| {
            if !replica.journal.has_sealed() && replica.wants_seal() {
                replica.seal(now)?;
            }
            if replica.journal.has_sealed() && !replica.disk_work.is_writing {
                replica.write(now);
            }
            Ok(())
        })
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.disk_work.jobs.pop_front()
    }

    /// Jobs may be done in any order. Errors are as for [`start_flush`](Self::start_flush). In
    /// particular a failed sync is never retried: the kernel has dropped the dirty pages, and would
    /// report success.
    pub fn handle_done(&mut self, now: Moment, Done(outcome): Done) -> Result<(), StoreError> {
        self.unless_failed(now, |replica| {
            match outcome {
                Outcome::Written(written) => replica.finish_write(now, written?)?,
                Outcome::Fetched { number, payloads } => {
                    let errand = replica.disk_work.errands.remove(&number);
                    replica.journal.fetched = payloads;
                    replica.run_errand(now, errand.expect("a job is done once"));
                    replica.journal.fetched = Fetched::default();
                }
                Outcome::Scrubbed(scrubbed) => {
                    replica.upkeep.finish_scrub(&replica.config, &mut replica.journal, scrubbed);
                }
            }
            Ok(())
        })
    }

    /// For a caller with one thread: does the jobs here and now.
    pub fn run_jobs(&mut self, now: Moment) -> Result<(), StoreError> {
        while let Some(job) = self.poll_job() {
            self.handle_done(now, job.run())?;
        }
        Ok(())
    }

    /// For the same: does the jobs, and then writes and syncs all that has gathered.
    pub fn flush(&mut self, now: Moment) -> Result<(), StoreError> {
        self.run_jobs(now)?;
        self.start_flush(now)?;
        self.run_jobs(now)
    }

    /// Runs the errand once the payloads are at hand.
    pub(super) fn fetch_for(&mut self, now: Moment, errand: Errand, locations: Vec<Location>) {
        let work = &mut self.disk_work;
        let job = self.journal.fetch(work.last_fetch + 1, locations);
        let Some(job) = job.filter(|_| work.errands.len() < MAX_FETCHES) else {
            return self.run_errand(now, errand);
        };
        if let Errand::Lookup(node, call) | Errand::Call(node, call) = &errand {
            self.outbox.owe(*node, call.number);
        }
        work.last_fetch += 1;
        work.errands.insert(work.last_fetch, errand);
        work.jobs.push_back(job);
    }

    pub(super) fn go_on_cleaning(&mut self, now: Moment) {
        if let Some(locations) = self.upkeep.find_doomed(&mut self.journal, &mut *self.contents) {
            self.fetch_for(now, Errand::Cleaning, locations);
        }
    }

    pub(super) fn go_on_reviewing(&mut self, now: Moment) {
        if !self.disk_work.is_reviewing
            && let Some(tables) = self.contents.locate_review(&self.journal)
        {
            self.disk_work.is_reviewing = true;
            self.fetch_for(now, Errand::Review, tables);
        }
    }

    fn run_errand(&mut self, now: Moment, errand: Errand) {
        match errand {
            Errand::Lookup(node, call) => self.look_up(now, node, call),
            Errand::Call(node, call) => self.answer_call(node, call),
            Errand::PeerLookup(peer, message) => self.look_up_for_peer(now, peer, message),
            Errand::Question(..) if self.is_disk_full() => {}
            Errand::Question(peer, message) => self.handle_peer(peer, *message),
            Errand::Review => {
                self.disk_work.is_reviewing = false;
                if !self.is_disk_full() {
                    self.contents.review(&mut self.journal);
                }
            }
            Errand::Cleaning if self.is_disk_full() => self.upkeep.give_up_cleaning(),
            Errand::Cleaning => self.upkeep.move_doomed(&mut self.journal, &mut *self.contents),
        }
    }

    fn unless_failed(
        &mut self,
        now: Moment,
        work: impl FnOnce(&mut Replica) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.now = now;
        let result = if self.has_failed { Err(StoreError::Stopped) } else { work(self) };
        self.has_failed = result.is_err();
        result
    }

    fn wants_seal(&self) -> bool {
        self.journal.wants_seal() || self.upkeep.has_dead_segments() || self.is_progress_due()
    }

    fn seal(&mut self, now: Moment) -> Result<(), StoreError> {
        self.upkeep.join_batch(&self.config, &mut self.journal, &mut *self.contents);
        self.go_on_cleaning(now);
        if self.contents.take_amnesia(&mut self.journal) {
            // The empty table that took its place is in this batch, so all that was said since is
            // still held. From here on it is as if the replica had booted from a damaged disk.
            tracing::error!(lane = %self.lane, "a part of the index is damaged; catching up");
            self.outbox.discard_held();
            self.note_damage();
        }
        if self.journal.is_note_owed() {
            self.journal.note(&Record::Placed(self.standing()));
            self.trials.record().inspect(|record| self.journal.note(record));
            self.source_trials.record().inspect(|record| self.journal.note(record));
            self.register_record().inspect(|record| self.journal.note(record));
        }
        self.disk_work.dead_segments = self.upkeep.finish_batch();
        self.disk_work.is_urgent = false;
        self.note_progress();
        self.journal.seal(&self.disk_work.dead_segments)
    }

    fn write(&mut self, now: Moment) {
        (self.disk_work.is_writing, self.disk_work.last_write) = (true, now);
        self.disk_work.jobs.push_back(self.journal.write());
    }

    fn finish_write(&mut self, now: Moment, written: Written) -> Result<(), StoreError> {
        self.disk_work.is_writing = false;
        self.journal.finish_write(&written);
        match written {
            Written::Synced => return self.finish_sync(),
            Written::DiskFull { .. } if self.journal.draw_on_reserve() => self.write(now),
            Written::DiskFull { .. } => {
                if self.disk_work.disk_full_at.replace(now).is_none() {
                    tracing::error!(lane = %self.lane, "the reserve is used up; waiting for space");
                }
                self.outbox.discard_held();
            }
        }
        Ok(())
    }

    fn finish_sync(&mut self) -> Result<(), StoreError> {
        self.disk_work.disk_full_at = None;
        self.counts.confirm();
        self.outbox.release_through(self.journal.last_synced());
        self.for_each_share(|share, replica| share.handle_sync(replica));
        self.disk_work.dead_segments.drain(..).try_for_each(|file| self.journal.remove(file))
    }
}
