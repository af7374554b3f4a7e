//! A transaction's *events*: what it has done, in order, for the change feed. They go into its log records and into no page.
//!
//! Each has a step, so it is undone as a write is, also once it has been spilled or if a delegate has made it. They are
//! logged in *blocks*, as writes to [`TreeId::EVENTS`].
//!
//! ```text
//! key   = first step, and for a block that is spilled its writer (8 bytes each)
//! row   = length, length of its subjects, is it compressed, event*
//! event = step (null | subject | number of an earlier subject) body (null | incremented row)
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Change, Edits, Field, Fields, Guard, Increment, Key, Row, TreeId};

use super::{Result, Transaction};
use crate::intent::{Step, WriterId};
use crate::{EngineError, LockMode, Premise, RowKey, Write};

/// Without its subjects, or many of them would leave room for only one event each.
const BLOCK_BYTES: usize = 256 << 10;
const MOST_SUBJECT_BYTES: usize = 8 << 20;
/// How far a block may reach that lies among spilled ones.
const LATE_BLOCK_STEPS: Step = 256;
const LEAST_COMPRESSED_BYTES: usize = 8 << 10;
const FASTEST_COMPRESSION: i32 = 1;
/// The feed makes a whole row of each increment, which takes only a few bytes of the log. A wider row is logged, or nothing
/// would keep its writers to the pace at which the feed can store it.
const WIDEST_UNLOGGED_BYTES: u32 = 4 << 10;

/// The subject and the body of an event.
type Description = (Arc<[u8]>, Vec<u8>);

#[derive(Clone, Debug, PartialEq)]
pub struct RecordedEvent<Body = Vec<u8>, Found = Row> {
    pub step: Step,
    /// What many events have in common. A block has it once.
    pub subject: Option<Arc<[u8]>>,
    pub body: Body,
    /// For an increment whose row the transaction has locked since: the row that it was added to.
    pub incremented: Option<Found>,
}

impl RecordedEvent {
    fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.body.len() + self.incremented.as_ref().map_or(0, |row| row.len())
    }
}

/// Those that are in memory, in the order of their steps.
#[derive(Clone, Default)]
pub(super) struct Events {
    ready: Vec<RecordedEvent>,
    /// Of the increments whose rows are not known. Like those, they don't spill.
    waiting: BTreeMap<Step, RecordedEvent>,
    /// Of those, and of some that were undone.
    steps_by_row: FxHashMap<RowKey, SmallVec<[Step; 1]>>,
    /// Of the increments that have become rows.
    resolved: BTreeMap<Step, RecordedEvent>,
    bytes: usize,
}

impl Transaction {
    pub fn record(&self, subject: Option<Arc<[u8]>>, body: Vec<u8>) -> Result<()> {
        let buffer = &mut self.usable_state()?.buffer;
        let event = RecordedEvent { step: buffer.take_step(), subject, body, incremented: None };
        buffer.events.bytes += event.size_bytes();
        buffer.events.ready.push(event);
        buffer.check_size()
    }

    /// [`Self::increment`], for a row whose changes may have to be recorded. A wide row is locked too, so that the event has it.
    ///
    /// `describe` is called after any wait for the row, with all that the transaction had added to it before, and all that it
    /// has now. It returns the subject and the body of the event, if there is to be one.
    pub async fn increment_and_record<E: From<EngineError>>(
        &self,
        row: &RowKey,
        increment: Increment,
        is_declared: bool,
        expects_event: bool,
        describe: impl AsyncFnOnce(Edits, Edits) -> std::result::Result<Option<Description>, E>,
    ) -> std::result::Result<bool, E> {
        // Those who shared the row with it could commit first, and by later definitions.
        self.expect_commit(false);
        let (earlier, mut if_narrow) = (self.state().added_by_statements(row), increment.clone());
        let mut all = earlier.clone();
        increment.edits.iter().for_each(|edit| edit.append_to(&mut all));
        let width = Guard::NoWiderThan { bytes: WIDEST_UNLOGGED_BYTES };
        if_narrow.guards.extend(expects_event.then_some(width));
        let is_narrow = self.increment(row, if_narrow, is_declared).await?;
        // Deferred reservations overlap, so each would wait for the other's to become a lock.
        let may_lock = expects_event && !self.state().escrow.defers(is_declared);
        if !is_narrow && (!may_lock || !self.increment(row, increment, false).await?) {
            return Ok(false);
        }
        // Its write may have been made ahead of earlier statements (`course.rs`).
        let step = self.state().buffer.take_step();
        if let Some((subject, body)) = describe(earlier, all).await? {
            let event = RecordedEvent { step, subject: Some(subject), body, incremented: None };
            self.usable_state()?.buffer.events.keep_waiting(row, event);
        }
        if !is_narrow {
            self.lock_newest(row, LockMode::NoKeyUpdate).await?;
        }
        Ok(true)
    }
}

