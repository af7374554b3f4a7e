//! Shared storage as a node sees it: three copies, of which two must answer.
//!
//! [`map`] says which stores hold what. [`protocol`] is what nodes and stores say to each other.
//! [`QuorumClient`] is the node's side: it takes the commands of [`tidepool_base::storage`] and yields
//! its events. The stores' side is the crate `tidepool-store`, whose README argues that the two are
//! correct together.

mod client;
pub mod map;
pub mod protocol;
mod ranges;

pub use client::{Config, Heard, QuorumClient, Sounding};
pub use map::{COPIES, Lane, Seat, Slice, StoreMap};
pub use ranges::RangeSet;
pub use tidepool_base::StoreId;
