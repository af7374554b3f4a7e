//! What a large transaction leaves in a page, at a key that it has locked or written.
//!
//! ```text
//! intent  = 0xff null writer mode is-whole count (step (null | row))* (step mark)*
//! covered = 0xff intent+ null row?
//! ```
//!
//! All but the first byte are fields, as of a row. Logs and deltas carry either form as a `Put`.
//! `compute/cache/src/intents/README.md` has the design and the argument.

pub mod legacy;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Field, Fields, Key, Row, TreeId, is_intent, planted};

use crate::{LockMode, RowKey};

/// Numbers a transaction's writes and locks. A view or savepoint at step `n` covers those below.
///
/// An *attempt* is a range of steps: those since a savepoint or a rerun point, or those dealt to a worker.
pub type Step = u64;

/// Each piece of a delegate's work begins at a multiple of this, other than zero.
pub const STEPS_PER_PIECE: Step = 1 << 26;

/// Names a large transaction for ever. It is a tree id that is never used as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    /// The mode in which a writer holds its outcome key. No one else takes the key in this mode.
    pub const AT_WORK: LockMode = LockMode::Update;

    /// The inverse of [`Self::outcome_key`].
    pub fn of_outcome_key(row: &RowKey) -> Option<WriterId> {
        let bytes = row.key[..].try_into().ok().filter(|_| row.tree == TreeId::OUTCOMES)?;
        Some(WriterId(u64::from_be_bytes(bytes)))
    }

    /// The transaction holds this key locked while it lives, and its commit puts its [`Undone`] there.
    pub fn outcome_key(self) -> RowKey {
        RowKey { tree: TreeId::OUTCOMES, key: Key::from(&self.0.to_be_bytes()[..]) }
    }
}

/// The steps of the attempts that don't count. In order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Undone(Vec<Range<Step>>);

impl Undone {
    /// The outcome of a writer that has not committed, and never will.
    pub fn everything() -> Undone {
        Undone(Vec::from_iter(Some(0..Step::MAX)))
    }

    /// Returns whether any of them is new.
    pub fn add(&mut self, steps: Range<Step>) -> bool {
        let first = self.0.partition_point(|it| it.end < steps.start);
        let end = self.0.partition_point(|it| it.start <= steps.end);
        let met = &self.0[first..end];
        let union = met.iter().fold(steps, |all, it| all.start.min(it.start)..all.end.max(it.end));
        let is_new = met != std::slice::from_ref(&union);
        self.0.splice(first..end, [union]);
        is_new
    }

    pub fn contains(&self, step: Step) -> bool {
        let after = self.0.partition_point(|steps| steps.start <= step);
        self.0[..after].last().is_some_and(|steps| step < steps.end)
    }

    pub fn encode(&self) -> Row {
        self.0.iter().flat_map(|steps| [steps.start, steps.end]).map(number).collect()
    }

    pub fn decode(row: &[u8]) -> Undone {
        let mut fields = Fields::of(row);
        Undone(std::iter::from_fn(|| Some(take(&mut fields)?..take(&mut fields)?)).collect())
    }
}

/// What a read shows of intents. Most reads show none.
#[derive(Debug, Serialize, Deserialize)]
pub enum Uncommitted {
    /// For a writer's own view: its last write below a step, in place of the committed row.
    Own { writer: WriterId, below: Step, undone: Undone },
    /// For a backup: those that were logged and undecided at the snapshot, as [`Covered`] rows.
    All,
}

/// A row, or `None` for its deletion.
pub type Version<'a> = Option<&'a [u8]>;

