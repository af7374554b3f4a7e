//! An audit from outside: it knows tidepool only by its command line and PostgreSQL's protocol.
//!
//! Clients on every node ([`Recorder`]) run a small ledger and write down each request and answer
//! ([`History`]), while processes are killed, paused and cut off ([`Campaign`]). Afterwards
//! [`check`] holds the record against each promise. `journal/audits/` has the list and the results.

mod campaign;
mod checker;
mod cluster;
mod connection;
mod figures;
pub mod history;
pub mod journal;
mod ledger;
mod network;
mod races;
mod recorder;

pub use campaign::{Campaign, Fault};
pub use checker::{Promise, Violation, check};
pub use cluster::Shape;
pub use figures::figures;
pub use history::History;
pub use recorder::{Load, Recorder};
