//! A message's bytes. Operations and answers are most of all messages, so they have fixed layouts.
//!
//! ```text
//! message   = length:u32 (operation | answer | CACHE postcard | OTHER postcard)
//! operation = OPERATION page transaction ticket:u64 steps:u8 flags:u8 key:bytes action
//! answer    = ANSWER page transaction:u64 ticket:u64 floor:u64 flags:u8 outcome
//! bytes     = length:u32 byte*
//! ```
//!
//! So a shard sees what a batch is for before it decodes any of it ([`Heading`]). Within those two, whatever is rare
//! is tagged as such and left to postcard. A new variant therefore needs nothing here, and the compiler asks for a new field.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidepool_base::{
    Amount, Change, Edit, Edits, Guard, Incarnation, Increment, PageId, Row, Timestamp,
    TransactionId, TreeId,
};
use tidepool_cache::{Action, Answer, Message as CacheMessage, Operation, Outcome, Ticket, Want};
use tidepool_protocol::{LockMode, LockedRow, Premise};

use crate::encoding::encode as put_rare;
use crate::transport::message::Message;

/// The tag of a message, action, premise, change, edit, guard or outcome that is left to postcard.
const OTHER: u8 = 0;
// Messages.
const CACHE: u8 = 1;
const OPERATION: u8 = 2;
const ANSWER: u8 = 3;
// Actions.
const LOCK: u8 = 1;
const INSTALL: u8 = 2;
const READ_NEWEST: u8 = 3;
// Premises.
const ALLOWS: u8 = 1;
// Changes.
const PUT: u8 = 1;
const EDIT: u8 = 2;
// Edits.
const ADD: u8 = 1;
// Guards.
const AT_LEAST: u8 = 1;
const AT_MOST: u8 = 2;
// Outcomes.
const INSTALLED: u8 = 1;
const GRANTED: u8 = 2;
const GRANTED_ROW: u8 = 3;
const ROW: u8 = 4;
const SHARED: u8 = 5;

/// What a message is going to touch.
#[derive(Debug, PartialEq)]
pub enum Heading<'a> {
    Operation { page: PageId, key: &'a [u8] },
    Answer { page: PageId, transaction: u64 },
    Other,
}

impl Heading<'_> {
    pub fn of(message: &Message) -> Heading<'_> {
        match message {
            Message::Cache(CacheMessage::Operation(operation)) => {
                let key = operation.key().unwrap_or_default();
                Heading::Operation { page: operation.page, key }
            }
            &Message::Cache(CacheMessage::Answer(Answer { page, transaction, .. })) => {
                Heading::Answer { page, transaction }
            }
            _ => Heading::Other,
        }
    }
}

pub fn encode(message: &Message, bytes: &mut Vec<u8>) {
    match message {
        Message::Cache(message) => encode_for_cache(message, bytes),
        other => put_with_length(bytes, |bytes| put_other(other, bytes)),
    }
}

pub fn encode_for_cache(message: &CacheMessage, bytes: &mut Vec<u8>) {
    put_with_length(bytes, |bytes| match message {
        CacheMessage::Operation(operation) => put_operation(operation, bytes),
        CacheMessage::Answer(answer) => put_answer(answer, bytes),
        other => {
            bytes.push(CACHE);
            put_rare(other, bytes)
        }
    })
}

/// One message, without its length. Each way to decode it gives `None` if it is malformed.
#[derive(Clone, Copy)]
pub struct Encoded<'a>(&'a [u8]);

impl<'a> Encoded<'a> {
    /// Takes the first message off `messages`.
    #[inline]
    pub fn split_from(messages: &mut &'a [u8]) -> Option<Encoded<'a>> {
        let mut reader = Reader(messages);
        let message = reader.bytes()?;
        *messages = reader.0;
        Some(Encoded(message))
    }

    #[inline]
    pub fn is_operation(self) -> bool {
        self.0.first() == Some(&OPERATION)
    }

    #[inline]
    pub fn is_answer(self) -> bool {
        self.0.first() == Some(&ANSWER)
    }

    #[inline]
    pub fn heading(self) -> Option<Heading<'a>> {
        let mut reader = Reader(self.0);
        Some(match reader.byte()? {
            OPERATION => {
                let mut head = reader.head::<OPERATION_HEAD_BYTES>()?;
                Heading::Operation { page: head.page()?, key: reader.bytes()? }
            }
            ANSWER => Heading::Answer { page: reader.page()?, transaction: reader.number()? },
            _ => Heading::Other,
        })
    }

