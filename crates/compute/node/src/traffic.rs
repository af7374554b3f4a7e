//! How busy a shard has been lately, which decides what is worth a frame or an append of its own.

use tidepool_base::Shortcut;

use crate::metrics::Metrics;

/// How much of the averages each tick makes up.
const WEIGHT: f32 = 0.25;
/// Among a few shards, it takes this many operations in a tick for a frame to be worth saving.
const LEAST_BUSY_OPERATIONS: usize = 12;
/// With fewer shards, one log would save few appends.
const LEAST_SHARDS_TO_SHARE_A_LOG: usize = 4;
/// With more commits than this in a tick, those of one shard share their appends anyway.
const MOST_THIN_COMMITS: f32 = 12.0;
/// What the sequencer takes in a tick, from all shards: about a fifth of its thread.
const MOST_SHARED_COMMITS: f32 = 300.0;
/// With more commits than this in a tick, their claims share frames, and waivers only lengthen the tail (`journal/unread-indexes.md`).
const MOST_WAIVING_COMMITS: f32 = 18.0;
const MOST_TRANSACTIONS: usize = 2048;

#[derive(Default)]
pub struct Traffic {
    operations: Average,
    commits: Average,
    /// Whether every shard can expect an operation or an answer from it within a tick.
    is_busy: bool,
    is_thin: bool,
    /// As the last round found. It may be the sequencer's.
    pub some_log_is_long: bool,
    /// Whether so many commits are unfinished that the next should wait for their pages, by claiming all their keys.
    is_backlogged: bool,
}

/// What a counter gains in a tick.
#[derive(Default)]
struct Average {
    last: u64,
    value: f32,
}

impl Average {
    fn update(&mut self, counter: u64) -> f32 {
        let gain = counter - std::mem::replace(&mut self.last, counter);
        self.value += (gain as f32 - self.value) * WEIGHT;
        self.value
    }
}

impl Traffic {
    pub fn note_tick(&mut self, metrics: &Metrics, shards: usize, transactions: usize) {
        self.is_backlogged = transactions > MOST_TRANSACTIONS;
        let operations = self.operations.update(metrics.remote_operations);
        let commits = self.commits.update(metrics.commits);
        self.is_busy = operations >= (shards / 2).max(LEAST_BUSY_OPERATIONS) as f32;
        self.is_thin = shards >= LEAST_SHARDS_TO_SHARE_A_LOG
            && commits <= MOST_THIN_COMMITS.min(MOST_SHARED_COMMITS / shards as f32);
        self.pretend();
    }

    /// Lets a test of any size reach either side of each threshold.
    fn pretend(&mut self) {
        if Shortcut::SeemBusy.is_on() {
            (self.is_busy, self.is_thin) = (true, true);
        } else if Shortcut::SeemIdle.is_on() {
            self.is_busy = false;
        }
        if Shortcut::SeemCrowded.is_on() {
            (self.is_thin, self.is_backlogged) = (false, true);
        }
    }

    /// Whether every node can expect a frame within a tick, if all `siblings` are as busy.
    pub fn keeps_channels_busy(&self, siblings: usize, nodes: usize) -> bool {
        let least = (nodes / 2).max(LEAST_BUSY_OPERATIONS) as f32;
        Shortcut::SeemBusy.is_on()
            || self.operations.value * siblings as f32 >= least && !Shortcut::SeemIdle.is_on()
    }

    /// Whether it has so many commits that a hurry for one would cost all the others their batches.
    pub fn forbids_hurry(&self) -> bool {
        (self.commits.value > MOST_THIN_COMMITS || Shortcut::SeemCrowded.is_on())
            && Shortcut::SteadyBatches.is_on()
    }

    pub fn favours_waivers(&self) -> bool {
        Shortcut::Waivers.is_on()
            && !self.is_backlogged
            && self.commits.value <= MOST_WAIVING_COMMITS
    }

    /// Whether its commits would each make an append of their own, which the sequencer's log spares them.
    pub fn favours_sharing_a_log(&self) -> bool {
        self.is_thin_and_busy() && !self.some_log_is_long && Shortcut::SharedLog.is_on()
    }

    /// Whether it has so much to send that frames are worth saving, and yet so little that each message is a frame.
    pub fn is_thin_and_busy(&self) -> bool {
        self.is_busy && self.is_thin
    }
}
