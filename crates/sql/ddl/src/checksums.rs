//! The quick way to find that a large table agrees with its indexes.
//!
//! Workers read all its trees at one snapshot, each the leaves near it. They add up hashes of the entries that the rows
//! should have, and take away those of the entries that are there. No entry is looked up, so a sum that is left over
//! says only that there is a fault, and `check.rs` must find it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::Wrapping;
use std::sync::Arc;

use tidepool_query::workers::{Job, Team, decode, decode_brief, encode};
use tidepool_query::{Host, TableLayout};
use tidepool_types::{Result, SqlError};

use crate::bulk::DealtRows;
use crate::context::Ddl;

impl Ddl<'_> {
    /// False also if workers can't tell.
    pub(crate) async fn have_equal_sums(&self, layout: &Arc<TableLayout>) -> Result<bool> {
        let is_suited =
            (0..layout.table().indexes.len()).all(|it| layout.is_index_self_contained(it));
        let count = if is_suited { self.workers_to_read(layout.table()).await? } else { 0 };
        if count == 0 {
            return Ok(false);
        }
        let view = self.transaction.latest_view();
        let Some(team) = Team::hire(self.host, &view, Job::Check, layout, count).await? else {
            return Ok(false);
        };
        let mut sum = Wrapping(0_u64);
        while !team.is_finished() {
            let Ok(packet) = team.wait().await else { return Ok(false) };
            sum += packet.map_or(Ok(0), |it| decode::<u64>(&it.bytes))?;
        }
        Ok(sum.0 == 0)
    }
}

/// A worker's part in [`Job::Check`].
pub async fn sum_share(host: &mut dyn Host, team: &Team, brief: &[u8]) -> Result<()> {
    let (layout, ddl) = (decode_brief::<TableLayout>(brief)?, Ddl::new(host));
    let (table, mut sum, mut values) = (layout.table(), Wrapping(0), Vec::new());
    for (position, tree) in table.trees().enumerate() {
        let mut dealt = DealtRows::new(&ddl, team, position as u32, tree);
        while let Some(rows) = dealt.next(async |_| Ok(())).await? {
            for (key, row) in rows.iter() {
                ddl.transaction.breathe().await?;
                if position > 0 {
                    sum -= hash(position - 1, key, row);
                    continue;
                }
                values.clear();
                table.decode_row(row, &mut values)?;
                if table.key_of(&values)?.is_some_and(|own| *own != *key) {
                    return Err(SqlError::internal("a row has another primary key"));
                }
                for index in 0..table.indexes.len() {
                    for entry in layout.index_entries(ddl.host, index, &values, key).await? {
                        sum += hash(index, &entry.key, &entry.row);
                    }
                }
            }
        }
    }
    team.send(team.leader(), 0, encode(&sum.0)?);
    Ok(())
}

/// Nodes of two releases might disagree on it, which would only cost time.
fn hash(index: usize, key: &[u8], row: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    (index, key, row).hash(&mut hasher);
    hasher.finish()
}
