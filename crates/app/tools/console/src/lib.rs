//! The cluster at a glance. An [`Overview`] compares two readings of every process, a second apart.
//! `tidepool status` prints one, and the web console draws one after another, after the history
//! that the stores have recorded.

mod history;
mod login;
mod overview;
mod screen;
mod web;

pub use history::recorder;
pub use login::token;
pub use overview::Overview;
pub use web::routes;