/// One batch's share of a writer's lock and writes on a key.
#[derive(Clone, Debug, PartialEq)]
pub struct Intent<'a> {
    pub writer: WriterId,
    pub mode: LockMode,
    /// It has all that is still needed of the writer's earlier intents on the key.
    pub is_whole: bool,
    /// Oldest first. There are none if the row is only locked.
    pub versions: SmallVec<[(Step, Version<'a>); 1]>,
    /// For the writer itself. Others see the intents at [`RowKey::marked`].
    pub marks: SmallVec<[(Step, u8); 1]>,
}

impl<'a> Intent<'a> {
    pub fn encode(&self) -> Row {
        let rows = self.versions.iter().map(|(_, row)| 12 + row.map_or(0, <[u8]>::len));
        let mut row = Row::intent(rows.sum::<usize>() + 24);
        row.push(Field::Null);
        let head =
            [self.writer.0, self.mode as u64, self.is_whole.into(), self.versions.len() as u64];
        head.into_iter().for_each(|it| row.push(number(it)));
        for &(step, version) in &self.versions {
            row.push(number(step));
            row.push(version.map_or(Field::Null, Field::Bytes));
        }
        for &(step, mark) in &self.marks {
            row.push(number(step));
            row.push(number(mark.into()));
        }
        row
    }

    /// `None` for anything else.
    pub fn decode(row: &'a [u8]) -> Option<Intent<'a>> {
        let fields = &mut fields_of(row)?;
        fields.next().filter(|first| *first == Field::Null)?;
        let (writer, mode) = (WriterId(take(fields)?), *LockMode::ALL.get(take(fields)? as usize)?);
        let (is_whole, mut versions) = (take(fields)? != 0, SmallVec::new());
        for _ in 0..take(fields)? {
            versions.push((take(fields)?, take_version(fields)?));
        }
        let marks = std::iter::from_fn(|| Some((take(fields)?, take(fields)? as u8))).collect();
        Some(Intent { writer, mode, is_whole, versions, marks })
    }

    /// Its last write below a step, of those that count.
    pub fn last_write(&self, below: Step, undone: &Undone) -> Option<Version<'a>> {
        let counts = |step| !undone.contains(step) || planted!(intent_undone_counts);
        self.versions.iter().rfind(|&&(step, _)| step < below && counts(step)).map(|it| it.1)
    }

    /// One intent that stands for this and then a later one of the same writer.
    pub fn then(mut self, later: Intent<'a>) -> Intent<'a> {
        if later.is_whole {
            return later;
        }
        self.mode = self.mode.max(later.mode);
        self.versions.extend(later.versions);
        self.marks.extend(later.marks);
        self
    }
}

/// A committed row, or the lack of one, together with intents on its key.
#[derive(Debug, PartialEq)]
pub struct Covered<'a> {
    pub row: Version<'a>,
    /// At least one, and one for each writer.
    pub intents: SmallVec<[Intent<'a>; 1]>,
}

impl<'a> Covered<'a> {
    pub fn encode(&self) -> Row {
        let mut row = Row::intent(2 * self.row.map_or(0, <[u8]>::len) + 64);
        self.intents.iter().for_each(|intent| row.push(Field::Bytes(&intent.encode())));
        row.push(Field::Null);
        self.row.into_iter().for_each(|it| row.push(Field::Bytes(it)));
        row
    }

    /// `None` for anything else.
    pub fn decode(row: &'a [u8]) -> Option<Covered<'a>> {
        let (fields, mut intents) = (&mut fields_of(row)?, SmallVec::new());
        while let Some(intent) = take_version(fields)? {
            intents.push(Intent::decode(intent)?);
        }
        (!intents.is_empty()).then(|| Covered { row: take_version(fields).flatten(), intents })
    }
}

#[inline]
fn fields_of(row: &[u8]) -> Option<Fields<'_>> {
    is_intent(row).then(|| Fields::of(&row[1..]))
}

fn number(value: u64) -> Field<'static> {
    Field::Integer(value as i64)
}

fn take(fields: &mut Fields<'_>) -> Option<u64> {
    if let Field::Integer(value) = fields.next()? { Some(value as u64) } else { None }
}

fn take_version<'a>(fields: &mut Fields<'a>) -> Option<Version<'a>> {
    match fields.next()? {
        Field::Bytes(row) => Some(Some(row)),
        Field::Null => Some(None),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_comes_back_as_written_and_passes_for_no_other() {
        fn intent<'a>() -> Intent<'a> {
            let versions = (0..).zip([Some(&b"abc"[..]), Some(b""), None]).collect();
            Intent {
                writer: WriterId(u64::MAX),
                mode: LockMode::Delete,
                is_whole: true,
                versions,
                marks: [(5, 2)].into(),
            }
        }
        let alone = intent().encode();
        assert_eq!(Intent::decode(&alone), Some(intent()));
        assert!(Covered::decode(&alone).is_none() && legacy::upgrade(&alone).is_none());
        for row in [None, Some(&b""[..]), Some(b"row")] {
            let both = Covered { row, intents: [intent()].into() }.encode();
            assert_eq!(Covered::decode(&both), Some(Covered { row, intents: [intent()].into() }));
            assert!(Intent::decode(&both).is_none() && legacy::upgrade(&both).is_none());
        }
    }

    #[test]
    fn attempts_may_be_undone_in_any_order() {
        let mut undone = Undone::default();
        let added = [20..30, 0..5, 22..25, 8..10, 9..21, 8..30].map(|steps| undone.add(steps));
        assert_eq!(added, [true, true, false, true, true, false]);
        assert_eq!(Undone::decode(&undone.encode()).0, [0..5, 8..30]);
        assert!(Undone::decode(&Undone::everything().encode()).contains(Step::MAX - 1));
    }
}
