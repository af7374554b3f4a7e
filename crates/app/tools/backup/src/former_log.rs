//! Reading the log of a node that is no longer a member, as a recovery does.

use std::time::Duration;

use bytes::Bytes;
use tidepool_base::Incarnation;
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_server::{Operator, ServerError, StoreLinks};

const PATIENCE: Duration = Duration::from_secs(10);

/// All its untrimmed entries. A log that has been retired has none.
pub(crate) async fn read(operator: &Operator, log: Incarnation) -> Result<Vec<Bytes>, ServerError> {
    let mut stores = StoreLinks::connect(operator);
    let mut all_entries = Vec::new();
    stores.command(StorageCommand::Seal { log });
    loop {
        let next = match stores.next_event(PATIENCE).await? {
            StorageEvent::Sealed { .. } => Some(0),
            StorageEvent::LogRead { entries, next, .. } => {
                all_entries.extend(entries);
                next
            }
            other => unreachable!("a reader of logs was told {other:?}"),
        };
        let Some(from) = next else { return Ok(all_entries) };
        stores.command(StorageCommand::ReadLog { log, from });
    }
}
