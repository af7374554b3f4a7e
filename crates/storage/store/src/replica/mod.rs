//! One lane of one store, as a state machine.
//!
//! Requests take effect in memory at once. Every frame that the replica makes is held back until
//! all that was appended before it is synced, so no one hears of anything that a crash could undo.

mod catch_up;
mod moving_in;
mod upkeep;
mod write_off;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::{ClusterId, Incarnation, Moment, StoreId};
use tidepool_store_client::protocol::{self, Boots, Call, Outcome, Reply, Request};
use tidepool_store_client::{Lane, RangeSet, Seat, Spread};

use self::catch_up::{CatchUp, Stage};
use self::moving_in::MovingIn;
use self::upkeep::Upkeep;
use self::write_off::{Attendance, is_written_off};
use crate::contents::{self, Contents};
use crate::journal::{Commit, Journal};
use crate::record::{Record, Standing};
use crate::{Condition, Config, Disk, LaneStatus, StoreError};

/// A reply takes no more pages or entries once it holds this much.
const REPLY_BYTES: usize = 8 << 20;
const FULL_DISK_RETRY: Duration = Duration::from_millis(100);
const FULL_BATCH_BYTES: usize = 4 << 20;
/// No commit waits for a page write, yet each sync of one is work for the disk that commits do wait
/// for. So these syncs keep their distance, until this much has gathered.
const PAGE_SYNC_INTERVAL: Duration = Duration::from_millis(8);
const PAGE_SYNC_BYTES: usize = 256 << 10;

/// Who a frame is from or for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Node(Incarnation),
    Store(StoreId),
}

/// Hand it frames, and a tick every few milliseconds. When input is drained, call
/// [`flush`](Self::flush) if it [`wants_flush`](Self::wants_flush), and send what
/// [`poll_frame`](Self::poll_frame) yields.
pub struct Replica {
    config: Config,
    lane: Lane,
    seat: Seat,
    journal: Journal,
    contents: Box<dyn Contents>,
    standing: Standing,
    catch_up: CatchUp,
    attendance: Attendance,
    moving_in: MovingIn,
    upkeep: Upkeep,
    /// When the batch last found no space, if it still waits for some.
    disk_full_at: Option<Moment>,
    was_short: bool,
    has_failed: bool,
    /// As of the last tick or frame.
    now: Moment,
    last_sync: Moment,
    /// Whether the open batch holds up anything but the acknowledgments of page writes.
    is_urgent: bool,
    /// Frames that wait for the next sync, and frames that may go.
    held: Vec<(Party, Bytes)>,
    released: VecDeque<(Party, Bytes)>,
}

impl Replica {
    /// Reads the journal on `disk`, which may be empty.
    pub fn open(
        config: Config,
        lane: Lane,
        disk: Box<dyn Disk>,
        now: Moment,
    ) -> Result<Replica, StoreError> {
        let (me, is_alone) = (config.me, config.layout.quorum() == 1);
        let mut contents = contents::for_lane(lane, &config);
        let birth = disk.birth();
        let mut standing = Standing {
            cluster: None,
            store: me,
            is_alone,
            spread: Spread::over(config.layout),
            boots: Boots::default(),
            sound_boots: Boots::default(),
            has_lost_data: false,
            birth,
            is_copy: false,
            stands_in_for: None,
            fenced: RangeSet::default(),
        };
        let mut journal = Journal::open(
            disk,
            config.segment_bytes(lane),
            lane == Lane::Page,
            |journal, record, location| match record {
                Record::Standing(saved) => standing = saved,
                record => contents.replay(journal, record, location),
            },
        )?;
        if standing.store != me {
            return Err(StoreError::WrongPlace { found: standing.store, expected: me });
        } else if standing.is_alone != is_alone {
            return Err(StoreError::WrongQuorum);
        }
        contents.respread(standing.spread);
        contents.finish_replay();
        standing.is_copy |= std::mem::replace(&mut standing.birth, birth) != birth;
        if contents.take_amnesia(&mut journal) | journal.has_damage() {
            standing.note_damage();
        }

        let mut replica = Replica {
            config,
            lane,
            seat: config.layout.place_of(me).1,
            journal,
            contents,
            standing,
            catch_up: CatchUp::default(),
            attendance: Attendance::new(now),
            moving_in: MovingIn::default(),
            upkeep: Upkeep::new(now),
            disk_full_at: None,
            was_short: false,
            has_failed: false,
            now,
            last_sync: now,
            is_urgent: false,
            held: Vec::new(),
            released: VecDeque::new(),
        };
        replica.start_catching_up(now);
        Ok(replica)
    }

    /// Makes the replica part of a new cluster over all listed stores, durably by the next flush.
    pub fn found(&mut self, cluster: ClusterId) -> Result<(), StoreError> {
        let spread = Spread::over(self.config.layout);
        self.enrol(cluster, self.standing.cluster.map_or(spread, |_| self.standing.spread))
    }

