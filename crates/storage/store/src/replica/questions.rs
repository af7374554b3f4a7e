//! Asking peers and answering them: repeating what is lost, and keeping to a pace.
//!
//! A sweep has a few questions under way at once, or a slow network would set its pace. While nodes are
//! writing, all of a replica's sweeps together keep to a set number of bytes a second, since they share the
//! nodes' disks and links.

use std::time::Duration;

use tidepool_base::{Moment, StoreId, planted};
use tidepool_store_client::map::Role;

use super::Replica;
use super::catch_up::{PATIENCE, Stage, Step};
use super::share::Share;
use crate::peer::{Answer, Body, Question, Word};
use crate::record::Doubts;

/// Questions that cost the peer nothing are repeated sooner.
const QUICK_RETRY: Duration = Duration::from_millis(25);
const RETRY: Duration = Duration::from_millis(400);
/// How often the waits may be doubled, on a link that is slow.
const MAX_SLOWNESS: u32 = 4;
/// Copying makes way for the nodes for this long after one has sent data.
const BUSY: Duration = Duration::from_millis(100);
/// A copy that has fallen behind its pace may make up for this much time at once. After each rest it loses
/// a tick, and the time that its source takes to read.
const MAX_BURST: Duration = Duration::from_millis(80);
/// For one sweep. Once all together have twice as many, each has only one.
const MAX_PENDING: usize = 6;

#[derive(Default)]
pub(super) struct Pace {
    /// When a node last sent data, and when a source last said that one had.
    pub last_write: Option<Moment>,
    pub last_busy_source: Option<Moment>,
    /// When all that has been copied is paid for.
    paid_at: Moment,
}

impl Pace {
    pub fn is_busy(&self, now: Moment) -> bool {
        self.last_write.is_some_and(|last| now - last < BUSY)
    }

    /// Returns until when the sweep that has copied this much must rest.
    fn charge(&mut self, now: Moment, bytes: u64, bytes_per_second: u64) -> Option<Moment> {
        let is_busy = self.is_busy(now) || self.last_busy_source.is_some_and(|it| now - it < BUSY);
        (is_busy && bytes > 0).then(|| {
            let earliest = Moment::ZERO + (now - Moment::ZERO).saturating_sub(MAX_BURST);
            let cost = Duration::from_micros(bytes * 1_000_000 / bytes_per_second);
            self.paid_at = earliest.max(self.paid_at) + cost;
            self.paid_at
        })
    }
}

#[derive(Default)]
pub(super) struct Questions {
    /// Oldest first.
    pending: Vec<Pending>,
    /// When an answer last came that was awaited, and when its question was first asked.
    last_answer: (Moment, Moment),
    /// The last question that was answered after it had been repeated. A second answer shows that the
    /// first was only slow, and raises `slowness`.
    repeated: Option<u64>,
    slowness: u32,
    /// A sweep asks nothing before this.
    rest_until: Moment,
}

struct Pending {
    number: u64,
    peer: StoreId,
    question: Question,
    first_asked: Moment,
    last_asked: Moment,
}

impl Questions {
    pub fn clear(&mut self) {
        self.pending.clear();
    }

    /// Who owes the oldest answer, and since when.
    pub fn oldest(&self) -> Option<(StoreId, Moment)> {
        self.pending.first().map(|pending| (pending.peer, pending.first_asked))
    }

    pub fn awaits(&self, peer: StoreId, number: u64) -> bool {
        self.pending.iter().any(|it| (it.number, it.peer) == (number, peer))
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        let patience = PATIENCE * (1 << self.slowness);
        self.oldest().is_some_and(|(_, asked)| now - asked.max(self.last_answer.0) >= patience)
    }

    pub fn note_success(&mut self) {
        self.slowness = self.slowness.saturating_sub(1);
    }
}

impl Share {
    pub fn may_ask(&self, replica: &Replica) -> bool {
        let Questions { pending, rest_until, .. } = &self.catch_up.questions;
        let of_others =
            || replica.shares().map(|it| it.catch_up.questions.pending.len()).sum::<usize>();
        let has_room =
            || pending.len() < MAX_PENDING && pending.len() + of_others() < 2 * MAX_PENDING;
        match self.catch_up.sweep {
            Some(_) => replica.now >= *rest_until && (pending.is_empty() || has_room()),
            None => pending.is_empty(),
        }
    }

    pub fn ask(&mut self, replica: &mut Replica, peer: StoreId, question: Question) {
        let (number, now) = (replica.next_number(), replica.now);
        let pending = &mut self.catch_up.questions.pending;
        pending.push(Pending { number, peer, question, first_asked: now, last_asked: now });
        self.send_question(replica, self.catch_up.questions.pending.len() - 1);
    }

    pub fn repeat_questions(&mut self, replica: &mut Replica) {
        let Questions { last_answer: (answered, answered_question), slowness, .. } =
            self.catch_up.questions;
        let now = replica.now;
        for position in 0..self.catch_up.questions.pending.len() {
            let Pending { ref question, last_asked: asked, .. } =
                self.catch_up.questions.pending[position];
            let is_missed = match question {
                Question::Introduce | Question::Announce | Question::Consult => {
                    now - asked >= QUICK_RETRY
                }
                // Answers are large, and wait for each other. One is missed when a later one has
                // overtaken it, or when it is the next and none has come for a while.
                _ if asked < answered_question => now - asked >= RETRY * (1 << slowness),
                _ => position == 0 && now - asked.max(answered) >= RETRY * (1 << slowness),
            };
            match self.catch_up.plan.get(1) {
                _ if !is_missed => {}
                // Another peer may know that this one need not be waited for.
                Some(Step::Introduce(_)) => {
                    let plan = self.catch_up.plan.make_contiguous();
                    let count =
                        plan.iter().take_while(|it| matches!(it, Step::Introduce(_))).count();
                    plan[..count].rotate_left(1);
                    return self.catch_up.abandon_step();
                }
                _ => self.send_question(replica, position),
            }
        }
    }

