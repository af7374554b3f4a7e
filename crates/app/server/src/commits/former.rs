//! Reading the logs of shards that are no longer members, from the stores as in a recovery.
//!
//! Such a log is not trimmed until all of it has been passed, and any entry may have an old commit. So it is read whole once,
//! and the reader remembers which timestamps lie where.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use tidepool_base::Incarnation;
use tidepool_base::storage::{LogIndex, StorageCommand, StorageEvent};
use tidepool_node::Span;

use super::harvest::Harvest;
use super::{PATIENCE, thinned};
use crate::{Operator, ServerError, StoreLinks};

type Stretch = (Span, Vec<Range<LogIndex>>);

/// What an operator knows of them. A sealed log never changes.
#[derive(Default)]
pub(crate) struct FormerLogs(Mutex<BTreeMap<Incarnation, Vec<Stretch>>>);

impl FormerLogs {
    /// Forgets all others. A seal needs links to all stores, so they share those.
    pub(super) async fn seal(
        &self,
        operator: &Operator,
        logs: &[Incarnation],
    ) -> Result<(), ServerError> {
        self.0.lock().retain(|log, _| logs.contains(log));
        let new = Vec::from_iter(logs.iter().filter(|log| !self.0.lock().contains_key(log)));
        if new.is_empty() {
            return Ok(());
        }
        let mut stores = StoreLinks::connect(operator);
        new.iter().for_each(|&&log| stores.command(StorageCommand::Seal { log }));
        for _ in new {
            let log = match stores.next_event(PATIENCE).await? {
                StorageEvent::Sealed { log } => log,
                other => unreachable!("a sealer of logs was told {other:?}"),
            };
            let all = 0..stores.sealed_end(log).expect("it has been sealed");
            self.0.lock().insert(log, vec![(Span::ALL, Vec::from([all]))]);
        }
        Ok(())
    }

    /// A log that has been retired has no entries.
    pub(super) async fn read(
        &self,
        operator: &Operator,
        log: Incarnation,
        harvest: &Harvest,
    ) -> Result<(), ServerError> {
        let known = self.0.lock().get(&log).cloned();
        let known = known.ok_or(ServerError::Refused("a log was retired as it was read".into()))?;
        let (mut stores, mut stretches) = (StoreLinks::to_log(operator, log), Vec::new());
        for (span, mut unread) in known {
            while harvest.wants(span) && !unread.is_empty() {
                let (read, entries) = stores.read_log(log, &mut unread, PATIENCE).await?;
                let spans = entries.into_iter().map(|it| harvest.add_if_wanted(thinned(it)));
                stretches.push((spans.fold(Span::NONE, Span::with), read));
            }
            stretches.extend((!unread.is_empty()).then_some((span, unread)));
        }
        self.0.lock().insert(log, stretches);
        Ok(())
    }
}