    /// Makes the replica part of a cluster, or tells it of a step in that cluster's growth. Its
    /// peers learn from it.
    pub fn enrol(&mut self, cluster: ClusterId, spread: Spread) -> Result<(), StoreError> {
        match self.standing.cluster {
            Some(ours) if ours != cluster => return Err(StoreError::AlreadyFounded(ours)),
            Some(_) if spread <= self.standing.spread => {}
            _ if !self.is_writable() => return Err(StoreError::Stopped),
            _ => {
                self.standing.cluster = Some(cluster);
                self.respread(spread);
            }
        }
        Ok(())
    }

    pub fn handle_frame(&mut self, now: Moment, from: Party, frame: &[u8]) {
        self.now = now;
        let result = match from {
            _ if self.has_failed => return,
            Party::Node(node) => {
                protocol::decode(frame).map(|call| self.handle_call(now, node, call))
            }
            Party::Store(_) if self.is_disk_full() => return,
            Party::Store(peer) => {
                protocol::decode(frame).map(|message| self.handle_peer(now, peer, message))
            }
        };
        if let Err(error) = result {
            tracing::warn!(?from, %error, "dropped a frame");
        }
    }

    pub fn handle_tick(&mut self, now: Moment) {
        self.now = now;
        if !self.is_writable() {
            return;
        }
        self.tick_catch_up(now);
        if self.upkeep.tick(now, &self.config, &mut self.journal, &mut *self.contents) {
            self.save_standing();
            self.contents.checkpoint(&mut self.journal);
        }
        match (std::mem::replace(&mut self.was_short, self.journal.is_short()), self.was_short) {
            (false, true) => tracing::error!(lane = %self.lane, "the disk is full; refusing data"),
            (true, false) => tracing::info!(lane = %self.lane, "the disk has space again"),
            _ => {}
        }
    }

    pub fn wants_flush(&self) -> bool {
        let is_due = match self.disk_full_at {
            Some(at) => self.now - at >= FULL_DISK_RETRY,
            None if self.lane == Lane::Log || self.is_urgent => true,
            None => {
                self.now - self.last_sync >= PAGE_SYNC_INTERVAL
                    || self.journal.unsynced_bytes() >= PAGE_SYNC_BYTES
            }
        };
        is_due && !self.has_failed && self.journal.has_unsynced()
    }

    /// Whether so much waits for the next sync that it should come before any more input.
    pub fn is_batch_full(&self) -> bool {
        !self.is_disk_full() && self.journal.unsynced_bytes() >= FULL_BATCH_BYTES
    }

    /// Writes and syncs all that has gathered, and releases the frames that waited for it. After an
    /// error the replica is silent for good: only a new boot can tell what its disk now holds.
    pub fn flush(&mut self, now: Moment) -> Result<(), StoreError> {
        if self.has_failed {
            return Err(StoreError::Stopped);
        }
        let result = self.commit(now);
        self.has_failed = result.is_err();
        result
    }

    pub fn poll_frame(&mut self) -> Option<(Party, Bytes)> {
        self.released.pop_front()
    }

    pub fn pages_in(&self, tree: tidepool_base::TreeId) -> u64 {
        self.contents.pages_in(tree)
    }

    pub fn status(&self) -> LaneStatus {
        let (items, lost_items) = self.contents.count();
        LaneStatus {
            condition: self.condition(self.now),
            cluster: self.standing.cluster,
            spread: self.standing.cluster.and(Some(self.standing.spread)),
            stands_in_for: self.standing.stands_in_for.map(|seat| self.store_in(seat)),
            has_moved_in: self.moving_in.is_complete,
            items,
            lost_items,
            file_bytes: self.journal.file_bytes(),
            live_bytes: self.journal.live_bytes(),
            index_bytes: self.contents.memory_bytes() as u64,
            counters: self.journal.counters,
        }
    }

    fn commit(&mut self, now: Moment) -> Result<(), StoreError> {
        if !self.is_disk_full() && self.journal.has_unsynced() {
            self.upkeep.join_batch(&mut self.journal, &mut *self.contents);
        }
        if self.contents.take_amnesia(&mut self.journal) {
            // The empty table that took its place is in this batch, so all that was said since is
            // still held. From here on it is as if the replica had booted from a damaged disk.
            tracing::error!(lane = %self.lane, "a part of the index is damaged; catching up");
            self.held.clear();
            self.standing.note_damage();
            self.save_standing();
            self.start_catching_up(now);
        }
        let was_full = self.disk_full_at.take().is_some();
        if self.journal.commit()? == Commit::DiskFull {
            if !was_full {
                tracing::error!(lane = %self.lane, "the reserve is used up; waiting for space");
            }
            self.disk_full_at = Some(now);
            self.held.clear();
            return Ok(());
        }
        self.released.extend(self.held.drain(..));
        (self.last_sync, self.is_urgent) = (now, false);
        if self.catch_up.stage == Stage::Syncing {
            tracing::info!(lane = %self.lane, boot = self.standing.boots[self.seat], "caught up");
            self.catch_up.stage = Stage::Serving;
        }
        self.moving_in.is_complete = self.plan_move().is_some_and(|plan| plan.is_empty());
        self.upkeep.dead_segments.drain(..).try_for_each(|file| self.journal.remove(file))
    }

