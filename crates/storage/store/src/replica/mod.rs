//! One lane of one store, as a state machine.
//!
//! Requests take effect in memory at once. A frame that the replica makes is held back until all
//! that was appended before it is synced, so no one hears of anything that a crash could undo. Only
//! a reply that tells of nothing but synced pages and fences goes at once.
//!
//! All of its slices share the journal, the index, the fences and each sync. Boots and catching up are
//! for each slice alone: see [`share`].

mod attendance;
mod catch_up;
mod disk_work;
mod gossip;
mod inquest;
mod outbox;
mod progress;
mod questions;
mod register;
mod share;
mod source_trials;
mod succession;
mod trial;
mod upkeep;
mod waiver;
mod warrant;
mod witness;
mod write_off;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidepool_base::storage::{AMPLE_ROOM_FACTOR, Urgency};
use tidepool_base::{Incarnation, Moment, StoreId, planted};
use tidepool_store_client::map::{Role, StoreState};
use tidepool_store_client::protocol::{
    self, Call, MAX_ENTRY_BYTES, Outcome, Reply, Request, Response,
};
use tidepool_store_client::{Lane, RangeSet, Slice, StoreMap};

use self::attendance::Attendance;
use self::catch_up::Stage;
use self::disk_work::{DiskWork, Errand};
use self::outbox::{Frame, Outbox};
use self::progress::Counts;
use self::questions::Pace;
use self::register::Register;
use self::share::Share;
use self::source_trials::SourceTrials;
use self::trial::Trials;
use self::upkeep::Upkeep;
use crate::contents::{self, Contents};
use crate::journal::{BatchNumber, Journal, Location};
use crate::peer::{Body, PeerMessage};
use crate::record::{Doubts, Record, Standing, Start};
use crate::{Condition, Config, Disk, LaneStatus, PageCounts, StoreError, groups};

/// A reply takes no more pages or entries once it holds this much.
const REPLY_BYTES: usize = 8 << 20;
/// With this much, no commit has space set aside.
const AMPLE_ROOM: u64 = AMPLE_ROOM_FACTOR * MAX_ENTRY_BYTES as u64;

/// Who a frame is from or for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Node(Incarnation),
    Store(StoreId),
}

/// Hand it frames, and a tick every few milliseconds. When input is drained, call
/// [`start_flush`](Self::start_flush) if it [`wants_flush`](Self::wants_flush). Send what
/// [`poll_frame`](Self::poll_frame) yields, and have some thread run what
/// [`poll_job`](Self::poll_job) does.
pub struct Replica {
    config: Config,
    lane: Lane,
    journal: Journal,
    contents: Box<dyn Contents>,
    map: Arc<StoreMap>,
    /// When each of those who have had this map may get it again.
    next_whole_maps: BTreeMap<Party, Moment>,
    doubts: Doubts,
    birth: u64,
    fenced: RangeSet,
    register: Register,
    /// By slice, for those in which it has a role. One is missing while it is at work.
    shares: Vec<Option<Box<Share>>>,
    /// A share has found that the disk is old.
    has_found_damage: bool,
    /// The batch that has the last change to its [`Standing`].
    standing_batch: BatchNumber,
    counts: Counts,
    trials: Trials,
    source_trials: SourceTrials,
    /// It has learned its cluster from another store.
    was_empty: bool,
    attendance: Attendance,
    pace: Pace,
    last_number: u64,
    upkeep: Upkeep,
    disk_work: DiskWork,
    outbox: Outbox,
    was_short: bool,
    has_failed: bool,
    /// As of the last tick or frame.
    now: Moment,
}

