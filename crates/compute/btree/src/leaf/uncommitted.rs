//! Where a leaf's intents meet its rows: taking them in, showing them, and resolving them.
//!
//! **Invariant.** A key's rows are never pruned past an intent that writes it. So the intent's row can still take its
//! place in the history when the outcome is learnt, whatever has been installed after it by then.

use std::borrow::Cow;

use tidepool_base::{Change, Key, KeyRange, Row, Timestamp, is_intent, mark, planted};
use tidepool_protocol::LockMode;
use tidepool_protocol::intent::{Covered, Intent, Step, Uncommitted, Undone, WriterId, legacy};

use super::{Leaf, SnapshotTooOld};
use crate::history::Version;
use crate::intents::{Intents, Pending, by_key, cover, last_write};
use crate::packed::{Builder, Entry, Kind};

/// A key with its row.
pub type Found<'a> = (&'a [u8], Cow<'a, [u8]>);

impl Leaf {
    #[inline]
    pub fn intents(&self) -> &Intents {
        &self.intents
    }

    /// [`Self::insert`], for a `Put` of what looks like an intent or a covered row.
    #[cold]
    pub(super) fn insert_tagged(
        &mut self,
        key: &Key,
        timestamp: Timestamp,
        row: Row,
        saved: bool,
    ) -> bool {
        let (upgraded, row) = match self.insert_intent(key, timestamp, row, saved) {
            Ok(is_new) => return is_new,
            Err(other) => (legacy::upgrade(&other), other),
        };
        let (is_legacy, row) = (upgraded.is_some(), upgraded.unwrap_or(row));
        let Some(covered) = Covered::decode(&row) else {
            return self
                .insert_committed(key, Version { timestamp, change: Change::Put(row), saved });
        };
        // No transaction of those releases was prepared, so a mere lock of theirs means nothing.
        for intent in covered.intents.iter().filter(|it| !is_legacy || !it.versions.is_empty()) {
            _ = self.insert_intent(key, timestamp, intent.encode(), saved);
        }
        self.insert_committed(key, Version { timestamp, change: covered.row.into(), saved })
    }

    pub(super) fn add_intents_of(&mut self, other: &Leaf) {
        for it in other.intents.all() {
            _ = self.insert_intent(&it.key, it.timestamp, it.encoded.clone(), it.saved);
        }
    }

    /// Returns whether it is new, or gives it back if it is no intent.
    fn insert_intent(
        &mut self,
        key: &Key,
        timestamp: Timestamp,
        encoded: Row,
        saved: bool,
    ) -> Result<bool, Row> {
        let summary = Intent::decode(&encoded).map(|it| {
            let row_bytes = it.versions.last().map(|(_, row)| row.map_or(0, <[u8]>::len));
            (it.writer, it.mode, it.is_whole, row_bytes)
        });
        let Some((writer, mode, is_whole, row_bytes)) = summary else { return Err(encoded) };
        let entry = self.packed.find(key);
        if self.has_pruned(entry, timestamp) {
            return Ok(false);
        }
        let old_bytes = entry.map_or(0, |entry| Entry::size_of(key, entry.row));
        let growth_bytes =
            (Entry::size_of(key, &[]) + row_bytes.unwrap_or(0)).saturating_sub(old_bytes) as u32;
        let (key, writes, is_released) = (key.clone(), row_bytes.is_some(), false);
        let pending = Pending {
            key,
            timestamp,
            writer,
            mode,
            writes,
            growth_bytes,
            saved,
            is_released,
            encoded,
        };
        Ok(self.intents.insert(pending, is_whole))
    }

