//! Holds a connection's output back until the node has proof that it was a member after the output was made.
//!
//! The session has checked each answer against the lease, but a machine may be frozen with its clocks
//! (`compute/node/src/confirmation/mod.rs`). A proof from after the request came is not enough: the request may then
//! have waited, and have got a lock or a snapshot after the eviction. Every byte that comes from a client is noted
//! here, and every byte for it passes here. So no statement, error or login can go round.
//!
//! | Output | Needs a proof from after |
//! |---|---|
//! | Refusals and formalities | nothing |
//! | Descriptions, and errors that say only that the work was given up | the input |
//! | All that ends in a logged commit | the input, and the commit is that proof |
//! | More rows of a statement that has since only read at its snapshot | its earlier rows |
//! | All that ends in a query which has waited only for committed rows | that wait began |
//! | All else | it was made |
//!
//! A query's proof can travel beside its reads, since an evicted node makes no commit. Whatever it reads later, of itself or of
//! others like it, is how things stood when its log was sealed. The proof puts that moment after the query began.

use std::cell::{Cell, OnceCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_base::{Moment, planted};
use tidepool_txn::{Arrivals, Engine, EngineError, Interrupt};
use tidepool_types::{SqlError, SqlState};

pub struct Confirmation {
    engine: Rc<dyn Engine>,
    /// The session's, for its grounds.
    pub interrupt: OnceCell<Arc<Interrupt>>,
    /// No unsent output was made before this.
    since: Cell<Moment>,
    /// The last input, unless a confirmation is known to have followed it.
    unconfirmed_input: Cell<Option<Moment>>,
    /// The count of the grounds when output of the running statement was last confirmed.
    confirmed_grounds: Cell<Option<u64>>,
    /// Nothing that was made of the input so far is unsent.
    is_answered: Cell<bool>,
    rests_on_commit: Cell<bool>,
    /// Such a client takes any answer to mean that it still has them.
    has_advisory_locks: Cell<bool>,
}

/// What a confirmation must have followed.
#[derive(Clone, Copy)]
pub enum Proof {
    After(Moment),
    AllSoFar,
}

impl Confirmation {
    /// For a client whose first packet has been read.
    pub fn new(engine: Rc<dyn Engine>) -> Confirmation {
        let now = engine.now();
        Confirmation {
            engine,
            interrupt: OnceCell::new(),
            since: now.into(),
            unconfirmed_input: Some(now).into(),
            confirmed_grounds: None.into(),
            is_answered: false.into(),
            rests_on_commit: false.into(),
            has_advisory_locks: false.into(),
        }
    }

    /// Comes after the reading.
    pub fn note_input(&self) {
        let now = self.engine.now();
        if self.is_answered.get() {
            self.since.set(now);
        }
        self.unconfirmed_input.set(Some(now));
        self.end_reading();
        self.note_work();
    }

    /// More output is about to be made.
    pub fn note_work(&self) {
        self.is_answered.set(false);
        self.rests_on_commit.set(false);
        self.confirmed_grounds.set(None);
    }

    /// Between statements, before their output goes.
    pub fn note_rest(&self, session: &tidepool_session::Session) {
        self.has_advisory_locks.set(session.has_advisory_locks());
        self.rests_on_commit.set(session.rests_on_logged_commit());
    }

    pub fn note_answered(&self) {
        self.note_work();
        self.is_answered.set(true);
        self.end_reading();
    }

    /// `None` if these whole messages may go at once.
    pub fn proof_for(&self, output: &[u8]) -> Option<Proof> {
        let all = |is: fn(Message<'_>) -> bool| messages(output).all(is);
        let is_sign_of_life = self.has_advisory_locks.get() && !messages(output).any(is_refusal);
        if !is_sign_of_life && all(is_harmless) || self.has_only_read_on() && all(is_row) {
            None
        } else if self.rests_on_commit.get() && !self.is_answered.get()
            || !is_sign_of_life && all(|it| is_harmless(it) || finds_nothing(it))
            || planted!(proof_from_before_the_wait)
            || planted!(sql_follower_tells_of_unknown) && is_in_doubt(output)
        {
            self.unconfirmed_input.get().map(Proof::After)
        } else {
            let reading_since = self.interrupt.get().and_then(|it| it.grounds.reading_since());
            Some(reading_since.map_or(Proof::AllSoFar, Proof::After))
        }
    }

    /// If it fails, none of the output may be sent.
    pub async fn wait(&self, proof: Proof) -> Result<(), EngineError> {
        let (last, grounds) = match proof {
            Proof::After(moment) => (moment, None),
            Proof::AllSoFar => (self.engine.now(), self.grounds()),
        };
        // What comes unasked, such as a notification, has only just been made.
        let first = if self.is_answered.get() { last } else { self.since.get() };
        let arrivals = Arrivals { first, last };
        poll_fn(|context| self.engine.poll_confirmation(arrivals, context)).await?;
        // A replication stream is read meanwhile.
        self.unconfirmed_input.update(|input| input.filter(|it| *it > last));
        self.confirmed_grounds.set(grounds);
        Ok(())
    }

    fn grounds(&self) -> Option<u64> {
        self.interrupt.get().map(|it| it.grounds.count())
    }

    fn end_reading(&self) {
        self.interrupt.get().inspect(|it| it.grounds.end_reading());
    }

    fn has_only_read_on(&self) -> bool {
        self.confirmed_grounds.get().is_some_and(|it| Some(it) == self.grounds())
    }
}

/// What ends a connection in place of `output`, which could not be confirmed.
pub fn withdrawal(output: &[u8], cause: EngineError) -> SqlError {
    let mut error = SqlError::from(match cause {
        EngineError::NotServing(why) if is_in_doubt(output) => EngineError::OutcomeUnknown(why),
        _ => cause,
    });
    error.engine = Some(EngineError::Terminated);
    error
}

fn is_in_doubt(output: &[u8]) -> bool {
    let unknown = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
    messages(output).any(|it| state_of(it) == Some(unknown.as_str().as_bytes()))
}

type Message<'a> = (u8, &'a [u8]);

fn messages(mut output: &[u8]) -> impl Iterator<Item = Message<'_>> {
    std::iter::from_fn(move || {
        let (&[kind, ref length @ ..], rest) = output.split_first_chunk::<5>()?;
        let body;
        (body, output) = rest.split_at(u32::from_be_bytes(*length) as usize - length.len());
        Some((kind, body))
    })
}

