//! An id that is drawn after an update of a row is above those of all transfers that changed the row before.
//!
//! Blind increments leave no trace of their order in the tables, so this one rule asks the logs for it.

use std::collections::BTreeMap;

use tidepool_base::{Change, Field, Key, Timestamp};

use super::Tables;
use crate::check::{Verdict, require};
use crate::history::History as Logs;
use crate::sql::history::{Deed, History};

pub fn check_order_on_rows(history: &History, tables: &Tables, logs: &Logs) -> Verdict {
    let ids = BTreeMap::from_iter(tables["transfers"].iter().map(|row| (row[0], row[1])));
    let mut highest = BTreeMap::new();
    for request in in_order_of_commits(history, &ids, logs) {
        let (id, write) = (ids[&request], &history.writes[&request]);
        let Deed::Transfer { legs, .. } = &write.deed else { unreachable!() };
        let before_draw = history.late_draws.get(&request).copied().unwrap_or(0);
        for (index, leg) in legs.iter().enumerate() {
            let earlier = highest.entry(leg.account).or_insert((id, request));
            require!(
                index >= before_draw || earlier.0 <= id,
                "sequence",
                write.ended,
                "{request} drew {id} under account {}, but follows {} there, which drew {}",
                leg.account,
                earlier.1,
                earlier.0
            );
            *earlier = (id, request).max(*earlier);
        }
    }
    Ok(())
}

/// The requests of the transfers, but for those that have spilled.
pub fn in_order_of_commits(history: &History, ids: &BTreeMap<i64, i64>, logs: &Logs) -> Vec<i64> {
    let requests = BTreeMap::from_iter(ids.iter().map(|(&it, &id)| (Key::of_integer(id), it)));
    let mut commits: BTreeMap<Timestamp, i64> = BTreeMap::new();
    let durable = logs.logs.values().flat_map(|log| &log.entries[..log.durable_end as usize]);
    for record in durable.flat_map(|entry| &entry.records) {
        for (row, change) in &record.writes {
            let (Some(&request), Change::Put(row)) = (requests.get(&row.key), change) else {
                continue;
            };
            let Deed::Transfer { legs, .. } = &history.writes[&request].deed else {
                unreachable!()
            };
            let columns = [request, legs[0].account, legs[1].account].map(Field::Integer);
            if Vec::from_iter(row.fields()).ends_with(&columns) {
                commits.insert(record.timestamp, request);
            }
        }
    }
    commits.into_values().collect()
}