    /// For an image whose packed rows may be covered ones, as a restore or a release of formats 4 to 9 has left them.
    pub fn uncover_rows(&mut self) {
        if !(0..self.packed.len()).any(|index| is_intent(self.packed.get(index).row)) {
            return self.uncover_versions();
        }
        let (old, mut found) = (std::mem::take(&mut self.packed), Vec::new());
        let mut packed = Builder::with_capacity(old.len(), old.size_bytes());
        for entry in (0..old.len()).map(|index| old.get(index)) {
            let upgraded = legacy::upgrade(entry.row);
            let Some(Covered { row, intents }) =
                Covered::decode(upgraded.as_deref().unwrap_or(entry.row))
            else {
                packed.push(entry);
                continue;
            };
            let (kind, stamp) =
                (row.map_or(Kind::Deleted, |_| entry.kind), entry.stamp.saturating_sub(1));
            packed.push(Entry { kind, stamp, row: row.unwrap_or_default(), ..entry });
            self.has_deletions |= row.is_none();
            found.extend(
                intents
                    .iter()
                    .filter(|it| upgraded.is_none() || !it.versions.is_empty())
                    .map(|it| (entry.key, Timestamp(entry.stamp), it.encode())),
            );
        }
        self.packed = packed.finish();
        for (key, timestamp, intent) in found {
            _ = self.insert_intent(&key.into(), timestamp, intent, true);
        }
        self.uncover_versions();
    }

    /// The same for the changes that such a release had yet to prune.
    fn uncover_versions(&mut self) {
        let is_tagged = |it: &Version| matches!(&it.change, Change::Put(row) if is_intent(row));
        if self.recent.values().any(|history| history.versions().iter().any(is_tagged)) {
            for (key, history) in std::mem::take(&mut self.recent).iter() {
                history.versions().iter().for_each(|version| _ = self.insert(key, version.clone()));
            }
            self.measure();
        }
    }

    /// How far a key's rows may be pruned, if an intent sets a limit to that.
    #[inline]
    pub(super) fn pruning_limit(&self, key: &[u8]) -> Option<Timestamp> {
        if self.intents.is_empty() || planted!(intent_pruned_past) {
            return None;
        }
        let first = self.intents.at(key).iter().find(|it| it.writes)?;
        Some(Timestamp(first.timestamp.0.saturating_sub(1)))
    }

    /// Replaces a writer's intents with the changes that its commit would have installed, had it been a small one.
    /// All its intents must be here, so this is not for a replay. It may be lost, and done again.
    pub fn resolve(&mut self, writer: WriterId, committed: Timestamp, undone: &Undone) {
        for intents in by_key(&self.intents.take_if(|it| it.writer == writer)) {
            let Some((logged, row)) = last_write(intents, writer, Step::MAX, undone) else {
                continue;
            };
            let (key, timestamp) = (&intents[0].key, committed.max(logged));
            self.intents.resolved_through = self.intents.resolved_through.max(timestamp);
            let versions = self.versions_of(key);
            let packed = versions.entry.map(|entry| Timestamp(entry.stamp));
            // It has been resolved before, or was replaced as `legacy.rs` says.
            if versions.changed_through(timestamp).max(packed) > Some(logged) {
                mark!(intent_is_resolved_again);
                continue;
            }
            mark!(
                intent_is_resolved_under_later_write,
                versions.changed_through(Timestamp::MAX) > Some(timestamp)
            );
            // A standby may get a covered row and its outcome in one commit.
            if let Some(history) = self.recent.get_mut(key) {
                history.remove(timestamp);
            }
            let timestamp = if planted!(intent_resolved_at_its_batch) { logged } else { timestamp };
            self.add_version(
                key,
                Version { timestamp, change: row.into(), saved: false },
                planted!(intent_taken_for_a_repeat),
            );
        }
    }

    /// For a writer that had not committed by `through`. Drops the intents that [`Self::resolve`] would pass over whenever it
    /// did, and says whether there were any. One of formats 4 to 9 that failed may never get an outcome.
    pub fn drop_replaced_intents(&mut self, writer: WriterId, through: Timestamp) -> bool {
        let mut intents = std::mem::take(&mut self.intents);
        let is_replaced = |it: &Pending| {
            // Others may write past a foreign key's lock, so that tells nothing of its holder.
            it.writer == writer
                && (it.writes || it.mode > LockMode::KeyShare)
                && self.versions_of(&it.key).changed_through(through) > Some(it.timestamp)
        };
        let has_dropped =
            intents.all().iter().any(is_replaced) && !intents.take_if(is_replaced).is_empty();
        self.intents = intents;
        has_dropped
    }

