//! Reading before there is a snapshot.
//!
//! A snapshot costs a round trip to the coordinator before the first read. A query under READ COMMITTED can instead
//! *guess*: it reads at the newest timestamp that its shard has heard of. That may be older than a commit which the
//! query must see, so each page's owner makes sure that no such commit touches the keys that it reads:
//!
//! 1. It waits for every writer of those keys that has asked for its timestamp.
//! 2. It refuses if any of the keys has been written since the guess.
//!

//! **Invariant.** The next change to a key that was read at a guess gets its timestamp after that read. So all that the
//! query has read holds from its start until just before the first such change, and any moment in between is a
//! snapshot that it could have been given.
//!
//! A query therefore never starts again. When it is refused it *settles*: it takes a real snapshot, and has that
//! [rewound](Request::Rewind) to just before the first change to what it has read. Then it goes on.
//!
//! If it settled late, it could see what was committed while it waited, or after its client saw a row. So it also
//! settles before any other request of its transaction, at the gate (`gate.rs`), and after a little work.
//! `crates/testing/models/src/guesses.rs` checks all this in every interleaving.

use std::sync::Arc;

use tidepool_base::{KeyRange, Shortcut, Timestamp, TreeId, mark, planted};

use super::view::Reads;
use super::{Doubt, Result, Source, Transaction, View};
use crate::{EngineError, ReadSet, Reply, Request, SchemaVersion};

/// A query that works for longer can't pass for one that has arrived a little later. It also keeps pages from being pruned.
const MAX_STEPS: u32 = 16 << 10;
/// A query stops guessing for as long as more than one run in this many would have to settle.
const RUNS_PER_FAILURE: u8 = 8;

/// How one statement's guesses have fared lately. To settle costs a round trip more than to begin with a snapshot.
#[derive(Debug, Default)]
pub struct GuessHabit {
    doubt: Doubt,
}

/// A view's premise that its reads so far hold at its snapshot. A transaction has one at most.
pub(super) struct Guess {
    /// The position of the view.
    pub view: usize,
    pub at: Timestamp,
    reads: Reads,
    schema: SchemaVersion,
    steps: u32,
}

impl Guess {
    /// Counts one step of work.
    pub fn is_overdue(&mut self) -> bool {
        self.steps += 1;
        self.steps >= MAX_STEPS
    }

    /// Whether the request reads at it. No other is made before it is settled.
    pub fn admits(&self, request: &Request) -> bool {
        match request {
            Request::Read { snapshot, is_guess, .. }
            | Request::ReadSome { snapshot, is_guess, .. } => *is_guess && *snapshot == self.at,
            Request::Scan(scan) => scan.is_guess && scan.snapshot == self.at,
            Request::Attach(_) => true,
            _ => false,
        }
    }
}

impl Transaction {
    /// Gives the view that reads at a guess, if any does, its snapshot.
    #[inline]
    pub(super) async fn settle_guess(&self) -> Result<()> {
        let guess = self.state().attempt.guess.take();
        match guess {
            Some(guess) => Box::pin(self.settle(guess)).await,
            None => Ok(()),
        }
    }

    async fn settle(&self, guess: Guess) -> Result<()> {
        let snapshot = match self.find_snapshot(&guess).await {
            Ok(snapshot) => snapshot,
            Err(error) => {
                // A handler may catch the error, and read on through the view.
                self.state().attempt.guess = Some(guess);
                return Err(error);
            }
        };
        self.0.engine.release_snapshot(self.id(), guess.at);
        let habit = self.state().views[guess.view].settle_at(snapshot);
        let failure = if guess.steps >= MAX_STEPS { u8::MAX } else { RUNS_PER_FAILURE };
        habit.iter().for_each(|it| it.doubt.add(failure));
        Ok(())
    }

