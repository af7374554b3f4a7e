//! The shipped stores and lease keepers on simulated disks, with a watchdog for Raft.

mod consensus;
mod disk;
mod evictions_in_a_row;
mod faults;
mod node;
mod placing;
mod returns;
mod stores;
mod trials;
mod zombies;

pub use self::consensus::Consensus;
pub use self::faults::StoreFault;
pub use self::node::FullNode;
pub use self::placing::change_stores;
pub use self::stores::{StoreEvent, StoreProcess};
pub use self::trials::Trial;
