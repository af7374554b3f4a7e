//! How old a timestamp a commit may use for a claim.
//!
//! A timestamp is normally taken after all locks are held. One that was asked for *beside* the
//! claims will do as well, if no one could tell the difference: if each page has been neither
//! looked at nor written at a later timestamp since that timestamp was issued. The lock might then
//! as well have been there all along. So each grant says above which *floor* that is true.
//!
//! A look has no timestamp, and clocks are not to be trusted. But rounds put both in one order. A
//! node that looks at a page while it knows of round `n` reports for round `n + 1` afterwards, so
//! round `n + 2` starts later still. Any timestamp above those issued by then is younger than the
//! look.
//!
//! An ordinary lock's grant has a lower floor, for which reads don't count. It serves a value that was
//! drawn early (`compute/node/src/transactions/drawing.rs`), which need only follow the row's last holder.

use serde::{Deserialize, Serialize};
use tidepool_base::{Epoch, Timestamp, planted};

use crate::message::{Action, Locks};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round {
    epoch: Epoch,
    number: u32,
}

impl Round {
    pub fn plus(self, rounds: u32) -> Round {
        Round { number: self.number.saturating_add(rounds), ..self }
    }
}

/// What the rounds have told this node.
#[derive(Default)]
pub struct Floors {
    round: Round,
    /// The newest timestamp when that round began.
    issued: Timestamp,
    /// Every look from before this round is older than any timestamp above `floor`.
    settled_before: Round,
    floor: Timestamp,
}

/// The last uses of a page that bear on its floor. They travel with it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traces {
    looked_at: Round,
    /// When a lock was last given up without a write.
    released_at: Round,
    /// Of the newest logged change, an intent too. A page that leaves is listed until that is saved (`departures.rs`).
    pub written_at: Timestamp,
}

impl Floors {
    /// An epoch's first timestamp is issued after every member has left the last epoch.
    pub fn enter(epoch: Epoch) -> Floors {
        let (round, floor) = (Round { epoch, number: 0 }, Timestamp::start_of(epoch));
        Floors { round, issued: floor, settled_before: round, floor }
    }

    pub fn begin_round(&mut self, issued: Timestamp) {
        // This lags by a round, so that the floor is below the timestamps that are on their way.
        self.settled_before.number = self.round.number.saturating_sub(1);
        if planted!(early_floor_too_low) {
            self.settled_before.number = self.round.number + 1;
        }
        self.floor = std::mem::replace(&mut self.issued, issued);
        self.round.number += 1;
    }

    /// Also for whatever may have been looked at elsewhere: a copy, or a page that is loaded.
    pub fn note_look(&self, traces: &mut Traces) {
        traces.looked_at = traces.looked_at.max(self.round);
    }

    /// Also for a page whose past is unknown.
    pub fn note_release(&self, traces: &mut Traces) {
        self.note_look(traces);
        traces.released_at = traces.looked_at;
    }

    /// Every shard has heard of this one.
    pub fn well_known(&self) -> Timestamp {
        self.floor
    }

    pub fn round(&self) -> Round {
        self.round
    }

    /// For a shared lock under a copy. Whoever has held the page's rows for writing had let go before that came.
    pub fn of_copy(&self, came_at: Round) -> Timestamp {
        if came_at < self.settled_before { self.floor } else { Timestamp::MAX }
    }

    /// Records an action that is about to run, and returns the floor for its answer.
    #[inline]
    pub fn note(&self, action: &Action, traces: &mut Traces) -> Timestamp {
        match *action {
            Action::Lock { ref want, .. } if want.is_brief => {
                if traces.looked_at < self.settled_before {
                    if planted!(early_after_install) {
                        return self.floor;
                    }
                    return self.floor.max(traces.written_at);
                }
            }
            Action::Lock { ref want, .. } => {
                if !want.is_claim && !want.is_ranked {
                    self.note_look(traces);
                }
                if traces.released_at < self.settled_before {
                    return self.floor.max(traces.written_at);
                }
            }
            Action::Install { .. } | Action::InstallMany { .. } | Action::Fill { .. } => {}
            // Its client never heard that it held this.
            Action::Release { locks: Locks::One(_) | Locks::Unheard, .. } => {}
            Action::Release { .. } if planted!(early_after_release) => {}
            _ if planted!(early_after_read) && action.only_reads() => {}
            // The holder of a lock could rely on the page until it let go, so a release counts too.
            // So does a detour, which may bring the keys of a retired leaf.
            Action::Release { .. } | Action::Detour(_) => self.note_release(traces),
            // These tell no one of any row. An empty leaf that awaits its rows gets the first in every round.
            Action::Retire { .. } | Action::Survey { .. } => {}
            _ => self.note_look(traces),
        }
        Timestamp::MAX
    }
}
