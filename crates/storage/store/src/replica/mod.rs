//! One lane of one store, as a state machine.
//!
//! Requests take effect in memory at once. A frame that the replica makes is held back until all
//! that was appended before it is synced, so no one hears of anything that a crash could undo. Only
//! a reply that tells of nothing but synced pages goes at once.

mod catch_up;
mod disk_work;
mod inquest;
mod moving_in;
mod outbox;
mod progress;
mod upkeep;
mod witness;
mod write_off;

use bytes::Bytes;
use tidepool_base::storage::Urgency;
use tidepool_base::{ClusterId, Incarnation, Moment, StoreId, planted};
use tidepool_store_client::protocol::{
    self, Boots, Call, MAX_ENTRY_BYTES, Outcome, Progress, Reply, Request, is_written_off,
};
use tidepool_store_client::{COPIES, Lane, RangeSet, Seat, Spread};

use self::catch_up::{CatchUp, Stage};
use self::disk_work::{DiskWork, Errand};
use self::moving_in::MovingIn;
use self::outbox::{Frame, Outbox};
use self::progress::Counts;
use self::upkeep::Upkeep;
use self::witness::Witnessing;
use self::write_off::Attendance;
use crate::contents::{self, Contents};
use crate::journal::{BatchNumber, Journal, Location};
use crate::peer::{Body, PeerMessage};
use crate::record::{Record, Standing};
use crate::{Condition, Config, Disk, LaneStatus, StoreError};

