//! An audit from outside: it knows tidepool only by its command line and PostgreSQL's protocol.
//!
//! Clients ([`Recorder`], [`bank`]) write down each request and answer ([`History`]), while processes
//! are killed, paused and cut off ([`Campaign`]). Afterwards [`check`] holds the record against each
//! promise. See README.md.

pub mod bank;
mod campaign;
mod checker;
mod cluster;
mod connection;
mod drills;
mod figures;
pub mod history;
pub mod journal;
mod ledger;
mod machines;
mod network;
mod races;
mod recorder;

pub use campaign::{Campaign, Fault, Plan};
pub use checker::{Promise, Violation, check};
pub use cluster::Shape;
pub use drills::Drills;
pub use figures::figures;
pub use history::History;
pub use machines::enter_namespaces;
pub use recorder::{Load, Recorder, record};
