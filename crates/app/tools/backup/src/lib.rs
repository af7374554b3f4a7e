//! `tidepool backup` and `tidepool restore`. README.md says why they are correct.

mod archive;
mod commits;
mod error;
mod former_log;
mod restore;
mod take;

pub use error::Error;
pub use restore::{RestoreOptions, Restored, restore};
pub use take::{BackupOptions, backup};