    fn handle_call(&mut self, now: Moment, node: Incarnation, call: Call) {
        let number = call.number;
        let can_wait = call.requests.iter().all(|(_, it)| matches!(it, Request::WritePage { .. }));
        let outcome = self.serve(now, node, call);
        let size = match &outcome {
            Outcome::Served { responses, .. } => {
                responses.iter().map(|(_, response)| 8 + response.payload_bytes()).sum()
            }
            _ => 0,
        };
        let frame = protocol::encode(&Reply { number, outcome }, size);
        match self.is_disk_full() {
            true => self.released.push_back((Party::Node(node), frame)),
            false => self.send(Party::Node(node), frame, !can_wait),
        }
    }

    fn serve(&mut self, now: Moment, node: Incarnation, mut call: Call) -> Outcome {
        let abstain = |condition: Condition| Outcome::Abstained { reason: condition.to_string() };
        let Some(cluster) = self.standing.cluster.filter(|_| self.is_writable()) else {
            return abstain(self.condition(now));
        };
        if call.cluster.is_some_and(|theirs| theirs != cluster) {
            return Outcome::Abstained { reason: "belongs to another cluster".to_owned() };
        } else if self.standing.fenced.contains(node.0.into()) {
            return Outcome::Fenced;
        }
        self.learn_boots(now, call.boots);
        self.learn_fences(call.spread, &call.fenced);
        let spread = self.standing.spread;
        if self.lane == Lane::Page && call.spread < Some(spread) {
            call.requests.clear();
        }

        let (stage, is_full) = (self.catch_up.stage, self.journal.is_short());
        for (_, request) in call.requests.iter().filter(|_| stage == Stage::Serving) {
            self.contents.expect(&mut self.journal, request);
        }
        let mut responses = Vec::with_capacity(call.requests.len());
        let mut reply_bytes = 0;
        for (ticket, request) in call.requests {
            // While it copies, a replica takes the nodes' writes, so that it is level when done.
            let is_write = matches!(request, Request::Append { .. } | Request::WritePage { .. });
            if is_write {
                self.catch_up.last_write = Some(now);
            }
            let least_stage = if is_write { Stage::Copying } else { Stage::Serving };
            // Nodes that hear of a full disk append little but the `DROP` that is the way out.
            let has_space = match &request {
                Request::Append { entry, .. } if is_full => self.journal.can_spare(entry.len()),
                _ => !(is_write && is_full),
            };
            if stage >= least_stage && has_space {
                if request.fences().is_some_and(|logs| self.standing.fenced.merge(&logs)) {
                    self.save_standing();
                }
                let has_room = reply_bytes < REPLY_BYTES;
                if let Some(response) =
                    self.contents.serve(&mut self.journal, node, request, has_room)
                {
                    reply_bytes += response.payload_bytes();
                    responses.push((ticket, response));
                }
            }
        }
        match stage {
            Stage::Serving => {
                Outcome::Served { cluster, spread, boots: self.standing.boots, is_full, responses }
            }
            _ => abstain(self.condition(now)),
        }
    }

    /// A later spread is a fence too: against nodes that would look for pages where they were.
    fn learn_fences(&mut self, spread: Option<Spread>, fenced: &RangeSet) {
        if self.standing.fenced.merge(fenced) {
            self.save_standing();
        }
        if let Some(spread) = spread.filter(|spread| *spread > self.standing.spread) {
            self.respread(spread);
        }
    }

    fn respread(&mut self, spread: Spread) {
        self.standing.spread = spread;
        self.save_standing();
        self.contents.respread(spread);
        self.moving_in = MovingIn::default();
        self.catch_up.forget_move();
    }

    fn learn_boots(&mut self, now: Moment, boots: Boots) {
        let mut has_changed = false;
        for (seat, (known, heard)) in self.standing.boots.iter_mut().zip(boots).enumerate() {
            if seat != self.seat && heard > *known {
                (*known, has_changed) = (heard, true);
                self.standing.stands_in_for.take_if(|absent| *absent == seat);
                self.catch_up.would_stand_in_for = None;
                if is_written_off(heard) {
                    self.catch_up.compare_afresh();
                }
            }
        }
        if has_changed {
            self.save_standing();
        }
        // The announcement of a boot that this disk has forgotten can arrive late, and void this
        // one.
        self.catch_up.rumoured_boot = self.catch_up.rumoured_boot.max(boots[self.seat]);
        if self.catch_up.stage > Stage::Introducing
            && boots[self.seat] > self.standing.boots[self.seat]
        {
            self.start_catching_up(now);
        }
    }

    fn save_standing(&mut self) {
        self.journal.note(&Record::Standing(self.standing.clone()));
        self.is_urgent = true;
    }

    fn send(&mut self, to: Party, frame: Bytes, is_urgent: bool) {
        self.is_urgent |= is_urgent && self.journal.has_unsynced();
        match self.journal.has_unsynced() {
            true => self.held.push((to, frame)),
            false => self.released.push_back((to, frame)),
        }
    }

    fn is_disk_full(&self) -> bool {
        self.disk_full_at.is_some()
    }

    fn is_writable(&self) -> bool {
        !self.has_failed && !self.is_disk_full()
    }
}
