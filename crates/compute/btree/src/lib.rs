//! The pages of B-link trees of versioned rows.
//!
//! This crate is about one page at a time: what it holds, what a snapshot sees in it, how it is
//! stored and where it splits. Who holds which page is the business of `tidepool-cache`.
//! `README.md` has the argument for why installs may be repeated and reordered.

mod build;
mod compression;
mod even_tree;
mod front_coding;
mod history;
mod inner;
mod intents;
mod key_filter;
mod leaf;
mod packed;
mod page;
mod retired;
mod split;
mod stride;
mod sums;
mod verify;

pub use build::{Blueprint, Outline};
pub use even_tree::EvenTree;
pub use inner::{Inner, Link};
pub use intents::{Intents, Pending};
pub use key_filter::KeyFilter;
pub use leaf::{Horizon, Leaf, SnapshotTooOld};
pub use packed::Step;
pub use page::{Body, Corrupt, FIRST_LEAF, Page, Position, ROOT, StoredChange, with_intents};
pub use retired::Retired;
pub use stride::Stride;
