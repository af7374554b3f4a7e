//! The changes to one row that have not been pruned yet, each with its own timestamp.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Change, Edit, Edits, Row, Timestamp, planted};

/// Adding up this many increments at each read is cheaper than keeping their sum.
const HOT_VERSIONS: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Version {
    pub timestamp: Timestamp,
    pub change: Change,
    /// It is part of a write of the page that has at least begun.
    pub saved: bool,
}

impl Version {
    pub fn memory_bytes(&self) -> usize {
        size_of::<Version>()
            + match &self.change {
                Change::Put(row) => row.len(),
                Change::Edit(edits) => {
                    let spilled = if edits.spilled() { size_of_val(&edits[..]) } else { 0 };
                    spilled + edits.iter().map(Edit::heap_bytes).sum::<usize>()
                }
                Change::Delete => 0,
            }
    }
}

/// Versions in timestamp order, on top of a `base` row that the leaf keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    versions: SmallVec<[Version; 1]>,
    /// The newest row, if the last version is an increment. A hot row gets thousands a second,
    /// out of order, and each must cost one addition and not a walk over the others.
    #[serde(skip)]
    sum: Option<Row>,
}

impl History {
    pub fn versions(&self) -> &[Version] {
        &self.versions
    }

    pub fn memory_bytes(&self) -> usize {
        Self::OVERHEAD_BYTES + self.versions.iter().map(Version::memory_bytes).sum::<usize>()
    }

    /// A slot in the leaf's map, and its share of the empty ones.
    pub const OVERHEAD_BYTES: usize = 128;

    /// How many versions lie at or below `timestamp`.
    pub fn count_through(&self, timestamp: Timestamp) -> usize {
        if self.versions.last().is_none_or(|last| last.timestamp <= timestamp) {
            return self.versions.len();
        }
        self.versions.partition_point(|version| version.timestamp <= timestamp)
    }

    /// Adds a version unless it is there already.
    pub fn insert(&mut self, base: Option<&[u8]>, version: Version) -> bool {
        let index = self.count_through(version.timestamp);
        if index > 0
            && self.versions[index - 1].timestamp == version.timestamp
            && !planted!(apply_twice)
        {
            return false;
        }
        let later = &self.versions[index..];
        self.sum = match (&version.change, &self.sum) {
            (Change::Edit(edits), Some(sum)) => {
                lasting_edits(edits, later).and_then(|edits| Edit::apply_all(&edits, sum))
            }
            _ => None,
        };
        self.versions.insert(index, version);
        let is_hot = self.versions.len() > HOT_VERSIONS;
        if is_hot
            && self.sum.is_none()
            && self.versions.last().is_some_and(|last| is_increment(&last.change))
        {
            self.sum =
                self.row_after(base, self.versions.len()).map(|row| Row::from(row.into_owned()));
        }
        true
    }

    /// The row after the first `count` versions.
    ///
    /// In the middle of a replay an increment may be here before the insert that it follows. The
    /// row then comes out as `None`, which no one reads: the cluster opens after the replay.
    pub fn row_after<'a>(&'a self, base: Option<&'a [u8]>, count: usize) -> Option<Cow<'a, [u8]>> {
        if let Some(sum) = self.sum.as_deref().filter(|_| count == self.versions.len()) {
            return Some(Cow::Borrowed(sum));
        }
        let versions = &self.versions[..count];
        let whole = versions.iter().rposition(|version| !is_increment(&version.change));
        let start = match whole.map(|index| &versions[index].change) {
            Some(Change::Put(row)) => row,
            Some(_) => return None,
            None => base?,
        };
        add_up(start, &versions[whole.map_or(0, |index| index + 1)..])
    }

    pub fn remove(&mut self, timestamp: Timestamp) {
        self.versions.retain(|version| version.timestamp != timestamp);
        self.sum = None;
    }

    /// Drops versions that are now part of the base.
    pub fn forget_first(&mut self, count: usize) {
        self.versions.drain(..count);
        if self.versions.capacity() > 4 * self.versions.len() {
            self.versions.shrink_to_fit();
        }
    }

    /// Marks all versions as saved, and yields those that were not.
    pub fn take_unsaved(&mut self) -> impl Iterator<Item = &Version> {
        self.versions.iter_mut().filter(|version| !version.saved).map(|version| {
            version.saved = true;
            &*version
        })
    }
}

fn is_increment(change: &Change) -> bool {
    matches!(change, Change::Edit(_))
}

/// Those of an increment's edits that still show after the `later` versions, if they can be made
/// after those just as well.
fn lasting_edits(edits: &Edits, later: &[Version]) -> Option<Edits> {
    let mut lasting = edits.clone();
    for version in later {
        let Change::Edit(later) = &version.change else { return None };
        for edit in later {
            match edit {
                Edit::Set { column, .. } => lasting.retain(|own| own.column() != *column),
                Edit::Add { column, .. } => {
                    let is_set = |own: &Edit| own.column() == *column && own.amount().is_none();
                    if lasting.iter().any(is_set) {
                        return None;
                    }
                }
            }
        }
    }
    Some(lasting)
}

/// Applies a run of increments, encoding the row once and not once for each.
fn add_up<'a>(start: &'a [u8], increments: &[Version]) -> Option<Cow<'a, [u8]>> {
    if let [Version { change: Change::Edit(edits), .. }] = increments
        && edits.len() == 1
    {
        return Edit::apply_all(edits, start).map(|row| Cow::Owned(row.into()));
    }
    let mut totals = Edits::new();
    for version in increments {
        let Change::Edit(edits) = &version.change else { continue };
        edits.iter().for_each(|edit| edit.append_to(&mut totals));
    }
    if totals.is_empty() {
        return Some(Cow::Borrowed(start));
    }
    Edit::apply_all(&totals, start).map(|row| Cow::Owned(row.into()))
}
