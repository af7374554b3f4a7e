//! Reading without asking for a snapshot.
//!
//! A snapshot costs a round trip to the coordinator before the first read. A short query under READ
//! COMMITTED can instead *guess*: it reads at the newest timestamp that its node has heard of. The
//! guess is a consistent snapshot, but may be older than a commit that the query must see. So each
//! page's owner makes sure that no such commit touches the keys that it reads:
//!
//! 1. It waits for every writer of those keys that has asked for its timestamp, as for a read of
//!    the newest row. The other writers will commit after the query began.
//! 2. It refuses if any of the keys has been written since the guess.
//!
//! A commit that was acknowledged before the query began held all its locks by then, so at each key
//! the owner finds its lock or its change. If no owner refuses, the query has therefore read just
//! what a snapshot taken at its start would have shown. If one does, the query starts again with a
//! real snapshot, so it must have had no effect and shown no row.
//!
//! A big transaction commits without writing at its keys, so a guess that meets an intent is wrong too.
//! No one keeps old versions for a guess, since a key that has a newer version is refused anyway.

use tidepool_base::Timestamp;

use super::{Result, View};
use crate::{Reply, Request};

impl View {
    /// Makes this view read at a guess, and says whether it could. Its reads may then fail with
    /// [`crate::EngineError::WrongGuess`], and so does anything that needs a real snapshot.
    pub fn guess(&self) -> bool {
        let may_guess = self.is_private();
        self.own_state().is_guessing = may_guess;
        may_guess
    }

    /// The timestamp to read at, and whether it is a guess.
    pub(super) async fn read_time(&self) -> Result<(Timestamp, bool)> {
        if !self.own_state().is_guessing {
            return Ok((self.snapshot().await?, false));
        } else if let Some(guess) = self.own_state().guess {
            return Ok((guess, true));
        }
        match self.transaction().request(Request::Guess).await? {
            Reply::Guess(guess) => Ok((*self.own_state().guess.insert(guess), true)),
            reply => unreachable!("{reply:?} to a guess"),
        }
    }
}
