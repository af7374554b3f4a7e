//! A leaf: rows, in every version that some snapshot may still ask for.
//!
//! A row's past lies in three places, oldest first:
//!
//! ```text
//! kept       the few older versions that long-lived snapshots see
//! packed     one version, with everything up to its timestamp pruned in
//! recent     later changes, individually stamped
//! ```

mod uncommitted;

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Key, KeyMap, KeyRange, Row, RowBatch, Timestamp, is_intent, planted};

use crate::history::{History, Version};
use crate::intents::{Intents, by_key};
use crate::packed::{Builder, Entry, Kind, Packed, Step};

const INSERTS_PER_PRUNE: usize = 8;
/// The rows of a leaf share this much for versions that pinned snapshots see. Every image of the
/// page carries those, so without a bound one client's snapshots would make all writes dear.
const KEPT_BYTES_PER_LEAF: usize = 512 << 10;
/// A row may keep this many whatever their size.
const LEAST_KEPT_PER_ROW: usize = 32;
/// What an image spends on a kept version, besides its row.
const KEPT_OVERHEAD_BYTES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the page no longer has the version that this snapshot sees")]
pub struct SnapshotTooOld;

/// How far pages may prune. Every write at or below `through` has been installed, and the only
/// snapshots below it are `pinned`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub through: Timestamp,
    /// In order.
    pub pinned: Vec<Timestamp>,
}

impl Horizon {
    /// No snapshot lies below this.
    pub fn oldest_snapshot(&self) -> Timestamp {
        self.pinned.first().map_or(self.through, |&pinned| pinned.min(self.through))
    }

    fn pins(&self, from: Timestamp, until: Timestamp) -> bool {
        let next = self.pinned.partition_point(|&snapshot| snapshot < from);
        self.pinned.get(next).is_some_and(|&snapshot| snapshot < until)
    }
}

/// What snapshots in `from..until` see.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Kept {
    from: Timestamp,
    until: Timestamp,
    row: Option<Row>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leaf {
    packed: Packed,
    recent: KeyMap<History>,
    kept: BTreeMap<Key, Vec<Kept>>,
    /// The newest deletion that has left no trace.
    forgotten: Timestamp,
    /// Whether `packed` may hold deletions.
    has_deletions: bool,
    /// The memory of `recent` and `kept`.
    loose_bytes: usize,
    /// About how much `packed` will grow when `recent` is pruned.
    growth_bytes: usize,
    /// About how much of its stored form is rows that have been deleted, and when the last was.
    deleted_bytes: usize,
    last_deletion: Timestamp,
    /// They follow the rest, in an image and on the wire: see `page.rs`.
    #[serde(skip)]
    pub(crate) intents: Intents,
}

/// All that a leaf has for one key.
#[derive(Clone, Copy)]
struct Versions<'leaf> {
    key: &'leaf [u8],
    entry: Option<Entry<'leaf>>,
    history: Option<&'leaf History>,
}

impl<'leaf> Versions<'leaf> {
    fn base(self) -> Option<&'leaf [u8]> {
        self.entry.and_then(Entry::live_row)
    }

    fn newest_row(self) -> Option<Cow<'leaf, [u8]>> {
        match self.history {
            Some(history) => history.row_after(self.base(), history.versions().len()),
            None => self.base().map(Cow::Borrowed),
        }
    }

    /// The last change at or below `limit`. A packed entry above it is an insert that was packed
    /// early, since nothing else is pruned past a transaction that is still committing.
    fn changed_through(self, limit: Timestamp) -> Option<Timestamp> {
        let recent = self.history.and_then(|history| {
            history.versions()[..history.count_through(limit)].last().map(|last| last.timestamp)
        });
        recent.or(self.entry.map(|entry| Timestamp(entry.stamp)).filter(|&stamp| stamp <= limit))
    }
}

/// The index of a key's packed entry, or else where that would go.
type Place = Result<usize, usize>;

/// A row as a prune leaves it.
struct Pruned {
    key: Key,
    place: Place,
    timestamp: Timestamp,
    kind: Kind,
    row: Vec<u8>,
}

