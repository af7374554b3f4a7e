//! What a big transaction stores in place of a row that it has locked or written.
//!
//! ```text
//! intent  = 0xff  writer  mode  changed  base  count version*  (step mark)*
//! base    = null | bytes
//! version = step  (null | shared-prefix  shared-suffix  bytes)
//! ```
//!
//! All but the first byte are fields, as of a row. A version is stored as its difference from the
//! base, so that changing one column of every row does not double the table.

use std::ops::Range;

use tidepool_base::{Field, Fields, Key, Row, Timestamp, TreeId, is_intent};

use crate::{LockMode, LockedRow, RowKey};

/// Numbers a transaction's writes and locks. A view or savepoint at step `n` covers those below.
pub type Step = u64;

const MODES: [LockMode; 5] = [
    LockMode::Share,
    LockMode::NoKeyUpdate,
    LockMode::ForUpdate,
    LockMode::Update,
    LockMode::Delete,
];

/// Names a big transaction for ever. It is a tree id that is never used as one.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct WriterId(pub u64);

impl WriterId {
    /// The inverse of [`Self::outcome_key`].
    pub fn of_outcome_key(row: &RowKey) -> Option<WriterId> {
        let bytes = row.key[..].try_into().ok().filter(|_| row.tree == TreeId::OUTCOMES)?;
        Some(WriterId(u64::from_be_bytes(bytes)))
    }

