//! The nodes of a plan that workers share. `plan/parallel/` makes them, and `execute/parallel/` runs them.

use serde::{Deserialize, Serialize};

use super::{Program, SortKey};
use crate::expr::{Expr, Slot};

/// Gives the rows of its input, in any order that the input does not promise. Workers make them, if they can.
#[derive(Debug)]
pub struct Gather {
    /// What each worker runs. Its root is the exchange to the leader.
    pub fragment: Program,
    pub workers: usize,
    /// Its input could give the first rows long before the last, as a cursor may want.
    pub would_stream: bool,
    /// As it runs: for a function's body, or the name of an object.
    pub reads_catalog: bool,
}

/// Each worker sends its input's rows on, and gives those that were sent to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub stream: u32,
    pub route: Route,
    /// Each worker's input has this order, and so has what it gives.
    pub order: Vec<SortKey>,
    pub is_reread: bool,
    pub filters: Vec<KeyFilter>,
    /// On this stream, each worker tells all how many rows it has sent.
    pub tally: Option<u32>,
    pub condition: Option<Threshold>,
}

/// An exchange, and all below it, is skipped unless an earlier one has had so many rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Threshold {
    pub tally: u32,
    pub rows: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Route {
    Hash(Vec<Expr>),
    Everyone,
    InTurn,
    First,
    Leader,
}

/// A Bloom filter of all that passes an exchange, for scans that come later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyFilter {
    /// For the keys' hashes. The next is for the parts of the filter.
    pub stream: u32,
    pub key: Expr,

    pub slot: Slot,
}

/// Which part of an aggregation a node does. Between two parts, a row is a group: its keys, the state of each call in
/// that call's slot, and the number of its set in the slot named here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Whole,
    Partial(Slot),
    Final(Slot),
}
