//! Having the stores set space aside for commits that are large beside what is left.
//!
//! An entry can't be taken back, so a commit must be refused before it is appended. The room that the stores
//! last told of may be gone by then, or be counted on by other shards too. So such a commit waits for their word.

use std::collections::BTreeMap;

use tidepool_base::Moment;
use tidepool_base::storage::{AMPLE_ROOM_FACTOR, SET_ASIDE_FOR, StorageCommand};

#[derive(Default)]
pub struct Space {
    /// The largest entry that the stores have space for, once that is known.
    pub room: Option<u64>,
    /// By transaction.
    bookings: BTreeMap<u64, Booking>,
    /// How much the stores were last asked to keep, and when.
    asked: (u64, Moment),
    is_asking: bool,
}

struct Booking {
    bytes: u64,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Wanted,
    Asked,
    Refused,
    Granted,
    /// Its commit has begun.
    Taken,
}

impl Space {
    /// Whether there is space for this transaction's commit. `None` until the stores have said.
    pub fn book(&mut self, transaction: u64, bytes: u64) -> Option<bool> {
        let known = self.bookings.remove(&transaction).filter(|it| it.bytes == bytes);
        let room = self.room.unwrap_or(u64::MAX);
        let state = match known.map(|it| it.state) {
            None | Some(State::Taken) if bytes <= room / AMPLE_ROOM_FACTOR => return Some(true),
            None | Some(State::Taken) => State::Wanted,
            Some(State::Refused) => return Some(false),
            Some(State::Granted) => State::Taken,
            Some(state @ (State::Wanted | State::Asked)) => state,
        };
        self.bookings.insert(transaction, Booking { bytes, state });
        (state == State::Taken).then_some(true)
    }

    /// Since when the stores owe the answer that this transaction's commit waits for, or waits behind.
    pub fn waiting_since(&self, transaction: u64) -> Option<Moment> {
        let state = self.bookings.get(&transaction)?.state;
        (self.is_asking && matches!(state, State::Wanted | State::Asked)).then_some(self.asked.1)
    }

    pub fn wants_to_ask(&self) -> bool {
        !self.is_asking && self.bookings.values().any(|it| it.state == State::Wanted)
    }

    /// What to tell the stores, given which transactions have yet to get a record into the log.
    pub fn take_command(
        &mut self,
        now: Moment,
        is_unlogged: impl Fn(u64) -> bool,
    ) -> Option<StorageCommand> {
        self.bookings.retain(|transaction, _| is_unlogged(*transaction));
        if self.is_asking || (self.bookings.is_empty() && self.asked.0 == 0) {
            return None;
        }
        let open = self.bookings.values().filter(|it| it.state != State::Refused);
        let bytes = open.map(|it| it.bytes).sum();
        let is_due =
            self.wants_to_ask() || bytes != self.asked.0 || now - self.asked.1 >= SET_ASIDE_FOR / 5;
        is_due.then(|| {
            self.in_state(State::Wanted).for_each(|it| it.state = State::Asked);
            (self.asked, self.is_asking) = ((bytes, now), true);
            StorageCommand::SetAside { bytes }
        })
    }

    /// If the commits don't fit together, the largest is refused, and the others ask again.
    pub fn handle_answer(&mut self, is_granted: bool) {
        self.is_asking = false;
        if !is_granted && let Some(largest) = self.in_state(State::Asked).max_by_key(|it| it.bytes)
        {
            largest.state = State::Refused;
        }
        let state = if is_granted { State::Granted } else { State::Wanted };
        self.in_state(State::Asked).for_each(|it| it.state = state);
    }

    fn in_state(&mut self, state: State) -> impl Iterator<Item = &mut Booking> {
        self.bookings.values_mut().filter(move |it| it.state == state)
    }
}