impl Replica {
    /// Reads the journal on `disk`, which may be empty.
    pub fn open(
        config: Config,
        lane: Lane,
        disk: Box<dyn Disk>,
        now: Moment,
    ) -> Result<Replica, StoreError> {
        let (me, birth) = (config.me, disk.birth());
        let mut contents = contents::for_lane(lane, &config);
        let mut standing = Ok(Standing { store: me, birth, ..Standing::default() });
        let (mut counts, mut trials, mut source_trials) = (Counts::new(me), Vec::new(), Vec::new());
        let (mut register, mut panels) = (Register::default(), Vec::new());
        let mut journal = Journal::open(
            disk,
            config.segment_sizes(lane),
            lane == Lane::Page,
            config.seed,
            config.trusts_old_files,
            |journal, record, location| match record {
                Record::Placed(saved) => standing = Ok(saved),
                Record::Trials(saved) => trials = saved,
                Record::SourceTrials(saved) => source_trials = saved,
                Record::Register { returns, panels: saved } => {
                    (register, panels) = (Register { returns, has_record: true }, saved)
                }
                Record::Standing(saved) => standing = saved.migrate(lane, config.section_mask),
                Record::Progress(key, saved) => {
                    counts.replay(groups::store_of_count(me, key), saved)
                }
                record => contents.replay(journal, record, location),
            },
        )?;
        let Standing { store, map, mut doubts, birth: last_birth, fenced, shares } = standing?;
        if store != me {
            return Err(StoreError::WrongPlace { found: store, expected: me });
        }
        contents.finish_replay();
        counts.finish_replay(journal.position(), config.seed);
        doubts.is_copy |= birth != last_birth;
        let is_damaged = contents.take_amnesia(&mut journal) | journal.has_damage();

        let mut replica = Replica {
            config,
            lane,
            journal,
            contents,
            map: Arc::default(),
            next_whole_maps: BTreeMap::new(),
            doubts,
            birth,
            fenced,
            register,
            shares: Vec::new(),
            has_found_damage: false,
            standing_batch: BatchNumber::default(),
            counts,
            trials: Trials::default(),
            source_trials: SourceTrials::new(source_trials),
            was_empty: false,
            attendance: Attendance::default(),
            pace: Pace::default(),
            last_number: 0,
            upkeep: Upkeep::new(now),
            disk_work: DiskWork::default(),
            outbox: Outbox::default(),
            was_short: false,
            has_failed: false,
            now,
        };
        let (process, count) = (replica.next_number(), replica.progress_to_tell(false));
        replica.trials =
            Trials::new(Start { process, count, doubts, is_on_trial: true }, now, trials);
        if is_damaged {
            // In the first batch, whose list of segments covers up what is missing.
            replica.note_damage();
        }
        replica.draw_circle();
        replica.restore_shares(&map, &shares, &panels);
        Ok(replica)
    }

    /// Makes the replica part of a new cluster, durably by the next flush. Its peers learn from it.
    pub fn found(&mut self, now: Moment, map: &Arc<StoreMap>) -> Result<(), StoreError> {
        self.now = now;
        match self.map.cluster {
            Some(ours) if Some(ours) != map.cluster => {
                return Err(StoreError::AlreadyFounded(ours));
            }
            _ if !self.is_writable() => return Err(StoreError::Stopped),
            _ => self.follow_map(map),
        }
        Ok(())
    }

    /// For a map that the control plane has committed. The replica passes it on to all others.
    pub fn handle_map(&mut self, now: Moment, map: &Arc<StoreMap>) {
        self.now = now;
        // An empty disk must learn its cluster from a store that also knows what it once held.
        if (self.map.cluster.is_some() || self.doubts.has_lost_data) && self.is_writable() {
            self.follow_map(map);
        }
    }

    pub fn map(&self) -> &Arc<StoreMap> {
        &self.map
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
                protocol::decode(frame).map(|message| self.handle_message(now, peer, message))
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
        let is_suspicious = self.contents.take_suspicion();
        self.for_each_share(|share, replica| share.tick(replica, is_suspicious));
        self.judge_other_disks();
        self.review_doubts();
        self.send_heartbeats();
        self.report_to_witnesses();
        // Until a peer has answered, the files stay as they were found: the last release may need them.
        if self.attendance.has_heard_anyone() || self.map.stores.len() == 1 {
            self.go_on_reviewing(now);
            self.upkeep.tick(now, &self.config, &mut self.journal, &mut *self.contents);
        }
        self.go_on_cleaning(now);
        self.disk_work.jobs.extend(self.upkeep.scrub(now, &self.config, &self.journal));
        match (std::mem::replace(&mut self.was_short, self.journal.is_short()), self.was_short) {
            (false, true) => tracing::error!(lane = %self.lane, "the disk is full; refusing data"),
            (true, false) => tracing::info!(lane = %self.lane, "the disk has space again"),
            _ => {}
        }
    }