impl Events {
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    fn keep_waiting(&mut self, row: &RowKey, event: RecordedEvent) {
        let steps = self.steps_by_row.entry(row.clone()).or_default();
        steps.retain(|step| self.waiting.contains_key(step));
        steps.push(event.step);
        self.bytes += event.size_bytes();
        self.waiting.insert(event.step, event);
    }

    /// For the increments of a key, which turn out to have been added to `found`.
    pub fn resolve(&mut self, row: &RowKey, found: &Row) {
        let steps = self.steps_by_row.remove(row).unwrap_or_default();
        for event in steps.iter().filter_map(|step| self.waiting.remove(step)) {
            self.bytes += found.len();
            self.resolved
                .insert(event.step, RecordedEvent { incremented: Some(found.clone()), ..event });
        }
    }

    pub fn undo(&mut self, from: Step) {
        let ready = self.ready.drain(self.ready.partition_point(|it| it.step < from)..);
        let increments = [&mut self.waiting, &mut self.resolved].map(|it| it.split_off(&from));
        let undone = ready.chain(increments.into_iter().flat_map(|it| it.into_values()));
        self.bytes -= undone.map(|it| it.size_bytes()).sum::<usize>();
    }

    /// All of them, for the commit.
    pub fn to_blocks(&self) -> Vec<Write> {
        if self.bytes == 0 {
            return Vec::new();
        }
        blocks(self.ready.iter().chain(self.waiting.values()).chain(self.resolved.values()), None)
    }

    /// Takes out those that can spill. The last spill was at the step `through`.
    pub fn spill(&mut self, writer: WriterId, through: Step) -> Vec<Write> {
        let (ready, resolved) =
            (std::mem::take(&mut self.ready), std::mem::take(&mut self.resolved));
        self.bytes -=
            ready.iter().chain(resolved.values()).map(|it| it.size_bytes()).sum::<usize>();
        // A reader keeps all blocks whose steps overlap. So those that lie among spilled ones are short.
        let late = Vec::from_iter(resolved.range(..through).map(|it| it.1));
        let late = late
            .chunk_by(|one, next| one.step / LATE_BLOCK_STEPS == next.step / LATE_BLOCK_STEPS)
            .flat_map(|near| blocks(near.iter().copied(), Some(writer)));
        let recent = resolved.range(through..).map(|it| it.1);
        late.chain(blocks(ready.iter().chain(recent), Some(writer))).collect()
    }
}

/// Those in the blocks among `writes`, unless one is damaged.
pub(super) fn events_among(writes: &[(RowKey, Change)]) -> Option<Vec<RecordedEvent>> {
    let mut all = Vec::new();
    for (row, change) in writes {
        let (TreeId::EVENTS, Change::Put(block)) = (row.tree, change) else { continue };
        EventBlock::from_row(block)?.visit(
            |subject| subject.into(),
            |RecordedEvent { step, subject, body, incremented }| {
                let incremented = incremented.map(Row::from);
                all.push(RecordedEvent { step, subject, body: body.to_vec(), incremented });
            },
        )?;
    }
    Some(all)
}

