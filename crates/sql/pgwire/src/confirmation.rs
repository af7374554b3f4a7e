//! Holds a connection's output back until the node has proof that it was a member after the input came.
//!
//! The session has checked each answer against the lease, but a machine may be frozen with its clocks
//! (`compute/node/src/confirmation/mod.rs`). Every byte that comes from a client is noted here, and every byte for it
//! passes here. So no statement, error or login can go round.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;

use tidepool_txn::{Arrivals, Engine, EngineError};
use tidepool_types::{SqlError, SqlState};

pub struct Confirmation {
    engine: Rc<dyn Engine>,
    /// The input that no confirmation is known to have followed.
    unconfirmed: Cell<Option<Arrivals>>,
    /// Nothing that was made of that input is unsent.
    is_answered: Cell<bool>,
    /// Such a client takes any answer to mean that it still has them.
    pub has_advisory_locks: Cell<bool>,
}

impl Confirmation {
    /// For a client whose first packet has been read.
    pub fn new(engine: Rc<dyn Engine>) -> Confirmation {
        let (unconfirmed, is_answered, has_advisory_locks) = Default::default();
        let confirmation = Confirmation { engine, unconfirmed, is_answered, has_advisory_locks };
        confirmation.note_input();
        confirmation
    }

    /// Comes after the reading.
    pub fn note_input(&self) {
        let (last, is_answered) = (self.engine.now(), self.is_answered.take());
        let first = self.unconfirmed.get().filter(|_| !is_answered).map_or(last, |it| it.first);
        self.unconfirmed.set(Some(Arrivals { first, last }));
    }

    /// More output is about to be made of the input so far.
    pub fn note_work(&self) {
        self.is_answered.set(false);
    }

    /// Whether whole messages may go without [`Self::wait`].
    pub fn lets_pass(&self, output: &[u8]) -> bool {
        let is_harmless = |message| is_refusal(message) || is_formality(message);
        let is_sign_of_life = || self.has_advisory_locks.get() && !messages(output).any(is_refusal);
        let may_pass = self.unconfirmed.get().is_none()
            || output.is_empty()
            || messages(output).all(is_harmless) && !is_sign_of_life();
        self.is_answered.set(may_pass);
        may_pass
    }

    /// If it fails, none of the output may be sent.
    pub async fn wait(&self) -> Result<(), EngineError> {
        let Some(arrivals) = self.unconfirmed.get() else { return Ok(()) };
        poll_fn(|context| self.engine.poll_confirmation(arrivals, context)).await?;
        // A replication stream is read meanwhile.
        self.unconfirmed.update(|latest| latest.filter(|it| *it != arrivals));
        Ok(())
    }
}

/// What ends a connection in place of `output`, which could not be confirmed.
pub fn withdrawal(output: &[u8], cause: EngineError) -> SqlError {
    let unknown = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
    let is_in_doubt = messages(output).any(|it| state_of(it) == Some(unknown.as_str().as_bytes()));
    let mut error = SqlError::from(match cause {
        EngineError::NotServing(why) if is_in_doubt => EngineError::OutcomeUnknown(why),
        _ => cause,
    });
    error.engine = Some(EngineError::Terminated);
    error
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

fn state_of((kind, body): Message<'_>) -> Option<&[u8]> {
    let mut fields = body.split(|&byte| byte == 0).filter(|_| kind == b'E');
    fields.find_map(|field| field.strip_prefix(b"C"))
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
