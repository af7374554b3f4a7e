//! Parcels, by which the SQL of one shard talks to that of another. The engine does not look inside.
//!
//! Between two shards they arrive in order, and none is lost for as long as both are members.

use tidepool_base::{Incarnation, TransactionId};

/// Stands for the post among the transactions that have a reply.
pub const POST_BELL: TransactionId = TransactionId { node: Incarnation(0), number: 0 };

#[derive(Debug)]
pub enum Post {
    Parcel(Vec<u8>),
    /// Comes before any parcel from the epoch that it tells of.
    Roster(Roster),
}

/// The shards of the cluster, each list in order. They are empty while this one is no member.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    pub me: Incarnation,
    pub members: Vec<Incarnation>,
    pub leaving: Vec<Incarnation>,
    /// Neither leaving nor demoted.
    pub staying: Vec<Incarnation>,
}