impl Pruned {
    fn entry(&self) -> Entry<'_> {
        Entry { key: &self.key, kind: self.kind, stamp: self.timestamp.0, row: &self.row }
    }
}

impl Leaf {
    /// The size of its rows, which decides when it splits.
    pub fn size_bytes(&self) -> usize {
        self.packed.size_bytes() + self.growth_bytes + self.intents.growth_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.packed.memory_bytes() + self.loose_bytes + self.intents.memory_bytes
    }

    /// The memory that a prune might give back.
    pub fn loose_bytes(&self) -> usize {
        self.loose_bytes
    }

    /// Whether a prune is worth its cost. One that adds keys copies the whole page, and in a large
    /// index each page gets its new keys one at a time.
    pub fn wants_prune(&self) -> bool {
        let is_insert = |history: &History| {
            matches!(history.versions(), [Version { change: Change::Put(_), .. }])
        };
        let can_wait = self.kept.is_empty()
            && !self.has_deletions
            && self.recent.len() < INSERTS_PER_PRUNE
            && self.loose_bytes < self.packed.size_bytes() / 2
            && self.recent.values().all(is_insert);
        !can_wait
    }

    /// See [`crate::Page::prefetch`].
    #[inline]
    pub(crate) fn prefetch(&self, key: Option<&[u8]>, step: Step) {
        match (key, step) {
            (_, Step::Changes) => self.recent.prefetch(),
            (Some(key), _) => self.packed.prefetch(key, step),
            (None, _) => self.recent.iter().take(4).for_each(|it| self.packed.prefetch(it.0, step)),
        }
    }

    /// Applies a committed change, unless the leaf has it already. Changes may come in any order.
    pub fn install(&mut self, key: &Key, timestamp: Timestamp, change: Change) -> bool {
        self.insert(key, Version { timestamp, change, saved: false })
    }

    /// Installs rows that come in order, and packs the new keys at once, as a prune would. So this
    /// too is not for a replay, and an image must be written next.
    pub fn fill(&mut self, rows: &RowBatch, timestamp: Timestamp) {
        let mut inserts = Vec::with_capacity(rows.len());
        for (key, row) in rows.iter() {
            match self.new_key(key, timestamp, row) {
                Some(insert) => inserts.push(insert),
                None => drop(self.install(&key.into(), timestamp, Change::Put(row.into()))),
            }
        }
        self.pack(inserts.iter().copied());
    }

    /// Installs the changes of a leaf that was never pruned, as saved or unsaved as they are there.
    pub fn add_changes_of(&mut self, other: &Leaf) {
        assert_eq!(other.packed.len(), 0);
        self.add_intents_of(other);
        for (key, history) in other.recent.iter() {
            history.versions().iter().for_each(|version| _ = self.insert(key, version.clone()));
        }
    }

    /// What a new row adds to [`Leaf::size_bytes`].
    pub fn size_of_row(key: &[u8], row: &[u8]) -> usize {
        Entry::size_of(key, row)
    }

    #[inline]
    pub(crate) fn insert(&mut self, key: &Key, version: Version) -> bool {
        match version.change {
            Change::Put(row) if is_intent(&row) => {
                self.insert_tagged(key, version.timestamp, row, version.saved)
            }
            _ => self.insert_committed(key, version),
        }
    }

    /// Whether a key with this packed entry has had every install through `timestamp`.
    fn has_pruned(&self, entry: Option<Entry<'_>>, timestamp: Timestamp) -> bool {
        timestamp <= entry.map_or(self.forgotten, |entry| Timestamp(entry.stamp))
    }

    /// If it would drop an install for that reason, and has nothing newer of the key: through when it has pruned the key, and the row that this has left.
    pub fn pruned_past(
        &self,
        key: &[u8],
        timestamp: Timestamp,
    ) -> Option<(Timestamp, Option<Row>)> {
        let entry = self.packed.find(key);
        let through = entry.map_or(self.forgotten, |entry| Timestamp(entry.stamp));
        let has_newer = self.recent.get(key).is_some() || !self.intents.at(key).is_empty();
        (self.has_pruned(entry, timestamp) && !has_newer)
            .then(|| (through, entry.and_then(Entry::live_row).map(Row::from)))
    }

