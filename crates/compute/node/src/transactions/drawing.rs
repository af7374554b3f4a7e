//! Calls on the coordinator's [`Dispenser`](tidepool_protocol::Dispenser).
//!
//! It lasts for one epoch, like the counter of timestamps and by the same argument: a node calls
//! the new coordinator only once every member has stopped listening to the old one. That one's legacies have come by then.
//!
//! # Drawing early
//!
//! A draw must follow the locks of earlier statements, so that whoever had those rows before has a
//! lower value. That is two round trips in a row. But if no one else has had the rows lately, the
//! order can't show. So a busy shard asks for the value *beside* the locks. The coordinator dates
//! the draw with a timestamp, and each grant says since when its page has had no install and no
//! release (`compute/cache/src/floor.rs`). If the draw is later than all of that, every earlier holder had
//! finished before it. Otherwise the value is given back, and the transaction draws again.
//!
//! For example, A draws 7 early, but its lock on an account is slow. B takes that account, draws 8
//! and commits. A's grant now shows B's timestamp, which is above that of A's draw. So A draws 9.

use tidepool_base::{Shortcut, Timestamp, TreeId, planted};
use tidepool_cache::Ticket;
use tidepool_protocol::{Dispensed, Draw, Reply, SequenceCall};

use crate::services::Services;
use crate::transactions::ranking::{self, RankedDraw};
use crate::transactions::tickets::Tickets;
use crate::transactions::{Transaction, Work};
use crate::transport::message::{Call, Drawn, Fate, Item, Message};

/// A draw that was sent beside the locks which it should follow.
#[derive(Default)]
pub struct EarlyDraw {
    asked: Option<Asked>,
    /// Of one that is of no use, and has yet to be answered. A value can be given back only while it is the last,
    /// so the next draw waits for that answer.
    wasted: Option<Ticket>,
}

struct Asked {
    call: Call,
    /// The highest of the grants' floors so far.
    floor: Timestamp,
    answer: Option<(Dispensed, Drawn)>,
}

impl EarlyDraw {
    pub fn ask(
        &mut self,
        shard: &mut Services,
        tickets: &mut Tickets,
        Draw { sequence, most }: Draw,
        ranked: RankedDraw,
    ) {
        if Shortcut::EarlyDraws.is_on()
            && self.wasted.is_none()
            && shard.drawing_credit.allows_another()
        {
            let call = next_call(tickets, sequence, SequenceCall::Draw(most), ranked);
            let coordinator = shard.standing.coordinator().expect("an open node has one");
            shard.send(coordinator, Message::Sequence(call.clone()));
            self.asked = Some(Asked { call, floor: Timestamp::ZERO, answer: None });
        }
    }

    /// Takes in the floor of a lock's answer. With none, no early draw will do.
    pub fn raise_floor(&mut self, shard: &mut Services, floor: Option<Timestamp>) {
        match (&mut self.asked, floor) {
            (Some(early), Some(floor)) => early.floor = early.floor.max(floor),
            _ if planted!(sql_early_draw_always_kept) => {}
            _ => self.waste(shard),
        }
    }

    /// If the value has yet to come, it is given back then.
    pub fn waste(&mut self, shard: &mut Services) {
        let Some(early) = self.asked.take() else { return };
        shard.drawing_credit.note_waste();
        match early.answer {
            Some((dispensed, drawn)) => take_back(shard, drawn, dispensed),
            None => self.wasted = Some(early.call.ticket),
        }
    }

    /// For a new epoch, whose dispenser knows nothing of it. Returns the rank that it had got.
    pub fn forget(&mut self) -> Option<u64> {
        std::mem::take(self).asked?.answer?.1.rank
    }

    fn standing_for(&self, sequence: TreeId, call: &SequenceCall) -> Option<&Call> {
        let (SequenceCall::Draw(most) | SequenceCall::DrawLast(most)) = *call else { return None };
        let is_same = |it: &&Call| {
            it.sequence == sequence && matches!(it.call, SequenceCall::Draw(asked) if asked == most)
        };
        self.asked.as_ref().map(|it| &it.call).filter(is_same)
    }

    /// Once the value has come: that, or else the call to make again.
    fn settle(&mut self, shard: &mut Services) -> Option<Result<(Dispensed, Drawn), SequenceCall>> {
        let &Asked { floor, ref answer, call: Call { call, .. } } = self.asked.as_ref()?;
        let (dispensed, drawn) = answer.as_ref()?;
        if drawn.at > floor || planted!(sql_early_draw_always_kept) && dispensed.values.count > 0 {
            shard.metrics.early_draws += 1;
            self.asked.take()?.answer.map(Ok)
        } else {
            self.waste(shard);
            Some(Err(call))
        }
    }
}

