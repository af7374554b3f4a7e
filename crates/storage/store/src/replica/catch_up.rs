//! Catching up after a boot, and staying level with the peers from then on.
//!
//! A store can't tell that its disk is old, so every boot follows the same plan:
//!
//! 1. *Introduce* itself to each peer, and learn the highest boot number that it ever had.
//! 2. *Announce* the next number to each peer. That voids all that it acknowledged before and that
//!    has not yet made a quorum. The answers bring the fences, so it can take writes from here on.
//! 3. *Sweep* each peer for what that one holds. Every quorum that it was part of had one of them.
//!
//! Only then does it answer nodes. It goes on sweeping its peers in turn, for what it missed. A peer
//! that was written off beforehand is left out of all three steps; see [`super::write_off`].
//!
//! A sweep has a few questions under way at once, or a slow network would set its pace. While nodes
//! are writing it keeps to a set number of bytes a second, since it shares their disks and links.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::{Seat, protocol};

use super::inquest::Inquest;
use super::outbox::Frame;
use super::write_off::boot_after;
use super::{Party, Replica};
use crate::Condition;
use crate::contents::Purpose;
use crate::peer::{Answer, Body, PeerMessage, Question};
use crate::record::Standing;

/// Questions that cost the peer nothing are repeated sooner.
const QUICK_RETRY: Duration = Duration::from_millis(25);
const RETRY: Duration = Duration::from_millis(400);
/// How often those two waits may be doubled, on a link that is slow.
const MAX_SLOWNESS: u32 = 4;
/// After this long without an answer the peer is reported as missing, or is passed over.
const PATIENCE: Duration = Duration::from_secs(1);
/// A move that is given up must list its source again from the start.
const MOVE_PATIENCE: Duration = Duration::from_secs(5);
/// Copying makes way for the nodes for this long after one has sent data.
const BUSY: Duration = Duration::from_millis(100);
/// A copy that has fallen behind its pace may make up for this much time at once.
const MAX_BURST: Duration = Duration::from_millis(20);
const MAX_PENDING: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Introduce(StoreId),
    ChooseBoot,
    Announce(StoreId),
    Sweep(StoreId),
    Serve,
    /// These two are for [`super::moving_in`].
    Close(StoreId),
    MoveFrom(StoreId),
    /// And these for [`super::inquest`].
    OpenInquest,
    Inquire(StoreId),
    CloseInquest,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    #[default]
    Introducing,
    Announcing,
    Copying,
    /// It serves as soon as what it has copied is synced.
    Syncing,
    Serving,
}

#[derive(Default)]
pub(super) struct CatchUp {
    pub stage: Stage,
    /// The highest number that others have for this replica's boot.
    pub rumoured_boot: u64,
    rumoured_sound_boot: u64,
    /// A peer was not whole, so this replica's own disk may have to be relied on.
    has_unwell_peer: bool,
    plan: VecDeque<Step>,
    is_sweeping: bool,
    /// Oldest first, and all for the step at the front of the plan.
    pending: Vec<Pending>,
    last_number: u64,
    /// When an answer last came that was awaited, and when its question was first asked.
    last_answer: (Moment, Moment),
    /// The last question that was answered after it had been repeated. A second answer shows that the
    /// first was only slow, and raises `slowness`.
    repeated: Option<u64>,
    slowness: u32,
    obstacle: Option<Condition>,
    /// Set by an operator, for this catch-up only: the peers to do without.
    excused: Option<Vec<StoreId>>,
    /// The written-off peer that this catch-up does without.
    spared: Option<StoreId>,
    /// What the sweep that is under way will earn, if its source stays whole.
    pub would_stand_in_for: Option<Seat>,
    last_swept: Option<StoreId>,
    last_start: Moment,
    last_end: Moment,
    is_suspicious: bool,
    is_turn_to_move: bool,
    /// When a node last sent data.
    pub last_write: Option<Moment>,
    /// A sweep asks nothing before this.
    rest_until: Moment,
    pub inquest: Inquest,
}

struct Pending {
    number: u64,
    peer: StoreId,
    question: Question,
    first_asked: Moment,
    last_asked: Moment,
}

