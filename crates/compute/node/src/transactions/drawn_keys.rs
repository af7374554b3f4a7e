//! Drawing a row's id and locking its key in one trip.
//!
//! An INSERT into a table with a serial key draws a value, and then locks that value as a key: four hops. A shard that
//! has seen a sequence used so asks for both at once. The coordinator draws, and passes the value to the key's likely
//! owner, which tries the lock and tells the transaction: three hops. The coordinator then also writes to one node, and not to each.
//!
//! **Invariant.** A lock that was taken ahead goes to the transaction's very next request, if that asks for just
//! such a lock, and is otherwise given back at once. So SQL sees what it would have seen, and no one waits for long
//! for a lock that no statement asked for. The request ends only when it has both answers, since no one else knows the key.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{
    Epoch, Incarnation, Key, Moment, Shortcut, Timestamp, TransactionId, TreeId, mark, planted,
};
use tidepool_cache::{Action, Location, Locks, Outcome, Ticket, Want};
use tidepool_protocol::{Dispensed, LockMode, LockedRow, Premise, Reply, Request, SequenceCall};

use crate::services::Services;
use crate::transactions::acquire::Item;
use crate::transactions::{Transaction, Work, drawing};
use crate::transport::message::Message;

/// So many values in a row must have become keys of one tree.
const LEAST_STREAK: u8 = 3;
const MOST_HABITS: usize = 64;
/// SQL asks for the lock within microseconds, if it ever does.
const LIFETIME: Duration = Duration::from_millis(10);

/// The sequences whose values this shard's transactions have lately gone on to lock as keys.
#[derive(Default)]
pub struct KeyHabits(Vec<Habit>);

struct Habit {
    sequence: TreeId,
    tree: TreeId,
    last_value: i64,
    streak: u8,
    /// Whether the key had a round trip to itself. If not, locking it ahead saves frames but costs a hop.
    was_alone: bool,
}

impl KeyHabits {
    fn note(&mut self, new: Habit) {
        match self.0.iter_mut().find(|habit| habit.sequence == new.sequence) {
            Some(old) if old.tree == new.tree => {
                *old = Habit { streak: old.streak.saturating_add(1), ..new }
            }
            Some(old) => *old = new,
            None => {
                self.0.truncate(MOST_HABITS - 1);
                self.0.insert(0, new);
            }
        }
    }
}

/// To the coordinator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyCall {
    transaction: TransactionId,
    ticket: Ticket,
    pub sequence: TreeId,
    tree: TreeId,
    /// A recent value, and where its key lies.
    last_value: i64,
    location: Location,
}

pub struct DrawingKey {
    call: KeyCall,
    epoch: Epoch,
    /// `Some(None)` if the call came too late for its epoch.
    dispensed: Option<Option<Dispensed>>,
    /// Where the lock was tried, and if that found the key free, when it was last written.
    lock: Option<(Location, Option<Timestamp>)>,
}

impl DrawingKey {
    pub fn into_request(self) -> Request {
        Request::Sequence(self.call.sequence, SequenceCall::Draw(1))
    }
}

/// The value that a transaction's last request has drawn.
pub struct DrawnValue {
    sequence: TreeId,
    value: i64,
    at: Moment,
    lock: Option<LockAhead>,
}

struct LockAhead {
    tree: TreeId,
    grant: Ticket,
    location: Location,
    changed: Timestamp,
}

impl DrawnValue {
    pub fn of(sequence: TreeId, dispensed: Dispensed, at: Moment) -> Option<DrawnValue> {
        (dispensed.values.count == 1).then_some(DrawnValue {
            sequence,
            value: dispensed.values.next,
            at,
            lock: None,
        })
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        now - self.at > LIFETIME
    }
}

impl KeyCall {
    /// On the coordinator, whose routes to a tail may be fresher than the caller's.
    pub fn pass_on(mut self, shard: &mut Services, dispensed: Dispensed) {
        if dispensed.values.count == 0 {
            return self.answer(shard, Some(dispensed));
        }
        let (value, last) = (dispensed.values.next, Key::of_integer(self.last_value));
        self.location = match shard.cache.locate(self.tree, &Key::of_integer(value)) {
            Some((start, own)) if *start > *last || value < self.last_value => own,
            // An operation finds its way from any page to the left of its key, or above it.
            None if value < self.last_value => {
                Location { page: tidepool_btree::ROOT, node: shard.me }
            }
            _ => self.location,
        };
        shard.send(self.location.node, Message::LockDrawnKey(self, dispensed));
    }

    /// On the key's likely owner. If it is that, both answers share a frame.
    pub fn lock(self, shard: &mut Services, dispensed: Dispensed) {
        let want = Want::new(LockMode::NoKeyUpdate, Premise::FetchUnlessTaken);
        let lock = Action::Lock { key: Key::of_integer(dispensed.values.next), want, wait: false };
        shard.cache.submit(self.transaction, self.ticket, self.tree, Some(self.location), lock);
        self.answer(shard, Some(dispensed));
    }

    pub fn answer(self, shard: &mut Services, dispensed: Option<Dispensed>) {
        let KeyCall { transaction: TransactionId { node, number }, ticket, .. } = self;
        shard.send(node, Message::KeyDrawn { transaction: number, ticket, dispensed });
    }
}