    async fn find_snapshot(&self, guess: &Guess) -> Result<Timestamp> {
        // The snapshot would come after the wait for their locks.
        if self.state().attempt.premises.has_rows() {
            return Err(self.fail(EngineError::Rerun));
        }
        let snapshot = self.take_snapshot().await?;
        if guess.reads.is_empty() || planted!(sql_guess_is_not_rewound) {
            return Ok(snapshot);
        }
        let reads = ReadSet { snapshot: guess.at, ranges: guess.reads.clone().into_ranges() };
        match self.request(Request::Rewind { snapshot, reads }).await? {
            Reply::Snapshot(rewound) => {
                mark!(guess_is_rewound, rewound < snapshot);
                Ok(rewound)
            }
            reply => unreachable!("{reply:?} to a rewind"),
        }
    }

    /// Whether DDL may have come since the guess. A function's tables may then be newer than its caller's snapshot.
    pub(super) fn has_guess_outlived_schema(&self) -> bool {
        let known = self.state().attempt.guess.as_ref().map(|guess| guess.schema);
        known.is_some_and(|known| known != self.0.engine.schema_version())
    }
}

impl View {
    /// Lets this view do without a snapshot until it needs one, and says whether it will. For a query that neither
    /// locks nor writes. Call [`Self::snapshot`] before anyone sees a row of it, unless it has read all it will.
    pub fn guess(&self, habit: &Arc<GuessHabit>) -> bool {
        let is_doubted = || habit.doubt.fade() > 2 * RUNS_PER_FAILURE;
        let may_guess = Shortcut::Guesses.is_on()
            && self.is_private()
            && self.is_sole_handle()
            && !is_doubted();
        if may_guess {
            self.own_state().guess_habit = Some(habit.clone());
        }
        may_guess
    }

    /// Whether [`Self::guess`] has let it, and it has not settled since.
    pub fn is_guessing(&self) -> bool {
        self.own_state().guess_habit.is_some()
    }

    /// Chooses the moment that it reads at now, and not at its first read.
    pub async fn fix_moment(&self) -> Result<()> {
        self.read_time().await.map(drop)
    }

    /// The timestamp to read at, and whether it is a guess.
    pub(super) async fn read_time(&self) -> Result<(Timestamp, bool)> {
        let transaction = self.transaction();
        if self.reads_early(&[]).await? {
            return Ok((self.moment().expect("it has its guess"), true));
        } else if !self.is_guessing() {
            return Ok((self.snapshot().await?, false));
        }
        transaction.observe(Source::Rows).await?;
        if let Some(moment) = self.moment() {
            return Ok((moment, self.is_guessing()));
        }
        let at = match transaction.request(Request::Guess).await? {
            Reply::Guess(at) => at,
            reply => unreachable!("{reply:?} to a guess"),
        };
        let (view, schema) = (self.position(), transaction.0.engine.schema_version());
        transaction.state().attempt.guess =
            Some(Guess { view, at, reads: Reads::default(), schema, steps: 0 });
        Ok((at, true))
    }

    /// Makes a request that reads at the view's moment. If a guess is refused, it settles and asks again.
    pub(super) async fn ask(&self, request: impl Fn(Timestamp, bool) -> Request) -> Result<Reply> {
        let (moment, is_guess) = self.read_time().await?;
        let first = request(moment, is_guess);
        if let Some(reply) = self.transaction().foreseen(&first) {
            return Ok(reply);
        }
        let reply = self.transaction().request(first).await;
        let is_refused = is_guess && matches!(reply, Err(EngineError::WrongGuess));
        if !is_refused {
            return reply;
        } else if self.own_state().is_early {
            return Err(self.transaction().state().fail_for_stale_read());
        }
        let snapshot = Box::pin(self.snapshot()).await?;
        Box::pin(self.transaction().request(request(snapshot, false))).await
    }

    /// For keys that it has just read, if that was at a guess. Nothing may be awaited in between.
    pub(super) fn note_guessed(&self, tree: TreeId, range: impl FnOnce() -> KeyRange) {
        let attempt = &mut self.transaction().state().attempt;
        if let Some(guess) = attempt.guess.as_mut().filter(|guess| guess.view == self.position()) {
            guess.reads.add_exactly(tree, range());
            guess.steps += 1;
        }
    }
}