    fn send_question(&mut self, replica: &mut Replica, position: usize) {
        let word = self.word(replica);
        let pending = &mut self.catch_up.questions.pending[position];
        pending.last_asked = replica.now;
        let (number, question) = (pending.number, pending.question.clone());
        replica.send_to_peer(pending.peer, Body::Question { number, word, question });
    }

    pub fn answer(&self, replica: &mut Replica, peer: StoreId, number: u64, question: Question) {
        let is_a_source = match self.role {
            // A disk with doubts serves no slice before it has all, and the asker's may be in the same state.
            Role::Holder if self.is_succeeding() => {
                self.has_copied_all(replica.doubts) || planted!(unsound_successor_is_a_source)
            }
            Role::Holder => self.catch_up.stage >= Stage::Announcing,
            Role::Former | Role::Successor => true,
        };
        // A former holder that has restarted has no boot in which to wait for those who may know better.
        let is_unheard = self.awaited_successor() == Some(peer)
            && self.catch_up.stage < Stage::Serving
            && (replica.is_hearing_nodes() || replica.awaited_witness(self).is_some());
        let answer = match question {
            Question::Introduce => Some(Answer::Noted),
            _ if !is_a_source => None,
            Question::Announce => Some(Answer::Noted),
            _ if is_unheard => None,
            _ => {
                let (budget, level) =
                    (replica.config.transfer_bytes, replica.counts.last_level_with(peer));
                replica.contents.answer(&mut replica.journal, self.slice, question, budget, level)
            }
        };
        answer.into_iter().for_each(|answer| self.reply(replica, peer, number, answer));
    }

    pub fn reply(&self, replica: &mut Replica, peer: StoreId, number: u64, answer: Answer) {
        // Every catch-up begins with such an answer.
        let is_first = matches!(answer, Answer::Noted);
        let trials = if is_first { self.trials_for(replica, peer) } else { Vec::new() };
        let word = self.word(replica);
        replica.send_to_peer(peer, Body::Answer { number, word, answer, trials });
    }

    pub fn handle_answer(
        &mut self,
        replica: &mut Replica,
        sender @ (peer, doubts, word): (StoreId, Doubts, &Word),
        number: u64,
        answer: Answer,
    ) {
        let (now, questions) = (replica.now, &mut self.catch_up.questions);
        if questions.repeated.take_if(|it| *it == number).is_some() {
            questions.slowness = MAX_SLOWNESS.min(questions.slowness + 1);
        }
        let is_awaited = |it: &Pending| (it.number, it.peer) == (number, peer);
        let Some(position) = questions.pending.iter().position(is_awaited) else { return };
        if (self.catch_up.is_inheriting && !self.may_inherit(word)) || !self.is_warranted() {
            return self.boot(replica);
        } else if !self.has_room_for(replica, &answer) {
            if self.catch_up.stage == Stage::Copying {
                // A sweep begins with what the peer has dropped or trimmed, which may make room.
                self.catch_up.abandon_step();
                self.catch_up.questions.rest_until = now + RETRY;
            }
            return;
        }
        self.catch_up.obstacle = self.obstacle(replica, sender);
        self.catch_up.would_stand_in_for.take_if(|_| !word.is_whole);
        if self.catch_up.obstacle.is_some() {
            return;
        }
        let questions = &mut self.catch_up.questions;
        let Pending { question, first_asked, last_asked, .. } = questions.pending.remove(position);
        questions.last_answer = (now, first_asked);
        if let Some(sweep) = &mut self.catch_up.sweep {
            questions.repeated =
                (last_asked > first_asked).then_some(number).or(questions.repeated);
            let before = replica.journal.open_bytes();
            replica.contents.absorb(&mut replica.journal, sweep, question, answer);
            let copied = (replica.journal.open_bytes() - before) as u64;
            replica.journal.counters.copied_bytes += copied;
            let rest = replica.pace.charge(now, copied, replica.config.copy_bytes_per_second);
            questions.rest_until = rest.unwrap_or(questions.rest_until);
            if self.is_succeeding() {
                self.judge_source(peer, word, doubts.has_lost_data);
                self.note_source(replica.attendance.of(now, peer).start, sender);
            }
        } else {
            self.conclude_step(replica, sender, answer);
        }
        self.advance(replica);
    }

    /// Copies may draw on the reserve only to finish a boot. Otherwise three full stores could
    /// never again serve the request that frees their space. A copy ahead stops well before that.
    fn has_room_for(&self, replica: &Replica, answer: &Answer) -> bool {
        let journal = &replica.journal;
        answer.payload_bytes().is_none_or(|bytes| match self.role {
            Role::Successor => !journal.space().is_scarce(),
            _ if journal.has_room_to_copy(bytes) => true,
            _ => self.catch_up.stage < Stage::Serving && journal.has_room_to_boot(bytes),
        })
    }
}
