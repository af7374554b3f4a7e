//! A client's session: what lies between the protocol and a single statement.
//!
//! ```text
//! script, literals     simple queries, and finding a plan for one without parsing it
//! statement            parsed and bound statements, shared by all sessions of a thread
//! portal, cursor       the extended protocol, and results that are read a part at a time
//! dispatch, utility    running a statement of any kind
//! control              BEGIN, COMMIT, savepoints, and what an error does to them
//! speculation          the fast path: rerun points, and running again after a wrong guess
//! settings/            SET and SHOW
//! routine/             PL/pgSQL and SQL functions, procedures and triggers
//! functions, views     built-ins that need the session
//! advisory             advisory locks
//! notify/              LISTEN and NOTIFY
//! activity, statistics what each session is doing, and what each statement has cost
//! cluster, monitoring  asking the other nodes, and the views and functions that do
//! ```
//!
//! README.md argues why speculation never shows.

mod activity;
mod advisory;
mod alarm;
mod audit;
mod client;
mod cluster;
mod control;
mod cursor;
mod dispatch;
mod functions;
mod literals;
mod monitoring;
mod notify;
mod portal;
mod routine;
mod script;
mod session;
mod settings;
mod shared;
mod signal;
mod speculation;
mod statement;
mod statistics;
mod utility;
mod views;
mod vouching;

pub use activity::{Activity, AdvisoryLock};
pub use client::{Client, Columns, Formats, Outcome, Severity, Status, Tag};
pub use cluster::{Answering, Courier, Finding, Inquiry};
pub use notify::Notification;
pub use script::Script;
pub use session::{Identity, Session};
pub use shared::{NodeSessions, ThreadSessions};
pub use signal::{Delivery, Signal};
pub use speculation::Failure;
pub use statement::{Prepared, STALE_PLAN};
pub use statistics::{StatementUsage, Usage};