impl Transaction {
    pub fn call_dispenser(&mut self, shard: &mut Services, sequence: TreeId, call: SequenceCall) {
        // It has no answer, and the next epoch must not send it again.
        if let SequenceCall::GiveBack(generation, values) = call {
            return give_back(
                shard,
                sequence,
                Dispensed { generation, values, wanted: 0, stocks: 0 },
            );
        }
        if let Some(early) = self.early_draw.standing_for(sequence, &call) {
            self.work = Work::Drawing(early.clone());
            return self.use_early_draw(shard);
        }
        self.early_draw.waste(shard);
        if let Some(ticket) = self.early_draw.wasted {
            let (transaction, ranked) = (self.id.number, RankedDraw::default());
            self.work = Work::Drawing(Call { transaction, ticket, sequence, call, ranked });
            return;
        }
        let call = match call {
            // With no one likely to follow, the promise would be all risk.
            SequenceCall::DrawLast(most) if !self.chains.is_in_demand() => SequenceCall::Draw(most),
            other => other,
        };
        // Followers may draw as soon as it is served, even if the answer is never heard.
        self.chains.set_promised(matches!(call, SequenceCall::DrawLast(_)));
        let is_sequenced = self.chains.is_following() && !planted!(sql_follower_draws_first)
            || self.chains.has_promised();
        let coordinator = shard.standing.coordinator().expect("an open node has one");
        let ranked = self.rank_for_draw();
        let call = next_call(&mut self.tickets, sequence, call, ranked);
        self.work = Work::Drawing(call.clone());
        let message = match is_sequenced {
            true => Message::Submission(self.chains.submission(self.id.number, Item::Draw(call))),
            false => Message::Sequence(call),
        };
        shard.send(coordinator, message);
    }

    /// Takes `drawn` unless the transaction has stopped waiting for this answer.
    pub fn handle_dispensed(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        dispensed: Dispensed,
        drawn: &mut Option<Drawn>,
    ) {
        if let Some(early) = self.early_draw.asked.as_mut().filter(|it| it.call.ticket == ticket) {
            early.answer = Some((dispensed, drawn.take().expect("it was a draw")));
            if matches!(self.work, Work::Drawing(_)) {
                self.use_early_draw(shard);
            }
        } else if self.early_draw.wasted.take_if(|wasted| *wasted == ticket).is_some() {
            take_back(shard, drawn.take().expect("it was a draw"), dispensed);
            if let Work::Drawing(Call { ticket: awaited, sequence, call, .. }) = self.work
                && awaited == ticket
            {
                self.call_dispenser(shard, sequence, call);
            }
        } else if matches!(&self.work, Work::Drawing(call) if call.ticket == ticket) {
            if dispensed.values.count == 0 {
                self.chains.set_promised(false);
            }
            self.finish_drawing(shard, dispensed, drawn.take());
        }
    }

    /// For a transaction that has its locks and wants its value.
    fn use_early_draw(&mut self, shard: &mut Services) {
        let Work::Drawing(Call { sequence, .. }) = self.work else { unreachable!() };
        match self.early_draw.settle(shard) {
            Some(Ok((dispensed, drawn))) => self.finish_drawing(shard, dispensed, Some(drawn)),
            Some(Err(call)) => self.call_dispenser(shard, sequence, call),
            None => {}
        }
    }

    fn finish_drawing(&mut self, shard: &mut Services, dispensed: Dispensed, drawn: Option<Drawn>) {
        let Work::Drawing(call) = std::mem::take(&mut self.work) else { unreachable!() };
        let (rank, later, fate) = drawn.map(|it| (it.rank, it.later, it.fate)).unwrap_or_default();
        shard.metrics.ranked_draws += u64::from(rank.is_some());
        self.ranking.note_draw(rank);
        self.forget_draw_in_turn(shard);
        if self.is_rank_heard && rank.is_some() {
            self.tell_owners_of_rank(shard);
        }
        match fate {
            Fate::Served => {}
            Fate::Held => return self.call_dispenser(shard, call.sequence, call.call),
            Fate::Overtaken => return self.reply(shard, Ok(Reply::Refused)),
        }
        if self.is_rank_heard && planted!(sql_lazy_draw_has_no_rank) {
            self.ranking.end(shard);
        }
        let reply = match later.is_empty() {
            _ if self.is_rank_heard => Reply::DispensedInTurn(dispensed),
            true => Reply::Dispensed(dispensed),
            false => Reply::DispensedAhead(dispensed, later),
        };
        self.reply(shard, Ok(reply));
    }
}

fn next_call(
    tickets: &mut Tickets,
    sequence: TreeId,
    call: SequenceCall,
    ranked: RankedDraw,
) -> Call {
    Call { transaction: tickets.owner.number, ticket: tickets.take(1), sequence, call, ranked }
}

/// For a draw that no one has seen.
pub fn take_back(shard: &mut Services, drawn: Drawn, dispensed: Dispensed) {
    drawn.rank.into_iter().for_each(|rank| ranking::step_aside(shard, rank));
    for (sequence, dispensed) in drawn.later.into_iter().rev().chain([(drawn.sequence, dispensed)])
    {
        give_back(shard, sequence, dispensed);
    }
}

/// For values that no one has seen.
pub fn give_back(shard: &mut Services, sequence: TreeId, dispensed: Dispensed) {
    let coordinator = shard.standing.coordinator().filter(|_| shard.standing.is_open());
    if let Some(coordinator) = coordinator.filter(|_| dispensed.values.count > 0) {
        let call = SequenceCall::GiveBack(dispensed.generation, dispensed.values);
        let call = Call {
            transaction: 0,
            ticket: Ticket::NONE,
            sequence,
            call,
            ranked: RankedDraw::default(),
        };
        shard.send(coordinator, Message::Sequence(call));
    }
}
