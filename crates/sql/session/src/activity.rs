//! What each session is doing, where other threads can see it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::TransactionId;
use tidepool_catalog::ObjectId;
use tidepool_query::{CopyProgress, IndexProgress};
use tidepool_types::Context;

use crate::client::Status;

/// PostgreSQL's default for `track_activity_query_size`.
const MAX_QUERY_BYTES: usize = 1024;

/// Times are microseconds since 2000, as in `timestamptz`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub process_id: i32,
    pub role: ObjectId,
    pub database: ObjectId,
    pub address: Option<SocketAddr>,
    pub application: String,
    pub connected: i64,
    /// `None` while it is working.
    pub rests: Option<Status>,
    pub transaction: Option<TransactionId>,
    pub transaction_began: Option<i64>,
    /// The running statement, or else the last one.
    pub query: String,
    pub query_began: Option<i64>,
    /// When it last began to work or to rest.
    pub state_changed: i64,
    /// The transaction that holds the session's own advisory locks.
    pub lock_holder: Option<TransactionId>,
    pub advisory_locks: BTreeSet<AdvisoryLock>,
    pub index_progress: Option<IndexProgress>,
    pub copy_progress: Option<CopyProgress>,
    pub encryption: Option<Arc<Encryption>>,
}

/// A connection's TLS, in the words of `pg_stat_ssl`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Encryption {
    pub version: String,
    pub cipher: String,
    pub bits: i32,
    pub certificate: Option<ClientCertificate>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ClientCertificate {
    pub subject: String,
    pub issuer: String,
    /// In decimal.
    pub serial_number: String,
    /// Since 1970.
    pub expiry: Duration,
}

#[derive(Clone, Debug, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdvisoryLock {
    /// The function's one or two arguments.
    pub key: (i64, Option<i64>),
    pub is_shared: bool,
    pub is_for_transaction: bool,
    pub is_granted: bool,
}

impl Activity {
    pub(crate) fn new(
        role: ObjectId,
        database: ObjectId,
        address: Option<SocketAddr>,
        connected: i64,
    ) -> Activity {
        Activity {
            process_id: 0,
            database,
            role,
            address,
            application: String::new(),
            connected,
            rests: Some(Status::Idle),
            transaction: None,
            transaction_began: None,
            query: String::new(),
            query_began: None,
            state_changed: connected,
            lock_holder: None,
            advisory_locks: BTreeSet::new(),
            index_progress: None,
            copy_progress: None,
            encryption: None,
        }
    }

    /// A copy without any password that the statement sets.
    pub(crate) fn for_others(&self) -> Activity {
        let (mut shown, words) = (self.clone(), self.query.to_ascii_lowercase());
        let of_role = ["role", "user", "group"].iter().filter_map(|word| words.find(word)).min();
        if let Some(start) = of_role.filter(|_| words.contains("create") || words.contains("alter"))
            && let Some(offset) = words[start..].find("password")
        {
            shown.query.replace_range(start + offset + "password".len().., " ...");
        }
        if let Some(start) = tidepool_logins::mentions_bind_password(&shown.query) {
            shown.query.replace_range(start.., "...");
        }
        shown
    }

    /// In the words of `pg_stat_activity`.
    pub fn state(&self) -> &'static str {
        match self.rests {
            None => "active",
            Some(Status::Idle) => "idle",
            Some(Status::InTransaction) => "idle in transaction",
            Some(Status::Failed) => "idle in transaction (aborted)",
        }
    }

    pub(crate) fn show_working(&mut self, context: &Context, query: &str) {
        (self.rests, self.index_progress, self.copy_progress) = (None, None, None);
        self.state_changed = context.statement_time;
        self.query.clear();
        self.query.push_str(&query[..query.floor_char_boundary(MAX_QUERY_BYTES)]);
        self.query_began = Some(context.statement_time);
        self.transaction_began = Some(context.transaction_time);
    }

    pub(crate) fn keep_warm(&self) {
        tidepool_base::keep_room_warm(self.query.as_ptr(), self.query.capacity());
    }

    pub(crate) fn show_resting(&mut self, status: Status, worked_until: i64) {
        (self.rests, self.index_progress, self.copy_progress) = (Some(status), None, None);
        self.state_changed = self.state_changed.max(worked_until);
        if status == Status::Idle {
            (self.transaction, self.transaction_began) = (None, None);
        }
    }
}