/// A reply takes no more pages or entries once it holds this much.
const REPLY_BYTES: usize = 8 << 20;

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
    seat: Seat,
    journal: Journal,
    contents: Box<dyn Contents>,
    standing: Standing,
    /// The batch that has its last change.
    standing_batch: BatchNumber,
    counts: Counts,
    /// Until then it finishes no boot beside a peer that is not whole. See [`Config::hearing`].
    hearing_ends: Moment,
    catch_up: CatchUp,
    attendance: Attendance,
    witnessing: Witnessing,
    moving_in: MovingIn,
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
        let (seat, mut progress) = (config.layout.place_of(me).1, [Progress::default(); COPIES]);
        let mut witnessing = Witnessing::default();
        let mut journal = Journal::open(
            disk,
            config.segment_sizes(lane),
            lane == Lane::Page,
            config.seed,
            config.trusts_old_files,
            |journal, record, location| match record {
                Record::Standing(saved) => standing = saved,
                Record::Progress(seat, saved) if seat < COPIES => progress[seat] = saved,
                Record::Progress(seat, saved) => witnessing.replay(seat, saved),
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
        let is_damaged = contents.take_amnesia(&mut journal) | journal.has_damage();

        let counts = Counts::replayed(progress, progress[seat], journal.position());
        let mut replica = Replica {
            config,
            lane,
            seat,
            journal,
            contents,
            standing,
            standing_batch: BatchNumber::default(),
            counts,
            hearing_ends: now + config.hearing,
            catch_up: CatchUp::default(),
            attendance: Attendance::new(now),
            witnessing,
            moving_in: MovingIn::default(),
            upkeep: Upkeep::new(now),
            disk_work: DiskWork::default(),
            outbox: Outbox::default(),
            was_short: false,
            has_failed: false,
            now,
        };
        if is_damaged {
            // In the first batch, whose list of segments covers up what is missing.
            replica.standing.note_damage();
            replica.save_standing();
        }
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
        self.tick_catch_up(now);
        self.send_heartbeats(now);
        self.report_to_witnesses(now);
        self.go_on_reviewing(now);
        // Until a peer has answered, the files stay as they were found: the last release may need them.
        if self.catch_up.stage > Stage::Introducing || self.attendance.has_heard_a_peer {
            let Replica { config, journal, contents, standing, .. } = self;
            self.upkeep.tick(now, config, journal, &mut **contents, standing);
        }
        self.go_on_cleaning(now);
        self.disk_work.jobs.extend(self.upkeep.scrub(now, &self.config, &self.journal));
        match (std::mem::replace(&mut self.was_short, self.journal.is_short()), self.was_short) {
            (false, true) => tracing::error!(lane = %self.lane, "the disk is full; refusing data"),
            (true, false) => tracing::info!(lane = %self.lane, "the disk has space again"),
            _ => {}
        }
    }

    /// Whether its cluster, fences and boot numbers are on the disk as they are in memory.
    pub fn is_standing_synced(&self) -> bool {
        self.standing_batch <= self.journal.last_synced()
    }

    pub fn poll_frame(&mut self) -> Option<(Party, Bytes)> {
        self.outbox.poll()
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
            index_bytes: (self.contents.memory_bytes() + self.journal.kept_bytes()) as u64,
            counters: self.journal.counters,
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
            Body::Question(question) => {
                self.contents.locate_answer(&mut self.journal, question, self.config.transfer_bytes)
            }
            Body::Answer(_) | Body::Witness { .. } => Vec::new(),
        };
        self.fetch_for(now, Errand::Question(peer, message), wanted);
    }

    fn handle_call(&mut self, now: Moment, node: Incarnation, call: Call) {
        let tables = self.locate(&call, Stage::Copying, |contents, journal, request, wanted| {
            contents.locate_index(journal, request, wanted);
        });
        self.fetch_for(now, Errand::Lookup(node, call), tables);
    }

    fn look_up(&mut self, now: Moment, node: Incarnation, call: Call) {
        let pieces = self.locate(&call, Stage::Serving, Contents::locate);
        self.fetch_for(now, Errand::Call(node, call), pieces);
    }

    /// What `add` finds for the call's requests, up to about a reply's worth.
    fn locate(
        &mut self,
        call: &Call,
        least_stage: Stage,
        add: impl Fn(&mut (dyn Contents + 'static), &mut Journal, &Request, &mut Vec<Location>),
    ) -> Vec<Location> {
        let (mut wanted, mut wanted_bytes) = (Vec::new(), 0);
        let serves = self.catch_up.stage >= least_stage && self.is_writable();
        for (_, request) in &call.requests {
            if !serves || wanted_bytes >= REPLY_BYTES {
                break;
            }
            let before = wanted.len();
            add(&mut *self.contents, &mut self.journal, request, &mut wanted);
            wanted_bytes += wanted[before..].iter().map(|it| it.size_bytes()).sum::<usize>();
        }
        wanted
    }

    fn answer_call(&mut self, now: Moment, node: Incarnation, call: Call) {
        let (number, requests) = (call.number, || call.requests.iter().map(|(_, request)| request));
        // That includes a probe, which is to tell whether the disk works.
        let can_wait = requests().all(|request| matches!(request, Request::WritePage { .. }));
        let is_settled = !can_wait
            && self.is_writable()
            && requests().all(|request| self.contents.is_settled(&mut self.journal, request));
        let failures = self.journal.counters.checksum_failures;

        let outcome = self.serve(now, node, call);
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
        let reply = Reply { number, oldest_owed, progress, outcome };
        let (to, bytes) = (Party::Node(node), protocol::encode(&reply, size));
        let frame = Frame { to, call: Some(number), bytes };
        if goes_at_once {
            self.outbox.release(frame);
        } else {
            self.send(frame, !can_wait);
        }
    }

    fn serve(&mut self, now: Moment, node: Incarnation, mut call: Call) -> Outcome {
        let abstain = |condition: Condition| Outcome::Abstained { reason: condition.to_string() };
        let Some(cluster) = self.standing.cluster.filter(|_| self.is_writable()) else {
            return abstain(self.condition(now));
        };
        if call.cluster.is_some_and(|theirs| theirs != cluster) {
            return Outcome::Abstained { reason: "belongs to another cluster".to_owned() };
        }
        // A node that has been fenced is as good a witness as any.
        self.learn_progress(now, call.progress);
        if self.standing.fenced.contains(node.0.into()) && !planted!(no_fence) {
            // A node that has lost the stores takes `Fenced` for a sign that it has them back.
            let serves = self.catch_up.stage == Stage::Serving;
            return if serves { Outcome::Fenced } else { abstain(self.condition(now)) };
        }
        self.learn_boots(now, call.boots);
        self.learn_fences(call.spread, &call.fenced);
        let spread = self.standing.spread;
        if self.lane == Lane::Page && call.spread < Some(spread) {
            call.requests.clear();
        }

        let stage = self.catch_up.stage;
        let mut responses = Vec::with_capacity(call.requests.len());
        let mut reply_bytes = 0;
        for (ticket, request) in call.requests {
            // While it copies, a replica takes the nodes' writes, so that it is level when done.
            let is_write = matches!(request, Request::Append { .. } | Request::WritePage { .. });
            if is_write {
                self.catch_up.last_write = Some(now);
            }
            let least_stage = if is_write { Stage::Copying } else { Stage::Serving };
            if stage >= least_stage && self.can_afford(&request) {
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
                let Standing { is_alone, boots, .. } = self.standing;
                let is_full = self.journal.is_short();
                let room = Some(self.journal.room()).filter(|it| *it < MAX_ENTRY_BYTES as u64);
                Outcome::Served { cluster, is_alone, spread, boots, is_full, room, responses }
            }
            _ => abstain(self.condition(now)),
        }
    }

    /// Whether there is space for the request, or it is worth what it would take of the reserve.
    fn can_afford(&mut self, request: &Request) -> bool {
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
        is_worth_it && self.journal.make_room(request.size_bytes())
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
        (self.standing_batch, self.disk_work.is_urgent) = (self.journal.last_used(), true);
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