    /// If it [`Self::is_operation`].
    #[inline(always)]
    pub fn operation(self) -> Option<Operation> {
        Reader(self.0.get(1..)?).operation()
    }

    /// If it [`Self::is_answer`].
    #[inline(always)]
    pub fn answer(self) -> Option<Answer> {
        Reader(self.0.get(1..)?).answer()
    }

    pub fn message(self) -> Option<Message> {
        let mut reader = Reader(self.0);
        match reader.byte()? {
            OTHER => reader.rare(),
            CACHE => reader.rare().map(Message::Cache),
            OPERATION => self.operation().map(CacheMessage::Operation).map(Message::Cache),
            ANSWER => self.answer().map(CacheMessage::Answer).map(Message::Cache),
            _ => None,
        }
    }
}

/// Of the fields after the tag that have fixed sizes.
const OPERATION_HEAD_BYTES: usize = 38;
const ANSWER_HEAD_BYTES: usize = 41;

/// Appends byte arrays, with one check for room.
macro_rules! put {
    ($bytes:expr, $($field:expr),+ $(,)?) => {{
        let (mut joined, mut end) = ([0; 48], 0);
        $(
            let field = $field;
            joined[end..][..field.len()].copy_from_slice(&field);
            end += field.len();
        )+
        $bytes.extend_from_slice(&joined[..end]);
    }};
}

#[inline(always)]
fn length(count: usize) -> [u8; 4] {
    u32::try_from(count).expect("a round's messages are limited").to_le_bytes()
}

#[inline(always)]
fn pack<const COUNT: usize>(flags: [bool; COUNT]) -> [u8; 1] {
    const { assert!(COUNT <= u8::BITS as usize) };
    [flags.into_iter().rev().fold(0, |bits, flag| bits << 1 | u8::from(flag))]
}

#[inline(always)]
fn put_with_length(bytes: &mut Vec<u8>, put: impl FnOnce(&mut Vec<u8>)) {
    let start = bytes.len();
    put!(bytes, length(0));
    put(bytes);
    let (header, body) = bytes[start..].split_first_chunk_mut().expect("it was just put there");
    *header = length(body.len());
}

#[inline(always)]
fn put_bytes(field: &[u8], bytes: &mut Vec<u8>) {
    put!(bytes, length(field.len()));
    bytes.extend_from_slice(field);
}

fn put_other(value: &impl Serialize, bytes: &mut Vec<u8>) {
    bytes.push(OTHER);
    put_rare(value, bytes);
}

fn put_operation(operation: &Operation, bytes: &mut Vec<u8>) {
    let &Operation { transaction, ticket, page, steps, waited_for_store, has_queued, ref action } =
        operation;
    put!(
        bytes,
        [OPERATION],
        page.tree.0.to_le_bytes(),
        page.number.to_le_bytes(),
        transaction.node.0.to_le_bytes(),
        transaction.number.to_le_bytes(),
        ticket.0.to_le_bytes(),
        [steps],
        pack([waited_for_store, has_queued]),
    );
    put_bytes(operation.key().unwrap_or_default(), bytes);
    match action {
        Action::Lock { key: _, want, wait } => {
            put!(bytes, [LOCK], pack([*wait]));
            put_want(want, bytes);
        }
        Action::Install { key: _, timestamp, change, may_linger: _ } => {
            put!(bytes, [INSTALL], timestamp.0.to_le_bytes());
            put_change(change, bytes);
        }
        Action::ReadNewest { key: _ } => bytes.push(READ_NEWEST),
        other => put_other(other, bytes),
    }
}

