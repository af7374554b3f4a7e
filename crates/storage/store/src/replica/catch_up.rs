//! Catching up with one slice after a boot, and staying level with the peers from then on.
//!
//! A store can't tell that its disk is old, so every boot follows the same plan:
//!
//! 1. *Introduce* itself to each peer, and learn the highest boot number that it ever had.
//! 2. *Announce* the next number to each peer. That voids all that it acknowledged before and that
//!    has not yet made a quorum. The answers bring the fences, so it can take writes from here on.
//! 3. *Sweep* each peer for what that one holds. Every quorum that it was part of had one of them.
//!
//! Only then does it answer nodes. It goes on sweeping its peers in turn, for what it missed. A peer
//! that was written off beforehand is left out of all three steps; see [`super::write_off`]. A store
//! that is new in its seat has more to do, or less; see [`super::succession`]. So has one that was written off
//! itself, and finds a peer gone; see [`super::warrant`].

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::{Moment, StoreId, mark, planted};
use tidepool_store_client::Seat;
use tidepool_store_client::map::Role;
use tidepool_store_client::protocol::boot_before;

use super::Replica;
use super::inquest::Inquest;
use super::questions::Questions;
use super::share::Share;
use super::source_trials::Unproved;
use super::succession::Sources;
use super::waiver::Waiver;
use super::warrant::{Detour, Warrants};
use super::write_off::boot_after;
use crate::Condition;
use crate::contents::{Purpose, Sweep};
use crate::journal::BatchNumber;
use crate::peer::{Answer, Question, Word};
use crate::record::Doubts;

/// After this long without an answer the peer is reported as missing, or is passed over.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Introduce(StoreId),
    ChooseBoot,
    Announce(StoreId),
    Sweep(StoreId),
    Serve,
    /// This is for [`super::succession`].
    Claim(StoreId),
    /// This for [`super::register`].
    Consult(StoreId),
    /// And these for [`super::inquest`].
    OpenInquest,
    Inquire(StoreId),
    CloseInquest,
}

/// A successor that copies ahead stays at the first. A former holder stays at the last, if it was there.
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
    /// The batch that ends [`Stage::Syncing`].
    last_batch: BatchNumber,
    /// The highest numbers that others have for this seat's boot.
    pub rumoured_boot: u64,
    pub rumoured_sound_boot: u64,
    /// A peer was not whole, so this replica's own disk may have to be relied on.
    pub has_unwell_peer: bool,
    pub plan: VecDeque<Step>,
    pub is_inheriting: bool,
    /// Both are for the step at the front of the plan.
    pub sweep: Option<Sweep>,
    pub questions: Questions,
    pub obstacle: Option<Condition>,
    pub sources: Sources,
    pub unproved: Unproved,
    pub waiver: Waiver,
    /// The written-off seat that this catch-up does without.
    pub spared: Option<Seat>,
    pub warrants: Warrants,
    pub detour: Option<Detour>,
    /// It copies as the slice's one bad disk, so its sources' words are good.
    is_recovering: bool,
    /// What the sweep that is under way will earn, if its source stays whole.
    pub would_stand_in_for: Option<Seat>,
    pub last_swept: Option<StoreId>,
    last_start: Moment,
    last_end: Moment,
    is_suspicious: bool,
    pub inquest: Inquest,
}

impl CatchUp {
    /// Gives up a background sweep for one that starts soon.
    pub fn compare_afresh(&mut self) {
        if self.stage == Stage::Serving {
            self.plan.clear();
            self.abandon_step();
        }
        self.is_suspicious = true;
    }

    pub fn abandon_step(&mut self) {
        self.questions.clear();
        self.sweep = None;
    }

    pub fn is_at_work(&self) -> bool {
        !self.plan.is_empty()
    }

    /// What it knows, without what it is doing.
    pub fn without_work(&self) -> CatchUp {
        let CatchUp { stage, last_batch, rumoured_boot, rumoured_sound_boot, .. } = *self;
        CatchUp {
            stage,
            last_batch,
            rumoured_boot,
            rumoured_sound_boot,
            waiver: self.waiver.clone(),
            warrants: self.warrants,
            is_suspicious: true,
            inquest: Inquest::at_boot(self.inquest.losses_at_boot),
            ..CatchUp::default()
        }
    }
}

