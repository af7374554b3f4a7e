//! Settling where a fenced log ends: single-decree Paxos, with the stores as acceptors.
//!
//! An append that reached one store of three may be counted in or out, depending on which two a
//! sealer hears from. Either is right, but all sealers must make the same choice.
//!
//! 1. A quorum *promises* the ballot. That fences the writer, and shows what each store holds.
//! 2. If one has accepted an end before, the highest ballot's stands. If not, the end is the first
//!    entry that a quorum never had, and the entries before it are *copied* to a quorum.
//! 3. A quorum *accepts* the end.
//!
//! A log passes to another sealer when the members change, so two may be at work at once. One that
//! meets a higher ballot does not outbid it at once: it watches for the winner to announce the end.

use std::time::Duration;

use tidepool_base::storage::LogIndex;
use tidepool_base::{Incarnation, Moment};

use super::operation::{Conclusion, Context, Seats, Step};
use crate::protocol::{Ballot, LogState, Proposal, Request, Response, Run};
use crate::{COPIES, Seat};

/// How long an attempt, ours or a rival's, may go without progress. It doubles with each round.
const PATIENCE: Duration = Duration::from_millis(100);
const MAX_DOUBLINGS: u32 = 5;

pub(super) struct Sealing {
    log: Incarnation,
    ballot: Ballot,
    highest_round: u32,
    phase: Phase,
    /// The latest word of each store that has promised `ballot`.
    states: [Option<LogState>; COPIES],
    asked: Seats,
    last_progress: Moment,
}

enum Phase {
    Promising,
    Fetching { end: LogIndex, from: LogIndex },
    Copying { end: LogIndex, run: Run },
    Accepting { end: LogIndex },
    Watching,
}

impl Sealing {
    pub fn new(context: &Context, sealer: Incarnation, log: Incarnation, round: u32) -> Sealing {
        Sealing {
            log,
            ballot: Ballot { round, sealer },
            highest_round: round,
            phase: Phase::Promising,
            states: Default::default(),
            asked: context.all(),
            last_progress: context.now,
        }
    }

    pub fn request(&self, seat: Seat) -> Option<Request> {
        let Sealing { log, ballot, .. } = *self;
        self.asked.has(seat).then(|| match self.phase {
            Phase::Promising | Phase::Watching => Request::Promise { log, ballot },
            Phase::Fetching { end, from } => Request::ReadLog { log, from, end },
            Phase::Copying { ref run, .. } => Request::Copy { log, run: run.clone() },
            Phase::Accepting { end } => Request::Accept { log, proposal: Proposal { ballot, end } },
        })
    }

    pub fn handle(&mut self, context: &Context, seat: Seat, response: Response) -> Step {
        match (response, &self.phase) {
            (Response::Log(state), _) => self.handle_state(context, seat, *state),
            (Response::Entries(run), &Phase::Fetching { end, from })
                if run.first == from && !run.entries.is_empty() =>
            {
                self.enter(context, Phase::Copying { end, run })
            }
            _ => Step::Wait,
        }
    }

    pub fn tick(&mut self, context: &Context) -> Step {
        // Rivals that time out together would only outbid each other again.
        let patience = PATIENCE * (1 << (self.highest_round - 1).min(MAX_DOUBLINGS));
        let patience = patience + patience * (self.ballot.sealer.0 % 8) / 8;
        let has_quorum = context.responsive.count() >= context.quorum;
        if has_quorum && context.now - self.last_progress >= patience {
            let round = self.highest_round.saturating_add(1);
            *self = Sealing::new(context, self.ballot.sealer, self.log, round);
            return Step::Ask(self.asked);
        }
        if !matches!(self.phase, Phase::Watching) {
            return Step::Wait;
        }
        let idle = context.seats_where(|seat| !self.asked.has(seat));
        self.asked = context.all();
        Step::Ask(idle)
    }