fn put_want(want: &Want, bytes: &mut Vec<u8>) {
    let &Want {
        mode,
        ref premise,
        is_brief,
        is_claim,
        is_ranked,
        may_mix,
        could_rank,
        is_bulk,
        principal,
        writer,
        incumbent_at,
        state,
        awaits,
        turn,
        interest,
        outwaits_ended,
        most_bytes,
        is_ahead,
        keeps_place,
        is_guess,
    } = want;
    let usual = Want::new(mode, Premise::Any);
    let (line, rest) =
        ((state, awaits, turn, interest), (principal, writer, incumbent_at, most_bytes));
    let has_line = line != (usual.state, usual.awaits, usual.turn, usual.interest);
    let has_rest = rest != (usual.principal, usual.writer, usual.incumbent_at, usual.most_bytes);
    put!(
        bytes,
        [mode as u8],
        pack([is_brief, is_claim, is_ranked, could_rank, is_bulk, outwaits_ended, is_ahead]),
        pack([has_line, has_rest, may_mix, keeps_place, is_guess]),
    );
    if has_line {
        put_rare(&line, bytes);
    }
    if has_rest {
        put_rare(&rest, bytes);
    }
    match premise {
        Premise::Allows { increment, is_exclusive } => {
            let Increment { edits, guards } = &**increment;
            put!(bytes, [ALLOWS], pack([*is_exclusive]), length(guards.len()));
            guards.iter().for_each(|guard| put_guard(guard, bytes));
            put_edits(edits, bytes);
        }
        other => put_other(other, bytes),
    }
}

fn put_guard(guard: &Guard, bytes: &mut Vec<u8>) {
    let (tag, column, units) = match *guard {
        Guard::AtLeast { column, units } => (AT_LEAST, column, units),
        Guard::AtMost { column, units } => (AT_MOST, column, units),
        _ => return put_other(guard, bytes),
    };
    put!(bytes, [tag], column.to_le_bytes(), units.to_le_bytes());
}

fn put_change(change: &Change, bytes: &mut Vec<u8>) {
    match change {
        Change::Put(row) => {
            bytes.push(PUT);
            put_bytes(row, bytes);
        }
        Change::Edit(edits) => {
            bytes.push(EDIT);
            put_edits(edits, bytes);
        }
        other => put_other(other, bytes),
    }
}

fn put_edits(edits: &Edits, bytes: &mut Vec<u8>) {
    put!(bytes, length(edits.len()));
    for edit in edits {
        match edit {
            Edit::Add { column, amount } => {
                put!(
                    bytes,
                    [ADD],
                    column.to_le_bytes(),
                    amount.digits().to_le_bytes(),
                    [amount.scale()]
                )
            }
            other => put_other(other, bytes),
        }
    }
}

fn put_answer(answer: &Answer, bytes: &mut Vec<u8>) {
    let &Answer {
        transaction,
        ticket,
        page,
        waited_for_store,
        has_queued,
        moves_page,
        floor,
        ref outcome,
    } = answer;
    put!(
        bytes,
        [ANSWER],
        page.tree.0.to_le_bytes(),
        page.number.to_le_bytes(),
        transaction.to_le_bytes(),
        ticket.0.to_le_bytes(),
        floor.unwrap_or_default().0.to_le_bytes(),
        pack([waited_for_store, has_queued, moves_page, floor.is_some()]),
    );
    match outcome {
        Outcome::Installed => bytes.push(INSTALLED),
        Outcome::Granted(None) => bytes.push(GRANTED),
        Outcome::Granted(Some(LockedRow { row: Some(row), changed })) => {
            put!(bytes, [GRANTED_ROW], changed.0.to_le_bytes());
            put_bytes(row, bytes);
        }
        Outcome::Shared { crowd, is_mixed: false } => put!(bytes, [SHARED], crowd.to_le_bytes()),
        Outcome::Row(Some(row)) => {
            bytes.push(ROW);
            put_bytes(row, bytes);
        }
        other => put_other(other, bytes),
    }
}