impl Share {
    pub fn boot(&mut self, replica: &mut Replica) {
        self.boot_by(replica, None);
    }

    pub fn boot_by(&mut self, replica: &mut Replica, detour: Option<Detour>) {
        self.catch_up = CatchUp {
            detour,
            stage: Stage::Introducing,
            last_start: replica.now,
            is_suspicious: false,
            inquest: Inquest::at_boot(Some(replica.contents.losses())),
            ..self.catch_up.without_work()
        };
        if self.role != Role::Holder {
            return;
        } else if detour.is_none()
            && let Some(plan) = self.plan_inheritance(replica)
        {
            (self.catch_up.plan, self.catch_up.is_inheriting) = (plan.into(), true);
            self.catch_up.inquest = Inquest::at_boot(None);
        } else {
            let left_out = detour.map(|it| it.left_out);
            let peers = || self.peers().filter(|it| Some(it.0) != left_out).map(|(_, peer)| peer);
            let sources = || peers().chain(self.further_source());
            let plan = (sources().map(Step::Introduce))
                .chain([Step::ChooseBoot])
                .chain(peers().map(Step::Announce))
                .chain(sources().map(Step::Sweep).filter(|_| !planted!(wiped_store_says_absent)))
                .chain([Step::Serve]);
            self.catch_up.plan = plan.collect();
        }
        self.advance(replica);
    }

    /// Why it does not serve, if that is worth telling. A handover that goes well is not.
    pub fn trouble(&self, replica: &Replica) -> Option<Condition> {
        let CatchUp { stage, obstacle, questions, sweep, plan, .. } = &self.catch_up;
        let percent = sweep.as_ref().map_or(0, Sweep::percent);
        let trouble = match (stage, obstacle, questions.oldest(), plan.front()) {
            (Stage::Serving, ..) => return None,
            _ if self.role != Role::Holder => {
                let successor = self.awaited_successor()?;
                return Some(Condition::WaitingFor(
                    replica.awaited_witness(self).unwrap_or(successor),
                ));
            }
            (_, Some(obstacle), ..) => obstacle.clone(),
            (Stage::Copying, _, Some((from, asked)), _) if replica.now - asked < PATIENCE => {
                Condition::Copying { from, percent }
            }
            (_, _, Some((peer, _)), _) => {
                let foreign = self.peers().find_map(|(_, peer)| {
                    let theirs = replica.attendance.get(peer)?.foreign_cluster?;
                    Some(Condition::Foreign { peer, theirs, ours: replica.map.cluster? })
                });
                // Giving up an arbiter would not help a store that returns.
                let detour =
                    self.catch_up.detour.filter(|_| plan.front() == Some(&Step::Consult(peer)));
                let awaited = detour.map_or(peer, |it| self.placement.seats[it.left_out].store);
                foreign.unwrap_or(Condition::WaitingFor(awaited))
            }
            (_, _, None, Some(&Step::Sweep(from))) => Condition::Copying { from, percent },
            _ => Condition::Starting,
        };
        let is_handover = self.placement.former_in(self.seat).is_some()
            && !replica.is_on_trial()
            && !replica.doubts.any();
        let goes_well = match trouble {
            Condition::WaitingFor(peer) => {
                replica.is_in_touch_with(peer) || self.catch_up.is_inheriting
            }
            _ => matches!(trouble, Condition::Copying { .. } | Condition::Starting),
        };
        (!(is_handover && goes_well)).then_some(trouble)
    }

    pub fn tick(&mut self, replica: &mut Replica, is_suspicious: bool) {
        self.catch_up.is_suspicious |= is_suspicious;
        self.review_panel(replica);
        self.review_detour(replica);
        let is_background = self.is_in_background();
        let is_overdue = self.catch_up.questions.is_overdue(replica.now);
        let has_other_way = self.catch_up.stage == Stage::Introducing
            && self.catch_up.detour.is_none()
            && replica.now - self.catch_up.last_start >= PATIENCE
            && self.testator(replica).is_some();
        match self.catch_up.plan.front() {
            None if is_background => self.plan_sweep(replica),
            None => {}
            Some(_) if is_background && is_overdue => {
                self.catch_up.plan.clear();
                self.catch_up.is_suspicious = true;
                self.finish_step(replica.now);
            }
            Some(_)
                if self.catch_up.is_inheriting
                    && (is_overdue || self.testator(replica).is_none()) =>
            {
                self.boot(replica);
            }
            Some(_) if has_other_way => self.boot(replica),
            Some(_) => {
                self.repeat_questions(replica);
                self.advance(replica);
            }
        }
    }