impl Transaction {
    /// Starts a draw of one value together with the lock on its key, if that is likely to pay.
    pub fn draw_with_key(
        &mut self,
        shard: &mut Services,
        sequence: TreeId,
        coordinator: Incarnation,
    ) -> Option<()> {
        let habit = shard.key_habits.0.iter().find(|habit| habit.sequence == sequence)?;
        let &Habit { tree, last_value, streak, was_alone, .. } = habit;
        let pays = Shortcut::DrawnKeys.is_on() && (was_alone || shard.traffic.is_thin_and_busy());
        // One that spills has locks among its intents, which only its own requests name.
        if streak < LEAST_STREAK || !pays || self.role.writer().is_some() {
            return None;
        }
        let (_, location) = shard.cache.locate(tree, &Key::of_integer(last_value))?;
        shard.cache.note_use(self.id, tree);
        let (transaction, ticket) = (self.id, self.tickets.take(1));
        let call = KeyCall { transaction, ticket, sequence, tree, last_value, location };
        let epoch = shard.standing.view.epoch;
        self.work = Work::DrawingKey(DrawingKey { call, epoch, dispensed: None, lock: None });
        shard.send(coordinator, Message::DrawKey(call));
        Some(())
    }

    pub fn handle_key_drawn(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        dispensed: Option<Dispensed>,
    ) {
        self.continue_drawing_key(shard, ticket, |it| it.dispensed = Some(dispensed));
    }

    pub fn handle_key_locked(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        location: Location,
        outcome: &Outcome,
    ) {
        let changed = match outcome {
            Outcome::Granted(Some(LockedRow { row: None, changed })) => Some(*changed),
            _ => None,
        };
        self.continue_drawing_key(shard, ticket, |it| it.lock = Some((location, changed)));
    }

    fn continue_drawing_key(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        note: impl FnOnce(&mut DrawingKey),
    ) {
        let Work::DrawingKey(drawing) = &mut self.work else { return };
        if drawing.call.ticket != ticket {
            return;
        }
        note(drawing);
        let DrawingKey {
            call: KeyCall { sequence, tree, .. },
            epoch,
            dispensed: Some(dispensed),
            lock,
        } = *drawing
        else {
            return;
        };
        let mut drawn = dispensed.and_then(|it| DrawnValue::of(sequence, it, shard.now));
        if let Some(drawn) = &mut drawn {
            let Some((location, changed)) = lock else { return };
            drawn.lock = Some(LockAhead {
                tree,
                grant: ticket,
                location,
                changed: changed.unwrap_or_default(),
            });
            if changed.is_none() {
                drawn.unlock(shard, self.id);
            }
        }
        (self.work, self.drawn) = (Work::Idle, drawn);
        // The next coordinator may have handed out higher values by now.
        let dispensed = dispensed.filter(|_| epoch == shard.standing.view.epoch);
        if self.failure.is_some() || dispensed.is_none() {
            self.forget_drawn_value(shard);
        }
        match (dispensed, self.failure) {
            (Some(dispensed), None) => self.reply(shard, Ok(Reply::Dispensed(dispensed))),
            (Some(dispensed), Some(_)) => drawing::give_back(shard, sequence, dispensed),
            (None, None) => {
                mark!(drawn_key_meets_new_epoch);
                self.start(shard, Request::Sequence(sequence, SequenceCall::Draw(1)));
            }
            (None, Some(_)) => {}
        }
    }

    /// For locks that it is about to ask for. One of them may be here already.
    pub fn use_drawn_value(&mut self, shard: &mut Services, items: &mut [Item], is_commit: bool) {
        let Some(drawn) = &mut self.drawn else { return };
        let (key, was_alone) = (Key::of_integer(drawn.value), items.len() == 1 && !is_commit);
        let Some(item) =
            items.iter_mut().find(|it| it.row.key == key && it.is_insert_after(Timestamp::ZERO))
        else {
            return self.forget_drawn_value(shard);
        };
        let (sequence, tree) = (drawn.sequence, item.row.tree);
        shard.key_habits.note(Habit {
            sequence,
            tree,
            last_value: drawn.value,
            streak: 1,
            was_alone,
        });
        if let Some(lock) =
            drawn.lock.take_if(|it| it.tree == tree && item.is_insert_after(it.changed))
        {
            mark!(drawn_key_is_locked_ahead);
            shard.metrics.drawn_keys += 1;
            item.adopt_free_key(lock.grant, lock.location, lock.changed);
        }
        drawn.unlock(shard, self.id);
        self.drawn = None;
    }

    /// For a transaction that does anything but lock its last value as a key.
    #[inline]
    pub fn forget_drawn_value(&mut self, shard: &mut Services) {
        if let Some(mut drawn) = self.drawn.take() {
            shard.key_habits.0.retain(|habit| habit.sequence != drawn.sequence);
            drawn.unlock(shard, self.id);
        }
    }
}

impl DrawnValue {
    fn unlock(&mut self, shard: &mut Services, id: TransactionId) {
        if let Some(LockAhead { tree, grant, location, .. }) = self.lock.take()
            && !planted!(sql_drawn_key_stays_locked)
        {
            let release =
                Action::Release { key: Key::of_integer(self.value), locks: Locks::One(grant) };
            shard.cache.submit(id, Ticket::NONE, tree, Some(location), release);
        }
    }
}