impl CatchUp {
    pub fn forget_move(&mut self) {
        if self.is_moving() {
            self.abandon_plan();
        }
    }

    /// Gives up a background sweep for one that starts soon.
    pub fn compare_afresh(&mut self) {
        if self.stage == Stage::Serving && !self.is_moving() {
            self.abandon_plan();
        }
        self.is_suspicious = true;
    }

    fn abandon_plan(&mut self) {
        self.plan.clear();
        (self.pending, self.is_sweeping) = (Vec::new(), false);
    }

    fn is_moving(&self) -> bool {
        matches!(self.plan.front(), Some(Step::Close(_) | Step::MoveFrom(_)))
    }
}

impl Replica {
    pub(super) fn start_catching_up(&mut self, now: Moment) {
        self.promise_progress();
        let peers = || self.config.layout.peers_of(self.config.me);
        let plan = (peers().map(Step::Introduce))
            .chain([Step::ChooseBoot])
            .chain(peers().map(Step::Announce))
            .chain(peers().map(Step::Sweep).filter(|_| !planted!(wiped_store_says_absent)))
            .chain([Step::Serve]);
        let CatchUp { rumoured_boot, rumoured_sound_boot, last_number, .. } = self.catch_up;
        let (plan, excused) = (plan.collect(), self.catch_up.excused.take());
        self.catch_up = CatchUp {
            plan,
            rumoured_boot,
            rumoured_sound_boot,
            last_number,
            excused,
            inquest: Inquest::at_boot(self.contents.losses()),
            ..CatchUp::default()
        };
        self.advance(now);
    }

    /// The operator's override: finish catching up without these peers, and even if a second store
    /// has lost data too. Writes that only the missing copies held are lost, acknowledged or not.
    pub fn accept_loss(&mut self, now: Moment, without: &[StoreId]) {
        if self.catch_up.stage < Stage::Syncing && self.is_writable() {
            tracing::warn!(lane = %self.lane, ?without, "an operator accepts the loss of data");
            self.catch_up.excused = Some(without.to_vec());
            self.start_catching_up(now);
        }
    }

    pub(super) fn condition(&self, now: Moment) -> Condition {
        let CatchUp { stage, obstacle, pending, .. } = &self.catch_up;
        match (stage, obstacle, pending.first()) {
            _ if self.is_disk_full() => Condition::DiskFull,
            (Stage::Serving, ..) if self.journal.is_short() => Condition::ShortOfSpace,
            (Stage::Serving, ..) => Condition::Serving,
            _ if self.journal.is_desperate() => Condition::DiskFull,
            (_, Some(obstacle), _) => obstacle.clone(),
            (Stage::Copying, _, Some(pending)) if now - pending.first_asked < PATIENCE => {
                Condition::Copying { from: pending.peer, percent: self.contents.sweep_percent() }
            }
            (_, _, Some(pending)) => Condition::WaitingFor(pending.peer),
            (_, _, None) => match self.catch_up.plan.front() {
                Some(&Step::Sweep(from)) => {
                    Condition::Copying { from, percent: self.contents.sweep_percent() }
                }
                _ => Condition::Starting,
            },
        }
    }