    fn insert_committed(&mut self, key: &Key, version: Version) -> bool {
        self.add_version(key, version, true)
    }

    /// One that comes of an intent is no repeat, even if the leaf has forgotten later deletions of other keys.
    fn add_version(&mut self, key: &Key, version: Version, may_be_repeat: bool) -> bool {
        let entry = self.packed.find(key);
        if may_be_repeat && self.has_pruned(entry, version.timestamp) {
            return false;
        }
        let base = entry.and_then(Entry::live_row);
        let growth = growth(key, entry, &version.change);
        let memory = version.memory_bytes();
        let deletion = matches!(version.change, Change::Delete).then_some(version.timestamp);
        let history = self.recent.get_or_insert_with(key, || {
            self.loose_bytes += History::OVERHEAD_BYTES;
            self.growth_bytes += growth;
            History::default()
        });
        let deleted_bytes = deletion.map_or(0, |_| {
            let row = history.row_after(base, history.versions().len());
            Entry::size_of(key, &row.unwrap_or_default())
        });
        let inserted = history.insert(version);
        if let Some(deletion) = deletion.filter(|_| inserted) {
            self.deleted_bytes = self.deleted_bytes.saturating_add(deleted_bytes);
            self.last_deletion = self.last_deletion.max(deletion);
        }
        self.loose_bytes += if inserted { memory } else { 0 };
        inserted
    }

    fn versions_of<'a>(&'a self, key: &'a [u8]) -> Versions<'a> {
        Versions { key, entry: self.packed.find(key), history: self.recent.get(key) }
    }