    /// Drops a writer's intents on a key whose writes all lie in steps that can never count. Says whether there were any.
    pub fn withdraw(
        &mut self,
        key: &Key,
        writer: WriterId,
        undone: &std::ops::Range<Step>,
    ) -> bool {
        let is_undone = |it: Intent<'_>| {
            !it.is_whole && it.versions.iter().all(|(step, _)| undone.contains(step))
        };
        let is_meant =
            |it: &Pending| it.writer == writer && it.writes && it.intent().is_some_and(is_undone);
        self.intents.remove_at(key, is_meant)
    }

    /// For a writer that has ended, though its outcome is not written. See [`Intents::may_block`].
    pub fn release_intents(&mut self, writer: WriterId) {
        self.intents.release_all_of(writer);
    }

    /// A row of this key with the writer's intents, if it has any there.
    pub fn cover_with_own(&self, key: &[u8], row: Option<&[u8]>, writer: WriterId) -> Option<Row> {
        cover(row, self.intents.at(key).iter().filter(|it| it.writer == writer))
    }

    /// [`Self::read`], with intents.
    pub fn read_uncommitted<'a>(
        &'a self,
        key: &'a [u8],
        snapshot: Timestamp,
        shown: &Uncommitted,
    ) -> Result<Option<Cow<'a, [u8]>>, SnapshotTooOld> {
        show(self.intents.at(key), self.read(key, snapshot)?, snapshot, shown).map(Ok).transpose()
    }

    /// [`Self::scan`], with intents.
    pub fn scan_uncommitted<'a>(
        &'a self,
        range: &KeyRange,
        snapshot: Timestamp,
        reverse: bool,
        shown: &'a Uncommitted,
    ) -> impl Iterator<Item = Result<Found<'a>, SnapshotTooOld>> + use<'a> {
        let has_lost_some =
            matches!(shown, Uncommitted::All) && snapshot < self.intents.resolved_through;
        let mut keys = by_key(self.intents.within(range));
        let mut keys =
            std::iter::from_fn(move || if reverse { keys.next_back() } else { keys.next() })
                .peekable();
        let mut rows = self.scan(range, snapshot, reverse).peekable();
        let merged = std::iter::from_fn(move || {
            loop {
                let Some(key) = keys.peek().map(|&intents| &*intents[0].key) else {
                    return rows.next();
                };
                let committed = match rows.peek() {
                    Some(Ok((found, _))) if *found == key => rows.next()?.ok().map(|(_, row)| row),
                    Some(Ok((found, _))) if (*found > key) != reverse => None,
                    Some(_) => return rows.next(),
                    None => None,
                };
                if let Some(row) = show(keys.next()?, committed, snapshot, shown) {
                    return Some(Ok((key, row)));
                }
            }
        });
        has_lost_some.then_some(Err(SnapshotTooOld)).into_iter().chain(merged)
    }
}

fn show<'a>(
    intents: &'a [Pending],
    committed: Option<Cow<'a, [u8]>>,
    snapshot: Timestamp,
    shown: &Uncommitted,
) -> Option<Cow<'a, [u8]>> {
    match shown {
        Uncommitted::Own { writer, below, undone } => last_write(intents, *writer, *below, undone)
            .map_or(committed, |(_, own)| own.map(Cow::Borrowed)),
        Uncommitted::All => {
            let logged = intents.iter().filter(|it| it.timestamp <= snapshot);
            cover(committed.as_deref(), logged).map(|it| Cow::Owned(it.into())).or(committed)
        }
    }
}
