//! The past moments that a transaction may still read at, or ask about. `horizon.rs` keeps pages from pruning them.

use smallvec::SmallVec;
use tidepool_base::{Moment, Timestamp};

#[derive(Default)]
pub struct Snapshots {
    /// With when each was taken.
    taken: SmallVec<[(Timestamp, Moment); 1]>,
    guess: Option<Timestamp>,
    /// The earliest [`tidepool_protocol::Awaited::since`] of this run and those before it.
    awaited_since: Option<Timestamp>,
    pinned_marks: Option<(Timestamp, Moment)>,
}

impl Snapshots {
    pub fn add(&mut self, snapshot: Timestamp, taken: Moment) {
        self.taken.push((snapshot, taken));
    }

    /// See [`tidepool_protocol::Request::Guess`].
    pub fn guess(&self) -> Option<Timestamp> {
        self.guess
    }

    pub fn set_guess(&mut self, guess: Timestamp) {
        self.guess = Some(guess);
    }

    pub fn has(&self, snapshot: Timestamp) -> bool {
        self.guess == Some(snapshot) || self.taken.iter().any(|&(held, _)| held == snapshot)
    }

    pub fn rewind(&mut self, snapshot: Timestamp, rewound: Timestamp) {
        if let Some(held) = self.taken.iter_mut().rfind(|held| held.0 == snapshot) {
            held.0 = rewound;
        }
    }

    pub fn release(&mut self, snapshot: Timestamp) {
        if self.guess.take_if(|guess| *guess == snapshot).is_none()
            && let Some(index) = self.taken.iter().position(|&(held, _)| held == snapshot)
        {
            self.taken.swap_remove(index);
        }
    }

    /// All but the guess.
    pub fn release_taken(&mut self) {
        self.taken.clear();
    }

    pub fn release_all(&mut self) {
        self.release_taken();
        self.guess = None;
    }

    pub fn keep_marks_after(&mut self, times: impl IntoIterator<Item = Timestamp>) {
        self.awaited_since = times.into_iter().chain(self.awaited_since).min();
    }

    /// For each report. A wait without a snapshot, `since` then, holds pruning back as a snapshot would.
    pub fn pin_marks(&mut self, since: Option<Timestamp>, now: Moment) {
        let since = since.into_iter().chain(self.awaited_since).min();
        let known = self.pinned_marks.filter(|&(pinned, _)| Some(pinned) == since);
        self.pinned_marks = known.or(since.map(|since| (since, now)));
    }

    /// Its snapshots and its marks, which get their places apart.
    pub fn pins(&self) -> [&[(Timestamp, Moment)]; 2] {
        [&self.taken, self.pinned_marks.as_slice()]
    }
}