    /// The transaction holds this key locked while it lives, and its commit puts a row there.
    pub fn outcome_key(self) -> RowKey {
        RowKey { tree: TreeId::OUTCOMES, key: Key::from(&self.0.to_be_bytes()[..]) }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Intent {
    pub writer: WriterId,
    pub mode: LockMode,
    /// The committed row, which all others see until the writer commits.
    pub base: LockedRow,
    /// Oldest first, as in a slot. There are none if the row is only locked.
    pub versions: Vec<(Step, Option<Row>)>,
    pub marks: Vec<(Step, u8)>,
}

/// The steps that savepoints have taken back after they were spilled. In order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Undone(Vec<Range<Step>>);

impl Undone {
    /// Returns whether they are not just those that were added last.
    pub fn add(&mut self, steps: Range<Step>) -> bool {
        let is_new = self.0.last() != Some(&steps);
        self.0.retain(|earlier| earlier.start < steps.start);
        self.0.push(steps);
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

impl Intent {
    pub fn encode(&self) -> Row {
        let base = self.base.row.as_deref().unwrap_or_default();
        let mut row = Row::intent(base.len() + 64);
        let mode = MODES.iter().position(|mode| *mode >= self.mode).expect("one is the strongest");
        [self.writer.0, mode as u64, self.base.changed.0]
            .into_iter()
            .for_each(|it| row.push(number(it)));
        row.push(self.base.row.as_deref().map_or(Field::Null, Field::Bytes));
        row.push(number(self.versions.len() as u64));
        for (step, version) in &self.versions {
            row.push(number(*step));
            let Some(version) = version else {
                row.push(Field::Null);
                continue;
            };
            let prefix =
                base.iter().zip(version.iter()).take_while(|(old, new)| old == new).count();
            let ends = base[prefix..].iter().rev().zip(version[prefix..].iter().rev());
            let suffix = ends.take_while(|(old, new)| old == new).count();
            row.push(number(prefix as u64));
            row.push(number(suffix as u64));
            row.push(Field::Bytes(&version[prefix..version.len() - suffix]));
        }
        for &(step, mark) in &self.marks {
            row.push(number(step));
            row.push(number(mark.into()));
        }
        row
    }

    /// `None` for an ordinary row.
    pub fn decode(row: &[u8]) -> Option<Intent> {
        is_intent(row).then(|| Intent::read(Fields::of(&row[1..])).expect("an intent is whole"))
    }

    /// A base is older than its intent. But in a restored cluster, its timestamp is another cluster's.
    pub fn of_locked(stored: &LockedRow) -> Option<Intent> {
        let mut intent = Intent::decode(stored.row.as_deref()?)?;
        intent.base.changed = intent.base.changed.min(stored.changed);
        Some(intent)
    }

    fn read(mut fields: Fields<'_>) -> Option<Intent> {
        let (writer, mode) =
            (WriterId(take(&mut fields)?), *MODES.get(take(&mut fields)? as usize)?);
        let changed = Timestamp(take(&mut fields)?);
        let stored = if let Field::Bytes(bytes) = fields.next()? { Some(bytes) } else { None };
        let (base, mut versions) = (stored.unwrap_or_default(), Vec::new());
        for _ in 0..take(&mut fields)? {
            let step = take(&mut fields)?;
            let Field::Integer(prefix) = fields.next()? else {
                versions.push((step, None));
                continue;
            };
            let tail = base.len().checked_sub(take(&mut fields)? as usize)?;
            let Field::Bytes(middle) = fields.next()? else { return None };
            let version = [base.get(..prefix as usize)?, middle, &base[tail..]].concat();
            versions.push((step, Some(version.into())));
        }
        let marks = std::iter::from_fn(|| Some((take(&mut fields)?, take(&mut fields)? as u8)));
        let base = LockedRow { row: stored.map(Row::from), changed };
        Some(Intent { writer, mode, base, versions, marks: marks.collect() })
    }

    pub fn forget(&mut self, undone: &Undone) {
        self.versions.retain(|(step, _)| !undone.contains(*step));
        self.marks.retain(|(step, _)| !undone.contains(*step));
    }

    /// The row to those who see the writer's commit, whose outcome says what it had `undone`, or
    /// else to those who don't.
    pub fn into_row(mut self, committed: Option<&Undone>) -> Option<Row> {
        let Some(undone) = committed else { return self.base.row };
        self.forget(undone);
        self.versions.pop().map_or(self.base.row, |(_, row)| row)
    }
}

/// Whether what is stored at a key is a row, or an intent that is the same row however its writer ends.
pub fn is_surely_a_row(stored: &[u8]) -> bool {
    Intent::decode(stored).is_none_or(|Intent { base, versions, marks, .. }| {
        base.row.is_some() && versions.iter().all(|(_, row)| row.is_some()) && marks.is_empty()
    })
}

/// Whether what is stored at a key is an intent to insert a row, which is there if its writer has committed.
pub fn is_new_row(stored: &[u8]) -> bool {
    Intent::decode(stored).is_some_and(|it| it.base.row.is_none() && !it.versions.is_empty())
}

fn number(value: u64) -> Field<'static> {
    Field::Integer(value as i64)
}

fn take(fields: &mut Fields<'_>) -> Option<u64> {
    if let Field::Integer(value) = fields.next()? { Some(value as u64) } else { None }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_intent_has_no_base_that_is_newer_than_itself() {
        let base = LockedRow { row: Some(Row::new()), changed: Timestamp(900) };
        let (versions, marks) = Default::default();
        let intent = Intent { writer: WriterId(1), mode: LockMode::Update, base, versions, marks };
        let stored = LockedRow { row: Some(intent.encode()), changed: Timestamp(3) };
        assert_eq!(Intent::of_locked(&stored).unwrap().base.changed, Timestamp(3));
    }

    #[test]
    fn an_intent_comes_back_as_written_and_shows_no_fields() {
        let row = |text: &str| Some(Row::from(text.as_bytes()));
        let texts = ["abcabc", "abc", "abXabc", "abcabcabc", ""];
        let intent = Intent {
            writer: WriterId(u64::MAX),
            mode: LockMode::Delete,
            base: LockedRow { row: row("abcabc"), changed: Timestamp(7) },
            versions: (0..).zip(texts.map(row).into_iter().chain([None])).collect(),
            marks: vec![(5, 2)],
        };
        assert_eq!(intent.encode().fields().next(), None);
        assert_eq!(Intent::decode(&intent.encode()), Some(intent));
    }
}
