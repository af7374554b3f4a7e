//! The stored form of a note.

use serde::{Deserialize, Serialize};
use tidepool_base::Row;
use tidepool_catalog::{FeedRow, ObjectId, Table, Truncation};
use tidepool_txn::RowKey;
use tidepool_types::stored_form;

/// What transactions wrote before format 12, in place of events. The capture deletes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::capture) enum FeedNote {
    /// These tables, given as they were until then, have got new trees.
    Renewal {
        database: ObjectId,
        #[serde(with = "stored_form")]
        tables: Vec<Table>,
        truncation: Option<Truncation>,
    },
    Message {
        database: ObjectId,
        is_transactional: bool,
        prefix: String,
        content: Vec<u8>,
    },
    /// The transaction has inserted this row, and then deleted it.
    Transient {
        at: RowKey,
        row: Row,
    },
}

impl FeedRow for FeedNote {}
