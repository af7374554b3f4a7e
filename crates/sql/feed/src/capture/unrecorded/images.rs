//! The rows before and after each write of some commits. A log has neither the old row nor an increment's new one.
//!
//! Each key is read once, as of just before the first commit, and the writes are then made to that copy in turn.

use std::borrow::Cow;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidepool_base::{Change, Edit, Row, TreeId, is_intent};
use tidepool_txn::intent::Intent;
use tidepool_txn::{EngineError, RowKey};
use tidepool_types::{Result, sql_error};

use super::tables::{Role, Roles};
use super::{Cluster, LoggedChange};

pub(super) type Image<'a> = Option<Cow<'a, Row>>;

pub(super) struct Images<'a> {
    /// For each write whose key matters, where that key's row is.
    places: Vec<Option<u32>>,
    keys: Vec<&'a RowKey>,
    rows: Vec<Image<'a>>,
}

pub(super) fn intent_of(change: &Change) -> Option<&Row> {
    if let Change::Put(row) = change { is_intent(row).then_some(row) } else { None }
}

/// The mark that a write leaves beside an earlier one, which is no row. See [`RowKey::marked`].
pub(super) fn mark_of((_, row, change): &LoggedChange, earlier: &RowKey) -> Option<u8> {
    let mark = *row.key.strip_prefix(&earlier.key[..])?.first()?;
    (row.tree == earlier.tree && matches!(change, Change::Delete)).then_some(mark)
}

impl<'a> Images<'a> {
    pub fn plan(writes: &'a [LoggedChange], roles: &Roles) -> Images<'a> {
        let mut known = FxHashMap::with_capacity_and_hasher(writes.len(), Default::default());
        let (mut places, mut keys) = (Vec::with_capacity(writes.len()), Vec::new());
        let (mut counts, mut passed_entries) = (FxHashMap::<TreeId, usize>::default(), Vec::new());
        for commit in writes.chunk_by(|one, next| one.0 == next.0) {
            counts.clear();
            let mut last = &commit[0].1;
            for write @ (_, row, change) in commit {
                let intent = intent_of(change).and_then(|it| Intent::decode(it));
                let matters = match (roles.get(&row.tree), intent) {
                    (Some(Role::Other), _) | (None, None) => false,
                    (_, Some(intent)) => !intent.versions.is_empty(),
                    (Some(Role::Rows(_)), None) => mark_of(write, last).is_none(),
                    // A value can pass from one row to another only if both are written.
                    (Some(Role::Unique(table)), None) => {
                        if counts.is_empty() {
                            commit.iter().for_each(|it| *counts.entry(it.1.tree).or_default() += 1);
                        }
                        passed_entries.push(places.len());
                        matches!(change, Change::Put(_)) && counts.get(table) > Some(&1)
                    }
                };
                places.push(matters.then(|| {
                    last = row;
                    *known.entry(row).or_insert_with(|| {
                        keys.push(row);
                        keys.len() as u32 - 1
                    })
                }));
            }
        }
        passed_entries.into_iter().for_each(|at| places[at] = known.get(&writes[at].1).copied());
        Images { rows: vec![None; keys.len()], places, keys }
    }

    /// Returns false if the rows take more than `most_bytes`.
    pub async fn read(
        &mut self,
        cluster: &impl Cluster,
        writes: &[LoggedChange],
        roles: &Roles,
        most_bytes: usize,
    ) -> Result<bool> {
        // A tree without a name is dropped as soon as its transaction fails, so each is read apart.
        let mut groups = BTreeMap::<Option<TreeId>, (Vec<usize>, Vec<&RowKey>)>::new();
        for (place, &key) in self.keys.iter().enumerate() {
            let group = groups.entry(Some(key.tree).filter(|tree| !roles.contains_key(tree)));
            group.or_default().extend([(place, key)]);
        }
        let (snapshot, mut bytes) = (writes[0].0.previous(), 0);
        for (unnamed, (places, keys)) in groups {
            let mut done = 0;
            while done < keys.len() {
                let rows = match cluster.read(&keys[done..], snapshot).await {
                    Err(error)
                        if unnamed.is_some() && error.engine == Some(EngineError::TreeDropped) =>
                    {
                        break;
                    }
                    rows => rows?,
                };
                for row in rows {
                    bytes += row.as_ref().map_or(0, |row| row.len());
                    self.rows[places[done]] = row.map(Cow::Owned);
                    done += 1;
                }
                if bytes > most_bytes {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    pub fn matters(&self, write: usize) -> bool {
        self.places[write].is_some()
    }

    /// The row at a write's key, after all that has been applied.
    pub fn row(&self, write: usize) -> Option<&[u8]> {
        self.rows[self.places[write]? as usize].as_ref().map(|row| &row[..])
    }

    /// Makes a write that [matters](Self::matters), and returns the old row.
    pub fn apply(&mut self, write: usize, change: &'a Change) -> Result<Image<'a>> {
        let row = &mut self.rows[self.places[write].expect("it matters") as usize];
        let new = match change {
            Change::Put(new) => Some(Cow::Borrowed(new)),
            Change::Delete => None,
            Change::Edit(edits) => {
                let edited = row.as_ref().and_then(|old| Edit::apply_all(edits, old));
                let senseless = || sql_error!(DATA_CORRUPTED, "a log adds to what is no number");
                Some(Cow::Owned(edited.ok_or_else(senseless)?))
            }
        };
        Ok(std::mem::replace(row, new))
    }
}