    pub(super) fn tick_catch_up(&mut self, now: Moment) {
        let is_serving = self.catch_up.stage == Stage::Serving;
        self.catch_up.is_suspicious |= self.contents.take_suspicion();
        let patience = if self.catch_up.is_moving() { MOVE_PATIENCE } else { PATIENCE };
        let CatchUp { last_answer: (answered, answered_question), slowness, .. } = self.catch_up;
        let (patience, retry) = (patience * (1 << slowness), RETRY * (1 << slowness));
        match self.catch_up.pending.first() {
            Some(pending) if is_serving && now - pending.first_asked.max(answered) >= patience => {
                self.catch_up.plan.clear();
                self.catch_up.is_suspicious = true;
                self.finish_step(now);
            }
            Some(_) if self.catch_up.is_sweeping => {
                for position in 0..self.catch_up.pending.len() {
                    // Answers are large, and wait for each other. One is missed when a later one has
                    // overtaken it, or when it is the next and none has come for a while.
                    let asked = self.catch_up.pending[position].last_asked;
                    let is_missed = match asked < answered_question {
                        true => now - asked >= retry,
                        false => position == 0 && now - asked.max(answered) >= retry,
                    };
                    if is_missed {
                        self.ask(now, position);
                    }
                }
                self.advance(now);
            }
            Some(Pending { question, last_asked, .. }) => {
                let is_cheap = matches!(question, Question::Introduce | Question::Announce);
                let is_due = now - *last_asked >= if is_cheap { QUICK_RETRY } else { RETRY };
                match self.catch_up.plan.get(1) {
                    _ if !is_due => {}
                    // The other peer may know that this one need not be waited for.
                    Some(Step::Introduce(_)) if self.catch_up.obstacle.is_none() => {
                        self.catch_up.plan.swap(0, 1);
                        self.catch_up.pending.clear();
                        self.advance(now);
                    }
                    _ => self.ask(now, 0),
                }
            }
            None if is_serving && self.catch_up.plan.is_empty() => self.plan_next(now),
            None => self.advance(now),
        }
    }

    pub(super) fn handle_peer(&mut self, now: Moment, peer: StoreId, message: PeerMessage) {
        let PeerMessage { number, sender, progress, is_whole, misses, body } = message;
        if let Body::Witness { yours } = body {
            return self.hear_witness(now, &sender, progress, yours);
        }
        let seat = self.seat_of_peer(peer);
        let is_peer = seat.is_some();
        let is_kin = sender.store == peer && self.hear_from(now, &sender, is_peer);
        if let Some(seat) = seat.filter(|_| is_kin) {
            self.attendance.hear(now, seat);
            self.learn_progress(now, progress);
            self.catch_up.has_unwell_peer |= !is_whole;
            self.write_off(now, misses.filter(|_| is_whole));
        }
        // Another group gets only what this replica would tell a node.
        let least_stage = if is_peer { Stage::Announcing } else { Stage::Serving };
        match body {
            Body::Witness { .. } => {}
            Body::Question(question) => {
                let answer = match question {
                    Question::Introduce => Some(Answer::Noted),
                    _ if !is_kin || self.catch_up.stage < least_stage => None,
                    Question::Announce => Some(Answer::Noted),
                    _ => self.contents.answer(
                        &mut self.journal,
                        question,
                        self.config.transfer_bytes,
                        seat.map(|seat| self.counts.last_level_with(seat)).unwrap_or_default(),
                    ),
                };
                if let Some(answer) = answer {
                    self.send_to_peer(peer, number, Body::Answer(answer));
                }
            }
            Body::Answer(answer) => {
                if self.catch_up.repeated.take_if(|it| *it == number).is_some() {
                    self.catch_up.slowness = MAX_SLOWNESS.min(self.catch_up.slowness + 1);
                }
                let mut pending = self.catch_up.pending.iter();
                let awaited = pending.position(|it| (it.number, it.peer) == (number, peer));
                if let Some(position) = awaited.filter(|_| self.has_room_for(&answer)) {
                    self.catch_up.obstacle = self.obstacle(peer, &sender);
                    self.catch_up.would_stand_in_for.take_if(|_| !is_whole);
                    if self.catch_up.obstacle.is_none() {
                        let Pending { question, first_asked, last_asked, .. } =
                            self.catch_up.pending.remove(position);
                        self.catch_up.last_answer = (now, first_asked);
                        if self.catch_up.is_sweeping && last_asked > first_asked {
                            self.catch_up.repeated = Some(number);
                        }
                        self.handle_answer(now, &sender, question, answer);
                    }
                } else if awaited.is_some() && self.catch_up.stage == Stage::Copying {
                    // A sweep begins with what the peer has dropped or trimmed, which may make room.
                    let catch_up = &mut self.catch_up;
                    (catch_up.pending, catch_up.is_sweeping) = (Vec::new(), false);
                    catch_up.rest_until = now + RETRY;
                }
            }
        }
    }