    /// Whether nothing waits for its sweeps, so that they may be given up.
    pub fn is_in_background(&self) -> bool {
        match self.role {
            Role::Holder => self.catch_up.stage == Stage::Serving,
            role => role == Role::Successor,
        }
    }

    pub fn handle_sync(&mut self, replica: &mut Replica) {
        let CatchUp { stage, last_batch, .. } = &mut self.catch_up;
        if *stage == Stage::Syncing && *last_batch <= replica.journal.last_synced() {
            let (slice, boot) = (self.slice, self.standing.boots[self.seat]);
            tracing::info!(lane = %replica.lane, slice, boot, "caught up");
            (*stage, replica.attendance.has_news) = (Stage::Serving, true);
        }
    }

    /// Whether only the doubts about the whole disk keep it from serving.
    pub fn has_copied_all(&self, doubts: Doubts) -> bool {
        let is_done = self.catch_up.plan.front() == Some(&Step::Serve);
        self.catch_up.stage >= Stage::Syncing || (is_done && !self.is_bereft_alone(doubts))
    }

    fn is_bereft_alone(&self, doubts: Doubts) -> bool {
        self.placement.seats.len() == 1
            && doubts.has_lost_data
            && !self.catch_up.waiver.accepts_bad_disks
    }

    /// Why this store's answers can't bring the share up to date.
    pub fn obstacle(
        &self,
        replica: &Replica,
        (peer, theirs, word): (StoreId, Doubts, &Word),
    ) -> Option<Condition> {
        let shares_a_loss = match self.placement.seat_of(peer) {
            Some(_) => replica.doubts.shares_a_loss_with(theirs),
            None => self.is_bereft_with_former(word),
        };
        let other = shares_a_loss.then_some(peer).or_else(|| replica.shared_loss())?;
        (self.catch_up.stage > Stage::Introducing && !self.catch_up.waiver.accepts_bad_disks)
            .then_some(Condition::Bereft { with: Some(other) })
    }

    /// Takes the answer to a step that has just one question.
    pub fn conclude_step(
        &mut self,
        replica: &mut Replica,
        (peer, doubts, word): (StoreId, Doubts, &Word),
        answer: Answer,
    ) {
        let dispensable = self.dispensable_beside(replica, (peer, doubts), &word.standing);
        match self.catch_up.plan.front() {
            Some(Step::Introduce(_)) => {
                self.catch_up.spared = self.catch_up.spared.or(dispensable);
                self.plan_proof(replica, peer);
                if !word.serves && self.placement.seat_of(peer).is_some() {
                    replica.note_companion(peer);
                }
            }
            // The third store has returned, and may not have heard of this boot.
            Some(Step::Announce(_)) if self.catch_up.spared.is_some() && dispensable.is_none() => {
                return self.boot(replica);
            }
            Some(Step::Announce(_)) => {
                self.plan_check_of_word(replica, peer, word);
                if !self.plan_registration(replica, word) {
                    return self.boot(replica);
                }
            }
            Some(Step::Claim(_)) => self.claim(word),
            Some(Step::Inquire(_)) => self.catch_up.inquest.hear(doubts, answer),
            _ => {}
        }
        self.finish_step(replica.now);
    }

