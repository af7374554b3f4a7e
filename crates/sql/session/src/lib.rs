//! A client's session: what lies between the protocol and a single statement.
//!
//! A [`Session`] runs statements and ends transactions. All its other state is in parts that know
//! nothing of it. README.md has a map, and argues why speculation never shows.

mod activity;
mod advisory;
mod alarm;
mod assist;
mod attempt;
mod audit;
mod binder;
mod block;
mod client;
mod clock;
mod cluster;
mod control;
mod cursor;
mod definitions;
mod dispatch;
mod fence;
mod functions;
mod gate;
mod input;
mod literals;
mod login;
mod lookahead;
mod memory;
mod monitoring;
mod notify;
mod portal;
mod portals;
mod prepared;
mod replication;
mod request;
mod restore;
mod retirement;
mod routine;
mod rows;
mod samples;
mod script;
mod session;
mod settings;
mod setup;
mod shared;
mod signal;
mod standby;
mod statement;
mod statistics;
mod subtransaction;
mod two_phase;
mod upgrade;
mod utility;
mod views;
mod vouching;

pub use activity::{Activity, AdvisoryLock, ClientCertificate, Encryption};
pub use advisory::Tenure;
pub use client::{Client, Columns, Formats, Keepalive, Outcome, Severity, Status, Tag};
pub use clock::now as read_clock;
#[cfg(feature = "simulated-clock")]
pub use clock::simulated::start_simulated_clock;
pub use cluster::{Answering, Courier, Finding, Inquiry};
pub use gate::Failure;
pub use login::Identity;
pub use lookahead::{Control, Following};
pub use memory::Shortage;
pub use notify::Notification;
pub use replication::{ReplicationCommand, ReplicationOutcome, Stream};
pub use request::after_commit;
pub use script::Script;
pub use session::Session;
pub use shared::{NodeSessions, ThreadSessions};
pub use signal::{Delivery, Signal};
pub use standby::Clearance;
pub use statement::{Prepared, STALE_PLAN};
pub use statistics::{StatementUsage, Usage};
pub use tidepool_feed::Reader;
pub use tidepool_txn::Verified;