    /// Copies may draw on the reserve only to finish a boot. Otherwise three full stores could
    /// never again serve the request that frees their space.
    fn has_room_for(&self, answer: &Answer) -> bool {
        let is_booting = self.catch_up.stage < Stage::Serving;
        let bytes = answer.payload_bytes().filter(|_| self.journal.is_short());
        bytes.is_none_or(|bytes| is_booting && self.journal.has_room_to_boot(bytes))
    }

    /// Takes on what the other store knows. Returns whether it is of this cluster.
    fn hear_from(&mut self, now: Moment, theirs: &Standing, is_peer: bool) -> bool {
        // An empty store learns its cluster only from a peer. A whole group that is empty has no
        // way to learn what it once held.
        if is_peer && self.standing.cluster.is_none() && theirs.cluster.is_some() {
            self.standing.cluster = theirs.cluster;
            self.respread(theirs.spread);
        }
        let is_kin = theirs.cluster.is_some() && theirs.cluster == self.standing.cluster;
        if is_kin {
            self.learn_fences(Some(theirs.spread), &theirs.fenced);
        }
        if is_kin && is_peer {
            self.learn_sound_boots(theirs);
            self.learn_boots(now, theirs.boots);
        }
        is_kin
    }

    fn learn_sound_boots(&mut self, theirs: &Standing) {
        let before = self.standing.sound_boots;
        for (seat, heard) in theirs.sound_boots.into_iter().enumerate() {
            let known = match seat == self.seat {
                true => &mut self.catch_up.rumoured_sound_boot,
                false => &mut self.standing.sound_boots[seat],
            };
            *known = heard.max(*known);
        }
        if self.standing.sound_boots != before {
            self.save_standing();
        }
    }

    /// Why this peer's answers can't bring the replica up to date.
    fn obstacle(&self, peer: StoreId, sender: &Standing) -> Option<Condition> {
        if let (Some(ours), Some(theirs)) = (self.standing.cluster, sender.cluster)
            && ours != theirs
        {
            return Some(Condition::Foreign { peer, theirs, ours });
        }
        (self.standing.shares_a_loss_with(sender)
            && self.catch_up.stage > Stage::Introducing
            && self.catch_up.excused.is_none())
        .then_some(Condition::Bereft { with: Some(peer) })
    }

    fn handle_answer(
        &mut self,
        now: Moment,
        sender: &Standing,
        question: Question,
        answer: Answer,
    ) {
        if self.catch_up.is_sweeping {
            let before = self.journal.open_bytes();
            self.contents.absorb(&mut self.journal, question, answer);
            let copied = self.journal.open_bytes() - before;
            self.journal.counters.copied_bytes += copied as u64;
            let is_busy = self.catch_up.last_write.is_some_and(|last| now - last < BUSY);
            if is_busy {
                let micros = copied as u64 * 1_000_000 / self.config.copy_bytes_per_second;
                let earliest = Moment::ZERO + (now - Moment::ZERO).saturating_sub(MAX_BURST);
                let rest_until = &mut self.catch_up.rest_until;
                *rest_until = earliest.max(*rest_until) + Duration::from_micros(micros);
            }
        } else {
            let dispensable = self.dispensable_beside(sender);
            match self.catch_up.stage {
                Stage::Introducing => self.catch_up.spared = self.catch_up.spared.or(dispensable),
                // The third store has returned, and may not have heard of this boot.
                Stage::Announcing if self.catch_up.spared.is_some() && dispensable.is_none() => {
                    return self.start_catching_up(now);
                }
                _ if matches!(self.catch_up.plan.front(), Some(Step::Inquire(_))) => {
                    self.catch_up.inquest.hear(sender, answer);
                }
                _ if self.catch_up.is_moving() => {
                    self.moving_in.closed.insert(sender.store, sender.boots);
                }
                _ => {}
            }
            self.finish_step(now);
        }
        self.advance(now);
    }

