//! Keeping watch on prepared transactions. One whose manager has forgotten it holds its locks for ever.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tidepool_txn::{Engine, list_prepared};
use tidepool_types::timestamp_from_unix_micros;

use super::state::{Census, Process};

const LOOK_EVERY: Duration = Duration::from_secs(10);

pub(super) async fn keep_watching(process: Arc<Process>, engine: Rc<dyn Engine>) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if !process.ask_each(|it| it.status(tidepool_net::now()).is_coordinator).contains(&true) {
            *process.prepared.lock() = Census::default();
        } else if let Ok(all) = list_prepared(&engine).await {
            let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let now = timestamp_from_unix_micros(since_1970.as_micros() as i64);
            let first = all.iter().map(|(_, it)| it.label.prepared_at).fold(now, Ord::min);
            let oldest_seconds = Duration::from_micros(now.abs_diff(first)).as_secs();
            *process.prepared.lock() = Census { count: all.len() as u64, oldest_seconds };
        }
    }
}