    /// Follows the plan until it must wait for an answer, or rest.
    pub fn advance(&mut self, replica: &mut Replica) {
        while let Some(&step) = self.catch_up.plan.front() {
            if self.can_skip(replica, step) {
                self.finish_step(replica.now);
                continue;
            } else if !self.may_ask(replica) {
                return;
            }
            let is_answered = self.catch_up.questions.oldest().is_none();
            let next = match step {
                Step::Introduce(peer) => Some((peer, Question::Introduce)),
                Step::Claim(_) if !self.may_claim() => return,
                Step::Announce(peer) | Step::Claim(peer) => Some((peer, Question::Announce)),
                Step::Consult(arbiter) => {
                    replica.add_to_circle(arbiter);
                    Some((arbiter, Question::Consult))
                }
                Step::Sweep(peer) => self.next_of_sweep(replica).map(|question| (peer, question)),
                Step::OpenInquest => {
                    self.open_inquest(replica);
                    None
                }
                Step::Inquire(peer) => self.catch_up.inquest.question().map(|it| (peer, it)),
                Step::CloseInquest if !self.close_inquest(replica) => return self.boot(replica),
                Step::ChooseBoot if !self.choose_boot(replica) => return,
                Step::Serve if !self.finish_catching_up(replica) => return,
                Step::CloseInquest | Step::ChooseBoot | Step::Serve => None,
            };
            match next {
                Some((peer, question)) => self.ask(replica, peer, question),
                None if is_answered => {
                    self.catch_up.questions.note_success();
                    self.finish_step(replica.now);
                }
                None => return,
            }
        }
    }

    fn can_skip(&self, replica: &Replica, step: Step) -> bool {
        let CatchUp { waiver, spared, is_inheriting, detour, .. } = &self.catch_up;
        let is_predecessor = |store| self.predecessor() == Some(store);
        match step {
            Step::Sweep(_) if *is_inheriting => planted!(copy_ahead_counts),
            Step::Introduce(store) if is_predecessor(store) && !self.expects_to_need_former() => {
                true
            }
            Step::Sweep(store) if is_predecessor(store) && !self.needs_former() => true,
            Step::Introduce(store) | Step::Announce(store) | Step::Sweep(store) => {
                waiver.without.contains(&store)
                    || spared.is_some_and(|seat| self.placement.seats[seat].store == store)
            }
            Step::Consult(store) => {
                detour.is_none() && replica.attendance.get(store).is_some_and(|it| it.is_given_up)
            }
            _ => false,
        }
    }

    pub fn finish_step(&mut self, now: Moment) {
        self.catch_up.plan.pop_front();
        self.catch_up.abandon_step();
        self.catch_up.last_end = now;
    }

    fn next_of_sweep(&mut self, replica: &mut Replica) -> Option<Question> {
        let may_have_forgotten = replica.doubts.has_lost_data || self.is_new_in_seat();
        let purpose = match may_have_forgotten {
            _ if self.is_in_background() => Purpose::Compare,
            true if self.has_waived_a_source() => Purpose::Compare,
            true => Purpose::Recover,
            false => Purpose::Resume,
        };
        self.catch_up.is_recovering =
            replica.doubts.has_lost_data && matches!(purpose, Purpose::Recover);
        if self.catch_up.stage == Stage::Announcing {
            self.note_announced();
        }
        let CatchUp { stage, sweep, questions, last_start, .. } = &mut self.catch_up;
        if self.role == Role::Holder {
            *stage = Stage::Copying.max(*stage);
        }
        let sweep = sweep.get_or_insert_with(|| Sweep::new(replica.lane, self.slice, purpose));
        let (is_answered, taken) = (questions.oldest().is_none(), replica.now - *last_start);
        let question = replica.contents.question(&mut replica.journal, sweep, is_answered);
        if is_answered && question.is_none() {
            self.succession.has_swept_former |=
                self.is_in_background() && self.catch_up.last_swept == self.former();
            if let Some(seat) = self.catch_up.would_stand_in_for.take() {
                self.stand_in_for(replica, seat);
            } else if self.role == Role::Successor {
                self.finish_copy_ahead(replica, taken);
            }
        }
        question
    }