    /// Follows the plan until it must wait for an answer, or rest.
    fn advance(&mut self, now: Moment) {
        while let Some(&step) = self.catch_up.plan.front() {
            let CatchUp { is_sweeping, rest_until, ref pending, .. } = self.catch_up;
            let most_pending = if is_sweeping { MAX_PENDING } else { 1 };
            if pending.len() >= most_pending || (is_sweeping && now < rest_until) {
                return;
            }
            let is_answered = pending.is_empty();
            let excused = self.catch_up.excused.as_deref().unwrap_or_default();
            let next = match step {
                Step::Introduce(peer) | Step::Announce(peer) | Step::Sweep(peer)
                    if excused.contains(&peer) || self.catch_up.spared == Some(peer) =>
                {
                    None
                }
                Step::Introduce(peer) => Some((peer, Question::Introduce)),
                Step::Announce(peer) | Step::Close(peer) => Some((peer, Question::Announce)),
                Step::Sweep(peer) => {
                    let recovers = self.standing.has_lost_data && self.catch_up.excused.is_none();
                    let purpose = match self.catch_up.stage {
                        _ if recovers => Purpose::Recover,
                        Stage::Serving => Purpose::Compare,
                        _ if self.standing.has_lost_data => Purpose::Compare,
                        _ => Purpose::Resume,
                    };
                    let question = self.next_of_sweep(purpose);
                    let is_complete = is_answered && question.is_none();
                    let earned = self.catch_up.would_stand_in_for.take_if(|_| is_complete);
                    earned.into_iter().for_each(|seat| self.stand_in_for(seat));
                    question.map(|question| (peer, question))
                }
                Step::MoveFrom(source) => {
                    let question = self.next_of_sweep(Purpose::MoveIn(source));
                    if is_answered && question.is_none() {
                        self.moving_in.swept.insert(source);
                        // The move counts as complete at a sync, so see that there is one.
                        self.save_standing();
                    }
                    question.map(|question| (source, question))
                }
                Step::OpenInquest => {
                    self.open_inquest();
                    None
                }
                Step::Inquire(peer) => self.catch_up.inquest.question().map(|it| (peer, it)),
                Step::CloseInquest if !self.close_inquest() => return self.start_catching_up(now),
                Step::ChooseBoot if !self.choose_boot(now) => return,
                Step::Serve if !self.finish_catching_up() => return,
                Step::CloseInquest | Step::ChooseBoot | Step::Serve => None,
            };
            match next {
                Some((peer, question)) => {
                    let number = self.next_question_number();
                    let pending = &mut self.catch_up.pending;
                    pending.push(Pending {
                        number,
                        peer,
                        question,
                        first_asked: now,
                        last_asked: now,
                    });
                    self.ask(now, self.catch_up.pending.len() - 1);
                }
                None if is_answered => {
                    self.catch_up.slowness = self.catch_up.slowness.saturating_sub(1);
                    self.finish_step(now);
                }
                None => return,
            }
        }
    }

    fn finish_step(&mut self, now: Moment) {
        let catch_up = &mut self.catch_up;
        catch_up.plan.pop_front();
        (catch_up.pending, catch_up.is_sweeping, catch_up.last_end) = (Vec::new(), false, now);
    }

    fn next_of_sweep(&mut self, purpose: Purpose) -> Option<Question> {
        if !std::mem::replace(&mut self.catch_up.is_sweeping, true) {
            self.catch_up.stage = self.catch_up.stage.max(Stage::Copying);
            self.contents.start_sweep(purpose);
        }
        self.contents.question(&mut self.journal, self.catch_up.pending.is_empty())
    }

    /// An empty store waits here until it is founded, or a peer that was introduces itself.
    fn choose_boot(&mut self, now: Moment) -> bool {
        self.catch_up.obstacle = self.standing.cluster.is_none().then_some(Condition::Unfounded);
        let has_served = self.standing.boots[self.seat].max(self.catch_up.rumoured_boot) > 0;
        let needs_witnesses = has_served && self.catch_up.has_unwell_peer;
        if needs_witnesses && self.catch_up.excused.is_none() {
            let awaited = self.awaited_witness().map(Condition::WaitingFor);
            self.catch_up.obstacle = self.catch_up.obstacle.take().or(awaited);
        }
        if self.catch_up.obstacle.is_some() || (needs_witnesses && now < self.hearing_ends) {
            return false;
        }
        // A number is saved before it is announced, so a peer that knows a higher one proves that
        // the disk is old or empty.
        let (standing, seat) = (&mut self.standing, self.seat);
        standing.has_lost_data |= self.catch_up.rumoured_sound_boot > standing.sound_boots[seat];
        standing.boots[seat] = boot_after(standing.boots[seat].max(self.catch_up.rumoured_boot));
        if !standing.has_lost_data {
            standing.sound_boots[seat] = standing.boots[seat];
        }
        self.save_standing();
        self.catch_up.stage = Stage::Announcing;
        if self.standing.has_lost_data {
            tracing::warn!(lane = %self.lane, "the disk is empty, old or damaged");
        }
        true
    }