/// All that is common is inlined, so that a large value is built where it is used, and not copied there.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    fn array<const BYTES: usize>(&mut self) -> Option<&'a [u8; BYTES]> {
        let array;
        (array, self.0) = self.0.split_first_chunk()?;
        Some(array)
    }

    /// For several fields, whose room is then checked once.
    #[inline(always)]
    fn head<const BYTES: usize>(&mut self) -> Option<Reader<'a>> {
        self.array::<BYTES>().map(|it| Reader(it))
    }

    #[inline(always)]
    fn byte(&mut self) -> Option<u8> {
        self.array().map(|&[byte]| byte)
    }

    #[inline(always)]
    fn flags<const COUNT: usize>(&mut self) -> Option<[bool; COUNT]> {
        self.byte().map(|bits| std::array::from_fn(|index| bits >> index & 1 == 1))
    }

    #[inline(always)]
    fn length(&mut self) -> Option<usize> {
        Some(u32::from_le_bytes(*self.array()?) as usize)
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        Some(u64::from_le_bytes(*self.array()?))
    }

    #[inline(always)]
    fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.length()?;
        self.0.split_off(..length)
    }

    #[inline(always)]
    fn page(&mut self) -> Option<PageId> {
        Some(PageId { tree: TreeId(self.number()?), number: self.number()? })
    }

    #[inline(always)]
    fn column_and_number(&mut self) -> Option<(u16, i128)> {
        Some((u16::from_le_bytes(*self.array()?), i128::from_le_bytes(*self.array()?)))
    }

    #[inline(never)]
    fn rare<T: DeserializeOwned>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }

    #[inline(always)]
    fn operation(&mut self) -> Option<Operation> {
        let mut head = self.head::<OPERATION_HEAD_BYTES>()?;
        let (page, node) = (head.page()?, Incarnation(u32::from_le_bytes(*head.array()?)));
        let transaction = TransactionId { node, number: head.number()? };
        let (ticket, steps) = (Ticket(head.number()?), head.byte()?);
        let [waited_for_store, has_queued] = head.flags()?;
        let key = self.bytes()?;
        let action = match self.byte()? {
            LOCK => {
                let [wait] = self.flags()?;
                Action::Lock { want: self.want()?, key: key.into(), wait }
            }
            INSTALL => Action::Install {
                timestamp: Timestamp(self.number()?),
                change: self.change()?,
                key: key.into(),
                may_linger: false,
            },
            READ_NEWEST => Action::ReadNewest { key: key.into() },
            _ => self.rare()?,
        };
        Some(Operation { transaction, ticket, page, steps, waited_for_store, has_queued, action })
    }

    #[inline(always)]
    fn want(&mut self) -> Option<Want> {
        let mut head = self.head::<3>()?;
        let mode = *LockMode::ALL.get(usize::from(head.byte()?))?;
        let [is_brief, is_claim, is_ranked, could_rank, is_bulk, outwaits_ended, is_ahead] =
            head.flags()?;
        let [has_line, has_rest, may_mix, keeps_place, is_guess] = head.flags()?;
        let usual = Want::new(mode, Premise::Any);
        let (state, awaits, turn, interest) = match has_line {
            true => self.rare()?,
            false => (usual.state, usual.awaits, usual.turn, usual.interest),
        };
        let (principal, writer, incumbent_at, most_bytes) = match has_rest {
            true => self.rare()?,
            false => (usual.principal, usual.writer, usual.incumbent_at, usual.most_bytes),
        };
        Some(Want {
            mode,
            premise: self.premise()?,
            is_brief,
            is_claim,
            is_ranked,
            may_mix,
            could_rank,
            is_bulk,
            principal,
            writer,
            incumbent_at,
            state,
            awaits,
            turn,
            interest,
            outwaits_ended,
            most_bytes,
            is_ahead,
            keeps_place,
            is_guess,
        })
    }

    #[inline(always)]
    fn premise(&mut self) -> Option<Premise> {
        if self.byte()? != ALLOWS {
            return self.rare();
        }
        let ([is_exclusive], count) = (self.flags()?, self.length()?);
        let mut guards = Vec::with_capacity(count.min(self.0.len()));
        for _ in 0..count {
            guards.push(match self.byte()? {
                OTHER => self.rare()?,
                tag => match (tag, self.column_and_number()?) {
                    (AT_LEAST, (column, units)) => Guard::AtLeast { column, units },
                    (_, (column, units)) => Guard::AtMost { column, units },
                },
            });
        }
        let increment = Increment { edits: self.edits()?, guards }.into();
        Some(Premise::Allows { increment, is_exclusive })
    }

    #[inline(always)]
    fn change(&mut self) -> Option<Change> {
        match self.byte()? {
            PUT => Some(Change::Put(self.bytes()?.into())),
            EDIT => Some(Change::Edit(self.edits()?)),
            _ => self.rare(),
        }
    }

    #[inline(always)]
    fn edits(&mut self) -> Option<Edits> {
        match self.length()? {
            1 => Some(Edits::from_buf([self.edit()?])),
            count => (0..count).map(|_| self.edit()).collect(),
        }
    }

    #[inline(always)]
    fn edit(&mut self) -> Option<Edit> {
        if self.byte()? != ADD {
            return self.rare();
        }
        let (column, digits) = self.column_and_number()?;
        Some(Edit::Add { column, amount: Amount::new(digits, self.byte()?)? })
    }

    #[inline(always)]
    fn answer(&mut self) -> Option<Answer> {
        let mut head = self.head::<ANSWER_HEAD_BYTES>()?;
        let (page, transaction, ticket) = (head.page()?, head.number()?, Ticket(head.number()?));
        let floor = Timestamp(head.number()?);
        let [waited_for_store, has_queued, moves_page, has_floor] = head.flags()?;
        let outcome = match self.byte()? {
            INSTALLED => Outcome::Installed,
            GRANTED => Outcome::Granted(None),
            GRANTED_ROW => Outcome::Granted(Some(LockedRow {
                changed: Timestamp(self.number()?),
                row: Some(Row::from(self.bytes()?)),
            })),
            SHARED => {
                Outcome::Shared { crowd: u16::from_le_bytes(*self.array()?), is_mixed: false }
            }
            ROW => Outcome::Row(Some(self.bytes()?.into())),
            _ => self.rare()?,
        };
        let floor = has_floor.then_some(floor);
        Some(Answer {
            transaction,
            ticket,
            page,
            waited_for_store,
            has_queued,
            moves_page,
            floor,
            outcome,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Postcard is the oracle. No message that is cut short may pass for a whole one.
    fn assert_it_survives(message: Message) {
        let mut bytes = Vec::new();
        encode(&message, &mut bytes);
        let mut rest = &bytes[..];
        let encoded = Encoded::split_from(&mut rest).unwrap();
        assert!(rest.is_empty());
        if message.has_page() {
            return assert!(encoded.message().is_some());
        }
        let by_postcard: Message =
            postcard::from_bytes(&postcard::to_stdvec(&message).unwrap()).unwrap();
        assert_eq!(format!("{:?}", encoded.message().unwrap()), format!("{by_postcard:?}"));
        assert_eq!(encoded.heading(), Some(Heading::of(&message)));
        assert!(Encoded(&encoded.0[..encoded.0.len() - 1]).message().is_none());
    }

    fn operation(action: Action) -> Message {
        let (transaction, page) = (TransactionId::default(), PageId { tree: TreeId(1), number: 2 });
        Message::Cache(CacheMessage::Operation(Operation {
            transaction,
            ticket: Ticket(3),
            page,
            steps: 4,
            waited_for_store: true,
            has_queued: false,
            action,
        }))
    }

    #[test]
    fn any_message_decodes_as_it_would_by_postcard() {
        tidepool_fuzz::decoder(assert_it_survives);
        tidepool_fuzz::decoder(|it| assert_it_survives(Message::Cache(CacheMessage::Answer(it))));
        tidepool_fuzz::decoder(|action| assert_it_survives(operation(action)));
    }

    #[test]
    fn so_does_any_lock_or_install() {
        let lock = |want| operation(Action::Lock { key: b"key"[..].into(), want, wait: true });
        tidepool_fuzz::decoder(|want| assert_it_survives(lock(want)));
        tidepool_fuzz::decoder(|increment| {
            assert_it_survives(lock(Want::new(LockMode::NoKeyUpdate, Premise::escrow(increment))))
        });
        tidepool_fuzz::decoder(|(change, key, timestamp)| {
            assert_it_survives(operation(Action::Install {
                key,
                timestamp,
                change,
                may_linger: true,
            }))
        });
    }
}
