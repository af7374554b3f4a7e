//! `tidepool backup` and `tidepool restore`. README.md says why they are correct.

mod archive;
mod commits;
mod error;
mod former_log;
mod restore;
mod take;

pub use error::Error;
use indicatif::{ProgressBar, ProgressStyle};
pub use restore::{RestoreOptions, Restored, restore};
pub use take::{BackupOptions, backup};

fn progress_bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("a valid template");
    ProgressBar::no_length().with_style(style)
}
