//! Where the replay of each log has to begin.
//!
//! A log keeps saved commits for a backup that is behind, up to a GiB. No replay needs those. So each shard keeps telling the others
//! where it would have trimmed its log without a backup, and they tell whoever joins. A log of which nothing is known is read whole.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidepool_base::storage::LogIndex;
use tidepool_base::{Incarnation, Moment, Timestamp};

use crate::standing::Standing;
use crate::transport::time_of_day::MAX_LEAD;

const NOTHING_UNSAVED: LogIndex = LogIndex::MAX;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplayStarts(BTreeMap<Incarnation, LogIndex>);

impl ReplayStarts {
    pub fn only(log: Incarnation, start: Option<LogIndex>) -> ReplayStarts {
        ReplayStarts(start.map(|start| (log, start)).into_iter().collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn merge(&mut self, other: &ReplayStarts) {
        for (&log, &start) in &other.0 {
            let own = self.0.entry(log).or_default();
            *own = start.max(*own);
        }
    }

    /// `None` if none of it is needed.
    pub fn of(&self, log: Incarnation) -> Option<LogIndex> {
        Some(self.0.get(&log).copied().unwrap_or(0)).filter(|&it| it != NOTHING_UNSAVED)
    }

    /// Passes over the former members' logs that would have been retired without a backup, and forgets those that are.
    pub fn keep_up(&mut self, standing: &Standing, saved_through: Timestamp, now: Moment) {
        let view = &standing.view;
        self.0.retain(|&log, _| view.member_with(log).is_some() || view.former.contains(&log));
        for (&log, &(epoch, since)) in &standing.former_since {
            if saved_through >= Timestamp::start_of(epoch) && now - since > MAX_LEAD {
                self.0.insert(log, NOTHING_UNSAVED);
            }
        }
    }
}
