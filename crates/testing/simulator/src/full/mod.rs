//! The shipped stores and lease keepers on simulated disks, with a watchdog for Raft.

mod consensus;
mod disk;
mod faults;
mod growth;
mod node;
mod stores;
mod trials;
mod zombies;

pub use self::consensus::Consensus;
pub use self::faults::StoreFault;
pub use self::growth::add_stores;
pub use self::node::FullNode;
pub use self::stores::{StoreEvent, StoreProcess};
pub use self::trials::Trial;
