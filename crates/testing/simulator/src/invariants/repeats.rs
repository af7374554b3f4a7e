//! An install that a leaf drops as a repeat must be one. The logs say what the leaf should then have had.

use std::collections::BTreeMap;

use tidepool_base::{Change, Edit, Row, Timestamp};
use tidepool_node::Repeat;
use tidepool_txn::RowKey;

use super::intents::{Outcomes, intent_of};
use crate::check::{Verdict, require};
use crate::world::World;

/// A write with when it counts from, and when it was logged. Those differ for an intent.
type Version = (Timestamp, Timestamp, Change);

fn row_after(versions: &[Version]) -> Option<Row> {
    versions.iter().fold(None, |row, (.., change)| match change {
        Change::Put(row) => Some(row.clone()),
        Change::Delete => None,
        Change::Edit(edits) => Edit::apply_all(edits, &row?),
    })
}

impl World {
    pub(crate) fn check_repeats(&self, mut repeats: Vec<Repeat>) -> Verdict {
        repeats.retain(|it| !self.history.dropped_trees.contains_key(&it.tree));
        let key_of = |it: &Repeat| RowKey { tree: it.tree, key: it.key.clone() };
        let versions = self.logged_versions(repeats.iter().map(key_of));
        for repeat in &repeats {
            let versions = &versions[&key_of(repeat)];
            let (merged, later) =
                versions.split_at(versions.partition_point(|it| it.0 <= repeat.through));
            require!(
                row_after(merged) == repeat.row && later.iter().all(|it| it.1 != repeat.dropped),
                "repeat",
                self.now(),
                "{repeat:?} is none: the logs have {versions:?}"
            );
        }
        Ok(())
    }

    /// Each key's, in order.
    fn logged_versions(
        &self,
        keys: impl Iterator<Item = RowKey>,
    ) -> BTreeMap<RowKey, Vec<Version>> {
        let mut all = BTreeMap::from_iter(keys.map(|key| (key, Vec::new())));
        let (records, mut outcomes) = (self.durable_records(), Outcomes::default());
        records.iter().for_each(|record| _ = outcomes.follow(record));
        for record in records {
            for (row, change) in &record.writes {
                let Some(versions) = all.get_mut(row) else { continue };
                let committed = match intent_of(change) {
                    Some(intent) => outcomes.write_of(&intent),
                    None => Some((record.timestamp, change.clone())),
                };
                versions.extend(committed.map(|(from, change)| (from, record.timestamp, change)));
            }
        }
        all.values_mut().for_each(|versions| versions.sort_by_key(|it| (it.0, it.1)));
        all
    }
}