    fn finish_catching_up(&mut self) -> bool {
        if self.standing.is_alone && self.standing.has_lost_data && self.catch_up.excused.is_none()
        {
            self.catch_up.obstacle = Some(Condition::Bereft { with: None });
            return false;
        }
        (self.standing.has_lost_data, self.standing.is_copy) = (false, false);
        self.standing.sound_boots[self.seat] = self.standing.boots[self.seat];
        self.save_standing();
        // From here on every earlier disk of this store is an old one, and the peers should know.
        for peer in self.config.layout.peers_of(self.config.me) {
            self.send_to_peer(peer, 0, Body::Answer(Answer::Noted));
        }
        self.catch_up.is_suspicious |= self.catch_up.spared.take().is_some();
        (self.catch_up.stage, self.catch_up.excused) = (Stage::Syncing, None);
        self.catch_up.last_start = self.catch_up.last_end;
        true
    }

    /// A move takes turns with the peers, so that a source that is down does not hold up repairs.
    fn plan_next(&mut self, now: Moment) {
        let plan = self.plan_move().unwrap_or_default();
        self.catch_up.is_suspicious |= !plan.is_empty();
        if self.catch_up.is_turn_to_move && !plan.is_empty() {
            (self.catch_up.plan, self.catch_up.is_turn_to_move) = (plan.into(), false);
            self.advance(now);
        } else {
            self.plan_sweep(now);
        }
    }

    /// Sweeps take at most a fifth of the time, unless there is a sign that something is missing.
    fn plan_sweep(&mut self, now: Moment) {
        let CatchUp { last_start, last_end, last_swept, is_suspicious, .. } = self.catch_up;
        let interval = self.config.comparison_interval;
        let pause =
            if is_suspicious { interval / 20 } else { interval.max(4 * (last_end - last_start)) };
        let peers =
            || self.config.layout.peers_of(self.config.me).filter(|it| !self.is_absent(*it));
        let peer = peers().find(|peer| Some(*peer) > last_swept).or_else(|| peers().next());
        if let Some(peer) = peer.filter(|_| now - last_end >= pause) {
            self.catch_up.would_stand_in_for = self.written_off_beside(peer);
            let inquest = self.plan_inquest();
            let catch_up = &mut self.catch_up;
            (catch_up.last_swept, catch_up.last_start, catch_up.is_suspicious) =
                (Some(peer), now, false);
            catch_up.is_turn_to_move = true;
            catch_up.plan.push_back(Step::Sweep(peer));
            catch_up.plan.extend(inquest);
            self.advance(now);
        }
    }

    fn next_question_number(&mut self) -> u64 {
        self.catch_up.last_number += 1;
        self.config.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(self.catch_up.last_number)
    }

    fn ask(&mut self, now: Moment, position: usize) {
        let pending = &mut self.catch_up.pending[position];
        pending.last_asked = now;
        let (peer, number, question) = (pending.peer, pending.number, pending.question.clone());
        self.send_to_peer(peer, number, Body::Question(question));
    }

    pub(super) fn send_to_peer(&mut self, peer: StoreId, number: u64, body: Body) {
        let is_whole = self.catch_up.stage == Stage::Serving && self.contents.count().1 == 0;
        let (sender, misses) = (self.standing.clone(), self.missed_seat());
        let progress = self.progress_to_tell(true);
        let message = PeerMessage { number, sender, progress, is_whole, misses, body };
        let frame =
            Frame { to: Party::Store(peer), call: None, bytes: protocol::encode(&message, 0) };
        self.send(frame, !matches!(message.body, Body::Witness { .. }));
    }
}
