//! What a shard knows of the writers whose intents lie in its pages, and the operations that wait to hear more.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tidepool_base::{Moment, Timestamp, TransactionId};
use tidepool_protocol::LockedRow;
use tidepool_protocol::intent::{Undone, WriterId};

use crate::message::{Operation, Sight, Ticket};

/// Forgetting costs only another inquiry.
const MAX_CLEARED: usize = 4096;
const MEMORY: Duration = Duration::from_secs(2);

/// What the owner of a writer's outcome key has found there.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub enum WriterState {
    /// No lock and no row. It has failed, or this is a standby, where the outcome may yet come.
    #[default]
    Absent,
    AtWork(TransactionId),
    /// A rollback is a commit that has undone everything.
    Ended(Timestamp, Undone),
}

impl WriterState {
    pub fn of(outcome: LockedRow, holder: Option<TransactionId>) -> WriterState {
        match outcome.row {
            Some(row) => WriterState::Ended(outcome.changed, Undone::decode(&row)),
            None => holder.map_or(WriterState::Absent, WriterState::AtWork),
        }
    }
}

#[derive(Default)]
pub struct Writer {
    /// The last answer. Only `Ended` says anything to an operation that is not cleared.
    pub state: WriterState,
    /// The sights within which it is known not to commit.
    cleared: FxHashSet<Sight>,
    /// There is one inquiry at a time. These were here when it began.
    pub inquiring: Option<Vec<Operation>>,
    /// These came later, so its answer may be too old for them.
    pub waiting: Vec<Operation>,
    /// The operation that waits for it to end.
    pub watch: Option<Ticket>,
    last_asked: Moment,
    /// The watermark when the running inquiry began, and when the last that has been answered did.
    pub asked_above: Timestamp,
    pub commits_above: Timestamp,
}

impl Writer {
    pub fn has_ended(&self) -> bool {
        matches!(self.state, WriterState::Ended(..))
    }

    pub fn clear(&mut self, sights: impl Iterator<Item = Sight>) {
        if self.cleared.len() > MAX_CLEARED {
            self.cleared.clear();
        }
        self.cleared.extend(sights);
    }
}

#[derive(Default)]
pub struct Writers {
    known: BTreeMap<WriterId, Writer>,
    questions: BTreeMap<Ticket, WriterId>,
    last_ticket: u64,
}

impl Writers {
    pub fn get(&self, writer: WriterId) -> Option<&Writer> {
        self.known.get(&writer)
    }

    pub fn entry(&mut self, writer: WriterId) -> &mut Writer {
        self.known.entry(writer).or_default()
    }

    /// `None` if an operation with this sight must inquire first.
    pub fn state_for(&self, writer: WriterId, sight: Sight) -> Option<&WriterState> {
        let known = self.get(writer)?;
        let is_trusted =
            tidepool_base::planted!(intent_old_answer_trusted) && !known.cleared.is_empty();
        (known.has_ended() || known.cleared.contains(&sight) || is_trusted).then_some(&known.state)
    }

    pub fn new_question(&mut self, writer: WriterId, now: Moment) -> Ticket {
        self.last_ticket += 1;
        self.entry(writer).last_asked = now;
        self.questions.insert(Ticket(self.last_ticket), writer);
        Ticket(self.last_ticket)
    }

    pub fn take_question(&mut self, ticket: Ticket) -> Option<WriterId> {
        self.questions.remove(&ticket)
    }

    pub fn hold_operations(&self) -> bool {
        self.known.values().any(|it| it.inquiring.is_some())
    }

    pub fn forget_idle(&mut self, now: Moment) {
        self.known.retain(|_, it| {
            it.inquiring.is_some() || it.watch.is_some() || now - it.last_asked < MEMORY
        });
    }

    /// All operations end with their era.
    pub fn forget_era(&mut self) {
        *self = Writers { last_ticket: self.last_ticket, ..Writers::default() };
    }
}
