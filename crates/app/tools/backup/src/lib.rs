//! `tidepool backup`, `restore`, `standby` and `promote`. README.md says why they are correct.

mod archive;
mod audit;
mod changes;
mod commits;
mod coverage;
mod envelope;
mod error;
mod history;
mod large;
mod moments;
mod pace;
mod pages;
mod plan;
mod restore;
mod rows;
mod standby;
mod survey;
mod take;
mod target;
#[cfg(test)]
mod tests;
mod turns;
mod uplink;

use std::num::NonZeroUsize;
use std::time::Duration;

pub use error::Error;
pub use restore::{RestoreOptions, restore};
pub use standby::{PromoteOptions, Promoted, StandbyOptions, promote, standby};
pub use take::{BackupOptions, backup};
use tokio::time::{Instant, sleep};

/// How long the cluster may be unable to answer before a command fails.
const PATIENCE: Duration = Duration::from_secs(60);
const MAX_USUAL_JOBS: usize = 48;

/// Repeats a question to the cluster through a recovery.
async fn persist<T>(mut ask: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    let mut deadline = None;
    loop {
        match ask().await {
            Err(Error::Cluster(_))
                if Instant::now() < *deadline.get_or_insert(Instant::now() + PATIENCE) =>
            {
                sleep(Duration::from_millis(100)).await
            }
            outcome => return outcome,
        }
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn jobs_for(threads: usize, chosen: Option<NonZeroUsize>) -> usize {
    chosen.map_or((2 * threads).clamp(4, MAX_USUAL_JOBS), NonZeroUsize::get)
}

fn system_time(time: jiff::Timestamp) -> std::time::SystemTime {
    std::time::UNIX_EPOCH + time.as_duration().unsigned_abs()
}
