//! `tidepool backup`, `restore`, `standby` and `promote`. README.md says why they are correct.

mod admission;
mod archive;
mod audit;
mod belonging;
mod census;
mod changes;
mod columns;
mod coverage;
mod crossing;
mod dispute;
mod envelope;
mod error;
mod first_site;
mod formats;
mod hazards;
mod history;
mod large;
mod leaps;
mod lost;
mod moments;
mod new_directory;
mod owner;
mod pace;
mod pages;
mod pairing;
mod patience;
mod plan;
mod restore;
mod roles;
mod rows;
mod selection;
mod shipping;
mod skipping;
mod slots;
mod standby;
mod starting;
mod stepping_down;
mod successor;
mod survey;
mod take;
mod taking_over;
mod target;
#[cfg(test)]
mod tests;
mod turns;
mod uplink;
mod volume;

use std::num::NonZeroUsize;

pub use error::Error;
pub use lost::{LostOptions, lost_commits};
pub use restore::{RestoreOptions, restore};
pub use roles::News;
pub use standby::{PromoteOptions, Promoted, StandbyOptions, promote, standby};
pub use stepping_down::step_down;
pub use take::{BackupOptions, backup, retire};

const MAX_USUAL_JOBS: usize = 48;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn jobs_for(threads: usize, chosen: Option<NonZeroUsize>) -> usize {
    chosen.map_or((2 * threads).clamp(4, MAX_USUAL_JOBS), NonZeroUsize::get)
}

fn system_time(time: jiff::Timestamp) -> std::time::SystemTime {
    std::time::UNIX_EPOCH + time.as_duration().unsigned_abs()
}
