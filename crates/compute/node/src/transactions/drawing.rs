//! Calls on the coordinator's [`Dispenser`](tidepool_protocol::Dispenser).
//!
//! It lasts for one epoch, like the counter of timestamps and by the same argument: a node calls
//! the new coordinator only once every member has stopped listening to the old one.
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
use tidepool_protocol::{Dispensed, Reply, SequenceCall};

use crate::services::Services;
use crate::transactions::drawn_keys::DrawnValue;
use crate::transactions::{Transaction, Work};
use crate::transport::message::{Call, Drawn, Item, Message};

/// A draw that was sent beside the locks which it should follow.
pub struct EarlyDraw {
    call: Call,
    /// The highest of the grants' floors so far.
    floor: Timestamp,
    answer: Option<(Dispensed, Drawn)>,
}

impl Transaction {
    pub fn draw_early(&mut self, shard: &mut Services, sequence: TreeId) {
        let is_plain = !self.chains.is_in_demand() && !self.chains.is_following();
        if is_plain && Shortcut::EarlyDraws.is_on() && shard.drawing_credit.allows_another() {
            let call = self.next_call(sequence, SequenceCall::Draw(1));
            let coordinator = shard.standing.coordinator().expect("an open node has one");
            shard.send(coordinator, Message::Sequence(call.clone()));
            self.early_draw = Some(EarlyDraw { call, floor: Timestamp::ZERO, answer: None });
        }
        self.reply(shard, Ok(Reply::Noted));
    }

    /// Takes in the floor of a lock's answer. With none, no early draw will do.
    pub fn raise_floor_of_draw(&mut self, shard: &mut Services, floor: Option<Timestamp>) {
        match (&mut self.early_draw, floor) {
            (Some(early), Some(floor)) => early.floor = early.floor.max(floor),
            _ if planted!(sql_early_draw_always_kept) => {}
            _ => self.waste_early_draw(shard),
        }
    }

    /// If the value has yet to come, it is given back then.
    pub fn waste_early_draw(&mut self, shard: &mut Services) {
        let Some(early) = self.early_draw.take() else { return };
        shard.drawing_credit.note_waste();
        if let Some((dispensed, drawn)) = early.answer {
            give_back(shard, drawn.sequence, dispensed);
        }
    }

    pub fn call_dispenser(&mut self, shard: &mut Services, sequence: TreeId, call: SequenceCall) {
        if let Some(early) = &self.early_draw
            && early.call.sequence == sequence
            && matches!(call, SequenceCall::Draw(1) | SequenceCall::DrawLast(1))
        {
            self.work = Work::Drawing(early.call.clone());
            return self.use_early_draw(shard);
        }
        self.waste_early_draw(shard);
        let call = match call {
            // With no one likely to follow, the promise would be all risk.
            SequenceCall::DrawLast(most) if !self.chains.is_in_demand() => SequenceCall::Draw(most),
            other => other,
        };
        // Followers may draw as soon as it is served, even if the answer is never heard.
        self.chains.has_promised = matches!(call, SequenceCall::DrawLast(_));
        let is_sequenced = self.chains.is_following() && !planted!(sql_follower_draws_first)
            || self.chains.has_promised;
        let coordinator = shard.standing.coordinator().expect("an open node has one");
        if !is_sequenced
            && matches!(call, SequenceCall::Draw(1))
            && self.draw_with_key(shard, sequence, coordinator).is_some()
        {
            return;
        }
        let call = self.next_call(sequence, call);
        self.work = Work::Drawing(call.clone());
        let message = match is_sequenced {
            true => Message::Submission(self.submission(Item::Draw(call))),
            false => Message::Sequence(call),
        };
        shard.send(coordinator, message);
    }

    /// Returns whether the transaction was waiting for this answer.
    pub fn handle_dispensed(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        dispensed: Dispensed,
        drawn: Option<Drawn>,
    ) -> bool {
        match (&mut self.early_draw, &self.work) {
            (Some(early), work) if early.call.ticket == ticket => {
                early.answer = Some((dispensed, drawn.expect("it was a draw")));
                if matches!(work, Work::Drawing(_)) {
                    self.use_early_draw(shard);
                }
            }
            (_, Work::Drawing(call)) if call.ticket == ticket => {
                self.chains.has_promised &= dispensed.values.count > 0;
                self.finish_drawing(shard, dispensed);
            }
            _ => return false,
        }
        true
    }

    /// For a transaction that has its locks and wants its value.
    fn use_early_draw(&mut self, shard: &mut Services) {
        let Some(EarlyDraw { floor, answer: Some((dispensed, drawn)), .. }) = self.early_draw
        else {
            return;
        };
        if drawn.at > floor || planted!(sql_early_draw_always_kept) && dispensed.values.count > 0 {
            self.early_draw = None;
            shard.metrics.early_draws += 1;
            self.finish_drawing(shard, dispensed);
        } else {
            self.waste_early_draw(shard);
            self.call_dispenser(shard, drawn.sequence, SequenceCall::Draw(1));
        }
    }

    fn finish_drawing(&mut self, shard: &mut Services, dispensed: Dispensed) {
        let Work::Drawing(call) = std::mem::take(&mut self.work) else { unreachable!() };
        self.drawn = DrawnValue::of(call.sequence, dispensed, shard.now);
        self.reply(shard, Ok(Reply::Dispensed(dispensed)));
    }

    fn next_call(&mut self, sequence: TreeId, call: SequenceCall) -> Call {
        Call { transaction: self.id.number, ticket: self.take_tickets(1), sequence, call }
    }
}

/// For values that no one has seen.
pub fn give_back(shard: &mut Services, sequence: TreeId, dispensed: Dispensed) {
    let coordinator = shard.standing.coordinator().filter(|_| shard.standing.is_open());
    if let Some(coordinator) = coordinator.filter(|_| dispensed.values.count > 0) {
        let call = SequenceCall::GiveBack(dispensed.generation, dispensed.values);
        let call = Call { transaction: 0, ticket: Ticket::NONE, sequence, call };
        shard.send(coordinator, Message::Sequence(call));
    }
}
