//! The changes to one row that have not been pruned yet, each with its own timestamp.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::{Change, Edit, Edits, Timestamp, planted};

use crate::sums::{Sums, count_work};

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
    pub fn is_increment(&self) -> bool {
        matches!(self.change, Change::Edit(_))
    }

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
    #[serde(skip)]
    sums: Sums,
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
    pub fn insert(&mut self, version: Version) -> bool {
        let index = self.count_through(version.timestamp);
        if index > 0
            && self.versions[index - 1].timestamp == version.timestamp
            && !planted!(apply_twice)
        {
            return false;
        }
        self.sums.add(&version, &self.versions[index..]);
        self.versions.insert(index, version);
        true
    }

    /// The row after the first `count` versions.
    ///
    /// In the middle of a replay an increment may be here before the insert that it follows. The
    /// row then comes out as `None`, which no one reads: the cluster opens after the replay.
    pub fn row_after<'a>(&'a self, base: Option<&'a [u8]>, count: usize) -> Option<Cow<'a, [u8]>> {
        let (all, wanted) = (&self.versions[..], &self.versions[..count]);
        if count <= HOT_VERSIONS || !wanted[count - 1].is_increment() {
            row_after(base, wanted)
        } else if count == all.len() {
            self.sums.newest(base, all).map(Cow::Borrowed)
        } else {
            self.sums.earlier(base, all, count).map(|row| Cow::Owned(row.into()))
        }
    }

    pub fn remove(&mut self, timestamp: Timestamp) {
        self.versions.retain(|version| version.timestamp != timestamp);
        self.sums = Sums::default();
    }

    /// Drops versions that are now part of the base.
    pub fn forget_first(&mut self, count: usize) {
        if let Some(last) = self.versions.drain(..count).next_back() {
            self.sums.forget_through(last.timestamp);
        }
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

/// The row that these versions make of `base`.
pub fn row_after<'a>(base: Option<&'a [u8]>, versions: &'a [Version]) -> Option<Cow<'a, [u8]>> {
    let whole = versions.iter().rposition(|version| !version.is_increment());
    let increments = &versions[whole.map_or(0, |index| index + 1)..];
    count_work(increments.len());
    let start = match whole.map(|index| &versions[index].change) {
        Some(Change::Put(row)) => row,
        Some(_) => return None,
        None => base?,
    };
    add_up(start, increments)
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