pub(super) fn blocks<'a>(
    events: impl IntoIterator<Item = &'a RecordedEvent>,
    writer: Option<WriterId>,
) -> Vec<Write> {
    let mut events = Vec::from_iter(events);
    events.sort_by_key(|event| event.step);
    let (mut events, mut all) = (events.into_iter().peekable(), Vec::new());
    while let Some(first) = events.peek().map(|event| event.step) {
        let (mut contents, mut subjects) = (Row::with_capacity(1024), FxHashMap::default());
        let mut subject_bytes = 0;
        // Its first step is its key, so no later block may begin with that too.
        while let Some(event) = events.next_if(|event| {
            event.step == first
                || contents.len() - subject_bytes < BLOCK_BYTES
                    && subject_bytes < MOST_SUBJECT_BYTES
        }) {
            contents.push(Field::Integer(event.step as i64));
            contents.push(event.subject.as_ref().map_or(Field::Null, |subject| {
                let next = subjects.len() as i64;
                match *subjects.entry(subject.as_ptr()).or_insert(next) {
                    number if number < next => Field::Integer(number),
                    _ => {
                        subject_bytes += subject.len();
                        Field::Bytes(subject)
                    }
                }
            }));
            contents.push(Field::Bytes(&event.body));
            contents.push(event.incremented.as_deref().map_or(Field::Null, Field::Bytes));
        }
        all.push(block(first, writer, &contents, subject_bytes));
    }
    all
}

pub(super) fn empty_block() -> Write {
    block(Step::MAX, None, &[], 0)
}

fn block(first: Step, writer: Option<WriterId>, contents: &[u8], subject_bytes: usize) -> Write {
    let compress = || zstd::bulk::compress(contents, FASTEST_COMPRESSION).ok();
    let compressed = (contents.len() >= LEAST_COMPRESSED_BYTES).then(compress).flatten();
    let row = Row::from_iter([
        Field::Integer(contents.len() as i64),
        Field::Integer(subject_bytes as i64),
        Field::Integer(compressed.is_some().into()),
        Field::Bytes(compressed.as_deref().unwrap_or(contents)),
    ]);
    let mut key = Key::from(&first.to_be_bytes()[..]);
    writer.iter().for_each(|writer| key.extend_from_slice(&writer.0.to_be_bytes()));
    Write {
        row: RowKey { tree: TreeId::EVENTS, key },
        change: Change::Put(row),
        claim: Premise::Held,
    }
}

/// The row of a logged block.
pub struct EventBlock<'a> {
    /// Before compression.
    pub length: usize,
    /// The same without its subjects. It is more than the number of its events.
    pub event_bytes: usize,
    is_compressed: bool,
    contents: &'a [u8],
}

impl<'a> EventBlock<'a> {
    /// The first step of the block with this key, and its writer, if it was spilled.
    pub fn spilled_at(key: &[u8]) -> Option<(Step, WriterId)> {
        let ([step, writer], []) = key.as_chunks() else { return None };
        Some((Step::from_be_bytes(*step), WriterId(u64::from_be_bytes(*writer))))
    }

    pub fn from_row(row: &'a [u8]) -> Option<EventBlock<'a>> {
        let mut fields = Fields::of(row);
        let mut number = || match fields.next()? {
            Field::Integer(number) => usize::try_from(number).ok(),
            _ => None,
        };
        let (length, subject_bytes, is_compressed) = (number()?, number()?, number()? != 0);
        let Field::Bytes(contents) = fields.next()? else { return None };
        let event_bytes = length.checked_sub(subject_bytes)?;
        Some(EventBlock { length, event_bytes, is_compressed, contents })
    }

    /// Shows each event in order, or returns `None` if it is damaged. `keep` is asked once for each subject.
    pub fn visit(
        &self,
        mut keep: impl FnMut(&[u8]) -> Arc<[u8]>,
        mut visit: impl FnMut(RecordedEvent<&[u8], &[u8]>),
    ) -> Option<()> {
        let unpacked =
            self.is_compressed.then(|| zstd::decode_all(self.contents)).transpose().ok()?;
        let mut fields = Fields::of(unpacked.as_deref().unwrap_or(self.contents));
        let mut subjects = SmallVec::<[Arc<[u8]>; 4]>::new();
        while let Some(first) = fields.next() {
            let (Field::Integer(step), subject, Field::Bytes(body), row) =
                (first, fields.next()?, fields.next()?, fields.next()?)
            else {
                return None;
            };
            let subject = match subject {
                Field::Bytes(new) => {
                    subjects.push(keep(new));
                    subjects.last().cloned()
                }
                Field::Integer(number) => Some(subjects.get(number as usize)?.clone()),
                _ => None,
            };
            let incremented = if let Field::Bytes(row) = row { Some(row) } else { None };
            visit(RecordedEvent { step: step as Step, subject, body, incremented });
        }
        Some(())
    }
}