    /// The newest row, and when the key was last written.
    pub fn newest<'a>(&'a self, key: &'a [u8]) -> (Option<Cow<'a, [u8]>>, Timestamp) {
        let versions = self.versions_of(key);
        (versions.newest_row(), versions.changed_through(Timestamp::MAX).unwrap_or(self.forgotten))
    }

    pub fn read<'a>(
        &'a self,
        key: &'a [u8],
        snapshot: Timestamp,
    ) -> Result<Option<Cow<'a, [u8]>>, SnapshotTooOld> {
        self.visible(self.versions_of(key), snapshot)
    }

    #[inline]
    fn visible<'a>(
        &'a self,
        versions: Versions<'a>,
        snapshot: Timestamp,
    ) -> Result<Option<Cow<'a, [u8]>>, SnapshotTooOld> {
        if let Some(history) = versions.history
            && let count @ 1.. = history.count_through(snapshot)
        {
            return Ok(history.row_after(versions.base(), count));
        }
        match versions.entry {
            Some(entry) if Timestamp(entry.stamp) <= snapshot => {
                Ok(versions.base().map(Cow::Borrowed))
            }
            Some(entry) if entry.kind != Kind::FirstRow => {
                let mut kept = self.kept.get(versions.key).into_iter().flatten();
                let seen = kept.find(|kept| (kept.from..kept.until).contains(&snapshot));
                Ok(seen.ok_or(SnapshotTooOld)?.row.as_deref().map(Cow::Borrowed))
            }
            _ if snapshot < self.forgotten => Err(SnapshotTooOld),
            _ => Ok(None),
        }
    }

    /// The rows that `snapshot` sees in `range`.
    pub fn scan<'a>(
        &'a self,
        range: &KeyRange,
        snapshot: Timestamp,
        reverse: bool,
    ) -> impl Iterator<Item = Result<(&'a [u8], Cow<'a, [u8]>), SnapshotTooOld>> + use<'a> {
        let too_old = (snapshot < self.forgotten).then_some(Err(SnapshotTooOld));
        too_old.into_iter().chain(self.merged(range, reverse).filter_map(move |versions| {
            let row = self.visible(versions, snapshot).transpose()?;
            Some(row.map(|row| (versions.key, row)))
        }))
    }

    /// What [`Self::scan`] gives, if it is just the packed rows, as on most pages of a large table.
    pub fn settled_rows(
        &self,
        range: &KeyRange,
        snapshot: Timestamp,
    ) -> Option<Vec<(&[u8], &[u8])>> {
        if !self.recent.is_empty() || snapshot < self.forgotten {
            return None;
        }
        let indexes = self.indexes(range);
        let mut rows = Vec::with_capacity(indexes.len());
        for entry in self.packed.loaded(indexes) {
            rows.push((
                entry.key,
                entry.live_row().filter(|_| Timestamp(entry.stamp) <= snapshot)?,
            ));
        }
        Some(rows)
    }

    /// Whether the leaf has no trace of any key in `range`.
    pub fn is_vacant(&self, range: &KeyRange) -> bool {
        self.merged(range, false).next().is_none() && self.intents.within(range).is_empty()
    }

    /// See [`crate::Page::sparse_since`].
    pub(crate) fn sparse_since(&self, most_bytes: usize) -> Option<Timestamp> {
        if !self.intents.is_empty() {
            return None;
        }
        let has_lost_rows =
            self.has_deletions || self.forgotten.max(self.last_deletion) > Timestamp::ZERO;
        let mut room = if has_lost_rows { most_bytes } else { 0 };
        if room == 0 && !self.has_deletions && self.recent.len() < self.packed.len() {
            return None;
        }
        self.merged(&KeyRange::default(), false).try_fold(self.forgotten, |since, versions| {
            let row = versions.newest_row();
            room = room.checked_sub(row.map_or(0, |row| Entry::size_of(versions.key, &row)))?;
            Some(since.max(versions.changed_through(Timestamp::MAX)?))
        })
    }

    /// When the last row was deleted, if the stored page still holds this much of deleted rows.
    pub fn shrunk_since(&self, least_bytes: usize) -> Option<Timestamp> {
        (self.deleted_bytes >= least_bytes).then_some(self.last_deletion)
    }

    /// An image is rid of the deleted rows, unless some snapshot may still see them.
    pub(crate) fn note_image(&mut self) {
        self.intents.need_image = false;
        let mut versions = self.recent.values().flat_map(History::versions);
        if !self.has_deletions && !versions.any(|it| matches!(it.change, Change::Delete)) {
            (self.deleted_bytes, self.last_deletion) = (0, Timestamp::ZERO);
        }
    }

    /// Whether it has nothing but packed rows.
    pub(crate) fn has_no_past(&self) -> bool {
        self.kept.is_empty()
            && self.recent.is_empty()
            && !self.has_deletions
            && self.intents.is_empty()
    }

    /// Those with any committed version, in no order, and some twice.
    pub(crate) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let packed = (0..self.packed.len()).map(|index| self.packed.get(index).key);
        packed.chain(self.recent.iter().map(|(key, _)| &key[..]))
    }

    pub(crate) fn forgotten(&self) -> Timestamp {
        self.forgotten
    }

    /// Adds the rows of a leaf that has no past, and whose keys all lie above this one's.
    pub(crate) fn append(&mut self, other: &Leaf) {
        assert!(other.kept.is_empty() && other.recent.is_empty());
        self.intents.resolved_through =
            self.intents.resolved_through.max(other.intents.resolved_through);
        let end = Err(self.packed.len());
        self.pack((0..other.packed.len()).map(|index| (end, other.packed.get(index))));
        // Only a bequest of formats 4 to 9 has any.
        self.has_deletions |= other.has_deletions;
        self.add_intents_of(other);
    }

    pub(crate) fn forget_through(&mut self, deletion: Timestamp) {
        if !planted!(heir_forgets_deletions) {
            self.forgotten = self.forgotten.max(deletion);
        }
    }

    /// Whether anything in `range` may have been written above `after` and at or below `through`.
    pub fn changed_between(&self, range: &KeyRange, after: Timestamp, through: Timestamp) -> bool {
        self.forgotten > after
            || self.merged(range, false).any(|key| key.changed_through(through) > Some(after))
    }

    /// When each key in `range` was last written, up to `through`. First comes the empty key, for those that it has forgotten.
    pub fn last_writes(&self, range: &KeyRange, through: Timestamp) -> RowBatch {
        let mut writes = RowBatch::default();
        writes.push(&[], &self.forgotten.0.to_be_bytes());
        for versions in self.merged(range, false) {
            if let Some(written) = versions.changed_through(through) {
                writes.push(versions.key, &written.0.to_be_bytes());
            }
        }
        writes
    }

    /// The first write in `range` above `after` and at or below `through`, of those that it has not pruned.
    pub fn first_change(
        &self,
        range: &KeyRange,
        after: Timestamp,
        through: Timestamp,
    ) -> Option<Timestamp> {
        let first = |key: Versions<'_>| {
            let packed =
                key.entry.map(|entry| Timestamp(entry.stamp)).filter(|&stamp| stamp > after);
            let recent = key.history.and_then(|it| it.versions().get(it.count_through(after)));
            packed.or(recent.map(|version| version.timestamp))
        };
        self.merged(range, false).filter_map(first).min().filter(|&first| first <= through)
    }

    /// Every key, with the size of its entry and when it was last written.
    pub(crate) fn sizes(&self) -> impl Iterator<Item = (&[u8], usize, Timestamp)> {
        let row = |versions: Versions<'_>| {
            let size = Entry::size_of(versions.key, &versions.newest_row().unwrap_or_default());
            (size, versions.changed_through(Timestamp::MAX).unwrap_or_default())
        };
        let mut rows = self.merged(&KeyRange::default(), false).peekable();
        let mut intents = by_key(self.intents.all()).peekable();
        std::iter::from_fn(move || {
            let next = [rows.peek().map(|it| it.key), intents.peek().map(|&it| &*it[0].key)];
            let key = next.into_iter().flatten().min()?;
            let (size, changed) = rows.next_if(|it| it.key == key).map(row).unwrap_or_default();
            let pending = intents.next_if(|it| *it[0].key == *key).unwrap_or_default();
            let growth: usize = pending.iter().map(|it| it.growth_bytes as usize).sum();
            Some((
                key,
                size + growth,
                pending.last().map_or(changed, |it| it.timestamp.max(changed)),
            ))
        })
    }

    fn indexes(&self, range: &KeyRange) -> std::ops::Range<usize> {
        let start = self.packed.lower_bound(&range.start);
        let end = range.end.as_ref().map_or(self.packed.len(), |end| self.packed.lower_bound(end));
        start..end.max(start)
    }

    fn merged<'a>(
        &'a self,
        range: &KeyRange,
        reverse: bool,
    ) -> impl Iterator<Item = Versions<'a>> + use<'a> {
        fn next<I: DoubleEndedIterator>(items: &mut I, reverse: bool) -> Option<I::Item> {
            if reverse { items.next_back() } else { items.next() }
        }
        let mut entries = self.indexes(range).map(|index| self.packed.get(index));
        let mut histories = self.recent.range(range);
        let (mut entry, mut history) = (next(&mut entries, reverse), next(&mut histories, reverse));
        std::iter::from_fn(move || {
            let order = match (entry, history) {
                (None, None) => return None,
                (Some(_), None) => std::cmp::Ordering::Less,
                (None, Some(_)) => std::cmp::Ordering::Greater,
                (Some(entry), Some((key, _))) if reverse => key[..].cmp(entry.key),
                (Some(entry), Some((key, _))) => entry.key.cmp(key),
            };
            let mut found = Versions { key: &[], entry: None, history: None };
            if order.is_le() {
                found.entry = std::mem::replace(&mut entry, next(&mut entries, reverse));
                found.key = found.entry?.key;
            }
            if order.is_ge() {
                let (key, recent) = std::mem::replace(&mut history, next(&mut histories, reverse))?;
                (found.key, found.history) = (key, Some(recent));
            }
            Some(found)
        })
    }

    /// Marks the changes in `range` as saved, and shows `each` those that were not.
    pub(crate) fn take_unsaved(&mut self, range: &KeyRange, mut each: impl FnMut(&Key, &Version)) {
        for (key, history) in self.recent.range_mut(range) {
            history.take_unsaved().for_each(|version| each(key, version));
        }
    }

    pub fn has_unsaved(&self) -> bool {
        self.recent.values().flat_map(History::versions).any(|version| !version.saved)
            || self.intents.all().iter().any(|intent| !intent.saved)
    }

    /// Merges changes into the packed rows and drops what no snapshot sees. A pruned change can no
    /// longer go into a delta, so all must be saved, or an image must be written next.
    pub fn prune(&mut self, horizon: &Horizon) {
        self.prune_beside_writers(horizon, true, |_| false);
    }

    /// [`Self::prune`], for a leaf with locks. `has_writer` says whether a key's install may be on its way.
    ///
    /// A deletion that is forgotten turns away older installs of *every* absent key, also of those that the leaf absorbs later.
    /// So it `may_forget` only if those too have had all theirs through the horizon.
    pub fn prune_beside_writers(
        &mut self,
        horizon: &Horizon,
        may_forget: bool,
        has_writer: impl Fn(&Key) -> bool,
    ) {
        self.kept.retain(|_, kept| {
            kept.retain(|kept| kept.until > horizon.through || horizon.pins(kept.from, kept.until));
            !kept.is_empty()
        });
        let mut resized = Vec::new();
        let mut recent = std::mem::take(&mut self.recent);
        recent.retain(|key, history| {
            if let Some(pruned) = self.prune_row(key, history, horizon, has_writer(key)) {
                self.has_deletions |= pruned.kind == Kind::Deleted;
                match pruned.place {
                    Ok(index) if self.packed.get(index).row.len() == pruned.row.len() => {
                        self.packed.overwrite(index, pruned.entry());
                    }
                    _ => resized.push(pruned),
                }
            }
            !history.versions().is_empty()
        });
        self.recent = recent;
        self.pack(resized.iter().map(|row| (row.place, row.entry())));
        if may_forget {
            self.drop_deletions(horizon);
        }
        self.thin_kept();
        self.measure();
    }

    /// A row over its share keeps its oldest versions, for long reports, and its newest, for
    /// transactions that are about to end. Snapshots in between will find themselves too old.
    fn thin_kept(&mut self) {
        let share = KEPT_BYTES_PER_LEAF / self.kept.len().max(1);
        for kept in self.kept.values_mut().filter(|kept| kept.len() > LEAST_KEPT_PER_ROW) {
            let size = |it: &Kept| KEPT_OVERHEAD_BYTES + it.row.as_ref().map_or(0, |row| row.len());
            let mean_size = kept.iter().map(size).sum::<usize>() / kept.len();
            let half = LEAST_KEPT_PER_ROW.max(share / mean_size) / 2;
            if kept.len() > 2 * half {
                kept.drain(half..kept.len() - half);
            }
        }
    }

    fn prune_row(
        &mut self,
        key: &Key,
        history: &mut History,
        horizon: &Horizon,
        has_writer: bool,
    ) -> Option<Pruned> {
        let place = self.packed.search(key);
        let entry = place.ok().map(|index| self.packed.get(index));
        let base = entry.and_then(Entry::live_row);
        // A new key's insert hides no other version, so it need not wait for the horizon. But
        // writers in a chain share a key, and an earlier one may have yet to install.
        let inserts = entry.is_none() && matches!(history.versions()[0].change, Change::Put(_));
        let count = match self.pruning_limit(key) {
            Some(limit) => history.count_through(horizon.through.min(limit)),
            None => history.count_through(horizon.through).max((inserts && !has_writer).into()),
        };
        let timestamp = history.versions()[..count].last()?.timestamp;
        let row = history.row_after(base, count).map(Cow::into_owned);
        let kind = match row {
            None => Kind::Deleted,
            Some(_) if inserts && count == 1 => Kind::FirstRow,
            Some(_) => Kind::Row,
        };
        if kind != Kind::FirstRow && horizon.pins(Timestamp::ZERO, timestamp) {
            let mut from = self.forgotten;
            let mut keep = |from, until, row: &dyn Fn() -> Option<Row>| {
                if horizon.pins(from, until) {
                    self.kept.entry(key.clone()).or_default().push(Kept {
                        from,
                        until,
                        row: row(),
                    });
                }
            };
            if let Some(entry) = entry {
                if entry.kind == Kind::FirstRow {
                    keep(from, Timestamp(entry.stamp), &|| None);
                }
                from = Timestamp(entry.stamp);
            }
            for (index, version) in history.versions()[..count].iter().enumerate() {
                let row = || history.row_after(base, index).map(|row| Row::from(&*row));
                keep(from, version.timestamp, &row);
                from = version.timestamp;
            }
        }
        history.forget_first(count);
        Some(Pruned { key: key.clone(), place, timestamp, kind, row: row.unwrap_or_default() })
    }

    /// What a prune would pack for the only change to `key`, if the leaf has no trace of that key.
    pub(crate) fn new_key<'a>(
        &self,
        key: &'a [u8],
        timestamp: Timestamp,
        row: &'a [u8],
    ) -> Option<(Place, Entry<'a>)> {
        let place = self.packed.search(key);
        let is_new = place.is_err()
            && self.recent.get(key).is_none()
            && timestamp > self.forgotten
            && self.pruning_limit(key).is_none();
        (is_new && key.len() <= Key::MAX_BYTES)
            .then_some((place, Entry { key, kind: Kind::FirstRow, stamp: timestamp.0, row }))
    }

    /// Copies the packed rows, with these in their places. They come in order.
    pub(crate) fn pack<'a>(
        &mut self,
        rows: impl ExactSizeIterator<Item = (Place, Entry<'a>)> + Clone,
    ) {
        if rows.len() == 0 {
            return;
        }
        let added: usize = rows.clone().map(|(_, it)| Entry::size_of(it.key, it.row)).sum();
        let old = &self.packed;
        // Spare room would count as the page's memory, and could keep it from ever being written.
        let replaced = rows.clone().filter_map(|(place, _)| Some(old.get(place.ok()?)));
        let replaced: usize = replaced.map(|it| Entry::size_of(it.key, it.row)).sum();
        let bytes = old.size_bytes() + added - replaced;
        let mut packed = Builder::with_capacity(old.len() + rows.len(), bytes);
        let mut copied = 0;
        for (place, entry) in rows {
            let (Ok(index) | Err(index)) = place;
            packed.extend_from(old, copied..index);
            packed.push(entry);
            copied = index + usize::from(place.is_ok());
        }
        packed.extend_from(old, copied..old.len());
        self.packed = packed.finish();
    }

    fn drop_deletions(&mut self, horizon: &Horizon) {
        if !std::mem::take(&mut self.has_deletions) {
            return;
        }
        let limit = horizon.oldest_snapshot();
        let mut packed = Builder::with_capacity(self.packed.len(), self.packed.size_bytes());
        for entry in (0..self.packed.len()).map(|index| self.packed.get(index)) {
            if entry.kind == Kind::Deleted && Timestamp(entry.stamp) <= limit {
                self.forgotten = self.forgotten.max(Timestamp(entry.stamp));
            } else {
                self.has_deletions |= entry.kind == Kind::Deleted;
                packed.push(entry);
            }
        }
        self.packed = packed.finish();
    }

    fn measure(&mut self) {
        let kept = self.kept.values().flatten();
        self.loose_bytes = kept
            .map(|kept| History::OVERHEAD_BYTES + kept.row.as_ref().map_or(0, |row| row.len()))
            .chain(self.recent.values().map(History::memory_bytes))
            .sum();
        let growth_of = |(key, history): (&Key, &History)| {
            let first = history.versions().first()?;
            Some(growth(key, self.packed.find(key), &first.change))
        };
        self.growth_bytes = self.recent.iter().filter_map(growth_of).sum();
    }

    /// A copy of the part in `range`.
    pub(crate) fn slice(&self, range: &KeyRange) -> Leaf {
        fn copy<V: Clone>((key, value): (&Key, &V)) -> (Key, V) {
            (key.clone(), value.clone())
        }
        let mut slice = Leaf {
            packed: self.packed.slice(self.indexes(range)),
            recent: self.recent.range(range).map(copy).collect(),
            kept: self.kept.range::<[u8], _>(range.bounds()).map(copy).collect(),
            intents: self.intents.slice(range),
            ..*self
        };
        slice.measure();
        slice
    }
}

fn growth(key: &[u8], entry: Option<Entry<'_>>, change: &Change) -> usize {
    match (change, entry) {
        (Change::Put(row), Some(entry)) => row.len().saturating_sub(entry.row.len()),
        (Change::Put(row), None) => Entry::size_of(key, row),
        _ => 0,
    }
}
