//! PostgreSQL's protocol, version 3, in front of [`tidepool_session::Session`].
//!
//! A process has one [`Server`], and each of its SQL threads a [`Worker`]. A connection is one
//! task that reads all the client has sent, runs it, and answers with one write.

mod backend;
mod confirmation;
mod congestion;
mod connection;
mod demands;
mod der;
mod door;
mod encryption;
mod frontend;
mod holder;
mod internal;
mod keepalive;
mod lobby;
mod login;
mod pem;
mod replication;
mod revocations;
mod scram;
mod server;
mod socket;
mod throttle;
mod tls;
mod turnstile;

pub use door::Arrival;
pub use holder::Holder;
pub use scram::scram_verifier;
pub use server::{ClientCertificates, ClientOptions, Server, SetupError, TlsRequirement, Worker};
pub use tidepool_session::{
    Activity, AdvisoryLock, Answering, Clearance, Courier, Delivery, Finding, Inquiry, Shortage,
    Signal, StatementUsage, read_clock,
};
pub use tidepool_types::load_time_zones;
pub use tls::self_signed_tls;
pub use turnstile::Turnstile;

/// What the engine needs in order to run the filters and partial sums of SQL's scans.
pub fn pushdown() -> Box<dyn tidepool_txn::Pushdown> {
    Box::new(tidepool_query::SqlPushdown::default())
}