    /// Whether its map, fences and boot numbers are on the disk as they are in memory.
    pub fn is_standing_synced(&self) -> bool {
        self.standing_batch <= self.journal.last_synced()
    }

    pub fn poll_frame(&mut self) -> Option<(Party, Bytes)> {
        self.outbox.poll()
    }

    pub fn count_pages(&self, trees: &[tidepool_base::TreeId]) -> PageCounts {
        let by_tree = Vec::from_iter(trees.iter().map(|tree| self.contents.pages_in(*tree)));
        let mut counts = vec![None; self.shares.len()];
        for &Share { slice, .. } in self.holders() {
            counts[slice] = by_tree.iter().map(|by_slice| by_slice.get(slice).copied()).collect();
        }
        counts
    }

    pub fn status(&self) -> LaneStatus {
        let (items, lost_items) = self.contents.count();
        LaneStatus {
            condition: self.condition(),
            cluster: self.map.cluster,
            serving: self.serving().map(|share| share.slice).collect(),
            slice_count: self.shares.len(),
            handing_over: self.shares().filter(|it| it.hands_over()).map(|it| it.slice).collect(),
            stands_in_for: self.stood_in_for(),
            has_lost_data: self.shares().any(|share| share.has_lost_data(self.doubts)),
            items,
            lost_items,
            file_bytes: self.journal.file_bytes(),
            live_bytes: self.journal.live_bytes(),
            index_bytes: (self.contents.memory_bytes() + self.journal.kept_bytes()) as u64,
            counters: self.journal.counters,
        }
    }

    /// That of the seat which is worst off.
    fn condition(&self) -> Condition {
        let troubles = self.shares().filter_map(|share| share.trouble(self));
        let gravity = |condition: &Condition| match condition {
            Condition::Foreign { .. } => 3,
            Condition::Bereft { .. } => 2,
            Condition::WaitingFor(_) => 1,
            _ => 0,
        };
        let state = self.map.store(self.config.me).map(|entry| entry.state);
        match troubles.max_by_key(gravity) {
            _ if self.is_disk_full() => Condition::DiskFull,
            _ if state.is_none() && self.doubts.has_lost_data => Condition::Bereft { with: None },
            _ if state.is_none() => Condition::Unfounded,
            _ if state == Some(StoreState::Removed) => Condition::Removed,
            Some(_) if self.journal.is_desperate() => Condition::DiskFull,
            Some(trouble) => trouble,
            None if self.journal.is_short() => Condition::ShortOfSpace,
            // Its map may be an old one, which gives it fewer seats than it has.
            None if self.is_on_trial() => Condition::Starting,
            None => Condition::Serving,
        }
    }

    fn handle_message(&mut self, now: Moment, peer: StoreId, message: Box<PeerMessage>) {
        // A peer repeats a question that takes long, which must not make the disk slower still.
        if !self.disk_work.has_errand_for(peer, &message) {
            let tables = self.contents.locate_index_for_peer(&self.journal, &message.body);
            self.fetch_for(now, Errand::PeerLookup(peer, message), tables);
        }
    }

    fn look_up_for_peer(&mut self, now: Moment, peer: StoreId, message: Box<PeerMessage>) {
        let wanted = match &message.body {
            Body::Question { question, .. } => {
                self.contents.locate_answer(&mut self.journal, question, self.config.transfer_bytes)
            }
            _ => Vec::new(),
        };
        self.fetch_for(now, Errand::Question(peer, message), wanted);
    }

    fn handle_call(&mut self, now: Moment, node: Incarnation, call: Call) {
        let tables =
            self.locate(node, &call, Stage::Copying, |contents, journal, request, wanted| {
                contents.locate_index(journal, request, wanted);
            });
        self.fetch_for(now, Errand::Lookup(node, call), tables);
    }

    fn look_up(&mut self, now: Moment, node: Incarnation, call: Call) {
        let pieces = self.locate(node, &call, Stage::Serving, Contents::locate);
        self.fetch_for(now, Errand::Call(node, call), pieces);
    }