    fn choose_boot(&mut self, replica: &mut Replica) -> bool {
        let (seat, floor) = (self.seat, boot_before(self.tenure().generation));
        if !self.is_warranted() {
            return false;
        } else if self.keeps_its_boot() {
            self.enter_return(replica);
            self.catch_up.stage = Stage::Announcing;
            return true;
        }
        let latest = self.latest_boot(seat);
        let is_relied_on = self.catch_up.has_unwell_peer || self.has_waived_a_source();
        let needs_witnesses = is_relied_on && (latest > 0 || replica.was_empty);
        let awaited = needs_witnesses.then(|| replica.awaited_witness(self)).flatten();
        self.catch_up.obstacle = awaited.map(Condition::WaitingFor);
        let is_hearing = latest > 0 && is_relied_on && replica.is_hearing_nodes();
        if awaited.is_some() || is_hearing {
            return false;
        }
        // A number is saved before it is announced, so a peer that knows a higher one of this store's
        // proves that the disk is old or empty.
        let is_old = self.catch_up.rumoured_sound_boot > self.standing.sound_boots[seat].max(floor);
        if is_old && !replica.doubts.has_lost_data {
            replica.has_found_damage = true;
            return false;
        }
        self.prove_warrants();
        self.standing.boots[seat] = boot_after(latest.max(floor));
        self.enter_return(replica);
        if replica.doubts.has_lost_data {
            tracing::warn!(lane = %replica.lane, slice = self.slice, "the disk is empty, old or damaged");
        } else if !self.is_new_in_seat() {
            self.standing.sound_boots[seat] = self.standing.boots[seat];
        }
        mark!(seat_taken_by_a_boot, self.is_succeeding());
        replica.save_standing();
        (self.catch_up.stage, self.succession.heir) = (Stage::Announcing, None);
        true
    }

    fn finish_catching_up(&mut self, replica: &mut Replica) -> bool {
        self.keep_trial_of_former(replica);
        if replica.doubts.any() {
            let is_bereft = self.is_bereft_alone(replica.doubts);
            self.catch_up.obstacle = is_bereft.then_some(Condition::Bereft { with: None });
            return false;
        }
        self.standing.sound_boots[self.seat] = self.standing.boots[self.seat];
        (self.standing.generation, self.succession.heir) = (Some(self.tenure().generation), None);
        // The peer may still be booting, and can no longer take its own word.
        if self.catch_up.is_recovering && !planted!(recovered_store_vouches_for_nothing) {
            self.standing.stands_in_for = self.catch_up.spared;
        }
        self.note_cover();
        replica.save_standing();
        replica.counts.begin();
        let catch_up = &mut self.catch_up;
        catch_up.is_suspicious |= catch_up.spared.take().is_some() || catch_up.is_inheriting;
        (catch_up.warrants, catch_up.detour) = Default::default();
        (catch_up.stage, catch_up.last_batch) = (Stage::Syncing, replica.journal.last_used());
        (catch_up.waiver, catch_up.is_inheriting, catch_up.sources) = Default::default();
        catch_up.last_start = catch_up.last_end;
        // From here on every earlier disk of this store is an old one, and the peers should know.
        for (_, peer) in self.peers() {
            self.reply(replica, peer, 0, Answer::Noted);
        }
        true
    }

    /// Sweeps take about a fifth of the time at most, unless there is a sign that something is missing.
    fn plan_sweep(&mut self, replica: &mut Replica) {
        let CatchUp { last_start, last_end, last_swept, is_suspicious, .. } = self.catch_up;
        let (interval, rested) = (replica.config.comparison_interval, replica.now - last_end);
        let is_due = match is_suspicious || self.role == Role::Successor {
            true => rested >= interval / 20,
            false if rested < interval => false,
            false => {
                let (pause, slices) =
                    (4 * (last_end - last_start), 1 + replica.holders().count() as u32);
                // One that was slow for a bad link must not put off the next for long.
                rested >= pause.max((pause * slices).min(4 * interval))
            }
        };
        let peer = match self.role {
            _ if !is_due => None,
            Role::Successor => self.plan_copy_ahead(replica),
            _ => {
                // What this store has lost, the former holder may still have.
                let former = self.former().filter(|_| replica.contents.has_losses_in(self.slice));
                let all = self.peers().map(|(_, peer)| peer).chain(former);
                let present = all.filter(|peer| !self.is_absent(replica, *peer));
                present.min_by_key(|peer| (Some(*peer) <= last_swept, *peer))
            }
        };
        let Some(peer) = peer else { return };
        self.catch_up.plan.push_back(Step::Sweep(peer));
        if self.role == Role::Holder {
            self.catch_up.would_stand_in_for = self.written_off_beside(peer);
            let inquest = self.plan_inquest(replica);
            self.catch_up.plan.extend(inquest);
        }
        let catch_up = &mut self.catch_up;
        (catch_up.last_swept, catch_up.last_start, catch_up.is_suspicious) =
            (Some(peer), replica.now, false);
        self.advance(replica);
    }
}