/// Of an error that the node has made. One that a routine raises may have any state, and quote a row.
fn state_of((kind, body): Message<'_>) -> Option<&[u8]> {
    let field = |tag| body.split(|&byte| byte == 0).find_map(|it| it.strip_prefix(tag));
    let is_from_raise =
        || field(b"W").is_some_and(|it| SqlError::is_from_raise(&String::from_utf8_lossy(it)));
    (kind == b'E' && !is_from_raise()).then(|| field(b"C")).flatten()
}

fn is_harmless(message: Message<'_>) -> bool {
    is_refusal(message) || is_formality(message)
}

/// Of a query or of a COPY. A long result would otherwise wait a round trip for each buffer.
fn is_row(message: Message<'_>) -> bool {
    matches!(message.0, b'D' | b'd')
}

/// It shows no row and grants no lock. So a statement that an outage has ended need not lose its connection too.
fn finds_nothing(message: Message<'_>) -> bool {
    matches!(message.0, b'T' | b't')
        || matches!(state_of(message), Some(b"57014" | b"55P03" | b"40001" | b"40P01"))
}

/// It says only that the node could not serve. An evicted node must be able to say that.
fn is_refusal(message: Message<'_>) -> bool {
    message.0 == b'E' && matches!(state_of(message), Some(b"57P01" | b"57P03" | b"08007"))
}

/// It tells of no data. A BEGIN would otherwise cost a round trip.
fn is_formality(message: Message<'_>) -> bool {
    // Parse, Bind and Close complete, NoData, and ReadyForQuery.
    matches!(message.0, b'1' | b'2' | b'3' | b'n' | b'Z')
        || matches!(message, (b'C', b"BEGIN\0" | b"START TRANSACTION\0" | b"ROLLBACK\0"))
}
