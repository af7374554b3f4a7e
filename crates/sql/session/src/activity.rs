//! What each session is doing, where other threads can see it.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tidepool_base::TransactionId;
use tidepool_catalog::ObjectId;

use crate::{Session, Status};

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
}

impl Session {
    pub(crate) fn show_working(&self, query: &str) {
        let mut activity = self.activity.lock();
        activity.rests = None;
        activity.query.clear();
        activity.query.push_str(&query[..query.floor_char_boundary(MAX_QUERY_BYTES)]);
        activity.query_began = Some(self.context.statement_time);
        activity.transaction_began = Some(self.context.transaction_time);
    }

    /// Call this when the client is told that it may send its next query.
    pub fn show_resting(&self) {
        let mut activity = self.activity.lock();
        activity.rests = Some(self.status());
        if self.status() == Status::Idle {
            (activity.transaction, activity.transaction_began) = (None, None);
        }
    }
}
