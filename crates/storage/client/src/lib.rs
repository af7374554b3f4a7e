//! Shared storage as a node sees it: three copies, of which two must answer.
//!
//! [`protocol`] is what nodes and stores say to each other. [`QuorumClient`] is the node's side:
//! it takes the commands of [`tidepool_base::storage`] and yields its events. The stores' side is
//! the crate `tidepool-store`, whose README argues that the two are correct together.

mod client;
mod layout;
pub mod protocol;
mod ranges;
mod spread;

pub use client::{Config, Heard, QuorumClient, Sounding};
pub use layout::{COPIES, Group, Lane, Layout, Seat};
pub use ranges::RangeSet;
pub use spread::Spread;
pub use tidepool_base::StoreId;