    /// What `add` finds for the call's requests, up to about a reply's worth.
    fn locate(
        &mut self,
        node: Incarnation,
        call: &Call,
        least_stage: Stage,
        add: impl Fn(&mut (dyn Contents + 'static), &mut Journal, &Request, &mut Vec<Location>),
    ) -> Vec<Location> {
        let (mut wanted, mut wanted_bytes) = (Vec::new(), 0);
        for (_, request) in &call.requests {
            if self.lane == Lane::Log || !self.is_writable() || wanted_bytes >= REPLY_BYTES {
                break;
            } else if self.stage_for(node, request) < least_stage {
                continue;
            }
            let before = wanted.len();
            add(&mut *self.contents, &mut self.journal, request, &mut wanted);
            wanted_bytes += wanted[before..].iter().map(|it| it.size_bytes()).sum::<usize>();
        }
        wanted
    }

    fn answer_call(&mut self, node: Incarnation, call: Call) {
        let (number, requests) = (call.number, || call.requests.iter().map(|(_, request)| request));
        // That includes a probe, which is to tell whether the disk works.
        let can_wait = requests().all(|request| matches!(request, Request::WritePage { .. }));
        let is_settled = !can_wait
            && self.is_writable()
            && requests().all(|request| {
                *request == Request::Confirm || self.contents.is_settled(&mut self.journal, request)
            });
        let failures = self.journal.counters.checksum_failures;

        let callers_version = call.map.version;
        let outcome = self.serve(node, call);
        let size = match &outcome {
            Outcome::Served { responses, .. } => {
                responses.iter().map(|(_, response)| 32 + response.payload_bytes()).sum()
            }
            _ => 0,
        };
        let has_found_damage = self.journal.counters.checksum_failures > failures;
        let goes_at_once =
            self.is_disk_full() || (is_settled && !has_found_damage && self.is_standing_synced());
        let (oldest_owed, progress) =
            (self.outbox.oldest_owed(node, number), self.progress_to_tell(!goes_at_once));
        let map = self.map_news(Party::Node(node), callers_version);
        let reply = Reply { number, oldest_owed, map, progress, outcome };
        let (to, bytes) = (Party::Node(node), protocol::encode(&reply, size));
        let frame = Frame { to, call: Some(number), bytes };
        if goes_at_once {
            self.outbox.release(frame);
        } else {
            self.send(frame, !can_wait);
        }
    }

    fn serve(&mut self, node: Incarnation, call: Call) -> Outcome {
        let abstain = |it: &Replica| Outcome::Abstained { reason: it.condition().to_string() };
        if self.map.cluster.is_none() || !self.is_writable() {
            return abstain(self);
        } else if call.map.cluster.is_some() && call.map.cluster != self.map.cluster {
            return Outcome::Abstained { reason: "belongs to another cluster".to_owned() };
        }
        // A node that has been fenced is as good a witness as any.
        call.map.whole.iter().for_each(|map| self.follow_map(map));
        self.learn_progress(call.progress);
        if self.fenced.contains(node.0.into()) && !planted!(no_fence) {
            // A node that has lost the stores takes `Fenced` for a sign that it has them back.
            return if self.has_a_say() { Outcome::Fenced } else { abstain(self) };
        }
        if call.map.version == self.map.version {
            for (slice, boots) in call.boots {
                self.with_share(slice, |share, replica| share.learn_boots(replica, boots));
            }
        }
        self.learn_fences(&call.fenced);

        let mut responses = Vec::with_capacity(call.requests.len());
        let mut reply_bytes = 0;
        for (ticket, request) in call.requests {
            // While it copies, a replica takes the nodes' writes, so that it is level when done.
            let is_write = matches!(request, Request::Append { .. } | Request::WritePage { .. });
            if is_write {
                self.pace.last_write = Some(self.now);
            }
            let least_stage = if is_write { Stage::Copying } else { Stage::Serving };
            if self.stage_for(node, &request) >= least_stage && self.can_afford(node, &request) {
                request.fences().inspect(|logs| self.learn_fences(logs));
                let has_room = reply_bytes < REPLY_BYTES;
                let response = match request {
                    Request::SetAside { bytes } => {
                        let is_granted =
                            bytes < AMPLE_ROOM && self.journal.set_aside(self.now, node, bytes);
                        Some(if is_granted { Response::Done } else { Response::NoSpace })
                    }
                    Request::Confirm => {
                        self.disk_work.last_confirmation = Some(self.now);
                        Some(Response::Done)
                    }
                    _ => self.contents.serve(&mut self.journal, node, request, has_room),
                };
                if let Some(response) = response {
                    reply_bytes += response.payload_bytes();
                    responses.push((ticket, response));
                }
            }
        }
        if !self.has_a_say() {
            return abstain(self);
        }
        Outcome::Served {
            slice_count: self.shares.len(),
            seats: self.serving().map(|share| (share.slice, share.standing.boots)).collect(),
            is_full: self.journal.is_short(),
            room: Some(self.journal.room()).filter(|it| *it < AMPLE_ROOM),
            responses,
        }
    }

    /// Whether it serves some slice, or has only seats that it has just been given.
    fn has_a_say(&self) -> bool {
        self.serving().next().is_some() || self.holders().all(Share::is_succeeding)
    }

    /// How far it is with the slice that the request is for. One for all slices needs any to be served.
    fn stage_for(&self, node: Incarnation, request: &Request) -> Stage {
        let slice = match *request {
            _ if self.shares.len() == 1 => 0,
            Request::Append { .. }
            | Request::Trim { .. }
            | Request::SetAside { .. }
            | Request::Confirm => self.map.slice_of_log(node),
            Request::Promise { log, .. }
            | Request::Copy { log, .. }
            | Request::Accept { log, .. }
            | Request::Settle { log, .. }
            | Request::ReadLog { log, .. } => self.map.slice_of_log(log),
            Request::ReadPage { page, .. } | Request::WritePage { page, .. } => {
                self.map.slice_of_page(page)
            }
            Request::DeleteLogs { .. } | Request::Fence | Request::DropTree { .. } => {
                self.serving().next().map_or(Slice::MAX, |share| share.slice)
            }
        };
        let share = self.shares.get(slice).and_then(Option::as_ref);
        share.filter(|it| it.role == Role::Holder).map(|it| it.catch_up.stage).unwrap_or_default()
    }

    /// Whether there is space for the request, or it is worth what it would take of the reserve.
    fn can_afford(&mut self, node: Incarnation, request: &Request) -> bool {
        let is_worth_it = match request {
            // Nodes that hear of a full disk append little but the `DROP` that is the way out.
            Request::Append { .. } => true,
            Request::WritePage { .. } if !self.journal.is_short() => true,
            Request::WritePage { page, piece, .. }
                if self.contents.has_no_use_for(&mut self.journal, *page, piece.version) =>
            {
                return true;
            }
            Request::WritePage { urgency, .. } => match urgency {
                _ if planted!(awaited_write_not_hastened) => false,
                Urgency::Routine => false,
                Urgency::FreesLogs => !self.journal.is_desperate(),
                Urgency::Awaited => true,
            },
            _ => return true,
        };
        is_worth_it && self.journal.make_room(node, request.size_bytes())
    }

    fn learn_fences(&mut self, fenced: &RangeSet) {
        if self.fenced.merge(fenced) {
            self.save_standing();
        }
    }

    fn standing(&self) -> Standing {
        Standing {
            store: self.config.me,
            map: self.map.clone(),
            doubts: self.doubts,
            birth: self.birth,
            fenced: self.fenced.clone(),
            shares: self.shares().map(|share| (share.slice, share.standing)).collect(),
        }
    }

    /// It is written once, as it is when the open batch is sealed.
    fn save_standing(&mut self) {
        self.journal.owe_note();
        (self.standing_batch, self.disk_work.is_urgent) = (self.journal.last_used(), true);
    }

    /// One that no other run of this store has drawn.
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.config.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(self.last_number)
    }

    fn send(&mut self, frame: Frame, is_urgent: bool) {
        self.disk_work.is_urgent |= is_urgent && self.journal.wants_seal();
        match self.journal.last_used() > self.journal.last_synced()
            && !planted!(acknowledge_before_sync)
        {
            true => self.outbox.hold(self.journal.last_used(), frame),
            false => self.outbox.release(frame),
        }
    }

    fn is_disk_full(&self) -> bool {
        self.disk_work.disk_full_at.is_some()
    }

    fn is_writable(&self) -> bool {
        !self.has_failed && !self.is_disk_full()
    }
}