    /// Once the promises have been counted they have done their work: a peer's copy of each
    /// outlives the boot. What is voided is the store's part in the current phase.
    pub fn void(&mut self, seat: Seat) {
        self.states[seat] = None;
        self.asked.set(seat, true);
    }

    fn handle_state(&mut self, context: &Context, seat: Seat, state: LogState) -> Step {
        if let Some(end) = state.marks.settled {
            return Step::Finish(Conclusion::Settled { log: self.log, end });
        }
        self.highest_round = self.highest_round.max(state.marks.promised.round);
        if matches!(self.phase, Phase::Watching) {
            self.asked.set(seat, false);
            return Step::Wait;
        } else if state.marks.promised > self.ballot {
            (self.phase, self.last_progress) = (Phase::Watching, context.now);
            self.asked.set(seat, false);
            return Step::Wait;
        } else if state.marks.promised < self.ballot {
            return Step::Wait;
        }
        self.states[seat] = Some(state);

        match self.phase {
            Phase::Promising if self.promised().count() < context.quorum => Step::Wait,
            Phase::Promising => {
                match self.promised().filter_map(|each| each.marks.accepted).max() {
                    Some(Proposal { end, .. }) => self.enter(context, Phase::Accepting { end }),
                    None => match self.first_never_held(context) {
                        Some(end) => self.secure(context, self.first_in_doubt(), end),
                        None => Step::Wait,
                    },
                }
            }
            Phase::Copying { end, ref run } => match self.first_scarce(context, run.first, end) {
                next if next >= run.end().min(end) => self.secure(context, next, end),
                _ => Step::Wait,
            },
            Phase::Accepting { end } => {
                let proposal = Some(Proposal { ballot: self.ballot, end });
                let votes = self.promised().filter(|each| each.marks.accepted == proposal).count();
                match votes >= context.quorum {
                    true => Step::Finish(Conclusion::Settled { log: self.log, end }),
                    false => Step::Wait,
                }
            }
            Phase::Fetching { .. } | Phase::Watching => Step::Wait,
        }
    }

    /// Goes on to put the entries from `start` to `end` on a quorum, or to propose `end` if they
    /// are.
    fn secure(&mut self, context: &Context, start: LogIndex, end: LogIndex) -> Step {
        match self.first_scarce(context, start, end) {
            from if from < end => self.enter(context, Phase::Fetching { end, from }),
            _ => self.enter(context, Phase::Accepting { end }),
        }
    }

    fn enter(&mut self, context: &Context, phase: Phase) -> Step {
        (self.phase, self.last_progress, self.asked) = (phase, context.now, context.all());
        Step::Ask(self.asked)
    }

    fn promised(&self) -> impl Iterator<Item = &LogState> {
        self.states.iter().flatten()
    }

    /// The writer saw all entries below this on a quorum.
    fn first_in_doubt(&self) -> LogIndex {
        self.promised().map(|each| each.marks.durable.max(each.marks.trimmed)).max().unwrap_or(0)
    }

    /// The first entry that no store at hand holds, if a quorum can vouch that it never did.
    fn first_never_held(&self, context: &Context) -> Option<LogIndex> {
        let mut end = self.first_in_doubt();
        while let Some(holder) = self.promised().find(|each| each.held.contains(end)) {
            end = holder.held.first_missing(end);
        }
        let witnesses = self.promised().filter(|each| !each.lost.contains(end)).count();
        (witnesses >= context.quorum).then_some(end)
    }

    /// The first entry from `start` on that is not known to be on a quorum, or `end`.
    fn first_scarce(&self, context: &Context, start: LogIndex, end: LogIndex) -> LogIndex {
        let mut next = start.max(self.first_in_doubt());
        loop {
            let held_to = |state: &LogState| state.held.first_missing(next);
            let mut reaches =
                self.states.each_ref().map(|each| each.as_ref().map_or(next, held_to));
            reaches.sort_unstable();
            match reaches[COPIES - context.quorum] {
                reach if reach > next => next = reach,
                _ => return next.min(end),
            }
        }
    }
}
